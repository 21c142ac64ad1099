//! A stream's one operation: advancing within a budget.

use super::closing::has_other_business;
use super::cut::Cut;
use super::draft::{Draft, Terms, has_moved};
use super::kept::{FrontierHash, Kept};
use super::request::Stop;
use super::resolution::Resolution;
use super::wants::merge;
use super::{Query, Request, Stream, Wait, Workbench};
use crate::work::Step;
use crate::{Broken, Mirrors};
use zonedb_format::feed::Since;
use zonedb_model::{Frontier, Position, ShardId, Stamp, rare};
use zonedb_protocol::{Frame, Ops, Reset, Section, SubscriptionId};

/// A frame spans at most this many times its limit on changes of all a shard's changes, whether they concern it or not.
pub(super) const STRIDE_TIMES_LIMIT: usize = 16;
/// Or this many times the shard's rows, if that is more. Reading the past at a frame's end costs in proportion to those.
const STRIDE_TIMES_ROWS: usize = 4;

/// What has come of a turn.
#[expect(clippy::large_enum_variant, reason = "nearly every outcome is a frame")]
pub enum Outcome {
    /// The stream has moved on.
    Frame(Progress),
    /// The next frame needs more time.
    Unfinished,
    /// The stream cannot move on for these reasons. There are none if it only waits for the searches of a reset.
    Wait(Vec<Wait>),
    /// The stream is of no more use, and its client must resume from its token.
    Broken(Broken),
}

/// How a stream has moved on.
#[derive(Default)]
pub struct Progress {
    /// `None` if the client would learn nothing but a later frontier.
    pub frame: Option<Frame>,
    /// Another frame can follow at once.
    pub is_cut_short: bool,
    /// The shared shard, if its lag has kept the frame short.
    pub held_by: Option<ShardId>,
    pub anchors_travelled: bool,
    /// These have been dropped, since their results are too large.
    pub too_large: Vec<SubscriptionId>,
    /// Why the frame has gone without new subscriptions, or without those to shared tables.
    pub waits: Vec<Wait>,
}

/// The work on the next frame that has been done so far.
#[derive(Default)]
pub struct Underway {
    pub terms: Terms,
    pub draft: Option<Draft>,
}

impl Stream {
    /// Whether there is certainly nothing new but closings.
    #[inline]
    pub fn is_current(&self, mirrors: &dyn Mirrors) -> bool {
        let is_at_rest =
            |(shard, position)| mirrors.mirror(shard).is_some_and(|it| it.history.is_at_rest(position));
        !has_other_business(self) && self.frontier.iter().all(is_at_rest)
    }

    /// Whether it has yet to begin its first frame after a token, and may then be parked, by all that is known so far.
    #[inline]
    pub fn has_just_resumed(&self) -> bool {
        self.is_unverified
            && self.underway.is_none()
            && self.awaited.is_none()
            && self.starting.queries.is_empty()
            && self.anchors.len() == 1
            && self.walks()
    }

    /// Cuts the next frame as short as a frame can be.
    pub fn end_next_frame_at_once(&mut self) {
        self.awaited = Some(Box::new(Terms { cap: Some(Stamp(0)), ..Terms::default() }));
    }

    /// Works on the next frame for about the request's budget. The stream moves only with `Outcome::Frame`.
    pub fn advance(&mut self, request: &Request, workbench: &mut Workbench) -> Outcome {
        // A frame that has spent a turn on holding one back would otherwise do so in every turn, and never be made.
        if self.underway.is_none() {
            self.starting.release_snapshots(|zone| !request.mirrors.is_late(zone));
        }
        let mut outcome = self.try_frame(request, workbench);
        if let Some(broken) = request.mirrors.work().take_broken().or(self.broken) {
            return Outcome::Broken(broken);
        }
        if let Outcome::Wait(waits) | Outcome::Frame(Progress { waits, .. }) = &mut outcome {
            waits.extend(self.starting.waits_of_held(request.mirrors));
        }
        outcome
    }

