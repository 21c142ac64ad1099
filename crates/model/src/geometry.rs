//! The world's plane, in whole millimetres, so that every machine agrees on what is in view.

use crate::{Key, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Point {
    pub x: i32,
    pub y: i32,
}

impl Point {
    /// No coordinate or radius is larger, so sums and squares of them cannot overflow.
    pub const LIMIT_MM: i32 = 1_000_000_000;

    /// The nearest millimetre, or `None` for NaN and for what is beyond any world.
    pub fn millimetres(metres: f64) -> Option<i32> {
        let mm = (metres * 1000.0).round();
        (mm.abs() <= f64::from(Self::LIMIT_MM)).then_some(mm as i32)
    }

    pub fn from_metres(x: f64, y: f64) -> Option<Self> {
        Some(Self { x: Self::millimetres(x)?, y: Self::millimetres(y)? })
    }

    pub fn metres(self) -> (f64, f64) {
        (f64::from(self.x) / 1000.0, f64::from(self.y) / 1000.0)
    }

    #[inline]
    pub fn distance_squared(self, other: Self) -> u64 {
        let squared = |from: i32, to: i32| (i64::from(from) - i64::from(to)).unsigned_abs().pow(2);
        squared(self.x, other.x).wrapping_add(squared(self.y, other.y))
    }
}

/// Includes `min` and excludes `max`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rect {
    pub min: Point,
    pub max: Point,
}

impl Rect {
    /// The smallest rectangle that holds every point within `radius` of `centre`.
    pub fn around(centre: Point, radius: i32) -> Self {
        Self {
            min: Point { x: centre.x - radius, y: centre.y - radius },
            max: Point { x: centre.x + radius + 1, y: centre.y + radius + 1 },
        }
    }

    #[inline]
    pub fn contains(&self, point: Point) -> bool {
        (self.min.x <= point.x) & (point.x < self.max.x) & (self.min.y <= point.y) & (point.y < self.max.y)
    }

    /// The part of this rectangle that is in `other`. It may be empty, but is never inside out.
    #[inline]
    pub fn within(self, other: Self) -> Self {
        let min = Point { x: self.min.x.max(other.min.x), y: self.min.y.max(other.min.y) };
        let max =
            Point { x: self.max.x.min(other.max.x).max(min.x), y: self.max.y.min(other.max.y).max(min.y) };
        Self { min, max }
    }

    /// The smallest rectangle that holds both.
    #[inline]
    pub fn joined(self, other: Self) -> Self {
        Self {
            min: Point { x: self.min.x.min(other.min.x), y: self.min.y.min(other.min.y) },
            max: Point { x: self.max.x.max(other.max.x), y: self.max.y.max(other.max.y) },
        }
    }

    pub fn grown(self, margin: i32) -> Self {
        Self {
            min: Point { x: self.min.x.saturating_sub(margin), y: self.min.y.saturating_sub(margin) },
            max: Point { x: self.max.x.saturating_add(margin), y: self.max.y.saturating_add(margin) },
        }
    }

    /// It must lie within the world.
    #[inline]
    pub fn size(self) -> i64 {
        i64::from(self.max.x - self.min.x) * i64::from(self.max.y - self.min.y)
    }

    /// The rectangle's point that is nearest to `point`. It must not be empty.
    #[inline]
    pub fn nearest(&self, point: Point) -> Point {
        Point { x: point.x.clamp(self.min.x, self.max.x - 1), y: point.y.clamp(self.min.y, self.max.y - 1) }
    }

    /// Its nearest point whose coordinates are multiples of `precision_mm`. Halves go up. The rectangle must begin at the
    /// origin, and contain `point`.
    #[inline]
    pub fn round(self, point: Point, precision_mm: i32) -> Point {
        let round = |exact: i32, end: i32| {
            let down = exact - exact % precision_mm;
            let up = down + precision_mm;
            if exact - down < up - exact || up >= end { down } else { up }
        };
        Point { x: round(point.x, self.max.x), y: round(point.y, self.max.y) }
    }
}

/// How the world is cut into square zones. It is fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    pub columns: u16,
    pub rows: u16,
    pub zone_mm: i32,
}

impl Grid {
    pub fn zone_count(&self) -> usize {
        usize::from(self.columns) * usize::from(self.rows)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.zone_count() as u16).map(ShardId)
    }

    pub fn shard(&self, x: u16, y: u16) -> ShardId {
        ShardId(y * self.columns + x)
    }

    /// A shard's column and row.
    pub fn zone(&self, shard: ShardId) -> (u16, u16) {
        (shard.0 % self.columns, shard.0 / self.columns)
    }

    pub fn world(&self) -> Rect {
        let max = Point { x: i32::from(self.columns) * self.zone_mm, y: i32::from(self.rows) * self.zone_mm };
        Rect { min: Point::default(), max }
    }

    pub fn area(&self, shard: ShardId) -> Rect {
        let (x, y) = self.zone(shard);
        let min = Point { x: i32::from(x) * self.zone_mm, y: i32::from(y) * self.zone_mm };
        Rect { min, max: Point { x: min.x + self.zone_mm, y: min.y + self.zone_mm } }
    }

    /// `None` outside the world.
    pub fn shard_at(&self, point: Point) -> Option<ShardId> {
        let inside = self.world().contains(point);
        inside.then(|| self.shard((point.x / self.zone_mm) as u16, (point.y / self.zone_mm) as u16))
    }

    /// See [`Rect::round`]. The result may be in another zone.
    #[inline]
    pub fn round(&self, point: Point, precision_mm: i32) -> Point {
        self.world().round(point, precision_mm)
    }

    /// The same within the point's zone. A coordinate for which the zone has no such multiple stays as it is.
    pub fn round_within_zone(&self, point: Point, precision_mm: i32) -> Point {
        let round = |exact: i32| {
            let (zone_start, down) = (exact - exact % self.zone_mm, exact - exact % precision_mm);
            let up = down + precision_mm;
            let by_distance = if exact - down < up - exact { [down, up] } else { [up, down] };
            by_distance.into_iter().find(|it| (0..self.zone_mm).contains(&(it - zone_start))).unwrap_or(exact)
        };
        Point { x: round(point.x), y: round(point.y) }
    }

    /// Where rows of this key are created, and which knows roughly where they are now. A chosen key is hashed, and a minted
    /// key's home is the zone that minted it.
    pub fn home(&self, key: Key) -> ShardId {
        let spread = if key.is_minted() {
            key.0 % ShardId::LIMIT as u64
        } else {
            key.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
        };
        ShardId((spread % self.zone_count() as u64) as u16)
    }
}
