//! A writer's ways to find rows: by table, by owner, by position, and by a column.
//!
//! Each index is built when it is first asked, and kept up from then on. They are no part of the state, so
//! followers, and games that never ask, pay nothing.

use crate::limits::QUICKLY_INDEXED_BYTES;
use crate::state::State;
use crate::state::sizes::{owned_bytes, owner_of, timer_bytes};
use crate::state::sort_key::{SortKey, rows_in_order};
use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use zonedb_format::shard::timers::Timer;
use zonedb_model::logic::Paging;
use zonedb_model::schema::Field;
use zonedb_model::{Cells, ColumnId, FastMap, Place, Point, Rect, RowId, TableId};

/// A zone's side is cut into this many squares.
const SQUARES_PER_SIDE: i32 = 64;

type Lazy<K, V> = RefCell<FastMap<K, V>>;

#[derive(Default)]
pub struct Indexes {
    by_table: Lazy<TableId, BTreeSet<RowId>>,
    /// By owner and then table, so that one table's rows do not slow a search for another's.
    by_owner: OnceCell<Index<(RowId, TableId)>>,
    /// The sum of `owned_bytes` over the rows here that each owner has.
    owned_bytes: OnceCell<FastMap<RowId, usize>>,
    /// By the row and then the column of a square.
    by_square: Lazy<TableId, Index<(i32, i32)>>,
    by_column: Lazy<(TableId, ColumnId), (Field, Index<SortKey>)>,
    builds: Cell<usize>,
}

impl Indexes {
    /// How many indexes have been built so far.
    pub fn builds(&self) -> usize {
        self.builds.get()
    }

    /// The rows from which to build an index: those of one table, or all.
    fn scan<'a>(&self, state: &'a State, table: Option<TableId>) -> impl Iterator<Item = (RowId, &'a Cells)> {
        self.builds.update(|builds| builds + 1);
        let rows = state.rows.iter().map(|(&id, cells)| (id, cells));
        rows.filter(move |(id, _)| table.is_none_or(|table| id.table() == table))
    }

    /// All the rows of a table, in order.
    pub fn of_table(&self, state: &State, table: TableId) -> RefMut<'_, BTreeSet<RowId>> {
        let build = || self.scan(state, Some(table)).map(|(id, _)| id).collect();
        RefMut::map(self.by_table.borrow_mut(), |tables| tables.entry(table).or_insert_with(build))
    }

    pub fn owned_by(
        &self,
        state: &State,
        owner: RowId,
        tables: RangeInclusive<TableId>,
    ) -> impl Iterator<Item = RowId> {
        self.by_owner(state).range((owner, *tables.start()), (owner, *tables.end()))
    }

    pub fn by_owner(&self, state: &State) -> &Index<(RowId, TableId)> {
        self.by_owner.get_or_init(|| Index::build(self.scan(state, None), owner_and_table))
    }

    /// What the rows here that `owner` has count as, for `Limits::owned_bytes`.
    pub fn bytes_owned_by(&self, state: &State, owner: RowId) -> usize {
        let build = || {
            let mut totals = FastMap::default();
            for (&id, cells) in state.rows.iter() {
                if let Some(owner) = owner_of(cells) {
                    recount(&mut totals, owner, 0, owned_bytes(cells, state.timers_of(id)));
                }
            }
            totals
        };
        self.owned_bytes.get_or_init(build).get(&owner).copied().unwrap_or(0)
    }

    /// A row's timers are about to be replaced.
    pub fn update_timers(&mut self, state: &State, id: RowId, old: &[Timer], new: &[Timer]) {
        if let Some(totals) = self.owned_bytes.get_mut()
            && let Some(owner) = state.rows.get(&id).and_then(owner_of)
        {
            recount(totals, owner, timer_bytes(old), timer_bytes(new));
        }
    }

    /// The rows in `area`, and some near it, in order.
    pub fn around(&self, state: &State, table: TableId, area: Rect) -> Vec<RowId> {
        let mut indexes = self.by_square.borrow_mut();
        let build = || Index::build(self.scan(state, Some(table)), |_, cells| square_of(state, cells));
        let index = indexes.entry(table).or_insert_with(build);
        let zone = state.grid.area(state.id);
        index.around(state, Rect { min: zone.nearest(area.min), max: zone.nearest(area.max) })
    }

    pub fn by_column(&self, state: &State, table: TableId, field: &Field) -> RefMut<'_, Index<SortKey>> {
        let mut indexes = self.by_column.borrow_mut();
        // A newly published game may have given the column another default.
        if indexes.get(&(table, field.id)).is_none_or(|(built_for, _)| built_for != field) {
            let index =
                Index::build(self.scan(state, Some(table)), |_, cells| Some(SortKey::of(&field.read(cells))));
            indexes.insert((table, field.id), (field.clone(), index));
        }
        RefMut::map(indexes, |indexes| &mut indexes.get_mut(&(table, field.id)).expect("it has been built").1)
    }

    pub fn update(&mut self, state: &State, id: RowId, old: Option<&Cells>, new: Option<&Cells>) {
        if old.is_some() != new.is_some()
            && let Some(rows) = self.by_table.get_mut().get_mut(&id.table())
        {
            _ = if new.is_some() { rows.insert(id) } else { rows.remove(&id) };
        }
        if let Some(index) = self.by_owner.get_mut() {
            let key = |cells| owner_and_table(id, cells);
            index.update(id, old.and_then(key), new.and_then(key));
        }
        if let Some(totals) = self.owned_bytes.get_mut() {
            let counted = |cells| Some((owner_of(cells)?, owned_bytes(cells, state.timers_of(id))));
            if let Some((owner, bytes)) = new.and_then(counted) {
                recount(totals, owner, 0, bytes);
            }
            if let Some((owner, bytes)) = old.and_then(counted) {
                recount(totals, owner, bytes, 0);
            }
        }
        if let Some(index) = self.by_square.get_mut().get_mut(&id.table()) {
            let key = |cells| square_of(state, cells);
            index.update(id, old.and_then(key), new.and_then(key));
        }
        for ((table, _), (field, index)) in self.by_column.get_mut() {
            if *table == id.table() {
                let key = |cells| SortKey::of(&field.read(cells));
                index.update(id, old.map(key), new.map(key));
            }
        }
    }
}

