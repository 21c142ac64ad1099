//! Replicas follow the map: to a new node, and away from one that is gone.

use crate::rig::{Rig, Shape, ms};
use zonedb_format::{Message, Peer};
use zonedb_model::NodeId;

fn is_rid_of(rig: &Rig, witness: usize, node: usize) -> bool {
    let map = rig.hosts[witness].node.as_ref().unwrap().map().unwrap();
    map.groups().all(|(_, placement)| placement.nodes().all(|host| host != NodeId(node as u32)))
}

fn repairing() -> Rig {
    Rig::new(Shape { nodes: 4, columns: 8, retention: ms(1000), repair_after: ms(4000), ..Shape::default() })
}

#[test]
fn a_dead_nodes_replicas_are_rebuilt_so_that_another_may_die() {
    let mut rig = repairing();
    rig.hosts[0].crash();
    rig.until("they are rebuilt", ms(60_000), |rig| is_rid_of(rig, 1, 0));
    rig.run(ms(1000));
    rig.hosts[1].crash();
    rig.finish();
}

#[test]
fn a_node_that_returns_after_it_was_replaced_drops_its_replicas() {
    let mut rig = repairing();
    rig.hosts[0].crash();
    rig.until("they are rebuilt", ms(60_000), |rig| is_rid_of(rig, 1, 0));
    rig.restart(0);
    assert!(rig.metrics(0).replicas > 0);
    zonedb_model::rare::take();
    rig.run(ms(1000));
    assert!(zonedb_model::rare::take().contains_key("node: a replica was deleted"));
    rig.finish();
}

#[test]
fn a_new_node_needs_only_a_seed_and_is_given_its_share() {
    let mut rig = Rig::new(Shape { columns: 16, ..Shape::default() });
    let new = rig.add_node();
    rig.until("it has writers", ms(120_000), |rig| rig.metrics(new).writers >= 3);
    assert!(rig.players.longest_wait < ms(500), "{:?}", rig.players.longest_wait);
    rig.finish();
}

#[test]
fn a_disk_from_before_a_node_had_replicas_does_not_make_it_ready() {
    let mut rig = Rig::new(Shape { columns: 16, ..Shape::default() });
    let new = rig.add_node();
    rig.until("it has joined", ms(5000), |rig| rig.hosts[new].is_synced() && rig.is_ready());
    let early = rig.hosts[new].disk.clone();
    rig.until("it has writers", ms(120_000), |rig| rig.metrics(new).writers >= 3);
    (rig.hosts[new].disk, rig.hosts[new].deaf) = (early, true);
    rig.restart(new);
    rig.run(ms(1000));
    assert!(rig.metrics(new).replicas == 0 && !rig.hosts[new].node.as_ref().unwrap().is_ready());
    rig.hosts[new].deaf = false;
    rig.finish();
}

#[test]
fn a_lost_nodes_hundred_replicas_are_rebuilt_within_seconds() {
    let mut rig = Rig::new(Shape { nodes: 12, columns: 400, repair_after: ms(3000), ..Shape::default() });
    rig.run(ms(2000));
    assert!(rig.metrics(7).replicas >= 90);
    rig.hosts[7].crash();
    rig.run(ms(3000));
    rig.until("they are rebuilt", ms(6000), |rig| is_rid_of(rig, 0, 7));
}

#[test]
fn a_node_is_not_made_ready_by_a_peer_whose_map_is_as_old_as_its_own() {
    let mut rig = Rig::new(Shape { columns: 16, ..Shape::default() });
    let new = rig.add_node();
    rig.until("it has joined", ms(5000), |rig| rig.hosts[new].is_synced() && rig.is_ready());
    let early = rig.hosts[new].disk.clone();
    rig.until("it has writers", ms(120_000), |rig| rig.metrics(new).writers >= 3);
    (rig.hosts[new].disk, rig.hosts[new].deaf) = (early, true);
    rig.restart(new);
    rig.run(ms(100));
    let map_version = rig.hosts[new].node.as_ref().unwrap().map().unwrap().version;
    rig.hosts[new].inbox.push((Peer::Node(NodeId(0)), Message::Pong { map_version, time: None }));
    rig.run(ms(1000));
    assert!(rig.metrics(new).replicas == 0 && !rig.hosts[new].node.as_ref().unwrap().is_ready());
    rig.hosts[new].deaf = false;
    rig.finish();
}

