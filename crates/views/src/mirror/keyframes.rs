//! Grids of a zone's past, which all late streams share.
//!
//! A history is cut into *epochs* of equally many changes. A *keyframe* has every value that one table's positioned rows
//! had during an epoch, in the order of a grid. A search there reads a few short runs, where one that undoes the history
//! waits for hundreds of scattered lines. A keyframe is made once the searches without it have cost as much as it will.

use super::index::Stripes;
use super::verdicts::Verdicts;
use super::{Event, Filter, Mirror, NEVER, Spot, Whose};
use crate::ring::{Ring, bits, lowest};
use crate::work::{Step, Work};
use std::cell::{Cell, OnceCell};
use std::ops::Range;
use zonedb_format::log::Transit;
use zonedb_model::{Point, Position, Rect, Row, TableId};

pub const CHANGES_AN_EPOCH: usize = 2048;
/// A keyframe is made within one turn and kept with its epoch, so a larger table gets none.
const ROWS_MAX: usize = 8192;
/// A search without a keyframe takes about as long as putting this many values in one, beside those in its area.
const VALUES_A_SEARCH: usize = 256;
const VALUES_A_CELL: usize = 8;

#[derive(Default)]
pub struct Epoch {
    tables: OnceCell<Vec<OfTable>>,
    /// The positioned rows that were on their way to other zones, unless there were too many.
    transits: OnceCell<Option<Keyframe<Transit>>>,
}

#[derive(Default)]
struct OfTable {
    /// What the searches without the keyframe have cost, in values.
    spent: Cell<usize>,
    keyframe: OnceCell<Keyframe<Row>>,
}

/// Where a value was, and at which positions its row had it.
type Stay = (Point, Range<Position>);

/// What a keyframe holds.
pub trait HasRow {
    fn row(&self) -> &Row;
}

impl HasRow for Row {
    fn row(&self) -> &Row {
        self
    }
}

impl HasRow for Transit {
    fn row(&self) -> &Row {
        &self.row
    }
}

pub struct Keyframe<T> {
    stripes: Stripes,
    /// Where each cell of the grid begins in `stays` and `values`, and where the last ends.
    starts: Vec<u32>,
    stays: Vec<Stay>,
    values: Vec<T>,
    /// For each 64 values.
    verdicts: Vec<Verdicts>,
}

impl<T: HasRow> Keyframe<T> {
    fn new(zone: Rect, mut values: Vec<(Stay, T)>, work: &Work) -> Self {
        work.add(Step::Change, 2 * values.len());
        let stripes = Stripes::new(zone, (values.len() / VALUES_A_CELL).isqrt().max(1));
        let cell =
            |((point, _), _): &(Stay, T)| stripes.of(*point).1 * stripes.count() + stripes.of(*point).0;
        values.sort_by_cached_key(|value| cell(value) as u32);
        let mut starts = Vec::new();
        (0..).zip(&values).for_each(|(index, value)| starts.resize(cell(value) + 1, index));
        starts.resize(stripes.count().pow(2) + 1, values.len() as u32);
        let verdicts = vec![Verdicts::default(); values.len().div_ceil(64)];
        let (stays, values) = values.into_iter().unzip();
        Self { stripes, starts, stays, values, verdicts }
    }

    /// Visits the values at `position` that pass the filter, and whose points are wanted. No point outside `area` may be.
    #[inline]
    pub fn search<'a>(
        &'a self,
        position: Position,
        (area, wanted): (Rect, impl Fn(Point) -> bool),
        filter: Option<Filter>,
        work: &Work,
        mut visit: impl FnMut(&'a T, Point),
    ) {
        let is_wanted =
            |(point, span): &Stay| (span.start <= position) & (position < span.end) & wanted(*point);
        let ((left, top), (right, bottom)) = (self.stripes.of(area.min), self.stripes.of(area.max));
        for row in top..=bottom {
            let [mut next, end] =
                [left, right + 1].map(|column| self.starts[row * self.stripes.count() + column] as usize);
            while next < end {
                let (first, verdicts) = (next / 64 * 64, &self.verdicts[next / 64]);
                let open = lowest(end - first)
                    & !lowest(next - first)
                    & !filter.map_or(0, |it| verdicts.failed(it.hash));
                let mut hits = bits(open)
                    .fold(0, |all, bit| all | u64::from(is_wanted(&self.stays[first + bit])) << bit);
                if let Some(Filter { hash, passes }) = filter {
                    let test = |Row { id, cells }: &Row| passes(*id, cells);
                    hits = verdicts.get_or(hash, hits, |bit| test(self.values[first + bit].row())).0;
                }
                bits(hits).for_each(|bit| visit(&self.values[first + bit], self.stays[first + bit].0));
                work.add(Step::Point, 2 + 2 * open.count_ones() as usize);
                next = first + 64;
            }
        }
    }
}

