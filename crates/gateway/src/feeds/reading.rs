//! One feed, read from one of its shard's replicas, and the mirror that it makes and keeps up.
//!
//! A feed is opened at the writer, which hears of commits first, and moves on to the next replica
//! whenever its node is silent, late, out of touch or unable to serve. The mirror stays through all of that.

use super::fetches::{Fetch, weight_of};
use super::intake::Intake;
use super::lag::Lag;
use crate::context::Context;
use std::hash::BuildHasher;
use std::time::Duration;
use zonedb_format::feed::{EXPIRES_AFTER, Ending, FeedId, FeedRequest, Part, Since, Start};
use zonedb_format::log::{Batch, Lull};
use zonedb_format::{FeedFilter, Message};
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Moment, NodeId, Position, ShardId, Stamp, rare};
use zonedb_views::mirror::{Arrival, FeedSnapshot, Mirror, Replay};

const RETRY_AFTER: Duration = Duration::from_millis(50);
/// The pause after a failure grows with the trouble, to this part of its length. So a change of writer is soon found.
const PAUSED_ONE_IN: u32 = 16;
const RETRY_AFTER_MAX: Duration = Duration::from_millis(400);
/// The pause after a refusal doubles with each tour of the replicas, this many times at most.
const DOUBLINGS_MAX: u32 = 5;
/// A shard counts as stalled for this long after its feed last failed, unless a batch comes.
const TROUBLE_LASTS: Duration = Duration::from_millis(1500);
/// A feed that has left a node for being late stays this long where it has gone, since each move loses what is on the way.
const STAY: Duration = Duration::from_secs(10);

pub struct Reading {
    /// `None` until its feed snapshot has come and been developed.
    pub mirror: Option<Mirror>,
    pub intake: Intake,
    pub lag: Lag,
    pub id: FeedId,
    pub node: NodeId,
    pub feed_filter: FeedFilter,
    /// How much of the past its feed snapshot is to have.
    pub since: Option<Since>,
    /// The nodes that are known to lack that past. It waits for a busy replica before it asks them again.
    pub lacking: Vec<NodeId>,
    /// From its first part to its last.
    feed_snapshot: Option<Box<FeedSnapshot>>,
    /// From then until it is a mirror.
    development: Option<Box<Replay>>,
    /// The last transaction that it has been sent. A replica checks that before it sends the next.
    tip: Option<(Position, Stamp)>,
    state: State,
    /// When the feed began to fail, and when it last did.
    trouble: Option<(Moment, Moment)>,
    /// How often its feed snapshot has been refused.
    refusals: u32,
    /// Until then it moves only if it fails.
    stays_until: Moment,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It needs a feed snapshot, and waits for its turn to ask for one.
    Queued,
    Open {
        heard: Moment,
    },
    Paused {
        until: Moment,
    },
    /// The log no longer has what comes after the mirror's head.
    LeftBehind,
    /// The shard has lost transactions that the mirror has.
    Diverged,
}

impl Reading {
    /// Makes a [`Fetch`] of a feed snapshot from `node`. The feed's `opening` is ignored.
    pub fn new(id: FeedId, node: NodeId, feed_filter: FeedFilter, since: Option<Since>) -> Self {
        let (mirror, feed_snapshot, development, state) = (None, None, None, State::Queued);
        Self {
            mirror,
            intake: Intake::default(),
            lag: Lag::default(),
            id,
            node,
            feed_filter,
            since,
            lacking: Vec::new(),
            feed_snapshot,
            development,
            tip: None,
            state,
            trouble: None,
            refusals: 0,
            stays_until: Moment(0),
        }
    }

    /// The feed snapshot that it waits for, unless it is pausing.
    pub fn fetch(&self) -> Option<Fetch> {
        let is_wanted = self.head().is_none() && (self.is_open() || self.state == State::Queued);
        is_wanted.then(|| Fetch {
            node: self.node,
            weight: weight_of(self.feed_filter),
            since: self.since,
            is_for_many: false,
            is_under_way: self.is_open(),
        })
    }

    pub fn close(&self, cx: &mut Context) {
        cx.effects.send(self.node, Message::FeedRequest(FeedRequest::Close(self.id)));
    }

