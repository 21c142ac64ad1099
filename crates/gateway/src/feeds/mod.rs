//! The mirrors that streams want: of which shards, through which sieve, and from how far back.
//!
//! A mirror is made when some stream wants it, made anew when its sieve changes or more of the past is wanted,
//! and dropped a while after the last stream has left. Each is kept up by one feed, which is `reading`'s subject.
//! Unless a feed is asking for a picture, its mirror exists and has the feed's sieve.

mod reading;

use crate::context::Context;
use crate::mirror::{Mirror, Picture};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::feed::{FeedId, FeedRequest, RENEW_EVERY, RETENTION_SLACK, Since};
use zonedb_model::map::World;
use zonedb_model::{Message, Moment, NodeId, Position, ShardId, Sieve, rare};

/// A mirror outlives its last reader by this much, since readers come back.
const LINGER: Duration = Duration::from_secs(15);
/// One far from the gateway's region was most likely for a teleport, whose player has been handed on.
const LINGER_FAR: Duration = Duration::from_secs(1);
/// The most by which slow snapshots may hold a mirror's history beyond the retention.
const PIN_LIMIT: Duration = Duration::from_secs(300);
const PIN_LIMIT_EVENTS: usize = 1 << 19;
const PIN_LASTS: Duration = Duration::from_secs(2);

/// A mirror that a stream needs: through which sieve and, if it is new, from how far back.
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

    /// Call every few tens of milliseconds. Streams say what they want about once a `round` of the sweep.
    pub fn upkeep(&mut self, cx: &mut Context, round: Duration) {
        let now = cx.now;
        // Freeing a mirror takes a millisecond or more, and many tend to fall idle together.
        let mut may_drop = true;
        for shard in self.feeds.keys().copied().collect::<Vec<_>>() {
            let feed = &self.feeds[&shard];
            let linger = 2 * round + if cx.is_near(shard) { LINGER } else { LINGER_FAR };
            if now - feed.wanted > linger && std::mem::take(&mut may_drop) {
                cx.effects.send(feed.node, Message::FeedRequest(FeedRequest::Close(feed.id)));
                self.feeds.remove(&shard);
                self.mirrors[usize::from(shard.0)] = None;
                continue;
            }
            self.tend(cx, shard);
            self.trim(now, shard);
            self.narrow(cx, shard, linger);
        }
        if now >= self.next_renewal {
            self.next_renewal = now + RENEW_EVERY;
            self.renew(cx);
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
