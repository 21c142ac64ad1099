//! The changes that each frame brought, held against those that it owed.

use super::flaws::{Fault, Flaw};
use super::{drops, joining, progress};
use crate::stream::{Presented, Step, Stream};
use crate::{Promise, Verdict, Violation};
use std::time::Duration;
use zonedb_model::{Frontier, Position, ShardId};
use zonedb_protocol::{At, ErrorCode, Reset, SubscriptionId};

impl Flaw {
    pub fn breaks(&self, promise: Promise, what: &str) -> Violation {
        let violation = Violation {
            row: self.row,
            ..promise.broken(format!("subscription {}: {what}", self.subscription.0))
        };
        self.at.into_iter().fold(violation, Violation::at)
    }
}

impl Step<'_, '_> {
    pub fn breaks(&self, promise: Promise, what: impl Into<String>) -> Violation {
        promise.broken(format!("{} {}", what.into(), self.named())).frontier(&self.end)
    }

    /// Says which frame this is.
    pub fn named(&self) -> String {
        let list = |frontier: &Frontier| {
            frontier
                .iter()
                .map(|(shard, position)| format!("{shard}@{position}"))
                .collect::<Vec<_>>()
                .join(" ")
        };
        let (from, to, left) =
            (list(&self.stream.frontier), list(&self.frame.frontier), list(&self.frame.left));
        format!("(the frame at {} ms, from [{from}] to [{to}], leaving [{left}])", self.now.0 / 1000)
    }

    /// Reports each flaw that `describe` has words for.
    pub fn report(
        &self,
        promise: Promise,
        flaws: &[Flaw],
        verdict: &mut Verdict,
        describe: impl Fn(&Flaw) -> Option<String>,
    ) {
        for (flaw, what) in flaws.iter().filter_map(|flaw| Some((flaw, describe(flaw)?))) {
            verdict.add(flaw.breaks(promise, &format!("{what} {}", self.named())));
        }
    }

    fn behind<'a>(&'a self, floor: &'a Frontier) -> impl Iterator<Item = At> + 'a {
        let is_above =
            |(shard, position): &(ShardId, Position)| self.end.get(*shard).is_some_and(|end| end < *position);
        floor.iter().filter(is_above).map(|(shard, position)| At { shard, position })
    }
}

/// C2. All that a frame shows is in the logs at the end of the run.
pub fn c2_one_history_in_frames(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    for (shard, position) in step.end.iter() {
        if step.stream.history.timeline(shard).is_some_and(|timeline| timeline.last() < position) {
            verdict
                .add(step.breaks(Promise::C2, format!("shard {shard} was shown beyond the end of its log")));
        }
    }
    step.report(Promise::C2, flaws, verdict, |flaw| {
        (flaw.kind == Fault::Invented).then(|| "the log has no such change".into())
    });
}

/// C4. A frame has all that matches of a transaction, or none of it.
pub fn c4_whole_in_frames(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::C4, flaws, verdict, |flaw| {
        (flaw.kind == Fault::Missed { in_part: true }).then(|| "only part of a transaction came".into())
    });
}

/// S1. A section's changes come in the order of their timestamps, and no position goes back, also in a shard that had left.
pub fn s1_ordered(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    for had in step.behind(&step.stream.seen) {
        verdict.add(step.breaks(Promise::S1, format!("shard {} went back from {}", had.shard, had.position)));
    }
    step.report(Promise::S1, flaws, verdict, |flaw| match flaw.kind {
        Fault::OutOfOrder => Some("a change came out of order".into()),
        Fault::Overtaken => Some("a change came after one with a later timestamp".into()),
        _ => None,
    });
}

/// S2. Every change that is owed comes, by itself, and no result ends unasked without cause.
pub fn s2_no_gaps(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::S2, flaws, verdict, |flaw| match flaw.kind {
        Fault::Missed { .. } => Some("a change never came".into()),
        Fault::Miscounted { sent, owed } => Some(format!("{sent} changes came, and {owed} were owed")),
        Fault::Malformed => Some("its ops are malformed".into()),
        _ => None,
    });
    for part in step.parts.iter().filter(|part| !part.is_fresh()) {
        if part.debt.as_ref().is_some_and(|debt| debt.is_unreadable) {
            let what = format!("subscription {} was not told of a change before a migration", part.id().0);
            verdict.add(step.breaks(Promise::S2, what));
        }
        for &(row, shard) in part.debt.iter().flat_map(|debt| &debt.unread) {
            let what = format!("subscription {} reached shard {shard}, which was not read", part.id().0);
            verdict.add(Violation { row, ..step.breaks(Promise::S2, what) });
        }
    }
    let stream = step.stream;
    let is_wanted =
        |id: &&SubscriptionId| stream.watches.contains_key(id) && !stream.unsubscribed.contains(id);
    for &id in step.frame.ended.iter().filter(is_wanted) {
        if !stream.may_replace(id) {
            verdict.add(step.breaks(Promise::S2, format!("subscription {} was ended unasked", id.0)));
        } else if !stream.unreadable.contains(&id) && !drops::had_cause(step, id) {
            let what = format!("the result of subscription {} was dropped without cause", id.0);
            verdict.add(step.breaks(Promise::S2, what));
        }
    }
}

