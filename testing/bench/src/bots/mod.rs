//! A process of bots: one thread, one `epoll` and one heap of timers.
//!
//! It is given a [`Job`], connects, learns time 0 from the scoreboard, plays, and leaves a
//! [`Harvest`] in a file. Nothing is checked or timed here beyond what the client's core does itself.

mod attempts;
mod bot;
mod choices;
mod cues;
pub mod diary;
mod line;
mod routine;
mod stamps;
mod tls;
mod walk;
mod wire;
mod witness;

pub use line::NEVER;
pub use tls::trusting;

use crate::game::Driftmere;
use crate::host;
use crate::plan::{CONVERGENCE, Member, Plan};
use crate::scoreboard::Scoreboard;
use crate::workload::{Source, seconds};
use anyhow::Result;
use bot::Bot;
use choices::Chooser;
use diary::{Harvest, Overtime, SLOT_US, Tally, Traffic};
use mio::{Events, Poll, Registry, Token};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::Display;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tokio_rustls::rustls::ClientConfig;
use zonedb_checker::Violation;
use zonedb_model::schema::Schema;
use zonedb_model::{FastMap, Moment, Position};

/// What was acknowledged this long after the calls stopped must have reached every bot by the end.
pub const DUE_AFTER: Duration = Duration::from_secs(3);
/// The loop naps when it is idle, rather than waiting on its sockets. On loopback a gateway would pay
/// for waking it, as it would not for a player. The price, half a nap on average, is in every latency.
/// It does not wake early for a timer, since naps would then take a quarter of its processor time.
const NAP: Duration = Duration::from_micros(200);
/// Where the servers are elsewhere, the machines are likely virtual, and each nap costs two exits to the host.
/// So the loop takes few, and lets calls be late for them. That too is in every latency.
const LONG_NAP: Duration = Duration::from_millis(1);
const READ_BYTES: usize = 128 * 1024;
/// More than a process has sockets, so that a turn's length is the longest that any of them waits.
const EVENTS_A_TURN: usize = 1 << 16;
/// A turn that read fewer sockets than this is followed by a nap.
const BUSY_EVENTS: usize = 64;
const TIMERS_A_TURN: usize = 64;
const TIMERS_A_READ: usize = 2;
const VIOLATIONS_KEPT: usize = 20;
/// Streams that are behind at the end are watched for this long, or for the workload's duration if that is less.
const OVERTIME_MAX: Duration = Duration::from_secs(60);
const OVERTIME_STEP: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    pub source: Source,
    pub schema: Schema,
    pub members: Vec<Member>,
    /// The URLs that take clients: the edges', or else the gateways'.
    pub gateways: Vec<String>,
    /// What `wss` servers must show, in DER.
    pub certificate: Option<Vec<u8>>,
    pub jwt_secret: String,
    /// The first connections are spread over this long.
    pub ramp: Duration,
    pub naps_long: bool,
    pub scoreboard: PathBuf,
}

/// What the bots of a process have in common.
struct Shared<'a> {
    job: &'a Job,
    plan: &'a Plan,
    scoreboard: &'a Scoreboard,
    registry: &'a Registry,
    urls: Arc<[String]>,
    tls: Option<ClientConfig>,
    addresses: FastMap<String, SocketAddr>,
    /// Those of `urls`.
    gateways: Vec<SocketAddr>,
    /// Time 0 and the end of the calls. Both are `NEVER` until they are known.
    zero: Moment,
    end: Moment,
    /// From the warm-up's end to the calls' end.
    measured: Range<Moment>,
    /// The records have been taken, so no call may be sent: the logs would have it, and its transcript would not.
    is_overtime: bool,
    chooser: Chooser<'a>,
    tally: Tally,
    /// Read from the scoreboard at most once a turn.
    acknowledged: Option<Rc<[Position]>>,
    abandoned: Vec<mio::net::TcpStream>,
    buffer: Vec<u8>,
    decrypted: Vec<u8>,
    encoded: Vec<u8>,
    /// The messages of one read.
    heard: Vec<bytes::Bytes>,
}

impl Shared<'_> {
    fn resolve(&mut self, url: &str) -> io::Result<SocketAddr> {
        if !self.addresses.contains_key(url) {
            self.addresses.insert(url.to_owned(), address_of(url)?);
        }
        Ok(self.addresses[url])
    }

    fn add_clients(&self, address: SocketAddr, change: i64) {
        if let Some(index) = self.gateways.iter().position(|other| *other == address) {
            self.scoreboard.add_clients(index, change);
        }
    }

    fn acknowledged(&mut self) -> Rc<[Position]> {
        self.acknowledged.get_or_insert_with(|| self.scoreboard.acknowledged().collect()).clone()
    }

    fn count(&mut self, now: Moment, group: usize, traffic: Traffic) {
        let slot = now.0.checked_sub(self.zero.0).map(|since| (since / SLOT_US) as usize);
        if let Some(total) = slot.and_then(|slot| self.tally.traffic[group].get_mut(slot)) {
            total.add(traffic);
        }
    }

    fn incident(&mut self, now: Moment, what: impl Display) {
        self.tally.incident(format!("{}{what}", if now < self.zero { "before time 0, " } else { "" }));
    }

    fn violation(&mut self, violation: Violation) {
        self.tally.incident(format!("a bot found broken {}", violation.kind()));
        if self.tally.violations.len() < VIOLATIONS_KEPT {
            self.tally.violations.push(violation);
        }
    }
}

