//! All that a shard's replicas agree on, and the only ways to change it.
//!
//! A `Txn` changes what queries see, and a `SystemChange` changes the rest. Neither reads what the other writes, so
//! a follower takes a batch's transactions and then its notes, in whatever order the writer mixed them.

use crate::archives::Archive;
use crate::calls::{Called, Calls};
use crate::delays::Delayed;
use crate::exchanges::Exchange;
use crate::leases::Leases;
use crate::lost_history::LostHistory;
use crate::mail::{Ack, DeferredTask, Envelope, Queue};
use crate::ordering::{self, Order, Slot};
use crate::parked::Parked;
use crate::payers::Payer;
use crate::row_metadata::{Pointer, Trail};
use crate::sessions::Earlier;
use crate::shared::UploadProgress;
use crate::tick_past::Past;
use crate::ticks::LastRun;
use crate::ticks::OldTick;
use crate::timers::Timer;
use serde::{Deserialize, Serialize};
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::mem::replace;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_format::log::{
    Batch, Change, DeadLetter, Expected, LoneUpdate, Receipt, RowMessage, RowMessageId, RowTransfer, Txn,
};
use zonedb_format::minting::KeyHistory;
use zonedb_format::registry::Fingerprint;
use zonedb_format::request::Outcome;
use zonedb_format::shared::Version;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::shared::RowEdit;
use zonedb_model::ticks::Interval;
use zonedb_model::{
    Cells, FastMap, Frontier, Grid, Key, Position, RowId, Seq, SessionId, ShardId, Stamp, TableId, Timestamp,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub id: ShardId,
    pub grid: Grid,
    pub position: Position,
    pub stamp: Stamp,
    pub rows: FastMap<RowId, Cells>,
    pub dependencies: Frontier,
    /// By source: the last envelope taken.
    pub inbox: FastMap<ShardId, Ack>,
    pub system_state: SystemState,
}

/// What only replicas know. A row that has never moved, been called or had a timer takes no room here.
/// The large values are shared, so that an image copies little.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SystemState {
    /// By destination. The rows in transit are those in these envelopes.
    pub outbox: FastMap<ShardId, Queue<Envelope>>,
    pub deferred_tasks: Queue<Arc<DeferredTask>>,
    pub trails: FastMap<RowId, Arc<Trail>>,
    pub pointers: FastMap<RowId, Pointer>,
    pub timers: FastMap<RowId, Vec<Timer>>,
    pub leases: FastMap<RowId, Leases>,
    pub calls: FastMap<RowId, Arc<Calls>>,
    /// Stands in for `Calls::forgotten` of every row that has no record.
    pub forgotten: Timestamp,
    pub minted: u64,
    pub loads: VecDeque<Loaded>,
    pub dead_letters: VecDeque<Arc<DeadLetter>>,
    /// No row message or timer here was made by a later game. It came after the rest, so a checkpoint has it at its end.
    #[serde(skip)]
    pub game_version: u64,
    /// A checkpoint has these after `game_version`.
    #[serde(skip)]
    pub parked: Parked,
    /// The call records of rows that have left, oldest first. A checkpoint has them after `parked`.
    #[serde(skip)]
    pub archives: FastMap<RowId, VecDeque<Archive>>,
    /// The start hooks that have succeeded in this zone.
    #[serde(skip)]
    pub started: Vec<String>,
    /// One for each tick that has ever changed something in this zone.
    #[serde(skip)]
    pub ticks: Vec<LastRun>,
    /// The calls that ran here and asked, by their positions. A checkpoint has them as notes.
    #[serde(skip)]
    pub exchanges: FastMap<Position, Arc<Exchange>>,
    /// For the rows that have ordered messages under way. None is empty. A checkpoint has them as notes.
    #[serde(skip)]
    pub orders: FastMap<RowId, Order>,
    /// The latest version of the shared tables that this zone has used or, in the shared shard, that there is.
    #[serde(skip)]
    pub shared_version: Version,
    #[serde(skip)]
    pub upload: Option<UploadProgress>,
    /// The parts of that upload that have not been applied, by their indexes.
    #[serde(skip)]
    pub staged: FastMap<u32, Arc<[RowEdit]>>,
    /// The large owners that are being moved or deleted, each with the number of those that are under way.
    #[serde(skip)]
    pub withheld: FastMap<RowId, u32>,
    /// The rows that have left beyond their rate of large moves, each with the shard that withholds it meanwhile.
    #[serde(skip)]
    pub detained: FastMap<(RowId, ShardId), ()>,
    /// For each of `ticks`, by its index: the periods of its earlier runs.
    #[serde(skip)]
    pub tick_pasts: FastMap<usize, Past>,
    /// For each of `ticks`, by its index: the tables for whose rows it has ever run, each with its last interval there.
    #[serde(skip)]
    pub tick_tables: FastMap<(usize, TableId), Interval>,
    /// The jobs that are never dropped from `loads`, because they may be run again. Each is with the digest of its rows.
    #[serde(skip)]
    pub jobs: FastMap<u64, u64>,
    /// Set once the zone has stopped. Only a restore clears it.
    #[serde(skip)]
    pub lost_history: Option<LostHistory>,
    /// Which of the counts below `minted` have been used, and by which cluster.
    #[serde(skip)]
    pub key_history: KeyHistory,
    /// The shards that any deleted row has been in whose key was minted, and has its home here.
    #[serde(skip)]
    pub visited_by_deleted: FastMap<ShardId, ()>,
    /// In a restored world: where the counts of keys begin that other restores were given.
    #[serde(skip)]
    pub key_limit: Option<u64>,
    /// The messages that have been set aside.
    #[serde(skip)]
    pub delayed: Delayed,
    /// The claims of the keys whose home this is, and copies of other shards' claims.
    #[serde(skip)]
    pub registry: FastMap<Key, Fingerprint>,
    /// The large owners whose rows are on their way here.
    #[serde(skip)]
    pub expected: FastMap<Expected, ()>,
    /// The row transfers that were made here and have not landed, by their positions and owners.
    #[serde(skip)]
    pub row_transfers: BTreeMap<(Position, RowId), RowTransfer>,
    /// For the steps of exchanges whose messages are parked, by their positions: what their row transfers' landings need.
    #[serde(skip)]
    pub landings: FastMap<Position, Frontier>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loaded {
    pub id: u64,
    pub position: Position,
    pub outcome: Outcome,
}

