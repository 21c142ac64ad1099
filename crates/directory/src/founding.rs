//! A cluster's first map. It is a pure function of its arguments, so every founder can work it out alone.

use crate::{curve, placement};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::{Group, Holds, Issuers, Map, Member, Placement, World};
use zonedb_format::versions::Release;
use zonedb_model::{NodeId, Point, ReplicaId, ShardId, Timestamp};

/// Zones that follow each other on the curve begin on one writer in patches of this many, which is about two by two.
const PATCH_ZONES: usize = 4;
/// Neighbouring patches go to this many nodes in turn.
const NODES_A_RUN: usize = 4;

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

    let ring = interleave(&nodes, holders(&nodes, Group::Shard(ShardId(0)), replicas)?);
    let placements = around(&ring, &nodes, &world);

    let mut map = Map {
        version: 1,
        ticks_from: Some(Timestamp(0)),
        cluster_version: Release::running().newest,
        issuers: Issuers::Settled,
        world,
        nodes,
        gateways: BTreeMap::new(),
        directory,
        placements,
        regions: BTreeMap::new(),
        game_version: 0,
        game: Default::default(),
    };
    placement::settle(&mut map);
    Ok(map)
}

/// Orders the nodes so that those of one machine are far apart.
fn interleave(nodes: &BTreeMap<NodeId, Member>, holders: Vec<NodeId>) -> Vec<NodeId> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    holders.into_iter().for_each(|node| machines.entry(&nodes[&node].machine).or_default().push(node));
    let mut spaced = Vec::new();
    for (machine, its_nodes) in &machines {
        let turn = |index: usize| (index * nodes.len() * nodes.len()) / its_nodes.len();
        spaced.extend(its_nodes.iter().enumerate().map(|(index, node)| (turn(index), machine, *node)));
    }
    spaced.sort_unstable();
    spaced.into_iter().map(|(.., node)| node).collect()
}

/// Cuts the curve into one run for each node, and deals each run in patches to that node and the next few on the ring. So a
/// town begins on several nodes, and a gateway's region still needs few. See `journal/weighing-nodes.md`.
///
/// A node's followers are near it on the ring, on either side: it has six peers, who share its writers if it fails.
fn around(ring: &[NodeId], nodes: &BTreeMap<NodeId, Member>, world: &World) -> Vec<Placement> {
    let zones = curve::zones(&world.grid);
    let mut placements = BTreeMap::new();
    for (rank, zone) in zones.iter().enumerate() {
        let run = rank * ring.len() / zones.len();
        let nth = rank - (run * zones.len()).div_ceil(ring.len());
        let at = run + nth / PATCH_ZONES % NODES_A_RUN;
        let (backwards, skipped) = (nth % 2 == 1, nth / 2 % 2);
        let stride = if backwards { ring.len() - 1 } else { 1 };
        let steps = std::iter::once(0).chain((1 + skipped..).take(ring.len()));
        let candidates = steps.map(|step| ring[(at + step * stride) % ring.len()]);
        placements.insert(zone, placement(apart(nodes, candidates, world.replicas.into())));
    }
    placements.into_values().collect()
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
pub(crate) fn apart(
    nodes: &BTreeMap<NodeId, Member>,
    candidates: impl Iterator<Item = NodeId>,
    count: usize,
) -> Vec<NodeId> {
    let mut machines = BTreeSet::new();
    candidates.filter(|node| machines.insert(&nodes[node].machine)).take(count).collect()
}

/// The first node writes.
pub(crate) fn placement(nodes: Vec<NodeId>) -> Placement {
    let newest = ReplicaId(nodes.len() as u64);
    Placement {
        writer: nodes[0],
        newest,
        replicas: (1..).map(ReplicaId).zip(nodes).collect(),
        leaving: Vec::new(),
    }
}
