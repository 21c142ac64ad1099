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

/// What is known of the listener's own disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OwnDisk {
    /// It may lack what its node has acknowledged.
    Doubted,
    /// It may have gone back unnoticed.
    Unproven,
    /// It is its node's latest, by an operator's word or because its process has had it throughout.
    VouchedFor,
    /// The group is being founded, so there is nothing to lack.
    New,
}

/// What the listener knows besides, from its map and its operator.
pub struct Outlook<'a> {
    pub me: GroupMember,
    pub disk: OwnDisk,
    /// An operator has said, since this start, that no other disk has gone back.
    pub are_others_vouched_for: bool,
    /// The first membership, if the listener may found it.
    pub founders: Option<&'a Members>,
    /// The voters of the last membership that the map knows to have committed.
    pub mapped: &'a [GroupMember],
    /// It has left the group for good.
    pub is_retired: &'a dyn Fn(GroupMember) -> bool,
    /// An operator has said that it is away. That excuses it only if the listener's disk needs no witness.
    pub is_waived: &'a dyn Fn(GroupMember) -> bool,
    /// It is on the listener's machine.
    pub is_beside: &'a dyn Fn(GroupMember) -> bool,
}

/// Whether a follower's acknowledgements under this membership must name the latest processes that it knows of its group.
///
/// A replica may then start without a word to the leader, which would go on counting what the earlier process acknowledged.
pub fn acknowledges_with_vector(members: &Members) -> bool {
    members.nominee.is_some() || members.demoted.is_some() || members.voters.len() > 3
}

