//! The node's one queue of writes: what all its groups stored between two polls goes to the disk together.

use crate::disk::{DiskOp, Write, WriteId};
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::operator::Disk;
use zonedb_format::replica::GroupId;
use zonedb_model::Moment;

/// A disk that takes this long over a write is slow.
const SLOW: Duration = Duration::from_millis(400);
/// And is thought so for this long afterwards.
const SLOW_FOR: Duration = Duration::from_secs(3);
/// A disk that takes this long counts as hung, for as long afterwards.
pub const HUNG: Duration = Duration::from_secs(5);
/// A disk that has had nothing to write for this long is synced anyway. Nothing else would show that it has hung.
const PROBE_AFTER: Duration = Duration::from_millis(500);
/// Writers do not count on a disk whose oldest write has waited this long. With the probe, that is within C8's two seconds.
const STUCK: Duration = Duration::from_millis(1200);

#[derive(Default)]
struct Pending {
    since: Moment,
    bytes: usize,
    waiting: Vec<GroupId>,
}

#[derive(Default)]
pub struct Writes {
    ops: Vec<DiskOp>,
    open: Pending,
    /// The writes after `synced`, in order.
    pending: VecDeque<Pending>,
    synced: WriteId,
    bytes: usize,
    slow_until: Moment,
    hung_until: Moment,
    last_flush: Moment,
    /// How long the oldest write had waited at the last tick, and the same for the last write that was synced.
    waited: Duration,
    last_waited: Duration,
    is_probe_due: bool,
    is_stuck: bool,
    failed: bool,
    /// The log has nearly filled the disk, and must not grow until it has been trimmed.
    pub is_cramped: bool,
    /// When `is_cramped` last changed.
    pub cramped_since: Moment,
    /// How large a new checkpoint may be, if the driver has said.
    pub room: Option<u64>,
    /// How much the log may grow before the disk is cramped, if the driver has said.
    pub spare_room: Option<u64>,
    /// A snapshot has lately been declined for want of room.
    too_small_until: Moment,
}

impl Writes {
    /// The write that operations pushed now will be part of.
    pub fn next_id(&self) -> WriteId {
        WriteId(self.synced.0 + self.pending.len() as u64 + 1)
    }

    pub fn push(&mut self, op: DiskOp) {
        if let DiskOp::Append { records, .. } = &op {
            let bytes: usize = records.iter().map(|record| record.len()).sum();
            self.open.bytes += bytes;
            self.bytes += bytes;
        }
        if !self.failed {
            self.ops.push(op);
        }
    }

    /// `on_synced` will name `group` when the next write is durable.
    pub fn notify(&mut self, group: GroupId) {
        self.open.waiting.push(group);
    }

    pub fn flush(&mut self, now: Moment) -> Option<Write> {
        if !std::mem::take(&mut self.is_probe_due) && self.ops.is_empty() {
            return None;
        }
        self.last_flush = now;
        let id = self.next_id();
        self.pending.push_back(Pending { since: now, ..std::mem::take(&mut self.open) });
        Some(Write { id, ops: std::mem::take(&mut self.ops) })
    }

    /// Returns the groups that were waiting. After a failure nothing counts as synced, whatever the disk says.
    pub fn on_synced(&mut self, id: WriteId) -> Vec<GroupId> {
        let mut groups = Vec::new();
        self.last_waited = std::mem::take(&mut self.waited);
        while self.synced < id && !self.failed {
            let write = self.pending.pop_front().expect("only a write that was asked for is synced");
            self.synced.0 += 1;
            self.bytes -= write.bytes;
            groups.extend(write.waiting);
        }
        groups
    }

    pub fn fail(&mut self) {
        self.failed = true;
        self.is_probe_due = false;
        self.ops.clear();
    }

    pub fn has_failed(&self) -> bool {
        self.failed
    }

    /// Whether there is no telling when, if ever, the next write will be durable.
    pub fn has_failed_or_hung(&self, now: Moment) -> bool {
        self.failed || now < self.hung_until
    }

    pub fn is_synced(&self, id: WriteId) -> bool {
        id <= self.synced
    }

    /// Whether new entries must be turned away for now.
    pub fn is_full(&self, unsynced_bytes_max: usize) -> bool {
        self.bytes > unsynced_bytes_max || self.is_cramped
    }

    /// Call it at every tick. A write must be overdue at two of them, or it may be this node that was paused.
    pub fn watch(&mut self, now: Moment, last_tick: Moment) {
        self.waited = self.pending.front().map_or(Duration::ZERO, |write| last_tick - write.since);
        self.is_stuck = self.pending.front().is_some_and(|write| last_tick - write.since >= STUCK);
        if self.pending.front().is_some_and(|write| last_tick - write.since >= SLOW) {
            self.slow_until = now + SLOW_FOR;
        }
        if self.pending.front().is_some_and(|write| last_tick - write.since >= HUNG) {
            self.hung_until = now + SLOW_FOR;
        }
    }

    /// How long a sync takes, to within two ticks. It is zero for a healthy disk.
    pub fn sync_time(&self) -> Duration {
        self.waited.max(self.last_waited)
    }

    /// Makes the next write due even if it is empty, if the disk has been idle for long.
    pub fn probe(&mut self, now: Moment) {
        self.is_probe_due = !self.failed && self.pending.is_empty() && now - self.last_flush >= PROBE_AFTER;
    }

    /// Whether no new entry would become durable for now.
    pub fn is_blocked(&self, now: Moment) -> bool {
        self.is_stuck || matches!(self.condition(now), Disk::Full | Disk::Hung)
    }

    /// Whether it is blocked, and not just slow. A disk that is stuck may have hung, unless its last write was slow too.
    pub fn has_halted(&self, now: Moment) -> bool {
        self.is_stuck && self.last_waited < SLOW || matches!(self.condition(now), Disk::Full | Disk::Hung)
    }

    /// Whether a snapshot of this size can be stored. If not, the disk is reported as full for a while.
    pub fn admit_snapshot(&mut self, now: Moment, bytes: u64) -> bool {
        let fits = self.room.is_none_or(|room| bytes <= room);
        if !fits && std::mem::replace(&mut self.too_small_until, now + SLOW_FOR) <= now {
            tracing::error!(
                "the disk has no room for a snapshot of {bytes} bytes, which a replica needs to catch up"
            );
        }
        fits
    }

    /// What the directory and operators are told. A disk that is too small for one replica still serves the others.
    pub fn reported_condition(&self, now: Moment) -> Disk {
        if now < self.too_small_until { Disk::Full } else { self.condition(now) }
    }

    pub fn condition(&self, now: Moment) -> Disk {
        match self.failed || self.is_cramped {
            true => Disk::Full,
            false if now < self.hung_until => Disk::Hung,
            false if now < self.slow_until => Disk::Slow,
            false => Disk::Well,
        }
    }
}
