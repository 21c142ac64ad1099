//! Follows a world's functions from game to game, and finds those that may only have been renamed.

use crate::declare::{Declared, Handler};
use crate::evolution::has_had;
use zonedb_model::schema::{Function, FunctionHistory, FunctionKind, Game, Schema};
use zonedb_model::ticks::TickDef;

/// How many of a function's earlier texts the history has. It travels in the cluster's map.
const TEXTS_KEPT: usize = 8;

/// The ticks, start hooks and migrations that a game exports.
pub fn functions_of(game: &Game) -> Vec<Function> {
    exported(crate::examine(game).ok().as_ref(), &game.schema)
}

/// `declared` is `None` for a game that can no longer be run.
pub(crate) fn exported(declared: Option<&Declared>, schema: &Schema) -> Vec<Function> {
    declared.map_or_else(|| schema.ticks().map(Function::of_tick).collect(), |it| it.functions.clone())
}

/// The history of a game that follows `previous`, which exports the functions `before`.
pub(crate) fn history(new: &Declared, previous: &Schema, before: Vec<Function>) -> FunctionHistory {
    let mut history = previous.function_history().clone();
    let aliases = new.handlers.iter().filter(|handler| handler.is_alias());
    // An alias outlasts the games that lack its handler, since a rollback may bring that back.
    history.handler_aliases.retain(|(former, _)| new.handlers.iter().all(|handler| handler.name != *former));
    history.handler_aliases.extend(aliases.map(|it| (it.name.clone(), it.export.clone())));
    history.handler_aliases.sort();
    history.retired = retired(history.retired.into_iter().chain(before), &new.functions);

    let ticks = new.schema.ticks().filter(|tick| tick.schedule.period().is_some());
    let is_first_game = previous.tables.is_empty();
    let (kept, added): (Vec<&TickDef>, Vec<_>) =
        ticks.partition(|tick| is_first_game || previous.ticks().any(|had| had == *tick));
    history.since.retain(|(name, _)| kept.iter().any(|tick| tick.name == *name));
    history.introductions += u32::from(!added.is_empty());
    history.since.extend(added.iter().map(|tick| (tick.name.clone(), history.introductions)));
    history
}

/// Those of the `earlier` functions that a game lacks, or has with other text. The latest are last in both lists.
fn retired(earlier: impl DoubleEndedIterator<Item = Function>, present: &[Function]) -> Vec<Function> {
    let mut kept: Vec<Function> = Vec::new();
    for function in earlier.rev() {
        let texts = kept.iter().filter(|it| (&it.name, it.kind) == (&function.name, function.kind)).count();
        let is_known = match function.code {
            Some(_) => present.contains(&function) || kept.contains(&function),
            None => function.is_among(present) || texts > 0,
        };
        if !is_known && texts < TEXTS_KEPT {
            kept.push(function);
        }
    }
    kept.reverse();
    kept
}

/// Each name of a game's handlers, paired with each other name of the same handler. The game's own aliases come
/// first, so that they stay as they are if they can.
pub(crate) fn synonyms(declared: &Declared) -> Vec<(String, String)> {
    let pairs =
        declared.handlers.iter().flat_map(|one| declared.handlers.iter().map(move |other| (one, other)));
    let synonyms = pairs.filter(|(one, other)| one.number == other.number && one.name != other.name);
    let aliases = declared.schema.function_history().handler_aliases.iter().cloned();
    aliases.chain(synonyms.map(|(one, other)| (one.name.clone(), other.name.clone()))).collect()
}

/// The former names of renamed handlers that `new` gives to other handlers, each with a sentence that says so.
/// A game that has only the former name undoes the rename if that handler has the same text, apart from these names.
pub(crate) fn reused_aliases(old: &Declared, new: &Declared) -> Vec<(String, String)> {
    let reuse = |(former, present): &(String, String)| {
        let (taker, heir) = (new.handler(former)?, new.handler(present)?);
        let same_text =
            |was: &Handler| was.text == taker.text || was.text.replace(present, former) == taker.text;
        let harm = if taker.number != heir.number {
            "would now run another handler"
        } else if heir.export == *former && !old.handler(present).is_some_and(same_text) {
            "has other text, which that handler's messages and timers would run too"
        } else {
            return None;
        };
        Some((former.clone(), format!("it is a former name of `{present}`, and {harm}")))
    };
    old.schema.function_history().handler_aliases.iter().filter_map(reuse).collect()
}

/// A function that would run afresh, although it may be an earlier one under another name.
pub(crate) struct Lookalike {
    pub added: Function,
    /// The earlier one's name. It is the same if that ran before a move, on rows that were never loaded.
    pub former: String,
    /// The game still has that name, with other text.
    pub is_rewritten: bool,
}

/// A new function looks like one of its kind that the same publish removes, and like any removed one that had its text.
/// The latter also counts as removed if its name has passed to other text.
/// A start hook or migration that the publish rewrites counts as removed too, since the new text would not run.
pub(crate) fn lookalikes(old: &Game, new: &Game) -> Vec<Lookalike> {
    let (before, after, history) = (functions_of(old), functions_of(new), old.schema.function_history());
    let runs_afresh = |function: &&Function| match function.kind {
        _ if function.is_among(&before) => false,
        FunctionKind::Tick => true,
        FunctionKind::StartHook => {
            !function.is_among(&history.retired) && !history.spent_hooks.contains(&function.name)
        }
        FunctionKind::Migration(table) => {
            old.schema.evolution(table).is_none_or(|it| !has_had(it, &function.name))
        }
    };
    let lookalike = |added: &Function| {
        let same_text =
            before.iter().chain(&history.retired).filter(|it| it.code.is_some() && it.code == added.code);
        let replaced = same_text.filter(|it| !after.contains(it));
        let is_rewritten =
            |it: &Function| it.kind != FunctionKind::Tick && it.code.is_some() && !after.contains(it);
        let removed = before.iter().filter(|it| !it.is_among(&after) || is_rewritten(it));
        // Only a move retires a migration that its table has not had. Until that ends, the table's own rows may yet come.
        let is_unloaded = matches!(added.kind, FunctionKind::Migration(_))
            && added.is_among(&history.retired)
            && crate::phase_of(old) != zonedb_model::Phase::Moving;
        let renamed = replaced.chain(removed).find(|it| it.kind == added.kind && it.name != added.name);
        let former = renamed.or(is_unloaded.then_some(added))?;
        let is_rewritten = former.is_among(&after);
        Some(Lookalike { added: added.clone(), former: former.name.clone(), is_rewritten })
    };
    after.iter().filter(runs_afresh).filter_map(lookalike).collect()
}
