//! What each order comes to, given the map.
//!
//! An order is judged afresh on every map until the map satisfies it. So it does not matter whose proposal was
//! committed, or how often the order was sent.

use std::collections::BTreeSet;
use std::sync::Arc;
use zonedb_model::NodeId;
use zonedb_model::command::Command;
use zonedb_model::map::{Edit, Map, Member};
use zonedb_model::operator::{DirectoryOrder, Response};
use zonedb_model::schema::Game;

/// A game is part of every whole map that is sent.
const PROGRAM_BYTES_MAX: usize = 4 << 20;
const NODES_MAX: usize = 10_000;

pub enum Verdict {
    Answer(Response),
    Needs(Edit),
}

fn failed(why: String) -> Verdict {
    Verdict::Answer(Response::Failed(why))
}

fn member_is(map: &Map, node: NodeId, member: Member) -> Verdict {
    if map.nodes.get(&node) == Some(&member) {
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
    // A restart does not end a drain.
    member_is(map, node, Member { draining: known.is_some_and(|known| known.draining), ..member.clone() })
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

pub fn drain(map: &Map, node: NodeId, draining: bool) -> Verdict {
    let Some(member) = map.nodes.get(&node) else {
        return failed(format!("there is no node {node}: `zonedb status` lists them"));
    };
    // The directory and one shard stand for all: every shard can go where any can.
    for (group, _) in map.groups().take(2).filter(|(group, _)| draining && member.holds.admits(*group)) {
        let others = map
            .nodes
            .iter()
            .filter(|(id, other)| **id != node && !other.draining && other.holds.admits(group));
        let machines = others.map(|(_, other)| &other.machine).collect::<BTreeSet<_>>().len();
        if machines < usize::from(map.world.replicas) {
            return failed(format!(
                "without node {node} there would be {machines} machines for the {} replicas of {group}: add a node first",
                map.world.replicas
            ));
        }
    }
    member_is(map, node, Member { draining, ..member.clone() })
}

/// How to record an operator's order that is about to change the map. One version has at most one such change.
pub fn as_command(map: &Map, order: &DirectoryOrder) -> Option<Command> {
    let (name, details) = match order {
        DirectoryOrder::Publish { .. } => ("publish", format!("version {}", map.game_version + 1)),
        DirectoryOrder::Drain { node, draining: true } => ("drain", format!("node {node} is to be emptied")),
        DirectoryOrder::Drain { node, draining: false } => ("drain", format!("node {node} is back in use")),
        _ => return None,
    };
    Some(Command::new(map.version + 1, name, &details))
}
