//! Runs the game's logic on a draft, and turns the result into a plan.

use crate::limits::{LARGE_MOVE_BYTES, RESULT_BYTES, shorten};
use crate::state::sizes::{length, owner_of, timer_bytes};
use crate::txn::completing::is_swamped;
use crate::txn::context::Context;
use crate::txn::draft::Draft;
use crate::txn::effects::{Effects, Scene};
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::index::is_quickly_indexed;
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::sessions::value_bytes;
use zonedb_model::logic::{Entry, RunError, RunErrorKind, without_numbers};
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

impl<'a> Transaction<'a> {
    /// Runs the game's logic, and plans what it asked for. Nothing has happened until `carry_out`.
    pub fn run(
        &mut self,
        context: &mut Context,
        entry: Entry,
        args: &Cells,
        scene: Scene,
    ) -> Result<(Value, Plan), String> {
        if self.state.is_withheld(scene.row) {
            return Err("its row is still being moved or deleted".into());
        }
        // Counting a large shard's rows could use up the time of the first run that deletes one.
        self.writer.indexes.bytes_owned_by(self.state, scene.row);
        loop {
            let (builds, lines) = (self.writer.indexes.builds(), self.writer.lines.len());
            let result = self.attempt(context, entry, args, scene);
            if let Some((payer, _)) = self.payer {
                self.writer.payers.charge(
                    payer,
                    Cost { time: context.logic.last_run_time(), bytes: 0 },
                    self.wall,
                );
            }
            match result {
                _ if self.is_unserved => {
                    self.writer.lines.truncate(lines);
                    self.writer.has_been_unserved = true;
                    return result.map_err(|error| error.reason);
                }
                // An index is built when a run first needs it, and that time is not the run's own.
                // Ticks and start hooks run in every zone, so they are not repeated where that time is next to none.
                Err(why)
                    if why.kind == RunErrorKind::OutOfTime
                        && self.writer.indexes.builds() > builds
                        && !(matches!(entry, Entry::Tick(_) | Entry::ZoneStart { .. })
                            && is_quickly_indexed(self.state)) =>
                {
                    self.writer.lines.truncate(lines)
                }
                Err(error) if error.has_run_away() => {
                    let payer = self.payer.map(|(payer, _)| payer).or(scene.caller.map(Payer::Caller));
                    self.writer.payers.blame(payer.unwrap_or(Payer::Row(scene.row)), self.wall);
                    return Err(error.reason);
                }
                result => return result.map_err(|error| error.reason),
            }
        }
    }

    fn attempt(
        &mut self,
        context: &mut Context,
        entry: Entry,
        args: &Cells,
        scene: Scene,
    ) -> Result<(Value, Plan), RunError> {
        let version = context.shared.map(|copy| copy.version());
        version.inspect(|version| self.follow(version.stamp));
        let mut draft = Draft::new(self.state, self.writer, context.schema, self.wall, scene);
        draft.claims = self.claims.as_deref();
        draft.shared = context.shared;
        draft.is_completing = scene.is_completing(entry);
        let value = context.logic.run(entry, args, &mut draft);
        let lacks_copy = version.is_none() && draft.has_read_shared.get();
        self.is_unserved = lacks_copy || draft.awaits_sweep;
        self.is_blocked = draft.is_blocked || self.is_unserved;
        if lacks_copy {
            rare!("shard: a run waits for the shared tables");
            return Err("it reads shared tables, of which this zone's node has no copy".into());
        }
        self.is_swamped =
            draft.is_completing && value.as_ref().is_err_and(|error| is_swamped(entry, error, &draft));
        // A rejection, too, may rest on what the run has read.
        if let Some(version) = version.filter(|_| draft.has_read_shared.get()) {
            self.reads.set(draft.state.grid.shared_shard(), version.position);
            self.shared_version = Some(version);
        }
        let value = value.map_err(|error| RunError { reason: shorten(error.reason), ..error })?;
        if value_bytes(&value) > RESULT_BYTES {
            return Err(format!("a result may take at most {RESULT_BYTES} bytes").into());
        }
        let effects: Effects = draft.effects;
        if let Some(name) = entry.answering().filter(|_| value != Value::Null && effects.has_asked()) {
            return Err(format!(
                "`{name}` both asks and returns a value: return it from the request's .replied()"
            )
            .into());
        }
        draft.neighbours_read.iter().for_each(|(shard, position)| self.reads.set(shard, position));
        self.searches.append(&mut draft.searches);
        let plan = self.plan_run(effects, entry, scene);
        Ok((value, plan.map_err(|details| self.rejection_for(entry, details))?))
    }

    /// Holds a run's effects against the limits on sizes, and charges its large moves.
    fn plan_run(&mut self, effects: Effects, entry: Entry, scene: Scene) -> Result<Plan, String> {
        // A call's moves are charged to its caller.
        let moves = if let Entry::Call(_) = entry { Vec::new() } else { self.large_moves(&effects) };
        // An owned row cannot be detained, because its owner may move or be deleted meanwhile.
        if moves.iter().any(|it| it.is_beyond_rate && (it.row == scene.row || it.is_owned)) {
            self.is_blocked = true;
            return Err("it moves a row that owns much and has lately left this zone too often".into());
        }
        let is_completing = scene.is_completing(entry);
        // A call or a request runs on any key that it names, even one that stands for a zone.
        let is_for_zone = matches!(entry, Entry::Tick(_) | Entry::ZoneStart { .. }) && scene.row.is_zone();
        if !is_completing {
            self.check_owners(&effects, is_for_zone)?;
        }
        let mut plan = self.plan(effects, scene.origin, is_completing || is_for_zone)?;
        for moved in moves.into_iter().filter(|_| !(self.is_blocked && is_completing)) {
            self.writer.move_budgets.charge(moved.row.key(), moved.bytes, self.wall);
            plan.detained.extend(moved.is_beyond_rate.then_some((moved.row, moved.to)));
        }
        Ok(plan)
    }

    /// A call's rejection goes to its caller, so the sizes and keys in it go to the log instead.
    fn rejection_for(&mut self, entry: Entry, details: String) -> String {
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
            let owned = self.writer.indexes.bytes_owned_by(self.state, row);
            // A move logs each row three times.
            let bytes = 3 * (length(cells) + owned) + timer_bytes(self.state.timers_of(row));
            let is_beyond_rate = self.writer.move_budgets.is_used_up(row.key(), self.wall);
            LargeMove { row, to, bytes, is_beyond_rate, is_owned: owner_of(cells).is_some() }
        });
        sized.filter(|it| it.bytes >= LARGE_MOVE_BYTES).collect()
    }
}
