//! `zonedb publish`: swaps the game's logic while the players play on.

use crate::access::Access;
use anyhow::{Result, anyhow};
use std::path::PathBuf;
use zonedb_script::Sources;

#[derive(clap::Args)]
pub struct Args {
    /// The game's .ts file, or a folder with an index.ts.
    #[arg(default_value = ".")]
    game: PathBuf,
    /// Only check that it compiles and may follow the running game.
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let sources = Sources::read(&args.game)?;
    let operator = super::operator(&args.access)?;
    let map = operator.latest_map().await?;
    let game = zonedb_script::compile(&sources, Some(&map.game.schema))
        .map_err(|why| anyhow!("{why}\nNothing was published, and the cluster runs what it ran before."))?;
    if game == *map.game {
        println!("This game is running already, as version {}.", map.game_version);
    } else if args.check {
        println!("This game may be published.");
    } else {
        println!("Published as version {}.", operator.publish(game, map.game_version).await?);
    }
    Ok(())
}
