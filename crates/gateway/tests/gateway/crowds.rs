//! A crowd that walks about on a gateway which has little or no time to spare. The clock advances by the work that the
//! gateway counts, so the tests do not depend on the machine.

mod overload;
mod storms;

use crate::isolation::row;
use crate::rig::Rig;
use std::time::Duration;
use zonedb_edge::Dismissal;
use zonedb_format::Message;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Outline, Part};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_format::request::{Answer, Ask, Outcome, Reply, RowsSent};
use zonedb_gateway::{Config, ConnectionId, Effect};
use zonedb_model::*;
use zonedb_protocol::{Call, ClientMessage, ServerMessage, Subscription, SubscriptionId};
use zonedb_script::Sources;

const GAME: &str = r#"
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const tree = table({ id: t.key(), at: t.position() });
export const rock = table({ id: t.key(), at: t.position(), price: t.u32(), ore: t.u32() });
export const step = call(player, {}, () => {});
export const others = query({}, (q) => q.from(player).within(144).of(player, q.caller).nearest(150));
export const trees = query({}, (q) => q.from(tree).within(100).of(player, q.caller));
export const beside = query({}, (q) => q.from(player).within(1).of(player, q.caller));
export const cheapest = query({}, (q) =>
  q.from(rock).where("ore", ">", 0).within(500).of(player, q.caller).orderBy("price").limit(3));
"#;
const ZONE: ShardId = ShardId(0);
const PLAYERS: u64 = 500;
const TREES: u64 = 9000;
/// Each player calls `step` this often, unless a test has it hurry.
const STEP_EVERY: Duration = Duration::from_millis(600);
/// The first so many rocks have no ore, and the few after them have.
const BARE_ROCKS: u64 = 1200;
const ROCKS: u64 = BARE_ROCKS + 6;
/// In a crowd of miners, one player in this many is a bystander.
const BYSTANDER_ONE_IN: u64 = 50;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Everyone walks, and sees the players and trees around.
    Walkers,
    /// The same, but all are guests except the bystanders.
    Guests,
    /// Everyone sees next to nothing, and only the bystanders walk.
    Idlers,
    /// Bystanders walk and see next to nothing. The others watch the cheapest rocks that have ore. One of those loses
    /// and regains its ore with two bystanders' steps, and a query that loses it passes over all the bare rocks. Miners who
    /// walk also see the players around.
    Miners { walk: bool },
}

impl Kind {
    fn queries(self, player: u64) -> &'static [&'static str] {
        match self {
            Self::Walkers | Self::Guests => &["others", "trees"],
            Self::Idlers => &["beside"],
            _ if player.is_multiple_of(BYSTANDER_ONE_IN) => &["beside"],
            Self::Miners { walk: false } => &["cheapest"],
            Self::Miners { walk: true } => &["cheapest", "others"],
        }
    }

    fn walks(self, player: u64) -> bool {
        !matches!(self, Self::Miners { walk: false } | Self::Idlers)
            || player.is_multiple_of(BYSTANDER_ONE_IN)
    }
}

fn rock_cells(price: u64, has_ore: bool) -> Cells {
    let at = Point { x: 250_000 + price as i32, y: 250_000 };
    Cells::numbered([Value::Point(at), Value::Int(price as i64), Value::Int(has_ore.into())])
}

struct Crowd {
    kind: Kind,
    rig: Rig,
    feed: Option<FeedId>,
    players: Vec<Row>,
    trees: Vec<Row>,
    rocks: Vec<Row>,
    /// For each player who has connected, the position of its last frame.
    seen: Vec<Position>,
    /// For each player, the frontier and the seal of its token.
    tokens: Vec<(Frontier, Vec<u8>)>,
    /// When each of the zone's transactions was made.
    made: Vec<Moment>,
    /// For each player, the positions of its steps that its frames have not passed.
    steps: Vec<Vec<Position>>,
    /// When a player last called, and how often each does.
    last_call: Moment,
    step_every: Duration,
    calls: u64,
    refusals: u64,
    frames: u64,
    /// When each player last called, and the longest that an answer has come after its player's last call.
    called: Vec<Moment>,
    longest_answer: Duration,
    /// How often a client was sent answers without a frame.
    lone_answers: u64,
    /// The longest that a bystander's step has waited for its frame.
    bystanders_delay: Duration,
    /// How often streams were reset, in a test that allows it.
    resets: Option<u64>,
    /// The thread has no time to spare, however little its own work takes.
    is_full: bool,
    /// The clients that were sent elsewhere.
    handed_over: Vec<(ConnectionId, Result<GatewayId, Dismissal>)>,
}

