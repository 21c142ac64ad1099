//! Slow clients, stalled shards and redefined queries: who is cut, who is told, and who carries on.
//! `Stage::finish` checks every frame against the logs.

use crate::harness::stage::*;
use crate::harness::{Player, node_index};
use std::time::Duration;
use zonedb_client::Event;
use zonedb_format::feed::RETENTION_SLACK;
use zonedb_protocol::{Answer, At, Reset};
use zonedb_script::Sources;

/// Says more than all the buffers between a gateway and a client can hold, in lines that soon fade.
async fn flood(speaker: &Player) -> At {
    speaker.commit_all(vec![say(50_000, 0.01); 60]).await;
    speaker.commit(say(1, 600.0)).await
}

/// uWebSockets by default drops what does not fit, and etcd #17529 lost a starved watcher's events.
#[tokio::test]
async fn a_client_that_stops_reading_holds_nobody_up_and_then_gets_every_change() {
    let mut stage = Stage::new().await;
    let (speaker, deaf, other) = (stage.player(at(50, 50)).await, stage.onlooker(0), stage.onlooker(0));
    deaf.subscribe(city(A, B)).await;
    other.subscribe(city(A, B)).await;
    deaf.limit_reading(Some(0));
    for _ in 0..4 {
        other.passes(flood(&speaker).await).await;
    }
    deaf.limit_reading(None);
    assert_eq!(stage.finish().await.resets, 0);
    assert!(deaf.state().received_bytes > 10_000_000);
}

#[tokio::test]
async fn a_few_changes_that_are_too_large_for_one_frame_come_in_several() {
    let mut stage = Stage::with_retention(Duration::from_secs(600)).await;
    let (speaker, away) = (stage.player(at(50, 50)).await, stage.onlooker(0));
    away.subscribe(city(A, A)).await;
    away.go_offline();
    for _ in 0..23 {
        flood(&speaker).await;
    }
    away.go_online(stage.gateway(0));
    let counts = stage.finish().await;
    assert_eq!((counts.resets, counts.failed_subscriptions), (0, 0));
    assert!(away.state().received_bytes > 64 << 20);
}

#[tokio::test]
async fn a_client_that_stops_reading_for_longer_than_retention_is_cut() {
    let retention = Duration::from_secs(1);
    let mut stage = Stage::with_retention(retention).await;
    let (speaker, deaf) = (stage.player(at(50, 50)).await, stage.onlooker(0));
    deaf.subscribe(city(A, B)).await;
    deaf.passes(speaker.commit(walk(at(51, 50))).await).await;
    let traffic = speaker.keep_calling(vec![walk(at(50, 50)), walk(at(51, 50))]);
    let is_cut = |event: &Event| *event == Event::Reset(Reset::Expired);
    // On a busy machine the gateway may be late to forget, and then it rightly sends every change.
    for deafness in (2..6).map(|times| times * (retention + RETENTION_SLACK)) {
        deaf.limit_reading(Some(0));
        flood(&speaker).await;
        tokio::time::sleep(deafness).await;
        deaf.limit_reading(None);
        deaf.passes(speaker.commit(say(1, 600.0)).await).await;
        if deaf.state().events.iter().any(is_cut) {
            break;
        }
    }
    drop(traffic);
    assert!(stage.finish().await.resets > 0);
}

/// CockroachDB #132438 and #125956: a few catch-ups took every slot, or pushed healthy feeds into catching up.
#[tokio::test]
async fn catch_ups_that_are_stuck_keep_nobody_from_resuming() {
    let mut stage = Stage::new().await;
    let speaker = stage.player(at(50, 50)).await;
    let clients: Vec<_> = (0..20).map(|_| stage.onlooker(0)).collect();
    for client in &clients {
        client.subscribe(city(A, A)).await;
        client.go_offline();
    }
    let last = flood(&speaker).await;
    let (well, stuck) = clients.split_first().unwrap();
    for client in stuck {
        client.limit_reading(Some(1000));
        client.go_online(stage.gateway(0));
    }
    well.go_online(stage.gateway(0));
    well.passes(last).await;
    well.passes(speaker.commit(say(1, 600.0)).await).await;
    stuck.iter().for_each(|client| client.limit_reading(None));
    assert_eq!(stage.finish().await.resets, 0);
}

/// A player who has filled A with about 2 MB of chat.
async fn crowded(stage: &mut Stage) -> Player {
    let speaker = stage.player(at(50, 50)).await;
    for _ in 0..40 {
        speaker.commit(say(50_000, 600.0)).await;
    }
    speaker
}

#[tokio::test]
async fn a_snapshot_that_takes_longer_than_retention_to_send_is_not_followed_by_a_cut() {
    let mut stage = Stage::with_retention(Duration::from_secs(1)).await;
    let (speaker, slow) = (crowded(&mut stage).await, stage.onlooker(0));
    let traffic = speaker.keep_calling(vec![walk(at(50, 50)), walk(at(51, 50))]);
    // At least eight seconds, and history is kept for three.
    slow.limit_reading(Some(250_000));
    slow.subscribe(city(A, A)).await;
    slow.passes(speaker.commit(say(1, 600.0)).await).await;
    drop(traffic);
    slow.limit_reading(None);
    assert_eq!(stage.finish().await.resets, 0);
}