    #[inline]
    fn try_frame(&mut self, request: &Request, workbench: &mut Workbench) -> Outcome {
        let mirrors = request.mirrors;
        let mut waits = self.shared(mirrors).wait().map_or(Vec::new(), |wait| vec![wait]);
        if !waits.is_empty() && self.shared(mirrors).is_needed() {
            // The shared shard comes last, so that it stays the one that the client is told of first.
            waits.splice(..0, waits_beyond_shared_shard(self, request, workbench));
            return Outcome::Wait(waits);
        }
        let mut underway = match self.underway.take() {
            Some(underway) if underway.draft.iter().any(|draft| draft.has_ended_part(self)) => {
                return Outcome::Broken(Broken::NoSuchSubscription);
            }
            Some(underway) => *underway,
            None if self.awaits_snapshots() && !self.starting.choose_snapshots(&self.cut, &self.answered) => {
                return Outcome::Wait(waits);
            }
            None => Underway { terms: self.first_terms(request), draft: None },
        };
        loop {
            let more = match self.work_on(&mut underway, request, workbench) {
                Ok(end) => {
                    return Outcome::Frame(self.finish(&mut underway, &end, waits, request, workbench));
                }
                Err(Stop::Budget) => {
                    // The turn that finishes the frame may not be one that wants it even if it is empty.
                    self.owes_frame |= request.even_if_empty;
                    self.underway = Some(underway.into());
                    return Outcome::Unfinished;
                }
                Err(Stop::Wait(more)) => more,
                Err(_) => unreachable!("the draft begins again after any other stop"),
            };
            let mut terms = std::mem::take(&mut underway).terms;
            if more.iter().any(|wait| matches!(wait, Wait::Migration { .. } | Wait::RowTransfer(_))) {
                self.starting.choose_snapshots_again();
            }
            self.starting.has_met_migration |= matches!(more.last(), Some(Wait::Migration { .. }));
            if let Some(&Wait::Migration { live: live @ Some(_), .. }) = more.last() {
                (self.awaited, self.spans_migration) = (None, live);
                waits.extend(more);
                return Outcome::Wait(waits);
            }
            // A snapshot that cannot be made yet does not hold up the subscriptions that have theirs. But they wait for
            // a prompt closing, or they would be beyond its time whenever it came.
            let is_brief = |wait: &Wait| matches!(wait, Wait::Closing(it) if !it.zones.iter().any(|zone| mirrors.is_late(*zone)));
            if terms.with_snapshots && !self.awaits_snapshots() && !more.iter().all(is_brief) {
                underway.terms.postponed =
                    more.into_iter().filter(|wait| !matches!(wait, Wait::Past(..))).collect();
                continue;
            }
            waits.append(&mut terms.postponed);
            // Followed rows that keep moving could keep a frame waiting for ever new mirrors, so its end is fixed now.
            let is_for_more = |it: &Wait| matches!(it, Wait::Mirrors(_) | Wait::Past(..) | Wait::Rows(_));
            if !terms.with_snapshots && (!terms.joining.is_empty() || more.iter().any(is_for_more)) {
                let head = |shard| mirrors.mirror(shard).map(|it| it.head_stamp());
                let heads = self
                    .shared(mirrors)
                    .readable_frontier()
                    .shards()
                    .map(head)
                    .try_fold(Stamp(0), |all, it| Some(all.max(it?)));
                self.awaited = terms.cap.or(heads).map(|cap| Box::new(Terms { cap: Some(cap), ..terms }));
            }
            waits.extend(more);
            self.return_before_lulls();
            return Outcome::Wait(waits);
        }
    }

    /// A frame that is cut short has no snapshots, so one that must replace a result is as long as it takes.
    fn first_terms(&mut self, request: &Request) -> Terms {
        let awaited = self.awaited.as_deref().cloned().unwrap_or_default();
        self.stride = self.stride.max(request.limits.changes_a_frame);
        let cap = awaited
            .cap
            .into_iter()
            .chain(
                end_of_stride(&self.frontier, self.stride, request)
                    .filter(|_| self.spans_migration.is_none()),
            )
            .min()
            .filter(|_| !self.awaits_snapshots());
        // A shorter frame may not reach the same shards.
        let awaited = if cap.is_some() && cap < awaited.cap { Terms::default() } else { awaited };
        Terms {
            with_snapshots: cap.is_none() && self.starting.choose_snapshots(&self.cut, &self.answered),
            cap,
            ..awaited
        }
    }

