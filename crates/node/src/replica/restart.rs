//! Every start is suspect: a disk that was restored, or emptied, looks just like a current one.
//!
//! A starting replica takes no part until every other voter has told it, afresh, its term and the end of its log.
//! It adopts the highest term and does not vote in it. The latest end is its *floor*: it does not campaign from
//! below it, nor vote for a candidate below it.
//!
//! Who the voters are is on the suspect disk too. So it goes by the newest committed membership that anyone names,
//! *and* every later one that anyone has proposed, since any of those may be the one in force. Their nominees
//! count as voters. A replica that has left its group does not answer, and the map names those who followed it.
//! Whenever it learns of a newer committed membership, from a witness or from the map, it asks everyone again.
//!
//! A replacement must not wait for the dead voter that it replaces, and cannot tell that it is new. It goes on when
//! a majority has answered from other machines, and none names it as a voter or a nominee, since then no vote of its
//! own can still count.
//!
//! A group is founded by the same rule: its founders find that none of them has anything. A shard is founded
//! only before the world has a game. After that, finding nothing means that its data is lost, and it waits.
//!
//! The process that a starting one replaces may only be frozen. Each answer therefore also promises to ignore every
//! earlier process with the asker's node id (`incarnations.rs`).
//!
//! A replica is *doubted* if it starts empty, or on a disk that may not be its node's latest (`trust.rs`). It stays so,
//! through restarts, until its log reaches its floor. A replica that is not doubted, and has ended its own
//! inquiry, is *sound*. A doubted replica waits for as long as the voters that are not sound make a majority, since they
//! could have committed something by themselves. In a swap that goes for the old voters and for the new, each alone, since
//! either could have ended it. No operator can end that wait, and only a founder is spared it.
//!
//! Whether it has heard enough is decided in `hearing.rs`.

use super::{RETRY_AFTER, Replica};
use crate::context::NodeContext;
use crate::hearing::{Hearing, Outlook};
use raft::eraftpb::Entry;
use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::operator::{Doubt, StallCause};
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::EntryId;
use zonedb_format::replication::{RecoveryResponse, ReplicaMessage};
use zonedb_model::{Moment, NodeId, rare};

/// A vote for no replica, which uses up a term's.
const NOBODY: u64 = u64::MAX;
/// Where a group's first membership is in its log.
const FOUNDED_AT: u64 = 1;
/// A replica that has been without a leader for this long, and has no other way to get one, inquires again.
pub const INQUIRE_AGAIN: Duration = Duration::from_secs(1);

pub struct Standing {
    /// Tells this start from every other.
    pub life: u64,
    /// `None` until the first inquiry has ended.
    floor: Option<EntryId>,
    inquiry: Option<Inquiry>,
    concluded: Moment,
    /// It is stored with the replica's term and vote.
    pub doubt: Option<Doubt>,
    /// The doubt that each other replica named when it last inquired, and when that was.
    askers: BTreeMap<GroupMember, (Option<Doubt>, Moment)>,
}

struct Inquiry {
    nonce: u64,
    hearing: Hearing,
    /// The voters that the map named while these witnesses were heard.
    mapped: Vec<GroupMember>,
    ask_at: Moment,
    asked_all: Moment,
}

impl Standing {
    pub fn suspect(node: &mut NodeContext) -> Self {
        let inquiry = Inquiry::new(node);
        Self {
            life: inquiry.nonce,
            floor: None,
            inquiry: Some(inquiry),
            concluded: node.now,
            doubt: Some(Doubt::Empty),
            askers: BTreeMap::new(),
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.floor.is_some()
    }

    pub fn admits(&self, end: EntryId) -> bool {
        self.floor.is_some_and(|floor| end >= floor)
    }
}

impl Inquiry {
    fn new(node: &mut NodeContext) -> Self {
        Self {
            nonce: node.random.random(),
            hearing: Hearing::default(),
            mapped: Vec::new(),
            ask_at: node.now,
            asked_all: node.now,
        }
    }

