//! Restarts beside machines that are gone, and the demotion and return of their voters.

use crate::doubts::start_in_place;
use crate::fencing::{core, one_zone};
use crate::names::{
    Absence, bring_back, go_back_unnoticed, leave_an_old_disk_beside_a_lagging_one, take_away,
};
use crate::old_disks::{commit_more, stop, stop_waiting};
use crate::rig::{Rig, Shape, ZONE, ms};
use std::sync::Arc;
use zonedb_format::operator::{Order, Role, StallCause};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;
use zonedb_node::trust::Trust;
use zonedb_node::{Limits, Recovered};

fn five_replicas() -> Rig {
    Rig::new(Shape { nodes: 5, replicas: 5, columns: 1, ..Shape::default() })
}

/// For each of a node's groups, the node whose demotion it knows to have committed.
fn demoted(rig: &Rig, node: usize) -> Vec<Option<NodeId>> {
    core(rig, node).logs().map(|log| log.settled_members().demoted.map(|it| it.node)).collect()
}

fn has_demoted(rig: &Rig, node: usize, absent: Option<usize>) -> bool {
    demoted(rig, node).into_iter().all(|it| it == absent.map(|it| NodeId(it as u32)))
}

fn lose_for_long(rig: &mut Rig, node: usize, absence: Absence) {
    take_away(rig, node, absence);
    rig.run(ms(6000));
}

#[track_caller]
fn assert_nothing_commits(rig: &mut Rig) {
    rig.run(ms(1000));
    let before = rig.players.acknowledged.len();
    rig.run(ms(8000));
    assert_eq!(rig.players.acknowledged.len(), before, "the zone has gone on");
}

#[test]
fn either_of_two_replicas_reboots_beside_a_dead_machine() {
    for dead in 0..3 {
        let mut rig = one_zone();
        lose_for_long(&mut rig, dead, Absence::Down);
        for node in rig.running() {
            rig.restart(node);
            commit_more(&mut rig);
            stop(&mut rig, node);
            rig.restart(node);
            commit_more(&mut rig);
        }
        rig.finish();
    }
}

#[test]
fn two_replicas_start_on_each_others_word_after_a_power_cut() {
    let mut rig = one_zone();
    lose_for_long(&mut rig, 2, Absence::Down);
    (0..2).for_each(|node| rig.restart(node));
    rig.until("both have started", ms(3000), |rig| rig.nodes_that_are(Role::Starting).is_empty());
    rig.finish();
}

/// Bug x-witnessed-clone.
#[test]
fn a_machine_that_has_just_died_is_demoted_before_another_stops_in_order() {
    for (stopped, dead) in [(0, 1), (1, 2), (2, 0)] {
        let mut rig = Rig::new(Shape::default());
        take_away(&mut rig, dead, Absence::Down);
        stop(&mut rig, stopped);
        rig.restart(stopped);
        rig.finish();
    }
}

fn wide_world(columns: u16, limits: Limits) -> Rig {
    Rig::within(Shape { columns, ..Shape::default() }, Arc::new(zonedb_script::driftmere()), limits)
}

fn stop_within(rig: &mut Rig, node: usize, seconds: u64) {
    rig.hosts[node].node.as_mut().unwrap().begin_shutdown(rig.now);
    rig.until("it has stopped", ms(1000 * seconds), |rig| core(rig, node).has_stopped());
}

/// Bug quorum-1. The budget makes twelve zones take as long as thousands would.
#[test]
fn a_stop_lasts_for_as_long_as_demotions_go_on() {
    let mut rig = wide_world(12, Limits { demotions_per_second: 2, ..Limits::default() });
    take_away(&mut rig, 0, Absence::Down);
    stop_within(&mut rig, 1, 10);
    assert!(has_demoted(&rig, 1, Some(0)), "{:?}", demoted(&rig, 1));
    rig.restart(1);
    rig.finish();
}

