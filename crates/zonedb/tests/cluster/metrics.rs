//! What a node tells Prometheus follows what happens to it.

use crate::harness::{Cluster, Crowd, Shape, eventually};
use zonedb_model::ShardId;

#[tokio::test]
async fn commits_and_elections_are_counted() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let writer = cluster.writer(ShardId(0)).await;
    for name in ["transactions_total", "commit_seconds_count", "sync_seconds_sum", "writers", "log_bytes"] {
        eventually(name, async || cluster.nodes[writer].metric(name).await.filter(|&value| value > 0.0))
            .await;
    }

    cluster.nodes[writer].kill();
    let transferee = cluster.writer(ShardId(0)).await;
    crowd.carry_on().await;
    let transferee = &cluster.nodes[transferee];
    let won = async || {
        Some(transferee.metric("elections_won_total").await? >= transferee.metric("writers").await?.max(2.0))
    };
    eventually("the election to be counted", async || won().await.filter(|&won| won)).await;
}
