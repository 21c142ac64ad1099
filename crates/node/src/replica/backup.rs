//! A replica's part in backups: it gives out its committed log and its state, and may begin with a restored state.
//!
//! A snapshot for the backup is an ordinary checkpoint, which the driver encodes away from the node's thread.

use super::Replica;
use crate::context::NodeContext;
use crate::disk::RecoveredGroup;
use crate::machine::Machine;
use bytes::Bytes;
use rand::Rng;
use std::time::Duration;
use zonedb_consensus::{Durable, Log};
use zonedb_format::backup::objects::Limit;
use zonedb_format::backup::{LogPage, Piece, ReplicaSurvey, SnapshotPage, Takeover, Tip};
use zonedb_format::members::Members;
use zonedb_format::record::{BatchRef, Payload};
use zonedb_format::replica::{Base, Cover, GroupId, Origin};
use zonedb_format::replication::Health;
use zonedb_model::codec::{self, Malformed, put_varint};
use zonedb_model::{Moment, NodeId, Position};

/// A snapshot that nobody has read for this long is dropped. It is kept for longer until it has been read to its end,
/// because the agent's link may be busy.
const KEPT_FOR: Duration = Duration::from_secs(3);
const KEPT_UNREAD_FOR: Duration = Duration::from_secs(30);

/// The snapshot that a replica is making or holding for the backup agent.
#[derive(Default)]
pub struct BackupSnapshot {
    is_wanted: bool,
    ready: Option<Ready>,
}

struct Ready {
    id: u64,
    tip: Tip,
    image: Bytes,
    expires: Moment,
}

impl BackupSnapshot {
    /// Holds on to a checkpoint that has just been stored, if the agent is waiting for one.
    pub fn keep(&mut self, node: &mut NodeContext, log: &Log, index: u64, checkpoint: &Bytes) {
        if std::mem::take(&mut self.is_wanted)
            && let Some(Base { position, stamp, .. }) = log.base_at(index)
        {
            let mut image = &checkpoint[..];
            codec::take::<Cover>(&mut image).expect("this replica has just encoded it");
            let (id, tip, image) =
                (node.random.random(), Tip::new(position, stamp), checkpoint.slice_ref(image));
            self.ready = Some(Ready { id, tip, image, expires: node.now + KEPT_UNREAD_FOR });
        }
    }

    pub fn expire(&mut self, now: Moment) {
        self.ready.take_if(|ready| now > ready.expires);
    }
}

/// The sets of nodes of which a majority is needed. A swap has two.
fn quorums(members: &Members) -> impl Iterator<Item = Vec<NodeId>> {
    let absent = members.swap.map_or(vec![None], |swap| vec![Some(swap.old), Some(swap.new)]);
    absent.into_iter().map(|absent| {
        members
            .voters
            .iter()
            .filter(|group_member| Some(**group_member) != absent)
            .map(|group_member| group_member.node)
            .collect()
    })
}

impl Replica {
    fn committed_base(&self) -> Base {
        self.log().base_at(self.consensus.committed()).expect("a log holds its commit index")
    }

    /// This replica's line in a survey, with the game that it has used and the keys that it has minted.
    pub fn survey(&self, node: &NodeContext) -> Option<(ReplicaSurvey, u64, u64)> {
        let (Machine::Shard(shard), true) = (&self.machine, self.consensus.has_started()) else {
            return None;
        };
        let memberships = std::iter::once(self.log().settled_members()).chain(self.log().proposed_members());
        let quorums = memberships.filter(|_| self.writer.is_some()).flat_map(quorums).collect();
        let Base { position: committed, stamp, .. } = self.committed_base();
        let takeover = self.writer.as_ref().map(|writer| {
            let (position, stamp, at) = writer.began;
            let micros = node.peers.clock.read(node.now).map_or(0, |it| it.stamp.0.saturating_sub(stamp.0));
            Takeover {
                last: Limit { position, stamp },
                ran_ago: Duration::from_micros(micros),
                age: node.now - at,
            }
        });
        let survey = ReplicaSurvey {
            shard: shard.id(),
            term: self.consensus.term(),
            committed,
            stamp,
            quorums,
            takeover,
        };
        Some((survey, shard.game_version(), shard.minted()))
    }

