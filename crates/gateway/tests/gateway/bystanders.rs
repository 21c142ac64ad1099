//! A dense crowd in one zone, and a few scattered players in each of the others. The clock advances by the work that the
//! gateway counts, so the tests do not depend on the machine.

mod door;
mod floods;
mod hidden;
mod storms;
mod towns;

use crate::isolation::row;
use crate::rig::Rig;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Outline, Part};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_format::request::{Answer, Ask, Decline, Outcome, Reply, RowsSent};
use zonedb_gateway::{Config, ConnectionId, Effect};
use zonedb_model::*;
use zonedb_node::brake::{Brake, Thresholds};
use zonedb_protocol::{Call, ClientMessage, ServerMessage, Subscription, SubscriptionId, Token};
use zonedb_script::Sources;

const GAME: &str = r#"
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const step = call(player, {}, () => {});
export const others = query({}, (q) => q.from(player).within(40).of(player, q.caller));
export const nearest = query({}, (q) => q.from(player).within(90).of(player, q.caller).nearest(100));
"#;
const ZONES: u64 = 11;
const CROWD: u64 = 300;
const SQUARE: Layout = Layout { crowd: CROWD, bystanders: 400, strangers: 0, side: 40_001, query: "others" };
/// The machine takes this many times as long as the gateway counts.
const SLOWNESS: u32 = 30;
const CALM_STEP: Duration = Duration::from_secs(1);

/// The players are the crowd, which is in the first zone, then the bystanders, and then the strangers.
#[derive(Clone, Copy)]
struct Layout {
    crowd: u64,
    bystanders: u64,
    /// They are among the crowd, but other gateways take their calls.
    strangers: u64,
    /// The width of the crowd in millimetres, and what it watches.
    side: u64,
    query: &'static str,
}

impl Layout {
    fn players(self, table: TableId) -> Vec<Player> {
        let clients = self.crowd + self.bystanders;
        let player = |key: u64| {
            let (zone, side) = match (self.crowd..clients).contains(&key) {
                true => (1 + key % (ZONES - 1), 300_001),
                false => (0, self.side),
            };
            let at = Point {
                x: (zone * 512_000 + 100_000 + key * key * 7919 % side) as i32,
                y: (100_000 + key * 104_729 % side) as i32,
            };
            let (row, next_step) =
                (row(RowId::new(table, Key(key)), Value::Point(at)), Moment(key * 7919 % 1_000_000));
            let (calls, unseen, frontier, served, seal) = Default::default();
            Player {
                row,
                zone: zone as usize,
                connection: (key < clients).then_some(ConnectionId(key)),
                next_step,
                calls,
                unseen,
                frontier,
                served,
                seal,
            }
        };
        (0..clients + self.strangers).map(player).collect()
    }
}

struct Player {
    row: Row,
    zone: usize,
    /// A stranger has none.
    connection: Option<ConnectionId>,
    next_step: Moment,
    calls: u64,
    /// The position and the time of each of its steps that its frames have not passed.
    unseen: Vec<(Position, Moment)>,
    frontier: Frontier,
    /// When it last had a frame of its zone.
    served: Moment,
    seal: Vec<u8>,
}

#[derive(Debug, Default)]
struct Tally {
    commits: u64,
    refusals: u64,
    /// The longest time from a step to its own player's frame.
    delay: Duration,
    /// The longest time between two such frames.
    gap: Duration,
    resets: u64,
}

struct World {
    rig: Rig,
    layout: Layout,
    players: Vec<Player>,
    /// Each zone's feed and its last transaction.
    zones: Vec<(Option<FeedId>, Position, Stamp)>,
    /// Those of the bystanders and of the crowd.
    tallies: [Tally; 2],
    slowness: u32,
    /// The brake of the first zone's writer, in the tests that have one.
    writer: Option<(Brake, Thresholds)>,
    reports_of_watchers: u64,
}

fn subscription(query: &str) -> Subscription {
    Subscription { id: SubscriptionId(1), query: query.into(), args: Cells::default() }
}

impl World {
    fn new() -> Self {
        Self::of(SQUARE, SLOWNESS, |_| {})
    }

    fn of(layout: Layout, slowness: u32, configure: impl FnOnce(&mut Config)) -> Self {
        Self::playing(GAME, layout, slowness, configure)
    }

