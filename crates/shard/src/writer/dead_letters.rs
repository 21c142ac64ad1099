//! Bounds the growth of a shard's dead letters, without dropping any.
//!
//! A dead letter may carry something of value, so only an operator deletes it. Once a shard holds too many, it
//! stops them at their source: whoever already has a dead letter of some handler here can send no more to that
//! handler from this shard. Other callers, and other handlers, carry on.
//!
//! Anyone can come back as a new guest. So there is only as much room again for those others, and each may send such a
//! handler only a small part of what is left of it in a period that is usually longer than a message takes to come back.

use crate::limits::{DEAD_LETTER_PERIOD, DEAD_LETTER_ROOM_BYTES_MIN, DEAD_LETTER_ROOM_DIVISOR};
use crate::state::State;
use std::collections::BTreeMap;
use zonedb_format::log::{DeadLetter, RowMessage};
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
}

impl DeadLetterCounts {
    pub fn of(state: &State) -> Self {
        let mut counts = Self::default();
        state.system_state.dead_letters.iter().for_each(|dead| counts.add(dead));
        counts
    }

    pub fn add(&mut self, dead: &DeadLetter) {
        self.bytes += bytes(dead);
        *self.by_source.entry(source(&dead.row_message)).or_default() += 1;
        *self.by_handler.entry(dead.row_message.handler.clone()).or_default() += 1;
    }

    pub fn remove(&mut self, dead: &DeadLetter) {
        self.bytes -= bytes(dead);
        count_down(&mut self.by_source, source(&dead.row_message));
        count_down(&mut self.by_handler, dead.row_message.handler.clone());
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
