//! What a planner has heard from nodes and gateways.
//!
//! Silence counts only from when the planner began to listen, so a new one blames nobody for the time before.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_format::map::{GatewayReport, Group, Map, Placement};
use zonedb_format::operator::{Disk, NodePace, NodeReport, REPORT_EVERY, ReplicaReport, Role, Weight};
use zonedb_format::versions::Release;
use zonedb_model::clocks::ClockDoubt;
use zonedb_model::{FastMap, GatewayId, Moment, NodeId, Position, ReplicaId, ShardId};

/// Reports come once a second, so this forgives one that is lost.
pub const SILENT_AFTER: Duration = Duration::from_millis(2500);
/// A node is given work only once it has been back for this long,
const STEADY_AFTER: Duration = Duration::from_secs(3);
/// and once its disk has been well for this long.
const RECOVERED_AFTER: Duration = Duration::from_secs(10);
/// A shard's load is an average over about this long, so that a burst moves nothing.
const LOAD_WINDOW: Duration = Duration::from_secs(5);
/// A copy costs far more than a change of writers, so replicas follow an average over this long.
const LASTING_LOAD_WINDOW: Duration = Duration::from_secs(60);
/// About what a writer spends on replicating a transaction and answering it. Nodes do that for all their shards together,
/// so they cannot time it for one.
const TRANSACTION_TIME: Duration = Duration::from_micros(10);
/// About what each feed adds to that.
const FEEDING_TIME: Duration = Duration::from_nanos(500);
/// About what a follower spends on storing and applying one.
const FOLLOWING_TIME: Duration = Duration::from_micros(3);
/// Reports that name more nodes or gateways than this are ignored.
const REPORTERS_MAX: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// It may be given more.
    Well,
    /// Silent, stopping or just back. It keeps what it has: most absences are restarts.
    Unsure,
    /// Its disk is slow or full. It keeps its replicas, but not its writers.
    Sick,
    /// Silent, or unable to write, for so long that its replicas are rebuilt elsewhere.
    Lost,
}

struct NodeNews {
    heard: Moment,
    release: Release,
    /// When it last reported a disk that could be written to. A relapse puts that back to before the first failure.
    useful: Moment,
    /// What `useful` was when the disk first failed, until it has been well for a while and the replicas have caught up.
    useful_before_failure: Option<Moment>,
    well_from: Moment,
    disk: Disk,
    is_joining: bool,
    /// Its clock is wrong, or it is so slow that it has left its writers by itself.
    writes_badly: bool,
    /// Of its latest reports, the oldest first. Those of a node that writes badly say nothing of what it can carry.
    vitals: VecDeque<NodeVitals>,
    /// The groups of which it has a replica that has never taken part.
    blank: Vec<Group>,
}

/// What one report says of how well a node keeps up.
pub struct NodeVitals {
    pub heard: Moment,
    pub pace: NodePace,
    pub is_slow: bool,
    pub weight: Weight,
}

impl NodeVitals {
    /// How many are kept for each node. Most of them must show a lag, which so has lasted for about 3 s.
    pub const KEPT: usize = 5;
}

/// What a shard has lately asked of its nodes.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub transactions_a_second: f64,
    /// The part of its writer's core that requests and the game's logic take, whether or not they change anything.
    running: f64,
    /// Those that its writer serves. Gateways' feeds follow a writer that moves.
    feeds: f64,
}

impl Load {
    /// The part of a core that the shard takes on its writer.
    pub fn of_writer(self) -> f64 {
        let each = TRANSACTION_TIME.as_secs_f64() + self.feeds * FEEDING_TIME.as_secs_f64();
        self.running + self.transactions_a_second * each
    }

    /// The same on each follower.
    pub fn of_follower(self) -> f64 {
        self.transactions_a_second * FOLLOWING_TIME.as_secs_f64()
    }
}

/// What a group's writer last said.
pub struct GroupNews {
    pub writer: NodeId,
    pub voters: Vec<ReplicaId>,
    pub map_version: u64,
    pub load: Load,
    pub lasting_load: Load,
    term: u64,
    position: Position,
    run_time: Duration,
    heard: Moment,
}

