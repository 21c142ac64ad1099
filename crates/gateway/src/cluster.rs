//! What a gateway knows of the nodes: the map, who probably writes each shard, and who answers.
//!
//! All but [the map's age](crate::map_age) is a guess that costs time when wrong, and nothing else. Silence is counted in unanswered
//! pings, not in seconds, so a gateway that was itself paused does not wake up blaming everyone. A pong
//! can be stuck behind a busy feed, so a node that says anything at all is given longer to send one.

use crate::checkups::Checkups;
use crate::confirmed_time::ConfirmedTime;
use crate::effects::{Effect, Effects};
use crate::map_age::{self, Word};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_edge::Reach;
use zonedb_format::map::{Map, MapUpdate, Placement};
use zonedb_format::operator::REPORT_EVERY;
use zonedb_format::{Message, Peer};
use zonedb_model::{GatewayId, Moment, NodeId, ShardId, Timestamp};

pub const PING_EVERY: Duration = Duration::from_millis(100);
const SILENT_AFTER_PINGS: u32 = 4;
const CUT_OFF_AFTER_PINGS: u32 = 15;
/// A node that has left so many unanswered is not expected to vouch for the map.
const NO_WORD_AFTER_PINGS: u32 = 8;
/// How many more pings may go unanswered while other messages come.
const GRACE_PINGS: u32 = 15;
/// A node that has not been needed for this long is no longer pinged. Teleports need every node now and then.
const FORGET_AFTER: Duration = Duration::from_secs(5);

pub struct Cluster {
    id: GatewayId,
    map: Option<Map>,
    seeds: u16,
    /// By shard.
    writers: Vec<NodeId>,
    links: BTreeMap<NodeId, Link>,
    /// Of all nodes together.
    silence: Silence,
    rounds: usize,
    next_round: Moment,
    next_map_request: Moment,
    /// The version of the game that it has last reported, and when.
    reported_game: (u64, Moment),
    /// Part of a large message has come since the last round.
    is_receiving: bool,
    pub time: ConfirmedTime,
    checkups: Checkups,
    /// It has every game whose publish had returned by then.
    pub has_games_until: Moment,
}

struct Link {
    needed: Moment,
    has_answered: bool,
    /// Its node knew of no leader at its last checkup.
    is_stranded: bool,
    silence: Silence,
    word: Word,
}

/// Rounds of pings since the last pong, and since the last message of any kind.
#[derive(Clone, Copy, Default)]
struct Silence {
    unanswered: u32,
    unheard: u32,
}

impl Silence {
    fn lengthen(&mut self) {
        (self.unanswered, self.unheard) = (self.unanswered.saturating_add(1), self.unheard.saturating_add(1));
    }

    fn exceeds(self, pings: u32) -> bool {
        self.unheard > pings || self.unanswered > pings + GRACE_PINGS
    }
}

impl Link {
    fn is_silent(&self) -> bool {
        self.silence.exceeds(SILENT_AFTER_PINGS)
    }
}

impl Cluster {
    pub fn new(id: GatewayId, seeds: u16, now: Moment) -> Self {
        let (writers, links) = Default::default();
        Self {
            id,
            map: None,
            seeds,
            writers,
            links,
            silence: Silence::default(),
            // Or all the idle gateways would turn to the same node.
            rounds: usize::from(id.0 as u16),
            next_round: now,
            next_map_request: now,
            reported_game: (0, now),
            is_receiving: false,
            time: ConfirmedTime::default(),
            checkups: Checkups::default(),
            has_games_until: Moment(0),
        }
    }

    pub fn map(&self) -> Option<&Map> {
        self.map.as_ref()
    }

    pub fn is_cut_off(&self) -> bool {
        self.silence.exceeds(CUT_OFF_AFTER_PINGS)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(Link::is_silent)
    }

    /// Whether a node has answered lately. From now on it is pinged.
    pub fn reach(&mut self, now: Moment, node: NodeId, effects: &mut Effects) -> bool {
        let link = self.links.entry(node).or_insert_with(|| {
            effects.send(node, Message::Ping(self.time.at(now)));
            Link {
                needed: now,
                has_answered: false,
                is_stranded: false,
                silence: Silence { unanswered: 1, unheard: 1 },
                word: Word::default(),
            }
        });
        link.needed = now;
        link.has_answered && !link.is_silent()
    }

