//! What a gateway asks of its driver.

use std::sync::Arc;
use zonedb_edge::Dismissal;
use zonedb_format::registry::{Account, Claimant, Fingerprint};
use zonedb_format::{Message, Peer};
use zonedb_model::access::Claims;
use zonedb_model::{EdgeId, GatewayId, Key, NodeId};
pub use zonedb_protocol::ConnectionId;
use zonedb_protocol::ServerMessage;
use zonedb_protocol::binary::WrittenFrame;

/// Who the driver found a client to be.
#[derive(Clone, Debug)]
pub struct Admitted {
    pub caller: Key,
    /// It is set if `caller` is a hash or has just been drawn, and so may be another's.
    pub claimant: Option<Claimant>,
    /// It is set if the caller's JWT has an issuer that vouches only for its own users.
    pub account: Option<Account>,
    /// Anyone can be one, so guests have lower limits.
    pub is_guest: bool,
    /// For a new guest: the credential to present from now on.
    pub credential: Option<String>,
    /// What its JWT says about it.
    pub claims: Arc<Claims>,
    /// The edge that holds its connection.
    pub edge: EdgeId,
}

impl Admitted {
    /// Its subject's fingerprint, if its key alone does not tell it from others. A guest's credential names its key.
    pub fn subject(&self) -> Option<Fingerprint> {
        self.claimant.filter(|_| !self.is_guest).map(|claimant| claimant.fingerprint)
    }
}

#[derive(Debug)]
pub enum Effect {
    Send(Peer, Message),
    /// A `Goodbye` is the last message, and the core has then forgotten the connection.
    Tell(ConnectionId, ServerMessage),
    /// A frame in the gateway's own buffer. [`Gateway::effects`](crate::Gateway::effects) gives a `Tell` in its place.
    TellEncoded(ConnectionId, WrittenFrame),
    /// This client's token does not fit its queries, but its positions are true. Its edge must keep them as floors.
    VouchForToken(ConnectionId),
    /// This client has been let in. Its edge must show that to its next gateway.
    Attest(ConnectionId, zonedb_edge::Admission),
    /// If this gateway fails, this client's edge should resume it on that one.
    Standby(ConnectionId, GatewayId),
    /// The core has forgotten this connection. Its edge should resume it on the given gateway, or after an error on
    /// any other.
    HandOver {
        id: ConnectionId,
        to: Result<GatewayId, Dismissal>,
        /// The core has not started, and never will start, any call with a higher number.
        last_call: u64,
        /// Whether the client has ever stood in this gateway's region.
        has_belonged: bool,
    },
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
