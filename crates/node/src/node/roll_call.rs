//! How a node gets the logical clock, and how the clock starts after every node has lost it.
//!
//! Two clocks would misorder the zones that they stamp, so no zone has a writer without the clock, and there is only one:
//!
//! - Only nodes with replicas keep it. One that lacks it asks the others in turn.
//! - Only the directory's writer starts it, by a confirmed wall clock, after a *roll call*: every node with a replica has
//!   said twice, from the same process, that it has none. So there was an instant between the two rounds when none had.
//! - A node takes the clock only from an answer to a question that it has asked since it last answered a roll call. So no
//!   late packet brings back a clock from before that instant, and of two roll calls at most one is completed.
//! - It leaves out a node that an operator has named during this outage. The caller may have restarted since, so each node
//!   passes the names on to the first process whose roll call it answers. No other can have started a clock since the naming.
//!
//! Whoever starts the clock draws the id of its timeline, under which backups are stored. The directory records that
//! first, with the highest stamp in each shard's logs, so that a backup can tell which earlier timelines this one continues.

use super::Node;
use crate::context::NodeContext;
use crate::replicas::Replicas;
use crate::stamp_clock::StampClock;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::backup::TimelineStart;
use zonedb_format::fencing::Incarnation;
use zonedb_format::map::Group;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{ClockMessage, Item, Reading};
use zonedb_model::{NodeId, Stamp, TimelineId, rare};

/// What a node keeps while it lacks the clock.
#[derive(Default)]
pub struct RollCall {
    /// It is random, and differs for each period in which a process lacks the clock.
    life: u64,
    /// Only answers that repeat this count.
    nonce: u64,
    /// The life of each node that has answered in this round, and in the round before.
    answers: BTreeMap<NodeId, u64>,
    earlier_answers: BTreeMap<NodeId, u64>,
    /// The highest stamp that the answers of this round have in each group's logs.
    log_ends: BTreeMap<GroupId, Stamp>,
    /// The operator has said that these nodes are not running. That is not stored, since it says nothing of a later outage.
    waived: BTreeSet<NodeId>,
    /// The processes whose roll calls this node has taken part in during this life.
    callers: BTreeSet<Incarnation>,
    last_asked: NodeId,
    /// The roll call is complete, and the writer of this term has proposed to begin this timeline.
    proposed: Option<(u64, TimelineId)>,
}

impl RollCall {
    pub fn new(life: u64) -> Self {
        Self { life, nonce: life, ..Self::default() }
    }

    /// The operator's word holds for each of these nodes until it answers. One that is in touch is awaited all the same,
    /// since it is about to answer, and its logs may have the highest stamp.
    pub fn stop_waiting_for(&mut self, nodes: &[NodeId]) {
        self.waived.extend(nodes);
    }

    /// The nodes whose answers its roll call waits for.
    pub fn awaited(&self, node: &NodeContext, replicas: &Replicas) -> Vec<NodeId> {
        if !lacks_clock(node, replicas) || !writes_directory(replicas) {
            return Vec::new();
        }
        let RollCall { answers, waived, .. } = self;
        let is_left_out = |other: NodeId| {
            waived.contains(&other) && node.named.contains(&other) && !node.peers.is_in_touch(other)
        };
        let holders = other_holders(node).into_iter();
        holders.filter(|other| !answers.contains_key(other) && !is_left_out(*other)).collect()
    }

    fn begin_round(&mut self, earlier_answers: BTreeMap<NodeId, u64>) {
        self.nonce = self.nonce.wrapping_add(1);
        (self.answers, self.earlier_answers, self.proposed) = (BTreeMap::new(), earlier_answers, None);
        self.log_ends.clear();
    }

    fn add_log_ends(&mut self, ends: Vec<(GroupId, Stamp)>) {
        for (group, stamp) in ends {
            self.log_ends.entry(group).and_modify(|end| *end = stamp.max(*end)).or_insert(stamp);
        }
    }
}

/// The highest stamp in the log of each of its replicas.
fn log_ends(node: &NodeContext, replicas: &Replicas) -> Vec<(GroupId, Stamp)> {
    let own = |(group, _): (Group, _)| Some((group.into(), replicas.get(group.into())?.last_stamp()));
    node.map().groups().filter_map(own).collect()
}

