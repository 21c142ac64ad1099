//! Takes a row through the revisions that it is behind, before the game sees it.
//!
//! Every row that a run is given passes through here, whether it is the zone's own, a neighbour's or a shared table's.
//! A migration is pure, so it may be computed for any number of reads. It takes effect when its result is written.

use super::Run;
use crate::budget::Spent;
use crate::convert::Shape;
use crate::declare::Declared;
use crate::engine::Engine;
use crate::js::{JsObject, JsResult};
use crate::runtime::BoundTable;
use rquickjs::Function;
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::schema::{Evolution, Migration, Table};
use zonedb_model::{Cells, ColumnId, ColumnSet, Key, Row, RowId};

/// The revisions of a table that has had some, with the functions that the game exports for them.
pub(crate) struct BoundRevisions {
    evolution: Evolution,
    /// One for each revision.
    migrations: Vec<Option<BoundMigration>>,
    /// See `rewind.suspend` in `js/sandbox.js`.
    suspend: Option<Function<'static>>,
}

struct BoundMigration {
    before: Shape,
    after: Shape,
    /// `None` if the game no longer exports it.
    run: Option<Function<'static>>,
    /// The columns that it has promised not to change.
    keeps: ColumnSet,
}

impl BoundRevisions {
    pub fn new(engine: &Engine, declared: &Declared, table: &Table, evolution: &Evolution) -> JsResult<Self> {
        let bind = |migration: &Migration| {
            let (name, keeps) = (&table.name, declared.migrations.get(&(table.id, migration.name.clone())));
            let run = || engine.exports.get::<_, JsObject>(&*migration.name)?.get("run");
            let shape = |fields| {
                let shape = Shape::new(&engine.cx, name, Some(&migration.key_name), fields);
                shape.map(|shape| shape.with_places_of(&declared.schema, table))
            };
            Ok(BoundMigration {
                before: shape(&migration.before)?,
                after: shape(&migration.after)?,
                run: keeps.is_some().then(run).transpose()?,
                keeps: keeps
                    .into_iter()
                    .flatten()
                    .filter_map(|name| Some(table.column_named(name)?.id))
                    .collect(),
            })
        };
        let migrations = evolution.revisions.iter().map(|it| it.migration.as_ref().map(bind).transpose());
        let suspend = engine.rewind.as_ref().map(|rewind| rewind.get("suspend")).transpose()?;
        Ok(Self { evolution: evolution.clone(), migrations: migrations.collect::<JsResult<_>>()?, suspend })
    }

    /// Lets `evaluate` find the game's constants as they were sealed, and leaves them as the run around it had them.
    /// After an error that run ends, and is rewound like any other.
    fn with_sealed_constants<T>(&self, evaluate: impl FnOnce() -> JsResult<T>) -> JsResult<T> {
        let Some(suspend) = &self.suspend else { return evaluate() };
        let resume: Function = suspend.call(())?;
        let result = evaluate()?;
        resume.call::<_, ()>(())?;
        Ok(result)
    }

    /// How many revisions a row must have had before its stored value in this column is final.
    fn last_to_change(&self, column: ColumnId) -> usize {
        let mut steps = self.evolution.revisions.iter().zip(&self.migrations);
        let last = steps.rposition(|(revision, bound)| {
            revision.resets.view().columns().contains(column)
                || bound.as_ref().is_some_and(|it| !it.keeps.contains(column))
        });
        last.map_or(0, |index| index + 1)
    }
}

