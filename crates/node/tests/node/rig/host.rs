//! One node's machine: its process, and a disk that takes time and can fail.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;
use zonedb_format::replica::GroupId;
use zonedb_format::{Message, Peer};
use zonedb_model::logic::{self, Entry, Logic, RunError};
use zonedb_model::{Cells, Moment, Timestamp, Value};
use zonedb_node::load::{self, LoadControl, watchdog};
use zonedb_node::{CheckpointJob, Config, Effect, Node, Recovered, Write};

pub struct Host {
    pub config: Config,
    pub node: Option<Node>,
    /// With this, requests wait in the real backlog. Without it, they run as they come.
    pub load: Option<LoadControl>,
    /// What is durable.
    pub disk: Recovered,
    pub sync_time: Duration,
    pub disk_full: bool,
    /// How far its wall clock is ahead, unless it has a `load`.
    pub clock_error: Duration,
    /// How far it is behind, likewise.
    pub clock_lag: Duration,
    /// For how long all its clocks have stood still while it was paused.
    pub stood_still: Duration,
    pub paused: bool,
    pub deaf: bool,
    pub mute: bool,
    /// What it sends to other nodes takes this much longer.
    pub send_delay: Duration,
    /// Maps do not reach it, unless it keeps the directory.
    pub gets_no_maps: bool,
    /// Nobody's word that it has been superseded reaches it.
    pub gets_no_fencing: bool,
    /// So many of its next attempts to load a game fail.
    pub loads_to_fail: Rc<Cell<u32>>,
    /// How long it takes to load a game.
    pub load_time: Rc<Cell<Duration>>,
    /// When it last ran.
    clock: Rc<Cell<Moment>>,
    /// While it is set, the jobs for other threads wait here.
    pub held_jobs: Option<Vec<zonedb_node::Job>>,
    /// What its games have logged.
    pub lines: Vec<String>,
    pub inbox: Vec<(Peer, Message)>,
    writes: VecDeque<(Moment, Write)>,
    /// `None` drops the group's checkpoint.
    checkpoints: VecDeque<(Moment, GroupId, Option<CheckpointJob>)>,
    failed: bool,
    wake: Moment,
    /// The time that its game's runs have taken in all, and the most that they took between two reads of its inbox.
    pub script_time: Rc<Cell<Duration>>,
    pub longest_turn: Duration,
    /// Until then its thread is running the game.
    busy_until: Moment,
    turn_began: Moment,
}

/// A game whose runs take no time, unless they fail with "took N ms". After "ran away and", that was a whole budget.
/// The sweep takes 20 ms to migrate a row, and any other run that migrates rows uses up its time.
struct Timed {
    logic: Box<dyn Logic>,
    /// What the last run has thrown, which a caller is not told.
    thrown: Rc<Cell<Option<String>>>,
    last: Duration,
    total: Rc<Cell<Duration>>,
}

impl Logic for Timed {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn logic::Host) -> Result<Value, RunError> {
        let mut result = self.logic.run(entry, args, host);
        if let (Err(error), Some(thrown)) =
            (&mut result, self.thrown.take().filter(|it| it.contains("took ")))
        {
            error.reason = thrown;
        }
        if let Err(error) = &mut result
            && error.reason.contains("ran away and took")
        {
            error.kind = logic::RunErrorKind::OverBudget;
        }
        if host.has_migrated() {
            result = Err(RunError { kind: logic::RunErrorKind::OutOfTime, reason: "took 250 ms".into() });
        }
        let usual = if entry == Entry::Migration { 20 } else { 0 };
        let took = |error: &RunError| error.reason.split_once("took ")?.1.strip_suffix(" ms")?.parse().ok();
        self.last = Duration::from_millis(result.as_ref().err().and_then(took).unwrap_or(usual));
        self.total.update(|total| total + self.last);
        result
    }

    fn last_run_time(&self) -> Duration {
        self.last
    }
}

/// One turn of the real loop, in which only scripts take time. The host carries out its effects afterwards.
struct Turn<'a> {
    node: &'a mut Node,
    load: &'a mut LoadControl,
    clock: &'a dyn Fn() -> Moment,
}

