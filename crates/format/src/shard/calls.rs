//! A row's record of the calls that have run on it, by which a call that is sent again runs once (C5).
//!
//! There are three tiers, each outliving the one before, and only the first can give an answer:
//! 1. the outcomes that a session may still ask for;
//! 2. the session's highest number, at or below which nothing runs;
//! 3. the latest birth of any call of a forgotten session, at or before which nothing runs.
//!
//! A session is forgotten only for its own age, so no caller can push out another's. Clocks decide only how
//! soon that is, and a wrong one never causes a second run. A record that grows too large to travel with its row
//! stays behind: see `archives`.

use crate::request::{Call, Outcome};
use crate::shard::archives::{ArchiveRef, Found};
use crate::shard::sessions::{Earlier, Ran, Session, Sessions};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::Arc;
use zonedb_model::{CallId, Key, Position, SessionId, ShardId, Timestamp};

/// A row's record of calls, as it was when the row left. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    pub latest_birth: Timestamp,
    pub calls: Arc<Calls>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Calls {
    pub forgotten: Timestamp,
    pub sessions: Sessions,
    /// The shards that keep older parts of this record, in order.
    pub archives: Vec<ArchiveRef>,
}

/// What the log says of a call that has just run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Called {
    pub caller: Key,
    pub session: SessionId,
    pub born: Timestamp,
    pub keep_from: u64,
    pub ran: Ran,
}

impl Calls {
    pub fn new(forgotten: Timestamp) -> Self {
        Self { forgotten, ..Self::default() }
    }

    pub fn session_bytes(&self, id: CallId) -> usize {
        self.session(id).map_or(0, Session::bytes)
    }

    pub fn sessions(&self) -> impl Iterator<Item = &Session> {
        self.sessions.iter()
    }

    /// Looks for a call among the sessions here, and not in any archive.
    pub fn search(&self, id: CallId) -> Found {
        let session = self.session(id).ok_or(0u64)?;
        let has_passed = id.number <= session.highest;
        has_passed.then(|| session.answer(id.number)).flatten().ok_or(session.highest)
    }

    /// The lowest number whose outcome is to be kept once `call` has run.
    pub fn keep_from(&self, call: &Call, outcomes_max: usize) -> u64 {
        self.session(call.id).map_or(call.settled_below, |it| it.keep_from(call.settled_below, outcomes_max))
    }

    /// The positions in `shard` of the calls that asked, and that `call` says will not be sent again.
    pub fn pending_settled_by(&self, call: &Call, shard: ShardId) -> Vec<Position> {
        let settled = self.session(call.id).into_iter().flat_map(|it| it.settled(call.settled_below));
        settled
            .filter(|ran| ran.outcome == Outcome::Pending && ran.shard == shard)
            .map(|ran| ran.position)
            .collect()
    }

    /// The latest birth of any call that has run on the row.
    pub fn latest_birth(&self) -> Timestamp {
        let archived = self.archives.iter().map(ArchiveRef::latest_birth);
        self.sessions.iter().map(|session| session.born).chain(archived).fold(self.forgotten, Ord::max)
    }

    /// The latest birth before `long_ago` of anything that may be forgotten, if there is any.
    pub fn expired_through(&self, long_ago: Timestamp, sessions_kept: usize) -> Option<Timestamp> {
        let spare = self.sessions.len().saturating_sub(sessions_kept);
        let mut births = Vec::new();
        if spare > 0 {
            births.extend(self.sessions.iter().map(|session| session.born).filter(|born| *born < long_ago));
            births.sort_unstable();
            births.truncate(spare);
        }
        let archived = self.archives.iter().map(ArchiveRef::latest_birth).filter(|born| *born < long_ago);
        births.into_iter().chain(archived).max()
    }

    /// This record without the sessions and archives whose calls were all born by `through`.
    pub fn forgetting(&self, through: Timestamp) -> Self {
        Self {
            forgotten: self.forgotten.max(through),
            sessions: self.sessions.iter().filter(|session| session.born > through).cloned().collect(),
            archives: self.archives.iter().filter(|it| it.latest_birth() > through).copied().collect(),
        }
    }

    /// The sessions with a call that was born after `time`, or none if they take more than `limit` bytes.
    pub fn born_after(&self, time: Timestamp, limit: usize) -> Vec<Session> {
        let later = self.sessions.iter().filter(|session| session.born > time);
        if fit(later.clone(), limit) { later.cloned().collect() } else { Vec::new() }
    }

