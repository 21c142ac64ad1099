//! Two processes with one node id.
//!
//! A node freezes, and a replacement starts with its id, on an empty disk or a copy of the old one. The replacement
//! takes the node's place in the simulation. The old process, its *twin*, later wakes and can reach some of the nodes,
//! whatever cuts there are. What those send to the id goes to both processes, but for the calls that they
//! relay, which no network repeats. No gateway reaches the twin.

use crate::agenda::{Event, Host};
use crate::dice::millis;
use crate::disk::Harm;
use crate::faults::{What, links};
use crate::network::{may_come_twice, node_id, node_index};
use crate::sim::{NEVER, Process, Sim, trace};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::fencing::Incarnation;
use zonedb_format::replica::GroupId;
use zonedb_format::versions::Release;
use zonedb_format::{Message, Peer};
use zonedb_model::Moment;
use zonedb_node::{Effect, Fenced, LogView, Node, WriteId};

/// How often a twin that is awake reads its messages. Its disk syncs in as long.
const TURN: Duration = millis(4);
/// How long a supervisor waits before it starts a node again that has stopped with an error.
const RESTART_AFTER: Duration = millis(500);

#[derive(Debug)]
pub struct Replacement {
    pub node: usize,
    /// The replacement starts on a copy of the disk, and not on an empty one.
    pub from_copy: bool,
    /// The replacement has another address.
    pub elsewhere: bool,
    pub frozen_for: Duration,
    /// The nodes that the twin can reach once it wakes.
    pub reaches: Vec<usize>,
}

pub struct Twin {
    node: usize,
    /// `None` once it has stopped.
    core: Option<Box<Node>>,
    /// Its last, which may be greater than the replacement's: a twin too may take over the id.
    incarnation: Incarnation,
    process: Process,
    /// The release with which it was started.
    release: Release,
    wakes_at: Moment,
    killed_at: Moment,
    reaches: Vec<usize>,
    inbox: Vec<(Peer, Message)>,
    unsynced: Option<WriteId>,
    /// The groups and terms that it has led, and that a later leader has ended. That one need not be leading still.
    deposed: BTreeSet<(GroupId, u64)>,
}

impl Sim {
    /// A replacement of `node` at no particular moment.
    pub fn draw_replacement(&mut self, node: usize) -> Replacement {
        let dice = &mut self.dice;
        let reach = dice.pick(&[0.5, 1.0]);
        Replacement {
            node,
            from_copy: dice.chance(0.4),
            elsewhere: dice.chance(0.4),
            frozen_for: dice.span(1, 4_000),
            reaches: (0..self.nodes.len()).filter(|_| dice.chance(reach)).collect(),
        }
    }

    /// One node is cut off while the replacement and a third commit. Then those two are cut off, and the twin wakes.
    pub fn draw_waking_twin(&mut self) -> (What, Duration) {
        let count = self.scenario.founders;
        let first = self.dice.roll(0..count);
        let [absent, node, third] = [0, 1, 2].map(|step| (first + step) % count);
        let replacement = self.draw_replacement(node);
        if self.dice.chance(0.3) {
            return (What::Replace(replacement), self.dice.span(1_000, 8_000));
        }
        let settling = self.dice.span(100, 1_000) + millis(if replacement.elsewhere { 2_200 } else { 0 });
        let (committing, parted) = (self.dice.span(200, 1_500), self.dice.span(1_500, 3_000));
        let servers = self.servers();
        let cut = |hosts: &[Host]| What::Cut([links(hosts, &servers), links(&servers, hosts)].concat());
        let frozen_for = settling + committing;
        self.schedule(settling, cut(&[Host::Node(absent)]), committing);
        self.schedule(frozen_for, cut(&[Host::Node(node), Host::Node(third)]), parted);
        (What::Replace(Replacement { frozen_for, reaches: vec![absent], ..replacement }), frozen_for + parted)
    }

