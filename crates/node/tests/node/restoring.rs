//! Restores that fail, overtake each other or lose power, on nodes that belong to no cluster yet.

use crate::rig::{Rig, Shape, ZONE, ms};
use bytes::Bytes;
use zonedb_format::backup::{BackupOrder, BackupResponse, LogPage, Piece, StagedPiece, Tip};
use zonedb_format::map::Map;
use zonedb_format::operator::{Order, Response, Role};
use zonedb_format::replica::GroupId;
use zonedb_model::{HistoryId, NodeId, Position, ShardId, Stamp, Timestamp, codec};
use zonedb_node::{CheckpointJob, Recovered};
use zonedb_shard::Shard;

/// Three empty nodes, and the map and the state of a world that has one zone and has been played in.
struct Scene {
    rig: Rig,
    map: Map,
    image: Bytes,
    position: Position,
    stamp: Stamp,
}

fn image_of(job: CheckpointJob) -> Bytes {
    let checkpoint = job.encode();
    let mut image = &checkpoint[..];
    zonedb_model::codec::take::<(u16, u64, zonedb_format::members::Members)>(&mut image).unwrap();
    checkpoint.slice_ref(image)
}

impl Scene {
    fn new() -> Self {
        let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
        (rig.players.active, rig.audited) = (false, false);
        rig.players.give_up();
        let core = rig.hosts[0].node.as_ref().unwrap();
        let map = Map { version: 1, ..core.map().unwrap().clone() };
        let job = core.freeze_checkpoints().into_iter().find(|job| job.group == ZONE.into()).unwrap();
        let image = image_of(job);
        let shard = Shard::restore(ZONE, map.world.grid, &image).unwrap();
        (0..3).for_each(|node| rig.hosts[node].crash());
        rig.run(ms(100));
        for node in 0..3 {
            rig.hosts[node].disk = Recovered::default();
            rig.restart(node);
        }
        let (position, stamp) = (shard.position(), shard.stamp());
        Self { rig, map, image, position, stamp }
    }

    fn map_of(&self, history: u64) -> Box<Map> {
        let mut map = self.map.clone();
        map.world.history = HistoryId(history);
        Box::new(map)
    }

    /// Returns the first answer that does not ask for patience.
    fn stage(&mut self, node: usize, history: u64, shard: ShardId) -> Response {
        let Self { position, stamp, .. } = *self;
        let (history, replicas) = (HistoryId(history), self.map.placements[0].replicas.clone());
        let piece = Piece::of(&self.image, 0, self.image.len());
        let order = BackupOrder::Stage(StagedPiece { history, shard, replicas, position, stamp, piece });
        loop {
            match self.rig.order(node, Order::Backup(order.clone())) {
                Response::Backup(BackupResponse::Storing) => self.rig.run(ms(1)),
                answer => return answer,
            }
        }
    }

    fn stage_everywhere(&mut self, history: u64, shard: ShardId) {
        for node in 0..3 {
            assert!(matches!(self.claim(node, history), Response::Done { .. }));
            assert!(matches!(self.stage(node, history, shard), Response::Backup(BackupResponse::Staged(_))));
        }
    }

    fn claim(&mut self, node: usize, history: u64) -> Response {
        self.rig.order(node, Order::Backup(BackupOrder::Claim(HistoryId(history))))
    }

    fn found(&mut self, history: u64) -> Response {
        self.rig.order(0, Order::Backup(BackupOrder::Found(self.map_of(history))))
    }

    fn restart_all(&mut self) {
        (0..3).for_each(|node| self.rig.restart(node));
    }

    fn position_of_writer(&mut self) -> Position {
        self.rig.until("all are ready", ms(5000), Rig::is_ready);
        let writer = self.rig.nodes_that_are(Role::Writer)[0];
        self.rig.replica(writer, ZONE).unwrap().position
    }
}

