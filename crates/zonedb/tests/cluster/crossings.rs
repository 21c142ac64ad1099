//! Rows that cross borders while clients watch. `Stage::finish` checks every frame against the logs, so
//! each test itself asserts only that it reached the situation that it is named for.

use crate::harness::relay::Hold;
use crate::harness::stage::*;
use crate::harness::{Player, eventually};
use zonedb_client::Event;
use zonedb_format::log::Change;
use zonedb_model::{Place, Row, RowId, ShardId};
use zonedb_protocol::Answer;

/// A player at the edge of A, who watches its surroundings and its possessions.
pub async fn walker(stage: &mut Stage) -> Player {
    let walker = stage.player(at(95, 50)).await;
    walker.subscribe(view(20)).await;
    walker.subscribe(inventory()).await;
    walker
}

#[tokio::test]
async fn a_player_goes_from_a_to_b_and_back_at_once() {
    let mut stage = Stage::new().await;
    let (walker, watcher) = (walker(&mut stage).await, stage.onlooker(1));
    for query in [city(A, B), city(A, A), city(B, B), follow(&[&walker])] {
        watcher.subscribe(query.clone()).await;
        stage.onlooker(1).subscribe(query).await;
    }
    while stage
        .logged(B, |change| matches!(change, Change::Depart { transit, .. } if transit.row.id == walker.id()))
        < 20
    {
        walker.pipeline([walk(at(105, 50)), walk(at(95, 50))]).await;
    }
    assert!(stage.finish().await.changes >= 40 * 8);
}

/// Waiting for both halves of every move would never find a moment with nothing in flight.
#[tokio::test]
async fn streams_advance_while_players_cross_both_ways_without_pause() {
    let mut stage = Stage::new().await;
    let watcher = stage.onlooker(1);
    watcher.subscribe(city(A, B)).await;
    let mut traffic = Vec::new();
    for lane in 0..8 {
        let [here, there] = if lane % 2 == 0 { [95, 105] } else { [105, 95] }.map(|x| at(x, 40 + lane));
        let walker = stage.player(here).await;
        walker.subscribe(nearest(4, 30)).await;
        traffic.push(walker.keep_calling([walk(there), walk(here)].into_iter().cycle().take(16).collect()));
    }
    let is_far_on = |frontier: &zonedb_model::Frontier| {
        [A, B].iter().all(|shard| frontier.get(*shard).is_some_and(|at| at.0 > 2000))
    };
    watcher.until("to get far in both shards", |state| is_far_on(state.core.frontier()).then_some(())).await;
    drop(traffic);
    assert!(stage.finish().await.rows_in_transit > 0);
}

#[tokio::test]
async fn a_player_that_comes_through_an_unwatched_zone_waits_for_the_feed_that_it_left() {
    let mut stage = Stage::new().await;
    let (walker, both, only_b) = (stage.player(at(50, 50)).await, stage.onlooker(1), stage.onlooker(1));
    let (in_both, in_b) = (both.subscribe(city(A, B)).await, only_b.subscribe(city(B, B)).await);
    both.sees_at(in_both, &walker, at(50, 50)).await;

    stage.hold_feed(A, 1).await;
    walker.commit(teleport(at(250, 250))).await;
    walker.commit(teleport(at(150, 50))).await;
    only_b.sees_at(in_b, &walker, at(150, 50)).await;
    both.is_told_of_stall(&[A]).await;
    assert_eq!(both.place_of(in_both, walker.id()), Some(Place::At(at(50, 50))));

    stage.release();
    both.sees_at(in_both, &walker, at(150, 50)).await;
    both.is_told_of_stall(&[]).await;
    stage.finish().await;
}

#[tokio::test]
async fn players_circle_the_corner_where_four_zones_meet() {
    let mut stage = Stage::new().await;
    // The corner itself is D's, and the other three points are a centimetre from it.
    let corners = [at(100, 100), at(99.99, 100), at(99.99, 99.99), at(100, 99.99)];
    let bystander = stage.player(at(110, 100)).await;
    bystander.subscribe(view(10)).await;
    bystander.subscribe(nearest(3, 50)).await;
    let mut traffic = Vec::new();
    // One goes round each way, and one from corner to opposite corner.
    for step in [1, 3, 2] {
        let walker = stage.player(corners[0]).await;
        walker.subscribe(view(0.001)).await;
        walker.subscribe(inventory()).await;
        traffic.push(walker.keep_calling((1..=8).map(|turn| walk(corners[turn * step % 4])).collect()));
    }
    for zone in [0, 1, 3, 4].map(ShardId) {
        stage.until_logged(zone, 40 * (1 + ITEMS), |change| matches!(change, Change::Arrive(_))).await;
    }
    drop(traffic);
    stage.finish().await;
}

