//! Carries updates of the rows near a border between the writers of adjacent zones.
//!
//! Nothing is acknowledged or sent again. A writer sends each neighbour its changes as they commit, and an empty update
//! as a heartbeat. A writer that finds a gap asks for a snapshot. One that hears nothing asks all the neighbour's replicas,
//! which is also how two writers find each other. That brings no snapshot from a writer that is sending it updates already:
//! those may only be late, and on a slow link each snapshot would cause the silence that asks for the next.

use super::admission::is_stalled;
use super::on_grid;
use super::writer::Writing;
use crate::context::NodeContext;
use std::time::Duration;
use zonedb_format::replication::Item;
use zonedb_model::{FastMap, Moment, NodeId, ShardId, rare};
use zonedb_shard::{BorderReception, BorderUpdate};

const HEARTBEAT_EVERY: Duration = Duration::from_millis(250);
/// A neighbour that has been silent for this long is looked for at each heartbeat.
const LOOK_AFTER: Duration = Duration::from_millis(400);
/// Its rows are then still seen for long enough that a failover does not make them vanish.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// One neighbour is sent snapshots at no more than this rate, and no more often than `SNAPSHOT_GAP`.
const SNAPSHOT_BYTES_A_SECOND: f64 = 4e6;
const SNAPSHOT_GAP: Duration = Duration::from_millis(100);

/// What a writer knows of the writers of adjacent zones. It stays empty unless the game sees over borders.
#[derive(Default)]
pub struct Neighbours {
    links: FastMap<ShardId, Link>,
    heartbeat_at: Moment,
}

#[derive(Default)]
struct Link {
    /// Where the neighbour's writer was last heard from.
    node: Option<NodeId>,
    /// When the shard last took one of its updates, while it has copies of its rows.
    updated: Option<Moment>,
    /// When it may next be sent a snapshot.
    snapshot_at: Moment,
}

impl Writing<'_> {
    /// Sends heartbeats, and looks for silent neighbours. Returns when to do so again.
    pub(super) fn tend_borders(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let (neighbours, shard) = (&mut self.writer.neighbours, &mut *self.shard);
        if !shard.sees_over_borders() {
            return None;
        }
        if node.now < neighbours.heartbeat_at {
            return Some(neighbours.heartbeat_at);
        }
        let next = on_grid(node.now + HEARTBEAT_EVERY, HEARTBEAT_EVERY);
        neighbours.heartbeat_at = next;
        for other in shard.neighbours() {
            let link = neighbours.links.entry(other).or_default();
            if link.updated.take_if(|updated| node.now - *updated >= FORGET_AFTER).is_some() {
                rare!("node: a silent neighbour's rows were forgotten");
                shard.forget_neighbour(other);
            }
            if link.updated.is_none_or(|updated| node.now - updated >= LOOK_AFTER) {
                for replica in node.placement(other.into()).nodes().collect::<Vec<_>>() {
                    node.post(
                        replica,
                        Item::BorderWanted { from: shard.id(), to: other, is_for_silence: true },
                    );
                }
            }
        }
        // A writer that cannot commit may have been replaced, so it lets its neighbours' copies expire.
        if !is_stalled(self.consensus, node.now) {
            self.send_border_updates(node, true);
        }
        Some(next)
    }

    /// Sends the neighbours what has committed since their last updates.
    pub(super) fn send_border_updates(&mut self, node: &mut NodeContext, even_if_empty: bool) {
        for update in self.shard.take_border_updates(even_if_empty) {
            let link = self.writer.neighbours.links.entry(update.to).or_default();
            if let Some(bytes) = update.snapshot_bytes() {
                let transfer = Duration::from_secs_f64(bytes as f64 / SNAPSHOT_BYTES_A_SECOND);
                link.snapshot_at = node.now + transfer.max(SNAPSHOT_GAP);
            }
            if let Some(to) = link.node {
                node.post(to, Item::Border(update));
            }
        }
    }

    /// The writer of the zone `from`, which is on the node `sender`, has sent an update.
    pub fn on_border_update(&mut self, node: &mut NodeContext, sender: NodeId, update: BorderUpdate) {
        let (from, to) = (update.from, update.to);
        match self.shard.receive_border_update(update) {
            BorderReception::Taken => {
                let link = self.writer.neighbours.links.entry(from).or_default();
                (link.node, link.updated) = (Some(sender), Some(node.now));
            }
            BorderReception::Gap => {
                node.post(sender, Item::BorderWanted { from: to, to: from, is_for_silence: false })
            }
            BorderReception::Ignored => {}
        }
    }

    /// The writer of the zone `from`, which is on the node `sender`, asks for a snapshot.
    pub fn on_border_wanted(
        &mut self,
        node: &mut NodeContext,
        sender: NodeId,
        from: ShardId,
        is_for_silence: bool,
    ) {
        if is_stalled(self.consensus, node.now) {
            return;
        }
        let (shard, link) = (&mut *self.shard, self.writer.neighbours.links.entry(from).or_default());
        if link.node.replace(sender) != Some(sender) {
            // A new writer sends nothing until it is asked.
            node.post(sender, Item::BorderWanted { from: shard.id(), to: from, is_for_silence: false });
        } else if node.now < link.snapshot_at || is_for_silence && shard.is_updating_neighbour(from) {
            return;
        }
        link.snapshot_at = node.now + SNAPSHOT_GAP;
        shard.send_border_snapshot(from);
        self.send_border_updates(node, false);
    }
}
