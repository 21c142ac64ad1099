//! An edge's sessions, by slot and by the driver's name for their sockets.

use crate::ConnectionIndex;
use crate::link::Route;
use crate::session::Session;
use std::ops::Range;
use zonedb_model::{GatewayId, Moment, TagFirst, prefetch};
use zonedb_protocol::ConnectionId;

/// A session's place in the table. A closed session's slot is used again.
pub type Slot = u32;

#[derive(Default)]
pub struct Table {
    sessions: Vec<TagFirst<Session>>,
    /// When each slot's client was last told anything. It is kept apart so that a scan reads little memory.
    told: Vec<Moment>,
    /// The serial of each slot's last route.
    serials: Vec<u32>,
    free: Vec<Slot>,
    by_id: ConnectionIndex,
}

impl Table {
    pub fn len(&self) -> usize {
        self.by_id.count()
    }

    /// Every slot, in use or not.
    pub fn slots(&self) -> Range<Slot> {
        0..self.sessions.len() as Slot
    }

    pub fn insert(&mut self, session: Session) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.sessions.push(TagFirst::None);
            self.told.push(Moment(0));
            self.serials.push(0);
            self.slots().end - 1
        });
        self.by_id.insert(session.id, slot);
        self.sessions[slot as usize] = TagFirst::Some(session);
        slot
    }

    pub fn remove(&mut self, slot: Slot) -> Option<Session> {
        let session = self.sessions.get_mut(slot as usize)?.take()?;
        self.by_id.remove(session.id);
        self.free.push(slot);
        self.set_told(slot, Moment(u64::MAX));
        Some(session)
    }

    pub fn get(&mut self, slot: Slot) -> Option<&mut Session> {
        self.sessions.get_mut(slot as usize)?.get_mut()
    }

    /// Fetches some `bytes` of a session.
    #[inline]
    pub fn prefetch(&self, slot: Slot, bytes: Range<usize>) {
        self.sessions.get(slot as usize).inspect(|session| session.preload(bytes));
        self.told.get(slot as usize).inspect(|told| prefetch(*told));
    }

    /// Announces a call or an answer. It reads the session, so `prefetch` should have come a little earlier.
    pub fn prefetch_calls(&self, slot: Slot) {
        self.sessions.get(slot as usize).and_then(TagFirst::get).inspect(|session| session.prefetch_calls());
    }

    pub fn slot_of(&self, id: ConnectionId) -> Option<Slot> {
        self.by_id.get(id)
    }

    /// A route that no gateway has yet been given.
    pub fn new_route(&mut self, slot: Slot) -> Route {
        let serial = &mut self.serials[slot as usize];
        *serial = serial.wrapping_add(1);
        Route { slot, serial: *serial }
    }

    /// Whether this is how a client is attached now.
    pub fn is_attached(&mut self, gateway: GatewayId, route: Route) -> bool {
        let attachment = self.get(route.slot).and_then(|session| session.attachment.as_ref());
        attachment.is_some_and(|it| it.gateway == gateway && it.route == route)
    }

    pub fn told(&self, slot: Slot) -> Moment {
        self.told[slot as usize]
    }

    pub fn set_told(&mut self, slot: Slot, at: Moment) {
        self.told[slot as usize] = at;
    }
}
