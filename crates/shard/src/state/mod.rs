//! All that a shard's replicas agree on, and the only ways to change it.
//!
//! A `Txn` changes what queries see, and a `SystemChange` changes the rest. Neither reads what the other writes, so
//! a follower takes a batch's transactions and then its notes, in whatever order the writer mixed them.

pub mod image;
pub mod owners;
mod queries;
pub mod shared_tables;
pub mod sizes;
pub mod sort_key;

use crate::state::owners::{Owners, share_of};
use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_format::log::{Batch, Change, LoneUpdate, Lull, Receipt, RowMessageId, Txn};
use zonedb_format::shard::mail::Ack;
use zonedb_format::shard::order::OrderEntry;
use zonedb_format::shard::queue::Queue;
use zonedb_format::shard::system_state::{SystemState, Undo, put};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{
    Cells, CellsRef, ColumnSet, CowMap, FastMap, Frontier, Grid, Key, Position, RowId, Seq, ShardId, Stamp,
};

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    pub id: ShardId,
    pub grid: Grid,
    pub position: Position,
    pub stamp: Stamp,
    pub rows: CowMap<RowId, Cells>,
    pub dependencies: Frontier,
    /// By source: the last envelope taken.
    pub inbox: FastMap<ShardId, Ack>,
    pub system_state: SystemState,
}

fn is_seen(feed_filter: FeedFilter, id: RowId, cells: &Cells) -> bool {
    feed_filter.passes(id) || feed_filter.has_in_window(id, cells.view())
}

impl State {
    pub fn new(id: ShardId, grid: Grid) -> Self {
        Self {
            id,
            grid,
            position: Position(0),
            stamp: Stamp(0),
            rows: CowMap::default(),
            dependencies: Frontier::default(),
            inbox: FastMap::default(),
            system_state: SystemState::default(),
        }
    }

    /// A copy of just what a reader with this feed filter sees. Of the system state, that is the rows in transit, the expected
    /// owners, the row transfers, and the deferred tasks, which say which rows are condemned. A large shard shares all its
    /// rows instead, and they are filtered as they are read.
    pub fn visible(&self, feed_filter: FeedFilter) -> Self {
        let passing = || self.rows.iter().filter(|(id, cells)| is_seen(feed_filter, **id, cells));
        let passing = || passing().map(|(id, cells)| (*id, cells.clone())).collect();
        Self {
            rows: if feed_filter == FeedFilter::ALL || self.rows.is_large() {
                self.rows.clone()
            } else {
                passing()
            },
            dependencies: self.dependencies.clone(),
            inbox: self.inbox.clone(),
            system_state: SystemState {
                outbox: self.system_state.outbox.clone(),
                deferred_tasks: self.system_state.deferred_tasks.clone(),
                expected: self.system_state.expected.clone(),
                row_transfers: self.system_state.row_transfers.clone(),
                ..SystemState::default()
            },
            ..*self
        }
    }

    pub fn received(&self, source: ShardId) -> Seq {
        self.inbox.get(&source).map_or(Seq(0), |ack| ack.seq)
    }

    /// The lull that its last transaction belongs to, if any.
    #[inline]
    pub fn present_lull(&self) -> Option<Lull> {
        self.system_state.lull.filter(|lull| lull.last == self.position)
    }

    pub fn is_home_of(&self, row: RowId) -> bool {
        self.home(row.key()) == self.id
    }

    /// Where to ask next for a row. `None` if this shard speaks for it: it is here, or it does not exist
    /// and this is its home.
    pub fn route(&self, row: RowId) -> Option<ShardId> {
        if self.rows.contains_key(&row) {
            return None;
        }
        let next = self.system_state.pointers.get(&row).map_or(self.home(row.key()), |pointer| pointer.to);
        (next != self.id).then_some(next)
    }

    /// The id of a message that the next transaction sends.
    pub fn row_message_id(&self, index: u16) -> RowMessageId {
        RowMessageId { shard: self.id, position: self.position.next(), index }
    }

    /// The bytes waiting for `to`, which may be this shard.
    pub fn queued_bytes(&self, to: ShardId) -> usize {
        if to == self.id {
            self.system_state.deferred_tasks.bytes()
        } else {
            self.system_state.outbox.get(&to).map_or(0, Queue::bytes)
        }
    }

    pub fn apply(&mut self, batch: &Batch, owners: &mut Owners) -> Result<(), Malformed> {
        let start = self.position;
        if batch.first != start.next() {
            return Err(Malformed);
        }
        let mut txns = &batch.txns[..];
        while !txns.is_empty() {
            match LoneUpdate::take(&mut txns) {
                Some(LoneUpdate { stamp, id, old, new }) => {
                    (self.position, self.stamp) = (self.position.next(), stamp);
                    self.update(id, old.columns(), new, owners)?;
                }
                None => self.apply_txn(codec::take(&mut txns)?, owners)?,
            }
        }
        for system_change in codec::each(&batch.system_state) {
            let system_change = system_change?;
            owners.expect(self, &system_change);
            self.system_state.take(system_change)?;
        }
        let whole = self.position.0 - start.0 == u64::from(batch.count) && self.stamp == batch.stamp;
        if whole { Ok(()) } else { Err(Malformed) }
    }

    #[inline]
    fn update(
        &mut self,
        id: RowId,
        removed: ColumnSet,
        patch: CellsRef,
        owners: &mut Owners,
    ) -> Result<(), Malformed> {
        let cells = self.rows.get_mut(&id).ok_or(Malformed)?;
        let old = share_of(Some(cells));
        cells.replace(removed, patch);
        let new = share_of(Some(cells));
        owners.update(self, id, old, new);
        Ok(())
    }

