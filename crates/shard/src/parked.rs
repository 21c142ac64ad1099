//! Messages that cannot go on yet, mostly because their next hop is a shard that has stopped.
//!
//! A message that has been put in the queue to a shard cannot be taken back, since that shard may have taken it
//! already. Most messages first go to the home of their row's key, so a stopped home would hold up messages to
//! rows in healthy zones. A writer therefore *parks* a message instead, in its own durable state, while its node
//! asks the other nodes for the row. The log shows a message that the shard sent to itself and later forwarded.
//!
//! What a writer hears of stopped shards and of rows is only a hint. A wrong one costs time and nothing else.
//!
//! A message also waits here while its row is withheld (see `large_owners`) or its run is blocked (see `completing`),
//! and between its rounds if it is going to and fro between two shards that do not know where its row is.
//! One of a call's exchange waits here for the rows that were sent with it (see `arrivals`).

use crate::arrivals::{after_rows, is_behind_rows, landings_of, rows_to};
use crate::dead_letters::{Source, source};
use crate::delays::Turn;
use crate::large_owners::release_detained;
use crate::limits::{CHORES_PER_TICK, PARKED_ROWS, ROOM_DIVISOR, ROW_TRANSFER_BYTES};
use crate::row_transfers::UnderWay;
use crate::shard::{Context, Writer};
use crate::state::{State, SystemChange};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::log::{Cause, Fate, RowMessage};
use zonedb_model::{Position, RowId, ShardId, Timestamp, rare};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// A swamped run has used a whole budget, so its row's messages are tried this seldom.
pub const REST_WHEN_SWAMPED: Duration = Duration::from_secs(30);
/// While room is scarce, a row that so many reviews have asked for in vain gives up its place, and its messages join the
/// queue to the stopped shard. That is 30 s, in which a node can ask for 19,200 rows.
const SEARCHES_IN_VAIN: usize = 60;
/// A caller and handler whose parked messages take no more than this have their rows searched for first.
const FEW_BYTES: usize = 4 << 10;

/// The parked messages of a shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parked {
    /// By the row that they are for, oldest first. No queue is empty.
    row_messages: BTreeMap<RowId, VecDeque<Arc<RowMessage>>>,
    bytes: usize,
}

impl Parked {
    pub fn is_empty(&self) -> bool {
        self.row_messages.is_empty()
    }

    /// Whether this row's messages take fewer bytes than these. It stops counting there.
    fn has_less_for(&self, row: RowId, bytes: usize) -> bool {
        let mut row_messages = self.row_messages.get(&row).into_iter().flatten();
        row_messages
            .try_fold(bytes, |left, row_message| left.checked_sub(weight(row_message)))
            .is_some_and(|left| left > 0)
    }

    /// Adds a message to its row's queue.
    pub fn put(
        &mut self,
        row_message: Arc<RowMessage>,
        push: impl FnOnce(&mut VecDeque<Arc<RowMessage>>, Arc<RowMessage>),
    ) {
        self.bytes += weight(&row_message);
        push(self.row_messages.entry(row_message.addressee()).or_default(), row_message);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&RowMessage) -> bool) {
        let all = std::mem::take(self).row_messages.into_values().flatten();
        all.filter(|row_message| keep(row_message))
            .for_each(|row_message| self.put(row_message, VecDeque::push_back));
    }

    /// Takes a message from a row's queue.
    pub fn take(
        &mut self,
        row: RowId,
        pop: impl FnOnce(&mut VecDeque<Arc<RowMessage>>) -> Option<Arc<RowMessage>>,
    ) -> Option<Arc<RowMessage>> {
        let queue = self.row_messages.get_mut(&row)?;
        let row_message = pop(queue)?;
        if queue.is_empty() {
            self.row_messages.remove(&row);
        }
        self.bytes -= weight(&row_message);
        Some(row_message)
    }
}

/// Part of the checkpoint, so it must not depend on the sizes of types.
pub fn weight(row_message: &RowMessage) -> usize {
    const OVERHEAD_BYTES: usize = 128;
    OVERHEAD_BYTES + row_message.variable_bytes()
}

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
    ready: BTreeMap<RowId, Option<ShardId>>,
    last_review: Timestamp,
    /// While room is scarce: how many reviews have had each row searched for since it was last found.
    searches: BTreeMap<RowId, usize>,
    /// The rows for which a run has lately been swamped or unserved, and when.
    resting: BTreeMap<RowId, Timestamp>,
    /// The bytes of the parked messages.
    by_source: BTreeMap<Source, usize>,
    /// The addressees of the messages that wait for rows to arrive, with how many each has.
    behind_rows: BTreeMap<RowId, usize>,
    /// The bytes of those messages. They take none of the room that the others share.
    bytes_behind_rows: usize,
    /// The addressees of the same messages, by the positions of the steps that sent them.
    steps: BTreeMap<Position, RowId>,
    /// What those messages, and the row transfers that have not landed, take for each caller.
    pub under_way: UnderWay,
}

