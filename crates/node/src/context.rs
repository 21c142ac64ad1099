//! All that a node's replicas have in common: the time, the map, the game, the way out and the budgets.

use crate::accounts::Accounts;
use crate::api::{Config, Effect, Metrics};
use crate::backfill::Backfills;
use crate::disk::{CheckpointJob, DiskOp};
use crate::gateways::GatewayReports;
use crate::incarnations::Incarnations;
use crate::offload::{Awaited, Job};
use crate::peers::Peers;
use crate::quota_violations::QuotaViolations;
use crate::rounds::Rounds;
use crate::scheduler::{Scheduler, Work};
use crate::search::Search;
use crate::shared::Shared;
use crate::time::{DOWNTIME_MAX, Home, Time};
use crate::trust::Trust;
use crate::writes::Writes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::sync::Arc;
use std::time::Duration;
use zonedb_consensus::{Allowance, Output};
use zonedb_format::map::{Atlas, Edit, Map, MapUpdate, Placement};
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{Health, Item};
use zonedb_format::trust::{CLOCK_STEPPED, CLOCK_SUSPECT};
use zonedb_format::{Message, Peer};
use zonedb_health::Detours;
use zonedb_model::schema::Game;
use zonedb_model::usage::Cost;
use zonedb_model::{FastMap, FastSet, Key, Moment, NodeId, ReplicaId, ShardId, Timestamp};
use zonedb_shard::{Context, SharedTables};

pub struct Loaded {
    pub version: u64,
    pub game: Arc<Game>,
    /// That of the node's map.
    pub ticks_from: Option<Timestamp>,
    /// The game's logic, behind the rules for sharing the thread. A publish begins with no debts.
    pub scheduler: Scheduler,
}

impl Loaded {
    pub fn context<'a>(
        &'a mut self,
        wall: Timestamp,
        shared: Option<&'a SharedTables>,
        shard: ShardId,
        work: Work,
    ) -> Context<'a> {
        self.scheduler.begin(shard, work);
        Context {
            wall,
            ticks_from: self.ticks_from,
            game_version: self.version,
            schema: &self.game.schema,
            logic: &mut self.scheduler,
            shared,
        }
    }
}

/// What is left for work that can wait, so that it never crowds out calls. The node refills them.
#[derive(Default)]
pub struct Budgets {
    pub catch_up_bytes: Allowance,
    /// For feed snapshots, and feeds that are behind.
    pub feed_bytes: usize,
    /// How much of that may be spent in this poll.
    pub feed_slice: usize,
    /// Transactions that followers may apply in this poll.
    pub applies: usize,
    /// How many writers have gone on with a walk over their shards in this poll, and in the one before.
    pub walkers: usize,
    pub earlier_walkers: usize,
    /// Writers that may be handed over for no better reason than balance.
    pub handovers: usize,
    pub demotions: usize,
}

impl Budgets {
    pub fn spend_on_feeds(&mut self, bytes: usize) {
        self.feed_bytes = self.feed_bytes.saturating_sub(bytes);
        self.feed_slice = self.feed_slice.saturating_sub(bytes);
    }
}

pub struct NodeContext {
    pub config: Config,
    pub now: Moment,
    pub wall: Timestamp,
    pub random: SmallRng,
    pub time: Time,
    pub atlas: Atlas,
    /// The map's nodes, placements or game have changed since the node last looked.
    pub map_reshaped: bool,
    pub gateways: GatewayReports,
    /// What the directory's writer last said, if this node may succeed it.
    pub gateway_capacities: zonedb_format::map::GatewayCapacities,
    pub search: Search,
    pub game: Option<Loaded>,
    pub shared: Shared,
    pub peers: Peers,
    pub incarnations: Incarnations,
    pub trust: Trust,
    /// See `names.rs`.
    pub named: std::collections::BTreeSet<NodeId>,
    pub writes: Writes,
    pub effects: Vec<Effect>,
    /// What one replica's consensus has asked for during its present input.
    pub outputs: Vec<Output>,
    /// Items from this node to itself.
    pub loopback: Vec<Item>,
    /// Where each group's writer was last heard of.
    pub writers: FastMap<GroupId, NodeId>,
    pub detours: Detours,
    /// The shards that this node has begun to write since the last poll.
    pub began_writing: Vec<ShardId>,
    pub accounts: Accounts,
    pub quota_violations: QuotaViolations,
    pub budgets: Budgets,
    pub backfills: Backfills,
    pub rounds: Rounds,
    /// The request that is being run came at least this long ago, and may have the logical timestamp of that time.
    pub backdating: Duration,
    /// Writers keep their batches open until a poll in which this is set.
    pub is_round_due: bool,
    /// The node says that it is busy until then.
    pub busy_until: Moment,
    /// If logs are kept for a backup: its store has all that was committed before this time.
    pub backed_up_until: Option<Moment>,
    /// The groups that have a checkpoint with the driver.
    pub checkpointing: FastSet<GroupId>,
    /// The groups that are fetching a snapshot.
    pub fetching: FastSet<GroupId>,
    pub metrics: Metrics,
}

