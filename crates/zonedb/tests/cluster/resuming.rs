//! Tokens: good ones on any gateway and after any fault, and bad ones. `Stage::finish` checks every frame
//! against the logs.

use crate::harness::stage::*;
use crate::harness::{Player, eventually};
use std::time::Duration;
use zonedb_client::{Disconnect, Event};
use zonedb_model::{Position, ShardId};
use zonedb_protocol::{ErrorCode, Hello, Reset, SubscriptionId, Token};

/// A player in A, and a client that watches A and B and has gone offline with its token.
async fn one_is_away(stage: &mut Stage) -> (Player, Player, SubscriptionId) {
    let (walker, watcher) = (stage.player(at(95, 50)).await, stage.onlooker(0));
    let both = watcher.subscribe(city(A, B)).await;
    watcher.subscribe(follow(&[&walker])).await;
    watcher.passes(walker.commit(walk(at(96, 50))).await).await;
    watcher.go_offline();
    (walker, watcher, both)
}

async fn cross_and_talk(walker: &Player) {
    for call in [say(10, 0.01), walk(at(105, 50)), say(10, 600.0), walk(at(250, 250)), walk(at(97, 50))] {
        walker.commit(call).await;
    }
}

/// Also etcd #20221 and Kafka PR #12734: a member that lagged replayed old events, or called a good offset bad.
#[tokio::test]
async fn a_gateway_that_is_behind_the_token_waits_until_it_has_caught_up() {
    let mut stage = Stage::new().await;
    let (walker, watcher, warmer) = (stage.player(at(95, 50)).await, stage.onlooker(0), stage.onlooker(1));
    let both = watcher.subscribe(city(A, B)).await;
    warmer.subscribe(city(A, B)).await;
    stage.hold_feed(A, 1).await;
    cross_and_talk(&walker).await;
    watcher.sees_at(both, &walker, at(97, 50)).await;

    watcher.go_offline();
    watcher.go_online(stage.gateway(1));
    watcher.is_told_of_stall(&[A]).await;
    walker.commit(walk(at(98, 50))).await;
    stage.release();
    assert_eq!(watcher.came_back().await, None);
    watcher.sees_at(both, &walker, at(98, 50)).await;
    stage.finish().await;
}

#[tokio::test]
async fn a_snapshot_on_a_gateway_that_lags_waits_for_the_clients_own_write() {
    let mut stage = Stage::new().await;
    let (walker, warmer) = (stage.player(at(95, 50)).await, stage.onlooker(0));
    warmer.subscribe(city(A, A)).await;
    stage.hold_feed(A, 0).await;
    walker.commit(walk(at(96, 50))).await;
    let (query, args) = city(A, A);
    let in_a = walker.act(|core, _| core.subscribe(query, args));
    walker.is_told_of_stall(&[A]).await;
    stage.release();
    walker.sees_at(in_a, &walker, at(96, 50)).await;
    stage.finish().await;
}

/// Clients come back at ages on both sides of the retention, some to a cold gateway. The checker allows a
/// cut only to those that really lacked something older. Rows are deleted all the while, since etcd #18089
/// lost a delete at the very revision of a compaction, and Couchbase leaves deleted rows for ever.
#[tokio::test]
async fn a_token_at_the_very_edge_of_retention_gets_all_that_it_missed_or_a_cut() {
    let retention = Duration::from_secs(3);
    let mut stage = Stage::with_retention(retention).await;
    let walker = stage.player(at(95, 50)).await;
    let traffic = walker.keep_calling(vec![walk(at(105, 50)), say(10, 0.05), walk(at(95, 50)), say(10, 1.0)]);
    stage.onlooker(0).subscribe(city(A, B)).await;
    let mut returns = tokio::task::JoinSet::new();
    for (index, age_ms) in
        [2000, 2800, 2900, 2980, 3000, 3020, 4000, 4900, 5000, 5100, 5400, 5500, 5600, 6000]
            .into_iter()
            .enumerate()
    {
        let (watcher, gateway) = (stage.onlooker(0), stage.gateway(index % 2));
        watcher.subscribe(city(A, B)).await;
        watcher.subscribe(follow(&[&walker])).await;
        watcher.go_offline();
        returns.spawn(async move {
            tokio::time::sleep(Duration::from_millis(age_ms)).await;
            watcher.go_online(gateway);
            watcher.came_back().await
        });
    }
    let ways = returns.join_all().await;
    assert!(ways.iter().all(|way| matches!(way, None | Some(Reset::Expired))), "{ways:?}");
    drop(traffic);
    stage.finish().await;
}

