//! Decides when a zone is asked to close its time, and whether it is late in doing so.
//!
//! All the streams of a thread share one request at a time, for the latest stamp that any of them wants. A zone is
//! *late* while its mirror lacks a stamp that was wanted a second ago, whether its writer or its feed is at fault.

use std::time::Duration;
use zonedb_model::{Moment, Stamp};

/// A stream that has waited this long for a shard says so (ST1).
pub const STALLED_AFTER: Duration = Duration::from_millis(1000);

/// Each method takes `head`, the stamp that the zone's mirror has reached.
#[derive(Default)]
pub struct Closer {
    wanted: Stamp,
    /// The stamp of the last request, and when it was made.
    asked: Option<(Stamp, Moment)>,
    reply: Reply,
    /// It will be given its turn to ask.
    is_queued: bool,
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

impl Closer {
    /// Returns when to call `take_turn`, unless that is arranged already or there is nothing to ask for now.
    /// Requests are at least `gap` apart.
    pub fn want(&mut self, now: Moment, stamp: Stamp, head: Stamp, gap: Duration) -> Option<Moment> {
        self.wanted = self.wanted.max(stamp);
        self.timed = self.timed.filter(|(timed, _)| head < *timed).or(Some((stamp, now)));
        let due = match (self.asked, &self.reply) {
            (Some((asked, _)), Reply::Awaited) if head < asked => return None,
            // Asking again does not make a feed any faster.
            (Some((asked, at)), Reply::Done) if head < asked => at + STALLED_AFTER,
            (asked, _) => asked.map_or(now, |(_, at)| at + gap),
        };
        (due <= now + gap && !std::mem::replace(&mut self.is_queued, true)).then_some(due)
    }

    /// The stamp to ask for now, unless the zone has reached it by itself.
    pub fn take_turn(&mut self, now: Moment, head: Stamp) -> Option<Stamp> {
        (std::mem::take(&mut self.is_queued) && head < self.wanted).then(|| {
            (self.asked, self.reply) = (Some((self.wanted, now)), Reply::Awaited);
            self.wanted
        })
    }

    pub fn on_reply(&mut self, is_done: bool) {
        self.reply = if is_done { Reply::Done } else { Reply::Refused };
    }

    /// Call every few tens of milliseconds.
    pub fn upkeep(&mut self, now: Moment) {
        if let Some((stamp, _)) = self.timed.take_if(|(_, since)| now - *since >= STALLED_AFTER) {
            (self.overdue, self.timed) = (stamp, (stamp < self.wanted).then_some((self.wanted, now)));
        }
    }

    pub fn is_late(&self, head: Stamp) -> bool {
        head < self.overdue
    }
}
