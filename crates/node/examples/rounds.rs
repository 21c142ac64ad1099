//! Times calls through real node cores and their load controllers, on a virtual clock on which all work has a fixed price.
//!
//! `cargo run --example rounds -- large|small [CALLS_A_SECOND]` prints where a call's time goes, and what the
//! nodes write to whom. Runs repeat exactly, however busy the machine is. `journal/shorter-waits-in-a-node.md` says how the
//! prices were found.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Start};
use zonedb_format::map::{Holds, Map, Member, World};
use zonedb_format::replication::{ClockSource, Header, Item, ReplicaMessage};
use zonedb_format::request::{Answer, Ask, Call, Request};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::*;
use zonedb_node::load::{self, LoadControl};
use zonedb_node::{Config, Effect, Limits, Node, Recovered, WriteId};

const PLAYERS_A_ZONE: usize = 40;
const JOINS_AT: Moment = Moment(1_500_000);
const CALLS_FROM: Moment = Moment(2_000_000);
const MEASURED: std::ops::Range<Moment> = Moment(2_500_000)..Moment(3_500_000);
const END: Moment = Moment(3_650_000);

/// A cluster and its prices. All times are in microseconds.
#[derive(Clone, Copy)]
struct Setting {
    machines: u32,
    nodes_a_machine: u32,
    zones_a_node: u16,
    calls_a_second: f64,
    /// The gateways that read a node's feeds, those of them that send it calls, and how often each does.
    readers: u64,
    callers: u64,
    calls_every: u64,
    /// A packet takes the first of these, and on average the second on top.
    hop: (u64, f64),
    /// A machine stands still for this long, about five times a second.
    stall: u64,
    write: u64,
    read: u64,
    request: u64,
    proposal: u64,
    /// An append, or an envelope. An acknowledgement and a feed's batch cost half as much.
    item: u64,
    /// A follower's applying of one transaction.
    apply: f64,
    sync: u64,
    sync_work: u64,
}

/// Shared virtual machines, whose tunnels run on the nodes' cores.
const LARGE: Setting = Setting {
    machines: 9,
    nodes_a_machine: 3,
    zones_a_node: 23,
    calls_a_second: 8600.0,
    readers: 14,
    callers: 4,
    calls_every: 2500,
    hop: (2000, 1500.0),
    stall: 9000,
    write: 52,
    read: 20,
    request: 27,
    proposal: 40,
    item: 18,
    apply: 4.0,
    sync: 1800,
    sync_work: 440,
};

/// The three nodes of `world.toml`, on loopback.
const SMALL: Setting = Setting {
    machines: 3,
    nodes_a_machine: 1,
    zones_a_node: 50,
    calls_a_second: 20000.0,
    readers: 9,
    callers: 9,
    calls_every: 2000,
    hop: (30, 30.0),
    stall: 0,
    write: 25,
    read: 10,
    request: 17,
    proposal: 20,
    item: 8,
    apply: 2.5,
    sync: 500,
    sync_work: 200,
};

fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

fn wall(now: Moment) -> Timestamp {
    Timestamp(1_800_000_000_000_000 + now.0)
}

/// Its sender, and what was written at once.
type Packet = (Peer, Vec<Message>);

/// All that is outside the nodes.
struct Network {
    setting: Setting,
    random: SmallRng,
    /// Each node's packets, by their arrival.
    inboxes: Vec<BTreeMap<(Moment, u64), Packet>>,
    last_arrivals: FastMap<(Peer, Peer), Moment>,
    packets: u64,
    /// When each call was sent, by its ticket.
    sent: Vec<Moment>,
    /// For each call that was measured: when it was sent, when its answer arrived, and where it is in the log.
    answers: Vec<(Moment, Moment, ShardId, Position)>,
    /// For each zone's transactions: the stamp, and when its first reader had it.
    fed: FastMap<ShardId, BTreeMap<Position, (Stamp, Moment)>>,
    /// The nodes' socket writes and other counts, by kind.
    counts: BTreeMap<&'static str, f64>,
}

impl Network {
    fn count(&mut self, now: Moment, kind: &'static str, amount: f64) {
        if MEASURED.contains(&now) {
            *self.counts.entry(kind).or_default() += amount;
        }
    }

    fn send(&mut self, now: Moment, from: Peer, to: Peer, messages: Vec<Message>) {
        let (least, extra) = self.setting.hop;
        let delay = least + (-extra * (1.0 - self.random.random::<f64>()).ln()) as u64;
        let last = self.last_arrivals.entry((from, to)).or_default();
        let arrival = (now + micros(delay)).max(*last);
        (*last, self.packets) = (arrival, self.packets + 1);
        match to {
            Peer::Node(node) => {
                _ = self.inboxes[node.0 as usize].insert((arrival, self.packets), (from, messages))
            }
            _ => messages.into_iter().for_each(|message| self.reach_gateway(arrival, message)),
        }
    }

