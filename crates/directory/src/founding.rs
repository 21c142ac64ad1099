//! A cluster's first map. It is a pure function of its arguments, so every founder can work it out alone.

use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::map::{Group, Holds, Map, Member, Placement, World};
use zonedb_model::{NodeId, Point, ReplicaId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FoundingError {
    #[error("a world needs 1 to {} zones, within 1,000 km each way", ShardId::LIMIT)]
    Grid,
    #[error("a group needs at least one replica")]
    NoReplicas,
    #[error("two founders have the address {0}: give each its own")]
    SameAddress(String),
    #[error(
        "{what} {replicas} replicas on different machines, but the founders that may hold them are on \
         {machines}: add machines, or found the cluster with fewer replicas"
    )]
    TooFewMachines { what: &'static str, replicas: usize, machines: usize },
}

/// The map of version 1.
///
/// The directory goes to the nodes that hold nothing else, and then to the first that hold both.
pub fn found(world: World, nodes: BTreeMap<NodeId, Member>) -> Result<Map, FoundingError> {
    check(&world, &nodes)?;
    let replicas = usize::from(world.replicas);

    let mut keepers = holders(&nodes, Group::Directory, replicas)?;
    keepers.sort_by_key(|node| nodes[node].holds != Holds::Directory);
    let directory = placement(apart(&nodes, keepers.into_iter(), replicas));

    let ring = holders(&nodes, Group::Shard(ShardId(0)), replicas)?;
    let from = |start: usize| ring.iter().copied().cycle().skip(start % ring.len()).take(ring.len());
    let placements =
        (0..world.grid.zone_count()).map(|at| placement(apart(&nodes, from(at), replicas))).collect();

    Ok(Map {
        version: 1,
        world,
        nodes,
        gateways: BTreeMap::new(),
        directory,
        placements,
        regions: BTreeMap::new(),
        game_version: 0,
        game: Default::default(),
    })
}

fn check(world: &World, founders: &BTreeMap<NodeId, Member>) -> Result<(), FoundingError> {
    let grid = world.grid;
    let side_mm = i64::from(grid.columns.max(grid.rows)) * i64::from(grid.zone_mm);
    if !(1..=ShardId::LIMIT).contains(&grid.zone_count()) || !(1..=Point::LIMIT_MM.into()).contains(&side_mm)
    {
        return Err(FoundingError::Grid);
    }
    if world.replicas == 0 {
        return Err(FoundingError::NoReplicas);
    }
    let mut addresses = BTreeSet::new();
    match founders.values().find(|member| !addresses.insert(&member.address)) {
        Some(twin) => Err(FoundingError::SameAddress(twin.address.clone())),
        None => Ok(()),
    }
}

/// The nodes that may hold `group`, if they are on enough machines.
fn holders(
    nodes: &BTreeMap<NodeId, Member>,
    group: Group,
    replicas: usize,
) -> Result<Vec<NodeId>, FoundingError> {
    let holders: Vec<_> = nodes.keys().copied().filter(|node| nodes[node].holds.admits(group)).collect();
    let machines = holders.iter().map(|node| &nodes[node].machine).collect::<BTreeSet<_>>().len();
    let what = if group == Group::Directory { "the directory needs" } else { "each shard needs" };
    if machines < replicas {
        Err(FoundingError::TooFewMachines { what, replicas, machines })
    } else {
        Ok(holders)
    }
}

/// The first `count` of `candidates` that are on different machines.
fn apart(
    nodes: &BTreeMap<NodeId, Member>,
    candidates: impl Iterator<Item = NodeId>,
    count: usize,
) -> Vec<NodeId> {
    let mut machines = BTreeSet::new();
    candidates.filter(|node| machines.insert(&nodes[node].machine)).take(count).collect()
}

/// The first node writes.
fn placement(nodes: Vec<NodeId>) -> Placement {
    Placement { writer: nodes[0], replicas: (1..).map(ReplicaId).zip(nodes).collect(), leaving: Vec::new() }
}
