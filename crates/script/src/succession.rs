//! Decides whether a compiled game may take over a running world, for `zonedb publish`, `dev` and `test` alike.
//!
//! Compiling has already refused what the stored rows would not survive. These rules are about what is under way.

use crate::functions::{Lookalike, lookalikes};
use crate::{broken_handlers, removed_migrations};
use zonedb_model::TableId;
use zonedb_model::schema::{FunctionKind, Game};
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
    /// The handlers that may be broken, and the ticks, start hooks and migrations that are really new.
    Named { handlers: Vec<String>, ticks: Vec<String>, migrations: Vec<String> },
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
    let (lookalikes, lost_hook) = (lookalikes(old, new), lost_disconnect_hook(old, new));
    let (unpaired, late_hook) = (lost_connect_hook(old, new), late_connect_hook(old, new));
    match waivers {
        Waivers::Named { handlers, ticks, migrations } => {
            check_handlers(&broken, handlers)?;
            if let Some((name, harm)) = lost_hook.filter(|(name, _)| !handlers.contains(name)) {
                return Err(format!(
                    "the {harm}: keep exporting it, or publish with --break-handlers {name}"
                ));
            }
            if let Some(harm) = unpaired {
                return Err(format!(
                    "the {harm}: keep exporting it, with an empty function if it has no work left"
                ));
            }
            if let Some((name, harm)) = late_hook.filter(|(name, _)| !handlers.contains(name)) {
                return Err(format!(
                    "the {harm}. If that does no harm, or nobody is online, publish with --break-handlers {name}"
                ));
            }
            check_lookalikes(&lookalikes, ticks, migrations)?;
        }
        Waivers::All => {
            warnings.extend(broken.iter().map(|(name, why)| {
                format!("Messages and timers under way may become dead letters at `{name}`: {why}")
            }));
            warnings.extend(lost_hook.into_iter().chain(late_hook).map(|(_, harm)| format!("The {harm}")));
            warnings.extend(unpaired.map(|harm| format!("The {harm}")));
            warnings.extend(lookalikes.iter().map(|Lookalike { added, former, .. }| {
                format!(
                    "The {} `{}` may repeat what `{former}` has done",
                    wording(added.kind).noun,
                    added.name
                )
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

/// The name of an `onDisconnect` that those who are online would never get, with a sentence that says so.
fn lost_disconnect_hook(old: &Game, new: &Game) -> Option<(String, String)> {
    let hook = |game| crate::examine(game).ok()?.disconnect;
    let table = old.schema.presence.filter(|table| !new.schema.is_dropped(*table))?;
    let name = hook(old).filter(|_| new.schema.presence != Some(table) || hook(new).is_none())?;
    let table = &old.schema.table(table)?.name;
    let harm = format!(
        "players who are online would never get `{name}`, since `{table}` would have no onDisconnect"
    );
    Some((name, harm))
}

/// A sentence that names an `onConnect` which goes while its table keeps an `onDisconnect`.
fn lost_connect_hook(old: &Game, new: &Game) -> Option<String> {
    old.schema.presence.filter(|table| new.schema.presence == Some(*table))?;
    crate::examine(new).ok().filter(|it| it.connect.is_none())?.disconnect?;
    let name = crate::examine(old).ok()?.connect?;
    Some(format!("players who connect would get onDisconnect without the onConnect `{name}`"))
}

/// The name of a new `onConnect` that would not run for those who are owed an `onDisconnect`, with a sentence that says so.
fn late_connect_hook(old: &Game, new: &Game) -> Option<(String, String)> {
    old.schema.presence.filter(|table| new.schema.presence == Some(*table))?;
    crate::examine(old).ok().filter(|it| it.connect.is_none())?.disconnect?;
    let name = crate::examine(new).ok().filter(|it| it.disconnect.is_some())?.connect?;
    let harm = format!("players who are online would get onDisconnect without the new onConnect `{name}`");
    Some((name, harm))
}

/// Zones and rows record by name what they have had, so a renamed function would do its work again.
fn check_lookalikes(lookalikes: &[Lookalike], ticks: &[String], migrations: &[String]) -> Result<(), String> {
    let refusal = |Lookalike { added, former, is_rewritten }: &Lookalike| {
        let (name, Wording { noun, risk, flag }) = (&added.name, wording(added.kind));
        let named = if matches!(added.kind, FunctionKind::Migration(_)) { migrations } else { ticks };
        (!named.contains(name)).then(|| {
            if former == name {
                return format!(
                    "the {noun} `{name}` ran before this world was moved, and {risk}: leave it out. If the rows that \
                     have been made here need it, publish with {flag} {name}"
                );
            }
            let fate = if *is_rewritten { "has been rewritten" } else { "is gone" };
            format!(
                "the {noun} `{former}` {fate} and `{name}` is new. If that is a rename, {risk}: keep the name. If it is \
                 meant to run now, publish with {flag} {name}"
            )
        })
    };
    let refusals = Vec::from_iter(lookalikes.iter().filter_map(refusal));
    if refusals.is_empty() { Ok(()) } else { Err(refusals.join("\n")) }
}

/// How to speak of one kind of function.
struct Wording {
    noun: &'static str,
    risk: &'static str,
    flag: &'static str,
}

fn wording(kind: FunctionKind) -> Wording {
    let (noun, risk, flag) = match kind {
        FunctionKind::Tick => ("tick", "its work could be done twice in the current period", "--new-ticks"),
        FunctionKind::StartHook => ("start hook", "it would run again in every zone", "--new-ticks"),
        FunctionKind::Migration(_) => ("migration", "it would run again on every row", "--new-migrations"),
    };
    Wording { noun, risk, flag }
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
