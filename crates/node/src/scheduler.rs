//! Shares a node's thread between the scripts of its zones, and leaves time for everything else.
//!
//! The scheduler stands between the shards and the game. It learns what each run took from
//! [`Logic::last_run_time`], and answers [`Logic::must_wait`] by two rules. Nothing that waits is dropped.
//!
//! - **A slice of each turn.** Timers, messages and hooks run for at most [`SLICE`] and one more run. Then the node
//!   sends its heartbeats and reads its input before any script runs again. Zones take turns at the slice.
//! - **A share of the thread.** A slow run is a debt of its function in its zone, which is paid off at the zone's
//!   share of the time that passes. A function that owes too much waits, and the zone's other functions do not.
//!   For a call or `onAdmit`, its heavy callers wait first, so one caller who can make it slow does not take it from the rest.
//!
//! Quick runs incur no debt, so one busy zone may still use a whole node.

use std::time::Duration;
use zonedb_model::logic::{Entry, HandlerName, Host, Logic, RunError};
use zonedb_model::usage::{Usage, WINDOW};
use zonedb_model::{Cells, FastMap, FastSet, Moment, ShardId, Value, rare};

/// How long one turn may spend on scripts that no request asked for.
const SLICE: Duration = Duration::from_millis(5);
/// A run that takes this long is slow. An ordinary one takes a thousandth of it.
const SLOW_RUN: Duration = Duration::from_millis(2);
/// What a function may owe before it has to wait, so that an occasional slow run delays nothing.
const DEBT_ALLOWED: Duration = Duration::from_millis(25);
/// What a function may owe before even its light callers wait. It takes many heavy callers to run up this much.
const DEBT_MAX: Duration = Duration::from_millis(500);
/// The share of the thread that the slow runs of one zone may take, and those of all zones together.
const ZONE_SHARE: f64 = 0.25;
const TOTAL_SHARE: f64 = 0.5;
/// How often a zone with a throttled function looks for work that it may do.
const RETRY_AFTER: Duration = Duration::from_millis(5);

/// Why a zone's scripts are about to run.
#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    /// The backlog gives requests a slice of their own. The usage is the caller's.
    Request(Usage),
    /// Timers, messages, and the hooks of leases that have ended.
    Background,
}

struct Debt {
    function: String,
    owed: Duration,
    /// It has been logged that the function is throttled.
    is_reported: bool,
}

impl Debt {
    fn is_throttled(&self) -> bool {
        self.owed > DEBT_ALLOWED
    }
}

pub struct Scheduler {
    logic: Box<dyn Logic>,
    /// Whose scripts are running, and why.
    current: (ShardId, Work),
    /// The time that runs have taken since it was last charged to anyone.
    run_time: Duration,
    /// How much of the slice has been used.
    used: Duration,
    /// The slice was used up before this poll began.
    is_catching_up: bool,
    /// The zones that have used up a slice. They wait until all the others have had what they wanted.
    yielding: FastSet<ShardId>,
    debts: FastMap<ShardId, Vec<Debt>>,
    paid_at: Moment,
}

impl Scheduler {
    pub fn new(logic: Box<dyn Logic>, now: Moment) -> Self {
        let (used, is_catching_up, yielding, debts) = Default::default();
        Self {
            logic,
            current: (ShardId(0), Work::Background),
            run_time: Duration::ZERO,
            used,
            is_catching_up,
            yielding,
            debts,
            paid_at: now,
        }
    }

    /// Says whose runs follow.
    pub fn begin(&mut self, shard: ShardId, work: Work) {
        self.current = (shard, work);
    }

    /// The time that runs have taken since this was last called.
    pub fn take_run_time(&mut self) -> Duration {
        std::mem::take(&mut self.run_time)
    }

    /// Whether the node must be polled, and its messages sent, before another script runs.
    pub fn is_slice_used(&self) -> bool {
        self.used >= SLICE
    }

    /// Counts the time of a request that has run outside the backlog's slice.
    pub fn use_slice(&mut self, took: Duration) {
        self.used += took;
    }

