//! All connections, by each of their names.

use crate::connection::{ClientId, Connection};
use crate::effects::ConnectionId;
use std::collections::BTreeSet;
use zonedb_model::{FastMap, Key, SessionId, prefetch};

#[derive(Default)]
pub struct Clients {
    slots: Vec<Option<Connection>>,
    /// The lowest is used first, which keeps the slots dense.
    free: BTreeSet<usize>,
    by_id: FastMap<ConnectionId, usize>,
    by_session: FastMap<(Key, SessionId), ClientId>,
    serial: u32,
}

impl Clients {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn insert(&mut self, make: impl FnOnce(ClientId) -> Connection) -> &mut Connection {
        let slot = self.free.pop_first().unwrap_or(self.slots.len());
        self.slots.resize_with(self.slots.len().max(slot + 1), || None);
        self.serial = self.serial.wrapping_add(1);
        let connection = make(ClientId { slot: slot as u32, serial: self.serial });
        assert!(self.by_id.insert(connection.id, slot).is_none(), "the driver gave two connections one name");
        self.by_session.insert((connection.caller, connection.session), connection.client);
        self.slots[slot].insert(connection)
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Connection> {
        let slot = self.by_id.remove(&id)?;
        self.free.insert(slot);
        let connection = self.slots[slot].take()?;
        if self.by_session.get(&(connection.caller, connection.session)) == Some(&connection.client) {
            self.by_session.remove(&(connection.caller, connection.session));
        }
        while self.slots.pop_if(|slot| slot.is_none()).is_some() {
            self.free.remove(&self.slots.len());
        }
        Some(connection)
    }

    pub fn named(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.slots[*self.by_id.get(&id)?].as_mut()
    }

    pub fn get(&mut self, client: ClientId) -> Option<&mut Connection> {
        self.slots.get_mut(client.slot as usize)?.as_mut().filter(|connection| connection.client == client)
    }

    /// Announces a `named`.
    pub fn prefetch_named(&self, id: ConnectionId) {
        self.by_id.get(&id).inspect(|slot| prefetch(&self.slots[**slot]));
    }

    /// Announces a `get`.
    pub fn prefetch(&self, client: ClientId) {
        self.slots.get(client.slot as usize).inspect(|slot| prefetch(*slot));
    }

    pub fn of_session(&mut self, caller: Key, session: SessionId) -> Option<&mut Connection> {
        self.get(*self.by_session.get(&(caller, session))?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.slots.iter().flatten()
    }

    /// `coming` says whose turn is so many ahead. A connection has gone cold since its last turn, and what a turn reads
    /// is three pointers deep. So each of the next three has one more level fetched meanwhile.
    #[inline]
    pub fn prefetch_turns(&self, coming: impl Fn(usize) -> Option<ClientId>) {
        let slot = |ahead| self.slots.get(coming(ahead)?.slot as usize);
        let stream = |ahead| slot(ahead).and_then(Option::as_ref).map(Connection::stream);
        slot(3).inspect(|slot| prefetch(*slot));
        stream(2).inspect(|stream| stream.prefetch_queries());
        stream(1).inspect(|stream| stream.prefetch_selections());
    }
}
