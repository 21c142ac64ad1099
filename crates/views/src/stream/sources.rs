//! The shards in which a client's calls were answered, as far as its snapshots must read them (S5).
//!
//! A call may have sent a row to another zone, or a request that wrote there. A snapshot of that zone alone could lack
//! either. So a snapshot's frame also reads the shard of the answer: the row is then in transit from it or has arrived,
//! and a consistent frontier has what that shard has heard of.
//! It waits for that shard if it has stopped, since nobody else can tell what it has sent.
//!
//! A row for an owner elsewhere may go through further shards. The shard of the answer logs such a row transfer, and later its
//! landing, which needs the arrival. So a snapshot of that owner's rows waits until it can read that shard from there on.

use super::cut::Cut;
use super::part::Part;
use super::{Query, Stream, Wait};
use crate::mirror::Mirror;
use crate::work::Step;
use crate::{Mirrors, Want};
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_format::log::Transit;
use zonedb_format::request::RowsSent;
use zonedb_model::{Frontier, Grid, Position, ShardId, rare};
use zonedb_protocol::SubscriptionId;

/// No further source is forgotten at a time once this many of their dependencies have been noted. A forged `Hello` may name every
/// zone, and each may need every other.
const DEPENDENCIES_AT_ONCE: usize = 8192;

impl Stream {
    /// Takes what a call's transaction has sent. If it `has_asked`, the answer to its exchange stands for its shard.
    pub fn note_sent(&mut self, shard: ShardId, sent: RowsSent, has_asked: bool) {
        if let RowsSent::Nothing(left) = &sent {
            return left.iter().for_each(|(shard, position)| self.note_answer(shard, position));
        }
        if !has_asked && !self.sources.contains(&shard) {
            self.sources.push(shard);
        }
    }

    /// Call when the client asks for a snapshot. It does not wait for the row transfers of later answers.
    pub(super) fn await_what_was_sent(&mut self) {
        self.passed_over.clear();
        if self.answered_when_asked.as_deref() != Some(&self.answered) {
            self.answered_when_asked = Some(Arc::new(self.answered.clone()));
        }
    }

    /// The snapshots that must be left for a later frame, because they are of an owner that a row transfer of the
    /// client's own has not reached by `end`. Fails if that is all of them.
    pub(super) fn check_row_transfers(&self, end: &Cut, parts: &[Part]) -> Result<Vec<SubscriptionId>, Wait> {
        let (snapshots, mut owners, mut waiting) =
            (parts.iter().filter(|it| it.is_snapshot), Vec::new(), Vec::new());
        for part in snapshots.clone().filter(|part| !self.cut.contains(&part.id)) {
            let Some(answered) = self.query(part).answered.as_deref() else { continue };
            owners.extend(
                part.bindings(self).filter_map(|(_, it)| Some((it.target.owner()?, part.id, answered))),
            );
        }
        owners.sort_unstable_by_key(|(owner, ..)| *owner);
        for (mirror, position) in end.iter().filter(|_| !owners.is_empty()) {
            let Some(made) = self.answered_when_asked.as_ref().and_then(|it| it.get(mirror.shard)) else {
                continue;
            };
            for transfer in mirror.row_transfers.under_way(self.client, made, position) {
                end.work.add(Step::Change, 1);
                let first = owners.partition_point(|(owner, ..)| *owner < transfer.owner);
                for (_, id, answered) in owners[first..].iter().take_while(|(it, ..)| *it == transfer.owner) {
                    if answered.get(mirror.shard) >= Some(transfer.position) && !waiting.contains(id) {
                        rare!("gateway: a snapshot waits for a row to reach its owner");
                        waiting.push(*id);
                        if waiting.len() == snapshots.clone().count() {
                            return Err(Wait::RowTransfer(transfer.via));
                        }
                    }
                }
            }
        }
        Ok(waiting)
    }

    /// Those that the next snapshots must read. No call sends a row to a shared table.
    pub(super) fn sources_to_read(&self) -> &[ShardId] {
        if self.starting.due().all(|query| query.plan.is_shared()) { &[] } else { &self.sources }
    }

    /// Every feed filter lets departures and needs through, so these mirrors need no rows. Shared tables send nothing.
    pub(super) fn wants_of_sources(&self, grid: &Grid) -> impl Iterator<Item = Want> {
        let is_apart = |shard: &&ShardId| **shard < grid.shared_shard() && !self.frontier.contains(**shard);
        self.sources_to_read()
            .iter()
            .filter(is_apart)
            .filter(|shard| !self.passed_over.contains(shard))
            .map(|&shard| Want { shard, since: None, feed_filter: FeedFilter::default() })
    }

    /// Forgets the sources that a frame leaves, if their rows have all arrived by its end.
    pub(super) fn settle_sources(&mut self, mirrors: &dyn Mirrors, end: &Frontier, next: &Frontier) {
        self.settle_sources_at(mirrors, end, |mirror| {
            end.get(mirror.shard).filter(|_| !next.contains(mirror.shard))
        });
    }

