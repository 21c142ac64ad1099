//! What nodes say to each other so that only one process at a time acts under each node id.

use crate::map::Member;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::NodeId;

/// A disk of format 2 has fewer moves than this, and a process that has taken an id over has more. So it outranks the
/// machine that it replaces, even if no witness has an incarnation of that one.
pub const MOVES_OF_A_TAKEOVER: u32 = 1 << 31;

/// One start of a process under a node id. Of two incarnations of a node, the greater supersedes the lesser.
///
/// Safety needs only that no two are equal. The order of the fields decides which process gives way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// How often a process has taken the id over from another address. A replaced machine that boots again has fewer.
    /// For a disk of format 2, which did not count, it begins at the version of the map on that disk. A takeover
    /// raises it above any such number.
    pub moves: u32,
    /// Greater than that of the last start on this disk, and at least the wall clock in microseconds.
    pub start: u64,
    /// The [`Incarnation::hash`] of the address at which the process is reached.
    pub address: u32,
    /// Drawn at random.
    pub nonce: u32,
}

impl Incarnation {
    /// The short form of an address. It is stored, so it must never change.
    pub fn hash(address: &str) -> u32 {
        crc32fast::hash(address.as_bytes())
    }
}

/// The greatest incarnation that the sender knows of each node. The literature calls it a crash vector.
pub type CrashVector = Vec<(NodeId, Incarnation)>;

/// The messages by which a process takes a node id, or learns that it has lost it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fencing {
    /// A process at `address` wants to take over `node`. It has been asking for `waited`.
    Probe { node: NodeId, address: String, waited: Duration },
    /// Answers a probe. Only a process that holds its own id answers.
    Answer {
        /// The probe's.
        waited: Duration,
        /// The greatest incarnation that the sender knows of the node in question.
        holder: Incarnation,
        /// How long ago the sender last read a packet from that node, if ever. It is zero if the sender is that node.
        silence: Option<Duration>,
        /// The addresses that the sender must not dial, because its whole cluster has left them.
        vacated: Vec<(NodeId, String)>,
        /// Those of them that other nodes of its cluster have moved to, and which it dials after all.
        reused: Vec<String>,
    },
    /// The sender knows this incarnation of the receiver's node, and has ignored a message from a lesser one.
    /// It is sent on every connection with that node id, since two processes may be connected.
    Superseded(Incarnation),
    /// To the directory's writer: put the sender on the map, or correct its entry.
    Join(Incarnation, Member),
    /// The sender holds its id at this address, and its map lists another.
    Moved(Incarnation, String),
    /// Answers `Moved` with the other nodes that have lately said the same, and their addresses.
    OthersMoved(Vec<(NodeId, String)>),
    /// To the directory's writer: the sender takes these nodes to have left these addresses.
    Vacated(Vec<(NodeId, String)>),
    /// Answers `Vacated` with those that report to the directory from there. They were away when the rest moved.
    Returned(Vec<NodeId>),
}
