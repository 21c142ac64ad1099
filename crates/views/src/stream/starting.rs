//! Which snapshots the next frame has, so that a subscription waits only for what it needs itself.
//!
//! The subscriptions whose rows have been found become *due* together. Later ones do not join them, since each may need
//! a later closing or a wider mirror, and steady subscribing would then starve them all.
//! One that would bring a stopped zone into the frontier is held back, since that zone would stall the others.
//! One that holds up every frame, because the client has a result that cannot go on, has that result dropped.

use super::draft::Terms;
use super::request::Stop;
use super::searches::Search;
use super::{Closing, Query, Request, Sighting, Stream, Wait, listening};
use crate::plan::Scope;
use crate::{Mirrors, Want};
use std::collections::BTreeMap;
use zonedb_format::FeedFilter;
use zonedb_model::{FastSet, Frontier, Moment, RowId, ShardId, Stamp, rare};
use zonedb_protocol::{Reset, Section, SubscriptionId};

/// A stream's subscriptions that wait for their snapshots, and its searches.
#[derive(Default)]
pub struct Starting {
    pub(super) queries: Vec<Query>,
    /// The search for each of their anchors.
    pub(super) searches: BTreeMap<RowId, Search>,
    /// The search for each row that a column has come to name, until a frame makes it an anchor.
    pub(super) named: BTreeMap<RowId, Search>,
    /// How often the searches have been taken. The subscriptions of one round have come together.
    pub(super) round: u64,
    pub(super) goal: Goal,
    /// The client has been told that it waits for a shard.
    pub is_stalled: bool,
    /// The client is beyond its rates, so no further snapshot becomes due.
    pub is_unpaid: bool,
    /// The rows whose searches wait for a shard that does not answer.
    pub stuck: BTreeMap<RowId, ShardId>,
    /// When each was made that has yet to have its first snapshot. Until then it follows the gateway's game.
    pub made_at: BTreeMap<SubscriptionId, Moment>,
    /// One that was made after this may need a game, and so a migration, that the gateway lacks.
    pub has_games_until: Moment,
    /// A snapshot has met a row that lacks a migration since the last frame.
    pub(super) has_met_migration: bool,
}

/// Where a subscription stands until its snapshot.
#[derive(Clone, Copy, PartialEq)]
pub enum Turn {
    Waiting,
    Due,
    HeldBy(ShardId),
}

/// How recent the snapshots that are due must be. Nothing later raises it, or each closing would come too early.
#[derive(Default)]
pub struct Goal {
    /// Where their anchors had been found when they became due.
    pub sightings: BTreeMap<RowId, Sighting>,
    /// How far the client had been answered then.
    pub answered: Frontier,
    /// The head of each zone of their frame, when a draft first met its mirror. Otherwise a quiet zone would set
    /// the snapshots' time.
    pub heads: Frontier,
}

impl Starting {
    pub(super) fn note_heads(&mut self, frontier: &Frontier, joining: &[Want], mirrors: &dyn Mirrors) {
        if self.due().all(|query| query.plan.is_shared()) {
            return;
        }
        let shards = frontier.shards().chain(joining.iter().map(|want| want.shard));
        for mirror in shards.filter_map(|shard| mirrors.mirror(shard)) {
            if mirror.shard != mirrors.grid().shared_shard() && !self.goal.heads.contains(mirror.shard) {
                self.goal.heads.set(mirror.shard, mirror.head());
            }
        }
    }

    /// Whether some subscription needs no further search for its snapshot.
    pub fn has_snapshots_ready(&self) -> bool {
        self.queries.iter().any(|query| self.has_found_anchors(query))
    }

    fn has_found_anchors(&self, query: &Query) -> bool {
        query.plan.anchors().all(|row| self.searches[&row].sighting_for(query.round).is_some())
    }

    pub(super) fn due(&self) -> impl Iterator<Item = &Query> + Clone {
        self.queries.iter().filter(|query| query.turn == Turn::Due)
    }

