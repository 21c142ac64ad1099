//! `zonedb share`: sets the rows of shared tables from a file.

use super::spent::{self, Spent};
use super::spreadsheet::{Dialect, JSON_NOT_UTF_8, decode_json};
use super::timers::{self, SharedTimers};
use crate::project::SHARED_TABLES;
use anyhow::{Context, Result, anyhow, ensure};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use zonedb_model::minting::Source;
use zonedb_model::schema::Game;
use zonedb_model::{Phase, RowId};
use zonedb_operator::{Discards, FileTimers, Operator, Shared};
use zonedb_protocol::json::SharedRows;
use zonedb_script::Handlers;
use zonedb_server::access::Access;
use zonedb_server::clock::Clock;
use zonedb_server::printing::one_line;

const FORMAT: &str = r#"A JSON file is one object, with a list of rows for each table:
  { "itemKind": [{ "id": 1, "name": "sword", "damage": 7 }, { "id": 2, "name": "bow", "damage": 4 }] }
A CSV file has the rows of one table, under headings such as id, name and damage.
Each table that is named comes to hold exactly those rows, and other tables are left alone. Every zone sees the whole
change at once. If this command is interrupted, the change is made whole or not at all, and it is safe to run it again.
The command lists the rows that it deletes, and the values that go back to a default or to nothing because the file
leaves them out. It needs --discard if the file has no row for a table, or no value for a column that has some. So it
does if the file deletes rows or resets values in more than 10 rows of one table.
An export's timers are set for the rows that the command creates, in the same change. Other rows keep their own.
If the export may be of this world's own past, an overdue timer that does not repeat needs --fire-overdue."#;

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// Files of JSON or CSV, which become one version together.
    #[arg(default_value = SHARED_TABLES)]
    file: Vec<PathBuf>,
    /// Only check that the file fits the running game, and say what it would change.
    #[arg(long)]
    check: bool,
    /// Tables, and columns as TABLE.COLUMN, that are meant to lose more than a few of their rows or values.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    discard: Vec<String>,
    /// Migrations in which exported rows may differ from this world, because the rows fit the running game as they are.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    ignore_migrations: Vec<String>,
    /// Set the overdue timers of rows from this world's own past, although they may have fired here since the export.
    #[arg(long)]
    fire_overdue: bool,
    #[command(flatten)]
    dialect: Dialect,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let open = |path: &PathBuf| File::open(path).with_context(|| format!("cannot read {}", path.display()));
    let files = args.file.iter().map(open).collect::<Result<Vec<_>>>()?;
    let read = |rows: &mut SharedRows| {
        rows.ignored_migrations.clone_from(&args.ignore_migrations);
        args.file.iter().zip(files).try_for_each(|(path, file)| {
            add_file(rows, path, file, &args.dialect).with_context(|| path.display().to_string())
        })
    };
    let names = Vec::from_iter(args.file.iter().map(|path| path.display().to_string())).join(" + ");
    let operator = super::reach(&args.access).await?;
    let consent = Consent { discards: Discards::Named(&args.discard), fires_overdue: args.fire_overdue };
    println!("{}", share(&operator, &names, read, &args.file, consent, args.check).await?);
    Ok(())
}

fn add_file(rows: &mut SharedRows, path: &Path, file: File, dialect: &Dialect) -> Result<()> {
    let schema = rows.schema;
    let added = match dialect.table_of(path, schema)? {
        Some(table) => {
            let sheet = dialect.rows(dialect.decode(file), schema, table)?;
            rows.add_table(&table.name, sheet.map(|(line, row)| (format!("line {line}"), row)))
        }
        None => {
            let mut bytes = Vec::new();
            decode_json(file).read_to_end(&mut bytes)?;
            rows.add_json(str::from_utf8(&bytes).context(JSON_NOT_UTF_8)?)
        }
    };
    added.map_err(|why| anyhow!(why))
}

/// What a change may do, beyond what any may.
pub struct Consent<'a> {
    pub discards: Discards<'a>,
    pub fires_overdue: bool,
}

