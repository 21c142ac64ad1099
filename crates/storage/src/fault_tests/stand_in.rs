//! Uses a watched disk as a node does, and checks each time that it is opened that it holds all that it has acknowledged.

use super::power::Platter;
use super::watch::Watch;
use crate::layout::{APPENDED, COPIED};
use crate::tests::{contents, files_of_kind};
use crate::{Disk, Folder, Medium, Memory, Report};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::path::PathBuf;
use std::sync::LazyLock;
use zonedb_format::replica::GroupId;
use zonedb_model::{HistoryId, NodeId};
use zonedb_node::{CheckpointJob, DiskOp, Recovered, Write, WriteId};

/// A log file takes 128 KiB, and a log is purged once it has 768 KiB.
const HALVINGS: u32 = 7;
pub const BUSY: GroupId = GroupId(0);
/// Their records are kept for long enough to be copied, and then copied again.
pub const SLOW: [GroupId; 3] = [GroupId(1), GroupId(2), GroupId::DIRECTORY];
/// It is cleared now and then.
const PASSING: GroupId = GroupId(3);

/// A disk that has lost its power after purges of both kinds, with several files of each, and what it holds.
pub static AGED: LazyLock<(Platter, Recovered)> = LazyLock::new(|| {
    let mut node = StandIn::new(&Platter::default(), Recovered::default());
    loop {
        node.start();
        node.work(12);
        node.stop();
        let [appended, copied] = node.files();
        if appended.len() >= 4 && copied.len() >= 3 && !copied[0].ends_with("0000000000000001.rewrite") {
            break;
        }
    }
    node.cut_power()
});

pub struct StandIn {
    running: Option<(Disk, Folder)>,
    /// What the disk held at first, and after each change that was asked of it.
    pub states: Vec<Recovered>,
    /// Whether the process is restarted when its disk has failed. Otherwise it opens the disk again.
    pub restarts_on_failure: bool,
    pub address: &'static str,
    pub random: SmallRng,
    pub watch: Watch,
}

/// Whether a disk that was opened holds just this state.
pub fn holds(found: &Recovered, state: &Recovered) -> bool {
    let checkpoints = |all: &Recovered| -> Vec<_> {
        all.groups.iter().filter_map(|(id, group)| Some((*id, group.checkpoint.clone()?))).collect()
    };
    found.groups.values().all(|group| !group.corrupt)
        && (contents(found), checkpoints(found)) == (contents(state), checkpoints(state))
}

impl StandIn {
    pub fn new(platter: &Platter, state: Recovered) -> Self {
        let (random, watch) = (SmallRng::seed_from_u64(1), Watch::new(platter));
        Self {
            running: None,
            states: vec![state],
            restarts_on_failure: false,
            address: "here",
            random,
            watch,
        }
    }

    pub fn aged() -> Self {
        Self::new(&AGED.0, AGED.1.clone())
    }

    /// The node has to make its parents too.
    pub fn data(&self) -> PathBuf {
        self.watch.root().join("var/lib/data")
    }

    /// The appended files and the files of copies, each in order.
    pub fn files(&self) -> [Vec<PathBuf>; 2] {
        [APPENDED, COPIED].map(|kind| files_of_kind(&self.data(), kind))
    }

    pub fn state(&self) -> &Recovered {
        self.states.last().unwrap()
    }

    pub fn medium(&self) -> Medium {
        self.running.as_ref().unwrap().1.medium()
    }

    pub fn disk(&mut self) -> &mut Disk {
        &mut self.running.as_mut().unwrap().0
    }

    /// Starts the process, and again if it exits. Returns what it has found.
    pub fn open(&mut self) -> Recovered {
        self.stop();
        let attempt = || {
            let mut folder = Folder::claim(&self.data(), None, NodeId(1), self.address)?;
            folder.medium().scale_down(HALVINGS);
            let (disk, found) = Disk::open(folder.path(), &folder.medium())?;
            while folder.cluster().is_none() {
                let _ = folder.set_cluster(HistoryId(7));
            }
            anyhow::Ok((disk, folder, found))
        };
        let opened = (0..5).fold(attempt(), |last, _| last.or_else(|_| attempt()));
        let (disk, folder, found) = opened.unwrap();
        self.running = Some((disk, folder));
        found
    }

    pub fn start(&mut self) {
        let found = self.open();
        assert!(holds(&found, self.state()), "a start has lost something");
    }

    pub fn stop(&mut self) {
        self.running.take().into_iter().for_each(|(disk, _folder)| disk.close());
    }

    /// Returns what is left if nothing unsynced is kept, and what that must hold.
    pub fn cut_power(mut self) -> (Platter, Recovered) {
        self.stop();
        (self.watch.platter().after_power_cut(|_| false), self.state().clone())
    }

    /// Appends, trims, clears and takes checkpoints. The disk's own thread purges the log after each checkpoint.
    pub fn work(&mut self, steps: usize) {
        for step in 1..=steps {
            let ops = self.draw_write();
            self.write(ops);
            if step % 4 == 0 {
                let (group, bytes) = (SLOW[step / 4 % SLOW.len()], self.draw_bytes(6000));
                self.checkpoint(group, bytes);
            }
        }
    }

