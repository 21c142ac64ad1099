//! Tells a storm of connections from sockets that merely stay open without finishing their handshakes.
//!
//! A storm is a queue of handshakes, or a backlog of resumes. Gateways work on the latter long after the former has gone.

use std::time::Duration;
use zonedb_model::Moment;

/// It takes this many unfinished handshakes for each thread, which is about 60 ms of the listener's work.
const HANDSHAKES_MIN: usize = 256;
/// Meanwhile, this many clients must have said hello within `LASTS`.
const HELLOS_MIN: u32 = 32;
const LASTS: Duration = Duration::from_millis(250);
/// About how long each resume of one thread's clients adds to the time until all of them have caught up.
const RESUME_COST: Duration = Duration::from_millis(1);
/// A shorter backlog is no storm, and a longer one is not remembered.
const BACKLOG: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(6);

#[derive(Default)]
pub struct StormDetector {
    hellos: u32,
    counting_since: Moment,
    until: Moment,
    backlog_ends: Moment,
}

impl StormDetector {
    /// A client has said hello while so many `handshakes` were unfinished.
    pub fn on_hello(&mut self, now: Moment, handshakes: usize) {
        if now - self.counting_since > LASTS || self.hellos == HELLOS_MIN {
            (self.hellos, self.counting_since) = (0, now);
        }
        self.hellos += u32::from(handshakes >= HANDSHAKES_MIN);
        if self.hellos == HELLOS_MIN {
            self.until = now + LASTS;
        }
    }

    /// A client has come with a token.
    pub fn on_resume(&mut self, now: Moment) {
        self.backlog_ends = (self.backlog_ends.max(now) + RESUME_COST).min(now + BACKLOG.end);
    }

    pub fn is_storm(&self, now: Moment) -> bool {
        now < self.until || now + BACKLOG.start < self.backlog_ends
    }
}

#[test]
fn a_storm_of_resumes_lasts_until_their_backlog_is_short() {
    let tenths_of_storm = |resumes: u64, apart_micros: u64| {
        let mut detector = StormDetector::default();
        (1..=resumes).for_each(|resume| detector.on_resume(Moment(resume * apart_micros)));
        (0..100).filter(|tenth| detector.is_storm(Moment(resumes * apart_micros + tenth * 100_000))).count()
    };
    assert_eq!([tenths_of_storm(1000, 0), tenths_of_storm(50_000, 1000)], [0, 0]);
    assert_eq!([tenths_of_storm(4000, 0), tenths_of_storm(50_000, 0)], [30, 50]);
}

#[test]
fn a_storm_takes_both_a_queue_and_many_arrivals() {
    let is_storm = |apart_micros: u64, handshakes| {
        let mut detector = StormDetector::default();
        (0..=1000).for_each(|hello| detector.on_hello(Moment(hello * apart_micros), handshakes));
        assert!(!detector.is_storm(Moment(1000 * apart_micros) + LASTS));
        detector.is_storm(Moment(1000 * apart_micros))
    };
    assert_eq!([is_storm(1000, 5000), is_storm(1000, 10), is_storm(20_000, 5000)], [true, false, false]);
}