    /// Goes on with the draft, and begins it again as often as it must. Returns the end of the finished draft.
    fn work_on<'a>(
        &mut self,
        Underway { terms, draft }: &mut Underway,
        request: &Request<'a>,
        workbench: &mut Workbench,
    ) -> Result<Cut<'a>, Stop> {
        let mirrors = request.mirrors;
        loop {
            let end = match draft.as_ref().and_then(|draft| draft.resume(mirrors)) {
                Some(end) => end,
                None => {
                    self.pass_lulls(mirrors);
                    let start = self.shared(mirrors).readable_frontier();
                    *draft = None;
                    self.verify_token(&start, request)?;
                    if self.awaits_snapshots() && !self.starting.choose_snapshots(&self.cut, &self.answered) {
                        return Err(Stop::Wait(Vec::new()));
                    }
                    terms.sought.retain(|row| self.starting.named_sighting(*row).is_none());
                    if !terms.sought.is_empty() {
                        mirrors.work().add(Step::Change, terms.sought.len());
                        let mut waits = vec![Wait::Rows(terms.sought.clone())];
                        waits.extend(
                            (!terms.joining.is_empty()).then(|| Wait::Mirrors(terms.joining.clone())),
                        );
                        return Err(Stop::Wait(waits));
                    }
                    terms.with_snapshots =
                        terms.with_snapshots && self.starting.choose_snapshots(&self.cut, &self.answered);
                    if terms.with_snapshots {
                        self.starting.note_heads(&self.frontier, &terms.joining, mirrors);
                        self.thin_sources(mirrors, request.limits.anchors)?;
                        // A source that has just been settled may need a later version of the shared tables.
                        if let Some(wait) = self
                            .shared(mirrors)
                            .wait()
                            .filter(|_| !terms.is_trial && self.shared(mirrors).is_needed())
                        {
                            return Err(Stop::Wait(vec![wait]));
                        }
                    }
                    match Draft::begin(self, start, terms, request, workbench, draft) {
                        Err(Stop::HoldBack(id, zone)) => {
                            *terms = self.hold_back(id, zone, mirrors)?;
                            continue;
                        }
                        begun => begun?,
                    }
                }
            };
            let current = draft.as_mut().expect("it has an end");
            let Err(stop) = current.proceed(self, &end, terms, request, workbench) else {
                return Ok(end);
            };
            let ends_too_soon =
                self.spans_migration.is_some() && matches!(stop, Stop::EndAt(_) | Stop::TooLarge);
            match stop {
                Stop::Budget => {
                    current.suspend(&end);
                    return Err(stop);
                }
                Stop::Wait(_) => return Err(stop),
                Stop::Lacks { mut mirrors, rows } => {
                    terms.joining.append(&mut mirrors);
                    merge(&mut terms.joining);
                    terms.sought = rows;
                }
                Stop::HoldBack(id, zone) => *terms = self.hold_back(id, zone, mirrors)?,
                Stop::EndAt(cap) => *terms = Terms { cap: Some(cap), ..Terms::default() },
                Stop::TooLarge => {
                    self.stride /= STRIDE_TIMES_LIMIT;
                    if let Some(cap) = end_of_stride(&self.frontier, self.stride, request)
                        .filter(|cap| terms.cap.is_none_or(|it| *cap < it))
                    {
                        *terms = Terms { cap: Some(cap), ..Terms::default() };
                    }
                }
            }
            if ends_too_soon || terms.cap.is_some() && self.awaits_snapshots() {
                if request.may_drop_results && self.reset.is_none() && self.is_obstructed() {
                    self.drop_obstacles();
                } else {
                    self.reset(Reset::Redefined);
                    *terms = Terms { with_snapshots: true, ..Terms::default() };
                }
            }
            *draft = None;
            request.check_budget()?;
        }
    }

    /// Moves the stream to the end of a finished draft.
    fn finish(
        &mut self,
        underway: &mut Underway,
        end: &Cut,
        mut waits: Vec<Wait>,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Progress {
        let draft = underway.draft.as_mut().expect("it is finished");
        let has_stepped =
            draft.has_stepped || draft.parts.iter().flat_map(|part| &part.walks).any(|walk| walk.has_stepped);
        waits.append(&mut underway.terms.postponed);
        // One that is held back at its start could be followed only by another of its kind.
        let is_cut_short =
            underway.terms.cap.is_some() && (self.awaited.is_some() || has_moved(&draft.start, &draft.end));
        if is_cut_short {
            rare!("gateway: a frame is cut short");
            // The next frame spans as many changes as should give its busiest query the limit.
            let limit = request.limits.changes_a_frame;
            let count = |(shard, after): (_, Position)| {
                let (mirror, upto) = end.at(shard);
                mirror.history.count(after.max(mirror.history.oldest()), upto)
            };
            let spanned = draft.start.iter().map(count).max().unwrap_or_default();
            // A frame reads the changes along a view's whole path, so a view that has moved by its width counts as full.
            let walked = draft.parts.iter().flat_map(|part| &part.walks).filter_map(|walk| {
                let ((from, _), (to, (squared, _))) =
                    walk.base.target.region().circle.zip(walk.binding.target.region().circle)?;
                Some(limit * from.distance_squared(to).isqrt() as usize / (2 * squared.isqrt() as usize + 1))
            });
            let sent = draft.parts.iter().map(|part| part.changes).chain(walked).max().unwrap_or_default();
            self.stride =
                spanned * STRIDE_TIMES_LIMIT * limit / (STRIDE_TIMES_LIMIT * sent).max(limit).max(1);
        }
        let Resolution { mut frontier, anchors, may_shrink } =
            draft.resolution.take().expect("it is finished");
        let mut left = leave_shards(self, request.mirrors, &draft.end, &frontier);
        let stays = |shard| draft.stands_still && shard != request.mirrors.grid().shared_shard();
        // Such a lull may be a run of empty transactions that replicas forget when they restart, so the token must pass it too.
        self.owes_frame |= self.lulled.shards().any(|shard| !stays(shard));
        for (zone, position) in std::mem::take(&mut self.lulled).iter().filter(|(shard, _)| stays(*shard)) {
            if left.contains(zone) { left.set(zone, position) } else { frontier.set(zone, position) }
        }
        let anchors_travelled = anchors.as_ref().is_some_and(|new| {
            !new.iter().map(|anchor| anchor.whereabouts).eq(self.anchors.iter().map(|old| old.whereabouts))
        });
        let is_reshaped = !left.is_empty() || draft.start.len() != draft.end.len();
        self.may_shrink =
            may_shrink || draft.has_lost_part || draft.parts.iter().any(|it| it.may_have_strays);
        if let Some((shared, position)) =
            self.frontier.last().filter(|(shard, _)| !draft.start.contains(*shard))
        {
            rare!("gateway: a stream goes on without the shared shard");
            frontier.set(shared, position);
            self.may_shrink |= !self.live.iter().any(|query| query.plan.is_shared());
        }
        if let Some(anchors) = anchors {
            self.anchors = anchors;
        }
        if draft.has_stepped {
            self.live.move_areas(&self.anchors, request.mirrors.grid());
        }
        let sections = self.take_parts(draft, is_reshaped, workbench);
        workbench.recycle(&mut draft.parts);
        let has_snapshots = sections.iter().any(|section| section.fresh);
        // A followed row's step within its zone is not news by itself, since the query may hide its position.
        let is_news = !sections.is_empty() || has_stepped || is_reshaped || anchors_travelled;
        if has_snapshots || is_reshaped || anchors_travelled {
            self.last_seal.outdate();
        }
        (self.frontier, self.awaited, self.spans_migration) = (frontier, None, None);
        self.starting.has_met_migration = false;
        if underway.terms.with_snapshots {
            self.starting.choose_snapshots_again();
        }
        self.remove_all(&draft.too_large);
        if has_snapshots || draft.has_lost_part {
            self.drop_unused_anchors();
        }
        if !self.starting.named.is_empty()
            && (self.starting.queries.is_empty() || self.starting.named.len() > request.limits.anchors)
        {
            self.starting.named.clear();
        }

        let frame = (is_news || self.owes_frame || request.even_if_empty)
            .then(|| make_frame(self, left, sections, request, workbench));
        if self.reset.is_none() && !self.behind_reset.is_empty() {
            for query in std::mem::take(&mut self.behind_reset) {
                self.subscribe(query.subscription, query.plan);
            }
        }
        let is_cut_short = is_cut_short || has_snapshots && self.starting.has_snapshots_ready();
        Progress {
            frame,
            is_cut_short,
            held_by: draft.held_by,
            anchors_travelled,
            too_large: std::mem::take(&mut draft.too_large),
            waits,
        }
    }

    /// Gives the queries their new bindings, makes those with snapshots live, and returns the frame's sections.
    fn take_parts(
        &mut self,
        draft: &mut Draft,
        is_reshaped: bool,
        workbench: &mut Workbench,
    ) -> Vec<Section> {
        let mut sections = Vec::new();
        for part in &mut draft.parts {
            let place = self.live.partition_point(|query| query.subscription.id < part.id);
            if part.is_snapshot {
                let index = self.starting.queries.iter().position(|query| query.subscription.id == part.id);
                let mut query =
                    self.starting.queries.remove(index.expect("a draft has no ended subscription"));
                self.starting.made_at.remove(&part.id);
                workbench.share_projections(&mut query.plan);
                self.live.retain(|listener| listener.subscription.id != part.id);
                self.live.insert(place, Query { answered: None, ..query });
            }
            for (binding, walk) in self.live[place].bindings.iter_mut().zip(&mut part.walks) {
                if !binding.has_token_state_of(&walk.binding) {
                    (self.last_seal.sealed_with, self.last_seal.query_state) = (None, None);
                }
                std::mem::swap(binding, &mut walk.binding);
            }
            let Query { bands, bindings, is_listener, .. } = &mut self.live[place];
            for (index, walk) in part.walks.iter_mut().enumerate() {
                // The rim of a selection that has no centre describes no place.
                let is_kept = !is_reshaped && bindings[index].target.region().circle.is_some();
                if let Some(band) = walk.band.take_if(|band| is_kept && band.rim().is_some()) {
                    bands.resize_with(bands.len().max(index + 1), Default::default);
                    bands[index].set(Kept::new(band, FrontierHash::of(draft.end.iter())));
                }
            }
            let ops = Ops(std::mem::take(&mut part.ops));
            let ops = if *is_listener { ops.only_events() } else { ops };
            if part.is_snapshot || !ops.0.is_empty() {
                sections.push(Section { subscription: part.id, fresh: part.is_snapshot, ops });
            }
        }
        sections
    }

    /// Fails unless history reaches back to `start`.
    pub(super) fn check_mirrors(&self, start: &Frontier, mirrors: &dyn Mirrors) -> Result<(), Wait> {
        for (shard, position) in start.iter() {
            let Some(mirror) = mirrors.mirror(shard) else {
                return Err(Wait::Mirrors(self.wants(start, mirrors.grid()).collect()));
            };
            if position < mirror.history.oldest() {
                return Err(Wait::Past(shard, Since::Position(position)));
            }
        }
        Ok(())
    }
}