impl Detours {
    pub fn of(state: &State) -> Self {
        let mut detours = Self::default();
        state
            .system_state
            .parked
            .row_messages
            .values()
            .flatten()
            .for_each(|row_message| detours.count(row_message));
        state
            .system_state
            .row_transfers
            .values()
            .for_each(|row_transfer| detours.under_way.add(Some(row_transfer.caller), ROW_TRANSFER_BYTES));
        detours
    }

    fn count(&mut self, row_message: &RowMessage) {
        *self.by_source.entry(source(row_message)).or_default() += weight(row_message);
        if !rows_to(row_message).is_empty() {
            *self.behind_rows.entry(row_message.addressee()).or_default() += 1;
            self.bytes_behind_rows += weight(row_message);
            self.under_way.add(row_message.origin.map(|call| call.caller), weight(row_message));
            self.steps.insert(row_message.id.position, row_message.addressee());
        }
    }

    fn uncount(&mut self, row_message: &RowMessage) {
        let source = source(row_message);
        let bytes = self.by_source.remove(&source).expect("the letter was counted") - weight(row_message);
        self.by_source.extend((bytes > 0).then_some((source, bytes)));
        if !rows_to(row_message).is_empty() {
            self.bytes_behind_rows -= weight(row_message);
            self.under_way.remove(row_message.origin.map(|call| call.caller), weight(row_message));
            let (rows, row) = (&mut self.behind_rows, row_message.addressee());
            let count = rows.remove(&row).expect("the letter was counted") - 1;
            rows.extend((count > 0).then_some((row, count)));
            self.steps.remove(&row_message.id.position);
        }
    }

    /// The bytes of the parked messages that have this one's caller and handler.
    fn bytes_like(&self, row_message: &RowMessage) -> usize {
        self.by_source.get(&source(row_message)).copied().unwrap_or(0)
    }

    /// How many rows have parked messages, and none that waits for rows to arrive.
    fn rows_in_shared_room(&self, parked: &Parked) -> usize {
        parked.row_messages.len() - self.behind_rows.len()
    }

    fn want(&mut self, row_message: &RowMessage) {
        self.wanted.push(row_message.addressee());
        self.wanted_first
            .extend((self.bytes_like(row_message) <= FEW_BYTES).then(|| row_message.addressee()));
    }

    pub fn is_stopped(&self, shard: ShardId) -> bool {
        self.stopped.binary_search(&shard).is_ok()
    }

