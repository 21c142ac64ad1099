//! The periods in which a tick has taken effect in a zone, so that it runs in none of them again, however the clock jumps.

use serde::{Deserialize, Serialize};
use zonedb_model::Timestamp;
use zonedb_model::ticks::Interval;

/// A tick that seldom takes effect makes a span each time. Beyond this many, two are joined with the time between them.
const SPANS_MAX: usize = 64;

/// Spans of time that include every such period. Each includes its start and not its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    /// In ascending order. No two touch.
    spans: Vec<(Timestamp, Timestamp)>,
}

impl Past {
    /// Whether a recorded period begins within this one, or may. The game may have changed the interval since.
    pub fn has(&self, period: Timestamp, interval: Interval) -> bool {
        self.spans.iter().any(|&(start, end)| start < period + interval.duration() && period < end)
    }

    /// Whether a recorded period may begin between these times.
    pub fn has_any(&self, from: Timestamp, to: Timestamp) -> bool {
        self.spans.iter().any(|&(start, end)| start <= to && from < end)
    }

    /// Records a period.
    pub fn add(&mut self, period: Timestamp, interval: Interval) {
        // The span ends just after the period's start, so that it bars no later period of a shorter interval.
        self.add_span((period, Timestamp(period.0.saturating_add(1))), interval);
        self.shorten(SPANS_MAX, period);
    }

    /// For a tick whose periods were of `interval`, and no longer are. Only their starts are recorded, so the last run may
    /// have been at any time in its period, up to `latest`. This bars every period of the new interval that has such a time.
    pub fn cover_last_period(&mut self, interval: Interval, latest: Timestamp) {
        if let Some(&(_, end)) = self.spans.iter().rfind(|(start, _)| *start <= latest) {
            let period_end = interval.period_at(Timestamp(end.0.saturating_sub(1))) + interval.duration();
            self.add_span((end, period_end.min(latest).max(end)), Interval(1));
        }
    }

    /// Records the periods of `other` that are not before `first`.
    pub fn merge(&mut self, other: &Self, first: Timestamp, interval: Interval, now: Timestamp) {
        for &(start, end) in other.spans.iter().filter(|span| span.1 > first) {
            self.add_span((start.max(first), end), interval);
        }
        self.shorten(SPANS_MAX, now);
    }

    /// Joins spans until there are at most `count`.
    pub fn shorten(&mut self, count: usize, now: Timestamp) {
        while self.spans.len() > count {
            self.close_a_gap(now);
        }
    }

    fn add_span(&mut self, (mut start, mut end): (Timestamp, Timestamp), interval: Interval) {
        self.spans.retain(|&(from, to)| {
            let is_apart = to + interval.duration() <= start || end + interval.duration() <= from;
            if !is_apart {
                (start, end) = (start.min(from), end.max(to));
            }
            is_apart
        });
        self.spans.insert(self.spans.partition_point(|span| span.0 < start), (start, end));
    }

    /// Closes the gap that the clock is least likely to come to: one that is behind `now` if there is any, and the
    /// shortest for its distance from `now`. So the gap that a clock has just jumped over stays open.
    fn close_a_gap(&mut self, now: Timestamp) {
        let worth = |index: &usize| {
            let (from, to) = (self.spans[*index].1, self.spans[*index + 1].0);
            let distance = (now - from).max(to - now).as_micros().max(1);
            (to > now, ((to - from).as_micros() << 32) / distance)
        };
        let index = (0..self.spans.len() - 1).min_by_key(worth).expect("there are many spans");
        self.spans[index].1 = self.spans.remove(index + 1).1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_past_has_every_period_and_leaves_open_the_time_that_a_clock_has_jumped_over() {
        let (interval, second) = (Interval(1000), |count: u64| Timestamp(count * 1_000_000));
        let seldom = (0..500).map(|day| day * 86_400);
        let (now, jump) = (499 * 86_400, 3600);
        let periods: Vec<_> = seldom.chain((0..100).map(|run| now + jump + 3 * run)).map(second).collect();
        let mut past = Past::default();
        periods.iter().for_each(|period| past.add(*period, interval));
        assert!(past.spans.len() <= SPANS_MAX && periods.iter().all(|period| past.has(*period, interval)));
        assert!((now + 1..now + jump).all(|count| !past.has(second(count), interval)));
    }
}
