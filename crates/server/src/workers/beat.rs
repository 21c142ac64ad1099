//! One beat for a busy hub and its workers.
//!
//! Threads that each sleep by their own clock make a message wait at every hand-over. So the hub reads all its links, wakes
//! all its workers, writes their calls once they have passed those on, and writes the rest once their turns have ended.
//! A message then waits once. See journal/one-beat.md.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How far a worker has come in the present beat.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Step {
    /// The hub has woken it.
    Woken,
    /// It has passed on the calls of its turn.
    Called,
    /// It has nothing to do before the next beat.
    Resting,
    /// It was at work when the beat began, so nobody waits for it.
    Apart,
}

/// What a hub and its workers know of each other.
pub struct Beat {
    state: Mutex<State>,
    reached: Condvar,
}

struct State {
    /// The time between two beats, while the hub leads them.
    length: Option<Duration>,
    steps: Vec<Step>,
    /// The step for which the hub is waiting.
    awaited: Option<Step>,
}

impl State {
    fn have_all_reached(&self, step: Step) -> bool {
        self.steps.iter().all(|it| *it >= step)
    }
}

impl Beat {
    pub fn new(workers: usize) -> Self {
        let state = State { length: None, steps: vec![Step::Apart; workers], awaited: None };
        Self { state: Mutex::new(state), reached: Condvar::new() }
    }

    /// Begins a beat, in which the hub will wait for the workers that are resting now. It must then wake them.
    pub fn begin(&self, length: Duration) {
        let mut state = self.state();
        state.length = Some(length);
        for step in &mut state.steps {
            *step = if *step == Step::Resting { Step::Woken } else { Step::Apart };
        }
    }

    /// Leaves each worker to its own clock.
    pub fn stop(&self) {
        self.state().length = None;
    }

    /// Blocks the hub until its workers have come so far, or until the deadline.
    pub fn wait_for(&self, step: Step, deadline: Instant) {
        let (mut state, left) = (self.state(), deadline.saturating_duration_since(Instant::now()));
        state.awaited = Some(step);
        let waited = self.reached.wait_timeout_while(state, left, |state| !state.have_all_reached(step));
        waited.expect("no holder of this lock panics").0.awaited = None;
    }

    /// A worker has passed on the calls of its turn.
    pub fn note_called(&self, worker: usize) {
        self.move_on(worker, |step| (step == Step::Woken).then_some(Step::Called));
    }

    /// A worker has nothing to do. Returns the time between two beats, if the hub leads them.
    pub fn rest(&self, worker: usize) -> Option<Duration> {
        self.move_on(worker, |_| Some(Step::Resting))
    }

    /// A worker is about to take a turn, whether or not the hub has woken it.
    pub fn end_rest(&self, worker: usize) {
        self.move_on(worker, |step| (step == Step::Resting).then_some(Step::Apart));
    }

    /// Whether a beat has begun since the worker began to rest.
    pub fn has_ended_rest(&self, worker: usize) -> bool {
        self.state().steps[worker] != Step::Resting
    }

    fn move_on(&self, worker: usize, next: impl FnOnce(Step) -> Option<Step>) -> Option<Duration> {
        let mut state = self.state();
        state.steps[worker] = next(state.steps[worker]).unwrap_or(state.steps[worker]);
        let is_last = state.awaited.is_some_and(|step| state.have_all_reached(step));
        let length = state.length;
        drop(state);
        if is_last {
            self.reached.notify_one();
        }
        length
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of this lock panics")
    }
}

#[test]
fn a_hub_waits_only_for_the_workers_that_its_beat_has_woken() {
    let beat = Beat::new(3);
    let reached = || [Step::Called, Step::Resting].map(|step| beat.state().have_all_reached(step));
    assert_eq!([0, 1].map(|worker| beat.rest(worker)), [None; 2]);
    beat.begin(Duration::from_millis(4));
    assert_eq!(reached(), [false, false]);
    beat.note_called(0);
    assert_eq!(beat.rest(0), Some(Duration::from_millis(4)));
    beat.note_called(2);
    assert_eq!(reached(), [false, false], "a worker that was at work stands in for no other");
    beat.note_called(1);
    assert_eq!(reached(), [true, false]);

    beat.begin(Duration::from_millis(4));
    beat.rest(1);
    assert_eq!(reached(), [false, false], "the end of a late turn counts for no later beat");
    beat.rest(0);
    assert_eq!(reached(), [true, true]);
}