#[test]
fn a_stop_ends_once_demotions_have_ceased() {
    let mut rig = Rig::new(Shape::default());
    take_away(&mut rig, 0, Absence::Down);
    rig.lose(|_, _, it| matches!(it, ReplicaMessage::Append { .. }));
    stop_within(&mut rig, 1, 5);
    assert_eq!(demoted(&rig, 1).iter().filter(|it| it.is_none()).count(), 1);
}

/// Bug quorum-1. The manual's "later" is 6 s in a world of any size, so no group may wait for its next upkeep.
#[test]
fn every_group_demotes_as_soon_as_a_machine_is_gone() {
    let mut rig = wide_world(24, Limits::default());
    rig.hosts[0].crash();
    rig.run(ms(5200));
    assert!(has_demoted(&rig, 1, Some(0)), "{:?}", demoted(&rig, 1));
}

#[test]
fn a_stop_that_begins_as_a_machine_dies_waits_for_its_demotion() {
    for (stopped, dead) in [(0, 1), (1, 2), (2, 0)] {
        let mut rig = Rig::new(Shape::default());
        rig.hosts[dead].crash();
        stop(&mut rig, stopped);
        rig.restart(stopped);
        rig.finish();
    }
}

/// Stops `stopped` in order, and ends its process as soon as it may. `stalled` stands still for `stall`, from `after` the signal.
fn stop_beside_a_stall(rig: &mut Rig, stopped: usize, stalled: usize, after: u64, stall: u64) {
    rig.hosts[stopped].node.as_mut().unwrap().begin_shutdown(rig.now);
    for elapsed in (0..6000).step_by(10) {
        rig.hosts[stalled].paused = (after..after + stall).contains(&elapsed);
        rig.run(ms(10));
        if rig.hosts[stopped].node.as_ref().is_some_and(|it| it.has_stopped()) {
            rig.hosts[stopped].crash();
        }
    }
    assert!(rig.hosts[stopped].node.is_none(), "the node has not stopped");
}

/// Bug ember-1.
#[test]
fn a_stop_beside_a_dead_machine_outlasts_a_stall_of_the_third() {
    for (stopped, dead, stalled) in [(0, 1, 2), (1, 2, 0), (2, 0, 1)] {
        for stall in [400, 800, 1500] {
            let mut rig = Rig::new(Shape::default());
            take_away(&mut rig, dead, Absence::Down);
            stop_beside_a_stall(&mut rig, stopped, stalled, 0, stall);
            rig.restart(stopped);
            rig.finish();
        }
    }
}

/// Bug ember-2.
#[test]
fn a_node_that_stalls_during_a_stop_counts_afterwards() {
    for (stopped, stalled) in [(0, 1), (1, 2), (2, 0)] {
        for (after, stall) in [(0, 520), (20, 700), (40, 1000), (40, 2500)] {
            let mut rig = Rig::new(Shape::default());
            stop_beside_a_stall(&mut rig, stopped, stalled, after, stall);
            commit_more(&mut rig);
            rig.finish();
        }
    }
}

/// Bug quorum-4.
#[test]
fn a_node_restarts_beside_a_dead_machine_and_a_slow_one() {
    let slowdowns: [fn(&mut Rig); 2] =
        [|rig| rig.hosts[2].send_delay = ms(60), |rig| rig.hosts[2].sync_time = ms(480)];
    for slow_down in slowdowns {
        for (after, is_orderly) in [(1000, true), (7000, true), (8000, false)] {
            let mut rig = Rig::new(Shape { nodes: 4, columns: 4, ..Shape::default() });
            slow_down(&mut rig);
            rig.until("the slow node's writers leave", ms(5000), |rig| rig.metrics(2).writers == 0);
            rig.hosts[0].crash();
            rig.run(ms(after));
            if is_orderly {
                stop(&mut rig, 1);
            }
            rig.restart(1);
            rig.until("its replicas have started", ms(5000), |rig| {
                rig.replicas(1).iter().all(|it| it.role != Role::Starting) && rig.is_ready()
            });
            (rig.hosts[2].send_delay, rig.hosts[2].sync_time) = (ms(0), ms(1));
            rig.finish();
        }
    }
}

