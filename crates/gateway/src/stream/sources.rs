//! The shards in which a client's calls were answered, as far as its snapshots must read them (S5).
//!
//! A call may have sent a row to another zone, or a request that wrote there. A snapshot of that zone alone could lack
//! either. So a snapshot's frame also reads the shard of the answer: the row is then in transit from it or has arrived,
//! and a consistent frontier has what that shard has heard of.
//! It waits for that shard if it has stopped, since nobody else can tell what it has sent.
//!
//! A row for an owner elsewhere may go through further shards, of which the first hears nothing. So a snapshot of that
//! owner's rows waits until the row has been found with its owner, and reads no shard from before that.
//! One row stands for all of a gift, and may have left the owner again. So the owner is looked for next, in the same way.
//! The search begins soon after the answer, so that it is over before a later stop.

use super::{Lack, Query, Stream};
use crate::feeds::{Feeds, Want};
use crate::mirror::Mirror;
use crate::plan::{Plan, Selection};
use crate::work::Step;
use std::collections::BTreeSet;
use zonedb_model::log::Transit;
use zonedb_model::request::{Gift, RowsSent};
use zonedb_model::{Frontier, Grid, Position, RowId, ShardId, Sieve, rare};

/// A stream remembers this many gifts, and as many more that a snapshot waits for.
const GIFTS_KEPT: usize = 256;

/// A gift that has not yet been found with its owner.
pub struct Landing {
    /// Once its row has been found, the owner takes that row's place here.
    gift: Gift,
    /// A snapshot waits for it.
    is_awaited: bool,
    is_asked_for: bool,
}

/// Whether a query may be one of this owner's rows. What a column names is not known before its snapshot.
fn may_read_rows_of(plan: &Plan, owner: RowId) -> bool {
    plan.selections.iter().any(|selection: &Selection| match &selection.reference {
        Some(reference) => reference.owner == Some(owner.table()),
        None => selection.owner() == Some(owner),
    })
}

impl Stream {
    /// Takes what a call's transaction has sent. If it `has_asked`, the answer to its exchange stands for its shard.
    pub fn note_sent(&mut self, shard: ShardId, sent: RowsSent, has_asked: bool) {
        if let RowsSent::Nothing(left) = &sent {
            return left.iter().for_each(|(shard, position)| self.note_answer(shard, position));
        }
        if !has_asked && !self.sources.contains(&shard) {
            self.sources.push(shard);
        }
        if let RowsSent::Gifts(gifts) = sent {
            let new = |gift| Landing { gift, is_awaited: false, is_asked_for: false };
            self.gifts.extend(gifts.into_iter().map(new));
            let room = GIFTS_KEPT + self.awaited_gifts().count().min(GIFTS_KEPT);
            let mut excess = self.gifts.len().saturating_sub(room);
            self.gifts.retain(|landing| {
                let is_dropped = excess > 0 && !landing.is_awaited && !landing.is_asked_for;
                excess -= usize::from(is_dropped);
                !is_dropped
            });
        }
    }

    /// Call when the client asks for a snapshot of this query. It does not wait for the gifts of later answers.
    pub(super) fn await_what_was_sent(&mut self, plan: &Plan) {
        self.passed_over.clear();
        for landing in &mut self.gifts {
            landing.is_awaited |= may_read_rows_of(plan, landing.gift.owner);
        }
    }

    pub(super) fn stop_awaiting_unread_gifts(&mut self) {
        for Landing { gift, is_awaited, .. } in self.gifts.iter_mut().filter(|it| it.is_awaited) {
            let mut asked = self.starting.iter().filter(|query| !self.cut.contains(&query.subscription.id));
            *is_awaited = asked.any(|query| may_read_rows_of(&query.plan, gift.owner));
        }
    }

    pub(super) fn awaited_gifts(&self) -> impl Iterator<Item = RowId> {
        self.gifts.iter().filter(|landing| landing.is_awaited).map(|landing| landing.gift.row)
    }

    /// Up to `most` of the gifts that the writers should now be asked about, among those that a snapshot waits for or
    /// among the others. A row has one request at a time, so that no reply ends a search which began after it was made.
    pub fn take_landings(&mut self, most: usize, are_awaited: bool) -> Vec<RowId> {
        let mut asked: BTreeSet<_> =
            self.gifts.iter().filter(|it| it.is_asked_for).map(|it| it.gift.row).collect();
        let wanted =
            self.gifts.iter_mut().filter(|it| it.is_awaited == are_awaited && asked.insert(it.gift.row));
        wanted.take(most).map(|landing| (landing.is_asked_for = true, landing.gift.row).1).collect()
    }

