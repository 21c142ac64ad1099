//! Storing a base: a snapshot of every shard, a few at a time, while the log goes on being copied.

use super::logs::Source;
use super::upload::Object;
use super::{ANSWER_WITHIN, Agent, RETRY_AFTER};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use zonedb_format::backup::objects::Base;
use zonedb_format::backup::{BackupOrder, SnapshotPage};
use zonedb_model::{Moment, NodeId, Position, ShardId, rare};

/// How many snapshots are read at once from one node, and from all.
const TRANSFERS_A_NODE: usize = 4;
const TRANSFERS_MAX: usize = 64;
/// The size of a piece follows the speed of the link, so that one comes in about this time. A survey's answer waits
/// behind the pieces, and must still be in time.
const PIECE_WITHIN: Duration = Duration::from_millis(400);
pub const PIECE_BYTES_MIN: usize = 16 << 10;
const PIECE_BYTES_MAX: usize = 1 << 20;
/// A node that takes longer than this to make a snapshot is given up on.
const MADE_WITHIN: Duration = Duration::from_secs(60);
/// A new base is begun once the log since the last is this many times its size. That bounds the time of a restore.
const LOG_PER_BASE: u64 = 4;
/// A point is tried from its own base, and from the one before if that is damaged.
const BASES_A_POINT: usize = 2;

/// A base that is being stored.
pub struct NewBase {
    base: Base,
    /// The shards that have not been begun.
    waiting: VecDeque<Wanted>,
    transfers: Vec<Transfer>,
    /// The indexes of the shards whose snapshots are not yet in the store.
    pub unstored: BTreeSet<usize>,
}

struct Wanted {
    shard: ShardId,
    /// The log in the base's segments must begin no later than the snapshot.
    at_least: Position,
    /// How many nodes have failed to give it.
    failures: usize,
}

struct Transfer {
    wanted: Wanted,
    node: NodeId,
    began: Moment,
    /// Set while a request is outstanding.
    ticket: Option<u64>,
    /// When that request was made.
    asked: Moment,
    /// Whether a piece has come since a request last went unanswered.
    is_advancing: bool,
    /// When to give up on that request, or else when to make the next.
    due: Moment,
    /// The node's id of the snapshot, once a piece has come.
    id: Option<u64>,
    image: Vec<u8>,
}

impl NewBase {
    fn retry_elsewhere(&mut self, index: usize) {
        let wanted = self.transfers.swap_remove(index).wanted;
        self.waiting.push_back(Wanted { failures: wanted.failures + 1, ..wanted });
    }

    /// Gives the node until `deadline` for the requests that were made after the ticket `answered`.
    pub fn wait_for(&mut self, node: NodeId, answered: u64, deadline: Moment) {
        let waiting = self.transfers.iter_mut().filter(|it| it.node == node && it.ticket > Some(answered));
        waiting.for_each(|transfer| transfer.due = deadline);
    }

    /// How many snapshots are stored, and how many there will be.
    pub fn progress(&self) -> (usize, usize) {
        let all = usize::from(self.base.shard_count);
        (all - self.unstored.len(), all)
    }
}

impl Agent {
    fn is_base_due(&self) -> bool {
        self.catalog.bases.first().is_none_or(|base| {
            let age = Duration::from_micros(self.wall.0.abs_diff(base.began.0));
            age >= self.settings.snapshot_every
                || self.catalog.log_bytes > (base.bytes * LOG_PER_BASE).max(self.settings.log_bytes_min)
        })
    }

    /// Begins a base if one is due. It must directly follow a survey, so that no snapshot is from long ago.
    pub(super) fn consider_base(&mut self) {
        if self.new_base.is_some() || !self.is_base_due() {
            return;
        }
        let wanted =
            (0..).map(ShardId).zip(&self.catalog.tips).zip(&self.sources).map(|((shard, tip), source)| {
                // The replicas of a shard without a writer may know of less than the earlier timelines have.
                let start = source.earlier_tip.unwrap_or_default().position.max(source.committed.position);
                Wanted { shard, at_least: tip.map_or(start, |tip| tip.position), failures: 0 }
            });
        let waiting: VecDeque<_> = wanted.collect();
        let (id, shard_count) = (self.next_ticket() as u32, waiting.len() as u16);
        let base = Base { first_segment: self.next_segment, id, shard_count, began: self.wall, bytes: 0 };
        self.new_base =
            Some(NewBase { base, unstored: (0..waiting.len()).collect(), waiting, transfers: Vec::new() });
        self.catalog.log_bytes = 0;
        self.store_game_again();
    }

