//! Runs on separate machines, each of which is a loopback address here.

use crate::support::{Run, expect_exit, last_stamps, read_json, start, turn, turn_alone, wait_for, workload};
use serde_json::Value;
use std::process::Child;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;
use tempfile::TempDir;

struct Fleet {
    folder: TempDir,
    workload: String,
    names: Vec<String>,
}

impl Fleet {
    /// Each of `kinds` is a line of the list of hosts, without its name. The first must have bots.
    fn new(name: &str, kinds: &[&str]) -> Self {
        static TAKEN: AtomicU8 = AtomicU8::new(1);
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let names: Vec<_> =
            kinds.iter().map(|_| format!("127.{}.{high}.{low}", 255 - TAKEN.fetch_add(1, Relaxed))).collect();
        let (folder, lines) = (TempDir::new().unwrap(), names.iter().zip(kinds));
        let list: String = lines.map(|(name, kind)| format!("{name} {kind}\n")).collect();
        std::fs::write(folder.path().join("hosts"), list).unwrap();
        Self { folder, workload: workload(name), names }
    }

    fn start(&self, machine: usize, options: &[&str]) -> Child {
        let (name, out) = (format!("--as={}", self.names[machine]), format!("--out=out{machine}"));
        let args =
            ["machine", &self.workload, "--hosts=hosts", "--secret=s", "--no-pin", "--cold", &name, &out];
        start(self.folder.path(), &[&args[..], &[&format!("--record=record{machine}")], options].concat())
    }

    /// The coordinator is started last.
    fn start_all(&self, options: &[&str]) -> Vec<Child> {
        let mut machines: Vec<_> = (0..self.names.len()).rev().map(|it| self.start(it, options)).collect();
        machines.reverse();
        machines
    }

    fn report(&self, machines: Vec<Child>) -> Value {
        machines.into_iter().for_each(|machine| _ = expect_exit(machine, 0));
        read_json(&self.folder.path().join("out0/report.json"))
    }
}

fn list<'a>(report: &'a Value, name: &str) -> impl Iterator<Item = &'a Value> {
    report[name].as_array().unwrap().iter()
}

#[test]
fn machines_apply_the_workloads_events_and_the_parts_know_which_they_hit() {
    let kinds = ["bots", "bots", "nodes 2", "nodes 2", "nodes 2", "gateways 1", "gateways 1"];
    let (_turn, fleet) = (turn(), Fleet::new("smoke", &kinds));
    let report = fleet.report(fleet.start_all(&["--tls"]));

    let faults: Vec<_> = list(&report, "faults").collect();
    let applied = |what: &str| faults.iter().filter(|it| it["what"] == what && it["applied"] == true).count();
    assert_eq!((applied("crash of writer"), applied("crash of gateway")), (2, 1), "{faults:?}");
    assert!(report["incidents"]["connection ended: closed"].as_u64().unwrap() > 0);
    let nodes: Vec<_> = list(&report, "processes").filter(|process| process["role"] == "node").collect();
    assert_eq!((nodes.len(), &report["machines"], &report["players"]), (6, &8.into(), &200.into()));
    for process in list(&report, "processes").filter(|it| it["role"] == "node" || it["role"] == "gateway") {
        let figures = ["links", "link_writes_per_second"].map(|figure| process[figure].as_f64());
        assert!(figures.iter().all(|figure| *figure > Some(0.0)), "{process}");
    }
    assert_eq!(list(&report, "hosts").filter(|host| host["busy_cores"].as_f64() > Some(0.0)).count(), 7);

    let whole_run = list(&report, "spans").last().unwrap();
    for figure in ["mirrors_a_thread", "copies_of_a_transaction", "nodes_send_kb_per_player_second"] {
        assert!(whole_run[figure].as_f64() > Some(0.0), "{whole_run}");
    }
    assert!(whole_run["worst_zone_view"]["p99"].as_f64() > Some(0.0), "{whole_run}");
    let phases = &list(&report, "periods").last().unwrap()["phases"];
    assert!(
        phases["traced"].as_u64() > phases["sampled"].as_u64().map(|all| all.max(1000) * 9 / 10),
        "{phases}"
    );
    let [first, second] = ["record0", "record1"].map(|name| {
        last_stamps(&zonedb_bench::load(&fleet.folder.path().join(name)).unwrap()).into_iter().max()
    });
    assert_eq!(first, second, "the parts end their logs at different stamps");
}

