//! An honest client plays beside abusers. The tests check the work that the gateway counts and the number of polls
//! that things take, so they do not depend on the machine.

use crate::rig::{EDGE, Rig};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_format::Message;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Outline, Part};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_format::request::{Answer, Ask, Decline, Outcome};
use zonedb_gateway::{Config, ConnectionId};
use zonedb_model::usage::Account;
use zonedb_model::*;
use zonedb_protocol::{Call, ClientMessage, ErrorCode, ServerMessage, Subscription, SubscriptionId, Token};

const PLAYER: TableId = TableId(0);
const HONEST: SubscriptionId = SubscriptionId(1000);
/// No poll may do more work than this. A slice is 250 µs, and may be overrun by one step.
const POLL_WORK_MAX: Duration = Duration::from_millis(1);

/// A row of zones. The honest client watches the first, in which one row appears at every poll.
pub struct World {
    pub rig: Rig,
    pub rows: BTreeMap<ShardId, Vec<Row>>,
    pub feeds: BTreeMap<ShardId, FeedId>,
    pub positions: BTreeMap<ShardId, u64>,
    /// The stamp of each zone's head.
    pub stamps: BTreeMap<ShardId, Stamp>,
    /// Whether the keys that are searched for have rows. Those are at their homes.
    pub keys_exist: bool,
    /// Whether searches are answered at the heads of their shards, and not at the beginning.
    pub searches_at_head: bool,
    /// Whether every zone depends on every other.
    is_entangled: bool,
    zones: u16,
    pub told: Vec<ServerMessage>,
    unseen_changes: usize,
    /// The worst so far: in changes that the honest client had not been sent, and in the work of one poll.
    pub worst: (usize, Duration),
    most_searches_a_poll: usize,
}

impl World {
    fn new(zones: u16, configure: impl FnOnce(&mut Config)) -> Self {
        Self::of_game(zonedb_script::driftmere().schema, zones, configure)
    }

    /// The game must have Driftmere's first table, and its query `city`.
    pub fn of_game(schema: schema::Schema, zones: u16, configure: impl FnOnce(&mut Config)) -> Self {
        let rig = Rig::among(vec![None; zones.into()], schema, |config| {
            // With the shortest tick, any wait of the honest client is for the abusers' work.
            config.tick_a_connection = Duration::ZERO;
            configure(config);
        });
        let (rows, feeds, positions, told, worst) = Default::default();
        let mut world = Self {
            rig,
            rows,
            feeds,
            positions,
            stamps: BTreeMap::new(),
            told,
            worst,
            zones,
            keys_exist: false,
            searches_at_head: false,
            is_entangled: false,
            unseen_changes: 0,
            most_searches_a_poll: 0,
        };
        let honest = world.rig.connect(1, None);
        world.subscribe(honest, city(HONEST.0, 0));
        (0..10).for_each(|_| _ = world.poll());
        world
    }

    fn with_crowded_zone(configure: impl FnOnce(&mut Config)) -> Self {
        let mut world = Self::new(3, configure);
        let at = |key: u64| Point {
            x: 512_000 + (key * 7919 % 500_000) as i32,
            y: (key * 104_729 % 500_000) as i32,
        };
        let rows = (0..30_000).map(|key| row(RowId::new(PLAYER, Key(1 << 30 | key)), Value::Point(at(key))));
        world.rows.insert(ShardId(1), rows.collect());
        world
    }

    pub fn subscribe(&mut self, client: ConnectionId, subscription: Subscription) {
        self.rig.gateway.on_client(self.rig.now, client, ClientMessage::Subscribe(subscription));
    }

    fn commit(&mut self, shard: ShardId, change: Change) {
        let stamp = Stamp(self.stamps.get(&shard).map_or(1, |last| last.0 + 1));
        self.log(shard, Txn { stamp, changes: [change].into(), ..Txn::default() });
    }

    fn log(&mut self, shard: ShardId, txn: Txn) {
        let position = self.positions.entry(shard).and_modify(|it| *it += 1).or_insert(1);
        let (first, stamp, txns) = (Position(*position), txn.stamp, codec::encode(&txn).into());
        self.stamps.insert(shard, stamp);
        let batch = Batch { first, count: 1, stamp, txns, ..Batch::default() };
        self.rig.hear(Message::FeedEvent(FeedEvent::Batch {
            feed: self.feeds[&shard],
            batch,
            game_version: 1,
        }));
    }

