//! `zonedb publish`: swaps the game's logic while the players play on.

use anyhow::{Error, Result, anyhow, bail, ensure};
use std::path::PathBuf;
use std::sync::Arc;
use zonedb_directory::ORDER_KEPT_FOR;
use zonedb_format::map::Map;
use zonedb_model::schema::{Function, FunctionKind, Game};
use zonedb_model::{Phase, Position};
use zonedb_operator::{Operator, RoomSearch, as_stored};
use zonedb_script::{Consent, Sources, Waivers, World, phase_of, with_phase};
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
    /// nothing before another world's export is loaded. Give the flag with any correction of that game, and publish without it
    /// after the last load.
    #[arg(long)]
    for_load: bool,
    /// Pause the game's timers and ticks until the next plain publish, so that the messages under way can end before an
    /// export. Calls still run, until the whole world is exported.
    #[arg(long, conflicts_with = "for_load")]
    pause: bool,
    /// Handlers that may be removed or changed, although their messages and timers under way would then fail. An
    /// onDisconnect must be named too if it goes, or moves to another table, and so must an onConnect that joins one.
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
    /// Ticks and start hooks that are really new, and may run at once. A publish must name each one that could be a rename:
    /// it removes another of the same kind, or another has had the same text. So must a start hook if another is rewritten.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    new_ticks: Vec<String>,
    /// The same for migrations, of which only those of one table are compared.
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    new_migrations: Vec<String>,
    /// Tables of rooms of which the loads in this pause have named some that do not exist. The rows in those are deleted or
    /// evicted.
    #[arg(long, value_delimiter = ',', value_name = "TABLE")]
    abandon_rooms: Vec<String>,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let sources = Sources::read(&args.game)?;
    let operator = super::reach(&args.access).await?;
    let mut map = operator.latest_map().await?;
    let consent = Consent { drops: args.drop, spent: args.spent, vacant: Vec::new() };
    let waivers = Waivers::Named {
        handlers: args.break_handlers,
        ticks: args.new_ticks,
        migrations: args.new_migrations,
    };
    loop {
        let refusal = |why| anyhow!("{why}\nNothing was published, and the cluster runs what it ran before.");
        let compile = |vacant| {
            let consent = Consent { vacant, ..consent.clone() };
            zonedb_script::compile_with(&sources, Some(&map.game), &consent).map_err(refusal)
        };
        let game = compile(crate::backup::vacancy::vacant_tables(&args.access, &map, compile).await?)?;
        let phase =
            next_phase(&map, &game, args.for_load, args.pause).map_err(|why| refusal(why.to_string()))?;
        let game = as_stored(with_phase(&game, phase).map_err(refusal)?, &map);
        zonedb_script::check_succession(&map.game, &game, &survey(&operator).await?, &waivers)
            .map_err(refusal)?;
        let search = check_end_of_pause(&operator, &map, phase, &args.abandon_rooms).await;
        let search = search.map_err(|why| refusal(why.to_string()))?;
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
        if !args.check {
            conclude(&operator, phase, search).await?;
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

/// The phase that a publish of `game` with these flags leads to.
fn next_phase(map: &Map, game: &Game, for_load: bool, pause: bool) -> Result<Phase> {
    let present = phase_of(&map.game);
    if for_load {
        ensure!(
            map.game_version == 0 || present == Phase::Moving,
            "--for-load is for a world that has had no game, or none without that flag"
        );
        return Ok(Phase::Moving);
    }
    if pause && present == Phase::Moving {
        let running = &map.game.schema;
        let is_new = |hook: &Function| {
            hook.kind == FunctionKind::StartHook
                && running.ticks().all(|it| it.name != hook.name)
                && !running.function_history().spent_hooks.contains(&hook.name)
        };
        if let Some(Function { name, .. }) = game.schema.ticks().map(Function::of_tick).find(is_new) {
            bail!(
                "this world is being moved, so the new start hook `{name}` would be used up without running. If that is \
                 meant, publish with --for-load. Otherwise add the hook in the publish that ends the move"
            );
        }
    }
    Ok(if pause { present.paused() } else { Phase::Playing })
}

/// Fails if a publish that leads to the phase `next` would lose rows that were loaded during a pause.
pub async fn check_end_of_pause(
    operator: &Operator,
    map: &Map,
    next: Phase,
    abandoned_rooms: &[String],
) -> Result<Option<RoomSearch>> {
    let ends_pause = next == Phase::Playing && phase_of(&map.game) != Phase::Playing;
    Ok(if ends_pause { operator.check_awaited_rooms(map, abandoned_rooms).await? } else { None })
}

/// Follows a publish that has led to this phase.
pub async fn conclude(operator: &Operator, phase: Phase, search: Option<RoomSearch>) -> Result<()> {
    if let Some(search) = search {
        operator.settle_rooms(search).await?;
    }
    if phase == Phase::Moving {
        operator.record_move().await?;
    }
    let waiting = match phase {
        Phase::Playing => return Ok(()),
        Phase::Exported => "call, timer or tick",
        Phase::Paused | Phase::Moving => "timer or tick",
    };
    eprintln!("No {waiting} runs until the game is published again, without this flag.");
    Ok(())
}

/// Publishes what `change` makes of the running game, unless that is the same. Returns the map that has the result.
pub async fn amend(operator: &Operator, change: impl Fn(&Game) -> Result<Game, String>) -> Result<Arc<Map>> {
    loop {
        let map = operator.latest_map().await?;
        let game = as_stored(change(&map.game).map_err(Error::msg)?, &map);
        if game == *map.game {
            return Ok(map);
        }
        let published = operator.publish(game, map.game_version).await;
        let latest = operator.latest_map().await?;
        // After a failure, another command may have been first.
        if published.is_ok() || latest.game_version == map.game_version {
            return Ok(published.map(|_| latest)?);
        }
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
