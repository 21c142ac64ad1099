//! How long a thread's tick is, and the waits that go with it.
//!
//! A short tick shows changes sooner, and costs more frames, packets and closings for the same play. So the tick is as
//! short as the thread and its edges have room for. The other waits that save work are parts of the tick, so none of
//! them is left over in a quiet world. See journal/quiet-worlds.md.

use crate::Config;
use std::ops::Range;
use std::time::Duration;

/// While there is room, a connection lengthens the tick by this part of [`Config::tick_a_connection`]. That allows
/// 40,000 frames a second, until the tick reaches its ceiling.
const PART_WITH_ROOM: f64 = 0.1;
/// The room shrinks to nothing between these shares of the time at work. At the higher, edges begin to move clients.
const CROWDED: Range<f64> = 0.4..0.7;
/// That ceiling rises from this part of the longest tick to all of it, between these shares of the time at work. A thread
/// that took the last tenth too had a longer tail. See journal/the-watchers-turn.md.
const LOWEST_CEILING: f64 = 0.75;
const FULL: Range<f64> = 0.78..0.9;
/// About this part of a busy thread's work goes with its frames, and so with the tick.
const FRAMES_PART: f64 = 0.5;
/// The thread's share of time at work is an average over about this long.
const MEMORY: Duration = Duration::from_millis(250);
const BEATS_A_TICK: u32 = 32;
/// Idle connections hardly lengthen the tick, but a thread that has many is always being woken. So each adds this much to
/// the beat, up to a part of the tick. See journal/ordinary-play.md.
const BEAT_A_CONNECTION: Duration = Duration::from_nanos(400);
const BEATS_A_TICK_MIN: u32 = 6;
/// The longest beat while there is room. Without any it is twice that, which saves a fifth of a gateway's work and delays a
/// view by about 4 ms. See journal/country-cost.md.
const BEAT_MAX: Duration = Duration::from_millis(2);
/// A stream's rest between closings is cut to a tick if it is no longer than this, as for a view of up to four zones.
const USUAL_REST: Duration = Duration::from_millis(12);

/// How eagerly zones are asked to close their time. Each request may cost a zone a commit.
#[derive(Clone, Copy, Default)]
pub struct ClosingPace {
    /// The least time between two requests to a zone.
    pub gap: Duration,
    /// The time that a brisk zone gets to pass a stamp by itself.
    pub patience: Duration,
}

/// One thread's tick.
pub struct Tick {
    length: Duration,
    /// How many times as long it would be if its ceiling were the longest tick.
    shortened_by: f64,
    beat: Duration,
    /// The time at work since the last `update`.
    worked: Duration,
    /// The shares of their time for which the thread, and the edges of its clients, have lately been at work.
    busy: f64,
    pub edges_busy: f64,
    /// Active or not.
    pub connections: usize,
}

impl Tick {
    pub fn new(config: &Config) -> Self {
        let length = config.shortest_tick;
        Self {
            length,
            shortened_by: 1.0,
            beat: beat_of(length, 1.0),
            worked: Duration::ZERO,
            busy: 0.0,
            edges_busy: 0.0,
            connections: 0,
        }
    }

    pub fn note_worked(&mut self, time: Duration) {
        self.worked += time;
    }

    /// Sets the tick for so many connections that get changes. `span` has passed since the last call.
    pub fn update(&mut self, span: Duration, active_connections: f64, config: &Config) {
        let busy = std::mem::take(&mut self.worked).div_duration_f64(span).min(1.0);
        self.busy += (busy - self.busy) * span.div_duration_f64(MEMORY).min(1.0);
        let room = 1.0 - self.way_through(CROWDED);
        let length = config.tick_a_connection.mul_f64(active_connections * PART_WITH_ROOM.powf(room));
        let ceiling =
            config.longest_tick.mul_f64(1.0 - (1.0 - LOWEST_CEILING) * (1.0 - self.way_through(FULL)));
        self.length = length.min(ceiling).max(config.shortest_tick);
        self.shortened_by = length.min(config.longest_tick).div_duration_f64(self.length).max(1.0);
        let least = (BEAT_A_CONNECTION * self.connections as u32).min(self.length / BEATS_A_TICK_MIN);
        self.beat = beat_of(self.length, room).max(least.min(BEAT_MAX));
    }

