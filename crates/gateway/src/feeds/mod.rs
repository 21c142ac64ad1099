//! The mirrors that streams want.
//!
//! A mirror is made when some stream wants it, and dropped a while after the last has left. `supply` decides what
//! one shard's mirror holds, `reading` keeps it up, and `closing` makes it reach the times that streams wait for.
//! `fetches` and `history_budget` bound what all the mirrors together cost the nodes and the process, and `warming`
//! spends what is left on the zones that the thread stands by for.

mod arrivals;
#[cfg(test)]
mod budget_tests;
mod closing;
mod distance;
mod fetches;
mod intake;
mod lag;
mod reading;
mod supply;
#[cfg(test)]
mod tests;
mod waiters;
mod warming;

pub use closing::STALLED_AFTER;
pub use distance::Distance;
pub use waiters::Awaited;

use crate::client_id::ClientId;
use crate::context::Context;
use crate::router::{Finished, Router};
use crate::tick::ClosingPace;
use closing::Turn;
use fetches::{Budgets, Fetches, Strain};
use reading::Reading;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use supply::Supply;
use warming::Warming;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, RENEW_EVERY, Since};
use zonedb_format::map::World;
use zonedb_format::request::{Answer, Ask};
use zonedb_format::{FeedFilter, Message};
use zonedb_model::planted::Bug;
use zonedb_model::{Grid, Moment, NodeId, Position, RowId, ShardId, Stamp, rare};
use zonedb_views::mirror::Mirror;
use zonedb_views::stream::Closing;
use zonedb_views::work::{Step, Work, time_to_apply};
use zonedb_views::{Mirrors, Want};

/// A mirror outlives its last reader by this much, since readers come back.
const LINGER: Duration = Duration::from_secs(15);
/// One far from the gateway's region was most likely for a teleport, whose player has been handed on.
const LINGER_FAR: Duration = Duration::from_secs(1);
/// While a thread has more mirrors than this, each lingers only for about as long as it has been read. So a client that
/// watches one part of the world after another keeps a small multiple of the zones that it may watch at once.
const MANY_MIRRORS: usize = 64;
/// With that many, and memory to spare, each upkeep measures and trims the history of only one in this many.
const TRIMMED_ONE_IN: u16 = 8;
/// Each upkeep drops one in this many of the idle mirrors, and at least one.
const DROPPED_ONE_IN: usize = 16;
/// The same while far mirrors fill their budget.
const DROPPED_FOR_ROOM_ONE_IN: usize = 4;
/// A thread is short of time while a round of its sweep takes this many times the longest tick.
const STRAINED_TICKS: u32 = 3;
/// Teleports queue up so many windows of far zones only after an outage or an overload.
const LONG_QUEUE_WINDOWS: usize = 4;
/// Closings, and searches that only teach the router, are asked for under this name. No connection has its slot.
pub const ASKER: ClientId = ClientId { slot: u32::MAX - 3, serial: 0 };

pub struct Feeds {
    world: World,
    /// By shard, so that a stream finds a mirror in one step.
    supplies: Vec<Option<Box<Supply>>>,
    /// The shards that have one.
    supplied: BTreeSet<ShardId>,
    /// The shards that may have a feed snapshot to develop.
    developing: BTreeSet<ShardId>,
    arrivals: arrivals::Arrivals,
    fetches: Fetches,
    /// The version of the map by which the supplies' distances were found.
    map_version: u64,
    /// The latest stamp that any mirror had at the last upkeep.
    present: Stamp,
    warming: Warming,
    is_short_of_memory: bool,
    /// Since this was last cleared, a whole window of the zones that the directory has given it has had to wait, or several of
    /// zones whose past its streams need.
    pub has_had_long_queue: bool,
    /// The work of the batches that have come since the last chores.
    work_brought: Duration,
    next_renewal: Moment,
    last_upkeep: Moment,
    upkeeps: u16,
    /// The zones that are to be asked to close their time, each after when.
    closings: BTreeSet<(Moment, ShardId)>,
    closing_pace: ClosingPace,
    /// The connections whose snapshots have got what they last waited for.
    pub woken: Vec<ClientId>,
    /// Rises whenever any mirror may have changed.
    pub version: u64,
    /// By shard.
    summaries: Vec<Summary>,
    /// Counts the work that is done for the connection whose turn it is.
    pub work: Work,
}

