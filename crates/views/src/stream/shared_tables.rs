//! Queries of shared tables, and how a stream goes on without them.
//!
//! Nearly every client watches some shared table, so a stop of the shared shard must not stall its other queries. That
//! shard depends on no zone, and a zone needs only the version that it has used. While a gateway cannot read it, a stream
//! therefore keeps its position there, and makes its frames as if it had no such queries. It must wait only if one of
//! its zones has used a later version (R2), or for a reset, which drops every result.

use super::cut::Cut;
use super::{Query, Stream, Wait};
use crate::plan::{Scope, Selection};
use crate::work::Step;
use crate::{Mirrors, Want};
use zonedb_format::FeedFilter;
use zonedb_format::feed::Since;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Frontier, Grid, RowId, ShardId, TableId};

impl Selection {
    /// For a selection of shared tables: whether its keys include this row, or it has none.
    pub(super) fn names(&self, id: RowId) -> bool {
        !matches!(&self.scope, Scope::Shared(Some(rows)) if rows.binary_search(&id).is_err())
    }
}

/// The shared tables that these queries read.
fn feed_filter_of<'q>(queries: impl IntoIterator<Item = &'q Query>) -> FeedFilter {
    let shared = queries.into_iter().filter(|query| query.plan.is_shared());
    shared
        .flat_map(|query| &query.plan.selections)
        .fold(FeedFilter::default(), |all, it| all | it.feed_filter())
}

/// How far a stream can read the shared tables from these mirrors.
pub(super) struct SharedReading<'a> {
    stream: &'a Stream,
    mirrors: &'a dyn Mirrors,
}

impl SharedReading<'_> {
    /// The frontier, less the shared shard if the stream must go on without that.
    #[inline]
    pub(super) fn readable_frontier(&self) -> Frontier {
        let mut frontier = self.stream.frontier.clone();
        if self.wait_to_go_on().is_some() {
            frontier.retain(|shard| shard != self.mirrors.grid().shared_shard());
        }
        frontier
    }

    /// Whether the shared shard lets a query have its snapshot.
    pub(super) fn can_start(&self, query: &Query) -> bool {
        !query.plan.is_shared() || self.wait_to_go_on().or_else(|| self.wait_to_start(query)).is_none()
    }

    /// What keeps some query of shared tables from going on, or from beginning.
    #[inline]
    pub(super) fn wait(&self) -> Option<Wait> {
        let starting = || self.stream.starting.queries.iter().find_map(|query| self.wait_to_start(query));
        self.wait_to_go_on().or_else(starting)
    }

    /// Whether its next frame would take away a result of shared tables, and could not bring it back.
    pub(super) fn holds_up_reset(&self) -> bool {
        let cut = self
            .stream
            .starting
            .queries
            .iter()
            .filter(|query| self.stream.cut.contains(&query.subscription.id));
        cut.into_iter().any(|query| !self.can_start(query))
    }

    #[inline]
    pub(super) fn wait_to_go_on(&self) -> Option<Wait> {
        // It sorts after every zone.
        let (shard, position) =
            self.stream.frontier.last().filter(|(it, _)| *it == self.mirrors.grid().shared_shard())?;
        let (since, feed_filter) = (Since::Position(position), feed_filter_of(&*self.stream.live));
        match self.mirrors.mirror(shard).filter(|mirror| mirror.feed_filter.includes(feed_filter)) {
            None => Some(Wait::Mirrors(vec![Want { shard, since: Some(since), feed_filter }])),
            Some(mirror) if position < mirror.history.oldest() && mirror.lull_since(position).is_none() => {
                Some(Wait::Past(shard, since))
            }
            Some(mirror) => (mirror.head() < position).then_some(Wait::Progress(shard)),
        }
    }

    fn wait_to_start(&self, query: &Query) -> Option<Wait> {
        if !query.plan.is_shared() {
            return None;
        }
        let (shard, feed_filter) = (self.mirrors.grid().shared_shard(), feed_filter_of([query]));
        match self.mirrors.mirror(shard).filter(|mirror| mirror.feed_filter.includes(feed_filter)) {
            None => Some(Wait::Mirrors(vec![Want { shard, since: None, feed_filter }])),
            Some(mirror) => {
                let whole = mirror.whole_near(mirror.head(), mirror.history.oldest());
                whole.is_none_or(|it| self.stream.seen_of(shard) > Some(it)).then_some(Wait::Progress(shard))
            }
        }
    }

    /// Whether its next frame must wait while the shared shard is behind.
    pub(super) fn is_needed(&self) -> bool {
        Bug::WaitForSharedShard.is_planted()
            || self.holds_up_reset() && !Bug::ResetWithoutWaitingForSharedShard.is_planted()
    }
}

impl Stream {
    #[inline]
    pub(super) fn shared<'a>(&'a self, mirrors: &'a dyn Mirrors) -> SharedReading<'a> {
        SharedReading { stream: self, mirrors }
    }

    /// Fails if the stream goes on without the shared shard, and `end` needs more of that than the client has.
    #[inline]
    pub(super) fn check_held_version(
        &self,
        start: &Frontier,
        end: &Cut,
        shared: ShardId,
    ) -> Result<(), Wait> {
        let held = self.frontier.get(shared).filter(|_| !start.contains(shared));
        let is_ahead =
            |held| end.iter().any(|(mirror, position)| mirror.dependency_at(position, shared) > held);
        if held.is_some_and(is_ahead) { Err(Wait::Progress(shared)) } else { Ok(()) }
    }
}

/// Visits about `rows` of one table's rows at `cut`, from the id `first` on. Returns the id to go on from.
pub(super) fn read<'a>(
    selection: &Selection,
    cut: &Cut<'a>,
    grid: &Grid,
    (table, first): (TableId, RowId),
    rows: usize,
    mut visit: impl FnMut(RowId, &'a Cells),
) -> Option<RowId> {
    let (mirror, position) = cut.at(grid.shared_shard());
    let mut ids: Vec<_> = match &selection.scope {
        Scope::Shared(Some(named)) => {
            named.iter().copied().filter(|id| id.table() == table && *id >= first).take(rows + 2).collect()
        }
        _ => mirror.listed_now(table, first).take(rows + 2).collect(),
    };
    let end = if ids.len() > rows + 1 { ids.pop() } else { None };
    cut.work.add(Step::Lookup, ids.len());
    cut.work.add(Step::Point, mirror.cost_of_past(position));
    let unchanged = ids.into_iter().filter_map(|id| Some((id, mirror.unchanged_since(position, id)?)));
    let is_next = |id: RowId| id >= first && end.is_none_or(|end| id < end) && selection.names(id);
    for (id, cells) in unchanged.chain(mirror.changed_since(position, table).filter(|(id, _)| is_next(*id))) {
        visit(id, cells);
    }
    end
}
