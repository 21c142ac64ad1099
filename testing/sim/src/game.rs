//! The games that are played, compiled once for all seeds and loaded once for each thread.

use crate::revisions::{GROWING, compile_sequence};
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock, OnceLock};
use zonedb_checker::with_loud_chat;
use zonedb_model::logic::{Entry, HandlerName, Host, Logic, RunError};
use zonedb_model::planted::Bug;
use zonedb_model::schema::Game;
use zonedb_model::{Cells, Value};
use zonedb_script::{DRIFTMERE, Sources};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edition {
    /// The checker knows its rules, and counts its gold and items.
    Driftmere,
    /// With `extension.ts`. The checker holds it only to what is true of every game.
    Extended,
    /// The extended game, in one of the sequences of `revisions`.
    Evolving(u8),
    /// The extended game with `ticking.ts`: ticks, repeating timers, a start hook and seeing over borders.
    Ticking,
    /// The extended game with `hoarding.ts`: rows that own too much to take along, and ask while they move.
    Hoarding,
    /// The extended game with `guarded.ts`: roles, an `onAdmit` hook, kicks and bans.
    Guarded,
    /// The extended game with `sharing.ts`: a shared table.
    Sharing,
    /// The extended game with `onAdmit`. Its second revision is the first with the other hooks.
    Admitting,
    /// The extended game with `migrating.ts`, whose tables change at each publish.
    Migrating,
    /// The extended game with `pausing.ts`, whose publishes pause it and take functions away.
    Pausing,
    /// The extended game with `rooms.ts`.
    Rooms,
    /// The extended game with `gems.ts`: rows that have owners of two tables.
    Gems,
    /// The extended game with `stealth.ts`: views whose centres and filters read columns.
    Stealth,
}

const HOOKS: &str = "
export const wake = onConnect(player, (ctx) => ctx.update(player, ctx.key, { hp: 100 }));
export const sleep = onDisconnect(player, (ctx) => ctx.update(player, ctx.key, { hp: 1 }));
";

const ADMISSION: &str = "
import { onAdmit } from 'zonedb';
export const door = onAdmit(player, () => {});
export const visit = table({ id: t.key(), player: t.key() });
";
/// Each that really runs inserts a row.
const RECORDED_HOOKS: &str = "
export const wake = onConnect(player, (ctx) => { ctx.insert(visit, { player: ctx.key }); });
export const sleep = onDisconnect(player, (ctx) => { ctx.insert(visit, { player: ctx.key }); });
";

/// The bugs that change what the compiler makes of a sequence of revisions.
const COMPILER_BUGS: [Bug; 2] = [Bug::NumberParametersByPosition, Bug::AcceptChangedAddress];

