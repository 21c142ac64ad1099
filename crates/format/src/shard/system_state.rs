//! The part of a shard's state that no query sees, how each change applies to it, and how that is undone.

use crate::log::{DeadLetter, Expected, Lull, RowMessage, RowTransfer};
use crate::minting::KeyHistory;
use crate::registry::Fingerprint;
use crate::shard::age::Age;
use crate::shard::calls::{Archive, Called, Calls};
use crate::shard::delayed::Delayed;
use crate::shard::leases::Leases;
use crate::shard::mail::{Ack, DeferredTask, Envelope};
use crate::shard::order::{Order, OrderEntry, Slot};
use crate::shard::parked::Parked;
use crate::shard::payers::Payer;
use crate::shard::queue::Queue;
use crate::shard::row_metadata::{Pointer, Trail};
use crate::shard::sessions::Earlier;
use crate::shard::system_change::{Exchange, Loaded, LostHistory, SystemChange, UploadProgress};
use crate::shard::tick_past::Past;
use crate::shard::ticks::{LastRun, TurnSpans};
use crate::shard::timers::Timer;
use crate::shared::Version;
use serde::{Deserialize, Serialize};
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::Hash;
use std::mem::replace;
use std::sync::Arc;
use zonedb_model::codec::Malformed;
use zonedb_model::shared::RowEdit;
use zonedb_model::ticks::{Interval, TickDef};
use zonedb_model::{
    CallId, Cells, CowMap, FastMap, Frontier, Key, Position, RowId, SessionId, ShardId, TableId, Timestamp,
};

/// What only replicas know. A row that has never moved, been called or had a timer takes no room here.
/// The large values are shared, so that an image copies little. Its fields are stored in order, in the latest layout of a
/// [checkpoint](crate::checkpoint::shard).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SystemState {
    /// By destination. The rows in transit are those in these envelopes.
    pub outbox: FastMap<ShardId, Queue<Envelope>>,
    pub deferred_tasks: Queue<Arc<DeferredTask>>,
    pub trails: CowMap<RowId, Arc<Trail>>,
    pub pointers: CowMap<RowId, Pointer>,
    pub timers: CowMap<RowId, Vec<Timer>>,
    pub leases: CowMap<RowId, Leases>,
    pub calls: CowMap<RowId, Arc<Calls>>,
    /// Stands in for `Calls::forgotten` of every row that has no record.
    pub forgotten: Timestamp,
    pub minted: u64,
    pub loads: VecDeque<Loaded>,
    pub dead_letters: VecDeque<Arc<DeadLetter>>,
    /// No row message or timer here was made by a later game.
    pub game_version: u64,
    /// The messages that cannot go on yet.
    pub parked: Parked,
    /// The call records of rows that have left, oldest first.
    pub archives: CowMap<RowId, VecDeque<Archive>>,
    /// The start hooks that have succeeded in this zone.
    pub started: Vec<String>,
    /// One for each tick that has ever changed something in this zone.
    pub ticks: Vec<LastRun>,
    /// The calls that ran here and asked, by their positions.
    pub exchanges: CowMap<Position, Arc<Exchange>>,
    /// For the rows that have ordered messages under way. None is empty.
    pub orders: CowMap<RowId, Order>,
    /// The latest version of the shared tables that this zone has used or, in the shared shard, that there is.
    pub shared_version: Version,
    pub upload: Option<UploadProgress>,
    /// The parts of that upload that have not been applied, by their indexes.
    pub staged: FastMap<u32, Arc<[RowEdit]>>,
    /// The large owners that are being moved or deleted, each with the number of those that are under way.
    pub withheld: FastMap<RowId, u32>,
    /// The rows that have left beyond their rate of large moves, each with the shard that withholds it meanwhile.
    pub detained: FastMap<(RowId, ShardId), ()>,
    /// For each of `ticks`, by its index: the periods of its earlier runs.
    pub tick_pasts: FastMap<usize, Past>,
    /// For each of `ticks`, by its index: the tables for whose rows it has ever run, each with its last interval there.
    pub tick_tables: FastMap<(usize, TableId), Interval>,
    /// The jobs that are never dropped from `loads`, because they may be run again. Each is with the digest of its rows.
    pub jobs: FastMap<u64, u64>,
    /// Set once the zone has stopped. Only a restore clears it.
    pub lost_history: Option<LostHistory>,
    /// Which of the counts below `minted` have been used, and by which cluster.
    pub key_history: KeyHistory,
    /// The shards that any deleted row has been in whose key was minted, and has its home here.
    pub visited_by_deleted: FastMap<ShardId, ()>,
    /// In a restored world: where the counts of keys begin that other restores were given.
    pub key_limit: Option<u64>,
    /// The messages that have been set aside.
    pub delayed: Delayed,
    /// The claims of the keys whose home this is, and copies of other shards' claims.
    pub registry: CowMap<Key, Fingerprint>,
    /// The large owners whose rows are on their way here.
    pub expected: FastMap<Expected, ()>,
    /// The row transfers that were made here and have not landed, by their positions and owners.
    pub row_transfers: BTreeMap<(Position, RowId), RowTransfer>,
    /// For the steps of exchanges whose messages are parked, by their positions: what their row transfers' landings need.
    pub landings: FastMap<Position, Frontier>,
    /// The latest.
    pub lull: Option<Lull>,
    /// The last few that a new writer has ended with an empty transaction, by its position.
    pub earlier_lulls: BTreeMap<Position, Lull>,
    /// Slow repeating timers have fired up to this time and row, whatever `timers` says.
    pub idle_cursor: Option<(Timestamp, RowId)>,
    /// The rows for which that is not so, with when each of their `timers` is next due.
    pub lagging: BTreeMap<RowId, Vec<Timestamp>>,
    /// The calls whose gifts have reached each withheld owner. They are kept only for an owner that has an entry without a
    /// call.
    pub givers: BTreeSet<(RowId, Option<CallId>)>,
    /// For each of the game's ticks: when the zone and its rows have last had their turns. None is empty.
    pub last_turns: BTreeMap<TickDef, TurnSpans>,
    /// How old the records of calls are, as a writer has last noted it.
    pub age: Option<Age>,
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

