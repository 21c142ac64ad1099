//! What a shard remembers of its operators' loads and uploads, so that one which is sent again takes effect once.
//!
//! It keeps the last part of each recent job, and for good that of each job that it holds. A record commits with its rows.

use crate::limits::LOADS_REMEMBERED;
use crate::txn::transaction::Transaction;
use zonedb_format::request::{Load, Outcome};
use zonedb_format::shard::system_change::{Loaded, SystemChange};
use zonedb_format::shard::system_state::SystemState;
use zonedb_model::Position;

/// The last part that the shard remembers of the job of the part `id`, with its index among the records.
pub fn last_part(system_state: &SystemState, id: u64) -> Option<(usize, &Loaded)> {
    system_state.loads.iter().enumerate().rfind(|(_, loaded)| Load::job_of(loaded.id) == Load::job_of(id))
}

/// Whether a part may have committed after this position, and have been forgotten since.
pub fn may_have_forgotten(system_state: &SystemState, after: Position) -> bool {
    next_to_forget(system_state).is_some_and(|(_, oldest)| oldest.position > after)
}

/// Records the outcome of this transaction as that of the part `id`.
pub fn remember(tx: &mut Transaction, id: u64, outcome: Outcome) {
    let system_state = &tx.state.system_state;
    if let Some((index, _)) = last_part(system_state, id).or_else(|| next_to_forget(system_state)) {
        tx.note(SystemChange::LoadSuperseded(index));
    }
    tx.note(SystemChange::Loaded(Loaded { id, position: tx.position(), outcome }));
}

/// The record that a new job would displace.
fn next_to_forget(system_state: &SystemState) -> Option<(usize, &Loaded)> {
    let is_free = |(_, loaded): &(usize, &Loaded)| !system_state.jobs.contains_key(&Load::job_of(loaded.id));
    let mut free = system_state.loads.iter().enumerate().filter(is_free);
    free.next().filter(|_| 1 + free.count() >= LOADS_REMEMBERED)
}
