//! What a writer has yet to tell one neighbour. A change waits here until it has committed.

use std::collections::VecDeque;
use zonedb_format::shard::borders::{Edit, RowCopy, Slot, SnapshotPart};
use zonedb_model::planted::Bug;
use zonedb_model::{Position, Seq, ShardId, Walk};

#[derive(Default)]
pub struct Outbound {
    stage: Stage,
    /// In order, each with the position at which it is true.
    edits: VecDeque<(Position, Edit)>,
    /// In the same way.
    receipts: VecDeque<(Position, (ShardId, Seq))>,
    parts: Option<Parts>,
}

/// How far a snapshot has come that is sent in parts.
struct Parts {
    next: SnapshotPart,
    /// The rows that have yet to be added to the edits, and the position at which the last were.
    rows: Walk,
    added_at: Position,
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
        Self { stage: Stage::Snapshot(position), edits, receipts: VecDeque::new(), parts: None }
    }

    /// The same, without any rows yet. `add_rows` adds them.
    pub fn in_parts(position: Position, snapshot: u64) -> Self {
        let next = SnapshotPart { snapshot, index: 0, is_last: false };
        let parts = Some(Parts { next, rows: Walk::START, added_at: position });
        Self { parts, ..Self::from_snapshot(position, std::iter::empty()) }
    }

    /// Adds the next rows of a snapshot in parts, as they are at `position`, unless the last have yet to be sent.
    pub fn add_rows(&mut self, position: Position, next: impl FnOnce(&mut Walk) -> Vec<Edit>) {
        let Some(parts) = self.parts.as_mut().filter(|it| !it.rows.is_over()) else { return };
        if self.edits.front().is_none_or(|(oldest, _)| *oldest > parts.added_at) {
            self.edits.extend(next(&mut parts.rows).into_iter().map(|edit| (position, edit)));
            parts.added_at = position;
        }
    }

    /// Which part the update is that has just been taken for `committed`, if it is one.
    pub fn take_part(&mut self, committed: Position) -> Option<SnapshotPart> {
        let parts = self.parts.as_mut()?;
        let part =
            SnapshotPart { is_last: parts.rows.is_over() && parts.added_at <= committed, ..parts.next };
        parts.next.index += 1;
        self.parts.take_if(|_| part.is_last);
        Some(part)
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
            Stage::Sent(_) if self.parts.as_ref().is_some_and(|it| count > 0 || it.added_at <= committed) => {
                None
            }
            Stage::Sent(_) if self.parts.is_some() => return None,
            Stage::Sent(position) if count > 0 || even_if_empty => Some(position),
            _ => return None,
        };
        self.stage = Stage::Sent(committed);
        Some((after, self.edits.drain(..count).map(|(_, edit)| edit).collect()))
    }
}
