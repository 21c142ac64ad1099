//! When connections' JWTs expire: by the steady clock or by the nodes' wall clock, whichever says so first.
//!
//! The wall clock may have been behind when a JWT came, or may be set back later. Neither must prolong it.

use std::collections::BTreeSet;
use zonedb_gateway::ConnectionId;
use zonedb_model::{FastMap, Moment, Timestamp};

pub type Expiry = (Moment, Timestamp);

#[derive(Default)]
pub struct Expiries {
    each: FastMap<ConnectionId, Expiry>,
    by_steady: BTreeSet<(Moment, ConnectionId)>,
    by_wall: BTreeSet<(Timestamp, ConnectionId)>,
}

impl Expiries {
    pub fn insert(&mut self, id: ConnectionId, (steady, wall): Expiry) {
        self.each.insert(id, (steady, wall));
        self.by_steady.insert((steady, id));
        self.by_wall.insert((wall, id));
    }

    pub fn remove(&mut self, id: ConnectionId) {
        if let Some((steady, wall)) = self.each.remove(&id) {
            self.by_steady.remove(&(steady, id));
            self.by_wall.remove(&(wall, id));
        }
    }

    pub fn take_due(&mut self, now: Moment, wall: Timestamp) -> Option<ConnectionId> {
        let by_steady = self.by_steady.first().filter(|(due, _)| *due <= now).map(|(_, id)| *id);
        let by_wall = self.by_wall.first().filter(|(due, _)| *due <= wall).map(|(_, id)| *id);
        by_steady.or(by_wall).inspect(|id| self.remove(*id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jwt_expires_once_by_whichever_clock_gets_there_first() {
        let mut expiries = Expiries::default();
        expiries.insert(ConnectionId(1), (Moment(10), Timestamp(900)));
        expiries.insert(ConnectionId(2), (Moment(90), Timestamp(100)));
        let looks = [(9, 99), (9, 100), (10, 0), (90, 900)];
        let due = looks.map(|(now, wall)| expiries.take_due(Moment(now), Timestamp(wall)).map(|id| id.0));
        assert_eq!(due, [None, Some(2), Some(1), None]);
    }
}