/// Each node in turn is slowed down. `gap` after another has died, the third is restarted in order.
fn restart_beside_a_dead_machine_and(slow_down: fn(&mut Rig, usize), gap: u64) {
    for (slow, dead, stopped) in [(0, 1, 2), (1, 0, 2), (2, 1, 0)] {
        let mut rig = Rig::new(Shape { columns: 8, ..Shape::default() });
        slow_down(&mut rig, slow);
        rig.run(ms(8000));
        rig.hosts[dead].crash();
        rig.run(ms(gap));
        stop_within(&mut rig, stopped, 45);
        assert!(has_demoted(&rig, stopped, Some(dead)), "{slow} is slow: {:?}", demoted(&rig, stopped));
        (rig.hosts[slow].send_delay, rig.hosts[slow].sync_time) = (ms(0), ms(1));
        rig.restart(stopped);
        rig.finish();
    }
}

/// Bug ember-3.
#[test]
fn a_node_restarts_beside_a_dead_machine_and_a_far_one() {
    for gap in [0, 1000] {
        restart_beside_a_dead_machine_and(|rig, node| rig.hosts[node].send_delay = ms(500), gap);
        restart_beside_a_dead_machine_and(|rig, node| rig.hosts[node].send_delay = ms(900), gap);
    }
}

/// Bug ember-5.
#[test]
fn a_node_restarts_beside_a_dead_machine_and_a_very_slow_disk() {
    for gap in [1000, 10_000] {
        restart_beside_a_dead_machine_and(|rig, node| rig.hosts[node].sync_time = ms(2500), gap);
    }
}

#[test]
fn nobody_is_demoted_beside_a_disk_that_has_hung() {
    let mut rig = one_zone();
    let [writer, hung, away] = rig.cast();
    rig.hosts[hung].sync_time = ms(3_600_000);
    lose_for_long(&mut rig, away, Absence::Down);
    assert!(core(&rig, writer).logs().all(|log| log.members().demoted.is_none()));
}

#[test]
fn a_cluster_that_stops_as_a_whole_demotes_nobody() {
    let mut rig = Rig::new(Shape::default());
    for node in 0..3 {
        rig.hosts[node].node.as_mut().unwrap().begin_shutdown(rig.now);
        rig.run(ms(70));
    }
    rig.until("all have stopped", ms(1000), |rig| (0..3).all(|node| core(rig, node).has_stopped()));
    assert!((0..3).all(|node| core(&rig, node).logs().all(|log| log.members().index == 1)));
}

#[test]
fn a_rolling_restart_demotes_nobody() {
    let mut rig = one_zone();
    for node in 0..3 {
        stop(&mut rig, node);
        rig.run(ms(2000));
        rig.restart(node);
        rig.until("all are ready", ms(5000), Rig::is_ready);
    }
    assert!(core(&rig, 0).logs().all(|log| log.members().index == 1));
}

#[test]
fn the_writer_can_be_lost_as_soon_as_a_demoted_machine_is_ready() {
    let mut rig = one_zone();
    let [writer, _, returned] = rig.cast();
    lose_for_long(&mut rig, returned, Absence::Down);
    rig.restart(returned);
    rig.until("it is ready", ms(5000), |rig| core(rig, returned).is_ready());
    rig.hosts[writer].crash();
    rig.finish();
}

#[test]
fn five_replicas_restart_in_turn_beside_one_dead_machine_at_once_and_beside_two_later() {
    let mut rig = five_replicas();
    for (dead, after) in [(0, 0), (1, 7000)] {
        rig.hosts[dead].crash();
        rig.run(ms(after));
        for node in rig.running() {
            rig.restart(node);
            rig.until("it has started", ms(2000), |rig| rig.role(node) != Some(Role::Starting));
            commit_more(&mut rig);
        }
    }
    rig.finish();
}

#[test]
fn four_disks_of_five_start_after_a_power_cut_and_three_do_not() {
    let mut rig = five_replicas();
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..3).for_each(|node| rig.restart(node));
    rig.run(ms(8000));
    assert_eq!(rig.nodes_that_are(Role::Starting), [0, 1, 2]);
    rig.restart(3);
    rig.until("they have started", ms(3000), |rig| rig.nodes_that_are(Role::Starting).is_empty());
    rig.finish();
}

