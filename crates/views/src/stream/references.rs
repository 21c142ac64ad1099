//! Aims the selections whose keys are read from a column, at the end of each frame.
//!
//! A frame sends the changes only of what a selection is aimed at *both* at its start and at its end. What it is no longer
//! aimed at leaves, as it was at the start. What is new enters, as it is at the end. A frame ends at each change of such a
//! column (`pivots`), so a client gets a guild's changes from just the times when its column named that guild, however
//! old a token it brings.

use super::cut::{Cut, counted_marks, lookahead};
use super::earlier::anchor_before;
use super::follow::{Anchor, Whereabouts, find_all};
use super::pivots::touches;
use super::section::Section;
use super::survey::{Survey, anchor_from, index_of};
use super::{Lack, Query, Request, Search, Stream};
use crate::mirror::{Clue, Event};
use crate::plan::{Plan, Reference, Resolved, Scope, Selection};
use crate::work::{Step, Work};
use crate::{Mirrors, Want};
use std::time::Duration;
use zonedb_model::feed::Since;
use zonedb_model::order::Rank;
use zonedb_model::schema::Field;
use zonedb_model::{Cells, FastMap, FastSet, Grid, Key, RowId, ShardId, Sieve, Stamp, rare};
use zonedb_protocol::SubscriptionId;

/// The plans that a frame changes, as they will be at its end.
#[derive(Default)]
pub struct NextPlans(pub Vec<(SubscriptionId, Plan)>);

impl NextPlans {
    /// A query's plan at the frame's end.
    #[inline]
    pub fn of<'p>(&'p self, query: &'p Query) -> &'p Plan {
        self.0.iter().find(|(id, _)| *id == query.subscription.id).map_or(&query.plan, |(_, plan)| plan)
    }
}

