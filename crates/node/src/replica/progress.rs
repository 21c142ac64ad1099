//! Notices a group that has work to do and is not committing it.
//!
//! The test is the lack of progress itself, and not any particular cause. A group is stalled if, for
//! [`STALLED_AFTER`] on end, either of these has held:
//!
//! - Work was waiting, and the committed position did not move. Work is an uncommitted entry, a timer that is due, or
//!   any state in which a call would be declined.
//! - Requests kept arriving at the leader of a world that has a game, and it answered none of them.
//!
//! Only then is a cause looked for, to tell the operator. The clocks belong to the replica and not to the writer, so a
//! writer that is deposed and elected again does not start them afresh.

use super::Replica;
use super::admission::awaits_shared_tables;
use crate::context::NodeContext;
use crate::machine::Machine;
use std::time::Duration;
use zonedb_format::operator::{Stall, StallCause};
use zonedb_format::replica::GroupId;
use zonedb_format::request::Decline;
use zonedb_model::clocks::ClockDoubt;
use zonedb_model::{Moment, Position};

/// Longer than any election or handover that succeeds.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// A timer counts as waiting once it is this late.
const LATE: Duration = Duration::from_secs(1);

/// What a replica has seen of its group's progress, sampled at each upkeep.
#[derive(Default)]
pub struct Progress {
    /// A request has come to it as leader since the last sample.
    pub was_asked: bool,
    /// It has answered one since the last sample.
    pub has_answered: bool,
    position: Position,
    /// The last term that it saw, and since when.
    term: (u64, Moment),
    waiting_since: Option<Moment>,
    unanswered_since: Option<Moment>,
    /// The cause that the log last named.
    logged: Option<&'static str>,
}

impl Progress {
    fn log_stall(&mut self, group: GroupId, stall: Option<Stall>) {
        let cause = stall.as_ref().map(|stall| stall.cause.name());
        match (std::mem::replace(&mut self.logged, cause) != cause, stall) {
            (true, Some(stall)) => tracing::error!("{group} {stall}"),
            (true, None) => tracing::warn!("{group} is no longer stalled on this node"),
            (false, _) => {}
        }
    }
}

impl Replica {
    pub(super) fn sample_progress(&mut self, node: &NodeContext) {
        let (position, obstacle, now) = (self.machine.position(), self.obstacle(node), node.now);
        let progress = &mut self.progress;
        if progress.term.0 != self.consensus.term() {
            progress.term = (self.consensus.term(), now);
        }
        // Between two of its own terms as leader, a replica cannot see what is waiting.
        let is_blind = !self.consensus.is_leader() && now - progress.term.1 < STALLED_AFTER;
        let follow = |since: Option<Moment>, is_waiting: bool, has_advanced: bool| match since {
            _ if has_advanced => None,
            _ if is_waiting => since.or(Some(now)),
            _ => since.filter(|_| is_blind),
        };
        let has_committed = std::mem::replace(&mut progress.position, position) != position;
        progress.waiting_since = follow(progress.waiting_since, obstacle.is_some(), has_committed);
        // A world without a game answers nothing, though its gateways ask for their signing record.
        let was_asked = progress.was_asked && node.map().game_version > 0;
        progress.unanswered_since = follow(progress.unanswered_since, was_asked, progress.has_answered);
        (progress.was_asked, progress.has_answered) = (false, false);
        self.progress.log_stall(self.group, self.stall(node));
    }

    /// Counts a request that was declined, for whatever reason.
    pub fn note_declined(&mut self) {
        self.progress.was_asked |= self.consensus.is_leader();
    }

    /// Says why the group is not committing, if it is stalled and this replica is the one to know.
    pub fn stall(&self, node: &NodeContext) -> Option<Stall> {
        let Progress { waiting_since, unanswered_since, has_answered, position, .. } = self.progress;
        let long =
            |since: Option<Moment>| since.map(|it| node.now - it).filter(|span| *span >= STALLED_AFTER);
        let waiting = long(waiting_since).filter(|_| position == self.machine.position());
        let unanswered = long(unanswered_since).filter(|_| self.consensus.is_leader() && !has_answered);
        if let Some(sign) = self.shard().and_then(|shard| shard.lost_history()) {
            let span = waiting.max(unanswered).unwrap_or_default();
            return Some(Stall { span, cause: StallCause::HistoryLost(sign.into()) });
        }
        let span = waiting.max(unanswered)?;
        let cause = self.obstacle(node).or(unanswered.map(|_| StallCause::Unanswered))?;
        Some(Stall { span, cause })
    }

    /// What keeps waiting work from being committed at this moment. It is often something that passes at once.
    fn obstacle(&self, node: &NodeContext) -> Option<StallCause> {
        if !self.consensus.is_leader() {
            return self.consensus.obstacle_to_start(&self.view(node));
        }
        if self.planner.is_some() && self.machine.is_behind_map(node) {
            return Some(StallCause::MapLost);
        }
        if node.writes.has_failed() || node.writes.is_cramped {
            return Some(StallCause::DiskFull);
        }
        let index = self.consensus.committed() + 1;
        if let Some(slot) = self.log().slot(index) {
            let lacks = |voter| self.consensus.matched(voter).is_none_or(|matched| matched < index);
            let voters = self.log().members().voters.iter();
            let lacking = voters
                .filter(|group_member| lacks(**group_member))
                .map(|group_member| group_member.node)
                .collect();
            return Some(StallCause::Unreplicated { bytes: slot.record.len() as u64, lacking });
        }
        if self.consensus.lacks_disks() {
            return Some(StallCause::FollowersDisks);
        }
        // The directory has no calls, and nor has a world without a game.
        let Machine::Shard(shard) = &self.machine else { return None };
        if node.map().game_version == 0 {
            return None;
        }
        if node.peers.clock.timeline().is_none() {
            // No roll call ends while most wall clocks have stepped.
            let has_stepped = matches!(node.time.doubt(), Some(ClockDoubt::Stepped { .. }));
            return Some(if has_stepped { StallCause::UnknownTime } else { StallCause::NoLogicalClock });
        }
        if node.game.as_ref().is_none_or(|game| game.version < shard.game_version()) {
            return Some(StallCause::NoGame);
        }
        if awaits_shared_tables(shard, node) {
            return Some(StallCause::NoSharedTables);
        }
        if !node.is_time_confirmed() {
            return Some(StallCause::UnknownTime);
        }
        match self.admit(node).and(self.checkpoints.check_log_size(node, self.log())) {
            Err(Decline::Overloaded) => Some(StallCause::Overloaded),
            Err(_) => Some(StallCause::ChangingWriter),
            Ok(()) => shard
                .next_deadline(node.wall)
                .filter(|due| node.wall - *due > LATE)
                .map(|_| StallCause::Timers),
        }
    }
}
