//! Gateways that come in the place of lost ones inherit their regions, which were made for these very players.
//!
//! If the directory loses touch with many at once, giving the world to the few that it hears would swamp them, and would move
//! every player twice. So it first waits for the others, while standbys serve. See `journal/recovery.md`.

use super::capacities::Capacities;
use super::{LATE_AFTER, Regions, owners_in};
use crate::news::News;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::map::{GatewayEntry, GatewayReport, Map, PLAN_AWAITED_FOR};
use zonedb_model::{GatewayId, Moment, rare};

/// Once most owners are gone, the directory waits while more gateways keep coming at intervals below this,
const NEXT_COMES_WITHIN: Duration = Duration::from_secs(5);
/// but only for half as long as those wait for it.
const GATHERED_WITHIN: Duration = PLAN_AWAITED_FOR.checked_div(2).unwrap();
/// After a partition, links take this long to return and to bring a report.
const REJOINED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Succession {
    /// When most nodes were last silent, so that the directory itself may have been cut off.
    isolated_at: Option<Moment>,
    gathering: Option<Gathering>,
    /// Where the owners are or were. The map forgets a lost gateway before its successor may have come.
    entries: BTreeMap<GatewayId, GatewayEntry>,
}

/// The wait for more gateways, once most owners are gone.
struct Gathering {
    since: Moment,
    /// How many serve, and when that number last rose.
    threads: usize,
    grew_at: Moment,
}

pub enum Outlook {
    /// Any losses are few enough to be mended in steps.
    Usual,
    /// The regions stay as they are for now.
    Wait,
    /// These regions take the place of the map's at once. Their clients have no gateway of their own meanwhile.
    Inherited(Regions),
}

impl Succession {
    /// Call it in every round.
    pub fn note_entries(&mut self, map: &Map, news: &News) {
        let named = owners_in(&map.regions);
        self.entries.retain(|id, _| named.contains(id));
        self.entries.extend(map.gateways.iter().map(|(id, entry)| (*id, entry.clone())));
        for GatewayReport { id, url, edge_address, .. } in news.gateways().filter(|it| !it.url.is_empty()) {
            self.entries.insert(*id, GatewayEntry { url: url.clone(), edge_address: edge_address.clone() });
        }
    }

    /// `owners` are those of the map. `serving` is in order.
    pub fn judge(
        &mut self,
        now: Moment,
        map: &Map,
        news: &News,
        owners: &Regions,
        serving: &[GatewayId],
    ) -> Outlook {
        let silent = map.nodes.keys().filter(|node| news.node_silence(now, **node) > LATE_AFTER);
        if silent.filter(|node| !map.is_emptied(**node)).count() * 2 > map.nodes.len() {
            self.isolated_at = Some(now);
        }
        let named = owners_in(owners);
        let gone = gone_among(&named, serving);
        let is_short = serving.len() < named.len();
        if is_short && self.isolated_at.is_some_and(|at| now - at < REJOINED_WITHIN) {
            rare!("a directory that hears few nodes leaves the regions alone");
            return Outlook::Wait;
        }
        if gone.len() * 2 <= named.len() {
            self.gathering = None;
            return Outlook::Usual;
        }
        let gathering = self.gathering.get_or_insert(Gathering { since: now, threads: 0, grew_at: now });
        if std::mem::replace(&mut gathering.threads, serving.len()) < serving.len() {
            gathering.grew_at = now;
        }
        let has_waited =
            now - gathering.grew_at >= NEXT_COMES_WITHIN || now - gathering.since >= GATHERED_WITHIN;
        if is_short && !has_waited {
            rare!("the directory waits for more gateways");
            return Outlook::Wait;
        }
        let newcomers = Vec::from_iter(serving.iter().copied().filter(|id| !named.contains(id)));
        if newcomers.is_empty() {
            return Outlook::Usual;
        }
        rare!("new gateways inherit the regions");
        self.gathering = None;
        let mut regions = owners.clone();
        self.bequeath(&mut regions, gone, newcomers);
        Outlook::Inherited(regions)
    }

    /// No plan can be made yet. The wait for more gateways begins when one can.
    pub fn postpone(&mut self) {
        self.gathering = None;
    }

    /// Gives the regions of gateways that have gone to new ones that have none. Returns whether the goal is to stay as it is,
    /// because such heirs are on probation, or because a gateway has just been stopped in order and has yet to come back.
    ///
    /// The standbys serve meanwhile. So a restart moves only that gateway's players, there and back, and shifts no border.
    pub fn follow_restarts(
        &self,
        now: Moment,
        goal: &mut Regions,
        capacities: &mut Capacities,
        serving: &[GatewayId],
        silent_or_stopping: &[&GatewayReport],
    ) -> bool {
        let named = owners_in(goal);
        let gone = gone_among(&named, serving);
        if gone.is_empty() {
            return false;
        }
        let is_new =
            |id: &GatewayId| !named.contains(id) && (capacities.is_joining(*id) || capacities.of(*id) == 1.0);
        let (ready, on_probation): (Vec<_>, Vec<_>) =
            serving.iter().copied().filter(is_new).partition(|id| capacities.of(*id) > 0.0);
        for heir in self.bequeath(goal, gone, ready) {
            rare!("a restarted gateway inherits a region");
            capacities.trust(heir);
        }
        let left = gone_among(&owners_in(goal), serving);
        let was_stopped =
            |id: &GatewayId| silent_or_stopping.iter().any(|it| it.id == *id && it.url.is_empty());
        let turned_down =
            serving.iter().filter(|id| !named.contains(id) && capacities.was_turned_down(now, **id));
        let is_awaited = left.iter().all(was_stopped) && turned_down.count() < left.len();
        !left.is_empty() && (left.len() <= on_probation.len() || is_awaited)
    }

    /// Puts newcomers in the place of those that are `gone`, as far as there are enough. Returns the heirs.
    fn bequeath(
        &self,
        regions: &mut Regions,
        mut gone: Vec<GatewayId>,
        mut newcomers: Vec<GatewayId>,
    ) -> Vec<GatewayId> {
        // A region suits the speed of its machine, so it goes to the thread of the same number at the same address.
        let place = |id: &GatewayId| Some((self.entries.get(id)?, id.thread_index()));
        let mut heirs = BTreeMap::new();
        gone.retain(|old| {
            let same = newcomers.iter().position(|new| place(old).is_some() && place(new) == place(old));
            heirs.extend(same.map(|index| (*old, newcomers.remove(index))));
            same.is_none()
        });
        // Otherwise the threads of one process inherit from those of one process, whose regions lie together.
        gone.sort_by_key(|id| id.process());
        newcomers.sort_by_key(|id| id.process());
        heirs.extend(gone.into_iter().zip(newcomers));
        for share in regions.values_mut().flatten() {
            share.gateway = *heirs.get(&share.gateway).unwrap_or(&share.gateway);
        }
        heirs.into_values().collect()
    }
}

fn gone_among(named: &BTreeSet<GatewayId>, serving: &[GatewayId]) -> Vec<GatewayId> {
    named.iter().copied().filter(|id| serving.binary_search(id).is_err()).collect()
}
