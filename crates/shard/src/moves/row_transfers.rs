//! Keeps a record of the rows that clients' calls have sent to owners in other shards, until they are there (S5).
//!
//! Such a *row transfer* may go through its owner's home, and through shards that the owner has just left. The release of its
//! first leg says nothing of those. So the giving shard logs the row transfer, the bundle names that transaction all the way, and
//! the shard in which the rows come to rest sends word back. A gateway sees both ends in the log of the shard that
//! answered its client, whichever connection the call was made on. A step of an exchange holds its message meanwhile.
//!
//! A shard sends on the rows that have missed their owner before it runs anything else. So a row transfer stays together, and
//! nothing can take a row of it another way.

use crate::limits::ROW_TRANSFER_BYTES;
use crate::state::sizes::owner_of;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use std::collections::BTreeSet;
use zonedb_format::leg::CallSite;
use zonedb_format::log::{Change, RowTransfer};
use zonedb_format::shard::mail::{Content, Origin};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{Frontier, Position, RowId, rare};

/// Call before a client's plan is carried out.
pub fn open_row_transfers(tx: &mut Transaction, plan: &mut Plan) {
    let owners = plan.row_transfers();
    let Some(call) = plan.origin.call().filter(|_| !owners.is_empty()) else { return };
    let position = tx.position();
    plan.origin = Origin::RowTransfer(call, CallSite { shard: tx.state.id, position });
    for (owner, via) in owners {
        let row_transfer = RowTransfer { caller: call.caller, session: call.session, position, owner, via };
        tx.note(SystemChange::RowTransfer((position, owner), Some(row_transfer)));
        tx.writer.detours.under_way.add(Some(row_transfer.caller), ROW_TRANSFER_BYTES);
        tx.txn.changes.push(Change::Give(row_transfer));
    }
}

/// Tells the giver, if there is one, which of these rows need go no further.
pub fn report_landings(tx: &mut Transaction, rows: impl Iterator<Item = RowId>, origin: Origin) {
    let Origin::RowTransfer(call, CallSite { shard: giver, position }) = origin else { return };
    let state = &*tx.state;
    let owners = rows.filter_map(|row| owner_of(state.rows.get(&row)?));
    let owners = Vec::from_iter(BTreeSet::from_iter(owners.filter(|it| state.route(*it).is_none())));
    if owners.is_empty() {
        return;
    }
    for owner in Vec::from_iter(owners.iter().copied().filter(|owner| state.is_withheld(*owner))) {
        tx.writer.detours.withholdings.on_gift(owner, call);
        if tx.state.system_state.givers.contains(&(owner, None)) {
            tx.note(SystemChange::Giver((owner, Some(call)), true));
        }
    }
    let state = &*tx.state;
    // A snapshot that read a shard from before an owner left it would show the owner's rows as they were there.
    let is_gone = |owner: &RowId| owner.key().is_minted() && !state.rows.contains_key(owner);
    let mut dependencies =
        if owners.iter().any(is_gone) { state.trails_of_deleted() } else { Frontier::default() };
    let trails = owners.iter().filter_map(|owner| state.system_state.trails.get(owner));
    trails
        .flat_map(|trail| trail.departures.iter())
        .for_each(|(shard, left)| dependencies.raise(shard, left));
    dependencies.raise(state.id, tx.position());
    if giver == state.id {
        close_row_transfers(tx, position, &owners, &dependencies);
    } else {
        tx.post(giver, Content::Landed { position, owners, dependencies });
    }
}

/// Takes the news that the row transfers of one transaction have reached these owners.
pub fn close_row_transfers(
    tx: &mut Transaction,
    position: Position,
    owners: &[RowId],
    dependencies: &Frontier,
) {
    let row_transfers =
        owners.iter().filter_map(|owner| tx.state.system_state.row_transfers.get(&(position, *owner)));
    let row_transfers = Vec::from_iter(row_transfers.copied());
    if row_transfers.is_empty() {
        return;
    }
    rare!("shard: a gift has landed");
    for row_transfer in row_transfers {
        tx.note(SystemChange::RowTransfer((position, row_transfer.owner), None));
        tx.writer.detours.under_way.remove(Some(row_transfer.caller), ROW_TRANSFER_BYTES);
        tx.txn.changes.push(Change::Land(row_transfer));
    }
    dependencies.iter().for_each(|(shard, position)| tx.need(shard, position));
    if tx.writer.detours.on_arrived(tx.state, position) {
        let mut landings = tx.state.system_state.landings.get(&position).cloned().unwrap_or_default();
        dependencies.iter().for_each(|(shard, position)| landings.raise(shard, position));
        tx.note(SystemChange::Landings(position, Some(landings)));
    }
}

/// Call before a client's plan is carried out. A snapshot that reads a shard from before one of these rows left it
/// would show the row as it was there.
pub fn note_trails(tx: &mut Transaction, plan: &Plan) {
    plan.written().for_each(|(row, cells)| note_trail(tx, row, cells.and_then(owner_of)));
}

/// A snapshot of an owner's rows reads the shard in which it sees the owner, so the owner's trail counts too.
fn note_trail(tx: &mut Transaction, row: RowId, owner: Option<RowId>) {
    let owner_now = tx.state.rows.get(&row).and_then(owner_of).filter(|it| Some(*it) != owner);
    let rows = [Some(row), owner, owner_now].into_iter().flatten();
    for trail in rows.filter_map(|row| tx.state.system_state.trails.get(&row)) {
        let others = trail.departures.iter().filter(|(shard, _)| *shard != tx.state.id);
        others.for_each(|(shard, position)| tx.left.raise(shard, position));
    }
}
