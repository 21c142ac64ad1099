//! What nodes remember of each other's incarnations, and how that spreads.
//!
//! Most of these only announce a later process of some node. The real process then plays the one that was superseded.

use crate::promotions::{NEW, carries, drain, promotes};
use crate::rig::{Rig, Shape, ZONE, ms};
use std::cell::Cell;
use std::rc::Rc;
use zonedb_format::fencing::{Fencing, Incarnation};
use zonedb_format::operator::Role;
use zonedb_format::replication::ReplicaMessage;
use zonedb_format::{Message, Peer};
use zonedb_model::NodeId;
use zonedb_node::{Fenced, Node, Recovered};

pub fn one_zone() -> Rig {
    Rig::new(Shape { columns: 1, ..Shape::default() })
}

pub fn core(rig: &Rig, node: usize) -> &Node {
    rig.hosts[node].node.as_ref().unwrap()
}

/// The greatest incarnation of `of` that `node` knows.
fn known(rig: &mut Rig, node: usize, of: usize) -> Incarnation {
    let probe = Fencing::Probe { node: NodeId(of as u32), address: String::new(), waited: ms(0) };
    match rig.ask(node, Message::Fencing(probe)).pop() {
        Some(Message::Fencing(Fencing::Answer { holder, .. })) => holder,
        other => panic!("a probe was answered with {other:?}"),
    }
}

/// Lets `witnesses` hear from a process of `node` at the same address, whose clock is an hour ahead.
fn announce_later_process(rig: &mut Rig, node: usize, witnesses: &[usize]) -> Incarnation {
    let real = core(rig, node).incarnation();
    let later = Incarnation { start: real.start + 3_600_000_000, ..real };
    witnesses.iter().for_each(|witness| rig.deliver_packet(node, later, *witness, None));
    rig.run(ms(2));
    later
}

#[test]
fn a_superseded_writer_commits_nothing_more_and_stops_when_it_is_told() {
    let mut rig = one_zone();
    let [writer, one, other] = rig.cast();
    rig.hosts[writer].gets_no_fencing = true;
    announce_later_process(&mut rig, writer, &[one, other]);
    rig.run(ms(20));
    let position = rig.replica(writer, ZONE).unwrap().position;
    rig.run(ms(400));
    assert_eq!(rig.replica(writer, ZONE).unwrap().position, position);

    rig.hosts[writer].gets_no_fencing = false;
    rig.until("it stops", ms(1000), |rig| core(rig, writer).fenced() == Some(Fenced::Superseded));
    rig.hosts[writer].crash();
    rig.finish();
}

#[test]
fn a_restart_outdoes_an_earlier_start_that_its_disk_has_forgotten() {
    let mut rig = one_zone();
    let [_, witness, restarted] = rig.cast();
    rig.hosts[restarted].gets_no_fencing = true;
    let forgotten = announce_later_process(&mut rig, restarted, &[witness]);
    rig.hosts[restarted].gets_no_fencing = false;
    rig.restart(restarted);
    rig.until("it is ready", ms(2000), Rig::is_ready);
    assert!(core(&rig, restarted).incarnation() > forgotten);
    rig.finish();
}

#[test]
fn a_start_is_answered_only_when_a_power_cut_cannot_erase_its_incarnation() {
    let mut rig = one_zone();
    let [writer, slow, restarted] = rig.cast();
    rig.hosts[slow].sync_time = ms(300);
    rig.restart(restarted);
    rig.until("it has been answered", ms(2000), |rig| rig.role(restarted) != Some(Role::Starting));
    let incarnation = core(&rig, restarted).incarnation();
    rig.hosts[writer].crash();
    rig.hosts[restarted].crash();
    rig.hosts[slow].deaf = true;
    rig.restart(slow);
    assert_eq!(known(&mut rig, slow, restarted), incarnation);
}

/// The start may be that of a clone. The emptied node has forgotten its promise to ignore the original, and may commit with it.
#[test]
fn a_start_that_is_not_doubted_drops_the_answer_of_a_node_that_has_since_started_again() {
    let mut rig = one_zone();
    let [witness, emptied, clone] = rig.cast();
    rig.lose(move |from, to, _| (from, to) == (clone, witness));
    rig.restart(clone);
    rig.run(ms(1000));
    rig.hosts[emptied].paused = true;
    announce_later_process(&mut rig, emptied, &[witness]);
    rig.lose_nothing();
    rig.run(ms(3000));
    assert_eq!(rig.role(clone), Some(Role::Starting));
}