impl Edition {
    /// The revision to publish as this `game_version`. Unless the game evolves, every other one redefines the view
    /// and the city, and nothing else changes. An evolving game stays at its last revision.
    pub fn game(self, version: u64) -> &'static Arc<Game> {
        static PAIRS: LazyLock<[[Arc<Game>; 2]; 2]> = LazyLock::new(|| {
            [&with_loud_chat(DRIFTMERE), &(extended() + HOOKS)].map(|source| sources(source).map(compile))
        });
        type Sequences = [OnceLock<Vec<Arc<Game>>>; GROWING as usize + 1];
        static EVOLVING: LazyLock<[Sequences; COMPILER_BUGS.len() + 1]> = LazyLock::new(Default::default);
        static TICKING: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| sources(&(extended() + include_str!("ticking.ts"))).map(compile));
        static SHARING: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| sources(&(extended() + include_str!("sharing.ts"))).map(compile));
        static ADMITTING: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| ["", RECORDED_HOOKS].map(|hooks| compile(extended() + ADMISSION + hooks)));
        if self == Self::Admitting {
            return &ADMITTING[usize::from(version > 1)];
        }
        static MIGRATING: LazyLock<Vec<Arc<Game>>> =
            LazyLock::new(|| crate::migrating::compile_sequence(&extended()));
        if self == Self::Migrating {
            return &MIGRATING[(version as usize).clamp(1, MIGRATING.len()) - 1];
        }
        static PAUSING: LazyLock<Vec<Arc<Game>>> =
            LazyLock::new(|| crate::pausing::compile_sequence(&extended()));
        if self == Self::Pausing {
            return &PAUSING[(version as usize).clamp(1, PAUSING.len()) - 1];
        }
        static ROOMS: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| sources(&extended()).map(crate::rooms::compile));
        if self == Self::Rooms {
            return &ROOMS[usize::from(version.is_multiple_of(2))];
        }
        static STEALTH: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| sources(&(extended() + include_str!("stealth.ts"))).map(compile));
        if self == Self::Stealth {
            return &STEALTH[usize::from(version.is_multiple_of(2))];
        }
        static GEMS: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| sources(&(extended() + include_str!("gems.ts"))).map(compile));
        if self == Self::Gems {
            return &GEMS[usize::from(version.is_multiple_of(2))];
        }
        if self == Self::Sharing {
            return &SHARING[usize::from(version.is_multiple_of(2))];
        }
        static HOARDING: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| sources(&(extended() + include_str!("hoarding.ts"))).map(compile));
        if self == Self::Hoarding {
            return &HOARDING[usize::from(version.is_multiple_of(2))];
        }
        if self == Self::Ticking {
            return &TICKING[usize::from(version.is_multiple_of(2))];
        }
        static GUARDED: LazyLock<[Arc<Game>; 2]> =
            LazyLock::new(|| sources(&(extended() + HOOKS + include_str!("guarded.ts"))).map(compile));
        if self == Self::Guarded {
            return &GUARDED[usize::from(version.is_multiple_of(2))];
        }
        let Self::Evolving(sequence) = self else {
            return &PAIRS[usize::from(self == Self::Extended)][usize::from(version.is_multiple_of(2))];
        };
        let bug = COMPILER_BUGS.iter().position(|bug| bug.is_planted()).unwrap_or(COMPILER_BUGS.len());
        let games = EVOLVING[bug][usize::from(sequence)]
            .get_or_init(|| compile_sequence(&sources(&extended()), sequence));
        &games[(version as usize).clamp(1, games.len()) - 1]
    }
}

fn extended() -> String {
    [
        "import { event, onConnect, onDisconnect } from \"zonedb\";",
        &with_loud_chat(DRIFTMERE),
        include_str!("extension.ts"),
        include_str!("exchanges.ts"),
        include_str!("ordered.ts"),
    ]
    .concat()
}

/// The source as it is, and with other tables in the view and the city.
fn sources(source: &str) -> [String; 2] {
    let revised = source.replace("npc, prop, item, chat]", "npc, item, chat]");
    assert_ne!(source, revised, "Driftmere no longer has the list that a revision changes");
    [source.into(), revised]
}

fn compile(source: String) -> Arc<Game> {
    Arc::new(zonedb_script::compile(&Sources::single(&source), None).expect("the simulator's game compiles"))
}

/// Logic keeps nothing between runs, so one runtime can serve every node of every seed.
#[derive(Clone)]
struct Shared(Rc<RefCell<Box<dyn Logic>>>);

impl Logic for Shared {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        self.0.borrow_mut().run(entry, args, host)
    }

    fn accepts(&self, handler: &str, args: &Cells) -> bool {
        self.0.borrow().accepts(handler, args)
    }

    fn edition(&self) -> zonedb_model::logic::Edition {
        self.0.borrow().edition()
    }

    fn is_paused(&self) -> bool {
        self.0.borrow().is_paused()
    }

    fn is_exported(&self) -> bool {
        self.0.borrow().is_exported()
    }

    fn has_presence_hooks(&self) -> bool {
        self.0.borrow().has_presence_hooks()
    }

    fn handler_name(&self, name: &str, args: &Cells) -> HandlerName {
        self.0.borrow().handler_name(name, args)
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