    fn reach_gateway(&mut self, now: Moment, message: Message) {
        match message {
            Message::Reply(reply) => match (self.sent[reply.ticket as usize], reply.result) {
                (sent, Ok(Answer::Done { shard, position, .. })) if MEASURED.contains(&sent) => {
                    self.answers.push((sent, now, shard, position))
                }
                (sent, _) => self.count(sent, "failed calls", 1.0),
            },
            Message::FeedEvent(FeedEvent::Batch { feed, batch, .. }) if feed.track == 0 => {
                let txns = (batch.first.0..).map(Position).zip(batch.txns().flatten());
                self.fed.entry(feed.shard).or_default().extend(txns.map(|(at, txn)| (at, (txn.stamp, now))));
            }
            _ => {}
        }
    }
}

struct Host {
    id: NodeId,
    node: Node,
    load: LoadControl,
    slowness: f64,
    /// Its clock, which runs ahead of the others' during a turn.
    now: Moment,
    wake_at: Moment,
    worked: Duration,
    requests_charged: u64,
    /// The writes that are being synced and when that ends, and the last write that waits for the next sync.
    syncing: Option<(WriteId, Moment)>,
    unsynced: Option<WriteId>,
}

impl Host {
    fn spend(&mut self, work: u64) {
        let work = micros(work).mul_f64(self.slowness);
        (self.now, self.worked) = (self.now + work, self.worked + work);
    }
}

struct Turn<'a> {
    host: &'a mut Host,
    network: &'a mut Network,
}

fn items(message: &Message) -> Vec<Item> {
    let Message::Replication(packet) = message else { return Vec::new() };
    codec::each(Header::read(packet).expect("a node wrote it").1).flatten().collect()
}

fn is_append(item: &Item) -> bool {
    matches!(item, Item::ReplicaMessage { replica_message: ReplicaMessage::Append { .. }, .. })
}

fn is_acknowledgement(item: &Item) -> bool {
    matches!(item, Item::ReplicaMessage { replica_message: ReplicaMessage::Appended { .. }, .. })
}

fn is_mail(item: &Item) -> bool {
    matches!(item, Item::Envelopes { .. } | Item::Ack(_))
}

/// Why these messages had to be written.
fn kind_of(to: Peer, messages: &[Message]) -> &'static str {
    let all = Vec::from_iter(messages.iter().flat_map(items));
    let asks = |it: &Message| matches!(it, Message::Replication(it) if Header::read(it).is_ok_and(|it| it.0.wants_echo));
    match to {
        Peer::Gateway(_) => "writes to gateways",
        _ if all.iter().any(is_append) => "writes of appends",
        _ if all.iter().any(is_acknowledgement) => "writes of acknowledgements",
        _ if all.iter().any(is_mail) => "writes of envelopes",
        _ if messages.iter().any(asks) => "writes of asks",
        _ => "writes of echoes and heartbeats",
    }
}

