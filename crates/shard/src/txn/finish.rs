//! The ways in which a transaction ends: appended to the log, or dropped with a reply.

use crate::outputs::Held;
use crate::state::State;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use zonedb_format::log::{Cause, Change, Lull, Story};
use zonedb_format::request::{Answer, Decline, Outcome, RowsSent};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::Position;
use zonedb_model::usage::Cost;

impl<'a> Transaction<'a> {
    pub fn finish(mut self, cause: Cause) -> Position {
        self.prune_if_due();
        if self.writer.agenda.idle_runs.has_notes(self.state) {
            self.spare_payer(Self::note_idle_runs);
        }
        let (state, writer) = self.append(cause);
        if writer.tail.is_batch_full() {
            writer.close_batch(state);
        }
        state.position
    }

    /// Logs the transaction and leaves its batch open, so that it commits along with any steps of the next one.
    #[inline]
    pub(super) fn append(mut self, cause: Cause) -> (&'a mut State, &'a mut Writer) {
        self.settle_shared();
        self.note_lull(&cause);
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
        writer.tail.append(&txn, &Story { time: wall, cause, sent, timers, reads, searches });
        if let Some((payer, before)) = payer {
            let bytes = writer.tail.bytes().saturating_sub(before) as u64;
            writer.payers.charge(payer, Cost { bytes, ..Cost::default() }, wall);
        }
        (state, writer)
    }

    /// A closing or a search begins or lengthens a lull, and any other transaction ends it.
    fn note_lull(&mut self, cause: &Cause) {
        let (present, position, stamp) = (self.state.present_lull(), self.state.position, self.state.stamp);
        let is_idle = *cause == Cause::Upkeep && self.txn.is_empty();
        if !is_idle {
            return present.into_iter().for_each(|ended| self.note(SystemChange::Lull(Some(ended))));
        }
        let mut lull = present.unwrap_or(Lull { after: position, stamp, last: position });
        // A lull keeps only the stamp at its start, and a token of a lost history must meet a later one.
        if Some(stamp) < self.writer.first_clock {
            self.note(SystemChange::Lull(Some(lull)));
            self.note(SystemChange::EarlierLull(position.next(), Some(lull)));
            if let Some(&oldest) = self.state.system_state.earlier_lulls.keys().nth_back(Lull::KEPT) {
                self.note(SystemChange::EarlierLull(oldest, None));
            }
            (lull.after, lull.stamp) = (position.next(), self.txn.stamp);
        }
        self.note(SystemChange::Lull(Some(Lull { last: position.next(), ..lull })));
    }

    fn note_idle_runs(&mut self) {
        let agenda = &mut self.writer.agenda;
        let notes = agenda.idle_runs.notes(self.state, |row| agenda.timers(self.state, row));
        agenda.idle_runs.on_noted();
        notes.into_iter().for_each(|note| self.note(note));
    }

    pub fn answer(self, cause: Cause, outcome: Outcome) -> Held {
        let (shard, sent) = (self.state.id, self.rows_sent());
        let position = self.finish(cause);
        Held { until: position, result: Ok(Answer::Done { shard, position, outcome }), sent }
    }

    /// A reply that makes no transaction. An answer may rest on any that has been made.
    pub fn reply(self, result: Result<Answer, Decline>) -> Held {
        Held::new(if result.is_ok() { self.state.position } else { Position(0) }, result)
    }

    /// What this transaction has sent so far.
    pub fn rows_sent(&self) -> RowsSent {
        let has_sent = self.txn.changes.iter().any(|change| matches!(change, Change::Depart { .. }));
        if has_sent { RowsSent::Any } else { RowsSent::Nothing(self.left.clone()) }
    }
}
