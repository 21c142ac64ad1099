//! The sending half of a channel.

use super::records::{self, Down, RecentOps, Record, Route};
use super::{Receiver, tag, units};
use crate::limits::{BACKED_UP_CHECKS, BACKED_UP_RECORDS, Limits};
use bytes::{Bytes, BytesMut};
use std::collections::VecDeque;
use zonedb_format::edge::{ChannelId, Packet};
use zonedb_model::{FastMap, codec, rare};
use zonedb_protocol::binary::WrittenFrame;
use zonedb_protocol::{Frame, ServerMessage};

/// Any other record may have to wait for this many deferred ones. A gateway reads about as many `Open`s at a time.
const DEFERRED_IN_FLIGHT: u32 = 128;

/// Short packets share buffers of this size.
const ARENA_BYTES: usize = 16 << 10;

/// With many edges, most packets have one record. Side by side they need no allocations, and the thread that writes them
/// reads one run of memory.
fn copy_into(arena: &mut BytesMut, packet: &[u8]) -> Bytes {
    if packet.is_empty() || packet.len() > ARENA_BYTES / 4 {
        return Bytes::copy_from_slice(packet);
    }
    if arena.capacity() < packet.len() {
        arena.reserve(ARENA_BYTES);
    }
    arena.extend_from_slice(packet);
    arena.split().freeze()
}

/// Puts records into packets. Each route's records keep their order, and routes that have to wait take turns.
pub struct Sender {
    /// The units of frames that may be in flight.
    pub frame_window: u32,
    /// Other records have a second window, so that neither kind can keep the other out.
    pub window: u32,
    /// The units of short records that a route which has had to wait may send at its turn.
    pub units_a_turn: u32,
    limits: Limits,
    /// The packet that is being written, and its cost.
    packet: Vec<u8>,
    packet_cost: Cost,
    recent_ops: RecentOps,
    /// The route of the last records in that packet, if those are not frames, and how many they are.
    last_run: Option<(Route, u32)>,
    pub(super) sequence: u64,
    checks: u64,
    /// The packets that cost anything and have not been acknowledged, by sequence number, each with the checks before it.
    unacknowledged: VecDeque<(u64, u64, Cost)>,
    /// The sum of those, and of `packet_cost`.
    in_flight: Cost,
    /// The encoded records of each route that has had to wait. None is empty.
    queues: FastMap<Route, Queue>,
    queued_bytes: usize,
    /// The routes whose next record is short, and those whose next is long. Some may have been abandoned.
    awaiting_window: VecDeque<Route>,
    awaiting_chunk: VecDeque<Route>,
    /// The routes whose first record gives way to all others, by [`Deferral`]. Some may have been abandoned.
    deferred: [VecDeque<Route>; 2],
    /// The routes whose last waiting frame has gone, for `next_freed`.
    freed: Vec<Route>,
}

/// How far a route's first record gives way.
#[derive(Clone, Copy)]
pub enum Deferral {
    /// To the records of routes that are not deferred.
    Behind,
    /// Also to those that are `Behind`.
    Last,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    frame_units: u32,
    units: u32,
    chunks: u32,
    /// The routes that began with a deferred record.
    deferred: u32,
}

#[derive(Default)]
struct Queue {
    /// Each with the number of checks that there had been when it came.
    records: VecDeque<(u64, Bytes)>,
    /// How much of the first record has been sent in chunks.
    sent_bytes: usize,
    bytes: usize,
    /// How many of the records must go before none is a frame.
    through_last_frame: usize,
}

impl Queue {
    /// Returns whether that record was the last of the waiting frames.
    fn note_record_gone(&mut self) -> bool {
        let before = self.through_last_frame;
        self.through_last_frame = before.saturating_sub(1);
        before == 1
    }
}

impl Sender {
    pub fn new(window: u32, limits: Limits) -> Self {
        Self {
            frame_window: window,
            window,
            units_a_turn: 1,
            limits,
            packet: Vec::new(),
            packet_cost: Cost::default(),
            recent_ops: RecentOps::default(),
            last_run: None,
            sequence: 0,
            checks: 0,
            unacknowledged: VecDeque::new(),
            in_flight: Cost::default(),
            queues: FastMap::default(),
            queued_bytes: 0,
            awaiting_window: VecDeque::new(),
            awaiting_chunk: VecDeque::new(),
            deferred: Default::default(),
            freed: Vec::new(),
        }
    }

