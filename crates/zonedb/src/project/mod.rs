//! The verbs that work on a game's folder.

pub mod generate;
pub mod init;
pub mod test;

use anyhow::{Context, Result};
use std::path::Path;
use zonedb_model::{Grid, Point};

/// What a game's browser client is called within its folder, and `zonedb dev` serves.
pub const PAGE: &str = "page";
/// Where Vite puts that page, in a game that is built with it.
pub const BUILT_PAGE: &str = "dist";
/// The folder of code that both a game and its page import.
pub const SHARED: &str = "shared";
/// The file in a game's folder from which `zonedb dev` and `zonedb test` fill its shared tables.
pub const SHARED_TABLES: &str = "shared-tables.json";

/// The size of a world for development and tests.
#[derive(clap::Args)]
pub struct GridArgs {
    /// A new world's size in zones [default: 4x4]
    #[arg(long, env = "ZONEDB_ZONES", value_name = "COLUMNSxROWS", value_parser = crate::operate::found::zones)]
    zones: Option<(u16, u16)>,
    /// The side of its zones [default: 64]
    #[arg(long = "zone-size", env = "ZONEDB_ZONE_SIZE", value_name = "METRES", value_parser = millimetres)]
    zone_size: Option<i32>,
}

impl GridArgs {
    pub const DEFAULT: Grid = Grid { columns: 4, rows: 4, zone_mm: 64_000 };

    /// `grid`, with whatever the flags say in place of its own sizes.
    pub fn over(&self, grid: Grid) -> Grid {
        let (columns, rows) = self.zones.unwrap_or((grid.columns, grid.rows));
        Grid { columns, rows, zone_mm: self.zone_size.unwrap_or(grid.zone_mm) }
    }
}

fn millimetres(metres: &str) -> Result<i32> {
    Point::millimetres(metres.parse()?).context("that is larger than any world")
}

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

/// Whether a game's page must be built by Vite before it can be served.
pub fn uses_vite(folder: &Path) -> bool {
    ["vite.config.js", "vite.config.ts"].iter().any(|name| folder.join(name).exists())
}

/// The folder of a game that is named by its folder or by its entry file.
pub fn folder_of(game: &Path) -> &Path {
    if game.is_dir() { game } else { game.parent().unwrap_or(game) }
}
