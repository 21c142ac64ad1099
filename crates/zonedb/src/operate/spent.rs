//! What an exported world has had of ticks, start hooks and migrations that a later game may lack, and may bring back.
//!
//! An export lists these, and the world that takes over records them, so that none runs a second time there.
//! The same file has the world's jobs of loading and the id of its guests' secret.

use super::timers::Time;
use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;
use zonedb_backup::Restored;
use zonedb_format::registry::SIGNING_SECRET;
use zonedb_model::schema::{Function, FunctionKind, Game};
use zonedb_model::{Phase, Timestamp};
use zonedb_operator::Operator;
use zonedb_shard::Shard;

/// In an export's folder.
pub const SPENT_FILE: &str = "spent.ndjson";

/// One line of the [`SPENT_FILE`]. `code` is a checksum of the function's text.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Spent {
    /// A migration that a table has had. With `on_lines` the game still exports it and the table has rows, whose load
    /// asks the operator if the next game lacks it.
    Migration { name: String, table: String, code: Option<u32>, on_lines: bool },
    /// Any start hook that has run.
    StartHook { name: String, code: Option<u32> },
    /// A tick. One that the game no longer exports has the last period in which it took effect. The rows' lines have the others'.
    Tick { name: String, period: Option<Time>, code: Option<u32> },
    /// A named load that has made rows. `id` is a hash of its name.
    Job { id: u64 },
    /// The id of the secret that signs guests' credentials.
    SigningSecret { id: u32 },
}

impl Spent {
    pub fn of_world(restored: &Restored) -> Vec<Self> {
        let (schema, exported) = (&restored.game.schema, zonedb_script::functions_of(&restored.game));
        let history = schema.function_history();
        let code = |name: &str, kind| {
            exported
                .iter()
                .chain(history.retired.iter().rev())
                .find(|it| it.name == name && it.kind == kind)?
                .code
        };
        let is_gone =
            |name: &str, kind| !Function { name: name.into(), kind, code: None }.is_among(&exported);
        let mut spent = Vec::new();
        let filled =
            BTreeSet::from_iter(zonedb_shard::rows_at_cut(&restored.shards).map(|row| row.id.table()));
        for table in schema.declared_tables() {
            let kind = FunctionKind::Migration(table.id);
            let had = schema.evolution(table.id).into_iter().flat_map(|evolution| evolution.migrations());
            spent.extend(had.map(|name| Self::Migration {
                name: name.clone(),
                table: table.name.clone(),
                code: code(name, kind),
                on_lines: !is_gone(name, kind) && filled.contains(&table.id),
            }));
        }
        let started = restored.shards.iter().flat_map(|shard| shard.started());
        for name in BTreeSet::from_iter(started.chain(&history.spent_hooks)) {
            spent.push(Self::StartHook { name: name.clone(), code: code(name, FunctionKind::StartHook) });
        }
        let periods = zonedb_shard::last_effects_at_cut(&restored.shards);
        for (name, period) in periods.into_iter().filter(|(name, _)| is_gone(name, FunctionKind::Tick)) {
            spent.push(Self::Tick {
                name: name.clone(),
                period: Some(Time(period)),
                code: code(name, FunctionKind::Tick),
            });
        }
        let ticks = exported.iter().filter(|it| it.kind == FunctionKind::Tick);
        spent.extend(ticks.map(|it| Self::Tick { name: it.name.clone(), period: None, code: it.code }));
        let jobs = zonedb_operator::past_jobs(zonedb_shard::held_jobs(&restored.shards));
        spent.extend(jobs.into_iter().map(|id| Self::Job { id }));
        let registry = restored.shards.first().into_iter().flat_map(Shard::registry);
        let secret = registry.filter(|(entry, _)| *entry == SIGNING_SECRET).find_map(|(_, it)| it.secret());
        spent.extend(secret.map(|id| Self::SigningSecret { id }));
        spent
    }

    /// What the export that has this file lists, if a world in this phase takes it over.
    pub fn beside(file: &Path, phase: Phase) -> Result<Vec<Self>> {
        if phase == Phase::Moving { super::load::lines_beside(file, SPENT_FILE) } else { Ok(Vec::new()) }
    }

