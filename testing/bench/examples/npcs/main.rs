//! Measures what a zone full of moving NPCs does to its players' calls.
//!
//! `cargo run --release -p zonedb-bench --example npcs -- target/release/zonedb [STYLE...]`
//!
//! Each style of moving the NPCs gets a new cluster: three nodes, one gateway, and one zone of 256 m with three replicas.
//! Every NPC is to make ten steps a second. A hundred players each watch the NPCs within 15 m, and call `move` ten times a
//! second. A call's latency runs from its scheduled send to its answer, and a call that fails counts as infinitely late.
//!
//! It exits with 1 if the p99 is over 50 ms, or if one of the sampled NPCs, which are one in a hundred, has made under 98%
//! of its steps. It uses only the command line and the client protocol, so `chain` runs against older servers too.

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, ValueEnum};
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};
use std::time::Duration;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use zonedb_client::{Client, Subscription, json, sign_jwt};
use zonedb_model::Value;

const SECRET: &str = "a secret for a cluster that lasts a minute";
const PLAYERS: u32 = 100;
const MOVE_EVERY: Duration = Duration::from_millis(100);
const NPCS_A_SAMPLE: u32 = 100;
const WARM_UP: Duration = Duration::from_secs(3);
const P99_MAX_MS: f64 = 50.0;
const STEPS_A_SECOND_MIN: f64 = 9.8;

