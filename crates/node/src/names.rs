//! The nodes that `zonedb stop-waiting` has named as away.
//!
//! A name takes its node out of juries and roll calls, and has writers demote it at once. It ends when the node is heard of
//! again. No name is stored, since an old disk would bring it back. A node that restarts learns the names from those that have
//! kept running. That excuses no voter at its start, unless an operator has vouched for its own disk too.

use crate::context::NodeContext;
use zonedb_format::fencing::CrashVector;
use zonedb_format::replication::Item;
use zonedb_model::NodeId;

impl NodeContext {
    /// Takes an operator's names. One of a node that runs stands only for its disk.
    pub fn name_as_away(&mut self, nodes: &[NodeId]) {
        let me = self.me();
        let is_away = |it: &&NodeId| **it != me && !(self.peers.is_up(**it) && self.peers.is_in_touch(**it));
        self.named.extend(nodes.iter().filter(is_away));
    }

    pub fn pass_on_names(&mut self, asker: NodeId) {
        let latest = |node: &NodeId| (*node, self.incarnations.of(*node).unwrap_or_default());
        if !self.named.is_empty() {
            self.post(asker, Item::Named(self.named.iter().map(latest).collect()));
        }
    }

    /// Takes a peer's names, but for those of nodes that have run since.
    pub fn on_names(&mut self, names: CrashVector) {
        for (node, named) in names {
            let has_run = self.peers.is_in_touch(node) || self.incarnations.of(node) > Some(named);
            if node != self.me() && !has_run {
                self.named.insert(node);
            }
        }
    }
}
