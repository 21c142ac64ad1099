//! The order in which payers are served whose messages or timers have been set aside.

use crate::limits::DELAYED_RETRY;
use crate::state::State;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use zonedb_format::log::{RowMessage, RowMessageId};
use zonedb_format::shard::parked::weight;
use zonedb_format::shard::payers::Payer;
use zonedb_model::{RowId, Timestamp};

/// The payers who have something set aside.
#[derive(Default)]
pub struct Lines {
    pub by_payer: BTreeMap<Payer, Line>,
    pub last_served: Option<Payer>,
    /// When none of them last could go on.
    pub stuck_at: Option<Timestamp>,
    /// The bytes of all the lines' outbound messages.
    pub outbound_bytes: usize,
}

#[derive(Default)]
pub struct Line {
    /// When each timer was due, and its row. The row's timers may have changed since.
    pub timers: BTreeSet<(Timestamp, RowId)>,
    pub has_fired_last: bool,
    /// The messages that were set aside on their way to another zone, oldest first.
    outbound: VecDeque<RowMessageId>,
    outbound_bytes: usize,
}

impl Lines {
    pub fn of(state: &State) -> Self {
        let mut lines = Self::default();
        state.system_state.delayed.row_messages().for_each(|row_message| lines.add(state, row_message));
        lines
    }

    /// Counts a message that is set aside.
    pub fn add(&mut self, state: &State, row_message: &RowMessage) {
        let line = self.join(Payer::of_row_message(row_message));
        if state.route(row_message.addressee()).is_some() {
            line.outbound.push_back(row_message.id);
            line.outbound_bytes += weight(row_message);
            self.outbound_bytes += weight(row_message);
        }
    }

    /// Stops counting a payer's oldest message.
    pub fn remove(&mut self, oldest: &RowMessage) {
        if self.is_outbound(oldest) {
            let line = self.join(Payer::of_row_message(oldest));
            line.outbound.pop_front();
            line.outbound_bytes -= weight(oldest);
            self.outbound_bytes -= weight(oldest);
        }
    }

    /// Whether a payer's oldest message was set aside on its way to another zone.
    pub fn is_outbound(&self, oldest: &RowMessage) -> bool {
        let line = self.by_payer.get(&Payer::of_row_message(oldest));
        line.is_some_and(|line| line.outbound.front() == Some(&oldest.id))
    }

    pub fn outbound_bytes_of(&self, payer: Payer) -> usize {
        self.by_payer.get(&payer).map_or(0, |line| line.outbound_bytes)
    }

    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        let retry = self.stuck_at.filter(|at| *at <= wall).map(|at| at + DELAYED_RETRY);
        (!self.by_payer.is_empty()).then(|| retry.unwrap_or(wall))
    }

    pub fn join(&mut self, payer: Payer) -> &mut Line {
        self.by_payer.entry(payer).or_default()
    }

    /// The payer whose turn comes after this one's.
    pub fn after(&self, payer: Option<Payer>) -> Option<Payer> {
        let later = payer.and_then(|payer| self.by_payer.range((Excluded(payer), Unbounded)).next());
        later.or_else(|| self.by_payer.first_key_value()).map(|(payer, _)| *payer)
    }
}
