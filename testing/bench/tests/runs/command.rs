//! `smoke.toml`, and the command's exit codes, files and cleaning up.

use crate::support::{Run, expect_exit, read_json, report_of, start, turn, wait_for, workload};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::path::Path;
use std::sync::LazyLock;
use tempfile::TempDir;
use zonedb_bench::{Recording, load, save};
use zonedb_checker::{Event, Transcript};

static SMOKE: LazyLock<Run> = LazyLock::new(|| Run::of("smoke"));

/// Judges the smoke run again after a change to its record, and returns the report.
fn judge_altered(code: i32, alter: impl FnOnce(&mut Recording)) -> serde_json::Value {
    let folder = TempDir::new().unwrap();
    let mut recording = load(&SMOKE.folder.path().join("record")).unwrap();
    alter(&mut recording);
    save(&folder.path().join("record"), &recording).unwrap();
    expect_exit(start(folder.path(), &["check", "record", "--report=report.json"]), code);
    read_json(&folder.path().join("report.json"))
}

#[test]
fn smoke_holds_with_every_bot_checked_in_full() {
    assert_eq!(SMOKE.report["checked"]["clients_in_full"], 200);
    let page = std::fs::read_to_string(SMOKE.folder.path().join("report.html")).unwrap();
    assert!(page.contains("<polyline") && page.contains("crash of writer"));
    assert!(
        SMOKE.folder.path().join("run/node1.log").exists() && !SMOKE.folder.path().join("run/data").exists()
    );
}

#[test]
fn the_report_shows_the_nodes_disks_and_each_gateways_share() {
    for process in SMOKE.report["processes"].as_array().unwrap() {
        let mut disk = process["disk_mib_by_second"].as_array().unwrap().iter();
        assert_eq!(disk.any(|mib| mib.as_f64() > Some(0.0)), process["role"] == "node", "{process}");
    }
    let gateways = SMOKE.report["by_gateway"].as_array().unwrap();
    let total = |field: &str| gateways.iter().map(|gateway| gateway[field].as_f64().unwrap()).sum::<f64>();
    let frames = SMOKE.report["per_second"]["frames"].as_f64().unwrap();
    assert!((100.0..220.0).contains(&total("clients")), "{gateways:?}");
    assert!((0.9..1.1).contains(&(total("frames_per_second") / frames)), "{gateways:?}");
}

#[test]
fn the_phases_add_up_to_the_views_that_the_bots_measured() {
    let periods = SMOKE.report["periods"].as_array().unwrap();
    assert_eq!(Vec::from_iter(periods.iter().map(|it| it["until"].as_f64().unwrap().round())), [6.0, 20.0]);
    let (phases, number) = (&periods[1]["phases"], |value: &serde_json::Value| value.as_f64().unwrap());
    assert!(number(&phases["traced"]) > number(&phases["sampled"]).max(1000.0) * 0.9, "{phases}");
    let (whole, rows) = phases["rows"].as_array().unwrap().split_last().unwrap();
    for column in ["mean", "typical", "slowest", "held"] {
        let sum: f64 = rows.iter().map(|row| number(&row[column])).sum();
        assert!((sum - number(&whole[column])).abs() < 1e-6, "{column}: {phases}");
    }
    let median = number(&SMOKE.report["latencies"][0]["p50"]);
    assert!((0.7..1.4).contains(&(number(&whole["typical"]) / median)), "{median}: {whole}");
}

#[test]
fn the_bots_own_delays_are_reported_apart() {
    let (whole, number) = (&SMOKE.report["periods"][1], |value: &serde_json::Value| value.as_f64().unwrap());
    let (views, phases) = (&whole["views"], &whole["phases"]);
    assert_eq!(views[0]["samples"], views[1]["samples"]);
    assert!(number(&views[1]["p50"]) <= number(&views[0]["p50"]), "{views}");
    assert!(number(&SMOKE.report["bots"][2]["samples"]) > 1000.0, "{}", SMOKE.report["bots"]);
    for (delay, phase) in [(0, 0), (1, 8)] {
        let (part, all) = (number(&phases["bots"][delay]["mean"]), number(&phases["rows"][phase]["mean"]));
        assert!(0.0 < part && part < all, "{phases}");
    }
}

