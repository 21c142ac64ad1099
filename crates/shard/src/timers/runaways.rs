//! The rows on which a tick has run away. They take turns at the time that such runs get, and hold up no other row.

use std::collections::BTreeSet;
use zonedb_model::RowId;
use zonedb_model::logic::Suspended;

#[derive(Default)]
pub struct Runaways {
    /// Each is here until a run on it has kept within its budget.
    rows: BTreeSet<RowId>,
    /// The first whose turn it is in this pass.
    first: RowId,
    /// The first from there on for which this pass has had no time.
    next: Option<RowId>,
}

impl Runaways {
    pub fn begin_pass(&mut self, is_here: impl FnMut(&RowId) -> bool) {
        self.rows.retain(is_here);
        self.first = self.next.take().unwrap_or_default();
    }

    /// Whether the pass skips this row. It asks in ascending order.
    #[inline]
    pub fn leaves_out(&mut self, row: RowId, suspended: Suspended) -> bool {
        if !self.rows.contains(&row) {
            return false;
        }
        if row >= self.first && suspended != Suspended::Nobody {
            self.next.get_or_insert(row);
        }
        row < self.first || self.next.is_some()
    }

    #[inline]
    pub fn on_ran(&mut self, row: RowId, has_run_away: bool) {
        if has_run_away {
            self.rows.insert(row);
        } else {
            self.rows.remove(&row);
        }
    }
}
