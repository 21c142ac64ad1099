//! Shares a node's thread between the scripts of its zones, and leaves time for everything else.
//!
//! The scheduler stands between the shards and the game. It learns what each run took from
//! [`Logic::last_run_time`], and makes logic wait by these rules. No call, timer or message that waits is dropped.
//!
//! - **A slice of each turn.** Timers, messages, hooks and ticks run for at most [`SLICE`] and one more run. Then the node
//!   sends its heartbeats and reads its input before any script runs again. Zones take turns at the slice, and ticks
//!   and migrations usually get a much shorter one (see [`ticks`]).
//! - **A share for slow runs.** A function that owes too much for them waits, and the zone's other functions do not.
//!   For a call or `onAdmit`, its heavy callers wait first, so one caller who can make it slow does not take it from the rest.
//! - **A far smaller share for runs that run away**, which are those that use up a whole budget. See [`Suspended`].
//!   A run that has migrated rows counts only as slow, or its debt would outlast the sweep many times over.
//! - **A share for the first tries of start hooks.** Each zone makes only one, so the node's zones have one debt for them.
//!
//! Quick runs incur no debt, so one busy zone may still use a whole node.

mod counts;
mod debts;
mod ticks;

use counts::FunctionCounts;
use debts::{Class, Debts, Terms};
use std::time::Duration;
use ticks::TickShares;
use zonedb_format::functions::FunctionStats;
use zonedb_model::logic::{Entry, Fault, HandlerName, Host, Logic, RunError, Suspended};
use zonedb_model::usage::{Usage, WINDOW};
use zonedb_model::{Cells, FastMap, FastSet, Moment, ShardId, Value, rare};

/// How long one turn may spend on scripts that no request asked for.
const SLICE: Duration = Duration::from_millis(5);
/// A run that takes this long is slow. An ordinary one takes a thousandth of it.
const SLOW_RUN: Duration = Duration::from_millis(2);
/// The allowance lets an occasional slow run delay nothing.
const SLOW: Terms = Terms { zone_share: 0.25, total_share: 0.5, allowed: Duration::from_millis(25) };
/// What a function may owe for slow runs before even its light callers wait. It takes many heavy callers to run up this much.
const DEBT_MAX: Duration = Duration::from_millis(500);
/// A run cannot be interrupted, so it delays every call that comes meanwhile. This share keeps that to under one call in 100.
const RUNAWAY: Terms = Terms { zone_share: 0.005, total_share: 0.005, allowed: DEBT_MAX };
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

pub struct Scheduler {
    logic: Box<dyn Logic>,
    /// Whose scripts are running, and why.
    current: (ShardId, Work),
    /// The time that runs have taken since it was last charged to anyone.
    run_time: Duration,
    /// The part of that which functions other than calls owe for slow runs.
    slow_time: Duration,
    /// How much of the slice has been used.
    used: Duration,
    /// The slice was used up before this poll began.
    is_catching_up: bool,
    /// The zones that have used up a slice. They wait until all the others have had what they wanted.
    yielding: FastSet<ShardId>,
    ticks: TickShares,
    slow: Debts,
    runaway: Debts,
    /// What is owed for the slow first tries of start hooks.
    first_tries: Duration,
    paid_at: Moment,
    counts: FunctionCounts,
}

impl Scheduler {
    pub fn new(logic: Box<dyn Logic>, now: Moment) -> Self {
        let (used, is_catching_up, yielding, ticks, first_tries) = Default::default();
        Self {
            logic,
            current: (ShardId(0), Work::Background),
            run_time: Duration::ZERO,
            slow_time: Duration::ZERO,
            used,
            is_catching_up,
            yielding,
            ticks,
            slow: Debts::new(SLOW),
            runaway: Debts::new(RUNAWAY),
            first_tries,
            paid_at: now,
            counts: FunctionCounts::new(now),
        }
    }

    /// Says whose runs follow.
    pub fn begin(&mut self, shard: ShardId, work: Work) {
        self.current = (shard, work);
    }

    /// The time that runs have taken since this was last called, and the part of it that placement leaves out.
    pub fn take_run_time(&mut self) -> (Duration, Duration) {
        (std::mem::take(&mut self.run_time), std::mem::take(&mut self.slow_time))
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
        self.counts.advance(now);
        self.slow.pay(elapsed);
        self.runaway.pay(elapsed);
        self.first_tries = self.first_tries.saturating_sub(elapsed.mul_f64(SLOW.total_share));
    }

    /// A slice that was used up during this poll is renewed only after the next, which knows how late it is.
    pub fn end_poll(&mut self) {
        self.ticks.end_poll(SLICE);
        if self.is_catching_up {
            self.used = Duration::ZERO;
        } else if !self.is_slice_used() {
            self.used = Duration::ZERO;
            self.yielding.clear();
        }
    }

    /// When a zone should next try the background work that it has had to leave.
    pub fn retry_at(&self, shard: ShardId, now: Moment) -> Moment {
        let is_throttled =
            self.slow.has_debtor(shard) || self.runaway.has_debtor(shard) || !self.first_tries.is_zero();
        if is_throttled && !self.ticks.has_just_asked(shard) { now + RETRY_AFTER } else { now }
    }

