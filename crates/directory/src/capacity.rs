//! A server's share of the load. Every change moves work, so it changes seldom, and rises more slowly than it falls.

use std::time::Duration;
use zonedb_model::Moment;

/// The wait from any change to a fall.
const FALL_AFTER: Duration = Duration::from_secs(3);
/// The wait from any change to a rise. It doubles with each relapse, until the server has had a long rest.
const SHORTEST_REST: Duration = Duration::from_secs(8);
pub const LONGEST_REST: Duration = Duration::from_secs(64);

/// From 0 to 1.
pub struct Capacity {
    value: f64,
    changed_at: Moment,
    has_risen: bool,
    rest: Duration,
    /// Whether the reports have lately called for a rise or for a fall, and since when.
    wish: Option<(bool, Moment)>,
}

impl Capacity {
    pub fn new(now: Moment, value: f64) -> Self {
        Self { value, changed_at: now, has_risen: false, rest: SHORTEST_REST, wish: None }
    }

    pub fn value(&self) -> f64 {
        self.value
    }

    pub fn changed_at(&self) -> Moment {
        self.changed_at
    }

    /// Takes on the `wanted` value once changes in that direction have been wanted for so long. Returns whether it has.
    pub fn follow(&mut self, now: Moment, wanted: f64, lasts: Duration) -> bool {
        let rises = wanted > self.value;
        let since = self.wish.filter(|(rose, _)| *rose == rises).map_or(now, |(_, since)| since);
        self.wish = (wanted != self.value).then_some((rises, since));
        // The reports must show what the last change has done.
        let rest = if rises { self.rest } else { FALL_AFTER };
        let is_due = self.wish.is_some() && now - since >= lasts && now - self.changed_at >= rest;
        if is_due {
            self.set(now, wanted);
        }
        is_due
    }

    pub fn set(&mut self, now: Moment, value: f64) {
        let rises = value > self.value;
        if !rises && self.has_risen {
            let is_relapse = now - self.changed_at < LONGEST_REST;
            self.rest = if is_relapse { (2 * self.rest).min(LONGEST_REST) } else { SHORTEST_REST };
        }
        (self.value, self.changed_at, self.has_risen, self.wish) = (value, now, rises, None);
    }
}

/// The lower one, if there are two.
pub fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied()
}
