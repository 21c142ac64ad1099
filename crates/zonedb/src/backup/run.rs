//! `zonedb backup run`: keeps an agent going, deletes what has expired, and serves metrics.

use super::driver::{Driver, NO_TIMELINE, SURVEY_WITHIN};
use super::{LOCATIONS, blocking, store, witness};
use anyhow::{Context, Result, ensure};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};
use zonedb_backup::{Backup, Ending, Error, Inspection, Legacy, Location, Loss, Resumption, Settings, Store};
use zonedb_format::backup::BackupStatus;
use zonedb_format::map::Map;
use zonedb_model::TimelineId;
use zonedb_operator::Operator;
use zonedb_server::access::Access;
use zonedb_server::clock::Clock;
use zonedb_server::monitor::Monitor;
use zonedb_server::secrets::Uses;
use zonedb_server::signals::Stop;
use zonedb_server::status::backup::{AGE, publish_status};
use zonedb_server::switches::{Switch, Switches};

const FORKED: &str = "backup_forked";
const RETRY_AFTER: Duration = Duration::from_secs(1);
const METRICS_EVERY: Duration = Duration::from_millis(250);
/// The longest time between two looks at what the store holds.
const UPKEEP_EVERY: Duration = Duration::from_secs(60);
/// The same while the backup does not count as current for lack of one.
const RECHECK_AFTER: Duration = Duration::from_secs(10);
/// An agent that has lost a race takes over once the other has stored nothing for this many intervals.
const STANDBY_INTERVALS: u32 = 4;

/// What this process has found in the store. It outlasts each agent of one timeline.
type Memory = Arc<Mutex<Inspection>>;

/// What one round of upkeep has found.
struct Look {
    /// Whether what has expired was deleted, unless the agent may not delete yet.
    expired: Option<Result<(), Error>>,
    /// This fails if what the newest moment rests on could not be checked. Otherwise it has the losses among older moments,
    /// and the number of earlier timelines or why there is none.
    checked: Result<(Vec<Loss>, Result<usize, Error>), Error>,
}

/// What the upkeep needs to know of the agent.
#[derive(Clone, Copy, Default)]
struct Progress {
    is_behind: bool,
    may_delete: bool,
}

/// What an agent learns from the rest of its process.
struct Inputs<'a> {
    switches: &'a mut Switches,
    /// The newest map.
    maps: watch::Receiver<Option<Arc<Map>>>,
    /// What the world has a receipt for, and the store lacks.
    missing: mpsc::UnboundedReceiver<Loss>,
}

#[derive(clap::Args)]
#[command(after_help = LOCATIONS)]
pub struct Args {
    /// Where to keep the backup. It must be empty, or hold a backup of this cluster.
    #[arg(long, env = "ZONEDB_BACKUP", value_name = "LOCATION")]
    to: String,
    /// How far back it must be possible to restore. Gaps do not count. The agent deletes only from the timeline that it writes,
    /// and `zonedb backup prune` from earlier ones.
    #[arg(long, default_value = "7d", value_name = "DURATION", value_parser = humantime::parse_duration)]
    keep: Duration,
    /// The time between the moments that can be restored. Each costs at most two writes to the store.
    #[arg(long, default_value = "1s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// The longest time between snapshots of all shards. A busy world has them sooner, to keep a restore short.
    #[arg(long, default_value = "1h", value_name = "DURATION", value_parser = humantime::parse_duration)]
    snapshot_every: Duration,
    /// How much to hold in memory while the store is slow or absent.
    #[arg(long, default_value = "1024", value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    buffer: u32,
    /// Where to serve /metrics, /health and /ready.
    #[arg(long, value_name = "IP:PORT", value_parser = zonedb_server::listen_address::parse)]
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
    zonedb_server::signals::survive_hangups()?;
    let (store, mut stop, monitor) = (store::open(&args.to, true)?, Stop::watch()?, Monitor::default());
    args.access.secrets_file.follow(monitor.clone(), Uses::ClusterSecrets, |_| Ok(()))?;
    let mut switches = Switches::new(args.testing);
    if let Some(address) = args.metrics {
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener =
            listener.with_context(|| format!("cannot listen on {address}, so choose another --metrics"))?;
        tokio::spawn(axum::serve(listener, monitor.routes()).into_future());
    }
    tokio::select! {
        result = keep_going(&args, store, &monitor, &mut switches) => result,
        () = stop.requested() => Ok(()),
    }
}

