//! The client's core, against a gateway that is played by hand. Real ones meet it in the cluster's tests.

use proptest::prelude::*;
use std::sync::Arc;
use std::time::Duration;
use zonedb_client::{Config, Core, Disconnect, Effect, Event, TooManyCalls, Violation};
use zonedb_model::*;
use zonedb_protocol::*;

const ROW: u64 = 7 << 9;
const FIRST: SubscriptionId = SubscriptionId(1);

struct Rig {
    core: Core,
    now: Moment,
}

impl Rig {
    fn new(configure: impl FnOnce(&mut Config)) -> Self {
        let mut config = Config::new(["ws://a", "ws://b"].map(String::from), 1);
        configure(&mut config);
        let mut rig = Self { core: Core::new(config), now: Moment(0) };
        rig.core.go_online(rig.now);
        rig
    }

    /// Connected, with one subscription that holds `ROW` at position 10 of shard 0.
    fn watching() -> Self {
        let mut rig = Self::new(|_| {});
        rig.core.subscribe("view", Cells::default());
        rig.open(1);
        rig.hear(frame(&[(0, 10)], true, &[Op::Enter { id: ROW.into(), cells: hp(50).view() }]));
        assert_eq!(rig.events(), [Event::Connected, Event::Ready(FIRST)]);
        rig
    }

    /// Returns all that the client says on a new connection.
    fn open(&mut self, history: u64) -> (Hello, Vec<ClientMessage>) {
        self.effects();
        self.core.on_open(self.now, self.core.latest_socket());
        self.hear(ServerMessage::Welcome(Box::new(Welcome {
            caller: Key(1),
            credential: None,
            history: HistoryId(history),
            grid: Grid { columns: 2, rows: 1, zone_mm: 1000 },
            time: Timestamp(5_000_000),
            game_version: 1,
            schema: Some(Arc::default()),
        })));
        let mut sent = self.sent();
        let ClientMessage::Hello(hello) = sent.remove(0) else { panic!("a hello comes first") };
        (*hello, sent)
    }

    fn reconnect(&mut self) -> (Hello, Vec<ClientMessage>) {
        self.core.on_closed(self.now, self.core.latest_socket());
        self.wait();
        self.open(1)
    }

    fn wait(&mut self) {
        self.now = self.core.deadline();
        self.core.poll(self.now);
    }

    fn hear(&mut self, message: ServerMessage) {
        self.core.on_bytes(self.now, &codec::encode(&message), &mut ());
    }

    fn call(&mut self) -> Result<u64, TooManyCalls> {
        self.core.call(self.now, "move", Cells::default())
    }

    fn effects(&mut self) -> Vec<Effect> {
        std::iter::from_fn(|| self.core.next_effect()).collect()
    }

    fn sent(&mut self) -> Vec<ClientMessage> {
        let sent = |effect| if let Effect::Send(message) = effect { Some(message) } else { None };
        self.effects().into_iter().filter_map(sent).collect()
    }

    fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.core.next_event()).collect()
    }

    fn answers(&mut self) -> Vec<(u64, Answer)> {
        let answer =
            |event| if let Event::Answer { number, answer } = event { Some((number, answer)) } else { None };
        self.events().into_iter().filter_map(answer).collect()
    }

    fn hp(&self) -> Option<Value> {
        self.core.rows(FIRST)?.get(ROW.into())?.get(ColumnId(1))
    }
}

fn hp(value: i64) -> Cells {
    Cells::new([(ColumnId(1), Value::Int(value))])
}

fn at(shard: u16, position: u64) -> At {
    At { shard: ShardId(shard), position: Position(position) }
}

fn positions(entries: &[(u16, u64)]) -> Frontier {
    entries.iter().map(|&(shard, position)| (ShardId(shard), Position(position))).collect()
}

fn frame(frontier: &[(u16, u64)], fresh: bool, ops: &[Op]) -> ServerMessage {
    frame_with(frontier, fresh, ops, |_| {})
}

