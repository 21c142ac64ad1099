//! The orders that change a cluster.

use crate::hub::Hub;
use crate::{Error, Operator, PATIENCE, RETRY_AFTER, Result, Status};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use zonedb_format::Peer;
use zonedb_format::backup::{BackupOrder, BackupResponse, BackupStatus, LogPage, Survey, Tip};
use zonedb_format::command::Command;
use zonedb_format::map::{Holds, Map, Member};
use zonedb_format::operator::{DirectoryOrder, Disk, GAME_LEASE, Order, Response, Role};
use zonedb_format::versions::{ClusterVersion, Release};
use zonedb_model::family::Family;
use zonedb_model::schema::{FunctionHistory, Game};
use zonedb_model::{FastSet, NodeId, ShardId, TimelineId};
use zonedb_net::Config;

/// An order that gets no answer for this long is sent again, perhaps to another node.
pub(crate) const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A group says whose folder it waits for only after some seconds.
const REPORTED_WITHIN: Duration = Duration::from_secs(5);
const DRAIN_STUCK_AFTER: Duration = Duration::from_secs(10);

/// A game as the cluster of this map would store it. Release 0.5 cannot read a history of functions.
pub fn as_stored(mut game: Game, map: &Map) -> Game {
    if map.cluster_version < ClusterVersion::FOURTH {
        game.schema.set_function_history(FunctionHistory::default());
    }
    game
}

impl Operator {
    /// Every seed's id and flags, to found a cluster with. It fails if any of them is of a cluster already.
    pub async fn founders(&self) -> Result<BTreeMap<NodeId, Member>> {
        let mut founders = BTreeMap::new();
        for (seed, address) in (0..).zip(&self.config.seeds) {
            match self.order_seed(seed, Order::Introduce).await? {
                Response::Introduced { map_version: 1.., .. } => {
                    return Err(Error::Failed(format!(
                        "the node at {address} is of a cluster already. Founding is done once: a new node needs only --join"
                    )));
                }
                Response::Introduced { node, member, .. } => {
                    if founders.insert(node, member).is_some() {
                        return Err(Error::Failed(format!(
                            "two of the nodes have the id {node}: give each its own --id"
                        )));
                    }
                }
                other => return Err(failure(other)),
            }
        }
        zonedb_format::map::name_machines(&mut founders);
        Ok(founders)
    }

    /// The survey of each node that answers within `limit`. It may also tell them how a backup stands, for `zonedb status`.
    pub async fn survey(&self, status: Option<BackupStatus>, limit: Duration) -> Result<Vec<Survey>> {
        let map = self.map().await?;
        let order = Order::Backup(BackupOrder::SurveyWithEnds(status));
        let answers = self.order_each(map.nodes.keys().map(|node| (*node, order.clone())), limit).await;
        let survey = |(_, answer)| match answer {
            Some(Response::Backup(BackupResponse::SurveyWithEnds(survey, log_ends, address))) => {
                Some(Survey { log_ends, address: Some(address), ..*survey })
            }
            _ => None,
        };
        Ok(answers.into_iter().filter_map(survey).collect())
    }

