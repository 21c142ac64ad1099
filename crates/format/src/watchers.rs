//! What gateways tell a zone's writer of the clients that watch the zone, and the terms in which both judge lateness.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::{GatewayId, ShardId};

/// A client is late if it has waited this much longer than the longest tick for a frame that brings it up to date.
pub const LATE_AFTER: Duration = Duration::from_millis(200);
/// Up to this lateness it has its frames as a full thread gives them.
pub const PROMPT_WITHIN: Duration = Duration::from_millis(40);
/// A late frame allows this many calls, which is more than an ordinary player makes in a second.
pub const CALLS_A_LATE_FRAME: f32 = 4.0;
/// A frame that is later than this allows fewer, by the cube of that. So costly calls cannot make rounds endless.
pub const VERY_LATE_AFTER: Duration = Duration::from_secs(1);
/// A thread reports a busy zone's watchers this often, and at the shorter interval while some client is not prompt.
pub const REPORT_EVERY: Duration = Duration::from_millis(500);
pub const REPORT_LATE_EVERY: Duration = Duration::from_millis(100);

/// How many calls a frame of this lateness allows.
#[inline]
pub fn calls_a_frame(lateness: Duration) -> f32 {
    CALLS_A_LATE_FRAME / lateness.div_duration_f32(VERY_LATE_AFTER).max(1.0).powi(3)
}

/// The signed-in players, or the guests, of one gateway thread for whom a zone is the busiest that they read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watchers {
    pub gateway: GatewayId,
    pub zone: ShardId,
    pub are_guests: bool,
    pub count: u32,
    /// How much longer than the longest tick most of them wait for that thread. Waits for sockets and edges are left out.
    pub lateness: Duration,
}
