//! The processes that a part's bots run in. Each is this program again, given a file with its job.

use super::{Servers, Stage, load, save};
use crate::bots::diary::Harvest;
use crate::bots::{self, Job};
use crate::host::{self, Process};
use crate::plan::{Member, Plan};
use crate::workload::{BotChange, EventKind};
use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use zonedb_model::schema::Schema;

/// Fewer bots than this are not worth another process.
const BOTS_A_PROCESS: usize = 400;
/// The first connections are made at this pace, which listening sockets' backlogs can take.
const CONNECTIONS_A_SECOND: f64 = 10_000.0;
const LONGEST_RAMP: Duration = Duration::from_secs(20);

pub struct Crew {
    /// Each with its job's file.
    processes: Vec<(Process, PathBuf)>,
}

impl Crew {
    pub fn start(
        plan: &Plan,
        members: &[Member],
        schema: &Schema,
        stage: &Stage,
        scoreboard: &Path,
    ) -> Result<Self> {
        let files = host::file_limit()? as usize * 3 / 4;
        let sockets: usize = members.iter().map(|member| 1 + abandoned_sockets(plan, member.group)).sum();
        // One core is left for recording the logs.
        let wanted = members.len().div_ceil(BOTS_A_PROCESS).min(stage.cores.len() - 1);
        let count = wanted.max(sockets.div_ceil(files)).max(1);
        // Players do not sign in zone by zone, and regions would be cut for a world that is not the real one.
        let mut members = members.to_vec();
        members.sort_by_key(|member| member.key.0.wrapping_mul(0xd6e8_feb8_6659_fd93));
        let start = |index: usize| {
            let job = Job {
                source: plan.source.clone(),
                schema: schema.clone(),
                members: members.iter().skip(index).step_by(count).copied().collect(),
                gateways: stage.gateways.clone(),
                certificate: stage.certificate.clone(),
                jwt_secret: stage.jwt_secret.clone(),
                ramp: Duration::from_secs_f64(plan.bot_count() as f64 / CONNECTIONS_A_SECOND)
                    .min(LONGEST_RAMP),
                naps_long: !matches!(stage.servers, Servers::Here(_)),
                scoreboard: scoreboard.into(),
            };
            let path = stage.folder.join(format!("bots{}.job", index + 1));
            save(&path, &job)?;
            let mut command = Command::new(std::env::current_exe()?);
            command
                .arg("bots")
                .arg(&path)
                .stdin(Stdio::null())
                .stderr(File::create(path.with_extension("log"))?);
            let process = Process::start(&mut command, &stage.cores)?;
            std::fs::write(path.with_extension("pid"), format!("{}\n", process.0.id()))?;
            Ok((process, path))
        };
        Ok(Self { processes: (0..count).map(start).collect::<Result<_>>()? })
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().map(|(process, _)| process.0.id())
    }

    /// Fails if any of them has.
    pub fn has_finished(&mut self) -> Result<bool> {
        let mut finished = true;
        for (process, job) in &mut self.processes {
            match process.0.try_wait()? {
                Some(status) if !status.success() => {
                    bail!(
                        "a process of bots failed ({status}): {}",
                        std::fs::read_to_string(job.with_extension("log"))?
                    )
                }
                status => finished &= status.is_some(),
            }
        }
        Ok(finished)
    }

    pub fn harvest(self) -> Result<Harvest> {
        let take = |(_, job): &(Process, PathBuf)| {
            let path = job.with_extension("harvest");
            load::<Harvest>(&path).and_then(|harvest| Ok(std::fs::remove_file(&path).map(|()| harvest)?))
        };
        let mut all = Harvest::default();
        for harvest in self.processes.par_iter().map(take).collect::<Result<Vec<_>>>()? {
            all.diaries.extend(harvest.diaries);
            all.transcripts.extend(harvest.transcripts);
            all.tally.absorb(harvest.tally);
        }
        Ok(all)
    }
}

/// What each of those processes does.
pub fn work(job: &Path) -> Result<()> {
    let harvest = bots::play(&load(job)?).context("running the bots")?;
    save(&job.with_extension("harvest"), &harvest)
}

/// How many connections a bot of this group may leave open behind it.
fn abandoned_sockets(plan: &Plan, group: usize) -> usize {
    let silent = |kind: &EventKind| match kind {
        EventKind::Bots(cast) => {
            cast.group == plan.workload.groups[group].name
                && matches!(cast.change, BotChange::Disconnect { silent: true, .. })
        }
        EventKind::Machines(_) => false,
    };
    let events = plan.workload.events.iter().filter(|event| silent(&event.kind));
    events.map(|event| event.times(plan.workload.duration).count()).sum()
}
