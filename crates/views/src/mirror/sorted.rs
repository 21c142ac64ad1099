//! Sorted indexes for the queries that have a limit. All the streams that read a mirror share them.
//!
//! An index covers one table's rows of one owner or one room, or those in the open world. The first stream that needs it builds
//! it, a slice at a time, and from then on the mirror keeps it up to date until it is empty and idle. A mirror that no such
//! query reads has none.
//!
//! An index can be read at any position of the history, at a cost that does not grow with the changes since. It keeps the
//! ranks that rows have lost, in *generations* of those that lasted about equally long and ended at about the same time.
//! Only two generations of each length can have a rank from a given position, and each has few ranks of any one row.
//!
//! Clients choose which filters a query has, and each set of them would get an index. So only a few are kept for the
//! same rows, and any further query reads a coarser one, at its own expense.

use super::{Clue, Mirror, Room, Stored};
use crate::work::{Step, Work};
use itertools::Itertools;
use serde::Serialize;
use siphasher::sip::SipHasher13;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::Bound;
use std::time::Duration;
use zonedb_model::order::{Rank, SortKey};
use zonedb_model::schema::Field;
use zonedb_model::{Cells, FastMap, Moment, Place, Position, Rect, RowId, TableId, Value, codec};

/// The most indexes with groups that the same rows have.
const GROUPED_MAX: usize = 16;
/// One that has not been read for this long gives way to a new one.
const IDLE_AFTER: Duration = Duration::from_secs(15);
/// The shortest generations span `1 << SHORTEST_BITS` positions, and each further length is four times the last.
const SHORTEST_BITS: u32 = 6;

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
    In(Room),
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
            Place::In(room, _) => Some(Self::In(Room::new(room))),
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
    /// As of the mirror's head, each with the position from which its row has had it.
    entries: BTreeMap<(u64, Rank), Position>,
    /// By the bits of their span, and then by the position at which their ranks ended, without those bits.
    generations: BTreeMap<(u32, u64), Generation>,
    /// The generations have every rank that was lost after this position.
    known_from: Position,
    /// The rows that were there when the index was begun, and may not have been entered yet.
    unread: Vec<RowId>,
    last_used: Moment,
}

/// For each lost entry and the position from which its row had it: the position at which it was lost.
type Generation = BTreeMap<((u64, Rank), Position), Position>;

impl Sorted {
    fn note_lost(&mut self, entry: (u64, Rank), since: Position, until: Position) {
        let bits = (until.0 - since.0).next_power_of_two().ilog2().next_multiple_of(2).max(SHORTEST_BITS);
        if since < until {
            self.generations.entry((bits, until.0 >> bits)).or_default().insert((entry, since), until);
        }
    }
}

impl SortedIndexes {
    #[inline]
    pub(super) fn is_empty(&mut self) -> bool {
        self.all.get_mut().is_empty()
    }

    /// Takes note of a row's change at `position`.
    #[cold]
    pub(super) fn update(&mut self, position: Position, id: RowId, versions: [Option<&Stored>; 2]) {
        let [from, to] = versions.map(|it| Extent::of(&it?.cells));
        for extent in from.into_iter().chain(to.filter(|to| Some(*to) != from)) {
            let indexes = self.all.get_mut().get_mut(&extent).into_iter().flatten();
            for index in indexes.filter(|index| index.by.table == id.table()) {
                let [old, new] = [(versions[0], from), (versions[1], to)].map(|(version, its)| {
                    version
                        .filter(|_| its == Some(extent))
                        .map(|it| (index.by.entry(id, &it.cells), it.since))
                });
                match old {
                    // The row may be unread, and will no longer show how long it has had this rank.
                    Some((entry, since)) if new.as_ref().is_some_and(|new| new.0 == entry) => {
                        if !index.unread.is_empty() {
                            index.entries.entry(entry).or_insert(since);
                        }
                        continue;
                    }
                    Some((entry, since)) => {
                        let since = index.entries.remove(&entry).unwrap_or(since);
                        index.note_lost(entry, since, position);
                    }
                    None => {}
                }
                index.entries.extend(new);
            }
        }
    }
}

