//! Cuts a stream that its gateway cannot keep up with, so that every overload ends.
//!
//! A stream is *late* once it has lost five seconds while it waited for the gateway's thread or for its edge's link. One
//! that gains ground is never late, however far behind it is. A late stream is cut in whichever way leaves less work:
//!
//! - If it has missed more changes than its shards have rows, it is reset. Its token would only carry that work elsewhere.
//! - Otherwise, in a world without regions, its client is *shed*: it goes to another gateway with its token, and misses
//!   nothing. That takes a gateway which is not *full*. Among full ones, the resumes would only add to the work.
//!
//! In a world with regions the directory moves whole zones instead, since each shed client would need mirrors of its own.
//! A stream that stays has its calls refused, and is reset in the end.
//!
//! So an overload leaves at most about one snapshot of work for each client. See `journal/ending-overload.md`.

use super::{Connection, Farewell};
use crate::context::{Context, Services};
use crate::feeds::Feeds;
use crate::scheduler::Blocker;
use std::time::Duration;
use zonedb_model::planted::Bug;
use zonedb_model::{Moment, rare};
use zonedb_protocol::Reset;
use zonedb_views::stream::Backlog;

/// From a resume, a subscription, a stall or a full socket until it has caught up, a stream may lose this many times as much.
const CATCHING_UP_TIMES: u32 = 6;
/// A stream has caught up once it is behind by less than this part of what makes it late.
const CAUGHT_UP_ONE_IN: u32 = 5;
/// If a connection's checks are this far apart, its gateway may have been stopped and not busy. One with little processor
/// time has such gaps again and again, so a stream is excused only one until the gateway has served it.
const PAUSE: Duration = Duration::from_secs(3);

pub struct Lateness {
    checked_at: Moment,
    /// The least that the stream has been behind, plus the time for which it has waited for shards since.
    excused: Duration,
    /// How long its oldest unsent change had waited at the last check.
    waited: Duration,
    phase: Phase,
    /// It has been excused a pause, and has waited for the gateway ever since.
    was_paused: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Live,
    CatchingUp,
    /// Another gateway has sent it here, and it is not yet known how far behind it has come.
    Sent,
    /// It has been reset for being late, and has yet to get its snapshots.
    Reset,
}

impl Lateness {
    /// A client that has been handed over has no more time to lose than its neighbours, or each move would give it more.
    pub fn new(now: Moment, is_redirected: bool) -> Self {
        Self { phase: if is_redirected { Phase::Sent } else { Phase::CatchingUp }, ..Self::catching_up(now) }
    }

    /// Whether the stream has been reset for being late, and has yet to get its snapshots.
    pub fn is_reset(&self) -> bool {
        self.phase == Phase::Reset
    }

    /// For a stream that may be behind through no fault of this gateway's.
    fn catching_up(now: Moment) -> Self {
        Self {
            checked_at: now,
            excused: Duration::MAX,
            waited: Duration::ZERO,
            phase: Phase::CatchingUp,
            was_paused: false,
        }
    }
}

impl Connection {
    /// Its frames must stop, for its edge's link or else for its own socket. That may be over before the next check.
    pub fn on_blocked(&mut self, by: Blocker) {
        self.state.block(by);
        if by == Blocker::Socket && matches!(self.lateness.phase, Phase::Live | Phase::Sent) {
            self.lateness.phase = Phase::CatchingUp;
        }
    }

    /// Call it a few times a second, whether the connection has turns or not. On `Err` it is to be closed.
    pub fn cut_if_late(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        let is_late = self.is_late(cx, &services.feeds);
        if !is_late && !self.standing.promptness.is_overdue(cx.now, &cx.config) {
            return Ok(());
        }
        // A wait for an edge that may be dead is no sign of an overload. If that edge comes back, the wait still counts.
        if cx.edges.is_silent(self.edge) {
            return Ok(());
        }
        if !self.standing.is_heavy {
            cx.edges.note_full(cx.now);
        }
        if !is_late {
            return Ok(());
        }
        if self.has_costly_backlog(cx, &services.feeds) {
            rare!("gateway: a late stream is reset");
            cx.metrics.late_streams += 1;
            cx.cut_streams.push(self.id);
            self.stream.reset(Reset::Expired);
            (self.lateness.excused, self.lateness.phase) = (Duration::MAX, Phase::Reset);
            self.state.want_turn();
        } else if (!cx.has_regions() || Bug::MoveClientsOffSlowGateways.is_planted())
            && !self.standing.is_heavy
            && cx.edges.shed(cx.now, cx.config.id, self.edge, self.player.is_guest)
        {
            // A heavy identity gets only spare time. Its leaving would help nobody, and would keep others out.
            rare!("gateway: a late client is shed");
            cx.metrics.late_streams += 1;
            cx.cut_streams.push(self.id);
            return Err(Farewell::HandOver(Err(zonedb_edge::Dismissal::Overloaded)));
        }
        Ok(())
    }