impl SystemState {
    /// Applies a change, and returns how to undo it.
    pub fn take(&mut self, system_change: SystemChange) -> Result<Undo, Malformed> {
        Ok(match system_change {
            SystemChange::Called(row, called) => self.take_call(row, called),
            SystemChange::Calls(row, calls) => {
                Undo::SystemChange(SystemChange::Calls(row, self.calls.put(row, calls)))
            }
            SystemChange::Trail(row, trail) => {
                Undo::SystemChange(SystemChange::Trail(row, self.trails.put(row, trail)))
            }
            SystemChange::Pointer(row, to) => {
                Undo::SystemChange(SystemChange::Pointer(row, self.pointers.put(row, to)))
            }
            SystemChange::Timers(row, timers) => {
                Undo::SystemChange(SystemChange::Timers(row, self.timers.put(row, timers)))
            }
            SystemChange::Leases(row, leases) => {
                Undo::SystemChange(SystemChange::Leases(row, self.leases.put(row, leases)))
            }
            SystemChange::Exchange(at, new) => {
                Undo::SystemChange(SystemChange::Exchange(at, self.exchanges.put(at, new)))
            }
            SystemChange::Order(row, slot, new) => {
                Undo::SystemChange(SystemChange::Order(row, slot, self.put_order(row, slot, new)))
            }
            SystemChange::Forgotten(born) => {
                Undo::SystemChange(SystemChange::Forgotten(replace(&mut self.forgotten, born)))
            }
            SystemChange::Age(age) => Undo::SystemChange(SystemChange::Age(replace(&mut self.age, age))),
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
                Undo::SystemChange(SystemChange::Registered(key, self.registry.put(key, new)))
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
            SystemChange::LastTurns(tick, splice) => {
                let undo = splice.apply(self.last_turns.entry(tick.clone()).or_default());
                self.last_turns.retain(|_, spans| !spans.is_empty());
                Undo::SystemChange(SystemChange::LastTurns(tick, undo?))
            }
            SystemChange::OldTicks(_) => Undo::SystemChange(SystemChange::OldTicks(None)),
            SystemChange::TickPeriodOver(index, interval) => self.end_tick_period(index, interval)?,
            SystemChange::HeldJob(..) => Undo::SystemChange(system_change),
            SystemChange::LostHistory(new) => {
                Undo::SystemChange(SystemChange::LostHistory(replace(&mut self.lost_history, new)))
            }
            SystemChange::Lull(new) => Undo::SystemChange(SystemChange::Lull(replace(&mut self.lull, new))),
            SystemChange::EarlierLull(at, Some(lull)) => {
                Undo::SystemChange(SystemChange::EarlierLull(at, self.earlier_lulls.insert(at, lull)))
            }
            SystemChange::EarlierLull(at, None) => {
                Undo::SystemChange(SystemChange::EarlierLull(at, self.earlier_lulls.remove(&at)))
            }
            SystemChange::IdleCursor(new) => {
                Undo::SystemChange(SystemChange::IdleCursor(replace(&mut self.idle_cursor, new)))
            }
            SystemChange::Lagging(row, Some(times)) => {
                Undo::SystemChange(SystemChange::Lagging(row, self.lagging.insert(row, times)))
            }
            SystemChange::Lagging(row, None) => {
                Undo::SystemChange(SystemChange::Lagging(row, self.lagging.remove(&row)))
            }
            SystemChange::Giver(it, true) => {
                Undo::SystemChange(SystemChange::Giver(it, !self.givers.insert(it)))
            }
            SystemChange::Giver(it, false) => {
                Undo::SystemChange(SystemChange::Giver(it, self.givers.remove(&it)))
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

    /// One owner's entries in `givers`.
    pub fn givers_of(&self, owner: RowId) -> impl Iterator<Item = Option<CallId>> {
        self.givers.range((owner, None)..).take_while(move |it| it.0 == owner).map(|it| it.1)
    }

    pub fn pop_archive(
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

    pub fn take_tick_run(&mut self, run: LastRun) -> Undo {
        match self.ticks.iter_mut().find(|last| last.name == run.name) {
            Some(last) => Undo::SystemChange(SystemChange::TickRan(replace(last, run))),
            None => {
                self.ticks.push(run);
                Undo::FirstTickRun
            }
        }
    }

    /// Where a tick is in `ticks`, if it has ever taken effect here.
    pub fn tick_index(&self, name: &str) -> Option<usize> {
        self.ticks.iter().position(|last| last.name == name)
    }

    /// The periods in which a run of this tick for this row may have taken effect here.
    pub fn past_of(&self, name: &str, interval: Interval, row: RowId) -> Past {
        let Some(index) = self.tick_index(name) else { return Past::default() };
        let (last, mut past) = (&self.ticks[index], self.tick_pasts.get(&index).cloned().unwrap_or_default());
        if row <= last.row {
            past.add(last.period, interval);
        }
        past
    }

    pub fn end_tick_period(&mut self, index: usize, interval: Interval) -> Result<Undo, Malformed> {
        let (period, before) =
            (self.ticks.get(index).ok_or(Malformed)?.period, self.tick_pasts.get(&index).cloned());
        self.tick_pasts.entry(index).or_default().add(period, interval);
        Ok(Undo::SystemChange(SystemChange::TickPast(index, before)))
    }

    pub fn continue_tick(&mut self, index: usize, row: RowId) -> Result<Undo, Malformed> {
        let last = self.ticks.get_mut(index).ok_or(Malformed)?;
        Ok(Undo::SystemChange(SystemChange::TickContinued(index, replace(&mut last.row, row))))
    }

    /// Sets or removes an entry, and returns the one before.
    pub fn put_order(&mut self, row: RowId, slot: Slot, entry: Option<OrderEntry>) -> Option<OrderEntry> {
        let order = self.orders.entry(row).or_default();
        let old = match entry {
            Some(entry) => order.insert(slot, entry),
            None => order.remove(&slot),
        };
        if order.is_empty() {
            self.orders.remove(&row);
        }
        old
    }

    /// Makes a deferred task of an early message. The log does not repeat the message, since a row that moves may have any
    /// number of them.
    pub fn release_early(&mut self, row: RowId, slot: Slot) -> Result<Undo, Malformed> {
        let Some(OrderEntry::Early(row_message)) = self.put_order(row, slot, None) else {
            return Err(Malformed);
        };
        self.deferred_tasks.push(Arc::new(DeferredTask::RowMessage(RowMessage::clone(&row_message))));
        Ok(Undo::EarlyReleased(row, slot, row_message))
    }
}

/// Sets or removes a value, and returns the one before.
pub fn put<K: Hash + Eq, V>(map: &mut FastMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}
