//! What a starting replica has heard from the others, and whether that is enough. `restart.rs` has the reasons.
//!
//! It stands apart from the replica so that `tests/membership` can model-check this very code.

use std::collections::BTreeMap;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::replication::RecoveryResponse;
use zonedb_model::NodeId;
use zonedb_model::planted::Bug;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Hearing {
    heard: BTreeMap<GroupMember, Credit>,
    /// The highest of all that was heard.
    sum: RecoveryResponse,
    is_second_round: bool,
}

/// What a witness's answer is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Credit {
    Doubted,
    /// Nothing speaks against its disk, and nothing has yet shown it to be current.
    Unproven,
    Sound,
}

/// What the listener knows besides, from its map and its operator.
pub struct Outlook<'a> {
    pub me: GroupMember,
    /// The listener may lack what its node has acknowledged, and the group is not being founded.
    pub is_doubted: bool,
    /// The first membership, if the listener may found it.
    pub founders: Option<&'a Members>,
    /// The voters of the last membership that the map knows to have committed.
    pub mapped: &'a [GroupMember],
    /// It has left the group for good.
    pub is_retired: &'a dyn Fn(GroupMember) -> bool,
    /// An operator has said not to wait for it.
    pub is_waived: &'a dyn Fn(GroupMember) -> bool,
    /// The listener is known to lack nothing that it committed with this voter, whose disk is doubted. That is an operator's
    /// word, unless the group is being founded.
    pub is_written_off: &'a dyn Fn(GroupMember) -> bool,
    /// It is on the listener's machine.
    pub is_beside: &'a dyn Fn(GroupMember) -> bool,
}

impl Hearing {
    pub fn add(&mut self, witness: GroupMember, recovery_response: RecoveryResponse) {
        let credit = match recovery_response.is_sound {
            true => Credit::Sound,
            false if recovery_response.is_doubted() => Credit::Doubted,
            false => Credit::Unproven,
        };
        self.heard.insert(witness, credit);
        let sum = &mut self.sum;
        sum.term = sum.term.max(recovery_response.term);
        let RecoveryResponse { end, settled, mut proposed, .. } = recovery_response;
        if proposed.last().unwrap_or(&settled).learners.contains(&witness) {
            // Nobody who may stand could reach a floor that only a learner has. And its news of a commit must not be
            // taken without the floor that covers it. But it may once have been a voter, and the only witness that
            // knows who followed it. So the voters of each membership that it knows to have committed must be heard.
            // A membership is proposed only once the one before has committed, so that is all but its last proposal.
            proposed.pop();
            proposed.push(settled);
        } else {
            sum.end = sum.end.max(end);
            if settled.index > sum.settled.index {
                sum.settled = settled;
            }
        }
        for members in proposed {
            if !sum.proposed.contains(&members) {
                sum.proposed.push(members);
            }
        }
        sum.proposed.retain(|members| members.index > sum.settled.index);
    }

    /// What they said still counts, but all the others must be heard again.
    pub fn forget_all_but(&mut self, witness: GroupMember) {
        self.heard.retain(|other, _| *other == witness);
    }

    /// A listener that is doubted, or has heard a doubted voter, and has heard enough must hear it all once more. Returns whether that begins now.
    ///
    /// Its former disk's acknowledgement counts until the leader has answered. It may help to commit an entry which reaches
    /// another voter after that one has answered, and which the leader loses in a crash before it answers.
    pub fn begin_second_round(&mut self, me: GroupMember) -> bool {
        let begins = !std::mem::replace(&mut self.is_second_round, true);
        if begins {
            self.forget_all_but(me);
        }
        begins
    }

    /// Whether a voter may have forgotten that it won with the listener's vote. Its other voters may have answered before that.
    pub fn has_heard_a_doubted_voter(&self) -> bool {
        self.voters().any(|it| self.is_doubted(it))
    }

    /// A later process has taken over `node`, so it must be heard again. What the earlier one said still counts.
    pub fn forget(&mut self, node: NodeId) {
        self.heard.retain(|witness, _| witness.node != node);
    }

    pub fn has_heard(&self, witness: GroupMember) -> bool {
        self.heard.contains_key(&witness)
    }

    pub fn is_sound(&self, witness: GroupMember) -> bool {
        self.heard.get(&witness) == Some(&Credit::Sound)
    }

    pub fn is_doubted(&self, witness: GroupMember) -> bool {
        self.heard.get(&witness) == Some(&Credit::Doubted)
    }

    pub fn sum(&self) -> &RecoveryResponse {
        &self.sum
    }

    /// Whether no witness has anything, other than learners. Their word can lengthen a wait, but never end one.
    pub fn has_found_nothing(&self) -> bool {
        self.sum.settled.index == 0 && self.sum.end.index == 0
    }

