//! A directory, its planner, and the reports of a cluster that does what the map says.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_directory::{Directory, Effect, Planner, Settings, found};
use zonedb_format::Peer;
use zonedb_format::map::{Crowd, Delta, Edit, GatewayReport, Group, Holds, Map, Member, Pace, World};
use zonedb_format::operator::{
    DirectoryOrder, Disk, NodePace, NodeReport, ReplicaReport, Response, Role, Weight,
};
use zonedb_model::{GatewayId, Grid, HistoryId, Moment, NodeId, Position, SessionId, ShardId};

const STEP: Duration = Duration::from_millis(250);

pub struct Stage {
    pub now: Moment,
    pub directory: Directory,
    pub planner: Planner,
    pub silent: BTreeSet<NodeId>,
    pub wrong_clocks: BTreeSet<NodeId>,
    pub disks: BTreeMap<NodeId, Disk>,
    /// Transactions a second.
    pub loads: BTreeMap<ShardId, u64>,
    /// The time that each shard's logic takes in a second.
    pub computing: BTreeMap<Group, Duration>,
    run_times: BTreeMap<(Group, NodeId), Duration>,
    /// While this has an entry, nodes report their pace. It says how much of a processor each gets, which is otherwise all.
    pub node_speeds: BTreeMap<NodeId, f64>,
    /// The nodes whose peers find them slow, whatever their load.
    pub far_nodes: BTreeSet<NodeId>,
    /// What the directory last told each node.
    pub weights: BTreeMap<NodeId, Weight>,
    pub gateways: BTreeSet<GatewayId>,
    /// How many times as long some of them take for the same work.
    pub slowness: BTreeMap<GatewayId, f64>,
    /// The rounds of the gateways that are late, in percent of the longest tick.
    pub round_percents: BTreeMap<GatewayId, u16>,
    /// Those that say that they are fetching many mirrors.
    pub loading: BTreeSet<GatewayId>,
    /// The URLs of some of them. Each of the others has one of its own.
    pub urls: BTreeMap<GatewayId, String>,
    /// How long edges wait for some of them.
    pub waits: BTreeMap<GatewayId, Duration>,
    /// How long some of them wait for their nodes.
    pub node_round_trips: BTreeMap<GatewayId, Duration>,
    /// The work that a client takes in a second, and how many times as much it takes in some zones.
    pub client_work: Duration,
    pub dearness: BTreeMap<ShardId, f64>,
    /// The zone that each session stands in.
    pub clients: Vec<ShardId>,
    /// While this is `Some`, proposals wait here instead of being applied.
    pub uncommitted: Option<Vec<Vec<u8>>>,
    /// Every delta that was applied.
    pub deltas: Vec<Delta>,
    pub responses: Vec<(u64, Response)>,
    positions: BTreeMap<ShardId, u64>,
}

pub fn world(columns: u16, rows: u16) -> World {
    let grid = Grid { columns, rows, zone_mm: 512_000 };
    World { history: HistoryId(1), grid, replicas: 3, retention: Duration::from_secs(60) }
}

pub fn member(node: u32, machine: u32) -> (NodeId, Member) {
    (NodeId(node), Member::new(format!("node{node}:7400"), format!("machine{machine}"), Holds::Both))
}

impl Stage {
    /// Each node is on a machine of its own.
    pub fn new(columns: u16, rows: u16, nodes: u32) -> Self {
        Self::of(found(world(columns, rows), (1..=nodes).map(|node| member(node, node)).collect()).unwrap())
    }

    pub fn of(map: Map) -> Self {
        Self {
            now: Moment(0),
            directory: Directory::new(map),
            planner: Planner::new(Settings::default(), Moment(0)),
            silent: BTreeSet::new(),
            wrong_clocks: BTreeSet::new(),
            disks: BTreeMap::new(),
            loads: BTreeMap::new(),
            computing: BTreeMap::new(),
            run_times: BTreeMap::new(),
            node_speeds: BTreeMap::new(),
            far_nodes: BTreeSet::new(),
            weights: BTreeMap::new(),
            gateways: BTreeSet::new(),
            loading: BTreeSet::new(),
            urls: BTreeMap::new(),
            waits: BTreeMap::new(),
            node_round_trips: BTreeMap::new(),
            client_work: Duration::from_micros(20),
            dearness: BTreeMap::new(),
            slowness: BTreeMap::new(),
            round_percents: BTreeMap::new(),
            clients: Vec::new(),
            uncommitted: None,
            deltas: Vec::new(),
            responses: Vec::new(),
            positions: BTreeMap::new(),
        }
    }

    pub fn map(&self) -> &Map {
        self.directory.map()
    }

    pub fn fail_over(&mut self) {
        self.directory = Directory::restore(&self.directory.snapshot()).unwrap();
        let capacities = self.planner.gateway_capacities();
        self.planner = Planner::new(Settings::default(), self.now);
        self.planner.recall_gateway_capacities(self.now, &capacities);
        self.planner.recall(self.directory.commands());
    }