fn frame_with(
    frontier: &[(u16, u64)],
    fresh: bool,
    ops: &[Op],
    change: impl FnOnce(&mut Frame),
) -> ServerMessage {
    let mut packed = Vec::new();
    ops.iter().for_each(|op| op.pack(ColumnSet::ALL, &mut packed));
    let sections = vec![Section { subscription: FIRST, fresh, ops: Ops(packed.into()) }];
    let mut frame =
        Frame { frontier: positions(frontier), sections, seal: "a whole seal".into(), ..Frame::default() };
    change(&mut frame);
    ServerMessage::Frame(frame)
}

fn refusal() -> Answer {
    Answer::Refused(Error::new(ErrorCode::Unavailable, "no writer"))
}

#[test]
fn a_frame_that_breaks_a_promise_is_reported_and_the_results_are_fetched_afresh() {
    let (id, other, cells) = (ROW.into(), RowId::from(8 << 9), hp(1));
    let update = |at| Op::Update { at, id, cells: cells.view() };
    let disorder = |at| Violation::OutOfOrder { at, row: id };
    let enter = |id| Op::Enter { id, cells: cells.view() };
    for (message, expected) in [
        (
            frame(&[(0, 9)], false, &[]),
            Violation::WentBack { shard: ShardId(0), from: Position(10), to: Position(9) },
        ),
        (frame(&[(1, 11)], false, &[]), Violation::ShardDropped(ShardId(0))),
        (frame(&[(0, 12)], false, &[update(at(0, 10))]), disorder(at(0, 10))),
        (frame(&[(0, 12)], false, &[update(at(0, 13))]), disorder(at(0, 13))),
        (frame(&[(0, 12)], false, &[update(at(1, 11))]), disorder(at(1, 11))),
        (frame(&[(0, 12)], false, &[update(at(0, 12)), update(at(0, 11))]), disorder(at(0, 11))),
        (
            frame(&[(0, 12)], false, &[update(at(0, 12)), enter(other), update(at(0, 11))]),
            disorder(at(0, 11)),
        ),
        (frame(&[(0, 12)], false, &[enter(id)]), Violation::RowHeld(id)),
        (frame(&[(0, 12)], false, &[Op::Leave { id: other }]), Violation::RowLacked(other)),
        (
            frame_with(&[(0, 12)], true, &[], |it| it.sections[0].subscription = SubscriptionId(9)),
            Violation::BadSection(SubscriptionId(9)),
        ),
        (frame_with(&[(0, 12)], false, &[], |it| it.sections[0].ops.0 = "\x07".into()), Violation::Malformed),
    ] {
        let mut rig = Rig::watching();
        rig.hear(message);
        assert_eq!(rig.events(), [Event::Violation(expected), Event::Disconnected(Disconnect::Violation)]);
        rig.wait();
        let (hello, sent) = rig.open(1);
        assert_eq!((hello.token, hello.floors, rig.hp()), (None, positions(&[(0, 10)]), None));
        assert!(matches!(sent[..], [ClientMessage::Subscribe(_)]));
    }
}

#[test]
fn a_shard_that_has_left_may_not_return_below_its_floor_except_in_another_history() {
    let mut rig = Rig::watching();
    rig.hear(frame_with(&[(1, 3)], false, &[], |frame| frame.left = positions(&[(0, 20)])));
    assert_eq!(rig.reconnect().0.floors, positions(&[(0, 20)]));
    rig.hear(frame(&[(0, 19), (1, 3)], false, &[]));
    assert!(rig.events().iter().any(|event| matches!(event, Event::Violation(Violation::WentBack { .. }))));

    rig.wait();
    rig.open(2);
    assert_eq!(rig.events(), [Event::GameChanged, Event::Disconnected(Disconnect::Redirected)]);
    assert_eq!(rig.open(2).0.floors, positions(&[]));
    rig.hear(frame(&[(0, 1)], true, &[]));
    assert_eq!(rig.events(), [Event::Connected, Event::Replaced(FIRST), Event::Ready(FIRST)]);
}

