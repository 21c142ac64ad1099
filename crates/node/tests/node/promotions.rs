//! Faults that strike while a replacement takes another replica's place.

use crate::names::go_back_unnoticed;
use crate::rig::{Rig, Shape, ZONE, ms};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use zonedb_format::members::Members;
use zonedb_format::operator::{DirectoryOrder, Order, Role, StallCause};
use zonedb_format::record::{self, Payload};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;
use zonedb_node::Recovered;

/// The node that `Rig::add_node` adds to three.
pub const NEW: usize = 3;

pub fn carries(replica_message: &ReplicaMessage, wanted: impl Fn(&Members) -> bool) -> bool {
    let ReplicaMessage::Append { records, .. } = replica_message else { return false };
    records
        .iter()
        .any(|it| matches!(record::decode(it), Ok((_, Payload::Members(members))) if wanted(&members)))
}

pub fn promotes(members: &Members) -> bool {
    members.voters.iter().any(|group_member| group_member.node == NodeId(NEW as u32))
}

pub fn drain(rig: &mut Rig, node: usize) {
    let node = NodeId(node as u32);
    let running = Vec::from_iter((0..rig.hosts.len()).filter(|host| rig.hosts[*host].node.is_some()));
    rig.until("the node is draining", ms(5000), |rig| {
        for &host in &running {
            rig.order(host, Order::Directory(DirectoryOrder::Drain { node, draining: true }));
        }
        rig.run(ms(100));
        rig.received.clear();
        rig.hosts[running[0]].node.as_ref().unwrap().map().unwrap().nodes[&node].draining
    });
}

fn ends_the_swap(members: &Members) -> bool {
    promotes(members) && members.is_steady()
}

/// Runs until a membership is sent to anyone. From then on it reaches only `informed`.
fn until_proposed(rig: &mut Rig, step: fn(&Members) -> bool, informed: Vec<usize>) {
    let proposed = Rc::new(Cell::new(false));
    let seen = proposed.clone();
    rig.lose(move |_, to, replica_message| {
        seen.set(seen.get() || carries(replica_message, step));
        seen.get() && matches!(replica_message, ReplicaMessage::Append { .. }) && !informed.contains(&to)
    });
    rig.until("it is proposed", ms(20_000), |_| proposed.get());
}

#[test]
fn a_machine_may_be_lost_at_any_step_of_a_move_between_its_own_nodes() {
    let steps: [fn(&Members) -> bool; 3] = [|members| members.nominee.is_some(), promotes, ends_the_swap];
    for step in steps {
        for (leaver, informed) in [(0, 1), (2, 1), (2, 2)] {
            let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
            let cast = rig.cast();
            rig.add_node_beside(cast[leaver]);
            drain(&mut rig, cast[leaver]);
            until_proposed(&mut rig, step, vec![cast[informed]]);
            rig.hosts[cast[leaver]].crash();
            rig.hosts[NEW].crash();
            rig.lose_nothing();
            rig.finish();
        }
    }
}

/// The two that are left know only of the swap, in which they are a majority of the old voters.
#[test]
fn a_swap_waits_for_the_disks_of_two_that_may_have_ended_it() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, other, leaver] = rig.cast();
    rig.add_node();
    drain(&mut rig, leaver);
    // The map must not learn of the end, since it would retire the leaver.
    let ended = Rc::new(Cell::new(false));
    let seen = ended.clone();
    rig.lose(move |_, to, replica_message| {
        seen.set(seen.get() || carries(replica_message, ends_the_swap));
        seen.get() && (to == other || to == leaver)
    });
    rig.until("the end is proposed", ms(20_000), |_| ended.get());
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(5000), |rig| rig.players.acknowledged.len() > before + 10);
    [writer, NEW].into_iter().for_each(|node| rig.hosts[node].crash());
    let folder = rig.hosts[writer].disk.clone();
    rig.run(ms(100));
    rig.lose_nothing();
    for node in [writer, NEW] {
        rig.hosts[node].disk.groups.remove(&ZONE.into());
        rig.restart(node);
    }
    for _ in 0..100 {
        rig.run(ms(100));
        assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0], "the zone has gone on without committed calls");
    }
    let cause = rig.replica(writer, ZONE).unwrap().stall.map(|it| it.cause);
    assert!(matches!(cause, Some(StallCause::Doubted { doubted, .. }) if doubted.len() == 2));
    rig.hosts[writer].crash();
    let zone = folder.groups[&ZONE.into()].clone();
    rig.hosts[writer].disk.groups.insert(ZONE.into(), zone);
    rig.restart(writer);
    rig.write_off(&[NEW]);
    rig.finish();
}

