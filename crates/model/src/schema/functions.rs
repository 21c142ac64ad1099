//! What a world remembers of its earlier games' ticks, start hooks, migrations and handlers.
//!
//! Zones and rows record by name which of these they have had. A name alone does not show that a function is an earlier one
//! under another name, or that the game has lacked it for a while.

use super::{Evolution, Extension, Schema};
use crate::TableId;
use crate::ticks::{Schedule, TickDef};
use serde::{Deserialize, Serialize};

/// A game lacks this record until its world has something to remember, and below cluster version 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionHistory {
    /// How many publishes have added a tick to the running world, or have changed a tick's table or interval.
    pub introductions: u32,
    /// The ticks that came with such a publish, each with that publish's number.
    pub since: Vec<(String, u32)>,
    /// The functions that an earlier game had, and that this one lacks.
    pub retired: Vec<Function>,
    /// The start hooks that do nothing in this world, because it has taken over from another.
    pub spent_hooks: Vec<String>,
    /// The names that renamed handlers have given up, each with a name that is still exported. Messages and timers may
    /// still have the former ones.
    pub handler_aliases: Vec<(String, String)>,
}

/// A tick, a start hook or a migration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Function {
    /// The name under which it is exported.
    pub name: String,
    pub kind: FunctionKind,
    /// A checksum of its text, if that is known.
    pub code: Option<u32>,
}

/// A function can stand for another only if both are of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FunctionKind {
    Tick,
    StartHook,
    Migration(TableId),
}

impl Function {
    /// Its text is not known.
    pub fn of_tick(tick: &TickDef) -> Self {
        let kind =
            if tick.schedule == Schedule::ZoneStart { FunctionKind::StartHook } else { FunctionKind::Tick };
        Self { name: tick.name.clone(), kind, code: None }
    }

    /// Whether one of `others` has its name and its kind.
    pub fn is_among(&self, others: &[Self]) -> bool {
        others.iter().any(|other| (&other.name, other.kind) == (&self.name, self.kind))
    }
}

static NO_HISTORY: FunctionHistory = FunctionHistory {
    introductions: 0,
    since: Vec::new(),
    retired: Vec::new(),
    spent_hooks: Vec::new(),
    handler_aliases: Vec::new(),
};

impl Schema {
    pub fn function_history(&self) -> &FunctionHistory {
        match self.extensions.last() {
            Some(Extension::FunctionHistory(history)) => history,
            _ => &NO_HISTORY,
        }
    }

    /// The record is always the last of the extensions.
    pub fn set_function_history(&mut self, history: FunctionHistory) {
        self.extensions.retain(|it| !matches!(it, Extension::FunctionHistory(_)));
        self.extensions.extend((history != NO_HISTORY).then(|| Extension::FunctionHistory(history.into())));
    }

    /// What a tick's last turns are stored under. A tick that comes back gets another identity, so it finds none of its
    /// earlier turns, whether or not a zone has met the games in between. No export has a colon in its name.
    pub fn identity_of(&self, tick: &TickDef) -> TickDef {
        let since = self.function_history().since.iter().find(|(name, _)| *name == tick.name);
        since.map_or_else(
            || tick.clone(),
            |(name, since)| TickDef { name: format!("{name}:{since}"), ..*tick },
        )
    }

    /// Records that a table's rows have had a migration in another world.
    pub fn skip_migration(&mut self, table: TableId, name: &str) {
        if self.evolution(table).is_none() {
            let is_later = |extension: &Extension| match extension {
                Extension::Evolution(other) => other.table > table,
                other => matches!(other, Extension::RemovedCall(_) | Extension::FunctionHistory(_)),
            };
            let index = self.extensions.iter().position(is_later).unwrap_or(self.extensions.len());
            self.extensions
                .insert(index, Extension::Evolution(Evolution { table, ..Evolution::default() }.into()));
        }
        for extension in &mut self.extensions {
            if let Extension::Evolution(evolution) = extension
                && evolution.table == table
                && evolution.migrations().all(|had| had != name)
            {
                evolution.skipped.push(name.into());
            }
        }
    }
}
