//! Works out where a frame ends, where the anchors are by then, and which shards the queries touch there.

use super::area::Lens;
use super::by_row::ChangesByRow;
use super::cut::Cut;
use super::follow::{Anchor, Trace, Whereabouts, point_of};
use super::owned::{Belongings, Owner};
use super::partial::{Attempt, Owners, PartialSurvey, SliceClock};
use super::references::NextPlans;
use super::wants::Reads;
use super::{Lack, Query, Request, Search, Stream};
use crate::mirror::{Clue, Event, Mark};
use crate::plan::{Plan, Selection};
use crate::work::Step;
use crate::{Mirrors, Want};
use smallvec::SmallVec;
use std::ops::ControlFlow;
use zonedb_model::feed::Since;
use zonedb_model::planted::Bug;
use zonedb_model::{FastSet, Frontier, Grid, Place, Position, RowId, ShardId, Sieve, Stamp, rare};

/// Up to this many anchors' changes are looked for one anchor at a time. For more, one pass over the frame is quicker.
const FOLLOWED_SINGLY: usize = 8;

/// An anchor's changes within a frame.
type Path<'a> = SmallVec<[&'a Event; 2]>;

pub struct Survey<'a> {
    /// The stream's frontier.
    pub start: Cut<'a>,
    /// Over every shard that the frame reads.
    pub end: Cut<'a>,
    /// The stream's next frontier: `end`, less the shards that it no longer needs.
    pub frontier: Frontier,
    /// Whether that has a shard only for the sake of a row in transit, or of one that is apart from its owner.
    pub may_shrink: bool,
    pub anchors: SmallVec<[Anchor; 1]>,
    /// One for each of the stream's old anchors.
    pub paths: SmallVec<[Path<'a>; 1]>,
    /// For the selections by owner to which anything happened.
    pub belongings: Vec<(*const Selection, Belongings<'a>)>,
    /// Whether it has all of those. The ones that an earlier turn found are not kept.
    pub is_whole: bool,
    pub next: NextPlans,
    /// The stamp at which the frame was cut short, if it was.
    pub cap: Option<Stamp>,
}

pub fn index_of(anchors: &[Anchor], row: RowId) -> usize {
    anchors.binary_search_by_key(&row, |anchor| anchor.row).expect("a query's anchors are its stream's")
}

impl Stream {
    /// Goes on with a survey. After `Lack::Time` it may be called again with the same `partial`, as long as the stream
    /// has not changed.
    pub(super) fn survey<'a>(
        &self,
        request: &Request<'a>,
        partial: &mut PartialSurvey,
    ) -> Result<Survey<'a>, Lack> {
        let feeds = request.feeds;
        if !partial.has_searches {
            self.join_found_shards(partial, feeds)?;
        }
        self.check_mirrors(feeds)?;
        loop {
            let PartialSurvey { with_snapshots, cap, clock, lowest, joining, joined, attempt, .. } = partial;
            let reach =
                |lowest: &Frontier| cap.map(|cap| cap.max(self.stamp_of_claimed_floors(feeds, lowest)));
            let resumed = attempt.as_ref().filter(|it| it.reach == reach(lowest)).and_then(
                |Attempt { end: (frontier, held_by), .. }| {
                    Cut::exactly(feeds, frontier).map(|cut| cut.held_back_by(*held_by))
                },
            );
            let end = match resumed {
                Some(end) => end,
                None => {
                    *attempt = None;
                    clock.admit(feeds.work(), 2 * lowest.len())?;
                    // Those that have joined are asked for too, or their mirrors would be dropped while the rest come.
                    if !joining.iter().all(|want| feeds.has(want)) {
                        return Err(Lack::Shards(std::mem::take(joining)));
                    }
                    for &Want { shard, .. } in &joining[std::mem::replace(joined, joining.len())..] {
                        // One that is in the frontier only has a wider mirror. No floor may take it beyond the cap (R7).
                        if cap.is_none() || !self.frontier.contains(shard) {
                            lowest.raise(shard, self.floors.get(shard).unwrap_or_default());
                        }
                    }
                    if *with_snapshots {
                        // Only a snapshot of a shared table can show a write to one.
                        let reads_shared = self.starting.iter().any(|query| query.plan.is_shared());
                        let counts = |shard| reads_shared || shard != feeds.grid().shared_shard();
                        let answered =
                            self.answered.iter().filter(|(it, _)| lowest.contains(*it) && counts(*it));
                        answered
                            .collect::<Vec<_>>()
                            .into_iter()
                            .for_each(|(shard, at)| lowest.raise(shard, at));
                    }
                    feeds.work().add(Step::Lookup, lowest.len());
                    cap.map_or(Ok(()), |cap| self.check_past_of_joining(feeds, lowest, cap))?;
                    let end = Cut::latest(feeds, &self.frontier, lowest, reach(lowest))?;
                    let pivot = self.first_pivot(feeds, &end, partial.changes_max)?;
                    if let Some(pivot) = pivot.filter(|pivot| cap.is_none_or(|cap| *pivot < cap)) {
                        partial.start_again_up_to(pivot, &self.frontier);
                        continue;
                    }
                    self.check_held_version(feeds, &end)?;
                    end
                }
            };
            let mut survey = Survey::to(end, &self.frontier, *cap);
            let this = attempt.get_or_insert_default();
            survey.anchors = std::mem::take(&mut this.anchors);
            let pivot = self.first_pivot_of_bounds(&mut this.bounds, &survey.end, request);
            if let Ok(Some(pivot)) = pivot
                && cap.is_none_or(|cap| pivot < cap)
            {
                partial.start_again_up_to(pivot, &self.frontier);
                continue;
            }
            match pivot.and_then(|_| self.complete(&mut survey, this, clock, *with_snapshots, request)) {
                Ok(()) => return Ok(survey),
                Err(Lack::Shards(mut more)) => {
                    merge(&mut more);
                    joining.extend(more);
                    *attempt = None;
                }
                Err(lack) => {
                    this.note_sieves(&survey.end);
                    this.end = (survey.end.frontier, survey.end.held_by);
                    this.anchors = this.unresolved.take().unwrap_or(survey.anchors);
                    this.reach = reach(lowest);
                    return Err(lack);
                }
            }
        }
    }

    /// Begins a survey with the stream's frontier, the shards in which the new anchors were found, and the sources.
    fn join_found_shards(&self, partial: &mut PartialSurvey, feeds: &dyn Mirrors) -> Result<(), Lack> {
        let work = feeds.work();
        let PartialSurvey { with_snapshots, clock, next_search, lowest, joining, .. } = partial;
        if joining.is_empty() {
            lowest.clone_from(&self.frontier);
        }
        if *with_snapshots {
            for (&row, search) in self.searches.range(*next_search..) {
                let Search::Found { shard, position, .. } = *search else { continue };
                *next_search = row;
                clock.admit(work, 2)?;
                work.add(Step::Lookup, 2);
                lowest.raise(shard, position);
                let selections = self.starting.iter().flat_map(|query| &query.plan.selections);
                let anchored = selections.filter(|selection| selection.anchors().binary_search(&row).is_ok());
                let sieve = anchored.fold(Sieve::of_row(row), |sieve, selection| sieve | selection.sieve());
                joining.push(Want { shard, since: Some(Since::Position(position)), sieve });
            }
            joining.extend(self.wants_of_sources(feeds.grid()));
            merge(joining);
        }
        partial.has_searches = true;
        Ok(())
    }

    /// Whether history reaches back to the stream's frontier.
    pub(super) fn check_mirrors(&self, feeds: &dyn Mirrors) -> Result<(), Lack> {
        for (shard, position) in self.frontier.iter() {
            let Some(mirror) = feeds.mirror(shard) else {
                let want =
                    |(shard, position, sieve)| Want { shard, since: Some(Since::Position(position)), sieve };
                let all = self.sieves(feeds.grid()).map(want);
                return Err(Lack::Shards(all.collect()));
            };
            if position < mirror.history.oldest() {
                return Err(Lack::Past(shard, Since::Position(position)));
            }
        }
        Ok(())
    }

    /// Whether the shards that join a frame can do so at its cap. What they had before they joined is never sent.
    /// So one whose history begins later resets the stream, even if the pivot has only just committed after a stop.
    fn check_past_of_joining(&self, feeds: &dyn Mirrors, lowest: &Frontier, cap: Stamp) -> Result<(), Lack> {
        for (shard, low) in lowest.iter().filter(|(shard, _)| !self.frontier.contains(*shard)) {
            let mirror = feeds.mirror(shard).expect("it is mirrored");
            let oldest = mirror.history.oldest();
            if low < oldest && mirror.history.stamp_at(oldest) > cap {
                return Err(Lack::Past(shard, Since::Stamp(cap)));
            }
        }
        Ok(())
    }

    /// How far a frame must go in every shard, for the floors at which shards join it. Otherwise a client could forge a
    /// floor, and see a guild as it is now with the access that its column gave earlier (R7).
    fn stamp_of_claimed_floors(&self, feeds: &dyn Mirrors, lowest: &Frontier) -> Stamp {
        let is_aimed = self.live.iter().any(|query| query.plan.has_references);
        let joining = lowest.shards().filter(|shard| is_aimed && !self.frontier.contains(*shard));
        let stamps = joining.filter_map(|shard| {
            let (history, floor) = (&feeds.mirror(shard)?.history, self.claimed.get(shard)?);
            (history.oldest()..=history.head()).contains(&floor).then(|| history.stamp_at(floor))
        });
        stamps.max().unwrap_or_default()
    }

    /// Fills in a survey whose end has been chosen.
    fn complete(
        &self,
        survey: &mut Survey,
        attempt: &mut Attempt,
        clock: &mut SliceClock,
        with_snapshots: bool,
        request: &Request,
    ) -> Result<(), Lack> {
        let grid = request.feeds.grid();
        let followed_earlier = attempt.followed;
        self.follow_anchors(survey, attempt, clock, grid)?;
        if with_snapshots && !attempt.has_searches {
            self.add_anchors(survey, attempt, clock, grid)?;
        }
        if !attempt.missing.is_empty() {
            return Err(Lack::Shards(std::mem::take(&mut attempt.missing)));
        }
        if followed_earlier > 0 {
            self.find_paths_again(survey, followed_earlier, &attempt.changed, grid)?;
        }
        let queries = self.live.iter().chain(if with_snapshots { &self.starting[..] } else { &[] });
        if queries.clone().any(|query| query.plan.has_references) {
            // A later turn would have to do this again, so only the tracing of rows and the rows of owners are worth one.
            clock.slice = None;
            attempt.unresolved = Some(survey.anchors.clone());
            survey.next = self.resolve_references(queries.clone(), survey, &mut attempt.traced, request)?;
        }
        let next = std::mem::take(&mut survey.next);
        if with_snapshots {
            self.check_gifts(&survey.end, &next)?;
        }
        self.follow_owners(survey, &next, &mut attempt.owners, request)?;
        let is_settled = survey.anchors == self.anchors
            && !attempt.owners.are_touched
            && next.0.is_empty()
            && survey.frontier.len() == self.frontier.len();
        let plans = queries.map(|query| next.of(query));
        let (work, size) = (survey.end.work, survey.anchors.len() + survey.end.frontier.len());
        if let Some(chosen) = attempt.chosen.take() {
            (survey.frontier, survey.may_shrink) = chosen;
        } else if with_snapshots || self.may_shrink || !is_settled {
            clock.admit(work, size)?;
            let reads_shared = self.held_shared.is_none() && plans.clone().any(Plan::is_shared);
            let sources = if with_snapshots { &self.sources[..] } else { &[] };
            survey.choose_shards(plans.clone(), reads_shared, sources, &attempt.owners, grid)?;
        }
        // What the shared shard's mirror has was checked before the turn began.
        let is_zone = |shard| shard != grid.shared_shard();
        let was_sifted = attempt.earlier_sieves.iter().any(|earlier| !earlier.is_empty());
        if was_sifted || survey.end.iter().any(|(it, _)| it.sieve != Sieve::ALL && is_zone(it.shard)) {
            attempt.chosen = Some((survey.frontier.clone(), survey.may_shrink));
            if attempt.sieves.is_none() {
                clock.admit(work, size)?;
                work.add(Step::Lookup, size);
                let old = Reads::new(self.live.iter().map(|query| &query.plan), &self.anchors, grid);
                let new = Reads::new(plans, &survey.anchors, grid);
                attempt.sieves =
                    Some(survey.end.frontier.shards().map(|it| old.sieve(it) | new.sieve(it)).collect());
            }
            // The mirrors are checked in the turn that begins to read them, since one may have been replaced meanwhile.
            clock.admit(work, 1)?;
            let read = survey.end.iter().zip(attempt.sieves.iter().flatten());
            for (index, ((mirror, _), &sieve)) in read.enumerate() {
                let mut had = attempt.earlier_sieves.get(index).into_iter().flatten().chain([&mirror.sieve]);
                if is_zone(mirror.shard) && !had.all(|it| it.includes(sieve)) {
                    attempt.missing.push(Want { shard: mirror.shard, since: None, sieve });
                }
            }
        }
        survey.next = next;
        if attempt.missing.is_empty() {
            Ok(())
        } else {
            Err(Lack::Shards(std::mem::take(&mut attempt.missing)))
        }
    }

    /// Follows the rows of the live queries' owners, a query at a time.
    fn follow_owners(
        &self,
        survey: &mut Survey,
        next: &NextPlans,
        owners: &mut Owners,
        request: &Request,
    ) -> Result<(), Lack> {
        survey.is_whole = !owners.are_touched;
        for query in &self.live[owners.seen..] {
            let known = survey.belongings.len();
            if known > 0
                && request.is_overdue()
                && query.plan.selections.iter().any(|it| it.owner().is_some())
            {
                return Err(Lack::Time);
            }
            self.follow_owners_of(query, next, survey, request.feeds.grid())?;
            for (_, belongings) in &survey.belongings[known..] {
                let owner = survey.anchors[index_of(&survey.anchors, belongings.owner)].whereabouts;
                belongings.whereabouts().for_each(|row| owners.note(row, owner));
                owners.are_touched = true;
            }
            owners.seen += 1;
        }
        Ok(())
    }

    fn follow_owners_of(
        &self,
        query: &Query,
        next: &NextPlans,
        survey: &mut Survey,
        grid: &Grid,
    ) -> Result<(), Lack> {
        for (selection, then) in query.plan.selections.iter().zip(&next.of(query).selections) {
            let Some(row) = selection.lasting_owner(then) else { continue };
            let index = index_of(&self.anchors, row);
            let (owner, path) = (Owner { row, selection }, &survey.paths[index]);
            let has_travelled = path.iter().any(|event| !self.frontier.contains(event.at.shard));
            if self.may_shrink || has_travelled || owner.is_touched(&survey.start, &survey.end) {
                let whereabouts = self.anchors[index].whereabouts;
                let belongings = owner.follow(&survey.start, &survey.end, whereabouts, path, grid)?;
                survey.belongings.push((selection, belongings));
            }
        }
        Ok(())
    }

    /// All that one query's section needs of a survey that an earlier turn made. `anchors` are as of `end`.
    pub(super) fn survey_again<'a>(
        &self,
        query: &Query,
        next: &NextPlans,
        end: &Cut<'a>,
        anchors: &[Anchor],
        grid: &Grid,
    ) -> Result<Survey<'a>, Lack> {
        let mut survey = Survey::to(end.back_to(&end.frontier), &self.frontier, None);
        survey.anchors = anchors.into();
        let followed = query.plan.selections.iter().filter(|selection| selection.walks_with().is_none());
        let mut indexes: Vec<_> =
            followed.flat_map(Selection::anchors).map(|row| index_of(&self.anchors, *row)).collect();
        indexes.sort_unstable();
        indexes.dedup();
        self.find_paths_again(&mut survey, self.anchors.len(), &indexes, grid)?;
        self.follow_owners_of(query, next, &mut survey, grid)?;
        Ok(survey)
    }

    /// Follows the stream's own anchors to the survey's end.
    fn follow_anchors(
        &self,
        survey: &mut Survey,
        attempt: &mut Attempt,
        clock: &mut SliceClock,
        grid: &Grid,
    ) -> Result<(), Lack> {
        survey.end.work.add(Step::Lookup, self.live.len());
        for &(mut anchor) in &self.anchors[attempt.followed..] {
            clock.admit(survey.end.work, 1)?;
            survey.end.work.add(Step::Lookup, 1);
            let trace = Trace::from(&self.frontier, anchor.row, anchor.whereabouts, grid);
            let path = gather(advance(&mut anchor, trace, &survey.end, grid), &mut attempt.missing)?
                .unwrap_or_default();
            attempt.changed.extend((!path.is_empty()).then_some(attempt.followed));
            attempt.followed += 1;
            survey.anchors.push(anchor);
            survey.paths.push(path);
        }
        Ok(())
    }

    /// Puts the paths of the first `count` anchors before the others. They were followed in earlier turns, and a path
    /// refers to the mirrors, so it cannot be kept.
    fn find_paths_again(
        &self,
        survey: &mut Survey,
        count: usize,
        changed: &[usize],
        grid: &Grid,
    ) -> Result<(), Lack> {
        survey.end.work.add(Step::Point, count);
        survey.paths.insert_many(0, std::iter::repeat_n(Path::new(), count));
        let changed = &changed[..changed.partition_point(|index| *index < count)];
        let rows: FastSet<_> = changed.iter().map(|index| self.anchors[*index].row).collect();
        let mut tables: Vec<_> = changed.iter().map(|index| self.anchors[*index].row.table()).collect();
        tables.dedup();
        let is_wanted = |mark: &Mark| rows.contains(&mark.id);
        let mut by_row = ChangesByRow::new(Clue::Tables(&tables), &is_wanted, &survey.end);
        for &index in changed {
            let (Anchor { row, whereabouts, .. }, path) = (self.anchors[index], &mut survey.paths[index]);
            let trace = Trace::from(&self.frontier, row, whereabouts, grid);
            let visit = |event| {
                path.push(event);
                ControlFlow::Continue(())
            };
            if changed.len() <= FOLLOWED_SINGLY {
                trace.follow(&survey.end, grid, visit)?;
            } else {
                trace.follow_among(|shard, after| by_row.of(row, shard, after), &survey.end, grid, visit)?;
            }
        }
        Ok(())
    }

    /// Follows each new anchor from where it was found.
    fn add_anchors(
        &self,
        survey: &mut Survey,
        attempt: &mut Attempt,
        clock: &mut SliceClock,
        grid: &Grid,
    ) -> Result<(), Lack> {
        for (&row, search) in self.searches.range(attempt.next_search..) {
            let Search::Found { shard, position, exists } = *search else {
                unreachable!("snapshots wait for searches")
            };
            attempt.next_search = row;
            clock.admit(survey.end.work, 2)?;
            survey.end.work.add(Step::Lookup, 2);
            let Err(index) = survey.anchors.binary_search_by_key(&row, |anchor| anchor.row) else { continue };
            let found = (shard, position, exists);
            if let Some(anchor) = anchor_from(row, found, &survey.end, grid, &mut attempt.missing)? {
                survey.anchors.insert(index, anchor);
            }
        }
        attempt.has_searches = true;
        Ok(())
    }
}

