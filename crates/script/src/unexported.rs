//! Refuses a game that declares something and does not export it.
//!
//! Only a publish checks this, in a copy of the game that is then thrown away, so a stored game keeps running as it is.
//! TypeScript drops an import whose names are unused, and the file behind it then never runs. The copy runs such files too.

use crate::budget::LOAD_STEPS;
use crate::engine::{Engine, Inspection};
use crate::program::Program;
use crate::sources;
use std::collections::BTreeSet;

/// The game has already loaded within `LOAD_STEPS`. The census adds steps, which must not be held against it.
const STEPS: i64 = 100 * LOAD_STEPS;

/// The error has the file and line of the declaration.
pub(crate) fn check(program: &Program) -> Result<(), String> {
    let inspection =
        Inspection { prelude: "globalThis.__zonedb_census = true", idle_files: &idle_files(program) };
    Engine::start_with(program.clone(), Some(inspection), STEPS).map(drop)
}

/// The game's own files that no import leads to, once the types are gone.
fn idle_files(program: &Program) -> Vec<String> {
    let (mut reached, mut unread) = (BTreeSet::new(), vec![program.entry.clone()]);
    while let Some(name) = unread.pop() {
        if let Some(module) = program.modules.get(&name).filter(|_| reached.insert(name.clone())) {
            let imports = sources::imports_of(&name, &module.code);
            unread.extend(imports.iter().filter_map(|import| program.resolve(&name, import)));
        }
    }
    let is_idle = |name: &&String| !reached.contains(*name) && !name.contains("node_modules/");
    program.modules.keys().filter(is_idle).cloned().collect()
}
