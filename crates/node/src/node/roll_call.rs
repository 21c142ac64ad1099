//! How a node gets the logical clock, and how a new clock starts after most nodes have lost theirs.
//!
//! Two clocks would misorder the zones that they stamp, so no zone has a writer without the clock, and only one clock commits:
//!
//! - Only nodes with replicas keep it. One that lacks it asks the others in turn, and takes it only from an answer, since a
//!   packet of a process that has ended may be late.
//! - Each clock has a *timeline*, and later timelines have greater ids. Every header names the latest that its sender has heard of.
//!   A node that hears of a later one stores that, gives up its clock, and has its writers stand down.
//! - Only the directory's writer starts a clock, by a confirmed wall clock, after a *roll call*. Its first round finds nobody
//!   who has the clock. The caller then draws a timeline, and asks until the same processes have twice given the same answers.
//!   So there was an instant at which all had stored it under those memberships, though any may have lost its disk before or since.
//! - A round needs the answers of a majority of each group ([`zonedb_consensus::roll`]). So the rest cannot commit by an old clock.
//! - A group that lacks such a majority needs every node, but for those that an operator has named since the last timeline.
//!
//! Backups are stored under the timeline. The directory records it before the clock runs, with the highest stamp in each
//! shard's logs, so that a backup can tell which earlier timelines this one continues. `journal/roll-call.md` has the reasons.

use super::Node;
use crate::context::NodeContext;
use crate::disk::WriteId;
use crate::replica::Replica;
use crate::replicas::Replicas;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_consensus::roll::outvotes_the_silent;
use zonedb_format::backup::TimelineStart;
use zonedb_format::fencing::Incarnation;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{ClockMessage, Item, Reading, RollEntry};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Moment, NodeId, Stamp, TimelineId, rare};

/// Even a node that a roll call can do without is given this long to get in touch. It may have the clock, or the highest stamp.
const SILENT_AWAITED_FOR: Duration = Duration::from_millis(500);
/// One that is in touch is given this long in each round. Its disk may have hung.
const SLOW_AWAITED_FOR: Duration = Duration::from_secs(2);
/// Those that have answered are asked again this often, since their replicas may have caught up.
const ASK_ALL_EVERY: Duration = Duration::from_secs(1);

/// What a node keeps while it lacks the clock.
#[derive(Default)]
pub struct RollCall {
    /// Only answers that repeat this count.
    nonce: u64,
    last_asked: NodeId,
    /// The write that stores the latest timeline.
    stored: WriteId,
    /// The operator has said that these nodes are not running. That says nothing of the outage that ends a later timeline.
    waived: BTreeSet<NodeId>,
    /// It is `None` unless this node writes the directory.
    call: Option<Call>,
}

/// The roll call of one writer of the directory.
struct Call {
    term: u64,
    began: Moment,
    stage: Stage,
    round_began: Moment,
    asked_all: Moment,
    answers: BTreeMap<NodeId, Answer>,
    /// Those of the round before, unless that was the first.
    earlier: BTreeMap<NodeId, Answer>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The first round.
    Seeking,
    /// The later rounds. The node's latest timeline is the one that it has drawn.
    Announcing,
    Proposed,
}

struct Answer {
    process: Option<Incarnation>,
    replicas: FastMap<GroupId, RollEntry>,
}

impl Answer {
    /// Whether only stamps have changed.
    fn repeats(&self, earlier: &Self) -> bool {
        let is_same = |(group, entry): (&GroupId, &RollEntry)| {
            earlier
                .replicas
                .get(group)
                .is_some_and(|it| *entry == RollEntry { stamp: entry.stamp, ..it.clone() })
        };
        self.process == earlier.process && self.replicas.iter().all(is_same)
    }
}

