//! Forwards a message, or hands it to the module for its kind.

use crate::messaging::{exchanges, handlers, holding, ordering};
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use crate::txn::turns::Turn;
use crate::writer::stays::Follower;
use crate::writer::waits::Step;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, Change, Fate, RowMessage};
use zonedb_format::shard::payers::Payer;
use zonedb_model::schema::Schema;
use zonedb_model::{Key, Row, RowId, rare};

/// Delivers a message, or sets it aside.
pub fn deliver_in(
    tx: &mut Transaction,
    turn: Turn,
    context: &mut Context,
    row_message: &RowMessage,
) -> Cause {
    if turn != Turn::Aside {
        return deliver(tx, context, row_message);
    }
    tx.charge_to(Payer::of_row_message(row_message));
    tx.set_aside(row_message);
    Cause::Message { row_message: row_message.clone(), fate: Fate::Forwarded }
}

pub fn deliver(tx: &mut Transaction, context: &mut Context, row_message: &RowMessage) -> Cause {
    tx.charge_to(Payer::of_row_message(row_message));
    let route = tx.state.route(row_message.addressee());
    let fate = match (&row_message.leg, route) {
        (Leg::Conclusion(site, outcome), _) => exchanges::take_conclusion(tx, row_message, *site, outcome),
        (_, Some(via)) => {
            rare!("shard: letter forwarded");
            if row_message.leg.runs_logic() {
                tx.note_miss(row_message.addressee(), Follower::Message(row_message.id));
            }
            tx.send(row_message.clone(), via);
            Fate::Forwarded
        }
        (Leg::Sent, None) if take_event(tx, context.schema, row_message) => Fate::Handled,
        (_, None) if awaits_withheld_row(tx, row_message) => holding::hold(tx, row_message),
        (Leg::Sent | Leg::Returned { .. } | Leg::ReturnedWithoutReason, None) => {
            handlers::take_message(tx, context, row_message)
        }
        (Leg::Request(waiting), None) => exchanges::take_request(tx, context, row_message, waiting),
        (Leg::Reply(waiting, reply), None) => exchanges::take_reply(tx, context, row_message, waiting, reply),
        (Leg::Ordered { after }, None) => ordering::take_ordered(tx, context, row_message, *after),
        (Leg::OrderedTaken, None) => ordering::take_acknowledgement(tx, row_message),
        (Leg::OrderedClosed { last }, None) => ordering::take_close(tx, row_message, *last),
    };
    if fate != Fate::Forwarded || route.is_some() {
        tx.writer.waits.end(&Step::of(row_message));
    }
    Cause::Message { row_message: row_message.clone(), fate }
}

fn awaits_withheld_row(tx: &Transaction, row_message: &RowMessage) -> bool {
    (tx.state.is_withheld(row_message.addressee())
        || tx.writer.detours.withholdings.hides_gift_of(tx.state, row_message))
        && row_message.leg.runs_logic()
        && holding::may_hold(tx, row_message)
}

/// Logs the event that a message has brought to this shard. Returns false if it is an ordinary message.
pub fn take_event(tx: &mut Transaction, schema: &Schema, row_message: &RowMessage) -> bool {
    let Some(table) = row_message.event().and_then(|name| schema.table_named(name)) else { return false };
    rare!("shard: event arrived from another zone");
    tx.txn
        .changes
        .push(Change::Emit(Row { id: RowId::new(table.id, Key(0)), cells: row_message.args.clone() }));
    true
}
