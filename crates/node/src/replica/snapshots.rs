//! Catching up a replica whose entries have been trimmed.
//!
//! The follower pulls a fresh checkpoint from the leader, a few pieces at a time, and stores it as its own. It then
//! starts its log where the *leader's* log starts, not where the checkpoint ends, and is sent the entries between
//! as any others. It does not apply those, but it can serve them, so a resume finds its past on every replica.
//!
//! On a slow link a piece may be long on its way, and a second copy would only hold up the next. So the follower asks
//! again only once a small note has gone there and back behind it, which shows that it was lost.

use super::Replica;
use super::checkpoints::GRACE;
use crate::context::NodeContext;
use crate::disk::CheckpointJob;
use crate::machine::Machine;
use crate::offload::Awaited;
use bytes::Bytes;
use std::time::Duration;
use zonedb_consensus::RETRY_AFTER;
use zonedb_format::members::GroupMember;
use zonedb_format::replica::{Base, Cover, EntryId};
use zonedb_format::replication::{Piece, ReplicaMessage, SnapshotId};
use zonedb_model::{Moment, rare};

/// The most snapshots that a node fetches at once. They share as many pieces on their way.
const FETCHING_MAX: usize = 16;
/// The leader drops a snapshot that nobody has asked about for this long. A follower gives up after as long without a leader.
const IDLE_MAX: Duration = Duration::from_secs(3);
/// It also gives up after this many requests in a row have brought nothing, which takes that long at least.
const MISSES_MAX: u8 = 15;

#[derive(Default)]
pub struct Snapshots {
    /// Who asked while there was nothing to give.
    asker: Option<GroupMember>,
    /// The checkpoint for that asker, while its checksum is computed.
    summing: Option<(Bytes, Awaited<SnapshotId>)>,
    outgoing: Option<Outgoing>,
    incoming: Option<Incoming>,
}

struct Outgoing {
    id: SnapshotId,
    bytes: Bytes,
    used: Moment,
}

enum Incoming {
    /// `id` is the default until the first piece has come.
    Fetching {
        from: GroupMember,
        id: SnapshotId,
        bytes: Vec<u8>,
        /// How many pieces it last asked for, and how many of those have yet to come.
        count: usize,
        awaited: usize,
        asked: Moment,
        /// When a piece last came, and how many requests have brought none since.
        heard: Moment,
        misses: u8,
        /// When it last said that pieces were late.
        inquired: Moment,
    },
    /// It gives `None` if the snapshot is damaged.
    Decoding {
        decoded: Awaited<Option<(Cover, Machine)>>,
        bytes: Bytes,
        base: Base,
        from: GroupMember,
        id: SnapshotId,
        /// When it last told the leader that it is still at work.
        told: Moment,
    },
    Storing {
        cover: Cover,
        machine: Machine,
        base: Base,
    },
}

impl Snapshots {
    pub fn is_fetching(&self) -> bool {
        self.incoming.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.incoming.is_none() && self.summing.is_none()
    }

    pub fn expire(&mut self, now: Moment) {
        self.outgoing.take_if(|outgoing| now - outgoing.used > IDLE_MAX);
    }
}

impl Replica {
    pub(super) fn on_snapshot_message(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        message: ReplicaMessage,
    ) {
        match message {
            ReplicaMessage::Offer { term, base } => self.on_offer(node, from, term, base),
            ReplicaMessage::Fetch { snapshot, offset, applied, count } => {
                self.on_fetch(node, from, (snapshot, offset), applied, count)
            }
            ReplicaMessage::Piece(piece) => self.on_piece(node, from, *piece),
            ReplicaMessage::PiecesLate { index, asked } => self.on_pieces_late(node, from, index, asked),
            ReplicaMessage::PiecesSent { asked } => self.on_pieces_sent(node, from, asked),
            _ => unreachable!("the consensus takes every other message"),
        }
    }

    fn tell(&mut self, node: &mut NodeContext, to: GroupMember, message: ReplicaMessage) {
        self.drive(node, |consensus, host| consensus.tell(host, to, message));
    }

