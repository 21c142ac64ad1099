//! `zonedb status`: the machines, the hottest zones, and whatever is wrong.

use anyhow::{Result, ensure};
use std::io::Write;
use zonedb_operator::Status;
use zonedb_server::access::Access;
use zonedb_server::printing::json_line;
use zonedb_server::status::Summary;

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, as one JSON object.
    #[arg(long)]
    json: bool,
    /// Fail unless every group has its writer and all its replicas, is committing, and is where it should be, no link is cut,
    /// most gateways are running, few streams are stalled, and no migration has failed.
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let status = Status::past_handovers(&super::reach(&args.access).await?).await?;
    let summary = Summary::of(&status);
    let text = if args.json { json_line(serde_json::to_string(&summary)?) } else { summary.text() };
    _ = writeln!(std::io::stdout(), "{text}");
    let unready = status.trouble().filter(|_| args.check);
    ensure!(unready.is_none(), "{}", unready.unwrap_or_default());
    Ok(())
}
