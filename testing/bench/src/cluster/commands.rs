//! Running `zonedb`'s own commands against a cluster, as its operator would.

use super::{Secrets, Topology};
use crate::plan::Plan;
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

#[derive(Clone)]
pub struct Commands {
    zonedb: PathBuf,
    environment: Vec<(&'static str, String)>,
}

impl Commands {
    pub fn new(zonedb: &Path, plan: &Plan, topology: &Topology, secrets: &Secrets) -> Self {
        let mut environment = vec![
            ("ZONEDB_JOIN", topology.node_addresses().join(",")),
            ("ZONEDB_ADMIN_TOKEN", secrets.admin_token.clone()),
            ("NO_COLOR", "1".into()),
        ];
        environment.extend(plan.workload.cluster.tls.then(|| ("ZONEDB_ENCRYPT", "always".into())));
        Self { zonedb: zonedb.into(), environment }
    }

    /// A `zonedb` command that can reach the cluster.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.zonedb);
        command.envs(self.environment.iter().cloned());
        command
    }

    /// Whether `zonedb status --check` passes within `limit`. Its reasons for failing go to the bench's log.
    pub async fn check_passes(&self, limit: Duration) -> Result<bool> {
        let mut check = tokio::process::Command::from(self.command());
        check.args(["status", "--check"]).stdout(Stdio::null()).kill_on_drop(true);
        match tokio::time::timeout(limit, check.status()).await {
            Ok(status) => Ok(status.context("running zonedb status")?.success()),
            Err(_) => Ok(false),
        }
    }
}
