//! Running the program, and reading what it recorded.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{OnceLock, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use zonedb_bench::Recording;
use zonedb_bench::diary::Diary;
use zonedb_checker::{Event, Transcript};
use zonedb_format::log::{Change, Story, Txn};
use zonedb_model::{Cells, Moment, Point, RowId, Stamp, Value};
use zonedb_protocol::{Call, ClientMessage};

const BENCH: &str = env!("CARGO_BIN_EXE_zonedb-bench");

/// Cargo builds the server only with the whole workspace, so for this crate alone it is built here.
pub fn zonedb() -> &'static Path {
    static PATH: OnceLock<PathBuf> = OnceLock::new();
    PATH.get_or_init(|| {
        let path = Path::new(BENCH).with_file_name("zonedb");
        if !path.exists() {
            let release = (!cfg!(debug_assertions)).then_some("--release");
            let built = Command::new(env!("CARGO"))
                .args(["build", "--workspace", "--bin", "zonedb"])
                .args(release)
                .status();
            assert!(built.unwrap().success());
        }
        path
    })
}

static TURNS: RwLock<()> = RwLock::new(());

/// On a small machine, one cluster runs at a time.
pub fn turn() -> (Option<RwLockWriteGuard<'static, ()>>, Option<RwLockReadGuard<'static, ()>>) {
    let small = std::thread::available_parallelism().unwrap().get() < 8;
    (small.then(turn_alone), (!small).then(|| TURNS.read().unwrap_or_else(PoisonError::into_inner)))
}

/// For a test that compares two runs, which the other tests' clusters would starve unequally.
pub fn turn_alone() -> RwLockWriteGuard<'static, ()> {
    TURNS.write().unwrap_or_else(PoisonError::into_inner)
}

pub fn workload(name: &str) -> String {
    format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"))
}

/// It works in `folder`, which is also its place for temporary files.
pub fn start(folder: &Path, args: &[&str]) -> Child {
    command(folder, args).spawn().unwrap()
}

pub fn command(folder: &Path, args: &[&str]) -> Command {
    zonedb();
    let mut command = Command::new(BENCH);
    command.args(args).current_dir(folder).env("TMPDIR", folder).env_remove("CARGO");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Returns the last line that it printed.
#[track_caller]
pub fn expect_exit(child: Child, code: i32) -> String {
    let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert_eq!(status.code(), Some(code), "{stderr}{stdout}");
    stdout.lines().last().unwrap_or_default().to_owned()
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(180);
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn read_json(path: &Path) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Runs a workload that is given as text. `watch` is given the run's own folder and the bench's process.
pub fn report_of(text: &str, code: i32, watch: impl FnOnce(&Path, &Child)) -> serde_json::Value {
    let (_turn, folder) = (turn(), TempDir::new().unwrap());
    std::fs::write(folder.path().join("other.toml"), text).unwrap();
    let child = start(folder.path(), &["other.toml", "--no-pin", "--folder=run", "--report=report.json"]);
    watch(&folder.path().join("run"), &child);
    expect_exit(child, code);
    read_json(&folder.path().join("report.json"))
}

/// The stamp at which each log ends.
pub fn last_stamps(recording: &Recording) -> Vec<Stamp> {
    recording.record.logs.iter().map(|log| log.batches.last().unwrap().stamp).collect()
}

/// A run that exited with 0.
pub struct Run {
    pub folder: TempDir,
    pub recording: Recording,
    pub report: serde_json::Value,
}

impl Run {
    pub fn of(name: &str) -> Self {
        Self::watched(name, |_| {})
    }

    /// `watch` is given the run's own folder as soon as the run has started.
    pub fn watched(name: &str, watch: impl FnOnce(&Path)) -> Self {
        let _turn = turn();
        Self::out_of_turn(name, watch)
    }

    pub fn out_of_turn(name: &str, watch: impl FnOnce(&Path)) -> Self {
        let folder = TempDir::new().unwrap();
        let args = [&workload(name), "--no-pin", "--folder=run", "--record=record", "--report=report.json"];
        let child = start(folder.path(), &args);
        watch(&folder.path().join("run"));
        assert!(expect_exit(child, 0).starts_with(&format!("{name}: all held")));
        let recording = zonedb_bench::load(&folder.path().join("record")).unwrap();
        Self { recording, report: read_json(&folder.path().join("report.json")), folder }
    }

    /// In the order of their keys.
    pub fn group(&self, name: &str) -> Vec<Bot<'_>> {
        let index =
            self.report["groups"].as_array().unwrap().iter().position(|group| group["name"] == name).unwrap();
        let mut bots: Vec<_> = self.bots().filter(|bot| bot.diary.member.group == index).collect();
        bots.sort_by_key(|bot| bot.diary.member.key);
        assert!(!bots.is_empty());
        bots
    }

    pub fn bots(&self) -> impl Iterator<Item = Bot<'_>> {
        let Recording { diaries, record, .. } = &self.recording;
        diaries.iter().zip(&record.clients).map(|(diary, transcript)| Bot { run: self, diary, transcript })
    }

    /// Seconds from time 0.
    pub fn time(&self, moment: Moment) -> f64 {
        (moment.0 as f64 - self.recording.zero.0 as f64) / 1e6
    }

    pub fn transactions(&self) -> impl Iterator<Item = (Txn, Story)> {
        let batches = self.recording.record.logs.iter().flat_map(|log| &log.batches);
        batches.flat_map(|batch| batch.txns().map(Result::unwrap).zip(batch.stories().map(Result::unwrap)))
    }

    pub fn kind(&self, id: RowId) -> &str {
        &self.recording.record.setting.schema.table(id.table()).unwrap().name
    }

    pub fn column(&self, id: RowId, cells: &Cells, name: &str) -> Value {
        self.recording
            .record
            .setting
            .schema
            .table(id.table())
            .unwrap()
            .column_named(name)
            .unwrap()
            .read(cells)
    }

    /// The rows of a kind that were there before time 0, by key.
    pub fn loaded(&self, kind: &str) -> Vec<(RowId, Cells)> {
        let loads = self.transactions().filter(|(_, story)| story.cause == zonedb_format::log::Cause::Load);
        let made = loads.flat_map(|(txn, _)| txn.changes).filter_map(|change| match change {
            Change::Insert(row) => Some((row.id, row.cells)),
            Change::Depart { transit, old: None } => Some((transit.row.id, transit.row.cells)),
            _ => None,
        });
        let mut rows: Vec<_> = made.filter(|(id, _)| self.kind(*id) == kind).collect();
        rows.sort_by_key(|(id, _)| *id);
        rows
    }
}

