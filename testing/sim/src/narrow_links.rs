//! Notices when a link with tiny windows cannot carry what its gateway has for an edge.
//!
//! That is an overload, although no server is slow, and it may cut the streams on that link while it lasts (S6). A link with
//! the windows of a real server never counts.

use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_edge::{Input, Limits};
use zonedb_model::{EdgeId, Moment};
use zonedb_protocol::{ConnectionId, STREAM_LATE_AFTER};

/// A stream is checked a few times a second, and its link has had room now and then.
const MARGIN: Duration = Duration::from_secs(1);

/// How long each client of one gateway thread has waited for its edge's link.
#[derive(Default)]
pub struct LinkWaits(BTreeMap<ConnectionId, Wait>);

struct Wait {
    edge: EdgeId,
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
        match *input {
            Input::Hello(id, edge, ..) => self.connect(now, id, edge),
            Input::AwaitsLink(id) | Input::Blocked(id) | Input::Drained(id) | Input::Gone(id) => {
                let Some(wait) = self.0.get_mut(&id) else { return };
                let is_waiting = matches!(input, Input::AwaitsLink(_));
                *wait = Wait { edge: wait.edge, is_waiting, changed: now, lost: wait.lost_by(now) };
            }
            _ => {}
        }
    }

    fn connect(&mut self, now: Moment, id: ConnectionId, edge: EdgeId) {
        self.0.insert(id, Wait { edge, is_waiting: false, changed: now, lost: Duration::ZERO });
    }

    /// Whether this client's link is narrow, and has just held a client up for nearly as long as makes a stream late.
    pub fn is_on_overloaded_link(&self, id: ConnectionId, now: Moment, limits: Limits) -> bool {
        let edge = self.0.get(&id).map(|wait| wait.edge);
        let mut on_link = self.0.values().filter(|wait| Some(wait.edge) == edge);
        limits != Limits::default() && on_link.any(|wait| wait.lost_by(now) >= STREAM_LATE_AFTER - MARGIN)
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
            let (neighbour, stranger) = (ConnectionId(2), ConnectionId(3));
            for (id, edge) in [(id, 1), (neighbour, 1), (stranger, 2)] {
                waits.connect(Moment(0), id, EdgeId(edge));
            }
            for second in 0..5 {
                waits.observe(Moment(second * 1_000_000), &Input::AwaitsLink(id));
                waits.observe(Moment(second * 1_000_000 + full_ms * 1000), &Input::Drained(id));
            }
            let is_excused =
                |id, second: u64| waits.is_on_overloaded_link(id, Moment(second * 1_000_000), limits);
            assert_eq!([is_excused(id, 5), is_excused(neighbour, 5)], [is_overload; 2]);
            assert!(!is_excused(stranger, 5) && !is_excused(id, 6));
        }
    }
}
