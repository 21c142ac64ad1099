//! Connections between servers, and from operators' tools to nodes.
//!
//! A [`Net`] belongs to one task, which names peers and never sees a connection. It promises little:
//! a message may be lost or late, but it is never delivered twice, never altered, and comes from a
//! peer that has proved who it is. Within one connection, messages keep their order.
//!
//! ```no_run
//! # async fn serve(mut net: zonedb_net::Net) {
//! use {zonedb_format::Message, zonedb_net::Event};
//! let mut events = Vec::new();
//! loop {
//!     net.receive(&mut events).await;
//!     for event in events.drain(..) {
//!         if let Event::Message(peer, Message::Ping(_)) = event {
//!             net.send(peer, &Message::Pong { map_version: 0, time: None });
//!         }
//!     }
//! }
//! # }
//! ```

mod config;
mod faults;
mod frame;
mod handshake;
mod link;
mod net;
mod pacing;
mod round_trip;
mod tls;
mod wakeups;

pub use config::{Config, EdgeLinks, Encryption, SECRETS_MAX, Secret, random, random_secret};
pub use faults::Fault;
#[doc(hidden)]
pub use frame::Inbox;
pub use frame::{MARK_LENGTHS, MESSAGE_BYTES_MAX};
pub use handshake::{ask_admission, has_namesake_at};
pub use link::QUEUE_BYTES_MAX;
pub use net::{Event, ForeignAddresses, Net, Traffic};
pub use zonedb_format::handshake::Refusal;
