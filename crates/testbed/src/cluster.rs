//! One node and one gateway, joined by a network and a disk that take no time.

use crate::Setup;
use crate::observed::Observed;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;
use zonedb_format::map::{Holds, Map, Member, World};
use zonedb_format::replica::GroupId;
use zonedb_format::{Message, Peer};
use zonedb_gateway::{ConnectionId, Gateway};
use zonedb_model::{GatewayId, HistoryId, Moment, NodeId, Timestamp};
use zonedb_node::{Node, Recovered};
use zonedb_protocol::binary::ServerCodec;
use zonedb_protocol::{ClientMessage, Error, ErrorCode, ServerMessage};

pub const NODE: NodeId = NodeId(1);
const GATEWAY: GatewayId = GatewayId(1);
const OPERATOR: Peer = Peer::Operator(1);
/// What the wall clock shows when a world is founded: the start of 2026.
const EPOCH: Timestamp = Timestamp(1_767_225_600_000_000);
/// Each turn of the servers takes this long, so that a game which never rests cannot stop the clock.
const TURN: Duration = Duration::from_micros(20);
const RETENTION: Duration = Duration::from_secs(60);

/// The servers of one test.
pub struct Cluster {
    pub setup: Setup,
    pub node: Node,
    pub gateway: Gateway,
    pub now: Moment,
    /// When the servers next have something to do.
    due: Moment,
    disk: Recovered,
    random_seed: u64,
    pub codecs: BTreeMap<ConnectionId, ServerCodec>,
    /// What clients have yet to read. A `Goodbye` is a connection's last message.
    pub to_clients: VecDeque<(ConnectionId, ServerMessage)>,
    pub to_operator: Vec<Message>,
    /// The lines that the game has logged.
    pub log: Vec<String>,
    /// The runs that failed in any way but `ctx.reject`.
    pub exceptions: Rc<RefCell<Vec<String>>>,
}

impl Cluster {
    /// Founds a world that has no game yet. `seed` decides the game's random numbers.
    pub fn found(setup: Setup, seed: u64) -> Result<Self, String> {
        let (now, disk, exceptions) = (Moment(0), Recovered::default(), Rc::default());
        let world = World { history: HistoryId(1), grid: setup.grid, replicas: 1, retention: RETENTION };
        let founders = [(NODE, Member::new("node", "machine", Holds::Both))].into();
        let mut node = start_node(&setup, &disk, seed, &exceptions, now);
        node.found(now, zonedb_directory::found(world, founders).map_err(|error| error.to_string())?);
        let config = zonedb_gateway::Config::new(GATEWAY, "ws://test".into(), 1, [0; 16]);
        Ok(Self {
            setup,
            node,
            gateway: Gateway::new(config, now),
            now,
            due: now,
            disk,
            random_seed: seed,
            codecs: BTreeMap::new(),
            to_clients: VecDeque::new(),
            to_operator: Vec::new(),
            log: Vec::new(),
            exceptions,
        })
    }

    pub fn wall(&self) -> Timestamp {
        wall_at(self.now)
    }

    pub fn map(&self) -> &Map {
        self.node.map().expect("the world was founded")
    }

    /// Kills the node, and starts another from its disk.
    pub fn replace_node(&mut self) {
        self.random_seed += 1 << 32;
        self.node = start_node(&self.setup, &self.disk, self.random_seed, &self.exceptions, self.now);
        self.gateway.on_link_down(self.now, NODE);
        self.due = self.now;
    }

    /// A copy of what its disk holds.
    pub fn save(&self) -> Recovered {
        self.disk.clone()
    }

    /// Takes the zones on its disk back to what `save` gave, for the next node to start from.
    pub fn rewind_zones(&mut self, saved: Recovered) {
        let zones = self.setup.grid.zone_count();
        let is_zone = |group: &GroupId| usize::from(group.0) < zones;
        self.disk.groups.retain(|group, _| !is_zone(group));
        self.disk.groups.extend(saved.groups.into_iter().filter(|(group, _)| is_zone(group)));
    }

    pub fn send_as_operator(&mut self, message: Message) {
        self.node.on_message(self.now, OPERATOR, message);
        self.due = self.now;
    }

