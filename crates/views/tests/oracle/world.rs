//! Real shards, whose calls, envelopes and clocks the test chooses at random.

use crate::host::{NoPlayers, context, new_call};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use zonedb_format::log::{Batch, Receipt};
use zonedb_format::request::{Answer, Ask, Call, Decline, Request};
use zonedb_model::logic::Logic;
use zonedb_model::schema::{Game, Schema};
use zonedb_model::*;
use zonedb_shard::{Context, Limits, Shard};

pub const GRID: Grid = Grid { columns: 4, rows: 1, zone_mm: 512_000 };
pub const SHARDS: usize = 5;
/// How far a writer's clock may be ahead.
pub const SKEW_MAX_MS: u64 = 200;
/// The rows that have chosen keys have the keys from 1 to this.
pub const KEYS: u64 = 4;

pub struct World {
    pub schema: Schema,
    pub shards: Vec<Shard>,
    /// What each shard has committed.
    pub logs: Vec<Vec<Batch>>,
    pub now: Moment,
    /// Whether the game has the calls of `crowd.ts`.
    pub is_crowded: bool,
    /// Whether those of `throng.ts` take their place. No row then strays from the crowd.
    pub is_dense: bool,
    /// Whether those of `march.ts` do. Most rows that cross then arrive at once.
    pub is_marching: bool,
    /// Whether the game has the call of `secrets.ts`.
    pub has_secrets: bool,
    has_rooms: bool,
    /// The latest time that each shard has been asked to close.
    pub closings: Vec<Stamp>,
    logic: Box<dyn Logic>,
    /// How far each writer's clock is ahead, in microseconds.
    skews: Vec<u64>,
    calls: u64,
}

/// A key whose calls run in this shard.
fn absent_player(shard: ShardId) -> Key {
    (100..).map(Key).find(|key| GRID.home(*key) == shard).unwrap()
}

impl World {
    pub fn new(game: &Game, random: &mut SmallRng) -> Self {
        let lead = |index| {
            let mut shard = Shard::new(ShardId(index as u16), GRID);
            shard.lead(Limits::default(), random.random());
            shard
        };
        let shards = (0..SHARDS).map(lead).collect();
        // Clocks that agree give equal timestamps in different shards.
        let most = [0, 0, 5, SKEW_MAX_MS][random.random_range(0..4)];
        Self {
            schema: game.schema.clone(),
            shards,
            logs: vec![Vec::new(); SHARDS],
            now: Moment(0),
            is_crowded: false,
            is_dense: false,
            is_marching: false,
            has_secrets: false,
            has_rooms: game.schema.rooms().is_some(),
            closings: vec![Stamp(0); SHARDS],
            logic: zonedb_script::load(game).unwrap(),
            skews: (0..SHARDS).map(|_| 1000 * random.random_range(0..=most)).collect(),
            calls: 0,
        }
    }

    /// Gives a shard an input, and commits what that leads to.
    fn lend<T>(&mut self, shard: ShardId, input: impl FnOnce(&mut Shard, &mut Context) -> T) -> T {
        let index = usize::from(shard.0);
        let mut context = context(Timestamp(self.now.0 + self.skews[index]), &self.schema, &mut *self.logic);
        let shard = &mut self.shards[index];
        let output = input(shard, &mut context);
        while let Some(batch) = shard.seal() {
            shard.commit(batch.last());
            self.logs[index].push(batch);
        }
        output
    }

    /// One call, one delivery of an envelope or of an acknowledgement, or one shard's deferred tasks.
    pub fn step(&mut self, random: &mut SmallRng) {
        let shard = ShardId(random.random_range(0..GRID.columns));
        let key = Key(random.random_range(1..=KEYS));
        let waiting = self.shards[usize::from(shard.0)].destinations();
        let to = waiting.get(random.random_range(0..waiting.len().max(1))).copied();
        if self.is_marching && random.random_bool(0.8) {
            let (from, to) = *[(1, 2), (2, 1)].map(|(a, b)| (ShardId(a), ShardId(b))).choose(random).unwrap();
            self.call(from, "mill", "player", absent_player(from), []);
            if random.random_bool(0.7) {
                (0..3).for_each(|_| self.deliver(from, to));
                self.acknowledge(from, to);
                self.tend(to);
            }
        }
        match (random.random_range(0..20), to) {
            (0..8, Some(to)) => self.deliver(shard, to),
            (8..10, Some(to)) => self.acknowledge(shard, to),
            (10..12, _) => self.tend(shard),
            (12 | 13, _) => self.spawn(["player", "guild", "thing"][random.random_range(0..3)], key),
            (14, _) if self.has_rooms && random.random() => self.use_room(random.random(), key),
            (14, _) => self.call(GRID.shared_shard(), "restock", "ware", key, [Value::Int(key.0 as i64)]),
            _ => {
                let absent = absent_player(shard);
                if !self.is_crowded || !(self.is_dense || self.is_marching) && random.random_bool(0.1) {
                    return self.call(shard, "stir", "player", absent, []);
                }
                let name = if let 1 | 2 = shard.0 { "mill" } else { "gather" };
                let name = if self.has_secrets && random.random() { "tattle" } else { name };
                (0..4).for_each(|_| self.call(shard, name, "player", absent, []));
            }
        }
    }

