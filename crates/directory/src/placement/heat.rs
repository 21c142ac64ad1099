//! Moving the replicas of the busiest shards apart.
//!
//! A node is founded with one patch of the world, so a city's zones all begin on the same few nodes, and passing
//! writers among those is not enough. A node's heat is the processor time of the shards that it writes or follows,
//! over about a minute.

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
    pub(super) fn heat(&self, node: NodeId) -> f64 {
        let load = self.activity.map(|activity| activity.lasting_load).unwrap_or_default();
        if self.placement.writer == node { load.of_writer() } else { load.of_follower() }
    }
}

impl Layout<'_> {
    pub fn spread_heat(&mut self, hot_load: f64) {
        let mut hot: Vec<_> = (0..self.slots.len()).filter(|it| self.slots[*it].load() >= hot_load).collect();
        hot.sort_by(|a, b| self.slots[*b].load().total_cmp(&self.slots[*a].load()));
        let mut heats = if hot.is_empty() { return } else { self.heats() };
        for index in hot {
            if let Some((old, new)) = self.relief(&self.slots[index], &heats) {
                rare!("a busy shard's replica moved to a cooler node");
                self.replace(index, old, new);
                heats = self.heats();
            }
        }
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
            site.takes(slot.group) && site.copying < MOVES_AT_ONCE && self.fits(slot, old, *new)
        };
        let new = heats.keys().copied().filter(is_free).min_by(by_heat)?;
        (heats[&new] + slot.heat(old) + MARGIN * mean < heats[&old]).then_some((old, new))
    }

    /// Of the nodes that hold shards.
    pub(super) fn heats(&self) -> BTreeMap<NodeId, f64> {
        let mut heats = BTreeMap::new();
        for slot in self.slots.iter().filter(|slot| slot.group != Group::Directory) {
            for (_, node) in &slot.placement.replicas {
                *heats.entry(*node).or_default() += slot.heat(*node);
            }
        }
        heats
    }
}