pub struct News {
    pub listening_since: Moment,
    /// When each gateway last gave any sign of life.
    signs_of_life: BTreeMap<GatewayId, Moment>,
    nodes: FastMap<NodeId, NodeNews>,
    groups: FastMap<Group, GroupNews>,
    gateways: BTreeMap<GatewayId, (Moment, GatewayReport)>,
    /// The latest version of the game that each of those has had.
    gateway_games: BTreeMap<GatewayId, u64>,
    /// When each of those last said that it is fetching many mirrors.
    gateway_loadings: BTreeMap<GatewayId, Moment>,
    /// When each of those last said that it has stalled streams, and how many.
    gateway_stalls: BTreeMap<GatewayId, (Moment, u32)>,
    /// The backup agent's release, when a node last heard it, and until when the agent counts as running.
    backup: Option<(Release, Moment, Moment)>,
}

impl News {
    pub fn new(now: Moment) -> Self {
        Self {
            listening_since: now,
            nodes: FastMap::default(),
            groups: FastMap::default(),
            gateways: BTreeMap::new(),
            gateway_games: BTreeMap::new(),
            gateway_loadings: BTreeMap::new(),
            gateway_stalls: BTreeMap::new(),
            signs_of_life: BTreeMap::new(),
            backup: None,
        }
    }

    pub fn on_node_report(&mut self, now: Moment, report: NodeReport) {
        if self.nodes.len() >= REPORTERS_MAX {
            return;
        }
        if let Some(backup) = report.backup.as_deref().filter(|it| it.silence <= it.status.age_limit) {
            let heard = Moment(now.0.saturating_sub(backup.silence.as_micros() as u64));
            let until = Moment(heard.0.saturating_add(backup.status.age_limit.as_micros() as u64));
            if self.backup.is_none_or(|(_, known, _)| known < heard) {
                self.backup = Some((backup.status.release, heard, until));
            }
        }
        let first = NodeNews {
            heard: now,
            release: report.release,
            useful: self.listening_since,
            useful_before_failure: None,
            well_from: now + STEADY_AFTER,
            disk: report.disk,
            is_joining: report.is_joining,
            writes_badly: false,
            vitals: VecDeque::new(),
            blank: Vec::new(),
        };
        let node = self.nodes.entry(report.id).or_insert(first);
        if report.stopping || now - node.heard > SILENT_AFTER {
            node.well_from = node.well_from.max(now + STEADY_AFTER);
        }
        if report.disk != Disk::Well {
            node.well_from = now + RECOVERED_AFTER;
        }
        if matches!(report.disk, Disk::Full | Disk::Hung) {
            node.useful = *node.useful_before_failure.get_or_insert(node.useful);
        } else {
            node.useful = now;
            let is_behind = || report.replicas.iter().any(|replica| replica.role == Role::CatchingUp);
            node.useful_before_failure.take_if(|_| now >= node.well_from && !is_behind());
        }
        (node.heard, node.disk, node.is_joining) = (now, report.disk, report.is_joining);
        node.release = report.release;
        // A node that has only heard too few clocks is likely to hear more soon, and its writers flee meanwhile.
        node.writes_badly = report.is_failing
            || report.clock_doubt.as_deref().is_some_and(|it| !matches!(it, ClockDoubt::Unheard { .. }));
        let NodeReport { pace, is_slow, weight, .. } = report;
        let kept = if node.writes_badly { 0 } else { NodeVitals::KEPT };
        node.vitals.push_back(NodeVitals { heard: now, pace, is_slow, weight });
        node.vitals.drain(..node.vitals.len().saturating_sub(kept));
        node.blank =
            report.replicas.iter().filter(|replica| replica.term == 0).map(|replica| replica.group).collect();
        for replica in report.replicas.into_iter().filter(|replica| replica.role == Role::Writer) {
            let shard = if let Group::Shard(shard) = replica.group { Some(shard) } else { None };
            let run_time = shard.and_then(|it| report.run_times.get(&it).copied()).unwrap_or_default();
            let feeds = shard.and_then(|it| report.feeds.get(&it).copied()).unwrap_or_default();
            self.on_writer(now, report.id, report.map_version, replica, run_time, feeds);
        }
    }

