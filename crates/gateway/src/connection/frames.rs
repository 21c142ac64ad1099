//! A connection's turn: its next frame if there can be one, and otherwise whatever would make one possible.

use super::rejoining::{self, Rejoining};
use super::{Connection, Farewell, SEARCHES_AT_ONCE, lateness};
use crate::context::{Context, Services};
use crate::feeds::{ASKER, Awaited, Feeds, STALLED_AFTER};
use crate::scheduler::{Blocker, State};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::request::Ask;
use zonedb_model::usage::Cost;
use zonedb_model::{Moment, Point, Position, RowId, ShardId, rare};
use zonedb_protocol::{Error, ErrorCode, HEARTBEAT_EVERY, Reset, ServerMessage};
use zonedb_views::Broken;
use zonedb_views::stream::Stream;
use zonedb_views::stream::{Closing, Outcome, Progress, Request, Wait, renew_seal};
use zonedb_views::work::{Step, Work};
use zonedb_views::{Mirrors, Want};

/// Turns come at least this often, so an empty frame goes out this much early.
const HEARTBEAT_MARGIN: Duration = Duration::from_millis(120);
pub const UPKEEP_EVERY: Duration = Duration::from_millis(400);
/// Answers that wait for a frame go on waiting while its edge is full, until this long after the last frame. If they went
/// alone, the edge would have as many writes as before, and postponing frames would never relieve it.
pub const POSTPONED_ANSWERS_WAIT: Duration = Duration::from_millis(200);
/// A stream passes the real transactions that mean nothing to its client after this long. With the wait for an empty frame, that
/// is within `RETENTION_SLACK`.
pub const PASSED_AFTER: Duration = Duration::from_millis(1000);
/// Each closing costs a zone a commit, so a stream of many quiet zones advances less often, but at least this often.
const CLOSING_REST_MAX: Duration = Duration::from_millis(250);
/// Each attempt at a frame that waits for a migration reads all that the stream has missed, so it rests in between.
const MIGRATION_REST: Duration = Duration::from_millis(200);
/// A result that holds up a connection's other queries is dropped after this long. Its query then misses changes of rows.
const DROPPED_AFTER: Duration = Duration::from_secs(3);
/// A client that has seen more of a healthy shard than this gateway can get in this time is sent elsewhere.
const BEHIND_AFTER: Duration = Duration::from_secs(10);
/// A turn asks for new mirrors up to this weight, and heavy identities together keep no more than it on the way.
/// That is six whole zones, which is enough for any teleport.
const OPENING_WEIGHT_MAX: usize = 6 * WHOLE_TABLES_WEIGHT;
/// The weight of a mirror of whole tables. One of a few rows weighs 1.
const WHOLE_TABLES_WEIGHT: usize = 16;
/// A mirror that has not come by then is waiting for its node, and no longer holds up others.
const OPENING_TAKES: Duration = Duration::from_millis(200);
/// While a snapshot waits for a mirror, its owners are searched for this often, and at most this many times until
/// it needs another zone.
const SCOUTING_EVERY: Duration = Duration::from_millis(100);
const SCOUTINGS_MAX: usize = 8;
/// A frame that has grown to this size is a long one. A shorter one counts against its edge's window.
pub const LONG_FRAME_BYTES: usize = 128 << 10;
/// A group gives up on a frame of about this many bytes of short updates, and only after all its work. So a stream that
/// has just had one is not parked.
const GROUP_OP_BYTES_MAX: usize = 28 << 10;
/// A turn makes no further frame after this much, since the socket may not take it.
const BYTES_A_TURN: u64 = 16 << 10;

/// What each turn notes for the next.
#[derive(Clone, Copy)]
pub struct Rhythm {
    /// When the client last got a frame, or was found to need no empty one.
    pub beat: Moment,
    /// Until then it asks for no closings.
    next_closing: Moment,
    /// The stream has moved on over real transactions that do not concern the client, and has not said so yet.
    pub is_ahead_of_client: bool,
    /// The client calls often and had a frame in the last round, so its answers can share the next one's packet.
    pub answers_wait: bool,
}

impl Rhythm {
    /// Returns whether it may ask for a closing now, and then begins its `rest`.
    #[inline]
    pub fn take_closing(&mut self, now: Moment, rest: Duration) -> bool {
        let may_ask = now >= self.next_closing;
        if may_ask {
            self.next_closing = now + rest;
        }
        may_ask
    }

    /// Whether a frame is due even if it is empty.
    #[inline]
    pub fn is_beat_due(&self, now: Moment) -> bool {
        now >= self.beat + const { HEARTBEAT_EVERY.saturating_sub(HEARTBEAT_MARGIN) }
    }
}

