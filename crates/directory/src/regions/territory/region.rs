//! The zones of one gateway, with what they and their mirrors cost it.

use crate::regions::loads::Loads;
use crate::regions::mirrors::around;
use std::collections::BTreeMap;
use zonedb_model::{Grid, ShardId};

/// What an empty zone counts for, so that an empty world is cut by area.
const EMPTY_ZONE_LOAD: f64 = 0.01;

/// The zones, and their loads.
#[derive(Clone, Copy)]
pub struct Land<'a> {
    pub grid: Grid,
    pub loads: &'a Loads,
}

impl Land<'_> {
    pub fn load(self, zone: ShardId) -> f64 {
        self.loads.clients[usize::from(zone.0)] + EMPTY_ZONE_LOAD
    }

    pub fn mirror_load(self, zone: ShardId) -> f64 {
        self.loads.mirrors[usize::from(zone.0)]
    }

    pub fn point(self, zone: ShardId) -> (f64, f64) {
        let (x, y) = self.grid.zone(zone);
        (x.into(), y.into())
    }
}

#[derive(Clone)]
pub struct Region {
    /// The part of each zone, up to 1, that it has.
    parts: BTreeMap<ShardId, f64>,
    /// By zone: how many of its zones need that one's mirror.
    needs: Vec<u8>,
    client_load: f64,
    mirror_load: f64,
}

impl Region {
    pub fn of(land: Land, parts: impl IntoIterator<Item = (ShardId, f64)>) -> Self {
        let needs = vec![0; land.grid.zone_count()];
        let mut region = Self { parts: BTreeMap::new(), needs, client_load: 0.0, mirror_load: 0.0 };
        parts.into_iter().for_each(|(zone, part)| region.add(land, zone, part));
        region
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn parts(&self) -> impl Iterator<Item = (ShardId, f64)> + Clone {
        self.parts.iter().map(|(zone, part)| (*zone, *part))
    }

    pub fn zones(&self) -> impl Iterator<Item = ShardId> + Clone {
        self.parts.keys().copied()
    }

    pub fn part(&self, zone: ShardId) -> f64 {
        self.parts.get(&zone).copied().unwrap_or(0.0)
    }

    pub fn client_load(&self) -> f64 {
        self.client_load
    }

    pub fn load(&self) -> f64 {
        self.client_load + self.mirror_load
    }

    pub fn mirror_count(&self) -> usize {
        self.needs.iter().filter(|needs| **needs > 0).count()
    }

    /// The mirrors that it would gain with this zone.
    pub fn lacking(&self, land: Land, zone: ShardId) -> impl Iterator<Item = ShardId> {
        around(land.grid, zone).filter(|near| self.needs[usize::from(near.0)] == 0)
    }

    pub fn add(&mut self, land: Land, zone: ShardId, part: f64) {
        if !self.parts.contains_key(&zone) {
            self.mirror_load += self.lacking(land, zone).map(|near| land.mirror_load(near)).sum::<f64>();
            around(land.grid, zone).for_each(|near| self.needs[usize::from(near.0)] += 1);
        }
        *self.parts.entry(zone).or_default() += part;
        self.client_load += part * land.load(zone);
    }

    /// Takes away `part` of a zone, which is at most what it has.
    pub fn remove(&mut self, land: Land, zone: ShardId, part: f64) {
        self.client_load -= part * land.load(zone);
        let rest = self.part(zone) - part;
        if rest > 0.0 {
            self.parts.insert(zone, rest);
            return;
        }
        self.parts.remove(&zone);
        around(land.grid, zone).for_each(|near| self.needs[usize::from(near.0)] -= 1);
        self.mirror_load -= self.lacking(land, zone).map(|near| land.mirror_load(near)).sum::<f64>();
    }

    /// The load of the clients that both regions have.
    pub fn overlap(&self, land: Land, other: &Self) -> f64 {
        self.parts().map(|(zone, part)| part.min(other.part(zone)) * land.load(zone)).sum()
    }

    pub fn centre(&self, land: Land) -> Option<(f64, f64)> {
        let (x, y) = self.zones().map(|zone| land.point(zone)).reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
        Some((x / self.parts.len() as f64, y / self.parts.len() as f64))
    }
}
