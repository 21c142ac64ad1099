//! `zonedb export`: writes a world's tables as JSON lines, as they are now or as they were at a moment in a backup.
//!
//! The present is exported by taking a backup into memory, so it too is a consistent cut and pauses nothing.

use super::driver::{Driver, NO_TIMELINE, SURVEY_WITHIN};
use super::export_folder::ExportFolder;
use super::export_holdings::{Holdings, warn_of_messages};
use super::{Input, blocking, store};
use crate::operate::claims::{CLAIMS_FILE, Claims};
use crate::operate::load::KEYS_FILE;
use crate::operate::spent::{SPENT_FILE, Spent};
use crate::operate::timers::SharedTimers;
use crate::operate::{dead_letters, log_json, publish};
use crate::project::SHARED_TABLES;
use anyhow::{Context, Error, Result, bail, ensure};
use serde_json::{Map, Value as Json, json};
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use zonedb_backup::{Inspection, MemoryStore, Minters, Restored, Resumption, Settings, Store, show_time};
use zonedb_format::command::Command;
use zonedb_format::map::Issuers;
use zonedb_model::family::Family;
use zonedb_model::minting::Source;
use zonedb_model::schema::{Field, Game, Revision, Schema, Table};
use zonedb_model::{Cells, ColumnSet, Grid, Phase, Row, ShardId};
use zonedb_protocol::json::{field_value_to_json, row_to_json};
use zonedb_script::{Signatures, phase_of, with_phase};
use zonedb_server::access::Access;
use zonedb_server::node::RUN_LIMIT;
use zonedb_server::printing::{json_line, one_line};
use zonedb_shard::{Limits, Shard};

/// An export of the present gives up once the same thing has held it up for this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// It tries later moments for this long, while each has something that it cannot carry.
const QUIET_WITHIN: Duration = Duration::from_secs(3);

/// The file for the rows whose migration fails. No table's file has this ending.
const UNMIGRATED: &str = "unmigrated.ndjson";

const FORMAT: &str = "\
It writes FOLDER/TABLE.jsonl for each table, with a line for each row in the order of the keys. `zonedb load` takes
such a file back, with the same keys. DuckDB reads it too:
  SELECT sum(row.gold) FROM 'FOLDER/player.jsonl'
A /, \\, : or % in a table's name is escaped in its file's name, as in a URL.
Each line names its cluster and any other minters of its keys, since a key is unique only within one world. It also names
any migrations that its row has had. A name that has had another meaning in the world counts as one, such as gold#2.
The lines' `game` is then a checksum of the game's code.
A line's `claim` says which account has its key. FOLDER/claims.ndjson has the claims to all keys, and a load
reads it from beside its file. Only their owner can read the files. `awaits_issuers` is explained by
`zonedb sole-issuer --help`.
Shared tables are also written to FOLDER/shared-tables.json, which `zonedb share` takes back.
Rows are written as migrated. If a migration fails for some, they go to FOLDER/unmigrated.ndjson and the command fails.
All the tables are of one moment. A line has its row's `timers`, `online` if its player is owed `onDisconnect`, and under `turns` the period
in which each tick last ran for it. A file's first line has the same for the world, under `ticks`, and under `lags`
for each zone that is behind the others in an everyZone.
FOLDER/keys.ndjson lists the keys that the world has generated. FOLDER/spent.ndjson lists its start hooks, its named
loads, the id of its guests' secret, and its migrations and ticks.
FOLDER/dead-letters.ndjson has what `zonedb dead-letters` would print.
An export of a running world that is paused begins a move, unless it has --rows-only or --tables. That world then rejects
all calls until the next plain `zonedb publish`, also if the export fails.
The export is refused if the world has work that no file carries: a message or an exchange under way, a timer that has
lost its handler, a start hook that has yet to succeed, or an online player without a row. --rows-only and --tables
are not refused for that, but --tables then marks its lines `incomplete`, and no world that is being moved takes them.";

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// The folder to write to. An earlier export of the same world is moved to FOLDER/earlier/NUMBER. Any other file that
    /// is in the way refuses the export.
    folder: PathBuf,
    /// Delete the files that are in the way, whatever they are.
    #[arg(long)]
    replace: bool,
    /// Write only the rows, for analysis, whatever else the world holds. A world that loads them gets none of the rest.
    #[arg(long)]
    rows_only: bool,
    #[command(flatten)]
    input: Input,
}

