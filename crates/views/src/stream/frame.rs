//! Makes a stream's next frame.

use super::area::Reach;
use super::cut::Cut;
use super::draft::{Desk, Draft, Suspended, Target};
use super::live::write_live;
use super::partial::{PartialSurvey, SliceClock};
use super::references::NextPlans;
use super::scan::Turn;
use super::shared::SharedLogs;
use super::survey::Survey;
use super::{Lack, Query, Sealer, Stream, Workbench};
use crate::Limits;
use crate::Mirrors;
use smallvec::SmallVec;
use std::time::Duration;
use zonedb_model::feed::Since;
use zonedb_model::order::Rank;
use zonedb_model::{Frontier, ShardId, Stamp, rare};
use zonedb_protocol::{Frame, SubscriptionId};

/// What a connection asks of its stream in one turn.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub feeds: &'a dyn Mirrors,
    pub limits: Limits,
    pub sealer: Sealer<'a>,
    /// About how much work the turn may do.
    pub slice: Duration,
    /// The same, for work that is costly to interrupt. It is no less.
    pub longest_slice: Duration,
    pub with_snapshots: bool,
    /// Make a frame even if it would say only that the frontier has moved.
    pub even_if_empty: bool,
}

impl Request<'_> {
    /// Whether the turn must end even in the middle of work that is costly to interrupt.
    #[inline]
    pub(super) fn is_overdue(&self) -> bool {
        self.feeds.work().spent() >= self.longest_slice
    }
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
    pub fn is_current(&self, feeds: &dyn Mirrors) -> bool {
        let at_head = |(shard, position)| feeds.mirror(shard).is_some_and(|mirror| mirror.head() == position);
        !self.owes_frame
            && self.starting.is_empty()
            && self.suspended.is_none()
            && self.surveying.is_none()
            && self.frontier.iter().all(at_head)
    }

    /// The work of [`Stream::advance`], over every shard of the frontier and every subscription that is starting.
    pub(super) fn advance_as_it_is(
        &mut self,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<Option<Progress>, Lack> {
        let outcome = self.take_turn(request, workbench);
        // The turn that finishes the frame may not be one that wants it even if it is empty.
        self.owes_frame |= request.even_if_empty && matches!(outcome, Ok(None) | Err(Lack::Time));
        outcome
    }

    fn take_turn(&mut self, request: &Request, workbench: &mut Workbench) -> Result<Option<Progress>, Lack> {
        if self.is_unverified {
            self.verify_token(request.feeds)?;
        }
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
        let was_writing = draft.next_live.is_some();
        let written =
            if was_writing { self.write_live_queries(None, &end, draft, &mut desk) } else { Ok(()) };
        if let Err(lack) = written {
            self.suspended = Some(suspended);
            self.discard_draft();
            return Err(lack);
        }
        if draft.next_live.is_none() && (!was_writing || desk.has_time()) {
            draft.proceed(&mut self.live, &mut self.starting, &mut desk);
        }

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

    /// Begins the sections of the live queries that have none yet, until the turn is overdue. `survey` is `None` unless
    /// this turn has made all of it.
    fn write_live_queries<'a>(
        &mut self,
        survey: Option<&Survey<'a>>,
        end: &Cut<'a>,
        draft: &mut Draft,
        desk: &mut Desk<'_, 'a>,
    ) -> Result<(), Lack> {
        let next = draft.next_live.take();
        let first = self.live.partition_point(|query| Some(query.subscription.id) < next);
        for index in first..self.live.len() {
            let query = &self.live[index];
            if index > first && desk.request.is_overdue() {
                (draft.next_live, draft.reads_start) = (Some(query.subscription.id), true);
                break;
            }
            let survey = match survey {
                Some(survey) => survey,
                None => &self.survey_again(query, &draft.next, end, desk.anchors, desk.turn.grid)?,
            };
            write_live(&mut self.live[index], survey, &self.anchors, draft, desk);
        }
        Ok(())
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
        if request.with_snapshots && self.surveying.is_none() && self.goal.is_none() {
            self.thin_sources(request.feeds, request.limits.anchors)?;
        }
        let mut partial = self.surveying.take().map_or_else(
            || {
                let capping = self.begin_capping(request.feeds, changes_max);
                let with_snapshots = request.with_snapshots && self.goal.is_none() && capping.is_none();
                PartialSurvey { with_snapshots, cap: self.goal, changes_max, capping, ..Default::default() }
            },
            |partial| *partial,
        );
        let mut survey = match self.continue_survey(&mut partial, request, &workbench.logs) {
            Err(Lack::Time) => {
                self.surveying = Some(partial.into());
                return Err(Lack::Time);
            }
            Err(lack @ (Lack::Shards(_) | Lack::Past(..)))
                if partial.cap.is_none() && !partial.with_snapshots =>
            {
                let head = |shard| request.feeds.mirror(shard).map(|it| it.history.stamp_at(it.head()));
                self.goal = self.frontier.shards().map(head).try_fold(Stamp(0), |all, it| Some(all.max(it?)));
                return Err(lack);
            }
            survey => survey?,
        };
        if self.has_passed_pivot_untold(&survey) {
            rare!("gateway: a pivot comes after later changes of another shard");
            let frame = Frame {
                frontier: self.frontier.clone(),
                seal: self.seal(request, workbench),
                ended: std::mem::take(&mut self.ended),
                ..Frame::default()
            };
            return Ok(Some(Progress { frame: Some(frame), is_cut_short: true, ..Progress::default() }));
        }
        if self.skips_last_changes(&survey, request.feeds.grid()) {
            rare!("gateway: a frame is forced past a column's change");
            return Err(Lack::Order);
        }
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
        let written =
            self.write_live_queries(survey.is_whole.then_some(&survey), &survey.end, &mut draft, &mut desk);
        if with_snapshots {
            draft.snapshots.extend(self.starting.iter().map(|query| query.subscription.id));
            if written.is_ok() && draft.next_live.is_none() {
                draft.proceed(&mut self.live, &mut self.starting, &mut desk);
            }
        }

        let fewer_changes = self.fewer_changes(&draft, changes_max);
        if written.is_ok() && draft.is_finished() && fewer_changes.is_none() {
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
        written.inspect_err(|_| self.discard_draft())?;
        fewer_changes.map_or(Ok(None), |changes| {
            self.discard_draft();
            self.begin_frame(changes, request, workbench)
        })
    }

    /// Goes on with a survey. The mirrors that a frame lacks if it is cut short must reach back to where it ends.
    fn continue_survey<'a>(
        &self,
        partial: &mut PartialSurvey,
        request: &Request<'a>,
        logs: &SharedLogs,
    ) -> Result<Survey<'a>, Lack> {
        if let Some(capping) = &mut partial.capping {
            self.continue_capping(capping, request, logs, partial.changes_max)?;
            partial.cap = partial.cap.into_iter().chain(capping.cap).min();
            (partial.with_snapshots, partial.capping) =
                (request.with_snapshots && partial.cap.is_none(), None);
        }
        // One anchor is the usual case, and is never worth a second turn.
        partial.clock = SliceClock::new((self.anchor_count() > 1).then_some(request.slice));
        let survey = self.survey(request, partial);
        let Some(cap) = partial.cap else { return survey };
        match survey {
            Ok(Survey { end: Cut { frontier, held_by: Some(late), .. }, .. })
                if self.frontier.iter().all(|(shard, position)| frontier.get(shard) == Some(position)) =>
            {
                Err(Lack::Progress(late))
            }
            Err(Lack::Shards(mut wants)) => {
                for want in wants.iter_mut().filter(|want| want.since.is_none()) {
                    want.since =
                        Some(self.frontier.get(want.shard).map_or(Since::Stamp(cap), Since::Position));
                }
                Err(Lack::Shards(wants))
            }
            survey => survey,
        }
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
        if end.len() != frontier.len() && !self.sources.is_empty() {
            self.settle_sources(request.feeds, &end, &frontier);
        }
        let anchors_travelled = !anchors
            .iter()
            .map(|anchor| anchor.whereabouts)
            .eq(self.anchors.iter().map(|old| old.whereabouts));
        // A followed row's step within its zone is not news by itself, since the query may hide its position.
        let is_news = !sections.is_empty() || has_turned || anchors_travelled || end.len() != frontier.len();
        self.note_untold(request.feeds, &frontier, is_news);
        self.goal = None;
        (self.frontier, self.anchors, self.may_shrink) = (frontier, anchors, may_shrink || draft.may_shrink);
        let has_snapshots = sections.iter().any(|section| section.fresh);
        if has_snapshots {
            let has_section =
                |query: &mut Query| sections.iter().any(|it| it.subscription == query.subscription.id);
            let started = self.starting.extract_if(.., has_section);
            self.live.extend(started.map(|query| super::Query { answered: None, ..query }));
            self.live.sort_by_key(|query| query.subscription.id);
        }
        if !(next.0.is_empty() && cutoffs.is_empty() && self.named.is_empty()) {
            self.take_aims(next, cutoffs, is_cut_short);
        }
        self.remove_all(&too_large);
        if has_snapshots || draft.may_shrink {
            self.drop_unused_anchors();
        }

        let frame = (is_news || self.owes_frame || request.even_if_empty).then(|| {
            let mut left = end;
            left.retain(|shard| !self.frontier.contains(shard));
            left.iter().for_each(|(shard, position)| self.floors.raise(shard, position));
            self.owes_frame = false;
            self.cut.clear();
            let (reset, ended) = (self.reset.take(), std::mem::take(&mut self.ended));
            let seal = self.seal(request, workbench);
            Frame { reset, frontier: self.frontier.clone(), left, seal, sections, ended }
        });
        if self.reset.is_none() {
            for query in std::mem::take(&mut self.behind_reset) {
                self.subscribe(query.subscription, query.plan);
            }
        }
        let is_cut_short = is_cut_short || has_snapshots && self.has_snapshots_ready();
        Progress { frame, is_cut_short, held_by, anchors_travelled, too_large }
    }

    /// Gives the live queries the plans and the cutoffs that a finished frame has found for them.
    fn take_aims(
        &mut self,
        next: NextPlans,
        cutoffs: Vec<(SubscriptionId, usize, Option<Rank>)>,
        is_cut_short: bool,
    ) {
        let index_of =
            |live: &[Query], id| live.binary_search_by_key(&id, |query| query.subscription.id).ok();
        for (id, mut plan) in next.0 {
            plan.selections.iter_mut().flat_map(|it| &mut it.reference).for_each(|it| it.lapsed.clear());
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
        let (awaited, anchors) = (is_cut_short || self.has_snapshots_ready(), &self.anchors);
        self.named
            .retain(|row, _| awaited && anchors.binary_search_by_key(row, |anchor| anchor.row).is_err());
        self.has_old_names = !self.named.is_empty();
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
    Turn { start, before, after, grid: request.feeds.grid() }
}
