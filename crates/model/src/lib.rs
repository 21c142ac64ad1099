//! The words that every other crate speaks: rows, schemas, the log and the messages between servers.
//!
//! Only data lives here, with the few pure functions that everyone must compute alike.

pub mod access;
pub mod backup;
pub mod borders;
mod cells;
pub mod clocks;
pub mod codec;
pub mod command;
pub mod edge;
pub mod feed;
mod feed_filter;
pub mod fencing;
mod frontier;
mod geometry;
mod hashing;
mod ids;
pub mod leg;
pub mod log;
pub mod logic;
pub mod map;
mod message;
pub mod minting;
pub mod operator;
pub mod order;
pub mod planted;
mod prefetch;
pub mod query;
pub mod rare;
pub mod registry;
pub mod request;
mod row;
pub mod schema;
pub mod shared;
pub mod sifting;
pub mod ticks;
mod time;
pub mod usage;
mod value;

pub use cells::{Cells, CellsBuf, CellsRef, ColumnSet};
pub use feed_filter::FeedFilter;
pub use frontier::Frontier;
pub use geometry::{Grid, Point, Rect};
pub use hashing::{FastMap, FastSet, seed_tables};
pub use ids::*;
pub use message::{Message, Peer};
pub use prefetch::prefetch;
pub use row::{Place, Row};
pub use time::{Moment, Timestamp};
pub use value::Value;
