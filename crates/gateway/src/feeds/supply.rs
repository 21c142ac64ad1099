//! One shard's mirror: through which feed filter, and from how far back.
//!
//! A mirror is made anew when its feed filter changes or more of the past is wanted. The old one goes on serving, from its
//! own feed, until the new one has caught up with it. So what one client asks for never holds up another.
//! Only the first may have a window: whoever needs a second is not just passing through.

use super::closing::Closer;
use super::distance::Distance;
use super::fetches::Fetch;
use super::reading::Reading;
use super::waiters::Waiters;
use crate::client_id::ClientId;
use crate::context::Context;
use crate::history_budget::{Cut, Cuts, Shortage};
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::feed::{FeedId, RENEW_EVERY, RETENTION_SLACK, Since};
use zonedb_format::map::World;
use zonedb_model::{Moment, NodeId, Position, ShardId, Stamp, rare};
use zonedb_views::Want;
use zonedb_views::mirror::{Litter, Mirror};

/// The most by which slow snapshots may hold a mirror's history beyond the retention.
const PIN_LIMIT: Duration = Duration::from_secs(300);
/// About what a mirror keeps for a change, besides its values.
const EVENT_BYTES: usize = 128;
const PIN_LASTS: Duration = Duration::from_secs(2);
/// A past that takes longer than this to apply is not waited for by those who need only the present.
const LONG_PAST: Duration = Duration::from_millis(100);
/// Asks for only the little of the past that nodes always add.
const RECENT: Since = Since::Position(Position(u64::MAX));
/// A stream that waits asks once in each of its turns. So if a past is asked for this often between two upkeeps, many wait.
const MANY_ASKS: u32 = 8;
/// A view may move by this part of a zone before it leaves its window.
const MARGINS_A_ZONE: i32 = 32;

/// A stream that is behind passes more of its player's walk in one frame, so the margin grows by as much for each such span.
const MARGIN_LASTS: Duration = Duration::from_secs(4);

/// At least one of its two readings is there.
pub struct Supply {
    /// It has a mirror.
    serving: Option<Reading>,
    coming: Option<Box<Reading>>,
    /// The coming feed snapshot has been found to be worth developing.
    is_accepted: bool,
    /// Once the coming mirror exists: how far it must get to take over.
    goal: Option<Position>,
    shard: ShardId,
    pub wanted: Moment,
    /// The time for which it has been wanted, less the time for which it has not, up to a limit.
    pub earned: Duration,
    /// All that streams have wanted since some time.
    used: (FeedFilter, Moment),
    past: Past,
    pin: Option<(Position, Moment)>,
    pub closer: Closer,
    pub waiters: Waiters,
    /// Pins before this position are ignored. Their streams will be reset, so the history after them is of no use.
    least_pin: Position,
    /// The size of the history that only the pin keeps.
    pub pinned_bytes: usize,
    /// When a stream last waited for more of the past.
    past_wanted: Option<Moment>,
    /// How often its past has been asked for since the last upkeep, and whether that has shown many to wait for it.
    asks: u32,
    is_for_many: bool,
    pub distance: Distance,
    /// Its fetch as the queue knows it, and the weight of the last that was let through.
    pub noted_fetch: Option<Fetch>,
    pub weight: usize,
}

/// How the search for more history stands. A replica that was rebuilt has less than the others, so each gets its turn.
#[derive(Default)]
struct Past {
    /// The node of each feed snapshot that has lacked it, since the last one that had what was asked for.
    lacking: Vec<NodeId>,
    ask_next: Option<NodeId>,
    /// No replica has more than the mirror does, but for its `cuts`.
    is_all: bool,
    cuts: Cuts,
    /// From any position before this, more than a lull is missing.
    changed_until: Position,
}

impl Supply {
    /// `present` is a stamp that other zones have lately reached.
    pub fn new(cx: &mut Context, Want { shard, since, feed_filter }: Want, present: Stamp) -> Self {
        let (wanted, used, past) = (cx.now, (feed_filter, cx.now), Past::default());
        let mut supply = Self {
            serving: None,
            coming: None,
            is_accepted: false,
            goal: None,
            shard,
            wanted,
            earned: Duration::ZERO,
            used,
            past,
            pin: None,
            closer: Closer::default(),
            waiters: Waiters::default(),
            least_pin: Position(0),
            pinned_bytes: 0,
            past_wanted: None,
            asks: 0,
            is_for_many: false,
            distance: Distance::of(cx, shard),
            noted_fetch: None,
            weight: 0,
        };
        let age = if let Some(Since::Stamp(stamp)) = since { present.0.saturating_sub(stamp.0) } else { 0 };
        let margins = (1 + age / MARGIN_LASTS.as_micros() as u64).min(MARGINS_A_ZONE as u64);
        let margin = cx.map().world.grid.zone_mm / MARGINS_A_ZONE * margins as i32;
        supply.ask(cx, feed_filter.with_margin(margin), since);
        supply
    }