impl Mirror {
    /// Call it now and then, so that indexes that are empty and idle are dropped, and the others forget what is trimmed.
    pub fn set_time(&mut self, now: Moment) {
        if now - self.sorted.now < IDLE_AFTER / 16 {
            return;
        }
        self.sorted.now = now;
        self.sorted.all.get_mut().retain(|_, indexes| {
            indexes.retain_mut(|index| {
                index.generations.retain(|(bits, ended), _| *ended >= self.history.oldest().0 >> bits);
                !index.entries.is_empty() || now - index.last_used <= IDLE_AFTER
            });
            !indexes.is_empty()
        });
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

    /// Builds an index that can be read at `position`, or about `rows` more rows of it. Returns whether that was complete
    /// already, or has no rows.
    pub fn sort(&self, extent: Extent, by: &SortedBy, position: Position, rows: usize, work: &Work) -> bool {
        let (mut all, last_used) = (self.sorted.all.borrow_mut(), self.sorted.now);
        work.add(Step::Change, 1);
        if all.get(&extent).is_none_or(|indexes| indexes.iter().all(|index| index.by != *by)) {
            let (unread, known_from) = (self.ids_in(extent, by.table), self.head());
            if unread.is_empty() && !self.history.has_changed(&[by.table], position) {
                return true;
            }
            work.add(Step::Point, 2 * unread.len());
            let (entries, generations) = Default::default();
            let index = Sorted { by: by.clone(), entries, generations, known_from, unread, last_used };
            all.entry(extent).or_default().push(index);
        }
        let index = all.get_mut(&extent).and_then(|indexes| indexes.iter_mut().find(|index| index.by == *by));
        let index = index.expect("it has just been added");
        index.last_used = last_used;
        // Entering a row costs about two lookups.
        let (rows, is_covered) = (rows.div_ceil(2), |cells: &Cells| Extent::of(cells) == Some(extent));
        if !index.unread.is_empty() {
            for id in index.unread.drain(index.unread.len().saturating_sub(rows)..) {
                work.add(Step::Lookup, 2);
                if let Some(row) = self.rows.get(&id).filter(|it| is_covered(&it.cells)) {
                    index.entries.entry(by.entry(id, &row.cells)).or_insert(row.since);
                }
            }
            if index.unread.is_empty() {
                index.unread.shrink_to_fit();
            }
            return false;
        }
        let (mut after, upto, tables) = (position, index.known_from, [by.table]);
        while self.history.count(after, upto) > rows && after.next() < upto {
            after = Position(after.0.midpoint(upto.0));
        }
        let clue = match extent {
            Extent::OwnedBy(owner) => Clue::Owned(&tables, owner),
            Extent::In(room) => Clue::Across(&tables, [Some(room), None], Rect::default()),
            Extent::Positioned | Extent::Unplaced => Clue::Tables(&tables),
        };
        let mut hits = self.history.hits(after, upto);
        while hits.next(&clue, work).is_some() {
            let event = hits.event();
            work.add(Step::Lookup, 2);
            if let Some(old) =
                event.old.as_ref().filter(|it| event.id.table() == by.table && is_covered(&it.cells))
            {
                index.note_lost(by.entry(event.id, &old.cells), old.since, event.at.position);
            }
        }
        index.known_from = after.min(upto);
        position >= upto
    }

    fn ids_in(&self, extent: Extent, table: TableId) -> Vec<RowId> {
        let mut ids = Vec::new();
        match extent {
            Extent::OwnedBy(owner) => ids.extend(self.owned_now(owner, table, RowId::default())),
            Extent::Unplaced => ids.extend(self.listed_now(table, RowId::default())),
            Extent::In(room) => self.ids_in_room(room, table, &mut ids),
            Extent::Positioned => {
                self.search_at(
                    self.head(),
                    (&[table], None),
                    (self.area, &crate::ring::Ring::EVERYWHERE),
                    |_| true,
                    &Work::default(),
                    |found| ids.push(found.id),
                );
            }
        }
        ids
    }

    /// The first `count` ranks from `start` on in one group of an index that is complete for `position`.
    pub fn ranks(
        &self,
        (extent, by, group): (Extent, &SortedBy, u64),
        position: Position,
        start: Bound<&Rank>,
        count: usize,
        work: &Work,
    ) -> Vec<Rank> {
        let all = self.sorted.all.borrow();
        let Some(index) = all.get(&extent).and_then(|indexes| indexes.iter().find(|index| index.by == *by))
        else {
            return Vec::new();
        };
        let start = start.map(|rank| (group, rank.clone()));
        let tie = Position(if let Bound::Excluded(_) = start { u64::MAX } else { 0 });
        let longest = index.generations.last_key_value().filter(|_| position < self.head());
        let spans = (SHORTEST_BITS..=longest.map_or(0, |((bits, _), _)| *bits)).step_by(2);
        let generations = spans.flat_map(|bits| {
            index.generations.range((bits, position.0 >> bits)..=(bits, (position.0 >> bits) + 1))
        });
        let lost = generations.map(|(_, generation)| {
            let entries = generation.range((start.clone().map(|entry| (entry, tie)), Bound::Unbounded));
            entries.map(|((entry, since), until)| (entry, *since, *until))
        });
        let present = index.entries.range((start.clone(), Bound::Unbounded));
        let present = present.map(|(entry, since)| (entry, *since, Position(u64::MAX)));
        let entries = lost.kmerge().merge(present).take_while(|((other, _), ..)| *other == group);
        let entries = entries.inspect(|_| work.add(Step::Change, 1));
        let held = entries.filter(|(_, since, until)| (*since..*until).contains(&position));
        held.take(count).map(|((_, rank), ..)| rank.clone()).collect()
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
