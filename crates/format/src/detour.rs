//! The messages by which two servers go round a cut link, through a node that both can reach.

use crate::Peer;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Only nodes and gateways send these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Detour {
    /// Comes straight from its sender.
    Direct(Content),
    /// Asks a node to pass this on.
    To(Peer, Content),
    /// A node passes on what this peer has given it.
    From(Peer, Content),
}

/// What one end of a link tells the other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// Asks for an `Echo` by the way that this came.
    Probe,
    /// Shows that a way works in both directions.
    Echo,
    /// An encoded `Message`.
    Message(Bytes),
    /// A `Probe` whose sender uses this way, and asks the receiver to use it too.
    Renewal,
}
