//! A writer's ways to find rows: by table, by position, and by a column.
//!
//! Each index is begun when it is first asked, and kept up from then on. They are no part of the state, so followers, and
//! games that never ask, pay nothing. In a large shard an index takes many turns to build, and lacks rows until then.
//! Whoever asks must therefore watch [`Indexes::misses`].

use crate::limits::QUICKLY_INDEXED_BYTES;
use crate::state::State;
use crate::state::sizes::{length, owned_bytes, owner_of};
use crate::state::sort_key::{SortKey, rows_in_order};
use crate::writer::slices::{Garbage, Sorter, walk};
use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use zonedb_model::logic::Paging;
use zonedb_model::schema::Field;
use zonedb_model::{Cells, ColumnId, FastMap, Place, Point, Rect, RowId, TableId, Walk, prefetch, rare};

/// A zone's side is cut into this many squares.
const SQUARES_PER_SIDE: i32 = 64;
/// A row counts as one more in a slice for each so many bytes, since its key may be as long.
const BYTES_PER_ROW: usize = 1024;
/// The rows whose bytes are counted together.
const ROWS_AT_A_TIME: usize = 2048;

type Lazy<K, V> = RefCell<FastMap<K, V>>;

#[derive(Default)]
pub struct Indexes {
    by_table: Lazy<TableId, Growing<()>>,
    /// By the row and then the column of a square.
    by_square: Lazy<TableId, Growing<(i32, i32)>>,
    by_column: Lazy<(TableId, ColumnId), (Field, Growing<SortKey>)>,
    /// How many rows an index is given when it is first asked.
    first_slice: usize,
    builds: Cell<usize>,
    misses: Cell<usize>,
    is_building: Cell<bool>,
    pub garbage: RefCell<Vec<Garbage>>,
}

/// An index of one table, and what is left to do until it has all the rows.
struct Growing<K> {
    index: Index<K>,
    rows: Walk,
    found: Sorter<(K, RowId)>,
    /// The entries that changes have taken away, and that may still be in `found`.
    stale: BTreeSet<(K, RowId)>,
}

impl<K: Ord> Growing<K> {
    #[inline]
    fn is_whole(&self) -> bool {
        self.rows.is_over() && self.found.is_empty()
    }

    /// Goes on by about `count` rows. Returns false if there was nothing to do.
    fn grow(
        &mut self,
        state: &State,
        table: TableId,
        count: usize,
        key: impl Fn(&Cells) -> Option<K>,
    ) -> bool {
        if self.is_whole() {
            return false;
        }
        let (mut run, mut work) = (Vec::new(), 0);
        while work < count && !self.rows.is_over() {
            let mut rows = walk(&state.rows, &mut self.rows, count.min(ROWS_AT_A_TIME));
            work += rows.len();
            rows.retain(|(id, _)| id.table() == table);
            rows.iter().for_each(|(_, cells)| prefetch(cells.view().bytes()));
            work += rows.iter().map(|(_, cells)| length(cells) / BYTES_PER_ROW).sum::<usize>();
            run.extend(rows.into_iter().filter_map(|(id, cells)| Some((key(cells)?, id))));
        }
        self.found.add(run);
        if self.rows.is_over() {
            self.found.pour(&mut self.index.0, count, |entry| !self.stale.contains(entry));
        }
        if self.is_whole() {
            self.stale.clear();
        }
        true
    }

    #[inline]
    fn update(&mut self, id: RowId, old: Option<K>, new: Option<K>) {
        if old != new {
            if let Some(old) = old.map(|key| (key, id)) {
                self.index.0.remove(&old);
                self.stale.extend((!self.is_whole()).then_some(old));
            }
            self.index.0.extend(new.map(|key| (key, id)));
        }
    }
}

fn column_key(field: &Field, cells: &Cells) -> Option<SortKey> {
    Some(SortKey::of(&field.read(cells)))
}

impl Indexes {
    pub fn new(first_slice: usize) -> Self {
        Self { first_slice, ..Self::default() }
    }

    /// How many indexes have been begun so far.
    pub fn builds(&self) -> usize {
        self.builds.get()
    }

    /// How often an index has been asked that still lacked rows.
    #[inline]
    pub fn misses(&self) -> usize {
        self.misses.get()
    }

    /// Counts a search by an index of the shared tables that still lacks rows.
    pub fn count_miss(&self) {
        rare!("shard: a shared table's index is asked before it is whole");
        self.misses.update(|misses| misses + 1);
    }

    #[inline]
    pub fn is_building(&self) -> bool {
        self.is_building.get()
    }

    /// Adds about `count` rows to one of the indexes that lack some. Returns whether that has made it whole.
    pub fn build(&mut self, state: &State, count: usize) -> bool {
        let before = self.unfinished();
        let (tables, squares, columns) =
            (self.by_table.get_mut(), self.by_square.get_mut(), self.by_column.get_mut());
        _ = tables.iter_mut().any(|(table, it)| it.grow(state, *table, count, |_| Some(())))
            || squares
                .iter_mut()
                .any(|(table, it)| it.grow(state, *table, count, |cells| square_of(state, cells)))
            || columns
                .iter_mut()
                .any(|(at, (field, it))| it.grow(state, at.0, count, |cells| column_key(field, cells)));
        self.is_building.set(self.unfinished() > 0);
        self.unfinished() < before
    }

    fn unfinished(&self) -> usize {
        self.by_table.borrow().values().filter(|it| !it.is_whole()).count()
            + self.by_square.borrow().values().filter(|it| !it.is_whole()).count()
            + self.by_column.borrow().values().filter(|(_, it)| !it.is_whole()).count()
    }

