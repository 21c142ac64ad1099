//! Runs in which whole tiers are away, and runs that end before the world has recovered.

use crate::support::{Run, report_of, wait_for};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::time::Duration;

fn walkers(head: &str, backoff: f64) -> String {
    format!(
        r#"
        name = "walkers"
        seed = 611
        warmup = 1
        expect = [{{ metric = "commits", min = 1 }}]
        {head}

        [[group]]
        name = "walkers"
        count = 40
        area = [0, 0, 2, 1]
        speed = 2
        backoff = [{backoff}, {backoff}]
        calls = [{{ call = "move", rate = 20 }}]
        queries = [{{ query = "view", radius = 30 }}]
        "#
    )
}

/// Bug brink-1.
#[test]
fn bots_that_connect_in_the_overtime_send_no_call() {
    let head = r#"
        duration = 8
        world = { grid = [2, 1], zone_size = 300 }
        cluster = { machines = 4, gateways = 1 }
        event = [{ at = 6, do = "crash", role = "gateway", for = 1 }]"#;
    let report = report_of(&walkers(head, 8.0), 3, |_, _| {});
    assert!(report["overtime"]["late"]["samples"].as_u64() > Some(0), "{}", report["overtime"]);
    let kinds = report["violations_by_kind"].as_object().unwrap();
    assert!(
        kinds.keys().all(|kind| !kind.starts_with('C')),
        "a promise about calls is said to be broken: {kinds:?}"
    );
}

#[test]
fn logs_that_are_trimmed_before_the_bench_reads_them_are_reported_as_unchecked() {
    let head = r#"
        duration = 20
        world = { grid = [2, 1], zone_size = 300 }
        cluster = { machines = 4, gateways = 1, retention = 1 }"#;
    let report = report_of(&walkers(head, 0.1), 1, |run, bench| {
        let bench = Pid::from_raw(bench.id() as i32);
        wait_for("time 0", || run.join("node1.series").exists().then_some(()));
        kill(bench, Signal::SIGSTOP).unwrap();
        // The nodes go on sending for 10 s, and keep the next transactions for one more.
        std::thread::sleep(Duration::from_secs(20));
        kill(bench, Signal::SIGCONT).unwrap();
    });
    assert!(report["checked"]["logs_with_gaps"].as_u64() > Some(0), "{}", report["checked"]);
    assert_eq!(report["expectations"][0]["met"], true);
}

#[test]
fn all_servers_lose_power_together_and_the_gateways_are_then_restarted_in_turn() {
    let run = Run::of("recovery");
    let of = |what: &'static str| Vec::from_iter(run.recording.injuries.iter().filter(|it| it.what == what));
    assert_eq!((of("power_loss of nodes").len(), of("power_loss of gateways").len()), (3, 2));
    let [first, second] = of("restart of gateways")[..] else { panic!("{:?}", run.recording.injuries) };
    assert!(first.machine != second.machine && first.until <= second.from);
}
