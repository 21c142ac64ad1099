//! The requests that change a shard without running the game's logic.

pub mod loads;
pub mod registry;
pub mod uploads;
