//! The record that a node stores once a second: the version of its disk, those that it has heard of its peers' disks, and
//! the nodes that an operator has said not to wait for.

use crate::disk::{DiskOp, WriteId};
use crate::wire::{DiskVersion, Versions};
use crate::writes::Writes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_model::fencing::Incarnation;
use zonedb_model::{Moment, NodeId, Timestamp, codec};

const STORE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default, Serialize, Deserialize)]
pub struct Trust {
    version: DiskVersion,
    /// The greatest version that each peer has said it has synced.
    heard: BTreeMap<NodeId, DiskVersion>,
    waived: BTreeSet<NodeId>,
    /// The last time that other clocks confirmed.
    pub confirmed_time: Option<Timestamp>,
    #[serde(skip)]
    store_at: Moment,
    /// The write that holds `version`.
    #[serde(skip)]
    write: WriteId,
}

impl Trust {
    /// A disk of format 4 or earlier has no record.
    pub fn restore(bytes: Option<&[u8]>) -> Self {
        bytes.and_then(|bytes| codec::decode(bytes).ok()).unwrap_or_default()
    }

    /// Whether `zonedb stop-waiting` has named this node, and nothing has come from it since.
    pub fn is_waived(&self, node: NodeId) -> bool {
        self.waived.contains(&node)
    }

    pub fn waive(&mut self, nodes: &[NodeId]) {
        self.waived.extend(nodes);
    }

    /// Takes the versions in a peer's header, and returns those to send back.
    pub fn exchange(&mut self, from: NodeId, theirs: Versions, writes: &Writes) -> Versions {
        self.waived.remove(&from);
        let heard = self.heard.entry(from).or_default();
        *heard = theirs.own.max(*heard);
        let own = if writes.is_synced(self.write) { self.version } else { DiskVersion::default() };
        Versions { own, heard: Some(*heard) }
    }

    /// At every tick, while the node holds its id.
    pub fn tick(&mut self, now: Moment, me: Incarnation, writes: &mut Writes) {
        if now >= self.store_at && writes.is_synced(self.write) && !writes.is_cramped {
            self.version = DiskVersion { moves: me.moves, start: me.start, count: self.version.count + 1 };
            (self.store_at, self.write) = (now + STORE_EVERY, writes.next_id());
            writes.push(self.transcribe());
        }
    }

    pub fn transcribe(&self) -> DiskOp {
        DiskOp::Trust(codec::encode(self).into())
    }
}