    /// Whether frames must wait.
    pub fn is_full(&self) -> bool {
        self.windows_in_flight() > 0
    }

    /// How many times the frames in flight fill their window.
    pub fn windows_in_flight(&self) -> u32 {
        self.in_flight.frame_units.checked_div(self.frame_window).unwrap_or(u32::MAX)
    }

    /// Whether other records may go.
    fn has_room(&self) -> bool {
        self.in_flight.units < self.window
    }

    /// Whether the packet that is being written has nothing in it.
    pub fn is_empty(&self) -> bool {
        self.packet.is_empty()
    }

    /// Whether a route has records that are waiting.
    pub fn is_queued(&self, route: Route) -> bool {
        !self.queues.is_empty() && self.queues.contains_key(&route)
    }

    /// Whether records wait for the window, and a route has many of which the oldest has waited for too long. Routes
    /// take turns, so only one that sends more than its share builds up such a queue, even if the other end has stalled.
    pub fn is_backed_up(&self, route: Route) -> bool {
        let oldest = || {
            self.queues.get(&route).filter(|queue| queue.records.len() >= BACKED_UP_RECORDS)?.records.front()
        };
        !self.awaiting_window.is_empty()
            && oldest().is_some_and(|(since, _)| self.checks - since >= BACKED_UP_CHECKS)
    }

    /// Whether the other end has left some records unread for a while.
    pub fn has_backlog(&self) -> bool {
        self.unacknowledged.front().is_some_and(|(_, since, _)| self.checks - since >= BACKED_UP_CHECKS)
            || !self.awaiting_window.is_empty()
    }

    /// Every route for which `is_backed_up` is true.
    pub fn backed_up(&self) -> Vec<Route> {
        self.queues.keys().copied().filter(|route| self.is_backed_up(*route)).collect()
    }

    /// Call it every `CHECK_EVERY`.
    pub fn check(&mut self) {
        self.checks += 1;
    }

    /// Whether one of those records is a frame. No window counts a waiting frame, so the route must get no other.
    pub fn holds_frame(&self, route: Route) -> bool {
        !self.queues.is_empty() && self.queues.get(&route).is_some_and(|queue| queue.through_last_frame > 0)
    }

    /// A route for which `holds_frame` has become false.
    pub fn next_freed(&mut self) -> Option<Route> {
        self.freed.pop()
    }

    /// Sends a record ahead of all that is waiting.
    pub fn send_control(&mut self, record: &impl Record) {
        self.packet.push(tag::RECORD);
        codec::append(record, &mut self.packet);
    }

    /// Sends a route's record when the window has room for it.
    pub fn send_in_turn(&mut self, route: Route, record: &impl Record) {
        self.send_or_queue(route, record, !self.has_room() || !self.awaiting_window.is_empty(), None);
    }

    /// Sends a route's first record when the window has room to spare, so that a crowd of such routes delays no other.
    pub fn send_deferred(&mut self, route: Route, record: &impl Record, deferral: Deferral) {
        let must_wait = !self.has_spare_room() || self.deferred.iter().any(|line| !line.is_empty());
        self.send_or_queue(route, record, must_wait, Some(deferral));
        self.charge(Cost { deferred: (!self.is_queued(route)).into(), ..Cost::default() });
    }

    fn has_spare_room(&self) -> bool {
        self.has_room() && self.in_flight.deferred < DEFERRED_IN_FLIGHT && self.awaiting_window.is_empty()
    }

    /// Gives the next deferred route its turns. Returns whether there was one.
    fn promote_deferred(&mut self) -> bool {
        let mut routes = std::iter::from_fn(|| self.deferred.iter_mut().find_map(VecDeque::pop_front));
        let Some(route) = routes.find(|route| self.queues.contains_key(route)) else { return false };
        self.await_turn(route);
        self.charge(Cost { deferred: 1, ..Cost::default() });
        true
    }

    /// Sends a route's record even if the window is full. The caller must bound such records by other means.
    pub fn send(&mut self, route: Route, record: &impl Record) {
        self.send_or_queue(route, record, false, None);
    }

