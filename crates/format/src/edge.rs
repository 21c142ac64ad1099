//! The messages between edges and gateways. The crate `zonedb-edge` gives them their meaning.

use crate::map::GatewayEntry;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonedb_model::{EdgeId, GatewayId};

/// One message between a thread of an edge and a thread of a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EdgeMessage {
    /// From an edge to a gateway.
    Up(Packet),
    /// From a gateway to an edge.
    Down(Packet),
    /// From a gateway that has missed a packet of this channel, or has given the channel up.
    Reset(ChannelId),
    /// From an edge, to every thread of a gateway whose address it was started with. A thread that has a working
    /// channel to that edge does not answer, since the channel carries its list.
    Discover(EdgeId),
    /// The answer to `Discover`.
    Discovered(EdgeId, GatewayList),
    /// From an edge, to the hub of a process that has a silent thread.
    Probe(EdgeId),
    /// The hub's answer to `Probe`, with the id of its process. The process runs, so its thread may only be slow.
    Alive(EdgeId, GatewayId),
}

impl EdgeMessage {
    /// Whether it goes from an edge to a gateway, and not the other way.
    pub fn is_for_gateway(&self) -> bool {
        matches!(self, Self::Up(_) | Self::Discover(_) | Self::Probe(_))
    }

    /// What the hub of a gateway's `process` answers by itself. Its threads are then not given the message.
    pub fn answer_of_hub(&self, process: GatewayId) -> Option<Self> {
        if let Self::Probe(edge) = self { Some(Self::Alive(*edge, process)) } else { None }
    }

    /// The edge's thread that it is from or for.
    pub fn edge(&self) -> EdgeId {
        match self {
            Self::Up(Packet { channel, .. }) | Self::Down(Packet { channel, .. }) | Self::Reset(channel) => {
                channel.edge
            }
            Self::Discover(edge) | Self::Discovered(edge, _) | Self::Probe(edge) | Self::Alive(edge, _) => {
                *edge
            }
        }
    }

    /// The thread of the receiving process that it is for, or `None` if it is for all of them.
    pub fn thread(&self) -> Option<usize> {
        match self {
            Self::Up(packet) => Some(packet.channel.gateway.thread_index()),
            Self::Down(Packet { channel, .. }) | Self::Reset(channel) => Some(channel.edge.thread_index()),
            Self::Discover(_) | Self::Probe(_) => None,
            Self::Discovered(edge, _) | Self::Alive(edge, _) => Some(edge.thread_index()),
        }
    }
}

/// Names a channel, which is an ordered stream of packets in each direction between two threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelId {
    /// The edge's thread.
    pub edge: EdgeId,
    /// The gateway's thread.
    pub gateway: GatewayId,
    /// Rises each time that the edge starts the channel again. A new epoch ends all clients of earlier ones.
    pub epoch: u64,
}

/// A batch of records for many clients.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packet {
    /// The channel that it belongs to.
    pub channel: ChannelId,
    /// Counts this direction's packets from 1. Nothing is retransmitted, so a gap ends the channel.
    pub sequence: u64,
    /// The last packet of the other direction that has reached the sender. It shows that both directions work.
    pub received: u64,
    /// The last packet of the other direction that the sender has processed. It makes room in the window.
    pub acknowledged: u64,
    /// The sender is waiting for room, so the receiver should acknowledge this packet as soon as it has processed it.
    pub wants_acknowledgement: bool,
    /// The encoded records.
    pub records: Bytes,
}

/// The gateways that one gateway knows of, including itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GatewayList {
    /// The version of the map that the list was taken from.
    pub map_version: u64,
    /// In the order of their ids.
    pub gateways: Vec<(GatewayId, GatewayEntry)>,
}
