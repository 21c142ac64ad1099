//! Every membership that the real `Members::next` can lead to, whatever a writer believes, with its majorities.

use crate::bounds::{Bounds, Flaw};
use zonedb_model::{NodeId, ReplicaId};
use zonedb_node::members::{Beliefs, Members, Seat};

/// A replica, counted from 0. The first three are the founders.
pub type Who = usize;
/// Replicas, as bits.
pub type Set = u8;

pub fn seat(who: Who) -> Seat {
    Seat { replica: ReplicaId(who as u64 + 1), node: NodeId(who as u32) }
}

pub fn who(seat: Seat) -> Who {
    seat.node.0 as Who
}

pub fn has(set: Set, who: Who) -> bool {
    set >> who & 1 == 1
}

pub struct Roster {
    pub members: Members,
    pub voters: Set,
    pub seats: Set,
    /// For each `Set`.
    pub is_majority: Vec<bool>,
    /// The rosters that may be proposed after it.
    pub next: Vec<u8>,
    /// The moves are done.
    pub is_last: bool,
}

/// The first has the founders as voters, and the others as learners.
pub fn rosters(bounds: &Bounds) -> Vec<Roster> {
    let count = bounds.machines.len();
    let (voters, learners) = ((0..3).map(seat).collect(), (3..count).map(seat).collect());
    let wanted = Vec::from_iter((count - 3..count).map(seat));
    let (mut found, mut rosters) = (vec![Members { voters, learners, ..Members::default() }], Vec::new());
    while let Some(members) = found.get(rosters.len()).cloned() {
        let mut next = Vec::new();
        for successor in successors(&members, &wanted, bounds) {
            let place = found.iter().position(|known| *known == successor).unwrap_or(found.len());
            found.extend((place == found.len()).then_some(successor));
            next.push(u8::try_from(place).unwrap());
        }
        let counted =
            Members { swap: members.swap.filter(|_| !bounds.has(Flaw::FourVoters)), ..members.clone() };
        rosters.push(Roster {
            voters: members.voters.iter().map(|seat| 1 << who(*seat)).sum(),
            seats: members.seats().map(|seat| 1 << who(seat)).sum(),
            is_majority: (0..1 << count)
                .map(|set| counted.has_majority(|seat| has(set, who(seat))))
                .collect(),
            next,
            is_last: members.is_steady() && members.voters.iter().all(|seat| wanted.contains(seat)),
            members,
        });
    }
    rosters
}

fn successors(members: &Members, wanted: &[Seat], bounds: &Bounds) -> Vec<Members> {
    let sets = || 0..1 << bounds.machines.len();
    let mut all = Vec::new();
    for (following, ready) in sets().flat_map(|following| sets().map(move |ready| (following, ready))) {
        let beliefs = Beliefs {
            is_following: &|seat| has(following, who(seat)),
            is_ready: &|seat| has(following & ready, who(seat)),
            share_a_machine: &|one, other| bounds.machines[who(one)] == bounds.machines[who(other)],
        };
        all.extend(members.next(wanted, &beliefs).filter(|next| !all.contains(next)));
    }
    all
}
