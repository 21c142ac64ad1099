//! The handle, with its core driven by hand.

use super::*;
use crate::{Config, Effect};
use zonedb_model::schema::{CallDef, Type};
use zonedb_model::{ColumnId, Grid, HistoryId, TableId, Timestamp};
use zonedb_protocol::{ClientMessage, ServerMessage, Welcome};

/// Connects the core to a world in which the only parameter of `pay` has this id. Returns the calls that it sends there.
fn visit(core: &mut Core, id: u8) -> Vec<zonedb_protocol::Call> {
    let kind = Type::Int { min: 0, max: 9 };
    let params = vec![Field { id: ColumnId(id), name: "gold".into(), kind, optional: false, default: None }];
    let calls = vec![CallDef { name: "pay".into(), table: TableId(0), key: None, params }];
    let welcome = Welcome {
        caller: Key(1),
        credential: None,
        history: HistoryId(id.into()),
        grid: Grid { columns: 1, rows: 1, zone_mm: 1000 },
        time: Timestamp(0),
        game_version: 1,
        schema: Some(Arc::new(Schema { calls, ..Schema::default() })),
    };
    core.go_offline();
    core.go_online(Moment(0));
    core.on_open(Moment(0), core.latest_socket());
    core.on_message(Moment(0), ServerMessage::Welcome(Box::new(welcome)), &mut ());
    while core.next_event().is_some() {}
    let call = |effect| if let Effect::Send(ClientMessage::Call(call)) = effect { Some(call) } else { None };
    std::iter::from_fn(|| core.next_effect()).filter_map(call).collect()
}

#[tokio::test]
async fn a_call_that_is_made_while_the_history_changes_has_the_ids_that_the_core_knows() {
    let mut core = Core::new(Config::new(["ws://a".to_owned()], 1));
    visit(&mut core, 0);
    let (answers, readiness, callbacks, dropped) = Default::default();
    let state =
        Mutex::new(State { core, reading: true, abandoned: false, answers, readiness, callbacks, dropped });
    let shared = Arc::new(Shared { state, changed: Notify::new(), origin: Instant::now() });
    let client = Client { shared, _task: Arc::new(AbortOnDrop(tokio::spawn(async {}).abort_handle())) };
    let caller = client.clone();
    let calling = std::thread::spawn(move || {
        (0..5000).for_each(|_| drop(caller.call("pay", serde_json::json!({ "gold": 1 }))))
    });
    for id in [1, 0].into_iter().cycle().take_while(|_| !calling.is_finished()) {
        client.with_core(|core, _| {
            // What a connection carries before its `Welcome` has the ids of the world that the client knew.
            let early = visit(core, id);
            assert!(early.iter().all(|call| call.args == Cells::new([(ColumnId(1 - id), Value::Int(1))])));
            for call in visit(core, id) {
                let answer = ServerMessage::Answer { number: call.number, answer: Answer::Unknown };
                core.on_message(Moment(0), answer, &mut ());
            }
        });
        std::thread::yield_now();
    }
}

/// The bug reed-1.
#[test]
fn a_failed_subscription_has_its_rows_for_as_long_as_it_has_a_result() {
    use zonedb_protocol::{Frame, Op, Ops, Section};
    let mut core = Core::new(Config::new(["ws://a".to_owned()], 1));
    visit(&mut core, 0);
    let (id, cells) = (core.subscribe("view", Cells::default()), Cells::default());
    let enter = Op::Enter { id: zonedb_model::RowId::new(TableId(0), Key(1)), cells: cells.view() };
    let mut packed = Vec::new();
    enter.pack(zonedb_model::ColumnSet::ALL, &mut packed);
    let sections = vec![Section { subscription: id, fresh: true, ops: Ops(packed.into()) }];
    core.on_frame(Moment(0), &Frame { sections, ..Frame::default() }, &mut ());
    let error = zonedb_protocol::Error::new(ErrorCode::UnknownName, "it was dropped");
    core.on_message(Moment(0), ServerMessage::SubscriptionFailed { id, error }, &mut ());
    assert_eq!((core.rows(id).is_some(), row::all(&core, id).len()), (true, 1));
}

/// The bug k-guest-not-kept.
#[tokio::test]
async fn a_new_guest_of_another_machines_world_must_be_asked_for() {
    let refusal = Client::builder(["ws://127.0.0.1:1", "ws://play.invalid"])
        .patience(Default::default())
        .connect()
        .await;
    assert!(matches!(refusal, Err(Error::Refused(why)) if why.message.contains("would be lost")));
    for url in ["ws://localhost:7420", "ws://[::1]/", "ws://127.1.2.3"] {
        assert!(socket::is_on_loopback(url));
    }
}
