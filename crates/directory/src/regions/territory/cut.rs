//! Cutting all regions afresh from the curve.
//!
//! The threads of one process get consecutive stretches, because they share their feeds. Gateways keep their order along
//! the curve, and so much of what they had.

use super::{Amount, Gateway, Region, Territory};
use crate::curve;
use zonedb_model::ShardId;

impl Territory<'_> {
    /// Returns regions with loads that go by the gateways' capacities.
    pub fn cut(&self) -> Self {
        let curve = curve::zones(&self.land.grid);
        let order = self.present_order(&curve);
        // The first cut tells the second what the mirrors cost.
        self.cut_in(&order, &curve).cut_in(&order, &curve)
    }

    fn present_order(&self, curve: &[ShardId]) -> Vec<usize> {
        let mut ranks = vec![0; curve.len()];
        curve.iter().zip(0..).for_each(|(zone, rank)| ranks[usize::from(zone.0)] = rank);
        let rank = |region: &Region| {
            region
                .zones()
                .map(|zone| ranks[usize::from(zone.0)])
                .sum::<usize>()
                .checked_div(region.zones().count())
        };
        let mut order = Vec::from_iter(0..self.gateways.len());
        order.sort_by_cached_key(|place| {
            let Gateway { id, region, .. } = &self.gateways[*place];
            (rank(&self.process_region(id.process())), id.process(), rank(region))
        });
        order
    }

    fn cut_in(&self, order: &[usize], curve: &[ShardId]) -> Self {
        // What each zone costs with its part of its gateways' mirrors.
        let mut costs = Vec::from_iter(self.land.grid.shards().map(|zone| self.land.load(zone)));
        for region in self.gateways.iter().map(|gateway| &gateway.region) {
            let overhead = region.load() / region.client_load() - 1.0;
            region.parts().for_each(|(zone, part)| {
                costs[usize::from(zone.0)] += overhead * part * self.land.load(zone)
            });
        }
        let mut cut = Self { orphans: Vec::new(), ..self.clone() };
        let mut rest = Region::of(self.land, curve.iter().map(|zone| (*zone, 1.0)));
        let (mut cost_of_rest, mut shares_of_rest) = (costs.iter().sum::<f64>(), self.gateways.len() as f64);
        let mut curve = curve;
        for (count, place) in (1..).zip(order) {
            let (gateway, mut region) = (&mut cut.gateways[*place], Region::of(self.land, []));
            let due = if count == self.gateways.len() {
                f64::MAX
            } else {
                cost_of_rest * gateway.share / shares_of_rest
            };
            self.pass(&mut rest, &mut region, curve.iter().copied(), Amount::Gained(due));
            curve = &curve[curve.iter().take_while(|zone| rest.part(**zone) == 0.0).count()..];
            cost_of_rest -= region.parts().map(|(zone, part)| part * costs[usize::from(zone.0)]).sum::<f64>();
            shares_of_rest -= gateway.share;
            gateway.region = region;
        }
        cut
    }
}
