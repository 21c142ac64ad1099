//! The file in which `zonedb log --from` keeps its place between runs.

use super::log_selection::NamedTables;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::Path;
use tempfile::NamedTempFile;
use zonedb_backup::Cursor;

/// What the file holds. Release 0.5 wrote only the first field.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    #[serde(flatten)]
    pub cursor: Cursor,
    pub tables: Option<NamedTables>,
    /// The versions of the games that the lines before the cursor have described, since the last run that reached the end.
    #[serde(default)]
    pub described: BTreeSet<u64>,
}

/// It is `None` if there is no such file yet.
pub fn load(path: &Path) -> Result<Option<Bookmark>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        other => other.with_context(|| format!("cannot read the cursor {}", path.display()))?,
    };
    serde_json::from_slice(&bytes)
        .with_context(|| format!("{} is not a cursor of `zonedb log`", path.display()))
}

/// Replaces the file in one step. The standard output must have been flushed, and is synced first if it is a file.
///
/// The rename is not synced, because an earlier cursor only repeats lines.
pub fn save(path: &Path, bookmark: &Bookmark) -> Result<()> {
    let output = File::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() {
        output.sync_data().context("cannot sync the output")?;
    }
    let replace = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let mut file = NamedTempFile::new_in(path.parent().context("it is not a file's name")?)?;
        file.write_all(&serde_json::to_vec(bookmark)?)?;
        file.as_file().sync_data()?;
        Ok(file.persist(path).map(drop)?)
    };
    replace().with_context(|| format!("cannot save the cursor {}", path.display()))
}
