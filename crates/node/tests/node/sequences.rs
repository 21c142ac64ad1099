//! Runs each cell of the manual's table of sequences of failures, and holds the cluster to what the cell says.

use crate::clocks::HOUR;
use crate::doubts::start_in_place;
use crate::fencing::core;
use crate::old_disks::{commit_more, stop};
use crate::rig::{Rig, Shape, ZONE, ms};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use zonedb_consensus::LogView;
use zonedb_format::members::Members;
use zonedb_format::operator::{DirectoryOrder, Order};
use zonedb_model::NodeId;
use zonedb_node::Recovered;

const MANUAL: &str = include_str!("../../../../docs/operating/repair.md");
const LATER: Duration = Duration::from_secs(6);

/// What else is going on when a sequence begins.
#[derive(Clone, Copy, Debug)]
enum Scene {
    AtRest,
    TwoNodesAMachine,
    /// The last machine is distant, and its disk is slow.
    SlowNode,
    /// The zone's replica on this machine is moving to another node there, and its writer has just reached that stage.
    Move {
        machine: usize,
        has_reached: fn(&Members) -> bool,
    },
}

fn set_scene(replicas: u8, scene: Scene) -> Rig {
    let machines = usize::from(replicas);
    let nodes = u32::from(replicas) * if matches!(scene, Scene::TwoNodesAMachine) { 2 } else { 1 };
    let mut rig = Rig::new(Shape { nodes, machines, replicas, columns: 1, ..Shape::default() });
    match scene {
        Scene::AtRest | Scene::TwoNodesAMachine => {}
        Scene::SlowNode => {
            (rig.hosts[machines - 1].send_delay, rig.hosts[machines - 1].sync_time) = (ms(30), ms(10));
            rig.run(ms(5000));
        }
        Scene::Move { machine, has_reached } => {
            rig.add_node_beside(machine);
            rig.until("the new node has joined", ms(5000), Rig::is_ready);
            let drain = DirectoryOrder::Drain { node: NodeId(machine as u32), draining: true };
            tell_all(&mut rig, Order::Directory(drain));
            let is_there = |log: LogView| log.group == ZONE.into() && has_reached(log.members());
            let steps = (0..20_000).position(|_| {
                rig.run(ms(1));
                (0..machines).any(|node| core(&rig, node).logs().any(is_there))
            });
            assert!(steps.is_some(), "the move has not reached its stage");
        }
    }
    rig
}

fn machines(rig: &Rig) -> Range<usize> {
    0..BTreeSet::from_iter(rig.hosts.iter().map(|host| &host.config.machine)).len()
}

fn nodes_of(rig: &Rig, machines: Range<usize>) -> Vec<usize> {
    let names = Vec::from_iter(machines.map(|machine| format!("machine{machine}")));
    (0..rig.hosts.len()).filter(|node| names.contains(&rig.hosts[*node].config.machine)).collect()
}

/// Does something to every node of these machines.
fn on(rig: &mut Rig, machines: Range<usize>, mut act: impl FnMut(&mut Rig, usize)) {
    nodes_of(rig, machines).into_iter().for_each(|node| act(rig, node));
}

fn crash(rig: &mut Rig, machines: Range<usize>) {
    on(rig, machines, |rig, node| rig.hosts[node].crash());
}

fn restart(rig: &mut Rig, machines: Range<usize>) {
    on(rig, machines, Rig::restart);
}

fn lose_disks(rig: &mut Rig, machines: Range<usize>) {
    on(rig, machines, |rig, node| start_in_place(rig, node, Recovered::default()));
}

fn set_clocks_ahead(rig: &mut Rig, machines: Range<usize>, error: Duration) {
    on(rig, machines, |rig, node| rig.hosts[node].clock_error = error);
}

fn cut_off_the_first(rig: &mut Rig, is_cut_off: bool) {
    on(rig, 0..1, |rig, node| (rig.hosts[node].deaf, rig.hosts[node].mute) = (is_cut_off, is_cut_off));
}

fn lose_for_long(rig: &mut Rig, machines: Range<usize>) {
    crash(rig, machines);
    rig.run(LATER);
}

