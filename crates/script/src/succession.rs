//! Decides whether a compiled game may take over a running world, for `zonedb publish`, `dev` and `test` alike.
//!
//! Compiling has already refused what the stored rows would not survive. These rules are about what is under way.

use crate::{broken_handlers, removed_migrations};
use zonedb_model::TableId;
use zonedb_model::schema::Game;
use zonedb_model::ticks::{Schedule, TickDef};

/// What the rules need to know of the running world.
pub struct World {
    /// The tables in which some row may lack a migration.
    pub tables_behind: Vec<TableId>,
    /// Whether the shared tables have had their first version.
    pub has_shared_rows: bool,
}

/// The risks that the operator accepts.
pub enum Waivers {
    /// The handlers that may be broken, and the new ticks that may run at once.
    Named { handlers: Vec<String>, ticks: Vec<String> },
    /// All that could be named, each with a warning.
    All,
}

/// Returns warnings if `new`, which was compiled against `old`, may be published. The error says what to do instead.
pub fn check_succession(
    old: &Game,
    new: &Game,
    world: &World,
    waivers: &Waivers,
) -> Result<Vec<String>, String> {
    let (broken, mut warnings) = (broken_handlers(old, new), Vec::new());
    match waivers {
        Waivers::Named { handlers, ticks } => {
            check_handlers(&broken, handlers)?;
            check_ticks(old, new, ticks)?;
        }
        Waivers::All => {
            warnings.extend(broken.iter().map(|(name, why)| {
                format!("Messages and timers under way may become dead letters at `{name}`: {why}")
            }));
            warnings.extend(renamed_tick(old, new, &[]).map(|(removed, added)| {
                format!("The tick `{added}` may repeat what `{removed}` has done in the current period")
            }));
        }
    }
    check_start_hooks(old, new, world)?;
    check_removed_migrations(old, new, world)?;
    Ok(warnings)
}

fn check_handlers(broken: &[(String, String)], allowed: &[String]) -> Result<(), String> {
    let Some((name, why)) = broken.iter().find(|(name, _)| !allowed.contains(name)) else { return Ok(()) };
    Err(format!(
        "messages and timers that are under way may become dead letters at the handler `{name}`: {why}. Keep it as it was, and \
         add another. Once nothing sends to it and its timers have fired, publish with --break-handlers {name}"
    ))
}

/// A zone knows a tick by its name, and would run a renamed one twice in one period.
fn check_ticks(old: &Game, new: &Game, allowed: &[String]) -> Result<(), String> {
    let Some((removed, added)) = renamed_tick(old, new, allowed) else { return Ok(()) };
    Err(format!(
        "the tick `{removed}` is gone and `{added}` is new. If that is a rename, its work would be done twice in the \
         current period: keep the name, or add `{added}` once that period is over. If it may run at once, publish \
         with --new-ticks {added}"
    ))
}

/// A tick that is gone, with a new one that `allowed` does not name.
fn renamed_tick<'a>(old: &'a Game, new: &'a Game, allowed: &[String]) -> Option<(&'a String, &'a String)> {
    let names = |game: &'a Game| {
        game.schema.ticks().filter(|it| it.schedule != Schedule::ZoneStart).map(|it| &it.name)
    };
    let only_in = |game, other| names(game).filter(move |name| names(other).all(|other| other != *name));
    only_in(old, new).next().zip(only_in(new, old).find(|name| !allowed.contains(name)))
}

/// A start hook runs once, and waits only for the first version of all shared tables. Nothing says beforehand which it reads.
fn check_start_hooks(old: &Game, new: &Game, world: &World) -> Result<(), String> {
    let is_new =
        |it: &&TickDef| it.schedule == Schedule::ZoneStart && old.schema.ticks().all(|had| had != *it);
    let table =
        new.schema.declared_tables().find(|it| new.schema.is_shared(it.id) && !old.schema.is_shared(it.id));
    match new.schema.ticks().find(is_new).zip(table) {
        Some((hook, table)) if world.has_shared_rows => Err(format!(
            "the start hook `{}` would run before the new shared table `{}` can be filled, and never again: publish the \
             table without the hook, fill it, and then publish the hook",
            hook.name, table.name
        )),
        _ => Ok(()),
    }
}

fn check_removed_migrations(old: &Game, new: &Game, world: &World) -> Result<(), String> {
    match removed_migrations(old, new).iter().find(|(table, _)| world.tables_behind.contains(table)) {
        Some((_, name)) => Err(format!(
            "some rows may still need the migration `{name}`: keep exporting it until `zonedb status` shows every \
             shard's writer and no rows to migrate"
        )),
        None => Ok(()),
    }
}
