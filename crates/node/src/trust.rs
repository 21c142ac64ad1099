//! Whether this node's disk is its latest. `replica/restart.rs` says what a replica does if it may not be.
//!
//! A disk is doubted if it is a copy, if it has come to another address, or if it has gone back. Only its peers can show
//! the last. Once a replica has taken part, the disk's version rises once a second. Peers store the greatest that they
//! hear, and say it back in every header. A version that this disk never had belongs to a later state of the node.
//!
//! `zonedb adopt` is the operator's word against all of that, except a later count of a process that ran on this disk,
//! or any version since the adopted disk began to run.

use crate::disk::{DiskOp, Recovered, WriteId};
use crate::writes::Writes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::fencing::Incarnation;
use zonedb_format::operator::Doubt;
use zonedb_format::replication::{DiskVersion, Versions};
use zonedb_model::{Moment, NodeId, Timestamp, codec};

const STORE_EVERY: Duration = Duration::from_secs(1);

/// The record that a node stores once a second.
#[derive(Default, Serialize, Deserialize)]
pub struct Trust {
    /// The last version that every replica has checked with its voters, and then the last of each later process. A peer
    /// that was away throughout those processes can thus still show that one in between is missing.
    versions: Vec<DiskVersion>,
    /// The disk is a copy or has moved, and its replicas have yet to store that.
    pub has_moved: bool,
    /// The hash of the address for which an operator has adopted the disk, until a replica has taken part.
    adopted_at: Option<u32>,
    /// The first version after the last adoption. Those of other disks before it are no evidence, and later ones are.
    /// It is the default until a process holds the node's id on the adopted disk.
    adopted_as: DiskVersion,
    /// The greatest version that each peer has said it has synced.
    heard: BTreeMap<NodeId, DiskVersion>,
    waived: BTreeSet<NodeId>,
    /// The last time that other clocks confirmed.
    pub confirmed_time: Option<Timestamp>,
    #[serde(skip)]
    pub check: Check,
    /// This process is the first since the adoption, and no peer has accepted it yet. If its clock is behind, it may still
    /// have to outdo a process that ran before the adoption.
    #[serde(skip)]
    is_first_after_adoption: bool,
    #[serde(skip)]
    store_at: Moment,
    /// The last write of this record, and a version that is durable.
    #[serde(skip)]
    stored: (WriteId, DiskVersion),
}

/// What one incarnation has learnt of its disk from its peers.
#[derive(Default)]
pub struct Check {
    /// Those that may be up, and have not said what they have heard.
    pub unanswered: BTreeSet<NodeId>,
    found: Option<Doubt>,
    /// The write in which the replicas store what was found.
    write: WriteId,
}

/// The record with which a stopped node's disk is taken for its latest, at its next start at `address`.
pub fn adopt(disk: &Recovered, address: &str) -> DiskOp {
    Trust::adopted(disk, address).transcribe()
}

/// The same for each of a world's disks, if they all start together and may have been copied one by one while it ran. No
/// disk then testifies against another, and each group goes on from the latest of its logs.
pub fn adopt_with_all(disk: &Recovered, address: &str) -> DiskOp {
    Trust { heard: BTreeMap::new(), ..Trust::adopted(disk, address) }.transcribe()
}

impl Trust {
    /// A disk of format 4 or earlier has no record.
    pub fn restore(disk: &Recovered) -> Self {
        let trust: Self = disk.trust.as_deref().and_then(|it| codec::decode(it).ok()).unwrap_or_default();
        let adopted_at = trust.adopted_at.filter(|_| !disk.is_copy);
        Self { has_moved: trust.has_moved || disk.is_copy, adopted_at, ..trust }
    }

    fn adopted(disk: &Recovered, address: &str) -> Self {
        let (adopted_at, adopted_as) = (Some(Incarnation::hash(address)), DiskVersion::default());
        Self { has_moved: false, adopted_at, adopted_as, ..Self::restore(disk) }
    }

    /// The process starts at the address with the hash `here`, and its disk last ran at `last`.
    pub fn start_at(&mut self, here: u32, last: Option<u32>) {
        self.has_moved |= self.adopted_at.or(last).is_some_and(|expected| expected != here);
        self.adopted_at.take_if(|_| self.has_moved);
    }

    /// The process now holds the node's id as `me`. An adopted disk may wait long before it takes part, so it stores
    /// at once from when its adoption counts. A snapshot of that wait could not otherwise tell that it has gone back.
    pub(crate) fn hold(&mut self, me: Incarnation, writes: &mut Writes) {
        self.check = Check::default();
        self.is_first_after_adoption |= self.has_unused_adoption();
        if self.is_adopted() && (self.is_first_after_adoption || self.adopted_as.moves != me.moves) {
            self.adopted_as = DiskVersion { moves: me.moves, start: me.start, count: 0 };
            self.store(writes);
        }
    }

