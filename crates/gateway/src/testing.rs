//! What the unit tests share.

use crate::Config;
use crate::context::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::map::{Map, MapUpdate, Placement, World};
use zonedb_model::{GatewayId, Grid, HistoryId, Moment, NodeId, ReplicaId};

/// In a world of one zone, whose replicas are on nodes 1, 2 and 3. The first is its writer.
pub fn context() -> Context {
    let grid = Grid { columns: 1, rows: 1, zone_mm: 512_000 };
    let replicas = [1, 2, 3].map(|number| (ReplicaId(number.into()), NodeId(number))).into();
    let placement = Placement { replicas, leaving: vec![], writer: NodeId(1), newest: ReplicaId(3) };
    let map = Map {
        version: 1,
        ticks_from: None,
        cluster_version: Default::default(),
        issuers: zonedb_format::map::Issuers::Settled,
        world: World { history: HistoryId(1), grid, replicas: 3, retention: Duration::from_secs(60) },
        nodes: BTreeMap::new(),
        gateways: BTreeMap::new(),
        directory: placement.clone(),
        placements: vec![placement],
        regions: BTreeMap::new(),
        game_version: 0,
        game: Default::default(),
    };
    let mut cx = Context::new(Config::new(GatewayId(1), String::new(), 1, [0; 16]), Moment(0));
    assert!(cx.cluster.on_map(MapUpdate::Whole(map.into())));
    cx
}
