//! A cluster running Driftmere whose logs and clients are all recorded, and checked at the end.
//!
//! The world is three zones by three, each of 100 m:
//!
//! ```text
//! 6 7 FAR
//! C D 5
//! A B 2
//! ```

use super::player::{Player, Request};
use super::relay::{Hold, Relays};
use super::{Cluster, GOLD, PATIENCE, Shape, eventually, node_id};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};
use zonedb_checker::{Counts, FeedSnapshot, Promise, Record, Rules, Setting, ShardLog, Verdict};
use zonedb_format::log::Change;
use zonedb_format::map::Map;
use zonedb_model::{
    Cells, Frontier, Grid, Key, Moment, NewRow, Place, Point, Position, RowId, ShardId, TableId, Timestamp,
    Value,
};
use zonedb_operator::{Tail, TailFrom, Tailed};
use zonedb_protocol::SubscriptionId;

pub const A: ShardId = ShardId(0);
pub const B: ShardId = ShardId(1);
pub const FAR: ShardId = ShardId(8);
pub const GRID: Grid = Grid { columns: 3, rows: 3, zone_mm: 100_000 };
pub const PLAYER: TableId = TableId(0);
pub const ITEM: TableId = TableId(3);
/// How many items each player starts with.
pub const ITEMS: usize = 2;

pub struct Stage {
    cluster: Cluster,
    relays: Relays,
    players: Vec<Player>,
    logs: Arc<Mutex<Vec<ShardLog>>>,
    started: Instant,
    setting: Setting,
}

impl Deref for Stage {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Stage {
    /// Three nodes and two gateways.
    pub async fn new() -> Self {
        Self::with(Self::shape()).await
    }

    /// For holding a move between A and B: they share no node, so all that they send each other passes a relay.
    pub async fn apart() -> Self {
        Self::with(Self::shape_apart()).await
    }

    fn shape_apart() -> Shape {
        let arrange = |map: &mut Map| {
            for (index, placement) in map.placements.iter_mut().chain([&mut map.directory]).enumerate() {
                let nodes = (3 * (index % 2)..).map(node_id);
                placement.replicas.iter_mut().zip(nodes).for_each(|(replica, node)| replica.1 = node);
                placement.writer = placement.replicas[index % 3].1;
            }
        };
        Shape { nodes: 6, arrange, ..Self::shape() }
    }

    pub async fn with_retention(retention: Duration) -> Self {
        Self::with(Shape { retention, ..Self::shape() }).await
    }

    pub(super) fn shape() -> Shape {
        Shape { grid: GRID, gateways: 2, ..Shape::default() }
    }

    /// Any cluster that runs Driftmere. The names of zones in this file fit only its own `GRID`.
    pub async fn with(shape: Shape) -> Self {
        let (relays, grid) = (Relays::default(), shape.grid);
        let cluster = Cluster::start(Shape { relays: Some(relays.clone()), ..shape }).await;
        let map = cluster.operator.latest_map().await.unwrap();
        let logs = map.shards().map(|shard| ShardLog { shard, ..ShardLog::default() }).collect();
        let logs = Arc::new(Mutex::new(logs));
        let tail = cluster.operator.tail(map.shards().map(|shard| (shard, TailFrom::After(Position(0)))));
        tokio::spawn(record_logs(tail, logs.clone()));
        let (started, epoch) = (Instant::now(), Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap());
        let schema = cluster.game().schema.clone();
        let mut setting = Setting::new(grid, schema, Rules::Driftmere, cluster.shape.retention, epoch);
        setting.clock_error = Duration::from_millis(10);
        Self { cluster, relays, players: Vec::new(), logs, started, setting }
    }

    /// Driftmere with more calls, whose effects the checker does not know.
    pub async fn with_calls(source: &str) -> Self {
        Self::with_calls_and_retention(source, Shape::default().retention).await
    }

    /// The same as `with_calls`, in a cluster that keeps its history for `retention`.
    pub async fn with_calls_and_retention(source: &str, retention: Duration) -> Self {
        Self::with_calls_in(source, Shape { retention, ..Self::shape_apart() }).await
    }

