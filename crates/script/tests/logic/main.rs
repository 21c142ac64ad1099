//! Games as their developers write them, good and bad, through the crate's public functions.

mod access;
mod bad_logic;
mod compound;
mod conditions;
mod context;
mod dates;
mod declarations;
mod driftmere;
mod events;
mod evolution;
mod functions;
mod ignored;
mod imports;
mod language;
mod leaks;
mod like_node;
mod loading;
mod no_state;
mod ordered;
mod owners;
mod phases;
mod placeholders;
mod requests;
mod rooms;
mod secrets;
mod shared;
mod signatures;
mod soundness;
mod stopping;
mod stored;
mod unexported;
mod values;
mod zone;

use zone::Zone;
use zonedb_model::logic::{Entry, Logic};
use zonedb_model::schema::Game;
use zonedb_model::{Cells, Key, RowId, TableId, Value};
use zonedb_script::Sources;

/// Takes one line, so what follows it starts on line 2.
const HEAD: &str = "import { table, t, call, handler, query, onConnect, onDisconnect } from 'zonedb'; \
    export const hero = table({ id: t.key(), at: t.position(), level: t.u8().default(1).indexed(), name: t.string().optional() });\n";

fn compile(text: &str, previous: Option<&Game>) -> Result<Game, String> {
    zonedb_script::compile(&Sources::single(&format!("{HEAD}{text}")), previous)
}

#[track_caller]
fn assert_says<T>(result: Result<T, String>, words: &[&str]) {
    let Err(error) = result else { panic!("no error, though one should say {words:?}") };
    assert!(words.iter().all(|word| error.contains(word)), "{error:?} does not say {words:?}");
}

struct World {
    logic: Box<dyn Logic>,
    zone: Zone,
}

impl World {
    fn of(game: &Game) -> Self {
        Self { logic: zonedb_script::load(game).unwrap(), zone: Zone::default() }
    }

    #[track_caller]
    fn new(text: &str) -> Self {
        Self::of(&compile(text, None).unwrap())
    }

    /// Undoes a rejected run, as a shard does. The error is what the game's developer is told.
    fn run(&mut self, row: RowId, entry: Entry, args: &Cells) -> Result<Value, String> {
        self.zone.row = row;
        let before = self.zone.clone();
        self.logic
            .run(entry, args, &mut self.zone)
            .map_err(|error| error.reason)
            .map_err(|rejection| std::mem::replace(&mut self.zone, before).details.unwrap_or(rejection))
    }

    fn call(&mut self, name: &str, args: impl IntoIterator<Item = Value>) -> Result<Value, String> {
        self.run(RowId::new(TableId(0), Key(1)), Entry::Call(name), &Cells::numbered(args))
    }
}