    /// Pays off debts for the time that has passed.
    pub fn begin_poll(&mut self, now: Moment) {
        self.is_catching_up = self.is_slice_used();
        let elapsed = now - std::mem::replace(&mut self.paid_at, now);
        if !self.debts.is_empty() {
            let for_a_zone = elapsed.mul_f64(ZONE_SHARE.min(TOTAL_SHARE / self.debts.len() as f64));
            self.debts.retain(|_, debts| {
                let payment = for_a_zone / debts.len() as u32;
                debts.iter_mut().for_each(|debt| debt.owed = debt.owed.saturating_sub(payment));
                debts.retain(|debt| !debt.owed.is_zero());
                !debts.is_empty()
            });
        }
    }

    /// A slice that was used up during this poll is renewed only after the next, which knows how late it is.
    pub fn end_poll(&mut self) {
        if self.is_catching_up {
            self.used = Duration::ZERO;
        } else if !self.is_slice_used() {
            self.used = Duration::ZERO;
            self.yielding.clear();
        }
    }

    /// When a zone should next try the background work that it has had to leave.
    pub fn retry_at(&self, shard: ShardId, now: Moment) -> Moment {
        let is_throttled = self.debts.get(&shard).is_some_and(|debts| debts.iter().any(Debt::is_throttled));
        if is_throttled { now + RETRY_AFTER } else { now }
    }

    /// How many functions have to wait, each counted once for every zone in which it does.
    pub fn throttled_count(&self) -> usize {
        self.debts.values().flatten().filter(|debt| debt.is_throttled()).count()
    }

    #[cold]
    fn charge(&mut self, shard: ShardId, function: &str, took: Duration) {
        let debts = self.debts.entry(shard).or_default();
        let index = debts.iter().position(|debt| debt.function == function).unwrap_or_else(|| {
            debts.push(Debt { function: function.into(), owed: Duration::ZERO, is_reported: false });
            debts.len() - 1
        });
        let debt = &mut debts[index];
        debt.owed += took;
        if debt.is_throttled() && !std::mem::replace(&mut debt.is_reported, true) {
            rare!("node: a slow function was throttled");
            tracing::warn!(%shard, function, ?took, "a function takes more than its share of time, and has to wait");
        }
    }
}

impl Logic for Scheduler {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let result = self.logic.run(entry, args, host);
        let ((shard, work), took) = (self.current, self.logic.last_run_time());
        self.run_time += took;
        if took >= SLOW_RUN {
            self.charge(shard, function_of(entry), took);
        }
        if work == Work::Background || took >= SLOW_RUN {
            self.used += took;
        }
        if work == Work::Background && self.is_slice_used() {
            rare!("node: a zone used up the slice for scripts");
            self.yielding.insert(shard);
        }
        result
    }

    fn last_run_time(&self) -> Duration {
        self.logic.last_run_time()
    }

    fn must_wait(&self, entry: Entry) -> bool {
        let (shard, work) = self.current;
        let is_light = |caller: Usage| caller.cores < DEBT_ALLOWED.div_duration_f64(WINDOW);
        let allowed = match (work, entry) {
            (Work::Request(caller), Entry::Call(_) | Entry::Admit) if is_light(caller) => DEBT_MAX,
            _ => DEBT_ALLOWED,
        };
        let is_throttled = |debt: &Debt| debt.owed > allowed && debt.function == function_of(entry);
        work == Work::Background && self.must_yield()
            || self.debts.get(&shard).is_some_and(|debts| debts.iter().any(is_throttled))
    }

    fn must_yield(&self) -> bool {
        let (shard, work) = self.current;
        self.is_slice_used() || work == Work::Background && self.yielding.contains(&shard)
    }

    fn accepts(&self, handler: &str, args: &Cells) -> bool {
        self.logic.accepts(handler, args)
    }

    fn has_presence_hooks(&self) -> bool {
        self.logic.has_presence_hooks()
    }

    fn handler_name(&self, name: &str, args: &Cells) -> HandlerName {
        self.logic.handler_name(name, args)
    }
}

/// The name that a run is charged to. No export can have a hook's.
fn function_of(entry: Entry<'_>) -> &str {
    match entry {
        Entry::Call(name) | Entry::Handler(name) | Entry::Returned(name, _) | Entry::Tick(name) => name,
        Entry::Request(name) | Entry::Replied(name, _) | Entry::Failed(name, _) => name,
        Entry::Connect => "onConnect()",
        Entry::Admit => "onAdmit()",
        Entry::Disconnect => "onDisconnect()",
    }
}
