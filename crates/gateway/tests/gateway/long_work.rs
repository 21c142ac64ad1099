//! One client asks for work that takes seconds, and an honest client plays beside it. The tests check the work that
//! the gateway counts, so they do not depend on the machine.

use crate::isolation::{World, row, sections};
use std::time::Duration;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Outline, Part};
use zonedb_format::log::{Batch, Change, Dependency, Receipt, Transit, Txn};
use zonedb_format::{FeedFilter, Message};
use zonedb_gateway::ConnectionId;
use zonedb_model::*;
use zonedb_protocol::{Op, Reset, ServerMessage, Subscription, SubscriptionId, Token};
use zonedb_script::Sources;

const GAME: &str = r#"
import { query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const sheep = table({ id: t.key(), at: t.position(), colour: t.u8().default(0) });
export const pebble = table({ id: t.key(), at: t.owner(player) });
const FILTERS = ["a", "b", "c", "d", "e", "f"], each = (value) => Object.fromEntries(FILTERS.map((it) => [it, value()]));
export const listing = table({ id: t.key(), at: t.owner(player), ...each(() => t.u8()) });
export const city = query({ min: t.point(), max: t.point() }, (q, { min, max }) => q.from(player).inside(min, max));
export const follow = query({ players: t.list(t.key()) }, (q, { players }) => q.from(player).keys(players));
export const club = table({ id: t.key(), at: t.position(), members: t.list(t.key()) });
export const town = query({}, (q) => q.from(player, club).within(200).of(player, q.caller));
export const roster = query({}, (q) => q.from(player).keys(q.row(club, q.caller).members));
export const pen = query({}, (q) => q.from(sheep).within(3).of(player, q.caller));
export const flock = query({}, (q) => q.from(sheep).where("colour", "==", 1).within(200).of(player, q.caller).nearest(5));
export const first = query({}, (q) => q.from(sheep).within(20).of(player, q.caller).orderBy("id").limit(100));
export const eldest = query({}, (q) => q.from(sheep).within(200).of(player, q.caller).orderBy("id").limit(5));
export const latest = query({}, (q) => q.from(sheep).within(200).of(player, q.caller).orderBy("id", "desc").limit(5));
export const herd = query({}, (q) => q.from(sheep).within(200).of(player, q.caller).nearest(200));
export const bag = query({}, (q) => q.from(pebble).ownedBy(player, q.caller).orderBy("id").limit(20));
export const search = query(each(() => t.u8().optional()), (q, args) =>
  FILTERS.reduce((it, name) => it.where(name, "==", args[name]), q.from(listing)).ownedBy(player, q.caller).orderBy("id").limit(3));
"#;
const ZONE: ShardId = ShardId(1);
const MIDDLE: Point = Point { x: 768_000, y: 256_000 };

/// The abuser stands in the middle of `ZONE`.
struct Scene {
    world: World,
    player: RowId,
    client: ConnectionId,
    /// All that `ZONE` has committed.
    log: Vec<Batch>,
    micros_a_txn: u64,
}

impl Scene {
    fn new(rows: impl FnOnce(&Self) -> Vec<Row>) -> Self {
        let schema = zonedb_script::compile(&Sources::single(GAME), None).unwrap().schema;
        let mut world = World::of_game(schema, 3, |_| {});
        let map = world.rig.gateway.map().unwrap();
        let key = (10..).map(Key).find(|key| map.world.grid.home(*key) == ZONE).unwrap();
        let player = RowId::new(map.game.schema.table_named("player").unwrap().id, key);
        world.keys_exist = true;
        let client = world.rig.connect(key.0, None);
        let mut scene = Self { world, player, client, log: Vec::new(), micros_a_txn: 1 };
        let rows = rows(&scene).into_iter().chain([row(player, Value::Point(MIDDLE))]);
        scene.world.rows.insert(ZONE, rows.collect());
        scene
    }

    /// One sheep in every 500 has the colour that `flock` looks for.
    fn with_sheep(count: u64) -> Self {
        Self::new(|scene| {
            let sheep = |key: u64| {
                let (x, y) = (568_000 + key * 7919 % 400_000, 56_000 + key * 104_729 % 400_000);
                let at = Value::Point(Point { x: x as i32, y: y as i32 });
                let cells = Cells::numbered([at, Value::Int((key % 500).min(2) as i64)]);
                Row { id: scene.id("sheep", key), cells }
            };
            (0..count).map(sheep).collect()
        })
    }

    fn id(&self, table: &str, key: u64) -> RowId {
        RowId::new(self.world.rig.gateway.map().unwrap().game.schema.table_named(table).unwrap().id, Key(key))
    }

    fn subscribe(&mut self, count: u32, query: &str) {
        (1..=count).for_each(|id| self.world.subscribe(self.client, subscription(id, query)));
        self.world.play_until_snapshot(count);
    }

    fn commit(&mut self, shard: ShardId, txns: impl IntoIterator<Item = Txn>) {
        let position = self.world.positions.entry(shard).or_default();
        let (first, mut bytes) = (Position(*position + 1), Vec::new());
        let mut stamp = self.log.last().map_or(Stamp(0), |batch| batch.stamp);
        for txn in txns {
            (*position, stamp) = (*position + 1, Stamp(stamp.0 + self.micros_a_txn));
            codec::append(&Txn { stamp, ..txn }, &mut bytes);
        }
        let count = (*position + 1 - first.0) as u32;
        let batch = Batch { first, count, stamp, txns: bytes.into(), ..Batch::default() };
        self.log.push(batch.clone());
        self.world.stamps.insert(shard, stamp);
        let Some(&feed) = self.world.feeds.get(&shard) else { return };
        self.world.rig.hear(Message::FeedEvent(FeedEvent::Batch { feed, batch, game_version: 1 }));
    }

    /// Every sheep takes this many steps, there and back again.
    fn wander(&mut self, steps: usize) {
        let mut sheep = self.world.rows[&ZONE].clone();
        sheep.pop();
        for step in 0..steps {
            let stride = |Row { id, cells }: &Row| {
                let Place::At(from) = cells.place() else { unreachable!() };
                let mut ends = [from, Point { x: from.x + 1, ..from }].map(Value::Point);
                ends.rotate_left(step % 2);
                let [old, new] = ends.map(|at| Cells::numbered([at]));
                txn([Change::Update { id: *id, old, new }])
            };
            sheep.chunks(500).for_each(|some| self.commit(ZONE, some.iter().map(stride)));
        }
    }

    /// The first 63 sheep take this many steps, and with each one other sheep takes its first. So any part of the
    /// history may have the value that some row had before it.
    fn straggle(&mut self, steps: usize) {
        let step =
            |Row { id, cells }: &Row| Change::Update { id: *id, old: cells.clone(), new: cells.clone() };
        let (restless, others) = self.world.rows[&ZONE].split_at(63);
        let txns: Vec<_> =
            others[..steps].iter().map(|it| txn(restless.iter().chain([it]).map(step))).collect();
        self.commit(ZONE, txns);
    }

    /// Polls at this interval until the gateway asks for a feed snapshot, which it is not sent yet.
    fn await_opening(&mut self, interval: Duration) -> (FeedId, FeedFilter) {
        let rig = &mut self.world.rig;
        for _ in 0..10_000 {
            rig.now = rig.now + interval;
            self.world.told.extend(rig.pass(Duration::from_millis(1), |_| unreachable!()));
            if let Some(FeedRequest::Open { feed, feed_filter, .. }) = rig.feed_requests.pop() {
                return (feed, feed_filter);
            }
        }
        panic!("no picture was asked for");
    }

    /// Sends a feed snapshot of `ZONE` with its whole past.
    fn send_feed_snapshot(&mut self, feed: FeedId) {
        let past = self.log.clone();
        let (position, stamp) = past.last().map(|it| (it.last(), it.stamp)).unwrap_or_default();
        let outline = Outline { position, stamp, ..Outline::default() };
        let parts = [Part::Rows(self.world.rows[&ZONE].clone()), Part::Past(past), Part::End(outline)];
        for (index, part) in (0..).zip(parts) {
            self.world.rig.hear(Message::FeedEvent(FeedEvent::Part { feed, index, part, game_version: 1 }));
        }
        self.world.feeds.insert(ZONE, feed);
    }

    /// Keys of no row, whose home is `ZONE`.
    fn absent_keys(&self, count: usize) -> Vec<u64> {
        let grid = self.world.rig.gateway.map().unwrap().world.grid;
        (1000..).filter(|key| grid.home(Key(*key)) == ZONE).take(count).collect()
    }

    /// The frames that the abuser has been sent.
    fn frames(&self) -> impl Iterator<Item = &zonedb_protocol::Frame> {
        let frames = self.world.told.iter().filter_map(|it| match it {
            ServerMessage::Frame(frame) => Some(frame),
            _ => None,
        });
        frames.filter(|frame| !frame.frontier.contains(ShardId(0)))
    }

    /// Plays until the abuser has been told of the zone's head. Returns the work of that, less the honest client's.
    fn catch_up(&mut self, zone: ShardId) -> Duration {
        let (head, before) = (Some(Position(self.world.positions[&zone])), self.world.work());
        self.world.told.clear();
        for polls in 1..100_000 {
            self.world.play(1);
            if self.frames().any(|frame| frame.frontier.get(zone) == head) {
                let work = self.world.work() - before;
                self.world.play(polls);
                return work.saturating_sub(self.world.work() - before - work);
            }
            self.world
                .told
                .retain(|it| !matches!(it, ServerMessage::Frame(it) if it.frontier.contains(ShardId(0))));
        }
        panic!("it did not catch up");
    }

    /// For scenes whose longest step is a pass over a whole frame of 65,536 or 80,000 changes, which cannot be split.
    fn assert_no_poll_took_more_than_a_pass(&self) {
        let (unseen, longest_poll) = self.world.worst;
        assert!(unseen <= 5 && longest_poll < Duration::from_millis(3), "{unseen} and {longest_poll:?}");
    }

    /// The abuser stops reading while the sheep wander. Returns the work of catching up afterwards.
    fn fall_behind(&mut self, steps: usize) -> Duration {
        self.world.rig.gateway.on_blocked(self.client);
        self.wander(steps);
        self.world.rig.gateway.on_drained(self.world.rig.now, self.client);
        self.catch_up(ZONE)
    }
}

fn txn(changes: impl IntoIterator<Item = Change>) -> Txn {
    Txn { changes: changes.into_iter().collect(), ..Txn::default() }
}

fn subscription(id: u32, query: &str) -> Subscription {
    Subscription { id: SubscriptionId(id), query: query.into(), args: Cells::default() }
}

#[test]
fn the_long_past_of_an_old_token_is_mirrored_in_slices() {
    let mut scene = Scene::with_sheep(2000);
    scene.subscribe(1, "pen");
    let Token { frontier, seal, .. } = crate::logs::token_after(scene.frames(), Vec::new());
    scene.world.rig.gateway.on_disconnect(scene.world.rig.now, scene.client);
    while scene.world.rig.gateway.metrics().mirrors > 1 {
        scene.world.rig.gateway.on_client(
            scene.world.rig.now,
            ConnectionId(1),
            zonedb_protocol::ClientMessage::Ping,
        );
        scene.world.poll();
    }
    scene.world.feeds.remove(&ZONE);
    scene.wander(100);

    scene.world.rig.token = Some(Token { subscriptions: vec![subscription(1, "pen")], frontier, seal });
    scene.world.rig.connect(scene.player.key().0, Some(1));
    scene.world.rig.pass(Duration::from_millis(1), |_| unreachable!());
    scene.world.rig.pass(Duration::from_millis(1), |_| unreachable!());
    let Some(FeedRequest::Open { feed, .. }) = scene.world.rig.feed_requests.pop() else { panic!() };
    let (feed_snapshots, last) =
        (scene.world.rig.gateway.metrics().feed_snapshots, scene.log.last().unwrap());
    let outline = Outline { position: last.last(), stamp: last.stamp, ..Outline::default() };
    let parts =
        [Part::Rows(scene.world.rows[&ZONE].clone()), Part::Past(scene.log.clone()), Part::End(outline)];
    for (index, part) in (0..).zip(parts) {
        scene.world.rig.hear(Message::FeedEvent(FeedEvent::Part { feed, index, part, game_version: 1 }));
    }
    scene.world.feeds.insert(ZONE, feed);
    scene.world.play(20);
    assert_eq!(
        scene.world.rig.gateway.metrics().feed_snapshots,
        feed_snapshots,
        "200,000 changes take many polls"
    );

    // What comes meanwhile is not lost.
    scene.wander(2);
    scene.world.poll();
    scene.catch_up(ZONE);
    assert!(scene.frames().all(|frame| frame.reset.is_none()));
    assert_eq!(scene.world.rig.gateway.metrics().feeds_reopened, 0);
    scene.world.assert_honest_client_was_served();
}

#[test]
fn made_up_tokens_beyond_an_identitys_rates_are_refused_before_they_are_planned() {
    let mut scene = Scene::new(|_| Vec::new());
    let keys = |id: u32| (0..64).map(move |key| u64::from(1000 + 64 * id + key));
    let subscriptions: Vec<_> = (0..64).map(|id| crate::isolation::follow(id, keys(id))).collect();
    let hello = |scene: &mut Scene, session: u64| {
        let (subscriptions, before) = (subscriptions.clone(), scene.world.work());
        scene.world.rig.token =
            Some(Token { subscriptions, frontier: Frontier::default(), seal: Default::default() });
        scene.world.rig.connect_session(666, 100 + session, None);
        scene.world.work() - before
    };
    let works: Vec<_> = (0..100).map(|session| hello(&mut scene, session)).collect();
    assert!(works[2..].iter().all(|work| *work < Duration::from_micros(300)), "{works:?}");
    scene.world.play(100);
    let failures =
        scene.world.told.iter().filter(|it| matches!(it, ServerMessage::SubscriptionFailed { .. }));
    assert_eq!(failures.count(), 98 * 64);
    assert_eq!(scene.frames().filter(|frame| frame.reset == Some(Reset::BadToken)).count(), 98);
    scene.world.assert_honest_client_was_served();
}

#[test]
fn a_slow_readers_nearest_rows_are_found_in_slices() {
    let mut scene = Scene::with_sheep(20_000);
    scene.subscribe(64, "flock");
    scene.fall_behind(4);
    let changed: FastSet<_> = sections(&scene.world.told).map(|section| section.subscription.0).collect();
    assert!((1..=64).all(|id| changed.contains(&id)));
    // One pass over a frame's index for each query's centre is the longest step.
    scene.assert_no_poll_took_more_than_a_pass();
}

#[test]
fn catching_up_costs_the_same_for_each_change_however_far_behind() {
    let work = |steps| {
        let mut scene = Scene::with_sheep(2000);
        scene.subscribe(4, "flock");
        scene.fall_behind(steps)
    };
    let (near, far) = (work(50), work(400));
    assert!(far < near * 10, "{near:?} and {far:?}");
}

/// No sheep changes during the walk, so only its last step needs the last row of the limit.
#[test]
fn a_quiet_walk_takes_one_search_for_a_limit_however_many_steps_it_has() {
    let work = |steps: i32| {
        let mut scene = Scene::with_sheep(20_000);
        scene.subscribe(1, "first");
        let at = |step: i32| Cells::numbered([Value::Point(Point { x: MIDDLE.x + 10 * step, ..MIDDLE })]);
        let id = scene.player;
        scene.commit(ZONE, (0..steps).map(|it| txn([Change::Update { id, old: at(it), new: at(it + 1) }])));
        scene.catch_up(ZONE)
    };
    let (short, long) = (work(1), work(500));
    assert!(long < short * 2, "{short:?} and {long:?}");
}

/// Each of the other sheep changes once, so no part of the history can be passed over for having no old value.
#[test]
fn a_limit_is_filled_at_an_old_position_without_a_look_at_the_changes_elsewhere() {
    let mut scene = Scene::with_sheep(20_000);
    scene.subscribe(1, "first");
    let step = |Row { id, cells }: &Row| Change::Update { id: *id, old: cells.clone(), new: cells.clone() };
    let is_near = |it: &&Row| matches!(it.cells.place(), Place::At(at) if at.distance_squared(MIDDLE) < 19_000u64.pow(2));
    let sheep = &scene.world.rows[&ZONE][..20_000];
    let first = sheep.iter().find(is_near).unwrap();
    let others = sheep.iter().filter(|it| it.id != first.id).map(|it| txn([step(it)]));
    let txns: Vec<_> = [txn([Change::Delete(first.clone())])].into_iter().chain(others).collect();
    scene.micros_a_txn = 1000;
    scene.commit(ZONE, txns);
    let work = scene.catch_up(ZONE);
    assert!(work < Duration::from_millis(7), "{work:?}");
}

/// The latest sheep in view is deleted, and then `count` others change while as many are born far away. The five that
/// are left in the result go on changing while the frame is written. Returns the work of that frame.
fn refill_behind_newer_rows(count: usize) -> Duration {
    let mut scene = Scene::with_sheep(40_000);
    scene.subscribe(1, "latest");
    let step =
        |Row { id, cells }: &Row| txn([Change::Update { id: *id, old: cells.clone(), new: cells.clone() }]);
    let is_near = |it: &&Row| matches!(it.cells.place(), Place::At(at) if at.distance_squared(MIDDLE) < 200_000u64.pow(2));
    let sheep = &scene.world.rows[&ZONE][..40_000];
    let latest = Vec::from_iter(sheep.iter().rev().filter(is_near).take(6).cloned());
    let far = Value::Point(Point { x: 513_000, y: 1000 });
    let birth = |key| txn([Change::Insert(row(scene.id("sheep", key), far.clone()))]);
    let others = sheep[..count].iter().zip(50_000..).flat_map(|(it, key)| [step(it), birth(key)]);
    let txns = Vec::from_iter([txn([Change::Delete(latest[0].clone())])].into_iter().chain(others));
    scene.micros_a_txn = 1000;
    scene.commit(ZONE, txns);
    scene.world.told.clear();
    let before = scene.world.work();
    while scene.frames().next().is_none() {
        scene.world.play(1);
        scene.commit(ZONE, [step(&latest[1 + scene.log.len() % 5])]);
    }
    let ops = scene.frames().next().unwrap().sections[0].ops.iter();
    let ops = Vec::from_iter(ops.map(|op| match op.unwrap() {
        Op::Remove { id, .. } => ("remove", id),
        Op::Enter { id, .. } => ("enter", id),
        other => panic!("{other:?}"),
    }));
    assert_eq!(ops, [("remove", latest[0].id), ("enter", latest[5].id)]);
    scene.world.work() - before
}

/// edges-911. The index has many newer rows to pass over, so merging each batch of them with all old values would be quadratic.
#[test]
fn the_cost_of_filling_a_limit_is_linear_in_the_changes_since() {
    let [near, far] = [4000, 32_000].map(refill_behind_newer_rows);
    assert!(far < near * 10, "{near:?} and {far:?}");
}

/// edges-911. The cost of filling the limit is what one deletion adds to the whole catching up.
#[test]
fn a_limit_is_filled_at_the_same_cost_however_many_rows_have_changed_since() {
    let work = |changed: usize, is_deleted: bool| {
        let mut scene = Scene::with_sheep(20_000);
        scene.subscribe(1, "eldest");
        let step =
            |Row { id, cells }: &Row| Change::Update { id: *id, old: cells.clone(), new: cells.clone() };
        let is_near = |it: &&Row| matches!(it.cells.place(), Place::At(at) if at.distance_squared(MIDDLE) < 200_000u64.pow(2));
        let sheep = &scene.world.rows[&ZONE][..changed];
        let first = sheep.iter().find(is_near).unwrap();
        let others = sheep.iter().rev().filter(|it| it.id != first.id).map(|it| txn([step(it)]));
        let deletion = txn(is_deleted.then(|| Change::Delete(first.clone())));
        let txns: Vec<_> = [deletion].into_iter().chain(others).collect();
        scene.micros_a_txn = 1000;
        scene.commit(ZONE, txns);
        scene.catch_up(ZONE)
    };
    let [near, far] = [3000, 15_000].map(|changed| work(changed, true) - work(changed, false));
    assert!(far < near * 2, "it cost more further behind: {near:?} and {far:?}");
}

/// An army that crosses borders changes thousands of owned rows a second, and each soldier watches its own (edges-21).
#[test]
fn the_changes_of_other_owners_rows_are_not_read() {
    let mut scene = Scene::new(|it| vec![row(it.id("pebble", 0), Value::Row(it.player))]);
    scene.subscribe(1, "bag");
    let pebble = |key| row(scene.id("pebble", key), Value::Row(scene.id("player", 1_000_000 + key / 10)));
    let txns: Vec<_> = (1..=40_000).map(|key| txn([Change::Insert(pebble(key))])).collect();
    scene.commit(ZONE, txns);
    let work = scene.catch_up(ZONE);
    assert!(work < Duration::from_micros(200), "{work:?}");
}

/// The abuser carries its pebbles into the next zone. Returns the work of the arrival, and of the longest poll.
fn crossing(pebbles: u64, queries: u32) -> (Duration, Duration) {
    let mut scene =
        Scene::new(|it| (0..pebbles).map(|key| row(it.id("pebble", key), Value::Row(it.player))).collect());
    scene.subscribe(queries, "bag");
    let (next, mut rows) = (ShardId(2), scene.world.rows[&ZONE].clone());
    let old: Vec<_> = rows.iter().map(|row| row.cells.clone()).collect();
    *rows.last_mut().unwrap() = row(scene.player, Value::Point(Point { x: 1_280_000, y: 0 }));
    let transits: Vec<_> =
        rows.iter().map(|row| Transit { row: row.clone(), to: next, seq: Seq(1) }).collect();
    let departures =
        transits.iter().cloned().zip(old).map(|(transit, old)| Change::Depart { transit, old: Some(old) });
    scene.commit(ZONE, [txn(departures)]);
    scene.catch_up(ZONE);
    let dependencies =
        |shard| [Dependency { shard, was: Position(0), now: Position(1) }].into_iter().collect();
    let received = Some(Receipt { from: ZONE, seq: Seq(1) });
    scene.commit(
        next,
        [Txn { dependencies: dependencies(ZONE), received, ..txn(rows.into_iter().map(Change::Arrive)) }],
    );
    scene.commit(
        ZONE,
        [Txn { dependencies: dependencies(next), ..txn(transits.into_iter().map(Change::Release)) }],
    );
    (scene.catch_up(next), scene.world.worst.1)
}

#[test]
fn a_large_transaction_is_walked_in_slices() {
    let (_, longest_poll) = crossing(60_000, 1);
    assert!(longest_poll < Duration::from_millis(7), "{longest_poll:?}");
}

/// The bug queries-5 is open in part: a search among an owner's rows in transit is not sliced.
#[test]
#[should_panic(expected = "one poll followed all the rows")]
fn the_rows_that_an_owner_carries_over_a_border_are_followed_in_slices() {
    let (_, longest_poll) = crossing(60_000, 1);
    assert!(longest_poll < Duration::from_millis(3), "one poll followed all the rows, in {longest_poll:?}");
}

#[test]
fn the_rows_that_an_owner_carries_over_a_border_are_followed_in_linear_time_and_a_query_at_a_time() {
    let [(few, _), (many, longest_poll), (_, longest_of_several)] =
        [crossing(2000, 1), crossing(16_000, 1), crossing(16_000, 16)];
    assert!(many < few * 10, "{few:?} and {many:?}");
    assert!(longest_of_several < longest_poll * 2, "{longest_poll:?} and {longest_of_several:?}");
}

#[test]
fn only_a_few_combinations_of_filters_get_an_index_and_the_others_get_the_same_rows() {
    const LISTINGS: u64 = 6400;
    let mut scene = Scene::new(|scene| {
        let cells = |key: u64| {
            [Value::Row(scene.player)]
                .into_iter()
                .chain((0..6).map(move |bit| Value::Int((key >> bit & 1) as i64)))
        };
        (0..LISTINGS)
            .map(|key| Row { id: scene.id("listing", key), cells: Cells::numbered(cells(key)) })
            .collect()
    });
    // Whether the search built an index. It asks for a 1 in the columns that `bits` names.
    let builds = |scene: &mut Scene, bits: u32| {
        let args = (0..6).map(|bit| if bits >> bit & 1 == 1 { Value::Int(1) } else { Value::Null });
        let before = scene.world.work();
        scene.world.told.clear();
        scene.world.subscribe(
            scene.client,
            Subscription { args: Cells::numbered(args), ..subscription(bits, "search") },
        );
        scene.world.play_until_snapshot(bits);
        let snapshot = sections(&scene.world.told).find(|it| it.subscription.0 == bits).unwrap();
        let keys = snapshot.ops.iter().map(|op| match op.unwrap() {
            zonedb_protocol::Op::Enter { id, .. } => id.key().0,
            _ => unreachable!(),
        });
        assert!(keys.eq((0..).filter(|key| key & u64::from(bits) == u64::from(bits)).take(3)));
        scene.world.rig.gateway.on_client(
            scene.world.rig.now,
            scene.client,
            zonedb_protocol::ClientMessage::Unsubscribe(SubscriptionId(bits)),
        );
        scene.world.work() - before > Duration::from_nanos(200) * LISTINGS as u32
    };
    let built = (0..64).filter(|bits| builds(&mut scene, *bits)).count();
    assert_eq!(built, 17);
    scene.world.assert_honest_client_was_served();

    // Those that nobody reads give way.
    scene.subscribe(1, "search");
    for _ in 0..16_000 {
        for client in [ConnectionId(1), scene.client] {
            scene.world.rig.gateway.on_client(
                scene.world.rig.now,
                client,
                zonedb_protocol::ClientMessage::Ping,
            );
        }
        scene.world.poll();
    }
    assert!(builds(&mut scene, 63));
}

#[test]
fn a_followed_row_that_is_in_transit_is_found_without_a_look_at_the_others() {
    let mut scene = Scene::new(|_| Vec::new());
    scene.subscribe(1, "pen");
    let grid = scene.world.rig.gateway.map().unwrap().world.grid;
    let keys: Vec<_> = (1000..).filter(|key| grid.home(Key(*key)) == ZONE).take(10_000).collect();
    let traveller = |key: &u64| row(scene.id("player", *key), Value::Point(Point { x: 1_280_000, y: 0 }));
    let transits = keys.iter().map(|key| Transit { row: traveller(key), to: ShardId(2), seq: Seq(1) });
    let departures: Vec<_> = transits.map(|transit| Change::Depart { transit, old: None }).collect();
    scene.commit(ZONE, [txn(departures)]);
    scene.catch_up(ZONE);

    let before = scene.world.work();
    scene.world.subscribe(scene.client, crate::isolation::follow(2, keys[9000..].iter().copied()));
    assert_eq!(scene.world.play_until_snapshot(2).1, 1000);
    let work = scene.world.work() - before;
    assert!(work < Duration::from_millis(100), "{work:?}");
}

/// Each frame reads the past, which costs several times as much as reading the present.
#[test]
fn a_client_in_a_crowd_catches_up_in_far_fewer_frames_than_it_would_have_had() {
    let mut scene = Scene::with_sheep(2000);
    scene.micros_a_txn = 50;
    scene.subscribe(1, "herd");
    // That is 20 s, at ten steps a second.
    scene.fall_behind(200);
    assert!(scene.frames().count() <= 30, "{} frames", scene.frames().count());
    scene.assert_no_poll_took_more_than_a_pass();
}

#[test]
fn the_keys_of_an_old_token_are_looked_for_in_one_pass_over_the_past() {
    let mut scene = Scene::with_sheep(4000);
    scene.subscribe(1, "pen");
    scene.world.keys_exist = false;
    let follow = crate::isolation::follow(2, scene.absent_keys(1000).into_iter());
    scene.world.subscribe(scene.client, follow.clone());
    scene.world.play_until_snapshot(2);
    let Token { frontier, seal, .. } = crate::logs::token_after(scene.frames(), Vec::new());
    scene.world.rig.gateway.on_disconnect(scene.world.rig.now, scene.client);
    scene.straggle(3000);

    scene.world.rig.token =
        Some(Token { subscriptions: vec![subscription(1, "pen"), follow], frontier, seal });
    scene.world.rig.connect(scene.player.key().0, Some(1));
    scene.catch_up(ZONE);
    assert!(scene.frames().all(|frame| frame.reset.is_none()));
    scene.world.assert_honest_client_was_served();
}

#[test]
fn a_stream_that_waits_for_a_mirror_does_not_read_the_past_for_each_of_its_keys() {
    let mut scene = Scene::with_sheep(4000);
    scene.world.keys_exist = false;
    scene.world.subscribe(scene.client, crate::isolation::follow(1, scene.absent_keys(1000).into_iter()));
    scene.world.play_until_snapshot(1);
    scene.world.rig.gateway.on_blocked(scene.client);
    scene.straggle(500);
    scene.world.subscribe(scene.client, crate::isolation::city(2, 2));
    scene.world.rig.gateway.on_drained(scene.world.rig.now, scene.client);
    scene.world.play_until_snapshot(2);
    scene.world.assert_honest_client_was_served();
}

#[test]
fn the_rows_that_a_column_comes_to_name_are_traced_back_in_slices() {
    let members = |keys: &[u64]| {
        let keys = Value::List(keys.iter().map(|key| Value::Int(*key as i64)).collect());
        Cells::numbered([Value::Point(MIDDLE), keys])
    };
    let mut scene = Scene::with_sheep(4000);
    let id = scene.id("club", scene.player.key().0);
    scene.world.rows.get_mut(&ZONE).unwrap().push(Row { id, cells: members(&[]) });
    // This has both tables mirrored whole, since the scene cannot widen a mirror later.
    scene.world.subscribe(scene.client, subscription(100, "town"));
    scene.subscribe(16, "roster");
    (scene.world.keys_exist, scene.world.searches_at_head) = (false, true);

    scene.world.rig.gateway.on_blocked(scene.client);
    let mut keys = scene.absent_keys(50);
    keys.push(scene.player.key().0);
    scene.commit(ZONE, [txn([Change::Update { id, old: members(&[]), new: members(&keys) }])]);
    scene.straggle(3900);
    scene.world.rig.gateway.on_drained(scene.world.rig.now, scene.client);
    while !scene.frames().flat_map(|frame| &frame.sections).any(|it| !it.fresh && it.subscription.0 == 16) {
        scene.world.play(1);
        assert!(scene.world.rig.now < Moment(10_000_000), "the one member who exists did not enter");
    }
    scene.catch_up(ZONE);
    // One turn may resolve all the columns, look ahead and begin its searches.
    let (unseen, longest_poll) = scene.world.worst;
    assert!(unseen <= 5 && longest_poll < Duration::from_millis(2), "{unseen} and {longest_poll:?}");
}

#[test]
fn the_rows_that_one_owner_has_in_transit_cost_the_searches_of_others_nothing() {
    let snapshots = |pebbles: u64| {
        let mut scene = Scene::new(|_| Vec::new());
        scene.subscribe(1, "pen");
        let pebble = |key| row(scene.id("pebble", key), Value::Row(scene.id("player", 666)));
        let transits = (0..pebbles).map(|key| Transit { row: pebble(key), to: ShardId(2), seq: Seq(1) });
        let departures: Vec<_> = transits.map(|transit| Change::Depart { transit, old: None }).collect();
        scene.commit(ZONE, [txn(departures)]);
        scene.catch_up(ZONE);
        let before = scene.world.work();
        for (id, query) in [(2, "pen"), (3, "bag"), (4, "flock")] {
            scene.world.subscribe(scene.client, subscription(id, query));
        }
        scene.world.play(100);
        assert!(sections(&scene.world.told).any(|it| it.subscription.0 == 4));
        scene.world.work() - before
    };
    let (few, many) = (snapshots(1), snapshots(60_000));
    assert!(many < few * 2, "{few:?} and {many:?}");
}

#[test]
fn the_changes_of_many_followed_rows_are_found_in_one_pass() {
    let mut scene = Scene::with_sheep(4000);
    let keys = scene.absent_keys(1000);
    let players: Vec<_> =
        keys.iter().map(|key| row(scene.id("player", *key), Value::Point(MIDDLE))).collect();
    scene.world.rows.get_mut(&ZONE).unwrap().splice(..0, players);
    scene.world.subscribe(scene.client, crate::isolation::follow(1, keys.into_iter()));
    scene.world.play_until_snapshot(1);
    scene.fall_behind(12);
    let changes = scene.frames().flat_map(|frame| &frame.sections).map(|it| it.ops.iter().count());
    assert_eq!(changes.sum::<usize>(), 12 * 1000);
    scene.assert_no_poll_took_more_than_a_pass();
}

/// A mirror loses a table just after a resume, and gets it back between any two turns of a long survey.
#[test]
fn a_survey_that_began_with_a_narrower_mirror_misses_no_change() {
    for turns in 0..16 {
        let mut scene = Scene::new(|_| Vec::new());
        let watcher = scene.world.rig.connect(666, None);
        scene.world.subscribe(watcher, crate::isolation::city(100, 1));
        scene.subscribe(1, "bag");
        scene.world.keys_exist = false;
        let mut subscriptions = vec![subscription(1, "bag")];
        for (id, keys) in (2..).zip(scene.absent_keys(2000).chunks(1000)) {
            subscriptions.push(crate::isolation::follow(id, keys.iter().copied()));
            scene.world.subscribe(scene.client, subscriptions.last().unwrap().clone());
            scene.world.play_until_snapshot(id);
        }
        scene.commit(ZONE, [txn([])]);
        scene.world.play(1500);
        let Token { frontier, seal, .. } = crate::logs::token_after(scene.frames(), Vec::new());
        scene.world.rig.gateway.on_disconnect(scene.world.rig.now, scene.client);

        let (narrow, feed_filter) = scene.await_opening(Duration::from_millis(20));
        let pebble = row(scene.id("pebble", 1), Value::Row(scene.player));
        assert!(!feed_filter.passes(pebble.id));
        scene.world.rig.token = Some(Token { subscriptions, frontier, seal });
        scene.world.rig.connect(scene.player.key().0, Some(1));
        scene.world.told.clear();
        scene.world.play(50);
        scene.send_feed_snapshot(narrow);

        // The narrow feed has only a blank for the pebble.
        scene.commit(ZONE, [txn([])]);
        let (wide, _) = scene.await_opening(Duration::ZERO);
        scene.world.play(turns);
        scene.world.feeds.remove(&ZONE);
        scene.log.pop();
        scene.world.positions.insert(ZONE, 1);
        scene.commit(ZONE, [txn([Change::Insert(pebble.clone())])]);
        scene.world.rows.get_mut(&ZONE).unwrap().push(pebble);
        scene.send_feed_snapshot(wide);
        scene.world.play(100);
        assert!(scene.frames().all(|frame| frame.reset.is_none()));
        let has_come = sections(&scene.world.told).any(|it| it.subscription.0 == 1);
        assert!(has_come, "the pebble was missed after {turns} turns");
    }
}

/// When each stream read every change of its zones, a gateway that had fallen behind in a crowd never caught up.
#[test]
fn a_stream_that_is_behind_does_not_read_the_changes_outside_its_area() {
    let mut scene = Scene::with_sheep(2000);
    scene.subscribe(4, "pen");
    let work = scene.fall_behind(100);
    assert!(work < Duration::from_millis(10), "{work:?}");
}