    /// Returns whether it could. It counts as the loss of a disk. An operator kills the twin at `until`.
    pub fn replace(&mut self, replacement: Replacement, until: Moment) -> bool {
        let Replacement { node: index, from_copy, elsewhere, frozen_for, reaches } = replacement;
        if self.twin.is_some() || self.nodes[index].disk_failed || !self.may_harm(index) {
            return false;
        }
        let release = self.release_of(Host::Node(index));
        let node = &mut self.nodes[index];
        let Some(core) = node.core.take() else { return false };
        let wakes_at = self.now + frozen_for;
        self.twin = Some(Twin {
            node: index,
            incarnation: core.incarnation(),
            core: Some(core),
            process: Process {
                origin: node.process.origin,
                skew_micros: node.process.skew_micros,
                ..Process::default()
            },
            release,
            wakes_at,
            killed_at: until,
            reaches,
            inbox: Vec::new(),
            unsynced: node.disk.writes.back().map(|write| write.id),
            deposed: BTreeSet::new(),
        });
        node.moves += usize::from(elsewhere);
        node.disk.take_copy();
        self.agenda.add(wakes_at.min(until), Event::WakeTwin);
        self.harm(&[index], if from_copy { Harm::RollBackToLastCopy } else { Harm::Wipe }, self.now)
    }

    /// Gives the twin a message too, if it is for the twin's id or name.
    pub fn copy_to_twin(&mut self, (sender, from): (Host, Peer), addressee: Peer, message: &Message) {
        if let (Some(twin), Host::Node(sender)) = (&mut self.twin, sender)
            && let Some(core) = &twin.core
            && self.now >= twin.wakes_at
            && twin.reaches.contains(&sender)
            && !self.scenario.always_loses(message)
            && [Peer::Node(node_id(twin.node)), core.peer()].contains(&addressee)
            && may_come_twice(message)
        {
            twin.inbox.push((from, message.clone()));
        }
    }

    pub fn wake_twin(&mut self) {
        if let Some(twin) = &self.twin {
            self.as_release(twin.release, Self::run_twin);
        }
    }

    fn run_twin(&mut self) {
        let Some(twin) = &mut self.twin else { return };
        let is_shut_out =
            self.upgrade.is_finalized && twin.release == Release::BUILT && !twin.inbox.is_empty();
        twin.core.take_if(|core| self.now >= twin.killed_at || core.fenced().is_some() || is_shut_out);
        let Some(core) = &mut twin.core else { return trace!(self, "the twin has stopped") };
        // A twin that only believes that it leads keeps no gateway from the group's real writer.
        let is_deposed = |own: &LogView| {
            let mut logs = self.nodes.iter().flat_map(|node| node.core.as_deref()).flat_map(Node::logs);
            logs.any(|log| log.group == own.group && log.is_leader && log.term > own.term)
        };
        twin.deposed.extend(
            core.logs().filter(|log| log.is_leader && is_deposed(log)).map(|log| (log.group, log.term)),
        );
        let led = core.logs().filter(|log| log.is_leader && !twin.deposed.contains(&(log.group, log.term)));
        self.twin_led_at.extend(led.map(|log| (log.group, self.now)));
        let now = twin.process.steady(self.now);
        twin.unsynced.take().into_iter().for_each(|write| core.on_synced(now, write));
        twin.inbox.drain(..).for_each(|(from, message)| core.on_message(now, from, message));
        core.poll(now, twin.process.wall(self.now));
        twin.incarnation = core.incarnation();
        for effect in core.effects().collect::<Vec<_>>() {
            match effect {
                Effect::Write(write) => twin.unsynced = Some(write.id),
                Effect::Checkpoint(job) => core.on_checkpointed(now, job.group, job.encode()),
                Effect::Send(addressee, message) => {
                    let to = match addressee {
                        Peer::Node(id) => node_index(id),
                        Peer::Seed(seed) => usize::from(seed),
                        _ => continue,
                    };
                    if twin.reaches.contains(&to) && !self.scenario.always_loses(&message) {
                        let (to, from, message) = (Host::Node(to), core.peer(), Box::new(message));
                        self.agenda.add(
                            self.now + self.scenario.latency,
                            Event::Deliver { to, from, message, addressee },
                        );
                    }
                }
                Effect::Offload(job) => job.run(),
                Effect::DropCheckpoint(_) | Effect::Log(..) => {}
            }
        }
        self.agenda.add(self.now + TURN, Event::WakeTwin);
    }

