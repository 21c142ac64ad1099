//! Every membership that the real `Members::next` can lead to, whatever a writer believes, with its majorities.

use crate::bounds::{Bounds, Flaw, Sequel};
use std::ops::Range;
use zonedb_consensus::members::{Beliefs, next, next_for_absence};
use zonedb_format::members::{GroupMember, Members};
use zonedb_model::{NodeId, ReplicaId};

/// A replica, counted from 0. The first are the founders.
pub type Who = usize;
/// Replicas, as bits.
pub type Set = u8;

pub fn group_member(who: Who) -> GroupMember {
    GroupMember { replica: ReplicaId(who as u64 + 1), node: NodeId(who as u32) }
}

pub fn who(group_member: GroupMember) -> Who {
    group_member.node.0 as Who
}

pub fn has(set: Set, who: Who) -> bool {
    set >> who & 1 == 1
}

pub struct Roster {
    pub members: Members,
    pub voters: Set,
    pub group_members: Set,
    /// For each `Set`.
    pub is_majority: Vec<bool>,
    /// The same if the demoted voter counts.
    pub is_plain_majority: Vec<bool>,
    /// The rosters that may be proposed after it.
    pub next: Vec<u8>,
    /// The moves are done.
    pub is_last: bool,
    /// Those that the map retires when it learns that this one has committed, if it ever does.
    pub retired: Option<Set>,
}

/// The voters that the map wants, one list after another.
fn wishes(bounds: &Bounds) -> Vec<Range<Who>> {
    let last = bounds.machines.len() - bounds.voters..bounds.machines.len();
    match bounds.sequel {
        None => vec![last],
        Some(Sequel::SecondMove) => vec![1..4, last],
        Some(Sequel::TakenBack) => vec![1..4, 0..3],
    }
}

/// The first has the founders as voters, and the others that are wanted at first as learners.
pub fn rosters(bounds: &Bounds) -> Vec<Roster> {
    let (count, wishes) = (bounds.machines.len(), wishes(bounds));
    let (voters, learners) = (
        (0..bounds.voters).map(group_member).collect(),
        (bounds.voters..wishes[0].end).map(group_member).collect(),
    );
    let (mut found, mut rosters) =
        (vec![(0, (bounds.begins)(Members { voters, learners, ..Members::default() }))], Vec::new());
    while let Some((wish, members)) = found.get(rosters.len()).cloned() {
        let is_done = members.is_steady() && members.voters.iter().all(|it| wishes[wish].contains(&who(*it)));
        let is_last = is_done && wish + 1 == wishes.len();
        let next_wish = wish + usize::from(is_done && !is_last);
        let wanted = Vec::from_iter(wishes[next_wish].clone().map(group_member));
        let mut next = Vec::new();
        for successor in successors(&members, &wanted, bounds).into_iter().map(|it| (next_wish, it)) {
            let place = found.iter().position(|known| *known == successor).unwrap_or(found.len());
            found.extend((place == found.len()).then_some(successor));
            next.push(u8::try_from(place).unwrap());
        }
        let retired =
            (0..if is_last { count } else { wishes[wish].end }).filter(|it| !wishes[wish].contains(it));
        let is_mapped = is_last || is_done && bounds.sequel == Some(Sequel::SecondMove);
        let counted =
            Members { swap: members.swap.filter(|_| !bounds.has(Flaw::FourVoters)), ..members.clone() };
        let majorities = |members: &Members| {
            (0..1 << count).map(|set| members.has_majority(|it| has(set, who(it)))).collect()
        };
        rosters.push(Roster {
            voters: members.voters.iter().map(|group_member| 1 << who(*group_member)).sum(),
            group_members: members.group_members().map(|group_member| 1 << who(group_member)).sum(),
            is_majority: majorities(&counted),
            is_plain_majority: majorities(&counted.with_demoted(None)),
            next,
            is_last,
            retired: is_mapped.then(|| retired.map(|who| 1 << who).sum()),
            members,
        });
    }
    rosters
}

fn successors(members: &Members, wanted: &[GroupMember], bounds: &Bounds) -> Vec<Members> {
    let sets = || 0..1 << bounds.machines.len();
    let mut all = Vec::new();
    for (following, ready) in sets().flat_map(|following| sets().map(move |ready| (following, ready))) {
        let beliefs = Beliefs {
            is_following: &|group_member| has(following, who(group_member)),
            is_ready: &|group_member| has(following & ready, who(group_member)),
            is_absent: &|it| !has(following, who(it)) && bounds.absent.contains(&who(it)),
            is_present: &|it| has(following, who(it)),
            share_a_machine: &|one, other| bounds.machines[who(one)] == bounds.machines[who(other)],
        };
        let mut for_absence = next_for_absence(members, &beliefs);
        if let Some(nominated) =
            for_absence.as_mut().filter(|it| it.nominee.is_some() && it.nominee == it.demoted)
            && bounds.has(Flaw::PromotesWithoutNomination)
        {
            *nominated = nominated.with_demoted(None);
        }
        for successor in [for_absence, next(members, wanted, &beliefs)] {
            all.extend(successor.filter(|it| !all.contains(it)));
        }
    }
    all
}
