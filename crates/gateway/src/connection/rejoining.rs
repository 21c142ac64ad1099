//! Lets clients that resume in numbers catch up together.
//!
//! Each would otherwise read all that its zones have logged since it left, and the longer it is queued the more that is.
//! So its first frame only proves its token, and ends where it begins. It is then parked, and its group's next frame takes
//! it the rest of the way. See `journal/cheap-arrivals.md`.

use super::Connection;
use crate::context::Context;
use crate::feeds::Feeds;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::rare;

/// With a shorter wait in the queue, too few are resuming to make up for their wait for the sweep.
const QUEUE_WAIT_MIN: Duration = Duration::from_millis(50);
/// A shorter backlog costs less than a second frame. A longer one could expire while it waits, or is too long for a group.
const BACKLOG: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(15);

impl Connection {
    /// Call it before each attempt at a frame.
    #[inline]
    pub(super) fn plan_to_rejoin(&mut self, cx: &Context, feeds: &Feeds) {
        if self.stream.has_just_resumed()
            && cx.config.parks
            && !self.standing.is_heavy
            && cx.scheduler.queue_wait(cx.now) >= QUEUE_WAIT_MIN
            && self.stream.backlog(feeds).is_some_and(|backlog| BACKLOG.contains(&backlog.span))
        {
            rare!("gateway: a resumed stream leaves its catching up to a group");
            self.stream.end_next_frame_at_once();
            self.pace.is_rejoining = true;
        }
    }
}
