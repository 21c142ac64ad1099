//! A writer's index of its parked messages, and its hints of which can go on.
//!
//! A review looks only at the rows that are *watched*. A row whose messages are all asleep is not, until one of them is woken,
//! another is parked, or the row leaves.

use crate::limits::{FEW_PARKED_BYTES, PARKED_REVIEW_EVERY, ROW_TRANSFER_BYTES};
use crate::state::State;
use crate::writer::dead_letters::{Source, source};
use crate::writer::slices::walk;
use crate::writer::under_way::UnderWay;
use crate::writer::withholdings::Withholdings;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use zonedb_format::log::{RowMessage, RowMessageId};
use zonedb_format::shard::parked::{Parked, weight};
use zonedb_format::shard::payers::Payer;
use zonedb_model::{Position, RowId, ShardId, Timestamp, Walk};

/// What a writer knows of the ways round stopped shards.
#[derive(Default)]
pub struct Detours {
    /// In ascending order.
    pub stopped: Arc<[ShardId]>,
    /// The rows that the node has yet to be asked to find.
    pub wanted: Vec<RowId>,
    /// Those of them that a caller and handler with few parked messages wait for.
    pub wanted_first: Vec<RowId>,
    /// The rows whose messages can go on, each with the shard in which it was found, if it was.
    pub ready: BTreeMap<RowId, Option<ShardId>>,
    /// When the latest review began, and the row with which it goes on, unless it is over.
    pub last_review: Timestamp,
    pub review_from: Option<RowId>,
    pub watched: BTreeSet<RowId>,
    /// For a new writer: the rows whose messages it has yet to count. None may be parked or unparked until then.
    pub uncounted: Walk,
    /// The messages that were parked on their way to another shard. Only these take the room for detours.
    on_their_way: BTreeMap<RowId, BTreeSet<RowMessageId>>,
    pub bytes_on_their_way: usize,
    /// While room is scarce: how many reviews have had each row searched for since it was last found.
    pub searches: BTreeMap<RowId, usize>,
    /// The rows whose messages are not tried during these times, because one of them has just had to wait.
    pub resting: BTreeMap<RowId, Range<Timestamp>>,
    /// For the rows that have rested: whose messages are tried next.
    pub turns: BTreeMap<RowId, PayersTurn>,
    /// The bytes of the parked messages.
    pub by_source: BTreeMap<Source, usize>,
    /// The bytes of the messages that wait for rows to arrive. They take none of the room that the others share.
    pub bytes_behind_rows: usize,
    /// The addressees of the same messages, by the positions of the steps that sent them.
    steps: BTreeMap<Position, RowId>,
    /// What those messages, and the row transfers that have not landed, take for each caller.
    pub under_way: UnderWay,
    pub withholdings: Withholdings,
}

/// The payers take turns after a row's rests, so that one whose messages cannot run holds the others up for only one rest.
#[derive(Clone, Copy)]
pub enum PayersTurn {
    After(Payer),
    Of(Payer),
}

impl Detours {
    /// It counts the messages of about `count` rows at once, and leaves the rest to `list`.
    pub fn of(state: &State, count: usize) -> Self {
        let uncounted = if state.system_state.parked.is_empty() { Walk::OVER } else { Walk::START };
        let mut detours = Self { withholdings: Withholdings::of(state), uncounted, ..Self::default() };
        detours.list(state, count);
        state
            .system_state
            .row_transfers
            .values()
            .for_each(|row_transfer| detours.under_way.add(Some(row_transfer.caller), ROW_TRANSFER_BYTES));
        detours
    }

    /// Counts the messages of about `count` more rows.
    pub fn list(&mut self, state: &State, count: usize) {
        for (_, queue) in walk(&state.system_state.parked.row_messages, &mut self.uncounted, count) {
            queue.iter().for_each(|row_message| self.count(state, row_message));
        }
    }

    pub fn count(&mut self, state: &State, row_message: &RowMessage) {
        let row = row_message.addressee();
        self.watched.insert(row);
        if rows_to(row_message).is_empty()
            && state.route(row).is_some()
            && self.on_their_way.entry(row).or_default().insert(row_message.id)
        {
            self.bytes_on_their_way += weight(row_message);
        }
        *self.by_source.entry(source(row_message)).or_default() += weight(row_message);
        if !rows_to(row_message).is_empty() {
            self.bytes_behind_rows += weight(row_message);
            self.under_way.add(row_message.origin.map(|call| call.caller), weight(row_message));
            self.steps.insert(row_message.id.position, row_message.addressee());
        }
    }

    pub fn uncount(&mut self, row_message: &RowMessage) {
        let (row, source) = (row_message.addressee(), source(row_message));
        self.watched.insert(row);
        if let Some(ids) = self.on_their_way.get_mut(&row).filter(|_| rows_to(row_message).is_empty())
            && ids.remove(&row_message.id)
        {
            self.bytes_on_their_way -= weight(row_message);
            if ids.is_empty() {
                self.on_their_way.remove(&row);
            }
        }
        let bytes = self.by_source.remove(&source).expect("the letter was counted") - weight(row_message);
        self.by_source.extend((bytes > 0).then_some((source, bytes)));
        if !rows_to(row_message).is_empty() {
            self.bytes_behind_rows -= weight(row_message);
            self.under_way.remove(row_message.origin.map(|call| call.caller), weight(row_message));
            self.steps.remove(&row_message.id.position);
        }
    }

