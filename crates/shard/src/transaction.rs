//! One transaction being made: the steps that every kind is put together from.
//!
//! Each step changes the state at once, and leaves in the tail its record and its undoing. So once a step
//! has been taken the transaction must be finished. `run` takes none, and may be walked away from.

use crate::completing::is_swamped;
use crate::draft::{Draft, Effects, Scene};
use crate::index::is_quickly_indexed;
use crate::limits::{RESULT_BYTES, shorten};
use crate::mail::{Content, DeferredTask, Envelope};
use crate::moves::Plan;
use crate::payers::Payer;
use crate::sessions::value_bytes;
use crate::shard::{Context, Writer};
use crate::state::{State, SystemChange, Undo, put};
use crate::timers::Timer;
use std::sync::Arc;
use zonedb_format::log::{Cause, Dependency, Receipt, RowMessage, Sent, Story, TimerRequest, Txn};
use zonedb_format::shared::Version;
use zonedb_model::access::Claims;
use zonedb_model::borders::Search;
use zonedb_model::logic::{Entry, OUT_OF_TIME, without_numbers};
use zonedb_model::usage::Cost;
use zonedb_model::{Cells, Frontier, Position, RowId, Seq, ShardId, Stamp, Timestamp, Value, rare};

pub struct Transaction<'a> {
    pub state: &'a mut State,
    pub writer: &'a mut Writer,
    pub wall: Timestamp,
    pub txn: Txn,
    /// How much of call records it has sent along with rows.
    pub carried_call_bytes: usize,
    /// Those of the caller whose request it serves.
    pub claims: Option<Arc<Claims>>,
    sent: Vec<Sent>,
    /// For the story.
    pub timer_requests: Vec<(RowId, TimerRequest)>,
    /// For the story: the positions of the other shards that it has read.
    pub reads: Frontier,
    /// For a call or a step of its exchange: where the rows that it writes have left other shards.
    pub left: Frontier,
    searches: Vec<Search>,
    /// The version of the shared tables that it has used or made.
    pub shared_version: Option<Version>,
    /// For a message or a timer: who pays for it, and the size of the tail before it.
    payer: Option<(Payer, usize)>,
    /// Its run has met an obstacle that will pass. A completing step then waits, whatever the run's result.
    pub is_blocked: bool,
    /// Its run was a completing step, and went beyond the limits of a run after a large search.
    pub is_swamped: bool,
    /// Its run has read a shared table, of which the zone has no copy. It is blocked too, and any kind of run then waits.
    pub is_unserved: bool,
}

impl<'a> Transaction<'a> {
    pub fn new(state: &'a mut State, writer: &'a mut Writer, wall: Timestamp) -> Self {
        let stamp = writer.clock.unwrap_or(Stamp(wall.0)).max(Stamp(state.stamp.0 + 1));
        let txn = Txn { stamp, ..Txn::default() };
        Self {
            state,
            writer,
            wall,
            txn,
            carried_call_bytes: 0,
            claims: None,
            sent: Vec::new(),
            timer_requests: Vec::new(),
            reads: Frontier::default(),
            left: Frontier::default(),
            searches: Vec::new(),
            shared_version: None,
            payer: None,
            is_blocked: false,
            is_swamped: false,
            is_unserved: false,
        }
    }

    pub fn position(&self) -> Position {
        self.state.position.next()
    }

    pub fn charge_to(&mut self, payer: Payer) {
        self.payer = Some((payer, self.writer.tail.bytes()));
    }

