//! A new thread's wait for the directory, when all the gateways that the map names are gone.
//!
//! That is so after a power cut. Each thread then has clients from all over the world, and none knows which zones it will
//! keep. Serving them would make every thread fetch every zone, so the thread fetches no zone until the directory has given
//! the regions to gateways that run. Its clients' calls go on, and their streams are told that they are stalled.
//! A few clients need few zones, and are served where they are meanwhile.
//!
//! A thread waits once at most, as it starts. See `journal/recovery.md`.

use crate::edges::Edges;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::map::{Map, PLAN_AWAITED_FOR};
use zonedb_model::{GatewayId, Moment, rare};

/// Every gateway that hears the nodes has a new map this long after the first has it.
const MAP_SPREADS_WITHIN: Duration = Duration::from_millis(800);

/// So many clients are served without a plan.
const FEW_CLIENTS: usize = 32;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum FirstPlan {
    /// No edge has said yet which gateways run.
    #[default]
    Unjudged,
    Awaited {
        until: Moment,
        has_many_clients: bool,
    },
    Over,
}

impl FirstPlan {
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Awaited { .. })
    }

    /// Whether no zone may be fetched now.
    pub fn holds_fetches(self) -> bool {
        matches!(self, Self::Awaited { has_many_clients: true, .. })
    }

    /// Call it often, and after an edge has said which gateways it can use.
    pub fn upkeep(&mut self, now: Moment, me: GatewayId, map: &Map, edges: &Edges, clients: usize) {
        if *self == Self::Over || edges.usable_lists().next().is_none() {
            return;
        }
        let named = BTreeSet::from_iter(map.regions.values().flatten().map(|share| share.gateway));
        let has_plan = named.contains(&me) || edges.usable_lists().flatten().any(|id| named.contains(id));
        let until = if let Self::Awaited { until, .. } = *self { until } else { now + PLAN_AWAITED_FOR };
        // The only thread of a world has had all its zones, and will have them again.
        *self = if has_plan || named.len() < 2 || now >= until {
            Self::Over
        } else {
            rare!("gateway: a new thread awaits the directory's plan");
            Self::Awaited { until, has_many_clients: clients > FEW_CLIENTS }
        };
    }

    /// Another gateway has sent a client here. Either that gateway has the plan, which is then about to come, or it serves
    /// without one, and its clients must not be held up.
    pub fn note_sent_client(&mut self, now: Moment) {
        if let Self::Awaited { until, .. } = self {
            *until = (*until).min(now + MAP_SPREADS_WITHIN);
        }
    }
}