    /// Makes the requests for snapshots that are due.
    pub(super) fn read_snapshots(&mut self) {
        let Some(mut new) = self.new_base.take() else { return };
        let now = self.now;
        while let Some(index) = new.transfers.iter().position(|it| it.ticket.is_some() && now >= it.due) {
            self.piece_bytes = PIECE_BYTES_MIN.max(self.piece_bytes / 2);
            if std::mem::take(&mut new.transfers[index].is_advancing) {
                new.transfers[index].ticket = None;
            } else {
                new.retry_elsewhere(index);
            }
        }
        for _ in 0..new.waiting.len().min(TRANSFERS_MAX) {
            let mut wanted = new.waiting.pop_front().expect("it is not empty");
            let index = usize::from(wanted.shard.0);
            let Source { holders, earlier_tip, committed, .. } = &self.sources[index];
            // The shard may have turned out to lack the end of the earlier timelines' log.
            if self.catalog.tips[index].or(*earlier_tip).is_none() {
                wanted.at_least = wanted.at_least.min(committed.position);
            }
            let is_free = |node: &&NodeId| {
                new.transfers.len() < TRANSFERS_MAX
                    && new.transfers.iter().filter(|it| it.node == **node).count() < TRANSFERS_A_NODE
            };
            match holders.get(wanted.failures % holders.len().max(1)).filter(is_free) {
                // A snapshot would give the log a start, and leave out what came before.
                Some(&node) if self.has_room() && earlier_tip.is_none() => {
                    let due = if wanted.failures > 0 { now + RETRY_AFTER } else { now };
                    let (ticket, id, image) = (None, None, Vec::new());
                    new.transfers.push(Transfer {
                        wanted,
                        node,
                        began: now,
                        ticket,
                        asked: now,
                        is_advancing: false,
                        due,
                        id,
                        image,
                    });
                }
                _ => new.waiting.push_back(wanted),
            }
        }
        for transfer in new.transfers.iter_mut().filter(|it| it.ticket.is_none() && now >= it.due) {
            let Wanted { shard, at_least, .. } = transfer.wanted;
            let resume = transfer.id.map(|id| (id, transfer.image.len() as u64));
            transfer.ticket = Some(self.order(
                transfer.node,
                BackupOrder::ReadSnapshot {
                    timeline: self.trunk,
                    shard,
                    at_least,
                    resume,
                    limit: self.piece_bytes,
                },
            ));
            (transfer.asked, transfer.due) = (now, now + ANSWER_WITHIN);
        }
        self.new_base = Some(new);
    }

    pub(super) fn on_snapshot(&mut self, ticket: u64, page: SnapshotPage) {
        let Some(new) = &mut self.new_base else { return };
        let Some(index) = new.transfers.iter().position(|it| it.ticket == Some(ticket)) else { return };
        let transfer = &mut new.transfers[index];
        (transfer.ticket, transfer.due) = (None, self.now);
        let (id, tip, piece) = match page {
            SnapshotPage::Piece { id, tip, piece } => (id, tip, piece),
            SnapshotPage::Pending if self.now - transfer.began < MADE_WITHIN => {
                return transfer.due = self.now + RETRY_AFTER;
            }
            SnapshotPage::Pending | SnapshotPage::Unavailable => return new.retry_elsewhere(index),
        };
        if transfer.id.replace(id) != Some(id) {
            transfer.image.clear();
        }
        if piece.offset != transfer.image.len() as u64 {
            return new.retry_elsewhere(index);
        }
        transfer.image.extend_from_slice(&piece.bytes);
        transfer.is_advancing = true;
        let fitting = piece.bytes.len() as f64 * PIECE_WITHIN.div_duration_f64(self.now - transfer.asked);
        let (least, most) =
            (PIECE_BYTES_MIN.max(self.piece_bytes / 2), PIECE_BYTES_MAX.min(2 * self.piece_bytes));
        // A snapshot's last piece may be too short to say anything.
        if (transfer.image.len() as u64) < piece.total {
            self.piece_bytes = (fitting as usize).clamp(least, most);
        }
        // A log that has no start is copied from here on, so that it is not trimmed while a large snapshot is read.
        let shard = transfer.wanted.shard;
        if self.catalog.tips[usize::from(shard.0)].is_none() {
            self.catalog.tips[usize::from(shard.0)] = Some(tip);
            transfer.wanted.at_least = tip.position;
        }
        let is_ahead = self.catalog.tips[usize::from(shard.0)].is_some_and(|it| it.position < tip.position);
        self.sources[usize::from(shard.0)].snapshot = is_ahead.then_some(tip);
        if transfer.image.len() as u64 >= piece.total {
            let image = new.transfers.swap_remove(index).image;
            new.base.bytes += image.len() as u64;
            let base = new.base;
            self.upload(Object::Snapshot(base, shard, image.into()));
        }
    }

    /// One of the snapshots of the base with this id is in the store.
    pub(super) fn on_snapshot_stored(&mut self, id: u32, shard: ShardId) {
        let Some(new) = self.new_base.as_mut().filter(|new| new.base.id == id) else { return };
        new.unstored.remove(&shard.0.into());
        self.complete_base();
    }

    /// A base counts once it is stored, and the copied log has passed through each of its snapshots. Until then a shard
    /// could lose transactions that its snapshot has, and go on with others.
    pub(super) fn complete_base(&mut self) {
        let Some(new) = self.new_base.as_ref().filter(|new| new.unstored.is_empty()) else { return };
        if self.sources.iter().all(|source| source.snapshot.is_none()) {
            rare!("backup: a base was stored");
            tracing::info!(
                shards = new.base.shard_count,
                bytes = new.base.bytes,
                "stored a snapshot of every shard"
            );
            self.catalog.bases.insert(0, new.base);
            self.catalog.bases.truncate(BASES_A_POINT);
            self.new_base = None;
        }
    }
}
