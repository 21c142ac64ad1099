//! The node's part in a restore.
//!
//! A restore gives each new node its replicas' states *before* the cluster is founded. The node stores each as a
//! checkpoint, and then a mark in its log that names the cluster. A map of that cluster makes replicas of them, even
//! after a restart. Any other map erases them, and so does another restore. So a restore that is killed can be run again.
//!
//! Of two restores the later one wins. It claims every node before it sends anything, and a node refuses a restore that
//! has been overtaken. So by the time that a state is erased, no node will found the cluster that needed it.
//! A restart forgets who was overtaken, so the node then takes nothing from a restore until that has claimed it again.

use super::Node;
use super::routing::group_of;
use crate::context::NodeContext;
use crate::disk::{CheckpointJob, DiskOp, RecoveredGroup, WriteId};
use bytes::Bytes;
use std::collections::BTreeMap;
use zonedb_format::backup::{BackupResponse, StagedPiece};
use zonedb_format::map::Map;
use zonedb_format::operator::Response;
use zonedb_format::replica::{GroupId, Origin};
use zonedb_model::HistoryId;

#[derive(Default)]
pub struct Staging {
    /// The restores that have claimed this node. All but the last have been overtaken.
    claims: Vec<HistoryId>,
    /// The restore that last sent a piece. What any other had sent has been erased.
    sender: Option<HistoryId>,
    /// The states that are not yet stored. The rest are among the groups that the node has not yet recovered.
    arriving: BTreeMap<GroupId, (Origin, Arriving)>,
    /// The writes that last erased a mark, and last made one.
    erased: WriteId,
    marked: WriteId,
}

enum Arriving {
    Pieces(Vec<u8>),
    Storing,
}

fn is_staged_for(history: HistoryId, disk: &RecoveredGroup) -> bool {
    Origin::of(disk.state.as_deref()).is_some_and(|origin| origin.history == history)
        && disk.checkpoint.is_some()
        && !disk.corrupt
}

/// The parts of a node that a restore writes to. It has no replicas yet.
pub struct Stager<'a> {
    staging: &'a mut Staging,
    context: &'a mut NodeContext,
    unclaimed: &'a mut BTreeMap<GroupId, RecoveredGroup>,
}

impl Node {
    pub(super) fn stager(&mut self) -> Stager<'_> {
        Stager {
            staging: &mut self.staging,
            context: &mut self.context,
            unclaimed: &mut self.cluster.unclaimed,
        }
    }
}

