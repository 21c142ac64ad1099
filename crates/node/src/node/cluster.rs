//! The node's part in the cluster: keeping its map fresh, hosting what the map gives it, joining, reporting to the
//! directory and obeying operators.
//!
//! Nothing else waits for any of this. A node carries on with the map on its disk for as long as it must.

use super::Node;
use crate::context::Loaded;
use crate::disk::{CheckpointJob, DiskOp, RecoveredGroup, WriteId};
use crate::gateway_roster::GatewayRoster;
use crate::replica::Replica;
use crate::scheduler::Scheduler;
use crate::time::Time;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use zonedb_format::fencing::Fencing;
use zonedb_format::map::{GatewayReport, Holds, Map, MapUpdate, Member};
use zonedb_format::operator::{DirectoryOrder, NodeReport, Order, REPORT_EVERY, Response};
use zonedb_format::replica::{GroupId, Origin};
use zonedb_format::replication::Item;
use zonedb_format::versions::Release;
use zonedb_format::{Message, Peer};
use zonedb_model::logic::{BeginLoading, LoadLogic, Loading, Logic};
use zonedb_model::schema::Game;
use zonedb_model::{Moment, NodeId, codec, rare};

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
/// A node that has not said for this long that it is loading a game has finished, or has stopped.
const PRELOADING_HEARD_FOR: Duration = Duration::from_millis(500);
const ALL_MOVED: &str = "every node of the cluster is at a new address, and the directory has yet to start. It waits \
    until the folders are known to be their nodes' latest: stop each node, run `zonedb adopt FOLDER --address ADDRESS`, \
    and start it again. To run a copy of a world, use `zonedb restore --from-folders` instead";

pub struct Cluster {
    load: LoadLogic,
    /// The last game that it was asked to publish, loaded. Loading may take so long that the order must be sent again.
    proposed: Option<(Arc<Game>, Box<dyn Logic>)>,
    begin_loading: Option<BeginLoading>,
    /// A game that it has been asked to publish, and the published game, while each is being loaded.
    trying_out: Option<(Arc<Game>, Loading)>,
    taking_up: Option<(Arc<Game>, Loading)>,
    /// A game that has failed while it was being tried out, until the next order to publish it has been told why.
    rejected: Option<(Arc<Game>, String)>,
    /// The node that waits for it to load a game.
    preload_asker: Option<NodeId>,
    /// Until when it waits for others to.
    preloads_until: Moment,
    /// The last game that it tried to load.
    game_tried: u64,
    /// If that failed: when it first did, and when to try again. Loading has a time limit, so a busy machine can fail.
    load_failure: Option<(Moment, Moment)>,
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
    gateway_roster: GatewayRoster,
}

impl Cluster {
    pub fn new(load: LoadLogic, saved_version: u64, unclaimed: BTreeMap<GroupId, RecoveredGroup>) -> Self {
        let never = Moment::default();
        let (saved_at, ask_at, report_at) = (never, never, never);
        Self {
            load,
            proposed: None,
            begin_loading: None,
            trying_out: None,
            taking_up: None,
            rejected: None,
            preload_asker: None,
            preloads_until: never,
            game_tried: 0,
            load_failure: None,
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
            self.save_map();
            self.load_game();
            self.end_staging();
            let damaged = self.recover_replicas();
            self.claimant().doubt_moved_disk();
            self.host_replicas();
            for group in damaged {
                match self.replicas.get_mut(group) {
                    Some(replica) => replica.keep_remains(),
                    None => Replica::erase(&mut self.context, group),
                }
            }
        }
    }

    fn save_map(&mut self) {
        let version = self.context.atlas.version();
        if std::mem::replace(&mut self.cluster.saved_version, version) != version {
            self.cluster.saved_at = self.context.now;
            self.cluster.first_map_write.get_or_insert(self.context.writes.next_id());
            self.context.writes.push(DiskOp::Map(codec::encode(self.context.map()).into()));
        }
    }

    /// Whether it would still have a map after a power cut.
    pub fn has_stored_map(&self) -> bool {
        self.cluster.first_map_write.is_some_and(|write| self.context.writes.is_synced(write))
    }

    /// Has the games after its first loaded in this way, so that it goes on with the last one meanwhile.
    pub fn load_later_games_with(&mut self, begin_loading: BeginLoading) {
        self.cluster.begin_loading = Some(begin_loading);
    }

