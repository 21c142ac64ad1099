//! Bugs that other systems shipped in moving rows and in failing over, each tried on this one. Those that
//! concern tokens and slow clients are in `resuming` and `cuts`. `Stage::finish` checks every frame.

use crate::crossings::walker;
use crate::harness::relay::Hold;
use crate::harness::stage::*;
use crate::harness::{eventually, node_id};
use zonedb_format::log::Change;
use zonedb_model::Place;
use zonedb_protocol::Answer;

/// Vitess #7402 and MongoDB SERVER-95461: a moved row was missing while its shards' streams were skewed.
#[tokio::test]
async fn a_moved_row_stays_in_view_while_the_destinations_feed_lags() {
    let mut stage = Stage::new().await;
    let (walker, both, only_a) = (stage.player(at(95, 50)).await, stage.onlooker(1), stage.onlooker(1));
    let in_both = both.subscribe(city(A, B)).await;
    only_a.subscribe(city(A, A)).await;
    let is_released = |change: &Change| matches!(change, Change::Release(transit) if transit.row.cells.place() == Place::At(at(105, 50)));
    stage.hold_feed(B, 1).await;
    walker.commit(walk(at(105, 50))).await;
    stage.until_logged(A, 1, is_released).await;
    both.is_told_of_stall(&[B]).await;
    assert!(both.row(in_both, walker.id()).is_some());
    stage.finish().await;
}

/// Second Life's viewer, PR #6170: the old region's delete came late, and destroyed what had already crossed.
#[tokio::test]
async fn a_late_release_does_not_remove_a_row_that_has_come_back() {
    let mut stage = Stage::apart().await;
    let (walker, watcher) = (walker(&mut stage).await, stage.onlooker(1));
    let in_a = watcher.subscribe(city(A, A)).await;
    let is_released = |change: &Change| matches!(change, Change::Release(transit) if transit.row.cells.place() == Place::At(at(105, 50)));
    stage.hold(Hold::AcksTo(A));
    walker.commit(walk(at(105, 50))).await;
    walker.commit(walk(at(94, 50))).await;
    watcher.sees_at(in_a, &walker, at(94, 50)).await;
    assert_eq!(stage.logged(A, is_released), 0);

    stage.release();
    stage.until_logged(A, 1, is_released).await;
    watcher.passes(walker.commit(say(1, 60.0)).await).await;
    assert!(watcher.row(in_a, walker.id()).is_some());
    stage.finish().await;
}

/// Halcyon #270: a second crossing, before the first was confirmed, broke the session.
#[tokio::test]
async fn further_crossings_may_be_asked_for_before_the_first_has_landed() {
    let mut stage = Stage::apart().await;
    let (walker, watcher) = (walker(&mut stage).await, stage.onlooker(1));
    let followed = watcher.subscribe(follow(&[&walker])).await;
    stage.hold(Hold::EnvelopesTo(B));
    let calls = [at(105, 50), at(205, 50), at(205, 105), at(95, 50)].map(|stop| walker.send(walk(stop)));
    watcher.sees_at(followed, &walker, at(105, 50)).await;
    stage.release();
    for call in calls {
        walker.answer(call).await;
    }
    walker.commit(walk(at(96, 50))).await;
    watcher.sees_at(followed, &walker, at(96, 50)).await;
    stage.finish().await;
}

/// SpatialOS dropped updates that came while authority was being handed over.
#[tokio::test]
async fn blows_and_gifts_reach_a_player_who_keeps_crossing() {
    let mut stage = Stage::new().await;
    let (runner, giver) = (stage.player(at(95, 50)).await, stage.player(at(50, 50)).await);
    let carried = runner.subscribe(inventory()).await;
    let running = runner.keep_calling([at(105, 50), at(105, 105), at(250, 250), at(95, 50)].map(walk).into());
    for _ in 0..30 {
        giver.commit(attack(&runner)).await;
        giver.commit(give(&runner, 3)).await;
    }
    drop(running);
    let is_paid = |cells: &zonedb_model::Cells| {
        cells.view().iter().skip(1).take(2).map(|(_, value)| value.as_int()).eq([Some(70), Some(1090)])
    };
    runner
        .until("to have every blow and gift", |state| state.row(carried, runner.id()).filter(is_paid))
        .await;
    assert!(stage.finish().await.row_messages > 0);
}

