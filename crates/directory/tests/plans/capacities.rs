//! Slow gateways and dear zones: load moves within seconds, in small steps, and then stays.

use crate::processes::{of_size, threads_of};
use crate::regions::{handed_over, peopled};
use crate::stage::Stage;
use std::time::Duration;
use zonedb_model::{GatewayId, ShardId};

fn clients_of(stage: &Stage, gateway: GatewayId) -> usize {
    stage.gateway_of_each_client().into_iter().filter(|id| id.process() == gateway).count()
}

/// Nine gateways that are half busy with 3,000 clients each.
fn half_busy() -> Stage {
    let mut stage = peopled(15, 10, 9, 27_000);
    stage.client_work = Duration::from_micros(170);
    stage.settle();
    stage
}

#[test]
fn a_slow_machine_loses_load_within_seconds_and_gets_it_back_when_it_has_recovered() {
    let (mut stage, slow) = (half_busy(), GatewayId(4));
    stage.slowness.insert(slow, 3.0);
    stage.run(7);
    assert!((700..1500).contains(&clients_of(&stage, slow)), "{}", clients_of(&stage, slow));
    stage.run(5);
    assert_eq!(handed_over(&mut stage, 60), 0.0);
    stage.slowness.clear();
    stage.run(10);
    assert!(clients_of(&stage, slow) > 2400, "{}", clients_of(&stage, slow));
}

#[test]
fn small_or_brief_differences_of_speed_move_nobody() {
    let mut stage = half_busy();
    for spell in 0..20 {
        let slowness = |id: &GatewayId| 0.9 + ((id.0 * 7 + spell * 5).pow(2) % 11) as f64 * 0.025;
        stage.slowness = stage.gateways.iter().map(|id| (*id, slowness(id))).collect();
        assert_eq!(handed_over(&mut stage, 3), 0.0);
        stage.slowness.insert(GatewayId(1 + spell % 9), 5.0);
        assert_eq!(handed_over(&mut stage, 2), 0.0);
    }
}

#[test]
fn gateways_that_are_all_overloaded_keep_their_clients_however_unequal_their_queues() {
    let mut stage = half_busy();
    stage.slowness = stage.gateways.iter().map(|id| (*id, 3.0)).collect();
    stage.waits = stage.gateways.iter().map(|id| (*id, Duration::from_millis(20 * id.0 * id.0))).collect();
    assert_eq!(handed_over(&mut stage, 60), 0.0);
}

/// Bug brink-10. One has rounds of 0.5 s, and the other loses calls with rounds of 1.2 s.
#[test]
fn a_gateway_that_is_far_later_than_the_others_is_relieved_although_all_are_late() {
    let (mut stage, [late, later]) = (peopled(15, 10, 2, 12_000), [1, 2].map(GatewayId));
    stage.client_work = Duration::from_micros(220);
    stage.settle();
    stage.round_percents = [(late, 700), (later, 700)].into();
    assert_eq!(handed_over(&mut stage, 30), 0.0);
    let gateways = stage.gateway_of_each_client();
    let clients_at =
        |gateway| (0..gateways.len()).filter(|client| gateways[*client] == gateway).collect::<Vec<_>>();
    for (mover, host) in clients_at(late).into_iter().zip(clients_at(later)).step_by(4) {
        stage.clients[mover] = stage.clients[host];
    }
    let before = clients_of(&stage, later);
    stage.round_percents.insert(later, 1670);
    stage.run(6);
    assert!(clients_of(&stage, later) + 400 < before, "{} of {before} are left", clients_of(&stage, later));
}

#[test]
fn a_gateway_that_keeps_edges_waiting_is_emptied_and_returns_later_after_each_relapse() {
    for side in [2, 8] {
        let (mut stage, far) = (peopled(side, side, 2, 200), GatewayId(2));
        stage.settle();
        let absences = [(); 3].map(|()| {
            stage.waits.insert(far, Duration::from_millis(120));
            stage.run(4);
            assert_eq!((clients_of(&stage, far), stage.map().weight_of(far)), (0, 0));
            stage.waits.clear();
            (1..100).find(|_| !stage.run(1).is_empty()).unwrap()
        });
        assert!(absences[0] <= 8 && absences[1] > 12 && absences[2] > 28, "{absences:?}");
        assert!(clients_of(&stage, far) > 30);
    }
}

