//! A place in a room, which a game sees as `{ in: key, table, x, y }`.
//!
//! A key names a row only within its table, so the place has the room's table too. A game may leave that out where a column
//! has rooms of only one table.

use super::{Converter, Shape};
use crate::js::{Js, JsResult};
use crate::raw::Owned;
use zonedb_model::{Location, Point, RowId, Value};

impl Converter {
    pub(super) fn in_room_to_js(&self, room: RowId, point: Point) -> JsResult<Owned> {
        let (names, (x, y)) = (&self.names, point.metres());
        let object =
            self.object_of_numbers(&[(names.x, x), (names.y, y), (names.room, room.key().0 as f64)])?;
        self.set_table(&object, room.table()).map(|()| object)
    }

    /// Reads a place in a room for the table of this shape. `None` if the value has another form.
    #[cold]
    pub(super) fn in_room(&self, shape: &Shape, value: &Js) -> JsResult<Option<Value>> {
        let names = &self.names;
        if self.rooms.is_empty() || !value.is_object() {
            return Ok(None);
        }
        let key = self.raw.get(value, names.room)?;
        if key.is_undefined() {
            return Ok(None);
        }
        let Some(point) = self.point_with(value, &[names.x, names.y, names.room, names.table])? else {
            return Ok(None);
        };
        let (key, given, title) = (self.key(&key)?, self.raw.get(value, names.table)?, &shape.title);
        let table = match (given.is_undefined(), &shape.rooms[..]) {
            (true, [only]) => *only,
            (true, []) => {
                return self.fail(&format!("a `{title}` is never in a room, since it has no .orIn()"));
            }
            (true, _) => {
                return self.fail(&format!(
                    "a `{title}` can be in rooms of several tables: say which, as in {{ in: key, table, x, y }}"
                ));
            }
            (false, _) => match self.table_among(&self.rooms, &given) {
                Some(table) => table,
                None => return self.fail("a place's `table` must be a room(...) that the game exports"),
            },
        };
        Ok(Some(Value::InRoom(RowId::new(table, key), point)))
    }

    /// Reads the centre of a search in the table of this shape.
    #[inline]
    pub fn location(&self, shape: &Shape, value: &Js) -> JsResult<Option<Location>> {
        if let Some(point) = self.point(value)? {
            return Ok(Some(point.into()));
        }
        Ok(match self.in_room(shape, value)? {
            Some(Value::InRoom(room, point)) => Some(Location { room: Some(room), point }),
            _ => None,
        })
    }
}
