//! What a row remembers of each session that has called it, and the sorted collection that holds those sessions.

use crate::request::{Answer, Outcome};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use zonedb_model::{Key, Position, SessionId, ShardId, Timestamp, Value, rare};

/// What a session and an outcome count as in the limits, in bytes, beside the outcome's value or reason.
const SESSION_OVERHEAD_BYTES: usize = 128;

const OUTCOME_OVERHEAD_BYTES: usize = 16;

/// What a call that has asked counts as, for the outcome that its shard keeps elsewhere.
const PENDING_BYTES: usize = 128;

/// More sessions than this are kept in a tree, so that a new one does not move all the others.
const LISTED_MAX: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Session {
    pub caller: Key,
    pub id: SessionId,
    pub highest: u64,
    /// The latest of its calls' births.
    pub born: Timestamp,
    /// By rising number.
    recent: SmallVec<[Ran; 1]>,
    /// The sum of `Ran::bytes` over `recent`.
    #[serde(skip)]
    outcome_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ran {
    pub number: u64,
    pub shard: ShardId,
    pub position: Position,
    pub outcome: Outcome,
}

/// What recording a call took from its session.
#[derive(Clone, Debug)]
pub struct Earlier {
    highest: u64,
    born: Timestamp,
    dropped: SmallVec<[Ran; 1]>,
}

impl Session {
    /// A session that has yet to run a call.
    pub fn new(caller: Key, id: SessionId) -> Self {
        // At zero, a forgotten session could not be told from none.
        Self { caller, id, highest: 0, born: Timestamp(1), recent: SmallVec::new(), outcome_bytes: 0 }
    }

    /// At least what it takes when it is encoded.
    pub fn bytes(&self) -> usize {
        SESSION_OVERHEAD_BYTES + self.outcome_bytes
    }

    /// The first answer of this call, if its outcome is here.
    pub fn answer(&self, number: u64) -> Option<Answer> {
        let ran = &self.recent[self.recent.binary_search_by_key(&number, |ran| ran.number).ok()?];
        rare!("shard: call answered from its record");
        Some(Answer::Done { shard: ran.shard, position: ran.position, outcome: ran.outcome.clone() })
    }

    /// The calls below `settled_below` whose outcomes are still here.
    pub fn settled(&self, settled_below: u64) -> impl Iterator<Item = &Ran> {
        self.recent.iter().take_while(move |ran| ran.number < settled_below)
    }

    /// Whether it holds an outcome that the client may still ask for.
    pub fn has_unsettled(&self, settled_below: u64) -> bool {
        self.recent.last().is_some_and(|ran| ran.number >= settled_below)
    }

    /// The lowest number whose outcome is to be kept once one more call has run.
    pub fn keep_from(&self, settled_below: u64, outcomes_max: usize) -> u64 {
        let too_old = self.recent.len().checked_sub(outcomes_max).and_then(|at| self.recent.get(at));
        too_old.filter(|ran| ran.number >= settled_below).map_or(settled_below, |ran| {
            rare!("shard: unsettled outcome dropped");
            ran.number + 1
        })
    }

    /// Adds an outcome, and drops those below `keep_from`. Returns what `revert` needs.
    pub fn record(&mut self, ran: Ran, born: Timestamp, keep_from: u64) -> Earlier {
        let settled = self.recent.iter().take_while(|ran| ran.number < keep_from).count();
        let dropped: SmallVec<_> = self.recent.drain(..settled).collect();
        self.outcome_bytes = self.outcome_bytes + ran.bytes() - bytes_of(&dropped);
        let earlier = Earlier { highest: self.highest, born: self.born, dropped };
        (self.highest, self.born) = (ran.number, self.born.max(born));
        self.recent.push(ran);
        earlier
    }

    /// Fetches its outcomes from memory.
    pub fn prefetch_outcomes(&self) {
        zonedb_model::prefetch(&self.recent[..]);
    }

    /// Undoes the last `record`.
    pub fn revert(&mut self, Earlier { highest, born, dropped }: Earlier) {
        (self.highest, self.born) = (highest, born);
        let undone = self.recent.pop().expect("a call was recorded");
        self.outcome_bytes = self.outcome_bytes + bytes_of(&dropped) - undone.bytes();
        self.recent.insert_many(0, dropped);
    }

    fn key(&self) -> (Key, SessionId) {
        (self.caller, self.id)
    }
}

impl Ran {
    fn bytes(&self) -> usize {
        OUTCOME_OVERHEAD_BYTES + outcome_bytes(&self.outcome)
    }
}

fn bytes_of(outcomes: &[Ran]) -> usize {
    outcomes.iter().map(Ran::bytes).sum()
}

pub fn outcome_bytes(outcome: &Outcome) -> usize {
    match outcome {
        Outcome::Committed(value) => value_bytes(value),
        Outcome::Rejected(reason) | Outcome::Failed(reason) => reason.len(),
        Outcome::Pending => PENDING_BYTES,
    }
}

/// About what a value takes in memory.
pub fn value_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => 8 + text.len(),
        Value::Bytes(bytes) => 8 + bytes.len(),
        Value::Struct(cells) | Value::Variant(_, cells) => 8 + cells.view().bytes().len(),
        Value::List(items) if !items.is_empty() => items.iter().map(value_bytes).sum(),
        _ => 8,
    }
}