    /// Returns whether the others must be asked again. Just after a snapshot, a witness knows of a membership that
    /// its log does not reach. Only what the others say *after* that commit is sure to give a floor that covers it.
    fn hear(&mut self, witness: GroupMember, nonce: u64, recovery_response: RecoveryResponse) -> bool {
        if nonce != self.nonce {
            return false;
        }
        let known = self.hearing.sum().settled.index.max(FOUNDED_AT);
        self.hearing.add(witness, recovery_response);
        let is_news = self.hearing.sum().settled.index > known;
        if is_news {
            self.hearing.forget_all_but(witness);
            self.nonce = self.nonce.wrapping_add(1);
        }
        is_news
    }

    /// Other voters on the map are news of a commit too.
    fn follow_map(&mut self, me: GroupMember, mapped: Vec<GroupMember>) {
        if !self.mapped.is_empty() && self.mapped != mapped {
            self.hearing.forget_all_but(me);
            self.nonce = self.nonce.wrapping_add(1);
        }
        self.mapped = mapped;
    }
}

fn is_beside(node: &NodeContext, group_member: GroupMember) -> bool {
    let machine = |id| node.map().nodes.get(&id).map(|member| &member.machine);
    machine(group_member.node)
        .is_some_and(|other| *other == node.config.machine || Some(other) == machine(node.me()))
}

impl Replica {
    fn recovery_response(&self) -> RecoveryResponse {
        let log = self.log();
        let (settled, proposed) = (log.settled_members().clone(), log.proposed_members().to_vec());
        let is_sound = self.standing.is_trusted() && self.standing.doubt.is_none();
        RecoveryResponse { term: self.raft.term, end: log.end(), settled, proposed, is_sound }
    }

    /// Whether it has ended its first inquiry.
    pub fn has_started(&self) -> bool {
        self.standing.is_trusted()
    }

    /// Its node's disk may not be the latest. That no longer matters to a replica that has caught up since it started.
    pub fn doubt(&mut self, node: &mut NodeContext, doubt: Doubt) {
        if !self.caught_up && self.standing.doubt.is_none_or(|known| known == Doubt::Moved) {
            self.set_doubt(node, Some(doubt));
            self.start_afresh(node);
        }
    }

    /// An operator has said that its node's disk is the latest.
    pub fn adopt(&mut self, node: &mut NodeContext) {
        self.set_doubt(node, self.standing.doubt.filter(|doubt| *doubt != Doubt::Moved));
    }

    fn set_doubt(&mut self, node: &mut NodeContext, doubt: Option<Doubt>) {
        if std::mem::replace(&mut self.standing.doubt, doubt) != doubt {
            self.save(node);
        }
    }

    /// Call it when the log or the floor has changed. The doubt then leaves the disk in the write that ends it.
    pub(super) fn review_doubt(&mut self, node: &mut NodeContext) {
        if self.standing.admits(self.log().end()) {
            self.set_doubt(node, None);
        }
    }

    /// Whether the receiver must first learn which processes this node ignores. These notes pass that knowledge to
    /// every replica that may come to count a superseded process's vote, though the later one never asked it.
    pub(super) fn needs_crash_vector(&self, replica_message: &ReplicaMessage) -> bool {
        match replica_message {
            // The asker may have lost its disk.
            ReplicaMessage::RecoveryResponse { .. } => true,
            // The receiver may become a voter by this membership.
            ReplicaMessage::Piece(_) => true,
            ReplicaMessage::Append { records, .. } | ReplicaMessage::Tail { records, .. } => {
                records.iter().any(|record| record::is_membership(record))
            }
            // A learner's later process need only have asked a majority, and the leader is about to promote it.
            ReplicaMessage::Appended { .. } => self.log().members().nominee.is_some(),
            _ => false,
        }
    }

    /// A later process has taken over `other`, so an inquiry that is under way must hear from that one.
    pub fn forget_answer_of(&mut self, other: NodeId) {
        if let Some(inquiry) = &mut self.standing.inquiry {
            inquiry.hearing.forget(other);
        }
    }

    /// Takes no more part until it has inquired again, as if the process had restarted.
    pub fn start_afresh(&mut self, node: &mut NodeContext) {
        self.withdraw(node);
        self.stand_down(node);
        self.discard_held();
        self.standing = Standing { doubt: self.standing.doubt, ..Standing::suspect(node) };
    }

