//! The cluster as its nodes tell it. It needs no directory, since that is when it is wanted most.

use crate::hub::Hub;
use crate::{Error, Operator, RETRY_AFTER, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use zonedb_format::Peer;
use zonedb_format::backup::BackupReport;
use zonedb_format::map::{Group, Map, Member};
use zonedb_format::operator::{
    DirectoryOrder, NodeReport, Order, Overview, ReplicaReport, Response, Role, Stall, StallCause,
};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::schema::MigrationProgress;
use zonedb_model::ticks::TickTrouble;
use zonedb_model::{FastMap, GatewayId, NodeId, Position, ShardId};

/// A node that takes longer counts as silent. A large cluster gets a little more for each node to be dialled.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const AND_FOR_EACH_NODE: Duration = Duration::from_millis(4);

/// How long to wait when all the nodes are asked something.
pub(crate) fn answer_limit(map: &Map) -> Duration {
    ANSWER_WITHIN + AND_FOR_EACH_NODE * map.nodes.len() as u32
}

#[derive(Clone, Debug)]
pub struct Status {
    pub map: Arc<Map>,
    /// From the nodes that answered.
    pub reports: BTreeMap<NodeId, NodeReport>,
    /// `None` while the directory is down.
    pub overview: Option<Overview>,
    /// Why the gateways are still taking over players from each other, if the directory says that they are.
    pub unfilled_gateway: Option<String>,
    /// By gateway thread: the clients that have been told that their streams are stalled. `None` while the directory is down,
    /// and before cluster version 4.
    pub stalls: Option<BTreeMap<GatewayId, u32>>,
    pub(crate) replicas: FastMap<Group, Vec<(NodeId, ReplicaReport)>>,
}

impl Status {
    pub(crate) fn new(
        map: Arc<Map>,
        reports: BTreeMap<NodeId, NodeReport>,
        overview: Option<Overview>,
    ) -> Self {
        let mut replicas = FastMap::<_, Vec<_>>::default();
        for (node, report) in &reports {
            for replica in &report.replicas {
                replicas.entry(replica.group).or_default().push((*node, replica.clone()));
            }
        }
        Self { map, reports, overview, unfilled_gateway: None, stalls: None, replicas }
    }

    /// What the nodes that answered say of a group.
    pub fn replicas(&self, group: impl Into<Group>) -> &[(NodeId, ReplicaReport)] {
        self.replicas.get(&group.into()).map_or(&[], Vec::as_slice)
    }

    /// A writer that is cut off may not know that it is deposed, so the latest term counts. Nor does it notice if most of
    /// its followers come back doubted at once, though it can then commit nothing.
    fn writing(&self, group: Group) -> Option<&(NodeId, ReplicaReport)> {
        let replicas = self.replicas(group).iter();
        let has_majority = || (self.followers(group).len() + 1) * 2 > self.map.world.replicas.into();
        if replicas.clone().flat_map(|(_, replica)| &replica.stall).any(is_doubted) && !has_majority() {
            return None;
        }
        replicas.filter(|(_, replica)| replica.role == Role::Writer).max_by_key(|(_, replica)| replica.term)
    }

    pub fn writer(&self, group: impl Into<Group>) -> Option<NodeId> {
        self.writing(group.into()).map(|(node, _)| *node)
    }

    pub fn followers(&self, group: impl Into<Group>) -> Vec<NodeId> {
        let followers = self.replicas(group).iter().filter(|(_, replica)| replica.role == Role::Follower);
        followers.map(|(node, _)| *node).collect()
    }

    /// The last position known to be committed.
    pub fn position(&self, shard: ShardId) -> Option<Position> {
        self.replicas(shard).iter().map(|(_, replica)| replica.position).max()
    }

    /// 0 while it has no writer.
    pub fn dead_letter_count(&self, shard: ShardId) -> u64 {
        self.writing(shard.into()).map_or(0, |(_, replica)| replica.dead_letters)
    }

    /// The ticks, repeating timers and start hooks that its writer has lately seen fail or be late.
    pub fn tick_troubles(&self, shard: ShardId) -> &[TickTrouble] {
        self.writing(shard.into()).map_or(&[], |(_, replica)| &replica.tick_troubles)
    }

    /// For each table that has rows which are behind its revisions: the sum of what the writers say.
    pub fn migrations(&self) -> Vec<MigrationProgress> {
        let mut sums = BTreeMap::<_, MigrationProgress>::new();
        for part in self.map.shards().filter_map(|shard| self.migrations_of(shard)).flatten() {
            let sum = sums.entry(part.table).or_default();
            (sum.table, sum.waiting, sum.failed) =
                (part.table, sum.waiting + part.waiting, sum.failed + part.failed);
            sum.failure = sum.failure.take().or_else(|| part.failure.clone());
        }
        sums.into_values().collect()
    }

    /// The shards that `migrations` does not count, because no writer of theirs has answered with the latest game.
    pub fn uncounted_in_migrations(&self) -> Vec<ShardId> {
        let has_any = self.map.game.schema.evolutions().any(|evolution| evolution.changes_rows());
        self.map.shards().filter(|shard| has_any && self.migrations_of(*shard).is_none()).collect()
    }

    fn migrations_of(&self, shard: ShardId) -> Option<&[MigrationProgress]> {
        let (game_version, tables) =
            self.reports.get(&self.writing(shard.into())?.0)?.migrations.get(&shard)?;
        (*game_version == self.map.game_version).then_some(tables)
    }

    /// By shard: a position after which each of its replicas still has the log.
    pub fn trimmed(&self) -> zonedb_model::Frontier {
        let (mut trimmed, all) =
            (zonedb_model::Frontier::default(), self.reports.values().flat_map(|it| &it.trimmed));
        all.for_each(|(shard, position)| trimmed.raise(*shard, *position));
        trimmed
    }

    /// How many transactions its slowest replica is behind.
    pub fn lag(&self, shard: ShardId) -> u64 {
        let slowest = self.replicas(shard).iter().map(|(_, replica)| replica.position).min();
        self.position(shard).zip(slowest).map_or(0, |(first, last)| first.0 - last.0)
    }

    /// Whether it has a writer, and followers enough to make up the replicas that the world asks for.
    pub fn is_whole(&self, group: impl Into<Group>) -> bool {
        let group = group.into();
        self.writer(group).is_some() && self.followers(group).len() + 1 >= self.map.world.replicas.into()
    }

    /// Why a group is not committing its work, if it is not.
    pub fn stall(&self, group: impl Into<Group>) -> Option<&Stall> {
        let group = group.into();
        let replicas = self.replicas(group).iter().map(|(_, replica)| replica);
        let latest = replicas.clone().map(|replica| replica.term).max()?;
        let (doubts, others): (Vec<_>, Vec<_>) = replicas
            .filter_map(|replica| Some((replica.term, replica.stall.as_ref()?)))
            .partition(|(_, stall)| is_doubted(stall));
        // A doubted replica that is cut off cannot know that the others have a writer.
        let doubt = doubts.into_iter().max_by_key(|(term, _)| *term).filter(|_| self.writer(group).is_none());
        doubt.or(others.into_iter().find(|(term, _)| *term == latest)).map(|(_, stall)| stall)
    }

    /// That reason and what to do about it, as the rest of a sentence whose subject is the group.
    pub fn describe_stall(&self, group: impl Into<Group>) -> Option<String> {
        Some(self.stall(group)?.describe(|node| self.reports.contains_key(&node)))
    }

    /// Says how a group's replicas break the rules of placement, as the rest of a sentence whose subject is the group.
    /// That happens when a node is started again with other flags, and lasts until the directory finds another place.
    pub fn misplacement(&self, group: impl Into<Group>) -> Option<String> {
        let group = group.into();
        let replicas = &self.map.placement_of(group)?.replicas;
        let members = || replicas.iter().filter_map(|(_, node)| Some((*node, self.map.nodes.get(node)?)));
        members().find_map(|(node, member)| {
            let machine = &member.machine;
            match members().find(|(other, beside)| *other > node && beside.machine == *machine) {
                Some((other, _)) => {
                    Some(format!("has two replicas on machine {machine}, on nodes {node} and {other}"))
                }
                None => (!member.holds.admits(group))
                    .then(|| format!("has a replica on node {node}, whose --hosts does not allow it")),
            }
        })
    }

    /// The latest that any node has heard of the backup. Among those that have heard lately, one with the directory knows most.
    pub fn backup(&self) -> Option<&BackupReport> {
        let heard = self.reports.values().filter_map(|node| Some((node, node.backup.as_deref()?)));
        let best = heard.min_by_key(|(node, report)| {
            let lacks_directory = node.replicas.iter().all(|it| it.group != Group::Directory);
            (report.silence > report.status.age_limit / 4 || lacks_directory, report.silence)
        });
        best.map(|(_, report)| report)
    }

    /// Says whom the world waits for, if every node that answers has started since the logical clock last ran.
    pub fn wait_for_clock(&self) -> Option<String> {
        let mut holders = self.reports.values().filter(|report| !report.replicas.is_empty()).peekable();
        if holders.peek().is_none() || holders.any(|report| !report.lacks_clock) {
            return None;
        }
        let silent =
            self.map.groups().flat_map(|(_, it)| it.nodes()).filter(|it| !self.reports.contains_key(it));
        // The directory's writer knows whom it waits for, which leaves out those that `zonedb stop-waiting` has named.
        let silent = silent.filter(|_| self.writer(Group::Directory).is_none());
        let uncalled = self.reports.values().flat_map(|report| report.roll_call.iter().copied());
        let awaited = BTreeSet::from_iter(silent.chain(uncalled));
        let nodes = Vec::from_iter(awaited.iter().map(NodeId::to_string)).join(" ");
        let lost = awaited.iter().filter(|it| !self.reports.contains_key(it));
        let lost = Vec::from_iter(lost.map(NodeId::to_string)).join(" ");
        let wait = format!(
            "all nodes that answer have restarted, so no zone writes until these answer the directory's writer: {nodes}"
        );
        Some(if awaited.is_empty() {
            "no zone writes until the directory has a writer with a confirmed time, which starts the logical clock".into()
        } else if lost.is_empty() {
            format!("{wait}. They are running, so mend their network if this lasts")
        } else {
            format!(
                "{wait}. Start them, or mend their network. If they are not running and will not be soon, and no other node's \
                 disk has been put back to an earlier state, run `zonedb stop-waiting {lost} --no-disk-was-restored`"
            )
        })
    }

    /// Says so if the world has lost all its gateways, or has lately lost half of them. A world that has never had one is
    /// still being set up.
    pub fn lack_of_gateways<'a>(&'a self) -> Option<String> {
        let serving = self.overview.as_ref()?.gateways.iter().filter(|it| !it.is_stopping);
        let running = BTreeSet::from_iter(serving.map(|it| it.id.process()));
        let listed =
            BTreeMap::from_iter(self.map.gateways.iter().map(|(id, it)| (id.process(), it.url.as_str())));
        let is_served = |url| running.iter().any(|id| listed.get(id) == Some(&url));
        let missed_by = |report: &'a NodeReport| {
            // A node with an old map may not have heard that a gateway is back.
            let is_current = report.map_version >= self.map.version;
            let urls = report.missing_gateways.iter().map(String::as_str);
            Vec::from_iter(urls.filter(|url| is_current || !is_served(*url)))
        };
        let removed = self.reports.values().map(missed_by).max_by_key(Vec::len);
        let silent = listed.values().copied().filter(|url| !is_served(*url));
        let missing = Vec::from_iter(removed.into_iter().flatten().chain(silent));
        if running.is_empty() && !(missing.is_empty() && self.map.regions.is_empty()) {
            return Some(
                "no gateway is running, so players cannot play: start one with `zonedb gateway`".into(),
            );
        }
        (missing.len() >= running.len().max(1)).then(|| {
            format!(
                "{} of {} gateways have stopped and not come back: {}. Start them. If they were taken away on purpose, this \
                 ends after five minutes",
                missing.len(),
                missing.len() + running.len(),
                missing.join(", ")
            )
        })
    }

    /// How many clients have been told that their streams are stalled, and how many clients there are.
    pub fn stalled_clients(&self) -> Option<(u32, u32)> {
        let clients = self.overview.as_ref()?.gateways.iter().map(|it| it.clients).sum();
        Some((self.stalls.as_ref()?.values().sum(), clients))
    }

    /// Describes each link that is known to be cut. Its messages go through another node, if any reaches both ends.
    pub fn cut_links(&self) -> Vec<String> {
        let mut cuts = BTreeSet::new();
        for (&id, report) in &self.reports {
            cuts.extend(report.cut_links.iter().filter_map(|peer| match *peer {
                Peer::Node(other) => {
                    Some(format!("the link between nodes {} and {} is cut", id.min(other), id.max(other)))
                }
                Peer::Gateway(gateway) => {
                    Some(format!("the link between node {id} and gateway {:016x} is cut", gateway.0))
                }
                _ => None,
            }));
            let running = report.unreached.iter().filter(|shard| self.stall(**shard).is_none());
            let writers = running.filter_map(|shard| self.writer(*shard)).filter(|writer| *writer != id);
            cuts.extend(
                writers.map(|writer| {
                    format!("node {id} has rows or messages for node {writer}, and no way to it")
                }),
            );
        }
        cuts.into_iter().collect()
    }

    /// Names a node that has replicas and may not write by its clock. The cluster is ready all the same if that node is no
    /// group's writer, and waiting need not help.
    pub fn wrong_clock(&self) -> Option<String> {
        self.clock_doubt_among(|_| true)
    }

    /// Says why a node may not write, of those with a replica that `matters`.
    pub(crate) fn clock_doubt_among(&self, matters: impl Fn(&ReplicaReport) -> bool) -> Option<String> {
        let mut reports = self.reports.values().filter(|it| it.replicas.iter().any(&matters));
        reports.find_map(|it| Some(format!("node {} {}", it.id, it.clock_doubt.as_ref()?)))
    }
}

