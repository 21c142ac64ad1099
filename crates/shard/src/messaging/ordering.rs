//! Keeps the ordered messages from one row to another in order, while either row moves (C12).
//!
//! Messages take different ways as rows move, so a later one can arrive first. An ordered message therefore names its
//! predecessor, and the receiver holds it until it has taken that one. Each end keeps one entry for the pair of rows,
//! which travels with its row. The entries exist only while messages are under way:
//!
//! 1. The receiver acknowledges each message that it takes.
//! 2. Once all are acknowledged, the sender drops its entry, so its next message names no predecessor.
//! 3. The sender tells the receiver so, and the receiver drops its entry unless a newer message has replaced it.
//!
//! No step goes by a clock, so a zone that stops for any length of time only delays the messages.

use crate::messaging::{handlers, holding};
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use std::sync::Arc;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Fate, RowMessage, RowMessageId};
use zonedb_format::shard::order::{OrderEntry, Slot};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::planted::Bug;
use zonedb_model::rare;

/// Runs an ordered message if it is the next, and otherwise holds it.
pub fn take_ordered(
    tx: &mut Transaction,
    context: &mut Context,
    row_message: &RowMessage,
    after: Option<RowMessageId>,
) -> Fate {
    let (row, from) = (row_message.to, Slot::From(row_message.from));
    if let Some(last) = after.filter(|_| !Bug::TakeOrderedMessagesAsTheyCome.is_planted())
        && tx.state.order(row, from) != Some(&OrderEntry::Taken { last })
    {
        rare!("shard: ordered message overtook its predecessor");
        tx.note(SystemChange::Order(
            row,
            Slot::After(last),
            Some(OrderEntry::Early(Arc::new(row_message.clone()))),
        ));
        tx.record_held(row_message);
        return Fate::Forwarded;
    }
    let Some(plan) = handlers::plan_message(tx, context, row_message) else {
        return holding::hold(tx, row_message);
    };
    // The entry is written first, so that it goes along if the handler moves or deletes its row.
    tx.note(SystemChange::Order(row, from, Some(OrderEntry::Taken { last: row_message.id })));
    tx.release(row, Slot::After(row_message.id));
    let fate = handlers::end_message(tx, context, row_message, plan);
    let via = tx.state.first_hop(row_message.from, tx.wall);
    tx.send(handlers::follow_up(tx, row_message, Leg::OrderedTaken), via);
    fate
}

/// The sender's part in closing: steps 2 and 3.
pub fn take_acknowledgement(tx: &mut Transaction, row_message: &RowMessage) -> Fate {
    if let Some((last, count)) = tx.state.unacknowledged(row_message.from, row_message.to) {
        let rest = (count > 1).then(|| OrderEntry::Sent { last, unacknowledged: count - 1 });
        tx.note(SystemChange::Order(row_message.from, Slot::To(row_message.to), rest));
        if count == 1 {
            let via = tx.state.first_hop(row_message.to, tx.wall);
            tx.send(handlers::follow_up(tx, row_message, Leg::OrderedClosed { last }), via);
        }
    }
    Fate::Handled
}

/// The receiver's part in closing.
pub fn take_close(tx: &mut Transaction, row_message: &RowMessage, last: RowMessageId) -> Fate {
    if tx.state.order(row_message.to, Slot::From(row_message.from)) == Some(&OrderEntry::Taken { last }) {
        tx.note(SystemChange::Order(row_message.to, Slot::From(row_message.from), None));
    }
    Fate::Handled
}
