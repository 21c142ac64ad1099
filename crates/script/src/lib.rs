//! Runs a game's TypeScript.

mod migrate;
mod sources;
mod strip;

pub use migrate::may_follow;
pub use sources::Sources;
use zonedb_model::logic::Logic;
use zonedb_model::schema::{Game, Schema};

/// The example game's source.
pub const DRIFTMERE: &str = include_str!("../../../games/driftmere/index.ts");

/// The example game, compiled for a new world.
pub fn driftmere() -> Game {
    compile(&Sources::single(DRIFTMERE), None).expect("Driftmere compiles")
}

/// Compiles a game that may follow `previous`. The error is for the game's developer.
pub fn compile(_sources: &Sources, _previous: Option<&Schema>) -> Result<Game, String> {
    todo!()
}

/// Loads a game for this thread.
pub fn load(_game: &Game) -> Result<Box<dyn Logic>, String> {
    todo!()
}
