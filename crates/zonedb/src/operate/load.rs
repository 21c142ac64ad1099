//! `zonedb load`: fills a world from JSON lines, without running the game.

use crate::access::Access;
use anyhow::{Context, Result, anyhow, bail};
use indicatif::ProgressBar;
use serde_json::{Map, Value as Json};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use zonedb_model::Key;
use zonedb_model::request::NewRow;
use zonedb_model::schema::Schema;
use zonedb_protocol::json;

const FORMAT: &str = r#"Each line is one row. These two are for Driftmere:
  {"table": "player", "row": {"id": 7, "at": {"x": 10, "y": 20.5}, "gold": 100}}
  {"table": "item", "row": {"at": {"table": "player", "key": 7}, "payload": ""}}
Leave a key out to have one minted. An owned row comes right after its owner.
A load is not one transaction, and loading a file twice makes its rows without keys twice."#;

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// A file of JSON lines, or - for standard input.
    file: PathBuf,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let game = operator.latest_map().await?.game.clone();
    let open = || File::open(&args.file).with_context(|| format!("cannot read {}", args.file.display()));
    let input: Box<dyn BufRead> = if args.file.as_os_str() == "-" {
        Box::new(std::io::stdin().lock())
    } else {
        // A mistake is best found before anything has changed. A pipe cannot be read twice.
        if args.file.is_file() {
            let checked = operator.check_rows(rows(BufReader::new(open()?), &game.schema)).await;
            checked.context("nothing was loaded")?;
        }
        Box::new(BufReader::new(open()?))
    };
    let spinner =
        ProgressBar::new_spinner().with_style(indicatif::ProgressStyle::with_template("{human_pos} rows")?);
    let loaded = operator.try_load(spinner.wrap_iter(rows(input, &game.schema))).await;
    spinner.finish_and_clear();
    println!("Loaded {} rows.", loaded.context("only some of the rows may have been loaded")?);
    Ok(())
}

fn rows(input: impl BufRead, schema: &Schema) -> impl Iterator<Item = Result<NewRow, String>> {
    let lines = input.lines().filter(|line| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
    lines.map(move |line| {
        line.map_err(Into::into).and_then(|line| row(&line, schema)).map_err(|why| format!("{why:#}"))
    })
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    table: String,
    row: Map<String, Json>,
}

fn row(line: &str, schema: &Schema) -> Result<NewRow> {
    let Line { table, mut row } =
        serde_json::from_str(line).context("see `zonedb load --help` for the format")?;
    let Some(table) = schema.table_named(&table) else {
        let names: Vec<_> = schema.tables.iter().map(|table| table.name.as_str()).collect();
        bail!("the published game has no table `{table}`, only [{}]", names.join(", "));
    };
    let key = row.remove(&table.key_name).map(|key| key.as_u64().map(Key).context("a key is a whole number"));
    let cells = json::arguments(schema, &table.columns, &Json::Object(row)).map_err(|why| anyhow!(why))?;
    Ok(NewRow { table: table.id, key: key.transpose()?, cells })
}
