//! Decides the map's next change.

use std::time::Duration;
use zonedb_model::map::{GatewayReport, Map};
use zonedb_model::operator::{DirectoryOrder, NodeReport, Response};
use zonedb_model::{Moment, Peer};

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// How long a node may stay away before its replicas are rebuilt elsewhere.
    pub repair_after: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self { repair_after: Duration::from_secs(30) }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    /// Append this to the directory's log, for [`Directory::apply`](crate::Directory::apply). It may be lost.
    Propose(Vec<u8>),
    Respond {
        to: Peer,
        ticket: u64,
        response: Response,
    },
}

/// Make one on becoming the directory's writer, and drop it on ceasing to be.
pub struct Planner {
    effects: Vec<Effect>,
}

impl Planner {
    pub fn new(_settings: Settings, _now: Moment) -> Self {
        Self { effects: Vec::new() }
    }

    pub fn on_node_report(&mut self, _now: Moment, _report: NodeReport) {}

    pub fn on_gateway_report(&mut self, _now: Moment, _report: GatewayReport) {}

    pub fn on_order(&mut self, _from: Peer, _ticket: u64, _order: DirectoryOrder) {}

    /// Call it after any input, after the map has changed, and by the moment that it returns. `map` is the
    /// directory's own. It is cheap when there is nothing to do.
    pub fn poll(&mut self, now: Moment, _map: &Map) -> Moment {
        now + Duration::from_secs(1)
    }

    pub fn effects(&mut self) -> impl Iterator<Item = Effect> {
        self.effects.drain(..)
    }
}