    fn playing(game: &str, layout: Layout, slowness: u32, configure: impl FnOnce(&mut Config)) -> Self {
        let clients = layout.crowd + layout.bystanders;
        let schema = zonedb_script::compile(&Sources::single(game), None).unwrap().schema;
        let table = schema.table_named("player").unwrap().id;
        let rig = Rig::among(vec![None; ZONES as usize], schema, configure);
        let players = layout.players(table);
        let (zones, tallies) = (vec![Default::default(); ZONES as usize], Default::default());
        let mut world =
            Self { rig, layout, players, zones, tallies, slowness, writer: None, reports_of_watchers: 0 };
        for key in 0..clients {
            let client = world.rig.connect(key, None);
            let subscription = subscription(if key < layout.crowd { layout.query } else { "others" });
            world.rig.gateway.on_client(world.rig.now, client, ClientMessage::Subscribe(subscription));
        }
        world.play(6, CALM_STEP);
        world
    }

    /// A player resumes, as it does when another gateway hands it over.
    fn resume(&mut self, key: u64) {
        let player = &mut self.players[key as usize];
        self.rig.gateway.on_disconnect(self.rig.now, ConnectionId(key));
        let (frontier, seal) = (player.frontier.clone(), player.seal.clone().into());
        self.rig.token = Some(Token { subscriptions: vec![subscription(self.layout.query)], frontier, seal });
        self.rig.connect_as(ConnectionId(key), key, key, Some(1));
    }

    /// Returns the tallies of these seconds.
    fn play(&mut self, seconds: u64, crowds_step: Duration) -> [Tally; 2] {
        self.play_for(Duration::from_secs(seconds), crowds_step)
    }