    /// Those of every membership that may be in force. A nominee is one, since nobody else need know of its promotion.
    pub fn voters(&self) -> impl Iterator<Item = GroupMember> {
        self.memberships().flat_map(|members| members.voters.iter().chain(&members.nominee)).copied()
    }

    /// The listener's own recovery response must have been added.
    pub fn is_enough(&self, outlook: &Outlook) -> bool {
        let Outlook { me, is_doubted, founders, mapped, is_retired, is_waived, is_written_off, is_beside } =
            *outlook;
        let heeds_doubts = !Bug::StartOnDoubtedMajority.is_planted() && !Bug::TrustRestartedDisk.is_planted();
        let needs_proof = !is_doubted && heeds_doubts && !Bug::VouchForOwnDisk.is_planted();
        let is_doubted = is_doubted && heeds_doubts;
        let may_be_last = |members: &&Members| !members.voters.iter().copied().any(is_retired);
        if is_doubted
            && self
                .memberships()
                .filter(may_be_last)
                .any(|it| it.could_go_on_with(|group_member| !self.is_sound(group_member)))
        {
            return false;
        }
        let may_have_forgotten = |it: GroupMember| needs_proof && self.is_doubted(it) && !is_written_off(it);
        let rests_on_me = |members: &Members| {
            members.voters.iter().copied().any(may_have_forgotten)
                && members.could_go_on_with(|it| it == me || may_have_forgotten(it))
        };
        if self.memberships().filter(may_be_last).any(rests_on_me) {
            return false;
        }
        // A waived voter may be running, and count what a doubted one has forgotten that it said.
        let is_waived = |group_member: GroupMember| is_waived(group_member) && !is_doubted;
        // A replica that has left will never answer. Only a proposal that was lost or superseded can still name it.
        let excused = |group_member: GroupMember| {
            self.has_heard(group_member) || is_waived(group_member) || is_retired(group_member)
        };
        if self.has_found_nothing() && !founders.is_some_and(|founders| founders.group_members().all(excused))
        {
            return false;
        }
        // That is the settled one, if any voter has named one.
        let Some(oldest) = self.memberships().min_by_key(|members| members.index) else { return true };
        if Bug::TrustRestartedDisk.is_planted() {
            true
        } else if !may_be_last(&oldest) {
            // The map knows of a later commit than any witness does, since a power cut can erase the news of one. A
            // majority of the mapped voters has that membership on disk, so one of them must name it as a proposal.
            self.memberships().any(|it| may_be_last(&it))
                && self.voters().chain(mapped.iter().copied()).all(excused)
        } else if self.voters().any(|group_member| group_member == me) {
            self.voters().all(excused)
        } else {
            // Had anyone been free to promote it, one of any majority would know. But a witness on its own machine
            // may have forgotten when it did.
            let is_reliable = |it: GroupMember| excused(it) && !is_beside(it) && !may_have_forgotten(it);
            self.voters().all(excused) || self.memberships().all(|it| it.has_majority(is_reliable))
        }
    }

    /// Whether an operator's word stands in for the answer of a doubted voter. The listener is then sound below its floor,
    /// which it must be: only the doubted voter's log may reach that floor, and that one waits for sound witnesses.
    pub fn rests_on_a_word(&self, outlook: &Outlook) -> bool {
        !outlook.is_doubted && self.voters().any(|it| self.is_doubted(it) && (outlook.is_written_off)(it))
    }

    pub fn memberships(&self) -> impl Iterator<Item = &Members> {
        std::iter::once(&self.sum.settled).chain(&self.sum.proposed).filter(|members| members.index > 0)
    }
}

