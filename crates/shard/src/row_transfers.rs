//! Keeps a record of the rows that clients' calls have sent to owners in other shards, until they are there (S5).
//!
//! Such a *row transfer* may go through its owner's home, and through shards that the owner has just left. The release of its
//! first leg says nothing of those. So the giving shard logs the row transfer, the bundle names that transaction all the way, and
//! the shard in which the rows come to rest sends word back. A gateway sees both ends in the log of the shard that
//! answered its client, whichever connection the call was made on. A step of an exchange holds its message meanwhile.
//!
//! A shard sends on the rows that have missed their owner before it runs anything else. So a row transfer stays together, and
//! nothing can take a row of it another way.

use crate::index::owner_of;
use crate::limits::{LEAST_UNDER_WAY_BYTES, Limits, ROOM_DIVISOR, ROW_TRANSFER_BYTES};
use crate::mail::{Content, Origin};
use crate::moves::Plan;
use crate::state::{State, SystemChange};
use crate::transaction::Transaction;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::leg::CallSite;
use zonedb_format::log::{Change, RowTransfer};
use zonedb_model::{Frontier, Key, Position, RowId, ShardId, rare};

/// The bytes of the row transfers that have not landed, and of the messages that wait for their steps' rows.
///
/// No queue bounds these, since a row transfer's first leg is released. A step of an exchange cannot be declined, so it is
/// the next calls of a caller with too many that are.
#[derive(Default)]
pub struct UnderWay {
    by_caller: BTreeMap<Option<Key>, usize>,
    bytes: usize,
}

impl UnderWay {
    pub fn add(&mut self, caller: Option<Key>, bytes: usize) {
        *self.by_caller.entry(caller).or_default() += bytes;
        self.bytes += bytes;
    }

    pub fn remove(&mut self, caller: Option<Key>, bytes: usize) {
        let left = self.by_caller.remove(&caller).expect("it was added") - bytes;
        self.by_caller.extend((left > 0).then_some((caller, left)));
        self.bytes -= bytes;
    }

    pub fn is_too_much_for(&self, caller: Key, limits: &Limits) -> bool {
        let share = limits.runaway_bytes().saturating_sub(self.bytes) / ROOM_DIVISOR;
        self.by_caller.get(&Some(caller)).is_some_and(|bytes| *bytes > share.max(LEAST_UNDER_WAY_BYTES))
    }

    pub fn callers(&self) -> impl Iterator<Item = Key> {
        self.by_caller.keys().flatten().copied()
    }
}

impl Plan {
    /// The owners to which it sends rows and which do not go along, each with the first shard on the way.
    pub fn row_transfers(&self) -> BTreeMap<RowId, ShardId> {
        let given = self.departing().filter_map(|(via, row)| Some((owner_of(&row.cells)?, via)));
        let mut owners: BTreeMap<_, _> = given.collect();
        self.departing().for_each(|(_, row)| _ = owners.remove(&row.id));
        owners
    }
}

impl State {
    /// Whether the transaction at this position has made a row transfer that has not landed.
    pub fn has_row_transfer_from(&self, position: Position) -> bool {
        let mut later = self.system_state.row_transfers.range((position, RowId::default())..);
        later.next().is_some_and(|(_, row_transfer)| row_transfer.position == position)
    }

    /// Covers the trails that this home has dropped, which are those of deleted rows with minted keys.
    pub fn trails_of_deleted(&self) -> Frontier {
        let mut departures = self.dependencies.clone();
        departures.retain(|shard| self.system_state.visited_by_deleted.contains_key(&shard));
        departures
    }
}

impl Transaction<'_> {
    /// Call before a client's plan is carried out.
    pub fn open_row_transfers(&mut self, plan: &mut Plan) {
        let owners = plan.row_transfers();
        let Some(call) = plan.origin.call().filter(|_| !owners.is_empty()) else { return };
        let position = self.position();
        plan.origin = Origin::RowTransfer(call, CallSite { shard: self.state.id, position });
        for (owner, via) in owners {
            let row_transfer =
                RowTransfer { caller: call.caller, session: call.session, position, owner, via };
            self.note(SystemChange::RowTransfer((position, owner), Some(row_transfer)));
            self.writer.detours.under_way.add(Some(row_transfer.caller), ROW_TRANSFER_BYTES);
            self.txn.changes.push(Change::Give(row_transfer));
        }
    }

    /// Tells the giver, if there is one, which of these rows need go no further.
    pub fn report_landings(&mut self, rows: impl Iterator<Item = RowId>, origin: Origin) {
        let Origin::RowTransfer(_, CallSite { shard: giver, position }) = origin else { return };
        let state = &*self.state;
        let owners = rows.filter_map(|row| owner_of(state.rows.get(&row)?));
        let owners = Vec::from_iter(BTreeSet::from_iter(owners.filter(|it| state.route(*it).is_none())));
        if owners.is_empty() {
            return;
        }
        // A snapshot that read a shard from before an owner left it would show the owner's rows as they were there.
        let is_gone = |owner: &RowId| owner.key().is_minted() && !state.rows.contains_key(owner);
        let mut dependencies =
            if owners.iter().any(is_gone) { state.trails_of_deleted() } else { Frontier::default() };
        let trails = owners.iter().filter_map(|owner| state.system_state.trails.get(owner));
        trails
            .flat_map(|trail| trail.departures.iter())
            .for_each(|(shard, left)| dependencies.raise(shard, left));
        dependencies.raise(state.id, self.position());
        if giver == state.id {
            self.close_row_transfers(position, &owners, &dependencies);
        } else {
            self.post(giver, Content::Landed { position, owners, dependencies });
        }
    }

    /// Takes the news that the row transfers of one transaction have reached these owners.
    pub fn close_row_transfers(&mut self, position: Position, owners: &[RowId], dependencies: &Frontier) {
        let row_transfers =
            owners.iter().filter_map(|owner| self.state.system_state.row_transfers.get(&(position, *owner)));
        let row_transfers = Vec::from_iter(row_transfers.copied());
        if row_transfers.is_empty() {
            return;
        }
        rare!("shard: a gift has landed");
        for row_transfer in row_transfers {
            self.note(SystemChange::RowTransfer((position, row_transfer.owner), None));
            self.writer.detours.under_way.remove(Some(row_transfer.caller), ROW_TRANSFER_BYTES);
            self.txn.changes.push(Change::Land(row_transfer));
        }
        dependencies.iter().for_each(|(shard, position)| self.need(shard, position));
        if self.writer.detours.on_arrived(self.state, position) {
            let mut landings = self.state.system_state.landings.get(&position).cloned().unwrap_or_default();
            dependencies.iter().for_each(|(shard, position)| landings.raise(shard, position));
            self.note(SystemChange::Landings(position, Some(landings)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug calls-1520.
    #[test]
    fn callers_who_have_filled_the_room_get_nobody_refused_who_has_little_on_its_way() {
        let (mut under_way, limits) = (UnderWay::default(), Limits::default());
        under_way.add(Some(Key(1)), limits.runaway_bytes());
        under_way.add(Some(Key(2)), 100 * ROW_TRANSFER_BYTES);
        assert!(under_way.is_too_much_for(Key(1), &limits));
        assert!(!under_way.is_too_much_for(Key(2), &limits));
    }
}