/// What turns ask most often of a shard's supply. In a thin world the supply itself is seldom in the cache.
#[derive(Clone, Copy, Default)]
pub struct Summary {
    /// The [version](Feeds::version) at which its mirror last changed, or was last sent a batch.
    pub version: u64,
    /// Whether it [was troubled](Feeds::is_troubled) at the last upkeep.
    pub was_troubled: bool,
    /// Whether all of it has been kept since then.
    is_kept: bool,
    /// The size of its history when that was last measured.
    history_bytes: usize,
}

impl Mirrors for Feeds {
    fn grid(&self) -> &Grid {
        &self.world.grid
    }

    #[inline]
    fn mirror(&self, shard: ShardId) -> Option<&Mirror> {
        self.supplies[usize::from(shard.0)].as_ref()?.mirror()
    }

    fn work(&self) -> &Work {
        &self.work
    }

    fn is_late(&self, zone: ShardId) -> bool {
        self.is_overdue(zone) || self.is_stalled(self.last_upkeep, zone, Duration::ZERO)
    }
}

impl Feeds {
    pub fn new(world: World) -> Self {
        let supplies: Vec<_> = (0..=world.grid.shared_shard().0).map(|_| None).collect();
        Self {
            world,
            summaries: vec![Summary::default(); supplies.len()],
            supplies,
            supplied: BTreeSet::new(),
            developing: BTreeSet::new(),
            arrivals: Default::default(),
            fetches: Fetches::default(),
            map_version: 0,
            present: Stamp(0),
            warming: Warming::default(),
            is_short_of_memory: false,
            has_had_long_queue: false,
            work_brought: Duration::ZERO,
            next_renewal: Moment(0),
            last_upkeep: Moment(0),
            upkeeps: 0,
            closings: BTreeSet::new(),
            closing_pace: ClosingPace::default(),
            woken: Vec::new(),
            version: 0,
            work: Work::default(),
        }
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    #[inline]
    pub fn summary(&self, shard: ShardId) -> &Summary {
        &self.summaries[usize::from(shard.0)]
    }

    #[inline]
    fn note_change(&mut self, shard: ShardId) {
        self.version += 1;
        if let Some(summary) = self.summaries.get_mut(usize::from(shard.0)) {
            summary.version = self.version;
        }
    }

    /// Whether the mirror is there, or has been asked for.
    pub fn has_asked_for(&self, want: &Want) -> bool {
        self.supplies[usize::from(want.shard.0)]
            .as_ref()
            .is_some_and(|it| it.feed_filter().includes(want.feed_filter))
    }

    /// Whether the shard's feed snapshot waits for its turn to be asked for.
    pub fn is_queued(&self, shard: ShardId) -> bool {
        let supply = self.supplies[usize::from(shard.0)].as_ref();
        supply.and_then(|it| it.noted_fetch).is_some_and(|fetch| !fetch.is_under_way)
    }

    pub fn len(&self) -> usize {
        self.supplied.len()
    }

    /// Whether no replica of the shard has known of a writer for `span`.
    pub fn is_stalled(&self, now: Moment, shard: ShardId, span: Duration) -> bool {
        self.supplies[usize::from(shard.0)].as_ref().is_some_and(|supply| supply.is_stalled(now, span))
    }

    /// Whether some stream has waited too long for the zone to close its time.
    pub fn is_overdue(&self, zone: ShardId) -> bool {
        self.supplies[usize::from(zone.0)].as_ref().is_some_and(|supply| supply.is_late())
    }

    /// Whether the shard's feed is seconds behind.
    pub fn is_lagging(&self, now: Moment, shard: ShardId) -> bool {
        self.supplies[usize::from(shard.0)].as_ref().is_some_and(|supply| supply.is_lagging(now))
    }

    /// Whether the shard is late or lagging, so that its readers may have to be told.
    pub fn is_troubled(&self, now: Moment, shard: ShardId) -> bool {
        self.is_late(shard) || self.is_lagging(now, shard)
    }

    /// Has `ask_for_closings` ask for this. Returns how many more requests that takes.
    pub fn want_closing(&mut self, now: Moment, closing: &Closing) -> usize {
        let (before, pace) = (self.closings.len(), self.closing_pace);
        for &zone in &closing.zones {
            let supply = self.supply(zone).expect("the zone is mirrored");
            let head = supply.mirror().expect("the zone is mirrored").head_stamp();
            supply.wanted = now;
            if let Some(due) = supply.closer.want(now, closing.stamp, head, pace) {
                self.closings.insert((due, zone));
            }
        }
        self.closings.len() - before
    }

    /// Puts a client in `woken` once the shard's mirror has this, unless that mirror has not been asked for.
    pub fn wake_when(&mut self, shard: ShardId, awaited: Awaited, client: ClientId) {
        if let Some(supply) = self.supply(shard) {
            supply.waiters.add(awaited, client);
            self.arrivals.expect(shard);
        }
    }

    fn wake(&mut self, shard: ShardId) {
        if let Some(supply) = &mut self.supplies[usize::from(shard.0)] {
            supply.wake(&mut self.woken);
        }
    }

    /// Asks for the closings that are due, for up to a slice. Returns when the next is.
    pub fn ask_for_closings(&mut self, cx: &mut Context, router: &mut Router) -> Option<Moment> {
        for _ in 0..Step::Message.within(cx.config.slice) {
            let Some(&(_, zone)) = self.closings.first().filter(|(due, _)| *due <= cx.now) else { break };
            self.closings.pop_first();
            let (pace, held) = (self.closing_pace, self.arrivals.stamp(zone));
            let turn =
                |it: &mut Supply| it.closer.take_turn(cx.now, it.mirror()?.head_stamp().max(held), pace);
            match self.supply(zone).and_then(turn) {
                Some(Turn::Ask(stamp)) => router.start(cx, ASKER, RowId::default(), Ask::Close(zone, stamp)),
                Some(Turn::Wait(until)) => _ = self.closings.insert((until, zone)),
                None => {}
            }
        }
        self.closings.first().map(|(due, _)| *due)
    }

    /// Whether the router has finished a request that was made here.
    pub fn owns(finished: &Finished) -> bool {
        finished.client == ASKER
    }

    pub fn on_finished(&mut self, now: Moment, router: &mut Router, finished: &Finished) {
        if let (Ask::Locate(row), Ok(Answer::Done { shard, .. })) = (&finished.ask, &finished.result) {
            router.learn(now, *row, *shard);
        }
        if let Ask::Close(zone, _) = finished.ask
            && let Some(supply) = self.supply(zone)
        {
            supply.closer.on_reply(finished.is_done());
            if Bug::CloseTimeWithoutLogging.is_planted()
                && let (Ask::Close(_, stamp), Ok(Answer::Done { position, .. })) =
                    (&finished.ask, &finished.result)
            {
                let mirrors = supply.readings().filter_map(|reading| reading.mirror.as_mut());
                mirrors
                    .filter(|it| it.head() >= *position)
                    .for_each(|it| it.watermark = it.watermark.max(*stamp));
                self.version += 1;
            }
        }
    }

    pub fn keep(&mut self, now: Moment, shard: ShardId, feed_filter: FeedFilter) {
        if let Some(supply) = self.supply(shard) {
            supply.keep(now, feed_filter);
        }
    }

    /// Keeps a mirror of the whole shard until after the next upkeep, if one has been asked for.
    #[inline]
    pub fn keep_whole(&mut self, now: Moment, shard: ShardId) {
        let whole = Want { shard, since: None, feed_filter: FeedFilter::ALL };
        if !self.summary(shard).is_kept && self.has_asked_for(&whole) {
            self.keep(now, shard, FeedFilter::ALL);
            self.summaries[usize::from(shard.0)].is_kept = true;
        }
    }

    /// The same as `keep` with any filter, if the filter would make no difference. Returns whether that is so.
    pub fn keep_if_used_whole(&mut self, now: Moment, shard: ShardId) -> bool {
        let supply = self.supply(shard).filter(|supply| supply.is_used_whole());
        supply.map(|supply| supply.wanted = now).is_some()
    }

    /// Starts, widens or keeps a mirror. No zone's is started while the thread awaits its first plan.
    pub fn want(&mut self, cx: &mut Context, want @ Want { shard, since, feed_filter }: Want) {
        if let Some(supply) = self.supply(shard) {
            supply.keep(cx.now, feed_filter);
            supply.widen(cx, feed_filter, since);
        } else if is_held_for_plan(cx, shard) {
            return;
        } else {
            self.supplies[usize::from(shard.0)] = Some(Box::new(Supply::new(cx, want, self.present)));
            self.supplied.insert(shard);
        }
        self.tend_fetch(cx, shard);
    }

    /// Wants all of a zone that a view may soon reach. Away from the region that only saves a wait, so it joins no queue.
    pub fn want_ahead(&mut self, cx: &mut Context, shard: ShardId) {
        if self.fetches.waiting.is_empty() || !cx.has_regions() || cx.is_near(shard) {
            self.want(cx, Want { shard, since: None, feed_filter: FeedFilter::ALL });
        }
    }

    /// Call after anything that may have begun, changed or ended a shard's fetch.
    #[inline]
    fn tend_fetch(&mut self, cx: &mut Context, shard: ShardId) {
        let supply = self.supplies[usize::from(shard.0)].as_mut().expect("it is supplied");
        if supply.fetch() != supply.noted_fetch {
            note_fetch(cx, &mut self.fetches, shard, supply);
            self.begin_fetches(cx);
        }
    }

    /// Begins the waiting fetches for which there is room, in order. Far zones go last, since each is for a few clients.
    fn begin_fetches(&mut self, cx: &mut Context) {
        self.begin_fetches_among(cx, |distance| distance != Distance::Far);
        self.begin_fetches_among(cx, |distance| distance == Distance::Far);
    }

    fn begin_fetches_among(&mut self, cx: &mut Context, is_due: fn(Distance) -> bool) {
        let budgets = Budgets::of(&cx.config);
        let mut next = 0;
        while let Some(&(_, shard)) = self.fetches.waiting.get(next)
            && self.fetches.has_room(budgets, |node| cx.cluster.is_silent(node))
        {
            let supply = self.supplies[usize::from(shard.0)].as_mut().expect("it is supplied");
            let fetch = supply.noted_fetch.expect("it is waiting");
            let added =
                if supply.distance == Distance::Far { fetch.weight.saturating_sub(supply.weight) } else { 0 };
            if is_due(supply.distance) && self.fetches.admit(cx.now, budgets, fetch, added) {
                supply.begin_fetch(cx);
                note_fetch(cx, &mut self.fetches, shard, supply);
            } else {
                next += 1;
            }
        }
    }

    /// Asks for more history than a mirror has. Returns false if there is none to be had.
    pub fn want_past(&mut self, cx: &mut Context, shard: ShardId, since: Since) -> bool {
        let is_sought = self.supply(shard).expect("the shard is mirrored").want_past(cx, since);
        self.tend_fetch(cx, shard);
        is_sought
    }

    /// Keeps the history after `position` for a little longer than the retention says.
    pub fn pin(&mut self, now: Moment, shard: ShardId, position: Position) {
        if let Some(supply) = self.supply(shard) {
            supply.pin(now, position);
        }
    }

    pub fn on_event(&mut self, cx: &mut Context, from: NodeId, event: FeedEvent) {
        if let FeedEvent::Batch { feed, .. } | FeedEvent::Part { feed, .. } = &event {
            self.note_change(feed.shard);
        }
        match event {
            FeedEvent::Batch { feed, game_version, .. } | FeedEvent::Part { feed, game_version, .. }
                if game_version > cx.map().game_version =>
            {
                self.tell(cx, from, feed, Reading::await_game)
            }
            FeedEvent::Batch { feed, batch, .. } => {
                self.work_brought += time_to_apply(&batch);
                self.tell(cx, from, feed, |it, cx| it.on_batch(cx, &batch))
            }
            FeedEvent::Part { feed, index, part, .. } => {
                self.fetches.note_part(from);
                self.tell(cx, from, feed, |it, cx| it.on_part(cx, index, part))
            }
            FeedEvent::Ended { feed, why } => self.tell(cx, from, feed, |it, cx| it.on_ended(cx, why)),
            FeedEvent::Sent(feeds) => {
                if feeds.iter().any(|(_, sent)| sent.is_none()) {
                    self.fetches.note_renewal(from);
                }
                for (feed, sent) in feeds {
                    self.tell(cx, from, feed, |it, cx| {
                        sent.into_iter().for_each(|sent| it.on_sent(cx, sent))
                    });
                }
            }
        }
    }

    /// Keeps open the feeds from a node that is sending a large message. Opening one again would only start
    /// that message again.
    pub fn on_progress(&mut self, now: Moment, from: NodeId) {
        for shard in &self.supplied {
            let readings =
                self.supplies[usize::from(shard.0)].iter_mut().flat_map(|supply| supply.readings());
            readings.for_each(|reading| reading.on_progress(now, from));
        }
    }

    /// Passes news to the feed that it is for, unless that has been closed or opened again since.
    fn tell(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        id: FeedId,
        news: impl FnOnce(&mut Reading, &mut Context),
    ) {
        let Some(supply) = self.supply(id.shard) else { return };
        let reading = supply.readings().find_map(|it| it.hear(cx.now, from, id).then_some(it));
        if let Some(reading) = reading {
            news(reading, cx);
            supply.settle(cx);
            if supply.undeveloped().is_some() {
                self.developing.insert(id.shard);
            }
            self.wake(id.shard);
            self.tend_fetch(cx, id.shard);
        }
    }

    /// Goes on with developing feed snapshots, and with freeing old changes. Returns whether more of either is left.
    ///
    /// Each gets one slice, and as much again as the feeds have brought, so that neither can fall ever further behind.
    pub fn do_chores(&mut self, cx: &mut Context) -> bool {
        let budget = cx.config.slice + std::mem::take(&mut self.work_brought);
        let mut spent = Duration::ZERO;
        while spent <= budget
            && let Some(shard) = self.next_to_develop()
        {
            spent += self.supply(shard).expect("it has a picture").develop(cx, budget - spent);
            self.wake(shard);
            self.tend_fetch(cx, shard);
            self.note_change(shard);
        }
        cx.metrics.work_nanos += spent.as_nanos() as u64;
        let mut freed = 0;
        while Step::Change.times(freed) <= budget
            && let Some(events) = cx.litter.pop()
        {
            freed += events.len();
        }
        !(self.developing.is_empty() && cx.litter.is_empty())
    }

    /// The shortest goes first, so that a long past holds up no other zone.
    fn next_to_develop(&mut self) -> Option<ShardId> {
        let left = |shard: &ShardId| self.supplies[usize::from(shard.0)].as_ref()?.undeveloped();
        self.developing.retain(|shard| left(shard).is_some());
        self.developing.iter().copied().min_by_key(left)
    }

    /// A shard that has lost transactions which its mirror has. That mirror takes no more.
    pub fn diverged_shard(&self) -> Option<ShardId> {
        let has_diverged = |shard: &ShardId| {
            self.supplies[usize::from(shard.0)].as_ref().is_some_and(|it| it.has_diverged())
        };
        self.supplied.iter().copied().find(has_diverged)
    }

    /// Call every few tens of milliseconds. Streams say what they want about once a `round` of the sweep, and
    /// between their turns if that is long.
    pub fn upkeep(&mut self, cx: &mut Context, round: Duration) {
        self.catch_up_all(cx);
        let (now, round) = (cx.now, round.min(cx.config.long_round()));
        let passed = now - std::mem::replace(&mut self.last_upkeep, now);
        self.closing_pace = cx.scheduler.tick.closing_pace();
        self.upkeeps = self.upkeeps.wrapping_add(1);
        let (upkeeps, is_thorough) =
            (self.upkeeps, self.supplied.len() <= MANY_MIRRORS || self.is_short_of_memory);
        let is_due = |shard: ShardId| is_thorough || shard.0 % TRIMMED_ONE_IN == upkeeps % TRIMMED_ONE_IN;
        let mut history_bytes = 0;
        for &shard in &self.supplied {
            let (supply, summary) =
                (&self.supplies[usize::from(shard.0)], &mut self.summaries[usize::from(shard.0)]);
            if is_due(shard) {
                summary.history_bytes = supply.as_deref().map_or(0, Supply::history_bytes);
            }
            history_bytes += summary.history_bytes;
        }
        let shortage = cx.config.history.weigh(now, &self.world, cx.config.id.thread_index(), history_bytes);
        let has_new_map = std::mem::replace(&mut self.map_version, cx.map().version) != cx.map().version;
        let (mut idle, mut unbegun) = (Vec::new(), Vec::new());
        for &shard in &self.supplied {
            let supply = self.supplies[usize::from(shard.0)].as_mut().expect("it is supplied");
            if has_new_map {
                supply.distance = Distance::of(cx, shard);
            }
            let linger = 2 * round + if supply.distance.is_near() { LINGER } else { LINGER_FAR };
            let is_read = now - supply.wanted <= 2 * round + LINGER_FAR;
            supply.earned = if is_read {
                LINGER.min(supply.earned + passed)
            } else {
                supply.earned.saturating_sub(passed)
            };
            let is_spent = !is_read && supply.earned.is_zero() && self.supplied.len() > MANY_MIRRORS;
            let is_idle = is_spent || now - supply.wanted > linger;
            if supply.has_nothing() && (is_idle || is_held_for_plan(cx, shard)) {
                unbegun.push(shard);
            } else if is_idle {
                idle.push(shard);
            }
            supply.tend(cx);
            self.present = self.present.max(supply.mirror().map_or(Stamp(0), Mirror::head_stamp));
            if is_due(shard) || supply.pinned_bytes > 0 {
                supply.trim(now, &self.world, &mut cx.litter);
            }
            shortage.into_iter().for_each(|shortage| supply.cut(cx, shortage));
            // That takes a snapshot, and loses the past.
            if self.fetches.waiting.is_empty() {
                supply.narrow(cx, linger);
            }
            note_fetch(cx, &mut self.fetches, shard, supply);
            let was_troubled = self.is_troubled(now, shard);
            let summary = &mut self.summaries[usize::from(shard.0)];
            (summary.was_troubled, summary.is_kept) = (was_troubled, false);
        }
        self.limit_pins(cx.config.pinned_bytes);
        // Freeing a mirror takes a millisecond or more, and many tend to fall idle together. But at any fixed pace, one
        // client could open them faster than they are dropped.
        let is_full = self.fetches.far_weight >= Budgets::of(&cx.config).far;
        idle.truncate(idle.len().div_ceil(if is_full { DROPPED_FOR_ROOM_ONE_IN } else { DROPPED_ONE_IN }));
        // A fetch that has not begun costs nothing to drop, and would otherwise take the turn of one that is wanted.
        for shard in idle.into_iter().chain(unbegun) {
            self.supplied.remove(&shard);
            self.arrivals.forget(shard);
            self.summaries[usize::from(shard.0)] = Summary { version: self.version, ..Summary::default() };
            let supply = self.supplies[usize::from(shard.0)].take().expect("it was supplied");
            self.fetches.replace(shard, supply.noted_fetch, None);
            supply.close(cx);
        }
        let far = self.supplies().filter(|supply| supply.distance == Distance::Far);
        self.fetches.far_weight = far.map(|supply| supply.weight).sum();
        let strain = match shortage {
            Some(shortage) if shortage.is_acute => Strain::Memory,
            _ if round > STRAINED_TICKS * cx.config.longest_tick => Strain::Time,
            _ => Strain::None,
        };
        self.fetches.upkeep(now, strain);
        self.begin_fetches(cx);
        let queued = self.supplies().filter(|it| it.distance != Distance::Far && it.is_only_queued()).count();
        let fetches = self.supplies().filter_map(Supply::fetch);
        let pasts = fetches.filter(|it| !it.is_under_way && it.since.is_some()).count();
        self.has_had_long_queue |= queued >= cx.config.snapshots_at_once
            || pasts >= LONG_QUEUE_WINDOWS * cx.config.snapshots_at_once;
        self.is_short_of_memory = shortage.is_some();
        cx.metrics.history_bytes = history_bytes as u64;
        cx.metrics.queued_snapshots = self.fetches.waiting.len() as u64;
        cx.metrics.mirrors_at = Default::default();
        self.supplies().for_each(|supply| cx.metrics.mirrors_at[supply.distance as usize] += 1);
        if now >= self.next_renewal {
            self.next_renewal = now + RENEW_EVERY;
            self.renew(cx);
        }
    }

    /// Keeps warm mirrors, and makes at most one. Call it after each upkeep, with whether the thread or the nodes are full.
    pub fn warm(&mut self, cx: &mut Context, is_strained: bool) {
        let needed = self.supplies().filter(|it| it.distance.is_near()).count();
        let (zones, may_make) = self.warming.plan(cx, needed, is_strained || self.is_short_of_memory);
        let (zones, may_make) = (zones.to_vec(), if self.fetches.waiting.is_empty() { may_make } else { 0 });
        let whole = |shard| Want { shard, since: None, feed_filter: FeedFilter::ALL };
        if let Some(&zone) = zones.iter().take(may_make).find(|zone| !self.has_asked_for(&whole(**zone))) {
            rare!("gateway: a standby's mirror is made ahead of need");
            self.want(cx, whole(zone));
        }
        zones.into_iter().for_each(|zone| self.keep(cx.now, zone, FeedFilter::ALL));
    }

    /// While pins keep too much history, the mirror in which they keep the most gives up its oldest.
    fn limit_pins(&mut self, limit: usize) {
        let pinned =
            |shard: &ShardId| self.supplies[usize::from(shard.0)].as_ref().map_or(0, |it| it.pinned_bytes);
        if self.supplied.iter().map(pinned).sum::<usize>() > limit
            && let Some(shard) = self.supplied.iter().copied().max_by_key(pinned)
        {
            self.supply(shard).expect("it is supplied").give_up_pin();
        }
    }

    fn renew(&mut self, cx: &mut Context) {
        let mut by_node = BTreeMap::<NodeId, Vec<FeedId>>::new();
        let readings = self.supplies.iter_mut().flatten().flat_map(|supply| supply.readings());
        for reading in readings.filter(|reading| reading.is_open()) {
            by_node.entry(reading.node).or_default().push(reading.id);
        }
        for (node, feeds) in by_node {
            cx.cluster.reach(cx.now, node, &mut cx.effects);
            cx.effects.send(node, Message::FeedRequest(FeedRequest::Renew(feeds)));
        }
    }

    fn supplies(&self) -> impl Iterator<Item = &Supply> {
        self.supplied.iter().filter_map(|shard| self.supplies[usize::from(shard.0)].as_deref())
    }

    /// `None` too for a shard outside the world.
    fn supply(&mut self, shard: ShardId) -> Option<&mut Supply> {
        self.supplies.get_mut(usize::from(shard.0))?.as_deref_mut()
    }
}

fn is_held_for_plan(cx: &Context, shard: ShardId) -> bool {
    cx.first_plan.holds_fetches() && shard != cx.map().world.grid.shared_shard()
}

/// Brings the queue up to date with one supply. A fetch that replaces one under way at the same node needs no new turn.
fn note_fetch(cx: &mut Context, fetches: &mut Fetches, shard: ShardId, supply: &mut Supply) {
    let old = supply.noted_fetch;
    if old
        .zip(supply.fetch())
        .is_some_and(|(old, new)| old.is_under_way && !new.is_under_way && old.node == new.node)
    {
        supply.begin_fetch(cx);
    }
    supply.noted_fetch = supply.fetch();
    if supply.noted_fetch != old {
        fetches.replace(shard, old, supply.noted_fetch);
        supply.weight = supply.noted_fetch.filter(|it| it.is_under_way).map_or(supply.weight, |it| it.weight);
    }
}
