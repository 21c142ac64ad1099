//! The frames in which a query is aimed anew: its centre moves, a column names something else, or its owner leaves.
//!
//! A frame's changes are owed as its queries were aimed at its start. That is right only if the frame ends before
//! any change that a later aim would have matched otherwise, which is what this checks.

use crate::stream::{Part, Step};
use crate::truth::{Aim, Cut, Debt, Edit, Held, Lens, Middle, Shape, Timeline};
use crate::{Promise, Verdict, Violation};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::{Position, RowId, ShardId, Stamp, Value};

/// A change of a row that aims a query, and the aim from then on.
struct Pivot<'h> {
    timeline: &'h Timeline,
    position: Position,
    aim: Aim,
}

impl Pivot<'_> {
    fn stamp(&self) -> Stamp {
        self.timeline.stamp(self.position)
    }
}

/// S2 and R7. Each change within a frame is matched as its query was aimed at that change's logical timestamp.
pub fn s2_as_aimed_then(step: &Step, verdict: &mut Verdict) {
    let stream = step.stream;
    let is_judged = step.frame.reset.is_none() && stream.history.covers(&step.end);
    let Some(from) = stream.cut.as_ref().filter(|_| is_judged) else { return };
    for part in step.parts.iter().filter(|part| !part.is_fresh()) {
        let aims = stream.watches.get(&part.id()).map_or(&[][..], |(_, aims)| aims);
        for (lens, aim) in part.watch.lenses().iter().zip(aims).filter(|(lens, _)| !lens.is_blind()) {
            let frame = Frame { step, part, from, lens, aim };
            let pivots = frame.pivots();
            let ends = pivots.iter().skip(1).map(Pivot::stamp).chain([Stamp(u64::MAX)]);
            let flaw = pivots.iter().zip(ends).find_map(|(pivot, until)| frame.flaw(pivot, until));
            flaw.into_iter().for_each(|violation| verdict.add(violation));
        }
    }
}

/// S6. Whether the client's next frame is forced past a column's change, and so cannot bring an earlier change of
/// something that the column then stops naming. If the column came to name that only in the same frame, the gateway
/// has not followed it, and must assume such a change.
pub fn is_ahead_of_a_column(step: &Step) -> bool {
    let (stream, history) = (step.stream, step.stream.history);
    let Some(from) = &stream.cut else { return false };
    let stamps = stream.seen.iter().filter_map(|(shard, at)| Some(history.timeline(shard)?.stamp(at)));
    let latest = stamps.max().unwrap_or_default();
    let joining = joining_shards(step);
    // A shard cannot join below where the client has seen it, nor below what the others need of it already.
    let is_forced_past = |change: Stamp| {
        let joined = joining.iter().filter(|(_, since)| **since <= latest);
        joined.filter_map(|(shard, _)| history.timeline(*shard)).any(|timeline| {
            let before = timeline.position_by_stamp(Stamp(change.0.saturating_sub(1)));
            let mut frontier = stream.frontier.clone();
            frontier.set(timeline.shard, before);
            stream.seen.get(timeline.shard).is_some_and(|floor| before < floor)
                || history.unmet_needs(&frontier).any(|need| need.of.shard == timeline.shard)
        })
    };
    let mut aimed = stream.watches.values().flat_map(|(watch, aims)| watch.lenses().iter().zip(aims));
    aimed.any(|(lens, aim)| {
        let later_aims = later_aims(from, lens, aim, latest);
        let is_lost = |timeline: &Timeline, edit: &Edit| {
            let is_seen = |aim| sees(lens, aim, timeline, edit) != [false; 2];
            let dropped = later_aims.iter().find(|(_, aim)| !is_seen(aim)).map(|(stamp, _)| *stamp);
            is_seen(aim) && dropped.is_some_and(|it| timeline.stamp(edit.position) < it && is_forced_past(it))
        };
        let (mut before, mut gained) = (BTreeSet::from_iter(aim.named_rows()), BTreeSet::new());
        let names_in_passing = later_aims.iter().any(|(stamp, aim)| {
            let named = BTreeSet::from_iter(aim.named_rows());
            let drops_one = gained.extract_if(.., |row| !named.contains(row)).count() > 0;
            gained.extend(named.difference(&before).copied());
            before = named;
            drops_one && is_forced_past(*stamp)
        });
        names_in_passing
            || !later_aims.is_empty()
                && from.shards().iter().any(|&(timeline, after)| {
                    let lacked = timeline.edits_between(after, after.max(timeline.position_by_stamp(latest)));
                    lacked.into_iter().any(|index| is_lost(timeline, timeline.edit(index)))
                })
    })
}

