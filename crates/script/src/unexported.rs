//! Refuses a game that declares something and does not export it.
//!
//! Only a publish checks this, in a copy of the game that is then thrown away, so a stored game keeps running as it is.
//! TypeScript drops an import whose names are unused, and the file behind it then never runs. The copy runs such files too.

use crate::budget::LOAD_STEPS;
use crate::engine::{Engine, Inspection};
use crate::program::Program;
use crate::sources::{self, Sources};
use std::collections::BTreeSet;

/// The game has already loaded within `LOAD_STEPS`. The census adds steps, which must not be held against it.
const STEPS: i64 = 100 * LOAD_STEPS;

/// The error has the file and line of the declaration.
pub(crate) fn check(program: &Program, sources: &Sources) -> Result<(), String> {
    let written = |name: &str| imports(program, name, &sources.files[name]);
    // The path alone does not show a package's file, since `node_modules` may have only a link to it.
    let own = reached(program, |name| {
        let is_own = |(import, file): &(String, String)| {
            import.starts_with(['.', '/', '#']) && !file.contains("node_modules/")
        };
        written(name).into_iter().filter(is_own).collect()
    });
    let running = reached(program, |name| imports(program, name, &program.modules[name].code));
    let imported: BTreeSet<_> = own.iter().flat_map(|name| written(name)).map(|(_, file)| file).collect();
    let idle_files = Vec::from_iter(imported.difference(&running).cloned());
    let packages = Vec::from_iter(program.modules.keys().filter(|name| !own.contains(*name)));
    let prelude =
        format!("globalThis.__zonedb_census = {{ packages: {}, starred: [] }}", serde_json::json!(packages));
    let inspection = Inspection { prelude: &prelude, idle_files: &idle_files, has_long_stacks: true };
    Engine::start_with(noting_starred_files(program), Some(inspection), STEPS).map(drop)
}

/// A copy that gives the census the exports of each file which `export *` passes on to the entry file.
fn noting_starred_files(program: &Program) -> Program {
    let starred = |name: &str| {
        let resolve = |import: String| program.resolve(name, &import).map(|file| (import, file));
        Vec::from_iter(sources::starred_by(&program.modules[name].code).into_iter().filter_map(resolve))
    };
    let mut copy = program.clone();
    for name in reached(program, starred) {
        let code = &mut copy.modules.get_mut(&name).expect("it has been resolved").code;
        for (index, (import, _)) in starred(&name).into_iter().enumerate() {
            let (exports, import) = (format!("__zonedb_starred{index}"), serde_json::json!(import));
            *code +=
                &format!("\n;import * as {exports} from {import}; __zonedb_census.starred.push({exports});");
        }
    }
    copy
}

/// Each import in a file's text, with the file that it means.
fn imports(program: &Program, name: &str, text: &str) -> Vec<(String, String)> {
    let resolve = |import: String| program.resolve(name, &import).map(|file| (import, file));
    sources::imports_of(name, text).into_iter().filter_map(resolve).collect()
}

/// The entry file, and the files to which the imports that `follow` returns lead from there.
fn reached(program: &Program, follow: impl Fn(&str) -> Vec<(String, String)>) -> BTreeSet<String> {
    let (mut reached, mut unread) = (BTreeSet::new(), vec![program.entry.clone()]);
    while let Some(name) = unread.pop() {
        if reached.insert(name.clone()) {
            unread.extend(follow(&name).into_iter().map(|(_, file)| file));
        }
    }
    reached
}
