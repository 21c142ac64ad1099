//! Brings a group's members and writer in line with the map, one step at a time, and moves a writer off a node
//! that is unwell or whose clock is not confirmed. It also demotes a voter that is gone, and promotes it on its return.

use super::Replica;
use crate::context::NodeContext;
use crate::node::stopping::awaits_demotion;
use std::time::Duration;
use zonedb_consensus::Consensus;
use zonedb_consensus::members::{self, Beliefs};
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::record::Payload;
use zonedb_format::replication::Health;
use zonedb_model::{ReplicaId, rare};

/// A follower is level enough to be promoted, or to take over, if it lacks no more committed entries than this,
const LAG_MAX: u64 = 64;
/// or no entry that is older than this. The end of the log is no measure: a busy writer is always a sync ahead.
const DELAY_MAX: Duration = Duration::from_millis(500);
/// A node is given its writers back once it has been well for this long.
const WELL_FOR: Duration = Duration::from_secs(1);

/// What a leader knows of how well the other members keep up.
struct Followers<'a> {
    leader: ReplicaId,
    consensus: &'a Consensus,
}

impl Followers<'_> {
    fn is_fit(&self, node: &NodeContext, group_member: GroupMember) -> bool {
        let is_level = |lag: u64| {
            let matched = self.consensus.log().end().index - lag;
            matched + LAG_MAX >= self.consensus.committed()
                || self.consensus.log().slot(matched + 1).is_some_and(|slot| node.now - slot.at <= DELAY_MAX)
        };
        group_member.replica != self.leader
            && node.peers.is_up(group_member.node)
            && self.consensus.lag_of(group_member).is_some_and(is_level)
    }

    /// Whether entries are flowing to it, however far behind it is.
    fn is_following(&self, node: &NodeContext, group_member: GroupMember) -> bool {
        group_member.replica == self.leader
            || node.peers.is_up(group_member.node) && self.consensus.lag_of(group_member).is_some()
    }

    /// A membership is in force at once, so one without a working majority would stop the group.
    fn can_commit(&self, node: &NodeContext, next: &Members) -> bool {
        self.consensus
            .log()
            .electorate(next)
            .has_majority(|it| it.replica == self.leader || self.is_fit(node, it))
    }

    /// Takes a `step` from the membership in force, by what this leader believes.
    fn next_members(
        &self,
        node: &NodeContext,
        step: impl FnOnce(&Members, &Beliefs) -> Option<Members>,
    ) -> Option<Members> {
        let members = self.consensus.log().members();
        let has_members =
            |group_member: GroupMember| self.consensus.matched(group_member) >= Some(members.index);
        let machine = |group_member: GroupMember| {
            node.map().nodes.get(&group_member.node).map(|member| &member.machine)
        };
        let beliefs = Beliefs {
            is_following: &|group_member| self.is_following(node, group_member),
            is_present: &|it| {
                it.replica == self.leader || node.peers.is_up(it.node) && node.peers.is_in_touch(it.node)
            },
            is_ready: &|it| self.is_fit(node, it) && has_members(it),
            is_absent: &|it| {
                let is_urgent = node.named.contains(&it.node)
                    || members.counted().any(|it| node.peers.is_stopping(it.node));
                node.peers.is_gone(it.node) || is_urgent && !node.peers.is_up(it.node)
            },
            share_a_machine: &|one, other| machine(one) == machine(other),
        };
        step(members, &beliefs)
    }
}

/// Begins to hand the lead over, and returns whether it has.
fn hand_over(replica: &mut Replica, node: &mut NodeContext, transferee: GroupMember) -> bool {
    if let Some(mut writing) = replica.writing() {
        writing.log_idle_runs(node);
    }
    replica.consensus.hand_over(node.now, transferee)
}

/// Until a demoted voter is promoted again, its group depends on the others. So a majority must be able to store entries, however
/// slowly, and they must not all be stopping, as when the whole cluster is.
fn can_do_without_absent(node: &NodeContext, members: &Members) -> bool {
    let can_store = |it: GroupMember| match it.node == node.me() {
        true => !node.writes.has_halted(node.now),
        false => node.peers.is_up(it.node) && !node.peers.has_disk_halted(it.node),
    };
    let stays = |it: GroupMember| !node.peers.is_silent(it.node) && !node.peers.is_stopping(it.node);
    members.has_majority(can_store) && members.counted().any(|it| can_store(it) && stays(it))
}