    /// Moves one guild or thing of the crowd, and no player.
    pub fn nudge(&mut self, random: &mut SmallRng) {
        let shard = ShardId(*[0, 1, 1, 1, 2, 2, 2, 3].choose(random).unwrap());
        self.call(shard, "nudge", "player", absent_player(shard), []);
    }

    pub fn spawn(&mut self, table: &str, key: Key) {
        let name = format!("spawn{}{}", table[..1].to_uppercase(), &table[1..]);
        self.call(GRID.home(key), &name, table, key, []);
    }

    /// Makes a den or a hut, or may delete it if it exists.
    pub fn use_room(&mut self, is_den: bool, key: Key) {
        let (name, table) = if is_den { ("useDen", "den") } else { ("useHut", "hut") };
        self.call(GRID.home(key), name, table, key, [Value::Int(key.0 as i64)]);
    }

    /// The call is lost if the shard declines it.
    pub fn call<const N: usize>(
        &mut self,
        shard: ShardId,
        name: &str,
        table: &str,
        key: Key,
        args: [Value; N],
    ) {
        self.calls += 1;
        let row = RowId::new(self.schema.table_named(table).unwrap().id, key);
        let claims = Some(access::Claims { roles: vec!["designer".into()], values: Vec::new() }.into());
        let call =
            Call { claims, ..new_call(self.now, (Key(99), self.calls), row, name, Cells::numbered(args)) };
        _ = self.ask(shard, None, Ask::Call(call));
    }

    pub fn ask(&mut self, shard: ShardId, awaiting: Option<Receipt>, ask: Ask) -> Result<Answer, Decline> {
        if let Ask::Close(_, stamp) = ask {
            let latest = &mut self.closings[usize::from(shard.0)];
            *latest = stamp.max(*latest);
        }
        let request = Request { ticket: 0, shard, awaiting: awaiting.map(Into::into), ask };
        self.lend(shard, |shard, context| shard.request(context, &request).result)
    }

    /// The time of the first batch that the other world's logs lack.
    pub fn first_difference(&self, other: &Self) -> Option<Stamp> {
        let pairs = self.logs.iter().zip(&other.logs).flat_map(|(own, other)| own.iter().zip(other));
        pairs
            .filter(|(own, other)| own.txns != other.txns)
            .map(|(own, other)| own.stamp.min(other.stamp))
            .min()
    }

    /// The time of the first batch that goes beyond a position.
    pub fn stamp_after(&self, shard: ShardId, position: Position) -> Option<Stamp> {
        let log = &self.logs[usize::from(shard.0)];
        Some(log.get(log.partition_point(|batch| batch.last() <= position))?.stamp)
    }

    /// Answers a gateway's search for a row. A row that is in transit is made to arrive first.
    pub fn locate(&mut self, row: RowId) -> Result<Answer, Decline> {
        let is_shared = self.schema.is_shared(row.table());
        let (mut shard, mut awaiting) =
            (if is_shared { GRID.shared_shard() } else { GRID.home(row.key()) }, None);
        for _ in 0..100 {
            match (self.ask(shard, awaiting, Ask::Locate(row)), awaiting) {
                (Err(Decline::Elsewhere { shard: next, awaiting: receipt }), _) => {
                    (shard, awaiting) = (next, receipt)
                }
                (Err(Decline::NotArrived), Some(Receipt { from, .. })) => self.deliver(from, shard),
                (result, _) => return result,
            }
        }
        panic!("{row:?} was not found")
    }

    pub fn deliver(&mut self, from: ShardId, to: ShardId) {
        let taken = self.shards[usize::from(to.0)].ack(from).map_or(Seq(0), |ack| ack.seq);
        let source = &self.shards[usize::from(from.0)];
        let Some(envelope) = source.envelopes(to, taken).next().cloned() else { return };
        let previous = source.stamp_before(&envelope);
        self.lend(to, |shard, context| shard.receive(context, previous, &envelope, 1));
    }

    fn acknowledge(&mut self, from: ShardId, to: ShardId) {
        if let Some(ack) = self.shards[usize::from(to.0)].ack(from) {
            self.lend(from, |shard, context| shard.acknowledge(context.wall, ack));
        }
    }

    pub fn tend(&mut self, shard: ShardId) {
        let gateways = NoPlayers(self.now);
        self.lend(shard, |shard, context| {
            shard.follow_game(1, context.schema);
            shard.tick(context, &gateways)
        });
    }

    /// Lets every row land.
    pub fn settle(&mut self) {
        for from in (0..40).flat_map(|_| GRID.shards()) {
            self.tend(from);
            for to in self.shards[usize::from(from.0)].destinations() {
                (0..10).for_each(|_| self.deliver(from, to));
                self.acknowledge(from, to);
            }
        }
    }

    pub fn heads(&self) -> Frontier {
        self.shards.iter().map(|shard| (shard.id(), shard.committed())).collect()
    }
}
