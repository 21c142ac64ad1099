//! All that a shard's replicas agree on, and the only ways to change it.
//!
//! A `Txn` changes what queries see, and a `Note` changes the rest. Neither reads what the other writes, so
//! a follower takes a batch's transactions and then its notes, in whatever order the writer mixed them.

use crate::archives::Archive;
use crate::calls::{Called, Calls};
use crate::delays::Delayed;
use crate::exchanges::Exchange;
use crate::leases::Leases;
use crate::lost_history::LostHistory;
use crate::mail::{Ack, Envelope, Errand, Queue};
use crate::ordering::{self, Order, Slot};
use crate::papers::{Pointer, Trail};
use crate::parked::Parked;
use crate::payers::Payer;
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
use zonedb_model::codec::{self, Malformed};
use zonedb_model::log::{
    Batch, Change, DeadLetter, Expected, Gift, Letter, LetterId, LoneUpdate, Receipt, Txn,
};
use zonedb_model::minting::KeyHistory;
use zonedb_model::registry::Fingerprint;
use zonedb_model::request::Outcome;
use zonedb_model::shared::{RowEdit, Version};
use zonedb_model::ticks::Interval;
use zonedb_model::{
    Cells, FastMap, Frontier, Grid, Key, Position, RowId, Seq, SessionId, ShardId, Sieve, Stamp, TableId,
    Timestamp,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub id: ShardId,
    pub grid: Grid,
    pub position: Position,
    pub stamp: Stamp,
    pub rows: FastMap<RowId, Cells>,
    pub needs: Frontier,
    /// By source: the last envelope taken.
    pub inbox: FastMap<ShardId, Ack>,
    pub books: Books,
}

/// What only replicas know. A row that has never moved, been called or had a timer takes no room here.
/// The large values are shared, so that an image copies little.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Books {
    /// By destination. The rows in transit are those in these envelopes.
    pub outbox: FastMap<ShardId, Queue<Envelope>>,
    pub errands: Queue<Arc<Errand>>,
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
    /// No letter or timer here was made by a later game. It came after the rest, so a checkpoint has it at its end.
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
    /// The gifts that were made here and have not landed, by their positions and owners.
    #[serde(skip)]
    pub gifts: BTreeMap<(Position, RowId), Gift>,
    /// For the steps of exchanges whose messages are parked, by their positions: what their gifts' landings need.
    #[serde(skip)]
    pub landings: FastMap<Position, Frontier>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loaded {
    pub id: u64,
    pub position: Position,
    pub outcome: Outcome,
}

