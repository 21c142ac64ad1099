//! The searches of a nearest K without filters. They read the mirrors at the group's cut, and take the window's later
//! changes back. So one in the middle of a long frame costs little more than one at its end.

use super::super::area::Region;
use super::super::cut::Cut;
use super::super::nearest::{Edge, Ranked, Rim, margin};
use super::pass::Pass;
use super::window::{Hits, Sight};
use crate::mirror::Tally;
use crate::plan::Selection;
use crate::ring::{Ring, Sieve, bits, distance};
use crate::work::{Step, Work};
use zonedb_model::{Place, Point, Rect, RowId};

/// A census gives up once it has listed this many times K rows, and a few. They may all be on one spot.
const LISTED_TIMES_MAX: usize = 4;
const LISTED_SPARE: usize = 64;
/// If the K-th row is not where it was expected, the ring is moved so many times.
const ATTEMPTS: usize = 3;

/// Room to work in.
#[derive(Default)]
pub struct Census {
    pub tally: Tally,
    ranked: Vec<Ranked>,
    /// The positioned rows that are on their way between the cut's zones, once a search has needed them.
    transits: Vec<(RowId, Point)>,
    has_transits: bool,
}

impl Census {
    /// Call it for each new cut.
    pub fn clear(&mut self) {
        self.has_transits = false;
    }

    /// Tallies a selection's rows at the cut, if they are in the open world and have no filter to pass.
    #[inline]
    fn take<const N: usize>(&mut self, selection: &Selection, sieves: &[Sieve; N], cut: &Cut) -> Option<()> {
        (!selection.is_filtered && cut.room.is_none()).then_some(())?;
        let area = sieves.iter().map(Sieve::bounds).reduce(Rect::joined)?;
        let most = selection.nearest()?.saturating_mul(LISTED_TIMES_MAX).saturating_add(LISTED_SPARE);
        self.tally.clear();
        for (mirror, position) in cut.iter().filter(|(mirror, _)| mirror.overlaps(area)) {
            mirror.census((position, &selection.tables), (area, sieves), most, &mut self.tally, cut.work)?;
        }
        if !std::mem::replace(&mut self.has_transits, true) {
            self.list_transits(cut);
        }
        self.tally
            .added
            .extend(self.transits.iter().filter(|(id, at)| area.contains(*at) && selection.reads(*id)));
        cut.work.add(Step::Lookup, 2);
        cut.work.add(Step::Point, self.transits.len());
        cut.work.add(Step::Change, self.tally.added.len());
        Some(())
    }

    #[inline(never)]
    fn list_transits(&mut self, cut: &Cut) {
        self.transits.clear();
        for (mirror, _) in cut.iter().filter(|(mirror, position)| mirror.may_have_transits(*position)) {
            let rows = cut.transits_with(mirror.shard, None).map(|transit| &transit.row);
            self.transits.extend(rows.filter_map(|row| {
                if let Place::At(at) = row.cells.place() { Some((row.id, at)) } else { None }
            }));
        }
    }
}

/// How many rows are nearer to a centre than the squared distance `low`. Those from there to `high` go in a list.
struct Count {
    centre: Point,
    low: u64,
    high: u64,
    core: usize,
}

impl Count {
    /// A point north of the world stands for none.
    #[inline(always)]
    fn add(&mut self, id: RowId, point: Point, listed: &mut Vec<Ranked>) {
        let squared = if point.y < 0 { u64::MAX } else { self.centre.distance_squared(point) };
        self.core += usize::from(squared < self.low);
        if (self.low..=self.high).contains(&squared) {
            listed.push(((squared, id), point));
        }
    }

    #[inline(always)]
    fn remove(&mut self, id: RowId, point: Point, listed: &mut Vec<Ranked>, work: &Work) -> Option<()> {
        let squared = if point.y < 0 { u64::MAX } else { self.centre.distance_squared(point) };
        self.core = self.core.checked_sub(usize::from(squared < self.low))?;
        if (self.low..=self.high).contains(&squared) {
            work.add(Step::Point, listed.len() / 4);
            listed.swap_remove(listed.iter().rposition(|row| row.0.1 == id && row.1 == point)?);
        }
        Some(())
    }
}

