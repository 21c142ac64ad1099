//! One transaction being made: the steps that every kind is put together from.
//!
//! Each step changes the state at once, and leaves in the tail its record and its undoing. So once a step
//! has been taken the transaction must be finished. `run` takes none, and may be walked away from. It may
//! log a migration, which then takes the position before this transaction's.

use crate::state::State;
use crate::writer::Writer;
use crate::writer::stays::Follower;
use crate::writer::waits::Step;
use std::sync::Arc;
use zonedb_format::log::{Dependency, Receipt, RowMessageId, Sent, TimerRequest, Txn};
use zonedb_format::shard::mail::{Content, Envelope};
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::system_state::Undo;
use zonedb_format::shard::timers::Timer;
use zonedb_format::shared::Version;
use zonedb_model::access::Claims;
use zonedb_model::borders::Search;
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, Frontier, Position, RowId, Seq, ShardId, Stamp, Timestamp};

pub struct Transaction<'a> {
    pub state: &'a mut State,
    pub writer: &'a mut Writer,
    pub wall: Timestamp,
    pub txn: Txn,
    /// How much of call records it has sent along with rows.
    pub carried_call_bytes: usize,
    /// Those of the caller whose request it serves.
    pub claims: Option<Arc<Claims>>,
    pub sent: Vec<Sent>,
    /// For the story.
    pub timer_requests: Vec<(RowId, TimerRequest)>,
    /// For the story: the positions of the other shards that it has read.
    pub reads: Frontier,
    /// For a call or a step of its exchange: where the rows that it writes have left other shards.
    pub left: Frontier,
    pub searches: Vec<Search>,
    /// The version of the shared tables that it has used or made.
    pub shared_version: Option<Version>,
    /// For a message or a timer: who pays for it, and the size of the tail before it.
    pub payer: Option<(Payer, usize)>,
    /// The message that it takes, if that had been set aside and has had its wait.
    pub resumed: Option<RowMessageId>,
    /// The rows that must be migrated before its run is made again. See `migrating`.
    pub(super) to_migrate: Vec<RowId>,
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
            resumed: None,
            to_migrate: Vec::new(),
        }
    }

    pub fn position(&self) -> Position {
        self.state.position.next()
    }

    pub fn charge_to(&mut self, payer: Payer) {
        self.payer = Some((payer, self.writer.tail.bytes()));
    }

    /// Logs something that is not the doing of this transaction's payer.
    pub(super) fn spare_payer(&mut self, log: impl FnOnce(&mut Self)) {
        let before = self.writer.tail.bytes();
        log(self);
        self.payer.iter_mut().for_each(|(_, bytes)| *bytes += self.writer.tail.bytes() - before);
    }

    /// Puts this transaction after another. It must come before any envelope is posted.
    pub fn follow(&mut self, stamp: Stamp) {
        self.txn.stamp = self.txn.stamp.max(Stamp(stamp.0 + 1));
    }

    pub fn log_failure(&mut self, entry: Entry, row: RowId, reason: &str) {
        self.writer.log_details(self.wall, &format!("{entry:?} failed on key {}: {reason}", row.key()));
    }

    pub fn note(&mut self, system_change: SystemChange) {
        self.writer.tail.note(self.state, system_change);
    }

    /// Sets or removes a row, and returns its old value. The caller adds the `Change`.
    pub fn put_row(&mut self, id: RowId, new: Option<Cells>) -> Option<Cells> {
        debug_assert!(self.writer.survey.is_none(), "no row changes during a survey");
        let old = self.state.put_row(id, new.clone(), &mut self.writer.owners);
        self.writer.indexes.update(self.state, id, old.as_ref(), new.as_ref());
        if let Some(unmigrated) = &mut self.writer.unmigrated {
            unmigrated.observe(id, new.as_ref());
        }
        if let Some(rooms) = &mut self.writer.rooms {
            rooms.observe(self.state, &mut self.writer.waits, id, [old.as_ref(), new.as_ref()]);
        }
        if new.is_none() {
            self.writer.detours.on_rerouted(self.state, id);
        }
        self.writer.tail.keep(Undo::Row(id, old.clone()));
        old
    }

    /// `timers` are in the order that they are due.
    pub fn set_timers(&mut self, row: RowId, timers: Vec<Timer>) {
        let old = self.state.system_state.timers.get(&row).map_or(&[][..], Vec::as_slice);
        if old != timers {
            if !self.writer.waits.is_empty() {
                let ended =
                    self.writer.agenda.timers(self.state, row).iter().filter(|it| !timers.contains(it));
                ended.for_each(|timer| self.writer.waits.end(&Step::Timer(row, timer.handler.clone())));
            }
            if let Some(timer) = self.writer.agenda.timer_aside(self.state, row) {
                let payers = [self.state.payer_of_timer(row, timer), Payer::Row(row)];
                payers.into_iter().for_each(|payer| self.writer.lines_aside.look_again(payer));
            }
            self.writer.agenda.replace(self.state, row, &timers);
            self.writer.agenda.watch(row, &timers, self.wall);
            let change = SystemChange::Timers(row, Some(timers).filter(|timers| !timers.is_empty()));
            self.writer.owners.expect(self.state, &change);
            self.note(change);
        }
    }

    /// Records that something is sent on after a row which has left.
    pub fn note_miss(&mut self, row: RowId, follower: Follower) {
        if let Some(pointer) = self.state.system_state.pointers.get(&row) {
            self.writer.stays.on_missed((row, pointer.hops), follower, self.wall - pointer.since, self.wall);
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
}
