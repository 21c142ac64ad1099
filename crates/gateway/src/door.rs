//! How many newcomers a gateway has room for, and who may come in without waiting.
//!
//! Edges hold the queue of logins. A gateway only grants them a rate of openings, which falls to nothing while it, or most
//! nodes, cannot keep up with those who are playing. A late crowd counts only if that is where newcomers go.
//! See `journal/queue-of-logins.md` and `journal/room-for-logins.md`.

use crate::context::Context;
use crate::effects::Admitted;
use crate::newcomers::Newcomers;
use crate::scheduler::Waits;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_edge::{Openings, Throttle, Waiting};
use zonedb_format::feed::FeedEvent;
use zonedb_model::planted::Bug;
use zonedb_model::{EdgeId, Moment, Stamp};
use zonedb_protocol::Hello;
use zonedb_views::stream::OpenedToken;

/// It is true in a JWT by which an operator acts as a player. Such a client never waits in the queue, nor does one with a role
/// of this name.
pub const OPERATOR_CLAIM: &str = "zonedb_operator";
/// A token shows that its client has just been playing if it is no older than this.
const RESUME_WITHIN: Duration = Duration::from_secs(300);
/// A token's last transaction may be this much later than the date of its seal.
const SEALS_LAG: Duration = Duration::from_secs(2);
/// A round is late once it takes this many times the longest tick. A call then still reaches its watchers in 150 ms.
const LATE_ROUND: f64 = 1.25;
/// Rounds are judged by their mean over about this long, so a short stutter shuts nobody out.
const ROUNDS_MEMORY: Duration = Duration::from_millis(500);
/// In that mean a round counts as at most this many times the longest tick, and one look at it for at most this long. The
/// thread then has room again soon after a pause.
const COUNTED_ROUND_MAX: f64 = 2.5;
const COUNTED_PERIOD_MAX: Duration = Duration::from_millis(100);
/// With a longer wait for snapshots the thread has work enough, and further ones would hold up those who resume.
const LATE_SNAPSHOTS: Duration = Duration::from_millis(250);
/// A thread whose rounds or snapshots wait this long takes no newcomers even while nobody calls.
const SWAMPED_AFTER: Duration = Duration::from_millis(600);
/// A thread that is late while at work for less of its time has been paused by its host, which no queue would mend.
const BUSY_SHARE: f64 = 0.5;
/// The nodes are full if more than half of this many have said so. They are asked in turn.
const NODE_ANSWERS: u32 = 6;

pub struct Door {
    throttle: Throttle,
    /// The calls that it has been told of.
    calls: u64,
    waiting: BTreeMap<EdgeId, Waiting>,
    /// The time at work since the last upkeep, when that was, and a moving average of its share.
    worked: Duration,
    last_upkeep: Moment,
    busy: f64,
    /// The mean round of the clients in no crowd, and that of all clients, as multiples of the longest tick.
    rounds: [f64; 2],
    newcomers: Newcomers,
    /// One bit for each of the nodes' last answers, which is set if that node was full.
    full_nodes: u8,
    /// The latest that any feed has brought. The age of a token without a date is measured by it.
    latest: Stamp,
    /// A test has asked for no openings.
    pub is_shut: bool,
    /// At the last upkeep the thread, or most nodes, could not keep up.
    pub is_strained: bool,
    /// At the last upkeep the thread could not keep up with all its clients, those in crowds included.
    pub is_late: bool,
    /// What the edges are told.
    pub openings: Openings,
}

impl Door {
    pub fn new(least_clients: usize) -> Self {
        let (calls, waiting, worked, last_upkeep, busy, full_nodes, latest, openings) = Default::default();
        let throttle = Throttle::new(least_clients);
        Self {
            throttle,
            calls,
            waiting,
            worked,
            last_upkeep,
            busy,
            rounds: [0.0; 2],
            newcomers: Newcomers::default(),
            is_late: false,
            full_nodes,
            latest,
            is_shut: false,
            is_strained: false,
            openings,
        }
    }

    pub fn note_worked(&mut self, span: Duration) {
        self.worked += span;
    }

    #[inline]
    pub fn note_feed(&mut self, event: &FeedEvent) {
        if let FeedEvent::Batch { batch, .. } = event {
            self.latest = self.latest.max(batch.stamp);
        }
    }

    pub fn note_node(&mut self, is_full: bool) {
        self.full_nodes = (self.full_nodes << 1 | u8::from(is_full)) % (1 << NODE_ANSWERS);
    }

    /// Counts a client that has come, unless its edge has only moved it.
    pub fn note_hello(&mut self, hello: &Hello) {
        if !zonedb_edge::is_move(hello.connection) {
            self.throttle.note_login();
            if hello.token.is_none() && !hello.redirected {
                self.newcomers.note_login();
            }
        }
    }

