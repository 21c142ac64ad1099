//! A cluster of real processes for one test.
//!
//! Tests wait for conditions and never for a time, so that they pass on a small or busy machine. When one
//! fails, the end of each server's log is printed. With `ZONEDB_KEEP=1` its folder is kept too.

#![allow(dead_code, reason = "it offers every fault, whichever are in use")]

pub mod bots;
mod crowd;
mod player;
mod process;
pub mod relay;
pub mod stage;

pub use crowd::{Crowd, Tally};
pub use player::Player;
pub use process::{Port, Process, get, get_with, send_signal, zonedb};

use std::path::Path;
use std::process::Output;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use zonedb_client::{Builder, Client};
use zonedb_format::feed::Outline;
use zonedb_format::log::{Story, Txn};
use zonedb_format::map::{Group, Holds, Map, Member, World};
use zonedb_model::schema::Game;
use zonedb_model::{
    Cells, ColumnId, Grid, HistoryId, Key, NewRow, NodeId, Point, Position, Row, ShardId, Value,
};
use zonedb_operator::{Operator, Status, TailFrom, Tailed};

/// How long a test waits for what must happen.
pub const PATIENCE: Duration = Duration::from_secs(90);
pub const SECRET: &str = "the secret of a test's cluster";
pub const ADMIN_TOKEN: &str = "the admin token of a test's cluster";
pub const EDGE_SECRET: &str = "the secret of a test's edges";
pub const JWT_SECRET: &str = "the key of a test's JWTs, long enough";
/// What `load_players` gives each.
pub const GOLD: i64 = 1000;

/// A cluster uses under half a core on average, but all share one disk, and a node gives up its writers if that is slow.
static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((std::thread::available_parallelism().unwrap().get() * 3).div_ceil(8)));
static DRIFTMERE: LazyLock<Game> = LazyLock::new(|| driftmere_with(""));

/// Driftmere with more source, and without its limits on chat, because tests make large and lasting rows by talking.
pub fn driftmere_with(more: &str) -> Game {
    let (before, after) = zonedb_script::DRIFTMERE.split_once("limitChat(ctx, payload, ttl);").unwrap();
    zonedb_script::compile(&zonedb_script::Sources::single(&format!("{before}{after}\n{more}")), None)
        .unwrap()
}

/// Waits until the machine has room for one more cluster.
pub async fn take_turn() -> SemaphorePermit<'static> {
    TURNS.acquire().await.unwrap()
}

pub async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn patiently<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

#[derive(Clone)]
pub struct Shape {
    pub nodes: usize,
    pub nodes_a_machine: usize,
    pub gateways: usize,
    /// If there are any, clients connect to them and not to the gateways.
    pub edges: usize,
    pub grid: Grid,
    pub replicas: u8,
    pub retention: Duration,
    /// Driftmere unless said otherwise.
    pub game: Option<Game>,
    /// Alters the first map.
    pub arrange: fn(&mut Map),
    pub node_flags: Vec<(&'static str, &'static str)>,
    pub gateway_flags: Vec<(&'static str, &'static str)>,
    pub edge_flags: Vec<(&'static str, &'static str)>,
    /// Puts a relay in front of each node.
    pub relays: Option<relay::Relays>,
    /// Keeps the files in `$TEST_MEMORY_FOLDER`, if that is set. Other tests can stall the disk, which moves writers.
    /// It is not for tests of faults, which need syncs that take time.
    pub is_in_memory: bool,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            nodes: 3,
            nodes_a_machine: 1,
            gateways: 1,
            edges: 0,
            grid: Grid { columns: 2, rows: 2, zone_mm: 100_000 },
            replicas: 3,
            retention: Duration::from_secs(600),
            game: Some(DRIFTMERE.clone()),
            arrange: |_| {},
            node_flags: Vec::new(),
            gateway_flags: Vec::new(),
            edge_flags: Vec::new(),
            relays: None,
            is_in_memory: false,
        }
    }
}

