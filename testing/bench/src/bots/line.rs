//! A bot's link, as arithmetic: when bytes may be read, and when they get to the other end.

use crate::workload::{Link, seconds};
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;
use zonedb_model::Moment;

pub const NEVER: Moment = Moment(u64::MAX);

/// A limited link is read in pieces that take it about this long.
const PIECE_SECONDS: f64 = 0.02;
/// A read that is this late still counts as on time, or the loop's own delays would narrow the link.
const GRACE_US: u64 = 2000;

pub struct Line {
    link: Link,
    rng: SmallRng,
    /// When a limited link has carried all that was read.
    free_at: Moment,
    stalled: bool,
    next_toggle: Moment,
}

impl Line {
    /// It has its delay from the start, and its limits only from `set`.
    pub fn new(link: Link, rng: SmallRng) -> Self {
        let link = Link { down_kbps: None, stall: None, ..link };
        Self { link, rng, free_at: Moment(0), stalled: false, next_toggle: NEVER }
    }

    pub fn set(&mut self, now: Moment, link: Link) {
        if link.stall != self.link.stall {
            (self.stalled, self.next_toggle) = match link.stall {
                None => (false, NEVER),
                Some([period, length]) => match self.rng.random::<f64>() * period {
                    phase if phase < length => (true, now + seconds(length - phase)),
                    phase => (false, now + seconds(period - phase)),
                },
            };
        }
        self.link = link;
    }

    pub fn end_limits(&mut self, now: Moment) {
        self.set(now, Link { down_kbps: None, stall: None, ..self.link });
    }

    /// Begins and ends stalls.
    pub fn advance(&mut self, now: Moment) {
        while let Some([period, length]) = self.link.stall.filter(|_| self.next_toggle <= now) {
            self.stalled = !self.stalled;
            self.next_toggle =
                self.next_toggle + seconds(if self.stalled { length } else { period - length });
        }
    }

    pub fn next_toggle(&self) -> Moment {
        self.next_toggle
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    pub fn is_limited(&self) -> bool {
        self.link.down_kbps.is_some() || self.link.stall.is_some()
    }

    /// Whether bytes pass at once.
    #[inline]
    pub fn is_direct(&self) -> bool {
        self.link.rtt_ms == 0.0 && self.link.jitter_ms == 0.0 && self.link.down_kbps.is_none()
    }

    /// One direction's share of a round trip and of its jitter.
    pub fn delay(&mut self) -> Duration {
        seconds((self.link.rtt_ms + self.rng.random::<f64>() * self.link.jitter_ms) / 2000.0)
    }

    /// When the next read may be, and how many bytes it may take.
    pub fn allowance(&self) -> (Moment, usize) {
        match self.bytes_per_second() {
            Some(rate) => (self.free_at, (rate * PIECE_SECONDS).ceil() as usize),
            None => (Moment(0), usize::MAX),
        }
    }

    /// When this many bytes, just read, have come down the link.
    pub fn carry(&mut self, now: Moment, bytes: usize) -> Moment {
        let Some(rate) = self.bytes_per_second() else { return now + self.delay() };
        self.free_at =
            self.free_at.max(Moment(now.0.saturating_sub(GRACE_US))) + seconds(bytes as f64 / rate);
        self.free_at.max(now) + self.delay()
    }

    fn bytes_per_second(&self) -> Option<f64> {
        self.link.down_kbps.map(|kbps| kbps * 125.0)
    }
}