    /// The migrations that a file lists for a table, and in which the operator has let it differ from the world.
    pub fn ignored<'a>(
        table: &'a str,
        had: &'a [String],
        ignored: &'a [String],
    ) -> impl Iterator<Item = Self> {
        let names = had.iter().filter(|name| ignored.contains(name) && !zonedb_model::schema::is_tag(name));
        names.map(|name| Self::Migration {
            name: name.clone(),
            table: table.into(),
            code: None,
            on_lines: false,
        })
    }

    /// A tick's name and last period.
    pub fn last_period(&self) -> Option<(String, Timestamp)> {
        if let Self::Tick { name, period, .. } = self { Some((name.clone(), (*period)?.0)) } else { None }
    }
}

/// The game of a world that has had these functions.
pub fn with_spent(game: &Game, spent: &[Spent]) -> Game {
    let (mut amended, mut history) = (game.clone(), game.schema.function_history().clone());
    let exported = if spent.is_empty() { Vec::new() } else { zonedb_script::functions_of(game) };
    for line in spent.iter().cloned() {
        let function = match line {
            Spent::Migration { name, table, code, on_lines } => {
                let Some(table) = game.schema.table_named(&table) else { continue };
                if !on_lines {
                    amended.schema.skip_migration(table.id, &name);
                }
                Function { name, kind: FunctionKind::Migration(table.id), code }
            }
            Spent::StartHook { name, code } => {
                history.spent_hooks.extend((!history.spent_hooks.contains(&name)).then(|| name.clone()));
                Function { name, kind: FunctionKind::StartHook, code }
            }
            Spent::Tick { name, code, .. } => Function { name, kind: FunctionKind::Tick, code },
            Spent::Job { .. } | Spent::SigningSecret { .. } => continue,
        };
        if !function.is_among(&exported) && !function.is_among(&history.retired) {
            history.retired.push(function);
        }
    }
    amended.schema.set_function_history(history);
    amended
}

/// Fails if a tick that the exported world has not had has the text of one that it has had, unless `new_ticks` names it.
pub fn check_renamed_ticks(game: &Game, spent: &[Spent], new_ticks: &[String]) -> Result<()> {
    let had = Vec::from_iter(spent.iter().filter_map(|line| match line {
        Spent::Tick { name, code, .. } => Some((name, *code)),
        _ => None,
    }));
    let functions = if had.is_empty() { Vec::new() } else { zonedb_script::functions_of(game) };
    let is_kept = |name: &String| functions.iter().any(|it| it.name == *name);
    for Function { name, code, .. } in functions.iter().filter(|it| it.kind == FunctionKind::Tick) {
        if !new_ticks.contains(name)
            && had.iter().all(|it| it.0 != name)
            && let Some((former, _)) = had.iter().find(|it| code.is_some() && it.1 == *code && !is_kept(it.0))
        {
            bail!(
                "the tick `{name}` has the text of the exported world's `{former}`. If that is a rename, its work could be \
                 done twice in the current period: publish a game that keeps the name, with --for-load --new-ticks \
                 {former}. If it is meant to run once the move ends, load with --new-ticks {name}"
            );
        }
    }
    Ok(())
}

/// Publishes the running game [`with_spent`] these, while the world is being moved.
pub async fn record(operator: &Operator, spent: &[Spent]) -> Result<()> {
    let amend = |game: &Game| {
        Ok(if zonedb_script::phase_of(game) == Phase::Moving {
            with_spent(game, spent)
        } else {
            game.clone()
        })
    };
    if !spent.is_empty() {
        super::publish::amend(operator, amend)
            .await
            .context("cannot record what the exported world has had")?;
    }
    Ok(())
}

/// Has the zones record the exported world's jobs, and which secret its guests need.
pub async fn record_in_zones(operator: &Operator, spent: &[Spent]) -> Result<()> {
    let jobs = spent.iter().filter_map(|it| if let Spent::Job { id } = it { Some(*id) } else { None });
    operator.take_over_jobs(jobs).await?;
    for line in spent {
        if let Spent::SigningSecret { id } = line
            && !operator.take_over_signing_secret(&*operator.map().await?, *id).await?
        {
            eprintln!(
                "This world has had guests already, under another secret than the exported world's. That world's guests can \
                 return only while the gateways' `signing-secret` lists its secret too."
            );
        }
    }
    Ok(())
}