    fn on_writer(
        &mut self,
        now: Moment,
        writer: NodeId,
        map_version: u64,
        report: ReplicaReport,
        run_time: Duration,
        feeds: u32,
    ) {
        let ReplicaReport { group, term, position, voters, .. } = report;
        let [load, lasting_load] = match self.groups.get(&group) {
            // A deposed writer, unless the later one has long been silent: an override may take a term back.
            Some(old) if old.term > term && now - old.heard <= SILENT_AFTER => return,
            Some(old) => {
                let span = (now - old.heard).as_secs_f64();
                let transactions = position.0.saturating_sub(old.position.0) as f64;
                // Each process counts its own time. The shard keeps its load until a new writer has reported twice.
                let ran = run_time.checked_sub(old.run_time).filter(|_| old.writer == writer);
                [(old.load, LOAD_WINDOW), (old.lasting_load, LASTING_LOAD_WINDOW)].map(|(load, window)| {
                    let window = window.as_secs_f64();
                    let average = |rate: f64, added: f64| (rate * window + added) / (window + span);
                    Load {
                        transactions_a_second: average(load.transactions_a_second, transactions),
                        running: ran.map_or(load.running, |ran| average(load.running, ran.as_secs_f64())),
                        feeds: average(load.feeds, f64::from(feeds) * span),
                    }
                })
            }
            None => Default::default(),
        };
        self.groups.insert(
            group,
            GroupNews {
                writer,
                voters,
                map_version,
                load,
                lasting_load,
                term,
                position,
                run_time,
                heard: now,
            },
        );
    }

    pub fn on_gateway_report(&mut self, now: Moment, report: GatewayReport) {
        if self.gateways.len() < REPORTERS_MAX {
            self.hear_gateway(now, report.id);
            self.gateways.insert(report.id, (now, report));
        }
    }

    pub fn on_gateway_game(&mut self, gateway: GatewayId, game_version: u64) {
        if self.gateway_games.len() < REPORTERS_MAX {
            let known = self.gateway_games.entry(gateway).or_default();
            *known = game_version.max(*known);
        }
    }

    pub fn on_gateway_loading(&mut self, now: Moment, gateway: GatewayId) {
        if self.gateway_loadings.len() < REPORTERS_MAX {
            self.gateway_loadings.insert(gateway, now);
        }
    }

    /// The threads that have said that they are fetching many mirrors, each with when it last did.
    pub fn loading_gateways(&self) -> impl Iterator<Item = (GatewayId, Moment)> {
        self.gateway_loadings.iter().map(|(id, heard)| (*id, *heard))
    }

    pub fn on_gateway_stalls(&mut self, now: Moment, gateway: GatewayId, count: u32) {
        if self.gateway_stalls.len() < REPORTERS_MAX {
            self.gateway_stalls.insert(gateway, (now, count));
        }
    }

    /// The count of stalled streams that came with each running thread's latest report, if one did.
    pub fn stalls(&self, now: Moment) -> Vec<(GatewayId, u32)> {
        let latest = |(id, (said, count)): (&GatewayId, &(Moment, u32))| {
            let (reported, _) = self.gateways.get(id)?;
            let is_current = *said + REPORT_EVERY / 2 > *reported;
            (is_current && self.gateway_silence(now, *id) <= SILENT_AFTER).then_some((*id, *count))
        };
        self.gateway_stalls.iter().filter_map(latest).collect()
    }

    /// A gateway that has lately reported, is not stopping, and is not known to have this version of the game.
    pub fn gateway_without(&self, now: Moment, game_version: u64) -> Option<&GatewayReport> {
        let heard =
            self.gateways.values().filter(|(heard, it)| now - *heard <= SILENT_AFTER && !it.url.is_empty());
        heard.map(|(_, report)| report).find(|it| self.gateway_games.get(&it.id) < Some(&game_version))
    }

    pub fn health(&self, now: Moment, node: NodeId, repair_after: Duration) -> Health {
        let news = self.nodes.get(&node);
        if now - news.map_or(self.listening_since, |news| news.useful) > repair_after.max(SILENT_AFTER) {
            return Health::Lost;
        }
        match news {
            Some(news) if news.disk != Disk::Well => Health::Sick,
            Some(news) if now - news.heard <= SILENT_AFTER && now >= news.well_from => Health::Well,
            _ => Health::Unsure,
        }
    }

    pub fn has_slow_disk(&self, now: Moment, node: NodeId) -> bool {
        self.hears(now, node) && self.nodes.get(&node).is_some_and(|news| news.disk == Disk::Slow)
    }

