//! What a replica keeps on disk, how it comes back from there, and what must wait for a sync.
//!
//! A vote or an acknowledgement leaves only once everything written before it is durable. A leader's appends
//! wait only for its term, so its own sync runs beside its followers'.

use crate::consensus::Consensus;
use crate::host::{Change, Host, Output, View, WriteId};
use crate::log::{Allowance, Log};
use crate::role::{Election, Role};
use bytes::Bytes;
use std::collections::VecDeque;
use zonedb_format::members::{GroupMember, Members};

use zonedb_format::replica::{Base, EntryId, Provenance, Saved};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::planted::Bug;
use zonedb_model::{Moment, ReplicaId};

/// The most messages that wait for a sync. Later ones are dropped, as the network might have done.
const HELD_MAX: usize = 1024;

/// A replica's log and vote, as its disk has them.
pub struct Durable {
    pub id: ReplicaId,
    /// The term, and the vote in it.
    pub(crate) vote: (u64, u64),
    pub commit: u64,
    pub provenance: Provenance,
    pub log: Log,
}

impl Durable {
    pub fn empty(id: ReplicaId, allowance: Allowance) -> Self {
        let log = Log::new(Base::default(), Members::default(), allowance);
        Self { id, vote: (0, raft::INVALID_ID), commit: 0, provenance: Provenance::default(), log }
    }

    /// Reads a saved state, and the records from index `first` on. Fails if they are damaged, or do not fit together.
    pub fn read(
        mut state: &[u8],
        first: u64,
        records: Vec<Bytes>,
        allowance: Allowance,
        now: Moment,
    ) -> Result<Self, Malformed> {
        let saved: Saved = codec::take(&mut state)?;
        let provenance = Provenance::decode(state)?;
        let base = saved.base.id.index;
        if saved.id.0 == raft::INVALID_ID || base >= u64::MAX / 2 {
            return Err(Malformed);
        }
        let mut log = Log::new(saved.base, saved.members.checked()?, allowance);
        if !records.is_empty() {
            let trimmed = (base + 1).checked_sub(first).ok_or(Malformed)?;
            for record in records.into_iter().skip(trimmed as usize) {
                log.push(record, now)?;
            }
        }
        if saved.term < log.end().term {
            return Err(Malformed);
        }
        let commit = saved.commit.clamp(base, log.end().index);
        log.commit(commit);
        Ok(Self { id: saved.id, vote: (saved.term, saved.vote), commit, provenance, log })
    }

    /// The saved state of a replica whose log begins after `base`, and which has never voted.
    pub fn first_state(id: ReplicaId, base: Base, members: Members) -> Bytes {
        let EntryId { term, index: commit } = base.id;
        codec::encode(&Saved { id, term, vote: raft::INVALID_ID, commit, base, members }).into()
    }
}

#[derive(Default)]
pub struct Durability {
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
}

impl Durability {
    pub fn new(vote: (u64, u64), commit: u64) -> Self {
        Self { vote, commit, ..Self::default() }
    }

    pub fn is_synced(&self, host: &impl View) -> bool {
        host.is_synced(self.last_write)
    }

    /// Drops the messages that wait for a sync.
    pub fn discard_held(&mut self) {
        self.held.clear();
    }
}

impl Consensus {
    pub(crate) fn store(&mut self, host: &mut impl Host, change: Change) {
        let (write, end) = (host.next_write(), self.log().end());
        host.emit(Output::Store(change));
        if std::mem::replace(&mut self.durability.last_write, write) == write {
            self.durability.unsynced.pop_back();
        } else {
            host.emit(Output::AwaitSync);
        }
        self.durability.unsynced.push_back((write, end));
    }

    /// Stores its term, vote, commit and members.
    pub fn save(&mut self, host: &mut impl Host) {
        self.durability.commit = self.committed();
        self.store(host, self.state());
    }

    /// Only committed entries can be trimmed, and nothing can be committed while the disks are full. So a node that
    /// restarts then can free only what its own disk says is committed.
    pub fn save_commit(&mut self, host: &mut impl Host) {
        if self.committed() > self.durability.commit {
            self.save(host);
        }
    }

    fn state(&self) -> Change {
        let (term, vote, commit) = (self.raft.term, self.raft.vote, self.committed());
        let (base, members) = (self.log().base(), self.log().settled_members().clone());
        let mut state = codec::encode(&Saved { id: self.id, term, vote, commit, base, members });
        if self.provenance != Provenance::default() {
            codec::append(&self.provenance, &mut state);
        }
        Change::State(state.into())
    }

    /// What would put all of this replica, but for its checkpoint, in an empty log.
    pub fn transcribe(&self) -> impl Iterator<Item = Change> {
        let log = self.log();
        let appends = (log.base().id.index + 1..).map_while(move |first| {
            Some(Change::Append { first, records: vec![log.slot(first)?.record.clone()] })
        });
        std::iter::once(self.state()).chain(appends)
    }

    pub(crate) fn save_vote(&mut self, host: &mut impl Host) {
        let vote = (self.raft.term, self.raft.vote);
        if std::mem::replace(&mut self.durability.vote, vote) != vote {
            self.save(host);
            self.durability.vote_write = self.durability.last_write;
        }
    }

    /// Sends a note once what it vouches for is durable.
    pub(crate) fn vouch(&mut self, host: &mut impl Host, to: GroupMember, replica_message: ReplicaMessage) {
        let write = match replica_message {
            ReplicaMessage::Append { .. } | ReplicaMessage::Offer { .. } => self.durability.vote_write,
            ReplicaMessage::Appended { .. } if Bug::AcknowledgeBeforeSync.is_planted() => {
                self.durability.vote_write
            }
            _ => self.durability.last_write,
        };
        if host.is_synced(write) {
            return self.tell(host, to, replica_message);
        }
        let held = &mut self.durability.held;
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

    pub fn on_synced(&mut self, host: &mut impl Host) {
        // A campaign may have been waiting for this sync.
        if matches!(self.role, Role::Electing(Election { campaign_at: Some(at), .. }) if at <= host.now()) {
            host.emit(Output::Rouse);
        }
        while let Some((_, end)) = self.durability.unsynced.pop_front_if(|(id, _)| host.is_synced(*id)) {
            self.raft.on_persist_entries(end.index, end.term);
        }
        while let Some((_, to, replica_message)) =
            self.durability.held.pop_front_if(|(id, ..)| host.is_synced(*id))
        {
            self.tell(host, to, replica_message);
        }
        if self.is_leader() {
            self.absorb(host);
        }
    }

    /// Drops the entries through `index`, which a durable checkpoint must cover.
    pub fn trim(&mut self, host: &mut impl Host, index: u64) {
        self.raft.mut_store().trim(index);
        self.save(host);
        self.store(host, Change::Trim { below: index + 1 });
    }

    pub fn note_caught_up(&mut self) {
        self.durability.catch_up_write = self.durability.last_write;
    }

    /// Whether all that it had taken when it last caught up is durable. Later writes may be under way.
    pub fn is_catch_up_durable(&self) -> bool {
        let Durability { unsynced, catch_up_write, .. } = &self.durability;
        unsynced.front().is_none_or(|(write, _)| write > catch_up_write)
    }
}

fn supersedes(later: &ReplicaMessage, earlier: &ReplicaMessage) -> bool {
    matches!(
        (later, earlier),
        (ReplicaMessage::Appended { term, index, .. }, ReplicaMessage::Appended { term: old_term, index: old_index, .. })
            if term == old_term && index >= old_index
    )
}
