//! The node itself: its inputs, its poll, and its life from start to stop.

mod addresses;
mod backup;
mod cluster;
mod disk_judge;
mod functions;
mod games;
mod grey;
mod identity;
mod presence;
mod roll_call;
mod routing;
mod searching;
mod staging;
pub(crate) mod stopping;

pub use functions::function_report;
pub use identity::Fenced;

use crate::api::{Config, Effect, Metrics};
use crate::context::NodeContext;
use crate::disk::{CheckpointJob, DiskOp, Recovered, WriteId};
use crate::incarnations::Incarnations;
use crate::replica::Replica;
use crate::replicas::Replicas;
use crate::rounds::Beat;
use crate::time::{Time, Undated};
use crate::trust::Trust;
use bytes::Bytes;
use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::feed::Outline;
use zonedb_format::map::{Atlas, Map};
use zonedb_format::memory::Memory;
use zonedb_format::operator::{Disk, Order, Response, Role, Stall};
use zonedb_format::replica::GroupId;
use zonedb_format::replication::Health;
use zonedb_format::request::{Ask, Decline, Presence, Request};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::logic::LoadLogic;
use zonedb_model::usage::Cost;
use zonedb_model::{
    FastMap, FastSet, GatewayId, Moment, Position, ShardId, Spans, Timestamp, codec, prefetch, rare,
};
use zonedb_shard::Rows;

const TICK: Duration = Duration::from_millis(50);

const CATCH_UP_BYTES_PER_TICK: usize = 2 << 20;
const APPLIES_PER_POLL: usize = 4000;
const FEED_BYTES_PER_MICROSECOND: usize = 100;
const FEED_BYTES_MAX: usize = 512 << 10;
/// About a fifth of a millisecond's work, which is as long as a feed snapshot may keep a quick commit waiting.
const FEED_BYTES_PER_POLL: usize = 32 << 10;

/// A node is given no writers for this long after its start.
const WARM_UP: Duration = Duration::from_millis(500);
/// A gateway is told of new writers for this long after its last ping.
const AUDIENCE_FOR: Duration = Duration::from_secs(2);
const WAITS_FOR_ID: &str = "the node's id was last used at another address. It waits to hear from a node that has stayed \
    where it was, or from every other node if all have moved. Start the missing nodes, and list every node's address in \
    --join. If all have moved and some are gone for good, stop the rest, run `zonedb adopt FOLDER --address ADDRESS \
    --no-disk-was-restored` on their latest folders, start them, and name the lost ones in `zonedb stop-waiting`";

/// Adds what a budget has earned between two ticks. A budget holds one tick's worth at most, rounded up.
fn refill(budget: usize, per_second: u64, last_tick: Moment, now: Moment) -> usize {
    let earned_by = |at: Moment| u128::from(at.0) * u128::from(per_second) / 1_000_000;
    let most = (TICK.as_micros() * u128::from(per_second)).div_ceil(1_000_000);
    (budget as u128 + earned_by(now).saturating_sub(earned_by(last_tick))).min(most) as usize
}

pub struct Node {
    context: NodeContext,
    replicas: Replicas,
    cluster: cluster::Cluster,
    games: games::GameLoader,
    identity: identity::Identity,
    addresses: addresses::Addresses,
    backup: backup::Backup,
    staging: staging::Staging,
    roll_call: roll_call::RollCall,
    slowness: grey::Slowness,
    /// When each gateway last pinged.
    audience: FastMap<GatewayId, Moment>,
    /// The ends of connections that other nodes have relayed.
    closings: Undated<Presence>,
    /// Whether it has no time for more players. Gateways are told, and keep newcomers waiting if most nodes say so.
    pub(crate) is_full: bool,
    /// Whether this turn has left requests in the backlog.
    pub(crate) has_backlog: bool,
    last_poll: Moment,
    last_tick: Moment,
    tick_at: Moment,
    stopping: Option<stopping::Stopping>,
    stopped: bool,
    is_damaged: bool,
    memory: Memory,
}