    /// A node without a game waits for it, since it would otherwise be given zones to write that it cannot serve.
    fn begin_loading(&mut self, game: &Arc<Game>) -> Loading {
        let cluster = &mut self.cluster;
        if let Some((_, loading)) = cluster.trying_out.take_if(|(loading, _)| loading == game) {
            return loading;
        }
        let proposed = cluster.proposed.take_if(|(proposed, _)| proposed == game);
        let mut loaded = Some(match (proposed, &cluster.begin_loading) {
            (Some((_, logic)), _) => Ok(logic),
            (None, Some(begin_loading)) if self.context.game.is_some() => return begin_loading(game),
            (None, _) => (cluster.load)(game),
        });
        Box::new(move || loaded.take().map_or(Poll::Pending, Poll::Ready))
    }

    /// Loads a game that may be published. It loads one such game at a time.
    fn load_proposed(&mut self, game: &Arc<Game>) -> Poll<Result<(), String>> {
        let cluster = &self.cluster;
        if cluster.taking_up.is_some() || cluster.trying_out.as_ref().is_some_and(|(other, _)| other != game)
        {
            return Poll::Pending;
        }
        let mut loading = self.begin_loading(game);
        let loaded = loading();
        self.cluster.trying_out = loaded.is_pending().then(|| (game.clone(), loading));
        loaded.map_ok(|logic| self.cluster.proposed = Some((game.clone(), logic)))
    }

    /// Checks that a game loads, before it is published. Rows cannot go to a node that lacks their sender's game, so a slow
    /// game is not published until the other nodes have loaded it too.
    fn try_out(&mut self, game: &Arc<Game>) -> Result<(), Response> {
        let (me, now, was_idle) = (self.context.me(), self.context.now, self.cluster.trying_out.is_none());
        let loaded = match self.cluster.rejected.take_if(|(rejected, _)| rejected == game) {
            Some((_, error)) => Poll::Ready(Err(error)),
            None => self.load_proposed(game),
        };
        if was_idle && self.cluster.trying_out.is_some() {
            self.on_preloading();
            let others = Vec::from_iter(self.context.map().nodes.keys().copied().filter(|node| *node != me));
            others.into_iter().for_each(|node| self.context.post(node, Item::Preload(game.clone())));
        }
        match loaded {
            Poll::Ready(Err(error)) => Err(Response::Failed(format!("the game does not load: {error}"))),
            Poll::Ready(Ok(())) if now >= self.cluster.preloads_until => Ok(()),
            _ => Err(Response::Waiting("the nodes are still loading a game".into())),
        }
    }

    pub(super) fn preload(&mut self, asker: NodeId, game: &Arc<Game>) {
        if self.context.game.as_ref().is_some_and(|running| running.game != *game) {
            _ = self.load_proposed(game);
            self.cluster.preload_asker = Some(asker);
        }
    }

    pub(super) fn on_preloading(&mut self) {
        self.cluster.preloads_until = self.context.now + PRELOADING_HEARD_FOR;
    }

    /// At every tick.
    fn follow_loads(&mut self) {
        if self.cluster.taking_up.is_some() {
            self.load_game();
            if self.cluster.taking_up.is_none() {
                self.replicas.rouse_all(self.context.now);
            }
        }
        if let Some(game) = self.cluster.trying_out.as_ref().map(|(game, _)| game.clone())
            && let Poll::Ready(Err(error)) = self.load_proposed(&game)
        {
            self.cluster.rejected = Some((game, error));
        }
        self.cluster.preload_asker.take_if(|_| self.cluster.trying_out.is_none());
        if let Some(asker) = self.cluster.preload_asker {
            self.context.post(asker, Item::Preloading);
        }
    }

    fn load_game(&mut self) {
        let map = self.context.map();
        let (version, game, ticks_from) = (map.game_version, map.game.clone(), map.ticks_from);
        // A node that has been told to hold only the directory serves the shards that it has, until they have moved.
        let has_shards = || map.placements.iter().any(|it| it.nodes().any(|node| node == self.context.me()));
        let is_needed = self.context.config.holds != Holds::Directory || has_shards();
        self.context.game.iter_mut().for_each(|loaded| loaded.ticks_from = ticks_from);
        if !is_needed {
            (self.cluster.load_failure, self.cluster.taking_up) = (None, None);
        } else if self.cluster.game_tried != version {
            let earlier = self.cluster.taking_up.take().filter(|(loading, _)| *loading == game);
            let mut loading = earlier.map_or_else(|| self.begin_loading(&game), |(_, loading)| loading);
            let Poll::Ready(loaded) = loading() else {
                return self.cluster.taking_up = Some((game, loading));
            };
            self.cluster.game_tried = version;
            let (now, failure) = (self.context.now, self.cluster.load_failure.take());
            match loaded {
                Ok(logic) => {
                    let scheduler = Scheduler::new(logic, self.context.now);
                    self.context.game = Some(Loaded { version, game, ticks_from, scheduler });
                    self.context.index_shared_again();
                }
                Err(error) => {
                    tracing::error!(version, error, "cannot load the game, so keeping the last one");
                    let since = failure.map_or(now, |(since, _)| since);
                    self.cluster.load_failure = Some((since, now + (now - since).max(REPORT_EVERY)));
                }
            }
        }
    }