/// Follows a row to `end` from where a search found it, or found that it does not exist. The result is `None` if that
/// takes more shards, which are added to `missing`.
pub fn anchor_from(
    row: RowId,
    (shard, position, exists): (ShardId, Position, bool),
    end: &Cut,
    grid: &Grid,
    missing: &mut Vec<Want>,
) -> Result<Option<Anchor>, Lack> {
    let mirror = end.at(shard).0;
    if position < mirror.history.oldest() {
        rare!("gateway: a search went stale");
        return Err(Lack::Search(row));
    }
    let whereabouts = if exists { Whereabouts::Held(shard) } else { Whereabouts::Gone(shard) };
    let mut anchor = Anchor { row, whereabouts, point: point_of(mirror.row_at(position, row, end.work)) };
    let trace = Trace::from(&[(shard, position)].into_iter().collect(), row, whereabouts, grid);
    let path = advance(&mut anchor, trace, end, grid).map_err(|lack| match lack {
        Lack::Past(..) => Lack::Search(row),
        other => other,
    });
    Ok(gather(path, missing)?.map(|_| anchor))
}

/// Makes one want of those for the same shard, so that its mirror is not fetched again for each row.
fn merge(wants: &mut Vec<Want>) {
    wants.sort_by_key(|want| want.shard);
    wants.dedup_by(|next, kept| {
        let is_same = next.shard == kept.shard;
        if is_same {
            kept.sieve = kept.sieve | next.sieve;
            kept.since = match (kept.since, next.since) {
                (Some(Since::Position(a)), Some(Since::Position(b))) => Some(Since::Position(a.min(b))),
                (kept, next) => kept.or(next),
            };
        }
        is_same
    });
}

