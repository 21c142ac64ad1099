//! How the cluster's version spreads over links, and which peers it shuts out.
//!
//! A map can be stale, so the version travels ahead of the data instead: a process announces it on each link before it
//! sends anything else there. Whoever gets a new record has therefore learnt its version first, and has closed its links to
//! the peers that could not read it.

use super::{Net, list};
use crate::handshake::Identity;
use crate::link::Link;
use crate::wakeups::LinkId;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::Instant;
use zonedb_format::versions::{ClusterVersion, Unsupported};
use zonedb_format::{Message, Peer};
use zonedb_model::{HistoryId, codec};

/// A peer that finds this release too new may have missed a finalizing, so the others get this long to let it in.
const TOO_NEW_AFTER: Duration = Duration::from_secs(2);

impl Net {
    /// The latest version that the cluster is known to have. No message that has been received is of a later one.
    pub fn cluster_version(&self) -> Option<ClusterVersion> {
        self.identity.versions.cluster
    }

    /// It is set once this process's release is known not to support the cluster's version. The process should then stop.
    pub fn unsupported(&self) -> &Arc<OnceLock<Unsupported>> {
        &self.unsupported
    }

    /// The address of a connected command that would be shut out, and why, if the cluster went to the newest version of this
    /// peer's release.
    pub fn command_older_than(&self, peer: Peer) -> Option<(SocketAddr, Unsupported)> {
        let version = self.links.get(self.routes.get(&peer)?)?.versions?.release.newest;
        let commands = self.links.values().filter(|link| matches!(link.peer, Peer::Operator(_)));
        commands
            .filter_map(|link| link.accepted.zip(link.versions?.release.check(version).err()))
            .find(|(_, why)| why.is_too_old())
    }

    /// From now on no peer is heard, or sent anything, whose release lacks this version.
    pub fn raise_cluster_version(&mut self, version: ClusterVersion) {
        if self.cluster_version() >= Some(version) {
            return;
        }
        self.identity.versions.cluster = Some(version);
        let mut refused = Vec::new();
        for (&id, link) in &mut self.links {
            match link.versions.map(|theirs| self.identity.versions.admit(theirs)) {
                Some(Ok(())) => {
                    announce(&self.identity, link);
                    list(&mut self.to_write, id, link);
                }
                Some(Err(refusal)) => refused.push((id, refusal)),
                None => {}
            }
        }
        refused.into_iter().for_each(|(id, refusal)| self.close(id, &refusal.into()));
    }

    /// The link may have ended just after the announcement.
    pub(super) fn on_announcement(&mut self, id: LinkId, history: HistoryId, version: ClusterVersion) {
        if let Some(Link { history: its_history, versions: Some(versions), .. }) = self.links.get_mut(&id) {
            (*its_history, versions.cluster) = (Some(history), Some(version));
        }
        if self.identity.history == Some(history) {
            self.raise_cluster_version(version);
        }
    }

    /// Only a peer of the same cluster is believed. The network between edges and gateways is of no cluster, so no edge is.
    pub(super) fn learn_cluster_version(&mut self, id: LinkId) {
        if let Some(&Link { history: Some(history), versions: Some(versions), .. }) = self.links.get(&id)
            && let Some(version) = versions.cluster
        {
            self.on_announcement(id, history, version);
        }
    }

    /// A peer that this process has dialled, and that has proved itself, has named a version outside this release's range.
    pub(super) fn on_unsupported(&mut self, why: Unsupported) {
        let is_alone = self.links.values().all(|link| link.stream.is_none());
        if why.is_too_old()
            || is_alone && self.too_new_since.get_or_insert_with(Instant::now).elapsed() >= TOO_NEW_AFTER
        {
            _ = self.unsupported.set(why);
        }
    }
}

pub(super) fn announce(identity: &Identity, link: &mut Link) {
    if let Some((history, version)) = identity.history.zip(identity.versions.cluster) {
        // Unlike other messages, it is not dropped when the queue is full.
        link.outbox.push(|out| codec::append(&Message::ClusterVersion(history, version), out));
    }
}