    #[inline]
    pub fn mirror(&self) -> Option<&Mirror> {
        self.serving.as_ref()?.mirror.as_ref()
    }

    /// Whether this feed has brought its mirror to `head`, and nothing waits for it to go further.
    pub fn only_follows(&self, feed: FeedId, head: Position) -> bool {
        let is_there = |it: &Reading| it.id == feed && it.is_open() && it.head() == Some(head);
        self.coming.is_none() && self.waiters.is_empty() && self.serving.as_ref().is_some_and(is_there)
    }

    pub fn readings(&mut self) -> impl Iterator<Item = &mut Reading> {
        self.serving.iter_mut().chain(self.coming.as_deref_mut())
    }

    #[inline]
    pub fn fetch(&self) -> Option<Fetch> {
        Some(Fetch { is_for_many: self.is_for_many, ..self.coming.as_ref()?.fetch()? })
    }

    /// Whether it has no mirror, and has yet to ask for one.
    pub fn is_only_queued(&self) -> bool {
        self.serving.is_none() && self.fetch().is_some_and(|fetch| !fetch.is_under_way)
    }

    /// Whether it has no mirror, and none is on the way: it is queued, or pauses after a failed try.
    pub fn has_nothing(&self) -> bool {
        self.serving.is_none() && self.coming.as_ref().is_some_and(|it| it.head().is_none() && !it.is_open())
    }

    /// Asks the node for the feed snapshot whose turn has come.
    pub fn begin_fetch(&mut self, cx: &mut Context) {
        cx.metrics.feed_snapshots_begun += 1;
        self.coming.as_mut().expect("it has a fetch").open(cx);
    }

    pub fn history_bytes(&self) -> usize {
        let mirrors = self.serving.iter().chain(self.coming.as_deref()).filter_map(Reading::future_mirror);
        mirrors.map(|mirror| mirror.history.bytes()).sum()
    }

    pub fn is_stalled(&self, now: Moment, span: Duration) -> bool {
        let serving = self.serving.as_ref().filter(|serving| !serving.is_left_behind());
        serving.or(self.coming.as_deref()).is_some_and(|reading| reading.is_stalled(now, span))
    }

    /// Whether its mirror lacks a stamp for which a stream has waited too long.
    pub fn is_late(&self) -> bool {
        self.mirror().is_some_and(|mirror| self.closer.is_late(mirror.head_stamp()))
    }

    pub fn is_lagging(&self, now: Moment) -> bool {
        self.serving.as_ref().is_some_and(|serving| serving.lag.is_long(now))
    }

    /// Adds the connections that have got what they waited for.
    pub fn wake(&mut self, woken: &mut Vec<ClientId>) {
        if let Some(head) = self.mirror().map(Mirror::head_stamp) {
            self.waiters.wake(head, self.coming.is_none(), woken);
        }
    }

    /// Keeps its feeds going. Call every few tens of milliseconds.
    pub fn tend(&mut self, cx: &mut Context) {
        (self.asks, self.is_for_many) = (0, self.is_for_many && self.coming.is_some());
        self.closer.upkeep(cx.now, self.mirror().map(Mirror::head));
        if self.is_late() {
            self.serving.iter_mut().for_each(|serving| serving.try_another_replica(cx));
        }
        self.readings().for_each(|reading| reading.tend(cx));
    }

    /// Whether some reader has lately used all of the shard, so that no other reader's filter adds anything.
    pub fn is_used_whole(&self) -> bool {
        self.used.0 == FeedFilter::ALL
    }

    pub fn keep(&mut self, now: Moment, feed_filter: FeedFilter) {
        (self.wanted, self.used.0) = (now, self.used.0 | feed_filter);
    }

