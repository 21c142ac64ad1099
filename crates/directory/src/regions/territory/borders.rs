//! Passing load from one region to the next.
//!
//! For the least share of a zone, a gateway mirrors all of it and the eight around it. So load goes where it takes
//! the fewest new mirrors, even by a longer way. In a city that is along the gateways that share zones already.

use super::{Region, Territory};
use crate::regions::mirrors::around;
use std::collections::BTreeSet;
use zonedb_model::{GatewayId, ShardId};

/// Newly mirroring as many clients as a gateway serves is as bad as this many more hops, or zones of distance.
const MIRRORING: f64 = 2.0;
/// Of two chains that cost the same, this prefers the one with more room.
const TIE_BREAK: f64 = 0.001;

impl Territory {
    /// Passes load, border by border, from gateways that have too much and to those that have far too little.
    /// It stops when none is `even_enough` of the mean above it, or three times that below.
    pub fn shift_borders(&mut self, even_enough: f64) {
        let band = even_enough * self.mean;
        let mut stuck = BTreeSet::new();
        for _ in 0..2 * self.regions.len() {
            let loads = self.loads();
            let excess = |id: &GatewayId| loads[id] - self.mean;
            let uneven =
                loads.keys().filter(|id| !stuck.contains(*id) && !(-3.0 * band..=band).contains(&excess(id)));
            let Some(&worst) = uneven.max_by(|a, b| excess(a).abs().total_cmp(&excess(b).abs())) else {
                return;
            };
            // Its partner may be left on the other side of the mean, or there might never be room for a whole zone.
            let room = |id: &GatewayId| band - excess(&worst).signum() * excess(id);
            let mut path = self.path(worst, excess(&worst) > 0.0, |id| room(id) - 0.8 * band);
            let amount = room(&path[path.len() - 1]).min(excess(&worst).abs() - band / 2.0);
            if excess(&worst) < 0.0 {
                path.reverse();
            }
            for hop in path.windows(2) {
                let mut giver = std::mem::take(self.regions.get_mut(&hop[0]).expect("it is on the path"));
                // Whole zones rarely add up to the amount, so each passes on just what it was given.
                let surplus =
                    if hop[0] == path[0] { amount } else { self.load_on(hop[0], &giver) - loads[&hop[0]] };
                self.give(&mut giver, hop[1], surplus);
                self.regions.insert(hop[0], giver);
            }
            if self.load_on(worst, &self.regions[&worst]) == loads[&worst] {
                stuck.insert(worst);
            }
        }
    }

    /// The cheapest chain of neighbours that ends at a gateway whose `merit` is above 0, or just `from`.
    /// Load is to pass along it `outwards` from `from`, or the other way.
    fn path(&self, from: GatewayId, outwards: bool, merit: impl Fn(&GatewayId) -> f64) -> Vec<GatewayId> {
        let servers = self.servers();
        let mut seen = BTreeSet::new();
        let mut paths = vec![(0.0, vec![from])];
        while let Some((cost, path)) = paths.pop() {
            let last = path[path.len() - 1];
            if !seen.insert(last) {
                continue;
            }
            if merit(&last) > 0.0 {
                return path;
            }
            // A gateway without a region starts one beside its process's, or else anywhere.
            let region = &self.foothold(last);
            let next = if region.is_empty() {
                self.regions.keys().copied().collect()
            } else {
                self.neighbours(region, &servers)
            };
            for id in next.into_iter().filter(|id| !seen.contains(id)) {
                let (giver, transferee) = if outwards { (last, id) } else { (id, last) };
                let mirrored = self.mirrored(&self.regions[&transferee]);
                let burdens = self.regions[&giver].keys().map(|zone| self.burden(*zone, &mirrored));
                let hop = 1.0 + burdens.reduce(f64::min).unwrap_or(0.0) - TIE_BREAK * merit(&id) / self.mean;
                paths.push((cost + hop, [&path[..], &[id]].concat()));
            }
            paths.sort_by(|a, b| b.0.total_cmp(&a.0));
        }
        vec![from]
    }

    /// The region that a gateway grows from: its own or, if it has none, its process's.
    fn foothold(&self, gateway: GatewayId) -> Region {
        let own = &self.regions[&gateway];
        if own.is_empty() { self.process_region(gateway) } else { own.clone() }
    }

    fn mirrored(&self, region: &Region) -> BTreeSet<ShardId> {
        region.keys().flat_map(|zone| around(self.grid, *zone)).collect()
    }

    /// What it costs a gateway that has `mirrored` to serve `zone` too.
    fn burden(&self, zone: ShardId, mirrored: &BTreeSet<ShardId>) -> f64 {
        let fresh = around(self.grid, zone).filter(|zone| !mirrored.contains(zone));
        MIRRORING * fresh.map(|zone| self.zone_loads[usize::from(zone.0)]).sum::<f64>() / self.mean
    }

    /// Moves about `amount` of load to `transferee`, from the side of `giver` that is nearest to it.
    pub(super) fn give(&mut self, giver: &mut Region, transferee: GatewayId, amount: f64) {
        let Some(first) = giver.keys().next().map(|zone| self.point(*zone)) else { return };
        let region = &self.foothold(transferee);
        let (towards, away) = (self.centre(region).unwrap_or(first), self.centre(giver).unwrap_or(first));
        let mirrored = self.mirrored(region);
        let remoteness = |zone: &ShardId| {
            let (x, y) = self.point(*zone);
            let distance = |(to_x, to_y): (f64, f64)| ((x - to_x).powi(2) + (y - to_y).powi(2)).sqrt();
            self.burden(*zone, &mirrored) + distance(towards) - 0.5 * distance(away)
        };
        let mut order: Vec<_> =
            giver.keys().map(|zone| (!region.contains_key(zone), remoteness(zone), *zone)).collect();
        order.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        for (zone, part) in self.take(giver, order.into_iter().map(|(.., zone)| zone), amount) {
            *self.regions.entry(transferee).or_default().entry(zone).or_default() += part;
        }
    }

    fn point(&self, zone: ShardId) -> (f64, f64) {
        let (x, y) = self.grid.zone(zone);
        (x.into(), y.into())
    }

    fn centre(&self, region: &Region) -> Option<(f64, f64)> {
        let (x, y) = region.keys().map(|zone| self.point(*zone)).reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
        Some((x / region.len() as f64, y / region.len() as f64))
    }
}
