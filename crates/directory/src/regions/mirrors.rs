//! Counts the zones that gateways would mirror: those that they serve, and the eight around each.

use std::collections::BTreeMap;
use zonedb_model::{GatewayId, Grid, ShardId};

/// A zone and those that touch it.
pub fn around(grid: Grid, zone: ShardId) -> impl Iterator<Item = ShardId> {
    let (x, y) = grid.zone(zone);
    let span = |at: u16, count: u16| at.saturating_sub(1)..(at + 2).min(count);
    span(y, grid.rows).flat_map(move |y| span(x, grid.columns).map(move |x| grid.shard(x, y)))
}

#[derive(Clone)]
pub struct Mirrors {
    grid: Grid,
    /// For each gateway and each zone: how many of the zones that the gateway serves need that one's mirror.
    needs: BTreeMap<GatewayId, Vec<u8>>,
}

impl Mirrors {
    pub fn new(grid: Grid) -> Self {
        Self { grid, needs: BTreeMap::new() }
    }

    /// The gateway comes to serve this zone.
    pub fn add(&mut self, gateway: GatewayId, zone: ShardId) {
        self.change(gateway, zone, 1);
    }

    pub fn remove(&mut self, gateway: GatewayId, zone: ShardId) {
        self.change(gateway, zone, -1);
    }

    /// The mirrors that the gateway would gain by serving this zone.
    pub fn gained_by(&self, gateway: GatewayId, zone: ShardId) -> usize {
        self.count(gateway, zone, 0)
    }

    /// The mirrors that it needs only for this zone.
    pub fn freed_by(&self, gateway: GatewayId, zone: ShardId) -> usize {
        self.count(gateway, zone, 1)
    }

    fn change(&mut self, gateway: GatewayId, zone: ShardId, by: i8) {
        let needs = self.needs.entry(gateway).or_insert_with(|| vec![0; self.grid.zone_count()]);
        for near in around(self.grid, zone).map(|near| usize::from(near.0)) {
            needs[near] = needs[near].saturating_add_signed(by);
        }
    }

    fn count(&self, gateway: GatewayId, zone: ShardId, wanted: u8) -> usize {
        let needs = self.needs.get(&gateway);
        around(self.grid, zone).filter(|near| needs.map_or(0, |it| it[usize::from(near.0)]) == wanted).count()
    }
}