    pub fn work(&self) -> Duration {
        Duration::from_nanos(self.rig.gateway.metrics().work_nanos)
    }

    /// Lets one millisecond pass, in which the gateway is polled once. Returns the work of that poll.
    pub fn poll(&mut self) -> Duration {
        let (before, grid, mut searches) = (self.work(), self.rig.gateway.map().unwrap().world.grid, 0);
        let outcome = Outcome::Committed(Value::Bool(self.keys_exist));
        let mut closings = Vec::new();
        let told = self.rig.pass(Duration::from_millis(1), |ask| {
            if let Ask::Close(shard, stamp) = *ask {
                closings.push((shard, stamp));
                return Ok(Answer::Done { shard, position: Position(0), outcome: outcome.clone() });
            }
            let Ask::Locate(row) = ask else { return Err(Decline::Early) };
            searches += 1;
            let shard = grid.home(row.key());
            let head = self.positions.get(&shard).filter(|_| self.searches_at_head);
            Ok(Answer::Done { shard, position: Position(*head.unwrap_or(&0)), outcome: outcome.clone() })
        });
        for (shard, stamp) in closings {
            if self.stamps.get(&shard) < Some(&stamp) {
                self.log(shard, Txn { stamp, ..Txn::default() });
            }
        }
        self.most_searches_a_poll = self.most_searches_a_poll.max(searches);
        for request in std::mem::take(&mut self.rig.feed_requests) {
            let FeedRequest::Open { feed, .. } = request else { continue };
            self.feeds.insert(feed.shard, feed);
            let others = (0..self.zones).map(ShardId).filter(|it| self.is_entangled && *it != feed.shard);
            let outline =
                Outline { dependencies: others.map(|it| (it, Position(0))).collect(), ..Outline::default() };
            let rows = self.rows.get(&feed.shard).cloned().unwrap_or_default();
            for (index, part) in (0..).zip([Part::Rows(rows), Part::End(outline)]) {
                self.rig.hear(Message::FeedEvent(FeedEvent::Part { feed, index, part, game_version: 1 }));
            }
        }
        self.told.extend(told);
        self.work() - before
    }

    /// Polls while the honest client's zone changes.
    pub fn play(&mut self, polls: usize) {
        for _ in 0..polls {
            let id = RowId::new(PLAYER, Key(1 << 40 | self.rig.now.0));
            self.commit(ShardId(0), Change::Insert(row(id, Value::Point(Point { x: 1000, y: 1000 }))));
            let (seen, work) = (self.told.len(), self.poll());
            let sections = sections(&self.told[seen..]).filter(|section| section.subscription == HONEST);
            self.unseen_changes =
                self.unseen_changes + 1 - sections.map(|it| it.ops.iter().count()).sum::<usize>();
            self.worst = (self.worst.0.max(self.unseen_changes), self.worst.1.max(work));
        }
    }

    /// Plays until a subscription has its snapshot. Returns the polls that took, and the snapshot's rows.
    pub fn play_until_snapshot(&mut self, id: u32) -> (usize, usize) {
        for polls in 1..20_000 {
            let seen = self.told.len();
            self.play(1);
            if let Some(section) = sections(&self.told[seen..]).find(|it| it.fresh && it.subscription.0 == id)
            {
                return (polls, section.ops.iter().count());
            }
        }
        panic!("subscription {id} got no snapshot");
    }

    pub fn assert_honest_client_was_served(&self) {
        // A poll serves one lane, so a change may wait for as many polls as there are lanes, or for the shortest tick.
        let (unseen, work) = self.worst;
        let lanes = self.rig.gateway.metrics().connections.div_ceil(32) as usize;
        assert!(
            unseen <= lanes + 4 && work <= POLL_WORK_MAX,
            "{unseen} changes waited, and a poll took {work:?}"
        );
    }
}

pub fn row(id: RowId, place: Value) -> Row {
    Row { id, cells: Cells::numbered([place]) }
}

pub fn sections(told: &[ServerMessage]) -> impl Iterator<Item = &zonedb_protocol::Section> {
    told.iter()
        .flat_map(|message| if let ServerMessage::Frame(frame) = message { &frame.sections[..] } else { &[] })
}

