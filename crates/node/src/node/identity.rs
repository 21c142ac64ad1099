//! How a process takes its node id, and how it loses it.
//!
//! Safety rests on `incarnations.rs` alone, and holds whichever process takes an id, and whenever. This file decides
//! which one should, so that a copy does not displace a live node:
//!
//! - A process at the address where its disk last ran takes the id at once.
//! - Any other process first probes. It stops if anyone has heard from the node meanwhile.
//! - A process that learns of a greater incarnation stops, if the news comes from a node that had accepted it.
//!   Otherwise the other may only be an earlier start that its disk has forgotten, and it tries to take the id again.

use super::Node;
use super::disk_judge::DiskJudge;
use crate::context::NodeContext;
use crate::replicas::Replicas;
use rand::Rng;
use std::cmp::Ordering;
use std::time::Duration;
use zonedb_format::fencing::{Fencing, Incarnation, MOVES_OF_A_TAKEOVER};
use zonedb_format::members::GroupMember;
use zonedb_format::migrations::folder::uncounted_moves;
use zonedb_format::operator::{DirectoryOrder, Order};
use zonedb_format::replica::GroupId;
use zonedb_format::replication::ReplicaMessage;
use zonedb_format::{Message, Peer};
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, FastSet, Moment, NodeId, ReplicaId, rare};

/// How long a process probes before it takes an id over, counted from the first probe that is answered.
const PROBE_FOR: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// What a witness reads this soon after its first answer may be the last packets of a process that has ended.
/// The time counts from its answer because a witness that was frozen reads old packets when it wakes.
const LAST_PACKETS: Duration = Duration::from_secs(1);
/// Further inquiries are dropped while the disk is behind, and their senders ask again.
const DEFERRED_MAX: usize = 1 << 16;

/// Why a process must stop. It takes no further part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fenced {
    /// Another process has taken over its id.
    Superseded,
    /// It wanted to take over the id of a node that is running.
    InUse,
    /// It is new, and the id that it derived from its address belongs to a node that has moved away from there.
    IdTaken,
}

pub struct Identity {
    state: State,
    /// Its name on the network while it does not hold the id.
    alias: u64,
    /// The nodes that have shown that they know its present incarnation.
    accepted_by: FastSet<NodeId>,
    /// Its disk has run as this node: it was started on stored data, or some node has accepted it.
    is_established: bool,
    /// Inquiries that wait until their sender's incarnation is durable: the group, sender, addressee and note.
    deferred: Vec<(GroupId, GroupMember, ReplicaId, ReplicaMessage)>,
}

enum State {
    /// It has no map yet.
    Undecided,
    Probing(Probing),
    Holding,
    Fenced(Fenced),
}

#[derive(Default)]
struct Probing {
    began: Moment,
    ask_at: Moment,
    /// How long it had waited when it sent the first and the latest of the probes that were answered.
    answered: Option<(Duration, Duration)>,
    /// How long it had waited when each witness's first answer came.
    first_answers: FastMap<NodeId, Duration>,
    /// The greatest incarnation of its node that it has heard of.
    holder: Incarnation,
    /// The other processes that are probing, with their addresses and when each last did.
    others: FastMap<NodeId, (String, Moment)>,
    vacated: Vec<(NodeId, String)>,
    reused: Vec<String>,
}

impl Identity {
    pub fn new(alias: u64) -> Self {
        Self {
            state: State::Undecided,
            alias,
            accepted_by: FastSet::default(),
            is_established: false,
            deferred: Vec::new(),
        }
    }

    /// Whether it may act on a request.
    pub(super) fn may_serve(&self) -> bool {
        matches!(self.state, State::Holding | State::Undecided)
    }

