//! The node's part in the cluster: keeping its map fresh, hosting what the map gives it, joining, reporting to the
//! directory and obeying operators.
//!
//! Nothing else waits for any of this. A node carries on with the map on its disk for as long as it must.

use super::Node;
use crate::context::NodeContext;
use crate::disk::{CheckpointJob, DiskOp, RecoveredGroup, WriteId};
use crate::gateway_roster::GatewayRoster;
use crate::replica::Replica;
use crate::replicas::Replicas;
use crate::time::Time;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::fencing::Fencing;
use zonedb_format::map::{GatewayReport, Map, MapUpdate, Member};
use zonedb_format::operator::{DirectoryOrder, NodeReport, Order, REPORT_EVERY, Response};
use zonedb_format::replica::GroupId;
use zonedb_format::versions::{ClusterVersion, Release};
use zonedb_format::{Message, Peer};
use zonedb_model::logic::BeginLoading;
use zonedb_model::{Moment, NodeId, codec};

/// How often a node asks for a map that it lacks.
const ASK_EVERY: Duration = Duration::from_millis(50);
/// How long it waits for the directory's writer before it tries another.
const ANSWER_WITHIN: Duration = Duration::from_millis(300);
/// How long a change that concerns only gateways may go unsaved.
const SAVE_WITHIN: Duration = Duration::from_secs(5);
/// A directory that has taken no report for this long may be down. A shard gives a missing gateway longer.
const DIRECTORY_SILENT_AFTER: Duration = REPORT_EVERY.saturating_mul(2);
/// Once it is back, by when it has heard from every gateway.
const DIRECTORY_INFORMED_AFTER: Duration = REPORT_EVERY.saturating_mul(3);
const ALL_MOVED: &str = "every node of the cluster is at a new address, and the directory has yet to start. It waits \
    until the folders are known to be their nodes' latest: stop each node, run `zonedb adopt FOLDER --address ADDRESS \
    --no-disk-was-restored`, and start it again. To run a copy of a world, use `zonedb restore --from-folders` instead";

pub struct Cluster {
    saved_version: u64,
    saved_at: Moment,
    /// The write that holds its first map. It is the default one if the disk had a map at the start.
    first_map_write: Option<WriteId>,
    /// What the disk held, until there is a map to make sense of it and this process holds its id.
    pub unclaimed: BTreeMap<GroupId, RecoveredGroup>,
    ask_at: Moment,
    asked_seeds: u16,
    report_at: Moment,
    report_taken_at: Moment,
    /// The node that has not answered the last report.
    awaited: Option<NodeId>,
    /// The version that the directory's writer named when it first answered, after the start or after a silence. The
    /// node's own map may be far older.
    version_to_reach: Option<u64>,
    pub gateway_roster: GatewayRoster,
}

impl Cluster {
    pub fn new(saved_version: u64, unclaimed: BTreeMap<GroupId, RecoveredGroup>) -> Self {
        let never = Moment::default();
        let (saved_at, ask_at, report_at) = (never, never, never);
        Self {
            saved_version,
            saved_at,
            first_map_write: (saved_version > 0).then(WriteId::default),
            unclaimed,
            ask_at,
            asked_seeds: 0,
            report_at,
            report_taken_at: never,
            awaited: None,
            version_to_reach: None,
            gateway_roster: GatewayRoster::default(),
        }
    }

    /// What would put the replicas that have not been recovered yet, but for their checkpoints, in an empty log.
    pub fn transcribe_unclaimed(&self) -> impl Iterator<Item = DiskOp> {
        self.unclaimed.iter().filter(|(_, disk)| !disk.corrupt).flat_map(|(&group, disk)| {
            let append = move |(record, first): (&Bytes, u64)| DiskOp::Append {
                group,
                first,
                records: vec![record.clone()],
            };
            let state = disk.state.clone().map(|state| DiskOp::State(group, state));
            state.into_iter().chain(disk.records.iter().zip(disk.first..).map(append))
        })
    }

    /// The checkpoints of the replicas that have not been recovered yet.
    pub fn unclaimed_checkpoints(&self) -> impl Iterator<Item = CheckpointJob> {
        let stored =
            self.unclaimed.iter().filter_map(|(&group, disk)| Some((group, disk.checkpoint.clone()?)));
        stored.map(|(group, bytes)| CheckpointJob::new(group, move || bytes))
    }

