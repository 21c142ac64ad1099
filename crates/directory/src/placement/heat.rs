//! Moving the replicas of the busiest shards apart.
//!
//! A city's zones all begin on a few neighbours in the ring of nodes, and passing writers among those may not be enough.
//! A node's heat is the processor time of the shards that it writes or follows, divided by its weight, over about a minute.

use super::replicas::MOVES_AT_ONCE;
use super::{Layout, Slot};
use crate::news::Health;
use std::collections::BTreeMap;
use zonedb_format::map::Group;
use zonedb_model::{NodeId, rare};

/// A node is relieved if it is this much hotter than the mean.
const TOO_HOT: f64 = 1.2;
/// The node that takes its shard must stay cooler than the giver was, by this part of the mean.
const MARGIN: f64 = 0.2;

impl Slot {
    fn heat(&self, node: NodeId) -> f64 {
        let load = self.activity.map(|activity| activity.lasting_load).unwrap_or_default();
        if self.placement.writer == node { load.of_writer() } else { load.of_follower() }
    }
}

impl Layout<'_> {
    /// Returns the groups whose replicas it moved.
    pub fn spread_heat(&mut self, hot_load: f64) -> Vec<Group> {
        let mut hot: Vec<_> = (0..self.slots.len()).filter(|it| self.slots[*it].load() >= hot_load).collect();
        hot.sort_by(|a, b| self.slots[*b].load().total_cmp(&self.slots[*a].load()));
        let mut heats = if hot.is_empty() { return Vec::new() } else { self.heats() };
        let mut moved = Vec::new();
        for index in hot {
            if let Some((old, new)) = self.relief(&self.slots[index], &heats) {
                rare!("a busy shard's replica moved to a cooler node");
                self.replace(index, old, new);
                moved.push(self.slots[index].group);
                heats = self.heats();
            }
        }
        moved
    }

    /// Which of a shard's replicas to move, and where to.
    fn relief(&self, slot: &Slot, heats: &BTreeMap<NodeId, f64>) -> Option<(NodeId, NodeId)> {
        let calm = slot.group != Group::Directory
            && slot.activity?.settled
            && slot.placement.leaving.is_empty()
            && slot.placement.nodes().all(|node| self.sites[&node].health == Health::Well);
        if !calm || !self.may_copy(slot, MOVES_AT_ONCE) {
            return None;
        }
        let by_heat = |a: &NodeId, b: &NodeId| heats[a].total_cmp(&heats[b]);
        let mean = heats.values().sum::<f64>() / heats.len() as f64;
        let old = slot.placement.nodes().max_by(by_heat).filter(|old| heats[old] > TOO_HOT * mean)?;
        let is_free = |new: &NodeId| {
            let site = &self.sites[new];
            site.takes(slot.group)
                && site.standing.is_sound()
                && site.copying < MOVES_AT_ONCE
                && self.fits(slot, old, *new)
        };
        let new = heats.keys().copied().filter(is_free).min_by(by_heat)?;
        (heats[&new] + self.heat_moved(slot, old, new) + MARGIN * mean < heats[&old]).then_some((old, new))
    }

    /// The heat that `new` would gain by taking the place of `old`.
    pub(super) fn heat_moved(&self, slot: &Slot, old: NodeId, new: NodeId) -> f64 {
        slot.heat(old) / self.sites[&new].standing.lasting_weight
    }

    /// Of the nodes that hold shards.
    pub(super) fn heats(&self) -> BTreeMap<NodeId, f64> {
        let mut heats = BTreeMap::new();
        for slot in self.slots.iter().filter(|slot| slot.group != Group::Directory) {
            for (_, node) in &slot.placement.replicas {
                *heats.entry(*node).or_default() += slot.heat(*node);
            }
        }
        heats.iter_mut().for_each(|(node, heat)| *heat /= self.sites[node].standing.lasting_weight);
        heats
    }
}
