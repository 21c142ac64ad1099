//! Holds one kind of run to a share of the thread. Each run is a debt of its function in its zone, and time pays it off.

use std::time::Duration;
use zonedb_model::{FastMap, ShardId};

/// A function that awaits a sweep gets one of so many parts of its turn.
const PARTS: u32 = 4;

/// How a debt is paid off while its zone has a sweep.
#[derive(Clone, Copy, PartialEq)]
pub enum Class {
    Sweep,
    Ordinary,
    /// Its last such run spent its budget on rows that the sweep has yet to rewrite, and will be tried again.
    AwaitingSweep,
}

struct Debt {
    function: String,
    class: Class,
    owed: Duration,
    /// The function has owed more than is allowed since it last owed nothing.
    has_been_over: bool,
}

/// What a [`Debts`] allows.
pub struct Terms {
    /// The share of the thread that one zone's runs may take.
    pub zone_share: f64,
    /// The share that all zones' runs may take together.
    pub total_share: f64,
    /// What a function may owe before any of its runs has to wait.
    pub allowed: Duration,
}

pub struct Debts {
    terms: Terms,
    by_zone: FastMap<ShardId, Vec<Debt>>,
}

impl Debts {
    pub fn new(terms: Terms) -> Self {
        Self { terms, by_zone: FastMap::default() }
    }

    /// Adds to a function's debt. Returns true if that debt is over the allowance for the first time.
    #[cold]
    pub fn charge(&mut self, zone: ShardId, function: &str, class: Class, time: Duration) -> bool {
        let debts = self.by_zone.entry(zone).or_default();
        let index = debts.iter().position(|debt| debt.function == function).unwrap_or_else(|| {
            debts.push(Debt { function: function.into(), class, owed: Duration::ZERO, has_been_over: false });
            debts.len() - 1
        });
        let debt = &mut debts[index];
        (debt.class, debt.owed) = (class, debt.owed + time);
        debt.owed > self.terms.allowed && !std::mem::replace(&mut debt.has_been_over, true)
    }

    /// Divides the share of the time that has passed equally among the zones, and then among each zone's functions.
    /// A sweep gets as much as the zone's other functions together, since they may be slow only until it has ended.
    /// Those that await it try in vain, so each gets only a small part of its turn, and the sweep gets the rest.
    pub fn pay(&mut self, elapsed: Duration) {
        if self.by_zone.is_empty() {
            return;
        }
        let share = self.terms.zone_share.min(self.terms.total_share / self.by_zone.len() as f64);
        self.by_zone.retain(|_, debts| {
            let count = |class| debts.iter().filter(|debt| debt.class == class).count() as u32;
            let (others, awaiting) = ((debts.len() as u32 - 1).max(1), count(Class::AwaitingSweep));
            let has_sweep = count(Class::Sweep) > 0;
            let weight = |debt: &Debt| match debt.class {
                Class::Sweep => others * PARTS + awaiting * (PARTS - 1),
                Class::AwaitingSweep if has_sweep => 1,
                _ => PARTS,
            };
            let payment = elapsed.mul_f64(share) / debts.iter().map(weight).sum::<u32>();
            debts.iter_mut().for_each(|debt| debt.owed = debt.owed.saturating_sub(payment * weight(debt)));
            debts.retain(|debt| !debt.owed.is_zero());
            !debts.is_empty()
        });
    }

    #[inline]
    pub fn owed(&self, zone: ShardId, function: &str) -> Duration {
        let mut debts = self.by_zone.get(&zone).into_iter().flatten();
        debts.find(|debt| debt.function == function).map_or(Duration::ZERO, |debt| debt.owed)
    }

    /// Whether any function of this zone is over the allowance.
    pub fn has_debtor(&self, zone: ShardId) -> bool {
        self.by_zone.get(&zone).into_iter().flatten().any(|debt| debt.owed > self.terms.allowed)
    }

    /// The functions that are over the allowance, with their zones.
    pub fn debtors(&self) -> impl Iterator<Item = (ShardId, &str)> {
        self.by_zone.iter().flat_map(|(zone, debts)| {
            debts.iter().filter(|debt| debt.owed > self.terms.allowed).map(|debt| (*zone, &*debt.function))
        })
    }
}
