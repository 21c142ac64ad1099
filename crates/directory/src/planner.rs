//! Decides the map's next change.
//!
//! One proposal is under way at a time, and each is planned on the map that it will follow.

use crate::change_log::ChangeLog;
use crate::news::{Health, News, SILENT_AFTER};
use crate::orders::{self, Verdict};
use crate::placement::Placer;
use crate::regions::Surveyor;
use crate::upgrades::{self, Finalizing};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::command::Command;
use zonedb_format::map::{
    Delta, Edit, GATEWAY_HOLD, GatewayCapacities, GatewayEntry, GatewayReport, Issuers, Map, PARTITION_HOLD,
};
use zonedb_format::operator::{
    DirectoryOrder, GatewayLoad, NodeReport, Overview, REPORT_EVERY, Response, Weight,
};
use zonedb_format::rehearsal::Novelty;
use zonedb_model::schema::Game;
use zonedb_model::{GatewayId, Grid, LEASE, Moment, NodeId, ShardId, Timestamp, codec, rare};

const ROUND_EVERY: Duration = Duration::from_millis(500);
/// A proposal that has not been applied by then is planned again.
const PROPOSAL_LOST_AFTER: Duration = Duration::from_secs(2);
/// How long a silent gateway stays on the map if it may be cut off with a node. It gets a `LEASE` from the end of its
/// `PARTITION_HOLD`, as any other gateway does from the end of its `GATEWAY_HOLD`.
const PARTITION_TIMEOUT: Duration = PARTITION_HOLD.saturating_sub(GATEWAY_HOLD).saturating_add(LEASE);
/// An order is judged for this long. Its sender must then ask again, so one that has been given up has no effect later.
pub const ORDER_KEPT_FOR: Duration = Duration::from_secs(1);
/// Further orders are dropped, and their senders ask again.
const ORDERS_MAX: usize = 2048;

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// How long a node may stay away before its replicas are rebuilt elsewhere.
    pub repair_after: Duration,
    /// Only a shard that takes this part of a core is copied elsewhere for its load. A quieter one gains too little.
    pub hot_load: f64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { repair_after: Duration::from_secs(30), hot_load: 0.02 }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    /// Append this to the directory's log, for [`Directory::apply`](crate::Directory::apply). It may be lost.
    Propose(Vec<u8>),
    Respond {
        to: Peer,
        ticket: u64,
        response: Response,
    },
}

/// Make one on becoming the directory's writer, and drop it on ceasing to be.
pub struct Planner {
    settings: Settings,
    news: News,
    placer: Placer,
    surveyor: Surveyor,
    finalizing: Finalizing,
    change_log: ChangeLog,
    orders: Vec<OpenOrder>,
    /// The version that was last proposed, and when to give up on it.
    proposed: (u64, Moment),
    /// The last proposed version that puts a gateway on the map.
    listing_version: u64,
    next_round: Moment,
    last_poll: Moment,
    /// After a pause, another writer may have been elected. By this moment a deposed one has found that out.
    doubts_itself_until: Moment,
    /// In a game with hooks: a node has lately been silent, and a silent gateway may be cut off together with it.
    may_be_partitioned_until: Moment,
    /// When each emptied node was first seen to be so.
    emptied_at: BTreeMap<NodeId, Moment>,
    /// The next round takes every gateway off the map.
    dismisses_gateways: bool,
    /// What the record of commands says of a map whose issuers are unexamined.
    examined_issuers: Option<Issuers>,
    /// The time that commands are recorded with.
    wall: Timestamp,
    /// Whether other clocks bear that time out.
    is_wall_confirmed: bool,
    effects: Vec<Effect>,
}

struct OpenOrder {
    from: Peer,
    ticket: u64,
    order: DirectoryOrder,
    first_judged: Option<Moment>,
    /// Its edit has been proposed, and may yet commit.
    is_proposed: bool,
    /// It is kept only for its answer.
    is_refused: bool,
}

impl Planner {
    pub fn new(settings: Settings, now: Moment) -> Self {
        Self {
            settings,
            news: News::new(now),
            placer: Placer::default(),
            surveyor: Surveyor::default(),
            finalizing: Finalizing::default(),
            change_log: ChangeLog::default(),
            orders: Vec::new(),
            proposed: (0, now),
            listing_version: 0,
            next_round: now,
            last_poll: now,
            doubts_itself_until: now,
            may_be_partitioned_until: now,
            emptied_at: BTreeMap::new(),
            dismisses_gateways: false,
            examined_issuers: None,
            wall: Timestamp::default(),
            is_wall_confirmed: false,
            effects: Vec::new(),
        }
    }