pub struct Pace {
    pub rhythm: Rhythm,
    pub next_upkeep: Moment,
    /// Where its view was at its last upkeep.
    pub centre_at_upkeep: Option<Point>,
    /// See [`MIGRATION_REST`].
    rests_until: Moment,
    /// When its identity's rates will have earned the snapshots that it has asked for.
    pub snapshots_paid_at: Moment,
    /// From a snapshot or an obstacle until the client has caught up with what happened meanwhile.
    pins_history: bool,
    /// The shard that a frame is waiting for, since when, and how far its mirror was then.
    pub waiting: Option<(ShardId, Moment, Option<Position>)>,
    /// That shard, if the wait is for a row transfer that set out for it, or for its migration. The shard's progress then ends nothing.
    awaited_rows_in: Option<ShardId>,
    /// The zones that it last wanted to close their time.
    pub unclosed: SmallVec<[ShardId; 4]>,
    /// The mirrors that it has asked for meanwhile. Those that come first must outlast the wait for the rest.
    asked: BTreeMap<ShardId, FeedFilter>,
    /// When it may next search for an owner in that wait, and how often it has.
    scouting: Option<(Moment, usize)>,
    /// Since when some of its results have held up the others.
    obstructed_since: Option<Moment>,
    /// Its last frame was cut short.
    is_catching_up: bool,
    /// Its last frame had more than [`GROUP_OP_BYTES_MAX`] of changes.
    has_many_changes: bool,
    pub rejoining: Rejoining,
    /// What the client was last told that it is waiting for.
    stalled: Vec<ShardId>,
}

impl Pace {
    pub fn new(now: Moment) -> Self {
        Self {
            rhythm: Rhythm { beat: now, next_closing: now, is_ahead_of_client: false, answers_wait: false },
            next_upkeep: now + UPKEEP_EVERY,
            centre_at_upkeep: None,
            rests_until: now,
            snapshots_paid_at: now,
            pins_history: false,
            waiting: None,
            awaited_rows_in: None,
            unclosed: SmallVec::new(),
            asked: BTreeMap::new(),
            scouting: None,
            obstructed_since: None,
            is_catching_up: false,
            has_many_changes: false,
            rejoining: Rejoining::No,
            stalled: Vec::new(),
        }
    }

    /// Whether the stream is neither waiting for anything nor catching up, and its frames are short.
    pub fn is_plain(&self, now: Moment) -> bool {
        !(self.is_catching_up || self.has_many_changes || matches!(self.rejoining, Rejoining::Waiting(_)))
            && self.waiting.is_none()
            && self.obstructed_since.is_none()
            && self.asked.is_empty()
            && self.rests_until <= now
    }

    /// Takes the age of the oldest transaction that the stream has just passed, or has yet to.
    pub fn note_age(&mut self, age: Duration, feeds: &Feeds) {
        self.pins_history &= age > feeds.world().assured_retention() / 2;
    }

    fn note_asked(&mut self, shard: ShardId, feed_filter: FeedFilter) {
        let asked = self.asked.entry(shard).or_default();
        *asked = *asked | feed_filter;
    }

    /// Whether its stream could be worse off elsewhere. Another gateway may lack a stopped shard that this one has
    /// mirrored, or history that only this one has kept.
    pub(super) fn depends_on_these_mirrors(&self, stream: &Stream, feeds: &Feeds, now: Moment) -> bool {
        let is_old = |oldest| now - oldest > feeds.world().assured_retention() / 2;
        stream.frontier().shards().any(|shard| feeds.is_stalled(now, shard, STALLED_AFTER))
            || self.pins_history && stream.oldest_unsent(feeds).is_some_and(is_old)
    }

    /// Gives the mirrors that its next frame may read all that has come for them.
    fn catch_up_mirrors(&self, stream: &Stream, cx: &mut Context, feeds: &mut Feeds) {
        if stream.is_starting() || !self.is_plain(cx.now) {
            return feeds.catch_up_all(cx);
        }
        let grid = feeds.world().grid;
        let known = stream.frontier().shards().chain(self.unclosed.iter().copied());
        known.chain(stream.zones_ahead(&grid)).for_each(|shard| feeds.catch_up(cx, shard));
    }
}

impl Connection {
    pub fn is_stalled(&self) -> bool {
        !self.pace.stalled.is_empty()
    }

    /// A client that is catching up goes at the pace of its link, not of the sweep. One that missed its turn has it now.
    pub fn on_drained(&mut self) {
        self.state.unblock();
        if self.stream.draft_bytes().is_some() {
            self.state.want_turn();
        }
    }

