//! One client's subscriptions, and its place in the shards' histories.
//!
//! A stream keeps no rows and no queue. It is a frontier and an aim, and one operation moves it on: the
//! frame from that frontier to a later one, drawn from the mirrors. A live client, a slow one and one that
//! has just brought its token from another gateway differ only in how far back their frontiers are.
//!
//! A frame is made in three steps, a module each:
//! 1. `cut` picks where it ends: the latest consistent frontier over the shards known to be involved, or an earlier
//!    one if `pivots` finds that a query is aimed anew on the way.
//! 2. `survey` follows the anchors to that end and works out which shards the queries touch there. If it
//!    meets another shard, that joins and both steps are taken again.
//! 3. `live` writes each subscription's changes, and aims it anew.
//!
//! The rows that enter a result may be very many, so `scan` reads them a slice at a time, and the frame waits as a
//! `draft` meanwhile. A survey of very many anchors waits as a `partial` one. `top` does the same for a result with a limit, and `references` aims the queries that read their
//! keys from a column.

mod area;
mod bounds;
mod by_row;
mod cap;
mod cut;
mod draft;
mod earlier;
mod follow;
mod frame;
mod leaving;
mod live;
mod nearest;
mod owned;
mod partial;
mod pivots;
mod references;
mod scan;
mod seal;
mod section;
mod shared;
mod shared_tables;
mod sources;
mod steady;
mod survey;
mod top;
mod verify;
mod wants;
mod workbench;

pub use frame::{Progress, Request};
pub use seal::{Resumed, Sealer, TokenKeys};
pub use workbench::Workbench;

use crate::Want;
use crate::plan::Plan;
use area::Reach;
use follow::Anchor;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_model::feed::Since;
use zonedb_model::{FastSet, Frontier, Key, Position, RowId, SessionId, ShardId, Stamp, prefetch};
use zonedb_protocol::{Reset, Subscription, SubscriptionId};

#[derive(Default)]
pub struct Stream {
    frontier: Frontier,
    /// No shard may join the frontier below this: the client has seen it there.
    floors: Frontier,
    /// The floors that the client came with, which may be forged.
    claimed: Frontier,
    /// No snapshot may be below this: the client has had answers from there.
    answered: Frontier,
    /// The shards of those answers that the next snapshot must read, for what they have sent elsewhere.
    sources: Vec<ShardId>,
    /// Those of them that have stopped, and that a reset goes without.
    passed_over: Vec<ShardId>,
    /// `answered`, as it was when the client last asked for a snapshot.
    answered_when_asked: Option<Arc<Frontier>>,
    /// Whose gifts its snapshots wait for.
    client: (Key, SessionId),
    /// In the order of their ids.
    live: Vec<Query>,
    /// The rows that live queries follow, are owned by or are centred on, in order, as of the frontier.
    anchors: SmallVec<[Anchor; 1]>,
    /// Waiting for their snapshots.
    starting: Vec<Query>,
    /// Those that would hold up a reset. They start again after its frame.
    behind_reset: Vec<Query>,
    /// The search for each anchor of those that are starting.
    searches: BTreeMap<RowId, Search>,
    /// The search for each row that a column has come to name, until a frame makes it an anchor.
    named: BTreeMap<RowId, Search>,
    /// Whether some of those were wanted for an earlier frame, and have not been looked through since.
    has_old_names: bool,
    ended: Vec<SubscriptionId>,
    reset: Option<Reset>,
    /// The subscriptions whose results that reset will drop.
    cut: Vec<SubscriptionId>,
    /// No transaction of the frontier is from later than this, in units of 2^20 microseconds.
    horizon: u32,
    /// It has moved on since the client's last frame, over transactions that are stamped no later than this.
    untold: Stamp,
    /// It began with a token, which has not yet been held against the mirrors.
    is_unverified: bool,
    /// As of its last seal: the shards of the frontier that it could not leave without reading them.
    entangled: SmallVec<[ShardId; 4]>,
    /// That token has turned out to be of transactions that the logs lack.
    is_disowned: bool,
    /// The shards whose writers have been asked whether their logs reach to where the client says that it has been.
    doubts: BTreeMap<ShardId, verify::Doubt>,
    /// The frontier may have shards that no query needs any more.
    may_shrink: bool,
    /// Its position in the shared shard, if its last turn left that shard out since it could not be read there.
    held_shared: Option<Position>,
    /// The queries of shared tables that its last turn could not begin.
    set_aside: Vec<SubscriptionId>,
    /// The client is waiting for a frame, even an empty one.
    owes_frame: bool,
    /// The frame that is being written, if that takes more than one turn.
    suspended: Option<Box<draft::Suspended>>,
    /// The next frame ends at this stamp, since it has had to wait for mirrors. Followed rows that keep moving could
    /// otherwise keep it waiting for ever new ones.
    goal: Option<Stamp>,
    /// The survey for the next frame, if that takes more than one turn.
    surveying: Option<Box<partial::PartialSurvey>>,
}

