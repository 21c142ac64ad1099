//! What a gateway asks of its driver.

use zonedb_model::{Key, Message, NodeId, Peer};
use zonedb_protocol::ServerMessage;

/// The driver's name for a client's socket. It must not give the same name to two at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Who the driver found a client to be.
#[derive(Clone, Debug)]
pub struct Admitted {
    pub caller: Key,
    /// Anyone can be one, so guests have lower limits.
    pub is_guest: bool,
    /// For a new guest: the credential to present from now on.
    pub credential: Option<String>,
}

#[derive(Debug)]
pub enum Effect {
    Send(Peer, Message),
    Tell(ConnectionId, ServerMessage),
    /// The core has forgotten this connection. Send what it was told, if the socket takes it, and close.
    Close(ConnectionId),
}

#[derive(Default)]
pub(crate) struct Effects(pub Vec<Effect>);

impl Effects {
    pub fn send(&mut self, node: NodeId, message: Message) {
        self.0.push(Effect::Send(Peer::Node(node), message));
    }

    pub fn tell(&mut self, client: ConnectionId, message: ServerMessage) {
        self.0.push(Effect::Tell(client, message));
    }
}
