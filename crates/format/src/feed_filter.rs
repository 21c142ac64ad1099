//! Which rows a feed carries. A gateway that watches a far zone for a few rows need not mirror the rest.
//!
//! Positions, needs and receipts pass unchanged, so a sifted feed takes part in a frontier like any other.
//! So do all rows in transit, since they may be bound for a zone where the reader watches everything.
//! [`crate::sifting`] does the work.
//!
//! A table may also be wanted only within a *window*. An update does not say where its row is, so the feed carries all
//! of that table's changes, and only the feed snapshot is smaller. That serves until a row that the feed snapshot left out moves in.

use serde::{Deserialize, Serialize};
use std::ops::BitOr;
use zonedb_model::{CellsRef, Place, Rect, RowId, TableId};

/// A row passes if its table's bit is set, or its own. Rows share bits, so a few more pass than were asked
/// for, and in return a feed filter has a fixed size and two can be joined. Tables whose ids differ by a multiple of 64 share one too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFilter {
    tables: u64,
    rows: u128,
    /// The tables of those rows.
    row_tables: u64,
    window: Option<Window>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Window {
    /// Some, and none that passes whole.
    tables: u64,
    area: Rect,
}

impl FeedFilter {
    pub const ALL: Self = Self { tables: u64::MAX, rows: u128::MAX, row_tables: u64::MAX, window: None };

    pub fn of(tables: impl IntoIterator<Item = TableId>) -> Self {
        Self { tables: tables.into_iter().fold(0, |bits, table| bits | bit(table)), ..Self::default() }
    }

    #[inline]
    pub fn of_row(row: RowId) -> Self {
        let rows = 1 << (u64::from(row).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 57);
        Self { tables: 0, rows, row_tables: bit(row.table()), window: None }
    }

    pub fn of_window(tables: impl IntoIterator<Item = TableId>, area: Rect) -> Self {
        let tables = Self::of(tables).tables;
        Self { window: (tables != 0).then_some(Window { tables, area }), ..Self::default() }
    }

    pub fn with_margin(self, margin_mm: i32) -> Self {
        let window = self.window.map(|window| Window { area: window.area.grown(margin_mm), ..window });
        Self { window, ..self }
    }

    /// With all of each table that it has a window on.
    pub fn opened(self) -> Self {
        Self { tables: self.tables | self.window.map_or(0, |window| window.tables), window: None, ..self }
    }

    /// With nothing of those tables but the rows that it names.
    pub fn shut(self) -> Self {
        Self { window: None, ..self }
    }

    #[inline]
    pub fn includes(self, other: Self) -> bool {
        let rest = other.row_tables & !self.tables;
        !other.has_a_table_beyond(self)
            && (rest == 0 || (rest & !self.row_tables == 0 && other.rows & !self.rows == 0))
            && other.window.is_none_or(|window| self.has_window(window))
    }

    /// Whether it has each of the window's tables, whole or in a window that is at least as large.
    fn has_window(self, wanted: Window) -> bool {
        let rest = wanted.tables & !self.tables;
        let holds = |own: Window| rest & !own.tables == 0 && own.area.joined(wanted.area) == own.area;
        rest == 0 || self.window.is_some_and(holds)
    }

    /// Whether this lets through a whole table that `other` does not.
    pub fn has_a_table_beyond(self, other: Self) -> bool {
        self.tables & !other.tables != 0
    }

    /// Whether the reader has this row wherever it stands.
    #[inline]
    pub fn passes(self, row: RowId) -> bool {
        let Self { rows, row_tables: table, .. } = Self::of_row(row);
        self.tables & table != 0 || self.row_tables & table != 0 && self.rows & rows != 0
    }

    /// Whether a feed has this row's changes.
    #[inline]
    pub fn carries(self, row: RowId) -> bool {
        self.opened().passes(row)
    }

    /// Whether these cells, which may be only some of the row's, put it in the window.
    #[inline]
    pub fn has_in_window(self, row: RowId, cells: CellsRef) -> bool {
        let window = self.window.filter(|window| window.tables & bit(row.table()) != 0);
        window.is_some_and(|window| matches!(cells.place(), Place::At(point) if window.area.contains(point)))
    }
}

#[inline]
fn bit(table: TableId) -> u64 {
    1 << (table.0 % 64)
}

impl BitOr for FeedFilter {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        let tables = self.tables | other.tables;
        let windows = self.window.into_iter().chain(other.window);
        let window = windows
            .map(|window| Window { tables: window.tables & !tables, ..window })
            .filter(|window| window.tables != 0)
            .reduce(|a, b| Window { tables: a.tables | b.tables, area: a.area.joined(b.area) });
        Self { tables, rows: self.rows | other.rows, row_tables: self.row_tables | other.row_tables, window }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::{Key, Point};

    fn window(table: u16, x: i32, radius: i32) -> FeedFilter {
        FeedFilter::of_window([TableId(table)], Rect::around(Point { x, y: 0 }, radius))
    }

    #[test]
    fn a_window_includes_only_smaller_windows_on_its_own_tables() {
        let (feed_filter, row) = (window(1, 0, 10), RowId::new(TableId(1), Key(7)));
        assert!(feed_filter.includes(window(1, 5, 5)) && FeedFilter::of([TableId(1)]).includes(feed_filter));
        let others =
            [window(1, 6, 5), window(2, 0, 1), FeedFilter::of([TableId(1)]), FeedFilter::of_row(row)];
        for other in others {
            assert!(!feed_filter.includes(other), "{other:?}");
            assert!(
                (feed_filter | other).includes(feed_filter) && (feed_filter | other).includes(other),
                "{other:?}"
            );
        }
        assert!(
            feed_filter.carries(row) && !feed_filter.passes(row) && !feed_filter.shut().includes(feed_filter)
        );
        assert_eq!(FeedFilter::ALL | feed_filter, FeedFilter::ALL);
    }
}
