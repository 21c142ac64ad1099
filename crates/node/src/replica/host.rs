//! The seam to a replica's consensus: what that may read of the node, and how its outputs are carried out.

use super::Replica;
use crate::context::NodeContext;
use crate::disk::DiskOp;
use rand::Rng;
use std::ops::Deref;
use std::time::Duration;
use zonedb_consensus::{Consensus, Host, Output, View, WriteId};
use zonedb_format::map::{Map, Placement};
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{DiskVersion, Health, Item, ReplicaMessage};
use zonedb_model::{Moment, NodeId, ReplicaId};

/// `N` is a shared or a mutable reference to the node.
pub struct ReplicaHost<N> {
    node: N,
    group: GroupId,
    is_watched: bool,
    is_fetching: bool,
    is_caught_up: bool,
}

impl<N> ReplicaHost<N> {
    /// The host of a replica that is only being made.
    pub fn at_start(node: N, group: GroupId) -> Self {
        Self { node, group, is_watched: false, is_fetching: false, is_caught_up: false }
    }
}

impl Replica {
    pub(super) fn view<N>(&self, node: N) -> ReplicaHost<N> {
        ReplicaHost {
            node,
            group: self.group,
            is_watched: self.feeds.has_watchers(),
            is_fetching: self.snapshots.is_fetching(),
            is_caught_up: self.caught_up,
        }
    }

    /// Gives the consensus an input, and carries out the batch of outputs that it makes.
    pub fn drive<T>(
        &mut self,
        node: &mut NodeContext,
        input: impl FnOnce(&mut Consensus, &mut ReplicaHost<&mut NodeContext>) -> T,
    ) -> T {
        let mut host = self.view(&mut *node);
        let result = input(&mut self.consensus, &mut host);
        let mut outputs = std::mem::take(&mut node.outputs);
        outputs.drain(..).for_each(|output| self.carry_out(node, output));
        node.outputs = outputs;
        result
    }

    fn carry_out(&mut self, node: &mut NodeContext, output: Output) {
        let group = self.group;
        match output {
            Output::Send { to, message, needs_crash_vector, is_urgent } => {
                let vector = match message {
                    _ if !needs_crash_vector => Vec::new(),
                    // Acknowledgements are many, so they name only the group's nodes.
                    ReplicaMessage::Appended { .. } => {
                        let members = self.log().members().group_members();
                        members.filter_map(|it| Some((it.node, node.incarnations.of(it.node)?))).collect()
                    }
                    _ => node.incarnations.vector(),
                };
                let item = Item::ReplicaMessage {
                    group,
                    from: self.id,
                    to: to.replica,
                    replica_message: message,
                    vector,
                };
                if is_urgent {
                    node.post(to.node, item);
                } else {
                    node.peers.push(to.node, &item, false, &mut node.effects);
                }
            }
            Output::Store(change) => {
                if std::mem::take(&mut self.has_remains) {
                    node.erase(group);
                }
                node.writes.push(DiskOp::of(group, change));
            }
            Output::AwaitSync => node.writes.notify(group),
            Output::Rouse => self.rouse(node.now),
            Output::Campaigned => node.metrics.elections_started += 1,
            Output::Elected => {
                node.metrics.elections_won += 1;
                self.is_reshaping = true;
            }
            Output::Deposed => {
                self.stop_writing(node);
                self.planner = None;
            }
            Output::LeaderFound(leader) => _ = node.writers.insert(group, leader),
        }
    }
}

impl Host for ReplicaHost<&mut NodeContext> {
    fn emit(&mut self, output: Output) {
        self.node.outputs.push(output);
    }

    fn nonce(&mut self) -> u64 {
        self.node.random.random()
    }

    fn jitter(&mut self, span: Duration) -> Duration {
        self.node.jitter(span)
    }

    fn watch(&mut self, node: NodeId) {
        self.node.peers.share_with(node);
    }
}

impl<N: Deref<Target = NodeContext>> View for ReplicaHost<N> {
    fn now(&self) -> Moment {
        self.node.now
    }

    fn me(&self) -> NodeId {
        self.node.me()
    }

    fn health(&self) -> Health {
        self.node.health()
    }

    fn is_clock_doubted(&self) -> bool {
        self.node.time.is_doubt_lasting()
    }

    fn map(&self) -> &Map {
        self.node.map()
    }

    fn placement(&self) -> &Placement {
        self.node.placement(self.group)
    }

    fn is_retired(&self, replica: ReplicaId) -> bool {
        self.node.is_retired(self.group, replica)
    }

    fn is_beside(&self, node: NodeId) -> bool {
        let machine = |id| self.map().nodes.get(&id).map(|member| &member.machine);
        machine(node)
            .is_some_and(|other| *other == self.node.config.machine || Some(other) == machine(self.me()))
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.node.peers.is_up(node)
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.node.peers.is_silent(node)
    }

    fn confirms_silence(&self, node: NodeId) -> bool {
        self.node.peers.confirms_silence(node)
    }

    fn has_stopped(&self, node: NodeId) -> bool {
        self.node.peers.has_stopped(node)
    }

    fn is_blocked(&self, node: NodeId) -> bool {
        self.node.peers.is_blocked(node)
    }

    fn sync_time(&self, node: NodeId) -> Duration {
        self.node.peers.sync_time(node)
    }

    fn delay(&self, node: NodeId) -> Duration {
        self.node.peers.delay(node)
    }

    fn is_waived(&self, node: NodeId) -> bool {
        self.node.named.contains(&node)
    }

    fn first_version(&self) -> DiskVersion {
        DiskVersion::first_of(self.node.peers.badge.incarnation)
    }

    fn next_write(&self) -> WriteId {
        self.node.writes.next_id()
    }

    fn is_synced(&self, write: WriteId) -> bool {
        self.node.writes.is_synced(write)
    }

    fn has_disk_failed(&self) -> bool {
        self.node.writes.has_failed()
    }

    fn is_disk_full(&self) -> bool {
        self.node.writes.is_full(self.node.config.limits.unsynced_bytes)
    }

    fn cramped_since(&self) -> Option<Moment> {
        self.node.writes.is_cramped.then_some(self.node.writes.cramped_since)
    }

    fn is_disk_checked(&self) -> bool {
        self.node.trust.check.unanswered.is_empty()
    }

    fn is_watched(&self) -> bool {
        self.is_watched
    }

    fn is_fetching(&self) -> bool {
        self.is_fetching
    }

    fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }
}
