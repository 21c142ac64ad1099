//! Which changes `zonedb log --from` prints: those of some tables, or those of one row and what it owns.

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::log::{Change, Txn};
use zonedb_model::schema::{Schema, Table};
use zonedb_model::{ColumnId, ColumnSet, Key, Place, RowId, ShardId, TableId};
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

/// The tables of `--tables`. A name stands for every table that has had it while the feed ran, whatever that is called now.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct NamedTables {
    ids: BTreeMap<String, BTreeSet<TableId>>,
    /// The names have been looked up in the games up to this version.
    pub game_version: u64,
}

fn find_table<'a>(schema: &'a Schema, name: &str) -> Option<&'a Table> {
    schema.table_named(name).or_else(|| schema.table_formerly_named(name))
}

fn no_such_table(schema: &Schema, name: &str) -> String {
    let names = Vec::from_iter(schema.declared_tables().map(|table| &*table.name));
    one_line(&format!("the backup's newest game has no table `{name}`. It has: {}", names.join(", ")))
}

impl NamedTables {
    /// For a feed that begins with the game of this version.
    pub fn from_game(game_version: u64) -> Self {
        Self { ids: BTreeMap::new(), game_version }
    }

    /// Takes this run's names. Those of the last run keep their tables.
    pub fn choose(&mut self, names: &[String]) {
        let earlier = |name: &String| (name.clone(), self.ids.get(name).cloned().unwrap_or_default());
        self.ids = names.iter().map(earlier).collect();
    }

    /// Adds the tables that have the names in a game. Returns a note for each name that has passed to another table.
    pub fn look_up(&mut self, version: u64, schema: &Schema) -> Vec<String> {
        self.game_version = self.game_version.max(version);
        let note = |(name, ids): (&String, &mut BTreeSet<TableId>)| {
            (ids.insert(find_table(schema, name)?.id) && ids.len() > 1).then(|| {
                one_line(&format!(
                    "Game {version} has another table `{name}`. The feed prints that and the earlier one."
                ))
            })
        };
        self.ids.iter_mut().filter_map(note).collect()
    }

    /// Fails unless each name stands for some table.
    pub fn check(&self, newest: &Schema) -> Result<()> {
        let unknown = self.ids.iter().find(|(_, ids)| ids.is_empty());
        unknown.map_or(Ok(()), |(name, _)| Err(anyhow!(no_such_table(newest, name))))
    }

    /// Without any name, all tables are wanted.
    pub fn has(&self, table: TableId) -> bool {
        self.ids.is_empty() || self.ids.values().any(|ids| ids.contains(&table))
    }
}

pub struct Selection {
    pub tables: NamedTables,
    row: Option<RowId>,
    /// The rows that `row` owns in each shard. An update names no owner, and each shard's own log is enough to keep this.
    owned: BTreeSet<(ShardId, RowId)>,
}

impl Selection {
    /// `row` is named as in the `newest` game.
    pub fn new(tables: NamedTables, row: Option<&NamedRow>, newest: &Schema) -> Result<Self> {
        let find = |row: &NamedRow| {
            let table = find_table(newest, &row.table).with_context(|| no_such_table(newest, &row.table))?;
            ensure!(!table.is_event(), "`{}` is an event, which has no key: use --tables", table.name);
            Ok(RowId::new(table.id, row.key))
        };
        Ok(Self { tables, row: row.map(find).transpose()?, owned: BTreeSet::new() })
    }

    /// Whether every transaction is printed, even one that changes nothing.
    pub fn is_everything(&self) -> bool {
        self.tables.ids.is_empty() && self.row.is_none()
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

    /// Takes the changes of a shard's next transaction, and leaves those that are to be printed. Returns the number of each
    /// among those that would be printed if all were wanted.
    pub fn select(&mut self, shard: ShardId, txn: &mut Txn) -> Vec<usize> {
        let (mut numbers, mut count) = (Vec::new(), 0);
        for change in std::mem::take(&mut txn.changes) {
            let concerns_row =
                self.row.is_none_or(|row| self.track(row, shard, &change) || change.row() == row);
            let Some(change) = without_moves(change) else { continue };
            if concerns_row && self.tables.has(change.row().table()) {
                txn.changes.push(change);
                numbers.push(count);
            }
            count += 1;
        }
        numbers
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
            // Which cells a migration has changed depends on the game, so whoever prints them chooses.
            let columns = if old.marks().eq(new.marks()) { old.differences(new) } else { !ColumnSet::NONE };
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
