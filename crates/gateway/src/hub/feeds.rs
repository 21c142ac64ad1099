//! Takes each zone's feed from a node once, however many threads read it.
//!
//! A *reader* is a feed as a thread has opened it, and an *upstream* is a feed as the node serves it. A reader that
//! no upstream suits gets a new one, with the snapshot or the backlog that it asked for. When two upstreams of a zone
//! reach the same position, they become one, which has the readers of both and the union of their filters. Since the
//! positions are the same, no reader sees a gap or a repeat, and none ever waits for another to catch up.
//!
//! The hub does not look for lost messages. Each reader finds a gap by itself, and opens its feed again.

use super::{News, Output, Outputs};
use std::collections::BTreeMap;
use zonedb_format::feed::{EXPIRES_AFTER, Ending, FeedEvent, FeedId, FeedRequest, Part, Start};
use zonedb_format::log::Batch;
use zonedb_format::sifting::{Digest, Sifted};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::{FastMap, Moment, NodeId, Position, ShardId, Stamp, rare};

pub struct Feeds {
    /// No list is empty.
    zones: FastMap<(NodeId, ShardId), Vec<Upstream>>,
    openings: u64,
    /// For each thread, the size of the batches that it has been given and has not taken.
    backlogs: Vec<usize>,
    backlog_bytes: usize,
    next_expiry: Moment,
}

struct Upstream {
    id: FeedId,
    feed_filter: FeedFilter,
    /// Where a reader would have to start to get what comes next. It is `None` in the middle of a snapshot.
    next: Option<Start>,
    /// The stamp at that position, if it is known. Readers of a lost history must not share a feed with the others.
    stamp: Option<Stamp>,
    readers: Vec<Reader>,
}

struct Reader {
    thread: usize,
    id: FeedId,
    feed_filter: FeedFilter,
    renewed: Moment,
    /// Its renewal has not been answered yet.
    is_renewing: bool,
}

impl Feeds {
    pub fn new(threads: usize, backlog_bytes: usize) -> Self {
        let (zones, backlogs) = (FastMap::default(), vec![0; threads]);
        Self { zones, openings: 0, backlogs, backlog_bytes, next_expiry: Moment(0) }
    }

    pub fn len(&self) -> usize {
        self.zones.values().map(Vec::len).sum()
    }

    pub fn on_caught_up(&mut self, thread: usize) {
        self.backlogs[thread] = 0;
    }

    pub fn on_request(
        &mut self,
        now: Moment,
        thread: usize,
        node: NodeId,
        request: FeedRequest,
        out: &mut Outputs,
    ) {
        match request {
            FeedRequest::Open { feed: id, start, feed_filter, .. } => {
                self.open(
                    node,
                    Reader { thread, id, feed_filter, renewed: now, is_renewing: false },
                    start,
                    out,
                );
            }
            FeedRequest::Close(id) => {
                self.remove_readers(node, id.shard, |reader| (reader.thread, reader.id) == (thread, id));
                self.tidy(node, id.shard, out);
            }
            FeedRequest::Renew(ids) => {
                self.renew(now, thread, node, ids, out);
                self.expire(now, out);
            }
        }
    }

    fn open(&mut self, node: NodeId, reader: Reader, start: Start, out: &mut Outputs) {
        let FeedId { shard, track, .. } = reader.id;
        self.remove_readers(node, shard, |old| (old.thread, old.id.track) == (reader.thread, track));
        let upstreams = self.zones.entry((node, shard)).or_default();
        if let Some(upstream) = upstreams.iter_mut().find(|it| it.suits(start, reader.feed_filter)) {
            rare!("hub: a thread joins a feed that is open");
            upstream.readers.push(reader);
        } else {
            // An upstream that has just lost its only reader is replaced on its track, and so keeps its place in the
            // node's queue of snapshots.
            let replaced = upstreams.extract_if(.., |it| it.readers.is_empty()).next();
            let is_free = |track: &u8| upstreams.iter().all(|it| it.id.track != *track);
            let track = replaced.map(|it| it.id.track).or_else(|| (0..=u8::MAX).find(is_free));
            let id =
                FeedId { shard, track: track.expect("a thread reads on two tracks at most"), opening: 0 };
            let mut upstream = Upstream {
                id,
                feed_filter: reader.feed_filter,
                next: None,
                stamp: None,
                readers: vec![reader],
            };
            upstream.open(node, start, &mut self.openings, out);
            upstreams.push(upstream);
        }
        self.tidy(node, shard, out);
    }

