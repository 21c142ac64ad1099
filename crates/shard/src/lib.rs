//! One shard's state machine: its rows, its transactions, and its ends of the queues to other shards.
//!
//! It knows nothing of Raft, disks or sockets. A **writer** runs requests, envelopes and timers one after
//! another, and seals their effects into batches. A **follower** applies those batches, and never runs the game.
//!
//! A transaction goes through three steps:
//! 1. The game's logic writes to a `Draft`, which is simply dropped if the logic fails.
//! 2. A `Plan` says which shard each written row now belongs to.
//! 3. A `Transaction` records the result: changes to rows, which everyone may read, and notes, which only
//!    replicas do. Writers and followers take notes by the same code, and the writer keeps how to undo each.
//!
//! Nothing leaves a shard before it has committed: replies are [`Held`], and envelopes and acknowledgements
//! are listed only up to [`Shard::committed`]. So a deposed writer can undo its tail and owe nobody a word.

mod admission;
mod age;
mod archives;
mod arrivals;
mod borders;
mod calls;
mod chores;
mod completing;
mod cut;
mod dead_letters;
mod delays;
mod deliveries;
mod draft;
mod events;
mod exchanges;
mod image;
mod index;
mod large_owners;
mod leases;
mod limits;
mod loads;
mod lost_history;
mod mail;
mod moves;
mod ordering;
mod outcomes;
mod parked;
mod payers;
mod presence;
mod reconcile;
mod reconcile_row_messages;
mod registry;
mod requests;
mod row_metadata;
mod row_transfers;
mod sessions;
mod shard;
mod shared;
mod sizes;
mod state;
mod stopwatch;
mod tail;
mod tick_health;
mod tick_pace;
mod tick_past;
mod tick_turns;
mod ticks;
mod timer_gaps;
mod timers;
mod transaction;
mod versions;

pub use borders::{BorderReception, BorderUpdate};
pub use cut::Prerequisite;
pub use image::{Image, Rows};
pub use leases::Gateways;
pub use limits::Limits;
pub use mail::{Ack, Envelope, Reception};
pub use payers::{Bill, QuotaViolation};
pub use shard::{Context, Held, News, Shard};
pub use shared::SharedTables;
