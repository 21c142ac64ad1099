//! What each verb does, from its arguments to its exit code.

use crate::backup::Backup;
use crate::cli::{Access, Outputs, PartArgs, Run, WorkloadArgs};
use crate::cluster::{Cluster, Instance, fill_world, find_zonedb, found_world, operator};
use crate::folder::Folder;
use crate::host;
use crate::measure::{Lookup, Outcome, judge};
use crate::part::{self, Recorder, Recording, Servers, Stage, load, save};
use crate::plan::{Part, Plan};
use crate::progress::Progress;
use crate::report::{Grade, Report};
use anyhow::{Result, ensure};
use rayon::prelude::*;
use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// Servers get a core each only if this many are left for the bots.
const BOT_CORES_AT_LEAST: usize = 2;
/// Somewhat more than the servers and the bench come to hold.
const WARM_BYTES_A_BOT: u64 = 600 << 10;

pub async fn run(args: Run) -> Result<Grade> {
    let (plan, zonedb) = (args.workload.plan()?, find_zonedb(args.zonedb.clone())?);
    let (folder, progress) = (Folder::create(args.keeping.folder.as_deref())?, Progress::start());
    let (cores, machines) = (host::cores()?, plan.workload.cluster.machines as usize);
    let pinned = !args.no_pin && cores.len() >= machines + BOT_CORES_AT_LEAST;
    let layout = Layout { cores: &cores, pinned: if pinned { machines } else { 0 } };
    if pinned && !args.cold {
        progress.step("warming the machine's memory");
        host::warm_memory(WARM_BYTES_A_BOT * plan.bot_count(), cores.len())?;
    }
    let recording = conduct(&plan, &zonedb, folder.path(), layout, &args, &progress)
        .await
        .inspect_err(|_| folder.keep())?;
    host::confine(&cores)?;
    let outcome = judge_and_keep(recording.into(), None, args.keeping.record, &folder, &progress).await?;
    progress.step("done");
    drop((progress, folder));
    Report::new(outcome, Some(pinned), None)?.publish(&args.outputs)
}

/// The first `pinned` cores are the servers', one each.
struct Layout<'a> {
    cores: &'a [usize],
    pinned: usize,
}