    /// The same as `send`, for a frame that takes `bytes` of credit.
    pub fn send_frame(&mut self, route: Route, frame: Frame, bytes: usize) {
        if bytes > self.limits.whole_frame_bytes || self.is_queued(route) {
            self.send(route, &Down::Message(route, ServerMessage::Frame(frame)));
            if let Some(queue) = self.queues.get_mut(&route) {
                queue.through_last_frame = queue.records.len();
            }
            return;
        }
        records::put_frame(route, &frame, bytes, &mut self.recent_ops, &mut self.packet);
        self.charge_frame(route, bytes);
    }

    /// The same for a frame in a buffer, if it can go at once and as it is. Returns its credit.
    #[inline]
    pub fn send_encoded_frame(&mut self, route: Route, frame: WrittenFrame, buffer: &[u8]) -> Option<usize> {
        let may_go = |bytes: &usize| *bytes <= self.limits.whole_frame_bytes && !self.is_queued(route);
        let bytes = records::encoded_frame_bytes(frame).filter(may_go)?;
        records::copy_encoded_frame(route, frame, buffer, bytes, &mut self.packet);
        self.charge_frame(route, bytes);
        Some(bytes)
    }

    #[inline]
    fn charge_frame(&mut self, route: Route, bytes: usize) {
        self.charge(Cost { frame_units: units(bytes), ..Cost::default() });
        // Answers that share a frame's write must not fill their window. The later the frames are, the more each has.
        if let Some((_, count)) = self.last_run.take().filter(|(last, _)| *last == route) {
            self.packet_cost.units -= count;
            self.in_flight.units -= count;
        }
    }

    fn send_or_queue(
        &mut self,
        route: Route,
        record: &impl Record,
        must_wait: bool,
        deferral: Option<Deferral>,
    ) {
        let start = self.packet.len();
        self.send_control(record);
        let bytes = self.packet.len() - start;
        if !must_wait && bytes <= self.limits.chunk_bytes && !self.is_queued(route) {
            let earlier = self.last_run.filter(|(last, _)| *last == route).map_or(0, |(_, count)| count);
            self.last_run = Some((route, earlier + 1));
            return self.charge(Cost { units: units(bytes), ..Cost::default() });
        }
        // Whichever is shorter is copied: the record, or the packet before it.
        let record = if bytes < start || bytes <= self.limits.chunk_bytes {
            Bytes::from(self.packet.split_off(start))
        } else {
            let before = self.packet[..start].to_vec();
            Bytes::from(std::mem::replace(&mut self.packet, before)).slice(start..)
        };
        let queue = self.queues.entry(route).or_default();
        queue.records.push_back((self.checks, record));
        queue.bytes += bytes;
        self.queued_bytes += bytes;
        match deferral {
            _ if queue.records.len() > 1 => {}
            Some(deferral) => self.deferred[deferral as usize].push_back(route),
            None => self.await_turn(route),
        }
    }

    /// Puts a route at the back of the line that its next record needs, or removes its queue if that is empty.
    fn await_turn(&mut self, route: Route) {
        match self.queues[&route].records.front() {
            Some((_, record)) if record.len() > self.limits.chunk_bytes => {
                self.awaiting_chunk.push_back(route)
            }
            Some(_) => self.awaiting_window.push_back(route),
            None => _ = self.queues.remove(&route),
        }
    }

    /// Moves as much as there is room for from the queues to the packet.
    pub fn release(&mut self) {
        // A link that never has room to spare must not keep the deferred routes waiting for ever.
        if self.in_flight.deferred < DEFERRED_IN_FLIGHT {
            self.promote_deferred();
        }
        self.release_turns();
        while self.has_spare_room() && self.promote_deferred() {
            self.release_turns();
        }
    }

    fn release_turns(&mut self) {
        loop {
            let chunk =
                self.awaiting_chunk.pop_front_if(|_| self.in_flight.chunks < self.limits.chunk_window);
            let has_room = self.has_room();
            let Some(route) = chunk.or_else(|| self.awaiting_window.pop_front_if(|_| has_room)) else {
                return;
            };
            if !self.queues.contains_key(&route) {
                continue;
            }
            if chunk.is_some() {
                self.release_chunk(route)
            } else {
                self.release_short_records(route)
            }
            self.await_turn(route);
        }
    }