pub fn address_of(url: &str) -> io::Result<SocketAddr> {
    let host =
        url.strip_prefix("ws://").or(url.strip_prefix("wss://")).and_then(|rest| rest.split('/').next());
    let host = host.ok_or_else(|| io::Error::other(format!("{url} is not of the form ws[s]://HOST:PORT")))?;
    host.to_socket_addrs()?.next().ok_or_else(|| io::Error::other(format!("{url} has no address")))
}

struct Troupe<'a> {
    shared: Shared<'a>,
    bots: Vec<Bot<'a>>,
    /// An entry counts only while it equals its bot's in `wakes`.
    timers: BinaryHeap<Reverse<(Moment, usize)>>,
    wakes: Vec<Moment>,
}

struct Sockets {
    poll: Poll,
    events: Events,
}

pub fn play(job: &Job) -> Result<Harvest> {
    let (plan, game) = (Plan::new(job.source.clone())?, Driftmere::new(job.schema.clone()));
    let scoreboard = Scoreboard::open(&job.scoreboard, plan.grid.zone_count(), job.gateways.len())?;
    host::set_clock_offset(scoreboard.clock_offset_us());
    let poll = Poll::new()?;
    let registry = poll.registry().try_clone()?;
    let (groups, slots) =
        (plan.workload.groups.len(), (plan.duration() + CONVERGENCE).as_micros() as u64 / SLOT_US);
    let traffic = vec![vec![Traffic::default(); slots as usize + 1]; groups];
    let shared = Shared {
        job,
        plan: &plan,
        scoreboard: &scoreboard,
        registry: &registry,
        urls: job.gateways.clone().into(),
        tls: job.certificate.as_deref().map(tls::trusting).transpose()?,
        addresses: FastMap::default(),
        gateways: job.gateways.iter().map(|url| address_of(url)).collect::<io::Result<_>>()?,
        zero: NEVER,
        end: NEVER,
        measured: NEVER..NEVER,
        is_overtime: false,
        chooser: Chooser::new(&plan, &game),
        tally: Tally { traffic, census: vec![(0, 0); groups], ..Tally::default() },
        acknowledged: None,
        abandoned: Vec::new(),
        buffer: vec![0; READ_BYTES],
        decrypted: Vec::new(),
        encoded: Vec::new(),
        heard: Vec::new(),
    };
    let hands = job.members.iter().zip(cues::deal(&plan, &job.members)).enumerate();
    let bots: Vec<_> =
        hands.map(|(index, (member, cues))| Bot::new(Token(index), *member, cues, &shared)).collect();
    let (wakes, mut sockets) =
        (vec![NEVER; bots.len()], Sockets { poll, events: Events::with_capacity(EVENTS_A_TURN) });
    Troupe { shared, bots, timers: BinaryHeap::new(), wakes }.play(&mut sockets)
}

impl<'a> Troupe<'a> {
    fn play(mut self, sockets: &mut Sockets) -> Result<Harvest> {
        let (start, count) = (host::now(), self.bots.len());
        for index in 0..count {
            self.run_until(sockets, start + self.shared.job.ramp.mul_f64(index as f64 / count as f64))?;
            self.touch(index, |bot, now, shared| bot.prepare(now, shared));
        }
        let zero = loop {
            match self.shared.scoreboard.zero() {
                Some(zero) => break zero,
                None => self.run_until(sockets, host::now() + Duration::from_millis(10))?,
            }
        };
        let end = zero + self.shared.plan.duration();
        (self.shared.zero, self.shared.end) = (zero, end);
        self.shared.measured = zero + seconds(self.shared.plan.workload.warmup)..end;
        self.run_until(sockets, zero)?;
        (0..count).for_each(|index| self.touch(index, |bot, _, shared| bot.begin(zero, shared)));
        for second in
            (0..).map(|second| zero + Duration::from_secs(second)).take_while(|second| *second < end)
        {
            self.run_until(sockets, second)?;
            self.take_census();
        }
        self.run_until(sockets, end)?;
        (0..count).for_each(|index| {
            self.touch(index, |bot, now, shared| {
                bot.follow_routine(now, shared);
                bot.wind_down(now);
            })
        });
        self.run_until(sockets, end + DUE_AFTER)?;
        let due = self.shared.acknowledged();
        self.run_until(sockets, end + CONVERGENCE)?;
        let now = host::now();
        let behind = (0..count).filter(|index| self.bots[*index].finish(now, &due, &mut self.shared));
        let behind = Vec::from_iter(behind);
        if behind.is_empty() {
            let (diaries, transcripts) = self.bots.into_iter().map(|bot| (bot.diary, bot.transcript)).unzip();
            return Ok(Harvest { diaries, transcripts, tally: self.shared.tally });
        }
        // The verdict rests on the records as they are now, whatever comes later.
        let (diaries, transcripts) =
            self.bots.iter().map(|bot| (bot.diary.clone(), bot.transcript.clone())).unzip();
        let mut tally = self.shared.tally.clone();
        self.shared.is_overtime = true;
        tally.overtime = self.watch_overtime(sockets, behind, &due)?;
        Ok(Harvest { diaries, transcripts, tally })
    }