pub(crate) fn is_doubted(stall: &Stall) -> bool {
    matches!(stall.cause, StallCause::Doubted { .. } | StallCause::Demoted { .. })
}

/// Asks the directory's `writer`.
async fn count_stalls(hub: &Hub, map: &Map, writer: NodeId) -> Option<BTreeMap<GatewayId, u32>> {
    if map.cluster_version < ClusterVersion::FOURTH {
        return None;
    }
    let order = Order::Directory(DirectoryOrder::CountStalls);
    match hub.order(Peer::Node(writer), order, answer_limit(map)).await? {
        Response::Stalls(stalls) => Some(stalls.into_iter().collect()),
        _ => None,
    }
}

impl Operator {
    /// As recent as that of some node.
    pub async fn map(&self) -> Result<Arc<Map>> {
        self.hub.map(1).await
    }

    pub async fn status(&self) -> Result<Status> {
        self.status_without(&[]).await
    }

    /// Does not wait for nodes that are known to be `silent`.
    pub async fn status_without(&self, silent: &[NodeId]) -> Result<Status> {
        let asked_by = self.map().await?;
        let status = self.ask_for_status(asked_by.clone(), silent).await?;
        // The first map may have come from a process that has been replaced, which then reported in its replacement's stead.
        let has_moved = |(node, member): (&NodeId, &Member)| {
            status.map.nodes.get(node).is_some_and(|it| it.address != member.address)
        };
        if asked_by.nodes.iter().any(has_moved) {
            self.ask_for_status(status.map.clone(), silent).await
        } else {
            Ok(status)
        }
    }

