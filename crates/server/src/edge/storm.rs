//! Tells a storm of connections from sockets that merely stay open without finishing their handshakes.

use std::time::Duration;
use zonedb_model::Moment;

/// It takes this many unfinished handshakes for each thread, which is about 60 ms of the listener's work.
const HANDSHAKES_MIN: usize = 256;
/// Meanwhile, this many clients must have said hello within `LASTS`.
const HELLOS_MIN: u32 = 32;
const LASTS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct StormDetector {
    hellos: u32,
    counting_since: Moment,
    until: Moment,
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

    pub fn is_storm(&self, now: Moment) -> bool {
        now < self.until
    }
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
