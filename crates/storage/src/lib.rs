//! A node's disk: the log that all its groups share, and a checkpoint file for each.
//!
//! The log has a thread of its own, which takes every write that is waiting and syncs them together,
//! so batches grow by themselves when the disk is slow or the load high. Checkpoints and the purging
//! of old log files have another, so that they never stand between a call and its sync.
//!
//! After the first error nothing more is written or reported. A failed sync cannot be tried again, since
//! the kernel may have dropped the pages: the only way on is to [`Disk::reopen`] and read what is there.
//!
//! One rule holds throughout. An error is never evidence about a file's contents, recovery never cuts or deletes what was
//! synced, and what cannot be understood is set aside and reported.

mod adopt;
mod aside;
mod checkpoints;
mod damage;
#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod fault_tests;
mod folder;
mod inventory;
mod layout;
mod log;
mod log_files;
#[cfg(test)]
mod loss_tests;
mod manifest;
mod mark;
mod medium;
mod originals;
mod purger;
mod queue;
mod relabel;
mod repair;
mod rewrite;
mod room;
mod salvage;
mod scrub;
mod sums;
mod tail;
#[cfg(test)]
mod tests;
pub mod threads;

pub use adopt::{Adoption, adopt};
pub use folder::{Folder, Marks, keep_new_files_private};
pub use medium::Medium;
pub use repair::{Memory, is_blank};
pub use salvage::Remains;
pub use scrub::Scrubber;
#[doc(hidden)]
pub use {folder::is_identity, manifest::Manifest, tail::end_of_intact_batches};

use crate::aside::place_aside;
use anyhow::{Context, Result};
use bytes::Bytes;
use checkpoints::Checkpoints;
use damage::as_damage;
use log::Log;
use log_files::LogFiles;
use purger::Purger;
use repair::Repair;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use zonedb_format::replica::GroupId;
use zonedb_node::{CheckpointJob, DiskOp, Recovered, Write, WriteId};

/// A disk that falls this far behind counts as failed. It bounds the queue of writes; that of
/// checkpoints is bounded by the core, to one a group.
const BACKLOG_BYTES_MAX: usize = 512 << 20;
const SYNC_BYTES_MAX: usize = 16 << 20;
/// Shorter than the loop's, since a sync wakes several times and computes little.
const LOG_SLICE: Duration = Duration::from_micros(200);
const PURGE_EVERY: Duration = Duration::from_secs(1);
const REOPEN_EVERY_MICROS: u64 = 250_000;

pub enum Report {
    /// This write and all before it.
    Synced(WriteId, Duration),
    Checkpointed(GroupId, Bytes),
    /// The log has nearly filled the disk, or no longer has.
    Cramped(bool),
    /// [`Disk::repair`] has finished.
    Repaired,
    Failed(String),
}

/// Whether a start might find a file missing, or one that is known to be damaged. It reads no file's contents.
pub fn has_lost_files(folder: &Path, medium: &Medium) -> std::io::Result<bool> {
    Ok(!medium.checkpoints().damaged().is_empty() || !repair::has_whole_log(folder, medium)?)
}

enum Chore {
    Checkpoint(CheckpointJob),
    Drop(GroupId),
}

pub struct Disk {
    writes: queue::Sender<Write>,
    chores: mpsc::Sender<Chore>,
    reports: UnboundedReceiver<Report>,
    shared: Shared,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Clone)]
struct Shared {
    medium: Medium,
    /// Those of the log that was last opened.
    files: Arc<Mutex<LogFiles>>,
    reports: UnboundedSender<Report>,
    backlog_bytes: Arc<AtomicUsize>,
    /// How much of the log has yet to be trimmed.
    wanted_bytes: Arc<AtomicUsize>,
    /// The free space, as the thread for checkpoints last measured it.
    room: Arc<AtomicU64>,
    /// The part of that which the log may take before it is cramped.
    spare_room: Arc<AtomicU64>,
    /// What was last reported.
    is_cramped: Arc<Mutex<bool>>,
}

impl Disk {
    /// It blocks while it reads everything. What fails its checks is set aside.
    pub fn open(folder: &Path, medium: &Medium) -> Result<(Self, Recovered)> {
        rewrite::settle(folder)?;
        room::make(folder, medium);
        if medium.owner().cluster.is_some()
            && !folder.join(log::FOLDER).join(manifest::MANIFEST).try_exists()?
        {
            tracing::error!(
                "the log is missing, though this node had joined a cluster: copying from other nodes"
            );
        }
        let (log, mut recovered) = open_or_set_aside(folder, medium)?;
        let checkpoints =
            Checkpoints::open(folder, medium, &mut recovered).context("cannot read checkpoints")?;
        Ok((Self::start(log, checkpoints, medium)?, recovered))
    }

