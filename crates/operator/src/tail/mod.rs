//! Every committed transaction of some shards, with its story: no gaps and no repeats, through any failover.
//!
//! A task with connections of its own keeps one feed open for each shard, on any replica. A feed that breaks, falls
//! silent or skips is opened again on the next replica that answers, after the last position handed on.

mod contacts;
mod cursor;

use crate::{Error, Operator, RETRY_AFTER, Result};
use contacts::Contacts;
use cursor::{Cursor, Trouble};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior};
use zonedb_format::feed::{Ending, FeedEvent, FeedId, FeedRequest, Outline, RENEW_EVERY};
use zonedb_format::log::Batch;
use zonedb_format::map::Map;
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::{FastMap, NodeId, Position, Row, ShardId};
use zonedb_net::{Config, Event, Net, Refusal};

/// A node that answers no renewal for this long is left.
const SILENT_AFTER: Duration = Duration::from_secs(3);
/// A node is asked for this many feed snapshots at a time, or they would overflow its queue.
const FEED_SNAPSHOTS_AT_ONCE: usize = 4;
/// When the reader is this many reads of the network behind, the task waits for it.
const READS_QUEUED_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TailFrom {
    FeedSnapshot,
    After(Position),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Tailed {
    FeedSnapshot {
        shard: ShardId,
        rows: Vec<Row>,
        outline: Outline,
    },
    /// It begins exactly where the shard's last batch, or its feed snapshot, ended.
    Batch {
        shard: ShardId,
        batch: Batch,
    },
}

pub struct Tail {
    reads: mpsc::Receiver<Result<Read>>,
    ready: std::vec::IntoIter<Tailed>,
    game_version: u64,
}

/// What one read of the network gave, and the latest game that may have written any of it.
type Read = (Vec<Tailed>, u64);

impl Tail {
    /// The latest game that may have written what it has given. An earlier game's schema may misname those cells.
    pub fn game_version(&self) -> u64 {
        self.game_version
    }

    /// It fails once for each shard whose next position has been trimmed on every replica, and goes on with the others.
    /// After any other failure, as when every replica refuses the admin token, it has ended. It is safe to cancel.
    pub async fn next(&mut self) -> Result<Tailed> {
        loop {
            if let Some(tailed) = self.ready.next() {
                return Ok(tailed);
            }
            let ended = || Err(Error::Failed("the tail has ended".into()));
            let (ready, game_version) = self.reads.recv().await.unwrap_or_else(ended)?;
            (self.ready, self.game_version) = (ready.into_iter(), game_version);
        }
    }
}

impl Operator {
    pub fn tail(&self, shards: impl IntoIterator<Item = (ShardId, TailFrom)>) -> Tail {
        self.filtered_tail(shards, FeedFilter::ALL)
    }

    /// Every transaction still comes, but without the changes that the filter does not carry.
    pub(crate) fn filtered_tail(
        &self,
        shards: impl IntoIterator<Item = (ShardId, TailFrom)>,
        filter: FeedFilter,
    ) -> Tail {
        let (out, reads) = mpsc::channel(READS_QUEUED_MAX);
        let feed = |(shard, from)| (shard, Feed { cursor: Cursor::new(from), filter, ..Feed::default() });
        let (operator, feeds) = (self.clone(), shards.into_iter().map(feed).collect());
        tokio::spawn(async move {
            let follow = async { Task::new(&operator, feeds).await?.run(&out).await };
            tokio::select! {
                Err(error) = follow => drop(out.send(Err(error)).await),
                () = out.closed() => {}
            }
        });
        Tail { reads, ready: Vec::new().into_iter(), game_version: 0 }
    }
}

#[derive(Default)]
struct Feed {
    cursor: Cursor,
    filter: FeedFilter,
    opening: u64,
    /// Where it is open.
    node: Option<NodeId>,
    /// The renewals that have had no answer.
    unanswered: u32,
    /// How often it has ended for being trimmed, since it last got anywhere.
    trimmed: usize,
    /// It has just failed, and waits for the next turn.
    resting: bool,
}

struct Task {
    net: Net,
    map: Option<Map>,
    feeds: BTreeMap<ShardId, Feed>,
    contacts: Contacts,
    /// Whether any feed may be waiting to open.
    has_closed: bool,
    /// The nodes that have refused the admin token, and have said nothing since.
    refusing: BTreeSet<Peer>,
    ready: Vec<Tailed>,
    /// The shards that have been given up as trimmed, and are reported after `ready`.
    trimmed: Vec<Error>,
    game_version: u64,
    luck: usize,
}

impl Task {
    async fn new(operator: &Operator, feeds: BTreeMap<ShardId, Feed>) -> Result<Self> {
        let map = Arc::unwrap_or_clone(operator.map().await?);
        if let Some(stray) = feeds.keys().find(|shard| usize::from(shard.0) >= map.placements.len()) {
            let last = map.placements.len() - 1;
            return Err(Error::Failed(format!("there is no shard {stray}: this world has 0 to {last}")));
        }
        let mut net =
            Net::new(Config { me: Peer::Operator(zonedb_net::random()), ..operator.config.clone() });
        net.set_map(&map);
        Ok(Self {
            net,
            map: Some(map),
            feeds,
            contacts: Contacts::default(),
            has_closed: true,
            refusing: BTreeSet::new(),
            ready: Vec::new(),
            trimmed: Vec::new(),
            game_version: 0,
            luck: zonedb_net::random() as usize,
        })
    }

    async fn run(mut self, out: &mpsc::Sender<Result<Read>>) -> Result<()> {
        let (mut events, mut next_renewal) = (Vec::new(), Instant::now() + RENEW_EVERY);
        let mut turns = tokio::time::interval(RETRY_AFTER);
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = self.net.receive(&mut events) => {}
                _ = turns.tick() => self.wake(),
            }
            let taken = events.drain(..).try_for_each(|event| self.on_event(event));
            if !self.ready.is_empty() {
                _ = out.send(Ok((std::mem::take(&mut self.ready), self.game_version))).await;
            }
            for error in self.trimmed.drain(..) {
                _ = out.send(Err(error)).await;
            }
            taken?;
            if let Some(why) = self.net.unsupported().get() {
                return Err(zonedb_net::Refusal::Unsupported(*why).into());
            }
            if Instant::now() >= next_renewal {
                next_renewal = Instant::now() + RENEW_EVERY;
                self.renew();
            }
            if std::mem::take(&mut self.has_closed) {
                self.open();
            }
        }
    }

    fn map(&self) -> &Map {
        self.map.as_ref().expect("a tail starts with a map")
    }

    fn wake(&mut self) {
        for feed in self.feeds.values_mut() {
            feed.resting = false;
            self.has_closed |= feed.node.is_none();
        }
    }

    fn open(&mut self) {
        let map = self.map.as_ref().expect("a tail starts with a map");
        let now = Instant::now();
        let mut feed_snapshots = FastMap::<NodeId, usize>::default();
        for node in self.feeds.values().filter(|feed| feed.cursor.at().is_none()).filter_map(|feed| feed.node)
        {
            *feed_snapshots.entry(node).or_default() += 1;
        }
        for (&shard, feed) in self.feeds.iter_mut().filter(|(_, feed)| feed.node.is_none() && !feed.resting) {
            // A follower first, to spare the writer, and not the same one for all who tail a shard.
            let placement = map.placement(shard);
            let nodes = placement.nodes().cycle().skip_while(|node| *node != placement.writer);
            let count = placement.nodes().count();
            let first = 1 + self.luck % (count - 1).max(1);
            // Once a replica has trimmed the log, none is passed over, since a slow one may still have it.
            let choices = if feed.trimmed > 0 { 1 } else { count };
            let nodes = nodes.skip(first + feed.opening as usize % count).take(choices);
            let ping = |node| self.net.send(Peer::Node(node), &Message::Ping(None));
            let Some(node) = self.contacts.choose(now, nodes, ping) else { continue };
            if feed.cursor.at().is_none() {
                let asked = feed_snapshots.entry(node).or_default();
                if *asked >= FEED_SNAPSHOTS_AT_ONCE {
                    continue;
                }
                *asked += 1;
            }
            feed.opening += 1;
            (feed.node, feed.unanswered) = (Some(node), 0);
            let (id, start) = (FeedId { shard, track: 0, opening: feed.opening }, feed.cursor.restart());
            self.net.send(
                Peer::Node(node),
                &Message::FeedRequest(FeedRequest::Open {
                    feed: id,
                    start,
                    stories: true,
                    feed_filter: feed.filter,
                }),
            );
        }
    }

    fn renew(&mut self) {
        let (mut renewals, mut silent) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let receiving = self.net.take_receiving();
        for (&shard, feed) in &mut self.feeds {
            // A node's answers are queued behind any large message that it is sending.
            let is_receiving = feed.node.is_some_and(|node| receiving.contains(&Peer::Node(node)));
            feed.unanswered = if is_receiving { 0 } else { feed.unanswered + 1 };
            match feed.node {
                Some(node) if RENEW_EVERY * feed.unanswered > SILENT_AFTER => {
                    self.contacts.lose(node);
                    silent.push(shard);
                }
                Some(node) => {
                    renewals.entry(node).or_default().push(FeedId { shard, track: 0, opening: feed.opening })
                }
                None => {}
            }
        }
        silent.into_iter().for_each(|shard| self.close(shard));
        for (node, feeds) in renewals {
            self.net.send(Peer::Node(node), &Message::FeedRequest(FeedRequest::Renew(feeds)));
        }
        self.contacts.silent().for_each(|node| self.net.send(Peer::Node(node), &Message::Ping(None)));
        // Replicas move, so some node is asked for news of that each time.
        let map = self.map();
        if let Some(node) = map.nodes.keys().nth(zonedb_net::random() as usize % map.nodes.len()) {
            self.net.send(Peer::Node(*node), &Message::MapWanted { have: map.version });
        }
    }

    fn close(&mut self, shard: ShardId) {
        let feed = self.feeds.get_mut(&shard).expect("only a feed of ours is closed");
        feed.resting = true;
        if let Some(node) = feed.node.take() {
            let id = FeedId { shard, track: 0, opening: feed.opening };
            self.net.send(Peer::Node(node), &Message::FeedRequest(FeedRequest::Close(id)));
        }
    }

    /// Fails once no replica of some shard takes the admin token.
    fn note_refusals(&mut self, event: &Event) -> Result<()> {
        match event {
            Event::Message(peer, _) => _ = self.refusing.remove(peer),
            Event::Refused(peer, refusal @ Refusal::AdminToken) => {
                self.refusing.insert(*peer);
                let refuses = |node| self.refusing.contains(&Peer::Node(node));
                if self.feeds.keys().any(|shard| self.map().placement(*shard).nodes().all(refuses)) {
                    return Err(Error::Refused(*refusal));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn on_event(&mut self, event: Event) -> Result<()> {
        self.note_refusals(&event)?;
        match event {
            Event::Message(Peer::Node(node), _) => self.has_closed |= self.contacts.hear(node),
            Event::Broken(Peer::Node(node)) | Event::Refused(Peer::Node(node), _) => self.contacts.lose(node),
            _ => {}
        }
        match event {
            Event::Message(_, Message::FeedEvent(event)) => return self.on_feed_event(event),
            Event::Message(_, Message::Map(update)) => {
                Map::update(&mut self.map, update);
                self.map.iter().for_each(|map| self.net.set_map(map));
            }
            Event::Message(..) => {}
            Event::Broken(peer) | Event::Refused(peer, _) => {
                for feed in self.feeds.values_mut().filter(|feed| feed.node.map(Peer::Node) == Some(peer)) {
                    (feed.node, feed.resting) = (None, true);
                }
            }
        }
        Ok(())
    }

    fn on_feed_event(&mut self, event: FeedEvent) -> Result<()> {
        match event {
            FeedEvent::Batch { feed, batch, game_version } => {
                self.game_version = self.game_version.max(game_version);
                self.advance(feed, |cursor| cursor.on_batch(feed.shard, batch))
            }
            FeedEvent::Part { feed, index, part, game_version } => {
                self.game_version = self.game_version.max(game_version);
                self.advance(feed, |cursor| cursor.on_part(feed.shard, index, part))
            }
            FeedEvent::Sent(ends) => {
                ends.into_iter().for_each(|(feed, sent)| self.advance(feed, |cursor| cursor.on_sent(sent)));
            }
            FeedEvent::Ended { feed: id, why } => {
                // Twice round the replicas, since a try may have failed for another reason.
                let tries = 2 * usize::from(self.map().world.replicas);
                let Some(feed) = self.current(id) else { return Ok(()) };
                if why == Ending::Diverged {
                    return Err(Error::Diverged { shard: id.shard });
                }
                feed.trimmed += usize::from(why == Ending::Trimmed);
                let trimmed_after = feed.cursor.at().filter(|_| feed.trimmed >= tries);
                self.close(id.shard);
                if let Some(after) = trimmed_after {
                    self.feeds.remove(&id.shard);
                    self.trimmed.push(Error::Trimmed { shard: id.shard, after });
                }
            }
        }
        Ok(())
    }

    fn current(&mut self, id: FeedId) -> Option<&mut Feed> {
        self.feeds.get_mut(&id.shard).filter(|feed| feed.opening == id.opening && feed.node.is_some())
    }

    fn advance(
        &mut self,
        id: FeedId,
        step: impl FnOnce(&mut Cursor) -> std::result::Result<Option<Tailed>, Trouble>,
    ) {
        let Some(feed) = self.current(id) else { return };
        feed.unanswered = 0;
        match step(&mut feed.cursor) {
            Ok(None) => {}
            Ok(Some(tailed)) => {
                feed.trimmed = 0;
                self.has_closed |= matches!(tailed, Tailed::FeedSnapshot { .. });
                self.ready.push(tailed);
            }
            Err(Trouble) => self.close(id.shard),
        }
    }
}
