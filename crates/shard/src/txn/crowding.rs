//! Keeps a few callers from taking all of a zone's room for messages that are set aside, which would close its borders.
//!
//! A zone is *crowded* once its usual room is full. It has as much again in reserve, of which each caller gets only a
//! *ration*. A run in that zone may not send more at once. Any other zone sets aside what a caller sends that way beyond its
//! ration, so that the queue between the zones holds nothing that would have to wait in it. That refuses nobody there.

use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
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
    pub fn must_spare(&self, via: ShardId, payer: Payer, wall: Timestamp) -> bool {
        let Payer::Caller(caller) = payer else { return false };
        self.is_crowded(via)
            && (self.payers.sent_to_crowded(payer, wall) >= self.limits.ration_bytes()
                || self.payers.quota_violations.contains(&QuotaViolation::Messages(caller)))
    }
}

impl Transaction<'_> {
    /// Whether this zone is crowded, and the plan sends more than a ration.
    #[inline]
    pub fn crowds_further(&self, plan: &Plan) -> bool {
        let limits = &self.writer.limits;
        self.state.system_state.delayed.bytes >= limits.runaway_bytes()
            && plan.effects.row_messages.iter().map(weight).sum::<usize>() > limits.ration_bytes()
    }

    /// Sets aside a message that is on its way, if `via` must be spared or its payer's earlier ones wait here for that.
    /// Returns whether it did.
    pub fn spare(&mut self, row_message: &RowMessage, via: ShardId) -> bool {
        if via == self.state.id || !row_message.leg.runs_logic() || row_message.event().is_some() {
            return false;
        }
        let (payer, writer) = (Payer::of_row_message(row_message), &mut *self.writer);
        let waits = self.resumed != Some(row_message.id)
            && (writer.lines_aside.by_payer.get(&payer).is_some_and(|line| line.has_outbound)
                || writer.must_spare(via, payer, self.wall) && writer.room_aside(self.state) > 0);
        if waits {
            writer.lines_aside.join(payer).has_outbound = true;
            self.set_aside(row_message);
        } else if writer.is_crowded(via) {
            writer.payers.count_sent_to_crowded(payer, weight(row_message), self.wall);
        }
        waits
    }

    pub fn set_aside(&mut self, row_message: &RowMessage) {
        self.writer.lines_aside.join(Payer::of_row_message(row_message));
        self.note(SystemChange::Delayed(Arc::new(row_message.clone())));
        self.record_held(row_message);
    }
}
