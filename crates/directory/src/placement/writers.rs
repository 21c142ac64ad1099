//! Choosing each group's writer among its replicas. That copies nothing, so it is how load is spread.
//!
//! A node's burden is the processor time of the shards that it should write or follow, with a little more for each writer,
//! divided by its weight. A writer moves only if that narrows the gap between two burdens, so under a steady load the moves
//! come to an end.

use super::rescue::Reservation;
use super::{Layout, SHORT_REST, Slot, weights};
use crate::news::Health;
use std::collections::BTreeMap;
use zonedb_format::map::Group;
use zonedb_model::{NodeId, rare};

/// What an idle shard counts for, as a part of a core. It makes idle writers spread evenly.
const IDLE_BURDEN: f64 = 0.001;
/// A gap must be wider than the shard that would close it by this part of the busier node's load.
const MARGIN: f64 = 0.1;
/// A node gives or takes this many writers in a round, so that its callers are not all sent on at once.
const MOVES_A_ROUND_MAX: usize = 8;

#[derive(Clone, Copy)]
struct Burden {
    weight: f64,
    load: f64,
    writers: f64,
    moves: usize,
}

impl Burden {
    fn total(&self) -> f64 {
        self.load + self.writers * IDLE_BURDEN
    }

    /// With so much more load.
    fn weighed(&self, more: f64) -> f64 {
        (self.total() + more) / self.weight
    }
}

impl Slot {
    pub(super) fn load(&self) -> f64 {
        self.activity.map_or(0.0, |activity| activity.load.of_writer())
    }

    fn follower_load(&self) -> f64 {
        self.activity.map_or(0.0, |activity| activity.load.of_follower())
    }

    /// The load that goes with its writer. The node that gives that up goes on following.
    pub(super) fn movable_load(&self) -> f64 {
        self.load() - self.follower_load()
    }
}

struct Burdens(BTreeMap<NodeId, Burden>);

impl Burdens {
    fn add(&mut self, slot: &Slot, sign: f64) -> &mut Burden {
        let burden = self.0.get_mut(&slot.placement.writer).expect("a placement names only members");
        if slot.group != Group::Directory {
            burden.load += sign * slot.movable_load();
            burden.writers += sign;
        }
        burden
    }

    fn of(&self, node: NodeId) -> Burden {
        self.0[&node]
    }

    /// By how much `to` would still be less burdened than the slot's writer is now, if that is worth a move.
    fn left_over(&self, slot: &Slot, to: NodeId) -> Option<f64> {
        let (from, to) = (self.of(slot.placement.writer), self.of(to));
        let left_over = from.weighed(0.0) - to.weighed(slot.movable_load() + IDLE_BURDEN);
        let worth_it = left_over > (MARGIN * from.load / from.weight).max(IDLE_BURDEN / 2.0);
        (worth_it && from.moves.max(to.moves) < MOVES_A_ROUND_MAX).then_some(left_over)
    }

    fn hand_over(&mut self, slot: &mut Slot, to: NodeId) {
        self.add(slot, -1.0).moves += 1;
        slot.placement.writer = to;
        self.add(slot, 1.0).moves += 1;
    }
}

