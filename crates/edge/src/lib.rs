//! An edge's core, and both ends of the links between edges and gateways.
//!
//! ```text
//!  client ══ socket ══ Edge ══ channel ══ EdgeLinks ── Gateway
//!                        ╚════ channel ══ EdgeLinks ── Gateway
//! ```
//!
//! An [`Edge`] holds a client's connection for its whole session, and attaches the client to one gateway at a time.
//! When the player travels or that gateway fails, the edge resumes the session on another gateway, exactly as the
//! client would have after a reconnect. The client sees one unbroken stream.
//!
//! [`EdgeLinks`] is the gateway's end. It presents the clients of all edges as if each had a socket of its own.
//!
//! Neither does any I/O. Their drivers own the sockets, and tell them the time.

#![deny(missing_docs)]

mod connections;
mod dismissal;
mod edge;
mod edge_links;
mod gateways;
mod limits;
mod link;
mod memory;
mod session;
mod throttle;
mod waits;

pub use connections::{ConnectionIndex, ConnectionTable};
pub use dismissal::{Dismissal, Payer, Places};
pub use edge::{Client, Config, Edge, Effect, Metrics, MoveReason};
pub use edge_links::{EdgeLinks, Input};
pub use limits::{CLOCKS_DIFFER_BY, LEAST_CLIENTS, Limits};
pub use link::Admission;
#[doc(hidden)]
pub use link::{Down, Receiver, Up, packed_frame};
pub use link::{Lateness, Openings, Reach, Waiting};
pub use memory::{CLIENT_BYTES_MAX, Holding, choose_to_drop};
pub use session::household;
pub use throttle::Throttle;
pub use zonedb_format::connection_numbers::{is_first, is_move};
