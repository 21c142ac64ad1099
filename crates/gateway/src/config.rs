//! What a gateway is told when it starts.

use std::time::Duration;
use zonedb_model::GatewayId;

#[derive(Clone, Debug)]
pub struct Config {
    /// Drawn at random for each start.
    pub id: GatewayId,
    /// Where clients reach this gateway, for other gateways to send them here.
    pub url: String,
    /// How many addresses the driver has for `Peer::Seed`.
    pub seeds: u16,
    /// Signs resume tokens. The same on every gateway of a cluster.
    pub seal_key: [u8; 16],
    /// The longest that a change waits for its frame, as long as the gateway keeps up.
    pub longest_tick: Duration,
    /// The least time between a client's frames. It bounds the packets, where they cost more than the gateway can see.
    pub shortest_tick: Duration,
    /// Whether clients are sent to the gateway of their region. They must be able to reach each by its `url`.
    pub steers: bool,
    pub limits: Limits,
}

impl Config {
    pub fn new(id: GatewayId, url: String, seeds: u16, seal_key: [u8; 16]) -> Self {
        Self {
            id,
            url,
            seeds,
            seal_key,
            longest_tick: Duration::from_millis(50),
            shortest_tick: Duration::from_millis(2),
            steers: true,
            limits: Limits::default(),
        }
    }
}

/// What one client may ask for, and what happens to it if it asks for more.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further subscriptions fail.
    pub subscriptions: usize,
    /// A query that follows more keys fails.
    pub keys_a_query: usize,
    /// The rows that its queries together may follow, be owned by or be centred on, and how many more it may ask
    /// for each second. Finding one costs a transaction. Further subscriptions fail.
    pub anchors: usize,
    /// A query whose area can overlap more zones fails, since the gateway would have to mirror them all.
    pub zones_a_query: usize,
    /// A subscription whose snapshot is larger fails.
    pub snapshot_bytes: usize,
    /// Further calls are refused until some are answered.
    pub unanswered_calls: usize,
    /// The same, by the size of their arguments.
    pub unanswered_bytes: usize,
    /// Calls beyond this rate are refused, once a burst of `unanswered_calls` is used up.
    pub calls_a_second: u32,
    /// Subscriptions beyond this rate fail, once a burst of twice `subscriptions` is used up.
    pub subscriptions_a_second: u32,
    /// For all clients together. Further calls are refused.
    pub all_unanswered_bytes: usize,
    /// A frame of more changes than this is cut short, and the rest follow in the next.
    pub changes_a_frame: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            subscriptions: 64,
            keys_a_query: 1024,
            zones_a_query: 2048,
            anchors: 4096,
            snapshot_bytes: 64 << 20,
            unanswered_calls: 4096,
            unanswered_bytes: 4 << 20,
            calls_a_second: 20_000,
            subscriptions_a_second: 100,
            all_unanswered_bytes: 128 << 20,
            changes_a_frame: 4096,
        }
    }
}
