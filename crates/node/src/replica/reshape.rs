//! Brings a group's members and writer in line with the map, one step at a time, and moves a writer off a node
//! that is unwell or whose clock is not confirmed.

use super::Replica;
use crate::commons::Commons;
use crate::members::{Beliefs, Members, Seat};
use crate::record::Payload;
use crate::wire::Health;
use std::time::Duration;
use zonedb_model::rare;

/// A follower is level enough to be promoted, or to take over, if it lacks no more committed entries than this,
const LAG_MAX: u64 = 64;
/// or no entry that is older than this. The end of the log is no measure: a busy writer is always a sync ahead.
const DELAY_MAX: Duration = Duration::from_millis(500);
/// A node is given its writers back once it has been well for this long.
const WELL_FOR: Duration = Duration::from_secs(1);

impl Replica {
    pub(super) fn reshape(&mut self, node: &mut Commons) {
        if self.writer.is_none() && self.planner.is_none() || self.is_handing_over() {
            return;
        }
        let is_unwell = node.health() >= Health::Unwell;
        let reshaping = if (is_unwell || node.time.is_doubt_lasting()) && self.flee(node, !is_unwell) {
            true
        } else {
            self.change_members(node) || self.restore_writer(node)
        };
        self.leading.as_mut().expect("a writer leads").reshaping = reshaping;
    }

    fn is_fit(&self, node: &Commons, seat: Seat) -> bool {
        let is_level = |lag: u64| {
            let matched = self.log().end().index - lag;
            matched + LAG_MAX >= self.raft.raft_log.committed
                || self.log().slot(matched + 1).is_some_and(|slot| node.now - slot.at <= DELAY_MAX)
        };
        seat.replica != self.id && node.peers.is_up(seat.node) && self.lag_of(seat).is_some_and(is_level)
    }

    /// Whether entries are flowing to it, however far behind it is.
    fn is_following(&self, node: &Commons, seat: Seat) -> bool {
        seat.replica == self.id || node.peers.is_up(seat.node) && self.lag_of(seat).is_some()
    }

    /// Hands over to the best voter there is. Returns whether there is one, now or soon. A writer that leaves only
    /// `for_its_clock` gains nothing by an heir that may not write either.
    fn flee(&mut self, node: &mut Commons, for_its_clock: bool) -> bool {
        let placement = node.placement(self.group);
        let mut voters = self.log().members().voters.clone();
        voters.retain(|seat| seat.replica != self.id && node.peers.health(seat.node) < Health::Unwell);
        voters.retain(|seat| !for_its_clock || node.peers.is_time_confirmed(seat.node));
        let merit = |seat: &Seat| {
            let leaving = !placement.replicas.contains(&(seat.replica, seat.node));
            let spread = (seat.replica.0 + u64::from(self.group.0 / 2)) % 2;
            let is_unconfirmed = !node.peers.is_time_confirmed(seat.node);
            (is_unconfirmed, leaving, node.peers.health(seat.node), seat.node != placement.writer, spread)
        };
        let heir = voters.iter().copied().filter(|seat| self.is_fit(node, *seat)).min_by_key(merit);
        if heir.is_some_and(|heir| self.hand_over(node, heir)) {
            rare!("node: a writer left its node");
        }
        heir.is_some()
    }

    /// Returns whether it has anything left to do.
    fn restore_writer(&mut self, node: &mut Commons) -> bool {
        let wanted = node.placement(self.group).writer;
        let heir = self.log().members().voters.iter().copied().find(|seat| seat.node == wanted);
        let Some(heir) =
            heir.filter(|heir| self.is_fit(node, *heir) && node.peers.well_for(wanted) >= WELL_FOR)
        else {
            return false;
        };
        if node.budgets.handovers > 0 && self.hand_over(node, heir) {
            rare!("node: a writer moved to where the map wants it");
            node.budgets.handovers -= 1;
        }
        true
    }

    /// Returns whether the members are still to be changed.
    fn change_members(&mut self, node: &mut Commons) -> bool {
        let (members, placement) = (self.log().members(), node.placement(self.group));
        let wanted = placement.replicas.iter().map(Seat::from);
        if !self.log().proposed_members().is_empty() {
            return true;
        }
        let stale_map = members.seats().any(|seat| seat.replica > placement.newest);
        let as_wanted = members.seats().count() == placement.replicas.len()
            && wanted.clone().all(|seat| members.voters.contains(&seat));
        if stale_map || as_wanted || node.writes.has_failed() {
            return false;
        }
        let (me, wanted) = (self.seat(node), wanted.collect::<Vec<_>>());
        match self.next_members(node, &wanted) {
            // A leader never removes itself: it hands over, and is removed by its heir.
            Some(next) if !next.is_voter(self.id) => _ = self.flee(node, false),
            // A membership is in force at once, so one without a working majority would stop the group.
            Some(next) if next.has_majority(|seat| seat == me || self.is_fit(node, seat)) => {
                rare!("node: a group's members changed");
                let next = Members { index: self.log().end().index + 1, ..next };
                tracing::info!(group = %self.group, members = ?next, "changing members");
                self.propose(node, &Payload::Members(next));
            }
            _ => {}
        }
        true
    }

    fn next_members(&self, node: &Commons, wanted: &[Seat]) -> Option<Members> {
        let members = self.log().members();
        let has_members =
            |seat: Seat| self.raft.prs().get(seat.replica.0).is_some_and(|it| it.matched >= members.index);
        let machine = |seat: Seat| node.map().nodes.get(&seat.node).map(|member| &member.machine);
        let beliefs = Beliefs {
            is_following: &|seat| self.is_following(node, seat),
            is_ready: &|seat| self.is_fit(node, seat) && has_members(seat),
            share_a_machine: &|one, other| machine(one) == machine(other),
        };
        members.next(wanted, &beliefs)
    }
}