    pub fn widen(&mut self, cx: &mut Context, feed_filter: FeedFilter, since: Option<Since>) {
        if !self.feed_filter().includes(feed_filter) {
            rare!("gateway: a sifted mirror is widened");
            let asked = self.coming.as_ref().and_then(|coming| coming.since);
            self.make_anew(cx, self.feed_filter() | feed_filter, asked.or(since).or(self.since_head()));
        }
        since.into_iter().for_each(|since| self.lengthen_queued_past(since));
    }

    /// Has a feed snapshot that waits for its turn bring this past too, which would otherwise take a second one. It also
    /// counts those who ask.
    fn lengthen_queued_past(&mut self, since: Since) {
        let is_queued = |it: &&mut Reading| it.fetch().is_some_and(|fetch| !fetch.is_under_way);
        let Some(coming) = self.coming.as_deref_mut().filter(is_queued) else { return };
        self.asks += 1;
        self.is_for_many |= self.asks >= MANY_ASKS;
        coming.since = match (coming.since, since) {
            (None, _) => Some(since),
            (Some(RECENT), _) => return,
            (Some(Since::Position(old)), Since::Position(new)) => Some(Since::Position(old.min(new))),
            (Some(Since::Stamp(old)), Since::Stamp(new)) => Some(Since::Stamp(old.min(new))),
            (Some(_), _) => return,
        };
    }

    /// Asks for more history than the mirror has. Returns false if there is none to be had.
    pub fn want_past(&mut self, cx: &mut Context, since: Since) -> bool {
        self.wanted = cx.now;
        // A feed filter makes any transaction look like a closing, so only a node can tell whether there has been a lull.
        let may_be_lull = matches!(since, Since::Position(position) if position >= self.past.changed_until);
        if self.coming.is_none() && (!self.past.is_all || may_be_lull || self.past.cuts.cover(since)) {
            rare!("gateway: a warm mirror fetches more of the past");
            self.ask(cx, self.feed_filter().opened(), Some(since));
        }
        self.lengthen_queued_past(since);
        self.past_wanted = self.coming.as_ref().map(|_| cx.now).or(self.past_wanted);
        self.coming.is_some()
    }

    /// Keeps the history after `position` for a little longer than the retention says.
    pub fn pin(&mut self, now: Moment, position: Position) {
        // Each pin is renewed often. One that is about to lapse gives way, so that the next is in place in time.
        let is_first =
            self.pin.is_none_or(|(pinned, since)| position <= pinned || now - since > PIN_LASTS / 2);
        if is_first && position >= self.least_pin {
            self.pin = Some((position, now));
        }
    }

    /// Gives up the oldest pin for good, and those close behind it. The rest of the history waits for later pins to be renewed.
    pub fn give_up_pin(&mut self) {
        let (Some((pinned, since)), Some(mirror)) = (self.pin, self.mirror()) else { return };
        let oldest = pinned.max(mirror.history.oldest()).0;
        self.least_pin = Position(oldest + 1 + mirror.head().0.saturating_sub(oldest) / 16);
        self.pin = Some((self.least_pin, since));
    }

    /// Whether it holds transactions that the shard has lost. It is then of no further use.
    pub fn has_diverged(&self) -> bool {
        let later = self.coming.as_ref().and_then(|coming| coming.mirror.as_ref());
        self.serving.iter().chain(self.coming.as_deref()).any(Reading::has_diverged)
            || self.serving.as_ref().zip(later).is_some_and(|(old, later)| old.is_contradicted_by(later))
    }

    /// Call after either reading has had news.
    pub fn settle(&mut self, cx: &mut Context) {
        if self.has_diverged() {
            return;
        }
        let is_left_behind = match &self.coming {
            Some(coming) => coming.is_left_behind(),
            None => self.serving.as_ref().is_some_and(Reading::is_left_behind),
        };
        if is_left_behind {
            return self.make_anew(cx, self.feed_filter(), self.since_head());
        }
        if self.holds_up_present() {
            return self.ask(cx, self.feed_filter(), Some(RECENT));
        }
        match self.coming.as_ref().is_some_and(|coming| coming.future_mirror().is_some()) {
            true if !self.is_accepted => self.on_feed_snapshot(cx),
            has_come => self.is_accepted &= has_come,
        }
        if self.goal.is_none() && self.coming.as_ref().is_some_and(|coming| coming.mirror.is_some()) {
            self.goal = Some(self.mirror().map(Mirror::head).unwrap_or_default());
        }
        if let Some(coming) = self.coming.take_if(|coming| self.goal.is_some() && coming.head() >= self.goal)
        {
            if let Some(old) = self.serving.replace(*coming) {
                self.serving.iter_mut().for_each(|new| new.inherit_trouble(&old, cx.now));
                old.close(cx);
                old.discard(cx);
            }
            self.goal = None;
        }
    }

