//! Orders, and how the map's changes spread.

use crate::stage::{Stage, member};
use std::sync::Arc;
use zonedb_directory::Effect;
use zonedb_format::Peer;
use zonedb_format::map::{Atlas, Edit, Group, Map, MapUpdate};
use zonedb_format::operator::{DirectoryOrder, Response};
use zonedb_model::schema::{Extension, Game};
use zonedb_model::{ShardId, TableId};

fn publish(program: &'static str, replacing: u64) -> DirectoryOrder {
    DirectoryOrder::Publish { game: Arc::new(Game { program: program.into(), ..Game::default() }), replacing }
}

/// Repeats an order once a second until it is answered, as an operator does.
fn insist(stage: &mut Stage, order: &DirectoryOrder, seconds: u32) {
    for _ in 0..seconds {
        if stage.responses.is_empty() {
            stage.planner.on_order(Peer::Operator(1), 1, order.clone());
        }
        stage.run(1);
    }
}

#[test]
fn a_publish_that_has_to_wait_says_why_and_has_no_effect_once_it_is_given_up() {
    let mut stage = Stage::new(1, 1, 3);
    stage.silent.extend([1, 2].map(zonedb_model::NodeId));
    stage.planner.on_order(Peer::Operator(1), 1, publish("first", 0));
    stage.run(5);
    stage.silent.clear();
    stage.run(5);
    assert_eq!(stage.map().game_version, 0);
    assert!(matches!(&stage.responses[..], [(1, Response::Waiting(why))] if why.contains("every shard")));
}

#[test]
fn a_drain_of_several_nodes_is_judged_as_a_whole() {
    let mut stage = Stage::new(2, 2, 3);
    stage.join(member(4, 3));
    let drain = || DirectoryOrder::DrainAll([3, 4].map(zonedb_model::NodeId).into());
    let draining = |stage: &Stage| stage.map().nodes.values().filter(|member| member.draining).count();
    assert!(matches!(stage.order(drain()), Response::Failed(why) if why.contains("add a node")));
    assert_eq!(draining(&stage), 0);
    stage.join(member(5, 5));
    assert!(matches!(stage.order(drain()), Response::Done { .. }));
    assert_eq!(draining(&stage), 2);
}

#[test]
fn a_drain_is_refused_if_only_a_lost_node_could_take_the_replicas() {
    let (mut stage, node) = (Stage::new(2, 2, 4), zonedb_model::NodeId);
    stage.silent.insert(node(4));
    stage.settle();
    let drain = |id| DirectoryOrder::Drain { node: node(id), draining: true };
    assert!(matches!(stage.order(drain(1)), Response::Failed(why) if why.contains("add a node")));
    assert!(matches!(stage.order(drain(4)), Response::Done { .. }));
}

/// Bug leads-16.
#[test]
fn a_drain_does_not_count_on_a_node_that_has_only_just_gone_silent() {
    let (mut stage, node) = (Stage::new(2, 2, 4), zonedb_model::NodeId);
    let drain = || DirectoryOrder::Drain { node: node(1), draining: true };
    stage.silent.insert(node(4));
    stage.run(4);
    assert!(matches!(stage.order(drain()), Response::Failed(why) if why.contains("2 live machines")));
    stage.silent.clear();
    stage.run(1);
    assert!(matches!(stage.order(drain()), Response::Done { .. }));
}

/// Bug gates-4.
#[test]
fn a_drain_that_has_taken_effect_is_not_refused_when_it_is_judged_again() {
    let (mut stage, node) = (Stage::new(2, 2, 4), zonedb_model::NodeId);
    let drain = || DirectoryOrder::DrainAll(vec![node(1)]);
    assert!(matches!(stage.order(drain()), Response::Done { .. }));
    stage.silent.insert(node(4));
    stage.run(4);
    assert!(matches!(stage.order(drain()), Response::Done { .. }));
}

/// Bug seals-6. The first proposal is slow to commit, or is lost.
#[test]
fn an_order_that_is_sent_again_is_refused_only_once_its_first_proposal_cannot_take_effect() {
    for is_lost in [false, true] {
        let (mut stage, node) = (Stage::new(2, 2, 4), zonedb_model::NodeId);
        let drain = || DirectoryOrder::DrainAll(vec![node(1)]);
        stage.settle();
        stage.uncommitted = Some(Vec::new());
        stage.planner.on_order(Peer::Operator(1), 1, drain());
        stage.silent.insert(node(4));
        stage.run(1);
        // This takes the place of the first order, whose sender has given up.
        stage.planner.on_order(Peer::Operator(1), 1, DirectoryOrder::Commands);
        stage.run(4);
        stage.planner.on_order(Peer::Operator(1), 2, drain());
        stage.run(3);
        for proposal in stage.uncommitted.take().unwrap().iter().filter(|_| !is_lost) {
            _ = stage.directory.apply(proposal);
        }
        stage.run(3);
        let [(2, response)] = &stage.responses[..] else { panic!("{:?}", stage.responses) };
        assert_eq!(matches!(response, Response::Failed(_)), is_lost, "{response:?}");
        assert_eq!(stage.map().nodes[&node(1)].draining, !is_lost);
    }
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
    insist(&mut stage, &publish("first", 0), 5);
    assert!(stage.responses.is_empty() && stage.map().game_version == 0);
    stage.silent.clear();
    insist(&mut stage, &publish("first", 0), 1);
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
    let publish = DirectoryOrder::Publish { game: game.into(), replacing: 0 };
    stage.silent.extend(&idle);
    insist(&mut stage, &publish, 1);
    stage.silent.clear();
    insist(&mut stage, &publish, 8);
    let added = stage.deltas.iter().flat_map(|delta| &delta.edits).find_map(|edit| match edit {
        Edit::Placement(Group::Shard(ShardId(1)), placement) => Some(placement),
        _ => None,
    });
    assert!(added.unwrap().nodes().all(|node| idle.contains(&node)), "{added:?}");
    assert_eq!(stage.responses, [(1, Response::Published { game_version: 1 })]);
}

