//! A sharded reactive database for persistent online worlds.
