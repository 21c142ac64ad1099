//! Catching up a replica whose entries have been trimmed.
//!
//! The follower pulls a fresh checkpoint from the leader, a few pieces at a time, and stores it as its own. It then
//! starts its log where the *leader's* log starts, not where the checkpoint ends, and is sent the entries between
//! as any others. It does not apply those, but it can serve them, so a resume finds its past on every replica.

use super::{RETRY_AFTER, Replica, consensus};
use crate::commons::Commons;
use crate::disk::{CheckpointJob, DiskOp};
use crate::log::{Base, EntryId, Log};
use crate::machine::{Cover, Machine};
use crate::members::Seat;
use crate::wire::{Note, Piece};
use bytes::Bytes;
use std::time::Duration;
use zonedb_model::{Moment, rare};

/// The most snapshots that a node fetches at once. They share as many pieces on their way.
const FETCHING_MAX: usize = 16;
/// Either end gives up after this long without a piece.
const IDLE_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Snapshots {
    /// Who asked while there was nothing to give.
    asker: Option<Seat>,
    outgoing: Option<Outgoing>,
    incoming: Option<Incoming>,
}

struct Outgoing {
    index: u64,
    bytes: Bytes,
    used: Moment,
}

enum Incoming {
    /// `index` is 0 until the first piece has come.
    Fetching {
        from: Seat,
        index: u64,
        bytes: Vec<u8>,
        /// How many pieces it last asked for, and how many of those have yet to come.
        count: usize,
        awaited: usize,
        asked: Moment,
        heard: Moment,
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

    pub fn expire(&mut self, now: Moment) {
        self.outgoing.take_if(|outgoing| now - outgoing.used > IDLE_MAX);
    }
}

impl Replica {
    pub(super) fn on_fetch(
        &mut self,
        node: &mut Commons,
        from: Seat,
        (index, offset): (u64, u64),
        applied: u64,
        count: u8,
    ) {
        let base = self.log().base();
        self.snapshots.outgoing.take_if(|outgoing| outgoing.index < base.id.index.max(applied));
        let Some(outgoing) = &mut self.snapshots.outgoing else {
            if self.leading.is_some() {
                self.snapshots.asker = Some(from);
                self.begin_checkpoint(node);
            }
            return;
        };
        outgoing.used = node.now;
        if index == outgoing.index {
            self.leading.iter_mut().for_each(|leading| leading.note_advance(from.replica.0, node.now));
        }
        let total = outgoing.bytes.len();
        let start = if index == outgoing.index { offset.min(total as u64) as usize } else { 0 };
        let (index, whole, size) = (outgoing.index, outgoing.bytes.clone(), node.config.limits.piece_bytes);
        for start in (start..total.max(start + 1)).step_by(size).take(FETCHING_MAX.min(count.into())) {
            let bytes = whole.slice(start..total.min(start + size));
            node.metrics.snapshots_sent += u64::from(start + bytes.len() == total);
            let piece = Piece { index, base, total: total as u64, offset: start as u64, bytes };
            self.tell(node, from, Note::Piece(Box::new(piece)));
        }
    }

    pub(super) fn offer_checkpoint(&mut self, node: &mut Commons, index: u64, bytes: Bytes) {
        if let Some(asker) = self.snapshots.asker.take() {
            self.snapshots.outgoing = Some(Outgoing { index, bytes, used: node.now });
            self.on_fetch(node, asker, (0, 0), 0, 1);
        }
    }

    pub(super) fn on_offer(&mut self, node: &mut Commons, from: Seat, term: u64, base: EntryId) {
        if !self.follow(node, from, term) || self.snapshots.is_fetching() {
            return;
        }
        if self.log().holds(base) || self.raft.raft_log.committed >= base.index {
            // What the leader has trimmed is committed, so there is no mistaking where to go on from.
            self.raft.raft_log.commit_to(base.index);
            self.absorb(node);
            let (index, watched) = (self.raft.raft_log.committed, !self.feeds.is_empty());
            self.vouch(node, from, Note::Appended { term, index, watched });
            return self.nudge(node, from);
        }
        self.caught_up = false;
        self.end_feeds(node);
        if node.fetching.len() < FETCHING_MAX {
            node.fetching.insert(self.group);
            let (asked, heard) = (node.now, node.now);
            self.snapshots.incoming = Some(Incoming::Fetching {
                from,
                index: 0,
                bytes: Vec::new(),
                count: 0,
                awaited: 0,
                asked,
                heard,
            });
            self.fetch(node, 1);
        }
    }

