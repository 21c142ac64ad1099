//! Everything that is stored, or sent between servers.
//!
//! Only data lives here, with the few pure functions that every reader must compute alike.
//!
//! | What | Where to begin |
//! |---|---|
//! | A replica's log | [`record`], whose batches are in [`log`] and whose commands for the directory are in [`map`] |
//! | The rest of a data folder | [`label`], [`replica`], [`checkpoint`], [`trust`], [`incarnation_table`] |
//! | A backup | [`backup::objects`] |
//! | The messages between servers | [`handshake`], then [`Message`], and [`replication`] for those between nodes |
//!
//! Values are encoded by position, so a stored enum gains variants only at its end, and a stored struct needs a
//! [migration](migrations) to gain a field. [`versions`] numbers the formats, and `tests/golden` pins their bytes.

pub mod backup;
pub mod checkpoint;
pub mod command;
pub mod connection_numbers;
pub mod detour;
pub mod doubt;
pub mod edge;
pub mod feed;
mod feed_filter;
pub mod fencing;
pub mod functions;
pub mod handshake;
pub mod incarnation_table;
pub mod label;
pub mod leg;
pub mod log;
pub mod lookup;
pub mod map;
pub mod members;
pub mod memory;
mod message;
pub mod migrations;
pub mod minting;
pub mod operator;
mod peer;
pub mod record;
pub mod registry;
pub mod rehearsal;
pub mod replica;
pub mod replication;
pub mod request;
pub mod shard;
pub mod shared;
pub mod sifting;
pub mod trust;
pub mod versions;
pub mod watchers;
mod weight;

pub use feed_filter::FeedFilter;
pub use message::Message;
pub use peer::Peer;