    /// A peer knows this process as its node's latest, so any greater one has begun since.
    pub(crate) fn on_accepted(&mut self) {
        self.is_first_after_adoption = false;
    }

    /// Whether it is adopted, and no process has held the node's id on it since.
    pub fn has_unused_adoption(&self) -> bool {
        self.is_adopted() && self.adopted_as == DiskVersion::default()
    }

    /// The version that it last stored.
    pub fn version(&self) -> DiskVersion {
        self.versions.last().copied().unwrap_or_default()
    }

    /// The greatest version that it has heard of a peer's disk.
    pub fn heard_of(&self, node: NodeId) -> DiskVersion {
        self.heard.get(&node).copied().unwrap_or_default()
    }

    pub fn is_adopted(&self) -> bool {
        self.adopted_at.is_some()
    }

    /// Whether `zonedb stop-waiting` has named this node, and nothing has come from it since.
    pub fn is_waived(&self, node: NodeId) -> bool {
        self.waived.contains(&node)
    }

    pub fn waived(&self) -> &BTreeSet<NodeId> {
        &self.waived
    }

    pub fn waive(&mut self, nodes: &[NodeId]) {
        self.waived.extend(nodes);
    }

    /// Takes the versions in a peer's header. Returns those to send back, and a new doubt for the replicas to store now.
    pub(crate) fn exchange(
        &mut self,
        from: NodeId,
        theirs: Versions,
        writes: &mut Writes,
    ) -> (Versions, Option<Doubt>) {
        self.waived.remove(&from);
        let heard = self.heard.entry(from).or_default();
        *heard = theirs.own.max(*heard);
        let mut answer = Versions { own: DiskVersion::default(), heard: Some(*heard) };
        let Some(heard_of_mine) = theirs.heard else { return (answer, None) };
        self.check.unanswered.remove(&from);
        let doubt = self.judge(heard_of_mine).filter(|doubt| Some(*doubt) > self.check.found);
        if doubt.is_some() {
            (self.check.found, self.check.write) = (doubt, writes.next_id());
            // The adoption would lift that doubt at the next start.
            self.adopted_at.take_if(|_| doubt == Some(Doubt::Moved));
            self.store(writes);
        }
        // A new version replaces the peer's evidence, so it is held back until a crash cannot undo the doubt.
        if writes.is_synced(self.check.write) {
            answer.own = self.synced_version(writes);
        }
        (answer, doubt)
    }

    fn judge(&self, heard: DiskVersion) -> Option<Doubt> {
        match self.versions.iter().find(|own| (own.moves, own.start) == (heard.moves, heard.start)) {
            Some(own) => (heard.count > own.count).then_some(Doubt::RolledBack),
            None if self.has_unused_adoption() || self.is_adopted() && self.is_first_after_adoption => None,
            // It has yet to take the id back from a replacement that has made more moves.
            None if self.is_adopted() && heard.moves != self.adopted_as.moves => None,
            None => {
                let checked = self.versions.first().copied().unwrap_or_default();
                (heard > checked.max(self.adopted_as)).then_some(Doubt::Moved)
            }
        }
    }

    fn synced_version(&self, writes: &Writes) -> DiskVersion {
        let (write, durable) = self.stored;
        if writes.is_synced(write) { self.version() } else { durable }
    }

    /// At every tick, while the node holds its id. `started` says whether each replica has ended its first inquiry.
    pub(crate) fn tick(
        &mut self,
        now: Moment,
        me: Incarnation,
        started: impl Iterator<Item = bool>,
        writes: &mut Writes,
    ) {
        let first = DiskVersion { moves: me.moves, start: me.start, count: 0 };
        let is_counting = self.version() >= first;
        let is_due = now >= self.store_at && !writes.is_cramped;
        if !writes.is_synced(self.stored.0) || is_counting && !is_due && self.versions.len() == 1 {
            return;
        }
        let (any, all) = started.fold((false, true), |(any, all), it| (any || it, all && it));
        // Earlier versions are dropped as soon as they may be. Until then a peer's old news would make the disk doubted.
        if !is_due && !(any && (all || !is_counting)) {
            return;
        }
        let durable = self.synced_version(writes);
        if any && !is_counting {
            // The default version stands for a disk that has never taken part.
            self.versions.extend(self.versions.is_empty().then(DiskVersion::default));
            self.versions.push(first);
            if self.adopted_at.take().is_some() {
                self.adopted_as = first;
            }
        }
        self.versions.last_mut().into_iter().for_each(|version| version.count += u32::from(any));
        if any && all {
            self.versions.drain(..self.versions.len() - 1);
        }
        (self.store_at, self.stored) = (now + STORE_EVERY, (writes.next_id(), durable));
        self.store(writes);
    }

    pub(crate) fn store(&self, writes: &mut Writes) {
        writes.push(self.transcribe());
    }

    pub fn transcribe(&self) -> DiskOp {
        DiskOp::Trust(codec::encode(self).into())
    }
}
