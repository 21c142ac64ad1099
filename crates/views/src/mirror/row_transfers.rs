//! The row transfers that clients have made in a shard, and when each landed.

use std::collections::{BTreeSet, VecDeque};
use zonedb_format::log::RowTransfer;
use zonedb_model::{Key, Position, RowId, SessionId, ShardId};

#[derive(Default)]
pub struct RowTransfers {
    /// Those that have not landed. One session's are together, oldest first.
    open: BTreeSet<RowTransfer>,
    /// The others, each after its session and the position at which the shard heard of its landing.
    landed: BTreeSet<(Key, SessionId, Position, RowTransfer)>,
    /// The same, in the order of those positions.
    landings: VecDeque<(Position, RowTransfer)>,
}

impl RowTransfers {
    pub(super) fn open(&mut self, row_transfer: RowTransfer) {
        self.open.insert(row_transfer);
    }

    pub(super) fn forget(&mut self, row_transfer: &RowTransfer) {
        self.open.remove(row_transfer);
    }

    pub(super) fn land(&mut self, row_transfer: RowTransfer, position: Position) {
        self.open.remove(&row_transfer);
        self.landed.insert((row_transfer.caller, row_transfer.session, position, row_transfer));
        self.landings.push_back((position, row_transfer));
    }

    /// Forgets those that had landed by `position`.
    pub(super) fn trim(&mut self, position: Position) {
        while let Some((landing, row_transfer)) =
            self.landings.pop_front_if(|(landing, _)| *landing <= position)
        {
            self.landed.remove(&(row_transfer.caller, row_transfer.session, landing, row_transfer));
        }
    }

    /// Those that a session had made by `made`, and that had not landed at `position`.
    pub fn under_way(
        &self,
        client: (Key, SessionId),
        made: Position,
        position: Position,
    ) -> impl Iterator<Item = &RowTransfer> {
        let (caller, session) = client;
        let first =
            RowTransfer { caller, session, position: Position(0), owner: RowId::default(), via: ShardId(0) };
        let open = self.open.range(
            first..=RowTransfer { position: made, owner: RowId::LAST, via: ShardId(u16::MAX), ..first },
        );
        let later = self.landed.range((caller, session, position.next(), first)..);
        let later = later.take_while(move |it| (it.0, it.1) == client).map(|it| &it.3);
        open.chain(later.filter(move |row_transfer| row_transfer.position <= made))
    }
}
