//! Work that grows with a shard's size and cannot be cut into slices, which the driver does on another thread.

use crate::api::Effect;
use crate::context::NodeContext;
use std::fmt;
use std::sync::mpsc::{Receiver, channel};

/// A computation that touches nothing but what it owns.
pub struct Job(Box<dyn FnOnce() + Send>);

impl Job {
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

impl NodeContext {
    /// Works on so many bytes: at once if they are few, and otherwise on another thread.
    pub fn compute<T: Send + 'static>(
        &mut self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Awaited<T> {
        let (sender, receiver) = channel();
        let job = Job(Box::new(move || _ = sender.send(work())));
        if bytes <= self.config.limits.piece_bytes {
            job.run();
        } else {
            zonedb_model::rare!("node: a job is left to another thread");
            self.effects.push(Effect::Offload(job));
        }
        Awaited(receiver)
    }

    /// Frees something on another thread.
    pub fn discard(&mut self, garbage: impl Send + 'static) {
        self.effects.push(Effect::Offload(Job(Box::new(move || drop(garbage)))));
    }
}
