//! Which gateways serve the clients of each zone.
//!
//! A gateway mirrors its zones and those around them, so its region should be compact. Every change hands clients
//! over, so changes should be few and local. Regions are first cut from a curve, and from then on mended: borders
//! shift, and the world is cut afresh only while the gateways are nearly idle.
//!
//! Nothing else moves load between gateways. The plans are made on a *goal*, which the map follows in small `steps`. They
//! weigh gateways by their `capacities` and zones by their `loads`, and every zone has `standbys`. A restart, of
//! one gateway or of all, is a matter of `succession`.

mod capacities;
mod excuses;
mod filling;
mod loads;
mod mirrors;
mod standbys;
mod steps;
mod succession;
mod territory;
mod vitals;

use crate::news::{News, SILENT_AFTER};
use capacities::{Capacities, Verdict};
use excuses::Excuses;
use filling::Filling;
use loads::{Loads, ZoneCosts};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use succession::{Outlook, Succession};
use territory::{Limits, Territory};
use zonedb_format::map::{Edit, GatewayCapacities, GatewayReport, Map, Share};
use zonedb_model::{GatewayId, Moment, ShardId, rare};

/// The owners of each zone.
type Regions = BTreeMap<ShardId, Vec<Share>>;

/// From this share of the mean thread's time on, players are at play, so no plan may move most of them.
const AT_PLAY: f64 = 0.15;
/// From this share of the usual thread's time on, hand-overs make threads late, so only those in trouble are relieved.
const BUSY: f64 = 0.32;
/// How closely the gateways are evened out, in parts of the mean load.
const TOO_BUSY: f64 = 1.10;
const TOO_IDLE: f64 = 0.6;
const EVEN_ENOUGH: f64 = 0.06;
/// Under load, hand-overs delay players, so it takes more to begin them.
const TOO_BUSY_UNDER_LOAD: f64 = 1.15;
/// A gateway that copes keeps this much more than its due.
const SPARED: Range<f64> = 0.3..0.7;
/// Regions are mended when a gateway is too busy, or too idle,
/// by more than this many clients: a handful are not worth moving,
const SLACK_CLIENTS: f64 = 32.0;
/// for this long. While clients are handed over, two gateways may both count them.
const UNEVEN_FOR: Duration = Duration::from_millis(1400);
/// Nothing is evened out while a report is this late. If that gateway is dead, others count its clients too.
/// Among many slow gateways some report is always late, so a plan waits no longer than it takes to find one dead.
const LATE_AFTER: Duration = Duration::from_millis(1300);
/// A fresh cut is more even and more compact, so it may move this many times as many clients as shifting would.
const CUT_PREMIUM: f64 = 1.5;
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
    excuses: Excuses,
    filling: Filling,
    succession: Succession,
    /// The regions that the map is to have. A new writer of the directory begins with those that it has.
    goal: Regions,
    next_step: Moment,
    uneven_since: Option<Moment>,
    /// The least load of all zones together since the last cut.
    least_total: Option<f64>,
}

/// What one round of planning has found.
struct Round<'a> {
    /// In order.
    serving: &'a [GatewayId],
    /// Of those that are to have zones.
    capacities: &'a BTreeMap<GatewayId, f64>,
    loads: &'a Loads,
    verdict: Verdict,
    has_late_report: bool,
}

impl Surveyor {
    pub fn recall(&mut self, now: Moment, capacities: &GatewayCapacities) {
        self.capacities = Capacities::recall(now, capacities);
    }

    pub fn capacities(&self) -> GatewayCapacities {
        self.capacities.lowered()
    }

    /// Says why no further gateway should be stopped yet, if that is so.
    pub fn unfilled(&self, now: Moment, map: &Map, news: &News) -> Option<String> {
        self.filling.finding(now, map, news)
    }

    /// Whether gateways run, and none of them has a region. They wait for one only while new maps keep coming.
    ///
    /// A new writer that has yet to hear any must assume so, since the zones may commit again before their first reports come.
    pub fn owes_plan(now: Moment, map: &Map, news: &News) -> bool {
        let mut serving = news
            .gateways()
            .filter(|it| !it.url.is_empty() && news.gateway_silence(now, it.id) <= LATE_AFTER)
            .peekable();
        let named = owners_in(&map.regions);
        !map.is_small()
            && named.len() > 1
            && (serving.peek().is_some() || now - news.listening_since <= SILENT_AFTER)
            && serving.all(|it| !named.contains(&it.id))
    }