/// One change to the system state. `Batch::system_state` is a sequence of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SystemChange {
    Called(RowId, Called),
    Calls(RowId, Option<Arc<Calls>>),
    Trail(RowId, Option<Arc<Trail>>),
    Pointer(RowId, Option<Pointer>),
    Timers(RowId, Option<Vec<Timer>>),
    Leases(RowId, Option<Leases>),
    Forgotten(Timestamp),
    Minted(u64),
    Posted(Envelope),
    /// The first envelope for this shard has been acknowledged.
    Delivered(ShardId),
    DeferredTaskAdded(Arc<DeferredTask>),
    DeferredTaskDone,
    Loaded(Loaded),
    LoadForgotten,
    Dead(Arc<DeadLetter>),
    /// The oldest dead letter.
    DeadCleared,
    GameVersion(u64),
    /// Forgets the load at this index, because a later part of its job follows.
    LoadSuperseded(usize),
    Parked(Arc<RowMessage>),
    /// The oldest parked message to this row.
    Unparked(RowId),
    /// The row's record forgets the sessions whose calls were all born by this time.
    CallsExpired(RowId, Timestamp),
    /// The row's record becomes its newest archive.
    CallsArchived(RowId),
    /// The row's oldest archive.
    ArchiveExpired(RowId),
    /// A deferred task that goes before all that are waiting.
    DeferredTaskAddedFirst(Arc<DeferredTask>),
    /// The start hook of this name has succeeded.
    ZoneStarted(String),
    /// The first run of a tick's pass that has changed something.
    TickRan(LastRun),
    /// A later one, of the tick at this index in `SystemState::ticks`.
    TickContinued(usize, RowId),
    Exchange(Position, Option<Arc<Exchange>>),
    Order(RowId, Slot, Option<ordering::Entry>),
    SharedVersion(Version),
    Upload(Option<UploadProgress>),
    /// The part of an upload that has this index.
    Staged(u32, Option<Arc<[RowEdit]>>),
    Withheld(RowId, Option<u32>),
    /// The early ordered message in this slot becomes the last deferred task.
    EarlyReleased(RowId, Slot),
    TickPast(usize, Option<Past>),
    /// The period of the last run of the tick at this index, which has this length, joins its past.
    TickPeriodOver(usize, Interval),
    /// Retired, and ignored.
    HeldJob(u64, Option<()>),
    VisitedByDeleted(ShardId, Option<()>),
    KeyLimit(Option<u64>),
    Detained((RowId, ShardId), Option<()>),
    Delayed(Arc<RowMessage>),
    /// The oldest of this payer's delayed messages.
    Resumed(Payer),
    /// The sessions with a call that was born after this time leave the row's record, to travel with the row.
    CallsCarried(RowId, Timestamp),
    Expected(Expected, Option<()>),
    /// The parked message to this row that has this many older ones.
    UnparkedAt(RowId, usize),
    TickTable((usize, TableId), Option<Interval>),
    RowTransfer((Position, RowId), Option<RowTransfer>),
    Landings(Position, Option<Frontier>),
    /// Only earlier releases wrote this, and it is ignored.
    OldTicks(Option<Vec<OldTick>>),
    Job(u64, Option<u64>),
    KeyHistory(KeyHistory),
    Registered(Key, Option<Fingerprint>),
    LostHistory(Option<LostHistory>),
}

