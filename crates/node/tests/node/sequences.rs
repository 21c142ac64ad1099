//! Runs each cell of the manual's table of sequences of failures, and holds the cluster to what the cell says.

use crate::clocks::HOUR;
use crate::doubts::start_in_place;
use crate::old_disks::{commit_more, stop};
use crate::rig::{Rig, Shape, ZONE, ms};
use std::ops::Range;
use std::time::Duration;
use zonedb_format::operator::Order;
use zonedb_model::NodeId;
use zonedb_node::Recovered;

const MANUAL: &str = include_str!("../../../../docs/operating/repair.md");
const LATER: Duration = Duration::from_secs(6);

fn crash(rig: &mut Rig, nodes: Range<usize>) {
    nodes.for_each(|node| rig.hosts[node].crash());
}

fn lose_for_long(rig: &mut Rig, nodes: Range<usize>) {
    crash(rig, nodes);
    rig.run(LATER);
}

/// All lose power, and those from `first` on start again.
fn cut_power(rig: &mut Rig, first: usize) {
    crash(rig, first..rig.hosts.len());
    rig.run(ms(500));
    (first..rig.hosts.len()).for_each(|node| rig.restart(node));
}

/// Node 0 is the zone's first writer. Returns the nodes that an operator would name.
fn play(rig: &mut Rig, sequence: &str) -> Range<usize> {
    let all = 0..rig.hosts.len();
    match sequence {
        "One machine dies" => crash(rig, 0..1),
        "Two machines die" => crash(rig, 0..2),
        "One is dead, and the others restart in order, one at a time" => {
            crash(rig, 0..1);
            for node in all.skip(1) {
                commit_more(rig);
                stop(rig, node);
                rig.restart(node);
            }
        }
        "One dies, and another crashes and restarts soon" => {
            crash(rig, 0..2);
            rig.restart(1);
        }
        "One dies, and another crashes and restarts later" => {
            lose_for_long(rig, 0..1);
            rig.restart(1);
        }
        "Two die, and a third restarts later" => {
            lose_for_long(rig, 0..2);
            rig.restart(2);
        }
        "One dies, a second dies later, and the first returns" => {
            lose_for_long(rig, 0..1);
            crash(rig, 1..2);
            rig.restart(0);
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
            rig.hosts[0].disk = Recovered::default();
            cut_power(rig, 0);
        }
        "One dies, and the others lose power later" => {
            lose_for_long(rig, 0..1);
            cut_power(rig, 1);
        }
        "One is cut off, and the others lose power later" => {
            (rig.hosts[0].deaf, rig.hosts[0].mute) = (true, true);
            rig.run(LATER);
            cut_power(rig, 1);
        }
        "Two die, and the others lose power later" => {
            lose_for_long(rig, 0..2);
            cut_power(rig, 2);
        }
        "One dies, and another's disk is lost later" => {
            lose_for_long(rig, 0..1);
            start_in_place(rig, 1, Recovered::default());
            return 1..2;
        }
        "Two disks are lost" => {
            (0..2).for_each(|node| start_in_place(rig, node, Recovered::default()));
            return 0..2;
        }
        "One clock jumps" => rig.hosts[0].clock_error = HOUR,
        "One dies, and another's clock jumps" => {
            lose_for_long(rig, 2..3);
            rig.hosts[0].clock_error = HOUR;
        }
        "All clocks jump" => rig.hosts.iter_mut().for_each(|host| host.clock_error = HOUR),
        "All are off for over a day" => {
            crash(rig, all);
            rig.hosts.iter_mut().for_each(|host| host.clock_error = 48 * HOUR);
            cut_power(rig, 0);
        }
        _ => panic!("no test runs the sequence {sequence:?}"),
    }
    0..1
}

/// Calls that were under way may still be answered, so it takes more than one for each player.
#[track_caller]
fn assert_commits_within(rig: &mut Rig, limit: Duration, cell: &str) {
    let before = rig.auditor.end(ZONE);
    let took = rig.until(cell, limit, |rig| rig.auditor.end(ZONE).0 > before.0 + 12);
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
    let without = Vec::from_iter(named.map(|node| NodeId(node as u32)));
    match step {
        "Waits for one to return" | "Waits for the first" => rig.restart(0),
        "Waits for both" => (0..2).for_each(|node| rig.restart(node)),
        "`stop-waiting`" => tell_all(rig, Order::Override { without }),
        "`stop-waiting --for-good`" => tell_all(rig, Order::OverrideForGood { without }),
        "`accept-time`" => tell_all(rig, Order::AcceptTime),
        _ => panic!("no test takes the step {step:?}"),
    }
}

fn run_column(replicas: u8, column: usize) {
    let table = MANUAL.lines().skip_while(|line| !line.starts_with("| Sequence |")).skip(2);
    let rows = Vec::from_iter(table.take_while(|line| line.starts_with('|')));
    assert!(rows.len() >= 20, "the table has lost rows");
    for row in rows {
        let cells = Vec::from_iter(row.split('|').skip(1).map(str::trim));
        let (outcome, cell) = (cells[column], format!("{}: {}", cells[0], cells[column]));
        let mut rig = Rig::new(Shape { nodes: replicas.into(), replicas, columns: 1, ..Shape::default() });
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
        (rig.hosts[0].deaf, rig.hosts[0].mute) = (false, false);
        rig.finish();
    }
}

#[test]
fn three_replicas_do_what_the_manual_says() {
    run_column(3, 1);
}

#[test]
fn five_replicas_do_what_the_manual_says() {
    run_column(5, 2);
}
