//! Plays a scene on real shards, and records what a gateway's feeds would bring.

use crate::host::{NoPlayers, context, new_call};
use crate::scenes::{Scene, Zones};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zonedb_format::FeedFilter;
use zonedb_format::feed::Outline;
use zonedb_format::log::Batch;
use zonedb_format::request::{Ask, Request};
use zonedb_model::logic::Logic;
use zonedb_model::schema::Schema;
use zonedb_model::*;
use zonedb_shard::{Context, Limits, Shard};

const GAME: &str = concat!(include_str!("../../../../games/driftmere/index.ts"), include_str!("setup.ts"));
/// A shard commits this often, and an envelope or an acknowledgement takes as long.
const COMMIT_MICROS: u64 = 4000;
/// Calls come within this time before a commit. So each is later than all that any zone has committed before.
const CALLS_MICROS: u64 = COMMIT_MICROS * 3 / 4;
/// The world runs for this long before the recording, and a chat line lasts as long.
const WARM_UP_SECONDS: u64 = 3;

pub struct Recording {
    pub schema: Schema,
    pub grid: Grid,
    pub seconds: u64,
    /// Each zone at the start.
    pub zones: Vec<(Outline, Vec<Row>)>,
    /// Each client, and the zone that holds its player at the start.
    pub clients: Vec<(Key, ShardId)>,
    pub batches: Vec<(Moment, ShardId, Batch)>,
}

struct Player {
    key: Key,
    at: Point,
    goal: Point,
    /// When its next move, attack and chat line are due, in microseconds.
    due: [u64; 3],
}

struct World<'s> {
    scene: &'s Scene,
    schema: Schema,
    logic: Box<dyn Logic>,
    grid: Grid,
    shards: Vec<Shard>,
    random: SmallRng,
    now: Moment,
    calls: u64,
    batches: Vec<(Moment, ShardId, Batch)>,
}

impl Recording {
    pub fn new(scene: &Scene, seconds: u64) -> Self {
        let mut world = World::new(scene);
        let mut players = Vec::from_iter((1..=scene.players as u64).map(|key| world.enlist(Key(key))));
        world.play(&mut players, WARM_UP_SECONDS * 1_000_000);
        // Every row lands.
        (0..4).for_each(|_| world.exchange());
        let (grid, region, start) = (world.grid, world.rect(scene.region), world.now);
        let zones = world.shards.iter().map(|shard| shard.feed_snapshot(FeedFilter::ALL));
        let zones = Vec::from_iter(zones.map(|(outline, rows, _)| (outline, Vec::from_iter(rows))));
        // The zone that holds a player is not always that of its last step.
        let rows = grid
            .shards()
            .zip(&zones)
            .flat_map(|(zone, (_, rows))| rows.iter().map(move |row| (row.id, zone)));
        let (zone_of, table) = (FastMap::from_iter(rows), world.schema.table_named("player").unwrap().id);
        let clients = players.iter().filter(|it| region.contains(it.at));
        let clients = clients.map(|it| (it.key, zone_of[&RowId::new(table, it.key)])).collect();
        world.batches.clear();
        world.play(&mut players, seconds * 1_000_000);
        world.batches.iter_mut().for_each(|(moment, ..)| moment.0 -= start.0);
        Self { schema: world.schema, grid, seconds, zones, clients, batches: world.batches }
    }
}

impl<'s> World<'s> {
    fn new(scene: &'s Scene) -> Self {
        let game = zonedb_script::compile(&zonedb_script::Sources::single(GAME), None).unwrap();
        let grid = Grid { columns: scene.grid[0], rows: scene.grid[1], zone_mm: 1000 * scene.zone_metres };
        let mut world = Self {
            scene,
            logic: zonedb_script::load(&game).unwrap(),
            schema: game.schema,
            grid,
            shards: grid.shards().map(|id| Shard::new(id, grid)).collect(),
            random: SmallRng::seed_from_u64(1),
            now: Moment(1 << 50),
            calls: 0,
            batches: Vec::new(),
        };
        for shard in grid.shards() {
            world.shards[usize::from(shard.0)].lead(Limits::default(), world.random.random());
            let absent = (1 << 30..).map(Key).find(|key| grid.home(*key) == shard).unwrap();
            let zone = [Value::Point(grid.area(shard).min), Value::Int(scene.zone_metres.into())];
            for part in 0..20 {
                let counts = scene.scenery.map(|count| Value::Int((count + part) / 20));
                world.call(shard, absent, "furnish", zone.iter().cloned().chain(counts));
            }
        }
        world
    }

    fn rect(&self, zones: Zones) -> Rect {
        let [left, top, right, bottom] = zones.map(|it| (it * f64::from(self.grid.zone_mm)) as i32);
        Rect { min: Point { x: left, y: top }, max: Point { x: right, y: bottom } }
    }

