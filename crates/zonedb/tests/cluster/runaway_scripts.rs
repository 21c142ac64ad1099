//! Scripts that never end, in numbers, cost neither a node nor another zone, and their own zone goes on committing.

use crate::harness::{Cluster, Shape, eventually};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use zonedb_client::{Client, Error, json};
use zonedb_format::log::{Cause, Fate};
use zonedb_model::{Key, NodeId, ShardId};
use zonedb_protocol::ErrorCode;
use zonedb_script::Sources;

const GAME: &str = r#"import { call, handler, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), stuck: t.bool().default(true) });
export const bomb = table({ id: t.key(), at: t.position() });
export const join = call(player, { at: t.point() }, (ctx, { at }) => {
  if (!ctx.get(player, ctx.caller)) ctx.insert(player, { id: ctx.caller, at }); });
export const good = call(player, {}, () => 1);
export const relent = call(player, {}, (ctx) => ctx.update(player, ctx.caller, { stuck: false }));
const loop = (ctx, { owner }) => { if (ctx.get(player, owner).stuck) for (;;); };
export const timed = handler({ owner: t.key() }, loop);
export const mailed = handler({ owner: t.key() }, loop).returned(() => {});
export const hog = call(player, { owner: t.key() }, loop);
export const flood = call(player, {}, (ctx) => {
  const { at, id: owner } = ctx.get(player, ctx.caller);
  for (let n = 0; n < 300; n++) {
    ctx.setTimer(bomb, ctx.insert(bomb, { at }), timed, 0, { owner });
    ctx.send(player, owner, mailed, { owner });
  } });
export const flatten = call(player, {}, () => {
  let shared = []; for (let n = 0; n < 60; n++) shared = [shared, shared];
  shared.flat(Infinity); });
export const hoard = call(player, { bytes: t.u32() }, (ctx, { bytes }) => {
  const jobs = [new Uint8Array(bytes)], f = () => 0;
  for (;;) jobs.push(f.bind(null, 1, 2, 3)); });
"#;

/// A cluster, with a player in the home of its key in each of the four zones.
async fn world() -> (Cluster, Vec<(Key, Client)>) {
    let game = zonedb_script::compile(&Sources::single(GAME), None).unwrap();
    let cluster = Cluster::start(Shape { game: Some(game), is_in_memory: true, ..Shape::default() }).await;
    let (grid, mut players) = (cluster.shape.grid, Vec::new());
    for shard in grid.shards() {
        let key = (1..).map(Key).find(|key| grid.home(*key) == shard).unwrap();
        let (client, (x, y)) = (cluster.client(key).await, cluster.centre(shard).metres());
        let join = async || client.call("join", json!({ "at": { "x": x, "y": y } })).await.ok();
        eventually("the player to join", join).await;
        players.push((key, client));
    }
    (cluster, players)
}

/// How many times the zone's timers have fired, and how many of its messages have come to their handler.
async fn runs(cluster: &Cluster) -> (usize, usize) {
    let causes: Vec<_> = cluster.log(ShardId(0)).await.into_iter().map(|(_, story)| story.cause).collect();
    // A message that is set aside is logged as forwarded, before the transaction that runs it.
    let is_message = |cause: &&Cause| match cause {
        Cause::Message { row_message, fate } => !row_message.is_returning() && *fate != Fate::Forwarded,
        _ => false,
    };
    let timers = causes.iter().filter(|cause| matches!(cause, Cause::Timer { .. })).count();
    (timers, causes.iter().filter(is_message).count())
}

/// How often the zone's timers have been tried in vain. The log has nothing of a try, but the status does.
async fn tries_of_timers(cluster: &Cluster) -> Option<u64> {
    let status = cluster.operator.status().await.ok()?;
    Some(status.tick_troubles(ShardId(0)).iter().find(|it| it.function == "timed")?.failed)
}

async fn elections(cluster: &Cluster) -> f64 {
    let mut sum = 0.0;
    for node in &cluster.nodes {
        sum += node.metric("elections_started_total").await.unwrap();
    }
    sum
}

/// Each zone's writer, once every one of them is the node that the directory has chosen.
async fn writers(cluster: &Cluster) -> Vec<NodeId> {
    let at_rest = async || {
        let status = cluster.operator.status().await.ok()?;
        let chosen = |zone| status.writer(zone).filter(|node| *node == status.map.placement(zone).writer);
        cluster.shape.grid.shards().map(chosen).collect::<Option<Vec<_>>>()
    };
    eventually("the writers to be those on the map", at_rest).await
}

