//! One group at one moment, with every message that was ever sent in it.
//!
//! There is no network. A canvass or a leader's log stays here for good, and anyone may act on it at any time, so
//! loss, delay, repetition and reordering are all covered, also across the restarts of sender and receiver.

use crate::rosters::{Set, Who};
use std::sync::Arc;
use zonedb_consensus::hearing::Hearing;
use zonedb_format::replica::EntryId;

pub const REPLICAS_MAX: usize = 6;

/// An entry. It also stands for the log that ends there, which is a prefix of that of its term's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct End {
    pub term: u8,
    pub index: u8,
}

impl From<End> for EntryId {
    fn from(end: End) -> Self {
        Self { term: end.term.into(), index: end.index.into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    /// The membership in force from here on. It is new if it differs from the entry's before.
    pub roster: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub term: u8,
    pub has_voted: bool,
    pub end: End,
    pub role: Role,
    /// `None` while it takes no part.
    pub floor: Option<End>,
    pub hearing: Option<Arc<Hearing>>,
    pub is_doubted: bool,
    /// It is below a floor that it took on an operator's word.
    pub is_vouched_for: bool,
    /// It ignores the superseded process.
    pub knows_successor: bool,
    /// For each replica, the number of the last loss after which this one knows it to have started. See `twins.rs`.
    pub crash_vector: [u8; REPLICAS_MAX],
}

impl Replica {
    /// It was superseded and has learnt so. Its state is blank, and it says nothing more.
    pub fn has_stopped(&self) -> bool {
        self.floor.is_none() && self.hearing.is_none()
    }
}

/// What a term's leader has done. It outlives the leader, whose appends may still be on their way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reign {
    pub term: u8,
    pub leader: u8,
    pub log: Arc<[Entry]>,
    /// 0 until it has committed an entry of its own.
    pub commit: u8,
    /// How far each has ever said that it has synced, if that is beyond `commit`. Only news of a later start takes it back.
    pub acknowledged: [u8; REPLICAS_MAX],
    /// How much of the log is on the leader's own disk.
    pub synced: u8,
    /// Like `acknowledged`, for those that the leader cannot count without learning of the successor.
    pub informing: [u8; REPLICAS_MAX],
    /// The first index that the leader cannot have sent without knowing of the successor.
    pub informed_from: Option<u8>,
}

impl Reign {
    pub fn at(&self, index: u8) -> End {
        End { term: self.log[..index.into()].last().map_or(0, |entry| entry.term), index }
    }

    pub fn end(&self) -> End {
        self.at(self.log.len() as u8)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VoteRequest {
    pub term: u8,
    pub candidate: u8,
    pub end: End,
    pub ballots: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; REPLICAS_MAX],
    /// By term.
    pub reigns: Vec<Reign>,
    /// In order.
    pub vote_requests: Vec<VoteRequest>,
    pub spent: Spent,
    /// The processes that run on a disk which was lost unnoticed, and have yet to catch up. One may have been superseded since.
    pub unmended: Set,
    /// The process that has been replaced while it ran.
    pub superseded: Option<u8>,
    /// The processes that count a demoted voter like any other, by an operator's word.
    pub reinstating: Set,
    pub has_false_word: bool,
}

/// How much of each bound has been used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Spent {
    pub campaigns: u8,
    pub calls: u8,
    pub changes: u8,
    pub losses: u8,
    pub restarts: u8,
}

impl State {
    pub fn reign(&self, term: u8) -> &Reign {
        self.reigns.iter().find(|reign| reign.term == term).expect("the term has had a leader")
    }

    pub fn reign_mut(&mut self, term: u8) -> &mut Reign {
        self.reigns.iter_mut().find(|reign| reign.term == term).expect("the term has had a leader")
    }

    pub fn log(&self, end: End) -> &[Entry] {
        if end.index == 0 { &[] } else { &self.reign(end.term).log[..end.index.into()] }
    }

    /// Whether the log that ends at `end` has `entry`.
    pub fn holds(&self, end: End, entry: End) -> bool {
        entry.index == 0
            || self.log(end).get(usize::from(entry.index) - 1).is_some_and(|it| it.term == entry.term)
    }

    /// The last entry that any leader has committed.
    pub fn committed(&self) -> End {
        self.reigns.iter().map(|reign| reign.at(reign.commit)).max().unwrap_or_default()
    }

    pub fn is_superseded(&self, process: Who) -> bool {
        self.superseded.map(Who::from) == Some(process)
    }

    pub fn is_led(&self, reign: &Reign) -> bool {
        let leader = &self.replicas[Who::from(reign.leader)];
        (leader.role, leader.term) == (Role::Leader, reign.term)
    }
}