impl Crowd {
    fn new() -> Self {
        Self::of(Kind::Walkers)
    }

    fn of(kind: Kind) -> Self {
        Self::configured(kind, |_| {})
    }

    fn configured(kind: Kind, configure: impl FnOnce(&mut Config)) -> Self {
        Self::partly_connected(kind, PLAYERS, configure)
    }

    fn partly_connected(kind: Kind, connected: u64, configure: impl FnOnce(&mut Config)) -> Self {
        Self::in_world(1, kind, connected, configure)
    }

    /// The crowd is in the first of so many zones.
    fn in_world(zones: usize, kind: Kind, connected: u64, configure: impl FnOnce(&mut Config)) -> Self {
        let schema = zonedb_script::compile(&Sources::single(GAME), None).unwrap().schema;
        let scatter = |table, count| {
            let id = |key| RowId::new(schema.table_named(table).unwrap().id, Key(key));
            let at = |key: u64| Point {
                x: (10_000 + key * key * 7919 % 490_001) as i32,
                y: (10_000 + key * 104_729 % 490_001) as i32,
            };
            Vec::from_iter((0..count).map(|key| row(id(key), Value::Point(at(key)))))
        };
        let (players, trees) = (scatter("player", PLAYERS), scatter("tree", TREES));
        let rock = |key| Row {
            id: RowId::new(schema.table_named("rock").unwrap().id, Key(key)),
            cells: rock_cells(key, key >= BARE_ROCKS),
        };
        let rocks = (0..ROCKS).filter(|_| matches!(kind, Kind::Miners { .. })).map(rock).collect();
        let rig = Rig::among(vec![None; zones], schema, configure);
        let mut crowd = Self {
            kind,
            rig,
            feed: None,
            players,
            trees,
            rocks,
            seen: Vec::new(),
            tokens: vec![Default::default(); PLAYERS as usize],
            made: Vec::new(),
            last_call: Moment(0),
            step_every: STEP_EVERY,
            frames: 0,
            called: vec![Moment(0); PLAYERS as usize],
            longest_answer: Duration::ZERO,
            lone_answers: 0,
            calls: 0,
            refusals: 0,
            bystanders_delay: Duration::ZERO,
            resets: None,
            is_full: false,
            handed_over: Vec::new(),
            steps: vec![Vec::new(); PLAYERS as usize],
        };
        for _ in 0..connected {
            crowd.connect();
            crowd.play(Duration::from_millis(1), 1);
        }
        crowd
    }

    fn connect(&mut self) {
        self.rig.are_guests =
            self.kind == Kind::Guests && !(self.seen.len() as u64).is_multiple_of(BYSTANDER_ONE_IN);
        let client = self.rig.connect(self.seen.len() as u64, None);
        self.seen.push(self.head());
        for (id, query) in (1..).zip(self.kind.queries(client.0).iter().copied()) {
            let subscription =
                Subscription { id: SubscriptionId(id), query: query.into(), args: Cells::default() };
            self.rig.gateway.on_client(self.rig.now, client, ClientMessage::Subscribe(subscription));
        }
    }

    fn head(&self) -> Position {
        Position(self.made.len() as u64)
    }

