//! What came late, or never. Nothing here is judged unless the record's `Setting` says what was due.

use super::answers::stayed;
use crate::calls::CallStory;
use crate::stream::{Step, Stream};
use crate::truth::{Due, Held, History};
use crate::{Outage, Promise, Setting, Verdict, Violation};
use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_model::{Frontier, Moment, Position, RowId, ShardId, Timestamp};
use zonedb_protocol::Answer;

/// How a gateway's reason begins when it has given up on the shard of a call's row.
const CANNOT_COMMIT: &str = "the zone cannot commit now";

/// Transactions of this time or earlier are due, whichever way their writers' clocks were off.
pub fn due(setting: &Setting) -> Option<Timestamp> {
    setting.due.map(|due| setting.surely_before(due))
}

/// How far a client's stream had to get in each shard, if anything is due to it.
pub fn due_to(stream: &Stream) -> Option<Frontier> {
    let wants_more =
        stream.watches.keys().chain(stream.asked.keys()).any(|id| !stream.unsubscribed.contains(id));
    let is_there = !stream.away && stream.fast_since.is_some();
    due(&stream.history.setting).filter(|_| wants_more && is_there).map(|due| stream.history.frontier_at(due))
}

/// L1. In the end every subscription has its snapshot, every change that it covers, and its true centre.
/// That every move lands is checked with the ledger.
pub fn l1_converges(stream: &Stream, verdict: &mut Verdict) {
    let Some(mut end) = due_to(stream) else { return };
    stream.frontier.iter().for_each(|(shard, position)| end.raise(shard, position));
    let mut stuck = |violation: Violation| verdict.add(violation.frontier(&stream.frontier));
    for (id, asked) in &stream.asked {
        if Some(asked.when) < stream.history.setting.due && !stream.unsubscribed.contains(id) {
            stuck(Promise::L1.broken(format!("subscription {} never got its snapshot", id.0)));
        }
    }
    for (watch, debt) in stream.debts(&end) {
        let id = watch.subscription.id.0;
        if let Some(first) = debt.dues.first() {
            let what = format!("subscription {id} went quiet, still owed {} changes", debt.dues.len());
            stuck(Promise::L1.broken(what).row(first.id()).at(first.at()));
        }
        let aimed = watch.lenses().iter().zip(&stream.watches[&watch.subscription.id].1);
        for (row, column) in aimed.clone().flat_map(|(lens, query_binding)| lens.columns_read(query_binding))
        {
            let Some(Held { timeline, version }) = stream.cut.as_ref().and_then(|cut| cut.row(row)) else {
                continue;
            };
            let last = timeline.resident(row, end.get(timeline.shard).unwrap_or_default());
            if last.is_some_and(|last| column.read(&last.cells) != column.read(&version.cells)) {
                stuck(Promise::L1.broken(format!("subscription {id} never followed its column")).row(row));
            }
        }
        for centre in aimed
            .filter_map(|(lens, query_binding)| lens.centre(query_binding))
            .filter_map(|id| stream.cut.as_ref()?.row(id))
        {
            let (timeline, version) = (centre.timeline, centre.version);
            let mut later = timeline.versions_between(
                version.id,
                version.from,
                end.get(timeline.shard).unwrap_or_default(),
            );
            if version.bound().is_none() && later.any(|later| later.place() != version.place()) {
                stuck(
                    Promise::L1
                        .broken(format!("subscription {id} never followed its centre"))
                        .row(version.id),
                );
            }
        }
    }
}

/// L2. Slow clients cost bounded memory.
pub fn l2_bounded_memory(setting: &Setting, verdict: &mut Verdict) {
    if let Some((peak, limit)) = setting.memory_peak_and_limit_bytes.filter(|(peak, limit)| peak > limit) {
        verdict.add(Promise::L2.broken(format!("a server used {peak} bytes, and may use {limit}")));
    }
}

/// How long a client with a good link waited for something, and which shards that rested on.
struct Wait<'a> {
    from: Moment,
    until: Moment,
    touches: &'a dyn Fn(ShardId) -> bool,
}

