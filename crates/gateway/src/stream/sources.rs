//! The shards in which a client's calls were answered, as far as its snapshots must read them (S5).
//!
//! A call may have sent a row to another zone, or a request that wrote there. A snapshot of that zone alone could lack
//! either. So a snapshot's frame also reads the shard of the answer: the row is then in transit from it or has arrived,
//! and a consistent frontier has what that shard has heard of.
//! It waits for that shard if it has stopped, since nobody else can tell what it has sent.
//!
//! A row for an owner elsewhere may go through further shards, of which the first hears nothing. So a snapshot of that
//! owner's rows waits until the row has been found with its owner, and reads the shard in which that was.

use super::{Lack, Stream};
use crate::feeds::{Feeds, Want};
use crate::mirror::Mirror;
use crate::plan::{Plan, Selection};
use crate::work::Step;
use zonedb_model::request::{Gift, RowsSent};
use zonedb_model::{Frontier, Grid, Position, RowId, ShardId, Sieve, rare};

/// A stream remembers this many gifts, and as many more that a snapshot waits for.
const GIFTS_KEPT: usize = 256;

/// How far the search for a gift has got. There is none until a snapshot needs it.
#[derive(Clone, Copy, PartialEq)]
pub enum Landing {
    Unwanted,
    Wanted,
    Asked,
}

/// Whether a query may be one of this owner's rows. What a column names is not known before its snapshot.
fn may_read_rows_of(plan: &Plan, owner: RowId) -> bool {
    plan.selections.iter().any(|selection: &Selection| match &selection.reference {
        Some(reference) => reference.owner == Some(owner.table()),
        None => selection.owner() == Some(owner),
    })
}

/// Whether all that a source had sent by its last answer has arrived at `position`. If so, `answered` takes its needs.
fn settle(answered: &mut Frontier, mirror: &Mirror, position: Position) -> bool {
    let has_arrived = !mirror.has_transit_at(position, answered.get(mirror.shard).unwrap_or(position));
    if has_arrived {
        mirror.needs().for_each(|other| answered.raise(other, mirror.need_at(position, other)));
    }
    has_arrived
}

impl Stream {
    /// Takes what a call's transaction has sent. If it `has_asked`, the answer to its exchange stands for its shard.
    pub fn note_sent(&mut self, shard: ShardId, sent: RowsSent, has_asked: bool) {
        if sent != RowsSent::Nothing && !has_asked {
            self.note_source(shard);
        }
        if let RowsSent::Gifts(gifts) = sent {
            self.gifts.extend(gifts.into_iter().map(|gift| (gift, Landing::Unwanted)));
            let room = GIFTS_KEPT + self.awaited_gifts().count().min(GIFTS_KEPT);
            let mut excess = self.gifts.len().saturating_sub(room);
            self.gifts.retain(|(_, landing)| {
                let is_dropped = excess > 0 && *landing == Landing::Unwanted;
                excess -= usize::from(is_dropped);
                !is_dropped
            });
        }
    }

    /// Call when the client asks for a snapshot of this query. It does not wait for the gifts of later answers.
    pub(super) fn await_what_was_sent(&mut self, plan: &Plan) {
        self.passed_over.clear();
        for (gift, landing) in &mut self.gifts {
            if *landing == Landing::Unwanted && may_read_rows_of(plan, gift.owner) {
                *landing = Landing::Wanted;
            }
        }
    }

    pub(super) fn stop_awaiting_unread_gifts(&mut self) {
        for (gift, landing) in &mut self.gifts {
            if !self.starting.iter().any(|query| may_read_rows_of(&query.plan, gift.owner)) {
                *landing = Landing::Unwanted;
            }
        }
    }

    pub(super) fn awaited_gifts(&self) -> impl Iterator<Item = RowId> {
        self.gifts.iter().filter(|(_, landing)| *landing != Landing::Unwanted).map(|(gift, _)| gift.row)
    }