    /// Plays on a machine that takes `slowness` times as long as the gateway counts.
    fn play(&mut self, span: Duration, slowness: u32) {
        let end = self.rig.now + span;
        while self.rig.now < end {
            let (now, before) = (self.rig.now, self.rig.gateway.metrics().work_nanos);
            self.rig.pong();
            self.make_calls();
            let due = self.rig.gateway.poll(now);
            self.carry_out();
            let work = Duration::from_nanos(self.rig.gateway.metrics().work_nanos - before) * slowness;
            self.rig.now =
                (now + work.max(Duration::from_micros(1))).max(due.min(now + Duration::from_millis(1)));
            self.rig.gateway.on_worked(if self.is_full { self.rig.now - now } else { work });
        }
    }

    /// Plays for so many seconds to settle, and then as many again with fresh counts. Returns the calls of those, and
    /// the longest delay.
    fn measure(&mut self, step_every_ms: u64, seconds: u64, slowness: u32) -> (u64, Duration) {
        self.step_every = Duration::from_millis(step_every_ms);
        self.play(Duration::from_secs(seconds), slowness);
        (self.refusals, self.frames, self.lone_answers, self.longest_answer, self.bystanders_delay) =
            Default::default();
        let (before, mut delay) = (self.calls, Duration::ZERO);
        for _ in 0..seconds * 100 {
            let next = Moment((self.rig.now.0 + 1).next_multiple_of(10_000));
            self.play(next - self.rig.now, slowness);
            delay = delay.max(self.longest_delay());
        }
        (self.calls - before, delay)
    }

    /// The players call in turn.
    fn make_calls(&mut self) {
        let now = self.rig.now;
        let gap = self.step_every / PLAYERS as u32;
        while self.last_call + gap <= now {
            self.last_call = self.last_call + gap;
            let (client, number) = (ConnectionId(self.calls % PLAYERS), self.calls / PLAYERS + 1);
            let (name, args, born) = ("step".into(), Cells::default(), Timestamp(now.0));
            let call = Call { number, name, args, settled_below: number, born };
            if self.kind.walks(client.0) {
                self.called[client.0 as usize] = now;
                self.rig.gateway.on_client(now, client, ClientMessage::Call(call));
            }
            self.calls += 1;
        }
    }

    /// Plays the node and the clients.
    fn carry_out(&mut self) {
        let effects = Vec::from_iter(self.rig.gateway.effects());
        let framed =
            |it: &Effect| if let Effect::Tell(id, ServerMessage::Frame(_)) = it { Some(*id) } else { None };
        let mut framed = Vec::from_iter(effects.iter().filter_map(framed));
        self.frames += framed.len() as u64;
        for effect in effects {
            match effect {
                Effect::Send(_, Message::Request(request)) => {
                    if let Ask::Call(call) = &request.ask {
                        self.commit_step(call.row.key().0 as usize);
                    }
                    let outcome = Outcome::Committed(Value::Bool(true));
                    let result = Ok(Answer::Done { shard: ZONE, position: self.head(), outcome });
                    let sent = RowsSent::Nothing(Frontier::default());
                    self.rig.hear(Message::Reply(Reply { ticket: request.ticket, result, sent }));
                }
                Effect::Send(_, Message::FeedRequest(FeedRequest::Open { feed, .. })) => {
                    self.send_feed_snapshot(feed)
                }
                Effect::Send(_, Message::FeedRequest(FeedRequest::Renew(feeds))) => {
                    let sent = feeds.into_iter().map(|feed| (feed, None)).collect();
                    self.rig.hear(Message::FeedEvent(FeedEvent::Sent(sent)));
                }
                Effect::Tell(client, ServerMessage::Frame(frame)) => {
                    if frame.reset.is_some() {
                        *self.resets.as_mut().expect("no stream is reset") += 1;
                    }
                    let (frontier, seal) = &mut self.tokens[client.0 as usize];
                    frontier.clone_from(&frame.frontier);
                    frame.update_seal(seal);
                    let seen = &mut self.seen[client.0 as usize];
                    *seen = frame.frontier.get(ZONE).unwrap_or(*seen);
                    for step in self.steps[client.0 as usize].extract_if(.., |step| step <= seen) {
                        if client.0.is_multiple_of(BYSTANDER_ONE_IN) {
                            let delay = self.rig.now - self.made[step.0 as usize - 1];
                            self.bystanders_delay = self.bystanders_delay.max(delay);
                        }
                    }
                }
                Effect::Tell(client, ServerMessage::Answer { answer, .. }) => {
                    self.refusals += u64::from(matches!(answer, zonedb_protocol::Answer::Refused(_)));
                    self.lone_answers += u64::from(!framed.contains(&client));
                    framed.push(client);
                    self.longest_answer =
                        self.longest_answer.max(self.rig.now - self.called[client.0 as usize]);
                }
                Effect::HandOver { id, to, .. } => self.handed_over.push((id, to)),
                _ => {}
            }
        }
    }

