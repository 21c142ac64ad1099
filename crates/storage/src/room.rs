//! Makes room on a disk that is too full for a node to start on, as a purge of release 0.2.0 could leave it.
//!
//! A purge that was cut short leaves copies beside their originals, and one of the two can go. But a file is deleted only
//! after a new manifest has been written, and that takes room. So the file is emptied instead, and an empty file beside it
//! says that this was meant. Nothing is emptied unless the log has been read without it, and has given just the same.

use super::layout::{APPENDED, COPIED, FILE_BYTES};
use super::log::{FOLDER, Log};
use super::log_files::LogFiles;
use super::manifest::{self, Lengths};
use super::medium::sync_folder;
use super::{Medium, aside, tail};
use anyhow::Result;
use std::fs;
use std::path::Path;
use zonedb_format::label::LABEL_BYTES;

/// Does nothing unless the disk is full. What goes wrong is left for the start to find.
pub fn make(data: &Path, medium: &Medium) {
    if medium.room(data) < medium.least_room() {
        aside::delete_superseded(data);
    }
    if medium.room(data) < medium.least_room()
        && manifest::owner(&data.join(FOLDER)).is_ok_and(|it| it.is_some_and(|it| it.is(medium.owner())))
        && let Err(error) = empty_spare_files(data, medium)
    {
        tracing::warn!("the disk is full, and no room can be made in the log: {error:#}");
    }
}

fn empty_spare_files(data: &Path, disk: &Medium) -> Result<()> {
    // A failure here must not count as one of the disk.
    let (folder, medium) = (data.join(FOLDER), Medium::of(disk.owner()));
    let held = Log::peek(data, &medium, &Lengths::new())?;
    let mut synced = LogFiles::open(&folder, &medium, &Lengths::new())?.synced();
    // This lets a purge go on, a file at a time.
    let has_room = || disk.room(data) >= disk.least_room() + 2 * disk.scaled(FILE_BYTES);
    for names in ends(&synced) {
        for name in names.into_iter().take_while(|_| !has_room()) {
            let path = folder.join(&name);
            let Some(header) = tail::batches(&name, &fs::read(&path)?).first().map(tail::Batch::start) else {
                continue;
            };
            let without = Log::peek(data, &medium.looking(&path, header), &synced);
            if !without.is_ok_and(|without| without == held) {
                break;
            }
            tracing::warn!("the disk is full: emptying {name}, without which the log holds just the same");
            fs::File::create(manifest::excuse(&path)).and_then(|_| sync_folder(&folder))?;
            medium.write_again(&path, header, &[])?;
            synced.insert(name, header - LABEL_BYTES as u64);
        }
    }
    Ok(())
}

/// The files from each end of a queue inwards, except the end at which batches are appended. raft-engine allows no holes.
fn ends(files: &Lengths) -> [Vec<String>; 3] {
    let [mut appended, copied] =
        [APPENDED, COPIED].map(|kind| Vec::from_iter(files.keys().filter(|it| it.ends_with(kind)).cloned()));
    appended.pop();
    [appended, copied.clone(), copied.into_iter().rev().collect()]
}
