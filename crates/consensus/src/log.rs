//! One replica's retained log, all in memory. It is Raft's storage, and what feeds are served from.
//!
//! It holds entries as soon as they are appended, synced or not. Everything up to `base` is committed, and
//! covered by a durable checkpoint.

use bytes::Bytes;
use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use std::borrow::Cow;
use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use zonedb_format::log::Txn;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::{Base, EntryId};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{Moment, Position, Stamp};

pub struct Slot {
    pub term: u64,
    pub record: Bytes,
    /// When this replica got it. Retention is counted from here or from its commit, whichever is later, so no other
    /// machine's clock can shorten it.
    pub at: Moment,
    /// Of the last transaction in this entry or before it.
    pub position: Position,
    pub stamp: Stamp,
    /// The size of the records up to this one, from some earlier entry on.
    offset: usize,
}

impl Slot {
    #[inline]
    pub fn payload(&self) -> Payload<'_> {
        record::decode(&self.record).expect("it was read when it was appended").1
    }
}

/// The bytes that a node may yet send to replicas that are catching up. All its logs share it.
pub type Allowance = Rc<Cell<usize>>;

pub struct Log {
    base: Base,
    slots: VecDeque<Slot>,
    bytes: usize,
    /// The newest membership known to be committed. After a snapshot it may be ahead of the entries.
    settled: Members,
    /// Those after it, oldest first.
    proposed: Vec<Members>,
    /// A demoted voter that counts all the same, by an operator's word. This is never stored.
    reinstated: Option<GroupMember>,
    /// Reading from this index or below is catching up.
    committed: u64,
    allowance: Allowance,
}

impl Log {
    pub fn new(base: Base, settled: Members, allowance: Allowance) -> Self {
        let committed = base.id.index;
        Self {
            base,
            slots: VecDeque::new(),
            bytes: 0,
            settled,
            proposed: Vec::new(),
            reinstated: None,
            committed,
            allowance,
        }
    }

    /// A log without entries that begins after `base`, and has the same settled members.
    pub(crate) fn emptied(&self, base: Base) -> Self {
        Self::new(base, self.settled.clone(), self.allowance.clone())
    }

    pub fn base(&self) -> Base {
        self.base
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of the entries up to and including `index`, or 0 if it does not hold that.
    pub fn bytes_through(&self, index: u64) -> usize {
        self.slot(index)
            .zip(self.slots.back())
            .map_or(0, |(slot, last)| self.bytes - (last.offset - slot.offset))
    }

    /// The last entry that at least `bytes` follow, or else the base.
    pub fn last_followed_by(&self, bytes: usize) -> u64 {
        let end = self.slots.back().map_or(0, |last| last.offset);
        self.first_not(|slot| end - slot.offset >= bytes) - 1
    }

    #[inline]
    pub fn end(&self) -> EntryId {
        let term = self.slots.back().map_or(self.base.id.term, |slot| slot.term);
        EntryId { term, index: self.base.id.index + self.slots.len() as u64 }
    }

    #[inline]
    pub fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(usize::try_from(index.checked_sub(self.base.id.index + 1)?).ok()?)
    }

    /// What the base would be if the log were trimmed through `index`.
    #[inline]
    pub fn base_at(&self, index: u64) -> Option<Base> {
        if index == self.base.id.index {
            return Some(self.base);
        }
        let Slot { term, position, stamp, .. } = *self.slot(index)?;
        Some(Base { id: EntryId { term, index }, position, stamp })
    }

    #[inline]
    pub fn id_at(&self, index: u64) -> Option<EntryId> {
        self.base_at(index).map(|base| base.id)
    }

    #[inline]
    pub fn holds(&self, id: EntryId) -> bool {
        self.id_at(id.index) == Some(id)
    }

    /// The index of the first entry that is not `before`, which must hold for a prefix of the log.
    pub fn first_not(&self, before: impl Fn(&Slot) -> bool) -> u64 {
        self.base.id.index + 1 + self.slots.partition_point(before) as u64
    }

    /// Whether the entries through `committed` prove that the transaction at `position` does not have this stamp, and never
    /// will. Stamps rise along a log, so one that is merely behind proves nothing.
    pub fn contradicts(&self, committed: u64, position: Position, stamp: Stamp) -> bool {
        let next = self.first_not(|slot| slot.position <= position).min(committed + 1);
        let Some(last) = self.base_at(next - 1).filter(|last| last.position <= position) else {
            return false;
        };
        if last.position == position {
            return last.stamp != stamp;
        }
        match self.slot(next).filter(|_| next <= committed).map(Slot::payload) {
            Some(Payload::Batch(batch)) => {
                let txn = codec::each::<Txn>(batch.txns).nth((position.0 - batch.first.0) as usize);
                matches!(txn, Some(Ok(txn)) if txn.stamp != stamp)
            }
            _ => last.stamp >= stamp,
        }
    }

    /// The membership in force.
    #[inline]
    pub fn members(&self) -> &Members {
        self.proposed.last().unwrap_or(&self.settled)
    }

