//! `--backup`: a backup agent runs beside the workload, and the world is then restored from it onto a new cluster.

use crate::cluster::Cluster;
use crate::host::{self, Process};
use crate::plan::Plan;
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;
use zonedb_operator::{Operator, Status};

const FIRST_MOMENT_WITHIN: Duration = Duration::from_secs(600);

/// A running agent. It shares the bots' cores, as it would have a machine of its own.
pub struct Backup {
    agent: Process,
    zonedb: PathBuf,
    folder: PathBuf,
    started: zonedb_model::Moment,
}

impl Backup {
    /// Returns once the backup has a moment to restore. It is kept with the nodes' data, and removed with that.
    pub async fn start(
        zonedb: &Path,
        folder: &Path,
        cluster: &Cluster,
        operator: &Operator,
        cores: &[usize],
    ) -> Result<Self> {
        let mut agent = cluster.commands.command();
        agent.args(["backup", "run", "--to"]).arg(folder.join("data/backup"));
        let agent = Process::start(agent.stderr(File::create(folder.join("backup.log"))?), cores)?;
        let lacks_moment = |status: &Status| {
            let is_current = status.backup().is_some_and(|report| report.status.is_current());
            (!is_current).then(|| "the backup has nothing to restore".to_owned())
        };
        operator.wait_until(FIRST_MOMENT_WITHIN, lacks_moment).await?;
        Ok(Self { agent, zonedb: zonedb.into(), folder: folder.into(), started: host::now() })
    }

    /// Ends the agent and the cluster, and restores the newest moment onto as many new nodes. Returns a line of figures.
    pub async fn restore(
        self,
        plan: &Plan,
        old: Cluster,
        operator: &Operator,
        cores: &[usize],
    ) -> Result<String> {
        let status = operator
            .status()
            .await?
            .backup()
            .context("the nodes have not heard of the backup")?
            .status
            .clone();
        let usage = host::Usage::of(self.agent.0.id()).context("the backup agent has ended")?;
        let agent_cores = usage.cpu.as_secs_f64() / (host::now() - self.started).as_secs_f64();
        drop((self.agent, old));

        let (backup, folder) = (self.folder.join("data/backup"), self.folder.join("data/restored"));
        std::fs::create_dir_all(&folder)?;
        let mut new = Cluster::start_all(plan, &self.zonedb, &folder, |_| cores.to_vec())?;
        new.wait_listening().await?;
        let mut restore = tokio::process::Command::from(new.commands.command());
        let began = host::now();
        let output = restore.args(["restore", "--from"]).arg(&backup).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "the restore failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(format!(
            "backup: {:.0} MiB stored, {} gaps, {:.1} s behind at the end; the agent used {agent_cores:.3} cores and \
             {:.0} MiB; restored in {:.1} s",
            host::disk_bytes(&backup) as f64 / f64::from(1 << 20),
            status.gap_count,
            status.age.as_secs_f64(),
            usage.peak_memory_bytes as f64 / f64::from(1 << 20),
            (host::now() - began).as_secs_f64()
        ))
    }
}