    fn renew(&mut self, now: Moment, thread: usize, node: NodeId, ids: Vec<FeedId>, out: &mut Outputs) {
        let mut renewed = Vec::with_capacity(ids.len());
        for id in ids {
            let mut upstreams = self.zones.get_mut(&(node, id.shard)).into_iter().flatten();
            let upstream = upstreams.find_map(|upstream| {
                let reader = upstream.readers.iter_mut().find(|it| (it.thread, it.id) == (thread, id))?;
                (reader.renewed, reader.is_renewing) = (now, true);
                Some(upstream.id)
            });
            match upstream {
                Some(upstream) => renewed.push(upstream),
                None => tell(out, thread, node, FeedEvent::Ended { feed: id, why: Ending::NotHere(None) }),
            }
        }
        ask(out, node, FeedRequest::Renew(renewed));
    }

    /// Drops the readers that their threads no longer renew, as a node would.
    fn expire(&mut self, now: Moment, out: &mut Outputs) {
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRES_AFTER;
            for (node, shard) in self.zones.keys().copied().collect::<Vec<_>>() {
                self.remove_readers(node, shard, |reader| now - reader.renewed >= EXPIRES_AFTER);
                self.tidy(node, shard, out);
            }
        }
    }

    pub fn on_event(&mut self, node: NodeId, event: FeedEvent, out: &mut Outputs) {
        match event {
            FeedEvent::Batch { feed, batch, game_version } => {
                self.on_batch(node, feed, &batch, game_version, out)
            }
            FeedEvent::Part { feed, index, part, game_version } => {
                self.on_part(node, feed, (index, part), game_version, out)
            }
            FeedEvent::Sent(feeds) => self.on_sent(node, feeds, out),
            FeedEvent::Ended { feed, why } => {
                let Some(upstreams) = self.zones.get_mut(&(node, feed.shard)) else { return };
                for reader in upstreams.extract_if(.., |it| it.id == feed).flat_map(|it| it.readers) {
                    tell(out, reader.thread, node, FeedEvent::Ended { feed: reader.id, why });
                }
                self.tidy(node, feed.shard, out);
            }
        }
    }

    fn on_batch(&mut self, node: NodeId, feed: FeedId, batch: &Batch, game_version: u64, out: &mut Outputs) {
        let Some(upstream) = find(&mut self.zones, node, feed) else { return };
        let mut digest = None;
        for reader in &upstream.readers {
            // All else that waits for a thread is an answer to it, or is small, so this is what bounds its queue.
            if self.backlogs[reader.thread] >= self.backlog_bytes {
                rare!("hub: a slow thread misses a batch");
                continue;
            }
            let mut own = batch.clone();
            if !reader.feed_filter.opened().includes(upstream.feed_filter.opened()) {
                rare!("hub: a batch is filtered for one thread");
                let Ok(digest) = digest.get_or_insert_with(|| Digest::of(&batch.txns, batch.count)) else {
                    continue;
                };
                let mut sifted = Sifted::default();
                sifted.add(digest, reader.feed_filter);
                own.txns = sifted.finish().into();
            }
            self.backlogs[reader.thread] += size_of::<Output>() + own.txns.len();
            tell(out, reader.thread, node, FeedEvent::Batch { feed: reader.id, batch: own, game_version });
        }
        let last = Position(batch.first.0.saturating_add(batch.count.into()).saturating_sub(1));
        upstream.advance(last, Some(batch.stamp));
        self.merge(node, feed, out);
    }

    fn on_part(
        &mut self,
        node: NodeId,
        feed: FeedId,
        (index, part): (u32, Part),
        game_version: u64,
        out: &mut Outputs,
    ) {
        let Some(upstream) = find(&mut self.zones, node, feed) else { return };
        upstream.next.take_if(|next| matches!(next, Start::FeedSnapshot(_)));
        if let Part::End(outline) = &part {
            upstream.advance(outline.position, Some(outline.stamp));
        }
        for (reader, part) in upstream.readers.iter().zip(std::iter::repeat_n(part, upstream.readers.len())) {
            tell(out, reader.thread, node, FeedEvent::Part { feed: reader.id, index, part, game_version });
        }
        self.merge(node, feed, out);
    }

    fn on_sent(&mut self, node: NodeId, feeds: Vec<(FeedId, Option<Position>)>, out: &mut Outputs) {
        let mut by_thread = BTreeMap::<usize, Vec<_>>::new();
        for (feed, sent) in feeds {
            let Some(upstream) = find(&mut self.zones, node, feed) else { continue };
            // If the last batch was lost, the readers that ask for it again must not be given this upstream.
            sent.into_iter().for_each(|sent| upstream.advance(sent, None));
            for reader in &mut upstream.readers {
                if std::mem::take(&mut reader.is_renewing) {
                    by_thread.entry(reader.thread).or_default().push((reader.id, sent));
                }
            }
        }
        by_thread.into_iter().for_each(|(thread, sent)| tell(out, thread, node, FeedEvent::Sent(sent)));
    }

    /// Makes one upstream of `feed` and any other that is at the same position.
    fn merge(&mut self, node: NodeId, feed: FeedId, out: &mut Outputs) {
        let Some(upstreams) = self.zones.get_mut(&(node, feed.shard)).filter(|it| it.len() > 1) else {
            return;
        };
        let reached = upstreams.iter().find(|it| it.id == feed).map(|it| (it.next, it.stamp));
        let Some((Some(next @ Start::After(_)), stamp)) = reached else { return };
        let is_level = |it: &Upstream| it.next == Some(next) && (it.stamp.is_none() || it.stamp == stamp);
        let mut met: Vec<_> = upstreams.iter_mut().filter(|it| is_level(it)).collect();
        if met.len() < 2 {
            return;
        }
        rare!("hub: two feeds of a zone become one");
        let wanted = met.iter().fold(FeedFilter::default(), |all, it| all | it.wanted());
        let kept = met.iter().position(|it| it.feed_filter.opened().includes(wanted)).unwrap_or(0);
        let kept = met.swap_remove(kept);
        met.into_iter().for_each(|other| kept.readers.append(&mut other.readers));
        self.tidy(node, feed.shard, out);
    }

    fn remove_readers(&mut self, node: NodeId, shard: ShardId, which: impl Fn(&Reader) -> bool) {
        for upstream in self.zones.get_mut(&(node, shard)).into_iter().flatten() {
            upstream.readers.retain(|reader| !which(reader));
        }
    }

    /// Call when a zone's readers have changed. Closes the upstreams that have none, and fits the others' filters.
    fn tidy(&mut self, node: NodeId, shard: ShardId, out: &mut Outputs) {
        let Some(upstreams) = self.zones.get_mut(&(node, shard)) else { return };
        for unread in upstreams.extract_if(.., |it| it.readers.is_empty()) {
            ask(out, node, FeedRequest::Close(unread.id));
        }
        for upstream in upstreams.iter_mut() {
            let (has, wanted) = (upstream.feed_filter.opened(), upstream.wanted());
            if let Some(next @ Start::After(position)) = upstream.next
                && (!has.includes(wanted) || has.has_a_table_beyond(wanted))
            {
                rare!("hub: a shared feed gets another filter");
                upstream.feed_filter = wanted;
                let next = upstream.stamp.map_or(next, |stamp| Start::AfterStamped(position, stamp));
                upstream.open(node, next, &mut self.openings, out);
            }
        }
        if upstreams.is_empty() {
            self.zones.remove(&(node, shard));
        }
    }
}

