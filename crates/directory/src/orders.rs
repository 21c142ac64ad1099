//! What each order comes to, given the map.
//!
//! An order is judged afresh on every map until the map satisfies it. So it does not matter whose proposal was
//! committed, or how often the order was sent.

use crate::founding;
use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_format::command::Command;
use zonedb_format::map::{Edit, Map, Member, Placement};
use zonedb_format::operator::{DirectoryOrder, Response};
use zonedb_model::schema::Game;
use zonedb_model::{NodeId, ShardId};

/// A game is part of every whole map that is sent.
const PROGRAM_BYTES_MAX: usize = 4 << 20;
const NODES_MAX: usize = 10_000;

pub enum Verdict {
    Answer(Response),
    Needs(Edit),
    /// Like `Needs`, for edits that must be made together.
    NeedsAll(Vec<Edit>),
    /// It is judged again later. This says what it waits for.
    Wait(String),
}

fn failed(why: String) -> Verdict {
    Verdict::Answer(Response::Failed(why))
}

fn member_is(map: &Map, node: NodeId, member: Member) -> Verdict {
    if map.nodes.get(&node).is_some_and(|known| known.lists(&member) && known.draining == member.draining) {
        Verdict::Answer(Response::Done { map_version: map.version })
    } else {
        Verdict::Needs(Edit::Node(node, member))
    }
}

pub fn join(map: &Map, node: NodeId, member: &Member) -> Verdict {
    let known = map.nodes.get(&node);
    if known.is_none() && map.nodes.len() >= NODES_MAX {
        return failed(format!("a cluster may have at most {NODES_MAX} nodes"));
    }
    // A restart does not end a drain. But another machine at the address of a node that has been emptied is a new node, which
    // has that node's id only because ids come from addresses.
    let is_new = |known: &Member| {
        known.address == member.address
            && known.own_name() != member.own_name()
            && map.groups().all(|(_, placement)| placement.nodes().all(|other| other != node))
    };
    let draining = known.is_some_and(|known| known.draining && !is_new(known));
    member_is(map, node, Member { draining, ..member.clone() })
}

pub fn publish(map: &Map, game: &Arc<Game>, replacing: u64) -> Verdict {
    if map.game == *game {
        Verdict::Answer(Response::Published { game_version: map.game_version })
    } else if map.game_version != replacing {
        let current = map.game_version;
        failed(format!(
            "this game was built to follow version {replacing}, but version {current} is running: publish again"
        ))
    } else if game.program.len() > PROGRAM_BYTES_MAX {
        failed(format!("the game's program is over {PROGRAM_BYTES_MAX} bytes: keep its data in tables"))
    } else {
        Verdict::Needs(Edit::Game(game.clone()))
    }
}

/// Places the shared shard on the nodes that have the fewest replicas. A group is founded only once all its founders
/// have met, so it waits until enough nodes are well. If the shard was placed before, its replicas get new ids, which
/// retires the former ones.
pub fn add_shared_shard(map: &Map, is_well: impl Fn(NodeId) -> bool) -> Verdict {
    let (shard, replicas) = (map.world.grid.shared_shard(), usize::from(map.world.replicas));
    if usize::from(shard.0) >= ShardId::LIMIT {
        return failed(format!("a world with shared tables may have at most {} zones", ShardId::LIMIT - 1));
    }
    let takes = |(node, member): &(&NodeId, &Member)| {
        is_well(**node) && !member.draining && member.holds.admits(shard.into())
    };
    let mut candidates: Vec<_> = map.nodes.iter().filter(takes).map(|(node, _)| *node).collect();
    candidates.sort_by_cached_key(|node| {
        map.placements.iter().flat_map(Placement::nodes).filter(|it| it == node).count()
    });
    match founding::apart(&map.nodes, candidates.into_iter(), replicas) {
        mut nodes if nodes.len() == replicas => {
            nodes.sort_by_key(|node| map.placements.iter().filter(|it| it.writer == *node).count());
            let mut placement = founding::placement(nodes);
            let former = map.placement_of(shard.into()).map_or(0, |former| former.newest.0);
            placement.replicas.iter_mut().for_each(|(replica, _)| replica.0 += former);
            placement.newest.0 += former;
            Verdict::Needs(Edit::Placement(shard.into(), placement))
        }
        _ => Verdict::Wait(format!("the shared tables need nodes that are well on {replicas} machines")),
    }
}

pub fn drain(map: &Map, nodes: &[NodeId], draining: bool, is_down: impl Fn(NodeId) -> bool) -> Verdict {
    if let Some(node) = nodes.iter().find(|node| !map.nodes.contains_key(node)) {
        return failed(format!("there is no node {node}: `zonedb status` lists them"));
    }
    let changed = nodes.iter().filter(|node| map.nodes[node].draining != draining);
    let edits =
        Vec::from_iter(changed.map(|node| Edit::Node(*node, Member { draining, ..map.nodes[node].clone() })));
    if edits.is_empty() {
        Verdict::Answer(Response::Done { map_version: map.version })
    } else if draining && let Some(why) = lack_of_machines(map, nodes, is_down) {
        failed(why)
    } else {
        Verdict::NeedsAll(edits)
    }
}

/// Says why the cluster cannot do without `nodes`, if it cannot. A node that is down can take none of their replicas.
fn lack_of_machines(map: &Map, nodes: &[NodeId], is_down: impl Fn(NodeId) -> bool) -> Option<String> {
    let have_replicas =
        map.groups().any(|(_, placement)| placement.nodes().any(|node| nodes.contains(&node)));
    let is_left = |id: &NodeId| !(nodes.contains(id) || have_replicas && is_down(*id));
    // The directory and one shard stand for all: every shard can go where any can.
    let groups = map.groups().take(2).map(|(group, _)| group);
    groups.filter(|group| nodes.iter().any(|node| map.nodes[node].holds.admits(*group))).find_map(|group| {
        let others = map.nodes.iter().filter(|(id, other)| is_left(id) && !other.draining && other.holds.admits(group));
        let machines = others.map(|(_, other)| &other.machine).collect::<BTreeSet<_>>().len();
        let (names, replicas) = (names(nodes), map.world.replicas);
        (machines < usize::from(replicas)).then(|| {
            format!("without {names} there would be {machines} live machines for the {replicas} replicas of {group}: add a node first, or start one that is down")
        })
    })
}

fn names(nodes: &[NodeId]) -> String {
    nodes.iter().map(|node| format!("node {node}")).collect::<Vec<_>>().join(" and ")
}

/// How to record an operator's order that is about to change the map. One version has at most one such change.
pub fn as_command(map: &Map, order: &DirectoryOrder) -> Option<Command> {
    let (name, details) = match order {
        DirectoryOrder::Publish { .. } => ("publish", format!("version {}", map.game_version + 1)),
        DirectoryOrder::Drain { node, draining: true } => ("drain", format!("node {node} is to be emptied")),
        DirectoryOrder::Drain { node, draining: false } => ("drain", format!("node {node} is back in use")),
        DirectoryOrder::DrainAll(nodes) => (
            "drain",
            format!("{} {} to be emptied", names(nodes), if nodes.len() == 1 { "is" } else { "are" }),
        ),
        DirectoryOrder::Finalize(version) => ("finalize", format!("cluster version {version}")),
        _ => return None,
    };
    Some(Command::new(map.version + 1, name, &details))
}
