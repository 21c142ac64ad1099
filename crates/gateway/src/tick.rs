//! Chooses the tick, which is the time over which one round of the sweep is spread.
//!
//! A frame costs about the same whatever it carries, so the tick trades latency for CPU. The controller picks the
//! shortest tick at which this gateway, and the busiest edge that it feeds, stay about 80% busy. The other fifth
//! absorbs bursts, so that answers do not queue behind frames. As the tick nears its bound, that idle time would
//! cost more latency than it saves, so it stops growing.

use crate::Config;
use std::time::Duration;

/// The busy fraction to aim at.
const TARGET_BUSY: f64 = 0.8;
/// The idle time of a round is at most the longest tick divided by this.
const IDLE_PARTS: u32 = 10;
/// The least that the tick allows for each connection. Without it, a gateway would spend its whole target on
/// visiting connections that have nothing new.
const LEAST_A_CONNECTION: Duration = Duration::from_micros(2);
/// The most that it allows, which is several times what a frame costs. If the gateway or an edge is still too busy
/// at that tick, this gateway's frames are not the cause, and delaying them further would not help.
const MOST_A_CONNECTION: Duration = Duration::from_micros(50);
/// The fraction of the shortest tick that a measurement with dropped packets adds, and that any other takes off.
const DROPS_ADD: f64 = 0.05;
const DROPS_FADE: f64 = 0.001;
const DROPS_MAX: f64 = 0.5;

/// The controller's state.
#[derive(Default)]
pub struct Tick {
    /// What the load calls for, before the operator's bounds.
    needed: Duration,
    edge_busy: f64,
    has_dropped: bool,
    extra_for_drops: f64,
}

impl Tick {
    /// Takes the busy fraction of the busiest edge. It holds until the next is given.
    pub fn set_edge_load(&mut self, busy: f32) {
        self.edge_busy = if busy > 0.0 { busy.min(1.0).into() } else { 0.0 };
    }

    /// The machine has dropped outgoing packets, so it needs a longer tick than its CPU does.
    pub fn note_drops(&mut self) {
        self.has_dropped = true;
    }

    /// Takes a measurement: the mean time that the gateway has worked during each recent round.
    ///
    /// Part of that work, such as reading feeds, grows with the round's length. So the tick approaches its
    /// target over a few measurements. Each goes half of the way, which also damps a single stall.
    pub fn update(&mut self, work_a_round: Duration, connections: usize, config: &Config) {
        let edges_work = self.current(connections, config).mul_f64(self.edge_busy);
        let work = work_a_round.max(edges_work);
        let wanted = work.div_f64(TARGET_BUSY).min(work + config.longest_tick / IDLE_PARTS);
        self.needed =
            ((self.needed + wanted) / 2).min(MOST_A_CONNECTION * connections as u32).min(config.longest_tick);
        let change = if std::mem::take(&mut self.has_dropped) { DROPS_ADD } else { -DROPS_FADE };
        self.extra_for_drops = (self.extra_for_drops + change).clamp(0.0, DROPS_MAX);
    }

    /// The tick for a round that begins now.
    pub fn current(&self, connections: usize, config: &Config) -> Duration {
        let shortest = config.shortest_tick.mul_f64(self.drops_factor());
        self.needed.max(LEAST_A_CONNECTION * connections as u32).max(shortest).min(config.longest_tick)
    }

    /// Whether the load has used up half of the tick's range, so that more clients would soon be late.
    pub fn is_long(&self, config: &Config) -> bool {
        self.needed >= config.longest_tick / 2
    }

    /// By how much dropped packets have stretched the shortest tick.
    pub fn drops_factor(&self) -> f64 {
        1.0 + self.extra_for_drops
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::GatewayId;

    fn config() -> Config {
        let longest_tick = Duration::from_millis(80);
        Config { longest_tick, ..Config::new(GatewayId(1), String::new(), 1, [0; 16]) }
    }

    /// Runs ten seconds in which a round's frames take `own_ms` of the gateway and `edge_ms` of an edge, and other
    /// work takes `other` of the gateway's time. Returns the last tick in milliseconds.
    fn settle(tick: &mut Tick, connections: usize, own_ms: f64, edge_ms: f64, other: f64) -> u32 {
        let millis = |tick: &Tick| tick.current(connections, &config()).as_secs_f64() * 1e3;
        for _ in 0..40 {
            let round = millis(tick).max(own_ms / (1.0 - other));
            tick.set_edge_load((edge_ms / round) as f32);
            tick.update(Duration::from_secs_f64((own_ms + other * round) / 1e3), connections, &config());
        }
        millis(tick).round() as u32
    }

    #[test]
    fn the_tick_follows_the_load_up_to_its_bound_and_back() {
        let mut tick = Tick::default();
        let ticks = [1.0, 18.0, 42.0, 200.0, 6.0].map(|own_ms| settle(&mut tick, 3000, own_ms, 0.0, 0.2));
        assert_eq!(ticks, [6, 30, 62, 80, 10]);
    }

    #[test]
    fn the_tick_follows_whichever_is_busier_of_the_gateway_and_its_edges() {
        let mut tick = Tick::default();
        let ticks = [48.0, 8.0].map(|edge_ms| settle(&mut tick, 3000, 16.0, edge_ms, 0.0));
        assert_eq!(ticks, [56, 20]);
    }

    #[test]
    fn a_few_clients_are_not_delayed_for_a_load_that_their_frames_do_not_cause() {
        assert_eq!(settle(&mut Tick::default(), 100, 1.0, 1000.0, 0.9), 5);
    }

    #[test]
    fn dropped_packets_stretch_the_shortest_tick_quickly_and_it_comes_back_slowly() {
        let (mut tick, config) =
            (Tick::default(), Config { shortest_tick: Duration::from_millis(50), ..config() });
        let mut run = |measurements, drops| {
            for _ in 0..measurements {
                tick.has_dropped = drops;
                tick.update(Duration::ZERO, 1000, &config);
            }
            (tick.current(1000, &config).as_secs_f64() * 1e3).round() as u32
        };
        assert_eq!([run(4, true), run(80, false), run(120, false)], [60, 56, 50]);
    }
}