/// Runs until a message that `is_awaited` picks has been sent, and returns that. Only those that `passes` picks arrive.
#[track_caller]
fn until_sent(
    rig: &mut Rig,
    passes: impl Fn(usize, usize, &ReplicaMessage) -> bool + 'static,
    is_awaited: impl Fn(usize, usize, &ReplicaMessage) -> bool + 'static,
) -> ReplicaMessage {
    let sent = Rc::new(RefCell::new(None));
    let seen = sent.clone();
    rig.lose(move |from, to, it| {
        if is_awaited(from, to, it) {
            seen.replace(Some(it.clone()));
        }
        !passes(from, to, it)
    });
    rig.until("it is sent", ms(20_000), |_| sent.borrow().is_some());
    sent.take().unwrap()
}

/// Bug x-forgotten-vote. The leaver forgets its vote, and the candidate its term. The other voter answers the leaver before it votes.
#[test]
fn a_voter_that_has_forgotten_its_vote_in_a_swap_does_not_help_the_old_writer() {
    use ReplicaMessage::{Append, Appended, Ballot, Inquiry, RecoveryResponse, VoteRequest};
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, other, leaver] = rig.cast();
    rig.players.active = false;
    rig.add_node();
    drain(&mut rig, leaver);
    until_sent(&mut rig, |_, _, _| true, |_, _, it| carries(it, promotes));

    // All have the swap. The writer loses touch with the newcomer, and calls the swap off, which nobody hears.
    rig.lose(|_, _, it| !matches!(it, Append { .. }));
    rig.run(ms(20));
    rig.hosts[NEW].mute = true;
    rig.run(ms(1000));
    until_sent(
        &mut rig,
        move |from, _, _| from != other,
        move |from, _, it| from == leaver && matches!(it, Appended { .. }),
    );
    let calls_off = |members: &Members| !promotes(members) && members.is_steady();
    until_sent(&mut rig, move |_, _, it| !carries(it, calls_off), move |_, _, it| carries(it, calls_off));

    // The newcomer stands, and its request to the other voter is late.
    let copy = rig.hosts[leaver].disk.clone();
    (rig.hosts[NEW].mute, rig.hosts[writer].mute) = (false, true);
    let is_trial = |from, it: &ReplicaMessage| match it {
        VoteRequest { trial, .. } => *trial && from == NEW,
        _ => matches!(it, Ballot { trial: true, .. }),
    };
    let request = until_sent(
        &mut rig,
        move |from, to, it| is_trial(from, it) || [(NEW, leaver), (leaver, NEW)].contains(&(from, to)),
        move |from, to, it| (from, to) == (NEW, other) && matches!(it, VoteRequest { trial: false, .. }),
    );
    rig.hosts[writer].mute = false;
    rig.run(ms(10));
    go_back_unnoticed(&mut rig, leaver, copy);
    let is_inquiry = |it: &ReplicaMessage| matches!(it, Inquiry { .. } | RecoveryResponse { .. });
    until_sent(
        &mut rig,
        move |_, to, it| is_inquiry(it) && to != NEW,
        move |from, _, it| from == other && matches!(it, RecoveryResponse { .. }),
    );
    rig.deliver_late(NEW, other, request);
    let has_won = Rc::new(Cell::new(false));
    let seen = has_won.clone();
    rig.lose(move |from, to, it| {
        seen.set(seen.get() || from == NEW && matches!(it, Append { .. }));
        ![(NEW, other), (other, NEW)].contains(&(from, to))
    });
    rig.run(ms(100));
    assert!(!has_won.get(), "the other voter's ballot has not voided the leaver's");

    // It loses its disk. The old writer still hears nothing of that term.
    rig.hosts[NEW].crash();
    rig.hosts[NEW].disk.groups.remove(&ZONE.into());
    rig.restart(NEW);
    rig.lose(move |from, _, _| from == other);
    let before = rig.players.acknowledged.len();
    rig.players.active = true;
    rig.run(ms(3000));
    assert_eq!(
        rig.players.acknowledged.len(),
        before,
        "the old writer has committed calls that a later term lacks"
    );
    // The other voter has the later term, and is the first to stand.
    rig.lose(move |from, _, it| from != other && matches!(it, VoteRequest { .. }));
    rig.run(ms(3000));
    rig.lose_nothing();
    rig.finish();
}

