//! Bounds a run's work and memory by counting, so that a busy or paused machine rejects nothing.
//!
//! A *step* is a call of one of the game's functions or a turn of one of its loops, which `glances` counts. QuickJS
//! counts *jumps*: every call and branch, and the work of regular expressions. A step includes some of those, and each
//! further one is a step too. QuickJS reports them ten thousand at a time, and its count runs on between calls, so the
//! limit is exact to that many. Large allocations, host functions and built-ins that loop in C are charged as the steps
//! they are worth.
//!
//! An operator is free, however long its strings, and so is the searching that the host does. Against those a
//! server also has a limit of processor time, far above what the steps allow. Only a long run looks at that clock:
//! as its steps are charged, and at its `glances`.
//!
//! A run whose budget is spent is thrown an error that it cannot catch, at the next of those points. No allocation
//! is ever refused, because QuickJS does not survive every refusal. A run that goes on allocating is abandoned by
//! `heap`, and one that goes on computing by the `watchdog`.

use std::cell::Cell;
use std::time::Duration;
use zonedb_model::logic::RunErrorKind;

/// Some tens of milliseconds, during which the node's other shards wait.
pub(crate) const RUN_STEPS: i64 = 1_000_000;
pub(crate) const LOAD_STEPS: i64 = 50 * RUN_STEPS;
/// Processor time. It is far above what the steps allow, so a game that loaded where it was compiled loads on a node.
pub(crate) const LOAD_TIME: Duration = Duration::from_secs(30);
pub(crate) const STACK_BYTES: usize = 384 * 1024;
/// Counted from the heap's size as the run begins, so that one run's garbage never fails the next.
pub(crate) const HEAP_BYTES: usize = 32 << 20;
/// What a run may still allocate once its budget is spent, on its way to a point where it can be thrown an error.
/// It is enough for a host function to finish converting a row.
const RESERVE_BYTES: usize = 4 << 20;
const JUMPS_PER_INTERRUPT: i64 = 10_000;
/// An empty turn takes three jumps: the loop's test, the way back to it, and the counting of the turn.
const JUMPS_PER_RUN_STEP: i64 = 12;
/// Loading has far more steps, and holds up its whole node, so they include less.
const JUMPS_PER_LOAD_STEP: i64 = 2;
const STEPS_PER_LOOK: i64 = 2000;
const BYTES_PER_STEP: usize = 32;
/// QuickJS takes and returns blocks this small for reasons of its own.
const UNCHARGED_BYTES: usize = 4096;
/// The message of the error that QuickJS throws when a run has used up its stack.
pub(crate) const STACK_OVERFLOW: &str = "Maximum call stack size exceeded";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Spent {
    Steps,
    Memory,
    Time,
    Stack,
}

impl Spent {
    pub fn reason(self) -> &'static str {
        match self {
            Self::Steps => "this takes too many steps for one transaction: is there an endless loop?",
            Self::Memory => "this takes too much memory for one transaction",
            Self::Time => "this takes too long for one transaction: is there an endless loop?",
            Self::Stack => STACK_OVERFLOW,
        }
    }

    pub fn kind(self) -> RunErrorKind {
        if self == Self::Time { RunErrorKind::OutOfTime } else { RunErrorKind::OverBudget }
    }
}

/// How long a run may go on, by a clock that should count only this thread's work.
#[derive(Clone, Copy)]
pub struct TimeLimit {
    pub clock: fn() -> Duration,
    pub limit: Duration,
}

#[derive(Default)]
pub(crate) struct Budget {
    pub time_limit: Cell<Option<TimeLimit>>,
    /// Set at the run's first look at the clock.
    deadline: Cell<Option<Duration>>,
    /// The next look is when fewer steps than this are left.
    next_look: Cell<i64>,
    steps_left: Cell<i64>,
    has_glanced: Cell<bool>,
    jumps_per_step: Cell<i64>,
    /// The jumps that the steps so far include, and that QuickJS has not reported.
    jumps_paid: Cell<i64>,
    heap_limit_bytes: Cell<usize>,
    reserve_bytes: Cell<usize>,
    /// Stays set even if the game catches the error.
    spent: Cell<Option<Spent>>,
}

