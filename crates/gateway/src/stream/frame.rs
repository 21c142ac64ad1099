//! Makes a stream's next frame.

use super::area::{Lens, Reach, Region};
use super::cut::Cut;
use super::draft::{Desk, Draft, Scans, Suspended, Target};
use super::follow::Anchor;
use super::owned::Owner;
use super::partial::{PartialSurvey, SliceClock};
use super::references::{Keyed, NextPlans};
use super::scan::{Scan, Turn};
use super::section::Section;
use super::survey::{Survey, index_of};
use super::top::Top;
use super::{Lack, Query, Sealer, Stream, Workbench};
use crate::Limits;
use crate::feeds::Feeds;
use crate::mirror::{Event, Kind};
use crate::plan::{Scope, Selection};
use smallvec::SmallVec;
use std::time::Duration;
use zonedb_model::order::Rank;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, FastSet, Frontier, RowId, ShardId, rare};
use zonedb_protocol::{Frame, SubscriptionId};

/// What a connection asks of its stream in one turn.
pub struct Request<'a> {
    pub feeds: &'a Feeds,
    pub limits: &'a Limits,
    pub sealer: Sealer<'a>,
    /// About how much work the turn may do.
    pub slice: Duration,
    pub with_snapshots: bool,
    /// Make a frame even if it would say only that the frontier has moved.
    pub even_if_empty: bool,
}

/// How a stream has moved on.
#[derive(Default)]
pub struct Progress {
    /// `None` if the client would learn nothing but a later frontier.
    pub frame: Option<Frame>,
    /// There was more to send than one frame may hold.
    pub is_cut_short: bool,
    pub held_by: Option<ShardId>,
    pub anchors_travelled: bool,
    /// These have been dropped, since their results are too large.
    pub too_large: Vec<SubscriptionId>,
}

impl Stream {
    /// Whether there is certainly nothing new.
    #[inline]
    pub fn is_current(&self, feeds: &Feeds) -> bool {
        let at_head = |(shard, position)| feeds.mirror(shard).is_some_and(|mirror| mirror.head() == position);
        !self.owes_frame
            && self.starting.is_empty()
            && self.suspended.is_none()
            && self.surveying.is_none()
            && self.frontier.iter().all(at_head)
    }

