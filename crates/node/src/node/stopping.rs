//! When a node that has been told to stop may do so.
//!
//! A replica that restarts waits for every voter that counts. So the node stays until each of its groups has demoted a voter that
//! is down. That takes longer in a larger world, and the node therefore gives up only once demotions have ceased.
//!
//! A demoted voter that only stalled cannot be promoted without this node. So the node also stays for the end of a short stall.
//! If the stall outlasts that, the node releases the voter, as the consensus's `restart.rs` describes.

use crate::context::NodeContext;
use crate::disk::WriteId;
use crate::replica::{Replica, awaits_demotion};
use crate::replicas::Replicas;
use crate::writes::HUNG;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::members::GroupMember;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{Health, Item, ReplicaMessage};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{Moment, NodeId, rare};

/// A node that stops stays at least this long, for the votes and readers that count on it.
const STAY_MIN: Duration = Duration::from_millis(250);
/// A node gives up after this long without a further demotion or promotion.
const PATIENCE: Duration = Duration::from_secs(3);
/// It also allows for this many round trips and syncs, which an election and two commits can take.
const STEPS_OF_A_DEMOTION: u32 = 12;
/// A warning names at most this many groups.
const NAMED_MAX: usize = 32;

enum Stage {
    Waiting,
    /// This write stores that it releases the demoted voters of these groups.
    Releasing(WriteId, Vec<GroupId>),
    Done,
}

pub struct Stopping {
    stage: Stage,
    since: Moment,
    /// The most groups that have had a demoted voter, the fewest since then, and when either last changed.
    most_demotions: usize,
    fewest_demotions: usize,
    progress_at: Moment,
    /// The longest that a round trip and a sync have taken among the voters that could help.
    slowest_step: Duration,
}

impl Stopping {
    pub fn new(now: Moment) -> Self {
        Self {
            stage: Stage::Waiting,
            since: now,
            most_demotions: 0,
            fewest_demotions: 0,
            progress_at: now,
            slowest_step: Duration::ZERO,
        }
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        now - self.progress_at >= PATIENCE + self.slowest_step * STEPS_OF_A_DEMOTION
    }

    /// Call it at every tick, until it returns that the node may stop.
    pub fn tick(&mut self, node: &mut NodeContext, replicas: &mut Replicas) -> bool {
        match &self.stage {
            Stage::Waiting => return self.has_waited(node, replicas) && !self.begin_releases(node, replicas),
            Stage::Releasing(write, groups) if node.writes.is_synced(*write) => {
                for &group in groups {
                    if let Some(replica) = replicas.get_mut(group) {
                        send_release(replica, node);
                    }
                }
                self.stage = Stage::Done;
            }
            Stage::Releasing(..) => return self.is_overdue(node.now),
            Stage::Done => return true,
        }
        false
    }

    /// Returns whether there are any.
    fn begin_releases(&mut self, node: &mut NodeContext, replicas: &Replicas) -> bool {
        let groups = Vec::from_iter(replicas.iter().filter(|it| may_release(it, node)).map(Replica::group));
        if groups.is_empty() {
            return false;
        }
        tracing::info!(
            count = groups.len(),
            "letting groups count a demoted node without this one, should that return"
        );
        node.trust.release(&groups, &mut node.writes);
        (self.stage, self.progress_at) = (Stage::Releasing(node.writes.next_id(), groups), node.now);
        true
    }

