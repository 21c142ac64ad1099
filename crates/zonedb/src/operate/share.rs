//! `zonedb share`: sets the rows of shared tables from a file.

use super::spreadsheet::{Dialect, JSON_NOT_UTF_8, decode_json};
use super::timers::{self, SharedTimers};
use crate::project::SHARED_TABLES;
use anyhow::{Context, Result, anyhow, ensure};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use zonedb_format::shard::timers::Timer;
use zonedb_model::minting::Source;
use zonedb_model::schema::Game;
use zonedb_model::{Key, RowId};
use zonedb_operator::{Operator, Shared};
use zonedb_protocol::json::SharedRows;
use zonedb_script::Handlers;
use zonedb_server::access::Access;
use zonedb_server::printing::one_line;

const FORMAT: &str = r#"A JSON file is one object, with a list of rows for each table:
  { "itemKind": [{ "id": 1, "name": "sword", "damage": 7 }, { "id": 2, "name": "bow", "damage": 4 }] }
A CSV file has the rows of one table, under headings such as id, name and damage.
Each table that is named comes to hold exactly those rows, and other tables are left alone. Every zone sees the whole
change at once. If this command is interrupted, the change is made whole or not at all, and it is safe to run it again.
The command lists the rows that it deletes, and the values that go back to a default or to nothing because the file
leaves them out. It needs --discard if the file has no row for a table, or no value for a column that has some. So it
does if the file deletes over 10 rows and over half of a table, or resets a column in as many."#;

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// Files of JSON or CSV, which become one version together.
    #[arg(default_value = SHARED_TABLES)]
    file: Vec<PathBuf>,
    /// Only check that the file fits the running game, and say what it would change.
    #[arg(long)]
    check: bool,
    /// Tables, and columns as TABLE.COLUMN, that are meant to lose all or most of their rows or values.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    discard: Vec<String>,
    /// Migrations in which exported rows may differ from this world, because the rows fit the running game as they are.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    ignore_migrations: Vec<String>,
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
    println!("{}", share(&operator, &names, read, &args.discard, args.check).await?);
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

/// `read` adds the rows of what `file` names. Returns some lines that say what changed.
pub async fn share(
    operator: &Operator,
    file: &str,
    read: impl FnOnce(&mut SharedRows) -> Result<()>,
    discarded: &[String],
    only_check: bool,
) -> Result<String> {
    let map = operator.latest_map().await?;
    ensure!(!map.game.schema.shared_tables().is_empty(), "the published game has no shared table");
    let destination = super::load::destination(operator, &map.game).await?;
    let mut rows = SharedRows { destination, ..SharedRows::new(&map.game.schema) };
    read(&mut rows)?;
    let source = rows.contents.source.as_ref();
    // The rows of this world, or of one that it is restored from, have kept their timers or have had them.
    if source.is_some_and(|it| it.cluster.is_related_to(map.world.history)) {
        rows.timers.clear();
    }
    let (timers, named) =
        read_timers(&rows, &map.game).with_context(|| format!("{file}: {}", Source::TIMERS_MEMBER))?;
    let Shared { version, written, deleted, losses } = match only_check {
        true => operator.check_share(&rows.contents, discarded).await?,
        false => operator.share(&rows.contents, discarded).await?,
    };
    let losses = String::from_iter(losses.iter().map(|loss| format!("\n  {}", one_line(&loss.to_string()))));
    if only_check {
        return Ok(format!(
            "{file} fits the running game: {written} rows would be written, and {deleted} deleted.{losses}"
        ));
    }
    let report = if written + deleted == 0 {
        format!("The shared tables match {file} already, at version {version}.")
    } else {
        let details = format!("{file}: version {version}, {written} rows written, {deleted} deleted");
        super::commands::record(operator, "share", &details).await;
        format!("Shared {file} as version {version}: {written} rows written, and {deleted} deleted.{losses}")
    };
    if !timers.is_empty() {
        let loaded = operator.load_shared_timers(timers, &named, source).await;
        loaded.context("the rows are shared, but may lack their timers: run this again")?;
    }
    // The change is recorded first, since it is in effect even if this fails.
    operator.wait_for_copies(version).await?;
    Ok(report)
}

type RowTimers = (RowId, Vec<Timer>);

/// The timers that an export gives the rows, and the keys in their arguments. A row that has left the file has none.
fn read_timers(rows: &SharedRows, game: &Game) -> Result<(Vec<RowTimers>, Vec<Key>)> {
    let (mut all, mut named) = (Vec::new(), Vec::new());
    for json in &rows.timers {
        let handlers = Handlers::of(game);
        for SharedTimers { table, key, timers } in serde_json::from_str::<Vec<_>>(json)? {
            let id = game.schema.table_named(&table).map(|table| RowId::new(table.id, key));
            let Some(id) = id.filter(|id| rows.contents.rows.contains_key(id)) else { continue };
            let timers =
                timers::read(&game.schema, &handlers, timers).with_context(|| format!("{table} {key}"))?;
            named.extend(timers::keys_in(&handlers, &timers));
            all.push((id, timers));
        }
    }
    Ok((all, named))
}
