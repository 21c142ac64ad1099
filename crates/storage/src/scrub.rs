//! Looks at a running node's files, so that damage is found while there are good copies to mend it from.
//!
//! A running core reads nothing from its disk. Without this, three disks could rot, or be emptied by mistake, unnoticed
//! until a power cut. One thread checks every second that each file is still there and is not an older copy, which is
//! cheap. Another reads them all again, slowly. They only look. What to do is up to the driver.

use super::checkpoints::Checkpoints;
use super::medium::forget_cached;
use super::sums::{Sum, file_id};
use super::{Medium, folder};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};
use std::time::Duration;
use zonedb_format::label::Label;
use zonedb_format::replica::GroupId;

const BYTES_A_SECOND: u32 = 4 << 20;
const CHECK_PRESENCE_EVERY: Duration = Duration::from_secs(1);

type LogFile = Weak<Mutex<Sum>>;

/// Its threads end soon after it is dropped.
pub struct Scrubber {
    findings: Arc<Findings>,
    alive: Vec<mpsc::Sender<()>>,
}

struct Findings {
    data: PathBuf,
    checkpoints: Checkpoints,
    medium: Medium,
    /// Each matters for as long as it is in use.
    damaged_logs: Mutex<Vec<LogFile>>,
    is_identity_damaged: AtomicBool,
    count: AtomicU64,
}

impl Scrubber {
    /// `rest` is the time between two passes that read everything.
    pub fn start(folder: &Path, medium: &Medium, rest: Duration) -> io::Result<Self> {
        let mut scrubber = Self::without_threads(folder, medium);
        scrubber.repeat("presence", CHECK_PRESENCE_EVERY.min(rest), Findings::check_presence)?;
        scrubber.repeat("scrub", rest, Findings::check_contents)?;
        Ok(scrubber)
    }

    /// One that looks only when it is told to.
    pub(super) fn without_threads(folder: &Path, medium: &Medium) -> Self {
        let findings = Arc::new(Findings {
            data: folder.to_owned(),
            checkpoints: Checkpoints::resume(folder, medium),
            medium: medium.clone(),
            damaged_logs: Mutex::default(),
            is_identity_damaged: false.into(),
            count: 0.into(),
        });
        Self { findings, alive: Vec::new() }
    }

    fn repeat(&mut self, name: &str, rest: Duration, pass: fn(&Findings)) -> io::Result<()> {
        let ((alive, dropped), findings) = (mpsc::channel(), self.findings.clone());
        self.alive.push(alive);
        let run = move || {
            crate::threads::give_way();
            while dropped.recv_timeout(rest) == Err(mpsc::RecvTimeoutError::Timeout) {
                pass(&findings);
            }
        };
        std::thread::Builder::new().name(name.to_owned()).spawn(run).map(drop)
    }

    /// Checks that each file is still there, without waiting for the thread that does so every second.
    pub fn check_presence(&self) {
        self.findings.check_presence();
    }

    /// The groups whose checkpoints are damaged or missing, and have not been written again yet.
    pub fn damaged_checkpoints(&self) -> Vec<GroupId> {
        self.findings.medium.checkpoints().damaged()
    }

    /// Whether a file that the log still uses is damaged or missing.
    pub fn is_log_damaged(&self) -> bool {
        !self.findings.damaged_logs().is_empty() || self.findings.medium.is_log_damaged()
    }

    /// Whether the identity file or the lock has been found damaged or missing since the last call.
    pub fn take_identity_damage(&self) -> bool {
        self.findings.is_identity_damaged.swap(false, Relaxed)
    }

    /// How many times a damaged or missing file has been found.
    pub fn found(&self) -> u64 {
        self.findings.count.load(Relaxed) + self.findings.medium.log_damage_count()
    }
}

impl Findings {
    fn check_presence(&self) {
        let (expected, present) = (self.labels(), self.checkpoints.present().unwrap_or_default());
        for (group, label) in expected {
            if present.binary_search(&group).is_err()
                && fs::metadata(self.checkpoints.path(group)).is_err_and(|error| is_missing(&error))
            {
                self.report_checkpoint(group, label, "is missing");
            } else if has_other_label(&self.checkpoints.path(group), label).unwrap_or(false) {
                self.report_checkpoint(group, label, "has been damaged or replaced by another file");
            }
        }
        for (path, sum) in self.medium.sums() {
            // It looks twice, since recovery may have cut the file short in the meantime.
            let is_lost = || {
                let Some(written) = copy(&sum) else { return false };
                fs::metadata(&path).map_or_else(
                    |error| is_missing(&error),
                    |found| found.len() < written.length || file_id(&found) != written.file,
                ) || is_written_over(&path, &sum, &written).unwrap_or(false)
            };
            if !self.damaged_logs().iter().any(|known| known.ptr_eq(&sum)) && is_lost() && is_lost() {
                self.report_log(&path, sum, "is missing, cut short or replaced by another file");
            }
        }
        if folder::is_claimed_by(&self.data, &self.medium).is_ok_and(|is_claimed| !is_claimed)
            && !self.is_identity_damaged.swap(true, Relaxed)
        {
            self.report(&self.data, "has lost its identity.toml or its lock");
        }
    }

