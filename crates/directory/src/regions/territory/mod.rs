//! A working copy of the regions, and the ways to redraw them. Loads are in clients of the mean cost.
//!
//! A gateway's load is that of its clients and of its mirrors. It is *due* a part of all the load that goes by its capacity.

mod borders;
mod cut;
mod region;

use super::Regions;
use super::loads::Loads;
use region::{Land, Region};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::Share;
use zonedb_model::{GatewayId, Grid, ShardId};

/// No gateway is given a sliver of a zone to mirror it for: less than this part of one that is just crowded.
const SLIVER: f64 = 0.3;
/// A zone may be split between gateways if it has more than this part of their mean load.
const CROWDED: f64 = 0.1;
/// When a border shifts, so many zones that are too large may be passed over.
const MISFITS_MAX: u32 = 3;
/// Regions are compact while a thread needs up to this many times the mirrors that it would after a fresh cut.
const RAGGED: f64 = 1.3;
/// An excess is measured against no smaller a share than this, since whole zones fit a small one badly.
const LEAST_MEASURE: f64 = 0.5;

#[derive(Clone)]
pub struct Territory<'a> {
    land: Land<'a>,
    /// The mean load before any change.
    first_mean: f64,
    /// Those that serve, in order. Each goes by its place here.
    gateways: Vec<Gateway>,
    /// The regions of gateways that serve no more, one for each process.
    orphans: Vec<Region>,
}

#[derive(Clone)]
struct Gateway {
    id: GatewayId,
    /// Its capacity over the mean.
    share: f64,
    /// It is left alone up to this part of its due, whatever the limits are.
    spared_fill: f64,
    region: Region,
}

/// How even the regions are to be. All are parts of a gateway's due.
#[derive(Clone, Copy)]
pub struct Limits {
    /// A gateway is left alone while its load is between these.
    pub least: f64,
    pub most: f64,
    /// Otherwise it is brought to no more than this above its due, and three times as much below.
    pub band: f64,
}

impl Limits {
    /// The limits that leave no gateway alone outside the band.
    pub fn narrowed(self) -> Self {
        Self { least: 1.0 - 3.0 * self.band, most: 1.0 + self.band, ..self }
    }

    fn admit(self, fill: f64) -> bool {
        (self.least..=self.most).contains(&fill)
    }
}

/// How much load is to pass from one region to another. Their mirrors make the two differ.
#[derive(Clone, Copy)]
enum Amount {
    Lost(f64),
    Gained(f64),
}

impl<'a> Territory<'a> {
    pub fn new(
        grid: Grid,
        owners: &Regions,
        capacities: &BTreeMap<GatewayId, f64>,
        loads: &'a Loads,
    ) -> Self {
        let land = Land { grid, loads };
        let mean_capacity = capacities.values().sum::<f64>() / capacities.len() as f64;
        let gateway = |(id, capacity): (&GatewayId, &f64)| Gateway {
            id: *id,
            share: capacity / mean_capacity,
            spared_fill: 0.0,
            region: Region::of(land, []),
        };
        let (mut gateways, mut orphans) = (Vec::from_iter(capacities.iter().map(gateway)), BTreeMap::new());
        for (zone, shares) in owners {
            for (id, part) in parts(shares) {
                // A region amid those of its dead process's other threads would have no neighbour to take it.
                let region = match gateways.binary_search_by_key(&id, |gateway| gateway.id) {
                    Ok(place) => &mut gateways[place].region,
                    Err(_) => orphans.entry(id.process()).or_insert_with(|| Region::of(land, [])),
                };
                region.add(land, *zone, part);
            }
        }
        let mut territory =
            Self { land, first_mean: 0.0, gateways, orphans: orphans.into_values().collect() };
        territory.first_mean = territory.mean();
        territory
    }

    /// Leaves these gateways alone up to this part of their due.
    pub fn spare(&mut self, is_spared: impl Fn(GatewayId) -> bool, fill: f64) {
        self.gateways.iter_mut().filter(|it| is_spared(it.id)).for_each(|it| it.spared_fill = fill);
    }

    /// The load of all clients.
    pub fn total(&self) -> f64 {
        self.land.grid.shards().map(|zone| self.land.load(zone)).sum()
    }

