//! When a node proposes what its writers have run.
//!
//! Calls gather once, while they wait for the clock's echo. The node asks for that once a round, and proposes as soon as it
//! has run the calls that the answer lets go. Other transactions go with those, or by a timer if no call is waiting.
//! See `journal/one-wait-a-call.md`.

use crate::time::Time;
use std::time::Duration;
use zonedb_model::Moment;

pub struct Rounds {
    length: Duration,
    proposed_at: Option<Moment>,
    /// A round's echo has come since then.
    is_echoed: bool,
}

impl Default for Rounds {
    fn default() -> Self {
        Self { length: Duration::from_millis(1), proposed_at: None, is_echoed: false }
    }
}

impl Rounds {
    pub fn length(&self) -> Duration {
        self.length
    }

    pub fn set_length(&mut self, length: Duration) {
        self.length = length;
    }

    /// The calls that waited for a round's echo have had their slice of a turn.
    pub fn on_echoed(&mut self) {
        self.is_echoed = true;
    }

    pub fn on_proposed(&mut self, now: Moment) {
        (self.proposed_at, self.is_echoed) = (Some(now), false);
    }

    /// The earliest time for the next proposals.
    pub fn due_at(&self, time: &Time) -> Moment {
        let pause = match self.is_echoed {
            // Echoes are a round apart on average, but one may follow a late one closely.
            true => self.length / 2,
            false if time.awaits_round_echo() => self.length * 2,
            false => self.length,
        };
        self.proposed_at.map_or(Moment::default(), |at| at + pause)
    }
}
