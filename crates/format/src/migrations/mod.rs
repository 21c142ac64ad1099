//! All that reads the data of earlier releases. The rest of zonedb sees only today's types.
//!
//! A backup's objects and a folder's identity carry their [versions](crate::versions). Log records and checkpoints do not, and
//! a folder keeps them across upgrades. So each later encoding of those begins or ends in a way that no earlier one can.
//!
//! A game's earlier encodings are read beside its types, in `model/src/schema/stored.rs` and `script/src/program/stored.rs`.

pub(crate) mod backup;
pub(crate) mod directory;
pub mod folder;
pub(crate) mod log;
pub(crate) mod map;
pub(crate) mod shard;
