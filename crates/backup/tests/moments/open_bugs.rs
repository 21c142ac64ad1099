//! Bugs that are open. Each test states what should hold, and is expected to fail.

use crate::before;
use crate::rig::SECOND;
use crate::timelines::{add_row, live};
use zonedb_backup::Ending;
use zonedb_format::backup::Survey;
use zonedb_model::{NodeId, ShardId};

/// backup-2990 is open for a clock that goes back across a restart.
#[test]
#[should_panic(expected = "Forked")]
fn a_restart_is_no_fork_if_the_next_agents_clock_is_far_behind() {
    let (mut rig, ..) = live();
    rig.wall = before(rig.wall, 60 * SECOND);
    rig.start_world(0);
    add_row(&mut rig, 1);
    rig.verify().unwrap();
}

/// backup-2990 is open for a restart at which a zone has only older disks, and so no writer.
#[test]
#[should_panic(expected = "Forked")]
fn a_restart_is_no_fork_while_a_shard_waits_for_its_disk() {
    let (mut rig, ..) = live();
    let batches = rig.shards[0].1.len();
    add_row(&mut rig, 1);
    rig.go_back(0, batches);
    rig.without_writer = Some(ShardId(0));
    rig.start_world(0);
    rig.run(5);
    rig.verify().unwrap();
}

/// The nodes begin a new timeline without one, which runs on with this answer, and which the agent still reaches.
fn takes_up_a_timeline_beside(stray: impl Fn(Survey) -> Survey) -> bool {
    let (mut rig, ..) = live();
    let member = rig.map.nodes.values().next().unwrap().clone();
    rig.map.nodes.insert(NodeId(9), member);
    rig.stray = Some((NodeId(9), stray(Survey { replicas: Vec::new(), ..rig.survey() })));
    rig.restart(0);
    rig.run(3);
    rig.begin_timeline();
    rig.run(60);
    rig.agent.ending() == Some(&Ending::NewTimeline)
}

/// The bug x-agent-stays-with-an-old-clock.
#[test]
#[should_panic(expected = "it stays on the old timeline")]
fn an_agent_follows_the_world_although_it_reaches_a_node_with_the_old_clock() {
    assert!(takes_up_a_timeline_beside(|survey| Survey { timeline: None, ..survey }), "the scene is wrong");
    assert!(takes_up_a_timeline_beside(|survey| survey), "it stays on the old timeline");
}
