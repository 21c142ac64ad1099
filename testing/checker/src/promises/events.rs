//! Events are logged where their watchers read. The promises about streams then cover them like any other change.

use super::logs::Transaction;
use crate::{Promise, Verdict};
use zonedb_format::log::{Cause, Change, Fate};
use zonedb_model::{Place, Row};

/// S8. An event is logged in the zone of its position, or where its owner is, or in the home of an owner that does not
/// exist. One that travels there is logged as it was sent. C7 checks that it arrives exactly once.
pub fn s8_events(transaction: &Transaction, verdict: &mut Verdict) {
    let (timeline, grid) = (transaction.timeline, transaction.history.setting.grid);
    let events = || {
        transaction
            .txn
            .changes
            .iter()
            .filter_map(|change| if let Change::Emit(event) = change { Some(event) } else { None })
    };
    for Row { id, cells } in events() {
        let is_here = match cells.place() {
            Place::At(point) => grid.shard_at(point) == Some(timeline.shard),
            Place::With(owner) => {
                transaction.before(owner).is_some()
                    || grid.home(owner.key()) == timeline.shard
                        && !super::logs::lives_elsewhere(transaction, owner)
            }
            Place::In(room, _) => grid.home(room.key()) == timeline.shard,
            Place::Home => false,
        };
        if !is_here {
            verdict.add(transaction.breaks(Promise::S8, "an event was logged away from its place").row(*id));
        }
    }
    if let Cause::Message { row_message, fate } = &transaction.story.cause
        && row_message.event().is_some()
        && *fate != Fate::Forwarded
        && !events().map(|event| &event.cells).eq([&row_message.args])
    {
        verdict.add(transaction.breaks(Promise::S8, "an event arrived, and was not logged as it was sent"));
    }
}