    fn send_feed_snapshot(&mut self, feed: FeedId) {
        let outline = Outline { position: self.head(), stamp: self.stamp(), ..Outline::default() };
        let rows = [&self.players[..], &self.trees, &self.rocks].concat();
        for (index, part) in (0..).zip([Part::Rows(rows), Part::End(outline)]) {
            self.rig.hear(Message::FeedEvent(FeedEvent::Part { feed, index, part, game_version: 1 }));
        }
        self.feed = Some(feed);
    }

    fn stamp(&self) -> Stamp {
        Stamp(self.made.last().map_or(0, |made| made.0) + self.head().0)
    }

    /// A player goes to and fro between two points that are 2 m apart.
    fn commit_step(&mut self, player: usize) {
        let Row { id, cells } = &mut self.players[player];
        let Place::At(from) = cells.place() else { unreachable!() };
        let new = Cells::numbered([Value::Point(Point { x: from.x ^ 2048, ..from })]);
        let update = |id: &RowId, cells: &mut Cells, new: Cells| Change::Update {
            id: *id,
            old: std::mem::replace(cells, new.clone()),
            new,
        };
        let mut changes = vec![update(id, cells, new)];
        if let Some(Row { id, cells }) =
            self.rocks.get_mut(BARE_ROCKS as usize).filter(|_| (player as u64).is_multiple_of(PLAYERS / 2))
        {
            changes.push(update(id, cells, rock_cells(BARE_ROCKS, player != 0)));
        }
        let changes = changes.into_iter().collect();
        self.made.push(self.rig.now);
        self.steps[player].push(Position(self.made.len() as u64));
        let (first, stamp) = (self.head(), self.stamp());
        let txns = codec::encode(&Txn { stamp, changes, ..Txn::default() }).into();
        let batch = Batch { first, count: 1, stamp, txns, ..Batch::default() };
        if let Some(feed) = self.feed {
            self.rig.hear(Message::FeedEvent(FeedEvent::Batch { feed, batch, game_version: 1 }));
        }
    }

    /// The age of the oldest transaction that some player's frames have not passed.
    fn longest_delay(&self) -> Duration {
        let oldest = self.seen.iter().min().and_then(|seen| self.made.get(seen.0 as usize));
        oldest.map_or(Duration::ZERO, |made| self.rig.now - *made)
    }
}

/// edges-1122. The turns of those in the thick of the crowd were too short for their steps, so they were left to the queue.
#[test]
fn no_part_of_a_crowd_falls_ever_further_behind_on_an_overloaded_gateway() {
    let mut crowd = Crowd::new();
    crowd.play(Duration::from_secs(10), 42);
    assert!(crowd.longest_delay() < Duration::from_secs(2), "{:?}", crowd.longest_delay());
    assert_eq!(crowd.refusals, 0);
}

/// edges-1122. They waited in the queue, while the sweep spent the gateway's time on the others.
#[test]
fn those_who_have_been_away_catch_up_on_a_gateway_that_has_no_time_to_spare() {
    let mut crowd = Crowd::new();
    let half = || (0..PLAYERS).step_by(2).map(ConnectionId);
    half().for_each(|client| crowd.rig.gateway.on_blocked(client));
    crowd.play(Duration::from_secs(4), 34);
    half().for_each(|client| crowd.rig.gateway.on_drained(crowd.rig.now, client));
    crowd.play(Duration::from_secs(12), 34);
    assert!(crowd.longest_delay() < Duration::from_secs(2), "{:?}", crowd.longest_delay());
    assert_eq!(crowd.refusals, 0);
}

