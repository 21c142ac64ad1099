//! One shard's state: its rows, transactions, moves and messages.