    /// Keeps all its bots connected until those that are behind have caught up, or for a bounded time.
    fn watch_overtime(
        &mut self,
        sockets: &mut Sockets,
        mut behind: Vec<usize>,
        due: &[Position],
    ) -> Result<Overtime> {
        let (began, limit) = (host::now(), OVERTIME_MAX.min(self.shared.plan.duration()));
        let mut overtime = Overtime { limit, ..Overtime::default() };
        while !behind.is_empty() && host::now() - began < limit {
            self.run_until(sockets, host::now() + OVERTIME_STEP)?;
            for _ in behind.extract_if(.., |index| self.bots[*index].has_reached(due)) {
                overtime.late.record(Some(host::now() - began), 1);
            }
        }
        overtime.stuck = behind.len() as u64;
        overtime
            .examples
            .extend(behind.first().map(|index| self.bots[*index].describe_lag(host::now(), due)));
        Ok(overtime)
    }

    fn run_until(&mut self, sockets: &mut Sockets, until: Moment) -> Result<()> {
        while let began = host::now()
            && began < until
        {
            self.shared.acknowledged = None;
            host::set_clock_offset(self.shared.scoreboard.clock_offset_us());
            match sockets.poll.poll(&mut sockets.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            let polled = host::now();
            sockets.events.iter().take(2).for_each(|event| self.bots[event.token().0].prefetch());
            let (mut now, mut ready) = (self.fire_timers(TIMERS_A_TURN), 0);
            let mut upcoming = sockets.events.iter().map(|event| event.token().0).skip(1).peekable();
            for event in &sockets.events {
                upcoming.next().inspect(|next| self.bots[*next].prefetch_connection());
                upcoming.peek().inspect(|later| self.bots[**later].prefetch());
                let index = event.token().0;
                self.bots[index].on_socket(now, polled, event, &mut self.shared);
                schedule(&mut self.timers, &mut self.wakes[index], index, self.bots[index].deadline());
                // Calls are not kept waiting behind the rest of the reads.
                (now, ready) = (self.fire_timers(TIMERS_A_READ), ready + 1);
            }
            if began >= self.shared.zero {
                self.shared.tally.turns.record(Some(now - began), 1);
            }
            if ready < BUSY_EVENTS {
                std::thread::sleep(if self.shared.job.naps_long { LONG_NAP } else { NAP });
            }
        }
        Ok(())
    }

    /// Only so many, or in a storm of reconnects no answer would be read until the last bot had dialled.
    /// A bot that is due again at once waits for the next call of this. Returns the time.
    fn fire_timers(&mut self, most: usize) -> Moment {
        let (now, mut fired) = (host::now(), 0);
        while let Some(&Reverse((wake, index))) = self.timers.peek()
            && wake < now
            && fired < most
        {
            self.timers.pop();
            self.timers.peek().inspect(|Reverse((_, next))| self.bots[*next].prefetch());
            if self.wakes[index] == wake {
                self.wakes[index] = NEVER;
                self.touch(index, |_, _, _| {});
                fired += 1;
            }
        }
        if fired > 0 { host::now() } else { now }
    }

    fn touch(&mut self, index: usize, first: impl FnOnce(&mut Bot<'a>, Moment, &mut Shared<'a>)) {
        let (bot, now) = (&mut self.bots[index], host::now());
        first(bot, now, &mut self.shared);
        bot.carry_out(now, &mut self.shared);
        bot.on_time(now, &mut self.shared);
        schedule(&mut self.timers, &mut self.wakes[index], index, bot.deadline().max(now));
    }

    /// Of every few bots, so that it takes no time to speak of.
    fn take_census(&mut self) {
        let step = self.bots.len().div_ceil(200).max(1);
        let first = (host::now().0 / 1_000_000) as usize % step;
        for bot in self.bots.iter().skip(first).step_by(step).filter(|bot| bot.core.is_connected()) {
            let (rows, bots) = &mut self.shared.tally.census[bot.diary.member.group];
            *rows += bot.core.results().map(|(_, rows)| rows.len() as u64).sum::<u64>();
            *bots += 1;
        }
    }
}

/// A deadline that has moved later, as the silence timer does with every frame, costs nothing.
fn schedule(
    timers: &mut BinaryHeap<Reverse<(Moment, usize)>>,
    wake: &mut Moment,
    index: usize,
    deadline: Moment,
) {
    if deadline < *wake {
        *wake = deadline;
        timers.push(Reverse((deadline, index)));
    }
}
