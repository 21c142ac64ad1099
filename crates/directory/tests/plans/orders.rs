//! Orders, and how the map's changes spread.

use crate::stage::{Stage, member};
use std::sync::Arc;
use zonedb_directory::Effect;
use zonedb_model::map::{Atlas, Edit, Group, Map, MapUpdate};
use zonedb_model::operator::{DirectoryOrder, Response};
use zonedb_model::schema::{Extension, Game};
use zonedb_model::{Peer, ShardId, TableId};

fn publish(program: &'static str, replacing: u64) -> DirectoryOrder {
    DirectoryOrder::Publish { game: Arc::new(Game { program: program.into(), ..Game::default() }), replacing }
}

#[test]
fn of_two_publishes_at_once_one_fails_and_one_that_is_sent_again_counts_once() {
    let mut stage = Stage::new(1, 1, 3);
    stage.run(1);
    stage.planner.on_order(Peer::Operator(1), 1, publish("first", 0));
    stage.planner.on_order(Peer::Operator(2), 2, publish("second", 0));
    stage.plan();
    assert!(matches!(
        stage.responses[..],
        [(1, Response::Published { game_version: 1 }), (2, Response::Failed(_))]
    ));
    stage.fail_over();
    assert_eq!(stage.order(publish("first", 0)), Response::Published { game_version: 1 });
}

#[test]
fn a_proposal_that_another_overtakes_does_nothing_and_is_not_answered_as_done() {
    let mut stage = Stage::new(1, 1, 3);
    stage.run(1);
    stage.planner.on_order(Peer::Operator(1), 1, publish("late", 0));
    stage.planner.poll(stage.now, stage.directory.map());
    let Some(Effect::Propose(late)) = stage.planner.effects().next() else { panic!("nothing was proposed") };

    let mut rival = Stage::of(stage.map().clone());
    rival.run(1);
    rival.order(publish("early", 0));
    stage.directory = rival.directory;
    assert_eq!(stage.directory.apply(&late), None);
    stage.plan();
    assert!(matches!(stage.responses[..], [(1, Response::Failed(_))]));
    assert_eq!(stage.map().game.program, "early");
}

#[test]
fn any_old_map_is_brought_up_to_date_and_a_recent_one_by_deltas() {
    let mut stage = Stage::new(50, 40, 3);
    let (mut atlas, mut copy) = (Atlas::new(stage.map().clone()), stage.map().clone());
    let mut old_maps = vec![None, Some(copy.clone())];
    (4..=6).for_each(|node| stage.join(member(node, node)));
    stage.settle();
    for (nth, delta) in stage.deltas.iter().enumerate() {
        assert!(atlas.update(MapUpdate::Deltas(vec![delta.clone()])) && copy.apply(delta));
        old_maps.extend((nth % 50 == 0).then(|| Some(copy.clone())));
    }
    let mut by_deltas = Vec::new();
    for mut map in old_maps.into_iter().filter(|map| map.as_ref() != Some(stage.map())) {
        let update = atlas.since(map.as_ref().map_or(0, |map| map.version)).unwrap();
        by_deltas.push(matches!(update, MapUpdate::Deltas(_)));
        assert!(Map::update(&mut map, update));
        assert_eq!(map.as_ref(), Some(stage.map()));
    }
    assert!(by_deltas.is_sorted() && !by_deltas[1] && by_deltas[by_deltas.len() - 1]);
    assert_eq!(atlas.since(stage.map().version), None);
}

#[test]
fn the_first_game_waits_until_every_shard_has_had_a_writer() {
    let mut stage = Stage::new(1, 1, 3);
    stage.silent.extend([1, 2].map(zonedb_model::NodeId));
    stage.planner.on_order(Peer::Operator(1), 1, publish("first", 0));
    stage.run(5);
    assert!(stage.responses.is_empty() && stage.map().game_version == 0);
    stage.silent.clear();
    stage.run(1);
    assert_eq!(stage.responses, [(1, Response::Published { game_version: 1 })]);
}

#[test]
fn the_shared_shard_is_not_placed_on_the_first_nodes_to_report() {
    let mut stage = Stage::new(1, 1, 6);
    let idle = Vec::from_iter(
        stage
            .map()
            .nodes
            .keys()
            .copied()
            .filter(|node| stage.map().placements[0].nodes().all(|it| it != *node)),
    );
    let mut game = Game { program: "first".into(), ..Game::default() };
    game.schema.extensions.push(Extension::Shared(vec![TableId(0)]));
    stage.planner.on_order(Peer::Operator(1), 1, DirectoryOrder::Publish { game: game.into(), replacing: 0 });
    stage.silent.extend(&idle);
    stage.run(1);
    stage.silent.clear();
    stage.run(8);
    let added = stage.deltas.iter().flat_map(|delta| &delta.edits).find_map(|edit| match edit {
        Edit::Placement(Group::Shard(ShardId(1)), placement) => Some(placement),
        _ => None,
    });
    assert!(added.unwrap().nodes().all(|node| idle.contains(&node)), "{added:?}");
    assert_eq!(stage.responses, [(1, Response::Published { game_version: 1 })]);
}