impl Wait<'_> {
    fn is_long(&self, setting: &Setting) -> bool {
        setting.patience.is_some_and(|patience| self.until - self.from > patience)
    }

    /// The shards that were out meanwhile, or so shortly before that they may not have recovered.
    fn outages<'a>(&'a self, setting: &'a Setting) -> impl Iterator<Item = Option<ShardId>> + 'a {
        let recovery = setting.patience.unwrap_or_default();
        let overlapping = setting
            .outages
            .iter()
            .filter(move |outage| outage.from <= self.until && self.from <= outage.until + recovery);
        overlapping.map(|outage| outage.shard)
    }
}

/// L2. While nothing is out, nobody with a good link waits long, however slow others are.
fn l2_slow_clients(setting: &Setting, wait: &Wait) -> bool {
    !wait.is_long(setting) || wait.outages(setting).next().is_some()
}

/// L3. While a shard or the directory is out, nobody who does not touch it waits long.
fn l3_contained(setting: &Setting, wait: &Wait) -> bool {
    let mut outages = wait.outages(setting).peekable();
    !wait.is_long(setting) || outages.peek().is_none() || outages.flatten().any(wait.touches)
}

fn broken_by(setting: &Setting, wait: &Wait) -> Option<Promise> {
    let kept = [(Promise::L2, l2_slow_clients(setting, wait)), (Promise::L3, l3_contained(setting, wait))];
    kept.into_iter().find(|(_, kept)| !kept).map(|(promise, _)| promise)
}

/// A session's calls to one row run in order (C5), so a call's wait begins no earlier than `turn`, which is when the
/// call before it was acknowledged.
pub fn call_was_prompt(history: &History, call: &CallStory, turn: Option<Moment>, verdict: &mut Verdict) {
    let setting = &history.setting;
    let answered = call.answers.first().map(|(when, _)| *when).or(call.abandoned).or(setting.due);
    let (Some(&from), Some(until), false) = (call.attempts.last(), answered, call.hindered) else { return };
    let from = turn.filter(|turn| *turn <= until).map_or(from, |turn| turn.max(from));
    // Finding a row may mean asking its home, or a shard where it once was.
    let may_know = |shard, row| {
        let has_held =
            history.timeline(shard).is_none_or(|timeline| timeline.versions_of(row).next().is_some());
        has_held || setting.home(row) == shard
    };
    // Each message of an exchange must find its row too, and waits while that row is in transit.
    let hops = call.runs.iter().filter(|run| run.has_asked).flat_map(|run| {
        history.timelines().filter_map(|timeline| timeline.exchange_hops.get(&run.call)).flatten()
    });
    let hops: Vec<_> = hops.collect();
    let touches = |shard| {
        call.row.is_none_or(|row| may_know(shard, row) && !is_within_reach(history, row, from, until))
            || hops.iter().any(|&&(via, row)| via == shard || may_know(shard, row))
    };
    if let Some(promise) = broken_by(setting, &Wait { from, until, touches: &touches }) {
        verdict.add(call.breaks(promise, &format!("waited {:?} for an answer", until - from)));
    }
}

/// L3. A call whose row is within reach is not refused for want of its shard. A gateway that cannot confirm the
/// connection gives another reason. A call that reads a shared table also needs the shared shard while no node has a copy.
pub fn refusal_had_cause(history: &History, call: &CallStory, verdict: &mut Verdict) {
    if let (&[from], [(until, Answer::Refused(error))]) = (&call.attempts[..], &call.answers[..])
        && !call.hindered
        && error.message.starts_with(CANNOT_COMMIT)
        && !(call.reads_shared
            && history.setting.outages_without_copies.iter().any(|it| it.from <= from && *until <= it.until))
        && call.row.is_some_and(|row| is_within_reach(history, row, from, *until))
    {
        verdict.add(call.breaks(Promise::L3, "was refused, though its row was in a running shard"));
    }
}

/// Whether a row rested in a running shard throughout a wait in the middle of an outage. Its home and the shards that it
/// has left are then no excuse.
fn is_within_reach(history: &History, row: RowId, from: Moment, until: Moment) -> bool {
    let setting = &history.setting;
    // The running shards need a while to replace the writers that an outage has taken from them.
    let is_settled = |outage: &Outage| {
        setting.patience.is_some_and(|it| outage.from + it <= from) && until <= outage.until
    };
    let wait = Wait { from, until, touches: &|_| false };
    let is_running = |shard| wait.outages(setting).all(|stopped| stopped != Some(shard));
    // A row that is deleted meanwhile is from then on its home's.
    let rests_in = |shard| [from, until].into_iter().all(|at| stayed(history, row, shard, at, until));
    setting.outages.iter().any(is_settled)
        && history.timelines().any(|timeline| is_running(timeline.shard) && rests_in(timeline.shard))
}

