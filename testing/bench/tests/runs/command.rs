//! `smoke.toml`, and the command's exit codes, files and cleaning up.

use crate::support::{Run, expect_exit, read_json, start, turn, wait_for, workload};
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
