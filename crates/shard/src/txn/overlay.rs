//! Lays a run's writes over the writer's indexes, so that a search takes no longer for what the run has written elsewhere.
//!
//! The writer's indexes know only the stored rows. A search needs the written rows that match it, and must pass over the
//! stored rows that have been written since. Without this, a loop that searches and writes would take quadratic time.

use crate::state::State;
use crate::state::sort_key::SortKey;
use crate::writer::index::{Index, owner_and_table, square_of};
use crate::writer::rooms::{RoomSquare, room_and_table, room_square_of};
use std::collections::BTreeMap;
use zonedb_model::logic::Paging;
use zonedb_model::schema::Field;
use zonedb_model::{Cells, ColumnId, RowId, TableId};

/// A run that has written no more rows than this remembers no stretches.
const FEW_WRITES: usize = 8;

/// `None` deletes.
type Writes = BTreeMap<RowId, Option<Cells>>;

/// Indexes of the rows that a run has written. Each is built when it is first asked, and kept up from then on.
#[derive(Default)]
pub struct WrittenRows {
    by_table: Option<Index<TableId>>,
    by_owner: Option<Index<(RowId, TableId)>>,
    by_square: BTreeMap<TableId, Index<(i32, i32)>>,
    by_column: BTreeMap<(TableId, ColumnId), (Field, Index<SortKey>)>,
    by_room: Option<Index<(RowId, TableId)>>,
    by_room_square: Option<Index<RoomSquare>>,
}

/// Names a search whose index has its rows in the order of their ids.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Listing {
    Table(TableId),
    Owner(RowId, TableId),
    Room(RowId, TableId),
    Column(TableId, ColumnId, SortKey),
}

/// For each search: the first and last row of each stretch of its stored rows that the run has written.
#[derive(Default)]
pub struct Stretches(BTreeMap<Listing, BTreeMap<RowId, RowId>>);

fn living(writes: &Writes, table: Option<TableId>) -> impl Iterator<Item = (RowId, &Cells)> {
    let rows = writes.iter().filter_map(|(id, cells)| Some((*id, cells.as_ref()?)));
    rows.filter(move |(id, _)| table.is_none_or(|table| id.table() == table))
}

impl WrittenRows {
    pub fn by_table(&mut self, writes: &Writes) -> &Index<TableId> {
        self.by_table.get_or_insert_with(|| Index::build(living(writes, None), |id, _| Some(id.table())))
    }

    pub fn by_owner(&mut self, writes: &Writes) -> &Index<(RowId, TableId)> {
        self.by_owner.get_or_insert_with(|| Index::build(living(writes, None), owner_and_table))
    }

    pub fn by_square(&mut self, state: &State, writes: &Writes, table: TableId) -> &Index<(i32, i32)> {
        let build = || Index::build(living(writes, Some(table)), |_, cells| square_of(state, cells));
        self.by_square.entry(table).or_insert_with(build)
    }

    pub fn by_room(&mut self, writes: &Writes) -> &Index<(RowId, TableId)> {
        self.by_room.get_or_insert_with(|| Index::build(living(writes, None), room_and_table))
    }

    pub fn by_room_square(&mut self, state: &State, writes: &Writes) -> &Index<RoomSquare> {
        let build = || Index::build(living(writes, None), |id, cells| room_square_of(state, id, cells));
        self.by_room_square.get_or_insert_with(build)
    }

    pub fn by_column(&mut self, writes: &Writes, table: TableId, field: &Field) -> &Index<SortKey> {
        let key = |_, cells: &Cells| Some(SortKey::of(&field.read(cells)));
        let build = || (field.clone(), Index::build(living(writes, Some(table)), key));
        &self.by_column.entry((table, field.id)).or_insert_with(build).1
    }

    /// The run replaces what it has written for a row, if anything.
    #[inline]
    pub fn update(&mut self, state: &State, id: RowId, old: Option<&Cells>, new: Option<&Cells>) {
        if let Some(index) = &mut self.by_table {
            index.update(id, old.map(|_| id.table()), new.map(|_| id.table()));
        }
        if let Some(index) = &mut self.by_owner {
            let key = |cells| owner_and_table(id, cells);
            index.update(id, old.and_then(key), new.and_then(key));
        }
        if let Some(index) = self.by_square.get_mut(&id.table()) {
            let key = |cells| square_of(state, cells);
            index.update(id, old.and_then(key), new.and_then(key));
        }
        if let Some(index) = &mut self.by_room {
            let key = |cells| room_and_table(id, cells);
            index.update(id, old.and_then(key), new.and_then(key));
        }
        if let Some(index) = &mut self.by_room_square {
            let key = |cells| room_square_of(state, id, cells);
            index.update(id, old.and_then(key), new.and_then(key));
        }
        for (_, (field, index)) in self.by_column.iter_mut().filter(|((table, _), _)| *table == id.table()) {
            let key = |cells| SortKey::of(&field.read(cells));
            index.update(id, old.map(key), new.map(key));
        }
    }
}

impl Stretches {
    /// The stored rows of a search that the run has not written, in order. `index` lists them all, from about a cursor.
    pub fn unwritten<'a, I: Iterator<Item = RowId> + 'a>(
        &'a mut self,
        listing: Listing,
        writes: &'a Writes,
        paging: Paging,
        index: impl Fn(Paging) -> I + 'a,
    ) -> impl Iterator<Item = RowId> + 'a {
        let mut known = (writes.len() > FEW_WRITES).then(|| self.0.entry(listing).or_default());
        let after = move |after| {
            let paging = Paging { after, ..paging };
            index(paging).filter(move |id| paging.is_past_cursor(*id))
        };
        let mut rows = after(paging.after);
        std::iter::from_fn(move || {
            let (mut stretch, mut next) = (None, rows.next());
            while let Some(id) = next.filter(|id| writes.contains_key(id)) {
                let last = known.as_ref().and_then(|known| known.get(&id).copied()).unwrap_or(id);
                if last != id {
                    rows = after(Some(last));
                }
                stretch = Some((stretch.map_or(id, |(first, _)| first), last));
                next = rows.next();
            }
            known.iter_mut().for_each(|known| known.extend(stretch));
            next
        })
    }
}
