//! Arguments arrive as they were sent, also when a publish has changed parameters or addresses since.

use crate::harness::{Cluster, Shape, eventually};
use serde_json::{Value as Json, json};
use std::time::Duration;
use zonedb_client::{Client, Error};
use zonedb_model::{Cells, Key, Value};
use zonedb_operator::Operator;
use zonedb_protocol::ErrorCode;
use zonedb_script::Sources;

const GAME: &str = r#"import { call, handler, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), level: t.u32() });
export const guild = table({ id: t.key() });
export const join = call(player, { level: t.u32() }, (ctx, { level }) => {
  if (ctx.get(player, ctx.caller)) ctx.update(player, ctx.caller, { level });
  else ctx.insert(player, { id: ctx.caller, at: { x: 5, y: 5 }, level });
});
export const buy = call(player, { item: t.key(), count: t.u32() }, (ctx, args) => [args.item, args.count]);
export const ranked = query({ least: t.u32(), most: t.u32() }, (q, { least, most }) =>
  q.from(player).where("level", ">=", least).where("level", "<=", most).keys(q.caller));
"#;

async fn start() -> (Cluster, Client) {
    let game = zonedb_script::compile(&Sources::single(GAME), None).unwrap();
    let cluster = Cluster::start(Shape { game: Some(game), ..Shape::default() }).await;
    let client = cluster.client(Key(1)).await;
    eventually("the player to join", async || client.call("join", json!({ "level": 5 })).await.ok()).await;
    (cluster, client)
}