    /// Whether a row's messages can go on without a search.
    fn has_way(&self, state: &State, row: RowId) -> bool {
        match state.route(row) {
            Some(via) => !self.is_stopped(via),
            None => !state.is_withheld(row) && !self.resting.contains_key(&row),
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

    /// Has every parked message looked at again at once.
    pub fn review_soon(&mut self) {
        self.last_review = Timestamp(0);
    }

    /// The same, and those of the rows that rest.
    pub fn end_rests(&mut self) {
        self.resting.clear();
        self.review_soon();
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
        if self.ready.is_empty() && self.last_review <= wall { self.last_review + REVIEW_EVERY } else { wall }
    }
}

impl Transaction<'_> {
    /// Whether `via` has stopped, and there is room to park this message. Without room, messages wait in the queue to
    /// the stopped shard, which has its own bound.
    pub fn would_park(&self, row_message: &RowMessage, via: ShardId) -> bool {
        if via == self.state.id || !self.writer.detours.is_stopped(via) {
            return false;
        }
        self.has_room_to_park(row_message)
    }

    /// Parks the message if it `would_park`, and returns whether it did.
    pub fn park(&mut self, row_message: &RowMessage, via: ShardId) -> bool {
        if !self.would_park(row_message, via) {
            return false;
        }
        rare!("shard: message parked");
        if !self.state.system_state.parked.row_messages.contains_key(&row_message.addressee()) {
            self.writer.detours.want(row_message);
        }
        self.keep_parked(row_message);
        true
    }

    /// Once the usual room is gone, there is more for the callers and handlers that have taken little of it. So there is
    /// for rows that have, since the messages that fill it are for rows that no search finds.
    pub fn has_room_to_park(&self, row_message: &RowMessage) -> bool {
        let (parked, limit) = (&self.state.system_state.parked, self.writer.limits.queue_bytes);
        let (rows, bytes) = (self.writer.detours.rows_in_shared_room(parked), self.bytes_in_shared_room());
        let has_place = rows < PARKED_ROWS || parked.row_messages.contains_key(&row_message.addressee());
        let room = limit.saturating_mul(4).saturating_sub(bytes);
        let row_share = limit.saturating_mul(2).saturating_sub(bytes) / ROOM_DIVISOR;
        has_place && (bytes < limit || parked.has_less_for(row_message.addressee(), row_share))
            || self.writer.detours.bytes_like(row_message) < room / ROOM_DIVISOR
    }

    /// The bytes of the parked messages, apart from those that wait for rows to arrive.
    pub fn bytes_in_shared_room(&self) -> usize {
        self.state.system_state.parked.bytes - self.writer.detours.bytes_behind_rows
    }

    pub fn keep_parked(&mut self, row_message: &RowMessage) {
        self.writer.detours.count(row_message);
        self.note(SystemChange::Parked(Arc::new(row_message.clone())));
    }

    /// Whether the shard is full of parked messages, of which over a thousandth have this one's caller and handler.
    pub fn is_crowded_by(&self, row_message: &RowMessage) -> bool {
        let (limit, by_source) = (self.writer.limits.runaway_bytes(), &self.writer.detours.by_source);
        self.bytes_in_shared_room() >= limit
            && by_source.get(&source(row_message)).is_some_and(|bytes| *bytes > limit / 1000)
    }

    /// Parks a message that has no better place to wait, until the next review at least.
    pub fn hold(&mut self, row_message: &RowMessage) -> Fate {
        rare!("shard: message held in its row's shard");
        self.writer.detours.ready.remove(&row_message.addressee());
        let rests = self.is_swamped || self.is_unserved;
        self.writer.detours.resting.extend(rests.then_some((row_message.addressee(), self.wall)));
        self.keep_parked(row_message);
        self.record_held(row_message);
        Fate::Forwarded
    }

    /// Sends one of a row's parked messages to the shard in which the row was found, or else the usual way.
    fn unpark(
        mut self,
        context: &mut Context,
        (index, row_message): (usize, &RowMessage),
        found_in: Option<ShardId>,
        turn: Turn,
    ) {
        let row = row_message.addressee();
        self.writer.detours.uncount(row_message);
        self.note(if index == 0 {
            SystemChange::Unparked(row)
        } else {
            SystemChange::UnparkedAt(row, index)
        });
        let cause = match next_hop(self.state, row_message) {
            None => self.deliver_in(turn, context, row_message),
            Some(usual) => {
                self.send_via(
                    after_rows(self.state, row_message),
                    found_in.filter(|shard| *shard != self.state.id).unwrap_or(usual),
                );
                Cause::Message { row_message: row_message.clone(), fate: Fate::Forwarded }
            }
        };
        if landings_of(self.state, row_message).is_some() {
            self.note(SystemChange::Landings(row_message.id.position, None));
        }
        self.finish(cause);
    }
}

/// Where a parked message goes next, unless it is to be taken at once.
fn next_hop(state: &State, row_message: &RowMessage) -> Option<ShardId> {
    state.route(row_message.addressee()).or((!rows_to(row_message).is_empty()).then_some(state.id))
}

/// Sends on a bounded number of the parked messages that have a way, and asks again for the rows of the rest.
pub fn tend(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (wall, detours, queue_room) = (context.wall, &mut writer.detours, writer.limits.runaway_bytes() / 4);
    if !(detours.last_review..detours.last_review + REVIEW_EVERY).contains(&wall) {
        detours.last_review = wall;
        detours.wanted.clear();
        detours.wanted_first.clear();
        detours.resting.retain(|_, since| (*since..*since + REST_WHEN_SWAMPED).contains(&wall));
        let (parked, searches) = (&state.system_state.parked, std::mem::take(&mut detours.searches));
        let is_scarce = detours.rows_in_shared_room(parked) > PARKED_ROWS / 2;
        for (&row, row_messages) in &parked.row_messages {
            if row_messages.iter().all(|row_message| is_behind_rows(state, row_message)) {
                continue;
            }
            match state.route(row) {
                Some(via) if detours.is_stopped(via) => {
                    let count = searches.get(&row).map_or(1, |count| count + 1);
                    if count > SEARCHES_IN_VAIN && state.queued_bytes(via) < queue_room {
                        detours.ready.entry(row).or_default();
                    } else {
                        detours.want(&row_messages[0]);
                    }
                    detours.searches.extend(is_scarce.then_some((row, count)));
                }
                _ if detours.has_way(state, row) => _ = detours.ready.entry(row).or_default(),
                _ => {}
            }
        }
        release_detained(state, writer, wall);
    }
    for _ in 0..CHORES_PER_TICK {
        let Some((&row, &found_in)) = writer.detours.ready.first_key_value() else { break };
        let Some(queue) = state.system_state.parked.row_messages.get(&row) else {
            unreachable!("a ready row has messages")
        };
        let Some(index) = queue.iter().position(|it| !is_behind_rows(state, it)) else {
            writer.detours.ready.remove(&row);
            continue;
        };
        let row_message = queue[index].clone();
        let turn = if next_hop(state, &row_message).is_some() {
            Turn::Now
        } else {
            writer.turn_of_row_message(state, context, &row_message)
        };
        if turn == Turn::Later || state.route(row).is_none() && state.is_busy() {
            break;
        }
        if queue.len() == 1 {
            writer.detours.ready.remove(&row);
        }
        Transaction::new(state, writer, wall).unpark(context, (index, &row_message), found_in, turn);
    }
}