/// Nothing can commit while the disks are nearly full, so no leader can say what is committed.
#[test]
fn nodes_that_all_restart_with_nearly_full_disks_still_trim_their_logs() {
    let mut rig = Rig::new(Shape { retention: ms(5000), ..Shape::default() });
    rig.run(ms(3000));
    rig.players.active = false;
    rig.run(ms(1500));
    let before = rig.total(|metrics| metrics.log_bytes);
    for node in 0..3 {
        rig.restart(node);
        rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, true);
    }
    rig.until("the logs are trimmed", ms(60_000), |rig| rig.total(|metrics| metrics.log_bytes) < before / 10);
    for node in 0..3 {
        rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, false);
    }
    rig.players.active = true;
    rig.finish();
}

/// Its disk says that less is committed than it holds, and the leader's log has since grown beyond its own.
#[test]
fn a_follower_that_restarts_with_a_nearly_full_disk_learns_that_its_entries_have_committed() {
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(5000), ..Shape::default() });
    let [_, follower, _] = rig.cast();
    rig.run(ms(2900));
    rig.hosts[follower].crash();
    rig.run(ms(500));
    rig.players.active = false;
    rig.run(ms(100));
    rig.restart(follower);
    rig.hosts[follower].node.as_mut().unwrap().set_cramped(rig.now, true);
    rig.run(ms(100));
    let before = rig.metrics(follower).log_bytes;
    rig.until("its log is trimmed", ms(60_000), |rig| rig.metrics(follower).log_bytes < before / 50);
    rig.hosts[follower].node.as_mut().unwrap().set_cramped(rig.now, false);
    rig.players.active = true;
    rig.finish();
}

/// No disk says that the last entries are committed. Only a new leader's first entry can show it.
#[test]
fn nodes_that_all_restart_with_nearly_full_disks_commit_and_trim_what_they_all_hold() {
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(5000), ..Shape::default() });
    rig.run(ms(2900));
    rig.players.active = false;
    rig.run(ms(20));
    for node in 0..3 {
        rig.restart(node);
        rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, true);
    }
    rig.run(ms(100));
    let before = rig.total(|metrics| metrics.log_bytes);
    rig.until("the logs are trimmed", ms(60_000), |rig| rig.total(|metrics| metrics.log_bytes) < before / 50);
    (0..3).for_each(|node| rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, false));
    rig.players.active = true;
    rig.finish();
}

/// The followers' disks filled first, so the writer alone has its last entries. Nothing can commit without them.
#[test]
fn they_do_so_even_if_only_one_of_them_holds_the_last_entries() {
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(5000), ..Shape::default() });
    let [_, followers @ ..] = rig.cast();
    rig.run(ms(2900));
    for node in followers {
        rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, true);
    }
    rig.run(ms(20));
    rig.players.active = false;
    for node in 0..3 {
        rig.restart(node);
        rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, true);
    }
    rig.run(ms(100));
    let before = rig.total(|metrics| metrics.log_bytes);
    rig.until("the logs are trimmed", ms(90_000), |rig| rig.total(|metrics| metrics.log_bytes) < before / 50);
    (0..3).for_each(|node| rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, false));
    rig.players.active = true;
    rig.finish();
}

/// What committed just before the restart may not have reached any reader yet.
#[test]
fn a_replica_that_cannot_serve_feeds_keeps_its_log_for_the_readers_that_wait() {
    let mut rig = Rig::new(Shape { retention: ms(5000), ..Shape::default() });
    rig.run(ms(3000));
    rig.players.active = false;
    rig.run(ms(1500));
    rig.hosts[2].crash();
    rig.restart(0);
    rig.restart(1);
    rig.run(ms(500));
    let before = rig.metrics(0).log_bytes;
    rig.run(ms(20_000));
    assert_eq!(rig.metrics(0).log_bytes, before);
    rig.restart(2);
    rig.until("the log is trimmed", ms(60_000), |rig| rig.metrics(0).log_bytes < before / 10);
    rig.players.active = true;
    rig.finish();
}

#[test]
fn a_snapshot_that_takes_far_longer_than_the_retention_is_finished() {
    finish_a_slow_snapshot(0, 50, zonedb_node::Limits::default().log_bytes);
}

