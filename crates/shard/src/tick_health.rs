//! Keeps track of the ticks, repeating timers and start hooks that fail or are late.
//!
//! Nobody waits for these runs, so nobody would notice otherwise. A tick of 10,000 rows can fail 100,000 times a second,
//! so each function's trouble is summed up, and logged at a bounded rate.

use std::time::Duration;
use zonedb_model::Timestamp;
use zonedb_model::ticks::{TickCounts, TickTrouble};

/// A run is late if it begins this long after it was due, or a whole interval if that is less.
const LATE: Duration = Duration::from_secs(1);
/// A function's trouble is logged at once, and then at most this often.
const LOG_EVERY: Duration = Duration::from_secs(5);
/// Operators are shown a function's trouble until there has been none for this long and one interval.
const SHOWN_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct TickHealth {
    counts: TickCounts,
    troubles: Vec<Record>,
}

#[derive(Default)]
struct Record {
    trouble: TickTrouble,
    /// When a run last failed or was late.
    last: Timestamp,
    interval: Duration,
    logged: Option<Timestamp>,
    is_log_due: bool,
}

/// The time between two readings of a clock that may have been set back.
fn apart(one: Timestamp, other: Timestamp) -> Duration {
    (one - other).max(other - one)
}

impl TickHealth {
    /// Notes that a run, or a pass over a table, has begun `delay` after it was due.
    pub fn on_begun(&mut self, function: &str, delay: Duration, interval: Duration, wall: Timestamp) {
        if delay >= interval.min(LATE) {
            self.counts.late += 1;
            let trouble = self.trouble_of(function, interval, wall);
            (trouble.late, trouble.late_by_ms) = (trouble.late + 1, delay.as_millis() as u64);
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
        let trouble = self.trouble_of(function, interval, wall);
        (trouble.failed, trouble.error) = (trouble.failed + 1, Some(error));
        None
    }

    fn trouble_of(&mut self, function: &str, interval: Duration, wall: Timestamp) -> &mut TickTrouble {
        let index =
            self.troubles.iter().position(|it| it.trouble.function == function).unwrap_or_else(|| {
                let trouble = TickTrouble { function: function.into(), ..TickTrouble::default() };
                self.troubles.push(Record { trouble, ..Record::default() });
                self.troubles.len() - 1
            });
        let record = &mut self.troubles[index];
        (record.last, record.interval) = (wall, interval);
        if record.logged.is_none_or(|logged| apart(logged, wall) >= LOG_EVERY) {
            (record.logged, record.is_log_due) = (Some(wall), true);
        }
        &mut record.trouble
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
        self.troubles.retain(|it| it.is_log_due || apart(it.last, wall) < SHOWN_FOR + it.interval);
        let due = |it: &mut Record| std::mem::take(&mut it.is_log_due).then(|| it.trouble.clone());
        (std::mem::take(&mut self.counts), self.troubles.iter_mut().filter_map(due).collect())
    }
}