impl Stream {
    /// Resolves the references of `queries` at the survey's end, and brings its anchors into line with what they name.
    /// After `Lack::Time` it may be called again with the same end, anchors and `traced`.
    pub(super) fn resolve_references<'q>(
        &self,
        queries: impl Iterator<Item = &'q Query> + Clone,
        survey: &mut Survey,
        traced: &mut FastMap<RowId, Anchor>,
        request: &Request,
    ) -> Result<NextPlans, Lack> {
        let (limits, grid) = (request.limits, request.feeds.grid());
        let mut finder = Finder::new(self, survey, grid, traced, request.longest_slice);
        let mut next = NextPlans::default();
        for query in queries.clone().filter(|query| query.plan.has_references) {
            let (id, mut plan) = (query.subscription.id, None);
            for (index, selection) in query.plan.selections.iter().enumerate() {
                let Some(reference) = &selection.reference else { continue };
                let found = match reference.resolve(|row| finder.read(row)) {
                    Ok(found) if found.keys.len() > limits.keys_a_query => return Err(Lack::Room(id)),
                    Ok(found) => found,
                    Err(Some(lack)) => return Err(lack),
                    Err(None) => continue,
                };
                finder.survey.end.work.add(Step::Change, found.keys.len());
                let lapsed = self.lapsed_keys(reference, finder.survey);
                if found != reference.found || !lapsed.is_empty() {
                    let selection = &mut plan.get_or_insert_with(|| query.plan.clone()).selections[index];
                    selection.aim_at(found);
                    selection.reference.iter_mut().for_each(|it| it.lapsed.clone_from(&lapsed));
                }
            }
            let Some(plan) = plan else { continue };
            next.0.push((id, plan));
            if queries.clone().map(|query| next.of(query).anchors().count()).sum::<usize>() > limits.anchors {
                return Err(Lack::Room(id));
            }
        }
        for row in next.0.iter().flat_map(|(_, plan)| plan.anchors()) {
            finder.anchor(row)?;
        }
        finder.finish()?;
        if !next.0.is_empty() {
            survey
                .anchors
                .retain(|anchor| queries.clone().any(|query| next.of(query).has_anchor(anchor.row)));
        }
        Ok(next)
    }

    /// The keys that a reference named at the frame's start and that it did not name throughout.
    ///
    /// A frame ends at the first change of a column, so that its two ends tell. But a shard that joins at the client's
    /// floor can need the column's shard to go further, and clients choose their floors.
    fn lapsed_keys(&self, reference: &Reference, survey: &Survey) -> Vec<Key> {
        let mut lapsed = Vec::new();
        for (level, (row, (_, column))) in reference.found.through.iter().zip(&reference.columns).enumerate()
        {
            let Ok(index) = self.anchors.binary_search_by_key(row, |anchor| anchor.row) else { continue };
            let path = &survey.paths[index];
            if path.last().is_none_or(|event| survey.cap.is_none_or(|cap| event.stamp <= cap)) {
                continue;
            }
            let changes = path.iter().copied().filter(|event| touches(column, event));
            let drops = first_drops(&reference.found, level, column, changes, survey.end.work);
            lapsed.extend(drops.into_iter().map(|(key, _)| key));
        }
        lapsed.sort_unstable();
        lapsed.dedup();
        lapsed
    }

    /// The shards in which a column's next change would take some of the client's access away.
    pub fn granting_shards(&self) -> impl Iterator<Item = ShardId> {
        let selections =
            self.live.iter().filter(|it| it.plan.has_references).flat_map(|it| &it.plan.selections);
        let found = selections.filter_map(|selection| Some(&selection.reference.as_ref()?.found));
        let rows = found.filter(|found| !found.keys.is_empty()).flat_map(|found| &found.through);
        rows.map(|row| self.anchors[index_of(&self.anchors, *row)].whereabouts.shard())
    }

    /// Up to `most` of the rows that columns name after the frontier. Each change of a column ends a frame, so a stream
    /// that searched for them one change at a time could fall ever further behind.
    pub fn rows_named_later(&self, feeds: &dyn Mirrors, most: usize) -> Vec<RowId> {
        let (mut rows, has_time) = (Vec::new(), lookahead(feeds.work()));
        for selection in self.live.iter().flat_map(|query| &query.plan.selections).take_while(|_| has_time())
        {
            let Some(reference) = &selection.reference else { continue };
            for (level, (&row, (_, column))) in
                reference.found.through.iter().zip(&reference.columns).enumerate()
            {
                let shard = self.anchors[index_of(&self.anchors, row)].whereabouts.shard();
                let Some((mirror, after)) = feeds.mirror(shard).zip(self.frontier.get(shard)) else {
                    continue;
                };
                let (history, next) = (&mirror.history, reference.columns.get(level + 1).map(|it| it.0));
                let tables = next.or(reference.owner).map_or(selection.tables.to_vec(), |table| vec![table]);
                let marks = counted_marks(
                    history,
                    after.max(history.oldest()),
                    history.head(),
                    Clue::Row(row),
                    feeds.work(),
                );
                let changes =
                    marks.filter(|(mark, event)| mark.id == row && event.changed.contains(column.id));
                let keys = changes.flat_map(|(_, event)| Reference::keys_in(column, event.new.as_ref()));
                let named = keys.flat_map(|key| tables.iter().map(move |table| RowId::new(*table, key)));
                rows.extend(named.take(most - rows.len()));
            }
        }
        feeds.work().add(Step::Lookup, rows.len());
        rows.retain(|row| self.anchors.binary_search_by_key(row, |anchor| anchor.row).is_err());
        rows
    }

    /// Searches for the rows of a `Lack::Rows` and then for `later` ones, as far as `may_search` allows for each new one.
    pub fn want_rows(&mut self, rows: &[RowId], later: &[RowId], mut may_search: impl FnMut() -> bool) {
        // A survey without snapshots does not know of the rows that those wait for.
        // And one frame may need other rows as each further shard joins it, so rows are forgotten only once a frame.
        if !self.has_snapshots_ready() && std::mem::take(&mut self.has_old_names) {
            let wanted: FastSet<_> = rows.iter().chain(later).collect();
            self.named.retain(|row, _| wanted.contains(row));
        }
        for row in rows.iter().chain(later) {
            if !self.named.contains_key(row) && may_search() {
                self.named.insert(*row, Search::Wanted);
            }
        }
    }
}

/// Makes anchors of the rows that references name, and notes all that this lacks.
struct Finder<'f, 'a> {
    stream: &'f Stream,
    survey: &'f mut Survey<'a>,
    grid: &'f Grid,
    /// The rows that were not anchors yet.
    new: Vec<RowId>,
    mirrors: Vec<Want>,
    traced: &'f mut FastMap<RowId, Anchor>,
    /// How much longer it may trace rows in this turn. Each can take a pass over a shard's whole history.
    time_left: Option<Duration>,
    has_left_some: bool,
}

impl<'f, 'a> Finder<'f, 'a> {
    fn new(
        stream: &'f Stream,
        survey: &'f mut Survey<'a>,
        grid: &'f Grid,
        traced: &'f mut FastMap<RowId, Anchor>,
        slice: Duration,
    ) -> Self {
        let (new, mirrors) = Default::default();
        Self { stream, survey, grid, new, mirrors, traced, time_left: Some(slice), has_left_some: false }
    }

