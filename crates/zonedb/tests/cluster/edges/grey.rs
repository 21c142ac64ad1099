//! Slow servers and cut links, while clients play.

use super::{clients_of, shape, total, until_edges_use};
use crate::harness::{Cluster, Crowd, eventually};
use crate::lost_files::{check, wait_for_complaint};

#[tokio::test]
async fn calls_and_frames_go_round_cut_links_which_fail_the_check() {
    let mut cluster = Cluster::start(shape(1, 1)).await;
    let crowd = Crowd::start(&cluster).await;
    cluster.gateways[0].switch_now("cut node 1").await;
    wait_for_complaint(&cluster, "the link between node 1 and gateway").await;
    crowd.carry_on().await;
    cluster.nodes[1].switch_now("cut node 3").await;
    wait_for_complaint(&cluster, "the link between nodes 2 and 3 is cut").await;
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);

    cluster.gateways[0].switch_now("cut off").await;
    cluster.nodes[1].switch_now("cut off").await;
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
}

#[tokio::test]
async fn work_leaves_a_slow_node_and_a_slow_gateway_and_returns() {
    let mut cluster = Cluster::start(shape(2, 1)).await;
    until_edges_use(&cluster, 2).await;
    let crowd = Crowd::start(&cluster).await;
    cluster.nodes[0].switch_now("slow_net 150").await;
    let writers = async |cluster: &Cluster| total(&cluster.nodes[..1], "writers").await;
    eventually("its writers to leave", async || (writers(&cluster).await == 0.0).then_some(())).await;
    eventually("status to name it", async || check(&cluster).await.1.contains(" SLOW ").then_some(())).await;
    cluster.nodes[0].switch_now("slow_net 0").await;
    eventually("its writers to return", async || (writers(&cluster).await > 0.0).then_some(())).await;

    let busier = usize::from(clients_of(&cluster.gateways[1]).await > clients_of(&cluster.gateways[0]).await);
    cluster.gateways[busier].switch_now("slow_net 150").await;
    eventually("its clients to leave", async || {
        (clients_of(&cluster.gateways[busier]).await == 0).then_some(())
    })
    .await;
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}
