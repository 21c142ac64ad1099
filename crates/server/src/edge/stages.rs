//! The time that calls and frames spend in an edge's thread.

use crate::monitor::Monitor;
use std::ops::AddAssign;
use std::time::Duration;
use zonedb_gateway::ConnectionId;
use zonedb_model::{FastMap, Moment, Spans};

/// One call in this many is timed.
const SAMPLE_EVERY: u64 = 32;
/// A call without an answer is forgotten after this long, since its client has probably gone.
const FORGET_AFTER: Duration = Duration::from_secs(15);
const TIMED_CALLS_MAX: usize = 4096;

/// The histograms of one thread, or the sum of several threads'.
#[derive(Clone, Default)]
pub struct Stages {
    pub answers: Spans,
    pub packets: Spans,
    pub frames: Spans,
}

impl Stages {
    #[rustfmt::skip]
    pub fn publish(&self, monitor: &Monitor) {
        monitor.spans("edge_answer_seconds", "From reading a call to the turn that writes its answer, for one call in 32", &self.answers);
        monitor.spans("edge_packet_queue_seconds", "From a thread's getting a gateway's packet to the turn that finishes it", &self.packets);
        monitor.spans("edge_frame_queue_seconds", "From the turn that takes a frame to the turn that writes it", &self.frames);
    }
}

impl AddAssign<&Self> for Stages {
    fn add_assign(&mut self, other: &Self) {
        self.answers += &other.answers;
        self.packets += &other.packets;
        self.frames += &other.frames;
    }
}

/// Times a sample of the calls.
#[derive(Default)]
pub struct CallTimer {
    read_at: FastMap<(ConnectionId, u64), Moment>,
    pub answers: Spans,
}

impl CallTimer {
    #[inline]
    pub fn on_call(&mut self, now: Moment, id: ConnectionId, number: u64) {
        if is_sampled(id, number) && self.read_at.len() < TIMED_CALLS_MAX {
            self.read_at.insert((id, number), now);
        }
    }

    #[inline]
    pub fn on_answer(&mut self, now: Moment, id: ConnectionId, number: u64) {
        if is_sampled(id, number)
            && let Some(read_at) = self.read_at.remove(&(id, number))
        {
            self.answers += now - read_at;
        }
    }

    pub fn forget_unanswered(&mut self, now: Moment) {
        self.read_at.retain(|_, read_at| now - *read_at < FORGET_AFTER);
    }
}

/// The id counts too, so that clients who began together are not all sampled at once.
fn is_sampled(id: ConnectionId, number: u64) -> bool {
    id.0.wrapping_add(number).is_multiple_of(SAMPLE_EVERY)
}
