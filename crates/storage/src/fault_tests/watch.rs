//! A temporary folder in which every change and sync is recorded, and in which calls can be made to fail.

use super::power::Platter;
use nix::errno::Errno;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use tempfile::TempDir;

static WATCHED: RwLock<Vec<Arc<Watched>>> = RwLock::new(Vec::new());

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    Open,
    Read,
    Write,
    Truncate,
    Sync,
    SyncFolder,
    Rename,
    MakeFolder,
    Remove,
    List,
    Stat,
}

/// Paths are relative to the watched folder.
#[derive(Clone)]
pub enum Step {
    Create {
        path: PathBuf,
        is_emptied: bool,
    },
    MakeFolder(PathBuf),
    Write(PathBuf, usize, Vec<u8>),
    Truncate(PathBuf, usize),
    Sync(PathBuf),
    FailedSync(PathBuf),
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
    /// The node has been told that one more of its changes is durable.
    Acknowledged,
}

/// Of the calls of one kind on paths with this ending, `passes` succeed, and then `failures` fail.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub call: Call,
    pub ending: &'static str,
    pub passes: usize,
    pub failures: usize,
    pub errno: Errno,
}

impl Fault {
    /// The next such call fails with `EIO`.
    pub fn once(call: Call, ending: &'static str) -> Self {
        Self { call, ending, passes: 0, failures: 1, errno: Errno::EIO }
    }

    pub fn always(call: Call, ending: &'static str) -> Self {
        Self { failures: usize::MAX, ..Self::once(call, ending) }
    }

    fn matches(&self, call: Call, path: &Path) -> bool {
        self.call == call && path.to_string_lossy().ends_with(self.ending)
    }

    fn strikes(&mut self) -> bool {
        let strikes = self.passes == 0 && self.failures > 0;
        self.passes = self.passes.saturating_sub(1);
        self.failures -= usize::from(strikes);
        strikes
    }
}

pub struct Watch {
    watched: Arc<Watched>,
    /// What the folder held when the watch began.
    first: Platter,
    _folder: TempDir,
}

pub struct Watched {
    root: PathBuf,
    record: Mutex<Record>,
}

type Interlude = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Record {
    steps: Vec<Step>,
    faults: Vec<Fault>,
    hits: usize,
    interlude: Option<(Fault, Interlude)>,
}

impl Watch {
    /// Begins with all that is durable on `platter`.
    pub fn new(platter: &Platter) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let watched =
            Arc::new(Watched { root: folder.path().canonicalize().unwrap(), record: Mutex::default() });
        platter.copy_to(&watched.root);
        WATCHED.write().unwrap().push(watched.clone());
        Self { watched, first: platter.clone(), _folder: folder }
    }

    pub fn root(&self) -> &Path {
        &self.watched.root
    }

    pub fn set_faults(&self, faults: &[Fault]) {
        self.watched.record().faults = faults.to_vec();
    }

    /// Does `work` just before the call that `moment` would make fail, on that call's thread.
    pub fn interrupt(&self, moment: Fault, work: impl FnOnce() + Send + 'static) {
        self.watched.record().interlude = Some((moment, Box::new(work)));
    }

    /// How many calls have been made to fail, or been interrupted.
    pub fn hits(&self) -> usize {
        self.watched.record().hits
    }

    /// What has been deleted so far.
    pub fn removed(&self) -> Vec<PathBuf> {
        let removed = |step: &Step| if let Step::Remove(path) = step { Some(path.clone()) } else { None };
        self.watched.record().steps.iter().filter_map(removed).collect()
    }

    pub fn acknowledge(&self) {
        self.watched.record().steps.push(Step::Acknowledged);
    }

    /// Shows `look` each step so far, with the disk as it was just before. Returns the disk as it is now.
    pub fn replay(&self, mut look: impl FnMut(&Step, &Platter)) -> Platter {
        let (mut platter, steps) = (self.first.clone(), self.watched.record().steps.clone());
        for step in steps {
            look(&step, &platter);
            platter.take(step);
        }
        platter
    }

    pub fn platter(&self) -> Platter {
        self.replay(|_, _| {})
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        WATCHED.write().unwrap().retain(|other| !Arc::ptr_eq(other, &self.watched));
    }
}

impl Watched {
    /// The watch over a path, and that path within its folder.
    pub fn over(path: impl FnOnce() -> Option<PathBuf>) -> Option<(Arc<Self>, PathBuf)> {
        let all = WATCHED.read().unwrap();
        let path = all.first().and_then(|_| path())?;
        all.iter().find_map(|watched| Some((watched.clone(), watched.inside(&path)?)))
    }

    pub fn inside(&self, path: &Path) -> Option<PathBuf> {
        let mut inside = PathBuf::new();
        for part in path.strip_prefix(&self.root).ok()?.components() {
            match part {
                Component::ParentDir => inside.pop().then_some(())?,
                part => inside.push(part),
            }
        }
        Some(inside)
    }

    /// Makes the call, unless it is to fail, and records its `step`. The record has the order in which calls took effect.
    pub fn make<T: Copy + PartialEq>(
        &self,
        call: Call,
        path: &Path,
        failure: T,
        real: impl FnOnce() -> T,
        step: impl FnOnce(T) -> Option<Step>,
    ) -> T {
        let interlude =
            self.record().interlude.take_if(|(moment, _)| moment.matches(call, path) && moment.strikes());
        if let Some((_, work)) = interlude {
            self.record().hits += 1;
            work();
        }
        let mut record = self.record();
        let mut faults = record.faults.iter_mut().filter(|fault| fault.matches(call, path));
        let (result, errno) = match faults.find_map(|fault| fault.strikes().then_some(fault.errno)) {
            Some(errno) => {
                record.hits += 1;
                record.steps.extend((call == Call::Sync).then(|| Step::FailedSync(path.to_owned())));
                (failure, errno)
            }
            None => (real(), Errno::last()),
        };
        if result != failure {
            record.steps.extend(step(result));
        }
        drop(record);
        errno.set();
        result
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }
}
