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
use zonedb_checker::Outage;
use zonedb_model::Moment;
use zonedb_node::GroupId;
use zonedb_node::members::Members;

#[derive(Default)]
pub struct Outages {
    /// The times in which groups were certainly without a majority, by which the checker judges C8 and L3.
    pub record: Vec<Outage>,
    /// The last membership that each node has written for each group.
    written: BTreeMap<GroupId, BTreeMap<usize, Members>>,
    /// The nodes that the outage has struck, and when they come back.
    struck: Vec<usize>,
    until: Moment,
}

impl Outages {
    /// Notes a membership that a node writes. During the outage, that may give a group a majority or take it away.
    pub fn note_members(&mut self, now: Moment, node: usize, group: GroupId, members: Members) {
        self.written.entry(group).or_default().insert(node, members);
        if now < self.until {
            self.judge(now, group);
        }
    }

    fn begin(&mut self, now: Moment, struck: Vec<usize>, until: Moment) {
        (self.struck, self.until) = (struck, until);
        for group in Vec::from_iter(self.written.keys().copied()) {
            self.judge(now, group);
        }
    }

    /// Only the survivor with the longest log can lead a group, so its membership is the one that counts.
    fn judge(&mut self, now: Moment, group: GroupId) {
        let survives = |node| !self.struck.contains(&node);
        let known = self.written[&group].iter().filter(|(node, _)| survives(**node));
        let newest = known.map(|(_, members)| members).max_by_key(|members| members.index);
        let has_majority = newest.is_some_and(|it| it.has_majority(|seat| survives(node_index(seat.node))));
        let shard = group.shard();
        match self.record.iter_mut().find(|outage| outage.shard == shard && now < outage.until) {
            Some(outage) if has_majority => outage.until = now,
            None if !has_majority => self.record.push(Outage { shard, from: now, until: self.until }),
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
        self.schedule(after, What::Outage { machines }, lasts);
    }

    /// Every gateway restarts as the outage begins, while the clients are away. So their streams resume on gateways
    /// that have no mirror of the shared shard.
    fn draw_outage_of_shared_shard(&mut self) {
        let map = self.newest_map().expect("the world has been founded");
        let shard = self.scenario.grid.shared_shard();
        let holders = &map.placement(shard).replicas;
        let machines = [0, 1].map(|index| self.scenario.machines[node_index(holders[index].1)]);
        let after = self.dice.span(1_000, 2_000);
        self.schedule(after, What::Outage { machines }, millis(9_000));
        let hosts = (0..self.scenario.gateways).map(Host::Gateway).collect();
        self.schedule(after + millis(100), What::Crash { hosts, silently: false }, millis(200));
        for client in 0..self.scenario.clients {
            self.schedule(after, What::Client(client, Mishap::Away), millis(2_500));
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