impl Turn<'_> {
    fn write(&mut self, messages: Vec<(Peer, Message)>) -> u32 {
        let mut packets = BTreeMap::<Peer, Vec<Message>>::new();
        for (to, message) in messages {
            let to = if let Peer::Seed(seed) = to { Peer::Node(NodeId(seed.into())) } else { to };
            packets.entry(to).or_default().push(message);
        }
        packets.remove(&Peer::Node(self.host.id));
        let writes = packets.len() as u32;
        for (to, messages) in packets {
            self.host.spend(self.network.setting.write);
            self.network.count(self.host.now, kind_of(to, &messages), 1.0);
            self.network.count(self.host.now, "writes", 1.0);
            self.network.send(self.host.now, Peer::Node(self.host.id), to, messages);
        }
        writes
    }

    fn begin_sync(&mut self, now: Moment) {
        if self.host.syncing.is_none()
            && let Some(write) = self.host.unsynced.take()
        {
            self.host.syncing = Some((write, now + micros(self.network.setting.sync)));
            self.network.count(now, "syncs", 1.0);
            self.host.spend(self.network.setting.sync_work);
        }
    }

    /// The same as a real driver's turn, and its rest.
    fn take(&mut self, began: Moment) {
        let (setting, index) = (self.network.setting, self.host.id.0 as usize);
        let (applied, worked) = ((began - self.host.now).as_secs_f64(), self.host.worked);
        self.host.now = began;
        let mut inbox = VecDeque::new();
        while let Some(packet) = self.network.inboxes[index].first_entry().filter(|it| it.key().0 <= began) {
            inbox.push_back(packet.remove());
        }
        self.host.spend(setting.write + setting.read * inbox.len() as u64);
        while let Some((write, at)) = self.host.syncing.take_if(|(_, at)| *at <= began) {
            self.host.node.on_synced(began, write);
            self.begin_sync(at);
        }
        let read_at = self.host.now;
        self.host.node.read_clocks(read_at, wall(read_at));
        for (from, messages) in inbox {
            for message in messages {
                let halves = |it: &Item| {
                    2 * u64::from(is_append(it) || is_mail(it)) + u64::from(is_acknowledgement(it))
                };
                self.host.spend(items(&message).iter().map(halves).sum::<u64>() * setting.item / 2);
                self.host.load.receive(&mut self.host.node, read_at, from, message);
            }
        }
        self.host.load.time_queues(read_at);
        let next = load::turn(self);
        if began >= CALLS_FROM {
            let seconds = applied + (self.host.now - began).as_secs_f64();
            self.host.spend((seconds * 2.3 * setting.calls_a_second * setting.apply) as u64);
        }
        let ended = self.host.now;
        let length = (self.host.worked - worked).as_secs_f64() * 1e3;
        self.network.count(began, "turns", 1.0);
        self.network.count(began, "ms of work", length);
        self.network.count(
            began,
            "ms of work, times the round",
            length * self.host.load.round().as_secs_f64() * 1e3,
        );
        self.host.now = ended + self.host.load.rest_after(began, ended, next).unwrap_or_default();
        // Timers round up to a millisecond.
        self.host.wake_at = if next > ended { Moment(next.0.next_multiple_of(1000)) } else { next };
    }
}

impl load::Driver for Turn<'_> {
    fn parts(&mut self) -> (&mut Node, &mut LoadControl) {
        (&mut self.host.node, &mut self.host.load)
    }

    fn now(&mut self) -> Moment {
        let run = self.host.load.requests_run();
        let uncharged = run - std::mem::replace(&mut self.host.requests_charged, run);
        self.host.spend(uncharged * self.network.setting.request);
        self.host.now
    }

    fn clocks(&mut self) -> (Moment, Timestamp) {
        (self.now(), wall(self.host.now))
    }

    fn processor_time(&mut self) -> Option<Duration> {
        Some(self.host.worked)
    }

    fn carry_out_effects(&mut self) {
        let (setting, mut for_nodes) = (self.network.setting, Vec::new());
        for effect in Vec::from_iter(self.host.node.effects()) {
            match effect {
                Effect::Send(to @ Peer::Gateway(_), message) => {
                    self.host.spend(if let Message::FeedEvent(_) = message { setting.item / 2 } else { 0 });
                    self.host.load.hold(to, message)
                }
                Effect::Send(to, message) => {
                    let appends = items(&message).iter().filter(|it| is_append(it)).count() as u64;
                    self.host.spend(appends * setting.proposal / 2);
                    self.network.count(self.host.now, "entries", appends as f64 / 2.0);
                    for_nodes.push((to, message))
                }
                Effect::Write(write) => self.host.unsynced = Some(write.id),
                Effect::Checkpoint(job) => {
                    self.host.node.on_checkpointed(self.host.now, job.group, job.encode())
                }
                Effect::Offload(job) => job.run(),
                Effect::DropCheckpoint(_) | Effect::Log(..) => {}
            }
        }
        self.write(for_nodes);
        self.begin_sync(self.host.now);
    }

    fn report_congestion(&mut self) {}

    fn send_held(&mut self) -> u32 {
        let held = self.host.load.take_held().collect();
        self.write(held)
    }
}

