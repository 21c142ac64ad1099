//! Requests with their replies (C11), and ordered messages (C12).
//!
//! C7 shows that each message is taken exactly once. So an exchange has exactly one outcome if every transaction that
//! takes one of its messages sends exactly one, and the right one.

use super::logs::{Transaction, new_row_messages};
use crate::calls::CallStory;
use crate::truth::History;
use crate::{Promise, Verdict};
use zonedb_format::leg::{CallSite, Leg, OpenRequest, Waiting};
use zonedb_format::log::{Cause, Fate, RowMessage};
use zonedb_format::request::Outcome;
use zonedb_model::Value;
use zonedb_protocol::At;

/// C11, for one transaction. If it had to answer somebody, it has either asked on their behalf or sent them a result.
/// A failure stays a failure, with its reason, unless the game asks again.
pub fn c11_exchange_goes_on(transaction: &Transaction, verdict: &mut Verdict) {
    let is_of_exchange = |row_message: &&RowMessage| {
        matches!(row_message.leg, Leg::Request(_) | Leg::Reply(..) | Leg::Conclusion(..))
    };
    let sent: Vec<_> = new_row_messages(transaction).filter(is_of_exchange).collect();
    let (mut waiting, failure) = duty(transaction);
    let keeps_failure = |reason: Option<&String>| failure.is_none() || failure == reason;
    let is_right = match sent[..] {
        [] => waiting == Waiting::default(),
        [row_message] => match &row_message.leg {
            Leg::Request(carried) => is_same(carried, &waiting),
            Leg::Reply(carried, reply) => {
                waiting.requests.pop() == Some(open(row_message))
                    && is_same(carried, &waiting)
                    && keeps_failure(Result::<Value, String>::as_ref(reply).err())
            }
            Leg::Conclusion(site, outcome) => {
                let reason = if let Outcome::Failed(reason) = &**outcome { Some(reason) } else { None };
                waiting.call == Some(*site) && waiting.requests.is_empty() && keeps_failure(reason)
            }
            _ => unreachable!("only these were kept"),
        },
        _ => false,
    };
    let is_answered_early =
        matches!(&transaction.story.cause, Cause::Call { outcome: Outcome::Committed(_), .. })
            && !sent.is_empty();
    if !is_right || is_answered_early {
        let what = format!("{:?} went on with {sent:?}", transaction.story.cause);
        verdict.add(transaction.breaks(Promise::C11, what));
    }
    verdict.counts.exchanges +=
        sent.iter().filter(|row_message| matches!(row_message.leg, Leg::Conclusion(..))).count() as u64;
}

/// Who waits for this transaction, and the reason if it has taken the news of a failure.
fn duty<'a>(transaction: &'a Transaction) -> (Waiting, Option<&'a String>) {
    match &transaction.story.cause {
        Cause::Call { outcome: Outcome::Pending, .. } => {
            let site = CallSite { shard: transaction.timeline.shard, position: transaction.position };
            (Waiting { call: Some(site), ..Waiting::default() }, None)
        }
        Cause::Message { row_message, fate: Fate::Handled | Fate::Dead { .. } } => match &row_message.leg {
            Leg::Request(waiting) => {
                let requests = waiting.requests.iter().cloned().chain([open(row_message)]).collect();
                (Waiting { requests, ..Waiting::clone(waiting) }, None)
            }
            Leg::Reply(waiting, reply) => (Waiting::clone(waiting), Result::as_ref(reply).err()),
            _ => Default::default(),
        },
        _ => Default::default(),
    }
}

/// Their steps grow as the exchange goes on.
fn is_same(one: &Waiting, other: &Waiting) -> bool {
    one.call == other.call && one.requests == other.requests
}

fn open(row_message: &RowMessage) -> OpenRequest {
    let RowMessage { from, to, handler, args, .. } = row_message.clone();
    OpenRequest { from, to, handler, args }
}

/// C11, for one call. Its exchange concludes at most once, and only if the call asked.
pub fn c11_one_outcome(history: &History, call: &CallStory, verdict: &mut Verdict) {
    let is_run_known = history.is_whole() || !call.runs.is_empty();
    if call.conclusions.len() > 1 || is_run_known && !call.conclusions.is_empty() && !call.has_asked() {
        verdict.add(call.breaks(Promise::C11, &format!("had {} conclusions", call.conclusions.len())));
    }
}

/// C12. A row takes the ordered messages of another row in the order that they were sent.
pub fn c12_ordered_messages(history: &History, verdict: &mut Verdict) {
    let mut taken = Vec::new();
    for timeline in history.timelines() {
        for &(from, to, id, position) in &timeline.ordered_taken {
            let sent = At { shard: id.shard, position: id.position };
            if history.time(sent).is_some() {
                let at = At { shard: timeline.shard, position };
                taken.push(((from, to), history.stamp(at), (history.stamp(sent), id.index), at));
            }
        }
    }
    // Stamps rise along the life of a row, through all its moves.
    taken.sort_unstable_by_key(|&(rows, stamp, ..)| (rows, stamp));
    verdict.counts.ordered_messages += taken.len() as u64;
    for pair in taken.windows(2) {
        let [(rows, _, sent, at), (next_rows, _, next_sent, next_at)] = [pair[0], pair[1]];
        if rows == next_rows && sent >= next_sent {
            let what = format!("an ordered message from {:?} overtook an earlier one", rows.0);
            verdict.add(Promise::C12.broken(what).row(rows.1).at(at).at(next_at));
        }
    }
}