impl Node {
    /// A node with no map waits for one from its seeds, or for `found`. It never founds by itself.
    pub fn new(config: Config, recovered: Recovered, load: LoadLogic, now: Moment, wall: Timestamp) -> Self {
        let map = recovered.map.as_deref().and_then(|bytes| codec::decode(bytes).ok());
        let mut context = NodeContext::new(config, map.map(Atlas::new).unwrap_or_default(), now, wall);
        context.busy_until = now + WARM_UP;
        context.incarnations = Incarnations::restore(recovered.incarnations.as_deref());
        context.trust = Trust::restore(&recovered);
        let confirmed_time = context.trust.record.confirmed_time;
        context.with_time(|time| time.recall(confirmed_time));
        let identity = identity::Identity::new(context.random.random());
        let cluster = cluster::Cluster::new(context.atlas.version(), recovered.groups);
        context.peers.clock.give_way_to(context.trust.timeline);
        let roll_call = roll_call::RollCall::new(context.random.random());
        let mut node = Self {
            context,
            replicas: Replicas::default(),
            cluster,
            games: games::GameLoader::new(load),
            identity,
            addresses: addresses::Addresses::default(),
            backup: backup::Backup::default(),
            staging: staging::Staging::default(),
            roll_call,
            slowness: grey::Slowness::default(),
            audience: FastMap::default(),
            closings: Undated::default(),
            is_full: false,
            has_backlog: false,
            last_poll: now,
            last_tick: now,
            tick_at: now,
            stopping: None,
            stopped: false,
            is_damaged: false,
            memory: Memory::default(),
        };
        if node.map().is_some() {
            node.claimant().seek_id(true);
        }
        node.follow_map();
        node
    }

    /// Founds a cluster with its first map. It is done once, on one node, and the others learn of it.
    /// Returns false, and does nothing, if this node has a map already.
    pub fn found(&mut self, now: Moment, map: Map) -> bool {
        self.context.set_time(now);
        self.take_first_map(map)
    }

    /// A request runs at once, so a machine that can be paused goes through [`crate::load::LoadControl::receive`].
    pub fn on_message(&mut self, now: Moment, from: Peer, message: Message) {
        if let Some((from, message)) = self.unwrap(now, from, message) {
            self.on_unwrapped(now, from, message);
        }
    }

    pub(crate) fn on_unwrapped(&mut self, now: Moment, from: Peer, message: Message) {
        self.context.set_time(now);
        if self.identity.may_take(&self.context, from, &message) {
            self.route(from, message);
        } else if let (Peer::Operator(_), Message::Order { ticket, order: Order::Introduce }) =
            (from, message)
        {
            self.context
                .send(from, Message::Response { ticket, response: Response::Failed(WAITS_FOR_ID.into()) });
        }
    }

    /// Part of a large message has come from this peer, which is therefore alive.
    pub fn on_progress(&mut self, now: Moment, from: Peer) {
        self.context.set_time(now);
        self.context.detours.hear(now, from, &Message::Busy);
        if let Peer::Node(from) = from {
            self.context.peers.on_progress(from);
        }
    }

    /// A connection to this node was refused, so its process has ended, unless a third node still reaches it.
    pub fn on_absent(&mut self, now: Moment, node: zonedb_model::NodeId) {
        self.context.set_time(now);
        if self.context.detours.relay(Peer::Node(node)).is_none() {
            self.context.peers.on_absent(node);
            self.context.time.on_absent(node);
        }
    }

    /// How long its entries have taken to commit.
    pub(crate) fn commit_times(&self) -> &Spans {
        &self.context.metrics.commit_time
    }

    pub(crate) fn time(&mut self) -> &mut Time {
        &mut self.context.time
    }