    /// The sweep has come to this connection. On `Err` it is to be closed.
    pub fn on_sweep(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        calls_often: bool,
    ) -> Result<(), Farewell> {
        if !self.is_welcomed() {
            self.standing.promptness.note_served(cx.now, &cx.config);
            return self.welcome_if_due(cx, services);
        }
        let frames = cx.metrics.frames;
        self.take_short_turn(cx, services)?;
        self.pace.rhythm.answers_wait =
            calls_often && (cx.metrics.frames > frames || self.standing.is_postponed);
        Ok(())
    }

    /// Does what should not wait for a late turn. On `Err` the connection is to be closed.
    pub fn between_turns(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        if !self.is_welcomed() {
            return Ok(());
        }
        self.tell_answers(cx);
        self.keep_house(cx, services)
    }

    /// Gives the connection the turn that it missed while its edge's window was full. On `Err` it is to be closed.
    pub fn on_room_at_edge(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        self.standing.is_postponed = false;
        self.take_short_turn(cx, services)
    }

    /// Makes a live frame, unless the connection belongs in a queue. A frame that takes longer is finished from there.
    fn take_short_turn(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        self.keep_house(cx, services)?;
        if (self.standing.is_heavy || self.stream.is_starting()) && !self.stream.is_current(&services.feeds) {
            self.state.want_turn();
        }
        if self.state == State::Queued
            && self.stream.draft_bytes() < Some(LONG_FRAME_BYTES)
            && cx.scheduler.is_starved_in_queue(cx.now, &self.standing, &cx.config)
        {
            self.state = State::Live;
        }
        if !self.state.wants_turn() {
            self.serve(
                cx,
                services,
                cx.scheduler.budget(cx.now, &self.standing.promptness, &cx.config),
                false,
            )?;
        }
        if !self.standing.is_postponed || cx.now - self.pace.rhythm.beat > POSTPONED_ANSWERS_WAIT {
            self.tell_answers(cx);
        }
        self.note_whether_served(cx, &services.feeds);
        Ok(())
    }

    /// The connection has come to the front of its queue. On `Err` it is to be closed.
    pub fn on_queued_turn(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        if !self.state.take_turn() || !self.is_welcomed() {
            return Ok(());
        }
        self.keep_house(cx, services)?;
        if services.feeds.work.spent() > cx.config.slice {
            self.state.want_turn();
            return Ok(());
        }
        self.serve(cx, services, cx.config.slice, !self.standing.is_heavy)?;
        self.note_whether_served(cx, &services.feeds);
        Ok(())
    }

    /// Whether it waits for the gateway's thread or for its edge's link.
    pub(super) fn is_owed_time(&self) -> bool {
        self.state.wants_turn() || self.standing.is_postponed || self.state.blocker() == Some(Blocker::Link)
    }

    /// A client is not late while it waits for its own socket, a shard or only a snapshot: refusing its calls would not help.
    fn note_whether_served(&mut self, cx: &Context, feeds: &Feeds) {
        let lacks_only_snapshots = || self.stream.is_starting() && self.stream.oldest_unsent(feeds).is_none();
        if !self.is_owed_time() || lacks_only_snapshots() {
            self.standing.promptness.note_served(cx.now, &cx.config);
        }
    }

    pub(super) fn keep_house(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        self.release_unfit(cx, services)?;
        if cx.now >= self.pace.next_upkeep {
            self.cut_if_late(cx, services)?;
            self.upkeep(cx, services)?;
        }
        self.leave_if_overdue(cx, services)
    }

    /// `may_pass` says whether the turn may go ahead of those that wait for its edge.
    fn serve(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        slice: Duration,
        may_pass: bool,
    ) -> Result<(), Farewell> {
        if self.state.is_blocked() || rejoining::waiting(self).is_some() {
            self.state.want_turn();
            return Ok(());
        }
        let may_be_long =
            self.stream.starting.has_snapshots_ready() || self.stream.draft_bytes() >= Some(LONG_FRAME_BYTES);
        if cx.edges.postpones(self.edge, (self.client, &mut self.standing), may_be_long, may_pass) {
            return Ok(());
        }
        self.pace.catch_up_mirrors(&self.stream, cx, &mut services.feeds);
        // Only a turn finds out that a wait is over, and the mirror that ends it may have nothing new.
        let is_owed = self.pace.rhythm.is_beat_due(cx.now) && self.pace.rhythm.is_ahead_of_client
            || self.pace.waiting.is_some();
        if !is_owed && self.stream.is_current(&services.feeds) {
            self.pace.unclosed.clear();
        } else if !is_owed && self.pace.is_plain(cx.now) && Closing::holds_back(&self.stream, &services.feeds)
        {
            ask_for_closing(self, cx, &mut services.feeds);
        } else {
            // The frames that follow one that was cut short find its rows in the cache, and share its packet.
            let full_at = cx.metrics.frame_bytes + BYTES_A_TURN;
            while self.advance(cx, services, slice)? {
                if services.feeds.work.spent() >= slice / 2 || cx.metrics.frame_bytes >= full_at {
                    break;
                }
                self.state.take_turn();
            }
        }
        if self.pace.rhythm.is_beat_due(cx.now) {
            self.pace.rhythm.beat = cx.now;
        }
        self.hand_over_after_frame(cx, services)
    }