    /// Some node that answers, and not the same one each time.
    pub fn any_node(&self) -> Option<NodeId> {
        let answering = self.links.iter().filter(|(_, link)| link.has_answered && link.silence.unheard <= 1);
        let nodes: Vec<_> = answering.map(|(node, _)| *node).collect();
        // It is asked once every ten rounds.
        nodes.get(self.rounds / 10 % nodes.len().max(1)).copied()
    }

    pub fn writer(&self, shard: ShardId) -> NodeId {
        self.writers[usize::from(shard.0)]
    }

    pub fn learn_writer(&mut self, shard: ShardId, node: NodeId) {
        if let Some(writer) = self.writers.get_mut(usize::from(shard.0)) {
            *writer = node;
        }
    }

    /// The shard's next replica after `node`, passing over silent ones if it can.
    pub fn replica_after(&self, shard: ShardId, node: NodeId) -> NodeId {
        self.replica_other_than(shard, node, &[])
    }

    /// The same, but one of `avoided` only if all the others are silent.
    pub fn replica_other_than(&self, shard: ShardId, node: NodeId, avoided: &[NodeId]) -> NodeId {
        let replicas = &self.map.as_ref().expect("shards come from the map").placement(shard).replicas;
        let start = replicas.iter().position(|(_, other)| *other == node).map_or(0, |index| index + 1);
        let mut turn = replicas.iter().cycle().skip(start).take(replicas.len()).map(|(_, node)| *node);
        let mut heard = turn.clone().filter(|node| !self.is_silent(*node));
        heard.clone().find(|node| !avoided.contains(node)).or(heard.next()).or(turn.next()).unwrap_or(node)
    }

    pub fn hear(&mut self, node: NodeId) {
        self.silence.unheard = 0;
        if let Some(link) = self.links.get_mut(&node) {
            link.silence.unheard = 0;
        }
    }

    /// The node cannot answer a ping until it has finished sending a large message.
    pub fn on_progress(&mut self, node: NodeId) {
        (self.silence, self.is_receiving) = (Silence::default(), true);
        if let Some(link) = self.links.get_mut(&node) {
            link.silence = Silence::default();
        }
    }

    pub fn on_pong(
        &mut self,
        now: Moment,
        node: NodeId,
        map_version: u64,
        time: Option<Timestamp>,
        effects: &mut Effects,
    ) {
        time.into_iter().for_each(|time| self.time.hear(now, node, time));
        self.silence = Silence::default();
        if let Some(link) = self.links.get_mut(&node) {
            (link.has_answered, link.silence) = (true, Silence::default());
            link.word.on_pong(map_version);
        }
        self.settle_words();
        let have = self.map.as_ref().map_or(0, |map| map.version);
        if map_version > have && now >= self.next_map_request {
            self.next_map_request = now + PING_EVERY;
            effects.send(node, Message::MapWanted { have });
        }
    }

    pub fn on_checked_up(&mut self, now: Moment, node: NodeId, sent: Moment, is_stranded: bool) {
        self.checkups.on_answer(now - sent, is_stranded);
        if let Some(link) = self.links.get_mut(&node) {
            link.is_stranded = is_stranded;
            link.word.on_checked_up(sent, is_stranded);
        }
    }

    fn settle_words(&mut self) {
        let Some(map) = &self.map else { return };
        if self.links.values_mut().map(|link| link.word.settle(map.version)).filter(|is_new| *is_new).count()
            == 0
        {
            return;
        }
        let links = self.links.iter().map(|(node, link)| (machine_of(map, *node), link));
        let hopeful =
            links.clone().filter(|(_, it)| !it.is_stranded && it.silence.unanswered <= NO_WORD_AFTER_PINGS);
        let has_tried_others = are_several(links.clone().map(|(machine, _)| machine));
        let needs_two =
            are_several(hopeful.map(|(machine, _)| machine)) || !has_tried_others && has_machines(map);
        let words = links.filter_map(|(machine, link)| Some((machine, link.word.vouched?)));
        self.has_games_until =
            self.has_games_until.max(map_age::sure_until(words, needs_two).unwrap_or_default());
    }

    /// Whether fewer machines answer than it takes to vouch for the map.
    fn lacks_second_machine(&self) -> bool {
        let useful = self.links.iter().filter(|(_, link)| !link.is_silent() && !link.is_stranded);
        self.map().is_some_and(|map| {
            !are_several(useful.map(|(node, _)| machine_of(map, *node))) && has_machines(map)
        })
    }