    /// Up to `most` of the gifts that the writers should now be asked about.
    pub fn take_landings(&mut self, most: usize) -> Vec<RowId> {
        let wanted = self.gifts.iter_mut().filter(|(_, landing)| *landing == Landing::Wanted);
        wanted.take(most).map(|(gift, landing)| (*landing = Landing::Asked, gift.row).1).collect()
    }

    /// `found` is where the row was with its owner, or `None` if the search failed.
    pub fn end_landing(&mut self, row: RowId, found: Option<(ShardId, Position)>) {
        let is_asked = |(gift, landing): &(Gift, Landing)| gift.row == row && *landing == Landing::Asked;
        let Some(index) = self.gifts.iter().position(is_asked) else { return };
        let Some((shard, position)) = found else { return self.gifts[index].1 = Landing::Wanted };
        rare!("gateway: a snapshot has waited for a row to reach its owner");
        self.gifts.remove(index);
        self.note_answer(shard, position);
        self.note_source(shard);
    }

    fn note_source(&mut self, shard: ShardId) {
        if !self.sources.contains(&shard) {
            self.sources.push(shard);
        }
    }

    /// Every sieve lets departures and needs through, so these mirrors need no rows. Shared tables send nothing.
    pub(super) fn wants_of_sources(&self, grid: &Grid) -> impl Iterator<Item = Want> {
        let is_apart = |shard: &&ShardId| **shard < grid.shared_shard() && !self.frontier.contains(**shard);
        self.sources
            .iter()
            .filter(is_apart)
            .filter(|shard| !self.passed_over.contains(shard))
            .map(|&shard| Want { shard, since: None, sieve: Sieve::default() })
    }

    /// Forgets the sources that a frame leaves with nothing in transit. What they need is then all that later
    /// snapshots have to pass.
    pub(super) fn settle_sources(&mut self, feeds: &Feeds, end: &Frontier, next: &Frontier) {
        let answered = &mut self.answered;
        self.sources.retain(|&shard| {
            let left = end.get(shard).filter(|at| !next.contains(shard) && Some(*at) >= answered.get(shard));
            !feeds
                .mirror(shard)
                .zip(left)
                .is_some_and(|(mirror, position)| settle(answered, mirror, position))
        });
    }

    /// Fails while a snapshot would have to read more than `most` sources, which a forged `Hello` can bring about.
    /// Their mirrors are asked for in batches, and each source is forgotten once it has nothing in transit.
    pub(super) fn thin_sources(&mut self, feeds: &Feeds, most: usize) -> Result<(), Lack> {
        let grid = &feeds.world().grid;
        if self.sources.len() <= most || self.wants_of_sources(grid).nth(most).is_none() {
            return Ok(());
        }
        feeds.work.add(Step::Lookup, self.sources.len());
        let Self { sources, answered, frontier, .. } = self;
        sources.retain(|&shard| {
            let is_level = |mirror: &&Mirror| Some(mirror.head()) >= answered.get(shard);
            let mirror = feeds.mirror(shard).filter(is_level).filter(|_| !frontier.contains(shard));
            !mirror.is_some_and(|mirror| settle(answered, mirror, mirror.head()))
        });
        let wants: Vec<_> = self.wants_of_sources(grid).take(most + 1).collect();
        if wants.len() <= most {
            return Ok(());
        }
        Err(if wants.iter().all(|want| feeds.has(want)) {
            Lack::Progress(wants[0].shard)
        } else {
            Lack::Shards(wants)
        })
    }

    /// The client has not asked for the snapshots of a reset, so a stopped source must not hold up those alone (L3).
    pub fn pass_over_sources(&mut self, is_stopped: impl Fn(ShardId) -> bool) {
        let is_reset_alone = self.awaits_snapshots()
            && self.starting.iter().all(|query| self.cut.contains(&query.subscription.id));
        let sources = self.sources.iter().copied().filter(|shard| is_reset_alone && is_stopped(*shard));
        let new: Vec<_> = sources.filter(|shard| !self.passed_over.contains(shard)).collect();
        if !new.is_empty() {
            rare!("gateway: a reset goes without a shard that answered its client");
            self.passed_over.extend(new);
            self.surveying.take_if(|survey| survey.with_snapshots);
        }
    }
}