#[tokio::test]
async fn a_snapshot_that_is_interrupted_yields_no_token() {
    let mut stage = Stage::new().await;
    let (_speaker, slow) = (crowded(&mut stage).await, stage.onlooker(0));
    slow.limit_reading(Some(100_000));
    let (query, args) = city(A, A);
    let in_a = slow.act(|core, _| core.subscribe(query, args));
    slow.until("to get part of its snapshot", |state| (state.received_bytes > 50_000).then_some(())).await;
    slow.go_offline();
    assert!(slow.state().core.token().is_none_or(|token| token.subscriptions.is_empty()));

    slow.limit_reading(None);
    slow.go_online(stage.gateway(1));
    stage.finish().await;
    assert_eq!(slow.state().core.rows(in_a).unwrap().len(), 41);
}

#[tokio::test]
async fn a_redefined_query_gets_a_new_snapshot_and_no_other_is_cut() {
    let mut stage = Stage::new().await;
    let walker = stage.player(at(95, 50)).await;
    let (online, away, other) = (stage.onlooker(0), stage.onlooker(0), stage.onlooker(0));
    let followed = online.subscribe(follow(&[&walker])).await;
    online.subscribe(city(A, B)).await;
    away.subscribe(follow(&[&walker])).await;
    other.subscribe(city(A, B)).await;
    away.go_offline();

    let source =
        zonedb_script::DRIFTMERE.replace(r#"q.from(player.without("gold")).keys"#, "q.from(player).keys");
    assert_ne!(source, zonedb_script::DRIFTMERE);
    let game = zonedb_script::compile(&Sources::single(&source), Some(stage.game())).unwrap();
    stage.operator.publish(game, 1).await.unwrap();
    let shows_gold = |cells: zonedb_model::Cells| cells.view().iter().count() == 4;
    let look = async || online.row(followed, walker.id()).is_some_and(shows_gold).then_some(());
    crate::harness::eventually("gold to be shown", look).await;
    away.go_online(stage.gateway(0));
    let is_news = |event: &Event| matches!(event, Event::Resumed | Event::Reset(_) | Event::Replaced(_));
    let news = away.event("to come back", |event| is_news(event).then(|| event.clone())).await;
    assert_eq!(news, Event::Replaced(followed));
    assert!(away.row(followed, walker.id()).is_some_and(shows_gold));

    walker.commit(walk(at(105, 50))).await;
    assert_eq!(stage.finish().await.resets, 0);
}

/// etcd #15271 and #8411: after a member had been restored from a snapshot, its watches went back or stayed silent.
#[tokio::test]
async fn a_feed_that_is_held_back_for_longer_than_retention_skips_nothing_silently() {
    let retention = Duration::from_secs(1);
    let mut stage = Stage::with_retention(retention).await;
    let (walker, watcher) = (stage.player(at(95, 50)).await, stage.onlooker(1));
    let both = watcher.subscribe(city(A, B)).await;
    stage.hold_feed(A, 1).await;
    let traffic =
        walker.keep_calling(vec![walk(at(105, 50)), say(20_000, 0.1), walk(at(95, 50)), say(20_000, 0.1)]);
    watcher.is_told_of_stall(&[A]).await;
    tokio::time::sleep(2 * (retention + RETENTION_SLACK)).await;
    drop(traffic);
    walker.commit(walk(at(90, 50))).await;
    stage.release();
    watcher.sees_at(both, &walker, at(90, 50)).await;
    stage.finish().await;
}

/// Also Figma's first LiveGraph, where one shard's fault stopped everyone.
#[tokio::test]
async fn a_zone_without_a_majority_stalls_its_own_clients_and_no_others_on_the_gateway() {
    let mut stage = Stage::apart().await;
    let map = stage.operator.latest_map().await.unwrap();
    let down: Vec<_> = map.placement(A).nodes().take(2).collect();
    let (here, there) = (stage.centre(A), stage.centre(B));
    let (stuck, free) = (stage.player(here).await, stage.player(there).await);
    let around_stuck = stuck.subscribe(view(20)).await;
    let around_free = free.subscribe(view(20)).await;
    free.subscribe(inventory()).await;

    down.iter().for_each(|node| stage.nodes[node_index(*node)].kill());
    stuck.is_told_of_stall(&[A]).await;
    assert!(matches!(stuck.answer(stuck.send(walk(at(51, 50)))).await, Answer::Refused(_)));
    for step in 1..=20 {
        let point = zonedb_model::Point { x: there.x + 10 * step, ..there };
        free.commit(walk(point)).await;
        free.sees_at(around_free, &free, point).await;
    }
    stage.onlooker(0).subscribe(city(B, B)).await;
    free.is_told_of_stall(&[]).await;

    down.iter().for_each(|node| stage.nodes[node_index(*node)].start());
    stuck.commit(walk(at(52, 50))).await;
    stuck.sees_at(around_stuck, &stuck, at(52, 50)).await;
    stuck.is_told_of_stall(&[]).await;
    assert_eq!(stage.finish().await.resets, 0);
}