impl Run<'_> {
    /// A row's cells as the game's logic may see them, or `None` if those are `cells`.
    #[inline]
    pub fn migrated(&self, table: &BoundTable, key: Key, cells: &Cells) -> JsResult<Option<Cells>> {
        match &table.revisions {
            Some(revisions) if revisions.evolution.is_behind(cells) => {
                self.migrate(table, revisions, key, cells).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Tells the host the values that a search by this column must go by, for the rows that its index has wrong.
    pub(super) fn migrate_for_index(&self, table: &BoundTable, column: ColumnId) -> JsResult<()> {
        let Some(revisions) = table.revisions.as_ref().map(|it| it.last_to_change(column)) else {
            return Ok(());
        };
        loop {
            let rows = self.host().unmigrated(table.table.id, revisions);
            let rows = rows.or_else(|why| self.end(why))?;
            if rows.is_empty() {
                return Ok(());
            }
            for Row { id, cells } in rows {
                let cells = self.migrated(table, id.key(), &cells)?.unwrap_or(cells);
                self.host().assume_migrated(Row { id, cells });
            }
        }
    }

    #[cold]
    fn migrate(
        &self,
        table: &BoundTable,
        revisions: &BoundRevisions,
        key: Key,
        cells: &Cells,
    ) -> JsResult<Cells> {
        let id = RowId::new(table.table.id, key);
        if self.entry == Entry::Admit && self.host().migration_runs_away(id) {
            return self.fail_at_row_of(table);
        }
        let due = revisions.evolution.due(cells);
        let mut steps = due.iter().zip(&revisions.migrations[revisions.migrations.len() - due.len()..]);
        self.is_migrating.set(true);
        let result = steps.try_fold(cells.clone(), |cells, (revision, bound)| {
            let change = |(migration, bound)| {
                let evaluate = || self.change(migration, bound, key, &cells);
                self.game.budget.apart(|| revisions.with_sealed_constants(evaluate))
            };
            let patch = revision.migration.as_ref().zip(bound.as_ref()).map(change).transpose()?;
            Ok(revision.reset(&cells).view().patch(patch.unwrap_or_default().view()))
        });
        // If it left every row unmarked, the sweep would write until the simulator ran out of memory.
        let is_unmarked = self.entry == Entry::Migration && Bug::MigrateWithoutMarking.strikes_by_turns();
        let result = result
            .map(|cells| if is_unmarked { cells } else { revisions.evolution.marked(&table.table, cells) });
        let result = result.and_then(|cells| self.convert.check_size(&table.shape, &cells).map(|()| cells));
        self.is_migrating.set(false);
        if result.is_ok() || self.entry == Entry::Migration {
            return result;
        }
        // The migration's error may quote the row, and the game must not catch it and go on without the row.
        drop(self.convert.cx.catch());
        // The run and its other migrations have had their part of these, so only a run of this one alone can tell that it fails.
        if matches!(self.game.budget.spent(), Some(Spent::Time | Spent::Memory)) {
            self.host().on_spent_in_migration(Row { id, cells: cells.clone() });
            self.pay(0)?;
        }
        self.fail_at_row_of(table)
    }

    fn fail_at_row_of(&self, table: &BoundTable) -> JsResult<Cells> {
        self.host().on_migration_failed();
        let name = &table.table.name;
        self.end(format!(
            "a row of `{name}` cannot be read, because its migration fails: see `zonedb status`"
        ))
    }

    /// Runs one migration, and returns the columns that it sets.
    fn change(
        &self,
        migration: &Migration,
        bound: &BoundMigration,
        key: Key,
        cells: &Cells,
    ) -> JsResult<Cells> {
        let (convert, name) = (self.convert, &migration.name);
        let fail = |why: &str| convert.fail(&format!("the migration `{name}` {why}"));
        let Some(run) = &bound.run else {
            return fail("is still needed: export it again, and name it with --spent");
        };
        let returned = convert.raw.call(run, [&*convert.row(&bound.before, key, cells)?])?;
        self.pay(0)?;
        if !returned.is_object() {
            return fail("must return the columns to set, as in (row) => ({ gold: row.coins }), or {}");
        }
        convert.is_reading_migration.set(true);
        let (new_key, patch) = convert.read(&bound.after, &returned)?;
        convert.is_reading_migration.set(false);
        let moves = patch.get(ColumnId::PLACE).is_some_and(|place| Some(place) != cells.get(ColumnId::PLACE));
        if moves || new_key.is_some_and(|new| new != key) {
            return fail("cannot change a row's key or its place");
        }
        let promised = bound.keeps & patch.view().columns();
        if let Some(column) =
            migration.after.iter().find(|it| promised.contains(it.id) && !it.reads_same(cells, &patch))
        {
            return fail(&format!("changes `{}`, which it `keeps`", column.name));
        }
        let missing = migration.retyped & !patch.view().columns();
        match migration.after.iter().find(|column| missing.contains(column.id)) {
            Some(column) => fail(&format!("must return `{}`, whose type has changed", column.name)),
            None => Ok(patch),
        }
    }
}