    async fn ask_for_status(&self, mut map: Arc<Map>, silent: &[NodeId]) -> Result<Status> {
        self.hub.greet_seeds().await;
        let limit = answer_limit(&map);
        let of_nodes = map.nodes.keys().map(|node| (*node, Order::Status));
        let of_directory =
            map.directory.nodes().map(|node| (node, Order::Directory(DirectoryOrder::Overview)));
        let (mut reports, mut overview, mut planner) = (BTreeMap::new(), None, None);
        let orders = Vec::from_iter(of_nodes.chain(of_directory).filter(|(node, _)| !silent.contains(node)));
        let asked = Instant::now();
        let mut responses = self.order_each(orders.iter().cloned(), limit).await;
        // A node's address on the map may have refused the connection before a seed led to its new one.
        let missed = Vec::from_iter(responses.iter().filter(|(_, it)| it.is_none()).map(|(node, _)| *node));
        if !missed.is_empty() && asked.elapsed() < limit {
            let again = orders.into_iter().filter(|(node, _)| missed.contains(node));
            responses.extend(self.order_each(again, limit.saturating_sub(asked.elapsed())).await);
        }
        for (node, response) in responses {
            match response {
                Some(Response::Report(report)) => _ = reports.insert(node, *report),
                Some(Response::Overview(heard)) => (overview, planner) = (Some(heard), Some(node)),
                _ => {}
            }
        }
        if let Some(latest) =
            reports.values().map(|report| report.map_version).max().filter(|it| *it > map.version)
        {
            map = self.hub.map(latest).await.unwrap_or(map);
        }
        let (unfilled_gateway, stalls) = match planner.and_then(|node| reports.get(&node)) {
            Some(writer) => {
                tokio::join!(self.unfilled_gateway(writer, limit), count_stalls(&self.hub, &map, writer.id))
            }
            None => (None, None),
        };
        Ok(Status { unfilled_gateway, stalls, ..Status::new(map, reports, overview) })
    }