/// Sessions in the order of their callers and ids. Only one of the two fields is in use at a time.
/// It is encoded as a plain list.
#[derive(Clone, Debug, Default)]
pub struct Sessions {
    list: SmallVec<[Session; 1]>,
    tree: BTreeMap<(Key, SessionId), Session>,
}

impl Sessions {
    pub(super) fn len(&self) -> usize {
        self.list.len() + self.tree.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session> + Clone {
        self.list.iter().chain(self.tree.values())
    }

    pub fn of_caller(&self, caller: Key) -> impl Iterator<Item = &Session> + Clone {
        let in_tree = self.tree.range((caller, SessionId(0))..=(caller, SessionId(u64::MAX)));
        self.list.iter().filter(move |it| it.caller == caller).chain(in_tree.map(|(_, session)| session))
    }

    pub fn get(&self, caller: Key, id: SessionId) -> Option<&Session> {
        self.list.iter().find(|it| it.key() == (caller, id)).or_else(|| self.tree.get(&(caller, id)))
    }

    pub fn get_mut(&mut self, caller: Key, id: SessionId) -> Option<&mut Session> {
        self.list.iter_mut().find(|it| it.key() == (caller, id)).or_else(|| self.tree.get_mut(&(caller, id)))
    }

    /// Adds a session that is not here yet.
    pub fn insert(&mut self, session: Session) {
        if self.tree.is_empty() && self.list.len() < LISTED_MAX {
            let index = self.list.partition_point(|other| other.key() < session.key());
            return self.list.insert(index, session);
        }
        let all = std::mem::take(&mut self.list).into_iter().chain([session]);
        self.tree.extend(all.map(|session| (session.key(), session)));
    }

    pub fn remove(&mut self, caller: Key, id: SessionId) {
        self.list.retain(|session| session.key() != (caller, id));
        self.tree.remove(&(caller, id));
    }
}

impl FromIterator<Session> for Sessions {
    fn from_iter<I: IntoIterator<Item = Session>>(all: I) -> Self {
        let mut sessions = Self::default();
        all.into_iter().for_each(|session| sessions.insert(session));
        sessions
    }
}

impl PartialEq for Sessions {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Serialize for Sessions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Sessions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let measured = |session: Session| Session { outcome_bytes: bytes_of(&session.recent), ..session };
        Ok(Vec::<Session>::deserialize(deserializer)?.into_iter().map(measured).collect())
    }
}