    pub(super) fn on_inquiry(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        nonce: u64,
        doubt: Option<Doubt>,
    ) {
        self.standing.askers.insert(from, (doubt, node.now));
        self.tell(
            node,
            from,
            ReplicaMessage::RecoveryResponse { nonce, recovery_response: Box::new(self.recovery_response()) },
        );
        if self.raft.leader_id == from.replica.0 {
            self.stand_down(node);
            self.rouse(node.now);
        }
        self.probe_afresh(node, from, u64::MAX);
    }

    pub(super) fn on_recovery_response(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        nonce: u64,
        recovery_response: RecoveryResponse,
    ) {
        let Some(inquiry) = &mut self.standing.inquiry else { return };
        let must_ask_again = inquiry.hear(from, nonce, recovery_response);
        self.try_to_conclude(node);
        if must_ask_again {
            self.inquire(node);
        }
    }

    pub(super) fn tend_inquiry(&mut self, node: &mut NodeContext) {
        if self.leader().is_some() {
            self.standing.inquiry = None;
            self.standing.askers.clear();
        } else if self.leaderless_for(node.now).min(node.now - self.standing.concluded) >= INQUIRE_AGAIN {
            // Its floor may be an unsynced entry that its witness has since lost. Asking again is as safe as a restart.
            let floored = !self.standing.admits(self.log().end());
            if self.standing.inquiry.is_none() && (floored || !self.may_lead()) {
                rare!("node: a replica inquired again");
                self.standing.inquiry = Some(Inquiry::new(node));
            }
        }
        if self.standing.inquiry.as_ref().is_some_and(|inquiry| node.now >= inquiry.ask_at) {
            self.try_to_conclude(node);
            self.inquire(node);
        }
    }

    fn inquire(&mut self, node: &mut NodeContext) {
        let Some(inquiry) = &mut self.standing.inquiry else { return };
        inquiry.ask_at = node.now + RETRY_AFTER;
        let placement = node.placement(self.group);
        let mut witnesses: Vec<GroupMember> =
            placement.replicas.iter().chain(&placement.leaving).map(GroupMember::from).collect();
        witnesses.extend(inquiry.hearing.voters());
        witnesses.sort_by_key(|group_member| group_member.replica);
        witnesses.dedup();
        // Those who have answered may know more later: that the group is founded, that whoever is silent has been
        // replaced, or that this replica is no longer the nominee.
        let asks_again =
            inquiry.hearing.sum().settled.index == 0 || node.now - inquiry.asked_all >= INQUIRE_AGAIN;
        if asks_again {
            inquiry.asked_all = node.now;
        }
        let (nonce, doubt, hearing) = (inquiry.nonce, self.standing.doubt, &inquiry.hearing);
        let is_done = |group_member: GroupMember| {
            if doubt.is_some() { hearing.is_sound(group_member) } else { hearing.has_heard(group_member) }
        };
        witnesses.retain(|group_member| {
            group_member.replica != self.id && (asks_again || !is_done(*group_member))
        });
        for witness in witnesses {
            node.peers.share_with(witness.node);
            if node.peers.is_up(witness.node) || node.peers.has_stopped(witness.node) {
                self.tell(node, witness, ReplicaMessage::Inquiry { nonce, doubt });
            }
        }
    }

    fn try_to_conclude(&mut self, node: &mut NodeContext) {
        let (me, own) = (self.group_member(node), self.recovery_response());
        let (founders, mapped) = (self.founders(node), self.mapped_voters(node));
        let may_be_new = self.may_be_new(node);
        let Some(inquiry) = &mut self.standing.inquiry else { return };
        inquiry.follow_map(me, mapped);
        inquiry.hear(me, inquiry.nonce, own);
        let is_founding = may_be_new && inquiry.hearing.sum().end.index <= FOUNDED_AT;
        let outlook = Outlook {
            me,
            is_doubted: self.standing.doubt.is_some() && !is_founding,
            founders: founders.as_ref(),
            mapped: &inquiry.mapped,
            is_retired: &|group_member| node.is_retired(self.group, group_member.replica),
            is_waived: &|group_member| node.trust.is_waived(group_member.node),
            is_beside: &|group_member| is_beside(node, group_member),
        };
        // A peer in another group may be the only one to know that this disk has gone back.
        let is_checked = self.standing.doubt.is_some() || node.trust.check.unanswered.is_empty();
        if is_checked && inquiry.hearing.is_enough(&outlook) {
            if outlook.is_doubted && inquiry.hearing.begin_second_round(me) {
                inquiry.nonce = inquiry.nonce.wrapping_add(1);
                return self.inquire(node);
            }
            let hearing = self.standing.inquiry.take().expect("it was there just now").hearing;
            let sum = hearing.sum();
            let first = sum.proposed.iter().find(|members| members.index == FOUNDED_AT);
            // Once entry 1 has committed it is taken from a leader, since in a restored shard it stands for a state.
            let is_first = |it: &Members| sum.settled.index == 0 && first.is_none_or(|first| first == it);
            self.conclude(node, sum, founders.filter(is_first));
        }
    }

