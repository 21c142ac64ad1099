//! Measures how hard the gateway is working.
//!
//! The measurements set the tick. They also tell the directory what a client costs this gateway, because machines
//! are seldom alike and the slowest gateway sets the p99. Time counts by the clock, so it includes whatever the
//! kernel or a host took away.

use crate::Config;
use crate::tick::Tick;
use std::ops::RangeInclusive;
use std::time::Duration;
use zonedb_model::Moment;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Beyond this it is never idle. The rest of its time goes on reading from nodes.
const FULL: f64 = 0.85;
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
pub struct LoadEstimate {
    since: Moment,
    worked: Duration,
    in_spare_time: Duration,
    rounds: u32,
    newcomers: u32,
    was_flooded: bool,
    busy: f64,
    pub tick: Tick,
    client_seconds: Option<f64>,
    /// How many looks that is an average of.
    looks: u32,
    was_unusual: bool,
}

impl LoadEstimate {
    pub fn add_work(&mut self, work: Duration) {
        self.worked += work;
    }

    /// Leaves out work that was done in spare time, since a longer tick would only make room for more of it.
    pub fn add_spare_time_work(&mut self, work: Duration) {
        self.in_spare_time += work;
    }

    pub fn note_newcomer(&mut self) {
        self.newcomers += 1;
    }

    /// What a client costs in a flood of calls says nothing of what it will cost afterwards.
    pub fn note_flood(&mut self) {
        self.was_flooded = true;
    }

