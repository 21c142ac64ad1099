//! A feed for a reader that watches only some of a far zone's tables, or a few of its rows.
//!
//! Positions, needs and receipts pass unchanged, so a sifted feed takes part in a frontier like any other.
//! So do all rows in transit, since they may be bound for a zone where the reader watches everything.
//! [`crate::sifting`] does the work.

use crate::{RowId, TableId};
use serde::{Deserialize, Serialize};
use std::ops::BitOr;

/// A row passes if its table's bit is set, or its own. Rows share bits, so a few more pass than were asked
/// for, and in return a sieve has a fixed size and two can be joined. Tables from 63 up share one too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sieve {
    tables: u64,
    rows: u128,
    /// The tables of those rows.
    row_tables: u64,
}

impl Sieve {
    pub const ALL: Self = Self { tables: u64::MAX, rows: u128::MAX, row_tables: u64::MAX };

    pub fn of(tables: impl IntoIterator<Item = TableId>) -> Self {
        Self {
            tables: tables.into_iter().fold(0, |bits, table| bits | 1 << table.0.min(63)),
            ..Self::default()
        }
    }

    #[inline]
    pub fn of_row(row: RowId) -> Self {
        let rows = 1 << (u64::from(row).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 57);
        Self { tables: 0, rows, row_tables: Self::of([row.table()]).tables }
    }

    #[inline]
    pub fn includes(self, other: Self) -> bool {
        let rest = other.row_tables & !self.tables;
        !other.has_a_table_beyond(self)
            && (rest == 0 || (rest & !self.row_tables == 0 && other.rows & !self.rows == 0))
    }

    /// Whether this lets through a whole table that `other` does not.
    pub fn has_a_table_beyond(self, other: Self) -> bool {
        self.tables & !other.tables != 0
    }

    #[inline]
    pub fn passes(self, row: RowId) -> bool {
        let Self { rows, row_tables: table, .. } = Self::of_row(row);
        self.tables & table != 0 || self.row_tables & table != 0 && self.rows & rows != 0
    }
}

impl BitOr for Sieve {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            tables: self.tables | other.tables,
            rows: self.rows | other.rows,
            row_tables: self.row_tables | other.row_tables,
        }
    }
}