#[test]
fn a_restore_erases_the_states_that_a_failed_one_has_left() {
    let (mut scene, extra) = (Scene::new(), ShardId(1));
    scene.stage_everywhere(1, extra);
    scene.stage_everywhere(2, ZONE);
    scene.rig.order(0, Order::Found(scene.map_of(2)));
    assert!(scene.position_of_writer() >= scene.position);
    for host in &scene.rig.hosts {
        assert!(host.disk.groups[&extra.into()].checkpoint.is_none());
    }
}

/// Release 0.2.0 left such checkpoints, and a power cut can still come before one is dropped.
#[test]
fn a_failed_restores_checkpoint_is_not_taken_for_that_of_a_shard_which_began_empty() {
    let mut scene = Scene::new();
    scene.stage_everywhere(1, ZONE);
    let left = scene.rig.hosts[0].disk.groups[&ZONE.into()].checkpoint.clone();
    scene.rig.order(0, Order::Found(scene.map_of(2)));
    assert!(scene.position_of_writer() < scene.position);
    scene.rig.run(ms(100));
    for host in &mut scene.rig.hosts {
        host.disk.groups.get_mut(&ZONE.into()).unwrap().checkpoint.clone_from(&left);
    }
    scene.restart_all();
    assert!(scene.position_of_writer() < scene.position);
}

#[test]
fn what_a_restore_has_staged_outlasts_a_power_cut() {
    let mut scene = Scene::new();
    scene.stage_everywhere(1, ZONE);
    scene.restart_all();
    scene.rig.order(0, Order::Found(scene.map_of(1)));
    assert!(scene.position_of_writer() >= scene.position);
}

/// Bug ops-10.
#[test]
fn a_restored_world_begins_although_one_disk_is_lost_as_it_is_founded() {
    let mut scene = Scene::new();
    scene.map.version = 2;
    scene.stage_everywhere(1, ZONE);
    scene.rig.hosts[2].disk = Recovered::default();
    scene.rig.restart(2);
    scene.found(1);
    assert!(scene.position_of_writer() >= scene.position);
}

#[test]
fn a_restore_that_was_overtaken_neither_takes_the_nodes_back_nor_founds_a_cluster() {
    let mut scene = Scene::new();
    scene.stage_everywhere(1, ZONE);
    scene.stage_everywhere(2, ZONE);
    assert!(matches!(scene.stage(1, 1, ZONE), Response::Failed(_)));
    assert!(matches!(scene.found(1), Response::Failed(_)));
    // A restart forgets who was overtaken, but its state is gone.
    scene.restart_all();
    scene.claim(0, 1);
    assert!(matches!(scene.found(1), Response::Failed(_)));
    scene.claim(0, 2);
    assert_eq!(scene.found(2), Response::Done { map_version: 1 });
    assert!(scene.position_of_writer() >= scene.position);
}

#[test]
fn a_restart_does_not_let_an_overtaken_restore_found_a_cluster() {
    let mut scene = Scene::new();
    scene.stage_everywhere(1, ZONE);
    // The second restore has every node, and has erased the first one's states on two of them.
    (0..3).for_each(|node| _ = scene.claim(node, 2));
    (1..3).for_each(|node| _ = scene.stage(node, 2, ZONE));
    scene.rig.restart(0);
    assert!(matches!(scene.found(1), Response::Waiting(_)));
}

#[test]
fn a_restart_does_not_let_an_overtaken_restore_erase_the_states_of_the_later_one() {
    let mut scene = Scene::new();
    (0..3).for_each(|node| _ = scene.claim(node, 1));
    scene.stage_everywhere(2, ZONE);
    for node in 1..3 {
        scene.rig.restart(node);
        assert!(matches!(scene.stage(node, 1, ZONE), Response::Waiting(_)));
    }
    assert_eq!(scene.found(2), Response::Done { map_version: 1 });
    assert!(scene.position_of_writer() >= scene.position);
}

