//! The clock from which writers take logical timestamps.
//!
//! Those timestamps are all that orders two shards which exchange no message, and a member's access to its guild ends by
//! that order (R7). Wall clocks may disagree or jump, so the nodes keep a clock of their own. It runs at the rate of the
//! monotonic clock, every packet between nodes carries a reading, and a node that hears a later one takes it up.
//! Two nodes that have been in touch therefore agree to within the time that a packet takes.
//!
//! The clock is kept only in memory, and just its timeline is stored. `node/roll_call.rs` says how a node gets it, and who starts it.

use std::time::Duration;
use zonedb_format::replication::Reading;
use zonedb_model::{Moment, Stamp, TimelineId};

/// No clock gets this far, which is over 290,000 years. A later reading is damaged, and would leave no room to count on.
const IMPOSSIBLE: Stamp = Stamp(1 << 63);
/// A reading that is further ahead than this shows a pause, and not drift.
const JUMP_MICROS: u64 = 1000;
/// After a jump the clock lags by the delay of that one packet. Within this time it hears quick ones too.
const CATCHING_UP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct StampClock {
    /// The latest timeline that this node has heard of. It runs the clock of no other.
    latest: TimelineId,
    is_running: bool,
    /// What it read at some moment.
    base: Option<(Stamp, Moment)>,
    /// It reads no less than this, which is the latest of other nodes' readings and above every stamp in this node's logs.
    floor: Stamp,
    /// It may lag until then, since it has jumped.
    catches_up_until: Moment,
}

impl StampClock {
    /// It is `None` unless the clock runs.
    pub fn timeline(&self) -> Option<TimelineId> {
        self.is_running.then_some(self.latest)
    }

    pub fn latest(&self) -> TimelineId {
        self.latest
    }

    /// Stops and forgets its readings, if that timeline is later than any that it has heard of. Returns whether it is.
    pub fn give_way_to(&mut self, timeline: TimelineId) -> bool {
        let is_later = self.latest < timeline && timeline.0 < IMPOSSIBLE.0;
        if is_later {
            self.latest = timeline;
            self.stop();
        }
        is_later
    }

    /// Forgets all but the latest timeline, so the stamps in the node's logs must be recalled.
    pub fn stop(&mut self) {
        *self = Self { latest: self.latest, ..Self::default() };
    }

    /// The least that it can read once it runs.
    pub fn floor(&self) -> Stamp {
        self.floor
    }

    /// It is `None` until the clock runs.
    pub fn read(&self, now: Moment) -> Option<Reading> {
        Some(Reading { timeline: self.timeline()?, stamp: self.run_to(now).max(self.floor) })
    }

    /// What it would read without what it has heard since it last settled.
    fn run_to(&self, now: Moment) -> Stamp {
        self.base.map_or(Stamp(0), |(stamp, at)| Stamp(stamp.0.saturating_add((now - at).as_micros() as u64)))
    }

    fn is_jumping(&self, now: Moment) -> bool {
        self.floor.0.saturating_sub(self.run_to(now).0) > JUMP_MICROS
    }

    /// Whether it has lately jumped, as after a pause. It may then still be behind by a slow packet's delay.
    pub fn is_catching_up(&self, now: Moment) -> bool {
        now < self.catches_up_until || self.is_jumping(now)
    }

    /// What a header says of it.
    pub fn signal(&self, now: Moment) -> Option<Reading> {
        let stopped = Reading { timeline: self.latest, stamp: Stamp(0) };
        self.read(now).or((self.latest != TimelineId::NONE).then_some(stopped))
    }

    /// Runs from a reading of the latest timeline, unless it is ahead of that already.
    pub fn hear(&mut self, reading: Reading) {
        if reading.timeline == self.latest && reading.stamp < IMPOSSIBLE {
            (self.is_running, self.floor) = (true, self.floor.max(reading.stamp));
        }
    }

    /// Goes on from the clock of an earlier node in this process, which has had the same monotonic clock.
    pub fn inherit(&mut self, earlier: &Self) {
        *self = Self { floor: self.floor.max(earlier.floor), ..*earlier };
    }

    /// Keeps the clock above a stamp in a log. That does not start it, since a log says nothing of the time since.
    pub fn recall(&mut self, logged: Stamp) {
        if logged < IMPOSSIBLE {
            self.floor = self.floor.max(Stamp(logged.0 + 1));
        }
    }

    /// Runs on from what it has heard. `now` must have been read after that came, or each packet could gain time.
    pub fn settle(&mut self, now: Moment) {
        if self.is_jumping(now) {
            self.catches_up_until = now + CATCHING_UP;
        }
        self.base = self.read(now).map(|reading| (reading.stamp, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(timeline: u64, stamp: u64) -> Reading {
        Reading { timeline: TimelineId(timeline), stamp: Stamp(stamp) }
    }

    /// Bug replication-1700.
    #[test]
    fn a_reading_that_no_clock_can_have_reached_is_ignored() {
        let mut clock = StampClock::default();
        clock.give_way_to(TimelineId(1));
        clock.hear(reading(1, 7));
        clock.give_way_to(TimelineId(u64::MAX));
        clock.recall(Stamp(u64::MAX));
        clock.hear(reading(1, u64::MAX - 1));
        assert_eq!(clock.read(Moment(0)), Some(reading(1, 7)));
    }

    #[test]
    fn a_clock_stops_for_a_later_timeline_and_takes_nothing_from_an_earlier_one() {
        let mut clock = StampClock::default();
        clock.give_way_to(TimelineId(1));
        clock.hear(reading(1, 9));
        assert!(clock.give_way_to(TimelineId(2)) && !clock.give_way_to(TimelineId(1)));
        clock.hear(reading(1, 9));
        assert_eq!((clock.read(Moment(0)), clock.signal(Moment(0))), (None, Some(reading(2, 0))));
        clock.hear(reading(2, 5));
        assert_eq!(clock.read(Moment(0)), Some(reading(2, 5)));
    }
}