    /// The same as `with_calls`, in any cluster.
    pub async fn with_calls_in(source: &str, shape: Shape) -> Self {
        Self::with_any_game(Shape { game: Some(super::driftmere_with(source)), ..shape }).await
    }

    /// A cluster whose game the checker does not know. It checks what holds for every game.
    pub async fn with_any_game(shape: Shape) -> Self {
        let mut stage = Self::with(shape).await;
        stage.setting.rules = Rules::Any;
        stage
    }

    /// The address of a gateway, or of an edge if the cluster has any.
    pub fn gateway(&self, index: usize) -> SocketAddr {
        self.entrances()[index].address
    }

    /// A new player who stands there with `ITEMS` items, connected to the first gateway.
    pub async fn player(&mut self, at: Point) -> Player {
        let player = self.offline_player(at).await;
        player.go_online(self.gateway(0));
        player
    }

    /// The same, before it connects.
    pub async fn offline_player(&mut self, at: Point) -> Player {
        let player = self.session(Key(self.players.len() as u64 + 1));
        let id = player.id();
        let own = [Value::Point(at), Value::Int(100), Value::Int(GOLD), Value::Bytes(Vec::new())];
        let item = NewRow {
            table: ITEM,
            key: None,
            cells: Cells::numbered([Value::Row(id), Value::Bytes(vec![7])]),
        };
        let rows = [NewRow { table: PLAYER, key: Some(player.key), cells: Cells::numbered(own) }];
        self.operator.load(rows.into_iter().chain(vec![item; ITEMS])).await.unwrap();
        let has_come =
            |change: &Change| matches!(change, Change::Insert(row) | Change::Arrive(row) if row.id == id);
        self.until_logged(self.shape.grid.shard_at(at).unwrap(), 1, has_come).await;
        player
    }

    /// A client that is connected to this gateway, and has no row.
    pub fn onlooker(&mut self, gateway: usize) -> Player {
        let onlooker = self.session(Key(self.players.len() as u64 + 1));
        onlooker.go_online(self.gateway(gateway));
        onlooker
    }

    /// It starts offline.
    pub fn session(&mut self, key: Key) -> Player {
        self.session_with(key, self.jwt(key))
    }

    /// The same, with a credential of the test's choice.
    pub fn session_with(&mut self, key: Key, credential: String) -> Player {
        let player = Player::new(key, credential, self.gateway(0), self.started);
        self.players.push(player.clone());
        player
    }

    /// Every client that has been made.
    pub fn players(&self) -> &[Player] {
        &self.players
    }

    pub fn hold(&self, hold: Hold) {
        assert!(
            matches!(hold, Hold::Feed(..) | Hold::Replication(_)) || self.shape.nodes == 6,
            "envelopes are held only `apart`"
        );
        self.relays.hold(hold);
    }

    /// Holds a shard's feed to one gateway only.
    pub async fn hold_feed(&self, shard: ShardId, gateway: usize) {
        let (map, address) = (self.operator.latest_map().await.unwrap(), self.gateway(gateway).to_string());
        let (id, _) = map.gateways.iter().find(|(_, entry)| entry.url.contains(&address)).unwrap();
        self.hold(Hold::Feed(shard, Some(*id)));
    }

    pub fn release(&self) {
        self.relays.release();
    }

    /// How many such changes a shard has committed.
    pub fn logged(&self, shard: ShardId, such: impl Fn(&Change) -> bool) -> usize {
        let logs = self.logs.lock().unwrap();
        let txns = logs[usize::from(shard.0)].batches.iter().flat_map(|batch| batch.txns().flatten());
        txns.flat_map(|txn| txn.changes).filter(such).count()
    }

    pub async fn until_logged(&self, shard: ShardId, count: usize, such: impl Fn(&Change) -> bool) {
        eventually("a change to be logged", async || (self.logged(shard, &such) >= count).then_some(()))
            .await;
    }