    pub fn mean(&self) -> f64 {
        let mirrors: f64 = self.gateways.iter().map(|it| it.region.load() - it.region.client_load()).sum();
        (self.total() + mirrors) / self.gateways.len() as f64
    }

    /// Whether regions may yet be scattered to save moves. `earlier` threads shared the world before a loss, which has
    /// by itself given each survivor more mirrors.
    pub fn is_compact(&self, earlier: usize) -> bool {
        let mirrors = |of: &Self| of.gateways.iter().map(|it| it.region.mirror_count()).sum::<usize>() as f64;
        let serving = self.gateways.len();
        mirrors(self) / serving as f64 <= RAGGED * mirrors(&self.cut()) / earlier.max(serving) as f64
    }

    pub fn has_orphans(&self) -> bool {
        !self.orphans.is_empty()
    }

    pub fn has_idle_gateway(&self) -> bool {
        self.gateways.iter().any(|gateway| gateway.region.is_empty())
    }

    /// The processes whose threads all have less than the limits allow.
    pub fn too_idle_processes(&self, limits: Limits) -> Vec<GatewayId> {
        let (mean, mut processes) = (self.mean(), BTreeMap::new());
        for gateway in &self.gateways {
            *processes.entry(gateway.id.process()).or_insert(true) &= gateway.fill(mean) < limits.least;
        }
        processes.into_iter().filter(|(_, is_too_idle)| *is_too_idle).map(|(id, _)| id).collect()
    }

    /// The heaviest load, as it would be for a gateway of the mean capacity.
    pub fn busiest(&self) -> f64 {
        let mean = self.mean();
        self.gateways.iter().map(|gateway| mean * gateway.fill(mean)).fold(0.0, f64::max)
    }

    pub fn is_within(&self, limits: Limits) -> bool {
        let mean = self.mean();
        self.gateways.iter().all(|gateway| gateway.may_stay(mean, limits))
    }

    /// The load of the clients that have another gateway here than in `earlier`.
    pub fn moved_from(&self, earlier: &Self) -> f64 {
        let pairs = self.gateways.iter().zip(&earlier.gateways);
        self.total() - pairs.map(|(now, then)| now.region.overlap(self.land, &then.region)).sum::<f64>()
    }

    /// Shares each orphaned region among the gateways around it, so that they end up equally loaded.
    pub fn adopt_orphans(&mut self) {
        let mean = self.mean();
        while let Some(mut orphan) = self.orphans.pop() {
            let mut takers = Vec::from_iter(self.neighbours(&orphan, &self.servers()));
            if takers.is_empty() {
                takers.extend(0..self.gateways.len());
            }
            // The busiest choose first, since they take the least, and the idlest gets whatever is left.
            let excesses = Vec::from_iter(self.gateways.iter().map(|gateway| gateway.excess(mean)));
            takers.sort_by(|a, b| excesses[*b].total_cmp(&excesses[*a]));
            for (index, taker) in takers.iter().enumerate() {
                let waiting = &takers[index..];
                let all = orphan.client_load() + waiting.iter().map(|it| excesses[*it]).sum::<f64>();
                let wanted =
                    if waiting.len() == 1 { f64::MAX } else { all / waiting.len() as f64 - excesses[*taker] };
                self.give(&mut orphan, *taker, Amount::Gained(wanted));
            }
        }
    }

    /// Passes zones, in the order given, until they make about `amount`. Only a crowded one is split.
    fn pass(&self, from: &mut Region, to: &mut Region, order: impl Iterator<Item = ShardId>, amount: Amount) {
        let (land, crowded) = (self.land, CROWDED * self.first_mean);
        let (sliver, before) = (SLIVER * crowded, [from.load(), to.load()]);
        let mut misfits = 0;
        for zone in order {
            let part = from.part(zone);
            if part == 0.0 {
                continue;
            }
            let new_mirrors: f64 = to.lacking(land, zone).map(|near| land.mirror_load(near)).sum();
            let wanted = match amount {
                Amount::Lost(all) => all - (before[0] - from.load()),
                Amount::Gained(all) => all - (to.load() - before[1]) - new_mirrors,
            };
            let load = part * land.load(zone);
            let is_split = land.load(zone) > crowded && wanted > sliver && load > wanted + sliver;
            if !is_split && load > 2.0 * wanted {
                // A smaller zone may be about as near.
                if matches!(amount, Amount::Lost(_)) && wanted > 0.0 && misfits < MISFITS_MAX {
                    misfits += 1;
                    continue;
                }
                return;
            }
            let part = if is_split { wanted / land.load(zone) } else { part };
            from.remove(land, zone, part);
            to.add(land, zone, part);
            if is_split {
                return;
            }
        }
    }

