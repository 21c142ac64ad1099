//! What a replica keeps on disk, how it comes back from there, and what must wait for a sync.
//!
//! A vote or an acknowledgement leaves only once everything written before it is durable. A leader's appends
//! wait only for its term, so its own sync runs beside its followers'.

use super::{Replica, UPKEEP_EVERY, consensus};
use crate::api::Effect;
use crate::context::NodeContext;
use crate::disk::{DiskOp, RecoveredGroup, WriteId};
use crate::log::{Allowance, Log};
use crate::machine::Machine;
use rand::Rng;
use std::collections::VecDeque;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::operator::Doubt;
use zonedb_format::replica::{Base, EntryId, GroupId, Saved};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::planted::Bug;
use zonedb_model::{Grid, Moment, ReplicaId, rare};

/// The most notes that wait for a sync. Later ones are dropped, as the network might have done.
const HELD_MAX: usize = 1024;

/// A replica as its disk has it.
pub struct Stored {
    id: ReplicaId,
    /// The term, and the vote in it.
    vote: (u64, u64),
    pub commit: u64,
    pub doubt: Option<Doubt>,
    pub log: Log,
    /// The state after the entry `applied`, from a checkpoint of `checkpoint_bytes`. Both are 0 if it has none.
    pub machine: Machine,
    pub applied: u64,
    checkpoint_bytes: usize,
}

impl Stored {
    /// Fails if the parts are damaged, or do not fit together.
    pub fn read(
        group: GroupId,
        grid: Grid,
        disk: RecoveredGroup,
        allowance: Allowance,
        now: Moment,
    ) -> Result<Self, Malformed> {
        let mut state = disk.state.as_deref().filter(|_| !disk.corrupt).ok_or(Malformed)?;
        let saved: Saved = codec::take(&mut state)?;
        let doubt = (!state.is_empty()).then(|| codec::decode(state)).transpose()?;
        let base = saved.base.id.index;
        if saved.id.0 == raft::INVALID_ID || base >= u64::MAX / 2 {
            return Err(Malformed);
        }
        let mut log = Log::new(saved.base, saved.members.checked()?, allowance);
        if !disk.records.is_empty() {
            let trimmed = (base + 1).checked_sub(disk.first).ok_or(Malformed)?;
            for record in disk.records.into_iter().skip(trimmed as usize) {
                log.push(record, now)?;
            }
        }
        let (mut machine, mut applied, mut checkpoint_bytes) = (Machine::new(group, grid), 0, 0);
        if let Some(checkpoint) = &disk.checkpoint {
            let (cover, restored) = Machine::restore(group, grid, checkpoint)?;
            // A log that was never trimmed has no need of a checkpoint at entry 1, and a failed restore may have left it.
            if (base, cover.index) != (0, 1) {
                (machine, applied, checkpoint_bytes) = (restored, cover.index, checkpoint.len());
                log.settle(cover.members);
            }
        }
        if applied < base || saved.term < log.end().term {
            return Err(Malformed);
        }
        let (vote, commit) = ((saved.term, saved.vote), saved.commit.clamp(base, log.end().index));
        log.commit(commit);
        Ok(Self { id: saved.id, vote, commit, doubt, log, machine, applied, checkpoint_bytes })
    }
}

#[derive(Default)]
pub struct Storage {
    /// The term and vote that were last written, and in which write.
    vote: (u64, u64),
    vote_write: WriteId,
    last_write: WriteId,
    /// What `last_write` was when the replica last caught up.
    catch_up_write: WriteId,
    /// Where the log ends in each write that is not yet durable.
    unsynced: VecDeque<(WriteId, EntryId)>,
    held: VecDeque<(WriteId, GroupMember, ReplicaMessage)>,
    /// The commit index that was last written.
    commit: u64,
    /// The disk still has parts of a copy that could not be recovered.
    has_remains: bool,
}

