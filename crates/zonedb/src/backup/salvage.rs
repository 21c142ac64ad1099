//! `zonedb restore --from-folders`: rebuilds a world from the data folders of its stopped nodes.

use anyhow::{Result, anyhow, ensure};
use std::path::PathBuf;
use std::time::UNIX_EPOCH;
use zonedb_backup::Restored;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{ShardId, Timestamp};
use zonedb_node::salvage::{Salvage, Salvaged};
use zonedb_storage::Remains;

/// Reads one folder at a time, and changes none. The shards in `empty` have no copy, and begin with nothing.
pub fn rebuild(folders: &[PathBuf], empty: &[ShardId]) -> Result<Restored> {
    let (mut salvage, mut first, mut latest) = (Salvage::default(), None, ClusterVersion::FIRST);
    for folder in folders {
        let name = folder.display().to_string();
        let Remains { node, cluster, cluster_version, recovered, damage } = Remains::read(folder)?;
        latest = latest.max(cluster_version);
        if let Some(cluster) = cluster {
            let (known, other) = first.get_or_insert((cluster, name.clone()));
            ensure!(cluster == *known, "{name} is of cluster {cluster}, but {other} is of cluster {known}");
        }
        if let Some(why) = &damage {
            eprintln!("warning: the log in {name} is damaged: {why}");
        }
        salvage.add(&name, node, recovered, damage.is_none()).map_err(|why| anyhow!(why))?;
    }
    let Salvaged { mut map, shards, warnings } = salvage.finish(empty).map_err(|why| anyhow!(why))?;
    map.cluster_version = latest.max(map.cluster_version);
    Ok(Restored::salvaged(&map, shards, Timestamp::default() + UNIX_EPOCH.elapsed()?, warnings))
}
