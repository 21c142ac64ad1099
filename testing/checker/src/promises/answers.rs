//! What a client was told of its calls, held against the logs.

use crate::calls::{CallStory, acknowledged_at, outcome_told};
use crate::truth::{History, Kind, Run};
use crate::{Promise, Verdict, Violation};
use std::time::Duration;
use zonedb_model::{FastMap, Moment, RowId, ShardId};
use zonedb_protocol::Answer;

/// How soon a shard that cannot sync must be refusing calls.
const REFUSES_WITHIN: Duration = Duration::from_secs(2);

impl CallStory<'_> {
    pub(super) fn breaks(&self, promise: Promise, what: &str) -> Violation {
        let violation = Violation { row: self.row, ..promise.broken(format!("call {} {what}", self.number)) };
        self.runs.iter().fold(violation, |violation, run| violation.at(run.at))
    }
}

/// C1. What ran is what was sent, an answer gives the outcome that was logged, a call that was always
/// refused never ran, and the client reports nothing but what it was told.
pub fn c1_answers(call: &CallStory, verdict: &mut Verdict) {
    if call.attempts.is_empty() {
        if !call.answers.is_empty() || !call.runs.is_empty() {
            verdict.add(call.breaks(Promise::C1, "was answered or ran, and was never sent"));
        }
        return;
    }
    if call.runs.iter().any(|run| run.asked != call.asked || call.row.is_some_and(|row| row != run.row)) {
        verdict.add(call.breaks(Promise::C1, "ran with a name, row or arguments that were not sent"));
    }
    for (_, at, answer) in call.acknowledgements() {
        if call
            .outcomes()
            .any(|(logged_at, outcome)| logged_at == at && outcome_told(answer) != Some(outcome))
        {
            verdict
                .add(call.breaks(Promise::C1, &format!("was answered {answer:?}, which is not its outcome")));
        }
    }
    for (.., answer) in call.acknowledgements() {
        if let (Answer::Committed { value, .. }, Some(expected)) = (answer, &call.expected)
            && value != expected
        {
            let what = format!("was made with the arguments {expected:?}, and the game received {value:?}");
            verdict.add(call.breaks(Promise::C1, &what));
        }
    }
    if call.was_always_refused() && !call.runs.is_empty() {
        verdict.add(call.breaks(Promise::C1, "was refused in every attempt, and ran"));
    }
    let was_told = |reported: &Answer| match reported {
        Answer::Unknown => true,
        Answer::Refused(_) => call.was_always_refused(),
        _ => call.answers.iter().any(|(_, answer)| answer == reported),
    };
    if let Some(reported) = call.reported.as_ref().filter(|reported| !was_told(reported)) {
        verdict.add(
            call.breaks(
                Promise::C1,
                &format!("was reported as {reported:?}, which its attempts do not show"),
            ),
        );
    }
}

/// C2. The position that an answer names holds that call, or the conclusion of its exchange.
pub fn c2_one_history(history: &History, call: &CallStory, verdict: &mut Verdict) {
    for (_, at, _) in call.acknowledgements() {
        if history.time(at).is_some() && call.outcomes().all(|(logged_at, _)| logged_at != at) {
            verdict.add(
                call.breaks(Promise::C2, "was acknowledged at a position that holds something else").at(at),
            );
        }
    }
}

/// C3. An acknowledged call is in its shard's log at the end of the run.
pub fn c3_durable(history: &History, call: &CallStory, verdict: &mut Verdict) {
    for (_, at, _) in call.acknowledgements() {
        let timeline = history.timeline(at.shard);
        if timeline.is_none_or(|timeline| at.position <= timeline.base) {
            // In a run of parts, the accounts stand in for a log that is elsewhere.
            verdict.counts.skipped += u64::from(timeline.is_some() || history.setting.audited.is_none());
        } else if call.outcomes().all(|(logged_at, _)| logged_at.shard != at.shard) {
            verdict.add(call.breaks(Promise::C3, "was acknowledged, and is not in the log").at(at));
        }
    }
}

