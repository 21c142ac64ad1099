//! `strip.toml` in three parts, against a cluster that was started by hand, as on separate machines.

use crate::support::{expect_exit, read_json, start, turn, workload, zonedb};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;
use tempfile::TempDir;
use zonedb_bench::{Recording, load};

const JWT_SECRET: &str = "--jwt-secret=a secret for the parts' test";

/// It ends when its standard input is closed, as it is when this is dropped.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

/// Returns it with its address.
fn serve(folder: &Path, args: &[&str]) -> (Server, String) {
    let mut command = Command::new(zonedb());
    command.args(args).args(["--testing", "--listen=127.0.0.1:0"]).current_dir(folder);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    (Server(child), line.strip_prefix("listening on ").unwrap().to_owned())
}

#[test]
fn parts_each_check_their_own_stretch_and_merge_into_one_report() {
    let (_turn, temporary, strip) = (turn(), TempDir::new().unwrap(), workload("strip"));
    let folder = temporary.path();
    let (mut servers, mut nodes) = (Vec::new(), Vec::<String>::new());
    for name in ["a", "b", "c"] {
        let seed = nodes.first().map(|first| format!("--join={first}"));
        let args: Vec<_> =
            ["node", "--data", name, "--machine", name].into_iter().chain(seed.as_deref()).collect();
        let (server, address) = serve(folder, &args);
        servers.push(server);
        nodes.push(address);
    }
    let join = format!("--join={}", nodes.join(","));
    servers.extend([(); 2].map(|()| serve(folder, &["gateway", "--threads=1", &join, JWT_SECRET]).0));
    expect_exit(start(folder, &["set-up", &strip, &join]), 0);

    let start_at = format!("--start-at={}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 12);
    let fault = format!("--fault=2,1,{}", nodes[0]);
    let parts = [1, 2, 3].map(|n| {
        let (part, result, record) =
            (format!("--part={n}/3"), format!("--result=result{n}"), format!("--record=record{n}"));
        start(folder, &["part", &strip, &join, JWT_SECRET, &start_at, &fault, &part, &result, &record])
    });
    parts.into_iter().for_each(|part| _ = expect_exit(part, 0));

    assert!(expect_exit(start(folder, &["merge", "result1", "result3"]), 2).contains("every part"));
    expect_exit(start(folder, &["merge", "result1", "result2", "result3", "--report=report.json"]), 0);
    let report = read_json(&folder.join("report.json"));
    let recordings = [1, 2, 3].map(|n| load::<Recording>(&folder.join(format!("record{n}"))).unwrap());
    assert!(recordings.iter().all(|part| part.diaries.len() == 50 && part.record.logs.len() < 18));
    let calls: usize = recordings.iter().flat_map(|part| &part.diaries).map(|diary| diary.calls.len()).sum();
    let by_second =
        report["timeline"].as_array().unwrap().iter().map(|second| second["calls"].as_u64().unwrap());
    assert_eq!((by_second.sum::<u64>(), &report["players"]), (calls as u64, &150.into()));
    assert!(
        report["changes_untimed"].as_u64().unwrap() > 0 && report["checked"]["changes"].as_u64().unwrap() > 0
    );
    assert_eq!(report["faults"].as_array().unwrap().len(), 1);

    // A class's p99 over the whole run lies among those of its slices, which are rounded up by a percent at most.
    let of_moves = |list: &str| {
        report[list]
            .as_array()
            .unwrap()
            .iter()
            .find(|one| one["what"] == "view_ms call=move")
            .unwrap()
            .clone()
    };
    let whole = of_moves("latencies")["p99"].as_f64().unwrap();
    let slices: Vec<_> =
        of_moves("classes")["p99"].as_array().unwrap().iter().flat_map(|at| at.as_f64()).collect();
    assert!(slices.iter().any(|p99| *p99 >= 0.99 * whole) && slices.iter().any(|p99| *p99 <= 1.02 * whole));
}
