//! Has a restless row stay for a moment, so that what follows it can catch up.
//!
//! A message, a gift or a call takes as long for each border as the row that it follows, so it never gains on one that
//! leaves each zone at once. The world is finite, so both come round again. A row that has so *lapped* a follower twice
//! stays at its next arrival, for about one lap: timers, ticks and messages that would send it on wait meanwhile.
//! Calls do not wait, and nor do the followers themselves. A timer that stays overdue from zone to zone is a follower too.
//!
//! All of a zone's rows share its stays, which take a bounded part of its time. So nobody can hold off the logic that waits.

use crate::limits::{FOLLOWERS_MAX, LAP_MAX, STAY_MARGIN, STAY_SPACING};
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
    /// The rows that are to stay when they come back, each with since when, and the time of its lap.
    wanted: FastMap<RowId, (Timestamp, Duration)>,
    pruned: Timestamp,
    /// The latest stay, and its rows.
    span: Range<Timestamp>,
    staying: FastSet<RowId>,
}

fn is_recent(time: Timestamp, wall: Timestamp) -> bool {
    (time..=time + LAP_MAX).contains(&wall)
}

impl Stays {
    pub fn on_missed(&mut self, (row, hops): (RowId, u64), follower: Follower, wall: Timestamp) {
        self.prune(wall);
        let has_room = self.misses.len() < FOLLOWERS_MAX;
        match self.misses.get_mut(&(row, follower)).filter(|last| is_recent(last.at, wall)) {
            Some(last) if last.hops == hops => {}
            Some(last) => {
                self.wanted.extend(last.was_lapped.then_some((row, (wall, wall - last.at))));
                *last = Miss { at: wall, hops, was_lapped: true };
            }
            None => self
                .misses
                .extend(has_room.then_some(((row, follower), Miss { at: wall, hops, was_lapped: false }))),
        }
    }

    /// A call has waited here for this row, and may run only during a stay.
    pub fn want(&mut self, row: RowId, wall: Timestamp) {
        self.prune(wall);
        self.wanted.entry(row).or_insert((wall, Duration::ZERO));
    }

    fn prune(&mut self, wall: Timestamp) {
        if !is_recent(self.pruned, wall) {
            self.pruned = wall;
            self.misses.retain(|_, miss| is_recent(miss.at, wall));
            self.wanted.retain(|_, (since, _)| is_recent(*since, wall));
        }
    }

    #[inline]
    pub fn on_arrived(&mut self, row: RowId, wall: Timestamp) {
        let Some(&(_, lap)) = self.wanted.get(&row) else { return };
        let Range { start, end } = self.span;
        if !(start..start + (end - start) * STAY_SPACING).contains(&wall) {
            rare!("shard: a restless row stays");
            self.span = wall..wall + lap + STAY_MARGIN;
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

    /// Whether this has missed its row here, and so may send any row on.
    pub fn has_missed(&self, row: RowId, follower: Follower) -> bool {
        self.misses.contains_key(&(row, follower))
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