/// S3. No change comes twice, and none but an insert comes for a row that the client lacks.
pub fn s3_no_duplicates(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::S3, flaws, verdict, |flaw| match flaw.kind {
        Fault::Repeated => Some("a change came twice".into()),
        Fault::Lacked => Some("the client lacks this row".into()),
        _ => None,
    });
}

/// S4. A good token yields just what is missing. Whether it may have expired is for S6 to say.
pub fn s4_resumable(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    if !matches!(step.stream.presented, Presented::Good { .. }) {
        return;
    }
    step.report(Promise::S4, flaws, verdict, |flaw| Some(format!("a resume went wrong: {:?}", flaw.kind)));
    if step.behind(&step.stream.seen).next().is_some() {
        verdict.add(step.breaks(Promise::S4, "a resume went back"));
    }
    if let Some(why) = needless_snapshot(step) {
        verdict.add(step.breaks(Promise::S4, format!("a good token got a snapshot, though {why}")));
    }
}

/// S5. A client's own write is not skipped, and a snapshot is no older than the answers it had when it asked.
pub fn s5_own_writes(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    let stream = step.stream;
    let is_own =
        |at| stream.history.runs_of(stream.caller, stream.session).iter().any(|run| Some(run.at) == at);
    step.report(Promise::S5, flaws, verdict, |flaw| {
        (matches!(flaw.kind, Fault::Missed { .. }) && is_own(flaw.at))
            .then(|| "its own write was passed over".into())
    });
    for part in step.parts.iter().filter(|part| part.is_fresh()) {
        let answered =
            stream.asked.get(&part.id()).map_or(&stream.answered_at_hello, |asked| &asked.answered);
        // A snapshot of other tables does not wait for the shared shard.
        let is_shared = part.watch.lenses().iter().any(|lens| lens.is_shared);
        let counts = |shard| is_shared || shard != stream.history.setting.grid.shared_shard();
        let behind = step.behind(answered).filter(|write| counts(write.shard));
        for write in behind.filter(|write| step.frame.frontier.contains(write.shard)) {
            verdict.add(
                step.breaks(
                    Promise::S5,
                    "a snapshot is older than a write acknowledged before it was asked for",
                )
                .at(write),
            );
        }
    }
}

/// S5. In the end a frontier passes the client's writes in its shards, also those that match no query.
pub fn s5_own_writes_are_passed(stream: &Stream, verdict: &mut Verdict) {
    let Some(due) = progress::due_to(stream) else { return };
    for (shard, position) in stream.frontier.iter() {
        let written = stream
            .answered
            .get(shard)
            .filter(|written| position < *written && Some(*written) <= due.get(shard));
        if let Some(written) = written {
            let what = format!("its frontier never passed its own write at {shard}@{written}");
            verdict.add(Promise::S5.broken(what).frontier(&stream.frontier));
        }
    }
}

/// S6. A cut is told as one, has a cause, and brings a whole snapshot that is no older than what the client had.
pub fn s6_explicit_cuts(step: &Step, verdict: &mut Verdict) {
    if let Some(why) = needless_snapshot(step) {
        verdict.add(
            step.breaks(Promise::S6, format!("it got a snapshot that it did not ask for, though {why}")),
        );
    }
    if step.frame.reset.is_none() {
        return;
    }
    for part in step.parts.iter().filter(|part| !part.is_fresh()) {
        verdict
            .add(step.breaks(Promise::S6, format!("a cut has no snapshot for subscription {}", part.id().0)));
    }
    for id in &step.put_off {
        let what = format!("a cut did not wait for the snapshot of subscription {}", id.0);
        verdict.add(step.breaks(Promise::S6, what));
    }
    for had in step.behind(&step.stream.seen) {
        verdict.add(step.breaks(Promise::S6, "a snapshot is older than what the client had").at(had));
    }
}

/// S6. A subscription that has begun fails only if its query is redefined or its result outgrows a limit.
pub fn s6_no_cut_by_failure(stream: &Stream, id: SubscriptionId, code: ErrorCode, verdict: &mut Verdict) {
    verdict.counts.failed_subscriptions += 1;
    if stream.watches.contains_key(&id) && !stream.is_redefined() && code != ErrorCode::Limit {
        let what = format!("subscription {} had begun, and failed as {code:?}", id.0);
        verdict.add(Promise::S6.broken(what).frontier(&stream.frontier));
    }
}