#[derive(Parser)]
struct Args {
    /// The server to measure.
    zonedb: PathBuf,
    /// The ways of moving the NPCs to measure.
    #[arg(default_value = "every-row")]
    styles: Vec<Style>,
    /// How many NPCs the zone holds, in whole hundreds.
    #[arg(long, default_value_t = 10_000)]
    npcs: u32,
    /// How long to measure each style.
    #[arg(long, default_value_t = 30)]
    seconds: u32,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Style {
    /// A tick of each row.
    EveryRow,
    /// One tick of the zone, which loops over all NPCs.
    EveryZone,
    /// A repeating timer on each NPC.
    Interval,
    /// A timer on each NPC that sets itself again.
    Chain,
}

impl Style {
    fn code(self) -> &'static str {
        match self {
            Self::EveryRow => {
                "import { everyRow } from 'zonedb';
                 export const walk = everyRow(npc, 100, step);
                 function startMoving() {}"
            }
            Self::EveryZone => {
                "import { everyZone } from 'zonedb';
                 export const walk = everyZone(100, (ctx, ms) => { for (const one of ctx.all(npc)) step(ctx, one, ms); });
                 function startMoving() {}"
            }
            Self::Interval => {
                "import { handler } from 'zonedb';
                 export const walk = handler({}, (ctx) => step(ctx, ctx.get(npc, ctx.key), 100));
                 function startMoving(ctx, key) { ctx.setInterval(npc, key, walk, 100); }"
            }
            Self::Chain => {
                "import { handler } from 'zonedb';
                 export const walk = handler({}, (ctx) => { step(ctx, ctx.get(npc, ctx.key), 100); startMoving(ctx, ctx.key); });
                 function startMoving(ctx, key) { ctx.setTimer(npc, key, walk, 100 - (ctx.now % 100)); }"
            }
        }
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let mut all_held = true;
    println!(
        "style        NPCs   steps/s: mean  least   calls' ms: p50     p99     max   cores: writer  follower  gateway"
    );
    for &style in &args.styles {
        let cluster = Cluster::start(&args.zonedb, style).await?;
        let players = join(&cluster.address).await?;
        let sample = spawn(&players[0].0, args.npcs).await?;
        sleep(WARM_UP).await;

        let (before, cpu_before) = (progress(&players[0].0, &sample).await?, cluster.cpu_seconds());
        let latencies = play(&players, args.seconds).await;
        let (after, cpu_after) = (progress(&players[0].0, &sample).await?, cluster.cpu_seconds());

        let seconds = (after[0] - before[0]) / 1000.0;
        let rates: Vec<_> = (1..after.len()).map(|npc| (after[npc] - before[npc]) / seconds).collect();
        let (mean, least) =
            (rates.iter().sum::<f64>() / rates.len() as f64, rates.into_iter().fold(f64::MAX, f64::min));
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| quantile(&latencies, share));
        let mut cores = [0, 1, 2, 3].map(|server| (cpu_after[server] - cpu_before[server]) / seconds);
        cores[..3].sort_by(f64::total_cmp);
        let (name, npcs, [_, follower, writer, gateway]) = (format!("{style:?}"), args.npcs, cores);
        println!(
            "{name:<10} {npcs:6} {mean:15.2} {least:6.2} {p50:16.1} {p99:7.1} {max:7.1} {writer:15.2} {follower:9.2} {gateway:8.2}"
        );
        let tenths = latencies.chunks(latencies.len().div_ceil(10));
        let p99s: Vec<_> = tenths.map(|tenth| format!("{:.0}", quantile(tenth, 0.99))).collect();
        println!("           p99 in each tenth of the run: {}", p99s.join(" "));
        all_held &= p99 <= P99_MAX_MS && least >= STEPS_A_SECOND_MIN;
    }
    Ok(if all_held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Its processes are killed when it is dropped.
struct Cluster {
    address: String,
    /// The three nodes, and then the gateway.
    servers: Vec<Child>,
    _folder: tempfile::TempDir,
}

impl Cluster {
    async fn start(zonedb: &Path, style: Style) -> Result<Self> {
        let listeners = [(); 4].map(|()| std::net::TcpListener::bind("127.0.0.1:0"));
        let addresses: Vec<_> =
            listeners.into_iter().map(|it| Ok(it?.local_addr()?.to_string())).collect::<Result<_>>()?;
        let (folder, join, address) = (tempfile::tempdir()?, addresses[..3].join(","), addresses[3].clone());
        let command = |args: &[&str]| {
            let mut command = Command::new(zonedb);
            command.args(args).args(["--join", &join, "--log-level", "error"]);
            command.envs(
                ["ZONEDB_SECRET", "ZONEDB_ADMIN_TOKEN", "ZONEDB_JWT_SECRET"].map(|name| (name, SECRET)),
            );
            command.env("ZONEDB_THREADS", "1").stdout(Stdio::null()).kill_on_drop(true);
            command
        };
        let mut servers = Vec::new();
        for (listen, machine) in addresses.iter().zip(["a", "b", "c"]) {
            let mut node = command(&["node", "--listen", listen, "--machine", machine]);
            servers.push(node.arg("--data").arg(folder.path().join(machine)).spawn()?);
        }
        ensure!(command(&["found", "--zones", "1x1"]).status().await?.success(), "cannot found");
        let game = folder.path().join("game.ts");
        std::fs::write(&game, [include_str!("game.ts"), style.code()].concat())?;
        ensure!(command(&["publish"]).arg(game).status().await?.success(), "cannot publish");
        servers.push(command(&["gateway", "--listen", &address]).spawn()?);
        sleep(Duration::from_secs(2)).await;
        Ok(Self { address, servers, _folder: folder })
    }

    /// The processor time that each server has used, or NaN on a system without `/proc`.
    fn cpu_seconds(&self) -> Vec<f64> {
        const CLOCK_TICKS_A_SECOND: f64 = 100.0;
        let of_server = |server: &Child| {
            let stat = std::fs::read_to_string(format!("/proc/{}/stat", server.id()?)).ok()?;
            let user_and_system = stat.rsplit(") ").next()?.split(' ').skip(11).take(2);
            Some(
                user_and_system.filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>()
                    / CLOCK_TICKS_A_SECOND,
            )
        };
        self.servers.iter().map(|server| of_server(server).unwrap_or(f64::NAN)).collect()
    }
}

/// Where a player is at its n-th move. The players stand in a grid, and each paces to and fro.
fn place(player: u32, moves: u32) -> serde_json::Value {
    let pace = f64::from((moves % 40).abs_diff(20)) * 0.3;
    json!({ "to": { "x": f64::from(16 + 24 * (player % 10)) + pace, "y": 20 + 24 * (player / 10) } })
}

async fn join(address: &str) -> Result<Vec<(Client, Subscription)>> {
    let mut players = Vec::new();
    for player in 0..PLAYERS {
        let credential = sign_jwt(SECRET, &(player + 1).to_string(), Duration::from_secs(3600));
        let client = Client::builder([format!("ws://{address}")]).credential(credential).connect().await?;
        client.call("move", place(player, 0)).await.context("cannot join")?;
        let view = client.subscribe_with("view", json!({}), |_| {}).await?;
        players.push((client, view));
    }
    Ok(players)
}

/// Makes the NPCs, and returns the keys of a sample.
async fn spawn(client: &Client, npcs: u32) -> Result<Vec<i64>> {
    let mut sample = Vec::new();
    for _ in 0..npcs / NPCS_A_SAMPLE {
        let last = client.call("spawn", json!({ "count": NPCS_A_SAMPLE })).await.context("cannot spawn")?;
        sample.extend(last.value.as_int());
    }
    Ok(sample)
}

/// The zone's time in milliseconds, and then the steps of each NPC of the sample.
async fn progress(client: &Client, sample: &[i64]) -> Result<Vec<f64>> {
    let Value::List(numbers) = client.call("progress", json!({ "keys": sample })).await?.value else {
        bail!("`progress` returns a list")
    };
    Ok(numbers.iter().filter_map(Value::as_number).collect())
}

/// Returns the latency of each call in milliseconds, in the order made.
async fn play(players: &[(Client, Subscription)], seconds: u32) -> Vec<f64> {
    let (began, gap, mut calls) = (Instant::now(), MOVE_EVERY / PLAYERS, JoinSet::new());
    for number in 0..Duration::from_secs(seconds.into()).div_duration_f64(gap) as u32 {
        let (due, player) = (began + gap * number, number % PLAYERS);
        sleep_until(due).await;
        let call = players[player as usize].0.call("move", place(player, number / PLAYERS));
        calls.spawn(
            async move { (due, call.await.map_or(f64::INFINITY, |_| due.elapsed().as_secs_f64() * 1e3)) },
        );
    }
    let mut latencies = calls.join_all().await;
    latencies.sort_by_key(|(due, _)| *due);
    latencies.into_iter().map(|(_, latency)| latency).collect()
}

fn quantile(latencies: &[f64], share: f64) -> f64 {
    let index = ((latencies.len() - 1) as f64 * share) as usize;
    *latencies.to_vec().select_nth_unstable_by(index, f64::total_cmp).1
}
