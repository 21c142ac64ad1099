//! Faults that strike while a replacement is being made a voter.

use crate::rig::{Rig, Shape, ZONE, ms};
use std::cell::Cell;
use std::rc::Rc;
use zonedb_model::NodeId;
use zonedb_model::operator::{DirectoryOrder, Order, Role};
use zonedb_node::Recovered;
use zonedb_node::members::Members;
use zonedb_node::record::{self, Payload};
use zonedb_node::wire::Note;

/// The node that `Rig::add_node` adds to three.
const NEW: usize = 3;

fn carries(note: &Note, wanted: impl Fn(&Members) -> bool) -> bool {
    let Note::Append { records, .. } = note else { return false };
    records
        .iter()
        .any(|it| matches!(record::decode(it), Ok((_, Payload::Members(members))) if wanted(&members)))
}

fn promotes(members: &Members) -> bool {
    members.voters.iter().any(|seat| seat.node == NodeId(NEW as u32))
}

fn drain(rig: &mut Rig, node: usize) {
    let node = NodeId(node as u32);
    rig.until("the node is draining", ms(5000), |rig| {
        for host in 0..rig.hosts.len() {
            rig.order(host, Order::Directory(DirectoryOrder::Drain { node, draining: true }));
        }
        rig.run(ms(100));
        rig.received.clear();
        rig.hosts[0].node.as_ref().unwrap().map().unwrap().nodes[&node].draining
    });
}

#[test]
fn a_replacement_that_voted_and_was_wiped_does_not_go_back_to_an_earlier_term() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, _, leaver] = rig.cast();
    // Only the writer and the replacement see its promotion, and then the writer's canvass.
    let voted_in = Rc::new(Cell::new(0));
    let vote = voted_in.clone();
    rig.lose(move |from, to, note| match *note {
        Note::Ballot { term, trial: false, granted: true } if from == NEW => {
            vote.set(term);
            false
        }
        Note::Canvass { trial, .. } => from != writer || !trial && to != NEW,
        Note::Ballot { granted, .. } => !granted,
        _ => to != NEW && carries(note, promotes),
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

#[test]
fn a_nominee_that_restarts_does_not_wait_for_ever_for_the_voter_that_it_replaces() {
    let mut rig = Rig::new(Shape { columns: 1, repair_after: ms(4000), ..Shape::default() });
    let [writer, _, dead] = rig.cast();
    let nominated = Rc::new(Cell::new(false));
    let seen = nominated.clone();
    rig.lose(move |_, to, note| {
        let nominates = to == NEW && carries(note, |members| members.nominee.is_some());
        seen.set(seen.get() || nominates);
        nominates
    });
    rig.hosts[dead].crash();
    rig.add_node();
    rig.until("it is nominated", ms(20_000), |_| nominated.get());
    rig.restart(NEW);
    rig.lose_nothing();
    rig.until("it is promoted", ms(5000), |rig| rig.role(NEW) == Some(Role::Follower));
    rig.run(ms(1000));
    rig.hosts[writer].crash();
    rig.finish();
}