    pub fn set_waiting(&mut self, edge: EdgeId, waiting: Waiting) {
        match waiting.clients {
            0 => self.waiting.remove(&edge),
            _ => self.waiting.insert(edge, waiting),
        };
    }

    /// The clients in the queues of all edges.
    pub fn waiting(&self) -> u32 {
        self.waiting.values().fold(0, |all, it| all.saturating_add(it.clients))
    }

    pub fn is_full(&self) -> bool {
        self.openings.a_second == Some(0)
    }

    pub fn upkeep(&mut self, cx: &mut Context, clients: usize) {
        let period =
            (cx.now - std::mem::replace(&mut self.last_upkeep, cx.now)).max(Duration::from_millis(1));
        self.busy += (std::mem::take(&mut self.worked).div_duration_f64(period).min(1.0) - self.busy) / 3.0;
        let (waits, is_busy) = (cx.scheduler.waits(cx.now), self.busy >= BUSY_SHARE);
        let [are_bystanders_late, are_all_late] =
            [0, 1].map(|side| self.is_behind(side, waits[side], period, cx.config.longest_tick) && is_busy);
        let joined = cx.scheduler.take_newcomers_in_crowds();
        let go_to_crowds =
            self.newcomers.go_to_crowds(cx.now, joined, are_all_late) || Bug::DoorGoesByCrowds.is_planted();
        let is_stuttering =
            is_busy && cx.scheduler.round(cx.now) > cx.config.longest_tick.mul_f64(LATE_ROUND);
        self.is_late = are_bystanders_late || are_all_late;
        self.is_strained = are_bystanders_late
            || are_all_late && go_to_crowds
            || is_stuttering && Bug::DoorGoesByLastRound.is_planted()
            || 2 * self.full_nodes.count_ones() > NODE_ANSWERS;
        self.throttle.note_calls(cx.metrics.calls - std::mem::replace(&mut self.calls, cx.metrics.calls));
        let is_swamped = waits[1].round.max(waits[1].queue) > SWAMPED_AFTER;
        if self.is_strained && is_swamped && !Bug::IdleLoginsHaveNoBrake.is_planted() {
            self.throttle.sample_swamped(cx.now, clients);
        } else {
            self.throttle.sample(cx.now, clients, self.is_strained);
        }
        if !self.is_strained && (is_stuttering || self.is_late) {
            self.throttle.note_doubt(clients);
        }
        // An edge that is full itself could not use a share.
        let sharing = self.waiting.values().filter(|it| it.has_room);
        let waiting = sharing.fold(0, |all: u32, it| all.saturating_add(it.clients));
        let is_limited = waiting > 0 || !self.throttle.is_free();
        let a_second = if self.is_shut { Some(0) } else { is_limited.then(|| self.throttle.rate() as u32) };
        self.openings = Openings { a_second, waiting };
    }

    /// Takes some clients' present waits into one of `rounds`, and returns whether they wait too long.
    fn is_behind(&mut self, side: usize, waits: Waits, period: Duration, longest_tick: Duration) -> bool {
        let (mean, round) = (&mut self.rounds[side], waits.round.div_duration_f64(longest_tick));
        *mean += (round.min(COUNTED_ROUND_MAX) - *mean)
            * period.min(COUNTED_PERIOD_MAX).div_duration_f64(ROUNDS_MEMORY);
        *mean > LATE_ROUND || waits.queue > LATE_SNAPSHOTS
    }

    /// Whether a client is an operator, or has a token that a gateway has lately sealed for its player.
    pub fn may_skip_queue(&self, cx: &Context, admitted: &Admitted, hello: &Hello) -> bool {
        let is_operator = admitted.claims.has_role(OPERATOR_CLAIM)
            || admitted.claims.values.iter().any(|(name, json)| name == OPERATOR_CLAIM && json == "true");
        let Some(token) = hello.token.as_ref().filter(|_| !is_operator) else { return is_operator };
        let mut callers =
            std::iter::once(admitted.caller).chain(admitted.claimant.and_then(|it| it.second_key));
        callers.any(|caller| {
            let mut keys = std::iter::once(&cx.token_keys).chain(&cx.other_token_keys);
            keys.find_map(|keys| cx.sealer(keys, caller).open(&token.frontier, &token.seal))
                .is_some_and(|token| self.age_of(cx, &token) <= RESUME_WITHIN)
        })
    }

    /// The least time that can have passed since a token's client was last served.
    fn age_of(&self, cx: &Context, token: &OpenedToken) -> Duration {
        match cx.date_of_seals().zip(token.date) {
            Some((now, sealed)) => {
                let seconds = now.wrapping_sub(sealed).cast_signed().max(0).unsigned_abs();
                Duration::from_secs(seconds.into()).saturating_sub(SEALS_LAG)
            }
            None => Duration::from_micros(self.latest.0.saturating_sub(token.horizon().0)),
        }
    }
}