#[tokio::test]
async fn hundreds_of_endless_timers_messages_and_calls_hold_up_nothing_else_and_none_is_lost() {
    let (cluster, players) = world().await;
    // The culprit shares its zone with the first of the honest players.
    let is_at_home = |key: &Key| cluster.shape.grid.home(*key) == ShardId(0);
    let owner = (players[0].0.0 + 1..).map(Key).find(is_at_home).unwrap();
    let (culprit, (x, y)) = (cluster.client(owner).await, cluster.centre(ShardId(0)).metres());
    let join = async || culprit.call("join", json!({ "at": { "x": x, "y": y } })).await.ok();
    eventually("the culprit to join", join).await;
    let (attacker, is_over) = (cluster.client(owner).await, Arc::new(AtomicBool::new(false)));
    let writer = &cluster.nodes[cluster.writer(ShardId(0)).await];
    let (elections_before, writers_before) = (elections(&cluster).await, writers(&cluster).await);

    culprit.call("flood", json!({})).await.unwrap();
    let hogs: tokio::task::JoinSet<_> =
        (0..300).map(|_| attacker.call("hog", json!({ "owner": owner.0 }))).collect();
    let play = async {
        while !is_over.load(Ordering::Relaxed) {
            for (key, client) in &players {
                let answer = client.call("good", json!({})).await;
                assert!(answer.is_ok(), "player {key}: {answer:?}");
            }
            // A node that is short of time turns away those who are over their share, and nobody else.
            match culprit.call("good", json!({})).await {
                Err(Error::Refused(why)) if why.code == ErrorCode::Overloaded => {}
                answer => assert!(answer.is_ok(), "the culprit: {answer:?}"),
            }
        }
    };
    let watch = async {
        let have_run = async || {
            let (fired, mail) = runs(&cluster).await;
            assert_eq!(fired, 0, "an endless timer was used up");
            (tries_of_timers(&cluster).await? >= 8 && mail >= 8).then_some(())
        };
        eventually("the timers and the messages to take turns", have_run).await;
        let is_throttled = async || writer.metric("throttled_functions").await.filter(|count| *count > 0.0);
        eventually("the metric to show it", is_throttled).await;
        is_over.store(true, Ordering::Relaxed);
    };
    tokio::join!(play, watch);
    writer.wait_for_log("more than its share").await;

    culprit.call("relent", json!({})).await.unwrap();
    eventually("every timer and message", async || (runs(&cluster).await == (300, 300)).then_some(())).await;
    for answer in hogs.join_all().await {
        assert!(matches!(answer, Ok(_) | Err(Error::Rejected { .. } | Error::Refused(_))), "{answer:?}");
    }
    // The flood makes its zone the busiest, so the directory may move other zones' writers. Each move is one election.
    let writers = writers(&cluster).await;
    let moves = writers.iter().zip(&writers_before).filter(|(now, before)| now != before).count();
    assert_eq!(writers[0], writers_before[0], "the flooded zone has lost its writer");
    assert!(
        writers
            .iter()
            .zip(&writers_before)
            .all(|(now, before)| now == before || *before == writers_before[0])
    );
    let planned = elections_before + moves as f64;
    let counted = async || Some(elections(&cluster).await).filter(|count| *count >= planned);
    let elections = eventually("the metrics to show the moves", counted).await;
    assert_eq!(elections, planned, "{writers_before:?} became {writers:?}");
}

#[tokio::test]
async fn a_built_in_that_never_returns_or_runs_out_of_memory_costs_only_its_call() {
    let (_cluster, players) = world().await;
    let client = &players[0].1;
    let is_rejected = |answer: &Result<_, _>, why| matches!(answer, Err(Error::Rejected { reason, .. }) if reason.contains(why));
    for padding in 0..8 {
        let answer = client.call("hoard", json!({ "bytes": 20_000_000 + padding * 4096 })).await;
        assert!(is_rejected(&answer, "for one transaction"), "{answer:?}");
    }
    let answer = client.call("flatten", json!({})).await;
    assert!(is_rejected(&answer, "`flatten`: this takes too long"), "{answer:?}");
    for (_, client) in &players {
        client.call("good", json!({})).await.unwrap();
    }
}
