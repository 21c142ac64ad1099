//! Work that grows with a shard's size and cannot be cut into slices, which the driver does on another thread.

use std::fmt;
use std::sync::mpsc::{Receiver, channel};

/// A computation that touches nothing but what it owns.
pub struct Job(Box<dyn FnOnce() + Send>);

impl Job {
    /// Returns a job that does this work, and the place where its result will be.
    pub(crate) fn new<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> (Self, Awaited<T>) {
        let (sender, receiver) = channel();
        (Self(Box::new(move || _ = sender.send(work()))), Awaited(receiver))
    }

    pub fn run(self) {
        (self.0)()
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a job")
    }
}

/// The result of a job. Nothing says when it is there, so its owner looks from time to time.
pub struct Awaited<T>(Receiver<T>);

impl<T> Awaited<T> {
    pub fn take(&self) -> Option<T> {
        self.0.try_recv().ok()
    }
}