#[test]
fn a_swap_is_called_off_if_the_newcomer_dies() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, other, leaver] = rig.cast();
    rig.add_node();
    drain(&mut rig, leaver);
    until_proposed(&mut rig, promotes, vec![]);
    rig.hosts[NEW].crash();
    rig.run(ms(1000));
    rig.lose_nothing();
    rig.run(ms(1000));
    // The three that are left are all voters, so they can spare another.
    rig.hosts[other].crash();
    let before = rig.players.acknowledged.len();
    rig.until("calls go on", ms(5000), |rig| rig.players.acknowledged.len() > before + 100);
    assert_eq!(rig.role(writer), Some(Role::Writer));
}

/// It would have the longest log and no right to campaign, so nobody could be elected.
#[test]
fn a_replica_is_never_sent_its_own_removal() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, _, leaver] = rig.cast();
    rig.add_node();
    drain(&mut rig, leaver);
    until_proposed(&mut rig, ends_the_swap, vec![leaver]);
    rig.run(ms(50));
    rig.hosts[writer].crash();
    rig.lose_nothing();
    rig.finish();
}

#[test]
fn a_follower_that_slept_through_its_leaders_removal_votes_for_another() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [leaver, sleeper, _] = rig.cast();
    rig.lose(move |from, to, _| from == sleeper || to == sleeper);
    rig.add_node();
    drain(&mut rig, leaver);
    rig.until("the old leader is deleted", ms(20_000), |rig| rig.role(leaver).is_none());
    let [transferee] = rig.nodes_that_are(Role::Writer).try_into().unwrap();
    rig.hosts[transferee].crash();
    rig.run(ms(10));
    rig.lose_nothing();
    rig.finish();
}

/// The old leader follows its transferee, who has removed it and so tells it nothing. It has no cause to speak.
#[test]
fn a_follower_gives_up_a_leader_that_was_removed_and_does_not_know_it() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [leaver, sleeper, other] = rig.cast();
    let removed = Rc::new(Cell::new(false));
    let seen = removed.clone();
    rig.lose(move |from, to, replica_message| {
        seen.set(seen.get() || carries(replica_message, ends_the_swap));
        from == sleeper || to == sleeper
    });
    rig.add_node();
    drain(&mut rig, leaver);
    rig.until("the old leader is removed", ms(20_000), |_| removed.get());
    rig.hosts[other].crash();
    rig.hosts[sleeper].paused = true;
    rig.until("the heir steps down", ms(2000), |rig| rig.role(NEW) == Some(Role::Electing));
    rig.hosts[sleeper].paused = false;
    rig.hosts[sleeper].inbox.clear();
    rig.lose_nothing();
    rig.finish();
}

#[test]
fn a_starting_replica_asks_again_when_its_groups_members_change() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [_, starter, leaver] = rig.cast();
    rig.lose(move |from, to, _| (from, to) == (leaver, starter));
    rig.restart(starter);
    rig.add_node();
    drain(&mut rig, leaver);
    rig.until("the silent voter is deleted", ms(20_000), |rig| rig.role(leaver).is_none());
    rig.finish();
}

