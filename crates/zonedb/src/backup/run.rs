//! `zonedb backup run`: keeps an agent going, deletes what has expired, and serves metrics.

use super::driver::Driver;
use super::{LOCATIONS, blocking, store};
use crate::access::{Access, fingerprint};
use crate::monitor::Monitor;
use crate::secrets::Uses;
use crate::signals::Stop;
use anyhow::{Context, Result, ensure};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};
use zonedb_backup::{Backup, Error, Inspection, Legacy, Origin, Settings, Store};
use zonedb_model::backup::BackupStatus;
use zonedb_model::fencing::Branch;
use zonedb_model::map::Map;
use zonedb_operator::Operator;

const AGE: &str = "backup_age_seconds";
const RETRY_AFTER: Duration = Duration::from_secs(1);
const METRICS_EVERY: Duration = Duration::from_millis(250);
/// The longest time between two looks at what the store holds.
const UPKEEP_EVERY: Duration = Duration::from_secs(60);
/// An agent that has lost a race takes over once the other has stored nothing for this many intervals.
const STANDBY_INTERVALS: u32 = 4;

/// What outlasts each agent of this process: the origin that it last recorded, and what it has found in the store.
type Memory = Arc<Mutex<(Option<Origin>, Inspection)>>;

#[derive(clap::Args)]
#[command(after_help = LOCATIONS)]
pub struct Args {
    /// Where to keep the backup. It must be empty, or hold a backup of this cluster.
    #[arg(long, env = "ZONEDB_BACKUP", value_name = "LOCATION")]
    to: String,
    /// How far back it must be possible to restore. Gaps do not count.
    #[arg(long, default_value = "7d", value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Duration,
    /// The time between the moments that can be restored.
    #[arg(long, default_value = "1s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// The longest time between snapshots of all shards. A busy world has them sooner, to keep a restore short.
    #[arg(long, default_value = "1h", value_name = "DURATION", value_parser = humantime::parse_duration)]
    snapshot_every: Duration,
    /// How much to hold in memory while the store is slow or absent.
    #[arg(long, default_value = "1024", value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    buffer: u32,
    /// Where to serve /metrics, /health and /ready.
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    // It keeps a test that crashes from leaving an agent behind. It is off because a service's standard input is
    // closed, which would end the agent. Turn it on only in tests and benchmarks. No gain was measured. See
    // journal/test-switches.md.
    /// Exit when standard input ends. Never for a real cluster.
    #[arg(long)]
    testing: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let (store, mut stop, monitor) = (store::open(&args.to, true)?, Stop::watch()?, Monitor::default());
    args.access.secrets_file.follow(monitor.clone(), Uses::ClusterSecrets, |_| Ok(()))?;
    let _switches = crate::switches::Switches::new(args.testing);
    if let Some(address) = args.metrics {
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener =
            listener.with_context(|| format!("cannot listen on {address}, so choose another --metrics"))?;
        tokio::spawn(axum::serve(listener, monitor.routes()).into_future());
    }
    tokio::select! {
        result = keep_going(&args, store, &monitor) => result,
        () = stop.requested() => Ok(()),
    }
}

