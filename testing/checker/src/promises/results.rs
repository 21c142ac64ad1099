//! The results and the frontier after each frame, held against the true state.

use super::flaws::{Caches, Fault, Flaw};
use crate::stream::{Part, Step};
use crate::truth::{Cut, Held, Kind, Reason, Shape};
use crate::{Promise, Verdict, Violation};
use zonedb_model::{Row, RowId, ShardId};
use zonedb_protocol::{At, SubscriptionId};

/// R1. Each result equals its query over the true state, and no change shows anything else on the way.
pub fn r1_true(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::R1, flaws, verdict, |flaw| match &flaw.kind {
        Fault::Absent { .. } => Some("the result lacks this row".into()),
        Fault::Extra => Some("the result should not have this row".into()),
        Fault::Stale(what) => Some(format!("a row is wrong: {what}")),
        Fault::Wrong(what) => Some(format!("a change is wrong: {what}")),
        _ => None,
    });
}

/// R1. The client's own cache is what its frames add up to.
pub fn r1_true_in_cache(caches: &Caches, id: SubscriptionId, rows: &[Row], verdict: &mut Verdict) {
    let Some(cache) = caches.0.get(&id) else { return };
    let wrong = rows
        .iter()
        .find(|row| cache.get(&row.id).is_none_or(|(cells, _)| *cells != row.cells))
        .map(|row| row.id);
    if wrong.is_some() || rows.len() != cache.len() {
        let what = format!(
            "subscription {}: the client holds {} rows that are not the {} it was sent",
            id.0,
            rows.len(),
            cache.len()
        );
        verdict.add(Violation { row: wrong, ..Promise::R1.broken(what) });
    }
}

/// R2. The frontier has every shard that the queries touch, and no row message in it was sent beyond it.
pub fn r2_one_frontier(step: &Step, verdict: &mut Verdict) {
    let (stream, frontier) = (step.stream, &step.frame.frontier);
    if step.frame.reset.is_none() {
        for shard in stream.frontier.shards().filter(|shard| !step.end.contains(*shard)) {
            verdict.add(step.breaks(Promise::R2, format!("it does not say where it left shard {shard}")));
        }
    }
    unmet_dependencies(
        step,
        Promise::R2,
        |reason| matches!(reason, Reason::RowMessage | Reason::Version | Reason::FeedSnapshot),
        verdict,
    );
    let Some(cut) = step.to else { return };
    for part in &step.parts {
        for (row, shard) in touched(step, part).filter(|(_, shard)| !frontier.contains(*shard)) {
            let what =
                format!("subscription {} touches shard {shard}, which the frontier lacks", part.id().0);
            verdict.add(Violation { row, ..step.breaks(Promise::R2, what) });
        }
        let anchors = part
            .watch
            .lenses()
            .iter()
            .zip(&part.query_bindings)
            .flat_map(|(lens, query_binding)| lens.anchors(query_binding));
        for id in anchors.filter(|id| cut.row(*id).is_none() && !is_known_absent(step, part, cut, *id)) {
            verdict.add(
                step.breaks(Promise::R2, "the frontier lacks the shard that holds this row, or its home")
                    .row(id),
            );
        }
    }
}

/// R2. A frame ends at one timestamp: by the final logs, each of its zones has every transaction up to then.
pub fn r2_one_timestamp(step: &Step, verdict: &mut Verdict) {
    let history = step.stream.history;
    if let (Some(had), Some(lacked)) = history.edges_of(&step.end)
        && history.stamp(lacked) <= history.stamp(had)
    {
        let what = format!(
            "it shows {}@{} without {}@{}, which is no later",
            had.shard, had.position, lacked.shard, lacked.position
        );
        verdict.add(step.breaks(Promise::R2, what));
    }
}

/// C4. A query of the rows of an owner that has moved ahead of them reads every shard in which they still are.
pub fn c4_whole_owners(step: &Step, verdict: &mut Verdict) {
    let Some(cut) = step.to.filter(|cut| cut.history.setting.carried_rows.is_some()) else { return };
    let query_bindings =
        step.parts.iter().flat_map(|part| part.watch.lenses().iter().zip(&part.query_bindings));
    for (lens, query_binding) in query_bindings.filter(|(lens, _)| !lens.is_blind()) {
        let Shape::OwnedBy(owner) = lens.shape(query_binding) else { continue };
        if let Some(row) = cut.row(*owner).and_then(|owner| left_behind(cut, &owner)) {
            verdict.add(step.breaks(Promise::C4, "the frontier has its owner's move without it").row(row));
        }
    }
}

/// A row that this owner, which has just arrived, left in a shard that the cut lacks, and that has yet to follow it.
fn left_behind(cut: &Cut, Held { timeline, version }: &Held) -> Option<RowId> {
    let Kind::Arrive(from) = timeline.edit(version.made_by()?).kind else { return None };
    let source = cut.history.timeline(from).filter(|_| !cut.frontier.contains(from))?;
    let envelope = Some((timeline.shard, timeline.reached(from, version.from)));
    let departure = source.versions_of(version.id).find(|it| it.bound() == envelope)?.from;
    let reached = cut.frontier.get(timeline.shard)?;
    let has_followed = |id| timeline.versions_of(id).any(|it| (version.from..=reached).contains(&it.from));
    let left = source.owned_by(version.id).filter(|it| it.is_resident_at(departure));
    left.map(|it| it.id).find(|id| !has_followed(*id))
}