    /// The nodes that answer, with each machine's in turn.
    fn answering(&self) -> Vec<NodeId> {
        let mut counts = BTreeMap::new();
        let nodes = self.links.iter().filter(|(_, link)| link.has_answered && !link.is_silent());
        let mut ranked = Vec::from_iter(nodes.map(|(&node, _)| {
            let machine = self.map().map(|map| machine_of(map, node));
            (*counts.entry(machine).and_modify(|count| *count += 1).or_insert(0), node)
        }));
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, node)| node).collect()
    }

    /// A node of another machine to be checked beside `node`, if the round before went to the same machine. It takes two
    /// machines to vouch for the map, and one may have most of the turns.
    fn second_witness(&self, answering: &[NodeId], node: NodeId) -> Option<NodeId> {
        let map = self.map()?;
        let is_elsewhere = |other: &NodeId| machine_of(map, *other) != machine_of(map, node);
        if is_elsewhere(&answering[(self.rounds - 1) % answering.len()]) {
            return None;
        }
        let others = answering.iter().filter(|it| is_elsewhere(it) && !self.links[it].is_stranded);
        let others = Vec::from_iter(others.copied());
        others.get(self.rounds % others.len().max(1)).copied()
    }

    /// How well it reaches the cluster. It is stranded only if no node that answers it knows of a leader (L4).
    pub fn overall_reach(&self) -> Reach {
        match self.checkups.reach() {
            Reach::Stranded if self.may_reach_leader() => Reach::default(),
            reach => reach,
        }
    }

    fn may_reach_leader(&self) -> bool {
        self.links.values().any(|link| !link.is_silent() && !link.is_stranded)
    }

    pub fn on_link_down(&mut self, node: NodeId) {
        if let Some(link) = self.links.get_mut(&node) {
            link.silence.unheard = link.silence.unheard.max(SILENT_AFTER_PINGS + 1);
        }
    }

    /// Returns whether the map changed.
    pub fn on_map(&mut self, update: MapUpdate) -> bool {
        let changed = Map::update(&mut self.map, update);
        if let Some(map) = self.map.as_ref().filter(|_| changed) {
            // A node that has lost its replica may be gone for good, and a call would wait to find that out.
            let guess = |(shard, placement): (usize, &Placement)| {
                let old = self.writers.get(shard).copied();
                placement.nodes().find(|node| Some(*node) == old).unwrap_or(placement.writer)
            };
            self.writers = map.placements.iter().enumerate().map(guess).collect();
        }
        self.settle_words();
        changed
    }

    /// A publish waits for this. It is repeated, since it may be lost and the directory's writer may change.
    fn report_game(&mut self, now: Moment, effects: &mut Effects) {
        if let Some(&Map { game_version, .. }) = self.map()
            && (game_version != self.reported_game.0 || now - self.reported_game.1 >= REPORT_EVERY)
            && let Some(node) = self.any_node()
        {
            self.reported_game = (game_version, now);
            effects.send(node, Message::GatewayGame { gateway: self.id, game_version });
        }
    }

    pub fn poll(&mut self, now: Moment, effects: &mut Effects) -> Moment {
        self.report_game(now, effects);
        if now < self.next_round {
            return self.next_round;
        }
        self.next_round = now + PING_EVERY;
        self.rounds += 1;
        self.links.retain(|_, link| now - link.needed < FORGET_AFTER);
        self.links.values_mut().for_each(|link| link.silence.lengthen());
        let answering = self.answering();
        if let Some(&node) = answering.get(self.rounds % answering.len().max(1)) {
            for node in self.second_witness(&answering, node).into_iter().chain([node]) {
                effects.send(node, Message::Checkup { gateway: self.id, sent: now.0 });
            }
        }
        // Only a pong that follows the checkup's answer dates the map.
        self.links.keys().for_each(|node| effects.send(*node, Message::Ping(self.time.at(now))));
        // What comes before the first map is that map, and each request would queue another copy of its game.
        let is_getting_map = std::mem::take(&mut self.is_receiving) && self.map.is_none();
        let may_be_ahead = self.time.are_behind(answering.len());
        let was_told_the_time =
            self.time.end_round(self.map.as_ref().map_or(usize::MAX, |map| map.nodes.len()));
        let is_served = was_told_the_time && !answering.is_empty() && !self.checkups.was_last_stranded();
        if !is_getting_map && (!is_served || self.links.is_empty() || self.map.is_none()) {
            self.look_further(now, effects);
        } else if self.lacks_second_machine() {
            self.reach_next_node(now, effects);
        }
        // To call itself stranded, or to give up its time quickly, takes the word of every node that it can reach.
        if may_be_ahead || self.checkups.was_last_stranded() && !self.may_reach_leader() {
            for node in Vec::from_iter(self.map.iter().flat_map(|map| map.nodes.keys().copied())) {
                self.reach(now, node, effects);
            }
        }
        if self.map.is_some() {
            self.silence.lengthen();
        }
        self.next_round
    }

    /// None of the nodes in use answers, or knows the time or a leader. That need not mean that the gateway is cut off.
    fn look_further(&mut self, now: Moment, effects: &mut Effects) {
        let have = self.map.as_ref().map_or(0, |map| map.version);
        let seed = Peer::Seed((self.rounds % usize::from(self.seeds.max(1))) as u16);
        effects.0.push(Effect::Send(seed, Message::MapWanted { have }));
        self.reach_next_node(now, effects);
    }

    fn reach_next_node(&mut self, now: Moment, effects: &mut Effects) {
        let nodes = self
            .map
            .iter()
            .flat_map(|map| map.nodes.keys().cycle().nth(self.rounds % map.nodes.len().max(1)));
        if let Some(node) = nodes.copied().next() {
            self.reach(now, node, effects);
        }
    }
}

