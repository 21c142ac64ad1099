//! A gateway's copy of one shard: its rows now, and how they came to be so.
//!
//! A mirror takes each committed transaction as it comes, and never waits for another mirror. It can
//! be read at any position from its history's oldest to its head, at a cost that grows only with the
//! distance from the head. So each stream picks its own consistent frontier, and a shard that is late
//! holds up only the streams that touch it.

mod buckets;
mod history;
mod index;
mod picture;
mod reel;
mod timeline;

pub use history::{Event, History, Kind, Mark, Packed, Spot, Version};
pub use index::Clue;
pub use picture::Picture;

use buckets::Buckets;
use smallvec::SmallVec;
use std::collections::VecDeque;
use timeline::Timeline;
use zonedb_model::codec::Malformed;
use zonedb_model::log::{Batch, Change, Receipt, Transit, Txn};
use zonedb_model::{
    Cells, ColumnSet, FastMap, Moment, Place, Point, Position, Rect, RowId, Seq, ShardId, Sieve, Stamp,
    TableId,
};
use zonedb_protocol::{At, Op};

pub struct Mirror {
    pub shard: ShardId,
    /// The tables that it has.
    pub sieve: Sieve,
    pub history: History,
    area: Rect,
    rows: FastMap<RowId, Version>,
    /// By table.
    placed: Vec<Buckets>,
    owned: FastMap<RowId, SmallVec<[RowId; 4]>>,
    /// Rows in transit, each with the position of its departure.
    departed: Vec<(Transit, Position)>,
    /// The same for those since released, each with the position of its release, in that order.
    released: VecDeque<(Transit, Position, Position)>,
    needs: Timeline,
    received: Timeline,
    scratch: Vec<u8>,
}

/// A row that a search found. Its cells are looked up only if someone asks.
pub struct Found<'a> {
    pub id: RowId,
    pub point: Point,
    cells: Result<&'a Cells, &'a Mirror>,
}

impl<'a> Found<'a> {
    pub fn new(id: RowId, point: Point, cells: &'a Cells) -> Self {
        Self { id, point, cells: Ok(cells) }
    }

    pub fn cells(&self) -> &'a Cells {
        self.cells.unwrap_or_else(|mirror| &mirror.rows[&self.id].cells)
    }
}

impl Mirror {
    fn empty(shard: ShardId, sieve: Sieve, area: Rect, position: Position, stamp: Stamp) -> Self {
        Self {
            shard,
            sieve,
            history: History::new(area, position, stamp),
            area,
            rows: FastMap::default(),
            placed: Vec::new(),
            owned: FastMap::default(),
            departed: Vec::new(),
            released: VecDeque::new(),
            needs: Timeline::default(),
            received: Timeline::default(),
            scratch: Vec::new(),
        }
    }

    pub fn head(&self) -> Position {
        self.history.head()
    }

    /// Takes what is new in a batch, which begins no later than just after the head.
    pub fn take(&mut self, now: Moment, batch: &Batch) -> Result<(), Malformed> {
        let known = (self.head().next().0 - batch.first.0) as usize;
        batch.txns().skip(known).try_for_each(|txn| txn.map(|txn| self.apply(now, txn)))
    }

    fn apply(&mut self, now: Moment, txn: Txn) {
        let position = self.head().next();
        for need in txn.needs {
            self.needs.raise(need.shard, position, need.now.0);
        }
        if let Some(Receipt { from, seq }) = txn.received {
            self.received.raise(from, position, seq.0);
        }
        for change in txn.changes {
            let (at, mut changed, mut update) = (At { shard: self.shard, position }, ColumnSet::ALL, None);
            let (id, kind, new) = match change {
                Change::Insert(row) => (row.id, Kind::Local, Some(row.cells)),
                Change::Delete(row) => (row.id, Kind::Local, None),
                Change::Update { id, new, .. } => {
                    self.scratch.clear();
                    Op::Update { at, id, cells: new.view() }.pack(ColumnSet::ALL, &mut self.scratch);
                    (changed, update) = (new.view().columns(), Packed::new(&self.scratch));
                    (id, Kind::Local, Some(self.rows[&id].cells.view().patch(new.view())))
                }
                Change::Arrive(row) => {
                    let from = txn.received.expect("an arrival comes in an envelope").from;
                    (row.id, Kind::Arrive { from }, Some(row.cells))
                }
                Change::Depart { transit, old } => {
                    let Transit { row, to, seq } = transit.clone();
                    changed = old.map_or(changed, |old| old.view().differences(row.cells.view()));
                    self.departed.push((transit, position));
                    (row.id, Kind::Depart { to, seq }, Some(row.cells))
                }
                Change::Release(transit) => {
                    self.release(&transit, position);
                    continue;
                }
            };
            let stays = new.clone().filter(|_| !matches!(kind, Kind::Depart { .. }));
            let old = self.set(id, stays.map(|cells| Version { cells, since: position }));
            self.history.push_event(Event { at, stamp: txn.stamp, id, kind, old, new, changed, update });
        }
        self.history.end_txn(txn.stamp, now);
    }

    fn release(&mut self, transit: &Transit, position: Position) {
        let index = self.departed.iter().position(|(other, _)| {
            (other.seq, other.to, other.row.id) == (transit.seq, transit.to, transit.row.id)
        });
        let (transit, since) = self.departed.swap_remove(index.expect("only a row in transit is released"));
        self.released.push_back((transit, since, position));
    }