/// All lose power, and the machines from `first` on start again.
fn cut_power(rig: &mut Rig, first: usize) {
    crash(rig, first..machines(rig).end);
    rig.run(ms(500));
    restart(rig, first..machines(rig).end);
}

/// Node 0 is the zone's first writer. Returns the machines that an operator would name.
fn play(rig: &mut Rig, sequence: &str) -> Range<usize> {
    let all = machines(rig);
    match sequence {
        "One machine dies" => crash(rig, 0..1),
        "Two machines die" => crash(rig, 0..2),
        "One is dead, and the others restart in order, one at a time" => {
            crash(rig, 0..1);
            on(rig, 1..all.end, |rig, node| {
                commit_more(rig);
                stop(rig, node);
                rig.restart(node);
            });
        }
        "One dies, and another crashes and restarts soon" => {
            crash(rig, 0..2);
            restart(rig, 1..2);
        }
        "One dies, and another crashes and restarts later" => {
            lose_for_long(rig, 0..1);
            restart(rig, 1..2);
        }
        "Two die, and a third restarts later" => {
            lose_for_long(rig, 0..2);
            restart(rig, 2..3);
        }
        "One dies, a second dies later, and the first returns" => {
            lose_for_long(rig, 0..1);
            crash(rig, 1..2);
            restart(rig, 0..1);
            return 1..2;
        }
        "All lose power, and all come back" => cut_power(rig, 0),
        "All lose power, and one stays dead" => {
            crash(rig, 0..1);
            cut_power(rig, 1);
        }
        "All lose power, and two stay dead" => {
            crash(rig, 0..2);
            cut_power(rig, 2);
            return 0..2;
        }
        "All lose power, and one disk comes back empty" => {
            crash(rig, all);
            on(rig, 0..1, |rig, node| rig.hosts[node].disk = Recovered::default());
            cut_power(rig, 0);
        }
        "One dies, and the others lose power later" => {
            lose_for_long(rig, 0..1);
            cut_power(rig, 1);
        }
        "One is cut off, and the others lose power later" => {
            cut_off_the_first(rig, true);
            rig.run(LATER);
            cut_power(rig, 1);
        }
        "Two die, and the others lose power later" => {
            lose_for_long(rig, 0..2);
            cut_power(rig, 2);
        }
        "One dies, and another's disk is lost later" => {
            lose_for_long(rig, 0..1);
            lose_disks(rig, 1..2);
            return 1..2;
        }
        "Two disks are lost" => {
            lose_disks(rig, 0..2);
            return 0..2;
        }
        "One clock jumps" => set_clocks_ahead(rig, 0..1, HOUR),
        "One dies, and another's clock jumps" => {
            lose_for_long(rig, 2..3);
            set_clocks_ahead(rig, 0..1, HOUR);
        }
        "All clocks jump" => set_clocks_ahead(rig, all, HOUR),
        "All are off for over a day" => {
            crash(rig, all.clone());
            set_clocks_ahead(rig, all, 48 * HOUR);
            cut_power(rig, 0);
        }
        _ => panic!("no test runs the sequence {sequence:?}"),
    }
    0..1
}

/// Calls that were under way may still be answered, so it takes more than one for each player.
#[track_caller]
fn assert_commits_within(rig: &mut Rig, limit: Duration, cell: &str) {
    // The players try the nodes in turn. A dead machine costs them one attempt, however many nodes it has.
    let dead = (machines(rig).end..rig.hosts.len()).filter(|node| rig.hosts[*node].node.is_none());
    rig.players.unlinked = dead.map(|node| NodeId(node as u32)).collect();
    let before = rig.auditor.end(ZONE);
    let took = rig.until(cell, limit, |rig| rig.auditor.end(ZONE).0 > before.0 + 12);
    rig.players.unlinked.clear();
    println!("{cell}: {took:?}");
}

#[track_caller]
fn assert_waits(rig: &mut Rig, cell: &str) {
    rig.run(ms(1000));
    let before = rig.auditor.end(ZONE);
    rig.run(ms(10_000));
    assert_eq!(rig.auditor.end(ZONE), before, "it has gone on: {cell}");
}