/// C5. No call is in the logs twice, and a session's calls to one row are there in the order of their numbers.
pub fn c5_once_in_order(history: &History, verdict: &mut Verdict) {
    let same_session = |one: &Run, other: &Run| {
        (one.call.caller, one.call.session) == (other.call.caller, other.call.session)
    };
    let mut latest = FastMap::<RowId, &Run>::default();
    for session in history.runs.chunk_by(same_session) {
        latest.clear();
        for pair in
            session.windows(2).filter(|pair| pair[0].call == pair[1].call && pair[0].row != pair[1].row)
        {
            let what = format!("call {} ran twice, on two rows", pair[0].call.number);
            let violation = Promise::C5.broken(what).row(pair[1].row).at(pair[0].at).at(pair[1].at);
            verdict.add(Violation { client: Some(pair[0].call.caller), ..violation });
        }
        for run in session {
            let Some(earlier) = latest.insert(run.row, run) else { continue };
            let what = if earlier.call == run.call {
                format!("call {} ran twice", run.call.number)
            } else if earlier.stamp >= run.stamp {
                format!("call {} ran before call {}", run.call.number, earlier.call.number)
            } else {
                continue;
            };
            let violation = Promise::C5.broken(what).row(run.row).at(earlier.at).at(run.at);
            verdict.add(Violation { client: Some(run.call.caller), ..violation });
        }
    }
}

/// C5. A call that is sent again gets its first answer.
pub fn c5_first_answer(call: &CallStory, verdict: &mut Verdict) {
    let mut answers = call.acknowledgements().map(|(.., answer)| answer);
    if let Some(first) = answers.next()
        && let Some(other) = answers.find(|other| *other != first)
    {
        verdict.add(call.breaks(Promise::C5, &format!("was answered {first:?}, and then {other:?}")));
    }
}

/// C8. A shard that cannot sync acknowledges no new call, and soon refuses them.
pub fn c8_refusal(history: &History, call: &CallStory, verdict: &mut Verdict) {
    let Some(&sent) = call.attempts.first() else { return };
    for outage in history.setting.outages.iter().filter(|outage| (outage.from..outage.until).contains(&sent))
    {
        let Some(shard) = outage.shard else { continue };
        let is_by_it = |answer| acknowledged_at(answer).is_some_and(|at| at.shard == shard);
        if call.answers.iter().any(|(when, answer)| *when < outage.until && is_by_it(answer)) {
            verdict.add(
                call.breaks(
                    Promise::C8,
                    &format!("was acknowledged by shard {shard} while it could not sync"),
                ),
            );
        }
        let deadline = sent + REFUSES_WITHIN;
        let is_late_enough = outage.from + REFUSES_WITHIN <= sent && deadline <= outage.until;
        let was_undisturbed = !call.hindered
            && call.attempts.get(1).is_none_or(|again| *again > deadline)
            && call.abandoned.is_none_or(|when| when >= deadline);
        let was_refused = call
            .answers
            .iter()
            .any(|(when, answer)| *when <= deadline && matches!(answer, Answer::Refused(_)));
        if is_late_enough
            && was_undisturbed
            && !was_refused
            && call
                .row
                .is_some_and(|row| stayed(history, row, shard, outage.from, outage.from + REFUSES_WITHIN))
        {
            verdict.add(
                call.breaks(Promise::C8, &format!("was not refused, though shard {shard} could not sync")),
            );
        }
    }
}

/// Whether a row was in a shard from before one moment until after another.
pub(super) fn stayed(history: &History, row: RowId, shard: ShardId, from: Moment, until: Moment) -> bool {
    let Some(timeline) = history.timeline(shard) else { return false };
    let error = history.setting.clock_error;
    let before = history.setting.surely_before(from);
    let (first, last) =
        (timeline.position_at(before), timeline.position_at(history.setting.wall(until) + error));
    let mut edits = timeline.edits_between(first, last).map(|index| timeline.edit(index));
    timeline.resident(row, first).is_some() && !edits.any(|edit| edit.id == row && edit.kind != Kind::Local)
}