#[test]
fn the_calm_window_has_its_own_stages_and_threads() {
    let calm = &SMOKE.report["periods"][0];
    let has = |table: &str, what: &str| calm[table].as_array().unwrap().iter().any(|row| row["what"] == what);
    assert!(
        has("stages", "node: a turn") && has("threads", "node: loop") && has("threads", "gateway: loop"),
        "{calm}"
    );
    let threads = calm["gateway_threads"]["threads"].as_array().unwrap();
    let clients: f64 = threads.iter().map(|thread| thread["clients"].as_f64().unwrap()).sum();
    assert!(threads.len() == 2 && (100.0..=200.0).contains(&clients), "{threads:?}");
    let series = std::fs::read_to_string(SMOKE.folder.path().join("run/gateway1.series")).unwrap();
    assert!(series.lines().count() >= 3 && series.contains("gateway_thread_clients{thread=0}"));
}

/// Runs `smoke.toml` with other events, and returns the report.
fn smoke_with(events: &str, code: i32, watch: impl FnOnce(&Path)) -> serde_json::Value {
    let smoke = std::fs::read_to_string(workload("smoke")).unwrap();
    let (before, after) =
        (smoke.split_once("event = [").unwrap().0, smoke.split_once("[[group]]").unwrap().1);
    report_of(&format!("{before}event = [{events}]\n[[group]]{after}"), code, |run, _| watch(run))
}

