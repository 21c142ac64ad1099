//! Everything that is stored, or sent between servers.
//!
//! Only data lives here, with the few pure functions that every reader must compute alike.

pub mod backup;
pub mod command;
pub mod edge;
pub mod feed;
mod feed_filter;
pub mod fencing;
pub mod leg;
pub mod log;
pub mod map;
pub mod members;
mod message;
pub mod minting;
pub mod operator;
pub mod record;
pub mod registry;
pub mod replica;
pub mod replication;
pub mod request;
pub mod shard;
pub mod shared;
pub mod sifting;

pub use feed_filter::FeedFilter;
pub use message::{Message, Peer};
