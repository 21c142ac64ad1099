//! Measures how well a node's loop keeps up, for the directory, which alone decides what follows from that.

use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::operator::NodePace;
use zonedb_model::{Moment, Spans};

/// The processor's clock takes a system call, so it is read only this often.
const READ_EVERY: Duration = Duration::from_millis(250);
/// A pace covers this many intervals, which is the time between two reports.
const INTERVALS: usize = 4;
/// Whether the loop is at work is judged by fewer, so that a node which is starved does not live on its past.
const RECENT_INTERVALS: usize = 2;
/// A loop is at work while it uses this part of a processor.
const AT_WORK: f64 = 0.1;

/// The totals since the start.
#[derive(Clone, Copy, Default)]
struct Totals {
    at: Moment,
    busy: Duration,
    /// The sum of the squares of the turns' lengths, in seconds.
    turn_squares: f64,
    processor: Duration,
    requests: u64,
    request_waits: Duration,
}

#[derive(Default)]
pub struct Meter {
    totals: Totals,
    /// When the last turn ended, if it left work for the next. The loop then reads its sockets without sleeping.
    working_since: Option<Moment>,
    readings: VecDeque<Totals>,
}

impl Meter {
    /// Counts a turn that lasted from `began` to `ended`, and asked for another at `next`.
    pub fn count_turn(&mut self, began: Moment, ended: Moment, next: Moment) {
        let turn = ended - self.working_since.unwrap_or(began);
        self.working_since = (next <= ended).then_some(ended);
        self.totals.busy += turn;
        self.totals.turn_squares += turn.as_secs_f64().powi(2);
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.readings.back().is_none_or(|last| now - last.at >= READ_EVERY)
    }

    /// Takes the thread's processor time and the requests' waits so far.
    pub fn read(&mut self, now: Moment, processor: Duration, waits: &Spans) -> NodePace {
        let (requests, request_waits) = (waits.count(), waits.sum());
        let last = Totals { at: now, processor, requests, request_waits, ..self.totals };
        if self.readings.len() > INTERVALS {
            self.readings.pop_front();
        }
        self.readings.push_back(last);
        let (first, recent) =
            (self.readings[0], self.readings[self.readings.len().saturating_sub(RECENT_INTERVALS + 1)]);
        let seconds = (now - first.at).max(READ_EVERY).as_secs_f64();
        let request_wait =
            (request_waits - first.request_waits).div_f64((requests - first.requests).max(1) as f64);
        // Input comes at any moment, so it meets a long turn more often than a short one.
        let turn_wait = Duration::from_secs_f64((last.turn_squares - first.turn_squares) / seconds);
        NodePace {
            busy: (last.busy - first.busy).div_f64(seconds).min(Duration::from_secs(1)),
            processor: processor.saturating_sub(first.processor).div_f64(seconds),
            wait: request_wait.max(turn_wait),
            is_at_work: processor.saturating_sub(recent.processor) > (now - recent.at).mul_f64(AT_WORK),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Loop {
        meter: Meter,
        now: Moment,
        processor: Duration,
        waits: Spans,
    }

    impl Loop {
        /// Runs turns with gaps between them, and returns the last pace.
        fn run(&mut self, millis: u64, [turn, gap, used]: [u64; 3], leaves_work: bool) -> NodePace {
            let [span, turn, gap, used] = [millis, turn, gap, used].map(Duration::from_millis);
            let (end, mut pace) = (self.now + span, NodePace::default());
            while self.now < end {
                let ended = self.now + turn;
                self.meter.count_turn(self.now, ended, if leaves_work { ended } else { ended + gap });
                (self.now, self.processor) = (ended + gap, self.processor + used);
                if self.meter.is_due(ended) {
                    pace = self.meter.read(ended, self.processor, &self.waits);
                }
            }
            pace
        }
    }

    #[test]
    fn a_pace_shows_the_last_second() {
        let mut it = Loop::default();
        let millis = |pace: NodePace| {
            [pace.busy, pace.processor, pace.wait].map(|it| (it.as_secs_f64() * 1e3).round())
        };
        assert_eq!(millis(it.run(2000, [2, 3, 2], false)), [400.0, 400.0, 1.0]);
        assert_eq!(millis(it.run(2000, [40, 10, 15], true)), [1000.0, 300.0, 50.0]);
        it.waits.record(Duration::from_millis(700), 10);
        assert_eq!(it.run(500, [40, 10, 15], true).wait, Duration::from_millis(700));
    }

    #[test]
    fn a_starved_loop_is_soon_no_longer_at_work() {
        let mut it = Loop::default();
        assert!(it.run(2000, [4, 1, 4], false).is_at_work);
        assert!(!it.run(750, [240, 10, 12], true).is_at_work);
    }
}