/// The zones of its areas, and the shards of the rows that it followed into this frame.
fn touched<'a>(step: &'a Step, part: &'a Part) -> impl Iterator<Item = (Option<RowId>, ShardId)> {
    let query_bindings =
        part.watch.lenses().iter().zip(&part.query_bindings).filter(|(lens, _)| !lens.is_blind());
    let grid = &step.stream.history.setting.grid;
    let shared = query_bindings.clone().filter(|(lens, _)| lens.is_shared).map(|_| grid.shared_shard());
    let zones = query_bindings
        .flat_map(|(_, query_binding)| query_binding.area.zones(grid))
        .chain(shared)
        .map(|zone| (None, zone));
    let followed = part.debt.iter().filter(|_| !part.is_fresh()).flat_map(|debt| {
        debt.followed.iter().flat_map(|Held { timeline, version }| {
            [Some(timeline.shard), version.bound().map(|(to, _)| to)]
                .into_iter()
                .flatten()
                .map(|shard| (version.id, shard))
        })
    });
    zones.chain(followed.map(|(id, shard)| (Some(id), shard)))
}

/// Whether a frontier at which a row is nowhere to be seen has good reason to say that there is none.
fn is_known_absent(step: &Step, part: &Part, cut: &Cut, id: RowId) -> bool {
    let (history, setting) = (cut.history, &cut.history.setting);
    if !cut.frontier.contains(setting.grid.home(id.key())) {
        return false;
    }
    let happened = |at: At, by| match cut.frontier.get(at.shard) {
        Some(reached) => at.position <= reached,
        None => history.time(at).is_none_or(|time| time <= by),
    };
    // A row that is deleted after the frame's timestamp still exists in it.
    let horizon = history.edges_of(&step.end).1.map(|lacked| history.stamp(lacked));
    let (mut snapshotted, mut births, mut deaths) = (0, 0, 0);
    for Held { timeline, version } in history.life(id) {
        match version.made_by().map(|edit| timeline.edit(edit)) {
            None => snapshotted = 1,
            Some(edit) if edit.before().is_none() && !matches!(edit.kind, Kind::Arrive(_)) => {
                births +=
                    u32::from(happened(timeline.at(edit.position), setting.surely_before(part.watch.asked)));
            }
            Some(_) => {}
        }
        if version.ended_by().is_some_and(|edit| timeline.edit(edit).after().is_none())
            && horizon.is_none_or(|horizon| timeline.stamp(version.until) < horizon)
        {
            deaths +=
                u32::from(happened(timeline.at(version.until), setting.wall(step.now) + setting.clock_error));
        }
    }
    snapshotted + births <= deaths || !history.is_whole()
}

/// R3. No row is added to a result that has it, and no arrival is shown before the row's earlier departures.
pub fn r3_never_twice(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::R3, flaws, verdict, |flaw| {
        (flaw.kind == Fault::Twice).then(|| "the client already has this row".into())
    });
    unmet_dependencies(step, Promise::R3, |reason| matches!(reason, Reason::Arrival(_)), verdict);
}

/// R4. A row is shown while it is in transit, its source stays in the frontier meanwhile, and no release
/// is shown before its arrival.
pub fn r4_never_nowhere(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::R4, flaws, verdict, |flaw| {
        matches!(flaw.kind, Fault::Absent { moving: true } | Fault::Renewed)
            .then(|| "this row blinked".into())
    });
    unmet_dependencies(step, Promise::R4, |reason| matches!(reason, Reason::Release(_)), verdict);
    let Some(end) = step.stream.history.cut(&step.end).filter(|_| !step.frame.left.is_empty()) else {
        return;
    };
    let is_dropped = |held: &&Held| !step.frame.frontier.contains(held.timeline.shard);
    for held in end.transits().iter().filter(is_dropped) {
        let mut aimed =
            step.parts.iter().flat_map(|part| part.watch.lenses().iter().zip(&part.query_bindings));
        if held.version.point().is_some()
            && aimed
                .any(|(lens, query_binding)| lens.matches(query_binding, held.version, held.version.point()))
        {
            let what = "a shard left the frontier while this row was in transit from it";
            verdict.add(step.breaks(Promise::R4, what).row(held.version.id));
        }
    }
}

/// R5. A row's changes come in the order that they happened, in whichever shards.
pub fn r5_forward(step: &Step, flaws: &[Flaw], verdict: &mut Verdict) {
    step.report(Promise::R5, flaws, verdict, |flaw| {
        (flaw.kind == Fault::Backwards).then(|| "this row went back to an older version".into())
    });
}

fn unmet_dependencies(step: &Step, promise: Promise, is_its: impl Fn(Reason) -> bool, verdict: &mut Verdict) {
    for dependency in step.unmet.iter().filter(|dependency| is_its(dependency.reason)) {
        let (since, of) = (dependency.since, dependency.of);
        let what = format!(
            "it shows {}@{} without {}@{}, which that needs for {:?}",
            since.shard, since.position, of.shard, of.position, dependency.reason
        );
        let row =
            if let Reason::Arrival(id) | Reason::Release(id) = dependency.reason { Some(id) } else { None };
        verdict.add(Violation { row, ..step.breaks(promise, what) });
    }
}