impl Layout<'_> {
    /// Takes every writer off the nodes that should have none.
    pub fn evacuate_writers(&mut self) {
        let mut burdens = self.burdens();
        for index in 0..self.slots.len() {
            let slot = &self.slots[index];
            if self.may_keep_writer(slot) && !self.sites[&slot.placement.writer].writes_badly {
                continue;
            }
            let actual = slot.activity.map(|activity| activity.writer);
            let in_office = self.transferees(slot).find(|node| Some(*node) == actual);
            if let Some(transferee) = in_office.or_else(|| self.lightest_transferee(slot, &burdens)) {
                rare!("writer taken off an unfit node");
                burdens.hand_over(&mut self.slots[index], transferee);
            }
        }
    }

    fn may_keep_writer(&self, slot: &Slot) -> bool {
        let site = &self.sites[&slot.placement.writer];
        let is_wanted = !site.member.draining && site.member.holds.admits(slot.group);
        is_wanted && matches!(site.health, Health::Well | Health::Unsure)
    }

    /// Returns the groups whose writers it moved.
    pub fn spread_writers(&mut self, reservations: &[Reservation]) -> Vec<Group> {
        let (mut burdens, mut moved) = (self.burdens(), Vec::new());
        for &Reservation { slot, node } in reservations {
            let slot = &mut self.slots[slot];
            if burdens.left_over(slot, node).is_some() {
                rare!("a heavy shard's writer left a slow host");
                burdens.hand_over(slot, node);
                moved.push(slot.group);
            } else {
                // Its light writers then leave, as if it had the shard already.
                burdens.0.entry(node).and_modify(|burden| burden.load += slot.movable_load());
            }
        }
        let mut wishes: Vec<_> = (0..self.slots.len())
            .filter(|index| reservations.iter().all(|it| it.slot != *index))
            .filter_map(|index| Some((self.better_writer(&self.slots[index], &burdens)?.1, index)))
            .collect();
        wishes.sort_by(|(a, _), (b, _)| b.total_cmp(a));
        for (_, index) in wishes {
            if let Some((transferee, _)) = self.better_writer(&self.slots[index], &burdens) {
                rare!("writer moved to a less busy node");
                burdens.hand_over(&mut self.slots[index], transferee);
                moved.push(self.slots[index].group);
            }
        }
        moved
    }

    /// With how much the move would even things out.
    fn better_writer(&self, slot: &Slot, burdens: &Burdens) -> Option<(NodeId, f64)> {
        let (activity, site) = (slot.activity?, &self.sites[&slot.placement.writer]);
        let has_rested = activity.rested_for.is_none_or(|span| site.standing.lags && span >= SHORT_REST);
        if !activity.settled || !has_rested || slot.group == Group::Directory || site.health != Health::Well {
            return None;
        }
        let transferee =
            self.lightest_transferee(slot, burdens).filter(|it| !self.sites[it].standing.lags)?;
        Some((transferee, (slot.movable_load() + IDLE_BURDEN) * burdens.left_over(slot, transferee)?))
    }

    fn transferees(&self, slot: &Slot) -> impl Iterator<Item = NodeId> {
        let nodes = slot.placement.replicas.iter().map(|(_, node)| *node);
        let able = nodes.filter(|node| *node != slot.placement.writer && self.sites[node].takes(slot.group));
        let is_right = |node: &NodeId| !self.sites[node].writes_badly;
        let takes_any = !self.may_keep_writer(slot) && !able.clone().any(|node| is_right(&node));
        able.filter(move |node| takes_any || is_right(node))
    }

    fn lightest_transferee(&self, slot: &Slot, burdens: &Burdens) -> Option<NodeId> {
        let lags = |node: &NodeId| self.sites[node].standing.lags;
        let burden = |node: &NodeId| burdens.of(*node).weighed(slot.movable_load() + IDLE_BURDEN);
        self.transferees(slot).min_by(|a, b| lags(a).cmp(&lags(b)).then(burden(a).total_cmp(&burden(b))))
    }

    /// The load of each node that holds shards, before it is weighed.
    pub fn loads(&self) -> BTreeMap<NodeId, f64> {
        let holders = self.burdens().0.into_iter().filter(|(node, _)| self.sites[node].replicas > 0);
        holders.map(|(node, burden)| (node, burden.total().max(IDLE_BURDEN))).collect()
    }

    fn burdens(&self) -> Burdens {
        let empty =
            |weight: f64| Burden { weight: weight.max(weights::LEAST), load: 0.0, writers: 0.0, moves: 0 };
        let mut burdens =
            Burdens(self.sites.iter().map(|(node, site)| (*node, empty(site.standing.weight))).collect());
        for slot in self.slots.iter().filter(|slot| slot.group != Group::Directory) {
            burdens.add(slot, 1.0);
            for (_, node) in &slot.placement.replicas {
                burdens.0.entry(*node).and_modify(|burden| burden.load += slot.follower_load());
            }
        }
        burdens
    }
}
