//! What the directory does when it has lost touch with many gateways at once.
//!
//! Giving the world to the few that it hears would swamp them, and would move every player twice. So it first waits for the
//! others, while standbys serve. Gateways that come in the place of the lost ones then inherit their regions, which were
//! made for these very players. See `journal/recovery.md`.

use super::{LATE_AFTER, Regions};
use crate::news::News;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::map::{Map, PLAN_AWAITED_FOR, Share};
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
        let named = BTreeSet::from_iter(owners.values().flatten().map(|share| share.gateway));
        let mut gone = Vec::from_iter(named.iter().copied().filter(|id| serving.binary_search(id).is_err()));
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
        let mut newcomers = Vec::from_iter(serving.iter().copied().filter(|id| !named.contains(id)));
        // The threads of one process inherit from those of one process, whose regions lie together.
        gone.sort_by_key(|id| id.process());
        newcomers.sort_by_key(|id| id.process());
        let heirs = BTreeMap::from_iter(gone.into_iter().zip(newcomers));
        if heirs.is_empty() {
            return Outlook::Usual;
        }
        rare!("new gateways inherit the regions");
        self.gathering = None;
        let inherit = |it: &Share| Share { gateway: *heirs.get(&it.gateway).unwrap_or(&it.gateway), ..*it };
        Outlook::Inherited(
            owners.iter().map(|(zone, old)| (*zone, old.iter().map(inherit).collect())).collect(),
        )
    }

    /// No plan can be made yet. The wait for more gateways begins when one can.
    pub fn postpone(&mut self) {
        self.gathering = None;
    }
}