impl Replica {
    /// A replica with nothing, whether it is new or has lost its disk. It cannot tell which.
    pub fn empty(node: &mut NodeContext, group: GroupId, id: ReplicaId) -> Self {
        let log = Log::new(Base::default(), Members::default(), node.budgets.catch_up_bytes.clone());
        Self {
            id,
            group,
            raft: consensus::new_raft(id, log, 0, raft::INVALID_ID),
            machine: Machine::new(group, node.map().world.grid),
            applied: 0,
            caught_up: false,
            contacts: VecDeque::new(),
            storage: Storage::default(),
            standing: super::restart::Standing::suspect(node),
            following: Default::default(),
            election: Default::default(),
            vote_requester: 0,
            leading: None,
            writer: None,
            planner: None,
            feeds: Vec::new(),
            checkpoints: super::checkpoints::Checkpoints::new(node),
            snapshots: Default::default(),
            progress: Default::default(),
            backup: Default::default(),
            pump_at: node.now,
            tend_at: node.now,
            upkeep_at: node.now + UPKEEP_EVERY.mul_f32(node.random.random()),
        }
    }

    /// Fails if the parts are damaged, or do not fit together.
    pub fn recover(node: &mut NodeContext, group: GroupId, disk: RecoveredGroup) -> Result<Self, Malformed> {
        let (grid, allowance) = (node.map().world.grid, node.budgets.catch_up_bytes.clone());
        let Stored { id, vote, commit, doubt, log, machine, applied, checkpoint_bytes } =
            Stored::read(group, grid, disk, allowance, node.now)?;
        let mut replica = Self::empty(node, group, id);
        replica.standing.doubt = if log.end().index == 0 { Some(Doubt::Empty) } else { doubt };
        (replica.machine, replica.applied) = (machine, applied);
        replica.checkpoints.stored(applied, checkpoint_bytes);
        replica.raft = consensus::new_raft(id, log, vote.0, vote.1);
        replica.raft.raft_log.commit_to(commit);
        (replica.storage.vote, replica.storage.commit) = (vote, commit);
        replica.share(node);
        Ok(replica)
    }

    /// The saved state of a replica whose log begins after `base`, and which has never voted.
    pub(super) fn first_state(id: ReplicaId, base: Base, members: Members) -> bytes::Bytes {
        let EntryId { term, index: commit } = base.id;
        codec::encode(&Saved { id, term, vote: raft::INVALID_ID, commit, base, members }).into()
    }

    /// This empty replica takes the place of a damaged one. What is left of that stays on the disk until this one has
    /// something to store, which it never has if no replica is intact. The missing files can then still be put back.
    pub fn keep_remains(&mut self) {
        self.storage.has_remains = true;
    }

    /// Erases whatever the disk has of a group.
    pub fn erase(node: &mut NodeContext, group: GroupId) {
        node.writes.push(DiskOp::Clear(group));
        if !node.writes.has_failed() {
            node.effects.push(Effect::DropCheckpoint(group));
        }
        node.fetching.remove(&group);
    }

    pub fn delete(mut self, node: &mut NodeContext) {
        rare!("node: a replica was deleted");
        tracing::info!(group = %self.group, replica = %self.id, "deleted a replica that has left its group");
        self.end_feeds(node);
        Self::erase(node, self.group);
    }

    pub(super) fn store(&mut self, node: &mut NodeContext, op: DiskOp) {
        if std::mem::take(&mut self.storage.has_remains) {
            Self::erase(node, self.group);
        }
        let (write, end) = (node.writes.next_id(), self.log().end());
        node.writes.push(op);
        if std::mem::replace(&mut self.storage.last_write, write) == write {
            self.storage.unsynced.pop_back();
        } else {
            node.writes.notify(self.group);
        }
        self.storage.unsynced.push_back((write, end));
    }

    pub(super) fn save(&mut self, node: &mut NodeContext) {
        self.storage.commit = self.raft.raft_log.committed;
        self.store(node, self.state());
    }

