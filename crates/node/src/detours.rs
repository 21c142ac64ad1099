//! The ways round a broken link between the nodes of two writers.
//!
//! Both shards go on committing, so neither gets another writer. But a follower that names its writer can reach it. So a
//! outbox sender that has long asked a writer in vain sends through such a follower, and is answered the same way.
//! Its questions go by the direct link too, since the detour may break in its turn. An answer there ends the detour.

use crate::context::NodeContext;
use std::time::Duration;
use zonedb_format::replication::{Item, Relayed};
use zonedb_model::{FastMap, Moment, NodeId, codec};

/// The direct link is then tried again.
const DETOUR_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Detours {
    /// For the nodes that outbox senders do not reach: which node to send through, and until when.
    out: FastMap<NodeId, (NodeId, Moment)>,
    /// For the nodes whose outbox senders were last heard through another node: that node.
    back: FastMap<NodeId, NodeId>,
}

impl Detours {
    pub fn take(&mut self, now: Moment, to: NodeId, through: NodeId) {
        self.out.insert(to, (through, now + DETOUR_LASTS));
    }

    /// An answer has come straight from `from`, so the question got there straight too.
    pub fn end(&mut self, from: NodeId) {
        self.out.remove(&from);
    }

    /// An item of a outbox sender on `origin` has come from `neighbour`.
    pub fn note_way(&mut self, origin: NodeId, neighbour: NodeId) {
        if origin == neighbour {
            self.back.remove(&origin);
        } else {
            self.back.insert(origin, neighbour);
        }
    }
}

impl NodeContext {
    /// The node that a outbox sender's items for `to` are handed to.
    pub fn first_hop(&self, to: NodeId) -> NodeId {
        let detour = self.detours.out.get(&to);
        let detour = detour.filter(|(through, until)| self.now < *until && !self.peers.is_silent(*through));
        detour.map_or(to, |(through, _)| *through)
    }

    /// Sends a outbox sender's item.
    pub fn post_out(&mut self, to: NodeId, item: Item) {
        self.post_through(self.first_hop(to), to, item);
    }

    /// Sends a outbox sender's question. The detour's copy goes last, since later answers go the way that the last one came.
    pub fn post_both_ways(&mut self, to: NodeId, item: Item) {
        if self.first_hop(to) != to {
            self.post(to, item.clone());
        }
        self.post_out(to, item);
    }

    /// Sends an answer to a outbox sender.
    pub fn post_back(&mut self, to: NodeId, item: Item) {
        self.post_through(self.detours.back.get(&to).copied().unwrap_or(to), to, item);
    }

    fn post_through(&mut self, through: NodeId, target: NodeId, item: Item) {
        if through == target {
            return self.post(target, item);
        }
        let (origin, incarnation, item) =
            (self.me(), self.peers.badge.incarnation, codec::encode(&item).into());
        self.post(through, Item::Relayed(Box::new(Relayed { origin, incarnation, target, item })));
    }
}
