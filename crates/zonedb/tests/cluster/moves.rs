//! A move, with the writer at either end killed at each of its steps, lands exactly once.
//!
//! The two zones have three nodes each. A zone whose disks all stall can still run a transaction but not
//! commit it, which holds the move at a known step for as long as the test likes.

use crate::harness::{Cluster, Shape, eventually, node_id, patiently};
use zonedb_client::{Client, Error, json};
use zonedb_format::log::Change;
use zonedb_format::map::Map;
use zonedb_model::{Grid, Key, ShardId};

const PLAYER: Key = Key(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Departing,
    Arriving,
    Releasing,
    Done,
}

#[tokio::test]
async fn killing_the_source_at_each_step() {
    move_through_every_step(|source, _| source).await;
}

#[tokio::test]
async fn killing_the_destination_at_each_step() {
    move_through_every_step(|_, destination| destination).await;
}

async fn move_through_every_step(victim: fn(ShardId, ShardId) -> ShardId) {
    let grid = Grid { columns: 2, rows: 1, zone_mm: 100_000 };
    let mut cluster =
        Cluster::start(Shape { nodes: 6, grid, arrange: keep_zones_apart, ..Shape::default() }).await;
    let (mut from, mut to) = (grid.home(PLAYER), ShardId(1 - grid.home(PLAYER).0));
    cluster.load_players([(PLAYER, cluster.centre(from))]).await;
    let client = cluster.client(PLAYER).await;
    for step in [Step::Departing, Step::Arriving, Step::Releasing, Step::Done] {
        cluster.wait_ready().await;
        assert_eq!(settle(&cluster, &client, from).await, from);
        let before = [changes(&cluster, from).await, changes(&cluster, to).await];
        let writers = [cluster.writer(from).await, cluster.writer(to).await];
        let doomed = writers[usize::from(victim(from, to) == to)];

        let answer = move_until(step, &mut cluster, &client, [from, to], writers).await;
        cluster.nodes[doomed].kill();
        stall(&mut cluster, from, false).await;
        stall(&mut cluster, to, false).await;
        assert_eq!(patiently("the answer", answer).await.unwrap(), Ok(from), "{step:?}");
        let landed = async || cluster.feed_snapshot(from).await.1.transits.is_empty().then_some(());
        eventually("the player", async || cluster.rows(to).await.pop()).await;
        eventually("the release", landed).await;

        cluster.nodes[doomed].start();
        cluster.wait_ready().await;
        assert_eq!(settle(&cluster, &client, to).await, to);
        assert_eq!(changes(&cluster, from).await[before[0].len()..], ["depart", "release"], "{step:?}");
        assert_eq!(changes(&cluster, to).await[before[1].len()..], ["arrive"], "{step:?}");
        (from, to) = (to, from);
    }
}

/// Returns once `step`'s transaction has run and cannot commit.
async fn move_until(
    step: Step,
    cluster: &mut Cluster,
    client: &Client,
    [from, to]: [ShardId; 2],
    [source, destination]: [usize; 2],
) -> tokio::task::JoinHandle<Result<ShardId, Error>> {
    let (at_source, at_destination) =
        (transactions(cluster, source).await, transactions(cluster, destination).await);
    stall(cluster, if step == Step::Departing { from } else { to }, true).await;
    let answer = tokio::spawn(move_to(cluster, client, to));
    wait_for_transactions(cluster, source, at_source + 1.0).await;
    if step == Step::Departing {
        assert!(!answer.is_finished() && cluster.rows(from).await.len() == 1);
        return answer;
    }
    eventually("the departure", async || answer.is_finished().then_some(())).await;
    wait_for_transactions(cluster, destination, at_destination + 1.0).await;
    if step == Step::Arriving {
        assert!(cluster.rows(to).await.is_empty());
        return answer;
    }
    stall(cluster, from, step == Step::Releasing).await;
    stall(cluster, to, false).await;
    wait_for_transactions(cluster, source, at_source + 2.0).await;
    let in_transit = usize::from(step == Step::Releasing);
    eventually("the step", async || {
        (cluster.feed_snapshot(from).await.1.transits.len() == in_transit).then_some(())
    })
    .await;
    answer
}

fn keep_zones_apart(map: &mut Map) {
    for (zone, placement) in map.placements.iter_mut().enumerate() {
        for (index, (_, node)) in placement.replicas.iter_mut().enumerate() {
            *node = node_id(zone * 3 + index);
        }
        placement.writer = node_id(zone * 3 + 1);
    }
}

async fn stall(cluster: &mut Cluster, zone: ShardId, stalled: bool) {
    for node in
        cluster.nodes.iter_mut().skip(usize::from(zone.0) * 3).take(3).filter(|node| node.is_running())
    {
        node.switch_now(if stalled { "slow_disk 3600000" } else { "slow_disk 0" }).await;
    }
}

/// The result says which shard ran the call.
fn move_to(
    cluster: &Cluster,
    client: &Client,
    zone: ShardId,
) -> impl Future<Output = Result<ShardId, Error>> + use<> {
    let (x, y) = cluster.centre(zone).metres();
    let answer = client.call("move", json!({ "to": { "x": x, "y": y } }));
    async { Ok(answer.await?.shard) }
}

/// A call that goes nowhere, so that the gateway knows where the player is.
async fn settle(cluster: &Cluster, client: &Client, zone: ShardId) -> ShardId {
    eventually("a call to commit", async || move_to(cluster, client, zone).await.ok()).await
}

/// A node's figures are refreshed four times a second.
async fn transactions(cluster: &Cluster, node: usize) -> f64 {
    let read = async || cluster.nodes[node].metric("transactions_total").await;
    let steady = async || {
        let before = read().await?;
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        read().await.filter(|&after| after == before)
    };
    eventually("a steady count of transactions", steady).await
}

async fn wait_for_transactions(cluster: &Cluster, node: usize, count: f64) {
    let ran = async || cluster.nodes[node].metric("transactions_total").await.filter(|&now| now >= count);
    eventually("a transaction to run", ran).await;
}

async fn changes(cluster: &Cluster, shard: ShardId) -> Vec<&'static str> {
    let changes = cluster.log(shard).await.into_iter().flat_map(|(txn, _)| txn.changes);
    let name = |change| match change {
        Change::Emit(_) => "event",
        Change::Tombstone(_) => "obituary",
        Change::Give(_) | Change::Land(_) => "gift",
        Change::Insert(_) => "insert",
        Change::Update { .. } => "update",
        Change::Delete(_) => "delete",
        Change::Depart { .. } => "depart",
        Change::Arrive(_) => "arrive",
        Change::Release(_) => "release",
        Change::Condemn(_) | Change::Purge(_) | Change::Expect(_) | Change::Complete(_) => "large owner",
    };
    changes.map(name).collect()
}

#[tokio::test]
async fn calls_that_wait_long_behind_others_that_are_getting_through_are_not_refused() {
    let mut cluster = Cluster::start(Shape::default()).await;
    cluster.load_players([(PLAYER, cluster.centre(ShardId(0)))]).await;
    let client = cluster.client(PLAYER).await;
    settle(&cluster, &client, ShardId(0)).await;
    for node in &mut cluster.nodes {
        node.switch_now("slow_net 50").await;
    }
    // Each takes several of those delays, so the last waits longer than a call to a dead shard does.
    let answers: Vec<_> = (1..=10).map(|hop| move_to(&cluster, &client, ShardId(hop % 4))).collect();
    for (answer, hop) in answers.into_iter().zip(0..) {
        assert_eq!(answer.await, Ok(ShardId(hop % 4)));
    }
}