pub async fn run(args: Args) -> Result<()> {
    let args = Arc::new(args);
    let mut began = None;
    loop {
        let is_whole = args.input.from.is_none() && args.input.tables.is_empty() && !args.rows_only;
        let closed_by = if is_whole { stop_calls(&args.input.access).await? } else { None };
        let began = *began.get_or_insert_with(Instant::now);
        let store = match &args.input.from {
            Some(location) => store::open(location, false)?,
            None => copy_present(&args.input.access).await?,
        };
        let shared_args = args.clone();
        let obstacles = blocking(move || export(&*store, &shared_args, closed_by)).await?;
        if obstacles.is_empty() {
            return Ok(());
        }
        let first = if args.input.from.is_some() {
            " Restore that moment, and export the restored world."
        } else {
            ""
        };
        ensure!(
            args.input.from.is_none() && began.elapsed() < QUIET_WITHIN,
            "nothing was exported, because another world could not take over all of this one's work.{first}{}\nTo \
             get only the rows, as for analysis, give --rows-only",
            list(&obstacles)
        );
    }
}

/// Has a paused world reject all further calls. Returns the version of the game that does so, if the world is such a one.
async fn stop_calls(access: &Access) -> Result<Option<u64>> {
    let operator = crate::operate::reach(access).await?;
    let stop = |game: &Game| {
        if phase_of(game) != Phase::Paused {
            return Ok(game.clone());
        }
        eprintln!(
            "This export begins a move: the paused world rejects all calls until the next plain `zonedb publish`."
        );
        with_phase(game, Phase::Exported)
    };
    let map = publish::amend(&operator, stop).await.context("nothing was exported")?;
    if phase_of(&map.game) != Phase::Exported {
        return Ok(None);
    }
    operator.enter_game_everywhere().await.context("nothing was exported")?;
    Ok(Some(map.game_version))
}

fn list(sentences: &[String]) -> String {
    sentences.iter().map(|sentence| format!("\n  {}.", one_line(sentence))).collect()
}

/// Returns what keeps it from exporting the whole world at this moment, if anything does. For `closed_by`, see [`stop_calls`].
fn export(store: &dyn Store, args: &Args, closed_by: Option<u64>) -> Result<Vec<String>> {
    let backup = args.input.when.open(store)?;
    let restored = backup.restore(args.input.when.target())?;
    if let Some(shard) = restored.shards.iter().find(|shard| Some(shard.game_version()) < closed_by) {
        let advice = "its writer lacks the newest game, and `zonedb status` says why";
        return Ok(vec![format!("Shard {} may still take calls: {advice}", shard.id())]);
    }
    let holdings = if args.rows_only { Holdings::default() } else { Holdings::of(&restored) };
    if args.input.tables.is_empty() && !holdings.obstacles.is_empty() {
        return Ok(holdings.obstacles);
    }
    restored.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    // A damaged record of commands is no reason to withhold the rows.
    let parent = backup.commands().map(|commands| Command::restored_from(&commands));
    let family = parent.map_or(Family::Unknown, |parent| Family::new(restored.world.history, parent));
    let count = write_tables(&restored, &holdings, family, args)?;
    if args.rows_only {
        warn_of_messages(zonedb_shard::messages_at_cut(&restored.shards).map(|it| &it.handler));
    }
    if !holdings.obstacles.is_empty() {
        eprintln!("warning: these tables lack some of the world's work.{}", list(&holdings.obstacles));
    }
    if let count @ 1.. = holdings.online.len() {
        eprintln!(
            "warning: {count} players were online. A world that loads their rows runs `onDisconnect` for them only if it was \
             published with --for-load"
        );
    }
    println!("Exported {count} rows as of {} to {}.", show_time(restored.time), args.folder.display());
    Ok(Vec::new())
}

