//! One shard's state machine: its rows, its transactions, and its ends of the queues to other shards.
//!
//! It knows nothing of Raft, disks or sockets. A **writer** runs requests, envelopes and timers one after
//! another, and seals their effects into batches. A **follower** applies those batches, and never runs the game.
//!
//! Nothing leaves a shard before it has committed: replies are [`Held`], and envelopes and acknowledgements
//! are listed only up to [`Shard::committed`]. So a deposed writer can undo its tail and owe nobody a word.
//!
//! The modules are layers, declared below from the bottom up. Each uses only those before it, and the stored types in
//! `zonedb_format::shard`.

mod limits;
mod outputs;

// What replicas agree on. A follower needs nothing above this.
mod state;

// What only a writer keeps.
mod writer;

mod txn;

// The features, each a set of functions over a transaction.
mod admin;
mod dedup;
mod migrations;
mod moves;
mod presence;
mod rooms;

mod messaging;
mod timers;

// The facade, which hands each input to its feature.
mod shard;

mod restore;

pub use admin::loads::check_timers;
pub use limits::Limits;
pub use outputs::{Held, News, Reception};
pub use presence::gateways::Gateways;
pub use restore::cut::{CutView, Prerequisite, rows_at_cut};
pub use restore::holdings::{
    held_jobs, last_effects_at_cut, last_period_at_cut, messages_at_cut, online_at_cut, timers_at_cut,
    turns_at_cut,
};
pub use restore::in_transit::send_again;
pub use restore::reconcile::{disagreements, reconcile, reconcile_with_stopped};
pub use shard::Shard;
pub use state::image::{Image, Rows};
pub use state::shared_tables::SharedTables;
pub use txn::context::Context;
pub use writer::borders::BorderPost;
pub use writer::borders::BorderReception;
pub use writer::payers::Bill;
pub use writer::slices::Garbage;
pub use zonedb_format::shard::borders::BorderUpdate;
pub use zonedb_format::shard::mail::{Ack, Envelope};
pub use zonedb_format::shard::payers::QuotaViolation;
