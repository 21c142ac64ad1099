//! `zonedb sql`: copies the tables that a statement names into SQLite, at one consistent cut, and runs it there.

mod database;
mod file;
mod output;

use crate::backup::export_holdings::warn_of_messages;
use crate::backup::{Input, export, stored_world};
use crate::operate::{reach, unless_reader_left};
use anyhow::{Context, Result, bail, ensure};
use database::Database;
use file::Draft;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use output::Format;
use std::io::{BufWriter, stdout};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use zonedb_backup::show_time;
use zonedb_model::schema::{Game, Schema};
use zonedb_model::{Grid, Row, TableId};

/// The tables are read again for this long, while each reading meets a later game than it began with.
const SAME_GAME_WITHIN: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(100);

const UNLISTED: &str = "a shard has not listed the messages that wait in it, and what those carry is in no row. It is \
    overloaded, or the upgrade to release 0.6 has not been finalized";

const FORMAT: &str = "\
The statement is one query in SQLite's dialect, and can only read. For example:
  zonedb sql \"select guild, sum(gold) from hero group by guild\"
  zonedb sql \"select item.* from item join hero on item.at ->> 'table' = 'hero' and item.at ->> 'key' = hero.id\"
  zonedb sql \"select sql from sqlite_schema\"
Keys, integers and booleans are INTEGER, floats are REAL, strings and plain enums are TEXT, and bytes are BLOB. Any other
column is JSON text as in `zonedb export`, so a position has `at ->> 'x'` and an owner has `at ->> 'table'` and
`at ->> 'key'`.
All tables are of one moment, with every call that was answered before the command began. Rows are read as migrated.
A value that is in a message between two rows at that moment is in neither, and a warning counts such messages.";

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// The query to run.
    // It may begin with a comment.
    #[arg(allow_hyphen_values = true, required_unless_present = "to", conflicts_with_all = ["to", "tables", "replace"])]
    statement: Option<String>,
    /// How to print the result.
    #[arg(long, value_enum, default_value = "table")]
    format: Format,
    /// Write tables to this new SQLite file, and run no query. Only its owner can read it.
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    /// Replace the file if it exists.
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    input: Input,
}

pub async fn run(args: Args) -> Result<()> {
    let draft = args.to.as_deref().map(|path| Draft::new(path, args.replace)).transpose()?;
    let progress = ProgressBar::new_spinner()
        .with_style(ProgressStyle::with_template("{msg} {spinner}")?)
        .with_finish(ProgressFinish::AndClear);
    let job = Job { args: &args, draft: draft.as_ref(), progress: &progress };
    let (database, count) = match &args.input.from {
        Some(location) => job.read_backup(location).await?,
        None => job.read_present().await?,
    };
    if let Some(statement) = &args.statement {
        progress.set_message(format!("Running the statement on {count} rows"));
        let mut prepared = database.prepare(statement)?;
        let out = BufWriter::new(stdout().lock());
        return unless_reader_left(output::print(
            &mut prepared,
            args.format,
            &database.blanks,
            &progress,
            out,
        ));
    }
    drop(database);
    let path = draft.context("give a statement, or --to")?.finish()?;
    progress.finish_and_clear();
    println!("Wrote {count} rows to {}.", path.display());
    Ok(())
}

/// Reading tables into a database. Each way returns that database, and its number of rows.
struct Job<'a> {
    args: &'a Args,
    draft: Option<&'a Draft>,
    progress: &'a ProgressBar,
}