    fn release_chunk(&mut self, route: Route) {
        rare!("link: a long record is sent in chunks");
        let queue = self.queues.get_mut(&route).expect("it has a turn");
        let (_, record) = queue.records.front().expect("no queue is empty");
        let end = record.len().min(queue.sent_bytes + self.limits.chunk_bytes);
        self.packet.push(if end == record.len() { tag::LAST_CHUNK } else { tag::CHUNK });
        codec::append(&(route, record.slice(queue.sent_bytes..end)), &mut self.packet);
        queue.sent_bytes = end;
        if queue.records.pop_front_if(|(_, record)| record.len() == end).is_some() {
            (queue.sent_bytes, queue.bytes) = (0, queue.bytes - end);
            self.queued_bytes -= end;
            self.freed.extend(queue.note_record_gone().then_some(route));
        }
        self.charge(Cost { chunks: 1, ..Cost::default() });
    }

    fn release_short_records(&mut self, route: Route) {
        let queue = self.queues.get_mut(&route).expect("it has a turn");
        let (most, mut spent) = (self.units_a_turn.min(self.window - self.in_flight.units), 0);
        while spent < most
            && let Some((_, record)) =
                queue.records.pop_front_if(|(_, record)| record.len() <= self.limits.chunk_bytes)
        {
            self.packet.extend_from_slice(&record);
            queue.bytes -= record.len();
            self.queued_bytes -= record.len();
            self.freed.extend(queue.note_record_gone().then_some(route));
            spent += units(record.len());
        }
        self.charge(Cost { units: spent, ..Cost::default() });
    }

    /// Drops a route's waiting records. Nothing but control records may be sent for that route afterwards.
    pub fn abandon(&mut self, route: Route) {
        let Some(queue) = self.queues.remove(&route) else { return };
        self.queued_bytes -= queue.bytes;
        if queue.sent_bytes > 0 {
            self.packet.push(tag::ABANDON);
            codec::append(&route, &mut self.packet);
        }
    }

    fn charge(&mut self, cost: Cost) {
        for sum in [&mut self.packet_cost, &mut self.in_flight] {
            sum.frame_units += cost.frame_units;
            sum.units += cost.units;
            sum.chunks += cost.chunks;
            sum.deferred += cost.deferred;
        }
    }

    pub fn on_acknowledged(&mut self, sequence: u64) {
        while let Some((_, _, cost)) = self.unacknowledged.pop_front_if(|(sent, ..)| *sent <= sequence) {
            self.in_flight.frame_units -= cost.frame_units;
            self.in_flight.units -= cost.units;
            self.in_flight.chunks -= cost.chunks;
            self.in_flight.deferred -= cost.deferred;
        }
    }

    pub fn take_packet(&mut self, channel: ChannelId, receiver: &Receiver, arena: &mut BytesMut) -> Packet {
        self.sequence += 1;
        self.recent_ops.clear();
        self.last_run = None;
        let cost = std::mem::take(&mut self.packet_cost);
        let has_cost = cost.frame_units + cost.units + cost.chunks + cost.deferred > 0;
        self.unacknowledged.extend(has_cost.then_some((self.sequence, self.checks, cost)));
        let records = copy_into(arena, &self.packet);
        self.packet.clear();
        self.packet.shrink_to(self.limits.chunk_window as usize * self.limits.chunk_bytes);
        let is_filling = self.in_flight.chunks > 0
            || self.in_flight.deferred >= DEFERRED_IN_FLIGHT / 4
            || self.in_flight.units >= self.window / 4
            || self.in_flight.frame_units >= self.frame_window.div_ceil(4);
        Packet {
            channel,
            sequence: self.sequence,
            received: receiver.arrived,
            acknowledged: receiver.acknowledged,
            wants_acknowledgement: has_cost && is_filling,
            records,
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn queued_bytes_of(&self, route: Route) -> usize {
        self.queues.get(&route).map_or(0, |queue| queue.bytes)
    }

    /// The routes that have records waiting.
    pub fn queued(&self) -> impl Iterator<Item = Route> {
        self.queues.keys().copied()
    }
}
