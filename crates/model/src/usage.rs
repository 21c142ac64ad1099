//! Resource accounting: which identities and zones have lately caused a server's work.
//!
//! Gateways and nodes each keep a [`Ledger`]. They use it to serve light users first and to refuse the heaviest
//! first, and they report its [`Consumer`]s, which `zonedb status` and the console display.

use crate::{FastMap, Key, Moment, ShardId};
use serde::{Deserialize, Serialize};
use std::hash::Hash;
use std::ops::AddAssign;
use std::time::Duration;

/// The time constant of the exponential decay. After this long, a charge counts for 1/e of what it did at first.
pub const WINDOW: Duration = Duration::from_secs(2);
/// How many identities, and how many zones, one server reports.
pub const REPORTED_MAX: usize = 5;
/// Sending or storing this many bytes counts as much as one second of a core.
const BYTES_A_CORE_SECOND: f64 = 200e6;
/// An account whose share of a core has decayed below this is forgotten.
const NEGLIGIBLE_SHARE: f64 = 1e-7;

/// What one piece of work took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The time on the server's thread, measured or estimated from counts of work.
    pub time: Duration,
    /// The bytes that it sent or stored.
    pub bytes: u64,
}

impl Cost {
    /// The time and the bytes together, as one span of time.
    #[inline]
    pub fn total(self) -> Duration {
        self.time + Duration::from_nanos(self.bytes * (1e9 / BYTES_A_CORE_SECOND) as u64)
    }
}

impl AddAssign for Cost {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.time += other.time;
        self.bytes += other.bytes;
    }
}

/// A rate of consumption, as an exponentially weighted average over about [`WINDOW`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Seconds of a thread's time for each second.
    pub cores: f64,
    /// Bytes sent or stored each second.
    pub bytes_a_second: f64,
}

impl Usage {
    /// The time and the bytes together, as a fraction of one core. Accounts are ranked by this.
    pub fn share(self) -> f64 {
        self.cores + self.bytes_a_second / BYTES_A_CORE_SECOND
    }

    fn decayed(self, span: Duration) -> Self {
        let factor = (-span.div_duration_f64(WINDOW)).exp();
        Self { cores: self.cores * factor, bytes_a_second: self.bytes_a_second * factor }
    }
}

/// The usage of one account.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    usage: Usage,
    as_of: Moment,
}

impl Meter {
    /// Adds work that was done at `now`.
    pub fn charge(&mut self, now: Moment, cost: Cost) {
        (self.usage, self.as_of) = (self.usage(now), self.as_of.max(now));
        self.usage.cores += cost.time.div_duration_f64(WINDOW);
        self.usage.bytes_a_second += cost.bytes as f64 / WINDOW.as_secs_f64();
    }

    /// Whether it has decayed so far that its account may be forgotten.
    pub fn is_negligible(&self, now: Moment) -> bool {
        self.usage(now).share() < NEGLIGIBLE_SHARE
    }

    /// The usage as of `now`.
    pub fn usage(&self, now: Moment) -> Usage {
        if now <= self.as_of { self.usage } else { self.usage.decayed(now - self.as_of) }
    }
}

/// The usage of many accounts. An account outlives its connections, and is forgotten only when it has decayed away.
#[derive(Clone, Debug)]
pub struct Ledger<K> {
    meters: FastMap<K, Meter>,
    total: Meter,
}

impl<K> Default for Ledger<K> {
    fn default() -> Self {
        Self { meters: FastMap::default(), total: Meter::default() }
    }
}

impl<K: Copy + Ord + Hash> Ledger<K> {
    /// Adds work that was done for `account` at `now`.
    pub fn charge(&mut self, now: Moment, account: K, cost: Cost) {
        self.meters.entry(account).or_default().charge(now, cost);
        self.total.charge(now, cost);
    }

    /// The usage of one account, which is zero if the ledger does not have it.
    pub fn usage(&self, now: Moment, account: K) -> Usage {
        self.meters.get(&account).map(|meter| meter.usage(now)).unwrap_or_default()
    }

    /// Fetches an account from memory. It has no effect but on speed.
    pub fn prefetch(&self, account: K) {
        self.meters.get(&account).inspect(|meter| crate::prefetch(*meter));
    }

    /// The usage of all accounts together.
    pub fn total(&self, now: Moment) -> Usage {
        self.total.usage(now)
    }

    /// Every account with its usage, in an order that repeats from run to run.
    pub fn iter(&self, now: Moment) -> impl Iterator<Item = (K, Usage)> {
        self.meters.iter().map(move |(account, meter)| (*account, meter.usage(now)))
    }

    /// Up to `count` accounts, the heaviest first. It takes time in proportion to the number of accounts.
    pub fn heaviest(&self, now: Moment, count: usize) -> Vec<(K, Usage)> {
        let order = |a: &(K, Usage), b: &(K, Usage)| b.1.share().total_cmp(&a.1.share()).then(a.0.cmp(&b.0));
        let mut accounts: Vec<_> = self.iter(now).collect();
        if accounts.len() > count {
            accounts.select_nth_unstable_by(count, order);
            accounts.truncate(count);
        }
        accounts.sort_unstable_by(order);
        accounts
    }

    /// Forgets the accounts that have decayed away. Call it about once a second to bound the ledger's memory.
    pub fn prune(&mut self, now: Moment) {
        self.meters.retain(|_, meter| !meter.is_negligible(now));
    }
}

impl<K: Copy + Ord + Hash + Into<Account>> Ledger<K> {
    /// The [`REPORTED_MAX`] heaviest accounts, for a server's report.
    pub fn report(&self, now: Moment) -> impl Iterator<Item = Consumer> + use<K> {
        let heaviest = self.heaviest(now, REPORTED_MAX);
        heaviest.into_iter().map(|(account, usage)| Consumer { account: account.into(), usage })
    }
}

/// Who or what is charged. One piece of work is usually charged both to an identity and to a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Account {
    /// A signed-in player or a guest.
    Identity(Key),
    /// A zone.
    Zone(ShardId),
}

impl From<Key> for Account {
    fn from(identity: Key) -> Self {
        Self::Identity(identity)
    }
}

impl From<ShardId> for Account {
    fn from(zone: ShardId) -> Self {
        Self::Zone(zone)
    }
}

/// One of a server's heaviest accounts, as it reports it to operators.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Consumer {
    /// Who or what is charged.
    pub account: Account,
    /// What it has lately taken of that server.
    pub usage: Usage,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_charges_read_as_their_rate_and_decay_away_once_they_stop() {
        let (mut ledger, mut now) = (Ledger::default(), Moment(0));
        for _ in 0..2000 {
            now = now + Duration::from_millis(10);
            ledger.charge(now, Key(1), Cost { time: Duration::from_millis(1), bytes: 0 });
            ledger.charge(now, Key(2), Cost { time: Duration::ZERO, bytes: 1_000_000 });
            ledger.charge(now, Key(3), Cost { time: Duration::from_micros(1), bytes: 10 });
        }
        let heaviest = ledger.heaviest(now, 2);
        let percents: Vec<_> =
            heaviest.iter().map(|(key, it)| (key.0, (it.share() * 100.0) as u32)).collect();
        assert_eq!(percents, [(2, 50), (1, 10)]);
        assert!((0.59..0.61).contains(&ledger.total(now).share()));
        ledger.prune(now + 20 * WINDOW);
        assert_eq!(ledger.iter(now).count(), 0);
    }
}
