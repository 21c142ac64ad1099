//! Sorted indexes for the queries that have a limit. All the streams that read a mirror share them.
//!
//! An index covers one table's rows of one owner, or those that have a position. The first stream that needs it builds
//! it, a slice at a time, and from then on the mirror keeps it up to date until it is empty. A mirror that no such
//! query reads has none.
//!
//! Clients choose which filters a query has, and each set of them would get an index. So only a few are kept for the
//! same rows, and any further query reads a coarser one, at its own expense.

use super::Mirror;
use crate::work::{Step, Work};
use serde::Serialize;
use siphasher::sip::SipHasher13;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::Hasher;
use std::ops::Bound;
use std::time::Duration;
use zonedb_model::order::{Rank, SortKey};
use zonedb_model::schema::Field;
use zonedb_model::{Cells, FastMap, Moment, Place, Position, RowId, TableId, Value, codec};

/// The most indexes with groups that the same rows have.
const GROUPED_MAX: usize = 16;
/// One that has not been read for this long gives way to a new one.
const IDLE_AFTER: Duration = Duration::from_secs(15);

/// The definition of an index.
#[derive(Clone, PartialEq, Serialize)]
pub struct SortedBy {
    pub table: TableId,
    /// Rows that agree in these columns form a group, and each group is sorted by itself.
    pub grouped_by: Vec<Field>,
    pub key: SortKey,
}

impl SortedBy {
    /// A hash that is the same for values that filters call equal. Readers still apply their filters, so a collision
    /// costs only time.
    pub fn group_of(values: impl Iterator<Item = Value>) -> u64 {
        let mut hasher = SipHasher13::new();
        for value in values {
            match (value.as_number(), &value) {
                (Some(number), _) => hasher.write_u64((number + 0.0).to_bits()),
                // What these hold can be equal and differ in its bytes, by the sign of a zero.
                (_, Value::Variant(id, _)) => hasher.write_u64(id.0.into()),
                (_, Value::List(_) | Value::Struct(_)) => {}
                _ => hasher.write(&codec::encode(&value)),
            }
        }
        hasher.finish()
    }

    /// Whether each group of `finer` lies within one of this index, and is in the same order.
    fn covers(&self, finer: &Self) -> bool {
        (self.table, &self.key) == (finer.table, &finer.key)
            && self.grouped_by.iter().all(|column| finer.grouped_by.contains(column))
    }

    fn entry(&self, id: RowId, cells: &Cells) -> (u64, Rank) {
        (Self::group_of(self.grouped_by.iter().map(|column| column.read(cells))), self.key.rank(id, cells))
    }
}

/// The rows that an index covers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Extent {
    OwnedBy(RowId),
    Positioned,
    /// The rows that have no place. Only those of the shared shard are ever sorted.
    Unplaced,
}

impl Extent {
    /// The extent that a row is in, if any.
    pub fn of(cells: &Cells) -> Option<Self> {
        match cells.place() {
            Place::At(_) => Some(Self::Positioned),
            Place::With(owner) => Some(Self::OwnedBy(owner)),
            Place::Home => Some(Self::Unplaced),
        }
    }
}

/// A mirror's sorted indexes. Streams only have a shared reference to a mirror, and add to these through it.
#[derive(Default)]
pub struct SortedIndexes {
    all: RefCell<FastMap<Extent, Vec<Sorted>>>,
    now: Moment,
}

struct Sorted {
    by: SortedBy,
    /// As of the mirror's head.
    entries: BTreeSet<(u64, Rank)>,
    /// The rows that were there when the index was begun, and may not have been entered yet.
    unread: Vec<RowId>,
    last_used: Moment,
}

impl SortedIndexes {
    #[inline]
    pub(super) fn is_empty(&mut self) -> bool {
        self.all.get_mut().is_empty()
    }

    /// Takes note of a row's change.
    #[cold]
    pub(super) fn update(&mut self, id: RowId, old: Option<&Cells>, new: Option<&Cells>) {
        let (all, from, to) = (self.all.get_mut(), old.and_then(Extent::of), new.and_then(Extent::of));
        for extent in from.into_iter().chain(to.filter(|to| Some(*to) != from)) {
            let Some(indexes) = all.get_mut(&extent) else { continue };
            for Sorted { by, entries, .. } in indexes.iter_mut().filter(|index| index.by.table == id.table())
            {
                let entry = |cells: Option<&Cells>, is_in| cells.filter(|_| is_in).map(|it| by.entry(id, it));
                let (old, new) = (entry(old, from == Some(extent)), entry(new, to == Some(extent)));
                if old != new {
                    old.inspect(|old| _ = entries.remove(old));
                    entries.extend(new);
                }
            }
            indexes.retain(|index| !index.entries.is_empty());
            if indexes.is_empty() {
                all.remove(&extent);
            }
        }
    }
}

