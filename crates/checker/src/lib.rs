//! Holds what clients saw against the shards' logs, promise by promise.
