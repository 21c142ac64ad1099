//! A node's replicas, and which of them have something to do. No poll looks at the others.

use crate::context::NodeContext;
use crate::disk::RecoveredGroup;
use crate::replica::Replica;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::command::Command;
use zonedb_format::replica::{GroupId, Origin};
use zonedb_format::replication::Item;
use zonedb_model::{FastMap, Moment, NodeId, ShardId, rare};
use zonedb_shard::BorderPost;

/// For the budget to fill, or a congested reader to read.
const BACKFILL_WAIT: Duration = Duration::from_millis(2);

struct Hosted {
    replica: Replica,
    touched: bool,
    /// It is in `awaiting_round`.
    awaits_round: bool,
    /// Its entry in `alarms`.
    alarm: Option<Moment>,
}

impl Hosted {
    fn touch(&mut self, group: GroupId, touched: &mut Vec<GroupId>) {
        if !std::mem::replace(&mut self.touched, true) {
            touched.push(group);
        }
    }

    fn await_round(&mut self, group: GroupId, awaiting: &mut Vec<GroupId>) {
        if !std::mem::replace(&mut self.awaits_round, true) {
            awaiting.push(group);
        }
    }

    /// An alarm that is too early does no harm, and leaving it is cheaper than moving it.
    fn wake_by(&mut self, at: Moment, group: GroupId, alarms: &mut BTreeSet<(Moment, GroupId)>) {
        if self.alarm.is_none_or(|alarm| at < alarm) {
            self.alarm.replace(at).map(|old| alarms.remove(&(old, group)));
            alarms.insert((at, group));
        }
    }
}

#[derive(Default)]
pub struct Replicas {
    hosted: FastMap<GroupId, Box<Hosted>>,
    touched: Vec<GroupId>,
    awaiting_round: Vec<GroupId>,
    alarms: BTreeSet<(Moment, GroupId)>,
}

impl Replicas {
    pub fn insert(&mut self, group: GroupId, replica: Replica) {
        self.hosted
            .insert(group, Box::new(Hosted { replica, touched: true, awaits_round: false, alarm: None }));
        self.touched.push(group);
    }

    pub fn remove(&mut self, group: GroupId) -> Option<Replica> {
        let hosted = self.hosted.remove(&group)?;
        hosted.alarm.map(|alarm| self.alarms.remove(&(alarm, group)));
        Some(hosted.replica)
    }

    pub fn get(&self, group: GroupId) -> Option<&Replica> {
        self.hosted.get(&group).map(|hosted| &hosted.replica)
    }

    /// For an input that leaves nothing to be done.
    pub fn get_mut(&mut self, group: GroupId) -> Option<&mut Replica> {
        self.hosted.get_mut(&group).map(|hosted| &mut hosted.replica)
    }

    /// The replica will be advanced at the next poll.
    pub fn touch(&mut self, group: GroupId) -> Option<&mut Replica> {
        let hosted = self.hosted.get_mut(&group)?;
        hosted.touch(group, &mut self.touched);
        Some(&mut hosted.replica)
    }

    /// The replica will be advanced at the next round, or before.
    pub fn touch_at_round(&mut self, group: GroupId) -> Option<&mut Replica> {
        let hosted = self.hosted.get_mut(&group)?;
        hosted.await_round(group, &mut self.awaiting_round);
        Some(&mut hosted.replica)
    }

    pub fn awaits_round(&self) -> bool {
        !self.awaiting_round.is_empty()
    }

    /// Those that wait for a round will be advanced at this poll.
    pub fn begin_round(&mut self) {
        for group in self.awaiting_round.drain(..) {
            if let Some(hosted) = self.hosted.get_mut(&group) {
                hosted.awaits_round = false;
                hosted.touch(group, &mut self.touched);
            }
        }
    }

    /// Gives a replica an input. Most are steps on the way to a commit, after which advancing would find nothing.
    pub fn give(&mut self, group: GroupId, now: Moment, input: impl FnOnce(&mut Replica)) {
        if let Some(hosted) = self.hosted.get_mut(&group) {
            input(&mut hosted.replica);
            match hosted.replica.advance_by(now) {
                at if at <= now => hosted.touch(group, &mut self.touched),
                at => hosted.wake_by(at, group, &mut self.alarms),
            }
        }
    }

    /// Where to send someone who came here for a group's writer.
    pub fn hint(&self, node: &NodeContext, group: GroupId) -> Option<NodeId> {
        match self.get(group) {
            Some(replica) => replica.writer_hint(node),
            None => node.writer_of(group).filter(|writer| *writer != node.me()),
        }
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.hosted.keys().copied().collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.hosted.values().map(|hosted| &hosted.replica)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.hosted.values_mut().map(|hosted| &mut hosted.replica)
    }

    /// Returns the groups of which the disk has something that is not a whole replica.
    /// `is_latest` says that the disk is known not to have gone back.
    pub fn recover(
        &mut self,
        node: &mut NodeContext,
        stored: BTreeMap<GroupId, RecoveredGroup>,
        is_latest: bool,
    ) -> Vec<GroupId> {
        let mut damaged = Vec::new();
        for (group, disk) in stored {
            let was_erased = disk.state.is_none() && disk.records.is_empty() && !disk.corrupt;
            let origin = Origin::of(disk.state.as_deref());
            let is_foreign = origin.as_ref().is_some_and(|it| it.history != node.map().world.history);
            let on_map = node.map().placement_of(group.into()).is_some();
            let recover = || match origin {
                Some(origin) => Replica::restored(node, group, &origin, disk),
                None => Replica::recover(node, group, disk),
            };
            match (on_map && !is_foreign).then(recover) {
                Some(Ok(mut replica)) => {
                    if is_latest {
                        replica.drive(node, |consensus, host| consensus.adopt(host));
                    }
                    node.peers.clock.recall(replica.log().last_stamp());
                    self.insert(group, replica);
                }
                None if is_foreign => node.erase(group),
                _ => {
                    if !was_erased {
                        rare!("node: a damaged replica was erased");
                        tracing::warn!(%group, "a replica's files are damaged or missing, so it will be mended from the others");
                    }
                    damaged.push(group);
                }
            }
        }
        damaged
    }

