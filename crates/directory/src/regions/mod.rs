//! Which gateways serve the clients of each zone.
//!
//! A gateway mirrors its zones and those around them, so its region should be compact. Every change hands clients
//! over, so changes should be few and local. Regions are first cut from a curve, and from then on mended: borders
//! shift, and the world is cut afresh only when mending would fail, or would move more clients.

mod territory;

use crate::news::{News, SILENT_AFTER};
use std::collections::BTreeMap;
use std::time::Duration;
use territory::Territory;
use zonedb_format::map::{Edit, GatewayReport, Map};
use zonedb_model::{GatewayId, Moment, rare};

/// How closely the gateways are evened out. All but the first are parts of the mean load.
struct Care {
    /// A client counts for its cost to this power.
    power: f64,
    too_busy: f64,
    even_enough: f64,
    /// A new plan must take this much off the busiest gateway, or add it to the idlest.
    worth_it: f64,
    /// A zone may be split between gateways if it has more than this.
    crowded: f64,
}

/// While gateways have time to spare, a little more load costs no latency, and a machine that is nearly full
/// exaggerates what it would save.
const LOOSELY: Care = Care { power: 0.5, too_busy: 1.10, even_enough: 0.06, worth_it: 0.03, crowded: 0.1 };
/// Once most have none, a gateway's load is the length of its round.
const CLOSELY: Care = Care { power: 1.0, too_busy: 1.04, even_enough: 0.025, worth_it: 0.015, crowded: 0.03 };

/// Regions are mended when a gateway is too busy, or has less than half the mean,
/// by more than this many clients: a handful are not worth moving,
const SLACK_CLIENTS: f64 = 32.0;
/// for this long. While clients are handed over, two gateways may both count them.
const UNEVEN_FOR: Duration = Duration::from_millis(1400);
/// Nothing is evened out while a report is this late. If that gateway is dead, others count its clients too.
const LATE_AFTER: Duration = Duration::from_millis(1300);
/// A fresh cut is more even and more compact, so it may move this many times as many clients as shifting would.
const CUT_PREMIUM: f64 = 1.25;
/// Shifting leaves regions ragged, so those made for a crowd this many times smaller are cut afresh. As a world fills,
/// that comes to a few hand-overs for each client in all.
const OUTGROWN: f64 = 1.5;
/// Among hundreds of gateways shifting always leaves one a little uneven. It has failed only beyond this.
const FAILED: f64 = 1.25;
/// What a client may count for, on a fast machine or in an empty place, and on a slow one or in a crowd.
const CHEAPEST: f64 = 0.75;
const DEAREST: f64 = 1.4;

#[derive(Default)]
pub struct Surveyor {
    uneven_since: Option<Moment>,
    /// The least mean load since the last cut.
    least_mean: Option<f64>,
}

impl Surveyor {
    pub fn plan(&mut self, now: Moment, map: &Map, news: &News) -> Vec<Edit> {
        let awaited = |id| !news.has_heard(id) && news.gateway_silence(now, id) <= SILENT_AFTER;
        let open = |report: &&GatewayReport| {
            !report.url.is_empty() && news.gateway_silence(now, report.id) <= SILENT_AFTER
        };
        let serving: Vec<_> = news.gateways().filter(open).collect();
        if serving.is_empty() || map.gateways.keys().copied().any(awaited) {
            return Vec::new();
        }
        let are_full = 2 * serving.iter().filter(|report| report.is_full).count() > serving.len();
        let care = if are_full { &CLOSELY } else { &LOOSELY };
        let mut territory =
            Territory::new(map, &speeds(&serving, care), &crowds(map, news, open), care.crowded);
        let least_mean = self.least_mean.get_or_insert(f64::MAX);
        // Gateways that are full cannot afford to hand everyone over for the sake of tidiness.
        *least_mean = if are_full { territory.mean() } else { least_mean.min(territory.mean()) };
        let is_late = |report: &&GatewayReport| news.gateway_silence(now, report.id) > LATE_AFTER;
        let few_clients = territory.mean() <= SLACK_CLIENTS;
        if map.regions.is_empty() || few_clients && territory.has_idle_gateway() {
            territory.cut();
        } else if territory.has_orphans() {
            rare!("a gone gateway's zones spread");
            territory.adopt_orphans();
        } else if !is_uneven(&territory, care.too_busy) {
            self.uneven_since = None;
            return Vec::new();
        } else if now - *self.uneven_since.get_or_insert(now) < UNEVEN_FOR || serving.iter().any(is_late) {
            return Vec::new();
        } else if !even_out(&mut territory, least_mean, care) {
            self.uneven_since = None;
            return Vec::new();
        }
        self.uneven_since = None;
        territory.edits(map)
    }
}

/// How many clients each can serve for one on the median gateway.
fn speeds(serving: &[&GatewayReport], care: &Care) -> BTreeMap<GatewayId, f64> {
    let mut costs: Vec<_> = serving.iter().filter_map(|report| report.client_cost).collect();
    costs.sort_unstable();
    let usual = costs.get(costs.len() / 2).filter(|cost| !cost.is_zero());
    let dearness = |report: &GatewayReport| {
        let ratio = report.client_cost.zip(usual).map_or(1.0, |(cost, usual)| cost.div_duration_f64(*usual));
        ratio.powf(care.power).clamp(CHEAPEST, DEAREST)
    };
    serving.iter().map(|report| (report.id, 1.0 / dearness(report))).collect()
}

/// The clients in each zone. Those of a gateway that has just gone are on their way to the others.
fn crowds(map: &Map, news: &News, open: impl Fn(&&GatewayReport) -> bool) -> Vec<f64> {
    let mut counts = vec![(0.0, 0.0); map.world.grid.zone_count()];
    for report in news.gateways() {
        let is_open = open(&report);
        for (zone, clients) in &report.crowds {
            match counts.get_mut(usize::from(zone.0)) {
                Some((present, _)) if is_open => *present += f64::from(*clients),
                Some((_, coming)) if map.serves(report.id, *zone) => *coming += f64::from(*clients),
                _ => {}
            }
        }
    }
    counts.into_iter().map(|(present, coming)| f64::max(present, coming)).collect()
}

fn is_uneven(territory: &Territory, too_busy: f64) -> bool {
    let (least, most) = territory.extremes();
    most > territory.mean() * too_busy + SLACK_CLIENTS || least < territory.mean() / 2.0 - SLACK_CLIENTS / 2.0
}

/// Returns whether the result is worth its hand-overs.
fn even_out(territory: &mut Territory, least_mean: &mut f64, care: &Care) -> bool {
    let (least, most) = territory.extremes();
    let (mut shifted, mut cut) = (territory.clone(), territory.clone());
    shifted.shift_borders(care.even_enough);
    cut.cut();
    if territory.mean() > OUTGROWN * *least_mean
        || is_uneven(&shifted, FAILED) && !is_uneven(&cut, care.too_busy)
        || cut.moved_from(territory) < CUT_PREMIUM * shifted.moved_from(territory)
    {
        rare!("regions cut afresh");
        (*least_mean, *territory) = (cut.mean(), cut);
    } else {
        rare!("region borders shifted");
        *territory = shifted;
    }
    let (new_least, new_most) = territory.extremes();
    let gain = care.worth_it * territory.mean();
    new_most < most - gain || new_least > least + gain && new_most < most + gain
}
