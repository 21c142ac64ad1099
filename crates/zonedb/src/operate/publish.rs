//! `zonedb publish`: swaps the game's logic while the players play on.

use anyhow::{Result, anyhow, ensure};
use std::path::PathBuf;
use zonedb_directory::ORDER_KEPT_FOR;
use zonedb_model::Position;
use zonedb_model::schema::Schema;
use zonedb_operator::Operator;
use zonedb_script::{Consent, Pause, Sources, Waivers, World};
use zonedb_server::access::Access;

#[derive(clap::Args)]
pub struct Args {
    /// The game's .ts file, or a folder with an index.ts.
    #[arg(default_value = ".")]
    game: PathBuf,
    /// Only check that it compiles and may follow the running game.
    #[arg(long)]
    check: bool,
    /// Publish a new world's first game with its start hooks used up and its timers and ticks paused, so that it does
    /// nothing before another world's export is loaded. Publish it again without this flag after the last load.
    #[arg(long)]
    for_load: bool,
    /// Pause the game's timers and ticks until the next publish, so that the messages under way can end before an export.
    #[arg(long, conflicts_with = "for_load")]
    pause: bool,
    /// Handlers that may be removed or changed, although their messages and timers under way would then fail.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    break_handlers: Vec<String>,
    /// Tables, and columns as TABLE.COLUMN, that the game no longer declares. Their values are deleted. TABLE.onEvict
    /// gives up that hook, so that the table's rows are deleted along with their rooms.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    drop: Vec<String>,
    /// Migrations that this world has had, and that are not meant to run again. A publish must name each one that it
    /// brings back, or whose table loses a column or gets one back.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    spent: Vec<String>,
    /// Ticks that may run at once, although this publish removes another tick that may have run in the same period.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    new_ticks: Vec<String>,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let mut sources = Sources::read(&args.game)?;
    let operator = super::reach(&args.access).await?;
    let mut map = operator.latest_map().await?;
    let consent = Consent { drops: args.drop, spent: args.spent };
    let waivers = Waivers::Named { handlers: args.break_handlers, ticks: args.new_ticks };
    let pause = args.for_load.then_some(Pause::ForLoad).or(args.pause.then_some(Pause::InPlay));
    if let Some(pause) = pause {
        let mut hooks = Schema::default();
        if args.for_load {
            hooks = zonedb_script::compile(&sources, None).map_err(|why| anyhow!(why))?.schema;
        }
        sources = sources.paused(pause, &hooks);
    }
    if args.for_load {
        ensure!(
            map.game_version == 0 || zonedb_script::compile(&sources, None).is_ok_and(|it| it == *map.game),
            "--for-load is for a world that has had no game, so nothing was published"
        );
    }
    loop {
        let refusal = |why| anyhow!("{why}\nNothing was published, and the cluster runs what it ran before.");
        let game = zonedb_script::compile_with(&sources, Some(&map.game), &consent).map_err(refusal)?;
        zonedb_script::check_succession(&map.game, &game, &survey(&operator).await?, &waivers)
            .map_err(refusal)?;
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
            println!("Published as version {}.", operator.publish(game.clone(), version).await?);
        }
        if args.for_load && !args.check {
            operator.record_move().await?;
        }
        if pause.is_some() && !args.check {
            eprintln!("No timer or tick runs until the game is published again, without this flag.");
        }
        for (_, name) in zonedb_script::removed_migrations(&map.game, &game) {
            eprintln!(
                "warning: this game lacks the migration `{name}`, and rows stay as that left them. If the game expects \
                 them as they were, give it a migration that converts them back"
            );
        }
        return Ok(());
    }
}

/// What decides whether a game may follow the running one.
pub async fn survey(operator: &Operator) -> Result<World> {
    let status = operator.status().await?;
    let tables_behind = match status.map.game.schema.evolutions().any(|it| it.changes_rows()) {
        true => Vec::from_iter(operator.tables_behind(&status).await?),
        false => Vec::new(),
    };
    Ok(World {
        tables_behind,
        has_shared_rows: status.reports.values().any(|it| it.shared_version > Some(Position(0))),
    })
}
