//! Histograms of how long things take, for the servers' metrics.

use crate::Moment;
use std::collections::VecDeque;
use std::ops::AddAssign;
use std::time::Duration;

/// The first bucket ends at 2 to this power, in microseconds.
const FIRST_POWER: u32 = 6;
/// The last bucket has no upper bound, and the one before it ends at 17 s.
const BUCKETS: usize = 38;

/// A histogram of spans of time, with two buckets for each doubling and an exact sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spans {
    counts: [u64; BUCKETS],
    sum_micros: u64,
}

impl Default for Spans {
    fn default() -> Self {
        Self { counts: [0; BUCKETS], sum_micros: 0 }
    }
}

impl Spans {
    /// Counts the same span `count` times.
    #[inline]
    pub fn record(&mut self, span: Duration, count: u64) {
        let micros = span.as_micros() as u64;
        let below = micros.max(1 << FIRST_POWER) - 1;
        let (power, half) = (below.ilog2(), (below >> (below.ilog2() - 1)) as u32 & 1);
        let bucket = (2 * power + half + 1 - 2 * FIRST_POWER) as usize;
        self.counts[bucket.min(BUCKETS - 1)] += count;
        self.sum_micros = self.sum_micros.wrapping_add(micros.wrapping_mul(count));
    }

    /// The upper bound of each bucket that has one, with the number of spans in that bucket.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        let bound = |bucket: u32| (2 + u64::from(bucket % 2)) << (bucket / 2 + FIRST_POWER - 1);
        (0..BUCKETS as u32 - 1).map(bound).map(Duration::from_micros).zip(self.counts)
    }

    /// How many spans there are.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Their total length.
    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_micros)
    }
}

impl AddAssign<&Self> for Spans {
    fn add_assign(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(own, other)| *own += other);
        self.sum_micros = self.sum_micros.wrapping_add(other.sum_micros);
    }
}

impl AddAssign<Duration> for Spans {
    #[inline]
    fn add_assign(&mut self, span: Duration) {
        self.record(span, 1);
    }
}

/// Times the items of a queue from its length alone, so its cost is for each batch and not for each item.
///
/// It takes the oldest items to leave first. For a queue with another order, only the mean is exact.
#[derive(Default)]
pub struct QueueTimer {
    /// When each batch came, and how many of its items are left.
    batches: VecDeque<(Moment, usize)>,
    length: usize,
    /// The waits of the items that have left.
    pub waits: Spans,
}

impl QueueTimer {
    /// Call it after items have come, and again after items have left.
    pub fn set_length(&mut self, now: Moment, length: usize) {
        if length > self.length {
            self.batches.push_back((now, length - self.length));
            self.length = length;
        }
        while self.length > length {
            let (came, items) = self.batches.front_mut().expect("the batches add up to the length");
            let leaving = (*items).min(self.length - length);
            self.waits.record(now - *came, leaving as u64);
            (*items, self.length) = (*items - leaving, self.length - leaving);
            self.batches.pop_front_if(|(_, items)| *items == 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_in_the_first_bucket_whose_bound_it_does_not_exceed() {
        for span in (0..5000).chain([1 << 24, (1 << 24) + 1, u64::MAX]).map(Duration::from_micros) {
            let mut spans = Spans::default();
            spans += span;
            let holding = spans.buckets().position(|(_, count)| count == 1);
            assert_eq!(holding, spans.buckets().position(|(bound, _)| span <= bound), "{span:?}");
            assert_eq!((spans.count(), spans.sum()), (1, span));
        }
    }

    #[test]
    fn each_item_of_a_queue_is_timed_from_its_own_batch() {
        let mut timer = QueueTimer::default();
        for (at, length) in [(0, 3), (100, 5), (1000, 1), (1000, 1), (5000, 0)] {
            timer.set_length(Moment(at), length);
        }
        assert_eq!((timer.waits.count(), timer.waits.sum().as_micros()), (5, 3 * 1000 + 900 + 4900));
    }
}
