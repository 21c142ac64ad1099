//! All connections, by each of their names.
//!
//! Whoever takes a connection to change it gets it unparked. A shared reference may be to a parked one, and so shows
//! nothing that parking leaves out of date.

use crate::client_id::ClientId;
use crate::connection::{Connection, Parked, Seat};
use crate::effects::ConnectionId;
use std::collections::BTreeSet;
use zonedb_edge::ConnectionIndex;
use zonedb_model::{FastMap, Key, SessionId, ShardId, TagFirst, prefetch};

#[derive(Default)]
pub struct Clients {
    slots: Vec<TagFirst<Connection>>,
    /// By the same slots.
    parked: Vec<Option<Parked>>,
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
        self.parked.resize_with(self.slots.len(), || None);
        self.serial = self.serial.wrapping_add(1);
        let connection = make(ClientId { slot: slot as u32, serial: self.serial });
        self.by_id.insert(connection.id, slot as u32);
        self.by_session.insert((connection.player.key, connection.session), connection.client);
        self.slots[slot] = TagFirst::Some(connection);
        self.slots[slot].get_mut().expect("it has just been filled")
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Connection> {
        self.named(id)?;
        let slot = self.by_id.remove(id)? as usize;
        self.free.insert(slot);
        let connection = self.slots[slot].take()?;
        if self.by_session.get(&(connection.player.key, connection.session)) == Some(&connection.client) {
            self.by_session.remove(&(connection.player.key, connection.session));
        }
        while self.slots.pop_if(|slot| slot.get().is_none()).is_some() {
            self.free.remove(&self.slots.len());
        }
        self.parked.truncate(self.slots.len());
        Some(connection)
    }

    #[inline]
    pub fn named(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.get(self.peek_named(id)?.client)
    }

    #[inline]
    pub fn get(&mut self, client: ClientId) -> Option<&mut Connection> {
        let connection =
            self.slots.get_mut(client.slot as usize)?.get_mut().filter(|it| it.client == client)?;
        if let Some(parked) = self.parked[client.slot as usize].take() {
            connection.unpark(parked);
        }
        Some(connection)
    }

    #[inline]
    pub fn peek_named(&self, id: ConnectionId) -> Option<&Connection> {
        self.slots[self.by_id.get(id)? as usize].get()
    }

    #[inline]
    pub fn peek(&self, client: ClientId) -> Option<&Connection> {
        self.slots.get(client.slot as usize)?.get().filter(|connection| connection.client == client)
    }

    /// Keeps the record that a connection has just made of itself.
    #[inline]
    pub fn park(&mut self, parked: Parked) {
        let slot = parked.client.slot as usize;
        self.parked[slot] = Some(parked);
    }

    #[inline(always)]
    pub fn parked(&mut self, client: ClientId) -> Option<&mut Parked> {
        self.parked.get_mut(client.slot as usize)?.as_mut().filter(|parked| parked.client == client)
    }

    /// `None` unless the connection is parked.
    #[inline(always)]
    pub fn seat(&mut self, client: ClientId) -> Option<Seat<'_>> {
        let parked = self.parked.get_mut(client.slot as usize)?.as_mut().filter(|it| it.client == client)?;
        Some(Seat::new(self.slots[client.slot as usize].get_mut()?, parked))
    }

    /// The memory that each connection holds.
    pub fn holdings(&self) -> Vec<(ConnectionId, zonedb_edge::Holding)> {
        Vec::from_iter(self.read_each(|it| (it.id, it.holding()), |it| (it.id, it.holding())))
    }

    /// The zone of each connection that has one.
    pub fn zones(&self) -> impl Iterator<Item = ShardId> {
        self.read_each(|it| it.standing.zone, Connection::zone).flatten()
    }

    /// It leaves the parked connections out of the cache.
    pub fn read_each<T>(
        &self,
        of_parked: impl Fn(&Parked) -> T,
        of_other: impl Fn(&Connection) -> T,
    ) -> impl Iterator<Item = T> {
        let both = self.parked.iter().zip(&self.slots);
        both.filter_map(move |(parked, slot)| {
            parked.as_ref().map(&of_parked).or_else(|| slot.get().map(&of_other))
        })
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
        self.parked.get(slot as usize).and_then(Option::as_ref).inspect(|it| it.prefetch_for_call());
    }

    pub fn of_session(&self, caller: Key, session: SessionId) -> Option<&Connection> {
        self.peek(*self.by_session.get(&(caller, session))?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.slots.iter().filter_map(TagFirst::get)
    }

    /// One of so many parts of the clients, which together have each of them once.
    pub fn part(&self, index: usize, parts: usize) -> Vec<ClientId> {
        let part = self.parked.iter().zip(&self.slots).skip(index).step_by(parts);
        let client = |(parked, slot): (&Option<Parked>, &TagFirst<Connection>)| {
            parked.as_ref().map(|it| it.client).or_else(|| slot.get().map(|it| it.client))
        };
        part.filter_map(client).collect()
    }

    /// Announces a turn in a group.
    #[inline(always)]
    pub fn prefetch_turn(&self, client: ClientId) {
        self.parked.get(client.slot as usize).inspect(|parked| prefetch(*parked));
    }

    /// Announces a `Seat::tell_answers`.
    #[inline(always)]
    pub fn prefetch_answers(&self, client: ClientId) {
        self.slots.get(client.slot as usize).inspect(|slot| slot.prefetch(Connection::ANSWER_BYTES));
    }

    /// Announces a visit.
    #[inline(always)]
    pub fn prefetch_visit(&self, client: ClientId) {
        self.slots[client.slot as usize].prefetch(0..size_of::<Connection>());
    }

    /// The same, one pointer deeper.
    #[inline(always)]
    pub fn prefetch_queries(&self, client: ClientId) {
        self.peek(client).inspect(|connection| connection.stream.prefetch_queries());
    }
}
