//! What a thread tells the directory of each zone: the work that it does for the zone, and how late that leaves its clients.

use super::Scheduler;
use crate::Config;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::map::Crowd;
use zonedb_model::usage::{Cost, Ledger};
use zonedb_model::{FastMap, Moment, ShardId};
use zonedb_views::work::time_to_mirror;

/// A zone is busy from this part of the rate at which calls may be refused, so its writer knows its watchers by then.
const BUSY_ONE_IN: u32 = 4;

impl Scheduler {
    /// Charges what a zone's feed has brought.
    pub fn charge_mirror(&mut self, now: Moment, zone: ShardId, cost: Cost) {
        self.charge_zone(now, zone, cost);
        self.mirrors.charge(now, zone, cost);
    }

    /// The zones that change so often that their callers may be what makes frames late, with the work that each feed brings
    /// in a second.
    pub fn busy_zones(&self, now: Moment, config: &Config) -> FastMap<ShardId, Duration> {
        let least = time_to_mirror(config.least_calls_a_second.div_ceil(BUSY_ONE_IN) as usize);
        let work = self.mirrors.iter(now).map(|(zone, usage)| (zone, Duration::from_secs_f64(usage.share())));
        work.filter(|(_, work)| *work >= least).collect()
    }

    /// Takes the zone of each client. Returns those zones, and the others whose feeds have lately brought work.
    pub fn zone_demands(
        &mut self,
        now: Moment,
        clients: impl Iterator<Item = ShardId>,
        config: &Config,
    ) -> Vec<Crowd> {
        self.mirrors.prune(now);
        let mut counts = BTreeMap::from_iter(self.mirrors.iter(now).map(|(zone, _)| (zone, 0)));
        clients.for_each(|zone| *counts.entry(zone).or_default() += 1);
        let crowd = |(zone, clients)| {
            let work = |ledger: &Ledger<ShardId>| Duration::from_secs_f64(ledger.usage(now, zone).share());
            let ticks = self.round_in(now, zone).div_duration_f64(config.longest_tick);
            let round_percent = (100.0 * ticks).round() as u16;
            Crowd { zone, clients, work: work(&self.zones), mirror_work: work(&self.mirrors), round_percent }
        };
        counts.into_iter().map(crowd).collect()
    }

    /// The mean time between two turns of a client in this zone.
    fn round_in(&self, now: Moment, zone: ShardId) -> Duration {
        let sweeps = || self.classes.iter().flat_map(|classes| &classes.0[classes.of(zone)].sweeps);
        let total: Duration = sweeps().map(|sweep| sweep.round(now) * sweep.len() as u32).sum();
        let clients = sweeps().map(|sweep| sweep.len() as u32).sum();
        total.checked_div(clients).unwrap_or_default().max(self.tick.length().min(super::sweep::FAST_TICK))
    }
}