/// One change to the books. `Batch::books` is a sequence of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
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
    ErrandAdded(Arc<Errand>),
    ErrandDone,
    Loaded(Loaded),
    LoadForgotten,
    Dead(Arc<DeadLetter>),
    /// The oldest dead letter.
    DeadCleared,
    GameVersion(u64),
    /// Forgets the load at this index, because a later part of its job follows.
    LoadSuperseded(usize),
    Parked(Arc<Letter>),
    /// The oldest parked message to this row.
    Unparked(RowId),
    /// The row's record forgets the sessions whose calls were all born by this time.
    CallsExpired(RowId, Timestamp),
    /// The row's record becomes its newest archive.
    CallsArchived(RowId),
    /// The row's oldest archive.
    ArchiveExpired(RowId),
    /// An errand that goes before all that are waiting.
    ErrandAddedFirst(Arc<Errand>),
    /// The start hook of this name has succeeded.
    ZoneStarted(String),
    /// The first run of a tick's pass that has changed something.
    TickRan(LastRun),
    /// A later one, of the tick at this index in `Books::ticks`.
    TickContinued(usize, RowId),
    Exchange(Position, Option<Arc<Exchange>>),
    Order(RowId, Slot, Option<ordering::Entry>),
    SharedVersion(Version),
    Upload(Option<UploadProgress>),
    /// The part of an upload that has this index.
    Staged(u32, Option<Arc<[RowEdit]>>),
    Withheld(RowId, Option<u32>),
    /// The early ordered message in this slot becomes the last errand.
    EarlyReleased(RowId, Slot),
    TickPast(usize, Option<Past>),
    /// The period of the last run of the tick at this index, which has this length, joins its past.
    TickPeriodOver(usize, Interval),
    /// Retired, and ignored.
    HeldJob(u64, Option<()>),
    VisitedByDeleted(ShardId, Option<()>),
    KeyLimit(Option<u64>),
    Detained((RowId, ShardId), Option<()>),
    Delayed(Arc<Letter>),
    /// The oldest of this payer's delayed messages.
    Resumed(Payer),
    /// The sessions with a call that was born after this time leave the row's record, to travel with the row.
    CallsCarried(RowId, Timestamp),
    Expected(Expected, Option<()>),
    /// The parked message to this row that has this many older ones.
    UnparkedAt(RowId, usize),
    TickTable((usize, TableId), Option<Interval>),
    Gift((Position, RowId), Option<Gift>),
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
    Need(ShardId, Position),
    Inbox(ShardId, Option<Ack>),
    /// A note that replaces a value is undone by another.
    Note(Note),
    Session {
        row: RowId,
        caller: Key,
        id: SessionId,
        was: Option<Earlier>,
    },
    Posted(ShardId),
    Delivered(Envelope),
    ErrandAdded,
    ErrandAddedFirst,
    ErrandDone(Arc<Errand>),
    Loaded,
    LoadForgotten(usize, Loaded),
    Dead,
    DeadCleared(Arc<DeadLetter>),
    Parked(RowId),
    Unparked(Arc<Letter>, usize),
    Delayed(Payer),
    Resumed(Arc<Letter>),
    CallsArchived(RowId),
    ArchiveExpired(RowId, Archive),
    ZoneStarted,
    FirstTickRun,
    EarlyReleased(RowId, Slot, Arc<Letter>),
}

impl State {
    pub fn new(id: ShardId, grid: Grid) -> Self {
        Self {
            id,
            grid,
            position: Position(0),
            stamp: Stamp(0),
            rows: FastMap::default(),
            needs: Frontier::default(),
            inbox: FastMap::default(),
            books: Books::default(),
        }
    }