    /// The committed batches after `tip`. It takes their size from `budget`, and stops when that is used up.
    pub fn read_log(&self, mut tip: Tip, budget: &mut usize) -> LogPage {
        let log = self.log();
        if self.committed_base().position <= tip.position {
            return LogPage::Nothing;
        }
        let first = log.first_not(|slot| slot.position <= tip.position);
        match log.base_at(first - 1).filter(|before| before.position <= tip.position) {
            None => return LogPage::Lost,
            Some(before) if Tip::new(before.position, before.stamp) != tip => return LogPage::Differs,
            Some(_) => {}
        }
        let mut batches = Vec::new();
        for slot in (first..=self.consensus.committed()).filter_map(|index| log.slot(index)) {
            if let Payload::Batch(batch) = slot.payload() {
                append_batch(batch, &mut batches);
                tip = Tip::new(slot.position, slot.stamp);
            }
            if batches.len() >= *budget {
                break;
            }
        }
        *budget = budget.saturating_sub(batches.len());
        LogPage::Batches { batches: batches.into(), tip }
    }

    /// One piece of a snapshot at `at_least` or later. It begins to make a snapshot if it has none.
    pub fn read_snapshot(
        &mut self,
        node: &mut NodeContext,
        at_least: Position,
        resume: Option<(u64, u64)>,
        limit: usize,
    ) -> SnapshotPage {
        if let Some(ready) = self.backup.ready.as_mut().filter(|ready| ready.tip.position >= at_least) {
            let offset = resume.filter(|(id, _)| *id == ready.id).map_or(0, |(_, offset)| offset);
            let piece = Piece::of(&ready.image, offset, limit);
            let is_last = piece.offset + piece.bytes.len() as u64 >= piece.total;
            ready.expires = node.now + if is_last { KEPT_FOR } else { KEPT_UNREAD_FOR };
            return SnapshotPage::Piece { id: ready.id, tip: ready.tip, piece };
        }
        let can_store = node.health() != Health::Gone && !node.writes.has_failed();
        let is_far_enough = self.applied > 0 && self.committed_base().position >= at_least;
        if !can_store || !is_far_enough || self.snapshots.is_fetching() {
            return SnapshotPage::Unavailable;
        }
        if self.machine.position() >= at_least {
            self.backup.is_wanted = true;
            self.begin_checkpoint(node);
        }
        SnapshotPage::Pending
    }

    /// A founder of a restored shard. Its log has been trimmed through entry 1, and `staged` is already durable.
    pub fn restored(
        node: &mut NodeContext,
        group: GroupId,
        origin: &Origin,
        staged: RecoveredGroup,
    ) -> Result<Self, Malformed> {
        let me = origin
            .members
            .voters
            .iter()
            .find(|group_member| group_member.node == node.me())
            .ok_or(Malformed)?;
        let state = Some(Durable::first_state(me.replica, origin.base, origin.members.clone()));
        let mut replica = Self::recover(node, group, RecoveredGroup { state, ..staged })?;
        if replica.machine.position() != origin.base.position {
            return Err(Malformed);
        }
        replica.drive(node, |consensus, host| consensus.save(host));
        Ok(replica)
    }
}

/// Writes what `codec::append` would for the same `Batch`, without making one.
fn append_batch(batch: BatchRef, out: &mut Vec<u8>) {
    for number in [batch.first.0, batch.count.into(), batch.stamp.0] {
        put_varint(number, out);
    }
    for section in [batch.txns, batch.stories, batch.system_state] {
        put_varint(section.len() as u64, out);
        out.extend_from_slice(section);
    }
}
