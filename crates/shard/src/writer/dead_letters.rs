//! Bounds the growth of a shard's dead letters.
//!
//! A dead letter may carry something of value, so only an operator deletes it. Once a shard holds too many, it
//! stops them at their source: whoever already has a dead letter of some handler here can send no more to that
//! handler from this shard. Other callers, and other handlers, carry on.
//!
//! Anyone can come back as a new guest. So there is only as much room again for those others, and each may send such a
//! handler only a small part of what is left of it in a period that is usually longer than a message takes to come back.
//!
//! A game may have requests fail as a matter of course, with nobody to hear of it. Those must never stop a sender, so they
//! have room of their own. They are the only ones that are dropped, and each of those is counted. A writer of release 0.5
//! knows no such room, so they get it only once the upgrade from that release has been finalized.

use crate::limits::{
    DEAD_LETTER_PERIOD, DEAD_LETTER_ROOM_BYTES_MIN, DEAD_LETTER_ROOM_DIVISOR,
    FAILED_REQUESTS_RESERVE_DIVISOR, FAILED_REQUESTS_SPARE_DIVISOR,
};
use crate::state::State;
use std::collections::BTreeMap;
use zonedb_format::leg::Leg;
use zonedb_format::log::{DeadLetter, RowMessage};
use zonedb_model::ticks::TickTrouble;
use zonedb_model::{Cells, Key, Timestamp};

/// A writer's count of its shard's dead letters.
#[derive(Default)]
pub struct DeadLetterCounts {
    bytes: usize,
    by_source: BTreeMap<Source, usize>,
    by_handler: BTreeMap<String, usize>,
    /// While the shard is full: what each caller has sent to those handlers since `period_began`.
    sent: BTreeMap<Key, usize>,
    period_began: Timestamp,
    /// The fields above leave these out.
    pub unawaited: UnawaitedFailures,
    /// Whether every writer that the shard can have leaves them out too.
    pub are_unawaited_apart: bool,
}

/// The dead letters of the failed requests that have no `.returned()`, and for which no call or other request waits.
#[derive(Default)]
pub struct UnawaitedFailures {
    bytes: usize,
    by_handler: BTreeMap<String, Failures>,
    /// How many have been dropped since the node last asked.
    pub newly_dropped: u64,
}

/// Those of one handler, for as long as any of them is kept.
#[derive(Default)]
struct Failures {
    bytes: usize,
    kept: u64,
    /// Under this writer.
    dropped: u64,
}

/// Whether a dead letter with this reason belongs to the [`UnawaitedFailures`].
pub fn is_unawaited_failure(row_message: &RowMessage, reason: &str) -> bool {
    matches!(&row_message.leg, Leg::Reply(waiting, result)
        if waiting.call.is_none() && waiting.requests.is_empty() && result.as_ref().as_ref().is_err_and(|it| it == reason))
}

impl UnawaitedFailures {
    fn add(&mut self, dead: &DeadLetter) {
        let failures = self.by_handler.entry(dead.row_message.handler.clone()).or_default();
        (failures.bytes, failures.kept) = (failures.bytes + bytes(dead), failures.kept + 1);
        self.bytes += bytes(dead);
    }

    fn remove(&mut self, dead: &DeadLetter) {
        let failures = self.by_handler.get_mut(&dead.row_message.handler).expect("the letter was counted");
        (failures.bytes, failures.kept) = (failures.bytes - bytes(dead), failures.kept - 1);
        self.bytes -= bytes(dead);
        if failures.kept == 0 {
            self.by_handler.remove(&dead.row_message.handler);
        }
    }

    /// Each handler has a reserve, so that the routine failures of one do not displace the rare ones of another.
    fn has_room(&self, handler: &str, limit_bytes: usize) -> bool {
        let reserve = limit_bytes / FAILED_REQUESTS_RESERVE_DIVISOR;
        self.bytes < limit_bytes || self.by_handler.get(handler).is_none_or(|it| it.bytes < reserve)
    }

    pub fn count_dropped(&mut self, handler: &str) {
        self.by_handler.entry(handler.into()).or_default().dropped += 1;
        self.newly_dropped += 1;
    }
}

impl DeadLetterCounts {
    pub fn of(state: &State) -> Self {
        let mut counts = Self::default();
        state.system_state.dead_letters.iter().for_each(|dead| counts.add(dead));
        counts
    }

