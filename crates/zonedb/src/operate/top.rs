//! `zonedb top`: which of the game's functions are busy, slow or failing.

use anyhow::Result;
use std::io::Write;
use zonedb_server::access::Access;
use zonedb_server::printing::json_line;
use zonedb_server::status::functions::{SortBy, Top};

const COLUMNS: &str = "\
It prints once. To keep it on the screen, run `watch zonedb top`.
  RUNS/S, CPU           of the last 5 to 10 s. CPU is in percent of one core, summed over all nodes
  LONGEST-MS, IN-SHARD  the longest run of the last minute or two, and where it was
  MEAN-MS, RUNS         since the last publish, as are the next two
  REJECTED              the runs that the game ended with ctx.reject
  FAILED                the runs that threw, or went beyond a limit
  THROTTLED             the number of shards in which the function has to wait for being slow
A node that does not answer is named, and so is a shard whose writer does not.";

#[derive(clap::Args)]
#[command(after_help = COLUMNS)]
pub struct Args {
    /// What puts a function first.
    #[arg(long, value_enum, default_value_t)]
    sort: SortBy,
    /// Print everything, as one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let top = Top::of(super::reach(&args.access).await?.functions().await?, args.sort);
    let text = if args.json { json_line(serde_json::to_string(&top)?) } else { top.text() };
    _ = writeln!(std::io::stdout(), "{text}");
    Ok(())
}