#[tokio::test]
async fn a_player_teleports_to_zones_that_its_gateway_has_never_mirrored() {
    let mut stage = Stage::new().await;
    let (walker, local, follower) =
        (stage.player(at(50, 50)).await, stage.player(at(255, 250)).await, stage.onlooker(1));
    let (around, carried) = (walker.subscribe(view(20)).await, walker.subscribe(inventory()).await);
    let followed = follower.subscribe(follow(&[&walker])).await;

    walker
        .pipeline(
            [at(250, 50), at(50, 250), at(150, 150)]
                .into_iter()
                .flat_map(|stop| [teleport(stop), attack(&local)]),
        )
        .await;
    walker.commit(teleport(at(250, 250))).await;
    walker.sees_at(around, &local, at(255, 250)).await;
    follower.sees_at(followed, &walker, at(250, 250)).await;
    assert_eq!(walker.items(carried).len(), ITEMS);
    follower.until("to watch only FAR", |state| state.core.frontier().shards().eq([FAR]).then_some(())).await;
    stage.finish().await;
}

/// A pick-up that runs after the other player's item has arrived is rightly rejected. Returns whether it committed.
async fn tries_to_pick_up(picker: &Player, item: RowId) -> bool {
    let attempt = async || match picker.answer(picker.send(pick_up(item))).await {
        Answer::Committed { .. } => Some(true),
        Answer::Rejected { reason, .. } if reason == "it is gone" => Some(false),
        Answer::Refused(_) => None,
        other => panic!("a pick-up was answered {other:?}"),
    };
    eventually("a pick-up to run", attempt).await
}

#[tokio::test]
async fn an_item_dropped_over_a_border_is_picked_up_from_the_other_side_by_one_of_two() {
    let mut stage = Stage::new().await;
    let (dropper, watcher) = (stage.player(at(95, 50)).await, stage.onlooker(1));
    let (carried, everything) = (dropper.subscribe(inventory()).await, watcher.subscribe(city(A, B)).await);
    let mut pickers = Vec::new();
    for y in [45, 55] {
        let picker = stage.player(at(98, y)).await;
        picker.subscribe(view(20)).await;
        pickers.push((picker.subscribe(inventory()).await, picker));
    }
    for item in dropper.items(carried) {
        dropper.commit(walk(at(102, 50))).await;
        dropper.commit(put_down(item)).await;
        dropper.send(walk(at(95, 50)));
        watcher.sees(everything, item, Place::At(at(102, 50))).await;
        let commits =
            tokio::join!(tries_to_pick_up(&pickers[0].1, item), tries_to_pick_up(&pickers[1].1, item));
        let holder =
            async || pickers.iter().position(|(carried, picker)| picker.row(*carried, item).is_some());
        let holder = eventually("the item to be picked up", holder).await;
        assert!([commits.0, commits.1][holder], "the player who has the item was told that it is gone");
    }
    let held = || pickers.iter().map(|(carried, picker)| picker.items(*carried).len()).sum::<usize>();
    eventually("the items to be picked up", async || (held() >= 3 * ITEMS).then_some(())).await;
    stage.finish().await;
    assert_eq!((held(), dropper.items(carried).len()), (3 * ITEMS, 0));
}

/// The two extremes of the race above, each forced.
#[tokio::test]
async fn a_second_pick_up_commits_while_the_first_is_on_its_way_and_is_rejected_once_the_item_has_come() {
    let mut stage = Stage::apart().await;
    let dropper = stage.player(at(102, 50)).await;
    let items = dropper.items(dropper.subscribe(inventory()).await);
    let (first, second) = (stage.player(at(98, 45)).await, stage.player(at(98, 55)).await);
    let (firsts, seconds) = (first.subscribe(inventory()).await, second.subscribe(inventory()).await);
    for &item in &items {
        dropper.commit(put_down(item)).await;
    }

    stage.hold(Hold::EnvelopesTo(B));
    assert!(tries_to_pick_up(&first, items[0]).await && tries_to_pick_up(&second, items[0]).await);
    stage.release();

    assert!(tries_to_pick_up(&first, items[1]).await);
    let is_carried = |row: &Row| (row.id, row.cells.place()) == (items[1], Place::With(first.id()));
    let has_come = |change: &Change| matches!(change, Change::Arrive(row) if is_carried(row));
    stage.until_logged(A, 1, has_come).await;
    assert!(!tries_to_pick_up(&second, items[1]).await);

    let held = || (first.items(firsts).len(), second.items(seconds).len());
    eventually("both items to be picked up", async || (held().0 + held().1 >= 3 * ITEMS).then_some(())).await;
    stage.finish().await;
    assert_eq!(held(), (2 * ITEMS, ITEMS));
}

