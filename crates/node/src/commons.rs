//! All that a node's replicas have in common: the time, the map, the game, the way out and the budgets.

use crate::accounts::Accounts;
use crate::api::{Config, Effect, Metrics};
use crate::backfill::Backfills;
use crate::burdens::Burdens;
use crate::detours::Detours;
use crate::disk::GroupId;
use crate::gateways::GatewayReports;
use crate::incarnations::Incarnations;
use crate::log::Allowance;
use crate::peers::Peers;
use crate::scheduler::{Scheduler, Work};
use crate::search::Search;
use crate::shared::Shared;
use crate::trust::Trust;
use crate::wire::{Health, Item};
use crate::writes::Writes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::map::{Atlas, Edit, Map, MapUpdate, Placement};
use zonedb_model::schema::Game;
use zonedb_model::usage::Cost;
use zonedb_model::{FastMap, FastSet, Key, Message, Moment, NodeId, Peer, ReplicaId, ShardId, Timestamp};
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
    /// For pictures, and feeds that are behind.
    pub feed_bytes: usize,
    /// How much of that may be spent in this poll.
    pub feed_slice: usize,
    /// Transactions that followers may apply in this poll.
    pub applies: usize,
    /// Writers that may be handed over for no better reason than balance.
    pub handovers: usize,
}

impl Budgets {
    pub fn spend_on_feeds(&mut self, bytes: usize) {
        self.feed_bytes = self.feed_bytes.saturating_sub(bytes);
        self.feed_slice = self.feed_slice.saturating_sub(bytes);
    }
}

pub struct Commons {
    pub config: Config,
    pub now: Moment,
    pub wall: Timestamp,
    pub random: SmallRng,
    jumps: zonedb_model::JumpWatch,
    pub start: zonedb_model::StartWatch,
    agreed: zonedb_model::AgreedTime,
    /// How far `wall` is ahead by a jump, or a start, that is still in doubt.
    pub lead_by_jump: std::time::Duration,
    /// `Peers::clock_lead`, as of the last tick.
    pub lead_over_peers: std::time::Duration,
    pub atlas: Atlas,
    /// The map's nodes, placements or game have changed since the node last looked.
    pub map_reshaped: bool,
    pub gateways: GatewayReports,
    pub search: Search,
    pub game: Option<Loaded>,
    pub shared: Shared,
    pub peers: Peers,
    pub incarnations: Incarnations,
    pub trust: Trust,
    pub writes: Writes,
    pub effects: Vec<Effect>,
    /// Items from this node to itself.
    pub loopback: Vec<Item>,
    /// Where each group's writer was last heard of.
    pub writers: FastMap<GroupId, NodeId>,
    pub detours: Detours,
    /// The shards that this node has begun to write since the last poll.
    pub began_writing: Vec<ShardId>,
    pub accounts: Accounts,
    pub burdens: Burdens,
    pub budgets: Budgets,
    pub backfills: Backfills,
    /// Writers keep their batches open until then.
    pub seal_at: Moment,
    /// The node says that it is busy until then.
    pub busy_until: Moment,
    /// The groups that have a checkpoint with the driver.
    pub checkpointing: FastSet<GroupId>,
    /// The groups that are fetching a snapshot.
    pub fetching: FastSet<GroupId>,
    pub metrics: Metrics,
}

impl Commons {
    /// The version of the game that it has loaded, or 0.
    pub fn game_version(&self) -> u64 {
        self.game.as_ref().map_or(0, |game| game.version)
    }

    pub fn new(config: Config, atlas: Atlas, now: Moment, wall: Timestamp) -> Self {
        Self {
            random: SmallRng::seed_from_u64(config.random_seed),
            peers: Peers::new(config.id, now, wall),
            config,
            now,
            wall,
            atlas,
            map_reshaped: false,
            jumps: zonedb_model::JumpWatch::new(now, wall),
            start: Default::default(),
            agreed: zonedb_model::AgreedTime::new(now, wall),
            lead_by_jump: Default::default(),
            lead_over_peers: Default::default(),
            gateways: GatewayReports::new(now, wall),
            search: Search::default(),
            game: None,
            shared: Shared::default(),
            incarnations: Incarnations::default(),
            trust: Trust::default(),
            writes: Writes::default(),
            effects: Vec::new(),
            loopback: Vec::new(),
            writers: FastMap::default(),
            detours: Detours::default(),
            began_writing: Vec::new(),
            accounts: Accounts::default(),
            burdens: Burdens::default(),
            budgets: Budgets::default(),
            backfills: Backfills::default(),
            seal_at: now,
            busy_until: now,
            checkpointing: FastSet::default(),
            fetching: FastSet::default(),
            metrics: Metrics::default(),
        }
    }

