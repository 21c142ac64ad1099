//! Who a group's replicas are.
//!
//! A membership is a log record, and is in force from the moment it is appended. Each differs from the last
//! by one replica, and is proposed only once the last, and an entry of the writer's own term, have committed.

use serde::{Deserialize, Serialize};
use zonedb_model::{NodeId, ReplicaId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub replica: ReplicaId,
    pub node: NodeId,
}

impl From<&(ReplicaId, NodeId)> for Seat {
    fn from(&(replica, node): &(ReplicaId, NodeId)) -> Self {
        Self { replica, node }
    }
}

/// The default, at index 0, stands for knowing none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    /// Where it is in the log.
    pub index: u64,
    pub voters: Vec<Seat>,
    pub learners: Vec<Seat>,
    /// The learner that the next membership may promote. No other can be, so a majority knows of it beforehand.
    pub nominee: Option<Seat>,
}

impl Members {
    pub fn seats(&self) -> impl Iterator<Item = Seat> + Clone {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.voters.iter().any(|seat| seat.replica == replica)
    }

    pub fn has_majority(&self, counts: impl Fn(Seat) -> bool) -> bool {
        self.voters.iter().filter(|seat| counts(**seat)).count() * 2 > self.voters.len()
    }

    pub fn without(&self, gone: Seat) -> Self {
        let mut members = self.clone();
        members.voters.retain(|seat| *seat != gone);
        members.learners.retain(|seat| *seat != gone);
        members.nominee.take_if(|seat| *seat == gone);
        members
    }

    pub fn with_learner(&self, seat: Seat) -> Self {
        let mut members = self.without(seat);
        members.learners.push(seat);
        members
    }

    pub fn with_nominee(&self, nominee: Option<Seat>) -> Self {
        Self { nominee, ..self.clone() }
    }

    pub fn with_voter(&self, seat: Seat) -> Self {
        let mut members = self.without(seat);
        members.voters.push(seat);
        members
    }
}