    /// Replaces or removes a row, keeps the indexes in step, and returns what was there.
    fn set(&mut self, id: RowId, new: Option<Version>) -> Option<Version> {
        let to = new.as_ref().map(|version| version.cells.place());
        let old = match new {
            Some(version) => self.rows.insert(id, version),
            None => self.rows.remove(&id),
        };
        match (old.as_ref().map(|version| version.cells.place()), to) {
            (from, to) if from == to => {}
            (Some(Place::At(from)), Some(Place::At(to))) => self.buckets(id.table()).shift(id, from, to),
            (from, to) => {
                from.into_iter().for_each(|place| self.unindex(id, place));
                to.into_iter().for_each(|place| self.index(id, place));
            }
        }
        old
    }

    fn index(&mut self, id: RowId, place: Place) {
        match place {
            Place::At(point) => self.buckets(id.table()).insert(id, point),
            Place::With(owner) => self.owned.entry(owner).or_default().push(id),
            Place::Home => {}
        }
    }

    fn unindex(&mut self, id: RowId, place: Place) {
        match place {
            Place::At(point) => self.buckets(id.table()).remove(id, point),
            Place::With(owner) => {
                let rows = self.owned.get_mut(&owner).expect("an owned row is indexed");
                rows.retain(|other| *other != id);
                if rows.is_empty() {
                    self.owned.remove(&owner);
                }
            }
            Place::Home => {}
        }
    }

    fn buckets(&mut self, table: TableId) -> &mut Buckets {
        let index = usize::from(table.0);
        if self.placed.len() <= index {
            self.placed.resize_with(index + 1, || Buckets::new(self.area));
        }
        &mut self.placed[index]
    }

    /// Forgets the transactions up to and including `position`.
    pub fn trim(&mut self, position: Position) {
        self.history.trim(position);
        self.needs.trim(position);
        self.received.trim(position);
        while self.released.pop_front_if(|(_, _, release)| *release <= position).is_some() {}
    }

    /// The values that rows had at `position` and have since lost.
    fn overwritten(
        &self,
        position: Position,
        clue: Clue,
        wanted: impl Fn(&Mark) -> bool,
    ) -> impl Iterator<Item = (RowId, &Cells)> {
        self.history.events(position, self.head(), clue, wanted).filter_map(move |event| {
            event.old.as_ref().filter(|old| old.since <= position).map(|old| (event.id, &old.cells))
        })
    }

    pub fn row_at(&self, position: Position, id: RowId) -> Option<&Cells> {
        match self.rows.get(&id) {
            Some(version) if version.since <= position => Some(&version.cells),
            _ => {
                self.overwritten(position, Clue::Row(id), |mark| mark.id == id).next().map(|(_, cells)| cells)
            }
        }
    }

    pub fn owned_at(&self, position: Position, owner: RowId) -> impl Iterator<Item = (RowId, &Cells)> {
        let current = self.owned.get(&owner).into_iter().flatten().map(|id| (*id, &self.rows[id]));
        let unchanged = current.filter(move |(_, version)| version.since <= position);
        let spot = Spot::with(owner);
        unchanged.map(|(id, version)| (id, &version.cells)).chain(self.overwritten(
            position,
            Clue::None,
            move |mark| mark.from == spot,
        ))
    }

    /// Visits the rows of `tables` whose points at `position` were in `area` and are wanted.
    #[inline]
    pub fn search_at<'a>(
        &'a self,
        position: Position,
        tables: &[TableId],
        area: Rect,
        wanted: impl Fn(Point) -> bool,
        mut visit: impl FnMut(Found<'a>),
    ) {
        let is_head = position == self.head();
        for buckets in tables.iter().filter_map(|table| self.placed.get(usize::from(table.0))) {
            buckets.search(area, &wanted, |id, point| {
                if is_head || self.rows[&id].since <= position {
                    visit(Found { id, point, cells: Err(self) });
                }
            });
        }
        if !is_head {
            let wanted = |mark: &Mark| {
                mark.from.is_in(area) && wanted(mark.from.point()) && tables.contains(&mark.id.table())
            };
            for (id, cells) in self.overwritten(position, Clue::Area(tables, area), wanted) {
                visit(Found::new(id, Spot::of(Some(cells)).point(), cells));
            }
        }
    }

    /// The rows that had departed and were not yet released at `position`.
    pub fn transits_at(&self, position: Position) -> impl Iterator<Item = &Transit> {
        let released = self.released.iter().rev().take_while(move |(_, _, release)| *release > position);
        let all = self.departed.iter().map(|(transit, since)| (transit, since));
        let all = all.chain(released.map(|(transit, since, _)| (transit, since)));
        all.filter(move |(_, since)| **since <= position).map(|(transit, _)| transit)
    }

    pub fn has_received_at(&self, position: Position, from: ShardId, seq: Seq) -> bool {
        self.received.value_at(from, position) >= seq.0
    }

    /// The last position that needs no more of `other` than `has`. It may be before the oldest.
    #[inline]
    pub fn last_content_with(&self, other: ShardId, has: Position) -> Position {
        self.needs.first_above(other, has.0).map_or(self.head(), |first| Position(first.0.saturating_sub(1)))
    }
}