/// Runs `zonedb publish`. The error is what it printed.
async fn publish(cluster: &Cluster, source: &str) -> Result<(), String> {
    std::fs::write(cluster.folder().join("index.ts"), source).unwrap();
    let output = cluster.cli(&["publish"]).await;
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

async fn publish_and_wait(cluster: &Cluster, client: &Client, source: &str) {
    let before = client.schema();
    publish(cluster, source).await.unwrap();
    eventually("the client to get the game", async || (client.schema() != before).then_some(())).await;
}

/// `{ item: 7, count: 1 }`, as a client packed it for the first game.
fn old_purchase() -> Cells {
    Cells::numbered([Value::Int(7), Value::Int(1)])
}

#[tokio::test]
async fn reordered_parameters_keep_the_arguments_of_calls_subscriptions_and_tokens() {
    let (cluster, client) = start().await;
    let away = cluster.client(Key(1)).await;
    let mut subscriptions = Vec::new();
    for client in [&client, &away] {
        subscriptions.push(client.subscribe("ranked", json!({ "least": 6, "most": 9 })).await.unwrap());
    }
    away.with_core(|core, _| core.go_offline());

    let reordered = GAME
        .replace("item: t.key(), count: t.u32()", "count: t.u32(), gift: t.bool().optional(), item: t.key()")
        .replace("least: t.u32(), most: t.u32()", "most: t.u32(), least: t.u32()");
    publish_and_wait(&cluster, &client, &reordered).await;
    let bought = Value::List(vec![Value::Int(7), Value::Int(1)]);
    assert_eq!(client.call_packed("buy", old_purchase()).await.unwrap().value, bought);
    assert_eq!(client.call("buy", json!({ "item": 7, "count": 1 })).await.unwrap().value, bought);

    // With its arguments swapped, the query would match no level.
    away.with_core(|core, now| core.go_online(now));
    client.call("join", json!({ "level": 7 })).await.unwrap();
    for subscription in &subscriptions {
        eventually("the row to match", async || (subscription.rows().len() == 1).then_some(())).await;
    }
}

#[tokio::test]
async fn the_argument_of_a_removed_parameter_is_refused_and_keeps_its_name_in_the_log() {
    let (cluster, client) = start().await;
    let shard = client.call_packed("buy", old_purchase()).await.unwrap().shard.to_string();
    let changed = GAME.replace("item: t.key(), count: t.u32()", "shop: t.key(), item: t.key()");
    publish_and_wait(&cluster, &client, &changed).await;

    let log = String::from_utf8(cluster.cli(&["log", &shard]).await.stdout).unwrap();
    let mut causes = log.lines().map(|line| serde_json::from_str::<Json>(line).unwrap()["cause"].take());
    let purchase = causes.find(|cause| cause["name"] == "buy").unwrap();
    assert_eq!(purchase["args"], json!({ "item": 7, "count": 1 }));

    let answer = client.call_packed("buy", old_purchase()).await;
    assert!(matches!(&answer, Err(Error::Refused(why)) if why.code == ErrorCode::BadArguments), "{answer:?}");
}

#[tokio::test]
async fn a_call_cannot_be_addressed_to_another_row_in_one_publish_or_two() {
    let (cluster, _client) = start().await;
    let moved = GAME.replace("buy = call(player", "buy = call(guild");
    let refusal = publish(&cluster, &moved).await.unwrap_err();
    assert!(refusal.contains("`buy`") && refusal.contains("new name"), "{refusal}");
    publish(&cluster, &GAME.replace("export const buy =", "const buy = () =>")).await.unwrap();
    assert_eq!(publish(&cluster, &moved).await, Err(refusal));
    publish(&cluster, &moved.replace("const buy", "const buy_for_guild")).await.unwrap();
    publish(&cluster, GAME).await.unwrap();
}

#[tokio::test]
async fn floats_are_exact_through_json_calls_and_loads() {
    let (cluster, client) = start().await;
    let more = r#"export const die = table({ id: t.key(), odds: t.float() });
        export const same = call(player, { odds: t.float() }, (ctx, { odds }) => odds === 1 / 11);
        export const fair = query({}, (q) => q.from(die).where("odds", "==", 1 / 11).keys(3));"#;
    publish_and_wait(&cluster, &client, &format!("{GAME}{more}")).await;
    let odds = 1.0 / 11.0;
    let called = cluster.cli(&["call", "same", &format!("odds={odds}")]).await;
    assert!(String::from_utf8_lossy(&called.stdout).contains("true"), "{called:?}");

    let line = json!({ "table": "die", "row": { "id": 3, "odds": odds } });
    std::fs::write(cluster.folder().join("rows.jsonl"), line.to_string()).unwrap();
    assert!(cluster.cli(&["load", "rows.jsonl"]).await.status.success());
    let fair = client.subscribe("fair", json!({})).await.unwrap();
    eventually("the row to match", async || (fair.rows().len() == 1).then_some(())).await;
}

/// Starts a change while every sync takes 300 ms, and gives up on it as Ctrl-C would.
pub async fn interrupt<T>(cluster: &mut Cluster, change: impl AsyncFnOnce(&Operator) -> T) {
    for node in &mut cluster.nodes {
        node.switch_now("slow_disk 300").await;
    }
    _ = tokio::time::timeout(Duration::from_millis(50), change(&cluster.operator)).await;
}

/// Bug backup-2344.
#[tokio::test]
async fn publishing_the_running_game_undoes_a_publish_that_was_interrupted() {
    let (mut cluster, _client) = start().await;
    let good = cluster.operator.latest_map().await.unwrap().game.clone();
    let bad = format!("{GAME} export const cheat = call(player, {{}}, () => {{}});");
    let bad = zonedb_script::compile(&Sources::single(&bad), Some(&good)).unwrap();
    // The directory takes no order while it commits the record, and then takes the publish and the next command's together.
    let change = async |operator: &Operator| {
        let publish = async {
            tokio::time::sleep(Duration::from_millis(10)).await;
            operator.publish(bad, 1).await
        };
        tokio::join!(operator.record("test", "keeps the directory busy"), publish)
    };
    interrupt(&mut cluster, change).await;
    publish(&cluster, GAME).await.unwrap();
    cluster.operator.record("test", "everything before this has committed").await.unwrap();
    let running = cluster.operator.latest_map().await.unwrap().game.clone();
    assert!(running.schema.call_named("cheat").is_none(), "the interrupted publish is in force");

    // The race above is not always met, so this also checks that such a publish goes through the directory's log.
    publish(&cluster, GAME).await.unwrap();
    assert_eq!(cluster.operator.commands().await.unwrap().last().unwrap().name, "republish");
}

/// Bug x-publish-returns-early.
#[tokio::test]
async fn a_publish_returns_only_once_the_gateways_have_its_game() {
    let (cluster, client) = start().await;
    let mut source = GAME.to_owned();
    for name in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        source += &format!("export const {name} = call(player, {{}}, () => {{}});");
        let map = cluster.operator.latest_map().await.unwrap();
        let game = zonedb_script::compile(&Sources::single(&source), Some(&map.game)).unwrap();
        let pause = async {
            cluster.gateways.iter().for_each(|gateway| gateway.pause());
            tokio::time::sleep(Duration::from_millis(300)).await;
            cluster.gateways.iter().for_each(|gateway| gateway.resume());
        };
        let call = async {
            cluster.operator.publish(game, map.game_version).await.unwrap();
            client.call_packed(name, Cells::default()).await
        };
        if let ((), Err(Error::Refused(error))) = tokio::join!(pause, call) {
            assert_ne!(error.code, ErrorCode::UnknownName);
        }
    }
}

/// Bug lease-1. That node may be cut off with a gateway, and vouching for the earlier game.
#[tokio::test]
async fn a_publish_does_not_succeed_while_the_nodes_that_are_away_could_run_a_zone() {
    let game = zonedb_script::compile(&Sources::single(GAME), None).unwrap();
    let mut cluster =
        Cluster::start(Shape { game: Some(game.clone()), replicas: 1, ..Shape::default() }).await;
    let map = cluster.operator.latest_map().await.unwrap();
    let away = map.placements.iter().map(|it| it.writer).find(|node| *node != map.directory.writer).unwrap();
    let node = &mut cluster.nodes[crate::harness::node_index(away)];
    node.kill();
    let next =
        zonedb_script::compile(&Sources::single(&format!("{GAME}// A comment.")), Some(&game)).unwrap();
    let mut publish = std::pin::pin!(cluster.operator.publish(next, 1));
    assert!(tokio::time::timeout(Duration::from_secs(8), &mut publish).await.is_err(), "it did not wait");
    node.start();
    publish.await.unwrap();
}