    /// The same as [`Node::on_message`] for a request, but it returns what the request cost. A call has come by
    /// `came_by`.
    pub fn run_request(&mut self, now: Moment, came_by: Moment, from: Peer, request: &Request) -> Cost {
        self.context.set_time(now);
        // The echo shows only that a lagging clock has passed the call's arrival, so nothing may be taken from it.
        if matches!(request.ask, Ask::Call(_)) && !self.context.peers.clock.is_catching_up(now) {
            self.context.backdating = self.context.rounds.backdating(now - came_by);
        }
        let cost = if self.identity.may_serve() { self.on_request(from, request) } else { Cost::default() };
        self.context.backdating = Duration::ZERO;
        cost
    }

    /// How much more time the request's caller can take, and still have used far less than one in `callers` parts of what
    /// its zone has.
    pub fn light_time(&self, request: &Request, callers: usize) -> Duration {
        let accounts = &self.context.accounts;
        request.identity().map_or(Duration::ZERO, |it| accounts.light_time(it, request.shard, callers))
    }

    /// Declines a request that the driver has no room to queue.
    pub fn turn_away(&mut self, from: Peer, request: &Request) {
        self.context.metrics.requests += 1;
        self.decline(from, request, Decline::Overloaded);
    }

    /// A node proposes for all its writers together, about once in this time at most. So a lone call is proposed at once.
    pub fn set_round(&mut self, round: Duration) {
        self.context.rounds.set_length(round);
        let now = self.context.now;
        let offset = self.context.peers.clock.read(now).map_or(0, |it| it.stamp.0.wrapping_sub(now.0));
        self.context.time.set_beat(Beat { length: round, offset });
    }