    /// Forgets the sources whose mirrors show by now that their rows have arrived, so that a later stop holds nothing up.
    pub fn settle_mirrored_sources(&mut self, mirrors: &dyn Mirrors) {
        // A snapshot's draft may have counted on reading them.
        if self.starting.queries.is_empty() {
            mirrors.work().add(Step::Lookup, self.sources.len());
            self.settle_sources_at(mirrors, &Frontier::default(), |mirror| Some(mirror.head()));
        }
    }

    /// A row has arrived if its source has released it, or if its destination has it by `end`. A row transfer must have landed too.
    /// Those arrivals, and what the source needs, are then all that later snapshots have to pass.
    fn settle_sources_at(
        &mut self,
        mirrors: &dyn Mirrors,
        end: &Frontier,
        at: impl Fn(&Mirror) -> Option<Position>,
    ) {
        let (answered, client, mut noted) = (&mut self.answered, self.client, 0);
        self.sources.retain(|&shard| {
            let Some(mirror) = mirrors.mirror(shard).filter(|_| noted < DEPENDENCIES_AT_ONCE) else {
                return true;
            };
            let Some(position) = at(mirror).filter(|it| Some(*it) >= answered.get(shard)) else {
                return true;
            };
            let written = answered.get(shard).unwrap_or(position);
            if mirror.row_transfers.under_way(client, written, position).next().is_some() {
                return true;
            }
            let mut arrivals = Frontier::default();
            for Transit { to, seq, .. } in mirror.transits_sent_by(position, written) {
                let has_it = |at: &Position| {
                    mirrors.mirror(*to).is_some_and(|it| it.has_received_at(*at, shard, *seq))
                };
                let Some(arrived) = end.get(*to).filter(has_it) else { return true };
                arrivals.raise(*to, arrived);
            }
            for (other, position) in arrivals.iter() {
                answered.raise(other, position);
                self.starting.goal.answered.raise(other, position);
            }
            self.heard.note(shard, mirror.all_dependencies());
            noted += mirror.dependencies().len();
            false
        });
        mirrors.work().add(Step::Change, noted);
    }

    /// Call while the stream is stalled. The subscriptions that the client has asked for may have to wait for a stopped
    /// shard, so they leave the frame of a reset to those that it cuts (L3).
    pub fn put_reset_first(&mut self) {
        let is_cut = |query: &Query| self.cut.contains(&query.subscription.id);
        if self.is_closing() || !self.starting.queries.iter().any(is_cut) {
            return;
        }
        let is_new = |query: &mut Query| !is_cut(query) && !self.dropped.contains(&query.subscription.id);
        let before = self.behind_reset.len();
        self.behind_reset.extend(self.starting.queries.extract_if(.., is_new));
        if self.behind_reset.len() > before {
            rare!("gateway: new subscriptions wait behind a reset");
            self.discard_draft();
            self.drop_unused_anchors();
        }
    }

    /// Fails while a snapshot would have to read more than `most` sources, which a forged `Hello` can bring about.
    /// Their mirrors are asked for in batches, and each source is forgotten once it has nothing in transit.
    pub(super) fn thin_sources(&mut self, mirrors: &dyn Mirrors, most: usize) -> Result<(), Wait> {
        let grid = mirrors.grid();
        // Reading a source takes a commit of it, so a late one is forgotten if its mirror shows that its rows have arrived.
        self.settle_sources_at(mirrors, &Frontier::default(), |it| {
            mirrors.is_late(it.shard).then(|| it.head())
        });
        if self.sources.len() <= most || self.wants_of_sources(grid).nth(most).is_none() {
            return Ok(());
        }
        mirrors.work().add(Step::Lookup, self.sources.len());
        let frontier = self.frontier.clone();
        self.settle_sources_at(mirrors, &Frontier::default(), |mirror| {
            (!frontier.contains(mirror.shard)).then(|| mirror.head())
        });
        let wants: Vec<_> = self.wants_of_sources(grid).take(most + 1).collect();
        if wants.len() <= most {
            return Ok(());
        }
        Err(if wants.iter().all(|want| mirrors.has(want)) {
            Wait::Progress(wants[0].shard)
        } else {
            Wait::Mirrors(wants)
        })
    }

    /// The client has not asked for the snapshots of a reset, so a stopped source must not hold up those alone (L3).
    pub fn pass_over_sources(&mut self, is_stopped: impl Fn(ShardId) -> bool) {
        let is_reset_alone = self.awaits_snapshots()
            && self.starting.queries.iter().all(|query| self.cut.contains(&query.subscription.id));
        let sources = self.sources.iter().copied().filter(|shard| is_reset_alone && is_stopped(*shard));
        let new: Vec<_> = sources.filter(|shard| !self.passed_over.contains(shard)).collect();
        if !new.is_empty() {
            rare!("gateway: a reset goes without a shard that answered its client");
            self.passed_over.extend(new);
            self.discard_unresolved_snapshots();
        }
    }
}