    /// Takes the gateways that are on the map off it in the next round, without waiting for their leases to run out.
    pub fn dismiss_gateways(&mut self) {
        self.dismisses_gateways = true;
    }

    /// Tells it the wall clock, before a poll.
    pub fn set_wall(&mut self, wall: Timestamp, is_confirmed: bool) {
        (self.wall, self.is_wall_confirmed) = (wall, is_confirmed);
    }

    pub fn on_node_report(&mut self, now: Moment, report: NodeReport) {
        self.news.on_node_report(now, report);
    }

    /// The shards whose writers have not reported lately, in ascending order.
    pub fn stopped_shards(&self, now: Moment, grid: Grid) -> Vec<ShardId> {
        grid.shards().filter(|shard| self.news.has_stopped(now, (*shard).into())).collect()
    }

    /// What the directory's next writer should know, which would otherwise give slow gateways their zones back.
    pub fn gateway_capacities(&self) -> GatewayCapacities {
        self.surveyor.capacities()
    }

    /// Takes what an earlier writer's [`Planner::gateway_capacities`] said. Call it before the first poll.
    pub fn recall_gateway_capacities(&mut self, now: Moment, capacities: &GatewayCapacities) {
        self.surveyor.recall(now, capacities);
    }

    /// `None` until it has heard the node.
    pub fn weight(&self, node: NodeId) -> Option<Weight> {
        self.placer.weight(node).map(Weight::of_part)
    }

    /// Whether this node has lately reported from the address that the map has for it.
    pub fn is_in_place(&self, now: Moment, node: NodeId) -> bool {
        self.news.is_in_place(now, node)
    }

    pub fn on_gateway_report(&mut self, now: Moment, report: GatewayReport) {
        self.news.on_gateway_report(now, report);
    }

    pub fn on_gateway_game(&mut self, gateway: zonedb_model::GatewayId, game_version: u64) {
        self.news.on_gateway_game(gateway, game_version);
    }

    pub fn on_gateway_loading(&mut self, now: Moment, gateway: GatewayId) {
        self.news.on_gateway_loading(now, gateway);
    }

    pub fn on_gateway_stalls(&mut self, now: Moment, gateway: GatewayId, count: u32) {
        self.news.on_gateway_stalls(now, gateway, count);
    }

    /// Whether it has heard of a gateway that is not on `map` yet.
    pub fn has_gateway_to_list(&self, map: &Map) -> bool {
        map.version < self.listing_version
            || self.news.gateways().any(|it| !map.gateways.contains_key(&it.id))
    }

    /// How long ago it began to listen, which gave every gateway a new lease, while any may be living on that one.
    pub fn leases_renewed(&self, now: Moment, map: &Map) -> Option<Duration> {
        Some(now - self.news.listening_since).filter(|ago| *ago <= LEASE && !map.gateways.is_empty())
    }

    /// Counts a sign of life from a gateway. Returns whether that gateway is sure to stay on the map for a `LEASE`.
    pub fn renew_gateway(&mut self, now: Moment, map: &Map, gateway: GatewayId) -> bool {
        let is_writer = now >= self.doubts_itself_until && now - self.last_poll <= SILENT_AFTER / 2;
        // A gateway that has been silent for longer may be in a removal that has been proposed and not yet applied.
        let is_kept = map.gateways.contains_key(&gateway)
            && !self.dismisses_gateways
            && self.news.gateway_silence(now, gateway) <= LEASE;
        if is_writer && is_kept {
            self.news.hear_gateway(now, gateway);
        }
        is_writer && is_kept
    }

    /// Takes the directory's record of commands, as it was when this planner was made.
    pub fn recall(&mut self, commands: &[Command]) {
        self.examined_issuers = Some(Issuers::examined(commands));
    }

    pub fn on_order(&mut self, from: Peer, ticket: u64, order: DirectoryOrder) {
        self.orders.retain(|earlier| (earlier.from, earlier.ticket) != (from, ticket));
        if self.orders.len() < ORDERS_MAX {
            self.orders.push(OpenOrder {
                from,
                ticket,
                order,
                first_judged: None,
                is_proposed: false,
                is_refused: false,
            });
        }
    }

