//! Whose answers a roll call needs from a group, before the nodes may start a new logical clock.
//!
//! A node that answers has stored the new timeline, and names it in every packet. A writer that hears of it gives up its old
//! clock. So an answer is like the acknowledgement of an entry, and the answers are enough if they could commit one. A replica
//! that then loses its disk hears of the timeline again from the witnesses of its start.
//!
//! It stands apart from the node so that `tests/roll_call.rs` can model-check this very code.

use zonedb_format::map::Placement;
use zonedb_format::replication::RollEntry;
use zonedb_model::NodeId;

/// Whether the nodes that have not answered are too few to commit in this group, or to hide a commit.
///
/// `entry_of` gives what a node has said of its replica.
pub fn outvotes_the_silent<'a>(
    placement: &Placement,
    entry_of: impl Fn(NodeId) -> Option<&'a RollEntry>,
) -> bool {
    let counts = |node| entry_of(node).is_some_and(|entry| !entry.is_doubted);
    let entries = placement.nodes().filter_map(&entry_of);
    let settled = entries.clone().map(|entry| entry.settled.index).max().unwrap_or(0);
    let mut memberships = entries.flat_map(|entry| entry.proposed.iter().chain([&entry.settled]));
    // The map may know of a move that a disk has forgotten.
    2 * placement.replicas.iter().filter(|(_, node)| counts(*node)).count() > placement.replicas.len()
        && memberships.all(|it| it.index < settled.max(1) || it.has_majority(|member| counts(member.node)))
}
