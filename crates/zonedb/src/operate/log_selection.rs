//! Which changes `zonedb log --from` prints: those of some tables, or those of one row and what it owns.

use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;
use zonedb_format::log::Change;
use zonedb_model::schema::{Schema, Table};
use zonedb_model::{ColumnId, Key, Place, RowId, ShardId, TableId};
use zonedb_server::printing::one_line;
use zonedb_shard::Shard;

/// A row as a person names it.
#[derive(Clone)]
pub struct NamedRow {
    table: String,
    key: Key,
}

impl NamedRow {
    /// Reads `TABLE:KEY`.
    pub fn parse(text: &str) -> Result<Self> {
        let (table, key) = text.rsplit_once(':').context("write it like hero:7")?;
        let key = key.parse().ok().filter(|key| *key < Key::LIMIT);
        Ok(Self { table: table.into(), key: Key(key.context("a key is a whole number below 2^53")?) })
    }
}

pub struct Selection {
    /// It is empty if all are wanted.
    tables: Vec<TableId>,
    row: Option<RowId>,
    /// The rows that `row` owns in each shard. An update names no owner, and each shard's own log is enough to keep this.
    owned: BTreeSet<(ShardId, RowId)>,
}

fn table_named<'a>(schema: &'a Schema, name: &str) -> Result<&'a Table> {
    schema.table_named(name).or_else(|| schema.table_formerly_named(name)).with_context(|| {
        let names = Vec::from_iter(schema.declared_tables().map(|table| &*table.name));
        one_line(&format!("the backup's newest game has no table `{name}`. It has: {}", names.join(", ")))
    })
}

impl Selection {
    /// A table keeps its id through every publish, so any game that has these names will do.
    pub fn new(schema: &Schema, tables: &[String], row: Option<&NamedRow>) -> Result<Self> {
        let tables = tables.iter().map(|name| Ok(table_named(schema, name)?.id)).collect::<Result<_>>()?;
        let find = |row: &NamedRow| {
            let table = table_named(schema, &row.table)?;
            ensure!(!table.is_event(), "`{}` is an event, which has no key: use --tables", table.name);
            Ok(RowId::new(table.id, row.key))
        };
        Ok(Self { tables, row: row.map(find).transpose()?, owned: BTreeSet::new() })
    }

    /// Whether every transaction is printed, even one that changes nothing.
    pub fn is_everything(&self) -> bool {
        self.tables.is_empty() && self.row.is_none()
    }

    /// Whether it must be shown every change since the snapshots, even those that are too early to print.
    pub fn follows_a_row(&self) -> bool {
        self.row.is_some()
    }

    /// What the row owns in a snapshot. Give it to [`Selection::start_with`].
    pub fn owned_in(&self, shard: &Shard) -> Vec<(ShardId, RowId)> {
        let Some(owner) = self.row else { return Vec::new() };
        let image = shard.image();
        image
            .rows()
            .filter(|row| row.cells.place() == Place::With(owner))
            .map(|row| (shard.id(), row.id))
            .collect()
    }

    pub fn start_with(&mut self, owned: impl IntoIterator<Item = (ShardId, RowId)>) {
        self.owned.extend(owned);
    }

    /// Takes a shard's next change, and returns what is to be printed for it.
    pub fn select(&mut self, shard: ShardId, change: Change) -> Option<Change> {
        let is_in_table = self.tables.is_empty() || self.tables.contains(&change.row().table());
        let concerns_row = self.row.is_none_or(|row| self.track(row, shard, &change) || change.row() == row);
        if is_in_table && concerns_row { without_moves(change) } else { None }
    }

    /// Keeps `owned` up to date. Returns whether `owner` had the changed row before the change, or has it now.
    fn track(&mut self, owner: RowId, shard: ShardId, change: &Change) -> bool {
        let (entry, with_owner) = ((shard, change.row()), Place::With(owner));
        let place = match change {
            Change::Insert(row) | Change::Arrive(row) => row.cells.place(),
            Change::Update { new, .. } if new.view().columns().contains(ColumnId::PLACE) => new.place(),
            Change::Update { .. } | Change::Condemn(_) => return self.owned.contains(&entry),
            Change::Delete(_) | Change::Purge(_) => return self.owned.remove(&entry),
            Change::Depart { transit, .. } => {
                return self.owned.remove(&entry) || transit.row.cells.place() == with_owner;
            }
            _ => return false,
        };
        if place == with_owner {
            self.owned.insert(entry);
            return true;
        }
        self.owned.remove(&entry)
    }
}

/// A row's departure has all that the game did to it. The later steps of its move change no value.
fn without_moves(change: Change) -> Option<Change> {
    match change {
        Change::Depart { transit, old: None } => Some(Change::Insert(transit.row)),
        Change::Depart { transit, old: Some(old) } => {
            let (id, old, new) = (transit.row.id, old.view(), transit.row.cells.view());
            let columns = old.differences(new);
            (!columns.is_empty()).then(|| Change::Update {
                id,
                old: old.only(columns),
                new: new.only(columns),
            })
        }
        Change::Arrive(_)
        | Change::Release(_)
        | Change::Expect(_)
        | Change::Complete(_)
        | Change::Tombstone(_)
        | Change::Give(_)
        | Change::Land(_) => None,
        Change::Insert(_)
        | Change::Update { .. }
        | Change::Delete(_)
        | Change::Emit(_)
        | Change::Condemn(_)
        | Change::Purge(_) => Some(change),
    }
}
