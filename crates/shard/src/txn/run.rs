//! Runs the game's logic on a draft, and turns the result into a plan.

use crate::limits::{LARGE_MOVE_BYTES, RESULT_BYTES, shorten};
use crate::state::sizes::{length, owner_of, timer_bytes};
use crate::txn::completing::{Failure, Hindrance, Obstacle};
use crate::txn::context::Context;
use crate::txn::draft::Draft;
use crate::txn::effects::{Effects, Scene};
use crate::txn::migrating::migrated;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::index::is_quickly_indexed;
use crate::writer::move_budgets::Mover;
use std::time::Duration;
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::sessions::value_bytes;
use zonedb_model::logic::{Entry, Fault, RunError, RunErrorKind, without_numbers};
use zonedb_model::usage::Cost;
use zonedb_model::{Cells, RowId, ShardId, Value, rare};

/// A row that a run moves out of the shard, with about what that adds to the log.
pub struct LargeMove {
    pub row: RowId,
    pub to: ShardId,
    pub bytes: usize,
    pub is_beyond_rate: bool,
    pub is_owned: bool,
}

/// What one attempt at a run has met, and the words for it.
type Met = Option<(Obstacle, String)>;

/// Notes an obstacle that fails a run after the logic has returned.
fn stop_at<T>(met: &mut Met, obstacle: Obstacle, reason: String) -> Result<T, String> {
    *met = Some((obstacle, reason.clone()));
    Err(reason)
}

/// The error of a run that the shard has refused. Callers must not take it for one that the game has ended.
fn refusal(reason: String) -> RunError {
    RunError { kind: RunErrorKind::OverLimit, reason }
}

/// What operators are told of a run that has no plan. A run that is only put off has no fault.
fn fault_of<'a>(
    error: &'a RunError,
    obstacle: Option<Obstacle>,
    details: Option<&'a str>,
    entry: Entry,
    scene: &Scene,
) -> Option<Fault<'a>> {
    match (obstacle, details) {
        (Some(obstacle), _) if obstacle > Obstacle::Limit && obstacle.holds_up(entry, scene) => None,
        (None, None) if error.kind == RunErrorKind::Rejected => Some(Fault::Rejected),
        _ => Some(Fault::Failed(details.unwrap_or(&error.reason))),
    }
}

