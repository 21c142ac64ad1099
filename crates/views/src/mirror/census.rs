//! Counts the rows of a crowd within a circle, and lists only those near its edge.

use super::{Clue, Kind, Mirror, Spot};
use crate::ring::Sieve;
use crate::work::{Step, Work};
use zonedb_model::{Point, Position, Rect, RowId, TableId};

/// A census undoes every change since its position, so it is only for one that is near the head.
const UNDONE_MAX: usize = 2048;

/// What a census has found so far. Its memory is used again for the next.
#[derive(Default)]
pub struct Tally {
    /// How many rows are surely inside all the inner circles.
    pub inside: usize,
    /// The other rows that may be within an outer circle.
    pub added: Vec<(RowId, Point)>,
    /// Rows that have been counted or added, and were not there.
    pub removed: Vec<(RowId, Point)>,
}

impl Tally {
    #[inline]
    pub fn clear(&mut self) {
        self.inside = 0;
        self.added.clear();
        self.removed.clear();
    }

    /// Takes a change back. A point north of the world stands for none.
    #[inline]
    pub fn undo(&mut self, id: RowId, from: Point, to: Point) {
        if from != to {
            self.added.extend((from.y >= 0).then_some((id, from)));
            self.removed.extend((to.y >= 0).then_some((id, to)));
        }
    }
}

impl Mirror {
    /// Adds the rows of `tables` at `position` to a tally. `area` holds the sieves' outer circles. Fails if the position is
    /// too old, or once the tally lists more than `most` rows.
    #[inline]
    pub fn census<const N: usize>(
        &self,
        (position, tables): (Position, &[TableId]),
        (area, sieves): (Rect, &[Sieve; N]),
        most: usize,
        tally: &mut Tally,
        work: &Work,
    ) -> Option<()> {
        let numbers =
            Some(self.history.numbers(position, self.head())).filter(|it| it.len() <= UNDONE_MAX)?;
        for buckets in self.placed_in(tables).filter(|it| it.count() > 0) {
            work.add(Step::Change, buckets.census(area, sieves, most, tally)?);
        }
        let mut hits = self.history.hits_among(numbers);
        while let Some(mark) = hits.next(&Clue::Near(tables, sieves), work) {
            let kind = if mark.update().is_some() { Kind::Local } else { hits.event().kind };
            let stays = matches!(kind, Kind::Local | Kind::Arrive { .. });
            if tables.contains(&mark.id.table()) {
                tally.undo(mark.id, mark.from.point(), if stays { mark.to } else { Spot::NOWHERE }.point());
            }
        }
        Some(())
    }
}