/// Every restored world has a shared shard, which holds its range of keys even while the game has no shared table.
#[test]
fn a_wiped_replica_of_a_restored_shared_shard_gets_the_restored_state() {
    let mut scene = Scene::new();
    let (grid, id) = (scene.map.world.grid, scene.map.world.grid.shared_shard());
    scene.map.placements.push(scene.map.placements[0].clone());
    scene.map.version = 2;
    scene.stage_everywhere(1, ZONE);
    let mut shared = Shard::new(id, grid);
    shared.give_keys(1000..2000);
    (scene.position, scene.stamp) = (shared.position(), shared.stamp());
    scene.image = shared.into_image().encode().into();
    scene.stage_everywhere(1, id);
    scene.found(1);
    scene.position_of_writer();

    scene.rig.hosts[1].disk = Recovered::default();
    scene.rig.restart(1);
    scene.rig.until("it has caught up", ms(5000), Rig::is_ready);
    for host in &scene.rig.hosts {
        let mut jobs = host.node.as_ref().unwrap().freeze_checkpoints().into_iter();
        let image = image_of(jobs.find(|job| job.group == id.into()).unwrap());
        let shard = Shard::restore(id, grid, &image).unwrap();
        assert_eq!((shard.minted(), shard.key_limit()), (1000, Some(2000)));
    }
}

/// Bug backup-11.
#[test]
fn a_node_says_that_its_log_differs_only_where_it_has_another_transaction() {
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(1000), ..Shape::default() });
    let committed = |rig: &Rig| {
        let survey = rig.hosts[0].node.as_ref().unwrap().survey();
        survey.replicas.iter().find(|it| it.shard == ZONE).map(|it| (it.committed, it.stamp)).unwrap()
    };
    let differs = |rig: &mut Rig, position, stamp| {
        let timeline = rig.hosts[0].node.as_ref().unwrap().timeline().unwrap();
        let read = |id| Order::Backup(BackupOrder::ReadLogs(id, vec![(ZONE, Tip::new(position, stamp))]));
        assert!(matches!(rig.order(0, read(zonedb_model::TimelineId(timeline.0 + 1))), Response::Waiting(_)));
        rig.order(0, read(timeline)) == Response::Backup(BackupResponse::Logs(vec![(ZONE, LogPage::Differs)]))
    };
    rig.run(ms(200));
    let (position, stamp) = committed(&rig);
    rig.run(ms(200));
    let other = Stamp(stamp.0 + 1);
    for _ in 0..2 {
        assert!(!differs(&mut rig, position, stamp) && differs(&mut rig, position, other));
        assert!(!differs(&mut rig, Position(position.0 + 1_000_000), other), "it may only be late");
        rig.run(ms(200));
    }
    assert!(committed(&rig).0 > position);
    rig.until("the log is trimmed", ms(120_000), |rig| {
        let Response::Report(report) = rig.order(0, Order::Status) else { panic!() };
        report.trimmed.iter().any(|(shard, trimmed)| *shard == ZONE && *trimmed > position)
    });
    assert!(!differs(&mut rig, position, stamp) && !differs(&mut rig, position, other));
}

/// Bug backup-11.
#[test]
fn each_restart_of_all_nodes_is_recorded_with_its_parent_and_a_floor_just_above_the_logs() {
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(1000), ..Shape::default() });
    let starts = |rig: &Rig, node: usize| rig.hosts[node].node.as_ref().unwrap().survey().starts;
    for count in 2..5 {
        rig.players.active = false;
        rig.run(ms(3000));
        let (before, last) = (starts(&rig, 0), rig.auditor.last_stamp(ZONE));
        (0..3).for_each(|node| rig.restart(node));
        rig.until("all are back", ms(5000), Rig::is_ready);
        let after = starts(&rig, 0);
        assert!(after.len() == count && after.starts_with(&before), "{after:?}");
        assert_eq!(
            (after[count - 1].parent, after[count - 1].floor),
            (before[count - 2].id, Stamp(last.0 + 1))
        );
        rig.restart(1);
        rig.until("the timeline goes on", ms(5000), |rig| starts(rig, 1) == after);
        rig.players.active = true;
        rig.run(ms(500));
    }
}

