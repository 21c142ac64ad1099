//! Which machines' clocks judge a node's.

use std::collections::BTreeSet;
use zonedb_format::map::Map;
use zonedb_model::NodeId;

/// A jury is filled up to so many machines, if there are as many. Those that share a group with the node all sit.
const GROUP_MEMBERS: usize = 9;

/// A machine. It has one vote, however many nodes it has.
pub struct Juror {
    pub machine: String,
    /// Those of its nodes that hold replicas. Any other may be gone for good.
    pub nodes: Vec<NodeId>,
}

pub fn sits(jurors: &[Juror], node: NodeId) -> bool {
    jurors.iter().any(|juror| juror.nodes.contains(&node))
}

/// The jury of the node `me`, but for its own machine.
pub fn group_member(map: &Map, me: NodeId, own_machine: &str, waived: &BTreeSet<NodeId>) -> Vec<Juror> {
    let (mut holders, mut partners) = (BTreeSet::new(), BTreeSet::new());
    for (_, placement) in map.groups() {
        holders.extend(placement.nodes());
        if placement.nodes().any(|node| node == me) {
            partners.extend(placement.nodes());
        }
    }
    holders.retain(|node| *node != me && !waived.contains(node));

    let mut machines = Vec::<Juror>::new();
    for (node, member) in
        map.nodes.iter().filter(|(node, it)| holders.contains(node) && it.machine != own_machine)
    {
        match machines.iter_mut().find(|juror| juror.machine == member.machine) {
            Some(juror) => juror.nodes.push(*node),
            None => machines.push(Juror { machine: member.machine.clone(), nodes: vec![*node] }),
        }
    }
    let (mut jurors, others): (Vec<_>, Vec<_>) =
        machines.into_iter().partition(|juror| juror.nodes.iter().any(|node| partners.contains(node)));
    let vacant = (GROUP_MEMBERS - 1).saturating_sub(jurors.len());
    jurors.extend(others.into_iter().take(vacant));
    jurors
}
