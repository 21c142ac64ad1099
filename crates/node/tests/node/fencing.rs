//! What nodes remember of each other's incarnations, and how that spreads.
//!
//! Most of these only announce a later process of some node. The real process then plays the one that was superseded.

use crate::promotions::{NEW, carries, drain, promotes};
use crate::rig::{Rig, Shape, ZONE, ms};
use std::cell::Cell;
use std::rc::Rc;
use zonedb_model::fencing::{Branch, Fencing, Incarnation};
use zonedb_model::map::{Delta, Group, MapUpdate};
use zonedb_model::operator::{Order, Response, Role, StallCause};
use zonedb_model::{Message, NodeId, Peer};
use zonedb_node::wire::Note;
use zonedb_node::{Fenced, Node, Recovered};

fn one_zone() -> Rig {
    Rig::new(Shape { columns: 1, ..Shape::default() })
}

fn core(rig: &Rig, node: usize) -> &Node {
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
    rig.lose(|from, _, note| from == NEW && matches!(note, Note::Appended { .. }));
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
    rig.lose(|from, _, note| from == NEW && matches!(note, Note::Appended { .. }));
    rig.add_node();
    drain(&mut rig, leaver);
    rig.run(ms(8000));

    rig.hosts[NEW].gets_no_fencing = true;
    announce_later_process(&mut rig, NEW, &[other, leaver]);
    let nominated = Rc::new(Cell::new(false));
    let seen = nominated.clone();
    rig.lose(move |_, _, note| {
        assert!(!carries(note, promotes), "it was promoted");
        seen.set(seen.get() || carries(note, |members| members.nominee.is_some()));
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
    rig.lose(move |from, to, note| {
        if matches!(note, Note::Canvass { trial: false, .. }) && to != writer {
            seen.set(Some((from, to, note.clone())));
        }
        // The candidate must not win, or its first entry would put the request below the voter's floor.
        matches!(note, Note::Ballot { trial: false, .. })
    });
    rig.players.active = false;
    rig.run(ms(500));
    rig.hosts[writer].paused = true;
    rig.until("a vote is asked for", ms(3000), |_| request.take().map(|it| request.set(Some(it))).is_some());
    rig.run(ms(20));
    let (candidate, voter, request) = request.take().unwrap();

    let answer = Rc::new(Cell::new(None));
    let seen = answer.clone();
    rig.lose(move |from, _, note| {
        if let (true, Note::Ballot { trial: false, granted, .. }) = (from == voter, note) {
            seen.set(Some(*granted));
        }
        !matches!(note, Note::Inquiry { .. } | Note::Testimony { .. })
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
            rig.restart(node);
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
    let table = (Vec::from_iter((0..4).map(stored)), Vec::<(NodeId, String)>::new(), Branch::default());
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
    let table = (vec![own], Vec::<(NodeId, String)>::new(), Branch::default());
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

/// Only the two nodes that it returns have the latest calls, and both are down. Their disks come with them.
fn with_two_away_and_the_third_behind() -> (Rig, [(usize, Recovered); 2]) {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    rig.hosts[behind].deaf = true;
    rig.run(ms(2000));
    let away = [writer, follower].map(|node| {
        rig.hosts[node].crash();
        (node, rig.hosts[node].disk.clone())
    });
    rig.run(ms(100));
    rig.hosts[behind].deaf = false;
    (rig, away)
}

fn start_elsewhere(rig: &mut Rig, node: usize, disk: Recovered) {
    (rig.hosts[node].disk, rig.hosts[node].config.address) = (disk, format!("elsewhere-{node}:7400"));
    rig.restart(node);
}

/// What only the nodes that are away had is given up, so the history that was read so far is no longer the one.
fn give_up_the_history(rig: &mut Rig) {
    (rig.players.active, rig.audited) = (false, false);
    rig.players.give_up();
}

fn assert_waits_for_folders(rig: &mut Rig, replaced: &[usize]) -> Vec<NodeId> {
    rig.run(ms(15_000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0], "the shard has gone on without committed calls");
    let mut nodes = Vec::from_iter(replaced.iter().map(|node| NodeId(*node as u32)));
    nodes.sort_unstable();
    for replica in (0..3).map(|node| rig.replica(node, ZONE).unwrap()) {
        assert_eq!(replica.stall.map(|it| it.cause), Some(StallCause::Replaced { nodes: nodes.clone() }));
    }
    nodes
}

/// Bug replication-1046.
#[test]
fn two_empty_replacements_wait_until_a_former_folder_is_back() {
    for back in 0..2 {
        let (mut rig, away) = with_two_away_and_the_third_behind();
        let replaced = [away[0].0, away[1].0];
        replaced.into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
        assert_waits_for_folders(&mut rig, &replaced);
        (0..3).for_each(|node| rig.restart(node));
        assert_waits_for_folders(&mut rig, &replaced);

        let (node, folder) = away[back].clone();
        start_elsewhere(&mut rig, node, folder);
        rig.finish();
    }
}

#[test]
fn an_empty_replacement_and_a_lost_disk_wait_for_the_former_folder() {
    let (mut rig, [(replaced, folder), (wiped, _)]) = with_two_away_and_the_third_behind();
    start_elsewhere(&mut rig, replaced, Recovered::default());
    rig.hosts[wiped].disk = Recovered::default();
    rig.restart(wiped);
    assert_waits_for_folders(&mut rig, &[replaced]);
    start_elsewhere(&mut rig, replaced, folder);
    rig.finish();
}

/// Returns the writer, which alone has the whole log, and a replacement that has only its first record. The third is behind.
fn with_a_replacement_that_has_only_the_start_of_the_log() -> (Rig, usize, usize) {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    let is_late = |note: &Note| matches!(note, Note::Append { after, .. } if after.index > 0);
    rig.lose(move |_, to, note| to == behind && is_late(note));
    rig.run(ms(2000));
    rig.hosts[follower].crash();
    let start = Rc::new(Cell::new(None));
    let seen = start.clone();
    rig.lose(move |_, to, note| {
        if let Note::Append { term, after, commit, records } = note
            && to == follower
            && after.index == 0
            && !records.is_empty()
        {
            let (term, after, commit, records) = (*term, *after, *commit, records[..1].to_vec());
            seen.set(Some(Note::Append { term, after, commit, records }));
        }
        matches!(note, Note::Append { records, .. } if !records.is_empty())
    });
    start_elsewhere(&mut rig, follower, Recovered::default());
    rig.until("the log is sent", ms(10_000), |_| start.take().map(|it| start.set(Some(it))).is_some());
    rig.deliver_late(writer, follower, start.take().unwrap());
    rig.run(ms(50));
    assert_eq!(rig.hosts[follower].disk.groups[&ZONE.into()].records.len(), 1);
    (rig, writer, follower)
}

#[test]
fn a_replacement_that_has_only_the_start_of_the_log_counts_as_empty() {
    let (mut rig, writer, follower) = with_a_replacement_that_has_only_the_start_of_the_log();
    rig.hosts[writer].crash();
    let folder = rig.hosts[writer].disk.clone();
    rig.run(ms(100));
    rig.lose_nothing();
    start_elsewhere(&mut rig, writer, Recovered::default());
    assert_waits_for_folders(&mut rig, &[writer, follower]);
    start_elsewhere(&mut rig, writer, folder);
    rig.finish();
}

#[test]
fn an_operator_can_give_up_the_former_folders() {
    let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
    give_up_the_history(&mut rig);
    [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    let without = assert_waits_for_folders(&mut rig, &[one, other]);
    // The directory waits too, so an operator can reach only the node that has stayed.
    let stayed = 3 - one - other;
    let Response::Overridden(groups) = rig.order(stayed, Order::Override { without }) else {
        panic!("it is refused")
    };
    assert!(groups.contains(&ZONE.into()) && groups.contains(&Group::Directory));
    rig.until("they are ready", ms(5000), Rig::is_ready);
}

/// Bug replication-1480. An operator may name a live node only while some replica reports that it waits for its folder.
#[test]
fn an_operator_can_give_up_the_former_folders_one_at_a_time() {
    for reaches_all in [false, true] {
        let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
        give_up_the_history(&mut rig);
        [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
        let reached = Vec::from_iter((0..3).filter(|node| reaches_all || ![one, other].contains(node)));
        let mut have_stopped = Vec::new();
        for named in [one, other] {
            assert_waits_for_folders(&mut rig, &[one, other]);
            have_stopped.push(reached.iter().fold(false, |any, node| {
                let order = Order::Override { without: vec![NodeId(named as u32)] };
                matches!(rig.order(*node, order), Response::Overridden(groups) if !groups.is_empty()) || any
            }));
        }
        rig.until("they are ready", ms(5000), Rig::is_ready);
        assert_eq!(have_stopped, [false, true]);
    }
}

/// Bug replication-1600. The order was about other processes, and came before these calls.
#[test]
fn an_override_of_an_earlier_outage_gives_up_no_folder_in_a_later_one() {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    rig.hosts[behind].deaf = true;
    rig.hosts[behind].crash();
    rig.restart(behind);
    rig.run(ms(1000));
    rig.order(behind, Order::Override { without: vec![NodeId(writer as u32), NodeId(follower as u32)] });
    rig.players.active = true;
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(5000), |rig| rig.players.acknowledged.len() > before + 20);
    give_up_the_history(&mut rig);
    [writer, follower].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    rig.hosts[behind].deaf = false;
    assert_waits_for_folders(&mut rig, &[writer, follower]);
}

/// Bug replication-1600. The order gave up the folder that the first replacement had left behind.
#[test]
fn an_override_lapses_for_a_node_that_is_replaced_again() {
    let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
    give_up_the_history(&mut rig);
    [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    let without = assert_waits_for_folders(&mut rig, &[one, other]);
    let stayed = 3 - one - other;
    rig.order(stayed, Order::Override { without: vec![NodeId(one as u32)] });
    (rig.hosts[one].disk, rig.hosts[one].config.address) = (Recovered::default(), "further:7400".into());
    rig.restart(one);
    assert_waits_for_folders(&mut rig, &[one, other]);
    rig.order(stayed, Order::Override { without: vec![NodeId(other as u32)] });
    assert_waits_for_folders(&mut rig, &[one, other]);
    rig.order(stayed, Order::Override { without });
    rig.until("they are ready", ms(5000), Rig::is_ready);
}

/// Bug replication-1600. The node that was given up has come back, and has the only copy of some calls.
#[test]
fn an_override_lapses_for_a_node_that_starts_again() {
    let (mut rig, [(writer, _), (follower, _)]) = with_two_away_and_the_third_behind();
    let behind = 3 - writer - follower;
    rig.restart(behind);
    rig.run(ms(1000));
    rig.order(behind, Order::Override { without: vec![NodeId(writer as u32)] });
    rig.lose(move |from, _, note| from == writer && matches!(note, Note::Testimony { .. }));
    rig.restart(writer);
    rig.run(ms(1000));
    rig.hosts[follower].disk = Recovered::default();
    rig.restart(follower);
    rig.run(ms(3000));
    assert_eq!(rig.role(behind), Some(Role::Starting));
    rig.lose_nothing();
    rig.finish();
}

/// Bug replication-2000. An operator who saw no wait in the status has not been refused for the nodes that are away.
#[test]
fn an_override_that_must_keep_the_map_gives_up_no_folder_of_the_directory() {
    let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
    give_up_the_history(&mut rig);
    let (stayed, without) = (3 - one - other, vec![NodeId(one as u32), NodeId(other as u32)]);
    [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    let mut was_refused_unreported = false;
    for _ in 0..60 {
        rig.run(ms(100));
        let is_reported = !core(&rig, stayed).stalls().is_empty();
        let answer = rig.order(stayed, Order::OverrideKeepingMap { without: without.clone() });
        was_refused_unreported |= !is_reported && matches!(answer, Response::Failed(_));
    }
    assert!(was_refused_unreported);
    let without = assert_waits_for_folders(&mut rig, &[one, other]);
    rig.order(stayed, Order::Override { without });
    rig.until("they are ready", ms(5000), Rig::is_ready);
}

#[test]
fn an_override_that_must_keep_the_map_ends_a_wait_for_an_answer() {
    let mut rig = one_zone();
    let [lost, one, other] = rig.cast();
    rig.hosts[lost].crash();
    [one, other].into_iter().for_each(|node| rig.restart(node));
    rig.run(ms(3000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
    for node in [one, other] {
        rig.order(node, Order::OverrideKeepingMap { without: vec![NodeId(lost as u32)] });
    }
    rig.until("they are ready", ms(5000), Rig::is_ready);
}

/// Bug replication-1260.
#[test]
fn a_directory_that_has_lost_commits_goes_on_from_its_nodes_map() {
    let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
    give_up_the_history(&mut rig);
    let stayed = 3 - one - other;
    let mut lost = core(&rig, stayed).map().unwrap().clone();
    lost.version += 100;
    rig.ask_as(Peer::Node(NodeId(one as u32)), stayed, Message::Map(MapUpdate::Whole(Box::new(lost))));
    [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    let without = assert_waits_for_folders(&mut rig, &[one, other]);
    rig.order(stayed, Order::Override { without });
    rig.until("the replacements are listed", ms(10_000), |rig| {
        let nodes = &core(rig, stayed).map().unwrap().nodes;
        nodes.values().filter(|it| it.address.starts_with("elsewhere")).count() == 2
    });
}

/// Bug replication-1482. The nodes that have taken the directory's new changes are sent only the lost ones with higher
/// numbers, while a node that was away has the whole lost map.
#[test]
#[should_panic(expected = "two maps have one version")]
fn nodes_agree_on_the_map_if_a_lost_one_comes_after_the_override() {
    let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
    give_up_the_history(&mut rig);
    let stayed = 3 - one - other;
    let mut lost = core(&rig, stayed).map().unwrap().clone();
    let (history, versions) = (lost.world.history, lost.version + 1..=lost.version + 12);
    let changes = Vec::from_iter(versions.map(|version| Delta { history, version, edits: Vec::new() }));
    changes.iter().for_each(|change| assert!(lost.apply(change)));
    let replacements = |rig: &Rig, node| {
        let nodes = &core(rig, node).map().unwrap().nodes;
        nodes.values().filter(|it| it.address.starts_with("elsewhere")).count()
    };
    [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    let without = assert_waits_for_folders(&mut rig, &[one, other]);
    rig.order(stayed, Order::Override { without });
    rig.until("the replacements are listed", ms(10_000), |rig| replacements(rig, stayed) == 2);
    rig.run(ms(5000));

    let sender = Peer::Node(NodeId(stayed as u32));
    for node in [one, other] {
        rig.ask_as(sender, node, Message::Map(MapUpdate::Deltas(changes.clone())));
    }
    rig.ask_as(Peer::Node(NodeId(one as u32)), stayed, Message::Map(MapUpdate::Whole(Box::new(lost))));
    rig.run(ms(15_000));
    let versions = [stayed, one].map(|node| core(&rig, node).map().unwrap().version);
    assert_eq!(versions[0], versions[1]);
    assert_eq!([stayed, one].map(|node| replacements(&rig, node)), [2, 2], "two maps have one version");
}

/// Otherwise no node would ever be listed where an operator could reach it.
#[test]
fn the_directory_does_not_wait_for_former_folders_if_all_its_nodes_have_moved() {
    let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
    give_up_the_history(&mut rig);
    let third = 3 - one - other;
    let folder = rig.hosts[third].disk.clone();
    start_elsewhere(&mut rig, third, folder);
    [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    rig.until("all are listed", ms(15_000), |rig| {
        core(rig, third).map().unwrap().nodes.values().all(|it| it.address.starts_with("elsewhere"))
    });
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
}

#[test]
fn two_disks_that_are_lost_in_place_are_filled_from_the_third() {
    let mut rig = one_zone();
    let [_, one, other] = rig.cast();
    for node in [one, other] {
        rig.hosts[node].disk = Recovered::default();
        rig.restart(node);
    }
    rig.finish();
}

/// What remains of bug replication-1046. These look just like two nodes that have moved with their folders.
#[test]
#[should_panic(expected = "the shard has gone on without committed calls")]
fn two_replacements_with_old_copies_of_their_folders_wait() {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    give_up_the_history(&mut rig);
    rig.run(ms(500));
    let copies = [writer, follower].map(|node| (node, rig.hosts[node].disk.clone()));
    (rig.hosts[behind].deaf, rig.players.active) = (true, true);
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(5000), |rig| rig.players.acknowledged.len() > before + 20);
    give_up_the_history(&mut rig);
    copies.into_iter().for_each(|(node, copy)| start_elsewhere(&mut rig, node, copy));
    rig.hosts[behind].deaf = false;
    assert_waits_for_folders(&mut rig, &[writer, follower]);
}

/// Bug replication-1483.
#[test]
fn an_empty_replacement_and_one_with_an_old_copy_of_its_folder_wait() {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    give_up_the_history(&mut rig);
    rig.run(ms(500));
    let copy = rig.hosts[follower].disk.clone();
    (rig.hosts[behind].deaf, rig.players.active) = (true, true);
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(5000), |rig| rig.players.acknowledged.len() > before + 20);
    give_up_the_history(&mut rig);
    start_elsewhere(&mut rig, writer, Recovered::default());
    start_elsewhere(&mut rig, follower, copy);
    rig.hosts[behind].deaf = false;
    assert_waits_for_folders(&mut rig, &[writer, follower]);
}

/// Calls have committed since the copies that it returns were made. The third node has only the first of those calls.
fn with_copies_that_are_older_than_the_third() -> (Rig, [(usize, Recovered, Recovered); 2]) {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    let copies = [writer, follower].map(|node| (node, rig.hosts[node].disk.clone()));
    rig.run(ms(2000));
    rig.hosts[behind].deaf = true;
    rig.run(ms(2000));
    let away = copies.map(|(node, copy)| {
        rig.hosts[node].crash();
        (node, copy, rig.hosts[node].disk.clone())
    });
    rig.run(ms(100));
    rig.hosts[behind].deaf = false;
    (rig, away)
}

/// Bugs replication-1483 and replication-1046.
#[test]
fn replacements_with_old_copies_wait_through_restarts_until_a_former_folder_is_back() {
    for (one_is_empty, back) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let (mut rig, mut away) = with_copies_that_are_older_than_the_third();
        if one_is_empty {
            away[0].1 = Recovered::default();
        }
        let replaced = [away[0].0, away[1].0];
        away.iter().for_each(|(node, copy, _)| start_elsewhere(&mut rig, *node, copy.clone()));
        assert_waits_for_folders(&mut rig, &replaced);
        (0..3).for_each(|node| rig.restart(node));
        assert_waits_for_folders(&mut rig, &replaced);

        let (node, _, folder) = away[back].clone();
        start_elsewhere(&mut rig, node, folder);
        rig.finish();
    }
}

/// Bug replication-2002. The others must not know of a takeover that the copy's own disk can forget.
#[test]
fn an_old_copy_that_crashes_before_its_takeover_is_synced_is_still_doubted() {
    let (mut rig, [(empty, _, folder), (copied, copy, _)]) = with_copies_that_are_older_than_the_third();
    let sync_time = std::mem::replace(&mut rig.hosts[copied].sync_time, ms(60_000));
    start_elsewhere(&mut rig, copied, copy);
    rig.until("it takes the id over", ms(10_000), |rig| matches!(core(rig, copied).peer(), Peer::Node(_)));
    rig.run(ms(300));
    rig.hosts[copied].crash();
    rig.hosts[copied].sync_time = sync_time;
    rig.restart(copied);
    start_elsewhere(&mut rig, empty, Recovered::default());
    assert_waits_for_folders(&mut rig, &[empty, copied]);
    start_elsewhere(&mut rig, empty, folder);
    rig.finish();
}

/// The cost of the fix for bug replication-1483: nothing tells this folder from an old copy.
#[test]
fn the_override_loses_nothing_if_a_node_has_moved_with_its_folder_beside_an_empty_replacement() {
    let (mut rig, [(moved, folder), (empty, _)]) = with_two_away_and_the_third_behind();
    start_elsewhere(&mut rig, moved, folder);
    start_elsewhere(&mut rig, empty, Recovered::default());
    let without = assert_waits_for_folders(&mut rig, &[moved, empty]);
    rig.order(3 - moved - empty, Order::Override { without });
    rig.finish();
}

#[test]
fn two_nodes_that_move_with_their_folders_do_not_wait() {
    for stays in 0..3 {
        let mut rig = one_zone();
        let cast = rig.cast();
        rig.hosts[cast[2]].deaf = true;
        rig.run(ms(2000));
        rig.hosts[cast[2]].deaf = false;
        for node in cast.into_iter().filter(|node| *node != cast[stays]) {
            rig.hosts[node].config.address = format!("elsewhere-{node}:7400");
            rig.restart(node);
        }
        rig.finish();
    }
}

#[test]
fn a_folder_that_has_caught_up_since_its_move_does_not_wait_beside_an_empty_replacement() {
    let mut rig = one_zone();
    let [_, moved, replaced] = rig.cast();
    rig.hosts[moved].config.address = "elsewhere:7400".into();
    rig.restart(moved);
    rig.until("it has moved", ms(10_000), |rig| rig.is_ready() && rig.hosts[moved].is_synced());
    (0..3).for_each(|node| rig.restart(node));
    start_elsewhere(&mut rig, replaced, Recovered::default());
    rig.finish();
}

#[test]
fn a_cluster_that_moves_as_a_whole_does_not_wait_for_one_damaged_replica() {
    let mut rig = one_zone();
    (0..3).for_each(|node| rig.hosts[node].crash());
    rig.hosts[0].disk.groups.get_mut(&ZONE.into()).unwrap().corrupt = true;
    for node in 0..3 {
        rig.hosts[node].config.address = format!("elsewhere-{node}:7400");
        rig.restart(node);
    }
    rig.finish();
}

/// Bug replication-1046. The replacement must know from its disk that it began empty.
#[test]
fn a_replacement_that_has_only_the_start_of_the_log_counts_as_empty_after_a_restart() {
    let (mut rig, writer, follower) = with_a_replacement_that_has_only_the_start_of_the_log();
    assert!(!rig.players.acknowledged.is_empty());
    give_up_the_history(&mut rig);
    rig.restart(follower);
    rig.run(ms(100));
    assert_eq!(rig.hosts[follower].disk.groups[&ZONE.into()].records.len(), 1);
    rig.hosts[writer].crash();
    rig.run(ms(100));
    rig.lose_nothing();
    start_elsewhere(&mut rig, writer, Recovered::default());
    assert_waits_for_folders(&mut rig, &[writer, follower]);
}

#[test]
fn replacements_that_have_been_filled_do_not_count_as_empty_after_a_power_cut() {
    let mut rig = one_zone();
    for node in 0..3 {
        start_elsewhere(&mut rig, node, Recovered::default());
        rig.until("it is filled", ms(10_000), |rig| rig.is_ready() && rig.hosts[node].is_synced());
    }
    (0..3).for_each(|node| rig.restart(node));
    rig.finish();
}

/// What remains of bug replication-1483. This looks just like a restart beside one replacement.
#[test]
#[should_panic(expected = "the shard has gone on without committed calls")]
fn an_empty_replacement_and_an_old_copy_at_the_old_address_wait() {
    let (mut rig, [(replaced, ..), (restored, copy, _)]) = with_copies_that_are_older_than_the_third();
    give_up_the_history(&mut rig);
    start_elsewhere(&mut rig, replaced, Recovered::default());
    rig.hosts[restored].disk = copy;
    rig.restart(restored);
    assert_waits_for_folders(&mut rig, &[replaced]);
}

/// What remains of bug replication-1046. These look just like two lost disks.
#[test]
#[should_panic(expected = "the shard has gone on without committed calls")]
fn two_empty_replacements_at_the_old_addresses_wait() {
    let (mut rig, [(one, _), (other, _)]) = with_two_away_and_the_third_behind();
    give_up_the_history(&mut rig);
    for node in [one, other] {
        rig.hosts[node].disk = Recovered::default();
        rig.restart(node);
    }
    assert_waits_for_folders(&mut rig, &[one, other]);
}
