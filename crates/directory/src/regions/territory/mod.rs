//! A working copy of the regions, and the ways to redraw them. Loads are in clients.
//!
//! A gateway on a slow machine has a *handicap*: a load that stays with it whichever zones it has.

mod borders;

use super::Regions;
use super::loads::Loads;
use super::mirrors::around;
use crate::curve;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::Share;
use zonedb_model::{GatewayId, Grid, ShardId};

/// What an empty zone counts for, so that an empty world is cut by area.
const EMPTY_ZONE_LOAD: f64 = 0.01;
/// No gateway is given a sliver of a zone to mirror it for: less than this part of one that is just crowded.
const SLIVER: f64 = 0.3;
/// A zone may be split between gateways if it has more than this part of their mean load.
const CROWDED: f64 = 0.1;

/// The part of each zone, up to 1, that one gateway serves.
type Region = BTreeMap<ShardId, f64>;

#[derive(Clone)]
pub struct Territory {
    grid: Grid,
    zone_loads: Vec<f64>,
    mirror_loads: Vec<f64>,
    mean: f64,
    /// The load above which a zone may be split.
    crowded: f64,
    regions: BTreeMap<GatewayId, Region>,
    /// They add up to nothing.
    handicaps: BTreeMap<GatewayId, f64>,
    /// The regions of gateways that serve no more, one for each process.
    orphans: Vec<Region>,
}

impl Territory {
    /// Each gateway that serves is to have clients in proportion to its speed.
    pub fn new(grid: Grid, owners: &Regions, speeds: &BTreeMap<GatewayId, f64>, loads: &Loads) -> Self {
        let mut regions: BTreeMap<_, _> = speeds.keys().map(|id| (*id, Region::new())).collect();
        for (zone, shares) in owners {
            parts(shares)
                .for_each(|(gateway, part)| _ = regions.entry(gateway).or_default().insert(*zone, part));
        }
        let mut gone: Vec<_> = regions.extract_if(.., |id, _| !speeds.contains_key(id)).collect();
        gone.sort_by_key(|(id, _)| id.process());
        // A region amid those of its dead process's other threads would have no neighbour to take it.
        let processes = gone.chunk_by(|(a, _), (b, _)| a.process() == b.process());
        let orphans = processes.map(|threads| joined(threads.iter().map(|(_, region)| region))).collect();
        let zone_loads: Vec<_> = loads.clients.iter().map(|crowd| crowd + EMPTY_ZONE_LOAD).collect();
        let mirrors: f64 = regions.values().map(|region| mirror_load(grid, &loads.mirrors, region)).sum();
        let mean = (zone_loads.iter().sum::<f64>() + mirrors) / speeds.len() as f64;
        let mean_speed = speeds.values().sum::<f64>() / speeds.len() as f64;
        let handicaps = speeds.iter().map(|(id, speed)| (*id, mean * (1.0 - speed / mean_speed))).collect();
        Self {
            grid,
            zone_loads,
            mirror_loads: loads.mirrors.clone(),
            mean,
            crowded: CROWDED * mean,
            regions,
            handicaps,
            orphans,
        }
    }

    pub fn mean(&self) -> f64 {
        self.mean
    }

    pub fn total(&self) -> f64 {
        self.zone_loads.iter().sum()
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphans.is_empty()
    }

    pub fn has_idle_gateway(&self) -> bool {
        self.regions.values().any(Region::is_empty)
    }

    /// The lightest load and the heaviest.
    pub fn extremes(&self) -> (f64, f64) {
        self.loads().values().fold((f64::MAX, 0.0), |(least, most), load| (load.min(least), load.max(most)))
    }

    /// How many clients have another gateway here than in `earlier`.
    pub fn moved_from(&self, earlier: &Self) -> f64 {
        let gained = |(id, region): (&GatewayId, &Region)| {
            let had = |zone| earlier.regions[id].get(zone).copied().unwrap_or(0.0);
            self.load(&region.iter().map(|(zone, part)| (*zone, (part - had(zone)).max(0.0))).collect())
        };
        self.regions.iter().map(gained).sum()
    }

    /// Cuts the curve into equal loads. Gateways keep their order along it, and so much of what they had.
    /// The threads of one process get consecutive stretches, because they share their feeds.
    pub fn cut(&mut self) {
        let curve = curve::zones(&self.grid);
        let ranks: BTreeMap<_, _> = curve.iter().zip(0..).collect();
        let mut order: Vec<_> = self.regions.keys().copied().collect();
        let rank =
            |region: &Region| region.keys().map(|zone| ranks[zone]).sum::<usize>().checked_div(region.len());
        order.sort_by_cached_key(|id| {
            (rank(&self.process_region(*id)), id.process(), rank(&self.regions[id]))
        });

        self.orphans.clear();
        let mut rest: Region = curve.iter().map(|zone| (*zone, 1.0)).collect();
        for (index, id) in order.iter().enumerate() {
            let waiting = &order[index..];
            let handicaps: f64 = waiting.iter().map(|id| self.handicaps[id]).sum();
            let level = (self.load(&rest) + handicaps) / waiting.len() as f64;
            let wanted = if waiting.len() == 1 { f64::MAX } else { level - self.handicaps[id] };
            let region = self.take(&mut rest, curve.iter().copied(), wanted);
            self.regions.insert(*id, region);
        }
    }