    fn start(log: Log, checkpoints: Checkpoints, medium: &Medium) -> Result<Self> {
        let (writes, write_queue) = queue::channel();
        let (chores, chore_queue) = mpsc::channel();
        let (reporter, reports) = unbounded_channel();
        let shared = Shared {
            medium: medium.clone(),
            files: Arc::new(log.files().into()),
            reports: reporter,
            backlog_bytes: Arc::default(),
            wanted_bytes: Arc::new(usize::MAX.into()),
            room: Arc::new(log.files().room().into()),
            spare_room: Arc::new(log.files().spare_room().into()),
            is_cramped: Arc::default(),
        };
        // The core must know before it takes its first write.
        shared.report_room(|| log.is_cramped());
        let threads = shared.start_threads((log, write_queue), (checkpoints, chore_queue))?.into();
        Ok(Self { writes, chores, reports, shared, threads })
    }

    /// Replaces a damaged log, and any lost checkpoint, while the core runs on. `memory` must hold just what the writes so
    /// far have stored. It returns at once. Later writes wait for the new log, so none is reported as synced to the old.
    pub fn repair(&mut self, folder: &Path, memory: Memory) {
        let ((writes, write_queue), (chores, chore_queue)) = (queue::channel(), mpsc::channel());
        // The old threads end when they have emptied the old queues, and close the old log as they do.
        (self.writes, self.chores) = (writes, chores);
        let (old_threads, folder) = (std::mem::take(&mut self.threads), folder.to_owned());
        let spawned = self.shared.spawn("repair", move |shared| {
            join(old_threads);
            shared.medium.check()?;
            let mut repair = Repair::new(&folder, &shared.medium, memory, &shared.files());
            repair.write_lost_files()?;
            let (log, _) = repair.open_log()?;
            drop(repair);
            *shared.files() = log.files();
            shared.report(Report::Repaired);
            let checkpoints = Checkpoints::resume(&folder, &shared.medium);
            join(shared.start_threads((log, write_queue), (checkpoints, chore_queue))?);
            Ok(())
        });
        match spawned {
            Ok(thread) => self.threads.push(thread),
            Err(error) => self.shared.fail(&format!("{error:#}")),
        }
    }

    /// After a failure, or before the process ends. It blocks until the disk works again. Whatever the disk has lost by then is
    /// written again from `memory` before anything is read, however many attempts that takes.
    pub fn reopen(self, folder: &Path, memory: Memory) -> (Self, Recovered) {
        let (medium, files) = (self.shared.medium.clone(), self.shared.files.clone());
        self.close();
        let files = files.lock().expect("no holder of this lock panics").clone();
        let (mut repair, mut has_complained) = (Repair::new(folder, &medium, memory, &files), false);
        loop {
            std::thread::sleep(Duration::from_micros(medium.scaled(REOPEN_EVERY_MICROS)));
            if medium.has_failed_for_want_of_room() {
                aside::delete_superseded(folder);
            }
            let opened = medium.recover(folder).map_err(Into::into).and_then(|()| {
                repair.write_lost_files().inspect_err(|error| {
                    if !std::mem::replace(&mut has_complained, true) {
                        tracing::error!(
                            "cannot yet repair the disk from memory ({error:#}): make room, and do not kill \
                             this process"
                        );
                    }
                })?;
                let (log, mut recovered) = repair.open_log()?;
                let checkpoints = repair.open_checkpoints(&mut recovered)?;
                Ok::<_, anyhow::Error>((Self::start(log, checkpoints, &medium)?, recovered))
            });
            match opened {
                Ok(opened) => return opened,
                Err(error) => tracing::debug!("the disk still fails: {error:#}"),
            }
        }
    }

    /// For a process that is about to end. The job records how much of the log is synced, so that the next start cannot take
    /// damage to its last batch for a torn write. It blocks, and may be left unfinished.
    pub fn record_lengths(&self) -> impl FnOnce() + Send + use<> {
        let files = self.shared.files().clone();
        move || drop(files.record_lengths())
    }

    /// It blocks until what was asked for is done.
    pub fn close(self) {
        drop((self.writes, self.chores));
        join(self.threads);
    }

