//! A node's copy of the shared tables.
//!
//! Its maps are persistent, so a clone costs nothing. A node builds the next version in a clone, a page at a time,
//! while its zones go on reading the last.
//!
//! A new index is built a slice at a time, and changes keep it up from the start. The runs that need it wait until it is whole.

use crate::state::sort_key::{SortKey, rows_in_order};
use imbl::{OrdMap, OrdSet};
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use zonedb_format::shared::{Page, PageRequest, Version, edit_bytes};
use zonedb_model::logic::Paging;
use zonedb_model::schema::{Evolution, Field, Schema};
use zonedb_model::{Cells, Position, Row, RowId, TableId};

/// Deleted rows are remembered until there are this many more of them than of other rows.
const SPARE_TOMBSTONES: usize = 64;

/// The rows of all the shared tables at one version.
#[derive(Clone, Default)]
pub struct SharedTables {
    version: Version,
    /// Each row with the position of its last change. A deleted row has no cells.
    rows: OrdMap<(TableId, RowId), (Position, Option<Cells>)>,
    /// The same rows, in the order of those changes.
    changes: OrdSet<(Position, RowId)>,
    /// `changes` says nothing reliable of this position and those before.
    horizon: Position,
    tombstones: usize,
    indexes: Vec<Index>,
    /// Those of the tables with indexes that have had revisions, and their rows that are behind, by their marks.
    evolutions: Arc<[Evolution]>,
    behind: OrdSet<(TableId, usize, RowId)>,
    /// The tables whose rows have yet to be looked at for that, each from this row on.
    unlisted: Vec<(TableId, RowId)>,
}

#[derive(Clone)]
struct Index {
    table: TableId,
    field: Field,
    entries: OrdSet<(SortKey, RowId)>,
    /// It may lack the rows from this one on.
    unbuilt: Option<RowId>,
}

impl SharedTables {
    /// No rows, to be filled with those of a source that does not know what changed up to `horizon`.
    pub fn empty(horizon: Position) -> Self {
        Self { horizon, ..Self::default() }
    }

    /// The version that was last given to `complete`.
    pub fn version(&self) -> Version {
        self.version
    }

    /// How many rows it has, with the deleted ones that it remembers.
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// A row's cells.
    pub fn get(&self, id: RowId) -> Option<&Cells> {
        self.rows.get(&(id.table(), id))?.1.as_ref()
    }

    /// A table's rows, in the order of their keys.
    pub fn all(&self, table: TableId) -> impl Iterator<Item = (RowId, &Cells)> {
        self.all_from(table, RowId::default())
    }

    /// The same, without those before `start`.
    pub(crate) fn all_from(&self, table: TableId, start: RowId) -> impl Iterator<Item = (RowId, &Cells)> {
        let entries = self.rows.range((table, start)..=(table, RowId::LAST));
        entries.filter_map(|((_, id), (_, cells))| Some((*id, cells.as_ref()?)))
    }

    /// The rows whose value in a column is within `range`, in the order of their keys.
    pub(crate) fn between(
        &self,
        table: TableId,
        field: &Field,
        range: RangeInclusive<SortKey>,
        paging: Paging,
    ) -> Vec<Row> {
        let index = self.indexes.iter().find(|index| index.table == table && index.field == *field);
        let index = index.expect("a copy is indexed for its node's game");
        let named = rows_in_order(|first| index.entries.range(first..), range, paging);
        paging.select(named.filter_map(|id| Some(Row { id, cells: self.get(id)?.clone() })))
    }

    /// The rows of a table that have had fewer than so many revisions.
    pub(crate) fn behind(&self, table: TableId, revisions: usize) -> impl Iterator<Item = RowId> {
        self.behind
            .range((table, 0, RowId::default())..(table, revisions, RowId::default()))
            .map(|(.., id)| *id)
    }

    /// Makes its indexes those that the game declares, and builds them.
    pub fn index_for(&mut self, schema: &Schema) {
        self.begin_indexes(schema);
        while self.build_indexes(usize::MAX) {}
    }

