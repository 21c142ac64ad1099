//! A cluster of node cores that runs Driftmere, a millisecond at a time. Node `n` is `hosts[n]`.

mod auditor;
mod host;
mod players;

use auditor::Auditor;
use host::Host;
use players::Players;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use zonedb_format::feed::{FeedId, FeedRequest, Start};
use zonedb_format::fencing::Incarnation;
use zonedb_format::map::{Holds, Map, Member, World};
use zonedb_format::operator::{Order, ReplicaReport, Response, Role};
use zonedb_format::replication::{self, Header, Health, Item, Reading, ReplicaMessage};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::schema::Game;
use zonedb_model::*;
use zonedb_node::{Config, Limits, Metrics};

pub const ZONE: ShardId = ShardId(0);
const PLAYERS: Peer = Peer::Gateway(GatewayId(1));
const AUDITOR: Peer = Peer::Operator(1);
pub const TEST: Peer = Peer::Operator(2);
/// A gateway that the test plays.
pub const GATEWAY: Peer = Peer::Gateway(GatewayId(2));

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn open(feed: FeedId, start: Start) -> Message {
    Message::FeedRequest(FeedRequest::Open { feed, start, stories: true, feed_filter: FeedFilter::ALL })
}

#[derive(Clone, Copy)]
pub struct Shape {
    pub seed: u64,
    pub nodes: u32,
    /// So many of the first nodes share a machine.
    pub together: usize,
    /// The nodes are dealt over so many machines, if there are more.
    pub machines: usize,
    pub replicas: u8,
    pub columns: u16,
    pub retention: Duration,
    pub repair_after: Duration,
}

impl Default for Shape {
    fn default() -> Self {
        let (retention, repair_after) = (ms(60_000), ms(600_000));
        Self {
            seed: 1,
            nodes: 3,
            together: 1,
            machines: usize::MAX,
            replicas: 3,
            columns: 3,
            retention,
            repair_after,
        }
    }
}

/// Is shown who sends each note to whom, and says whether it is lost.
type Censor = Box<dyn FnMut(usize, usize, &ReplicaMessage) -> bool>;

pub struct Rig {
    pub now: Moment,
    pub hosts: Vec<Host>,
    pub players: Players,
    pub auditor: Auditor,
    pub random: SmallRng,
    /// The share of messages between nodes that are lost, and as many again are repeated.
    pub loss: f64,
    /// Delays are drawn from up to this, so messages overtake each other.
    pub jitter: Duration,
    /// Every message takes this much longer.
    pub delay: Duration,
    /// The senders and receivers between which nothing gets through.
    pub cuts: Vec<(NodeId, NodeId)>,
    /// What a link between two nodes carries each way. Messages wait their turn, and none is dropped.
    pub bytes_a_second: Option<u64>,
    /// When each such link will have carried all that it has been given.
    busy_until: BTreeMap<(Peer, NodeId), Moment>,
    censor: Option<Censor>,
    /// The shard whose notes that is shown.
    pub censored: ShardId,
    pub audited: bool,
    pub bytes_between_nodes: usize,
    /// What nodes have sent to the test itself.
    pub received: Vec<Message>,
    shape: Shape,
    limits: Limits,
    grid: Grid,
    network: BTreeMap<(Moment, u64), (Peer, NodeId, Message)>,
    messages: u64,
}

impl Rig {
    /// A cluster that has been founded, with its players at play.
    pub fn new(shape: Shape) -> Self {
        static GAME: LazyLock<Arc<Game>> = LazyLock::new(|| Arc::new(zonedb_script::driftmere()));
        Self::with_game(shape, GAME.clone())
    }

    /// The same for a game that has all of Driftmere in it.
    pub fn with_game(shape: Shape, game: Arc<Game>) -> Self {
        Self::within(shape, game, Limits { checkpoint_bytes: 256, piece_bytes: 100, ..Limits::default() })
    }

