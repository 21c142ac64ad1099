//! The regions when many gateways are lost at once, or seem to be (bug peak-1).

use crate::processes::{feeds, of_size, threads_of};
use crate::regions::{handed_over, imbalance};
use crate::stage::Stage;
use std::ops::RangeInclusive;
use std::time::Duration;
use zonedb_format::map::Edit;
use zonedb_model::NodeId;

/// Processes 1 to 9 have four threads each, which are half busy.
fn at_play() -> Stage {
    let mut stage = of_size(9, 4, 50_000);
    stage.client_work = Duration::from_micros(350);
    stage.settle();
    stage
}

fn start(stage: &mut Stage, processes: RangeInclusive<u64>) {
    stage.gateways.extend(processes.flat_map(|process| threads_of(process).take(4)));
}

fn are_all_zones_served(stage: &Stage) -> bool {
    stage.map().regions.values().flatten().all(|share| stage.gateways.contains(&share.gateway))
}

fn changes_regions(edits: &[Edit]) -> bool {
    edits.iter().any(|edit| matches!(edit, Edit::Region(..)))
}

#[test]
fn after_a_power_cut_one_plan_gives_every_zone_to_a_gateway_that_keeps_it() {
    let mut stage = at_play();
    let before = feeds(&stage);
    stage.gateways.clear();
    start(&mut stage, 11..=19);
    stage.fail_over();
    stage.run(3);
    assert!(are_all_zones_served(&stage));
    assert!(imbalance(&stage) < 1.15 && feeds(&stage) <= before);
    assert_eq!(handed_over(&mut stage, 30), 0.0);
}

/// Bug x-resets-after-a-power-cut. Gateways that saw a zone commit, and no new map, began to fetch the whole world.
#[test]
fn a_new_writer_is_seen_to_be_at_work_before_it_has_heard_any_gateway() {
    let mut stage = at_play();
    stage.gateways.clear();
    stage.clients.clear();
    stage.fail_over();
    let growth = [0, 0, 1, 2].map(|before| {
        stage.run(before);
        let version = stage.map().version;
        stage.run(1);
        stage.map().version - version
    });
    assert_eq!(growth, [2, 2, 0, 0]);
}

#[test]
fn the_first_gateways_to_start_do_not_get_the_whole_world() {
    let mut stage = at_play();
    stage.gateways.clear();
    stage.fail_over();
    for process in 11..=18 {
        start(&mut stage, process..=process);
        let version = stage.map().version;
        assert!(!changes_regions(&stage.run(1)));
        assert!(stage.map().version >= version + 2, "the gateways would take the directory for stopped");
    }
    // The ninth never comes.
    stage.run(5);
    assert!(are_all_zones_served(&stage) && imbalance(&stage) < 1.2);
}

#[test]
fn a_few_gateways_get_the_world_before_they_give_up_waiting_for_it() {
    let mut stage = at_play();
    stage.gateways.clear();
    start(&mut stage, 11..=12);
    stage.fail_over();
    stage.run(14);
    assert!(are_all_zones_served(&stage));
}

/// The other gateways go on serving by the map that they have, and will get this one when the rack is back.
#[test]
fn a_directory_that_is_cut_off_with_a_few_nodes_and_gateways_leaves_the_regions_alone() {
    let mut stage = at_play();
    let owners =
        |stage: &Stage| Vec::from_iter(stage.map().regions.keys().flat_map(|zone| stage.map().owners(*zone)));
    let before = owners(&stage);
    let all = std::mem::take(&mut stage.gateways);
    start(&mut stage, 1..=5);
    stage.silent.extend([2, 3].map(NodeId));
    stage.run(72);
    stage.silent.clear();
    stage.run(2);
    assert!(owners(&stage) == before, "the regions have changed");
    stage.gateways = all;
    stage.run(10);
    assert!(owners(&stage) == before, "the regions have changed");
}

#[test]
fn a_gateway_that_is_slow_while_it_fetches_its_mirrors_keeps_its_zones_but_not_for_ever() {
    let mut stage = at_play();
    stage.loading.extend(threads_of(1).take(1));
    stage.slowness.extend(threads_of(1).map(|id| (id, 3.0)));
    stage.waits.extend(threads_of(1).map(|id| (id, Duration::from_millis(500))));
    assert_eq!(handed_over(&mut stage, 39), 0.0);
    assert!(handed_over(&mut stage, 15) > 2.0);
}

/// Slow machines had got the large regions of quick ones, and their players were the last to be served again.
#[test]
fn each_machine_gets_its_own_regions_back_however_long_it_was_away() {
    let mut stage = at_play();
    let urls = |stage: &Stage| {
        let url = |id| stage.map().gateways[&id].url.clone();
        Vec::from_iter(stage.gateway_of_each_client().into_iter().map(url))
    };
    let (before, old) = (urls(&stage), std::mem::take(&mut stage.gateways));
    let new = (11..=19).flat_map(|process| threads_of(process).take(4));
    let old = (1..=9).flat_map(|process| threads_of(process).filter(|id| old.contains(id)));
    stage.urls = new.zip(old).map(|(new, old)| (new, stage.map().gateways[&old].url.clone())).collect();
    let clients = std::mem::take(&mut stage.clients);
    stage.run(30);
    stage.clients = clients;
    start(&mut stage, 11..=19);
    stage.run(2);
    assert!(urls(&stage) == before);
}
