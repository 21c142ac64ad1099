//! Rebuilds a world from the disks of its stopped nodes, for `zonedb restore --from-folders`.
//!
//! For each group it takes the replica that Raft would elect, whose log ends at the greatest term and index, and applies
//! that whole log. Among a majority of current disks, that log has every committed entry. Its later entries depend only on
//! what other groups had committed, so applying them too keeps the cut consistent.
//!
//! That is proven only if the voters without a *witness* could have committed nothing by themselves, under any membership
//! in that log. A witness is a whole replica that is not in doubt, on a disk that no other disk shows to be old.

use crate::disk::{Recovered, RecoveredGroup};
use crate::machine::Machine;
use crate::replica::Stored;
use crate::trust::Trust;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_consensus::{Durable, Log};
use zonedb_directory::Directory;
use zonedb_format::map::Issuers;
use zonedb_format::map::Map;
use zonedb_format::members::GroupMember;
use zonedb_format::record::Payload;
use zonedb_format::replica::{Base, GroupId};
use zonedb_format::replication::DiskVersion;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{Grid, Moment, NodeId, ShardId};
use zonedb_shard::Shard;

/// The best that has been found so far. It holds at most two states of each group, however many disks it is given.
#[derive(Default)]
pub struct Salvage {
    /// The newest that any node had stored.
    map: Option<Map>,
    groups: BTreeMap<GroupId, Copies>,
    /// Disks that cannot be read until some map has given the grid.
    waiting: Vec<(usize, Recovered)>,
    disks: Vec<Disk>,
    warnings: Vec<String>,
}

struct Disk {
    name: String,
    node: NodeId,
    trust: Trust,
    is_whole: bool,
}

/// A whole replica that was not in doubt.
struct Witness {
    member: GroupMember,
    /// Its index in `Salvage::disks`.
    disk: usize,
    /// It lacks nothing that its node had before this version.
    refilled_as: DiskVersion,
}

/// A world as its disks had it. If they lacked committed transactions, its shards need [`zonedb_shard::reconcile`].
pub struct Salvaged {
    /// The newest map that any disk had.
    pub map: Map,
    /// Every shard on that map, in order.
    pub shards: Vec<Shard>,
    /// What was damaged, and what may have been lost.
    pub warnings: Vec<String>,
}

#[derive(Default)]
struct Copies {
    /// The replica whose log ends latest.
    replayed: Option<Replayed>,
    /// The latest checkpoint that no log leads on from, with its index. Its log was damaged, or it is a snapshot that
    /// was being installed.
    checkpoint: Option<(u64, Machine)>,
    witnesses: Vec<Witness>,
}

/// A replica with its whole log applied.
struct Replayed {
    disk: String,
    log: Log,
    /// The last entry that the replica knew to be committed.
    commit: Base,
    machine: Machine,
}

impl Salvage {
    /// Takes what is best on the disk of `node`. All disks must be of one cluster. It fails if this one has committed
    /// other transactions than an earlier one. A disk whose log is not whole has no witness.
    pub fn add(&mut self, name: &str, node: NodeId, disk: Recovered, is_whole: bool) -> Result<(), String> {
        let map: Option<Map> = disk.map.as_deref().and_then(|bytes| codec::decode(bytes).ok());
        self.warnings
            .extend((map.is_none() && disk.groups.is_empty()).then(|| format!("{name} holds nothing")));
        self.map = self.map.take().into_iter().chain(map).max_by_key(|map| map.version);
        self.disks.push(Disk { name: name.to_owned(), node, trust: Trust::restore(&disk), is_whole });
        self.waiting.push((self.disks.len() - 1, disk));
        let Some(grid) = self.map.as_ref().map(|map| map.world.grid) else { return Ok(()) };
        for (index, disk) in std::mem::take(&mut self.waiting) {
            for (group, stored) in disk.groups {
                self.add_replica(index, group, grid, stored)?;
            }
        }
        Ok(())
    }

