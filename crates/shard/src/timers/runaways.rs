//! The rows on which a tick has run away, which it skips while it is throttled, and only then.
//!
//! The first of them would always use up what the tick has paid off. So a pass that could afford one of them also tries
//! one that it cannot afford, and they take turns at that.

use crate::writer::slices::go_round;
use std::collections::BTreeSet;
use zonedb_model::RowId;
use zonedb_model::logic::Suspended;

#[derive(Default)]
pub struct Runaways {
    /// Each is here until a run on it has kept within its budget.
    rows: BTreeSet<RowId>,
    /// The next of them to be forgotten if it has left.
    unchecked: RowId,
    /// The last that ran away in an extra try. The next such try goes to a later row.
    last_extra: Option<RowId>,
    /// Whether this pass has an extra try left. A row that has recovered does not use it up.
    has_extra: bool,
    /// Whether the tick was throttled when it came to the latest of `rows`.
    is_throttled: bool,
}

impl Runaways {
    /// It looks at `count` of its rows, and forgets those that have left.
    pub fn begin_pass(&mut self, count: usize, is_here: impl Fn(&RowId) -> bool) {
        let rows = go_round(&mut self.unchecked, count, |from| self.rows.range(from..).copied());
        rows.iter().filter(|row| !is_here(row)).for_each(|row| _ = self.rows.remove(row));
        if std::mem::take(&mut self.has_extra) {
            self.last_extra = None;
        }
    }

    /// Whether the pass skips this row. It asks in ascending order.
    #[inline]
    pub fn leaves_out(&mut self, row: RowId, suspended: Suspended) -> bool {
        if !self.rows.contains(&row) {
            return false;
        }
        self.is_throttled = suspended != Suspended::Nobody;
        self.has_extra |= !self.is_throttled;
        self.is_throttled && !(self.has_extra && Some(row) > self.last_extra)
    }

    #[inline]
    pub fn on_ran(&mut self, row: RowId, has_run_away: bool) {
        if !has_run_away {
            self.rows.remove(&row);
            return;
        }
        if !self.rows.insert(row) && self.is_throttled {
            (self.has_extra, self.last_extra) = (false, Some(row));
        }
    }
}
