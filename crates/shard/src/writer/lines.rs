//! The order in which payers are served whose messages or timers have been set aside.

use crate::limits::DELAYED_RETRY;
use crate::state::State;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use zonedb_format::log::RowMessage;
use zonedb_format::shard::payers::Payer;
use zonedb_model::{RowId, Timestamp};

/// The payers who have something set aside.
#[derive(Default)]
pub struct Lines {
    pub by_payer: BTreeMap<Payer, Line>,
    pub last_served: Option<Payer>,
    /// When none of them last could go on.
    pub stuck_at: Option<Timestamp>,
    /// They share the node's time with the zone's other work, so they come before it at every other tick.
    pub go_first: bool,
}

#[derive(Default)]
pub struct Line {
    /// When each timer was due, and its row. The row's timers may have changed since.
    pub timers: BTreeSet<(Timestamp, RowId)>,
    pub has_fired_last: bool,
    /// It has had a message for another zone, which the payer's later ones must not overtake.
    pub has_outbound: bool,
}

impl Lines {
    pub fn of(state: &State) -> Self {
        let is_outbound = |it: &Arc<RowMessage>| state.route(it.addressee()).is_some();
        let queues = state.system_state.delayed.queues.iter();
        let line = |has_outbound| Line { has_outbound, ..Line::default() };
        let by_payer =
            queues.map(|(payer, (queue, _))| (*payer, line(queue.iter().any(is_outbound)))).collect();
        Self { by_payer, ..Self::default() }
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
