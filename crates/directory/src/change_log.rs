//! Logs each change of a gateway's capacity or a node's weight. Neither is in the map, so nothing else records them.

use std::collections::BTreeMap;
use zonedb_format::map::GatewayCapacities;
use zonedb_format::operator::Weight;
use zonedb_model::NodeId;

/// What was last logged.
#[derive(Default)]
pub struct ChangeLog {
    capacities: GatewayCapacities,
    weights: BTreeMap<NodeId, Weight>,
}

impl ChangeLog {
    pub fn note(&mut self, capacities: GatewayCapacities, weights: impl Iterator<Item = (NodeId, Weight)>) {
        let earlier = std::mem::replace(&mut self.capacities, capacities);
        let (old, new) = (&earlier.threads, &self.capacities.threads);
        let changed = new.iter().filter(|it| !old.contains(it)).map(|(id, weight)| (id, weight.part()));
        let restored = old.iter().filter(|(id, _)| new.iter().all(|(other, _)| other != id));
        for (gateway, capacity) in changed.chain(restored.map(|(id, _)| (id, 1.0))) {
            tracing::info!(?gateway, capacity, "changed a gateway's capacity");
        }
        for (node, weight) in weights {
            if self.weights.insert(node, weight).map_or(1.0, Weight::part) != weight.part() {
                tracing::info!(%node, weight = weight.part(), "changed a node's weight");
            }
        }
    }
}