    /// How far the busier of the thread and its edges has come through a range, from 0 to 1.
    fn way_through(&self, range: Range<f64>) -> f64 {
        ((self.busy.max(self.edges_busy) - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
    }

    /// Whether the thread or its edges have no time to spare.
    pub fn is_full(&self) -> bool {
        self.way_through(FULL) >= 1.0
    }

    /// The part of its work that the thread would still do if it did not spend spare time on a lower ceiling.
    pub fn needed_part(&self) -> f64 {
        1.0 - FRAMES_PART * (1.0 - 1.0 / self.shortened_by)
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    /// The time between the thread's turns while it keeps waking. Each turn costs a write on every link.
    pub fn beat(&self) -> Duration {
        self.beat
    }

    /// Twice the patience must leave time for a commit before a stream's next turn.
    pub fn closing_pace(&self) -> ClosingPace {
        ClosingPace { gap: self.length / 3, patience: self.length / 5 }
    }

    /// How long a stream asks for no more closings, once it has wanted so many zones closed.
    pub fn rest_after_closing(&self, zones: usize, config: &Config) -> Duration {
        let rest = config.rest_a_closing * zones as u32;
        if rest <= USUAL_REST { rest.min(self.length) } else { rest }
    }
}

fn beat_of(tick: Duration, room: f64) -> Duration {
    BEAT_MAX.min(tick / BEATS_A_TICK).mul_f64(2.0 - room)
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::GatewayId;

    /// The tick in milliseconds, and the beat in microseconds, after two seconds of this load.
    fn settle(tick: &mut Tick, connections: f64, busy: f64, edges_busy: f64) -> (u128, u128) {
        let (config, span) = (config(), Duration::from_millis(50));
        tick.edges_busy = edges_busy;
        for _ in 0..40 {
            tick.note_worked(span.mul_f64(busy));
            tick.update(span, connections, &config);
        }
        (tick.length().as_millis(), tick.beat().as_micros())
    }

    fn config() -> Config {
        Config::new(GatewayId::from_random(1), String::new(), 1, [0; 16])
    }

    #[test]
    fn the_tick_is_short_only_while_the_thread_its_edges_and_the_network_have_room() {
        let tick = &mut Tick::new(&config());
        assert_eq!(settle(tick, 400.0, 0.3, 0.3), (10, 312));
        assert_eq!(settle(tick, 400.0, 0.55, 0.3).0, 31);
        assert_eq!(settle(tick, 400.0, 0.95, 0.3), (72, 4000));
        assert_eq!(settle(tick, 400.0, 0.3, 0.95), (72, 4000));
        assert_eq!(settle(tick, 3000.0, 0.0, 0.0), (54, 1687));
        assert_eq!(settle(tick, 20.0, 0.3, 0.3), (2, 62));
    }

    #[test]
    fn a_large_thread_spends_its_room_on_a_shorter_tick_and_gives_it_back_to_a_slow_host() {
        let (config, span) = (config(), Duration::from_millis(50));
        let mut tick = Tick::new(&config);
        // Two thirds of its work go with its frames. Returns the shortest and the longest of its last ticks.
        let mut run = |busy_at_longest: f64, updates: usize| {
            let mut update = |_| {
                let frames = config.longest_tick.div_duration_f64(tick.length());
                tick.note_worked(span.mul_f64(busy_at_longest * (1.0 + 2.0 * frames) / 3.0));
                tick.update(span, 3300.0, &config);
                tick.length().as_millis()
            };
            let ticks = Vec::from_iter((0..updates).map(&mut update).skip(updates - 3));
            (*ticks.iter().min().unwrap(), *ticks.iter().max().unwrap())
        };
        assert_eq!(run(0.6, 60), (54, 54));
        assert_eq!(run(0.8, 60), (65, 65), "it settles without swinging");
        assert_eq!(run(1.0, 6), (72, 72), "it backs off within three updates");
        assert_eq!(tick.needed_part(), 1.0);
        assert_eq!((settle(&mut tick, 3300.0, 0.7, 0.0).0, tick.needed_part()), (54, 0.875));
        assert_eq!((settle(&mut tick, 400.0, 0.3, 0.0).0, tick.needed_part()), (10, 1.0));
    }

    #[test]
    fn idle_connections_lengthen_the_beat_and_not_the_tick() {
        let tick = &mut Tick::new(&config());
        let mut among = |connections, active| {
            tick.connections = connections;
            settle(tick, active, 0.3, 0.3)
        };
        assert_eq!(among(400, 400.0), (10, 312));
        assert_eq!(among(3000, 400.0), (10, 1200));
        assert_eq!(among(20_000, 400.0), (10, 1666));
        assert_eq!(among(20_000, 2000.0), (50, 2000));
    }

    #[test]
    fn a_short_tick_lets_only_a_stream_of_few_zones_close_them_more_often() {
        let (config, tick) = (config(), Tick::new(&config()));
        assert_eq!([3, 64].map(|zones| tick.rest_after_closing(zones, &config).as_millis()), [2, 256]);
    }
}