impl Pass<'_, '_> {
    /// Loads the rim around a centre, as it was just before the entry `next`. Its K-th row is expected at about the
    /// squared distance `expected`. After `None` the rim needs a general search.
    #[inline(never)]
    pub(super) fn count_rim(
        &mut self,
        (selection, sight): (&Selection, Sight),
        rim: &mut Rim,
        (centre, expected): (Point, u64),
        next: usize,
    ) -> Option<()> {
        let (count, radius) = (rim.count(), rim.squared_radius());
        let spread = 1.5 * margin(count) as f64 / count as f64;
        let around = |squared: f64, spread: f64| {
            [1.0 - spread, 1.0 + spread]
                .map(|times| ((squared.min(radius as f64) * times) as u64).min(radius))
        };
        let [mut low, mut high] = around(expected as f64, spread);
        for _ in 0..ATTEMPTS {
            let ring = Ring { centre, inner: (low as f64).sqrt(), outer: (high as f64).sqrt() };
            self.window.holds(centre, ring.outer as i32 + 1).then_some(())?;
            let core = self.count_ring((selection, sight), &ring, [low, high], next)?;
            let ranked = &mut self.sheet.census.ranked;
            if core < count && (core + ranked.len() >= count || high == radius) {
                rim.fill(centre, core, ranked, [low, high]);
                return Some(());
            }
            let (squared, rows) = if core < count { (high, core + ranked.len()) } else { (low, core) };
            [low, high] = around(squared as f64 * count as f64 / (rows as f64 + 0.5), 2.0 * spread);
        }
        None
    }

    /// Lists the rows at these squared distances just before the entry `next`, and returns how many are nearer.
    #[inline]
    fn count_ring(
        &mut self,
        (selection, sight): (&Selection, Sight),
        ring: &Ring,
        [low, high]: [u64; 2],
        next: usize,
    ) -> Option<usize> {
        let sieve = ring.sieve();
        self.sheet.census.take(selection, &[sieve], self.cut)?;
        let Census { tally: Tally { inside, added, removed }, ranked, .. } = &mut self.sheet.census;
        let mut count = Count { centre: ring.centre, low, high, core: *inside };
        ranked.clear();
        added.iter().for_each(|&(id, point)| count.add(id, point, ranked));
        removed.iter().try_for_each(|&(id, point)| count.remove(id, point, ranked, self.cut.work))?;
        self.window.sift(selection, sight, &sieve, next..usize::MAX, &mut self.sheet.spare_hits);
        for block in (next / 64..self.sheet.spare_hits.len()).rev() {
            let Hits { near, moves, inside } = self.sheet.spare_hits[block];
            for bit in bits((near & !inside).reverse_bits()).map(|bit| 63 - bit) {
                let change = self.seen((selection, sight), 64 * block + bit, moves >> bit & 1 == 1);
                count.remove(change.id, change.to, &mut self.sheet.census.ranked, self.cut.work)?;
                count.add(change.id, change.from, &mut self.sheet.census.ranked);
                self.cut.work.add(Step::Change, 1);
            }
        }
        Some(count.core)
    }

    /// Leaves in the tally the rows at the cut that are in only one of two regions. After `None` they need a general search.
    #[inline(never)]
    pub(super) fn count_difference(&mut self, selection: &Selection, regions: [Region; 2]) -> Option<()> {
        let [old, new] = regions.map(|region| region.edge());
        (distance(old.centre, new.centre) <= 2.0 * (old.outer + new.outer)).then_some(())?;
        self.sheet.census.take(selection, &[old.sieve(), new.sieve()], self.cut)?;
        let ([old, new], Tally { added, removed, .. }) =
            (regions.map(Edge::of), &mut self.sheet.census.tally);
        let differs = |&(id, point): &(RowId, Point)| old.covers(id, point) != new.covers(id, point);
        added.retain(differs);
        for row in removed.iter().filter(|row| differs(row)) {
            self.cut.work.add(Step::Point, added.len() / 4);
            added.swap_remove(added.iter().position(|other| other == row)?);
        }
        Some(())
    }
}
