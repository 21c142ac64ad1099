//! A run's files. The servers' data always goes. Their logs stay if they were asked for, or may be needed.

use anyhow::{Context, Result, ensure};
use std::cell::Cell;
use std::path::{Path, PathBuf};

pub struct Folder {
    path: PathBuf,
    keep: Cell<bool>,
}

impl Folder {
    pub fn create(given: Option<&Path>) -> Result<Self> {
        let temporary =
            std::env::temp_dir().join(format!("zonedb-bench-{:08x}", crate::cluster::random() as u32));
        let path = given.unwrap_or(&temporary);
        std::fs::create_dir_all(path).with_context(|| format!("making {}", path.display()))?;
        ensure!(std::fs::read_dir(path)?.next().is_none(), "{} is not empty", path.display());
        Ok(Self { path: std::fs::canonicalize(path)?, keep: Cell::new(given.is_some()) })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn keep(&self) {
        self.keep.set(true);
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let _ =
            std::fs::remove_dir_all(if self.keep.get() { self.path.join("data") } else { self.path.clone() });
        if self.keep.get() {
            eprintln!("logs are kept in {}", self.path.display());
        }
    }
}
