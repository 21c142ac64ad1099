//! A node's core: many replicated shards on one log.