    /// Whether rows that no mirror has yet are waiting behind a long past. Whoever needs that will ask for it again.
    fn holds_up_present(&self) -> bool {
        self.coming.as_ref().is_some_and(|coming| {
            coming.work_of_past() > LONG_PAST
                && coming.since != Some(RECENT)
                && self.mirror().is_none_or(|mirror| !mirror.feed_filter.includes(coming.feed_filter))
        })
    }

    /// How many steps are left, if the coming feed snapshot is being developed.
    pub fn undeveloped(&self) -> Option<usize> {
        self.coming.as_ref()?.undeveloped()
    }

    /// Develops the coming feed snapshot for about `budget`. Returns the work done.
    pub fn develop(&mut self, cx: &mut Context, budget: Duration) -> Duration {
        let spent = self.coming.as_mut().map_or(Duration::ZERO, |coming| coming.develop(cx, budget));
        self.settle(cx);
        spent
    }

    pub fn close(self, cx: &mut Context) {
        for reading in self.serving.into_iter().chain(self.coming.map(|it| *it)) {
            reading.close(cx);
            reading.discard(cx);
        }
    }

    /// A feed snapshot that adds nothing is dropped without being developed.
    fn on_feed_snapshot(&mut self, cx: &mut Context) {
        let (coming, world) = (self.coming.as_deref().expect("it has just had its picture"), &cx.map().world);
        let new = coming.future_mirror().expect("it has just had its picture");
        let (oldest, lulls) = (new.history.oldest(), new.lulls.clone());
        let unchanged_since = lulls.first().map_or(oldest, |lull| lull.after);
        let is_short = coming.since.is_some_and(|since| match since {
            Since::Position(position) => position < unchanged_since,
            Since::Stamp(stamp) => stamp < new.history.stamp_at(oldest),
        });
        if is_short {
            rare!("gateway: a replica lacks the past");
            self.past.lacking.push(coming.node);
            if self.past.lacking.len() >= world.replicas.into() {
                let changed_until = self.past.changed_until.max(unchanged_since);
                self.past = Past { is_all: true, changed_until, ..Past::default() };
            }
            self.past.ask_next =
                Some(cx.cluster.replica_other_than(self.shard, coming.node, &self.past.lacking));
        } else {
            self.past.lacking.clear();
        }
        let adds_nothing = self.mirror().is_some_and(|old| {
            old.feed_filter == coming.feed_filter && (old.history.oldest()..=old.head()).contains(&oldest)
        });
        if !adds_nothing {
            self.is_accepted = true;
            return;
        }
        coming.close(cx);
        if let Some(Reading { mirror: Some(mirror), .. }) = &mut self.serving
            && !lulls.is_empty()
        {
            mirror.lulls = lulls;
        }
        if let Some(serving) = self.serving.as_mut().filter(|serving| serving.is_left_behind()) {
            serving.reopen_at(cx, coming.node);
        }
        self.coming.take().into_iter().for_each(|coming| coming.discard(cx));
    }

    /// Stops mirroring the tables that nobody has wanted for a while.
    pub fn narrow(&mut self, cx: &mut Context, linger: Duration) {
        if cx.now - self.used.1 < linger || self.coming.is_some() || cx.now - self.wanted > linger / 2 {
            return;
        }
        let (used, _) = std::mem::replace(&mut self.used, (FeedFilter::default(), cx.now));
        if self.feed_filter().opened().has_a_table_beyond(used.opened()) && self.pinned(cx.now).is_none() {
            rare!("gateway: a mirror is narrowed");
            self.make_anew(cx, used, self.since_head());
        }
    }

