//! A row's record of the calls that have run on it, by which a call that is sent again runs once (C5).
//!
//! There are three tiers, each outliving the one before, and only the first can give an answer:
//! 1. the outcomes that a session may still ask for;
//! 2. the session's highest number, at or below which nothing runs;
//! 3. the latest birth of any call of a forgotten session, at or before which nothing runs.
//!
//! Clocks decide only how soon a session is forgotten. A wrong one never causes a second run.

use crate::Limits;
use crate::limits::{OUTCOME_BYTES_PER_SESSION, RESULT_BYTES};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::time::Duration;
use zonedb_model::request::{Answer, Call, Decline, Outcome};
use zonedb_model::{CallId, Key, Position, SessionId, ShardId, Timestamp, Value, rare};

/// A row keeps this many sessions however long they have been silent.
const SESSIONS_ALWAYS_KEPT: usize = 4;
/// A call born further ahead of the writer's clock than this is from the future.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calls {
    pub forgotten: Timestamp,
    /// Sorted by caller and id.
    sessions: SmallVec<[Session; 1]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Session {
    caller: Key,
    id: SessionId,
    highest: u64,
    /// The latest of its calls' births.
    born: Timestamp,
    /// By rising number.
    recent: SmallVec<[Ran; 1]>,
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
        Self { forgotten, sessions: SmallVec::new() }
    }

    /// The reply to a call that must not run now, or `None` if it must.
    pub fn screen(&self, call: &Call, wall: Timestamp, limits: &Limits) -> Option<Result<Answer, Decline>> {
        let session = self.session(call.id.caller, call.id.session);
        let highest = session.map_or(0, |session| session.highest);
        if call.id.number <= highest {
            return Some(Ok(session.map_or(Answer::Unknown, |session| session.answer(call.id.number))));
        }
        if call.born <= self.forgotten && self.forgotten != Timestamp::default() {
            rare!("shard: call born before a forgotten session");
            return Some(Ok(Answer::Unknown));
        }
        if call.after.is_some_and(|after| after > highest) {
            rare!("shard: call overtook the one before it");
            return Some(Err(Decline::Early));
        }
        // Forgetting a session from the future would shut everyone out until then. So such sessions get
        // fewer places than the half that is kept.
        let horizon = wall + CLOCK_TOLERANCE;
        if call.born > horizon && session.is_none_or(|session| session.born <= horizon) {
            let ahead = self.sessions.iter().filter(|session| session.born > horizon).count();
            return (ahead >= limits.sessions_per_row.div_ceil(4)).then_some(Err(Decline::Overloaded));
        }
        None
    }

    /// The lowest number whose outcome is to be kept once `call` has run.
    pub fn keep_from(&self, call: &Call, limits: &Limits) -> u64 {
        let Some(session) = self.session(call.id.caller, call.id.session) else { return call.settled_below };
        // So few cannot be too many, whatever they hold.
        if session.recent.len() < limits.outcomes_per_session.min(OUTCOME_BYTES_PER_SESSION / RESULT_BYTES) {
            return call.settled_below;
        }
        let mut bytes = 0;
        let unsettled = session.recent.iter().rev().take_while(|ran| ran.number >= call.settled_below);
        let mut too_many = unsettled.enumerate().filter(|(newer, ran)| {
            bytes += outcome_bytes(&ran.outcome);
            newer + 1 >= limits.outcomes_per_session || bytes > OUTCOME_BYTES_PER_SESSION
        });
        too_many.next().map_or(call.settled_below, |(_, ran)| {
            rare!("shard: unsettled outcome dropped");
            ran.number + 1
        })
    }

    /// This record without its older sessions, if it is time to drop them to let in the session of `id`.
    pub fn with_room_for(&self, id: CallId, long_ago: Timestamp, limits: &Limits) -> Option<Self> {
        let count = self.sessions.len();
        let full = count >= limits.sessions_per_row.max(1);
        if (!full && count <= SESSIONS_ALWAYS_KEPT) || self.session(id.caller, id.session).is_some() {
            return None;
        }
        // Half go at once, so that the cost of logging the rest is spread over as many newcomers.
        let mut births: Vec<_> = self.sessions.iter().map(|session| session.born).collect();
        let dropped = if full { count.div_ceil(2) } else { (count / 2).min(count - SESSIONS_ALWAYS_KEPT) };
        let cut = *births.select_nth_unstable(dropped - 1).1;
        if !full && cut >= long_ago {
            return None;
        }
        rare!("shard: sessions forgotten");
        let sessions = self.sessions.iter().filter(|session| session.born > cut).cloned().collect();
        Some(Self { forgotten: self.forgotten.max(cut), sessions })
    }

    /// The latest birth of any call that has run on the row.
    pub fn latest_birth(&self) -> Timestamp {
        self.sessions.iter().map(|session| session.born).fold(self.forgotten, Ord::max)
    }

    /// Returns what `revert` needs: `None` if the session is new.
    pub fn record(&mut self, called: Called) -> Option<Earlier> {
        let Called { caller, session: id, born, keep_from, ran } = called;
        let found = self.find(caller, id);
        let index = found.unwrap_or_else(|index| {
            self.sessions.insert(index, Session { caller, id, highest: 0, born, recent: SmallVec::new() });
            index
        });
        let session = &mut self.sessions[index];
        let settled = session.recent.iter().take_while(|ran| ran.number < keep_from).count();
        let dropped = session.recent.drain(..settled).collect();
        let earlier = Earlier { highest: session.highest, born: session.born, dropped };
        session.highest = ran.number;
        // At zero, a forgotten session could not be told from none.
        session.born = session.born.max(born).max(Timestamp(1));
        session.recent.push(ran);
        found.is_ok().then_some(earlier)
    }

    pub fn session(&self, caller: Key, id: SessionId) -> Option<&Session> {
        self.find(caller, id).ok().map(|index| &self.sessions[index])
    }

    /// Puts a session that has been recorded back as it was.
    pub fn revert(&mut self, caller: Key, id: SessionId, was: Option<Earlier>) {
        let index = self.find(caller, id).expect("the session was recorded");
        match was {
            Some(Earlier { highest, born, dropped }) => {
                let session = &mut self.sessions[index];
                (session.highest, session.born) = (highest, born);
                session.recent.pop();
                session.recent.insert_many(0, dropped);
            }
            None => _ = self.sessions.remove(index),
        }
    }

    fn find(&self, caller: Key, id: SessionId) -> Result<usize, usize> {
        self.sessions.binary_search_by_key(&(caller, id), |session| (session.caller, session.id))
    }
}

impl Session {
    fn answer(&self, number: u64) -> Answer {
        let Some(ran) = self.recent.iter().find(|ran| ran.number == number) else {
            rare!("shard: call below the high-water mark");
            return Answer::Unknown;
        };
        rare!("shard: call answered from its record");
        Answer::Done { shard: ran.shard, position: ran.position, outcome: ran.outcome.clone() }
    }
}

fn outcome_bytes(outcome: &Outcome) -> usize {
    match outcome {
        Outcome::Committed(value) => value_bytes(value),
        Outcome::Rejected(reason) => reason.len(),
    }
}

/// About what a value takes in memory.
pub fn value_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => 8 + text.len(),
        Value::Bytes(bytes) => 8 + bytes.len(),
        Value::List(items) => items.iter().map(value_bytes).sum(),
        _ => 8,
    }
}
