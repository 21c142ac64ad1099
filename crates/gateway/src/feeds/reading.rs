//! Reads each mirror's feed from one of its shard's replicas.
//!
//! A feed is opened at the writer, which hears of commits first, and moves on to the next replica
//! whenever its node is silent, out of touch or unable to serve. The mirror stays through all of that.

use super::Feeds;
use crate::context::Context;
use crate::mirror::{Mirror, Picture};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::feed::{Ending, FeedEvent, FeedId, FeedRequest, Outline, Part, Since, Start};
use zonedb_model::log::Batch;
use zonedb_model::{Message, Moment, NodeId, Position, ShardId, rare};

const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A feed whose node answers pings, and has not spoken of it for this long, is opened again.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(1500);
/// A shard counts as stalled for this long after its feed last failed, unless a batch comes.
const TROUBLE_LASTS: Duration = Duration::from_millis(1500);

impl Feeds {
    /// Whether no replica of the shard has known of a writer for `span`.
    pub fn is_stalled(&self, now: Moment, shard: ShardId, span: Duration) -> bool {
        let trouble = self.feeds.get(&shard).and_then(|feed| feed.trouble);
        trouble.is_some_and(|(first, last)| last - first >= span && now - last < TROUBLE_LASTS)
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

    /// Opens a feed whose pause is over, gives up on a silent node, and goes back to the writer when it can.
    pub(super) fn tend(&mut self, cx: &mut Context, shard: ShardId) {
        let (now, feed, writer) = (cx.now, &self.feeds[&shard], cx.cluster.writer(shard));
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

    pub(super) fn open(&mut self, cx: &mut Context, shard: ShardId) {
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

    pub(super) fn renew(&mut self, cx: &mut Context) {
        let mut by_node = BTreeMap::<NodeId, Vec<FeedId>>::new();
        for feed in self.feeds.values().filter(|feed| feed.opens_at.is_none()) {
            by_node.entry(feed.node).or_default().push(feed.id);
        }
        for (node, feeds) in by_node {
            cx.cluster.reach(cx.now, node, &mut cx.effects);
            cx.effects.send(node, Message::FeedRequest(FeedRequest::Renew(feeds)));
        }
    }
}
