//! Transactions: running the game's logic, and recording what it asked for.
//!
//! 1. `run` lets the logic write to a `Draft`, which is simply dropped if the logic fails.
//! 2. A `Plan` says which shard each written row now belongs to, and is held against the limits.
//! 3. `carry_out` records the plan: changes to rows, which everyone may read, and system changes, which only replicas
//!    do. Writers and followers apply system changes by the same code, and the writer keeps how to undo each.
//! 4. `finish` appends the transaction to the log.
//!
//! All of `Transaction`'s methods are in this layer. The features above it are functions that take one.

pub mod behind_rows;
mod carry_out;
pub mod completing;
pub mod context;
mod crowding;
mod departures;
pub mod draft;
pub mod effects;
mod finish;
mod following;
pub mod migrating;
mod overlay;
pub mod plan;
mod pruning;
mod revisions;
mod rooms;
mod run;
mod searching;
mod sending;
mod shared;
mod sizes;
pub mod tick_turns;
pub mod transaction;
pub mod turns;
pub mod versions;