/// Bug leads-6.
#[test]
fn a_restart_of_all_nodes_is_recorded_with_the_end_of_each_shards_logs() {
    let mut rig = Rig::new(Shape { columns: 3, replicas: 1, ..Shape::default() });
    rig.run(ms(500));
    rig.players.active = false;
    rig.run(ms(3000));
    let ends = [0, 1, 2].map(|zone| rig.auditor.last_stamp(ShardId(zone)));
    assert!(ends[0] != ends[1] && ends[1] != ends[2], "{ends:?}");
    (0..3).for_each(|node| rig.restart(node));
    rig.until("all are back", ms(5000), Rig::is_ready);
    let nodes = rig.hosts.iter().map(|host| host.node.as_ref().unwrap());
    let mut recorded = nodes.filter_map(|node| node.log_ends().remove(&node.timeline()?));
    assert_eq!(recorded.next().unwrap(), ends);
}

/// Bug backup-2990. A node that is behind is told not to wait for the other two, and both come back before it can go on.
#[test]
fn a_timeline_begins_above_the_logs_of_nodes_that_were_given_up_and_have_come_back() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    // The directory's log stands still, so the node that misses the zone's commits can be its writer again.
    rig.censored = ShardId(GroupId::DIRECTORY.0);
    rig.lose(|_, _, _| true);
    rig.hosts[0].crash();
    rig.run(ms(3000));
    let last = rig.auditor.last_stamp(ZONE);
    (1..3).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    rig.lose_nothing();
    rig.restart(0);
    rig.run(ms(1000));
    let order = Order::Override { without: vec![NodeId(1), NodeId(2)] };
    assert!(matches!(rig.order(0, order), Response::Done { .. }));
    (1..3).for_each(|node| rig.restart(node));
    rig.until("all are back", ms(10_000), Rig::is_ready);
    let starts = rig.hosts[0].node.as_ref().unwrap().survey().starts;
    assert!(starts[1].floor > last, "the timeline began below a committed transaction");
}

/// Such a node asks for the clock for ever, and answers no roll call.
#[test]
fn a_node_that_was_given_up_and_can_send_but_not_hear_does_not_hold_up_the_clock() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    (0..3).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    (0..3).for_each(|node| rig.restart(node));
    rig.hosts[2].deaf = true;
    rig.run(ms(1000));
    let has_clock = |rig: &Rig| rig.hosts[0].node.as_ref().unwrap().timeline().is_some();
    assert!(!has_clock(&rig));
    for node in 0..2 {
        let order = Order::Override { without: vec![NodeId(2)] };
        assert!(matches!(rig.order(node, order), Response::Done { .. }));
    }
    rig.until("the clock runs", ms(5000), |rig| has_clock(rig));
}

#[test]
fn the_directory_gives_a_map_of_an_earlier_release_the_time_from_which_rows_are_ticked_once() {
    let mut scene = Scene::new();
    assert_eq!(scene.map.ticks_from, Some(Timestamp(0)));
    let (issuers, cluster_version) = (zonedb_format::map::Issuers::Awaited, Default::default());
    let old = Map { version: 1, ticks_from: None, issuers, cluster_version, ..scene.map };
    let rig = &mut scene.rig;
    // Such a map is stored with only these fields.
    let Map { version, world, nodes, gateways, directory, placements, regions, game_version, game, .. } =
        &old;
    let stored =
        codec::encode(&(version, world, nodes, gateways, directory, placements, regions, game_version, game));
    assert_eq!(codec::decode(&stored), Ok(old.clone()));

    let wall = |rig: &Rig| Timestamp(1_800_000_000_000_000 + rig.now.0);
    let times = |rig: &Rig| [0, 1, 2].map(|node| rig.hosts[node].node.as_ref()?.map()?.ticks_from);
    let before = wall(rig);
    rig.order(0, Order::Found(Box::new(old)));
    rig.until("every node has the time", ms(5000), |rig| times(rig).iter().all(Option::is_some));
    let first = times(rig)[0];
    assert!((Some(before)..=Some(wall(rig))).contains(&first));
    (0..3).for_each(|node| rig.hosts[node].crash());
    (0..3).for_each(|node| rig.restart(node));
    rig.run(ms(5000));
    assert_eq!(times(rig), [first; 3]);
}