fn start(setting: Setting, random: &mut SmallRng) -> (Vec<Host>, Map) {
    let (mut hosts, mut members) = (Vec::new(), Vec::new());
    for id in 0..setting.machines * setting.nodes_a_machine {
        let machine = id / setting.nodes_a_machine;
        let config = Config {
            id: NodeId(id),
            id_is_given: true,
            address: format!("node{id}:7400"),
            machine: format!("machine{machine}"),
            kernel: None,
            clock_source: ClockSource::new(machine + 1),
            holds: Holds::Both,
            seeds: 3,
            random_seed: random.random(),
            planning: Default::default(),
            limits: Limits::default(),
        };
        members.push((config.id, Member::new(&config.address, &config.machine, config.holds)));
        let now = Moment(0);
        hosts.push(Host {
            id: config.id,
            node: Node::new(config, Recovered::default(), Box::new(zonedb_script::load), now, wall(now)),
            load: LoadControl::new(micros(500)),
            slowness: if setting.stall > 0 { 0.88 + 0.06 * f64::from(machine * 2 % 5) } else { 1.0 },
            now,
            wake_at: now,
            worked: Duration::ZERO,
            requests_charged: 0,
            syncing: None,
            unsynced: None,
        });
    }
    let grid = Grid { columns: hosts.len() as u16, rows: setting.zones_a_node, zone_mm: 512_000 };
    let world = World { history: HistoryId(7), grid, replicas: 3, retention: Duration::from_secs(60) };
    let map = zonedb_directory::found(world, members.into_iter().collect()).expect("it has enough machines");
    let map = Map { game_version: 1, game: Arc::new(zonedb_script::driftmere()), ..map };
    hosts[0].node.found(Moment(0), map.clone());
    (hosts, map)
}

/// The gateways and their players.
struct Callers {
    grid: Grid,
    /// For each node and each of its callers, the players and the number of each one's last call.
    players: BTreeMap<(NodeId, u64), Vec<(Key, u64)>>,
    keys: Vec<Key>,
}

impl Callers {
    fn new(map: &Map, network: &mut Network) -> Self {
        let (grid, setting) = (map.world.grid, network.setting);
        let keys = Vec::from_iter((1..=(grid.zone_count() * PLAYERS_A_ZONE) as u64).map(Key));
        let writer = |shard: ShardId| map.placement_of(shard.into()).expect("it is a zone").writer;
        let mut players = BTreeMap::<_, Vec<_>>::new();
        let callers = BTreeMap::from_iter(
            grid.shards().map(|it| (it, network.random.random_range(0..setting.callers))),
        );
        for (shard, caller) in &callers {
            let mut readers = BTreeSet::from([*caller]);
            readers.extend((0..3).map(|_| network.random.random_range(0..setting.readers)));
            for reader in readers {
                let feed = FeedId { shard: *shard, track: u8::from(reader != *caller), opening: 1 };
                let (start, feed_filter) = (Start::After(Position(0)), FeedFilter::ALL);
                let open =
                    Message::FeedRequest(FeedRequest::Open { feed, start, stories: false, feed_filter });
                network.send(JOINS_AT, gateway(reader), Peer::Node(writer(*shard)), vec![open]);
            }
        }
        for key in &keys {
            let home = grid.home(*key);
            players.entry((writer(home), callers[&home])).or_default().push((*key, 0));
        }
        Self { grid, players, keys }
    }

    /// Sends the calls of one beat. The first beat has every player join.
    fn call(&mut self, now: Moment, network: &mut Network) {
        let setting = network.setting;
        let share = setting.calls_a_second * setting.calls_every as f64
            / 1e6
            / (PLAYERS_A_ZONE as f64 * f64::from(setting.zones_a_node));
        for ((node, caller), players) in &mut self.players {
            let sent = now + micros((caller * 7 + u64::from(node.0) * 3) * 100 % setting.calls_every);
            let mut requests = Vec::new();
            for (key, number) in players {
                if *number > 0 && !network.random.random_bool(share) {
                    continue;
                }
                *number += 1;
                let shard = self.grid.home(*key);
                let area = self.grid.area(shard);
                let to = Point {
                    x: area.min.x + network.random.random_range(1000..500_000),
                    y: area.min.y + 1000,
                };
                let other = self.keys[network.random.random_range(0..self.keys.len())];
                let (name, args) = match *number {
                    1 => ("join", Cells::numbered([Value::Point(to)])),
                    _ if network.random.random_bool(0.034) => {
                        ("give", Cells::numbered([Value::Int(other.0 as i64), Value::Int(1)]))
                    }
                    _ => ("move", Cells::numbered([Value::Point(to)])),
                };
                let call = Call {
                    id: CallId { caller: *key, session: SessionId(key.0), number: *number },
                    row: RowId::new(TableId(0), *key),
                    name: name.into(),
                    args,
                    after: None,
                    arrival: None,
                    settled_below: number.saturating_sub(8),
                    born: wall(now),
                    searched: None,
                    game_version: 1,
                    claims: None,
                };
                let ticket = network.sent.len() as u64;
                network.sent.push(sent);
                requests.push(Message::Request(Request {
                    ticket,
                    shard,
                    awaiting: None,
                    ask: Ask::Call(call),
                }));
            }
            if !requests.is_empty() {
                network.send(sent, gateway(*caller), Peer::Node(*node), requests);
            }
        }
    }
}

