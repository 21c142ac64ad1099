//! A gateway's tape of a real run, played back.

use crate::support::{command, expect_exit, turn, zonedb};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;
use zonedb_replay::{Options, Report, replay};

const WORKLOAD: &str = r#"
name = "taped"
seed = 1
duration = 4
warmup = 1
world = { grid = [2, 1], zone_size = 64 }
cluster = { machines = 3, gateways = 2, edges = 1, host_cores = 1, replicas = 1 }
expect = [{ metric = "commits", min = 1 }]

[[group]]
name = "players"
count = 30
area = [0, 0, 2, 1]
speed = 5
roam = 50
calls = [{ call = "move", rate = 3 }]
queries = [{ query = "view", radius = 30 }]
"#;

#[test]
fn a_replay_serves_the_recorded_clients_and_makes_the_same_frames_each_time() {
    let (_turn, folder) = (turn(), tempfile::tempdir().unwrap());
    let tapes = folder.path().join("tapes");
    std::fs::create_dir(&tapes).unwrap();
    std::fs::write(folder.path().join("taped.toml"), WORKLOAD).unwrap();
    let mut bench = command(folder.path(), &["taped.toml", "--no-pin", "--cold"]);
    expect_exit(bench.env("ZONEDB_TAPE", &tapes).spawn().unwrap(), 0);
    let path = std::fs::read_dir(&tapes).unwrap().next().unwrap().unwrap().path();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "others can read the tape");

    let tape = std::fs::read(path).unwrap();
    let play = |beat_ms| {
        let measured = Duration::ZERO..Duration::from_secs(600);
        replay(
            &tape,
            &Options { measured, beat: Duration::from_millis(beat_ms), tick: None, is_paced: false },
            None,
        )
        .unwrap()
    };
    let Report { metrics: [_, counts], digest, .. } = play(2);
    assert!(counts.answers > 100 && counts.mirrored_txns > 100 && counts.frames > 100, "{counts:?}");
    assert_eq!(play(2).digest, digest);
    assert_ne!(play(40).digest, digest);
}

#[test]
fn a_gateway_records_only_when_it_is_under_test() {
    let output = Command::new(zonedb()).args(["gateway", "--tape", "anywhere"]).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("--testing"), "{complaint}");
}
