//! Counts each function's runs, time and failures, for `zonedb top` and the metrics.
//!
//! A run only adds to totals. The recent figures are differences from copies of those, which are made every few seconds.

use std::time::Duration;
use zonedb_format::functions::{FunctionStats, LastError, RunCounts};
use zonedb_model::logic::Fault;
use zonedb_model::{FastMap, Moment, ShardId};

/// The recent counts cover between one and two of these.
const PERIOD: Duration = Duration::from_secs(5);
/// A long run is remembered for at least so many periods, so that Prometheus sees it, and at most twice as many.
const PERIODS_OF_LONGEST: u64 = 12;
/// An error is cut to this length, since a report has one for each function.
const ERROR_BYTES: usize = 1000;

/// It serves one game, so it has only that game's names, and those in the timers and messages that it has inherited.
pub struct FunctionCounts {
    functions: FastMap<Box<str>, Function>,
    /// When the previous period began, and when the present one did.
    began: [Moment; 2],
    periods: u64,
}

#[derive(Default)]
struct Function {
    total: RunCounts,
    /// The totals at the two times of `began`.
    earlier: [RunCounts; 2],
    longest: Option<(Duration, ShardId)>,
    longest_before: Option<(Duration, ShardId)>,
    last_error: Option<(String, ShardId, Moment)>,
}

impl Function {
    #[inline]
    fn count_run(&mut self, shard: ShardId, took: Duration) {
        self.total.runs += 1;
        self.total.time += took;
        if self.longest.is_none_or(|(longest, _)| took > longest) {
            self.longest = Some((took, shard));
        }
    }
}

impl FunctionCounts {
    pub fn new(now: Moment) -> Self {
        Self { functions: FastMap::default(), began: [now; 2], periods: 0 }
    }

    pub fn count_run(&mut self, name: &str, shard: ShardId, took: Duration) {
        match self.functions.get_mut(name) {
            Some(function) => function.count_run(shard, took),
            None => self.add(name).count_run(shard, took),
        }
    }

    #[cold]
    fn add(&mut self, name: &str) -> &mut Function {
        self.functions.entry(name.into()).or_default()
    }

    /// Says how the run that was last counted has ended.
    pub fn count_fault(&mut self, name: &str, shard: ShardId, fault: Fault, now: Moment) {
        let Some(function) = self.functions.get_mut(name) else { return };
        match fault {
            Fault::Rejected => function.total.rejected += 1,
            Fault::Failed(error) => {
                function.total.failed += 1;
                function.last_error =
                    Some((error[..error.floor_char_boundary(ERROR_BYTES)].into(), shard, now));
            }
        }
    }

    /// Begins a new period if one is due.
    #[inline]
    pub fn advance(&mut self, now: Moment) {
        if now - self.began[1] >= PERIOD {
            self.begin_period(now);
        }
    }

    #[cold]
    fn begin_period(&mut self, now: Moment) {
        (self.began, self.periods) = ([self.began[1], now], self.periods + 1);
        for function in self.functions.values_mut() {
            function.earlier = [function.earlier[1], function.total];
            if self.periods.is_multiple_of(PERIODS_OF_LONGEST) {
                function.longest_before = function.longest.take();
            }
        }
    }

    /// The time that the recent counts cover.
    pub fn recent_span(&self, now: Moment) -> Duration {
        now - self.began[0]
    }

    /// In the order of the names. `throttled_shards` says in how many shards a function has to wait.
    pub fn stats(&self, now: Moment, throttled_shards: impl Fn(&str) -> u32) -> Vec<FunctionStats> {
        let last_error =
            |(text, shard, at): (String, ShardId, Moment)| LastError { text, shard, age: now - at };
        let mut stats = Vec::from_iter(self.functions.iter().map(|(name, function)| FunctionStats {
            name: name.to_string(),
            total: function.total,
            recent: function.total.since(function.earlier[0]),
            longest: function.longest.max(function.longest_before),
            throttled_shards: throttled_shards(name),
            last_error: function.last_error.clone().map(last_error),
        }));
        stats.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        stats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_counts_and_the_longest_run_expire_while_totals_and_the_last_error_stay() {
        let (at, ms) = (|seconds| Moment(0) + Duration::from_secs(seconds), Duration::from_millis);
        let mut counts = FunctionCounts::new(at(0));
        counts.count_run("walk", ShardId(3), ms(40));
        counts.count_fault("walk", ShardId(3), Fault::Failed(&"€".repeat(ERROR_BYTES)), at(0));
        for second in 1..=130 {
            counts.advance(at(second));
            counts.count_run("walk", ShardId(1), ms(1));
            let ([walk], span) = (&counts.stats(at(second), |_| 0)[..], counts.recent_span(at(second)))
            else {
                panic!("one function has run")
            };
            assert_eq!((walk.total.runs, walk.total.failed), (second + 1, 1));
            assert_eq!(walk.recent.runs, span.as_secs() + 1, "at {second}");
            assert_eq!(walk.recent.failed, u64::from(second < 10));
            assert!(span < 2 * PERIOD && span >= PERIOD.min(at(second) - at(0)));
            assert_eq!(
                walk.longest,
                Some(if second < 120 { (ms(40), ShardId(3)) } else { (ms(1), ShardId(1)) })
            );
            let error = walk.last_error.as_ref().unwrap();
            assert_eq!((error.text.len(), error.shard, error.age.as_secs()), (999, ShardId(3), second));
        }
    }
}