    /// Asks the directory's writer, whose report this is. One of release 0.5 cannot tell.
    async fn unfilled_gateway(&self, writer: &NodeReport, limit: Duration) -> Option<String> {
        if writer.release.newest < ClusterVersion::FOURTH {
            return None;
        }
        match self
            .hub
            .order(Peer::Node(writer.id), Order::Directory(DirectoryOrder::CheckShares), limit)
            .await
        {
            Some(Response::Done { .. }) => None,
            Some(Response::Waiting(why)) => Some(why),
            _ => Some("the directory's writer has not said whether the gateways have their shares".into()),
        }
    }

    /// Until every group has all its replicas and its intended writer, and `gateways` are on the map.
    pub async fn wait_ready(&self, gateways: usize, limit: Duration) -> Result<Status> {
        self.wait_until(limit, |status| {
            let present = status.map.gateways.len();
            let missing =
                || (present < gateways).then(|| format!("{present} of {gateways} gateways have reported"));
            status.unreadiness().or_else(missing)
        })
        .await
    }

    /// Looks at the cluster until `obstacle` finds none. The error names the last one.
    pub async fn wait_until(
        &self,
        limit: Duration,
        mut obstacle: impl FnMut(&Status) -> Option<String>,
    ) -> Result<Status> {
        let started = Instant::now();
        loop {
            let asked = Instant::now();
            let error = match self.status().await {
                Ok(status) => match obstacle(&status) {
                    None => return Ok(status),
                    Some(why) => Error::TimedOut(why),
                },
                Err(error @ (Error::Unreachable(_) | Error::NotFounded(_) | Error::MapLost(_))) => error,
                Err(error) => return Err(error),
            };
            if started.elapsed() >= limit {
                return Err(error);
            }
            sleep(RETRY_AFTER + asked.elapsed().min(ANSWER_WITHIN)).await;
        }
    }

