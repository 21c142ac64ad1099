//! Keeps the queue of frames short in an edge that cannot write as many as its gateways would make.
//!
//! A frame that waits at the edge grows stale, while a turn that waits at the gateway gives a fuller and fresher frame. So
//! the edge acknowledges a packet only once its frames have been written, and shrinks the gateways' windows for frames
//! while a queue stands. See `journal/slow-edges.md`.
//!
//! A window must also cover its gateway's round trip, or both ends stand idle. So it grows beyond its usual size, but only
//! while the queue keeps running empty. See `journal/edges-pace.md`.

use crate::limits::{FRAME_WAIT_TARGET, WINDOW_GROWTH_MAX};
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

    /// One gateway's window for frames, given its part of the edge's clients, and its own, all gateways' and the edge's windows.
    ///
    /// Each client should get frames equally often. So the windows go by the clients, and since they hold only a few
    /// frames, what is lost by rounding is `carried` over to the next.
    pub fn window(self, of_clients: f32, [own, all, edge]: [u32; 3], carried: &mut f32) -> u32 {
        if self.part >= 1.0 {
            // With many gateways, their least windows already add up to more.
            return own.max((self.part * of_clients * edge as f32) as u32);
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
        self.part = match std::mem::replace(&mut self.least_wait, self.wait) {
            Duration::ZERO => (self.part * GROWTH).min(WINDOW_GROWTH_MAX as f32),
            wait if wait > FRAME_WAIT_TARGET => (self.part * SHRINK).clamp(PART_MIN, 1.0),
            _ if self.part > 1.0 => (self.part * SHRINK).max(1.0),
            _ => (self.part * GROWTH).min(1.0),
        };
        FrameShare { part: self.part }
    }
}

#[test]
fn least_windows_do_not_grow_and_a_standing_queue_ends_all_growth_at_once() {
    let mut backlog = Backlog::default();
    let grown = (0..100).map(|_| backlog.check()).last().unwrap();
    assert_eq!(grown.window(0.5, [512, 1024, 1024], &mut 0.0), 2048);
    assert_eq!(grown.window(0.01, [64, 6400, 1024], &mut 0.0), 64);
    backlog.set_wait(2 * FRAME_WAIT_TARGET);
    backlog.check();
    assert_eq!(backlog.check().window(0.5, [512, 1024, 1024], &mut 0.0), 512);
}