pub fn city(id: u32, zone: i32) -> Subscription {
    let corners = [Point { x: zone * 512_000, y: 0 }, Point { x: (zone + 1) * 512_000, y: 512_000 }];
    Subscription {
        id: SubscriptionId(id),
        query: "city".into(),
        args: Cells::numbered(corners.map(Value::Point)),
    }
}

pub fn follow(id: u32, keys: impl Iterator<Item = u64>) -> Subscription {
    let keys = Value::List(keys.map(|key| Value::Int(key as i64)).collect());
    Subscription { id: SubscriptionId(id), query: "follow".into(), args: Cells::numbered([keys]) }
}

#[test]
fn large_snapshots_are_written_in_slices_between_live_frames() {
    let mut world = World::with_crowded_zone(|_| {});
    for abuser in 10..18 {
        let client = world.rig.connect(abuser, None);
        (1..=64).for_each(|id| world.subscribe(client, city(id, 1)));
    }
    let (polls, rows) = world.play_until_snapshot(1);
    assert!(polls > 30 && rows == 30_000, "{rows} rows in {polls} polls");
    world.assert_honest_client_was_served();
}

#[test]
fn the_reset_of_a_bad_token_has_every_snapshot_and_is_written_in_slices() {
    let mut world = World::with_crowded_zone(|_| {});
    let subscriptions = (1..=64).map(|id| city(id, 1)).collect();
    world.rig.token = Some(Token { subscriptions, frontier: Frontier::default(), seal: Default::default() });
    world.rig.connect(10, None);
    world.play_until_snapshot(64);
    let reset =
        world.told.iter().find(|it| matches!(it, ServerMessage::Frame(frame) if frame.reset.is_some()));
    let rows = sections(std::slice::from_ref(reset.unwrap())).map(|section| section.ops.iter().count());
    assert_eq!(rows.collect::<Vec<_>>(), [30_000; 64]);
    world.assert_honest_client_was_served();
}

#[test]
fn the_rows_that_enter_after_a_teleport_are_written_in_slices() {
    let mut world = World::with_crowded_zone(|_| {});
    let grid = world.rig.gateway.map().unwrap().world.grid;
    let key = (10..).map(Key).find(|key| grid.home(*key) == ShardId(1)).unwrap();
    let (id, corner) = (RowId::new(PLAYER, key), Value::Point(Point { x: 1_023_000, y: 511_000 }));
    world.rows.entry(ShardId(1)).or_default().push(row(id, corner.clone()));
    world.keys_exist = true;
    let client = world.rig.connect(key.0, None);
    let args = Cells::numbered([Value::Float(200.0)]);
    world.subscribe(client, Subscription { id: SubscriptionId(1), query: "view".into(), args });
    world.play_until_snapshot(1);

    world.told.clear();
    let middle = Cells::numbered([Value::Point(Point { x: 768_000, y: 256_000 })]);
    world.commit(ShardId(1), Change::Update { id, old: Cells::numbered([corner]), new: middle });
    world.play(500);
    assert!(sections(&world.told).any(|section| section.ops.iter().count() > 12_000));
    world.assert_honest_client_was_served();
}

#[test]
fn an_abuser_that_reconnects_still_waits_behind_a_newcomer_and_is_reported() {
    let mut world = World::with_crowded_zone(|_| {});
    let abuse = |world: &mut World| {
        for abuser in 10..50 {
            world.rig.gateway.on_disconnect(world.rig.now, ConnectionId(abuser));
            let client = world.rig.connect(abuser, None);
            (1..=8).for_each(|id| world.subscribe(client, city(id, 1)));
        }
    };
    abuse(&mut world);
    world.play(1200);
    abuse(&mut world);
    let newcomer = world.rig.connect(2, None);
    world.subscribe(newcomer, city(2000, 0));
    assert!(world.play_until_snapshot(2000).0 <= 3);

    let heaviest: Vec<_> = world.rig.reports.last().unwrap().heaviest.iter().map(|it| it.account).collect();
    assert!(matches!(heaviest[0], Account::Identity(Key(10..50))), "{heaviest:?}");
    assert!(heaviest.contains(&Account::Zone(ShardId(1))), "{heaviest:?}");
}

