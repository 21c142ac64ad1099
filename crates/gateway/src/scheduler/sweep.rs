//! A tour of connections, in lanes of neighbours.
//!
//! A *round* serves each lane once, and the lanes are spread evenly over one *tick*, so the work is smooth and each frame
//! ends at the latest position there is. Neighbours in the world share a lane, and so share what their frames read.

use crate::Config;
use crate::client_id::ClientId;
use std::ops::Range;
use std::time::Duration;
use zonedb_model::{Moment, Point, ShardId};

/// The tick of players who call often. An action game must fit its players' links into the same 100 ms from call to view.
pub const FAST_TICK: Duration = Duration::from_millis(33);
/// A player joins the fast sweep at the higher of these numbers of calls a second, and leaves it below the lower.
const FAST_CALLS_A_SECOND: Range<f64> = 5.0..8.0;
/// Even with nothing new, a round begins this often, for timeouts.
const IDLE_TICK: Duration = Duration::from_millis(100);
/// How often a round notes where each client is and how often it calls. The sweep is sorted after that round.
pub const SURVEY_EVERY: Duration = Duration::from_secs(1);
/// A group of more neighbours than so many lanes have would watch more changes, and share no more.
const LANES_AT_ONCE_MAX: usize = 4;
/// The ranks of a connection that is in no zone, and of one that has left the sweep.
const NOWHERE: u64 = u64::MAX - 1;
const GONE: u64 = u64::MAX;

/// Some neighbouring places in a sweep.
pub struct Lane {
    pub places: Range<usize>,
    /// Whether to call `Scheduler::survey` for each place.
    pub is_surveyed: bool,
    /// Its share of the tick.
    time: Duration,
}

struct Place {
    /// See [`place_in_sweep`].
    rank: u64,
    client: ClientId,
    /// When it last had its turn, or else joined.
    served_at: Moment,
}

#[derive(Default)]
pub struct Sweep {
    /// Some may have closed since the last survey.
    order: Vec<Place>,
    /// The first place of the next lane, and when that is due.
    next: usize,
    due: Moment,
    /// When this round began, and the news that there had been by then.
    began: (Moment, u64),
    /// The places that there were then.
    began_with: usize,
    /// How long the last round took, from its first lane to the end of its last lane's share of the tick.
    last_round: Duration,
    surveyed_at: Moment,
    /// Whether this round is a survey.
    is_survey: bool,
    /// Whether a rank has been corrected since the last sort.
    is_unsorted: bool,
}

impl Sweep {
    pub fn push(&mut self, now: Moment, client: ClientId) {
        if self.order.is_empty() {
            self.due = self.due.max(now);
        }
        self.order.push(Place { rank: NOWHERE, client, served_at: now });
    }

    /// The same for one that is known to read these shards. In this round it joins the other newcomers that do.
    pub fn push_reader(&mut self, now: Moment, client: ClientId, shards: impl Iterator<Item = ShardId>) {
        self.push(now, client);
        let (rank, first) = (place_in_sweep(shards, false, None), self.next.max(self.began_with));
        let newcomers = &mut self.order[first..];
        let place = newcomers[..newcomers.len() - 1].partition_point(|other| other.rank <= rank);
        newcomers[place..].rotate_right(1);
        (newcomers[place].rank, self.is_unsorted) = (rank, true);
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn clients_in(&self, lane: &Lane) -> impl Iterator<Item = ClientId> + use<'_> {
        self.order[lane.places.clone()].iter().map(|place| place.client)
    }

    /// When the next lane is due.
    pub fn due(&self, news: u64) -> Option<Moment> {
        let is_idle = self.next == 0 && news == self.began.1;
        (!self.order.is_empty())
            .then(|| if is_idle { self.due.max(self.began.0 + IDLE_TICK) } else { self.due })
    }

    /// How long a round takes: the last one, or this one if it has already taken longer, or waited longer to begin.
    pub fn round(&self, now: Moment) -> Duration {
        let since = match self.next {
            0 if self.order.is_empty() => now,
            0 => self.due + IDLE_TICK,
            _ => self.began.0,
        };
        self.last_round.max(now - since)
    }

    /// How long the next lane has gone without a turn. Unlike a round, that shrinks as soon as the sweep catches up.
    pub fn wait(&self, now: Moment) -> Duration {
        // The last places may be those of newcomers.
        let places = [0, self.next].into_iter().filter_map(|place| self.order.get(place));
        places.map(|place| now - place.served_at).max().unwrap_or_default()
    }

    /// Lanes that fall in the same `beat` of the thread are given as one, so that their groups are larger.
    pub fn next_lane(
        &mut self,
        now: Moment,
        news: u64,
        [tick, beat]: [Duration; 2],
        config: &Config,
    ) -> Lane {
        if self.next == 0 {
            self.begin_round(now, news);
        }
        let (length, first) = (config.lane_connections, self.next / config.lane_connections);
        let lanes = self.order.len().div_ceil(length).max(1);
        let in_a_beat = (lanes as f64 * beat.div_duration_f64(tick.max(self.round(now)))) as usize;
        let count = in_a_beat.clamp(1, LANES_AT_ONCE_MAX).min(lanes - first);
        // A long round leaves its newcomers to the next, or it would never end while they come as fast as it serves them.
        let is_long = now - self.began.0 > config.long_round();
        let end = if is_long { self.began_with.max(self.next + 1) } else { self.order.len() };
        let places = self.next..end.min((first + count) * length);
        // Lanes that are a little late catch up. After a long delay, or an early lane, the round just goes on from now.
        let earliest = Moment(now.0.saturating_sub(tick.as_micros() as u64 / 4));
        let time = tick * places.len() as u32 / self.order.len().max(1) as u32;
        self.due = self.due.clamp(earliest, now) + time;
        self.next = places.end;
        if places.end == end {
            (self.next, self.last_round) = (0, self.due.max(now) - self.began.0);
        }
        Lane { places, is_surveyed: self.is_survey, time }
    }