fn machine_of(map: &Map, node: NodeId) -> &str {
    map.nodes.get(&node).map_or("", |member| &member.machine)
}

/// Whether the cluster has more than one machine.
fn has_machines(map: &Map) -> bool {
    are_several(map.nodes.values().map(|member| &*member.machine))
}

fn are_several<'a>(mut machines: impl Iterator<Item = &'a str>) -> bool {
    machines.next().is_some_and(|first| machines.any(|other| other != first))
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::map::{Holds, Member};

    #[test]
    fn a_gateway_does_not_ask_for_its_first_map_again_while_that_is_arriving() {
        let mut cluster = Cluster::new(GatewayId(1), 3, Moment(0));
        let asks = [0, 1, 2, 3].map(|round| {
            let mut effects = Effects::default();
            if let 1 | 2 = round {
                cluster.on_progress(NodeId(0));
            }
            cluster.poll(Moment(0) + PING_EVERY * round, &mut effects);
            effects.0.len()
        });
        assert_eq!(asks, [1, 0, 0, 1]);
    }

    #[test]
    fn idle_gateways_do_not_all_turn_to_the_same_node() {
        let first_asked = |id| {
            let mut effects = Effects::default();
            Cluster::new(GatewayId(id), 3, Moment(0)).poll(Moment(0), &mut effects);
            let Effect::Send(Peer::Seed(seed), _) = effects.0[0] else { panic!("it asks no seed") };
            seed
        };
        assert_eq!(std::collections::BTreeSet::from([1, 2, 3].map(first_asked)).len(), 3);
    }

    /// Bug x-gateway-keeps-a-corrected-time. At first it uses only two of the nodes, and the others answer once they are pinged.
    #[test]
    fn a_gateway_follows_corrected_clocks_before_a_player_has_waited_too_long_for_its_admission() {
        let mut cx = crate::testing::context();
        let member = |node| (NodeId(node), Member::new("node", "machine", Holds::Both));
        let map = Map { nodes: (0..3).map(member).collect(), ..cx.map().clone() };
        cx.cluster.map = Some(map);
        let (right, wrong) = (Timestamp(1_000_000), Timestamp(3_600_000_000));
        let mut pinged = vec![NodeId(0), NodeId(1)];
        pinged.iter().for_each(|node| _ = cx.cluster.reach(cx.now, *node, &mut cx.effects));
        for time in [vec![wrong; 5], vec![right; 14]].concat() {
            cx.now = cx.now + PING_EVERY;
            for node in pinged.drain(..) {
                cx.cluster.on_pong(cx.now, node, 1, Some(Timestamp(time.0 + cx.now.0)), &mut cx.effects);
            }
            cx.cluster.poll(cx.now, &mut cx.effects);
            pinged.extend(cx.effects.0.drain(..).filter_map(|effect| match effect {
                Effect::Send(Peer::Node(node), Message::Ping(_)) => Some(node),
                _ => None,
            }));
        }
        assert!(cx.time() < wrong);
    }

    /// x-manual-limits. Five such answers in a row made its edges ask their clients to leave.
    #[test]
    fn a_gateway_is_stranded_only_if_every_node_that_it_reaches_is() {
        for stranded in [6, 13] {
            let mut cx = crate::testing::context();
            let mut was_stranded = false;
            for _ in 0..40 {
                cx.now = cx.now + PING_EVERY;
                for node in (0..13).map(NodeId) {
                    cx.cluster.reach(cx.now, node, &mut cx.effects);
                    cx.cluster.on_pong(cx.now, node, 1, None, &mut cx.effects);
                }
                cx.cluster.poll(cx.now, &mut cx.effects);
                for effect in cx.effects.0.drain(..) {
                    if let Effect::Send(Peer::Node(node), Message::Checkup { .. }) = effect {
                        cx.cluster.on_checked_up(cx.now, node, cx.now, node.0 < stranded);
                    }
                }
                was_stranded |= cx.cluster.overall_reach() == Reach::Stranded;
            }
            assert_eq!(was_stranded, stranded == 13);
        }
    }

    /// Bug surge-2. Node 0 is on the gateway's machine, and has the same old map.
    #[test]
    fn one_machine_vouches_for_the_map_only_if_others_do_not_answer_and_it_is_not_stranded() {
        // The map of the other nodes if they answer, whether node 0 is stranded, and the first round with a word.
        for (others, is_stranded, first) in [
            (Some(1), false, Some(0..6)),
            (Some(2), false, None),
            (None, false, Some(9..14)),
            (None, true, None),
        ] {
            let mut cx = crate::testing::context();
            let member = |id: u16| {
                zonedb_format::map::Member::new("", id.to_string(), zonedb_format::map::Holds::Both)
            };
            cx.cluster.map.as_mut().unwrap().nodes =
                (0..3).map(|id| (NodeId(id.into()), member(id))).collect();
            let round = (0..40).find(|_| {
                cx.now = cx.now + PING_EVERY;
                cx.cluster.reach(cx.now, NodeId(0), &mut cx.effects);
                cx.cluster.poll(cx.now, &mut cx.effects);
                for effect in std::mem::take(&mut cx.effects.0) {
                    let Effect::Send(Peer::Node(node), message) = effect else { continue };
                    match (message, if node == NodeId(0) { Some(1) } else { others }) {
                        (Message::Checkup { .. }, Some(_)) => {
                            cx.cluster.on_checked_up(cx.now, node, cx.now, is_stranded)
                        }
                        (Message::Ping(_), Some(map)) => {
                            cx.cluster.on_pong(cx.now, node, map, None, &mut cx.effects)
                        }
                        _ => {}
                    }
                }
                cx.cluster.has_games_until > cx.now
            });
            assert!(
                first.map_or(round.is_none(), |it| it.contains(&round.unwrap())),
                "{others:?}: {round:?}"
            );
        }
    }

    /// Bug x-uneven-machines. Nodes 0 to 19 share a machine.
    #[test]
    fn the_lease_on_the_game_never_lapses_although_most_nodes_are_on_one_machine() {
        let mut cx = crate::testing::context();
        let member = |id: u16| {
            zonedb_format::map::Member::new("", id.max(19).to_string(), zonedb_format::map::Holds::Both)
        };
        cx.cluster.map.as_mut().unwrap().nodes = (0..22).map(|id| (NodeId(id.into()), member(id))).collect();
        for round in 0..60 {
            cx.now = cx.now + PING_EVERY;
            assert!(round < 5 || cx.cluster.has_games_until > cx.now, "it has lapsed in round {round}");
            (0..22).for_each(|node| _ = cx.cluster.reach(cx.now, NodeId(node), &mut cx.effects));
            cx.cluster.poll(cx.now, &mut cx.effects);
            for effect in std::mem::take(&mut cx.effects.0) {
                let Effect::Send(Peer::Node(node), message) = effect else { continue };
                match message {
                    Message::Checkup { .. } => cx.cluster.on_checked_up(cx.now, node, cx.now, false),
                    Message::Ping(_) => cx.cluster.on_pong(cx.now, node, 1, None, &mut cx.effects),
                    _ => {}
                }
            }
        }
    }

    /// An overloaded gateway once took itself for cut off, and its clients' reconnects then kept it overloaded.
    #[test]
    fn a_gateway_whose_pongs_are_late_is_not_cut_off_while_other_messages_come() {
        for is_heard in [true, false] {
            let mut cx = crate::testing::context();
            for _ in 0..CUT_OFF_AFTER_PINGS + 5 {
                cx.now = cx.now + PING_EVERY;
                cx.cluster.poll(cx.now, &mut cx.effects);
                if is_heard {
                    cx.cluster.hear(NodeId(1));
                }
            }
            assert_eq!(cx.cluster.is_cut_off(), !is_heard);
        }
    }
}
