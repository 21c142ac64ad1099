//! What each fault does. Each ends by itself, at the latest when the storm does, except a machine's destruction.

use crate::agenda::Host;
use crate::disk::Harm;
use crate::faults::{Fault, Mishap, What};
use crate::game::Edition;
use crate::network::{Link, node_id};
use crate::nodes::SimNode;
use crate::operator::Task;
use crate::rollbacks::{self, Rollback};
use crate::sim::{NEVER, Phase, Sim, trace};
use crate::sockets::Upward;
use std::collections::BTreeSet;
use zonedb_checker::Event as Recorded;
use zonedb_format::operator::{DirectoryOrder, Order};
use zonedb_format::request::Ask;
use zonedb_model::{Moment, NodeId};
use zonedb_node::Node;
use zonedb_node::trust::Trust;

impl Sim {
    pub fn strike(&mut self, Fault { what, lasts }: Fault) {
        let Some(calm) = self.storm_ends() else { return };
        let until = (self.now + lasts).min(calm).max(self.now);
        // A fault that could not strike is not counted.
        let mut has_struck = true;
        match what {
            What::Client(..) | What::Publish if self.phase == Phase::Founding => has_struck = false,
            What::Crash { hosts, silently } => {
                hosts.into_iter().for_each(|host| self.crash(host, until, silently))
            }
            What::Doom(node) => self.nodes[node].doomed = Some(until),
            What::Restart(host) => self.restart(host, until),
            What::RewriteLog(node) => {
                self.restart(Host::Node(node), until);
                self.nodes[node].rewrites_log = self.nodes[node].stopping.is_some();
            }
            What::PauseThread(host) => has_struck = self.pause_one_thread(host, until),
            What::Pause(host) => self.pause(host, until),
            What::Starve(host, by) => {
                self.process(host).starved = (until, by);
                if by >= crate::dice::millis(150) && until - self.now >= zonedb_protocol::STREAM_LATE_AFTER {
                    self.note_overload(host, until);
                }
                self.note_trouble(host, until + by);
            }
            What::Overload(host, times) => {
                self.process(host).slowed = (until, times);
                self.note_overload(host, until);
                self.note_trouble(host, until);
            }
            What::Outage { machines } => self.put_out(machines, until),
            What::RestartWithout { machine } => self.restart_without(machine, until),
            What::CopyDisks => self.nodes.iter_mut().for_each(|node| node.disk.take_copy()),
            What::HarmDisks(nodes, harm) => has_struck = self.harm(&nodes, harm, until),
            What::Destroy(nodes) => {
                has_struck = self.can_do_without(&nodes) && self.harm(&nodes, Harm::Wipe, NEVER)
            }
            What::Disaster { machines } => has_struck = self.begin_disaster(machines, until),
            What::Replace(replacement) => has_struck = self.replace(replacement, until),
            What::Scrub(node, shard) => {
                self.with_node(node, |core, now| core.on_checkpoint_damaged(now, shard.into()))
            }
            What::FullDisk(node) => self.nodes[node].disk.full_until = until,
            What::CrampedDisk(node) => self.nodes[node].disk.cramped_until = until,
            What::SlowDisk(node, by) => self.nodes[node].disk.slow = (until, by),
            What::Cut(links) => {
                self.on_links(links, until, |link| link.cut_until = link.cut_until.max(until))
            }
            What::Stall(links) => {
                self.on_links(links, until, |link| link.last_arrival = link.last_arrival.max(until))
            }
            What::Slow(links, by) => self.on_links(links, until + by, |link| link.slow = (until, by)),
            What::Weather(weather) => (self.network.weather, self.network.weather_until) = (weather, until),
            What::EdgeWeather(weather) => self.network.edge_weather = (until, weather),
            What::BreakLink(edge, gateway) => self.break_link(edge, gateway),
            What::SetClocks(nodes, skew) => has_struck = self.set_clocks(&nodes, skew),
            What::StandStill(nodes, stillness) => has_struck = self.stand_still(&nodes, stillness, until),
            What::HoldFeed(shard) => _ = self.network.feeds_held_until.insert(shard, until),
            What::HoldCopies(nodes) => {
                self.network.copies_held_until.extend(nodes.into_iter().map(|node| (Host::Node(node), until)))
            }
            What::LoseMail(shard) => self.network.mail_lost = (until, shard),
            What::LoseReplicaMessages(node) => {
                let end = self.network.replica_messages_lost_until.entry(Host::Node(node)).or_default();
                *end = until.max(*end);
            }
            What::LoseReports => self.network.reports_lost_until = until,
            What::Lag(node) => {
                let end = self.network.entries_lost_until.entry(Host::Node(node)).or_default();
                *end = until.max(*end);
            }
            What::Drain(node) => {
                self.undrain();
                self.drain(node_id(node), true);
            }
            What::Publish => self.publish(),
            // The operator's tool asks nothing of a cluster that has no game.
            What::ClearDeadLetters(_) if self.newest_map().is_none_or(|map| map.game_version == 0) => {
                has_struck = false
            }
            What::ClearDeadLetters(shard) => {
                let after = self.auditor.tip(shard);
                self.operator.add(Task::Ask(shard, Ask::DeadLetters { after, clear: true }));
            }
            What::Client(index, mishap) => self.befall(index, mishap, until),
        }
        self.faults += u64::from(has_struck);
    }

