//! `zonedb dev`: a whole cluster on this machine, with a game that follows its files.
//!
//! The nodes and gateways are the real ones, each a process of its own. They listen on loopback only.

mod bots;
mod game;
mod scenery;
mod servers;
mod settings;

use crate::config::{DEV_CONFIG, DEV_DATA};
use crate::project::GridArgs;
use anyhow::{Result, ensure};
use game::Source;
use servers::Servers;
use settings::Settings;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use zonedb_format::map::{Holds, Member, World};
use zonedb_model::{Grid, HistoryId, Key, NodeId};
use zonedb_operator::{Error, Operator};
use zonedb_server::signals::Stop;
use zonedb_storage::Folder;

const NODES: usize = 3;
const GATEWAYS: usize = 2;
const RETENTION: Duration = Duration::from_secs(60);
const READY_WITHIN: Duration = Duration::from_secs(120);
const ACCEPT_TIME_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// A game's folder or .ts file [default: this folder if it has an index.ts, or else Driftmere]
    game: Option<PathBuf>,
    /// Where the cluster keeps its data and its secrets.
    #[arg(long, env = "ZONEDB_DATA", default_value = DEV_DATA, value_name = "DIR")]
    data: PathBuf,
    /// The port that clients connect to. A new world's nodes take the next free ones [default: the last one used, or the first free one from 7420]
    #[arg(long, env = "ZONEDB_PORT", value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    #[command(flatten)]
    grid: GridArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let mut stop = Stop::watch()?;
    let source = Source::choose(args.game)?;
    let _lock = Folder::lock(&args.data)?;
    let settings = Settings::prepare(&args.data, args.port)?;
    let mut servers = Servers::start(&args.data, &source.folder(&args.data)?, &settings)?;
    let result = tokio::select! {
        () = stop.requested() => Ok(()),
        result = servers.supervise() => result,
        () = accept_time(&settings) => Ok(()),
        result = serve(&args.data, &args.grid, &settings, source) => result,
    };
    servers.stop().await;
    result.inspect(|()| println!("\nStopped. The world is kept in {}.", args.data.display()))
}

async fn serve(data: &Path, grid: &GridArgs, settings: &Settings, mut source: Source) -> Result<()> {
    let operator = Operator::new(settings.join.clone(), &settings.admin_token);
    if !Settings::is_founded(data) {
        found(&operator, grid.over(GridArgs::DEFAULT), settings).await?;
        Settings::mark_founded(data)?;
    }
    let ready = operator.wait_until(READY_WITHIN, |status| status.unreadiness()).await?;
    let Grid { columns, rows, zone_mm } = ready.map.world.grid;
    let size = format!("{columns} by {rows} zones of {} m", f64::from(zone_mm) / 1000.0);
    ensure!(
        grid.over(ready.map.world.grid) == ready.map.world.grid,
        "the world in {} has {size}, and its grid cannot change: delete that folder, or choose another --data",
        data.display()
    );
    source.publish_first(&operator).await?;
    servers::wait_for_gateways(settings, READY_WITHIN).await?;
    // All of its servers are this very binary, so an upgrade is complete as soon as they run.
    operator.finalize(zonedb_format::versions::Release::running().newest).await?;

    if source.is_published() {
        println!("\nzonedb is running {source} on {NODES} nodes and {GATEWAYS} gateways.\n");
    } else {
        println!(
            "\nzonedb has started {NODES} nodes and {GATEWAYS} gateways, but {source} was not published: see above.\n"
        );
    }
    // Driftmere's page has a link to the console. A developer's own page is never given the token.
    let token = if source.is_driftmere() { format!("#{}", settings.admin_token) } else { String::new() };
    println!("  Open      http://{}/{token}", settings.gateways[0]);
    if source.uses_vite() {
        println!(
            "            has what `npm run build` last made. `npm run dev` serves the page as you edit it."
        );
    }
    println!("  Console   http://{}/console#{}", settings.gateways[0], settings.admin_token);
    println!("  Connect   ws://{}/  or  ws://{}/", settings.gateways[0], settings.gateways[1]);
    println!("  World     {size}, kept in {}", data.display());
    let metrics = |servers: &[SocketAddr]| {
        servers.iter().map(|address| format!("http://{address}/metrics")).collect::<Vec<_>>().join("  ")
    };
    println!("  Metrics   gateways  {}", metrics(&settings.gateways));
    println!("            nodes     {}", metrics(&settings.monitors));
    let config = format!(" --config {}", data.join(DEV_CONFIG).display());
    // After `cargo run` there is no `zonedb` on the path.
    let zonedb = std::env::args_os().next().map_or("zonedb".into(), PathBuf::from);
    let zonedb = zonedb.display();
    println!("  Inspect   {zonedb} status{}", if data == Path::new(DEV_DATA) { "" } else { &config });
    println!("\nPress Ctrl-C to stop.");
    if source.is_driftmere() {
        bots::wander(settings, ready.map.world.grid).await;
    }
    source.follow(&operator).await
}

/// The nodes share this machine's clock, so all of them stop when it is suspended or has been off for a day. No developer
/// should have to vouch for that clock. It never returns.
async fn accept_time(settings: &Settings) {
    let operator = Operator::new(settings.join.clone(), &settings.admin_token);
    loop {
        // It fails only while there is no cluster to ask, which `serve` reports.
        let accepted = operator.accept_time().await.ok().and_then(|it| it.accepted.into_values().max());
        if let Some(time) = accepted {
            println!(
                "This machine's clock has moved, so the world goes on from {}.",
                zonedb_backup::show_time(time)
            );
        }
        tokio::time::sleep(ACCEPT_TIME_EVERY).await;
    }
}

/// An earlier run may have been stopped halfway through this, so one node with a map is enough.
async fn found(operator: &Operator, grid: Grid, settings: &Settings) -> Result<()> {
    let member = |(address, id)| {
        (NodeId(id), Member::new(address, zonedb_server::dev_processes::node_name(id), Holds::Both))
    };
    let members = settings.join.iter().zip(1..).map(member).collect();
    let history = HistoryId(zonedb_net::random() % Key::LIMIT);
    let world = World { history, grid, replicas: NODES as u8, retention: RETENTION };
    match operator.found(zonedb_directory::found(world, members)?).await {
        Err(Error::Failed(_)) if operator.map().await.is_ok() => Ok(()),
        other => Ok(other?),
    }
}
