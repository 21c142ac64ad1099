//! When a node proposes what its writers have run.
//!
//! Calls gather once, while they wait for the clock's echo. The node asks for that once a round, and proposes as soon as it
//! has run the calls that the answer lets go. Other transactions go with those, or by a timer if no call is waiting.
//! See `journal/one-wait-a-call.md` and `journal/shorter-waits-in-a-node.md`.

use std::time::Duration;
use zonedb_model::Moment;

/// Rounds of this length or more end at multiples of it on the logical clock, which all nodes share. A follower
/// then gets its partners' entries together, and syncs them at once.
pub const ALIGNED_FROM: Duration = Duration::from_millis(4);

/// A node whose rounds are this long is short of time or packets, or far from its peers.
pub const LONG_FROM: Duration = Duration::from_millis(8);

/// When a node's rounds end.
#[derive(Clone, Copy, Default)]
pub struct Beat {
    pub length: Duration,
    /// The logical clock's reading less the monotonic clock's, in microseconds that wrap.
    pub offset: u64,
}

impl Beat {
    /// The end of a round that begins at `start`.
    pub fn after(self, start: Moment) -> Moment {
        if self.length < ALIGNED_FROM {
            return start + self.length;
        }
        let latest = start + self.length * 3 / 2;
        Moment(latest.0 - latest.0.wrapping_add(self.offset) % self.length.as_micros() as u64)
    }
}

pub struct Rounds {
    length: Duration,
    proposed_at: Option<Moment>,
    /// When a round's echo came, if one has since then.
    echoed_at: Option<Moment>,
}

impl Default for Rounds {
    fn default() -> Self {
        Self { length: Duration::from_millis(1), proposed_at: None, echoed_at: None }
    }
}

impl Rounds {
    pub fn length(&self) -> Duration {
        self.length
    }

    /// How far to set back the logical timestamp of a call that has waited for so long. A writer that does so closes its
    /// time as it proposes, so the calls of a round lie before the ends of its neighbours' batches, and frames need not wait
    /// for their next ones.
    pub fn backdating(&self, waited: Duration) -> Duration {
        if self.length >= LONG_FROM { waited.min(self.length * 2) } else { Duration::ZERO }
    }

    pub fn set_length(&mut self, length: Duration) {
        self.length = length;
    }

    /// The calls that waited for a round's echo have had their first slice.
    pub fn on_echoed(&mut self, now: Moment) {
        self.echoed_at.get_or_insert(now);
    }

    pub fn on_proposed(&mut self, now: Moment) {
        (self.proposed_at, self.echoed_at) = (Some(now), None);
    }

    /// The earliest time for the next proposals.
    pub fn due_at(&self, awaits_round_echo: bool, has_backlog: bool) -> Moment {
        let pause = match self.echoed_at {
            // Echoes are a round apart on average, but one may follow a late one closely.
            Some(_) => self.length / 2,
            None if awaits_round_echo => self.length * 2,
            None => self.length,
        };
        let paused_until = self.proposed_at.map_or(Moment::default(), |at| at + pause);
        // A call that one slice did not reach would wait a whole round more. In an overload some are always left.
        let running_until = self.echoed_at.filter(|_| has_backlog).map(|at| at + self.length / 2);
        paused_until.max(running_until.unwrap_or_default())
    }
}

#[test]
fn proposals_wait_for_the_rest_of_a_rounds_calls_but_only_for_half_a_round() {
    let mut rounds = Rounds::default();
    rounds.set_length(Duration::from_millis(32));
    rounds.on_proposed(Moment(0));
    [30_000, 40_000].into_iter().for_each(|at| rounds.on_echoed(Moment(at)));
    assert_eq!([true, false].map(|has_backlog| rounds.due_at(true, has_backlog).0), [46_000, 16_000]);
}

#[test]
fn long_rounds_end_together_on_all_nodes_and_short_ones_do_not_wait_for_that() {
    let end = |millis, offset: i64, start| {
        let beat = Beat { length: Duration::from_millis(millis), offset: offset as u64 };
        beat.after(Moment(start)).0.wrapping_add(beat.offset)
    };
    assert_eq!(
        [end(16, 0, 90_000), end(16, 7300, 95_000), end(16, -500, 97_000), end(8, 0, 101_000)],
        [112_000; 4]
    );
    assert_eq!(end(3, 0, 100_100), 103_100);
}
