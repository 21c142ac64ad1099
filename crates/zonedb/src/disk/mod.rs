//! A node's disk: the log that all its groups share, and a checkpoint file for each.
//!
//! The log has a thread of its own, which takes every write that is waiting and syncs them together,
//! so batches grow by themselves when the disk is slow or the load high. Checkpoints and the purging
//! of old log files have another, so that they never stand between a call and its sync.
//!
//! After the first error nothing more is written or reported. A failed sync cannot be tried again, since
//! the kernel may have dropped the pages: the only way on is to [`Disk::reopen`] and read what is there.

mod checkpoints;
mod folder;
mod log;
mod medium;
mod rewrite;
mod scrub;
mod sums;
#[cfg(test)]
mod tests;

pub use folder::Folder;
pub use medium::Medium;
pub use scrub::Scrubber;

use crate::threads;
use anyhow::{Context, Result};
use bytes::Bytes;
use checkpoints::Checkpoints;
use log::Log;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use zonedb_node::{CheckpointJob, DiskOp, GroupId, Recovered, Write, WriteId};

/// A disk that falls this far behind counts as failed. It bounds the queue of writes; that of
/// checkpoints is bounded by the core, to one a group.
const BACKLOG_BYTES_MAX: usize = 512 << 20;
const SYNC_BYTES_MAX: usize = 16 << 20;
/// Shorter than the loop's, since a sync wakes several times and computes little.
const LOG_SLICE: Duration = Duration::from_micros(200);
const PURGE_EVERY: Duration = Duration::from_secs(1);
const REOPEN_EVERY: Duration = Duration::from_millis(250);

pub enum Report {
    /// This write and all before it.
    Synced(WriteId, Duration),
    Checkpointed(GroupId, Bytes),
    /// The log has nearly filled the disk, or no longer has.
    Cramped(bool),
    Failed(String),
}

enum Chore {
    Checkpoint(CheckpointJob),
    Drop(GroupId),
}

pub struct Disk {
    writes: mpsc::Sender<Write>,
    chores: mpsc::Sender<Chore>,
    reports: UnboundedReceiver<Report>,
    shared: Shared,
    threads: [JoinHandle<()>; 2],
}

#[derive(Clone)]
struct Shared {
    medium: Medium,
    reports: UnboundedSender<Report>,
    backlog_bytes: Arc<AtomicUsize>,
    /// How much of the log has yet to be trimmed.
    wanted_bytes: Arc<AtomicUsize>,
}

impl Disk {
    /// It blocks while it reads everything. What fails its checksum is set aside.
    pub fn open(folder: &Path, medium: &Medium) -> Result<(Self, Recovered)> {
        rewrite::settle(folder)?;
        let (log, mut recovered) = match Log::open(folder, medium) {
            Err(raft_engine::Error::Corruption(why) | raft_engine::Error::InvalidArgument(why)) => {
                set_all_aside(folder, &why)?;
                Log::open(folder, medium)?
            }
            other => other.context("cannot open the log")?,
        };
        let checkpoints =
            Checkpoints::open(folder, medium, &mut recovered).context("cannot read checkpoints")?;
        let (writes, write_queue) = mpsc::channel();
        let (chores, chore_queue) = mpsc::channel();
        let (reporter, reports) = unbounded_channel();
        let shared = Shared {
            medium: medium.clone(),
            reports: reporter,
            backlog_bytes: Arc::default(),
            wanted_bytes: Arc::new(usize::MAX.into()),
        };
        let purger = log.purger();
        let threads = [
            shared.spawn("log", move |shared| keep_log(log, &write_queue, shared))?,
            shared
                .spawn("checkpoints", move |shared| do_chores(&checkpoints, purger, &chore_queue, shared))?,
        ];
        Ok((Self { writes, chores, reports, shared, threads }, recovered))
    }

    /// After a failure: it blocks until the disk works again.
    pub fn reopen(self, folder: &Path) -> (Self, Recovered) {
        let medium = self.shared.medium.clone();
        self.close();
        Self::open_patiently(folder, &medium)
    }

    /// The same, with a new log that holds `ops` in place of the old one.
    pub fn reopen_with_log(self, folder: &Path, ops: Vec<DiskOp>) -> (Self, Recovered) {
        let medium = self.shared.medium.clone();
        self.close();
        if let Err(error) = rewrite::replace_log(folder, &medium, ops) {
            tracing::error!(
                "cannot write a new log ({error:#}), so going on with what is left of the old one"
            );
        }
        Self::open_patiently(folder, &medium)
    }

    fn open_patiently(folder: &Path, medium: &Medium) -> (Self, Recovered) {
        loop {
            std::thread::sleep(REOPEN_EVERY);
            match medium.recover(folder).map_err(Into::into).and_then(|()| Self::open(folder, medium)) {
                Ok(opened) => return opened,
                Err(error) => tracing::debug!("the disk still fails: {error:#}"),
            }
        }
    }