    /// This record without those sessions.
    pub fn without_born_after(&self, time: Timestamp) -> Self {
        let sessions = self.sessions.iter().filter(|session| session.born <= time).cloned().collect();
        Self { forgotten: self.forgotten, sessions, archives: self.archives.clone() }
    }

    /// Adds sessions that it does not have.
    pub fn extend(&mut self, sessions: Vec<Session>) {
        sessions.into_iter().for_each(|session| self.sessions.insert(session));
    }

    /// What its sessions take, if that is no more than `limit` bytes.
    pub fn bytes_within(&self, limit: usize) -> Option<usize> {
        bytes_within(self.sessions.iter(), limit)
    }

    /// What travels in place of this record, once `shard` has archived it at `position`: a reference to the
    /// archive, and the sessions of the caller `own` if they take no more than `limit` bytes.
    pub fn after_archiving(&self, shard: ShardId, position: Position, own: Key, limit: usize) -> Self {
        let carries_own = fit(self.sessions.of_caller(own), limit);
        let mut archives = self.archives.clone();
        let index = archives.binary_search_by_key(&shard, |archive| archive.shard).unwrap_or_else(|index| {
            archives.insert(index, ArchiveRef::new(shard));
            index
        });
        archives[index].position = position;
        for session in self.sessions.iter().filter(|session| !(carries_own && session.caller == own)) {
            archives[index].cover(session.born, session.caller == own);
        }
        let sessions = self.sessions.of_caller(own).take_while(|_| carries_own).cloned().collect();
        Self { forgotten: self.forgotten, sessions, archives }
    }

    /// Returns what `revert` needs: `None` if the session is new.
    pub fn record(&mut self, called: Called) -> Option<Earlier> {
        let Called { caller, session: id, born, keep_from, ran } = called;
        if let Some(session) = self.sessions.get_mut(caller, id) {
            return Some(session.record(ran, born, keep_from));
        }
        let mut session = Session::new(caller, id);
        session.record(ran, born, keep_from);
        self.sessions.insert(session);
        None
    }

    /// Puts a session that has been recorded back as it was.
    pub fn revert(&mut self, caller: Key, id: SessionId, was: Option<Earlier>) {
        match was {
            Some(earlier) => self.sessions.get_mut(caller, id).expect("it was recorded").revert(earlier),
            None => self.sessions.remove(caller, id),
        }
    }

    /// Fetches from memory what recording this call will touch.
    pub fn prefetch_outcomes(&self, id: CallId) {
        self.session(id).inspect(|session| session.prefetch_outcomes());
    }

    pub fn session(&self, id: CallId) -> Option<&Session> {
        self.sessions.get(id.caller, id.session)
    }
}

/// It stops counting at the limit, so its cost does not grow with the record.
fn bytes_within<'a>(mut sessions: impl Iterator<Item = &'a Session>, limit: usize) -> Option<usize> {
    sessions.try_fold(0, |sum, session| Some(sum + session.bytes()).filter(|sum| *sum <= limit))
}

pub fn fit<'a>(sessions: impl Iterator<Item = &'a Session>, limit: usize) -> bool {
    bytes_within(sessions, limit).is_some()
}

/// A record is encoded as `(forgotten, sessions)`, as it was before there were archives. One that has archives is
/// encoded as `(EXTENDED, sessions, forgotten, archives)`.
const EXTENDED: Timestamp = Timestamp(u64::MAX);

impl Serialize for Calls {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.archives.is_empty() && self.forgotten != EXTENDED {
            (self.forgotten, &self.sessions).serialize(serializer)
        } else {
            (EXTENDED, &self.sessions, self.forgotten, &self.archives).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Calls {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, CallsVisitor)
    }
}

struct CallsVisitor;

impl<'de> Visitor<'de> for CallsVisitor {
    type Value = Calls;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a row's record of calls")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Calls, A::Error> {
        let truncated = || de::Error::invalid_length(0, &self);
        let (forgotten, sessions) = fields.next_element()?.ok_or_else(truncated)?;
        let (forgotten, archives) = match forgotten {
            EXTENDED => fields.next_element()?.ok_or_else(truncated)?,
            _ => (forgotten, Vec::new()),
        };
        Ok(Calls { forgotten, sessions, archives })
    }
}