#[test]
fn a_replacement_that_voted_and_was_wiped_does_not_go_back_to_an_earlier_term() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, _, leaver] = rig.cast();
    // Only the writer and the replacement see its promotion, and then the writer's canvass.
    let voted_in = Rc::new(Cell::new(0));
    let vote = voted_in.clone();
    rig.lose(move |from, to, replica_message| match *replica_message {
        ReplicaMessage::Ballot { term, trial: false, granted: true, .. } if from == NEW => {
            vote.set(term);
            false
        }
        ReplicaMessage::VoteRequest { trial, .. } => from != writer || !trial && to != NEW,
        ReplicaMessage::Ballot { granted, .. } => !granted,
        _ => to != NEW && carries(replica_message, promotes),
    });
    rig.add_node();
    drain(&mut rig, leaver);
    rig.until("it is promoted", ms(10_000), |rig| rig.role(NEW) == Some(Role::Follower));
    rig.restart(writer);
    rig.until("it votes", ms(5000), |_| voted_in.get() > 0);

    rig.hosts[writer].paused = true;
    rig.hosts[NEW].disk = Recovered::default();
    rig.restart(NEW);
    rig.run(ms(3000));
    let replica = rig.replica(NEW, ZONE).unwrap();
    assert!(
        replica.role == Role::Starting || replica.term >= voted_in.get(),
        "it could vote again: {replica:?}"
    );
    rig.hosts[writer].paused = false;
    rig.lose_nothing();
    rig.finish();
}

/// Neither of the other voters knows that the nominee may stand, nor of the term in which it has the writer's vote.
#[test]
fn a_wiped_writer_waits_for_the_nominee_that_it_may_have_promoted() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, _, leaver] = rig.cast();
    let voted_in = Rc::new(Cell::new(0));
    let vote = voted_in.clone();
    rig.lose(move |from, to, replica_message| match *replica_message {
        ReplicaMessage::Ballot { term, trial: false, granted: true, .. } if from == writer => {
            vote.set(term);
            false
        }
        ReplicaMessage::VoteRequest { trial, .. } => from != NEW || !trial && to != writer,
        _ => to != NEW && carries(replica_message, promotes),
    });
    rig.add_node();
    drain(&mut rig, leaver);
    rig.until("it is promoted", ms(10_000), |rig| rig.role(NEW) == Some(Role::Follower));
    rig.restart(writer);
    rig.until("the writer votes for it", ms(5000), |_| voted_in.get() > 0);

    rig.hosts[NEW].paused = true;
    rig.hosts[writer].disk = Recovered::default();
    rig.restart(writer);
    rig.run(ms(3000));
    let replica = rig.replica(writer, ZONE).unwrap();
    assert!(
        replica.role == Role::Starting || replica.term >= voted_in.get(),
        "it could vote again: {replica:?}"
    );
    rig.hosts[NEW].paused = false;
    rig.lose_nothing();
    rig.finish();
}

/// The nominee cannot stand, so a floor at the end of its log would keep every voter from standing too.
#[test]
fn entries_that_only_the_nominee_has_do_not_keep_the_voters_from_electing() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, other, leaver] = rig.cast();
    rig.add_node();
    drain(&mut rig, leaver);
    until_proposed(&mut rig, |members| members.nominee.is_some(), vec![NEW]);
    rig.run(ms(10));
    // The writer's next entries reach neither another voter nor its own disk.
    rig.hosts[writer].sync_time = ms(1000);
    rig.players.give_up();
    rig.run(ms(200));
    rig.hosts[writer].sync_time = ms(1);
    [writer, other, leaver].into_iter().for_each(|node| rig.restart(node));
    rig.lose_nothing();
    rig.finish();
}

#[test]
fn a_nominee_that_restarts_does_not_wait_for_ever_for_the_voter_that_it_replaces() {
    let mut rig = Rig::new(Shape { columns: 1, repair_after: ms(4000), ..Shape::default() });
    let [writer, other, dead] = rig.cast();
    rig.hosts[dead].crash();
    rig.add_node();
    until_proposed(&mut rig, |members| members.nominee.is_some(), vec![other]);
    rig.restart(NEW);
    rig.lose_nothing();
    rig.until("it is promoted", ms(5000), |rig| rig.role(NEW) == Some(Role::Follower));
    rig.run(ms(1000));
    rig.hosts[writer].crash();
    rig.finish();
}