    /// The owners whose rows those snapshots read, each with what they need of the zone that it is in.
    pub fn due_owners(&self) -> impl Iterator<Item = (RowId, FeedFilter)> {
        let selections = self.due().flat_map(|query| &query.plan.selections);
        selections.filter(|it| it.reference.is_none()).filter_map(|it| match it.scope {
            Scope::OwnedBy(owner) => Some((owner, it.feed_filter() | FeedFilter::of_row(owner))),
            _ => None,
        })
    }

    /// For each starting subscription, whether it may become due. Those that came together wait for each other's searches
    /// until the stream is stalled, so that each mirror is fetched once for them all.
    fn readiness(&self) -> Vec<bool> {
        let found = Vec::from_iter(self.queries.iter().map(|query| self.has_found_anchors(query)));
        let queries = self.queries.iter().zip(found);
        let open: FastSet<_> =
            queries.clone().filter(|(_, is_found)| !is_found).map(|(it, _)| it.round).collect();
        let may_go =
            |query: &Query| query.turn == Turn::Waiting && (self.is_stalled || !open.contains(&query.round));
        queries.map(|(query, is_found)| is_found && may_go(query)).collect()
    }

    /// Call it while there is no draft. Returns whether any snapshot is due. None is unless all that are `cut` are.
    #[inline]
    pub(super) fn choose_snapshots(&mut self, cut: &[SubscriptionId], answered: &Frontier) -> bool {
        if !self.queries.is_empty() && !self.is_unpaid && self.due().next().is_none() {
            let ready = self.readiness();
            let mut queries = self.queries.iter().zip(&ready);
            if queries.any(|(query, is_ready)| !is_ready && cut.contains(&query.subscription.id)) {
                return false;
            }
            self.goal = Goal { answered: answered.clone(), ..Goal::default() };
            for (query, _) in self.queries.iter_mut().zip(ready).filter(|(_, is_ready)| *is_ready) {
                query.turn = Turn::Due;
                let sighting = |row| Some((row, self.searches[&row].sighting_for(query.round)?));
                self.goal.sightings.extend(query.plan.anchors().filter_map(sighting));
            }
        }
        self.due().next().is_some()
    }

    /// Lets the later subscriptions join those that are due.
    pub(super) fn choose_snapshots_again(&mut self) {
        self.goal = Goal::default();
        let due = self.queries.iter_mut().filter(|query| query.turn == Turn::Due);
        due.for_each(|query| query.turn = Turn::Waiting);
    }

    /// The zones for which snapshots are held back.
    pub fn awaited_zones(&self) -> impl Iterator<Item = ShardId> {
        self.queries.iter().filter_map(|it| if let Turn::HeldBy(zone) = it.turn { Some(zone) } else { None })
    }

    /// Tries those snapshots again. Their views may have moved away, or the other subscriptions may have ended.
    pub fn release_snapshots(&mut self, is_released: impl Fn(ShardId) -> bool) {
        let held =
            self.queries.iter_mut().filter(|it| matches!(it.turn, Turn::HeldBy(zone) if is_released(zone)));
        held.for_each(|query| query.turn = Turn::Waiting);
    }

    /// What those snapshots wait for.
    pub(super) fn waits_of_held(&self, mirrors: &dyn Mirrors) -> impl Iterator<Item = Wait> {
        self.awaited_zones().flat_map(|zone| waits_for_commit(zone, mirrors))
    }
}

/// Only a commit shows that a zone has come back.
fn waits_for_commit(zone: ShardId, mirrors: &dyn Mirrors) -> impl Iterator<Item = Wait> {
    let stamp = mirrors.mirror(zone).map(|mirror| Stamp(mirror.head_stamp().0 + 1));
    let closing = stamp.map(|stamp| Wait::Closing(Closing { stamp, zones: [zone][..].into(), oldest: None }));
    closing.into_iter().chain([Wait::Progress(zone)])
}

