//! Random choices. Each purpose of each bot has its own stream, so no choice depends on what another
//! process, or the cluster, did first.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zonedb_model::{Grid, Point, Rect};

#[derive(Clone, Copy)]
pub enum Purpose {
    Rows,
    Player,
    Walk,
    Timing,
    Targets,
    Queries,
    Link,
    Reconnect,
    Event,
    Follower,
    Sample,
}

pub fn stream(seed: i64, purpose: Purpose, index: u64) -> SmallRng {
    let mix = |state: u64, word: u64| SmallRng::seed_from_u64(state ^ word).random::<u64>();
    SmallRng::seed_from_u64([seed as u64, purpose as u64, index].into_iter().fold(0, mix))
}

/// Picks the i-th candidate with weight i^-skew. It keeps the sums of weights that it has needed so far.
#[derive(Default)]
pub struct Ranks {
    sums: Vec<(f64, Vec<f64>)>,
}

impl Ranks {
    pub fn pick(&mut self, count: usize, skew: f64, rng: &mut SmallRng) -> Option<usize> {
        self.pick_except(count, skew, &[], rng)
    }

    /// An index below `count` that is not in `taken`, which must be sorted. The others keep their weights.
    pub fn pick_except(
        &mut self,
        count: usize,
        skew: f64,
        taken: &[usize],
        rng: &mut SmallRng,
    ) -> Option<usize> {
        if count <= taken.len() {
            return None;
        }
        if skew == 0.0 {
            let index = rng.random_range(0..count - taken.len());
            return Some(taken.iter().fold(index, |index, &taken| index + usize::from(taken <= index)));
        }
        let sums = self.sums(count, skew);
        let weight = |index: usize| sums[index + 1] - sums[index];
        let free = sums[count] - taken.iter().map(|&index| weight(index)).sum::<f64>();
        let skip = |mark: f64, &taken: &usize| if sums[taken] <= mark { mark + weight(taken) } else { mark };
        let mark = taken.iter().fold(rng.random::<f64>() * free, skip);
        let index = sums[1..count].partition_point(|sum| *sum <= mark);
        // Only rounding can land on one that is taken.
        (index..count).chain(0..index).find(|index| !taken.contains(index))
    }

    /// A point of `area`: first one of its zones, ranked by y and then x, then anywhere in the overlap.
    pub fn point(&mut self, grid: Grid, area: Rect, skew: f64, rng: &mut SmallRng) -> Point {
        let span =
            |min: i32, max: i32| (min / grid.zone_mm, (max - 1) / grid.zone_mm - min / grid.zone_mm + 1);
        let ((left, columns), (top, rows)) = (span(area.min.x, area.max.x), span(area.min.y, area.max.y));
        let rank = self.pick((columns * rows) as usize, skew, rng).expect("areas are not empty") as i32;
        let zone = grid.area(grid.shard((left + rank % columns) as u16, (top + rank / columns) as u16));
        Point {
            x: rng.random_range(zone.min.x.max(area.min.x)..zone.max.x.min(area.max.x)),
            y: rng.random_range(zone.min.y.max(area.min.y)..zone.max.y.min(area.max.y)),
        }
    }

    /// Element i is the total weight of the first i candidates.
    fn sums(&mut self, count: usize, skew: f64) -> &[f64] {
        let known = self.sums.iter().position(|(other, _)| *other == skew);
        let index = known.unwrap_or_else(|| {
            self.sums.push((skew, vec![0.0]));
            self.sums.len() - 1
        });
        let sums = &mut self.sums[index].1;
        while sums.len() <= count {
            sums.push(sums[sums.len() - 1] + (sums.len() as f64).powf(-skew));
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(skew: f64, taken: &[usize]) -> [f64; 4] {
        let (mut ranks, mut rng, mut shares) = (Ranks::default(), stream(1, Purpose::Rows, 0), [0.0; 4]);
        for _ in 0..100_000 {
            shares[ranks.pick_except(4, skew, taken, &mut rng).unwrap()] += 1e-5;
        }
        shares
    }

    fn assert_near(found: [f64; 4], weights: [f64; 4]) {
        let total: f64 = weights.iter().sum();
        for (found, weight) in found.into_iter().zip(weights) {
            assert!(
                (found - weight / total).abs() < 0.01 && (found == 0.0) == (weight == 0.0),
                "{found} {weights:?}"
            );
        }
    }

    #[test]
    fn skew_weighs_by_rank_and_leaves_out_the_taken() {
        assert_near(shares(0.0, &[]), [1.0; 4]);
        assert_near(shares(0.0, &[0, 2]), [0.0, 1.0, 0.0, 1.0]);
        assert_near(shares(1.0, &[]), [1.0, 1.0 / 2.0, 1.0 / 3.0, 1.0 / 4.0]);
        assert_near(shares(2.0, &[0, 2]), [0.0, 1.0 / 4.0, 0.0, 1.0 / 16.0]);
    }

    #[test]
    fn a_sliver_of_a_zone_is_picked_as_often_as_a_whole_one() {
        let grid = Grid { columns: 3, rows: 1, zone_mm: 1000 };
        let area = Rect { min: Point { x: 990, y: 0 }, max: Point { x: 2000, y: 500 } };
        let (mut ranks, mut rng) = (Ranks::default(), stream(1, Purpose::Rows, 0));
        let points: Vec<_> = (0..10_000).map(|_| ranks.point(grid, area, 0.0, &mut rng)).collect();
        assert!(points.iter().all(|point| area.contains(*point)));
        assert!((4800..5200).contains(&points.iter().filter(|point| point.x < 1000).count()));
    }
}
