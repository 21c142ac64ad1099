//! When a node that has been told to stop may do so.
//!
//! A replica that restarts waits for every voter that counts. So the node stays until each of its groups has demoted a voter that
//! is down. That takes longer in a larger world, and the node therefore gives up only once demotions have ceased.
//!
//! A demoted voter that only stalled cannot be promoted without this node. So the node also stays for the end of a short stall.

use crate::context::NodeContext;
use crate::replica::Replica;
use crate::replicas::Replicas;
use crate::writes::HUNG;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::members::GroupMember;
use zonedb_format::replication::{Health, Item};
use zonedb_model::{Moment, NodeId, rare};

/// A node that stops stays at least this long, for the votes and readers that count on it.
const STAY_MIN: Duration = Duration::from_millis(250);
/// A node gives up after this long without a further demotion or promotion.
const PATIENCE: Duration = Duration::from_secs(3);
/// It also allows for this many round trips and syncs, which an election and two commits can take.
const STEPS_OF_A_DEMOTION: u32 = 12;
/// A warning names at most this many groups.
const NAMED_MAX: usize = 32;

pub struct Stopping {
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
    pub fn tick(&mut self, node: &mut NodeContext, replicas: &Replicas) -> bool {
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

/// Whether the group could still demote a voter that is away, so that this replica can restart.
/// A voter that cannot help at this instant may only be stalling, so the hope ends only when too many have left or are stopping.
pub fn awaits_demotion(replica: &Replica, node: &NodeContext) -> bool {
    let members = replica.log().settled_members();
    let could_do_without = |absent: GroupMember| {
        let may_help = |it: GroupMember| it != absent && !node.peers.has_left(it.node);
        members.has_majority(may_help)
            && members.counted().any(|it| may_help(it) && !node.peers.is_stopping(it.node))
    };
    members.demoted.is_none()
        && members.can_demote()
        && members.counted().any(|it| node.peers.is_silent(it.node) && could_do_without(it))
        && replica.can_store_members(node)
}

/// Whether a demoted voter may yet be promoted, so that the group can go on without this replica.
fn awaits_promotion(replica: &Replica, node: &NodeContext) -> bool {
    let members = replica.log().members();
    let demoted = members.demoted.or(replica.log().settled_members().demoted);
    demoted.is_some_and(|it| node.peers.may_be_running(it.node) && !node.peers.is_stopping(it.node))
        && members.has_majority(|it| !node.peers.has_left(it.node))
        && replica.can_store_members(node)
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
