//! Whether this node's disk is its latest. The consensus's `restart.rs` says what a replica does if it may not be.
//!
//! A disk is doubted if it is a copy, if it has come to another address, or if it has gone back. Only its peers can show
//! the last. Once a replica has taken part, the disk's version rises once a second. Peers store the greatest that they
//! hear, and say it back in every header. A version that this disk never had belongs to a later state of the node.
//!
//! A disk that is doubted or adopted only *stands in* for its node until all its replicas are sound, since an earlier disk may
//! still have the last copy of a call. Its versions say so. `zonedb adopt` is the operator's word against a copy, a move and
//! a stand-in's versions, unless those are from since the adopted disk began to run. No word counts against a whole disk's.
//! Nor does any count in a group in which a stand-in has caught up, so a stand-in tells its peers of those groups.

use crate::disk::{DiskOp, Recovered, WriteId};
use crate::writes::Writes;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_consensus::LogView;
use zonedb_format::doubt::Doubt;
use zonedb_format::fencing::Incarnation;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{DiskVersion, Versions};
use zonedb_format::trust::{CaughtUp, LastRun, TrustRecord, WholeVersions};
use zonedb_model::{Moment, NodeId, TimelineId};

const STORE_EVERY: Duration = Duration::from_secs(1);
/// A peer that has been away for this many of the node's starts can no longer show that its disk went back before them.
const VERSIONS_KEPT: usize = 8;

#[derive(Default)]
pub struct Trust {
    pub record: TrustRecord,
    pub heard_whole: WholeVersions,
    caught_up: CaughtUp,
    /// The latest that the node has heard of. `node/roll_call.rs` says why it is stored.
    pub timeline: TimelineId,
    pub last_run: LastRun,
    /// The last version with which it has told its peers where it has caught up.
    announced: DiskVersion,
    pub check: Check,
    /// This process is the first since the adoption, and no peer has accepted it yet. If its clock is behind, it may still
    /// have to outdo a process that ran before the adoption.
    is_first_after_adoption: bool,
    store_at: Moment,
    /// It has heard a version that it has yet to store.
    has_news: bool,
    /// The last write of this record, and a version that is durable.
    stored: (WriteId, DiskVersion),
}

/// What one incarnation has learnt of its disk from its peers.
#[derive(Default)]
pub struct Check {
    /// Those that may be up, and have not said what they have heard.
    pub unanswered: BTreeSet<NodeId>,
    asked: BTreeSet<NodeId>,
    /// Some replica has been doubted since this process began.
    has_doubted: bool,
    /// The gravest doubt so far, and the latest version that has caused one.
    found: Option<Doubt>,
    lost: DiskVersion,
    /// The write in which the replicas store what was found.
    write: WriteId,
}

impl Check {
    /// Awaits those of these nodes that it has not asked before.
    pub(crate) fn ask(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.unanswered.extend(nodes.filter(|node| self.asked.insert(*node)));
    }
}

/// The record with which a stopped node's disk is taken for its latest, at its next start at `address`.
pub fn adopt(disk: &Recovered, address: &str) -> DiskOp {
    Trust::adopted(disk, address).transcribe()
}

/// The same for each of a world's disks, if they all start together and may have been copied one by one while it ran. No
/// disk then testifies against another, and each group goes on from the latest of its logs.
pub fn adopt_with_all(disk: &Recovered, address: &str) -> DiskOp {
    let mut trust = Trust::adopted(disk, address);
    trust.record.heard.clear();
    trust.heard_whole.clear();
    trust.caught_up.clear();
    trust.transcribe()
}

impl Trust {
    pub fn restore(disk: &Recovered) -> Self {
        let (mut record, heard_whole, caught_up, timeline, last_run) =
            disk.trust.as_deref().and_then(|it| TrustRecord::decode(it).ok()).unwrap_or_default();
        record.adopted_at.take_if(|_| disk.is_copy);
        record.has_moved |= disk.is_copy;
        record.waived.clear();
        Self { record, heard_whole, caught_up, timeline, last_run, ..Self::default() }
    }

    fn adopted(disk: &Recovered, address: &str) -> Self {
        let (adopted_at, adopted_as) = (Some(Incarnation::hash(address)), DiskVersion::default());
        let stored = Self::restore(disk);
        Self { record: TrustRecord { has_moved: false, adopted_at, adopted_as, ..stored.record }, ..stored }
    }

    /// The process starts at the address with the hash `here`, and its disk last ran at `last`.
    pub fn start_at(&mut self, here: u32, last: Option<u32>) {
        self.record.has_moved |= self.record.adopted_at.or(last).is_some_and(|expected| expected != here);
        self.record.adopted_at.take_if(|_| self.record.has_moved);
    }

