//! Gives ticks a short slice of each turn, and divides those slices equally among the zones that want them.
//!
//! A commit takes several turns of each of its nodes, so a long slice would slow the calls of every zone. The next turn
//! follows at once, so ticks can still use all the time that nothing else wants.

use std::cell::RefCell;
use std::time::Duration;
use zonedb_model::{FastMap, ShardId};

/// The slice of a turn in which other scripts have taken less than this.
const SLICE_MIN: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct TickShares {
    /// The time that ticks have taken in this turn.
    ticks: Duration,
    /// The time that other scripts have taken in this turn. Ticks may take as much, so that calls cannot starve them.
    others: Duration,
    /// How much more time each zone's ticks have had than those of the waiting zone that has had the least.
    leads: FastMap<ShardId, Duration>,
    /// The zones that have asked to run a tick in this poll.
    waiting: RefCell<Vec<ShardId>>,
}

impl TickShares {
    /// Records that this zone has a tick to run, and returns whether it may run that now.
    pub fn ask(&self, zone: ShardId) -> bool {
        if !self.has_just_asked(zone) {
            self.waiting.borrow_mut().push(zone);
        }
        self.ticks.max(self.lead(zone)) < self.others.max(SLICE_MIN)
    }

    /// Whether this zone was the last to ask in this poll.
    pub fn has_just_asked(&self, zone: ShardId) -> bool {
        self.waiting.borrow().last() == Some(&zone)
    }

    pub fn charge_tick(&mut self, zone: ShardId, took: Duration) {
        self.ticks += took;
        *self.leads.entry(zone).or_default() += took;
    }

    #[inline]
    pub fn charge_other(&mut self, took: Duration) {
        self.others += took;
    }

    /// Begins the next slice. Ticks that were left waiting keep their claim to as much time as other scripts have had, up to
    /// `claim_max`.
    pub fn end_poll(&mut self, claim_max: Duration) {
        let least = self.waiting.borrow_mut().drain(..).map(|zone| self.lead(zone)).min();
        let claim = least.map(|_| self.others.saturating_sub(self.ticks).min(claim_max));
        (self.ticks, self.others) = (Duration::ZERO, claim.unwrap_or_default());
        self.leads.retain(|_, lead| {
            *lead = lead.saturating_sub(least.unwrap_or(Duration::MAX));
            !lead.is_zero()
        });
    }

    fn lead(&self, zone: ShardId) -> Duration {
        self.leads.get(&zone).copied().unwrap_or_default()
    }
}
