//! Tables that find a connection by the slot in its id. A hash table would cost each call and frame two more cache misses.

use zonedb_model::preload;
use zonedb_protocol::ConnectionId;

/// Connections, with the ids that this table has given them. An id is a slot and a count of its uses.
pub struct ConnectionTable<T> {
    slots: Vec<(ConnectionId, Option<T>)>,
    free: Vec<usize>,
}

impl<T> Default for ConnectionTable<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free: Vec::new() }
    }
}

impl<T> ConnectionTable<T> {
    /// The number of connections.
    pub fn count(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    /// Adds a connection under a new id.
    pub fn insert(&mut self, value: T) -> (ConnectionId, &mut T) {
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push((ConnectionId(self.slots.len() as u64), None));
            self.slots.len() - 1
        });
        let (id, slot) = &mut self.slots[index];
        id.0 = id.0.wrapping_add(1 << 32);
        (*id, slot.insert(value))
    }

    /// The connection with this id, unless it has been removed.
    #[inline]
    pub fn get(&mut self, id: ConnectionId) -> Option<&mut T> {
        self.slot(id)?.as_mut()
    }

    /// Announces one `get` of a batch.
    #[inline]
    pub fn prefetch(&self, id: ConnectionId) {
        self.slots.get(id.slot()).inspect(|slot| preload(*slot));
    }

    /// Takes a connection out. Its slot will be used again.
    pub fn remove(&mut self, id: ConnectionId) -> Option<T> {
        self.slot(id)?.take().inspect(|_| self.free.push(id.slot()))
    }

    /// Every connection, in the order of their slots.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ConnectionId, &mut T)> {
        self.slots.iter_mut().filter_map(|(id, slot)| Some((*id, slot.as_mut()?)))
    }

    #[inline]
    fn slot(&mut self, id: ConnectionId) -> Option<&mut Option<T>> {
        let (present, slot) = self.slots.get_mut(id.slot())?;
        (*present == id).then_some(slot)
    }
}

/// Where a core keeps each of the connections that its driver has named.
#[derive(Default)]
pub struct ConnectionIndex {
    /// For each of the driver's slots: the high half of the id, and the core's place or `NOWHERE`.
    places: Vec<(u32, u32)>,
    count: usize,
}

const NOWHERE: u32 = u32::MAX;

impl ConnectionIndex {
    /// The number of connections.
    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// Notes the place of a new connection. It panics if another has the same slot.
    pub fn insert(&mut self, id: ConnectionId, place: u32) {
        self.places.resize(self.places.len().max(id.slot() + 1), (0, NOWHERE));
        let (_, before) = std::mem::replace(&mut self.places[id.slot()], ((id.0 >> 32) as u32, place));
        assert!(before == NOWHERE, "the driver gave two connections one slot");
        self.count += 1;
    }

    /// The place of a connection, unless it has been removed.
    #[inline]
    pub fn get(&self, id: ConnectionId) -> Option<u32> {
        let &(uses, place) = self.places.get(id.slot())?;
        (u64::from(uses) == id.0 >> 32 && place != NOWHERE).then_some(place)
    }

    /// Forgets a connection, and returns the place that it had.
    pub fn remove(&mut self, id: ConnectionId) -> Option<u32> {
        let place = self.get(id)?;
        self.places[id.slot()].1 = NOWHERE;
        self.count -= 1;
        Some(place)
    }
}

#[test]
fn a_closed_connections_id_does_not_find_the_next_one_in_its_slot() {
    let (mut table, mut index) = (ConnectionTable::default(), ConnectionIndex::default());
    let (old, _) = table.insert("old");
    index.insert(old, 7);
    assert_eq!((table.remove(old), index.remove(old)), (Some("old"), Some(7)));
    let (new, _) = table.insert("new");
    index.insert(new, 7);
    assert_eq!(new.slot(), old.slot());
    assert_eq!((table.remove(old), index.remove(old)), (None, None));
    assert_eq!((table.get(new), index.get(new)), (Some(&mut "new"), Some(7)));
    assert_eq!((table.count(), index.count()), (1, 1));
}