impl Mirror {
    /// Call it now and then, so that idle indexes can be told from the others.
    pub fn set_time(&mut self, now: Moment) {
        self.sorted.now = now;
    }

    /// The index to read in place of `wanted`, if there is no room for that.
    pub fn substitute(&self, extent: Extent, wanted: &SortedBy) -> Option<SortedBy> {
        let mut all = self.sorted.all.borrow_mut();
        let indexes = all.get_mut(&extent).filter(|indexes| indexes.len() >= GROUPED_MAX)?;
        let is_rival = |index: &Sorted| index.by.table == wanted.table && !index.by.grouped_by.is_empty();
        if wanted.grouped_by.is_empty()
            || indexes.iter().filter(|index| is_rival(index)).count() < GROUPED_MAX
            || indexes.iter().any(|index| index.by == *wanted)
        {
            return None;
        }
        let is_idle = |index: &Sorted| is_rival(index) && self.sorted.now - index.last_used > IDLE_AFTER;
        if let Some(idle) = indexes.iter().position(is_idle) {
            indexes.remove(idle);
            return None;
        }
        let coarser = indexes.iter().map(|index| &index.by).filter(|by| by.covers(wanted));
        let finest = coarser.max_by_key(|by| by.grouped_by.len()).cloned();
        Some(finest.unwrap_or_else(|| SortedBy { grouped_by: Vec::new(), ..wanted.clone() }))
    }

    /// Builds an index, or about `rows` more rows of it. Returns whether it was complete already, or had no rows.
    pub fn sort(&self, extent: Extent, by: &SortedBy, rows: usize, work: &Work) -> bool {
        let mut all = self.sorted.all.borrow_mut();
        work.add(Step::Change, 1);
        if all.get(&extent).is_none_or(|indexes| indexes.iter().all(|index| index.by != *by)) {
            let unread = self.ids_in(extent, by.table);
            if unread.is_empty() {
                return true;
            }
            work.add(Step::Point, 2 * unread.len());
            let index =
                Sorted { by: by.clone(), entries: BTreeSet::new(), unread, last_used: self.sorted.now };
            all.entry(extent).or_default().push(index);
        }
        let index = all.get_mut(&extent).and_then(|indexes| indexes.iter_mut().find(|index| index.by == *by));
        let Sorted { entries, unread, last_used, .. } = index.expect("it has just been added");
        *last_used = self.sorted.now;
        let was_complete = unread.is_empty();
        // Entering a row costs about two lookups.
        for id in unread.drain(unread.len().saturating_sub(rows.div_ceil(2))..) {
            work.add(Step::Lookup, 2);
            let row = self.rows.get(&id).filter(|row| Extent::of(&row.cells) == Some(extent));
            entries.extend(row.map(|row| by.entry(id, &row.cells)));
        }
        if unread.is_empty() {
            unread.shrink_to_fit();
        }
        was_complete
    }

    fn ids_in(&self, extent: Extent, table: TableId) -> Vec<RowId> {
        let mut ids = Vec::new();
        match extent {
            Extent::OwnedBy(owner) => ids.extend(self.owned_now(owner, table, RowId::default())),
            Extent::Unplaced => ids.extend(self.listed_now(table, RowId::default())),
            Extent::Positioned => {
                self.search_at(
                    self.head(),
                    &[table],
                    (self.area, &crate::ring::Ring::EVERYWHERE),
                    |_| true,
                    &Work::default(),
                    |found| ids.push(found.id),
                );
            }
        }
        ids
    }

    /// The first `count` ranks from `start` on in one group of a complete index, as of the head.
    pub fn ranks(
        &self,
        extent: Extent,
        by: &SortedBy,
        group: u64,
        start: Bound<&Rank>,
        count: usize,
    ) -> Vec<Rank> {
        let all = self.sorted.all.borrow();
        let Some(index) = all.get(&extent).and_then(|indexes| indexes.iter().find(|index| index.by == *by))
        else {
            return Vec::new();
        };
        let entries = index.entries.range((start.map(|rank| (group, rank.clone())), Bound::Unbounded));
        entries.take_while(|(other, _)| *other == group).take(count).map(|(_, rank)| rank.clone()).collect()
    }

    /// A row's cells, if it has not changed since `position`.
    pub fn unchanged_since(&self, position: Position, id: RowId) -> Option<&Cells> {
        self.rows.get(&id).filter(|row| row.since <= position).map(|row| &row.cells)
    }

    /// The values that rows of one table had at `position`, if they have changed since.
    pub fn changed_since(&self, position: Position, table: TableId) -> impl Iterator<Item = (RowId, &Cells)> {
        self.overwritten(position, super::Clue::Table(table), move |mark| mark.id.table() == table)
    }
}
