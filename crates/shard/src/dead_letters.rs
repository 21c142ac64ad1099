//! Bounds the growth of a shard's dead letters, without dropping any.
//!
//! A dead letter may carry something of value, so only an operator deletes it. Once a shard holds too many, it
//! stops them at their source: whoever already has a dead letter of some handler here can send no more to that
//! handler from this shard. Other callers, and other handlers, carry on.

use crate::state::State;
use std::collections::BTreeMap;
use zonedb_model::Key;
use zonedb_model::log::{DeadLetter, Letter};

/// A writer's count of its shard's dead letters.
#[derive(Default)]
pub struct DeadLetterCounts {
    bytes: usize,
    by_source: BTreeMap<Source, usize>,
}

impl DeadLetterCounts {
    pub fn of(state: &State) -> Self {
        let mut counts = Self::default();
        state.books.dead_letters.iter().for_each(|dead| counts.add(dead));
        counts
    }

    pub fn add(&mut self, dead: &DeadLetter) {
        self.bytes += bytes(dead);
        *self.by_source.entry(source(&dead.letter)).or_default() += 1;
    }

    pub fn remove(&mut self, dead: &DeadLetter) {
        self.bytes -= bytes(dead);
        let source = source(&dead.letter);
        let count = self.by_source.get_mut(&source).expect("the letter was counted");
        *count -= 1;
        if *count == 0 {
            self.by_source.remove(&source);
        }
    }

    /// Whether a message to `handler`, on behalf of `caller`, must not be sent.
    pub fn forbids(&self, caller: Option<Key>, handler: &str, limit_bytes: usize) -> bool {
        self.bytes >= limit_bytes && self.by_source.contains_key(&(caller, handler.to_owned()))
    }
}

/// The caller whose call led to a message, if any, and its handler.
pub type Source = (Option<Key>, String);

pub fn source(letter: &Letter) -> Source {
    (letter.origin.map(|call| call.caller), letter.handler.clone())
}

/// About what it takes in memory.
fn bytes(dead: &DeadLetter) -> usize {
    size_of::<DeadLetter>() + dead.letter.variable_bytes() + dead.reason.len()
}