/// Starts one agent after another. It ends only on an error that waiting cannot cure.
async fn keep_going(
    args: &Args,
    store: Arc<dyn Store>,
    monitor: &Monitor,
    switches: &mut Switches,
) -> Result<()> {
    let operator = crate::operate::operator(&args.access)?;
    let (named, to) = (store.clone(), args.to.clone());
    let (name, is_first) = blocking(move || store::reported_name(&to, &*named)).await;
    let settings = Settings {
        location: Some(name.clone()),
        interval: args.interval,
        snapshot_every: args.snapshot_every,
        keep: args.keep,
        buffer_bytes: (args.buffer as usize) << 20,
        ..Settings::default()
    };
    let (mut memory, mut follower, mut legacy) = (Memory::default(), JoinSet::new(), Legacy::default());
    let (news, maps) = watch::channel(None);
    follower.spawn(follow_nodes(operator.clone(), news));
    let place = store::canonical_name(&args.to);
    follower.spawn(witness::meet_other_agents(
        operator.clone(),
        (place.clone(), name, settings.gap_min()),
        is_first,
        maps.clone(),
    ));
    loop {
        let map = match while_waiting(monitor, "looking for the cluster", operator.map()).await {
            Ok(map) => map,
            Err(error @ zonedb_operator::Error::Refused(_)) => return Err(error.into()),
            Err(error) => {
                tracing::warn!("{error}");
                sleep(RETRY_AFTER).await;
                continue;
            }
        };
        let retention = map.world.retention + zonedb_format::feed::RETENTION_SLACK;
        ensure!(
            (Duration::from_millis(10)..=retention / 2).contains(&args.interval),
            "--interval must be from 10 ms to {:?}, which is half of the time for which nodes keep their logs",
            retention / 2
        );
        let resuming = resume(&operator, &store, &memory, map, &settings, monitor);
        let failure = match while_waiting(monitor, "opening the store", resuming).await {
            Ok((map, from)) => {
                store::make_private(&args.to);
                let mut driver = Driver::new(&args.access, store.clone(), settings.clone(), map, from);
                let timeline = driver.agent.timeline();
                tracing::info!(cluster = %driver.agent.map().world.history, %timeline, "backing up to {}", args.to);
                driver.agent.succeed(legacy);
                let (found, missing) = mpsc::unbounded_channel();
                let inputs = Inputs { switches, maps: maps.clone(), missing };
                let period = upkeep_period(args.keep, UPKEEP_EVERY);
                let receipts = witness::keep_receipts(&operator, &store, &place, timeline, period, found);
                let doubts = witness::settle_doubts(&operator, &store, timeline, driver.agent.trunk());
                let witnessing = async { tokio::join!(receipts, doubts).0 };
                let ended = tokio::select! {
                    ended = drive(&mut driver, store.clone(), memory.clone(), args.keep, monitor, inputs) => ended,
                    never = witnessing => match never {},
                };
                legacy = driver.agent.legacy();
                drop(driver);
                match ended {
                    Ok(Some(ending @ (Ending::NewTimeline | Ending::NewBranch))) => {
                        let why = match ending {
                            Ending::NewTimeline => "all the nodes have restarted",
                            _ => "the nodes' logs no longer reach back to the backup",
                        };
                        tracing::warn!("{why}, so a new timeline begins");
                        memory = Memory::default();
                        continue;
                    }
                    Err(error @ Error::Superseded) => {
                        tracing::warn!("{error}: standing by until it stops");
                        let waiting =
                            stand_by(&store, timeline, STANDBY_INTERVALS * args.interval.max(RETRY_AFTER));
                        while_waiting(monitor, "standing by for another agent", waiting).await;
                        continue;
                    }
                    Ok(Some(Ending::Diverged(error))) | Err(error) => Some(error),
                    Ok(None) => None,
                }
            }
            Err(error) => Some(error),
        };
        match failure {
            None => {
                tracing::error!("part of the backup is damaged or has gone from the store: starting over")
            }
            Some(error @ Error::Store(_)) => tracing::warn!("{error}"),
            Some(error) => return Err(error).with_context(|| format!("cannot back up to {}", args.to)),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Asks the nodes for their timeline until they have one, and finds where to continue it. Meanwhile it reports how the
/// backup stands. It changes nothing in a backup of another cluster.
async fn resume(
    operator: &Operator,
    store: &Arc<dyn Store>,
    memory: &Memory,
    mut map: Arc<Map>,
    settings: &Settings,
    monitor: &Monitor,
) -> Result<(Map, Resumption), Error> {
    let (began, mut status) = (Instant::now(), None);
    loop {
        let surveys = operator.survey(status.clone(), SURVEY_WITHIN).await.unwrap_or_default();
        map = operator.map().await.unwrap_or(map);
        let (store, memory, its_map, keep) = (store.clone(), memory.clone(), map.clone(), settings.keep);
        let find = move || {
            let inspection = &mut *memory.lock().expect("no holder of this lock panics");
            let found = Resumption::find(&*store, &its_map, &surveys, inspection)?;
            found.iter().try_for_each(|it| Backup::open(&*store, it.timeline())?.record_keep(keep))?;
            Ok(found.ok_or_else(|| Location::open(&*store, None).ok()?.newest()))
        };
        let newest = match blocking(find).await? {
            Ok(from) => return Ok((Arc::unwrap_or_clone(map), from)),
            Err(newest) => newest,
        };
        if status.is_none() {
            tracing::warn!("{NO_TIMELINE}");
        }
        let waiting = BackupStatus {
            location: settings.location.clone().unwrap_or_default(),
            newest,
            age: newest.map_or(began.elapsed(), |time| Clock::start().wall() - time),
            age_limit: settings.age_limit(),
            trouble: Some(NO_TIMELINE.into()),
            ..BackupStatus::default()
        };
        publish_status(monitor, status.insert(waiting));
        sleep(RETRY_AFTER / 2).await;
    }
}

/// Keeps the operator's map up to date. By the time that the next agent starts, the nodes that it first met may all have gone.
async fn follow_nodes(operator: Operator, news: watch::Sender<Option<Arc<Map>>>) {
    let mut known = Vec::new();
    loop {
        sleep(RETRY_AFTER).await;
        let Ok(map) = operator.map().await else { continue };
        let addresses = Vec::from_iter(map.nodes.values().map(|member| member.address.clone()));
        if addresses != known {
            tracing::info!("the cluster's nodes are at {}", addresses.join(", "));
            known = addresses;
        }
        news.send_replace(Some(map));
    }
}

fn upkeep_period(keep: Duration, longest: Duration) -> Duration {
    (keep / 4).clamp(RETRY_AFTER, longest)
}

/// Keeps the process healthy, and not ready, until `work` is done. It serves no age meanwhile, unless `work` does.
async fn while_waiting<T>(monitor: &Monitor, why: &'static str, work: impl Future<Output = T>) -> T {
    monitor.forget_gauge(AGE);
    monitor.forget_gauge(FORKED);
    let (mut work, mut ticks) = (std::pin::pin!(work), interval(METRICS_EVERY));
    loop {
        tokio::select! {
            result = &mut work => return result,
            _ = ticks.tick() => monitor.set_ready(Err(why)),
        }
    }
}

/// Returns once the timeline has not grown for `span`.
async fn stand_by(store: &Arc<dyn Store>, timeline: TimelineId, span: Duration) {
    let (mut before, mut since) = (None, Instant::now());
    loop {
        let store = store.clone();
        let last = blocking(move || Backup::open(&*store, timeline).ok()?.last_segment()).await;
        if before.replace(last) != Some(last) {
            since = Instant::now();
        } else if since.elapsed() >= span {
            return;
        }
        sleep(span / STANDBY_INTERVALS).await;
    }
}

/// Returns `None` if the store has lost something on which new restore points rest.
async fn drive(
    driver: &mut Driver,
    store: Arc<dyn Store>,
    memory: Memory,
    keep: Duration,
    monitor: &Monitor,
    mut inputs: Inputs<'_>,
) -> Result<Option<Ending>, Error> {
    let (found, mut looks) = mpsc::unbounded_channel();
    let (reports, progress) = watch::channel(Progress::default());
    let mut upkeep = std::pin::pin!(keep_tidy(store, driver.agent.timeline(), memory, keep, progress, found));
    let (mut ticks, mut is_forked) = (interval(METRICS_EVERY), false);
    while driver.agent.ending().is_none() {
        tokio::select! {
            result = driver.turn() => result?,
            () = &mut upkeep => return Ok(None),
            Some(Look { expired, checked }) = looks.recv() => {
                expired.into_iter().for_each(|it| driver.agent.on_expired(it.err().map(|error| error.to_string())));
                driver.agent.on_looked(checked.as_ref().err().map(Error::to_string));
                if let Ok((losses, tidied)) = checked {
                    is_forked = matches!(tidied, Err(Error::Forked(_)));
                    driver.agent.on_tidied(tidied.map_err(|error| error.to_string()));
                    losses.into_iter().for_each(|loss| driver.agent.note_loss(loss));
                }
            }
            Switch::Net(fault) = inputs.switches.next() => driver.inject(fault),
            Some(loss) = inputs.missing.recv() => driver.agent.note_loss(loss),
            _ = ticks.tick() => {
                inputs.maps.borrow().iter().for_each(|map| driver.offer_map(map));
                let agent = &driver.agent;
                reports.send_replace(Progress { is_behind: agent.is_behind(), may_delete: agent.may_delete() });
                publish_own(monitor, driver);
                let help = "1 if the backup has a timeline that this world does not continue";
                monitor.gauge(FORKED, help, f64::from(u8::from(is_forked)));
            }
        }
    }
    Ok(driver.agent.ending().cloned())
}

/// Deletes what expires and looks for losses, for as long as the newest base and its log are intact.
async fn keep_tidy(
    store: Arc<dyn Store>,
    timeline: TimelineId,
    memory: Memory,
    keep: Duration,
    progress: watch::Receiver<Progress>,
    looks: mpsc::UnboundedSender<Look>,
) {
    let mut failures = 0;
    loop {
        let longest = if failures > 1 { RECHECK_AFTER } else { UPKEEP_EVERY };
        sleep(upkeep_period(keep, longest)).await;
        let (store, memory, progress) = (store.clone(), memory.clone(), progress.clone());
        let tidy = move || {
            let inspection = &mut *memory.lock().expect("no holder of this lock panics");
            let (mut expired, may_delete) = (None, progress.borrow().may_delete);
            let mut check = || {
                let mut backup = Backup::open(&*store, timeline)?;
                // A store that refuses deletions may still restore everything.
                expired = may_delete.then(|| backup.prune(keep).map(drop));
                if !backup.inspect(inspection, || progress.borrow().is_behind)? {
                    return Ok(None);
                }
                let mut losses = Vec::new();
                let tidied = Location::open(&*store, Some(timeline)).and_then(|location| {
                    let earlier = location.check_is_unforked().map(|()| location.earlier_timelines());
                    // What a full store has given up would count as lost.
                    if !expired.as_ref().is_some_and(|it| it.as_ref().is_err_and(Error::is_full)) {
                        losses = location.find_losses(inspection)?;
                    }
                    earlier
                });
                Ok(Some((losses, tidied)))
            };
            check().transpose().map(|checked| Look { expired, checked })
        };
        let Some(look) = blocking(tidy).await else { return };
        if let Some(Err(error)) = &look.expired {
            tracing::warn!("cannot delete what has expired: {error}");
        }
        match &look.checked {
            Ok((_, Ok(_))) => {}
            Err(error @ Error::Store(_)) | Ok((_, Err(error))) => {
                tracing::warn!("cannot check the backup: {error}")
            }
            Err(_) => return,
        }
        failures = if look.checked.is_ok() { 0 } else { failures + 1 };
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

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_backup::MemoryStore;

    #[tokio::test(start_paused = true)]
    async fn an_agent_stands_by_for_about_five_seconds_whenever_the_other_stops() {
        for segments in 1..10 {
            let store: Arc<dyn Store> = Arc::new(MemoryStore::default());
            let cluster = concat!(env!("CARGO_MANIFEST_DIR"), "/../backup/tests/golden/format-2/cluster");
            store.put("1/cluster", std::fs::read(cluster).unwrap().into()).unwrap();
            let other = async {
                sleep(RETRY_AFTER / 10).await;
                for number in 0..segments {
                    sleep(RETRY_AFTER).await;
                    store.put(&format!("1/log/000000000/{number:012}"), Default::default()).unwrap();
                }
                Instant::now()
            };
            let (stopped, ()) = tokio::join!(other, stand_by(&store, TimelineId(1), 4 * RETRY_AFTER));
            assert!(
                (4 * RETRY_AFTER..=5 * RETRY_AFTER).contains(&stopped.elapsed()),
                "{:?}",
                stopped.elapsed()
            );
        }
    }
}
