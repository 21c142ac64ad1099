//! How hard the gateway is working, and what follows from that while the shortest tick sets its pace.
//!
//! The tick's own formula assumes a fast machine. An operator who has raised the shortest tick above it has
//! slower ones, and they are seldom alike. So a gateway that is nearly always busy stretches that tick, and tells
//! the directory what a client costs it. Time counts by the clock, with whatever the kernel or a host took away.

use std::time::Duration;
use zonedb_model::Moment;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Beyond this, the network's own threads wait for a core, and it begins to drop packets.
const BUSY_ENOUGH: f64 = 0.68;
const STRETCH_MAX: f64 = 1.5;
/// How much of the distance from `BUSY_ENOUGH` goes into the stretch at each look.
const GAIN: f64 = 0.3;
/// The cost of a client is an average over about this many looks,
const COST_LOOKS: f64 = 32.0;
/// of those in which there was enough work to tell it by.
const TELLING_BUSY: f64 = 0.2;

#[derive(Default)]
pub struct Strain {
    since: Moment,
    worked: Duration,
    /// As a part of the shortest tick.
    extra: f64,
    client_seconds: Option<f64>,
}

impl Strain {
    pub fn add_work(&mut self, work: Duration) {
        self.worked += work;
    }

    /// `held_tick` is the tick, if it is the shortest one that sets it.
    pub fn look(&mut self, now: Moment, held_tick: Option<Duration>, clients: usize) {
        if now - self.since < LOOK_EVERY {
            return;
        }
        let busy = std::mem::take(&mut self.worked).div_duration_f64(now - self.since).min(1.0);
        self.since = now;
        self.extra = (self.extra + GAIN * (busy - BUSY_ENOUGH)).clamp(0.0, STRETCH_MAX - 1.0);
        let Some(tick) = held_tick else { return self.client_seconds = None };
        if busy >= TELLING_BUSY && clients > 0 {
            let cost = busy * tick.as_secs_f64() / clients as f64;
            self.client_seconds =
                Some(self.client_seconds.map_or(cost, |old| old + (cost - old) / COST_LOOKS));
        }
    }

    pub fn stretch(&self, shortest_tick: Duration) -> Duration {
        shortest_tick.mul_f64(1.0 + self.extra)
    }

    /// What one client takes of each round.
    pub fn client_cost(&self) -> Option<Duration> {
        self.client_seconds.map(Duration::from_secs_f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORTEST: Duration = Duration::from_millis(50);

    /// Twenty seconds of rounds that each take `round`. Returns the last tick, in milliseconds.
    fn settle(strain: &mut Strain, round: Duration) -> u128 {
        for _ in 0..80 {
            let tick = strain.stretch(SHORTEST);
            strain.add_work(LOOK_EVERY.mul_f64(round.div_duration_f64(tick)));
            strain.look(strain.since + LOOK_EVERY, Some(tick), 1000);
        }
        strain.stretch(SHORTEST).as_millis()
    }

    #[test]
    fn the_tick_is_stretched_only_as_far_and_as_long_as_the_work_needs() {
        let mut strain = Strain::default();
        assert_eq!(settle(&mut strain, Duration::from_millis(25)), 50);
        assert_eq!(strain.client_cost().map(|cost| (cost.as_nanos() + 500) / 1000), Some(25));
        assert_eq!(settle(&mut strain, Duration::from_millis(45)), 66);
        assert_eq!(settle(&mut strain, Duration::from_millis(200)), 75);
        assert_eq!(settle(&mut strain, Duration::from_millis(25)), 50);
    }
}
