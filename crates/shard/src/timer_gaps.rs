//! The times for which a repeating timer has not fired, so that it fires for none twice, however the clock jumps.
//!
//! Those are normally all its times from `Timer::due` on. A clock that jumps ahead leaves a *gap* of skipped times. If it
//! comes back, the timer fires for the times of that gap, and then goes on after the last one that it has used.

use crate::timers::Timer;
use std::time::Duration;
use zonedb_model::Timestamp;

/// A shorter gap is not remembered. If the clock comes back to it, the timer waits for that long.
const SHORTEST_GAP: Duration = Duration::from_secs(10);
/// Beyond this many spans, the shortest is forgotten.
const SPANS_MAX: usize = 8;
const NEVER: Timestamp = Timestamp(u64::MAX);

/// From one of a timer's times, up to but not including another.
pub type Span = (Timestamp, Timestamp);

impl Timer {
    fn unfired_spans(&self) -> Vec<Span> {
        if self.unfired.is_empty() { vec![(self.due, NEVER)] } else { self.unfired.clone() }
    }

    /// The first of its times that comes after `wall`, and for which it has not fired.
    pub fn first_unfired_after(&self, wall: Timestamp, interval: Duration) -> Timestamp {
        let first_in = |(from, to): Span| {
            let time = if wall < from { from } else { latest_time(from, interval, wall) + interval };
            (time < to).then_some(time)
        };
        self.unfired_spans().into_iter().find_map(first_in).unwrap_or(NEVER)
    }

    /// The same timer, with the same times, but that it is not tried before `due`.
    pub fn postponed(&self, due: Timestamp) -> Self {
        Self { due, unfired: self.unfired_spans(), ..self.clone() }
    }

    /// For a timer that is due: how it is set after `wall`, and whether it fires now. A late timer fires only for the
    /// latest of its times, so never in a burst.
    pub fn advanced(&self, wall: Timestamp, interval: Duration) -> (Self, bool) {
        // One that has been postponed is not due at one of its times.
        let time = latest_time(self.unfired.first().map_or(self.due, |span| span.0), interval, wall);
        if self.unfired.is_empty() && time - self.due < SHORTEST_GAP {
            return (Self { due: time + interval, ..self.clone() }, true);
        }
        let mut spans = self.unfired_spans();
        let index = spans.iter().position(|&(from, to)| (from..to).contains(&time));
        if let Some(index) = index {
            let (from, to) = spans[index];
            spans.splice(index..=index, [(from, time), (time + interval, to)]);
        }
        spans.retain(|&(from, to)| from < to && (to > wall || to - from >= SHORTEST_GAP));
        if spans.len() > SPANS_MAX {
            let shortest = (0..spans.len()).min_by_key(|&index| spans[index].1 - spans[index].0);
            spans.remove(shortest.expect("there are many spans"));
        }
        let mut next = Self { unfired: spans, ..self.clone() };
        next.due = next.first_unfired_after(wall, interval);
        if next.unfired == [(next.due, NEVER)] {
            next.unfired.clear();
        }
        (next, index.is_some())
    }
}

/// The latest time up to `wall` that is a whole number of intervals after `from`.
fn latest_time(from: Timestamp, interval: Duration, wall: Timestamp) -> Timestamp {
    Timestamp(wall.0 - (wall.0 - from.0) % interval.as_micros() as u64)
}
