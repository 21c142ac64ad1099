//! Serves a shard's committed transactions to gateways and auditors.
//!
//! A feed is a cursor into the log, so it costs no memory however far behind it is. One that is level is sent each
//! batch as it is applied. Pictures and backlogs draw on the node's budget, so they never stall a writer.

use super::Replica;
use crate::commons::Commons;
use crate::log::Log;
use crate::wire::Health;
use bytes::Bytes;
use std::iter::Peekable;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::feed::{
    EXPIRES_AFTER, Ending, FeedEvent, FeedId, Outline, Part, RETENTION_SLACK, Since, Start,
};
use zonedb_model::log::Batch;
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Message, Moment, Peer, Position, Sieve, rare};
use zonedb_shard::Rows;

/// A replica that has had no leader for this long sends its readers elsewhere.
const LEADERLESS_MAX: Duration = Duration::from_millis(600);
/// How long a feed waits when the budget is spent.
const PAUSE: Duration = Duration::from_millis(2);
/// The least past that is sent beyond what was asked for, so that the next resumer finds it at the gateway.
const EXTRA_PAST: Duration = Duration::from_secs(2);
/// What a row or a batch is counted as, beyond its bytes.
const OVERHEAD_BYTES: usize = 24;
const FEEDS_MAX: usize = 4096;

pub struct Feed {
    reader: Peer,
    id: FeedId,
    detail: Detail,
    renewed: Moment,
    stage: Stage,
}

/// What a reader gets of each batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Detail {
    pub stories: bool,
    pub sieve: Sieve,
}

/// The transactions of each entry that has just been sifted, for the next reader with the same sieve.
type Prepared = FastMap<(u64, Sieve), Bytes>;

enum Stage {
    /// The picture is taken when its turn comes.
    Queued(Option<Since>),
    Picture(Box<Picture>),
    /// `level` says that it had all that was applied when last looked at.
    Batches {
        next: u64,
        sent: Position,
        level: bool,
    },
}

struct Picture {
    rows: Peekable<Rows>,
    /// It ends just after the picture's own entry.
    past: Range<u64>,
    outline: Outline,
    parts: u32,
}

impl Replica {
    pub fn open_feed(&mut self, node: &mut Commons, reader: Peer, id: FeedId, start: Start, detail: Detail) {
        if self.feeds.iter().any(|feed| feed.reader == reader && feed.id.opening >= id.opening) {
            return;
        }
        self.feeds.retain(|feed| feed.reader != reader);
        let stage = match start {
            _ if !self.may_serve(node) || self.feeds.len() >= FEEDS_MAX => {
                return end(node, reader, id, Ending::NotHere(self.writer_hint(node)));
            }
            Start::Picture(since) => Stage::Queued(since),
            Start::After(sent) if sent < self.log().base().position => {
                rare!("node: a feed asked for what was trimmed");
                return end(node, reader, id, Ending::Trimmed);
            }
            Start::After(sent) => {
                let next = self.log().first_not(|slot| slot.position <= sent).min(self.applied + 1);
                Stage::Batches { next, sent, level: false }
            }
        };
        self.feeds.push(Feed { reader, id, detail, renewed: node.now, stage });
    }

    /// A follower on an unwell node would lag, so it leaves its readers to the writer.
    fn may_serve(&self, node: &Commons) -> bool {
        let has_better = self.leading.is_none() && self.leader().is_some();
        self.caught_up && !(node.health() >= Health::Unwell && has_better)
    }

    pub fn close_feed(&mut self, reader: Peer, id: FeedId) {
        self.feeds.retain(|feed| (feed.reader, feed.id) != (reader, id));
    }

    /// `None` for a feed that it does not know. Otherwise the last position sent, if its picture is done.
    pub fn renew_feed(&mut self, now: Moment, reader: Peer, id: FeedId) -> Option<Option<Position>> {
        let feed = self.feeds.iter_mut().find(|feed| (feed.reader, feed.id) == (reader, id))?;
        feed.renewed = now;
        Some(if let Stage::Batches { sent, .. } = feed.stage { Some(sent) } else { None })
    }

    pub(super) fn expire_feeds(&mut self, node: &Commons) {
        self.feeds.retain(|feed| node.now - feed.renewed < EXPIRES_AFTER);
    }

    pub(super) fn end_feeds(&mut self, node: &mut Commons) {
        let why = Ending::NotHere(self.writer_hint(node));
        self.feeds.drain(..).for_each(|feed| end(node, feed.reader, feed.id, why));
    }

    pub(super) fn tend_feeds(&mut self, node: &mut Commons) {
        if !self.may_serve(node) {
            self.end_feeds(node);
        } else if self.leaderless_for(node.now) >= LEADERLESS_MAX {
            let drained = |feed: &mut Feed| matches!(feed.stage, Stage::Batches { level: true, .. });
            for feed in self.feeds.extract_if(.., drained) {
                rare!("node: a feed ended for want of a leader");
                end(node, feed.reader, feed.id, Ending::Leaderless);
            }
        }
    }

    /// The oldest entry that some feed has yet to send.
    pub(super) fn oldest_fed(&self) -> Option<u64> {
        let next = |feed: &Feed| match &feed.stage {
            Stage::Queued(_) => None,
            Stage::Picture(picture) => Some(picture.past.start),
            Stage::Batches { next, .. } => Some(*next),
        };
        self.feeds.iter().filter_map(next).min()
    }