#[test]
fn a_wiped_replica_does_not_take_the_answer_of_a_superseded_process() {
    let mut rig = one_zone();
    let [wiped, witness, superseded] = rig.cast();
    // The superseded process answers first, and hears nothing that would stop it.
    rig.hosts[superseded].gets_no_fencing = true;
    announce_later_process(&mut rig, superseded, &[wiped, witness]);
    rig.hosts[witness].paused = true;
    rig.hosts[wiped].disk = Recovered::default();
    rig.restart(wiped);
    rig.run(ms(1500));
    rig.hosts[witness].paused = false;
    rig.run(ms(3000));
    assert_eq!(rig.role(wiped), Some(Role::Starting));
}

#[test]
fn a_new_voter_is_told_whom_to_ignore() {
    let mut rig = one_zone();
    let [writer, leaver, replaced] = rig.cast();
    rig.lose(|from, _, replica_message| {
        from == NEW && matches!(replica_message, ReplicaMessage::Appended { .. })
    });
    rig.add_node();
    drain(&mut rig, leaver);
    rig.run(ms(8000));
    assert_eq!(rig.role(NEW), Some(Role::CatchingUp), "it is a learner that has ended its inquiry");

    rig.hosts[replaced].mute = true;
    let later = announce_later_process(&mut rig, replaced, &[writer, leaver]);
    rig.hosts[replaced].crash();
    assert_ne!(known(&mut rig, NEW, replaced), later);
    rig.lose_nothing();
    rig.until("it is a voter", ms(5000), |rig| rig.role(NEW) == Some(Role::Follower));
    assert_eq!(known(&mut rig, NEW, replaced), later);
}

/// A learner's later process goes on once a majority has answered it, and the writer need not be among them.
#[test]
fn a_superseded_learner_is_not_promoted() {
    let mut rig = one_zone();
    let [_, other, leaver] = rig.cast();
    rig.lose(|from, _, replica_message| {
        from == NEW && matches!(replica_message, ReplicaMessage::Appended { .. })
    });
    rig.add_node();
    drain(&mut rig, leaver);
    rig.run(ms(8000));

    rig.hosts[NEW].gets_no_fencing = true;
    announce_later_process(&mut rig, NEW, &[other, leaver]);
    let nominated = Rc::new(Cell::new(false));
    let seen = nominated.clone();
    rig.lose(move |_, _, replica_message| {
        assert!(!carries(replica_message, promotes), "it was promoted");
        seen.set(seen.get() || carries(replica_message, |members| members.nominee.is_some()));
        false
    });
    rig.run(ms(3000));
    assert!(nominated.get());
}

/// Another process may have voted otherwise in that term, if this disk is that of a process that it superseded.
#[test]
fn a_vote_that_is_on_the_disk_is_not_given_again_after_a_restart() {
    let mut rig = one_zone();
    let [writer, ..] = rig.cast();
    let request = Rc::new(Cell::new(None));
    let seen = request.clone();
    rig.lose(move |from, to, replica_message| {
        if matches!(replica_message, ReplicaMessage::VoteRequest { trial: false, .. }) && to != writer {
            seen.set(Some((from, to, replica_message.clone())));
        }
        // The candidate must not win, or its first entry would put the request below the voter's floor.
        matches!(replica_message, ReplicaMessage::Ballot { trial: false, .. })
    });
    rig.players.active = false;
    rig.run(ms(500));
    rig.hosts[writer].paused = true;
    rig.until("a vote is asked for", ms(3000), |_| request.take().map(|it| request.set(Some(it))).is_some());
    rig.run(ms(20));
    let (candidate, voter, request) = request.take().unwrap();

    let answer = Rc::new(Cell::new(None));
    let seen = answer.clone();
    rig.lose(move |from, _, replica_message| {
        if let (true, ReplicaMessage::Ballot { trial: false, granted, .. }) = (from == voter, replica_message)
        {
            seen.set(Some(*granted));
        }
        !matches!(replica_message, ReplicaMessage::Inquiry { .. } | ReplicaMessage::RecoveryResponse { .. })
    });
    rig.hosts[writer].paused = false;
    rig.restart(voter);
    rig.until("it has been answered", ms(2000), |rig| rig.role(voter) != Some(Role::Starting));
    rig.deliver_late(candidate, voter, request);
    rig.run(ms(20));
    assert_eq!(answer.get(), Some(false));
}

