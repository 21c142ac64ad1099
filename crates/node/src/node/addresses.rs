//! What a node does between taking its id at a new address and seeing that address on the map.
//!
//! Only the directory can change the map, and it may be down, or be waiting for this very node. Meanwhile nobody can
//! dial the node. It dials the others, which is enough for replication, with two exceptions:
//!
//! - Gateways and other shards' writers would not find a writer here, so the node counts as unwell and leaves the
//!   writing to other replicas.
//! - Two such nodes cannot dial each other. Each tells the nodes that it can reach, and those introduce them.

use super::Node;
use super::identity::witnesses;
use crate::context::NodeContext;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::fencing::{Fencing, Incarnation};
use zonedb_format::{Message, Peer};
use zonedb_model::{Moment, NodeId};

const ANNOUNCE_EVERY: Duration = Duration::from_millis(300);
/// An address that nobody has repeated for this long is forgotten.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Addresses {
    announce_at: Moment,
    /// What other nodes have said of themselves, and when. Only this is passed on, so that old news dies out.
    announced: BTreeMap<NodeId, (String, Moment)>,
    /// What this node has been told of others while it was unlisted itself, and when.
    introduced: BTreeMap<NodeId, (String, Moment)>,
}

impl NodeContext {
    /// Whether the map lists this node at another address than its own.
    pub fn is_listed_elsewhere(&self) -> bool {
        let listed = self.atlas.map().and_then(|map| map.nodes.get(&self.me()));
        listed.is_some_and(|member| member.address != self.config.address)
    }

    /// Whether the map still has a replica at an address that the whole cluster has left. If the cluster is a copy,
    /// such a map leads to the original's nodes and gateways.
    pub fn lists_vacated_replicas(&self) -> bool {
        let vacated = self.incarnations.vacated();
        let is_vacated = |node| vacated.iter().any(|(other, _)| *other == node);
        !vacated.is_empty() && self.map().groups().any(|(_, placement)| placement.nodes().any(is_vacated))
    }
}

impl Addresses {
    /// At every tick, while it holds its id.
    pub fn announce(&mut self, node: &mut NodeContext) {
        for table in [&mut self.announced, &mut self.introduced] {
            table.retain(|_, (_, at)| node.now - *at < REMEMBERED_FOR);
        }
        if node.now >= self.announce_at && node.is_listed_elsewhere() {
            self.announce_at = node.now + ANNOUNCE_EVERY;
            let me = Peer::Node(node.me());
            for peer in witnesses(node).into_iter().filter(|peer| *peer != me) {
                let moved = Fencing::Moved(node.peers.badge.incarnation, node.config.address.clone());
                node.send(peer, Message::Fencing(moved));
            }
        }
    }

    pub fn on_others_moved(&mut self, node: &NodeContext, others: Vec<(NodeId, String)>) {
        let known = others.into_iter().filter(|(other, _)| node.map().nodes.contains_key(other));
        self.introduced.extend(known.map(|(other, address)| (other, (address, node.now))));
    }
}

impl Node {
    /// The addresses at which the driver must dial these nodes, whatever the map says.
    pub fn moved_nodes(&self) -> impl Iterator<Item = (NodeId, &str)> + Clone {
        self.addresses.introduced.iter().map(|(node, (address, _))| (*node, address.as_str()))
    }

    pub(super) fn on_moved(&mut self, from: NodeId, incarnation: Incarnation, address: String) {
        let is_peer = from != self.context.me() && self.context.map().nodes.contains_key(&from);
        if is_peer && self.claimant().admit(from, incarnation) {
            let announced = &mut self.addresses.announced;
            announced.insert(from, (address, self.context.now));
            let others = announced.iter().filter(|(node, _)| **node != from);
            let others = others.map(|(node, (address, _))| (*node, address.clone())).collect();
            self.context.send(Peer::Node(from), Message::Fencing(Fencing::OthersMoved(others)));
        }
    }
}