    /// Lets go of all that is held, waits for every stream to converge and for the messages that have been sent to be
    /// taken, and checks every promise.
    pub async fn finish(&self) -> Counts {
        self.finish_with_record().await.1.counts
    }

    pub async fn finish_with_record(&self) -> (Record, Verdict) {
        self.release();
        let asked = Instant::now();
        let due = Moment(0) + self.started.elapsed() + 2 * self.setting.clock_error;
        loop {
            tokio::time::sleep(4 * self.setting.clock_error).await;
            let record = self.record(due).await;
            // The relays run on this thread, so a check on it would cut the nodes apart for as long as it took.
            let check = move || (zonedb_checker::check(&record), record);
            let (verdict, record) = tokio::task::spawn_blocking(check).await.unwrap();
            let may_yet_hold = verdict
                .broken
                .keys()
                .all(|promise| matches!(promise, Promise::L1 | Promise::S5 | Promise::C9));
            assert!(verdict.held() || (may_yet_hold && asked.elapsed() < PATIENCE), "{verdict}");
            if verdict.held() {
                assert_eq!(verdict.counts.skipped, 0, "{verdict}");
                return (record, verdict);
            }
        }
    }

    async fn record(&self, due: Moment) -> Record {
        let clients = self.players.iter().map(Player::transcript).collect();
        let mut reached: Vec<_> =
            self.players.iter().flat_map(|player| player.state().seen.iter().collect::<Vec<_>>()).collect();
        let mut feed_snapshots = vec![None; self.setting.shard_count()];
        let shards = (0..feed_snapshots.len() as u16).map(ShardId);
        let mut tail = self.operator.tail(shards.map(|shard| (shard, TailFrom::FeedSnapshot)));
        while feed_snapshots.iter().any(Option::is_none) {
            let tailed = tokio::time::timeout(PATIENCE, tail.next()).await.expect("a picture comes");
            if let Tailed::FeedSnapshot { shard, rows, outline } = tailed.unwrap() {
                reached.push((shard, outline.position));
                feed_snapshots[usize::from(shard.0)] = Some(FeedSnapshot { rows, outline });
            }
        }
        let reached: Frontier = reached.into_iter().collect();
        let whole = async || Some(self.logs.lock().unwrap().clone()).filter(|logs| are_whole(logs, &reached));
        let mut logs = eventually("the logs to reach all that clients saw", whole).await;
        logs.iter_mut().zip(feed_snapshots).for_each(|(log, feed_snapshot)| log.later.extend(feed_snapshot));
        Record { setting: Setting { due: Some(due), ..self.setting.clone() }, logs, clients }
    }
}

/// Whether the logs reach as far as `reached`, and as far as their own transactions need or read. Each is read by a feed of
/// its own, so while rows still move, an arrival can be recorded before its departure is.
fn are_whole(logs: &[ShardLog], reached: &Frontier) -> bool {
    let has = |(shard, position): (ShardId, Position)| {
        logs[usize::from(shard.0)].batches.last().map_or(Position(0), |batch| batch.last()) >= position
    };
    let txns = logs.iter().flat_map(|log| &log.batches).flat_map(|batch| batch.txns());
    let dependencies =
        txns.flat_map(|txn| txn.unwrap().dependencies).map(|dependency| (dependency.shard, dependency.now));
    let stories = logs.iter().flat_map(|log| &log.batches).flat_map(|batch| batch.stories());
    let reads = stories.flat_map(|story| Vec::from_iter(story.unwrap().reads.iter()));
    reached.iter().chain(dependencies).chain(reads).all(has)
}

async fn record_logs(mut tail: Tail, logs: Arc<Mutex<Vec<ShardLog>>>) {
    while let Tailed::Batch { shard, batch } = tail.next().await.unwrap() {
        logs.lock().unwrap()[usize::from(shard.0)].push(batch);
    }
}

impl Player {
    pub fn id(&self) -> RowId {
        RowId::new(PLAYER, self.key)
    }

