//! Sorts points by their distance from a centre, eight at a time, with the widest vectors that the processor has.
//!
//! Floats only tell which points are surely inside one circle or surely outside another. The caller judges the rest
//! exactly, so rounding decides nothing.

use fearless_simd::prelude::*;
use fearless_simd::{f32x8, i32x8};
use zonedb_model::{Point, Rect, rare};

/// A squared distance is off by less than this part of itself.
const ROUNDING: f64 = 1e-6;

/// A view's first edge gets a sieve of its own once it would make the ring of its present edge this many times wider.
const LONG_STEP_TIMES: f64 = 1.25;

/// Eight points in one cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Points {
    x: [i32; Self::COUNT],
    y: [i32; Self::COUNT],
}

impl Points {
    pub const COUNT: usize = 8;

    #[inline]
    pub fn get(&self, index: usize) -> Point {
        Point { x: self.x[index], y: self.y[index] }
    }

    #[inline]
    pub fn set(&mut self, index: usize, point: Point) {
        (self.x[index], self.y[index]) = (point.x, point.y);
    }
}

/// Two circles around one centre. Their radii are in millimetres.
#[derive(Clone, Copy, Default)]
pub struct Ring {
    pub centre: Point,
    pub inner: f64,
    pub outer: f64,
}

/// A bit for each of up to 64 points.
#[derive(Clone, Copy, Default)]
pub struct Sifted {
    /// These are surely inside the inner circle.
    pub inside: u64,
    /// No others are inside the outer circle, or on it.
    pub near: u64,
}

/// The distance between two points, in millimetres.
#[inline]
pub fn distance(from: Point, to: Point) -> f64 {
    (from.distance_squared(to) as f64).sqrt()
}

impl Ring {
    pub const EVERYWHERE: Self = Self { centre: Point { x: 0, y: 0 }, inner: 0.0, outer: f64::INFINITY };

    /// The ring that holds a rectangle's edge.
    pub fn of_rect(Rect { min, max }: Rect) -> Self {
        let centre = Point { x: min.x.midpoint(max.x), y: min.y.midpoint(max.y) };
        Self { centre, inner: (centre.x - min.x).min(centre.y - min.y).into(), outer: distance(centre, max) }
    }

    /// The ring around the other's centre that holds both.
    #[inline]
    pub fn joined(self, other: Self) -> Self {
        let apart = distance(self.centre, other.centre);
        Self {
            inner: other.inner.min(self.inner - apart),
            outer: other.outer.max(self.outer + apart),
            ..other
        }
    }

    /// What a view must watch that has begun with the edge `base`, has watched this ring, and now has its edge in `next`.
    /// Each point inside the ring that it returns has been in view all along. No change matters outside that ring and the
    /// sieve, however long the path. One circle around both ends of a long one would hold far more than the two views do.
    #[inline]
    pub fn moved(self, base: Self, next: Self) -> (Self, Option<Sieve>) {
        let (inner, outer) = (self.joined(next).inner, base.joined(next).outer);
        let is_long = outer > LONG_STEP_TIMES * next.outer;
        if is_long {
            rare!("gateway: a view takes a long step");
        }
        (
            Self { inner, outer: if is_long { next.outer } else { outer }, ..next },
            is_long.then(|| base.sieve()),
        )
    }

    /// Whether its outer circle has more than this many times its area.
    #[inline]
    pub fn is_thin(&self, times: usize) -> bool {
        2.0 * times as f64 * (self.outer - self.inner) < self.outer
    }

    #[inline]
    pub fn sieve(&self) -> Sieve {
        let inner = ((self.inner - 1.0).max(0.0).powi(2) * (1.0 - ROUNDING)) as f32;
        Sieve { centre: self.centre, inner, outer: ((self.outer + 1.0).powi(2) * (1.0 + ROUNDING)) as f32 }
    }
}