    /// Takes a client's message. A test's credential is the JSON of the claims that a JWT would have.
    pub fn on_client(&mut self, id: ConnectionId, message: ClientMessage) {
        self.due = self.now;
        let ClientMessage::Hello(hello) = message else {
            return self.gateway.on_client(self.now, id, message);
        };
        let not_ours = |_| Error::new(ErrorCode::Unauthorized, "a test connects with world.connect()");
        match serde_json::from_str(&hello.credential).map_err(not_ours).and_then(self.setup.sign_in) {
            Ok(admitted) => self.gateway.on_connect(self.now, id, admitted, *hello),
            Err(error) => self.to_clients.push_back((id, ServerMessage::Goodbye(error))),
        }
    }

    pub fn on_disconnect(&mut self, id: ConnectionId) {
        self.codecs.remove(&id);
        self.gateway.on_disconnect(self.now, id);
        self.due = self.now;
    }

    /// Lets time pass until `end`, or until `is_done` if that is sooner. Returns whether it is done.
    pub fn run_until(&mut self, end: Moment, is_done: impl Fn(&Self) -> bool) -> bool {
        while !is_done(self) {
            if self.due > end {
                self.now = self.now.max(end);
                return false;
            }
            self.now = self.due;
            self.due = self.run_node().min(self.run_gateway()).max(self.now + TURN);
        }
        true
    }

    /// Returns when the next turn is due.
    fn run_node(&mut self) -> Moment {
        use zonedb_node::Effect;
        let now = self.now;
        let due = self.node.poll(now, self.wall());
        let effects: Vec<_> = self.node.effects().collect();
        let due = if effects.is_empty() { due } else { now };
        for effect in effects {
            match effect {
                Effect::Send(Peer::Gateway(_), message) => {
                    self.gateway.on_message(now, Peer::Node(NODE), message)
                }
                Effect::Send(OPERATOR, message) => self.to_operator.push(message),
                Effect::Send(..) => {}
                Effect::Write(write) => {
                    write.ops.into_iter().for_each(|op| self.disk.apply(op));
                    self.node.on_synced(now, write.id);
                }
                Effect::Checkpoint(job) => {
                    let (group, bytes) = (job.group, job.encode());
                    self.disk.groups.entry(group).or_default().checkpoint = Some(bytes.clone());
                    self.node.on_checkpointed(now, group, bytes);
                }
                Effect::DropCheckpoint(group) => self.disk.groups.entry(group).or_default().checkpoint = None,
                Effect::Offload(job) => job.run(),
                Effect::Log(shard, line) => self.log.push(format!("[zone {shard}] {line}")),
            }
        }
        due
    }

    /// Returns when the next turn is due.
    fn run_gateway(&mut self) -> Moment {
        use zonedb_gateway::Effect;
        let mut due = self.gateway.poll(self.now);
        for effect in self.gateway.effects() {
            match effect {
                Effect::Send(_, message) => {
                    self.node.on_message(self.now, Peer::Gateway(GATEWAY), message);
                    due = self.now;
                }
                Effect::Tell(id, message) => self.to_clients.push_back((id, message)),
                Effect::HandOver { id, to, .. } => {
                    let why = to.expect_err("there is no other gateway to hand a client to");
                    self.to_clients.push_back((id, ServerMessage::Goodbye(why.into_error())));
                }
                Effect::TellEncoded(..) => unreachable!("the gateway decodes its frames"),
                Effect::VouchForToken(_) | Effect::Attest(..) | Effect::Standby(..) => {}
            }
        }
        due
    }
}

fn wall_at(now: Moment) -> Timestamp {
    EPOCH + (now - Moment(0))
}

fn start_node(
    setup: &Setup,
    disk: &Recovered,
    random_seed: u64,
    exceptions: &Rc<RefCell<Vec<String>>>,
    now: Moment,
) -> Node {
    let config = zonedb_node::Config {
        id: NODE,
        id_is_given: true,
        address: "node".into(),
        machine: "machine".into(),
        kernel: None,
        clock_source: None,
        holds: Holds::Both,
        seeds: 0,
        random_seed,
        planning: zonedb_directory::Settings::default(),
        limits: zonedb_node::Limits::default(),
    };
    let (exceptions, time_limit) = (exceptions.clone(), setup.time_limit);
    let load = move |game: &_| Observed::load(game, time_limit, exceptions.clone());
    Node::new(config, disk.clone(), Box::new(load), now, wall_at(now))
}