    fn has_waited(&mut self, node: &mut NodeContext, replicas: &Replicas) -> bool {
        let voters = replicas.iter().flat_map(|it| it.log().members().counted()).map(|it| it.node);
        let voters = BTreeSet::from_iter(voters);
        announce(node, &voters);
        let steps = voters.into_iter().filter_map(|it| time_of_a_step(node, it));
        self.slowest_step = steps.fold(self.slowest_step, Duration::max);
        let demotions = replicas.iter().filter(|it| it.log().settled_members().demoted.is_some()).count();
        if !(self.fewest_demotions..=self.most_demotions).contains(&demotions) {
            self.most_demotions = self.most_demotions.max(demotions);
            (self.fewest_demotions, self.progress_at) = (demotions, node.now);
        }
        let mut awaited = replicas.iter().filter(|it| awaits_demotion(it, node));
        if self.is_overdue(node.now) {
            warn_of_waits(awaited);
            return true;
        }
        if awaited.next().is_some() {
            if node.now - self.since >= PATIENCE {
                rare!("node: a stop was prolonged for demotions");
            }
            return false;
        }
        node.now - self.since >= STAY_MIN
            && node.health() >= Health::Unwell
            && !replicas.iter().any(|it| it.is_handing_over() || awaits_promotion(it, node))
    }
}

/// How long a round trip to a voter and a sync there take, unless it is silent or its disk has halted.
fn time_of_a_step(node: &NodeContext, voter: NodeId) -> Option<Duration> {
    let has_halted =
        if voter == node.me() { node.writes.has_halted(node.now) } else { node.peers.has_disk_halted(voter) };
    let step = (node.peers.delay(voter) + node.peers.sync_time(voter)).min(HUNG);
    (!has_halted && !node.peers.is_silent(voter)).then_some(step)
}

/// Whether a demoted voter may yet be promoted, so that the group can go on without this replica.
fn awaits_promotion(replica: &Replica, node: &NodeContext) -> bool {
    let members = replica.log().members();
    let demoted = members.demoted.or(replica.log().settled_members().demoted);
    demoted.is_some_and(|it| node.peers.may_be_running(it.node) && !node.peers.is_stopping(it.node))
        && members.has_majority(|it| !node.peers.has_left(it.node))
        && replica.can_store_members(node)
}

/// Whether the group's demoted voter may only be stalling, and the third stays. The price is that the third cannot restart
/// without the demoted one until this replica is back, so a voter that is known to have left is not released.
fn may_release(replica: &Replica, node: &NodeContext) -> bool {
    let members = replica.log().members();
    let stays = |it: &GroupMember| {
        it.node == node.me() || !node.peers.has_left(it.node) && !node.peers.is_stopping(it.node)
    };
    members.demoted.is_some_and(|it| it.node != node.me())
        && members.voters.len() == 3
        && members.voters.iter().all(stays)
        && replica.can_store_members(node)
        && node.map().cluster_version >= ClusterVersion::FOURTH
}

/// Lets the third voter count the demoted one. The node must have stored that it does so.
fn send_release(replica: &mut Replica, node: &mut NodeContext) {
    let members = replica.log().members().clone();
    let third = members.counted().find(|it| it.replica != replica.id);
    if let Some((third, demoted)) = third.zip(members.demoted).filter(|(_, it)| it.replica != replica.id) {
        replica
            .drive(node, |consensus, host| consensus.tell(host, third, ReplicaMessage::Release { demoted }));
    }
}

/// Tells the writers, who then demote a voter that is down at once. A node whose disk has halted could store no demotion.
fn announce(node: &mut NodeContext, voters: &BTreeSet<NodeId>) {
    if node.writes.has_halted(node.now) {
        return;
    }
    node.peers.on_stopping(node.me());
    for &other in voters {
        if other != node.me() && node.peers.is_up(other) {
            node.post(other, Item::Stopping);
        }
    }
}

fn warn_of_waits<'a>(awaited: impl Iterator<Item = &'a Replica>) {
    let groups = Vec::from_iter(awaited.map(Replica::group));
    if !groups.is_empty() {
        let first = Vec::from_iter(groups.iter().take(NAMED_MAX).map(ToString::to_string)).join(", ");
        tracing::warn!(
            count = groups.len(),
            first,
            "stopping although these groups have not demoted a node that is down. After a restart they may wait for that node, \
             and `zonedb status` then says what to do"
        );
    }
}
