//! When work may return to a server that has been failing.

use std::time::Duration;
use zonedb_model::Moment;

const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(64);

/// A wait that begins when a failure ends. It doubles with each relapse, and starts afresh once the server has worked
/// for as long as the longest wait.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    wait: Duration,
    until: Moment,
}

impl Backoff {
    /// Call it repeatedly for as long as the server is failing.
    pub fn note_failure(&mut self, now: Moment) {
        if !self.is_waiting(now) {
            let is_relapse = now - self.until < LONGEST_WAIT;
            self.wait = if is_relapse { (2 * self.wait).clamp(FIRST_WAIT, LONGEST_WAIT) } else { FIRST_WAIT };
        }
        self.until = now + self.wait;
    }

    /// Whether work should stay away.
    pub fn is_waiting(&self, now: Moment) -> bool {
        now < self.until
    }
}

#[test]
fn the_wait_doubles_with_each_relapse_and_starts_afresh_after_a_good_minute() {
    let (mut backoff, mut now, second) = (Backoff::default(), Moment(0), Duration::from_secs(1));
    let waits = [5, 5, 5, 5, 5, 5, 5, 5, 64].map(|well_for| {
        now = now + second * well_for;
        for _ in 0..10 {
            now = now + second / 10;
            backoff.note_failure(now);
        }
        let wait = (0..100).find(|wait| !backoff.is_waiting(now + second * *wait)).unwrap();
        now = now + second * wait;
        wait
    });
    assert_eq!(waits, [1, 2, 4, 8, 16, 32, 64, 64, 1]);
}
