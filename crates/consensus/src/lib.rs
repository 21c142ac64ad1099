//! One replica's part in its Raft group. This crate is the only user of raft-rs.
//!
//! A [`Consensus`] does no I/O, and knows nothing of the state that its log builds. Each input takes a [`Host`], from
//! which it reads the time, the peers' liveness and the disk's progress. All that the input wants done goes into one batch
//! of [`Output`]s, which the host carries out in order once the input has returned.
//!
//! To follow an entry, read `leading.rs`, `stepping.rs`, `durability.rs` and `following.rs`. To follow a failure, read
//! `elections.rs`, `restart.rs` and `hearing.rs`.

mod consensus;
mod durability;
mod elections;
mod following;
mod founding;
pub mod hearing;
mod host;
mod leading;
mod log;
mod log_view;
pub mod members;
mod restart;
mod role;
pub mod roll;
mod stepping;
mod tails;

pub use consensus::{Consensus, RETRY_AFTER};
pub use durability::Durable;
pub use host::{Change, Host, Output, View, WriteId};
pub use log::{Allowance, Log, Slot};
pub use log_view::LogView;
/// The protobuf message in which raft-engine stores a record. Only its index and its data are used.
pub use raft::eraftpb::Entry as StoredEntry;
