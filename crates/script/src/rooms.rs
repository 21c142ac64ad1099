//! What a game may declare about its rooms, and how a publish may change that.

use zonedb_model::query::{Centre, Operand, Scope};
use zonedb_model::rooms::{Contents, Rooms, SIDE_LIMIT_MM};
use zonedb_model::schema::{Schema, Type};
use zonedb_model::{ColumnId, Point, TableId};

/// Records a table's `onEvict` hook, once the table has been read.
pub(crate) fn add_hook(rooms: &mut Rooms, table: TableId) -> Result<(), String> {
    match rooms.contents.iter_mut().find(|contents| contents.table == table) {
        Some(Contents { has_evict_hook: true, .. }) => Err("a table has at most one onEvict".into()),
        Some(contents) => {
            contents.has_evict_hook = true;
            Ok(())
        }
        None => Err("it would never run, because its table's position has no .orIn()".into()),
    }
}

/// Refuses whatever a shard could not keep whole, and whatever would delete a player by mistake.
pub(crate) fn check(schema: &Schema) -> Result<(), String> {
    let Some(rooms) = schema.rooms() else { return Ok(()) };
    let table = |id: TableId| &schema.tables[usize::from(id.0)];
    let refuse = |id: TableId, why: &str| Err(format!("`{}`: {why}", table(id).name));
    for &(id, Point { x, y }) in &rooms.sizes {
        if table(id).column(ColumnId::PLACE).is_some() || table(id).is_event() || schema.is_shared(id) {
            return refuse(
                id,
                "a room never moves, so it has no t.position() or t.owner(): use t.point() or t.key()",
            );
        }
        if x.max(y) > SIDE_LIMIT_MM {
            return refuse(id, "a room is at most 100,000 metres wide and high: give it a smaller .size()");
        }
        if x.min(y) < 1 {
            return refuse(
                id,
                "a room needs a width and a height in metres, as in room({ ... }).size(200, 200)",
            );
        }
    }
    for &Contents { table: id, ref rooms, has_evict_hook } in &rooms.contents {
        let name = &table(id).name;
        if !table(id)
            .column(ColumnId::PLACE)
            .is_some_and(|it| matches!(it.kind, Type::Place { position: true, .. }))
        {
            return refuse(id, "only a t.position() or t.positionOrOwner() can have an .orIn()");
        }
        if rooms.is_empty() || !rooms.iter().all(|room| schema.is_room(*room)) {
            return refuse(id, ".orIn() takes one or more tables that room(...) has declared");
        }
        if has_evict_hook && table(id).is_event() {
            return refuse(id, "an event is never stored, so it has no onEvict");
        }
        if is_for_players(schema, id) && !has_evict_hook {
            return refuse(
                id,
                &format!(
                    "its rows are players, who would be deleted along with a room: export an \
                     onEvict({name}, (ctx) => ...) that moves the row out, or deletes it"
                ),
            );
        }
    }
    Ok(())
}

/// Whether a table's rows are accounts, or the characters through whose eyes they see.
fn is_for_players(schema: &Schema, id: TableId) -> bool {
    let mut selects = schema.queries.iter().flat_map(|query| &query.selects);
    schema.presence == Some(id)
        || schema.calls.iter().any(|call| call.table == id && call.key.is_none())
        || selects.any(|select| is_around_callers_row(&select.scope, id))
}

fn is_around_callers_row(scope: &Scope, id: TableId) -> bool {
    fn comes_from_caller(key: &Operand) -> bool {
        match key {
            Operand::Column { key, .. } => comes_from_caller(key),
            other => *other == Operand::Caller,
        }
    }
    match scope {
        Scope::Within { centre: Centre::Row { table, key }, .. } => *table == id && comes_from_caller(key),
        Scope::Ordered { scope, .. } => is_around_callers_row(scope, id),
        _ => false,
    }
}

/// Refuses a game under which a room's end would delete rows that it has moved out so far, unless `drops` names the hook.
pub(crate) fn check_lost_hooks(old: &Schema, new: &Schema, drops: &[String]) -> Result<(), String> {
    let has_lost_hook =
        |id| old.has_evict_hook(id) && !new.has_evict_hook(id) && !new.rooms_for(id).is_empty();
    let mut lost = new.declared_tables().filter(|table| has_lost_hook(table.id)).map(|table| &table.name);
    match lost.find(|name| !drops.contains(&format!("{name}.onEvict"))) {
        Some(name) => Err(format!(
            "the onEvict of `{name}` is gone, so each `{name}` would be deleted along with its room, with all that it \
             owns: keep exporting the hook, or run `zonedb publish --drop {name}.onEvict`"
        )),
        None => Ok(()),
    }
}

/// Whether a table's places may stop naming `named`, which the game drops. No row shows which events are under way.
pub(crate) fn is_given_up(new: &Schema, table: TableId, named: TableId, vacant: &[TableId]) -> bool {
    new.is_dropped(named) && vacant.contains(&named) && new.table(table).is_some_and(|it| !it.is_event())
}

/// How to give up a table that places name.
pub(crate) const HOW_TO_VACATE: &str = "To drop it, see that no row is there, publish the running game with --pause, run \
    `zonedb export`, and then publish this game with --drop";

/// Every stored place must stay valid, so rooms may only grow, and a table may only be allowed into more of them.
pub(crate) fn may_follow(old: &Schema, new: &Schema, vacant: &[TableId]) -> Result<(), String> {
    let name = |id: TableId| new.table(id).filter(|_| !new.is_dropped(id)).map(|table| &table.name);
    for contents in old.rooms().into_iter().flat_map(|rooms| &rooms.contents) {
        let Some(table) = name(contents.table) else { continue };
        for &room in contents.rooms.iter().filter(|it| !is_given_up(new, contents.table, **it, vacant)) {
            let (was, room_name) = (old.room_bounds(room), &old.tables[usize::from(room.0)].name);
            let is = new.room_bounds(room).filter(|_| new.rooms_for(contents.table).contains(&room));
            let Some((was, is)) = was.zip(is) else {
                return Err(format!(
                    "a `{table}` may still be in a `{room_name}`: keep that room, and keep it in the .orIn(). {HOW_TO_VACATE}"
                ));
            };
            if was.within(is) != was {
                let (width, height) = was.max.metres();
                return Err(format!(
                    "a `{room_name}` cannot shrink, since a `{table}` may be anywhere in it: keep its size at \
                     {width} by {height} metres or more"
                ));
            }
        }
    }
    Ok(())
}
