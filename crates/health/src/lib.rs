//! Grey failures: a server that runs, and through which work gets slowly or only from some of its peers.
//!
//! Nodes, gateways and edges share one rule. A server is judged by how long its peers wait for it ([`Delays`]), compared
//! with how long they wait for others of its kind ([`Norm`]). Work leaves a server that stands out, and returns after a
//! [`Backoff`]. Where only one link has failed, neither end is at fault, and their messages take [`Detours`].
//!
//! Nothing here bears on safety. Like the other cores, this crate does no I/O.

mod backoff;
mod delays;
mod detours;

pub use backoff::Backoff;
pub use delays::{Delays, Norm};
pub use detours::{Detours, Received};
