//! What a node knows of the gateways, by which its writers decide that a player has gone offline,
//! and that a kick has been delivered.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::map::{GATEWAY_TIMEOUT, Map, WELCOME_WAIT_MAX};
use zonedb_format::request::{NodeClock, PresenceReport};
use zonedb_model::access::{Kick, KickId};
use zonedb_model::planted::Bug;
use zonedb_model::{GatewayId, LEASE, Moment, NodeId, RowId, Timestamp};
use zonedb_shard::Gateways;

/// The directory takes a gateway off the map after a `LEASE` of silence. This is the rest of its `GATEWAY_TIMEOUT`.
const AFTER_REMOVAL: Duration = GATEWAY_TIMEOUT.saturating_sub(LEASE);
/// A gateway counts as heard for the time of three reports.
const HEARD_FOR: Duration = Duration::from_millis(1500);
/// A report proves nothing about a player who has come back since it was made. One is up to a second old by the next.
const REPORT_LASTS: Duration = Duration::from_secs(2);

/// The gateways that may have served a player within the last `LEASE`.
pub struct GatewayReports {
    /// Both of the node's clocks at its start.
    started: (Moment, Timestamp),
    /// Until then a gateway that is not on the map, and has made no report, may be running all the same.
    map_doubted_until: Moment,
    /// For each kick that this node has lately sent: when it last did, and the gateways that have acknowledged it.
    kicks: BTreeMap<KickId, (Moment, BTreeSet<GatewayId>)>,
    /// Whether the directory has confirmed the map since the start. A saved map may lack gateways that rely on this node.
    has_confirmed_map: bool,
    known: BTreeMap<GatewayId, Known>,
    /// The players that this node's writers are about to see off. Every answer to a report lists them.
    leaving: RefCell<BTreeMap<RowId, Warning>>,
}

struct Warning {
    /// Every answer after this time has had it.
    since: NodeClock,
    /// When a writer last asked for it. It outlasts the row's stay, since a row that keeps moving may come back.
    renewed: Moment,
}

#[derive(Default)]
struct Known {
    awaited_until: Moment,
    /// Its last report, with the moment at which that came.
    report: Option<(Moment, PresenceReport)>,
    /// The last node that passed on a report of it, and when.
    relay: Option<(Moment, NodeId)>,
}

/// How to reach a gateway, besides by its own link.
pub enum Detour {
    Needless,
    Through(NodeId),
    Unknown,
}

impl GatewayReports {
    /// For a node that has just started. Any gateway may have reported to it a moment before.
    pub fn new(now: Moment, wall: Timestamp) -> Self {
        Self {
            started: (now, wall),
            map_doubted_until: now + GATEWAY_TIMEOUT,
            has_confirmed_map: false,
            kicks: BTreeMap::new(),
            known: BTreeMap::new(),
            leaving: RefCell::default(),
        }
    }

    /// Does not trust the map before `until`, since there may have been no directory to put a gateway on it.
    pub fn doubt_map(&mut self, until: Moment) {
        self.map_doubted_until = self.map_doubted_until.max(until + AFTER_REMOVAL);
    }

    pub fn clock(&self, now: Moment) -> NodeClock {
        self.started.1 + (now - self.started.0)
    }

    /// The players of whose seeing off the gateways are being warned.
    pub fn leaving(&self) -> Vec<RowId> {
        self.leaving.borrow().keys().copied().collect()
    }

    /// A report that overtakes another does no harm, since each says how old it is.
    pub fn record(&mut self, now: Moment, report: PresenceReport, relay: Option<NodeId>) {
        self.leaving.get_mut().retain(|row, _| report.unconfirmed.binary_search(row).is_err());
        let known = self.known.entry(report.gateway).or_default();
        (known.awaited_until, known.report) = (now + GATEWAY_TIMEOUT, Some((now, report)));
        known.relay = relay.map(|node| (now, node)).or(known.relay);
    }

    pub fn detour_to(&self, now: Moment, gateway: GatewayId) -> Detour {
        match self.known.get(&gateway) {
            Some(Known { relay: Some((came, node)), .. }) if now - *came < HEARD_FOR => {
                Detour::Through(*node)
            }
            Some(Known { report: Some((came, _)), .. }) if now - *came < HEARD_FOR => Detour::Needless,
            _ => Detour::Unknown,
        }
    }