#[test]
fn a_token_names_what_the_last_frame_had_and_the_rest_is_asked_for_after_it() {
    let mut rig = Rig::watching();
    rig.core.unsubscribe(FIRST);
    let given_up = rig.core.subscribe("city", Cells::default());
    rig.core.unsubscribe(given_up);
    let wanted = rig.core.subscribe("follow", Cells::default());
    let (hello, sent) = rig.reconnect();
    assert!(matches!(&hello.token.unwrap().subscriptions[..], [Subscription { id: FIRST, .. }]));
    assert!(
        matches!(&sent[..], [ClientMessage::Unsubscribe(FIRST), ClientMessage::Subscribe(new)] if new.id == wanted)
    );
}

#[test]
fn a_failed_subscription_stays_in_the_token_until_a_seal_omits_it() {
    let failure =
        || ServerMessage::SubscriptionFailed { id: FIRST, error: Error::new(ErrorCode::Limit, "too large") };
    let mut rig = Rig::watching();
    rig.hear(failure());
    let (hello, sent) = rig.reconnect();
    assert_eq!((hello.token.is_some(), sent), (true, vec![ClientMessage::Unsubscribe(FIRST)]));
    rig.hear(failure());
    rig.hear(ServerMessage::Frame(Frame { left: positions(&[(0, 10)]), ..Frame::default() }));
    let (hello, sent) = rig.reconnect();
    assert_eq!((hello.token, sent), (None, vec![]));
}

#[test]
fn a_resume_and_a_reset_are_told_apart_and_an_older_token_can_be_restored() {
    let mut rig = Rig::watching();
    let saved = rig.core.save();
    let hit = frame(&[(0, 11)], false, &[Op::Update { at: at(0, 11), id: ROW.into(), cells: hp(49).view() }]);
    rig.hear(hit.clone());
    rig.core.restore(saved);
    assert_eq!(rig.hp(), Some(Value::Int(50)));
    rig.core.go_online(rig.now);
    assert_eq!(rig.open(1).0.token.unwrap().frontier, positions(&[(0, 10)]));
    rig.hear(hit);
    assert_eq!((rig.events().pop(), rig.hp()), (Some(Event::Resumed), Some(Value::Int(49))));

    rig.reconnect();
    rig.events();
    rig.hear(frame_with(&[(0, 99)], true, &[], |frame| frame.reset = Some(Reset::Expired)));
    assert_eq!(
        (rig.events(), rig.hp()),
        (vec![Event::Reset(Reset::Expired), Event::Replaced(FIRST), Event::Ready(FIRST)], None)
    );
}

/// Bug leads-21.
#[test]
fn a_client_whose_result_is_replaced_as_it_comes_back_is_not_told_that_it_resumed() {
    let mut rig = Rig::watching();
    rig.reconnect();
    rig.events();
    rig.hear(frame(&[(0, 11)], true, &[]));
    assert_eq!(rig.events(), [Event::Replaced(FIRST), Event::Ready(FIRST)]);
    assert!(!rig.core.is_resuming());
}

#[test]
fn calls_are_sent_again_unchanged_and_a_refusal_speaks_for_one_attempt() {
    let mut rig = Rig::watching();
    (0..2).for_each(|_| _ = rig.call());
    let first_attempts = rig.sent();
    rig.core.on_closed(rig.now, rig.core.latest_socket());
    rig.call().unwrap();
    rig.wait();
    let (_, attempts) = rig.open(1);
    assert_eq!((&attempts[..2], attempts.len()), (&first_attempts[..], 3));

    let committed = Answer::Committed { shard: ShardId(1), position: Position(4), value: Value::Null };
    for (number, answer) in [(1, committed.clone()), (2, refusal()), (3, refusal()), (3, refusal())] {
        rig.hear(ServerMessage::Answer { number, answer });
    }
    assert_eq!(rig.answers(), [(1, committed), (2, Answer::Unknown), (3, refusal())]);
    let (hello, sent) = rig.reconnect();
    assert_eq!((hello.answered, sent), (positions(&[(1, 4)]), vec![]));
}

