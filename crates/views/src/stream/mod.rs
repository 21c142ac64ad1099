//! One client's subscriptions, and its place in the shards' histories.
//!
//! A stream keeps no rows and no queue. It is a frontier and its queries' bindings, and one operation moves it on:
//! [`Stream::advance`] makes the frame from that frontier to a later one, from the mirrors. A live client, a slow one and
//! one that has just brought its token from another gateway differ only in how far back their frontiers are.
//!
//! A frame is defined in `testing/checker/frames.md`, and is made as a `draft`, in four stages:
//! 1. `cut` picks its end: one logical timestamp, which every zone's mirror has reached. `closing` names those that have not.
//! 2. `walk` takes each selection through the transactions up to there, and `section` writes its changes. `band` keeps the
//!    last row of a nearest K or a limit, and `locate` finds the rows that columns come to name. `merge` reads the
//!    shards' changes in order, and copies the updates that need no judging. Most selections are `steady`, and are
//!    written in one pass.
//! 3. `resolution` decides which shards stay in the frontier.
//! 4. `scan` writes the rows that enter and leave each result, and the snapshots.
//!
//! Nearly all frames need no draft, and are made for many neighbours at once by a [`group`].

mod advance;
mod area;
mod backlog;
mod band;
mod binding;
mod closing;
mod crowds;
mod cut;
mod draft;
mod follow;
pub mod group;
mod heard;
mod kept;
mod leaving;
mod listening;
mod live;
mod locate;
mod merge;
mod migrations;
mod nearest;
mod ordered;
mod owned;
mod part;
mod reader;
mod request;
mod resolution;
mod rooms;
mod scan;
mod sealer;
mod searches;
mod section;
mod shared_tables;
mod site;
mod sources;
mod starting;
mod steady;
mod token;
mod verify;
mod viewer;
mod walk;
mod wants;
mod workbench;

pub use advance::{Outcome, Progress};
pub use backlog::Backlog;
pub use closing::Closing;
pub use request::{Request, Wait};
pub use sealer::{Sealer, TokenKeys};
pub use starting::Starting;
pub use token::{OpenedToken, Resumed, SealWatch, renew_seal};
pub use workbench::Workbench;

use crate::plan::{Plan, Selection};
use advance::Underway;
use binding::Binding;
use draft::{Draft, Terms};
use follow::Anchor;
use kept::Kept;
use part::Part;
use searches::Sighting;
use smallvec::SmallVec;
use starting::Turn;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_model::schema::Schema;
use zonedb_model::{FastSet, Frontier, Grid, Key, Position, RowId, SessionId, ShardId, prefetch};
use zonedb_protocol::{Reset, Subscription, SubscriptionId};

#[derive(Default)]
pub struct Stream {
    frontier: Frontier,
    /// While a frame is being made: where the frontier was in the zones in which it has passed a lull for that.
    lulled: Frontier,
    /// No frame may end below this: the client has seen it there.
    floors: Frontier,
    /// No snapshot may be below this: the client has had answers from there.
    answered: Frontier,
    heard: heard::Heard,
    /// The shards of those answers that the next snapshot must read, for what they have sent elsewhere.
    sources: Vec<ShardId>,
    /// Those of them that have stopped, and that a reset goes without.
    passed_over: Vec<ShardId>,
    /// `answered`, as it was when the client last asked for a snapshot.
    answered_when_asked: Option<Arc<Frontier>>,
    /// Whose row transfers its snapshots wait for.
    client: (Key, SessionId),
    live: live::LiveQueries,
    /// The rows that live queries follow, are owned by or are centred on, in order, as of the frontier.
    anchors: SmallVec<[Anchor; 1]>,
    pub starting: Starting,
    /// Those that would hold up a reset. They start again after its frame.
    behind_reset: Vec<Query>,
    ended: Vec<SubscriptionId>,
    /// The subscriptions that go on, and whose results the next frame drops unless it replaces them.
    dropped: Vec<SubscriptionId>,
    /// Those whose results have ever been dropped. The client may have taken that for the answer to an `Unsubscribe`
    /// that is still on its way, so its token may lack them.
    maybe_forgotten: Vec<SubscriptionId>,
    reset: Option<Reset>,
    /// The subscriptions whose results the next frame must replace, because of that reset or of a new game.
    cut: Vec<SubscriptionId>,
    /// The client lets a frame replace some of its results while the others go on.
    pub takes_partial_resets: bool,
    /// It goes on taking a subscription's events while that has no result. See [`listening`].
    pub takes_events_without_rows: bool,
    /// Those of the redefined queries in `cut`.
    successors: Vec<listening::Successor>,
    last_seal: token::LastSeal,
    /// It began with a token, which has not yet been held against the mirrors.
    is_unverified: bool,
    /// The shards, in order, whose positions in that token have yet to be held against its horizons. Seals keep those.
    unchecked: Vec<ShardId>,
    /// Once the mirrors agree with that token: what is left of the searches for each nearest K's last row.
    reach_searches: Option<Vec<verify::ReachSearch>>,
    /// That token has turned out to be of transactions that the logs lack.
    is_disowned: bool,
    /// The shards whose writers have been asked whether their logs reach to where the client says that it has been.
    doubts: BTreeMap<ShardId, verify::Doubt>,
    /// The frontier may have shards that no query needs any more.
    may_shrink: bool,
    /// The client is waiting for a frame, even an empty one.
    owes_frame: bool,
    /// How many of one shard's changes a frame may span. It adapts, so that a frame has about its limit on changes.
    stride: usize,
    /// The next frame, if that takes more than one turn.
    underway: Option<Box<Underway>>,
    /// If the next frame has had to wait: where it ends, and what it is known to need.
    awaited: Option<Box<Terms>>,
    /// A subscription that has met a row which lacks a migration. The next frame must reach beyond that row's rewrite.
    spans_migration: Option<SubscriptionId>,
    backoff: group::Backoff,
    /// What its group found to be wrong while it was parked.
    broken: Option<crate::Broken>,
    /// Whether its centre went far in the last frame with steps that a group looked at.
    is_quick: bool,
}