/// After a failed write the driver stores again what the core has in memory, and a probing core has no replicas yet.
#[test]
fn a_moved_node_whose_disk_is_written_again_while_it_probes_keeps_its_data() {
    let mut rig = Rig::new(Shape { retention: ms(500), ..Shape::default() });
    rig.run(ms(6000));
    rig.hosts[0].config.address = "elsewhere:7400".into();
    rig.restart(0);
    rig.run(ms(500));
    assert!(matches!(core(&rig, 0).peer(), Peer::Starting(_)), "it is still probing");

    let mut disk = Recovered::default();
    core(&rig, 0).transcribe().into_iter().for_each(|op| disk.apply(op));
    for job in core(&rig, 0).freeze_checkpoints() {
        let group = disk.groups.entry(job.group).or_default();
        group.checkpoint = Some(job.encode());
    }
    let contents = |disk: &Recovered| {
        Vec::from_iter(
            disk.groups.values().map(|it| (it.state.clone(), it.records.clone(), it.checkpoint.clone())),
        )
    };
    assert_eq!(contents(&disk), contents(&rig.hosts[0].disk));
    rig.hosts[0].disk = disk;
    rig.restart(0);
    rig.until("it has taken over its id", ms(5000), |rig| core(rig, 0).is_ready());
    rig.finish();
}

#[test]
fn a_witness_that_wakes_to_old_packets_does_not_make_a_moved_node_take_itself_for_a_copy() {
    let mut rig = one_zone();
    let [_, witness, moved] = rig.cast();
    let former = core(&rig, moved).incarnation();
    rig.hosts[witness].paused = true;
    rig.hosts[moved].config.address = "elsewhere:7400".into();
    rig.restart(moved);
    rig.run(ms(1500));
    rig.hosts[witness].paused = false;
    rig.deliver_packet(moved, former, witness, None);
    rig.run(ms(1500));
    assert_eq!(core(&rig, moved).fenced(), None);
    rig.until("it has taken over its id", ms(5000), |rig| core(rig, moved).is_ready());
    rig.finish();
}

/// A probing process sends heartbeats to the directory's writer, under its node's id on a connection that the other dialled.
#[test]
fn nodes_that_move_during_the_upgrade_do_not_take_their_own_heartbeats_for_another_process() {
    for stays in 0..3 {
        let mut rig = one_zone();
        rig.run(ms(6000));
        (0..3).for_each(|node| rig.hosts[node].crash());
        rig.run(ms(100));
        for node in 0..3 {
            rig.hosts[node].disk.incarnations = None;
            if node != stays {
                rig.hosts[node].config.address = format!("elsewhere-{node}:7400");
            }
            let folder = rig.hosts[node].disk.clone();
            crate::doubts::start_adopted(&mut rig, node, folder);
        }
        rig.run(ms(3000));
        assert_eq!([0, 1, 2].map(|node| core(&rig, node).fenced()), [None; 3]);
        rig.until("they have taken over their ids", ms(20_000), Rig::is_ready);
    }
}

/// A folder of format 2 has no incarnations, so the copy's later start once made it the greater.
#[test]
fn a_stale_copy_does_not_displace_a_node_that_moved_before_incarnations_were_stored() {
    let mut rig = one_zone();
    let stale = Recovered { incarnations: None, ..rig.hosts[0].disk.clone() };
    let former = std::mem::replace(&mut rig.hosts[0].config.address, "elsewhere:7400".into());
    rig.restart(0);
    rig.until("it has taken over its id", ms(5000), |rig| core(rig, 0).is_ready());
    rig.run(ms(1000));
    for node in 0..3 {
        rig.hosts[node].disk.incarnations = None;
        rig.restart(node);
    }
    rig.until("they are ready", ms(5000), Rig::is_ready);
    let moved = core(&rig, 0).incarnation();

    (rig.hosts[0].disk, rig.hosts[0].config.address) = (stale, former);
    rig.restart(0);
    rig.until("the copy stops", ms(5000), |rig| core(rig, 0).fenced() == Some(Fenced::Superseded));
    assert_eq!([1, 2].map(|witness| known(&mut rig, witness, 0)), [moved; 2]);
}

#[test]
fn an_empty_folder_takes_the_id_of_a_replacement_that_is_gone_and_the_old_folder_does_not() {
    let mut rig = one_zone();
    let [one, other, old] = rig.cast();
    let former = core(&rig, old).incarnation();
    rig.hosts[old].crash();
    rig.run(ms(100));
    let replacement =
        Incarnation { moves: former.moves + 1, address: Incarnation::hash("elsewhere:7400"), ..former };
    [one, other].into_iter().for_each(|witness| rig.deliver_packet(old, replacement, witness, None));
    rig.restart(old);
    rig.until("it stops", ms(5000), |rig| core(rig, old).fenced() == Some(Fenced::Superseded));

    rig.hosts[old].disk = Recovered::default();
    rig.restart(old);
    rig.until("it is ready", ms(8000), Rig::is_ready);
    rig.finish();
}