    pub fn trim(&mut self, now: Moment, world: &World, litter: &mut Litter) {
        let (pinned, kept) = (self.pinned(now), world.retention + RETENTION_SLACK);
        let assured = world.assured_retention() + RETENTION_SLACK;
        self.pinned_bytes = 0;
        while let Some(cut) = self.past.cuts.pop_expired(now, kept) {
            self.past.is_all |= self.coming.is_none();
            self.past.changed_until = self.past.changed_until.max(cut.last_change);
        }
        let Some(Reading { mirror: Some(mirror), intake, .. }) = &mut self.serving else { return };
        mirror.set_time(now);
        let history = &mirror.history;
        let due = if history.oldest() < intake.crowded_out { assured } else { kept };
        // Trimming a little at a time keeps each pause short, but there is no need to do it at every call.
        if history.mirrored_after(history.oldest()).is_none_or(|first| now - first < due + RENEW_EVERY) {
            return;
        }
        let older_than =
            |age: Duration| history.position_before(Moment(now.0.saturating_sub(age.as_micros() as u64)));
        let expired = older_than(kept).max(older_than(assured).min(intake.crowded_out));
        let [mut upto, too_old] = [expired, older_than(kept + PIN_LIMIT)].map(|it| history.start_of_lull(it));
        if too_old > history.oldest() {
            self.least_pin = self.least_pin.max(too_old);
        }
        if let Some(pinned) = pinned.map(|pinned| pinned.max(too_old)).filter(|pinned| *pinned < upto) {
            self.pinned_bytes =
                intake.bytes_between(pinned, upto) + history.count(pinned, upto) * EVENT_BYTES;
            rare!("gateway: a slow snapshot holds history");
            upto = pinned;
        }
        self.past.is_all |= self.coming.is_none();
        mirror.trim(upto, litter);
        self.past.changed_until = self.past.changed_until.max(mirror.history.last_trimmed_change);
        intake.forget(upto);
    }

    /// Gives up the history beyond the horizon, unless a snapshot or a stream that is far behind is using it.
    pub fn cut(&mut self, cx: &mut Context, Shortage { horizon, spared_for, .. }: Shortage) {
        let (now, pinned) = (cx.now, self.pinned(cx.now));
        let Some(Reading { mirror: Some(mirror), intake, .. }) = &mut self.serving else { return };
        let (history, oldest) = (&mirror.history, mirror.history.oldest());
        if self.coming.is_some()
            || self.past_wanted.is_some_and(|wanted| now - wanted < spared_for)
            || history.mirrored_after(oldest).is_none_or(|first| now - first < horizon + RENEW_EVERY)
        {
            return;
        }
        let mirrored = Moment(now.0 - horizon.as_micros() as u64);
        let upto = history.start_of_lull(history.position_before(mirrored));
        let upto = upto.min(pinned.unwrap_or(upto));
        if upto > oldest {
            rare!("gateway: history within the retention is given up");
            cx.metrics.history_cuts += 1;
            let after = (oldest, history.stamp_at(oldest));
            mirror.trim(upto, &mut cx.litter);
            intake.forget(upto);
            self.past.cuts.add(Cut { after, mirrored, last_change: mirror.history.last_trimmed_change });
            // The replicas that lacked some earlier past may have this.
            self.past.lacking.clear();
        }
    }

    fn pinned(&self, now: Moment) -> Option<Position> {
        self.pin.filter(|(_, since)| now - *since < PIN_LASTS).map(|(position, _)| position)
    }

    /// The feed filter that the mirror has, or is about to have.
    pub fn feed_filter(&self) -> FeedFilter {
        let coming = self.coming.as_ref().map(|coming| coming.feed_filter);
        coming.or(self.mirror().map(|mirror| mirror.feed_filter)).expect("a supply has a reading")
    }

    /// Nodes send a little more of the past than they are asked for, which is enough for live streams. Those may have
    /// left closings unpassed.
    fn since_head(&self) -> Option<Since> {
        self.mirror().map(|mirror| Since::Position(mirror.history.start_of_lull(mirror.head())))
    }

    fn make_anew(&mut self, cx: &mut Context, feed_filter: FeedFilter, since: Option<Since>) {
        self.past = Past::default();
        self.ask(cx, feed_filter.opened(), since);
    }

    fn ask(&mut self, cx: &mut Context, feed_filter: FeedFilter, since: Option<Since>) {
        let known = self.coming.as_deref().or(self.serving.as_ref()).map(|reading| reading.node);
        let node = self.past.ask_next.take().or(known).unwrap_or_else(|| cx.cluster.writer(self.shard));
        let track = self.serving.as_ref().map_or(0, |serving| 1 - serving.id.track);
        let id = FeedId { shard: self.shard, track, opening: 0 };
        if let Some(old) = self.coming.take() {
            if old.node != node {
                old.close(cx);
            }
            old.discard(cx);
        }
        self.is_accepted = false;
        let mut coming = Reading::new(id, node, feed_filter, since);
        coming.lacking.clone_from(&self.past.lacking);
        (self.coming, self.goal) = (Some(Box::new(coming)), None);
    }
}