    /// Whether catching up from its client's token would take more than one frame, and more work than a snapshot.
    pub(super) fn has_costly_backlog(&self, cx: &Context, feeds: &Feeds) -> bool {
        let changes_a_frame = cx.config.limits_of(self.player.is_guest).changes_a_frame;
        let is_costly = |Backlog { changes, rows, .. }| changes > rows.max(changes_a_frame);
        self.stream.backlog(feeds).map_or(self.lateness.is_reset(), is_costly)
    }

    fn is_late(&mut self, cx: &Context, feeds: &Feeds) -> bool {
        let since_check = cx.now - std::mem::replace(&mut self.lateness.checked_at, cx.now);
        let Some(backlog) = self.stream.backlog(feeds) else {
            self.lateness.excused = Duration::MAX;
            return false;
        };
        turns_out_to_be_resuming(self, cx, feeds);
        if self.state.blocker() == Some(Blocker::Socket) || self.is_stalled() {
            self.lateness = Lateness::catching_up(cx.now);
            return false;
        }
        if since_check > PAUSE && !std::mem::replace(&mut self.lateness.was_paused, true) {
            self.lateness.excused = Duration::MAX;
            return false;
        }
        let waited = self.stream.oldest_unsent(feeds).map_or(Duration::ZERO, |mirrored| cx.now - mirrored);
        // A past that has just been fetched is older than its wait here.
        let behind = waited.max(backlog.span);
        let waits_for_gateway =
            self.is_owed_time() || self.standing.promptness.is_overdue(cx.now, &cx.config);
        let Lateness { excused, waited: last_waited, phase, was_paused, .. } = &mut self.lateness;
        *was_paused &= waits_for_gateway;
        // A change counts only once every zone has reached its time, and has waited for those zones until then.
        let for_zones = waited.saturating_sub(std::mem::replace(last_waited, waited) + since_check);
        *excused = excused.saturating_add(for_zones);
        if !waits_for_gateway {
            *excused = excused.saturating_add(since_check);
        } else if *was_paused && *excused == Duration::MAX {
            // The pause is excused, but not the wait since the check that noticed it.
            *excused = behind.saturating_sub(since_check);
        }
        *excused = behind.min(*excused);
        if behind < cx.config.late_after / CAUGHT_UP_ONE_IN {
            *excused = Duration::ZERO;
            *phase = if self.stream.is_starting() { Phase::CatchingUp } else { Phase::Live };
        } else if *phase == Phase::Reset {
            *phase = Phase::Live;
        }
        let slack = cx.config.late_after * if *phase == Phase::CatchingUp { CATCHING_UP_TIMES } else { 1 };
        // What a client brings along is not lost here, even if it is so little that the stream counts as caught up.
        let stay = (cx.now - self.clock.since).saturating_sub(cx.config.late_after / CAUGHT_UP_ONE_IN);
        waits_for_gateway && waited.min(behind - *excused).min(stay) > slack
    }
}

/// Returns true once for a client that was sent here with a backlog which is costly, or long enough to make it late. Gateways
/// hand over hardly any such, so it is resuming and has only been shown the way. It then takes its turns among the arrivals.
#[inline]
pub fn turns_out_to_be_resuming(connection: &mut Connection, cx: &Context, feeds: &Feeds) -> bool {
    let Some(backlog) =
        (connection.lateness.phase == Phase::Sent).then(|| connection.stream.backlog(feeds)).flatten()
    else {
        return false;
    };
    let is_resuming = backlog.span >= cx.config.late_after || connection.has_costly_backlog(cx, feeds);
    connection.lateness.phase = if is_resuming { Phase::CatchingUp } else { Phase::Live };
    connection.standing.is_arriving = is_resuming;
    is_resuming
}
