//! Call records that stayed behind when their rows left.
//!
//! Anyone may call a row, so its record can be of any size. Carrying it would make every border step as expensive
//! as an attacker likes, and cutting it down would let one caller spoil another's outcomes. So a large record is
//! archived in the shard that the row leaves, until it is old enough to forget. The row carries only a reference,
//! which says by when the archived calls were born. A call that was born later cannot be one of them, and runs at once.
//! For any other, the gateway first searches the archive.
//!
//! A session that a wrong clock has dated far ahead would make that true of every call until its time came. So it travels.

use crate::calls::Calls;
use crate::sessions::Session;
use crate::shard::Held;
use crate::state::{SystemChange, SystemState};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::request::{Answer, ArchiveSearch, Call, Decline};
use zonedb_model::{CallId, Position, RowId, ShardId, Timestamp, rare};

/// No gateway with a right clock lets a call through that was born this far ahead of a writer's.
const MISDATED_BEYOND: Duration = Duration::from_secs(60);
/// One transaction sends this much of such sessions, beyond `Limits::carried_call_bytes`. It archives the rest.
const MISDATED_BYTES: usize = 1 << 20;

/// A call's first answer or, if that was not found, the highest number that its session is known to have run.
pub type Found = Result<Answer, u64>;

/// A row's record of calls, as it was when the row left. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    pub latest_birth: Timestamp,
    pub calls: Arc<Calls>,
}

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

impl SystemState {
    /// Searches the archives that this shard keeps for `row`.
    pub fn search_archives(&self, row: RowId, id: CallId, born: Timestamp) -> Found {
        // The call may have been in an archive that has expired, and then it must not run.
        let has_expired = born <= self.forgotten && self.forgotten != Timestamp::default();
        let mut highest = if has_expired { id.number } else { 0 };
        for archive in self.archives.get(&row).into_iter().flatten().filter(|it| born <= it.latest_birth) {
            match archive.calls.search(id) {
                Ok(answer) => return Ok(answer),
                Err(archived) => highest = highest.max(archived),
            }
        }
        Err(highest)
    }
}

impl Transaction<'_> {
    /// Answers a gateway that was told to search this shard's archives. It makes no transaction.
    pub fn serve_search(self, search: &ArchiveSearch) -> Held {
        // The row left at a position that has committed. A writer that has not seen that has been deposed.
        if self.writer.tail.committed() < search.position {
            return self.reply(Err(Decline::NotWriter(None)));
        }
        rare!("shard: archives searched for a gateway");
        let found = self.state.system_state.search_archives(search.row, search.id, search.born);
        self.reply(found.map_err(|highest| Decline::NotArchived { highest }))
    }

    /// Takes a leaving row's record of calls out of the system state, and returns the part that travels.
    pub fn take_calls(&mut self, row: RowId) -> Option<Arc<Calls>> {
        let mut calls = self.state.system_state.calls.get(&row)?.clone();
        let room = self.writer.limits.carried_call_bytes.saturating_sub(self.carried_call_bytes);
        if calls.bytes_within(room).is_some() {
            self.note(SystemChange::Calls(row, None));
        } else {
            rare!("shard: call record archived");
            let misdated = self.take_misdated(row);
            self.bill_archive(row);
            let mut rest = self.state.system_state.calls[&row].after_archiving(
                self.state.id,
                self.position(),
                row.key(),
                room,
            );
            self.note(SystemChange::CallsArchived(row));
            rest.extend(misdated);
            calls = rest.into();
        }
        self.carried_call_bytes += calls.bytes_within(usize::MAX).expect("there is no limit");
        Some(calls)
    }

    /// Takes the sessions that were born far ahead out of a row's record, if there is room to send them along.
    fn take_misdated(&mut self, row: RowId) -> Vec<Session> {
        let limit = self.wall + MISDATED_BEYOND;
        let room = self.writer.limits.carried_call_bytes.saturating_add(MISDATED_BYTES);
        let misdated = self.state.system_state.calls[&row]
            .born_after(limit, room.saturating_sub(self.carried_call_bytes));
        if !misdated.is_empty() {
            self.note(SystemChange::CallsCarried(row, limit));
        }
        misdated
    }
}