    pub(super) fn hand_over_after_frame(
        &self,
        cx: &Context,
        services: &mut Services,
    ) -> Result<(), Farewell> {
        if self.pace.rhythm.beat == cx.now { self.hand_over(cx, services) } else { Ok(()) }
    }

    /// Returns whether it has made a frame that was cut short, which the next can follow at once.
    fn advance(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        slice: Duration,
    ) -> Result<bool, Farewell> {
        self.stream.starting.is_unpaid = cx.now < self.pace.snapshots_paid_at;
        if self.stream.is_starting() && !self.stream.starting.is_unpaid {
            self.stream.starting.has_games_until = cx.cluster.has_games_until;
            self.search(cx, services);
        }
        if self.bounce(cx, &services.router, false)? || cx.now < self.pace.rests_until {
            return Ok(false);
        }
        if lateness::turns_out_to_be_resuming(self, cx, &services.feeds) {
            self.state.want_turn();
            return Ok(false);
        }
        self.plan_to_rejoin(cx, &services.feeds);
        let oldest = self.stream.oldest_unsent(&services.feeds);
        let passes_only_closings =
            oldest.is_none() && !self.pace.rhythm.is_ahead_of_client && !self.stream.is_starting();
        let even_if_empty = self.pace.rhythm.is_beat_due(cx.now) && !passes_only_closings;
        let request = self.request(cx, &services.feeds, slice, even_if_empty);
        let (waits, progress) = match self.stream.advance(&request, &mut services.workbench) {
            Outcome::Frame(mut progress) => {
                if self.pace.rejoining == Rejoining::Proving {
                    // It goes behind those who have yet to prove their tokens, which may be its neighbours.
                    self.standing.promptness.note_served(cx.now, &cx.config);
                    rejoining::wait(self, cx);
                    progress.is_cut_short = false;
                } else if !(progress.is_cut_short
                    || self.stream.is_starting()
                    || self.stream.frontier().is_empty())
                {
                    self.standing.is_arriving = false;
                }
                (std::mem::take(&mut progress.waits), Some(progress))
            }
            Outcome::Wait(waits) => (waits, None),
            Outcome::Broken(broken) => return Err(give_up(cx, broken)),
            Outcome::Unfinished => {
                self.state.want_turn();
                // Until the frame has all that it needs, an earlier wait may not be over.
                if !self.stream.has_all_it_needs() {
                    return Ok(false);
                }
                (Vec::new(), None)
            }
        };
        let (held_by, is_cut_short) =
            progress.as_ref().map_or((None, false), |it| (it.held_by, it.is_cut_short));
        if let Some(progress) = progress {
            self.pace.is_catching_up = is_cut_short;
            self.deliver(cx, services, progress, oldest);
        }
        if waits.is_empty() {
            self.pace.asked.clear();
            self.pace.scouting = None;
            self.pace.awaited_rows_in = None;
        }
        ask_for_closing(self, cx, &mut services.feeds);
        let mut waiting_for = None;
        for wait in waits {
            if matches!(wait, Wait::Mirrors(_) | Wait::Past(..)) && self.bounce(cx, &services.router, true)? {
                break;
            }
            if matches!(wait, Wait::Migration { live: Some(_), .. }) {
                (self.pace.rests_until, self.pace.pins_history) = (cx.now + MIGRATION_REST, true);
            }
            waiting_for = self.mend(cx, services, wait).or(waiting_for);
        }
        let waiting_for = waiting_for.or(held_by);
        let head = |shard| services.feeds.mirror(shard).map(|mirror| mirror.head());
        let waiting = self.pace.waiting.filter(|(shard, _, _)| Some(*shard) == waiting_for);
        self.pace.waiting = waiting.or_else(|| waiting_for.map(|shard| (shard, cx.now, head(shard))));
        Ok(is_cut_short && waiting_for.is_none() && !self.stream.is_starting())
    }