    pub fn write(&self, write: Write) {
        if self.shared.backlog_bytes.fetch_add(weight(&write), Relaxed) > BACKLOG_BYTES_MAX {
            return self.shared.fail("it cannot keep up");
        }
        // If the thread has ended, its failure is on its way to the core. So too below.
        self.writes.send(write);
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

    /// The free space in bytes, as of about a second ago. It never blocks.
    pub fn room(&self) -> u64 {
        self.shared.room.load(Relaxed)
    }

    /// The part of [`Disk::room`] that the log may take before it is cramped.
    pub fn spare_room(&self) -> u64 {
        self.shared.spare_room.load(Relaxed)
    }

    /// Cancel safe.
    pub async fn report(&mut self) -> Report {
        self.reports.recv().await.expect("the disk itself holds a sender")
    }

    pub fn try_report(&mut self) -> Option<Report> {
        self.reports.try_recv().ok()
    }
}

fn join(threads: impl IntoIterator<Item = JoinHandle<()>>) {
    for thread in threads {
        thread.join().expect("a disk thread does not panic");
    }
}

impl Shared {
    fn start_threads(
        &self,
        (log, writes): (Log, queue::Receiver<Write>),
        (checkpoints, chores): (Checkpoints, mpsc::Receiver<Chore>),
    ) -> Result<[JoinHandle<()>; 2]> {
        let purger = log.purger();
        Ok([
            self.spawn("log", move |shared| keep_log(log, &writes, shared))?,
            self.spawn("checkpoints", move |shared| do_chores(&checkpoints, purger, &chores, shared))?,
        ])
    }

    fn spawn(
        &self,
        name: &str,
        work: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<JoinHandle<()>> {
        let shared = self.clone();
        let run = move || work(&shared).unwrap_or_else(|error| shared.fail(&format!("{error:#}")));
        Ok(std::thread::Builder::new().name(name.to_owned()).spawn(run)?)
    }

    fn files(&self) -> MutexGuard<'_, LogFiles> {
        self.files.lock().expect("no holder of this lock panics")
    }

    fn report(&self, report: Report) {
        let _ = self.reports.send(report);
    }

    /// Both threads measure the room. The lock keeps their reports in the order of their measurements.
    fn report_room(&self, is_cramped: impl FnOnce() -> bool) {
        let mut reported = self.is_cramped.lock().expect("no holder of this lock panics");
        if is_cramped() != *reported {
            *reported = !*reported;
            self.report(Report::Cramped(*reported));
        }
    }

    fn fail(&self, why: &str) {
        self.report(Report::Failed(self.medium.fail(std::io::ErrorKind::Other, why)));
    }
}

fn keep_log(mut log: Log, queue: &queue::Receiver<Write>, shared: &Shared) -> Result<()> {
    threads::go_before_others(LOG_SLICE);
    let mut unmeasured_bytes = 0;
    while let Some(first) = queue.receive() {
        let started = Instant::now();
        let (mut last, mut bytes) = (first.id, 0);
        for write in std::iter::once(first).chain(queue.ready()) {
            (last, bytes) = (write.id, bytes + weight(&write));
            write.ops.into_iter().try_for_each(|op| log.stage(op))?;
            if bytes >= SYNC_BYTES_MAX {
                break;
            }
        }
        if bytes == 0 { log.probe() } else { log.sync() }?;
        shared.backlog_bytes.fetch_sub(bytes, Relaxed);
        shared.report(Report::Synced(last, started.elapsed()));
        unmeasured_bytes += bytes;
        if unmeasured_bytes >= log_files::MEASURE_EVERY_BYTES {
            unmeasured_bytes = 0;
            shared.report_room(|| log.is_cramped());
        }
    }
    Ok(())
}

fn do_chores(
    checkpoints: &Checkpoints,
    mut purger: Purger,
    queue: &mpsc::Receiver<Chore>,
    shared: &Shared,
) -> Result<()> {
    threads::give_way();
    loop {
        match queue.recv_timeout(shared.medium.stretched(PURGE_EVERY)) {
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
        shared.report_room(|| purger.files().is_cramped());
        shared.room.store(purger.files().room(), Relaxed);
        shared.spare_room.store(purger.files().spare_room(), Relaxed);
    }
}

fn open_or_set_aside(folder: &Path, medium: &Medium) -> Result<(Log, Recovered)> {
    match Log::open(folder, medium) {
        Err(error) if let Some(why) = as_damage(&error) => {
            set_all_aside(folder, &why)?;
            medium.forget_log_damage();
            Ok(Log::open(folder, medium)?)
        }
        other => other.context("cannot open the log"),
    }
}

/// Nobody can tell what a damaged log held, so the node starts as if with a new disk. The checkpoints
/// go first: a crash in between finds the damage again.
fn set_all_aside(folder: &Path, why: &str) -> Result<()> {
    let aside = place_aside(folder)?;
    tracing::error!(
        "the log is corrupt ({why}): setting it aside in {}, to copy from other nodes",
        aside.display()
    );
    for name in [checkpoints::FOLDER, log::FOLDER] {
        medium::if_found(std::fs::rename(folder.join(name), aside.join(name)))?;
        medium::sync_folder(&aside)?;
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
        DiskOp::State(_, bytes) | DiskOp::Map(bytes) | DiskOp::Incarnations(bytes) | DiskOp::Trust(bytes) => {
            bytes.len()
        }
        DiskOp::Trim { .. } | DiskOp::Clear(_) => 0,
    };
    size_of::<DiskOp>() + bytes
}