    /// It blocks until what was asked for is done.
    pub fn close(self) {
        drop((self.writes, self.chores));
        for thread in self.threads {
            thread.join().expect("a disk thread does not panic");
        }
    }

    pub fn write(&self, write: Write) {
        if self.shared.backlog_bytes.fetch_add(weight(&write), Relaxed) > BACKLOG_BYTES_MAX {
            return self.shared.fail("it cannot keep up");
        }
        // If the thread has ended, its failure is on its way to the core. So too below.
        let _ = self.writes.send(write);
    }

    pub fn checkpoint(&self, job: CheckpointJob) {
        let _ = self.chores.send(Chore::Checkpoint(job));
    }

    pub fn drop_checkpoint(&self, group: GroupId) {
        let _ = self.chores.send(Chore::Drop(group));
    }

    pub fn set_wanted_bytes(&self, bytes: usize) {
        self.shared.wanted_bytes.store(bytes, Relaxed);
    }

    /// Cancel safe.
    pub async fn report(&mut self) -> Report {
        self.reports.recv().await.expect("the disk itself holds a sender")
    }

    pub fn try_report(&mut self) -> Option<Report> {
        self.reports.try_recv().ok()
    }
}

impl Shared {
    fn spawn(
        &self,
        name: &str,
        work: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<JoinHandle<()>> {
        let shared = self.clone();
        let run = move || work(&shared).unwrap_or_else(|error| shared.fail(&format!("{error:#}")));
        Ok(std::thread::Builder::new().name(name.to_owned()).spawn(run)?)
    }

    fn report(&self, report: Report) {
        let _ = self.reports.send(report);
    }

    fn fail(&self, why: &str) {
        self.report(Report::Failed(self.medium.fail(why)));
    }
}

fn keep_log(mut log: Log, queue: &mpsc::Receiver<Write>, shared: &Shared) -> Result<()> {
    threads::go_before_others(LOG_SLICE);
    while let Ok(first) = queue.recv() {
        let started = Instant::now();
        let (mut last, mut bytes) = (first.id, 0);
        for write in std::iter::once(first).chain(queue.try_iter()) {
            (last, bytes) = (write.id, bytes + weight(&write));
            write.ops.into_iter().try_for_each(|op| log.stage(op))?;
            if bytes >= SYNC_BYTES_MAX {
                break;
            }
        }
        log.sync()?;
        shared.backlog_bytes.fetch_sub(bytes, Relaxed);
        shared.report(Report::Synced(last, started.elapsed()));
    }
    Ok(())
}

fn do_chores(
    checkpoints: &Checkpoints,
    mut purger: log::Purger,
    queue: &mpsc::Receiver<Chore>,
    shared: &Shared,
) -> Result<()> {
    threads::give_way();
    let mut was_cramped = false;
    loop {
        match queue.recv_timeout(PURGE_EVERY) {
            Ok(Chore::Checkpoint(job)) => {
                let (group, bytes) = (job.group, job.encode());
                checkpoints.replace(group, &bytes)?;
                shared.report(Report::Checkpointed(group, bytes));
            }
            Ok(Chore::Drop(group)) => checkpoints.remove(group)?,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        purger.purge(shared.wanted_bytes.load(Relaxed))?;
        let is_cramped = purger.is_cramped();
        if std::mem::replace(&mut was_cramped, is_cramped) != is_cramped {
            shared.report(Report::Cramped(is_cramped));
        }
    }
}

/// Nobody can tell what a damaged log held, so the node starts as if with a new disk. The checkpoints
/// go first: a crash in between finds the damage again.
fn set_all_aside(folder: &Path, why: &str) -> Result<()> {
    let aside = folder::place_aside(folder)?;
    tracing::error!(
        "the log is corrupt ({why}): setting it aside in {}, to copy from other nodes",
        aside.display()
    );
    for name in [checkpoints::FOLDER, log::FOLDER].into_iter().filter(|name| folder.join(name).exists()) {
        std::fs::rename(folder.join(name), aside.join(name))?;
        medium::sync_folder(folder)?;
    }
    Ok(())
}

fn weight(write: &Write) -> usize {
    write.ops.iter().map(weight_of).sum()
}

fn weight_of(op: &DiskOp) -> usize {
    let bytes = match op {
        DiskOp::Append { records, .. } => records.iter().map(Bytes::len).sum(),
        DiskOp::State(_, bytes) | DiskOp::Map(bytes) => bytes.len(),
        DiskOp::Trim { .. } | DiskOp::Clear(_) => 0,
    };
    size_of::<DiskOp>() + bytes
}
