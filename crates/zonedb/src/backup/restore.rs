//! `zonedb restore`: founds a cluster of empty nodes with a world from a backup, or from stopped nodes' folders.
//!
//! The whole world is rebuilt in this process first, so a flaw in its source is found before any node is touched.

use super::{LOCATIONS, When, blocking, salvage, store};
use anyhow::{Context, Result};
use serde_json::json;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use zonedb_backup::{Restored, Store, show_time};
use zonedb_format::map::{Group, World};
use zonedb_model::{Position, ShardId};
use zonedb_operator::{ShardImage, Status};
use zonedb_server::access::Access;
use zonedb_server::node::RUN_LIMIT;

const READY_WITHIN: Duration = Duration::from_secs(300);
const UNCHANGED: &str = "nothing was restored";

#[derive(clap::Args)]
#[command(after_help = LOCATIONS)]
pub struct Args {
    /// Where the backup is.
    #[arg(long, env = "ZONEDB_BACKUP", value_name = "LOCATION")]
    from: Option<String>,
    /// Read these data folders of stopped nodes, and no backup. They are not changed. Give all that are left. Each is
    /// copied to TMPDIR while it is read. ZONEDB_BACKUP must not be set.
    #[arg(long, value_name = "DIR", num_args = 1.., conflicts_with_all = ["from", "copy", "at", "before_publish", "mend", "cluster", "timeline"])]
    from_folders: Vec<PathBuf>,
    /// Give up all the rows of these shards, of which the folders have no copy. Separate them by commas.
    #[arg(
        long,
        value_name = "SHARD",
        value_delimiter = ',',
        requires = "from_folders",
        conflicts_with = "from"
    )]
    empty_shard: Vec<u16>,
    /// How many machines hold each shard [default: as in the cluster that was backed up]
    #[arg(long)]
    replicas: Option<u8>,
    /// Make a copy for staging, without writing to the backup. It may mint the same keys as a later restore.
    #[arg(long)]
    copy: bool,
    /// Print one JSON object, with the position at which each shard was restored.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    access: Access,
}

/// Where the world comes from.
#[derive(Clone)]
enum Source {
    Backup(Arc<dyn Store>, When),
    /// With the shards of which they have no copy.
    Folders(Vec<PathBuf>, Vec<ShardId>),
}

impl Source {
    /// Returns it with its name.
    fn of(args: &Args) -> Result<(Self, String)> {
        if !args.from_folders.is_empty() {
            let empty = args.empty_shard.iter().copied().map(ShardId).collect();
            let name = format!("{} data folders", args.from_folders.len());
            return Ok((Self::Folders(args.from_folders.clone(), empty), name));
        }
        let location = args.from.clone().context("say what to restore, with --from or --from-folders")?;
        Ok((Self::Backup(store::open(&location, false)?, args.when.clone()), location))
    }

    /// Returns the world with its new keys, each shard's position, and the number that the restore has in its backup.
    fn rebuild(&self) -> Result<(Restored, Vec<Position>, u64)> {
        let positions = |it: &Restored| Vec::from_iter(it.shards.iter().map(|shard| shard.position()));
        let (mut restored, positions, number) = match self {
            Self::Backup(store, when) => {
                let backup = when.open(&**store)?;
                let mut restored = backup.restore(when.target())?;
                let (positions, number) = (positions(&restored), backup.skip_used_keys(&mut restored)?);
                (restored, positions, number)
            }
            Self::Folders(folders, empty) => {
                let mut restored = salvage::rebuild(folders, empty)?;
                let positions = positions(&restored);
                restored.skip_salvaged_keys(empty);
                (restored, positions, 0)
            }
        };
        restored.scatter_keys(zonedb_net::random());
        Ok((restored, positions, number))
    }
}

pub async fn run(args: Args) -> Result<()> {
    let ((source, name), operator) = (Source::of(&args)?, crate::operate::operator(&args.access)?);
    let founders =
        operator.founders().await.context("a restore needs new, empty nodes, and changed nothing")?;
    let read_from = source.clone();
    let (restored, positions, number) = blocking(move || read_from.rebuild()).await.context(UNCHANGED)?;
    restored.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));

    let (time, old) = (restored.time, restored.world.clone());
    // Folders do not say when their nodes stopped.
    let shown_time = matches!(source, Source::Backup(..)).then(|| show_time(time));
    let moment = shown_time.as_ref().map_or("as it stopped".into(), |time| format!("as of {time}"));
    let history = old.history.restored(zonedb_net::random());
    let world = World { history, replicas: args.replicas.unwrap_or(old.replicas), ..old };
    let mut map = zonedb_directory::found(world, founders).context(UNCHANGED)?;
    restored.complete_map(&mut map);
    eprintln!("Rebuilt the world {moment}. Sending it to {} nodes...", map.nodes.len());
    let (game_trouble, images) = blocking(move || (game_trouble(&restored), images(restored))).await;
    operator.stage(&map, images.clone()).await.context("nothing was restored yet: run this again")?;
    if let (Source::Backup(store, when), false) = (source, args.copy) {
        let reserve = move || anyhow::Ok(when.open(&*store)?.reserve_keys(number, time, history)?);
        blocking(reserve)
            .await
            .context("nothing was restored, because the restore cannot be noted in the backup")?;
    }
    let found = async || operator.found_restored(map.clone(), images.clone()).await;
    found().await.context("the restored world was not founded, or not confirmed")?;
    let can_publish = |status: &Status| status.writer(Group::Directory).is_none().then(String::new);
    let ready = tokio::select! {
        ready = operator.wait_founded(READY_WITHIN, found, |why| eprintln!("Still waiting: {why}.")) => ready,
        Ok(status) = operator.wait_until(READY_WITHIN, can_publish), if game_trouble.is_some() => Ok(status),
    };
    if let Some(why) = game_trouble {
        eprintln!(
            "warning: this release cannot load the world's game, so no call runs until you publish a corrected one: {why}"
        );
    }
    let status =
        ready.context("the world is restored but not ready: does each node's --join name another?")?;
    if let Some(why) = status.wrong_clock() {
        eprintln!("warning: {why}");
    }
    let map = status.map;
    let details = format!("cluster {} {moment}, from {name}", old.history);
    crate::operate::commands::record(&operator, "restore", &details).await;
    if args.json {
        let (time, game_version) = (shown_time, map.game_version);
        println!(
            "{}",
            json!({ "cluster": history, "time": time, "game_version": game_version, "positions": positions })
        );
        return Ok(());
    }
    println!(
        "Restored cluster {} {moment}, with version {} of its game, onto {} nodes. It is now cluster {history}.",
        old.history,
        map.game_version,
        map.nodes.len()
    );
    println!("Start gateways, and back it up to a new place with `zonedb backup run`.");
    Ok(())
}

/// Why the nodes will not be able to load the game, if they will not. That is no reason to leave its rows in the backup.
fn game_trouble(restored: &Restored) -> Option<String> {
    let load = || zonedb_script::load_within(&restored.game, Some(RUN_LIMIT)).err();
    (restored.game_version > 0).then(load)?.map(|why| why.to_string())
}

/// Encodes each shard, and frees it at once.
fn images(restored: Restored) -> Vec<ShardImage> {
    let image = |shard: zonedb_shard::Shard| ShardImage {
        position: shard.position(),
        stamp: shard.stamp(),
        bytes: shard.into_image().encode().into(),
    };
    restored.shards.into_iter().map(image).collect()
}
