//! The clients whose short frames wait for a write, in the order in which they began to wait.

use std::collections::VecDeque;
use zonedb_gateway::ConnectionId;
use zonedb_model::Moment;

/// A client's place in the line. The numbers wrap around.
#[derive(Clone, Copy)]
pub struct Place(u32);

#[derive(Default)]
pub struct FrameLine {
    /// A place is empty once its client has been written for another reason. The first never is.
    places: VecDeque<Option<(ConnectionId, Moment)>>,
    first: u32,
    clients: usize,
    /// When the present turn began.
    pub now: Moment,
}

impl FrameLine {
    pub fn len(&self) -> usize {
        self.clients
    }

    pub fn oldest(&self) -> Option<Moment> {
        self.places.front()?.map(|(_, since)| since)
    }

    #[inline]
    pub fn join(&mut self, id: ConnectionId) -> Place {
        let place = Place(self.first.wrapping_add(self.places.len() as u32));
        self.places.push_back(Some((id, self.now)));
        self.clients += 1;
        place
    }

    /// Takes the first client out. Its place must not be used again.
    pub fn pop(&mut self) -> Option<ConnectionId> {
        let (id, _) = (*self.places.front()?)?;
        self.leave(Place(self.first));
        Some(id)
    }

    #[inline]
    pub fn leave(&mut self, place: Place) {
        self.places[place.0.wrapping_sub(self.first) as usize] = None;
        self.clients -= 1;
        while self.places.pop_front_if(|it| it.is_none()).is_some() {
            self.first = self.first.wrapping_add(1);
        }
    }
}
