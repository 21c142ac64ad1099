//! `zonedb commands`: lists publishes and operators' other commands, with their times.

use anyhow::Result;
use serde_json::json;
use std::io::Write;
use std::time::Duration;
use zonedb_backup::{Receipt, show_time};
use zonedb_operator::Operator;
use zonedb_server::access::Access;
use zonedb_server::printing::{json_line, one_line};

/// A command that works without the directory waits only this long for it to take a record.
const RECORD_WITHIN: Duration = Duration::from_secs(5);

const RECORDS: &str = "\
It lists each publish, drain, load, share, restore, found, finalize, stop-waiting and dead-letters --clear. A publish of
the game that was running already is listed as republish. A publish or a drain is always recorded. The other commands
only warn if they cannot record themselves because the directory is down.
The times are by the directory's clock and a backup's are by its agent's, so restore with --before-publish rather than --at.";

#[derive(clap::Args)]
#[command(after_help = RECORDS)]
pub struct Args {
    /// Read them from the backup in this folder or s3:// URL, which has them all. A cluster keeps the last 4,096.
    #[arg(long, value_name = "LOCATION")]
    from: Option<String>,
    /// Print each as a line of JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeline: crate::backup::Timeline,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let commands = match &args.from {
        Some(location) => crate::backup::stored_commands(location, args.timeline).await?,
        None => super::reach(&args.access).await?.commands().await?,
    };
    for command in commands.into_iter().filter(|it| !Receipt::is_one(it)) {
        let (time, name, details) = (show_time(command.time), command.name, command.details);
        let line = match args.json {
            true => json_line(json!({ "time": time, "command": name, "details": details })),
            false => one_line(&format!("{time}  {name}  {details}")),
        };
        _ = writeln!(std::io::stdout(), "{line}");
    }
    Ok(())
}

/// Records a command. That is no reason for the command to fail, so it only warns if the directory is down.
pub async fn record(operator: &Operator, name: &str, details: &str) {
    if !matches!(tokio::time::timeout(RECORD_WITHIN, operator.record(name, details)).await, Ok(Ok(()))) {
        eprintln!("warning: the directory does not answer, so `zonedb commands` may not list this `{name}`");
    }
}