#[test]
fn many_fresh_guests_share_one_half_of_the_queue() {
    let mut world = World::with_crowded_zone(|_| {});
    world.rig.are_guests = true;
    for guest in 100..400 {
        let client = world.rig.connect(guest, None);
        world.subscribe(client, city(1, 1));
    }
    world.rig.are_guests = false;
    let member = world.rig.connect(2, None);
    world.subscribe(member, city(2000, 1));
    // Alone it would take about 25 polls, and in equal shares with each guest several thousand.
    let (polls, _) = world.play_until_snapshot(2000);
    assert!(polls < 100, "{polls} polls");
    world.assert_honest_client_was_served();
}

#[test]
fn drafts_are_finished_one_by_one_when_they_hold_too_much_memory() {
    let first_snapshot = |draft_bytes| {
        let mut world = World::with_crowded_zone(|config| config.draft_bytes = draft_bytes);
        for abuser in 10..50 {
            let client = world.rig.connect(abuser, None);
            world.subscribe(client, city(1, 1));
        }
        world.play_until_snapshot(1).0
    };
    let (bounded, unbounded) = (first_snapshot(500_000), first_snapshot(usize::MAX));
    assert!(bounded * 4 < unbounded, "{bounded} and {unbounded} polls");
}

/// The bug access-3000. With so long a slice, each first one is as large as it is with large rows.
#[test]
fn the_first_slices_of_many_snapshots_stay_within_the_memory_for_drafts() {
    let mut world =
        World::with_crowded_zone(|it| (it.draft_bytes, it.slice) = (500_000, Duration::from_millis(1)));
    for abuser in 10..50 {
        let client = world.rig.connect(abuser, None);
        world.subscribe(client, city(1, 1));
    }
    for _ in 0..1000 {
        world.play(1);
        assert!(world.rig.gateway.draft_bytes() < 1_500_000, "{} bytes", world.rig.gateway.draft_bytes());
    }
    assert_eq!(sections(&world.told).filter(|it| it.fresh && it.subscription.0 == 1).count(), 40);
}

#[test]
fn a_client_whose_draft_is_discarded_while_its_edges_link_is_full_still_gets_its_snapshot() {
    let mut world = World::with_crowded_zone(|config| (config.draft_bytes, config.lane_connections) = (0, 1));
    for player in 10..13 {
        let client = world.rig.connect(player, None);
        world.subscribe(client, city(1, 1));
    }
    for _ in 0..40 {
        for is_congested in [true, false] {
            world.rig.gateway.on_edge_input(world.rig.now, Input::Congested(EDGE, is_congested));
            world.play(if is_congested { 2 } else { 5 });
        }
    }
    world.play(1000);
    let snapshots = sections(&world.told).filter(|section| section.fresh && section.subscription.0 == 1);
    assert_eq!(snapshots.count(), 3);
}

#[test]
fn snapshots_are_made_although_waiting_clients_take_all_the_room_that_their_edge_makes() {
    let mut world = World::with_crowded_zone(|config| config.lane_connections = 1);
    for player in 10..20 {
        let client = world.rig.connect(player, None);
        world.rig.gateway.on_edge_input(world.rig.now, Input::Congested(EDGE, true));
        world.subscribe(client, city(1, 1));
    }
    for _ in 0..1000 {
        for is_congested in [true, false] {
            world.rig.gateway.on_edge_input(world.rig.now, Input::Congested(EDGE, is_congested));
            world.play(if is_congested { 12 } else { 1 });
        }
    }
    let snapshots = sections(&world.told).filter(|section| section.fresh && section.subscription.0 == 1);
    assert_eq!(snapshots.count(), 10);
}

