//! Keeps the queue of frames short in an edge that cannot write as many as its gateways would make.
//!
//! A frame that waits at the edge grows stale, while a turn that waits at the gateway gives a fuller and fresher frame. So
//! the edge acknowledges a packet only once its frames have been written, and shrinks the gateways' windows for frames
//! while a queue stands. See `journal/slow-edges.md`.

use crate::limits::FRAME_WAIT_TARGET;
use std::time::Duration;
use zonedb_model::Moment;

/// What the windows are multiplied by at a check before which the queue was never short, and at any other.
const SHRINK: f32 = 0.85;
const GROWTH: f32 = 1.05;
/// The part of their windows that gateways keep in any case.
const PART_MIN: f32 = 1.0 / 64.0;

pub(super) struct Backlog {
    /// How long the oldest unwritten frame has waited.
    wait: Duration,
    /// The least of that since the last check. A burst or a pause of the process leaves it short.
    least_wait: Duration,
    part: f32,
}

/// The part of its window that each gateway may fill with frames.
#[derive(Clone, Copy)]
pub struct FrameShare {
    part: f32,
}

impl FrameShare {
    #[cfg(test)]
    pub const WHOLE: Self = Self { part: 1.0 };

    /// One gateway's window for frames, given its part of the edge's clients, and its own and all gateways' windows.
    ///
    /// Each client should get frames equally often. So the windows go by the clients, and since they hold only a few
    /// frames, what is lost by rounding is `carried` over to the next.
    pub fn window(self, of_clients: f32, own: u32, all: u32, carried: &mut f32) -> u32 {
        if self.part >= 1.0 {
            return own;
        }
        let due = self.part * of_clients * all as f32 + *carried;
        *carried = due.fract();
        (due as u32).clamp(1, own)
    }
}

impl Default for Backlog {
    fn default() -> Self {
        Self { wait: Duration::ZERO, least_wait: Duration::ZERO, part: 1.0 }
    }
}

impl Backlog {
    pub fn set_wait(&mut self, wait: Duration) {
        (self.wait, self.least_wait) = (wait, self.least_wait.min(wait));
    }

    /// The frames that were read before this moment have been written, or will be at once.
    pub fn written_until(&self, now: Moment) -> Moment {
        Moment(if self.wait.is_zero() {
            u64::MAX
        } else {
            now.0.saturating_sub(self.wait.as_micros() as u64)
        })
    }

    /// Call it at each check.
    pub fn check(&mut self) -> FrameShare {
        let stands = std::mem::replace(&mut self.least_wait, self.wait) > FRAME_WAIT_TARGET;
        self.part = (self.part * if stands { SHRINK } else { GROWTH }).clamp(PART_MIN, 1.0);
        FrameShare { part: self.part }
    }
}