#[tokio::test]
async fn a_token_older_than_retention_gets_a_cut_and_a_snapshot() {
    let mut stage = Stage::with_retention(Duration::from_secs(1)).await;
    stage.onlooker(0).subscribe(city(A, B)).await;
    let (walker, watcher, _) = one_is_away(&mut stage).await;
    let (token, traffic) = (watcher.act(|core, _| core.save()), walker.keep_calling(vec![say(10, 0.1)]));
    let try_token = async || {
        tokio::time::sleep(Duration::from_millis(500)).await;
        watcher.act(|core, _| core.restore(token.clone()));
        watcher.go_online(stage.gateway(0));
        let way = watcher.came_back().await;
        watcher.go_offline();
        way
    };
    assert_eq!(eventually("the token to expire", try_token).await, Reset::Expired);
    drop(traffic);
    watcher.go_online(stage.gateway(1));
    stage.finish().await;
}

/// MongoDB SERVER-80427 and Kubernetes' bookmarks: a quiet shard held a stream up, or let its token go stale.
/// One token is at position 0, which etcd 3.4.3 took to mean "now". The other's stream then closes that shard.
#[tokio::test]
async fn a_quiet_shard_never_expires_a_token() {
    let retention = Duration::from_secs(1);
    let mut stage = Stage::with_retention(retention).await;
    let (walker, watcher) = (stage.player(at(150, 250)).await, stage.onlooker(0));
    let loner = stage.onlooker(0);
    loner.subscribe(city(FAR, FAR)).await;
    assert_eq!(loner.state().core.frontier().get(FAR), Some(Position(0)));
    loner.go_offline();
    let both = watcher.subscribe(city(ShardId(7), FAR)).await;
    watcher.passes(walker.commit(walk(at(151, 250))).await).await;
    watcher.go_offline();
    let tokens = [&loner, &watcher].map(|client| (client, client.act(|core, _| core.save())));

    tokio::time::sleep(5 * retention).await;
    for gateway in [0, 1] {
        for (client, token) in &tokens {
            client.act(|core, _| core.restore(token.clone()));
            client.go_online(stage.gateway(gateway));
            assert_eq!(client.came_back().await, None);
        }
    }
    walker.commit(walk(at(250, 250))).await;
    watcher.sees_at(both, &walker, at(250, 250)).await;
    stage.finish().await;
}

/// CockroachDB #91116 skipped rows by being off by one, and both its advisory a104309 and etcd #15220 were
/// tokens that ran ahead of their data. Firestore needs a filter to tell what was removed meanwhile.
#[tokio::test]
async fn every_older_token_yields_just_what_followed_it() {
    let mut stage = Stage::new().await;
    let (walker, other) = (stage.player(at(95, 50)).await, stage.player(at(104, 50)).await);
    for query in [city(A, B), inventory(), nearest(2, 30), follow(&[&walker])] {
        other.subscribe(query).await;
    }
    let mut tokens = Vec::new();
    for _ in 0..3 {
        for call in [say(1, 0.02), give(&other, 1), walk(at(105, 50)), attack(&other), walk(at(95, 50))] {
            other.passes(walker.commit(call).await).await;
            tokens.push(other.act(|core, _| core.save()));
        }
    }
    let last = walker.commit(say(1, 600.0)).await;
    for (index, token) in tokens.into_iter().enumerate() {
        other.act(|core, _| core.restore(token));
        other.go_online(stage.gateway(index % 2));
        assert_eq!(other.came_back().await, None);
        other.passes(last).await;
    }
    assert!(stage.finish().await.resumes >= 15);
}

#[tokio::test]
async fn a_client_resumes_while_its_old_connection_is_half_open() {
    let mut stage = Stage::new().await;
    let walker = stage.player(at(95, 50)).await;
    walker.subscribe(view(20)).await;
    for gateway in [0, 1, 1, 0] {
        walker.vanish();
        walker.go_online(stage.gateway(gateway));
        assert_eq!(walker.came_back().await, None);
        cross_and_talk(&walker).await;
    }
    stage.finish().await;
}

/// CockroachDB #77696: a catch-up that was cut off before its first checkpoint started over, for ever.
#[tokio::test]
async fn a_long_catch_up_that_is_cut_off_after_every_frame_still_ends() {
    let mut stage = Stage::new().await;
    let (walker, watcher, _) = one_is_away(&mut stage).await;
    for _ in 0..6 {
        walker.commit_all((0..2000).map(|step| walk(at(f64::from(step) / 100.0, 50))).collect()).await;
    }
    let last = walker.commit(say(1, 600.0)).await;
    let mut connections = 0;
    while watcher.state().core.frontier().get(A) < Some(last.position) {
        let frames = watcher.state().frames;
        watcher.state().leaves_after_frames = Some(frames + 1);
        watcher.go_online(stage.gateway(connections % 2));
        watcher.until("to get a frame", |state| (!state.core.is_online()).then_some(())).await;
        connections += 1;
        assert!(connections < 100, "the catch-up makes no progress");
    }
    assert!(connections > 1, "the catch-up was a single frame");
    assert_eq!(stage.finish().await.resets, 0);
}

