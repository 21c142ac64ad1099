//! What the parts of a gateway share.

use crate::Config;
use crate::allowance::Allowance;
use crate::cluster::Cluster;
use crate::edges::Edges;
use crate::effects::Effects;
use crate::feeds::Feeds;
use crate::first_plan::FirstPlan;
use crate::kicks::RecentKicks;
use crate::metrics::Metrics;
use crate::presences::{LeaseHolders, Warnings};
use crate::rejoiners::Rejoiners;
use crate::reroutings::Reroutings;
use crate::router::Router;
use crate::scheduler::{Scheduler, Standing};
use crate::second_turns::SecondTurns;
use std::sync::Arc;
use zonedb_format::map::{GATEWAY_HOLD, Map};
use zonedb_format::request::NodeClock;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::schema::Schema;
use zonedb_model::usage::Cost;
use zonedb_model::{FastMap, Key, Moment, NodeId, ShardId, Timestamp};
use zonedb_protocol::SectionBuffers;
use zonedb_views::Want;
use zonedb_views::mirror::Litter;
use zonedb_views::stream::group::Groups;
use zonedb_views::stream::{Sealer, TokenKeys, Workbench};

/// What every part needs.
pub struct Context {
    pub now: Moment,
    pub config: Config,
    /// They seal tokens. The others only open them, while the signing secret is being changed.
    pub token_keys: TokenKeys,
    pub other_token_keys: Vec<TokenKeys>,
    pub cluster: Cluster,
    /// Until then this gateway may serve any player without that player's shard, since every node waits for it.
    pub may_serve_until: Moment,
    pub lease_holders: LeaseHolders,
    pub recent_kicks: RecentKicks,
    pub warnings: Warnings,
    /// The last reading of each node's clock, and when that came.
    pub node_clocks: FastMap<NodeId, (NodeClock, Moment)>,
    pub edges: Edges,
    pub first_plan: FirstPlan,
    pub scheduler: Scheduler,
    /// The schema of the map's game, which every `Welcome` shares.
    pub schema: Arc<Schema>,
    pub effects: Effects,
    pub metrics: Metrics,
    /// The streams that were cut for lateness since the effects were last carried out.
    pub cut_streams: Vec<zonedb_protocol::ConnectionId>,
    pub marks: crate::marks::Marks,
    pub feed_openings: u64,
    pub litter: Litter,
    pub section_buffers: SectionBuffers,
    /// The frames of the effects `TellEncoded`.
    pub frames: Vec<u8>,
    pub reroutings: Reroutings,
    pub rejoiners: Rejoiners,
    pub second_turns: SecondTurns,
}

impl Context {
    pub fn new(config: Config, now: Moment) -> Self {
        let cluster = Cluster::new(config.id, config.seeds, now);
        Self {
            now,
            token_keys: TokenKeys::new(&config.seal_key, &config.seal_key),
            other_token_keys: Vec::new(),
            scheduler: Scheduler::new(&config),
            config,
            cluster,
            may_serve_until: Moment(0),
            lease_holders: LeaseHolders::default(),
            recent_kicks: RecentKicks::default(),
            warnings: Warnings::default(),
            node_clocks: FastMap::default(),
            edges: Edges::default(),
            first_plan: FirstPlan::default(),
            schema: Arc::default(),
            effects: Effects::default(),
            marks: Default::default(),
            metrics: Metrics::default(),
            cut_streams: Vec::new(),
            feed_openings: 0,
            litter: Litter::new(),
            section_buffers: SectionBuffers::default(),
            frames: Vec::new(),
            reroutings: Reroutings::default(),
            rejoiners: Rejoiners::default(),
            second_turns: SecondTurns::default(),
        }
    }

    /// Charges a connection for work.
    #[inline]
    pub fn charge(&mut self, standing: &mut Standing, cost: Cost) {
        self.metrics.work_nanos += cost.time.as_nanos() as u64;
        self.scheduler.charge(self.now, standing, cost);
    }

    /// Whether the cluster has lately confirmed that every node waits for this gateway. While it has not, each player of
    /// a game with hooks must be confirmed by its own shard.
    pub fn is_known_to_nodes(&self) -> bool {
        self.now + GATEWAY_HOLD / 2 < self.may_serve_until
    }

    /// The time by the nodes' confirmed clocks.
    pub fn time(&self) -> Timestamp {
        self.cluster.time.at(self.now).expect("nobody is served before the time is known")
    }

    /// The date that new seals get. It is in seconds, and wraps.
    #[inline]
    pub fn date_of_seals(&self) -> Option<u32> {
        let time =
            self.cluster.time.at(self.now).filter(|_| self.map().cluster_version >= ClusterVersion::FOURTH);
        time.map(|time| (time.0 / 1_000_000) as u32)
    }

    /// What makes and opens a caller's seals with these keys.
    #[inline]
    pub fn sealer<'a>(&self, keys: &'a TokenKeys, caller: Key) -> Sealer<'a> {
        Sealer { keys, history: self.history(), caller, date: self.date_of_seals() }
    }

    /// A time that a node's clock will have reached by `moment`.
    pub fn node_clock_by(&self, node: NodeId, moment: Moment) -> NodeClock {
        self.node_clocks.get(&node).map(|(clock, came)| *clock + (moment - *came)).unwrap_or_default()
    }

    pub fn has_regions(&self) -> bool {
        self.config.steers && !self.map().is_small()
    }

    /// Whether a zone is in this gateway's region, or touches it.
    pub fn is_near(&self, zone: ShardId) -> bool {
        let map = self.map();
        let around = map.world.grid.area(zone).grown(1);
        if zone == map.world.grid.shared_shard() {
            return false;
        }
        !self.has_regions() || map.world.grid.shards_in(around).any(|zone| map.serves(self.config.id, zone))
    }

    pub fn map(&self) -> &Map {
        self.cluster.map().expect("nobody is served before there is a map")
    }

    /// The history that clients know this world by.
    pub fn history(&self) -> zonedb_model::HistoryId {
        self.map().world.history
    }
}

/// What connections need besides. It exists once the gateway knows its world.
pub struct Services {
    pub feeds: Feeds,
    pub router: Router,
    pub workbench: Workbench,
    pub groups: Groups,
    pub hand_overs: Allowance,
    /// The mirrors that heavy identities have lately asked for, and when.
    pub heavy_openings: Vec<(Moment, Want)>,
}
