//! Measures what abusive clients do to the honest ones on the same gateway.
//!
//! `cargo run --release -p zonedb-bench --example isolation -- target/release/zonedb [ABUSE...]`
//!
//! Each abuse gets a new cluster of one node and one gateway. Fifty honest players each move ten times a second and
//! watch each other. A sample is the time from a move's scheduled send until a player has seen it. The benchmark uses
//! only the command line and the client protocol, so it runs against older servers too. It exits with 1 if a p99 is
//! over 100 ms.

mod abuse;

use abuse::Abuse;
use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, sleep_until};
use zonedb_client::{Change, Client, json, sign_jwt};
use zonedb_model::Grid;

const SECRET: &str = "a secret for a cluster that lasts a minute";
const HONEST_PLAYERS: u32 = 50;
const MOVE_EVERY: Duration = Duration::from_millis(100);
/// A move that has not been seen this long after the last was sent counts as infinitely late.
const GRACE: Duration = Duration::from_secs(5);
const P99_MAX_MS: f64 = 100.0;

#[derive(Parser)]
struct Args {
    /// The server to measure.
    zonedb: PathBuf,
    /// The abuses to run [default: all].
    abuses: Vec<Abuse>,
    /// How long to measure each.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let mut all_held = true;
    println!("abuse            p50 ms   p99 ms   max ms   gateway's peak MiB   MB to abusers");
    for &abuse in if args.abuses.is_empty() { Abuse::value_variants() } else { &args.abuses } {
        let cluster = Cluster::start(&args.zonedb, abuse.grid()).await?;
        abuse.prepare(&cluster.address).await?;
        let honest = Honest::join(&cluster.address).await?;
        let abusers = abuse.start(&cluster.address);
        let samples = honest.play(args.seconds).await;
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|at| samples[((samples.len() - 1) as f64 * at) as usize]);
        let (name, memory) = (format!("{abuse:?}"), cluster.gateway_peak_mib().unwrap_or_default());
        println!(
            "{name:<14} {p50:8.1} {p99:8.1} {max:8.1} {memory:20} {:15}",
            abusers.received_bytes() / 1_000_000
        );
        all_held &= p99 <= P99_MAX_MS;
    }
    Ok(if all_held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Its processes are killed when it is dropped.
struct Cluster {
    address: String,
    gateway: Child,
    _node: Child,
    _folder: tempfile::TempDir,
}

impl Cluster {
    async fn start(zonedb: &Path, grid: Grid) -> Result<Self> {
        let free_address =
            || anyhow::Ok(std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string());
        let (folder, join, address) = (tempfile::tempdir()?, free_address()?, free_address()?);
        let command = |args: &[&str]| {
            let mut command = Command::new(zonedb);
            command.args(args).args(["--join", &join, "--log-level", "error"]);
            command.envs(
                ["ZONEDB_SECRET", "ZONEDB_ADMIN_TOKEN", "ZONEDB_JWT_SECRET"].map(|name| (name, SECRET)),
            );
            command.env("ZONEDB_THREADS", "1").stdout(Stdio::null()).kill_on_drop(true);
            command
        };
        let node =
            command(&["node", "--listen", &join]).arg("--data").arg(folder.path().join("node")).spawn()?;
        let zones = format!("{}x{}", grid.columns, grid.rows);
        ensure!(
            command(&["found", "--zones", &zones, "--replicas", "1"]).status().await?.success(),
            "cannot found"
        );
        let game = folder.path().join("game.ts");
        std::fs::write(&game, include_str!("game.ts"))?;
        ensure!(command(&["publish"]).arg(game).status().await?.success(), "cannot publish");
        let gateway = command(&["gateway", "--listen", &address, "--steer", "off"])
            .env("ZONEDB_THREADS", "1")
            .spawn()?;
        sleep(Duration::from_secs(2)).await;
        Ok(Self { address, gateway, _node: node, _folder: folder })
    }

    fn gateway_peak_mib(&self) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.gateway.id()?)).ok()?;
        let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
        Some(kib.parse::<u64>().ok()? >> 10)
    }
}

fn credential(key: u32) -> String {
    sign_jwt(SECRET, &key.to_string(), Duration::from_secs(3600))
}

/// Signs a player in, and puts it at a point.
async fn player(address: &str, key: u32, (x, y): (u32, u32)) -> Result<Client> {
    let client = Client::builder([format!("ws://{address}")]).credential(credential(key)).connect().await?;
    client.call("join", json!({ "at": { "x": x, "y": y } })).await.context("cannot join")?;
    Ok(client)
}

struct Honest {
    players: Vec<(Client, zonedb_client::Subscription)>,
    epoch: Instant,
    /// In milliseconds.
    samples: Arc<Mutex<Vec<f64>>>,
}

impl Honest {
    async fn join(address: &str) -> Result<Self> {
        let (epoch, samples, mut players) = (Instant::now(), Arc::<Mutex<Vec<f64>>>::default(), Vec::new());
        for key in 1..=HONEST_PLAYERS {
            let (client, samples) = (player(address, key, (100, 100)).await?, samples.clone());
            let on_change = move |change: &Change| {
                let Change::Update { new, .. } = change else { return };
                let sent = new.get("sent").and_then(|sent| sent.as_number()).expect("a move has its time");
                samples.lock().unwrap().push((epoch.elapsed().as_secs_f64() - sent) * 1e3);
            };
            let view = client.subscribe_with("view", json!({}), on_change).await?;
            players.push((client, view));
        }
        Ok(Self { players, epoch, samples })
    }

    /// Returns the samples in order, with one for every move and player.
    async fn play(self, seconds: u32) -> Vec<f64> {
        let (began, gap) = (Instant::now(), MOVE_EVERY / HONEST_PLAYERS);
        let moves = Duration::from_secs(seconds.into()).div_duration_f64(gap) as u32;
        for (number, (client, _)) in (0..moves).zip(self.players.iter().cycle()) {
            let due = began + gap * number;
            sleep_until(due).await;
            let args = json!({ "to": { "x": 100 + number % 7, "y": 100 }, "sent": (due - self.epoch).as_secs_f64() });
            tokio::spawn(client.call("move", args));
        }
        let (expected, deadline) = ((moves * HONEST_PLAYERS) as usize, Instant::now() + GRACE);
        while self.samples.lock().unwrap().len() < expected && Instant::now() < deadline {
            sleep(Duration::from_millis(50)).await;
        }
        let mut samples = self.samples.lock().unwrap().clone();
        samples.resize(expected, f64::INFINITY);
        samples.sort_by(f64::total_cmp);
        samples
    }
}