/// A backup with one restore point, which has everything that was committed before this was called.
pub(super) async fn copy_present(access: &Access) -> Result<Arc<dyn Store>> {
    let operator = crate::operate::reach(access).await?;
    let (map, began) = (Arc::unwrap_or_clone(operator.map().await?), Instant::now());
    let store: Arc<dyn Store> = Arc::new(MemoryStore::default());
    let settings = Settings { interval: Duration::from_millis(100), ..Settings::default() };
    let resumption = loop {
        let surveys = operator.survey(None, SURVEY_WITHIN).await?;
        match Resumption::find(&*store, &map, &surveys, &mut Inspection::default())? {
            Some(resumption) => break resumption,
            None => ensure!(began.elapsed() < PATIENCE, "nothing was exported: {NO_TIMELINE}"),
        }
        tokio::time::sleep(settings.interval).await;
    };
    let mut driver = Driver::new(access, store.clone(), settings, map, resumption);
    let (mut trouble, mut since) = (None, Instant::now());
    loop {
        driver.turn().await?;
        ensure!(
            driver.agent.ending().is_none(),
            "nothing was exported, because the world has restarted meanwhile"
        );
        match driver.agent.status() {
            status if status.newest.is_some() => return Ok(store),
            status if status.trouble != trouble => (trouble, since) = (status.trouble, Instant::now()),
            _ if since.elapsed() < PATIENCE => {}
            _ => bail!("nothing was exported: {}", trouble.as_deref().unwrap_or("the nodes do not answer")),
        }
    }
}

/// The tables that have rows: those with these names, or all if there are none.
pub(crate) fn chosen_tables<'a>(schema: &'a Schema, names: &[String]) -> Result<Vec<&'a Table>> {
    let stored = || schema.declared_tables().filter(|table| !table.is_event());
    for name in names {
        let all = || stored().map(|table| table.name.as_str()).collect::<Vec<_>>().join(", ");
        ensure!(
            stored().any(|table| table.name == *name),
            "the game has no table `{name}`, only [{}]",
            all()
        );
    }
    Ok(stored().filter(|table| names.is_empty() || names.contains(&table.name)).collect())
}

/// Returns how many rows it wrote.
fn write_tables(restored: &Restored, holdings: &Holdings, family: Family, args: &Args) -> Result<usize> {
    let (schema, names) = (&restored.game.schema, &args.input.tables);
    let tables = chosen_tables(schema, names)?;
    let mut rows = vec![Vec::new(); schema.tables.len()];
    for row in zonedb_shard::rows_at_cut(&restored.shards) {
        rows.get_mut(usize::from(row.id.table().0)).context("a row is of no table in the game")?.push(row);
    }
    let mut folder = ExportFolder::open(&args.folder, restored.world.history)?;
    let unmigrated = args.folder.join(UNMIGRATED);
    let mut kept = Vec::new();
    if !names.is_empty() && folder.own_files().contains(UNMIGRATED) {
        kept = lines_of_other_tables(&unmigrated, &tables)
            .with_context(|| format!("cannot read {}", unmigrated.display()))?;
    }
    let claims = Claims::of_world(&restored.shards, restored.world.grid);
    if claims.lines().next().is_some() {
        folder
            .write(CLAIMS_FILE, |out| claims.lines().try_for_each(|line| writeln!(out, "{}", json!(line))))?;
    }
    let (mut failures, mut shared_migrations) = (Vec::new(), Map::new());
    let game = zonedb_script::code_checksum(&restored.game).filter(|_| schema.has_tags());
    let (mut count, mut shared, minters) = (0, Map::new(), Minters::of(restored, family, game));
    let (mut shared_source, mut shared_timers) = (minters.plain_source(), Vec::new());
    // It is written even if it is empty, so that a load can tell an export that does not say what is spent.
    let spent = Spent::of_world(restored);
    folder
        .write(SPENT_FILE, |out| spent.iter().try_for_each(|it| writeln!(out, "{}", json_line(json!(it)))))?;
    let is_whole = names.is_empty() && !args.rows_only;
    let dead = if is_whole { write_past(restored, &minters, &mut folder)? } else { 0 };
    for table in tables {
        let rows = &mut rows[usize::from(table.id.0)];
        rows.sort_unstable_by_key(|row| row.id);
        failures.extend(migrate(&restored.game, restored.world.grid, table, rows)?);
        let migrations = schema.exported_past(table.id);
        shared_migrations.extend(schema.is_shared(table.id).then(|| (table.name.clone(), json!(migrations))));
        folder.write(&file_name(table), |out| {
            write_table(schema, table, rows, (&minters, &claims, holdings, restored.issuers), out)
        })?;
        count += rows.len();
        if schema.is_shared(table.id) {
            for row in rows.iter() {
                let (timers, named) = holdings.timers_of(schema, row.id);
                shared_source.minters.extend(minters.source(table, row, &named).minters);
                if !timers.is_empty() {
                    shared_timers.push(SharedTimers { table: table.name.clone(), key: row.id.key(), timers });
                }
            }
            shared.insert(table.name.clone(), rows.iter().map(|row| whole_row(schema, table, row)).collect());
        }
    }
    if !shared_migrations.is_empty() {
        shared.insert(Source::MIGRATIONS_MEMBER.into(), shared_migrations.into());
    }
    if !shared_timers.is_empty() {
        shared.insert(Source::TIMERS_MEMBER.into(), json!(shared_timers));
    }
    if !shared.is_empty() {
        shared.insert(Source::MEMBER.into(), json!(shared_source));
        folder.write(SHARED_TABLES, |out| {
            serde_json::to_string_pretty(&shared)?
                .lines()
                .try_for_each(|line| writeln!(out, "{}", json_line(line)))
        })?;
    }
    if !kept.is_empty() || !failures.is_empty() {
        let mut lines = kept.iter().chain(&failures);
        folder.write(UNMIGRATED, |out| lines.try_for_each(|line| writeln!(out, "{}", json_line(line))))?;
    }
    // Readers take these files for part of the export, whoever has written them.
    let mut outdated = BTreeSet::from([CLAIMS_FILE, UNMIGRATED].map(String::from));
    outdated.extend(is_whole.then(|| KEYS_FILE.into()));
    outdated.extend(folder.own_files().iter().filter(|_| names.is_empty()).cloned());
    if let Some(earlier) = folder.finish(outdated, args.replace)? {
        eprintln!("The files of the earlier export are now in {}. --replace keeps none.", earlier.display());
    }
    if dead > 0 {
        let path = args.folder.join(dead_letters::EXPORTED_FILE);
        eprintln!(
            "The world's {dead} dead letters are in {}. No load takes them, so keep that file.",
            path.display()
        );
    }
    let name = unmigrated.display();
    ensure!(
        failures.is_empty(),
        "the export lacks {} rows whose migration fails: they are in {name}",
        failures.len()
    );
    Ok(count)
}