    /// Forgets a twin that has stopped, once the node's own process has outdone it. Until then the node's disk may
    /// lack what the twin has acknowledged.
    pub fn is_free_of_twins(&mut self) -> bool {
        self.twin.take_if(|twin| {
            let is_outdone =
                self.nodes[twin.node].core.as_ref().is_some_and(|core| core.incarnation() > twin.incarnation);
            twin.core.is_none() && (is_outdone || self.nodes[twin.node].process.down_until == NEVER)
        });
        self.twin.is_none()
    }

    /// The node's process has stopped with an error, and a supervisor starts it again. If its twin has taken the id
    /// back, an operator first empties its folder, as the error says to.
    pub fn on_fenced(&mut self, index: usize, why: Fenced) {
        trace!(self, "Node({index}) is fenced: {why:?}");
        self.stop_node(index, self.now + RESTART_AFTER);
        if why == Fenced::Superseded && self.twin.as_ref().is_some_and(|twin| twin.node == index) {
            self.nodes[index].disk.harm(Harm::Wipe, &mut self.dice);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Focus, Options};

    /// No gateway can reach a twin. So the check of L4 must not count on the shards that it writes, but must on all others.
    #[test]
    fn only_the_groups_that_a_twin_leads_count_as_troubled_and_only_while_it_runs() {
        let mut sim = Sim::new(1, Options { focus: Some(Focus::TimedKicks), ..Options::default() });
        sim.run();
        let led = |core: &Node| Vec::from_iter(core.logs().filter(|log| log.is_leader).map(|log| log.group));
        let node =
            sim.nodes.iter().position(|it| it.core.as_deref().is_some_and(|it| !led(it).is_empty())).unwrap();
        let (core, woke) = (sim.nodes[node].core.take().unwrap(), sim.now);
        let (groups, troubled_until) = (led(&core), sim.nodes[node].process.troubled_until);
        sim.twin = Some(Twin {
            node,
            incarnation: core.incarnation(),
            core: Some(core),
            process: Process { origin: sim.nodes[node].process.origin, ..Process::default() },
            release: Release::BUILT,
            wakes_at: woke,
            killed_at: woke + millis(500),
            reaches: Vec::new(),
            inbox: Vec::new(),
            unsynced: None,
            deposed: BTreeSet::new(),
        });
        for now in [woke, woke + millis(1_000)] {
            sim.now = now;
            sim.wake_twin();
        }
        assert_eq!(sim.twin_led_at, groups.into_iter().map(|group| (group, woke)).collect());
        assert_eq!(sim.nodes[node].process.troubled_until, troubled_until);
    }

    #[test]
    fn a_twin_that_wakes_after_its_groups_have_chosen_other_leaders_excuses_nothing() {
        let mut sim = Sim::new(1, Options { focus: Some(Focus::TimedKicks), ..Options::default() });
        sim.run();
        let leads = |core: &Node| core.logs().any(|log| log.is_leader);
        let node = sim.nodes.iter().position(|it| it.core.as_deref().is_some_and(leads)).unwrap();
        let (frozen_for, reaches) = (millis(3_000), Vec::new());
        let wakes_at = sim.now + frozen_for;
        let replacement = Replacement { node, from_copy: true, elsewhere: false, frozen_for, reaches };
        assert!(sim.replace(replacement, wakes_at + millis(500)));
        while sim.now < wakes_at + millis(100) {
            sim.step();
        }
        assert!(sim.twin_led_at.is_empty(), "{:?}", sim.twin_led_at);
    }
}
