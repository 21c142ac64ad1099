//! Notices when a link with tiny windows cannot carry what its gateway has for an edge.
//!
//! That is an overload, although no server is slow, and it may cut a stream as any other does (S6). A link with the windows
//! of a real server never counts.

use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_edge::{Input, Limits};
use zonedb_model::Moment;
use zonedb_protocol::{ConnectionId, STREAM_LATE_AFTER};

/// A stream is checked a few times a second, and its link has had room now and then.
const MARGIN: Duration = Duration::from_secs(1);

/// How long each client of one gateway thread has waited for its edge's link.
#[derive(Default)]
pub struct LinkWaits(BTreeMap<ConnectionId, Wait>);

#[derive(Default)]
struct Wait {
    is_waiting: bool,
    changed: Moment,
    /// The time for which it had waited by then, less the time for which it had not. It is at most [`STREAM_LATE_AFTER`].
    lost: Duration,
}

impl Wait {
    fn lost_by(&self, now: Moment) -> Duration {
        let passed = now - self.changed;
        if self.is_waiting {
            STREAM_LATE_AFTER.min(self.lost + passed)
        } else {
            self.lost.saturating_sub(passed)
        }
    }
}

impl LinkWaits {
    pub fn observe(&mut self, now: Moment, input: &Input) {
        let (Input::AwaitsLink(id) | Input::Blocked(id) | Input::Drained(id) | Input::Gone(id)) = *input
        else {
            return;
        };
        let wait = self.0.entry(id).or_default();
        *wait =
            Wait { is_waiting: matches!(input, Input::AwaitsLink(_)), changed: now, lost: wait.lost_by(now) };
    }

    /// Whether such a link has held some client up for nearly as long as makes a stream late.
    pub fn are_an_overload(&self, now: Moment, limits: Limits) -> bool {
        limits != Limits::default()
            && self.0.values().any(|wait| wait.lost_by(now) >= STREAM_LATE_AFTER - MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug x-cut-in-a-calm-time.
    #[test]
    fn only_a_narrow_link_that_is_nearly_always_full_is_an_overload() {
        let narrow = Limits { client_credit_bytes: 100, ..Limits::default() };
        for (limits, full_ms, is_overload) in
            [(narrow, 990, true), (narrow, 600, false), (Limits::default(), 990, false)]
        {
            let (mut waits, id) = (LinkWaits::default(), ConnectionId(1));
            for second in 0..5 {
                waits.observe(Moment(second * 1_000_000), &Input::AwaitsLink(id));
                waits.observe(Moment(second * 1_000_000 + full_ms * 1000), &Input::Drained(id));
            }
            assert_eq!(waits.are_an_overload(Moment(5_000_000), limits), is_overload);
        }
    }
}
