//! Where files that cannot be understood are kept for the operator.

use super::medium::make_folder;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

pub(super) const CORRUPT: &str = "corrupt";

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
