//! Processes and machines that die or stop under load: nothing committed is lost, and nothing runs twice.

use crate::harness::{Cluster, Crowd, Process, Shape, Tally, eventually, node_index};
use std::collections::HashSet;
use std::time::Duration;
use zonedb_client::{Disconnect, Error, Event, json};
use zonedb_format::log::Cause;
use zonedb_format::map::Group;
use zonedb_model::{Key, ShardId};

#[tokio::test]
async fn killing_each_writer_in_turn() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    for shard in cluster.shape.grid.shards() {
        let writer = cluster.writer(shard).await;
        cluster.nodes[writer].kill();
        crowd.carry_on().await;
        cluster.nodes[writer].start();
        cluster.wait_ready().await;
    }
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn killing_every_process_at_once() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    for _ in 0..3 {
        cluster.nodes.iter().for_each(Process::pause);
        cluster.nodes.iter_mut().chain(&mut cluster.gateways).for_each(Process::kill);
        cluster.nodes.iter_mut().chain(&mut cluster.gateways).for_each(Process::start);
        crowd.carry_on().await;
    }
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn cutting_the_power_of_every_node_at_once() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    for _ in 0..3 {
        // With slow disks there is nearly always something unsynced to lose.
        cluster.nodes.iter_mut().for_each(|node| node.switch("slow_disk 30"));
        crowd.carry_on().await;
        cluster.nodes.iter_mut().for_each(|node| node.switch("power_loss"));
        for node in &mut cluster.nodes {
            let cuts = |node: &Process| node.log().matches("powerless\n").count();
            eventually("the cut", async || {
                (cuts(node) == node.log().matches("listening on").count()).then_some(())
            })
            .await;
            node.kill();
        }
        cluster.nodes.iter_mut().for_each(Process::start);
        crowd.carry_on().await;
    }
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn a_writer_that_is_paused_or_half_cut_off_is_replaced() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let writer = cluster.writer(ShardId(0)).await;
    cluster.nodes[writer].pause();
    crowd.carry_on().await;
    cluster.nodes[writer].resume();
    for direction in ["isolate in", "isolate out", "isolate both"] {
        cluster.wait_ready().await;
        let writer = cluster.writer(ShardId(0)).await;
        cluster.nodes[writer].switch_now(direction).await;
        crowd.carry_on().await;
        cluster.nodes[writer].switch_now("isolate off").await;
    }
    cluster.wait_ready().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn without_a_majority_calls_are_refused_and_never_take_effect() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let shard = cluster.shape.grid.home(Key(1));
    cluster.load_players([(Key(1), cluster.centre(shard))]).await;
    let say = json!({ "payload": "", "ttl": 1000 });
    cluster.client(Key(1)).await.call("say", say.clone()).await.unwrap();
    let followers = cluster.followers(shard).await;
    followers.iter().for_each(|&follower| cluster.nodes[follower].kill());

    // A call that the writer took before it knew is left unanswered, and would hold up its session's next.
    let mut unanswered = 0;
    let refused = async || {
        let client = cluster.client(Key(1)).await;
        match tokio::time::timeout(Duration::from_secs(3), client.call("say", say.clone())).await {
            Ok(Err(Error::Refused(_))) => return Some(client),
            Ok(Err(Error::Unknown)) | Err(_) => unanswered += 1,
            Ok(answer) => panic!("a lone replica answered {answer:?}"),
        }
        None
    };
    let client = eventually("a refusal", refused).await;
    let refused = client.call("move", json!({ "to": { "x": 1, "y": 1 } })).await;
    assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");

    followers.iter().for_each(|&follower| cluster.nodes[follower].start());
    cluster.wait_ready().await;
    eventually("a commit", async || client.call("say", say.clone()).await.ok()).await;
    let log = cluster.log(shard).await.into_iter();
    let name = |cause| if let Cause::Call { name, .. } = cause { Some(name) } else { None };
    let names: Vec<_> = log.filter_map(|(_, story)| name(story.cause)).collect();
    assert!(
        names.iter().all(|name| name == "say") && (2..=2 + unanswered).contains(&names.len()),
        "{names:?}"
    );
}

#[tokio::test]
async fn losing_a_machine_of_several_nodes_with_its_disks() {
    let node_flags = vec![("--repair-after", "2")];
    let mut cluster =
        Cluster::start(Shape { nodes: 8, nodes_a_machine: 2, node_flags, ..Shape::default() }).await;
    let crowd = Crowd::start(&cluster).await;
    assert_replicas_are_apart(&cluster).await;
    let doomed = cluster.machine(cluster.writer(ShardId(0)).await);
    let lost: Vec<_> = (0..cluster.nodes.len()).filter(|&node| cluster.machine(node) == doomed).collect();
    lost.iter().for_each(|&node| cluster.nodes[node].wipe());
    crowd.carry_on().await;

    let repaired = async || {
        let status = cluster.operator.status().await.ok()?;
        status.map.groups().all(|(group, _)| status.is_whole(group)).then_some(())
    };
    eventually("the lost replicas to be rebuilt", repaired).await;
    assert_replicas_are_apart(&cluster).await;
    crowd.carry_on().await;
    crowd.audit_purses(&cluster).await;
}

/// By what the nodes say that they hold, not by the map.
async fn assert_replicas_are_apart(cluster: &Cluster) {
    let heard = async || {
        let status = cluster.operator.status().await.ok()?;
        let whole = status.map.groups().all(|(group, _)| status.replicas(group).len() == 3);
        whole.then_some(status)
    };
    let status = eventually("three replicas of each group", heard).await;
    for group in cluster.shape.grid.shards().map(Group::Shard).chain([Group::Directory]) {
        let machines = status.replicas(group).iter().map(|(node, _)| cluster.machine(node_index(*node)));
        assert_eq!(machines.collect::<HashSet<_>>().len(), 3, "{group} has two replicas on one machine");
    }
}

#[tokio::test]
async fn a_rolling_restart_fails_no_call_and_resets_no_stream() {
    let mut cluster = Cluster::start(Shape { gateways: 2, ..Shape::default() }).await;
    let crowd = Crowd::start(&cluster).await;
    for index in 0..cluster.nodes.len() + cluster.gateways.len() {
        let server = cluster.nodes.iter_mut().chain(&mut cluster.gateways).nth(index).unwrap();
        server.terminate().await;
        crowd.carry_on().await;
        server.start();
        server.wait_ready().await;
    }
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&cluster).await, Tally::default());
}

#[tokio::test]
async fn a_client_that_was_held_up_does_not_blame_its_gateway() {
    let cluster = Cluster::start(Shape::default()).await;
    let (events, mut heard) = tokio::sync::mpsc::unbounded_channel();
    let builder = cluster.client_builder(Key(1)).on_event(move |event| drop(events.send(event.clone())));
    let client = builder.connect().await.unwrap();
    // A game that loads a level on the client's thread, for longer than a gateway may be silent.
    let answer = client.call("join", json!({}));
    std::thread::sleep(Duration::from_secs(2));
    answer.await.unwrap();
    while let Ok(event) = heard.try_recv() {
        assert_ne!(event, Event::Disconnected(Disconnect::Silent));
    }
}
