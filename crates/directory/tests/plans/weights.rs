//! Nodes of unequal speeds.

use crate::stage::Stage;
use std::collections::BTreeSet;
use zonedb_format::map::Edit;
use zonedb_format::operator::DirectoryOrder;
use zonedb_model::{NodeId, ShardId};

/// 30 nodes, which the country and a town of 20 zones fill to about half.
fn world() -> Stage {
    let mut stage = Stage::new(40, 30, 30);
    let grid = stage.map().world.grid;
    stage.node_speeds.insert(NodeId(1), 1.0);
    stage.loads.extend(grid.shards().map(|zone| (zone, 400)));
    stage.loads.extend((10..15).flat_map(|x| (10..14).map(move |y| (grid.shard(x, y), 4000))));
    stage.settle();
    stage
}

fn highest_demand(stage: &Stage) -> f64 {
    stage.demands().into_values().fold(0.0, f64::max)
}

fn writers(stage: &Stage, node: u32) -> usize {
    stage.map().placements.iter().filter(|it| it.writer == NodeId(node)).count()
}

fn lightened(stage: &Stage) -> BTreeSet<u32> {
    stage.weights.iter().filter(|(_, weight)| weight.part() < 1.0).map(|(node, _)| node.0).collect()
}

fn moves(edits: &[Edit]) -> usize {
    edits.iter().filter(|edit| matches!(edit, Edit::Placement(..))).count()
}

#[test]
fn a_slow_node_is_relieved_within_seconds_and_gets_its_share_back_only_once_it_is_quick() {
    for speed in [0.45, 0.3, 0.2] {
        let mut stage = world();
        let before = writers(&stage, 7);
        stage.node_speeds.insert(NodeId(7), speed);
        assert!(highest_demand(&stage) > 1.0);
        for _ in 0..6 {
            let had = writers(&stage, 7);
            stage.run(1);
            assert!(writers(&stage, 7) + 16 >= had, "a few at a time");
        }
        assert!(highest_demand(&stage) < 0.9, "{:?} at {speed}", stage.demands());
        stage.run(20);
        let mut edits = Vec::new();
        for _ in 0..200 {
            edits.extend(stage.run(1));
            assert!(highest_demand(&stage) < 0.9);
        }
        assert!(moves(&edits) <= 2, "only a follower in the town leaves, which takes two edits: {edits:?}");
        assert_eq!(lightened(&stage), [7].into());
        stage.node_speeds.insert(NodeId(7), 1.0);
        stage.run(60);
        assert!(
            lightened(&stage).is_empty() && stage.demands()[&NodeId(7)] > 0.35,
            "{before} before, at {speed}"
        );
    }
}

#[test]
fn a_stall_of_two_seconds_changes_no_weight() {
    let mut stage = world();
    for _ in 0..5 {
        stage.node_speeds.insert(NodeId(7), 0.2);
        stage.run(2);
        stage.node_speeds.insert(NodeId(7), 1.0);
        stage.run(4);
        assert!(lightened(&stage).is_empty());
    }
}

#[test]
fn hosts_that_are_slow_in_spells_are_not_refilled_between_them() {
    let (mut stage, mut moved, mut overloaded) = (world(), 0, 0);
    for second in 0..200 {
        for node in [3, 9, 15, 21, 27] {
            let is_slow = (second + 3 * node) % (16 + node % 5) < 6;
            stage.node_speeds.insert(NodeId(node), if is_slow { 0.4 } else { 1.0 });
        }
        let edits = stage.run(1);
        if second >= 40 {
            moved += moves(&edits);
            overloaded += stage.demands().into_values().filter(|demand| *demand > 1.0).count();
        }
    }
    assert!(moved <= 20 && overloaded == 0, "{moved} moves, and {overloaded} seconds of overload");
}

