//! A run on separate machines. Each is given the same workload and list of hosts, and its own name in that list.
//!
//! A machine starts its servers, plays its share of the bots, checks one region of the world, and hands its result
//! to the [`coordinator`]. All of them tell the time by the coordinator's clock.

mod clock;
mod coordinator;
mod exchange;
mod hosts;
mod liaison;
mod rpc;

pub use coordinator::Phase;
pub use liaison::Liaison;

use crate::certificate::Certificate;
use crate::cli::MachineArgs;
use crate::cluster::{Cluster, Injury, Instance, Secrets, Site, Strike, Topology, find_zonedb, operator};
use crate::folder::Folder;
use crate::host::{self, now};
use crate::measure::{FaultMark, Outcome};
use crate::part::{self, MachineWatch, Recorder, ServerWatch, Servers, Stage, TICK, save};
use crate::plan::{CONVERGENCE, Part, Plan};
use crate::progress::Progress;
use crate::report::Grade;
use crate::verbs::judge_and_keep;
use crate::workload::Fault;
use anyhow::{Context, Result, bail, ensure};
use coordinator::{Coordinator, SILENCE_LIMIT};
use exchange::{Exchange, Peers};
use futures_util::future::try_join_all;
use hosts::{Hosts, Machine};
use ring::digest::{SHA256, digest};
use rpc::{Connection, Fingerprint, Request};
use serde::de::DeserializeOwned;
use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use zonedb_model::{Moment, codec};
use zonedb_operator::Operator;

/// How often a wait looks at what the heartbeats have brought.
const POLL: Duration = Duration::from_millis(20);
/// A machine stays this long after the end, or after a failure, so that the others hear of it.
const LINGER: Duration = Duration::from_secs(2);
/// The run's clock starts here, whatever the coordinator's own clock shows.
const CLOCK_START: Moment = Moment(1_000_000);
/// Somewhat more than a server comes to hold for each of its cores, and a process of bots for each bot.
const WARM_BYTES_A_CORE: u64 = 1 << 30;
const WARM_BYTES_A_BOT: u64 = 300 << 10;

/// What all the steps of one machine's run have in common.
struct Run<'a> {
    args: &'a MachineArgs,
    zonedb: PathBuf,
    plan: Plan,
    hosts: Hosts,
    /// This machine's index in `hosts`.
    me: usize,
    topology: Topology,
    fingerprint: Fingerprint,
    secrets: Secrets,
    operator: Operator,
    liaison: Liaison,
    exchange: Arc<Exchange>,
    progress: Progress,
}

