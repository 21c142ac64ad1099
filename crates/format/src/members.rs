//! Who a group's replicas are.
//!
//! A membership is a log record, and is in force from the moment it is appended. It is proposed only once the last,
//! and an entry of the writer's own term, have committed.
//!
//! A replica is replaced in four of them. Its successor becomes a learner, then the nominee, and then a voter in a
//! *swap*, which is Raft's joint consensus: everything needs a majority of the old voters and one of the new. The
//! fourth ends the swap, by dropping either of the two.
//!
//! One voter at a time may be *demoted* while it is absent. It then counts towards no majority, and a majority keeps its size.
//! So the others know that nothing has committed without them. It is no learner, since it may have entries from when it
//! counted. It returns as a successor does: it becomes the nominee, and is promoted once that has committed.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use zonedb_model::codec::Malformed;
use zonedb_model::{NodeId, ReplicaId};

/// No replica has this id.
pub const NO_REPLICA: ReplicaId = ReplicaId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupMember {
    pub replica: ReplicaId,
    pub node: NodeId,
}

impl From<&(ReplicaId, NodeId)> for GroupMember {
    fn from(&(replica, node): &(ReplicaId, NodeId)) -> Self {
        Self { replica, node }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Swap {
    pub old: GroupMember,
    pub new: GroupMember,
}

/// The default, at index 0, stands for knowing none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Members {
    /// Where it is in the log.
    pub index: u64,
    /// Both of a swap's are among them, and so is the demoted one.
    pub voters: Vec<GroupMember>,
    pub learners: Vec<GroupMember>,
    /// The learner or demoted voter that the next membership may promote. No other can be, so a majority knows of it beforehand.
    pub nominee: Option<GroupMember>,
    pub swap: Option<Swap>,
    pub demoted: Option<GroupMember>,
}

/// A membership as it is stored and sent. The demoted voter is listed among the learners too.
#[derive(Serialize, Deserialize)]
struct Encoded {
    index: u64,
    voters: Vec<GroupMember>,
    learners: Vec<GroupMember>,
    nominee: Option<GroupMember>,
    swap: Option<Swap>,
}

impl From<Members> for Encoded {
    fn from(Members { index, voters, mut learners, nominee, swap, demoted }: Members) -> Self {
        learners.extend(demoted);
        Self { index, voters, learners, nominee, swap }
    }
}

impl From<Encoded> for Members {
    fn from(Encoded { index, voters, mut learners, nominee, swap }: Encoded) -> Self {
        let demoted = learners.pop_if(|last| voters.contains(last));
        Self { index, voters, learners, nominee, swap, demoted }
    }
}

impl Members {
    pub fn group_members(&self) -> impl Iterator<Item = GroupMember> + Clone {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.voters.iter().any(|group_member| group_member.replica == replica)
    }

    /// For one that was read from a disk or a peer.
    pub fn checked(self) -> Result<Self, Malformed> {
        let ids: BTreeSet<ReplicaId> =
            self.group_members().map(|group_member| group_member.replica).collect();
        let is_swap =
            |Swap { old, new }| old != new && self.voters.contains(&old) && self.voters.contains(&new);
        let is_sound = ids.len() == self.group_members().count()
            && !ids.contains(&NO_REPLICA)
            && !self.voters.is_empty()
            && self
                .nominee
                .is_none_or(|nominee| self.learners.contains(&nominee) || self.demoted == Some(nominee))
            && self.demoted.is_none_or(|it| self.can_demote() && self.swap.is_none_or(|swap| swap.new != it))
            && self.swap.is_none_or(is_swap);
        if is_sound || self == Self::default() { Ok(self) } else { Err(Malformed) }
    }

    /// No replica is on its way in or out.
    pub fn is_steady(&self) -> bool {
        self.learners.is_empty() && self.swap.is_none()
    }

    /// How many voters it has, if the two of a swap count as one.
    pub fn seats(&self) -> usize {
        self.voters.len().saturating_sub(self.swap.is_some().into())
    }

    /// Whether the voters but one have a majority of the same size as all of them. That takes an odd number, and not just one.
    pub fn can_demote(&self) -> bool {
        self.seats() > 1 && self.seats() % 2 == 1
    }

    /// The voters that are not demoted.
    pub fn counted(&self) -> impl Iterator<Item = GroupMember> + Clone {
        self.voters.iter().copied().filter(|voter| Some(*voter) != self.demoted)
    }

    pub fn has_majority(&self, counts: impl Fn(GroupMember) -> bool) -> bool {
        self.majorities(counts) == [true; 2]
    }

    /// Whether those that count could commit this membership or the next without anyone else. The end of a swap is in
    /// force once it is appended, so it needs a majority of only the voters that it keeps.
    pub fn could_go_on_with(&self, counts: impl Fn(GroupMember) -> bool) -> bool {
        self.majorities(counts).contains(&true)
    }

    /// Whether those that count are a majority of the new voters, and of the old. Only in a swap do the two differ.
    fn majorities(&self, counts: impl Fn(GroupMember) -> bool) -> [bool; 2] {
        let without = |absent: Option<GroupMember>| {
            let voters = self.voters.iter().copied().filter(|group_member| Some(*group_member) != absent);
            voters.clone().filter(|it| Some(*it) != self.demoted && counts(*it)).count() * 2 > voters.count()
        };
        match self.swap {
            Some(Swap { old, new }) => [without(Some(old)), without(Some(new))],
            None => [without(None); 2],
        }
    }

    /// `gone` is a learner, or one of a swap's two.
    pub fn without(&self, gone: GroupMember) -> Self {
        let mut members = self.clone();
        members.voters.retain(|group_member| *group_member != gone);
        members.learners.retain(|group_member| *group_member != gone);
        members.nominee.take_if(|group_member| *group_member == gone);
        members.demoted.take_if(|group_member| *group_member == gone);
        members.swap.take_if(|swap| [swap.old, swap.new].contains(&gone));
        members
    }

    pub fn with_learner(&self, group_member: GroupMember) -> Self {
        let mut members = self.clone();
        members.learners.push(group_member);
        members
    }

    pub fn with_nominee(&self, nominee: Option<GroupMember>) -> Self {
        Self { nominee, ..self.clone() }
    }

    /// With `None`, the demoted voter counts again.
    pub fn with_demoted(&self, demoted: Option<GroupMember>) -> Self {
        Self { demoted, nominee: self.nominee.filter(|it| Some(*it) != self.demoted), ..self.clone() }
    }

    pub fn with_swap(&self, swap: Swap) -> Self {
        assert_eq!((self.nominee, self.swap), (Some(swap.new), None), "only the nominee is promoted");
        let mut members = self.without(swap.new);
        members.voters.push(swap.new);
        Self { swap: Some(swap), ..members }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::codec;

    fn member(id: u32) -> GroupMember {
        GroupMember { replica: ReplicaId(id.into()), node: NodeId(id) }
    }

    fn of(count: u32) -> Members {
        Members { index: 1, voters: (1..=count).map(member).collect(), ..Members::default() }
    }

    #[test]
    fn a_demoted_voter_is_read_back_as_one_and_not_as_a_learner() {
        let demoted = of(3).with_demoted(Some(member(2))).with_learner(member(4));
        for members in [demoted.with_nominee(Some(member(2))), demoted] {
            assert_eq!(codec::decode(&codec::encode(&members)).and_then(Members::checked), Ok(members));
        }
    }

    #[test]
    fn a_demotion_that_would_shrink_a_majority_is_malformed() {
        for count in [1, 2, 4] {
            assert_eq!(of(count).with_demoted(Some(member(1))).checked(), Err(Malformed));
        }
    }
}
