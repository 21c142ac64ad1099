//! When clients last came to belong to other gateways. A parked connection has its upkeep early only after that.

use zonedb_format::map::{Edit, MapUpdate};
use zonedb_model::{Moment, ShardId};

#[derive(Default)]
pub struct Reroutings {
    everywhere: Moment,
    /// By zone.
    regions: Vec<Moment>,
}

impl Reroutings {
    pub fn note_everywhere(&mut self, now: Moment) {
        self.everywhere = now;
    }

    /// A large cluster's map changes many times a second, but mostly in its placements and in a few zones' regions.
    pub fn note_update(&mut self, now: Moment, update: &MapUpdate) {
        let MapUpdate::Deltas(deltas) = update else { return self.note_everywhere(now) };
        for edit in deltas.iter().flat_map(|delta| &delta.edits) {
            match edit {
                Edit::Node(..) | Edit::Placement(..) | Edit::Command(_) => {}
                Edit::Region(ShardId(zone), _) => {
                    self.regions.resize(self.regions.len().max(usize::from(*zone) + 1), Moment(0));
                    self.regions[usize::from(*zone)] = now;
                }
                _ => self.note_everywhere(now),
            }
        }
    }

    /// The last for a client in this zone.
    #[inline]
    pub fn last(&self, zone: Option<ShardId>) -> Moment {
        let own = zone.and_then(|zone| self.regions.get(usize::from(zone.0)));
        own.map_or(self.everywhere, |own| self.everywhere.max(*own))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::map::Delta;
    use zonedb_model::{GatewayId, HistoryId};

    #[test]
    fn a_region_concerns_its_zone_and_a_gateway_concerns_all() {
        let mut reroutings = Reroutings::default();
        let mut after = |now, edit| {
            let delta = Delta { history: HistoryId(1), version: 1, edits: vec![edit] };
            reroutings.note_update(Moment(now), &MapUpdate::Deltas(vec![delta]));
            [None, Some(1), Some(2), Some(3)].map(|zone| reroutings.last(zone.map(ShardId)).0)
        };
        assert_eq!(after(5, Edit::Region(ShardId(2), Vec::new())), [0, 0, 5, 0]);
        assert_eq!(after(7, Edit::Gateway(GatewayId::from_random(1), None)), [7; 4]);
    }
}