    fn play_for(&mut self, span: Duration, crowds_step: Duration) -> [Tally; 2] {
        let end = self.rig.now + span;
        while self.rig.now < end {
            let (now, before) = (self.rig.now, self.rig.gateway.metrics().work_nanos);
            self.rig.pong();
            for key in 0..self.players.len() {
                let player = &mut self.players[key];
                if player.next_step > now {
                    continue;
                }
                player.next_step = player.next_step + if player.zone == 0 { crowds_step } else { CALM_STEP };
                let Some(connection) = player.connection else {
                    self.try_step(Key(key as u64));
                    continue;
                };
                player.calls += 1;
                let (number, name, args) = (player.calls, "step".into(), Cells::default());
                let call = Call { number, name, args, settled_below: number, born: Timestamp(now.0) };
                self.rig.gateway.on_client(now, connection, ClientMessage::Call(call));
            }
            let due = self.rig.gateway.poll(now);
            Vec::from_iter(self.rig.gateway.effects()).into_iter().for_each(|effect| self.carry_out(effect));
            let work = Duration::from_nanos(self.rig.gateway.metrics().work_nanos - before) * self.slowness;
            self.rig.gateway.on_worked(work);
            self.rig.now =
                (now + work.max(Duration::from_micros(1))).max(due.min(now + Duration::from_millis(1)));
        }
        for player in self.players.iter().filter(|player| player.connection.is_some()) {
            let tally = &mut self.tallies[usize::from(player.zone == 0)];
            tally.gap = tally.gap.max(self.rig.now - player.served);
        }
        std::mem::take(&mut self.tallies)
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Send(_, Message::Request(request)) => {
                let zone = match &request.ask {
                    Ask::Call(call) => match self.try_step(call.row.key()) {
                        Some(zone) => zone,
                        None => {
                            let reply = Reply::new(request.ticket, Err(Decline::Overloaded));
                            return self.rig.hear(Message::Reply(reply));
                        }
                    },
                    Ask::Locate(row) => self.players[row.key().0 as usize].zone,
                    _ => request.shard.0.into(),
                };
                let (shard, position) = (ShardId(zone as u16), self.zones[zone].1);
                let result =
                    Ok(Answer::Done { shard, position, outcome: Outcome::Committed(Value::Bool(true)) });
                let sent = RowsSent::Nothing(Frontier::default());
                self.rig.hear(Message::Reply(Reply { ticket: request.ticket, result, sent }));
            }
            Effect::Send(_, Message::FeedRequest(FeedRequest::Open { feed, .. })) => {
                let zone = usize::from(feed.shard.0);
                let (_, position, stamp) = self.zones[zone];
                let rows =
                    self.players.iter().filter(|it| it.zone == zone).map(|it| it.row.clone()).collect();
                for (index, part) in (0..)
                    .zip([Part::Rows(rows), Part::End(Outline { position, stamp, ..Outline::default() })])
                {
                    self.rig.hear(Message::FeedEvent(FeedEvent::Part { feed, index, part, game_version: 1 }));
                }
                self.zones[zone].0 = Some(feed);
            }
            Effect::Send(_, Message::FeedRequest(FeedRequest::Renew(feeds))) => {
                let sent = feeds.into_iter().map(|feed| (feed, None)).collect();
                self.rig.hear(Message::FeedEvent(FeedEvent::Sent(sent)));
            }
            Effect::Send(_, Message::GatewayReport(report)) => self.rig.reports.push(report),
            Effect::Send(_, Message::Watchers(reports)) => {
                self.reports_of_watchers += 1;
                if let Some((brake, thresholds)) = &mut self.writer {
                    let of_crowd = reports.into_iter().filter(|it| it.zone == ShardId(0));
                    of_crowd.for_each(|it| brake.hear(self.rig.now, it, *thresholds));
                }
            }
            Effect::Tell(id, message) => {
                let player = &mut self.players[id.slot()];
                let tally = &mut self.tallies[usize::from(player.zone == 0)];
                if let ServerMessage::Frame(frame) = &message {
                    frame.update_seal(&mut player.seal);
                    player.frontier.clone_from(&frame.frontier);
                    tally.resets += u64::from(frame.reset.is_some());
                    if frame.frontier.contains(ShardId(player.zone as u16)) {
                        let served = std::mem::replace(&mut player.served, self.rig.now);
                        tally.gap = tally.gap.max(self.rig.now - served);
                    }
                    let seen = frame.frontier.get(ShardId(player.zone as u16)).unwrap_or_default();
                    for (_, made) in player.unseen.extract_if(.., |(position, _)| *position <= seen) {
                        tally.delay = tally.delay.max(self.rig.now - made);
                    }
                } else if let ServerMessage::Answer { answer, .. } = message {
                    *if answer.position().is_some() { &mut tally.commits } else { &mut tally.refusals } += 1;
                }
            }
            _ => {}
        }
    }

    /// Returns the player's zone, unless its writer refuses the step.
    fn try_step(&mut self, key: Key) -> Option<usize> {
        let is_in_crowd = self.players[key.0 as usize].zone == 0;
        if let Some((brake, thresholds)) = self.writer.as_mut().filter(|_| is_in_crowd) {
            brake.admits(self.rig.now, key, *thresholds).then(|| brake.charge(self.rig.now, key, 1))?;
        }
        Some(self.commit_step(key))
    }

    /// A player goes to and fro between two points. Returns its zone.
    fn commit_step(&mut self, key: Key) -> usize {
        let Player { row: Row { id, cells }, zone, unseen, .. } = &mut self.players[key.0 as usize];
        let Place::At(from) = cells.place() else { unreachable!() };
        let new = Cells::numbered([Value::Point(Point { x: from.x ^ 2048, ..from })]);
        let change = Change::Update { id: *id, old: std::mem::replace(cells, new.clone()), new };
        let zone = *zone;
        unseen.push((self.zones[zone].1.next(), self.rig.now));
        self.commit(zone, [change]);
        zone
    }

    fn commit(&mut self, zone: usize, changes: impl IntoIterator<Item = Change>) {
        let (feed, position, stamp) = &mut self.zones[zone];
        (*position, *stamp) = (position.next(), Stamp(self.rig.now.0.max(stamp.0 + 1)));
        let txns =
            codec::encode(&Txn { stamp: *stamp, changes: changes.into_iter().collect(), ..Txn::default() })
                .into();
        let batch = Batch { first: *position, count: 1, stamp: *stamp, txns, ..Batch::default() };
        if let Some(feed) = *feed {
            self.rig.hear(Message::FeedEvent(FeedEvent::Batch { feed, batch, game_version: 1 }));
        }
    }
}

#[test]
fn a_crowd_that_is_too_dense_slows_itself_and_not_its_bystanders() {
    check_bystanders_of_a_surge(World::new());
}

