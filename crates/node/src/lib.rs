//! A node's core: many replicated shards on one log.
//!
//! The driver feeds in all that it has (`on_*`), calls `poll` once, and carries out `effects`. It polls again
//! after more input, or at the moment that `poll` returned. Inputs between two polls share one batch, one
//! write and one packet to each peer. [`load::turn`] does that in the order that keeps an overloaded node responsive.
//!
//! To follow a call, read `node/routing.rs`, and then in `replica/`: `writer.rs`, `host.rs`, `apply.rs` and `feeds.rs`.
//! To follow a failure: `peers.rs`, then the crate `consensus`, and `replica/snapshots.rs`.
//! For two processes with one id: `incarnations.rs`, and then `node/identity.rs`.

mod accounts;
mod api;
mod backfill;
pub mod brake;
mod context;
mod disk;
mod empty_runs;
mod extraction;
mod feed_snapshot;
mod gateway_roster;
mod gateways;
mod incarnations;
pub mod load;
mod machine;
mod names;
mod node;
mod offload;
mod parcel;
mod peers;
mod quota_violations;
mod replica;
mod replicas;
mod retention;
mod rounds;
pub mod salvage;
mod scheduler;
mod search;
mod shared;
mod stamp_clock;
mod time;
pub mod trust;
mod writes;

pub use api::{Config, Effect, Limits, Metrics};
pub use disk::{CheckpointJob, DiskOp, Recovered, RecoveredGroup, Write, WriteId};
pub use node::{Fenced, Node, function_report};
pub use offload::Job;
pub use zonedb_consensus::LogView;