impl Upstream {
    fn open(&mut self, node: NodeId, start: Start, openings: &mut u64, out: &mut Outputs) {
        *openings += 1;
        let (next, stamp) = split(start);
        (self.id.opening, self.next, self.stamp) = (*openings, Some(next), stamp);
        ask(
            out,
            node,
            FeedRequest::Open { feed: self.id, start, stories: false, feed_filter: self.feed_filter },
        );
    }

    /// Whether what comes next is what a new reader asks for. Snapshots are not filtered again.
    fn suits(&self, start: Start, feed_filter: FeedFilter) -> bool {
        let has_rows = match start {
            Start::FeedSnapshot(_) => self.feed_filter == feed_filter,
            Start::After(_) | Start::AfterStamped(..) => {
                self.feed_filter.opened().includes(feed_filter.opened())
            }
        };
        let (next, stamp) = split(start);
        has_rows
            && self.next == Some(next)
            && (stamp.is_none() || stamp == self.stamp)
            && !self.readers.is_empty()
    }

    /// The rows whose changes its readers need.
    fn wanted(&self) -> FeedFilter {
        self.readers.iter().fold(FeedFilter::default(), |all, reader| all | reader.feed_filter.opened())
    }

    fn advance(&mut self, position: Position, stamp: Option<Stamp>) {
        if !matches!(self.next, Some(Start::After(had)) if had >= position) {
            (self.next, self.stamp) = (Some(Start::After(position)), stamp);
        }
    }
}

/// A start without its stamp, and that stamp.
fn split(start: Start) -> (Start, Option<Stamp>) {
    match start {
        Start::AfterStamped(position, stamp) => (Start::After(position), Some(stamp)),
        other => (other, None),
    }
}

/// `None` for a feed that has been closed or opened again since.
fn find(
    zones: &mut FastMap<(NodeId, ShardId), Vec<Upstream>>,
    node: NodeId,
    feed: FeedId,
) -> Option<&mut Upstream> {
    zones.get_mut(&(node, feed.shard))?.iter_mut().find(|upstream| upstream.id == feed)
}

fn ask(out: &mut Outputs, node: NodeId, request: FeedRequest) {
    out.0.push(Output::Send(Peer::Node(node), Message::FeedRequest(request)));
}

fn tell(out: &mut Outputs, thread: usize, node: NodeId, event: FeedEvent) {
    out.deliver(thread, node, News::Message(Message::FeedEvent(event)));
}