    /// Fails if a shard has no copy and is not among `empty`, or has one and is.
    pub fn finish(mut self, empty: &[ShardId]) -> Result<Salvaged, String> {
        let mut map = self.map.take().ok_or("none of the folders has a cluster's map")?;
        let has_every_command = self.has_every_commit(GroupId::DIRECTORY, &map);
        if let Some(Machine::Directory(Some(directory))) = self.take_best(GroupId::DIRECTORY) {
            if directory.map().version > map.version {
                map = directory.map().clone();
            }
            if map.issuers == Issuers::Unexamined {
                map.issuers = Issuers::examined(directory.commands());
            }
        }
        if let Some(shard) = empty.iter().find(|shard| map.placement_of((**shard).into()).is_none()) {
            return Err(format!("--empty-shard names {shard}, but the world has no such shard"));
        }
        let (mut shards, mut missing, mut unsure) = (Vec::new(), Vec::new(), Vec::new());
        for id in map.shards() {
            let is_sure = self.has_every_commit(id.into(), &map);
            match (self.take_best(id.into()), empty.contains(&id)) {
                (Some(Machine::Shard(_)), true) => {
                    return Err(format!(
                        "the folders have a copy of shard {id}: leave it out of --empty-shard"
                    ));
                }
                (Some(Machine::Shard(shard)), false) => {
                    unsure.extend((!is_sure).then_some(id));
                    shards.push(*shard);
                }
                (_, true) => shards.push(Shard::new(id, map.world.grid)),
                (_, false) => missing.push(id),
            }
        }
        if !missing.is_empty() {
            let holders = missing.iter().flat_map(|shard| map.placement(*shard).nodes());
            let (holders, missing) = (list(BTreeSet::from_iter(holders)), list(missing));
            self.warnings.push(format!(
                "the folders have no copy of shards {missing}. Add the folders of nodes {holders}, or give up all the \
                 rows of those shards with --empty-shard {missing}"
            ));
            return Err(self.warnings.join("; "));
        }
        if let Some(shard) = shards.iter().find(|shard| shard.game_version() > map.game_version) {
            return Err(format!(
                "shard {} has used version {} of the game, which none of the folders has: add the folder of another node",
                shard.id(),
                shard.game_version()
            ));
        }
        for disk in self.disks.iter().filter(|_| !unsure.is_empty() || !has_every_command) {
            let is_old = self.versions_lacked_by(disk).any(|lacked| lacked > disk.trust.version());
            self.warnings.extend(
                is_old.then(|| format!("{} is not the latest folder of node {}", disk.name, disk.node)),
            );
        }
        self.warnings.extend((!has_every_command).then(|| {
            "the folders have too few whole replicas of the directory to be sure of every publish that was confirmed".into()
        }));
        self.warnings.extend((!unsure.is_empty()).then(|| {
            format!(
                "the folders have too few whole replicas of shards {} to be sure of every call that was confirmed",
                list(unsure)
            )
        }));
        self.warnings.extend((!empty.is_empty()).then(|| format!("shards {} begin empty", list(empty))));
        Ok(Salvaged { map, shards, warnings: self.warnings })
    }

    /// The states of its node that other disks know of, and that this one has not passed through.
    fn versions_lacked_by(&self, disk: &Disk) -> impl Iterator<Item = DiskVersion> {
        let known = self.disks.iter().flat_map(|other| match other.node == disk.node {
            true => [Some(other.trust.version()), None],
            false => {
                [Some(other.trust.heard_of(disk.node)), other.trust.heard_whole.get(&disk.node).copied()]
            }
        });
        known.flatten().filter(|version| disk.trust.judge(*version).is_some())
    }

    /// Whether the best copy of the group is proven to have all that it has committed.
    fn has_every_commit(&self, group: GroupId, map: &Map) -> bool {
        let Some(copies) = self.groups.get(&group) else { return false };
        let Some(log) = copies.best_log() else { return false };
        let is_current = |it: &&Witness| {
            self.versions_lacked_by(&self.disks[it.disk]).all(|lacked| lacked < it.refilled_as)
        };
        let witnesses = Vec::from_iter(copies.witnesses.iter().filter(is_current).map(|it| it.member));
        let mut holders = map.placement_of(group.into()).into_iter().flat_map(|placement| placement.nodes());
        let mut memberships = std::iter::once(log.settled_members()).chain(log.proposed_members());
        holders.any(|node| witnesses.iter().any(|witness| witness.node == node))
            && !memberships.any(|members| {
                members.with_demoted(None).could_go_on_with(|voter| !witnesses.contains(&voter))
            })
    }