    pub fn order(&mut self, order: DirectoryOrder) -> Response {
        self.planner.on_order(Peer::Operator(1), 0, order);
        self.plan();
        self.responses.pop().expect("an order is answered once its edit is applied").1
    }

    pub fn join(&mut self, (node, member): (NodeId, Member)) {
        assert!(matches!(self.order(DirectoryOrder::Join(node, member)), Response::Done { .. }));
    }

    /// Returns the edits that were made meanwhile.
    pub fn run(&mut self, seconds: u32) -> Vec<Edit> {
        let before = self.deltas.len();
        for step in 0..seconds * 4 {
            self.now = self.now + STEP;
            if step % 4 == 0 {
                self.report_nodes();
                self.report_gateways();
            }
            self.plan();
        }
        self.deltas[before..].iter().flat_map(|delta| delta.edits.clone()).collect()
    }

    /// Until nothing has changed for longer than any of the planner's delays. Returns the edits.
    pub fn settle(&mut self) -> Vec<Edit> {
        let mut edits = Vec::new();
        for _ in 0..30 {
            match self.run(35) {
                none if none.is_empty() => return edits,
                more => edits.extend(more),
            }
        }
        panic!("the map never stops changing");
    }

    pub fn plan(&mut self) {
        loop {
            self.planner.poll(self.now, self.directory.map());
            let version = self.map().version;
            for effect in self.planner.effects().collect::<Vec<_>>() {
                match effect {
                    Effect::Respond { ticket, response, .. } => self.responses.push((ticket, response)),
                    Effect::Propose(command) => {
                        if let Some(uncommitted) = &mut self.uncommitted {
                            uncommitted.push(command);
                            continue;
                        }
                        let before = self.map().clone();
                        self.deltas.push(self.directory.apply(&command).unwrap());
                        check(&before, self.map());
                    }
                }
            }
            if self.map().version == version {
                return;
            }
        }
    }

    /// How much of its time each node needs for all that the map gives it.
    pub fn demands(&self) -> BTreeMap<NodeId, f64> {
        let mut demands: BTreeMap<_, _> = self.map().nodes.keys().map(|node| (*node, 0.0)).collect();
        for (shard, load) in &self.loads {
            let placement = self.map().placement(*shard);
            for (_, node) in &placement.replicas {
                let each = if *node == placement.writer { 20e-6 } else { 3e-6 };
                *demands.get_mut(node).unwrap() +=
                    *load as f64 * each / self.node_speeds.get(node).unwrap_or(&1.0);
            }
        }
        demands
    }

    /// A node spends a third of its spare time on shorter rounds, and its requests queue up as it fills.
    fn pace(demand: f64, speed: f64) -> NodePace {
        let busy = Duration::from_secs_f64((demand + (1.0 - demand) / 3.0).min(1.0));
        let wait = Duration::from_millis(5).div_f64((1.0 - demand).max(0.005));
        NodePace { busy, processor: busy.mul_f64(speed), wait, is_at_work: true }
    }

    fn report_nodes(&mut self) {
        let demands = if self.node_speeds.is_empty() { BTreeMap::new() } else { self.demands() };
        for (shard, load) in &self.loads {
            // A writer refuses what it cannot carry.
            let demand =
                demands.get(&self.directory.map().placement(*shard).writer).map_or(1.0, |it| it.max(1.0));
            *self.positions.entry(*shard).or_default() += (*load as f64 / demand) as u64;
        }
        let map = self.directory.map();
        let is_up = |node: &NodeId| !self.silent.contains(node);
        let blank = |id| NodeReport {
            run_times: Default::default(),
            trimmed: Box::default(),
            migrations: Box::default(),
            id,
            map_version: map.version,
            clock_doubt: self.wrong_clocks.contains(&id).then(|| {
                zonedb_model::clocks::ClockDoubt::Disputed {
                    disagreeing: vec![("other".into(), 60)],
                    unheard: Vec::new(),
                }
                .into()
            }),
            pace: demands.get(&id).map_or_else(NodePace::default, |demand| {
                Self::pace(*demand, self.node_speeds.get(&id).copied().unwrap_or(1.0))
            }),
            is_slow: self.far_nodes.contains(&id),
            weight: self.weights.get(&id).copied().unwrap_or_default(),
            disk: self.disks.get(&id).copied().unwrap_or_default(),
            ..Default::default()
        };
        let mut reports: BTreeMap<_, _> =
            map.nodes.keys().copied().filter(is_up).map(|id| (id, blank(id))).collect();
        for (group, placement) in map.groups().filter(|(_, it)| it.nodes().filter(is_up).count() >= 2) {
            let writer = std::iter::once(placement.writer).chain(placement.nodes()).find(is_up).unwrap();
            let arrived = placement.leaving.is_empty()
                || placement.replicas.iter().max().is_some_and(|(_, it)| is_up(it));
            let voters = placement.replicas.iter().map(|(replica, _)| *replica).filter(|_| arrived).collect();
            let position = if let Group::Shard(shard) = group { self.positions.get(&shard) } else { None };
            let position = Position(position.copied().unwrap_or(0));
            let run_time = self.run_times.entry((group, writer)).or_default();
            *run_time += self.computing.get(&group).copied().unwrap_or_default();
            if let Group::Shard(shard) = group
                && self.computing.contains_key(&group)
            {
                reports.get_mut(&writer).unwrap().run_times.insert(shard, *run_time);
            }
            let report = ReplicaReport {
                group,
                role: Role::Writer,
                term: self.now.0,
                position,
                voters,
                dead_letters: 0,
                stall: None,
                tick_troubles: Vec::new(),
            };
            reports.get_mut(&writer).unwrap().replicas.push(report);
        }
        for (id, report) in reports {
            self.planner.on_node_report(self.now, report);
            self.weights.extend(self.planner.weight(id).map(|weight| (id, weight)));
        }
    }