#[test]
fn a_gateway_that_can_just_afford_a_crowds_steps_keeps_up_and_refuses_no_call() {
    let mut crowd = Crowd::new();
    crowd.play(Duration::from_secs(6), 28);
    assert!(crowd.longest_delay() < Duration::from_secs(1) && crowd.refusals == 0);
}

/// edges-1340. The miners' turns grew with the round, and the round with their turns.
#[test]
fn a_crowd_with_costly_queries_leaves_bystanders_a_quick_sweep() {
    let mut crowd = Crowd::of(Kind::Miners { walk: false });
    crowd.play(Duration::from_secs(8), 8);
    assert!(crowd.bystanders_delay < Duration::from_millis(300), "{:?}", crowd.bystanders_delay);
    assert!(crowd.steps[0].len() <= 1 && crowd.refusals == 0);
}

/// edges-1340. A slice for each of these miners would take 2 s a round.
#[test]
fn longer_turns_get_no_call_refused() {
    for walk in [false, true] {
        let mut crowd = Crowd::of(Kind::Miners { walk });
        crowd.play(Duration::from_secs(8), 16);
        assert_eq!(crowd.refusals, 0, "walk: {walk}");
        assert!(crowd.bystanders_delay < Duration::from_secs(2), "{:?}", crowd.bystanders_delay);
    }
}

/// edges-21. Each step of a player once took a frame, however late the gateway was.
#[test]
fn a_gateway_that_can_afford_one_frame_a_turn_carries_a_crowd() {
    let mut crowd = Crowd::new();
    crowd.play(Duration::from_secs(8), 44);
    let (delay, refusals) = (crowd.longest_delay(), crowd.refusals);
    assert!(
        delay < Duration::from_secs(2) && refusals == 0,
        "it cannot carry the crowd: {delay:?}, {refusals} refusals"
    );
}

#[test]
fn a_gateway_with_room_shortens_its_tick_and_lengthens_it_when_it_has_none() {
    let mut crowd = Crowd::new();
    for (slowness, is_full, delay_ms) in
        [(0, false, 0..26), (12, false, 45..108), (12, true, 60..144), (0, false, 0..26)]
    {
        crowd.is_full = is_full;
        crowd.measure(600, 2, slowness);
        assert!(delay_ms.contains(&crowd.bystanders_delay.as_millis()), "{:?}", crowd.bystanders_delay);
        assert_eq!(crowd.refusals, 0);
    }
}

/// Frames cost the edges and the clients too, so their rate is bounded from both sides.
#[test]
fn the_default_configuration_keeps_the_rate_of_frames_within_bounds() {
    let mut crowd = Crowd::new();
    for (step_every_ms, slowness, is_full, frames_a_second) in [
        (600, 0, false, 70..=80),
        (50, 0, false, 70..=80),
        (600, 12, false, 17..=19),
        (600, 12, true, 13..=14),
        (600, 0, false, 70..=80),
    ] {
        crowd.is_full = is_full;
        crowd.measure(step_every_ms, 1, slowness);
        crowd.measure(step_every_ms, 1, slowness);
        assert!(frames_a_second.contains(&(crowd.frames / PLAYERS)), "{} frames", crowd.frames);
    }
}

/// Here each player weighs as ten, so that room can shorten the tick only by a quarter.
#[test]
fn the_longest_tick_follows_how_often_players_call() {
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.tick_a_connection *= 10);
    for (step_every_ms, frames_a_second, tick_ms) in
        [(600, 18..=19, 54), (50, 29..=31, 33), (600, 18..=19, 54)]
    {
        crowd.measure(step_every_ms, 1, 0);
        crowd.measure(step_every_ms, 1, 0);
        let delay = crowd.bystanders_delay;
        assert!(frames_a_second.contains(&(crowd.frames / PLAYERS)), "{} frames", crowd.frames);
        // A player whose place in the sweep changes can wait for up to two ticks once.
        assert!(delay < Duration::from_millis(2 * tick_ms), "{delay:?}");
    }
}

