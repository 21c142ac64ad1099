//! Nodes that run, and through which work gets slowly or only from some peers.

use crate::rig::{GATEWAY, Rig, Shape, ms};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::map::{GatewayReport, Pace};
use zonedb_format::operator::{NodePace, Order, Response};
use zonedb_model::{GatewayId, NodeId};

fn cluster(nodes: u32) -> Rig {
    Rig::new(Shape { nodes, columns: 8, ..Shape::default() })
}

fn wanted_writers(rig: &Rig) -> Vec<NodeId> {
    rig.hosts[1].node.as_ref().unwrap().map().unwrap().groups().map(|(_, it)| it.writer).collect()
}

/// Four nodes that each use a fifth of a processor.
fn at_work() -> Rig {
    let mut rig = cluster(4);
    let pace = NodePace { busy: ms(200), processor: ms(200), wait: ms(1), is_at_work: true };
    rig.hosts.iter_mut().for_each(|host| host.node.as_mut().unwrap().set_pace(pace));
    rig.run(ms(5000));
    rig
}

/// The nodes run for a twentieth of the time, each at another moment.
fn throttle(rig: &mut Rig, nodes: &[usize], span: Duration) {
    for step in 0..span.as_millis() as usize {
        nodes.iter().for_each(|node| rig.hosts[*node].paused = (step + 60 * node) % 250 < 237);
        rig.run(ms(1));
    }
    nodes.iter().for_each(|node| rig.hosts[*node].paused = false);
}

#[test]
fn a_node_with_a_slow_link_loses_its_writers_once_and_for_as_long_as_that_lasts() {
    for (nodes, delay) in [(3, 60), (4, 120), (3, 300), (4, 450), (4, 1500)] {
        let mut rig = cluster(nodes);
        rig.hosts[0].send_delay = ms(delay);
        rig.until("its writers leave", ms(2000), |rig| rig.metrics(0).writers == 0);
        rig.run(ms(2000));
        let elections = rig.total(|metrics| metrics.elections_won);
        let (mut wanted, mut moved) = (wanted_writers(&rig), BTreeSet::new());
        for _ in 0..300 {
            rig.run(ms(50));
            assert_eq!(rig.metrics(0).writers, 0, "with {delay} ms");
            // The directory may spread the writers over the other nodes, but moves none twice.
            let before = std::mem::replace(&mut wanted, wanted_writers(&rig));
            let mut changed = (0..wanted.len()).filter(|group| before[*group] != wanted[*group]);
            assert!(changed.all(|group| moved.insert(group)), "with {delay} ms");
        }
        let moves = moved.len() as u64;
        assert!(
            moves <= 8 && rig.total(|metrics| metrics.elections_won) <= elections + moves,
            "with {delay} ms"
        );
        assert!(
            rig.metrics(0).is_slow && rig.total(|metrics| metrics.is_slow.into()) == 1,
            "with {delay} ms"
        );
        rig.hosts[0].send_delay = Duration::ZERO;
        rig.until("it writes again", ms(40_000), |rig| rig.metrics(0).writers > 0);
        rig.finish();
    }
}

#[test]
fn a_node_with_little_processor_time_loses_its_writers() {
    let mut rig = cluster(4);
    throttle(&mut rig, &[1], ms(2000));
    for _ in 0..20 {
        assert!(rig.metrics(1).writers == 0 && rig.metrics(1).is_slow);
        throttle(&mut rig, &[1], ms(500));
    }
    rig.finish();
}

#[test]
fn a_slow_node_that_is_at_work_leaves_its_writers_only_when_the_directory_says_so() {
    for slow in [0, 3] {
        let mut rig = at_work();
        let elections = rig.total(|metrics| metrics.elections_started);
        rig.hosts[slow].send_delay = ms(120);
        rig.run(ms(1000));
        assert!(rig.metrics(slow).is_slow);
        rig.hosts[slow].send_delay = Duration::ZERO;
        rig.run(ms(10_000));
        assert_eq!(rig.total(|metrics| metrics.elections_started), elections, "a short spell moves nothing");

        rig.hosts[slow].send_delay = ms(120);
        rig.until("its writers leave", ms(4500), |rig| rig.metrics(slow).writers == 0);
        rig.run(ms(1500));
        assert!(rig.metrics(slow).weight.part() == 0.0 && rig.metrics(slow).writers_moved > 0);
        rig.hosts[slow].send_delay = Duration::ZERO;
        rig.until("it writes again", ms(15_000), |rig| rig.metrics(slow).writers > 0);
        rig.finish();
    }
}

#[test]
fn a_node_at_work_that_is_nearly_cut_off_does_not_wait_for_the_directory() {
    let mut rig = at_work();
    // In two steps, so that it never falls silent.
    rig.hosts[3].send_delay = ms(130);
    rig.run(ms(200));
    rig.hosts[3].send_delay = ms(260);
    rig.until("its writers leave", ms(2000), |rig| rig.metrics(3).writers == 0);
    rig.finish();
}

#[test]
fn a_node_that_keeps_relapsing_is_given_writers_ever_more_seldom() {
    let mut rig = cluster(3);
    let mut relapse = || {
        rig.hosts[1].send_delay = ms(120);
        rig.run(ms(2500));
        rig.hosts[1].send_delay = Duration::ZERO;
        rig.run(ms(7000));
        rig.metrics(1).writers > 0
    };
    let returns = [(); 7].map(|()| relapse());
    assert!(returns[0] && returns[3..] == [false; 4], "{returns:?}");
}

