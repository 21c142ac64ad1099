//! A gateway's core: mirrors, live queries, frames and the routing of calls.
#![allow(unused)]
mod config;
mod effects;
mod metrics;
pub use config::{Config, Limits};
pub use effects::{Admitted, ConnectionId, Effect};
pub use metrics::Metrics;
use zonedb_model::{Message, Moment, NodeId, Peer, Timestamp, map::Map};
use zonedb_protocol::{ClientMessage, Hello};

/// After any input, call `poll`, and carry out `effects`.
pub struct Gateway {
    effects: effects::Effects,
}

impl Gateway {
    pub fn new(config: Config, now: Moment) -> Self {
        todo!()
    }
    pub fn on_message(&mut self, now: Moment, from: Peer, message: Message) {
        todo!()
    }
    /// A hint that the connection to a node broke.
    pub fn on_link_down(&mut self, now: Moment, node: NodeId) {
        todo!()
    }
    /// A client has said hello, and the driver has checked its credential.
    pub fn on_connect(
        &mut self,
        now: Moment,
        wall: Timestamp,
        id: ConnectionId,
        admitted: Admitted,
        hello: Hello,
    ) {
        todo!()
    }
    /// Inputs for a connection that the core has closed are ignored.
    pub fn on_client(&mut self, now: Moment, id: ConnectionId, message: ClientMessage) {
        todo!()
    }
    /// The socket did not take all that it was told. It gets no frames until `on_drained`, but still gets answers.
    pub fn on_blocked(&mut self, id: ConnectionId) {
        todo!()
    }
    pub fn on_drained(&mut self, now: Moment, id: ConnectionId) {
        todo!()
    }
    pub fn on_disconnect(&mut self, now: Moment, id: ConnectionId) {
        todo!()
    }
    /// Does a small slice of the work that is due, and says when to call again: `now`, if there is more.
    pub fn poll(&mut self, now: Moment) -> Moment {
        todo!()
    }
    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.effects.0.drain(..)
    }
    pub fn map(&self) -> Option<&Map> {
        todo!()
    }
    /// Whether it has a map, hears from the cluster and is not stopping.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    /// Sends every client elsewhere, each once its calls are answered. Done when `is_finished`.
    pub fn begin_shutdown(&mut self, now: Moment) {
        todo!()
    }
    pub fn is_finished(&self) -> bool {
        todo!()
    }
    pub fn metrics(&self) -> Metrics {
        todo!()
    }
}