    pub fn plan(&mut self, now: Moment, map: &Map, news: &News) -> Vec<Edit> {
        self.succession.note_entries(map, news);
        let awaited = |id| !news.has_heard(id) && news.gateway_silence(now, id) <= SILENT_AFTER;
        let is_open = |report: &&GatewayReport| {
            !report.url.is_empty() && news.gateway_silence(now, report.id) <= SILENT_AFTER
        };
        let (serving, gone): (Vec<_>, Vec<_>) = news.gateways().partition(is_open);
        if serving.is_empty() || map.gateways.keys().copied().any(awaited) {
            self.succession.postpone();
            return Vec::new();
        }
        let serving_ids = Vec::from_iter(serving.iter().map(|it| it.id));
        let mut owners: Regions =
            map.regions.keys().map(|zone| (*zone, map.owners(*zone).collect())).collect();
        match self.succession.judge(now, map, news, &owners, &serving_ids) {
            _ if map.is_small() => {}
            Outlook::Usual => {}
            Outlook::Wait => return Vec::new(),
            Outlook::Inherited(goal) => {
                tracing::info!("gave the regions of the lost gateways to new ones");
                (self.goal, self.capacities, self.least_total) = (goal, Capacities::default(), None);
                owners.clear();
            }
        }
        self.excuses.update(now, news);
        if !gone.is_empty() {
            self.capacities.unsettle(now);
        }
        let verdict = self.capacities.update(now, &serving, |id| self.excuses.covers(now, id));
        if self.goal.is_empty() {
            self.goal.clone_from(&owners);
        }
        let awaits_heirs = verdict.is_at_play
            && !(map.is_small() || owners.is_empty())
            && self.succession.follow_restarts(
                now,
                &mut self.goal,
                &mut self.capacities,
                &serving_ids,
                &gone,
            );
        let capacities = serving.iter().map(|report| (report.id, self.capacities.of(report.id)));
        let capacities: BTreeMap<_, _> = capacities.filter(|(_, capacity)| *capacity > 0.0).collect();
        let joining =
            Vec::from_iter(serving_ids.iter().copied().filter(|id| self.capacities.is_joining(*id)));
        if map.is_small() {
            self.filling.update(now, verdict.is_at_play, joining.into_iter());
            let share = |(id, capacity): (&GatewayId, &f64)| Share::of_part(*id, *capacity);
            let shares: Vec<_> = capacities.iter().map(share).collect();
            return edits(map, map.world.grid.shards().map(|zone| (zone, shares.clone())));
        }
        let loads = self.costs.loads(now, map, &serving, &gone, &self.capacities);
        if self.costs.has_moving_crowd {
            self.capacities.note_moving_crowd(now);
        }
        let has_late_report = serving.iter().any(|it| news.gateway_silence(now, it.id) > LATE_AFTER);
        let mut too_idle = Vec::new();
        if !awaits_heirs {
            let round = Round {
                serving: &serving_ids,
                capacities: &capacities,
                loads: &loads,
                verdict,
                has_late_report,
            };
            too_idle = self.mend_goal(now, map, round);
        }
        if owners.is_empty() {
            owners.clone_from(&self.goal);
        } else if now >= self.next_step && !awaits_heirs {
            let step = steps::next(map, &self.goal, &loads.clients, &serving_ids, |id| {
                self.capacities.spare_time(id)
            });
            self.next_step = if step.is_empty() { now } else { now + STEP_EVERY };
            owners.extend(step);
        }
        let behind = filling::behind_goal(&owners, &self.goal, &loads.clients);
        self.filling.update(now, verdict.is_at_play, [joining, too_idle, behind].into_iter().flatten());
        for (zone, standbys) in standbys::choose(map, &owners, &loads.clients, &capacities) {
            owners.entry(zone).or_default().extend(standbys.into_iter().map(Share::standby));
        }
        edits(map, owners.into_iter())
    }

    /// Returns the processes to which the goal gave too little before.
    fn mend_goal(&mut self, now: Moment, map: &Map, round: Round) -> Vec<GatewayId> {
        let Round { serving, capacities, loads, verdict, has_late_report } = round;
        // Under load, a second move would make a failed gateway's clients and their new gateways late again.
        if verdict.is_at_play
            && let Some(goal) = left_with_standbys(map, &self.goal, serving)
            && Territory::new(map.world.grid, &goal, capacities, loads)
                .is_compact(owners_in(&self.goal).len())
        {
            rare!("a gone gateway's zones stay with their standbys");
            tracing::info!("left the zones of a lost gateway with their standbys");
            self.goal = goal;
        }
        let mut territory = Territory::new(map.world.grid, &self.goal, capacities, loads);
        if verdict.usual_need >= BUSY && !territory.has_orphans() {
            // Loads are only estimates. The busier the gateways, the more those swing, and the more harm a move does.
            territory.spare(
                |id| self.capacities.copes(id),
                1.0 + verdict.usual_need.clamp(SPARED.start, SPARED.end),
            );
        }
        let too_idle = territory.too_idle_processes(limits(&territory, TOO_BUSY));
        if let Some((kind, redrawn)) = self.redraw(now, &territory, verdict, has_late_report) {
            log_plan(kind, &territory, &redrawn);
            (self.goal, self.uneven_since) = (redrawn.regions(), None);
        }
        too_idle
    }

