//! Gateways that are restarted one at a time, each once the directory says that all have their shares (bug peak-2).

use crate::model::Model;
use crate::regions::{handed_over, imbalance, peopled};
use crate::stage::Stage;
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::operator::{DirectoryOrder, Response};
use zonedb_model::GatewayId;

/// Six gateways that are two thirds busy.
fn busy(side: u16) -> Stage {
    let mut stage = peopled(side, side, 6, 24_000);
    stage.client_work = Duration::from_micros(165);
    stage.settle();
    stage
}

fn passes(stage: &mut Stage) -> bool {
    stage.planner.on_order(Peer::Operator(1), 0, DirectoryOrder::CheckShares);
    stage.plan();
    matches!(stage.responses.pop(), Some((_, Response::Done { .. })))
}

/// The gateway says that it is stopping, and its successor has yet to report.
fn restart(stage: &mut Stage, old: u64, new: u64) {
    let mut last = Stage::gateway_report(GatewayId(old), Default::default(), Vec::new());
    last.url.clear();
    stage.planner.on_gateway_report(stage.now, last);
    stage.gateways.remove(&GatewayId(old));
    stage.gateways.insert(GatewayId(new));
}

fn seconds_until_it_passes(stage: &mut Stage) -> usize {
    (0..200).find(|_| passes(stage) || (stage.run(1), false).1).expect("the check passes in the end")
}

#[test]
fn a_roll_goes_on_only_when_the_restarted_gateway_has_its_share() {
    for (side, fails_over) in [(12, false), (12, true), (4, false)] {
        let mut stage = busy(side);
        for old in 1..=6 {
            restart(&mut stage, old, 10 + old);
            assert!(!passes(&mut stage));
            if fails_over {
                stage.run(old as u32 * 2);
                stage.fail_over();
            }
            let seconds = seconds_until_it_passes(&mut stage);
            let clients = stage.gateway_of_each_client().iter().filter(|id| id.0 == 10 + old).count();
            assert!(seconds < 40 && clients > 2800 && imbalance(&stage) < 1.4, "{clients} in {seconds} s");
        }
    }
}

#[test]
fn a_restart_moves_only_that_gateways_players_there_and_back() {
    let mut stage = busy(12);
    let before = stage.gateway_of_each_client();
    restart(&mut stage, 3, 13);
    let moved = handed_over(&mut stage, 40);
    let is_back = |(was, is): (&GatewayId, GatewayId)| is.0 == if was.0 == 3 { 13 } else { was.0 };
    assert!(before.iter().zip(stage.gateway_of_each_client()).all(is_back) && moved < 1.2, "{moved}");
}

#[test]
fn an_idle_world_is_not_waited_for() {
    for (clients, micros) in [(100, 5000), (24_000, 5)] {
        let mut stage = peopled(12, 12, 6, clients);
        stage.client_work = Duration::from_micros(micros);
        stage.settle();
        restart(&mut stage, 1, 11);
        assert_eq!(seconds_until_it_passes(&mut stage), 0);
    }
}

/// A gateway has been restarted, and its successor is slow.
fn with_a_slow_successor() -> Stage {
    let mut stage = busy(12);
    stage.client_work /= 2;
    stage.waits.insert(GatewayId(11), Duration::from_millis(300));
    restart(&mut stage, 1, 11);
    stage
}

/// Bug x-check-waits-for-a-slow-gateway.
#[test]
fn a_slow_successor_holds_up_the_check_for_under_15_seconds() {
    assert!(seconds_until_it_passes(&mut with_a_slow_successor()) < 15, "the check waits too long");
}

#[test]
fn a_gateway_that_is_emptied_or_taken_away_on_purpose_is_not_waited_for() {
    let mut stage = with_a_slow_successor();
    assert!(seconds_until_it_passes(&mut stage) < 20);
    stage.run(200);
    assert!(passes(&mut stage) && !stage.gateway_of_each_client().contains(&GatewayId(11)));
    stage.gateways.remove(&GatewayId(11));
    stage.run(12);
    assert!(passes(&mut stage));
}

/// The idlest third were the new ones, so the directory took the world for idle, and moved nearly everybody.
#[test]
fn many_new_gateways_do_not_make_a_busy_world_be_cut_afresh() {
    let mut stage = peopled(30, 30, 12, 3000);
    stage.settle();
    stage.clients = stage.clients.repeat(2);
    stage.client_work = Duration::from_micros(1400);
    stage.run(2);
    stage.gateways.extend((13..=19).map(GatewayId));
    let moved = handed_over(&mut stage, 30);
    assert!(moved < 13.0 && imbalance(&stage) < 1.4, "{moved}");
}

#[test]
fn a_whole_world_passes_in_the_calm_and_is_on_time_through_a_roll() {
    let mut model = Model::new(4);
    model.run(30);
    let calm = Vec::from_iter((0..40).map(|_| (model.run(1).late, passes(&mut model.stage))));
    let (mut seconds, mut very_late, mut moves) = (0.0, 0.0, 0.0);
    for (number, old) in (1..=6).zip(Vec::from_iter(model.hosts.keys().copied())) {
        model.kill(old);
        model.start(number, 0.05);
        loop {
            let second = model.run(1);
            (seconds, very_late, moves) =
                (seconds + 1.0, very_late + second.very_late, moves + second.moves_a_player);
            if passes(&mut model.stage) {
                break;
            }
        }
    }
    println!("{seconds} s, {very_late:.2} s very late, {moves:.2} moves, and then {:?}", model.run(5));
    assert!(calm.iter().all(|(_, passes)| *passes), "{calm:?}");
    assert!(seconds < 6.0 * 45.0 && very_late / seconds < 0.02 && moves < 0.7, "{very_late} in {seconds} s");
}

/// Bug x-status-at-full-size.
#[test]
fn stalled_streams_are_counted_until_a_report_comes_without_any() {
    let mut stage = busy(4);
    stage.planner.on_gateway_stalls(stage.now, GatewayId(2), 700);
    assert_eq!(stage.order(DirectoryOrder::CountStalls), Response::Stalls(vec![(GatewayId(2), 700)]));
    stage.run(2);
    assert_eq!(stage.order(DirectoryOrder::CountStalls), Response::Stalls(Vec::new()));
}