    /// Fills enough files with records that are trimmed at once for a purge to delete those before them, and waits for it.
    pub fn purge(&mut self) {
        const FILLER: GroupId = GroupId(100);
        for _ in 0..8 {
            let ops = vec![
                self.keep(FILLER, 0),
                DiskOp::Append {
                    group: FILLER,
                    first: self.span(FILLER).1,
                    records: vec![vec![1; 140_000].into()],
                },
            ];
            self.write(ops);
        }
        (0..2).for_each(|_| self.checkpoint(FILLER, "rows".into()));
    }

    pub fn write(&mut self, ops: Vec<DiskOp>) {
        let mut next = self.state().clone();
        ops.iter().for_each(|op| next.apply(op.clone()));
        self.change(next, |disk| disk.write(Write { id: WriteId(1), ops: ops.clone() }));
    }

    pub fn checkpoint(&mut self, group: GroupId, bytes: Bytes) {
        let mut next = self.state().clone();
        next.groups.entry(group).or_default().checkpoint = Some(bytes.clone());
        self.change(next, |disk| disk.checkpoint(job(group, &bytes)));
    }

    /// Writes the log again from memory, as a running node does.
    pub fn repair(&mut self) {
        let (data, memory) = (self.data(), Memory { is_log_damaged: true, ..self.memory() });
        self.disk().repair(&data, memory);
        if !self.is_done() {
            let found = self.reopen(true);
            assert!(holds(&found, self.state()), "a failed repair has lost something");
        }
    }

    pub fn reopen(&mut self, is_log_damaged: bool) -> Recovered {
        let (disk, folder) = self.running.take().unwrap();
        let (disk, found) = disk.reopen(folder.path(), Memory { is_log_damaged, ..self.memory() });
        self.running = Some((disk, folder));
        found
    }

    /// Asks until the disk holds `next`.
    fn change(&mut self, next: Recovered, ask: impl Fn(&mut Disk)) {
        self.states.push(next);
        loop {
            ask(self.disk());
            if self.is_done() {
                break;
            }
            let found = if self.restarts_on_failure { self.open() } else { self.reopen(false) };
            if holds(&found, self.state()) {
                break;
            }
            assert!(holds(&found, &self.states[self.states.len() - 2]), "a failure has lost something");
        }
        self.watch.acknowledge();
    }

    fn is_done(&mut self) -> bool {
        loop {
            match self.disk().reports.blocking_recv().unwrap() {
                Report::Cramped(_) => {}
                Report::Failed(_) => return false,
                Report::Synced(..) | Report::Checkpointed(..) | Report::Repaired => return true,
            }
        }
    }

    pub fn memory(&self) -> Memory {
        let mut memory = Memory::default();
        memory.log.extend(self.state().map.clone().map(DiskOp::Map));
        for (&group, held) in &self.state().groups {
            memory.log.extend(held.state.clone().map(|state| DiskOp::State(group, state)));
            let append = |(record, first): (&Bytes, u64)| DiskOp::Append {
                group,
                first,
                records: vec![record.clone()],
            };
            memory.log.extend(held.records.iter().zip(held.first..).map(append));
            memory.checkpoints.extend(held.checkpoint.iter().map(|bytes| job(group, bytes)));
        }
        memory
    }

    fn draw_write(&mut self) -> Vec<DiskOp> {
        let slow = SLOW[self.random.random_range(0..SLOW.len())];
        let mut ops = vec![self.draw_append(BUSY, 25_000), self.draw_append(slow, 20_000)];
        ops.extend([self.keep(BUSY, 2), self.keep(slow, 12)]);
        ops.push(match self.random.random_range(0..10) {
            _ if self.state().map.is_none() => DiskOp::Map(self.draw_bytes(100)),
            0 => DiskOp::Clear(PASSING),
            1 | 2 => DiskOp::State(slow, self.draw_bytes(50)),
            _ => self.draw_append(PASSING, 500),
        });
        ops
    }

    /// One in eight replaces the last record.
    pub fn draw_append(&mut self, group: GroupId, bytes: usize) -> DiskOp {
        let (first, end) = self.span(group);
        let back = u64::from(first < end && self.random.random_ratio(1, 8));
        DiskOp::Append { group, first: end - back, records: vec![self.draw_bytes(bytes)] }
    }

    /// Trims all but about `count` records.
    pub fn keep(&self, group: GroupId, count: u64) -> DiskOp {
        DiskOp::Trim { group, below: self.span(group).1.saturating_sub(count) }
    }

    fn span(&self, group: GroupId) -> (u64, u64) {
        let held = self.state().groups.get(&group);
        held.map_or((1, 1), |held| (held.first.max(1), held.first.max(1) + held.records.len() as u64))
    }

    pub fn draw_bytes(&mut self, count: usize) -> Bytes {
        let mut bytes = vec![0; count];
        self.random.fill(&mut bytes[..]);
        bytes.into()
    }
}

impl Drop for StandIn {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.stop();
        }
    }
}

fn job(group: GroupId, bytes: &Bytes) -> CheckpointJob {
    let bytes = bytes.clone();
    CheckpointJob::new(group, move || bytes)
}
