//! Who has taken too much of some server's memory, and is therefore refused more by every zone.
//!
//! A message or a row transfer is made in one zone and takes memory in another. So a node tells all the others of the quota violations that its
//! shards have, again and again for as long as they last. It also adds up the outcomes that its shards keep for each caller.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::{FastMap, Key, Moment};
use zonedb_shard::{Limits, QuotaViolation};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A quota violation is forgotten if it has not been heard of for this long.
const HEARD_FOR: Duration = Duration::from_secs(1);
/// A shard forgets an outcome within two of its periods, so nobody owes for longer.
const QUOTAS_OWED_MAX: usize = 3;

#[derive(Default)]
pub struct QuotaViolations {
    /// What writers are lent.
    pub all: Arc<BTreeSet<QuotaViolation>>,
    heard: BTreeMap<QuotaViolation, Moment>,
    /// The bytes of outcomes that each caller owes for. One quota is paid off in the time for which outcomes are kept.
    owed: FastMap<Key, usize>,
    reviewed_at: Moment,
}

impl QuotaViolations {
    /// Takes a shard's word that it keeps more, or less, for a caller.
    pub fn on_kept(&mut self, caller: Key, bytes: isize, limits: &Limits) {
        let (quota, owed) = (limits.call_bytes_per_caller, self.owed.entry(caller).or_default());
        let was_over = *owed > quota;
        *owed = owed.saturating_add_signed(bytes).min(quota.saturating_mul(QUOTAS_OWED_MAX));
        match (was_over, *owed > quota) {
            (false, true) => _ = Arc::make_mut(&mut self.all).insert(QuotaViolation::Outcomes(caller)),
            (true, false) => _ = Arc::make_mut(&mut self.all).remove(&QuotaViolation::Outcomes(caller)),
            _ => {}
        }
    }

    /// They take effect at the next review.
    pub fn hear(&mut self, now: Moment, quota_violations: &[QuotaViolation]) {
        self.heard.extend(quota_violations.iter().map(|quota_violation| (*quota_violation, now)));
    }

    pub fn is_review_due(&self, now: Moment) -> bool {
        now - self.reviewed_at >= REVIEW_EVERY
    }

    pub fn review(&mut self, now: Moment, limits: &Limits) {
        let (quota, elapsed) = (limits.call_bytes_per_caller, now - self.reviewed_at);
        let paid = (quota as f64 * elapsed.div_duration_f64(limits.session_life)).ceil() as usize;
        self.reviewed_at = now;
        self.owed.retain(|_, owed| {
            *owed = owed.saturating_sub(paid);
            *owed > 0
        });
        self.heard.retain(|_, at| now - *at < HEARD_FOR);
        let debtors = self
            .owed
            .iter()
            .filter(|(_, owed)| **owed > quota)
            .map(|(key, _)| QuotaViolation::Outcomes(*key));
        let all = debtors.chain(self.heard.keys().copied()).collect();
        if *self.all != all {
            self.all = Arc::new(all);
        }
    }
}
