//! The channel between one thread of an edge and one thread of a gateway.
//!
//! A channel carries *records* for many clients, in order. The network below it may lose packets when a connection
//! breaks. The channel does not repair that: it ends, and the edge resumes its clients from their tokens, which is
//! the same recovery that it needs for a gateway's death.
//!
//! Three limits keep any client from delaying the others.
//! - A *window* bounds the records in flight, and so the queue in front of a busy thread. Frames have one, and all
//!   other records have another, in which the clients take turns.
//! - A long record travels in *chunks*, of which only a few are in flight, between other clients' records.
//! - Each client has *credit* for frames, which the edge renews as the client's socket takes them.
//!   A client whose frame is waiting behind its other records gets no further frame either.

mod receiver;
mod records;
mod sender;

pub use receiver::{Received, Receiver};
pub use records::{
    Admission, Down, EdgeLoad, EncodedFrame, Lateness, Open, Openings, Reach, Route, Up, Waiting,
    frame_bytes, packed_frame,
};
pub use sender::{Deferral, Sender};

use crate::limits::{BYTES_A_UNIT, GATEWAY_SILENT_CHECKS, Limits, UNITS_A_TURN};
use std::collections::{BTreeSet, VecDeque};
use zonedb_format::edge::{ChannelId, Packet};
use zonedb_model::Moment;

/// The first byte of each item in a packet.
mod tag {
    /// A record in `postcard`'s format.
    pub const RECORD: u8 = 0;
    /// A frame, whose sections may refer to earlier ones in the packet.
    pub const FRAME: u8 = 1;
    /// A route, and the next part of its long record.
    pub const CHUNK: u8 = 2;
    /// The same for the last part.
    pub const LAST_CHUNK: u8 = 3;
    /// A route whose long record will not be finished.
    pub const ABANDON: u8 = 4;
    /// A short frame that has only changes, in the clients' binary encoding.
    pub const ENCODED_FRAME: u8 = 5;
    /// The same with a whole seal.
    pub const SEALED_FRAME: u8 = 6;
}

/// What a record of this size costs of a window.
pub fn units(bytes: usize) -> u32 {
    1 + (bytes / BYTES_A_UNIT) as u32
}

/// The channels that have records to read, in the order of their turns.
pub struct Turns<K>(VecDeque<K>);

impl<K> Default for Turns<K> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq> Turns<K> {
    /// Gives a channel a turn, if it has records and no turn yet.
    pub fn offer(&mut self, key: K, channel: &Channel) {
        if channel.receiver.has_records() && !self.0.contains(&key) {
            self.0.push_back(key);
        }
    }

    pub fn next(&mut self) -> Option<K> {
        self.0.pop_front()
    }

    pub fn iter(&self) -> impl Iterator<Item = &K> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// One end of a channel.
pub struct Channel {
    pub id: ChannelId,
    pub sender: Sender,
    pub receiver: Receiver,
    /// The checks since the other end last confirmed a packet. A peer that talks and cannot hear counts as silent.
    pub silent_checks: u32,
    /// The last packet that the other end has confirmed.
    pub confirmed: u64,
    /// The readings whose packets are not acknowledged for now, which keeps the other end's windows closed. Each has its
    /// time, and the last packet that had been read before it.
    held: VecDeque<(Moment, u64)>,
    /// The next `take_packet` gives one, even if it is empty.
    owes_packet: bool,
    /// The last packet of the other end that this one has confirmed.
    answered: u64,
}

/// A packet was lost.
pub struct Gap;

impl Channel {
    pub fn new(id: ChannelId, window: u32, limits: Limits) -> Self {
        Self {
            id,
            sender: Sender::new(window, limits),
            receiver: Receiver::default(),
            silent_checks: 0,
            confirmed: 0,
            held: VecDeque::new(),
            owes_packet: true,
            answered: 0,
        }
    }

    /// A gateway's end of a channel. A client's waiting records go in runs, each of which costs the edge one write
    /// to a socket. So the further the edge falls behind, the less each answer costs it, and it catches up.
    pub fn towards_edge(id: ChannelId, limits: Limits) -> Self {
        let mut channel = Self::new(id, limits.least_window, limits);
        channel.sender.units_a_turn = UNITS_A_TURN;
        channel
    }

    /// Takes a packet's acknowledgement at once, and queues its records for `Receiver::next`.
    pub fn on_packet(&mut self, packet: Packet) -> Result<(), Gap> {
        if packet.received > self.confirmed {
            (self.confirmed, self.silent_checks) = (packet.received, 0);
        }
        self.sender.on_acknowledged(packet.acknowledged);
        self.receiver.push(packet)
    }

    /// What is read from now on is not acknowledged until `release_acknowledgements` has passed this moment.
    pub fn hold_acknowledgements(&mut self, now: Moment) {
        if self.held.back().is_none_or(|(since, _)| *since < now) {
            self.held.push_back((now, self.receiver.processed));
        }
    }

    /// Lets all that was read before `until` be acknowledged.
    pub fn release_acknowledgements(&mut self, until: Moment) {
        while self.held.pop_front_if(|(since, _)| *since < until).is_some() {}
    }

    /// Whether the other end has lately confirmed no packet.
    pub fn is_silent(&self) -> bool {
        self.silent_checks >= GATEWAY_SILENT_CHECKS
    }

    /// Call it every `CHECK_EVERY`.
    pub fn check(&mut self) {
        self.sender.check();
        self.silent_checks = self.silent_checks.saturating_add(1);
        self.owes_packet = true;
    }

    /// The same for a channel without clients, on which a gateway only answers its edge.
    pub fn check_idle(&mut self) {
        let owes_packet = self.owes_packet || self.answered < self.receiver.arrived;
        self.check();
        self.owes_packet = owes_packet;
    }

    /// Whether the other end has confirmed all that has been sent, so that no silence is being counted.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed == self.sender.sequence && self.confirmed > 0
    }

    /// The next packet to send, if there is a reason for one. Its records may be put in `arena`.
    pub fn take_packet(&mut self, arena: &mut bytes::BytesMut) -> Option<Packet> {
        self.sender.release();
        let is_asked_for = self.receiver.acknowledge(self.held.front().map(|(_, last)| *last));
        let is_owed = std::mem::take(&mut self.owes_packet) || is_asked_for;
        if !is_owed && self.sender.is_empty() {
            return None;
        }
        self.answered = self.receiver.arrived;
        Some(self.sender.take_packet(self.id, &self.receiver, arena))
    }

    /// The bytes held for records that are queued or partly received.
    pub fn buffered_bytes(&self) -> usize {
        self.sender.queued_bytes() + self.receiver.partial_bytes()
    }

    /// One route's part of `buffered_bytes`.
    pub fn bytes_of(&self, route: Route) -> usize {
        self.sender.queued_bytes_of(route) + self.receiver.partial_bytes_of(route)
    }

    /// The routes that have a part of `buffered_bytes`, each with that part.
    pub fn holders(&self) -> impl Iterator<Item = (Route, usize)> {
        let routes = BTreeSet::from_iter(self.sender.queued().chain(self.receiver.partial()));
        routes.into_iter().map(|route| (route, self.bytes_of(route)))
    }

    /// Drops all that is held for a route, and ignores the rest of a long record that is on its way.
    pub fn forget(&mut self, route: Route) {
        self.sender.abandon(route);
        self.receiver.discard(route);
    }
}

#[cfg(test)]
mod tests;