impl RollCall {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, ..Self::default() }
    }

    /// The operator's word holds for each of these nodes until it answers. One that is in touch is awaited all the same,
    /// since it is about to answer, and its logs may have the highest stamp.
    pub fn stop_waiting_for(&mut self, nodes: &[NodeId]) {
        self.waived.extend(nodes);
    }

    /// The nodes whose answers its roll call waits for.
    pub fn awaited(&self, node: &NodeContext, replicas: &Replicas) -> Vec<NodeId> {
        let Some(call) = self.call.as_ref().filter(|it| it.is_open(planning_term(replicas))) else {
            return Vec::new();
        };
        let is_missing = |other: &NodeId| {
            let is_left_out =
                self.waived.contains(other) && node.named.contains(other) && !node.peers.is_in_touch(*other);
            !call.answers.contains_key(other) && !is_left_out
        };
        let is_expected = |other: &NodeId| {
            *other == node.me()
                || node.now - call.began < SILENT_AWAITED_FOR
                || node.peers.is_in_touch(*other) && node.now - call.round_began < SLOW_AWAITED_FOR
        };
        let mut awaited = BTreeSet::new();
        for (group, placement) in node.map().groups() {
            let missing = placement.nodes().filter(is_missing);
            let entry_of = |other| call.answers.get(&other)?.replicas.get(&group.into());
            let has_answered = |other| call.answers.contains_key(&other);
            let is_needed =
                missing.clone().next().is_some() && !outvotes_the_silent(placement, has_answered, entry_of);
            awaited.extend(missing.filter(|other| is_needed || is_expected(other)));
        }
        awaited.into_iter().collect()
    }
}

impl Call {
    fn new(term: u64, now: Moment) -> Self {
        let (answers, earlier) = Default::default();
        Self { term, began: now, stage: Stage::Seeking, round_began: now, asked_all: now, answers, earlier }
    }

    /// `term` is that in which its node writes the directory now.
    fn is_open(&self, term: Option<u64>) -> bool {
        self.stage != Stage::Proposed && term == Some(self.term)
    }

    fn begin_round(&mut self, now: Moment) {
        self.earlier = std::mem::take(&mut self.answers);
        self.earlier.retain(|_, _| self.stage != Stage::Seeking);
        (self.stage, self.round_began, self.asked_all) = (Stage::Announcing, now, now);
    }

    fn repeats_last_round(&self) -> bool {
        let repeats =
            |(node, answer): (&NodeId, &Answer)| self.earlier.get(node).is_some_and(|it| answer.repeats(it));
        self.stage == Stage::Announcing && self.answers.iter().all(repeats)
    }

    /// By shard, the highest stamp in the logs of those that have answered.
    fn ends(&self, node: &NodeContext) -> Vec<Stamp> {
        let entries = |group| self.answers.values().filter_map(move |answer| answer.replicas.get(&group));
        node.map()
            .shards()
            .map(|shard| entries(shard.into()).map(|it| it.stamp).max().unwrap_or_default())
            .collect()
    }
}

fn roll_entry(replica: &Replica) -> RollEntry {
    let log = replica.consensus.log_view();
    RollEntry {
        group: replica.group(),
        stamp: replica.log().last_stamp(),
        is_doubted: log.is_doubted,
        settled: log.settled_members().clone(),
        proposed: log.proposed_members().into(),
    }
}

/// An id above `latest`. Its high bits are the directory's term, so that a deposed writer's roll call stops no later clock.
/// Its low bits are random, so that a copy of the world draws another.
fn next_timeline(latest: TimelineId, term: u64, bits: u32) -> TimelineId {
    TimelineId(term.max((latest.0 >> u32::BITS) + 1) << u32::BITS | u64::from(bits))
}

/// Whether it has replicas and no clock.
pub(super) fn lacks_clock(node: &NodeContext, replicas: &Replicas) -> bool {
    node.peers.clock.timeline().is_none() && replicas.iter().next().is_some()
}

fn planning_term(replicas: &Replicas) -> Option<u64> {
    replicas.get(GroupId::DIRECTORY)?.planning_term()
}

/// The recorded starts of the clock up to that of this timeline. There are none unless this node has that one.
pub(super) fn starts_through(replicas: &Replicas, timeline: TimelineId) -> &[TimelineStart] {
    let starts = replicas.get(GroupId::DIRECTORY).map_or(&[][..], |it| it.machine().starts());
    &starts[..starts.iter().rposition(|it| it.id == timeline).map_or(0, |index| index + 1)]
}

