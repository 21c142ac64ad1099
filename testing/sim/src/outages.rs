//! The outage of a timed run, and the record of which groups it leaves without a majority.
//!
//! The map cannot say which groups those are. It names a new replica before that replica votes, and an old one after it
//! has stopped voting. So the record follows the memberships that the surviving nodes write to their logs.

use crate::agenda::Host;
use crate::dice::millis;
use crate::faults::{Mishap, What};
use crate::network::node_index;
use crate::sim::Sim;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_checker::Outage;
use zonedb_format::map::Placement;
use zonedb_format::members::Members;
use zonedb_format::replica::GroupId;
use zonedb_model::Moment;

/// A writer that does not yet know of a failure may begin a swap that needs the failed nodes. It knows after this long.
const NOTICED_AFTER: Duration = millis(1_000);

#[derive(Default)]
pub struct Outages {
    /// The times in which groups were certainly without a majority, by which the checker judges C8 and L3.
    pub record: Vec<Outage>,
    /// Those of the shared shard that began with a restart of all nodes.
    pub without_copies: Vec<Outage>,
    /// The last membership that each node has written for each group.
    written: BTreeMap<GroupId, BTreeMap<usize, Members>>,
    /// The nodes that the outage has struck, when it did, and when they come back.
    struck: Vec<usize>,
    from: Moment,
    until: Moment,
}

impl Outages {
    /// Notes a membership that a node writes. During the outage, that may give a group a majority or take it away.
    fn note_members(&mut self, now: Moment, node: usize, group: GroupId, members: Members) {
        self.written.entry(group).or_default().insert(node, members);
        if now < self.until {
            self.judge(now, group);
        }
    }

    fn begin(&mut self, now: Moment, struck: Vec<usize>, until: Moment) {
        (self.struck, self.from, self.until) = (struck, now, until);
        for group in Vec::from_iter(self.written.keys().copied()) {
            self.judge(now, group);
        }
    }

    /// Only the survivor with the longest log can lead a group, so its membership is the one that counts.
    fn judge(&mut self, now: Moment, group: GroupId) {
        let survives = |node| !self.struck.contains(&node);
        let known = self.written[&group].iter().filter(|(node, _)| survives(**node));
        let newest = known.map(|(_, members)| members).max_by_key(|members| members.index);
        let has_majority =
            newest.is_some_and(|it| it.has_majority(|member| survives(node_index(member.node))));
        let shard = group.shard();
        match self.record.iter_mut().find(|outage| outage.shard == shard && now < outage.until) {
            Some(outage) if has_majority => outage.until = now,
            None if !has_majority && now - self.from <= NOTICED_AFTER => {
                self.record.push(Outage { shard, from: now, until: self.until })
            }
            _ => {}
        }
    }
}

impl Sim {
    pub fn draw_outage(&mut self) {
        if self.scenario.stops_shared_shard {
            return self.draw_outage_of_shared_shard();
        }
        let count = self.scenario.founders;
        let first = self.dice.roll(0..count);
        let machines =
            [first, (first + self.dice.roll(1..count)) % count].map(|node| self.scenario.machines[node]);
        let (after, lasts) = (self.dice.span(200, 1_500), self.dice.span(4_000, 8_000));
        let is_total = self.dice.chance(0.2);
        let what =
            if is_total { What::RestartWithout { machine: machines[0] } } else { What::Outage { machines } };
        self.schedule(after, what, lasts);
    }

    /// Every gateway restarts as the outage begins, while the clients are away. So their streams resume on gateways
    /// that have no mirror of the shared shard.
    fn draw_outage_of_shared_shard(&mut self) {
        let map = self.newest_map().expect("the world has been founded");
        let shard = self.scenario.grid.shared_shard();
        let machines_of = |shard| {
            let holders = map.placement(shard).replicas.iter();
            Vec::from_iter(holders.map(|holder| self.scenario.machines[node_index(holder.1)]))
        };
        let holders = machines_of(shard);
        let pairs = [[0, 1], [0, 2], [1, 2]].map(|pair| pair.map(|index| holders[index]));
        let shards_stopped = |pair: &[usize; 2]| {
            self.scenario.shards().filter(|it| pair.iter().all(|one| machines_of(*it).contains(one))).count()
        };
        let mildest = pairs.into_iter().min_by_key(shards_stopped).filter(|_| self.scenario.spares_zones);
        let machines = mildest.unwrap_or(pairs[0]);
        let after = self.dice.span(1_000, 2_000);
        self.schedule(after, What::Outage { machines }, millis(9_000));
        let hosts = (0..self.scenario.gateways).map(Host::Gateway).collect();
        self.schedule(after + millis(100), What::Crash { hosts, silently: false }, millis(200));
        for client in 0..self.scenario.clients {
            self.schedule(after, What::Client(client, Mishap::Away), millis(2_500));
        }
    }

