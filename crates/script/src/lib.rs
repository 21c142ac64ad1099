//! Runs a game's TypeScript, and knows nothing of shards, logs or any particular game.
//!
//! [`compile`] strips the types, runs the module once to learn what it declares, and packs both into a
//! [`Game`]. [`load`] runs it again in one QuickJS context, which then serves every shard of a thread.
//! Whatever a run does, the next finds the context as it was: see `stateless` and `js/sandbox.js`.
//! A run's work is counted, and timed only as a last resort: see `budget`. One that does not stop when its
//! budget is spent is abandoned, and the engine's memory is restored: see `guard` and `arena`.

mod arena;
mod budget;
mod callees;
mod compound;
mod context;
mod convert;
mod copies;
mod declare;
mod duplicates;
mod engine;
mod evolution;
mod exceptions;
mod failure;
mod follow_ups;
mod functions;
mod glances;
mod guard;
mod heap;
mod hidden_columns;
mod js;
mod loading;
mod migrate;
mod module;
mod probe;
mod program;
mod queries;
mod raw;
mod rooms;
mod rounding;
mod runtime;
mod shared;
mod signatures;
mod soundness;
mod sources;
mod stateless;
mod strip;
mod succession;
mod typescript;
mod unexported;
mod verdicts;
mod watchdog;

pub use budget::TimeLimit;
pub use functions::functions_of;
pub use loading::begin_loading;
pub use migrate::may_follow;
pub use program::{Bundle, code_checksum, phase_of, with_edition, with_phase};
pub use runtime::Observer;
pub use signatures::Signatures;
pub use sources::{Sources, read_text};
pub use strip::to_javascript;
pub use succession::{Waivers, World, check_succession};
pub use watchdog::clock_of_this_thread;

use declare::Purpose;
use engine::{Engine, Inspection};
use program::{Lineage, Program};
use std::collections::BTreeMap;
use zonedb_model::TableId;
use zonedb_model::logic::Logic;
use zonedb_model::schema::{Field, Game};

/// The example game's source.
pub const DRIFTMERE: &str = include_str!("../../../games/driftmere/index.ts");

/// The types of the module `zonedb`, for editors.
pub const TYPES: &str = include_str!("../js/zonedb.d.ts");

/// The JavaScript of the module `zonedb`.
pub const LIBRARY: &str = include_str!("../js/zonedb.js");
/// A function that takes `{ now }`, and makes `Date` read that clock and take local time for UTC.
pub const DATES: &str = include_str!("../js/dates.js");
/// A function that takes `{}`, and makes the built-ins refuse locales and their options. It must run after [`DATES`].
pub const LOCALES: &str = include_str!("../js/locales.js");

/// The example game, compiled for a new world.
pub fn driftmere() -> Game {
    compile(&Sources::single(DRIFTMERE), None).expect("Driftmere compiles")
}

/// Compiles a game that may follow `previous`, whose tables, columns and parameters keep their ids. The error is
/// for the game's developer.
pub fn compile(sources: &Sources, previous: Option<&Game>) -> Result<Game, String> {
    compile_with(sources, previous, &Consent::default())
}

/// What the operator has said of a publish, without which it would be refused.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    /// The tables, as `table.column` the columns, and as `table.onEvict` the hooks, that the game may lack.
    pub drops: Vec<String>,
    /// The migrations that the world has had, and that are not meant to run again.
    pub spent: Vec<String>,
    /// The tables of owners and rooms that no place names, in a world that stands still. A table may lose these.
    pub vacant: Vec<TableId>,
}

/// The same as [`compile`], with the operator's consent to some changes.
pub fn compile_with(sources: &Sources, previous: Option<&Game>, consent: &Consent) -> Result<Game, String> {
    let game = compile_with_any_filters(sources, previous, consent)?;
    hidden_columns::check(&game.schema)?;
    Ok(game)
}