/// EVE at M2-XFE: ships that jumped into a failing system vanished, or were in two systems.
#[tokio::test]
async fn a_crowd_that_jumps_into_a_zone_as_it_loses_power_is_there_once() {
    let mut stage = Stage::new().await;
    let watcher = stage.onlooker(1);
    let everything = watcher.subscribe(city(A, FAR)).await;
    let mut crowd = Vec::new();
    for x in 0..12 {
        crowd.push(stage.player(at(10 + 15 * x, 50)).await);
    }
    let writer = stage.writer(FAR).await;
    stage.nodes[writer].switch("slow_disk 200");
    let jumps: Vec<_> = crowd.iter().map(|player| player.send(teleport(at(250, 250)))).collect();
    crowd[0].answer(jumps[0]).await;
    stage.nodes[writer].power_loss().await;
    for player in &crowd {
        player.commit(walk(at(251, 251))).await;
        watcher.sees_at(everything, player, at(251, 251)).await;
    }
    stage.finish().await;
}

/// MongoDB SERVER-56696: a filter swallowed the events that said where the stream had to go next.
#[tokio::test]
async fn a_view_follows_its_centre_though_its_filter_hides_that_row() {
    let mut stage = Stage::new().await;
    let (walker, speaker) = (stage.player(at(50, 50)).await, stage.player(at(250, 250)).await);
    let chat = walker.subscribe(view_of("chat", 20)).await;
    speaker.commit(say(1, 600.0)).await;
    walker.commit(teleport(at(245, 250))).await;
    walker.until("to see the chat", |state| (state.core.rows(chat)?.len() == 1).then_some(())).await;
    stage.finish().await;
}

/// Centrifugo checks positions now and then, since a lost last message leaves no gap to notice.
#[tokio::test]
async fn the_last_change_of_a_feed_is_lost_and_still_comes() {
    let mut stage = Stage::new().await;
    let (walker, watcher, witness) = (stage.player(at(95, 50)).await, stage.onlooker(1), stage.onlooker(0));
    let in_a = watcher.subscribe(city(A, A)).await;
    witness.subscribe(city(A, A)).await;
    stage.hold_feed(A, 1).await;
    witness.passes(walker.commit(walk(at(96, 50))).await).await;
    stage.release();
    watcher.sees_at(in_a, &walker, at(96, 50)).await;
    stage.finish().await;
}

/// Redpanda #3003 reported success for entries that a later leader truncated.
#[tokio::test]
async fn what_a_writer_does_while_it_is_cut_off_from_its_followers_is_never_shown() {
    let mut stage = Stage::new().await;
    let (walker, watcher) = (stage.player(at(95, 50)).await, stage.onlooker(1));
    watcher.subscribe(city(A, B)).await;
    let traffic = walker.keep_calling(vec![say(10, 600.0), walk(at(94, 50)), walk(at(95, 50))]);
    for _ in 0..2 {
        let writer = stage.writer(A).await;
        stage.hold(Hold::Replication(node_id(writer)));
        eventually("another writer", async || (stage.writer(A).await != writer).then_some(())).await;
        watcher.passes(walker.commit(say(1, 600.0)).await).await;
        stage.release();
        stage.wait_ready().await;
    }
    drop(traffic);
    stage.finish().await;
}

/// jetcd 0.8.2 ran retried transactions twice, and reported failure for ones that had committed.
#[tokio::test]
async fn a_call_sent_again_on_another_gateway_after_its_player_has_moved_runs_once() {
    let mut stage = Stage::new().await;
    let (walker, friend) = (stage.player(at(95, 50)).await, stage.player(at(250, 250)).await);
    walker.commit(walk(at(96, 50))).await;
    walker.limit_reading(Some(0));
    let calls = [give(&friend, 7), walk(at(105, 50))].map(|call| walker.send(call));
    stage.until_logged(B, 1, |change| matches!(change, Change::Arrive(row) if row.id == walker.id())).await;

    walker.vanish();
    walker.limit_reading(None);
    walker.go_online(stage.gateway(1));
    for call in calls {
        assert!(matches!(walker.answer(call).await, Answer::Committed { shard: A, .. }));
    }
    let (_, verdict) = stage.finish_with_record().await;
    assert_eq!((verdict.counts.row_messages, verdict.gold.held), (1, 2000));
}