    /// Sets or removes a row, and returns its old value.
    #[inline]
    pub fn put_row(&mut self, id: RowId, cells: Option<Cells>, owners: &mut Owners) -> Option<Cells> {
        let (new, old) = (share_of(cells.as_ref()), self.rows.put(id, cells));
        owners.update(self, id, share_of(old.as_ref()), new);
        old
    }

    fn apply_txn(&mut self, txn: Txn, owners: &mut Owners) -> Result<(), Malformed> {
        self.position = self.position.next();
        self.stamp = txn.stamp;
        for dependency in txn.dependencies {
            self.dependencies.set(dependency.shard, dependency.now);
        }
        if let Some(receipt) = txn.received {
            self.take_receipt(receipt);
        }
        for change in txn.changes {
            let fitted = match change {
                Change::Update { id, old, new } => {
                    self.update(id, old.view().columns(), new.view(), owners)?;
                    true
                }
                Change::Insert(row) | Change::Arrive(row) => {
                    self.put_row(row.id, Some(row.cells), owners).is_none()
                }
                Change::Delete(row) | Change::Purge(row) => self.put_row(row.id, None, owners).is_some(),
                Change::Depart { transit, old } => self.put_row(transit.row.id, None, owners) == old,
                Change::Condemn(id) => self.rows.contains_key(&id),
                Change::Expect(_) | Change::Complete(_) | Change::Give(_) | Change::Land(_) => true,
                Change::Release(_) | Change::Emit(_) | Change::Tombstone(_) => true,
            };
            if !fitted {
                return Err(Malformed);
            }
        }
        Ok(())
    }

    /// Records that the transaction at the current position took an envelope.
    pub fn take_receipt(&mut self, Receipt { from, seq }: Receipt) -> Undo {
        let ack = Ack { from: self.id, to: from, seq, position: self.position, stamp: self.stamp };
        Undo::Inbox(from, self.inbox.insert(from, ack))
    }

    /// The same as `undo`, for the state that `owners` is of.
    pub fn undo_with(&mut self, undo: Undo, owners: &mut Owners) {
        match undo {
            Undo::Row(id, cells) => return drop(self.put_row(id, cells, owners)),
            Undo::SystemChange(ref system_change) => owners.expect(self, system_change),
            _ => {}
        }
        self.undo(undo);
    }

    pub fn undo(&mut self, undo: Undo) {
        let system_state = &mut self.system_state;
        match undo {
            Undo::Row(id, cells) => _ = self.rows.put(id, cells),
            Undo::Dependency(shard, Position(0)) => self.dependencies.retain(|other| other != shard),
            Undo::Dependency(shard, was) => self.dependencies.set(shard, was),
            Undo::Inbox(source, ack) => _ = put(&mut self.inbox, source, ack),
            Undo::SystemChange(system_change) => {
                _ = system_state.take(system_change).expect("replacing a value cannot fail")
            }
            Undo::Session { row, caller, id, was } => {
                Arc::make_mut(system_state.calls.get_mut(&row).expect("the call was recorded"))
                    .revert(caller, id, was);
            }
            Undo::Posted(to) => {
                let queue = system_state.outbox.get_mut(&to).expect("an envelope was posted");
                queue.undo_push();
                if queue.next_seq() == Seq(1) {
                    system_state.outbox.remove(&to);
                }
            }
            Undo::Delivered(envelope) => {
                system_state.outbox.entry(envelope.to).or_default().undo_pop(envelope)
            }
            Undo::DeferredTaskAdded => system_state.deferred_tasks.undo_push(),
            Undo::DeferredTaskAddedFirst => system_state.deferred_tasks.undo_push_first(),
            Undo::DeferredTaskDone(deferred_task) => system_state.deferred_tasks.undo_pop(deferred_task),
            Undo::EarlyReleased(row, slot, row_message) => {
                system_state.deferred_tasks.undo_push();
                system_state.put_order(row, slot, Some(OrderEntry::Early(row_message)));
            }
            Undo::Loaded => _ = system_state.loads.pop_back(),
            Undo::LoadForgotten(index, loaded) => system_state.loads.insert(index, loaded),
            Undo::Parked(row) => _ = system_state.parked.take(row, VecDeque::pop_back),
            Undo::Unparked(row_message, index) => {
                system_state.parked.put(row_message, |queue, it| queue.insert(index, it))
            }
            Undo::Delayed(payer) => _ = system_state.delayed.take(payer, VecDeque::pop_back),
            Undo::Resumed(row_message) => system_state.delayed.put(row_message, VecDeque::push_front),
            Undo::ZoneStarted => _ = system_state.started.pop(),
            Undo::FirstTickRun => _ = system_state.ticks.pop(),
            Undo::Dead => _ = system_state.dead_letters.pop_back(),
            Undo::DeadCleared(row_message) => system_state.dead_letters.push_front(row_message),
            Undo::CallsArchived(row) => {
                let archive =
                    system_state.pop_archive(row, VecDeque::pop_back).expect("a record was archived");
                system_state.calls.insert(row, archive.calls);
            }
            Undo::ArchiveExpired(row, archive) => {
                system_state.archives.entry(row).or_default().push_front(archive)
            }
        }
    }

    /// Whether this is the shared shard, and not a zone.
    #[inline]
    pub fn is_shared(&self) -> bool {
        self.id == self.grid.shared_shard()
    }

    /// The home of a key whose row is in this shard. The shared shard is the home of all its rows.
    #[inline]
    pub fn home(&self, key: Key) -> ShardId {
        if self.is_shared() { self.id } else { self.grid.home(key) }
    }
}
