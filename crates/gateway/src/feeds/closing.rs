//! Decides when a zone is asked to close its time, and whether it is late in doing so.
//!
//! All the streams of a thread share one request at a time, for the latest stamp that any of them wants. A zone is
//! *late* while its mirror lacks a stamp that was wanted a second ago, whether its writer or its feed is at fault. Only a
//! stamp that the zone is asked for counts, since a quiet zone never reaches any other.
//!
//! A *brisk* zone commits so often that it soon passes any stamp by itself. It is asked only if it has failed to.

use crate::tick::ClosingPace;
use std::time::Duration;
use zonedb_model::{Moment, Position, Stamp};

/// A stream that has waited this long for a shard says so (ST1).
pub const STALLED_AFTER: Duration = Duration::from_millis(1000);
/// A zone is brisk if it makes this many transactions on average within the patience. Waiting for a slower one saves
/// more requests, but delays views. See journal/sparse-worlds.md.
const BRISK_TRANSACTIONS: f32 = 2.0;
/// A zone's rate of transactions is an average over about this long.
const RATE_MEMORY: Duration = Duration::from_millis(400);

/// Each method takes `head`, the stamp that the zone's mirror has reached.
#[derive(Default)]
pub struct Closer {
    wanted: Stamp,
    /// The stamp of the last request, and when it was made.
    asked: Option<(Stamp, Moment)>,
    reply: Reply,
    /// If it will be given its turn to ask: the stamp that was wanted when that was arranged.
    queued_for: Option<Stamp>,
    /// The last upkeep, and the mirror's position then plus the requests since.
    expected: Option<(Moment, Position)>,
    /// Its transactions a second, besides the closings asked for here.
    rate: f32,
    /// A stamp that the mirror lacks, and since when that has been wanted.
    timed: Option<(Stamp, Moment)>,
    overdue: Stamp,
}

/// What has become of the last request.
#[derive(Default)]
enum Reply {
    #[default]
    Awaited,
    Done,
    Refused,
}

/// What to do in a zone's turn.
pub enum Turn {
    Ask(Stamp),
    /// The zone has passed the stamp for which the turn was arranged, and gets until then for the later ones.
    Wait(Moment),
}

impl Closer {
    /// Returns when to call `take_turn`, unless that is arranged already or there is nothing to ask for now.
    pub fn want(&mut self, now: Moment, stamp: Stamp, head: Stamp, pace: ClosingPace) -> Option<Moment> {
        let gap = pace.gap;
        self.wanted = self.wanted.max(stamp);
        // While a request is under way no other is made, and that one may be all that the stream needs.
        let asked = self.asked.map(|(asked, _)| asked).filter(|asked| head < *asked);
        let owed = asked.map_or(stamp, |asked| asked.min(stamp));
        self.timed = self.timed.filter(|(timed, _)| head < *timed).or(Some((owed, now)));
        let due = match (self.asked, &self.reply) {
            (Some((asked, _)), Reply::Awaited) if head < asked => return None,
            // Asking again does not make a feed any faster.
            (Some((asked, at)), Reply::Done) if head < asked => at + STALLED_AFTER,
            (asked, _) => asked.map_or(now, |(_, at)| at + gap),
        };
        (due <= now + gap && self.queued_for.is_none()).then(|| {
            self.queued_for = Some(self.wanted);
            if self.is_brisk(pace) { due.max(now + pace.patience) } else { due }
        })
    }

    /// `None` if the zone has reached all that is wanted by itself.
    pub fn take_turn(&mut self, now: Moment, head: Stamp, pace: ClosingPace) -> Option<Turn> {
        let queued_for = self.queued_for.take().filter(|_| head < self.wanted)?;
        if self.is_brisk(pace) && head >= queued_for {
            self.queued_for = Some(self.wanted);
            return Some(Turn::Wait(now + pace.patience));
        }
        (self.asked, self.reply) = (Some((self.wanted, now)), Reply::Awaited);
        self.expected = self.expected.map(|(at, position)| (at, position.next()));
        Some(Turn::Ask(self.wanted))
    }

    fn is_brisk(&self, pace: ClosingPace) -> bool {
        self.rate * pace.patience.as_secs_f32() >= BRISK_TRANSACTIONS
    }

    pub fn on_reply(&mut self, is_done: bool) {
        self.reply = if is_done { Reply::Done } else { Reply::Refused };
    }

    /// Call every few tens of milliseconds, with the position of the mirror if there is one.
    pub fn upkeep(&mut self, now: Moment, position: Option<Position>) {
        if let (Some((then, expected)), Some(position)) = (self.expected, position) {
            // A closing that is still under way is made up for at the next upkeep.
            let count = position.0.wrapping_sub(expected.0).cast_signed() as f32;
            let kept = (1.0 - (now - then).div_duration_f32(RATE_MEMORY)).max(0.0);
            self.rate = self.rate * kept + count / (now - then).max(RATE_MEMORY).as_secs_f32();
        }
        self.expected = position.map(|position| (now, position));
        if let Some((stamp, _)) = self.timed.take_if(|(_, since)| now - *since >= STALLED_AFTER) {
            let next = self.asked.filter(|(asked, _)| stamp < *asked).map(|(asked, _)| (asked, now));
            (self.overdue, self.timed) = (stamp, next);
        }
    }

    pub fn is_late(&self, head: Stamp) -> bool {
        head < self.overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: ClosingPace =
        ClosingPace { gap: Duration::from_millis(24), patience: Duration::from_millis(14) };

    fn at_rate(transactions_a_second: u64) -> Closer {
        let mut closer = Closer::default();
        for upkeep in 0..40 {
            closer
                .upkeep(Moment(upkeep * 50_000), Some(Position(9000 + upkeep * transactions_a_second / 20)));
        }
        closer
    }

    #[test]
    fn a_quiet_zone_is_asked_at_once() {
        let mut closer = at_rate(100);
        assert_eq!(closer.want(Moment(0), Stamp(10), Stamp(5), PACE), Some(Moment(0)));
        assert!(matches!(closer.take_turn(Moment(0), Stamp(5), PACE), Some(Turn::Ask(Stamp(10)))));
    }

    #[test]
    fn a_brisk_zone_is_asked_only_once_it_has_failed_to_pass_a_stamp_by_itself() {
        let mut closer = at_rate(200);
        assert_eq!(closer.want(Moment(0), Stamp(10), Stamp(5), PACE), Some(Moment(14_000)));
        assert_eq!(closer.want(Moment(9_000), Stamp(20), Stamp(12), PACE), None);
        let turn = closer.take_turn(Moment(14_000), Stamp(12), PACE);
        assert!(matches!(turn, Some(Turn::Wait(Moment(28_000)))));
        assert!(matches!(closer.take_turn(Moment(28_000), Stamp(12), PACE), Some(Turn::Ask(Stamp(20)))));
    }
}
