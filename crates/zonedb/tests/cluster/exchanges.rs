//! Requests with replies (C11) and ordered messages (C12), while servers fail and rows move.

use crate::harness::relay::Hold;
use crate::harness::stage::{A, B, Stage, at, inventory, key, request, teleport};
use crate::harness::{Cluster, GOLD, Player, Shape, eventually};
use crate::http_calls::{headers, post};
use zonedb_client::{Error, json};
use zonedb_format::log::Change;
use zonedb_model::{ColumnId, Key, Value};
use zonedb_protocol::Answer;
use zonedb_script::{DRIFTMERE, Sources};

const CALLS: &str = r#"
import { request } from "zonedb";

export const pay = call(player, { to: t.key(), amount: t.u32() }, (ctx, { to, amount }) => {
  ctx.update(player, ctx.caller, { gold: me(ctx).gold - amount });
  ctx.ask(player, to, collect, { amount });
});
export const collect = request({ amount: t.u32() }, (ctx, { amount }) => {
  if (amount > 100) ctx.reject("that is too generous");
  credit(ctx, { amount });
  return ctx.get(player, ctx.key).gold;
}).returned(credit);

export const greedy = call(player, {}, (ctx) => [1, 2].forEach((to) => ctx.ask(player, to, collect, { amount: 0 })));
export const hasty = call(player, {}, (ctx) => ctx.ask(player, 1, collect, { amount: 0 }) ?? "done");

export const count = call(player, { to: t.key(), n: t.u32() }, (ctx, { to, n }) => {
  ctx.send(player, to, counted, { n });
  if (n % 5 === 0) ctx.update(player, ctx.caller, { at: { x: ctx.random() * 299, y: ctx.random() * 299 } });
});
export const counted = handler({ n: t.u32() }, (ctx, { n }) => {
  if (n % 7 === 0) ctx.update(player, ctx.key, { at: { x: ctx.random() * 299, y: ctx.random() * 299 } });
  credit(ctx, { amount: 1 });
}).ordered();
"#;

/// Waits until the player's own result shows this much gold.
async fn has_gold(player: &Player, gold: i64) {
    let purse = player.subscribe(inventory()).await;
    let has = |cells: zonedb_model::Cells| (cells.get(ColumnId(2))? == Value::Int(gold)).then_some(());
    player.until("to have its gold", |state| has(state.row(purse, player.id())?)).await;
}

#[tokio::test]
async fn a_call_gets_its_reply_after_its_gateway_and_writer_die_its_row_moves_and_the_game_is_published() {
    let mut stage = Stage::with_calls(CALLS).await;
    let (payer, payee) = (stage.player(at(50, 50)).await, stage.offline_player(at(150, 50)).await);
    stage.hold(Hold::EnvelopesTo(B));
    let calls = [30, 500].map(|amount| payer.send(request("pay", [key(payee.id()), Value::Int(amount)])));
    stage.until_logged(A, 2, |change| matches!(change, Change::Update { id, .. } if *id == payer.id())).await;

    // The calls that wait hold up no later call to their row.
    payer.commit(teleport(at(250, 50))).await;
    let writer = stage.writer(A).await;
    stage.nodes[writer].kill();
    stage.gateways[0].kill();
    stage.writer(A).await;
    let revised = Sources::single(&format!("{DRIFTMERE}\n{}", CALLS.replace("too generous", "far too much")));
    stage.operator.publish(zonedb_script::compile(&revised, Some(stage.game())).unwrap(), 1).await.unwrap();
    stage.nodes[writer].start();
    stage.wait_ready().await;
    payer.go_online(stage.gateway(1));
    payer.commit(teleport(at(50, 250))).await;
    assert_eq!(payer.state().core.unanswered_calls(), 2);

    stage.release();
    let (paid, refused) = (payer.answer(calls[0]).await, payer.answer(calls[1]).await);
    assert!(
        matches!(paid, Answer::Committed { value: Value::Int(gold), .. } if gold == GOLD + 30),
        "{paid:?}"
    );
    assert!(
        matches!(&refused, Answer::Failed { reason, .. } if reason.starts_with("that is")),
        "{refused:?}"
    );
    has_gold(&payer, GOLD - 30).await;
    assert_eq!(stage.finish().await.exchanges, 2);
}

#[tokio::test]
async fn the_rust_client_is_told_the_reply_the_failure_or_the_misuse() {
    let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}\n{CALLS}")), None).unwrap();
    let cluster = Cluster::start(Shape { game: Some(game), edges: 1, ..Shape::default() }).await;
    cluster.load_players([(Key(1), cluster.centre(A)), (Key(2), cluster.centre(B))]).await;
    let client = cluster.client(Key(1)).await;
    let call = async |name, args: serde_json::Value| {
        let taken = async || {
            Some(client.call(name, args.clone()).await).filter(|it| !matches!(it, Err(Error::Refused(_))))
        };
        eventually("a call to be taken", taken).await
    };
    assert_eq!(call("pay", json!({ "to": 2, "amount": 5 })).await.unwrap().value, Value::Int(GOLD + 5));
    let failure = call("pay", json!({ "to": 3, "amount": 5 })).await.unwrap_err();
    assert!(
        matches!(&failure, Error::Failed { reason, .. } if reason == "there is no such player"),
        "{failure}"
    );
    for (name, remedy) in
        [("greedy", "ask again from the first request's .replied()"), ("hasty", "return it from")]
    {
        let misuse = call(name, json!({})).await.unwrap_err();
        assert!(matches!(&misuse, Error::Rejected { reason, .. } if reason.contains(remedy)), "{misuse}");
    }
}

#[tokio::test]
async fn two_thousand_messages_keep_their_order_while_both_rows_move_and_a_node_dies() {
    let mut stage = Stage::with_calls(CALLS).await;
    let (speaker, listener) = (stage.player(at(50, 50)).await, stage.player(at(150, 50)).await);
    let mut committed = 0;
    for round in 0..10 {
        let calls = (0..200).map(|n| request("count", [key(listener.id()), Value::Int(n)]));
        let numbers: Vec<_> = calls.map(|call| speaker.send(call)).collect();
        if round == 5 {
            stage.nodes[1].kill();
        }
        for number in numbers {
            committed += u64::from(matches!(speaker.answer(number).await, Answer::Committed { .. }));
        }
    }
    let counts = stage.finish().await;
    assert!(committed > 0 && counts.ordered_messages >= committed, "{counts}");
}

#[tokio::test]
async fn a_service_gets_the_same_outcome_of_an_exchange_each_time_that_it_asks() {
    let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}\n{CALLS}")), None).unwrap();
    let cluster = Cluster::start(Shape { game: Some(game), ..Shape::default() }).await;
    cluster.load_players([(Key(900), cluster.centre(A)), (Key(2), cluster.centre(B))]).await;
    for (amount, status, member, expected) in
        [(5, 200, "value", json!(GOLD + 5)), (500, 424, "reason", json!("that is too generous"))]
    {
        let (headers, args) =
            (headers(json!(["service"]), &amount.to_string()), json!({ "to": 2, "amount": amount }));
        for _ in 0..2 {
            let attempt = async || {
                post(cluster.gateways[0].address, "pay", &headers, args.clone()).await.filter(|it| it.0 < 500)
            };
            let response = eventually("an outcome", attempt).await;
            assert_eq!((response.0, &response.1[member]), (status, &expected));
        }
    }
}
