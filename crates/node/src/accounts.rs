//! What each identity and each zone has lately cost this node, and the limits that follow from that.
//!
//! Every request is charged to its zone and its caller, and every timer, message and hook to its zone. The bytes of an
//! exchange are also charged to the player who began it. The same charge decides whose turn it is in `load/backlog.rs`.
//! The rules here refuse a heavy caller before a limit that all of a zone's callers share is reached, so that the others
//! never meet it.

use crate::api::Limits;
use std::time::Duration;
use zonedb_model::request::{Decline, Limit};
use zonedb_model::usage::{Consumer, Cost, Ledger, Usage, WINDOW};
use zonedb_model::{Key, Moment, ShardId, rare};

/// About what a request costs beside its script and its bytes.
pub const REQUEST_OVERHEAD: Duration = Duration::from_micros(3);
/// A caller's recent bytes may be this part of the room left in a zone's log. With the default limit and retention, one
/// caller can then fill about a ninth of the log, and N callers fill N / (N + 8) of it.
const LOG_ROOM_DIVISOR: usize = 256;
/// The limits on a heavy caller's bytes apply once this part of a shared limit has been used.
const FREE_PART_DIVISOR: usize = 8;
const PRUNE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Accounts {
    identities: Ledger<Key>,
    zones: Ledger<ShardId>,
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
        }
    }

    pub fn charge(&mut self, zone: ShardId, identity: Option<Key>, cost: Cost) {
        self.zones.charge(self.now, zone, cost);
        if let Some(identity) = identity {
            self.identities.charge(self.now, identity, cost);
        }
    }

    /// Charges an identity for bytes that a zone has been charged for already.
    pub fn charge_bytes(&mut self, identity: Key, bytes: usize) {
        self.identities.charge(self.now, identity, Cost { time: Duration::ZERO, bytes: bytes as u64 });
    }

    /// Fetches an identity's account from memory. It has no effect but on speed.
    pub fn expect(&self, identity: Key) {
        self.identities.prefetch(identity);
    }

    pub fn usage(&self, identity: Key) -> Usage {
        self.identities.usage(self.now, identity)
    }

    /// Whether an identity uses under a quarter of an equal share of a zone that has so many callers.
    pub fn is_light(&self, identity: Key, zone: ShardId, callers: usize) -> bool {
        self.usage(identity).share() * 4.0 * (callers as f64) < self.zones.usage(self.now, zone).share()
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
        let room = limits.log_bytes.saturating_sub(log_bytes);
        // All the node's logs count here, or a caller could take the free part of each in turn.
        let is_log_scarce = self.retained_bytes.max(log_bytes) > limits.log_bytes / FREE_PART_DIVISOR;
        if is_log_scarce && recent_bytes > room / LOG_ROOM_DIVISOR {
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