    /// Puts this transaction after one of another shard. It must come before any envelope is posted.
    pub fn follow(&mut self, stamp: Stamp) {
        self.txn.stamp = self.txn.stamp.max(Stamp(stamp.0 + 1));
    }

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
                    return result;
                }
                // An index is built when a run first needs it, and that time is not the run's own.
                // Ticks and start hooks run in every zone, so they are not repeated where that time is next to none.
                Err(why)
                    if why.ends_with(OUT_OF_TIME)
                        && self.writer.indexes.builds() > builds
                        && !(matches!(entry, Entry::Tick(_)) && is_quickly_indexed(self.state)) =>
                {
                    self.writer.lines.truncate(lines)
                }
                result => return result,
            }
        }
    }

    fn attempt(
        &mut self,
        context: &mut Context,
        entry: Entry,
        args: &Cells,
        scene: Scene,
    ) -> Result<(Value, Plan), String> {
        let version = context.shared.map(|copy| copy.version());
        version.inspect(|version| self.follow(version.stamp));
        let mut draft = Draft::new(self.state, self.writer, context.schema, self.wall, scene);
        draft.claims = self.claims.as_deref();
        draft.shared = context.shared;
        draft.is_completing = scene.is_completing(entry);
        let value = context.logic.run(entry, args, &mut draft);
        self.is_unserved = version.is_none() && draft.has_read_shared.get();
        self.is_blocked = draft.is_blocked || self.is_unserved;
        if self.is_unserved {
            rare!("shard: a run waits for the shared tables");
            return Err("it reads shared tables, of which this zone's node has no copy".into());
        }
        self.is_swamped = draft.is_completing
            && value
                .as_ref()
                .is_err_and(|reason| is_swamped(entry, reason, draft.largest_search_bytes.get()));
        // A rejection, too, may rest on what the run has read.
        if let Some(version) = version.filter(|_| draft.has_read_shared.get()) {
            self.reads.set(draft.state.grid.shared_shard(), version.position);
            self.shared_version = Some(version);
        }
        let value = value.map_err(shorten)?;
        if value_bytes(&value) > RESULT_BYTES {
            return Err(format!("a result may take at most {RESULT_BYTES} bytes"));
        }
        let effects: Effects = draft.effects;
        if let Some(name) = entry.answering().filter(|_| value != Value::Null && effects.has_asked()) {
            return Err(format!(
                "`{name}` both asks and returns a value: return it from the request's .replied()"
            ));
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
        let is_for_zone = matches!(entry, Entry::Tick(_)) && scene.row.is_zone();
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

    pub fn log_failure(&mut self, entry: Entry, row: RowId, reason: &str) {
        self.writer.log_details(self.wall, &format!("{entry:?} failed on key {}: {reason}", row.key()));
    }

    pub fn note(&mut self, system_change: SystemChange) {
        self.writer.tail.note(self.state, system_change);
    }

    /// Sets or removes a row, and returns its old value. The caller adds the `Change`.
    pub fn put_row(&mut self, id: RowId, new: Option<Cells>) -> Option<Cells> {
        let old = put(&mut self.state.rows, id, new.clone());
        self.writer.indexes.update(self.state, id, old.as_ref(), new.as_ref());
        self.writer.tail.keep(Undo::Row(id, old.clone()));
        old
    }

    /// `timers` are in the order that they are due.
    pub fn set_timers(&mut self, row: RowId, timers: Vec<Timer>) {
        let old = self.state.system_state.timers.get(&row).map_or(&[][..], Vec::as_slice);
        if old != timers {
            self.writer.indexes.update_timers(self.state, row, old, &timers);
            self.writer.agenda.replace(self.state, row, &timers);
            self.writer.agenda.watch(row, &timers, self.wall);
            self.note(SystemChange::Timers(row, Some(timers).filter(|timers| !timers.is_empty())));
        }
    }

    pub fn need(&mut self, shard: ShardId, now: Position) {
        if shard != self.state.id {
            self.raise_dependency(shard, now);
        }
    }

    /// Says that no frontier may end at this transaction.
    pub fn need_next(&mut self) {
        self.raise_dependency(self.state.id, self.position().next());
    }

    fn raise_dependency(&mut self, shard: ShardId, now: Position) {
        let was = self.state.dependencies.get(shard).unwrap_or_default();
        if now <= was {
            return;
        }
        self.state.dependencies.set(shard, now);
        self.writer.tail.keep(Undo::Dependency(shard, was));
        match self.txn.dependencies.iter_mut().find(|dependency| dependency.shard == shard) {
            Some(dependency) => dependency.now = now,
            None => self.txn.dependencies.push(Dependency { shard, was, now }),
        }
    }

    pub fn take(&mut self, envelope: &Envelope) {
        self.follow(envelope.stamp);
        self.txn.received = Some(Receipt { from: envelope.from, seq: envelope.seq });
    }

    pub fn next_seq(&self, to: ShardId) -> Seq {
        self.state.system_state.outbox.get(&to).map_or(Seq(1), |queue| queue.next_seq())
    }

    pub fn post(&mut self, to: ShardId, content: Content) {
        assert_ne!(to, self.state.id, "a shard runs errands instead of writing to itself");
        self.writer.tail.announce_envelope(to);
        self.note(SystemChange::Posted(Envelope {
            from: self.state.id,
            to,
            seq: self.next_seq(to),
            position: self.position(),
            stamp: self.txn.stamp,
            bytes: content.envelope_bytes(),
            content: Arc::new(content),
        }));
    }

    pub fn send(&mut self, mut row_message: RowMessage, via: ShardId) {
        if let Some(waiting) = row_message.leg.waiting_mut().filter(|waiting| waiting.call.is_some()) {
            self.left.iter().for_each(|(shard, position)| waiting.steps.raise(shard, position));
        }
        if let Some(row_message) = self.behind_rows(&row_message) {
            self.keep_parked(&row_message);
            self.record_held(&row_message);
        } else if self.park(&row_message, via) {
            self.record_held(&row_message);
        } else {
            self.send_via(row_message, via);
        }
    }

    /// Logs a message that stays in this shard's system state as one that the shard has sent to itself.
    pub fn record_held(&mut self, row_message: &RowMessage) {
        self.sent.push(Sent { row_message: row_message.clone(), via: self.state.id });
    }

    /// Sends a message that way even if the shard is said to have stopped.
    pub fn send_via(&mut self, row_message: RowMessage, via: ShardId) {
        self.sent.push(Sent { row_message: row_message.clone(), via });
        if via == self.state.id {
            self.note(SystemChange::DeferredTaskAdded(Arc::new(DeferredTask::RowMessage(row_message))));
        } else {
            self.post(via, Content::RowMessage(row_message));
        }
    }

    pub fn finish(mut self, cause: Cause) -> Position {
        self.prune_if_due();
        self.settle_shared();
        let Self { state, writer, wall, txn, sent, timer_requests: timers, reads, searches, payer, .. } =
            self;
        (state.position, state.stamp) = (state.position.next(), txn.stamp);
        if let Some(receipt) = txn.received {
            writer.tail.keep(state.take_receipt(receipt));
            writer.tail.announce_ack(state.inbox[&receipt.from]);
        }
        if let Some(borders) = &mut writer.borders {
            borders.observe(state, &txn);
        }
        writer.tail.append(state, &txn, &Story { time: wall, cause, sent, timers, reads, searches });
        if let Some((payer, before)) = payer {
            let bytes = writer.tail.bytes().saturating_sub(before) as u64;
            writer.payers.charge(payer, Cost { bytes, ..Cost::default() }, wall);
        }
        state.position
    }
}