#[test]
fn no_writer_moves_if_all_nodes_are_slow_alike() {
    let mut rig = cluster(4);
    rig.players.active = false;
    rig.run(ms(5000));
    let elections = rig.total(|metrics| metrics.elections_started);
    rig.hosts.iter_mut().zip([60, 80, 100, 120]).for_each(|(host, delay)| host.send_delay = ms(delay));
    rig.run(ms(20_000));
    assert_eq!(rig.total(|metrics| metrics.elections_started), elections);
}

#[test]
fn every_replica_keeps_up_across_a_cut_link() {
    for cuts in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
        let mut rig = cluster(3);
        rig.cuts = cuts.iter().map(|(from, to)| (NodeId(*from), NodeId(*to))).collect();
        rig.run(ms(3000));
        rig.players.longest_wait = Duration::ZERO;
        for _ in 0..100 {
            rig.run(ms(100));
            assert!(rig.is_ready());
        }
        assert!(rig.players.longest_wait < ms(100), "{:?}", rig.players.longest_wait);
        assert_eq!([0, 1, 2].map(|node| rig.metrics(node).cut_links), [1, 1, 0]);
        rig.cuts.clear();
        rig.until("the detour ends", ms(2000), |rig| rig.total(|metrics| metrics.cut_links) == 0);
        rig.finish();
    }
}

#[test]
fn only_a_node_on_the_losing_side_tells_gateways_that_it_is_stranded() {
    let mut rig = cluster(3);
    (rig.hosts[0].deaf, rig.hosts[0].mute) = (true, true);
    rig.run(ms(700));
    let (gateway, sent) = (GatewayId(2), 7);
    for node in 0..3 {
        let answers = rig.ask_as(GATEWAY, node, Message::Checkup { gateway, sent });
        assert!(answers.contains(&Message::CheckedUp {
            gateway,
            sent,
            is_stranded: node == 0,
            is_full: false
        }));
    }
}

#[test]
fn a_node_that_comes_back_from_one_outage_is_not_slow() {
    let mut rig = cluster(3);
    // The short outage earns it a grace period, so its peers wait for it longer in the next.
    for outage in [450, 3000] {
        (rig.hosts[0].deaf, rig.hosts[0].mute) = (true, true);
        rig.run(ms(outage));
        (rig.hosts[0].deaf, rig.hosts[0].mute) = (false, false);
        for _ in 0..300 {
            rig.run(ms(10));
            assert_eq!(rig.total(|metrics| metrics.is_slow.into()), 0, "after {outage} ms");
        }
    }
}

#[test]
fn the_directorys_next_writer_leaves_a_slow_gateway_empty() {
    let (mut rig, slow) = (cluster(3), GatewayId(2));
    let Message::GatewayReport(report) = crate::leases::gateway_report() else { unreachable!() };
    let writer = rig.hosts[0].node.as_ref().unwrap().map().unwrap().directory.writer.0 as usize;
    let other = (writer + 1) % 3;
    for turn in 0..80 {
        for id in [GatewayId(1), slow] {
            let pace = Pace { edges_wait: ms(if id == slow { 300 } else { 0 }), ..Pace::default() }.into();
            rig.ask_as(GATEWAY, other, Message::GatewayReport(GatewayReport { id, pace, ..report.clone() }));
        }
        rig.run(ms(200));
        if turn == 35 {
            rig.hosts[writer].crash();
        }
        let map = rig.hosts[other].node.as_ref().unwrap().map().unwrap();
        assert!(turn < 30 || map.weight_of(slow) == 0 && map.weight_of(GatewayId(1)) > 0, "in turn {turn}");
    }
}

/// Bug regions-2.
#[test]
fn a_slow_gateway_stays_empty_if_the_directorys_writer_dies_as_soon_as_it_has_emptied_it() {
    let (mut rig, slow) = (cluster(3), GatewayId(2));
    let Message::GatewayReport(report) = crate::leases::gateway_report() else { unreachable!() };
    let writer = rig.hosts[0].node.as_ref().unwrap().map().unwrap().directory.writer.0 as usize;
    let (other, mut was_emptied) = ((writer + 1) % 3, false);
    for turn in 0..3000 {
        for id in [GatewayId(1), slow].into_iter().filter(|_| turn % 40 == 0) {
            let pace = Pace { edges_wait: ms(if id == slow { 300 } else { 0 }), ..Pace::default() }.into();
            rig.ask_as(GATEWAY, other, Message::GatewayReport(GatewayReport { id, pace, ..report.clone() }));
        }
        rig.run(ms(5));
        let map = rig.hosts[other].node.as_ref().unwrap().map().unwrap();
        let is_empty = map.weight_of(slow) == 0 && map.weight_of(GatewayId(1)) > 0;
        assert!(is_empty || !was_emptied, "in turn {turn}");
        if is_empty && !std::mem::replace(&mut was_emptied, true) {
            rig.hosts[writer].crash();
        }
    }
    assert!(was_emptied);
}

/// Bug x-status-at-full-size. A link that is still being dialled looks like this.
#[test]
fn a_link_counts_as_cut_only_once_its_detour_has_lasted() {
    let mut rig = cluster(3);
    let reported = |rig: &mut Rig| match rig.order(0, Order::Status) {
        Response::Report(report) => report.cut_links.len(),
        other => panic!("{other:?}"),
    };
    rig.cuts = vec![(NodeId(0), NodeId(1)), (NodeId(1), NodeId(0))];
    rig.until("a detour is taken", ms(2000), |rig| rig.metrics(0).cut_links == 1);
    assert_eq!(reported(&mut rig), 0);
    rig.until("the link is reported", ms(1200), |rig| reported(rig) == 1);
}
