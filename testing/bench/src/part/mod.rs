//! One machine's part in a run: its bots, the logs that they need, and a recording of both.
//!
//! If the cluster is on this machine too, its events are applied and its processes are watched.

mod crew;
mod footprint;
mod histograms;
mod logs;
mod machine;
pub mod marks;
pub mod overload;
mod series;
mod servers;
mod spool;

pub use crew::work;
pub use footprint::{Footprint, Reading};
pub use histograms::Histogram;
pub use logs::{Recorder, await_stillness};
pub use machine::{InterfaceLoad, MachineLoad, MachineWatch};
pub use servers::ServerWatch;

use crate::bots::DUE_AFTER;
use crate::bots::diary::{Diary, Tally};
use crate::cluster::{Cluster, Conductor, Injury, OutsideFault, Reach, Topology, outages};
use crate::fleet::{Liaison, Phase};
use crate::host::{self, now};
use crate::plan::{CONVERGENCE, Part, Plan, Share};
use crate::progress::Progress;
use crate::scoreboard::{Count, Scoreboard};
use crate::trade::Trade;
use crate::workload::Source;
use anyhow::{Context, Result, bail, ensure};
use crew::Crew;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::time::sleep;
use zonedb_checker::{Record, Rules, Setting, Transcript};
use zonedb_model::{FastMap, FastSet, Key, Moment, ShardId, codec};
use zonedb_operator::Operator;

/// How often processes are looked at.
pub const TICK: Duration = Duration::from_millis(250);
/// Bots may go this long without one more of them becoming ready.
const READY_LIMIT: Duration = Duration::from_secs(60);
/// Time 0 waits until gateways have redirected nobody for a while, but only so long.
const QUIET: Duration = Duration::from_secs(2);
const SETTLE_LIMIT: Duration = Duration::from_secs(10);
/// The format gives each server core this much.
const CORE_MEMORY_BYTES: u64 = 4 << 30;
/// Servers stamp transactions by their wall clocks, which the coordinator does not measure.
const SERVERS_CLOCK_ERROR: Duration = Duration::from_secs(1);

/// What a part plays against.
pub struct Stage<'a> {
    pub operator: Operator,
    /// The URLs that take clients.
    pub gateways: Vec<String>,
    /// What those must show if they use TLS, in DER.
    pub certificate: Option<Vec<u8>>,
    pub jwt_secret: String,
    pub folder: PathBuf,
    /// For the bots.
    pub cores: Vec<usize>,
    pub servers: Servers<'a>,
}