#[test]
fn a_change_to_an_owners_rows_costs_the_same_however_many_it_has() {
    let work_of_changes = |owned: u64| {
        let mut world = World::new(2, |_| {});
        let map = world.rig.gateway.map().unwrap();
        let (grid, item) = (map.world.grid, map.game.schema.table_named("item").unwrap().id);
        let seller = RowId::new(PLAYER, (10..).map(Key).find(|key| grid.home(*key) == ShardId(1)).unwrap());
        let listing = |key| row(RowId::new(item, Key(key)), Value::Row(seller));
        let stall = row(seller, Value::Point(Point { x: 600_000, y: 0 }));
        world.rows.insert(ShardId(1), (0..owned).map(listing).chain([stall]).collect());
        world.keys_exist = true;
        let client = world.rig.connect(seller.key().0, None);
        world.subscribe(
            client,
            Subscription { id: SubscriptionId(1), query: "inventory".into(), args: Cells::default() },
        );
        assert_eq!(world.play_until_snapshot(1).1 as u64, owned + 1);

        let (before, seen) = (world.work(), world.told.len());
        for key in 0..20 {
            world.commit(ShardId(1), Change::Delete(listing(key)));
            world.commit(ShardId(1), Change::Insert(listing(owned + key)));
            world.play(10);
        }
        let shown = sections(&world.told[seen..]).filter(|section| section.subscription.0 == 1);
        assert_eq!(shown.map(|section| section.ops.iter().count()).sum::<usize>(), 40);
        world.assert_honest_client_was_served();
        world.work() - before
    };
    let (few, many) = (work_of_changes(50), work_of_changes(50_000));
    assert!(many < few * 3 / 2, "{few:?} and {many:?}");
}

#[test]
fn as_many_absent_keys_as_the_limits_allow_can_be_followed() {
    let mut world = World::new(2000, |_| {});
    let client = world.rig.connect(10, None);
    (0..4).for_each(|id| world.subscribe(client, follow(id, (u64::from(id) << 20..).take(1024))));
    world.play_until_snapshot(3);
    world.play(1000);
    assert_eq!(sections(&world.told).filter(|it| it.fresh && it.subscription != HONEST).count(), 4);
    let metrics = world.rig.gateway.metrics();
    assert_eq!(metrics.feed_snapshots, metrics.mirrors, "each home is fetched once");
    assert!(world.most_searches_a_poll <= 64, "{} searches at once", world.most_searches_a_poll);
    world.assert_honest_client_was_served();
}

#[test]
fn the_work_of_a_frame_is_linear_in_its_zones_even_if_all_depend_on_each_other() {
    let work_of_a_frame = |zones: u16| {
        let mut world = World::new(zones, |config| config.limits.zones = 2000);
        world.is_entangled = true;
        let grid = world.rig.gateway.map().unwrap().world.grid;
        let key_in = |zone| (1 << 20..).find(|key| grid.home(Key(*key)) == ShardId(zone)).unwrap();
        let client = world.rig.connect(10, None);
        world.subscribe(client, follow(1, (1..zones).map(key_in)));
        world.play_until_snapshot(1);
        assert_eq!(world.rig.gateway.metrics().feed_snapshots, u64::from(zones), "each zone is fetched once");

        world.play(200);
        let stranger = row(RowId::new(TableId(1), Key(7)), Value::Point(Point { x: 600_000, y: 0 }));
        world.commit(ShardId(1), Change::Insert(stranger));
        // The client cannot see it, so the frame comes after a second.
        let seen = world.told.len();
        let most = (0..2000).map(|_| world.poll()).max().unwrap();
        let is_wide = |it: &_| matches!(it, ServerMessage::Frame(it) if it.frontier.len() > 1);
        assert!(world.told[seen..].iter().any(is_wide));
        most
    };
    let (small, large) = (work_of_a_frame(200), work_of_a_frame(800));
    // The first bound shows that the dearest poll is not one of upkeep, whose fixed cost would hide the frame's.
    assert!(small * 3 < large && large < small * 5, "{small:?} and {large:?}");
}

#[test]
fn the_heaviest_caller_is_refused_first_as_the_room_for_calls_runs_out() {
    let mut world = World::new(1, |config| config.limits.all_unanswered_bytes = 1 << 20);
    let refusals = |world: &mut World, player: u64, calls: u64| {
        let (client, before) = (world.rig.connect(player, None), world.rig.gateway.metrics().refusals);
        for number in 1..=calls {
            let call = Call {
                number,
                name: "join".into(),
                args: Cells::default(),
                settled_below: 1,
                born: Timestamp(0),
            };
            world.rig.gateway.on_client(world.rig.now, client, ClientMessage::Call(call));
        }
        world.rig.gateway.metrics().refusals - before
    };
    assert!((10..14).map(|abuser| refusals(&mut world, abuser, 4000)).sum::<u64>() > 10_000);
    assert_eq!(refusals(&mut world, 2, 10), 0);
}