/// The same, even if a filter gives a hidden column away. Tests need that, since stored games may have such filters.
pub fn compile_with_any_filters(
    sources: &Sources,
    previous: Option<&Game>,
    consent: &Consent,
) -> Result<Game, String> {
    let none = Game::default();
    let previous = previous.unwrap_or(&none);
    let program = Program::build(sources)?;
    let lineage = lineage_of(previous);
    let description = Engine::start(program.clone())?.description.clone();
    probe::check_queries(sources)?;
    let old = examine(previous).ok();
    let aliases = old.as_ref().map(functions::synonyms).unwrap_or_default();
    let mut declared =
        declare::read(&description, &previous.schema, &aliases, lineage.signatures, Purpose::Publish)?;
    if lineage.has_rounded_floats {
        rounding::keep_column_defaults(&mut declared.schema, &mut declared.exact_defaults, &previous.schema);
    }
    evolution::record(&mut declared, &previous.schema, &consent.drops)?;
    let before = functions::exported(old.as_ref(), &previous.schema);
    evolution::check_spent_migrations(&declared, &previous.schema, &consent.spent, &before)?;
    may_follow(&previous.schema, &declared.schema, &consent.vacant)?;
    soundness::check(&declared, &previous.schema)?;
    unexported::check(&program, sources)?;
    rooms::check_lost_hooks(&previous.schema, &declared.schema, &consent.drops)?;
    if let Some(old) = old {
        introduce_handlers(&mut declared, &old);
        follow_ups::record_removals(&old, &mut declared)?;
    }
    declared.schema.keep_removed_calls(&previous.schema);
    declared.schema.set_function_history(functions::history(&declared, &previous.schema, before));
    let lineage = Lineage { signatures: declared.signatures, ..lineage };
    Ok(Game { schema: declared.schema, program: program::pack(&program, Some(&lineage)).into() })
}

/// A handler's newest name is the one that was added last, even if some earlier game had it too.
fn introduce_handlers(declared: &mut declare::Declared, old: &declare::Declared) {
    let was_exported = |name: &str| old.handlers.iter().any(|old| old.name == name && !old.is_alias());
    for handler in declared.handlers.iter().filter(|new| !new.is_alias() && !was_exported(&new.name)) {
        declared.signatures.introduce_handler(&handler.name);
    }
}

fn lineage_of(game: &Game) -> Lineage {
    if let Ok((_, Some(lineage))) = program::unpack(&game.program) {
        return lineage;
    }
    // A schema does not list handlers, so only running the game finds their parameters.
    let signatures = examine(game).map_or_else(|_| Signatures::of(game), |declared| declared.signatures);
    Lineage { signatures, has_rounded_floats: !game.program.is_empty() }
}

/// What a game has for the work that is stored beside its rows. Its schema does not say that.
#[derive(Default)]
pub struct Handlers {
    /// The parameters of each handler that a timer can run, by each of its names. Requests count, since a handler keeps its
    /// timers when it becomes one.
    pub params: BTreeMap<String, Vec<Field>>,
    /// The names that renamed handlers have given up, each with a present one.
    pub aliases: BTreeMap<String, String>,
    pub has_disconnect: bool,
}

impl Handlers {
    /// A game that cannot be run has no handlers, and may have the hook.
    pub fn of(game: &Game) -> Self {
        let Ok(declared) = examine(game) else { return Self { has_disconnect: true, ..Self::default() } };
        let params = declared.handlers.into_iter().map(|it| (it.name, it.params)).collect();
        let aliases = game.schema.function_history().handler_aliases.iter().cloned().collect();
        Self { params, aliases, has_disconnect: declared.disconnect.is_some() }
    }
}

/// The handlers of `old` that `new` would fail or misread the messages and timers of, each with why.
pub fn broken_handlers(old: &Game, new: &Game) -> Vec<(String, String)> {
    let Ok(new) = examine(new) else { return Vec::new() };
    let old = match (examine(old), program::unpack(&old.program)) {
        (Ok(old), _) => old,
        (Err(why), Ok((_, None))) => {
            let why = format!(
                "its arguments are misread unless its parameters are the running game's, in the same order, and that game \
                 cannot be run to compare them: {why}"
            );
            let at_risk = new.handlers.into_iter().filter(|handler| !handler.params.is_empty());
            return at_risk.map(|handler| (handler.name, why.clone())).collect();
        }
        // There is nothing to compare with before the first game, or if another version of zonedb compiled it.
        (Err(_), _) => return Vec::new(),
    };
    let reused = functions::reused_aliases(&old, &new);
    let check = |old: declare::Handler| {
        let new = new.handlers.iter().find(|new| new.name == old.name);
        // A former name breaks along with the present one, unless another handler takes it.
        let is_judged = !old.is_alias() || new.is_some_and(|new| !new.is_alias());
        let why = migrate::handler_may_follow(&old, new).err().filter(|_| is_judged)?;
        Some((old.name, why))
    };
    let changed = old.handlers.into_iter().filter(|old| reused.iter().all(|(name, _)| *name != old.name));
    reused.iter().cloned().chain(changed.filter_map(check)).collect()
}

