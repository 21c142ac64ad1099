//! How a world's [`Phase`] is stored with its game.
//!
//! Outside `Playing`, the program's entry is a module that passes the game's exports on, and disarms those that must not run
//! in that phase. Servers of release 0.5 understand that form too, so every phase holds during an upgrade.

use super::{Program, pack, unpack};
use crate::module::Module;
use crate::stateless;
use zonedb_model::Phase;
use zonedb_model::schema::{Game, Schema};
use zonedb_model::ticks::Schedule;

/// No import can mean a file whose name begins with a slash.
const PAUSED_ENTRY: &str = "/paused.ts";
const MOVING_ENTRY: &str = "/at-rest.ts";
/// An empty module, which tells `Exported` from `Paused`.
const EXPORTED_MARK: &str = "/exported.ts";
/// What such an entry imports the game's own entry as.
const GAME: &str = "game";

const EXPORTED_REJECTION: &str = "this world has been exported for a move, and takes no more calls";

/// The phase of the world that runs this game.
pub fn phase_of(game: &Game) -> Phase {
    unpack(&game.program).map_or(Phase::Playing, |(program, _)| program.phase())
}

/// The same game for another phase.
pub fn with_phase(game: &Game, phase: Phase) -> Result<Game, String> {
    let ((mut program, lineage), mut schema) = (unpack(&game.program)?, game.schema.clone());
    program.modules.retain(|name, _| is_games_own(name));
    if !is_games_own(&program.entry) {
        program.entry =
            program.links.remove(&(program.entry, GAME.into())).ok_or("the game has no entry file")?;
    }
    if phase != Phase::Playing {
        let entry = if phase == Phase::Moving { MOVING_ENTRY } else { PAUSED_ENTRY };
        let module = |code| Module { code, marks: Vec::new() };
        let code = entry_code(&schema, phase, crate::has_default_export(game)?);
        program.modules.insert(entry.into(), stateless::enforce(entry, module(code))?);
        program
            .modules
            .extend((phase == Phase::Exported).then(|| (EXPORTED_MARK.into(), module(String::new()))));
        program
            .links
            .insert((entry.into(), GAME.into()), std::mem::replace(&mut program.entry, entry.into()));
    }
    if phase == Phase::Moving {
        // A zone may not meet this game before the next one is published.
        let mut history = schema.function_history().clone();
        let unspent =
            Vec::from_iter(start_hooks(&schema).filter(|it| !history.spent_hooks.contains(it)).cloned());
        history.spent_hooks.extend(unspent);
        schema.set_function_history(history);
    }
    Ok(Game { schema, program: pack(&program, lineage.as_ref()).into() })
}

fn entry_code(schema: &Schema, phase: Phase, has_default: bool) -> String {
    let mut code = format!("import * as game from '{GAME}';\nexport * from '{GAME}';\n");
    if has_default {
        code += &format!("export {{ default }} from '{GAME}';\n");
    }
    let (disarmed, run) = match phase {
        Phase::Moving => (Vec::from_iter(start_hooks(schema)), "() => {}".into()),
        Phase::Exported => (
            schema.calls.iter().map(|it| &it.name).collect(),
            format!("(ctx) => ctx.reject('{EXPORTED_REJECTION}')"),
        ),
        Phase::Playing | Phase::Paused => (Vec::new(), String::new()),
    };
    code.extend(disarmed.into_iter().map(|name| format!("game[{}].run = {run};\n", serde_json::json!(name))));
    code
}

fn start_hooks(schema: &Schema) -> impl Iterator<Item = &String> {
    schema.ticks().filter(|tick| tick.schedule == Schedule::ZoneStart).map(|hook| &hook.name)
}

/// Whether a module has come from the game's source.
pub(super) fn is_games_own(module: &str) -> bool {
    ![PAUSED_ENTRY, MOVING_ENTRY, EXPORTED_MARK].contains(&module)
}

impl Program {
    pub fn phase(&self) -> Phase {
        match &*self.entry {
            MOVING_ENTRY => Phase::Moving,
            PAUSED_ENTRY if self.modules.contains_key(EXPORTED_MARK) => Phase::Exported,
            PAUSED_ENTRY => Phase::Paused,
            _ => Phase::Playing,
        }
    }
}