    /// Leaves its history to be freed in slices.
    pub fn discard(self, cx: &mut Context) {
        let mirror = self.mirror.or(self.development.map(|it| it.mirror));
        mirror.into_iter().for_each(|mirror| mirror.history.discard(&mut cx.litter));
    }

    /// The last position that it has been sent.
    pub fn head(&self) -> Option<Position> {
        self.mirror.as_ref().map(Mirror::head).or(self.development.as_ref().map(|it| it.head))
    }

    /// Its mirror once its feed snapshot has come, even if that cannot be read yet.
    pub fn future_mirror(&self) -> Option<&Mirror> {
        self.mirror.as_ref().or(self.development.as_ref().map(|it| &it.mirror))
    }

    /// What it will take to apply the past that has come so far, while its feed snapshot is on the way.
    pub fn work_of_past(&self) -> Duration {
        self.feed_snapshot.as_ref().map_or(Duration::ZERO, |feed_snapshot| feed_snapshot.work_of_past)
    }

    /// How many steps are left, if its feed snapshot is being developed.
    pub fn undeveloped(&self) -> Option<usize> {
        self.development.as_ref().map(|it| it.remaining())
    }

    /// Develops its feed snapshot for about `budget`. Returns the work done.
    pub fn develop(&mut self, cx: &mut Context, budget: Duration) -> Duration {
        let mut spent = Duration::ZERO;
        while let Some(development) =
            self.development.as_mut().filter(|it| spent <= budget || it.remaining() == 0)
        {
            match development.step(cx.now) {
                Ok(Some(work)) => spent += work,
                Ok(None) => {
                    self.mirror = self.development.take().map(|it| it.mirror);
                    cx.metrics.feed_snapshots += 1;
                }
                Err(_) => {
                    self.development = None;
                    self.fail(cx, None);
                }
            }
        }
        spent
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    pub fn is_left_behind(&self) -> bool {
        self.state == State::LeftBehind
    }

    pub fn has_diverged(&self) -> bool {
        self.state == State::Diverged
    }

    /// Whether a later mirror of the shard has another transaction in the place of this one's last.
    pub fn is_contradicted_by(&self, later: &Mirror) -> bool {
        self.tip.is_some_and(|(position, stamp)| {
            (later.history.oldest().next()..=later.head()).contains(&position)
                && later.history.stamp_at(position) != stamp
        })
    }

    /// Whether no replica of the shard has known of a writer for `span`.
    pub fn is_stalled(&self, now: Moment, span: Duration) -> bool {
        self.trouble.is_some_and(|(first, last)| last - first >= span && now - last < TROUBLE_LASTS)
    }

    /// Takes the place of `old`. A replica that knows of no writer still serves feed snapshots, so one that brings no new
    /// transaction does not show that the shard runs again.
    pub fn inherit_trouble(&mut self, old: &Self, now: Moment) {
        if self.head() <= old.head() && old.is_stalled(now, Duration::ZERO) {
            self.trouble = old.trouble;
        }
    }

    /// Whether this is news of this feed, as it is now open.
    pub fn hear(&mut self, now: Moment, from: NodeId, id: FeedId) -> bool {
        let is_mine = self.id == id && self.node == from && self.is_open();
        if is_mine {
            self.state = State::Open { heard: now };
        }
        is_mine
    }

    /// Its node may be sending a large message, which opening the feed again would only start again.
    pub fn on_progress(&mut self, now: Moment, from: NodeId) {
        if self.hear(now, from, self.id) {
            self.stays_until = self.stays_until.max(now + RETRY_AFTER_MAX);
        }
    }

    /// Its mirror is late. That may be for the link to its node, although nothing fails.
    pub fn try_another_replica(&mut self, cx: &mut Context) {
        let next = cx.cluster.replica_after(self.shard(), self.node);
        let is_failing = !self.is_open() || self.is_stalled(cx.now, Duration::ZERO);
        if !is_failing && cx.now >= self.stays_until && next != self.node {
            rare!("gateway: a late feed goes to another replica");
            self.stays_until = cx.now + STAY;
            self.reopen_at(cx, next);
        }
    }

    pub fn on_batch(&mut self, cx: &mut Context, batch: &Batch) {
        self.on_batches(cx, batch, &[Arrival::of(batch, cx.now)]);
    }

    /// Takes some batches that have been joined. `came` has an entry for each.
    pub fn on_batches(&mut self, cx: &mut Context, batch: &Batch, came: &[Arrival]) {
        if self.head().is_none_or(|head| batch.first > head.next()) {
            rare!("gateway: a gap in a feed");
            return self.reopen(cx);
        }
        self.trouble = None;
        if self.head() < Some(batch.first) {
            self.lag.on_batch(came.last().map_or(cx.now, |came| came.at), batch.stamp);
            self.intake.add(batch.last(), batch.txns.len(), cx.config.long_history_bytes);
        }
        self.tip = self.tip.max(Some((batch.last(), batch.stamp)));
        let Some(mirror) = &mut self.mirror else {
            return self.development.as_mut().expect("it has a head").add(batch);
        };
        let head = mirror.head();
        let outcome = mirror.take_joined(batch, came);
        cx.metrics.mirrored_txns += mirror.head().0 - head.0;
        if outcome.is_err() {
            self.fail(cx, None);
        }
    }

    pub fn on_part(&mut self, cx: &mut Context, index: u32, part: Part) {
        let expected = self.feed_snapshot.as_ref().map_or(0, |feed_snapshot| feed_snapshot.parts);
        if self.head().is_some() {
            return;
        }
        // A part that comes again may be of a second snapshot, which must not be joined to the first.
        if index != expected {
            rare!("gateway: a gap in a picture");
            return self.reopen(cx);
        }
        let (shard, grid) = (self.id.shard, cx.map().world.grid);
        let blank = || {
            FeedSnapshot::new(shard, self.feed_filter, grid.area(shard))
                .listing_rows(shard == grid.shared_shard())
        };
        let mut feed_snapshot = self.feed_snapshot.take().unwrap_or_else(|| Box::new(blank()));
        let Some(outline) = feed_snapshot.add(part) else { return self.feed_snapshot = Some(feed_snapshot) };
        self.tip = Some((outline.position, outline.stamp));
        match feed_snapshot.finish(outline) {
            Ok(mut development) => {
                // A stream passes a lull in one frame, so it must not do that where more of the past could be had.
                let is_needed =
                    |lull: &Lull| matches!(self.since, Some(Since::Position(it)) if it < lull.last);
                if !development.mirror.lulls.last().is_some_and(is_needed) {
                    development.mirror.lulls.clear();
                }
                self.development = Some(development.into());
                self.develop(cx, cx.config.slice);
            }
            Err(_) => self.fail(cx, None),
        }
    }

    /// The node says how far it has sent.
    pub fn on_sent(&mut self, cx: &mut Context, sent: Position) {
        if self.head() < Some(sent) {
            rare!("gateway: the end of a feed was lost");
            self.reopen(cx);
        }
    }

    pub fn on_ended(&mut self, cx: &mut Context, why: Ending) {
        match why {
            Ending::NotHere(writer) => self.fail(cx, writer),
            Ending::Leaderless => self.fail(cx, None),
            Ending::Busy => self.try_elsewhere(cx),
            Ending::Diverged => self.state = State::Diverged,
            Ending::Trimmed => {
                rare!("gateway: a mirror is behind a replica's log");
                self.state = State::LeftBehind;
            }
        }
    }

    /// Opens a feed whose pause is over, gives up on a silent node, and goes back to the writer when it can.
    pub fn tend(&mut self, cx: &mut Context) {
        let (now, writer) = (cx.now, cx.cluster.writer(self.shard()));
        let limit = if Bug::FetchAllAtOnce.is_planted() { TROUBLE_LASTS } else { EXPIRES_AFTER };
        match self.state {
            State::Paused { until } if now >= until => self.reopen(cx),
            State::Queued if cx.cluster.is_silent(self.node) => self.fail(cx, None),
            // A node answers each renewal, also of a feed that it has lost. So while it answers pings, the feed's news is
            // only queued, and asking again would lengthen that queue. The time limit is a last resort.
            State::Open { heard } if cx.cluster.is_silent(self.node) || now - heard > limit => {
                self.fail(cx, None)
            }
            State::Open { .. }
                if self.node != writer
                    && self.mirror.is_some()
                    && now >= self.stays_until
                    && cx.cluster.reach(now, writer, &mut cx.effects) =>
            {
                self.reopen_at(cx, writer)
            }
            _ => {}
        }
    }

    /// What has come may have columns and variants that the gateway's game lacks, and would be shown wrongly. It is
    /// asked for again after a pause. The answers to pings bring the new game meanwhile.
    pub fn await_game(&mut self, cx: &mut Context) {
        rare!("gateway: a feed waits for a later game");
        self.note_trouble(cx.now);
        self.close(cx);
        self.pause_for_trouble(cx);
    }

    fn pause_for_trouble(&mut self, cx: &Context) {
        let lasted = self.trouble.map_or(Duration::ZERO, |(first, last)| last - first);
        self.pause(cx, (lasted / PAUSED_ONE_IN).clamp(RETRY_AFTER, RETRY_AFTER_MAX));
    }

    /// Pauses for between half of `longest` and all of it, so that feeds which failed together do not come back together.
    fn pause(&mut self, cx: &Context, longest: Duration) {
        let draw = FastMap::<(), ()>::default().hasher().hash_one((cx.config.id, self.id, cx.now.0));
        let jitter = longest / 2 * (draw % 1024) as u32 / 1024;
        self.state = State::Paused { until: cx.now + (longest - jitter) };
    }

    /// Returns whether the trouble had begun before.
    fn note_trouble(&mut self, now: Moment) -> bool {
        let ongoing = self.trouble.filter(|(_, last)| now - *last < TROUBLE_LASTS);
        self.trouble = Some((ongoing.map_or(now, |(first, _)| first), now));
        // The nodes may have restarted their clock.
        self.lag = Lag::default();
        ongoing.is_some()
    }

    /// Gives up on the feed's node, and tries another: at once the first time, and then after a pause.
    fn fail(&mut self, cx: &mut Context, writer: Option<NodeId>) {
        let (now, shard) = (cx.now, self.shard());
        let is_ongoing = self.note_trouble(now);
        writer.into_iter().for_each(|writer| cx.cluster.learn_writer(shard, writer));
        let writer = writer.filter(|writer| *writer != self.node && !cx.cluster.is_silent(*writer));
        let next = writer.unwrap_or_else(|| cx.cluster.replica_after(shard, self.node));
        if cx.cluster.writer(shard) == self.node {
            cx.cluster.learn_writer(shard, next);
        }
        if !is_ongoing {
            return self.reopen_at(cx, next);
        }
        self.close(cx);
        self.node = next;
        self.pause_for_trouble(cx);
    }

    /// Its feed snapshot was refused. That says nothing against the shard or its writer. Each other replica is asked at
    /// once, and after that ever more slowly.
    fn try_elsewhere(&mut self, cx: &mut Context) {
        rare!("gateway: a picture is asked for elsewhere");
        self.refusals += 1;
        self.node = cx.cluster.replica_other_than(self.shard(), self.node, &self.lacking);
        match self.refusals / u32::from(cx.map().world.replicas) {
            0 => self.reopen(cx),
            tours => self.pause(cx, RETRY_AFTER * (1 << (tours - 1).min(DOUBLINGS_MAX))),
        }
    }

    pub fn reopen_at(&mut self, cx: &mut Context, node: NodeId) {
        if self.node != node {
            self.close(cx);
        }
        self.node = node;
        self.reopen(cx);
    }

    fn reopen(&mut self, cx: &mut Context) {
        cx.metrics.feeds_reopened += 1;
        match self.head() {
            Some(_) => self.open(cx),
            None => (self.state, self.feed_snapshot) = (State::Queued, None),
        }
    }

    pub fn open(&mut self, cx: &mut Context) {
        cx.feed_openings += 1;
        (self.id.opening, self.state) = (cx.feed_openings, State::Open { heard: cx.now });
        let start = match (self.head(), self.tip) {
            (Some(head), Some((position, stamp))) if head == position => Start::AfterStamped(head, stamp),
            (head, _) => head.map_or(Start::FeedSnapshot(self.since), Start::After),
        };
        let open = FeedRequest::Open { feed: self.id, start, stories: false, feed_filter: self.feed_filter };
        cx.cluster.reach(cx.now, self.node, &mut cx.effects);
        cx.effects.send(self.node, Message::FeedRequest(open));
    }

    fn shard(&self) -> ShardId {
        self.id.shard
    }
}