    pub fn writes_badly(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|news| news.writes_badly)
    }

    /// Those of its latest reports, the oldest first, unless it is silent.
    pub fn vitals(&self, now: Moment, node: NodeId) -> impl Iterator<Item = &NodeVitals> {
        let news = self.nodes.get(&node).filter(|news| now - news.heard <= SILENT_AFTER);
        news.into_iter().flat_map(|news| &news.vitals)
    }

    /// `None` unless a writer has spoken lately.
    pub fn group(&self, now: Moment, group: Group) -> Option<&GroupNews> {
        self.groups.get(&group).filter(|news| now - news.heard <= SILENT_AFTER)
    }

    /// Whether every shard has had a writer since the planner began to listen.
    pub fn has_heard_of_every_shard(&self, map: &Map) -> bool {
        map.world.grid.shards().all(|shard| self.has_heard_of(shard))
    }

    /// Whether every node that is up has had time to be found well.
    pub fn has_sized_up_nodes(&self, now: Moment, map: &Map) -> bool {
        now - self.listening_since > SILENT_AFTER + STEADY_AFTER
            || map.nodes.keys().all(|node| self.health(now, *node, SILENT_AFTER) == Health::Well)
    }

    /// Whether this shard has had a writer since the planner began to listen.
    pub fn has_heard_of(&self, shard: ShardId) -> bool {
        self.groups.contains_key(&shard.into())
    }

    /// The same for the shared shard as it is now placed, and not as it was before it was placed afresh.
    pub fn has_heard_of_shared_shard(&self, map: &Map) -> bool {
        let group = map.world.grid.shared_shard().into();
        self.groups.get(&group).zip(map.placement_of(group)).is_some_and(|(news, placement)| {
            !placement.leaving.is_empty() || placement.replicas.iter().any(|(id, _)| news.voters.contains(id))
        })
    }

    /// Whether most of a group's replicas have lately said that they have never taken part.
    pub fn is_unfounded(&self, now: Moment, group: Group, placement: &Placement) -> bool {
        let heard = placement.nodes().filter_map(|node| self.nodes.get(&node));
        let blank = heard.filter(|news| now - news.heard <= SILENT_AFTER && news.blank.contains(&group));
        blank.count() * 2 > placement.nodes().count()
    }

    pub fn is_in_place(&self, now: Moment, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|news| now - news.heard <= SILENT_AFTER && !news.is_joining)
    }

    /// Whether no writer of the group has spoken for so long that it has most likely stopped.
    pub fn has_stopped(&self, now: Moment, group: Group) -> bool {
        now - self.groups.get(&group).map_or(self.listening_since, |news| news.heard) > SILENT_AFTER
    }

    /// Each gateway's last report.
    pub fn gateways(&self) -> impl Iterator<Item = &GatewayReport> + Clone {
        self.gateways.values().map(|(_, report)| report)
    }

    /// The same, with when each came.
    pub fn gateway_reports(&self) -> impl Iterator<Item = &(Moment, GatewayReport)> {
        self.gateways.values()
    }

    /// A node's release, and when it last reported that.
    pub fn node_release(&self, node: NodeId) -> Option<(Release, Moment)> {
        self.nodes.get(&node).map(|news| (news.release, news.heard))
    }

    /// The same for the backup agent, if one is running.
    pub fn backup_release(&self, now: Moment) -> Option<(Release, Moment)> {
        self.backup.filter(|(.., until)| now <= *until).map(|(release, heard, _)| (release, heard))
    }

    pub fn has_heard(&self, gateway: GatewayId) -> bool {
        self.gateways.contains_key(&gateway)
    }

    /// Takes a sign of life. The caller bounds the number of gateways.
    pub fn hear_gateway(&mut self, now: Moment, gateway: GatewayId) {
        self.signs_of_life.insert(gateway, now);
    }

    pub fn gateway_silence(&self, now: Moment, gateway: GatewayId) -> Duration {
        now - self.signs_of_life.get(&gateway).copied().unwrap_or(self.listening_since)
    }

    /// Whether a node has lately reported, or has had too little time to.
    pub fn hears(&self, now: Moment, node: NodeId) -> bool {
        self.node_silence(now, node) <= SILENT_AFTER
    }

    pub fn node_silence(&self, now: Moment, node: NodeId) -> Duration {
        now - self.nodes.get(&node).map_or(self.listening_since, |news| news.heard)
    }

    pub fn forget_gateways(&mut self, now: Moment, silent_for: Duration, map: &Map) {
        self.gateways.retain(|_, (heard, _)| now - *heard <= silent_for);
        self.gateway_games.retain(|id, _| self.gateways.contains_key(id));
        self.gateway_loadings.retain(|_, heard| now - *heard <= silent_for);
        self.gateway_stalls.retain(|_, (heard, _)| now - *heard <= silent_for);
        self.signs_of_life.retain(|id, heard| now - *heard <= silent_for || map.gateways.contains_key(id));
    }
}
