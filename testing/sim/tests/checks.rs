//! The checker's verdicts on short records that are written by hand. Each looks at one promise only.

use std::sync::Arc;
use std::time::Duration;
use zonedb_checker::{Detail, Event, Outage, Promise, Record, Rules, Setting, ShardLog, Transcript, check};
use zonedb_format::leg;
use zonedb_format::log::{
    Batch, Cause, Change, Fate, RowMessage, RowMessageId, RowTransfer, Sent, Story, TimerRequest, Transit,
    Txn,
};
use zonedb_model::borders::Search;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Interval, TickRun};
use zonedb_model::*;
use zonedb_protocol::*;
use zonedb_script::Sources;

const GAME: &str = r#"
import { call, onAdmit, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), friend: t.key().optional() });
export const act = call(player, {}, () => {});
export const me = query({}, (q) => q.from(player).keys(q.caller));
export const friend = query({}, (q) => q.from(player).keys(q.row(player, q.caller).friend));
export const admit = onAdmit(player, () => {});
"#;
const GRID: Grid = Grid { columns: 3, rows: 1, zone_mm: 1000 };
const EPOCH: Timestamp = Timestamp(1 << 50);
const ZONES: [ShardId; 3] = [ShardId(0), ShardId(1), ShardId(2)];
const ME: Key = Key(1);

fn ms(count: u64) -> Moment {
    Moment(count * 1000)
}

fn wall(now: Moment) -> Timestamp {
    Timestamp(EPOCH.0 + now.0)
}

fn schema_of(game: &str) -> Schema {
    zonedb_script::compile(&Sources::single(game), None).unwrap().schema
}

fn player(key: Key, zone: ShardId) -> Row {
    let at = Value::Point(Point { x: 500 + 1000 * i32::from(zone.0), y: 500 });
    Row { id: RowId::new(TableId(0), key), cells: Cells::numbered([at]) }
}

fn key_at_home_in(zone: ShardId) -> Key {
    (100..).map(Key).find(|key| GRID.home(*key) == zone).unwrap()
}

fn subscription(query: &str) -> Subscription {
    Subscription { id: SubscriptionId(1), query: query.into(), args: Cells::default() }
}

/// A world whose clients may wait for 3 s. Its first client is `ME`, whose row is in the first zone.
struct Scene(Record);

impl Scene {
    fn new(game: &str) -> Self {
        let mut setting = Setting::new(GRID, schema_of(game), Rules::Any, Duration::from_secs(60), EPOCH);
        setting.patience = Some(Duration::from_secs(3));
        let logs = ZONES.map(|shard| ShardLog { shard, ..ShardLog::default() }).into();
        let clients =
            [ME, Key(2)].map(|key| Transcript::new(key, SessionId(key.0), Detail::Everything)).into();
        let mut scene = Self(Record { setting, logs, clients });
        scene.commit(ms(1), ZONES[0], Change::Insert(player(ME, ZONES[0])));
        scene
    }

    fn commit(&mut self, now: Moment, zone: ShardId, change: Change) -> At {
        self.log(now, zone, Some(change), Story { time: wall(now), ..Story::default() });
        At { shard: zone, position: Position(self.0.logs[usize::from(zone.0)].batches.len() as u64) }
    }

    /// A transaction of the first zone that changes no row. Its writer's clock reads `clock`.
    fn tell(&mut self, clock: Moment, story: Story) {
        let now = ms(self.0.logs[0].batches.len() as u64 + 1);
        self.log(now, ZONES[0], None, Story { time: wall(clock), ..story });
    }

    fn log(&mut self, now: Moment, zone: ShardId, change: Option<Change>, story: Story) {
        let log = &mut self.0.logs[usize::from(zone.0)];
        let txn = Txn { stamp: Stamp(wall(now).0), changes: change.into_iter().collect(), ..Txn::default() };
        let (txns, stories) = (codec::encode(&txn).into(), codec::encode(&story).into());
        let first = Position(log.batches.len() as u64 + 1);
        log.batches.push(Batch { first, count: 1, stamp: txn.stamp, txns, stories, ..Batch::default() });
    }

    fn update(&mut self, now: Moment, column: u8, [old, new]: [Value; 2]) {
        let [old, new] = [old, new].map(|value| Cells::new([(ColumnId(column), value)]));
        self.commit(now, ZONES[0], Change::Update { id: player(ME, ZONES[0]).id, old, new });
    }

    fn stop(&mut self, zone: ShardId) {
        self.0.setting.outages = vec![Outage { shard: Some(zone), from: ms(900), until: ms(9000) }];
    }

    fn send(&mut self, now: Moment, message: ClientMessage) {
        self.0.clients[0].sent(now, &message);
    }

    fn receive(&mut self, now: Moment, message: ServerMessage) {
        self.0.clients[0].received(now, &message);
    }

    fn connect(&mut self, now: Moment, token: Option<Token>) {
        self.connect_with_floors(now, token, Frontier::default());
    }

    fn connect_with_floors(&mut self, now: Moment, token: Option<Token>, floors: Frontier) {
        self.greet(now, token, floors, Features::default());
    }

    fn greet(&mut self, now: Moment, token: Option<Token>, floors: Frontier, features: Features) {
        let (credential, answered) = Default::default();
        let (session, known) = (SessionId(ME.0), None);
        let hello = Hello {
            credential,
            session,
            connection: 0,
            redirected: false,
            known,
            floors,
            answered,
            token,
            features,
        };
        self.send(now, ClientMessage::Hello(Box::new(hello)));
        let (history, time) = (HistoryId(1), EPOCH);
        let welcome = Welcome {
            caller: ME,
            credential: None,
            history,
            grid: GRID,
            time,
            game_version: 1,
            schema: None,
        };
        self.receive(now, ServerMessage::Welcome(Box::new(welcome)));
    }

    /// A snapshot at the head of the first zone. Its rows are left out. Returns its token.
    fn snapshot(&mut self, now: Moment, query: &str, reset: Option<Reset>) -> Token {
        let frontier = Frontier::from_iter([(ZONES[0], Position(self.0.logs[0].batches.len() as u64))]);
        let seal = bytes::Bytes::from(now.0.to_le_bytes().to_vec());
        let sections = vec![Section { subscription: SubscriptionId(1), fresh: true, ops: Ops::default() }];
        let frame =
            Frame { reset, frontier: frontier.clone(), seal: seal.clone(), sections, ..Frame::default() };
        self.receive(now, ServerMessage::Frame(frame));
        Token { subscriptions: vec![subscription(query)], frontier, seal }
    }

    /// A frame at the heads of the first two zones.
    fn frame(&mut self, now: Moment, fresh: bool, ops: &[Op]) {
        self.frame_over(&[0, 1], now, fresh, ops);
    }

    /// The client subscribes at the heads of the first two zones, and gets these rows.
    fn watch(&mut self, query: &str, rows: &[Op]) {
        self.connect(ms(500), None);
        self.send(ms(500), ClientMessage::Subscribe(subscription(query)));
        self.frame(ms(510), true, rows);
    }

    fn frame_over(&mut self, zones: &[usize], now: Moment, fresh: bool, ops: &[Op]) {
        let head = |zone: usize| (ZONES[zone], Position(self.0.logs[zone].batches.len() as u64));
        let mut packed = Vec::new();
        ops.iter().for_each(|op| op.pack(ColumnSet::ALL, &mut packed));
        let sections = vec![Section { subscription: SubscriptionId(1), fresh, ops: Ops(packed.into()) }];
        let frontier = zones.iter().copied().map(head).collect();
        self.receive(now, ServerMessage::Frame(Frame { frontier, sections, ..Frame::default() }));
    }

    fn subscribe(&mut self, query: &str) -> Token {
        self.connect(ms(10), None);
        self.send(ms(10), ClientMessage::Subscribe(subscription(query)));
        self.snapshot(ms(20), query, None)
    }