fn tell_all(rig: &mut Rig, order: Order) {
    rig.running().into_iter().for_each(|node| _ = rig.order(node, order.clone()));
}

/// Takes one step that a cell names, once the cluster has been seen to wait for it.
fn mend(rig: &mut Rig, step: &str, named: Range<usize>) {
    let without = Vec::from_iter(nodes_of(rig, named).into_iter().map(|node| NodeId(node as u32)));
    match step {
        "Waits for one to return" | "Waits for the first" => restart(rig, 0..1),
        "Waits for both" => restart(rig, 0..2),
        "`stop-waiting`" => tell_all(rig, Order::Override { without }),
        "`stop-waiting --for-good`" => tell_all(rig, Order::OverrideForGood { without }),
        "`accept-time`" => tell_all(rig, Order::AcceptTime),
        _ => panic!("no test takes the step {step:?}"),
    }
}

fn run_column(replicas: u8, scene: Scene) {
    let column = usize::from(replicas / 2);
    let table = MANUAL.lines().skip_while(|line| !line.starts_with("| Sequence |")).skip(2);
    let rows = Vec::from_iter(table.take_while(|line| line.starts_with('|')));
    assert!(rows.len() >= 20, "the table has lost rows");
    for row in rows {
        let cells = Vec::from_iter(row.split('|').skip(1).map(str::trim));
        let (outcome, cell) = (cells[column], format!("{}: {}", cells[0], cells[column]));
        println!("{scene:?}: {cell}");
        let mut rig = set_scene(replicas, scene);
        let named = play(&mut rig, cells[0]);
        if let Some((seconds, _)) = outcome.strip_prefix("Heals in ").and_then(|it| it.split_once(" s")) {
            assert_commits_within(&mut rig, Duration::from_secs_f64(seconds.parse().unwrap()), &cell);
        } else if outcome.starts_with("[Restore]") {
            mend(&mut rig, "`stop-waiting`", named);
            assert_waits(&mut rig, &cell);
            continue;
        } else {
            for step in outcome.split(", and then ") {
                assert_waits(&mut rig, &cell);
                mend(&mut rig, step, named.clone());
            }
            assert_commits_within(&mut rig, ms(3000), &cell);
        }
        cut_off_the_first(&mut rig, false);
        rig.finish();
    }
}

#[test]
fn three_replicas_do_what_the_manual_says() {
    run_column(3, Scene::AtRest);
}

#[test]
fn five_replicas_do_what_the_manual_says() {
    run_column(5, Scene::AtRest);
}

/// The first machine is the one that most sequences lose, and the last is never lost.
fn run_column_during_moves(replicas: u8, has_reached: fn(&Members) -> bool) {
    for machine in [0, usize::from(replicas) - 1] {
        run_column(replicas, Scene::Move { machine, has_reached });
    }
}

#[test]
fn three_replicas_do_so_with_two_nodes_a_machine() {
    run_column(3, Scene::TwoNodesAMachine);
}

#[test]
fn three_replicas_do_so_beside_a_slow_node() {
    run_column(3, Scene::SlowNode);
}

#[test]
fn three_replicas_do_so_beside_an_empty_newcomer() {
    run_column_during_moves(3, |members| !members.learners.is_empty());
}

#[test]
fn three_replicas_do_so_beside_a_nominee() {
    run_column_during_moves(3, |members| members.nominee.is_some());
}

#[test]
fn three_replicas_do_so_in_a_swap() {
    run_column_during_moves(3, |members| members.swap.is_some());
}

#[test]
fn five_replicas_do_so_with_two_nodes_a_machine() {
    run_column(5, Scene::TwoNodesAMachine);
}

#[test]
fn five_replicas_do_so_beside_a_slow_node() {
    run_column(5, Scene::SlowNode);
}

#[test]
fn five_replicas_do_so_beside_an_empty_newcomer() {
    run_column_during_moves(5, |members| !members.learners.is_empty());
}

#[test]
fn five_replicas_do_so_beside_a_nominee() {
    run_column_during_moves(5, |members| members.nominee.is_some());
}

#[test]
fn five_replicas_do_so_in_a_swap() {
    run_column_during_moves(5, |members| members.swap.is_some());
}
