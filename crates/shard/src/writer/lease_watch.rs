//! A writer's schedule for reviewing leases.

use crate::limits::{LEASE_CHECK_EVERY, LONG_REST_MIN};
use crate::state::State;
use std::collections::{BTreeMap, VecDeque};
use zonedb_format::shard::stopwatch::Reading;
use zonedb_model::access::Kick;
use zonedb_model::{Moment, RowId, Timestamp};

/// When a writer looks at which rows' leases.
pub struct LeaseWatch {
    /// Both clocks at the last look.
    pub looked_at: (Reading, Timestamp),
    pub next_scan: Timestamp,
    /// The rows to look at before the next scan of them all.
    pub due: VecDeque<RowId>,
    /// Committed kicks that are to be sent again at once.
    pub repeated: Vec<Kick>,
    /// The rows whose connect hooks have lately gone beyond a limit, with when, and the version of the game that ran.
    pub turned_away: BTreeMap<RowId, (Timestamp, u64)>,
    /// The players who are owed their connect hooks, with the version of the game under which those threw. See `owed_hooks`.
    pub owed: BTreeMap<RowId, u64>,
}

impl LeaseWatch {
    /// For a writer that begins to lead with this state.
    pub fn new(state: &State) -> Self {
        let steady = Reading { writer: (state.id, state.position), now: Moment(0) };
        Self {
            looked_at: (steady, Timestamp(0)),
            next_scan: Timestamp(0),
            due: VecDeque::new(),
            repeated: Vec::new(),
            turned_away: BTreeMap::new(),
            owed: BTreeMap::new(),
        }
    }

    /// About what the steady clock reads now. The wall clock stands in for it only until the next look is due.
    pub fn reading(&self, wall: Timestamp) -> Reading {
        let (steady, then) = self.looked_at;
        Reading { now: steady.now + (wall - then).min(LEASE_CHECK_EVERY), ..steady }
    }

    /// For a row that has just lost a lease, or has just arrived and may be gone again before the next scan.
    pub fn check_soon(&mut self, row: RowId) {
        self.due.push_back(row);
    }

    /// Whether the row's connect hook has lately gone beyond a limit under this game, so that it is not worth another run yet.
    pub fn turns_away(&mut self, row: RowId, wall: Timestamp, game_version: u64) -> bool {
        self.turned_away.retain(|_, (since, version)| is_resting(*since, wall) && *version == game_version);
        self.turned_away.contains_key(&row)
    }

    /// At once, if the clock has been set back.
    pub fn next_check(&self, wall: Timestamp) -> Timestamp {
        if !self.due.is_empty() || self.next_scan - wall > LEASE_CHECK_EVERY { wall } else { self.next_scan }
    }
}

fn is_resting(since: Timestamp, wall: Timestamp) -> bool {
    (since..since + LONG_REST_MIN).contains(&wall)
}
