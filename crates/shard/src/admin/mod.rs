//! The requests that read or change a shard without running the game's logic.

mod jobs;
pub mod loads;
pub mod lookups;
pub mod registry;
pub mod uploads;
