//! What the bots write down as they go. It is cheap to add to, and is made sense of after the run.

use crate::latencies::Latencies;
use crate::plan::Member;
use crate::workload::CallClass;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;
use zonedb_checker::{Transcript, Violation};
use zonedb_model::{Moment, SessionId, ShardId};

/// Traffic is counted in slots of this length.
pub const SLOT_US: u64 = 10_000;

/// All that one process of bots has to tell.
#[derive(Default, Serialize, Deserialize)]
pub struct Harvest {
    /// For each bot, in the same order.
    pub diaries: Vec<Diary>,
    pub transcripts: Vec<Transcript>,
    pub tally: Tally,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// By group, and then by slot from time 0.
    pub traffic: Vec<Vec<Traffic>>,
    /// By gateway, from the warm-up's end to the calls' end.
    pub gaps: BTreeMap<SocketAddr, Gaps>,
    /// By group: the rows that bots held and how many bots were asked, summed over one census a second.
    pub census: Vec<(u64, u64)>,
    /// From when a call was scheduled to when it was made.
    pub lateness: Latencies,
    /// How long the loop took to come round. Bytes may wait this long to be read.
    pub turns: Latencies,
    /// From when a frame came to an observer's socket to when it was applied.
    pub frame_waits: Latencies,
    /// How many of those were still unread when the next came. They waited longer than is known.
    pub frames_read_with_the_next: u64,
    /// Calls that found no candidate.
    pub skipped: u64,
    /// What the client's own checks found.
    pub violations: Vec<Violation>,
    /// How often each thing happened that a reader of the report may want to know of.
    pub incidents: BTreeMap<String, u64>,
    pub overtime: Overtime,
}

/// What became of the streams that had not caught up at the end, with no further calls. It tells late from stuck.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Overtime {
    /// They were watched for at most this long.
    pub limit: Duration,
    /// How long those took that did catch up.
    pub late: Latencies,
    pub stuck: u64,
    /// One stuck stream of each process of bots.
    pub examples: Vec<String>,
}

impl Tally {
    pub fn incident(&mut self, what: impl Into<String>) {
        // The first of each kind goes to the log, in case the run never gets as far as a report.
        *self.incidents.entry(what.into()).or_insert_with_key(|what| {
            eprintln!("{what}");
            0
        }) += 1;
    }

    pub fn absorb(&mut self, other: Self) {
        self.traffic.resize(self.traffic.len().max(other.traffic.len()), Vec::new());
        for (mine, theirs) in self.traffic.iter_mut().zip(other.traffic) {
            mine.resize(theirs.len(), Traffic::default());
            mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| mine.add(theirs));
        }
        other.gaps.into_iter().for_each(|(gateway, gaps)| self.gaps.entry(gateway).or_default().add(gaps));
        self.census.resize(self.census.len().max(other.census.len()), (0, 0));
        for (mine, (rows, bots)) in self.census.iter_mut().zip(other.census) {
            *mine = (mine.0 + rows, mine.1 + bots);
        }
        self.lateness.absorb(&other.lateness);
        self.turns.absorb(&other.turns);
        self.frame_waits.absorb(&other.frame_waits);
        self.frames_read_with_the_next += other.frames_read_with_the_next;
        self.skipped += other.skipped;
        self.overtime.limit = self.overtime.limit.max(other.overtime.limit);
        self.overtime.late.absorb(&other.overtime.late);
        self.overtime.stuck += other.overtime.stuck;
        self.overtime.examples.extend(other.overtime.examples);
        self.violations.extend(other.violations);
        for (what, count) in other.incidents {
            *self.incidents.entry(what).or_default() += count;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// With the framing of WebSocket and of TLS, and without TCP's.
    pub bytes: u64,
    pub frames: u64,
    /// Changes applied to results. Rows that enter and leave are not counted.
    pub changes: u64,
}

impl Traffic {
    pub fn add(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.frames += other.frames;
        self.changes += other.changes;
    }
}

/// The times from one frame to the next on the same connection.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Gaps {
    pub count: u64,
    pub seconds: f64,
    squares: f64,
}

impl Gaps {
    pub fn of(gap: Duration) -> Self {
        Self { count: 1, seconds: gap.as_secs_f64(), squares: gap.as_secs_f64().powi(2) }
    }

    pub fn add(&mut self, other: Self) {
        self.count += other.count;
        self.seconds += other.seconds;
        self.squares += other.squares;
    }

