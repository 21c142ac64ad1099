//! Queries of shared tables, and how a stream goes on without them.
//!
//! Nearly every client watches some shared table, so a stop of the shared shard must not stall its other queries. That
//! shard depends on no zone, and a zone needs only the version that it has used. While a gateway cannot read it, a stream
//! therefore keeps its position there, and makes its frames as if it had no such queries. It must wait only if one of
//! its zones has used a later version (R2), or for a reset, which drops every result.

use super::cut::Cut;
use super::scan::Turn;
use super::section::Section;
use super::{Lack, Progress, Query, Request, Stream, Workbench};
use crate::mirror::Clue;
use crate::plan::{Scope, Selection};
use crate::work::Step;
use crate::{Mirrors, Want};
use zonedb_model::feed::Since;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Position, RowId, Sieve, TableId, rare};
use zonedb_protocol::SubscriptionId;

impl Selection {
    /// For a selection of shared tables: whether its keys include this row, or it has none.
    pub(super) fn names(&self, id: RowId) -> bool {
        !matches!(&self.scope, Scope::Shared(Some(rows)) if rows.binary_search(&id).is_err())
    }
}

/// The shared tables that these queries read.
fn sieve_of<'q>(queries: impl IntoIterator<Item = &'q Query>) -> Sieve {
    let shared = queries.into_iter().filter(|query| query.plan.is_shared());
    shared.flat_map(|query| &query.plan.selections).fold(Sieve::default(), |all, it| all | it.sieve())
}

