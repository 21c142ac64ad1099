//! `zonedb publish`: swaps the game's logic while the players play on.

use anyhow::{Result, anyhow};
use std::path::PathBuf;
use zonedb_directory::ORDER_KEPT_FOR;
use zonedb_model::schema::Game;
use zonedb_script::Sources;
use zonedb_server::access::Access;

#[derive(clap::Args)]
pub struct Args {
    /// The game's .ts file, or a folder with an index.ts.
    #[arg(default_value = ".")]
    game: PathBuf,
    /// Only check that it compiles and may follow the running game.
    #[arg(long)]
    check: bool,
    /// Handlers that may be removed or changed, although their messages and timers under way would then fail.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    break_handlers: Vec<String>,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let sources = Sources::read(&args.game)?;
    let operator = super::reach(&args.access).await?;
    let mut map = operator.latest_map().await?;
    loop {
        let game = zonedb_script::compile(&sources, Some(&map.game))
            .and_then(|game| check_handlers(&map.game, &game, &args.break_handlers).map(|()| game))
            .map_err(|why| {
                anyhow!("{why}\nNothing was published, and the cluster runs what it ran before.")
            })?;
        let version = map.game_version;
        if game == *map.game {
            if !args.check {
                // An interrupted publish may still take effect. After this wait, it does so before the record or never.
                tokio::time::sleep(ORDER_KEPT_FOR).await;
                operator.record("republish", &format!("the game of version {version}")).await?;
                map = operator.latest_map().await?;
            }
            if map.game_version != version {
                continue;
            }
            println!("This game is running already, as version {version}.");
        } else if args.check {
            println!("This game may be published.");
        } else {
            println!("Published as version {}.", operator.publish(game, version).await?);
        }
        return Ok(());
    }
}

fn check_handlers(old: &Game, new: &Game, allowed: &[String]) -> Result<(), String> {
    let broken = zonedb_script::broken_handlers(old, new);
    let Some((name, why)) = broken.iter().find(|(name, _)| !allowed.contains(name)) else { return Ok(()) };
    Err(format!(
        "messages and timers that are under way may become dead letters at the handler `{name}`: {why}. Keep it as it was, and \
         add another. Once nothing sends to it and its timers have fired, publish with --break-handlers {name}"
    ))
}