fn needless_snapshot(step: &Step) -> Option<&'static str> {
    let stream = step.stream;
    match step.frame.reset {
        None => {
            let mut renewed =
                step.parts.iter().filter(|part| part.is_fresh() && stream.watches.contains_key(&part.id()));
            renewed.any(|part| !stream.may_replace(part.id())).then_some("it was not told of a cut")
        }
        Some(_)
            if matches!(stream.presented, Presented::Bad | Presented::Outdated) || stream.is_redefined() =>
        {
            None
        }
        Some(Reset::Expired) => {
            (!may_have_expired(step) && !was_late(step)).then_some("all that it lacked was within retention")
        }
        Some(Reset::BadToken) => Some("it presented no bad token"),
        Some(Reset::Redefined) => stream.unreadable.is_empty().then_some("none of its queries was redefined"),
    }
}

/// Whether the run was an overload, and the client had been connected and over a frame behind for long enough to be cut.
/// The time for which it was stalled, or its link was full, does not count.
fn was_late(step: &Step) -> bool {
    let (stream, history) = (step.stream, step.stream.history);
    let Some(mut age) = history.setting.late_after else { return false };
    let ends = stream.stalls.iter().skip(1).map(|(at, _)| *at).chain([step.now]);
    let stalls = stream.stalls.iter().zip(ends).filter(|((_, shards), _)| !shards.is_empty());
    let mut waits = Vec::from_iter(stalls.map(|((from, _), until)| (*from, until)));
    waits.extend(&stream.link_full);
    waits.sort_by_key(|(_, until)| std::cmp::Reverse(*until));
    let mut counted_from = step.now;
    for (from, until) in waits {
        if step.now - until < age {
            age += until.min(counted_from) - from;
            counted_from = counted_from.min(from);
        }
    }
    let missed = stream.frontier.iter().filter_map(|(shard, had)| {
        let timeline = history.timeline(shard)?;
        Some(timeline.edits_between(had, step.end.get(shard).unwrap_or(timeline.last())).len())
    });
    stream.connected_at + age <= step.now
        && lacks_any_older(step, age)
        && missed.sum::<usize>() > history.setting.changes_a_frame
}

/// Whether the client lacked a transaction that was at least so old when the frame came. Closings do not count.
fn lacks_any_older(step: &Step, age: Duration) -> bool {
    step.stream.frontier.iter().any(|(shard, had)| {
        let had = step.stream.history.timeline(shard).map_or(had, |timeline| timeline.past_closings(had));
        is_next_older(step, (shard, had), age)
    })
}

/// Whether the transaction after this position was at least so old when the frame came.
fn is_next_older(step: &Step, (shard, had): (ShardId, Position), age: Duration) -> bool {
    let history = step.stream.history;
    let latest = history.setting.wall(step.now) + history.setting.clock_error;
    let commits = history.timeline(shard).map_or(&[][..], |timeline| &timeline.log.commit_times);
    match commits.get(commits.partition_point(|(last, _)| *last <= had)) {
        Some((_, committed)) => *committed + age <= step.now,
        None => history.time(At { shard, position: had.next() }).is_some_and(|time| time + age <= latest),
    }
}

/// Whether some transaction that the client lacked was older than the retention when the snapshot came.
/// That includes what a joining shard has after the logical timestamp at which it joins.
fn may_have_expired(step: &Step) -> bool {
    let history = step.stream.history;
    let is_old = |had| is_next_older(step, had, history.setting.retention);
    if !history.covers(&step.stream.frontier) || lacks_any_older(step, history.setting.retention) {
        return true;
    }
    joining::joining_shards(step).into_iter().any(|(shard, reached)| {
        history.timeline(shard).is_some_and(|timeline| is_old((shard, timeline.position_by_stamp(reached))))
    })
}

/// S7. A bad token gets a snapshot, of queries that the client could have subscribed to, or nothing.
pub fn s7_bad_tokens(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    if step.stream.presented == Presented::Bad {
        if step.frame.reset.is_none() {
            verdict.add(step.breaks(Promise::S7, "a bad token was taken for a good one"));
        }
        step.report(Promise::S7, flaws, verdict, |flaw| {
            Some(format!("a bad token got wrong rows: {:?}", flaw.kind))
        });
    }
    let is_sound = |id| step.parts.iter().any(|part| part.id() == id && part.watch.lenses.is_some());
    let is_ending = |id| step.frame.ended.contains(&id) && step.stream.unsubscribed.contains(&id);
    for id in step
        .frame
        .sections
        .iter()
        .map(|section| section.subscription)
        .filter(|id| !is_sound(*id) && !is_ending(*id))
    {
        verdict.add(
            step.breaks(Promise::S7, format!("rows came for subscription {}, which it does not have", id.0)),
        );
    }
}