/// No node has an incarnation of one that was away throughout the upgrade from format 2.
#[test]
fn a_machine_that_was_replaced_during_the_upgrade_does_not_oust_its_replacement() {
    let mut rig = one_zone();
    rig.add_node();
    rig.run(ms(6000));
    let old = Recovered { incarnations: None, ..rig.hosts[0].disk.clone() };
    (0..4).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    for node in 1..4 {
        rig.hosts[node].disk.incarnations = None;
        rig.restart(node);
    }
    let former = std::mem::replace(&mut rig.hosts[0].config.address, "elsewhere:7400".into());
    rig.hosts[0].disk = Recovered::default();
    rig.restart(0);
    rig.write_off(&[0]);
    rig.until("it has taken over the id", ms(10_000), Rig::is_ready);
    let replacement = core(&rig, 0).incarnation();

    (rig.hosts[0].disk, rig.hosts[0].config.address) = (old, former);
    rig.restart(0);
    rig.until("the old machine stops", ms(5000), |rig| core(rig, 0).fenced() == Some(Fenced::Superseded));
    assert_eq!([1, 2].map(|witness| known(&mut rig, witness, 0)), [replacement; 2]);
}

/// Release 0.2.0 gave such a replacement one move, and stored the table without the list that now ends it.
#[test]
fn nor_does_it_oust_a_replacement_that_the_last_release_made() {
    let mut rig = one_zone();
    rig.add_node();
    rig.run(ms(6000));
    let old = Recovered { incarnations: None, ..rig.hosts[0].disk.clone() };
    let former = std::mem::replace(&mut rig.hosts[0].config.address, "elsewhere:7400".into());
    rig.restart(0);
    rig.until("it has taken over the id", ms(10_000), |rig| rig.is_ready() && rig.hosts[0].is_synced());
    rig.run(ms(3000));
    let stored = |node: usize| {
        (NodeId(node as u32), Incarnation { moves: (node == 0).into(), ..core(&rig, node).incarnation() })
    };
    let table = (Vec::from_iter((0..4).map(stored)), Vec::<(NodeId, String)>::new(), (0u32, 0u32));
    (0..4).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    for node in 0..4 {
        rig.hosts[node].disk.incarnations = Some(zonedb_model::codec::encode(&table).into());
        rig.restart(node);
    }
    rig.until("they are ready", ms(5000), Rig::is_ready);

    (rig.hosts[0].disk, rig.hosts[0].config.address) = (old, former);
    rig.restart(0);
    rig.until("the old machine stops", ms(5000), |rig| core(rig, 0).fenced() == Some(Fenced::Superseded));
}

/// Release 0.2.0 gave its folder as many moves as its map's version, and stored that, though no other node had started.
#[test]
fn a_machine_that_ran_the_last_release_only_by_itself_does_not_oust_its_replacement() {
    let mut rig = one_zone();
    let own = (NodeId(0), Incarnation { moves: 5, ..core(&rig, 0).incarnation() });
    let table = (vec![own], Vec::<(NodeId, String)>::new(), (0u32, 0u32));
    let incarnations = Some(zonedb_model::codec::encode(&table).into());
    let old = Recovered { incarnations, ..rig.hosts[0].disk.clone() };
    let former = std::mem::replace(&mut rig.hosts[0].config.address, "elsewhere:7400".into());
    rig.hosts[0].disk = Recovered::default();
    rig.restart(0);
    rig.run(ms(1000));
    rig.until("it has taken over the id", ms(10_000), Rig::is_ready);

    (rig.hosts[0].disk, rig.hosts[0].config.address) = (old, former);
    rig.restart(0);
    rig.until("the old machine stops", ms(5000), |rig| core(rig, 0).fenced() == Some(Fenced::Superseded));
}

/// Bug disks-10.
#[test]
fn a_node_joins_while_its_link_to_the_directorys_writer_is_cut() {
    let mut rig = one_zone();
    let writer = core(&rig, 0).map().unwrap().directory.writer;
    let new = NodeId(rig.add_node() as u32);
    rig.cuts = vec![(new, writer), (writer, new)];
    rig.until("it is on the map", ms(10_000), |rig| core(rig, 0).map().unwrap().nodes.contains_key(&new));
}