    fn save_map(&mut self, node: &mut NodeContext) {
        let version = node.atlas.version();
        if std::mem::replace(&mut self.saved_version, version) != version {
            self.saved_at = node.now;
            self.first_map_write.get_or_insert(node.writes.next_id());
            node.writes.push(DiskOp::Map(codec::encode(node.map()).into()));
        }
    }

    /// `other` has said that it has `version`.
    pub fn ask_for_map(&mut self, node: &mut NodeContext, other: NodeId, version: u64) {
        let have = node.atlas.version();
        if version > have && node.now >= self.ask_at {
            self.ask_at = node.now + ASK_EVERY;
            node.send(Peer::Node(other), Message::MapWanted { have });
        }
    }

    fn ask_a_seed(&mut self, node: &mut NodeContext) {
        if node.config.seeds > 0 {
            self.asked_seeds = (self.asked_seeds + 1) % node.config.seeds;
            let have = node.atlas.version();
            node.send(Peer::Seed(self.asked_seeds), Message::MapWanted { have });
        }
    }

    pub fn on_report_taken(
        &mut self,
        node: &mut NodeContext,
        from: NodeId,
        map_version: u64,
        is_stalled: bool,
    ) {
        if self.awaited.take_if(|awaited| *awaited == from).is_some() {
            self.report_at = node.now + report_every(node.map());
        }
        // An answer that comes too late to be awaited counts too, or a far node would doubt the map for ever.
        self.hear_directory(node, from, map_version, is_stalled);
        self.ask_for_map(node, from, map_version);
    }

    fn hear_directory(&mut self, node: &mut NodeContext, writer: NodeId, map_version: u64, is_stalled: bool) {
        if self.is_directory_silent(node) || self.version_to_reach.is_none() {
            self.version_to_reach = Some(map_version);
        }
        self.report_taken_at = node.now;
        if is_stalled {
            doubt_map(node);
        } else {
            self.gateway_roster.hear_directory(node.now, writer, map_version);
        }
    }

    /// Makes the next report due at the next tick.
    pub fn report_soon(&mut self) {
        (self.awaited, self.report_at) = (None, Moment::default());
    }

    pub fn is_directory_silent(&self, node: &NodeContext) -> bool {
        node.now - self.report_taken_at > DIRECTORY_SILENT_AFTER
    }

    pub fn on_response(&mut self, node: &mut NodeContext, from: NodeId, response: Response) {
        match response {
            Response::NotWriter(Some(writer)) if self.awaited == Some(from) => {
                node.writers.insert(GroupId::DIRECTORY, writer);
                (self.awaited, self.report_at) = (None, node.now);
            }
            Response::Done { map_version } => self.ask_for_map(node, from, map_version),
            Response::Failed(why) => tracing::error!(why, "the directory will not let this node join"),
            _ => {}
        }
    }
}

/// A world's first game waits until the directory has heard of every shard's writer.
fn report_every(map: &Map) -> Duration {
    if map.game_version == 0 { ANSWER_WITHIN } else { REPORT_EVERY }
}

fn doubt_map(node: &mut NodeContext) {
    node.gateways.doubt_map(node.now + DIRECTORY_INFORMED_AFTER);
}

impl NodeContext {
    /// `None` if the map has this node as it is.
    fn join_order(&self) -> Option<DirectoryOrder> {
        let config = &self.config;
        let listed = self.map().nodes.get(&config.id);
        let as_it_is = listed.is_some_and(|it| it.lists(&self.member()));
        (!as_it_is).then(|| DirectoryOrder::Join(config.id, self.member()))
    }

    fn member(&self) -> Member {
        let config = &self.config;
        let host = config
            .kernel
            .clone()
            .map(|kernel| zonedb_format::map::Host { name: config.machine.clone(), kernel });
        Member { host: host.map(Box::new), ..Member::new(&config.address, &config.machine, config.holds) }
    }

    /// The servers that it reaches only through another node, in order.
    fn cut_links(&self) -> Box<[Peer]> {
        BTreeSet::from_iter(self.detours.cut_links()).into_iter().collect()
    }
}

impl Node {
    pub(super) fn take_first_map(&mut self, map: Map) -> bool {
        if self.map().is_some() {
            return false;
        }
        tracing::info!(history = %map.world.history, "founding a cluster");
        let update = MapUpdate::Whole(Box::new(map));
        self.context.learn(update.clone());
        self.follow_map();
        // The rest hear of it from these, or from their seeds.
        let keepers: Vec<NodeId> = self.context.map().directory.nodes().collect();
        for keeper in keepers.into_iter().filter(|keeper| *keeper != self.context.config.id) {
            self.context.effects.push(crate::Effect::Send(Peer::Node(keeper), Message::Map(update.clone())));
        }
        true
    }

