//! Who sends and receives the messages between servers.

use serde::{Deserialize, Serialize};
use zonedb_model::{EdgeId, GatewayId, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Peer {
    Node(NodeId),
    Gateway(GatewayId),
    /// Drawn at random by each operator's tool.
    Operator(u64),
    /// Only a destination: the n-th address that this process was started with, for use before it has
    /// a map. What comes back is from a `Node`.
    Seed(u16),
    /// A node's process that does not hold its id yet, under a name drawn at random.
    Starting(u64),
    /// A process that holds clients' connections. It talks only to gateways.
    Edge(EdgeId),
}
