//! What a node knows of the gateways, by which its writers decide that a player has gone offline,
//! and that a kick has been delivered.

use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::access::{Kick, KickId};
use zonedb_model::map::{LEASE, Map};
use zonedb_model::request::PresenceReport;
use zonedb_model::{GatewayId, Moment, RowId, Timestamp};
use zonedb_shard::Gateways;

/// The last report of each gateway that may be running.
pub struct GatewayReports {
    /// Until then a gateway that is not on the map, and has made no report, may be running all the same.
    map_doubted_until: Moment,
    /// Each with the moment at which it came.
    reports: BTreeMap<GatewayId, (Moment, PresenceReport)>,
    /// For each kick that this node has lately sent: when it last did, and the gateways that have acknowledged it.
    kicks: BTreeMap<KickId, (Moment, BTreeSet<GatewayId>)>,
}

impl GatewayReports {
    /// For a node that has just started. Any gateway may have reported to it a moment before.
    pub fn new(now: Moment) -> Self {
        Self { map_doubted_until: now + LEASE, reports: BTreeMap::new(), kicks: BTreeMap::new() }
    }

    /// Takes no gateway for dead before `until`, since there may have been no directory to put it on the map.
    pub fn doubt_map(&mut self, until: Moment) {
        self.map_doubted_until = self.map_doubted_until.max(until);
    }

    /// A report that overtakes another does no harm, since each says how old it is.
    pub fn record(&mut self, now: Moment, report: PresenceReport) {
        self.reports.insert(report.gateway, (now, report));
    }

    /// Notes that these kicks are being sent. Returns each gateway process that still lacks some, with those.
    pub fn address_kicks(&mut self, now: Moment, map: &Map, kicks: &[Kick]) -> Vec<(GatewayId, Vec<Kick>)> {
        let mut lacking = BTreeMap::<_, BTreeSet<_>>::new();
        for (index, kick) in kicks.iter().enumerate() {
            let (sent, acknowledged) = self.kicks.entry(kick.id).or_default();
            *sent = now;
            for gateway in
                map.gateways.keys().chain(self.reports.keys()).filter(|it| !acknowledged.contains(it))
            {
                lacking.entry(gateway.process()).or_default().insert(index);
            }
        }
        let listed =
            |indexes: BTreeSet<usize>| indexes.into_iter().map(|index| kicks[index].clone()).collect();
        lacking.into_iter().map(|(process, indexes)| (process, listed(indexes))).collect()
    }

    /// A gateway's thread has acknowledged these kicks.
    pub fn on_kicks_taken(&mut self, gateway: GatewayId, kicks: &[KickId]) {
        for kick in kicks {
            self.kicks.entry(*kick).and_modify(|(_, acknowledged)| _ = acknowledged.insert(gateway));
        }
    }

    /// Forgets the gateways that neither the directory nor this node has heard from for the length of a lease.
    pub fn forget_dead(&mut self, now: Moment, map: &Map) {
        // A shard keeps a kick for one lease. Acknowledgements that are forgotten too early only cause a repeat.
        self.kicks.retain(|_, (sent, _)| now - *sent < 2 * LEASE);
        if now >= self.map_doubted_until {
            self.reports
                .retain(|gateway, (came, _)| map.gateways.contains_key(gateway) || now - *came < LEASE);
        }
    }

    /// The gateways as they seem at this moment.
    pub fn view<'a>(&'a self, now: Moment, wall: Timestamp, map: &'a Map) -> impl Gateways + 'a {
        View {
            reports: &self.reports,
            kicks: &self.kicks,
            map,
            is_map_doubted: now < self.map_doubted_until,
            wall,
        }
    }
}

struct View<'a> {
    reports: &'a BTreeMap<GatewayId, (Moment, PresenceReport)>,
    kicks: &'a BTreeMap<KickId, (Moment, BTreeSet<GatewayId>)>,
    map: &'a Map,
    is_map_doubted: bool,
    wall: Timestamp,
}

impl Gateways for View<'_> {
    fn may_be_running(&self, gateway: GatewayId) -> bool {
        self.is_map_doubted || self.map.gateways.contains_key(&gateway) || self.reports.contains_key(&gateway)
    }

    fn have_all_reported_since(&self, time: Timestamp) -> bool {
        // A report that seems to be from the future quotes a clock that has been set back, and proves nothing.
        let is_recent = |gateway| {
            self.reports
                .get(gateway)
                .is_some_and(|(_, report)| (time..=self.wall).contains(&report.made_after))
        };
        // Gateways do not report for a game that has no hooks.
        self.map.game.schema.presence.is_none()
            || self.map.gateways.keys().chain(self.reports.keys()).all(is_recent)
    }

    fn have_all_acknowledged(&self, kick: KickId) -> bool {
        self.kicks.get(&kick).is_some_and(|(_, acknowledged)| {
            self.map.gateways.keys().chain(self.reports.keys()).all(|gateway| acknowledged.contains(gateway))
        })
    }

    fn is_unconfirmed(&self, row: RowId) -> bool {
        let lists = |(_, report): &(Moment, PresenceReport)| report.unconfirmed.binary_search(&row).is_ok();
        self.map.game.schema.presence.is_some() && self.reports.values().any(lists)
    }
}
