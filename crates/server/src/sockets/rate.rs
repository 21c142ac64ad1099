//! A limit on how often something may happen.

use std::time::{Duration, Instant};

/// A token bucket that gains a token every `interval`, and holds at most `burst`.
#[derive(Clone, Copy)]
pub struct Rate {
    pub interval: Duration,
    pub burst: u32,
}

/// The state of one bucket, which is the time at which it will be full again. It starts full.
#[derive(Default)]
pub struct Bucket(Option<Instant>);

impl Bucket {
    /// Takes a token, if there is one.
    pub fn take(&mut self, now: Instant, rate: Rate) -> bool {
        let full_at = self.0.map_or(now, |at| at.max(now)) + rate.interval;
        let allowed = full_at <= now + rate.interval * rate.burst;
        if allowed {
            self.0 = Some(full_at);
        }
        allowed
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.0.is_none_or(|at| at <= now)
    }
}