    /// From a moment taken at random until the next frame. A long gap is both likelier and worse.
    pub fn mean_wait_seconds(&self) -> f64 {
        self.squares / self.seconds / 2.0
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Diary {
    pub member: Member,
    pub session: SessionId,
    /// By number, from 1.
    pub calls: Vec<CallEntry>,
    /// Each gateway or edge that welcomed it, and when.
    pub gateways: Vec<(Moment, SocketAddr)>,
    /// When it dialled, other than for the first time and for the first time after each absence.
    pub reconnects: Vec<Moment>,
    /// Each zone that it started in or asked to go to, and when.
    pub zones: Vec<(Moment, ShardId)>,
    /// When it was offline on purpose.
    pub absences: Vec<Range<Moment>>,
    /// When it asked, and when it had the result. Those that it gave up itself are left out.
    pub subscribes: Vec<(Moment, Option<Moment>)>,
    /// Those that it gave up itself are left out.
    pub resumes: Vec<Resume>,
    pub resnapshots: Vec<Moment>,
    /// The shards that its frontier has had, each with when it was there.
    pub shards: Vec<(ShardId, Range<Moment>)>,
    /// If it is an observer: when it applied each frame, and the microseconds for which that had waited for it.
    pub frame_waits: Vec<(Moment, u32)>,
}

impl Diary {
    pub fn new(member: Member, session: SessionId, zone: ShardId) -> Self {
        Self {
            member,
            session,
            calls: Vec::new(),
            gateways: Vec::new(),
            reconnects: Vec::new(),
            zones: vec![(Moment(0), zone)],
            absences: Vec::new(),
            subscribes: Vec::new(),
            resumes: Vec::new(),
            resnapshots: Vec::new(),
            shards: Vec::new(),
            frame_waits: Vec::new(),
        }
    }

    /// How long the frame that it applied at this moment had waited for it, as far as is known.
    pub fn frame_wait(&self, applied: Moment) -> Duration {
        let found = self.frame_waits.binary_search_by_key(&applied, |(at, _)| *at);
        Duration::from_micros(found.map_or(0, |index| self.frame_waits[index].1.into()))
    }

    #[inline]
    pub fn was_away(&self, from: Moment, until: Moment) -> bool {
        self.absences.iter().any(|absence| absence.start <= until && from < absence.end)
    }

    /// The gateways that it had in this time. One counts until the next welcomes it.
    pub fn gateways_between(&self, from: Moment, until: Moment) -> impl Iterator<Item = SocketAddr> {
        current_between(&self.gateways, from, until)
    }

    /// The zones that it stood in during this time.
    pub fn zones_between(&self, from: Moment, until: Moment) -> impl Iterator<Item = ShardId> {
        current_between(&self.zones, from, until)
    }

    pub fn shards_between(&self, from: Moment, until: Moment) -> impl Iterator<Item = ShardId> {
        self.shards
            .iter()
            .filter(move |(_, span)| span.start <= until && from < span.end)
            .map(|(shard, _)| *shard)
    }
}

/// Each of `changes` is current from its time until the next one's.
fn current_between<T: Copy>(changes: &[(Moment, T)], from: Moment, until: Moment) -> impl Iterator<Item = T> {
    let first = changes.partition_point(|(since, _)| *since <= from).saturating_sub(1);
    changes[first..].iter().take_while(move |(since, _)| *since <= until).map(|(_, value)| *value)
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CallEntry {
    pub scheduled: Moment,
    /// The microseconds from then until the bot made it.
    pub late_us: u32,
    /// Never `Crossing`.
    pub class: CallClass,
    /// For a move or a teleport, the zone that it leads to.
    pub to: Option<ShardId>,
    /// Where it ran or, until it is answered, where the bot took its player to be.
    pub shard: ShardId,
    /// When a gateway's answer came.
    pub answered: Option<Moment>,
    pub ending: Ending,
    /// It waited with its bot in the queue of logins. `subscribe_ms` has that wait, so the call is not timed.
    pub waited_to_log_in: bool,
}

impl CallEntry {
    pub fn is_crossing(&self) -> bool {
        self.to.is_some_and(|to| to != self.shard)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Committed,
    Rejected,
    Refused,
    /// Never answered, or answered with "unknown".
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resume {
    /// The first, and all that happened before it had caught up.
    pub interruptions: Vec<Interruption>,
    /// When it held every change that it covers and that was acknowledged before it reconnected.
    pub caught_up: Option<Moment>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Interruption {
    /// The end of a deliberate absence.
    Returned(Moment),
    Lost {
        gateway: SocketAddr,
        last_heard: Moment,
        noticed: Moment,
        redirected: bool,
    },
}