    #[cold]
    fn begin<K: Ord>(&self, state: &State, table: TableId, key: impl Fn(&Cells) -> Option<K>) -> Growing<K> {
        self.builds.update(|builds| builds + 1);
        let (index, found, stale) = Default::default();
        let mut growing = Growing { index, rows: Walk::START, found, stale };
        growing.grow(state, table, self.first_slice, key);
        growing
    }

    #[inline]
    fn ask<'a, K: Ord>(&self, growing: &'a mut Growing<K>) -> &'a mut Index<K> {
        if !growing.is_whole() {
            rare!("shard: an index is asked before it is whole");
            self.misses.update(|misses| misses + 1);
            self.is_building.set(true);
        }
        &mut growing.index
    }

    /// All the rows of a table.
    pub fn of_table(&self, state: &State, table: TableId) -> RefMut<'_, Index<()>> {
        let begin = || self.begin(state, table, |_| Some(()));
        RefMut::map(self.by_table.borrow_mut(), |tables| self.ask(tables.entry(table).or_insert_with(begin)))
    }

    /// Whether `of_table` has all the rows. If not, it is being built.
    pub fn has_table(&self, state: &State, table: TableId) -> bool {
        let misses = self.misses();
        self.of_table(state, table);
        self.misses() == misses
    }

    /// The rows in `area`, and some near it, in no order.
    pub fn around(&self, state: &State, table: TableId, area: Rect) -> Vec<RowId> {
        let mut indexes = self.by_square.borrow_mut();
        let begin = || self.begin(state, table, |cells| square_of(state, cells));
        let zone = state.grid.area(state.id);
        let area = Rect { min: zone.nearest(area.min), max: zone.nearest(area.max) };
        self.ask(indexes.entry(table).or_insert_with(begin)).around(state, area)
    }

    pub fn by_column(&self, state: &State, table: TableId, field: &Field) -> RefMut<'_, Index<SortKey>> {
        let (mut indexes, at) = (self.by_column.borrow_mut(), (table, field.id));
        // A newly published game may have given the column another default.
        if indexes.get(&at).is_none_or(|(built_for, _)| built_for != field) {
            let growing = self.begin(state, table, |cells| column_key(field, cells));
            let old = indexes.insert(at, (field.clone(), growing));
            self.garbage.borrow_mut().extend(old.map(|old| Box::new(old) as Garbage));
        }
        RefMut::map(indexes, |indexes| self.ask(&mut indexes.get_mut(&at).expect("it has been begun").1))
    }

    pub fn update(&mut self, state: &State, id: RowId, old: Option<&Cells>, new: Option<&Cells>) {
        if old.is_some() != new.is_some()
            && let Some(index) = self.by_table.get_mut().get_mut(&id.table())
        {
            index.update(id, old.map(|_| ()), new.map(|_| ()));
        }
        if let Some(index) = self.by_square.get_mut().get_mut(&id.table()) {
            let key = |cells| square_of(state, cells);
            index.update(id, old.and_then(key), new.and_then(key));
        }
        for ((table, _), (field, index)) in self.by_column.get_mut() {
            if *table == id.table() {
                let key = |cells| column_key(field, cells);
                index.update(id, old.and_then(key), new.and_then(key));
            }
        }
    }
}

/// Whether an index of all the shard's rows takes under a millisecond.
pub fn is_quickly_indexed(state: &State) -> bool {
    let bytes = || state.rows.values().map(|cells| owned_bytes(cells, &[])).sum::<usize>();
    !state.rows.is_large() && bytes() < QUICKLY_INDEXED_BYTES
}

pub fn owner_and_table(id: RowId, cells: &Cells) -> Option<(RowId, TableId)> {
    Some((owner_of(cells)?, id.table()))
}

pub fn square_of(state: &State, cells: &Cells) -> Option<(i32, i32)> {
    if let Place::At(point) = cells.place() { Some(square(state, point)) } else { None }
}

pub fn square(state: &State, point: Point) -> (i32, i32) {
    let side = (state.grid.zone_mm / SQUARES_PER_SIDE).max(1);
    (point.y / side, point.x / side)
}

pub struct Index<K>(BTreeSet<(K, RowId)>);

impl<K> Default for Index<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl Index<()> {
    /// For an index of a table: its rows from this one on, in order.
    pub fn rows_from(&self, first: RowId) -> impl Iterator<Item = RowId> {
        self.0.range(((), first)..).map(|(_, id)| *id)
    }

    pub fn last(&self) -> Option<RowId> {
        self.0.last().map(|(_, id)| *id)
    }
}

impl Index<(i32, i32)> {
    /// For an index by square: the rows in `area`, and some near it, in no order.
    pub fn around(&self, state: &State, area: Rect) -> Vec<RowId> {
        let line = |entry: Option<&((i32, i32), RowId)>| entry.map_or(0, |((line, _), _)| *line);
        let (min, max) = (square(state, area.min), square(state, area.max));
        let lines = min.0.max(line(self.0.first()))..=max.0.min(line(self.0.last()));
        lines.flat_map(|y| self.range((y, min.1), (y, max.1))).collect()
    }
}

impl<K: Ord> Index<K> {
    pub fn build<'a>(
        rows: impl Iterator<Item = (RowId, &'a Cells)>,
        key: impl Fn(RowId, &Cells) -> Option<K>,
    ) -> Self {
        Self(rows.filter_map(|(id, cells)| Some((key(id, cells)?, id))).collect())
    }

    /// Takes about `count` entries from a sorter. Returns whether that is then empty.
    pub fn fill(&mut self, found: &mut Sorter<(K, RowId)>, count: usize) -> bool {
        found.pour(&mut self.0, count, |_| true);
        found.is_empty()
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
