//! What the map says of whether a group may still be founded.

use crate::host::View;
use crate::log::Log;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::replica::GroupId;
use zonedb_model::ReplicaId;

/// Where a group's first membership is in its log.
pub const FOUNDED_AT: u64 = 1;

/// The other founders that a replica knows to have started.
///
/// A founder that finds its group running cannot tell that from having lost its disk, and is doubted. So a group elects its
/// first leader only once every founder has started.
#[derive(Default)]
pub struct Founding {
    started: Vec<GroupMember>,
}

impl Founding {
    /// `from` has asked for a vote or answered such a request, which it does only once its first entry is durable.
    pub fn hear(&mut self, log: &Log, from: GroupMember) {
        if is_new(log) && !self.started.contains(&from) {
            self.started.push(from);
        }
    }

    pub fn awaits_a_founder(&self, host: &impl View, log: &Log, me: ReplicaId) -> bool {
        let is_excused =
            |it: &GroupMember| it.replica == me || host.is_waived(it.node) || host.is_retired(it.replica);
        is_new(log) && !log.members().voters.iter().all(|it| self.started.contains(it) || is_excused(it))
    }
}

/// A restored log does not count, since its founders do not begin empty.
fn is_new(log: &Log) -> bool {
    log.end().index == FOUNDED_AT && log.settled_members().index == 0
}

/// The first membership, if this replica is in it and the map still names them all.
pub fn founders(host: &impl View, group: GroupId, me: ReplicaId) -> Option<Members> {
    let (count, mut voters) = (u64::from(host.map().world.replicas), host.placement().committed_voters());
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
