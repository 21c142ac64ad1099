//! What the two ends of a connection between servers say first. The crate `zonedb-net` adds the proofs.
//!
//! These layouts must never change, or releases could not tell each other that they differ.

use crate::Peer;
use crate::versions::{ClusterVersion, Release, Unsupported};
use serde::{Deserialize, Serialize};
use zonedb_model::{HistoryId, NodeId};

/// The first note of each end, in every release.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    /// See [`crate::versions::HANDSHAKE`].
    pub version: u16,
    pub peer: Peer,
    pub history: Option<HistoryId>,
    pub process: u64,
    pub nonce: [u64; 2],
}

/// The second note of each end, if both hellos have the same version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Versions {
    pub release: Release,
    /// The latest version that the sender knows its cluster to have.
    pub cluster: Option<ClusterVersion>,
}

impl Versions {
    /// Whether this end may talk to `peer`.
    pub fn admit(self, peer: Self) -> Result<(), Refusal> {
        let (ours, theirs) = (self.release, peer.release);
        match self.cluster.max(peer.cluster) {
            Some(cluster) => {
                ours.check(cluster).map_err(Refusal::Unsupported)?;
                theirs.check(cluster).map_err(Refusal::PeerUnsupported)
            }
            None if ours.oldest.max(theirs.oldest) <= ours.newest.min(theirs.newest) => Ok(()),
            None => Err(Refusal::Version),
        }
    }
}

/// Trying again will not help until somebody changes something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the two ends are releases of zonedb that cannot work together: upgrade the older")]
    Version,
    #[error("the cluster's secret is wrong or missing: give the same --secret to every node and gateway")]
    Secret,
    #[error("the admin token is wrong or missing: give the cluster's with --admin-token")]
    AdminToken,
    #[error("the two ends are of different clusters: check --join, and that --data is this cluster's folder")]
    OtherCluster,
    #[error("the node takes only encrypted connections: use --encrypt always")]
    Unencrypted,
    #[error("node {0} is at that address now: check --id and --advertise")]
    OtherNode(NodeId),
    #[error("both ends have the same id: give each node its own --id")]
    SameId,
    #[error("the edge secret is wrong or missing: give the same --edge-secret to every edge and gateway")]
    EdgeSecret,
    #[error(
        "that address is of another kind of server: --join takes nodes, and --gateways takes gateways' --edge-listen"
    )]
    WrongPort,
    #[error(
        "other machines can reach this edge, and anybody could forge that gateway's credentials: give the gateway a \
         --secret or a --signing-secret of 16 characters or more, and no shorter --jwt-secret"
    )]
    WeakKeys,
    /// This end cannot run at the cluster's version. Each end works that out, so neither this nor the next is sent.
    #[error(transparent)]
    Unsupported(Unsupported),
    #[error("at the other end, {0}")]
    PeerUnsupported(Unsupported),
}