#[tokio::test]
async fn a_subscription_taken_in_mid_move_shows_the_row_in_transit() {
    let mut stage = Stage::apart().await;
    let walker = stage.player(at(95, 50)).await;
    stage.hold(Hold::EnvelopesTo(B));
    walker.commit(walk(at(105, 50))).await;

    // Following a row begins by asking its shard for it, so those snapshots may wait for it to land.
    for (query, args) in [view(20), inventory(), follow(&[&walker])] {
        walker.act(|core, _| core.subscribe(query, args));
    }
    let watcher = stage.onlooker(1);
    let both = watcher.subscribe(city(A, B)).await;
    watcher.sees_at(both, &walker, at(105, 50)).await;
    assert!(stage.finish().await.rows_in_transit > 0);
}

#[tokio::test]
async fn a_token_taken_in_mid_move_resumes_after_the_row_has_landed_and_moved_on() {
    let mut stage = Stage::apart().await;
    let (walker, watcher) = (walker(&mut stage).await, stage.onlooker(0));
    let (both, followed) = (watcher.subscribe(city(A, B)).await, watcher.subscribe(follow(&[&walker])).await);
    stage.hold(Hold::EnvelopesTo(B));
    let departure = walker.commit(walk(at(105, 50))).await;
    for client in [&walker, &watcher] {
        client.passes(departure).await;
        client.go_offline();
    }
    assert_eq!(watcher.place_of(both, walker.id()), Some(Place::At(at(105, 50))));

    stage.release();
    let other_session = stage.session(walker.key);
    other_session.go_online(stage.gateway(0));
    for stop in [at(110, 50), at(250, 250), at(251, 250), at(50, 150)] {
        other_session.commit(teleport(stop)).await;
    }
    for client in [&walker, &watcher] {
        client.go_online(stage.gateway(1));
        assert_eq!(client.came_back().await, None);
    }
    watcher.sees_at(followed, &walker, at(50, 150)).await;
    assert!(stage.finish().await.rows_in_transit > 0);
}

#[tokio::test]
async fn a_view_that_leaves_the_source_zone_in_mid_move_keeps_it_until_the_row_lands() {
    let mut stage = Stage::apart().await;
    let (walker, watcher) = (stage.player(at(98, 50)).await, stage.player(at(110, 50)).await);
    let around = watcher.subscribe(view(20)).await;
    stage.hold(Hold::EnvelopesTo(B));
    walker.commit(walk(at(115, 50))).await;
    watcher.sees_at(around, &walker, at(115, 50)).await;

    let step = watcher.commit(walk(at(130, 50))).await;
    watcher.passes(step).await;
    assert_eq!(watcher.place_of(around, walker.id()), Some(Place::At(at(115, 50))));
    assert!(watcher.state().core.frontier().contains(A));

    stage.release();
    watcher.until("to let go of A", |state| (!state.core.frontier().contains(A)).then_some(())).await;
    stage.finish().await;
}

/// Kills a writer while a move from A to B is held at one of its steps.
async fn fail_over_in_mid_move(shard: ShardId, held: Hold) {
    let mut stage = Stage::apart().await;
    let (walker, watcher) = (walker(&mut stage).await, stage.onlooker(1));
    let both = watcher.subscribe(city(A, B)).await;
    watcher.subscribe(follow(&[&walker])).await;
    let arrives = |change: &Change| matches!(change, Change::Arrive(row) if row.id == walker.id());
    let arrivals_before = stage.logged(B, arrives);

    stage.hold(held);
    walker.commit(walk(at(105, 50))).await;
    watcher.sees_at(both, &walker, at(105, 50)).await;
    let has_arrived = usize::from(held == Hold::AcksTo(A));
    stage.until_logged(B, arrivals_before + has_arrived, arrives).await;
    let writer = stage.writer(shard).await;
    stage.nodes[writer].kill();
    stage.writer(shard).await;
    assert_eq!(stage.logged(B, arrives), arrivals_before + has_arrived);

    stage.release();
    walker.commit(walk(at(106, 50))).await;
    watcher.sees_at(both, &walker, at(106, 50)).await;
    assert_eq!(stage.finish().await.resets, 0);
    assert_eq!(stage.logged(B, arrives), arrivals_before + 1);
    for client in [walker, watcher] {
        let was_dropped = |event: &Event| matches!(event, Event::Disconnected(why) if *why != zonedb_client::Disconnect::Redirected);
        assert!(!client.state().events.iter().any(was_dropped), "a failover disconnected a client");
    }
}

#[tokio::test]
async fn the_source_fails_over_before_the_arrival() {
    fail_over_in_mid_move(A, Hold::EnvelopesTo(B)).await;
}

#[tokio::test]
async fn the_source_fails_over_between_arrival_and_release() {
    fail_over_in_mid_move(A, Hold::AcksTo(A)).await;
}

#[tokio::test]
async fn the_destination_fails_over_before_the_arrival() {
    fail_over_in_mid_move(B, Hold::EnvelopesTo(B)).await;
}

#[tokio::test]
async fn the_destination_fails_over_between_arrival_and_release() {
    fail_over_in_mid_move(B, Hold::AcksTo(A)).await;
}
