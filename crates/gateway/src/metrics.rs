//! What a gateway counts.

use std::time::Duration;

#[derive(Clone, Debug, Default)]
pub struct Metrics {
    // As they are now.
    pub connections: u64,
    pub mirrors: u64,
    pub unanswered_calls: u64,
    pub stalled_connections: u64,
    pub tick: Duration,
    // Since the start.
    pub calls: u64,
    pub refusals: u64,
    /// From taking a call to answering it, summed over `answers`.
    pub answer_time: Duration,
    pub answers: u64,
    pub frames: u64,
    pub frame_bytes: u64,
    /// How long the oldest transaction that each frame covers had been in its mirror, summed over `frames`.
    pub frame_wait: Duration,
    /// Frames that stopped short in one shard because another had not caught up.
    pub holds: u64,
    pub resumes: u64,
    pub resets: u64,
    pub redirects: u64,
    pub mirrored_txns: u64,
    pub pictures: u64,
    pub feeds_reopened: u64,
}