    pub fn place_of(&self, subscription: SubscriptionId, id: RowId) -> Option<Place> {
        self.row(subscription, id).map(|cells| cells.place())
    }

    pub async fn sees(&self, subscription: SubscriptionId, id: RowId, place: Place) {
        let is_there = |cells: &Cells| cells.place() == place;
        self.until(&format!("to see {id:?} at {place:?}"), |state| {
            state.row(subscription, id).filter(is_there)
        })
        .await;
    }

    pub async fn sees_at(&self, subscription: SubscriptionId, other: &Player, point: Point) {
        self.sees(subscription, other.id(), Place::At(point)).await;
    }

    pub async fn is_told_of_stall(&self, shards: &[ShardId]) {
        self.until(&format!("to be stalled on {shards:?}"), |state| {
            (state.core.stalled_on() == shards).then_some(())
        })
        .await;
    }

    pub fn items(&self, inventory: SubscriptionId) -> Vec<RowId> {
        let state = self.state();
        let mut items: Vec<_> = state.core.rows(inventory).unwrap().iter().map(|(id, _)| id).collect();
        items.retain(|id| id.table() == ITEM);
        items.sort_unstable();
        items
    }

    /// Makes these calls over and over, each round sent at once, until the result is dropped.
    pub fn keep_calling(&self, round: Vec<Request>) -> tokio::task::JoinSet<()> {
        let (player, mut task) = (self.clone(), tokio::task::JoinSet::new());
        task.spawn(async move {
            loop {
                player.pipeline(round.clone()).await;
            }
        });
        task
    }
}

/// In metres.
pub fn at(x: impl Into<f64>, y: impl Into<f64>) -> Point {
    Point::from_metres(x.into(), y.into()).unwrap()
}

pub fn request<const N: usize>(name: &'static str, args: [Value; N]) -> Request {
    (name, Cells::numbered(args))
}

pub fn key(id: RowId) -> Value {
    Value::Int(id.key().0 as i64)
}

pub fn walk(to: Point) -> Request {
    request("move", [Value::Point(to)])
}

pub fn teleport(to: Point) -> Request {
    request("teleport", [Value::Point(to)])
}

pub fn say(bytes: usize, ttl_seconds: f64) -> Request {
    request("say", [noise(bytes), Value::Float(ttl_seconds)])
}

/// Bytes that do not compress, so a snapshot of them is as long on the wire.
pub fn noise(bytes: usize) -> Value {
    let mut noise = vec![0u8; bytes];
    SmallRng::seed_from_u64(zonedb_net::random()).fill(&mut noise[..]);
    Value::Bytes(noise)
}

pub fn attack(target: &Player) -> Request {
    request("attack", [Value::Text("player".into()), key(target.id()), Value::Float(1000.0)])
}

pub fn give(to: &Player, amount: i64) -> Request {
    request("give", [key(to.id()), Value::Int(amount)])
}

pub fn pick_up(item: RowId) -> Request {
    request("pick_up", [key(item), Value::Float(30.0)])
}

pub fn put_down(item: RowId) -> Request {
    request("drop", [key(item)])
}

pub fn view(radius: impl Into<f64>) -> Request {
    request("view", [Value::Float(radius.into())])
}

pub fn nearest(count: i64, radius: impl Into<f64>) -> Request {
    request("view", [Value::Float(radius.into()), Value::Int(count)])
}

pub fn view_of(kind: &str, radius: impl Into<f64>) -> Request {
    request("view", [Value::Float(radius.into()), Value::Null, Value::List(vec![Value::Text(kind.into())])])
}

/// The zones of the rectangle from one to the other.
pub fn city(first: ShardId, last: ShardId) -> Request {
    request("city", [Value::Point(GRID.area(first).min), Value::Point(GRID.area(last).max)])
}

pub fn inventory() -> Request {
    request("inventory", [])
}

pub fn follow(players: &[&Player]) -> Request {
    request("follow", [Value::List(players.iter().map(|player| key(player.id())).collect())])
}