    /// Deletes the replicas that the map has retired, and makes those that it has added.
    pub fn follow_map(&mut self, node: &mut NodeContext) {
        for group in self.groups() {
            if self.get(group).is_some_and(|replica| node.is_retired(group, replica.id)) {
                self.remove(group).expect("it was there just now").delete(node);
            }
        }
        let mut missing = Vec::new();
        for (group, placement) in node.map().groups() {
            let mut group_members = placement.replicas.iter().chain(&placement.leaving);
            let mine = group_members.find(|(_, host)| *host == node.me());
            missing.extend(mine.filter(|_| self.get(group.into()).is_none()).map(|(id, _)| (group, *id)));
        }
        for (group, id) in missing {
            self.insert(group.into(), Replica::empty(node, group.into(), id));
        }
        self.rouse_all(node.now);
    }

    /// The zones that its writers have long had envelopes for, in order.
    pub fn unreached(&self) -> Box<[ShardId]> {
        BTreeSet::from_iter(self.iter().flat_map(|replica| replica.unreached())).into_iter().collect()
    }

    /// Tells all nodes of the quota violations that its shards have.
    pub fn share_quota_violations(&mut self, node: &mut NodeContext) {
        if !node.quota_violations.is_review_due(node.now) {
            return;
        }
        let writers = self.iter_mut().filter_map(Replica::writing);
        let own: Vec<_> = writers.flat_map(|mut writing| writing.quota_violations()).collect();
        node.quota_violations.hear(node.now, &own);
        node.quota_violations.review(node.now, &node.config.limits.shard);
        if !own.is_empty() {
            let others: Vec<_> = node.map().nodes.keys().copied().filter(|it| *it != node.me()).collect();
            others.into_iter().for_each(|to| node.post(to, Item::QuotaViolations(own.clone())));
        }
    }

    pub fn rouse_all(&mut self, now: Moment) {
        for group in self.groups() {
            self.touch(group).expect("it is hosted").rouse(now);
        }
    }

    pub fn ring_alarms(&mut self, now: Moment) {
        while let Some(&(at, group)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            self.alarms.remove(&(at, group));
            self.hosted.get_mut(&group).expect("an alarm is removed with its replica").alarm = None;
            self.touch(group);
        }
    }

    pub fn advance(&mut self, node: &mut NodeContext) {
        for group in self.touched.drain(..) {
            let Some(hosted) = self.hosted.get_mut(&group) else { continue };
            hosted.touched = false;
            let at = hosted.replica.advance(node);
            if hosted.replica.has_open_batch() {
                hosted.await_round(group, &mut self.awaiting_round);
            }
            hosted.wake_by(at, group, &mut self.alarms);
        }
    }

    pub fn next_alarm(&self) -> Option<Moment> {
        self.alarms.first().map(|(at, _)| *at)
    }

    /// Makes new versions of the shared tables if this node writes them, and wakes the zones that wait for one. Returns
    /// when to go on.
    pub fn follow_shared_tables(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let shard = node.atlas.map()?.shared_shard()?;
        let has_more = self.get(shard.into()).is_some_and(|replica| replica.extract_shared(node));
        let has_more = has_more | node.shared.build_indexes(node.config.limits.shard.slice_rows);
        if std::mem::take(&mut node.shared.has_advanced) {
            self.rouse_all(node.now);
        }
        has_more.then_some(node.now)
    }

    /// Hands an update from the node `sender` to the writer of its zone, if that is here.
    pub fn on_border_post(&mut self, node: &mut NodeContext, sender: NodeId, post: BorderPost) {
        if let Some(mut writing) = self.get_mut(post.to.into()).and_then(Replica::writing) {
            writing.on_border_update(node, sender, post);
        }
    }

    /// Spends this poll's slice on the feeds that are not level. Returns when to go on.
    pub fn backfill(&mut self, node: &mut NodeContext) -> Option<Moment> {
        while node.budgets.feed_slice > 0
            && node.budgets.feed_bytes > 0
            && let Some(job) = node.backfills.take_next()
        {
            // A feed that becomes level is its replica's to look after, so that is advanced.
            if let Some(owed) = self.touch(job.group).and_then(|replica| replica.backfill(node, job)) {
                node.backfills.put_back(job, owed);
            }
        }
        let is_only_yielding = node.budgets.feed_slice == 0 && node.budgets.feed_bytes > 0;
        (node.backfills.len() > 0).then(|| if is_only_yielding { node.now } else { node.now + BACKFILL_WAIT })
    }

    pub fn directory_writer(&self, node: &NodeContext) -> Option<NodeId> {
        self.hint(node, GroupId::DIRECTORY).or(node.writer_of(GroupId::DIRECTORY))
    }

    /// Whether the directory cannot commit, and so keeps a gateway off the map. A stall with none to list misleads nobody.
    pub fn is_directory_stalled(&self, node: &NodeContext) -> bool {
        let directory = self.get(GroupId::DIRECTORY);
        directory.is_some_and(|it| {
            crate::replica::is_stalled(&it.consensus, node.now) && it.has_gateway_to_list(node)
        })
    }

    pub fn commands(&self) -> &[Command] {
        self.get(GroupId::DIRECTORY).map_or(&[], |directory| directory.machine().commands())
    }
}