/// How to take back one step. They are applied last first.
#[derive(Clone, Debug)]
pub enum Undo {
    Row(RowId, Option<Cells>),
    Dependency(ShardId, Position),
    Inbox(ShardId, Option<Ack>),
    /// A note that replaces a value is undone by another.
    SystemChange(SystemChange),
    Session {
        row: RowId,
        caller: Key,
        id: SessionId,
        was: Option<Earlier>,
    },
    Posted(ShardId),
    Delivered(Envelope),
    DeferredTaskAdded,
    DeferredTaskAddedFirst,
    DeferredTaskDone(Arc<DeferredTask>),
    Loaded,
    LoadForgotten(usize, Loaded),
    Dead,
    DeadCleared(Arc<DeadLetter>),
    Parked(RowId),
    Unparked(Arc<RowMessage>, usize),
    Delayed(Payer),
    Resumed(Arc<RowMessage>),
    CallsArchived(RowId),
    ArchiveExpired(RowId, Archive),
    ZoneStarted,
    FirstTickRun,
    EarlyReleased(RowId, Slot, Arc<RowMessage>),
}

impl State {
    pub fn new(id: ShardId, grid: Grid) -> Self {
        Self {
            id,
            grid,
            position: Position(0),
            stamp: Stamp(0),
            rows: FastMap::default(),
            dependencies: Frontier::default(),
            inbox: FastMap::default(),
            system_state: SystemState::default(),
        }
    }