    /// A membership as this replica counts it.
    pub fn electorate<'a>(&self, members: &'a Members) -> Cow<'a, Members> {
        match members.demoted.is_some() && members.demoted == self.reinstated {
            true => Cow::Owned(members.with_demoted(None)),
            false => Cow::Borrowed(members),
        }
    }

    /// Whether those that count can elect and commit under the membership in force.
    pub fn has_majority(&self, counts: impl Fn(GroupMember) -> bool) -> bool {
        self.electorate(self.members()).has_majority(counts)
    }

    /// Returns whether that is a change.
    pub(crate) fn reinstate(&mut self, voter: Option<GroupMember>) -> bool {
        std::mem::replace(&mut self.reinstated, voter) != voter
    }

    pub fn settled_members(&self) -> &Members {
        &self.settled
    }

    pub fn proposed_members(&self) -> &[Members] {
        &self.proposed
    }

    /// Takes a membership that is known to be committed, if it is news.
    pub fn settle(&mut self, members: Members) {
        if members.index > self.settled.index {
            self.proposed.retain(|later| later.index > members.index);
            self.settled = members;
        }
    }

    /// Returns whether that settled a membership.
    pub fn commit(&mut self, index: u64) -> bool {
        self.committed = index;
        let newest = self.proposed.iter().rfind(|members| members.index <= index).cloned();
        newest.map(|members| self.settle(members)).is_some()
    }

    pub fn push(&mut self, record: Bytes, now: Moment) -> Result<(), Malformed> {
        let end = self.end();
        let (term, payload) = record::decode(&record)?;
        let Base { mut position, mut stamp, .. } = self.base_at(end.index).expect("a log holds its end");
        match payload {
            _ if term < end.term => return Err(Malformed),
            Payload::Batch(batch) if batch.first.previous() != position => return Err(Malformed),
            Payload::Batch(batch) => (position, stamp) = (batch.last(), batch.stamp),
            Payload::Members(members) if members.index != end.index + 1 => return Err(Malformed),
            Payload::Members(members) if members.index > self.settled.index => self.proposed.push(members),
            _ => {}
        }
        self.bytes += record.len();
        let offset = self.slots.back().map_or(0, |slot| slot.offset) + record.len();
        if self.slots.len() == self.slots.capacity() {
            // A node's logs grow at about the same pace. If each doubled, it would copy them all in the same few turns.
            let half = self.slots.len() / 2 + 2;
            self.slots.reserve_exact(half + (stamp.0 % half as u64) as usize);
        }
        self.slots.push_back(Slot { term, record, at: now, position, stamp, offset });
        Ok(())
    }

    /// Drops the entries from `index` on.
    pub fn truncate(&mut self, index: u64) {
        assert!(index > self.committed, "a committed entry is never replaced");
        let dropped = self.slots.drain((index - self.base.id.index - 1) as usize..);
        self.bytes -= dropped.map(|slot| slot.record.len()).sum::<usize>();
        self.proposed.retain(|members| members.index < index);
    }

    /// Drops the entries up to and including `index`.
    pub fn trim(&mut self, index: u64) {
        assert!(index <= self.committed, "only committed entries are trimmed");
        let base = self.base_at(index).expect("a trim is within the log");
        let dropped = self.slots.drain(..(index - self.base.id.index) as usize);
        self.bytes -= dropped.map(|slot| slot.record.len()).sum::<usize>();
        self.base = base;
        if self.slots.len() < self.slots.capacity() / 4 {
            self.slots.shrink_to(self.slots.len() * 2);
        }
    }

    /// Of the last transaction in its log, committed or not.
    pub fn last_stamp(&self) -> zonedb_model::Stamp {
        self.base_at(self.end().index).expect("a log holds its end").stamp
    }
}

impl Storage for Log {
    /// The replica sets the term, the vote and the members itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let catching_up = context.can_async() && low <= self.committed;
        if catching_up && self.allowance.get() == 0 {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let limit = max_size.into().unwrap_or(u64::MAX);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in low..high {
            let slot = self.slot(index).ok_or(StorageError::Compacted)?;
            if !entries.is_empty() && (bytes + slot.record.len()) as u64 > limit {
                break;
            }
            bytes += slot.record.len();
            entries.push(Entry { term: slot.term, index, data: slot.record.clone(), ..Entry::default() });
        }
        if catching_up {
            self.allowance.set(self.allowance.get().saturating_sub(bytes));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.id_at(index).ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.id.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end().index)
    }

    /// Only says where the log begins. The follower fetches the state itself.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.base.id.index;
        snapshot.mut_metadata().term = self.base.id.term;
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_that_grow_at_one_pace_are_not_copied_at_one_time() {
        let log = |number: u64| {
            let base = Base { stamp: Stamp(1_700_000_000_000_000 + 7919 * number), ..Base::default() };
            Log::new(base, Members::default(), Allowance::default())
        };
        let (mut logs, record) = (Vec::from_iter((0..100).map(log)), record::encode(1, &Payload::Empty));
        for hundreds in 0..90 {
            let has_grown = |log: &mut Log| {
                let before = log.slots.capacity();
                (0..100).for_each(|_| log.push(record.clone(), Moment(0)).unwrap());
                log.slots.capacity() > before
            };
            let grown = logs.iter_mut().map(has_grown).filter(|it| *it).count();
            assert!(hundreds < 20 || grown <= 20, "{grown} logs have grown after {hundreds} hundred entries");
        }
    }
}