/// Bug backup-11.
#[test]
fn a_snapshot_keeps_the_commands_and_the_latest_starts_and_may_end_in_retired_marks() {
    use zonedb_directory::Directory;
    use zonedb_format::command::Command;
    use zonedb_model::{Stamp, TimelineId, codec};
    let mut stage = Stage::new(1, 1, 3);
    stage.run(5);
    stage.order(publish("first", 0));
    let mut directory = stage.directory;
    (1..1000).for_each(|id| directory.begin_timeline(TimelineId(id), Stamp(id), Vec::new()));
    let restored = Directory::restore(&directory.snapshot()).unwrap();
    assert_eq!((restored.starts(), restored.commands()), (directory.starts(), directory.commands()));
    assert_eq!((restored.starts().len(), restored.starts()[255].parent), (256, TimelineId(998)));
    (1000..1100).for_each(|id| directory.begin_timeline(TimelineId(id), Stamp(id), vec![Stamp(7); 4096]));
    let restored = Directory::restore(&directory.snapshot()).unwrap();
    assert_eq!((restored.starts(), restored.log_ends()), (directory.starts(), directory.log_ends()));
    assert_eq!((restored.starts().len(), restored.log_ends().len()), (64, 64));

    let mut format_4 = codec::encode(directory.map());
    directory.commands().iter().for_each(|command| codec::append(command, &mut format_4));
    codec::append(&(Command::new(0, "", ""), vec![(7u32, 9u64)]), &mut format_4);
    let old = Directory::restore(&format_4).unwrap();
    assert!(old.starts().is_empty() && !old.commands().is_empty() && old.commands() == directory.commands());
}

/// Bug cairn-4.
#[test]
fn the_hourly_notes_of_backup_agents_do_not_displace_other_commands() {
    use zonedb_format::command::{AgentNote, Command};
    let mut stage = Stage::new(1, 1, 3);
    stage.order(DirectoryOrder::Record(Command::new(1, "restore", "cluster 7")));
    let note = |id: u64| {
        let (location, heard_within) = (["a", "b"][id as usize % 2], Default::default());
        Command { id, ..AgentNote { location, heard_within, is_beside_another: id != 2 }.command() }
    };
    let last = Command::KEPT as u64 + 2;
    (2..=last).for_each(|id| _ = stage.order(DirectoryOrder::Record(note(id))));
    assert_eq!(Vec::from_iter(stage.directory.commands().iter().map(|it| it.id)), [1, 2, last - 1, last]);
}

/// Bug apps-3.
#[test]
fn a_world_of_release_0_4_awaits_a_word_on_its_issuers_once_unless_that_release_has_founded_it() {
    use zonedb_format::command::Command;
    use zonedb_format::map::{Issuers, Map};
    let many = |count| vec![("share", ""); count];
    for (before, commands, after) in [
        (Issuers::Unexamined, vec![("found", ""), ("finalize", "cluster version 4")], Issuers::Settled),
        (Issuers::Unexamined, vec![("found", ""), ("finalize", "cluster version 2")], Issuers::Awaited),
        (Issuers::Unexamined, vec![("restore", "")], Issuers::Awaited),
        // The bug desk-4: a restore may be killed before it is recorded.
        (Issuers::Unexamined, vec![("publish", "")], Issuers::Awaited),
        (Issuers::Unexamined, [vec![("found", "")], many(Command::KEPT)].concat(), Issuers::Awaited),
        (Issuers::Settled, [many(Command::KEPT), vec![("restore", "")]].concat(), Issuers::Settled),
        (Issuers::Settled, vec![(Command::ISSUERS_AWAITED, "")], Issuers::Awaited),
    ] {
        let mut stage = Stage::of(Map { issuers: before, ..Map::clone(Stage::new(1, 1, 3).map()) });
        for (id, (name, details)) in (1..).zip(&commands) {
            stage.order(DirectoryOrder::Record(Command::new(id, name, details)));
        }
        for expected in [after, Issuers::Settled] {
            stage.fail_over();
            stage.run(1);
            assert_eq!(stage.map().issuers, expected, "{before:?} {:?}", commands.last());
            stage.order(DirectoryOrder::Record(Command::new(0, Command::ISSUERS, "there was one issuer")));
        }
    }
}
