//! Backup, restore and export, through the `zonedb` command.

mod destroying;
mod edits;
pub mod files;
mod from_folders;
mod games;
mod history;
mod identities;
mod looking_back;
mod lost_site;
mod migrations;
mod mishaps;
mod moving;
mod omissions;
mod operating;
mod phases;
mod relatives;
mod reloading;
mod rooms;
mod undoing;
mod warehouse;
mod warehouse_publishes;

use crate::harness::{ADMIN_TOKEN, Cluster, PATIENCE, Port, Process, Shape, eventually, zonedb};
use serde_json::Value as Json;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::UNIX_EPOCH;
use tempfile::TempDir;
use zonedb_model::Timestamp;

const S3_KEY: &str = "a-test-key";

pub fn now() -> Timestamp {
    Timestamp::default() + UNIX_EPOCH.elapsed().unwrap()
}

fn parse_time(text: &Json) -> Timestamp {
    let time = humantime::parse_rfc3339(text.as_str().unwrap()).unwrap();
    Timestamp::default() + time.duration_since(UNIX_EPOCH).unwrap()
}

pub fn stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub fn stderr_of_failure(output: Output) -> String {
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}

/// A place for a backup, which outlives the clusters of a test.
pub struct Store {
    folder: TempDir,
    pub location: String,
    environment: Vec<(&'static str, PathBuf)>,
    s3: Option<(Child, Port)>,
}

impl Store {
    pub fn in_folder() -> Self {
        let folder = tempfile::Builder::new().prefix("zonedb-backup-").tempdir().unwrap();
        let location = folder.path().join("backup").display().to_string();
        Self { folder, location, environment: Vec::new(), s3: None }
    }

    /// In a bucket of a real S3 server, which `./test` installs.
    async fn in_s3() -> Self {
        let (mut store, port) = (Self::in_folder(), Port::reserve());
        std::fs::create_dir(store.folder.path().join("worlds")).unwrap();
        let installed = Path::new(env!("CARGO_BIN_EXE_zonedb")).with_file_name("../tools/bin/s3s-fs");
        let mut server = Command::new(if installed.exists() { installed } else { "s3s-fs".into() });
        server.args(["--host", "127.0.0.1", "--port", &port.address.port().to_string()]);
        server.args(["--access-key", S3_KEY, "--secret-key", S3_KEY]).arg(store.folder.path());
        let server = server.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        let (server, address) = (server.expect("s3s-fs is installed, as ./test does"), port.address);
        store.s3 = Some((server, port));
        store.location = "s3://worlds/driftmere/live".into();
        store.environment = vec![
            ("AWS_ENDPOINT", format!("http://{address}").into()),
            ("AWS_ALLOW_HTTP", "true".into()),
            // As in the container image, the system trusts no authority.
            ("SSL_CERT_FILE", "/dev/null".into()),
            ("SSL_CERT_DIR", store.folder.path().join("no-certificates")),
            ("AWS_ACCESS_KEY_ID", S3_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", S3_KEY.into()),
        ];
        eventually("the S3 server", async || std::net::TcpStream::connect(address).ok()).await;
        store
    }

    /// The folders of the timelines, in a store that is a folder.
    fn timelines(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(&self.location).unwrap().map(|entry| entry.unwrap().path());
        entries.filter(|path| path.join("lineage").exists()).collect()
    }

    /// An agent that backs the cluster up to this store, five times a second. It is not started.
    pub fn agent(&self, cluster: &Cluster) -> Process {
        let name = format!("agent-{}", zonedb_net::random());
        let mut agent = Process::new("backup", name, self.folder.path());
        agent.args = ["backup", "run", "--testing"].map(String::from).into();
        agent.environment.clone_from(&self.environment);
        agent.set("--metrics", agent.http);
        agent.set("--join", cluster.join());
        agent.set("--admin-token", ADMIN_TOKEN);
        agent.set("--to", &self.location);
        agent.set("--interval", "200ms");
        agent
    }

    /// Runs a verb that reads this store, and that may use the cluster.
    pub async fn cli(&self, cluster: Option<&Cluster>, args: &[&str]) -> Output {
        let mut command = tokio::process::Command::from(zonedb());
        command.args(args).args(["--from", &self.location]).envs(self.environment.iter().cloned());
        command.envs(cluster.map(|it| ("ZONEDB_JOIN", it.join()))).env("ZONEDB_ADMIN_TOKEN", ADMIN_TOKEN);
        tokio::time::timeout(PATIENCE, command.kill_on_drop(true).output()).await.expect("it ends").unwrap()
    }

    async fn verify(&self) -> Json {
        let verified = stdout(self.cli(None, &["backup", "verify", "--json"]).await);
        let verified: Json = serde_json::from_str(&verified).unwrap();
        assert_eq!(verified["warnings"], serde_json::json!([]));
        verified
    }

    /// A new cluster, with what `zonedb restore` printed.
    async fn restore(&self, shape: Shape, flags: &[&str]) -> (Cluster, Json) {
        let cluster = Cluster::unfounded(shape);
        let output = self.cli(Some(&cluster), &[&["restore", "--json"], flags].concat()).await;
        (cluster, serde_json::from_str(&stdout(output)).unwrap())
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        if let Some((server, _)) = &mut self.s3 {
            _ = server.kill();
            _ = server.wait();
        }
    }
}

/// Waits until the cluster says that a moment after `time` can be restored, and returns that moment.
pub async fn backed_up_past(cluster: &Cluster, time: Timestamp) -> Timestamp {
    let newest = async || cluster.operator.status().await.ok()?.backup()?.status.newest;
    eventually("the backup to catch up", async || newest().await.filter(|newest| *newest > time)).await
}