    fn add_replica(
        &mut self,
        index: usize,
        group: GroupId,
        grid: Grid,
        disk: RecoveredGroup,
    ) -> Result<(), String> {
        let Disk { ref name, node, is_whole, .. } = self.disks[index];
        let (copies, checkpoint) = (self.groups.entry(group).or_default(), disk.checkpoint.clone());
        let stored = Stored::read(group, grid, disk, Default::default(), Moment::default());
        let undoubted =
            stored.as_ref().ok().map(|it| &it.durable).filter(|it| is_whole && it.provenance.doubt.is_none());
        let witness = undoubted.map(|it| Witness {
            member: GroupMember { replica: it.id, node },
            disk: index,
            refilled_as: it.provenance.refilled_as,
        });
        match stored.and_then(|stored| Replayed::new(name, stored)) {
            Ok(Some(found)) if found.log.end().index == 0 => return Ok(()),
            Ok(Some(found)) => {
                copies.witnesses.extend(witness);
                return copies.add_replayed(group, found);
            }
            Ok(None) => {}
            Err(Malformed) => self.warnings.push(format!("the replica of {group} in {name} is damaged")),
        }
        // A checkpoint at entry 1 has no transaction of this cluster, and a failed restore of another may have left it.
        if let Some(Ok((cover, machine))) = checkpoint.map(|bytes| Machine::restore(group, grid, &bytes))
            && cover.index > copies.checkpoint.as_ref().map_or(1, |(index, _)| *index)
        {
            copies.checkpoint = Some((cover.index, machine));
        }
        Ok(())
    }

    fn take_best(&mut self, group: GroupId) -> Option<Machine> {
        let copies = self.groups.remove(&group)?;
        match copies.best_log() {
            Some(_) => copies.replayed.map(|it| it.machine),
            None => copies.checkpoint.map(|(_, machine)| machine),
        }
    }
}

impl Copies {
    /// A checkpoint is committed, so a log that lacks its state is behind it or was to be replaced.
    fn best_log(&self) -> Option<&Log> {
        let log = &self.replayed.as_ref()?.log;
        self.checkpoint.iter().all(|(index, machine)| leads_on_from(log, *index, machine)).then_some(log)
    }

    fn add_replayed(&mut self, group: GroupId, found: Replayed) -> Result<(), String> {
        if let Some(best) =
            self.replayed.as_ref().filter(|it| it.contradicts(&found) || found.contradicts(it))
        {
            return Err(format!(
                "{} and {} have committed different transactions in {group}, so they have run in different copies of the \
                 world: give the folders of only one",
                best.disk, found.disk
            ));
        }
        if self.replayed.as_ref().is_none_or(|best| best.log.end() < found.log.end()) {
            self.replayed = Some(found);
        }
        Ok(())
    }
}

impl Replayed {
    /// Returns `None` if the log does not lead on from the checkpoint.
    fn new(disk: &str, stored: Stored) -> Result<Option<Self>, Malformed> {
        let Stored { durable: Durable { log, commit, .. }, mut machine, applied, .. } = stored;
        if !leads_on_from(&log, applied, &machine) {
            return Ok(None);
        }
        for slot in (applied + 1..).map_while(|index| log.slot(index)) {
            match (slot.payload(), &mut machine) {
                (Payload::Batch(batch), Machine::Shard(shard)) => shard.apply(&batch.share(&slot.record))?,
                (Payload::Founding(state), Machine::Directory(directory)) => {
                    *directory = Some(Box::new(Directory::restore(state)?));
                }
                (Payload::Command(command), Machine::Directory(Some(directory))) => {
                    _ = directory.apply(command)
                }
                _ => {}
            }
        }
        let commit = log.base_at(commit).expect("a log holds what it has committed");
        Ok(Some(Self { disk: disk.to_owned(), log, commit, machine }))
    }

    fn contradicts(&self, other: &Self) -> bool {
        self.log.contradicts(self.commit.id.index, other.commit.position, other.commit.stamp)
    }
}

/// Whether the log has passed through this state, which was committed at `index`.
fn leads_on_from(log: &Log, index: u64, machine: &Machine) -> bool {
    match (log.base_at(index), machine) {
        (Some(at), Machine::Shard(shard)) => (at.position, at.stamp) == (shard.position(), shard.stamp()),
        _ => index <= log.end().index,
    }
}

/// Joins them with commas, as a flag takes them.
fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(",")
}
