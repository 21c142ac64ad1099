//! The clock from which writers take logical timestamps.
//!
//! Those timestamps are all that orders two shards which exchange no message, and a member's access to its guild ends by
//! that order (R7). Wall clocks may disagree or jump, so the nodes keep a clock of their own. It runs at the rate of the
//! monotonic clock, every packet between nodes carries a reading, and a node that hears a later one takes it up.
//! Two nodes that have been in touch therefore agree to within the time that a packet takes.

use zonedb_model::{Moment, Stamp, Timestamp};

/// No clock gets this far, which is over 290,000 years. A later reading is damaged, and would leave no room to count on.
const IMPOSSIBLE: Stamp = Stamp(1 << 63);

#[derive(Default)]
pub struct StampClock {
    /// What it read at some moment. It is `None` until the node has heard a reading or has begun to write.
    base: Option<(Stamp, Moment)>,
    /// The latest reading of another node.
    heard: Stamp,
    /// Above every stamp in the logs that the node started with, whose shards may get writers later than others, and
    /// above those that gateways have told it.
    logged: Stamp,
}

impl StampClock {
    /// It reads 0 until it runs.
    pub fn read(&self, now: Moment) -> Stamp {
        let run = |(stamp, at): (Stamp, Moment)| Stamp(stamp.0.saturating_add((now - at).as_micros() as u64));
        self.base.map_or(self.heard, |base| run(base).max(self.heard))
    }

    pub fn hear(&mut self, reading: Stamp) {
        if reading > Stamp(0) && reading < IMPOSSIBLE {
            self.heard = self.heard.max(reading).max(self.logged);
        }
    }

    /// For a log that the node has recovered, or that a gateway has read. It does not start the clock, since it says
    /// nothing of the time since.
    pub fn recall(&mut self, logged: Stamp) {
        if logged < IMPOSSIBLE {
            self.logged = self.logged.max(Stamp(logged.0 + 1));
        }
        self.hear(self.heard);
    }

    /// Runs on from what it has heard. `now` must have been read after that came, or each packet could gain time.
    pub fn settle(&mut self, now: Moment) {
        self.base = Some((self.read(now), now)).filter(|(stamp, _)| *stamp > Stamp(0));
    }

    /// For a node that begins to write a shard whose last transaction has this stamp. Only a node that has heard no
    /// reading since it started goes by its wall clock.
    pub fn begin_writing(&mut self, now: Moment, wall: Timestamp, last: Stamp) {
        if self.read(now) == Stamp(0) {
            self.hear(Stamp(wall.0));
        }
        self.hear(last);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug replication-1700.
    #[test]
    fn a_reading_that_no_clock_can_have_reached_is_ignored() {
        let mut clock = StampClock::default();
        clock.hear(Stamp(7));
        clock.recall(Stamp(u64::MAX));
        clock.hear(Stamp(u64::MAX - 1));
        assert_eq!(clock.read(Moment(0)), Stamp(7));
    }
}