    pub(super) fn follow_map(&mut self) {
        let Some(map) = self.context.atlas.map() else { return };
        let badge = &mut self.context.peers.badge;
        if badge.map_version != map.version {
            let gateways = map.gateways.iter().map(|(id, entry)| (*id, entry.url.as_str()));
            self.cluster.gateway_roster.follow(self.context.now, map.version, gateways);
        }
        (badge.history, badge.map_version) = (map.world.history, map.version);
        if self.context.map_reshaped {
            self.claimant().seek_id(false);
        }
        if std::mem::take(&mut self.context.map_reshaped) && self.identity.is_held() {
            // First, so that a replica is never deleted without the map that says why.
            self.cluster.save_map(&mut self.context);
            if !self.context.trust.check.unanswered.is_empty() {
                self.disk_judge().ask_all_about_disk();
            }
            self.games.load_game(&mut self.context);
            let is_latest = self.stager().end_staging() || self.context.trust.is_adopted();
            let stored = std::mem::take(&mut self.cluster.unclaimed);
            let damaged = self.replicas.recover(&mut self.context, stored, is_latest);
            self.disk_judge().doubt_moved_disk();
            self.replicas.follow_map(&mut self.context);
            for group in damaged {
                match self.replicas.get_mut(group) {
                    Some(replica) => replica.keep_remains(),
                    None => self.context.erase(group),
                }
            }
        }
    }

    /// Whether it would still have a map after a power cut.
    pub fn has_stored_map(&self) -> bool {
        self.cluster.first_map_write.is_some_and(|write| self.context.writes.is_synced(write))
    }

    /// Has the games after its first loaded in this way, so that it goes on with the last one meanwhile.
    pub fn load_later_games_with(&mut self, begin_loading: BeginLoading) {
        self.games.begin_loading = Some(begin_loading);
    }

    /// Whether its map is as new as the directory's writer said that it should be. Until then it may not know of all
    /// its replicas. Another node's word would not do, since that node's map may be just as old.
    pub fn has_confirmed_map(&self) -> bool {
        self.cluster.version_to_reach.is_some_and(|version| version <= self.context.atlas.version())
    }

    /// At every tick.
    pub(super) fn keep_in_touch(&mut self) {
        let now = self.context.now;
        if self.map().is_some() && now - self.cluster.saved_at >= SAVE_WITHIN {
            self.cluster.save_map(&mut self.context);
        }
        self.games.follow_loads(&mut self.context, &mut self.replicas);
        if self.cluster.is_directory_silent(&self.context) {
            doubt_map(&mut self.context);
            self.row_search().take_census();
        }
        // A slow node may hand the directory over before its next report, and must take its weight along.
        if let Some(planner) = self.replicas.get_mut(GroupId::DIRECTORY).and_then(Replica::planner) {
            self.slowness.set_weight(planner.weight(self.context.me()));
        }
        if now < self.cluster.report_at {
            return;
        }
        self.cluster.report_at = now + ANSWER_WITHIN;
        if self.map().is_none() {
            return self.cluster.ask_a_seed(&mut self.context);
        }
        if let Some(silent) = self.cluster.awaited.take() {
            self.context.guess_again(GroupId::DIRECTORY, silent);
            self.cluster.ask_a_seed(&mut self.context);
        }
        self.report_to_directory();
    }

