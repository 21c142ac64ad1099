//! What a restore does with all the shards of a world at once.

pub mod cut;
pub mod holdings;
pub mod in_transit;
pub mod reconcile;
mod row_messages;