    fn on_fetch(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        (wanted, offset): (SnapshotId, u64),
        applied: u64,
        count: u8,
    ) {
        let base = self.log().base();
        self.snapshots.outgoing.take_if(|outgoing| outgoing.id.index < base.id.index.max(applied));
        let Some(outgoing) = &mut self.snapshots.outgoing else {
            if self.consensus.is_leader() && count > 0 {
                self.snapshots.asker = Some(from);
                if self.snapshots.summing.is_none() {
                    self.begin_checkpoint(node);
                }
            }
            return;
        };
        outgoing.used = node.now;
        if wanted == outgoing.id {
            self.consensus.note_advance(from, node.now);
        }
        let total = outgoing.bytes.len();
        let start = if wanted == outgoing.id { offset.min(total as u64) as usize } else { 0 };
        let (snapshot, whole, size) = (outgoing.id, outgoing.bytes.clone(), node.config.limits.piece_bytes);
        for start in (start..total.max(start + 1)).step_by(size).take(FETCHING_MAX.min(count.into())) {
            let bytes = whole.slice(start..total.min(start + size));
            node.metrics.snapshots_sent += u64::from(start + bytes.len() == total);
            let piece = Piece { snapshot, base, total: total as u64, offset: start as u64, bytes };
            self.tell(node, from, ReplicaMessage::Piece(Box::new(piece)));
        }
    }

    fn on_pieces_late(&mut self, node: &mut NodeContext, from: GroupMember, index: u64, asked: Moment) {
        if let Some(outgoing) =
            self.snapshots.outgoing.as_mut().filter(|it| [0, it.id.index].contains(&index))
        {
            outgoing.used = node.now;
        }
        self.tell(node, from, ReplicaMessage::PiecesSent { asked });
    }

    pub(super) fn offer_checkpoint(&mut self, node: &mut NodeContext, index: u64, bytes: Bytes) {
        if self.snapshots.asker.is_some() {
            let whole = bytes.clone();
            let id = node.compute(bytes.len(), move || SnapshotId::of(index, &whole));
            self.snapshots.summing = Some((bytes, id));
            self.offer_if_summed(node);
        }
    }

    fn offer_if_summed(&mut self, node: &mut NodeContext) {
        let Some(id) = self.snapshots.summing.as_ref().and_then(|(_, id)| id.take()) else { return };
        if let (Some((bytes, _)), Some(asker)) = (self.snapshots.summing.take(), self.snapshots.asker.take())
        {
            self.snapshots.outgoing = Some(Outgoing { id, bytes, used: node.now });
            self.on_fetch(node, asker, (SnapshotId::default(), 0), 0, 1);
        }
    }

    fn on_offer(&mut self, node: &mut NodeContext, from: GroupMember, term: u64, base: EntryId) {
        if !self.drive(node, |consensus, host| consensus.on_offer(host, from, term, base)) {
            return;
        }
        self.caught_up = false;
        self.end_feeds(node);
        if node.fetching.len() < FETCHING_MAX {
            node.fetching.insert(self.group);
            let (asked, heard) = (node.now, node.now);
            self.snapshots.incoming = Some(Incoming::Fetching {
                from,
                id: SnapshotId::default(),
                bytes: Vec::new(),
                count: 0,
                awaited: 0,
                asked,
                heard,
                misses: 0,
                inquired: asked,
            });
            self.fetch(node, 1);
        }
    }

    fn fetch(&mut self, node: &mut NodeContext, pieces: usize) {
        if let Some(Incoming::Fetching { from, id, bytes, count, awaited, asked, .. }) =
            &mut self.snapshots.incoming
        {
            (*count, *awaited, *asked) = (pieces, pieces, node.now);
            let (from, replica_message) = (
                *from,
                ReplicaMessage::Fetch {
                    snapshot: *id,
                    offset: bytes.len() as u64,
                    applied: self.applied,
                    count: pieces as u8,
                },
            );
            self.tell(node, from, replica_message);
        }
    }

    pub(super) fn tend_snapshots(&mut self, node: &mut NodeContext) {
        self.offer_if_summed(node);
        self.store_if_decoded(node);
        self.tend_fetch(node);
        // A request for no pieces has the leader keep the entries that follow the snapshot.
        if let Some(Incoming::Decoding { from, id, told, .. }) = &mut self.snapshots.incoming
            && node.now - *told >= RETRY_AFTER
        {
            *told = node.now;
            let (from, fetch) =
                (*from, ReplicaMessage::Fetch { snapshot: *id, offset: 0, applied: self.applied, count: 0 });
            self.tell(node, from, fetch);
        }
    }

    fn tend_fetch(&mut self, node: &mut NodeContext) {
        let (leader, leaderless) = (self.leader(), self.consensus.leaderless_for(node.now));
        let Some(Incoming::Fetching { from, id, asked, heard, misses, ref mut inquired, .. }) =
            self.snapshots.incoming
        else {
            return;
        };
        // One piece may hold up the heartbeats for so long that the leader seems silent.
        let has_gone = leader.map_or(leaderless > IDLE_MAX, |leader| leader != from);
        if has_gone || misses >= MISSES_MAX || node.now - heard > GRACE {
            rare!("node: a snapshot was abandoned");
            self.stop_fetching(node);
        } else if node.now - asked.max(heard).max(*inquired) >= RETRY_AFTER {
            *inquired = node.now;
            self.tell(node, from, ReplicaMessage::PiecesLate { index: id.index, asked });
        }
    }

