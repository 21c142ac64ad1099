//! The machine that coordinates a run: it sets up the world, chooses time 0, finds who holds each event's role,
//! and merges the results.
//!
//! Every machine sends it a [`Heartbeat`] ten times a second and gets the [`Board`] in reply. The board states
//! only facts about the run. What a machine does about them follows from its own copy of the workload.

use super::Run;
use crate::certificate::Certificate;
use crate::cli::Outputs;
use crate::cluster::{
    Commands, Conductor, Injury, OutsideFault, Reach, Strike, fill_world, found_world, random,
};
use crate::host::{self, now};
use crate::measure::Outcome;
use crate::part::await_stillness;
use crate::plan::CONVERGENCE;
use crate::report::{Grade, Report};
use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use zonedb_model::{Moment, Stamp};

/// How long machines may take to be started, all together.
pub const JOIN_LIMIT: Duration = Duration::from_secs(600);
/// A run cannot go on without a machine of bots, but one that is checking may be slow.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(120);
/// A machine of servers that is silent for this long at the end is taken to be down.
const DOWN_AFTER: Duration = Duration::from_secs(10);
/// Every machine hears of time 0 well before it.
const NOTICE: Duration = Duration::from_secs(2);

/// How far a machine has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Starting,
    /// Its servers listen.
    Listening,
    /// Its bots have their results.
    Ready,
    /// Its bots have stopped.
    Played,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    pub machine: usize,
    /// Random for each start of the machine's bench.
    pub incarnation: u64,
    pub phase: Phase,
    /// How many of its bots are connected to each URL.
    pub clients: Vec<(String, u64)>,
    /// The firings whose faults it has suffered and undone.
    pub undone: Vec<usize>,
    /// The highest stamp in its logs, once they hold all that any bot has seen.
    pub reached: Option<Stamp>,
    pub failure: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Board {
    /// Random for each run, so that a machine that restarts can tell this run's data from an earlier one's.
    pub run_id: u64,
    pub is_set_up: bool,
    pub zero: Option<Moment>,
    pub strikes: Vec<Strike>,
    /// All bots have stopped.
    pub is_played: bool,
    /// The stamp at which every part ends its logs.
    pub cut: Option<Stamp>,
    /// The report is written.
    pub is_finished: bool,
    pub failure: Option<String>,
}

#[derive(Default)]
struct State {
    board: Board,
    /// Each machine's latest heartbeat, and when it came.
    heard: BTreeMap<usize, (Heartbeat, Moment)>,
    /// From a machine's last heartbeat until its first after a restart.
    absences: Vec<(usize, Range<Moment>)>,
    outcomes: BTreeMap<usize, Outcome>,
}

pub struct Coordinator {
    state: Mutex<State>,
    pub certificate: Option<Certificate>,
    pub injuries: OnceLock<Vec<Injury>>,
}

