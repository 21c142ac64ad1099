//! `zonedb share`: sets the rows of shared tables from a file.

use crate::project::SHARED_TABLES;
use anyhow::{Context, Result, anyhow, ensure};
use std::path::{Path, PathBuf};
use zonedb_operator::{Operator, Shared};
use zonedb_protocol::json;
use zonedb_server::access::Access;

const FORMAT: &str = r#"The file is one JSON object, with a list of rows for each table:
  { "itemKind": [{ "id": 1, "name": "sword", "damage": 7 }, { "id": 2, "name": "bow", "damage": 4 }] }
Each table that it names comes to hold exactly those rows, and other tables are left alone. Every zone sees the whole
change at once. If this command is interrupted, the change is made whole or not at all, and it is safe to run it again."#;

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// A file of JSON.
    #[arg(default_value = SHARED_TABLES)]
    file: PathBuf,
    /// Only check that the file fits the running game.
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let text = std::fs::read_to_string(&args.file)
        .with_context(|| format!("cannot read {}", args.file.display()))?;
    let operator = super::reach(&args.access).await?;
    println!("{}", share(&operator, &args.file, &text, args.check).await?);
    Ok(())
}

/// `text` is the file's. Returns a sentence that says what changed.
pub async fn share(operator: &Operator, file: &Path, text: &str, only_check: bool) -> Result<String> {
    let (map, file) = (operator.latest_map().await?, file.display());
    ensure!(!map.game.schema.shared_tables().is_empty(), "the published game has no shared table");
    let contents = json::shared_contents(&map.game.schema, text).map_err(|why| anyhow!("{file}: {why}"))?;
    if only_check {
        return Ok(format!("{file} fits the running game."));
    }
    let shared = operator.share(&contents).await?;
    let report = match shared {
        Shared { version, written: 0, deleted: 0 } => {
            format!("The shared tables match {file} already, at version {version}.")
        }
        Shared { version, written, deleted } => {
            let details = format!("{file}: version {version}, {written} rows written, {deleted} deleted");
            super::commands::record(operator, "share", &details).await;
            format!("Shared {file} as version {version}: {written} rows written, and {deleted} deleted.")
        }
    };
    // The change is recorded first, since it is in effect even if this fails.
    operator.wait_for_copies(shared.version).await?;
    Ok(report)
}