#[test]
fn five_replicas_outlive_a_second_fault_that_three_would_wait_after() {
    let sequences: [fn(&mut Rig); 4] = [
        |rig| {
            lose_for_long(rig, 0, Absence::Down);
            take_away(rig, 1, Absence::Down);
            rig.restart(0);
        },
        |rig| {
            rig.hosts[0].disk = Recovered::default();
            (0..5).for_each(|node| rig.restart(node));
        },
        |rig| {
            lose_for_long(rig, 0, Absence::Down);
            start_in_place(rig, 1, Recovered::default());
        },
        |rig| (0..2).for_each(|node| start_in_place(rig, node, Recovered::default())),
    ];
    for sequence in sequences {
        let mut rig = five_replicas();
        sequence(&mut rig);
        rig.finish();
    }
}

/// A follower forgets an entry that it has acknowledged, and starts without asking the writer.
#[test]
fn a_writer_drops_what_a_follower_has_acknowledged_before_its_restart() {
    let mut rig = five_replicas();
    rig.players.active = false;
    rig.run(ms(500));
    let writer = rig.nodes_that_are(Role::Writer)[0];
    let [forgetful, late, ..] = <[usize; 4]>::try_from(rig.nodes_that_are(Role::Follower)).unwrap();
    let copy = rig.hosts[forgetful].disk.clone();
    rig.lose(move |from, to, it| {
        from == writer && to != forgetful && matches!(it, ReplicaMessage::Append { .. })
    });
    rig.players.active = true;
    rig.run(ms(100));
    let committed = rig.replica(writer, ZONE).unwrap().position;

    let is_the_writers = move |from, to| from == writer || to == writer;
    rig.lose(move |from, to, _| is_the_writers(from, to));
    go_back_unnoticed(&mut rig, forgetful, copy);
    rig.until("it has started", ms(3000), |rig| rig.role(forgetful) != Some(Role::Starting));
    rig.lose(move |from, to, _| is_the_writers(from, to) && from != late && to != late);
    rig.run(ms(1000));
    assert_eq!(
        rig.replica(writer, ZONE).unwrap().position,
        committed,
        "a call has committed on two disks of five"
    );
    rig.lose_nothing();
    rig.finish();
}

/// The disk goes back to when the third was demoted. Its nomination is on the other disk, so they wait for it.
#[test]
fn an_old_disk_does_not_revive_a_demotion() {
    for absence in [Absence::Down, Absence::Frozen] {
        let mut rig = one_zone();
        let cast @ [restored, behind, returned] = rig.cast();
        lose_for_long(&mut rig, returned, absence);
        let copy = rig.hosts[restored].disk.clone();
        assert!(has_demoted(&rig, restored, Some(returned)));
        bring_back(&mut rig, returned);
        rig.until("it is promoted", ms(3000), |rig| has_demoted(rig, restored, None));
        take_away(&mut rig, behind, absence);
        commit_more(&mut rig);
        leave_an_old_disk_beside_a_lagging_one(&mut rig, cast, copy, |_| {});
        assert_eq!(rig.role(restored), Some(Role::Starting));
        rig.players.active = true;
        rig.restart(returned);
        rig.finish();
    }
}

#[test]
fn an_empty_disk_waits_for_a_demoted_voter_and_then_for_the_operators_word() {
    for absence in [Absence::Down, Absence::Frozen] {
        let mut rig = one_zone();
        lose_for_long(&mut rig, 2, absence);
        start_in_place(&mut rig, 1, Recovered::default());
        assert_nothing_commits(&mut rig);
        bring_back(&mut rig, 2);
        assert_nothing_commits(&mut rig);
        rig.write_off(&[1]);
        rig.finish();
    }
}

