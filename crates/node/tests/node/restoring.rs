//! Restores that fail, overtake each other or lose power, on nodes that belong to no cluster yet.

use crate::rig::{Rig, Shape, ZONE, ms};
use bytes::Bytes;
use zonedb_model::backup::{BackupOrder, BackupResponse, Piece, StagedPiece};
use zonedb_model::map::Map;
use zonedb_model::operator::{Order, Response, Role};
use zonedb_model::{HistoryId, Position, ShardId, Stamp};
use zonedb_node::Recovered;
use zonedb_shard::Shard;

/// Three empty nodes, and the map and the state of a world that has one zone and has been played in.
struct Scene {
    rig: Rig,
    map: Map,
    image: Bytes,
    position: Position,
    stamp: Stamp,
}

impl Scene {
    fn new() -> Self {
        let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
        (rig.players.active, rig.audited) = (false, false);
        rig.players.give_up();
        let core = rig.hosts[0].node.as_ref().unwrap();
        let map = Map { version: 1, ..core.map().unwrap().clone() };
        let job = core.freeze_checkpoints().into_iter().find(|job| job.group == ZONE.into()).unwrap();
        let checkpoint = job.encode();
        let mut image = &checkpoint[..];
        zonedb_model::codec::take::<(u16, u64, zonedb_node::members::Members)>(&mut image).unwrap();
        let shard = Shard::restore(ZONE, map.world.grid, image).unwrap();
        (0..3).for_each(|node| rig.hosts[node].crash());
        rig.run(ms(100));
        for node in 0..3 {
            rig.hosts[node].disk = Recovered::default();
            rig.restart(node);
        }
        let (position, stamp) = (shard.position(), shard.stamp());
        Self { rig, map, image: checkpoint.slice_ref(image), position, stamp }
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
            assert!(matches!(self.stage(node, history, shard), Response::Backup(BackupResponse::Staged(_))));
        }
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

#[test]
fn a_restore_that_was_overtaken_neither_takes_the_nodes_back_nor_founds_a_cluster() {
    let mut scene = Scene::new();
    scene.stage_everywhere(1, ZONE);
    scene.stage_everywhere(2, ZONE);
    assert!(matches!(scene.stage(1, 1, ZONE), Response::Failed(_)));
    let found = |scene: &mut Scene, history| {
        scene.rig.order(0, Order::Backup(BackupOrder::Found(scene.map_of(history))))
    };
    assert!(matches!(found(&mut scene, 1), Response::Failed(_)));
    // A restart forgets who was overtaken, but its state is gone.
    scene.restart_all();
    assert!(matches!(found(&mut scene, 1), Response::Failed(_)));
    assert_eq!(found(&mut scene, 2), Response::Done { map_version: 1 });
    assert!(scene.position_of_writer() >= scene.position);
}