    /// Whether it may act on this message. One that has a map but not its id deals only with fencing and maps.
    pub(super) fn may_take(&self, node: &NodeContext, from: Peer, message: &Message) -> bool {
        let is_server = matches!(from, Peer::Node(_) | Peer::Starting(_));
        match (&self.state, message) {
            // A gateway or an operator would follow such a map to the original of a copied cluster.
            (State::Holding, Message::MapWanted { .. }) => {
                let is_vouched_for = matches!(from, Peer::Operator(_))
                    && node.trust.was_adopted_for(node.peers.badge.incarnation);
                is_server || is_vouched_for || !node.lists_vacated_replicas()
            }
            // A gateway that has a map already has it from before the cluster moved.
            (State::Holding, _) if matches!(from, Peer::Gateway(_)) => !node.lists_vacated_replicas(),
            (State::Holding | State::Undecided, _) => true,
            (State::Probing(_), Message::Fencing(_) | Message::Map(_)) => true,
            (State::Probing(_), Message::MapWanted { .. } | Message::Ping(_)) => is_server,
            (State::Probing(_) | State::Fenced(_), _) => false,
        }
    }

    pub fn is_held(&self) -> bool {
        matches!(self.state, State::Holding)
    }
}

/// The seeds, the directory's nodes, and those who share a group with this node and so hear from it ten times a second.
pub(super) fn witnesses(node: &NodeContext) -> Vec<Peer> {
    let me = node.me();
    let shared = node.map().groups().filter(|(_, placement)| placement.nodes().any(|other| other == me));
    let mut peers: Vec<Peer> = (shared.flat_map(|(_, placement)| placement.nodes()))
        .chain(node.map().directory.nodes())
        .chain([me])
        .map(Peer::Node)
        .chain((0..node.config.seeds).map(Peer::Seed))
        .collect();
    peers.sort_unstable();
    peers.dedup();
    peers
}

/// The parts of a node that taking and keeping its id needs.
pub(super) struct Claimant<'a> {
    identity: &'a mut Identity,
    context: &'a mut NodeContext,
    replicas: &'a mut Replicas,
}

impl Node {
    /// Whether its cluster may be a copy of another, whose nodes its map then lists. A copy's nodes have been adopted or
    /// have moved. A node that has joined them learns that from their incarnations.
    pub fn may_be_in_copy(&self) -> bool {
        let NodeContext { trust, peers, incarnations, .. } = &self.context;
        trust.is_adopted() || trust.was_adopted_for(peers.badge.incarnation) || incarnations.may_have_moved()
    }

    pub(super) fn claimant(&mut self) -> Claimant<'_> {
        Claimant { identity: &mut self.identity, context: &mut self.context, replicas: &mut self.replicas }
    }

    /// Whom this process must say that it is, when it dials. Until it holds its id it goes by a random name, so that
    /// it is not sent what is meant for the process that does.
    pub fn peer(&self) -> Peer {
        if self.identity.is_held() {
            Peer::Node(self.context.me())
        } else {
            Peer::Starting(self.identity.alias)
        }
    }

    /// This process's incarnation, or the default one until it has first held its id.
    pub fn incarnation(&self) -> Incarnation {
        self.context.peers.badge.incarnation
    }

    /// `Some` once this process must stop, because its id is another's.
    pub fn fenced(&self) -> Option<Fenced> {
        if let State::Fenced(why) = self.identity.state { Some(why) } else { None }
    }

    /// The addresses that the driver must not dial, though the map or the seeds may list them.
    pub fn vacated(&self) -> impl Iterator<Item = &str> + Clone {
        let known = &self.context.incarnations;
        let vacated = known.vacated().iter().map(|(_, address)| address);
        vacated.filter(|address| !known.reused().contains(address)).map(String::as_str)
    }

    pub(super) fn on_fencing(&mut self, from: Peer, message: Fencing) {
        match (message, from, &self.identity.state) {
            (Fencing::Join(incarnation, member), Peer::Node(node), State::Holding) => {
                let is_admitted = node != self.context.me() && self.claimant().admit(node, incarnation);
                if is_admitted {
                    self.on_order(from, 0, Order::Directory(DirectoryOrder::Join(node, member)));
                }
            }
            (Fencing::Moved(incarnation, address), Peer::Node(node), State::Holding) => {
                self.on_moved(node, incarnation, address)
            }
            (Fencing::OthersMoved(others), Peer::Node(_), State::Holding) => {
                self.addresses.on_others_moved(&self.context, others)
            }
            (message, ..) => self.claimant().on_claim_message(from, message),
        }
    }

    /// After a sync.
    pub(super) fn answer_deferred_inquiries(&mut self) {
        for (group, from, to, replica_message) in std::mem::take(&mut self.identity.deferred) {
            self.on_replica_message(group, from, to, replica_message);
        }
    }
}