/// Writes the keys that the world has generated, and its dead letters. Returns how many letters it has.
fn write_past(restored: &Restored, minters: &Minters, folder: &mut ExportFolder) -> Result<usize> {
    if minters.minted().next().is_some() {
        folder
            .write(KEYS_FILE, |out| minters.minted().try_for_each(|keys| writeln!(out, "{}", json!(keys))))?;
    }
    let of_shards = restored.shards.iter().map(|it| it.stored_dead_letters().map(|letter| (it.id(), letter)));
    let (letters, signatures) = (Vec::from_iter(of_shards.flatten()), Signatures::of(&restored.game));
    if !letters.is_empty() {
        folder.write(dead_letters::EXPORTED_FILE, |out| {
            letters.iter().try_for_each(|(shard, letter)| {
                let line = log_json::dead_letter(&restored.game.schema, &signatures, *shard, letter);
                writeln!(out, "{}", json_line(line))
            })
        })?;
    }
    Ok(letters.len())
}

/// The unmigrated rows that an earlier export has left of other tables than these. Those tables' files stay, so they do too.
fn lines_of_other_tables(path: &Path, tables: &[&Table]) -> Result<Vec<Json>> {
    let bytes = fs::read(path)?;
    let mut lines: Vec<Json> =
        serde_json::Deserializer::from_slice(&bytes).into_iter().collect::<Result<_, _>>()?;
    lines.retain(|line| tables.iter().all(|table| line["table"] != table.name));
    Ok(lines)
}

/// Migrates the rows that are behind. It takes out those that fail, and returns each as it was, with the error.
pub(crate) fn migrate(game: &Game, grid: Grid, table: &Table, rows: &mut Vec<Row>) -> Result<Vec<Json>> {
    let (schema, mut failures) = (&game.schema, Vec::new());
    let evolution = schema.evolution(table.id).filter(|it| rows.iter().any(|row| it.is_behind(&row.cells)));
    let Some(evolution) = evolution else { return Ok(failures) };
    let mut logic = zonedb_script::load_within(game, Some(RUN_LIMIT)).map_err(Error::msg)?;
    // A migration reads nothing but its row, so any shard can run it.
    let mut shard = Shard::new(ShardId(0), grid);
    shard.lead(Limits::default(), 0);
    rows.retain_mut(|row| match shard.migrated(schema, &mut *logic, row) {
        Ok(cells) => {
            row.cells = cells;
            true
        }
        Err(error) => {
            let (columns, cells) =
                before_migration(&table.columns, evolution.due(&row.cells), row.cells.clone());
            let member = |it: &Field| (it.name.clone(), field_value_to_json(schema, it, &it.read(&cells)));
            let old: Json = columns.iter().map(member).collect();
            failures.push(json!({ "table": table.name, "key": row.id.key(), "was": old, "error": error }));
            false
        }
    });
    Ok(failures)
}