    pub(super) fn request<'a>(
        &self,
        cx: &'a Context,
        feeds: &'a Feeds,
        budget: Duration,
        even_if_empty: bool,
    ) -> Request<'a> {
        Request {
            mirrors: feeds,
            limits: cx.config.limits_of(self.player.is_guest).of_views(),
            sealer: cx.sealer(&cx.token_keys, self.player.key),
            budget,
            longest_budget: budget.max(cx.config.slice),
            even_if_empty,
            may_drop_results: self.stream.takes_partial_resets,
        }
    }

    /// Keeps the history of the queries that others hold up, and frees them if that lasts.
    fn clear_obstacles(&mut self, cx: &Context, feeds: &Feeds) {
        let is_late = |zone| zone != feeds.grid().shared_shard() && feeds.is_late(zone);
        let has_late_zone = self.stream.frontier().shards().any(is_late);
        if has_late_zone && self.is_stalled() && self.stream.ended() > 0 {
            self.stream.make_way_for_endings(self.stream.takes_partial_resets);
        }
        let is_obstructed = self.stream.is_obstructed() && !has_late_zone;
        self.pace.pins_history |= is_obstructed;
        self.pace.obstructed_since = is_obstructed.then(|| self.pace.obstructed_since.unwrap_or(cx.now));
        if self.pace.obstructed_since.is_some_and(|it| cx.now - it >= DROPPED_AFTER)
            && self.is_stalled()
            && self.stream.takes_partial_resets
        {
            self.stream.drop_obstacles();
        }
    }

    /// Asks where the next few of the rows are that the stream is about to follow.
    fn search(&mut self, cx: &mut Context, services: &mut Services) {
        let rows = self.stream.starting.take_searches(SEARCHES_AT_ONCE - self.searches_under_way);
        self.searches_under_way += rows.len();
        services.feeds.work.add(Step::Search, rows.len());
        services.feeds.work.add(Step::Change, self.stream.anchor_count());
        rows.into_iter().for_each(|row| services.router.start(cx, self.client, row, Ask::Locate(row)));
    }

    pub(super) fn deliver(
        &mut self,
        cx: &mut Context,
        services: &mut Services,
        progress: Progress,
        oldest: Option<Moment>,
    ) {
        let Progress { frame, is_cut_short, held_by, anchors_travelled, too_large, .. } = progress;
        let age = oldest.map_or(Duration::ZERO, |oldest| cx.now - oldest);
        self.pace.note_age(age, &services.feeds);
        self.pace.obstructed_since = None;
        let is_ahead = &mut self.pace.rhythm.is_ahead_of_client;
        *is_ahead = frame.is_none() && (*is_ahead || oldest.is_some());
        if is_cut_short {
            self.state.want_turn();
        }
        if anchors_travelled {
            self.stream.anchors().for_each(|(row, shard)| services.router.learn(cx.now, row, shard));
        }
        for id in too_large {
            let why = "the query's result is too large, or one transaction changes too much of its connection's: ask for less";
            self.fail(cx, id, Error::new(ErrorCode::Limit, why));
        }
        if held_by.is_some() {
            rare!("gateway: a frame is held back by a lagging shard");
            cx.metrics.holds += 1;
        } else if self.pace.waiting.is_some() {
            self.pace.waiting = self.pace.waiting.filter(|_| self.stream.starting.has_snapshots_ready());
        }
        let Some(mut frame) = frame else { return };
        self.handles.abbreviate(&mut frame, &mut cx.section_buffers);
        self.pace.rhythm.beat = cx.now;
        self.steering.note_frame(&frame);
        let has_snapshot = frame.sections.iter().any(|section| section.fresh);
        self.pace.pins_history |= has_snapshot;
        if has_snapshot || anchors_travelled {
            self.note_whether_astray(cx);
        }
        let op_bytes = frame.sections.iter().map(|section| section.ops.0.len()).sum();
        self.pace.has_many_changes = op_bytes > GROUP_OP_BYTES_MAX && !has_snapshot;
        count_frame(cx, &services.feeds.work, op_bytes, frame.seal.len() + 4 * frame.frontier.len(), age);
        cx.metrics.resets += u64::from(frame.reset.is_some());
        self.tell_answers(cx);
        cx.effects.tell(self.id, ServerMessage::Frame(frame));
    }

    /// The connection pays for the requests, so that a query of very many zones is served less often.
    fn want_closing(&mut self, cx: &mut Context, feeds: &mut Feeds, closing: &Closing) {
        let time = Step::Message.times(feeds.want_closing(cx.now, closing));
        cx.scheduler.charge(cx.now, &mut self.standing, Cost { time, bytes: 0 });
        self.pace.unclosed.extend_from_slice(&closing.zones);
    }

    /// A snapshot goes on as soon as it can. Live frames keep the pace of the sweep.
    fn wake_when(&self, feeds: &mut Feeds, shard: ShardId, awaited: Awaited) {
        if self.stream.is_starting() {
            feeds.wake_when(shard, awaited, self.client);
        }
    }

    /// Sets about getting what the stream waits for, and returns the shard to wait for.
    fn mend(&mut self, cx: &mut Context, services: &mut Services, wait: Wait) -> Option<ShardId> {
        let feeds = &mut services.feeds;
        match wait {
            Wait::Mirrors(wants) => {
                let asked = self.pace.asked.len();
                self.ask_for_mirrors(cx, services, &wants);
                if self.pace.asked.len() > asked && self.pace.scouting.is_some() {
                    self.pace.scouting = Some((cx.now, 0));
                }
                let lacking = wants.iter().find(|want| !services.feeds.has(want))?.shard;
                self.wake_when(&mut services.feeds, lacking, Awaited::Mirror);
                self.scout(cx, services);
                return Some(lacking);
            }
            Wait::Progress(shard) => {
                feeds.keep(cx.now, shard, FeedFilter::default());
                return Some(shard);
            }
            Wait::Closing(closing) => {
                self.want_closing(cx, feeds, &closing);
                self.wake_when(feeds, closing.zones[0], Awaited::Stamp(closing.stamp));
                // Only the draft that follows it can tell whether an earlier wait is over.
                return self.pace.waiting.map(|(shard, ..)| shard);
            }
            Wait::RowTransfer(via) | Wait::Migration { shard: via, .. } => {
                self.pace.awaited_rows_in = Some(via);
                return Some(via);
            }
            Wait::Past(shard, since) if feeds.want_past(cx, shard, since) => return Some(shard),
            Wait::Past(..) => {
                rare!("gateway: a stream is reset");
                self.stream.reset(Reset::Expired);
            }
            Wait::Unreadable(id) => self.stream.replace_result(id),
            Wait::FalseToken => self.stream.disown_token(),
            Wait::Search(row) => self.stream.search_again(row),
            Wait::Rows(rows) => {
                let limits = cx.config.limits_of(self.player.is_guest);
                cx.config.rates.with(self.player.key, limits, |rates| {
                    self.stream.starting.want_rows(&rows, || rates.anchors.take(cx.now));
                });
                self.search(cx, services);
                return None;
            }
            Wait::TooManyRows(id) => {
                self.stream.remove(id);
                let why = "a column names more rows than this query, or this connection, may follow";
                self.fail(cx, id, Error::new(ErrorCode::Limit, why));
            }
        }
        self.state.want_turn();
        None
    }

    /// Asks for the zones that a snapshot's owners go on to. A mirror shows only the next, so they would be fetched one
    /// after another. The searches only teach the router, and no frame rests on their answers.
    fn scout(&mut self, cx: &mut Context, services: &mut Services) {
        let (due, count) = *self.pace.scouting.get_or_insert((cx.now + SCOUTING_EVERY, 0));
        let is_due = cx.now >= due && count < SCOUTINGS_MAX;
        // The last search may have been answered since.
        if !is_due && (count == 0 || cx.now >= due) {
            return;
        }
        let owners = Vec::from_iter(self.stream.starting.due_owners().take(SCOUTINGS_MAX));
        let Some(&(next, _)) = owners.iter().cycle().nth(count) else { return };
        let wants = Vec::from_iter(owners.iter().filter_map(|&(owner, feed_filter)| {
            Some(Want { shard: services.router.last_known_shard(owner)?, since: None, feed_filter })
        }));
        self.ask_for_mirrors(cx, services, &wants);
        if is_due {
            self.pace.scouting = Some((cx.now + SCOUTING_EVERY, count + 1));
            services.router.start(cx, ASKER, next, Ask::Locate(next));
        }
    }

    /// Keeps the mirrors that a stream lacks coming, and asks for a bounded number of new ones. Taking in a zone's
    /// snapshot costs milliseconds, and cannot wait for spare time once the node has sent it.
    fn ask_for_mirrors(&mut self, cx: &mut Context, services: &mut Services, wants: &[Want]) {
        let Services { feeds, heavy_openings, .. } = services;
        let weight = |want: &Want| {
            if want.feed_filter.has_a_table_beyond(FeedFilter::default()) { WHOLE_TABLES_WEIGHT } else { 1 }
        };
        heavy_openings.retain(|(asked, want)| cx.now - *asked < OPENING_TAKES && !feeds.has(want));
        let mut opening = if self.standing.is_heavy {
            heavy_openings.iter().map(|(_, want)| weight(want)).sum()
        } else {
            0
        };
        let mut opened = 0;
        // Near home all will soon be wanted. Far away it is for one frame, after a teleport.
        let walks = self.stream.walks();
        for &want in wants {
            let want = Want {
                feed_filter: if walks && cx.is_near(want.shard) { FeedFilter::ALL } else { want.feed_filter },
                ..want
            };
            feeds.work.add(Step::Lookup, 1);
            if !feeds.has_asked_for(&want) {
                if opening >= OPENING_WEIGHT_MAX || opened == SEARCHES_AT_ONCE {
                    rare!("gateway: a mirror is not asked for until others have come");
                    continue;
                }
                (opening, opened) = (opening + weight(&want), opened + 1);
                heavy_openings.extend(self.standing.is_heavy.then_some((cx.now, want)));
                feeds.work.add(Step::Search, weight(&want));
            } else if feeds.is_queued(want.shard) {
                // So no stream fills the queue, and others get their turns.
                opening += weight(&want);
            }
            feeds.want(cx, want);
            self.pace.note_asked(want.shard, want.feed_filter);
        }
    }

    /// Keeps the mirrors and the history that its stream reads, or soon will.
    fn keep_mirrors(&self, cx: &mut Context, feeds: &mut Feeds) {
        let now = cx.now;
        let grid = feeds.world().grid;
        feeds.work.add(
            Step::Lookup,
            self.stream.anchor_count() + self.stream.frontier().len() + self.pace.asked.len(),
        );
        // Working out what a stream reads touches all its queries, and most of those have left the cache.
        if self.pace.pins_history
            || !self.stream.frontier().shards().all(|shard| feeds.keep_if_used_whole(now, shard))
        {
            for (shard, position, feed_filter) in self.stream.reads(&grid) {
                feeds.keep(now, shard, feed_filter);
                if self.pace.pins_history {
                    feeds.pin(now, shard, position);
                }
            }
        }
        for (shard, position, feed_filter) in self.stream.draft_reads() {
            feeds.keep(now, shard, feed_filter);
            feeds.pin(now, shard, position);
        }
        self.pace.asked.iter().for_each(|(shard, feed_filter)| feeds.keep(now, *shard, *feed_filter));
        // A client that has read nothing for a whole retention will be reset, and needs those mirrors no more.
        if self.pace.is_catching_up && now - self.pace.rhythm.beat < feeds.world().retention {
            let round = (now.0 / UPKEEP_EVERY.as_micros() as u64) as usize;
            let revisited = self.stream.mirrors_to_revisit(feeds, round);
            revisited.into_iter().for_each(|(shard, feed_filter)| feeds.keep(now, shard, feed_filter));
        }
        if !self.steering.is_leaving(now) {
            self.stream.zones_ahead(&grid).for_each(|shard| feeds.want_ahead(cx, shard));
        }
    }

    fn upkeep(&mut self, cx: &mut Context, services: &mut Services) -> Result<(), Farewell> {
        self.note_whether_astray(cx);
        self.attest_if_due(cx);
        super::rechecks::send_if_due(self, cx, services);
        let (now, feeds) = (cx.now, &mut services.feeds);
        (self.pace.next_upkeep, self.pace.centre_at_upkeep) = (now + UPKEEP_EVERY, self.stream.centre());
        self.clock.check(now, cx.time())?;
        self.keep_mirrors(cx, feeds);
        self.stream.settle_mirrored_sources(feeds);
        renew_seal(&mut self.stream, &cx.token_keys);
        if self.is_stalled() {
            self.stream.put_reset_first();
        }
        self.stream.pass_over_sources(|shard| {
            feeds.is_stalled(now, shard, STALLED_AFTER) || feeds.is_overdue(shard)
        });
        if self.state.is_blocked() {
            return Ok(());
        }

        self.resealing.check(cx, &mut self.stream);
        self.clear_obstacles(cx, feeds);
        let stuck_at = |row| Some((row, services.router.stuck_at(now, row, STALLED_AFTER)?));
        self.stream.starting.stuck = self.stream.starting.open_searches().filter_map(stuck_at).collect();
        let searched = self.stream.starting.stuck.values().copied();
        let needed = self.stream.frontier().shards().chain(self.stream.starting.awaited_zones());
        let troubled =
            needed.filter(|it| feeds.is_stalled(now, *it, STALLED_AFTER) || feeds.is_lagging(now, *it));
        let late = self.pace.unclosed.iter().copied().filter(|zone| feeds.is_overdue(*zone));
        let mut stalled: Vec<_> = troubled.chain(searched).chain(late).collect();
        self.stream.starting.release_snapshots(|_| true);
        if let Some((via, since, _)) = self.pace.waiting.filter(|it| Some(it.0) == self.pace.awaited_rows_in)
        {
            stalled.extend((now - since > STALLED_AFTER).then_some(via));
        } else if let Some((shard, since, head)) = self.pace.waiting {
            let mirrored = feeds.mirror(shard).map(|mirror| mirror.head());
            let is_healthy = mirrored.is_some() && !feeds.is_stalled(now, shard, Duration::ZERO);
            if let Some(mirrored) = mirrored.filter(|_| is_healthy && now - self.clock.since > STALLED_AFTER)
                && self.stream.begin_doubt(shard, mirrored)
            {
                feeds.work.add(Step::Search, 1);
                services.router.start(cx, self.client, RowId::default(), Ask::Head(shard));
            }
            let is_behind = self.stream.has_seen_beyond(shard, mirrored.unwrap_or_default());
            if now - since > BEHIND_AFTER && is_healthy && is_behind {
                let why = format!("this gateway is behind the client in shard {shard}");
                return Err(Farewell::HandOver(Err(Error::new(ErrorCode::Unavailable, why).into())));
            }
            // A mirror that moves on ends the wait only once it has all that the client has seen.
            if mirrored != head && !is_behind {
                self.pace.waiting = None;
            } else if now - since > STALLED_AFTER {
                stalled.push(shard);
            }
        }
        if !stalled.is_empty() {
            // Those would hold it up next.
            let further = self.pace.asked.keys().chain(&self.pace.unclosed);
            stalled.extend(further.filter(|shard| feeds.is_stalled(now, **shard, STALLED_AFTER)));
        }
        stalled.sort_unstable();
        stalled.dedup();
        self.stream.starting.is_stalled = !stalled.is_empty();
        if stalled != self.pace.stalled {
            cx.metrics.stalled_connections += u64::from(!stalled.is_empty());
            cx.metrics.stalled_connections -= u64::from(self.is_stalled());
            self.pace.stalled.clone_from(&stalled);
            cx.effects.tell(self.id, ServerMessage::Stalled(stalled.clone()));
        }
        if !stalled.is_empty() {
            self.leave_stopped_zones(cx, services, &stalled);
        }
        Ok(())
    }

    fn leave_stopped_zones(&mut self, cx: &mut Context, services: &mut Services, stopped: &[ShardId]) {
        let request = self.request(cx, &services.feeds, cx.config.slice, false);
        if let Some(frame) = self.stream.leave_stopped_zones(stopped, &request, &mut services.workbench) {
            self.deliver(cx, services, Progress { frame: Some(frame), ..Progress::default() }, None);
        }
    }
}