    /// Call it after any input, after the map has changed, and by the moment that it returns. `map` is the
    /// directory's own. It is cheap when there is nothing to do.
    pub fn poll(&mut self, now: Moment, map: &Map) -> Moment {
        if now - std::mem::replace(&mut self.last_poll, now) > SILENT_AFTER / 2 {
            // This process was paused, so the silence that it heard was its own.
            rare!("planner paused");
            self.news = News::new(now);
            self.doubts_itself_until = now + SILENT_AFTER;
        }
        let (version, lost_at) = self.proposed;
        if map.version < version && now < lost_at {
            return lost_at.min(now + ROUND_EVERY);
        }
        let (mut edits, mut owes_plan) = (self.obey(now, map), false);
        if now >= self.next_round {
            self.next_round = now + ROUND_EVERY;
            if edits.is_empty() {
                edits.extend(self.place_shared_shard_afresh(now, map));
            }
            if map.ticks_from.is_none() && self.is_wall_confirmed {
                rare!("planner: the map of an earlier release is given the time from which rows are ticked");
                edits.push(Edit::TicksFrom(self.wall));
            }
            edits.extend(
                self.examined_issuers.filter(|_| map.issuers == Issuers::Unexamined).map(Edit::Issuers),
            );
            edits.extend(self.leases(now, map));
            edits.extend(self.surveyor.plan(now, map, &self.news));
            owes_plan = Surveyor::owes_plan(now, map, &self.news);
            edits.extend(self.placer.plan(now, map, &self.news, &self.settings));
            let weights =
                map.nodes.keys().filter_map(|it| Some((*it, Weight::of_part(self.placer.weight(*it)?))));
            self.change_log.note(self.surveyor.capacities(), weights);
        }
        // A second proposal of one version settles the first, even if it is empty: just one of them is applied.
        if !edits.is_empty() || owes_plan || self.has_unsettled_proposal(map) && !self.orders.is_empty() {
            edits.extend(Novelty::allowed_at(map.cluster_version).map(Edit::Rehearsal));
            let delta = Delta { history: map.world.history, version: map.version + 1, edits };
            if delta.edits.iter().any(|edit| matches!(edit, Edit::Gateway(_, Some(_)))) {
                self.listing_version = delta.version;
            }
            self.proposed = (delta.version, now + PROPOSAL_LOST_AFTER);
            self.effects.push(Effect::Propose(codec::encode(&delta)));
        }
        self.next_round
    }

    pub fn effects(&mut self) -> impl Iterator<Item = Effect> {
        self.effects.drain(..)
    }

    /// Whether the last proposal may yet be applied.
    fn has_unsettled_proposal(&self, map: &Map) -> bool {
        map.version < self.proposed.0
    }