/// The two that are left are a majority of the members that they know of, and know of nothing since. If the
/// newcomer believed them, it would later vote for the laggard, who lacks what only it and the writer had synced.
#[test]
fn a_wiped_replacement_does_not_take_the_word_of_a_replica_that_was_wiped_with_it() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, laggard, leaver] = rig.cast();
    let is_swapped = Rc::new(Cell::new(false));
    let seen = is_swapped.clone();
    rig.lose(move |_, to, replica_message| {
        seen.set(seen.get() || carries(replica_message, ends_the_swap));
        to == laggard && matches!(replica_message, ReplicaMessage::Append { .. })
    });
    rig.add_node_beside(leaver);
    drain(&mut rig, leaver);
    rig.until("the swap ends", ms(20_000), |_| is_swapped.get());
    let before = rig.players.acknowledged.len();
    rig.until("calls are committed by two", ms(100), |rig| rig.players.acknowledged.len() > before + 12);

    rig.hosts[writer].paused = true;
    for node in [leaver, NEW] {
        rig.hosts[node].disk = Recovered::default();
        rig.restart(node);
    }
    rig.run(ms(3000));
    assert_eq!([rig.role(leaver), rig.role(NEW)], [Some(Role::Starting); 2]);
    rig.hosts[writer].paused = false;
    rig.lose_nothing();
    rig.finish();
}

/// With its neighbour's word worth nothing it needs the dead voter's, until it hears that that one has been replaced.
/// The map will not say so, since it lists all who are leaving until every move is done.
#[test]
fn a_replacement_that_waits_for_a_dead_voter_goes_on_when_that_is_replaced() {
    let mut rig = Rig::new(Shape { columns: 1, repair_after: ms(4000), ..Shape::default() });
    let [_, dead, leaver] = rig.cast();
    rig.add_node_beside(leaver);
    rig.run(ms(5000));
    rig.hosts[dead].crash();
    drain(&mut rig, leaver);
    rig.until("it is placed", ms(2000), |rig| rig.role(NEW) == Some(Role::Starting));
    rig.add_node();
    rig.finish();
}

/// Drains a follower, and cuts the power of all nodes when the map has retired it. None of the shard's voters has
/// stored that the move's last membership has committed. Returns those voters.
fn cut_power_after_a_move() -> (Rig, [usize; 3]) {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, other, leaver] = rig.cast();
    rig.add_node();
    drain(&mut rig, leaver);
    until_proposed(&mut rig, ends_the_swap, vec![]);
    let voters = [writer, other, NEW];
    let states = voters.map(|node| rig.hosts[node].disk.groups[&ZONE.into()].state.clone());
    rig.lose_nothing();
    rig.until("the old replica is deleted", ms(20_000), |rig| rig.role(leaver).is_none());
    rig.run(ms(10));
    (0..4).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(10));
    for (node, state) in voters.into_iter().zip(states) {
        rig.hosts[node].disk.groups.get_mut(&ZONE.into()).unwrap().state = state;
    }
    (rig, voters)
}

#[test]
fn a_shard_comes_back_from_a_power_cut_that_erased_all_news_of_a_moves_end() {
    for wiped in [None, Some(0), Some(2)] {
        let (mut rig, voters) = cut_power_after_a_move();
        wiped.into_iter().for_each(|which| rig.hosts[voters[which]].disk = Recovered::default());
        (0..4).for_each(|node| rig.restart(node));
        rig.finish_without_disk_of(wiped.map(|which| voters[which]));
    }
}

#[test]
fn after_such_a_power_cut_an_operator_can_end_the_wait_for_a_lost_voter() {
    let (mut rig, [lost, one, other]) = cut_power_after_a_move();
    (0..4).filter(|node| *node != lost).for_each(|node| rig.restart(node));
    rig.run(ms(3000));
    for node in [one, other] {
        assert_eq!(rig.role(node), Some(Role::Starting));
        rig.order(node, Order::Override { without: vec![NodeId(lost as u32)] });
    }
    rig.until("there is a writer", ms(3000), |rig| rig.nodes_that_are(Role::Writer).len() == 1);
}