    pub fn within(shape: Shape, game: Arc<Game>, limits: Limits) -> Self {
        let mut rig = Self::unfounded(shape, limits);
        rig.found(game);
        rig.until("the cluster forms", ms(2000), Self::is_ready);
        rig.players.active = true;
        rig.run(ms(1500));
        rig.players.longest_wait = Duration::ZERO;
        rig
    }

    /// Nodes that wait for their first map.
    pub fn unfounded(shape: Shape, limits: Limits) -> Self {
        let grid = Grid { columns: shape.columns, rows: 1, zone_mm: 64_000 };
        let mut rig = Self {
            now: Moment(0),
            hosts: Vec::new(),
            players: Players::new(grid, 6),
            auditor: Auditor::default(),
            random: SmallRng::seed_from_u64(shape.seed),
            loss: 0.0,
            jitter: Duration::ZERO,
            delay: Duration::ZERO,
            cuts: Vec::new(),
            bytes_a_second: None,
            busy_until: BTreeMap::new(),
            censor: None,
            censored: ZONE,
            audited: true,
            bytes_between_nodes: 0,
            received: Vec::new(),
            shape,
            limits,
            grid,
            network: BTreeMap::new(),
            messages: 0,
        };
        for node in 0..shape.nodes as usize {
            rig.add_node_beside(if node < shape.together { 0 } else { node % shape.machines });
        }
        rig
    }

    pub fn found(&mut self, game: Arc<Game>) {
        self.found_with(|map| Map { game_version: 1, game, ..map });
    }

    pub fn found_with(&mut self, change: impl FnOnce(Map) -> Map) {
        let (shape, grid) = (self.shape, self.grid);
        let member =
            |config: &Config| (config.id, Member::new(&config.address, &config.machine, config.holds));
        let world =
            World { history: HistoryId(7), grid, replicas: shape.replicas, retention: shape.retention };
        let map =
            zonedb_directory::found(world, self.hosts.iter().map(|host| member(&host.config)).collect());
        let map = change(map.unwrap());
        assert_eq!(self.order(0, Order::Found(Box::new(map))), Response::Done { map_version: 1 });
    }

    /// On a machine of its own.
    pub fn add_node(&mut self) -> usize {
        self.add_node_beside(self.hosts.len())
    }

    pub fn add_node_beside(&mut self, neighbour: usize) -> usize {
        let id = self.hosts.len();
        let mut host = Host::new(Config {
            id: NodeId(id as u32),
            id_is_given: true,
            address: format!("node{id}:7400"),
            machine: format!("machine{neighbour}"),
            kernel: None,
            clock_source: None,
            holds: Holds::Both,
            seeds: self.shape.nodes.min(3) as u16,
            random_seed: self.random.random::<u32>().into(),
            planning: zonedb_directory::Settings {
                repair_after: self.shape.repair_after,
                ..Default::default()
            },
            limits: self.limits,
        });
        host.start(self.now);
        self.hosts.push(host);
        id
    }

    /// From now on, the notes between `ZONE`'s replicas that `is_lost` picks are lost.
    pub fn lose(&mut self, is_lost: impl FnMut(usize, usize, &ReplicaMessage) -> bool + 'static) {
        self.censor = Some(Box::new(is_lost));
    }

    pub fn lose_nothing(&mut self) {
        self.censor = None;
    }

    /// A note between `ZONE`'s replicas arrives, as if it had been on its way for a long time.
    pub fn deliver_late(&mut self, from: usize, to: usize, replica_message: ReplicaMessage) {
        let map = self.hosts[to].node.as_ref().unwrap().map().unwrap();
        let group_members = &map.placement_of(ZONE.into()).unwrap().replicas;
        let [sender, receiver] = [from, to].map(|node| {
            group_members.iter().find(|group_member| group_member.1 == NodeId(node as u32)).unwrap().0
        });
        let item = Item::ReplicaMessage {
            group: ZONE.into(),
            from: sender,
            to: receiver,
            replica_message,
            vector: Vec::new(),
        };
        self.deliver_packet(from, self.hosts[from].node.as_ref().unwrap().incarnation(), to, Some(item));
    }

