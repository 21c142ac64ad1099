//! Ending an upgrade.
//!
//! The directory knows the servers' releases from their reports. A backup agent that stands by reports nothing, but it keeps
//! its connections, so the nodes know its release.

use crate::orders::{ANSWER_WITHIN, failure};
use crate::{Error, Operator, PATIENCE, Result, Status};
use zonedb_format::operator::{DirectoryOrder, Order, Response};
use zonedb_format::versions::{ClusterVersion, Release};

impl Operator {
    /// Raises the cluster's version for good. It fails, and changes nothing, unless every server and every connected command
    /// supports that version.
    pub async fn finalize(&self, version: ClusterVersion) -> Result<()> {
        if let Some(command) = self.outdated_command().await? {
            let all = [self.outdated_servers(version).await, vec![command]].concat();
            return Err(Error::Failed(all.join("\n")));
        }
        match self.direct(DirectoryOrder::Finalize(version)).await? {
            Response::Done { .. } => Ok(()),
            other => Err(failure(other)),
        }
    }

    /// Finalizing the present version changes nothing, on a node of any release.
    async fn outdated_command(&self) -> Result<Option<String>> {
        let map = self.map().await?;
        let order = Order::Directory(DirectoryOrder::Finalize(map.cluster_version));
        let answers =
            self.order_each(map.nodes.keys().map(|node| (*node, order.clone())), ANSWER_WITHIN).await;
        Ok(answers.into_iter().find_map(|(node, answer)| match answer? {
            Response::Failed(why) => Some(format!(
                "on the backup agent, a standby or another command that is connected to node {node} {why}"
            )),
            _ => None,
        }))
    }

    /// A new writer of the directory has yet to hear the servers, so this waits for every gateway and running node.
    async fn outdated_servers(&self, version: ClusterVersion) -> Vec<String> {
        let unheard = |status: &Status| {
            let nodes = status.reports.keys().filter_map(|node| Some(&status.map.nodes.get(node)?.address));
            let mut addresses = status.map.gateways.values().map(|gateway| &gateway.url).chain(nodes);
            addresses.find(|it| releases(status).all(|(name, _)| !name.ends_with(*it))).cloned()
        };
        let status = self.wait_until(PATIENCE, unheard).await;
        let refusal = |(name, release): &(String, Release)| {
            Some(format!("on {name}, {}", release.check(version).err()?))
        };
        status.iter().flat_map(releases).filter_map(refusal).collect()
    }
}

fn releases(status: &Status) -> impl Iterator<Item = &(String, Release)> {
    status.overview.iter().flat_map(|overview| &overview.releases)
}
