//! The words that every other crate speaks: ids, values, rows, schemas and queries.
//!
//! Only data lives here, with the few pure functions that everyone must compute alike.

pub mod access;
pub mod borders;
mod cells;
pub mod clocks;
pub mod codec;
pub mod conditions;
mod cow_map;
pub mod family;
mod faults;
mod frontier;
mod geometry;
mod hashing;
mod ids;
pub mod logic;
pub mod minting;
pub mod named_keys;
pub mod order;
mod phase;
mod places;
pub mod planted;
mod prefetch;
pub mod query;
pub mod rare;
pub mod rooms;
mod row;
pub mod schema;
pub mod shared;
mod spans;
pub mod ticks;
mod time;
pub mod usage;
mod value;

pub use cells::{Cells, CellsBuf, CellsRef, ColumnSet};
pub use cow_map::{CowMap, Segments, Walk, take_entries_passed};
pub use faults::Faults;
pub use frontier::Frontier;
pub use geometry::{Grid, Point, Rect};
pub use hashing::{FastMap, FastSet, Seeded, seed_tables, shrink_if_sparse};
pub use ids::*;
pub use phase::Phase;
pub use places::{Area, Holder, Location, Place};
pub use prefetch::{MemoryRange, PREFETCH_BATCH, TagFirst, pop_and_rewind, prefetch, preload};
pub use row::{NewRow, Row};
pub use smol_str::SmolStr;
pub use spans::{QueueTimer, Spans};
pub use time::{LEASE, Moment, Timestamp};
pub use value::Value;