impl Coordinator {
    pub fn new(tls: bool) -> Result<Self> {
        let state = State { board: Board { run_id: random(), ..Board::default() }, ..State::default() };
        let certificate = tls.then(Certificate::generate).transpose()?;
        Ok(Self { state: Mutex::new(state), certificate, injuries: OnceLock::new() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn on_heartbeat(&self, heartbeat: Heartbeat) -> (Moment, Board) {
        let (state, now) = (&mut *self.state(), now());
        state.board.failure = state.board.failure.take().or(heartbeat.failure.clone());
        let (machine, incarnation) = (heartbeat.machine, heartbeat.incarnation);
        if let Some((before, at)) = state.heard.insert(machine, (heartbeat, now))
            && before.incarnation != incarnation
        {
            state.absences.push((machine, at..now));
        }
        (now, state.board.clone())
    }

    pub fn on_hand_in(&self, machine: usize, outcome: Outcome) {
        self.state().outcomes.insert(machine, outcome);
    }

    /// Takes the run from its start to its report.
    pub async fn direct(&self, run: &Run<'_>, faults: &[OutsideFault], outputs: &Outputs) -> Result<Grade> {
        let Run { plan, operator, topology, progress, .. } = run;
        let is_listening = |state: &State, machine| {
            state.heard.get(&machine).is_some_and(|it| it.0.phase >= Phase::Listening)
        };
        self.wait_for(run, "every machine's servers to start", is_listening).await?;
        progress.step("founding the cluster");
        found_world(plan, operator, topology.gateway_threads()).await?;
        progress.step("loading the world");
        fill_world(plan, operator).await?;
        await_stillness(operator, &Vec::from_iter(plan.grid.shards())).await?;
        self.state().board.is_set_up = true;

        self.wait_for_parts(run, "every machine's bots to connect", |it| it.phase >= Phase::Ready).await?;
        let (map, zero) = (operator.map().await?, now() + NOTICE);
        let end = zero + plan.duration();
        self.state().board.zero = Some(zero);

        let clients = |url: &str| {
            let state = self.state();
            let counts = state.heard.values().flat_map(|(heartbeat, _)| &heartbeat.clients);
            counts.filter(|(other, _)| other == url).map(|(_, count)| count).sum()
        };
        let has_undone = |host: &str, firing| {
            let machine = run.hosts.index_of(host).expect("the topology has only listed hosts");
            self.state().heard[&machine].0.undone.contains(&firing)
        };
        let announce = |strike| self.state().board.strikes.push(strike);
        let reach = Reach::Announced { announce: &announce, has_undone: &has_undone };
        let commands = Commands::new(&run.zonedb, plan, topology, &run.secrets);
        let mut injuries =
            Conductor::new(plan, zero, topology, operator, &commands, &clients, reach).conduct().await?;
        host::sleep_until(end + CONVERGENCE).await;
        let absences = self.absences(run, zero..end);
        for fault in faults.iter().chain(&absences) {
            injuries.extend(fault.injuries(&map, topology, zero)?);
        }
        self.injuries.get_or_init(|| injuries);

        self.wait_for_parts(run, "every machine's bots to stop", |it| it.phase >= Phase::Played).await?;
        self.state().board.is_played = true;
        self.wait_for_parts(run, "the ends of every machine's logs", |it| it.reached.is_some()).await?;
        let cut = self.state().heard.values().filter_map(|(heartbeat, _)| heartbeat.reached).max();
        self.state().board.cut = cut;

        let has_handed_in = |state: &State, machine: usize| {
            let is_down =
                !run.hosts.machines[machine].has_bots && now() - state.heard[&machine].1 > DOWN_AFTER;
            is_down || state.outcomes.contains_key(&machine)
        };
        self.wait_for(run, "every machine's result", has_handed_in).await?;
        let mut outcomes = std::mem::take(&mut self.state().outcomes).into_values();
        let first = outcomes.next().context("no machine has handed in a result")?;
        let grade = Report::new(outcomes.try_fold(first, Outcome::merge)?, None, None)?.publish(outputs)?;
        self.state().board.is_finished = true;
        Ok(grade)
    }

    /// The machines that went down during the run, as when their power is cut from outside.
    fn absences(&self, run: &Run, Range { start: zero, end }: Range<Moment>) -> Vec<OutsideFault> {
        let state = self.state();
        let silent = state.heard.iter().filter(|(_, (_, at))| now() - *at > CONVERGENCE);
        let absences =
            state.absences.iter().cloned().chain(silent.map(|(machine, (_, at))| (*machine, *at..end)));
        let during = absences.filter(|(_, span)| span.start < end && zero < span.end);
        let fault = |(machine, span): (usize, Range<Moment>)| OutsideFault {
            at: span.start - zero,
            lasts: span.end.min(end) - span.start.max(zero),
            target: run.hosts.machines[machine].name.clone(),
        };
        during.map(fault).collect()
    }

    /// Waits for the machines that have bots.
    async fn wait_for_parts(&self, run: &Run<'_>, what: &str, is_done: fn(&Heartbeat) -> bool) -> Result<()> {
        let is_done = |state: &State, machine: usize| {
            !run.hosts.machines[machine].has_bots || is_done(&state.heard[&machine].0)
        };
        self.wait_for(run, what, is_done).await
    }

    async fn wait_for(
        &self,
        run: &Run<'_>,
        what: &str,
        is_done: impl Fn(&State, usize) -> bool,
    ) -> Result<()> {
        run.progress.step(format!("waiting for {what}"));
        let (began, machines) = (now(), &run.hosts.machines);
        loop {
            {
                let state = self.state();
                let awaited: Vec<_> =
                    (0..machines.len()).filter(|machine| !is_done(&state, *machine)).collect();
                if awaited.is_empty() {
                    return Ok(());
                }
                for machine in awaited {
                    let name = &machines[machine].name;
                    match state.heard.get(&machine) {
                        None if now() - began > JOIN_LIMIT => bail!("{name} was never started"),
                        Some((_, at)) if now() - *at > SILENCE_LIMIT => bail!("{name} has gone silent"),
                        _ => {}
                    }
                }
            }
            tokio::time::sleep(super::POLL).await;
        }
    }
}
