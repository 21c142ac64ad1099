//! Whether a caller or an owner has taken more than its share of a shard's memory.

use crate::limits::{ROOM_DIVISOR, ROW_TRANSFERS_FACTOR, WAITING_ROOM_FACTOR};
use crate::state::State;
use crate::writer::Writer;
use zonedb_format::shard::payers::{Payer, QuotaViolation};
use zonedb_model::{Key, RowId};

/// A zone has two rooms of equal size for messages that are set aside, so that a crowd elsewhere takes none of its own.
#[derive(Clone, Copy)]
pub enum Room {
    /// For the messages that are to run here.
    Own,
    /// For those that it holds back from crowded zones.
    Outbound,
}

impl Room {
    fn part_of(self, all: usize, outbound: usize) -> usize {
        match self {
            Self::Own => all - outbound,
            Self::Outbound => outbound,
        }
    }
}

impl Writer {
    /// Whether a transaction moves or deletes this owner's rows along with it. `taken` counts the bytes of those that it
    /// takes along. Too many of them cannot reject a completing step, so they make its further owners count as large.
    /// So do its rows' trails, which grow with each new zone that it walks through.
    pub fn takes_rows_along(
        &self,
        state: &State,
        owner: RowId,
        is_completing: bool,
        taken: &mut usize,
    ) -> bool {
        let mut bytes = self.owners.bytes_of(owner);
        if (1..=self.limits.carried_bytes).contains(&bytes) {
            let owned = self.owners.rows_of(owner);
            bytes = bytes.max(owned.map(|row| state.trail_bytes(row)).sum());
        }
        bytes += if is_completing { *taken } else { 0 };
        let fits = bytes <= self.limits.carried_bytes;
        if fits {
            *taken = bytes;
        }
        fits
    }

    /// The bytes of the parked messages, apart from those that wait for rows to arrive.
    pub fn bytes_in_shared_room(&self, state: &State) -> usize {
        state.system_state.parked.bytes - self.detours.bytes_behind_rows
    }

    /// Whether the shard is full of parked messages, of which over a thousandth have this caller and handler.
    pub fn is_crowded_by(&self, state: &State, (caller, handler): (Option<Key>, &str)) -> bool {
        let (limit, by_source) = (self.limits.runaway_bytes(), &self.detours.by_source);
        self.bytes_in_shared_room(state) >= limit
            && by_source.get(&(caller, handler.to_owned())).is_some_and(|bytes| *bytes > limit / 1000)
    }

    pub fn bytes_aside(&self, state: &State, room: Room) -> usize {
        room.part_of(state.system_state.delayed.bytes, self.lines_aside.outbound_bytes)
    }

    /// How many more bytes of messages may be set aside, with the reserve.
    pub fn room_aside(&self, state: &State, room: Room) -> usize {
        let size = self.limits.runaway_bytes().saturating_mul(WAITING_ROOM_FACTOR);
        size.saturating_sub(self.bytes_aside(state, room))
    }

    /// Whether its own usual room is full. A line that waits for another zone does not count, or two zones could wait for
    /// each other.
    pub fn is_crowded_itself(&self, state: &State) -> bool {
        if self.bytes_aside(state, Room::Own) < self.limits.runaway_bytes() {
            return false;
        }
        let lines = state.system_state.delayed.queues.iter();
        let own = lines.filter(|(_, (queue, _))| state.route(queue[0].addressee()).is_none());
        let bytes = own.map(|(payer, (_, bytes))| bytes - self.lines_aside.outbound_bytes_of(*payer));
        bytes.sum::<usize>() >= self.limits.runaway_bytes()
    }

    /// How much of a room one payer may take.
    pub fn share_of(&self, state: &State, room: Room) -> usize {
        let of_all = self.room_aside(state, room) / ROOM_DIVISOR;
        let of_usual =
            self.limits.runaway_bytes().saturating_sub(self.bytes_aside(state, room)) / ROOM_DIVISOR;
        match room {
            Room::Own => of_usual.max(of_all.min(self.limits.ration_bytes())),
            Room::Outbound => of_all,
        }
    }

    fn is_beyond_share(&self, state: &State, payer: Payer, room: Room) -> bool {
        let all = state.system_state.delayed.bytes_of(payer);
        all > self.limits.queue_bytes
            || room.part_of(all, self.lines_aside.outbound_bytes_of(payer)) > self.share_of(state, room)
    }

    /// Whether this caller's calls may send no messages for now.
    pub fn has_too_many_messages(&self, state: &State, caller: Key) -> bool {
        [Room::Own, Room::Outbound]
            .into_iter()
            .any(|room| self.is_beyond_share(state, Payer::Caller(caller), room))
            || self.has_too_many_row_transfers(caller)
    }

    /// Whether this caller's calls may make no row transfers here for now.
    pub fn has_too_many_row_transfers(&self, caller: Key) -> bool {
        self.detours.under_way.is_too_much_for(caller, &self.limits)
    }

    pub fn has_been_given_too_much(&self, owner: RowId) -> bool {
        self.owners.bytes_of(owner) > self.limits.carried_bytes.saturating_mul(ROW_TRANSFERS_FACTOR)
    }

    /// The quota violations that this shard has, apart from outcomes, which its node adds up.
    pub fn quota_violations(&mut self, state: &State) -> Vec<QuotaViolation> {
        let mut owners = std::mem::take(&mut self.payers.full_owners);
        owners.retain(|owner| self.has_been_given_too_much(*owner));
        self.payers.full_owners = owners;
        let callers = self.lines_aside.payers().map_while(|payer| match payer {
            Payer::Caller(key) => Some(key),
            Payer::Row(_) => None,
        });
        let callers = callers.filter(|key| self.has_too_many_messages(state, *key));
        let givers = self.detours.under_way.callers().filter(|key| self.has_too_many_row_transfers(*key));
        // Replies wait with their row, which may ask for more from another zone.
        let is_full = self.bytes_in_shared_room(state) >= self.limits.runaway_bytes();
        let sources = self.detours.by_source.keys().take_while(|_| is_full);
        let crowders =
            sources.filter_map(|(key, handler)| key.filter(|_| self.is_crowded_by(state, (*key, handler))));
        let is_crowded = self.is_crowded_itself(state);
        let rows =
            self.lines_aside.payers().take_while(|_| is_crowded).filter(|payer| {
                matches!(payer, Payer::Row(_)) && self.is_beyond_share(state, *payer, Room::Own)
            });
        callers
            .map(QuotaViolation::Messages)
            .chain(rows.map(Payer::violation))
            .chain(givers.chain(crowders).map(QuotaViolation::Messages))
            .chain(self.payers.full_owners.iter().copied().map(QuotaViolation::Owner))
            .chain(is_crowded.then_some(QuotaViolation::Crowded(state.id)))
            .collect()
    }
}
