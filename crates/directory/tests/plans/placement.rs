//! Replicas and writers: founding, repair, growth, draining and load.

use crate::stage::{Stage, check, member, world};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_directory::{FoundingError, found};
use zonedb_format::map::{Edit, Holds, Map, Placement};
use zonedb_format::operator::{DirectoryOrder, Disk, Response};
use zonedb_model::{NodeId, ShardId};

fn each_node(map: &Map, count: impl Fn(NodeId, &Placement) -> bool) -> BTreeMap<NodeId, usize> {
    map.nodes
        .keys()
        .map(|node| (*node, map.placements.iter().filter(|it| count(*node, it)).count()))
        .collect()
}

fn replicas(map: &Map) -> BTreeMap<NodeId, usize> {
    each_node(map, |node, placement| placement.nodes().any(|held| held == node))
}

fn writers(map: &Map) -> BTreeMap<NodeId, usize> {
    each_node(map, |node, placement| placement.writer == node)
}

fn range(counts: BTreeMap<NodeId, usize>) -> (usize, usize) {
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn most_peers(map: &Map) -> usize {
    let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
    for placement in &map.placements {
        placement.nodes().for_each(|node| peers.entry(node).or_default().extend(placement.nodes()));
    }
    peers.values().map(|peers| peers.len() - 1).max().unwrap()
}

#[test]
fn a_new_cluster_is_even_and_has_nothing_to_move() {
    for (columns, rows, nodes, machines) in [
        (1, 1, 3, 3),
        (2, 2, 3, 3),
        (2, 2, 5, 5),
        (15, 10, 4, 4),
        (8, 8, 9, 3),
        (50, 40, 5, 5),
        (50, 40, 100, 25),
        (50, 40, 900, 900),
    ] {
        let founders = (1..=nodes).map(|node| member(node, (node - 1) * machines / nodes)).collect();
        let map = found(world(columns, rows), founders).unwrap();
        check(&map, &map);
        let (fewest, most) = range(replicas(&map));
        assert!(most - fewest <= 1 + most / 10, "{nodes} nodes have {fewest} to {most} replicas");
        let (fewest, most) = range(writers(&map));
        assert!(most - fewest <= 2, "{nodes} nodes have {fewest} to {most} writers");
        assert!(most_peers(&map) <= 12);
        assert_eq!(Stage::of(map).run(10), []);
    }
}

#[test]
fn a_town_begins_on_several_nodes_and_a_region_on_few() {
    let map = Stage::new(50, 40, 42).map().clone();
    let writers_of = |(x, y): (u16, u16), (columns, rows): (u16, u16)| {
        let mut counts = BTreeMap::<_, usize>::new();
        for zone in (x..x + columns).flat_map(|x| (y..y + rows).map(move |y| (x, y))) {
            *counts.entry(map.placement(map.world.grid.shard(zone.0, zone.1)).writer).or_default() += 1;
        }
        counts
    };
    for corner in (0..38).flat_map(|x| (0..28).map(move |y| (x, y))) {
        let town = writers_of(corner, (5, 4));
        assert!(town.len() >= 3 && town.values().all(|zones| *zones <= 12), "{town:?}");
        assert!(writers_of(corner, (12, 12)).len() <= 21);
    }
}

#[test]
fn founding_needs_enough_machines_and_prefers_the_directorys_own_nodes() {
    let two_machines = (1..=6).map(|node| member(node, node % 2)).collect();
    assert!(matches!(
        found(world(2, 2), two_machines),
        Err(FoundingError::TooFewMachines { machines: 2, .. })
    ));

    let mut founders: BTreeMap<_, _> = (1..=6).map(|node| member(node, node)).collect();
    founders.values_mut().skip(3).for_each(|member| member.holds = Holds::Directory);
    let map = found(world(4, 4), founders).unwrap();
    assert!(map.directory.nodes().all(|node| node.0 > 3));
    assert_eq!(replicas(&map).into_values().collect::<Vec<_>>(), [16, 16, 16, 0, 0, 0]);
}

#[test]
fn a_short_absence_changes_nothing() {
    let mut stage = Stage::new(10, 10, 5);
    stage.run(5);
    stage.silent.insert(NodeId(2));
    assert_eq!(stage.run(25), []);
    stage.silent.clear();
    assert_eq!(stage.settle(), []);
}

#[test]
fn a_lost_node_is_rebuilt_at_a_pace_and_gets_its_share_again() {
    let mut stage = Stage::new(20, 20, 5);
    stage.silent.insert(NodeId(1));
    stage.run(30);
    while stage.map().groups().any(|(_, placement)| placement.nodes().any(|node| node == NodeId(1))) {
        stage.run(1);
        assert!(
            stage.map().placements.iter().filter(|placement| !placement.leaving.is_empty()).count() <= 64
        );
        assert!(stage.now.0 < 60_000_000, "240 replicas take under half a minute");
    }
    stage.silent.clear();
    stage.settle();
    assert!(replicas(stage.map())[&NodeId(1)] >= 216);
    assert!(writers(stage.map())[&NodeId(1)] >= 76);
}

#[test]
fn a_replacement_that_is_lost_in_its_turn_is_replaced() {
    let mut stage = Stage::new(1, 1, 5);
    stage.silent.insert(NodeId(3));
    while stage.map().placements[0].leaving.is_empty() {
        stage.run(1);
    }
    stage.silent.insert(stage.map().placements[0].replicas[2].1);
    stage.settle();
    assert!(stage.map().placements[0].nodes().all(|node| !stage.silent.contains(&node)));
}

#[test]
fn a_node_that_comes_back_replaces_its_own_lost_replacement() {
    let mut stage = Stage::new(1, 1, 4);
    stage.silent.insert(NodeId(3));
    while stage.map().placements[0].leaving.is_empty() {
        stage.run(1);
    }
    stage.silent = [NodeId(4)].into();
    stage.settle();
    assert_eq!(stage.map().placements[0].nodes().collect::<Vec<_>>(), [1, 2, 3].map(NodeId));
    assert_eq!(stage.map().placements[0].replicas[2].0.0, 3, "it keeps the replica that it had");
}

#[test]
fn a_planner_that_was_paused_or_is_new_blames_nobody() {
    let mut stage = Stage::new(4, 4, 5);
    stage.run(5);
    stage.now.0 += 100_000_000;
    stage.silent.insert(NodeId(2));
    assert_eq!(stage.run(25), []);
    stage.fail_over();
    assert_eq!(stage.run(25), []);
}

#[test]
fn a_large_cluster_keeps_few_peers_as_it_grows_and_loses_nodes() {
    let mut stage = Stage::new(50, 40, 100);
    (101..=125).for_each(|node| stage.join(member(node, node)));
    let edits = stage.settle().len();
    let (fewest, most) = range(replicas(stage.map()));
    let (fewest_writers, most_writers) = range(writers(stage.map()));
    println!(
        "grown in {edits} edits: {fewest} to {most} replicas, {fewest_writers} to {most_writers} writers, {} peers",
        most_peers(stage.map())
    );
    assert!(fewest >= 40 && most <= 56 && fewest_writers >= 13 && most_writers <= 19);
    assert!(most_peers(stage.map()) <= 24);

    stage.silent.extend((10..=100).step_by(10).map(NodeId));
    let before = stage.map().placements.clone();
    let edits = stage.settle().len();
    println!(
        "repaired in {edits} edits: at most {} replicas, {} peers",
        range(replicas(stage.map())).1,
        most_peers(stage.map())
    );
    // A shard that has lost two of its three has no writer, and must wait.
    let lost = |placement: &Placement| placement.nodes().filter(|node| stage.silent.contains(node)).count();
    for (old, new) in before.iter().zip(&stage.map().placements) {
        assert!(
            if lost(old) < 2 { lost(new) == 0 } else { new.replicas == old.replicas },
            "{old:?} became {new:?}"
        );
    }
    assert!(most_peers(stage.map()) <= 24);
}

#[test]
fn a_drained_node_is_emptied_unless_too_few_would_be_left() {
    let mut stage = Stage::new(6, 6, 4);
    let drain = |node| DirectoryOrder::Drain { node: NodeId(node), draining: true };
    assert!(matches!(stage.order(drain(1)), Response::Done { .. }));
    assert!(matches!(stage.order(drain(2)), Response::Failed(why) if why.contains("add a node")));
    stage.join(member(1, 1));
    stage.settle();
    assert!(stage.map().groups().all(|(_, placement)| placement.nodes().all(|node| node != NodeId(1))));
    assert_eq!(writers(stage.map()).into_values().collect::<Vec<_>>(), [0, 12, 12, 12]);
}

/// Bug replication-1047.
#[test]
fn another_machine_at_the_address_of_a_drained_node_gets_a_share_once_the_drain_has_ended() {
    let mut stage = Stage::new(6, 6, 4);
    stage.order(DirectoryOrder::Drain { node: NodeId(1), draining: true });
    stage.join(member(1, 5));
    stage.settle();
    stage.join(member(1, 5));
    assert!(
        stage.map().nodes[&NodeId(1)].draining,
        "neither a new name during the drain nor a restart ends it"
    );
    stage.join(member(1, 6));
    stage.settle();
    assert_eq!(range(writers(stage.map())), (9, 9));
}

#[test]
fn writers_leave_a_sick_disk_and_come_back() {
    let mut stage = Stage::new(6, 6, 4);
    stage.run(5);
    stage.disks.insert(NodeId(1), Disk::Slow);
    stage.run(1);
    assert_eq!(writers(stage.map())[&NodeId(1)], 0);
    stage.settle();
    assert_eq!(replicas(stage.map())[&NodeId(1)], 27);
    stage.disks.clear();
    stage.settle();
    assert_eq!(range(writers(stage.map())), (9, 9));
}

#[test]
fn busy_writers_are_moved_apart_and_then_left_alone() {
    let mut stage = Stage::new(6, 6, 4);
    let on_first = |shard: &ShardId| stage.map().placement(*shard).writer == NodeId(1);
    let busy: Vec<_> = stage.map().world.grid.shards().filter(on_first).take(3).collect();
    stage.loads.extend(busy.iter().map(|shard| (*shard, 5000)));
    stage.settle();
    assert_eq!(
        busy.iter().map(|shard| stage.map().placement(*shard).writer).collect::<BTreeSet<_>>().len(),
        3
    );

    for second in 0..120 {
        let wobble = |(nth, shard): (u64, &ShardId)| (*shard, 4500 + (second * 7 + nth * 5) % 11 * 100);
        stage.loads.extend((0..).zip(&busy).map(wobble));
        assert!(!stage.run(1).iter().any(|edit| matches!(edit, Edit::Placement(..))), "a writer flapped");
    }
}

#[test]
fn a_zone_that_computes_much_and_commits_little_gets_a_node_to_itself() {
    let mut stage = Stage::new(6, 4, 3);
    let (zones, heavy): (Vec<_>, _) = (stage.map().world.grid.shards().collect(), ShardId(5));
    stage.loads.extend(zones.iter().map(|zone| (*zone, 40)));
    stage.computing.insert(heavy.into(), std::time::Duration::from_millis(400));
    stage.run(30);
    let writer = |zone: ShardId| stage.map().placement(zone).writer;
    assert_eq!(zones.iter().filter(|zone| writer(**zone) == writer(heavy)).count(), 1);
    assert!(!stage.run(120).iter().any(|edit| matches!(edit, Edit::Placement(..))), "a writer flapped");
    stage.computing.clear();
    stage.run(120);
    assert_eq!(range(writers(stage.map())), (8, 8));
}

#[test]
fn a_city_is_spread_beyond_the_few_nodes_that_it_began_on() {
    let mut stage = Stage::new(50, 40, 64);
    let grid = stage.map().world.grid;
    stage.loads.extend(grid.shards().map(|shard| (shard, 340)));
    stage.loads.extend((10..15).flat_map(|x| (10..14).map(move |y| (grid.shard(x, y), 6300))));
    let hottest = |stage: &Stage| {
        let mut heats = BTreeMap::<_, f64>::new();
        for (shard, load) in &stage.loads {
            let placement = stage.map().placement(*shard);
            for (_, node) in &placement.replicas {
                *heats.entry(*node).or_default() +=
                    *load as f64 * if *node == placement.writer { 1.0 } else { 0.3 };
            }
        }
        heats.values().fold(0.0, |most, heat| heat.max(most)) * 64.0 / heats.values().sum::<f64>()
    };
    for _ in 0..5 {
        stage.run(5);
        println!("{:.2} of the mean, with {} peers", hottest(&stage), most_peers(stage.map()));
    }
    assert!(hottest(&stage) < 1.35);
    stage.settle();
    assert!(hottest(&stage) < 1.35 && most_peers(stage.map()) <= 20);
}

/// Relieving a hot node makes the counts of replicas uneven. Evening those out must not heat that node again.
#[test]
fn a_few_busy_shards_come_to_rest_whatever_their_loads() {
    let levels = [0, 2500, 5000, 20_000];
    for (nodes, choice) in (4..=6).flat_map(|nodes| (0..64).map(move |choice| (nodes, choice))) {
        let mut stage = Stage::new(3, 1, nodes);
        stage.loads.extend((0..3).map(|zone| (ShardId(zone), levels[choice >> (2 * zone) & 3])));
        stage.settle();
    }
}

/// Bug x-sweep-c8. Every four seconds, two other zones of twelve are the busy ones.
#[test]
fn a_load_that_keeps_shifting_has_no_shard_copied_over_and_over() {
    let mut stage = Stage::new(4, 3, 5);
    for turn in 0..14 {
        stage
            .loads
            .extend((0..12).map(|zone| (ShardId(zone), if zone % 6 == turn % 6 { 30_000 } else { 2500 })));
        stage.run(4);
    }
    let copies = Vec::from_iter(stage.map().placements.iter().map(|it| it.newest.0 - 3));
    // Two are for the load, and one may even out the counts of replicas.
    assert!((1..=3).contains(copies.iter().max().unwrap()), "copies in a minute: {copies:?}");
}

#[test]
fn a_node_with_a_wrong_clock_keeps_its_replicas_and_writes_only_what_no_other_can() {
    let (mut stage, wrong) = (Stage::new(3, 3, 3), NodeId(1));
    let written = |stage: &Stage| stage.map().groups().filter(|(_, it)| it.writer == wrong).count();
    stage.wrong_clocks.insert(wrong);
    stage.settle();
    assert_eq!((written(&stage), replicas(stage.map())[&wrong]), (0, 9));
    stage.wrong_clocks.clear();
    stage.settle();
    assert!(written(&stage) >= 3);
    stage.wrong_clocks.insert(wrong);
    stage.disks.extend([2, 3].map(|node| (NodeId(node), Disk::Slow)));
    stage.settle();
    assert_eq!(written(&stage), 10);
}

#[test]
fn a_new_node_takes_its_share_at_the_pace_of_a_repair() {
    let mut stage = Stage::new(10, 10, 4);
    stage.join(member(5, 5));
    for _ in 0..20 {
        stage.run(1);
        assert!(stage.map().placements.iter().filter(|it| !it.leaving.is_empty()).count() <= 16);
    }
    assert!(replicas(stage.map())[&NodeId(5)] >= 54, "{:?}", replicas(stage.map()));
}

/// Bug disks-6.
#[test]
fn replicas_leave_a_disk_that_keeps_failing_but_not_one_that_seldom_fails() {
    for (well_for, is_left) in [(2, true), (20, false)] {
        let mut stage = Stage::new(2, 2, 4);
        stage.settle();
        for _ in 0..20 {
            stage.disks.insert(NodeId(4), Disk::Full);
            stage.run(1);
            stage.disks.clear();
            stage.run(well_for);
        }
        let is_empty = stage.map().groups().all(|(_, it)| it.nodes().all(|node| node != NodeId(4)));
        assert_eq!(is_empty, is_left);
    }
}

/// Bug leads-17.
#[test]
fn a_drain_uses_a_slow_disk_only_if_there_is_no_other() {
    for (nodes, is_used) in [(4, true), (5, false)] {
        let mut stage = Stage::new(2, 2, 3);
        stage.disks.insert(NodeId(4), Disk::Slow);
        (4..=nodes).for_each(|node| stage.join(member(node, node)));
        stage.settle();
        stage.order(DirectoryOrder::Drain { node: NodeId(1), draining: true });
        stage.settle();
        let holds = |id| stage.map().groups().any(|(_, it)| it.nodes().any(|node| node == NodeId(id)));
        assert_eq!((holds(1), holds(4)), (false, is_used));
    }
}
