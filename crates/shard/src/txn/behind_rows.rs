//! Keeps a call's exchange behind the rows that its steps send to other zones (S5).
//!
//! A snapshot reads the zone of the client's answer, and no other zone of the exchange. It would miss a row that is in
//! transit between two others. So the message that a step sends is parked until that step's rows have arrived. It then
//! carries the positions of their arrivals, which the answer's transaction comes to need.
//! A row for an owner elsewhere counts as arrived once it is with that owner (see `row_transfers`).
//! A large or detained owner counts as arrived once it is no longer withheld (see `withholdings`).
//! It waits for a shard that has stopped too, since a snapshot could be made there before the rows have come.
//! It also carries the positions at which the rows that the steps wrote had left other zones, since needs are not transitive.

use crate::state::State;
use crate::txn::transaction::Transaction;
use crate::writer::detours::{Detours, rows_to};
use std::collections::BTreeSet;
use zonedb_format::log::{Change, RowMessage};
use zonedb_model::{Frontier, rare};

impl Transaction<'_> {
    /// If this message must wait for rows that this transaction sends, returns it as it is to be parked.
    /// It is parked whatever room there is. Its caller pays for it instead (see `UnderWay`).
    pub fn behind_rows(&self, row_message: &RowMessage) -> Option<RowMessage> {
        let has_call = row_message.leg.waiting()?.call.is_some();
        let destination = |change: &Change| match change {
            Change::Depart { transit, .. } => Some(transit.to),
            _ => None,
        };
        let shards: BTreeSet<_> = self.txn.changes.iter().filter_map(destination).collect();
        if shards.is_empty() || !has_call {
            return self
                .writer
                .detours
                .withholdings
                .holds_back(self.state, row_message)
                .then(|| row_message.clone());
        }
        rare!("shard: an exchange waits for its rows");
        let mut row_message = row_message.clone();
        row_message.leg.waiting_mut()?.rows_to = shards.into_iter().collect();
        Some(row_message)
    }
}

/// Whether some of those are still on their way.
pub fn is_behind_rows(state: &State, detours: &Detours, row_message: &RowMessage) -> bool {
    detours.withholdings.holds_back(state, row_message)
        || rows_to(row_message).iter().any(|to| {
            let oldest = state.system_state.outbox.get(to).and_then(|queue| queue.front());
            oldest.is_some_and(|envelope| envelope.position <= row_message.id.position)
                || state.has_row_transfer_from(row_message.id.position)
        })
}

/// What the landings of the row transfers need that this message has waited for, if there were any.
pub fn landings_of<'s>(state: &'s State, row_message: &RowMessage) -> Option<&'s Frontier> {
    state.system_state.landings.get(&row_message.id.position).filter(|_| !rows_to(row_message).is_empty())
}

/// The message as it goes on. A release needs its arrival, so this shard's needs cover the rows that have arrived.
pub fn after_rows(state: &State, row_message: &RowMessage) -> RowMessage {
    let (landings, mut row_message) = (landings_of(state, row_message), row_message.clone());
    if let Some(waiting) = row_message.leg.waiting_mut() {
        landings.into_iter().flat_map(Frontier::iter).for_each(|(shard, at)| waiting.steps.raise(shard, at));
        for to in std::mem::take(&mut waiting.rows_to) {
            state.dependencies.get(to).into_iter().for_each(|position| waiting.steps.raise(to, position));
        }
    }
    row_message
}