    /// The bytes of the parked messages that have this one's caller and handler.
    pub fn bytes_like(&self, row_message: &RowMessage) -> usize {
        self.by_source.get(&source(row_message)).copied().unwrap_or(0)
    }

    /// How many rows have messages that were parked on their way.
    pub fn rows_on_their_way(&self) -> usize {
        self.on_their_way.len()
    }

    pub fn want(&mut self, row_message: &RowMessage) {
        self.wanted.push(row_message.addressee());
        self.wanted_first
            .extend((self.bytes_like(row_message) <= FEW_PARKED_BYTES).then(|| row_message.addressee()));
    }

    pub fn is_stopped(&self, shard: ShardId) -> bool {
        self.stopped.binary_search(&shard).is_ok()
    }

    /// Whether a row's messages can go on without a search.
    pub fn has_way(&self, state: &State, row: RowId) -> bool {
        match state.route(row) {
            Some(via) => !self.is_stopped(via),
            None => !state.is_withheld(row) && !self.resting.contains_key(&row),
        }
    }

    /// The place of the message that is tried next, among those of this row that `may_go`. None before `start` may.
    pub fn next_of(
        &self,
        row: RowId,
        (queue, start): (&VecDeque<Arc<RowMessage>>, usize),
        may_go: impl Fn(&RowMessage) -> bool,
    ) -> Option<usize> {
        let mut ready = (start..).zip(queue.range(start..)).filter(|(_, it)| may_go(it));
        let last = match self.turns.get(&row) {
            None => return ready.next().map(|(index, _)| index),
            Some(&PayersTurn::Of(payer))
                if let Some(index) =
                    queue.range(start..).position(|it| Payer::of_row_message(it) == payer && may_go(it)) =>
            {
                return Some(start + index);
            }
            Some(&(PayersTurn::Of(payer) | PayersTurn::After(payer))) => payer,
        };
        let payers = ready.map(|(index, it)| (Payer::of_row_message(it), index));
        payers.min_by_key(|(payer, _)| (*payer <= last, *payer)).map(|(_, index)| index)
    }

    /// A payer keeps its turn until one of its messages makes the row rest.
    pub fn on_tried(&mut self, row_message: &RowMessage) {
        let (row, payer) = (row_message.addressee(), Payer::of_row_message(row_message));
        if self.resting.contains_key(&row) {
            self.turns.insert(row, PayersTurn::After(payer));
        } else if let Some(turn) = self.turns.get_mut(&row) {
            *turn = PayersTurn::Of(payer);
        }
    }

    /// Has the message looked at again that waits for the rows of the step at `position`. Returns whether there is one.
    pub fn on_arrived(&mut self, state: &State, position: Position) -> bool {
        let Some(&row) = self.steps.get(&position) else { return false };
        if !state.has_row_transfer_from(position) && self.has_way(state, row) {
            self.ready.entry(row).or_default();
        }
        true
    }

    /// Has every watched row looked at again at once.
    pub fn review_soon(&mut self) {
        self.last_review = Timestamp(0);
    }

    /// Has a row's messages tried at once, whether they have rested or slept.
    pub fn end_rest(&mut self, row: RowId) {
        self.resting.remove(&row);
        self.watched.insert(row);
        self.review_soon();
    }

    /// One of a row's messages has come to the end of its sleep.
    pub fn on_woken(&mut self, state: &State, row: RowId) {
        self.watched.insert(row);
        if self.has_way(state, row) {
            self.ready.entry(row).or_default();
        }
    }

    /// A row has left or has been heard of elsewhere, so its messages may have to follow it.
    #[inline]
    pub fn on_rerouted(&mut self, state: &State, row: RowId) {
        if state.system_state.parked.row_messages.contains_key(&row) {
            self.watched.insert(row);
        }
    }

    /// Takes the answer to a search.
    pub fn on_found(&mut self, parked: &Parked, found: &[(RowId, ShardId)]) {
        let awaited = found.iter().filter(|(row, _)| parked.row_messages.contains_key(row));
        for &(row, shard) in awaited {
            self.ready.insert(row, Some(shard));
            self.searches.remove(&row);
        }
    }

    /// When there is next something to do for parked messages. It is at once if the clock has been set back.
    pub fn next_deadline(&self, wall: Timestamp) -> Timestamp {
        if self.ready.is_empty() && self.review_from.is_none() && self.last_review <= wall {
            self.last_review + PARKED_REVIEW_EVERY
        } else {
            wall
        }
    }
}

/// The shards to which the transaction that parked this message has sent rows, if it is to wait for them.
pub fn rows_to(row_message: &RowMessage) -> &[ShardId] {
    row_message.leg.waiting().map_or(&[], |waiting| &waiting.rows_to)
}
