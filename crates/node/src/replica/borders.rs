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
use zonedb_shard::{BorderPost, BorderReception};

const HEARTBEAT_EVERY: Duration = Duration::from_millis(250);
/// A neighbour that has been silent for this long is looked for at each heartbeat.
const LOOK_AFTER: Duration = Duration::from_millis(400);
/// Its rows are then still seen for long enough that a failover does not make them vanish.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// One neighbour is sent snapshots at no more than this rate, and no more often than `SNAPSHOT_GAP`.
const SNAPSHOT_BYTES_A_SECOND: f64 = 4e6;
const SNAPSHOT_GAP: Duration = Duration::from_millis(100);
/// The parts of a large snapshot follow each other at least this often.
const PART_EVERY: Duration = Duration::from_millis(5);

/// What a writer knows of the writers of adjacent zones. It stays empty unless the game sees over borders.
#[derive(Default)]
pub struct Neighbours {
    links: FastMap<ShardId, Link>,
    heartbeat_at: Moment,
    /// When to send more of the snapshots that are being sent in parts.
    part_at: Option<Moment>,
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
        if self.writer.neighbours.part_at.take_if(|at| *at <= node.now).is_some() {
            self.send_border_updates(node, false);
        }
        self.beat(node).into_iter().chain(self.writer.neighbours.part_at).min()
    }

    fn beat(&mut self, node: &mut NodeContext) -> Option<Moment> {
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
        for BorderPost { update, part } in self.shard.take_border_updates(even_if_empty) {
            let link = self.writer.neighbours.links.entry(update.to).or_default();
            if update.after.is_none() {
                let transfer = Duration::from_secs_f64(update.bytes() as f64 / SNAPSHOT_BYTES_A_SECOND);
                let start = if part.is_some() { link.snapshot_at.max(node.now) } else { node.now };
                link.snapshot_at = (start + transfer).max(node.now + SNAPSHOT_GAP);
            }
            if let Some(to) = link.node {
                node.post(
                    to,
                    match part {
                        Some(part) => Item::BorderPart(update, part),
                        None => Item::Border(update),
                    },
                );
            }
            if part.is_some_and(|part| !part.is_last) {
                self.writer.neighbours.part_at = Some(node.now + PART_EVERY);
            }
        }
    }

    /// The writer of the zone `from`, which is on the node `sender`, has sent an update.
    pub fn on_border_update(&mut self, node: &mut NodeContext, sender: NodeId, update: BorderPost) {
        let (from, to) = (update.from, update.to);
        match self.shard.receive_border_update(update) {
            BorderReception::Taken => {
                let link = self.writer.neighbours.links.entry(from).or_default();
                (link.node, link.updated) = (Some(sender), Some(node.now));
            }
            BorderReception::Gap => {
                node.post(sender, Item::BorderWanted { from: to, to: from, is_for_silence: false })
            }
            BorderReception::Gathered | BorderReception::Ignored => {}
        }
    }

    /// The writer of the zone `from`, which is on the node `sender`, asks for a snapshot. Returns whether that has parts left.
    pub fn on_border_wanted(
        &mut self,
        node: &mut NodeContext,
        sender: NodeId,
        from: ShardId,
        is_for_silence: bool,
    ) -> bool {
        if is_stalled(self.consensus, node.now) {
            return false;
        }
        let (shard, link) = (&mut *self.shard, self.writer.neighbours.links.entry(from).or_default());
        if link.node.replace(sender) != Some(sender) {
            // A new writer sends nothing until it is asked.
            node.post(sender, Item::BorderWanted { from: shard.id(), to: from, is_for_silence: false });
        } else if node.now < link.snapshot_at || is_for_silence && shard.is_updating_neighbour(from) {
            return false;
        }
        link.snapshot_at = node.now + SNAPSHOT_GAP;
        shard.send_border_snapshot(from);
        self.send_border_updates(node, false);
        self.writer.neighbours.part_at.is_some()
    }
}
