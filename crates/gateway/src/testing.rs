//! What the unit tests share.

use crate::Config;
use crate::context::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::map::{Map, MapUpdate, Placement, Share, World};
use zonedb_model::{GatewayId, Grid, HistoryId, Moment, NodeId, ReplicaId, ShardId};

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

/// A row of 1,000 zones, whose writers are nodes 1, 2 and 3 in turn. The thread serves the first 100, and is the standby
/// of the next 100.
pub fn context_with_regions() -> Context {
    let mut cx = context();
    let (mut map, me) = (cx.map().clone(), cx.config.id);
    (map.version, map.world.grid.columns) = (2, 1000);
    map.placements = vec![map.placements[0].clone(); 1000];
    for zone in 0..1000 {
        map.placements[usize::from(zone)].writer = NodeId((1 + zone % 3).into());
        let owner = Share { gateway: if zone < 100 { me } else { GatewayId(256) }, weight: 1 };
        let standby = (100..200).contains(&zone).then_some(Share::standby(me));
        map.regions.insert(ShardId(zone), [owner].into_iter().chain(standby).collect());
    }
    cx = Context::new(cx.config, cx.now);
    assert!(cx.cluster.on_map(MapUpdate::Whole(map.into())));
    cx
}
