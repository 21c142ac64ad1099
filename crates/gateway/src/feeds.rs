//! Keeps a mirror of each shard that some stream wants, by one feed from one of its replicas.
//!
//! A feed is opened at the writer, which hears of commits first, and moves on to the next replica
//! whenever its node is silent, out of touch or unable to serve. The mirror stays through all of that.

use crate::context::Context;
use crate::mirror::{Mirror, Picture};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::feed::{
    Ending, FeedEvent, FeedId, FeedRequest, Outline, Part, RENEW_EVERY, RETENTION_SLACK, Since, Start,
};
use zonedb_model::log::Batch;
use zonedb_model::map::World;
use zonedb_model::{Message, Moment, NodeId, Position, ShardId, Sieve, rare};

/// A mirror outlives its last reader by this much, since readers come back.
const LINGER: Duration = Duration::from_secs(15);
/// One far from the gateway's region was most likely for a teleport, whose player has been handed on.
const LINGER_FAR: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A feed whose node answers pings, and has not spoken of it for this long, is opened again.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(1500);
/// A shard counts as stalled for this long after its feed last failed, unless a batch comes.
const TROUBLE_LASTS: Duration = Duration::from_millis(1500);
/// The most by which slow snapshots may hold a mirror's history beyond the retention.
const PIN_LIMIT: Duration = Duration::from_secs(300);
const PIN_LIMIT_EVENTS: usize = 1 << 19;
const PIN_LASTS: Duration = Duration::from_secs(2);

/// A mirror that a stream needs: of which tables and, if it is new, from how far back.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    pub shard: ShardId,
    pub since: Option<Since>,
    pub sieve: Sieve,
}

pub struct Feeds {
    world: World,
    /// By shard. Apart from `feeds`, so that a stream finds a mirror in one step.
    mirrors: Vec<Option<Box<Mirror>>>,
    feeds: BTreeMap<ShardId, Feed>,
    openings: u64,
    next_renewal: Moment,
    /// Rises whenever any mirror changes.
    pub version: u64,
}

struct Feed {
    id: FeedId,
    node: NodeId,
    /// When this changes, the mirror has the old one until the next picture has come.
    sieve: Sieve,
    /// All that streams have wanted since some time.
    used: (Sieve, Moment),
    /// While it is closed: when to open it.
    opens_at: Option<Moment>,
    heard: Moment,
    wanted: Moment,
    /// While a picture is asked for: how far back, and its parts so far.
    picture: Option<(Option<Since>, Picture)>,
    /// How many pictures have come with less of the past than was asked for.
    short_pictures: u8,
    /// No replica has more of the past than the mirror does.
    has_all_past: bool,
    /// When the feed began to fail, and when it last did.
    trouble: Option<(Moment, Moment)>,
    pin: Option<(Position, Moment)>,
}

