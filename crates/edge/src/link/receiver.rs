//! The receiving half of a channel.

use super::records::{self, Record, Route};
use super::{Gap, tag};
use bytes::Bytes;
use std::collections::VecDeque;
use zonedb_format::edge::Packet;
use zonedb_model::FastMap;
use zonedb_model::codec::{self, Malformed};

/// Takes packets apart again. A long record comes out only when it is whole.
#[derive(Default)]
#[doc(hidden)]
pub struct Receiver {
    /// The sequence number of the last packet that came.
    pub arrived: u64,
    /// The sequence number of the last packet that has been read to its end.
    pub(super) processed: u64,
    /// What that was at the last `acknowledge`.
    pub acknowledged: u64,
    is_acknowledgement_wanted: bool,
    /// Bounded by the sender's window, if it keeps to that.
    packets: VecDeque<Packet>,
    unread_bytes: usize,
    /// How much of the first packet has been read.
    offset: usize,
    /// The chunks so far of each route's long record, or `None` if that record is no longer wanted.
    partial: FastMap<Route, Option<Vec<u8>>>,
    partial_bytes: usize,
}

/// One item of a packet.
pub struct Received<R> {
    /// `None` for a chunk that does not complete its record.
    pub record: Option<R>,
    /// The size of the record or chunk.
    pub bytes: usize,
}

impl Receiver {
    pub fn push(&mut self, packet: Packet) -> Result<(), Gap> {
        if packet.sequence != self.arrived + 1 {
            return Err(Gap);
        }
        self.arrived += 1;
        self.unread_bytes += size(&packet);
        self.packets.push_back(packet);
        self.drop_finished_packets();
        Ok(())
    }

    /// How many packets have not been read to their ends.
    pub fn unread_packets(&self) -> usize {
        self.packets.len()
    }

    pub fn has_records(&self) -> bool {
        !self.packets.is_empty()
    }

    /// The next item that has come. After an error the channel is of no more use.
    #[allow(clippy::should_implement_trait, reason = "the caller chooses the type of record")]
    pub fn next<R: Record>(&mut self) -> Option<Result<Received<R>, Malformed>> {
        let packet = std::mem::take(&mut self.packets.front_mut()?.records);
        let mut rest = &packet[self.offset..];
        let record = self.take_item(&packet, &mut rest);
        let start = std::mem::replace(&mut self.offset, packet.len() - rest.len());
        let bytes = self.offset - start;
        self.packets[0].records = packet;
        self.drop_finished_packets();
        Some(record.map(|record| Received { record, bytes }))
    }

    fn drop_finished_packets(&mut self) {
        while let Some(packet) = self.packets.pop_front_if(|packet| packet.records.len() == self.offset) {
            (self.offset, self.processed) = (0, packet.sequence);
            self.unread_bytes -= size(&packet);
            self.is_acknowledgement_wanted |= packet.wants_acknowledgement;
        }
    }

    fn take_item<'a, R: Record>(
        &mut self,
        packet: &'a Bytes,
        rest: &mut &'a [u8],
    ) -> Result<Option<R>, Malformed> {
        match *rest.split_off_first().ok_or(Malformed)? {
            tag::RECORD => codec::take(rest).map(Some),
            tag::FRAME => R::from_down(records::take_shared_frame(packet, rest)?).ok_or(Malformed).map(Some),
            tag @ (tag::ENCODED_FRAME | tag::SEALED_FRAME) => {
                let frame = records::take_encoded_frame(packet, rest, tag == tag::SEALED_FRAME)?;
                R::from_down(frame).ok_or(Malformed).map(Some)
            }
            tag @ (tag::CHUNK | tag::LAST_CHUNK) => {
                let (route, chunk): (Route, &[u8]) = codec::take(rest)?;
                if let Some(bytes) = self.partial.entry(route).or_insert_with(|| Some(Vec::new())) {
                    bytes.extend_from_slice(chunk);
                    self.partial_bytes += chunk.len();
                }
                let whole = if tag == tag::LAST_CHUNK { self.take_partial(route) } else { None };
                whole
                    .map(|bytes| codec::decode(bytes.strip_prefix(&[tag::RECORD]).ok_or(Malformed)?))
                    .transpose()
            }
            tag::ABANDON => {
                self.take_partial(codec::take(rest)?);
                Ok(None)
            }
            _ => Err(Malformed),
        }
    }

    fn take_partial(&mut self, route: Route) -> Option<Vec<u8>> {
        self.partial.remove(&route)?.inspect(|bytes| self.partial_bytes -= bytes.len())
    }

    /// Drops what has come of a route's long record, and ignores the rest of it.
    pub fn discard(&mut self, route: Route) {
        if let Some(bytes) = self.partial.get_mut(&route).and_then(Option::take) {
            self.partial_bytes -= bytes.len();
        }
    }

    /// Lets the next packet acknowledge all that has been read, or only up to `last`. Returns whether the other end has
    /// asked for that.
    pub fn acknowledge(&mut self, last: Option<u64>) -> bool {
        let before = std::mem::replace(&mut self.acknowledged, last.unwrap_or(self.processed));
        let is_asked_for = self.is_acknowledgement_wanted && self.acknowledged > before;
        self.is_acknowledgement_wanted &= self.acknowledged < self.processed;
        is_asked_for
    }

    /// The memory held for packets that have not been read to their ends.
    pub fn unread_bytes(&self) -> usize {
        self.unread_bytes
    }

    pub fn partial_bytes(&self) -> usize {
        self.partial_bytes
    }

    pub fn partial_bytes_of(&self, route: Route) -> usize {
        self.partial.get(&route).and_then(Option::as_ref).map_or(0, Vec::len)
    }

    /// The routes of whose long records a part is kept.
    pub fn partial(&self) -> impl Iterator<Item = Route> {
        self.partial.iter().filter_map(|(route, bytes)| bytes.is_some().then_some(*route))
    }
}

fn size(packet: &Packet) -> usize {
    size_of::<Packet>() + packet.records.len()
}