/// One subscription, and how its query is evaluated.
pub struct Query {
    pub subscription: Subscription,
    pub plan: Plan,
    /// One for each selection, as of the stream's frontier. They match nothing until the snapshot.
    bindings: Vec<Binding>,
    /// By selection: the band of a nearest K. A draft takes it, so it is lost if the draft is discarded.
    bands: SmallVec<[Cell<Kept>; 2]>,
    /// Until its snapshot: how far the client had been answered when it asked. It waits for no later row transfers.
    answered: Option<Arc<Frontier>>,
    /// Until then too: the stream's round when it was started.
    round: u64,
    turn: Turn,
    /// Its client has no result, and is sent only its events. See [`listening`].
    is_listener: bool,
}

impl Query {
    fn new(subscription: Subscription, plan: Plan, bindings: Vec<Binding>) -> Self {
        Self {
            subscription,
            plan,
            bindings,
            bands: SmallVec::new(),
            answered: None,
            round: 0,
            turn: Turn::Waiting,
            is_listener: false,
        }
    }

    /// Its selections, each with its binding and as that aims it.
    #[inline(always)]
    fn aimed(&self) -> impl Iterator<Item = (&Selection, &Binding)> + Clone {
        self.plan.selections.iter().zip(&self.bindings).map(|(selection, it)| (it.aimed(selection), it))
    }

    fn anchors(&self) -> impl Iterator<Item = RowId> {
        self.plan
            .selections
            .iter()
            .zip(&self.bindings)
            .flat_map(|(selection, binding)| binding.anchors(selection))
    }

    /// How many rows it follows, with those that its columns name.
    pub fn anchor_count(&self) -> usize {
        self.anchors().count()
    }
}

fn anchors_of(queries: &[Query]) -> FastSet<RowId> {
    queries.iter().flat_map(Query::anchors).collect()
}