/// The node at index `i` has the id `i + 1`.
pub struct Cluster {
    pub nodes: Vec<Process>,
    pub gateways: Vec<Process>,
    pub edges: Vec<Process>,
    pub operator: Operator,
    pub shape: Shape,
    folder: TempDir,
    turn: Option<SemaphorePermit<'static>>,
}

impl Cluster {
    /// Founded, with its game published, and ready for clients.
    pub async fn start(shape: Shape) -> Self {
        let turn = take_turn().await;
        let mut cluster = Self::start_out_of_turn(shape).await;
        cluster.turn = Some(turn);
        cluster
    }

    /// For a test that has taken its turn already.
    pub async fn start_out_of_turn(shape: Shape) -> Self {
        let mut cluster = Self::unfounded(shape);
        let Shape { grid, replicas, retention, .. } = cluster.shape;
        let world =
            World { history: HistoryId(zonedb_net::random() % Key::LIMIT), grid, replicas, retention };
        let member = |(index, node): (usize, &Process)| {
            (node_id(index), Member::new(node.address.to_string(), cluster.machine(index), Holds::Both))
        };
        let members = cluster.nodes.iter().enumerate().map(member).collect();
        let mut map = zonedb_directory::found(world, members).unwrap();
        (cluster.shape.arrange)(&mut map);
        for node in &cluster.nodes {
            node.wait_for_log("listening on").await;
        }
        cluster.operator.found(map).await.unwrap();
        cluster.operator.wait_ready(0, PATIENCE).await.unwrap();
        if let Some(game) = cluster.shape.game.clone() {
            cluster.operator.publish(game, 0).await.unwrap();
        }
        for _ in 0..cluster.shape.gateways {
            cluster.add_gateway().start();
        }
        for _ in 0..cluster.shape.edges {
            cluster.add_edge().start();
        }
        cluster.wait_ready().await;
        cluster
    }

    /// Its nodes are running, and that is all.
    pub fn unfounded(shape: Shape) -> Self {
        let keep = std::env::var_os("ZONEDB_KEEP").is_some();
        let in_memory = std::env::var_os("TEST_MEMORY_FOLDER").filter(|_| shape.is_in_memory);
        let parent = in_memory.map_or_else(std::env::temp_dir, Into::into);
        let folder =
            tempfile::Builder::new().prefix("zonedb-test-").disable_cleanup(keep).tempdir_in(parent).unwrap();
        let node = |index| Process::new("node", format!("node-{}", node_id(index)), folder.path());
        let nodes: Vec<_> = (0..shape.nodes).map(node).collect();
        let operator =
            Operator::new(nodes.iter().map(|node| node.address.to_string()).collect(), ADMIN_TOKEN);
        let mut cluster =
            Self { nodes, gateways: Vec::new(), edges: Vec::new(), operator, shape, folder, turn: None };
        for index in 0..cluster.shape.nodes {
            cluster.configure_node(index).start();
        }
        cluster
    }

    /// One more node, which joins once it is started.
    pub fn add_node(&mut self) -> &mut Process {
        let index = self.nodes.len();
        self.nodes.push(Process::new("node", format!("node-{}", node_id(index)), self.folder.path()));
        self.configure_node(index)
    }

    /// One more gateway, not yet started.
    pub fn add_gateway(&mut self) -> &mut Process {
        let name = format!("gateway-{}", self.gateways.len() + 1);
        let mut gateway = Process::new("gateway", name, self.folder.path());
        let access = [("--join", &*self.join()), ("--secret", SECRET), ("--admin-token", ADMIN_TOKEN)];
        for (flag, value) in
            access.iter().chain(&[("--jwt-secret", JWT_SECRET)]).chain(&self.shape.gateway_flags)
        {
            gateway.set(flag, value);
        }
        if self.shape.edges > 0 {
            gateway.set("--edge-listen", gateway.private);
            gateway.set("--edge-secret", EDGE_SECRET);
        }
        self.gateways.push_mut(gateway)
    }

