//! Who pays for the work that no request asks for, and whom a limit therefore slows or refuses.
//!
//! A message is paid for by the caller whose call led to it, or else by the row that sent it. A timer is paid for by the
//! caller who set it. One that repeats, or that no caller set, is paid for by its row's owner, or else by its row.
//!
//! What a payer has lately taken decides whether its next message or timer is set aside (see `delays`). What it has made a
//! server keep can make it a [`QuotaViolation`], and every zone then refuses the calls that would add to that.

use crate::index::owner_of;
use crate::limits::{HEAVY_TIME, ROOM_DIVISOR, ROW_TRANSFERS_FACTOR};
use crate::shard::Writer;
use crate::state::State;
use crate::timers::Timer;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_format::log::RowMessage;
use zonedb_model::usage::{Cost, Ledger, WINDOW};
use zonedb_model::{Key, Moment, RowId, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Payer {
    Caller(Key),
    Row(RowId),
}

impl Payer {
    pub fn of_row_message(row_message: &RowMessage) -> Self {
        // A run for the whole zone serves all its players, so each pays for what it is sent.
        let row = if row_message.from.is_zone() { row_message.to } else { row_message.from };
        row_message.origin.map_or(Self::Row(row), |call| Self::Caller(call.caller))
    }

    pub fn of_timer(state: &State, row: RowId, timer: &Timer) -> Self {
        let owner = || state.rows.get(&row).and_then(owner_of).unwrap_or(row);
        timer.payer.map_or_else(|| Self::Row(owner()), Self::Caller)
    }
}

/// Someone who has taken too much of a server's memory. It is only a hint, so a wrong one costs a refusal at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QuotaViolation {
    /// Too many of this caller's messages have been set aside, or too many of its row transfers are on their way.
    Messages(Key),
    /// Too much is kept of this caller's calls.
    Outcomes(Key),
    /// This row has been given too much.
    Owner(RowId),
}

/// What callers have cost a shard beside the runs of their calls.
#[derive(Debug, Default)]
pub struct Bill {
    /// For their messages and timers.
    pub work: Vec<(Key, Cost)>,
    /// The bytes of outcomes that are now kept for them, or that no longer are. See `outcomes`.
    pub kept: Vec<(Key, isize)>,
}

/// A writer's accounts.
pub struct Payers {
    ledger: Ledger<Payer>,
    /// The ledger's time, and what the wall clock read then.
    clock: (Moment, Timestamp),
    /// How many bytes a payer may lately have added to the log.
    pub log_share: usize,
    /// All that the node knows of.
    pub quota_violations: Arc<BTreeSet<QuotaViolation>>,
    /// The rows that have been given too much here.
    pub full_owners: BTreeSet<RowId>,
    pub bill: Bill,
}

impl Default for Payers {
    fn default() -> Self {
        let (ledger, clock, quota_violations, full_owners, bill) = Default::default();
        Self { ledger, clock, log_share: usize::MAX, quota_violations, full_owners, bill }
    }
}

impl Payers {
    /// A clock that has been set back counts as time that has passed, or a payer would wait for it to catch up.
    fn now(&self, wall: Timestamp) -> Moment {
        let (now, then) = self.clock;
        now + (wall - then).max(then - wall).min(16 * WINDOW)
    }

    pub fn charge(&mut self, payer: Payer, cost: Cost, wall: Timestamp) {
        self.clock = (self.now(wall), wall);
        self.ledger.charge(self.clock.0, payer, cost);
        if let Payer::Caller(caller) = payer {
            self.bill.work.push((caller, cost));
        }
    }

    pub fn is_beyond_log_share(&self, payer: Payer, wall: Timestamp) -> bool {
        let recent_bytes = || self.ledger.usage(self.now(wall), payer).bytes_a_second * WINDOW.as_secs_f64();
        self.log_share < usize::MAX && recent_bytes() > self.log_share as f64
    }

    /// Whether its runs have lately taken enough time for others to notice.
    pub fn is_heavy(&self, payer: Payer, wall: Timestamp) -> bool {
        self.ledger.usage(self.now(wall), payer).cores > HEAVY_TIME.div_duration_f64(WINDOW)
    }

    pub fn prune(&mut self, wall: Timestamp) {
        self.ledger.prune(self.now(wall));
    }
}

impl Writer {
    /// Whether this caller's calls may send no messages for now.
    pub fn has_too_many_messages(&self, state: &State, caller: Key) -> bool {
        let delayed = &state.system_state.delayed;
        let room = self.limits.runaway_bytes().saturating_sub(delayed.bytes());
        delayed.bytes_of(Payer::Caller(caller)) > self.limits.queue_bytes.min(room / ROOM_DIVISOR)
            || self.has_too_many_row_transfers(caller)
    }

    /// Whether this caller's calls may make no row transfers here for now.
    pub fn has_too_many_row_transfers(&self, caller: Key) -> bool {
        self.detours.under_way.is_too_much_for(caller, &self.limits)
    }

    pub fn has_been_given_too_much(&self, state: &State, owner: RowId) -> bool {
        self.indexes.bytes_owned_by(state, owner)
            > self.limits.carried_bytes.saturating_mul(ROW_TRANSFERS_FACTOR)
    }

    /// The quota violations that this shard has, apart from outcomes, which its node adds up.
    pub fn quota_violations(&mut self, state: &State) -> Vec<QuotaViolation> {
        let mut owners = std::mem::take(&mut self.payers.full_owners);
        owners.retain(|owner| self.has_been_given_too_much(state, *owner));
        self.payers.full_owners = owners;
        let callers = state.system_state.delayed.payers().filter_map(|payer| match payer {
            Payer::Caller(key) if self.has_too_many_messages(state, key) => {
                Some(QuotaViolation::Messages(key))
            }
            _ => None,
        });
        let givers = self.detours.under_way.callers().filter(|key| self.has_too_many_row_transfers(*key));
        callers
            .chain(givers.map(QuotaViolation::Messages))
            .chain(self.payers.full_owners.iter().copied().map(QuotaViolation::Owner))
            .collect()
    }
}
