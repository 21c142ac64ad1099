//! The driver of a simulated node.

use crate::agenda::{Event, Host};
use crate::auditor::AUDITOR;
use crate::disk::{Disk, Job};
use crate::game;
use crate::migrating::WRONG_ROW;
use crate::network::node_id;
use crate::revisions::{LATER_ROW, MISSING_CLAIM, WRONG_ARGUMENTS};
use crate::scenario::Scenario;
use crate::sim::{Process, Sim, trace};
use std::time::Duration;
use zonedb_directory::Settings;
use zonedb_format::map::{Holds, Map, Member};
use zonedb_format::replication::{ClockSource, DiskVersion};
use zonedb_format::{Message, Peer};
use zonedb_model::Moment;
use zonedb_node::load::LoadControl;
use zonedb_node::{Config, Effect, Node};

#[derive(Default)]
pub struct SimNode {
    pub process: Process,
    pub core: Option<Box<Node>>,
    /// The real driver's load controllers, while the node runs.
    pub load: Option<LoadControl>,
    /// The messages that its next turn will read.
    pub inbox: Vec<(Peer, Message)>,
    pub disk: Disk,
    /// The greatest version that its disk has had just before a harm.
    pub greatest_harmed: DiskVersion,
    /// The core has been told that the disk failed.
    pub disk_failed: bool,
    /// The core whose disk had failed, until the same process makes the next.
    pub failed_core: Option<Box<Node>>,
    /// It is handing over, and will then be away for this long.
    pub stopping: Option<Duration>,
    pub rewrites_log: bool,
    /// How often it has been replaced at another address.
    pub moves: usize,
    /// It loses power, until then, just after it has next sent something with writes unsynced.
    pub doomed: Option<Moment>,
}

pub fn member(scenario: &Scenario, index: usize) -> Member {
    let holds = if index == 0 && scenario.has_keeper { Holds::Directory } else { Holds::Both };
    Member::new(format!("node{index}"), format!("machine{}", scenario.machines[index]), holds)
}

impl Sim {
    pub fn address_of(&self, index: usize) -> String {
        member(&self.scenario, index).address + &"+".repeat(self.nodes[index].moves)
    }

    pub fn start_node(&mut self, index: usize) {
        let address = self.address_of(index);
        let node = &mut self.nodes[index];
        if node.core.is_some() {
            return;
        }
        let Member { machine, holds, .. } = member(&self.scenario, index);
        let config = Config {
            id: node_id(index),
            id_is_given: true,
            address,
            machine,
            kernel: None,
            // Every other machine is a rack, whose nodes are not known to share a clock.
            clock_source: ClockSource::new((self.scenario.machines[index] as u32 + 1) % 2),
            holds,
            seeds: self.scenario.founders as u16,
            random_seed: self.dice.bits(),
            planning: Settings {
                repair_after: self.scenario.repair_after,
                hot_load: Settings::default().hot_load / f64::from(self.scenario.crowd_factor),
            },
            limits: self.scenario.limits,
        };
        let (earlier, origin) = (node.failed_core.take(), node.process.origin);
        node.process.start(&mut self.dice);
        if earlier.is_some() {
            node.process.origin = origin;
        }
        let (now, wall) = (node.process.steady(self.now), node.process.wall(self.now));
        let core =
            node.core.insert(Box::new(Node::new(config, node.disk.read(), Box::new(game::load), now, wall)));
        earlier.into_iter().for_each(|earlier| core.inherit(&earlier));
        node.load = Some(LoadControl::new(self.scenario.cpu.shortest_round));
        self.choose_release(Host::Node(index));
        self.poll_soon(Host::Node(index));
    }

    pub fn stop_node(&mut self, index: usize, until: Moment) {
        let node = &mut self.nodes[index];
        (node.core, node.disk_failed, node.stopping, node.doomed) = (None, false, None, None);
        (node.rewrites_log, node.failed_core) = (false, None);
        node.inbox.clear();
        node.process.life += 1;
        node.disk.interrupt(&mut self.dice);
        self.auditor.forget(index);
        self.start_at(Host::Node(index), until);
    }

    /// Gives a running node an input.
    pub fn with_node(&mut self, index: usize, input: impl FnOnce(&mut Node, Moment)) {
        let node = &mut self.nodes[index];
        if let Some(core) = &mut node.core {
            input(core, node.process.steady(self.now));
            self.poll_soon(Host::Node(index));
        }
    }

    pub fn tell_node(&mut self, index: usize, from: Peer, message: Message) {
        if self.nodes[index].core.is_some() {
            crate::rollbacks::overhear(&mut self.unnoticed_rollbacks, index, &message);
            self.nodes[index].inbox.push((from, message));
            self.poll_soon(Host::Node(index));
        }
    }