#[test]
fn without_resending_a_lost_call_is_unknown_and_one_never_sent_is_refused_in_the_end() {
    let mut rig = Rig::new(|config| (config.resend, config.unanswered_limit) = (false, 1));
    rig.open(1);
    rig.call().unwrap();
    assert_eq!(rig.call(), Err(TooManyCalls));
    rig.core.go_offline();
    assert_eq!(rig.answers(), [(1, Answer::Unknown)]);
    rig.call().unwrap();
    rig.wait();
    assert!(matches!(rig.answers()[..], [(2, Answer::Refused(_))]));
}

#[test]
fn a_silent_gateway_is_left_within_two_seconds_and_not_gone_back_to() {
    let mut rig = Rig::watching();
    rig.core.set_reading(rig.now, false);
    rig.wait();
    assert_eq!(rig.sent(), [ClientMessage::Ping]);
    rig.core.set_reading(rig.now, true);
    rig.now = rig.now + Duration::from_secs(1);
    rig.core.on_activity(rig.now);

    let (last_heard, dead) = (rig.now, rig.core.gateway().to_owned());
    // It notices the silence, and gives up half a second later.
    rig.wait();
    rig.wait();
    assert_eq!(rig.events(), [Event::Disconnected(Disconnect::Silent)]);
    rig.wait();
    assert!((2 * HEARTBEAT_EVERY..Duration::from_secs(2)).contains(&(rig.now - last_heard)));
    rig.open(1);
    rig.hear(ServerMessage::Redirect { url: dead.clone() });
    assert_ne!(rig.core.gateway(), dead);
    assert!(rig.open(1).0.redirected);
    let old = rig.core.latest_socket();
    rig.hear(ServerMessage::Redirect { url: "ws://c".into() });
    assert_eq!(
        rig.effects(),
        [Effect::Close(old), Effect::Connect(rig.core.latest_socket(), "ws://c".into())]
    );
}

#[test]
fn on_a_quick_link_another_address_is_dialled_after_a_second_of_silence() {
    let mut rig = Rig::watching();
    let (last_heard, dead) = (rig.now, rig.core.gateway().to_owned());
    rig.wait();
    assert!(matches!(&rig.effects()[..], [Effect::Connect(_, url)] if *url != dead));
    assert!((2 * HEARTBEAT_EVERY..=Duration::from_secs(1)).contains(&(rig.now - last_heard)));
    rig.open(1);
    assert_eq!(rig.events(), [Event::Disconnected(Disconnect::Silent), Event::Connected]);
}

#[test]
fn a_refused_credential_stops_the_client() {
    let mut rig = Rig::new(|_| {});
    rig.core.on_open(rig.now, rig.core.latest_socket());
    let error = Error::new(ErrorCode::Unauthorized, "expired");
    rig.hear(ServerMessage::Goodbye(error.clone()));
    assert_eq!((rig.events().pop(), rig.core.is_online()), (Some(Event::Stopped(error)), false));
}

fn any_cells() -> impl Strategy<Value = Cells> {
    let value = prop_oneof![
        (0..300i64).prop_map(Value::Int),
        any::<(i32, i32)>().prop_map(|(x, y)| Value::Point(Point { x, y })),
        "a{0,9}".prop_map(Value::Text),
    ];
    let column = prop_oneof![0..4u8, Just(63)].prop_map(ColumnId);
    proptest::collection::btree_map(column, value, 0..6).prop_map(Cells::new)
}

proptest! {
    #[test]
    fn patching_in_place_gives_what_building_anew_does(old in any_cells(), patch in any_cells()) {
        let (mut row, expected) = (CellsBuf::from(old.view()), old.view().patch(patch.view()));
        row.patch(patch.view());
        prop_assert_eq!(row.view(), expected.view());
    }
}

#[test]
fn the_snapshot_for_a_bad_token_may_be_older_than_the_token() {
    let mut rig = Rig::watching();
    rig.reconnect();
    rig.events();
    rig.hear(frame_with(&[(0, 9)], true, &[], |frame| frame.reset = Some(Reset::BadToken)));
    assert_eq!(rig.events(), [Event::Reset(Reset::BadToken), Event::Replaced(FIRST), Event::Ready(FIRST)]);
}

