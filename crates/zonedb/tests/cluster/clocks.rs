//! What an operator and a player see of wrong clocks.

use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, Crowd, Shape, eventually};
use crate::lost_files::{check, wait_for_complaint};
use std::time::{Duration, SystemTime};
use zonedb_model::ShardId;

/// Whether `zonedb accept-time` succeeds, and all that it says.
async fn accept_time(cluster: &Cluster) -> (bool, String) {
    let output = cluster.cli(&["accept-time"]).await;
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

async fn until_the_check_passes(cluster: &Cluster) {
    eventually("the check to pass", async || check(cluster).await.0.then_some(())).await;
}

/// No transaction of any zone is dated after this machine's clock.
async fn assert_nothing_is_ahead(cluster: &Cluster) {
    for shard in cluster.operator.map().await.unwrap().world.grid.shards() {
        let latest = cluster.log(shard).await.iter().map(|(_, story)| story.time.0).max().unwrap_or(0);
        assert!(Duration::from_micros(latest) <= SystemTime::UNIX_EPOCH.elapsed().unwrap(), "shard {shard}");
    }
}

/// A wrong clock leaves the cluster ready, so the check must look at more than readiness.
#[tokio::test]
async fn one_wrong_clock_stops_nothing_cannot_be_accepted_and_fails_the_check_until_it_is_corrected() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let (crowd, writer) = (Crowd::start(&cluster).await, cluster.writer(ShardId(0)).await);
    cluster.nodes[writer].switch_now("clock_ahead 60000").await;
    let text = wait_for_complaint(&cluster, "too few machines' clocks agree with its own").await;
    assert!(text.contains("WRONG CLOCK") && text.contains("is 60 s behind"), "{text}");
    crowd.carry_on().await;
    let (succeeds, said) = accept_time(&cluster).await;
    assert!(!succeeds && said.contains("Correct the wrong clocks"), "{said}");
    assert_eq!(cluster.nodes[writer].metric("clock_confirmed").await, Some(0.0));
    assert_nothing_is_ahead(&cluster).await;

    cluster.nodes[writer].switch_now("clock_ahead 0").await;
    until_the_check_passes(&cluster).await;
}

/// Bug hooks-2020. The node with the right clock cannot tell this from a pause of its own machine.
#[tokio::test]
async fn a_step_ahead_while_another_machine_is_down_is_reported_and_dates_nothing() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    cluster.nodes[2].kill();
    cluster.nodes[1].switch_now("clock_ahead 60000").await;
    let text = wait_for_complaint(&cluster, "is 60 s ahead").await;
    assert!(text.contains("bring back the machines that it has not heard"), "{text}");
    assert_eq!(cluster.nodes[0].metric("clock_confirmed").await, Some(0.0));
    assert_nothing_is_ahead(&cluster).await;

    cluster.nodes[1].switch_now("clock_ahead 0").await;
    crowd.carry_on().await;
}

#[tokio::test]
async fn a_step_of_all_clocks_stops_the_world_until_it_is_undone_or_accepted() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    for is_accepted in [false, true] {
        cluster.nodes.iter_mut().for_each(|node| node.switch("clock_ahead 15000"));
        let text = wait_for_complaint(&cluster, "run `zonedb accept-time`").await;
        assert!(text.contains("CLOCK STEPPED") && text.contains("Its clock reads 20"), "{text}");
        assert_nothing_is_ahead(&cluster).await;
        if is_accepted {
            let (succeeds, said) = accept_time(&cluster).await;
            assert!(succeeds && said.contains("The nodes go on from"), "{said}");
        } else {
            cluster.nodes.iter_mut().for_each(|node| node.switch("clock_ahead 0"));
        }
        until_the_check_passes(&cluster).await;
        crowd.carry_on().await;
    }
    assert!(cluster.operator.commands().await.unwrap().iter().any(|it| it.name == "accept-time"));
}

#[tokio::test]
async fn a_world_that_starts_before_its_stored_time_waits_for_the_operator() {
    let mut cluster = Cluster::start(Shape::default()).await;
    cluster.nodes.iter_mut().for_each(|node| node.switch("clock_ahead 3600000"));
    wait_for_complaint(&cluster, "run `zonedb accept-time`").await;
    assert!(accept_time(&cluster).await.0);
    // A node stores its time once a second. A process always starts with the machine's clock.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster.nodes.iter_mut().for_each(|node| node.start());
    wait_for_complaint(&cluster, "run `zonedb accept-time`").await;
    assert!(accept_time(&cluster).await.0);
    until_the_check_passes(&cluster).await;
}

/// Bug calls-552. A client dates its calls by its welcome, and could never go back from a birth that is far ahead.
#[tokio::test]
async fn a_gateway_s_own_clock_reaches_no_client() {
    let mut cluster = Cluster::start(Shape::default()).await;
    cluster.gateways[0].switch_now("clock_ahead 300000").await;
    let credential = zonedb_client::sign_jwt(crate::harness::JWT_SECRET, "7", Duration::from_secs(3600));
    let (_, welcome) = Wire::greet(&cluster.gateways[0], hello(&credential)).await.unwrap();
    let ahead = Duration::from_micros(welcome.time.0).abs_diff(SystemTime::UNIX_EPOCH.elapsed().unwrap());
    assert!(ahead < Duration::from_secs(100), "it is welcomed {ahead:?} ahead");
}
