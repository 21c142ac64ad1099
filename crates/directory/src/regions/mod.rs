//! Which gateways serve the clients of each zone.
//!
//! A gateway mirrors its zones and those around them, so its region should be compact. Every change hands clients
//! over, so changes should be few and local. Regions are first cut from a curve, and from then on mended: borders
//! shift, and the world is cut afresh only when mending would fail, or would move more clients.
//!
//! Nothing else moves load between gateways. The plans are made on a *goal*, which the map follows in small `steps`. They
//! weigh processes by their `capacities` and zones by their `loads`, and every zone has `standbys`.

mod capacities;
mod loads;
mod mirrors;
mod standbys;
mod steps;
mod territory;

use crate::news::{News, SILENT_AFTER};
use capacities::{Capacities, Verdict};
use loads::ZoneCosts;
use std::collections::BTreeMap;
use std::time::Duration;
use territory::Territory;
use zonedb_format::map::{Edit, GatewayCapacities, GatewayReport, Map, Share};
use zonedb_model::{GatewayId, Moment, ShardId, rare};

/// The owners of each zone.
type Regions = BTreeMap<ShardId, Vec<Share>>;

/// How closely the gateways are evened out, in parts of the mean load.
const TOO_BUSY: f64 = 1.10;
const EVEN_ENOUGH: f64 = 0.06;
/// A new plan must take this much off the busiest gateway, or add it to the idlest.
const WORTH_IT: f64 = 0.03;
/// Regions are mended when a gateway is too busy, or has less than half the mean,
/// by more than this many clients: a handful are not worth moving,
const SLACK_CLIENTS: f64 = 32.0;
/// for this long. While clients are handed over, two gateways may both count them.
const UNEVEN_FOR: Duration = Duration::from_millis(1400);
/// Nothing is evened out while a report is this late. If that gateway is dead, others count its clients too.
/// Among many slow gateways some report is always late, so a plan waits no longer than it takes to find one dead.
const LATE_AFTER: Duration = Duration::from_millis(1300);
/// A fresh cut is more even and more compact, so it may move this many times as many clients as shifting would.
const CUT_PREMIUM: f64 = 1.25;
/// Shifting leaves regions ragged, so those made for a crowd this many times smaller are cut afresh. As a world fills,
/// that comes to a few hand-overs for each client in all. It goes by the whole crowd and not by a gateway's part of it,
/// since a cut moves most clients, and the survivors of a failure have no time for that.
const OUTGROWN: f64 = 1.5;
/// Among hundreds of gateways shifting always leaves one a little uneven. It has failed only beyond this.
const FAILED: f64 = 1.25;
/// The clients of one step have been handed over by the next.
const STEP_EVERY: Duration = Duration::from_millis(900);

#[derive(Default)]
pub struct Surveyor {
    capacities: Capacities,
    costs: ZoneCosts,
    /// The regions that the map is to have. A new writer of the directory begins with those that it has.
    goal: Regions,
    next_step: Moment,
    uneven_since: Option<Moment>,
    /// The least load of all zones together since the last cut.
    least_total: Option<f64>,
}

impl Surveyor {
    pub fn recall(&mut self, now: Moment, capacities: &GatewayCapacities) {
        self.capacities = Capacities::recall(now, capacities);
    }

    pub fn capacities(&self) -> GatewayCapacities {
        self.capacities.lowered()
    }

    pub fn plan(&mut self, now: Moment, map: &Map, news: &News) -> Vec<Edit> {
        let awaited = |id| !news.has_heard(id) && news.gateway_silence(now, id) <= SILENT_AFTER;
        let is_open = |report: &&GatewayReport| {
            !report.url.is_empty() && news.gateway_silence(now, report.id) <= SILENT_AFTER
        };
        let (serving, gone): (Vec<_>, Vec<_>) = news.gateways().partition(is_open);
        if serving.is_empty() || map.gateways.keys().copied().any(awaited) {
            return Vec::new();
        }
        let verdict = self.capacities.update(now, &serving);
        let capacities = serving.iter().map(|report| (report.id, self.capacities.of(report.id)));
        let capacities: BTreeMap<_, _> = capacities.filter(|(_, capacity)| *capacity > 0.0).collect();
        if map.is_small() {
            let share = |(id, capacity): (&GatewayId, &f64)| Share::of_part(*id, *capacity);
            let shares: Vec<_> = capacities.iter().map(share).collect();
            return edits(map, map.world.grid.shards().map(|zone| (zone, shares.clone())));
        }
        let loads = self.costs.loads(now, map, &serving, &gone);
        let mut owners: Regions =
            map.regions.keys().map(|zone| (*zone, map.owners(*zone).collect())).collect();
        if self.goal.is_empty() {
            self.goal.clone_from(&owners);
        }
        let territory = Territory::new(map.world.grid, &self.goal, &capacities, &loads);
        let has_late_report = serving.iter().any(|it| news.gateway_silence(now, it.id) > LATE_AFTER);
        if let Some(territory) = self.redraw(now, territory, verdict, has_late_report) {
            (self.goal, self.uneven_since) = (territory.regions(), None);
        }
        if owners.is_empty() {
            owners.clone_from(&self.goal);
        } else if now >= self.next_step {
            let step =
                steps::next(map, &self.goal, &loads.clients, &Vec::from_iter(serving.iter().map(|it| it.id)));
            self.next_step = if step.is_empty() { now } else { now + STEP_EVERY };
            owners.extend(step);
        }
        for (zone, standbys) in standbys::choose(map, &owners, &loads.clients, &capacities) {
            owners.entry(zone).or_default().extend(standbys.into_iter().map(Share::standby));
        }
        edits(map, owners.into_iter())
    }