pub struct Bot<'a> {
    run: &'a Run,
    pub diary: &'a Diary,
    pub transcript: &'a Transcript,
}

impl Bot<'_> {
    /// Everything that it sent, with when.
    pub fn sent(&self) -> impl Iterator<Item = (f64, ClientMessage)> {
        self.transcript.events().filter_map(|(at, event)| match event {
            Event::Sent(message) => Some((self.run.time(at), message.into_owned())),
            _ => None,
        })
    }

    /// Every attempt at calls of this name, with when the call was scheduled.
    pub fn attempts(&self, name: &str) -> Vec<(f64, Call)> {
        let calls =
            self.sent().filter_map(
                |(_, message)| if let ClientMessage::Call(call) = message { Some(call) } else { None },
            );
        let scheduled = |call: &Call| self.run.time(self.diary.calls[call.number as usize - 1].scheduled);
        calls.filter(|call| &*call.name == name).map(|call| (scheduled(&call), call)).collect()
    }

    /// One argument of each call of this name, with when the call was scheduled.
    pub fn args(&self, name: &str, param: &str) -> Vec<(f64, Value)> {
        let params = &self.run.recording.record.setting.schema.call_named(name).unwrap().params;
        let param = params.iter().find(|field| field.name == param).unwrap();
        let mut calls = self.attempts(name);
        calls.sort_by_key(|(_, call)| call.number);
        calls.dedup_by_key(|(_, call)| call.number);
        calls.into_iter().map(|(at, call)| (at, param.read(&call.args))).collect()
    }

    pub fn path(&self, name: &str) -> Vec<(f64, Point)> {
        self.args(name, "to").into_iter().map(|(at, to)| (at, to.as_point().unwrap())).collect()
    }

    pub fn schedule(&self) -> Vec<f64> {
        self.diary.calls.iter().map(|call| self.run.time(call.scheduled)).collect()
    }
}

pub fn metres(from: Point, to: Point) -> f64 {
    (from.distance_squared(to) as f64).sqrt() / 1000.0
}

/// The share of `items` that pass.
pub fn share<T>(items: &[T], test: impl Fn(&T) -> bool) -> f64 {
    assert!(!items.is_empty());
    items.iter().filter(|item| test(item)).count() as f64 / items.len() as f64
}