/// Does this machine's share of a run. Only the coordinator's grade is that of the whole.
pub async fn run_machine(args: MachineArgs) -> Result<Grade> {
    let list =
        std::fs::read_to_string(&args.hosts).with_context(|| format!("reading {}", args.hosts.display()))?;
    let hosts = Hosts::parse(&list, args.port).with_context(|| args.hosts.display().to_string())?;
    let (me, mut source) = (hosts.index_of(&args.name)?, args.workload.source()?);
    hosts.override_cores(&mut source.options)?;
    let settings = codec::encode(&(&source, &list, &args.secret, args.margin));
    let fingerprint = digest(&SHA256, &settings).as_ref().try_into()?;
    let plan = Plan::new(source)?;
    let (topology, secrets) = (hosts.topology(&plan)?, Secrets::derived_from(&args.secret));
    for fault in &args.fault {
        ensure!(topology.named(&fault.target).next().is_some(), "--fault: no server is at {}", fault.target);
    }
    std::fs::create_dir_all(&args.out).with_context(|| format!("making {}", args.out.display()))?;

    let coordinator = (me == hosts.coordinator()).then(|| Coordinator::new(plan.workload.cluster.tls));
    let (coordinator, exchange) = (coordinator.transpose()?.map(Arc::new), Arc::<Exchange>::default());
    if coordinator.is_some() {
        host::set_clock_offset(CLOCK_START.0 as i64 - host::machine_now().0 as i64);
    }
    let (coordinating, exchanging) = (coordinator.clone(), exchange.clone());
    rpc::serve(&hosts.address(me), fingerprint, move |it| answer(it, coordinating.as_deref(), &exchanging))?;
    let (address, length) = (hosts.address(hosts.coordinator()), plan.duration() + CONVERGENCE);
    eprintln!("{} runs {}, and {} coordinates", args.name, hosts.machines[me].kind(), address.0);
    let liaison = Liaison::join(address, fingerprint, me, coordinator.is_some(), length).await?;

    let operator = operator(&plan, topology.node_addresses(), &secrets.admin_token);
    let progress = Progress::start();
    let run = Run {
        args: &args,
        zonedb: find_zonedb(args.zonedb.clone())?,
        plan,
        hosts,
        me,
        topology,
        fingerprint,
        secrets,
        operator,
        liaison,
        exchange,
        progress,
    };
    let direct = async {
        match &coordinator {
            Some(coordinator) => coordinator.direct(&run, &args.fault, &args.outputs()).await,
            None => Ok(Grade::Held),
        }
    };
    let data = run.data_folder().await?;
    let result = tokio::select! {
        both = async { tokio::try_join!(direct, run.take_part(&data)) } => both.map(|(grade, ())| grade),
        failure = run.liaison.failure() => Err(failure),
    };
    if let Err(error) = &result {
        run.liaison.set_failure(format!("on {}: {error:#}", args.name));
    }
    let _ = std::fs::remove_dir_all(data);
    sleep(LINGER).await;
    result
}

fn answer(request: Request, coordinator: Option<&Coordinator>, exchange: &Exchange) -> Result<Vec<u8>> {
    let coordinator = coordinator.context("this machine is not the coordinator");
    Ok(match request {
        Request::Heartbeat(heartbeat) => codec::encode(&coordinator?.on_heartbeat(heartbeat)),
        Request::Certificate => codec::encode(&coordinator?.certificate),
        Request::Injuries => codec::encode(coordinator?.injuries.wait()),
        Request::HandIn(machine, outcome) => {
            coordinator?.on_hand_in(machine, *outcome);
            Vec::new()
        }
        Request::Records { part } => exchange.on_records(part)?,
        Request::Sendings { batch, calls } => codec::encode(&exchange.on_sendings(batch, &calls)?),
    })
}

