//! Measures what a client costs this gateway, for the directory to cut regions by.
//!
//! Machines are seldom alike, and the slowest gateway sets the p99. Time counts by the clock, so it includes whatever
//! the kernel or a host took away. Nothing in the gateway itself depends on these figures.

use crate::Config;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::Moment;

const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// The cost is the median of this many samples. A core that is slow for a few seconds is well again by the time that
/// clients could be moved.
const SAMPLES_MIN: usize = 4;
const SAMPLES_MAX: usize = 15;
/// A newcomer costs as much as dozens of turns. A sample in which one client in this many came says nothing of the rest.
const NEWCOMER_ONE_IN: usize = 25;
/// A round with less work than this says more about the gateway's overhead than about its clients.
const TELLING_WORK: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Load {
    sample: Sample,
    /// What one client took of each round, in the latest samples that count.
    costs: VecDeque<Duration>,
}

#[derive(Default)]
struct Sample {
    since: Moment,
    worked: Duration,
    left_out: Duration,
    newcomers: usize,
    was_flooded: bool,
}

impl Load {
    pub fn add_work(&mut self, work: Duration) {
        self.sample.worked += work;
    }

    /// Leaves out work that was done in spare time.
    pub(super) fn leave_out(&mut self, work: Duration) {
        self.sample.left_out += work;
    }

    pub(super) fn note_newcomer(&mut self) {
        self.sample.newcomers += 1;
    }

    /// What a client costs in a flood of calls says nothing of what it will cost afterwards.
    pub(super) fn note_flood(&mut self) {
        self.sample.was_flooded = true;
    }

    pub(super) fn measure(&mut self, now: Moment, clients: usize, round: Duration) {
        if now - self.sample.since < SAMPLE_EVERY {
            return;
        }
        let sample = std::mem::replace(&mut self.sample, Sample { since: now, ..Sample::default() });
        if !sample.was_flooded && sample.newcomers * NEWCOMER_ONE_IN < clients {
            let busy = sample.worked.saturating_sub(sample.left_out).div_duration_f64(now - sample.since);
            self.costs.truncate(SAMPLES_MAX - 1);
            self.costs.push_front(round.mul_f64(busy.min(1.0)) / clients as u32);
        }
    }

    /// What one client takes of each round, if that is known, and whether so many take over half of the longest tick.
    pub fn report(&self, clients: u32, config: &Config) -> (Option<Duration>, bool) {
        let mut costs = Vec::from(self.costs.clone());
        costs.sort_unstable();
        let median = costs.get(costs.len() / 2).copied();
        let cost = median.filter(|cost| costs.len() >= SAMPLES_MIN && *cost * clients >= TELLING_WORK);
        (cost, cost.is_some_and(|cost| cost * clients > config.longest_tick / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes samples of 1,000 clients whose rounds last at least 50 ms. Returns the report, in microseconds.
    fn run(load: &mut Load, samples: usize, work_ms: u32, meanwhile: fn(&mut Load)) -> (Option<u128>, bool) {
        for _ in 0..samples {
            meanwhile(load);
            load.add_work(SAMPLE_EVERY * work_ms / work_ms.max(50));
            load.measure(
                load.sample.since + SAMPLE_EVERY,
                1000,
                Duration::from_millis(work_ms.max(50).into()),
            );
        }
        let (cost, is_full) =
            load.report(1000, &Config::new(zonedb_model::GatewayId(1), String::new(), 1, [0; 16]));
        (cost.map(|cost| cost.as_micros()), is_full)
    }

    #[test]
    fn a_client_costs_its_share_of_a_round_but_for_stalls_floods_and_waves_of_newcomers() {
        let load = &mut Load::default();
        assert_eq!(run(load, 2, 25, |_| {}), (None, false), "two samples are too few to move clients for");
        assert_eq!(run(load, 40, 25, |_| {}), (Some(25), false));
        assert_eq!(run(load, 2, 240, |_| {}), (Some(25), false));
        assert_eq!(run(load, 40, 500, Load::note_flood), (Some(25), false));
        assert_eq!(run(load, 40, 250, |it| (0..100).for_each(|_| it.note_newcomer())), (Some(25), false));
        assert_eq!(run(load, 8, 200, |_| {}), (Some(200), true));
    }
}