    /// If this is about its last request, what has not come of that was lost, or never sent.
    fn on_pieces_sent(&mut self, node: &mut NodeContext, sender: GroupMember, about: Moment) {
        if let Some(Incoming::Fetching { from, asked, misses, .. }) = &mut self.snapshots.incoming
            && (sender, about) == (*from, *asked)
        {
            *misses = misses.saturating_add(1);
            self.fetch(node, 1);
        }
    }

    fn stop_fetching(&mut self, node: &mut NodeContext) -> Option<Incoming> {
        node.fetching.remove(&self.group);
        self.snapshots.incoming.take()
    }

    fn on_piece(&mut self, node: &mut NodeContext, sender: GroupMember, piece: Piece) {
        let Some(Incoming::Fetching { from, id, bytes, count, awaited, asked, heard, misses, .. }) =
            &mut self.snapshots.incoming
        else {
            return;
        };
        if sender == *from && piece.offset == 0 && piece.snapshot != *id && piece.snapshot.index >= id.index {
            (*id, *bytes) = (piece.snapshot, Vec::new());
        }
        if (sender, piece.snapshot, piece.offset) != (*from, *id, bytes.len() as u64) {
            return;
        }
        if !node.writes.admit_snapshot(node.now, piece.total) {
            self.stop_fetching(node);
            return;
        }
        // To grow would copy all that has come, in one turn.
        _ = bytes.try_reserve_exact((piece.total as usize).saturating_sub(bytes.len()));
        bytes.extend_from_slice(&piece.bytes);
        (*heard, *misses, *awaited) = (node.now, 0, awaited.saturating_sub(1));
        if (bytes.len() as u64) < piece.total {
            if *awaited == 0 {
                // Other messages wait behind the pieces, so a slow link gets fewer.
                let wanted = if node.now - *asked <= RETRY_AFTER / 2 { *count * 2 } else { *count / 2 };
                self.fetch(node, wanted.min(FETCHING_MAX / node.fetching.len().max(1)).max(1));
            }
            return;
        }
        let (bytes, id, group, grid) =
            (Bytes::from(std::mem::take(bytes)), *id, self.group, node.map().world.grid);
        let whole = bytes.clone();
        let decoded = node.compute(bytes.len(), move || {
            (SnapshotId::of(id.index, &whole) == id).then(|| Machine::restore(group, grid, &whole).ok())?
        });
        self.snapshots.incoming =
            Some(Incoming::Decoding { decoded, bytes, base: piece.base, from: sender, id, told: node.now });
        self.store_if_decoded(node);
    }

    fn store_if_decoded(&mut self, node: &mut NodeContext) {
        let Some(Incoming::Decoding { decoded, bytes, base, .. }) = &self.snapshots.incoming else { return };
        let (Some(decoded), bytes, base) = (decoded.take(), bytes.clone(), *base) else { return };
        match decoded {
            // An older checkpoint must not replace one that the log has been trimmed to.
            Some((cover, machine))
                if cover.index >= self.applied.max(base.id.index)
                    && !node.checkpointing.contains(&self.group) =>
            {
                self.snapshots.incoming = Some(Incoming::Storing { cover, machine, base });
                return node.store_checkpoint(CheckpointJob::new(self.group, move || bytes));
            }
            Some(useless) => node.discard(useless),
            None => {
                tracing::warn!(group = %self.group, "a snapshot arrived damaged, and will be fetched again")
            }
        }
        self.stop_fetching(node);
    }

    /// The snapshot is durable, so the log may now start afresh.
    pub(super) fn install_snapshot(&mut self, node: &mut NodeContext, bytes: usize) {
        let Some(Incoming::Storing { cover, mut machine, base }) = self.stop_fetching(node) else { return };
        rare!("node: a snapshot was installed");
        tracing::debug!(group = %self.group, index = cover.index, "installed a snapshot");
        node.metrics.snapshots_installed += 1;
        self.checkpoints.stored(cover.index, bytes);
        if cover.index > self.applied {
            std::mem::swap(&mut self.machine, &mut machine);
            (self.applied, self.caught_up) = (cover.index, false);
            self.feeds.end_all(node, None);
        }
        node.discard(machine);
        self.drive(node, |consensus, host| consensus.on_snapshot_stored(host, base, cover.members));
    }
}