async fn conduct(
    plan: &Plan,
    zonedb: &Path,
    folder: &Path,
    layout: Layout<'_>,
    args: &Run,
    progress: &Progress,
) -> Result<Recording> {
    let (own, shared) = layout.cores.split_at(layout.pinned);
    host::file_limit()?;
    host::confine(shared)?;
    let mut cluster =
        Cluster::start_all(plan, zonedb, folder, |range| own.get(range).unwrap_or(shared).to_vec())?;
    let pids = cluster.servers.iter().map(|server| format!("{}={}", server.name, server.pid().unwrap_or(0)));
    progress.step(format!("started in {}: {}", folder.display(), pids.collect::<Vec<_>>().join(" ")));
    cluster.wait_listening().await?;

    progress.step("founding the cluster");
    let operator = operator(plan, cluster.topology.node_addresses(), &cluster.secrets.admin_token);
    let gateways = cluster.topology.front().map(Instance::address).collect();
    let (share, jwt_secret) = (plan.share(Part::WHOLE), cluster.secrets.jwt.clone());
    let certificate = cluster.certificate.as_ref().map(|certificate| certificate.der.clone());
    let gateway_threads = cluster.topology.gateway_threads();
    let set_up = async {
        found_world(plan, &operator, gateway_threads).await?;
        let recorder = Recorder::from_the_beginning(&operator, &share.recorded, folder)?;
        progress.step("loading the world");
        fill_world(plan, &operator).await.map(|_| recorder)
    };
    let death = async {
        loop {
            match cluster.servers.iter_mut().find_map(|server| server.death()) {
                Some(death) => return anyhow::anyhow!(death),
                None => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
    };
    let recorder = tokio::select! {
        recorder = set_up => recorder?,
        death = death => return Err(death),
    };

    let mut backup = None;
    if args.backup {
        progress.step("starting the backup");
        backup = Some(Backup::start(zonedb, folder, &cluster, &operator, shared).await?);
    }

    let cluster = RefCell::new(cluster);
    let (folder, cores, servers) = (folder.into(), shared.to_vec(), Servers::Here(&cluster));
    let stage =
        Stage { operator: operator.clone(), gateways, certificate, jwt_secret, folder, cores, servers };
    let recording = part::play(plan, share, recorder, &stage, progress).await?;
    if let Some(backup) = backup {
        progress.step("restoring the backup");
        println!("{}", backup.restore(plan, cluster.into_inner(), &operator, layout.cores).await?);
    } else if args.stop_gently {
        progress.step("stopping the servers");
        cluster.borrow_mut().servers.iter_mut().rev().try_for_each(|server| server.stop())?;
    }
    Ok(recording)
}

/// On another thread, so that an interrupt is still heard. The recording is saved where `asked`, or after a broken promise.
pub async fn judge_and_keep(
    recording: Arc<Recording>,
    lookup: Option<Box<Lookup>>,
    asked: Option<PathBuf>,
    folder: &Folder,
    progress: &Progress,
) -> Result<Outcome> {
    progress.step("checking");
    let fallback = folder.path().join("record");
    let outcome = tokio::task::spawn_blocking(move || {
        asked.iter().try_for_each(|path| save(path, &recording))?;
        let outcome = judge(&recording, lookup.as_deref())?;
        if asked.is_none() && outcome.is_broken() {
            save(&fallback, &recording)?;
        }
        // Freeing it piece by piece would only keep the user waiting.
        std::mem::forget(recording);
        anyhow::Ok(outcome)
    });
    let outcome = outcome.await??;
    if outcome.is_broken() {
        folder.keep();
    }
    Ok(outcome)
}

pub async fn set_up(workload: WorkloadArgs, access: Access) -> Result<Grade> {
    let plan = workload.plan()?;
    let operator = operator(&plan, access.join.clone(), &access.admin_token);
    found_world(&plan, &operator, 1).await?;
    let rows = fill_world(&plan, &operator).await?;
    part::await_stillness(&operator, &Vec::from_iter(plan.grid.shards())).await?;
    println!("{}: set up on {} nodes, with {rows} rows", plan.workload.name, access.join.len());
    Ok(Grade::Held)
}

pub fn shares(workload: &WorkloadArgs, count: usize, margin: Option<u16>) -> Result<Grade> {
    let plan = workload.plan()?;
    let (calls, division) = (plan.calls_by_zone(), plan.divide(count));
    let line = |index| {
        let share = plan.dealt_share(&division, Part { index, count }, margin);
        let calls: f64 = share.recorded.iter().map(|shard| calls[usize::from(shard.0)]).sum();
        let (part, bots, zones) = (share.part, share.members.len(), share.recorded.len());
        format!("part {part}: {bots} bots, and {zones} zones' logs with {:.1} million calls", calls / 1e6)
    };
    (0..count).into_par_iter().map(line).collect::<Vec<_>>().iter().for_each(|line| println!("{line}"));
    Ok(Grade::Held)
}

pub async fn part(args: PartArgs) -> Result<Grade> {
    let (plan, progress) = (args.workload.plan()?, Progress::start());
    ensure!(!plan.workload.cluster.tls, "`part` has no TLS, since it does not know the servers' certificate");
    let folder = Folder::create(args.keeping.folder.as_deref())?;
    let operator = operator(&plan, args.access.join, &args.access.admin_token);
    let mut gateways = args.urls;
    if gateways.is_empty() {
        gateways.extend(operator.map().await?.gateways.values().map(|gateway| gateway.url.clone()));
    }
    ensure!(!gateways.is_empty(), "the cluster has no gateways");
    let servers = Servers::Elsewhere {
        zero: host::moment_at(args.start_at),
        faults: args.fault,
        clock_error: Duration::from_millis(args.clock_error_ms),
    };
    let (jwt_secret, cores) = (args.jwt_secret, host::cores()?);
    let mut share = plan.share(args.part);
    if let Some(zones) = args.margin {
        plan.narrow(&mut share, zones);
    }
    progress.step(format!("taking pictures of {} shards", share.recorded.len()));
    let recorder = Recorder::from_now(&operator, &share.recorded, folder.path()).await?;
    let stage = Stage {
        operator,
        gateways,
        certificate: None,
        jwt_secret,
        folder: folder.path().into(),
        cores,
        servers,
    };
    let recording =
        part::play(&plan, share, recorder, &stage, &progress).await.inspect_err(|_| folder.keep())?;
    let outcome = judge_and_keep(recording.into(), None, args.keeping.record, &folder, &progress).await?;
    drop((progress, folder));
    hand_in(&outcome, &args.result)
}

fn hand_in(outcome: &Outcome, result: &Path) -> Result<Grade> {
    save(result, outcome)?;
    outcome.verdict.violations.iter().for_each(|violation| println!("{violation}"));
    let (grade, word) = if outcome.is_broken() {
        (Grade::Broken, "a promise was BROKEN")
    } else {
        (Grade::Held, "no promise broken so far")
    };
    println!("part {}: {word}; the result is in {}", outcome.parts[0], result.display());
    Ok(grade)
}

pub fn merge(results: &[PathBuf], memory_mib: Option<f64>, outputs: &Outputs) -> Result<Grade> {
    let first: Outcome = load(&results[0])?;
    let outcome = results[1..].iter().try_fold(first, |outcome, path| outcome.merge(load(path)?))?;
    Report::new(outcome, None, memory_mib)?.publish(outputs)
}

pub fn check(record: &Path, result: Option<&Path>, outputs: &Outputs) -> Result<Grade> {
    let outcome = judge(&load(record)?, None)?;
    match result {
        Some(result) => hand_in(&outcome, result),
        None => Report::new(outcome, None, None)?.publish(outputs),
    }
}
