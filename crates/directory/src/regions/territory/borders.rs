//! Passing load from one region to the next.
//!
//! For the least share of a zone, a gateway mirrors all of it and the eight around it. So load goes where it takes
//! the fewest new mirrors, even by a longer way. In a city that is along the gateways that share zones already.

use super::{Amount, Gateway, Limits, Region, Territory};
use std::borrow::Cow;
use std::collections::BTreeSet;
use zonedb_model::ShardId;

/// Newly mirroring as many clients as a gateway serves is as bad as this many more hops, or zones of distance.
const MIRRORING: f64 = 2.0;
/// Of two chains that cost the same, this prefers the one with more room.
const TIE_BREAK: f64 = 0.001;
/// A gateway is left as it is once so many chains have not helped it.
const TRIES: usize = 4;

impl Territory<'_> {
    /// Passes load, border by border, from gateways that have too much and to those that have far too little.
    /// Only the regions of gateways that are beyond the `limits` change, and those along their chains.
    pub fn shift_borders(&mut self, limits: Limits) {
        let (mut begun, mut failures) = (BTreeSet::new(), vec![Vec::new(); self.gateways.len()]);
        for _ in 0..4 * self.gateways.len() {
            let mean = self.mean();
            let fills = Vec::from_iter(self.gateways.iter().map(|gateway| gateway.fill(mean)));
            begun.extend((0..fills.len()).filter(|place| !self.gateways[*place].may_stay(mean, limits)));
            let uneven = begun
                .iter()
                .filter(|it| failures[**it].len() < TRIES && !limits.narrowed().admit(fills[**it]));
            let Some(&worst) =
                uneven.max_by(|a, b| (fills[**a] - 1.0).abs().total_cmp(&(fills[**b] - 1.0).abs()))
            else {
                return;
            };
            let excess = |place: usize| self.gateways[place].excess(mean);
            let band = |place: usize| limits.band * mean * self.gateways[place].measure();
            // Its partner may be left on the other side of its due, or there might never be room for a whole zone.
            let room = |place: usize| band(place) - excess(worst).signum() * excess(place);
            let merit =
                |it: usize| if failures[worst].contains(&it) { 0.0 } else { (room(it) - band(it)) / mean };
            let mut path = self.path(worst, excess(worst) > 0.0, merit);
            let partner = path[path.len() - 1];
            let amount = room(partner).min(excess(worst).abs() - band(worst) / 2.0);
            if excess(worst) < 0.0 {
                path.reverse();
            }
            if !self.pass_along(&path, amount, mean) {
                failures[worst].push(partner);
            }
        }
    }

    /// Passes about `amount` along a chain, unless that would leave its gateways no more even. Returns whether it has.
    fn pass_along(&mut self, path: &[usize], amount: f64, mean: f64) -> bool {
        let before = Vec::from_iter(path.iter().map(|place| self.gateways[*place].clone()));
        for (index, hop) in path.windows(2).enumerate() {
            let mut giver = self.gateways[hop[0]].region.clone();
            // Whole zones rarely add up to the amount, so each passes on just what it was given.
            let surplus = if index == 0 { amount } else { giver.load() - before[index].region.load() };
            self.give(&mut giver, hop[1], Amount::Lost(surplus));
            self.gateways[hop[0]].region = giver;
        }
        let unevenness = |gateway: &Gateway| gateway.unevenness(mean);
        let is_better = path.iter().map(|it| unevenness(&self.gateways[*it])).sum::<f64>()
            < before.iter().map(unevenness).sum();
        if !is_better {
            path.iter().zip(before).for_each(|(place, gateway)| self.gateways[*place] = gateway);
        }
        is_better
    }

    /// The cheapest chain of neighbours that ends at a gateway whose `merit` is above 0, or just `from`.
    /// Load is to pass along it `outwards` from `from`, or the other way.
    fn path(&self, from: usize, outwards: bool, merit: impl Fn(usize) -> f64) -> Vec<usize> {
        let servers = self.servers();
        let mut is_seen = vec![false; self.gateways.len()];
        let mut paths = vec![(0.0, vec![from])];
        while let Some((cost, path)) = paths.pop() {
            let last = path[path.len() - 1];
            if std::mem::replace(&mut is_seen[last], true) {
                continue;
            }
            if merit(last) > 0.0 {
                return path;
            }
            // A gateway without a region starts one beside its process's, or else anywhere.
            let region = self.foothold(last);
            let next = if region.is_empty() {
                (0..is_seen.len()).collect()
            } else {
                self.neighbours(&region, &servers)
            };
            for place in next.into_iter().filter(|place| !is_seen[*place]) {
                let [giver, taker] =
                    if outwards { [last, place] } else { [place, last] }.map(|it| &self.gateways[it].region);
                let burdens = giver.zones().map(|zone| self.burden(zone, taker));
                let hop = 1.0 + burdens.reduce(f64::min).unwrap_or(0.0) - TIE_BREAK * merit(place);
                paths.push((cost + hop, [&path[..], &[place]].concat()));
            }
            paths.sort_by(|a, b| b.0.total_cmp(&a.0));
        }
        vec![from]
    }

    /// The region that a gateway grows from: its own or, if it has none, its process's.
    fn foothold(&self, place: usize) -> Cow<'_, Region> {
        let gateway = &self.gateways[place];
        match gateway.region.is_empty() {
            true => Cow::Owned(self.process_region(gateway.id.process())),
            false => Cow::Borrowed(&gateway.region),
        }
    }

    /// What it costs the gateway of `region` to serve `zone` too.
    fn burden(&self, zone: ShardId, region: &Region) -> f64 {
        let mirrored: f64 = region.lacking(self.land, zone).map(|near| self.land.load(near)).sum();
        MIRRORING * mirrored / self.first_mean
    }

    /// Moves about `amount` of load to `taker`, from the side of `giver` that is nearest to it.
    pub(super) fn give(&mut self, giver: &mut Region, taker: usize, amount: Amount) {
        let Some(first) = giver.zones().next().map(|zone| self.land.point(zone)) else { return };
        let (foothold, process) =
            (self.foothold(taker), self.process_region(self.gateways[taker].id.process()));
        let [towards, away] = [&*foothold, &*giver].map(|region| region.centre(self.land).unwrap_or(first));
        let remoteness = |zone: ShardId| {
            let (x, y) = self.land.point(zone);
            let distance = |(to_x, to_y): (f64, f64)| (x - to_x).hypot(y - to_y);
            // A zone that is new to the whole process takes a feed as well as a mirror.
            self.burden(zone, &foothold) + self.burden(zone, &process) + distance(towards)
                - 0.5 * distance(away)
        };
        let mut order =
            Vec::from_iter(giver.zones().map(|zone| (foothold.part(zone) == 0.0, remoteness(zone), zone)));
        order.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let mut region = self.gateways[taker].region.clone();
        self.pass(giver, &mut region, order.into_iter().map(|(.., zone)| zone), amount);
        self.gateways[taker].region = region;
    }
}