/// Makes so many calls on a connection, numbered from `first`, and returns how many of them were taken.
fn calls_taken(world: &mut World, client: ConnectionId, first: u64, calls: u64) -> u64 {
    let before = world.rig.gateway.metrics().refusals;
    for number in first..first + calls {
        let (name, args, born) = ("join".into(), Cells::default(), Timestamp(world.rig.now.0));
        let call = Call { number, name, args, settled_below: 1, born };
        world.rig.gateway.on_client(world.rig.now, client, ClientMessage::Call(call));
    }
    calls - (world.rig.gateway.metrics().refusals - before)
}

/// Bug access-1022. The first rounds are what an honest client may do: send a whole burst again after it has been moved.
#[test]
fn a_guest_that_reconnects_has_no_more_calls_than_its_four_connections_would() {
    let mut world = World::new(1, |_| {});
    world.rig.are_guests = true;
    let taken = [(); 8].map(|()| {
        let client = world.rig.connect(10, None);
        let taken = calls_taken(&mut world, client, 1, 4096);
        world.rig.gateway.on_disconnect(world.rig.now, client);
        taken
    });
    assert_eq!(taken, [4096, 4096, 4096, 4096, 256, 0, 0, 0]);
    let other = world.rig.connect(11, None);
    assert_eq!(calls_taken(&mut world, other, 1, 4096), 4096);
}

#[test]
fn a_guest_that_reconnects_often_loses_none_of_its_calls() {
    let mut world = World::new(1, |_| {});
    world.rig.are_guests = true;
    for _ in 0..1000 {
        let client = world.rig.connect(10, None);
        assert_eq!(calls_taken(&mut world, client, 1, 1), 1);
        world.rig.gateway.on_disconnect(world.rig.now, client);
    }
}

#[test]
fn each_of_a_guests_four_connections_has_its_whole_burst_and_rate() {
    let mut world = World::new(1, |config| config.guest_limits.unanswered_calls = 100);
    world.rig.are_guests = true;
    let clients = [10, 11, 12, 13].map(|session| world.rig.connect_session(10, session, None));
    let outcome = Outcome::Committed(Value::Bool(true));
    let done = Answer::Done { shard: ShardId(0), position: Position(0), outcome };
    let mut first = 1;
    for (calls, pause) in std::iter::once((100, 20)).chain([(10, 10); 1000]) {
        clients.iter().for_each(|client| assert_eq!(calls_taken(&mut world, *client, first, calls), calls));
        world.rig.pass(Duration::from_millis(pause), |_| Ok(done.clone()));
        first += calls;
    }
}

#[test]
fn an_identitys_rate_limits_outlast_its_connection() {
    let mut world = World::new(2, |_| {});
    for _ in 0..3 {
        let client = world.rig.connect(10, None);
        (1..=64).for_each(|id| world.subscribe(client, city(id, 1)));
        world.rig.gateway.on_disconnect(world.rig.now, client);
    }
    world.play(1);
    assert_eq!(
        world.told.iter().filter(|it| matches!(it, ServerMessage::SubscriptionFailed { .. })).count(),
        64
    );
}

#[test]
fn an_identitys_rate_limits_hold_for_all_the_threads_of_a_process() {
    let rates = zonedb_gateway::IdentityRates::default();
    let threads = [(); 3].map(|()| World::new(2, |config| config.rates = rates.clone()));
    let failures = threads.map(|mut world| {
        let client = world.rig.connect(10, None);
        (1..=64).for_each(|id| world.subscribe(client, city(id, 1)));
        world.play(1);
        world.told.iter().filter(|it| matches!(it, ServerMessage::SubscriptionFailed { .. })).count()
    });
    assert_eq!(failures, [0, 0, 64]);
}