    /// The gateways that serve in `region` or beside it, and those that serve nowhere yet and may start there:
    /// beside the other threads of their process, if those have regions.
    fn neighbours(&self, region: &Region, servers: &[Vec<usize>]) -> BTreeSet<usize> {
        let sides = region.zones().flat_map(|zone| self.sides(zone));
        let mut found: BTreeSet<_> = sides.flat_map(|zone| &servers[usize::from(zone.0)]).copied().collect();
        let process = |place: usize| self.gateways[place].id.process();
        let beside = BTreeSet::from_iter(found.iter().copied().map(process));
        let idle = (0..self.gateways.len()).filter(|place| self.gateways[*place].region.is_empty());
        found.extend(idle.filter(|it| {
            beside.contains(&process(*it)) || self.threads_of(process(*it)).all(|it| it.region.is_empty())
        }));
        found
    }

    /// A zone, and those that share a side with it.
    fn sides(&self, zone: ShardId) -> impl Iterator<Item = ShardId> + use<> {
        let (grid, (x, y)) = (self.land.grid, self.land.grid.zone(zone));
        let all = [(x, y), (x + 1, y), (x, y + 1), (x.wrapping_sub(1), y), (x, y.wrapping_sub(1))];
        all.into_iter()
            .filter(move |(x, y)| *x < grid.columns && *y < grid.rows)
            .map(move |(x, y)| grid.shard(x, y))
    }

    fn threads_of(&self, process: GatewayId) -> impl Iterator<Item = &Gateway> {
        self.gateways.iter().filter(move |gateway| gateway.id.process() == process)
    }

    /// The regions of all the threads of a process, together.
    fn process_region(&self, process: GatewayId) -> Region {
        Region::of(self.land, self.threads_of(process).flat_map(|gateway| gateway.region.parts()))
    }

    /// By zone.
    fn servers(&self) -> Vec<Vec<usize>> {
        let mut servers = vec![Vec::new(); self.land.grid.zone_count()];
        for (place, gateway) in self.gateways.iter().enumerate() {
            gateway.region.zones().for_each(|zone| servers[usize::from(zone.0)].push(place));
        }
        servers
    }

    pub fn regions(&self) -> Regions {
        let shares = |(zone, servers): (ShardId, Vec<usize>)| {
            let gateways = servers.into_iter().map(|place| &self.gateways[place]);
            (zone, gateways.map(|it| Share::of_part(it.id, it.region.part(zone))).collect())
        };
        self.land.grid.shards().zip(self.servers()).map(shares).collect()
    }
}

impl Gateway {
    /// The load that it has beyond its due.
    fn excess(&self, mean: f64) -> f64 {
        self.region.load() - self.share * mean
    }

    /// Its load over its due.
    fn fill(&self, mean: f64) -> f64 {
        let excess = self.excess(mean);
        1.0 + excess / mean / if excess > 0.0 { self.measure() } else { self.share }
    }

    fn may_stay(&self, mean: f64, limits: Limits) -> bool {
        Limits { most: limits.most.max(self.spared_fill), ..limits }.admit(self.fill(mean))
    }

    fn unevenness(&self, mean: f64) -> f64 {
        self.excess(mean).powi(2) / self.measure()
    }

    fn measure(&self) -> f64 {
        self.share.max(LEAST_MEASURE)
    }
}

/// The part of a zone, up to 1, that each of its owners serves.
pub fn parts(owners: &[Share]) -> impl Iterator<Item = (GatewayId, f64)> {
    let whole: f64 = owners.iter().map(|share| f64::from(share.weight)).sum();
    owners.iter().map(move |share| (share.gateway, f64::from(share.weight) / whole))
}
