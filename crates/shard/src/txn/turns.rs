//! Decides whether a message or a timer runs now, is set aside for its payer's turn, or waits.

use crate::state::State;
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::quotas::Room;
use zonedb_format::log::RowMessage;
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::timers::Timer;
use zonedb_model::logic::Entry;
use zonedb_model::{Key, RowId, Timestamp};

/// What is to be done with the message or timer that is the next in its queue.
#[derive(Clone, Copy, PartialEq)]
pub enum Turn {
    Now,
    Aside,
    /// It waits where it is, and so does all that is behind it.
    Later,
}

impl Transaction<'_> {
    /// Whether this logic may not run for this caller's request yet.
    #[inline]
    pub fn must_wait(&self, context: &Context, entry: Entry, caller: Key) -> bool {
        context.must_wait(self.state, entry)
            || context.is_suspended(self.writer, entry, Payer::Caller(caller))
    }
}

impl Writer {
    /// `payer` is `None` for what cannot be set aside.
    fn turn(&self, context: &Context, payer: Option<Payer>, handler: &str) -> Turn {
        let must_wait = context.logic.must_wait(Entry::Handler(handler));
        let gives_way = |payer| {
            self.lines_aside.has(payer)
                || self.payers.is_beyond_log_share(payer, context.wall)
                || context.is_suspended(self, Entry::Handler(handler), payer)
                || must_wait && (!context.logic.must_yield() || self.payers.is_heavy(payer, context.wall))
        };
        match (payer.is_some_and(gives_way), must_wait) {
            (true, _) => Turn::Aside,
            (false, true) => Turn::Later,
            (false, false) => Turn::Now,
        }
    }

    pub fn turn_of_row_message(&self, state: &State, context: &Context, row_message: &RowMessage) -> Turn {
        if !row_message.leg.runs_logic()
            || row_message.event().is_some()
            || state.route(row_message.addressee()).is_some()
        {
            return if context.logic.must_yield() { Turn::Later } else { Turn::Now };
        }
        let (payer, delayed) = (Payer::of_row_message(row_message), &state.system_state.delayed);
        let has_room = self.room_aside(state, Room::Own) > 0;
        if !has_room && delayed.bytes_of(payer) > 0 {
            // It must not overtake those.
            return Turn::Later;
        }
        self.turn(context, has_room.then_some(payer), &row_message.handler)
    }

    /// Whether a row's next timer may fire now. It sets nothing aside, so it may be asked of any row.
    pub fn may_fire_timer(&self, state: &State, context: &Context, row: RowId, first: &Timer) -> bool {
        self.turn(context, Some(state.payer_of_timer(row, first)), &first.handler) == Turn::Now
    }

    /// Says what is to be done with a row's next timer, and sets it aside if that is the answer.
    pub fn take_turn_of_timer(
        &mut self,
        state: &State,
        context: &Context,
        row: RowId,
        first: &Timer,
    ) -> Turn {
        let (payer, due) = (state.payer_of_timer(row, first), first.due);
        let turn = self.turn(context, Some(payer), &first.handler);
        if turn == Turn::Aside {
            // A row's timers fire in order. So once another payer's is due behind this one, the row gets a turn of its own.
            let others = self.agenda.timers(state, row).iter().filter(|timer| timer.payer != first.payer);
            let (payer, until) = match others.map(|timer| self.agenda.time_of(row, timer)).min() {
                Some(another) if another <= context.wall => (Payer::Row(row), Timestamp(u64::MAX)),
                Some(another) => (payer, another),
                None => (payer, Timestamp(u64::MAX)),
            };
            self.agenda.set_aside(state, row, until);
            self.lines_aside.add_timer(payer, due, row);
        }
        turn
    }
}