impl Run<'_> {
    fn machine(&self) -> &Machine {
        &self.hosts.machines[self.me]
    }

    /// It outlasts a restart of this machine within the run. What earlier runs left beside it is removed.
    async fn data_folder(&self) -> Result<PathBuf> {
        let run_id = self.liaison.until(|board| Some(board.run_id)).await;
        let parent = self.args.data.clone().unwrap_or_else(std::env::temp_dir);
        let parent = std::path::absolute(parent.join(format!("zonedb-bench-{}", self.args.name)))?;
        let folder = parent.join(format!("{run_id:016x}"));
        std::fs::create_dir_all(&folder).with_context(|| format!("making {}", folder.display()))?;
        for entry in std::fs::read_dir(parent)?.flatten().filter(|entry| entry.path() != folder) {
            std::fs::remove_dir_all(entry.path())?;
        }
        Ok(folder)
    }

    async fn ask_coordinator<T: DeserializeOwned + Send + 'static>(&self, request: Request) -> Result<T> {
        let (address, fingerprint) = (self.hosts.address(self.hosts.coordinator()), self.fingerprint);
        let ask = move || Connection::open(&address, fingerprint, SILENCE_LIMIT)?.ask(&request);
        spawn_blocking(ask).await?.context("asking the coordinator")
    }

    /// The cores for the servers, and those for everything else.
    fn divide_cores(&self) -> Result<(Vec<usize>, Vec<usize>)> {
        let (mut all, machine) = (host::cores()?, self.machine());
        all.sort_unstable();
        if self.args.no_pin {
            return Ok((all.clone(), all));
        }
        let own = machine.servers.map_or(0, |(_, cores)| cores);
        let needed = own + usize::from(machine.has_bots);
        ensure!(
            all.len() >= needed,
            "the list of hosts needs {needed} cores here, and there are {}",
            all.len()
        );
        Ok((all[..own].to_vec(), if all.len() > own { all[own..].to_vec() } else { all }))
    }

    async fn take_part(&self, data: &Path) -> Result<()> {
        let (machine, (server_cores, other_cores)) = (self.machine(), self.divide_cores()?);
        let (all_cores, has_begun) = (host::cores()?, self.liaison.look(|board| board.zero).is_some());
        ensure!(!(has_begun && machine.has_bots), "a machine with bots cannot rejoin a run");
        if !self.args.cold && !has_begun {
            self.progress.step("warming the machine's memory");
            let cores = machine.servers.map_or(0, |(_, cores)| cores as u64);
            let bots = u64::from(machine.has_bots) * self.plan.bot_count() / self.hosts.parts().len() as u64;
            host::warm_memory(WARM_BYTES_A_CORE * cores + WARM_BYTES_A_BOT * bots, all_cores.len())?;
        }
        host::file_limit()?;
        host::confine(&other_cores)?;
        let certificate: Option<Certificate> = self.ask_coordinator(Request::Certificate).await?;
        let site = Site {
            zonedb: &self.zonedb,
            folder: &std::path::absolute(&self.args.out)?,
            data,
            flags: &machine.flags,
        };
        let (topology, secrets) = (self.topology.clone(), self.secrets.clone());
        let cores = |instance: &Instance| (instance.host == machine.name).then(|| server_cores.clone());
        let mut cluster = Cluster::start(&self.plan, topology, secrets, certificate.clone(), &site, cores)?;
        cluster.wait_listening().await?;
        self.liaison.set_phase(Phase::Listening);

        let cluster = RefCell::new(cluster);
        let bots = async {
            if !machine.has_bots {
                return Ok(None);
            }
            self.play_and_check(certificate, other_cores, &all_cores).await.map(Some)
        };
        let (mut outcome, of_bots) = tokio::try_join!(self.watch(&cluster), bots)?;
        outcome.deaths.extend(cluster.borrow_mut().servers.iter_mut().filter_map(|server| server.death()));
        let outcome = of_bots.into_iter().try_fold(outcome, Outcome::merge)?;
        self.progress.step("handing in the result");
        // If the coordinator is lost, `merge` can still make the report.
        let spare = self.args.out.join("result");
        save(&spare, &outcome)?;
        self.ask_coordinator::<()>(Request::HandIn(self.me, Box::new(outcome))).await?;
        self.liaison.until(|board| board.is_finished.then_some(())).await;
        Ok(std::fs::remove_file(spare)?)
    }

    /// Watches this machine and its servers until the bots stop, and applies the events that fall on them.
    async fn watch(&self, cluster: &RefCell<Cluster>) -> Result<Outcome> {
        let zero = loop {
            if let Some(death) = cluster.borrow_mut().servers.iter_mut().find_map(|server| server.death()) {
                bail!("{death}");
            }
            match self.liaison.look(|board| board.zero) {
                Some(zero) => break zero,
                None => sleep(POLL).await,
            }
        };
        self.progress
            .step(format!("time 0 is at {:.3} s since 1970", (host::epoch().0 + zero.0) as f64 / 1e6));
        let (mut servers, mut machine) =
            (ServerWatch::new(&self.plan, &cluster.borrow())?, MachineWatch::default());
        let sampling = async {
            host::sleep_until(zero).await;
            while now() < zero + self.plan.duration() + CONVERGENCE {
                machine.sample((now() - zero).as_secs_f64());
                servers.sample(cluster, zero).await;
                sleep(TICK).await;
            }
            Ok(())
        };
        let events =
            (0..self.plan.machine_firings().count()).map(|number| self.apply_strike(number, zero, cluster));
        let (faults, ()) = tokio::try_join!(try_join_all(events), sampling)?;

        let Machine { name, servers: own, has_bots, .. } = self.machine();
        let mut load = machine.load(name, self.machine().kind(), &self.plan);
        load.server_cores = own.map_or(0, |(_, cores)| cores);
        load.has_bots_beside_edges = *has_bots && own.is_some();
        load.clock_error_ms = self.liaison.clock_error().as_secs_f64() * 1000.0;
        Ok(Outcome::of_machine(&self.plan, faults.concat(), servers, load))
    }

    /// Waits to hear who held the role in one firing of an event. Those of them that run here suffer its fault.
    async fn apply_strike(
        &self,
        firing: usize,
        zero: Moment,
        cluster: &RefCell<Cluster>,
    ) -> Result<Vec<FaultMark>> {
        let is_here =
            |address: &String| self.topology.at(address).is_some_and(|it| it.host == self.args.name);
        let hits = |strike: &&Strike| strike.firing == firing && strike.addresses.iter().any(is_here);
        let strike = tokio::select! {
            strike = self.liaison.until(|board| board.strikes.iter().find(hits).cloned()) => strike,
            () = host::sleep_until(zero + self.plan.duration()) => return Ok(Vec::new()),
        };
        let strike = Strike { from: strike.from.max(now()), ..strike };
        if strike.from > strike.until {
            return Ok(Vec::new());
        }
        host::sleep_until(strike.from).await;
        let (target, _) =
            self.plan.machine_firings().nth(firing).context("the workload has no such event")?;
        let hit = strike.apply(target.fault, cluster).await?;
        self.liaison.note_undone(firing);
        // A restart lasts until the check passes, which only the coordinator knows.
        if target.fault == (Fault::Restart {}) {
            return Ok(Vec::new());
        }
        let mark =
            |machine| FaultMark::applied(target.describe(), machine, strike.from - zero, strike.until - zero);
        Ok(hit.into_iter().map(mark).collect())
    }

    async fn play_and_check(
        &self,
        certificate: Option<Certificate>,
        cores: Vec<usize>,
        all_cores: &[usize],
    ) -> Result<Outcome> {
        let (Self { plan, progress, .. }, parts) = (self, self.hosts.parts());
        let part = Part { index: parts.partition_point(|other| *other < self.me), count: parts.len() };
        let (division, folder) = (plan.divide(part.count), Folder::create(None)?);
        let share = plan.dealt_share(&division, part, self.args.margin);
        self.liaison.until(|board| board.is_set_up.then_some(())).await;
        progress.step(format!("taking pictures of {} shards", share.recorded.len()));
        let recorder = Recorder::from_now(&self.operator, &share.recorded, folder.path()).await?;

        let is_mine = |front: &&Instance| self.machine().servers.is_none() || front.host == self.args.name;
        let stage = Stage {
            operator: self.operator.clone(),
            gateways: self.topology.front().filter(is_mine).map(Instance::address).collect(),
            certificate: certificate.map(|certificate| certificate.der),
            jwt_secret: self.secrets.jwt.clone(),
            folder: folder.path().into(),
            cores,
            servers: Servers::Coordinated(&self.liaison),
        };
        let mut recording =
            part::play(plan, share, recorder, &stage, progress).await.inspect_err(|_| folder.keep())?;
        recording.injuries = self.ask_coordinator::<Vec<Injury>>(Request::Injuries).await?;
        recording.footprints.iter_mut().for_each(|footprint| footprint.host.clone_from(&self.args.name));

        progress.step("exchanging the bots' records");
        host::confine(all_cores)?;
        let addresses = parts.iter().map(|machine| self.hosts.address(*machine)).collect();
        let peers = Arc::new(Peers { division, addresses, fingerprint: self.fingerprint });
        let (exchange, swapping) = (self.exchange.clone(), peers.clone());
        let recording = spawn_blocking(move || exchange.swap(recording, &swapping)).await??;
        let lookup = Box::new(move |batch, calls: &[_]| peers.sendings(batch, calls));
        judge_and_keep(recording, Some(lookup), self.args.record.clone(), &folder, progress).await
    }
}