    /// One more edge, not yet started. It is told of the gateways that the cluster has now.
    pub fn add_edge(&mut self) -> &mut Process {
        let mut edge = Process::new("edge", format!("edge-{}", self.edges.len() + 1), self.folder.path());
        let gateways: Vec<_> = self.gateways.iter().map(|gateway| gateway.private.to_string()).collect();
        edge.set("--gateways", gateways.join(","));
        for (flag, value) in [("--edge-secret", EDGE_SECRET)].iter().chain(&self.shape.edge_flags) {
            edge.set(flag, value);
        }
        self.edges.push_mut(edge)
    }

    /// The servers that clients connect to: the edges if there are any, and otherwise the gateways.
    pub fn entrances(&self) -> &[Process] {
        if self.edges.is_empty() { &self.gateways } else { &self.edges }
    }

    /// Until every group is whole and has its intended writer, and every running gateway and edge is ready.
    pub async fn wait_ready(&self) -> Status {
        let running: Vec<_> = self.gateways.iter().filter(|gateway| gateway.is_running()).collect();
        for server in self.gateways.iter().chain(&self.edges).filter(|server| server.is_running()) {
            server.wait_ready().await;
        }
        self.operator.wait_ready(running.len(), PATIENCE).await.unwrap()
    }

    /// The index of a group's writer, once it has one.
    pub async fn writer(&self, group: impl Into<Group>) -> usize {
        let group = group.into();
        let what = format!("a writer of {group}");
        node_index(eventually(&what, async || self.operator.status().await.ok()?.writer(group)).await)
    }

    /// The indexes of a group's followers, once it has them all.
    pub async fn followers(&self, group: impl Into<Group>) -> Vec<usize> {
        let (group, count) = (group.into(), usize::from(self.shape.replicas) - 1);
        let all =
            async || Some(self.operator.status().await.ok()?.followers(group)).filter(|it| it.len() == count);
        eventually(&format!("the followers of {group}"), all).await.into_iter().map(node_index).collect()
    }

    /// Driftmere's players, each with 100 hp and `GOLD`. They may still be on their way from their keys' homes.
    pub async fn load_players(&self, players: impl IntoIterator<Item = (Key, Point)>) {
        let table = self.game().schema.table_named("player").unwrap();
        let column = |name| table.column_named(name).unwrap().id;
        let row = |(key, at)| {
            let cells = Cells::new([
                (ColumnId::PLACE, Value::Point(at)),
                (column("hp"), Value::Int(100)),
                (column("gold"), Value::Int(GOLD)),
                (column("payload"), Value::Bytes(Vec::new())),
            ]);
            NewRow { table: table.id, key: Some(key), cells }
        };
        self.operator.load(players.into_iter().map(row).collect::<Vec<_>>()).await.unwrap();
    }

    /// A shard's committed rows, from any replica.
    pub async fn rows(&self, shard: ShardId) -> Vec<Row> {
        self.feed_snapshot(shard).await.0
    }

    pub async fn feed_snapshot(&self, shard: ShardId) -> (Vec<Row>, Outline) {
        let mut tail = self.operator.tail([(shard, TailFrom::FeedSnapshot)]);
        match patiently("a picture", tail.next()).await.unwrap() {
            Tailed::FeedSnapshot { rows, outline, .. } => (rows, outline),
            Tailed::Batch { .. } => unreachable!("a picture comes first"),
        }
    }

    /// A shard's log from its very start, up to what its writer has committed now.
    pub async fn log(&self, shard: ShardId) -> Vec<(Txn, Story)> {
        self.writer(shard).await;
        let end = eventually("a position", async || self.operator.status().await.ok()?.position(shard)).await;
        let (mut tail, mut log) = (self.operator.tail([(shard, TailFrom::After(Position(0)))]), Vec::new());
        while (log.len() as u64) < end.0 {
            let Tailed::Batch { batch, .. } = patiently("the log", tail.next()).await.unwrap() else {
                unreachable!()
            };
            log.extend(batch.txns().map(Result::unwrap).zip(batch.stories().map(Result::unwrap)));
        }
        log
    }