impl Job<'_> {
    async fn read_present(&self) -> Result<(Database, usize)> {
        let (operator, began) = (reach(&self.args.input.access).await?, Instant::now());
        loop {
            let map = operator.map().await?;
            let tables = self.tables_wanted(&map.game.schema)?;
            self.show("Waiting for the shards");
            self.progress.set_position(0);
            let on_rows = |count| {
                self.progress.inc(count as u64);
                self.show(&format!("Fetched {} rows", self.progress.position()));
            };
            let cut = operator.cut(&map, &tables, on_rows).await.context("nothing was read")?;
            if cut.game_version <= map.game_version {
                self.progress.suspend(|| {
                    warn_of_messages(cut.messages.handlers.values());
                    if cut.messages.is_incomplete {
                        eprintln!("warning: {UNLISTED}");
                    }
                });
                return self.fill(&map.game, map.world.grid, &tables, cut.rows);
            }
            // A later game may give the cells and the statement's names other meanings.
            ensure!(began.elapsed() < SAME_GAME_WITHIN, "nothing was read, because the game keeps changing");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn read_backup(&self, location: &str) -> Result<(Database, usize)> {
        self.show("Reading the backup");
        let world = stored_world(location, self.args.input.when.clone()).await?;
        self.progress.suspend(|| {
            world.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
            warn_of_messages(zonedb_shard::messages_at_cut(&world.shards).map(|it| &it.handler));
            eprintln!("As of {}.", show_time(world.time));
        });
        let tables = self.tables_wanted(&world.game.schema)?;
        let rows =
            zonedb_shard::rows_at_cut(&world.shards).filter(|row| tables.contains(&row.id.table())).collect();
        drop(world.shards);
        self.fill(&world.game, world.world.grid, &tables, rows)
    }

    fn show(&self, message: &str) {
        self.progress.set_message(message.to_owned());
        self.progress.enable_steady_tick(Duration::from_millis(200));
    }

    fn tables_wanted(&self, schema: &Schema) -> Result<Vec<TableId>> {
        match &self.args.statement {
            Some(statement) => Database::in_memory(schema)?.tables_named_by(statement),
            None => {
                Ok(export::chosen_tables(schema, &self.args.input.tables)?.iter().map(|it| it.id).collect())
            }
        }
    }

    fn fill(
        &self,
        game: &Game,
        grid: Grid,
        tables: &[TableId],
        mut rows: Vec<Row>,
    ) -> Result<(Database, usize)> {
        let (schema, count) = (&game.schema, rows.len());
        let mut database = match self.draft {
            Some(draft) => Database::in_file(draft.path(), schema, tables)?,
            None => Database::in_memory(schema)?,
        };
        rows.sort_unstable_by_key(|row| (row.id.table(), row.id.key()));
        while let Some(id) = rows.last().map(|row| row.id.table()) {
            let table = schema.table(id).context("a row is of no table in the game")?;
            let mut own = rows.split_off(rows.partition_point(|row| row.id.table() < id));
            self.show(&format!("Loading {} rows of {}", own.len(), table.name.escape_debug()));
            let failures = export::migrate(game, grid, table, &mut own)?;
            if let Some(first) = failures.first() {
                bail!(
                    "nothing was read, because the migration of `{}` fails for {} rows, such as the one with the key {}: \
                     {}. Publish a correction, or get the other rows with `zonedb export`",
                    table.name,
                    failures.len(),
                    first["key"],
                    first["error"]
                );
            }
            database.insert(schema, table, own).with_context(|| format!("cannot load `{}`", table.name))?;
        }
        Ok((database, count))
    }
}

/// What `select *` prints as CSV for these rows, which have keys.
#[cfg(test)]
pub fn csv_of(schema: &Schema, table: &zonedb_model::schema::Table, rows: &[zonedb_model::NewRow]) -> String {
    let id = |row: &zonedb_model::NewRow| zonedb_model::RowId::new(table.id, row.key.unwrap());
    let (mut database, mut csv) = (Database::in_memory(schema).unwrap(), Vec::new());
    database
        .insert(schema, table, rows.iter().map(|it| Row { id: id(it), cells: it.cells.clone() }).collect())
        .unwrap();
    let mut query = database.prepare(&format!("select * from {}", table.name)).unwrap();
    output::print(&mut query, Format::Csv, &database.blanks, &ProgressBar::hidden(), &mut csv).unwrap();
    String::from_utf8(csv).unwrap()
}
