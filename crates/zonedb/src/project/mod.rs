//! The verbs that write files into a game's folder.

pub mod generate;
pub mod init;

use anyhow::{Context, Result};
use std::path::Path;

/// What a game's browser client is called within its folder, and `zonedb dev` serves.
pub const PAGE: &str = "page";

/// Makes the folders above it too. A file that is already right is not touched, so watchers stay quiet.
pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    if std::fs::read(path).is_ok_and(|present| present == contents.as_ref()) {
        return Ok(());
    }
    let written =
        path.parent().map_or(Ok(()), std::fs::create_dir_all).and_then(|()| std::fs::write(path, contents));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Copies files that the binary carries into `folder`.
pub fn unpack(files: &include_dir::Dir, folder: &Path) -> Result<()> {
    files.files().try_for_each(|file| write(&folder.join(file.path()), file.contents()))?;
    files.dirs().try_for_each(|inner| unpack(inner, folder))
}

/// The folder of a game that is named by its folder or by its entry file.
pub fn folder_of(game: &Path) -> &Path {
    if game.is_dir() { game } else { game.parent().unwrap_or(game) }
}