    /// Answers the orders that can be answered, and returns the edits that the others need.
    fn obey(&mut self, now: Moment, map: &Map) -> Vec<Edit> {
        let mut edits = Vec::new();
        for mut open in std::mem::take(&mut self.orders) {
            let (to, ticket) = (open.from, open.ticket);
            let is_old = now - *open.first_judged.get_or_insert(now) >= ORDER_KEPT_FOR;
            let is_lost = |node| self.news.health(now, node, self.settings.repair_after) == Health::Lost;
            let is_down = |node| !self.news.hears(now, node) || is_lost(node);
            let verdict = match &open.order {
                DirectoryOrder::Overview
                | DirectoryOrder::CheckShares
                | DirectoryOrder::CountStalls
                | DirectoryOrder::AwaitGateways { .. }
                    if self.expects_gateway_report(now, map) =>
                {
                    Verdict::Wait("the gateways have not yet reported to the directory's new writer".into())
                }
                DirectoryOrder::Overview => Verdict::Answer(Response::Overview(self.overview(now, map))),
                DirectoryOrder::AwaitGateways { game_version } => {
                    match self.news.gateway_without(now, *game_version) {
                        Some(gateway) => Verdict::Wait(format!("the gateway at {} lacks it", gateway.url)),
                        None => Verdict::Answer(Response::Done { map_version: map.version }),
                    }
                }
                DirectoryOrder::CheckShares => {
                    Verdict::Answer(match self.surveyor.unfilled(now, map, &self.news) {
                        Some(why) => Response::Waiting(why),
                        None => Response::Done { map_version: map.version },
                    })
                }
                DirectoryOrder::CountStalls => Verdict::Answer(Response::Stalls(self.news.stalls(now))),
                DirectoryOrder::Join(node, member) => orders::join(map, *node, member),
                DirectoryOrder::Publish { game, replacing } => self.publish(now, map, game, *replacing),
                DirectoryOrder::AddSharedShard => match map.shared_shard() {
                    Some(_) => Verdict::Answer(Response::Done { map_version: map.version }),
                    None => self.place_shared_shard(now, map),
                },
                DirectoryOrder::Drain { node, draining } => orders::drain(map, &[*node], *draining, is_down),
                DirectoryOrder::DrainAll(nodes) => orders::drain(map, nodes, true, is_down),
                DirectoryOrder::Finalize(version) => self.finalizing.judge(now, map, &self.news, *version),
                DirectoryOrder::Record(Command { id, name, details, .. }) => {
                    if name == Command::ISSUERS {
                        self.examined_issuers = None;
                        edits.push(Edit::Issuers(Issuers::Settled));
                    } else if name == Command::ISSUERS_AWAITED {
                        edits.push(Edit::Issuers(Issuers::Awaited));
                    }
                    edits.push(self.record(map, Command::new(*id, name, details)));
                    Verdict::Answer(Response::Pending)
                }
                // The planner sees only the map, so its node answers this.
                DirectoryOrder::Commands => continue,
            };
            match verdict {
                // The proposal may be this very order's, or that of an earlier try.
                Verdict::Answer(Response::Failed(_)) if self.has_unsettled_proposal(map) => {
                    self.orders.push(OpenOrder { is_refused: true, ..open });
                    continue;
                }
                // Its sender may have given up long ago, so it must ask again.
                Verdict::Needs(_) | Verdict::NeedsAll(_) if open.is_refused => {
                    continue;
                }
                Verdict::Answer(response) => {
                    self.effects.push(Effect::Respond { to, ticket, response });
                    continue;
                }
                Verdict::Wait(why) if is_old && !open.is_proposed => {
                    self.effects.push(Effect::Respond { to, ticket, response: Response::Waiting(why) })
                }
                Verdict::Wait(_) => {}
                Verdict::Needs(edit) => self.add_edits(map, &mut open, vec![edit], &mut edits),
                Verdict::NeedsAll(needed) => self.add_edits(map, &mut open, needed, &mut edits),
            }
            // One that has just been proposed is kept for its answer.
            if !is_old || !edits.is_empty() && open.is_proposed {
                self.orders.push(open);
            }
        }
        edits
    }

    /// Adds the edits that an order needs to `edits`, unless they must wait for the next version.
    fn add_edits(&self, map: &Map, open: &mut OpenOrder, needed: Vec<Edit>, edits: &mut Vec<Edit>) {
        // Two publishes, or two drains, may each be right alone and wrong together.
        let is_newcomer = matches!(&needed[..], [Edit::Node(node, _)] if !map.nodes.contains_key(node));
        if edits.is_empty() || is_newcomer {
            // Placing the shared shard only prepares for a publish.
            let is_final = !matches!(needed[..], [Edit::Placement(..)]);
            let command = orders::as_command(map, &open.order).filter(|_| is_final);
            open.is_proposed |= is_final;
            edits.extend(needed);
            edits.extend(command.map(|it| self.record(map, it)));
        }
    }

    fn publish(&self, now: Moment, map: &Map, game: &Arc<Game>, replacing: u64) -> Verdict {
        // Nodes found a shard only while there is no game, so that one which has had rows never begins again.
        if map.game_version == 0 && !self.news.has_heard_of_every_shard(map) {
            return Verdict::Wait("a world's first game needs every shard to have a writer".into());
        }
        // In the same way, nodes found the shared shard only while the game has no shared table.
        let is_first = map.game.schema.shared_tables().is_empty() && !game.schema.shared_tables().is_empty();
        match orders::publish(map, game, replacing) {
            Verdict::Needs(_) if !game.schema.shared_tables().is_empty() && map.shared_shard().is_none() => {
                self.place_shared_shard(now, map)
            }
            Verdict::Needs(_) if is_first && !self.news.has_heard_of_shared_shard(map) => Verdict::Wait(
                "the shard for the shared tables has no writer yet, and needs all its nodes to be up once"
                    .into(),
            ),
            verdict => verdict,
        }
    }