#[test]
fn only_the_answers_of_players_who_call_often_wait_for_a_frame() {
    let mut crowd = Crowd::new();
    for (step_every_ms, lone_percent_max, wait_ms_max) in [(600, 100, 2), (50, 15, 40)] {
        crowd.measure(step_every_ms, 1, 0);
        let (calls, _) = crowd.measure(step_every_ms, 1, 0);
        assert!(crowd.lone_answers * 100 <= calls * lone_percent_max, "{} of {calls}", crowd.lone_answers);
        assert!(crowd.longest_answer < Duration::from_millis(wait_ms_max), "{:?}", crowd.longest_answer);
    }
}

/// edges-21. The gateway took every call as long as its rounds were short, and left the frames to a queue.
#[test]
fn the_answers_of_players_who_call_seldom_wait_for_a_frame_if_the_operator_asks() {
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.answers_wait = true);
    crowd.measure(600, 1, 0);
    let (calls, _) = crowd.measure(600, 1, 0);
    assert!(calls > 0 && crowd.lone_answers * 100 <= calls * 15, "{} of {calls}", crowd.lone_answers);
    assert!(crowd.longest_answer < Duration::from_millis(100), "{:?}", crowd.longest_answer);
}

#[test]
fn a_flood_is_refused_before_streams_fall_behind_and_leaves_no_trace() {
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.least_calls_a_second = 1);
    let (calls, delay) = crowd.measure(50, 5, 16);
    assert!(delay < Duration::from_secs(3), "{delay:?}");
    assert!((calls / 10..calls * 9 / 10).contains(&crowd.refusals), "{} of {calls}", crowd.refusals);
    assert!(crowd.lone_answers < calls / 5, "{} packets for {calls} answers", crowd.lone_answers);
    let (_, delay) = crowd.measure(600, 3, 2);
    assert!(delay < Duration::from_millis(144) && crowd.refusals == 0, "{delay:?}");
}

/// edges-21. All calls were refused after a long round and taken after a short one, which made the next one long.
#[test]
fn an_overloaded_gateway_takes_calls_at_a_steady_rate() {
    for (step_every_ms, slowness) in [(50, 16), (300, 48)] {
        let mut crowd = Crowd::configured(Kind::Walkers, |config| config.least_calls_a_second = 1);
        crowd.measure(step_every_ms, 4, slowness);
        let taken = Vec::from_iter((0..12).map(|_| {
            let before = crowd.calls - crowd.refusals;
            crowd.play(Duration::from_millis(500), slowness);
            crowd.calls - crowd.refusals - before
        }));
        let (least, most) = (taken.iter().min().unwrap(), taken.iter().max().unwrap());
        assert!(crowd.refusals > 0 && 2 * least > *most, "{taken:?}");
    }
}

/// edges-21. A client was handed over only in its turn, so a late gateway gathered a crowd that marched through its region.
#[test]
fn a_late_gateway_hands_clients_over_without_waiting_for_their_turns() {
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.lane_connections = 1);
    crowd.step_every = Duration::from_secs(2);
    // How slow a machine must be for rounds of over 5 s depends on what frames cost.
    let has_long_rounds = |slowness: &u32| {
        crowd.play(Duration::from_secs(12), *slowness);
        crowd.rig.gateway.metrics().tick > Duration::from_secs(5)
    };
    let slowness = (300..1000).step_by(50).find(has_long_rounds).expect("no round took 5 s");
    assert_eq!(crowd.rig.gateway.metrics().connections, PLAYERS);
    crowd.rig.gateway.on_edge_input(crowd.rig.now, crate::rig::spread_to(2));
    crowd.play(Duration::from_secs(5), slowness);
    assert_eq!(crowd.rig.gateway.metrics().connections, 0);
}

#[test]
fn streams_keep_their_mirror_between_turns_that_are_far_apart() {
    let mut crowd = Crowd::partly_connected(Kind::Walkers, 64, |_| {});
    crowd.step_every = Duration::from_secs(1_000_000);
    crowd.play(Duration::from_secs(2), 1);
    crowd.rig.now = crowd.rig.now + Duration::from_secs(40);
    crowd.play(Duration::from_secs(2), 1);
    assert_eq!(crowd.rig.gateway.metrics().feed_snapshots, 1);
}