/// What else the snapshots of a stalled stream will wait for. Its client must hear of a stopped zone too, and would
/// otherwise wait for another second once the shared shard no longer holds it up (ST1).
#[cold]
fn waits_beyond_shared_shard(stream: &mut Stream, request: &Request, workbench: &mut Workbench) -> Vec<Wait> {
    if !stream.starting.is_stalled || !stream.frontier.is_empty() {
        return Vec::new();
    }
    let terms = Terms { with_snapshots: true, is_trial: true, ..Terms::default() };
    let stop = stream.work_on(&mut Underway { terms, draft: None }, request, workbench).err();
    stream.discard_work();
    let waits = if let Some(Stop::Wait(waits)) = stop { waits } else { Vec::new() };
    waits.into_iter().filter(|wait| matches!(wait, Wait::Mirrors(_) | Wait::Closing(_))).collect()
}

/// Returns where a frame ends in the shards that its `next` frontier lacks.
#[inline]
pub(super) fn leave_shards(
    stream: &mut Stream,
    mirrors: &dyn Mirrors,
    end: &Frontier,
    next: &Frontier,
) -> Frontier {
    if next.len() == end.len() {
        return Frontier::default();
    }
    if !stream.sources.is_empty() {
        stream.settle_sources(mirrors, end, next);
    }
    end.iter().filter(|(shard, _)| !next.contains(*shard)).collect()
}