    fn report_to_directory(&mut self) {
        let (me, now) = (self.context.me(), self.context.now);
        let (report, join) = (self.report(), self.context.join_order());
        if let Some(planner) = self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            join.into_iter().for_each(|order| planner.on_order(Peer::Node(me), 0, order));
            let map_version = report.map_version;
            planner.on_node_report(now, report);
            self.context.gateway_capacities = planner.gateway_capacities();
            if let Some(ago) = planner.leases_renewed(now, self.context.map()) {
                self.cluster.gateway_roster.hear_of_new_leases(now, ago);
            }
            let stopped = planner.stopped_shards(now, self.context.map().world.grid);
            self.row_search().set_stopped(stopped);
            self.claimant().ask_who_has_returned(me);
            self.cluster.report_at = now + report_every(self.context.map());
            let is_stalled = self.replicas.is_directory_stalled(&self.context);
            return self.cluster.hear_directory(&mut self.context, me, map_version, is_stalled);
        }
        let writer = self.replicas.directory_writer(&self.context).expect("the directory is on the map");
        self.cluster.awaited = Some(writer);
        if writer != me {
            if join.is_some() {
                let join = Fencing::Join(self.context.peers.badge.incarnation, self.context.member());
                self.context.send(Peer::Node(writer), Message::Fencing(join));
            }
            self.context.send(Peer::Node(writer), Message::NodeReport(report.into()));
            self.claimant().ask_who_has_returned(writer);
        }
    }

    fn report(&self) -> NodeReport {
        let node = &self.context;
        let mut replicas: Vec<_> = self.replicas.iter().map(|replica| replica.report(node)).collect();
        replicas.sort_unstable_by_key(|replica| replica.group);
        let feeds = node.accounts.run_times().filter_map(|(shard, _)| {
            Some((shard, self.replicas.get(shard.into())?.feeds.len() as u32)).filter(|(_, feeds)| *feeds > 0)
        });
        NodeReport {
            run_times: Box::new(self.context.accounts.run_times().collect()),
            feeds: Box::new(feeds.collect()),
            trimmed: Box::default(),
            migrations: Box::default(),
            backup: self.backup_report().map(Box::new),
            heaviest: node.accounts.heaviest(),
            id: node.me(),
            release: Release::running(),
            map_version: node.atlas.version(),
            game_version: node.game_version(),
            shared_version: node.shared.version(),
            disk: node.writes.reported_condition(node.now),
            is_damaged: self.is_damaged,
            memory: self.memory,
            is_slow: self.slowness.is_slow,
            is_failing: self.slowness.is_failing,
            pace: self.slowness.pace,
            weight: self.slowness.weight,
            missing_gateways: self.cluster.gateway_roster.missing(node.now),
            cut_links: node.cut_links(),
            unreached: self.replicas.unreached(),
            lacks_clock: super::roll_call::lacks_clock(&self.context, &self.replicas),
            roll_call: self.roll_call.awaited(node, &self.replicas).into(),
            clock_doubt: node.time.doubt().filter(|_| node.time.is_doubt_lasting()).map(Box::new),
            is_joining: self.map().is_some() && self.context.join_order().is_some(),
            stopping: self.stopping.is_some() && !node.writes.has_failed(),
            replicas,
        }
    }

    pub(super) fn on_order(&mut self, from: Peer, ticket: u64, order: Order) {
        let is_own_join =
            matches!(order, Order::Directory(DirectoryOrder::Join(id, _)) if from == Peer::Node(id));
        let response = match order {
            _ if !is_own_join && !matches!(from, Peer::Operator(_)) => return,
            Order::Status => {
                let trimmed = self.replicas.iter().filter_map(Replica::trimmed).collect();
                let shards = self.replicas.iter().filter_map(Replica::shard);
                let migrations =
                    Box::new(shards.filter_map(|it| Some((it.id(), it.migration_progress()?))).collect());
                Response::Report(Box::new(NodeReport { trimmed, migrations, ..self.report() }))
            }
            Order::Functions => Response::Functions(super::function_report(self)),
            Order::ReadShared(wanted) => Response::Shared(self.context.shared_page(wanted)),
            Order::Introduce if self.context.lists_vacated_replicas() => Response::Failed(ALL_MOVED.into()),
            Order::Introduce => Response::Introduced {
                node: self.context.me(),
                member: self.context.member(),
                release: Release::running(),
                map_version: self.context.atlas.version(),
            },
            Order::Directory(DirectoryOrder::Publish { ref game, .. })
                if self.context.game.as_ref().is_none_or(|running| running.game != *game)
                    && let Err(response) = self.games.try_out(&mut self.context, game) =>
            {
                response
            }
            Order::AcceptTime => {
                let accepted = self.context.with_time(Time::accept).then_some(self.context.wall);
                if accepted.is_some() {
                    self.context.review_time();
                }
                Response::Clock { accepted, doubt: self.context.time.doubt() }
            }
            Order::Backup(order) => self.on_backup_order(order),
            Order::Found(map) => self.on_found(*map),
            Order::Override { without } => self.stop_waiting_for(without, false),
            Order::OverrideForGood { without } => self.stop_waiting_for(without, true),
            Order::Directory(order)
                if let Some(directory) = self.replicas.get(GroupId::DIRECTORY)
                    && let Some(answer) = directory.answer_from_commands(&order) =>
            {
                answer
            }
            Order::Directory(order) => {
                match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
                    Some(planner) => return planner.on_order(from, ticket, order),
                    None => Response::NotWriter(self.replicas.hint(&self.context, GroupId::DIRECTORY)),
                }
            }
        };
        self.context.send(from, Message::Response { ticket, response });
    }

    fn stop_waiting_for(&mut self, lost: Vec<NodeId>, is_for_good: bool) -> Response {
        self.context.name_as_away(&lost);
        for replica in self.replicas.iter_mut() {
            replica.drive(&mut self.context, |consensus, host| consensus.go_on_without(host, &lost));
            if is_for_good {
                replica.consensus.give_up(&lost);
            }
        }
        self.roll_call.stop_waiting_for(&lost);
        self.replicas.rouse_all(self.context.now);
        Response::Done { map_version: self.context.atlas.version() }
    }

    pub(super) fn on_found(&mut self, map: Map) -> Response {
        let history = map.world.history;
        self.take_first_map(map);
        match self.context.map() {
            map if map.world.history == history => Response::Done { map_version: map.version },
            _ => Response::Failed("this node already belongs to a cluster, which was founded before".into()),
        }
    }
}