/// Adds a lack of shards to `missing`, so that a survey finds those of all its anchors in one pass.
fn gather<T>(result: Result<T, Lack>, missing: &mut Vec<Want>) -> Result<Option<T>, Lack> {
    match result {
        Err(Lack::Shards(wants)) => {
            missing.extend(wants);
            Ok(None)
        }
        result => result.map(Some),
    }
}

fn advance<'a>(anchor: &mut Anchor, trace: Trace, end: &Cut<'a>, grid: &Grid) -> Result<Path<'a>, Lack> {
    let mut path = Path::new();
    anchor.whereabouts = trace.follow(end, grid, |event| {
        path.push(event);
        ControlFlow::Continue(())
    })?;
    if let Some(last) = path.last() {
        anchor.point = point_of(last.new.as_ref());
    }
    Ok(path)
}

impl Query {
    pub(super) fn lenses<'s>(
        &'s self,
        anchors: &'s [Anchor],
        grid: &'s Grid,
    ) -> impl Iterator<Item = Lens<'s>> {
        let selections = self.plan.selections.iter().zip(&self.reaches);
        selections.filter_map(|(selection, reach)| Lens::new(selection, anchors, *reach, grid))
    }
}

impl<'a> Survey<'a> {
    /// A survey of the frame from `start` to `end`, which has found nothing yet.
    pub(super) fn to(end: Cut<'a>, start: &Frontier, cap: Option<Stamp>) -> Self {
        Self {
            cap,
            start: end.back_to(start),
            frontier: end.frontier.clone(),
            end,
            may_shrink: false,
            anchors: SmallVec::new(),
            paths: SmallVec::new(),
            belongings: Vec::new(),
            is_whole: true,
            next: NextPlans::default(),
        }
    }