    /// The process now holds the node's id as `me`. An adopted disk may wait long before it takes part, so it stores
    /// at once from when its adoption counts. A snapshot of that wait could not otherwise tell that it has gone back.
    pub(crate) fn hold(&mut self, me: Incarnation, writes: &mut Writes) {
        self.check = Check::default();
        self.is_first_after_adoption |= self.has_unused_adoption();
        if self.is_adopted() && (self.is_first_after_adoption || self.record.adopted_as.moves != me.moves) {
            self.record.adopted_as = DiskVersion::first_of(me);
            self.store(writes);
        }
    }

    /// A peer knows this process as its node's latest, so any greater one has begun since.
    pub(crate) fn on_accepted(&mut self) {
        self.is_first_after_adoption = false;
    }

    /// Whether it is adopted, and no process has held the node's id on it since.
    pub fn has_unused_adoption(&self) -> bool {
        self.is_adopted() && self.record.adopted_as == DiskVersion::default()
    }

    /// The version that it last stored.
    pub fn version(&self) -> DiskVersion {
        self.record.versions.last().copied().unwrap_or_default()
    }

    /// The greatest version that it has heard of a peer's disk.
    pub fn heard_of(&self, node: NodeId) -> DiskVersion {
        self.record.heard.get(&node).copied().unwrap_or_default()
    }

    pub fn is_adopted(&self) -> bool {
        self.record.adopted_at.is_some()
    }

    /// Whether the disk has been adopted, and has not moved between that and the process `me`.
    pub fn was_adopted_for(&self, me: Incarnation) -> bool {
        self.record.adopted_as != DiskVersion::default() && self.record.adopted_as.moves == me.moves
    }

    /// Returns the greatest version that it has now heard of that node's disk.
    fn hear(&mut self, node: NodeId, version: DiskVersion) -> DiskVersion {
        let heard = self.record.heard.entry(node).or_default();
        self.has_news |= version > *heard;
        *heard = version.max(*heard);
        *heard
    }

    /// Call it before `version` is heard. A stand-in's version must not erase how far the disk before it had come.
    pub(crate) fn keep_whole_version(&mut self, node: NodeId, version: DiskVersion) {
        let heard = self.heard_of(node);
        if version > heard && !version.is_of_stand_in() {
            self.heard_whole.remove(&node);
            self.caught_up.remove(&node);
        } else if version > heard && !heard.is_of_stand_in() && heard != DiskVersion::default() {
            self.heard_whole.insert(node, heard);
        }
    }

    /// Returns each durable version of a stand-in once.
    pub(crate) fn take_stand_in_version(&mut self, writes: &Writes) -> Option<DiskVersion> {
        let version = self.synced_version(writes);
        (version.is_of_stand_in() && std::mem::replace(&mut self.announced, version) != version)
            .then_some(version)
    }

    pub(crate) fn on_caught_up(&mut self, node: NodeId, version: DiskVersion, groups: Vec<GroupId>) {
        if version >= self.heard_of(node) {
            self.caught_up.entry(node).or_default().extend(groups.into_iter().map(|group| (group, version)));
            self.has_news = true;
        }
    }

    /// The last version with which a stand-in for that node has said that it has caught up in this group.
    pub(crate) fn caught_up_as(&self, node: NodeId, group: GroupId) -> Option<DiskVersion> {
        self.caught_up.get(&node)?.get(&group).copied()
    }

    pub(crate) fn inherit(&mut self, earlier: &Self) {
        self.caught_up.clone_from(&earlier.caught_up);
        self.heard_whole.clone_from(&earlier.heard_whole);
        earlier.record.heard.iter().for_each(|(node, version)| _ = self.hear(*node, *version));
    }

    /// Takes the versions in a peer's header. Returns those to send back, and a new doubt for the replicas to store now,
    /// with the version that this disk lacks.
    pub(crate) fn exchange(
        &mut self,
        from: NodeId,
        theirs: Versions,
        writes: &mut Writes,
    ) -> (Versions, Option<(Doubt, DiskVersion)>) {
        let mut answer = Versions { own: DiskVersion::default(), heard: Some(self.hear(from, theirs.own)) };
        let Some(heard_of_mine) = theirs.heard else { return (answer, None) };
        let doubt = self.weigh(heard_of_mine, writes);
        // A new version replaces the peer's evidence, so it is held back until a crash cannot undo the doubt.
        if writes.is_synced(self.check.write) {
            answer.own = self.synced_version(writes);
        }
        (answer, doubt.map(|doubt| (doubt, heard_of_mine)))
    }