/// Whether an index of all the shard's rows takes under a millisecond.
pub fn is_quickly_indexed(state: &State) -> bool {
    state.rows.values().map(|cells| owned_bytes(cells, &[])).sum::<usize>() < QUICKLY_INDEXED_BYTES
}

pub fn owner_and_table(id: RowId, cells: &Cells) -> Option<(RowId, TableId)> {
    Some((owner_of(cells)?, id.table()))
}

fn recount(totals: &mut FastMap<RowId, usize>, owner: RowId, removed: usize, added: usize) {
    let total = totals.entry(owner).or_default();
    *total = *total + added - removed;
    if *total == 0 {
        totals.remove(&owner);
        zonedb_model::shrink_if_sparse(totals);
    }
}

pub fn square_of(state: &State, cells: &Cells) -> Option<(i32, i32)> {
    if let Place::At(point) = cells.place() { Some(square(state, point)) } else { None }
}

pub fn square(state: &State, point: Point) -> (i32, i32) {
    let side = (state.grid.zone_mm / SQUARES_PER_SIDE).max(1);
    (point.y / side, point.x / side)
}

pub struct Index<K>(BTreeSet<(K, RowId)>);

impl Index<(i32, i32)> {
    /// For an index by square: the rows in `area`, and some near it, in order.
    pub fn around(&self, state: &State, area: Rect) -> Vec<RowId> {
        let (Some(((top, _), _)), Some(((bottom, _), _))) = (self.0.first(), self.0.last()) else {
            return Vec::new();
        };
        let (min, max) = (square(state, area.min), square(state, area.max));
        let lines = min.0.max(*top)..=max.0.min(*bottom);
        let mut rows: Vec<_> = lines.flat_map(|y| self.range((y, min.1), (y, max.1))).collect();
        rows.sort_unstable();
        rows
    }
}

impl<K: Ord> Index<K> {
    pub fn build<'a>(
        rows: impl Iterator<Item = (RowId, &'a Cells)>,
        key: impl Fn(RowId, &Cells) -> Option<K>,
    ) -> Self {
        Self(rows.filter_map(|(id, cells)| Some((key(id, cells)?, id))).collect())
    }

    /// The entries from this one on.
    pub fn from(&self, key: K, id: RowId) -> impl Iterator<Item = &(K, RowId)> {
        self.0.range((key, id)..)
    }

    pub fn range(&self, min: K, max: K) -> impl Iterator<Item = RowId> {
        self.0.range((min, RowId::default())..).take_while(move |(key, _)| *key <= max).map(|(_, id)| *id)
    }

    /// See [`rows_in_order`].
    pub fn in_order(&self, range: RangeInclusive<K>, paging: Paging) -> impl Iterator<Item = RowId> {
        rows_in_order(|first| self.0.range(first..), range, paging)
    }

    pub fn update(&mut self, id: RowId, old: Option<K>, new: Option<K>) {
        if old != new {
            old.map(|key| self.0.remove(&(key, id)));
            self.0.extend(new.map(|key| (key, id)));
        }
    }
}
