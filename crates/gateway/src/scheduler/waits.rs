//! How long a thread's clients now wait for it.

use super::Scheduler;
use std::time::Duration;
use zonedb_model::{Moment, ShardId};

/// The waits of some of a thread's clients.
#[derive(Clone, Copy)]
pub struct Waits {
    /// The mean of their rounds.
    pub round: Duration,
    /// How long ordinary work that does not fit in a sweep, such as a snapshot, waits.
    pub queue: Duration,
}

impl Scheduler {
    /// The waits of the clients that are in no crowd, and those of all clients.
    pub fn waits(&self, now: Moment) -> [Waits; 2] {
        [1, usize::MAX].map(|count| {
            let classes = || self.classes.iter().flat_map(|classes| classes.0.iter().take(count));
            let sweeps = || classes().flat_map(|class| &class.sweeps);
            let total: Duration = sweeps().map(|sweep| sweep.round(now) * sweep.len() as u32).sum();
            Waits {
                round: total.checked_div(sweeps().map(|sweep| sweep.len() as u32).sum()).unwrap_or_default(),
                queue: classes().map(|class| class.queue_wait(now)).max().unwrap_or_default(),
            }
        })
    }

    /// Notes the zone of a client that has just logged in, and is to be served here.
    pub fn note_newcomer(&mut self, zone: ShardId) {
        self.newcomers_in_crowds += u32::from(self.classes[0].of(zone) > 0);
    }

    /// How many of those have joined a crowd since the last call.
    pub fn take_newcomers_in_crowds(&mut self) -> u32 {
        std::mem::take(&mut self.newcomers_in_crowds)
    }
}
