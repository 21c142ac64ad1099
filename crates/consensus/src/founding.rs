//! What the map says of a group's voters, and of whether the group may still be founded.

use crate::host::View;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::replica::GroupId;
use zonedb_model::ReplicaId;

/// The voters of the last membership that the map knows to have committed. The map drops replicas only when it
/// learns of such a commit, and all that it has added since have higher ids.
pub fn mapped_voters(host: &impl View) -> Vec<GroupMember> {
    let placement = host.placement();
    let mut voters: Vec<GroupMember> =
        placement.replicas.iter().chain(&placement.leaving).map(GroupMember::from).collect();
    voters.sort_by_key(|group_member| group_member.replica);
    voters.truncate(host.map().world.replicas.into());
    voters
}

/// The first membership, if this replica is in it and the map still names them all.
pub fn founders(host: &impl View, group: GroupId, me: ReplicaId) -> Option<Members> {
    let (count, mut voters) = (u64::from(host.map().world.replicas), mapped_voters(host));
    // The shared shard is placed afresh, with new ids, if it loses a founder.
    voters.retain(|group_member| group_member.replica.0 <= count || is_shared_shard(host, group));
    let is_founder = voters.iter().any(|group_member| group_member.replica == me);
    (may_be_new(host, group) && is_founder && voters.len() as u64 == count).then_some(Members {
        index: 1,
        voters,
        ..Members::default()
    })
}

/// The directory takes a world's first game only once every shard has had a writer. The same goes for the shared shard and
/// the first game with a shared table.
pub fn may_be_new(host: &impl View, group: GroupId) -> bool {
    if is_shared_shard(host, group) {
        return host.map().game.schema.shared_tables().is_empty();
    }
    match group.shard() {
        Some(_) => host.map().game_version == 0 || host.map().version == 1,
        None => host.map().is_first(),
    }
}

fn is_shared_shard(host: &impl View, group: GroupId) -> bool {
    group.shard() == Some(host.map().world.grid.shared_shard())
}