    /// `found` is where the row was with its owner, or `None` if the search failed. Returns whether a snapshot was
    /// waiting for this.
    pub fn end_landing(&mut self, row: RowId, found: Option<(ShardId, Position)>, sent: RowsSent) -> bool {
        let is_asked_for = |landing: &Landing| landing.gift.row == row && landing.is_asked_for;
        let Some(index) = self.gifts.iter().position(is_asked_for) else { return false };
        let Some((shard, position)) = found else {
            self.gifts[index].is_asked_for = false;
            return false;
        };
        let Landing { gift: Gift { owner, .. }, is_awaited: was_awaited, .. } = self.gifts.remove(index);
        if row != owner {
            let gift = Gift { row: owner, owner };
            match self.gifts.iter_mut().find(|it| it.gift == gift && !it.is_asked_for) {
                Some(landing) => landing.is_awaited |= was_awaited,
                None => {
                    self.gifts.insert(index, Landing { gift, is_awaited: was_awaited, is_asked_for: false })
                }
            }
        }
        self.note_answer(shard, position);
        self.note_sent(shard, sent, false);
        if was_awaited {
            rare!("gateway: a snapshot has waited for a row to reach its owner");
        }
        was_awaited
    }

    /// Those that the next snapshots must read. No call sends a row to a shared table.
    pub(super) fn sources_to_read(&self) -> &[ShardId] {
        if self.starting.iter().all(|query| query.plan.is_shared()) { &[] } else { &self.sources }
    }

    /// Every sieve lets departures and needs through, so these mirrors need no rows. Shared tables send nothing.
    pub(super) fn wants_of_sources(&self, grid: &Grid) -> impl Iterator<Item = Want> {
        let is_apart = |shard: &&ShardId| **shard < grid.shared_shard() && !self.frontier.contains(**shard);
        self.sources_to_read()
            .iter()
            .filter(is_apart)
            .filter(|shard| !self.passed_over.contains(shard))
            .map(|&shard| Want { shard, since: None, sieve: Sieve::default() })
    }

    /// Forgets the sources that a frame leaves, if their rows have all arrived by its end.
    pub(super) fn settle_sources(&mut self, feeds: &Feeds, end: &Frontier, next: &Frontier) {
        self.settle_sources_at(feeds, end, |mirror| {
            end.get(mirror.shard).filter(|_| !next.contains(mirror.shard))
        });
    }

    /// Forgets the sources whose mirrors show by now that their rows have arrived, so that a later stop holds nothing up.
    pub fn settle_mirrored_sources(&mut self, feeds: &Feeds) {
        // A snapshot's survey may have counted on reading them.
        if self.starting.is_empty() {
            feeds.work.add(Step::Lookup, self.sources.len());
            self.settle_sources_at(feeds, &Frontier::default(), |mirror| Some(mirror.head()));
        }
    }

    /// A row has arrived if its source has released it, or if its destination has it by `end`. Those arrivals, and what
    /// the source needs, are then all that later snapshots have to pass.
    fn settle_sources_at(&mut self, feeds: &Feeds, end: &Frontier, at: impl Fn(&Mirror) -> Option<Position>) {
        let answered = &mut self.answered;
        self.sources.retain(|&shard| {
            let Some(mirror) = feeds.mirror(shard) else { return true };
            let Some(position) = at(mirror).filter(|it| Some(*it) >= answered.get(shard)) else {
                return true;
            };
            let written = answered.get(shard).unwrap_or(position);
            let mut arrivals = Frontier::default();
            for Transit { to, seq, .. } in mirror.transits_sent_by(position, written) {
                let has_it =
                    |at: &Position| feeds.mirror(*to).is_some_and(|it| it.has_received_at(*at, shard, *seq));
                let Some(arrived) = end.get(*to).filter(has_it) else { return true };
                arrivals.raise(*to, arrived);
            }
            let needs = mirror.needs().map(|other| (other, mirror.need_at(position, other)));
            needs.chain(arrivals.iter()).for_each(|(other, position)| answered.raise(other, position));
            false
        });
    }

    /// Call while the stream is stalled. The subscriptions that the client has asked for may have to wait for a stopped
    /// shard, so they leave the frame of a reset to those that it cuts (L3).
    pub fn put_reset_first(&mut self) {
        let is_cut = |query: &Query| self.cut.contains(&query.subscription.id);
        if self.reset.is_none() || self.suspended.is_some() || !self.starting.iter().any(is_cut) {
            return;
        }
        let before = self.behind_reset.len();
        self.behind_reset.extend(self.starting.extract_if(.., |query| !is_cut(query)));
        if self.behind_reset.len() > before {
            rare!("gateway: new subscriptions wait behind a reset");
            self.surveying = None;
            self.drop_unused_anchors();
        }
    }

    /// Fails while a snapshot would have to read more than `most` sources, which a forged `Hello` can bring about.
    /// Their mirrors are asked for in batches, and each source is forgotten once it has nothing in transit.
    pub(super) fn thin_sources(&mut self, feeds: &Feeds, most: usize) -> Result<(), Lack> {
        let grid = &feeds.world().grid;
        if self.sources.len() <= most || self.wants_of_sources(grid).nth(most).is_none() {
            return Ok(());
        }
        feeds.work.add(Step::Lookup, self.sources.len());
        let frontier = self.frontier.clone();
        self.settle_sources_at(feeds, &Frontier::default(), |mirror| {
            (!frontier.contains(mirror.shard)).then(|| mirror.head())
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