    /// A client that takes partial resets subscribes to `me` after these answers, and a publish redefines that query.
    fn redefine(&mut self, answers: &[At]) {
        self.greet(ms(10), None, Frontier::default(), Features::PARTIAL_RESETS);
        for (number, &At { shard, position }) in (1..).zip(answers) {
            let answer = Answer::Committed { shard, position, value: Value::Null };
            self.receive(ms(10), ServerMessage::Answer { number, answer });
        }
        self.send(ms(10), ClientMessage::Subscribe(subscription("me")));
        self.snapshot(ms(20), "me", None);
        let other = Subscription { id: SubscriptionId(2), ..subscription("friend") };
        self.send(ms(90), ClientMessage::Subscribe(other));
        let redefined = GAME
            .replace("q.from(player).keys(q.caller)", r#"q.from(player.without("friend")).keys(q.caller)"#);
        self.receive(ms(100), ServerMessage::Game { version: 2, schema: Arc::new(schema_of(&redefined)) });
    }

    fn drop_result(&mut self, now: Moment) {
        let (frontier, ended) = (Frontier::from_iter([(ZONES[0], Position(1))]), vec![SubscriptionId(1)]);
        self.receive(now, ServerMessage::Frame(Frame { frontier, ended, ..Frame::default() }));
    }

    /// The second client kicks the first, and hears after 1,010 ms that this has committed.
    fn kick(&mut self) {
        let answer = Answer::Committed { shard: ZONES[0], position: Position(1), value: Value::Null };
        self.0.clients[1].push(ms(1000), &Event::Kicks { number: 1, player: ME, ban: Duration::ZERO });
        self.0.clients[1].push(ms(1010), &Event::Reported { number: 1, answer });
        self.0.setting.due = Some(ms(30_000));
    }

    fn be_sent_away(&mut self, now: Moment) {
        self.receive(now, ServerMessage::Goodbye(Error::new(ErrorCode::Forbidden, "kicked")));
    }

    fn breaks(&self, promise: Promise) -> bool {
        check(&self.0).broken.contains_key(&promise)
    }
}

#[test]
fn l3_excuses_a_stream_whose_column_named_a_row_in_a_stopped_zone_for_a_while() {
    for (stopped, is_late) in [(ZONES[1], false), (ZONES[2], true)] {
        // The friend's home is no excuse, since the friend exists.
        let (mut scene, friend) = (Scene::new(GAME), key_at_home_in(ZONES[2]));
        let neighbour = key_at_home_in(ZONES[0]);
        let [named, other] = [friend, neighbour].map(|key| Value::Int(key.0 as i64));
        scene.commit(ms(2), ZONES[1], Change::Insert(player(friend, ZONES[1])));
        scene.update(ms(3), 1, [Value::Null, other.clone()]);
        scene.subscribe("friend");
        scene.stop(stopped);
        scene.commit(ms(1000), ZONES[0], Change::Insert(player(neighbour, ZONES[0])));
        scene.update(ms(1001), 1, [other.clone(), named.clone()]);
        scene.update(ms(8000), 1, [named, other]);
        scene.snapshot(ms(9000), "friend", Some(Reset::Expired));
        assert_eq!(scene.breaks(Promise::L3), is_late);
    }
}

#[test]
fn l3_excuses_a_stream_whose_row_left_for_a_stopped_zone_though_the_next_frame_is_a_reset() {
    for (stopped, is_late) in [(ZONES[1], false), (ZONES[2], true)] {
        let mut scene = Scene::new(GAME);
        scene.subscribe("me");
        scene.stop(stopped);
        scene.update(ms(1000), 1, [Value::Null, Value::Int(5)]);
        let transit = Transit { row: player(ME, ZONES[1]), to: ZONES[1], seq: Seq(1) };
        scene.commit(ms(1001), ZONES[0], Change::Depart { transit, old: Some(player(ME, ZONES[0]).cells) });
        scene.snapshot(ms(9000), "me", Some(Reset::Expired));
        assert_eq!(scene.breaks(Promise::L3), is_late);
    }
}

/// The client's stream has the second zone until a frame that comes at `leaves` ms. At `comes` ms, the next frame brings
/// a change of the first zone that was made at 1 s.
fn blames_a_stream_that_left_a_zone(stopped: ShardId, leaves: u64, comes: u64) -> bool {
    let mut scene = Scene::new(GAME);
    scene.watch("me", &[]);
    scene.stop(stopped);
    scene.update(ms(1000), 1, [Value::Null, Value::Int(5)]);
    let [frontier, left] =
        [(0, 1), (1, 0)].map(|(zone, at)| Frontier::from_iter([(ZONES[zone], Position(at))]));
    scene.receive(ms(leaves), ServerMessage::Frame(Frame { frontier, left, ..Frame::default() }));
    scene.frame_over(&[0], ms(comes), false, &[]);
    scene.breaks(Promise::L3)
}

/// Bug x-backlog-behind-a-stopped-zone.
#[test]
fn l3_excuses_a_frame_that_follows_promptly_on_one_that_a_stopped_zone_held_up() {
    assert!(!blames_a_stream_that_left_a_zone(ZONES[1], 9100, 9101));
}

#[test]
fn l3_is_broken_if_that_frame_came_in_time_or_long_before_or_passed_no_stopped_zone() {
    assert!(blames_a_stream_that_left_a_zone(ZONES[1], 3900, 4300));
    assert!(blames_a_stream_that_left_a_zone(ZONES[1], 9100, 12_200));
    assert!(blames_a_stream_that_left_a_zone(ZONES[2], 9100, 9101));
}

/// The shared shard stops with a version that the client lacks. A frame brings just that at `arrives` ms, and the next
/// brings a change that was made at 1 s.
#[test]
fn l3_excuses_a_frame_that_follows_promptly_on_the_version_of_the_shared_tables_that_it_needed() {
    for (is_used, arrives, comes, is_broken) in [
        (true, 9100, 9101, false),
        (false, 9100, 9101, true),
        (true, 3900, 4300, true),
        (true, 9100, 12_200, true),
    ] {
        let game =
            GAME.replace("query, t,", "query, shared, t,") + "export const price = shared({ id: t.key() });";
        let (mut scene, shard) = (Scene::new(&game), GRID.shared_shard());
        scene.0.logs.push(ShardLog { shard, ..ShardLog::default() });
        scene.subscribe("me");
        let frame = |zone, shared| {
            let frontier = Frontier::from_iter([(ZONES[0], Position(zone)), (shard, Position(shared))]);
            ServerMessage::Frame(Frame { frontier, ..Frame::default() })
        };
        scene.receive(ms(40), frame(1, 0));
        let reading = |now, is_read: bool| {
            let reads = Frontier::from_iter(is_read.then_some((shard, Position(1))));
            Story { time: wall(now), reads, ..Story::default() }
        };
        scene.log(ms(800), shard, None, reading(ms(800), true));
        scene.stop(shard);
        scene.log(ms(950), ZONES[0], None, reading(ms(950), is_used));
        scene.update(ms(1000), 1, [Value::Null, Value::Int(5)]);
        scene.receive(ms(2000), ServerMessage::Stalled(vec![shard]));
        scene.receive(ms(arrives), frame(1, 1));
        scene.receive(ms(comes), frame(3, 1));
        assert_eq!(scene.breaks(Promise::L3), is_broken, "{is_used} {arrives} {comes}");
    }
}

/// The client's friend leaves for the second zone. The client gives up its query of that friend at `gives_up` ms,
/// and at 8 s gets a reset with a change of its own row that was made at 1 s. With `is_split`, a frame just before that ends
/// the query, as when a backlog takes several frames.
fn blames_a_stream_that_gave_up_a_query(stopped: ShardId, gives_up: u64, is_split: bool) -> bool {
    let (mut scene, friend) = (Scene::new(GAME), key_at_home_in(ZONES[0]));
    scene.commit(ms(2), ZONES[0], Change::Insert(player(friend, ZONES[0])));
    scene.update(ms(3), 1, [Value::Null, Value::Int(friend.0 as i64)]);
    let (frontier, id) = (scene.subscribe("me").frontier, SubscriptionId(2));
    scene.send(ms(30), ClientMessage::Subscribe(Subscription { id, ..subscription("friend") }));
    let sections = vec![Section { subscription: id, fresh: true, ops: Ops::default() }];
    let empty = Frame { frontier, ..Frame::default() };
    scene.receive(ms(40), ServerMessage::Frame(Frame { sections, ..empty.clone() }));

    scene.stop(stopped);
    let transit = Transit { row: player(friend, ZONES[1]), to: ZONES[1], seq: Seq(1) };
    scene.commit(ms(950), ZONES[0], Change::Depart { transit, old: Some(player(friend, ZONES[0]).cells) });
    scene.update(ms(1000), 0, [500, 600].map(|x| Value::Point(Point { x, y: 500 })));
    scene.send(ms(gives_up), ClientMessage::Unsubscribe(id));
    let mut ended = vec![id];
    if is_split {
        scene.receive(ms(8000), ServerMessage::Frame(Frame { ended: std::mem::take(&mut ended), ..empty }));
    }
    let frame = Frame {
        reset: Some(Reset::Expired),
        frontier: Frontier::from_iter([(ZONES[0], Position(5))]),
        sections: vec![Section { subscription: SubscriptionId(1), fresh: true, ops: Ops::default() }],
        ended,
        ..Frame::default()
    };
    scene.receive(ms(8000), ServerMessage::Frame(frame));
    scene.breaks(Promise::L3)
}

/// Bug checks-2560.
#[test]
fn l3_excuses_a_stream_until_it_gives_up_the_query_that_touches_a_stopped_zone() {
    for is_split in [false, true] {
        let is_blamed = blames_a_stream_that_gave_up_a_query(ZONES[1], 7970, is_split);
        assert!(!is_blamed, "a stream that touched the stopped zone was blamed");
    }
}

#[test]
fn l3_is_broken_if_a_query_was_given_up_long_before_or_touched_no_stopped_zone() {
    for is_split in [false, true] {
        assert!(blames_a_stream_that_gave_up_a_query(ZONES[1], 4500, is_split));
        assert!(blames_a_stream_that_gave_up_a_query(ZONES[2], 7970, is_split));
    }
}

#[test]
fn c7_is_broken_by_a_row_transfer_that_is_logged_twice_or_lands_while_it_is_not_on_its_way() {
    use Change::{Give, Land};
    let owner = |key| player(Key(key), ZONES[1]).id;
    let row_transfer = RowTransfer {
        caller: ME,
        session: SessionId(1),
        position: Position(2),
        owner: owner(2),
        via: ZONES[1],
    };
    let other = RowTransfer { owner: owner(3), ..row_transfer };
    // Each case has the row transfers that are on their way when the record begins, and the changes that follow.
    for (open, changes, is_broken) in [
        (&[][..], &[Give(row_transfer)][..], false),
        (&[], &[Give(row_transfer), Land(row_transfer)], false),
        (&[], &[Give(row_transfer), Give(other), Land(other), Land(row_transfer)], false),
        (&[row_transfer], &[Land(row_transfer)], false),
        (&[], &[Land(row_transfer)], true),
        (&[], &[Give(row_transfer), Give(row_transfer)], true),
        (&[], &[Give(row_transfer), Land(other)], true),
        (&[], &[Give(row_transfer), Land(row_transfer), Land(row_transfer)], true),
        (&[row_transfer], &[Give(row_transfer)], true),
    ] {
        let mut scene = Scene::new(GAME);
        scene.0.logs[0].start.outline.row_transfers = open.into();
        (2..).zip(changes).for_each(|(now, change)| _ = scene.commit(ms(now), ZONES[0], change.clone()));
        assert_eq!(scene.breaks(Promise::C7), is_broken, "{changes:?} after {open:?}");
    }
}

/// Bug checks-999.
#[test]
fn l1_is_broken_by_a_message_that_is_still_being_passed_on_if_it_was_first_sent_before_it_was_due() {
    for (first_sent, is_taken, is_broken) in [(1000, false, true), (1000, true, false), (6000, false, false)]
    {
        let (mut scene, row) = (Scene::new(GAME), player(ME, ZONES[0]).id);
        scene.0.setting.due = Some(ms(5000));
        let id = RowMessageId { shard: ZONES[0], position: Position(2), index: 0 };
        let (handler, args) = ("note".into(), Cells::default());
        let row_message =
            RowMessage { id, from: row, to: row, handler, args, origin: None, leg: leg::Leg::Sent };
        let sending = || Story {
            sent: vec![Sent { row_message: row_message.clone(), via: ZONES[0] }],
            ..Story::default()
        };
        let cause = |fate| Cause::Message { row_message: row_message.clone(), fate };
        scene.tell(ms(first_sent), sending());
        scene.tell(ms(7000), Story { cause: cause(Fate::Forwarded), ..sending() });
        if is_taken {
            scene.tell(ms(8000), Story { cause: cause(Fate::Handled), ..Story::default() });
        }
        assert_eq!(scene.breaks(Promise::L1), is_broken);
    }
}

#[test]
fn l3_is_broken_by_the_refusal_of_a_call_that_touches_no_stopped_zone() {
    // The row is in the first zone, and any of them may be its home.
    for zone in ZONES {
        let mut scene = Scene::new(GAME);
        scene.stop(zone);
        let call =
            Call { number: 1, name: "act".into(), args: Cells::default(), settled_below: 1, born: EPOCH };
        scene.send(ms(5000), ClientMessage::Call(call));
        let answer = Answer::Refused(Error::new(ErrorCode::Unavailable, "the zone cannot commit now"));
        scene.receive(ms(6500), ServerMessage::Answer { number: 1, answer });
        assert_eq!(scene.breaks(Promise::L3), zone != ZONES[0]);
    }
}

/// Bug x-checker-forgets-a-shared-read.
#[test]
fn l3_excuses_only_a_call_that_reads_shared_tables_and_only_while_no_node_has_a_copy() {
    for (reader, lacks_copies) in [("act", true), ("act", false), ("other", true)] {
        let mut scene = Scene::new(GAME);
        scene.stop(GRID.shared_shard());
        let setting = &mut scene.0.setting;
        setting.shared_readers.push(reader.into());
        setting.outages_without_copies.extend(setting.outages.iter().filter(|_| lacks_copies));
        let call =
            Call { number: 1, name: "act".into(), args: Cells::default(), settled_below: 1, born: EPOCH };
        scene.send(ms(5000), ClientMessage::Call(call));
        let answer = Answer::Refused(Error::new(ErrorCode::Unavailable, "the zone cannot commit now"));
        scene.receive(ms(6500), ServerMessage::Answer { number: 1, answer });
        assert_eq!(scene.breaks(Promise::L3), (reader, lacks_copies) != ("act", true));
    }
}

#[test]
fn l3_does_not_excuse_a_slow_call_by_a_stopped_zone_that_its_row_has_left() {
    let mut scene = Scene::new(GAME);
    scene.commit(ms(0), ZONES[1], Change::Insert(player(ME, ZONES[1])));
    scene.commit(ms(0), ZONES[1], Change::Delete(player(ME, ZONES[1])));
    scene.stop(ZONES[1]);
    let call = Call { number: 1, name: "act".into(), args: Cells::default(), settled_below: 1, born: EPOCH };
    scene.send(ms(5000), ClientMessage::Call(call));
    scene.receive(ms(8500), ServerMessage::Answer { number: 1, answer: Answer::Unknown });
    assert!(scene.breaks(Promise::L3));
}

#[test]
fn s6_allows_a_reset_for_a_token_from_before_a_query_was_redefined_and_not_for_a_later_one() {
    for is_from_before in [true, false] {
        let mut scene = Scene::new(GAME);
        let before = scene.subscribe("me");
        let redefined = GAME
            .replace("q.from(player).keys(q.caller)", r#"q.from(player.without("friend")).keys(q.caller)"#);
        scene.receive(ms(100), ServerMessage::Game { version: 2, schema: Arc::new(schema_of(&redefined)) });
        let after = scene.snapshot(ms(100), "me", Some(Reset::Redefined));
        scene.connect(ms(200), Some(if is_from_before { before } else { after }));
        scene.snapshot(ms(210), "me", Some(Reset::BadToken));
        assert_eq!(scene.breaks(Promise::S6), !is_from_before);
    }
}

#[test]
fn s2_is_broken_by_a_redefined_result_that_is_dropped_without_cause() {
    let breaks = |now: Moment, cause: fn(&mut Scene)| {
        let mut scene = Scene::new(GAME);
        scene.redefine(&[]);
        cause(&mut scene);
        scene.drop_result(now);
        scene.breaks(Promise::S2)
    };
    assert!(breaks(ms(110), |_| {}));
    assert!(breaks(ms(1200), |_| {}));
    assert!(breaks(ms(3200), |_| {}));
    assert!(breaks(ms(1200), |scene| scene.stop(ZONES[1])));
    assert!(!breaks(ms(1200), |scene| scene.receive(ms(1100), ServerMessage::Stalled(vec![ZONES[0]]))));
}

#[test]
fn a_bad_tokens_subscription_is_put_off_only_after_a_stall_and_is_then_owed_its_snapshot() {
    let breaks = |features, is_stalled: bool, gets_snapshot: bool| {
        let mut scene = Scene::new(GAME);
        let (frontier, seal) = (Frontier::from_iter([(ZONES[0], Position(1))]), vec![7; 8].into());
        let token = Token { subscriptions: vec![subscription("me")], frontier: frontier.clone(), seal };
        scene.greet(ms(10), Some(token), Frontier::default(), features);
        if is_stalled {
            scene.receive(ms(1100), ServerMessage::Stalled(vec![ZONES[1]]));
        }
        let (reset, ended) = (Some(Reset::BadToken), vec![SubscriptionId(1)]);
        scene.receive(ms(1200), ServerMessage::Frame(Frame { reset, frontier, ended, ..Frame::default() }));
        if gets_snapshot {
            scene.snapshot(ms(1300), "me", None);
        }
        scene.0.setting.due = Some(ms(5000));
        let is_owed = check(&scene.0).violations.iter().any(|it| it.what.contains("never got its snapshot"));
        (scene.breaks(Promise::S7), is_owed)
    };
    assert_eq!(breaks(Features::PARTIAL_RESETS, true, true), (false, false));
    assert_eq!(breaks(Features::PARTIAL_RESETS, true, false), (false, true));
    assert!(breaks(Features::PARTIAL_RESETS, false, true).0);
    assert!(breaks(Features::default(), true, true).0);
}

#[test]
fn s5_is_broken_if_the_snapshot_of_a_dropped_result_lacks_an_earlier_answer() {
    for (shown, is_broken) in [(Position(0), true), (Position(1), false)] {
        let mut scene = Scene::new(GAME);
        let write = scene.commit(ms(5), ZONES[1], Change::Insert(player(Key(7), ZONES[1])));
        scene.redefine(&[write]);
        scene.drop_result(ms(3200));
        let frontier = Frontier::from_iter([(ZONES[0], Position(1)), (ZONES[1], shown)]);
        let sections = vec![Section { subscription: SubscriptionId(1), fresh: true, ops: Ops::default() }];
        scene.receive(ms(3300), ServerMessage::Frame(Frame { frontier, sections, ..Frame::default() }));
        assert_eq!(scene.breaks(Promise::S5), is_broken);
    }
}

#[test]
fn s6_is_broken_by_a_partial_reset_that_the_client_has_not_asked_for() {
    let mut scene = Scene::new(GAME);
    scene.subscribe("me");
    let redefined =
        GAME.replace("q.from(player).keys(q.caller)", r#"q.from(player.without("friend")).keys(q.caller)"#);
    scene.receive(ms(100), ServerMessage::Game { version: 2, schema: Arc::new(schema_of(&redefined)) });
    scene.snapshot(ms(100), "me", None);
    assert!(scene.breaks(Promise::S6));
}

#[test]
fn a3_is_broken_by_a_kicked_session_that_is_welcomed_again_within_ten_seconds() {
    for (returns, is_broken) in [(ms(5000), true), (ms(12_000), false)] {
        let mut scene = Scene::new(GAME);
        scene.connect(ms(10), None);
        scene.kick();
        scene.be_sent_away(ms(1100));
        scene.connect(returns, None);
        assert_eq!(scene.breaks(Promise::A3), is_broken);
    }
}

#[test]
fn a3_is_broken_by_a_kick_that_takes_twenty_seconds_while_nothing_has_failed() {
    let mut scene = Scene::new(GAME);
    scene.connect(ms(10), None);
    scene.kick();
    scene.be_sent_away(ms(21_000));
    assert!(scene.breaks(Promise::A3), "the delay was not judged");
}

#[test]
fn a3_allows_a_kick_a_second_and_more_only_during_an_outage() {
    for (ends, has_outage, is_broken) in
        [(ms(2000), false, false), (ms(2100), false, true), (ms(8000), true, false)]
    {
        let mut scene = Scene::new(GAME);
        scene.connect(ms(10), None);
        scene.kick();
        if has_outage {
            scene.stop(ZONES[1]);
        }
        scene.be_sent_away(ends);
        assert_eq!(scene.breaks(Promise::A3), is_broken);
    }
}

#[test]
fn l3_does_not_excuse_a_frame_by_a_stopped_zone_that_its_column_named_only_after_it_was_overdue() {
    for (names_it, is_late) in [(ms(3900), false), (ms(5000), true)] {
        let (mut scene, friend) = (Scene::new(GAME), key_at_home_in(ZONES[2]));
        let neighbour = key_at_home_in(ZONES[0]);
        let [named, other] = [friend, neighbour].map(|key| Value::Int(key.0 as i64));
        scene.commit(ms(2), ZONES[1], Change::Insert(player(friend, ZONES[1])));
        scene.update(ms(3), 1, [Value::Null, other.clone()]);
        scene.subscribe("friend");
        scene.stop(ZONES[1]);
        scene.commit(ms(1000), ZONES[0], Change::Insert(player(neighbour, ZONES[0])));
        scene.update(names_it, 1, [other.clone(), named.clone()]);
        scene.update(ms(8000), 1, [named, other]);
        scene.snapshot(ms(9000), "friend", Some(Reset::Expired));
        assert_eq!(scene.breaks(Promise::L3), is_late);
    }
}

/// One frame passes three changes of a column, of which the second drops the friend at 200 ms and the third names it again
/// at 300 ms. The friend is `created` at some time. The client already had a transaction of the second zone from `had`.
fn frame_past_a_lapse(had: u64, created: u64, sends_the_change: bool) -> Scene {
    let mut scene = Scene::new(&GAME.replace("t.key().optional()", "t.list(t.key()).optional()"));
    let friend = player(key_at_home_in(ZONES[0]), ZONES[0]);
    let (key, other) = (friend.id.key().0 as i64, key_at_home_in(ZONES[1]).0 as i64);
    let list = |keys: &[i64]| Value::List(keys.iter().copied().map(Value::Int).collect());
    scene.update(ms(2), 1, [Value::Null, list(&[key])]);
    scene.commit(ms(had), ZONES[1], Change::Insert(player(Key(2), ZONES[1])));
    scene.watch("friend", &[]);
    let mut at = None;
    for (time, old, new) in
        [(100, &[key][..], &[key, other][..]), (200, &[key, other], &[other]), (300, &[other], &[key])]
    {
        scene.update(ms(time), 1, [list(old), list(new)]);
        if created == time + 50 {
            at = Some(scene.commit(ms(created), ZONES[0], Change::Insert(friend.clone())));
        }
    }
    let (at, id, cells) = (at.unwrap(), friend.id, friend.cells.view());
    let op = if sends_the_change { Op::Insert { at, id, cells } } else { Op::Enter { id, cells } };
    scene.frame(ms(600), false, &[op]);
    scene
}

#[test]
fn s2_requires_the_changes_of_a_key_whenever_it_is_named_however_far_ahead_another_shard_is() {
    for (had, created) in [3, 150, 250, 450].into_iter().flat_map(|had| [(had, 150), (had, 350)]) {
        assert!(frame_past_a_lapse(had, created, false).breaks(Promise::S2), "{had} {created}");
        let scene = frame_past_a_lapse(had, created, true);
        assert!(![Promise::S2, Promise::R1, Promise::R7].into_iter().any(|it| scene.breaks(it)));
    }
}

#[test]
fn r7_is_broken_by_a_change_from_a_time_when_its_key_was_not_named() {
    for sends_the_change in [true, false] {
        assert_eq!(frame_past_a_lapse(450, 250, sends_the_change).breaks(Promise::R7), sends_the_change);
    }
}

#[test]
fn r4_lets_a_row_leave_and_enter_again_only_if_its_own_key_was_dropped() {
    for drops_it in [true, false] {
        let mut scene = Scene::new(&GAME.replace("t.key().optional()", "t.list(t.key()).optional()"));
        let friend = player(key_at_home_in(ZONES[0]), ZONES[0]);
        let (key, other) = (friend.id.key().0 as i64, key_at_home_in(ZONES[1]).0 as i64);
        let list = |keys: &[i64]| Value::List(keys.iter().copied().map(Value::Int).collect());
        let (id, kept) = (friend.id, if drops_it { other } else { key });
        let enter = Op::Enter { id, cells: friend.cells.view() };
        scene.commit(ms(2), ZONES[0], Change::Insert(friend.clone()));
        scene.update(ms(3), 1, [Value::Null, list(&[key, other])]);
        scene.watch("friend", &[enter]);
        scene.update(ms(100), 1, [list(&[key, other]), list(&[kept])]);
        scene.update(ms(200), 1, [list(&[kept]), list(&[key, other])]);
        scene.frame(ms(600), false, &[Op::Leave { id }, enter]);
        assert_eq!(scene.breaks(Promise::R4), !drops_it);
    }
}

fn moved_to(x: i32) -> Cells {
    Cells::numbered([Value::Point(Point { x, y: 500 })])
}

/// The client watches the nearest row to a point, which is its own. That is deleted, and the next one takes two steps.
/// Returns the scene, the next row, and the places of those three transactions.
fn the_nearest_is_replaced() -> (Scene, RowId, [At; 3]) {
    let nearest = "query({}, (q) => q.from(player).within(0.4).of({ x: 0.5, y: 0.5 }).nearest(1))";
    let mut scene = Scene::new(&format!("{GAME}export const nearest = {nearest};"));
    let (me, id) = (player(ME, ZONES[0]), player(Key(2), ZONES[0]).id);
    scene.commit(ms(2), ZONES[0], Change::Insert(Row { id, cells: moved_to(600) }));
    scene.watch("nearest", &[Op::Enter { id: me.id, cells: me.cells.view() }]);
    let step = |from, to| Change::Update { id, old: moved_to(from), new: moved_to(to) };
    let changes = [(100, Change::Delete(me)), (101, step(600, 610)), (102, step(610, 620))];
    let places = changes.map(|(time, change)| scene.commit(ms(time), ZONES[0], change));
    (scene, id, places)
}

/// Bug queries-261.
#[test]
fn s2_requires_every_change_of_a_row_that_has_become_the_nearest() {
    let (_, id, [deleted, first, second]) = the_nearest_is_replaced();
    let values = [600, 610, 620].map(moved_to);
    let removal = Op::Remove { at: deleted, id: player(ME, ZONES[0]).id };
    let enter = |index: usize| Op::Enter { id, cells: values[index].view() };
    let update = |at, index: usize| Op::Update { at, id, cells: values[index].view() };
    let (first, second, leave) = (update(first, 1), update(second, 2), Op::Leave { id });
    for (ops, broken) in [
        (&[removal, enter(0), first, second][..], None),
        (&[removal, enter(2)], Some(Promise::S2)),
        (&[removal, enter(1), second], Some(Promise::S2)),
        (&[removal, first, second], Some(Promise::S3)),
        (&[removal, enter(1), first, second], Some(Promise::R1)),
        (&[enter(0), removal, first, second], Some(Promise::R1)),
        (&[removal, enter(0), first, leave, enter(1), second], Some(Promise::R4)),
        (&[removal, enter(0), first, second, leave, enter(2)], Some(Promise::R4)),
    ] {
        let (mut scene, ..) = the_nearest_is_replaced();
        scene.frame(ms(600), false, ops);
        let promises = [Promise::S1, Promise::S2, Promise::S3, Promise::R1, Promise::R4];
        assert_eq!(promises.into_iter().find(|it| scene.breaks(*it)), broken, "{ops:?}");
    }
}

/// The client's friend is in the second zone, and steps at 50 ms and at `steps_again`. The client's column drops it at 100 ms.
fn a_friend_is_dropped(steps_again: u64) -> (Scene, RowId, [At; 2]) {
    let (mut scene, friend) = (Scene::new(GAME), player(key_at_home_in(ZONES[1]), ZONES[1]));
    let (id, key) = (friend.id, Value::Int(friend.id.key().0 as i64));
    scene.commit(ms(2), ZONES[1], Change::Insert(friend.clone()));
    scene.update(ms(3), 1, [Value::Null, key.clone()]);
    scene.watch("friend", &[Op::Enter { id, cells: friend.cells.view() }]);
    scene.update(ms(100), 1, [key, Value::Null]);
    let step = |from, to| Change::Update { id, old: moved_to(from), new: moved_to(to) };
    let steps = [(50, step(1500, 1510)), (steps_again, step(1510, 1520))];
    let places = steps.map(|(time, change)| scene.commit(ms(time), ZONES[1], change));
    (scene, id, places)
}

#[test]
fn r2_is_broken_by_a_frame_that_stops_short_of_a_column_and_goes_on_in_what_it_named() {
    for (steps_again, is_broken) in [(99, false), (100, true), (900, true), (30_000, true)] {
        let (mut scene, id, places) = a_friend_is_dropped(steps_again);
        let (values, expulsion) = ([1510, 1520].map(moved_to), scene.0.logs[0].batches.pop().unwrap());
        scene.frame(
            ms(31_000),
            false,
            &[0, 1].map(|it| Op::Update { at: places[it], id, cells: values[it].view() }),
        );
        scene.0.logs[0].batches.push(expulsion);
        assert_eq!(scene.breaks(Promise::R2), is_broken);
    }
}

#[test]
fn r7_lets_a_dropped_row_leave_only_after_the_frames_last_change() {
    for removes in [true, false] {
        let ((mut scene, id, [first, second]), cells) = (a_friend_is_dropped(200), moved_to(1510));
        let last = if removes { Op::Remove { at: second, id } } else { Op::Leave { id } };
        scene.frame(ms(600), false, &[Op::Update { at: first, id, cells: cells.view() }, last]);
        assert_eq!(scene.breaks(Promise::R7), removes);
    }
}

/// The client's column names a friend in the third zone at 100 ms, who steps at 200 ms and at 300 ms. The client's hello
/// claims a `floor` of that zone, and its frame has the steps from `first_sent` on.
fn a_zone_joins(floor: u64, first_sent: usize) -> Scene {
    let (mut scene, friend) = (Scene::new(GAME), player(key_at_home_in(ZONES[2]), ZONES[2]));
    let (id, values) = (friend.id, [2500, 2510, 2520].map(moved_to));
    scene.commit(ms(2), ZONES[2], Change::Insert(friend));
    let token = scene.subscribe("friend");
    scene.update(ms(100), 1, [Value::Null, Value::Int(id.key().0 as i64)]);
    let mut ops = vec![Op::Enter { id, cells: values[first_sent].view() }];
    for (index, time) in [200, 300].into_iter().enumerate() {
        let (old, new) = (values[index].clone(), values[index + 1].clone());
        let at = scene.commit(ms(time), ZONES[2], Change::Update { id, old, new });
        ops.extend((index >= first_sent).then(|| Op::Update { at, id, cells: values[index + 1].view() }));
    }
    scene.connect_with_floors(ms(500), Some(token), Frontier::from_iter([(ZONES[2], Position(floor))]));
    scene.frame_over(&[0, 2], ms(600), false, &ops);
    scene
}

/// Bug queries-2471.
#[test]
fn a_zone_that_joins_brings_every_change_since_it_was_reached_whatever_its_floor() {
    for (floor, first_sent) in (1..=3).flat_map(|floor| (0..=2).map(move |first| (floor, first))) {
        let scene = a_zone_joins(floor, first_sent);
        assert_eq!(scene.breaks(Promise::S2), first_sent > 0, "{floor} {first_sent}");
        assert!(!scene.breaks(Promise::R1), "{floor} {first_sent}");
    }
}

#[test]
fn r2_is_broken_by_a_snapshot_that_lacks_a_row_which_is_deleted_only_after_its_timestamp() {
    for (deleted, is_broken) in [(4, false), (6, true)] {
        let (mut scene, me) = (Scene::new(GAME), player(ME, ZONES[0]));
        let home = usize::from(GRID.home(ME).0);
        let away = ZONES[if home == 1 { 2 } else { 1 }];
        let transit = Transit { row: player(ME, away), to: away, seq: Seq(1) };
        scene.commit(ms(2), ZONES[0], Change::Depart { transit, old: Some(me.cells) });
        scene.commit(ms(3), away, Change::Arrive(player(ME, away)));
        scene.commit(ms(deleted), away, Change::Delete(player(ME, away)));
        scene.connect(ms(500), None);
        scene.send(ms(500), ClientMessage::Subscribe(subscription("me")));
        scene.frame_over(&[home], ms(510), true, &[]);
        scene.commit(ms(5), ZONES[home], Change::Insert(player(Key(2), ZONES[home])));
        assert_eq!(scene.breaks(Promise::R2), is_broken);
    }
}

#[test]
fn st1_requires_that_a_long_wait_is_told_as_a_stall_and_l1_that_the_stall_is_called_off() {
    let (stall, all_clear) = (&ZONES[..1], &[][..]);
    for (told, broken) in [
        (&[stall, all_clear][..], None),
        (&[stall], Some(Promise::L1)),
        (&[], Some(Promise::ST1)),
        (&[&ZONES[1..2], all_clear], Some(Promise::ST1)),
        (&[all_clear, stall, all_clear], Some(Promise::ST1)),
    ] {
        let mut scene = Scene::new(GAME);
        scene.subscribe("me");
        scene.stop(ZONES[0]);
        scene.update(ms(1000), 1, [Value::Null, Value::Int(5)]);
        for (now, shards) in [2000, 9000, 9000].into_iter().zip(told) {
            scene.receive(ms(now), ServerMessage::Stalled(shards.to_vec()));
        }
        scene.frame_over(&[0], ms(9000), false, &[]);
        scene.0.setting.due = Some(ms(20_000));
        assert_eq!([Promise::L1, Promise::ST1].into_iter().find(|it| scene.breaks(*it)), broken, "{told:?}");
    }
}

/// Bug x-stall-told-earlier. Two zones stop, and the client is told of the one that the late frame does not have.
#[test]
fn st1_counts_the_stall_of_a_zone_only_if_the_stream_still_had_it_when_the_change_was_overdue() {
    for (left_at, is_broken) in [(8990, false), (3000, true)] {
        let mut scene = Scene::new(GAME);
        scene.watch("me", &[]);
        scene.stop(ZONES[0]);
        scene.0.setting.outages.push(Outage { shard: Some(ZONES[1]), ..scene.0.setting.outages[0] });
        scene.receive(ms(2000), ServerMessage::Stalled(vec![ZONES[1]]));
        scene.frame_over(&[0], ms(left_at), false, &[]);
        scene.update(ms(1000), 1, [Value::Null, Value::Int(5)]);
        scene.frame_over(&[0], ms(9000), false, &[]);
        assert_eq!(scene.breaks(Promise::ST1), is_broken, "{left_at}");
    }
}

/// A column aims a second query into a stopped zone. The client gives that query up, and the other's zone is stopped too.
#[test]
fn st1_counts_the_stall_of_a_zone_only_if_a_query_still_needed_it_when_the_change_was_overdue() {
    for (gives_up, is_broken) in [(5000, false), (3000, true)] {
        let (mut scene, id, friend) = (Scene::new(GAME), SubscriptionId(2), key_at_home_in(ZONES[1]));
        scene.commit(ms(2), ZONES[1], Change::Insert(player(friend, ZONES[1])));
        let frontier = scene.subscribe("me").frontier;
        scene.send(ms(30), ClientMessage::Subscribe(Subscription { id, ..subscription("friend") }));
        let fresh = |subscription| vec![Section { subscription, fresh: true, ops: Ops::default() }];
        scene.receive(
            ms(40),
            ServerMessage::Frame(Frame { frontier, sections: fresh(id), ..Frame::default() }),
        );

        scene.stop(ZONES[0]);
        scene.0.setting.outages.push(Outage { shard: Some(ZONES[1]), ..scene.0.setting.outages[0] });
        scene.update(ms(1000), 1, [Value::Null, Value::Int(friend.0 as i64)]);
        scene.receive(ms(2000), ServerMessage::Stalled(vec![ZONES[1]]));
        scene.send(ms(gives_up), ClientMessage::Unsubscribe(id));
        let frame = Frame {
            reset: Some(Reset::Expired),
            frontier: Frontier::from_iter([(ZONES[0], Position(2))]),
            sections: fresh(SubscriptionId(1)),
            ended: vec![id],
            ..Frame::default()
        };
        scene.receive(ms(9000), ServerMessage::Frame(frame));
        assert_eq!(scene.breaks(Promise::ST1), is_broken, "{gives_up}");
    }
}

/// A reset waits for the shared shard until the client gives up its query, and for a stopped zone after that.
#[test]
fn st1_counts_the_stall_of_the_shared_shard_only_if_a_reset_still_needed_it_when_the_change_was_overdue() {
    for (gives_up, is_broken) in [(5000, false), (3000, true)] {
        let game = GAME.replace("query, t,", "query, shared, t,")
            + "export const price = shared({ id: t.key() }); export const prices = query({}, (q) => q.from(price).keys(1));";
        let (mut scene, id, shard) = (Scene::new(&game), SubscriptionId(2), GRID.shared_shard());
        scene.0.logs.push(ShardLog { shard, ..ShardLog::default() });
        let mut frontier = scene.subscribe("me").frontier;
        frontier.set(shard, Position(0));
        scene.send(ms(30), ClientMessage::Subscribe(Subscription { id, ..subscription("prices") }));
        let fresh = |subscription| vec![Section { subscription, fresh: true, ops: Ops::default() }];
        scene.receive(
            ms(40),
            ServerMessage::Frame(Frame { frontier, sections: fresh(id), ..Frame::default() }),
        );

        scene.stop(ZONES[0]);
        scene.0.setting.outages.push(Outage { shard: Some(shard), ..scene.0.setting.outages[0] });
        scene.update(ms(1000), 1, [Value::Null, Value::Int(5)]);
        scene.receive(ms(2000), ServerMessage::Stalled(vec![shard]));
        scene.send(ms(gives_up), ClientMessage::Unsubscribe(id));
        let frame = Frame {
            reset: Some(Reset::Expired),
            frontier: Frontier::from_iter([(ZONES[0], Position(2))]),
            sections: fresh(SubscriptionId(1)),
            ended: vec![id],
            ..Frame::default()
        };
        scene.receive(ms(9000), ServerMessage::Frame(frame));
        assert_eq!(scene.breaks(Promise::ST1), is_broken, "{gives_up}");
    }
}

#[test]
fn l5_is_broken_if_a_resume_is_queued_or_a_queued_client_is_never_let_in() {
    // Whether the client has a token, when it is queued, whether it is then let in, and the verdict.
    for (has_token, at, is_let_in, is_broken) in [
        (false, 100, true, false),
        (false, 100, false, true),
        (true, 100, true, true),
        (true, 301_000, true, false),
    ] {
        let mut scene = Scene::new(GAME);
        let token = Some(scene.subscribe("me")).filter(|_| has_token);
        scene.connect(ms(at), token);
        scene.receive(ms(at + 250), ServerMessage::Queued { place: 1 });
        if is_let_in {
            scene.connect(ms(at + 1000), None);
        }
        scene.0.setting.due = Some(ms(at + 2000));
        assert_eq!(scene.breaks(Promise::L5), is_broken, "{has_token} {at} {is_let_in}");
    }
}

fn request(timer: TimerRequest) -> Story {
    Story { timers: vec![(player(ME, ZONES[0]).id, timer)], ..Story::default() }
}

fn firing() -> Story {
    Story { cause: Cause::Timer { row: player(ME, ZONES[0]).id, handler: "beat".into() }, ..Story::default() }
}

#[test]
fn c9_lets_a_repeating_timer_go_back_only_as_far_as_the_clock_has() {
    // The timer has fired for its time of 30 s.
    for (rewinds, fires, is_broken) in
        [(4500, 5000, false), (4500, 4600, true), (30_100, 5000, true), (29_500, 30_000, true)]
    {
        let mut scene = Scene::new(GAME);
        scene.tell(
            ms(0),
            request(TimerRequest::Repeat { handler: "beat".into(), interval_micros: 1_000_000 }),
        );
        scene.tell(ms(30_000), firing());
        scene.tell(ms(rewinds), request(TimerRequest::Rewind { handler: "beat".into() }));
        scene.tell(ms(fires), firing());
        assert_eq!(scene.breaks(Promise::C9), is_broken, "{rewinds} {fires}");
    }
}

#[test]
fn c9_lets_a_repeating_timer_keep_its_times_only_if_it_is_renamed_and_nothing_else() {
    let [row, other] = [ME, Key(ME.0 + 1)].map(|key| player(key, ZONES[0]).id);
    // The timer of 10 s takes its new name late, at 14 s.
    let breaks = |rows: [RowId; 3], [cancelled, repeated, rewound]: [&str; 3], seconds: u64, fires: u64| {
        let repeat = |handler: &str, seconds: u64| TimerRequest::Repeat {
            handler: handler.into(),
            interval_micros: seconds * 1_000_000,
        };
        let requests = [
            TimerRequest::Cancel { handler: cancelled.into() },
            repeat(repeated, seconds),
            TimerRequest::Rewind { handler: rewound.into() },
        ];
        let mut scene = Scene::new(GAME);
        scene.tell(ms(0), request(repeat("beat", 10)));
        scene.tell(ms(14_000), Story { timers: rows.into_iter().zip(requests).collect(), ..firing() });
        scene.tell(
            ms(fires),
            Story { cause: Cause::Timer { row, handler: "pulse".into() }, ..Story::default() },
        );
        scene.breaks(Promise::C9)
    };
    let names = ["beat", "pulse", "pulse"];
    assert!(!breaks([row; 3], names, 10, 20_000));
    assert!(breaks([row; 3], names, 10, 19_999), "it fires early");
    assert!(breaks([row; 3], names, 5, 20_000), "its interval has changed");
    for index in 0..3 {
        let (mut rows, mut wrong_names) = ([row; 3], names);
        (rows[index], wrong_names[index]) = (other, "other");
        assert!(breaks(rows, names, 10, 20_000), "request {index} is for another row");
        assert!(breaks([row; 3], wrong_names, 10, 20_000), "request {index} has another name");
    }
}

#[test]
fn c9_is_broken_by_a_timer_that_fires_for_a_condemned_row() {
    for is_condemned in [true, false] {
        let mut scene = Scene::new(GAME);
        scene.tell(ms(2), request(TimerRequest::Set { handler: "beat".into(), delay_micros: 1000 }));
        if is_condemned {
            scene.commit(ms(3), ZONES[0], Change::Condemn(player(ME, ZONES[0]).id));
        }
        scene.tell(ms(10), firing());
        assert_eq!(scene.breaks(Promise::C9), is_condemned);
    }
}

/// Whether these runs of a tick of one second break T1. Each has its row's key, the period that it claims, and its time.
fn ticks_break_t1(runs: &[(u64, u64, u64)]) -> bool {
    let (mut scene, interval) = (Scene::new(GAME), Interval(1000));
    [2, 3]
        .into_iter()
        .for_each(|key| _ = scene.commit(ms(key), ZONES[0], Change::Insert(player(Key(key), ZONES[0]))));
    let first = interval.period_at(wall(ms(1000))).0 - EPOCH.0;
    for &(key, period, time) in runs {
        let (row, delay_micros) = (player(Key(key), ZONES[0]).id, ms(time - period).0);
        let cause = Cause::Tick(TickRun { name: "grow".into(), row, interval, delay_micros });
        scene.tell(Moment(first + ms(time).0), Story { cause, ..Story::default() });
    }
    scene.breaks(Promise::T1)
}

#[test]
fn t1_lets_the_order_of_rows_begin_again_only_after_the_late_end_of_an_earlier_pass() {
    assert!(!ticks_break_t1(&[(1, 0, 10), (2, 1000, 1010), (1, 1000, 1020)]));
    assert!(ticks_break_t1(&[(2, 1000, 1010), (2, 1000, 1020)]), "a row ran twice in one period");
    assert!(ticks_break_t1(&[(1, 0, 10), (3, 0, 20), (2, 0, 30)]), "one pass went backwards");
}

#[test]
fn t1_is_broken_by_two_runs_that_claim_one_period() {
    assert!(ticks_break_t1(&[(1, 0, 10), (1, 0, 1010)]));
}

#[test]
fn t3_judges_a_search_although_a_row_outside_its_circle_is_in_two_starting_feed_snapshots() {
    for (found, is_broken) in [(0, false), (7, true)] {
        let (mut scene, far) = (Scene::new(GAME), player(Key(9), ZONES[2]));
        // The row is bound for the third zone, and the searching zone still has it in transit too.
        let on_its_way = |row, to| vec![Transit { row, to, seq: Seq(1) }];
        scene.0.logs[0].start.outline.transits = on_its_way(player(Key(9), ZONES[1]), ZONES[1]);
        scene.0.logs[1].start.outline.transits = on_its_way(far, ZONES[2]);
        let centre = Point { x: 990, y: 500 };
        let search = Search { table: TableId(0), centre, radius_mm: 50, reach_mm: 100, found };
        let reads = Frontier::from_iter([(ZONES[1], Position(0))]);
        scene.tell(ms(10), Story { reads, searches: vec![search], ..Story::default() });
        assert_eq!(scene.breaks(Promise::T3), is_broken);
    }
}

/// Whether S6 forbids the reset of a client whose column names a friend and a traveller, and at 200 ms drops the friend
/// or only `adds` a key. The client has had the second zone up to 450 ms, which then left its frontier.
/// The friend is `created` at some time, and at 150 ms the traveller `visits` some zone. If it `undoes` that change of the
/// column, the column is as before from 300 ms on.
fn forbids_reset_ahead_of_changes(
    created: Option<u64>,
    adds: bool,
    visits: Option<ShardId>,
    undoes: bool,
) -> bool {
    let mut scene = Scene::new(&GAME.replace("t.key().optional()", "t.list(t.key()).optional()"));
    let mut locals = (100..).map(Key).filter(|key| GRID.home(*key) == ZONES[0]);
    let [friend, traveller, other] = [(); 3].map(|()| locals.next().unwrap());
    let list = |keys: &[Key]| Value::List(keys.iter().map(|key| Value::Int(key.0 as i64)).collect());
    scene.commit(ms(2), ZONES[0], Change::Insert(player(traveller, ZONES[0])));
    scene.update(ms(3), 1, [Value::Null, list(&[friend, traveller])]);
    scene.commit(ms(450), ZONES[1], Change::Insert(player(Key(2), ZONES[1])));
    scene.connect(ms(500), None);
    scene.send(ms(500), ClientMessage::Subscribe(subscription("friend")));
    scene.frame(ms(510), true, &[]);
    let [frontier, left] =
        [(0, 3), (1, 1)].map(|(zone, at)| Frontier::from_iter([(ZONES[zone], Position(at))]));
    scene.receive(ms(520), ServerMessage::Frame(Frame { frontier, left, ..Frame::default() }));

    let then = if adds { list(&[friend, traveller, other]) } else { list(&[traveller]) };
    let [old, new] = [list(&[friend, traveller]), then].map(|value| Cells::new([(ColumnId(1), value)]));
    let update = |old: &Cells, new: &Cells| Change::Update {
        id: player(ME, ZONES[0]).id,
        old: old.clone(),
        new: new.clone(),
    };
    let mut changes = vec![(200, update(&old, &new))];
    changes.extend(undoes.then(|| (300, update(&new, &old))));
    changes.extend(created.map(|time| (time, Change::Insert(player(friend, ZONES[0])))));
    changes.extend(visits.map(|to| {
        let transit = Transit { row: player(traveller, to), to, seq: Seq(1) };
        (150, Change::Depart { transit, old: Some(player(traveller, ZONES[0]).cells) })
    }));
    changes.sort_by_key(|(time, _)| *time);
    changes.into_iter().for_each(|(time, change)| _ = scene.commit(ms(time), ZONES[0], change));
    scene.snapshot(ms(600), "friend", Some(Reset::Expired));
    scene.breaks(Promise::S6)
}

#[test]
fn s6_allows_a_reset_within_the_retention_only_to_a_late_client_in_an_overload() {
    let is_allowed = |is_overload: bool, since: u64, changes: u64, full_until: u64| {
        let mut scene = Scene::new(GAME);
        scene.0.setting.late_after = is_overload.then_some(zonedb_protocol::STREAM_LATE_AFTER);
        scene.0.setting.changes_a_frame = 3;
        scene.subscribe("me");
        for key in 2..2 + changes {
            scene.commit(ms(since + key), ZONES[0], Change::Insert(player(Key(key), ZONES[0])));
        }
        scene.0.clients[0].push(ms(8000), &zonedb_checker::Event::LinkFull(ms(3000), ms(full_until)));
        scene.snapshot(ms(9000), "me", Some(Reset::Expired));
        !scene.breaks(Promise::S6)
    };
    assert!(is_allowed(true, 1000, 4, 5000));
    assert!(!is_allowed(false, 1000, 4, 5000), "the run is calm");
    assert!(!is_allowed(true, 5000, 4, 3000), "it is four seconds behind");
    assert!(!is_allowed(true, 1000, 3, 5000), "it has missed one frame");
    assert!(!is_allowed(true, 1000, 4, 7000), "it has waited for its own link");
}

/// Bug promises-980.
#[test]
fn s6_allows_no_reset_of_a_client_that_is_ahead_of_a_column() {
    for created in [None, Some(100), Some(300)] {
        for visits in [None, Some(ZONES[1]), Some(ZONES[2])] {
            for (adds, undoes) in [(false, false), (false, true), (true, false), (true, true)] {
                assert!(forbids_reset_ahead_of_changes(created, adds, visits, undoes));
            }
        }
    }
}

/// A client follows a friend in the first zone, whose home is the second. At 1 s the friend leaves for the zone `to`,
/// or is deleted. That commits 69 s later, with a transaction from 500 ms. The zone `busy` has a transaction at `time`,
/// which is beyond the retention when the client is reset.
fn forbids_reset_after_a_late_commit(to: Option<ShardId>, busy: ShardId, time: u64) -> bool {
    let (mut scene, key) = (Scene::new(GAME), key_at_home_in(ZONES[1]));
    let friend = player(key, ZONES[0]);
    scene.commit(ms(2), ZONES[0], Change::Insert(friend.clone()));
    scene.update(ms(3), 1, [Value::Null, Value::Int(key.0 as i64)]);
    scene.subscribe("friend");
    scene.commit(ms(500), ZONES[0], Change::Insert(player(Key(2), ZONES[0])));
    let transit = to.map(|to| Transit { row: player(key, to), to, seq: Seq(1) });
    let departure = transit.map(|transit| Change::Depart { transit, old: Some(friend.cells.clone()) });
    scene.commit(ms(1000), ZONES[0], departure.unwrap_or(Change::Delete(friend)));
    scene.0.logs[0].commit_times = vec![(Position(3), ms(3)), (Position(5), ms(70_000))];
    scene.commit(ms(time), busy, Change::Insert(player(Key(3), busy)));
    scene.snapshot(ms(70_100), "friend", Some(Reset::Expired));
    scene.breaks(Promise::S6)
}

#[test]
fn s6_allows_no_reset_for_a_past_that_a_joining_zone_lost_from_before_the_query_reached_it() {
    assert!(!forbids_reset_after_a_late_commit(Some(ZONES[2]), ZONES[2], 2000));
    assert!(forbids_reset_after_a_late_commit(Some(ZONES[2]), ZONES[2], 700));
}

#[test]
fn s6_allows_a_reset_for_the_lost_past_of_a_followed_rows_home_only_if_the_row_is_deleted() {
    assert!(!forbids_reset_after_a_late_commit(None, ZONES[1], 2000));
    assert!(forbids_reset_after_a_late_commit(Some(ZONES[2]), ZONES[1], 2000));
}

#[test]
fn s6_allows_a_reset_after_a_late_commit_only_if_a_zone_that_joins_has_lost_the_past() {
    let zones = ZONES[1..].iter().copied();
    let joins = zones.clone().find(|it| *it == GRID.home(ME)).unwrap_or(ZONES[1]);
    for busy in zones {
        let mut scene = Scene::new(GAME);
        scene.subscribe("me");
        // The player's step commits 69 s after it was made.
        let transit = Transit { row: player(ME, joins), to: joins, seq: Seq(1) };
        scene.commit(ms(1000), ZONES[0], Change::Depart { transit, old: Some(player(ME, ZONES[0]).cells) });
        scene.0.logs[0].commit_times = vec![(Position(1), ms(1)), (Position(2), ms(70_000))];
        scene.commit(ms(2000), busy, Change::Insert(player(key_at_home_in(busy), busy)));
        scene.snapshot(ms(70_100), "me", Some(Reset::Expired));
        assert_eq!(scene.breaks(Promise::S6), busy != joins);
    }
}

/// Whether S6 is broken by a reset of this query after a row of its table has changed before its migration.
fn forbids_reset_for_unmigrated(query: &str, changed: Key, zone: ShardId) -> bool {
    let game = GAME
        .replace("onAdmit, ", "migrate, onAdmit, ")
        .replace("optional() }", "optional(), xp: t.u32().default(0) }")
        + "export const near = query({}, (q) => q.from(player).within(0.2).of(player, q.caller));";
    let migrating = format!("{game} export const double = migrate(player, (old) => ({{ xp: 2 * old.xp }}));");
    let mut scene = Scene::new(&game);
    let before = zonedb_script::compile(&Sources::single(&game), None).unwrap();
    scene.0.setting.schema =
        zonedb_script::compile(&Sources::single(&migrating), Some(&before)).unwrap().schema;
    let row = player(changed, zone);
    scene.commit(ms(2), zone, Change::Insert(row.clone()));
    scene.subscribe(query);
    scene.commit(ms(50), zone, Change::Delete(row));
    scene.snapshot(ms(100), query, Some(Reset::Redefined));
    scene.breaks(Promise::S6)
}

#[test]
fn s6_allows_a_reset_only_for_an_unmigrated_row_that_the_query_chooses_among() {
    assert!(forbids_reset_for_unmigrated("me", Key(7), ZONES[0]));
    assert!(forbids_reset_for_unmigrated("near", Key(7), ZONES[1]));
    assert!(!forbids_reset_for_unmigrated("near", Key(7), ZONES[0]));
}

/// Bug x-checker-demands-an-unmigrated-value. An older subscription reads such a row, so it has no cause for the reset.
#[test]
fn a_subscription_requires_the_migrations_of_a_game_that_redefines_it() {
    let game = GAME
        .replace("onAdmit, ", "migrate, onAdmit, ")
        .replace("optional() }", "optional(), xp: t.u32().default(0) }")
        + "export const near = query({}, (q) => q.from(player).within(0.2).of(player, q.caller));";
    for (radius, is_broken) in [("0.3", false), ("0.2", true)] {
        let migrating = game.replace("0.2", radius)
            + "export const double = migrate(player, (old) => ({ xp: 2 * old.xp }));";
        let before = zonedb_script::compile(&Sources::single(&game), None).unwrap();
        let later = zonedb_script::compile(&Sources::single(&migrating), Some(&before)).unwrap();
        let (mut scene, row) = (Scene::new(&game), player(Key(7), ZONES[0]));
        scene.commit(ms(2), ZONES[0], Change::Insert(row.clone()));
        scene.subscribe("near");
        scene.receive(ms(30), ServerMessage::Game { version: 2, schema: Arc::new(later.schema.clone()) });
        scene.0.setting.games.insert(2, Arc::new(later));
        if !is_broken {
            scene.snapshot(ms(40), "near", Some(Reset::Redefined));
        }
        scene.commit(ms(50), ZONES[0], Change::Delete(row));
        scene.snapshot(ms(100), "near", Some(Reset::Redefined));
        assert_eq!(scene.breaks(Promise::S6), is_broken, "{radius}");
    }
}