#[test]
fn a_gateway_that_is_far_from_its_nodes_loses_its_zones() {
    let (mut stage, far) = (peopled(8, 8, 3, 300), GatewayId(2));
    stage.settle();
    assert!(clients_of(&stage, far) > 30);
    stage.node_round_trips.insert(far, Duration::from_millis(120));
    stage.run(10);
    assert_eq!((clients_of(&stage, far), stage.map().weight_of(far)), (0, 0));
}

/// Bug storm-3.
#[test]
fn a_thread_that_keeps_edges_waiting_loses_its_zones_although_its_sibling_is_quick() {
    let (mut stage, slow) = (of_size(3, 2, 600), threads_of(1).nth(1).unwrap());
    assert!(stage.gateway_of_each_client().contains(&slow));
    stage.waits.insert(slow, Duration::from_millis(450));
    stage.run(20);
    assert!(!stage.gateway_of_each_client().contains(&slow), "the thread keeps its clients");
}

#[test]
fn a_busy_thread_that_lags_loses_its_zones_only_if_it_stalls() {
    let (mut stage, lagging) = (of_size(3, 2, 18_000), threads_of(1).nth(1).unwrap());
    let clients = |stage: &Stage| stage.gateway_of_each_client().iter().filter(|id| **id == lagging).count();
    stage.client_work = Duration::from_micros(170);
    stage.settle();
    stage.waits.insert(lagging, Duration::from_millis(450));
    assert_eq!(handed_over(&mut stage, 30), 0.0, "its crowd explains the lag");
    stage.slowness.insert(lagging, 10.0);
    stage.run(16);
    assert_eq!(clients(&stage), 0);
    (stage.waits, stage.slowness) = Default::default();
    stage.run(30);
    assert!(clients(&stage) > 2400, "{}", clients(&stage));
}

#[test]
fn a_machine_loses_load_within_seconds_although_it_is_not_slow_in_every_report_or_the_busiest() {
    let (mut stage, slow) = (half_busy(), GatewayId(4));
    for second in 0..7 {
        stage.slowness.insert(slow, if second % 3 == 2 { 1.0 } else { 3.0 });
        stage.run(1);
    }
    assert!(clients_of(&stage, slow) < 1500, "{}", clients_of(&stage, slow));
}

#[test]
fn a_gateway_on_a_quota_is_not_given_back_more_than_its_spare_time_holds() {
    let (mut stage, slow) = (half_busy(), GatewayId(4));
    let mut most = 0;
    for second in 0..120 {
        // Within its quota it seems nearly as quick as the others, but for its overhead.
        let clients = clients_of(&stage, slow);
        stage.slowness.insert(slow, if clients > 1800 { 2.2 } else { 1.3 });
        stage.client_work = Duration::from_micros(250);
        stage.run(1);
        most = most.max(if second > 10 { clients } else { 0 });
    }
    assert!(most < 2700, "{most}, of a whole share of 3,000");
}

#[test]
fn a_new_writer_of_the_directory_gives_a_slow_gateway_nothing_back() {
    let (mut stage, slow, far) = (half_busy(), GatewayId(4), GatewayId(7));
    stage.slowness.insert(slow, 3.0);
    stage.waits.insert(far, Duration::from_millis(300));
    stage.settle();
    assert!(clients_of(&stage, slow) < 1500 && clients_of(&stage, far) == 0);
    stage.fail_over();
    assert_eq!(handed_over(&mut stage, 30), 0.0);
}

#[test]
fn a_lag_that_load_explains_costs_a_gateway_only_as_much_as_ends_it() {
    let (mut stage, lagging) = (half_busy(), GatewayId(4));
    for _ in 0..9 {
        let wait = if clients_of(&stage, lagging) > 2000 { 300 } else { 0 };
        stage.waits.insert(lagging, Duration::from_millis(wait));
        stage.run(1);
    }
    assert!((1200..2000).contains(&clients_of(&stage, lagging)), "{}", clients_of(&stage, lagging));
}