    /// A copy of just what a reader with this sieve sees. Of the books, that is the rows in transit, the expected
    /// owners, the gifts, and the errands, which say which rows are condemned.
    pub fn visible(&self, sieve: Sieve) -> Self {
        let passing = self
            .rows
            .iter()
            .filter(|(id, cells)| sieve.passes(**id) || sieve.has_in_window(**id, cells.view()));
        let passing = || passing.map(|(id, cells)| (*id, cells.clone())).collect();
        Self {
            rows: if sieve == Sieve::ALL { self.rows.clone() } else { passing() },
            needs: self.needs.clone(),
            inbox: self.inbox.clone(),
            books: Books {
                outbox: self.books.outbox.clone(),
                errands: self.books.errands.clone(),
                expected: self.books.expected.clone(),
                gifts: self.books.gifts.clone(),
                ..Books::default()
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
        let next = self.books.pointers.get(&row).map_or(self.home(row.key()), |pointer| pointer.to);
        (next != self.id).then_some(next)
    }

    /// The id of a message that the next transaction sends.
    pub fn letter_id(&self, index: u16) -> LetterId {
        LetterId { shard: self.id, position: self.position.next(), index }
    }

    /// The bytes waiting for `to`, which may be this shard.
    pub fn queued_bytes(&self, to: ShardId) -> usize {
        if to == self.id {
            self.books.errands.bytes()
        } else {
            self.books.outbox.get(&to).map_or(0, Queue::bytes)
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
        for note in codec::each(&batch.books) {
            self.books.take(note?)?;
        }
        let whole = self.position.0 - start.0 == u64::from(batch.count) && self.stamp == batch.stamp;
        if whole { Ok(()) } else { Err(Malformed) }
    }

    fn apply_txn(&mut self, txn: Txn) -> Result<(), Malformed> {
        self.position = self.position.next();
        self.stamp = txn.stamp;
        for need in txn.needs {
            self.needs.set(need.shard, need.now);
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
                Change::Release(_) | Change::Emit(_) | Change::Obituary(_) => true,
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
        let books = &mut self.books;
        match undo {
            Undo::Row(id, cells) => _ = put(&mut self.rows, id, cells),
            Undo::Need(shard, Position(0)) => self.needs.retain(|other| other != shard),
            Undo::Need(shard, was) => self.needs.set(shard, was),
            Undo::Inbox(source, ack) => _ = put(&mut self.inbox, source, ack),
            Undo::Note(note) => _ = books.take(note).expect("replacing a value cannot fail"),
            Undo::Session { row, caller, id, was } => {
                Arc::make_mut(books.calls.get_mut(&row).expect("the call was recorded"))
                    .revert(caller, id, was);
            }
            Undo::Posted(to) => {
                let queue = books.outbox.get_mut(&to).expect("an envelope was posted");
                queue.undo_push();
                if queue.next_seq() == Seq(1) {
                    books.outbox.remove(&to);
                }
            }
            Undo::Delivered(envelope) => books.outbox.entry(envelope.to).or_default().undo_pop(envelope),
            Undo::ErrandAdded => books.errands.undo_push(),
            Undo::ErrandAddedFirst => books.errands.undo_push_first(),
            Undo::ErrandDone(errand) => books.errands.undo_pop(errand),
            Undo::EarlyReleased(row, slot, letter) => {
                books.errands.undo_push();
                books.put_order(row, slot, Some(ordering::Entry::Early(letter)));
            }
            Undo::Loaded => _ = books.loads.pop_back(),
            Undo::LoadForgotten(index, loaded) => books.loads.insert(index, loaded),
            Undo::Parked(row) => _ = books.parked.take(row, VecDeque::pop_back),
            Undo::Unparked(letter, index) => books.parked.put(letter, |queue, it| queue.insert(index, it)),
            Undo::Delayed(payer) => _ = books.delayed.take(payer, VecDeque::pop_back),
            Undo::Resumed(letter) => books.delayed.put(letter, VecDeque::push_front),
            Undo::ZoneStarted => _ = books.started.pop(),
            Undo::FirstTickRun => _ = books.ticks.pop(),
            Undo::Dead => _ = books.dead_letters.pop_back(),
            Undo::DeadCleared(letter) => books.dead_letters.push_front(letter),
            Undo::CallsArchived(row) => {
                let archive = books.pop_archive(row, VecDeque::pop_back).expect("a record was archived");
                books.calls.insert(row, archive.calls);
            }
            Undo::ArchiveExpired(row, archive) => books.archives.entry(row).or_default().push_front(archive),
        }
    }
}

impl Books {
    /// The notes that rebuild, from nothing, every part of the books that was added after `archives`. A checkpoint
    /// ends with them, so a new part needs no place of its own in that format.
    pub fn later_notes(&self) -> Vec<Note> {
        let mut notes = Vec::new();
        notes.extend(self.started.iter().cloned().map(Note::ZoneStarted));
        notes.extend(self.ticks.iter().cloned().map(Note::TickRan));
        notes.extend(self.exchanges.iter().map(|(at, exchange)| Note::Exchange(*at, Some(exchange.clone()))));
        for (row, order) in &self.orders {
            notes.extend(order.iter().map(|(slot, entry)| Note::Order(*row, *slot, Some(entry.clone()))));
        }
        notes.extend(
            Some(self.shared_version).filter(|it| *it != Version::default()).map(Note::SharedVersion),
        );
        notes.extend(self.upload.map(|upload| Note::Upload(Some(upload))));
        notes.extend(self.staged.iter().map(|(index, part)| Note::Staged(*index, Some(part.clone()))));
        notes.extend(self.withheld.iter().map(|(owner, count)| Note::Withheld(*owner, Some(*count))));
        notes.extend(self.tick_pasts.iter().map(|(index, past)| Note::TickPast(*index, Some(past.clone()))));
        notes.extend(self.tick_tables.iter().map(|(at, interval)| Note::TickTable(*at, Some(*interval))));
        notes.extend(self.detained.keys().map(|row| Note::Detained(*row, Some(()))));
        notes.extend(self.registry.iter().map(|(key, owner)| Note::Registered(*key, Some(*owner))));
        notes.extend(self.expected.keys().map(|it| Note::Expected(*it, Some(()))));
        notes.extend(self.gifts.iter().map(|(at, gift)| Note::Gift(*at, Some(*gift))));
        notes.extend(self.landings.iter().map(|(at, needs)| Note::Landings(*at, Some(needs.clone()))));
        notes.extend(self.lost_history.clone().map(|it| Note::LostHistory(Some(it))));
        notes.extend(self.jobs.iter().map(|(job, digest)| Note::Job(*job, Some(*digest))));
        notes.extend(
            Some(self.key_history.clone()).filter(|it| *it != KeyHistory::default()).map(Note::KeyHistory),
        );
        notes.extend(self.visited_by_deleted.keys().map(|shard| Note::VisitedByDeleted(*shard, Some(()))));
        notes.extend(self.delayed.letters().cloned().map(Note::Delayed));
        notes.extend(self.key_limit.map(|limit| Note::KeyLimit(Some(limit))));
        notes
    }

    pub fn take(&mut self, note: Note) -> Result<Undo, Malformed> {
        Ok(match note {
            Note::Called(row, called) => self.take_call(row, called),
            Note::Calls(row, calls) => Undo::Note(Note::Calls(row, put(&mut self.calls, row, calls))),
            Note::Trail(row, trail) => Undo::Note(Note::Trail(row, put(&mut self.trails, row, trail))),
            Note::Pointer(row, to) => Undo::Note(Note::Pointer(row, put(&mut self.pointers, row, to))),
            Note::Timers(row, timers) => Undo::Note(Note::Timers(row, put(&mut self.timers, row, timers))),
            Note::Leases(row, leases) => Undo::Note(Note::Leases(row, put(&mut self.leases, row, leases))),
            Note::Exchange(at, new) => Undo::Note(Note::Exchange(at, put(&mut self.exchanges, at, new))),
            Note::Order(row, slot, new) => Undo::Note(Note::Order(row, slot, self.put_order(row, slot, new))),
            Note::Forgotten(born) => Undo::Note(Note::Forgotten(replace(&mut self.forgotten, born))),
            Note::Minted(count) => Undo::Note(Note::Minted(replace(&mut self.minted, count))),
            Note::GameVersion(new) => Undo::Note(Note::GameVersion(replace(&mut self.game_version, new))),
            Note::SharedVersion(new) => {
                Undo::Note(Note::SharedVersion(replace(&mut self.shared_version, new)))
            }
            Note::Upload(upload) => Undo::Note(Note::Upload(replace(&mut self.upload, upload))),
            Note::Staged(index, part) => Undo::Note(Note::Staged(index, put(&mut self.staged, index, part))),
            Note::Withheld(row, new) => Undo::Note(Note::Withheld(row, put(&mut self.withheld, row, new))),
            Note::Detained(row, new) => Undo::Note(Note::Detained(row, put(&mut self.detained, row, new))),
            Note::Registered(key, new) => {
                Undo::Note(Note::Registered(key, put(&mut self.registry, key, new)))
            }
            Note::Expected(it, new) => Undo::Note(Note::Expected(it, put(&mut self.expected, it, new))),
            Note::Gift(at, Some(gift)) => Undo::Note(Note::Gift(at, self.gifts.insert(at, gift))),
            Note::Gift(at, None) => Undo::Note(Note::Gift(at, self.gifts.remove(&at))),
            Note::Landings(at, new) => Undo::Note(Note::Landings(at, put(&mut self.landings, at, new))),
            Note::EarlyReleased(row, slot) => self.release_early(row, slot)?,
            Note::TickPast(at, new) => Undo::Note(Note::TickPast(at, put(&mut self.tick_pasts, at, new))),
            Note::TickTable(at, new) => Undo::Note(Note::TickTable(at, put(&mut self.tick_tables, at, new))),
            Note::OldTicks(_) => Undo::Note(Note::OldTicks(None)),
            Note::TickPeriodOver(index, interval) => self.end_tick_period(index, interval)?,
            Note::HeldJob(..) => Undo::Note(note),
            Note::LostHistory(new) => Undo::Note(Note::LostHistory(replace(&mut self.lost_history, new))),
            Note::Job(job, new) => Undo::Note(Note::Job(job, put(&mut self.jobs, job, new))),
            Note::KeyHistory(new) => Undo::Note(Note::KeyHistory(replace(&mut self.key_history, new))),
            Note::VisitedByDeleted(shard, new) => {
                Undo::Note(Note::VisitedByDeleted(shard, put(&mut self.visited_by_deleted, shard, new)))
            }
            Note::KeyLimit(limit) => Undo::Note(Note::KeyLimit(replace(&mut self.key_limit, limit))),
            Note::Posted(envelope) => {
                let to = envelope.to;
                self.outbox.entry(to).or_default().push(envelope);
                Undo::Posted(to)
            }
            Note::Delivered(to) => {
                Undo::Delivered(self.outbox.get_mut(&to).and_then(Queue::pop).ok_or(Malformed)?)
            }
            Note::ErrandAdded(errand) => {
                self.errands.push(errand);
                Undo::ErrandAdded
            }
            Note::ErrandAddedFirst(errand) => {
                self.errands.push_first(errand);
                Undo::ErrandAddedFirst
            }
            Note::ZoneStarted(name) => {
                self.started.push(name);
                Undo::ZoneStarted
            }
            Note::TickRan(run) => self.take_tick_run(run),
            Note::TickContinued(index, row) => self.continue_tick(index, row)?,
            Note::ErrandDone => Undo::ErrandDone(self.errands.pop().ok_or(Malformed)?),
            Note::Parked(letter) => {
                let row = letter.addressee();
                self.parked.put(letter, VecDeque::push_back);
                Undo::Parked(row)
            }
            Note::Unparked(row) => {
                Undo::Unparked(self.parked.take(row, VecDeque::pop_front).ok_or(Malformed)?, 0)
            }
            Note::UnparkedAt(row, index) => {
                Undo::Unparked(self.parked.take(row, |queue| queue.remove(index)).ok_or(Malformed)?, index)
            }
            Note::Delayed(letter) => {
                let payer = Payer::of_letter(&letter);
                self.delayed.put(letter, VecDeque::push_back);
                Undo::Delayed(payer)
            }
            Note::Resumed(payer) => {
                Undo::Resumed(self.delayed.take(payer, VecDeque::pop_front).ok_or(Malformed)?)
            }
            Note::Loaded(loaded) => {
                self.loads.push_back(loaded);
                Undo::Loaded
            }
            Note::LoadForgotten => Undo::LoadForgotten(0, self.loads.pop_front().ok_or(Malformed)?),
            Note::LoadSuperseded(index) => {
                Undo::LoadForgotten(index, self.loads.remove(index).ok_or(Malformed)?)
            }
            Note::Dead(letter) => {
                self.dead_letters.push_back(letter);
                Undo::Dead
            }
            Note::DeadCleared => Undo::DeadCleared(self.dead_letters.pop_front().ok_or(Malformed)?),
            Note::CallsExpired(row, through) => {
                let rest = self.calls.get(&row).ok_or(Malformed)?.forgetting(through);
                Undo::Note(Note::Calls(row, self.calls.insert(row, rest.into())))
            }
            Note::CallsCarried(row, after) => {
                let rest = self.calls.get(&row).ok_or(Malformed)?.without_born_after(after);
                Undo::Note(Note::Calls(row, self.calls.insert(row, rest.into())))
            }
            Note::CallsArchived(row) => {
                let calls = self.calls.remove(&row).ok_or(Malformed)?;
                let archive = Archive { latest_birth: calls.latest_birth(), calls };
                self.archives.entry(row).or_default().push_back(archive);
                Undo::CallsArchived(row)
            }
            Note::ArchiveExpired(row) => {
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
                Undo::Note(Note::Calls(row, None))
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