impl Replica {
    fn followers(&self) -> Followers<'_> {
        Followers { leader: self.id, consensus: &self.consensus }
    }

    pub(super) fn reshape(&mut self, node: &mut NodeContext) {
        // A node that has become unwell meanwhile takes over only from a writer that must leave.
        if self.consensus.transferee().is_some_and(|it| node.peers.health(it.node) == Health::Unwell)
            && node.placement(self.group).replicas.contains(&(self.id, node.me()))
        {
            self.consensus.cancel_handover();
        }
        if self.writer.is_none() && self.planner.is_none() || self.is_handing_over() {
            return;
        }
        let is_unwell = node.health() >= Health::Unwell;
        // A writer that is stopping demotes first, since a hand-over to a distant node may fail and cost an election.
        let may_flee = (is_unwell || node.time.is_doubt_lasting())
            && !(node.peers.is_stopping(node.me()) && awaits_demotion(self, node));
        self.is_reshaping = if may_flee && self.flee(node, !is_unwell) {
            true
        } else {
            self.follow_absences(node) | (self.change_members(node) || self.restore_writer(node))
        };
    }

    /// Hands over to the best voter there is. Returns whether there is one, now or soon. A writer that leaves only
    /// `for_its_clock` gains nothing by a transferee that may write no more than it may.
    fn flee(&mut self, node: &mut NodeContext, for_its_clock: bool) -> bool {
        let placement = node.placement(self.group);
        let mut voters = Vec::from_iter(self.log().members().counted().filter(|it| it.replica != self.id));
        let stays = |it: &GroupMember| placement.replicas.contains(&(it.replica, it.node));
        let is_well = |it: &GroupMember| node.peers.health(it.node) < Health::Unwell;
        let must_leave = !stays(&GroupMember { replica: self.id, node: node.me() });
        // A move must end even if all that stay are slow. So one of them takes over, and does not hand back.
        if must_leave && !voters.iter().any(is_well) {
            voters.retain(|it| stays(it) && !node.peers.is_blocked(it.node));
        } else {
            let can_write = !must_leave && !for_its_clock && !node.writes.is_blocked(node.now);
            let leaver =
                self.log().members().swap.map(|swap| swap.old).filter(|old| can_write && !stays(old));
            voters.retain(|it| is_well(it) && Some(*it) != leaver);
        }
        voters.retain(|it| !for_its_clock || node.peers.time_verdict(it.node) > node.time.verdict());
        let merit = |group_member: &GroupMember| {
            let leaving = !stays(group_member);
            let spread = (group_member.replica.0 + u64::from(self.group.0 / 2)) % 2;
            (
                std::cmp::Reverse(node.peers.time_verdict(group_member.node)),
                leaving,
                node.peers.health(group_member.node),
                group_member.node != placement.writer,
                spread,
            )
        };
        let transferee = voters
            .iter()
            .copied()
            .filter(|group_member| self.followers().is_fit(node, *group_member))
            .min_by_key(merit);
        if transferee.is_some_and(|transferee| hand_over(self, node, transferee)) {
            rare!("node: a writer left its node");
        }
        transferee.is_some()
    }

    /// Returns whether it has anything left to do.
    fn restore_writer(&mut self, node: &mut NodeContext) -> bool {
        let wanted = node.placement(self.group).writer;
        let transferee = self.log().members().counted().find(|group_member| group_member.node == wanted);
        let Some(transferee) = transferee.filter(|transferee| {
            self.followers().is_fit(node, *transferee) && node.peers.well_for(wanted) >= WELL_FOR
        }) else {
            return false;
        };
        if node.budgets.handovers > 0 && hand_over(self, node, transferee) {
            rare!("node: a writer moved to where the map wants it");
            node.budgets.handovers -= 1;
            node.metrics.writers_moved += 1;
        }
        true
    }

    /// Demotes a voter that is gone, or takes the next step in its return. Returns whether a step may soon be due.
    fn follow_absences(&mut self, node: &mut NodeContext) -> bool {
        if !self.log().proposed_members().is_empty() || node.writes.has_failed() {
            return false;
        }
        let demoted = self.log().members().demoted;
        let Some(next) = self.followers().next_members(node, members::next_for_absence) else { return false };
        if demoted.is_none() {
            if !can_do_without_absent(node, &next) {
                return false;
            }
            if node.budgets.demotions == 0 {
                return true;
            }
        }
        if self.followers().can_commit(node, &next) {
            match (demoted, next.demoted) {
                (None, _) => {
                    rare!("node: a voter was demoted");
                    node.budgets.demotions -= 1;
                }
                (_, None) => rare!("node: a demoted voter was promoted"),
                _ => {}
            }
            tracing::debug!(group = %self.group, members = ?next, "following a voter's absence");
            self.propose_members(node, next);
        }
        true
    }

    /// Whether this replica can help to commit a change of members.
    pub fn can_store_members(&self, node: &NodeContext) -> bool {
        self.consensus.has_started()
            && self.log().settled_members().is_voter(self.id)
            && !node.writes.has_halted(node.now)
    }

    fn propose_members(&mut self, node: &mut NodeContext, next: Members) {
        self.propose(node, &Payload::Members(Members { index: self.log().end().index + 1, ..next }));
    }

    /// Returns whether the members are still to be changed.
    fn change_members(&mut self, node: &mut NodeContext) -> bool {
        let (members, placement) = (self.log().members(), node.placement(self.group));
        let wanted = placement.replicas.iter().map(GroupMember::from);
        if !self.log().proposed_members().is_empty() {
            return true;
        }
        let stale_map = members.group_members().any(|group_member| group_member.replica > placement.newest);
        let as_wanted = members.group_members().count() == placement.replicas.len()
            && wanted.clone().all(|group_member| members.voters.contains(&group_member));
        if stale_map || as_wanted || node.writes.has_failed() {
            return false;
        }
        let wanted = Vec::from_iter(wanted);
        match self.followers().next_members(node, |now, beliefs| members::next(now, &wanted, beliefs)) {
            // A leader never removes itself: it hands over, and is removed by its transferee.
            Some(next) if !next.is_voter(self.id) => _ = self.flee(node, false),
            Some(next) if self.followers().can_commit(node, &next) => {
                rare!("node: a group's members changed");
                tracing::info!(group = %self.group, members = ?next, "changing members");
                self.propose_members(node, next);
            }
            _ => {}
        }
        true
    }
}
