//! The cluster's map, and the plans that change it.
//!
//! The directory is one more Raft group, whose state is the [`Map`](zonedb_format::map::Map) and whose log entries
//! are its deltas. Every replica keeps a [`Directory`]. The writer also keeps a [`Planner`], which listens to
//! reports and proposes the next delta. Nothing that a planner knows is replicated: a new one hears it all again
//! within a second. Nodes keep their own weights and the gateways' capacities for it, in memory.
//!
//! This crate does no I/O, and knows nothing of Raft or of what a shard holds.

mod capacity;
mod change_log;
mod curve;
mod founding;
mod news;
mod orders;
mod placement;
mod planner;
mod regions;
mod state;
mod upgrades;

pub use founding::{FoundingError, found};
pub use planner::{Effect, ORDER_KEPT_FOR, Planner, Settings};
pub use state::Directory;