impl Stager<'_> {
    /// Whether this restore is the last to have claimed the node.
    fn check_claim(&self, history: HistoryId) -> Result<(), Response> {
        let refuse = |why: &str| Err(Response::Failed(why.into()));
        if self.context.atlas.map().is_some() {
            return refuse("this node belongs to a cluster, and a restore never writes over one");
        }
        let claims = &self.staging.claims;
        if claims.last() == Some(&history) {
            Ok(())
        } else if claims.contains(&history) {
            refuse("another restore has begun on these nodes")
        } else {
            Err(Response::Waiting("this node has restarted since the restore claimed it".into()))
        }
    }

    pub(super) fn on_claim(&mut self, history: HistoryId) -> Response {
        if self.context.atlas.map().is_none() && !self.staging.claims.contains(&history) {
            self.staging.claims.push(history);
        }
        self.check_claim(history).err().unwrap_or(Response::Done { map_version: 0 })
    }

    pub(super) fn stage(&mut self, staged: StagedPiece) -> Response {
        let Some(group) = group_of(staged.shard) else {
            return Response::Failed(format!("no world has a shard {}", staged.shard));
        };
        if let Err(refusal) = self.check_claim(staged.history) {
            return refusal;
        }
        if self.staging.sender.replace(staged.history) != Some(staged.history) {
            self.erase_staged_but_for(staged.history);
        }
        Response::Backup(match self.unclaimed.get(&group) {
            Some(disk) if is_staged_for(staged.history, disk) => {
                let is_durable = self.context.writes.is_synced(self.staging.marked);
                if is_durable { BackupResponse::Staged(staged.piece.total) } else { BackupResponse::Storing }
            }
            _ => self.take_piece(group, staged),
        })
    }

    fn erase_staged_but_for(&mut self, history: HistoryId) {
        let is_stale = |_: &GroupId, disk: &mut RecoveredGroup| {
            (disk.state.is_none() || Origin::of(disk.state.as_deref()).is_some())
                && !is_staged_for(history, disk)
        };
        let stored = self.unclaimed.extract_if(.., is_stale).map(|(group, _)| group);
        for group in stored.chain(std::mem::take(&mut self.staging.arriving).into_keys()) {
            self.staging.erased = self.context.writes.next_id();
            self.context.erase(group);
        }
    }

    fn take_piece(&mut self, group: GroupId, staged: StagedPiece) -> BackupResponse {
        let StagedPiece { history, replicas, position, stamp, piece, .. } = staged;
        let first = || (Origin::new(history, &replicas, position, stamp), Arriving::Pieces(Vec::new()));
        let (origin, arriving) = self.staging.arriving.entry(group).or_insert_with(first);
        if let Arriving::Pieces(image) = arriving {
            if piece.offset == image.len() as u64 {
                image.extend_from_slice(&piece.bytes);
            }
            if (image.len() as u64) < piece.total {
                return BackupResponse::Staged(image.len() as u64);
            }
            // An earlier restore's checkpoint may still be on its way to the disk, or its mark may still be there and
            // would vouch for this checkpoint. The sender asks again.
            let node = &mut self.context;
            if !node.checkpointing.contains(&group) && node.writes.is_synced(self.staging.erased) {
                let checkpoint = origin.checkpoint(group, image);
                node.store_checkpoint(CheckpointJob::new(group, move || checkpoint));
                *arriving = Arriving::Storing;
            }
        }
        BackupResponse::Storing
    }

    /// Returns whether the checkpoint was one that a restore had staged.
    pub(super) fn on_staged_checkpoint(&mut self, group: GroupId, checkpoint: &Bytes) -> bool {
        let Some((origin, Arriving::Storing)) = self.staging.arriving.get(&group) else { return false };
        let (mark, checkpoint) = (origin.mark(), Some(checkpoint.clone()));
        self.staging.arriving.remove(&group);
        self.staging.marked = self.context.writes.next_id();
        self.context.writes.push(DiskOp::State(group, mark.clone()));
        let disk = RecoveredGroup { state: Some(mark), checkpoint, ..RecoveredGroup::default() };
        self.unclaimed.insert(group, disk);
        true
    }

    /// Whether the restored cluster may be founded with this map.
    pub(super) fn check_founding(&self, map: &Map) -> Result<(), Response> {
        let (history, me) = (map.world.history, self.context.me());
        if self.context.atlas.map().is_none() {
            self.check_claim(history)?;
            let is_staged = |group| self.unclaimed.get(&group).is_some_and(|it| is_staged_for(history, it));
            let mine = map.groups().filter(|(_, placement)| placement.nodes().any(|node| node == me));
            let mut shards =
                mine.map(|(group, _)| GroupId::from(group)).filter(|group| group.shard().is_some());
            if let Some(group) = shards.find(|group| !is_staged(*group)) {
                return Err(Response::Failed(format!("node {me} lacks the restored state of {group}")));
            }
        }
        Ok(())
    }

    /// The node has joined a cluster, so the states that have not been stored in full never will be.
    /// Returns whether this process has run since before a restore founded that cluster, so that its disk can lack no commit.
    pub(super) fn end_staging(&mut self) -> bool {
        let Staging { arriving, sender, .. } = std::mem::take(self.staging);
        arriving.into_keys().for_each(|group| self.context.erase(group));
        sender == Some(self.context.map().world.history)
    }
}
