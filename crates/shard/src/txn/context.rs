//! The game and the time that a node lends to a writer for one input.

use crate::state::State;
use crate::state::shared_tables::SharedTables;
use crate::writer::Writer;
use zonedb_format::shard::payers::Payer;
use zonedb_model::logic::{Entry, Logic, Suspended};
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::{RowId, Timestamp};

/// What a writer is lent for each input. `game_version`, `schema` and `logic` must be of one published game.
pub struct Context<'a> {
    pub wall: Timestamp,
    /// No `everyRow` runs in a period that began before this time, and none runs while it is unknown.
    pub ticks_from: Option<Timestamp>,
    pub game_version: u64,
    pub schema: &'a Schema,
    pub logic: &'a mut dyn Logic,
    /// The node's copy of the shared tables, indexed for `schema`. A zone must be lent none that it [`Shard::outruns`].
    pub shared: Option<&'a SharedTables>,
}

impl Context<'_> {
    /// Whether this logic may not run yet, because it is throttled, or a deletion or an upload is under way.
    pub(crate) fn must_wait(&self, state: &State, entry: Entry) -> bool {
        state.is_busy() || self.logic.must_wait(entry)
    }

    /// Whether this logic may not run for this payer yet, because it has often run away.
    #[inline]
    pub(crate) fn is_suspended(&self, writer: &Writer, entry: Entry, payer: Payer) -> bool {
        match (self.logic.suspended(entry), payer) {
            (Suspended::Nobody, _) => false,
            (Suspended::CulpritsAndRows, Payer::Row(_)) => true,
            _ => writer.payers.is_culprit(payer, self.wall),
        }
    }

    /// Whether the game has an `onConnect` or an `onDisconnect` for this row.
    pub(crate) fn greets(&self, row: RowId) -> bool {
        self.schema.presence == Some(row.table())
            && (self.logic.has_presence_hooks() || Bug::OnlineWithoutHooks.is_planted())
    }
}