/// A ring's squared radii, with room for rounding.
#[derive(Clone, Copy)]
pub struct Sieve {
    centre: Point,
    inner: f32,
    outer: f32,
}

impl Sieve {
    /// A rectangle that has every point of the world within the outer circle.
    #[inline]
    pub fn bounds(&self) -> Rect {
        let (Point { x, y }, radius) = (self.centre, self.outer.sqrt() as i32);
        let corner = |by: i32| Point { x: x.saturating_add(by), y: y.saturating_add(by) };
        Rect { min: corner(-radius), max: corner(radius.saturating_add(1)) }
    }

    /// Sorts the points of up to eight blocks. Call it within `fearless_simd::dispatch`.
    #[inline(always)]
    pub fn sift<'p, S: Simd>(&self, simd: S, blocks: impl DoubleEndedIterator<Item = &'p Points>) -> Sifted {
        let mut sifted = Sifted::default();
        for points in blocks.rev() {
            let squared = self.squared_distances(simd, points);
            sifted.inside = sifted.inside << Points::COUNT | squared.simd_lt(self.inner).to_bitmask();
            sifted.near = sifted.near << Points::COUNT | squared.simd_lt(self.outer).to_bitmask();
        }
        sifted
    }

    /// The same for moves from one point to another. A move is inside if both its points are, and near if either is.
    /// It reads only the blocks that have a `wanted` move.
    #[inline(always)]
    pub fn sift_moves<S: Simd>(&self, simd: S, blocks: &[[Points; 2]; 8], mut wanted: u64) -> Sifted {
        let mut sifted = Sifted::default();
        while wanted != 0 {
            let first = wanted.trailing_zeros() as usize / Points::COUNT * Points::COUNT;
            let [from, to] = &blocks[first / Points::COUNT];
            let (from, to) = (self.squared_distances(simd, from), self.squared_distances(simd, to));
            sifted.inside |= from.max(to).simd_lt(self.inner).to_bitmask() << first;
            sifted.near |= from.min(to).simd_lt(self.outer).to_bitmask() << first;
            wanted &= !(lowest(Points::COUNT) << first);
        }
        sifted
    }

    #[inline(always)]
    fn squared_distances<S: Simd>(&self, simd: S, points: &Points) -> f32x8<S> {
        let x: f32x8<S> = (i32x8::load_array_ref(simd, &points.x) - self.centre.x).to_float();
        let y: f32x8<S> = (i32x8::load_array_ref(simd, &points.y) - self.centre.y).to_float();
        x * x + y * y
    }
}

/// A word with its lowest `count` bits set, or all.
#[inline]
pub fn lowest(count: usize) -> u64 {
    if count < 64 { (1 << count) - 1 } else { u64::MAX }
}

/// The numbers of a word's set bits, lowest first.
#[inline]
pub fn bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use fearless_simd::{Level, dispatch};
    use rand::{Rng, SeedableRng};

    #[test]
    fn rounding_puts_no_point_on_the_wrong_side_at_any_scale() {
        let mut random = rand::rngs::SmallRng::seed_from_u64(1);
        for scale in (0..30_000).map(|round| Point::LIMIT_MM >> (round % 30)) {
            let [centre, point] = [(); 2]
                .map(|()| Point { x: random.random_range(0..=scale), y: random.random_range(0..=scale) });
            let (exact, mut points) = (distance(centre, point), [Points::default(); 2]);
            points[1].set(3, point);
            let sides = |radius: f64| {
                let sieve = Ring { centre, inner: radius, outer: radius }.sieve();
                let Sifted { inside, near } =
                    dispatch!(Level::new(), simd => sieve.sift(simd, points.iter()));
                [inside, near].map(|word| word >> 11 & 1 == 1)
            };
            assert_eq!(sides(exact), [false, true]);
            assert_eq!(sides(exact * 1.0001 + 2.0), [true, true]);
            assert!(exact < 3.0 || sides(exact * 0.9999 - 2.0) == [false, false]);
        }
    }
}