/// The frame that ends where a stream now is.
#[inline]
pub(super) fn make_frame(
    stream: &mut Stream,
    left: Frontier,
    mut sections: Vec<Section>,
    request: &Request,
    workbench: &mut Workbench,
) -> Frame {
    left.iter().for_each(|(shard, position)| stream.floors.raise(shard, position));
    stream.owes_frame = false;
    stream.cut.clear();
    let (reset, ended) = (stream.reset.take(), stream.take_ended(&mut sections));
    let seal = stream.seal(request, workbench);
    Frame { reset, frontier: stream.frontier.clone(), left, seal, sections, ended }
}

/// The timestamp of the first change beyond the stride in any shard, if there is one.
fn end_of_stride(frontier: &Frontier, stride: usize, request: &Request) -> Option<Stamp> {
    let ends = frontier.iter().filter_map(|(shard, after)| {
        let mirror =
            request.mirrors.mirror(shard).filter(|it| (it.history.oldest()..it.head()).contains(&after))?;
        let most =
            (STRIDE_TIMES_LIMIT * request.limits.changes_a_frame).max(STRIDE_TIMES_ROWS * mirror.row_count());
        // No frame passes half a change of the shared tables, so that must not limit the zones.
        let is_shared = shard == request.mirrors.grid().shared_shard();
        let upto = if is_shared { mirror.whole_near(mirror.head(), after)? } else { mirror.head() };
        mirror.history.stamp_beyond(after, upto, stride.min(most))
    });
    ends.min()
}
