//! How hard the gateway is working, and what follows from that.
//!
//! Machines are seldom alike, nor is one the same from minute to minute, and the slowest gateway sets the p99. So
//! each tells the directory what a client costs it. One that is nearly always busy also stretches its shortest tick,
//! and so does one whose machine drops the packets that it sends.
//! Time counts by the clock, with whatever the kernel or a host took away.

use std::ops::RangeInclusive;
use std::time::Duration;
use zonedb_model::Moment;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Beyond this, the network's own threads wait for a core, and it begins to drop packets.
const BUSY_ENOUGH: f64 = 0.68;
/// Beyond this it is never idle. The rest of its time goes on reading from nodes.
const FULL: f64 = 0.85;
const STRETCH_MAX: f64 = 1.5;
/// How much of the distance from `BUSY_ENOUGH` goes into the stretch at each look.
const GAIN: f64 = 0.3;
/// What a look in which packets were dropped adds to the stretch, and what any other takes off.
const DROPS_ADD: f64 = 0.05;
const DROPS_FADE: f64 = 0.001;
/// The cost of a client is an average over this many looks. A core that is slow for a few seconds is well again by the time
/// that clients could be moved.
const COST_LOOKS: RangeInclusive<u32> = 8..=40;
/// A look counts only if there was enough work to tell the cost by.
const TELLING_BUSY: f64 = 0.2;
/// A cost this many times the average, or this many times less, has nothing to do with it.
const UNUSUAL: f64 = 2.0;
/// A newcomer costs as much as dozens of turns. A look in which more than this part of the clients came says nothing of the rest.
const TELLING_NEWCOMERS: f64 = 0.02;
/// A round with less work than this is short enough, and says more about the gateway's overhead than its clients.
const TELLING_WORK: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Strain {
    since: Moment,
    worked: Duration,
    rounds: u32,
    newcomers: u32,
    was_flooded: bool,
    busy: f64,
    /// As a part of the shortest tick.
    extra: f64,
    extra_for_drops: f64,
    has_dropped: bool,
    client_seconds: Option<f64>,
    /// How many looks that is an average of.
    looks: u32,
    was_unusual: bool,
}

impl Strain {
    pub fn add_work(&mut self, work: Duration) {
        self.worked += work;
    }

    pub fn note_newcomer(&mut self) {
        self.newcomers += 1;
    }

    /// What a client costs in a flood of calls says nothing of what it will cost afterwards.
    pub fn note_flood(&mut self) {
        self.was_flooded = true;
    }

    pub fn note_drops(&mut self) {
        self.has_dropped = true;
    }

    pub fn add_round(&mut self, now: Moment, clients: usize) {
        self.rounds += 1;
        if now - self.since < LOOK_EVERY {
            return;
        }
        let (worked, rounds) = (std::mem::take(&mut self.worked), std::mem::take(&mut self.rounds));
        let busy = worked.div_duration_f64(now - self.since).min(1.0);
        (self.since, self.busy) = (now, busy);
        self.extra = (self.extra + GAIN * (busy - BUSY_ENOUGH)).clamp(0.0, STRETCH_MAX - 1.0);
        let change = if std::mem::take(&mut self.has_dropped) { DROPS_ADD } else { -DROPS_FADE };
        self.extra_for_drops = (self.extra_for_drops + change).clamp(0.0, STRETCH_MAX - 1.0);
        let newcomers = f64::from(std::mem::take(&mut self.newcomers));
        let was_flooded = std::mem::take(&mut self.was_flooded);
        if busy >= TELLING_BUSY && !was_flooded && newcomers < TELLING_NEWCOMERS * clients as f64 {
            self.add_cost(worked / rounds, clients as f64);
        }
    }

    fn add_cost(&mut self, work_a_round: Duration, clients: f64) {
        let cost = work_a_round.as_secs_f64() / clients;
        let is_usual = |old: &f64| (old / UNUSUAL..old * UNUSUAL).contains(&cost);
        let old = self.client_seconds.filter(is_usual);
        // One stall says little. Two such looks running mean that the clients are doing something else.
        if old.is_none() && self.client_seconds.is_some() && !std::mem::replace(&mut self.was_unusual, true) {
            return;
        }
        (self.looks, self.was_unusual) = (old.map_or(1, |_| (self.looks + 1).min(*COST_LOOKS.end())), false);
        let average = old.map_or(cost, |old| old + (cost - old) / f64::from(self.looks));
        self.client_seconds = (average * clients >= TELLING_WORK.as_secs_f64()).then_some(average);
    }