    pub fn add(&mut self, dead: &DeadLetter) {
        if is_unawaited_failure(&dead.row_message, &dead.reason) {
            return self.unawaited.add(dead);
        }
        self.bytes += bytes(dead);
        *self.by_source.entry(source(&dead.row_message)).or_default() += 1;
        *self.by_handler.entry(dead.row_message.handler.clone()).or_default() += 1;
    }

    pub fn remove(&mut self, dead: &DeadLetter) {
        if is_unawaited_failure(&dead.row_message, &dead.reason) {
            return self.unawaited.remove(dead);
        }
        self.bytes -= bytes(dead);
        count_down(&mut self.by_source, source(&dead.row_message));
        count_down(&mut self.by_handler, dead.row_message.handler.clone());
    }

    /// Whether another of this handler's [`UnawaitedFailures`] can be kept.
    pub fn has_room_for_unawaited(&self, handler: &str, limit_bytes: usize) -> bool {
        if self.are_unawaited_apart {
            return self.unawaited.has_room(handler, limit_bytes);
        }
        self.bytes + self.unawaited.bytes < limit_bytes / FAILED_REQUESTS_SPARE_DIVISOR
    }

    /// What operators are shown of each handler that has no room left. A new writer can tell that too.
    pub fn troubles(&self, limit_bytes: usize) -> impl Iterator<Item = TickTrouble> {
        let full = self
            .unawaited
            .by_handler
            .iter()
            .filter(move |(handler, _)| !self.has_room_for_unawaited(handler, limit_bytes));
        full.map(|(handler, Failures { kept, dropped, .. })| TickTrouble {
            function: handler.clone(),
            failed: kept + dropped,
            error: Some(format!(
                "nobody awaits these requests, and the zone has no room for more of their dead letters. Its present \
                 writer has dropped {dropped}. Give the request a .returned(), and run `zonedb dead-letters --clear`"
            )),
            ..TickTrouble::default()
        })
    }

    pub fn is_full(&self, limit_bytes: usize) -> bool {
        self.bytes >= limit_bytes
    }

    /// How many more bytes there is room for, with the room for other callers.
    pub fn room(&self, limit_bytes: usize) -> usize {
        limit_bytes.max(DEAD_LETTER_ROOM_BYTES_MIN).saturating_mul(2).saturating_sub(self.bytes)
    }

    /// Whether a message of so many `bytes` may be sent to `handler` on behalf of `caller`. If so, it is counted.
    pub fn admit(
        &mut self,
        (caller, handler): (Option<Key>, &str),
        bytes: usize,
        limit_bytes: usize,
    ) -> bool {
        if !self.is_full(limit_bytes) || !self.by_handler.contains_key(handler) {
            return true;
        }
        if self.by_source.contains_key(&(caller, handler.to_owned())) {
            return false;
        }
        let Some(caller) = caller else { return true };
        let room = self.room(limit_bytes);
        let sent = self.sent.entry(caller).or_default();
        let fits = *sent + bytes <= room / DEAD_LETTER_ROOM_DIVISOR;
        *sent += if fits { bytes } else { 0 };
        fits
    }

    /// Lets every caller send again, if a period is over.
    pub fn observe(&mut self, wall: Timestamp) {
        if !(self.period_began..self.period_began + DEAD_LETTER_PERIOD).contains(&wall) {
            (self.period_began, self.sent) = (wall, BTreeMap::new());
        }
    }
}

/// About what a message would take as a dead letter.
pub fn bytes_for(handler: &str, args: &Cells) -> usize {
    size_of::<DeadLetter>() + handler.len() + args.view().bytes().len()
}

fn count_down<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) {
    let count = counts.remove(&key).expect("the letter was counted") - 1;
    counts.extend((count > 0).then_some((key, count)));
}

/// The caller whose call led to a message, if any, and its handler.
pub type Source = (Option<Key>, String);

pub fn source(row_message: &RowMessage) -> Source {
    (row_message.origin.map(|call| call.caller), row_message.handler.clone())
}

/// About what it takes in memory.
fn bytes(dead: &DeadLetter) -> usize {
    size_of::<DeadLetter>() + dead.row_message.variable_bytes() + dead.reason.len()
}
