//! Who pays for the work that no request asks for, and whom a limit therefore slows or refuses.
//!
//! A message is paid for by the caller whose call led to it, or else by the row that sent it. A timer is paid for by the
//! caller who set it. One that repeats, or that no caller set, is paid for by its row's owner, or else by its row.
//!
//! What a payer has lately taken decides whether its next message or timer is set aside (see `delays`). What it has made a
//! server keep can make it a [`QuotaViolation`], and every zone then refuses the calls that would add to that.

use crate::limits::{BLAMED_FOR, HEAVY_TIME, RATION_PERIOD};
use crate::writer::slices::walk;
use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_format::shard::payers::{Payer, QuotaViolation};
use zonedb_model::usage::{Cost, Meter, Usage, WINDOW};
use zonedb_model::{CowMap, FastMap, Key, Moment, RowId, Timestamp, Walk};

/// What callers have cost a shard beside the runs of their calls.
#[derive(Debug, Default)]
pub struct Bill {
    /// For their messages and timers.
    pub work: Vec<(Key, Cost)>,
    /// The bytes of outcomes that are now kept for them, or that no longer are. See `outcomes`.
    pub kept: Vec<(Key, isize)>,
}

/// A writer's accounts.
pub struct Payers {
    /// Each row can be a payer, so this can be as large as the shard.
    ledger: CowMap<Payer, Meter>,
    /// The ledger's time, and what the wall clock read then.
    clock: (Moment, Timestamp),
    /// How many bytes a payer may lately have added to the log.
    pub log_share: usize,
    /// All that the node knows of.
    pub quota_violations: Arc<BTreeSet<QuotaViolation>>,
    /// The rows that have been given too much here.
    pub full_owners: BTreeSet<RowId>,
    pub bill: Bill,
    /// When a run last ran away for each payer, by the ledger's time.
    culprits: FastMap<Payer, Moment>,
    /// What each payer has sent to crowded zones, and since when.
    to_crowded: FastMap<Payer, (Moment, usize)>,
}

impl Default for Payers {
    fn default() -> Self {
        let (ledger, clock, quota_violations, full_owners, bill, culprits, to_crowded) = Default::default();
        Self {
            ledger,
            clock,
            log_share: usize::MAX,
            quota_violations,
            full_owners,
            bill,
            culprits,
            to_crowded,
        }
    }
}

impl Payers {
    /// A clock that has been set back counts as time that has passed, or a payer would wait for it to catch up.
    fn now(&self, wall: Timestamp) -> Moment {
        let (now, then) = self.clock;
        now + (wall - then).max(then - wall).min(BLAMED_FOR)
    }

    pub fn charge(&mut self, payer: Payer, cost: Cost, wall: Timestamp) {
        self.clock = (self.now(wall), wall);
        self.ledger.entry(payer).or_default().charge(self.clock.0, cost);
        if let Payer::Caller(caller) = payer {
            self.bill.work.push((caller, cost));
        }
    }

    fn usage(&self, payer: Payer, wall: Timestamp) -> Usage {
        self.ledger.get(&payer).map(|meter| meter.usage(self.now(wall))).unwrap_or_default()
    }

    pub fn is_beyond_log_share(&self, payer: Payer, wall: Timestamp) -> bool {
        let recent_bytes = || self.usage(payer, wall).bytes_a_second * WINDOW.as_secs_f64();
        self.log_share < usize::MAX && recent_bytes() > self.log_share as f64
    }

    /// Whether its runs have lately taken enough time for others to notice.
    pub fn is_heavy(&self, payer: Payer, wall: Timestamp) -> bool {
        self.usage(payer, wall).cores > HEAVY_TIME.div_duration_f64(WINDOW)
    }

    /// Records that a run for this payer has run away.
    pub fn blame(&mut self, payer: Payer, wall: Timestamp) {
        self.clock = (self.now(wall), wall);
        self.culprits.insert(payer, self.clock.0);
    }

    pub fn is_culprit(&self, payer: Payer, wall: Timestamp) -> bool {
        self.culprits.get(&payer).is_some_and(|blamed| self.now(wall) - *blamed < BLAMED_FOR)
    }

    fn ration_of(&self, payer: Payer, wall: Timestamp) -> (Moment, usize) {
        let now = self.now(wall);
        self.to_crowded
            .get(&payer)
            .copied()
            .filter(|(since, _)| now - *since < RATION_PERIOD)
            .unwrap_or((now, 0))
    }

    /// How much of its ration it has used. See `crowding`.
    pub fn sent_to_crowded(&self, payer: Payer, wall: Timestamp) -> usize {
        self.ration_of(payer, wall).1
    }

    pub fn count_sent_to_crowded(&mut self, payer: Payer, bytes: usize, wall: Timestamp) {
        self.clock = (self.now(wall), wall);
        let (since, sent) = self.ration_of(payer, wall);
        self.to_crowded.insert(payer, (since, sent + bytes));
    }

    /// Forgets those of about `count` more accounts that have decayed away.
    pub fn prune_ledger(&mut self, progress: &mut Walk, count: usize, wall: Timestamp) {
        let now = self.now(wall);
        let spent = walk(&self.ledger, progress, count).into_iter().filter(|(_, it)| it.is_negligible(now));
        for payer in Vec::from_iter(spent.map(|(payer, _)| payer)) {
            self.ledger.remove(&payer);
        }
    }

    pub fn prune(&mut self, wall: Timestamp) {
        let now = self.now(wall);
        self.to_crowded.retain(|_, (since, _)| now - *since < RATION_PERIOD);
        self.culprits.retain(|_, blamed| now - *blamed < BLAMED_FOR);
    }
}