/// A row's columns and cells as the first migration that is `due` is given them.
fn before_migration<'a>(present: &'a [Field], due: &'a [Revision], mut cells: Cells) -> (&'a [Field], Cells) {
    for revision in due {
        if let Some(migration) = &revision.migration {
            return (&migration.before, cells);
        }
        cells = revision.reset(&cells);
    }
    (present, cells)
}

/// A table may be exported under any name, so what a path gives a meaning to is escaped as in a URL.
fn file_name(table: &Table) -> String {
    let escape = |char: char| match char {
        '/' | '\\' | ':' | '%' | '\0'..' ' => format!("%{:02X}", char as u8),
        plain => plain.into(),
    };
    table.name.chars().map(escape).chain([".jsonl".into()]).collect()
}

/// The row with its key and every column, also those that have their defaults.
fn whole_row(schema: &Schema, table: &Table, row: &Row) -> Json {
    let columns = table.columns.iter().fold(ColumnSet::NONE, |all, column| all | ColumnSet::of(column.id));
    Json::Object(row_to_json(schema, row.id, row.cells.view(), columns))
}

/// Every line has its source, its migrations and its claim, so that they stay with any lines that are picked out.
fn write_table(
    schema: &Schema,
    table: &Table,
    rows: &[Row],
    (minters, claims, holdings, issuers): (&Minters, &Claims, &Holdings, Issuers),
    out: &mut impl Write,
) -> io::Result<()> {
    let (name, had) = (json!(table.name).to_string(), schema.exported_past(table.id));
    let migrations = format!(r#","migrations":{}"#, json!(had));
    let mut ticks =
        holdings.ticks.as_ref().map(|it| format!(r#","ticks":{}"#, json_line(json!(it)))).unwrap_or_default();
    if !holdings.lags.is_empty() {
        ticks += &format!(r#","lags":{}"#, json_line(json!(holdings.lags)));
    }
    let awaits = if issuers == Issuers::Settled { "" } else { r#","awaits_issuers":true"# };
    let incomplete = if holdings.obstacles.is_empty() { "" } else { r#","incomplete":true"# };
    rows.iter().try_for_each(|row| {
        let (timers, named) = holdings.timers_of(schema, row.id);
        let source =
            Source { online: holdings.online.contains(&row.id), ..minters.source(table, row, &named) };
        let source = serde_json::to_string(&source)?;
        let timers = if timers.is_empty() {
            String::new()
        } else {
            format!(r#","timers":{}"#, json_line(json!(timers)))
        };
        let claim =
            claims.get(row.id.key()).map(|it| format!(r#","claim":{}"#, json!(it))).unwrap_or_default();
        let turns = Some(holdings.turns_of(row.id)).filter(|turns| !turns.is_empty());
        let turns = turns.map(|it| format!(r#","turns":{}"#, json_line(json!(it)))).unwrap_or_default();
        let ticks = std::mem::take(&mut ticks);
        let (row, source) = (json_line(whole_row(schema, table, row)), &source[1..source.len() - 1]);
        writeln!(
            out,
            r#"{{"table":{name},"row":{row},{source}{migrations}{claim}{timers}{turns}{ticks}{awaits}{incomplete}}}"#
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::schema::Migration;
    use zonedb_model::{ColumnId, Value};

    #[test]
    fn a_failed_row_lacks_just_the_values_that_were_dropped_before_its_migration() {
        let (name, key_name, before, after, retyped) = Default::default();
        let migration = Migration { name, key_name, before, after, retyped };
        let due = [(0, None), (1, Some(migration))]
            .map(|(id, migration)| Revision { resets: Cells::new([(ColumnId(id), Value::Null)]), migration });
        let (_, cells) = before_migration(&[], &due, Cells::numbered([Value::Int(5), Value::Int(6)]));
        assert_eq!(cells, Cells::numbered([Value::Null, Value::Int(6)]));
    }
}