/// The follower reads the snapshot faster than the shard writes.
#[test]
fn a_snapshot_during_which_the_log_passes_half_its_limit_is_finished() {
    finish_a_slow_snapshot(12, 150, 6 << 20);
}

/// This shows what is left of replication-13, which is open: a log is not held for a follower that it outruns.
#[test]
#[should_panic(expected = "it has caught up")]
fn a_snapshot_that_is_read_more_slowly_than_its_shard_writes_is_finished() {
    finish_a_slow_snapshot(0, 150, 6 << 20);
}

#[test]
fn a_replica_that_reads_more_slowly_than_its_shard_writes_costs_no_calls_and_catches_up_once_it_can() {
    let log_bytes = 6 << 20;
    let mut rig = begin_a_slow_snapshot(0, 150, log_bytes);
    for _ in 0..36 {
        let before = rig.players.acknowledged.len();
        rig.run(ms(10_000));
        assert!(rig.players.acknowledged.len() > before + 100);
        assert!((0..3).all(|node| rig.metrics(node).log_bytes < log_bytes as u64));
        assert!(!rig.is_ready(), "the shard must show that it is short of a replica");
    }
    assert_eq!(rig.total(|metrics| metrics.overloaded), 0);
    rig.lose_nothing();
    rig.until("it has caught up", ms(5000), Rig::is_ready);
    rig.finish();
}

#[test]
fn a_snapshot_does_not_take_a_round_trip_for_each_piece() {
    use zonedb_format::replication::ReplicaMessage;
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(500), ..Shape::default() });
    rig.run(ms(6000));
    let [writer, wiped, _] = rig.cast();
    let bytes = rig.hosts[writer].disk.groups[&crate::rig::ZONE.into()].checkpoint.as_ref().unwrap().len();
    rig.hosts.iter_mut().for_each(|host| host.config.limits.piece_bytes = bytes / 150);
    (0..3).for_each(|node| rig.restart(node));
    rig.until("all are ready", ms(5000), Rig::is_ready);
    let (requests, counted) = std::sync::mpsc::channel();
    rig.lose(move |_, _, replica_message| {
        matches!(replica_message, ReplicaMessage::Fetch { .. }) && requests.send(()).is_err()
    });
    rig.hosts[wiped].disk = Default::default();
    rig.restart(wiped);
    rig.until("it has caught up", ms(20_000), |rig| rig.is_ready());
    let requests = counted.try_iter().count();
    assert!((1..50).contains(&requests), "{requests} requests");
    rig.finish();
}

#[test]
fn a_snapshot_that_another_thread_takes_long_to_decode_is_fetched_once() {
    let mut rig = begin_a_slow_snapshot(0, 50, zonedb_node::Limits::default().log_bytes);
    let wiped = (0..3).find(|node| rig.hosts[*node].disk.groups.is_empty()).unwrap();
    rig.lose_nothing();
    rig.hosts[wiped].held_jobs = Some(Vec::new());
    rig.run(ms(60_000));
    assert_eq!(rig.total(|metrics| metrics.snapshots_installed), 0);
    rig.hosts[wiped].held_jobs.take().unwrap().into_iter().for_each(zonedb_node::Job::run);
    let (requests, counted) = std::sync::mpsc::channel();
    rig.lose(move |_, _, message| {
        matches!(message, zonedb_format::replication::ReplicaMessage::Fetch { count: 1.., .. })
            && requests.send(()).is_err()
    });
    rig.until("it has caught up", ms(5000), Rig::is_ready);
    assert_eq!(counted.try_iter().count(), 0);
    rig.finish();
}

fn finish_a_slow_snapshot(megabytes: u64, pieces: usize, log_bytes: usize) {
    let mut rig = begin_a_slow_snapshot(megabytes, pieces, log_bytes);
    let took = rig.until("it has caught up", ms(2400) * pieces as u32, |rig| rig.is_ready());
    assert!(took > ms(40_000), "{took:?}");
    rig.finish();
}