/// A select's aim after each change that the client lacks of a row whose column it reads, up to `latest`, in order.
fn later_aims(from: &Cut, lens: &Lens, aim: &Aim, latest: Stamp) -> Vec<(Stamp, Aim)> {
    let history = from.history;
    let mut stamps = BTreeSet::new();
    for (id, _) in lens.columns_read(aim) {
        let since = from.row(id).map(|it| it.stamp()).unwrap_or_default();
        for it in history.life(id).into_iter().filter(|it| it.stamp() >= since) {
            let end = it.version.ended_by().map(|edit| it.timeline.edit(edit).position);
            let lacked = [it.version.from].into_iter().chain(end);
            let lacked = lacked.filter(|at| from.frontier.get(it.timeline.shard).is_none_or(|had| had < *at));
            stamps.extend(lacked.map(|at| it.timeline.stamp(at)).filter(|stamp| *stamp <= latest));
        }
    }
    stamps.into_iter().filter_map(|stamp| Some((stamp, aim_at(from, lens, stamp)?))).collect()
}

/// A select's aim at a logical timestamp, with no shard earlier than the client has it.
fn aim_at(from: &Cut, lens: &Lens, stamp: Stamp) -> Option<Aim> {
    let mut frontier = from.history.frontier_by_stamp(stamp);
    from.frontier.iter().for_each(|(shard, position)| frontier.raise(shard, position));
    Some(lens.aim(&from.history.cut(&frontier)?))
}

/// S6. The shards that join the client's frontier by what has committed before this frame, each with the logical
/// timestamp of the change that brings it in.
pub fn joining_shards(step: &Step) -> BTreeMap<ShardId, Stamp> {
    let (stream, history) = (step.stream, step.stream.history);
    let grid = &history.setting.grid;
    let mut shards = BTreeMap::new();
    let Some(from) = &stream.cut else { return shards };
    let lacked = from.shards().iter().filter(|(timeline, had)| *had < timeline.last());
    let Some(first) = lacked.map(|(timeline, had)| timeline.stamp(had.next())).min() else { return shards };
    let has_committed = |timeline: &Timeline, position| {
        let commits = &timeline.log.commit_times;
        let commit = commits.get(commits.partition_point(|(last, _)| *last < position));
        commit.is_none_or(|(_, committed)| *committed <= step.now)
    };
    let stands_after = |Held { timeline, version }: Held, since| {
        version.ended_by().is_none_or(|edit| timeline.stamp(timeline.edit(edit).position) >= since)
            && has_committed(timeline, version.from)
    };
    let places = |it: Held| it.version.bound().map(|(to, _)| to).into_iter().chain([it.timeline.shard]);
    let mut join = |shard, stamp: Stamp| {
        if !stream.frontier.contains(shard) {
            shards.entry(shard).and_modify(|it: &mut Stamp| *it = stamp.min(*it)).or_insert(stamp);
        }
    };
    for (lens, start) in stream.watches.values().flat_map(|(watch, aims)| watch.lenses().iter().zip(aims)) {
        let (mut rows, mut owners) = (BTreeSet::new(), BTreeSet::new());
        let mut aims = BTreeMap::from([(Stamp(0), start.clone())]);
        while let Some((aimed, aim)) = aims.pop_first() {
            let since = aimed.max(first);
            for id in lens.anchors(&aim).filter(|id| rows.insert(*id)) {
                // A row that a column has come to name is traced back from where it is now, by way of its home.
                let is_traced = aimed > Stamp(0);
                if is_traced {
                    join(grid.home(id.key()), since);
                }
                let had = from.row(id).filter(|_| !is_traced).map(|it| it.stamp()).unwrap_or_default();
                let is_read = lens.columns_read(&aim).any(|(row, _)| row == id);
                for it in
                    history.life(id).into_iter().filter(|it| it.stamp() >= had && stands_after(*it, since))
                {
                    let stamp = it.stamp().max(since);
                    places(it).for_each(|shard| join(shard, if is_traced { since } else { stamp }));
                    let zones = lens.centred_on(it.version.point()).area.zones(grid);
                    zones.into_iter().for_each(|zone| join(zone, stamp));
                    let end = it.version.ended_by().map(|edit| it.timeline.edit(edit));
                    if let Some(deletion) =
                        end.filter(|edit| edit.after().is_none() && it.version.bound().is_none())
                        && has_committed(it.timeline, deletion.position)
                    {
                        join(grid.home(id.key()), it.timeline.stamp(deletion.position));
                    }
                    if is_read {
                        aims.extend(aim_at(from, lens, stamp).map(|aim| (stamp, aim)));
                    }
                }
            }
            if let Shape::OwnedBy(owner) = *lens.shape(&aim)
                && owners.insert(owner)
            {
                let owned = history.timelines().flat_map(|timeline| {
                    timeline.owned_by(owner).map(move |version| Held { timeline, version })
                });
                for it in owned.filter(|it| stands_after(*it, since)) {
                    places(it).for_each(|shard| join(shard, it.stamp().max(since)));
                }
            }
        }
    }
    shards
}

