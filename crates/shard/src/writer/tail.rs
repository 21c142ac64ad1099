//! A writer's uncommitted work: the batch being filled, those not yet handed out, and how to undo it all.

use crate::limits::BATCH_BYTES;
use crate::outputs::News;
use crate::state::State;
use crate::state::owners::Owners;
use bytes::Bytes;
use std::collections::VecDeque;
use std::mem::take;
use zonedb_format::FeedFilter;
use zonedb_format::log::{Batch, Story, Txn};
use zonedb_format::shard::mail::Ack;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::system_state::Undo;
use zonedb_model::access::Kick;
use zonedb_model::{Position, ShardId, Stamp, codec};

pub struct Tail {
    committed: (Position, Stamp),
    /// Oldest first.
    undos: VecDeque<Undo>,
    open: Open,
    ready: VecDeque<Batch>,
    sealed: VecDeque<Sealed>,
    sealed_bytes: usize,
}

/// It may have notes and no transaction yet. Those wait for one, and may be lost.
#[derive(Default)]
struct Open {
    count: u32,
    txns: Vec<u8>,
    stories: Vec<u8>,
    system_state: Vec<u8>,
    undos: usize,
    news: News,
}

/// What is left to do when a batch commits.
struct Sealed {
    last: (Position, Stamp),
    bytes: usize,
    undos: usize,
    news: News,
}

impl Open {
    fn bytes(&self) -> usize {
        self.txns.len() + self.stories.len() + self.system_state.len()
    }
}

impl Tail {
    pub fn new(state: &State) -> Self {
        Self {
            committed: (state.position, state.stamp),
            undos: VecDeque::new(),
            open: Open::default(),
            ready: VecDeque::new(),
            sealed: VecDeque::new(),
            sealed_bytes: 0,
        }
    }

    pub fn committed(&self) -> Position {
        self.committed.0
    }

    pub fn bytes(&self) -> usize {
        self.sealed_bytes + if self.open.count > 0 { self.open.bytes() } else { 0 }
    }

    pub fn largest_batch(&self) -> usize {
        self.sealed.iter().map(|batch| batch.bytes).max().unwrap_or(0)
    }

    pub fn keep(&mut self, undo: Undo) {
        self.undos.push_back(undo);
        self.open.undos += 1;
    }

    /// Logs a note, and takes it just as a follower will.
    pub fn note(&mut self, state: &mut State, system_change: SystemChange) {
        codec::append(&system_change, &mut self.open.system_state);
        self.keep(state.system_state.take(system_change).expect("a writer's notes fit its books"));
    }

    pub fn announce_envelope(&mut self, to: ShardId) {
        self.open.news.posted.push(to);
    }

    pub fn announce_ack(&mut self, ack: Ack) {
        self.open.news.acks.push(ack);
    }

    pub fn announce_kick(&mut self, kick: Kick) {
        self.open.news.kicks.push(kick);
    }

    pub fn append(&mut self, txn: &Txn, story: &Story) {
        codec::append(txn, &mut self.open.txns);
        codec::append(story, &mut self.open.stories);
        self.open.count += 1;
    }

    #[inline]
    pub fn is_batch_full(&self) -> bool {
        self.open.bytes() >= BATCH_BYTES
    }

    /// Whether the batch that is being filled has any transaction.
    pub fn has_open_transactions(&self) -> bool {
        self.open.count > 0
    }

    /// Whether the next batch to replicate has yet to be closed.
    pub fn is_open_batch_next(&self) -> bool {
        self.ready.is_empty() && self.open.count > 0
    }

    pub fn take_batch(&mut self) -> Option<Batch> {
        self.ready.pop_front()
    }

    pub(super) fn close(&mut self, state: &State) {
        let open = &mut self.open;
        let bytes = open.bytes();
        let all = Bytes::from([&open.txns[..], &open.stories, &open.system_state].concat());
        let (stories_start, system_state_start) = (open.txns.len(), bytes - open.system_state.len());
        self.ready.push_back(Batch {
            first: Position(state.position.0 + 1 - u64::from(open.count)),
            count: take(&mut open.count),
            stamp: state.stamp,
            txns: all.slice(..stories_start),
            stories: all.slice(stories_start..system_state_start),
            system_state: all.slice(system_state_start..),
        });
        for buffer in [&mut open.txns, &mut open.stories, &mut open.system_state] {
            buffer.clear();
            buffer.shrink_to(BATCH_BYTES / 8);
        }
        let last = (state.position, state.stamp);
        self.sealed.push_back(Sealed {
            last,
            bytes,
            undos: take(&mut open.undos),
            news: take(&mut open.news),
        });
        self.sealed_bytes += bytes;
    }

    pub fn commit(&mut self, position: Position) -> News {
        let mut news = News::default();
        while let Some(mut batch) = self.sealed.pop_front_if(|batch| batch.last.0 <= position) {
            self.committed = batch.last;
            self.sealed_bytes -= batch.bytes;
            self.undos.drain(..batch.undos);
            news.posted.append(&mut batch.news.posted);
            news.acks.append(&mut batch.news.acks);
            news.kicks.append(&mut batch.news.kicks);
        }
        assert!(self.committed() >= position, "position {position} does not end a sealed batch");
        // Otherwise each of a node's shards would keep the room that its part of a bulk load took.
        self.undos.shrink_to(4 * self.undos.len() + 512);
        news.posted.sort_unstable();
        news.posted.dedup();
        news.acks.sort_unstable_by_key(|ack| (ack.to, std::cmp::Reverse(ack.seq)));
        news.acks.dedup_by_key(|ack| ack.to);
        news
    }

    /// The same as `rewind`, for a copy made by `State::visible`.
    pub fn rewind_visible(&self, state: &mut State, feed_filter: FeedFilter) {
        let is_visible = |undo: &&Undo| match undo {
            Undo::Row(id, _) => feed_filter.carries(*id),
            Undo::DeferredTaskAdded
            | Undo::DeferredTaskAddedFirst
            | Undo::DeferredTaskDone(_)
            | Undo::EarlyReleased(..) => true,
            Undo::SystemChange(system_change) => {
                matches!(system_change, SystemChange::Expected(..) | SystemChange::RowTransfer(..))
            }
            other => {
                matches!(other, Undo::Dependency(..) | Undo::Inbox(..) | Undo::Posted(_) | Undo::Delivered(_))
            }
        };
        self.undos.iter().rev().filter(is_visible).for_each(|undo| state.undo(undo.clone()));
        (state.position, state.stamp) = self.committed;
    }

    /// Takes the writer's own state back to the committed position.
    pub fn rewind_with(&self, state: &mut State, owners: &mut Owners) {
        self.undos.iter().rev().for_each(|undo| state.undo_with(undo.clone(), owners));
        (state.position, state.stamp) = self.committed;
    }

    /// The same for a copy of it.
    pub fn rewind(&self, state: &mut State) {
        self.undos.iter().rev().for_each(|undo| state.undo(undo.clone()));
        (state.position, state.stamp) = self.committed;
    }
}
