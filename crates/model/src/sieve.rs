//! A feed for a reader that watches only some of a far zone's tables.
//!
//! Positions, needs and receipts pass unchanged, so a sifted feed takes part in a frontier like any other.
//! So do all rows in transit, since they may be bound for a zone where the reader watches everything.

use crate::codec::{self, Malformed};
use crate::log::{Batch, Change};
use crate::{RowId, TableId};
use serde::{Deserialize, Serialize};
use std::ops::BitOr;

/// The tables that pass. Those from 63 up share one bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sieve(u64);

impl Sieve {
    pub const ALL: Self = Self(u64::MAX);

    pub fn of(tables: impl IntoIterator<Item = TableId>) -> Self {
        Self(tables.into_iter().fold(0, |bits, table| bits | 1 << table.0.min(63)))
    }

    #[inline]
    pub fn includes(self, other: Self) -> bool {
        self | other == self
    }

    #[inline]
    pub fn passes(self, row: RowId) -> bool {
        self.includes(Self::of([row.table()]))
    }

    /// A batch's transactions, with only the changes that pass.
    pub fn sift(self, batch: &Batch) -> Result<bytes::Bytes, Malformed> {
        let mut txns = Vec::new();
        for txn in batch.txns() {
            let mut txn = txn?;
            txn.changes.retain(|change| match change {
                Change::Insert(row) | Change::Delete(row) | Change::Arrive(row) => self.passes(row.id),
                Change::Update { id, .. } => self.passes(*id),
                Change::Release(_) => true,
                Change::Depart { transit, old } => {
                    old.take_if(|_| !self.passes(transit.row.id));
                    true
                }
            });
            codec::append(&txn, &mut txns);
        }
        Ok(txns.into())
    }
}

impl BitOr for Sieve {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