    pub fn belongings_of(&self, selection: &Selection) -> Option<&Belongings<'a>> {
        self.belongings
            .iter()
            .find(|(other, _)| std::ptr::eq(*other, selection))
            .map(|(_, belongings)| belongings)
    }

    fn choose_shards<'q>(
        &mut self,
        plans: impl Iterator<Item = &'q Plan> + Clone,
        reads_shared: bool,
        sources: &[ShardId],
        owners: &Owners,
        grid: &Grid,
    ) -> Result<(), Lack> {
        let selections = plans.clone().flat_map(|plan| &plan.selections);
        let lenses: SmallVec<[_; 4]> =
            selections.filter_map(|selection| Lens::new(selection, &self.anchors, None, grid)).collect();
        let mut needed = Frontier::default();
        let mut missing = Vec::new();
        let mut need = |needed: &mut Frontier, shard| match self.end.frontier.get(shard) {
            Some(position) => needed.set(shard, position),
            None => missing.push(shard),
        };
        lenses.iter().flat_map(|lens| lens.zones(grid)).for_each(|shard| need(&mut needed, shard));
        let anchored = self.anchors.iter().flat_map(|anchor| anchor.whereabouts.shards(anchor.row, grid));
        anchored.for_each(|shard| need(&mut needed, shard));
        if reads_shared {
            need(&mut needed, grid.shared_shard());
        }

        let lasting = needed.len();
        owners.shards.iter().for_each(|shard| need(&mut needed, *shard));
        for expected in self.end.iter().flat_map(|(mirror, position)| mirror.expected_at(position)) {
            if plans.clone().flat_map(|plan| &plan.selections).any(|it| it.owner() == Some(expected.owner))
                && !Bug::ForgetSourceOfLargeOwner.is_planted()
            {
                rare!("gateway: a shard is kept for the rows of a large owner");
                need(&mut needed, expected.from);
            }
        }
        for source in self.end.frontier.shards() {
            let is_seen = |row: &zonedb_model::Row| {
                let owns = |it: &Selection| {
                    it.reads(row.id)
                        && it.owner().is_some_and(|owner| row.cells.place() == Place::With(owner))
                };
                lenses.iter().any(|lens| lens.sees(row.id, &row.cells))
                    || sources.contains(&source) && plans.clone().flat_map(|plan| &plan.selections).any(owns)
            };
            let has_one_in_view = || match sources.contains(&source) {
                true => self.end.transits_from(source).any(|transit| is_seen(&transit.row)),
                false => self.end.transits_with(source, None).any(|transit| is_seen(&transit.row)),
            };
            if !needed.contains(source) && has_one_in_view() {
                rare!("gateway: a shard is kept for a row in transit");
                need(&mut needed, source);
            }
        }
        self.end.work.add(Step::Lookup, self.anchors.len() + needed.len() + missing.len());
        if !missing.is_empty() {
            missing.sort_unstable();
            missing.dedup();
            let reads = Reads::new(plans, &self.anchors, grid);
            let want = |shard| Want { shard, since: None, sieve: reads.sieve(shard) };
            return Err(Lack::Shards(missing.into_iter().map(want).collect()));
        }
        (self.may_shrink, self.frontier) = (owners.has_strays || needed.len() > lasting, needed);
        Ok(())
    }
}