/// The writer's last entries reach only the demoted voter, and it then loses them in a crash. They become its floor.
#[test]
fn a_demoted_voter_with_the_longest_log_is_elected() {
    let mut rig = one_zone();
    let [writer, other, returned] = rig.cast();
    lose_for_long(&mut rig, returned, Absence::Frozen);
    rig.lose(move |_, to, it| to == other && matches!(it, ReplicaMessage::Append { .. }));
    let copy = rig.hosts[writer].disk.clone();
    bring_back(&mut rig, returned);
    rig.run(ms(2000));
    rig.lose(move |from, _, it| from == other && matches!(it, ReplicaMessage::RecoveryResponse { .. }));
    go_back_unnoticed(&mut rig, writer, copy);
    rig.run(ms(300));
    rig.lose_nothing();
    rig.until("it is elected", ms(2000), |rig| rig.role(returned) == Some(Role::Writer));
    rig.finish();
}

#[test]
fn a_demoted_voter_takes_the_place_of_a_dead_one_only_if_that_is_gone_for_good() {
    for absence in [Absence::Down, Absence::Frozen] {
        let mut rig = one_zone();
        let [survivor, dead, returned] = rig.cast();
        lose_for_long(&mut rig, returned, absence);
        take_away(&mut rig, dead, Absence::Down);
        bring_back(&mut rig, returned);
        rig.run(ms(1000));
        stop_waiting(&mut rig, dead);
        assert_nothing_commits(&mut rig);
        let (demoted, without) = (NodeId(returned as u32), vec![NodeId(dead as u32)]);
        let cause = rig.replica(survivor, ZONE).unwrap().stall.unwrap().cause;
        assert_eq!(cause, StallCause::Demoted { demoted, absent: without.clone() });

        for node in rig.running() {
            rig.order(node, Order::OverrideForGood { without: without.clone() });
        }
        commit_more(&mut rig);
        rig.until("the dead one is demoted", ms(1000), |rig| has_demoted(rig, survivor, Some(dead)));
        rig.restart(survivor);
        commit_more(&mut rig);
        start_in_place(&mut rig, dead, Recovered::default());
        rig.finish();
    }
}

#[test]
fn a_demoted_voter_is_replaced_like_any_other() {
    let mut rig = Rig::new(Shape { columns: 1, repair_after: ms(8000), ..Shape::default() });
    let [writer, other, dead] = rig.cast();
    let new = rig.add_node();
    lose_for_long(&mut rig, dead, Absence::Down);
    assert!(has_demoted(&rig, writer, Some(dead)));
    rig.until("it is replaced", ms(20_000), |rig| {
        rig.role(new) == Some(Role::Follower) && has_demoted(rig, writer, None)
    });
    rig.run(ms(500));
    rig.hosts[other].crash();
    rig.finish();
}

#[test]
fn a_node_that_keeps_freezing_is_demoted_ever_later() {
    let mut rig = one_zone();
    let [writer, _, starved] = rig.cast();
    rig.players.active = false;
    let freeze = |_| {
        lose_for_long(&mut rig, starved, Absence::Frozen);
        let was_demoted = demoted(&rig, writer).iter().any(Option::is_some);
        bring_back(&mut rig, starved);
        rig.run(ms(2000));
        was_demoted
    };
    assert_eq!([0; 5].map(freeze), [true, true, false, false, false]);
}

#[test]
fn no_name_is_stored_and_one_that_an_earlier_release_has_stored_is_ignored() {
    let mut rig = one_zone();
    rig.hosts.iter_mut().for_each(|host| host.crash());
    for node in 0..2 {
        let mut trust = Trust::restore(&rig.hosts[node].disk);
        trust.record.waived.insert(NodeId(2));
        rig.hosts[node].disk.apply(trust.transcribe());
        rig.restart(node);
    }
    assert_nothing_commits(&mut rig);
    stop_waiting(&mut rig, 2);
    commit_more(&mut rig);
    let stored =
        zonedb_format::trust::TrustRecord::decode(rig.hosts[0].disk.trust.as_ref().unwrap()).unwrap();
    assert!(stored.0.waived.is_empty());
    rig.finish();
}