    /// Notes a membership that a node writes.
    pub fn note_members(&mut self, node: usize, group: GroupId, members: Members) {
        self.outages.note_members(self.now, node, group, members);
        // The checker would not excuse the silence of a shard that has regained its majority.
        let shared = self.scenario.grid.shared_shard();
        let outage = self.outages.record.iter().rfind(|outage| outage.shard == Some(shared));
        if let Some((outage, held_until)) = outage.zip(self.network.feeds_held_until.get_mut(&shared)) {
            *held_until = outage.until.min(*held_until);
        }
    }

    /// All nodes stop at once, and all but those of one machine start again. L3 lets a group wait for that machine if it
    /// needs it to start. Every group may wait if the directory does, or if the others hold no majority of some group. The
    /// checker also holds the shards that may wait to commit nothing meanwhile (C8).
    pub fn restart_without(&mut self, machine: usize, until: Moment) {
        let (map, absent) =
            (self.newest_map().expect("the world has been founded"), self.scenario.nodes_on(machine));
        let is_absent = |node| absent.contains(&node_index(node));
        let needs_it = |it: &Placement| it.nodes().any(is_absent) && it.replicas.len() <= 3;
        let stops_all =
            needs_it(&map.directory) || map.groups().any(|(_, it)| needs_it(it) && it.replicas.len() < 3);
        let from = self.now;
        let outages = Vec::from_iter(map.groups().map(|(group, placement)| {
            let until = if stops_all || needs_it(placement) { until } else { from };
            Outage { shard: GroupId::from(group).shard(), from, until }
        }));
        let shared = Some(self.scenario.grid.shared_shard());
        self.outages.without_copies.extend(outages.iter().filter(|outage| outage.shard == shared));
        self.outages.record.extend(outages);
        for index in 0..self.nodes.len() {
            self.stop_node(index, if absent.contains(&index) { until } else { from });
        }
    }

    /// Stops, pauses or fills the disk of each node of two machines.
    pub fn put_out(&mut self, machines: [usize; 2], until: Moment) {
        let nodes = machines.map(|machine| self.scenario.nodes_on(machine)).concat();
        self.outages.begin(self.now, nodes.clone(), until);
        // A replica may have moved since the machines were chosen. The checker would not excuse a running shard's silence.
        let shared = self.scenario.grid.shared_shard();
        if self.scenario.stops_shared_shard && self.outages.record.iter().any(|it| it.shard == Some(shared)) {
            self.network.feeds_held_until.insert(shared, until);
            self.network.holds_feed_snapshots = self.scenario.spares_zones;
        }
        for index in nodes {
            match self.dice.roll(0..3) {
                0 => self.pause(Host::Node(index), until),
                1 => self.nodes[index].disk.full_until = until,
                _ => self.stop_node(index, until),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::node_id;
    use crate::{Focus, Options};
    use zonedb_format::members::GroupMember;
    use zonedb_model::{ReplicaId, ShardId};

    fn members(index: u64, nodes: [usize; 3]) -> Members {
        let member = |node| GroupMember { replica: ReplicaId(node as u64 + 1), node: node_id(node) };
        Members { index, voters: nodes.map(member).into(), ..Members::default() }
    }

    #[test]
    fn the_shared_shard_s_feeds_are_held_back_only_until_it_has_a_majority_again() {
        let mut sim = Sim::new(1, Options { focus: Some(Focus::SharedOutage), ..Options::default() });
        sim.scenario.machines = (0..sim.nodes.len()).collect();
        let (shared, until) = (sim.scenario.grid.shared_shard(), Moment(9_000_000));
        sim.note_members(2, shared.into(), members(1, [0, 1, 2]));
        sim.put_out([0, 1], until);
        assert_eq!(sim.network.feeds_held_until[&shared], until);
        sim.now = Moment(10_000);
        sim.note_members(2, shared.into(), members(2, [1, 2, 3]));
        assert_eq!(sim.network.feeds_held_until[&shared], sim.now);
    }

    #[test]
    fn a_group_is_excused_for_giving_up_its_majority_only_before_its_writer_can_have_noticed_the_outage() {
        for (after, is_excused) in [(millis(11), true), (millis(2000), false)] {
            let (mut outages, began, group) = (Outages::default(), Moment(5_000_000), ShardId(0).into());
            outages.note_members(Moment(0), 2, group, members(1, [1, 2, 3]));
            outages.begin(began, vec![0, 1], began + millis(9000));
            outages.note_members(began + after, 2, group, members(2, [0, 1, 2]));
            assert_eq!(outages.record.len(), usize::from(is_excused));
        }
    }
}
