//! A new thread's wait for a plan, when all the gateways that the map names are gone.
//!
//! That is so after a power cut. Each thread then has clients from all over the world, and none knows which zones it will
//! keep. Serving them would make every thread fetch every zone, so the thread fetches no zone until the directory has given
//! the regions to gateways that run. Its clients' calls go on, and their streams are told that they are stalled.
//! A few clients need few zones, and are served where they are meanwhile.
//!
//! A stopped directory must hold up no stream (L3). So the wait lasts only while the directory is seen to be at work, or no
//! zone commits either. A thread waits once at most, as it starts. See `journal/recovery.md`.

use crate::edges::Edges;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::map::{Map, PLAN_AWAITED_FOR};
use zonedb_model::planted::Bug;
use zonedb_model::{GatewayId, Moment, ShardId, rare};

/// Every gateway that hears the nodes has a new map this long after the first has it.
const MAP_SPREADS_WITHIN: Duration = Duration::from_millis(800);
/// A directory that owes a plan makes a new map twice a second, so it has stopped if none comes for this long.
const NEXT_MAP_WITHIN: Duration = Duration::from_millis(900);
/// Once it has seemed so for this long, the thread no longer keeps its clients for a plan, and shares them out by the draw.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);
/// Until some zone has been seen to commit, another is asked to this often.
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// So many clients are served without a plan.
const FEW_CLIENTS: usize = 32;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum FirstPlan {
    /// No edge has said yet which gateways run.
    #[default]
    Unjudged,
    Awaited(Wait),
    Over,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Wait {
    until: Moment,
    map_version: u64,
    /// Until then the directory counts as being at work.
    next_map_due: Moment,
    /// When the directory was last at work, or no zone had been seen to commit.
    last_hopeful: Moment,
    has_seen_commit: bool,
    next_probe: Moment,
    holds_fetches: bool,
}

impl FirstPlan {
    pub fn is_awaited(&self) -> bool {
        matches!(self, Self::Awaited(_))
    }

    /// Whether no zone may be fetched now.
    pub fn holds_fetches(&self) -> bool {
        matches!(self, Self::Awaited(Wait { holds_fetches: true, .. })) && !Bug::FetchAllAtOnce.is_planted()
    }

    /// Call it often, and after an edge has said which gateways it can use. Returns a zone that is to be asked to commit.
    pub fn upkeep(
        &mut self,
        now: Moment,
        me: GatewayId,
        map: &Map,
        edges: &Edges,
        clients: usize,
    ) -> Option<ShardId> {
        let mut wait = match *self {
            Self::Over => return None,
            _ if edges.usable_lists().next().is_none() => return None,
            Self::Awaited(wait) => wait,
            Self::Unjudged => Wait {
                until: now + PLAN_AWAITED_FOR,
                map_version: map.version,
                next_map_due: now,
                last_hopeful: now,
                has_seen_commit: false,
                next_probe: now,
                holds_fetches: false,
            },
        };
        if std::mem::replace(&mut wait.map_version, map.version) < map.version {
            wait.next_map_due = now + NEXT_MAP_WITHIN;
        }
        let is_hopeful = now < wait.next_map_due || !wait.has_seen_commit;
        if is_hopeful {
            wait.last_hopeful = now;
        }
        let named = BTreeSet::from_iter(map.regions.values().flatten().map(|share| share.gateway));
        let has_plan = named.contains(&me) || edges.usable_lists().flatten().any(|id| named.contains(id));
        // The only thread of a world has had all its zones, and will have them again.
        if has_plan || named.len() < 2 || now >= wait.until.min(wait.last_hopeful + GIVEN_UP_AFTER) {
            *self = Self::Over;
            return None;
        }
        rare!("gateway: a new thread awaits the directory's plan");
        wait.holds_fetches = is_hopeful && clients > FEW_CLIENTS;
        let probes = wait.holds_fetches && !wait.has_seen_commit && now >= wait.next_probe;
        if probes {
            wait.next_probe = now + PROBE_EVERY;
        }
        *self = Self::Awaited(wait);
        let draw = (now.0 ^ me.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        probes.then(|| ShardId((draw % map.world.grid.zone_count() as u64) as u16))
    }

    /// A zone has answered a probe.
    pub fn note_commit(&mut self) {
        if let Self::Awaited(wait) = self {
            wait.has_seen_commit = true;
        }
    }

    /// Another gateway has sent a client here. Either that gateway has the plan, which is then about to come, or it serves
    /// without one, and its clients must not be held up.
    pub fn note_sent_client(&mut self, now: Moment) {
        if let Self::Awaited(wait) = self {
            wait.until = wait.until.min(now + MAP_SPREADS_WITHIN);
        }
    }
}
