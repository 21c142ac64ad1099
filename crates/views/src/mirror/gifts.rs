//! The gifts that clients have made in a shard, and when each landed.

use std::collections::{BTreeSet, VecDeque};
use zonedb_model::log::Gift;
use zonedb_model::{Key, Position, RowId, SessionId, ShardId};

#[derive(Default)]
pub struct Gifts {
    /// Those that have not landed. One session's are together, oldest first.
    open: BTreeSet<Gift>,
    /// The others, each after its session and the position at which the shard heard of its landing.
    landed: BTreeSet<(Key, SessionId, Position, Gift)>,
    /// The same, in the order of those positions.
    landings: VecDeque<(Position, Gift)>,
}

impl Gifts {
    pub(super) fn open(&mut self, gift: Gift) {
        self.open.insert(gift);
    }

    pub(super) fn forget(&mut self, gift: &Gift) {
        self.open.remove(gift);
    }

    pub(super) fn land(&mut self, gift: Gift, position: Position) {
        self.open.remove(&gift);
        self.landed.insert((gift.caller, gift.session, position, gift));
        self.landings.push_back((position, gift));
    }

    /// Forgets those that had landed by `position`.
    pub(super) fn trim(&mut self, position: Position) {
        while let Some((landing, gift)) = self.landings.pop_front_if(|(landing, _)| *landing <= position) {
            self.landed.remove(&(gift.caller, gift.session, landing, gift));
        }
    }

    /// Those that a session had made by `made`, and that had not landed at `position`.
    pub fn under_way(
        &self,
        client: (Key, SessionId),
        made: Position,
        position: Position,
    ) -> impl Iterator<Item = &Gift> {
        let (caller, session) = client;
        let first = Gift { caller, session, position: Position(0), owner: RowId::default(), via: ShardId(0) };
        let open = self
            .open
            .range(first..=Gift { position: made, owner: RowId::LAST, via: ShardId(u16::MAX), ..first });
        let later = self.landed.range((caller, session, position.next(), first)..);
        let later = later.take_while(move |it| (it.0, it.1) == client).map(|it| &it.3);
        open.chain(later.filter(move |gift| gift.position <= made))
    }
}
