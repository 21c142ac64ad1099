//! The rules that a run's writes meet only where there are rooms, and the plan that deletes stranded rows.

use crate::txn::completing::Obstacle;
use crate::txn::context::Context;
use crate::txn::draft::Draft;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use zonedb_model::logic::Host;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, ColumnId, Place, RowId, Value, rare};

impl Draft<'_> {
    /// Applies a table's precision to a row that may be in a room, in the same way as in the open world.
    pub(super) fn round_in_room(&self, id: RowId, cells: Cells, precision_mm: i32) -> Cells {
        if self.writer.rooms.is_some()
            && let place @ Place::In(room, point) = cells.place()
            && let Some(bounds) = self.schema.room_bounds(room.table())
            && let rounded = bounds.round(point, precision_mm)
            && rounded != point
            && self.cells(id).is_none_or(|old| old.place() != place)
        {
            return cells.view().patch(Cells::new([(ColumnId::PLACE, Value::InRoom(room, rounded))]).view());
        }
        cells
    }

    /// Whether earlier transactions have left rows in this room, or with this owner.
    #[inline]
    pub(super) fn has_rows_under(&self, id: RowId) -> bool {
        let rooms = self.writer.rooms.as_ref().filter(|_| self.schema.is_room(id.table()));
        rooms.is_some_and(|rooms| rooms.has_contents(id)) || self.writer.owners.bytes_of(id) > 0
    }

    /// Fails if this would be a new room that begins with the contents of an earlier one.
    pub(super) fn check_vacant(&mut self, id: RowId) -> Result<(), String> {
        let Some(rooms) = self.writer.rooms.as_mut().filter(|_| self.schema.is_room(id.table())) else {
            return Ok(());
        };
        if self.effects.writes.contains_key(&id) {
            return Err(format!(
                "{} cannot be deleted and created in one run, because its contents go later: create it in a \
                 later run, or use a new key",
                self.name(id)
            ));
        }
        if rooms.has_contents(id) && !Bug::ReuseRoomWithContents.is_planted() {
            rare!("shard: a room is still being emptied");
            rooms.is_awaited = true;
            let reason = format!("{} is still being emptied", self.name(id));
            return Err(self.meet(Obstacle::RowNotReady, reason));
        }
        Ok(())
    }
}

impl Transaction<'_> {
    /// Plans to delete stranded rows just as a run would, with what they own. It returns `None` if it has had to log the
    /// migration of some instead, and fails if the plan is too large. This transaction must then be dropped.
    pub fn plan_deletion(&mut self, context: &mut Context, rows: &[RowId]) -> Result<Option<Plan>, String> {
        let mut draft = Draft::new(self.state, self.writer, context.schema, self.wall, Scene::default());
        draft.is_completing = true;
        for &row in rows {
            // Only a row that is listed twice is missing.
            _ = draft.delete(row);
        }
        let effects = draft.effects;
        let plan = self.plan(effects, None, true)?;
        if self.check_migrated(&plan).is_ok() {
            return Ok(Some(plan));
        }
        self.migrate_first(context);
        Ok(None)
    }
}
