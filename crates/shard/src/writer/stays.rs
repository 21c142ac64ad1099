//! Has a restless row stay for a moment, so that what follows it can catch up.
//!
//! A message, a gift or a call takes as long for each border as the row that it follows, so it never gains on one that
//! leaves each zone at once. The world is finite, so both come round again. A row that has so *lapped* a follower twice
//! stays at its next arrival, for about the follower's lag: timers, ticks and messages that would send it on wait meanwhile.
//! Calls do not wait, and nor do lapped followers. A timer that stays overdue from zone to zone is a follower too.
//!
//! All of a zone's rows share its stays, which take a bounded part of its time. So nobody can hold off the logic that waits.

use crate::limits::{FOLLOWERS_MAX, LAG_MARGIN, LAP_MAX, STAY_MARGIN, STAY_MAX, STAY_SPACING};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use zonedb_format::log::RowMessageId;
use zonedb_model::{CallId, FastMap, FastSet, RowId, Timestamp, rare};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Follower {
    Message(RowMessageId),
    Gift(RowId),
    Call(CallId),
    /// It has been due since this time.
    Timer(Timestamp),
}

/// When a follower last missed its row here, after how many of the row's journeys, and whether it had been lapped then.
struct Miss {
    at: Timestamp,
    hops: u64,
    was_lapped: bool,
}

#[derive(Default)]
pub struct Stays {
    misses: BTreeMap<(RowId, Follower), Miss>,
    /// The rows that are to stay when they come back, each with when it is expected, and its followers' lag.
    wanted: FastMap<RowId, (Range<Timestamp>, Duration)>,
    pruned: Timestamp,
    /// The latest stay, and its rows.
    span: Range<Timestamp>,
    staying: FastSet<RowId>,
}

/// Whether a timer goes before a message after so many journeys. This is the Thue-Morse sequence. The count's own parity
/// would never change for a row that makes two journeys at each move, as a row transfer to an owner who is away from home does.
/// With either one or two journeys at each move, the answer is never the same three times running.
pub fn is_turn_of_timer(hops: u64) -> bool {
    hops.count_ones().is_multiple_of(2)
}

impl Stays {
    /// The row left this zone `lag` ago, on its journey number `hops`.
    pub fn on_missed(
        &mut self,
        (row, hops): (RowId, u64),
        follower: Follower,
        lag: Duration,
        wall: Timestamp,
    ) {
        self.prune(wall);
        let last = self.misses.entry((row, follower)).or_insert(Miss { at: wall, hops, was_lapped: false });
        if last.hops != hops {
            let last = std::mem::replace(last, Miss { at: wall, hops, was_lapped: true });
            if last.was_lapped {
                self.expect(row, wall - last.at, lag + LAG_MARGIN, wall);
            }
        }
    }

    /// A call has waited here for this row, and may run only during a stay.
    pub fn want(&mut self, row: RowId, wall: Timestamp) {
        self.prune(wall);
        self.expect(row, Duration::ZERO, Duration::ZERO, wall);
    }

    /// Has the row stay if it comes back after about another lap.
    fn expect(&mut self, row: RowId, lap: Duration, lag: Duration, wall: Timestamp) {
        let (mut end, mut lag) = (wall + (lap * 2).max(STAY_MAX), lag.min(lap).min(STAY_MAX));
        if let Some((expected, other)) = self.wanted.get(&row).filter(|(it, _)| it.contains(&wall)) {
            (end, lag) = (end.max(expected.end), lag.max(*other));
        }
        self.wanted.insert(row, (wall..end, lag));
    }

    fn prune(&mut self, wall: Timestamp) {
        if !(self.pruned..self.pruned + STAY_MAX).contains(&wall) {
            self.pruned = wall;
            self.misses.retain(|_, miss| (miss.at..miss.at + LAP_MAX).contains(&wall));
            self.wanted.retain(|_, (expected, _)| expected.contains(&wall));
        }
        // Every other one goes. If the oldest did, a busy zone would remember no follower for a long lap.
        if self.misses.len() >= FOLLOWERS_MAX {
            self.misses = std::mem::take(&mut self.misses).into_iter().step_by(2).collect();
        }
    }

    #[inline]
    pub fn on_arrived(&mut self, row: RowId, wall: Timestamp) {
        let Some(&(_, lag)) = self.wanted.get(&row).filter(|(expected, _)| expected.contains(&wall)) else {
            return;
        };
        let Range { start, end } = self.span;
        if !(start..start + (end - start) * STAY_SPACING).contains(&wall) {
            rare!("shard: a restless row stays");
            self.span = wall..wall + lag + STAY_MARGIN;
        }
        if self.span.contains(&wall) {
            self.wanted.remove(&row);
            self.staying.insert(row);
        }
    }

    #[inline]
    pub fn is_staying(&self, row: RowId, wall: Timestamp) -> bool {
        self.span.contains(&wall) && self.staying.contains(&row)
    }

    /// Whether this may send any row on: it has been lapped here, or is an overdue timer whose turn it is.
    pub fn exempts(&self, row: RowId, follower: Follower) -> bool {
        let is_timer = matches!(follower, Follower::Timer(_));
        self.misses
            .get(&(row, follower))
            .is_some_and(|it| it.was_lapped || is_timer && is_turn_of_timer(it.hops))
    }

    pub fn end(&self) -> Timestamp {
        self.span.end
    }

    /// When `take_end` will return true.
    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        (!self.staying.is_empty()).then(|| if self.span.contains(&wall) { self.span.end } else { wall })
    }

    /// Whether a stay has ended since this was last called.
    pub fn take_end(&mut self, wall: Timestamp) -> bool {
        !self.span.contains(&wall) && !std::mem::take(&mut self.staying).is_empty()
    }
}
