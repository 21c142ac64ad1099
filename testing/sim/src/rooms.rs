//! A game with rooms, its players' calls, and the checks that no search crosses a wall and that no row stays stranded.
//!
//! The clients' views follow their players in and out, and the checker judges those.

use crate::bot::anywhere;
use crate::dice::Dice;
use crate::game::Edition;
use crate::scenario::Scenario;
use std::sync::Arc;
use zonedb_format::log::{Cause, Change, Story, Txn};
use zonedb_format::request::Outcome;
use zonedb_model::schema::Game;
use zonedb_model::{ColumnId, FastMap, FastSet, RowId, ShardId, Value};
use zonedb_script::{Consent, Sources};

const WRONG_SEARCH: &str = "a search has crossed a wall, or missed a row";

/// Compiles the extended game with rooms. It follows the game without them, whose tables keep their ids.
pub fn compile(extended: String) -> Arc<Game> {
    let plain =
        zonedb_script::compile(&Sources::single(&extended), None).expect("the extended game compiles");
    let head = format!(
        "import {{ onEvict, room }} from 'zonedb';
         const WRONG_SEARCH = '{WRONG_SEARCH}';
         export const den = room({{ id: t.key() }}).size(100, 100);
         export const cellar = room({{ id: t.key() }}).size(100, 100);\n"
    );
    let mut source = head + &extended + include_str!("rooms.ts");
    for place in [
        "t.position().precision(0.01)",
        "t.positionOrOwner(player)",
        "chat = table({ id: t.key(), at: t.position()",
    ] {
        assert!(source.contains(place), "the extended game no longer has `{place}`");
        source = source.replace(place, &format!("{place}.orIn(den, cellar)"));
    }
    let game = zonedb_script::compile_with(&Sources::single(&source), Some(&plain), &Consent::default());
    game.expect("the game with rooms compiles").into()
}

/// About two calls in three have to do with rooms.
pub fn call(scenario: &Scenario, dice: &mut Dice) -> Option<(&'static str, Vec<Value>)> {
    if scenario.edition != Edition::Rooms {
        return None;
    }
    // A den with the most rats takes several turns to empty.
    let (den, rats) = (Value::Int(dice.roll(1..=4)), if dice.chance(0.02) { 600 } else { dice.roll(0..4) });
    match dice.roll(0..100) {
        0..10 => Some(("delve", vec![den, Value::Int(rats)])),
        10..13 => Some(("delve", vec![Value::Null, Value::Int(rats)])),
        13..22 => Some(("intrude", vec![den])),
        22..26 => Some(("burrow", vec![])),
        26..34 => Some(("sniff", vec![])),
        34..38 => Some(("rouse", vec![Value::Point(anywhere(scenario.grid, dice))])),
        38..70 => Some(("pace", vec![])),
        _ => None,
    }
}

/// What the logs have shown of rooms so far.
#[derive(Default)]
pub struct RoomTally {
    /// The room of each row that a shard holds, if it is in one.
    rooms: FastMap<(ShardId, RowId), RowId>,
    /// The rows that have no place, of which rooms are some.
    placeless: FastSet<RowId>,
    has_wrong_search: bool,
}

impl RoomTally {
    pub fn record(&mut self, shard: ShardId, txn: &Txn, story: &Story) {
        self.has_wrong_search |= matches!(&story.cause, Cause::Call { outcome: Outcome::Rejected(reason), .. } if reason == WRONG_SEARCH);
        for change in &txn.changes {
            let (id, cells) = match change {
                Change::Insert(row) | Change::Arrive(row) => (row.id, Some(&row.cells)),
                Change::Update { id, new, .. } if new.view().columns().contains(ColumnId::PLACE) => {
                    (*id, Some(new))
                }
                Change::Delete(_) | Change::Depart { .. } => (change.row(), None),
                _ => continue,
            };
            _ = match cells.and_then(|cells| cells.place().room()) {
                Some(room) => self.rooms.insert((shard, id), room),
                None => self.rooms.remove(&(shard, id)),
            };
            _ = match cells.filter(|cells| !cells.view().columns().contains(ColumnId::PLACE)) {
                Some(_) => self.placeless.insert(id),
                None => self.placeless.remove(&id),
            };
        }
    }

    /// Fails if a search has gone wrong, and while any row is in a room that does not exist.
    pub fn check(&self) -> Result<(), String> {
        if self.has_wrong_search {
            return Err(format!("{WRONG_SEARCH} (W3)"));
        }
        match self.rooms.iter().find(|(_, room)| !self.placeless.contains(room)) {
            Some(((shard, row), room)) => Err(format!("{row:?} in shard {shard} is stranded in {room:?}")),
            None => Ok(()),
        }
    }
}