    fn check_contents(&self) {
        const DAMAGED: &str = "has been damaged since it was written";
        for (group, label) in self.labels() {
            let path = self.checkpoints.path(group);
            let is_sound = |mut file: &File| {
                let mut bytes = Vec::new();
                io::Read::read_to_end(&mut file, &mut bytes).map(pause)?;
                Ok(bytes.starts_with(&label) && self.medium.owner().accept(&path, &bytes).is_ok())
            };
            if fails(&path, is_sound) {
                self.report_checkpoint(group, label, DAMAGED);
            }
        }
        for (path, sum) in self.medium.sums() {
            let matches = |file: &File| -> io::Result<bool> {
                let Some(written) = copy(&sum) else { return Ok(true) };
                Ok(Sum::read(file, written.length, pause)?.value() == written.value())
            };
            // It looks twice here too.
            if fails(&path, |file| Ok(matches(file).unwrap_or(false) || matches(file)?)) {
                self.report_log(&path, sum, DAMAGED);
            }
        }
    }

    fn labels(&self) -> Vec<(GroupId, Label)> {
        self.medium.checkpoints().labels()
    }

    fn report_checkpoint(&self, group: GroupId, label: Label, what: &str) {
        if self.medium.checkpoints().mark_damaged(group, label) {
            self.report(&self.checkpoints.path(group), what);
        }
    }

    /// A file that has been purged meanwhile does not count. Nor does one of a failed disk, whose files are cut short.
    fn report_log(&self, path: &Path, sum: LogFile, what: &str) {
        let is_in_use =
            sum.strong_count() > 0 && self.medium.sums().iter().any(|(_, used)| used.ptr_eq(&sum));
        if is_in_use && self.medium.check().is_ok() {
            let mut damaged = self.damaged_logs();
            damaged.retain(|known| !known.ptr_eq(&sum));
            damaged.push(sum);
            drop(damaged);
            self.report(path, what);
        }
    }

    fn report(&self, path: &Path, what: &str) {
        self.count.fetch_add(1, Relaxed);
        tracing::error!("{} {what}: it will be written again from memory", path.display());
    }

    fn damaged_logs(&self) -> MutexGuard<'_, Vec<LogFile>> {
        let mut damaged = self.damaged_logs.lock().expect("no holder of this lock panics");
        damaged.retain(|file| file.strong_count() > 0);
        damaged
    }
}

fn copy(sum: &LogFile) -> Option<Sum> {
    Some(sum.upgrade()?.lock().expect("no holder of this lock panics").clone())
}

/// Whether the file lacks what was last written to it. `cp` over it keeps its inode, and a copy may be just as long.
fn is_written_over(path: &Path, sum: &LogFile, written: &Sum) -> io::Result<bool> {
    let found = written.read_again(&File::open(path)?)?;
    let matches = found.value() == written.value();
    if matches && let Some(sum) = sum.upgrade() {
        sum.lock().expect("no holder of this lock panics").note_checked(written, found);
    }
    Ok(!matches)
}

fn has_other_label(path: &Path, label: Label) -> io::Result<bool> {
    let mut found = label;
    io::Read::read_exact(&mut File::open(path)?, &mut found)?;
    Ok(found != label)
}

fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// A file that cannot be read is damaged too. One that is missing is left to the other thread.
fn fails(path: &Path, is_sound: impl FnOnce(&File) -> io::Result<bool>) -> bool {
    match File::open(path) {
        Ok(file) => {
            // So that it is the disk that is read, and not the kernel's copy.
            forget_cached(&file);
            !is_sound(&file).unwrap_or(false)
        }
        Err(error) if is_missing(&error) => false,
        Err(error) => {
            tracing::warn!("cannot check {}: {error}", path.display());
            false
        }
    }
}

fn pause(bytes: usize) {
    std::thread::sleep(Duration::from_secs(1).mul_f64(bytes as f64 / f64::from(BYTES_A_SECOND)));
}
