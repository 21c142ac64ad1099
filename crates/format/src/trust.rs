//! The record by which a node tells whether its disk is its latest.

use crate::replica::GroupId;
use crate::replication::DiskVersion;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::{NodeId, TimelineId, Timestamp, codec};

/// Stands in for the confirmed time while a node's clock has stepped. Every release takes a clock that starts so long after
/// the stored time for stepped.
pub const CLOCK_STEPPED: Timestamp = Timestamp(0);
/// The same for a step that speaks against no other clock.
pub const CLOCK_SUSPECT: Timestamp = Timestamp(1);

/// A node stores this once a second. A disk of format 4 or earlier has none.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TrustRecord {
    /// The last version of each of the latest processes, back at least to one that every replica has checked with its
    /// voters. A peer that was away throughout those processes can thus still show that one in between is missing.
    pub versions: Vec<DiskVersion>,
    /// The disk is a copy or has moved, and its replicas have yet to store that.
    pub has_moved: bool,
    /// The hash of the address for which an operator has adopted the disk, until a replica has taken part.
    pub adopted_at: Option<u32>,
    /// The first version after the last adoption. Those of other disks before it are no evidence, and later ones are.
    /// It is the default until a process holds the node's id on the adopted disk.
    pub adopted_as: DiskVersion,
    /// The greatest version that each peer has said it has synced.
    pub heard: BTreeMap<NodeId, DiskVersion>,
    /// Only releases up to 0.4 fill this, with the nodes that `zonedb stop-waiting` had named. It is ignored.
    pub waived: BTreeSet<NodeId>,
    /// The last time that other clocks confirmed, [`CLOCK_STEPPED`] or [`CLOCK_SUSPECT`].
    pub confirmed_time: Option<Timestamp>,
}

/// For each peer whose greatest version is a stand-in's, the last that was not. It takes cluster version 2, and is stored after
/// the [`TrustRecord`] unless it is empty.
pub type WholeVersions = BTreeMap<NodeId, DiskVersion>;

/// For each peer that runs on a stand-in, the shared groups in which that has caught up, and its version when it last said so.
/// It takes cluster version 2, and is stored after the [`WholeVersions`] unless it is empty.
pub type CaughtUp = BTreeMap<NodeId, BTreeMap<GroupId, DiskVersion>>;

/// What a start needs to know of the node's last run. It takes cluster version 4, and is stored last unless it is the default.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastRun {
    /// By how many microseconds the logical clock was ahead of the node's confirmed wall clock.
    pub clock_lead: u64,
}

impl TrustRecord {
    /// `timeline` is the latest that the node has heard of. It is stored after the [`CaughtUp`], unless there is none.
    pub fn encode(
        &self,
        whole: &WholeVersions,
        caught_up: &CaughtUp,
        timeline: TimelineId,
        last_run: &LastRun,
    ) -> Vec<u8> {
        match (whole.is_empty(), caught_up.is_empty(), timeline == TimelineId::NONE) {
            _ if *last_run != LastRun::default() => {
                codec::encode(&(self, whole, caught_up, timeline, last_run))
            }
            (true, true, true) => codec::encode(self),
            (false, true, true) => codec::encode(&(self, whole)),
            (_, false, true) => codec::encode(&(self, whole, caught_up)),
            (.., false) => codec::encode(&(self, whole, caught_up, timeline)),
        }
    }

    pub fn decode(
        mut bytes: &[u8],
    ) -> Result<(Self, WholeVersions, CaughtUp, TimelineId, LastRun), codec::Malformed> {
        let record = codec::take(&mut bytes)?;
        let whole = if bytes.is_empty() { WholeVersions::new() } else { codec::take(&mut bytes)? };
        let caught_up = if bytes.is_empty() { CaughtUp::new() } else { codec::take(&mut bytes)? };
        let timeline = if bytes.is_empty() { TimelineId::NONE } else { codec::take(&mut bytes)? };
        let last_run = if bytes.is_empty() { LastRun::default() } else { codec::decode(bytes)? };
        Ok((record, whole, caught_up, timeline, last_run))
    }
}