#[test]
fn at_most_a_third_of_the_processes_are_emptied_and_never_the_last() {
    let mut stage = peopled(15, 10, 9, 2700);
    stage.waits = (1..=6).map(|id| (GatewayId(id), Duration::from_millis(500))).collect();
    stage.run(30);
    let emptied = Vec::from_iter(stage.gateways.iter().copied().filter(|id| clients_of(&stage, *id) == 0));
    assert_eq!(emptied.len(), 3);
    stage.gateways = [emptied[0]].into();
    stage.run(8);
    assert!(stage.map().regions.keys().all(|zone| stage.map().serves(emptied[0], *zone)));
}

#[test]
fn in_a_small_world_a_slow_machine_has_a_smaller_weight() {
    let mut stage = peopled(2, 2, 3, 9000);
    stage.client_work = Duration::from_micros(170);
    stage.slowness.insert(GatewayId(1), 2.0);
    stage.run(5);
    assert_eq!([1, 2, 3].map(|id| stage.map().weight_of(GatewayId(id))), [500, 1000, 1000]);
}

/// Gateways that do not steer get their clients by these weights alone.
#[test]
fn in_a_large_world_gateways_that_share_a_crowded_zone_have_the_whole_weight() {
    let mut stage = peopled(6, 6, 4, 0);
    stage.clients = vec![ShardId(0); 2400];
    stage.run(30);
    assert!(stage.map().owners(ShardId(0)).count() > 1);
    assert_eq!([1, 2, 3, 4].map(|id| stage.map().weight_of(GatewayId(id))), [1000; 4]);
}

#[test]
fn zones_count_by_what_their_clients_cost() {
    let mut stage = half_busy();
    stage.dearness = (0..15).map(|zone| (ShardId(zone), 2.5)).collect();
    stage.run(60);
    let mut work = std::collections::BTreeMap::<_, f64>::new();
    for (gateway, zone) in stage.gateway_of_each_client().into_iter().zip(&stage.clients) {
        *work.entry(gateway).or_default() += stage.dearness.get(zone).copied().unwrap_or(1.0);
    }
    let busiest = work.values().copied().fold(0.0, f64::max) * 9.0 / work.values().sum::<f64>();
    assert!(busiest < 1.2, "{busiest}");
    assert_eq!(handed_over(&mut stage, 30), 0.0);
}

#[test]
fn no_step_moves_much_over_a_twentieth_of_the_clients_or_piles_them_on_one_gateway() {
    let mut stage = of_size(15, 3, 100_000);
    stage.client_work = Duration::from_micros(220);
    stage.slowness = (1..=5).flat_map(|process| threads_of(process).take(3)).map(|id| (id, 4.0)).collect();
    let mut moved = Vec::new();
    for _ in 0..20 {
        moved.push(handed_over(&mut stage, 1) / 45.0);
        // The others end up with 1.33 of the mean.
        assert!(crate::regions::imbalance(&stage) < 1.65, "{}", crate::regions::imbalance(&stage));
    }
    assert!(moved.iter().all(|part| *part < 0.06) && moved.iter().sum::<f64>() > 0.2, "{moved:.3?}");
    assert_eq!(moved[19], 0.0);
}

#[test]
fn a_lag_of_three_seconds_moves_no_thousands_of_clients() {
    let mut stage = half_busy();
    stage.waits.insert(GatewayId(4), Duration::from_millis(300));
    let moved = handed_over(&mut stage, 3);
    stage.waits.clear();
    assert_eq!(moved + handed_over(&mut stage, 10), 0.0);
}

#[test]
fn a_gateway_that_joins_under_load_gets_no_clients_at_first_and_then_its_share_in_steps() {
    let (mut stage, new) = (half_busy(), GatewayId(10));
    stage.gateways.insert(new);
    let clients = [7, 5, 25].map(|seconds| {
        stage.run(seconds);
        clients_of(&stage, new)
    });
    assert!(clients[0] == 0 && (500..1800).contains(&clients[1]) && clients[2] > 1600, "{clients:?}");
}
