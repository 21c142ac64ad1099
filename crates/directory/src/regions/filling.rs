//! Whether the gateways carry their shares, so that an operator may restart the next.
//!
//! A restart empties a gateway in a moment, and the directory fills it again over many seconds. Restarts that do not wait
//! for that pile the players on a few gateways. A gateway's share goes by its capacity, so one that has been relieved on
//! purpose is not waited for. Nor is any in a world whose gateways are idle.

use super::territory::parts;
use super::{Regions, SLACK_CLIENTS};
use crate::news::{News, SILENT_AFTER};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::map::{GatewayReport, Map};
use zonedb_model::{GatewayId, Moment};

/// A process is filled once the map gives it this part of the load that is planned for it.
const FILLED: f64 = 0.85;
/// The clients of a step have been handed over, and have caught up, this long after it.
const SETTLED_AFTER: Duration = Duration::from_secs(3);
/// The zones may not divide as the plan wishes, so no process is waited for any longer than this.
const AWAITED_FOR: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Filling {
    /// When each process was first and last found to lack its share.
    spells: BTreeMap<GatewayId, (Moment, Moment)>,
    /// What the last plan found.
    is_idle: bool,
    planned_at: Option<Moment>,
}

impl Filling {
    /// Call it after each plan, with the threads whose processes lack their shares.
    pub fn update(&mut self, now: Moment, is_at_play: bool, lacking: impl Iterator<Item = GatewayId>) {
        (self.is_idle, self.planned_at) = (!is_at_play, Some(now));
        lacking.for_each(|thread| self.spells.entry(thread.process()).or_insert((now, now)).1 = now);
        self.spells.retain(|_, (_, last)| now - *last < SETTLED_AFTER);
    }

    /// Says why no further gateway should be stopped yet, if that is so.
    pub fn finding(&self, now: Moment, map: &Map, news: &News) -> Option<String> {
        let is_serving =
            |it: &&GatewayReport| !it.url.is_empty() && news.gateway_silence(now, it.id) <= SILENT_AFTER;
        let serving = Vec::from_iter(news.gateways().filter(is_serving));
        let clients: f64 = serving.iter().map(|it| f64::from(it.clients)).sum();
        if self.is_idle || clients <= SLACK_CLIENTS * serving.len() as f64 {
            return None;
        }
        let is_awaited = |it: &&&GatewayReport| {
            self.spells.get(&it.id.process()).is_some_and(|(first, _)| now - *first < AWAITED_FOR)
        };
        if let Some(report) = serving.iter().find(is_awaited) {
            return Some(format!("the gateway at {} does not have its share of the players yet", report.url));
        }
        // A stopped gateway stays on the map for some seconds, in which its successor starts and is heard.
        let processes = BTreeSet::from_iter(serving.iter().map(|it| it.id.process()));
        if let Some((_, entry)) = map.gateways.iter().find(|(id, _)| !processes.contains(&id.process())) {
            return Some(format!(
                "the gateway at {} has just stopped, and its players are moving",
                entry.url
            ));
        }
        let is_planned = self.planned_at.is_some_and(|at| now - at <= SILENT_AFTER);
        (!is_planned).then(|| "the directory has yet to share the players among the gateways".into())
    }
}

/// The processes to which the map gives clearly less than the `goal` does. `loads` are by zone.
pub fn behind_goal(owners: &Regions, goal: &Regions, loads: &[f64]) -> Vec<GatewayId> {
    let by_process = |regions: &Regions| {
        let mut sums = BTreeMap::<_, f64>::new();
        for (zone, shares) in regions {
            let load = loads[usize::from(zone.0)];
            parts(shares).for_each(|(id, part)| *sums.entry(id.process()).or_default() += part * load);
        }
        sums
    };
    let present = by_process(owners);
    let is_behind = |(id, planned): &(GatewayId, f64)| {
        present.get(id).copied().unwrap_or(0.0) + SLACK_CLIENTS < FILLED * planned
    };
    by_process(goal).into_iter().filter(is_behind).map(|(id, _)| id).collect()
}