impl NodeContext {
    /// The version of the game that it has loaded, or 0.
    pub fn game_version(&self) -> u64 {
        self.game.as_ref().map_or(0, |game| game.version)
    }

    pub fn new(config: Config, atlas: Atlas, now: Moment, wall: Timestamp) -> Self {
        Self {
            random: SmallRng::seed_from_u64(config.random_seed),
            peers: Peers::new(config.id, now),
            time: Time::new(
                Home::new(config.id, config.machine.clone(), config.kernel.clone())
                    .reading(config.clock_source),
                now,
                wall,
            ),
            config,
            now,
            wall,
            atlas,
            map_reshaped: false,
            gateways: GatewayReports::new(now, wall),
            search: Search::default(),
            game: None,
            shared: Shared::default(),
            incarnations: Incarnations::default(),
            trust: Trust::default(),
            named: Default::default(),
            writes: Writes::default(),
            effects: Vec::new(),
            outputs: Vec::new(),
            loopback: Vec::new(),
            writers: FastMap::default(),
            detours: Detours::default(),
            gateway_capacities: Default::default(),
            began_writing: Vec::new(),
            accounts: Accounts::default(),
            quota_violations: QuotaViolations::default(),
            budgets: Budgets::default(),
            backfills: Backfills::default(),
            rounds: Rounds::default(),
            backdating: Duration::ZERO,
            is_round_due: false,
            busy_until: now,
            backed_up_until: None,
            checkpointing: FastSet::default(),
            fetching: FastSet::default(),
            metrics: Metrics::default(),
        }
    }

    /// Whether other machines bear its wall clock out.
    #[inline]
    pub fn is_time_confirmed(&self) -> bool {
        self.time.confirmed().is_some()
    }

    /// The wall clock is carried forward until it is read again.
    pub fn set_time(&mut self, now: Moment) {
        self.now = now;
        self.peers.advance_clock(now);
        self.with_time(|time| time.advance(now));
    }

    /// Gives `time` an input, and keeps the wall clock and the headers in step with it.
    #[inline]
    pub fn with_time<T>(&mut self, input: impl FnOnce(&mut Time) -> T) -> T {
        let result = input(&mut self.time);
        self.peers.badge.time = self.time.signal();
        self.wall = self.peers.badge.time.wall;
        result
    }

    /// At every tick.
    pub fn review_time(&mut self) {
        if let Some(map) = self.atlas.map() {
            self.time.tick(map, &self.named);
            let time = self.time.to_store();
            let before = std::mem::replace(&mut self.trust.record.confirmed_time, time);
            // A step and its end are stored at once, even on a disk that is nearly full.
            let is_step = |time: &Timestamp| [CLOCK_STEPPED, CLOCK_SUSPECT].contains(time);
            // So is the end of a long time off, or a crash would make the operator accept it again.
            let has_leapt = time.zip(before).is_some_and(|(time, before)| time > before + DOWNTIME_MAX);
            if time.filter(is_step) != before.filter(is_step) || has_leapt {
                self.trust.store(&mut self.writes);
            }
            self.peers.badge.time = self.time.signal();
            self.time.witnesses().for_each(|node| self.peers.keep_time_with(node));
        }
    }

    /// Before packets are sent.
    pub fn ask_for_echoes(&mut self) {
        self.time.ask_for_echoes(|node| self.peers.ask_for_echo(node));
        self.peers.badge.time = self.time.signal();
    }

