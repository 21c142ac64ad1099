//! The rate limits of each identity, which hold for a whole gateway process.
//!
//! All the threads of a process use one table. Subscriptions take its lock, and one call in `CALLS_AT_ONCE`.

use crate::Limits;
use crate::allowance::Allowance;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use zonedb_model::{FastMap, Key, Moment};
use zonedb_protocol::Subscription;

const PRUNE_EVERY: Duration = Duration::from_secs(1);
/// A connection takes so many calls at a time from its identity's allowance, and gives back the rest when it closes.
pub const CALLS_AT_ONCE: usize = 64;

/// How fast an identity may ask for the things that cost nodes work too.
pub struct Rates {
    pub calls: Allowance,
    pub subscriptions: Allowance,
    pub anchors: Allowance,
    pub zones: Allowance,
    /// The subscriptions that its closed connections were charged for, and got no snapshot of. An edge repeats them
    /// when it brings a client back, and they are not charged again.
    pub interrupted: Vec<Subscription>,
}

impl Rates {
    fn new(limits: &Limits) -> Self {
        Self {
            calls: Allowance::new(
                limits.calls_a_second.saturating_mul(limits.connections),
                (limits.unanswered_calls + CALLS_AT_ONCE) * limits.connections as usize,
            ),
            subscriptions: Allowance::new(limits.subscriptions_a_second, 2 * limits.subscriptions),
            anchors: Allowance::new(limits.anchors as u32, 2 * limits.anchors),
            zones: Allowance::new(limits.zones as u32, 2 * limits.zones),
            interrupted: Vec::new(),
        }
    }

    /// When all that its queries have taken on credit will have been earned.
    pub fn repaid_at(&self) -> Moment {
        self.subscriptions.repaid_at().max(self.anchors.repaid_at()).max(self.zones.repaid_at())
    }

    /// Remembers a closed connection's subscriptions. The identity can have paid for no more than one burst at once.
    pub fn note_interrupted<'a>(&mut self, paid: impl Iterator<Item = &'a Subscription>, limits: &Limits) {
        self.interrupted.extend(paid.cloned());
        self.interrupted.drain(..self.interrupted.len().saturating_sub(2 * limits.subscriptions));
    }
}

/// Every identity's rate limits. Clones share them, and the threads that hold the clones must share a clock.
#[derive(Clone, Default)]
pub struct IdentityRates(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    rates: FastMap<Key, Rates>,
    next_pruning: Moment,
}

impl IdentityRates {
    /// Works on one identity's rates, while no other thread can.
    pub(crate) fn with<T>(&self, identity: Key, limits: &Limits, work: impl FnOnce(&mut Rates) -> T) -> T {
        work(self.table().rates.entry(identity).or_insert_with(|| Rates::new(limits)))
    }

    /// Forgets the identities that have earned back all that they took, unless some thread has just done that.
    pub(crate) fn prune(&self, now: Moment) {
        let mut table = self.table();
        if now >= table.next_pruning {
            table.next_pruning = now + PRUNE_EVERY;
            table.rates.retain(|_, it| {
                [&it.calls, &it.subscriptions, &it.anchors, &it.zones].iter().any(|it| !it.is_full(now))
            });
        }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl std::fmt::Debug for IdentityRates {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("IdentityRates").finish_non_exhaustive()
    }
}
