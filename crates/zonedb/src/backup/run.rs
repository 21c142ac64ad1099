//! `zonedb backup run`: keeps an agent going, deletes what has expired, and serves metrics.

use super::driver::Driver;
use super::{LOCATIONS, blocking, store};
use crate::access::{Access, fingerprint};
use crate::clock::Clock;
use crate::monitor::Monitor;
use crate::secrets::Uses;
use crate::signals::Stop;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, sleep_until};
use zonedb_backup::{
    Backup, Error, Inspection, Legacy, LogEnds, Loss, Origin, Resumption, Settings, Standby, Store, Verdict,
};
use zonedb_model::backup::{BackupStatus, Comparison, Tip};
use zonedb_model::fencing::Branch;
use zonedb_model::map::{Map, World};
use zonedb_model::{NodeId, ShardId};
use zonedb_operator::Operator;

const AGE: &str = "backup_age_seconds";
const RETRY_AFTER: Duration = Duration::from_secs(1);
const METRICS_EVERY: Duration = Duration::from_millis(250);
/// The longest time between two looks at what the store holds.
const UPKEEP_EVERY: Duration = Duration::from_secs(60);
/// The same while the backup does not count as current for lack of one.
const RECHECK_AFTER: Duration = Duration::from_secs(10);
/// An agent that has lost a race takes over once the other has stored nothing for this many intervals.
const STANDBY_INTERVALS: u32 = 4;
/// How often an agent that stands by compares its world's logs with what the other stores.
const COMPARE_EVERY: Duration = Duration::from_secs(10);

/// What outlasts each agent of this process: the origin that it last recorded, and what it has found in the store.
type Memory = Arc<Mutex<(Option<Origin>, Inspection)>>;

/// Fails if what the newest moment rests on could not be checked. Otherwise it has the outcome of the rest of the upkeep.
type Look = Result<Result<Option<Loss>, Error>, Error>;

