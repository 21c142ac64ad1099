//! Runs a message's handler, and returns the message to its sender if that fails.

use crate::messaging::{dead_letters, holding};
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Fate, RowMessage};
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, rare};

/// Runs a message's handler, or the handler's `.returned()` if the message has come back.
pub fn take_message(tx: &mut Transaction, context: &mut Context, row_message: &RowMessage) -> Fate {
    match plan_message(tx, context, row_message) {
        Some(plan) => end_message(tx, context, row_message, plan),
        None => holding::hold(tx, row_message),
    }
}

/// The run of `take_message`, which takes no effect yet. Returns `None` if the message has to wait instead.
pub fn plan_message(
    tx: &mut Transaction,
    context: &mut Context,
    row_message: &RowMessage,
) -> Option<Result<Plan, String>> {
    let entry = match &row_message.leg {
        Leg::Returned { reason } => Entry::Returned(&row_message.handler, reason),
        Leg::ReturnedWithoutReason => Entry::Returned(&row_message.handler, ""),
        _ => Entry::Handler(&row_message.handler),
    };
    let scene = Scene::of(row_message);
    // A `.returned()` must undo its sender's part even if that row has gone, or there never was one.
    if !(tx.state.rows.contains_key(&scene.row) || row_message.is_returning()) {
        return Some(Err(format!("there is no row with the key {}", scene.row.key())));
    }
    Some(holding::run_for(tx, context, entry, row_message)?.map(|(_, plan)| plan))
}

/// Carries out what a message's run has planned, or sends the message back.
pub fn end_message(
    tx: &mut Transaction,
    context: &Context,
    row_message: &RowMessage,
    plan: Result<Plan, String>,
) -> Fate {
    match plan {
        Ok(plan) => tx.carry_out(plan, context.schema),
        Err(reason) => return send_back(tx, row_message, reason),
    }
    Fate::Handled
}

/// Returns a message that has failed to its sender. One that has failed there too becomes a dead letter.
pub fn send_back(tx: &mut Transaction, row_message: &RowMessage, reason: String) -> Fate {
    let Some(leg) = row_message.leg.after_failure(&reason) else {
        return dead_letters::bury(tx, row_message, reason);
    };
    rare!("shard: letter returned");
    let via = tx.state.first_hop(row_message.from, tx.wall);
    tx.send(RowMessage { leg, ..row_message.clone() }, via);
    Fate::Returned { reason }
}

/// The message that the system sends on taking `taken`. A transaction sends at most one of these.
pub fn follow_up(tx: &Transaction, taken: &RowMessage, leg: Leg) -> RowMessage {
    RowMessage { id: tx.state.row_message_id(u16::MAX), args: Cells::default(), leg, ..taken.clone() }
}
