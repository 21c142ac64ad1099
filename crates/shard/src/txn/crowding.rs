//! Keeps a few callers from taking all of a zone's room for messages that are set aside, which would close its borders.
//!
//! A zone is *crowded* once its usual room is full. It has as much again in reserve, of which each payer gets only a
//! *ration*. A run in that zone may not send more at once. Any other zone sets aside what a payer sends that way beyond its
//! ration, so that the queue between the zones holds nothing that would have to wait in it. It has a second room for that.
//! Once that is full too, each of its runs may send that way only a part of what is left of the reserve.

use crate::state::State;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::quotas::Room;
use std::sync::Arc;
use zonedb_format::log::RowMessage;
use zonedb_format::shard::parked::weight;
use zonedb_format::shard::payers::{Payer, QuotaViolation};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{ShardId, Timestamp};

impl Writer {
    fn is_crowded(&self, shard: ShardId) -> bool {
        self.payers.quota_violations.contains(&QuotaViolation::Crowded(shard))
    }

    /// Whether this payer may send nothing more to that shard for now.
    fn must_spare(&self, via: ShardId, payer: Payer, wall: Timestamp) -> bool {
        self.is_crowded(via)
            && (self.payers.sent_to_crowded(payer, wall) >= self.limits.ration_bytes()
                || self.payers.quota_violations.contains(&payer.violation()))
    }

    /// Whether a payer's oldest message must stay set aside, for the sake of the zone to which it goes next. What has been
    /// held back takes at most half of the queue, or it would close the border as soon as the crowd had thinned.
    pub fn holds_back(&self, state: &State, oldest: &RowMessage, wall: Timestamp) -> bool {
        state.route(oldest.addressee()).is_some_and(|via| {
            self.must_spare(via, Payer::of_row_message(oldest), wall)
                || self.lines_aside.is_outbound(oldest)
                    && state.queued_bytes(via) > self.limits.queue_bytes / 2
                    && !self.detours.is_stopped(via)
        })
    }
}

impl Transaction<'_> {
    /// Whether the plan sends more than a ration from a crowded zone, or more towards such zones than its share of the
    /// room to hold that back. A crowded first hop may be only the home of a row that is elsewhere.
    #[inline]
    pub fn crowds_further(&self, plan: &Plan) -> bool {
        let (state, writer, sent) = (&*self.state, &*self.writer, &plan.effects.row_messages);
        let (usual, ration) = (writer.limits.runaway_bytes(), writer.limits.ration_bytes());
        let to_crowded = sent.iter().filter(|it| writer.is_crowded(state.first_hop(it.to, self.wall)));
        state.system_state.delayed.bytes >= usual
            && sent.iter().map(weight).sum::<usize>() > ration
            && (writer.is_crowded_itself(state)
                || writer.bytes_aside(state, Room::Outbound) >= usual
                    && to_crowded.map(weight).sum::<usize>()
                        > ration.max(writer.share_of(state, Room::Outbound)))
    }

    /// Sets aside a message that is on its way, if `via` must be spared or its payer's earlier ones wait here for that.
    /// Returns whether it did.
    pub fn spare(&mut self, row_message: &RowMessage, via: ShardId) -> bool {
        if via == self.state.id || !row_message.leg.runs_logic() || row_message.event().is_some() {
            return false;
        }
        let (payer, writer) = (Payer::of_row_message(row_message), &mut *self.writer);
        let waits = self.resumed != Some(row_message.id)
            && (writer.lines_aside.outbound_bytes_of(payer) > 0
                || writer.must_spare(via, payer, self.wall)
                    && writer.room_aside(self.state, Room::Outbound) > 0);
        if waits {
            self.set_aside(row_message);
        } else if writer.is_crowded(via) {
            writer.payers.count_sent_to_crowded(payer, weight(row_message), self.wall);
        }
        waits
    }

    pub fn set_aside(&mut self, row_message: &RowMessage) {
        self.writer.lines_aside.add(self.state, row_message);
        self.note(SystemChange::Delayed(Arc::new(row_message.clone())));
        self.record_held(row_message);
    }
}
