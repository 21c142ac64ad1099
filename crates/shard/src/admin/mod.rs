//! The requests that change a shard without running the game's logic.

mod jobs;
pub mod loads;
pub mod registry;
pub mod uploads;
