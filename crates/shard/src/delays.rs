//! The messages and timers that have been set aside, so that one payer's do not hold up everybody else's.
//!
//! One is set aside if its payer is beyond its share of the log, if its function is throttled, or if the node is short of
//! time and its payer is heavy. The payer's later ones then join it, and the payers take turns. Nothing is dropped.
//!
//! A message is kept in the system state, and the log shows it as one that the shard has sent to itself. A timer stays on its
//! row, and only the writer's agenda passes over it.

use crate::limits::CHORES_PER_TICK;
use crate::parked::weight;
use crate::payers::Payer;
use crate::shard::{Context, Writer};
use crate::state::{State, SystemChange};
use crate::transaction::Transaction;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::log::{Cause, Fate, RowMessage};
use zonedb_model::logic::Entry;
use zonedb_model::{RowId, Timestamp};

/// How soon to look again when no payer could go on.
const RETRY_AFTER: Duration = Duration::from_millis(5);

type RowMessages = VecDeque<Arc<RowMessage>>;

/// The messages that have been set aside.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Delayed {
    /// Each payer's, oldest first, with their bytes. No queue is empty.
    queues: BTreeMap<Payer, (RowMessages, usize)>,
    bytes: usize,
}

impl Delayed {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_of(&self, payer: Payer) -> usize {
        self.queues.get(&payer).map_or(0, |(_, bytes)| *bytes)
    }

    pub fn payers(&self) -> impl Iterator<Item = Payer> {
        self.queues.keys().copied()
    }

    pub fn row_messages(&self) -> impl Iterator<Item = &Arc<RowMessage>> {
        self.queues.values().flat_map(|(row_messages, _)| row_messages)
    }

    /// Adds a message at one end of its payer's queue.
    pub fn put(&mut self, row_message: Arc<RowMessage>, push: fn(&mut RowMessages, Arc<RowMessage>)) {
        let (row_messages, bytes) = self.queues.entry(Payer::of_row_message(&row_message)).or_default();
        *bytes += weight(&row_message);
        self.bytes += weight(&row_message);
        push(row_messages, row_message);
    }

    /// Takes the message from one end of a payer's queue.
    pub fn take(
        &mut self,
        payer: Payer,
        pop: fn(&mut RowMessages) -> Option<Arc<RowMessage>>,
    ) -> Option<Arc<RowMessage>> {
        let (row_messages, bytes) = self.queues.get_mut(&payer)?;
        let row_message = pop(row_messages)?;
        *bytes -= weight(&row_message);
        self.bytes -= weight(&row_message);
        if row_messages.is_empty() {
            self.queues.remove(&payer);
        }
        Some(row_message)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&RowMessage) -> bool) {
        let all = std::mem::take(self).queues.into_values().flat_map(|(row_messages, _)| row_messages);
        all.filter(|row_message| keep(row_message))
            .for_each(|row_message| self.put(row_message, VecDeque::push_back));
    }
}

/// The payers who have something set aside.
#[derive(Default)]
pub struct Lines {
    by_payer: BTreeMap<Payer, Line>,
    last_served: Option<Payer>,
    /// When none of them last could go on.
    stuck_at: Option<Timestamp>,
    /// They share the node's time with the zone's other work, so they come before it at every other tick.
    pub go_first: bool,
}

#[derive(Default)]
struct Line {
    /// When each timer was due, and its row. The row's timers may have changed since.
    timers: BTreeSet<(Timestamp, RowId)>,
    has_fired_last: bool,
}

impl Lines {
    pub fn of(state: &State) -> Self {
        let by_payer = state.system_state.delayed.payers().map(|payer| (payer, Line::default())).collect();
        Self { by_payer, ..Self::default() }
    }

    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        let retry = self.stuck_at.filter(|at| *at <= wall).map(|at| at + RETRY_AFTER);
        (!self.by_payer.is_empty()).then(|| retry.unwrap_or(wall))
    }

    fn join(&mut self, payer: Payer) -> &mut Line {
        self.by_payer.entry(payer).or_default()
    }

    /// The payer whose turn comes after this one's.
    fn after(&self, payer: Option<Payer>) -> Option<Payer> {
        let later = payer.and_then(|payer| self.by_payer.range((Excluded(payer), Unbounded)).next());
        later.or_else(|| self.by_payer.first_key_value()).map(|(payer, _)| *payer)
    }
}

/// What is to be done with the message or timer that is the next in its queue.
#[derive(Clone, Copy, PartialEq)]
pub enum Turn {
    Now,
    Aside,
    /// It waits where it is, and so does all that is behind it.
    Later,
}