    /// Whether most machines agree on a time that is far from that of `node`, which may be this one. A jump that this node
    /// merely leaves out does not count.
    pub fn has_wrong_clock(&self, node: NodeId) -> bool {
        let time = (self.now, self.wall);
        node == self.me() && self.agreed.is_overruled() && !self.jumps.believes(time)
            || self.atlas.map().is_some_and(|map| self.peers.is_clock_outvoted(map, node, time))
    }

    /// Whether it should write nothing yet, because it may be about to learn that its clock is wrong.
    pub fn is_time_undecided(&self) -> bool {
        self.agreed.is_undecided() && self.map().nodes.len() > 1
    }

    /// Whether it must begin no transaction, because its clock has leapt and it cannot know the time yet.
    #[inline]
    pub fn is_time_unknown(&self) -> bool {
        self.agreed.is_unsure()
    }

    /// Whether other clocks leave no doubt of its own.
    pub fn is_time_confirmed(&self) -> bool {
        !self.is_time_unknown() && !self.is_time_undecided()
    }

    /// Takes a reading of the wall clock. The node goes by it unless the other nodes' clocks show it to be wrong.
    pub fn set_wall(&mut self, reading: Timestamp) {
        if self.agreed.notice_jump((self.now, reading)) {
            self.peers.void_round_trips();
            self.call_witnesses();
        }
        self.peers.date_readings(self.wall);
        self.jumps.observe(self.now, reading);
        self.jumps.accept_correction((self.now, reading), self.peers.readings());
        let others = || Self::other_clocks(&self.peers, &self.atlas, self.config.id);
        self.wall = self.agreed.read((self.now, reading), others);
        let time = (self.now, self.wall);
        self.lead_by_jump = self.jumps.lead(time).max(self.start.lead(time));
        let badge = &mut self.peers.badge;
        badge.time = Timestamp(self.wall.0.saturating_sub(self.lead_by_jump.as_micros() as u64));
        (badge.wall, badge.is_confirmed) = (reading, self.agreed.is_own_confirmed());
        badge.has_jumped = self.jumps.undisputed_time(self.now).is_none();
    }

    pub fn on_suspended(&mut self, span: Duration) {
        self.peers.on_suspended(span);
        self.jumps.on_suspended(span);
        self.start.on_suspended(span);
        if self.agreed.on_suspended(span) {
            self.peers.drop_readings();
            self.call_witnesses();
        }
    }

    /// After its clock has leapt, keeps time with two other machines, beginning with that of the directory's writer. With
    /// three replicas, its groups do that. It asks only nodes that hold replicas, since any other may be gone for good.
    fn call_witnesses(&mut self) {
        let Some(map) =
            self.atlas.map().filter(|map| self.agreed.needs_witnesses() && map.world.replicas < 3)
        else {
            return;
        };
        let Some(me) = map.nodes.get(&self.me()) else { return };
        let mut machines = vec![&me.machine];
        let holders = map.groups().flat_map(|(_, placement)| placement.nodes());
        let witnesses = self.writer_of(GroupId::DIRECTORY).into_iter().chain(holders).filter(|node| {
            let member = map.nodes.get(node).filter(|it| !it.draining && !machines.contains(&&it.machine));
            member.inspect(|member| machines.push(&member.machine)).is_some()
        });
        witnesses.take(2).for_each(|node| self.peers.keep_time_with(node));
    }

    /// Compares its time with the other nodes' clocks, at each tick.
    pub fn review_time(&mut self) {
        self.call_witnesses();
        let others = Self::other_clocks(&self.peers, &self.atlas, self.me());
        self.agreed.review(self.peers.badge.has_jumped, &others);
        self.start.review((self.now, self.wall), self.peers.undoubted_times());
        self.lead_over_peers = self.peers.clock_lead();
    }

    fn other_clocks(peers: &Peers, atlas: &Atlas, me: NodeId) -> Vec<Option<zonedb_model::PeerClock>> {
        atlas.map().map_or_else(Vec::new, |map| peers.wall_clocks(map, me, None))
    }

    /// The wall clock is carried forward until the next poll reads it again.
    pub fn set_time(&mut self, now: Moment) {
        self.wall = self.wall + (now - self.now);
        self.now = now;
        self.peers.advance_clock(now);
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
        self.map_reshaped |= self.atlas.update(update) && reshaped;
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
        cost.time += self.game.as_mut().map_or(Duration::ZERO, |game| game.scheduler.take_run_time());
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

    /// From `span` to twice `span`.
    pub fn jitter(&mut self, span: Duration) -> Duration {
        span + span.mul_f32(self.random.random())
    }
}
