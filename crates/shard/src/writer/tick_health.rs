//! Keeps track of the ticks, repeating timers and start hooks that fail or are late.
//!
//! Nobody waits for these runs, so nobody would notice otherwise. A tick of 10,000 rows can fail 100,000 times a second,
//! so each function's trouble is summed up, and logged at a bounded rate.

use crate::limits::{ERRORS_LOGGED_AT_ONCE, LATE_AFTER, TROUBLE_LOGGED_EVERY, TROUBLE_SHOWN_FOR};
use std::time::Duration;
use zonedb_model::Timestamp;
use zonedb_model::ticks::{TickCounts, TickTrouble};

#[derive(Default)]
pub struct TickHealth {
    counts: TickCounts,
    troubles: Vec<Record>,
    to_log: Vec<TickTrouble>,
}

#[derive(Default)]
struct Record {
    trouble: TickTrouble,
    /// When a run last failed or was late.
    last: Timestamp,
    interval: Duration,
    logged: Option<Timestamp>,
    errors_logged: Vec<String>,
}

/// The time between two readings of a clock that may have been set back.
fn apart(one: Timestamp, other: Timestamp) -> Duration {
    (one - other).max(other - one)
}

impl TickHealth {
    /// Notes that a run, or a pass over a table, has begun `delay` after it was due.
    pub fn on_begun(&mut self, function: &str, delay: Duration, interval: Duration, wall: Timestamp) {
        if delay >= interval.min(LATE_AFTER) {
            self.counts.late += 1;
            self.record(function, interval, wall, |Record { trouble, .. }| {
                (trouble.late, trouble.late_by_ms) = (trouble.late + 1, delay.as_millis() as u64);
                false
            });
        }
    }

    /// Notes how a run has ended, and passes on its result if it succeeded.
    pub fn on_ended<T>(
        &mut self,
        function: &str,
        result: Result<T, String>,
        interval: Duration,
        wall: Timestamp,
    ) -> Option<T> {
        self.counts.runs += 1;
        let error = match result {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        self.counts.failed += 1;
        self.record(function, interval, wall, |Record { trouble, errors_logged, .. }| {
            let is_new = errors_logged.len() < ERRORS_LOGGED_AT_ONCE && !errors_logged.contains(&error);
            errors_logged.extend(is_new.then(|| error.clone()));
            (trouble.failed, trouble.error) = (trouble.failed + 1, Some(error));
            is_new
        });
        None
    }

    /// Counts a run that has gone beyond a limit. `Waits` reports those.
    pub fn count_failure(&mut self) {
        self.counts += TickCounts { runs: 1, failed: 1, late: 0 };
    }

    /// Lets `add` put one more trouble on a function's record, and logs that if it is time or if `add` returns true.
    fn record(
        &mut self,
        function: &str,
        interval: Duration,
        wall: Timestamp,
        add: impl FnOnce(&mut Record) -> bool,
    ) {
        let index =
            self.troubles.iter().position(|it| it.trouble.function == function).unwrap_or_else(|| {
                let trouble = TickTrouble { function: function.into(), ..TickTrouble::default() };
                self.troubles.push(Record { trouble, ..Record::default() });
                self.troubles.len() - 1
            });
        let record = &mut self.troubles[index];
        (record.last, record.interval) = (wall, interval);
        if add(record) || record.logged.is_none_or(|logged| apart(logged, wall) >= TROUBLE_LOGGED_EVERY) {
            record.logged = Some(wall);
            self.to_log.push(record.trouble.clone());
        }
    }

    /// Forgets all trouble, because a new game may have cured it or removed its function.
    pub fn forget(&mut self) {
        self.troubles.clear();
    }

    pub fn troubles(&self) -> Vec<TickTrouble> {
        self.troubles.iter().map(|it| it.trouble.clone()).collect()
    }

    /// The counts since they were last taken, and the troubles that it is time to log.
    pub fn take_news(&mut self, wall: Timestamp) -> (TickCounts, Vec<TickTrouble>) {
        self.troubles.retain(|it| apart(it.last, wall) < TROUBLE_SHOWN_FOR + it.interval);
        (std::mem::take(&mut self.counts), std::mem::take(&mut self.to_log))
    }
}
