//! `zonedb backup`, `zonedb restore` and `zonedb export`: sockets, an object store and words for `zonedb_backup`.

mod driver;
pub mod export;
pub(crate) mod export_folder;
pub(crate) mod export_holdings;
mod prune;
pub mod restore;
mod run;
mod salvage;
pub(crate) mod store;
pub(crate) mod vacancy;
mod verify;
mod witness;

use anyhow::{Context, Result, ensure};
use std::time::UNIX_EPOCH;
use zonedb_backup::{Location, Restored, Store, Target};
use zonedb_format::command::Command;
use zonedb_model::{HistoryId, TimelineId, Timestamp};
use zonedb_server::access::Access;

const LOCATIONS: &str = "\
A LOCATION is a folder, or s3://BUCKET/PREFIX. S3 is set up by the usual variables: AWS_ACCESS_KEY_ID,
AWS_SECRET_ACCESS_KEY and AWS_REGION. For another server set AWS_ENDPOINT, and AWS_ALLOW_HTTP=true if it has no TLS.
A request may stall for AWS_TIMEOUT, which is 30s by default. An upload that takes longer is made again with twice the time,
up to a second more for each 16 KiB that it carries.
A folder's file system must have hard links.";

/// The verbs under `zonedb backup`.
#[derive(clap::Subcommand)]
pub enum Verb {
    /// Copy the cluster to a folder or to S3, continuously, until stopped.
    Run(run::Args),
    /// Prove that every moment in a backup can be restored, and list its gaps. It needs no cluster.
    Verify(verify::Args),
    /// Show what a backup holds beyond its retention, as after a restart of all nodes. With --delete, delete that.
    Prune(prune::Args),
}

impl Verb {
    /// Carries the verb out.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Run(args) => run::run(args).await,
            Self::Verify(args) => verify::run(args).await,
            Self::Prune(args) => prune::run(args).await,
        }
    }
}

/// The flags that choose what `export` and `sql` read.
#[derive(clap::Args)]
pub(crate) struct Input {
    /// The tables to write, separated by commas [default: all]
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    pub tables: Vec<String>,
    /// Read the backup in this folder or s3:// URL, and not the running cluster.
    #[arg(long, value_name = "LOCATION")]
    pub from: Option<String>,
    #[command(flatten)]
    pub when: When,
    #[command(flatten)]
    pub access: Access,
}

/// The flags that choose a moment in a backup.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Choosing a moment")]
pub(crate) struct When {
    /// The last moment that is not after this time, such as 2027-01-05T09:30:00Z. It is in UTC unless it ends in an
    /// offset such as +02:00 [default: the newest]
    #[arg(long, value_name = "TIME", value_parser = time, requires = "from")]
    at: Option<Timestamp>,
    /// The last moment before this version of the game was published.
    #[arg(long, value_name = "VERSION", conflicts_with = "at", requires = "from")]
    before_publish: Option<u64>,
    /// Take the newest play although the backup lacks transactions that other shards had seen of a shard without a writer.
    /// The cut is mended, and warnings say what was wrong.
    #[arg(long, conflicts_with_all = ["at", "before_publish"], requires = "from")]
    mend: bool,
    /// Refuse a backup of any cluster but the one with this id, which `zonedb status` shows.
    #[arg(long, value_name = "ID", requires = "from")]
    cluster: Option<u64>,
    #[command(flatten)]
    timeline: Timeline,
}

/// The flag that chooses among the histories in a backup.
#[derive(Clone, Copy, clap::Args)]
pub struct Timeline {
    /// Read this timeline, and the earlier ones that it continues. It is needed only if the backup's history forks, and
    /// the error then lists them.
    #[arg(long, value_name = "ID", requires = "from")]
    timeline: Option<u64>,
}

impl Timeline {
    pub(crate) fn open(self, store: &dyn Store) -> zonedb_backup::Result<Location<'_>> {
        Location::open(store, self.timeline.map(TimelineId))
    }
}

impl When {
    fn target(&self) -> Target {
        let newest = if self.mend { Target::Mended } else { Target::Latest };
        self.at.map(Target::At).or(self.before_publish.map(Target::BeforeGame)).unwrap_or(newest)
    }

    fn open<'a>(&self, store: &'a dyn Store) -> Result<Location<'a>> {
        let backup = self.timeline.open(store)?;
        let found = backup.cluster();
        ensure!(
            self.cluster.is_none_or(|id| HistoryId(id) == found),
            "that backup is of another cluster ({found})"
        );
        Ok(backup)
    }
}

/// Reads a time in RFC 3339 form. One without an offset is in UTC.
pub(crate) fn time(text: &str) -> Result<Timestamp> {
    const ADVICE: &str = "write it like 2027-01-05T09:30:00Z or 2027-01-05T11:30:00+02:00";
    const DATE_BYTES: usize = "2027-01-05T".len();
    let ends_clock = |(at, char): &(usize, char)| *at >= DATE_BYTES && !matches!(char, '0'..='9' | ':' | '.');
    let (local, zone) = text.split_at(text.char_indices().find(ends_clock).map_or(text.len(), |(at, _)| at));
    let local = humantime::parse_rfc3339_weak(local).context(ADVICE)?;
    let offset = || {
        let on_first_day = humantime::parse_rfc3339(&format!("1970-01-01T{}:00Z", &zone[1..])).ok()?;
        on_first_day.duration_since(UNIX_EPOCH).ok().filter(|_| zone.len() == "+02:00".len())
    };
    let time = match zone.chars().next() {
        _ if zone.is_empty() || zone == "Z" => Some(local),
        Some('+') => offset().map(|offset| local - offset),
        Some('-') => offset().map(|offset| local + offset),
        _ => None,
    };
    Ok(Timestamp::default() + time.context(ADVICE)?.duration_since(UNIX_EPOCH)?)
}

/// The publishes and other commands that the backup at `location` has.
pub async fn stored_commands(location: &str, timeline: Timeline) -> Result<Vec<Command>> {
    let store = store::open(location, false)?;
    Ok(blocking(move || timeline.open(&*store)?.commands()).await?)
}

/// The world at a moment in the backup at `location`.
pub(crate) async fn stored_world(location: &str, when: When) -> Result<Restored> {
    let store = store::open(location, false)?;
    blocking(move || Ok(when.open(&*store)?.restore(when.target())?)).await
}

/// Runs work that blocks, away from the thread that serves sockets.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("work on a backup does not panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_in_its_own_zone() {
        let utc = time("2027-01-05T10:45:37.742Z").unwrap();
        for same in [
            "2027-01-05T12:45:37.742+02:00",
            "2027-01-05 05:15:37.742000000-05:30",
            "2027-01-05 10:45:37.742",
        ] {
            assert_eq!(time(same).unwrap(), utc, "{same}");
        }
        assert_eq!(time("2027-01-05T12:45:37+02:00").unwrap(), time("2027-01-05T10:45:37Z").unwrap());
        for zone in ["+02", "+0200", "+2:00", "+24:00", "+02:60", "+02:00Z", "Z+02:00", " CET", "+-2:00", "é"]
        {
            assert!(time(&format!("2027-01-05T12:45:37.742{zone}")).is_err(), "{zone}");
        }
    }
}
