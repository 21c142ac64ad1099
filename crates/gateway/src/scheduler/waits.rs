//! How long a thread's clients now wait for it.

use super::{Class, Scheduler, Standing};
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

    /// The longest that the clients of any class now wait for a turn.
    pub fn longest_wait(&self, now: Moment) -> Duration {
        self.all_classes().filter(|class| class.len() > 0).map(|it| it.wait(now)).max().unwrap_or_default()
    }

    /// Gives how long a client now waits for this thread. What only that client or its edge has caused is left out.
    pub fn wait_by_standing(&self, now: Moment) -> impl Fn(&Standing) -> Duration {
        let in_sweeps = |class: &Class| class.sweeps[0].wait(now).max(class.sweeps[1].wait(now));
        let waits = self.classes.each_ref().map(|classes| Vec::from_iter(classes.0.iter().map(in_sweeps)));
        move |it| {
            let is_queued = it.is_queued && !(it.is_heavy || it.is_arriving || it.is_postponed);
            let in_queue = if is_queued { now - it.promptness.served_at } else { Duration::ZERO };
            waits[usize::from(it.is_guest)][usize::from(it.class)].max(in_queue)
        }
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