    /// The same, but leaves the new ones to `build_indexes`.
    pub fn begin_indexes(&mut self, schema: &Schema) {
        let is_indexed =
            |id| schema.is_shared(id) && schema.table(id).is_some_and(|it| !it.indexes.is_empty());
        let revised = || schema.evolutions().filter(|it| it.changes_rows() && is_indexed(it.table));
        if !revised().eq(&*self.evolutions) {
            self.behind = OrdSet::new();
            self.unlisted = revised().map(|it| (it.table, RowId::default())).collect();
            self.evolutions = revised().cloned().collect();
        }
        let mut before = std::mem::take(&mut self.indexes);
        for declared in schema.shared_tables().iter().filter_map(|table| schema.table(*table)) {
            for field in declared.indexes.iter().filter_map(|column| declared.column(*column)) {
                let table = declared.id;
                let kept = before.iter().position(|index| index.table == table && index.field == *field);
                let new = || Index {
                    table,
                    field: field.clone(),
                    entries: OrdSet::new(),
                    unbuilt: Some(RowId::default()),
                };
                let index = kept.map_or_else(new, |index| before.swap_remove(index));
                self.indexes.push(index);
            }
        }
    }

    /// Whether a search by one of this table's indexes could miss rows.
    pub(crate) fn is_indexing(&self, table: TableId, field: &Field) -> bool {
        self.is_listing(table)
            || self.indexes.iter().any(|it| it.table == table && it.field == *field && it.unbuilt.is_some())
    }

    /// Whether `behind` could miss rows.
    pub(crate) fn is_listing(&self, table: TableId) -> bool {
        self.unlisted.iter().any(|(unlisted, _)| *unlisted == table)
    }

    /// Adds about `count` rows to the indexes that lack some. Returns whether any still does.
    pub fn build_indexes(&mut self, mut count: usize) -> bool {
        let Self { rows, indexes, evolutions, behind, unlisted, .. } = self;
        // Shows the next rows of a table, and returns the one with which to go on.
        let mut visit = |table, from, see: &mut dyn FnMut(RowId, &Cells)| {
            let mut entries = rows.range((table, from)..=(table, RowId::LAST));
            for ((_, id), (_, cells)) in entries.by_ref().take(count) {
                cells.iter().for_each(|cells| see(*id, cells));
                count -= 1;
            }
            entries.next().map(|((_, id), _)| *id)
        };
        unlisted.retain_mut(|(table, from)| {
            let evolution = evolutions.iter().find(|it| it.table == *table).expect("it is listed for one");
            let next =
                visit(*table, *from, &mut |id, cells| behind.extend(behind_entry(evolution, id, cells)));
            next.map(|next| *from = next).is_some()
        });
        for Index { table, field, entries, unbuilt } in indexes.iter_mut() {
            let mut add = |id, cells: &Cells| _ = entries.insert((SortKey::of(&field.read(cells)), id));
            *unbuilt = unbuilt.and_then(|from| visit(*table, from, &mut add));
        }
        !unlisted.is_empty() || indexes.iter().any(|index| index.unbuilt.is_some())
    }

    /// Sets or deletes a row, which last changed at `position`. Nobody may read the copy until it is `complete`.
    pub fn put(&mut self, position: Position, id: RowId, new: Option<Cells>) {
        self.tombstones += usize::from(new.is_none());
        let old = self.rows.insert((id.table(), id), (position, new.clone()));
        if let Some((changed, cells)) = &old {
            self.changes.remove(&(*changed, id));
            self.tombstones -= usize::from(cells.is_none());
        }
        self.changes.insert((position, id));
        if let Some(evolution) = self.evolutions.iter().find(|it| it.table == id.table()) {
            let entry = |cells| behind_entry(evolution, id, cells);
            old.as_ref().and_then(|(_, cells)| entry(cells.as_ref()?)).map(|old| self.behind.remove(&old));
            self.behind.extend(new.as_ref().and_then(entry));
        }
        let old = old.and_then(|(_, cells)| cells);
        for Index { field, entries, .. } in self.indexes.iter_mut().filter(|index| index.table == id.table())
        {
            let entry = |cells: &Cells| (SortKey::of(&field.read(cells)), id);
            old.as_ref().map(|cells| entries.remove(&entry(cells)));
            entries.extend(new.as_ref().map(entry));
        }
    }

