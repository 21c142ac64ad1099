//! How a node exchanges versions of disks with its peers, and doubts its replicas by them. `trust.rs` has the rules.

use super::Node;
use crate::context::NodeContext;
use crate::replicas::Replicas;
use std::collections::BTreeMap;
use zonedb_format::doubt::Doubt;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{DiskVersion, Header, Item, Versions};
use zonedb_model::{NodeId, rare};

/// The parts of a node that judging disks needs.
pub(super) struct DiskJudge<'a> {
    pub context: &'a mut NodeContext,
    pub replicas: &'a mut Replicas,
}

impl Node {
    pub(super) fn disk_judge(&mut self) -> DiskJudge<'_> {
        DiskJudge { context: &mut self.context, replicas: &mut self.replicas }
    }
}

impl DiskJudge<'_> {
    /// At every tick, while the node holds its id and has not stopped.
    pub(super) fn tick(&mut self) {
        let node = &mut *self.context;
        node.trust.check.unanswered.retain(|other| {
            node.peers.share_with(*other);
            node.peers.is_up(*other)
        });
        let logs = self.replicas.iter().map(|replica| replica.consensus.log_view());
        node.trust.tick(node.now, node.peers.badge.incarnation, logs, &mut node.writes);
        if let Some(version) = node.trust.take_stand_in_version(&node.writes) {
            self.tell_where_caught_up(version);
        }
    }

    fn tell_where_caught_up(&mut self, version: DiskVersion) {
        let mut shared = BTreeMap::<NodeId, Vec<GroupId>>::new();
        for (group, placement) in self.context.map().groups() {
            if self.replicas.get(group.into()).is_some_and(|it| it.consensus.log_view().is_sound) {
                placement.nodes().for_each(|peer| shared.entry(peer).or_default().push(group.into()));
            }
        }
        shared.remove(&self.context.me());
        shared
            .into_iter()
            .for_each(|(peer, groups)| self.context.post(peer, Item::CaughtUp(version, groups)));
    }

    /// Any node may have heard of a later state of this disk, whether or not it shares a group with this one now.
    pub(super) fn ask_all_about_disk(&mut self) {
        let me = self.context.me();
        let nodes = self.context.atlas.map().into_iter().flat_map(|map| map.nodes.keys().copied());
        self.context.trust.check.ask(nodes.filter(|other| *other != me));
    }

    /// Call it once the replicas have been recovered. The doubt is stored in the same write as the new address.
    pub(super) fn doubt_moved_disk(&mut self) {
        if std::mem::take(&mut self.context.trust.record.has_moved) {
            self.doubt_disk(Doubt::Moved, None);
            self.context.trust.store(&mut self.context.writes);
        }
    }

    /// Takes the versions in a peer's header, and returns those to send back.
    pub(super) fn exchange_versions(&mut self, from: NodeId, header: &Header) -> Versions {
        self.context.trust.keep_whole_version(from, header.versions.own);
        let (answer, doubt) = self.context.trust.exchange(from, header.versions, &mut self.context.writes);
        // One that hears nothing from this node would never answer it, and so stays named.
        if header.versions.heard.is_some() && self.context.peers.hears_me(from, header) {
            self.context.named.remove(&from);
            // A newer map may name more nodes to ask.
            if header.map_version <= self.context.atlas.version() {
                self.context.trust.check.unanswered.remove(&from);
            }
        }
        doubt.into_iter().for_each(|(doubt, lost)| self.doubt_disk(doubt, Some(lost)));
        answer
    }

    /// Before the answer to an inquiry, which may come from an adopted folder that is older than these versions.
    pub(super) fn tell_of_later_disks(&mut self, asker: NodeId, group: GroupId) {
        if let Some(version) = self.context.trust.caught_up_as(asker, group) {
            self.context.post(asker, Item::CaughtUpHeard(version, group));
        }
        if let Some(&version) = self.context.trust.heard_whole.get(&asker) {
            self.context.post(asker, Item::WholeDiskHeard(version));
        }
    }

    pub(super) fn on_whole_disk_heard(&mut self, version: DiskVersion) {
        let doubt = self.context.trust.weigh(version, &mut self.context.writes);
        doubt.into_iter().for_each(|doubt| self.doubt_disk(doubt, Some(version)));
    }

    pub(super) fn on_caught_up_heard(&mut self, version: DiskVersion, group: GroupId) {
        if self.context.trust.has_missed(version)
            && let Some(replica) = self.replicas.touch(group)
        {
            replica.doubt(self.context, Doubt::RolledBack, Some(version));
        }
    }

    fn doubt_disk(&mut self, doubt: Doubt, lost: Option<DiskVersion>) {
        rare!("node: a disk was doubted");
        tracing::info!(
            "this node's folder {doubt}: its replicas count for nothing until they have caught up"
        );
        self.replicas.iter_mut().for_each(|replica| replica.doubt(self.context, doubt, lost));
        self.replicas.rouse_all(self.context.now);
    }
}
