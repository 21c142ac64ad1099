//! How a writer changes its group's members, one step at a time. [`zonedb_format::members`] describes the steps.

use zonedb_format::members::{GroupMember, Members, Swap};
use zonedb_model::rare;

/// What a writer believes of its group's replicas.
pub struct Beliefs<'a> {
    /// Entries are flowing to it, however far behind it is.
    pub is_following: &'a dyn Fn(GroupMember) -> bool,
    /// It is nearly level, and has the membership in force.
    pub is_ready: &'a dyn Fn(GroupMember) -> bool,
    /// Its node is down, and has long been so or is in the way of another's restart.
    pub is_absent: &'a dyn Fn(GroupMember) -> bool,
    /// Its node is in touch, however far behind it is.
    pub is_present: &'a dyn Fn(GroupMember) -> bool,
    pub share_a_machine: &'a dyn Fn(GroupMember, GroupMember) -> bool,
}

/// The next step that demotes an absent voter or brings it back, if there is one to take now. The caller sets its index.
pub fn next_for_absence(members: &Members, beliefs: &Beliefs) -> Option<Members> {
    let Beliefs { is_absent, is_present, .. } = *beliefs;
    if members.swap.is_some() || !members.can_demote() {
        return None;
    }
    let Some(demoted) = members.demoted else {
        return members.counted().find(|it| is_absent(*it)).map(|it| members.with_demoted(Some(it)));
    };
    // It need not catch up first. A voter that lags holds nothing up, and until it counts the group cannot lose another.
    match (members.nominee == Some(demoted), is_present(demoted)) {
        (false, true) => Some(members.with_nominee(Some(demoted))),
        (true, true) => Some(members.with_demoted(None)),
        // The others wait for it at a restart for as long as it is the nominee.
        (true, false) => Some(members.with_nominee(None)),
        (false, false) => None,
    }
}

/// The next step from `members` towards `wanted`, if there is one to take now. The caller sets its index.
pub fn next(members: &Members, wanted: &[GroupMember], beliefs: &Beliefs) -> Option<Members> {
    let Beliefs { is_following, is_ready, share_a_machine, .. } = *beliefs;
    if let Some(Swap { old, new }) = members.swap {
        // It is called off if the map has thought again, or if the newcomer has failed and the other has not.
        let worth = |group_member: GroupMember| (is_following(group_member), wanted.contains(&group_member));
        if worth(new) < worth(old) {
            rare!("node: a swap was called off");
            return Some(members.without(new));
        }
        return Some(members.without(old));
    }
    if let Some(unwanted) = members.learners.iter().find(|group_member| !wanted.contains(group_member)) {
        return Some(members.without(*unwanted));
    }
    if let Some(missing) =
        wanted.iter().find(|group_member| members.group_members().all(|member| member != **group_member))
    {
        return Some(members.with_learner(*missing));
    }
    match members.nominee {
        Some(_) if members.nominee == members.demoted => None,
        // If it has restarted it waits for every voter, and a dead one too, for as long as it is the nominee.
        Some(nominee) if !is_following(nominee) => {
            rare!("node: a nomination was withdrawn");
            Some(members.with_nominee(None))
        }
        Some(new) if is_ready(new) => {
            // It replaces a voter on its own machine if there is one, so that no majority counts a machine twice.
            let leaving =
                members.voters.iter().copied().filter(|group_member| !wanted.contains(group_member));
            let old = leaving.min_by_key(|old| (!share_a_machine(*old, new), is_following(*old)))?;
            Some(members.with_swap(Swap { old, new }))
        }
        Some(_) => None,
        None => {
            members.learners.iter().copied().find(|it| is_ready(*it)).map(|it| members.with_nominee(Some(it)))
        }
    }
}
