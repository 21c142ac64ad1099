//! The thread that decodes large snapshots and frees large structures, so that the node's loop need not.

use std::sync::mpsc::{Sender, channel};
use zonedb_node::Job;
use zonedb_storage::threads;

/// Its thread ends once it has been dropped and has run all its jobs.
pub struct Worker(Sender<Job>);

impl Worker {
    pub fn start() -> std::io::Result<Self> {
        let (sender, jobs) = channel();
        std::thread::Builder::new().name("worker".into()).spawn(move || {
            threads::use_spare_time();
            jobs.into_iter().for_each(Job::run);
        })?;
        Ok(Self(sender))
    }

    pub fn run(&self, job: Job) {
        self.0.send(job).expect("the worker runs for as long as its node");
    }
}
