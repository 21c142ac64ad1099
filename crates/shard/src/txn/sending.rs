//! Puts a message in the queue to its next shard, or parks it if it cannot go yet.

use crate::limits::{PARKED_ROWS, ROOM_DIVISOR};
use crate::txn::transaction::Transaction;
use std::sync::Arc;
use zonedb_format::leg::Leg;
use zonedb_format::log::{RowMessage, Sent};
use zonedb_format::shard::mail::{Content, DeferredTask};
use zonedb_format::shard::order::{OrderEntry, Slot};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{ShardId, rare};

impl<'a> Transaction<'a> {
    pub fn send(&mut self, mut row_message: RowMessage, via: ShardId) {
        if let Some(waiting) = row_message.leg.waiting_mut().filter(|waiting| waiting.call.is_some()) {
            self.left.iter().for_each(|(shard, position)| waiting.steps.raise(shard, position));
        }
        if let Some(row_message) = self.behind_rows(&row_message) {
            self.keep_parked(&row_message);
            self.record_held(&row_message);
        } else if self.park(&row_message, via) {
            self.record_held(&row_message);
        } else if !self.spare(&row_message, via) {
            self.send_via(row_message, via);
        }
    }

    /// Logs a message that stays in this shard's system state as one that the shard has sent to itself.
    pub fn record_held(&mut self, row_message: &RowMessage) {
        self.sent.push(Sent { row_message: row_message.clone(), via: self.state.id });
    }

    /// Sends a message that way even if the shard is said to have stopped.
    pub fn send_via(&mut self, row_message: RowMessage, via: ShardId) {
        self.sent.push(Sent { row_message: row_message.clone(), via });
        if via == self.state.id {
            self.note(SystemChange::DeferredTaskAdded(Arc::new(DeferredTask::RowMessage(row_message))));
        } else {
            self.post(via, Content::RowMessage(row_message));
        }
    }

    /// Whether `via` has stopped, and there is room to park this message. Without room, messages wait in the queue to
    /// the stopped shard, which has its own bound.
    pub fn would_park(&self, row_message: &RowMessage, via: ShardId) -> bool {
        if via == self.state.id || !self.writer.detours.is_stopped(via) {
            return false;
        }
        self.has_room_to_park(row_message)
    }

    /// Parks the message if it `would_park`, and returns whether it did.
    pub fn park(&mut self, row_message: &RowMessage, via: ShardId) -> bool {
        if !self.would_park(row_message, via) {
            return false;
        }
        rare!("shard: message parked");
        if !self.state.system_state.parked.row_messages.contains_key(&row_message.addressee()) {
            self.writer.detours.want(row_message);
        }
        self.keep_parked(row_message);
        true
    }

    /// Once the usual room is gone, there is more for the callers and handlers that have taken little of it. So there is
    /// for rows that have, since the messages that fill it are for rows that no search finds. Messages that wait for
    /// their runs take none of it.
    pub fn has_room_to_park(&self, row_message: &RowMessage) -> bool {
        let (parked, limit) = (&self.state.system_state.parked, self.writer.limits.queue_bytes);
        let (rows, bytes) = (self.writer.detours.rows_on_their_way(), self.writer.detours.bytes_on_their_way);
        let has_place = rows < PARKED_ROWS || parked.row_messages.contains_key(&row_message.addressee());
        let room = limit.saturating_mul(4).saturating_sub(bytes);
        let row_share = limit.saturating_mul(2).saturating_sub(bytes) / ROOM_DIVISOR;
        has_place && (bytes < limit || parked.has_less_for(row_message.addressee(), row_share))
            || self.writer.detours.bytes_like(row_message) < room / ROOM_DIVISOR
    }

    pub fn keep_parked(&mut self, row_message: &RowMessage) {
        debug_assert!(self.writer.detours.uncounted.is_over(), "no message is parked while they are counted");
        self.writer.detours.count(self.state, row_message);
        self.note(SystemChange::Parked(Arc::new(row_message.clone())));
    }

    /// Gives an ordered message its predecessor. It must come before the sender's row departs.
    pub fn chain(&mut self, row_message: &mut RowMessage) {
        let Leg::Ordered { after } = &mut row_message.leg else { return };
        let earlier = self.state.unacknowledged(row_message.from, row_message.to);
        *after = earlier.map(|(last, _)| last);
        let sent = OrderEntry::Sent {
            last: row_message.id,
            unacknowledged: earlier.map_or(0, |(_, count)| count) + 1,
        };
        self.note(SystemChange::Order(row_message.from, Slot::To(row_message.to), Some(sent)));
    }
}
