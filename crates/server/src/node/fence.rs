//! What a process says when its node id is another's, and the file that keeps a copied folder from trying again.

use anyhow::{Error, Result, anyhow, bail};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use zonedb_model::NodeId;
use zonedb_node::Fenced;

const FILE: &str = "fenced";
/// How long to wait for an answer at this node's own advertised address, which may drop what comes from inside.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

pub struct Fence {
    node: NodeId,
    folder: PathBuf,
    /// The folder had a node's data when this process started.
    has_data: bool,
}

impl Fence {
    /// Fails if an earlier start found the folder to be a copy of a running node's.
    pub fn check(node: NodeId, folder: PathBuf, has_data: bool) -> Result<Self> {
        Self::refuse_copy(&folder)?;
        Ok(Self { node, folder, has_data })
    }

    /// The same, for a folder that is not about to run.
    pub fn refuse_copy(folder: &Path) -> Result<()> {
        let file = folder.join(FILE);
        if file.exists() {
            bail!(
                "{} says that this folder was started while its node was running in another process, so its \
                 data is out of date. Empty the folder and give this node an --id of its own. Only if the other \
                 process is gone for good, delete that file and start again",
                file.display()
            );
        }
        Ok(())
    }

    /// Fails if the address that this process advertises leads to another with its id. Other nodes could not tell
    /// that from a plain restart.
    pub async fn check_address(&self, config: zonedb_net::Config, address: &str) -> Result<()> {
        match tokio::time::timeout(ANSWER_WITHIN, zonedb_net::has_namesake_at(config, address)).await {
            Ok(true) => Err(self.stop(Fenced::InUse)),
            Ok(false) | Err(_) => Ok(()),
        }
    }

    /// The error to stop with.
    pub fn stop(&self, why: Fenced) -> Error {
        let (node, folder) = (self.node, self.folder.display());
        // A supervisor would otherwise start the copy again and again, until the live node was down for a moment.
        if why == Fenced::InUse && self.has_data {
            let text = format!("Node {node} was running in another process when this folder was started.\n");
            if let Err(error) = fs::write(self.folder.join(FILE), text) {
                tracing::warn!("cannot mark {folder} as a copy: {error}");
            }
        }
        match why {
            Fenced::Superseded => anyhow!(
                "another process has taken over node {node}, so this one has stopped. Keep {folder} until \
                 `zonedb status --check` passes, since a shard may be waiting for it to be adopted. After that, to use this \
                 machine again, empty that folder and give the node an --id of its own"
            ),
            Fenced::InUse => anyhow!(
                "node {node} is running in another process, so this one has stopped. To add a node, give it an \
                 empty --data and an --id of its own. To replace node {node}, stop it first. To run a copy of a \
                 world, use `zonedb restore --from-folders`"
            ),
            Fenced::IdTaken => anyhow!(
                "the default id for this address is {node}, which belongs to a node that has moved away from it. \
                 Empty {folder} and give this node an --id of its own, or give --id {node} to replace that node"
            ),
        }
    }
}
