//! When to send a ping after a call whose answer is late.
//!
//! TCP sends a lost packet again as soon as a later one is acknowledged, but waits for its timeout if there is none.
//! A ping is that later packet. It helps only a link that loses packets, and would add to a slow server's work. So a
//! connection pings only after one slow answer between prompt ones, and stops once the server seems to be the cause:
//! at two slow answers in a row, or at one that a ping has not helped.

use std::time::Duration;

/// TCP's timeout exceeds the round trip by at least this. An answer is slow if it exceeds the quickest by as much.
const TCP_TIMEOUT_MS: u64 = 200;
/// An answer is late once it has taken this much longer than prompt ones do.
const MARGIN_MS: u64 = 20;
/// How many pings one sign of loss allows.
const PINGS: u32 = 16;
/// A server counts as slow until this many answers in a row have not been.
const RECOVERY: u32 = 32;

/// Its times are whole milliseconds, so that clients in all languages compute the same.
#[derive(Default)]
pub(super) struct LossProbe {
    quickest: Option<u64>,
    /// The longest time that a prompt answer has taken lately.
    usual: u64,
    pings_left: u32,
    /// How much of `RECOVERY` is left.
    recovery_left: u32,
    /// The last answer was prompt, and needed no ping.
    is_prompt: bool,
    has_pinged: bool,
}

impl LossProbe {
    pub fn on_answer(&mut self, took: Duration) {
        let took = took.as_millis() as u64;
        let quickest = *self.quickest.insert(self.quickest.unwrap_or(took).min(took));
        let is_slow = took >= quickest + TCP_TIMEOUT_MS;
        if is_slow {
            let is_loss = self.is_prompt && !self.has_pinged && self.recovery_left == 0;
            (self.pings_left, self.recovery_left) = if is_loss { (PINGS, 0) } else { (0, RECOVERY) };
        } else {
            self.recovery_left = self.recovery_left.saturating_sub(1);
        }
        self.is_prompt = !std::mem::take(&mut self.has_pinged) && !is_slow;
        if self.is_prompt {
            self.usual = took.max((15 * self.usual + took) / 16);
        }
    }

    /// How long after a call to send a ping, if one would help.
    pub fn wait(&self) -> Option<Duration> {
        let wait = self.usual + MARGIN_MS;
        let may_ping = self.pings_left > 0 && self.is_prompt && !self.has_pinged;
        (may_ping && wait < self.quickest? + TCP_TIMEOUT_MS).then(|| Duration::from_millis(wait))
    }

    pub fn on_ping(&mut self) {
        (self.has_pinged, self.pings_left) = (true, self.pings_left - 1);
    }
}
