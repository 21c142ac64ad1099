//! The values that a shard stores in its log and checkpoints, or sends to other shards.

pub mod age;
pub mod archives;
pub mod borders;
pub mod calls;
pub mod delayed;
pub mod leases;
pub mod mail;
pub mod order;
pub mod parked;
pub mod payers;
pub mod queue;
pub mod row_metadata;
pub mod sessions;
pub mod stopwatch;
pub mod system_change;
pub mod system_state;
pub mod tick_past;
pub mod ticks;
pub mod timers;
