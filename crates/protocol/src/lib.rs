//! What clients and gateways say to each other, in binary and in JSON. `docs/protocol.md` is the full text.

pub mod binary;
pub mod guests;
pub mod json;
mod messages;
mod ops;
mod subprotocol;
pub mod websocket;

pub use messages::*;
pub use ops::*;
pub use subprotocol::Subprotocol;