    fn on_links(&mut self, links: Vec<(Host, Host)>, until: Moment, change: impl Fn(&mut Link)) {
        for ends in links {
            let link = self.network.links.entry(ends).or_default();
            link.troubled_until = link.troubled_until.max(until);
            change(link);
        }
    }

    fn crash(&mut self, host: Host, until: Moment, silently: bool) {
        let back = self.now + (until - self.now) / self.dice.pick(&[1, 1, 2]);
        match host {
            Host::Gateway(_) | Host::Edge(_) => self.stop_server(host, back, silently),
            Host::Node(index) => {
                self.stop_node(index, back);
                for peer in (0..self.nodes.len()).filter(|_| !silently) {
                    if self.nodes[peer].process.pause.is_none() {
                        self.with_node(peer, |core, now| core.on_absent(now, node_id(index)));
                    }
                }
                for gateway in (0..self.gateways.len()).filter(|_| !silently) {
                    if self.gateways[gateway].process.pause.is_none() {
                        self.with_hub(Host::Gateway(gateway), |hub, _| hub.on_link_down(node_id(index)));
                    }
                }
            }
            Host::Operator => {}
        }
    }

    pub fn restart(&mut self, host: Host, until: Moment) {
        let away = until - self.now;
        let is_paused = self.process(host).pause.is_some();
        match host {
            _ if is_paused => {}
            Host::Node(index) if self.nodes[index].core.is_some() => {
                self.nodes[index].stopping = Some(away);
                self.with_node(index, Node::begin_shutdown);
            }
            Host::Gateway(_) | Host::Edge(_) if self.server(host).is_running() => {
                self.shut_down_server(host, away)
            }
            _ => {}
        }
    }

    /// A shard that loses two of its three disks for good must wait, so one machine must be whole before the next.
    pub fn may_harm(&self, node: usize) -> bool {
        let has_copies = self.scenario.replicas > 1 && self.phase != Phase::Founding;
        has_copies
            && self.disaster.is_none()
            && self.harmed.is_none_or(|machine| machine == self.scenario.machines[node])
    }

    pub fn harm(&mut self, nodes: &[usize], harm: Harm, until: Moment) -> bool {
        if !self.may_harm(nodes[0]) {
            return false;
        }
        let machine = self.scenario.machines[nodes[0]];
        if self.harmed.replace(machine).is_none() {
            self.note_sound_replicas(machine);
        }
        for &index in nodes {
            self.stop_node(index, until);
            let SimNode { disk, greatest_harmed, .. } = &mut self.nodes[index];
            // This harm may erase the doubt about the last, so it also answers for what that one took.
            *greatest_harmed = Trust::restore(&disk.read()).version().max(*greatest_harmed);
            let from = *greatest_harmed;
            disk.harm(harm, &mut self.dice);
            let to = Trust::restore(&disk.read()).version();
            self.unnoticed_rollbacks.push(Rollback {
                node: index,
                from,
                to,
                is_shown: false,
                overlaps: false,
            });
        }
        true
    }

    /// Whether enough machines would be left for every replica, counting those that are yet to join.
    fn can_do_without(&self, nodes: &[usize]) -> bool {
        let left = (0..self.nodes.len()).filter(|index| !nodes.contains(index) && !self.is_destroyed(*index));
        BTreeSet::from_iter(left.map(|index| self.scenario.machines[index])).len()
            >= usize::from(self.scenario.replicas) + usize::from(self.scenario.has_keeper)
    }