    /// A packet arrives from this incarnation of `from`.
    pub fn deliver_packet(&mut self, from: usize, incarnation: Incarnation, to: usize, item: Option<Item>) {
        self.deliver_with_clock(from, incarnation, to, item, None);
    }

    /// A packet arrives whose header has this reading of the logical clock.
    pub fn deliver_reading(&mut self, from: usize, to: usize, reading: Reading) {
        let incarnation = self.hosts[from].node.as_ref().unwrap().incarnation();
        self.deliver_with_clock(from, incarnation, to, None, Some(reading));
    }

    fn deliver_with_clock(
        &mut self,
        from: usize,
        incarnation: Incarnation,
        to: usize,
        item: Option<Item>,
        clock: Option<Reading>,
    ) {
        let history = self.hosts[to].node.as_ref().unwrap().map().unwrap().world.history;
        let mut packet = vec![0; Header::BYTES];
        Header {
            versions: Default::default(),
            time: zonedb_format::replication::ClockSignal::default(),
            history,
            incarnation,
            map_version: 1,
            silence: Duration::ZERO,
            health: Health::Well,
            shares: true,
            is_blocked: false,
            sync_time: Duration::ZERO,
            finds_slow: false,
            echo: 0,
            wants_echo: false,
            clock,
        }
        .write(&mut packet);
        item.into_iter().for_each(|item| codec::append(&item, &mut packet));
        self.transmit(
            Peer::Node(NodeId(from as u32)),
            NodeId(to as u32),
            Message::Replication(packet.into()),
        );
    }