#[test]
fn slow_disks_show_in_the_commits_phase_and_in_the_logs_threads() {
    let slow = |role| {
        format!(r#"{{ at = 8, do = "slow_disk", role = "{role}", zone = [1, 1], ms = 400, for = 8 }},"#)
    };
    let report = smoke_with(&(slow("writer") + &slow("followers")), 0, |_| {});
    let [calm, whole] = [0, 1].map(|period| &report["periods"][period]);
    let commit =
        |period: &serde_json::Value, column: &str| period["phases"]["rows"][3][column].as_f64().unwrap();
    assert_eq!(whole["phases"]["rows"][3]["what"], "run and commit");
    assert!(commit(whole, "slowest") >= 400.0 && commit(calm, "typical") < 400.0, "{}", whole["phases"]);
    assert!(whole["phases"]["causes"]["fault"].as_f64() > Some(0.5), "{}", whole["phases"]);
    let log = whole["threads"].as_array().unwrap().iter().find(|row| row["what"] == "node: log").unwrap();
    assert!(log["mean"]["disk"].as_f64() > Some(0.2), "{log}");
}

#[test]
fn streams_that_are_behind_at_the_end_break_a_promise_and_are_then_found_late_or_stuck() {
    for wakes in [true, false] {
        let report = smoke_with("", 3, |run| {
            let has_read = |at: &str| {
                std::fs::read_to_string(run.join("node1.series")).ok().filter(|it| it.contains(at))
            };
            let signal = |signal| {
                for name in ["gateway1.pid", "gateway2.pid"] {
                    let pid = std::fs::read_to_string(run.join(name)).unwrap().trim().parse().unwrap();
                    kill(Pid::from_raw(pid), signal).unwrap();
                }
            };
            wait_for("the end of the calls", || has_read(r#""at":17"#));
            signal(Signal::SIGSTOP);
            wait_for("the verdict", || {
                std::fs::read_to_string(run.join("bots1.log")).ok().filter(|it| it.contains("L1"))
            });
            if wakes {
                signal(Signal::SIGCONT);
            }
        });
        let (late, stuck) = (&report["overtime"]["late"]["samples"], &report["overtime"]["stuck"]);
        let incidents = report["incidents"].as_object().unwrap().iter();
        let behind = incidents.filter(|(what, _)| what.contains("its stream never caught up"));
        let behind: u64 = behind.map(|(_, count)| count.as_u64().unwrap()).sum();
        assert!(behind > 100, "{behind}");
        assert_eq!([late, stuck], if wakes { [behind, 0] } else { [0, behind] }, "{}", report["overtime"]);
        assert!(report["violations"].to_string().contains("L1"));
    }
}

#[test]
fn a_run_with_a_backup_ends_by_restoring_it() {
    let (_turn, folder) = (turn(), TempDir::new().unwrap());
    let output =
        start(folder.path(), &[&workload("smoke"), "--no-pin", "--backup"]).wait_with_output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && stdout.contains("; restored in "), "{stderr}{stdout}");
}

#[test]
fn a_saved_record_gives_the_same_figures() {
    let again = judge_altered(0, |_| {});
    assert_eq!(
        (&again["latencies"], &again["checked"]),
        (&SMOKE.report["latencies"], &SMOKE.report["checked"])
    );
}

#[test]
fn a_missed_bound_or_a_lack_of_samples_exits_with_1() {
    for missed in [r#"metric = "commits", min = 1e9"#, r#"metric = "view_ms", window = [30, 40], max = 1e9"#]
    {
        judge_altered(1, |recording| {
            recording.source.text =
                recording.source.text.replace(r#"metric = "commits", min = 5000"#, missed);
        });
    }
}

#[test]
fn calls_that_waited_in_the_queue_of_logins_are_counted_and_not_timed() {
    let report = judge_altered(0, |recording| {
        let calls = recording.diaries.iter_mut().flat_map(|diary| &mut diary.calls);
        calls.for_each(|call| call.waited_to_log_in = true);
    });
    let times_calls = |report: &serde_json::Value| {
        ["ack_ms", "view_ms"].map(|metric| report["latencies"].to_string().contains(metric))
    };
    assert_eq!((times_calls(&SMOKE.report), times_calls(&report)), ([true; 2], [false; 2]));
    assert_eq!(report["expectations"][0], SMOKE.report["expectations"][0]);
}

#[test]
fn a_stream_that_goes_quiet_breaks_a_promise_and_its_changes_are_infinitely_late() {
    let report = judge_altered(3, |recording| {
        let quiet_from = recording.zero + std::time::Duration::from_secs(10);
        for whole in &mut recording.record.clients[..20] {
            let mut cut = Transcript::new(whole.caller, whole.session, whole.detail);
            let kept =
                whole.events().filter(|(at, event)| *at < quiet_from && !matches!(event, Event::Holds(..)));
            kept.for_each(|(at, event)| cut.push(at, &event));
            *whole = cut;
        }
    });
    assert!(report["violations"].to_string().contains("L1"));
    let kinds = report["violations_by_kind"].as_object().unwrap();
    let quiet = kinds.iter().find(|(kind, _)| kind.starts_with("L1: subscription N went quiet")).unwrap();
    assert!(quiet.1.as_u64() >= Some(20), "{kinds:?}");
    assert_eq!(
        (&report["latencies"][0]["what"], &report["latencies"][0]["p99"]),
        (&"view_ms".into(), &"inf".into())
    );
}

#[test]
fn a_bad_workload_exits_with_2() {
    let folder = TempDir::new().unwrap();
    std::fs::write(folder.path().join("bad.toml"), "colour = 1").unwrap();
    assert!(expect_exit(start(folder.path(), &["bad.toml"]), 2).starts_with("could not run"));
    expect_exit(start(folder.path(), &[&workload("smoke"), "--gateways=4"]), 2);
}

#[test]
fn an_interrupt_leaves_no_process_and_no_file() {
    let (_turn, folder) = (turn(), TempDir::new().unwrap());
    let child = start(folder.path(), &[&workload("smoke"), "--no-pin"]);
    let pid = |run: &Path, name: &str| {
        std::fs::read_to_string(run.join(name).with_extension("pid")).ok()?.trim().parse().ok()
    };
    let pids: Vec<u32> = wait_for("the bots", || {
        let run = std::fs::read_dir(folder.path()).ok()?.next()?.ok()?.path();
        ["node1", "node2", "node3", "gateway1", "gateway2", "bots1"]
            .iter()
            .map(|name| pid(&run, name))
            .collect()
    });
    kill(Pid::from_raw(child.id() as i32), Signal::SIGINT).unwrap();
    assert_eq!(expect_exit(child, 2), "could not run: interrupted");
    assert!(pids.iter().all(|pid| !Path::new(&format!("/proc/{pid}")).exists()));
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
}