    /// A copy of just what a reader with this feed filter sees. Of the system state, that is the rows in transit, the expected
    /// owners, the row transfers, and the deferred tasks, which say which rows are condemned.
    pub fn visible(&self, feed_filter: FeedFilter) -> Self {
        let passing = self
            .rows
            .iter()
            .filter(|(id, cells)| feed_filter.passes(**id) || feed_filter.has_in_window(**id, cells.view()));
        let passing = || passing.map(|(id, cells)| (*id, cells.clone())).collect();
        Self {
            rows: if feed_filter == FeedFilter::ALL { self.rows.clone() } else { passing() },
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

    pub fn apply(&mut self, batch: &Batch) -> Result<(), Malformed> {
        let start = self.position;
        if batch.first != start.next() {
            return Err(Malformed);
        }
        let mut txns = &batch.txns[..];
        while !txns.is_empty() {
            match LoneUpdate::take(&mut txns) {
                Some(LoneUpdate { stamp, id, old, new }) => {
                    (self.position, self.stamp) = (self.position.next(), stamp);
                    self.rows.get_mut(&id).ok_or(Malformed)?.replace(old.columns(), new);
                }
                None => self.apply_txn(codec::take(&mut txns)?)?,
            }
        }
        for system_change in codec::each(&batch.system_state) {
            self.system_state.take(system_change?)?;
        }
        let whole = self.position.0 - start.0 == u64::from(batch.count) && self.stamp == batch.stamp;
        if whole { Ok(()) } else { Err(Malformed) }
    }

    fn apply_txn(&mut self, txn: Txn) -> Result<(), Malformed> {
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
                    self.rows.get_mut(&id).ok_or(Malformed)?.replace(old.view().columns(), new.view());
                    true
                }
                Change::Insert(row) | Change::Arrive(row) => self.rows.insert(row.id, row.cells).is_none(),
                Change::Delete(row) | Change::Purge(row) => self.rows.remove(&row.id).is_some(),
                Change::Depart { transit, old } => self.rows.remove(&transit.row.id) == old,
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

    pub fn undo(&mut self, undo: Undo) {
        let system_state = &mut self.system_state;
        match undo {
            Undo::Row(id, cells) => _ = put(&mut self.rows, id, cells),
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
                system_state.put_order(row, slot, Some(ordering::Entry::Early(row_message)));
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
}

impl SystemState {
    /// The notes that rebuild, from nothing, every part of the system state that was added after `archives`. A checkpoint
    /// ends with them, so a new part needs no place of its own in that format.
    pub fn later_notes(&self) -> Vec<SystemChange> {
        let mut system_changes = Vec::new();
        system_changes.extend(self.started.iter().cloned().map(SystemChange::ZoneStarted));
        system_changes.extend(self.ticks.iter().cloned().map(SystemChange::TickRan));
        system_changes.extend(
            self.exchanges.iter().map(|(at, exchange)| SystemChange::Exchange(*at, Some(exchange.clone()))),
        );
        for (row, order) in &self.orders {
            system_changes.extend(
                order.iter().map(|(slot, entry)| SystemChange::Order(*row, *slot, Some(entry.clone()))),
            );
        }
        system_changes.extend(
            Some(self.shared_version).filter(|it| *it != Version::default()).map(SystemChange::SharedVersion),
        );
        system_changes.extend(self.upload.map(|upload| SystemChange::Upload(Some(upload))));
        system_changes
            .extend(self.staged.iter().map(|(index, part)| SystemChange::Staged(*index, Some(part.clone()))));
        system_changes
            .extend(self.withheld.iter().map(|(owner, count)| SystemChange::Withheld(*owner, Some(*count))));
        system_changes.extend(
            self.tick_pasts.iter().map(|(index, past)| SystemChange::TickPast(*index, Some(past.clone()))),
        );
        system_changes.extend(
            self.tick_tables.iter().map(|(at, interval)| SystemChange::TickTable(*at, Some(*interval))),
        );
        system_changes.extend(self.detained.keys().map(|row| SystemChange::Detained(*row, Some(()))));
        system_changes
            .extend(self.registry.iter().map(|(key, owner)| SystemChange::Registered(*key, Some(*owner))));
        system_changes.extend(self.expected.keys().map(|it| SystemChange::Expected(*it, Some(()))));
        system_changes.extend(
            self.row_transfers
                .iter()
                .map(|(at, row_transfer)| SystemChange::RowTransfer(*at, Some(*row_transfer))),
        );
        system_changes.extend(
            self.landings
                .iter()
                .map(|(at, dependencies)| SystemChange::Landings(*at, Some(dependencies.clone()))),
        );
        system_changes.extend(self.lost_history.clone().map(|it| SystemChange::LostHistory(Some(it))));
        system_changes.extend(self.jobs.iter().map(|(job, digest)| SystemChange::Job(*job, Some(*digest))));
        system_changes.extend(
            Some(self.key_history.clone())
                .filter(|it| *it != KeyHistory::default())
                .map(SystemChange::KeyHistory),
        );
        system_changes.extend(
            self.visited_by_deleted.keys().map(|shard| SystemChange::VisitedByDeleted(*shard, Some(()))),
        );
        system_changes.extend(self.delayed.row_messages().cloned().map(SystemChange::Delayed));
        system_changes.extend(self.key_limit.map(|limit| SystemChange::KeyLimit(Some(limit))));
        system_changes
    }

    pub fn take(&mut self, system_change: SystemChange) -> Result<Undo, Malformed> {
        Ok(match system_change {
            SystemChange::Called(row, called) => self.take_call(row, called),
            SystemChange::Calls(row, calls) => {
                Undo::SystemChange(SystemChange::Calls(row, put(&mut self.calls, row, calls)))
            }
            SystemChange::Trail(row, trail) => {
                Undo::SystemChange(SystemChange::Trail(row, put(&mut self.trails, row, trail)))
            }
            SystemChange::Pointer(row, to) => {
                Undo::SystemChange(SystemChange::Pointer(row, put(&mut self.pointers, row, to)))
            }
            SystemChange::Timers(row, timers) => {
                Undo::SystemChange(SystemChange::Timers(row, put(&mut self.timers, row, timers)))
            }
            SystemChange::Leases(row, leases) => {
                Undo::SystemChange(SystemChange::Leases(row, put(&mut self.leases, row, leases)))
            }
            SystemChange::Exchange(at, new) => {
                Undo::SystemChange(SystemChange::Exchange(at, put(&mut self.exchanges, at, new)))
            }
            SystemChange::Order(row, slot, new) => {
                Undo::SystemChange(SystemChange::Order(row, slot, self.put_order(row, slot, new)))
            }
            SystemChange::Forgotten(born) => {
                Undo::SystemChange(SystemChange::Forgotten(replace(&mut self.forgotten, born)))
            }
            SystemChange::Minted(count) => {
                Undo::SystemChange(SystemChange::Minted(replace(&mut self.minted, count)))
            }
            SystemChange::GameVersion(new) => {
                Undo::SystemChange(SystemChange::GameVersion(replace(&mut self.game_version, new)))
            }
            SystemChange::SharedVersion(new) => {
                Undo::SystemChange(SystemChange::SharedVersion(replace(&mut self.shared_version, new)))
            }
            SystemChange::Upload(upload) => {
                Undo::SystemChange(SystemChange::Upload(replace(&mut self.upload, upload)))
            }
            SystemChange::Staged(index, part) => {
                Undo::SystemChange(SystemChange::Staged(index, put(&mut self.staged, index, part)))
            }
            SystemChange::Withheld(row, new) => {
                Undo::SystemChange(SystemChange::Withheld(row, put(&mut self.withheld, row, new)))
            }
            SystemChange::Detained(row, new) => {
                Undo::SystemChange(SystemChange::Detained(row, put(&mut self.detained, row, new)))
            }
            SystemChange::Registered(key, new) => {
                Undo::SystemChange(SystemChange::Registered(key, put(&mut self.registry, key, new)))
            }
            SystemChange::Expected(it, new) => {
                Undo::SystemChange(SystemChange::Expected(it, put(&mut self.expected, it, new)))
            }
            SystemChange::RowTransfer(at, Some(row_transfer)) => {
                Undo::SystemChange(SystemChange::RowTransfer(at, self.row_transfers.insert(at, row_transfer)))
            }
            SystemChange::RowTransfer(at, None) => {
                Undo::SystemChange(SystemChange::RowTransfer(at, self.row_transfers.remove(&at)))
            }
            SystemChange::Landings(at, new) => {
                Undo::SystemChange(SystemChange::Landings(at, put(&mut self.landings, at, new)))
            }
            SystemChange::EarlyReleased(row, slot) => self.release_early(row, slot)?,
            SystemChange::TickPast(at, new) => {
                Undo::SystemChange(SystemChange::TickPast(at, put(&mut self.tick_pasts, at, new)))
            }
            SystemChange::TickTable(at, new) => {
                Undo::SystemChange(SystemChange::TickTable(at, put(&mut self.tick_tables, at, new)))
            }
            SystemChange::OldTicks(_) => Undo::SystemChange(SystemChange::OldTicks(None)),
            SystemChange::TickPeriodOver(index, interval) => self.end_tick_period(index, interval)?,
            SystemChange::HeldJob(..) => Undo::SystemChange(system_change),
            SystemChange::LostHistory(new) => {
                Undo::SystemChange(SystemChange::LostHistory(replace(&mut self.lost_history, new)))
            }
            SystemChange::Job(job, new) => {
                Undo::SystemChange(SystemChange::Job(job, put(&mut self.jobs, job, new)))
            }
            SystemChange::KeyHistory(new) => {
                Undo::SystemChange(SystemChange::KeyHistory(replace(&mut self.key_history, new)))
            }
            SystemChange::VisitedByDeleted(shard, new) => Undo::SystemChange(SystemChange::VisitedByDeleted(
                shard,
                put(&mut self.visited_by_deleted, shard, new),
            )),
            SystemChange::KeyLimit(limit) => {
                Undo::SystemChange(SystemChange::KeyLimit(replace(&mut self.key_limit, limit)))
            }
            SystemChange::Posted(envelope) => {
                let to = envelope.to;
                self.outbox.entry(to).or_default().push(envelope);
                Undo::Posted(to)
            }
            SystemChange::Delivered(to) => {
                Undo::Delivered(self.outbox.get_mut(&to).and_then(Queue::pop).ok_or(Malformed)?)
            }
            SystemChange::DeferredTaskAdded(deferred_task) => {
                self.deferred_tasks.push(deferred_task);
                Undo::DeferredTaskAdded
            }
            SystemChange::DeferredTaskAddedFirst(deferred_task) => {
                self.deferred_tasks.push_first(deferred_task);
                Undo::DeferredTaskAddedFirst
            }
            SystemChange::ZoneStarted(name) => {
                self.started.push(name);
                Undo::ZoneStarted
            }
            SystemChange::TickRan(run) => self.take_tick_run(run),
            SystemChange::TickContinued(index, row) => self.continue_tick(index, row)?,
            SystemChange::DeferredTaskDone => {
                Undo::DeferredTaskDone(self.deferred_tasks.pop().ok_or(Malformed)?)
            }
            SystemChange::Parked(row_message) => {
                let row = row_message.addressee();
                self.parked.put(row_message, VecDeque::push_back);
                Undo::Parked(row)
            }
            SystemChange::Unparked(row) => {
                Undo::Unparked(self.parked.take(row, VecDeque::pop_front).ok_or(Malformed)?, 0)
            }
            SystemChange::UnparkedAt(row, index) => {
                Undo::Unparked(self.parked.take(row, |queue| queue.remove(index)).ok_or(Malformed)?, index)
            }
            SystemChange::Delayed(row_message) => {
                let payer = Payer::of_row_message(&row_message);
                self.delayed.put(row_message, VecDeque::push_back);
                Undo::Delayed(payer)
            }
            SystemChange::Resumed(payer) => {
                Undo::Resumed(self.delayed.take(payer, VecDeque::pop_front).ok_or(Malformed)?)
            }
            SystemChange::Loaded(loaded) => {
                self.loads.push_back(loaded);
                Undo::Loaded
            }
            SystemChange::LoadForgotten => Undo::LoadForgotten(0, self.loads.pop_front().ok_or(Malformed)?),
            SystemChange::LoadSuperseded(index) => {
                Undo::LoadForgotten(index, self.loads.remove(index).ok_or(Malformed)?)
            }
            SystemChange::Dead(row_message) => {
                self.dead_letters.push_back(row_message);
                Undo::Dead
            }
            SystemChange::DeadCleared => Undo::DeadCleared(self.dead_letters.pop_front().ok_or(Malformed)?),
            SystemChange::CallsExpired(row, through) => {
                let rest = self.calls.get(&row).ok_or(Malformed)?.forgetting(through);
                Undo::SystemChange(SystemChange::Calls(row, self.calls.insert(row, rest.into())))
            }
            SystemChange::CallsCarried(row, after) => {
                let rest = self.calls.get(&row).ok_or(Malformed)?.without_born_after(after);
                Undo::SystemChange(SystemChange::Calls(row, self.calls.insert(row, rest.into())))
            }
            SystemChange::CallsArchived(row) => {
                let calls = self.calls.remove(&row).ok_or(Malformed)?;
                let archive = Archive { latest_birth: calls.latest_birth(), calls };
                self.archives.entry(row).or_default().push_back(archive);
                Undo::CallsArchived(row)
            }
            SystemChange::ArchiveExpired(row) => {
                Undo::ArchiveExpired(row, self.pop_archive(row, VecDeque::pop_front).ok_or(Malformed)?)
            }
        })
    }

    fn pop_archive(
        &mut self,
        row: RowId,
        pop: fn(&mut VecDeque<Archive>) -> Option<Archive>,
    ) -> Option<Archive> {
        let Entry::Occupied(mut archives) = self.archives.entry(row) else { return None };
        let archive = pop(archives.get_mut());
        if archives.get().is_empty() {
            archives.remove();
        }
        archive
    }

    fn take_call(&mut self, row: RowId, called: Called) -> Undo {
        match self.calls.entry(row) {
            Entry::Occupied(entry) => {
                let (calls, caller, id) = (Arc::make_mut(entry.into_mut()), called.caller, called.session);
                Undo::Session { row, caller, id, was: calls.record(called) }
            }
            Entry::Vacant(entry) => {
                Arc::make_mut(entry.insert(Calls::new(self.forgotten).into())).record(called);
                Undo::SystemChange(SystemChange::Calls(row, None))
            }
        }
    }
}

/// Sets or removes a value, and returns the one before.
pub fn put<K: Hash + Eq, V>(map: &mut FastMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}
