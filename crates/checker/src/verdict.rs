//! What was broken, and how much was looked at.

use serde::{Deserialize, Serialize};
use std::fmt;
use zonedb_model::{Key, Position, RowId, ShardId};

#[rustfmt::skip]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Promise {
    C1, C2, C3, C4, C5, C6, C7, C8,
    S1, S2, S3, S4, S5, S6, S7,
    R1, R2, R3, R4, R5,
    L1, L2, L3,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub client: Option<Key>,
    pub row: Option<RowId>,
    pub positions: Vec<(ShardId, Position)>,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub transactions: u64,
    pub moves: u64,
    pub letters: u64,
    pub clients: u64,
    pub clients_in_full: u64,
    pub calls: u64,
    pub frames: u64,
    pub changes: u64,
    pub rows: u64,
    pub resumes: u64,
    pub resets: u64,
    pub skipped: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    pub counts: Counts,
}

impl Verdict {
    pub fn held(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn merge(self, _other: Self) -> Self {
        self
    }

    pub fn conclude(self) -> Self {
        self
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:?}")
    }
}