/// Whether it has replicas and no clock.
pub(super) fn lacks_clock(node: &NodeContext, replicas: &Replicas) -> bool {
    node.peers.clock.timeline().is_none() && replicas.iter().next().is_some()
}

fn planning_term(replicas: &Replicas) -> Option<u64> {
    replicas.get(GroupId::DIRECTORY)?.planning_term()
}

fn writes_directory(replicas: &Replicas) -> bool {
    planning_term(replicas).is_some()
}

/// The recorded starts of the clock up to that of this timeline. There are none unless this node has that one.
pub(super) fn starts_through(replicas: &Replicas, timeline: TimelineId) -> &[TimelineStart] {
    let starts = replicas.get(GroupId::DIRECTORY).map_or(&[][..], |it| it.machine().starts());
    &starts[..starts.iter().rposition(|it| it.id == timeline).map_or(0, |index| index + 1)]
}

/// The other nodes that have replicas.
fn other_holders(node: &NodeContext) -> BTreeSet<NodeId> {
    let holders = node.map().groups().flat_map(|(_, placement)| placement.nodes());
    holders.filter(|holder| *holder != node.me()).collect()
}

/// The parts of a node that getting the logical clock needs.
pub(super) struct ClockSeeker<'a> {
    roll_call: &'a mut RollCall,
    context: &'a mut NodeContext,
    replicas: &'a mut Replicas,
}

impl Node {
    pub(super) fn clock_seeker(&mut self) -> ClockSeeker<'_> {
        ClockSeeker {
            roll_call: &mut self.roll_call,
            context: &mut self.context,
            replicas: &mut self.replicas,
        }
    }

    /// The timeline of its logical clock, if that runs.
    pub fn timeline(&self) -> Option<TimelineId> {
        self.context.peers.clock.timeline()
    }
}