/// Whether an edit's old and new values are within an aim's scope, whatever a limit or a nearest K leaves of it.
fn sees(lens: &Lens, aim: &Aim, timeline: &Timeline, edit: &Edit) -> [bool; 2] {
    let [old, new] = edit.points();
    [(edit.before(), old), (edit.after(), new)].map(|(version, point)| {
        version.is_some_and(|version| lens.is_in_scope(aim, timeline.version(version), point))
    })
}

/// An edit, and what went wrong with it.
type Flaw<'h> = (&'h Timeline, &'h Edit, &'static str);

/// The keys that a column's value names, in whatever order.
fn keys(value: Value) -> BTreeSet<i64> {
    let values = if let Value::List(values) = value { values } else { vec![value] };
    values.iter().filter_map(Value::as_int).collect()
}

/// One frame of one select, with its aim at the start.
struct Frame<'f, 'h> {
    step: &'f Step<'f, 'h>,
    part: &'f Part<'f, 'h>,
    from: &'f Cut<'h>,
    lens: &'f Lens,
    aim: &'f Aim,
}

impl<'h> Frame<'_, 'h> {
    /// A row's edits within the frame, in the order that they happened.
    fn edits_of(&self, id: RowId) -> Vec<(&'h Timeline, &'h Edit)> {
        let mut edits = Vec::new();
        for (timeline, after, last) in self.spans() {
            let versions = timeline.resident(id, after).into_iter();
            let versions = versions.chain(timeline.versions_between(id, after, last));
            let all =
                versions.flat_map(|it| [it.made_by(), it.ended_by()]).flatten().map(|it| timeline.edit(it));
            let within = all.filter(|edit| after < edit.position && edit.position <= last);
            edits.extend(within.map(|edit| (timeline, edit)));
        }
        edits.sort_by_key(|(timeline, edit)| timeline.stamp(edit.position));
        edits.dedup_by_key(|(timeline, edit)| timeline.at(edit.position));
        edits
    }

    /// The positions that the frame passes in the shards of its start: after the first, up to the second.
    fn spans(&self) -> impl Iterator<Item = (&'h Timeline, Position, Position)> {
        let last = |timeline: &Timeline| self.step.end.get(timeline.shard).unwrap_or_default();
        self.from.shards().iter().map(move |&(timeline, after)| (timeline, after, last(timeline)))
    }

    /// Every step of a centre. Or else the first change of a column, or the owner's departure or deletion.
    fn pivots(&self) -> Vec<Pivot<'h>> {
        if let Shape::Around { centre: Middle::Row(id), .. } = self.lens.shape {
            let steps = self.edits_of(id).into_iter().map(|(timeline, edit)| Pivot {
                timeline,
                position: edit.position,
                aim: self.lens.centred_on(edit.points()[1]),
            });
            return steps.collect();
        }
        let mut changes = Vec::new();
        for (id, column) in self.lens.columns_read(self.aim) {
            changes.extend(self.edits_of(id).into_iter().find(|(timeline, edit)| {
                let [old, new] = [edit.before(), edit.after()]
                    .map(|version| version.map(|it| keys(column.read(&timeline.version(it).cells))));
                old.unwrap_or_default() != new.unwrap_or_default() && !edit.is_arrival()
            }));
        }
        if let Shape::OwnedBy(owner) = self.lens.shape(self.aim) {
            changes.extend(self.edits_of(*owner).into_iter().find(|(timeline, edit)| {
                edit.after().is_none_or(|version| timeline.version(version).bound().is_some())
            }));
        }
        let first = changes.into_iter().min_by_key(|(timeline, edit)| timeline.stamp(edit.position));
        let pivot = first.and_then(|(timeline, edit)| {
            let history = self.from.history;
            let mut then = history.frontier_by_stamp(timeline.stamp(edit.position));
            for (timeline, after, last) in self.spans() {
                then.set(timeline.shard, then.get(timeline.shard).unwrap_or(after).min(last).max(after));
            }
            Some(Pivot { timeline, position: edit.position, aim: self.lens.aim(&history.cut(&then)?) })
        });
        pivot.into_iter().collect()
    }

    /// The first edit that is wrongly sent or left out, up to the stamp of the next pivot.
    fn flaw(&self, pivot: &Pivot, until: Stamp) -> Option<Violation> {
        let (history, seen) = (self.from.history, &self.step.stream.seen);
        let joined = self.step.end.iter().filter(|(shard, _)| !self.from.frontier.contains(*shard));
        let joined: Vec<_> =
            joined.filter_map(|(shard, last)| Some((history.timeline(shard)?, last))).collect();
        // A shard cannot join below where the client has seen it, nor below what the others need of it already.
        let floors = joined.iter().filter_map(|(it, _)| Some(it.stamp(seen.get(it.shard)?)));
        let starts =
            self.spans().map(|(timeline, after, _)| timeline.stamp(after)).filter(|_| !joined.is_empty());
        let span = (floors.chain(starts).fold(pivot.stamp(), Stamp::max), until);
        let flaw = self.flaw_in_start(pivot, span).or_else(|| self.flaw_before(pivot));
        let flaw = flaw.or_else(|| joined.iter().find_map(|it| self.flaw_in_joined(pivot, span, *it)));
        flaw.map(|(timeline, edit, what)| {
            let promise = if self.lens.reads_a_column() { Promise::R7 } else { Promise::S2 };
            let (id, at) = (self.part.id().0, pivot.timeline.at(pivot.position));
            let what =
                format!("subscription {id} was aimed anew at {}@{}, and {what}", at.shard, at.position);
            self.step.breaks(promise, what).row(edit.id).at(timeline.at(edit.position))
        })
    }

    fn flaw_in_start(&self, pivot: &Pivot, (since, until): (Stamp, Stamp)) -> Option<Flaw<'h>> {
        self.spans().find_map(|(timeline, after, last)| {
            let after = after.max(timeline.position_by_stamp(since));
            let edits = timeline.edits_between(after, last.min(timeline.position_by_stamp(until)));
            let differs = |edit: &&Edit| {
                sees(self.lens, self.aim, timeline, edit) != sees(self.lens, &pivot.aim, timeline, edit)
            };
            let edit = edits.map(|index| timeline.edit(index)).find(differs)?;
            Some((timeline, edit, "a later change was matched as it was aimed before"))
        })
    }

    /// What a column named gets its last changes in the frame before the column's own.
    fn flaw_before(&self, pivot: &Pivot) -> Option<Flaw<'h>> {
        let mut whole = Debt::default();
        self.lens
            .reads_a_column()
            .then(|| whole.add(self.lens, self.aim, None, self.from, &self.step.end))?;
        let earlier = whole.dues.iter().filter(|due| self.from.history.stamp(due.at()) < pivot.stamp());
        let due = earlier.into_iter().find(|due| !self.is_owed(due.timeline, due.edit))?;
        Some((due.timeline, due.timeline.edit(due.edit), "an earlier change of what it named was left out"))
    }

    fn is_owed(&self, timeline: &Timeline, edit: u32) -> bool {
        let mut dues = self.part.debt.iter().flat_map(|debt| &debt.dues);
        dues.any(|due| due.edit == edit && due.timeline.shard == timeline.shard)
    }

    fn flaw_in_joined(
        &self,
        pivot: &Pivot,
        (since, until): (Stamp, Stamp),
        (timeline, last): (&'h Timeline, Position),
    ) -> Option<Flaw<'h>> {
        let (stream, is_area) = (self.step.stream, matches!(self.lens.shape, Shape::Around { .. }));
        if is_area && !pivot.aim.area.zones(&stream.history.setting.grid).contains(&timeline.shard) {
            return None;
        }
        let after = timeline.position_by_stamp(since);
        let missed =
            timeline.edits_between(after, last.min(timeline.position_by_stamp(until))).find(|index| {
                sees(self.lens, &pivot.aim, timeline, timeline.edit(*index)) != [false; 2]
                    && !self.is_owed(timeline, *index)
            });
        missed.map(|index| {
            (timeline, timeline.edit(index), "a shard joined beyond a later change that matches")
        })
    }
}