    /// Does one slice of the work on the next frame. The result is `None` if that frame needs further calls.
    /// On `Err` the stream has not moved.
    pub fn advance(
        &mut self,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<Option<Progress>, Lack> {
        let cuts = self.suspended.as_ref().and_then(|suspended| {
            let end = suspended.end(request.feeds)?;
            let start = match suspended.draft.reads_start {
                true => Cut::exactly(request.feeds, &self.frontier)?,
                false => end.back_to(&Frontier::default()),
            };
            Some((start, end))
        });
        let Some((start, end)) = cuts else {
            self.discard_draft();
            if self.surveying.is_none()
                && let Some(progress) = self.advance_steadily(request, workbench)
            {
                return Ok(Some(progress));
            }
            return self.begin_frame(request.limits.changes_a_frame, request, workbench);
        };
        let mut suspended = self.suspended.take().expect("its end has just been found");
        let Suspended { target, draft, .. } = &mut *suspended;
        let reshaped = reshape(&self.frontier, &end, &target.frontier);
        let turn = turn(&start, &end, reshaped.as_ref(), request);
        let mut desk = Desk { turn, anchors: &target.anchors, request, workbench };
        draft.proceed(&self.live, &mut self.starting, &mut desk);

        let fewer_changes = self.fewer_changes(draft, target.changes_max);
        if draft.is_finished() && fewer_changes.is_none() {
            return Ok(Some(self.finish_frame(suspended.target, suspended.draft, request, workbench)));
        }
        self.suspended = Some(suspended);
        fewer_changes.map_or(Ok(None), |changes| {
            self.discard_draft();
            self.begin_frame(changes, request, workbench)
        })
    }

    /// Forgets the frame that is being written, if there is one.
    pub fn discard_draft(&mut self) {
        let Some(suspended) = self.suspended.take() else { return };
        rare!("gateway: a draft of a frame is discarded");
        for (id, reaches) in suspended.old_reaches {
            if let Some(query) = self.live.iter_mut().find(|query| query.subscription.id == id) {
                query.reaches = reaches;
            }
        }
    }

    fn begin_frame(
        &mut self,
        changes_max: usize,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<Option<Progress>, Lack> {
        let mut partial = self.surveying.take().map_or_else(
            || {
                let cap = self.cap(request.feeds, &workbench.logs, changes_max);
                PartialSurvey {
                    with_snapshots: request.with_snapshots && cap.is_none(),
                    cap,
                    changes_max,
                    ..Default::default()
                }
            },
            |partial| *partial,
        );
        let mut survey = match self.continue_survey(&mut partial, request) {
            Err(Lack::Time) => {
                // The turn that finishes the frame may not be one that wants it even if it is empty.
                self.owes_frame |= request.even_if_empty;
                self.surveying = Some(partial.into());
                return Err(Lack::Time);
            }
            survey => survey?,
        };
        let (is_cut_short, with_snapshots, changes_max) =
            (partial.cap.is_some(), partial.with_snapshots, partial.changes_max);
        if is_cut_short {
            rare!("gateway: a frame is cut short");
        }

        let old_reaches: SmallVec<[Option<Reach>; 8]> =
            self.live.iter().flat_map(|query| query.reaches.iter().copied()).collect();
        let mut draft = Draft::default();
        draft.next = std::mem::take(&mut survey.next);
        let reshaped = reshape(&self.frontier, &survey.end, &survey.frontier);
        let turn = turn(&survey.start, &survey.end, reshaped.as_ref(), request);
        let mut desk = Desk { turn, anchors: &survey.anchors, request, workbench };
        (draft.has_turned, draft.is_reset) =
            (reshaped.is_some() || !draft.next.0.is_empty(), self.reset.is_some());
        for query in &mut self.live {
            write_live(query, &survey, &self.anchors, &mut draft, &mut desk);
        }
        if with_snapshots {
            draft.snapshots.extend(self.starting.iter().map(|query| query.subscription.id));
            draft.proceed(&self.live, &mut self.starting, &mut desk);
        }

        let fewer_changes = self.fewer_changes(&draft, changes_max);
        if draft.is_finished() && fewer_changes.is_none() {
            let target = Target::of(survey, is_cut_short, changes_max);
            return Ok(Some(self.finish_frame(target, draft, request, workbench)));
        }
        let sieves = survey.end.iter().map(|(mirror, _)| mirror.sieve).collect();
        let mut old_reaches = old_reaches.into_iter();
        let of_query =
            |query: &Query| (query.subscription.id, old_reaches.by_ref().take(query.reaches.len()).collect());
        let old_reaches = self.live.iter().map(of_query).collect();
        let target = Target::of(survey, is_cut_short, changes_max);
        self.suspended = Some(Box::new(Suspended { target, draft, sieves, old_reaches }));
        fewer_changes.map_or(Ok(None), |changes| {
            self.discard_draft();
            self.begin_frame(changes, request, workbench)
        })
    }

    /// Goes on with the survey of a frame that is cut short, if `partial` is one, and otherwise or failing that of a whole one.
    fn continue_survey<'a>(
        &self,
        partial: &mut PartialSurvey,
        request: &Request<'a>,
    ) -> Result<Survey<'a>, Lack> {
        let Request { feeds, limits, .. } = *request;
        // One anchor is the usual case, and is never worth a second turn.
        let slice = (self.anchor_count() > 1).then_some(request.slice);
        partial.clock = SliceClock::new(slice);
        if partial.cap.is_some() {
            match self.survey(feeds, limits, partial) {
                Err(Lack::Time) => return Err(Lack::Time),
                // A shard that joins may need more of the others than the cap allows. Then the frame must be long.
                Ok(short)
                    if short.end.frontier != self.frontier && self.may_end_early(&short, feeds, limits) =>
                {
                    return Ok(short);
                }
                _ => {}
            }
            let (with_snapshots, changes_max) = (request.with_snapshots, partial.changes_max);
            *partial = PartialSurvey {
                with_snapshots,
                changes_max,
                clock: SliceClock::new(slice),
                ..Default::default()
            };
        }
        self.survey(feeds, limits, partial)
    }

    /// A lower limit on changes to start again with, if the rows are so large that a live query has outgrown the frame.
    fn fewer_changes(&self, draft: &Draft, changes_max: usize) -> Option<usize> {
        (changes_max > 0 && draft.too_large.iter().any(|id| self.is_live(*id))).then_some(changes_max / 16)
    }