fn begin_a_slow_snapshot(megabytes: u64, pieces: usize, log_bytes: usize) -> Rig {
    use zonedb_format::replication::ReplicaMessage;
    use zonedb_format::request::{Ask, Load, Request};
    use zonedb_model::{Cells, NewRow, Point, Value};
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(500), ..Shape::default() });
    for id in 1..=megabytes {
        rig.run(ms(1000));
        let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap();
        let table = map.game.schema.table_named("prop").unwrap().id;
        let cells = Cells::numbered([Value::Point(Point { x: 0, y: 0 }), Value::Bytes(vec![7; 1000])]);
        let ask = Ask::Load(Load { id, rows: vec![NewRow { table, key: None, cells }; 1000] });
        let request = Request { ticket: 0, shard: crate::rig::ZONE, awaiting: None, ask };
        (0..3).for_each(|node| _ = rig.ask(node, Message::Request(request.clone())));
    }
    rig.run(ms(6000));
    let [writer, wiped, _] = rig.cast();
    let bytes = rig.hosts[writer].disk.groups[&crate::rig::ZONE.into()].checkpoint.as_ref().unwrap().len();
    // One request in six gets through, so each piece takes a second.
    rig.hosts.iter_mut().for_each(|host| host.config.limits.piece_bytes = bytes / pieces);
    rig.hosts.iter_mut().for_each(|host| host.config.limits.log_bytes = log_bytes);
    (0..3).for_each(|node| rig.restart(node));
    rig.until("all are ready", ms(5000), Rig::is_ready);
    let mut requests = 0;
    rig.lose(move |_, _, replica_message| {
        requests += usize::from(matches!(replica_message, ReplicaMessage::Fetch { .. }));
        matches!(replica_message, ReplicaMessage::Fetch { .. }) && requests % 6 != 0
    });
    rig.hosts[wiped].disk = Default::default();
    rig.restart(wiped);
    rig
}

#[test]
fn a_shared_shard_that_was_placed_on_a_dead_node_is_placed_afresh() {
    use zonedb_format::operator::{DirectoryOrder, Order};
    let mut rig = Rig::new(Shape { nodes: 4, columns: 1, repair_after: ms(4000), ..Shape::default() });
    rig.run(ms(6000));
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
    let dead = (0..4).find(|node| map.placements[0].nodes().all(|it| it.0 != *node)).unwrap() as usize;
    let source = zonedb_script::DRIFTMERE.to_owned()
        + "import { shared } from 'zonedb';\nexport const ware = shared({ id: t.key() });";
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), Some(&map.game)).unwrap();
    let publish = Order::Directory(DirectoryOrder::Publish { game: game.into(), replacing: 1 });
    rig.hosts[dead].crash();
    let (alive, mut was_on_dead) = (Vec::from_iter((0..4).filter(|node| *node != dead)), false);
    rig.until("the game is published", ms(30_000), |rig| {
        alive.iter().for_each(|node| _ = rig.order(*node, publish.clone()));
        rig.run(ms(200));
        let map = rig.hosts[alive[0]].node.as_ref().unwrap().map().unwrap();
        was_on_dead |= map.placements.get(1).is_some_and(|it| it.nodes().any(|it| it.0 as usize == dead));
        map.game_version == 2
    });
    assert!(was_on_dead);
    rig.finish();
}

/// `zonedb status --check` counts followers, and an operator takes the next disk away once it passes (replication-2492).
#[test]
fn a_refilled_replica_is_no_follower_until_its_disk_has_what_it_lost() {
    use crate::rig::ZONE;
    use zonedb_format::operator::Role;
    for sync_time in [ms(50), ms(300), ms(1000)] {
        let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
        let [writer, wiped, _] = rig.cast();
        let end = |rig: &Rig, node: usize| {
            rig.hosts[node].disk.groups.get(&ZONE.into()).map_or(0, |it| it.first + it.records.len() as u64)
        };
        let lost = end(&rig, wiped).min(end(&rig, writer));
        (rig.hosts[wiped].disk, rig.hosts[wiped].sync_time) = (Default::default(), sync_time);
        rig.restart(wiped);
        rig.until("it follows", ms(30_000), |rig| rig.role(wiped) == Some(Role::Follower));
        let durable = end(&rig, wiped);
        assert!(durable >= lost, "it is a follower with {durable} of {lost} entries on its disk");
        // Later writes are always under way, and must not take that role from it.
        for _ in 0..100 {
            rig.run(ms(10));
            assert_eq!(rig.role(wiped), Some(Role::Follower));
        }
        rig.hosts[wiped].sync_time = ms(1);
        rig.finish();
    }
}
