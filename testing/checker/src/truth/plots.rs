//! A coarse filter, so that a query need not look at every version that a shard ever had.
//!
//! Each table's past is cut into eras. An era lists every version that stood at any time in it, sorted
//! into strips of the map. An era ends once it has made as many versions as it began with, so the lists
//! are together about twice as long as the log, and about half of any one stands at a given position.
//! Nothing is kept from one frontier to the next: each result is worked out afresh.

use super::Version;
use zonedb_model::{Area, FastMap, Grid, Location, Point, Position, RowId, TableId};

const STRIPS_IN_A_ZONE: i32 = 32;
const VERSIONS_IN_AN_ERA_MIN: usize = 64;

#[derive(Default)]
pub struct Plots {
    strip_mm: i32,
    base: Position,
    /// Each room has its own.
    eras: FastMap<(TableId, Option<RowId>), Vec<Era>>,
}

struct Era {
    from: u32,
    /// Sorted by strip, and then from west to east.
    plots: Vec<Plot>,
    /// How many of them it began with.
    inherited: usize,
}

#[derive(Clone, Copy)]
struct Plot {
    point: Point,
    strip: i32,
    version: u32,
    /// Counted from `Plots::base`.
    from: u32,
    until: u32,
}

impl Plots {
    pub fn new(versions: &[Version], base: Position, grid: &Grid) -> Self {
        let strip_mm = (grid.zone_mm / STRIPS_IN_A_ZONE).max(1);
        let mut eras = FastMap::<_, Vec<Era>>::default();
        for (index, version) in versions.iter().enumerate().filter(|(_, version)| version.bound().is_none()) {
            let Some(Location { room, point }) = version.location() else { continue };
            let [from, until] = [version.from, version.until].map(|position| since(base, position));
            let plot =
                Plot { point, strip: point.y.div_euclid(strip_mm), version: index as u32, from, until };
            add(eras.entry((version.id.table(), room)).or_default(), plot);
        }
        for era in eras.values_mut().flatten() {
            era.plots.shrink_to_fit();
            era.plots.sort_unstable_by_key(|plot| (plot.strip, plot.point.x));
        }
        Self { strip_mm, base, eras }
    }

    /// Calls `each` with the index of every version of a table that is resident within `area` at a position.
    pub fn within(&self, table: TableId, position: Position, area: Area, mut each: impl FnMut(u32, Point)) {
        let (position, Area { room, bounds: area }) = (since(self.base, position), area);
        let eras = self.eras.get(&(table, room)).map_or(&[][..], Vec::as_slice);
        let Some(era) = eras[..eras.partition_point(|era| era.from <= position)].last() else { return };
        let (Some(first), Some(last)) = (era.plots.first(), era.plots.last()) else { return };
        let strip_of = |y: i32| y.div_euclid(self.strip_mm);
        for strip in strip_of(area.min.y).max(first.strip)..=strip_of(area.max.y).min(last.strip) {
            let west = era.plots.partition_point(|plot| (plot.strip, plot.point.x) < (strip, area.min.x));
            let row =
                era.plots[west..].iter().take_while(|plot| plot.strip == strip && plot.point.x < area.max.x);
            row.filter(|plot| (plot.from..plot.until).contains(&position) && area.contains(plot.point))
                .for_each(|plot| each(plot.version, plot.point));
        }
    }
}

fn since(base: Position, position: Position) -> u32 {
    u32::try_from(position.0 - base.0).unwrap_or(u32::MAX)
}

fn add(eras: &mut Vec<Era>, plot: Plot) {
    let is_full = |era: &Era| {
        let made = era.plots.len() - era.inherited;
        era.from < plot.from && made >= era.inherited.max(VERSIONS_IN_AN_ERA_MIN)
    };
    if eras.last().is_none_or(is_full) {
        let standing = eras.last().into_iter().flat_map(|era| &era.plots).filter(|old| old.until > plot.from);
        let plots: Vec<_> = standing.copied().collect();
        eras.push(Era { from: plot.from, inherited: plots.len(), plots });
    }
    eras.last_mut().expect("one was just made").plots.push(plot);
}