impl Feeds {
    pub fn new(world: World) -> Self {
        let mirrors = world.grid.shards().map(|_| None).collect();
        Self { world, mirrors, feeds: BTreeMap::new(), openings: 0, next_renewal: Moment(0), version: 0 }
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    #[inline]
    pub fn mirror(&self, shard: ShardId) -> Option<&Mirror> {
        self.mirrors[usize::from(shard.0)].as_deref()
    }

    pub fn has(&self, want: &Want) -> bool {
        self.mirror(want.shard).is_some_and(|mirror| mirror.sieve.includes(want.sieve))
    }

    pub fn len(&self) -> usize {
        self.feeds.len()
    }

    /// Whether no replica of the shard has known of a writer for `span`.
    pub fn is_stalled(&self, now: Moment, shard: ShardId, span: Duration) -> bool {
        let trouble = self.feeds.get(&shard).and_then(|feed| feed.trouble);
        trouble.is_some_and(|(first, last)| last - first >= span && now - last < TROUBLE_LASTS)
    }

    pub fn keep(&mut self, now: Moment, shard: ShardId, sieve: Sieve) {
        if let Some(feed) = self.feeds.get_mut(&shard) {
            (feed.wanted, feed.used.0) = (now, feed.used.0 | sieve);
        }
    }

    /// Starts, widens or keeps a mirror.
    pub fn want(&mut self, cx: &mut Context, Want { shard, since, sieve }: Want) {
        self.keep(cx.now, shard, sieve);
        let head = self.since_head(shard);
        if let Some(feed) = self.feeds.get_mut(&shard) {
            if !feed.sieve.includes(sieve) {
                rare!("gateway: a sifted mirror is widened");
                let since = feed.picture.take().and_then(|(since, _)| since).or(since).or(head);
                feed.sieve = feed.sieve | sieve;
                self.picture_again(cx, shard, since);
            }
            return;
        }
        let feed = Feed {
            id: FeedId { shard, opening: 0 },
            node: cx.cluster.writer(shard),
            sieve,
            used: (sieve, cx.now),
            opens_at: None,
            heard: cx.now,
            wanted: cx.now,
            picture: Some((since, Picture::default())),
            short_pictures: 0,
            has_all_past: false,
            trouble: None,
            pin: None,
        };
        self.feeds.insert(shard, feed);
        self.open(cx, shard);
    }

    /// Asks for more history than a mirror has. Returns false if there is none to be had.
    pub fn want_past(&mut self, cx: &mut Context, shard: ShardId, since: Since) -> bool {
        let feed = self.feed(shard);
        feed.wanted = cx.now;
        if feed.picture.is_some() {
            return true;
        }
        if feed.has_all_past {
            return false;
        }
        rare!("gateway: a warm mirror fetches more of the past");
        feed.picture = Some((Some(since), Picture::default()));
        self.open(cx, shard);
        true
    }

    /// Keeps the history after `position` for a little longer than the retention says.
    pub fn pin(&mut self, now: Moment, shard: ShardId, position: Position) {
        let Some(feed) = self.feeds.get_mut(&shard) else { return };
        // Each pin is renewed often. One that is about to lapse gives way, so that the next is in place in time.
        if feed.pin.is_none_or(|(pinned, since)| position <= pinned || now - since > PIN_LASTS / 2) {
            feed.pin = Some((position, now));
        }
    }

    pub fn on_event(&mut self, cx: &mut Context, from: NodeId, event: FeedEvent) {
        match event {
            FeedEvent::Batch { feed, batch } if self.hear(cx, from, feed) => {
                self.on_batch(cx, feed.shard, &batch)
            }
            FeedEvent::Part { feed, index, part } if self.hear(cx, from, feed) => {
                self.on_part(cx, feed.shard, index, part)
            }
            FeedEvent::Ended { feed, why } if self.hear(cx, from, feed) => self.on_ended(cx, feed.shard, why),
            FeedEvent::Sent(feeds) => {
                for (feed, sent) in feeds {
                    if self.hear(cx, from, feed) && sent.is_some_and(|sent| self.lacks(feed.shard, sent)) {
                        rare!("gateway: the end of a feed was lost");
                        self.open(cx, feed.shard);
                    }
                }
            }
            _ => {}
        }
    }

    /// Whether this is news of a feed that is open.
    fn hear(&mut self, cx: &Context, from: NodeId, id: FeedId) -> bool {
        let feed = self
            .feeds
            .get_mut(&id.shard)
            .filter(|feed| feed.id == id && feed.node == from && feed.opens_at.is_none());
        feed.map(|feed| feed.heard = cx.now).is_some()
    }

    fn lacks(&self, shard: ShardId, position: Position) -> bool {
        self.feeds[&shard].picture.is_some()
            || self.mirror(shard).is_none_or(|mirror| mirror.head() < position)
    }

    fn on_batch(&mut self, cx: &mut Context, shard: ShardId, batch: &Batch) {
        if self.lacks(shard, Position(batch.first.0.saturating_sub(1))) {
            rare!("gateway: a gap in a feed");
            return self.open(cx, shard);
        }
        self.feed(shard).trouble = None;
        self.version += 1;
        let mirror = self.mirrors[usize::from(shard.0)].as_mut().expect("nothing is lacking");
        for txn in batch.txns().skip((mirror.head().next().0 - batch.first.0) as usize) {
            let Ok(txn) = txn else { return self.fail(cx, shard, None) };
            mirror.apply(cx.now, txn);
            cx.metrics.mirrored_txns += 1;
        }
    }

    fn on_part(&mut self, cx: &mut Context, shard: ShardId, index: u32, part: Part) {
        let Some((_, picture)) =
            self.feed(shard).picture.as_mut().filter(|(_, picture)| index >= picture.parts)
        else {
            return;
        };
        if index > picture.parts {
            rare!("gateway: a gap in a picture");
            return self.open(cx, shard);
        }
        match picture.add(part) {
            Ok(None) => {}
            Ok(Some(outline)) => self.on_picture(cx, shard, outline),
            Err(_) => self.fail(cx, shard, None),
        }
    }

    fn on_picture(&mut self, cx: &mut Context, shard: ShardId, outline: Outline) {
        let (since, picture) = self.feed(shard).picture.take().expect("it has just ended");
        let new =
            picture.develop(cx.now, shard, self.feeds[&shard].sieve, self.world.grid.area(shard), outline);
        cx.metrics.pictures += 1;
        self.version += 1;

        let (oldest, head) = (new.history.oldest(), new.head());
        let is_short = since.is_some_and(|since| match since {
            Since::Position(position) => position < oldest,
            Since::Stamp(stamp) => stamp < new.history.stamp_at(oldest),
        });
        let span = Duration::from_micros(new.history.stamp_at(head).0 - new.history.stamp_at(oldest).0);
        let slot = &mut self.mirrors[usize::from(shard.0)];
        let adds_nothing = slot.as_ref().is_some_and(|old| {
            old.sieve == new.sieve && old.history.oldest() <= oldest && oldest <= old.head()
        });
        if !adds_nothing {
            *slot = Some(Box::new(new));
        }

        // A replica that was rebuilt has less of the past than the others, so each gets its turn.
        let (retention, replicas) = (self.world.retention, self.world.replicas);
        let feed = self.feed(shard);
        if is_short {
            feed.short_pictures += 1;
            feed.has_all_past |= span >= retention || feed.short_pictures >= replicas;
        }
        if is_short && !feed.has_all_past {
            rare!("gateway: a replica lacks the past");
            feed.picture = Some((since, Picture::default()));
            let next = cx.cluster.replica_after(shard, feed.node);
            self.reopen_at(cx, shard, next);
        } else if adds_nothing {
            self.open(cx, shard);
        }
    }

    fn on_ended(&mut self, cx: &mut Context, shard: ShardId, why: Ending) {
        match why {
            Ending::NotHere(writer) => self.fail(cx, shard, writer),
            Ending::Leaderless => self.fail(cx, shard, None),
            Ending::Trimmed => {
                rare!("gateway: a mirror is behind a replica's log");
                self.picture_again(cx, shard, self.since_head(shard));
            }
        }
    }

    /// Nodes send a little more of the past than they are asked for, which is enough for live streams.
    fn since_head(&self, shard: ShardId) -> Option<Since> {
        self.mirror(shard).map(|mirror| Since::Position(mirror.head()))
    }

    /// Stops mirroring the tables that nobody has wanted for a while.
    fn narrow(&mut self, cx: &mut Context, shard: ShardId, linger: Duration) {
        let feed = self.feed(shard);
        if cx.now - feed.used.1 < linger || feed.picture.is_some() || cx.now - feed.wanted > linger / 2 {
            return;
        }
        let (used, _) = std::mem::replace(&mut feed.used, (Sieve::default(), cx.now));
        if feed.sieve.has_a_table_beyond(used) && feed.pin.is_none_or(|(_, since)| cx.now - since > PIN_LASTS)
        {
            rare!("gateway: a mirror is narrowed");
            feed.sieve = used;
            self.picture_again(cx, shard, self.since_head(shard));
        }
    }

    fn picture_again(&mut self, cx: &mut Context, shard: ShardId, since: Option<Since>) {
        let feed = self.feed(shard);
        (feed.picture, feed.has_all_past, feed.short_pictures) =
            (Some((since, Picture::default())), false, 0);
        self.open(cx, shard);
    }

    /// Gives up on the feed's node, and tries another: at once the first time, and then after a pause.
    fn fail(&mut self, cx: &mut Context, shard: ShardId, writer: Option<NodeId>) {
        let now = cx.now;
        let feed = self.feed(shard);
        let ongoing = feed.trouble.filter(|(_, last)| now - *last < TROUBLE_LASTS);
        feed.trouble = Some((ongoing.map_or(now, |(first, _)| first), now));
        writer.into_iter().for_each(|writer| cx.cluster.learn_writer(shard, writer));
        let writer = writer.filter(|writer| *writer != feed.node && !cx.cluster.is_silent(*writer));
        let next = writer.unwrap_or_else(|| cx.cluster.replica_after(shard, feed.node));
        if cx.cluster.writer(shard) == feed.node {
            cx.cluster.learn_writer(shard, next);
        }
        if ongoing.is_none() {
            return self.reopen_at(cx, shard, next);
        }
        cx.effects.send(feed.node, Message::FeedRequest(FeedRequest::Close(feed.id)));
        (feed.node, feed.opens_at) = (next, Some(now + RETRY_AFTER));
    }

    fn reopen_at(&mut self, cx: &mut Context, shard: ShardId, node: NodeId) {
        let feed = self.feed(shard);
        if feed.node != node {
            cx.effects.send(feed.node, Message::FeedRequest(FeedRequest::Close(feed.id)));
        }
        feed.node = node;
        self.open(cx, shard);
    }

    fn open(&mut self, cx: &mut Context, shard: ShardId) {
        self.openings += 1;
        let (opening, head) = (self.openings, self.mirror(shard).map(Mirror::head));
        let feed = self.feed(shard);
        cx.metrics.feeds_reopened += u64::from(feed.id.opening != 0);
        (feed.id.opening, feed.opens_at, feed.heard) = (opening, None, cx.now);
        let start = match &mut feed.picture {
            Some((since, picture)) => {
                *picture = Picture::default();
                Start::Picture(*since)
            }
            None => Start::After(head.expect("a feed has a mirror or asks for one")),
        };
        cx.cluster.reach(cx.now, feed.node, &mut cx.effects);
        cx.effects.send(
            feed.node,
            Message::FeedRequest(FeedRequest::Open {
                feed: feed.id,
                start,
                stories: false,
                sieve: feed.sieve,
            }),
        );
    }

    /// Call every few tens of milliseconds. Streams say what they want about once a `round` of the sweep.
    pub fn upkeep(&mut self, cx: &mut Context, round: Duration) {
        let now = cx.now;
        // Freeing a mirror takes a millisecond or more, and many tend to fall idle together.
        let mut may_drop = true;
        for shard in self.feeds.keys().copied().collect::<Vec<_>>() {
            let (feed, writer) = (&self.feeds[&shard], cx.cluster.writer(shard));
            let linger = 2 * round + if cx.is_near(shard) { LINGER } else { LINGER_FAR };
            if now - feed.wanted > linger && std::mem::take(&mut may_drop) {
                cx.effects.send(feed.node, Message::FeedRequest(FeedRequest::Close(feed.id)));
                self.feeds.remove(&shard);
                self.mirrors[usize::from(shard.0)] = None;
                continue;
            }
            if let Some(opens_at) = feed.opens_at {
                if now >= opens_at {
                    self.open(cx, shard);
                }
            } else if cx.cluster.is_silent(feed.node) || now - feed.heard > FORGOTTEN_AFTER {
                self.fail(cx, shard, None);
            } else if feed.node != writer
                && feed.picture.is_none()
                && cx.cluster.reach(now, writer, &mut cx.effects)
            {
                self.reopen_at(cx, shard, writer);
            }
            self.trim(now, shard);
            self.narrow(cx, shard, linger);
        }
        if now >= self.next_renewal {
            self.next_renewal = now + RENEW_EVERY;
            self.renew(cx);
        }
    }

    fn renew(&mut self, cx: &mut Context) {
        let mut by_node = BTreeMap::<NodeId, Vec<FeedId>>::new();
        for feed in self.feeds.values().filter(|feed| feed.opens_at.is_none()) {
            by_node.entry(feed.node).or_default().push(feed.id);
        }
        for (node, feeds) in by_node {
            cx.cluster.reach(cx.now, node, &mut cx.effects);
            cx.effects.send(node, Message::FeedRequest(FeedRequest::Renew(feeds)));
        }
    }

    fn trim(&mut self, now: Moment, shard: ShardId) {
        let Some(mirror) = self.mirrors[usize::from(shard.0)].as_mut() else { return };
        let feed = self.feeds.get_mut(&shard).expect("a mirror has a feed");
        let history = &mirror.history;
        let kept = self.world.retention + RETENTION_SLACK;
        // Trimming a little at a time keeps each pause short, but there is no need to do it at every call.
        if history.mirrored_after(history.oldest()).is_none_or(|first| now - first < kept + RENEW_EVERY) {
            return;
        }
        let older_than =
            |age: Duration| history.position_before(Moment(now.0.saturating_sub(age.as_micros() as u64)));
        let mut upto = older_than(kept);
        if let Some((pinned, _)) = feed.pin.filter(|(_, since)| now - *since < PIN_LASTS) {
            let pinned = pinned.max(older_than(kept + PIN_LIMIT));
            if pinned < upto && history.count(pinned, upto) < PIN_LIMIT_EVENTS {
                rare!("gateway: a slow snapshot holds history");
                upto = pinned;
            }
        }
        feed.has_all_past |= feed.picture.is_none();
        mirror.trim(upto);
    }

    fn feed(&mut self, shard: ShardId) -> &mut Feed {
        self.feeds.get_mut(&shard).expect("the shard has a feed")
    }
}
