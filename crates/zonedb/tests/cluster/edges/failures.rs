//! Gateways and edges that die, freeze, stop and come back.

use super::{Events, clients_of, heart_of, shape, total, until_edges_use, walk_to_gateway};
use crate::front_door::{Wire, hello};
use crate::harness::stage::{Stage, view, walk};
use crate::harness::{Cluster, Crowd, Player, Shape, eventually};
use serde_json::json;
use zonedb_client::Event;
use zonedb_format::log::Cause;
use zonedb_model::{Cells, Key, Timestamp};
use zonedb_protocol::{Answer, Call, ClientMessage, ServerMessage, binary};

const HOOKS: &str = r#"
import { onConnect, onDisconnect } from "zonedb";
export const come = onConnect(player, () => {});
export const go = onDisconnect(player, () => {});
"#;

async fn assert_calls_run_once_while_gateways_fail(shape: Shape, threads: usize) {
    let mut cluster = Cluster::start(shape).await;
    until_edges_use(&cluster, 3 * threads).await;
    let crowd = Crowd::start(&cluster).await;
    for index in 0..3 {
        match index {
            0 => cluster.gateways[index].kill(),
            1 => cluster.gateways[index].terminate().await,
            _ => cluster.gateways[index].power_loss().await,
        }
        crowd.carry_on().await;
        if cluster.gateways[index].is_running() {
            cluster.gateways[index].kill();
        }
        cluster.gateways[index].start();
        cluster.gateways[index].wait_ready().await;
        until_edges_use(&cluster, 3 * threads).await;
    }
    cluster.gateways[0].switch_now("isolate both").await;
    crowd.carry_on().await;
    cluster.gateways[0].switch_now("isolate off").await;
    cluster.edges[0].kill();
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn calls_run_once_while_gateways_are_killed_stopped_frozen_and_cut_off() {
    assert_calls_run_once_while_gateways_fail(shape(3, 2), 1).await;
}

#[tokio::test]
async fn calls_run_once_with_several_threads_in_every_edge_and_gateway() {
    let (gateway_flags, edge_flags) = (vec![("--threads", "2")], vec![("--threads", "3")]);
    assert_calls_run_once_while_gateways_fail(Shape { gateway_flags, edge_flags, ..shape(3, 2) }, 2).await;
}

#[tokio::test]
async fn an_edge_outlives_all_its_gateways() {
    let mut cluster = Cluster::start(shape(2, 1)).await;
    let crowd = Crowd::start(&cluster).await;
    cluster.gateways.iter_mut().for_each(|gateway| gateway.kill());
    let edge = &cluster.edges[0];
    eventually("it not to be ready", async || edge.get("/ready").await.filter(|it| it.0 == 503)).await;
    let emptied = async || edge.metric("edge_connections").await.filter(|count| *count == 0.0);
    eventually("it to send its clients away", emptied).await;
    cluster.gateways[1].start();
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn an_edge_that_is_stopped_moves_its_clients_unseen_to_another_on_the_same_port() {
    let mut cluster = Cluster::start(shape(2, 1)).await;
    let port = cluster.edges[0].address;
    cluster.edges[0].kill();
    cluster.add_edge().set("--listen", port);
    cluster.edges.iter_mut().for_each(|edge| edge.args.push("--reuse-port".to_owned()));
    cluster.edges.iter_mut().for_each(|edge| edge.start());
    until_edges_use(&cluster, 2).await;

    let (events, mut players) = (Events::default(), Vec::new());
    let both_have_some = async || {
        let builder = zonedb_client::Client::builder([format!("ws://{port}/")]);
        let client = events.record(builder).connect().await.unwrap();
        client.call("join", json!({})).await.unwrap();
        let me = client.subscribe("inventory", json!({})).await.unwrap();
        players.push((client, me));
        for edge in &cluster.edges {
            edge.metric("edge_connections").await.filter(|count| *count >= 2.0)?;
        }
        Some(())
    };
    eventually("both processes to take clients", both_have_some).await;

    let is_goodbye = |event: &Event| matches!(event, Event::Disconnected(_) | Event::Reset(_));
    let before = events.such(is_goodbye);
    let step = async |x: usize| {
        let calls =
            players.iter().map(|(client, _)| client.call("move", json!({ "to": { "x": x % 90, "y": 1 } })));
        for call in calls.collect::<Vec<_>>() {
            call.await.unwrap();
        }
    };
    let walking = async {
        for x in 0.. {
            step(x).await;
        }
    };
    tokio::select! { () = cluster.edges[0].terminate() => {}, () = walking => {} }
    step(0).await;
    let all_moved =
        async || (total(&cluster.edges, "edge_connections").await == players.len() as f64).then_some(());
    eventually("the other process to have every client", all_moved).await;
    assert_eq!(events.such(is_goodbye), before);
}

async fn disconnects(stage: &Stage, player: &Player) -> usize {
    let mut count = 0;
    for shard in stage.shape.grid.shards() {
        count += stage
            .log(shard)
            .await
            .iter()
            .filter(|(_, it)| it.cause == Cause::Disconnect(player.id()))
            .count();
    }
    count
}

#[tokio::test]
async fn a_player_goes_offline_when_its_edge_dies_or_freezes_and_not_when_it_is_moved() {
    let mut stage = Stage::with_calls_in(HOOKS, shape(3, 3)).await;
    until_edges_use(&stage, 3).await;
    let mut at = heart_of(&stage, 0).await;
    let mover = stage.player(at).await;
    let uncounted = stage.offline_player(at).await;
    uncounted.state().tamper = Some(Box::new(|hello| hello.connection = 0));
    uncounted.go_online(stage.gateway(0));
    mover.subscribe(view(10)).await;
    uncounted.subscribe(view(10)).await;
    for gateway in [0, 1, 0] {
        walk_to_gateway(&stage, &[&mover, &uncounted], &mut at, gateway).await;
    }
    stage.gateways[0].kill();
    mover.commit_all(vec![walk(at)]).await;

    // These two leave later, so their hooks show that the time for the mover's has passed.
    for edge in [1, 2] {
        let player = stage.offline_player(at).await;
        player.go_online(stage.gateway(edge));
        player.commit(walk(at)).await;
        if edge == 1 {
            stage.edges[edge].kill()
        } else {
            stage.edges[edge].power_loss().await
        }
        player.vanish();
        eventually("onDisconnect to run", async || (disconnects(&stage, &player).await > 0).then_some(()))
            .await;
    }
    for player in [&mover, &uncounted] {
        assert_eq!(disconnects(&stage, player).await, 0);
        assert_eq!(player.state().lines_opened, 1);
    }
}

#[tokio::test]
async fn a_new_guest_is_one_player_although_its_first_gateway_dies() {
    let mut cluster = Cluster::start(shape(2, 1)).await;
    until_edges_use(&cluster, 2).await;
    let born = Timestamp(0) + std::time::UNIX_EPOCH.elapsed().unwrap();
    let join = |number| Call { number, name: "join".into(), args: Cells::default(), settled_below: 1, born };

    // The gateway takes these guests in, but it is killed before the edge hears of that.
    cluster.gateways[0].switch_now("isolate out").await;
    let mut wires = Vec::new();
    for _ in 0..16 {
        let mut wire = Wire::open(&cluster.edges[0], binary::SUBPROTOCOL).await;
        wire.send(ClientMessage::Hello(hello("").into())).await;
        wire.send(ClientMessage::Call(join(1))).await;
        wires.push(wire);
    }
    let mut guests = Vec::new();
    for wire in &mut wires {
        let ServerMessage::Welcome(welcome) = wire.receive().await else { panic!("a welcome comes first") };
        assert!(welcome.credential.is_some());
        guests.push(welcome.caller);
    }
    cluster.gateways[0].kill();
    cluster.gateways[0].start();
    cluster.gateways[0].wait_ready().await;
    until_edges_use(&cluster, 2).await;

    // Now the gateway that welcomed them dies, and the next must know them by their credentials.
    cluster.gateways[1].kill();
    for wire in &mut wires {
        wire.send(ClientMessage::Call(join(2))).await;
        let second = |message| match message {
            ServerMessage::Answer { number: 2, answer } => Some(answer),
            ServerMessage::Welcome(_) => panic!("a second welcome"),
            _ => None,
        };
        assert!(matches!(wire.find(second).await, Answer::Committed { .. }));
    }
    guests.sort();
    let only_they_exist = async || {
        let mut players = Vec::<Key>::new();
        for shard in cluster.shape.grid.shards() {
            players.extend(cluster.rows(shard).await.iter().map(|row| row.id.key()));
        }
        players.sort();
        (players == guests).then_some(())
    };
    eventually("each guest to have one row", only_they_exist).await;
    eventually("one connection each", async || (clients_of(&cluster.gateways[0]).await == 16).then_some(()))
        .await;
}