impl load::Driver for Turn<'_> {
    fn parts(&mut self) -> (&mut Node, &mut LoadControl) {
        (self.node, self.load)
    }

    fn now(&mut self) -> Moment {
        (self.clock)()
    }

    fn clocks(&mut self) -> (Moment, Timestamp) {
        let now = self.now();
        (now, wall(now))
    }

    fn carry_out_effects(&mut self) {}

    fn report_congestion(&mut self) {}

    fn send_held(&mut self) -> u32 {
        0
    }
}

fn wall(now: Moment) -> Timestamp {
    Timestamp(1_800_000_000_000_000 + now.0)
}

impl Host {
    pub fn new(config: Config) -> Self {
        Self {
            config,
            node: None,
            load: None,
            disk: Recovered::default(),
            sync_time: Duration::from_millis(1),
            disk_full: false,
            clock_error: Duration::ZERO,
            clock_lag: Duration::ZERO,
            stood_still: Duration::ZERO,
            paused: false,
            deaf: false,
            mute: false,
            send_delay: Duration::ZERO,
            gets_no_maps: false,
            gets_no_fencing: false,
            loads_to_fail: Rc::default(),
            load_time: Rc::default(),
            clock: Rc::default(),
            held_jobs: None,
            lines: Vec::new(),
            inbox: Vec::new(),
            writes: VecDeque::new(),
            checkpoints: VecDeque::new(),
            failed: false,
            wake: Moment(0),
            script_time: Rc::default(),
            longest_turn: Duration::ZERO,
            busy_until: Moment(0),
            turn_began: Moment(0),
        }
    }

    pub fn start(&mut self, now: Moment) {
        self.crash();
        let now = Moment(now.0 - self.stood_still.as_micros() as u64);
        self.config.random_seed += 1 << 32;
        let (total, loads_to_fail) = (self.script_time.clone(), self.loads_to_fail.clone());
        let load_time = self.load_time.clone();
        let load = Rc::new(move |game: &_| {
            if loads_to_fail.replace(loads_to_fail.get().saturating_sub(1)) > 0 {
                return Err("loading took too long".into());
            }
            let thrown = Rc::new(Cell::new(None));
            let observed = thrown.clone();
            let logic = zonedb_script::load_observed(
                game,
                None,
                Box::new(move |line| observed.set(Some(line.into()))),
            )?;
            Ok(Box::new(Timed { logic, thrown, last: Duration::ZERO, total: total.clone() }) as _)
        });
        let (load_here, time_here, total) = (load.clone(), load_time.clone(), self.script_time.clone());
        let load_here = Box::new(move |game: &_| {
            total.update(|total| total + time_here.get());
            load_here(game)
        });
        let mut node = Node::new(self.config.clone(), self.disk.clone(), load_here, now, self.wall(now));
        let clock = self.clock.clone();
        node.load_later_games_with(Box::new(move |game| {
            let (mut loaded, clock, done) = (Some(load(game)), clock.clone(), clock.get() + load_time.get());
            Box::new(move || loaded.take_if(|_| clock.get() >= done).map_or(Poll::Pending, Poll::Ready))
        }));
        self.node = Some(node);
        self.wake = now;
    }

    /// Its wall clock, when its monotonic clock reads `now`.
    pub fn wall(&self, now: Moment) -> Timestamp {
        Timestamp((wall(now) + self.clock_error).0 - self.clock_lag.as_micros() as u64)
    }

    /// Whatever was not synced is lost.
    pub fn crash(&mut self) {
        (self.node, self.failed) = (None, false);
        self.writes.clear();
        self.checkpoints.clear();
        self.inbox.clear();
    }

    pub fn is_synced(&self) -> bool {
        self.writes.is_empty() && !self.failed
    }