impl<'a> Transaction<'a> {
    /// Runs the game's logic, and plans what it asked for. Nothing has happened until `carry_out`.
    pub fn run(
        &mut self,
        context: &mut Context,
        entry: Entry,
        args: &Cells,
        scene: Scene,
    ) -> Result<(Value, Plan), Failure> {
        // The game may have another table of that name by now, and would take this row's key for one of that table.
        if context.schema.is_dropped(scene.row.table()) && !scene.row.is_zone() {
            return Err(Failure::Rejected("its row's table has been dropped".into()));
        }
        let mut has_migrated = false;
        loop {
            let (builds, lines, mut met) = (self.writer.indexes.builds(), self.writer.lines.len(), None);
            let (random, searches) = (self.writer.random.clone(), self.searches.len());
            let (result, took) = if self.state.is_withheld(scene.row) && !self.lets_in_detained(entry, scene)
            {
                let reason = "its row is still being moved or deleted".into();
                (stop_at(&mut met, Obstacle::RowNotReady, reason).map_err(refusal), Duration::ZERO)
            } else {
                (self.attempt(context, entry, args, scene, &mut met), context.logic.last_run_time())
            };
            if let Some((payer, _)) = self.payer {
                self.writer.payers.charge(payer, Cost { time: took, bytes: 0 }, self.wall);
            }
            let obstacle = met.as_ref().map(|(obstacle, _)| *obstacle);
            let details = if result.is_err() { self.writer.run_details.take() } else { None };
            match &result {
                _ if !self.to_migrate.is_empty() => {
                    self.writer.lines.truncate(lines);
                    self.searches.truncate(searches);
                    self.writer.random = random;
                    if self.migrate_first(context) && !std::mem::replace(&mut has_migrated, true) {
                        continue;
                    }
                }
                _ if obstacle == Some(Obstacle::Unserved) => {
                    self.writer.lines.truncate(lines);
                    self.writer.has_been_unserved = true;
                }
                _ if matches!(obstacle, Some(Obstacle::Undated | Obstacle::Unindexed)) => {
                    self.writer.lines.truncate(lines)
                }
                // An index is begun when a run first needs it, and that time is not the run's own.
                // Ticks and start hooks run in every zone, so they are not repeated where that time is next to none.
                Err(why)
                    if why.kind == RunErrorKind::OutOfTime
                        && self.writer.indexes.builds() > builds
                        && !(matches!(entry, Entry::Tick(_) | Entry::ZoneStart { .. })
                            && is_quickly_indexed(self.state)) =>
                {
                    self.writer.lines.truncate(lines);
                    continue;
                }
                Err(error)
                    if error.has_run_away()
                        && !matches!(obstacle, Some(Obstacle::RowNotReady | Obstacle::FailedMigration)) =>
                {
                    let payer = self.payer.map(|(payer, _)| payer).or(scene.caller.map(Payer::Caller));
                    self.writer.payers.blame(payer.unwrap_or(Payer::Row(scene.row)), self.wall);
                }
                _ => {}
            }
            if let Err(error) = &result
                && let Some(fault) = fault_of(error, obstacle, details.as_deref(), entry, &scene)
            {
                context.logic.on_fault(entry, fault);
            }
            return match met.filter(|(obstacle, _)| obstacle.holds_up(entry, &scene)) {
                Some((obstacle, reason)) => Err(Failure::NotNow(Hindrance { obstacle, reason, took })),
                None => result
                    .inspect(|(_, plan)| self.end_owed_hook(context, &scene, plan))
                    .map_err(Failure::Rejected),
            };
        }
    }

    /// A player whose call has led to a change is no longer owed its connect hook. See `presence::owed_hooks`.
    fn end_owed_hook(&mut self, context: &Context, scene: &Scene, plan: &Plan) {
        if !self.writer.lease_watch.owed.is_empty()
            && let Some((table, origin)) = context.schema.presence.zip(scene.origin)
            && !plan.changes_nothing(self.state, &self.writer.agenda)
        {
            self.writer.lease_watch.owed.remove(&RowId::new(table, origin.caller));
        }
    }

    /// Others' runs can have a player detained for minutes. It may come, go and be kicked meanwhile, so those runs find its rows.
    fn lets_in_detained(&self, entry: Entry, scene: Scene) -> bool {
        matches!(entry, Entry::Admit | Entry::Connect | Entry::Disconnect | Entry::Call(_))
            && self.state.is_detained(scene.row)
    }