impl Stream {
    /// Whether a snapshot that needs this late shard must wait for the sake of the other subscriptions.
    pub(super) fn must_hold_back(&self, id: SubscriptionId, shard: ShardId, request: &Request) -> bool {
        let is_other = |query: &Query| query.subscription.id != id && !matches!(query.turn, Turn::HeldBy(_));
        shard != request.mirrors.grid().shared_shard()
            && !self.frontier.contains(shard)
            && (!self.cut.contains(&id) || request.may_drop_results && self.reset.is_none())
            && self.live.iter().chain(&self.starting.queries).any(is_other)
    }

    /// Returns the terms on which the other snapshots begin again. No result is dropped until a stall has been told.
    pub(super) fn hold_back(
        &mut self,
        id: SubscriptionId,
        zone: ShardId,
        mirrors: &dyn Mirrors,
    ) -> Result<Terms, Stop> {
        rare!("gateway: a snapshot of a late zone is held back");
        if self.cut.contains(&id) {
            if !self.starting.is_stalled {
                return Err(Stop::Wait(waits_for_commit(zone, mirrors).collect()));
            }
            self.drop_result(id);
        }
        let held = self.starting.queries.iter_mut().filter(|query| query.subscription.id == id);
        held.for_each(|query| query.turn = Turn::HeldBy(zone));
        Ok(Terms { with_snapshots: true, ..Terms::default() })
    }

    /// The results that no frame can leave as they are: redefined ones, and one that has met a row which is behind.
    /// A reset waits for all its snapshots, unless one waits for a migration.
    fn obstacles(&self) -> Vec<SubscriptionId> {
        let ids = self.starting.queries.iter().map(|query| query.subscription.id);
        let may_go = self.reset.is_none() || self.starting.has_met_migration;
        ids.filter(|id| may_go && self.cut.contains(id)).chain(self.spans_migration).collect()
    }

    /// Whether such results hold up other subscriptions.
    pub fn is_obstructed(&self) -> bool {
        self.subscriptions().nth(1).is_some() && !self.obstacles().is_empty()
    }

    /// The next frame drops those results, and their snapshots follow like those of new subscriptions.
    pub fn drop_obstacles(&mut self) {
        for id in self.obstacles() {
            self.drop_result(id);
            if self.starting.has_met_migration {
                listening::succeed(self, id);
            }
        }
    }

    /// Only a frame in which no zone moves can leave a stopped zone, and that cannot have a redefined query's snapshot.
    /// A reset does both at once, and costs a lone query nothing.
    pub fn make_way_for_endings(&mut self, may_drop_results: bool) {
        match self.reset.is_none() && self.awaits_snapshots() {
            true if may_drop_results && self.is_obstructed() => self.drop_obstacles(),
            true => self.reset(Reset::Redefined),
            false => {}
        }
    }

    fn drop_result(&mut self, id: SubscriptionId) {
        self.discard_work();
        if self.live.has(id)
            && !listening::begin(self, id)
            && let Some(query) = self.remove(id)
        {
            self.start(query.subscription, query.plan);
        }
        self.cut.retain(|other| *other != id);
        self.dropped.retain(|other| *other != id);
        self.dropped.push(id);
        let is_kept = |other: &SubscriptionId| *other == id || self.maybe_forgotten.contains(other);
        self.maybe_forgotten = self.subscriptions().map(|it| it.subscription.id).filter(is_kept).collect();
        self.report_ended(&[]);
    }

    /// A frame's `ended`. A snapshot that has come in time replaces its result by itself.
    pub(super) fn take_ended(&mut self, sections: &mut Vec<Section>) -> Vec<SubscriptionId> {
        let (mut ended, dropped) = (std::mem::take(&mut self.ended), std::mem::take(&mut self.dropped));
        ended.extend(dropped.into_iter().filter(|id| self.starting().any(|it| it.id == *id)));
        self.successors.clear();
        listening::announce(&self.live, &ended, sections);
        ended
    }
}
