//! Keeps a call's exchange behind the rows that its steps send to other zones (S5).
//!
//! A snapshot reads the zone of the client's answer, and no other zone of the exchange. It would miss a row that is in
//! transit between two others. So the message that a step sends is parked until that step's rows have arrived. It then
//! carries the positions of their arrivals, which the answer's transaction comes to need.
//! It does not wait for a shard that is said to have stopped (L3).

use crate::parked::Detours;
use crate::state::State;
use crate::transaction::Transaction;
use std::collections::BTreeSet;
use zonedb_model::log::{Change, Letter};
use zonedb_model::{ShardId, rare};

impl Transaction<'_> {
    /// If this message must wait for rows that this transaction sends, returns it as it is to be parked.
    pub fn behind_rows(&self, letter: &Letter) -> Option<Letter> {
        letter.leg.waiting()?.call?;
        let destination = |change: &Change| match change {
            Change::Depart { transit, .. } => Some(transit.to),
            _ => None,
        };
        let shards: BTreeSet<_> = self.txn.changes.iter().filter_map(destination).collect();
        if shards.is_empty() || !self.has_room_to_park(letter) {
            return None;
        }
        rare!("shard: an exchange waits for its rows");
        let mut letter = letter.clone();
        letter.leg.waiting_mut()?.rows_to = shards.into_iter().collect();
        Some(letter)
    }
}

/// The shards to which the transaction that parked this message has sent rows, if it is to wait for them.
pub fn rows_to(letter: &Letter) -> &[ShardId] {
    letter.leg.waiting().map_or(&[], |waiting| &waiting.rows_to)
}

/// Whether some of those are still on their way to a shard that runs.
pub fn is_behind_rows(state: &State, detours: &Detours, letter: &Letter) -> bool {
    rows_to(letter).iter().filter(|to| !detours.is_stopped(**to)).any(|to| {
        let oldest = state.books.outbox.get(to).and_then(|queue| queue.front());
        oldest.is_some_and(|envelope| envelope.position <= letter.id.position)
    })
}

/// The message as it goes on. A release needs its arrival, so this shard's needs cover the rows that have arrived.
pub fn after_rows(state: &State, letter: &Letter) -> Letter {
    let mut letter = letter.clone();
    if let Some(waiting) = letter.leg.waiting_mut() {
        for to in std::mem::take(&mut waiting.rows_to) {
            state.needs.get(to).into_iter().for_each(|position| waiting.steps.raise(to, position));
        }
    }
    letter
}
