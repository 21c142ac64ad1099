//! Whose answers a roll call needs from a group, before the nodes may start a new logical clock.
//!
//! A node that answers has stored the new timeline, and names it in every packet. A writer that hears of it gives up its old
//! clock. So an answer is like the acknowledgement of an entry, and the answers are enough if they could commit one. A replica
//! that then loses its disk hears of the timeline again from the witnesses of its start.
//!
//! It stands apart from the node so that `tests/roll_call.rs` can model-check this very code.

use zonedb_format::map::Placement;
use zonedb_format::members::Members;
use zonedb_format::replication::RollEntry;
use zonedb_model::NodeId;

/// Whether the nodes that have not answered are too few to commit in this group, or to hide a commit.
///
/// `entry_of` gives what a node that `has_answered` has said of its replica. A newcomer may have none yet.
pub fn outvotes_the_silent<'a>(
    placement: &Placement,
    has_answered: impl Fn(NodeId) -> bool,
    entry_of: impl Fn(NodeId) -> Option<&'a RollEntry>,
) -> bool {
    let counts = |node| entry_of(node).is_some_and(|entry| !entry.is_doubted);
    let entries = placement.nodes().filter_map(&entry_of);
    let settled = entries.clone().map(|entry| entry.settled.index).max().unwrap_or(0);
    let mut memberships = entries.flat_map(|entry| entry.proposed.iter().chain([&entry.settled]));
    // The map may know of a move that a disk has forgotten.
    let mapped = Members { voters: placement.committed_voters(), ..Members::default() };
    mapped.has_majority(|voter| counts(voter.node))
        && 2 * most_silent_voters(placement, &mapped, has_answered) < mapped.voters.len()
        && memberships.all(|it| it.index < settled.max(1) || it.has_majority(|member| counts(member.node)))
}

/// How many voters may be silent at any stage of the moves that the map has begun. An unnoticed old disk can hide those stages.
///
/// An empty newcomer's answer is enough here, since it shows that its node will not commit by the old clock.
fn most_silent_voters(
    placement: &Placement,
    mapped: &Members,
    has_answered: impl Fn(NodeId) -> bool,
) -> usize {
    let stays = |node: &NodeId| {
        placement.replicas.iter().any(|it| it.1 == *node) && mapped.voters.iter().any(|it| it.node == *node)
    };
    let changing_seats = mapped.voters.len() - placement.nodes().filter(stays).count();
    let silent = placement.nodes().filter(|node| !has_answered(*node));
    silent.clone().filter(stays).count() + silent.filter(|node| !stays(node)).count().min(changing_seats)
}
