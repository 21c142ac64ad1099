//! A node's core: many replicated shards on one log.
//!
//! The driver feeds in all that it has (`on_*`), calls `poll` once, and carries out `effects`. It polls again
//! after more input, or at the moment that `poll` returned. Inputs between two polls share one batch.

mod api;
mod disk;

pub use api::{Config, Effect, Limits, Metrics};
pub use disk::{CheckpointJob, DiskOp, GroupId, Recovered, RecoveredGroup, Write, WriteId};

use bytes::Bytes;
use zonedb_model::logic::LoadLogic;
use zonedb_model::map::Map;
use zonedb_model::{Message, Moment, Peer, Timestamp};

pub struct Node {}

#[allow(unused_variables, clippy::todo)]
impl Node {
    /// A node with no map waits for one from its seeds, or for `found`. It never founds by itself.
    pub fn new(config: Config, recovered: Recovered, load: LoadLogic, now: Moment, wall: Timestamp) -> Self {
        todo!()
    }

    /// Founds a cluster with its first map. It is done once, on one node, and the others learn of it.
    /// Returns false, and does nothing, if this node has a map already.
    pub fn found(&mut self, now: Moment, map: Map) -> bool {
        todo!()
    }

    pub fn on_message(&mut self, now: Moment, from: Peer, message: Message) {
        todo!()
    }

    /// This write and all before it are durable.
    pub fn on_synced(&mut self, now: Moment, id: WriteId) {
        todo!()
    }

    /// The checkpoint is durable. `bytes` is what the job encoded.
    pub fn on_checkpointed(&mut self, now: Moment, group: GroupId, bytes: Bytes) {
        todo!()
    }

    /// A write, sync or checkpoint failed. The driver carries out no later one. This node hands over its writers
    /// and from then on only turns askers away. Keep driving it until it `has_stopped` and the disk works again,
    /// and then replace it with a new one, from what the disk really holds.
    pub fn on_disk_failed(&mut self, now: Moment) {
        todo!()
    }

    /// Does what is due, and returns when it next has something to do.
    pub fn poll(&mut self, now: Moment, wall: Timestamp) -> Moment {
        todo!()
    }

    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        todo!()
    }

    pub fn map(&self) -> Option<&Map> {
        todo!()
    }

    /// Hands over writers, and sends readers elsewhere.
    pub fn begin_shutdown(&mut self, now: Moment) {
        todo!()
    }

    /// After `begin_shutdown` or `on_disk_failed`: it has handed over all that it could.
    pub fn has_stopped(&self) -> bool {
        todo!()
    }

    /// It is on the map, and every replica has caught up and knows a writer.
    pub fn is_ready(&self) -> bool {
        todo!()
    }

    pub fn metrics(&self) -> Metrics {
        todo!()
    }
}
