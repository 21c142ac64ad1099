//! What the parts of a gateway share.

use crate::Config;
use crate::allowance::Allowance;
use crate::cluster::Cluster;
use crate::effects::Effects;
use crate::feeds::Feeds;
use crate::metrics::Metrics;
use crate::router::Router;
use crate::stream::Workbench;
use zonedb_model::Moment;
use zonedb_model::map::Map;

/// What every part needs.
pub struct Context {
    pub now: Moment,
    pub config: Config,
    pub cluster: Cluster,
    pub effects: Effects,
    pub metrics: Metrics,
}

impl Context {
    pub fn map(&self) -> &Map {
        self.cluster.map().expect("nobody is served before there is a map")
    }
}

/// What connections need besides. It exists once the gateway knows its world.
pub struct Services {
    pub feeds: Feeds,
    pub router: Router,
    pub workbench: Workbench,
    pub hand_overs: Allowance,
    /// The sweep has no time to spare.
    pub is_full: bool,
    /// It has fallen far behind.
    pub is_overloaded: bool,
}