    /// Shares each orphaned region among the gateways around it, so that they end up equally loaded.
    pub fn adopt_orphans(&mut self) {
        while let Some(mut orphan) = self.orphans.pop() {
            let loads = self.loads();
            let mut transferees = self.neighbours(&orphan, &self.servers());
            if transferees.is_empty() {
                transferees.extend(self.regions.keys());
            }
            // The busiest choose first, since they take the least, and the idlest gets whatever is left.
            transferees.sort_by(|a, b| loads[b].total_cmp(&loads[a]));
            for (index, transferee) in transferees.iter().enumerate() {
                let waiting = &transferees[index..];
                let level = (self.load(&orphan) + waiting.iter().map(|id| loads[id]).sum::<f64>())
                    / waiting.len() as f64;
                self.give(
                    &mut orphan,
                    *transferee,
                    if waiting.len() == 1 { f64::MAX } else { level - loads[transferee] },
                );
            }
        }
    }

    /// Takes zones out of `from`, in the order given, until they make about `wanted`. Only a crowded one is split.
    fn take(&self, from: &mut Region, order: impl Iterator<Item = ShardId>, mut wanted: f64) -> Region {
        let mut taken = Region::new();
        let sliver = SLIVER * self.crowded;
        for zone in order {
            let Some(&part) = from.get(&zone) else { continue };
            let zone_load = self.zone_loads[usize::from(zone.0)];
            let load = part * zone_load;
            if zone_load > self.crowded && wanted > sliver && load > wanted + sliver {
                taken.insert(zone, wanted / zone_load);
                from.insert(zone, part - wanted / zone_load);
                break;
            }
            if load > 2.0 * wanted {
                break;
            }
            from.remove(&zone);
            taken.insert(zone, part);
            wanted -= load;
        }
        taken
    }

    /// The gateways that serve in `region` or beside it, and those that serve nowhere yet and may start there:
    /// beside the other threads of their process, if those have regions.
    fn neighbours(&self, region: &Region, servers: &[Vec<GatewayId>]) -> Vec<GatewayId> {
        let mut found = BTreeSet::<GatewayId>::new();
        for zone in region.keys() {
            let (x, y) = self.grid.zone(*zone);
            for (x, y) in [(x, y), (x + 1, y), (x, y + 1), (x.wrapping_sub(1), y), (x, y.wrapping_sub(1))] {
                if x < self.grid.columns && y < self.grid.rows {
                    found.extend(&servers[usize::from(self.grid.shard(x, y).0)]);
                }
            }
        }
        let beside: BTreeSet<_> = found.iter().map(|id| id.process()).collect();
        let idle = self.regions.iter().filter(|(_, it)| it.is_empty()).map(|(id, _)| *id);
        found.extend(idle.filter(|id| beside.contains(&id.process()) || self.process_region(*id).is_empty()));
        found.into_iter().collect()
    }

    /// The regions of a gateway and of the other threads of its process, together.
    fn process_region(&self, gateway: GatewayId) -> Region {
        let threads = self.regions.iter().filter(|(id, _)| id.process() == gateway.process());
        joined(threads.map(|(_, region)| region))
    }

    /// By zone.
    fn servers(&self) -> Vec<Vec<GatewayId>> {
        let mut servers = vec![Vec::new(); self.zone_loads.len()];
        for (id, region) in &self.regions {
            region.keys().for_each(|zone| servers[usize::from(zone.0)].push(*id));
        }
        servers
    }

    fn load(&self, region: &Region) -> f64 {
        region.iter().map(|(zone, part)| part * self.zone_loads[usize::from(zone.0)]).sum()
    }

    fn loads(&self) -> BTreeMap<GatewayId, f64> {
        self.regions.iter().map(|(id, region)| (*id, self.load_on(*id, region))).collect()
    }

    fn load_on(&self, gateway: GatewayId, region: &Region) -> f64 {
        self.load(region) + mirror_load(self.grid, &self.mirror_loads, region) + self.handicaps[&gateway]
    }

    pub fn regions(&self) -> Regions {
        let shares = |(zone, servers): (ShardId, Vec<GatewayId>)| {
            (zone, servers.into_iter().map(|id| Share::of_part(id, self.regions[&id][&zone])).collect())
        };
        self.grid.shards().zip(self.servers()).map(shares).collect()
    }
}

/// The part of a zone, up to 1, that each of its owners serves.
pub fn parts(owners: &[Share]) -> impl Iterator<Item = (GatewayId, f64)> {
    let whole: f64 = owners.iter().map(|share| f64::from(share.weight)).sum();
    owners.iter().map(move |share| (share.gateway, f64::from(share.weight) / whole))
}

fn joined<'a>(regions: impl Iterator<Item = &'a Region>) -> Region {
    let mut all = Region::new();
    regions.flatten().for_each(|(zone, part)| *all.entry(*zone).or_default() += part);
    all
}

fn mirror_load(grid: Grid, mirror_loads: &[f64], region: &Region) -> f64 {
    let mirrored = BTreeSet::from_iter(region.keys().flat_map(|zone| around(grid, *zone)));
    mirrored.into_iter().map(|zone| mirror_loads[usize::from(zone.0)]).sum()
}