    pub fn poll_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some(core) = &mut node.core else { return };
        if self.scenario.has_backup {
            // The worlds with the shortest retentions have no room or little to keep logs for the backup agent.
            let spare = self.scenario.retention.as_secs().pow(4) * 5_000;
            core.set_room(u64::MAX, spare);
        }
        if core.is_cramped() != (self.now < node.disk.cramped_until) {
            core.set_cramped(node.process.steady(self.now), !core.is_cramped());
        }
        let has_sent = self.take_node_turn(index);
        if let Some(core) = self.nodes[index].core.as_ref().filter(|_| self.scenario.has_backup) {
            self.backup.watch(index, core);
        }
        self.check_finalizing(index);
        let running = self.nodes.iter().filter_map(|node| node.core.as_deref());
        if let Some(Err(why)) =
            self.nodes[index].core.as_ref().map(|core| self.timelines.check(core, running))
        {
            self.fail(format!("Node({index}) {why}"));
        }

        let node = &self.nodes[index];
        let has_stopped = || node.core.as_ref().is_some_and(|core| core.has_stopped());
        if let Some(why) = node.core.as_ref().and_then(|core| core.fenced()) {
            self.on_fenced(index, why);
        } else if let Some(until) = node.doomed.filter(|_| has_sent && !node.disk.writes.is_empty()) {
            trace!(self, "Node({index}) loses power");
            self.stop_node(index, until.max(self.now));
        } else if let Some(away) = node.stopping.filter(|_| has_stopped()) {
            trace!(self, "Node({index}) has stopped");
            let core = node.core.as_ref().filter(|_| node.rewrites_log && !node.disk_failed);
            let log = core.map(|core| core.transcribe());
            self.stop_node(index, self.now + away);
            log.into_iter().for_each(|ops| self.nodes[index].disk.replace_log(ops));
            self.nodes[index].disk.at_stop = self.nodes[index].disk.contents();
        } else if node.disk_failed && self.now >= node.disk.full_until && has_stopped() {
            let earlier = self.nodes[index].core.take().expect("it has stopped");
            self.stop_node(index, self.now);
            self.nodes[index].failed_core = Some(earlier);
        }
    }

    pub fn carry_out(&mut self, index: usize, effect: Effect) {
        let node = &mut self.nodes[index];
        match effect {
            Effect::Send(AUDITOR, message) => self.tell_auditor(index, message),
            Effect::Send(to, message) => {
                let from = node.core.as_ref().map_or(Peer::Node(node_id(index)), |core| core.peer());
                self.send((Host::Node(index), from), to, message)
            }
            Effect::Log(shard, line)
                if [WRONG_ARGUMENTS, LATER_ROW, MISSING_CLAIM, WRONG_ROW]
                    .iter()
                    .any(|it| line.contains(it)) =>
            {
                self.fail(format!("in shard {shard}, {line}"))
            }
            Effect::Log(shard, line) => trace!(self, "shard {shard} logs: {line}"),
            Effect::Offload(job) => job.run(),
            _ if node.disk_failed => {}
            Effect::Write(write) => node.disk.writes.push_back(write),
            Effect::Checkpoint(job) => self.add_job(index, Job::Write(job)),
            Effect::DropCheckpoint(group) => self.add_job(index, Job::Drop(group)),
        }
    }

    fn disk_done_at(&mut self, index: usize, usual: Duration) -> Moment {
        let (slow_until, slowness) = self.nodes[index].disk.slow;
        self.now
            + usual / 2
            + self.dice.up_to(usual)
            + if self.now < slow_until { slowness } else { Duration::ZERO }
    }

    pub fn begin_sync(&mut self, index: usize) {
        let SimNode { disk, process, .. } = &mut self.nodes[index];
        if disk.syncing == 0 && !disk.writes.is_empty() {
            disk.syncing = disk.writes.len();
            let event = Event::Sync { node: index, life: process.life };
            let at = self.disk_done_at(index, self.scenario.sync_time);
            self.agenda.add(at, event);
        }
    }

    pub fn finish_sync(&mut self, index: usize) {
        if self.disk_works(index) {
            let disk = &mut self.nodes[index].disk;
            let count = std::mem::take(&mut disk.syncing);
            let last = disk.sync(count).expect("a sync covers a write");
            self.with_node(index, |core, now| core.on_synced(now, last));
            self.begin_sync(index);
        }
    }

    fn add_job(&mut self, index: usize, job: Job) {
        let SimNode { disk, process, .. } = &mut self.nodes[index];
        disk.jobs.push_back(job);
        let event = Event::Checkpoint { node: index, life: process.life };
        let at = self.disk_done_at(index, self.scenario.sync_time * 8);
        self.agenda.add(at, event);
    }

    pub fn finish_job(&mut self, index: usize) {
        if self.disk_works(index)
            && let Some((group, bytes)) = self.nodes[index].disk.do_job()
        {
            self.with_node(index, |core, now| core.on_checkpointed(now, group, bytes));
        }
    }

    /// A full disk is found out by the first thing that it fails to do.
    fn disk_works(&mut self, index: usize) -> bool {
        let node = &mut self.nodes[index];
        if !node.disk_failed && self.now < node.disk.full_until {
            node.disk_failed = true;
            node.disk.interrupt(&mut self.dice);
            self.with_node(index, Node::on_disk_failed);
        }
        !self.nodes[index].disk_failed
    }

    /// The newest map that any running node has.
    pub fn newest_map(&self) -> Option<&Map> {
        self.nodes.iter().filter_map(|node| node.core.as_ref()?.map()).max_by_key(|map| map.version)
    }
}
