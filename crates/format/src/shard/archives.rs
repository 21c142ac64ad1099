//! Call records that stayed behind when their rows left.
//!
//! Anyone may call a row, so its record can be of any size. Carrying it would make every border step as expensive
//! as an attacker likes, and cutting it down would let one caller spoil another's outcomes. So a large record is
//! archived in the shard that the row leaves, until it is old enough to forget. The row carries only a reference,
//! which says by when the archived calls were born. A call that was born later cannot be one of them, and runs at once.
//! For any other, the gateway first searches the archive.
//!
//! A session that a wrong clock has dated far ahead would make that true of every call until its time came. So it travels.

use crate::request::{Answer, Call};
use serde::{Deserialize, Serialize};
use zonedb_model::{Position, ShardId, Timestamp};

/// A call's first answer or, if that was not found, the highest number that its session is known to have run.
pub type Found = Result<Answer, u64>;

/// What a row knows of the archives that one shard keeps for it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchiveRef {
    pub shard: ShardId,
    /// Of the transaction that made the last of them.
    pub position: Position,
    /// The latest birth of an archived call of the caller whose key the row has, and of any other caller's.
    /// They are kept apart so that other callers cannot make a player's own calls depend on another shard.
    own_born: Option<Timestamp>,
    others_born: Option<Timestamp>,
}

impl ArchiveRef {
    /// A reference that covers no call yet.
    pub fn new(shard: ShardId) -> Self {
        Self { shard, position: Position(0), own_born: None, others_born: None }
    }

    pub fn cover(&mut self, born: Timestamp, is_own: bool) {
        let latest = if is_own { &mut self.own_born } else { &mut self.others_born };
        *latest = (*latest).max(Some(born));
    }

    pub fn latest_birth(&self) -> Timestamp {
        self.own_born.max(self.others_born).unwrap_or_default()
    }

    /// Whether the call, or a later one of its session, may be in an archive that its gateway has not searched.
    pub fn must_be_searched_for(&self, call: &Call) -> bool {
        let latest = if call.id.caller == call.row.key() { self.own_born } else { self.others_born };
        let searched = call.searched.as_ref().and_then(|searched| searched.archives.get(self.shard));
        Some(call.born) <= latest && searched < Some(self.position)
    }
}