/// The migrations that `old` exports and `new` lacks, each with its table. A row that still needs one could not be read.
pub fn removed_migrations(old: &Game, new: &Game) -> Vec<(TableId, String)> {
    let exported = |game: &Game| {
        let has_any = game.schema.evolutions().any(|evolution| !evolution.revisions.is_empty());
        has_any.then(|| examine(game).ok()).flatten().map(|declared| declared.migrations).unwrap_or_default()
    };
    let (mut removed, kept) = (Vec::from_iter(exported(old).into_keys()), exported(new));
    removed.retain(|removed @ (table, name)| {
        let revisions = new.schema.evolution(*table).into_iter().flat_map(|evolution| &evolution.revisions);
        !kept.contains_key(removed) && revisions.flat_map(|it| &it.migration).any(|it| it.name == *name)
    });
    removed
}

/// Loads a game for this thread. Nothing but its inputs decides what a run does.
pub fn load(game: &Game) -> Result<Box<dyn Logic>, String> {
    load_within(game, None)
}

/// The same, but that a run is also rejected if it takes too long. Replicas copy effects, so they need not agree on that.
pub fn load_within(game: &Game, time_limit: Option<TimeLimit>) -> Result<Box<dyn Logic>, String> {
    let (engine, declared) = start(game)?;
    Ok(Box::new(runtime::Runtime::new(engine, &declared, time_limit)?))
}

/// The same as [`load_within`], and tells `observer` of each run that fails in any way but `ctx.reject`.
pub fn load_observed(
    game: &Game,
    time_limit: Option<TimeLimit>,
    observer: Observer,
) -> Result<Box<dyn Logic>, String> {
    let (engine, declared) = start(game)?;
    let mut runtime = runtime::Runtime::new(engine, &declared, time_limit)?;
    runtime.observer = Some(observer);
    Ok(Box::new(runtime))
}

fn start(game: &Game) -> Result<(Engine, declare::Declared), String> {
    start_within(game, budget::LOAD_STEPS)
}

/// What a game declares. It is not sealed, so this also reads a stored game that may no longer run.
fn examine(game: &Game) -> Result<declare::Declared, String> {
    start_with(game, Some(Inspection::default()), budget::LOAD_STEPS).map(|(_, declared)| declared)
}

fn has_default_export(game: &Game) -> Result<bool, String> {
    let (engine, _) = start_with(game, Some(Inspection::default()), budget::LOAD_STEPS)?;
    engine.prepare(budget::LOAD_STEPS, || engine.exports.contains_key("default"))
}

fn start_within(game: &Game, steps: i64) -> Result<(Engine, declare::Declared), String> {
    start_with(game, None, steps)
}

fn start_with(
    game: &Game,
    inspection: Option<Inspection>,
    steps: i64,
) -> Result<(Engine, declare::Declared), String> {
    let (program, lineage) = program::unpack(&game.program)?;
    let engine = Engine::start_with(program, inspection, steps).map_err(|why| match lineage {
        Some(_) => why,
        None => format!("{why} (release 0.1 compiled this game: correct it, and publish it again)"),
    })?;
    let has_rounded_floats = lineage.as_ref().map(|lineage| lineage.has_rounded_floats);
    let signatures = lineage.unwrap_or_default().signatures;
    let aliases = &game.schema.function_history().handler_aliases;
    let mut declared = declare::read(&engine.description, &game.schema, aliases, signatures, Purpose::Load)?;
    match has_rounded_floats {
        None => rounding::keep_constants(&mut declared.schema, &game.schema),
        Some(true) => {
            rounding::keep_column_defaults(&mut declared.schema, &mut declared.exact_defaults, &game.schema)
        }
        Some(false) => {}
    }
    evolution::recall(&mut declared.schema, &game.schema);
    declared.schema.keep_removed_calls(&game.schema);
    declared.schema.set_function_history(game.schema.function_history().clone());
    if declared.schema != game.schema {
        return Err("the game's program does not declare the schema that came with it".into());
    }
    Ok((engine, declared))
}
