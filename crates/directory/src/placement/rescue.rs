//! Taking a heavy shard's writer off a host that has become too slow for it.
//!
//! Such a shard fits on no node beside that node's share of light writers, so no single move improves the balance. Light
//! writers are easily passed on, though. So a node is chosen by the rest of its load, and is cleared for the shard.
//! See `journal/weighing-nodes.md`.

use super::replicas::MOVES_AT_ONCE;
use super::{Layout, SHORT_REST, Slot, weights};
use crate::news::Health;
use std::collections::BTreeMap;
use zonedb_format::map::Group;
use zonedb_model::{NodeId, rare};

/// A shard is heavy if it takes this part of its node's share. An overloaded node refuses much of what a shard would take.
const HEAVY: f64 = 0.25;
/// Its writer must be this much more burdened than the usual node is, and than the chosen one will be.
const TOO_BURDENED: f64 = 1.2;

/// A follower that is to have room made for a slot's writer.
pub struct Reservation {
    pub slot: usize,
    pub node: NodeId,
}

impl Layout<'_> {
    /// Copies the shards that have no fit follower, and returns the followers that the others should go to.
    pub fn rescue_heavy_writers(&mut self, hot_load: f64) -> Vec<Reservation> {
        let mut loads = self.loads();
        let weights = BTreeMap::from_iter(
            loads.keys().map(|node| (*node, self.sites[node].standing.weight.max(weights::LEAST))),
        );
        let share = loads.values().sum::<f64>() / weights.values().sum::<f64>();
        let is_heavy = |slot: &Slot| {
            slot.group != Group::Directory
                && slot.load() >= hot_load.max(HEAVY * share * weights[&slot.placement.writer])
        };

        // What each node would carry without its light writers.
        let mut fixed = loads.clone();
        for slot in self.slots.iter().filter(|slot| slot.group != Group::Directory && !is_heavy(slot)) {
            fixed.entry(slot.placement.writer).and_modify(|load| *load -= slot.movable_load());
        }
        let mut reservations = Vec::new();
        for index in 0..self.slots.len() {
            let (slot, old) = (&self.slots[index], self.slots[index].placement.writer);
            if !is_heavy(slot) || self.sites[&old].standing.is_whole() || !slot.is_at_rest() {
                continue;
            }
            let (burden, moved) = (loads[&old] / weights[&old], slot.movable_load());
            let is_fit = |node: &NodeId| {
                let site = &self.sites[node];
                let is_better = burden > TOO_BURDENED * share.max(fixed[node] + moved);
                is_better && site.takes(slot.group) && site.standing.is_sound() && !site.writes_badly
            };
            let by_load = |a: &NodeId, b: &NodeId| fixed[a].total_cmp(&fixed[b]);
            let is_free =
                |new: &NodeId| self.sites[new].copying < MOVES_AT_ONCE && self.fits(slot, old, *new);
            let new = if let Some(node) = slot.placement.nodes().filter(is_fit).min_by(by_load) {
                reservations.push(Reservation { slot: index, node });
                node
            } else if self.sites[&old].health == Health::Well
                && self.may_copy(slot, MOVES_AT_ONCE)
                && let Some(new) = fixed.keys().copied().filter(is_fit).filter(is_free).min_by(by_load)
            {
                rare!("a heavy shard's replica moved off a slow host");
                self.replace(index, old, new);
                new
            } else {
                continue;
            };
            fixed.entry(new).and_modify(|load| *load += moved);
            loads.entry(old).and_modify(|load| *load -= moved);
        }
        reservations
    }
}

impl Slot {
    fn is_at_rest(&self) -> bool {
        let has_rested = |span| span >= SHORT_REST;
        self.placement.leaving.is_empty()
            && self.activity.is_some_and(|it| it.settled && it.rested_for.is_none_or(has_rested))
    }
}
