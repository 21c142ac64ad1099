//! How large a transaction will be, judged from its plan before it takes effect.
//!
//! The log holds more than the game wrote: old values, the rows that are deleted or moved along with their owner,
//! and all that travels with each. Three rules bound it.
//! 1. A write may not take what one row owns past `Limits::owned_bytes`.
//! 2. A transaction may take `Limits::transaction_bytes`, beside one row that it deletes or moves with all that
//!    this row owns. So the rule never leaves a row that cannot be deleted or moved, even one that is over the first.
//!    That row is bounded too: beyond `Limits::carried_bytes` its rows follow it in later transactions.
//! 3. One caller's large moves out of a shard are limited to a rate. Those that no call makes count as the moving row's.
//!
//! The first two do not refuse a completing step (see `completing`), and the second does not refuse a run for the whole zone.

use crate::limits::TRANSACTION_BYTES_MAX;
use crate::state::sizes::{FRAMING_BYTES, encoded_bytes, length, owned_bytes, owner_of, timer_bytes};
use crate::txn::effects::Effects;
use crate::txn::transaction::Transaction;
use std::collections::BTreeMap;
use zonedb_format::shard::payers::QuotaViolation;
use zonedb_model::{Cells, FastMap, Row, RowId, ShardId, rare};

impl Transaction<'_> {
    /// Fails if these effects would make some row own more than it may. What shrinks is never refused, and nor is
    /// what a run for the whole zone gives to a row elsewhere.
    pub fn check_owners(&self, effects: &Effects, is_for_zone: bool) -> Result<(), String> {
        let state = &*self.state;
        let mut changes = BTreeMap::<RowId, (usize, usize)>::new();
        let retimed = effects.timers.keys().filter(|id| !effects.writes.contains_key(id));
        for &id in effects.writes.keys().chain(retimed) {
            let old = state.rows.get(&id);
            let new = effects.writes.get(&id).map_or(old, Option::as_ref);
            if let Some((owner, cells)) = old.and_then(|cells| Some((owner_of(cells)?, cells))) {
                changes.entry(owner).or_default().0 += owned_bytes(cells, state.timers_of(id));
            }
            if let Some((owner, cells)) = new.and_then(|cells| Some((owner_of(cells)?, cells))) {
                let timers = effects.timers.get(&id).map_or(state.timers_of(id), Vec::as_slice);
                changes.entry(owner).or_default().1 += owned_bytes(cells, timers);
            }
        }
        let limit = self.writer.limits.owned_bytes;
        for (owner, (removed, added)) in changes {
            let held = self.writer.owners.bytes_of(owner);
            let is_deleted = effects.emptied.contains(&owner) || state.is_purging(owner);
            let removed = if is_deleted { held } else { removed };
            let is_full = !is_for_zone
                && self.writer.payers.quota_violations.contains(&QuotaViolation::Owner(owner))
                && !is_deleted;
            if added > removed && (is_full || held + added - removed > limit) {
                rare!("shard: write rejected for what its owner owns");
                return Err(format!(
                    "a row may own at most {limit} bytes of other rows: \
                     delete some of what it owns, or spread that over several owners"
                ));
            }
        }
        Ok(())
    }

    /// Fails if a plan would add too much to the log. Otherwise it returns how many bytes its departures add.
    pub fn measure(
        &self,
        effects: &Effects,
        departures: &BTreeMap<ShardId, Vec<Row>>,
        is_completing: bool,
    ) -> Result<usize, String> {
        let (state, limit) = (&*self.state, self.writer.limits.transaction_bytes);
        let old_bytes = |id: RowId| state.rows.get(&id).map_or(0, length);
        let family = |id: RowId, cells: &Cells| owner_of(cells).unwrap_or(id);
        let deleted = effects.writes.iter().filter(|(_, new)| new.is_none()).filter_map(|(&id, _)| {
            let old = state.rows.get(&id)?;
            Some((family(id, old), FRAMING_BYTES + length(old) + state.travelling_bytes(id)))
        });
        // A departure has the row's old value and its new one, and the envelope has the new one again.
        let moved = departures.values().flatten().map(|Row { id, cells }| {
            let new_timers = effects.timers.get(id).map_or(0, |timers| timer_bytes(timers));
            let bytes = FRAMING_BYTES + old_bytes(*id) + 2 * length(cells) + new_timers;
            (family(*id, cells), bytes + state.travelling_bytes(*id))
        });
        let written =
            effects.writes.iter().filter_map(|(&id, new)| Some(length(new.as_ref()?) + old_bytes(id)));
        let timers =
            effects.timers.values().filter(|timers| !timers.is_empty()).map(|timers| timer_bytes(timers));
        // A message is logged as sent, and again in its queue.
        let row_messages =
            effects.row_messages.iter().map(|it| 2 * (FRAMING_BYTES + it.handler.len() + length(&it.args)));
        let requests = effects.timer_requests.values().flatten().map(encoded_bytes);
        let events = effects.events.iter().map(|event| length(&event.cells));
        let rest: usize = written
            .chain(timers)
            .chain(row_messages)
            .chain(requests)
            .chain(events)
            .map(|bytes| FRAMING_BYTES + bytes)
            .sum();

        let moved_bytes = moved.clone().map(|(_, bytes)| bytes).sum();
        let total = rest + moved_bytes + deleted.clone().map(|(_, bytes)| bytes).sum::<usize>();
        if total > limit {
            let mut families = FastMap::<RowId, usize>::default();
            deleted.chain(moved).for_each(|(owner, bytes)| *families.entry(owner).or_default() += bytes);
            let largest = families.into_values().max().unwrap_or(0);
            if total - largest > limit && !is_completing || total > TRANSACTION_BYTES_MAX {
                rare!("shard: transaction rejected for its size");
                return Err(format!(
                    "this transaction would add {total} bytes to the log, with the old values of its rows and all \
                     that they own, which is too much: change, move or delete fewer rows at a time"
                ));
            }
        }
        Ok(moved_bytes)
    }
}