    /// Side by side.
    pub(crate) async fn order_each(
        &self,
        orders: impl Iterator<Item = (NodeId, Order)>,
        limit: Duration,
    ) -> Vec<(NodeId, Option<Response>)> {
        let ask = |(node, order)| {
            let hub = self.hub.clone();
            async move { (node, hub.order(Peer::Node(node), order, limit).await) }
        };
        orders.map(ask).collect::<JoinSet<_>>().join_all().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::map::{Holds, Member, Placement, World};
    use zonedb_format::operator::GatewayLoad;
    use zonedb_model::{Grid, HistoryId, ReplicaId};

    /// A cluster of one node, which is ready unless `change` makes its report say otherwise.
    fn one_node(change: impl FnOnce(&mut NodeReport)) -> Status {
        let (id, replica, grid) = (NodeId(1), ReplicaId(1), Grid { columns: 1, rows: 1, zone_mm: 1000 });
        let placement =
            Placement { replicas: vec![(replica, id)], leaving: vec![], writer: id, newest: replica };
        let map = Arc::new(Map {
            version: 1,
            ticks_from: None,
            cluster_version: Default::default(),
            issuers: zonedb_format::map::Issuers::Settled,
            world: World { history: HistoryId(1), grid, replicas: 1, retention: Duration::ZERO },
            nodes: [(id, Member::new("node", "machine", Holds::Both))].into(),
            gateways: BTreeMap::new(),
            directory: placement.clone(),
            placements: vec![placement],
            regions: BTreeMap::new(),
            game_version: 2,
            game: Arc::default(),
        });
        let writer = |group| ReplicaReport {
            group,
            role: Role::Writer,
            term: 1,
            position: Position(1),
            voters: vec![replica],
            dead_letters: 0,
            stall: None,
            tick_troubles: vec![],
        };
        let replicas = vec![writer(Group::Directory), writer(ShardId(0).into())];
        let mut report = NodeReport { id, game_version: 2, replicas, ..NodeReport::default() };
        change(&mut report);
        Status::new(map, [(id, report)].into(), None)
    }

    #[test]
    fn a_silent_node_that_the_roll_call_has_given_up_is_not_waited_for() {
        for (role, roll_call, is_advised) in [
            (Role::Writer, vec![NodeId(2)], true),
            (Role::Writer, vec![], false),
            (Role::Follower, vec![], true),
        ] {
            let status = one_node(|it| {
                (it.lacks_clock, it.roll_call, it.replicas[0].role) = (true, roll_call.into(), role);
            });
            let mut map = Map::clone(&status.map);
            map.placements[0].replicas = vec![(ReplicaId(1), NodeId(2))];
            let why = Status::new(Arc::new(map), status.reports, None).wait_for_clock().unwrap();
            assert_eq!(why.contains("stop-waiting 2"), is_advised, "{why}");
        }
    }

    /// Bug quorum-2.
    #[test]
    fn no_advice_gives_up_a_node_that_answers() {
        let (absent, doubted) = (vec![NodeId(2)], vec![(NodeId(1), zonedb_format::doubt::Doubt::Unproven)]);
        let causes = [
            Some(StallCause::Demoted { demoted: NodeId(3), absent: absent.clone() }),
            Some(StallCause::Doubted { doubted, absent: absent.clone() }),
            None,
        ];
        for cause in causes {
            let mut status = one_node(|it| match cause {
                Some(cause) => {
                    it.replicas[1].role = Role::Starting;
                    it.replicas[1].stall = Some(Stall { span: Duration::ZERO, cause });
                }
                None => (it.lacks_clock, it.roll_call) = (true, absent.clone().into()),
            });
            assert!(status.trouble().unwrap().contains("stop-waiting 2"), "{:?}", status.trouble());
            status.reports.insert(NodeId(2), NodeReport { id: NodeId(2), ..NodeReport::default() });
            assert!(!status.trouble().unwrap().contains("stop-waiting"), "{:?}", status.trouble());
        }
    }

    #[test]
    fn a_node_that_has_not_loaded_the_game_is_not_ready() {
        let unreadiness = |game_version| one_node(|it| it.game_version = game_version).unreadiness();
        assert!(unreadiness(1).is_some_and(|why| why.contains("has not loaded version 2")));
        assert_eq!(unreadiness(2), None);
    }

    /// Bug console-1. The node that was paused has not yet heard that the gateway is back.
    #[test]
    fn a_gateway_that_runs_is_not_missing_whatever_a_node_remembers() {
        let mut status = one_node(|it| it.missing_gateways = ["ws://back".to_owned()].into());
        let id = zonedb_model::GatewayId(1);
        let listed = zonedb_format::map::GatewayEntry { url: "ws://back".into(), ..Default::default() };
        Arc::make_mut(&mut status.map).gateways.insert(id, listed);
        assert!(status.trouble().is_some_and(|why| why.contains("which gateways")));
        let load = GatewayLoad {
            id,
            clients: 0,
            logins_waiting: 0,
            mirrors: 0,
            memory: Default::default(),
            is_stopping: false,
            heaviest: Vec::new(),
        };
        status.overview = Some(Overview { gateways: vec![load], ..Overview::default() });
        assert_eq!(status.trouble(), None);
    }

    /// Bug x-status-at-full-size.
    #[test]
    fn a_writer_that_is_being_moved_is_no_trouble_once_its_shard_has_settled() {
        let electing = |report: &mut NodeReport| report.replicas[1].role = Role::Electing;
        let mut status = one_node(electing);
        assert_eq!(status.nodes_in_handovers(), [NodeId(1)].into());
        status.take_settled_groups(one_node(electing).reports);
        assert!(status.trouble().is_some_and(|why| why.contains("shard 0 has no writer")));
        // The next move has begun meanwhile.
        status.take_settled_groups(one_node(|it| it.replicas[0].role = Role::Electing).reports);
        assert_eq!((status.trouble(), status.nodes_in_handovers().len()), (None, 0));

        let restarted = one_node(|it| it.replicas[1].role = Role::Starting);
        assert!(restarted.nodes_in_handovers().is_empty() && restarted.trouble().is_some());
    }

    /// Bug x-status-at-full-size.
    #[test]
    fn many_stalled_streams_are_trouble() {
        let mut status = one_node(|_| {});
        for (stalled, clients, is_trouble) in [(315_000, 400_000, true), (500, 400_000, false), (3, 3, false)]
        {
            let (id, memory, heaviest) = (GatewayId(1), Default::default(), Vec::new());
            let load = GatewayLoad {
                id,
                clients,
                logins_waiting: 0,
                mirrors: 0,
                memory,
                is_stopping: false,
                heaviest,
            };
            status.overview = Some(Overview { gateways: vec![load], ..Overview::default() });
            status.stalls = Some([(id, stalled)].into());
            assert_eq!(status.trouble().is_some_and(|why| why.contains("stalled")), is_trouble);
        }
    }

    /// Bug backup-931.
    #[test]
    fn a_wrong_clock_is_trouble_on_a_node_with_replicas_but_leaves_the_cluster_ready_unless_it_writes() {
        let doubt = zonedb_model::clocks::ClockDoubt::Stepped { time: Default::default() };
        let (id, clock_doubt) = (NodeId(2), Some(Box::new(doubt)));
        let status = one_node(|it| it.clock_doubt.clone_from(&clock_doubt));
        assert!(status.unreadiness().is_some_and(|why| why.contains("accept-time")));

        let mut status = one_node(|_| {});
        let mut replicas = status.reports[&NodeId(1)].replicas.clone();
        replicas.iter_mut().for_each(|replica| replica.role = Role::Follower);
        let empty =
            NodeReport { id, clock_doubt, game_version: status.map.game_version, ..NodeReport::default() };
        status.reports.insert(id, NodeReport { replicas, ..empty.clone() });
        assert_eq!(status.unreadiness(), None);
        assert!(status.trouble().is_some_and(|why| why.contains("clock")));

        status.reports.insert(id, empty);
        assert_eq!(status.trouble(), None);
    }

    #[test]
    fn a_doubt_is_reported_unless_a_writer_has_a_majority() {
        let mut status = one_node(|_| {});
        Arc::make_mut(&mut status.map).world.replicas = 3;
        let writer = status.replicas(Group::Directory)[0].1.clone();
        let cause = StallCause::Doubted { doubted: Vec::new(), absent: Vec::new() };
        let stall = Some(Stall { span: Duration::ZERO, cause });
        let doubted = ReplicaReport { role: Role::Starting, term: 0, stall, ..writer.clone() };
        let follower = ReplicaReport { role: Role::Follower, ..writer };
        for (node, replica, is_reported) in [(2, doubted, true), (3, follower, false)] {
            status.replicas.get_mut(&Group::Directory).unwrap().push((NodeId(node), replica));
            assert_eq!(status.stall(Group::Directory).is_some(), is_reported);
            assert_eq!(status.writer(Group::Directory).is_none(), is_reported);
        }
    }
}
