//! A thread that stops a run which has used up its processor time and has not stopped by itself.
//!
//! A run costs it two atomic writes and no system call. The watchdog wakes at intervals, and if it keeps finding the
//! same run, it makes the engine's arena inaccessible. `guard` then abandons the run at its next access.

use crate::arena::Region;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// The values of `Shared::run` that are not the number of a run.
const IDLE: u64 = 0;
const STOPPED: u64 = u64::MAX;

struct Shared {
    run: AtomicU64,
    /// Locked while the arena's protection changes.
    arena: Mutex<Region>,
}

impl Shared {
    /// Stops the run with this number, unless it has ended.
    fn stop(&self, run: u64) {
        let arena = self.arena.lock().expect("nothing panics under this lock");
        if self.run.compare_exchange(run, STOPPED, Ordering::AcqRel, Ordering::Relaxed).is_ok() {
            // SAFETY: the run has not ended, and when it does it waits for the lock and undoes this.
            unsafe { arena.set_accessible(false) };
        }
    }
}

pub(crate) struct Watchdog {
    shared: Arc<Shared>,
    runs: u64,
    /// Dropping the sender ends the thread.
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Watchdog {
    /// Watches the calling thread's runs, and stops any that takes more than `limit` of processor time.
    pub fn start(arena: Region, limit: Duration) -> io::Result<Self> {
        let shared = Arc::new(Shared { run: AtomicU64::new(IDLE), arena: Mutex::new(arena) });
        let (watched, mut clock) = (shared.clone(), clock_of_this_thread());
        let (alive, ended) = channel();
        let thread = std::thread::Builder::new().name("script-watchdog".into()).spawn(move || {
            let (mut seen, mut first_seen_at) = (IDLE, Duration::ZERO);
            while ended.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                let run = watched.run.load(Ordering::Acquire);
                if run == IDLE || run == STOPPED {
                    continue;
                }
                let now = clock();
                if run != seen {
                    (seen, first_seen_at) = (run, now);
                } else if now.saturating_sub(first_seen_at) >= limit {
                    watched.stop(run);
                }
            }
        })?;
        Ok(Self { shared, runs: IDLE, thread: Some((alive, thread)) })
    }

    /// Watches `run`, which may touch the arena only inside `guard::run`. The arena is accessible again afterwards.
    pub fn watch<T>(&mut self, run: impl FnOnce() -> T) -> T {
        struct End<'a>(&'a Shared);
        impl Drop for End<'_> {
            fn drop(&mut self) {
                if self.0.run.swap(IDLE, Ordering::AcqRel) == STOPPED {
                    // SAFETY: the caller has just been running the engine, so its arena exists.
                    unsafe {
                        self.0.arena.lock().expect("nothing panics under this lock").set_accessible(true)
                    };
                }
            }
        }
        self.runs += 1;
        self.shared.run.store(self.runs, Ordering::Release);
        let _end = End(&self.shared);
        run()
    }

    /// A function by which a test stops whichever run is under way.
    #[cfg(test)]
    pub fn trigger(&self) -> impl Fn() + Send + use<> {
        let shared = self.shared.clone();
        move || match shared.run.load(Ordering::Acquire) {
            IDLE | STOPPED => {}
            run => shared.stop(run),
        }
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.thread.take() {
            drop(alive);
            let _ = thread.join();
        }
    }
}

/// A clock, for another thread to read, of the processor time that the calling thread has used.
#[cfg(target_os = "linux")]
pub fn clock_of_this_thread() -> impl FnMut() -> Duration + Send {
    let mut clock = 0;
    // SAFETY: the calling thread exists, and the pointer is to a local variable.
    assert_eq!(unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) }, 0);
    move || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is to a local variable.
        unsafe { libc::clock_gettime(clock, &raw mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

/// Other systems have no such clock in POSIX's form. Counting the watchdog's looks leaves out pauses of the process.
#[cfg(not(target_os = "linux"))]
pub fn clock_of_this_thread() -> impl FnMut() -> Duration + Send {
    let mut time = Duration::ZERO;
    move || {
        time += LOOK_EVERY;
        time
    }
}