#[test]
fn and_so_may_a_shard_of_that_token_that_joins_later_but_only_on_that_connection() {
    for reconnects in [false, true] {
        let mut rig = Rig::watching();
        rig.reconnect();
        rig.hear(frame_with(&[(1, 1)], true, &[], |frame| frame.reset = Some(Reset::BadToken)));
        if reconnects {
            rig.reconnect();
        }
        rig.events();
        rig.hear(frame_with(&[(0, 9), (1, 1)], false, &[], |_| {}));
        assert_eq!(rig.events().iter().any(|event| matches!(event, Event::Violation(_))), reconnects);
    }
}

#[test]
fn a_token_that_is_restored_in_another_history_brings_no_positions() {
    let mut rig = Rig::watching();
    rig.hear(frame_with(&[(1, 5)], false, &[], |frame| frame.left = positions(&[(0, 11)])));
    let saved = rig.core.save();
    rig.core.on_closed(rig.now, rig.core.latest_socket());
    rig.wait();
    rig.open(2);
    rig.core.restore(saved);
    rig.core.go_online(rig.now);
    let (hello, _) = rig.open(2);
    assert!(hello.floors.is_empty() && hello.token.is_none(), "{hello:?}");
}

#[test]
fn births_do_not_go_back_with_the_next_gateway_s_clock() {
    let mut rig = Rig::watching();
    rig.now = rig.now + Duration::from_secs(1);
    rig.call().unwrap();
    // Every gateway of this rig says the same time, so the next is a second behind.
    let (_, mut sent) = rig.reconnect();
    rig.call().unwrap();
    sent.extend(rig.sent());
    let [ClientMessage::Call(first), ClientMessage::Call(second)] = &sent[..] else { panic!("{sent:?}") };
    assert!(first.born <= second.born);
}

/// The births of a call, and of the next, which goes to a gateway whose clock is an hour behind.
fn births_across_an_hour(first_answer: Option<Answer>) -> (Timestamp, Timestamp) {
    let mut rig = Rig::watching();
    rig.now = rig.now + Duration::from_secs(3600);
    rig.call().unwrap();
    let mut sent = rig.sent();
    first_answer.into_iter().for_each(|answer| rig.hear(ServerMessage::Answer { number: 1, answer }));
    rig.reconnect();
    rig.call().unwrap();
    sent.extend(rig.sent());
    let [ClientMessage::Call(first), ClientMessage::Call(second)] = &sent[..] else { panic!("{sent:?}") };
    (first.born, second.born)
}

#[test]
fn no_call_is_born_before_one_that_may_yet_run() {
    for answer in [None, Some(Answer::Unknown)] {
        let (first, second) = births_across_an_hour(answer);
        assert_eq!(first, second);
    }
}

/// The bug calls-552. Each call is made before the one before it has been answered.
#[test]
fn a_wrong_clock_is_left_behind_by_calls_that_overlap() {
    let mut rig = Rig::watching();
    rig.now = rig.now + Duration::from_secs(3600);
    rig.call().unwrap();
    rig.reconnect();
    let mut answer = Answer::Committed { shard: ShardId(0), position: Position(11), value: Value::Null };
    for number in 1..100 {
        rig.call().unwrap();
        rig.hear(ServerMessage::Answer { number, answer });
        answer = Answer::Refused(Error::new(ErrorCode::Clock, "born ahead"));
    }
    let Some(ClientMessage::Call(last)) = rig.sent().pop() else { panic!("no call was sent") };
    assert_eq!(last.born, Timestamp(5_000_000), "its calls are refused for an hour");
}

/// That call may yet run. A client meets such a clock only if an operator has accepted it.
#[test]
fn a_birth_is_not_left_behind_after_its_call_has_ended_as_unknown() {
    let (first, second) = births_across_an_hour(Some(Answer::Unknown));
    assert!(first > Timestamp(3_600_000_000) && second >= first);
}

#[test]
fn a_wrong_clock_is_left_behind_once_its_calls_are_answered() {
    let committed = Answer::Committed { shard: ShardId(0), position: Position(11), value: Value::Null };
    for answer in [committed, Answer::Refused(Error::new(ErrorCode::Overloaded, "no"))] {
        assert_eq!(births_across_an_hour(Some(answer)).1, Timestamp(5_000_000));
    }
}