    /// Returns what the node sends.
    pub fn run(&mut self, now: Moment) -> Vec<(Peer, Message)> {
        if self.failed && !self.disk_full && self.node.as_ref().is_some_and(Node::has_stopped) {
            let earlier = self.node.take().unwrap();
            self.start(now);
            self.node.as_mut().unwrap().inherit(&earlier);
        }
        if self.paused || self.node.is_none() {
            return Vec::new();
        }
        let now = Moment(now.0 - self.stood_still.as_micros() as u64);
        if now < self.busy_until {
            return self.run_watchdog(now);
        }
        self.turn_began = now;
        self.clock.set(now);
        let script_time = self.script_time.get();
        self.inbox.retain(|(_, message)| !(self.gets_no_maps && matches!(message, Message::Map(_))));
        self.inbox.retain(|(_, message)| !(self.gets_no_fencing && matches!(message, Message::Fencing(_))));
        let input = self.finish_disk_work(now) | !self.inbox.is_empty();
        let wall = self.wall(now);
        let node = self.node.as_mut().unwrap();
        if let Some(load) = &mut self.load {
            self.inbox.drain(..).for_each(|(from, message)| load.receive(node, now, from, message));
            let clock = &|| now + (self.script_time.get() - script_time);
            self.wake = load::turn(&mut Turn { node, load, clock });
        } else {
            node.read_clocks(now, wall);
            self.inbox.drain(..).for_each(|(from, message)| node.on_message(now, from, message));
            if input || now >= self.wake {
                self.wake = node.poll(now, wall);
            }
        }
        let turn = self.script_time.get() - script_time;
        (self.busy_until, self.longest_turn) = (now + turn, self.longest_turn.max(turn));
        let (mut sent, done) = (Vec::new(), now + self.sync_time);
        for effect in node.effects() {
            match effect {
                Effect::Send(to, message) => sent.push((to, message)),
                _ if self.failed => {}
                Effect::Write(write) => self.writes.push_back((done, write)),
                Effect::Checkpoint(job) => {
                    self.checkpoints.push_back((done + self.sync_time, job.group, Some(job)))
                }
                Effect::DropCheckpoint(group) => self.checkpoints.push_back((done, group, None)),
                Effect::Offload(job) => match &mut self.held_jobs {
                    Some(held) => held.push(job),
                    None => job.run(),
                },
                Effect::Log(_, line) => self.lines.push(line),
            }
        }
        sent
    }

    /// Its loop does nothing for this long, but its process runs.
    pub fn hold_loop(&mut self, now: Moment, span: Duration) {
        self.busy_until = now + span;
    }

    fn run_watchdog(&self, now: Moment) -> Vec<(Peer, Message)> {
        let is_check = now.0.is_multiple_of(watchdog::CHECK_EVERY.as_micros() as u64);
        let map = self.node.as_ref().and_then(Node::map);
        let map = map.filter(|_| is_check && watchdog::should_send(now - self.turn_began));
        let others = map.into_iter().flat_map(|map| map.nodes.keys()).filter(|id| **id != self.config.id);
        others.map(|id| (Peer::Node(*id), Message::Busy)).collect()
    }

    /// Returns whether there was any.
    fn finish_disk_work(&mut self, now: Moment) -> bool {
        let node = self.node.as_mut().unwrap();
        if self.disk_full && !self.writes.is_empty() {
            self.failed = true;
            self.writes.clear();
            self.checkpoints.clear();
            node.on_disk_failed(now);
            return true;
        }
        let before = self.writes.len() + self.checkpoints.len();
        while let Some((_, write)) = self.writes.pop_front_if(|(done, _)| *done <= now) {
            write.ops.into_iter().for_each(|op| self.disk.apply(op));
            node.on_synced(now, write.id);
        }
        while let Some((_, group, job)) = self.checkpoints.pop_front_if(|(done, ..)| *done <= now) {
            let bytes = job.map(CheckpointJob::encode);
            self.disk.groups.entry(group).or_default().checkpoint = bytes.clone();
            bytes.into_iter().for_each(|bytes| node.on_checkpointed(now, group, bytes));
        }
        before != self.writes.len() + self.checkpoints.len()
    }
}
