//! How often a node proposes, turns its loop, and writes to its readers.
//!
//! Each of those has a fixed cost, here and on every peer, and left alone they fill a core at a tenth of the load that it
//! can carry. So calls gather for a *round*, and are proposed together. That is the one long wait in a call's life. All
//! that follows it, the appends, syncs, acknowledgements and answers, is passed on as it comes.

use crate::rounds::ALIGNED_FROM;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::{Moment, Spans};

/// A round is this long on a full core, or half as long in a small cluster, whose rounds cost far less.
const ROUND_MAX: Duration = Duration::from_millis(32);
const SMALL_CLUSTER_PEERS: usize = 7;
/// A node is idle for at least this long in a round, unless it has time to spare. See journal/quiet-worlds.md.
const USUAL_IDLE: Duration = Duration::from_micros(1500);
/// A round costs a write to each peer, and machines run out of packets before their cores are full. This doubles as the
/// time to spare comes to an end.
const IDLE_A_PEER: Duration = Duration::from_micros(250);
/// A node's partners and the jurors that it asks are no more than this, however large the cluster.
const PEERS_A_ROUND_MAX: usize = 12;
/// Between these values of busyness, the time to spare comes to an end.
const CROWDED: Range<f32> = 0.5..0.75;
/// Busyness is an average over about this long.
const MEMORY: Duration = Duration::from_millis(100);
/// Beyond this busyness, longer rounds gain little, and a few more calls would be refused.
const FULL: f32 = 0.92;
/// A node that hears from hundreds of peers must not wake for each.
const TURNS_PER_ROUND: u32 = 8;
/// A call meets this wait at five steps. It doubles between these values of busyness, so that it costs a full node no capacity.
const SPACING_MAX: Duration = Duration::from_micros(500);
const NEARLY_FULL: Range<f32> = 0.82..FULL;
/// Turns may run ahead of their spacing by this many: enough for a call and all that follows from it.
const TURNS_AHEAD: u32 = 6;

pub struct Pace {
    shortest_round: Duration,
    /// The other nodes of the cluster.
    pub peers: usize,
    /// The share of the time that the loop has lately spent in turns.
    busyness: f32,
    /// The mean time of the latest commits, and the count and sum of all.
    commit_time: Duration,
    commits: (u64, Duration),
    last_turn_ended: Moment,
    /// When the turns so far would have ended, had they been evenly spaced.
    earned_at: Moment,
}

impl Pace {
    pub fn new(shortest_round: Duration) -> Self {
        let (peers, busyness, commit_time, commits, last_turn_ended, earned_at) = Default::default();
        Self { shortest_round, peers, busyness, commit_time, commits, last_turn_ended, earned_at }
    }

    /// Takes the times of all the node's commits so far.
    pub fn note_commits(&mut self, all: &Spans) {
        let (count, sum) = std::mem::replace(&mut self.commits, (all.count(), all.sum()));
        self.commit_time =
            all.sum().saturating_sub(sum).div_f64(all.count().saturating_sub(count).max(1) as f64);
    }

    /// As long as it takes the node to have been idle for a while. Longer rounds make a call cheaper, so this
    /// settles where the node has time to spare, if there is such a place.
    pub fn round(&self) -> Duration {
        let crowding = self.way_through(CROWDED);
        let for_peers = IDLE_A_PEER * self.peers.min(PEERS_A_ROUND_MAX) as u32;
        let idle =
            USUAL_IDLE.mul_f32(crowding).max(for_peers.mul_f32(1.0 + crowding)).max(self.shortest_round);
        // A call waits for half a round and for about two commits, so a shorter round than a commit would save it little.
        let round = idle.div_f32((1.0 - self.busyness).max(0.01)).max(self.commit_time);
        if round < ALIGNED_FROM {
            return round;
        }
        let steps = |longest| round.min(longest).div_duration_f32(ALIGNED_FROM);
        let steps = match self.peers <= SMALL_CLUSTER_PEERS {
            true => steps(ROUND_MAX / 2).round() as u32,
            // Many nodes seldom choose alike. The ends of their longer rounds are then also those of shorter ones.
            false => 1 << steps(ROUND_MAX).log2().round() as u32,
        };
        (ALIGNED_FROM * steps).max(self.shortest_round)
    }