/// Asks for the closing that a connection's stream needs, unless it is resting from the last.
fn ask_for_closing(connection: &mut Connection, cx: &mut Context, feeds: &mut Feeds) {
    connection.pace.unclosed.clear();
    if let Some(closing) = connection.stream.closing(feeds, passed_before(cx.now)) {
        cx.second_turns.offer(&closing, std::iter::once(connection.client));
        if connection.pace.rhythm.take_closing(cx.now, rest_after(cx, &closing)) {
            connection.want_closing(cx, feeds, &closing);
        } else {
            connection.pace.unclosed = closing.zones;
        }
    }
}

/// A real transaction that was mirrored before this must be passed by now. See [`PASSED_AFTER`].
pub fn passed_before(now: Moment) -> Moment {
    Moment(now.0.saturating_sub(PASSED_AFTER.as_micros() as u64))
}

/// How long a stream asks for no further closings after this one.
#[inline]
pub fn rest_after(cx: &Context, closing: &Closing) -> Duration {
    cx.scheduler.tick.rest_after_closing(closing.zones.len(), &cx.config).min(CLOSING_REST_MAX)
}

/// Counts a frame whose oldest transaction has this `age`.
#[inline]
pub fn count_frame(cx: &mut Context, work: &Work, op_bytes: usize, head_bytes: usize, age: Duration) {
    cx.metrics.frames += 1;
    cx.scheduler.frames_with_changes += u32::from(op_bytes > 0);
    cx.metrics.frame_bytes += op_bytes as u64;
    work.add(Step::Frame, 1);
    work.add_bytes(op_bytes + head_bytes);
    cx.metrics.frame_wait += age;
}

/// Ends the connection of a stream that has broken an invariant. Its client resumes from its token, which has no cache.
#[cold]
pub(super) fn give_up(cx: &mut Context, broken: Broken) -> Farewell {
    assert!(!cx.config.panics_for_broken_streams, "{broken}");
    (cx.metrics.broken_streams, cx.metrics.last_broken) = (cx.metrics.broken_streams + 1, Some(broken));
    let why = format!("the gateway has found a fault of its own in this stream: {broken}");
    Farewell::HandOver(Err(Error::new(ErrorCode::Unavailable, why).into()))
}
