//! A server's share of the load. Every change moves work, so it changes seldom, and rises more slowly than it falls.

use std::time::Duration;
use zonedb_model::Moment;

/// A slow host is seldom slow in every report, so the reason for a fall outlasts one in which it does not show.
const LULL_MAX: Duration = Duration::from_millis(1400);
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
    wish: Option<Wish>,
}

/// The reports have lately called for a change.
#[derive(Clone, Copy)]
struct Wish {
    rises: bool,
    since: Moment,
    until: Moment,
}

impl Capacity {
    pub fn new(now: Moment, value: f64) -> Self {
        Self { value, changed_at: now, has_risen: false, rest: SHORTEST_REST, wish: None }
    }

    pub fn value(&self) -> f64 {
        self.value
    }

    /// How long a change is left alone before a rise.
    pub fn rest(&self) -> Duration {
        self.rest
    }

    /// Whether its last change was a rise.
    pub fn has_risen(&self) -> bool {
        self.has_risen
    }

    pub fn changed_at(&self) -> Moment {
        self.changed_at
    }

    /// Takes on the `wanted` value once changes in that direction have been wanted for so long. Returns whether it has.
    pub fn follow(&mut self, now: Moment, wanted: f64, lasts: Duration) -> bool {
        let rises = wanted > self.value;
        if wanted == self.value {
            self.wish.take_if(|wish| wish.rises || now - wish.until >= LULL_MAX);
            return false;
        }
        let since = self.wish.filter(|wish| wish.rises == rises).map_or(now, |wish| wish.since);
        self.wish = Some(Wish { rises, since, until: now });
        // The reports must show what the last change has done.
        let rest = if rises { self.rest } else { FALL_AFTER };
        let is_due = now - since >= lasts && now - self.changed_at >= rest;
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