#[test]
fn a_crowd_that_has_fallen_behind_unevenly_catches_up_without_encoding_for_each_client() {
    let mut world = World::new(1, |_| {});
    let crowd: Vec<_> = (10..110).map(|player| world.rig.connect(player, None)).collect();
    crowd.iter().for_each(|client| world.subscribe(*client, city(1, 0)));
    world.play(100);
    for client in &crowd {
        world.rig.gateway.on_blocked(*client);
        world.play(5);
    }
    world.play(5000);

    let (before, seen) = (world.work(), world.told.len());
    crowd.iter().for_each(|client| world.rig.gateway.on_drained(world.rig.now, *client));
    (0..1000).for_each(|_| _ = world.poll());
    let changes: usize = sections(&world.told[seen..]).map(|section| section.ops.iter().count()).sum();
    let work = world.work() - before;
    // Looking at a change counts as 25 ns.
    assert!(
        changes > 500_000 && work < Duration::from_nanos(10) * changes as u32,
        "{changes} changes took {work:?}"
    );
}

#[test]
fn a_subscription_that_is_repeated_after_a_move_counts_against_the_rates_once() {
    let failures = |first_id_of_move: fn(u32) -> u32| {
        let mut world = World::new(2, |_| {});
        for moves in 1..=3 {
            world.rig.connection = 1 << 20 | u64::from(moves);
            let client = world.rig.connect(10, None);
            (0..64).for_each(|id| world.subscribe(client, city(first_id_of_move(moves) + id, 1)));
            world.rig.gateway.on_disconnect(world.rig.now, client);
        }
        world.play(1);
        world.told.iter().filter(|it| matches!(it, ServerMessage::SubscriptionFailed { .. })).count()
    };
    assert_eq!(failures(|_| 1), 0);
    assert_eq!(failures(|moves| 100 * moves), 64, "new subscriptions are still counted");
}

/// The bug clients-810.
#[test]
fn the_zones_of_a_bad_token_that_is_repeated_after_a_move_count_against_the_rates_once() {
    let failures = |first_id_of_move: fn(u32) -> u32| {
        let mut world = World::new(2, |config| config.limits.zones = 8);
        for moves in 1..=6 {
            world.rig.connection = 1 << 20 | u64::from(moves);
            let subscriptions = (0..4).map(|id| city(first_id_of_move(moves) + id, 1)).collect();
            world.rig.token =
                Some(Token { subscriptions, frontier: Frontier::default(), seal: Default::default() });
            let client = world.rig.connect(10, None);
            world.rig.gateway.on_disconnect(world.rig.now, client);
        }
        world.play(1);
        world.told.iter().filter(|it| matches!(it, ServerMessage::SubscriptionFailed { .. })).count()
    };
    assert_eq!(failures(|_| 1), 0);
    assert!(failures(|moves| 100 * moves) > 0, "new subscriptions are still counted");
}

/// The bug libraries-3. Each of two clients comes from another history, and then again with this one's ids.
#[test]
fn the_subscriptions_of_a_client_that_meets_a_restored_world_count_against_its_rates_once() {
    let mut world = World::new(2, |_| {});
    for (connection, history) in [(1, HistoryId(9)), (2, world.rig.known_history)] {
        (world.rig.connection, world.rig.known_history) = (connection << 20 | 1, history);
        for session in [10, 11] {
            let subscriptions = (1..=48).map(|id| city(id, 1)).collect();
            world.rig.token =
                Some(Token { subscriptions, frontier: Frontier::default(), seal: Default::default() });
            let client = world.rig.connect_session(10, session, Some(1));
            world.rig.gateway.on_disconnect(world.rig.now, client);
        }
    }
    world.play(1);
    let is_limit = |it: &_| matches!(it, ServerMessage::SubscriptionFailed { error, .. } if error.code == ErrorCode::Limit);
    assert!(!world.told.iter().any(is_limit));
}

#[test]
fn each_of_a_players_sessions_may_repeat_its_subscriptions_after_a_move() {
    let mut world = World::new(2, |_| {});
    for moves in 1..=3 {
        world.rig.connection = 1 << 20 | moves;
        let clients = [10, 11].map(|session| world.rig.connect_session(10, session, None));
        for (first_id, client) in [100, 200].into_iter().zip(clients) {
            (0..64).for_each(|id| world.subscribe(client, city(first_id + id, 1)));
        }
        clients.into_iter().for_each(|client| world.rig.gateway.on_disconnect(world.rig.now, client));
    }
    world.play(1);
    assert!(!world.told.iter().any(|it| matches!(it, ServerMessage::SubscriptionFailed { .. })));
}