    /// Moves the stream to the end of a finished draft.
    fn finish_frame(
        &mut self,
        target: Target,
        draft: Draft,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Progress {
        let Target { end, frontier, anchors, may_shrink, held_by, is_cut_short, .. } = target;
        let Draft { sections, too_large, has_turned, next, cutoffs, .. } = draft;
        let anchors_travelled = !anchors
            .iter()
            .map(|anchor| anchor.whereabouts)
            .eq(self.anchors.iter().map(|old| old.whereabouts));
        // A followed row's step within its zone is not news by itself, since the query may hide its position.
        let is_news = !sections.is_empty() || has_turned || anchors_travelled || end.len() != frontier.len();
        (self.frontier, self.anchors, self.may_shrink) = (frontier, anchors, may_shrink || draft.may_shrink);
        let has_snapshots = sections.iter().any(|section| section.fresh);
        if has_snapshots {
            let has_section =
                |query: &mut Query| sections.iter().any(|it| it.subscription == query.subscription.id);
            self.live.extend(self.starting.extract_if(.., has_section));
            self.live.sort_by_key(|query| query.subscription.id);
        }
        if !(next.0.is_empty() && cutoffs.is_empty() && self.named.is_empty()) {
            self.take_aims(next, cutoffs);
        }
        too_large.iter().for_each(|id| _ = self.remove(*id));
        if has_snapshots || draft.may_shrink {
            self.drop_unused_anchors();
        }

        let frame = (is_news || self.owes_frame || request.even_if_empty).then(|| {
            let mut left = end;
            left.retain(|shard| !self.frontier.contains(shard));
            left.iter().for_each(|(shard, position)| self.floors.raise(shard, position));
            self.owes_frame = false;
            let (reset, ended) = (self.reset.take(), std::mem::take(&mut self.ended));
            let seal = workbench.shelf.put(request.sealer.seal(self, &mut workbench.bytes));
            Frame { reset, frontier: self.frontier.clone(), left, seal, sections, ended }
        });
        let is_cut_short = is_cut_short || has_snapshots && self.has_snapshots_ready();
        Progress { frame, is_cut_short, held_by, anchors_travelled, too_large }
    }

    /// Gives the live queries the plans and the cutoffs that a finished frame has found for them.
    fn take_aims(&mut self, next: NextPlans, cutoffs: Vec<(SubscriptionId, usize, Option<Rank>)>) {
        let index_of =
            |live: &[Query], id| live.binary_search_by_key(&id, |query| query.subscription.id).ok();
        for (id, plan) in next.0 {
            if let Some(query) = index_of(&self.live, id) {
                self.live[query].plan = plan;
            }
        }
        for (id, selection, cutoff) in cutoffs {
            let Some(query) = index_of(&self.live, id) else { continue };
            if let Some(limit) = &mut self.live[query].plan.selections[selection].limit {
                limit.cutoff = cutoff;
            }
        }
        let (awaited, anchors) = (self.has_snapshots_ready(), &self.anchors);
        self.named
            .retain(|row, _| awaited && anchors.binary_search_by_key(row, |anchor| anchor.row).is_err());
    }
}

/// If the frontier gains or loses shards: the frame's end over its old ones, and over its new ones.
fn reshape<'a>(old: &Frontier, end: &Cut<'a>, new: &Frontier) -> Option<[Cut<'a>; 2]> {
    (old.len() != end.frontier.len() || new.len() != end.frontier.len()).then(|| {
        let mut before = end.frontier.clone();
        before.retain(|shard| old.contains(shard));
        [end.back_to(&before), end.back_to(new)]
    })
}

fn turn<'c, 'a>(
    start: &'c Cut<'a>,
    end: &'c Cut<'a>,
    reshaped: Option<&'c [Cut<'a>; 2]>,
    request: &Request<'c>,
) -> Turn<'c, 'a> {
    let (before, after) = reshaped.map_or((end, end), |[before, after]| (before, after));
    Turn { start, before, after, grid: &request.feeds.world().grid }
}