    pub fn me(&self) -> NodeId {
        self.config.id
    }

    pub fn health(&self) -> Health {
        self.peers.badge.health
    }

    pub fn map(&self) -> &Map {
        self.atlas.map().expect("a node that has replicas has a map")
    }

    pub fn placement(&self, group: GroupId) -> &Placement {
        self.map().placement_of(group.into()).expect("a replica's group is on the map")
    }

    /// Whether the map says that this replica has left its group for good.
    pub fn is_retired(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.map().placement_of(group.into()).is_none_or(|placement| {
            let listed = placement.replicas.iter().chain(&placement.leaving).any(|(id, _)| *id == replica);
            !listed && replica <= placement.newest
        })
    }

    pub fn learn(&mut self, update: MapUpdate) {
        let reshapes = |edit: &Edit| !matches!(edit, Edit::Gateway(..) | Edit::Region(..));
        let reshaped = match &update {
            MapUpdate::Whole(_) => true,
            MapUpdate::Deltas(deltas) => deltas.iter().flat_map(|delta| &delta.edits).any(reshapes),
        };
        if self.atlas.update(update) && reshaped {
            self.map_reshaped = true;
            self.time.on_map_reshaped();
        }
    }

    /// The best guess at a group's writer.
    pub fn writer_of(&self, group: GroupId) -> Option<NodeId> {
        let placed = || Some(self.atlas.map()?.placement_of(group.into())?.writer);
        self.writers.get(&group).copied().or_else(placed)
    }

    /// `tried` did not answer for the group, so the next guess is another of its nodes.
    pub fn guess_again(&mut self, group: GroupId, tried: NodeId) {
        if self.writer_of(group) == Some(tried) {
            let nodes = self.placement(group).nodes();
            let after = nodes.clone().skip_while(|node| *node != tried).skip(1);
            let next = after.chain(nodes).find(|node| !self.peers.is_silent(*node));
            self.writers.insert(group, next.unwrap_or(tried));
        }
    }

    /// Charges the script runs since the last charge, and `cost`. Returns the two together.
    pub fn charge(&mut self, zone: ShardId, identity: Option<Key>, mut cost: Cost) -> Cost {
        let (ran, slow) = self.game.as_mut().map(|game| game.scheduler.take_run_time()).unwrap_or_default();
        cost.time += ran;
        self.accounts.add_run_time(zone, cost.time - slow);
        self.accounts.charge(zone, identity, cost);
        cost
    }

    pub fn send(&mut self, to: Peer, message: Message) {
        self.effects.push(Effect::Send(to, message));
    }

    pub fn post(&mut self, to: NodeId, item: Item) {
        if to == self.me() {
            self.loopback.push(item);
        } else {
            self.peers.push(to, &item, true, &mut self.effects);
        }
    }

    /// Has the driver store a checkpoint.
    pub fn store_checkpoint(&mut self, job: CheckpointJob) {
        assert!(self.checkpointing.insert(job.group), "a group has one checkpoint under way at a time");
        if !self.writes.has_failed() {
            self.effects.push(Effect::Checkpoint(job));
        }
    }

    /// Erases whatever the disk has of a group.
    pub fn erase(&mut self, group: GroupId) {
        self.writes.push(DiskOp::Clear(group));
        if !self.writes.has_failed() {
            self.effects.push(Effect::DropCheckpoint(group));
        }
        self.fetching.remove(&group);
    }

    /// From `span` to twice `span`.
    pub fn jitter(&mut self, span: Duration) -> Duration {
        span + span.mul_f32(self.random.random())
    }

    /// Works on so many bytes: at once if they are few, and otherwise on another thread.
    pub fn compute<T: Send + 'static>(
        &mut self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Awaited<T> {
        let (job, result) = Job::new(work);
        if bytes <= self.config.limits.piece_bytes {
            job.run();
        } else {
            zonedb_model::rare!("node: a job is left to another thread");
            self.effects.push(Effect::Offload(job));
        }
        result
    }

    /// Frees something on another thread.
    pub fn discard(&mut self, garbage: impl Send + 'static) {
        self.effects.push(Effect::Offload(Job::new(move || drop(garbage)).0));
    }
}