    /// So many of the last lane's places have had their turns. The rest of it begins the next lane, and keeps its share of the tick.
    pub fn end_lane(&mut self, now: Moment, lane: &Lane, served: usize) {
        let end = lane.places.start + served;
        self.order[lane.places.start..end].iter_mut().for_each(|place| place.served_at = now);
        if end < lane.places.end {
            let unused = lane.time * (lane.places.end - end) as u32 / lane.places.len() as u32;
            (self.next, self.due) = (end, Moment(self.due.0 - unused.as_micros() as u64));
        }
    }

    fn begin_round(&mut self, now: Moment, news: u64) {
        self.began = (now, news);
        if std::mem::take(&mut self.is_survey) | std::mem::take(&mut self.is_unsorted) {
            self.order.retain(|place| place.rank != GONE);
            self.order.sort_by_key(|place| place.rank);
        }
        self.began_with = self.order.len();
        if now - self.surveyed_at >= SURVEY_EVERY {
            (self.is_survey, self.surveyed_at) = (true, now);
        }
    }

    /// Moves a parked connection for the next round, if it has come to read other shards. Until then it splits a group.
    #[inline]
    pub fn correct(
        &mut self,
        place: usize,
        shards: impl Iterator<Item = ShardId>,
        centre: impl FnOnce() -> Point,
    ) {
        let (rank, class) = (&mut self.order[place].rank, place_in_sweep(shards, true, None));
        if (*rank ^ class) >> 32 != 0 && *rank != GONE {
            (*rank, self.is_unsorted) = (class | along_curve(centre()), true);
        }
    }

    /// Takes a connection's `place_in_sweep`, or `None` if it leaves this sweep. Returns who it is.
    pub fn survey(&mut self, place: usize, rank: Option<u64>) -> ClientId {
        self.order[place].rank = rank.unwrap_or(GONE);
        self.order[place].client
    }
}

/// Whether a player who makes so many calls a second belongs in the fast sweep.
pub fn is_fast(calls_a_second: f64, was_fast: bool) -> bool {
    calls_a_second >= if was_fast { FAST_CALLS_A_SECOND.start } else { FAST_CALLS_A_SECOND.end }
}

/// Sorts by the shards that a stream reads, and then along a Hilbert curve through squares of 4 m. Those that are not parked
/// come after those that are, since each would split a group.
pub fn place_in_sweep(
    mut shards: impl Iterator<Item = ShardId>,
    is_parked: bool,
    centre: Option<Point>,
) -> u64 {
    let Some(first) = shards.next() else { return NOWHERE };
    let others =
        shards.fold(0u16, |hash, shard| hash.wrapping_mul(31).wrapping_add(shard.0.wrapping_sub(first.0)));
    u64::from(first.0) << 48
        | u64::from(others << 1 | u16::from(!is_parked)) << 32
        | centre.map_or(0, along_curve)
}

fn along_curve(at: Point) -> u64 {
    fast_hilbert::xy2h((at.x >> 12) as u16, (at.y >> 12) as u16, 16).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::GatewayId;

    #[test]
    fn a_round_takes_one_tick_however_often_its_lanes_are_interrupted() {
        let config = Config::new(GatewayId::from_random(1), String::new(), 1, [0; 16]);
        let (tick, beat) = (config.longest_tick, Duration::from_millis(4));
        for (most, lateness) in [(20, 0), (20, 4000), (50, 0), (50, 4000), (1000, 0)] {
            let (mut sweep, mut now, mut starts) = (Sweep::default(), Moment(0), Vec::new());
            (0..2500).for_each(|slot| sweep.push(now, ClientId { slot, serial: 0 }));
            while starts.len() < 12 {
                now = Moment((now.0 + 300).max(sweep.due(now.0).unwrap().0 + lateness));
                let lane = sweep.next_lane(now, now.0, [tick, beat], &config);
                sweep.end_lane(now, &lane, lane.places.len().min(most));
                starts.extend((lane.places.start == 0).then_some(now));
                now = Moment(now.0 + 1);
            }
            let round = (starts[11] - starts[1]) / 10;
            assert!(round.abs_diff(tick) < tick / 100, "{round:?} with lanes of {most}, {lateness} µs late");
        }
    }

    #[test]
    fn a_long_round_ends_although_newcomers_keep_coming() {
        let config = Config::new(GatewayId::from_random(1), String::new(), 1, [0; 16]);
        let (mut sweep, mut slots, mut rounds) = (Sweep::default(), 0.., 0);
        let mut add = |sweep: &mut Sweep, now, lanes: usize| {
            let slots = slots.by_ref().take(lanes * config.lane_connections);
            slots.for_each(|slot| sweep.push(now, ClientId { slot, serial: 0 }));
        };
        add(&mut sweep, Moment(0), 10);
        for now in (0..15).map(|tenths| Moment(tenths * 100_000)) {
            let lane = sweep.next_lane(now, now.0, [config.longest_tick, Duration::ZERO], &config);
            sweep.end_lane(now, &lane, lane.places.len());
            rounds += usize::from(lane.places.start == 0);
            add(&mut sweep, now, 1);
        }
        assert_eq!(rounds, 2);
    }
}