    fn attempt(
        &mut self,
        context: &mut Context,
        entry: Entry,
        args: &Cells,
        scene: Scene,
        met: &mut Met,
    ) -> Result<(Value, Plan), RunError> {
        let version = context.shared.map(|copy| copy.version());
        version.inspect(|version| self.follow(version.stamp));
        let sees_own_rows = self.lets_in_detained(entry, scene);
        let mut draft = Draft::new(self.state, self.writer, context.schema, self.wall, scene);
        draft.claims = self.claims.as_deref();
        draft.shared = context.shared;
        draft.sees_own_rows = sees_own_rows;
        draft.is_completing = scene.is_completing(entry);
        draft.is_for_zone = scene.is_for_zone(entry);
        let misses = draft.writer.indexes.misses();
        draft.writer.rotation.runs += 1;
        let value = context.logic.run(entry, args, &mut draft);
        if draft.writer.indexes.misses() > misses {
            draft.meet(Obstacle::Unindexed, "it searches by an index that is still being built".into());
        }
        let mut value = value.map_err(|error| RunError { reason: shorten(error.reason), ..error });
        if draft.writer.is_clock_unchecked && draft.has_read_clock.get() {
            draft.meet(
                Obstacle::Undated,
                "it needs the time, and too few other machines confirm its node's clock".into(),
            );
        }
        if version.is_none() && draft.has_read_shared.get() {
            rare!("shard: a run waits for the shared tables");
            draft.meet(
                Obstacle::Unserved,
                "it reads shared tables, of which this zone's node has no copy".into(),
            );
        }
        if let Some(error) = value.as_mut().err().filter(|it| it.kind == RunErrorKind::RejectedAtLimit) {
            error.kind = RunErrorKind::Rejected;
            draft.meet(Obstacle::Limit, error.reason.clone());
        }
        if let Some(error) =
            value.as_mut().err().filter(|it| it.has_run_away() || it.kind == RunErrorKind::OverLimit)
        {
            let obstacle = if draft.has_migrated && error.has_run_away() {
                error.reason += " (It had to migrate rows, so it may work once their migration has ended.)";
                Obstacle::RowNotReady
            } else {
                Obstacle::Limit
            };
            draft.meet(obstacle, error.reason.clone());
        }
        // If a publish has broken its arguments, the operator has ordered that it become a dead letter.
        if let Some(error) = value.as_ref().err().filter(|it| it.kind == RunErrorKind::Threw)
            && Obstacle::Threw.holds_up(entry, &scene)
            && entry.handler().is_none_or(|name| context.logic.accepts(name, args))
        {
            draft.meet(Obstacle::Threw, error.reason.clone());
        }
        // A game may catch the error of a limit, and do without what it was refused.
        *met = draft.obstacle.take().filter(|(obstacle, _)| value.is_err() || *obstacle != Obstacle::Limit);
        // A rejection, too, may rest on what the run has read.
        if let Some(version) = version.filter(|_| draft.has_read_shared.get()) {
            self.reads.set(draft.state.grid.shared_shard(), version.position);
            self.shared_version = Some(version);
        }
        // Players' calls wait for a verdict that is only put off, and no sweep would end that wait if the migration fails.
        if let (Entry::Admit, Some(row), Some((obstacle @ Obstacle::RowNotReady, _)), Err(error)) =
            (entry, draft.spent_on.take(), &mut *met, &value)
        {
            if migrated(self.state, self.writer, context.schema, context.logic, &row).is_err() {
                *obstacle = Obstacle::FailedMigration;
                self.writer.unmigrated.iter_mut().for_each(|it| _ = it.runaways.insert(row.id));
            }
            return Err(error.clone());
        }
        let value = value?;
        if let Some((_, reason)) = met.as_ref().filter(|(obstacle, _)| obstacle.holds_up(entry, &scene)) {
            return Err(refusal(reason.clone()));
        }
        if value_bytes(&value) > RESULT_BYTES {
            let reason = format!("a result may take at most {RESULT_BYTES} bytes");
            return stop_at(met, Obstacle::Limit, reason).map_err(refusal);
        }
        let effects: Effects = draft.effects;
        if let Some(name) = entry.answering().filter(|_| value != Value::Null && effects.has_asked()) {
            let reason =
                format!("`{name}` both asks and returns a value: return it from the request's .replied()");
            return stop_at(met, Obstacle::Threw, reason).map_err(refusal);
        }
        draft.neighbours_read.iter().for_each(|(shard, position)| self.reads.set(shard, position));
        self.searches.append(&mut draft.searches);
        let plan = self.plan_run(effects, entry, scene, met);
        Ok((value, plan.map_err(|details| refusal(self.rejection_for(entry, details)))?))
    }

