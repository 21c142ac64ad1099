//! Where `zonedb dev` records the ids of its processes, so that its console can kill a node.

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::path::{Path, PathBuf};
use zonedb_model::NodeId;

pub fn node_name(id: u32) -> String {
    format!("node-{id}")
}

pub fn pid_file(data: &Path, name: &str) -> PathBuf {
    data.join(format!("{name}.pid"))
}

/// For the console's button. The node is started again like any that dies.
pub fn kill_node(data: &Path, node: NodeId) -> Result<()> {
    let pid =
        std::fs::read_to_string(pid_file(data, &node_name(node.0))).ok().and_then(|pid| pid.parse().ok());
    let pid = pid.filter(|pid| *pid > 1).with_context(|| format!("node {node} is not running"))?;
    Ok(kill(Pid::from_raw(pid), Signal::SIGKILL)?)
}
