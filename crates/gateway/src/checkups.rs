//! How well a gateway reaches the cluster. Edges are told, and prefer the gateways that reach it best.
//!
//! With each round of pings, one node is sent a checkup, in turn, and at times a second. The best of the last few answers
//! counts, so that one failing node is not held against the gateway.

use std::collections::VecDeque;
use std::time::Duration;
use zonedb_edge::Reach;

const ANSWERS_KEPT: usize = 5;
/// Round trips are rounded down to this, so that edges are seldom told of a change.
const STEP_MILLIS: u64 = 20;

/// The latest answers, oldest first.
#[derive(Default)]
pub struct Checkups(VecDeque<Reach>);

impl Checkups {
    pub fn on_answer(&mut self, round_trip: Duration, is_stranded: bool) {
        if self.0.len() == ANSWERS_KEPT {
            self.0.pop_front();
        }
        let rounded = Duration::from_millis(round_trip.as_millis() as u64 / STEP_MILLIS * STEP_MILLIS);
        self.0.push_back(if is_stranded { Reach::Stranded } else { Reach::Within(rounded) });
    }

    pub fn reach(&self) -> Reach {
        self.0.iter().copied().min().unwrap_or_default()
    }

    /// Whether the last node to answer knew no leader, so that other nodes should be tried.
    pub fn was_last_stranded(&self) -> bool {
        self.0.back() == Some(&Reach::Stranded)
    }
}
