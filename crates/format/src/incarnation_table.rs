//! The stored record of the incarnations that a node knows.

use crate::fencing::CrashVector;
use crate::migrations::folder::{RetiredBranch, raise_takeovers};
use zonedb_model::NodeId;
use zonedb_model::codec::{self, Malformed};

/// What a node stores of the processes and the addresses of its cluster.
#[derive(Debug, Default, PartialEq)]
pub struct IncarnationTable {
    pub vector: CrashVector,
    /// The addresses that the map still lists, though the whole cluster has left them.
    pub vacated: Vec<(NodeId, String)>,
    /// Those of them that other nodes of this cluster have moved to.
    pub reused: Vec<String>,
}

impl IncarnationTable {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(&self.vector, &self.vacated, RetiredBranch::default(), &self.reused))
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut vector, vacated, _): (_, _, RetiredBranch) = codec::take(&mut bytes)?;
        if bytes.is_empty() {
            raise_takeovers(&mut vector);
        }
        Ok(Self { vector, vacated, reused: codec::decode(bytes).unwrap_or_default() })
    }
}