/// One subscription, and how its query is evaluated.
pub struct Query {
    subscription: Subscription,
    plan: Plan,
    /// One for each selection: how far a nearest K reaches, if it has K rows.
    reaches: SmallVec<[Option<Reach>; 2]>,
    /// Until its snapshot: how far the client had been answered when it asked. It waits for no later gifts.
    answered: Option<Arc<Frontier>>,
}

enum Search {
    Wanted,
    Asked,
    /// A subscription came after the question went out, and must not be older than that.
    AskAgain,
    Found {
        shard: ShardId,
        position: Position,
        exists: bool,
    },
}

/// Why a stream cannot move on just now.
#[derive(Debug)]
pub enum Lack {
    /// These shards must be mirrored, or join the cut.
    Shards(Vec<Want>),
    /// This mirror has not got far enough.
    Progress(ShardId),
    /// A gift that set out for this shard has not reached an owner whose rows the client has asked for.
    Gift(ShardId),
    /// This mirror does not reach far enough back.
    Past(ShardId, Since),
    /// History no longer reaches to where this row was found.
    Search(RowId),
    /// Columns name these rows, which are in order and are not anchors yet. Not all of them have been found.
    Rows(Vec<RowId>),
    /// A column names more rows than this subscription, or its connection, may follow.
    Room(SubscriptionId),
    /// The token that the stream began with is of transactions that the logs do not have.
    Truth,
    /// The next frame cannot end before a column's change, and would leave out earlier changes of what that named.
    Order,
    /// The turn's slice has ended in the middle of a survey, which the next turn continues.
    Time,
}

fn anchors_of(queries: &[Query]) -> FastSet<RowId> {
    queries.iter().flat_map(|query| query.plan.anchors()).collect()
}

