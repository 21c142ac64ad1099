//! What `zonedb status` says of the cluster's version and of its servers' releases.

use super::LISTED_MAX;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::versions::{ClusterVersion, Release};
use zonedb_operator::Status;

#[derive(Serialize)]
pub struct Versions {
    cluster_version: ClusterVersion,
    /// Oldest first. While the directory is down, only nodes are listed.
    releases: Vec<Servers>,
}

/// The servers that run one release.
#[derive(Serialize)]
struct Servers {
    #[serde(flatten)]
    release: Release,
    servers: BTreeSet<String>,
}

impl Versions {
    pub fn of(status: &Status) -> Self {
        let all = match &status.overview {
            Some(overview) => overview.releases.clone(),
            None => status.reports.values().map(|it| (format!("node {}", it.id), it.release)).collect(),
        };
        let mut releases = BTreeMap::<_, BTreeSet<_>>::new();
        all.into_iter().for_each(|(server, release)| _ = releases.entry(release).or_default().insert(server));
        let releases = releases.into_iter().map(|(release, servers)| Servers { release, servers }).collect();
        Self { cluster_version: status.map.cluster_version, releases }
    }

    pub fn text(&self) -> String {
        let line = |Servers { release, servers }: &Servers| {
            let listed = Vec::from_iter(servers.iter().take(LISTED_MAX).map(String::as_str)).join(", ");
            format!("\n  {release} on {}: {listed}", servers.len())
        };
        let releases = match &self.releases[..] {
            [] => String::new(),
            [Servers { release, .. }] if release.newest > self.cluster_version => {
                format!(" Every server that is heard runs {release}. End the upgrade with `zonedb finalize`.")
            }
            [Servers { release, .. }] => format!(" Every server that is heard runs {release}."),
            several => {
                format!(" The servers' releases differ:{}", String::from_iter(several.iter().map(line)))
            }
        };
        format!("The cluster is at version {}.{releases}", self.cluster_version)
    }
}