impl Mirror {
    /// The epoch of a position, unless that is so recent that undoing its changes is quick.
    #[inline]
    fn past_epoch(&self, position: Position) -> Option<&Epoch> {
        let is_past = self.history.count(position, self.head()) >= CHANGES_AN_EPOCH / 4;
        is_past.then(|| self.history.closed_epoch(position))?
    }

    /// The keyframe for a search of one table at `position`, if it is worth having.
    #[inline]
    pub(super) fn keyframe(
        &self,
        position: Position,
        table: TableId,
        area: Rect,
        work: &Work,
    ) -> Option<&Keyframe<Row>> {
        let (index, by_table) =
            (usize::from(table.0), || self.placed.iter().map(|_| OfTable::default()).collect());
        let OfTable { spent, keyframe } =
            self.past_epoch(position)?.tables.get_or_init(by_table).get(index)?;
        keyframe.get().or_else(|| {
            spent.set(spent.get() + VALUES_A_SEARCH + self.placed[index].count_in(area));
            let rows = self.placed[index].count();
            (rows <= ROWS_MAX && spent.get() >= rows + CHANGES_AN_EPOCH)
                .then(|| keyframe.get_or_init(|| self.make_keyframe(position, table, work)))
        })
    }

    /// A value of the epoch either lasted to its end, or was overwritten within it.
    #[cold]
    fn make_keyframe(&self, position: Position, table: TableId, work: &Work) -> Keyframe<Row> {
        let ((events, [_, last]), mut values) = (self.history.epoch_around(position), Vec::new());
        self.placed[usize::from(table.0)].search(self.area, &Ring::EVERYWHERE.sieve(), None, &mut |row| {
            if row.since <= last {
                values.push((
                    (row.point, row.since..NEVER),
                    Row { id: row.id, cells: self.rows[&row.id].cells.clone() },
                ));
            }
        });
        let mut add_lost = |event: &Event| {
            let Some(old) = event.old.as_ref().filter(|_| event.id.table() == table) else { return };
            if let Some(point) = old.cells.view().point() {
                values.push((
                    (point, old.since..event.at.position),
                    Row { id: event.id, cells: old.cells.clone() },
                ));
            }
        };
        events.for_each(&mut add_lost);
        self.history.lost_at(
            last,
            &[table],
            Whose::In(self.area),
            |_| true,
            work,
            |_, _, event| add_lost(event),
        );
        Keyframe::new(self.area, values, work)
    }

    /// The keyframe of the positioned rows that had departed, and were not yet released. It counts them as on the zone's edge.
    #[inline]
    pub fn keyframe_of_transits(&self, position: Position, work: &Work) -> Option<&Keyframe<Transit>> {
        let make = || {
            let (_, [first, last]) = self.history.epoch_around(position);
            let released = self.released_later(first, last);
            (self.departed.len() + released.len() <= ROWS_MAX).then(|| {
                let all = self.departed.values().map(|(transit, since)| (transit, *since..NEVER));
                let all = all.chain(
                    self.released.range(released).map(|(transit, since, until)| (transit, *since..*until)),
                );
                let placed = all.filter_map(|(transit, span)| {
                    let point = Spot::of(Some(&transit.row.cells)).point();
                    (point.y >= 0 && span.start <= last).then(|| ((point, span), transit.clone()))
                });
                Keyframe::new(self.area, placed.collect(), work)
            })
        };
        self.past_epoch(position)?.transits.get_or_init(make).as_ref()
    }
}