impl Stream {
    /// Its first snapshot reads the shards that have answered the client before.
    pub fn new(client: (Key, SessionId), floors: Frontier, answered: Frontier) -> Self {
        Self {
            client,
            claimed: floors.clone(),
            floors,
            sources: answered.shards().collect(),
            answered,
            ..Self::default()
        }
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn subscriptions(&self) -> impl Iterator<Item = (&Subscription, &Plan)> {
        self.live
            .iter()
            .chain(&self.starting)
            .chain(&self.behind_reset)
            .map(|query| (&query.subscription, &query.plan))
    }

    /// The subscriptions that have had no snapshot yet.
    pub fn starting(&self) -> impl Iterator<Item = &Subscription> {
        self.starting.iter().chain(&self.behind_reset).map(|query| &query.subscription)
    }

    pub fn prefetch_queries(&self) {
        prefetch(&self.live[..]);
    }

    pub fn prefetch_selections(&self) {
        self.live.iter().for_each(|query| prefetch(&query.plan.selections[..]));
    }

    /// How many subscriptions have ended since the last frame.
    pub fn ended(&self) -> usize {
        self.ended.len()
    }

    /// Whether a subscription has had its snapshot.
    pub fn is_live(&self, id: SubscriptionId) -> bool {
        self.live.iter().any(|query| query.subscription.id == id)
    }

    /// Where each anchor is, or is going.
    pub fn anchors(&self) -> impl Iterator<Item = (RowId, ShardId)> {
        self.anchors.iter().map(|anchor| (anchor.row, anchor.whereabouts.shard()))
    }

    /// Whether nothing that it follows is in transit, and it has every snapshot.
    pub fn is_settled(&self) -> bool {
        let is_moving = |anchor: &Anchor| matches!(anchor.whereabouts, follow::Whereabouts::Moving { .. });
        !self.may_shrink && self.starting.is_empty() && !self.anchors.iter().any(is_moving)
    }

    /// Where its first anchor with a position is.
    pub fn centre(&self) -> Option<zonedb_model::Point> {
        self.anchors.iter().find_map(|anchor| anchor.point)
    }

    /// Where the anchors of the subscriptions that are starting have been found.
    pub fn sightings(&self) -> impl Iterator<Item = (RowId, ShardId)> {
        self.found().map(|(row, shard, _)| (row, shard))
    }

    fn found(&self) -> impl Iterator<Item = (RowId, ShardId, Position)> {
        self.searches.iter().filter_map(|(row, search)| match search {
            Search::Found { shard, position, .. } => Some((*row, *shard, *position)),
            _ => None,
        })
    }

    /// Whether the client has been shown, or answered from, beyond this position.
    pub fn has_seen_beyond(&self, shard: ShardId, position: Position) -> bool {
        [&self.frontier, &self.floors, &self.answered].iter().any(|seen| seen.get(shard) > Some(position))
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

    /// Starts a subscription again under a new game. The client has not asked for the snapshot of one that is cut.
    pub fn redefine(&mut self, subscription: Subscription, plan: Plan) {
        match self.cut.contains(&subscription.id) {
            true => self.start(subscription, plan),
            false => self.subscribe(subscription, plan),
        }
    }

    fn start(&mut self, subscription: Subscription, mut plan: Plan) {
        plan.clear_aim();
        self.surveying.take_if(|survey| survey.with_snapshots);
        for row in plan.anchors() {
            let search = self.searches.entry(row).or_insert(Search::Wanted);
            *search = if matches!(search, Search::Asked | Search::AskAgain) {
                Search::AskAgain
            } else {
                Search::Wanted
            };
        }
        let reaches = plan.selections.iter().map(|_| None).collect();
        self.starting.push(Query { subscription, plan, reaches, answered: self.answered_when_asked.clone() });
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
        let removed = take(&mut self.live)
            .or_else(|| take(&mut self.starting))
            .or_else(|| take(&mut self.behind_reset))?;
        self.surveying = None;
        if let Some(suspended) = &mut self.suspended {
            suspended.draft.remove(id);
        }
        self.may_shrink = true;
        Some(removed)
    }

    fn drop_unused_anchors(&mut self) {
        let (live, starting) = (anchors_of(&self.live), anchors_of(&self.starting));
        self.anchors.retain(|anchor| live.contains(&anchor.row));
        self.searches.retain(|row, _| starting.contains(row));
    }

    /// Whether the survey for its next frame is waiting for another turn.
    pub fn is_surveying(&self) -> bool {
        self.surveying.is_some()
    }

    /// The size of the frame that is being written, if there is one.
    pub fn draft_bytes(&self) -> Option<usize> {
        self.suspended.as_ref().map(|suspended| suspended.draft.bytes())
    }

    /// Its next frame is a snapshot of everything, no older than its last.
    pub fn reset(&mut self, why: Reset) {
        self.discard_draft();
        self.surveying = None;
        for (shard, position) in std::mem::take(&mut self.frontier).iter() {
            self.floors.raise(shard, position);
        }
        self.anchors.clear();
        (self.is_unverified, self.goal) = (false, None);
        for query in std::mem::take(&mut self.live) {
            self.cut.push(query.subscription.id);
            self.start(query.subscription, query.plan);
        }
        (self.reset, self.owes_frame) = (Some(why), true);
    }

    /// Up to `most` of the rows that the writers should now be asked about.
    pub fn take_searches(&mut self, most: usize) -> Vec<RowId> {
        let wanted = self
            .searches
            .iter_mut()
            .chain(&mut self.named)
            .filter(|(_, search)| matches!(search, Search::Wanted));
        wanted.take(most).map(|(row, search)| (*search = Search::Asked, *row).1).collect()
    }

    /// `found` is `None` if the search failed, or has gone stale.
    pub fn end_search(&mut self, row: RowId, found: Option<(ShardId, Position, bool)>) {
        for search in self.searches.get_mut(&row).into_iter().chain(self.named.get_mut(&row)) {
            self.surveying.take_if(|survey| survey.with_snapshots && found.is_none());
            *search = match (found, &*search) {
                (Some(_), Search::Found { .. }) => continue,
                (Some((shard, position, exists)), Search::Asked) => Search::Found { shard, position, exists },
                _ => Search::Wanted,
            };
        }
    }

    /// The rows that have not been found yet.
    pub fn open_searches(&self) -> impl Iterator<Item = RowId> {
        self.searches
            .iter()
            .chain(&self.named)
            .filter(|(_, search)| !matches!(search, Search::Found { .. }))
            .map(|(row, _)| *row)
    }

    /// Whether some subscription is waiting for its snapshot.
    pub fn is_starting(&self) -> bool {
        !self.starting.is_empty()
    }

    /// How many rows it follows or is looking for.
    pub fn anchor_count(&self) -> usize {
        self.anchors.len() + self.searches.len() + self.named.len()
    }

    pub fn has_snapshots_ready(&self) -> bool {
        !self.starting.is_empty()
            && self.searches.values().all(|search| matches!(search, Search::Found { .. }))
    }

    /// Whether it can have no frame without snapshots.
    pub fn awaits_snapshots(&self) -> bool {
        self.reset.is_some() && !self.starting.is_empty()
    }
}
