//! Runs a game's TypeScript, and knows nothing of shards, logs or any particular game.
//!
//! [`compile`] strips the types, runs the module once to learn what it declares, and packs both into a
//! [`Game`]. [`load`] runs it again in one QuickJS context, which then serves every shard of a thread.
//! Whatever a run does, the next finds the context as it was: see `stateless` and `js/sandbox.js`.
//! A run's work is counted, never timed: see `budget`.

mod budget;
mod context;
mod convert;
mod declare;
mod engine;
mod migrate;
mod program;
mod queries;
mod runtime;
mod sources;
mod stateless;
mod strip;

pub use migrate::may_follow;
pub use sources::Sources;
pub use strip::to_javascript;

use engine::Engine;
use program::Program;
use zonedb_model::logic::Logic;
use zonedb_model::schema::{Game, Schema};

/// The example game's source.
pub const DRIFTMERE: &str = include_str!("../../../games/driftmere/index.ts");

/// The types of the module `zonedb`, for editors.
pub const TYPES: &str = include_str!("../js/zonedb.d.ts");

/// The example game, compiled for a new world.
pub fn driftmere() -> Game {
    compile(&Sources::single(DRIFTMERE), None).expect("Driftmere compiles")
}

/// Compiles a game that may follow `previous`, whose tables and columns keep their ids. The error is
/// for the game's developer.
pub fn compile(sources: &Sources, previous: Option<&Schema>) -> Result<Game, String> {
    let program = Program::build(sources)?;
    let packed = postcard::to_stdvec(&program).expect("a program is plain data");
    let declared = declare::read(&Engine::start(program)?.description, previous)?;
    if let Some(previous) = previous {
        may_follow(previous, &declared.schema)?;
    }
    Ok(Game { schema: declared.schema, program: packed.into() })
}

/// Loads a game for this thread.
pub fn load(game: &Game) -> Result<Box<dyn Logic>, String> {
    let program = postcard::from_bytes(&game.program)
        .map_err(|_| "the game was not compiled by this version of zonedb: publish it again")?;
    let engine = Engine::start(program)?;
    let declared = declare::read(&engine.description, Some(&game.schema))?;
    if declared.schema != game.schema {
        return Err("the game's program does not declare the schema that came with it".into());
    }
    Ok(Box::new(runtime::Runtime::new(engine, &declared).map_err(|error| error.to_string())?))
}
