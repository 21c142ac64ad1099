//! One client's transcript, read as calls: each with its attempts, its answers and its runs in the logs.

use crate::truth::{Conclusion, History, Run, digest};
use crate::{Event, Transcript};
use std::collections::BTreeMap;
use zonedb_format::request::Outcome;
use zonedb_model::{CallId, Key, Moment, RowId, Value};
use zonedb_protocol::{Answer, At, Call, ClientMessage, ServerMessage};

#[derive(Default)]
pub struct CallStory<'h> {
    pub number: u64,
    /// A digest of its name and arguments.
    pub asked: u64,
    /// The row that it is addressed to, if the game as first published has such a call.
    pub row: Option<RowId>,
    /// It is one of the setting's `shared_readers`.
    pub reads_shared: bool,
    pub attempts: Vec<Moment>,
    pub answers: Vec<(Moment, Answer)>,
    /// The result that it must have if it commits.
    pub expected: Option<Value>,
    pub reported: Option<Answer>,
    /// When the client gave it up unanswered, as one that does not resend does with its connection.
    pub abandoned: Option<Moment>,
    /// The client was slow, away or in the queue of logins at some time while it was unanswered.
    pub hindered: bool,
    pub runs: &'h [Run],
    pub conclusions: &'h [Conclusion],
}

impl CallStory<'_> {
    /// The answers that name a transaction.
    pub fn acknowledgements(&self) -> impl Iterator<Item = (Moment, At, &Answer)> {
        self.answers.iter().filter_map(|(when, answer)| Some((*when, acknowledged_at(answer)?, answer)))
    }

    /// Whether it ran and sent a request.
    pub fn has_asked(&self) -> bool {
        self.runs.iter().any(|run| run.has_asked)
    }

    /// The transactions that an answer may name, each with a digest of the outcome that it logged.
    pub fn outcomes(&self) -> impl Iterator<Item = (At, u64)> {
        let at_once = self.runs.iter().filter(|run| !run.has_asked).map(|run| (run.at, run.outcome));
        at_once.chain(self.conclusions.iter().map(|conclusion| (conclusion.at, conclusion.outcome)))
    }

    pub fn was_always_refused(&self) -> bool {
        let refusals = self.answers.iter().filter(|(_, answer)| matches!(answer, Answer::Refused(_))).count();
        refusals > 0 && refusals >= self.attempts.len()
    }
}

pub fn acknowledged_at(answer: &Answer) -> Option<At> {
    answer.position().map(|(shard, position)| At { shard, position })
}

/// A digest of the outcome that an answer gives, to compare with the log's.
pub fn outcome_told(answer: &Answer) -> Option<u64> {
    Some(digest(&match answer.clone() {
        Answer::Committed { value, .. } => Outcome::Committed(value),
        Answer::Rejected { reason, .. } => Outcome::Rejected(reason),
        Answer::Failed { reason, .. } => Outcome::Failed(reason),
        Answer::Refused(_) | Answer::Unknown => return None,
    }))
}

/// In the order of their numbers. A call that only the logs know of has no attempts.
pub fn read<'h>(history: &'h History, client: &Transcript) -> Vec<CallStory<'h>> {
    let mut calls = BTreeMap::<u64, CallStory>::new();
    let mut slow = false;
    for (now, event) in client.events() {
        match event {
            Event::Sent(message) => {
                if let ClientMessage::Call(call) = &*message {
                    let story = calls.entry(call.number).or_default();
                    story.asked = digest(&(&call.name, &call.args));
                    story.row = addressee(history, client.caller, call);
                    story.reads_shared = history.setting.shared_readers.iter().any(|it| *it == *call.name);
                    story.attempts.push(now);
                    story.hindered |= slow;
                }
            }
            Event::Received(message) => match message.into_owned() {
                ServerMessage::Answer { number, answer } => {
                    calls.entry(number).or_default().answers.push((now, answer))
                }
                ServerMessage::Queued { .. } => {
                    calls.values_mut().for_each(|call| call.hindered |= call.answers.is_empty())
                }
                _ => {}
            },
            Event::Reported { number, answer } => {
                let story = calls.entry(number).or_default();
                story.reported = Some(answer);
                story.abandoned = story.answers.is_empty().then_some(now);
            }
            Event::Slow(false) => slow = false,
            Event::Away | Event::Slow(true) => {
                slow |= event != Event::Away;
                calls.values_mut().for_each(|call| call.hindered |= call.answers.is_empty());
            }
            Event::Expects { number, result } => calls.entry(number).or_default().expected = Some(result),
            Event::NamedArguments(..)
            | Event::Skimmed(..)
            | Event::Holds(..)
            | Event::LinkFull(..)
            | Event::Roles(_)
            | Event::Kicks { .. } => {}
        }
    }
    for runs in history.runs_of(client.caller, client.session).chunk_by(|one, other| one.call == other.call) {
        calls.entry(runs[0].call.number).or_default().runs = runs;
    }
    let conclusions =
        |number| history.conclusions_of(CallId { caller: client.caller, session: client.session, number });
    calls
        .into_iter()
        .map(|(number, call)| CallStory { number, conclusions: conclusions(number), ..call })
        .collect()
}

fn addressee(history: &History, caller: Key, call: &Call) -> Option<RowId> {
    let declared = history.setting.schema.call_named(&call.name)?;
    let key = match declared.key {
        Some(param) => Key(u64::try_from(call.args.get(param)?.as_int()?).ok()?),
        None => caller,
    };
    Some(RowId::new(declared.table, key))
}
