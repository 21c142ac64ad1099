//! Reads a node's files again, slowly, so that damage is found while there are good copies to mend it from.
//!
//! A running node reads nothing from its disk. Without this, three disks could rot unnoticed until a power cut.
//! It only looks. What to do is up to the driver.

use super::medium::forget_cached;
use super::sums::Sum;
use super::{Medium, checkpoints};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Duration;
use zonedb_node::GroupId;

const BYTES_A_SECOND: u32 = 4 << 20;
/// Beyond this it waits for the driver.
const FINDINGS_MAX: usize = 64;

enum Damage {
    Checkpoint(GroupId),
    /// It matters for as long as the file is in use.
    Log(Weak<Mutex<Sum>>),
}

/// Its thread ends soon after it is dropped.
pub struct Scrubber {
    findings: mpsc::Receiver<Damage>,
    damaged_logs: Vec<Weak<Mutex<Sum>>>,
    found: u64,
    _alive: mpsc::Sender<()>,
}

impl Scrubber {
    /// `rest` is the time between two passes.
    pub fn start(folder: &Path, medium: &Medium, rest: Duration) -> io::Result<Self> {
        let (report, findings) = mpsc::sync_channel(FINDINGS_MAX);
        let (_alive, dropped) = mpsc::channel();
        let pass = Pass { checkpoints: folder.join(checkpoints::FOLDER), medium: medium.clone(), report };
        std::thread::Builder::new().name("scrub".to_owned()).spawn(move || {
            crate::threads::give_way();
            while dropped.recv_timeout(rest) == Err(mpsc::RecvTimeoutError::Timeout) {
                pass.check_checkpoints();
                pass.check_log();
            }
        })?;
        Ok(Self { findings, damaged_logs: Vec::new(), found: 0, _alive })
    }

    /// Takes in what has been found, and returns the groups whose checkpoints are damaged.
    pub fn collect(&mut self) -> Vec<GroupId> {
        let mut groups = Vec::new();
        for damage in self.findings.try_iter() {
            self.found += 1;
            match damage {
                Damage::Checkpoint(group) => groups.push(group),
                Damage::Log(file) if self.damaged_logs.iter().any(|known| known.ptr_eq(&file)) => {}
                Damage::Log(file) => self.damaged_logs.push(file),
            }
        }
        self.damaged_logs.retain(|file| file.strong_count() > 0);
        groups
    }

    pub fn is_log_damaged(&self) -> bool {
        !self.damaged_logs.is_empty()
    }

    pub fn found(&self) -> u64 {
        self.found
    }
}

struct Pass {
    checkpoints: PathBuf,
    medium: Medium,
    report: mpsc::SyncSender<Damage>,
}

impl Pass {
    fn check_checkpoints(&self) {
        for entry in fs::read_dir(&self.checkpoints).into_iter().flatten().flatten() {
            let Ok(group) = entry.file_name().to_string_lossy().parse().map(GroupId) else { continue };
            self.check(&entry.path(), Damage::Checkpoint(group), |mut file| {
                let mut bytes = Vec::new();
                io::Read::read_to_end(&mut file, &mut bytes).map(pause)?;
                Ok(checkpoints::unseal(group, bytes.into()).is_some())
            });
        }
    }

    fn check_log(&self) {
        for (path, sum) in self.medium.sums() {
            let copy = |sum: Arc<Mutex<Sum>>| sum.lock().expect("no holder of this lock panics").clone();
            let matches = |file: &File| -> io::Result<bool> {
                let Some(written) = sum.upgrade().map(copy) else { return Ok(true) };
                Ok(Sum::read(file, written.length, pause)?.value() == written.value())
            };
            // It looks twice, since recovery may have cut the file short in the meantime.
            let is_sound = |file: &File| Ok(matches(file).unwrap_or(false) || matches(file)?);
            self.check(&path, Damage::Log(sum.clone()), is_sound);
        }
    }

    /// A file that cannot be read is damaged too. One that cannot be opened may only have been deleted.
    fn check(&self, path: &Path, damage: Damage, is_sound: impl FnOnce(&File) -> io::Result<bool>) {
        let file = match File::open(path) {
            Ok(file) => file,
            Err(error) if error.kind() == ErrorKind::NotFound => return,
            Err(error) => return tracing::warn!("cannot check {}: {error}", path.display()),
        };
        // So that it is the disk that is read, and not the kernel's copy.
        forget_cached(&file);
        // After a failure files are cut short, and all are about to be read anyway.
        if !is_sound(&file).unwrap_or(false) && self.medium.check().is_ok() {
            tracing::error!("{} has been damaged since it was written", path.display());
            let _ = self.report.send(damage);
        }
    }
}

fn pause(bytes: usize) {
    std::thread::sleep(Duration::from_secs(1).mul_f64(bytes as f64 / f64::from(BYTES_A_SECOND)));
}