/// Writes the section of a query that has had its snapshot: its changes, and then the rows that enter and leave.
fn write_live<'a>(
    query: &mut Query,
    survey: &Survey<'a>,
    old_anchors: &[Anchor],
    draft: &mut Draft,
    desk: &mut Desk<'_, 'a>,
) {
    let (Turn { start, before, after, grid }, room) = (desk.turn, draft.room(false, desk.request));
    let is_reshaped = !std::ptr::eq(before, after);
    if query.plan.is_fixed && !is_reshaped {
        let ops = desk.workbench.changes_of_fixed(&query.plan, &survey.start, &survey.end, room, grid);
        return draft.add(query.subscription.id, false, ops, desk.request);
    }

    let mut section = Section::new(&mut desk.workbench.bytes, room);
    let (id, mut reaches) = (query.subscription.id, std::mem::take(&mut query.reaches));
    let selections = query.plan.selections.iter().zip(&draft.next.of(query).selections);
    let mut lenses = SmallVec::<[_; 2]>::new();
    for ((selection, next), reach) in selections.clone().zip(&reaches) {
        let lens = Lens::new(selection, old_anchors, *reach, grid);
        let is_disturbed = match lens {
            Some(lens) => lens.changes(&survey.start, &survey.end, &mut section),
            None => followed_changes(selection, next, survey, old_anchors, &mut section),
        };
        lenses.push((lens, is_disturbed));
    }
    section.end_changes();

    let mut scans = Scans::new();
    for (index, (((selection, next), reach), (old, is_disturbed))) in
        selections.zip(&mut reaches).zip(lenses).enumerate()
    {
        if let Some(old) = old {
            let aim = |reach| Lens::new(selection, &survey.anchors, reach, grid).expect("it is by area");
            let mut new = aim(*reach);
            if let Some(count) =
                selection.nearest().filter(|_| is_disturbed || is_reshaped || new.region != old.region)
            {
                *reach = aim(None).reach_of(count, *reach, after, grid, &mut desk.workbench.near);
                new = aim(*reach);
            }
            let has_turned = is_reshaped || new.region != old.region;
            draft.has_turned |= has_turned;
            match &selection.limit {
                Some(limit) if has_turned || is_disturbed => {
                    scans
                        .push((index, Top::refill(limit, old.region, new.region, FastSet::default()).into()));
                }
                None if has_turned => {
                    scans
                        .extend(Scan::of_turn(old.region, new.region, is_reshaped).map(|scan| (index, scan)));
                }
                _ => {}
            }
        } else if selection.owner() != next.owner() {
            rare!("gateway: a query turns to another owner");
            (draft.may_shrink, draft.reads_start) = (true, true);
            scans.extend(selection.owner().map(|owner| (index, Scan::of_former_owner(selection, owner))));
            scans.extend(next.owner().map(|owner| (index, Scan::of_owner(next, owner))));
        } else if let Some(row) = selection.owner() {
            let (owner, mut lacked) = (Owner { row, selection }, FastSet::default());
            let brought =
                is_reshaped.then(|| owner.brought_in(before, after, survey.belongings_of(selection)));
            for (id, cells) in brought.into_iter().flatten() {
                rare!("gateway: an owned row enters with its shard");
                draft.may_shrink = true;
                if selection.limit.is_some() {
                    lacked.insert(id);
                } else if selection.passes(id, cells) {
                    section.enter(selection, id, cells);
                }
            }
            if let Some(limit) = selection.limit.as_ref().filter(|_| is_disturbed || !lacked.is_empty()) {
                scans.push((index, Top::refill(limit, Region::default(), Region::default(), lacked).into()));
            }
        } else if is_disturbed || !std::ptr::eq(selection, next) {
            let old = Keyed { selection, anchors: old_anchors, cut: start };
            let new = Keyed { selection: next, anchors: &survey.anchors, cut: after };
            draft.cutoffs.push((id, index, new.write(Some(old), &mut section)));
        }
    }
    drop(section);
    query.reaches = reaches;
    draft.scan_if_time(query, scans, desk);
}

/// Notes the changes of a selection by key or by owner, as far as it is still aimed at them when it has become `next`.
/// The survey has already found them. Returns whether a limit must be counted again.
fn followed_changes<'a>(
    selection: &Selection,
    next: &Selection,
    survey: &Survey<'a>,
    old_anchors: &[Anchor],
    section: &mut Section<'a, '_>,
) -> bool {
    let mut is_disturbed = false;
    let mut note = |event: &'a Event, was, is| {
        section.change(selection.columns(event.id), event, was, is);
        is_disturbed |= selection.moves_cutoff(event.id, was, is);
    };
    match &selection.scope {
        Scope::Keys(rows) => {
            let is_kept = |row: &&RowId| {
                matches!(&next.scope, Scope::Keys(kept) if std::ptr::eq(kept, rows) || kept.binary_search(row).is_ok())
                    || Bug::ChangesOutlastAccess.is_planted()
            };
            let events =
                rows.iter().filter(is_kept).flat_map(|row| &survey.paths[index_of(old_anchors, *row)]);
            for event in events.filter(|event| !matches!(event.kind, Kind::Arrive { .. })) {
                let matches =
                    |cells: Option<&Cells>| cells.is_some_and(|cells| selection.passes(event.id, cells));
                note(event, matches(event.old()), matches(event.new.as_ref()));
            }
        }
        Scope::OwnedBy(row) => {
            let owner = Owner { row: *row, selection };
            for &(event, was_followed) in
                survey.belongings_of(selection).iter().flat_map(|belongings| &belongings.changes)
            {
                let matches = |cells: Option<&Cells>| {
                    cells.is_some_and(|cells| owner.owns(cells) && selection.passes(event.id, cells))
                };
                note(event, was_followed && matches(event.old()), matches(event.new.as_ref()));
            }
        }
        Scope::Within { .. } | Scope::Rect(_) => {}
    }
    is_disturbed
}