    /// Takes a version that a peer has heard of this node's disk. Returns a new doubt for the replicas to store now.
    pub(crate) fn weigh(&mut self, heard: DiskVersion, writes: &mut Writes) -> Option<Doubt> {
        let doubt =
            self.judge(heard).filter(|doubt| Some(*doubt) > self.check.found || heard > self.check.lost);
        if doubt.is_some() {
            (self.check.found, self.check.write) = (doubt.max(self.check.found), writes.next_id());
            self.check.lost = heard.max(self.check.lost);
            // The adoption would lift that doubt at the next start.
            self.record.adopted_at.take_if(|_| doubt == Some(Doubt::Moved));
            self.store(writes);
        }
        doubt
    }

    pub(crate) fn judge(&self, heard: DiskVersion) -> Option<Doubt> {
        match self.last_of_process(heard) {
            Some(own) => (heard.count > own.count).then_some(Doubt::RolledBack),
            None if heard.is_of_whole_disk() && self.has_missed(heard) => Some(Doubt::RolledBack),
            None if self.has_unused_adoption() || self.is_adopted() && self.is_first_after_adoption => None,
            // It has yet to take the id back from a replacement that has made more moves.
            None if self.is_adopted() && heard.moves != self.record.adopted_as.moves => None,
            None => {
                let checked = self.record.versions.first().copied().unwrap_or_default();
                (heard > checked.max(self.record.adopted_as)).then_some(Doubt::Moved)
            }
        }
    }

    /// Whether a process that this disk does not know of came after one that it does.
    pub(crate) fn has_missed(&self, heard: DiskVersion) -> bool {
        self.last_of_process(heard).is_none()
            && self.record.versions.first().is_some_and(|first| *first < heard)
    }

    /// The last version that this disk has from the process which gave that one.
    fn last_of_process(&self, version: DiskVersion) -> Option<&DiskVersion> {
        self.record.versions.iter().find(|own| (own.moves, own.start) == (version.moves, version.start))
    }

    /// Whether an earlier disk may have what this one lacks, for as long as any of its replicas is not sound.
    fn may_stand_in(&self) -> bool {
        let Check { has_doubted, found, .. } = self.check;
        has_doubted || found.is_some() || self.is_adopted() || self.version().is_of_stand_in()
    }

    fn synced_version(&self, writes: &Writes) -> DiskVersion {
        let (write, durable) = self.stored;
        if writes.is_synced(write) { self.version() } else { durable }
    }

    /// At every tick, while the node holds its id. `logs` are those of its replicas.
    pub(crate) fn tick<'a>(
        &mut self,
        now: Moment,
        me: Incarnation,
        logs: impl Iterator<Item = LogView<'a>>,
        writes: &mut Writes,
    ) {
        let first = DiskVersion::first_of(me);
        let is_counting = self.version() >= first;
        // A nearly full disk falls behind, so it is the witness that matters. It stores the versions of others, but does not
        // raise its own. So no log grows while all are nearly full.
        let is_due = now >= self.store_at && (!writes.is_cramped || self.has_news);
        if is_counting && !is_due {
            return;
        }
        let (mut any, mut all) = (false, true);
        // A peer's newer map may give it further replicas.
        let mut is_whole = self.check.unanswered.is_empty();
        for log in logs {
            (any, all) = (any || log.has_started, all && log.has_started);
            self.check.has_doubted |= log.is_doubted;
            is_whole &= log.is_sound;
        }
        let begins = any && !is_counting;
        if !self.is_stored(writes) || !is_due && !begins {
            return;
        }
        let durable = self.version();
        let stands_in = !is_whole && self.may_stand_in();
        if begins {
            // The default version stands for a disk that has never taken part.
            self.record.versions.extend(self.record.versions.is_empty().then(DiskVersion::default));
            self.record.versions.push(first);
            if self.record.adopted_at.take().is_some() {
                self.record.adopted_as = first;
            }
        }
        let versions = &mut self.record.versions;
        if let Some(last) = versions.last_mut().filter(|_| begins || any && !writes.is_cramped) {
            *last = last.next(stands_in);
        }
        if any && all {
            versions.drain(..versions.len().saturating_sub(VERSIONS_KEPT));
        }
        (self.store_at, self.stored, self.has_news) = (now + STORE_EVERY, (writes.next_id(), durable), false);
        self.store(writes);
    }

    /// At an orderly stop.
    pub(crate) fn store_news(&mut self, writes: &mut Writes) {
        if std::mem::take(&mut self.has_news) {
            self.stored = (writes.next_id(), self.synced_version(writes));
            self.store(writes);
        }
    }

    pub(crate) fn is_stored(&self, writes: &Writes) -> bool {
        writes.is_synced(self.stored.0)
    }

    pub(crate) fn store(&self, writes: &mut Writes) {
        writes.push(self.transcribe());
    }

    pub fn transcribe(&self) -> DiskOp {
        DiskOp::Trust(
            self.record.encode(&self.heard_whole, &self.caught_up, self.timeline, &self.last_run).into(),
        )
    }
}
