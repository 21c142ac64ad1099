//! The SQLite file of `--to`. It appears only once it is whole, and takes no other file's place unasked.

use anyhow::{Context, Result, ensure};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

pub struct Draft {
    file: NamedTempFile,
    destination: PathBuf,
    may_replace: bool,
}

impl Draft {
    /// An empty file beside `destination`, which only its owner can read.
    pub fn new(destination: &Path, may_replace: bool) -> Result<Self> {
        check_room(destination, may_replace)?;
        let folder = destination.parent().unwrap_or(destination);
        let file = NamedTempFile::with_prefix_in(".unfinished-", Path::new(".").join(folder))
            .with_context(|| format!("cannot write {}", destination.display()))?;
        Ok(Self { file, destination: destination.into(), may_replace })
    }

    pub fn path(&self) -> &Path {
        self.file.path()
    }

    /// Returns the destination.
    pub fn finish(self) -> Result<PathBuf> {
        let Self { file, destination, may_replace } = self;
        let failure = || format!("cannot write {}", destination.display());
        check_room(&destination, may_replace)?;
        file.as_file().sync_all().with_context(failure)?;
        let moved =
            if may_replace { file.persist(&destination) } else { file.persist_noclobber(&destination) };
        moved.map_err(|it| it.error).with_context(failure)?;
        Ok(destination)
    }
}

fn check_room(destination: &Path, may_replace: bool) -> Result<()> {
    let name = destination.display();
    ensure!(
        may_replace || destination.symlink_metadata().is_err(),
        "{name} exists, so nothing was written. Name another file, or give --replace"
    );
    // SQLite would apply an earlier database's journal to the new one.
    for ending in ["-journal", "-wal"] {
        let mut journal = destination.as_os_str().to_owned();
        journal.push(ending);
        ensure!(
            !Path::new(&journal).exists(),
            "{name}{ending} exists, so nothing was written. Close the program that has {name} open, or name another file"
        );
    }
    Ok(())
}
