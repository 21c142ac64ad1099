//! What a writer has yet to tell one neighbour. A change waits here until it has committed.

use std::collections::VecDeque;
use zonedb_format::shard::borders::{Edit, RowCopy, Slot};
use zonedb_model::planted::Bug;
use zonedb_model::{Position, Seq, ShardId};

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
