//! Times each run of a game's script, for the node's scheduler.
//!
//! The time that counts is the thread's processor time, or a zone would be charged for a pause or a busy machine.
//! That clock takes a system call, so a short run is timed by the monotonic clock alone.

use crate::clock::thread_time;
use std::time::{Duration, Instant};
use zonedb_model::logic::{Entry, HandlerName, Host, Logic, RunError};
use zonedb_model::{Cells, Value};

/// A run is charged at most this much more than it used. The processor's clock is read about once in this time.
const PRECISION: Duration = Duration::from_micros(500);

/// A game whose [`Logic::last_run_time`] is measured.
pub struct Stopwatch {
    logic: Box<dyn Logic>,
    last_run_time: Duration,
    /// When the processor's clock was last read, and what it showed.
    reading: (Instant, Duration),
}

impl Stopwatch {
    pub fn new(logic: Box<dyn Logic>) -> Self {
        Self { logic, last_run_time: Duration::ZERO, reading: (Instant::now(), thread_time()) }
    }
}

impl Logic for Stopwatch {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let began = Instant::now();
        if began - self.reading.0 > PRECISION {
            self.reading = (began, thread_time());
        }
        let result = self.logic.run(entry, args, host);
        self.last_run_time = began.elapsed();
        if self.last_run_time > PRECISION {
            self.last_run_time = self.last_run_time.min(thread_time().saturating_sub(self.reading.1));
        }
        result
    }

    fn last_run_time(&self) -> Duration {
        self.last_run_time
    }

    fn accepts(&self, handler: &str, args: &Cells) -> bool {
        self.logic.accepts(handler, args)
    }

    fn edition(&self) -> zonedb_model::logic::Edition {
        self.logic.edition()
    }

    fn is_paused(&self) -> bool {
        self.logic.is_paused()
    }

    fn is_exported(&self) -> bool {
        self.logic.is_exported()
    }

    fn has_presence_hooks(&self) -> bool {
        self.logic.has_presence_hooks()
    }

    fn handler_name(&self, name: &str, args: &Cells) -> HandlerName {
        self.logic.handler_name(name, args)
    }
}
