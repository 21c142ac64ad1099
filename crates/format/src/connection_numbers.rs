//! The numbers by which gateways order a session's connections.
//!
//! The low bits count the edge's moves, so that every move is newer than the last and older than the client's next connection.

/// How many bits count the moves.
pub const MOVE_BITS: u32 = 20;

/// Whether a `Hello` with this connection number is an edge moving its client, and not the client connecting anew.
pub fn is_move(connection: u64) -> bool {
    connection % (1 << MOVE_BITS) > 1
}

/// Whether it is that of a session's first connection, which no edge has moved.
pub fn is_first(connection: u64) -> bool {
    connection == 1 || connection == 1 << MOVE_BITS | 1
}