    pub fn look_after_harm(&mut self) {
        if matches!(self.phase, Phase::Stormy { .. }) && self.dice.chance(0.1) {
            let index = self.dice.roll(0..self.nodes.len());
            self.nodes[index].disk.take_copy();
        }
        rollbacks::resume_noticed(self);
        self.write_off_lost_disks();
        if !self.is_free_of_twins() {
            return;
        }
        let Some(newest) = self.newest_map() else { return };
        let is_whole = |&index: &usize| {
            let node = &self.nodes[index];
            let is_current =
                |core: &Node| core.is_ready() && core.map().is_some_and(|map| map.version == newest.version);
            node.core.as_deref().is_some_and(is_current) && !node.disk_failed && node.disk.is_idle()
        };
        let Some(machine) = self.harmed else {
            let is_whole = self.disaster.is_some() && (0..self.nodes.len()).all(|index| is_whole(&index));
            return self.look_after_disaster(is_whole);
        };
        // A destroyed node is made good once the map, which all the others agree on, has given it up.
        let is_replaced = |&index: &usize| {
            newest.groups().all(|(_, placement)| placement.nodes().all(|node| node != node_id(index)))
                && (0..self.nodes.len()).all(|other| self.is_destroyed(other) || is_whole(&other))
        };
        let is_made_good =
            |index: &usize| if self.is_destroyed(*index) { is_replaced(index) } else { is_whole(index) };
        if self.scenario.nodes_on(machine).iter().all(is_made_good) {
            trace!(self, "machine {machine} is whole again");
            self.harmed = None;
            self.sound_at_harm.clear();
        }
    }

    fn drain(&mut self, node: NodeId, draining: bool) {
        self.operator.add(Task::Order(Order::Directory(DirectoryOrder::Drain { node, draining })));
    }

    /// Puts back in use every node that the map has as drained.
    pub fn undrain(&mut self) {
        let members = self.newest_map().into_iter().flat_map(|map| &map.nodes);
        let drained: Vec<_> = members.filter(|(_, member)| member.draining).map(|(&id, _)| id).collect();
        drained.into_iter().for_each(|node| self.drain(node, false));
    }

    pub fn publish(&mut self) {
        let Some(replacing) = self.newest_map().map(|map| map.game_version) else { return };
        let game = self.scenario.edition.game(replacing + 1).clone();
        // Otherwise a node has an older game than its peers for only one round trip.
        if matches!(
            self.scenario.edition,
            Edition::Evolving(crate::revisions::GROWING) | Edition::Migrating | Edition::Pausing
        ) {
            let late = Host::Node(self.dice.roll(0..self.nodes.len()));
            let until = self.now + self.dice.up_to(std::time::Duration::from_secs(2));
            self.network.maps_held_until.insert(late, until);
        }
        self.operator.add(Task::Order(Order::Directory(DirectoryOrder::Publish { game, replacing })));
    }

    pub fn befall(&mut self, index: usize, mishap: Mishap, until: Moment) {
        let (client, now) = (&mut self.clients[index], self.now);
        client.record_results(now);
        match mishap {
            Mishap::Reset | Mishap::HalfOpen | Mishap::BlackHole | Mishap::LateUplink => {
                self.break_socket(index, mishap, until)
            }
            Mishap::Deaf | Mishap::Trickle => {
                client.is_slow = true;
                client.transcript.push(now, &Recorded::Slow(true));
                if matches!(mishap, Mishap::Deaf) {
                    client.deaf_until = client.deaf_until.max(until);
                    client.core.set_reading(now, false);
                } else {
                    client.trickling_until = client.trickling_until.max(until);
                }
            }
            Mishap::Away | Mishap::Rewind | Mishap::LoseToken | Mishap::ForgeToken => {
                client.core.go_offline();
                client.transcript.push(now, &Recorded::Away);
                client.away_until = until;
                match (mishap, client.saved.replace(client.core.save())) {
                    (Mishap::Rewind, Some(saved)) => {
                        client.core.restore(saved);
                        client.is_rewound = true;
                    }
                    (Mishap::LoseToken, _) => client.core.discard_token(),
                    (Mishap::ForgeToken, _) => client.forges = true,
                    _ => {}
                }
            }
            Mishap::Flood => (0..20).for_each(|_| self.play(index)),
            Mishap::LargeCalls => self.make_large_calls(index),
            Mishap::NewSession => self.replace_session(index),
        }
        self.drive_client(index);
    }

    fn break_socket(&mut self, index: usize, mishap: Mishap, until: Moment) {
        let client = &self.clients[index];
        let Some(id) = client.connection.or(client.sockets.last().copied()) else { return };
        let connection = &mut self.connections[id];
        if matches!(mishap, Mishap::LateUplink) {
            // Nothing is answered meanwhile, so the calls of that time are all sent again on the next connection.
            connection.up_at = connection.up_at.max(until);
            let after = self.dice.up_to(until - self.now);
            return self.schedule(after, What::Client(index, Mishap::Away), after / 8);
        }
        let (server, socket) = (connection.server, connection.socket);
        if matches!(mishap, Mishap::Reset) && self.process(server).pause.is_none() {
            self.on_upward(id, Upward::Closed);
        } else {
            self.connections[id].half_open_since.get_or_insert(self.now);
        }
        self.connections[id].severed = true;
        if !matches!(mishap, Mishap::BlackHole) {
            self.clients[index].core.on_closed(self.now, socket);
        }
    }
}
