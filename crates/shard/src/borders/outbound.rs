//! What a writer has yet to tell one neighbour. A change waits here until it has committed.

use super::Reaches;
use super::copies::{RowCopy, Slot};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use zonedb_model::planted::Bug;
use zonedb_model::{Position, Seq, ShardId};

/// A row's new value, or `None` if the neighbour is to keep nothing of it.
type Edit = (Slot, Option<RowCopy>);

/// Brings one zone's copies of another's rows to a committed position. It may be lost, repeated or late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BorderUpdate {
    /// The shard whose rows these are.
    pub from: ShardId,
    /// The shard that keeps the copies.
    pub to: ShardId,
    /// None of the rows was written by a later game.
    pub(super) game_version: u64,
    pub(super) reaches: Reaches,
    /// The position that the copies must be at, or `None` for a snapshot, which replaces them.
    pub(super) after: Option<Position>,
    pub(super) position: Position,
    pub(super) rows: Vec<Edit>,
    /// The envelopes by which rows have arrived, each as its source and its number.
    pub(super) received: Vec<(ShardId, Seq)>,
}

impl BorderUpdate {
    /// About how many bytes of rows it has, if it is a snapshot.
    pub fn snapshot_bytes(&self) -> Option<usize> {
        let copies = self.rows.iter().filter_map(|(_, copy)| copy.as_ref());
        self.after
            .is_none()
            .then(|| copies.map(|copy| size_of::<Slot>() + copy.cells.view().bytes().len()).sum())
    }
}

#[derive(Default)]
pub struct Outbound {
    stage: Stage,
    /// In order, each with the position at which it is true.
    edits: VecDeque<(Position, Edit)>,
    /// In the same way.
    receipts: VecDeque<(Position, (ShardId, Seq))>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// The neighbour has not asked for anything.
    #[default]
    Idle,
    /// The edits begin with a snapshot of this position.
    Snapshot(Position),
    /// The edits follow on from the update that was sent for this position.
    Sent(Position),
}

impl Outbound {
    pub fn from_snapshot(position: Position, rows: impl Iterator<Item = (Slot, RowCopy)>) -> Self {
        let edits = rows.map(|(slot, copy)| (position, (slot, Some(copy)))).collect();
        Self { stage: Stage::Snapshot(position), edits, receipts: VecDeque::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.stage == Stage::Idle
    }

    pub fn push_receipt(&mut self, position: Position, from: ShardId, seq: Seq) {
        if self.stage != Stage::Idle {
            self.receipts.push_back((position, (from, seq)));
        }
    }

    /// The receipts that go with an update for `committed`.
    pub fn take_receipts(&mut self, committed: Position) -> Vec<(ShardId, Seq)> {
        let count = self.receipts.partition_point(|(position, _)| *position <= committed);
        self.receipts.drain(..count).map(|(_, receipt)| receipt).collect()
    }

    pub fn push(&mut self, position: Position, slot: Slot, copy: Option<RowCopy>) {
        if self.stage != Stage::Idle {
            self.edits.push_back((position, (slot, copy)));
        }
    }

    /// The edits up to `committed`, and the position that they follow on from, if there is an update to send.
    pub fn take(
        &mut self,
        committed: Position,
        even_if_empty: bool,
    ) -> Option<(Option<Position>, Vec<Edit>)> {
        let is_ready = |(position, _): &&(Position, Edit)| {
            *position <= committed || Bug::ShowNeighboursUncommitted.is_planted()
        };
        let count = self.edits.iter().take_while(is_ready).count();
        let after = match self.stage {
            Stage::Snapshot(position) if position <= committed => None,
            Stage::Sent(position) if count > 0 || even_if_empty => Some(position),
            _ => return None,
        };
        self.stage = Stage::Sent(committed);
        Some((after, self.edits.drain(..count).map(|(_, edit)| edit).collect()))
    }
}