fn gateway(number: u64) -> Peer {
    Peer::Gateway(GatewayId((number + 1) << 32))
}

/// The mean times of the stages that the nodes measure, as sums and counts.
fn stages(hosts: &[Host]) -> [(Duration, u64); 4] {
    hosts.iter().fold(Default::default(), |sums, host| {
        let metrics = host.node.metrics();
        let spans = [
            host.load.request_waits(),
            &metrics.answer_time,
            &metrics.commit_time,
            host.load.outgoing_waits(),
        ];
        std::array::from_fn(|at| (sums[at].0 + spans[at].sum(), sums[at].1 + spans[at].count()))
    })
}

fn report(network: &Network, nodes: usize, before: [(Duration, u64); 4], after: [(Duration, u64); 4]) {
    let zones = network.fed.len() as u16;
    let (mut answers, mut feeds, mut views) = (Vec::new(), Vec::new(), Vec::new());
    for (sent, answered, shard, position) in network.answers.iter().step_by(7) {
        let Some((stamp, fed)) = network.fed[shard].get(position) else { continue };
        // A view also waits for a neighbour, which is on another node.
        let neighbour = &network.fed[&ShardId((shard.0 + zones / 3) % zones)];
        let Some((_, closed)) = neighbour.values().find(|(theirs, _)| theirs >= stamp) else { continue };
        answers.push(*answered - *sent);
        feeds.push(*fed - *sent);
        views.push(*fed.max(closed) - *sent);
    }
    let millis = |span: Duration| span.as_secs_f64() * 1e3;
    for (name, mut times) in [("answer", answers), ("feed", feeds), ("feed and a neighbour's", views)] {
        times.sort_unstable();
        let mean = times.iter().sum::<Duration>() / times.len() as u32;
        println!(
            "call to {name}: mean {:.1} ms, p99 {:.1}",
            millis(mean),
            millis(times[times.len() * 99 / 100])
        );
    }
    for (at, name) in
        ["read to run", "run to commit", "proposal to commit", "held for the link"].iter().enumerate()
    {
        println!(
            "{name}: {:.1} ms",
            millis(after[at].0 - before[at].0) / (after[at].1 - before[at].1) as f64
        );
    }
    println!("round: {:.1} ms", network.counts["ms of work, times the round"] / network.counts["ms of work"]);
    let node_seconds = nodes as f64 * (MEASURED.end - MEASURED.start).as_secs_f64();
    for (kind, count) in network.counts.iter().filter(|(kind, _)| !kind.contains(',')) {
        println!("{kind}: {:.0} a second", count / node_seconds);
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let mut setting = match arguments.next().as_deref() {
        Some("large") => LARGE,
        Some("small") => SMALL,
        _ => return eprintln!("say `large` or `small`, and optionally each node's calls a second"),
    };
    setting.calls_a_second =
        arguments.next().map_or(setting.calls_a_second, |it| it.parse().expect("a number"));
    let mut random = SmallRng::seed_from_u64(1);
    let (mut hosts, map) = start(setting, &mut random);
    let inboxes = Vec::from_iter(hosts.iter().map(|_| BTreeMap::new()));
    let (last_arrivals, packets, sent, answers, fed, counts) = Default::default();
    let mut network =
        Network { setting, random, inboxes, last_arrivals, packets, sent, answers, fed, counts };
    let mut callers = Callers::new(&map, &mut network);
    callers.call(JOINS_AT + micros(50_000), &mut network);
    let (mut beat, mut measured) = (CALLS_FROM, Vec::new());
    while beat < END {
        let due = |host: &Host| {
            let packet = network.inboxes[host.id.0 as usize].first_key_value().map(|(key, _)| key.0);
            let inputs = packet.into_iter().chain(host.syncing.map(|(_, at)| at));
            inputs.fold(host.wake_at, Moment::min).max(host.now)
        };
        let (now, index) = hosts.iter().map(due).zip(0..).min().expect("there are nodes");
        if now < beat {
            Turn { host: &mut hosts[index], network: &mut network }.take(now);
            continue;
        }
        callers.call(beat, &mut network);
        for machine in hosts.chunks_mut(setting.nodes_a_machine as usize) {
            if network.random.random_bool(setting.calls_every as f64 * 5e-6) {
                machine.iter_mut().for_each(|host| host.now = host.now.max(beat) + micros(setting.stall));
            }
        }
        if [MEASURED.start, MEASURED.end].get(measured.len()).is_some_and(|at| beat >= *at) {
            measured.push(stages(&hosts));
        }
        beat = beat + micros(setting.calls_every);
    }
    report(&network, hosts.len(), measured[0], measured[1]);
}