/// Each zone of the town takes over half of a node's share. A fifth of the nodes are slow, and those are neighbours.
#[test]
fn no_zone_of_a_town_stays_on_a_slow_host_or_is_sent_to_one() {
    for (first, speed) in [(2, 0.3), (8, 0.4), (14, 0.35), (20, 0.45), (30, 0.4)] {
        let mut stage = Stage::new(40, 25, 45);
        let grid = stage.map().world.grid;
        let town = Vec::from_iter((10..15).flat_map(|x| (10..12).map(move |y| grid.shard(x, y))));
        stage.loads.extend(grid.shards().map(|zone| (zone, if town.contains(&zone) { 13_000 } else { 700 })));
        stage.node_speeds.extend((first..first + 9).map(|node| (NodeId(node), speed)));
        let is_slow = |node: NodeId| (first..first + 9).contains(&node.0);
        stage.run(30);
        for second in 30..90 {
            let writers = Vec::from_iter(town.iter().map(|zone| stage.map().placement(*zone).writer));
            assert!(!writers.iter().any(|node| is_slow(*node)), "from {first}, at {second} s: {writers:?}");
            stage.run(1);
        }
        let demands = stage.demands();
        assert!(demands.iter().all(|(node, it)| is_slow(*node) || *it < 0.9), "from {first}: {demands:?}");
    }
}

#[test]
fn a_tenth_of_the_nodes_yield_at_a_time_and_the_slowest_first() {
    let mut stage = world();
    stage.node_speeds.extend([3, 9, 15, 21].map(|node| (NodeId(node), 0.52)));
    stage.node_speeds.extend([6, 18, 27].map(|node| (NodeId(node), 0.3)));
    stage.run(5);
    assert_eq!(lightened(&stage), [6, 18, 27].into());
    stage.run(15);
    assert!(highest_demand(&stage) < 0.95, "{:?}", stage.demands());
}

#[test]
fn no_weight_falls_while_the_others_have_no_room() {
    let mut stage = world();
    stage.node_speeds.extend((1..=30).map(|node| (NodeId(node), if node % 2 == 0 { 0.5 } else { 0.3 })));
    stage.run(60);
    assert!(lightened(&stage).is_empty(), "{:?}", stage.weights);
}

#[test]
fn a_busy_node_with_a_slow_link_loses_all_its_writers_after_three_seconds() {
    let mut stage = world();
    stage.far_nodes.insert(NodeId(7));
    assert_eq!(moves(&stage.run(2)), 0);
    stage.run(2);
    assert_eq!(writers(&stage, 7), 0);
    stage.run(100);
    assert_eq!(writers(&stage, 7), 0);
    stage.far_nodes.clear();
    stage.run(40);
    assert!(lightened(&stage).is_empty() && writers(&stage, 7) > 20);
}

#[test]
fn a_zone_that_fills_any_node_stays_unless_its_host_is_slow() {
    let (mut stage, zone) = (Stage::new(4, 4, 6), ShardId(5));
    stage.node_speeds.insert(NodeId(1), 1.0);
    stage.loads.extend(stage.map().world.grid.shards().map(|it| (it, if it == zone { 60_000 } else { 500 })));
    stage.settle();
    assert!(lightened(&stage).is_empty());

    let writer = stage.map().placement(zone).writer;
    stage.loads.insert(zone, 35_000);
    stage.node_speeds.insert(writer, 0.5);
    stage.run(6);
    assert!(highest_demand(&stage) < 0.9 && stage.map().placement(zone).writer != writer);
}

#[test]
fn a_new_writer_of_the_directory_keeps_the_weights() {
    let mut stage = world();
    stage.node_speeds.insert(NodeId(7), 0.3);
    stage.run(100);
    stage.fail_over();
    for _ in 0..60 {
        stage.run(1);
        assert!(lightened(&stage) == [7].into() && highest_demand(&stage) < 0.9, "{:?}", stage.demands());
    }
}

/// Bug tide-1.
#[test]
fn a_node_that_was_emptied_while_it_was_slow_is_filled_again_once_it_is_quick() {
    let (mut stage, node) = (Stage::new(4, 2, 4), NodeId(4));
    stage.node_speeds.insert(NodeId(1), 1.0);
    stage.loads.extend(stage.map().world.grid.shards().map(|zone| (zone, 5000)));
    stage.settle();
    stage.far_nodes.insert(node);
    stage.run(20);
    stage.order(DirectoryOrder::Drain { node, draining: true });
    stage.settle();
    assert!(stage.map().is_emptied(node) && lightened(&stage) == [4].into());
    stage.far_nodes.clear();
    stage.order(DirectoryOrder::Drain { node, draining: false });
    stage.run(90);
    assert!(lightened(&stage).is_empty() && writers(&stage, 4) > 0);
}
