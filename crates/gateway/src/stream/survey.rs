//! Works out where a frame ends, where the anchors are by then, and which shards the queries touch there.

use super::area::Lens;
use super::cut::{Cut, counted_marks};
use super::follow::{Anchor, Trace, Whereabouts, point_of};
use super::owned::{Belongings, Owner};
use super::references::NextPlans;
use super::shared::SharedLogs;
use super::wants::Reads;
use super::{Lack, Query, Search, Stream};
use crate::Limits;
use crate::feeds::{Feeds, Want};
use crate::mirror::{Clue, Event, Mark, Spot};
use crate::plan::{Plan, Scope, Selection};
use crate::work::Step;
use smallvec::SmallVec;
use std::ops::ControlFlow;
use zonedb_model::feed::Since;
use zonedb_model::{Frontier, Grid, Position, RowId, ShardId, Sieve, Stamp, rare};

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
    pub next: NextPlans,
}

pub fn index_of(anchors: &[Anchor], row: RowId) -> usize {
    anchors.binary_search_by_key(&row, |anchor| anchor.row).expect("a query's anchors are its stream's")
}

impl Stream {
    pub(super) fn survey<'a>(
        &self,
        feeds: &'a Feeds,
        limits: &Limits,
        with_snapshots: bool,
        cap: Option<Stamp>,
    ) -> Result<Survey<'a>, Lack> {
        let mut lowest = self.frontier.clone();
        let mut joining = Vec::new();
        if with_snapshots {
            for (row, shard, position) in self.found() {
                lowest.raise(shard, position);
                let selections = self.starting.iter().flat_map(|query| &query.plan.selections);
                let anchored = selections.filter(|selection| selection.anchors().binary_search(&row).is_ok());
                let sieve = anchored.fold(Sieve::of_row(row), |sieve, selection| sieve | selection.sieve());
                joining.push(Want { shard, since: Some(Since::Position(position)), sieve });
            }
        }
        feeds.work.add(Step::Lookup, lowest.len() + 2 * joining.len());
        merge(&mut joining);
        self.check_mirrors(feeds)?;
        let mut joined = 0;
        loop {
            // Those that have joined are asked for too, or their mirrors would be dropped while the rest come.
            if !joining[joined..].iter().all(|want| feeds.has(want)) {
                return Err(Lack::Shards(joining));
            }
            for &Want { shard, .. } in &joining[joined..] {
                lowest.raise(shard, self.floors.get(shard).unwrap_or_default());
            }
            joined = joining.len();
            if with_snapshots {
                let answered =
                    self.answered.iter().filter(|(shard, _)| lowest.contains(*shard)).collect::<Vec<_>>();
                answered.into_iter().for_each(|(shard, position)| lowest.raise(shard, position));
            }
            match self.survey_to(
                Cut::latest(feeds, &self.frontier, &lowest, cap)?,
                with_snapshots,
                limits,
                &feeds.world().grid,
            ) {
                Err(Lack::Shards(mut more)) => {
                    merge(&mut more);
                    joining.extend(more);
                }
                done => return done,
            }
        }
    }

    /// Whether history reaches back to the stream's frontier.
    fn check_mirrors(&self, feeds: &Feeds) -> Result<(), Lack> {
        for (shard, position) in self.frontier.iter() {
            let Some(mirror) = feeds.mirror(shard) else {
                let want =
                    |(shard, position, sieve)| Want { shard, since: Some(Since::Position(position)), sieve };
                let all = self.sieves(&feeds.world().grid).map(want);
                return Err(Lack::Shards(all.collect()));
            };
            if position < mirror.history.oldest() {
                return Err(Lack::Past(shard, Since::Position(position)));
            }
        }
        Ok(())
    }

    fn survey_to<'a>(
        &self,
        end: Cut<'a>,
        with_snapshots: bool,
        limits: &Limits,
        grid: &Grid,
    ) -> Result<Survey<'a>, Lack> {
        let mut survey = Survey {
            start: end.back_to(&self.frontier),
            frontier: end.frontier.clone(),
            end,
            may_shrink: false,
            anchors: self.anchors.clone(),
            paths: SmallVec::new(),
            belongings: Vec::new(),
            next: NextPlans::default(),
        };
        survey.end.work.add(Step::Lookup, self.anchors.len() + self.live.len());
        let mut missing = Vec::new();
        for anchor in &mut survey.anchors {
            let trace = Trace::from(&self.frontier, anchor.row, anchor.whereabouts, grid);
            survey.paths.extend(gather(advance(anchor, trace, &survey.end, grid), &mut missing)?);
        }
        if with_snapshots && missing.is_empty() {
            self.add_anchors(&mut survey, grid, &mut missing)?;
        }
        if !missing.is_empty() {
            return Err(Lack::Shards(missing));
        }
        let queries = self.live.iter().chain(if with_snapshots { &self.starting[..] } else { &[] });
        let next = match queries.clone().any(|query| query.plan.has_references) {
            true => self.resolve_references(queries.clone(), &mut survey, limits, grid)?,
            false => NextPlans::default(),
        };
        for (selection, then) in
            self.live.iter().flat_map(|it| it.plan.selections.iter().zip(&next.of(it).selections))
        {
            let Some(row) = selection.owner().filter(|row| then.owner() == Some(*row)) else { continue };
            let (owner, path) = (Owner { row, selection }, &survey.paths[index_of(&self.anchors, row)]);
            let has_travelled = path.iter().any(|event| !self.frontier.contains(event.at.shard));
            if self.may_shrink || has_travelled || owner.is_touched(&survey.start, &survey.end) {
                survey.belongings.push((selection, owner.follow(&survey.start, &survey.end, path, grid)?));
            }
        }
        let is_settled = survey.anchors == self.anchors
            && survey.belongings.is_empty()
            && next.0.is_empty()
            && survey.frontier.len() == self.frontier.len();
        let plans = queries.map(|query| next.of(query));
        if with_snapshots || self.may_shrink || !is_settled {
            survey.choose_shards(plans.clone(), grid)?;
        }
        if survey.end.iter().any(|(mirror, _)| mirror.sieve != Sieve::ALL) {
            survey.end.work.add(Step::Lookup, survey.anchors.len() + survey.end.frontier.len());
            let old = Reads::new(self.live.iter().map(|query| &query.plan), &self.anchors, grid);
            let new = Reads::new(plans, &survey.anchors, grid);
            for (mirror, _) in survey.end.iter().filter(|(mirror, _)| mirror.sieve != Sieve::ALL) {
                let (shard, sieve) = (mirror.shard, old.sieve(mirror.shard) | new.sieve(mirror.shard));
                missing.extend((!mirror.sieve.includes(sieve)).then_some(Want { shard, since: None, sieve }));
            }
        }
        survey.next = next;
        if missing.is_empty() { Ok(survey) } else { Err(Lack::Shards(missing)) }
    }

    /// Follows each new anchor from where it was found.
    fn add_anchors(&self, survey: &mut Survey, grid: &Grid, missing: &mut Vec<Want>) -> Result<(), Lack> {
        survey.end.work.add(Step::Lookup, 2 * self.searches.len());
        for (&row, search) in &self.searches {
            let Search::Found { shard, position, exists } = *search else {
                unreachable!("snapshots wait for searches")
            };
            let Err(index) = survey.anchors.binary_search_by_key(&row, |anchor| anchor.row) else { continue };
            if let Some(anchor) = anchor_from(row, (shard, position, exists), &survey.end, grid, missing)? {
                survey.anchors.insert(index, anchor);
            }
        }
        Ok(())
    }

    /// The stamp at which a frame would pass `limit` changes of one kind from one shard, if it would.
    pub(super) fn cap(&self, feeds: &Feeds, logs: &SharedLogs, limit: usize) -> Option<Stamp> {
        let caps = self.frontier.iter().filter_map(|(shard, after)| {
            let history = &feeds.mirror(shard)?.history;
            let head = history.head();
            if after < history.oldest() || history.count(after, head) <= limit {
                return None;
            }
            let beyond = |(after, limit), clue, is_wanted: &dyn Fn(&Mark) -> bool| {
                let marks = counted_marks(history, after, head, clue, &feeds.work);
                marks.filter(|(mark, _)| is_wanted(mark)).nth(limit).map(|(_, event)| event.stamp)
            };
            let beyond_limit =
                |clue, is_wanted: &dyn Fn(&Mark) -> bool| beyond((after, limit), clue, is_wanted);
            let seen = self.live.iter().map(|query| {
                let is_logged = query.plan.is_fixed && self.frontier.len() == 1;
                let rest = match if is_logged {
                    logs.skip(&query.plan, shard, after, limit)
                } else {
                    Err((after, limit))
                } {
                    Ok(position) => return Some(history.stamp_at(position.min(head))),
                    Err(rest) => rest,
                };
                let lenses = query.lenses(&self.anchors, &feeds.world().grid);
                lenses.filter_map(|lens| beyond(rest, lens.clue(), &|mark| lens.may_see(mark))).min()
            });
            let here = self.anchors.iter().filter(|anchor| {
                anchor.whereabouts.shards(anchor.row, &feeds.world().grid).any(|it| it == shard)
            });
            let followed =
                here.map(|anchor| beyond_limit(Clue::Row(anchor.row), &|mark| mark.id == anchor.row));
            let owned = self.live.iter().flat_map(|query| &query.plan.selections).map(|selection| {
                let Scope::OwnedBy(owner) = selection.scope else { return None };
                let spot = Spot::with(owner);
                beyond_limit(Clue::Tables(&selection.tables), &|mark| mark.from == spot || mark.to == spot)
            });
            feeds.work.add(Step::Point, 4 * self.anchors.len());
            seen.chain(followed).chain(owned).flatten().min()
        });
        caps.min()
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
    let mut anchor = Anchor { row, whereabouts, point: point_of(mirror.row_at(position, row)) };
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
    pub fn belongings_of(&self, selection: &Selection) -> Option<&Belongings<'a>> {
        self.belongings
            .iter()
            .find(|(other, _)| std::ptr::eq(*other, selection))
            .map(|(_, belongings)| belongings)
    }

    fn choose_shards<'q>(
        &mut self,
        plans: impl Iterator<Item = &'q Plan> + Clone,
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

        let lasting = needed.len();
        let owned = || self.belongings.iter().flat_map(|(_, belongings)| belongings.whereabouts());
        for whereabouts in owned() {
            let (Whereabouts::Held(from) | Whereabouts::Moving { from, .. } | Whereabouts::Gone(from)) =
                whereabouts;
            [from, whereabouts.shard()].into_iter().for_each(|shard| need(&mut needed, shard));
        }
        for source in self.end.frontier.shards() {
            let is_seen = |row: &zonedb_model::Row| lenses.iter().any(|lens| lens.sees(row.id, &row.cells));
            if !needed.contains(source) && self.end.transits_from(source).any(|transit| is_seen(&transit.row))
            {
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
        let has_strays = owned().any(|at| self.anchors.iter().all(|anchor| anchor.whereabouts != at));
        (self.may_shrink, self.frontier) = (has_strays || needed.len() > lasting, needed);
        Ok(())
    }
}
