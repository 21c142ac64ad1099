//! Orderly restarts while a voter is away.

use crate::doubts::start_adopted;
use crate::fencing::{core, one_zone};
use crate::rig::{Rig, ms};
use zonedb_format::doubt::Doubt;
use zonedb_format::operator::{Role, StallCause};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;
use zonedb_node::Recovered;

fn stop(rig: &mut Rig, node: usize) {
    rig.hosts[node].node.as_mut().unwrap().begin_shutdown(rig.now);
    rig.until("it has stopped", ms(6000), |rig| core(rig, node).has_stopped());
    rig.hosts[node].crash();
    rig.run(ms(100));
}

#[track_caller]
fn commit_more(rig: &mut Rig) {
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(10_000), |rig| rig.players.acknowledged.len() > before + 50);
}

/// The writer, a follower, and one that has been down for some seconds.
fn with_one_away() -> (Rig, [usize; 3]) {
    let mut rig = one_zone();
    let cast = rig.cast();
    rig.hosts[cast[2]].crash();
    rig.run(ms(4000));
    (rig, cast)
}

#[test]
fn nodes_restart_in_turn_while_a_voter_is_away() {
    let (mut rig, [writer, follower, away]) = with_one_away();
    for node in [writer, writer, follower, writer] {
        stop(&mut rig, node);
        rig.restart(node);
        commit_more(&mut rig);
    }
    rig.restart(away);
    rig.finish();
}

#[test]
fn a_stop_that_no_witness_hears_of_ends_all_the_same_and_proves_nothing() {
    let (mut rig, [stopped, _, away]) = with_one_away();
    rig.lose(|_, _, message| matches!(message, ReplicaMessage::Stopped { .. }));
    stop(&mut rig, stopped);
    rig.restart(stopped);
    rig.run(ms(5000));
    assert_eq!(rig.role(stopped), Some(Role::Starting));
    rig.restart(away);
    rig.finish();
}

/// The witness hears no later version of the disk, so only its used token shows the rollback.
#[test]
fn a_disk_that_has_gone_back_to_its_stop_waits_for_every_voter() {
    let (mut rig, [stopped, witness, away]) = with_one_away();
    stop(&mut rig, stopped);
    let snapshot = rig.hosts[stopped].disk.clone();
    rig.restart(stopped);
    rig.run(ms(300));
    rig.hosts[witness].deaf = true;
    rig.run(ms(1000));
    assert!(core(&rig, stopped).logs().all(|log| log.has_started));
    rig.hosts[stopped].disk = snapshot;
    rig.restart(stopped);
    rig.run(ms(100));
    rig.hosts[witness].deaf = false;
    rig.run(ms(5000));
    assert!(core(&rig, stopped).logs().all(|log| !log.has_started && !log.is_doubted));
    rig.restart(away);
    rig.finish();
}

#[test]
fn a_witness_that_has_restarted_confirms_nothing_and_holds_up_nobody() {
    let (mut rig, [stopped, witness, away]) = with_one_away();
    stop(&mut rig, stopped);
    [witness, stopped].into_iter().for_each(|node| rig.restart(node));
    rig.run(ms(5000));
    assert_eq!(rig.role(stopped), Some(Role::Starting));
    rig.restart(away);
    rig.finish();
}

#[test]
fn a_stop_whose_only_witness_has_been_replaced_waits_for_an_operator() {
    let (mut rig, [stopped, witness, _]) = with_one_away();
    stop(&mut rig, stopped);
    rig.hosts[witness].disk = Recovered::default();
    (0..3).for_each(|node| rig.restart(node));
    rig.run(ms(6000));
    for node in 0..3 {
        let stalls = core(&rig, node).stalls();
        let StallCause::Doubted { doubted, .. } = &stalls[0].1.cause else { panic!("{stalls:?}") };
        assert!(doubted.contains(&(NodeId(stopped as u32), Doubt::WitnessesLost)), "{doubted:?}");
    }
    let folder = rig.hosts[stopped].disk.clone();
    start_adopted(&mut rig, stopped, folder);
    rig.finish();
}

/// Bug replication-2790. The nodes are shut down one by one, and the last one's disk is lost.
#[test]
#[should_panic(expected = "all are ready")]
fn a_shard_outlives_one_disk_after_a_slow_shutdown() {
    let mut rig = one_zone();
    for node in 0..3 {
        stop(&mut rig, node);
        rig.run(ms(4000));
    }
    rig.hosts[2].disk = Recovered::default();
    (0..3).for_each(|node| rig.restart(node));
    rig.finish();
}
