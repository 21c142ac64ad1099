//! What a gateway knows of the edges through which its clients come.

use crate::connection::ClientId;
use std::collections::{BTreeMap, VecDeque};
use zonedb_format::map::Share;
use zonedb_format::versions::Release;
use zonedb_model::{EdgeId, FastMap, GatewayId, SessionId};

#[derive(Default)]
pub struct Edges {
    /// The gateways to which each edge could move a client, in the order of their ids.
    usable: FastMap<EdgeId, Vec<GatewayId>>,
    /// The gateways over which each edge spreads the clients that no region claims.
    spread: FastMap<EdgeId, Vec<GatewayId>>,
    /// The URL and the release of each edge process.
    pub releases: BTreeMap<EdgeId, (String, Release)>,
    /// The edges whose windows are full, each with the clients whose turns have come meanwhile.
    congested: FastMap<EdgeId, Vec<ClientId>>,
    /// The same for the edges that can take no more long frames.
    laden: FastMap<EdgeId, Vec<ClientId>>,
    /// Those clients, once their edge has room again.
    overdue: VecDeque<ClientId>,
}

impl Edges {
    pub fn set_usable(&mut self, edge: EdgeId, gateways: Vec<GatewayId>) {
        self.usable.insert(edge, gateways);
    }

    /// Every gateway counts as usable until the edge has said otherwise.
    pub fn can_use(&self, edge: EdgeId, gateway: GatewayId) -> bool {
        self.usable.get(&edge).is_none_or(|usable| usable.binary_search(&gateway).is_ok())
    }

    pub fn set_spread(&mut self, edge: EdgeId, gateways: Vec<GatewayId>) {
        self.spread.insert(edge, gateways);
    }

    /// The gateway that an edge would now give this session to, if there is one.
    pub fn choice(&self, edge: EdgeId, session: SessionId) -> Option<GatewayId> {
        let bids = self
            .spread
            .get(&edge)?
            .iter()
            .map(|&gateway| (Share { gateway, weight: 1 }.bid(session), gateway));
        bids.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, gateway)| gateway)
    }

    pub fn set_laden(&mut self, edge: EdgeId, is_laden: bool) {
        if is_laden {
            self.laden.entry(edge).or_default();
        } else {
            self.overdue.extend(self.laden.remove(&edge).unwrap_or_default());
        }
    }

    pub fn set_congested(&mut self, edge: EdgeId, is_congested: bool) {
        if is_congested {
            self.congested.entry(edge).or_default();
        } else {
            self.overdue.extend(self.congested.remove(&edge).unwrap_or_default());
        }
    }

    pub fn forget(&mut self, edge: EdgeId) {
        self.usable.remove(&edge);
        self.spread.remove(&edge);
        self.releases.remove(&edge);
        self.congested.remove(&edge);
        self.laden.remove(&edge);
    }

    /// If this edge has no room for the next frame: the list on which to put a client whose turn has come.
    pub fn waiting_list(&mut self, edge: EdgeId, may_be_long: bool) -> Option<&mut Vec<ClientId>> {
        let laden = if may_be_long { self.laden.get_mut(&edge) } else { None };
        laden.or_else(|| self.congested.get_mut(&edge))
    }

    pub fn next_overdue(&mut self) -> Option<ClientId> {
        self.overdue.pop_front()
    }

    pub fn has_overdue(&self) -> bool {
        !self.overdue.is_empty()
    }
}
