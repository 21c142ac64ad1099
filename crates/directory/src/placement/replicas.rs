//! Moving replicas: off nodes that are lost or being drained, and on to nodes that have too few.

use super::{Layout, Slot};
use crate::news::Health;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use zonedb_format::map::{Group, Holds};
use zonedb_model::{NodeId, ReplicaId, ShardId, rare};

/// A node sends or takes this many replicas at a time. The planner hears that one is done only a second or two later,
/// so with fewer the nodes would mostly be waiting for it. In each round, lost replicas get the free places first.
const COPIES_AT_ONCE: usize = 16;
/// The same for hot shards that are moved for their load, whose copies cost far more.
pub(super) const MOVES_AT_ONCE: usize = 2;
/// Each of these looks at every node or every group, on a thread that may have calls to run.
const SEARCHES_A_ROUND_MAX: usize = 32;
/// A node gets more peers than this only if there is no other way to repair a group or to fill a node.
const PEERS_WANTED_MAX: usize = 12;
/// Nodes are even if their counts of replicas differ by no more than 1, or than the mean over this.
const EVEN_WITHIN: usize = 10;

impl Layout<'_> {
    pub fn repair(&mut self) {
        let mut searches = 0;
        let misplaced =
            self.slots.iter().enumerate().filter_map(|(index, slot)| Some((index, self.misplaced(slot)?)));
        let mut misplaced = Vec::from_iter(misplaced);
        misplaced.sort_by_key(|(_, old)| self.sites[old].health != Health::Lost);
        for (index, old) in misplaced {
            let slot = &self.slots[index];
            if !self.may_copy(slot, COPIES_AT_ONCE) {
                continue;
            }
            // A drain must end, so a slow disk is its last resort.
            let is_drain = self.sites[&old].member.draining;
            let free = self.sites.iter().filter(|(_, site)| {
                site.takes(slot.group) || is_drain && site.has_slow_disk && site.admits(slot.group)
            });
            // The best node is waited for if it is busy, or those that are free would get all the peers.
            let best = free.filter(|(new, _)| self.fits(slot, old, **new)).min_by_key(|(new, site)| {
                let shares_directory =
                    slot.group == Group::Directory && site.member.holds != Holds::Directory;
                (site.has_slow_disk, shares_directory, self.peers_over(slot, old, **new), site.replicas)
            });
            if let Some((&new, _)) = best.filter(|(_, site)| site.copying < COPIES_AT_ONCE) {
                rare!("replica rebuilt elsewhere");
                self.replace(index, old, new);
                searches += 1;
            }
            if searches == SEARCHES_A_ROUND_MAX {
                return;
            }
        }
    }

    /// The replica that most needs another node.
    fn misplaced(&self, slot: &Slot) -> Option<NodeId> {
        let nodes = || slot.placement.replicas.iter().map(|(_, node)| *node);
        let unwanted = |node: &NodeId| {
            let member = self.sites[node].member;
            let beside = |other: NodeId| other < *node && self.sites[&other].member.machine == member.machine;
            member.draining || !member.holds.admits(slot.group) || nodes().any(beside)
        };
        // One change at a time, unless a loss cannot wait or is what holds that change up.
        let lost = nodes().find(|node| self.sites[node].health == Health::Lost);
        lost.or_else(|| nodes().find(unwanted).filter(|_| slot.placement.leaving.is_empty()))
    }

    /// Returns how many it moved. A shard of at least `hot_load` goes only to a cooler node, or `spread_heat` would
    /// move it back.
    pub fn spread_replicas(&mut self, hot_load: f64) -> usize {
        let takers = self.sites.iter().filter(|(_, site)| site.takes(Group::Shard(ShardId(0))));
        let mut takers: Vec<_> = takers.map(|(node, site)| (site.replicas, *node)).collect();
        takers.sort_unstable();
        let Some(&(most, _)) = takers.last() else { return 0 };
        let mean = takers.iter().map(|(replicas, _)| replicas).sum::<usize>() / takers.len();
        let tolerance = (mean / EVEN_WITHIN).max(1);

        takers.retain(|(replicas, node)| {
            replicas + tolerance < most && self.sites[node].copying < COPIES_AT_ONCE
        });
        let (mut takers, mut moved) = (BTreeSet::from_iter(takers), 0);
        for _ in 0..SEARCHES_A_ROUND_MAX {
            let Some((_, new)) = takers.pop_first() else { break };
            if self.sites[&new].copying < COPIES_AT_ONCE
                && let Some((index, old)) = self.spare_replica_for(new, tolerance, hot_load)
            {
                rare!("replica moved to an emptier node");
                self.replace(index, old, new);
                takers.insert((self.sites[&new].replicas, new));
                moved += 1;
            }
        }
        moved
    }

    fn spare_replica_for(&self, new: NodeId, tolerance: usize, hot_load: f64) -> Option<(usize, NodeId)> {
        let (has, heats) = (self.sites[&new].replicas, std::cell::LazyCell::new(|| self.heats()));
        let heat_of = |node| heats.get(&node).copied().unwrap_or_default();
        let shards = self.slots.iter().enumerate().filter(|(_, slot)| slot.group != Group::Directory);
        let offers = shards.flat_map(|(index, slot)| {
            slot.placement.replicas.iter().map(move |(_, old)| (index, slot, *old))
        });
        let ranked = offers.filter_map(|(index, slot, old)| {
            let gap = self.sites[&old].replicas.checked_sub(has).filter(|gap| *gap > tolerance)?;
            let calm = slot.placement.leaving.is_empty()
                && !slot.activity?.was_copied
                && slot.placement.nodes().all(|node| self.sites[&node].health == Health::Well);
            if !calm || !self.may_copy(slot, COPIES_AT_ONCE) || !self.fits(slot, old, new) {
                return None;
            }
            let is_cooler = || heat_of(new) + self.heat_moved(slot, old, new) <= heat_of(old);
            if slot.load() >= hot_load && !(self.sites[&new].standing.is_sound() && is_cooler()) {
                return None;
            }
            let over = self.peers_over(slot, old, new);
            // A follower of a quiet shard is the cheapest to move.
            let upheaval = (slot.placement.writer == old, slot.activity?.load.transactions_a_second as u64);
            (over == 0 || gap > 3 * tolerance).then_some((over, Reverse(gap), upheaval, index, old))
        });
        ranked.min().map(|(.., index, old)| (index, old))
    }

    pub(super) fn may_copy(&self, slot: &Slot, at_once: usize) -> bool {
        let writer = slot.activity.and_then(|activity| self.sites.get(&activity.writer));
        writer.is_some_and(|site| site.copying < at_once)
    }

    /// Whether `new` may take the place of `old`.
    pub(super) fn fits(&self, slot: &Slot, old: NodeId, new: NodeId) -> bool {
        new != old && !self.shares_machine(new, &slot.placement.replicas, old)
    }

    fn shares_machine(&self, new: NodeId, replicas: &[(ReplicaId, NodeId)], except: NodeId) -> bool {
        let machine = |node: NodeId| &self.sites[&node].member.machine;
        replicas.iter().any(|(_, node)| *node != except && machine(*node) == machine(new))
    }

    /// How far that would take the nodes that gain a peer beyond the peers wanted.
    fn peers_over(&self, slot: &Slot, old: NodeId, new: NodeId) -> usize {
        let known = &self.sites[&new].peers;
        let strangers =
            slot.placement.replicas.iter().filter(|(_, node)| *node != old && !known.contains_key(node));
        let over = |peers: usize| (peers + 1).saturating_sub(PEERS_WANTED_MAX);
        strangers
            .enumerate()
            .map(|(more, (_, node))| over(known.len() + more) + over(self.sites[node].peers.len()))
            .sum()
    }

    pub(super) fn replace(&mut self, index: usize, old: NodeId, new: NodeId) {
        self.count(index, -1);
        let Slot { placement, activity, .. } = &mut self.slots[index];
        // A node that came back may be all that is left to replace its own replacement. It keeps its replica, which
        // may still be a voter that the group cannot do without.
        let kept = placement.leaving.extract_if(.., |(_, node)| *node == new).last();
        let id = kept.map_or(ReplicaId(placement.newest.0 + 1), |(id, _)| id);
        placement.newest = placement.newest.max(id);
        placement.leaving.extend(placement.replicas.extract_if(.., |(_, node)| *node == old));
        placement.replicas.push((id, new));
        if placement.writer == old {
            // Whoever took over from a lost writer keeps the job. A live one hands it on once, to its successor.
            let staying = |writer: &NodeId| placement.replicas.iter().any(|(_, node)| node == writer);
            placement.writer = activity.map(|activity| activity.writer).filter(staying).unwrap_or(new);
        }
        self.count(index, 1);
    }
}