/// An outage of the shared shard excuses only the changes of shared tables, a cut that must bring their rows, and a frame
/// whose zones had used a version that the client lacked before that frame was overdue.
pub fn frame_was_prompt(step: &Step, verdict: &mut Verdict) {
    changes_were_prompt(step, false, verdict);
    changes_were_prompt(step, true, verdict);
}

fn needs_later_version(step: &Step, overdue: Moment) -> bool {
    let (history, mut end) = (step.stream.history, step.end.clone());
    let shared = history.setting.grid.shared_shard();
    let Some(had) = step.stream.frontier.get(shared) else { return false };
    // The version may have come in an earlier frame of the same backlog, which this one must then follow promptly.
    let patience = history.setting.patience.unwrap_or_default();
    let lately = overdue.max(Moment(step.now.0.saturating_sub(patience.as_micros() as u64)));
    end.set(shared, step.stream.position_held(shared, lately).map_or(had, |then| then.min(had)));
    let latest = history.setting.wall(overdue) + history.setting.clock_error;
    let mut dependencies =
        history.unmet_dependencies(&end).filter(|it| it.of.shard == shared && it.since.shard != shared);
    dependencies.any(|dependency| history.time(dependency.since).is_none_or(|used| used <= latest))
}

fn changes_were_prompt(step: &Step, of_shared: bool, verdict: &mut Verdict) {
    let (stream, setting) = (step.stream, &step.stream.history.setting);
    let (Some(patience), Some(fast_since)) = (setting.patience, stream.fast_since) else { return };
    let made = |due: &Due| {
        let time = stream.history.time(due.at())? + setting.clock_error;
        Some(Moment(time.0.saturating_sub(setting.epoch.0)))
            .filter(|made| *made >= fast_since.max(stream.connected_at))
    };
    let dues = step.parts.iter().flat_map(|part| &part.debt).flat_map(|debt| &debt.dues);
    let shared = setting.grid.shared_shard();
    let dues = dues.filter(|due| (due.timeline.shard == shared) == of_shared);
    let Some(from) = dues.filter_map(made).min() else { return };
    // A cut waits for such rows only until the client gives them up, and must then be prompt.
    let is_cut = step.frame.reset.is_some()
        && (step.parts.iter().any(|part| part.watch.lenses().iter().any(|lens| lens.is_shared))
            || stream.gave_up_shared_at.is_some_and(|when| step.now <= when + patience));
    let (mut not_ours, mut counted_to) = (Duration::ZERO, from);
    for &(since, until) in &stream.link_full {
        not_ours += until.min(step.now) - since.max(counted_to);
        counted_to = counted_to.max(until);
    }
    let overdue = from + patience + not_ours;
    // A shard that the queries came to only when the frame was overdue did not make it so. Nor did one of a query that was
    // given up, unless the frame then came promptly.
    let passed = LazyCell::new(|| {
        shards_passed(step, from, step.now.min(overdue + 2 * setting.clock_error), |given_up| {
            step.now <= given_up + patience
        })
    });
    // Frames come in order (S1), so a zone holds up all that is behind a frame that passes it. The rest must follow promptly.
    // Only zones' changes come in the order of time, which shows that the queries came to that zone before this change.
    let held_an_earlier_frame = |shard| {
        let came = stream.last_passed.get(&shard).filter(|_| shard != shared && !of_shared);
        came.is_some_and(|&came| overdue < came && step.now <= came + patience)
    };
    let touches = |shard| {
        (of_shared || is_cut || shard != shared || needs_later_version(step, overdue))
            && (step.end.contains(shard) || stream.frontier.contains(shard) || passed.contains(&shard))
            || held_an_earlier_frame(shard)
    };
    let wait = Wait { from, until: step.now, touches: &touches };
    if step.now > overdue
        && let Some(promise) = broken_by(setting, &wait)
    {
        verdict.add(step.breaks(promise, format!("a change took {:?} to come", step.now - from)));
    } else if step.now > overdue && !of_shared && !knew_of_its_stall(step, &Wait { until: overdue, ..wait }) {
        let what = format!(
            "a change took {:?} to come, and the client was not told of its stall in time",
            step.now - from
        );
        verdict.add(step.breaks(Promise::ST1, what));
    }
}