impl Outlook<'_> {
    /// The membership as the listener must count it.
    ///
    /// A demoted voter that has been nominated may have been promoted since. An operator can also promote one without the
    /// knowledge of a voter that is away. That voter's word is then out of date, so a listener that knows its own disk to
    /// be bad does not go by it.
    fn electorate(&self, members: &Members) -> Members {
        let may_count =
            self.disk == OwnDisk::Doubted || [members.nominee, Some(self.me)].contains(&members.demoted);
        members.with_demoted(members.demoted.filter(|_| !may_count))
    }

    fn may_be_last(&self, members: &Members) -> bool {
        !members.voters.iter().copied().any(self.is_retired)
    }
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

    /// A replica that has left will never answer. Only a proposal that was lost or superseded can still name it.
    fn is_excused(&self, outlook: &Outlook, member: GroupMember) -> bool {
        let needs_no_witness = matches!(outlook.disk, OwnDisk::VouchedFor | OwnDisk::New);
        self.has_heard(member)
            || (outlook.is_retired)(member)
            || needs_no_witness && (outlook.is_waived)(member)
    }

    /// Whether every majority that has the listener also has another voter that has answered. That voter has promised to
    /// ignore the listener's earlier processes, and has said what it knows of the listener's disk.
    ///
    /// At a founding, every voter that counts must answer. So must they and the nominee during a move in a group of up to three,
    /// which could spare hardly any. In a larger group, whatever follows a membership needs a majority of one of its sides.
    pub fn has_heard_its_voters(&self, outlook: &Outlook) -> bool {
        let is_excused = |it| self.is_excused(outlook, it);
        self.memberships().map(|it| outlook.electorate(it)).all(|members| {
            let is_steady =
                members.nominee.is_none() && members.swap.is_none() && outlook.may_be_last(&members);
            // An operator's word replaces the count of witnesses, so it must not also excuse a voter that it has not named.
            let may_skip_a_voter = (is_steady || members.seats() > 3)
                && outlook.disk != OwnDisk::New
                && (outlook.disk != OwnDisk::VouchedFor || !self.lacks_witnesses(outlook, &members));
            members.counted().chain(members.nominee).all(is_excused)
                || may_skip_a_voter && !members.could_go_on_with(|it| it == outlook.me || !is_excused(it))
        })
    }

    /// Whether a doubted listener must not take this voter for sound, because it has been demoted.
    ///
    /// A clone may have started meanwhile on the listener's promise alone, which is now lost. The demoted voter would not know
    /// that the clone's original, which may be answering, has been superseded.
    pub fn distrusts(&self, outlook: &Outlook, voter: GroupMember) -> bool {
        let is_out = |members: &Members| members.demoted == Some(voter) && members.nominee != Some(voter);
        outlook.disk == OwnDisk::Doubted && !outlook.are_others_vouched_for && self.memberships().any(is_out)
    }

    /// Whether some majority has neither a sound witness nor two undoubted disks, of which only one can have gone back unnoticed.
    /// A voter that is a majority by itself has no second disk.
    fn lacks_witnesses(&self, outlook: &Outlook, members: &Members) -> bool {
        let members = outlook.electorate(members);
        let shows_nothing = |it| self.heard.get(&it).is_none_or(|credit| *credit == Credit::Doubted);
        let is_alone = |one| {
            members.could_go_on_with(|it| it == one || shows_nothing(it))
                && !members.could_go_on_with(|it| it == one)
        };
        members.could_go_on_with(shows_nothing)
            || members
                .counted()
                .filter(|it| !self.is_sound(*it) || self.distrusts(outlook, *it))
                .any(is_alone)
    }

    /// The listener's own recovery response must have been added.
    pub fn is_enough(&self, outlook: &Outlook) -> bool {
        let trusts_itself = Bug::StartOnDoubtedMajority.is_planted()
            || Bug::TrustRestartedDisk.is_planted()
            || outlook.disk == OwnDisk::Unproven && Bug::VouchForOwnDisk.is_planted();
        let outlook =
            &Outlook { disk: if trusts_itself { OwnDisk::VouchedFor } else { outlook.disk }, ..*outlook };
        let Outlook { me, disk, founders, mapped, is_beside, .. } = *outlook;
        let is_voter = self.voters().any(|it| it == me);
        let may_hide_a_commit = |members: &Members| match disk {
            OwnDisk::VouchedFor | OwnDisk::New => false,
            OwnDisk::Unproven if !is_voter => members.could_go_on_with(|it| self.is_doubted(it)),
            OwnDisk::Unproven | OwnDisk::Doubted => self.lacks_witnesses(outlook, members),
        };
        if self.memberships().filter(|it| outlook.may_be_last(it)).any(may_hide_a_commit) {
            return false;
        }
        let excused = |it: GroupMember| self.is_excused(outlook, it);
        if self.has_found_nothing() && !founders.is_some_and(|founders| founders.group_members().all(excused))
        {
            return false;
        }
        // That is the settled one, if any voter has named one.
        let Some(oldest) = self.memberships().min_by_key(|members| members.index) else { return true };
        if Bug::TrustRestartedDisk.is_planted() {
            true
        } else if !outlook.may_be_last(oldest) {
            // The map knows of a later commit than any witness does, since a power cut can erase the news of one. A
            // majority of the mapped voters has that membership on disk, so one of them must name it as a proposal.
            let mapped = Members { voters: mapped.into(), ..Members::default() };
            let has_enough_witnesses = || {
                self.has_heard_its_voters(outlook)
                    && !self.lacks_witnesses(outlook, &mapped)
                    && !mapped.could_go_on_with(|it| it == me || !excused(it))
            };
            self.memberships().any(|it| outlook.may_be_last(it))
                && (self.voters().chain(mapped.counted()).all(excused)
                    || mapped.seats() > 3 && has_enough_witnesses())
        } else if is_voter {
            self.has_heard_its_voters(outlook)
        } else {
            // Had anyone been free to promote it, one of any majority would know. But a witness on its own machine
            // may have forgotten when it did, unless it has caught up since.
            let may_have_forgotten =
                |it| is_beside(it) && !self.is_sound(it) || disk == OwnDisk::Unproven && self.is_doubted(it);
            let is_reliable = |it: GroupMember| excused(it) && !may_have_forgotten(it);
            self.voters().all(excused)
                || self.memberships().all(|it| it.with_demoted(None).has_majority(is_reliable))
        }
    }

    /// Whether an operator's word stands in for the answer of a doubted voter. The listener is then sound below its floor,
    /// which it must be: only the doubted voter's log may reach that floor, and that one waits for sound witnesses.
    pub fn rests_on_a_word(&self, outlook: &Outlook) -> bool {
        outlook.disk == OwnDisk::VouchedFor && self.has_heard_a_doubted_voter()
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
            disk: OwnDisk::Unproven,
            are_others_vouched_for: false,
            founders: None,
            mapped: &[],
            is_retired: no,
            is_waived: no,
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
        let outlook = Outlook { disk: OwnDisk::Doubted, ..Outlook::unmapped(group_member(1)) };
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
            hearing.add(group_member(3), undoubted());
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
        assert!(
            hearing.is_enough(&Outlook { disk: OwnDisk::VouchedFor, ..Outlook::unmapped(group_member(1)) })
        );
    }

    /// The operator's word may be false, and replica 3 may have committed with 1 and 2 alone.
    #[test]
    fn an_operators_word_excuses_no_voter_of_five_that_it_does_not_name() {
        let mut own = knowing(10, [1, 2, 3], &[]);
        own.settled.voters.extend([4, 5].map(group_member));
        let mut hearing = Hearing::default();
        hearing.add(group_member(1), own.clone());
        for id in [4, 5] {
            hearing.add(group_member(id), RecoveryResponse { is_sound: true, ..own.clone() });
        }
        assert!(!is_enough_without(&hearing, 1, &[], &[2]));
        assert!(is_enough_without(&hearing, 1, &[], &[2, 3]));

        hearing.add(group_member(2), RecoveryResponse::default());
        let adopted = Outlook { disk: OwnDisk::VouchedFor, ..Outlook::unmapped(group_member(1)) };
        assert!(!hearing.is_enough(&adopted));
        hearing.add(group_member(3), own);
        assert!(hearing.is_enough(&adopted));
    }

    fn is_enough_for(hearing: &Hearing, me: u64, retired: &[u64]) -> bool {
        is_enough_without(hearing, me, retired, &[])
    }

    /// The map has the first three replicas that have not retired.
    fn is_enough_without(hearing: &Hearing, me: u64, retired: &[u64], waived: &[u64]) -> bool {
        hearing.is_enough(&Outlook {
            mapped: &Vec::from_iter((1..).filter(|id| !retired.contains(id)).take(3).map(group_member)),
            is_retired: &|group_member| retired.contains(&group_member.replica.0),
            disk: if waived.is_empty() { OwnDisk::Unproven } else { OwnDisk::VouchedFor },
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