    /// Returns the groups of which the disk has something that is not a whole replica.
    fn recover_replicas(&mut self) -> Vec<GroupId> {
        let mut damaged = Vec::new();
        for (group, disk) in std::mem::take(&mut self.cluster.unclaimed) {
            let was_erased = disk.state.is_none() && disk.records.is_empty() && !disk.corrupt;
            let origin = Origin::of(disk.state.as_deref());
            let is_foreign = origin.as_ref().is_some_and(|it| it.history != self.context.map().world.history);
            let on_map = self.context.map().placement_of(group.into()).is_some();
            let recover = || match origin {
                Some(origin) => Replica::restored(&mut self.context, group, &origin, disk),
                None => Replica::recover(&mut self.context, group, disk),
            };
            match (on_map && !is_foreign).then(recover) {
                Some(Ok(mut replica)) => {
                    if self.context.trust.is_adopted() {
                        replica.drive(&mut self.context, |consensus, host| consensus.adopt(host));
                    }
                    self.context.peers.clock.recall(replica.last_stamp());
                    self.replicas.insert(group, replica);
                }
                None if is_foreign => Replica::erase(&mut self.context, group),
                _ => {
                    if !was_erased {
                        rare!("node: a damaged replica was erased");
                        tracing::warn!(%group, "a replica's files are damaged or missing, so it will be mended from the others");
                    }
                    damaged.push(group);
                }
            }
        }
        damaged
    }

    fn host_replicas(&mut self) {
        let node = &mut self.context;
        for group in self.replicas.groups() {
            if self.replicas.get(group).is_some_and(|replica| node.is_retired(group, replica.id)) {
                self.replicas.remove(group).expect("it was there just now").delete(node);
            }
        }
        let mut missing = Vec::new();
        for (group, placement) in node.map().groups() {
            let mut group_members = placement.replicas.iter().chain(&placement.leaving);
            let mine = group_members.find(|(_, host)| *host == node.me());
            missing.extend(
                mine.filter(|_| self.replicas.get(group.into()).is_none()).map(|(id, _)| (group, *id)),
            );
        }
        for (group, id) in missing {
            self.replicas.insert(group.into(), Replica::empty(node, group.into(), id));
        }
        self.replicas.rouse_all(node.now);
    }

    /// `node` has said that it has `version`.
    pub(super) fn ask_for_map(&mut self, node: NodeId, version: u64) {
        let have = self.context.atlas.version();
        if version > have && self.context.now >= self.cluster.ask_at {
            self.cluster.ask_at = self.context.now + ASK_EVERY;
            self.context.send(Peer::Node(node), Message::MapWanted { have });
        }
    }

    /// Whether its map is as new as the directory's writer said that it should be. Until then it may not know of all
    /// its replicas. Another node's word would not do, since that node's map may be just as old.
    pub fn has_confirmed_map(&self) -> bool {
        self.cluster.version_to_reach.is_some_and(|version| version <= self.context.atlas.version())
    }

    fn ask_a_seed(&mut self) {
        if self.context.config.seeds > 0 {
            self.cluster.asked_seeds = (self.cluster.asked_seeds + 1) % self.context.config.seeds;
            let have = self.context.atlas.version();
            self.context.send(Peer::Seed(self.cluster.asked_seeds), Message::MapWanted { have });
        }
    }

