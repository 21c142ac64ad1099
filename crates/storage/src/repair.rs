//! Opens a disk again under a process whose memory holds all that the disk should.
//!
//! That memory may be the only good copy. So it is kept until the disk has been read back whole, whatever is found damaged
//! on the way is written again from it, and no group is given up.

use super::checkpoints::Checkpoints;
use super::layout::Seal;
use super::log::{self, Log};
use super::log_files::LogFiles;
use super::manifest::{self, Lengths};
use super::{Medium, as_damage, open_or_set_aside, rewrite};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use zonedb_format::replica::GroupId;
use zonedb_node::{CheckpointJob, DiskOp, Recovered};

/// A log that cannot be read in this many attempts may have a bad sector, so a new one is written beside it.
const UNREADABLE_ATTEMPTS: u32 = 8;

/// All that a core holds, in the form in which it is stored.
#[derive(Default)]
pub struct Memory {
    /// What would put the same in an empty log.
    pub log: Vec<DiskOp>,
    /// One for each group. Only those whose files are lost are encoded.
    pub checkpoints: Vec<CheckpointJob>,
    /// The scrubber has found damage in the log, which the manifest alone may not show.
    pub is_log_damaged: bool,
}

/// Whether these operations hold nothing of a world. Such a log must not take the place of files that somebody has put back.
pub fn is_blank(log: &[DiskOp]) -> bool {
    log.iter().all(|op| matches!(op, DiskOp::Incarnations(_) | DiskOp::Trust(_)))
}

/// A failed attempt uses none of the memory up.
pub struct Repair {
    folder: PathBuf,
    medium: Medium,
    memory: Memory,
    /// The checkpoints that have been found lost.
    encoded: Vec<(GroupId, Bytes)>,
    /// What the log's files are known to have held.
    synced: Lengths,
    /// The seal that its manifest named.
    seal: Option<Seal>,
    failed_reads: u32,
}

impl Repair {
    pub fn new(folder: &Path, medium: &Medium, memory: Memory, files: &LogFiles) -> Self {
        let (synced, seal) = (files.synced(), files.stored_seal());
        let (folder, medium) = (folder.to_owned(), medium.clone());
        Self { folder, medium, memory, encoded: Vec::new(), synced, seal, failed_reads: 0 }
    }

    /// Writes what is known to be lost. The checkpoints come first, because a trimmed log is of no use without them.
    pub fn write_lost_files(&mut self) -> Result<()> {
        self.write_lost_checkpoints()?;
        rewrite::settle(&self.folder)?;
        let is_damaged = self.memory.is_log_damaged || self.medium.is_log_damaged();
        if !is_blank(&self.memory.log)
            && (is_damaged || has_whole_log(&self.folder, &self.medium).is_ok_and(|it| !it))
        {
            self.replace_log()?;
        }
        self.memory.is_log_damaged = false;
        self.medium.forget_log_damage();
        Ok(())
    }

    /// Fails if the log does not hold all that it should. The next attempt then writes it again.
    pub fn open_log(&mut self) -> Result<(Log, Recovered)> {
        if is_blank(&self.memory.log) {
            return open_or_set_aside(&self.folder, &self.medium);
        }
        let read = self.read_log();
        self.failed_reads += u32::from(read.is_err());
        self.memory.is_log_damaged |= read.is_err() && self.failed_reads == UNREADABLE_ATTEMPTS;
        read?.or_else(|why| {
            self.medium.note_log_damage(&why);
            bail!("the log is damaged: {why}")
        })
    }

    /// The same for the checkpoints, which it adds to `recovered`.
    pub fn open_checkpoints(&self, recovered: &mut Recovered) -> Result<Checkpoints> {
        let jobs = self.memory.checkpoints.iter().map(|job| job.group);
        let in_memory: Vec<_> = jobs.chain(self.encoded.iter().map(|(group, _)| *group)).collect();
        Checkpoints::open_again(&self.folder, &self.medium, recovered, &in_memory)
            .context("cannot read checkpoints")
    }

    fn write_lost_checkpoints(&mut self) -> io::Result<()> {
        let checkpoints = Checkpoints::resume(&self.folder, &self.medium);
        for at in (0..self.memory.checkpoints.len()).rev() {
            if checkpoints.is_lost(self.memory.checkpoints[at].group)? {
                let job = self.memory.checkpoints.swap_remove(at);
                self.encoded.push((job.group, job.encode()));
            }
        }
        for (group, bytes) in &self.encoded {
            if checkpoints.is_lost(*group)? {
                checkpoints.replace(*group, bytes)?;
            }
        }
        Ok(())
    }

    /// The old log is deleted first only if the new one has failed for want of room, and reading the old has shown damage.
    fn replace_log(&mut self) -> Result<()> {
        let (folder, medium, ops) = (&self.folder, &self.medium, &self.memory.log);
        self.synced = match rewrite::replace_log(folder, medium, ops, self.seal) {
            Err(_)
                if medium.has_failed_for_want_of_room()
                    && rewrite::fits_only_in_place(folder, medium, ops) =>
            {
                medium.forget_failure()?;
                if self.read_log()?.is_ok() {
                    return Ok(());
                }
                rewrite::delete_damaged_log(folder, medium)?;
                rewrite::replace_log(folder, medium, ops, self.seal)?
            }
            other => other?,
        };
        Ok(())
    }

    /// The outer error is that of a call, and the inner one says what is damaged.
    fn read_log(&self) -> Result<Result<(Log, Recovered), String>> {
        let (log, recovered) = match Log::open_again(&self.folder, &self.medium, &self.synced) {
            Err(error) if let Some(why) = as_damage(&error) => return Ok(Err(why)),
            other => other.context("cannot open the log")?,
        };
        let appends = self.memory.log.iter();
        let in_memory: BTreeSet<_> = appends
            .filter_map(|op| if let DiskOp::Append { group, .. } = op { Some(group) } else { None })
            .collect();
        match recovered.groups.iter().find(|(id, group)| group.corrupt && in_memory.contains(id)) {
            Some((id, _)) => Ok(Err(format!("the records of {id} are corrupt"))),
            None => Ok(Ok((log, recovered))),
        }
    }
}

/// Whether the manifest and every file that it lists are there. It reads no file's contents.
pub fn has_whole_log(folder: &Path, medium: &Medium) -> io::Result<bool> {
    match manifest::verify(&folder.join(log::FOLDER), medium.owner()) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(false),
        other => other.map(|manifest| manifest.is_some()),
    }
}