    pub fn is_full(&self) -> bool {
        self.busy > FULL && self.client_seconds.is_some()
    }

    pub fn stretch(&self, shortest_tick: Duration) -> Duration {
        shortest_tick.mul_f64(1.0 + self.extra.max(self.extra_for_drops))
    }

    /// What one client takes of each round. It is the dearer for needing packets that the machine has not got.
    pub fn client_cost(&self) -> Option<Duration> {
        let seconds = self.client_seconds.filter(|_| COST_LOOKS.contains(&self.looks));
        seconds.map(|seconds| Duration::from_secs_f64(seconds * (1.0 + self.extra_for_drops)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORTEST: Duration = Duration::from_millis(50);

    /// Twenty seconds of rounds that each take `round`. Returns the last tick, in milliseconds.
    fn settle(strain: &mut Strain, round: Duration) -> u128 {
        let (mut now, end) = (strain.since, strain.since + Duration::from_secs(20));
        (strain.rounds, strain.worked) = (0, Duration::ZERO);
        while now < end {
            now = now + strain.stretch(SHORTEST).max(round);
            strain.add_work(round);
            strain.add_round(now, 1000);
        }
        strain.stretch(SHORTEST).as_millis()
    }

    #[test]
    fn a_flood_leaves_the_cost_of_a_client_as_it_was() {
        let mut strain = Strain::default();
        settle(&mut strain, Duration::from_millis(60));
        let (cost, round) = (strain.client_cost(), Duration::from_millis(500));
        for _ in 0..40 {
            strain.note_flood();
            strain.add_work(round);
            strain.add_round(strain.since + round, 1000);
        }
        assert!(cost.is_some() && strain.client_cost() == cost);
    }

    #[test]
    fn dropped_packets_stretch_the_tick_quickly_and_it_comes_back_slowly() {
        let mut strain = Strain::default();
        for _ in 0..4 {
            strain.note_drops();
            strain.add_round(strain.since + LOOK_EVERY, 1000);
        }
        assert!((59..=60).contains(&strain.stretch(SHORTEST).as_millis()));
        let ticks = [(); 9].map(|()| settle(&mut strain, Duration::from_millis(25)));
        assert!(ticks[0] > 54 && ticks[8] == 50, "{ticks:?}");
    }

    /// One round of 1,000 clients. Returns what one is then thought to cost, in microseconds.
    fn look(strain: &mut Strain, work_ms: u64, newcomers: u32) -> Option<u32> {
        (0..newcomers).for_each(|_| strain.note_newcomer());
        strain.add_work(Duration::from_millis(work_ms));
        strain.add_round(strain.since + LOOK_EVERY, 1000);
        strain.client_seconds.map(|seconds| (seconds * 1e6).round() as u32)
    }

    #[test]
    fn a_wave_of_newcomers_does_not_count_as_what_clients_cost() {
        let mut strain = Strain::default();
        let costs =
            [(250, 300), (60, 0), (100, 5), (140, 100)].map(|(work, new)| look(&mut strain, work, new));
        assert_eq!(costs, [None, Some(60), Some(80), Some(80)]);
    }

    #[test]
    fn one_stall_is_passed_over_but_clients_that_wake_up_are_not() {
        let mut strain = Strain::default();
        (0..20).for_each(|_| _ = look(&mut strain, 60, 0));
        let costs = [240, 60, 240, 240, 200].map(|work| look(&mut strain, work, 0).unwrap());
        assert_eq!(costs, [60, 60, 60, 240, 220]);
        assert_eq!(strain.client_cost(), None, "two looks are too few to move clients for");
    }

    #[test]
    fn the_tick_is_stretched_only_as_far_and_as_long_as_the_work_needs() {
        let mut strain = Strain::default();
        assert_eq!(settle(&mut strain, Duration::from_millis(25)), 50);
        assert_eq!(strain.client_cost().map(|cost| (cost.as_nanos() + 500) / 1000), Some(25));
        assert_eq!(settle(&mut strain, Duration::from_millis(45)), 66);
        assert_eq!(settle(&mut strain, Duration::from_millis(200)), 75);
        assert!(strain.client_cost() > Some(Duration::from_micros(190)), "a late round costs what it takes");
        assert_eq!(settle(&mut strain, Duration::from_millis(25)), 50);
    }
}