impl ClockSeeker<'_> {
    /// At every tick.
    pub(super) fn seek_clock(&mut self) {
        if self.context.peers.clock.timeline().is_some() && self.replicas.iter().next().is_none() {
            self.context.peers.clock = StampClock::default();
            *self.roll_call = RollCall::new(self.context.random.random());
        }
        if !lacks_clock(self.context, self.replicas) {
            return;
        }
        let (holders, roll_call) = (other_holders(self.context), &self.roll_call);
        if let Some((term, timeline)) = roll_call.proposed {
            if !starts_through(self.replicas, timeline).is_empty() {
                rare!("node: the logical clock was started");
                tracing::info!(%timeline, "starting the logical clock");
                self.run_clock(Reading { timeline, stamp: Stamp(self.context.wall.0) });
            } else if planning_term(self.replicas) != Some(term) {
                self.roll_call.begin_round(BTreeMap::new());
            }
        } else if writes_directory(self.replicas) {
            let unanswered = holders.into_iter().filter(|node| !roll_call.answers.contains_key(node));
            Vec::from_iter(unanswered).into_iter().for_each(|node| self.ask_for_clock(node));
            self.end_round();
        } else if let Some(&next) = holders.iter().find(|it| **it > roll_call.last_asked).or(holders.first())
        {
            self.roll_call.last_asked = next;
            self.ask_for_clock(next);
        }
    }

    fn ask_for_clock(&mut self, node: NodeId) {
        let wanted = ClockMessage::Wanted {
            nonce: self.roll_call.nonce,
            is_roll_call: writes_directory(self.replicas),
        };
        self.context.post(node, Item::Clock(wanted));
    }

    /// Takes the stamp in a packet's header. The packet may be from a process that has ended, so only an answer brings a timeline.
    pub(super) fn on_clock_reading(&mut self, from: NodeId, reading: Reading) {
        if lacks_clock(self.context, self.replicas) {
            self.ask_for_clock(from);
        } else if let Some(timeline) = self.context.peers.clock.timeline()
            && (timeline == reading.timeline || other_holders(self.context).contains(&from))
        {
            self.context.peers.clock.hear(Reading { timeline, ..reading });
            if reading.timeline > timeline {
                self.ask_for_clock(from);
            }
        }
    }

    pub(super) fn on_clock_message(&mut self, from: NodeId, replica_message: ClockMessage) {
        match replica_message {
            ClockMessage::Wanted { nonce, is_roll_call } => {
                let answer = match self.context.peers.clock.read(self.context.now) {
                    Some(reading) => ClockMessage::Running { nonce, reading },
                    None if is_roll_call => {
                        self.roll_call.begin_round(BTreeMap::new());
                        let logged = Stamp(self.context.peers.clock.floor().0.saturating_sub(1));
                        let life = self.roll_call.life;
                        let ends = log_ends(self.context, self.replicas);
                        self.pass_on_names(from, nonce);
                        ClockMessage::Lacking { nonce, life, logged, ends }
                    }
                    None => return,
                };
                self.context.post(from, Item::Clock(answer));
            }
            ClockMessage::Running { nonce, .. }
            | ClockMessage::Lacking { nonce, .. }
            | ClockMessage::Named { nonce, .. }
                if nonce != self.roll_call.nonce
                    || self.replicas.iter().next().is_none()
                    || self.context.map().groups().all(|(_, it)| it.nodes().all(|node| node != from)) => {}
            ClockMessage::Running { reading, .. }
                if Some(reading.timeline) <= self.context.peers.clock.timeline() => {}
            ClockMessage::Running { reading, .. } => self.run_clock(reading),
            ClockMessage::Lacking { life, logged, ends, .. } => self.on_answer(from, life, logged, ends),
            ClockMessage::Named { nodes, .. } => self.roll_call.stop_waiting_for(&nodes),
        }
    }

    fn pass_on_names(&mut self, caller: NodeId, nonce: u64) {
        let RollCall { waived, callers, .. } = &mut self.roll_call;
        callers.extend(self.context.incarnations.of(caller));
        let nodes = waived.iter().copied().filter(|_| callers.len() == 1).collect();
        let vector = self.context.incarnations.vector();
        self.context.post(caller, Item::Clock(ClockMessage::Named { nonce, nodes, vector }));
    }

    fn on_answer(&mut self, from: NodeId, life: u64, logged: Stamp, ends: Vec<(GroupId, Stamp)>) {
        if lacks_clock(self.context, self.replicas) {
            self.context.peers.clock.recall(logged);
            self.roll_call.add_log_ends(ends);
            self.roll_call.waived.remove(&from);
            self.roll_call.answers.insert(from, life);
            self.end_round();
        }
    }

    /// Once all have answered, proposes a timeline if they all answered the round before too, and otherwise asks again.
    fn end_round(&mut self) {
        let is_open = self.roll_call.proposed.is_none() && self.context.is_time_confirmed();
        let Some(term) = planning_term(self.replicas)
            .filter(|_| is_open && self.roll_call.awaited(self.context, self.replicas).is_empty())
        else {
            return;
        };
        let RollCall { answers, earlier_answers, .. } = &mut self.roll_call;
        if answers.iter().all(|(node, life)| earlier_answers.get(node) == Some(life)) {
            let ends = self.ends_by_shard();
            self.roll_call.callers.insert(self.context.peers.badge.incarnation);
            let (node, directory) = (&mut *self.context, self.replicas.touch(GroupId::DIRECTORY));
            let (timeline, floor) = (TimelineId::draw(node.random.random()), node.peers.clock.floor());
            let is_proposed = directory.is_some_and(|it| it.propose_timeline(node, timeline, floor, ends));
            self.roll_call.proposed = is_proposed.then_some((term, timeline));
        } else {
            let answers = std::mem::take(answers);
            self.roll_call.begin_round(answers);
            other_holders(self.context).into_iter().for_each(|node| self.ask_for_clock(node));
        }
    }

    /// What the roll call has found, with this node's own logs.
    fn ends_by_shard(&mut self) -> Vec<Stamp> {
        self.roll_call.add_log_ends(log_ends(self.context, self.replicas));
        let found = &self.roll_call.log_ends;
        self.context
            .map()
            .shards()
            .map(|shard| found.get(&shard.into()).copied().unwrap_or_default())
            .collect()
    }

    fn run_clock(&mut self, reading: Reading) {
        self.context.peers.clock.hear(reading);
        self.replicas.rouse_all(self.context.now);
    }
}
