//! The connections by id. An id is a slot and a count of its uses, so none is ever given twice.

use zonedb_gateway::ConnectionId;

pub struct Table<T> {
    slots: Vec<(ConnectionId, Option<T>)>,
    free: Vec<usize>,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), free: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    pub fn insert(&mut self, value: T) -> (ConnectionId, &mut T) {
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push((ConnectionId(self.slots.len() as u64), None));
            self.slots.len() - 1
        });
        let (id, slot) = &mut self.slots[index];
        id.0 = id.0.wrapping_add(1 << 32);
        (*id, slot.insert(value))
    }

    #[inline]
    pub fn get(&mut self, id: ConnectionId) -> Option<&mut T> {
        self.slot(id)?.as_mut()
    }

    pub fn prefetch(&self, id: ConnectionId) {
        self.slots.get(id.0 as u32 as usize).inspect(|slot| zonedb_model::prefetch(*slot));
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<T> {
        self.slot(id)?.take().inspect(|_| self.free.push(id.0 as u32 as usize))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ConnectionId, &mut T)> {
        self.slots.iter_mut().filter_map(|(id, slot)| Some((*id, slot.as_mut()?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, &T)> {
        self.slots.iter().filter_map(|(id, slot)| Some((*id, slot.as_ref()?)))
    }

    #[inline]
    fn slot(&mut self, id: ConnectionId) -> Option<&mut Option<T>> {
        let (present, slot) = self.slots.get_mut(id.0 as u32 as usize)?;
        (*present == id).then_some(slot)
    }
}