/// edges-21. Those who had stayed kept their half of the thread, and so their prompt frames and all their calls.
#[test]
fn those_who_have_been_away_catch_up_while_the_others_call_often() {
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.least_calls_a_second = 1);
    let most = || (0..PLAYERS).filter(|player| player % 5 > 0).map(ConnectionId);
    crowd.step_every = Duration::from_millis(200);
    most().for_each(|client| crowd.rig.gateway.on_blocked(client));
    crowd.play(Duration::from_secs(4), 1);
    most().for_each(|client| crowd.rig.gateway.on_drained(crowd.rig.now, client));
    crowd.play(Duration::from_secs(6), 24);
    assert!(crowd.longest_delay() < Duration::from_secs(1), "{:?}", crowd.longest_delay());
}

fn guests_leave_others_prompt(parks: bool, slowness: u32) {
    let mut crowd = Crowd::configured(Kind::Guests, |config| config.parks = parks);
    let (_, guests_delay) = crowd.measure(600, 3, slowness);
    assert!(guests_delay > Duration::from_millis(200), "{guests_delay:?}");
    let bystanders_delay = crowd.bystanders_delay;
    assert!(
        bystanders_delay < guests_delay / 3,
        "bystanders wait {bystanders_delay:?}, and guests {guests_delay:?}"
    );
}

#[test]
fn guests_that_each_keep_within_their_entitlement_cannot_together_make_others_late() {
    guests_leave_others_prompt(false, 42);
    guests_leave_others_prompt(true, 52);
}

/// groups-1.
#[test]
fn guests_in_groups_that_just_overload_a_gateway_cannot_make_others_late() {
    guests_leave_others_prompt(true, 42);
}

#[test]
fn a_huge_group_is_interrupted_and_all_its_members_are_served() {
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.lane_connections = PLAYERS as usize);
    crowd.measure(600, 1, 0);
    (0..5 * PLAYERS).for_each(|step| crowd.commit_step((step % PLAYERS) as usize));
    let (before, mut longest_turn) = (crowd.rig.gateway.metrics(), 0);
    rare::take();
    for _ in 0..50 {
        let work = crowd.rig.gateway.metrics().work_nanos;
        crowd.rig.now = crowd.rig.now + Duration::from_millis(2);
        crowd.rig.gateway.poll(crowd.rig.now);
        crowd.carry_out();
        longest_turn = longest_turn.max(crowd.rig.gateway.metrics().work_nanos - work);
    }
    let after = crowd.rig.gateway.metrics();
    assert!(rare::take().contains_key("gateway: a group is interrupted"));
    assert!(after.work_nanos - before.work_nanos > 15_000_000 && longest_turn < 9_000_000, "{longest_turn}");
    assert_eq!(crowd.longest_delay(), Duration::ZERO);
}

#[test]
fn those_who_leave_or_are_unparked_do_not_split_their_groups() {
    let mut crowd = Crowd::new();
    crowd.measure(600, 2, 0);
    let groups_in_a_round = |crowd: &mut Crowd| {
        (0..PLAYERS).step_by(4).for_each(|player| crowd.commit_step(player as usize));
        let before = crowd.rig.gateway.metrics().groups;
        crowd.rig.now = crowd.rig.now + Duration::from_millis(100);
        for _ in 0..200 {
            crowd.rig.now = crowd.rig.now + Duration::from_micros(50);
            crowd.rig.gateway.poll(crowd.rig.now);
            crowd.carry_out();
        }
        crowd.rig.gateway.metrics().groups - before
    };
    let usual = groups_in_a_round(&mut crowd);
    for player in (1..PLAYERS).step_by(4) {
        crowd.rig.gateway.on_disconnect(crowd.rig.now, ConnectionId(player));
        crowd.rig.gateway.on_blocked(ConnectionId(player + 1));
    }
    let groups = groups_in_a_round(&mut crowd);
    assert!(usual > 0 && groups <= 2 * usual, "{groups} groups, against {usual}");
}