/// Starts one agent after another. It ends only on an error that waiting cannot cure.
async fn keep_going(args: &Args, store: Arc<dyn Store>, monitor: &Monitor) -> Result<()> {
    let operator = crate::operate::operator(&args.access)?;
    let settings = Settings {
        location: Some(args.to.clone()),
        interval: args.interval,
        snapshot_every: args.snapshot_every,
        keep: args.keep,
        buffer_bytes: (args.buffer as usize) << 20,
        ..Settings::default()
    };
    let (memory, mut follower) = (Memory::default(), JoinSet::new());
    let mut legacy = Legacy::default();
    follower.spawn(follow_nodes(operator.clone()));
    loop {
        let look = async {
            let map = operator.map().await?;
            Ok((operator.branch(&map).await?, Arc::unwrap_or_clone(map)))
        };
        let (branch, map) = match while_waiting(monitor, "looking for the cluster", look).await {
            Ok(found) => found,
            Err(error @ zonedb_operator::Error::Refused(_)) => return Err(error.into()),
            Err(error) => {
                tracing::warn!("{error}");
                sleep(RETRY_AFTER).await;
                continue;
            }
        };
        let retention = map.world.retention + zonedb_model::feed::RETENTION_SLACK;
        ensure!(
            (Duration::from_millis(10)..=retention / 2).contains(&args.interval),
            "--interval must be from 10 ms to {:?}, which is half of the time for which nodes keep their logs",
            retention / 2
        );
        let (opened, world, origin) = (store.clone(), map.world.clone(), origin(&args.access, &map, branch));
        let remembered = memory.clone();
        let resume = move || {
            let (claimed, inspection) = &mut *remembered.lock().expect("no holder of this lock panics");
            Backup::check_location(&*opened)?;
            let from = Backup::resume_after(&*opened, &world, inspection)?;
            Backup::open(&*opened)?.claim(&origin, claimed).map(|()| from)
        };
        let resumed = while_waiting(monitor, "opening the store", blocking(resume));
        let ended = match resumed.await {
            Ok(from) => {
                tracing::info!(cluster = %map.world.history, "backing up to {}", args.to);
                let mut driver = Driver::new(&args.access, store.clone(), settings.clone(), map, from);
                driver.agent.succeed(legacy);
                let ended = drive(&mut driver, branch, store.clone(), memory.clone(), args, monitor).await;
                legacy = driver.agent.legacy();
                ended
            }
            Err(error) => Err(error),
        };
        match ended {
            Ok(()) => {
                tracing::error!("part of the backup is damaged or has gone from the store: starting over")
            }
            Err(error @ Error::Superseded) => {
                tracing::warn!("{error}: standing by until it stops");
                let span = STANDBY_INTERVALS * args.interval.max(RETRY_AFTER);
                while_waiting(monitor, "standing by for another agent", stand_by(&store, span)).await;
                continue;
            }
            Err(error @ Error::Store(_)) => tracing::warn!("{error}"),
            Err(error) => return Err(error).with_context(|| format!("cannot back up to {}", args.to)),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Keeps the operator's map up to date. By the time that the next agent starts, the nodes that it first met may all have gone.
async fn follow_nodes(operator: Operator) {
    let mut known = Vec::new();
    loop {
        sleep(RETRY_AFTER).await;
        let Ok(map) = operator.map().await else { continue };
        let addresses = Vec::from_iter(map.nodes.values().map(|member| member.address.clone()));
        if addresses != known {
            tracing::info!("the cluster's nodes are at {}", addresses.join(", "));
            known = addresses;
        }
    }
}

fn origin(access: &Access, map: &Map, branch: Branch) -> Origin {
    // A cluster without a token takes the empty one.
    let tokens = Some(access.admin_tokens()).filter(|it| !it.is_empty()).unwrap_or(vec![String::new()]);
    let purpose = format!("zonedb backup of {}", map.world.history);
    Origin {
        tokens: tokens.iter().map(|token| fingerprint(token, &purpose)).collect(),
        nodes: map.nodes.values().map(|member| member.address.clone()).collect(),
        branch,
    }
}

/// Keeps the process healthy, and not ready, until `work` is done. It does not know the backup's age meanwhile.
async fn while_waiting<T>(monitor: &Monitor, why: &'static str, work: impl Future<Output = T>) -> T {
    monitor.forget_gauge(AGE);
    let (mut work, mut ticks) = (std::pin::pin!(work), interval(METRICS_EVERY));
    loop {
        tokio::select! {
            result = &mut work => return result,
            _ = ticks.tick() => monitor.set_ready(Err(why)),
        }
    }
}

/// Returns once the backup has not grown for `span`.
async fn stand_by(store: &Arc<dyn Store>, span: Duration) {
    let (mut before, mut since) = (None, Instant::now());
    loop {
        let store = store.clone();
        let last = blocking(move || Backup::open(&*store).ok()?.last_segment()).await;
        if before.replace(last) != Some(last) {
            since = Instant::now();
        } else if since.elapsed() >= span {
            return;
        }
        sleep(span / STANDBY_INTERVALS).await;
    }
}

/// Returns `Ok` if the store has lost something on which new restore points rest.
async fn drive(
    driver: &mut Driver,
    branch: Branch,
    store: Arc<dyn Store>,
    memory: Memory,
    args: &Args,
    monitor: &Monitor,
) -> Result<(), Error> {
    let (origins, latest) = watch::channel(origin(&args.access, driver.agent.map(), branch));
    let (mut upkeep, mut ticks) =
        (std::pin::pin!(keep_tidy(store, memory, args.keep, latest)), interval(METRICS_EVERY));
    loop {
        tokio::select! {
            result = driver.turn() => result?,
            () = &mut upkeep => return Ok(()),
            _ = ticks.tick() => {
                origins.send_replace(origin(&args.access, driver.agent.map(), branch));
                publish_own(monitor, driver);
            }
        }
    }
}

/// Deletes what expires, and keeps the backup's origin up to date, for as long as the newest base and its log are intact.
async fn keep_tidy(store: Arc<dyn Store>, memory: Memory, keep: Duration, origins: watch::Receiver<Origin>) {
    loop {
        sleep((keep / 4).clamp(RETRY_AFTER, UPKEEP_EVERY)).await;
        let (store, memory, origin) = (store.clone(), memory.clone(), origins.borrow().clone());
        let tidy = move || {
            let (claimed, inspection) = &mut *memory.lock().expect("no holder of this lock panics");
            let mut backup = Backup::open(&*store)?;
            backup.claim(&origin, claimed)?;
            backup.prune(keep)?;
            backup.inspect(inspection)
        };
        match blocking(tidy).await {
            Ok(true) => {}
            Err(error @ Error::Store(_)) => tracing::warn!("cannot delete what has expired: {error}"),
            Ok(false) | Err(_) => return,
        }
    }
}

fn publish_own(monitor: &Monitor, driver: &Driver) {
    let status = driver.agent.status();
    monitor.set_ready(if status.is_current() {
        Ok(())
    } else {
        Err("the backup has no recent restore point")
    });
    publish_status(monitor, &status);
    let buffered = driver.agent.buffered_bytes() as f64;
    monitor.gauge("backup_buffered_bytes", "What the agent holds until the store takes it", buffered);
    monitor.counter("backup_stored_bytes_total", "Bytes written to the store", driver.stored_bytes);
    monitor.counter("backup_store_failures_total", "Writes to the store that failed", driver.failures);
}

/// The metrics that the agent and every node have.
pub fn publish_status(monitor: &Monitor, status: &BackupStatus) {
    let help = "How old the newest moment is that the backup can restore";
    monitor.gauge(AGE, help, status.age.as_secs_f64());
    monitor.counter(
        "backup_gaps_total",
        "Periods that the backup cannot restore, since it began",
        status.gap_count,
    );
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_backup::MemoryStore;
    use zonedb_model::map::World;
    use zonedb_model::{Grid, HistoryId};

    #[tokio::test(start_paused = true)]
    async fn an_agent_stands_by_for_about_five_seconds_whenever_the_other_stops() {
        for segments in 1..10 {
            let store: Arc<dyn Store> = Arc::new(MemoryStore::default());
            let grid = Grid { columns: 1, rows: 1, zone_mm: 1000 };
            let world = World { history: HistoryId(1), grid, replicas: 1, retention: Duration::ZERO };
            Backup::resume(&*store, &world).unwrap();
            let other = async {
                sleep(RETRY_AFTER / 10).await;
                for number in 0..segments {
                    sleep(RETRY_AFTER).await;
                    store.put(&format!("log/000000000/{number:012}"), Default::default()).unwrap();
                }
                Instant::now()
            };
            let (stopped, ()) = tokio::join!(other, stand_by(&store, 4 * RETRY_AFTER));
            assert!(
                (4 * RETRY_AFTER..=5 * RETRY_AFTER).contains(&stopped.elapsed()),
                "{:?}",
                stopped.elapsed()
            );
        }
    }
}
