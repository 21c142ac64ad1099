//! The stored state of each kind of group. Reading one may take a [migration](crate::migrations).

pub mod directory;
pub mod shard;