/// The parts of a node that taking reports for the directory needs.
pub(super) struct ReportTaker<'a> {
    context: &'a mut NodeContext,
    replicas: &'a mut Replicas,
}

impl Node {
    pub(super) fn report_taker(&mut self) -> ReportTaker<'_> {
        ReportTaker { context: &mut self.context, replicas: &mut self.replicas }
    }
}

impl ReportTaker<'_> {
    pub(super) fn on_node_report(&mut self, from: NodeId, report: NodeReport) {
        let answer = match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            Some(planner) => {
                planner.on_node_report(self.context.now, report);
                if let Some(ago) = planner.leases_renewed(self.context.now, self.context.map())
                    && self.context.map().cluster_version >= ClusterVersion::FOURTH
                {
                    self.context.send(Peer::Node(from), Message::LeasesRenewed(ago));
                }
                let may_succeed = self.context.map().directory.nodes().any(|node| node == from);
                Message::ReportTaken {
                    capacities: may_succeed.then(|| planner.gateway_capacities().into()),
                    stopped: planner.stopped_shards(self.context.now, self.context.map().world.grid),
                    weight: planner.weight(from),
                    map_version: self.context.atlas.version(),
                    is_stalled: self.replicas.is_directory_stalled(self.context),
                }
            }
            None => Message::Response {
                ticket: 0,
                response: Response::NotWriter(self.replicas.hint(self.context, GroupId::DIRECTORY)),
            },
        };
        self.context.send(Peer::Node(from), answer);
    }

    pub(super) fn on_gateway_report(&mut self, from: Peer, report: GatewayReport) {
        match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            Some(planner) => planner.on_gateway_report(self.context.now, report),
            None => self.pass_to_directory(from, Message::GatewayReport(report)),
        }
    }

    pub(super) fn on_gateway_game(
        &mut self,
        from: Peer,
        gateway: zonedb_model::GatewayId,
        game_version: u64,
    ) {
        match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            Some(planner) => planner.on_gateway_game(gateway, game_version),
            None => self.pass_to_directory(from, Message::GatewayGame { gateway, game_version }),
        }
    }

    pub(super) fn on_gateway_loading(&mut self, from: Peer, gateway: zonedb_model::GatewayId) {
        match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            Some(planner) => planner.on_gateway_loading(self.context.now, gateway),
            None => self.pass_to_directory(from, Message::GatewayLoading(gateway)),
        }
    }

    pub(super) fn on_gateway_stalls(&mut self, from: Peer, gateway: zonedb_model::GatewayId, count: u32) {
        match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            Some(planner) => planner.on_gateway_stalls(self.context.now, gateway, count),
            None => self.pass_to_directory(from, Message::GatewayStalls(gateway, count)),
        }
    }

    /// A gateway's message is passed on once at most, so that it cannot go round in circles.
    fn pass_to_directory(&mut self, from: Peer, message: Message) {
        if let Peer::Gateway(_) = from
            && let Some(writer) =
                self.replicas.directory_writer(self.context).filter(|writer| *writer != self.context.me())
        {
            self.context.send(Peer::Node(writer), message);
        }
    }
}
