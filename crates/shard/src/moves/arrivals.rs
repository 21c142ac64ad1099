//! Takes in the rows that another shard has sent, and sends on those whose owner is elsewhere.

use crate::limits::FOLLOWING_TIMER_DELAY_MIN;
use crate::moves::row_transfers;
use crate::state::sizes::owner_of;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::stays::Follower;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::log::{Cause, Change};
use zonedb_format::shard::mail::{Content, DeferredTask, Origin};
use zonedb_format::shard::row_metadata::{Pointer, RowMetadata};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Place, Row, RowId, ShardId, rare};

/// Plans to send rows on after their owners, by the pointers however old, or they could go in circles.
pub fn plan_chase(tx: &Transaction, rows: &[RowId], origin: Origin) -> Plan {
    let mut departures = BTreeMap::<_, Vec<_>>::new();
    for &id in rows {
        if let Some(to) = owner_elsewhere(tx, id) {
            departures.entry(to).or_default().push(Row { id, cells: tx.state.rows[&id].clone() });
        }
    }
    Plan { departures, origin, ..Plan::default() }
}

/// If this row is here and its owner is not: where to look for the owner. A row whose owner does not
/// exist waits at that key's home.
pub fn owner_elsewhere(tx: &Transaction, id: RowId) -> Option<ShardId> {
    let Place::With(owner) = tx.state.rows.get(&id)?.place() else { return None };
    tx.state.route(owner)
}

/// Puts a key's row metadata in the system state. From here on this shard needs every shard that the key has left.
pub fn take_over(tx: &mut Transaction, row_metadata: &RowMetadata) {
    let id = row_metadata.id;
    let source = tx.txn.received.map(|receipt| receipt.from);
    for (shard, position) in row_metadata.trail.departures.iter() {
        if Some(shard) == source || !Bug::ArrivalNeedsOnlySource.is_planted() {
            tx.need(shard, position);
        }
    }
    if tx.state.system_state.pointers.contains_key(&id) {
        tx.note(SystemChange::Pointer(id, None));
    }
    if tx.state.rows.contains_key(&id) || !id.key().is_minted() {
        tx.note(SystemChange::Trail(id, Some(row_metadata.trail.clone().into())));
    } else {
        tx.drop_trail(&row_metadata.trail);
    }
    if !Bug::LoseTimersInMove.is_planted() {
        tx.set_timers(id, row_metadata.timers.clone());
    }
    if let Some(calls) = row_metadata.calls.as_ref().filter(|_| !Bug::ForgetCallsInMove.is_planted()) {
        tx.writer.age.observe_birth(calls.latest_birth());
        tx.note(SystemChange::Calls(id, Some(calls.clone())));
    }
    for (slot, entry) in &row_metadata.extras.order {
        tx.note(SystemChange::Order(id, *slot, Some(entry.clone())));
    }
    if let Some(leases) = &row_metadata.extras.leases {
        tx.note(SystemChange::Leases(id, Some(leases.clone())));
        tx.writer.lease_watch.check_soon(id);
    }
}

pub fn arrive(tx: &mut Transaction, source: ShardId, rows: &[(Cells, RowMetadata)], origin: Origin) -> Cause {
    let mut notices = BTreeMap::<_, Vec<_>>::new();
    for (cells, row_metadata) in rows {
        let id = row_metadata.id;
        tx.put_row(id, Some(cells.clone()));
        tx.txn.changes.push(Change::Arrive(Row { id, cells: cells.clone() }));
        take_over(tx, row_metadata);
        tx.writer.begin_turns(tx.state, id, tx.wall);
        for timer in row_metadata.timers.iter().take_while(|it| tx.wall - it.due > FOLLOWING_TIMER_DELAY_MIN)
        {
            tx.writer.stays.on_missed(
                (id, row_metadata.trail.hops),
                Follower::Timer(timer.due),
                Duration::ZERO,
                tx.wall,
            );
        }
        tx.writer.stays.on_arrived(id, tx.wall);
        let full = owner_of(cells).filter(|owner| tx.writer.has_been_given_too_much(*owner));
        tx.writer.payers.full_owners.extend(full);
        let home = tx.state.grid.home(id.key());
        if home != tx.state.id && home != source {
            notices.entry(home).or_default().push((id, row_metadata.trail.hops));
        }
    }
    for (home, rows) in notices {
        tx.post(home, Content::Notices(rows));
    }
    let ids = rows.iter().map(|(_, row_metadata)| row_metadata.id);
    row_transfers::report_landings(tx, ids.clone(), origin);
    let strays: Vec<_> = ids.filter(|&id| owner_elsewhere(tx, id).is_some()).collect();
    if !strays.is_empty() {
        rare!("shard: row arrived for an owner who is elsewhere");
        for &id in &strays {
            owner_of(&tx.state.rows[&id]).inspect(|owner| tx.note_miss(*owner, Follower::Gift(id)));
        }
        tx.note(SystemChange::DeferredTaskAddedFirst(Arc::new(DeferredTask::Chase { rows: strays, origin })));
    }
    Cause::Arrival { origin: origin.call() }
}

/// Notices come by different queues, so in any order, and even after the row is home again or dead.
/// They therefore only ever move a pointer forward, and never make one.
pub fn take_notice(tx: &mut Transaction, row: RowId, holder: ShardId, hops: u64) {
    if tx.state.system_state.pointers.get(&row).is_some_and(|pointer| pointer.hops < hops) {
        tx.note(SystemChange::Pointer(row, Some(Pointer { to: holder, seq: None, hops, since: tx.wall })));
        tx.writer.detours.on_rerouted(tx.state, row);
    } else {
        rare!("shard: notice overtaken by later news");
    }
}
