//! A look at a replica's log from outside, for the simulator's checks.

use crate::log::Log;
use zonedb_format::members::Members;
use zonedb_format::replica::{EntryId, GroupId};
use zonedb_model::ReplicaId;

pub struct LogView<'a> {
    pub group: GroupId,
    pub replica: ReplicaId,
    pub term: u64,
    pub is_leader: bool,
    /// It may lack what its node has acknowledged.
    pub is_doubted: bool,
    /// It has ended its first inquiry.
    pub has_started: bool,
    /// It has every commit that its node ever acknowledged.
    pub is_sound: bool,
    /// The last index that this replica knows to have committed.
    pub committed: u64,
    pub(crate) log: &'a Log,
}

impl LogView<'_> {
    /// `None` if the log has not reached `index`, or has been trimmed beyond it.
    pub fn id_at(&self, index: u64) -> Option<EntryId> {
        self.log.id_at(index)
    }

    /// The last entry that was trimmed.
    pub fn base(&self) -> EntryId {
        self.log.base().id
    }

    pub fn end(&self) -> EntryId {
        self.log.end()
    }

    /// The membership in force.
    pub fn members(&self) -> &Members {
        self.log.members()
    }

    /// The newest membership that this replica knows to have committed.
    pub fn settled_members(&self) -> &Members {
        self.log.settled_members()
    }

    /// The later ones in its log.
    pub fn proposed_members(&self) -> &[Members] {
        self.log.proposed_members()
    }
}

impl std::fmt::Display for LogView<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { group, replica, term, committed, .. } = self;
        write!(out, "{group:?} {replica:?}: term {term}, committed {committed} of {}", self.end().index)?;
        let states =
            [(self.is_leader, "leader"), (self.is_doubted, "doubted"), (!self.has_started, "starting")];
        states.iter().filter(|(holds, _)| *holds).try_for_each(|(_, state)| write!(out, ", {state}"))
    }
}