/// `read` adds the rows of what `file` names. Any of the `paths` may be in an export's folder. Returns some lines that say what changed.
pub async fn share(
    operator: &Operator,
    file: &str,
    read: impl FnOnce(&mut SharedRows) -> Result<()>,
    paths: &[PathBuf],
    Consent { discards, fires_overdue }: Consent<'_>,
    only_check: bool,
) -> Result<String> {
    let map = operator.latest_map().await?;
    ensure!(!map.game.schema.shared_tables().is_empty(), "the published game has no shared table");
    let destination = super::load::destination(operator, &map.game).await?;
    let (phase, mut spent) = (zonedb_script::phase_of(&map.game), Vec::new());
    for path in paths {
        spent.extend(Spent::beside(path, phase)?);
    }
    let game = spent::with_spent(&map.game, &spent);
    let mut rows = SharedRows { destination, ..SharedRows::new(&game.schema) };
    read(&mut rows)?;
    let mut timers =
        read_timers(&rows, &game, phase).with_context(|| format!("{file}: {}", Source::TIMERS_MEMBER))?;
    let now = Clock::start().wall();
    let overdue = timers.rows.iter().filter(|(_, (own, _))| timers::overdue(own, now) > 0);
    let overdue = BTreeSet::from_iter(overdue.map(|(id, _)| *id));
    if let Some(source) = rows.contents.source.as_ref().filter(|_| !fires_overdue && !overdue.is_empty())
        && timers::may_have_fired(operator, &map, source.cluster).await?
    {
        timers.overdue = overdue;
    }
    for (table, had) in &rows.migrations {
        spent.extend(Spent::ignored(table, had, &rows.ignored_migrations));
    }
    let is_taken_over = phase == Phase::Moving && !rows.migrations.is_empty();
    if is_taken_over && !only_check {
        operator.check_share(&rows.contents, &timers, discards).await?;
        spent::record(operator, &spent).await?;
    }
    let Shared { version, written, deleted, losses, timed } = match only_check {
        true => operator.check_share(&rows.contents, &timers, discards).await?,
        false => operator.share(&rows.contents, &timers, discards).await?,
    };
    let mut notes =
        String::from_iter(losses.iter().map(|loss| format!("\n  {}", one_line(&loss.to_string()))));
    if let all @ 1.. = timers.rows.len() {
        notes +=
            &format!("\n  {timed} rows get their timers from the file, and {} keep their own.", all - timed);
    }
    if only_check {
        return Ok(format!(
            "{file} fits the running game: {written} rows would be written, and {deleted} deleted.{notes}"
        ));
    }
    let report = if written + deleted == 0 {
        format!("The shared tables match {file} already, at version {version}.{notes}")
    } else {
        let details = format!("{file}: version {version}, {written} rows written, {deleted} deleted");
        super::commands::record(operator, "share", &details).await;
        format!("Shared {file} as version {version}: {written} rows written, and {deleted} deleted.{notes}")
    };
    // The change is recorded first, since it is in effect even if this fails.
    operator.wait_for_copies(version).await?;
    Ok(report)
}

/// The timers that an export gives the rows. A row that has left the file has none.
fn read_timers(rows: &SharedRows, game: &Game, phase: Phase) -> Result<FileTimers> {
    let mut all = FileTimers { are_for_all_rows: phase == Phase::Moving, ..FileTimers::default() };
    for json in &rows.timers {
        let handlers = Handlers::of(game);
        for SharedTimers { table, key, timers } in serde_json::from_str::<Vec<_>>(json)? {
            let id = game.schema.table_named(&table).map(|table| RowId::new(table.id, key));
            let Some(id) = id.filter(|id| rows.contents.rows.contains_key(id)) else { continue };
            let timers =
                timers::read(&game.schema, &handlers, timers).with_context(|| format!("{table} {key}"))?;
            let named = timers::keys_in(&handlers, &timers);
            all.rows.insert(id, (timers, named));
        }
    }
    Ok(all)
}