    /// A client with no gateway that is up goes to any.
    pub fn gateway_of_each_client(&self) -> Vec<GatewayId> {
        let up: Vec<_> = self.gateways.iter().copied().collect();
        let steer = |(session, zone): (usize, &ShardId)| {
            let usable = |gateway| self.gateways.contains(&gateway);
            self.map()
                .gateway_among(*zone, SessionId(session as u64), usable)
                .unwrap_or(up[session % up.len()])
        };
        self.clients.iter().enumerate().map(steer).collect()
    }

    fn report_gateways(&mut self) {
        let mut crowds: BTreeMap<_, BTreeMap<_, u32>> =
            self.gateways.iter().map(|id| (*id, BTreeMap::new())).collect();
        for (gateway, zone) in self.gateway_of_each_client().iter().zip(&self.clients) {
            *crowds.get_mut(gateway).unwrap().entry(*zone).or_default() += 1;
        }
        for (id, crowds) in crowds {
            let round_percent = self.round_percents.get(&id).copied().unwrap_or(100);
            let crowd = |(zone, clients)| {
                let work =
                    (self.client_work * clients).mul_f64(self.dearness.get(&zone).copied().unwrap_or(1.0));
                Crowd { zone, clients, work, mirror_work: Duration::ZERO, round_percent }
            };
            let crowds: Vec<_> = crowds.into_iter().map(crowd).collect();
            // A thread that has more to do than it can gets through less.
            let slowness = self.slowness.get(&id).copied().unwrap_or(1.0);
            let busy = crowds
                .iter()
                .map(|it| it.work.mul_f64(slowness))
                .sum::<Duration>()
                .min(Duration::from_secs(1));
            let edges_wait = self.waits.get(&id).copied().unwrap_or_default();
            let node_round_trip = self.node_round_trips.get(&id).copied().unwrap_or_default();
            let pace = Pace { busy, work: busy.div_f64(slowness), edges_wait, node_round_trip };
            if self.loading.contains(&id) {
                self.planner.on_gateway_loading(self.now, id);
            }
            let mut report = Self::gateway_report(id, pace, crowds);
            self.urls.get(&id).into_iter().for_each(|url| report.url.clone_from(url));
            self.planner.on_gateway_report(self.now, report);
        }
    }

    pub fn gateway_report(id: GatewayId, pace: Pace, crowds: Vec<Crowd>) -> GatewayReport {
        GatewayReport {
            release: Default::default(),
            edges: Box::default(),
            memory: Box::default(),
            id,
            url: format!("ws://gateway{id}"),
            edge_address: String::new(),
            clients: crowds.iter().map(|crowd| crowd.clients).sum(),
            logins_waiting: 0,
            mirrors: 0,
            pace: pace.into(),
            crowds,
            heaviest: Vec::new(),
        }
    }
}

/// What must hold of every map, and of every step from one to the next.
pub fn check(before: &Map, after: &Map) {
    for ((group, old), (_, new)) in before.groups().zip(after.groups()) {
        let machines: BTreeSet<_> = new.replicas.iter().map(|(_, node)| &after.nodes[node].machine).collect();
        assert_eq!(machines.len(), 3, "{group} has two replicas on one machine: {new:?}");
        assert_eq!(new.nodes().collect::<BTreeSet<_>>().len(), new.nodes().count());
        assert!(new.replicas.iter().any(|(_, node)| *node == new.writer));
        let fresh: Vec<_> = new.replicas.iter().filter(|replica| !old.replicas.contains(replica)).collect();
        assert!(
            fresh.len() <= 1 && fresh.iter().all(|seat| seat.0 > old.newest || old.leaving.contains(seat)),
            "{old:?} became {new:?}"
        );
        assert!(fresh.iter().all(|(_, node)| after.nodes[node].holds.admits(group)));
    }
}