    /// Returns a new goal, if one is due.
    fn redraw<'a>(
        &mut self,
        now: Moment,
        territory: &Territory<'a>,
        Verdict { has_changed, usual_need, is_at_play, are_most_loading }: Verdict,
        has_late_report: bool,
    ) -> Option<(&'static str, Territory<'a>)> {
        let least_total = self.least_total.get_or_insert(f64::MAX);
        *least_total = least_total.min(territory.total());
        let has_few_clients = territory.mean() <= SLACK_CLIENTS;
        if self.goal.is_empty() || has_few_clients && (territory.has_idle_gateway() || has_changed) {
            return Some(("first cut", territory.cut()));
        }
        let is_busy = usual_need >= BUSY;
        let limits = limits(territory, if is_busy { TOO_BUSY_UNDER_LOAD } else { TOO_BUSY });
        let mut shifted = territory.clone();
        if territory.has_orphans() {
            rare!("a gone gateway's zones spread");
            shifted.adopt_orphans();
            if shifted.is_within(limits) {
                return Some(("orphans adopted", shifted));
            }
        } else {
            // While most gateways are loading, the zones' loads are mostly those of resumes.
            let is_uneven =
                !territory.is_within(limits) && (!are_most_loading || territory.has_idle_gateway());
            self.uneven_since = is_uneven.then(|| self.uneven_since.unwrap_or(now));
            let wait = match (has_late_report, self.capacities.is_any_behind()) {
                (true, _) => UNEVEN_FOR + SILENT_AFTER,
                (false, true) => Duration::ZERO,
                (false, false) => UNEVEN_FOR,
            };
            self.uneven_since.take_if(|since| has_changed || now - *since >= wait)?;
        }
        // While hand-overs are cheap, all gateways are evened out at once.
        let strict = self::limits(territory, TOO_BUSY);
        shifted.shift_borders(if is_busy { strict } else { strict.narrowed() });
        if let Some(cut) = (!is_at_play && !territory.has_orphans()).then(|| territory.cut())
            && (territory.total() > OUTGROWN * *least_total || is_better(&cut, &shifted, territory))
        {
            rare!("regions cut afresh");
            *least_total = cut.total();
            return Some(("fresh cut", cut));
        }
        rare!("region borders shifted");
        Some(("borders shifted", shifted))
    }
}

/// The goal in which those who now serve the clients of gone gateways own their zones, if any gateway has gone.
fn left_with_standbys(map: &Map, goal: &Regions, serving: &[GatewayId]) -> Option<Regions> {
    let has_gone =
        |shares: &[Share]| shares.iter().any(|share| serving.binary_search(&share.gateway).is_err());
    let owners = |(zone, shares): (&ShardId, &Vec<Share>)| {
        if !has_gone(shares) {
            return (*zone, shares.clone());
        }
        let mut parts = BTreeMap::<_, f64>::new();
        steps::served_by(map, *zone, serving).for_each(|(id, part)| *parts.entry(id).or_default() += part);
        (*zone, parts.into_iter().map(|(id, part)| Share::of_part(id, part)).collect())
    };
    goal.values().any(|shares| has_gone(shares)).then(|| goal.iter().map(owners).collect())
}

fn owners_in(regions: &Regions) -> BTreeSet<GatewayId> {
    regions.values().flatten().map(|share| share.gateway).collect()
}

/// The edits that give these zones these shares.
fn edits(map: &Map, regions: impl Iterator<Item = (ShardId, Vec<Share>)>) -> Vec<Edit> {
    let changed = regions.filter(|(zone, shares)| map.regions.get(zone) != Some(shares));
    changed.map(|(zone, shares)| Edit::Region(zone, shares)).collect()
}

fn limits(territory: &Territory, too_busy: f64) -> Limits {
    let slack = SLACK_CLIENTS / territory.mean();
    Limits { least: TOO_IDLE - slack / 2.0, most: too_busy + slack, band: EVEN_ENOUGH }
}

fn is_better(cut: &Territory, shifted: &Territory, before: &Territory) -> bool {
    !shifted.is_within(limits(before, FAILED)) && cut.is_within(limits(before, TOO_BUSY))
        || cut.moved_from(before) < CUT_PREMIUM * shifted.moved_from(before)
}

/// Loads are in clients of average cost.
fn log_plan(kind: &str, before: &Territory, after: &Territory) {
    let [moved, of, busiest_before, busiest_after] =
        [after.moved_from(before), after.total(), before.busiest(), after.busiest()].map(|it| it as u64);
    if moved > 0 {
        tracing::info!(kind, moved, of, busiest_before, busiest_after, "planned the gateways' regions");
    }
}