    /// Connected through any gateway, as this player.
    pub async fn client(&self, player: Key) -> Client {
        self.client_builder(player).connect().await.unwrap()
    }

    pub fn client_builder(&self, player: Key) -> Builder {
        Client::builder(self.urls().iter()).credential(self.jwt(player)).patience(PATIENCE)
    }

    /// Runs a verb, with this cluster's addresses and secrets in its environment.
    pub async fn cli(&self, args: &[&str]) -> Output {
        let mut command = tokio::process::Command::from(zonedb());
        command.args(args).current_dir(self.folder.path()).kill_on_drop(true);
        command.env("ZONEDB_JOIN", self.join()).env("ZONEDB_ADMIN_TOKEN", ADMIN_TOKEN);
        command.env("ZONEDB_JWT_SECRET", JWT_SECRET).envs(self.urls().first().map(|url| ("ZONEDB_URL", url)));
        tokio::time::timeout(PATIENCE, command.output()).await.expect("the command ends").unwrap()
    }

    /// The addresses of the `entrances`, for a client.
    pub fn urls(&self) -> Arc<[String]> {
        self.entrances().iter().map(|server| format!("ws://{}/", server.address)).collect()
    }

    /// A credential for this player.
    pub fn jwt(&self, player: Key) -> String {
        zonedb_client::sign_jwt(JWT_SECRET, &player.to_string(), Duration::from_secs(3600))
    }

    /// The addresses of the founding nodes, for `--join`.
    pub fn join(&self) -> String {
        self.nodes[..self.shape.nodes]
            .iter()
            .map(|node| node.address.to_string())
            .collect::<Vec<_>>()
            .join(",")
    }

    pub fn game(&self) -> &Game {
        self.shape.game.as_ref().expect("the cluster has a game")
    }

    pub fn machine(&self, node: usize) -> String {
        format!("machine-{}", node / self.shape.nodes_a_machine + 1)
    }

    pub fn centre(&self, shard: ShardId) -> Point {
        let (min, half) = (self.shape.grid.area(shard).min, self.shape.grid.zone_mm / 2);
        Point { x: min.x + half, y: min.y + half }
    }

    /// For any file that a test needs.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    fn configure_node(&mut self, index: usize) -> &mut Process {
        let (join, machine, id) = (self.join(), self.machine(index), node_id(index).to_string());
        let own = [("--join", &*join), ("--machine", &machine), ("--id", &id)];
        let secrets = [("--secret", SECRET), ("--admin-token", ADMIN_TOKEN)];
        for (flag, value) in own.iter().chain(&secrets).chain(&self.shape.node_flags) {
            self.nodes[index].set(flag, value);
        }
        if let Some(relays) = &self.shape.relays {
            relays.put_before(&mut self.nodes[index]);
        }
        &mut self.nodes[index]
    }
}

/// A server that crashed fails the test, even if the others covered for it.
impl Drop for Cluster {
    fn drop(&mut self) {
        let mut processes: Vec<_> =
            self.nodes.iter_mut().chain(&mut self.gateways).chain(&mut self.edges).collect();
        let crashed = processes.iter_mut().find_map(|it| Some((it.exit_status()?, it.name.clone())));
        if std::thread::panicking() || crashed.is_some() {
            for process in processes {
                let log = process.log();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {}\n{}", process.name, lines[lines.len().saturating_sub(30)..].join("\n"));
            }
        }
        if !std::thread::panicking() {
            assert_eq!(crashed, None, "a server ended by itself");
        }
    }
}

pub fn node_id(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

pub fn node_index(id: NodeId) -> usize {
    id.0 as usize - 1
}