    fn point_in(&mut self, zones: Zones) -> Point {
        let Rect { min, max } = self.rect(zones);
        Point { x: self.random.random_range(min.x..max.x), y: self.random.random_range(min.y..max.y) }
    }

    fn enlist(&mut self, key: Key) -> Player {
        let (at, goal) = (self.point_in(self.scene.area), self.point_in(self.scene.toward));
        self.call(self.grid.home(key), key, "enlist", [Value::Point(at)]);
        let due = self.scene.rates.map(|rate| self.now.0 + self.random.random_range(0..(1e6 / rate) as u64));
        Player { key, at, goal, due }
    }

    fn play(&mut self, players: &mut [Player], micros: u64) {
        for _ in 0..micros / COMMIT_MICROS {
            self.now.0 += COMMIT_MICROS;
            for player in players.iter_mut() {
                while let Some(deed) = player.due.iter().position(|due| *due <= self.now.0) {
                    let is_periodic = deed == 0 && self.scene.moves_are_periodic;
                    let gaps = if is_periodic { 1.0 } else { -self.random.random_range(1e-9..1f64).ln() };
                    player.due[deed] += (gaps * 1e6 / self.scene.rates[deed]) as u64;
                    self.act(player, deed);
                }
            }
            self.exchange();
        }
    }

    fn act(&mut self, player: &mut Player, deed: usize) {
        let (Player { key, at, goal, .. }, shard) = (&mut *player, self.grid);
        let shard = shard.shard_at(*at).unwrap();
        match deed {
            0 => {
                let step = 1000.0 * self.scene.metres_a_second / self.scene.rates[0];
                let part = (step / (at.distance_squared(*goal) as f64).sqrt()).min(1.0);
                let along = |from: i32, to: i32| from + (part * f64::from(to - from)) as i32;
                let to = Point { x: along(at.x, goal.x), y: along(at.y, goal.y) };
                if self.call(shard, *key, "move", [Value::Point(to)]) {
                    *at = to;
                }
                if at == goal {
                    *goal = self.point_in(self.scene.toward);
                }
            }
            1 => _ = self.call(shard, *key, "wound", []),
            _ => {
                let line = [Value::Bytes(vec![7; 32]), Value::Float(WARM_UP_SECONDS as f64)];
                self.call(shard, *key, "say", line);
            }
        }
    }

    /// Returns false if the shard declines the call, because the player is still on its way there.
    fn call(&mut self, shard: ShardId, key: Key, name: &str, args: impl IntoIterator<Item = Value>) -> bool {
        self.calls += 1;
        let row = RowId::new(self.schema.table_named("player").unwrap().id, key);
        let call = new_call(self.now, (key, self.calls), row, name, Cells::numbered(args));
        let request = Request { ticket: 0, shard, awaiting: None, ask: Ask::Call(call) };
        // Calls come at different times before a commit, so that the timestamps of neighbouring zones interleave.
        let early = CALLS_MICROS.saturating_sub(CALLS_MICROS * key.0 / (self.scene.players as u64 + 1));
        self.lend(shard, early, |shard, context| shard.request(context, &request).result.is_ok())
    }

    fn lend<T>(
        &mut self,
        shard: ShardId,
        early: u64,
        input: impl FnOnce(&mut Shard, &mut Context) -> T,
    ) -> T {
        let mut context = context(Timestamp(self.now.0 - early), &self.schema, &mut *self.logic);
        input(&mut self.shards[usize::from(shard.0)], &mut context)
    }

    /// Passes on what the shards have committed for each other, runs their timers, and commits.
    fn exchange(&mut self) {
        let gateways = NoPlayers(self.now);
        for from in self.grid.shards() {
            for to in self.shards[usize::from(from.0)].destinations() {
                let ack = self.shards[usize::from(to.0)].ack(from);
                let source = &self.shards[usize::from(from.0)];
                let waiting = source.envelopes(to, ack.as_ref().map_or(Seq(0), |ack| ack.seq));
                for (previous, envelope) in
                    Vec::from_iter(waiting.map(|it| (source.stamp_before(it), it.clone())))
                {
                    self.lend(to, 0, |shard, context| shard.receive(context, previous, &envelope, 1));
                }
                if let Some(ack) = ack {
                    self.lend(from, 0, |shard, context| shard.acknowledge(context.wall, ack));
                }
            }
            self.lend(from, 0, |shard, context| {
                shard.follow_game(1, context.schema);
                shard.tick(context, &gateways)
            });
        }
        for shard in &mut self.shards {
            while let Some(batch) = shard.seal() {
                shard.commit(batch.last());
                let Batch { first, count, stamp, txns, .. } = batch;
                self.batches.push((
                    self.now,
                    shard.id(),
                    Batch { first, count, stamp, txns, ..Batch::default() },
                ));
            }
        }
    }
}