/// edges-1120. Idle mirrors were dropped at 20 a second, and a guest may ask for 64.
#[test]
fn a_guest_that_watches_one_part_of_the_world_after_another_does_not_leave_ever_more_mirrors_behind() {
    let mut world = World::new(2000, |_| {});
    world.rig.are_guests = true;
    let client = world.rig.connect(10, None);
    let mut mirrors = Vec::new();
    for second in 0..40 {
        let corners = [(48 * second, 0), (48 * second + 48, 512_000)];
        let args = Cells::numbered(corners.map(|(zone, y)| Value::Point(Point { x: zone * 512_000, y })));
        let subscription = Subscription { args, ..city(1 + second as u32, 0) };
        world.subscribe(client, subscription.clone());
        world.play(1000);
        world.rig.gateway.on_client(world.rig.now, client, ClientMessage::Unsubscribe(subscription.id));
        mirrors.push(world.rig.gateway.metrics().mirrors);
    }
    assert!(mirrors[20] > 48 && mirrors[39] < mirrors[20] + 48, "{mirrors:?}");
}

/// edges-1120. Such a gateway may mirror every zone, and kept each mirror for 15 s after its last reader.
#[test]
fn a_guest_keeps_a_bounded_number_of_mirrors_on_a_gateway_without_a_region_and_holds_up_nobody() {
    let mut world = World::new(2000, |config| config.steers = false);
    world.rig.are_guests = true;
    let (client, mut most) = (world.rig.connect(10, None), 0);
    for second in 0..30 {
        let corners = [(64 * second, 0), (64 * second + 63, 512_000)];
        let args = Cells::numbered(corners.map(|(zone, y)| Value::Point(Point { x: zone * 512_000, y })));
        let subscription = Subscription { args, ..city(1 + second as u32, 0) };
        world.subscribe(client, subscription.clone());
        world.play(1000);
        world.rig.gateway.on_client(world.rig.now, client, ClientMessage::Unsubscribe(subscription.id));
        most = most.max(world.rig.gateway.metrics().mirrors);
    }
    assert!((64..=5 * 64).contains(&most), "it kept {most} mirrors");
    world.play(20_000);
    assert_eq!(world.rig.gateway.metrics().mirrors, 1);
    let (unseen, _) = world.worst;
    assert!(unseen <= 5, "{unseen} changes waited");
}

/// edges-1121. The second time, the gateway has all the mirrors already.
#[test]
fn a_hello_that_names_every_zone_is_charged_for_what_they_all_need_and_is_worked_off_in_slices() {
    const ZONES: u16 = 600;
    let mut world = World::new(ZONES, |config| config.guest_limits.anchors = 16);
    (world.is_entangled, world.rig.are_guests) = (true, true);
    for id in [1, 2] {
        world.rig.answered = (1..ZONES).map(|zone| (ShardId(zone), Position(0))).collect();
        let (client, before) = (world.rig.connect_session(10, 10 + u64::from(id), Some(1)), world.work());
        world.subscribe(client, city(id, 0));
        world.play_until_snapshot(id);
        let dependencies = u32::from(ZONES - 17) * u32::from(ZONES - 1);
        let work = world.work() - before;
        assert!(work > Duration::from_nanos(25) * dependencies, "it was charged only {work:?}");
    }
    world.assert_honest_client_was_served();
}

/// Bug gates-5. A guest uses up its burst in one history, and asks for more in the other.
#[test]
fn naming_another_history_gets_no_snapshots_beyond_the_rate() {
    for (histories, in_the_end) in [([1, 9], 64), ([9, 1], 96)] {
        let mut world = crate::resuming::watching(ShardId(0), None, &[]);
        world.rig.are_guests = true;
        for (session, history) in (10..).zip([histories[0], histories[0], histories[1]]) {
            world.rig.known_history = HistoryId(history);
            world.client = world.rig.connect_session(10, session, Some(1));
            (0..32).for_each(|_| world.subscribe("track", []));
        }
        for (seconds, served) in [(1, 64), (4, in_the_end)] {
            world.pass(seconds);
            assert_eq!(world.frames().flat_map(|frame| &frame.sections).count(), served);
        }
    }
}