    /// Whether nodes of this timeline show that they have committed all these transactions. A trimmed log cannot.
    pub async fn has_committed(&self, timeline: TimelineId, mut tips: Vec<(ShardId, Tip)>) -> Result<bool> {
        let surveys = self.survey(None, ANSWER_WITHIN).await?;
        for it in surveys.iter().filter(|it| it.timeline == Some(timeline)).flat_map(|it| &it.replicas) {
            tips.retain(|tip| *tip != (it.shard, Tip::new(it.committed, it.stamp)));
        }
        let map = self.map().await?;
        for tip in tips {
            let order = Order::Backup(BackupOrder::ReadLogs(timeline, vec![tip]));
            let holders = map.placement_of(tip.0.into()).into_iter().flat_map(|it| it.nodes());
            let orders = Vec::from_iter(holders.map(|node| (node, order.clone())));
            let continues = |(_, answer): &(NodeId, Option<Response>)| match answer {
                Some(Response::Backup(BackupResponse::Logs(pages))) => {
                    matches!(pages[..], [(_, LogPage::Batches { .. })])
                }
                _ => false,
            };
            if !self.order_each(orders.into_iter(), ANSWER_WITHIN).await.iter().any(continues) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives the first seed the cluster's first map. It fails if that seed is of another cluster already.
    pub async fn found(&self, map: Map) -> Result<()> {
        self.check_founders(&map).await?;
        match self.order_seed(0, Order::Found(Box::new(map))).await? {
            Response::Done { .. } => Ok(()),
            other => Err(failure(other)),
        }
    }

    /// The address and the release of each seed that answers.
    pub async fn releases_of_seeds(&self) -> Vec<(String, Release)> {
        let mut releases = Vec::new();
        for (seed, address) in (0..).zip(&self.config.seeds) {
            if let Some(Response::Introduced { release, .. }) =
                self.hub.order(Peer::Seed(seed), Order::Introduce, ANSWER_WITHIN).await
            {
                releases.push((address.to_string(), release));
            }
        }
        releases
    }

    /// Fails if a seed that answers cannot run at the version of this first map.
    pub(crate) async fn check_founders(&self, map: &Map) -> Result<()> {
        self.releases_of_seeds().await.into_iter().try_for_each(|(address, release)| {
            release
                .check(map.cluster_version)
                .map_err(|why| Error::Failed(format!("on the node at {address}, {why}")))
        })
    }

    /// The directory's own map, so with the game that a publish would replace.
    pub async fn latest_map(&self) -> Result<Arc<Map>> {
        match self.direct(DirectoryOrder::Overview).await? {
            Response::Overview(overview) => self.hub.map(overview.map_version).await,
            other => Err(failure(other)),
        }
    }

    /// `replacing` is the `game_version` that it was compiled against. Returns the new one, once every node and
    /// gateway that answers runs it, and no other gateway is still sure of an earlier one.
    pub async fn publish(&self, game: Game, replacing: u64) -> Result<u64> {
        let game = as_stored(game, &*self.latest_map().await?);
        if replacing == 0 {
            // The directory would not answer until then, and the operator would not be told why.
            let unfounded = |status: &Status| {
                let shard = status.map.world.grid.shards().find(|shard| status.writer(*shard).is_none());
                let shard = shard.filter(|_| status.map.game_version == 0)?;
                Some(format!(
                    "shard {shard} has no writer, and a world's first game needs every shard to have one"
                ))
            };
            self.wait_until(PATIENCE, unfounded).await?;
        }
        if !game.schema.shared_tables().is_empty() {
            let lacks_founders = |status: &Status| {
                let machines = status.reports.keys().filter_map(|node| status.map.nodes.get(node));
                let machines = machines.filter(|it| it.holds != Holds::Directory && !it.draining);
                let (count, needed) =
                    (machines.map(|it| &it.machine).collect::<FastSet<_>>().len(), status.map.world.replicas);
                (status.map.shared_shard().is_none() && count < needed.into()).then(|| {
                    format!(
                        "a world's first shared table needs nodes on {needed} machines, and {count} answer"
                    )
                })
            };
            self.wait_until(PATIENCE, lacks_founders).await?;
        }
        let version = match self.direct(DirectoryOrder::Publish { game: Arc::new(game), replacing }).await? {
            Response::Published { game_version } => game_version,
            other => return Err(failure(other)),
        };
        let behind = |status: &Status| {
            Some(format!(
                "the game is published as version {version}, but {}",
                lack_of_game(status, version)?
            ))
        };
        self.wait_until(PATIENCE, behind).await?;
        // A gateway serves nobody without a game, so none relies on having no game.
        let leases_end = Instant::now() + if replacing == 0 { Duration::ZERO } else { GAME_LEASE };

        self.direct(DirectoryOrder::AwaitGateways { game_version: version }).await.map_err(|why| {
            Error::TimedOut(format!(
                "the game is published as version {version}, but not every gateway is known to have it: {why}"
            ))
        })?;
        sleep_until(leases_end).await;
        Ok(version)
    }

    /// Adds a command to the directory's record. Publishes and drains are recorded without this.
    pub async fn record(&self, name: &str, details: &str) -> Result<()> {
        match self.direct(DirectoryOrder::Record(Command::new(zonedb_net::random(), name, details))).await? {
            Response::Done { .. } => Ok(()),
            other => Err(failure(other)),
        }
    }

    /// The recent publishes and other commands, oldest first.
    pub async fn commands(&self) -> Result<Vec<Command>> {
        match self.direct(DirectoryOrder::Commands).await? {
            Response::Commands(commands) => Ok(commands),
            other => Err(failure(other)),
        }
    }

    /// The worlds that share a past with this one.
    pub async fn family(&self) -> Result<Family> {
        Ok(Family::new(self.map().await?.world.history, Command::restored_from(&self.commands().await?)))
    }

    /// Starts to empty a node, or puts it back in use.
    pub async fn set_draining(&self, node: NodeId, draining: bool) -> Result<()> {
        match self.direct(DirectoryOrder::Drain { node, draining }).await? {
            Response::Done { map_version } => self.hub.map(map_version).await.map(drop),
            other => Err(failure(other)),
        }
    }

    /// Starts to empty all of these nodes. If that is refused, it changes nothing.
    pub async fn start_draining(&self, nodes: &[NodeId]) -> Result<()> {
        match self.direct(DirectoryOrder::DrainAll(nodes.to_vec())).await? {
            Response::Done { map_version } => self.hub.map(map_version).await.map(drop),
            other => Err(failure(other)),
        }
    }

    /// Returns when no group needs the node, however long that takes.
    pub async fn drain(&self, node: NodeId) -> Result<()> {
        self.set_draining(node, true).await?;
        self.wait_until_drained(node, |_, _| {}).await
    }

    /// It gives no order, and so undoes nobody's. `progress` is told how many replicas are left and, once none has moved for
    /// a while, which node may be the reason.
    pub async fn wait_until_drained(
        &self,
        node: NodeId,
        mut progress: impl FnMut(usize, Option<String>),
    ) -> Result<()> {
        let mut last_move = (usize::MAX, Instant::now());
        loop {
            let map = self.map().await?;
            if !map.nodes[&node].draining {
                return Err(Error::Failed(format!("someone has put node {node} back in use")));
            }
            let left =
                map.groups().filter(|(_, placement)| placement.nodes().any(|held| held == node)).count();
            let mut obstacle = None;
            if left != last_move.0 {
                last_move = (left, Instant::now());
            } else if last_move.1.elapsed() >= DRAIN_STUCK_AFTER {
                obstacle = self.status().await.ok().and_then(|status| obstacle_to_drain(&status));
                last_move.1 = Instant::now();
            }
            progress(left, obstacle);
            if left == 0 {
                return Ok(());
            }
            sleep(4 * RETRY_AFTER).await;
        }
    }

    /// Tells every node not to wait for the `lost` ones. Those are away, or have folders that a group waits for.
    /// `is_for_good` says that they have stopped, and will never start on those folders again.
    pub async fn stop_waiting_for(&self, lost: Vec<NodeId>, is_for_good: bool) -> Result<()> {
        let status = self.status().await?;
        if let Some(stranger) = lost.iter().find(|node| !status.map.nodes.contains_key(node)) {
            return Err(Error::Failed(format!("there is no node {stranger}: `zonedb status` lists them")));
        }
        let is_starting = |node| {
            status.reports.get(node).is_some_and(|it| it.replicas.iter().any(|it| it.role == Role::Starting))
        };
        let silent = lost.iter().copied().filter(|node| !status.reports.contains_key(node));
        let unasked = self.those_that_answer(&status.map, silent).await;
        let refusal = |status: &Status| {
            let stalls = status.map.groups().filter_map(|(group, _)| status.stall(group));
            let doubted = stalls.filter_map(|it| it.cause.folders_to_write_off()).flatten();
            let doubted = FastSet::from_iter(doubted);
            let mut running =
                lost.iter().filter(|it| status.reports.contains_key(it) || unasked.contains(it));
            match running.clone().find(|it| !doubted.contains(it)) {
                Some(node) => Some(format!(
                    "node {node} answers, so it is not lost: mend its network or its disk, or stop it first"
                )),
                // A folder that one group doubts may be sound in another, which would then have two majorities.
                None => running.next().filter(|_| is_for_good).map(|node| {
                    format!("node {node} runs on its folder, so it is not gone for good: name it without --for-good, or stop it first")
                }),
            }
        };
        match refusal(&status) {
            Some(_) if lost.iter().any(is_starting) => _ = self.wait_until(REPORTED_WITHIN, refusal).await?,
            Some(why) => return Err(Error::Failed(why)),
            None => {}
        }
        // While the directory waits, only the seeds can name a node's new address.
        let order = if is_for_good {
            Order::OverrideForGood { without: lost }
        } else {
            Order::Override { without: lost }
        };
        let mut seeds = JoinSet::new();
        for seed in (0..).take(self.config.seeds.len()).map(Peer::Seed) {
            let (hub, order) = (self.hub.clone(), order.clone());
            seeds.spawn(async move { hub.order(seed, order, ANSWER_WITHIN).await });
        }
        seeds.join_all().await;
        let orders = status.reports.keys().map(|node| (*node, order.clone()));
        for (node, response) in self.order_each(orders, PATIENCE).await {
            match response {
                Some(Response::Done { .. }) => {}
                Some(other) => return Err(failure(other)),
                None => return Err(Error::TimedOut(format!("node {node} did not answer: run this again"))),
            }
        }
        Ok(())
    }

    /// Asks at these nodes' listed addresses, even if other nodes have named those as foreign. Such a node may be a
    /// copy's, so it is asked apart from the others, and is given no order.
    async fn those_that_answer(&self, map: &Map, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let ask = |node: NodeId| {
            let config = Config { seeds: vec![map.nodes[&node].address.clone()], ..self.config.clone() };
            let hub = Hub::start(config, Some(map.world.history));
            async move {
                let response = hub.order(Peer::Seed(0), Order::Status, ANSWER_WITHIN).await;
                matches!(response, Some(Response::Report(report)) if report.id == node).then_some(node)
            }
        };
        nodes.map(ask).collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect()
    }

    /// It waits for a seed that is still starting.
    pub(crate) async fn order_seed(&self, seed: u16, order: Order) -> Result<Response> {
        let started = Instant::now();
        while started.elapsed() < PATIENCE {
            if let Some(response) = self.hub.order(Peer::Seed(seed), order.clone(), ANSWER_WITHIN).await {
                return Ok(response);
            }
            self.hub.check_refusal()?;
            sleep(RETRY_AFTER).await;
        }
        Err(Error::Unreachable(self.config.seeds.get(usize::from(seed)).cloned().unwrap_or_default()))
    }

    /// Finds the directory's writer, and gets its answer.
    pub(crate) async fn direct(&self, order: DirectoryOrder) -> Result<Response> {
        let (started, mut hint, mut turn) = (Instant::now(), None, 0);
        let (mut error, mut was_unanswered) = (Error::DirectoryDown, false);
        while started.elapsed() < PATIENCE {
            let directory = &self.map().await?.directory;
            let node = hint.take().unwrap_or_else(|| {
                turn += 1;
                directory.nodes().cycle().nth(turn).expect("a group has replicas")
            });
            match self.hub.order(Peer::Node(node), Order::Directory(order.clone()), ANSWER_WITHIN).await {
                Some(Response::NotWriter(writer)) => (hint, error) = (writer, Error::DirectoryDown),
                Some(Response::Pending) => hint = Some(node),
                Some(Response::Waiting(why)) => (hint, error) = (Some(node), Error::TimedOut(why)),
                Some(response) => return Ok(response),
                None => (error, was_unanswered) = (Error::DirectoryDown, true),
            }
            sleep(if hint.is_some() { RETRY_AFTER / 10 } else { RETRY_AFTER }).await;
        }
        let changes_map = matches!(
            order,
            DirectoryOrder::Publish { .. }
                | DirectoryOrder::Drain { .. }
                | DirectoryOrder::DrainAll(_)
                | DirectoryOrder::Finalize(_)
        );
        Err(if changes_map && was_unanswered { Error::InDoubt(Box::new(error)) } else { error })
    }
}

/// Why some node may still serve an earlier game, or vouch for it to a gateway. Those that are away do neither unless they
/// can elect a leader.
fn lack_of_game(status: &Status, version: u64) -> Option<String> {
    let runs_games = |node| status.map.nodes.get(node).is_some_and(|it| it.holds != Holds::Directory);
    if let Some((node, _)) =
        status.reports.iter().find(|(node, it)| runs_games(*node) && it.game_version < version)
    {
        return Some(format!("node {node} does not run it yet"));
    }
    let is_away = |node: &NodeId| !status.reports.contains_key(node);
    let shard = status
        .map
        .placements
        .iter()
        .position(|it| it.nodes().filter(is_away).count() > it.replicas.len() / 2)?;
    Some(format!(
        "most nodes of shard {shard} do not answer. If they are running, they and their gateways may have the earlier game"
    ))
}

/// Names a node that is in use, and is given no replicas for now.
fn obstacle_to_drain(status: &Status) -> Option<String> {
    status.map.nodes.iter().filter(|(_, member)| !member.draining).find_map(|(node, _)| {
        let why = match status.reports.get(node).map(|report| report.disk) {
            None => "it is silent",
            Some(Disk::Full) => "its disk is full or has failed",
            Some(Disk::Hung) => "its disk has hung",
            Some(Disk::Well | Disk::Slow) => return None,
        };
        Some(format!("node {node} takes no replicas, because {why}"))
    })
}

pub(crate) fn failure(response: Response) -> Error {
    Error::Failed(match response {
        Response::Failed(why) => why,
        other => format!("the node gave an answer that does not fit the order: {other:?}"),
    })
}
