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

use crate::limits::UNACKNOWLEDGED_ORDERED_MESSAGES;
use crate::mail::DeferredTask;
use crate::shard::Context;
use crate::state::{State, SystemChange, SystemState, Undo};
use crate::tick_turns::Turn;
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Fate, RowMessage, RowMessageId};
use zonedb_model::codec::Malformed;
use zonedb_model::planted::Bug;
use zonedb_model::{RowId, rare};

/// A row's state for ordered messages. Most rows have none.
pub type Order = BTreeMap<Slot, Entry>;

/// The key of an [`Entry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Slot {
    /// For `Entry::Sent` to this row.
    To(RowId),
    /// For `Entry::Taken` from this row.
    From(RowId),
    /// For the `Entry::Early` that waits for this message.
    After(RowMessageId),
    /// For `Entry::Turns`.
    Turns,
}

/// One fact about a row's ordered messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Sent {
        last: RowMessageId,
        unacknowledged: usize,
    },
    Taken {
        last: RowMessageId,
    },
    /// The log shows it as a message that the shard has sent to itself. It does not travel with its row.
    Early(Arc<RowMessage>),
    /// This one orders ticks and not messages: see `tick_turns`.
    Turns(Vec<Turn>),
}

impl SystemState {
    /// Sets or removes an entry, and returns the one before.
    pub fn put_order(&mut self, row: RowId, slot: Slot, entry: Option<Entry>) -> Option<Entry> {
        let order = self.orders.entry(row).or_default();
        let old = match entry {
            Some(entry) => order.insert(slot, entry),
            None => order.remove(&slot),
        };
        if order.is_empty() {
            self.orders.remove(&row);
        }
        old
    }

    /// Makes a deferred task of an early message. The log does not repeat the message, since a row that moves may have any
    /// number of them.
    pub(crate) fn release_early(&mut self, row: RowId, slot: Slot) -> Result<Undo, Malformed> {
        let Some(Entry::Early(row_message)) = self.put_order(row, slot, None) else { return Err(Malformed) };
        self.deferred_tasks.push(Arc::new(DeferredTask::RowMessage(RowMessage::clone(&row_message))));
        Ok(Undo::EarlyReleased(row, slot, row_message))
    }
}

impl State {
    pub(crate) fn order(&self, row: RowId, slot: Slot) -> Option<&Entry> {
        self.system_state.orders.get(&row)?.get(&slot)
    }

    /// The last ordered message from one row to another, and how many are unacknowledged, if any are.
    fn unacknowledged(&self, from: RowId, to: RowId) -> Option<(RowMessageId, usize)> {
        let Entry::Sent { last, unacknowledged } = self.order(from, Slot::To(to))? else { return None };
        Some((*last, *unacknowledged))
    }

    /// Fails if `from` may not send `to` another ordered message now.
    pub fn check_ordered(&self, from: RowId, to: RowId) -> Result<(), String> {
        if self.unacknowledged(from, to).is_some_and(|(_, count)| count >= UNACKNOWLEDGED_ORDERED_MESSAGES) {
            return Err(format!(
                "at most {UNACKNOWLEDGED_ORDERED_MESSAGES} ordered messages may be under way from one row to \
                 another: send fewer, or send them again later"
            ));
        }
        Ok(())
    }
}

impl Transaction<'_> {
    /// Gives an ordered message its predecessor. It must come before the sender's row departs.
    pub fn chain(&mut self, row_message: &mut RowMessage) {
        let Leg::Ordered { after } = &mut row_message.leg else { return };
        let earlier = self.state.unacknowledged(row_message.from, row_message.to);
        *after = earlier.map(|(last, _)| last);
        let sent =
            Entry::Sent { last: row_message.id, unacknowledged: earlier.map_or(0, |(_, count)| count) + 1 };
        self.note(SystemChange::Order(row_message.from, Slot::To(row_message.to), Some(sent)));
    }

    /// Runs an ordered message if it is the next, and otherwise holds it.
    pub fn take_ordered(
        &mut self,
        context: &mut Context,
        row_message: &RowMessage,
        after: Option<RowMessageId>,
    ) -> Fate {
        let (row, from) = (row_message.to, Slot::From(row_message.from));
        if let Some(last) = after.filter(|_| !Bug::TakeOrderedMessagesAsTheyCome.is_planted())
            && self.state.order(row, from) != Some(&Entry::Taken { last })
        {
            rare!("shard: ordered message overtook its predecessor");
            self.note(SystemChange::Order(
                row,
                Slot::After(last),
                Some(Entry::Early(Arc::new(row_message.clone()))),
            ));
            self.record_held(row_message);
            return Fate::Forwarded;
        }
        let Some(plan) = self.plan_message(context, row_message) else { return self.hold(row_message) };
        // The entry is written first, so that it goes along if the handler moves or deletes its row.
        self.note(SystemChange::Order(row, from, Some(Entry::Taken { last: row_message.id })));
        self.release(row, Slot::After(row_message.id));
        let fate = self.end_message(context, row_message, plan);
        let via = self.state.first_hop(row_message.from, self.wall);
        self.send(self.follow_up(row_message, Leg::OrderedTaken), via);
        fate
    }

    /// The sender's part in closing: steps 2 and 3.
    pub fn take_acknowledgement(&mut self, row_message: &RowMessage) -> Fate {
        if let Some((last, count)) = self.state.unacknowledged(row_message.from, row_message.to) {
            let rest = (count > 1).then(|| Entry::Sent { last, unacknowledged: count - 1 });
            self.note(SystemChange::Order(row_message.from, Slot::To(row_message.to), rest));
            if count == 1 {
                let via = self.state.first_hop(row_message.to, self.wall);
                self.send(self.follow_up(row_message, Leg::OrderedClosed { last }), via);
            }
        }
        Fate::Handled
    }

    /// The receiver's part in closing.
    pub fn take_close(&mut self, row_message: &RowMessage, last: RowMessageId) -> Fate {
        if self.state.order(row_message.to, Slot::From(row_message.from)) == Some(&Entry::Taken { last }) {
            self.note(SystemChange::Order(row_message.to, Slot::From(row_message.from), None));
        }
        Fate::Handled
    }

    /// Takes a leaving row's entries out of the system state, and returns those that travel. Its early messages follow it.
    pub fn take_order(&mut self, row: RowId) -> Order {
        let Some(mut order) = self.state.system_state.orders.get(&row).cloned() else { return Order::new() };
        order.retain(|slot, _| {
            let travels = !self.release(row, *slot);
            if travels {
                self.note(SystemChange::Order(row, *slot, None));
            }
            travels
        });
        order
    }

    /// If the slot holds an early message, queues that to be delivered again and returns true.
    fn release(&mut self, row: RowId, slot: Slot) -> bool {
        let is_early = matches!(self.state.order(row, slot), Some(Entry::Early(_)));
        if is_early {
            self.note(SystemChange::EarlyReleased(row, slot));
        }
        is_early
    }
}