    /// A row's cells at the survey's end. The error is `None` if something is lacking that `finish` will report.
    fn read(&mut self, row: RowId) -> Result<Option<&'a Cells>, Option<Lack>> {
        let whereabouts = self.anchor(row)?.ok_or(None)?;
        let (end, sieve) = (&self.survey.end, Sieve::of_row(row));
        match whereabouts {
            // Following a row in transit takes only the mirror of where it is going. And a row may have been followed
            // in an earlier turn, through a mirror that has been replaced since.
            Whereabouts::Held(from) | Whereabouts::Moving { from, .. }
                if !end.at(from).0.sieve.passes(row) =>
            {
                self.mirrors.push(Want { shard: from, since: None, sieve });
                Err(None)
            }
            _ => Ok(whereabouts.cells(row, end)),
        }
    }

    /// Where a row is at the survey's end, or `None` if something is lacking that `finish` will report.
    fn anchor(&mut self, row: RowId) -> Result<Option<Whereabouts>, Lack> {
        let Survey { anchors, end, cap, .. } = &mut *self.survey;
        end.work.add(Step::Lookup, 1);
        let index = match anchors.binary_search_by_key(&row, |anchor| anchor.row) {
            Ok(index) => return Ok(Some(anchors[index].whereabouts)),
            Err(index) => index,
        };
        self.new.push(row);
        let Some(&Search::Found { shard, position, exists }) = self.stream.named.get(&row) else {
            return Ok(None);
        };
        let Some((_, reached)) = end.get(shard).filter(|(mirror, _)| mirror.sieve.passes(row)) else {
            self.mirrors.push(Want {
                shard,
                since: cap.is_none().then_some(Since::Position(position)),
                sieve: Sieve::of_row(row),
            });
            return Ok(None);
        };
        let before = end.work.spent();
        let anchor = if let Some(anchor) = self.traced.get(&row) {
            Some(*anchor)
        } else if self.time_left.is_none() {
            self.has_left_some = true;
            None
        } else if reached >= position {
            anchor_from(row, (shard, position, exists), end, self.grid, &mut self.mirrors)?
        } else if cap.is_some() {
            anchor_before(row, (shard, position), end, self.grid, &mut self.mirrors)?
        } else {
            return Err(Lack::Progress(end.held_by.unwrap_or(shard)));
        };
        self.time_left = self.time_left.and_then(|left| left.checked_sub(end.work.spent() - before));
        anchor.inspect(|anchor| anchors.insert(index, *anchor));
        self.traced.extend(anchor.map(|anchor| (row, anchor)));
        Ok(anchor.map(|anchor| anchor.whereabouts))
    }

    fn finish(mut self) -> Result<(), Lack> {
        if self.new.iter().any(|row| !matches!(self.stream.named.get(row), Some(Search::Found { .. }))) {
            rare!("gateway: a frame waits for a row that a column names");
            self.new.sort_unstable();
            self.new.dedup();
            return Err(Lack::Rows(self.new));
        }
        if !self.mirrors.is_empty() {
            return Err(Lack::Shards(self.mirrors));
        }
        if self.has_left_some { Err(Lack::Time) } else { Ok(()) }
    }
}

/// A selection by keys, with the state in which its rows are read.
#[derive(Clone, Copy)]
pub struct Keyed<'k, 'a> {
    pub selection: &'k Selection,
    pub anchors: &'k [Anchor],
    pub cut: &'k Cut<'a>,
}

