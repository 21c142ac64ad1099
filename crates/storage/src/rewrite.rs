//! Replaces a damaged log with one that is written from memory.
//!
//! The new log is made whole in a folder of its own before the old one is moved aside. So if there is no log in
//! its place, the new one is whole, and otherwise it may not be.

use super::aside::{SUPERSEDED, place_aside};
use super::layout::Seal;
use super::log::{FOLDER, Log};
use super::manifest::{self, Lengths};
use super::medium::{make_folder, stored_bytes, sync_folder};
use super::{Medium, SYNC_BYTES_MAX, weight_of};
use anyhow::Result;
use std::path::Path;
use std::{fs, io};
use zonedb_node::DiskOp;

pub const WORKSHOP: &str = "rewritten";

/// Returns how much of each new file has been synced. `seal` is that of the log which `ops` stand for.
pub fn replace_log(folder: &Path, medium: &Medium, ops: &[DiskOp], seal: Option<Seal>) -> Result<Lengths> {
    settle(folder)?;
    // What is left of a deleted log marks the new one as unfinished.
    make_folder(folder.join(FOLDER))?;
    // A half-written log may be what has filled the disk, and a full disk is never opened again.
    let synced = write_beside(folder, medium, ops).inspect_err(|_| drop(settle(folder)))?;
    if folder.join(FOLDER).try_exists()? {
        let aside = place_aside(folder)?;
        fs::rename(folder.join(FOLDER), aside.join(FOLDER))?;
        if manifest::is_of_another_run(&aside.join(FOLDER), seal).is_ok_and(|it| !it) {
            // Without this file the old log is only kept for longer.
            let _ = fs::File::create(aside.join(SUPERSEDED));
        }
        sync_folder(&aside)?;
    }
    settle(folder)?;
    Ok(synced)
}

/// Whether a log of `ops` might not fit beside the old one, and may well fit in its place.
pub fn fits_only_in_place(folder: &Path, medium: &Medium, ops: &[DiskOp]) -> bool {
    let (bytes, room) = (ops.iter().map(weight_of).sum::<usize>() as u64, medium.room(folder));
    // This is more than a log of that size needs in order not to count as cramped.
    let ample = bytes + bytes / 2 + 3 * medium.least_room() + medium.checkpoints().largest_bytes();
    room < ample && room.saturating_add(stored_bytes(&folder.join(FOLDER))) > bytes
}

/// A disk that its log has filled is just where somebody deletes a log file, and then does so on every node.
pub fn delete_damaged_log(folder: &Path, medium: &Medium) -> io::Result<()> {
    tracing::warn!("deleting the damaged log, because the disk has no room for a new one beside it");
    let old = folder.join(FOLDER);
    manifest::log_files(&old)?.iter().try_for_each(|name| medium.remove(&old.join(name)))
}

fn write_beside(folder: &Path, medium: &Medium, ops: &[DiskOp]) -> Result<Lengths> {
    let (mut log, _) = Log::open(&make_folder(folder.join(WORKSHOP))?, medium)?;
    let mut unsynced = 0;
    for op in ops {
        unsynced += weight_of(op);
        log.stage(op.clone())?;
        if unsynced as u64 >= medium.scaled(SYNC_BYTES_MAX as u64) {
            unsynced = 0;
            log.sync()?;
        }
    }
    log.sync()?;
    let files = log.files();
    drop(log);
    files.record_lengths()?;
    Ok(files.synced())
}

/// Finishes a replacement, or forgets one that was cut short.
pub fn settle(folder: &Path) -> io::Result<()> {
    let (workshop, place) = (folder.join(WORKSHOP), folder.join(FOLDER));
    if !workshop.try_exists()? {
        return Ok(());
    }
    if !place.try_exists()? && workshop.join(FOLDER).try_exists()? {
        fs::rename(workshop.join(FOLDER), place)?;
    }
    sync_folder(folder)?;
    fs::remove_dir_all(workshop)?;
    sync_folder(folder)
}