    /// How far busyness has come through the range, from 0 to 1.
    fn way_through(&self, range: Range<f32>) -> f32 {
        ((self.busyness - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
    }

    pub fn is_full(&self) -> bool {
        self.busyness >= FULL
    }

    /// How long to let input gather after a turn from `began` to `now`.
    pub fn rest_after(&mut self, began: Moment, now: Moment) -> Option<Duration> {
        let kept = |span: Duration| (-span.div_duration_f32(MEMORY)).exp();
        let before = self.busyness * kept(began - std::mem::replace(&mut self.last_turn_ended, now));
        self.busyness = 1.0 - (1.0 - before) * kept(now - began);

        let spacing =
            (self.round() / TURNS_PER_ROUND).min(SPACING_MAX.mul_f32(1.0 + self.way_through(NEARLY_FULL)));
        // The driver does not rest while it has work, and that must not run up a debt.
        self.earned_at = self.earned_at.clamp(began, began + spacing * TURNS_AHEAD) + spacing;
        Some((self.earned_at - now).saturating_sub(spacing * TURNS_AHEAD)).filter(|rest| !rest.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORTEST: Duration = Duration::from_millis(1);

    /// Runs a second of turns, each followed by at least `gap`. Returns how many fitted, and the round by then.
    fn second(pace: &mut Pace, turn_us: u64, gap_us: u64) -> (u32, u128) {
        let [turn, gap] = [turn_us, gap_us].map(Duration::from_micros);
        let (mut now, mut count) = (pace.last_turn_ended, 0);
        let end = now + Duration::from_secs(1);
        while now < end {
            now = now + turn + pace.rest_after(now, now + turn).unwrap_or_default().max(gap);
            count += 1;
        }
        (count, pace.round().as_micros())
    }

    #[test]
    fn rounds_grow_with_busyness_and_shrink_again() {
        let mut pace = Pace::new(SHORTEST);
        assert!((2450..2550).contains(&second(&mut pace, 600, 400).1));
        assert_eq!(second(&mut pace, 750, 250).1, 8000);
        assert_eq!(second(&mut pace, 875, 125).1, 12_000);
        assert_eq!(second(&mut pace, 5000, 0), (200, 16_000));
        assert!(second(&mut pace, 10, 5000).1 < 1010);
        pace.peers = 89;
        assert_eq!(
            [400, 650, 800].map(|busy| second(&mut pace, busy, 1000 - busy).1),
            [4000, 16_000, 32_000]
        );
    }

    #[test]
    fn a_round_is_the_shortest_only_among_few_peers() {
        let round = |peers| Pace { peers, ..Pace::new(SHORTEST / 2) }.round().as_micros();
        assert_eq!([2, 8, 12, 100].map(round), [500, 2000, 3000, 3000]);
    }

    #[test]
    fn a_round_is_about_as_long_as_the_latest_commits() {
        let (mut pace, mut commits) = (Pace::new(SHORTEST), Spans::default());
        for (commit_ms, count, round_ms) in [(7, 50, 8), (3, 5, 3), (900, 1, 16), (0, 0, 1)] {
            commits.record(Duration::from_millis(commit_ms), count);
            pace.note_commits(&commits);
            assert_eq!(pace.round().as_secs_f64().mul_add(1e3, 0.5) as u64, round_ms);
        }
    }

    #[test]
    fn rests_that_were_skipped_are_not_made_up_for() {
        let mut pace = Pace::new(SHORTEST);
        let longest = (0..1000).filter_map(|_| pace.rest_after(Moment(0), Moment(0))).max();
        assert_eq!(longest, Some(SHORTEST / TURNS_PER_ROUND));
    }

    #[test]
    fn only_a_long_run_of_short_turns_is_spaced() {
        let mut pace = Pace::new(SHORTEST);
        assert!((0..TURNS_AHEAD).all(|_| pace.rest_after(Moment(0), Moment(0)).is_none()));
        assert!((7000..8000).contains(&second(&mut pace, 10, 0).0));
    }
}