    /// Holds a run's effects against the limits on sizes, and charges its large moves.
    fn plan_run(
        &mut self,
        effects: Effects,
        entry: Entry,
        scene: Scene,
        met: &mut Met,
    ) -> Result<Plan, String> {
        // A call's moves are charged to its caller.
        let moves = if let Entry::Call(_) = entry { Vec::new() } else { self.large_moves(&effects) };
        let has_spent_all = || self.writer.move_budgets.is_used_up(scene.row.key(), Mover::Itself, self.wall);
        // An owned row cannot be detained, because its owner may move or be deleted meanwhile.
        if moves.iter().any(|it| it.is_beyond_rate && (it.is_owned || it.row == scene.row && has_spent_all()))
        {
            let reason = "it moves a row that owns much and has lately left this zone too often".into();
            return stop_at(met, Obstacle::Quota, reason);
        }
        let is_completing = scene.is_completing(entry);
        let is_for_zone = scene.is_for_zone(entry);
        if !is_completing {
            self.check_owners(&effects, is_for_zone)?;
        }
        let plan = self.plan(effects, scene.origin, is_completing || is_for_zone);
        let mut plan = plan.or_else(|reason| stop_at(met, Obstacle::Limit, reason))?;
        if self.ends_stay_early(&plan, entry, scene) {
            return stop_at(
                met,
                Obstacle::Stay,
                "it moves a row that has outrun its messages, calls or timers".into(),
            );
        }
        if (scene.follower.is_some() || is_completing) && self.crowds_further(&plan) {
            return stop_at(
                met,
                Obstacle::Quota,
                "it sends much from or to a zone in which too many messages wait".into(),
            );
        }
        self.check_migrated(&plan).or_else(|(obstacle, reason)| stop_at(met, obstacle, reason.into()))?;
        for moved in moves {
            let mover = if moved.row == scene.row { Mover::Itself } else { Mover::Anybody };
            self.writer.move_budgets.charge(moved.row.key(), mover, moved.bytes, self.wall);
            plan.detained.extend(moved.is_beyond_rate.then_some((moved.row, moved.to)));
        }
        Ok(plan)
    }

    /// Whether the plan sends on a row that stays, for a run that must wait for that.
    fn ends_stay_early(&self, plan: &Plan, entry: Entry, scene: Scene) -> bool {
        let stays = &self.writer.stays;
        plan.departing().any(|(_, row)| stays.is_staying(row.id, self.wall))
            && (matches!(entry, Entry::Tick(_))
                || scene.follower.is_some_and(|it| !stays.exempts(scene.row, it)))
    }

    /// A call's rejection goes to its caller, so the sizes and keys in it go to the log instead.
    fn rejection_for(&mut self, entry: Entry, details: String) -> String {
        self.writer.run_details = Some(details.clone());
        let Some(name) = entry.answering() else { return details };
        let public = without_numbers(&details);
        if public != details {
            let kind = if let Entry::Call(_) = entry { "call" } else { "request" };
            self.writer.log_details(self.wall, &format!("the {kind} `{name}` failed: {details}"));
        }
        public
    }

    /// The moves of these effects that count as large.
    pub fn large_moves(&self, effects: &Effects) -> Vec<LargeMove> {
        let written = effects.writes.iter().filter_map(|(&id, cells)| Some((id, cells.as_ref()?)));
        let placed = written.map(|(id, cells)| (id, cells, self.destination(effects, id, cells)));
        let sized = placed.filter(|(.., to)| *to != self.state.id).map(|(row, cells, to)| {
            let is_new = effects.emptied.contains(&row);
            let owned = if is_new { 0 } else { self.writer.owners.bytes_of(row) };
            // A move logs each row three times.
            let bytes = 3 * (length(cells) + owned) + timer_bytes(self.state.timers_of(row));
            let is_beyond_rate = self.writer.move_budgets.is_used_up(row.key(), Mover::Anybody, self.wall);
            LargeMove { row, to, bytes, is_beyond_rate, is_owned: owner_of(cells).is_some() }
        });
        sized.filter(|it| it.bytes >= LARGE_MOVE_BYTES).collect()
    }
}

#[test]
fn a_run_that_is_put_off_has_no_fault_unless_it_waits_for_a_correction() {
    let (error, scene) = (RunError::from("why"), Scene::default());
    let fault = |obstacle, entry| fault_of(&error, Some(obstacle), None, entry, &scene);
    let (call, timer) = (Entry::Call("buy"), Entry::Handler("ring"));
    assert_eq!([fault(Obstacle::Unindexed, call), fault(Obstacle::Quota, timer)], [None; 2]);
    assert_eq!(
        [fault(Obstacle::Quota, call), fault(Obstacle::Threw, timer)],
        [Some(Fault::Failed("why")); 2]
    );
}
