//! Moving and deleting a row that owns too much for one transaction.
//!
//! A zone cannot refuse a row that another zone has given to one of its own, so nothing bounds what a row comes to
//! own. A row that owns more than `Limits::carried_bytes` therefore moves or is deleted alone, and its rows follow
//! in later transactions of bounded size.
//!
//! Meanwhile the owner and its rows are *withheld* in each shard that has some of them. The game's logic does not find
//! them there, as if they were still in transit or deleted already, and whatever is addressed to them waits. So logic
//! never sees the move or the deletion half done, and the rest of the zone runs on. A deleted owner's home withholds its
//! key too. Only `ctx.nearby` finds a withheld owner, as it does any row in transit.
//!
//! Nor do subscribers. The transaction that deletes the owner *condemns* its rows, which takes only their ids, and to a
//! reader of the log they are gone from there on. A moving owner's destination logs that it *expects* rows from the
//! source, and a stream that reads those rows has both shards in its frontier meanwhile.
//!
//! A row is also withheld if another row's run, or its zone's, has moved it beyond its rate of large moves. To hold that run
//! back would punish everybody whom it serves. So the row moves, and is *detained* on arrival until its move is paid for.
//! So it does by a run of its own, if it is others who have used up its rate.

use crate::state::State;
use crate::txn::context::Context;
use crate::txn::effects::Effects;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::move_budgets::Mover;
use zonedb_format::log::{Cause, Change, Expected};
use zonedb_format::shard::mail::Content;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{CallId, Row, RowId, ShardId, Timestamp};

/// Undoes one `withhold`.
pub fn stop_withholding(tx: &mut Transaction, owner: RowId) {
    let count = tx.state.system_state.withheld.get(&owner).map(|count| count - 1).filter(|count| *count > 0);
    tx.note(SystemChange::Withheld(owner, count));
    if count.is_none() {
        tx.writer.detours.withholdings.end_here(owner);
        for call in Vec::from_iter(tx.state.system_state.givers_of(owner)) {
            tx.note(SystemChange::Giver((owner, call), false));
        }
    }
    tx.writer.detours.review_soon();
}

/// Takes the news that a large owner is about to come.
pub fn expect_rows(tx: &mut Transaction, expected: Expected) -> Cause {
    tx.withhold(expected.owner);
    tx.note(SystemChange::Expected(expected, Some(())));
    tx.txn.changes.push(Change::Expect(expected));
    Cause::Upkeep
}

/// Takes the news that all its rows have come.
pub fn complete_rows(tx: &mut Transaction, expected: Expected) -> Cause {
    stop_withholding(tx, expected.owner);
    if tx.state.system_state.expected.contains_key(&expected) {
        tx.note(SystemChange::Expected(expected, None));
        tx.txn.changes.push(Change::Complete(expected));
    }
    Cause::Upkeep
}

/// Runs an [`DeferredTask::Delete`].
pub fn delete_owned(tx: &mut Transaction, context: &Context, owner: RowId, rows: &[RowId]) -> Cause {
    let effects = Effects {
        writes: rows.iter().map(|&id| (id, None)).collect(),
        timers: rows.iter().map(|&id| (id, Vec::new())).collect(),
        ..Effects::default()
    };
    tx.carry_out(effects.into(), context.schema);
    Cause::Cascade { owner }
}

/// Runs an [`DeferredTask::Purge`].
pub fn purge(tx: &mut Transaction, context: &Context, owner: RowId, rows: &[RowId]) -> Cause {
    let cause = delete_owned(tx, context, owner, rows);
    let purged = |change| if let Change::Delete(row) = change { Change::Purge(row) } else { change };
    tx.txn.changes = std::mem::take(&mut tx.txn.changes).into_iter().map(purged).collect();
    cause
}

/// Lets the rows go on whose moves are paid for. A new writer knows of no debts, so it releases them all.
pub fn release_detained(state: &mut State, writer: &mut Writer, wall: Timestamp) {
    let detained = state.system_state.detained.keys().copied();
    let paid: Vec<_> = detained
        .filter(|(row, _)| !writer.move_budgets.is_used_up(row.key(), Mover::Anybody, wall))
        .collect();
    for (row, to) in paid {
        let mut release = Transaction::new(state, writer, wall);
        release.note(SystemChange::Detained((row, to), None));
        release.post(to, Content::Came(row));
        release.finish(Cause::Upkeep);
    }
}

/// Plans to send rows to the shard that their owner has gone to, but for those that have chased it already.
pub fn plan_follow(tx: &Transaction, rows: &[RowId], to: ShardId, origin: Option<CallId>) -> Plan {
    let here = |&id: &RowId| Some(Row { id, cells: tx.state.rows.get(&id)?.clone() });
    let rows = Some(rows.iter().filter_map(here).collect::<Vec<_>>()).filter(|rows| !rows.is_empty());
    Plan {
        departures: rows.map(|rows| (to, rows)).into_iter().collect(),
        origin: origin.into(),
        ..Plan::default()
    }
}