impl<'k, 'a> Keyed<'k, 'a> {
    /// The rows that it names. A selection by owner names none.
    fn ids(&self) -> &'k [RowId] {
        if let Scope::Keys(rows) = &self.selection.scope { rows } else { &[] }
    }

    /// Those of these rows that exist, in the same order.
    fn rows(&self, ids: &[RowId]) -> Vec<(RowId, &'a Cells)> {
        self.cut.work.add(Step::Lookup, ids.len());
        let places = ids.iter().map(|id| (*id, self.anchors[index_of(self.anchors, *id)].whereabouts));
        let existing: Vec<_> = places.filter(|(_, at)| !matches!(at, Whereabouts::Gone(_))).collect();
        let found = find_all(existing.iter().copied(), self.cut);
        let cells = |id| *found.get(id).expect("a row is where its changes have led");
        existing.iter().map(|(id, _)| (*id, cells(id))).collect()
    }

    /// Writes the rows that enter and leave the result, and returns its cutoff. `old` is the selection at the frame's
    /// start, or `None` for a snapshot.
    pub fn write(&self, old: Option<Keyed<'_, 'a>>, section: &mut Section) -> Option<Rank> {
        let selection = self.selection;
        let mut rows = self.rows(self.ids());
        rows.retain(|(id, cells)| selection.passes_filters(*id, cells));
        let mut had = Vec::new();
        if let Some(old) = old {
            // The client has had the changes of the rows that both name, and none of the others.
            let is_kept = |id: &RowId| self.ids().binary_search(id).is_ok() && !selection.has_lapsed(*id);
            let kept =
                rows.iter().copied().filter(|(id, _)| old.ids().binary_search(id).is_ok() && is_kept(id));
            let dropped = old.rows(&Vec::from_iter(old.ids().iter().copied().filter(|id| !is_kept(id))));
            had.extend(
                kept.chain(dropped).filter(|(id, cells)| old.selection.passes(*id, cells)).map(|row| row.0),
            );
            had.sort_unstable();
        }
        let mut cutoff = None;
        if let Some(limit) = selection.limit.as_ref().filter(|limit| rows.len() >= limit.count) {
            rows.sort_by_cached_key(|(id, cells)| limit.rank(*id, cells));
            rows.truncate(limit.count);
            cutoff = rows.last().map(|(id, cells)| limit.rank(*id, cells));
        }
        if !had.is_empty() {
            let stays: FastSet<_> =
                rows.iter().map(|(id, _)| *id).filter(|id| !selection.has_lapsed(*id)).collect();
            had.extract_if(.., |id| !stays.contains(id)).for_each(|id| section.leave(id));
        }
        for (id, cells) in rows.into_iter().filter(|(id, _)| had.binary_search(id).is_err()) {
            section.enter(selection, id, cells);
        }
        cutoff
    }
}

/// When each of the keys that were found is first dropped by `events`, which are the changes of the row at `level`.
///
/// It goes through only the keys that are still named, so its work is no more than that of reading the changes.
pub(super) fn first_drops<'a>(
    found: &Resolved,
    level: usize,
    column: &Field,
    events: impl Iterator<Item = &'a Event>,
    work: &Work,
) -> Vec<(Key, Stamp)> {
    let next = found.through.get(level + 1).map(|row| row.key());
    let (mut kept, mut drops) = (next.map_or_else(|| found.keys.clone(), |key| vec![key]), Vec::new());
    for event in events {
        let named: FastSet<_> = Reference::keys_in(column, event.new.as_ref()).collect();
        work.add(Step::Change, named.len().max(kept.len()));
        drops.extend(kept.extract_if(.., |key| !named.contains(key)).map(|key| (key, event.stamp)));
        if kept.is_empty() {
            break;
        }
    }
    match (next, drops.first()) {
        (Some(_), Some(&(_, stamp))) => found.keys.iter().map(|key| (*key, stamp)).collect(),
        _ => drops,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mirror::{Mirror, Picture};
    use zonedb_model::feed::Outline;
    use zonedb_model::{Frontier, Position, TableId};

    struct OneMirror(Grid, Mirror, Work);

    impl Mirrors for OneMirror {
        fn grid(&self) -> &Grid {
            &self.0
        }

        fn mirror(&self, _: ShardId) -> Option<&Mirror> {
            Some(&self.1)
        }

        fn work(&self) -> &Work {
            &self.2
        }
    }

    /// The row was followed in an earlier turn of the survey, through a mirror that had it.
    #[test]
    fn an_aiming_row_is_not_read_from_a_mirror_that_has_been_narrowed() {
        let (shard, row) = (ShardId(0), RowId::new(TableId(0), Key(1)));
        let grid = Grid { columns: 1, rows: 1, zone_mm: 512_000 };
        let picture = Picture::new(shard, Sieve::of([TableId(1)]), grid.area(shard));
        let feeds = OneMirror(grid, picture.finish(Outline::default()).unwrap().mirror, Work::default());

        let frontier: Frontier = [(shard, Position(0))].into_iter().collect();
        let mut survey = Survey::to(Cut::exactly(&feeds, &frontier).unwrap(), &frontier, None);
        survey.anchors.push(Anchor { row, whereabouts: Whereabouts::Held(shard), point: None });
        let (stream, grid) = (&Stream::default(), feeds.grid());
        let mut traced = FastMap::default();
        let mut finder = Finder::new(stream, &mut survey, grid, &mut traced, Duration::MAX);
        assert!(matches!(finder.read(row), Err(None)));
        assert!(matches!(finder.finish(), Err(Lack::Shards(wants)) if wants[0].sieve.passes(row)));
    }
}