    /// Notes that these kicks are being sent. Returns each gateway process that still lacks some, with those.
    pub fn address_kicks(&mut self, now: Moment, map: &Map, kicks: &[Kick]) -> Vec<(GatewayId, Vec<Kick>)> {
        let mut lacking = BTreeMap::<_, BTreeSet<_>>::new();
        for (index, kick) in kicks.iter().enumerate() {
            let (sent, acknowledged) = self.kicks.entry(kick.id).or_default();
            *sent = now;
            for gateway in
                map.gateways.keys().chain(self.known.keys()).filter(|it| !acknowledged.contains(it))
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

    /// Forgets the gateways that neither the directory nor this node has heard for a `GATEWAY_TIMEOUT`.
    pub fn forget_dead(&mut self, now: Moment, map: &Map, is_map_confirmed: bool) {
        self.has_confirmed_map |= is_map_confirmed;
        // Gateways do not report for a game that has no hooks.
        for gateway in map.gateways.keys().take_while(|_| map.game.schema.presence.is_some()) {
            let known = self.known.entry(*gateway).or_default();
            known.awaited_until = known.awaited_until.max(now + AFTER_REMOVAL);
        }
        // A shard keeps a kick for one lease. Acknowledgements that are forgotten too early only cause a repeat.
        self.kicks.retain(|_, (sent, _)| now - *sent < 2 * LEASE);
        self.leaving.get_mut().retain(|_, warning| now - warning.renewed < LEASE);
        if now >= self.map_doubted_until {
            self.known.retain(|_, known| now < known.awaited_until);
        }
    }

    /// The gateways as they seem at this moment.
    pub fn view<'a>(&'a self, now: Moment, wall: Timestamp, map: &'a Map) -> impl Gateways + 'a {
        View { reports: self, map, now, wall }
    }

    fn of(&self, gateway: GatewayId) -> Option<&(Moment, PresenceReport)> {
        self.known.get(&gateway)?.report.as_ref()
    }
}

struct View<'a> {
    reports: &'a GatewayReports,
    map: &'a Map,
    now: Moment,
    wall: Timestamp,
}

impl View<'_> {
    fn has_hooks(&self) -> bool {
        self.map.game.schema.presence.is_some()
    }

    /// Whether it said that it was stopping, so long ago that all its players have been away for a `LEASE`.
    fn has_stopped(&self, gateway: GatewayId) -> bool {
        self.reports
            .of(gateway)
            .is_some_and(|(came, report)| report.is_stopping && self.now - *came >= GATEWAY_TIMEOUT)
    }

    /// The gateways that may have players. Some come twice.
    fn awaited(&self) -> impl Iterator<Item = GatewayId> {
        let all = self.map.gateways.keys().chain(self.reports.known.keys());
        all.copied().filter(|gateway| !self.has_stopped(*gateway))
    }
}

impl Gateways for View<'_> {
    fn now(&self) -> Moment {
        self.now
    }

    fn is_heard(&self, gateway: GatewayId) -> bool {
        match self.has_hooks() {
            true => self.reports.of(gateway).is_some_and(|(came, _)| self.now - *came < HEARD_FOR),
            false => self.map.gateways.contains_key(&gateway),
        }
    }

    fn may_be_running(&self, gateway: GatewayId) -> bool {
        let is_known = self.map.gateways.contains_key(&gateway) || self.reports.known.contains_key(&gateway);
        (is_known || self.now < self.reports.map_doubted_until) && !self.has_stopped(gateway)
    }

    fn have_all_reported_since(&self, time: Timestamp) -> bool {
        let is_recent = |(came, report): &(Moment, PresenceReport)| {
            let age = (self.wall - report.made_after).max(self.now - *came);
            // A report that seems to be from the future quotes a clock that has been set back, and proves nothing.
            (time..=self.wall).contains(&report.made_after)
                && (age <= REPORT_LASTS || Bug::TrustOldReports.is_planted())
        };
        let has_reported = |gateway| self.reports.of(gateway).is_some_and(is_recent);
        !self.has_hooks() || self.reports.has_confirmed_map && self.awaited().all(has_reported)
    }

    fn warn_of_leaving(&self, row: RowId) -> bool {
        let (clock, mut leaving) = (self.reports.clock(self.now), self.reports.leaving.borrow_mut());
        let warning = leaving.entry(row).or_insert(Warning { since: clock, renewed: self.now });
        warning.renewed = self.now;
        let heeds = |(_, report): &(Moment, PresenceReport)| {
            let is_in_force = clock - report.warned_at < WELCOME_WAIT_MAX;
            warning.since < report.warned_at && report.warned_at <= clock && is_in_force
        };
        let is_excused = !self.has_hooks() || Bug::TrustOldReports.is_planted();
        is_excused || self.awaited().all(|gateway| self.reports.of(gateway).is_some_and(heeds))
    }

    fn withdraw_warning(&self, row: RowId) {
        self.reports.leaving.borrow_mut().remove(&row);
    }

    fn have_all_acknowledged(&self, kick: KickId) -> bool {
        let acknowledged = self.reports.kicks.get(&kick).map(|(_, gateways)| gateways);
        acknowledged.is_some_and(|gateways| self.awaited().all(|gateway| gateways.contains(&gateway)))
    }

    fn is_unconfirmed(&self, row: RowId) -> bool {
        let mut reports = self.reports.known.values().filter_map(|known| known.report.as_ref());
        self.has_hooks()
            && reports
                .any(|(_, it)| it.unconfirmed.binary_search(&row).is_ok() && !self.has_stopped(it.gateway))
    }
}
