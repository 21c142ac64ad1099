//! What a node asks of its disk. Everything stored is opaque to the driver, which adds checksums.
//!
//! A node keeps its retained log in memory, so it reads the disk only once, as [`Recovered`].

use bytes::Bytes;
use std::collections::BTreeMap;
use std::fmt;
use zonedb_consensus::Change;
use zonedb_format::replica::GroupId;

pub use zonedb_consensus::WriteId;

/// Changes to the log that all groups share. Writes are carried out in order, and a crash leaves each
/// whole or absent, and none after an absent one. Several may share a sync. One without operations only tests that
/// the disk still syncs.
#[derive(Clone, Debug)]
pub struct Write {
    pub id: WriteId,
    pub ops: Vec<DiskOp>,
}

#[derive(Clone, Debug)]
pub enum DiskOp {
    /// Replaces the group's records from index `first` on. `first` is at most one past the last record,
    /// and not below the first, unless the group has none. `records` is not empty.
    Append { group: GroupId, first: u64, records: Vec<Bytes> },
    /// Drops the records below an index, which may be all of them.
    Trim { group: GroupId, below: u64 },
    /// Drops the group's records and its state, but not its checkpoint.
    Clear(GroupId),
    /// Replaces the group's one small value.
    State(GroupId, Bytes),
    /// Replaces the node's copy of the cluster's map.
    Map(Bytes),
    /// Replaces the node's table of the latest process of each node.
    Incarnations(Bytes),
    /// Replaces the record that the node stores once a second.
    Trust(Bytes),
}

impl DiskOp {
    pub(crate) fn of(group: GroupId, change: Change) -> Self {
        match change {
            Change::Append { first, records } => Self::Append { group, first, records },
            Change::Trim { below } => Self::Trim { group, below },
            Change::Clear => Self::Clear(group),
            Change::State(state) => Self::State(group, state),
        }
    }
}

/// All that a disk held at start. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub map: Option<Bytes>,
    pub incarnations: Option<Bytes>,
    pub trust: Option<Bytes>,
    /// `trust` was written to other files than those it has been read from.
    pub is_copy: bool,
    pub groups: BTreeMap<GroupId, RecoveredGroup>,
}

#[derive(Clone, Debug, Default)]
pub struct RecoveredGroup {
    pub state: Option<Bytes>,
    /// The index of `records[0]`.
    pub first: u64,
    pub records: Vec<Bytes>,
    pub checkpoint: Option<Bytes>,
    /// Some of it failed its checksum. The node clears the group, and mends it from the others.
    pub corrupt: bool,
}

impl Recovered {
    /// What an operation means, for a disk in memory.
    pub fn apply(&mut self, op: DiskOp) {
        match op {
            DiskOp::Append { group, first, records } => {
                let group = self.groups.entry(group).or_default();
                if group.records.is_empty() {
                    group.first = first;
                }
                let kept = first.checked_sub(group.first).expect("an append is not below the log") as usize;
                assert!(kept <= group.records.len(), "an append leaves no hole");
                group.records.truncate(kept);
                group.records.extend(records);
            }
            DiskOp::Trim { group, below } => {
                let group = self.groups.entry(group).or_default();
                let dropped = below.saturating_sub(group.first).min(group.records.len() as u64);
                group.records.drain(..dropped as usize);
                group.first += dropped;
            }
            DiskOp::Clear(group) => {
                let group = self.groups.entry(group).or_default();
                (group.state, group.records, group.corrupt) = (None, Vec::new(), false);
            }
            DiskOp::State(group, state) => self.groups.entry(group).or_default().state = Some(state),
            DiskOp::Map(map) => self.map = Some(map),
            DiskOp::Incarnations(table) => self.incarnations = Some(table),
            DiskOp::Trust(record) => (self.trust, self.is_copy) = (Some(record), false),
        }
    }
}

/// A checkpoint to encode and store away from the core's thread.
pub struct CheckpointJob {
    pub group: GroupId,
    encode: Box<dyn FnOnce() -> Bytes + Send>,
}

impl CheckpointJob {
    pub fn new(group: GroupId, encode: impl FnOnce() -> Bytes + Send + 'static) -> Self {
        Self { group, encode: Box::new(encode) }
    }

    /// This is the slow part.
    pub fn encode(self) -> Bytes {
        (self.encode)()
    }
}

impl fmt::Debug for CheckpointJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a checkpoint of {}", self.group)
    }
}