    /// Says which requests are about to come, so that their rows are fetched from memory together.
    pub fn expect<'a>(&self, requests: impl Iterator<Item = &'a Request> + Clone) {
        // Each pass reads what the one before has fetched, so that the misses of all the requests overlap.
        requests.clone().for_each(prefetch);
        let calls = requests.filter_map(|request| match &request.ask {
            Ask::Call(call) => Some((self.replicas.get(request.shard.into())?.shard()?, call)),
            _ => None,
        });
        for (shard, call) in calls.clone() {
            prefetch(call.args.view().bytes());
            shard.expect_call(call.row);
            self.context.accounts.expect(call.id.caller);
        }
        calls.for_each(|(shard, call)| shard.expect_outcomes(call));
    }

    /// Names the peers that are not keeping up with what they are sent. Their feed snapshots and backlogs wait.
    pub fn set_congested(&mut self, peers: &FastSet<Peer>) {
        self.context.backfills.congested.clone_from(peers);
        let behind_them =
            self.context.detours.iter().filter(|(_, relay)| peers.contains(&Peer::Node(*relay)));
        self.context.backfills.congested.extend(behind_them.map(|(peer, _)| peer));
    }

    /// This write and all before it are durable.
    pub fn on_synced(&mut self, now: Moment, id: WriteId) {
        self.context.set_time(now);
        for group in self.context.writes.on_synced(id) {
            self.replicas.give(group, now, |replica| replica.on_synced(&mut self.context));
        }
        self.answer_deferred_inquiries();
    }

    /// The checkpoint is durable. `bytes` is what the job encoded.
    pub fn on_checkpointed(&mut self, now: Moment, group: GroupId, bytes: Bytes) {
        self.context.set_time(now);
        self.context.checkpointing.remove(&group);
        if !self.stager().on_staged_checkpoint(group, &bytes)
            && let Some(replica) = self.replicas.touch(group)
        {
            replica.on_checkpointed(&mut self.context, bytes);
        }
    }

    /// The group's checkpoint can no longer be read. If it cannot be written again just now, say so again later.
    pub fn on_checkpoint_damaged(&mut self, now: Moment, group: GroupId) {
        self.context.set_time(now);
        if let Some(replica) = self.replicas.touch(group) {
            replica.rewrite_checkpoint(&mut self.context);
        }
    }

    /// Says whether the disk has damaged or missing files that have not been written again yet. Operators are told.
    pub fn set_damaged(&mut self, is_damaged: bool) {
        self.is_damaged = is_damaged;
    }

    /// Says what its process has, for operators.
    pub fn set_memory(&mut self, memory: Memory) {
        self.memory = memory;
    }

    /// What `set_damaged` last said.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// While its disk is nearly full, a node hands over its writers and takes no new entries. It goes on taking
    /// checkpoints and trimming, which a failed disk would not let it, so the room comes back as its log expires.
    pub fn set_cramped(&mut self, now: Moment, is_cramped: bool) {
        self.context.set_time(now);
        if std::mem::replace(&mut self.context.writes.is_cramped, is_cramped) != is_cramped {
            self.context.writes.cramped_since = self.context.now;
        }
        self.replicas.rouse_all(now);
    }

    /// Says how many bytes a new checkpoint may take. A larger snapshot is not fetched, since storing it would fail the disk.
    /// `spare` is how much the log may grow before the disk is cramped.
    pub fn set_room(&mut self, bytes: u64, spare: u64) {
        (self.context.writes.room, self.context.writes.spare_room) = (Some(bytes), Some(spare));
    }

    pub fn is_cramped(&self) -> bool {
        self.context.writes.is_cramped
    }

    /// Whether its report says that the disk is full, failing or hung.
    pub fn is_disk_useless(&self) -> bool {
        matches!(self.context.writes.reported_condition(self.context.now), Disk::Full | Disk::Hung)
    }

    /// A write, sync or checkpoint failed. The driver carries out no later one. This node hands over its writers
    /// and from then on only turns askers away. Keep driving it until it `has_stopped` and the disk works again,
    /// and then replace it with a new one, from what the disk really holds.
    pub fn on_disk_failed(&mut self, now: Moment) {
        rare!("node: the disk failed");
        self.context.writes.fail();
        // The failure may be over before a report is due.
        self.cluster.report_soon();
        self.begin_shutdown(now);
    }

    /// Hands over writers, has voters that are down demoted, and sends readers elsewhere.
    pub fn begin_shutdown(&mut self, now: Moment) {
        self.context.set_time(now);
        self.stopping.get_or_insert(stopping::Stopping::new(now));
        self.tick_at = now;
    }

    /// After `begin_shutdown` or `on_disk_failed`: it has handed over all that it could, and stored what it has heard.
    pub fn has_stopped(&self) -> bool {
        let node = &self.context;
        let is_overdue = self.stopping.as_ref().is_some_and(|it| it.is_overdue(node.now));
        self.stopped && (is_overdue || node.writes.has_failed() || node.trust.is_stored(&node.writes))
    }

    /// Takes over what `earlier` knew and could not store. That is the node which this one replaces after its disk had failed.
    /// The driver must have checked that the disk has all that `earlier` had synced.
    pub fn inherit(&mut self, earlier: &Self) {
        self.claimant().inherit(earlier);
        self.context.trust.inherit(&earlier.context.trust);
        self.context.named.clone_from(&earlier.context.named);
        self.context.peers.clock.inherit(&earlier.context.peers.clock);
        self.context.with_time(|time| time.inherit(&earlier.context.time));
    }

    /// Takes a reading of both clocks. Call it between receiving input and giving it to the node, which would otherwise run
    /// it by the time of the last `poll`, however long the machine has stood still since.
    pub fn read_clocks(&mut self, now: Moment, wall: Timestamp) {
        self.context.set_time(now);
        self.context.with_time(|time| time.read(wall));
    }

    /// Does what is due, and returns when it next has something to do.
    pub fn poll(&mut self, now: Moment, wall: Timestamp) -> Moment {
        self.read_clocks(now, wall);
        self.context.peers.clock.settle(now);
        self.refill_budgets();
        self.context.game.iter_mut().for_each(|game| game.scheduler.begin_poll(now));
        if now >= self.tick_at {
            self.tick();
        }
        let watch_at = now + self.context.peers.watch();
        if self.context.peers.take_changed() | self.context.time.take_changed() {
            self.replicas.rouse_all(now);
        }
        self.replicas.ring_alarms(now);
        self.take_closings();

        let entries = self.context.metrics.entries;
        if self.context.time.take_round_echo() {
            self.context.rounds.on_echoed(now);
        }
        let has_backlog = self.has_backlog;
        let round_due_at =
            |node: &NodeContext| node.rounds.due_at(node.time.awaits_round_echo(), has_backlog);
        self.context.is_round_due = now >= round_due_at(&self.context);
        if self.context.is_round_due {
            self.replicas.begin_round();
        }
        self.route_loopback();
        self.replicas.advance(&mut self.context);
        // A commit in one shard may have posted envelopes to another on this node.
        self.route_loopback();
        self.follow_map();
        let backfill_at = self.replicas.backfill(&mut self.context);
        let extract_at = self.replicas.follow_shared_tables(&mut self.context);
        self.replicas.advance(&mut self.context);
        if self.context.metrics.entries > entries {
            self.context.rounds.on_proposed(now);
        }

        self.context.game.iter_mut().for_each(|game| game.scheduler.end_poll());
        self.flush();
        let ask_at = self.context.time.ask_at();
        let round_at = self.replicas.awaits_round().then(|| round_due_at(&self.context));
        let alarms =
            [self.replicas.next_alarm(), backfill_at, extract_at, ask_at, round_at].into_iter().flatten();
        let due = alarms.fold(self.tick_at.min(watch_at), Moment::min);
        if self.context.loopback.is_empty() && !self.needs_poll() { due.max(now) } else { now }
    }

    /// Whether scripts have run for so long that the node must be polled before it is given another request.
    pub fn needs_poll(&self) -> bool {
        self.context.game.as_ref().is_some_and(|game| game.scheduler.is_slice_used())
    }

    fn refill_budgets(&mut self) {
        let budgets = &mut self.context.budgets;
        let elapsed = self.context.now - std::mem::replace(&mut self.last_poll, self.context.now);
        let earned = elapsed.min(TICK).as_micros() as usize * FEED_BYTES_PER_MICROSECOND;
        budgets.feed_bytes = (budgets.feed_bytes + earned).min(FEED_BYTES_MAX);
        // A busy node polls seldom. With the least slice it could not keep up with teleports, let alone a dead gateway.
        budgets.feed_slice = (earned / 2).max(FEED_BYTES_PER_POLL);
        budgets.applies = APPLIES_PER_POLL;
        budgets.earlier_walkers = std::mem::take(&mut budgets.walkers);
    }

    fn tick(&mut self) {
        let node = &mut self.context;
        let now = node.now;
        self.tick_at = Moment(now.0 - now.0 % TICK.as_micros() as u64) + TICK;
        node.budgets.catch_up_bytes.set(CATCH_UP_BYTES_PER_TICK);
        let last_tick = std::mem::replace(&mut self.last_tick, now);
        node.budgets.handovers =
            refill(node.budgets.handovers, node.config.limits.handovers_per_second, last_tick, now);
        node.budgets.demotions =
            refill(node.budgets.demotions, node.config.limits.demotions_per_second, last_tick, now);
        node.writes.watch(now, last_tick);
        if !self.stopped && self.replicas.iter().next().is_some() {
            node.writes.probe(now);
        }
        self.backup.review(node, &self.replicas, self.memory);
        let retained = |it: &Replica| it.log().bytes() - it.checkpoints.bytes_for_backup(it.log());
        node.accounts.tick(now, || self.replicas.iter().map(retained).sum());
        self.audience.retain(|_, pinged| now - *pinged < AUDIENCE_FOR);
        node.detours.tick(now);
        if self.slowness.judge(&self.context) {
            self.cluster.report_soon();
        }
        self.judge_health();
        // Nodes that share no group have the directory's writer in common.
        if let Some(node) = self.context.writer_of(GroupId::DIRECTORY) {
            self.context.peers.keep_time_with(node);
        }
        self.context.review_time();
        self.context.peers.tick(&mut self.context.effects);
        if !self.identity.is_held() {
            self.claimant().probe();
            if self.identity.is_held() {
                self.follow_map();
            }
        }
        if self.identity.is_held() && !self.stopped {
            self.disk_judge().tick();
        }
        if self.identity.is_held() || self.map().is_none() {
            self.addresses.announce(&mut self.context);
            self.keep_in_touch();
            self.clock_seeker().seek_clock();
            self.row_search().search();
            self.replicas.share_quota_violations(&mut self.context);
            self.context.tend_shared();
        }
        let is_map_confirmed = self.has_confirmed_map();
        if let Some(map) = self.context.atlas.map() {
            self.context.gateways.forget_dead(now, map, is_map_confirmed);
        }
    }

    fn judge_health(&mut self) {
        let node = &mut self.context;
        if !self.stopped && self.stopping.as_mut().is_some_and(|it| it.tick(node, &self.replicas)) {
            self.stopped = true;
            node.trust.store_news(&mut node.writes);
        }
        let health = if self.stopped {
            Health::Gone
        } else if self.stopping.is_some()
            || node.writes.condition(node.now) != Disk::Well
            || node.is_listed_elsewhere()
            || self.slowness.is_failing
            || self.games.is_taking_up()
        {
            Health::Unwell
        } else if node.now < node.busy_until
            || self.slowness.backoff.is_waiting(node.now)
            || node.lacks_shared_tables()
        {
            Health::Busy
        } else {
            Health::Well
        };
        node.peers.badge.is_blocked = node.writes.is_blocked(node.now);
        node.peers.badge.sync_time = node.writes.sync_time();
        let before = std::mem::replace(&mut node.peers.badge.health, health);
        if health != before && health >= Health::Unwell {
            tracing::info!(?health, disk = ?node.writes.condition(node.now), "giving up writers and feeds");
            self.replicas.rouse_all(node.now);
        }
    }

    /// Turns what the inputs so far have left to write and to send into effects. A poll does this too.
    pub fn flush(&mut self) {
        let node = &mut self.context;
        node.incarnations.take_unsaved().into_iter().for_each(|op| node.writes.push(op));
        if let Some(write) = node.writes.flush(node.now) {
            node.effects.push(Effect::Write(write));
        }
        node.ask_for_echoes();
        node.peers.flush(&mut node.effects);
        if !node.began_writing.is_empty() {
            let shards = std::mem::take(&mut node.began_writing);
            // A gateway that has had no use for this node until now is the one that most needs to know.
            let listed = node.atlas.map().into_iter().flat_map(|map| map.gateways.keys());
            let processes: BTreeSet<_> = self.audience.keys().chain(listed).map(|it| it.process()).collect();
            for gateway in processes {
                node.send(Peer::Gateway(gateway), Message::Writing(shards.clone()));
            }
        }
    }

    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.take_detours();
        self.context.effects.drain(..)
    }

    pub fn map(&self) -> Option<&Map> {
        self.context.atlas.map()
    }

    /// What a reader with this feed filter sees of a shard, as far as this node's replica has committed and applied it.
    pub fn feed_snapshot(&self, shard: ShardId, feed_filter: FeedFilter) -> Option<(Outline, Rows)> {
        let (outline, rows, _) = self.replicas.get(shard.into())?.shard()?.feed_snapshot(feed_filter);
        Some((outline, rows))
    }

    /// Whether any of its shards has sent a message or a row that has not been acknowledged.
    pub fn has_envelopes_under_way(&self) -> bool {
        self.replicas
            .iter()
            .filter_map(|replica| replica.shard())
            .any(|shard| !shard.destinations().is_empty())
    }

    /// Whether any of the shards that it writes has rows that have yet to have their turn to migrate.
    pub fn has_rows_to_migrate(&self) -> bool {
        let shards = self.replicas.iter().filter_map(|replica| replica.shard()?.migration_progress());
        shards.flat_map(|(_, tables)| tables).any(|table| table.waiting > 0)
    }

    /// The version of its copy of the shared tables, if it has one.
    pub fn shared_version(&self) -> Option<Position> {
        self.context.shared.version()
    }

    /// It is on a map that the directory has confirmed, and every replica has caught up and knows a writer.
    pub fn is_ready(&self) -> bool {
        self.has_confirmed_map() && self.has_caught_up()
    }

    fn has_caught_up(&self) -> bool {
        self.map().is_some_and(|map| map.nodes.contains_key(&self.context.me()))
            && self.identity.is_held()
            && self.stopping.is_none()
            && !self.context.lacks_shared_tables()
            && !roll_call::lacks_clock(&self.context, &self.replicas)
            && self.replicas.iter().all(|replica| matches!(replica.role(), Role::Writer | Role::Follower))
    }

    /// What would put all that it holds, but for checkpoints, in an empty log. Ask once it `has_stopped`, or just after a
    /// [`Node::flush`], when that log would be the same as one that had been given all its writes.
    pub fn transcribe(&self) -> Vec<DiskOp> {
        let map = self.map().map(|map| DiskOp::Map(codec::encode(map).into()));
        let own =
            map.into_iter().chain([self.context.incarnations.transcribe(), self.context.trust.transcribe()]);
        own.chain(self.cluster.transcribe_unclaimed())
            .chain(self.replicas.iter().flat_map(Replica::transcribe))
            .collect()
    }

    /// A checkpoint of each replica, to go with [`Node::transcribe`]. Freezing is cheap, and each job may be dropped.
    pub fn freeze_checkpoints(&self) -> Vec<CheckpointJob> {
        self.replicas.iter().filter_map(Replica::freeze).chain(self.cluster.unclaimed_checkpoints()).collect()
    }

    /// The groups that this node knows to have work which they are not committing.
    pub fn stalls(&self) -> Vec<(GroupId, Stall)> {
        self.replicas
            .iter()
            .filter_map(|replica| Some((replica.group(), replica.stall(&self.context)?)))
            .collect()
    }

    pub fn logs(&self) -> impl Iterator<Item = crate::LogView<'_>> {
        self.replicas.iter().map(|replica| replica.consensus.log_view())
    }

    /// Whether its clock is confirmed, without which it runs nothing that needs the time.
    pub fn is_time_confirmed(&self) -> bool {
        self.context.is_time_confirmed()
    }

    /// Whether it has asked for a checkpoint of this group, and has not yet been told that it is durable.
    pub fn is_storing_checkpoint(&self, group: GroupId) -> bool {
        self.context.checkpointing.contains(&group)
    }

    pub fn metrics(&self) -> Metrics {
        let mut metrics = self.context.metrics.clone();
        metrics.throttled_functions =
            self.context.game.as_ref().map_or(0, |game| game.scheduler.throttled_count() as u64);
        (metrics.is_slow, metrics.cut_links) =
            (self.slowness.is_slow, self.context.detours.iter().count() as u64);
        metrics.weight = self.slowness.weight;
        metrics.has_given_up_logs = self.backup.has_given_up();
        metrics.backfills = self.context.backfills.len() as u64;
        for replica in self.replicas.iter() {
            metrics.replicas += 1;
            metrics.writers += u64::from(replica.role() == Role::Writer);
            metrics.recovering += u64::from(matches!(replica.role(), Role::Starting | Role::CatchingUp));
            metrics.dead_letters += replica.machine().dead_letter_count() as u64;
            metrics.troubled_ticks += replica.machine().tick_troubles().len() as u64;
            metrics.feeds += replica.feeds.len() as u64;
            metrics.log_bytes += replica.log().bytes() as u64;
        }
        metrics
    }
}