impl Budget {
    /// Begins a run, on a heap that holds `heap_bytes`.
    pub fn refill(&self, steps: i64, heap_bytes: usize) {
        self.steps_left.set(steps);
        self.next_look.set(steps - STEPS_PER_LOOK);
        self.deadline.set(None);
        self.has_glanced.set(false);
        self.jumps_per_step.set(if steps < LOAD_STEPS { JUMPS_PER_RUN_STEP } else { JUMPS_PER_LOAD_STEP });
        self.jumps_paid.set(0);
        self.heap_limit_bytes.set(heap_bytes + HEAP_BYTES);
        self.reserve_bytes.set(RESERVE_BYTES);
        self.spent.set(None);
    }

    /// Gives `act` the steps of a whole run, and charges this run none of them. Its time and its memory still count.
    pub fn apart<T>(&self, act: impl FnOnce() -> T) -> T {
        let shift =
            |steps| [&self.steps_left, &self.next_look].map(|it| it.update(|it| it.saturating_add(steps)));
        let left = self.steps_left.get();
        shift(RUN_STEPS.saturating_sub(left));
        let result = act();
        shift(left.saturating_sub(self.steps_left.get()));
        result
    }

    pub fn spent(&self) -> Option<Spent> {
        self.spent.get()
    }

    /// Whether the run may go on.
    pub fn charge(&self, steps: i64) -> bool {
        self.steps_left.set(self.steps_left.get().saturating_sub(steps));
        if self.steps_left.get() < self.next_look.get() && self.spent().is_none() {
            self.spent.set(self.look());
        }
        self.spent().is_none()
    }

    #[cold]
    fn look(&self) -> Option<Spent> {
        if self.steps_left.get() < 0 {
            return Some(Spent::Steps);
        }
        self.next_look.set((self.steps_left.get() - STEPS_PER_LOOK).max(0));
        self.look_at_clock()
    }

    /// The game has made `turns` more.
    pub fn glance(&self, turns: i64) {
        self.jumps_paid.update(|paid| paid + turns * self.jumps_per_step.get());
        self.charge(turns);
        // The count runs on between calls, so a short run may have one glance.
        if self.has_glanced.replace(true) && self.spent().is_none() {
            self.spent.set(self.look_at_clock());
        }
    }

    fn look_at_clock(&self) -> Option<Spent> {
        let TimeLimit { clock, limit } = self.time_limit.get()?;
        let now = clock();
        let deadline = self.deadline.get().unwrap_or(now + limit);
        self.deadline.set(Some(deadline));
        (now > deadline).then_some(Spent::Time)
    }

    pub fn should_interrupt(&self) -> bool {
        let paid = self.jumps_paid.get().min(JUMPS_PER_INTERRUPT);
        self.jumps_paid.update(|left| left - paid);
        !self.charge(JUMPS_PER_INTERRUPT - paid)
    }

    /// Charges for `bytes` more on a heap that holds `heap_bytes`. Returns false if the run must be abandoned.
    pub fn may_allocate(&self, bytes: usize, heap_bytes: usize) -> bool {
        if self.spent().is_none() {
            let steps = (bytes.saturating_sub(UNCHARGED_BYTES) / BYTES_PER_STEP) as i64;
            if heap_bytes.saturating_add(bytes) > self.heap_limit_bytes.get() || steps > self.steps_left.get()
            {
                self.spent.set(Some(Spent::Memory));
            }
            if self.charge(steps) {
                return true;
            }
        }
        self.reserve_bytes.get().checked_sub(bytes).map(|left| self.reserve_bytes.set(left)).is_some()
    }
}