impl Claimant<'_> {
    fn address_hash(&self) -> u32 {
        Incarnation::hash(&self.context.config.address)
    }

    fn listed_address_hash(&self) -> Option<u32> {
        self.context.map().nodes.get(&self.context.me()).map(|member| Incarnation::hash(&member.address))
    }

    /// Call it whenever the map's nodes may have changed. `is_from_disk` says that the node has run on this disk before.
    pub(super) fn seek_id(&mut self, is_from_disk: bool) {
        self.forget_vacated(|map_has_it, _| !map_has_it);
        if !matches!(self.identity.state, State::Undecided) {
            return;
        }
        if self.has_vacated(self.context.me(), &self.context.config.address) {
            // The move was given up before the map had recorded it, so the others are back where they were too.
            self.context.incarnations.set_vacated(Vec::new());
        }
        let stored = self.context.incarnations.of(self.context.me());
        let last_address = stored.map(|it| it.address).or(self.listed_address_hash());
        self.context.trust.start_at(self.address_hash(), last_address);
        self.identity.is_established = is_from_disk;
        let moves = if is_from_disk { uncounted_moves(self.context.atlas.version()) } else { 0 };
        let last = stored.unwrap_or(Incarnation { moves, ..Incarnation::default() });
        if last_address.is_none_or(|last| last == self.address_hash()) {
            self.take_id(last, 0);
        } else if is_from_disk || stored.is_some() || self.context.config.id_is_given {
            self.begin_probing(last);
        } else {
            self.fence(Fenced::IdTaken);
        }
    }

    /// Becomes an incarnation greater than `after`. Every replica is at the start of its inquiry.
    fn take_id(&mut self, after: Incarnation, moves: u32) {
        let (address, node) = (self.address_hash(), &mut *self.context);
        let moves = after.moves.saturating_add(moves);
        let mut incarnation = Incarnation { moves, start: node.wall.0, address, nonce: node.random.random() };
        if incarnation.start <= after.start {
            // A disk's versions are named by the start, so two processes that follow the same one must not share theirs.
            incarnation.start =
                after.start.saturating_add((incarnation.nonce as u16).into()).saturating_add(1);
        }
        node.incarnations.learn(node.config.id, incarnation, node.writes.next_id());
        node.peers.badge.incarnation = incarnation;
        node.map_reshaped = true;
        node.trust.hold(incarnation, &mut node.writes);
        DiskJudge { context: self.context, replicas: self.replicas }.ask_all_about_disk();
        self.identity.state = State::Holding;
        self.identity.accepted_by.clear();
    }

    /// Goes on as the incarnation that `earlier` was, with its promises. A new one could outdo a process that has superseded
    /// `earlier`, and so would have to hear every voter. Nothing has been sent or written yet.
    pub(super) fn inherit(&mut self, earlier: &Node) {
        if !self.identity.is_held() || !earlier.identity.is_held() {
            return;
        }
        self.context.incarnations = earlier.context.incarnations.handed_on(self.context.writes.next_id());
        self.context.peers.badge.incarnation = earlier.incarnation();
        self.identity.accepted_by.clone_from(&earlier.identity.accepted_by);
        for replica in self.replicas.iter_mut() {
            let same = earlier.replicas.get(replica.group()).filter(|it| it.id == replica.id);
            same.into_iter().for_each(|it| replica.consensus.inherit(&it.consensus));
        }
    }

    fn fence(&mut self, why: Fenced) {
        rare!("node: a process was fenced");
        self.identity.state = State::Fenced(why);
    }

    fn begin_probing(&mut self, holder: Incarnation) {
        tracing::info!("this node's id was last used at another address: asking whether it is still in use");
        self.identity.state =
            State::Probing(Probing { began: self.context.now, holder, ..Probing::default() });
    }

    /// At every tick.
    pub(super) fn probe(&mut self) {
        let State::Probing(probing) = &mut self.identity.state else { return };
        let (now, node) = (self.context.now, &mut *self.context);
        if now < probing.ask_at {
            return;
        }
        probing.ask_at = now + PROBE_EVERY;
        let (me, waited) = (node.me(), now - probing.began);
        let present =
            |other| other == me || probing.others.get(&other).is_some_and(|(_, at)| now - *at < LAST_PACKETS);
        let all_have_moved = || node.map().groups().all(|(_, placement)| placement.nodes().all(present));
        // An operator who has adopted this folder has said that it is no copy, so a dead minority need not be awaited.
        let most_have_moved = || {
            node.map()
                .groups()
                .all(|(_, it)| 2 * it.nodes().filter(|other| present(*other)).count() > it.nodes().count())
        };
        match probing.answered {
            Some((first, latest)) if latest - first >= PROBE_FOR => return self.take_over(),
            // Nobody is left who could answer. The cluster has moved as a whole, or this is a copy of one that is out
            // of reach. Either may run, provided that it never meets the nodes at the old addresses.
            None if waited >= PROBE_FOR
                && (all_have_moved() || node.trust.is_adopted() && most_have_moved()) =>
            {
                let is_reused = |address: &String| {
                    *address == node.config.address || probing.others.values().any(|(new, _)| new == address)
                };
                let stays = |(id, address): &(NodeId, String)| match probing.others.get(id) {
                    _ if *id == me => *address == node.config.address,
                    Some((new, _)) => new == address,
                    // It may yet come back there, and its replicas must not keep the gateways waiting.
                    None => node.map().groups().any(|(_, placement)| placement.nodes().any(|it| it == *id)),
                };
                let listed = node.map().nodes.iter().map(|(id, member)| (*id, member.address.clone()));
                probing.vacated = listed.filter(|listed| !stays(listed)).collect();
                probing.reused = probing.vacated.iter().map(|(_, it)| it.clone()).filter(is_reused).collect();
                return self.take_over();
            }
            _ => {}
        }
        for peer in witnesses(node) {
            let address = node.config.address.clone();
            node.send(peer, Message::Fencing(Fencing::Probe { node: me, address, waited }));
            if matches!(peer, Peer::Seed(_)) {
                node.send(peer, Message::MapWanted { have: node.atlas.version() });
            }
        }
    }

    fn take_over(&mut self) {
        let (here, listed) = (self.address_hash(), self.listed_address_hash());
        let last_ran_here =
            self.context.incarnations.of(self.context.me()).is_some_and(|it| it.address == here);
        let State::Probing(probing) = &mut self.identity.state else { return };
        let Probing { holder, vacated, reused, .. } = std::mem::take(probing);
        let was_replaced = holder.address != here && (self.identity.is_established || listed != Some(here));
        if last_ran_here && was_replaced && !self.context.trust.is_adopted() {
            // It is the machine that was replaced, and its replacement is only down for now. The replacement's disk may
            // have the last copy of a call, whether or not the directory has heard of it.
            return self.fence(Fenced::Superseded);
        }
        rare!("node: a process took over an id from another address");
        tracing::info!("nobody has heard from this node at its former address: taking over its id");
        self.context.incarnations.set_reused(reused);
        self.context.incarnations.set_vacated(vacated);
        self.take_id(Incarnation { moves: holder.moves.max(MOVES_OF_A_TAKEOVER), ..holder }, 1);
    }

    fn has_vacated(&self, node: NodeId, address: &str) -> bool {
        self.context.incarnations.vacated().iter().any(|(other, left)| *other == node && left == address)
    }

    /// Tells a node which of the nodes that it takes to have moved away are in fact at those addresses.
    fn on_vacated(&mut self, from: Peer, vacated: Vec<(NodeId, String)>) {
        let node = &*self.context;
        let Some(planner) = self.replicas.get_mut(GroupId::DIRECTORY).and_then(|it| it.planner()) else {
            return;
        };
        let is_back = |(id, address): &(NodeId, String)| {
            planner.is_in_place(node.now, *id)
                && node.map().nodes.get(id).is_some_and(|it| it.address == *address)
        };
        let returned = Vec::from_iter(vacated.into_iter().filter(is_back).map(|(id, _)| id));
        if from == Peer::Node(node.me()) {
            self.forget_vacated(|_, id| returned.contains(&id));
        } else if !returned.is_empty() {
            self.context.send(from, Message::Fencing(Fencing::Returned(returned)));
        }
    }

    /// With each report. A node that was away while the rest moved may be back, and may share no group with this one.
    pub(super) fn ask_who_has_returned(&mut self, directory_writer: NodeId) {
        let (vacated, to) = (self.context.incarnations.vacated().to_vec(), Peer::Node(directory_writer));
        if vacated.is_empty() {
            return;
        }
        if directory_writer == self.context.me() {
            self.on_vacated(to, vacated);
        } else {
            self.context.send(to, Message::Fencing(Fencing::Vacated(vacated)));
        }
    }

    /// `is_over` is told whether the map still lists the address for that node, and which node it is.
    fn forget_vacated(&mut self, is_over: impl Fn(bool, NodeId) -> bool) {
        let mut vacated = self.context.incarnations.vacated().to_vec();
        let map = self.context.map();
        vacated.retain(|(node, address)| {
            !is_over(map.nodes.get(node).is_some_and(|it| it.address == *address), *node)
        });
        self.context.incarnations.set_vacated(vacated);
    }

    fn on_claim_message(&mut self, from: Peer, message: Fencing) {
        let now = self.context.now;
        match (message, from, &mut self.identity.state) {
            (Fencing::Probe { node, waited, .. }, _, State::Holding) => {
                let known = &self.context.incarnations;
                let heard = if node == self.context.me() { Some(now) } else { known.last_heard(node) };
                let answer = Fencing::Answer {
                    waited,
                    holder: known.of(node).unwrap_or_default(),
                    silence: heard.map(|at| now - at),
                    vacated: known.vacated().to_vec(),
                    reused: known.reused().to_vec(),
                };
                self.context.send(from, Message::Fencing(answer));
            }
            (Fencing::Probe { node, address, .. }, _, State::Probing(probing))
                if self.context.map().nodes.contains_key(&node) =>
            {
                probing.others.insert(node, (address.clone(), now));
                if self.has_vacated(node, &address) {
                    self.forget_vacated(|_, other| other == node);
                }
            }
            (
                Fencing::Answer { waited, holder, silence, vacated, reused },
                Peer::Node(witness),
                State::Probing(probing),
            ) => {
                let first_answer = *probing.first_answers.entry(witness).or_insert(now - probing.began);
                let is_heard =
                    silence.is_some_and(|it| waited.saturating_sub(it) > first_answer + LAST_PACKETS);
                if is_heard || witness == self.context.me() {
                    return self.fence(Fenced::InUse);
                }
                let (first, latest) = probing.answered.unwrap_or((waited, waited));
                if probing.answered.replace((first, latest.max(waited))).is_none() {
                    self.context.send(from, Message::MapWanted { have: self.context.atlas.version() });
                }
                probing.holder = probing.holder.max(holder);
                if probing.vacated.is_empty() {
                    (probing.vacated, probing.reused) = (vacated, reused);
                }
            }
            (Fencing::Superseded(by), Peer::Node(from), State::Holding) => self.learn_own(from, by),
            (Fencing::Vacated(vacated), Peer::Node(_), State::Holding) => self.on_vacated(from, vacated),
            (Fencing::Returned(nodes), Peer::Node(_), State::Holding) => {
                self.forget_vacated(|_, node| nodes.contains(&node))
            }
            _ => {}
        }
    }

    /// Returns whether a message from this incarnation of `from` counts. If not, its sender is told why.
    pub(super) fn admit(&mut self, from: NodeId, incarnation: Incarnation) -> bool {
        if self.learn(from, incarnation).is_lt() && !Bug::HeedSupersededProcess.is_planted() {
            rare!("node: a superseded process was ignored");
            let by = self.context.incarnations.of(from).expect("a greater one is known");
            self.context.send(Peer::Node(from), Message::Fencing(Fencing::Superseded(by)));
            return false;
        }
        // A process that has never held the id is no sign that the id is in use. It may be the very one that asks.
        if incarnation != Incarnation::default() {
            self.context.incarnations.set_heard(from, self.context.now);
        }
        true
    }

    fn learn(&mut self, node: NodeId, incarnation: Incarnation) -> Ordering {
        let order = self.context.incarnations.learn(node, incarnation, self.context.writes.next_id());
        if order.is_gt() {
            // What an earlier process said does not cover what the later one may have done.
            self.replicas.iter_mut().for_each(|replica| replica.consensus.forget_word_of(node));
            self.context.named.remove(&node);
            // A node that was away when the rest of the cluster moved has come back where it was.
            let is_back = |(other, address): &(NodeId, String)| {
                *other == node && Incarnation::hash(address) == incarnation.address
            };
            if self.context.incarnations.vacated().iter().any(is_back) {
                self.forget_vacated(|_, other| other == node);
            }
        }
        order
    }

    /// Takes in what `from` knows. Returns whether this process is still the incarnation that it was.
    pub(super) fn merge(&mut self, from: NodeId, vector: &[(NodeId, Incarnation)]) -> bool {
        let before = self.context.peers.badge.incarnation;
        for &(node, incarnation) in vector {
            if node != self.context.me() {
                self.learn(node, incarnation);
            } else if self.identity.is_held() {
                self.learn_own(from, incarnation);
            }
        }
        self.identity.is_held() && self.context.peers.badge.incarnation == before
    }

    /// `from` knows `theirs` as the greatest incarnation of this process's node.
    fn learn_own(&mut self, from: NodeId, theirs: Incarnation) {
        let mine = self.context.peers.badge.incarnation;
        if theirs == mine {
            self.identity.accepted_by.insert(from);
            self.identity.is_established = true;
            self.context.trust.on_accepted();
        }
        if theirs <= mine || Bug::HeedSupersededProcess.is_planted() {
            return;
        }
        self.drop_promises();
        if self.identity.accepted_by.contains(&from) {
            self.fence(Fenced::Superseded);
        } else if theirs.address == mine.address {
            rare!("node: a start had to outdo one that its disk had forgotten");
            self.take_id(theirs, 0);
        } else {
            self.begin_probing(theirs);
        }
    }

    /// Nothing that it has promised may leave under another incarnation, which begins as any start does.
    fn drop_promises(&mut self) {
        self.replicas.iter_mut().for_each(|replica| replica.start_afresh(self.context));
        self.replicas.rouse_all(self.context.now);
        self.context.peers.discard_unsent();
    }

    /// Keeps an inquiry back until its sender's incarnation is durable. Returns whether it did.
    ///
    /// A node whose disk has failed or hung answers at once. Only a crash can make it forget the incarnation, and it then counts
    /// as a lost disk until it has inquired.
    pub(super) fn defer_inquiry(
        &mut self,
        group: GroupId,
        from: GroupMember,
        to: ReplicaId,
        replica_message: &ReplicaMessage,
    ) -> bool {
        let node = &*self.context;
        let must_wait = !node.writes.is_synced(node.incarnations.write_of(from.node))
            && !node.writes.has_failed_or_hung(node.now);
        if must_wait && self.identity.deferred.len() < DEFERRED_MAX {
            self.identity.deferred.push((group, from, to, replica_message.clone()));
        }
        must_wait
    }
}
