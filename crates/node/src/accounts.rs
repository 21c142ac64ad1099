//! What each identity and each zone has lately cost this node, and the limits that follow from that.
//!
//! Every request is charged to its zone and its caller, and every timer, message and hook to its zone. A message or a
//! timer is also charged to the caller who led to it. The same charge decides whose turn it is in `load/backlog.rs`.
//! The rules here refuse a heavy caller before a limit that all of a zone's callers share is reached, so that the others
//! never meet it.

use crate::api::Limits;
use std::time::Duration;
use zonedb_format::request::{Decline, Limit};
use zonedb_model::usage::{Consumer, Cost, Ledger, Usage, WINDOW};
use zonedb_model::{FastMap, Key, Moment, ShardId, rare};

/// About what a request costs beside its script and its bytes.
pub const REQUEST_OVERHEAD: Duration = Duration::from_micros(3);
/// A caller's recent bytes may be this part of the room left in a zone's log. With the default limit and retention, one
/// caller can then fill about a ninth of the log, and N callers fill N / (N + 8) of it.
const LOG_ROOM_DIVISOR: usize = 256;
/// The limits on a heavy caller's bytes apply once this part of a shared limit has been used.
const FREE_PART_DIVISOR: usize = 8;
/// A payer who has lately added less than this is not what has filled a log or a tail.
pub const LITTLE_BYTES: usize = 256 << 10;
/// A zone that takes less of a core is idle. It is a tenth of what the directory counts for any zone.
const IDLE_CORES: f64 = 1e-4;
const PRUNE_EVERY: Duration = Duration::from_secs(1);

/// How many bytes a second each tick may add to a log of `log_bytes`, if that is over half full. With the default retention,
/// one tick then fills about half of the log, and N ticks fill N / (N + 1) of it. However full it is, a tick may add a little.
pub fn tick_rate(log_bytes: usize, limits: &Limits) -> Option<usize> {
    const ROOM_DIVISOR: usize = 64;
    let room = limits.log_bytes.saturating_sub(log_bytes);
    (room < log_bytes).then(|| (room / ROOM_DIVISOR).max(LITTLE_BYTES))
}

#[derive(Default)]
pub struct Accounts {
    identities: Ledger<Key>,
    zones: Ledger<ShardId>,
    /// The time that each zone has taken since it was last idle. The directory places writers by how fast it grows.
    run_times: FastMap<ShardId, Duration>,
    /// The time of the last tick. Charges between two ticks share it, and so need not compute any decay.
    now: Moment,
    prune_at: Moment,
    /// The size of all the node's logs, as of the last pruning.
    retained_bytes: usize,
}

impl Accounts {
    /// Call it at every tick. `retained_bytes` adds up the sizes of the node's logs.
    pub fn tick(&mut self, now: Moment, retained_bytes: impl FnOnce() -> usize) {
        self.now = now;
        if now >= self.prune_at {
            (self.prune_at, self.retained_bytes) = (now + PRUNE_EVERY, retained_bytes());
            self.identities.prune(now);
            self.zones.prune(now);
            self.run_times.retain(|zone, _| self.zones.usage(now, *zone).cores > IDLE_CORES);
        }
    }

    pub fn charge(&mut self, zone: ShardId, identity: Option<Key>, cost: Cost) {
        self.zones.charge(self.now, zone, cost);
        if let Some(identity) = identity {
            self.identities.charge(self.now, identity, cost);
        }
    }

    /// Charges an identity for work that a zone has been charged for already.
    pub fn charge_identity(&mut self, identity: Key, cost: Cost) {
        self.identities.charge(self.now, identity, cost);
    }

    /// Fetches an identity's account from memory. It has no effect but on speed.
    pub fn expect(&self, identity: Key) {
        self.identities.prefetch(identity);
    }

    /// `time` leaves out slow timers, messages and hooks. Their backlog takes its whole share on any node, and a move would
    /// wipe out its debts. Slow calls are a steady load, and count.
    pub fn add_run_time(&mut self, zone: ShardId, time: Duration) {
        *self.run_times.entry(zone).or_default() += time;
    }

    /// The totals of the zones that have lately been busy. An idle zone thus adds nothing to a report.
    pub fn run_times(&self) -> impl Iterator<Item = (ShardId, Duration)> {
        self.run_times.iter().map(|(zone, time)| (*zone, *time)).filter(|(_, time)| !time.is_zero())
    }

    pub fn usage(&self, identity: Key) -> Usage {
        self.identities.usage(self.now, identity)
    }

    /// How much more time an identity can take, and still use under a quarter of an equal share of a zone that has so many
    /// callers.
    pub fn light_time(&self, identity: Key, zone: ShardId, callers: usize) -> Duration {
        let share = self.zones.usage(self.now, zone).share() / (4 * callers.max(1)) as f64;
        WINDOW.mul_f64((share - self.usage(identity).share()).max(0.0))
    }

    /// How many bytes one payer may lately have added, if it is to add to a log of `log_bytes`.
    pub fn log_share(&self, log_bytes: usize, limits: &Limits) -> usize {
        // All the node's logs count here, or a caller could take the free part of each in turn.
        let is_log_scarce = self.retained_bytes.max(log_bytes) > limits.log_bytes / FREE_PART_DIVISOR;
        if is_log_scarce { limits.log_bytes.saturating_sub(log_bytes) / LOG_ROOM_DIVISOR } else { usize::MAX }
    }

    /// Whether an identity has lately added next to nothing to the logs.
    pub fn has_written_little(&self, identity: Key) -> bool {
        self.usage(identity).bytes_a_second * WINDOW.as_secs_f64() < LITTLE_BYTES as f64
    }

    /// Whether a caller with this usage may add to a zone's log, which has `log_bytes` and `uncommitted_bytes`.
    pub fn check_bytes(
        &self,
        usage: Usage,
        log_bytes: usize,
        uncommitted_bytes: usize,
        limits: &Limits,
    ) -> Result<(), Decline> {
        let recent_bytes = (usage.bytes_a_second * WINDOW.as_secs_f64()) as usize;
        if recent_bytes > self.log_share(log_bytes, limits) {
            rare!("node: a call was declined for its caller's share of the log");
            return Err(Decline::Limit(Limit::LogBytes));
        }
        let limit = limits.uncommitted_bytes;
        if uncommitted_bytes > limit / FREE_PART_DIVISOR && recent_bytes > limit {
            rare!("node: a heavy caller was declined before the uncommitted tail was full");
            return Err(Decline::Overloaded);
        }
        Ok(())
    }

    /// The heaviest identities and zones, for operators.
    pub fn heaviest(&self) -> Vec<Consumer> {
        self.identities.report(self.now).chain(self.zones.report(self.now)).collect()
    }
}