    fn place_shared_shard(&self, now: Moment, map: &Map) -> Verdict {
        // Placed on the first nodes to report, it would upset the balance and make zones move.
        if !self.news.has_sized_up_nodes(now, map) {
            return Verdict::Wait("the directory has yet to hear from every node".into());
        }
        orders::add_shared_shard(map, |node| {
            self.news.health(now, node, self.settings.repair_after) == Health::Well
        })
    }

    /// A group without a writer cannot be repaired. But a shared shard that was never founded holds nothing.
    fn place_shared_shard_afresh(&self, now: Moment, map: &Map) -> Option<Edit> {
        let group = map.shared_shard()?.into();
        let placement = map.placement_of(group)?;
        let is_lost = |node| self.news.health(now, node, self.settings.repair_after) == Health::Lost;
        let is_unused = map.game.schema.shared_tables().is_empty()
            && !self.news.has_heard_of_shared_shard(map)
            && self.news.is_unfounded(now, group, placement);
        match (is_unused && placement.nodes().any(is_lost)).then(|| self.place_shared_shard(now, map))? {
            Verdict::Needs(edit) => Some(edit),
            _ => None,
        }
    }

    /// The edit that records a command in the version after `map`.
    fn record(&self, map: &Map, command: Command) -> Edit {
        Edit::Command(Command { map_version: map.version + 1, time: self.wall, ..command })
    }

    /// Whether a node is silent whose answers may keep a gateway serving. A gateway that is cut off with an emptied node
    /// may not know that it is empty, so such a node counts for a while longer.
    fn misses_a_node(&mut self, now: Moment, map: &Map) -> bool {
        let emptied = map.nodes.keys().filter(|node| map.is_emptied(**node));
        self.emptied_at =
            emptied.map(|node| (*node, self.emptied_at.get(node).copied().unwrap_or(now))).collect();
        let counts = |node: &&NodeId| self.emptied_at.get(node).is_none_or(|since| now - *since < LEASE);
        map.nodes.keys().filter(counts).any(|node| !self.news.hears(now, *node))
    }

    /// Puts gateways on the map as they report, and takes off those whose lease has run out.
    fn leases(&mut self, now: Moment, map: &Map) -> Vec<Edit> {
        let are_dismissed = std::mem::take(&mut self.dismisses_gateways);
        if map.game.schema.presence.is_some() && self.misses_a_node(now, map) {
            self.may_be_partitioned_until = now + LEASE;
        }
        let timeout = if now < self.may_be_partitioned_until { PARTITION_TIMEOUT } else { LEASE };
        let expired =
            map.gateways.keys().filter(|id| are_dismissed || self.news.gateway_silence(now, **id) > timeout);
        let mut edits: Vec<_> = expired.map(|id| Edit::Gateway(*id, None)).collect();
        self.news.forget_gateways(now, LEASE, map);
        for GatewayReport { id, url, edge_address, .. } in self.news.gateways() {
            let entry = GatewayEntry { url: url.clone(), edge_address: edge_address.clone() };
            if !url.is_empty() && map.gateways.get(id) != Some(&entry) {
                edits.push(Edit::Gateway(*id, Some(entry)));
            }
        }
        edits
    }

    /// Whether a gateway on the map has had too little time to report to this writer.
    fn expects_gateway_report(&self, now: Moment, map: &Map) -> bool {
        let reported = || self.news.gateways().filter(|it| map.gateways.contains_key(&it.id)).count();
        now - self.news.listening_since < REPORT_EVERY * 3 / 2 && reported() < map.gateways.len()
    }

    fn overview(&self, now: Moment, map: &Map) -> Overview {
        let load = |shard| {
            Some((shard, self.news.group(now, From::from(shard))?.load.transactions_a_second.round() as u32))
        };
        let heard =
            self.news.gateways().filter(|report| self.news.gateway_silence(now, report.id) <= SILENT_AFTER);
        let edges = BTreeMap::from_iter(heard.clone().flat_map(|it| &it.edges).map(|edge| (edge.id, edge)));
        Overview {
            edges: edges.into_values().cloned().collect(),
            map_version: map.version,
            releases: upgrades::releases(now, map, &self.news),
            loads: map.shards().filter_map(load).filter(|(_, load)| *load > 0).collect(),
            gateways: heard
                .map(|it| GatewayLoad {
                    id: it.id,
                    clients: it.clients,
                    logins_waiting: it.logins_waiting,
                    mirrors: it.mirrors,
                    memory: *it.memory,
                    is_stopping: it.url.is_empty(),
                    heaviest: it.heaviest.clone(),
                })
                .collect(),
        }
    }
}