    fn conclude(&mut self, node: &mut NodeContext, sum: &RecoveryResponse, founders: Option<Members>) {
        if sum.end > self.log().end() && sum.end.index > 1 {
            rare!("node: a starting replica was below its floor");
        }
        if sum.settled.voters.iter().any(|group_member| node.is_retired(self.group, group_member.replica)) {
            rare!("node: a start went by the map's word that a move had ended");
        }
        let term = sum.term.max(1);
        if term > self.raft.term {
            self.raft.become_follower(term, raft::INVALID_ID);
        }
        // Even the vote on its disk is not given again: a process that replaced this disk may have voted otherwise.
        self.raft.vote = NOBODY;
        let was_empty = self.log().end().index == 0;
        // Entry 1 is the same wherever it is made, so each founder makes its own.
        if let Some(founders) = founders.filter(|_| was_empty) {
            let data = record::encode(1, &Payload::Members(founders));
            self.raft.raft_log.append(&[Entry { term: 1, index: 1, data, ..Entry::default() }]);
        }
        self.absorb(node);
        (self.standing.floor, self.standing.concluded) = (Some(sum.end), node.now);
        self.review_doubt(node);
        self.rouse(node.now);
    }

    /// The voters of the last membership that the map knows to have committed. The map drops replicas only when it
    /// learns of such a commit, and all that it has added since have higher ids.
    fn mapped_voters(&self, node: &NodeContext) -> Vec<GroupMember> {
        let placement = node.placement(self.group);
        let mut voters: Vec<GroupMember> =
            placement.replicas.iter().chain(&placement.leaving).map(GroupMember::from).collect();
        voters.sort_by_key(|group_member| group_member.replica);
        voters.truncate(node.map().world.replicas.into());
        voters
    }

    /// The first membership, if this replica is in it and the map still names them all.
    fn founders(&self, node: &NodeContext) -> Option<Members> {
        let (count, mut voters) = (u64::from(node.map().world.replicas), self.mapped_voters(node));
        // The shared shard is placed afresh, with new ids, if it loses a founder.
        voters.retain(|group_member| group_member.replica.0 <= count || self.is_shared_shard(node));
        let is_founder = voters.iter().any(|group_member| group_member.replica == self.id);
        (self.may_be_new(node) && is_founder && voters.len() as u64 == count).then_some(Members {
            index: 1,
            voters,
            ..Members::default()
        })
    }

    /// The directory takes a world's first game only once every shard has had a writer. The same goes for the shared shard and
    /// the first game with a shared table.
    fn may_be_new(&self, node: &NodeContext) -> bool {
        if self.is_shared_shard(node) {
            return node.map().game.schema.shared_tables().is_empty();
        }
        match self.group.shard() {
            Some(_) => node.map().game_version == 0 || node.map().version == 1,
            None => node.map().is_first(),
        }
    }

    fn is_shared_shard(&self, node: &NodeContext) -> bool {
        self.group.shard() == Some(node.map().world.grid.shared_shard())
    }

    /// Why the group cannot start, if that is for want of sound replicas.
    pub(super) fn obstacle_to_start(&self, node: &NodeContext) -> Option<StallCause> {
        let end = self.standing.inquiry.as_ref().map_or(self.log().end(), |it| it.hearing.sum().end);
        if self.leader().is_some() || self.may_be_new(node) && end.index <= FOUNDED_AT {
            return None;
        }
        let mut placed = node.placement(self.group).replicas.iter().map(GroupMember::from);
        if let Some(Inquiry { hearing, .. }) = &self.standing.inquiry
            && hearing.has_found_nothing()
            && placed.all(|group_member| hearing.has_heard(group_member))
        {
            return Some(StallCause::DataLost);
        }
        let heard = self.standing.inquiry.iter().flat_map(|it| it.hearing.memberships());
        let swaps = heard.chain([self.log().members()]).filter_map(|it| Some((it, it.swap?)));
        let sides = swaps.flat_map(|(it, swap)| [swap.old, swap.new].map(|gone| it.without(gone).voters));
        let may_be_last = |it: &Vec<GroupMember>| {
            !it.iter().any(|group_member| node.is_retired(self.group, group_member.replica))
        };
        let mut electorates = std::iter::once(self.mapped_voters(node)).chain(sides.filter(may_be_last));
        electorates.find_map(|voters| self.doubted_majority(node, &voters))
    }