    pub fn add_round(&mut self, now: Moment, clients: usize, config: &Config) {
        self.rounds += 1;
        if now - self.since < LOOK_EVERY {
            return;
        }
        let (worked, rounds) = (std::mem::take(&mut self.worked), std::mem::take(&mut self.rounds));
        let worked = worked.saturating_sub(std::mem::take(&mut self.in_spare_time));
        let busy = worked.div_duration_f64(now - self.since).min(1.0);
        (self.since, self.busy) = (now, busy);
        self.tick.update(worked / rounds, clients, config);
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

    /// Whether it has little room for more clients.
    pub fn is_full(&self, config: &Config) -> bool {
        (self.busy > FULL || self.tick.is_long(config)) && self.client_seconds.is_some()
    }

    /// What one client takes of each round. It is the dearer for needing packets that the machine has not got.
    pub fn client_cost(&self) -> Option<Duration> {
        let seconds = self.client_seconds.filter(|_| COST_LOOKS.contains(&self.looks));
        seconds.map(|seconds| Duration::from_secs_f64(seconds * self.tick.drops_factor()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn config() -> Config {
        let longest_tick = Duration::from_millis(80);
        Config { longest_tick, ..Config::new(zonedb_model::GatewayId(1), String::new(), 1, [0; 16]) }
    }

    /// Twenty seconds of rounds that each take `work`, and last at least 50 ms.
    fn settle(load_estimate: &mut LoadEstimate, work: Duration) {
        let (mut now, end) = (load_estimate.since, load_estimate.since + Duration::from_secs(20));
        (load_estimate.rounds, load_estimate.worked) = (0, Duration::ZERO);
        while now < end {
            now = now + work.max(Duration::from_millis(50));
            load_estimate.add_work(work);
            load_estimate.add_round(now, 1000, &config());
        }
    }

    /// An operator's shortest tick of 50 ms.
    fn paced() -> Config {
        Config { shortest_tick: Duration::from_millis(50), ..config() }
    }

    /// Twenty seconds of rounds that each take `work_ms`, at the tick that they lead to. Returns the last tick in milliseconds.
    fn follow(load_estimate: &mut LoadEstimate, work_ms: u64) -> u128 {
        let (work, tick) = (Duration::from_millis(work_ms), |load_estimate: &LoadEstimate| {
            load_estimate.tick.current(2000, &paced())
        });
        let (mut now, end) = (load_estimate.since, load_estimate.since + Duration::from_secs(20));
        (load_estimate.rounds, load_estimate.worked) = (0, Duration::ZERO);
        while now < end {
            now = now + tick(load_estimate).max(work);
            load_estimate.add_work(work);
            load_estimate.add_round(now, 2000, &paced());
        }
        tick(load_estimate).as_millis()
    }

    #[test]
    fn measured_work_stretches_the_tick_only_as_far_and_as_long_as_it_needs() {
        let mut load_estimate = LoadEstimate::default();
        assert_eq!([25, 45, 200, 25].map(|work_ms| follow(&mut load_estimate, work_ms)), [50, 52, 80, 50]);
    }

    #[test]
    fn dropped_packets_stretch_the_tick_of_a_working_gateway_by_half_at_most() {
        let mut load_estimate = LoadEstimate::default();
        let ticks = [4, 40].map(|looks| {
            for _ in 0..looks {
                load_estimate.tick.note_drops();
                load_estimate.add_round(load_estimate.since + LOOK_EVERY, 2000, &paced());
            }
            load_estimate.tick.current(2000, &paced()).as_millis()
        });
        assert!(matches!(ticks, [59..=60, 75]), "{ticks:?}");
        let ticks = [(); 9].map(|()| follow(&mut load_estimate, 25));
        assert!(ticks[0] > 69 && ticks[8] == 50, "{ticks:?}");
    }

    #[test]
    fn a_flood_leaves_the_cost_of_a_client_as_it_was() {
        let mut load_estimate = LoadEstimate::default();
        settle(&mut load_estimate, Duration::from_millis(60));
        let (cost, round) = (load_estimate.client_cost(), Duration::from_millis(500));
        for _ in 0..40 {
            load_estimate.note_flood();
            load_estimate.add_work(round);
            load_estimate.add_round(load_estimate.since + round, 1000, &config());
        }
        assert!(cost.is_some() && load_estimate.client_cost() == cost);
    }

    /// One round of 1,000 clients. Returns what one is then thought to cost, in microseconds.
    fn look(load_estimate: &mut LoadEstimate, work_ms: u64, newcomers: u32) -> Option<u32> {
        (0..newcomers).for_each(|_| load_estimate.note_newcomer());
        load_estimate.add_work(Duration::from_millis(work_ms));
        load_estimate.add_round(load_estimate.since + LOOK_EVERY, 1000, &config());
        load_estimate.client_seconds.map(|seconds| (seconds * 1e6).round() as u32)
    }

    #[test]
    fn a_wave_of_newcomers_does_not_count_as_what_clients_cost() {
        let mut load_estimate = LoadEstimate::default();
        let costs = [(250, 300), (60, 0), (100, 5), (140, 100)]
            .map(|(work, new)| look(&mut load_estimate, work, new));
        assert_eq!(costs, [None, Some(60), Some(80), Some(80)]);
    }

    #[test]
    fn one_stall_is_passed_over_but_clients_that_wake_up_are_not() {
        let mut load_estimate = LoadEstimate::default();
        (0..20).for_each(|_| _ = look(&mut load_estimate, 60, 0));
        let costs = [240, 60, 240, 240, 200].map(|work| look(&mut load_estimate, work, 0).unwrap());
        assert_eq!(costs, [60, 60, 60, 240, 220]);
        assert_eq!(load_estimate.client_cost(), None, "two looks are too few to move clients for");
    }

    #[test]
    fn a_client_costs_its_share_of_a_round_however_late_that_is() {
        let mut load_estimate = LoadEstimate::default();
        settle(&mut load_estimate, Duration::from_millis(25));
        assert_eq!(load_estimate.client_cost().map(|cost| (cost.as_nanos() + 500) / 1000), Some(25));
        assert!(!load_estimate.is_full(&config()));
        settle(&mut load_estimate, Duration::from_millis(200));
        assert!(
            load_estimate.client_cost() > Some(Duration::from_micros(190))
                && load_estimate.is_full(&config())
        );
    }
}
