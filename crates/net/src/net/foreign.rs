//! The addresses on the map that lead to another world.
//!
//! A copy of a world has the original's id, and its map lists the original's nodes until its directory has replaced them.
//! The cluster's secret keeps servers apart, but an operator proves only the admin token, which both worlds may have. So a
//! node tells an operator before each `Pong` which of the listed addresses are foreign, and the operator does not dial those.

use super::Net;
use std::cmp::Ordering;
use zonedb_format::fencing::Fencing;
use zonedb_format::{Message, Peer};
use zonedb_model::{FastMap, NodeId, codec};

/// What an operator has been told.
#[derive(Default)]
pub struct ForeignAddresses {
    /// The lists whose `Pong` has yet to come.
    unfinished: FastMap<Peer, Vec<String>>,
    map_version: u64,
    addresses: Vec<String>,
    /// Those of earlier versions, until the operator has the latest map.
    earlier: Vec<String>,
}

impl ForeignAddresses {
    pub fn on_list(&mut self, from: Peer, list: Vec<(NodeId, String)>) {
        self.unfinished.insert(from, list.into_iter().map(|(_, address)| address).collect());
    }

    /// The nodes with the latest map must agree, because a node with a wrong secret finds all the others foreign.
    pub fn on_pong(&mut self, from: Peer, map_version: u64) {
        let list = self.unfinished.remove(&from).unwrap_or_default();
        match map_version.cmp(&self.map_version) {
            Ordering::Greater => {
                self.map_version = map_version;
                self.earlier.extend(std::mem::replace(&mut self.addresses, list));
            }
            Ordering::Equal => self.addresses.retain(|address| list.contains(address)),
            Ordering::Less => {}
        }
    }

    /// What to avoid from now on, with a map of this version.
    pub fn on_map(&mut self, version: u64) -> impl Iterator<Item = &String> + Clone {
        if version >= self.map_version {
            self.earlier.clear();
        }
        self.addresses.iter().chain(&self.earlier)
    }
}

impl Net {
    /// An adopted node may be a copy, so it vouches only for the nodes to which it has a connection. Once its adoption
    /// is past, it doubts only those that it has tried to reach, since a large cluster's nodes do not all meet.
    pub fn set_adoption(&mut self, is_adopted: bool, was_adopted: bool) {
        (self.is_adopted, self.was_adopted) = (is_adopted, was_adopted);
    }

    fn is_unproved(&self, node: NodeId, address: &String) -> bool {
        let peer = Peer::Node(node);
        let link = self.routes.get(&peer).and_then(|id| self.links.get(id));
        let is_connected = link.is_some_and(|link| link.stream.is_some());
        let was_tried = link.is_some() || self.pauses.contains_key(&peer);
        (self.is_adopted || self.was_adopted && was_tried)
            && !(is_connected && self.addresses.get(&peer) == Some(address))
    }

    /// Names the listed addresses that this node's cluster has left, at which its secret was refused, or that are unproved.
    pub(super) fn tell_foreign_addresses(&mut self, operator: Peer) {
        let is_foreign = |address| self.avoided.contains(address) || self.with_other_secret.contains(address);
        let list = Vec::from_iter(
            self.listed
                .iter()
                .filter(|(node, address)| is_foreign(address) || self.is_unproved(*node, address))
                .cloned(),
        );
        if !list.is_empty() {
            self.queue(operator, |out| codec::append(&Message::Fencing(Fencing::Vacated(list)), out));
        }
    }
}
