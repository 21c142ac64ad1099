//! `zonedb dead-letters`: prints the messages that nobody would take, and clears them.

use super::log_json;
use anyhow::{Result, ensure};
use std::io::Write;
use zonedb_model::{Position, ShardId};
use zonedb_server::access::Access;
use zonedb_server::printing::json_line;

const FORMAT: &str = "\
Each line is a message, with the shard that keeps it, the position at which it died, and why.
A message may carry something of value, so save what --clear prints. Only what has been printed is cleared.";

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// The shards to ask: zone (x, y) is shard y * columns + x, and the shared shard follows the zones [default: all]
    shards: Vec<u16>,
    /// Delete them for good, as they are printed.
    #[arg(long)]
    clear: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let map = operator.latest_map().await?;
    let (count, mut shards) = (map.placements.len(), Vec::from_iter(args.shards.into_iter().map(ShardId)));
    ensure!(
        shards.iter().all(|shard| usize::from(shard.0) < count),
        "this world has shards 0 to {}",
        count - 1
    );
    if shards.is_empty() {
        shards.extend((0..count as u16).map(ShardId));
    }
    if args.clear {
        super::commands::record(&operator, "dead-letters", &format!("clearing {} shards", shards.len()))
            .await;
    }
    for shard in shards {
        let mut after = Position(0);
        while let page = operator.dead_letters(shard, after, args.clear).await?
            && let Some(last) = page.last()
        {
            after = last.position;
            let mut out = std::io::stdout().lock();
            page.iter().try_for_each(|it| {
                writeln!(out, "{}", json_line(log_json::dead_letter(&map.game.schema, shard, it)))
            })?;
        }
    }
    Ok(())
}