    fn fetch(&mut self, node: &mut Commons, pieces: usize) {
        if let Some(Incoming::Fetching { from, index, bytes, count, awaited, asked, .. }) =
            &mut self.snapshots.incoming
        {
            (*count, *awaited, *asked) = (pieces, pieces, node.now);
            let (from, note) = (
                *from,
                Note::Fetch {
                    index: *index,
                    offset: bytes.len() as u64,
                    applied: self.applied,
                    count: pieces as u8,
                },
            );
            self.tell(node, from, note);
        }
    }

    pub(super) fn tend_fetch(&mut self, node: &mut Commons) {
        let Some(Incoming::Fetching { from, asked, heard, .. }) = self.snapshots.incoming else { return };
        if self.leader() != Some(from) || node.now - heard > IDLE_MAX {
            rare!("node: a snapshot was abandoned");
            self.stop_fetching(node);
        } else if node.now - asked.max(heard) >= RETRY_AFTER {
            self.fetch(node, 1);
        }
    }

    fn stop_fetching(&mut self, node: &mut Commons) -> Option<Incoming> {
        node.fetching.remove(&self.group);
        self.snapshots.incoming.take()
    }

    pub(super) fn on_piece(&mut self, node: &mut Commons, sender: Seat, piece: Piece) {
        let Some(Incoming::Fetching { from, index, bytes, count, awaited, asked, heard }) =
            &mut self.snapshots.incoming
        else {
            return;
        };
        if sender == *from && piece.offset == 0 && piece.index > *index {
            (*index, *bytes) = (piece.index, Vec::new());
        }
        if (sender, piece.index, piece.offset) != (*from, *index, bytes.len() as u64) {
            return;
        }
        bytes.extend_from_slice(&piece.bytes);
        (*heard, *awaited) = (node.now, awaited.saturating_sub(1));
        if (bytes.len() as u64) < piece.total {
            if *awaited == 0 {
                // Other messages wait behind the pieces, so a slow link gets fewer.
                let wanted = if node.now - *asked <= RETRY_AFTER / 2 { *count * 2 } else { *count / 2 };
                self.fetch(node, wanted.min(FETCHING_MAX / node.fetching.len().max(1)).max(1));
            }
            return;
        }
        let bytes = Bytes::from(std::mem::take(bytes));
        match Machine::restore(self.group, node.map().world.grid, &bytes) {
            // An older checkpoint must not replace one that the log has been trimmed to.
            Ok((cover, machine))
                if cover.index >= self.applied.max(piece.base.id.index)
                    && !node.checkpointing.contains(&self.group) =>
            {
                self.snapshots.incoming = Some(Incoming::Storing { cover, machine, base: piece.base });
                Self::hand_to_driver(node, CheckpointJob::new(self.group, move || bytes));
            }
            _ => _ = self.stop_fetching(node),
        }
    }

    /// The snapshot is durable, so the log may now start afresh.
    pub(super) fn install_snapshot(&mut self, node: &mut Commons, bytes: usize) {
        let Some(Incoming::Storing { cover, machine, base }) = self.stop_fetching(node) else { return };
        rare!("node: a snapshot was installed");
        tracing::debug!(group = %self.group, index = cover.index, "installed a snapshot");
        node.metrics.snapshots_installed += 1;
        self.checkpoints.stored(cover.index, bytes);
        // It cannot have won an election meanwhile, but it may have asked for votes before.
        let leader = self.leader().filter(|_| self.leading.is_none());
        self.stand_down(node);
        if cover.index > self.applied {
            (self.machine, self.applied, self.caught_up) = (machine, cover.index, false);
            self.end_feeds(node);
        }
        // A log that has come to reach the base may hold entries that were acknowledged. Any other holds none that count.
        if !self.log().holds(base.id) && self.raft.raft_log.committed < base.id.index {
            let mut log =
                Log::new(base, self.log().settled_members().clone(), node.budgets.catch_up_bytes.clone());
            log.settle(cover.members);
            self.raft = consensus::new_raft(self.id, log, self.raft.term, self.raft.vote);
            self.store(node, DiskOp::Clear(self.group));
            self.save(node);
        }
        if let Some(leader) = leader {
            self.follow(node, leader, self.raft.term);
            self.nudge(node, leader);
        }
    }
}
