//! What a restore does with all the shards of a world at once.

pub mod cut;
mod holdings;
mod in_transit;
mod reconcile;
mod row_messages;