    /// Returns a new goal, if one is due.
    fn redraw(
        &mut self,
        now: Moment,
        mut territory: Territory,
        Verdict { has_changed: has_new_capacity, is_busy }: Verdict,
        has_late_report: bool,
    ) -> Option<Territory> {
        let least_total = self.least_total.get_or_insert(f64::MAX);
        *least_total = if is_busy { territory.total() } else { least_total.min(territory.total()) };
        let has_few_clients = territory.mean() <= SLACK_CLIENTS;
        if self.goal.is_empty() || has_few_clients && (territory.has_idle_gateway() || has_new_capacity) {
            let before = territory.clone();
            territory.cut();
            log_plan("first cut", &before, &territory);
            return Some(territory);
        }
        if territory.has_orphans() {
            rare!("a gone gateway's zones spread");
            let before = territory.clone();
            territory.adopt_orphans();
            log_plan("orphans adopted", &before, &territory);
            let evened = is_uneven(&territory, TOO_BUSY).then(|| even_out(&territory, least_total));
            return evened.flatten().or(Some(territory));
        }
        self.uneven_since = is_uneven(&territory, TOO_BUSY).then(|| self.uneven_since.unwrap_or(now));
        let wait = if has_late_report { UNEVEN_FOR + SILENT_AFTER } else { UNEVEN_FOR };
        self.uneven_since.take_if(|since| has_new_capacity || now - *since >= wait)?;
        even_out(&territory, least_total)
    }
}

/// The edits that give these zones these shares.
fn edits(map: &Map, regions: impl Iterator<Item = (ShardId, Vec<Share>)>) -> Vec<Edit> {
    let changed = regions.filter(|(zone, shares)| map.regions.get(zone) != Some(shares));
    changed.map(|(zone, shares)| Edit::Region(zone, shares)).collect()
}

fn is_uneven(territory: &Territory, too_busy: f64) -> bool {
    let (least, most) = territory.extremes();
    most > territory.mean() * too_busy + SLACK_CLIENTS || least < territory.mean() / 2.0 - SLACK_CLIENTS / 2.0
}

/// Returns more even regions, if they are worth their hand-overs.
fn even_out(territory: &Territory, least_total: &mut f64) -> Option<Territory> {
    let (least, most) = territory.extremes();
    let (mut shifted, mut cut) = (territory.clone(), territory.clone());
    shifted.shift_borders(EVEN_ENOUGH);
    cut.cut();
    let (kind, evened) = if territory.total() > OUTGROWN * *least_total
        || is_uneven(&shifted, FAILED) && !is_uneven(&cut, TOO_BUSY)
        || cut.moved_from(territory) < CUT_PREMIUM * shifted.moved_from(territory)
    {
        rare!("regions cut afresh");
        *least_total = cut.total();
        ("fresh cut", cut)
    } else {
        rare!("region borders shifted");
        ("borders shifted", shifted)
    };
    let ((new_least, new_most), gain) = (evened.extremes(), WORTH_IT * territory.mean());
    (new_most < most - gain || new_least > least + gain && new_most < most + gain)
        .then_some(evened)
        .inspect(|evened| log_plan(kind, territory, evened))
}

/// Loads are in clients of average cost.
fn log_plan(kind: &str, before: &Territory, after: &Territory) {
    let [moved, of, busiest_before, busiest_after] =
        [after.moved_from(before), after.total(), before.extremes().1, after.extremes().1]
            .map(|it| it as u64);
    tracing::info!(kind, moved, of, busiest_before, busiest_after, "planned the gateways' regions");
}