    /// Returns when to go on, if the budget ran out.
    pub(super) fn pump_feeds(&mut self, node: &mut Commons) -> Option<Moment> {
        let mut feeds = std::mem::take(&mut self.feeds);
        let (mut starved, mut prepared) = (false, Prepared::default());
        let upto = if Bug::FeedUncommitted.is_planted() { self.log().end().index } else { self.applied };
        for feed in &mut feeds {
            while !matches!(feed.stage, Stage::Batches { .. }) && node.budgets.feed_bytes > 0 {
                self.pump_picture(node, feed);
            }
            starved |= !feed.pump_batches(node, self.log(), upto, &mut prepared);
        }
        self.feeds = feeds;
        starved.then(|| node.now + PAUSE)
    }

    fn pump_picture(&mut self, node: &mut Commons, feed: &mut Feed) {
        let bytes = match &mut feed.stage {
            Stage::Queued(since) => {
                feed.stage = Stage::Picture(Box::new(self.take_picture(node, *since)));
                self.machine.shard().row_count() * OVERHEAD_BYTES
            }
            Stage::Picture(picture) => {
                let (part, bytes) =
                    picture.next_part(self.log(), feed.detail, node.config.limits.piece_bytes);
                let index = picture.parts;
                picture.parts += 1;
                if let Part::End(outline) = &part {
                    feed.stage =
                        Stage::Batches { next: picture.past.end, sent: outline.position, level: false };
                }
                node.send(feed.reader, Message::FeedEvent(FeedEvent::Part { feed: feed.id, index, part }));
                bytes
            }
            Stage::Batches { .. } => 0,
        };
        node.budgets.feed_bytes = node.budgets.feed_bytes.saturating_sub(bytes);
    }

    fn take_picture(&mut self, node: &Commons, since: Option<Since>) -> Picture {
        let image = self.machine.shard().image();
        let end = self.applied + 1;
        let past = since.map_or(end, |since| self.start_of_past(node, since).min(end))..end;
        let before = self.log().base_at(past.start - 1).expect("the past is within the log");
        let outline = Outline { stamp_before_past: before.stamp, ..image.outline() };
        Picture { rows: image.into_rows().peekable(), past, outline, parts: 0 }
    }

    /// What was asked for and about as much again, but only within the retention.
    fn start_of_past(&self, node: &Commons, since: Since) -> u64 {
        let log = self.log();
        let asked = log.first_not(|slot| match since {
            Since::Position(position) => slot.position <= position,
            Since::Stamp(stamp) => slot.stamp <= stamp,
        });
        let age = log.slot(asked).map_or(Duration::ZERO, |slot| node.now - slot.at);
        let reach = (age + age.max(EXTRA_PAST)).min(node.map().world.retention + RETENTION_SLACK);
        log.first_not(|slot| node.now - slot.at > reach)
    }
}

impl Feed {
    /// Returns whether it has now been sent all that is applied.
    fn pump_batches(&mut self, node: &mut Commons, log: &Log, applied: u64, prepared: &mut Prepared) -> bool {
        let Stage::Batches { next, sent, level } = &mut self.stage else { return false };
        while *next <= applied && (*level || node.budgets.feed_bytes > 0) {
            if let Some(batch) = log.batch(*next).filter(|batch| batch.last() > *sent) {
                let (batch, bytes) = self.detail.prepare(batch, *next, prepared);
                if !*level {
                    node.budgets.feed_bytes = node.budgets.feed_bytes.saturating_sub(bytes);
                }
                *sent = batch.last();
                node.send(self.reader, Message::FeedEvent(FeedEvent::Batch { feed: self.id, batch }));
            }
            *next += 1;
        }
        *level = *next > applied;
        *level
    }
}

impl Picture {
    /// Returns its size too.
    fn next_part(&mut self, log: &Log, detail: Detail, limit: usize) -> (Part, usize) {
        let mut bytes = 0;
        let mut rows = Vec::new();
        while let Some(row) = self.rows.next_if(|_| bytes < limit) {
            if detail.sieve.passes(row.id) {
                bytes += row.cells.view().bytes().len() + OVERHEAD_BYTES;
                rows.push(row);
            }
        }
        if !rows.is_empty() {
            return (Part::Rows(rows), bytes);
        }
        let mut batches = Vec::new();
        while bytes < limit
            && let Some(index) = self.past.next()
        {
            if let Some((batch, size)) =
                log.batch(index).map(|batch| detail.prepare(batch, index, &mut Prepared::default()))
            {
                bytes += size;
                batches.push(batch);
            }
        }
        if batches.is_empty() {
            (Part::End(std::mem::take(&mut self.outline)), 0)
        } else {
            (Part::Past(batches), bytes)
        }
    }
}

impl Detail {
    /// Returns the work that it took too, in bytes.
    fn prepare(self, batch: Batch, index: u64, prepared: &mut Prepared) -> (Batch, usize) {
        let stories = if self.stories { batch.stories.clone() } else { Bytes::new() };
        let bytes = batch.txns.len() + stories.len() + OVERHEAD_BYTES;
        let sift = || self.sieve.sift(&batch).expect("a committed batch can be read");
        let txns = match self.sieve {
            Sieve::ALL => batch.txns.clone(),
            sieve => prepared.entry((index, sieve)).or_insert_with(sift).clone(),
        };
        (Batch { txns, stories, books: Bytes::new(), ..batch }, bytes)
    }
}

fn end(node: &mut Commons, reader: Peer, feed: FeedId, why: Ending) {
    node.send(reader, Message::FeedEvent(FeedEvent::Ended { feed, why }));
}
