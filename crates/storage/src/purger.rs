//! Deletes old log files, once it has copied the little that is still wanted of them.
//!
//! It copies before it deletes, and a copy that ran out of room would free nothing. So raft-engine's own purge, which may
//! copy all that is wanted, runs only if that fits beside the reserve. Otherwise the files go one at a time.

use super::layout::FILE_BYTES;
use super::log_files::{Engine, LogFiles, MEASURE_EVERY_BYTES};
use super::medium::forget_cached;
use super::{Medium, as_damage};
use raft_engine::Result;
use raft_engine::internals::LogQueue;
use std::fs;
use std::path::Path;
use std::sync::Arc;

/// A log is left alone until it is twice this long.
const KEPT_BYTES_MIN: u64 = 48 << 20;
/// Asked to purge this often, raft-engine copies the older records of each group that has one in the log's oldest fifth.
const ASKS_TO_COPY: usize = 10;

pub struct Purger {
    engine: Arc<Engine>,
    files: LogFiles,
    medium: Medium,
    kept_bytes: usize,
    /// The files that are out of the kernel's cache.
    forgotten: Vec<Arc<Path>>,
}

impl Purger {
    pub fn new(engine: Arc<Engine>, files: LogFiles, medium: Medium) -> Self {
        Self { engine, files, medium, kept_bytes: 0, forgotten: Vec::new() }
    }

    /// Every tenth time that it is asked, raft-engine copies the old records of busy groups, although they
    /// will be trimmed soon. Asking only when the log has doubled finds them trimmed already.
    /// A cramped log will never double, so it is asked once half of it is no longer wanted.
    ///
    /// A damaged record is no failure of the disk. The log is then left as it is, to be written again from memory.
    pub fn purge(&mut self, wanted_bytes: usize) -> Result<()> {
        self.files.make_room();
        let used = self.engine.get_used_size();
        let is_due = used > self.kept_bytes.max(self.least_kept()) * 2
            || wanted_bytes < used / 2 && self.files.is_cramped();
        if is_due
            && !self.medium.is_log_damaged()
            && let Err(error) = self.shrink_towards(wanted_bytes)
        {
            self.medium.check()?;
            self.medium.note_log_damage(&as_damage(&error).ok_or(error)?);
        }
        self.forget_full_files();
        self.files.repair_manifest()?;
        Ok(self.medium.check()?)
    }

    /// A slow group may not be worth a checkpoint for hours, and its oldest record holds every file after it.
    /// So while a third of the log is not wanted, raft-engine is pressed to copy such records.
    fn shrink_towards(&mut self, wanted_bytes: usize) -> Result<()> {
        let enough = (2 * self.least_kept()).max(wanted_bytes.saturating_add(wanted_bytes / 2));
        let (mut least, mut in_vain) = (usize::MAX, 0);
        while self.has_room_to_copy_all()? {
            self.files.set_copy_floor(u64::MAX);
            self.engine.purge_expired_files()?;
            self.kept_bytes = self.engine.get_used_size();
            in_vain = if self.kept_bytes < least { 0 } else { in_vain + 1 };
            least = least.min(self.kept_bytes);
            if self.kept_bytes <= enough || in_vain == ASKS_TO_COPY {
                return Ok(());
            }
        }
        for queue in [LogQueue::Rewrite, LogQueue::Append] {
            self.purge_file_by_file(queue)?;
        }
        self.kept_bytes = self.engine.get_used_size();
        Ok(())
    }

    fn has_room_to_copy_all(&self) -> Result<bool> {
        let spare = self.files.room().saturating_sub(self.files.reserve() + self.medium.least_room());
        // Counting what is wanted takes a look at every record.
        if spare > self.engine.get_used_size() as u64 {
            return Ok(true);
        }
        Ok(spare
            > self.engine.usage(LogQueue::Append)?.live_bytes
                + self.engine.usage(LogQueue::Rewrite)?.live_bytes)
    }

    /// Goes on while a third of the queue is not wanted, and what holds its oldest file can be copied.
    fn purge_file_by_file(&self, queue: LogQueue) -> Result<()> {
        let file_bytes = self.medium.scaled(FILE_BYTES);
        for _ in 1..self.engine.usage(queue)?.files {
            let usage = self.engine.usage(queue)?;
            let floor = self.floor_for(usage.oldest_file_bytes);
            if (usage.files - 1) * file_bytes <= usage.live_bytes + usage.live_bytes / 2
                || self.files.room() < floor + usage.oldest_file_bytes
            {
                break;
            }
            self.files.set_copy_floor(floor);
            self.engine.purge_oldest_file(queue)?;
        }
        Ok(())
    }

    /// The room that a copy of `bytes` must leave. One of about a file's size is paid back by deleting that file, so it
    /// leaves only what opening the disk again would need if it failed. A small one may be the only way to get that much.
    fn floor_for(&self, bytes: u64) -> u64 {
        let unmeasured = self.medium.scaled(MEASURE_EVERY_BYTES as u64);
        match bytes {
            _ if bytes <= unmeasured => 0,
            _ if bytes <= 2 * self.medium.scaled(FILE_BYTES) => self.medium.least_room() + 2 * unmeasured,
            _ => self.files.reserve(),
        }
    }

    fn least_kept(&self) -> usize {
        self.medium.scaled(KEPT_BYTES_MIN) as usize
    }

    pub fn files(&self) -> &LogFiles {
        &self.files
    }

    /// They are hardly read, and would take as much memory again as the log that the node keeps.
    fn forget_full_files(&mut self) {
        let mut full: Vec<_> = self.medium.sums().into_iter().map(|(path, _)| path).collect();
        // Each of raft-engine's two queues numbers its files, and writes to the last.
        full.sort_by(|a, b| (a.extension(), a).cmp(&(b.extension(), b)));
        let is_followed = |pair: &&[Arc<Path>]| pair[0].extension() == pair[1].extension();
        full = full.windows(2).filter(is_followed).map(|pair| pair[0].clone()).collect();
        let fresh = full.iter().filter(|path| !self.forgotten.contains(path));
        fresh.filter_map(|path| fs::File::open(path).ok()).for_each(|file| forget_cached(&file));
        self.forgotten = full;
    }
}
