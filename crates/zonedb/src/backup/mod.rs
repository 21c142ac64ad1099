//! `zonedb backup`, `zonedb restore` and `zonedb export`: sockets, an object store and words for `zonedb_backup`.

mod driver;
pub mod export;
pub mod restore;
mod run;
mod store;
mod verify;

pub use run::publish_status;

use anyhow::{Context, Result, ensure};
use std::time::UNIX_EPOCH;
use zonedb_backup::{Backup, Target};
use zonedb_model::command::Command;
use zonedb_model::{HistoryId, Timestamp};

const LOCATIONS: &str = "\
A LOCATION is a folder, or s3://BUCKET/PREFIX. S3 is set up by the usual variables: AWS_ACCESS_KEY_ID,
AWS_SECRET_ACCESS_KEY and AWS_REGION. For another server set AWS_ENDPOINT, and AWS_ALLOW_HTTP=true if it has no TLS.";

/// The verbs under `zonedb backup`.
#[derive(clap::Subcommand)]
pub enum Verb {
    /// Copy the cluster to a folder or to S3, continuously, until stopped.
    Run(run::Args),
    /// Prove that every moment in a backup can be restored, and list its gaps. It needs no cluster.
    Verify(verify::Args),
}

impl Verb {
    /// Carries the verb out.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Run(args) => run::run(args).await,
            Self::Verify(args) => verify::run(args).await,
        }
    }
}

/// The flags that choose a moment in a backup.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Choosing a moment")]
struct When {
    /// The last moment that is not after this time, in UTC, such as 2027-01-05T09:30:00Z [default: the newest]
    #[arg(long, value_name = "TIME", value_parser = time, requires = "from")]
    at: Option<Timestamp>,
    /// The last moment before this version of the game was published.
    #[arg(long, value_name = "VERSION", conflicts_with = "at", requires = "from")]
    before_publish: Option<u64>,
    /// Refuse a backup of any cluster but the one with this id, which `zonedb status` shows.
    #[arg(long, value_name = "ID", requires = "from")]
    cluster: Option<u64>,
}

impl When {
    fn target(&self) -> Target {
        self.at.map(Target::At).or(self.before_publish.map(Target::BeforeGame)).unwrap_or(Target::Latest)
    }

    fn check_cluster(&self, backup: &Backup) -> Result<()> {
        let found = backup.cluster();
        ensure!(
            self.cluster.is_none_or(|id| HistoryId(id) == found),
            "that backup is of another cluster ({found})"
        );
        Ok(())
    }
}

fn time(text: &str) -> Result<Timestamp> {
    let time = humantime::parse_rfc3339_weak(text).context("write it in UTC, like 2027-01-05T09:30:00Z")?;
    Ok(Timestamp::default() + time.duration_since(UNIX_EPOCH)?)
}

/// The publishes and other commands that the backup at `location` has.
pub async fn stored_commands(location: &str) -> Result<Vec<Command>> {
    let store = store::open(location, false)?;
    Ok(blocking(move || Backup::open(&*store)?.commands()).await?)
}

/// Runs work that blocks, away from the thread that serves sockets.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("work on a backup does not panic")
}