impl Writer {
    /// `payer` is `None` for what cannot be set aside.
    fn turn(&self, context: &Context, payer: Option<Payer>, handler: &str) -> Turn {
        let must_wait = context.logic.must_wait(Entry::Handler(handler));
        let gives_way = |payer| {
            self.lines_aside.by_payer.contains_key(&payer)
                || self.payers.is_beyond_log_share(payer, context.wall)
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
        let has_room = delayed.bytes < self.limits.runaway_bytes();
        if !has_room && delayed.bytes_of(payer) > 0 {
            // It must not overtake those.
            return Turn::Later;
        }
        self.turn(context, has_room.then_some(payer), &row_message.handler)
    }

    /// Whether the first of a row's timers may fire now. It sets nothing aside, so it may be asked of any row.
    pub fn may_fire_timer(&self, state: &State, context: &Context, row: RowId) -> bool {
        let first = self.agenda.timers(state, row).first().expect("a timer is due");
        self.turn(context, Some(Payer::of_timer(state, row, first)), &first.handler) == Turn::Now
    }

    /// Says what is to be done with the first of a row's timers, and sets it aside if that is the answer.
    pub fn take_turn_of_timer(&mut self, state: &State, context: &Context, row: RowId) -> Turn {
        let (first, rest) = self.agenda.timers(state, row).split_first().expect("a timer is due");
        let (payer, due) = (Payer::of_timer(state, row, first), first.due);
        let turn = self.turn(context, Some(payer), &first.handler);
        if turn == Turn::Aside {
            // A row's timers fire in order. So once another payer's is due behind this one, the row gets a turn of its own.
            let (payer, until) = match rest.iter().find(|timer| timer.payer != first.payer) {
                Some(another) if another.due <= context.wall => (Payer::Row(row), Timestamp(u64::MAX)),
                Some(another) => (payer, another.due),
                None => (payer, Timestamp(u64::MAX)),
            };
            self.agenda.set_aside(state, row, until);
            self.lines_aside.join(payer).timers.insert((due, row));
        }
        turn
    }
}

impl Transaction<'_> {
    /// Delivers a message, or sets it aside.
    pub fn deliver_in(&mut self, turn: Turn, context: &mut Context, row_message: &RowMessage) -> Cause {
        if turn != Turn::Aside {
            return self.deliver(context, row_message);
        }
        let payer = Payer::of_row_message(row_message);
        self.charge_to(payer);
        self.writer.lines_aside.join(payer);
        self.note(SystemChange::Delayed(Arc::new(row_message.clone())));
        self.record_held(row_message);
        Cause::Message { row_message: row_message.clone(), fate: Fate::Forwarded }
    }
}

/// Runs a bounded number of the messages and timers that have been set aside, one for each payer in turn.
pub fn resume(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (mut payer, mut served, mut passed) = (writer.lines_aside.last_served, 0, 0);
    writer.lines_aside.stuck_at = None;
    while served < CHORES_PER_TICK && !context.logic.must_yield() {
        payer = writer.lines_aside.after(payer);
        let Some(payer) = payer.filter(|_| passed < writer.lines_aside.by_payer.len()) else {
            return writer.lines_aside.stuck_at = Some(context.wall);
        };
        if !writer.payers.is_beyond_log_share(payer, context.wall) && serve(state, writer, context, payer) {
            (writer.lines_aside.last_served, served, passed) = (Some(payer), served + 1, 0);
        } else {
            passed += 1;
        }
    }
}

/// Runs a payer's oldest message or its oldest timer. Returns false if neither can go on.
fn serve(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> bool {
    let line = writer.lines_aside.join(payer);
    line.has_fired_last ^= true;
    let steps = if line.has_fired_last { [fire, deliver] } else { [deliver, fire] };
    let has_served = steps.into_iter().any(|step| step(state, writer, context, payer));
    if writer.lines_aside.join(payer).timers.is_empty() && state.system_state.delayed.bytes_of(payer) == 0 {
        writer.lines_aside.by_payer.remove(&payer);
    }
    has_served
}

fn deliver(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> bool {
    let oldest = state.system_state.delayed.queues.get(&payer).map(|(row_messages, _)| &row_messages[0]);
    let Some(row_message) =
        oldest.filter(|it| !context.must_wait(state, Entry::Handler(&it.handler))).cloned()
    else {
        return false;
    };
    let mut transaction = Transaction::new(state, writer, context.wall);
    transaction.note(SystemChange::Resumed(payer));
    let cause = transaction.deliver(context, &row_message);
    transaction.finish(cause);
    true
}

fn fire(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> bool {
    let Some(&(due, row)) = writer.lines_aside.join(payer).timers.first() else { return false };
    let timer = writer.agenda.timer_aside(state, row).filter(|timer| timer.due == due);
    if timer.is_some_and(|it| due > context.wall || context.must_wait(state, Entry::Handler(&it.handler))) {
        return false;
    }
    let is_waiting = timer.is_some();
    writer.lines_aside.join(payer).timers.pop_first();
    if is_waiting {
        Transaction::new(state, writer, context.wall).fire_timer(context, row);
    }
    true
}
