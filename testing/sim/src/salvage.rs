//! Salvages the world from its nodes' disks as they are at one instant, as `zonedb restore --from-folders` would.
//!
//! No fault leaves a committed transaction on no disk, counting those that a disaster has set aside. So the salvaged world
//! must have them all, and need no mending.

use crate::network::node_id;
use crate::sim::{Phase, Sim};
use zonedb_model::{Position, ShardId};
use zonedb_node::salvage::{Salvage, Salvaged};

impl Sim {
    /// It changes nothing, and draws no random number.
    pub fn check_salvage(&self) -> Result<(), String> {
        let has_committed = |shard: &ShardId| self.auditor.tip(*shard) > Position(0);
        // Until then, a shard may have no copy at all. A restored world has its commits before it has been founded.
        let is_being_restored = self.scenario.is_restored && self.phase == Phase::Founding;
        if is_being_restored || !self.scenario.shards().all(|shard| has_committed(&shard)) {
            return Ok(());
        }
        let mut salvage = Salvage::default();
        let in_place = self.nodes.iter().map(|node| node.disk.contents()).enumerate();
        let set_aside = self.disaster.iter().flat_map(|disaster| disaster.kept.iter().cloned());
        for (index, contents) in in_place.chain(set_aside) {
            salvage.add(&format!("disk {index}"), node_id(index), contents.read(), true)?;
        }
        let Salvaged { shards, .. } = salvage.finish(&[])?;
        for log in &self.auditor.logs {
            let (id, Some(last)) = (log.shard, log.batches.last()) else { continue };
            let found = shards.get(usize::from(id.0)).map(|shard| (shard.position(), shard.stamp()));
            if found.is_none_or(|(position, stamp)| position < last.last() || stamp < last.stamp) {
                return Err(format!("it has {found:?} of shard {id}, which had committed {}", last.last()));
            }
        }
        zonedb_shard::disagreements(&shards).into_iter().next().map_or(Ok(()), Err)
    }
}