/// What the nodes are asked about when their logs are compared, and what they answer.
type Tips = Vec<(ShardId, Tip)>;
type Answers = BTreeMap<NodeId, Comparison>;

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
    let (mut legacy, mut standby) = (Legacy::default(), Standby::default());
    follower.spawn(follow_nodes(operator.clone()));
    let ask = |tips: Tips| {
        let operator = &operator;
        async move { operator.compare_logs(&tips, RETRY_AFTER).await.unwrap_or_default() }
    };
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
        let (world, origin) = (map.world.clone(), origin(&args.access, &map, branch));
        let taken_up = async {
            let from = resume(&store, &memory, world, monitor).await?;
            let comparing = compare(&ask, &store, &mut standby, &from.ends, |waited, trouble| {
                let status = from.status(&settings, Clock::start().wall(), waited, trouble);
                publish_status(monitor, &status);
                let operator = &operator;
                async move { _ = operator.report_backup(status, RETRY_AFTER).await }
            });
            while_waiting(monitor, "comparing the cluster's logs with the backup", comparing).await?;
            claim(&store, &memory, origin, monitor).await.map(|()| from)
        };
        let ended = match taken_up.await {
            Ok(from) => {
                tracing::info!(cluster = %map.world.history, "backing up to {}", args.to);
                let mut driver = Driver::new(&args.access, store.clone(), settings.clone(), map, from);
                driver.agent.succeed(legacy);
                let ended = drive(&mut driver, branch, store.clone(), memory.clone(), args, monitor).await;
                (legacy, standby) = (driver.agent.legacy(), Standby::after_running());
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
                let waiting = async {
                    tokio::select! {
                        () = stand_by(&store, span) => Ok(()),
                        error = watch_history(&ask, &store, &mut standby) => Err(error),
                    }
                };
                let waited = while_waiting(monitor, "standing by for another agent", waiting).await;
                waited.with_context(|| format!("cannot back up to {}", args.to))?;
                continue;
            }
            Err(error @ Error::Store(_)) => tracing::warn!("{error}"),
            Err(error) => return Err(error).with_context(|| format!("cannot back up to {}", args.to)),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Finds where to continue the backup. It changes nothing in one that is of another world.
async fn resume(
    store: &Arc<dyn Store>,
    memory: &Memory,
    world: World,
    monitor: &Monitor,
) -> Result<Resumption, Error> {
    let (store, memory) = (store.clone(), memory.clone());
    let resume = move || {
        let (_, inspection) = &mut *memory.lock().expect("no holder of this lock panics");
        Backup::check_location(&*store)?;
        Backup::resume_after(&*store, &world, inspection)
    };
    while_waiting(monitor, "opening the store", blocking(resume)).await
}

async fn claim(
    store: &Arc<dyn Store>,
    memory: &Memory,
    origin: Origin,
    monitor: &Monitor,
) -> Result<(), Error> {
    let (store, memory) = (store.clone(), memory.clone());
    let claim = move || {
        let (claimed, _) = &mut *memory.lock().expect("no holder of this lock panics");
        Backup::open(&*store)?.claim(&origin, claimed)
    };
    while_waiting(monitor, "opening the store", blocking(claim)).await
}

async fn log_ends(store: &Arc<dyn Store>) -> Option<LogEnds> {
    let store = store.clone();
    blocking(move || Backup::open(&*store)?.log_ends()).await.ok()
}

/// Asks the nodes until the world may continue the backup, or another agent does. Meanwhile it reports for how long it has
/// waited, and why.
///
/// A refusal ends it only if the backup has never been this world's. Otherwise the world may have lost data, and another
/// agent that has seen that may be storing new snapshots.
async fn compare<A: Future<Output = Answers>, R: Future<Output = ()>>(
    ask: &impl Fn(Tips) -> A,
    store: &Arc<dyn Store>,
    standby: &mut Standby,
    first: &LogEnds,
    report: impl Fn(Duration, String) -> R,
) -> Result<(), Error> {
    let (began, mut ends, mut logged) = (Instant::now(), first.clone(), String::new());
    loop {
        let needs_nothing = ends.tips.is_empty() && ends.mark.is_none();
        let answers = if needs_nothing { Answers::new() } else { ask(ends.tips.clone()).await };
        let trouble = match standby.judge(&ends, answers) {
            Verdict::Passed => return Ok(()),
            Verdict::Refused(error) if !standby.has_passed() => return Err(error),
            Verdict::Refused(error) => error.to_string(),
            Verdict::Unknown(shard) => {
                format!("waiting for a replica of shard {shard} that has reached the end of the backup")
            }
            Verdict::AwaitsDirectory => {
                "waiting for the directory, which alone can show that this world is not a copy".to_owned()
            }
        };
        if std::mem::replace(&mut logged, trouble.clone()) != trouble {
            tracing::warn!("{trouble}");
        }
        report(began.elapsed(), trouble).await;
        sleep(RETRY_AFTER / 2).await;
        standby.follow(ask(standby.seen().to_vec()).await);
        ends = log_ends(store).await.unwrap_or(ends);
        if ends.segment != first.segment {
            return Err(Error::Superseded);
        }
    }
}

/// Returns if the agent that is writing turns out to have another world, for which this one must not stand by in silence.
/// One refusal does not show that, because an agent of this world takes a while to follow a loss of data.
async fn watch_history<A: Future<Output = Answers>>(
    ask: &impl Fn(Tips) -> A,
    store: &Arc<dyn Store>,
    standby: &mut Standby,
) -> Error {
    let mut refused_at = None;
    loop {
        // A process that began to stand by before it had an answer learns soon whether the backup is its world's.
        let due = Instant::now() + if standby.has_passed() { COMPARE_EVERY } else { RETRY_AFTER / 4 };
        while Instant::now() < due {
            standby.follow(ask(standby.seen().to_vec()).await);
            sleep_until(due.min(Instant::now() + RETRY_AFTER)).await;
        }
        let Some(ends) = log_ends(store).await else { continue };
        match standby.judge(&ends, ask(ends.tips.clone()).await) {
            Verdict::Refused(error) if refused_at.is_some_and(|it| it != ends.segment) => return error,
            Verdict::Refused(_) => refused_at = Some(ends.segment),
            Verdict::Passed => refused_at = None,
            Verdict::Unknown(_) | Verdict::AwaitsDirectory => {}
        }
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

/// Keeps the process healthy, and not ready, until `work` is done. It serves no age meanwhile, unless `work` does.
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
    let (found, mut looks) = mpsc::unbounded_channel();
    let (backlog, is_behind) = watch::channel(false);
    let mut upkeep = std::pin::pin!(keep_tidy(store, memory, args.keep, latest, is_behind, found));
    let mut ticks = interval(METRICS_EVERY);
    loop {
        tokio::select! {
            result = driver.turn() => result?,
            () = &mut upkeep => return Ok(()),
            Some(look) = looks.recv() => {
                driver.agent.on_looked(look.as_ref().err().map(Error::to_string));
                if let Ok(tidied) = look {
                    driver.agent.on_tidied(tidied.as_ref().err().map(Error::to_string));
                    tidied.into_iter().flatten().for_each(|loss| driver.agent.note_loss(loss));
                }
            }
            _ = ticks.tick() => {
                origins.send_replace(origin(&args.access, driver.agent.map(), branch));
                backlog.send_replace(driver.agent.is_behind());
                publish_own(monitor, driver);
            }
        }
    }
}

/// Deletes what expires, keeps the backup's origin up to date and looks for losses, for as long as the newest base and its log are intact.
async fn keep_tidy(
    store: Arc<dyn Store>,
    memory: Memory,
    keep: Duration,
    origins: watch::Receiver<Origin>,
    is_behind: watch::Receiver<bool>,
    looks: mpsc::UnboundedSender<Look>,
) {
    let mut failures = 0;
    loop {
        let longest = if failures > 1 { RECHECK_AFTER } else { UPKEEP_EVERY };
        sleep((keep / 4).clamp(RETRY_AFTER, longest)).await;
        let (store, memory, origin) = (store.clone(), memory.clone(), origins.borrow().clone());
        let is_behind = is_behind.clone();
        let tidy = move || {
            let (claimed, inspection) = &mut *memory.lock().expect("no holder of this lock panics");
            let mut backup = Backup::open(&*store)?;
            backup.claim(&origin, claimed)?;
            // A store that refuses deletions may still restore everything.
            let pruned = backup.prune(keep);
            let is_intact = backup.inspect(inspection, || *is_behind.borrow())?;
            Ok(is_intact.then(|| pruned.and_then(|_| backup.find_loss(inspection))))
        };
        let Some(look): Option<Look> = blocking(tidy).await.transpose() else { return };
        match &look {
            Ok(Ok(_)) => {}
            Err(error @ Error::Store(_)) | Ok(Err(error @ Error::Store(_))) => {
                tracing::warn!("cannot check the backup, or delete what has expired: {error}")
            }
            Err(_) | Ok(Err(_)) => return,
        }
        failures = if look.is_ok() { 0 } else { failures + 1 };
        _ = looks.send(look);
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
    use tokio::time::timeout;
    use zonedb_backup::MemoryStore;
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

    /// A backup that has transactions.
    fn golden() -> Arc<dyn Store> {
        let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../backup/tests/golden/format-2");
        let segments = std::fs::read_dir(folder.join("log/000000000")).unwrap();
        let segments = segments.map(|it| format!("log/000000000/{}", it.unwrap().file_name().display()));
        let copy = MemoryStore::default();
        for name in segments.chain(["cluster", "origin"].map(String::from)) {
            copy.put(&name, std::fs::read(folder.join(&name)).unwrap().into()).unwrap();
        }
        Arc::new(copy)
    }

    /// A world that has other transactions than the backup, and of which nothing else is known.
    async fn ask_other_world(tips: Tips) -> Answers {
        let differing = tips.iter().map(|it| it.0).collect();
        [(NodeId(1), Comparison { survey: Default::default(), differing, matching: Vec::new() })].into()
    }

    fn add_segment(store: &Arc<dyn Store>) {
        let next = Backup::open(&**store).unwrap().last_segment().unwrap() + 1;
        store.put(&format!("log/000000000/{next:012}"), Default::default()).unwrap();
    }

    /// Bugs backup-11 and backup-1220.
    #[tokio::test(start_paused = true)]
    async fn a_standby_stops_only_if_another_agent_goes_on_storing_what_its_world_lacks() {
        let (store, mut standby) = (golden(), Standby::after_running());
        let mut watching = std::pin::pin!(watch_history(&ask_other_world, &store, &mut standby));
        assert!(timeout(5 * COMPARE_EVERY, &mut watching).await.is_err());
        add_segment(&store);
        let error = timeout(2 * COMPARE_EVERY, watching).await.expect("it stands by in silence");
        assert!(error.to_string().contains("this world lacks"), "{error}");
    }

    /// Bug backup-1220.
    #[tokio::test(start_paused = true)]
    async fn a_standby_that_is_refused_says_so_and_waits_for_the_other_agent_and_a_new_process_stops() {
        let (store, said) = (golden(), Mutex::new(String::new()));
        let ends = log_ends(&store).await.unwrap();
        let report = |_, trouble| {
            *said.lock().unwrap() = trouble;
            std::future::ready(())
        };
        let (mut new, mut standby) = (Standby::default(), Standby::after_running());
        let refused = compare(&ask_other_world, &store, &mut new, &ends, report).await;
        assert!(matches!(refused, Err(Error::Unusable(_))), "{refused:?}");

        let mut comparing = std::pin::pin!(compare(&ask_other_world, &store, &mut standby, &ends, report));
        assert!(timeout(5 * COMPARE_EVERY, &mut comparing).await.is_err());
        assert!(said.lock().unwrap().contains("this world lacks"));
        add_segment(&store);
        assert_eq!(comparing.await, Err(Error::Superseded));
    }

    /// What remains of bug backup-1220. The world has just lost data, and its active agent has yet to store anything since.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the new process has exited")]
    async fn a_process_that_starts_during_a_loss_of_data_stands_by_for_the_agent_that_follows_the_loss() {
        let (store, mut new) = (golden(), Standby::default());
        let ends = log_ends(&store).await.unwrap();
        let comparing = compare(&ask_other_world, &store, &mut new, &ends, |_, _| std::future::ready(()));
        let active = async {
            sleep(2 * RETRY_AFTER).await;
            add_segment(&store);
        };
        let (outcome, ()) = tokio::join!(comparing, active);
        assert_eq!(outcome, Err(Error::Superseded), "the new process has exited");
    }
}