impl Stream {
    /// Its first snapshot reads the shards that have answered the client before.
    pub fn new(client: (Key, SessionId), floors: Frontier, answered: Frontier) -> Self {
        Self { client, floors, sources: answered.shards().collect(), answered, ..Self::default() }
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn subscriptions(&self) -> impl Iterator<Item = &Query> {
        let with_results = self.live.iter().filter(|query| !query.is_listener);
        with_results.chain(&self.starting.queries).chain(&self.behind_reset)
    }

    /// The live or starting query of a draft's part.
    #[inline]
    fn query(&self, part: &Part) -> &Query {
        part.query_in(self).expect("a draft is checked before it goes on")
    }

    #[inline]
    fn anchor(&self, row: RowId) -> Option<Anchor> {
        self.anchors.binary_search_by_key(&row, |anchor| anchor.row).ok().map(|index| self.anchors[index])
    }

    /// The subscriptions that have had no snapshot yet.
    pub fn starting(&self) -> impl Iterator<Item = &Subscription> {
        self.starting.queries.iter().chain(&self.behind_reset).map(|query| &query.subscription)
    }

    /// The parts of a stream that an answer reads, by their offsets.
    #[inline]
    pub fn answer_bytes() -> [std::ops::Range<usize>; 3] {
        use std::mem::offset_of;
        let fields = [
            (offset_of!(Self, answered), size_of::<Frontier>()),
            (offset_of!(Self, doubts), size_of::<BTreeMap<(), ()>>()),
            (offset_of!(Self, underway), size_of::<usize>()),
        ];
        fields.map(|(offset, size)| offset..offset + size)
    }

    /// Announces an upkeep.
    #[inline]
    pub fn prefetch_queries(&self) {
        prefetch(&self.live[..]);
    }

    /// How many subscriptions have ended since the last frame.
    pub fn ended(&self) -> usize {
        self.ended.len()
    }

    /// Where each anchor is, or is going.
    pub fn anchors(&self) -> impl Iterator<Item = (RowId, ShardId)> {
        self.anchors.iter().map(|anchor| (anchor.row, anchor.whereabouts.shard()))
    }

    /// Whether nothing that it follows is in transit, and it has every snapshot.
    pub fn is_settled(&self) -> bool {
        let is_moving = |anchor: &Anchor| matches!(anchor.whereabouts, follow::Whereabouts::Moving { .. });
        !self.may_shrink && self.starting.queries.is_empty() && !self.anchors.iter().any(is_moving)
    }

    /// Where its view is, or else its first anchor with a position.
    pub fn centre(&self) -> Option<zonedb_model::Point> {
        let view = (self.anchors.len() > 1).then(|| self.live.centre(&self.anchors)).flatten();
        view.iter().chain(&self.anchors).find_map(|anchor| anchor.point)
    }

    fn seen_of(&self, shard: ShardId) -> Option<Position> {
        let seen = [&self.frontier, &self.floors, &self.answered].map(|it| it.get(shard));
        seen.into_iter().fold(self.heard.of(shard), Option::max)
    }

    pub fn note_answer(&mut self, shard: ShardId, position: Position) {
        self.answered.raise(shard, position);
        self.doubts.get_mut(&shard).into_iter().for_each(|doubt| doubt.note_answer(position));
    }

    pub fn subscribe(&mut self, subscription: Subscription, plan: Plan) {
        self.cut.retain(|id| *id != subscription.id);
        self.await_what_was_sent();
        self.start(subscription, plan);
    }

    /// Starts a subscription again under a new game. If the client has a result for it, the next frame replaces that.
    pub fn redefine(&mut self, subscription: Subscription, plan: Plan, game: (&Schema, &Grid)) {
        let successor = listening::Successor::new(self, &subscription, &plan, game);
        match self.live.has(subscription.id) {
            true if self.takes_partial_resets => {
                self.cut.push(subscription.id);
                // A frame must end the old result even if the subscription fails before its snapshot.
                self.owes_frame = true;
            }
            true => self.reset(Reset::Redefined),
            false => {}
        }
        self.discard_work();
        self.remove(subscription.id);
        match self.cut.contains(&subscription.id) {
            true => {
                self.successors.extend(successor);
                self.start(subscription, plan)
            }
            false => self.subscribe(subscription, plan),
        }
    }

    /// After `Wait::Unreadable`. The next frame has a snapshot in the place of the changes that it may have missed.
    pub fn replace_result(&mut self, id: SubscriptionId) {
        self.discard_work();
        if !self.takes_partial_resets {
            self.reset(Reset::Redefined);
        } else if let Some(query) = self.remove(id) {
            self.cut.push(id);
            self.owes_frame = true;
            self.start(query.subscription, query.plan);
        }
    }

    fn start(&mut self, subscription: Subscription, plan: Plan) {
        let round = self.starting.round;
        plan.anchors().for_each(|row| self.starting.searches.entry(row).or_default().wanted = round);
        let bindings = vec![Binding::default(); plan.selections.len()];
        let answered = self.answered_when_asked.clone();
        self.starting.queries.push(Query { answered, round, ..Query::new(subscription, plan, bindings) });
    }

    /// The next frame says that it has ended.
    pub fn unsubscribe(&mut self, id: SubscriptionId) {
        if self.remove(id).is_some() {
            self.report_ended(&[id]);
        }
    }

    /// The next frame says that these have ended. The stream must not have them.
    pub fn report_ended(&mut self, ids: &[SubscriptionId]) {
        self.ended.extend(ids);
        self.last_seal.outdate();
        self.owes_frame = true;
    }

    /// Drops a subscription without telling the client, and returns it.
    pub fn remove(&mut self, id: SubscriptionId) -> Option<Query> {
        self.take_query(id).inspect(|_| self.drop_unused_anchors())
    }

    /// Like `remove`, with one pass over the anchors for them all.
    pub fn remove_all(&mut self, ids: &[SubscriptionId]) {
        if ids.iter().filter_map(|id| self.take_query(*id)).count() > 0 {
            self.drop_unused_anchors();
        }
    }

    fn take_query(&mut self, id: SubscriptionId) -> Option<Query> {
        let take =
            |queries: &mut Vec<Query>| queries.extract_if(.., |query| query.subscription.id == id).next();
        // A listener's subscription is starting too.
        let [live, starting] = [&mut *self.live, &mut self.starting.queries].map(take);
        let removed = starting.or(live).or_else(|| take(&mut self.behind_reset))?;
        self.awaited = None;
        self.starting.made_at.remove(&id);
        self.successors.retain(|it| it.query.subscription.id != id);
        self.spans_migration.take_if(|other| *other == id);
        match self.underway.as_mut().and_then(|underway| underway.draft.as_mut()) {
            Some(draft) if draft.resolution.is_some() => draft.remove(id),
            _ => self.underway = None,
        }
        self.may_shrink = true;
        Some(removed)
    }

    fn drop_unused_anchors(&mut self) {
        self.last_seal.outdate();
        let (live, starting) = (anchors_of(&self.live), anchors_of(&self.starting.queries));
        self.anchors.retain(|anchor| live.contains(&anchor.row));
        self.starting.searches.retain(|row, _| starting.contains(row));
    }

    fn draft(&self) -> Option<&Draft> {
        self.underway.as_ref()?.draft.as_ref()
    }

    /// Whether its next frame has all the mirrors that it needs, and only takes more time to write.
    fn is_closing(&self) -> bool {
        self.draft().is_some_and(|draft| draft.resolution.is_some())
    }

    /// Whether that frame also leaves out no subscription for which the stream would have to wait.
    pub fn has_all_it_needs(&self) -> bool {
        self.is_closing()
            && self.underway.as_ref().is_some_and(|underway| underway.terms.postponed.is_empty())
    }

    /// The size of the frame that is being written, if there is one.
    pub fn draft_bytes(&self) -> Option<usize> {
        self.draft().map(Draft::bytes)
    }

    /// Forgets the frame that is being written, if there is one.
    pub fn discard_draft(&mut self) {
        self.underway = None;
    }

    /// For when the searches or the sources of the snapshots have changed. A draft that is closing no longer reads those.
    fn discard_unresolved_snapshots(&mut self) {
        if !self.is_closing() {
            self.underway.take_if(|underway| underway.terms.with_snapshots);
        }
    }

    /// Gives up all that it has worked out for its next frame.
    fn discard_work(&mut self) {
        (self.underway, self.awaited) = (None, None);
        self.starting.choose_snapshots_again();
    }

    /// Its next frame is a snapshot of everything, no older than its last.
    pub fn reset(&mut self, why: Reset) {
        self.discard_work();
        for (shard, position) in std::mem::take(&mut self.frontier).iter() {
            self.floors.raise(shard, position);
        }
        self.anchors.clear();
        self.successors.clear();
        (self.lulled, self.spans_migration) = (Frontier::default(), None);
        self.cut.append(&mut self.dropped);
        self.starting.release_snapshots(|_| true);
        (self.is_unverified, self.unchecked, self.reach_searches) = (false, Vec::new(), None);
        self.last_seal.outdate();
        for query in std::mem::take(&mut *self.live).into_iter().filter(|query| !query.is_listener) {
            self.cut.push(query.subscription.id);
            self.start(query.subscription, query.plan);
        }
        (self.reset, self.owes_frame) = (Some(why), true);
    }

    /// Whether some subscription is waiting for its snapshot.
    pub fn is_starting(&self) -> bool {
        !self.starting.queries.is_empty()
    }

    /// How many rows it follows or is looking for.
    pub fn anchor_count(&self) -> usize {
        self.anchors.len() + self.starting.searches.len() + self.starting.named.len()
    }

    /// Whether it can have no frame without snapshots.
    fn awaits_snapshots(&self) -> bool {
        self.starting
            .queries
            .iter()
            .any(|query| self.reset.is_some() || self.cut.contains(&query.subscription.id))
    }

    pub fn is_live(&self, id: SubscriptionId) -> bool {
        self.live.has(id)
    }

    /// Whether the client has been shown, or answered from, beyond this position.
    pub fn has_seen_beyond(&self, shard: ShardId, position: Position) -> bool {
        self.seen_of(shard) > Some(position)
    }
}
