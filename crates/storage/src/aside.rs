//! Where files that cannot be understood are kept for the operator.

use super::medium::make_folder;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

pub(super) const CORRUPT: &str = "corrupt";
/// An empty file of this name says that the log beside it has been written again from memory.
pub(super) const SUPERSEDED: &str = "superseded";

/// A new, empty place for what was found corrupt.
pub(super) fn place_aside(folder: &Path) -> io::Result<PathBuf> {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let (corrupt, mut count) = (make_folder(folder.join(CORRUPT))?, 1);
    let mut place = corrupt.join(seconds.to_string());
    while place.try_exists()? {
        count += 1;
        place = corrupt.join(format!("{seconds}-{count}"));
    }
    make_folder(place)
}

/// Anything else that is set aside may be the only copy of some calls. What cannot be deleted is left for the next attempt.
pub(super) fn delete_superseded(folder: &Path) {
    let places = fs::read_dir(folder.join(CORRUPT)).into_iter().flatten().flatten().map(|entry| entry.path());
    for place in places.filter(|place| place.join(SUPERSEDED).exists()) {
        if fs::remove_dir_all(&place).is_ok() {
            tracing::warn!("room is short: deleted {}, whose log had been written again", place.display());
        }
    }
}