    pub fn run(&mut self, span: Duration) {
        (0..span.as_millis()).for_each(|_| self.step());
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn until(
        &mut self,
        what: &str,
        limit: Duration,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "not within {limit:?}: {what}\n{}", self.describe());
            self.run(ms(5));
        }
        self.now - start
    }

    fn step(&mut self) {
        self.now = self.now + ms(1);
        while let Some(due) = self.network.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (from, to, message) = due.remove();
            let host = &mut self.hosts[to.0 as usize];
            if host.node.is_some() && !host.deaf {
                host.inbox.push((from, message));
            }
        }
        for (to, request) in self.players.run(self.now, self.hosts.len() as u32, &mut self.random) {
            self.transmit(PLAYERS, to, request);
        }
        for at in 0..self.hosts.len() {
            let id = NodeId(at as u32);
            if self.now.0.is_multiple_of(100_000) && self.hosts[at].node.is_some() && !self.hosts[at].paused {
                let reads = self.grid.shards().map(|shard| (AUDITOR, self.auditor.keep_reading(id, shard)));
                self.hosts[at].inbox.extend(reads);
            }
            for (to, message) in self.hosts[at].run(self.now) {
                self.carry(id, to, message);
            }
        }
    }

    fn carry(&mut self, from: NodeId, to: Peer, message: Message) {
        match (to, message) {
            (AUDITOR, Message::FeedEvent(event)) if self.audited => self.auditor.on_event(from, event),
            (GATEWAY, Message::Detour(_)) => {}
            (TEST | GATEWAY, message) => self.received.push(message),
            _ if self.hosts[from.0 as usize].mute => {}
            (Peer::Node(to), _) if self.cuts.contains(&(from, to)) => {}
            (PLAYERS, Message::Reply(reply)) => self.players.on_reply(self.now, reply),
            (Peer::Seed(seed), message) => self.transmit(Peer::Node(from), NodeId(seed.into()), message),
            (Peer::Node(to), Message::Replication(packet)) if let Some(censor) = &mut self.censor => {
                let keep = |item: &Item| match item {
                    Item::ReplicaMessage { group, replica_message, .. } if *group == self.censored.into() => {
                        !censor(from.0 as usize, to.0 as usize, replica_message)
                    }
                    _ => true,
                };
                let packet = replication::sift(&packet, keep).unwrap();
                self.transmit(Peer::Node(from), to, Message::Replication(packet));
            }
            (Peer::Node(to), message) if !self.random.random_bool(self.loss) => {
                self.bytes_between_nodes += codec::encode(&message).len();
                if self.random.random_bool(self.loss) {
                    self.transmit(Peer::Node(from), to, message.clone());
                }
                self.transmit(Peer::Node(from), to, message);
            }
            _ => {}
        }
    }

    fn transmit(&mut self, from: Peer, to: NodeId, message: Message) {
        self.messages += 1;
        let delay = self.delay + self.jitter.mul_f64(self.random.random::<f64>().powi(4));
        let sender = if let Peer::Node(node) = from { self.hosts.get(node.0 as usize) } else { None };
        let mut sent = self.now + sender.map_or(Duration::ZERO, |host| host.send_delay);
        if let (Some(rate), Peer::Node(_)) = (self.bytes_a_second, from) {
            let busy_until = self.busy_until.entry((from, to)).or_default();
            let (start, size) = (self.now.max(*busy_until), codec::encode(&message).len() as u64);
            let arrival = |bytes: u64| start + Duration::from_micros(bytes * 1_000_000 / rate);
            (sent, *busy_until) = (arrival(size), arrival(size));
            // As the driver does, the receiver is told that a large message is still arriving.
            for bytes in (128 << 10..size).step_by(16 << 10) {
                self.network.insert((arrival(bytes), self.messages), (from, to, Message::Busy));
            }
        }
        self.network.insert((sent + delay, self.messages), (from, to, message));
    }

    /// Other traffic takes every link for so long, and each receiver sees it arriving.
    pub fn occupy_links(&mut self, span: Duration) {
        let nodes = (0..self.hosts.len() as u32).map(NodeId);
        for (from, to) in nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to))) {
            self.busy_until.insert((Peer::Node(from), to), self.now + span);
        }
        for _ in 0..span.as_millis() {
            for (from, to) in self.busy_until.keys() {
                self.hosts[to.0 as usize].inbox.push((*from, Message::Busy));
            }
            self.step();
        }
    }

    /// How long a message would now wait on the busiest link.
    pub fn backlog(&self) -> Duration {
        self.busy_until.values().map(|until| *until - self.now).max().unwrap_or_default()
    }

    /// Hands a node a message at once, whatever cuts there are, and returns all that it sends in answer.
    pub fn ask(&mut self, node: usize, message: Message) -> Vec<Message> {
        self.ask_as(TEST, node, message)
    }

    pub fn ask_as(&mut self, asker: Peer, node: usize, message: Message) -> Vec<Message> {
        self.hosts[node].inbox.push((asker, message));
        for (to, message) in self.hosts[node].run(self.now) {
            self.carry(NodeId(node as u32), to, message);
        }
        std::mem::take(&mut self.received)
    }

    pub fn order(&mut self, node: usize, order: Order) -> Response {
        match self.ask(node, Message::Order { ticket: 0, order }).pop() {
            Some(Message::Response { response, .. }) => response,
            other => Response::Failed(format!("{other:?}")),
        }
    }

    pub fn replicas(&mut self, node: usize) -> Vec<ReplicaReport> {
        if self.hosts[node].node.is_none() || self.hosts[node].paused {
            return Vec::new();
        }
        let Response::Report(report) = self.order(node, Order::Status) else { panic!("no report") };
        report.replicas
    }

    pub fn replica(&mut self, node: usize, shard: ShardId) -> Option<ReplicaReport> {
        self.replicas(node).into_iter().find(|replica| replica.group == shard.into())
    }

    pub fn role(&mut self, node: usize) -> Option<Role> {
        self.replica(node, ZONE).map(|replica| replica.role)
    }

    /// The nodes whose replica of `ZONE` has this role.
    pub fn nodes_that_are(&mut self, role: Role) -> Vec<usize> {
        (0..self.hosts.len()).filter(|node| self.role(*node) == Some(role)).collect()
    }

    /// `ZONE`'s writer, and then its followers.
    pub fn cast(&mut self) -> [usize; 3] {
        [self.nodes_that_are(Role::Writer), self.nodes_that_are(Role::Follower)].concat().try_into().unwrap()
    }

    pub fn metrics(&self, node: usize) -> Metrics {
        self.hosts[node].node.as_ref().map(|node| node.metrics()).unwrap_or_default()
    }

    pub fn total(&self, metric: impl Fn(Metrics) -> u64) -> u64 {
        (0..self.hosts.len()).map(|node| metric(self.metrics(node))).sum()
    }

    pub fn restart(&mut self, node: usize) {
        self.hosts[node].start(self.now);
    }

    /// The nodes that are neither down nor paused.
    pub fn running(&self) -> Vec<usize> {
        (0..self.hosts.len())
            .filter(|node| self.hosts[*node].node.is_some() && !self.hosts[*node].paused)
            .collect()
    }

    /// As `zonedb accept-time` does, once the nodes have had time to hear each other.
    pub fn accept_time(&mut self) {
        self.run(ms(300));
        self.running().into_iter().for_each(|node| _ = self.order(node, Order::AcceptTime));
    }

    /// Groups must come to wait for just these disks. An operator then runs `zonedb stop-waiting`, as their reports advise.
    #[track_caller]
    pub fn write_off(&mut self, lost: &[usize]) {
        let lost = Vec::from_iter(lost.iter().map(|node| NodeId(*node as u32)));
        self.until("the reports advise it", ms(8000), |rig| {
            let named = Vec::from_iter(rig.advice().flatten());
            named.iter().all(|node| lost.contains(node)) && lost.iter().all(|node| named.contains(node))
        });
        self.stop_waiting(&lost);
    }

    /// The nodes that each stalled replica advises an operator to write off.
    fn advice(&self) -> impl Iterator<Item = Vec<NodeId>> {
        let stalls = self.hosts.iter().flat_map(|host| &host.node).flat_map(|node| node.stalls());
        stalls.filter_map(|(_, it)| it.cause.nodes_to_write_off())
    }

    fn stop_waiting(&mut self, without: &[NodeId]) {
        for node in self.running() {
            self.order(node, Order::Override { without: without.to_vec() });
        }
    }

    /// Of the nodes that are running.
    pub fn is_ready(&mut self) -> bool {
        self.hosts.iter().filter_map(|host| host.node.as_ref()).all(|node| node.is_ready())
    }

    fn describe(&mut self) -> String {
        let nodes = 0..self.hosts.len();
        let line =
            |it: ReplicaReport| format!("{}: {:?} in {} at {}; ", it.group, it.role, it.term, it.position);
        let lines = |node| {
            format!("node {node}: {}\n", self.replicas(node).into_iter().map(line).collect::<String>())
        };
        nodes.map(lines).collect()
    }

    /// Every call is answered, every replica that runs is level, and each answer is in the one history.
    #[track_caller]
    pub fn finish(self) {
        self.finish_without_disk_of(None);
    }

    /// Like [`Rig::finish`], in the same time. It runs `zonedb stop-waiting` only if a report advises that for `lost` alone.
    #[track_caller]
    pub fn finish_without_disk_of(mut self, lost: Option<usize>) {
        let mut lost = lost.map(|node| vec![NodeId(node as u32)]);
        self.until("all are ready", ms(20_000), |rig| {
            if let Some(without) = lost.take_if(|lost| rig.advice().any(|named| named == *lost)) {
                rig.stop_waiting(&without);
            }
            rig.is_ready()
        });
        let before = self.players.acknowledged.len();
        self.until("calls go on", ms(20_000), |rig| rig.players.acknowledged.len() > before + 100);
        self.players.active = false;
        self.until("every call is answered", ms(10_000), |rig| rig.players.are_answered());
        self.run(ms(500));
        self.until("every replica is level", ms(10_000), |rig| {
            let replicas: Vec<_> = (0..rig.hosts.len()).flat_map(|node| rig.replicas(node)).collect();
            rig.grid.shards().all(|shard| {
                let mut of_shard = replicas.iter().filter(|replica| replica.group == shard.into());
                of_shard.all(|replica| replica.position == rig.auditor.end(shard))
            })
        });
        for &(call, shard, position) in &self.players.acknowledged {
            assert_eq!(self.auditor.position_of(call), Some((shard, position)), "{call:?} was lost");
        }
    }
}
