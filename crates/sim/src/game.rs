//! The games that are played, compiled once for all seeds and loaded once for each thread.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use zonedb_model::logic::{Entry, Host, Logic};
use zonedb_model::schema::Game;
use zonedb_model::{Cells, Value};
use zonedb_script::{DRIFTMERE, Sources};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edition {
    /// The checker knows its rules, and counts its gold and items.
    Driftmere,
    /// With `extension.ts`. The checker holds it only to what is true of every game.
    Extended,
}

impl Edition {
    /// The revision to publish as this `game_version`. Every other one redefines the view and the city.
    pub fn game(self, version: u64) -> &'static Arc<Game> {
        static GAMES: LazyLock<[[Arc<Game>; 2]; 2]> = LazyLock::new(|| {
            let hooks = "import { onConnect, onDisconnect } from \"zonedb\";";
            [revisions(DRIFTMERE), revisions(&[hooks, DRIFTMERE, include_str!("extension.ts")].concat())]
        });
        &GAMES[self as usize][usize::from(version.is_multiple_of(2))]
    }
}

fn revisions(source: &str) -> [Arc<Game>; 2] {
    let revised = source.replace("npc, prop, item, chat]", "npc, item, chat]");
    assert_ne!(source, revised, "Driftmere no longer has the list that a revision changes");
    [source, &revised].map(|source| {
        Arc::new(
            zonedb_script::compile(&Sources::single(source), None).expect("the simulator's game compiles"),
        )
    })
}

/// Logic keeps nothing between runs, so one runtime can serve every node of every seed.
#[derive(Clone)]
struct Shared(Rc<RefCell<Box<dyn Logic>>>);

impl Logic for Shared {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, String> {
        self.0.borrow_mut().run(entry, args, host)
    }
}

thread_local! {
    static LOADED: RefCell<Vec<(bytes::Bytes, Shared)>> = const { RefCell::new(Vec::new()) };
}

pub fn load(game: &Game) -> Result<Box<dyn Logic>, String> {
    LOADED.with_borrow_mut(|loaded| {
        let index = loaded.iter().position(|(program, _)| *program == game.program).unwrap_or(loaded.len());
        if index == loaded.len() {
            loaded.push((game.program.clone(), Shared(Rc::new(RefCell::new(zonedb_script::load(game)?)))));
        }
        Ok(Box::new(loaded[index].1.clone()) as _)
    })
}

/// After a panic, which may have left a runtime in the middle of a run.
pub fn unload() {
    LOADED.take();
}