/// Whether the client was told, during a wait, of a shard that the wait rested on and that was out.
fn knew_of_its_stall(step: &Step, wait: &Wait) -> bool {
    let (stream, setting) = (step.stream, &step.stream.history.setting);
    let is_out = |shard| wait.outages(setting).any(|stopped| stopped == Some(shard));
    // Such a shard still held the stream when the wait ended, even if the late frame no longer rests on it.
    // So did one that a query needed which was given up only later, whatever else then held the frame up.
    let passed = LazyCell::new(|| shards_passed(step, wait.from, wait.until, |_| true));
    let was_held_by = |shard| {
        if shard == setting.grid.shared_shard() {
            step.frame.reset.is_some() && stream.gave_up_shared_at.is_some_and(|when| wait.until <= when)
        } else {
            stream.position_held(shard, wait.until).is_some() || passed.contains(&shard)
        }
    };
    let first = stream.stalls.partition_point(|(told, _)| *told <= wait.from).saturating_sub(1);
    let told = stream.stalls[first..].iter().take_while(|(told, _)| *told <= wait.until);
    told.flat_map(|(_, shards)| shards)
        .any(|&shard| is_out(shard) && ((wait.touches)(shard) || was_held_by(shard)))
}

/// L1. A stall that began during the faults has been called off by the end.
pub fn l1_stalls_end(stream: &Stream, verdict: &mut Verdict) {
    let is_old = |since: &Moment| Some(*since) < stream.history.setting.due;
    if let Some(since) = stream.stalled_since.filter(is_old).filter(|_| due_to(stream).is_some()) {
        let what = format!("it was never told that the stall from {} ms had ended", since.0 / 1000);
        verdict.add(Promise::L1.broken(what).frontier(&stream.frontier));
    }
}

/// The shards that a stream's queries rested on at any time from `from` to `until`, by the logs alone: those that
/// their areas overlapped, and those that their rows were in or bound for. A row's home counts only while it has no row.
/// A query that has ended counts if it outlasted `until`, and `counts` accepts the moment at which it was given up.
fn shards_passed(
    step: &Step,
    from: Moment,
    until: Moment,
    counts: impl Fn(Moment) -> bool,
) -> BTreeSet<ShardId> {
    let (history, setting) = (step.stream.history, &step.stream.history.setting);
    let stamp_at = |when| {
        let stamps = history.timelines().map(|it| it.stamp(it.position_at(setting.surely_before(when))));
        stamps.max().unwrap_or_default()
    };
    let (first, last) = (stamp_at(from), stamp_at(until));
    let later = history.timelines().flat_map(|timeline| {
        let positions = timeline.position_by_stamp(first).next().0..=timeline.position_by_stamp(last).0;
        positions.map(|position| timeline.stamp(Position(position)))
    });
    let stamps: BTreeSet<_> = later.chain([first]).collect();
    let ended = step
        .stream
        .given_up
        .iter()
        .filter(|(when, _)| until <= *when && counts(*when))
        .map(|(_, watch)| watch);
    let watches: Vec<_> = step.parts.iter().map(|part| &part.watch).chain(ended).collect();
    let mut shards = BTreeSet::new();
    for cut in stamps.into_iter().filter_map(|stamp| history.cut(&history.frontier_by_stamp(stamp))) {
        for lens in watches.iter().flat_map(|watch| watch.lenses()) {
            let query_binding = lens.query_binding(&cut);
            shards.extend(query_binding.area.zones(&setting.grid));
            shards.extend(lens.anchors(&query_binding).filter_map(|row| match cut.row(row) {
                Some(held) => Some(held.version.bound().map_or(held.timeline.shard, |(to, _)| to)),
                None => history.is_whole().then(|| setting.home(row)),
            }));
        }
    }
    shards
}