#[test]
fn streams_stay_in_their_groups_while_their_edge_is_full() {
    let mut crowd = Crowd::new();
    crowd.measure(600, 1, 0);
    let before = crowd.rig.gateway.metrics();
    for (is_full, milliseconds) in (100..160).step_by(7).flat_map(|span| [(true, span), (false, 50)]) {
        crowd
            .rig
            .gateway
            .on_edge_input(crowd.rig.now, zonedb_edge::Input::Congested(crate::rig::EDGE, is_full));
        crowd.play(Duration::from_millis(milliseconds), 0);
    }
    let after = crowd.rig.gateway.metrics();
    let (frames, in_groups) =
        (after.frames - before.frames, after.frames_in_groups - before.frames_in_groups);
    assert!(frames >= PLAYERS && frames - in_groups < PLAYERS / 10, "{in_groups} of {frames}");
}

#[test]
fn saturated_edges_pause_all_turns_but_not_for_ever() {
    let mut crowd = Crowd::new();
    crowd.measure(600, 1, 0);
    let mut frames_in = |milliseconds, are_saturated| {
        let before = crowd.rig.gateway.metrics().frames;
        crowd.rig.gateway.set_edges_saturated(are_saturated);
        crowd.play(Duration::from_millis(milliseconds), 0);
        crowd.rig.gateway.metrics().frames - before
    };
    assert_eq!(frames_in(100, true), 0);
    assert!(frames_in(300, false) >= PLAYERS);
    assert!(frames_in(600, true) >= PLAYERS, "edges that have stopped must not stop the others' clients");
}

#[test]
fn an_answer_does_not_wait_on_for_a_frame_that_turns_out_to_be_late() {
    // Every answer waits for the lane that is being served, so lanes are short here.
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.lane_connections = 2);
    crowd.measure(600, 1, 0);
    for slowness in [2, 48, 2, 48] {
        crowd.play(Duration::from_millis(700), slowness);
    }
    assert!(crowd.bystanders_delay > Duration::from_millis(150), "{:?}", crowd.bystanders_delay);
    assert!(crowd.longest_answer < Duration::from_millis(50), "{:?}", crowd.longest_answer);
}

#[test]
fn the_clients_of_a_failed_gateway_bring_their_usual_calls_with_them() {
    let mut crowd = Crowd::partly_connected(Kind::Walkers, PLAYERS / 2, |it| it.least_calls_a_second = 1);
    crowd.play(Duration::from_secs(5), 16);
    (0..PLAYERS / 2).for_each(|_| crowd.connect());
    // The machine is busy with their handshakes and mirrors for a while, which the gateway does not count.
    crowd.play(Duration::from_secs(2), 60);
    crowd.play(Duration::from_secs(4), 16);
    assert_eq!(crowd.refusals, 0);
    assert!(crowd.longest_delay() < Duration::from_millis(500), "{:?}", crowd.longest_delay());
}

#[test]
fn idle_connections_hardly_lengthen_the_tick() {
    let mut crowd = Crowd::of(Kind::Idlers);
    crowd.measure(600, 3, 1);
    assert!(crowd.bystanders_delay < Duration::from_millis(25), "{:?}", crowd.bystanders_delay);
}

/// edges-21. The gateway keeps up with fewer calls, so refusing more would keep its clients current.
#[test]
#[should_panic(expected = "clients are far behind")]
fn a_deep_overload_leaves_no_client_far_behind() {
    let mut crowd = Crowd::new();
    let (_, calm) = crowd.measure(10_000, 5, 150);
    assert!(calm < Duration::from_secs(3), "{calm:?}");
    crowd.step_every = Duration::from_millis(300);
    for second in 1..=30 {
        crowd.play(Duration::from_secs(1), 150);
        let delay = crowd.longest_delay();
        assert!(delay < Duration::from_secs(6), "clients are far behind: {delay:?} after {second} s");
    }
}