impl Stream {
    /// Does one slice of the work on the next frame. The result is `None` if that frame needs further calls.
    /// On `Err` the stream has not moved.
    #[inline]
    pub fn advance(
        &mut self,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<Option<Progress>, Lack> {
        if let Some(lack) = self.shared_lack(request.feeds) {
            if Bug::WaitForSharedShard.is_planted() {
                return Err(lack);
            }
            return self.advance_without_shared(request, workbench);
        }
        self.hold_shared(None, &[]);
        self.advance_as_it_is(request, workbench)
    }

    /// What keeps some query of shared tables from going on, or from beginning.
    #[inline]
    pub fn shared_lack(&self, feeds: &dyn Mirrors) -> Option<Lack> {
        let starting = || self.starting.iter().find_map(|query| self.lack_to_start(query, feeds));
        self.lack_to_go_on(feeds).or_else(starting)
    }

    /// Whether its next frame is a reset that would take away a result of shared tables, and could not bring it back.
    pub fn reset_waits_for_shared(&self, feeds: &dyn Mirrors) -> bool {
        let cut = self.starting.iter().filter(|query| self.cut.contains(&query.subscription.id));
        self.reset.is_some() && cut.into_iter().any(|query| self.lack_to_start(query, feeds).is_some())
    }

    #[inline]
    fn lack_to_go_on(&self, feeds: &dyn Mirrors) -> Option<Lack> {
        // It sorts after every zone.
        let (shard, position) = self.frontier.last().filter(|(it, _)| *it == feeds.grid().shared_shard())?;
        let (since, sieve) = (Since::Position(position), sieve_of(&self.live));
        match feeds.mirror(shard).filter(|mirror| mirror.sieve.includes(sieve)) {
            None => Some(Lack::Shards(vec![Want { shard, since: Some(since), sieve }])),
            Some(mirror) if position < mirror.history.oldest() => Some(Lack::Past(shard, since)),
            Some(mirror) => (mirror.head() < position).then_some(Lack::Progress(shard)),
        }
    }

    fn lack_to_start(&self, query: &Query, feeds: &dyn Mirrors) -> Option<Lack> {
        if !query.plan.is_shared() {
            return None;
        }
        let (shard, sieve) = (feeds.grid().shared_shard(), sieve_of([query]));
        match feeds.mirror(shard).filter(|mirror| mirror.sieve.includes(sieve)) {
            None => Some(Lack::Shards(vec![Want { shard, since: None, sieve }])),
            Some(mirror) => {
                let whole = mirror.whole_near(mirror.head(), mirror.history.oldest());
                whole.is_none_or(|it| self.has_seen_beyond(shard, it)).then_some(Lack::Progress(shard))
            }
        }
    }

    /// Fails if the stream goes on without the shared shard, and `end` needs more of that than the client has.
    #[inline]
    pub(super) fn check_held_version(&self, feeds: &dyn Mirrors, end: &Cut) -> Result<(), Lack> {
        let shard = feeds.grid().shared_shard();
        let is_ahead = |held| end.iter().any(|(mirror, position)| mirror.need_at(position, shard) > held);
        if self.held_shared.is_some_and(is_ahead) { Err(Lack::Progress(shard)) } else { Ok(()) }
    }

    /// Takes the turn without the queries that cannot be served, and then puts them back.
    #[cold]
    fn advance_without_shared(
        &mut self,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<Option<Progress>, Lack> {
        let (feeds, shard) = (request.feeds, request.feeds.grid().shared_shard());
        let held = self.frontier.get(shard).filter(|_| self.lack_to_go_on(feeds).is_some());
        let must_wait = |query: &Query| {
            query.plan.is_shared() && (held.is_some() || self.lack_to_start(query, feeds).is_some())
        };
        let ids: Vec<_> =
            self.starting.iter().filter(|it| must_wait(it)).map(|it| it.subscription.id).collect();
        self.hold_shared(held, &ids);
        if self.suspended.as_ref().is_some_and(|suspended| ids.iter().any(|id| suspended.draft.has(*id))) {
            self.discard_draft();
        }
        let waiting: Vec<_> = self.starting.extract_if(.., |it| ids.contains(&it.subscription.id)).collect();
        self.frontier.retain(|other| other != shard || held.is_none());

        let with_snapshots = request.with_snapshots && !self.starting.is_empty();
        let mut result = self.advance_as_it_is(&Request { with_snapshots, ..*request }, workbench);

        self.starting.extend(waiting);
        if let Some(position) = held {
            rare!("gateway: a stream goes on without the shared shard");
            self.frontier.set(shard, position);
            if let Ok(Some(Progress { frame: Some(frame), .. })) = &mut result {
                frame.frontier.set(shard, position);
                frame.seal = self.seal(request, workbench);
            }
        }
        result
    }

    /// A frame that was begun with the shared shard cannot be finished without it, nor the other way round.
    #[inline]
    fn hold_shared(&mut self, held: Option<Position>, set_aside: &[SubscriptionId]) {
        if self.held_shared != held || self.set_aside != set_aside {
            (self.surveying, self.set_aside) = (None, set_aside.into());
        }
        if std::mem::replace(&mut self.held_shared, held) != held {
            self.discard_draft();
            self.may_shrink = true;
        }
    }
}

/// Notes a selection's changes from the frame's start to `end`. Returns whether its limit must be counted again.
pub(super) fn changes<'a>(
    selection: &Selection,
    turn: Turn<'_, 'a>,
    end: &Cut<'a>,
    section: &mut Section<'a, '_>,
) -> bool {
    let shard = turn.grid.shared_shard();
    let Some(after) = turn.start.frontier.get(shard) else { return false };
    let mut is_disturbed = false;
    for (mark, event) in end.marks(shard, after, Clue::Tables(&selection.tables)) {
        if selection.reads(mark.id) && selection.names(mark.id) {
            let matches = |cells: Option<&Cells>| cells.is_some_and(|cells| selection.passes(mark.id, cells));
            let (was, is) = (matches(event.old()), matches(event.new.as_ref()));
            section.change(selection.columns(mark.id), event, was, is);
            is_disturbed |= selection.moves_cutoff(mark.id, was, is);
        }
    }
    is_disturbed
}

/// Writes about `rows` of one table's rows at the frame's end, from the id `first` on. Returns the id to go on from.
pub(super) fn read(
    selection: &Selection,
    turn: Turn,
    table: TableId,
    first: RowId,
    rows: usize,
    section: &mut Section,
) -> Option<RowId> {
    let (mirror, position) = turn.after.at(turn.grid.shared_shard());
    let mut ids: Vec<_> = match &selection.scope {
        Scope::Shared(Some(named)) => {
            named.iter().copied().filter(|id| id.table() == table && *id >= first).take(rows + 2).collect()
        }
        _ => mirror.listed_now(table, first).take(rows + 2).collect(),
    };
    let end = if ids.len() > rows + 1 { ids.pop() } else { None };
    turn.after.work.add(Step::Lookup, ids.len());
    turn.after.work.add(Step::Point, mirror.cost_of_past(position));
    let unchanged = ids.into_iter().filter_map(|id| Some((id, mirror.unchanged_since(position, id)?)));
    let is_next = |id: RowId| id >= first && end.is_none_or(|end| id < end) && selection.names(id);
    for (id, cells) in unchanged.chain(mirror.changed_since(position, table).filter(|(id, _)| is_next(*id))) {
        if selection.passes(id, cells) {
            section.enter(selection, id, cells);
        }
    }
    end
}
