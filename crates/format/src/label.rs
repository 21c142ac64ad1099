//! The label that begins every stored file, and says whose the file is.
//!
//! ```text
//! node      4 bytes
//! disk      8 bytes
//! cluster   8 bytes, all ones if the node had not yet joined one
//! checksum  4 bytes, a CRC-32 of those fields, the file's name and the body
//! ```
//!
//! The body of a checkpoint or of the log's manifest is the rest of the file. A log file grows, and each of its batches
//! has a checksum of its own, so its label is made over an empty body. Because the checksum covers the name, a file
//! under another shard's name or another number in the log fails it.

use std::fmt;
use std::path::Path;
use zonedb_model::{HistoryId, NodeId};

/// The length of a label.
pub const LABEL_BYTES: usize = 24;
const NO_CLUSTER: u64 = u64::MAX;

/// A label as it is stored.
pub type Label = [u8; LABEL_BYTES];

/// The data folder that a file belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Owner {
    /// The node whose folder it is.
    pub node: NodeId,
    /// A random number that tells this folder from any other that the node has had, and from copies that run elsewhere.
    pub disk: u64,
    /// `None` until the node has joined a cluster.
    pub cluster: Option<HistoryId>,
}

/// Why a file cannot be used.
#[derive(Debug, PartialEq)]
pub enum Unusable {
    /// It has been changed, cut or renamed.
    Corrupt,
    /// It is intact, but another folder wrote it.
    Foreign(Owner),
}

impl Owner {
    /// The label of this owner's file at `path`.
    pub fn label(self, path: &Path, body: &[u8]) -> Label {
        let cluster = self.cluster.map_or(NO_CLUSTER, |cluster| cluster.0);
        let fields =
            [&self.node.0.to_le_bytes()[..], &self.disk.to_le_bytes(), &cluster.to_le_bytes()].concat();
        let mut hasher = crc32fast::Hasher::new();
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        [&fields[..], name, body].into_iter().for_each(|part| hasher.update(part));
        [&fields[..], &hasher.finalize().to_le_bytes()].concat().try_into().expect("the parts fill a label")
    }

    /// Reads the owner and the body from a label that is followed by its body. Returns `None` if the checksum fails.
    pub fn read<'a>(path: &Path, file: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (label, body) = file.split_first_chunk::<LABEL_BYTES>()?;
        let (node, rest) = label.split_first_chunk()?;
        let (disk, rest) = rest.split_first_chunk()?;
        let cluster = u64::from_le_bytes(*rest.first_chunk()?);
        let owner = Self {
            node: NodeId(u32::from_le_bytes(*node)),
            disk: u64::from_le_bytes(*disk),
            cluster: (cluster != NO_CLUSTER).then_some(HistoryId(cluster)),
        };
        (owner.label(path, body) == *label).then_some((owner, body))
    }

    /// Returns the body, if the file is intact and this owner wrote it.
    pub fn accept<'a>(self, path: &Path, file: &'a [u8]) -> Result<&'a [u8], Unusable> {
        let (writer, body) = Self::read(path, file).ok_or(Unusable::Corrupt)?;
        if self.is(writer) { Ok(body) } else { Err(Unusable::Foreign(writer)) }
    }

    /// Whether the two name one folder. Either may date from before the node joined its cluster.
    pub fn is(self, other: Self) -> bool {
        (self.node, self.disk) == (other.node, other.disk)
            && self.cluster.zip(other.cluster).is_none_or(|(ours, theirs)| ours == theirs)
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "disk {} of node {}", self.disk, self.node)?;
        self.cluster.map_or(Ok(()), |cluster| write!(f, " in cluster {cluster}"))
    }
}

impl fmt::Display for Unusable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Corrupt => f.write_str("is corrupt"),
            Self::Foreign(owner) => write!(f, "belongs to another data folder ({owner})"),
        }
    }
}
