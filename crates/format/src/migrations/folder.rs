//! The files and the small records of data folders in formats 2 to 4.

use crate::fencing::{CrashVector, MOVES_OF_A_TAKEOVER};
use crate::replica::GroupId;
use serde::Deserialize;
use zonedb_model::{HistoryId, NodeId};

/// The disk number that stands for the files of format 2, which have no labels.
pub const UNLABELLED: u64 = 0;

/// The identity file of format 2. Unknown fields are refused because one flipped bit turns a 3 into a 2.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityOfFormat2 {
    #[serde(rename = "format")]
    _format: u32,
    pub node: NodeId,
    pub cluster: Option<HistoryId>,
}

impl IdentityOfFormat2 {
    pub const FORMAT: u32 = 2;
}

/// In format 2 a checkpoint followed a CRC-32 of its group's number and itself.
pub fn unseal_format_2(group: GroupId, file: &[u8]) -> Option<&[u8]> {
    let (stored, checkpoint) = file.split_first_chunk()?;
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&group.0.to_le_bytes());
    hasher.update(checkpoint);
    (*stored == hasher.finalize().to_le_bytes()).then_some(checkpoint)
}

/// The moves of a disk that has a map of this version and no incarnation. Format 2 counted no moves. But a node that moved
/// has a later map than any copy that it left behind.
pub fn uncounted_moves(map_version: u64) -> u32 {
    map_version.min(u64::from(MOVES_OF_A_TAKEOVER) - 1) as u32
}

/// A field of the table of incarnations, by which formats 3 and 4 told copies of a cluster apart.
pub(crate) type RetiredBranch = (u32, u32);

/// Upgrades a table of incarnations that has no list of reused addresses. Its release counted takeovers from 0.
///
/// Every node raises all counts alike, so they keep their order. A node that had met no other is left out: it may have been
/// replaced by a process that knew nothing of its count.
pub(crate) fn raise_takeovers(vector: &mut CrashVector) {
    if vector.len() > 1 {
        vector.iter_mut().for_each(|(_, it)| it.moves = it.moves.saturating_add(MOVES_OF_A_TAKEOVER));
    }
}
