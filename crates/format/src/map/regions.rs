//! Which gateway serves a client, and which takes over if that one fails.

use super::Map;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::{GatewayId, Grid, SessionId, ShardId};

/// Every gateway can mirror a world this small.
const SMALL_WORLD_ZONES: usize = 16;
/// A tile is a square of this many zones a side.
const TILE_ZONES: u16 = 2;

/// A new gateway waits this long at most for the regions to be given to gateways that run.
pub const PLAN_AWAITED_FOR: Duration = Duration::from_secs(20);

/// A gateway's part of one zone's clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub gateway: GatewayId,
    /// The weight is relative to the zone's other shares. A weight of 0 makes the gateway a *standby*, which serves only
    /// the clients that cannot use their own.
    pub weight: u16,
}

impl Share {
    /// The weight of a whole zone, and of a gateway at full speed in a small world.
    pub const WHOLE: u16 = 1000;

    /// The share for this part of the whole, from 0 to 1.
    pub fn of_part(gateway: GatewayId, part: f64) -> Self {
        Self { gateway, weight: (part * f64::from(Self::WHOLE)).round().max(1.0) as u16 }
    }

    pub fn standby(gateway: GatewayId) -> Self {
        Self { gateway, weight: 0 }
    }

    pub fn is_standby(&self) -> bool {
        self.weight == 0
    }

    /// A session belongs to the share with the highest bid. Standbys bid alike.
    ///
    /// This is weighted rendezvous hashing: when one gateway's weight changes, sessions move only to or from
    /// that gateway, and no more of them than its share changes by.
    pub fn bid(&self, session: SessionId) -> f64 {
        let mix = |bits: u64| {
            let bits = (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (bits ^ bits >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93)
        };
        let draw = mix(mix(session.0).wrapping_add(mix(!self.gateway.0))) >> 12;
        f64::from(self.weight.max(1)) / -((draw as f64 + 0.5) / (1u64 << 52) as f64).ln()
    }

    /// The gateway of the share that a session belongs to.
    pub fn winner(shares: impl Iterator<Item = Self>, session: SessionId) -> Option<GatewayId> {
        let mut shares = shares.peekable();
        let first = shares.next()?;
        // Nearly every zone has one owner and one standby, and a bid takes a logarithm.
        if shares.peek().is_none() {
            return Some(first.gateway);
        }
        let bids = shares.chain([first]).map(|share| (share.bid(session), share.gateway));
        bids.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, gateway)| gateway)
    }
}

/// Names the square of zones that go to one standby together, since their clients need mostly the same mirrors.
pub fn tile_of(grid: Grid, zone: ShardId) -> ShardId {
    let (x, y) = grid.zone(zone);
    grid.shard(x - x % TILE_ZONES, y - y % TILE_ZONES)
}

impl Map {
    /// Whether every gateway serves every zone. Clients then go by [`Map::weight_of`], wherever they stand.
    pub fn is_small(&self) -> bool {
        self.world.grid.zone_count() <= SMALL_WORLD_ZONES
    }

    /// A zone's shares, without its standbys.
    pub fn owners(&self, zone: ShardId) -> impl Iterator<Item = Share> + Clone {
        self.shares(zone).filter(|share| !share.is_standby())
    }

    pub fn standbys(&self, zone: ShardId) -> impl Iterator<Item = Share> + Clone {
        self.shares(zone).filter(Share::is_standby)
    }

    fn shares(&self, zone: ShardId) -> impl Iterator<Item = Share> + Clone {
        self.regions.get(&zone).into_iter().flatten().copied()
    }

    /// The gateway for a client that stands in `zone`, or `None` if any will do.
    pub fn gateway_for(&self, zone: ShardId, session: SessionId) -> Option<GatewayId> {
        self.gateway_among(zone, session, |_| true)
    }

    /// The same, among the gateways on the map that are `usable`.
    pub fn gateway_among(
        &self,
        zone: ShardId,
        session: SessionId,
        usable: impl Fn(GatewayId) -> bool,
    ) -> Option<GatewayId> {
        let usable = |gateway: GatewayId| self.gateways.contains_key(&gateway) && usable(gateway);
        self.choose_gateway(zone, session, self.gateways.keys().copied(), usable)
    }

    /// The first that is `usable` of the client's own gateway, a standby, another owner of the zone, and one that is drawn
    /// from `all` for the tile. Every server picks alike, so a failure makes few gateways mirror each zone.
    pub fn choose_gateway(
        &self,
        zone: ShardId,
        session: SessionId,
        all: impl Iterator<Item = GatewayId>,
        usable: impl Fn(GatewayId) -> bool,
    ) -> Option<GatewayId> {
        let own = Share::winner(self.owners(zone), session)?;
        let drawn = || {
            let all = all.filter(|it| usable(*it)).map(Share::standby);
            Share::winner(all, SessionId(tile_of(self.world.grid, zone).0.into()))
        };
        Some(own)
            .filter(|own| usable(*own))
            .or_else(|| Share::winner(self.standbys(zone).filter(|it| usable(it.gateway)), session))
            .or_else(|| Share::winner(self.owners(zone).filter(|it| usable(it.gateway)), session))
            .or_else(drawn)
    }

    pub fn serves(&self, gateway: GatewayId, zone: ShardId) -> bool {
        !self.regions.contains_key(&zone) || self.owners(zone).any(|share| share.gateway == gateway)
    }

    /// A gateway's weight for the clients that no region claims. One from which the directory has taken every zone has
    /// none, and one that the directory has yet to hear of has the whole. Only in a small world does a share say how fast
    /// its gateway is. In a large one it may be a sliver of a crowded zone, so every owner has the whole.
    pub fn weight_of(&self, gateway: GatewayId) -> u16 {
        if self.regions.is_empty() || !self.gateways.contains_key(&gateway) {
            return Share::WHOLE;
        }
        let own = self.regions.values().flatten().filter(|share| share.gateway == gateway);
        let largest = own.map(|share| share.weight).max().unwrap_or(0);
        if self.is_small() || largest == 0 { largest } else { Share::WHOLE }
    }
}