/// The nodes that have replicas.
fn holders(node: &NodeContext) -> BTreeSet<NodeId> {
    node.map().groups().flat_map(|(_, placement)| placement.nodes()).collect()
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
        self.store_timeline();
        self.note_lead();
        if self.context.peers.clock.timeline().is_some() && self.replicas.iter().next().is_none() {
            self.context.peers.clock.stop();
            self.begin_afresh();
        }
        if !lacks_clock(self.context, self.replicas) {
            return;
        }
        let (timeline, term) = (self.context.peers.clock.latest(), planning_term(self.replicas));
        let is_proposed = self.roll_call.call.as_ref().is_some_and(|call| call.stage == Stage::Proposed);
        if is_proposed && !starts_through(self.replicas, timeline).is_empty() {
            rare!("node: the logical clock was started");
            tracing::info!(%timeline, "starting the logical clock");
            let stamp = Stamp(self.context.wall.0.saturating_add(self.context.trust.last_run.clock_lead));
            return self.run_clock(Reading { timeline, stamp });
        }
        if self.roll_call.call.as_ref().map(|call| call.term) != term {
            self.roll_call.call = term.map(|term| Call::new(term, self.context.now));
            self.roll_call.nonce = self.roll_call.nonce.wrapping_add(1);
        }
        if term.is_some() {
            self.call_the_roll();
            self.end_round();
        } else {
            self.ask_the_next_holder();
        }
    }

    /// A new clock goes on with the old one's lead over the wall clock, since an absent node may have later stamps than any log here.
    fn note_lead(&mut self) {
        let node = &mut *self.context;
        if let Some((reading, wall)) = node.peers.clock.read(node.now).zip(node.time.confirmed())
            && node.map().cluster_version >= ClusterVersion::FOURTH
        {
            node.trust.last_run.clock_lead = reading.stamp.0.saturating_sub(wall.0);
        }
    }

    fn ask_the_next_holder(&mut self) {
        let mut others = holders(self.context);
        others.remove(&self.context.me());
        if let Some(&next) = others.iter().find(|it| **it > self.roll_call.last_asked).or(others.first()) {
            self.roll_call.last_asked = next;
            self.ask_for_clock(next);
        }
    }

    /// The caller answers like any other node.
    fn call_the_roll(&mut self) {
        let Some(call) = self.roll_call.call.as_mut().filter(|call| call.stage != Stage::Proposed) else {
            return;
        };
        let mut unanswered = holders(self.context);
        if self.context.now - call.asked_all >= ASK_ALL_EVERY {
            call.asked_all = self.context.now;
        } else {
            unanswered.retain(|node| !call.answers.contains_key(node));
        }
        unanswered.into_iter().for_each(|node| self.ask_for_clock(node));
    }

    fn ask_for_clock(&mut self, node: NodeId) {
        let RollCall { nonce, ref call, .. } = *self.roll_call;
        self.context.post(node, Item::Clock(ClockMessage::Wanted { nonce, is_roll_call: call.is_some() }));
    }

    /// Takes what a packet's header says, before any of its items.
    pub(super) fn on_clock_reading(&mut self, from: NodeId, reading: Reading) {
        if self.give_way_to(reading.timeline) {
            self.begin_afresh();
        }
        if self.context.peers.clock.timeline().is_some() {
            self.context.peers.clock.hear(reading);
        } else if reading.stamp > Stamp(0) && lacks_clock(self.context, self.replicas) {
            self.ask_for_clock(from);
        }
    }

    /// Returns whether that timeline is later than any that it has heard of.
    fn give_way_to(&mut self, timeline: TimelineId) -> bool {
        let node = &mut *self.context;
        let running = node.peers.clock.timeline();
        if running.is_some() && Bug::KeepEarlierClock.is_planted() || !node.peers.clock.give_way_to(timeline)
        {
            return false;
        }
        if let Some(running) = running {
            rare!("node: its logical clock gave way to a later one");
            tracing::info!(%running, %timeline, "giving up the logical clock, since the others have begun a later one");
        }
        for replica in self.replicas.iter_mut() {
            node.peers.clock.recall(replica.log().last_stamp());
            if replica.writing().is_some() {
                replica.drive(node, |consensus, host| consensus.withdraw(host));
            }
        }
        self.replicas.rouse_all(node.now);
        self.store_timeline();
        true
    }

    fn store_timeline(&mut self) {
        let (latest, node) = (self.context.peers.clock.latest(), &mut *self.context);
        if std::mem::replace(&mut node.trust.timeline, latest) != latest {
            self.roll_call.stored = node.writes.next_id();
            node.trust.store(&mut node.writes);
        }
    }

    /// Forgets its questions, its roll call and the operator's names.
    fn begin_afresh(&mut self) {
        *self.roll_call =
            RollCall { stored: self.roll_call.stored, ..RollCall::new(self.context.random.random()) };
    }

    pub(super) fn on_clock_message(&mut self, from: NodeId, message: ClockMessage) {
        match message {
            ClockMessage::Wanted { nonce, is_roll_call } => {
                match self.context.peers.clock.read(self.context.now) {
                    Some(reading) => {
                        self.context.post(from, Item::Clock(ClockMessage::Running { nonce, reading }))
                    }
                    None if is_roll_call => self.answer_roll_call(from, nonce),
                    None => {}
                }
            }
            ClockMessage::Running { nonce, .. } | ClockMessage::Lacking { nonce, .. }
                if nonce != self.roll_call.nonce
                    || !lacks_clock(self.context, self.replicas)
                    || self.context.map().groups().all(|(_, it)| it.nodes().all(|node| node != from)) => {}
            ClockMessage::Running { reading, .. }
                if reading.timeline == self.context.peers.clock.latest() =>
            {
                self.run_clock(reading)
            }
            ClockMessage::Running { .. } => {}
            ClockMessage::Lacking { logged, replicas, named, .. } => {
                self.roll_call.stop_waiting_for(&named);
                self.on_answer(from, logged, replicas)
            }
        }
    }

    /// If the timeline has yet to be stored, the caller asks again at its next tick.
    fn answer_roll_call(&mut self, caller: NodeId, nonce: u64) {
        self.store_timeline();
        let node = &mut *self.context;
        if node.writes.is_synced(self.roll_call.stored) {
            let answer = ClockMessage::Lacking {
                nonce,
                logged: Stamp(node.peers.clock.floor().0.saturating_sub(1)),
                replicas: self.replicas.iter().map(roll_entry).collect(),
                named: self.roll_call.waived.iter().copied().collect(),
                vector: node.incarnations.vector(),
            };
            node.post(caller, Item::Clock(answer));
        }
    }

    fn on_answer(&mut self, from: NodeId, logged: Stamp, replicas: Vec<RollEntry>) {
        let Some(call) = &mut self.roll_call.call else { return };
        self.context.peers.clock.recall(replicas.iter().map(|it| it.stamp).fold(logged, Stamp::max));
        let replicas = replicas.into_iter().map(|entry| (entry.group, entry)).collect();
        call.answers.insert(from, Answer { process: self.context.incarnations.of(from), replicas });
        self.roll_call.waived.remove(&from);
        self.end_round();
    }

    /// Once enough have answered, proposes the timeline if they had all stored it in the round before too, and otherwise asks again.
    fn end_round(&mut self) {
        let may_end = self.context.is_time_confirmed()
            && self.roll_call.awaited(self.context, self.replicas).is_empty();
        let term = planning_term(self.replicas);
        let Some(call) = self.roll_call.call.as_mut().filter(|call| may_end && call.is_open(term)) else {
            return;
        };
        let (latest, node) = (self.context.peers.clock.latest(), &mut *self.context);
        if !call.repeats_last_round() {
            let drawn = (call.stage == Stage::Seeking)
                .then(|| next_timeline(latest, call.term, node.random.random()));
            call.begin_round(node.now);
            self.roll_call.nonce = self.roll_call.nonce.wrapping_add(1);
            drawn.into_iter().for_each(|timeline| _ = self.give_way_to(timeline));
            return self.call_the_roll();
        }
        let (floor, ends) = (node.peers.clock.floor(), call.ends(node));
        if self
            .replicas
            .touch(GroupId::DIRECTORY)
            .is_some_and(|it| it.propose_timeline(node, latest, floor, ends))
        {
            call.stage = Stage::Proposed;
            if holders(node).iter().any(|it| !call.answers.contains_key(it) && !node.named.contains(it)) {
                rare!("node: a roll call did without a silent node");
            }
        }
    }

    fn run_clock(&mut self, reading: Reading) {
        self.context.peers.clock.hear(reading);
        self.begin_afresh();
        self.replicas.rouse_all(self.context.now);
    }
}