/// x-crowd-cliff. Whether a round met several such tasks went by luck.
#[test]
fn bystanders_do_not_wait_for_a_late_crowds_task_at_each_pause_of_their_sweep() {
    for slowness in [SLOWNESS - 2, SLOWNESS - 1] {
        check_bystanders_of_a_surge(World::of(SQUARE, slowness, |_| {}));
    }
}

fn check_bystanders_of_a_surge(mut world: World) {
    let step = Duration::from_millis(70);
    let surge = world.play(8, step);
    (0..100).for_each(|key| world.resume(key));
    for [bystanders, crowd] in [surge, world.play(4, step)] {
        assert!(crowd.refusals > 0 && crowd.commits > CROWD * 4, "{crowd:?}");
        assert!(bystanders.refusals == 0 && bystanders.delay < Duration::from_millis(150), "{bystanders:?}");
    }
    world.play(8, CALM_STEP);
    for tally in world.play(3, CALM_STEP) {
        assert!(
            tally.commits > 0 && tally.refusals == 0 && tally.delay < Duration::from_millis(200),
            "{tally:?}"
        );
    }
}

/// Such a crowd calls at an ordinary rate, and its slow machine lets it do little counted work.
#[test]
fn a_crowd_that_is_not_greedy_leaves_cheap_bystanders_prompt() {
    let mut world = World::of(Layout { bystanders: 100, strangers: 600, ..SQUARE }, 1, |_| {});
    let step = Duration::from_millis(300);
    world.slowness = 60;
    world.play(6, step);
    let [bystanders, crowd] = world.play(8, step);
    assert!(crowd.delay > Duration::from_secs(1), "{crowd:?}");
    assert!(bystanders.refusals == 0 && bystanders.delay < Duration::from_millis(300), "{bystanders:?}");
}

/// Each such frame was made twice, which took half of a late crowd's time.
#[test]
fn a_stream_whose_frames_are_too_long_for_a_group_stays_out_of_groups() {
    let layout = Layout { crowd: 64, bystanders: 0, strangers: 2500, ..SQUARE };
    let mut world = World::of(layout, 0, |config| {
        (config.shortest_tick, config.longest_tick, config.slice) =
            (CALM_STEP, CALM_STEP, Duration::from_millis(5));
    });
    rare::take();
    let [_, crowd] = world.play(4, CALM_STEP);
    assert!(crowd.commits > 0 && crowd.gap < 2 * CALM_STEP, "{crowd:?}");
    assert_eq!(rare::take().get("gateway: a group leaves a frame to its stream"), None);
}

/// A machine that slows down so far that one sweep for all would take over half a second, and a surge on top of that.
fn slow_world_after_a_surge(crowds_step: Duration) -> World {
    let mut world = World::new();
    world.slowness = 80;
    world.play(20, Duration::from_millis(70));
    world.play(15, crowds_step);
    world
}

#[test]
fn a_crowd_that_needs_more_than_its_share_is_not_reset_again_and_again() {
    let mut world = slow_world_after_a_surge(CALM_STEP);
    let resets = world.rig.gateway.metrics().late_streams;
    // A stream is late after five seconds.
    for tally in world.play(30, CALM_STEP) {
        assert!(
            tally.commits > 0 && tally.refusals == 0 && tally.delay < Duration::from_secs(5),
            "{tally:?}"
        );
    }
    assert_eq!(world.rig.gateway.metrics().late_streams, resets);
}

/// crowd-1.
#[test]
fn a_crowd_is_not_refused_calls_that_its_gateway_could_carry() {
    let step = Duration::from_millis(400);
    let [_, crowd] = slow_world_after_a_surge(step).play(30, step);
    assert!(crowd.refusals == 0, "one sweep for all would refuse none: {crowd:?}");
}

/// x-crowd-cliff. The crowd was refused while its bystanders waited only half as long as it did.
#[test]
fn bystanders_yield_to_an_ordinary_crowd_that_is_about_to_lose_calls() {
    let (mut world, step) = (World::new(), Duration::from_millis(400));
    world.slowness = 82;
    world.play(15, step);
    for tally in world.play(30, step) {
        assert!(tally.commits > 0 && tally.refusals == 0, "{tally:?}");
    }
}
