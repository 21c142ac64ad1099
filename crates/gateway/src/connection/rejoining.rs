//! Lets clients that resume in numbers catch up together, one group after another.
//!
//! Each would otherwise read all that its zones have logged since it left, and the longer it is queued the more that is.
//! So its first frame only proves its token, and ends where it begins. It then waits in the queue again, and the first
//! there takes its waiting neighbours along in one group. Sweeps pass over it meanwhile, so no backlog lengthens the
//! rounds of those who are up to date. See `journal/long-backlogs.md`.

use super::Connection;
use crate::context::Context;
use crate::feeds::Feeds;
use crate::rejoiners::Rejoiner;
use crate::scheduler::place_in_sweep;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::rare;

/// With a shorter wait in the queue, too few are resuming to share anything.
const QUEUE_WAIT_MIN: Duration = Duration::from_millis(50);
/// A shorter backlog costs less than a second frame. A longer one could expire while it waits, or is too long for a group.
const BACKLOG: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(15);

/// How far a resumed stream is on its way to a group.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Rejoining {
    #[default]
    No,
    /// Its next frame ends where it begins.
    Proving,
    /// It is among the thread's [`Rejoiners`](crate::rejoiners::Rejoiners), and makes no frame alone.
    Waiting(Rejoiner),
}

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
            self.pace.rejoining = Rejoining::Proving;
        }
    }
}

/// Asks for a turn in a group of neighbours.
pub fn wait(connection: &mut Connection, cx: &mut Context) {
    let Connection { stream, player, client, pace, state, .. } = connection;
    let place = place_in_sweep(stream.frontier().shards(), false, stream.centre());
    let rejoiner = Rejoiner(player.is_guest, place, *client);
    cx.rejoiners.insert(rejoiner);
    pace.rejoining = Rejoining::Waiting(rejoiner);
    state.want_turn();
}

/// Where it is among the thread's rejoiners, if it waits.
#[inline]
pub fn waiting(connection: &Connection) -> Option<Rejoiner> {
    if let Rejoining::Waiting(rejoiner) = connection.pace.rejoining { Some(rejoiner) } else { None }
}

/// Call it when its group's turn has come, or it closes.
pub fn stop_waiting(connection: &mut Connection, cx: &mut Context) {
    if let Rejoining::Waiting(rejoiner) = std::mem::take(&mut connection.pace.rejoining) {
        cx.rejoiners.remove(rejoiner);
    }
}