#[test]
fn machines_lose_power_together_and_are_restarted_in_turn() {
    let kinds = ["bots", "nodes 1", "nodes 1", "nodes 1", "gateways 1", "gateways 1"];
    let (_turn, fleet) = (turn(), Fleet::new("recovery", &kinds));
    let report = fleet.report(fleet.start_all(&[]));
    let faults = Vec::from_iter(list(&report, "faults").filter(|it| it["applied"] == true));
    let of = |what: &str| Vec::from_iter(faults.iter().filter(|it| it["what"] == what));
    assert_eq!((of("power_loss of nodes").len(), of("power_loss of gateways").len()), (3, 2), "{faults:?}");
    let [first, second] = of("restart of gateways")[..] else { panic!("{faults:?}") };
    assert!(first["until"].as_f64() <= second["from"].as_f64());
}

#[test]
fn callers_and_observers_are_timed_wherever_they_run_and_wherever_they_travel() {
    let _turn = turn_alone();
    let on_one_machine = Run::out_of_turn("travellers", |_| {}).report;
    let kinds = ["bots", "bots", "bots", "bots", "nodes 1", "nodes 1", "nodes 1", "gateways 1"];
    let fleet = Fleet::new("travellers", &kinds);
    let report = fleet.report(fleet.start_all(&["--margin=0"]));

    // The seed decides every call, so both runs have nearly the same samples.
    let [all, timed] =
        [&on_one_machine, &report].map(|it| it["expectations"][0]["samples"].as_f64().unwrap());
    assert!((0.9..1.1).contains(&(timed / all)), "{timed} of {all}");
    assert!(report["changes_untimed"] == 0 && report["clock_error_ms"].as_f64() > Some(0.0));
}

#[test]
fn a_machine_that_goes_down_is_reported_as_a_fault_and_rejoins_with_its_data() {
    let kinds = ["bots", "nodes 2", "nodes 1", "nodes 1", "gateways 1"];
    let (_turn, fleet) = (turn(), Fleet::new("travellers", &kinds));
    let mut machines = fleet.start_all(&[]);
    wait_for("time 0", || fleet.folder.path().join("out1/node1.metrics").exists().then_some(()));
    machines[1].kill().unwrap();
    machines[1].wait().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let data = fleet.folder.path().join(format!("zonedb-bench-{}", fleet.names[1]));
    let mark = std::fs::read_dir(data).unwrap().next().unwrap().unwrap().path().join("node1/mark");
    std::fs::write(&mark, "").unwrap();
    std::fs::remove_file(fleet.folder.path().join("out1/node1.pid")).unwrap();
    machines[1] = fleet.start(1, &[]);
    wait_for("the restart", || fleet.folder.path().join("out1/node1.pid").exists().then_some(()));
    assert!(mark.exists());

    let report = fleet.report(machines);
    let faults: Vec<_> = list(&report, "faults").collect();
    assert_eq!(faults.iter().map(|fault| &fault["machine"]).collect::<Vec<_>>(), ["node1", "node2"]);
    assert!(faults[0]["until"].as_f64().unwrap() - faults[0]["from"].as_f64().unwrap() >= 1.0);
}

#[test]
fn other_options_are_turned_away_and_one_machines_failure_stops_the_rest() {
    let fleet =
        Fleet::new("travellers", &["bots", "nodes 1", "nodes 1", "nodes 1", "gateways 1 --no-such-flag"]);
    let coordinator = fleet.start(0, &[]);
    assert!(expect_exit(fleet.start(1, &["--seed=2"]), 2).contains("other options"));
    let failing = fleet.start(4, &[]);
    assert!(expect_exit(coordinator, 2).contains(&format!("on {}: gateway1 stopped", fleet.names[4])));
    expect_exit(failing, 2);
}
