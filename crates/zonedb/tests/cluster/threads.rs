//! A gateway process of several threads is one peer to the nodes, and one server to its clients.

use crate::harness::relay::{Relayed, Relays};
use crate::harness::{Cluster, Crowd, Shape, Tally, eventually, patiently};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_client::json;
use zonedb_format::Message;
use zonedb_format::feed::FeedEvent;
use zonedb_model::Key;

const THREADS: usize = 4;

fn shape(gateways: usize) -> Shape {
    Shape { gateways, gateway_flags: vec![("--threads", "4")], ..Shape::default() }
}

#[tokio::test]
async fn a_node_has_one_link_to_four_threads_and_serves_them_each_zone_once() {
    let relays = Relays::default();
    let cluster = Cluster::start(Shape { relays: Some(relays.clone()), ..shape(1) }).await;
    let (gateway, grid) = (&cluster.gateways[0], cluster.shape.grid);
    let crowd = Crowd::start(&cluster).await;

    // Each watcher sees the whole world, and they come until every thread has one.
    let (width, height) = grid.world().max.metres();
    let world = json!({ "min": { "x": 0, "y": 0 }, "max": { "x": width, "y": height } });
    let mut watchers = Vec::new();
    let all_mirror_all = async || {
        let watcher = cluster.client(Key(1000 + watchers.len() as u64)).await;
        let view = patiently("a snapshot", watcher.subscribe("city", world.clone())).await.unwrap();
        watchers.push((watcher, view));
        let mirrors = gateway.metric("gateway_mirrors").await?;
        (watchers.len() >= 2 * THREADS && mirrors == (THREADS * grid.zone_count()) as f64).then_some(())
    };
    eventually("every thread to mirror every zone", all_mirror_all).await;
    let one_feed_a_zone = async || {
        let mut feeds = 0.0;
        for node in &cluster.nodes {
            feeds += node.metric("feeds").await?;
        }
        (feeds == grid.zone_count() as f64).then_some(())
    };
    eventually("the nodes to have one feed a zone", one_feed_a_zone).await;

    let (mut links, mut served) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
    for Relayed { node, link, message } in relays.record(crowd.carry_on()).await {
        links.entry(node).or_default().insert(link);
        if let Message::FeedEvent(FeedEvent::Batch { feed, batch, .. }) = message {
            for position in batch.first.0..=batch.last().0 {
                assert!(
                    served.insert((node, feed.shard, position)),
                    "{node:?} sent {position} again, on {feed:?}"
                );
            }
        }
    }
    assert_eq!(links.values().map(BTreeSet::len).collect::<Vec<_>>(), [1; 3], "{links:?}");
    assert_eq!(served.iter().map(|(_, zone, _)| zone).collect::<BTreeSet<_>>().len(), grid.zone_count());
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn every_thread_outlives_a_node_and_hands_its_clients_over_when_the_process_is_stopped() {
    let mut cluster = Cluster::start(shape(2)).await;
    let crowd = Crowd::start(&cluster).await;
    cluster.nodes[0].kill();
    crowd.carry_on().await;
    cluster.gateways[0].terminate().await;
    crowd.carry_on().await;
    cluster.gateways[0].start();
    cluster.gateways[0].wait_ready().await;
    cluster.gateways[1].power_loss().await;
    crowd.carry_on().await;
    let Tally { resets, .. } = crowd.audit(&cluster).await;
    assert_eq!(resets, 0);
}