#[tokio::test]
async fn a_connection_that_breaks_in_mid_frame_loses_none_of_it() {
    let mut stage = Stage::new().await;
    let (walker, watcher, both) = one_is_away(&mut stage).await;
    for _ in 0..20 {
        walker.commit(say(50_000, 600.0)).await;
    }
    let before = watcher.state().received_bytes;
    watcher.limit_reading(Some(100_000));
    watcher.go_online(stage.gateway(1));
    watcher
        .until("to get part of a frame", |state| (state.received_bytes > before + 20_000).then_some(()))
        .await;
    watcher.go_offline();
    assert!(watcher.state().core.rows(both).unwrap().len() < 21);

    watcher.limit_reading(None);
    watcher.go_online(stage.gateway(0));
    assert_eq!(stage.finish().await.resets, 0);
}

/// Kubernetes KEP-1904: a cache that had restarted had no history, so its watchers had to list again.
#[tokio::test]
async fn a_token_outlives_a_restart_of_every_node_and_gateway() {
    let mut stage = Stage::new().await;
    let (walker, watcher, _) = one_is_away(&mut stage).await;
    cross_and_talk(&walker).await;
    let cluster = &mut *stage;
    cluster.nodes.iter_mut().chain(&mut cluster.gateways).for_each(|process| process.kill());
    cluster.nodes.iter_mut().chain(&mut cluster.gateways).for_each(|process| process.start());
    cross_and_talk(&walker).await;
    watcher.go_online(stage.gateway(1));
    assert_eq!(watcher.came_back().await, None);
    stage.finish().await;
}

/// debezium-connector-vitess #103: a replica that had been rebuilt lacked the history that a token needed.
#[tokio::test]
async fn a_token_outlives_the_loss_of_the_writers_disk() {
    let mut stage = Stage::new().await;
    let (walker, watcher, _) = one_is_away(&mut stage).await;
    cross_and_talk(&walker).await;
    let writer = stage.writer(A).await;
    stage.nodes[writer].wipe();
    stage.nodes[writer].start();
    cross_and_talk(&walker).await;
    stage.wait_ready().await;
    watcher.go_online(stage.gateway(1));
    assert_eq!(watcher.came_back().await, None);
    stage.finish().await;
}

#[tokio::test]
async fn a_gateway_that_is_cut_off_from_the_cluster_sends_its_clients_elsewhere() {
    let mut stage = Stage::new().await;
    let (walker, watcher) = (stage.player(at(95, 50)).await, stage.onlooker(1));
    let both = watcher.subscribe(city(A, B)).await;
    stage.gateways[1].switch("isolate both");
    cross_and_talk(&walker).await;
    let is_sent_off = |event: &Event| matches!(event, Event::Disconnected(Disconnect::Goodbye(error)) if error.code == ErrorCode::Unavailable);
    watcher.event("to be sent elsewhere", |event| is_sent_off(event).then_some(())).await;
    watcher.state().gateway = stage.gateway(0);
    watcher.sees_at(both, &walker, at(97, 50)).await;
    assert_eq!(stage.finish().await.resets, 0);
}

/// Firestore and MongoDB tie a token to its query.
#[tokio::test]
async fn a_token_that_is_corrupt_forged_or_for_other_queries_gets_a_snapshot() {
    let mut stage = Stage::new().await;
    let (walker, watcher, _) = one_is_away(&mut stage).await;
    let tamperings: [fn(&mut Token); 6] = [
        |token| token.seal = token.seal.iter().map(|byte| byte ^ 1).collect(),
        |token| token.seal.truncate(3),
        |token| token.frontier.set(A, Position(1)),
        |token| token.frontier.set(A, Position(u64::MAX)),
        |token| token.frontier.set(ShardId(u16::MAX), Position(1)),
        |token| token.subscriptions[0].args = city(A, FAR).1,
    ];
    for tamper in tamperings {
        cross_and_talk(&walker).await;
        watcher.state().tamper =
            Some(Box::new(move |hello: &mut Hello| tamper(hello.token.as_mut().unwrap())));
        watcher.go_online(stage.gateway(1));
        assert_eq!(watcher.came_back().await, Some(Reset::BadToken));
        watcher.go_offline();
    }
    stage.finish().await;
}

#[tokio::test]
async fn another_players_token_does_not_show_that_players_gold() {
    let mut stage = Stage::new().await;
    let (rich, thief) = (stage.player(at(95, 50)).await, stage.player(at(250, 250)).await);
    let carried = rich.subscribe(inventory()).await;
    assert_eq!(thief.subscribe(inventory()).await, carried);
    let stolen = rich.state().core.token();
    rich.commit(give(&thief, 1)).await;

    thief.go_offline();
    thief.state().tamper = Some(Box::new(|hello: &mut Hello| hello.token = stolen));
    thief.go_online(stage.gateway(0));
    assert_eq!(thief.came_back().await, Some(Reset::BadToken));
    stage.finish().await;
    assert_eq!(thief.row(carried, rich.id()), None);
}