    fn doubted_majority(&self, node: &NodeContext, voters: &[GroupMember]) -> Option<StallCause> {
        let (mut doubted, mut absent) = (Vec::new(), Vec::new());
        for group_member in voters {
            let asked =
                self.standing.askers.get(group_member).filter(|(_, at)| node.now - *at < 3 * INQUIRE_AGAIN);
            let own = self.standing.doubt.filter(|_| group_member.replica == self.id);
            match asked.and_then(|(doubt, _)| *doubt).or(own) {
                Some(doubt) => doubted.push((group_member.node, doubt)),
                None => absent.extend(Some(group_member.node).filter(|it| !node.peers.is_up(*it))),
            }
        }
        doubted.sort_unstable();
        (!doubted.is_empty() && (doubted.len() + absent.len()) * 2 > voters.len())
            .then_some(StallCause::Doubted { doubted, absent })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::ReplicaId;

    fn group_member(id: u64) -> GroupMember {
        GroupMember { replica: ReplicaId(id), node: NodeId(id as u32) }
    }

    fn knowing(index: u64, voters: [u64; 3], learners: &[u64], end: (u64, u64)) -> RecoveryResponse {
        let (voters, learners) =
            (voters.map(group_member).into(), learners.iter().copied().map(group_member).collect());
        let settled = Members { index, voters, learners, ..Members::default() };
        RecoveryResponse {
            term: end.0,
            end: EntryId { term: end.0, index: end.1 },
            settled,
            ..RecoveryResponse::default()
        }
    }

    fn inquiry() -> Inquiry {
        let (hearing, mapped) = Default::default();
        Inquiry { nonce: 8, hearing, mapped, ask_at: Moment(0), asked_all: Moment(0) }
    }

    #[test]
    fn the_maps_news_of_a_commit_makes_earlier_recovery_response_too_old() {
        let (mut inquiry, early) = (inquiry(), knowing(2, [1, 2, 3], &[4], (1, 2)));
        inquiry.follow_map(group_member(2), [1, 2, 3].map(group_member).into());
        inquiry.hear(group_member(3), 8, early.clone());
        let nonce = inquiry.nonce;
        inquiry.follow_map(group_member(2), [2, 3, 4].map(group_member).into());
        inquiry.hear(group_member(3), nonce, early);
        assert!(!inquiry.hearing.has_heard(group_member(3)));
    }

    /// Replica 2 helped to commit its own swap for 5, and went back to an old disk with a long tail. If it went on with
    /// that as its floor, it could lead under the old membership, with the vote of 1, which has only a snapshot.
    #[test]
    fn a_snapshots_news_of_a_commit_makes_earlier_recovery_response_too_old() {
        let (outlook, mut inquiry) = (Outlook::unmapped(group_member(2)), inquiry());
        inquiry.hearing.add(group_member(2), knowing(2, [1, 2, 3], &[5], (1, 20)));
        let early = knowing(2, [1, 2, 3], &[5], (1, 2));
        assert!(!inquiry.hear(group_member(5), 8, early.clone()));
        assert!(inquiry.hear(group_member(1), 8, knowing(7, [1, 3, 5], &[], (1, 2))));
        inquiry.hear(group_member(5), 8, early);
        assert!(
            !inquiry.hearing.is_enough(&outlook),
            "neither the early answer counts, nor a late copy of it"
        );

        inquiry.hear(group_member(5), inquiry.nonce, knowing(7, [1, 3, 5], &[], (2, 7)));
        assert!(inquiry.hearing.is_enough(&outlook));
        assert_eq!(inquiry.hearing.sum().end, EntryId { term: 2, index: 7 });
    }
}