    /// Only committed entries can be trimmed, and nothing can be committed while the disks are full. So a node that
    /// restarts then can free only what its own disk says is committed.
    pub(super) fn save_commit(&mut self, node: &mut NodeContext) {
        if self.raft.raft_log.committed > self.storage.commit {
            self.save(node);
        }
    }

    fn state(&self) -> DiskOp {
        let (term, vote, commit) = (self.raft.term, self.raft.vote, self.raft.raft_log.committed);
        let (base, members) = (self.log().base(), self.log().settled_members().clone());
        let mut state = codec::encode(&Saved { id: self.id, term, vote, commit, base, members });
        self.standing.doubt.iter().for_each(|doubt| codec::append(doubt, &mut state));
        DiskOp::State(self.group, state.into())
    }

    /// What would put all of this replica, but for its checkpoint, in an empty log.
    pub fn transcribe(&self) -> impl Iterator<Item = DiskOp> {
        let (group, log) = (self.group, self.log());
        let appends = (log.base().id.index + 1..).map_while(move |first| {
            Some(DiskOp::Append { group, first, records: vec![log.slot(first)?.record.clone()] })
        });
        std::iter::once(self.state()).chain(appends)
    }

    pub(super) fn save_vote(&mut self, node: &mut NodeContext) {
        let vote = (self.raft.term, self.raft.vote);
        if std::mem::replace(&mut self.storage.vote, vote) != vote {
            self.save(node);
            self.storage.vote_write = self.storage.last_write;
        }
    }

    pub(super) fn is_synced(&self, node: &NodeContext) -> bool {
        node.writes.is_synced(self.storage.last_write)
    }

    pub(super) fn note_caught_up(&mut self) {
        (self.caught_up, self.storage.catch_up_write) = (true, self.storage.last_write);
    }

    /// Whether it has caught up, and all that it took for that is durable. Later writes may be under way.
    pub(super) fn has_caught_up_on_disk(&self) -> bool {
        let Storage { unsynced, catch_up_write, .. } = &self.storage;
        self.caught_up && unsynced.front().is_none_or(|(write, _)| write > catch_up_write)
    }

    /// Sends a note once what it vouches for is durable.
    pub(super) fn vouch(&mut self, node: &mut NodeContext, to: GroupMember, replica_message: ReplicaMessage) {
        let write = match replica_message {
            ReplicaMessage::Append { .. } | ReplicaMessage::Offer { .. } => self.storage.vote_write,
            ReplicaMessage::Appended { .. } if Bug::AcknowledgeBeforeSync.is_planted() => {
                self.storage.vote_write
            }
            _ => self.storage.last_write,
        };
        if node.writes.is_synced(write) {
            return self.tell(node, to, replica_message);
        }
        let held = &mut self.storage.held;
        if let Some((earlier_write, earlier_to, earlier)) = held.back()
            && (*earlier_write, *earlier_to) == (write, to)
            && supersedes(&replica_message, earlier)
        {
            held.pop_back();
        }
        if held.len() < HELD_MAX {
            held.push_back((write, to, replica_message));
        }
    }

    /// Drops the notes that wait for a sync.
    pub(super) fn discard_held(&mut self) {
        self.storage.held.clear();
    }

    pub fn on_synced(&mut self, node: &mut NodeContext) {
        self.resume_campaign(node.now);
        while let Some((_, end)) = self.storage.unsynced.pop_front_if(|(id, _)| node.writes.is_synced(*id)) {
            self.raft.on_persist_entries(end.index, end.term);
        }
        while let Some((_, to, replica_message)) =
            self.storage.held.pop_front_if(|(id, ..)| node.writes.is_synced(*id))
        {
            self.tell(node, to, replica_message);
        }
        if self.leading.is_some() {
            self.absorb(node);
        }
    }
}

fn supersedes(later: &ReplicaMessage, earlier: &ReplicaMessage) -> bool {
    matches!(
        (later, earlier),
        (ReplicaMessage::Appended { term, index, .. }, ReplicaMessage::Appended { term: old_term, index: old_index, .. })
            if term == old_term && index >= old_index
    )
}