    /// How many functions have to wait, each counted once for every zone in which it does.
    pub fn throttled_count(&self) -> usize {
        self.throttled().len()
    }

    fn throttled(&self) -> FastSet<(ShardId, &str)> {
        self.slow.debtors().chain(self.runaway.debtors()).collect()
    }

    /// The figures of each function that has run, and the time that their recent counts cover.
    pub fn function_stats(&self, now: Moment) -> (Vec<FunctionStats>, Duration) {
        let mut throttled = FastMap::<&str, u32>::default();
        self.throttled().into_iter().for_each(|(_, function)| *throttled.entry(function).or_default() += 1);
        let stats = self.counts.stats(now, |function| throttled.get(function).copied().unwrap_or(0));
        (stats, self.counts.recent_span(now))
    }

    #[cold]
    fn charge_slow_run(
        &mut self,
        shard: ShardId,
        entry: Entry,
        took: Duration,
        has_used_budget: bool,
        has_migrated: bool,
    ) {
        let function = function_of(entry);
        let class = match entry {
            Entry::Migration => Class::Sweep,
            // Their debt holds up other players, whose rows may need no sweep.
            Entry::Call(_) | Entry::Admit | Entry::Connect => Class::Ordinary,
            _ if has_used_budget && has_migrated => Class::AwaitingSweep,
            _ => Class::Ordinary,
        };
        // Ticks take fair turns, so their runs harm others only by what they add to the longest turn.
        let owed = if let Entry::Tick(_) = entry { took.saturating_sub(SLICE) } else { took };
        if !matches!(entry, Entry::Call(_)) {
            self.slow_time += owed;
        }
        if !owed.is_zero() && self.slow.charge(shard, function, class, owed) {
            rare!("node: a slow function was throttled");
            tracing::warn!(%shard, function, ?took, "a function takes more than its share of time, and has to wait");
        }
        if has_used_budget && !has_migrated && self.runaway.charge(shard, function, class, took) {
            tracing::warn!(%shard, function, "a function keeps using up its whole budget, and will run only seldom");
        }
        if let Entry::ZoneStart { is_first_try: true, .. } = entry {
            self.first_tries += took;
        }
    }
}

impl Logic for Scheduler {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let result = self.logic.run(entry, args, host);
        let ((shard, work), took) = (self.current, self.logic.last_run_time());
        self.run_time += took;
        self.counts.count_run(function_of(entry), shard, took);
        if took >= SLOW_RUN {
            let has_used_budget = result.as_ref().is_err_and(RunError::has_run_away);
            self.charge_slow_run(shard, entry, took, has_used_budget, host.has_migrated());
        }
        match entry {
            Entry::Tick(_) | Entry::Migration => self.ticks.charge_tick(shard, took),
            _ => self.ticks.charge_other(took),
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

    fn on_fault(&mut self, entry: Entry, fault: Fault) {
        self.counts.count_fault(function_of(entry), self.current.0, fault, self.paid_at);
        self.logic.on_fault(entry, fault);
    }

    fn must_wait(&self, entry: Entry) -> bool {
        let (shard, work) = self.current;
        let is_light = |caller: Usage| caller.cores < SLOW.allowed.div_duration_f64(WINDOW);
        let owed = self.slow.owed(shard, function_of(entry));
        let is_throttled = match (work, entry) {
            (Work::Request(caller), Entry::Call(_) | Entry::Admit) if is_light(caller) => owed > DEBT_MAX,
            // The zones that players are waiting for start before the others.
            (Work::Request(_), Entry::ZoneStart { is_first_try: true, .. }) => self.first_tries > DEBT_MAX,
            (_, Entry::ZoneStart { is_first_try: true, .. }) => !self.first_tries.is_zero(),
            (_, Entry::Tick(_) | Entry::Migration) => owed > SLOW.allowed || !self.ticks.ask(shard),
            _ => owed > SLOW.allowed,
        };
        is_throttled || work == Work::Background && self.must_yield()
    }

    fn suspended(&self, entry: Entry) -> Suspended {
        match self.runaway.owed(self.current.0, function_of(entry)) {
            owed if owed <= RUNAWAY.allowed => Suspended::Nobody,
            owed if owed <= 2 * RUNAWAY.allowed => Suspended::Culprits,
            _ => Suspended::CulpritsAndRows,
        }
    }

    fn must_yield(&self) -> bool {
        let (shard, work) = self.current;
        self.is_slice_used() || work == Work::Background && self.yielding.contains(&shard)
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

/// The name that a run is charged to. No export can have a hook's.
fn function_of(entry: Entry<'_>) -> &str {
    match entry {
        Entry::Call(name) | Entry::Handler(name) | Entry::Returned(name, _) | Entry::Tick(name) => name,
        Entry::Request(name) | Entry::Replied(name, _) | Entry::Failed(name, _) => name,
        Entry::ZoneStart { name, .. } => name,
        Entry::Migration => "migrate()",
        Entry::Connect => "onConnect()",
        Entry::Admit => "onAdmit()",
        Entry::Disconnect => "onDisconnect()",
        Entry::Evict => "onEvict()",
    }
}
