//! What becomes of the rows in a room that does not exist. C6 checks that a room's rows are in its shard, and S8 its events.

use super::logs::Transaction;
use crate::truth::Timeline;
use crate::{Promise, Verdict};
use zonedb_format::log::{Cause, Change};
use zonedb_model::{FastMap, Place, RowId};

/// For each room: the versions of the rows that have been in it, by their indexes in a timeline.
pub struct Contents(FastMap<RowId, Vec<u32>>);

impl Contents {
    pub fn of(timeline: &Timeline) -> Self {
        let mut rooms = FastMap::<_, Vec<_>>::default();
        for (index, version) in (0..).zip(&timeline.versions) {
            version.place().room().into_iter().for_each(|room| rooms.entry(room).or_default().push(index));
        }
        Self(rooms)
    }
}

/// W1. Only a row whose room does not exist is evicted, or deleted for that with what it owns. It is evicted if its table
/// has the hook, and the hook's transaction takes it out of that room.
pub fn w1_only_stranded_rows_go(transaction: &Transaction, verdict: &mut Verdict) {
    let schema = &transaction.history.setting.schema;
    let place = |row| transaction.before(row).map(|cells| cells.place());
    let missing_room = |row| place(row)?.room().filter(|room| transaction.before(*room).is_none());
    let mut breaks = |row, what| verdict.add(transaction.breaks(Promise::W1, what).row(row));
    match transaction.story.cause {
        Cause::Evict(row) => {
            let Some(room) = missing_room(row).filter(|_| schema.has_evict_hook(row.table())) else {
                return breaks(row, "a row was evicted that was not stranded");
            };
            let after = transaction.timeline.resident(row, transaction.position);
            if after.is_some_and(|version| version.place().room() == Some(room)) {
                breaks(row, "an eviction has left its row in the room");
            }
        }
        Cause::Stranded => {
            let rewrites = transaction.rewrites();
            let is_due = |row: RowId| missing_room(row).is_some() && !schema.has_evict_hook(row.table());
            let goes = |owner| is_due(owner) && rewrites.iter().any(|it| it.id == owner);
            for rewrite in &rewrites {
                let goes_with_owner = matches!(place(rewrite.id), Some(Place::With(owner)) if goes(owner));
                if rewrite.new.is_some() || !(is_due(rewrite.id) || goes_with_owner) {
                    breaks(rewrite.id, "a row was deleted that was not stranded, or was owed its hook");
                }
            }
        }
        _ => {}
    }
}

/// W2. A room that the game creates has no rows but those that the same transaction puts there.
pub fn w2_new_rooms_are_empty(transaction: &Transaction, contents: &Contents, verdict: &mut Verdict) {
    for change in transaction.txn.changes.iter().filter(|_| transaction.story.cause != Cause::Load) {
        let Change::Insert(room) = change else { continue };
        let versions = contents.0.get(&room.id).into_iter().flatten();
        let mut versions = versions.map(|index| transaction.timeline.version(*index));
        if let Some(old) = versions.find(|version| version.is_resident_at(transaction.position.previous())) {
            verdict.add(transaction.breaks(Promise::W2, "a new room has a row from before it").row(old.id));
        }
    }
}