pub enum Servers<'a> {
    Here(&'a RefCell<Cluster>),
    /// They belong to a run on separate machines, whose coordinator gives time 0 and knows the faults.
    Coordinated(&'a Liaison),
    /// They were started by hand, and the parts were given time 0.
    Elsewhere {
        zero: Moment,
        faults: Vec<OutsideFault>,
        clock_error: Duration,
    },
}

/// All that a part saw. It can be saved, and judged later.
#[derive(Serialize, Deserialize)]
pub struct Recording {
    pub source: Source,
    pub part: Part,
    pub zero: Moment,
    /// Its clients are in the order of `diaries`.
    pub record: Record,
    pub diaries: Vec<Diary>,
    /// Observers that other parts check, and that stood in this part's zones for a while.
    pub visitors: Vec<(Diary, Transcript)>,
    /// The zones in which this part times what an observer saw. One that is not listed is timed everywhere.
    pub timed_in: FastMap<Key, Vec<ShardId>>,
    pub tally: Tally,
    pub injuries: Vec<Injury>,
    pub footprints: Vec<Footprint>,
    /// This machine's load, if the whole cluster is here.
    pub host: Option<MachineLoad>,
    pub deaths: Vec<String>,
}

pub async fn play(
    plan: &Plan,
    share: Share,
    recorder: Recorder,
    stage: &Stage<'_>,
    progress: &Progress,
) -> Result<Recording> {
    let (part, map) = (share.part, stage.operator.map().await.context("asking for the cluster's map")?);
    ensure!(
        map.world.grid == plan.grid && map.game_version > 0,
        "the cluster has not been set up for this workload"
    );

    progress.step(format!("connecting {} bots", share.members.len()));
    let path = stage.folder.join("scoreboard");
    let scoreboard = Scoreboard::open(&path, plan.grid.zone_count(), stage.gateways.len())?;
    scoreboard.set_clock_offset(host::clock_offset_us());
    let crew = Crew::start(plan, &share.members, &map.game.schema, stage, &path)?;
    let mut watch = Watch::new(plan, stage, &scoreboard, crew)?;
    let online = share.members.iter().filter(|member| plan.workload.groups[member.group].online).count();
    let zero = watch.until_ready(online as u64, progress).await?;
    let mut setting = Setting::new(
        plan.grid,
        map.game.schema.clone(),
        Rules::Driftmere,
        map.world.retention,
        host::epoch(),
    );

    progress.step("playing");
    scoreboard.set_zero(zero);
    let injuries = match &stage.servers {
        Servers::Here(cluster) => {
            let topology = cluster.borrow().topology.clone();
            let clients = |url: &str| {
                stage.gateways.iter().position(|other| other == url).map_or(0, |it| scoreboard.clients_of(it))
            };
            let commands = cluster.borrow().commands.clone();
            let conductor = Conductor::new(
                plan,
                zero,
                &topology,
                &stage.operator,
                &commands,
                &clients,
                Reach::Here(cluster),
            );
            tokio::try_join!(conductor.conduct(), watch.until_finished(zero, progress))?.0
        }
        Servers::Coordinated(_) => {
            setting.clock_error = SERVERS_CLOCK_ERROR;
            watch.until_finished(zero, progress).await?;
            Vec::new()
        }
        Servers::Elsewhere { faults, clock_error, .. } => {
            let injuries = faults.iter().map(|fault| fault.injuries(&map, &Topology::default(), zero));
            let injuries = injuries.collect::<Result<Vec<_>>>()?.concat();
            setting.clock_error = *clock_error;
            watch.until_finished(zero, progress).await?;
            injuries
        }
    };

    progress.step("fetching the ends of the logs");
    let liaison = if let Servers::Coordinated(liaison) = stage.servers { Some(liaison) } else { None };
    let (logs, whole) = recorder.finish(&share.audited, liaison).await?;
    watch.look_for_deaths();
    let Watch { crew, servers, footprints, machine, .. } = watch;
    let host = servers.is_some().then(|| MachineLoad {
        server_cores: plan.workload.cluster.machines as usize,
        ..machine.load("this one", "all".into(), plan)
    });
    let (of_servers, deaths) =
        servers.map(|(_, servers)| (servers.footprints, servers.deaths)).unwrap_or_default();
    let footprints = [of_servers, footprints].concat();
    let mut harvest = crew.harvest()?;
    if !whole {
        harvest.tally.incident("the logs could not be fetched to their ends");
    }
    let servers = footprints.iter().filter(|footprint| footprint.trade.is_server());
    setting.memory_peak_and_limit_bytes =
        servers.map(|server| (server.peak_memory_bytes / server.given_cores as u64, CORE_MEMORY_BYTES)).max();
    setting.due = Some(zero + plan.duration() + DUE_AFTER);
    setting.outages = outages(&injuries, map.world.replicas.into());
    setting.patience = plan.source.options.patience.map(|seconds| Duration::from_secs(seconds.into()));
    setting.late_after = (!overload::is_calm(&footprints, &injuries, plan.duration()))
        .then_some(zonedb_protocol::STREAM_LATE_AFTER);
    let recorded = FastSet::from_iter(logs.iter().map(|log| log.shard));
    let (audited, with_gaps) = share.audited.into_iter().partition(|shard| recorded.contains(shard));
    setting.audited = (part.count > 1 || recorded.len() < share.recorded.len()).then_some(audited);
    setting.with_gaps = with_gaps;
    let (record, source) = (Record { setting, logs, clients: harvest.transcripts }, plan.source.clone());
    Ok(Recording {
        source,
        part,
        zero,
        record,
        diaries: harvest.diaries,
        visitors: Vec::new(),
        timed_in: FastMap::default(),
        tally: harvest.tally,
        injuries,
        footprints,
        host,
        deaths,
    })
}

/// Keeps an eye on every process while the bots run.
struct Watch<'a> {
    plan: &'a Plan,
    stage: &'a Stage<'a>,
    scoreboard: &'a Scoreboard,
    crew: Crew,
    /// If the whole cluster is here.
    servers: Option<(&'a RefCell<Cluster>, ServerWatch)>,
    /// The bots', and then this process's.
    footprints: Vec<Footprint>,
    machine: MachineWatch,
}

impl<'a> Watch<'a> {
    fn new(plan: &'a Plan, stage: &'a Stage, scoreboard: &'a Scoreboard, crew: Crew) -> Result<Self> {
        let servers = match stage.servers {
            Servers::Here(cluster) => Some((cluster, ServerWatch::new(plan, &cluster.borrow())?)),
            _ => None,
        };
        let bots =
            (1..=crew.pids().count()).map(|number| Footprint::new(format!("bots{number}"), Trade::Bots));
        let footprints = bots.chain([Footprint::new("recorder".to_owned(), Trade::Recorder)]).collect();
        Ok(Self { plan, stage, scoreboard, crew, servers, footprints, machine: MachineWatch::default() })
    }

    /// Returns time 0.
    async fn until_ready(&mut self, online: u64, progress: &Progress) -> Result<Moment> {
        let (mut ready, mut connections) = ((0, now()), (0, now()));
        loop {
            self.crew.has_finished()?;
            self.keep_in_step();
            if let Some(death) = self.look_for_deaths() {
                bail!("{death}");
            }
            for (last, count) in [(&mut ready, Count::Ready), (&mut connections, Count::Connections)] {
                if last.0 != self.scoreboard.count(count) {
                    *last = (self.scoreboard.count(count), now());
                }
            }
            progress.advance(ready.0, online, format!("{} connections made", connections.0));
            let (all, waited) = (ready.0 == online, now() - ready.1);
            let settled = all && (now() - connections.1 > QUIET || waited > SETTLE_LIMIT);
            match self.stage.servers {
                Servers::Elsewhere { zero, .. } if now() + TICK > zero => {
                    bail!("only {} of {online} bots were ready by the start time", ready.0)
                }
                Servers::Elsewhere { zero, .. } if all => return Ok(zero),
                Servers::Here(_) if settled => return Ok(now() + TICK),
                Servers::Coordinated(liaison) if all => {
                    if settled {
                        liaison.set_phase(Phase::Ready);
                    }
                    if let Some(zero) = liaison.look(|board| board.zero) {
                        return Ok(zero);
                    }
                }
                _ => ensure!(all || waited < READY_LIMIT, "only {} of {online} bots became ready", ready.0),
            }
            sleep(TICK / 5).await;
        }
    }

    async fn until_finished(&mut self, zero: Moment, progress: &Progress) -> Result<()> {
        let (length, mut before) = (self.plan.duration() + CONVERGENCE, (zero, 0));
        host::sleep_until(zero).await;
        while !self.crew.has_finished()? {
            self.keep_in_step();
            let (elapsed, commits) = (now() - zero, self.scoreboard.count(Count::Commits));
            for (footprint, pid) in
                self.footprints.iter_mut().zip(self.crew.pids().chain([std::process::id()]))
            {
                footprint.sample(elapsed.as_secs_f64(), Some(pid), None);
            }
            if now() - before.0 >= Duration::from_secs(1) {
                let rate = (commits - before.1) as f64 / (now() - before.0).as_secs_f64();
                progress.advance(elapsed.as_secs(), length.as_secs(), format!("{rate:.0} commits a second"));
                before = (now(), commits);
            }
            if let Some((cluster, servers)) = &mut self.servers {
                self.machine.sample(elapsed.as_secs_f64());
                servers.sample(cluster, zero).await;
            }
            sleep(TICK).await;
        }
        Ok(())
    }

    /// On separate machines: gives the bots the latest clock offset, and the coordinator their counts of connections.
    fn keep_in_step(&self) {
        if let Servers::Coordinated(liaison) = self.stage.servers {
            self.scoreboard.set_clock_offset(host::clock_offset_us());
            let counts = (0..).map(|index| self.scoreboard.clients_of(index));
            liaison.set_clients(self.stage.gateways.iter().cloned().zip(counts).collect());
        }
    }

    /// Returns the first that there has been.
    fn look_for_deaths(&mut self) -> Option<&String> {
        let (cluster, servers) = self.servers.as_mut()?;
        servers.look_for_deaths(cluster);
        servers.deaths.first()
    }
}

/// Piece by piece, since there may be no room in memory for a second copy of a recording.
pub fn save(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || anyhow::Ok(postcard::to_io(value, BufWriter::new(File::create(path)?))?.flush()?);
    write().with_context(|| format!("writing {}", path.display()))
}

pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
    codec::decode(&bytes)
        .with_context(|| format!("{} is not that kind of file, or is from another version", path.display()))
}
