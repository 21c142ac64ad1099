//! All connections, by each of their names.

use crate::client_id::ClientId;
use crate::connection::Connection;
use crate::effects::ConnectionId;
use std::collections::BTreeSet;
use zonedb_edge::ConnectionIndex;
use zonedb_model::{FastMap, Key, PrefetchQueue, SessionId, TagFirst};

#[derive(Default)]
pub struct Clients {
    slots: Vec<TagFirst<Connection>>,
    /// The lowest is used first, which keeps the slots dense.
    free: BTreeSet<usize>,
    by_id: ConnectionIndex,
    by_session: FastMap<(Key, SessionId), ClientId>,
    serial: u32,
}

impl Clients {
    pub fn len(&self) -> usize {
        self.by_id.count()
    }

    pub fn insert(&mut self, make: impl FnOnce(ClientId) -> Connection) -> &mut Connection {
        let slot = self.free.pop_first().unwrap_or(self.slots.len());
        self.slots.resize_with(self.slots.len().max(slot + 1), || TagFirst::None);
        self.serial = self.serial.wrapping_add(1);
        let connection = make(ClientId { slot: slot as u32, serial: self.serial });
        self.by_id.insert(connection.id, slot as u32);
        self.by_session.insert((connection.caller, connection.session), connection.client);
        self.slots[slot] = TagFirst::Some(connection);
        self.slots[slot].get_mut().expect("it has just been filled")
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Connection> {
        let slot = self.by_id.remove(id)? as usize;
        self.free.insert(slot);
        let connection = self.slots[slot].take()?;
        if self.by_session.get(&(connection.caller, connection.session)) == Some(&connection.client) {
            self.by_session.remove(&(connection.caller, connection.session));
        }
        while self.slots.pop_if(|slot| slot.get().is_none()).is_some() {
            self.free.remove(&self.slots.len());
        }
        Some(connection)
    }

    #[inline]
    pub fn named(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.slots[self.by_id.get(id)? as usize].get_mut()
    }

    #[inline]
    pub fn get(&mut self, client: ClientId) -> Option<&mut Connection> {
        self.slots.get_mut(client.slot as usize)?.get_mut().filter(|connection| connection.client == client)
    }

    /// Announces a call.
    #[inline]
    pub fn prefetch_caller(&self, id: ConnectionId) {
        self.by_id.get(id).inspect(|slot| self.prefetch_for_call(*slot));
    }

    /// Announces a call or an answer of the connection in this slot.
    #[inline]
    pub fn prefetch_for_call(&self, slot: u32) {
        if let Some(slot) = self.slots.get(slot as usize) {
            Connection::call_bytes().for_each(|bytes| slot.preload(bytes));
        }
    }

    pub fn of_session(&mut self, caller: Key, session: SessionId) -> Option<&mut Connection> {
        self.get(*self.by_session.get(&(caller, session))?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.slots.iter().filter_map(TagFirst::get)
    }

    /// One of so many parts of the clients, which together have each of them once.
    pub fn part(&self, index: usize, parts: usize) -> Vec<ClientId> {
        self.slots
            .iter()
            .skip(index)
            .step_by(parts)
            .filter_map(TagFirst::get)
            .map(|connection| connection.client)
            .collect()
    }

    /// `coming` says whose turn is so many ahead. A connection has gone cold since its last turn, and what a turn reads
    /// is three pointers deep. So each of the next three has one more level fetched meanwhile.
    #[inline]
    pub fn prefetch_turns(&self, coming: impl Fn(usize) -> Option<ClientId>, queue: &mut PrefetchQueue) {
        let slot = |ahead| self.slots.get(coming(ahead)?.slot as usize);
        queue.restart();
        slot(3).inspect(|slot| slot.queue_prefetch(Connection::TURN_BYTES, queue));
        if let Some(connection) = slot(2).and_then(TagFirst::get) {
            connection.prefetch_waiting_answers();
            connection.stream().prefetch_queries(queue);
        }
        if let Some(connection) = slot(1).and_then(TagFirst::get) {
            connection.stream().prefetch_selections(queue);
            connection.handles.prefetch(queue);
        }
        queue.fetch_burst();
    }
}