    /// Says that the rows are now those of `version`.
    pub fn complete(&mut self, version: Version) {
        self.version = version;
        if 2 * self.tombstones > self.rows.len() + SPARE_TOMBSTONES {
            zonedb_model::rare!("shard: a copy of the shared tables forgot its deleted rows");
            for (key, (changed, _)) in self.rows.clone().iter().filter(|(_, (_, cells))| cells.is_none()) {
                self.rows.remove(key);
                self.changes.remove(&(*changed, key.1));
                self.horizon = self.horizon.max(*changed);
            }
            self.tombstones = 0;
        }
    }

    /// A page of about `bytes`, or `None` if this copy is no later than the asker's.
    pub fn page(&self, PageRequest { have, after }: PageRequest, bytes: usize) -> Option<Page> {
        if have.is_some_and(|have| have >= self.version.position) {
            return None;
        }
        let since = have.filter(|have| *have >= self.horizon).map(|have| (have, RowId::LAST));
        let start = after.or(since).map_or(Bound::Unbounded, Bound::Excluded);
        let (mut edits, mut room) = (Vec::new(), bytes);
        for &(position, id) in self.changes.range((start, Bound::Unbounded)) {
            if room == 0 {
                let next = edits.last().map(|&(position, (id, _))| (position, id));
                return Some(Page { version: self.version, horizon: self.horizon, edits, next });
            }
            room = room.saturating_sub(edit_bytes(self.get(id)));
            edits.push((position, (id, self.get(id).cloned())));
        }
        Some(Page { version: self.version, horizon: self.horizon, edits, next: None })
    }
}

/// What `SharedTables::behind` has for a row, if it is behind.
fn behind_entry(evolution: &Evolution, id: RowId, cells: &Cells) -> Option<(TableId, usize, RowId)> {
    evolution.is_behind(cells).then(|| (id.table(), cells.view().mark(evolution.carrier), id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use zonedb_model::{Key, Stamp, Value};

    fn change(source: &mut SharedTables, random: &mut SmallRng) {
        let position = source.version.position.next();
        let deletes = random.random_bool(0.3);
        for _ in 0..random.random_range(1..if deletes { 400 } else { 40 }) {
            let id = RowId::new(TableId(0), Key(random.random_range(0..300)));
            source.put(position, id, (!deletes).then(|| Cells::numbered([Value::Int(position.0 as i64)])));
        }
        source.complete(Version { position, stamp: Stamp(0) });
    }

    #[test]
    fn a_reader_that_reaches_the_last_page_has_the_sources_version_however_that_changed_meanwhile() {
        let (mut source, mut copy) = (SharedTables::default(), SharedTables::default());
        let (mut random, mut whole_transfers) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..300 {
            change(&mut source, &mut random);
            let (have, mut after, mut draft) =
                (copy.version.position, None, None::<(Position, SharedTables)>);
            copy = loop {
                let page = source.page(PageRequest { have: Some(have), after }, 4000).unwrap();
                if draft.take_if(|(horizon, _)| *horizon != page.horizon).is_some() {
                    after = None;
                    continue;
                }
                let (_, tables) = draft.get_or_insert_with(|| {
                    whole_transfers += usize::from(have < page.horizon);
                    (
                        page.horizon,
                        if have < page.horizon { SharedTables::empty(page.horizon) } else { copy.clone() },
                    )
                });
                page.edits.into_iter().for_each(|(position, (id, cells))| tables.put(position, id, cells));
                after = page.next;
                if after.is_none() {
                    tables.complete(page.version);
                    break tables.clone();
                }
                if random.random_bool(0.3) {
                    change(&mut source, &mut random);
                }
            };
            assert!(copy.version == source.version && copy.all(TableId(0)).eq(source.all(TableId(0))));
        }
        assert!((1..300).contains(&whole_transfers), "{whole_transfers}");
    }
}