#[cfg(test)]
impl Outlook<'_> {
    /// That of a listener which knows nothing besides.
    pub fn unmapped(me: GroupMember) -> Self {
        let no = &|_| false;
        Self {
            me,
            is_doubted: false,
            founders: None,
            mapped: &[],
            is_retired: no,
            is_waived: no,
            is_written_off: no,
            is_beside: no,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::replica::EntryId;
    use zonedb_model::ReplicaId;

    /// Replica 2 helped to commit its own swap for 5, and was wiped. Only learner 4 has been heard since that ended.
    /// If 2 went on now, with a floor at the first entry, it could be sent an old membership and lead under it.
    #[test]
    fn a_learners_news_of_a_commit_does_not_end_the_wait() {
        let group_member = |id| GroupMember { replica: ReplicaId(id), node: NodeId(id as u32) };
        let knowing = |index, voters: [u64; 3], learners: &[u64]| {
            let (voters, learners) =
                (voters.map(group_member).into(), learners.iter().copied().map(group_member).collect());
            let settled = Members { index, voters, learners, ..Members::default() };
            RecoveryResponse { term: 1, end: EntryId { term: 1, index }, settled, ..undoubted() }
        };
        let mut hearing = Hearing::default();
        hearing.add(group_member(2), RecoveryResponse::default());
        hearing.add(group_member(1), knowing(1, [1, 2, 3], &[4, 5]));
        hearing.add(group_member(5), knowing(1, [1, 2, 3], &[4, 5]));
        hearing.add(group_member(4), knowing(4, [1, 3, 5], &[4]));
        let outlook = Outlook::unmapped(group_member(2));
        assert!(!hearing.is_enough(&outlook));
        hearing.add(group_member(5), knowing(4, [1, 3, 5], &[4]));
        assert!(hearing.is_enough(&outlook) && hearing.sum().end.index == 4);
    }

    /// Replica 1 and either of a swap's two could have ended it, and committed calls, without a word to the others.
    #[test]
    fn a_doubted_majority_of_either_side_of_a_swap_waits() {
        let group_member = |id| GroupMember { replica: ReplicaId(id), node: NodeId(id as u32) };
        let swap = Some(zonedb_format::members::Swap { old: group_member(3), new: group_member(4) });
        let settled =
            Members { index: 4, voters: [1, 2, 3, 4].map(group_member).into(), swap, ..Members::default() };
        let end = EntryId { term: 1, index: 4 };
        let sound = RecoveryResponse { term: 1, end, settled, is_sound: true, ..RecoveryResponse::default() };
        let outlook = Outlook { is_doubted: true, ..Outlook::unmapped(group_member(1)) };
        for other in [2, 3, 4] {
            let mut hearing = Hearing::default();
            for id in 1..=4 {
                let is_doubted = id == 1 || id == other;
                hearing.add(
                    group_member(id),
                    if is_doubted { RecoveryResponse::default() } else { sound.clone() },
                );
            }
            assert!(!hearing.is_enough(&outlook), "it went on beside the doubted replica {other}");
            hearing.add(group_member(other), sound.clone());
            assert!(hearing.is_enough(&outlook));
        }
    }

    /// Replica 1 was swapped for 4 while 2 was down, and was then taken back as a learner. Replica 3 has been wiped
    /// since. If 2 and 3 went on without hearing 4, they could elect 2 and lose all that was committed without it.
    #[test]
    fn a_voter_that_has_become_a_learner_names_the_voters_that_followed_it() {
        let group_member = |id| GroupMember { replica: ReplicaId(id), node: NodeId(id as u32) };
        let members = |index, voters: [u64; 3], learners: &[u64]| {
            let (voters, learners) =
                (voters.map(group_member).into(), learners.iter().copied().map(group_member).collect());
            Members { index, voters, learners, ..Members::default() }
        };
        let knowing = |index, settled: &Members, proposed: &[&Members]| RecoveryResponse {
            term: 1,
            end: EntryId { term: 1, index },
            settled: settled.clone(),
            proposed: proposed.iter().copied().cloned().collect(),
            ..undoubted()
        };
        let (old, swapped) = (members(10, [1, 2, 3], &[4]), members(16, [2, 3, 4], &[]));
        let new = members(17, [2, 3, 4], &[1]);
        // The learner's disk may not say how far the log had committed.
        for learner in [knowing(17, &new, &[]), knowing(17, &old, &[&swapped, &new])] {
            let mut hearing = Hearing::default();
            hearing.add(group_member(3), RecoveryResponse::default());
            hearing.add(group_member(2), knowing(10, &old, &[]));
            hearing.add(group_member(1), learner);
            let outlook = Outlook::unmapped(group_member(3));
            assert!(!hearing.is_enough(&outlook));
            hearing.add(group_member(4), knowing(17, &new, &[]));
            assert!(hearing.is_enough(&outlook) && hearing.sum().end.index == 17);
        }
    }

    fn group_member(id: u64) -> GroupMember {
        GroupMember { replica: ReplicaId(id), node: NodeId(id as u32) }
    }

    /// The recovery response of a replica whose log ends with this membership, which it knows to have committed.
    fn knowing(index: u64, voters: [u64; 3], learners: &[u64]) -> RecoveryResponse {
        let (voters, learners) =
            (voters.map(group_member).into(), learners.iter().copied().map(group_member).collect());
        let settled = Members { index, voters, learners, ..Members::default() };
        RecoveryResponse { term: 1, end: EntryId { term: 1, index }, settled, ..undoubted() }
    }

    fn undoubted() -> RecoveryResponse {
        RecoveryResponse {
            disk: zonedb_format::replication::DiskState::Undoubted,
            ..RecoveryResponse::default()
        }
    }

    /// Replica 1 may have committed with 2 alone, and gone back since.
    #[test]
    fn an_emptied_voters_answer_does_not_end_the_wait_of_a_restarted_one() {
        let mut hearing = Hearing::default();
        [1, 3].into_iter().for_each(|id| hearing.add(group_member(id), knowing(10, [1, 2, 3], &[])));
        hearing.add(group_member(2), RecoveryResponse::default());
        assert!(!is_enough_for(&hearing, 1, &[]));
        let is_written_off = &|it| it == group_member(2);
        assert!(hearing.is_enough(&Outlook { is_written_off, ..Outlook::unmapped(group_member(1)) }));
    }

    fn is_enough_for(hearing: &Hearing, me: u64, retired: &[u64]) -> bool {
        is_enough_without(hearing, me, retired, &[])
    }

    /// The map has the first three replicas that have not retired.
    fn is_enough_without(hearing: &Hearing, me: u64, retired: &[u64], waived: &[u64]) -> bool {
        hearing.is_enough(&Outlook {
            mapped: &Vec::from_iter((1..).filter(|id| !retired.contains(id)).take(3).map(group_member)),
            is_retired: &|group_member| retired.contains(&group_member.replica.0),
            is_waived: &|group_member| waived.contains(&group_member.replica.0),
            ..Outlook::unmapped(group_member(me))
        })
    }

    /// The recovery response of a replica that knows the swap of 1 for 4 to have committed, and has these later proposals.
    fn swapping(proposed: &[[u64; 3]]) -> RecoveryResponse {
        let mut recovery_response = knowing(10, [1, 2, 3], &[]);
        recovery_response.settled.voters.push(group_member(4));
        recovery_response.settled.swap =
            Some(zonedb_format::members::Swap { old: group_member(1), new: group_member(4) });
        recovery_response.proposed.extend(proposed.iter().map(|voters| knowing(11, *voters, &[]).settled));
        recovery_response
    }

    #[test]
    fn the_end_of_a_move_that_only_the_map_knows_of_is_taken_from_all_its_voters() {
        let mut hearing = Hearing::default();
        [2, 3].into_iter().for_each(|id| hearing.add(group_member(id), swapping(&[[2, 3, 4]])));
        assert!(!is_enough_for(&hearing, 2, &[1]) && is_enough_without(&hearing, 2, &[1], &[4]));
        hearing.add(group_member(4), swapping(&[]));
        assert!(is_enough_for(&hearing, 2, &[1]));
        // The map has moved on again, to a voter that no witness names.
        assert!(!is_enough_for(&hearing, 2, &[1, 3]));
    }

    /// At least two disks have gone back, so no operator can make it go on.
    #[test]
    fn voters_that_all_lack_the_end_of_their_move_wait() {
        let mut hearing = Hearing::default();
        [2, 3].into_iter().for_each(|id| hearing.add(group_member(id), swapping(&[])));
        assert!(!is_enough_without(&hearing, 2, &[1], &[4]));
        hearing.add(group_member(4), swapping(&[]));
        assert!(!is_enough_for(&hearing, 2, &[1]));
    }

    /// Replica 4 comes back with a disk from when it was a learner. Since then 4 and 5 have replaced 1 and 2.
    /// If it took those two for a majority, it would have no floor, and could vote for a candidate that lacks commits.
    #[test]
    fn a_disk_from_when_a_voter_was_a_learner_does_not_vouch_for_itself() {
        let mut hearing = Hearing::default();
        hearing.add(group_member(4), knowing(10, [1, 2, 3], &[4]));
        assert!(!is_enough_for(&hearing, 4, &[1, 2]));
        hearing.add(group_member(5), knowing(20, [3, 4, 5], &[]));
        assert!(!is_enough_for(&hearing, 4, &[1, 2]));
        hearing.add(group_member(3), knowing(20, [3, 4, 5], &[]));
        assert!(is_enough_for(&hearing, 4, &[1, 2]));
    }

    /// The same, with a disk from between the founding and the first commit.
    #[test]
    fn a_disk_from_before_the_first_commit_does_not_vouch_for_itself() {
        let founded = knowing(1, [1, 2, 3], &[]);
        let mut hearing = Hearing::default();
        hearing.add(
            group_member(3),
            RecoveryResponse { settled: Members::default(), proposed: vec![founded.settled], ..founded },
        );
        assert!(!is_enough_for(&hearing, 3, &[1, 2]));
        [4, 5].into_iter().for_each(|id| hearing.add(group_member(id), knowing(20, [3, 4, 5], &[])));
        assert!(is_enough_for(&hearing, 3, &[1, 2]));
    }

    /// The voters must go on waiting, so that the operator is told of the loss.
    #[test]
    fn a_learners_copy_does_not_end_the_wait_of_voters_that_have_all_been_wiped() {
        let mut hearing = Hearing::default();
        (1..=3).for_each(|id| hearing.add(group_member(id), RecoveryResponse::default()));
        hearing.add(group_member(4), knowing(10, [1, 2, 3], &[4]));
        assert!(!is_enough_for(&hearing, 1, &[]));
    }
}
