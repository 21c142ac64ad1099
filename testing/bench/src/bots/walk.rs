//! Where a bot is walking. The position is worked out only when it is asked for, and the path depends
//! on the seed alone.

use crate::plan::Ranks;
use rand::Rng;
use rand::rngs::SmallRng;
use std::f64::consts::TAU;
use zonedb_model::{Grid, Key, Moment, Point, Rect, ShardId};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gait {
    pub speed_mm: f64,
    pub roam_mm: f64,
    pub toward: Option<Rect>,
}

/// Legs that go nowhere would never use up the time, so each takes as long as this far would.
const SHORTEST_LEG_MM: f64 = 10.0;

/// A room that a bot walks in.
#[derive(Clone, Copy)]
pub struct Room {
    pub key: Key,
    pub bounds: Rect,
}

pub struct Walk {
    grid: Grid,
    room: Option<Room>,
    gait: Gait,
    /// Its placement or last teleport.
    anchor: Point,
    /// Where it last told the game that it is.
    reported: Point,
    from: Point,
    to: Option<Point>,
    /// When it left `from`, in seconds on the steady clock.
    since: f64,
    rng: SmallRng,
}

impl Walk {
    /// It stands still until `start` is called.
    pub fn new(grid: Grid, gait: Gait, place: Point, rng: SmallRng) -> Self {
        Self {
            grid,
            room: None,
            gait,
            anchor: place,
            reported: place,
            from: place,
            to: None,
            since: f64::INFINITY,
            rng,
        }
    }

    pub fn start(&mut self, now: Moment) {
        self.since = now.0 as f64 / 1e6;
    }

    pub fn teleport(&mut self, now: Moment, to: Point, room: Option<Room>) {
        self.room = room;
        (self.anchor, self.reported, self.from, self.to) = (to, to, to, None);
        self.start(now);
    }

    pub fn set_gait(&mut self, now: Moment, gait: Gait) {
        if gait != self.gait {
            (self.from, self.to, self.gait) = (self.position(now), None, gait);
            self.start(now);
        }
    }

    /// Its position, for a `move`.
    pub fn report(&mut self, now: Moment) -> Point {
        self.reported = self.position(now);
        self.reported
    }

    pub fn reported(&self) -> Point {
        self.reported
    }

    pub fn room(&self) -> Option<Key> {
        self.room.map(|room| room.key)
    }

    /// The zone in which it last told the game that it is.
    pub fn zone(&self) -> ShardId {
        let outside = || self.grid.shard_at(self.reported).expect("bots stay in the world");
        self.room().map_or_else(outside, |room| self.grid.home(room))
    }

    fn position(&mut self, now: Moment) -> Point {
        loop {
            let walked = (now.0 as f64 / 1e6 - self.since) * self.gait.speed_mm;
            if walked.is_nan() || walked <= 0.0 {
                return self.from;
            }
            let to = self.to.unwrap_or_else(|| self.next_point());
            let length = (self.from.distance_squared(to) as f64).sqrt().max(SHORTEST_LEG_MM);
            if walked < length {
                self.to = Some(to);
                let along =
                    |from: i32, to: i32| from + (f64::from(to - from) * walked / length).round() as i32;
                return Point { x: along(self.from.x, to.x), y: along(self.from.y, to.y) };
            }
            (self.from, self.to) = (to, None);
            self.since += length / self.gait.speed_mm;
        }
    }

    fn next_point(&mut self) -> Point {
        if let Some(area) = self.gait.toward.filter(|_| self.room.is_none()) {
            return Ranks::default().point(self.grid, area, 0.0, &mut self.rng);
        }
        let distance = self.gait.roam_mm * self.rng.random::<f64>().sqrt();
        let (sin, cos) = (self.rng.random::<f64>() * TAU).sin_cos();
        let shift = |from: i32, by: f64| from.saturating_add(by as i32);
        self.room.map_or(self.grid.world(), |room| room.bounds).nearest(Point {
            x: shift(self.anchor.x, distance * cos),
            y: shift(self.anchor.y, distance * sin),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    const GRID: Grid = Grid { columns: 2, rows: 2, zone_mm: 100_000 };
    const CORNER: Point = Point { x: 1000, y: 1000 };

    fn walk(toward: Option<Rect>) -> Walk {
        let gait = Gait { speed_mm: 2000.0, roam_mm: 30_000.0, toward };
        let mut walk = Walk::new(GRID, gait, CORNER, SmallRng::seed_from_u64(1));
        walk.start(Moment(0));
        walk
    }

    #[test]
    fn it_roams_at_its_speed_near_its_anchor_and_inside_the_world() {
        let mut walk = walk(None);
        let path: Vec<_> = (0..=10_000).map(|step| walk.position(Moment(step * 100_000))).collect();
        assert!(
            path.iter()
                .all(|at| GRID.world().contains(*at) && at.distance_squared(CORNER) <= 30_001u64.pow(2))
        );
        let length: f64 = path.windows(2).map(|step| (step[0].distance_squared(step[1]) as f64).sqrt()).sum();
        assert!((1_970_000.0..2_005_000.0).contains(&length), "{length}");
    }

    #[test]
    fn the_path_is_the_same_however_often_it_is_asked_for() {
        let area = Rect { min: Point { x: 150_000, y: 150_000 }, max: Point { x: 160_000, y: 160_000 } };
        let (mut often, mut once) = (walk(Some(area)), walk(Some(area)));
        let end = (0..=500).map(|second| often.position(Moment(second * 1_000_000))).last().unwrap();
        assert_eq!(end, once.position(Moment(500_000_000)));
        assert!(area.contains(end));
    }
}