    /// At every tick.
    pub(super) fn keep_in_touch(&mut self) {
        let now = self.context.now;
        if self.map().is_some() && now - self.cluster.saved_at >= SAVE_WITHIN {
            self.save_map();
        }
        if self.cluster.load_failure.is_some_and(|(_, again)| now >= again) {
            self.cluster.game_tried = 0;
            self.load_game();
            self.replicas.rouse_all(now);
        }
        self.follow_loads();
        if self.is_directory_silent() {
            self.doubt_map();
            // Nothing would say when they are back.
            self.row_search().set_stopped(Vec::new());
        }
        if now < self.cluster.report_at {
            return;
        }
        self.cluster.report_at = now + ANSWER_WITHIN;
        if self.map().is_none() {
            return self.ask_a_seed();
        }
        if let Some(silent) = self.cluster.awaited.take() {
            self.context.guess_again(GroupId::DIRECTORY, silent);
            self.ask_a_seed();
        }
        self.report_to_directory();
    }

    fn report_to_directory(&mut self) {
        let (me, now) = (self.context.me(), self.context.now);
        let (report, join) = (self.report(), self.join_order());
        if let Some(planner) = self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            join.into_iter().for_each(|order| planner.on_order(Peer::Node(me), 0, order));
            let map_version = report.map_version;
            planner.on_node_report(now, report);
            let stopped = planner.stopped_shards(now, self.context.map().world.grid);
            self.row_search().set_stopped(stopped);
            self.claimant().ask_who_has_returned(me);
            self.cluster.report_at = now + self.report_every();
            return self.hear_directory(map_version, self.is_directory_stalled());
        }
        let writer = self.directory_writer().expect("the directory is on the map");
        self.cluster.awaited = Some(writer);
        if writer != me {
            if join.is_some() {
                let join = Fencing::Join(self.context.peers.badge.incarnation, self.member());
                self.context.send(Peer::Node(writer), Message::Fencing(join));
            }
            self.context.send(Peer::Node(writer), Message::NodeReport(report.into()));
            self.claimant().ask_who_has_returned(writer);
        }
    }

    /// A world's first game waits until the directory has heard of every shard's writer.
    fn report_every(&self) -> Duration {
        if self.context.map().game_version == 0 { ANSWER_WITHIN } else { REPORT_EVERY }
    }

    fn directory_writer(&self) -> Option<NodeId> {
        self.hint(GroupId::DIRECTORY).or(self.context.writer_of(GroupId::DIRECTORY))
    }

    /// `None` if the map has this node as it is.
    fn join_order(&self) -> Option<DirectoryOrder> {
        let config = &self.context.config;
        let listed = self.context.map().nodes.get(&config.id);
        let as_it_is = listed.is_some_and(|it| it.lists(&self.member()));
        (!as_it_is).then(|| DirectoryOrder::Join(config.id, self.member()))
    }

    fn member(&self) -> Member {
        let config = &self.context.config;
        let host = config
            .kernel
            .clone()
            .map(|kernel| zonedb_format::map::Host { name: config.machine.clone(), kernel });
        Member { host: host.map(Box::new), ..Member::new(&config.address, &config.machine, config.holds) }
    }

    fn report(&self) -> NodeReport {
        let node = &self.context;
        let mut replicas: Vec<_> = self.replicas.iter().map(|replica| replica.report(node)).collect();
        replicas.sort_unstable_by_key(|replica| replica.group);
        NodeReport {
            run_times: Box::new(self.context.accounts.run_times().collect()),
            trimmed: Box::default(),
            migrations: Box::default(),
            backup: self.backup_report().map(Box::new),
            heaviest: node.accounts.heaviest(),
            id: node.me(),
            release: Release::running(),
            map_version: node.atlas.version(),
            game_version: node.game_version(),
            shared_version: node.shared.version(),
            disk: node.writes.condition(node.now),
            is_damaged: self.is_damaged,
            is_slow: self.slowness.is_slow,
            missing_gateways: self.cluster.gateway_roster.missing(node.now),
            cut_links: self.cut_links(),
            unreached: self.unreached(),
            lacks_clock: super::roll_call::lacks_clock(&self.context, &self.replicas),
            roll_call: self.roll_call.awaited(node, &self.replicas).into(),
            clock_doubt: node.time.doubt().filter(|_| node.time.is_doubt_lasting()).map(Box::new),
            is_joining: self.map().is_some() && self.join_order().is_some(),
            stopping: self.stopping_since.is_some() && !node.writes.has_failed(),
            replicas,
        }
    }

    pub(super) fn on_report_taken(&mut self, from: NodeId, map_version: u64, is_stalled: bool) {
        if self.cluster.awaited.take_if(|awaited| *awaited == from).is_some() {
            self.cluster.report_at = self.context.now + self.report_every();
        }
        // An answer that comes too late to be awaited counts too, or a far node would doubt the map for ever.
        self.hear_directory(map_version, is_stalled);
        self.ask_for_map(from, map_version);
    }

    fn hear_directory(&mut self, map_version: u64, is_stalled: bool) {
        if self.is_directory_silent() || self.cluster.version_to_reach.is_none() {
            self.cluster.version_to_reach = Some(map_version);
        }
        self.cluster.report_taken_at = self.context.now;
        self.cluster.gateway_roster.hear_directory(self.context.now, map_version);
        if is_stalled {
            self.doubt_map();
        }
    }

    pub(super) fn is_directory_silent(&self) -> bool {
        self.context.now - self.cluster.report_taken_at > DIRECTORY_SILENT_AFTER
    }

    fn doubt_map(&mut self) {
        self.context.gateways.doubt_map(self.context.now + DIRECTORY_INFORMED_AFTER);
    }

    /// Whether the directory cannot commit, and so keeps a gateway off the map. A stall with none to list misleads nobody.
    fn is_directory_stalled(&self) -> bool {
        let directory = self.replicas.get(GroupId::DIRECTORY);
        directory.is_some_and(|it| it.is_stalled(self.context.now) && it.has_gateway_to_list(&self.context))
    }

    pub(super) fn on_response(&mut self, from: NodeId, response: Response) {
        match response {
            Response::NotWriter(Some(writer)) if self.cluster.awaited == Some(from) => {
                self.context.writers.insert(GroupId::DIRECTORY, writer);
                (self.cluster.awaited, self.cluster.report_at) = (None, self.context.now);
            }
            Response::Done { map_version } => self.ask_for_map(from, map_version),
            Response::Failed(why) => tracing::error!(why, "the directory will not let this node join"),
            _ => {}
        }
    }

    pub(super) fn on_node_report(&mut self, from: NodeId, report: NodeReport) {
        let answer = match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            Some(planner) => {
                planner.on_node_report(self.context.now, report);
                Message::ReportTaken {
                    stopped: planner.stopped_shards(self.context.now, self.context.map().world.grid),
                    map_version: self.context.atlas.version(),
                    is_stalled: self.is_directory_stalled(),
                }
            }
            None => {
                Message::Response { ticket: 0, response: Response::NotWriter(self.hint(GroupId::DIRECTORY)) }
            }
        };
        self.context.send(Peer::Node(from), answer);
    }

    /// A report is passed on once at most, so that it cannot go round in circles.
    pub(super) fn on_gateway_report(&mut self, from: Peer, report: GatewayReport) {
        if let Some(planner) = self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
            planner.on_gateway_report(self.context.now, report);
        } else if let Peer::Gateway(_) = from
            && let Some(writer) = self.directory_writer().filter(|writer| *writer != self.context.me())
        {
            self.context.send(Peer::Node(writer), Message::GatewayReport(report));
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
            Order::ReadShared(wanted) => Response::Shared(self.context.shared_page(wanted)),
            Order::Introduce if self.context.lists_vacated_replicas() => Response::Failed(ALL_MOVED.into()),
            Order::Introduce => Response::Introduced {
                node: self.context.me(),
                member: self.member(),
                release: Release::running(),
                map_version: self.context.atlas.version(),
            },
            Order::Directory(DirectoryOrder::Publish { ref game, .. })
                if self.context.game.as_ref().is_none_or(|running| running.game != *game)
                    && let Err(response) = self.try_out(game) =>
            {
                response
            }
            Order::AcceptTime => {
                let accepted = self.context.with_time(Time::accept).then_some(self.context.wall);
                Response::Clock { accepted, doubt: self.context.time.doubt() }
            }
            Order::Backup(order) => self.on_backup_order(order),
            Order::Found(map) => self.on_found(*map),
            Order::Override { mut without } => {
                without.retain(|node| *node != self.context.me());
                self.context.trust.waive(&without);
                self.context.trust.store(&mut self.context.writes);
                self.roll_call.stop_waiting_for(&without);
                self.replicas.rouse_all(self.context.now);
                Response::Done { map_version: self.context.atlas.version() }
            }
            Order::Directory(order)
                if let Some(directory) = self.replicas.get(GroupId::DIRECTORY)
                    && let Some(answer) = directory.answer_from_commands(&order) =>
            {
                answer
            }
            Order::Directory(order) => {
                match self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner) {
                    Some(planner) => return planner.on_order(from, ticket, order),
                    None => Response::NotWriter(self.hint(GroupId::DIRECTORY)),
                }
            }
        };
        self.context.send(from, Message::Response { ticket, response });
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
