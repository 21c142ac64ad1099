//! The queue of logins, in which newcomers wait while the cluster is full.
//!
//! Each gateway grants a rate of *openings*, and the edges share those by the lengths of their queues. A client that comes
//! while there is an opening takes it. Any other gets a *ticket*, which is its place in the order of arrival.
//!
//! Only a gateway can check a credential or a token. So a client with a ticket is still shown to one, which takes it if
//! it is an operator or has just been playing, refuses it if it could not sign in, and otherwise sends it back to wait.
//! It then names the *payer* of the place, who holds no more places than it could use. A client that has been welcomed
//! never needs an opening, wherever it moves. One that connects again gets back its place, since that gateway remembers when
//! it first came. Those without a token are shown only as the link has room to spare, so that
//! they delay neither players nor resumes. See `journal/queue-of-logins.md`.

use super::Edge;
use super::table::Slot;
use crate::edge::Effect;
use crate::gateways::Gateways;
use crate::limits::{FRAMES_LATE_AFTER, LOGINS_WAITING_MAX, TELL_PLACE_AFTER, TELL_PLACE_EVERY};
use crate::link::{Openings, Waiting};
use crate::session::Session;
use crate::throttle::Throttle;
use crate::{Payer, Places};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, FastSet, Moment, rare};
use zonedb_protocol::{Error, ErrorCode, Features, ServerMessage};

/// Openings that nobody takes are kept for this long.
const OPENINGS_LAST: Duration = Duration::from_millis(100);
/// The time between frames is measured for one client in this many.
const SAMPLED_ONE_IN: Slot = 16;
/// The edge counts as saturated once frames have piled up in this many checks in a row.
const SATURATED_CHECKS: u32 = 3;

/// A client that connects again keeps its place if that place's turn passed less than this long ago, or at most twice that.
const TURN_KEPT_FOR: Duration = Duration::from_secs(30);
/// Its ticket is worked out anew each time, and so varies by up to this many microseconds.
const TICKETS_VARY_BY: Ticket = 1_000_000;

/// About when a client came that found no opening, in microseconds. That may be before the edge started. No two are equal: a
/// ticket is even, unless it is that of an earlier connection.
pub type Ticket = i64;

pub struct Logins {
    /// Each waiting client, when it is next to be told its place, and who pays for that.
    queue: BTreeMap<Ticket, (Slot, Moment, Payer)>,
    /// How many of those places each payer holds.
    held: FastMap<Payer, u32>,
    /// The tickets of the clients that have yet to be screened.
    unscreened: FastSet<Ticket>,
    last_ticket: Ticket,
    /// The latest ticket whose turn has come.
    turn: Ticket,
    /// What that was at the last two looks, and when the later of those was.
    turns: ([Ticket; 2], Moment),
    /// The openings that are left, or `None` while nothing limits them.
    openings: Option<f64>,
    /// How many more sockets the thread may have, if the driver has said.
    free_sockets: Option<usize>,
    /// The room that the edge itself has.
    pub own: Throttle,
    frames: FramePace,
}

/// Whether the edge is too slow for its clients' frames. A saturated edge only gets them less often, which does no harm
/// at first.
#[derive(Default)]
struct FramePace {
    /// When each sampled client last had a frame.
    last: Vec<Moment>,
    /// The recent frames of those clients, and how many of them came late.
    all: f32,
    late: f32,
    has_backlog: bool,
    backlog_checks: u32,
}

impl FramePace {
    /// Call it at each check.
    fn take_verdict(&mut self) -> bool {
        let has_backlog = std::mem::take(&mut self.has_backlog);
        self.backlog_checks = if has_backlog { self.backlog_checks.saturating_add(1) } else { 0 };
        let is_late = self.backlog_checks >= SATURATED_CHECKS && 2.0 * self.late > self.all;
        (self.all, self.late) = (self.all / 2.0, self.late / 2.0);
        is_late
    }
}

impl Logins {
    pub fn new(least_clients: usize) -> Self {
        let (queue, held, unscreened, last_ticket, openings, free_sockets, frames) = Default::default();
        Self {
            queue,
            held,
            unscreened,
            last_ticket,
            turn: Ticket::MIN,
            turns: ([Ticket::MIN; 2], Moment(0)),
            openings,
            free_sockets,
            own: Throttle::new(least_clients),
            frames,
        }
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    /// Whether a client that has been let in might have to wait again if it were sent to another server.
    ///
    /// That server may have a queue while this one has none. A newcomer takes that risk, but a player who is between two
    /// results must not.
    pub fn would_queue(&self, session: &Session) -> bool {
        self.openings.is_some() && !session.has_token()
            || session.has_stale_token()
            || session.is_between_results()
    }

    pub fn is_waiting(&self, ticket: Option<Ticket>) -> bool {
        ticket.is_some_and(|ticket| self.queue.contains_key(&ticket))
    }

    fn issue_ticket(&mut self, now: Moment) -> Ticket {
        self.last_ticket = (self.last_ticket + 2).max(now.0.cast_signed() & !1);
        self.last_ticket
    }

    /// The ticket of a client that has come again, and that first came so long ago.
    fn earlier_ticket(&self, now: Moment, waited: Duration) -> Option<Ticket> {
        let came = now.0.cast_signed().checked_sub(waited.as_micros().try_into().ok()?)? | 1;
        let has_missed_turn = came.saturating_add(TICKETS_VARY_BY) < self.turns.0[0];
        (came..).step_by(2).find(|it| !self.queue.contains_key(it)).filter(|_| !has_missed_turn)
    }

    /// Notes how far the queue has got, so that nobody goes to the front long after its turn.
    fn note_turn(&mut self, now: Moment) {
        if self.queue.is_empty() && self.openings.is_none_or(|left| left >= 1.0) {
            self.turn = now.0.cast_signed();
        }
        let ([_, last], looked_at) = self.turns;
        if now - looked_at >= TURN_KEPT_FOR {
            self.turns = ([last, self.turn], now);
        }
    }

    /// The most clients that may wait.
    fn capacity(&self) -> usize {
        LOGINS_WAITING_MAX.min(self.free_sockets.unwrap_or(usize::MAX))
    }

    pub fn leave(&mut self, ticket: Option<Ticket>) {
        let Some(ticket) = ticket else { return };
        self.unscreened.remove(&ticket);
        let Some((.., payer)) = self.queue.remove(&ticket) else { return };
        let held = self.held.get_mut(&payer).expect("every place is counted");
        *held -= 1;
        if *held == 0 {
            self.held.remove(&payer);
        }
    }

    /// Frames are piling up for want of the edge's time.
    pub fn note_backlog(&mut self) {
        self.frames.has_backlog = true;
    }

    #[inline]
    pub fn note_frame(&mut self, now: Moment, slot: Slot) {
        if slot.is_multiple_of(SAMPLED_ONE_IN) {
            let (frames, index) = (&mut self.frames, (slot / SAMPLED_ONE_IN) as usize);
            frames.last.resize(frames.last.len().max(index + 1), now);
            frames.all += 1.0;
            frames.late +=
                f32::from(now - std::mem::replace(&mut frames.last[index], now) > FRAMES_LATE_AFTER);
        }
    }

    fn take_opening(&mut self) -> bool {
        let is_left = self.openings.is_none_or(|left| left >= 1.0);
        if is_left {
            self.openings.iter_mut().for_each(|left| *left -= 1.0);
            self.own.note_login();
        }
        is_left
    }

    /// Adds the openings of one `period`.
    fn earn(&mut self, period: Duration, granted: Openings) {
        if granted.a_second.is_none() && self.own.is_free() && self.queue.is_empty() {
            self.openings = None;
            return;
        }
        // Every queue then takes the same time to pass.
        let waiting = self.queue.len().max(1) as f64;
        let share = waiting / waiting.max(granted.waiting.into());
        let rate = self.own.rate().min(granted.a_second.map_or(f64::MAX, |all| f64::from(all) * share));
        let earned = self.openings.unwrap_or(0.0) + rate * period.as_secs_f64();
        let most = if rate > 0.0 { 1.0 + rate * OPENINGS_LAST.as_secs_f64() } else { earned.fract() };
        self.openings = Some(earned.min(most));
    }
}

impl Edge {
    /// Says how many more sockets this thread may have. The queue leaves as many as it takes, for players who resume.
    pub fn set_free_sockets(&mut self, count: usize) {
        self.logins.free_sockets = Some(count);
    }

    /// Takes a client that has just said hello.
    pub(super) fn log_in(&mut self, slot: Slot) {
        let session = self.sessions.get(slot).expect("it has just come");
        // A challenge is no login. The guest may be about to resume, which it could not show yet.
        if !(session.is_challenge() || self.logins.queue.is_empty() && self.logins.take_opening()) {
            // No gateway would let it skip the queue, and those who came earlier may take all the places.
            if session.is_new_guest()
                && self.logins.len() + self.logins.unscreened.len() >= self.logins.capacity()
            {
                return self.refuse_for_full_queue(slot);
            }
            session.ticket = Some(self.logins.issue_ticket(self.now));
            self.logins.unscreened.extend(session.ticket);
            let will_wait = !session.has_token();
            self.set_waiting(slot, will_wait);
        }
        self.attach_anywhere(slot);
    }

    /// Counts a client's calls among those of the waiting, or among those of the rest.
    pub(super) fn set_waiting(&mut self, slot: Slot, is_waiting: bool) {
        let Some(session) = self.sessions.get(slot) else { return };
        let was_waiting = std::mem::replace(&mut session.is_waiting, is_waiting);
        self.unanswered_bytes[usize::from(was_waiting)] -= session.unanswered_bytes();
        self.unanswered_bytes[usize::from(is_waiting)] += session.unanswered_bytes();
    }

    /// Makes a client wait that has a ticket, and that a gateway has sent back. Its session may have `waited` before.
    pub(super) fn join_queue(
        &mut self,
        slot: Slot,
        Places { payer, most }: Places,
        waited: Option<Duration>,
    ) {
        let session = self.sessions.get(slot).expect("it has been handed over");
        session.note_sent_back();
        let Some(own) = session.ticket else { return self.attach_anywhere(slot) };
        self.logins.leave(Some(own));
        let earlier = waited.and_then(|waited| self.logins.earlier_ticket(self.now, waited));
        let ticket = *session.ticket.insert(earlier.map_or(own, |earlier| earlier.min(own)));
        if self.logins.held.get(&payer).is_some_and(|held| *held >= most) {
            // Its other connections may be dead without our knowing, so the client is to try again.
            return self.refuse_login(
                slot,
                match payer {
                    Payer::Identity(..) => {
                        "the world is full, and this identity has too many connections waiting"
                    }
                    Payer::Address(_) => {
                        "the world is full, and this address has too many new guests waiting"
                    }
                },
            );
        }
        if self.logins.len() >= self.logins.capacity() {
            return self.refuse_for_full_queue(slot);
        }
        rare!("edge: a newcomer joins the queue of logins");
        self.metrics.logins_queued += 1;
        self.logins.queue.insert(ticket, (slot, self.now + TELL_PLACE_AFTER, payer));
        *self.logins.held.entry(payer).or_default() += 1;
        self.set_waiting(slot, true);
    }

    fn refuse_for_full_queue(&mut self, slot: Slot) {
        rare!("edge: the queue of logins is full");
        self.refuse_login(
            slot,
            "the world is full, and so is this server's queue of logins: try again later",
        );
    }

    fn refuse_login(&mut self, slot: Slot, why: &str) {
        self.metrics.logins_refused += 1;
        self.close(slot, ServerMessage::Goodbye(Error::new(ErrorCode::Overloaded, why)));
    }

    /// Call it at each check, with the time since the last.
    pub(super) fn check_logins(&mut self, period: Duration) {
        let is_late = self.logins.frames.take_verdict();
        self.rebalancer.note_check(is_late);
        self.logins.own.sample(self.now, self.sessions.len() - self.logins.len(), is_late);
        self.logins.earn(period, granted(&self.gateways));
        while !self.logins.queue.is_empty()
            && self.is_ready()
            && !Bug::QueueOfLoginsStaysShut.is_planted()
            && self.logins.take_opening()
        {
            rare!("edge: a newcomer is let in from the queue of logins");
            let (&ticket, &(slot, ..)) = self.logins.queue.first_key_value().expect("it is not empty");
            self.logins.leave(Some(ticket));
            self.logins.turn = self.logins.turn.max(ticket);
            self.sessions.get(slot).expect("a closed client leaves the queue").ticket = None;
            self.attach_anywhere(slot);
        }
        self.logins.note_turn(self.now);
        self.tell_places();
        let has_room = self.logins.own.rate() > 0.0;
        self.gateways.announce_waiting(Waiting { clients: self.logins.len() as u32, has_room });
    }

    /// A binary client that cannot read its place gets a heartbeat, so that it goes on waiting. JSON begins with a `Welcome`.
    fn tell_places(&mut self) {
        for (place, (slot, due, _)) in (1..).zip(self.logins.queue.values_mut()) {
            if *due > self.now {
                continue;
            }
            *due = self.now + TELL_PLACE_EVERY;
            let session = self.sessions.get(*slot).expect("a closed client leaves the queue");
            let message = match session.has_feature(Features::QUEUE) {
                true => Some(ServerMessage::Queued { place }),
                false => (!session.speaks_json()).then_some(ServerMessage::Heartbeat),
            };
            self.effects
                .extend(message.filter(|_| !session.is_blocked).map(|it| Effect::Tell(session.id, it)));
        }
    }
}

/// What the gateways grant all edges together.
///
/// A newcomer ends up at the gateway of its zone, whichever takes it first, so the room of a few gateways is no room for
/// it. But a few that have none are slow or crowded, which the directory mends. So all count as having as much as the
/// fullest process, once a third of them are left out, and at least one of several.
fn granted(gateways: &Gateways) -> Openings {
    let serving = || gateways.iter().filter(|(_, it)| it.keeps_region() && it.weight > 0);
    let waiting = serving().map(|(_, it)| it.openings.waiting).max().unwrap_or(0);
    if serving().all(|(_, it)| it.openings.a_second.is_none()) {
        return Openings { a_second: None, waiting };
    }
    let mut threads =
        Vec::from_iter(serving().map(|(id, it)| (id.process(), it.openings.a_second.unwrap_or(u32::MAX))));
    threads.sort_unstable();
    let median = |threads: &[(_, u32)]| threads[(threads.len() - 1) / 2].1;
    let mut processes = Vec::from_iter(threads.chunk_by(|a, b| a.0 == b.0).map(median));
    processes.sort_unstable();
    let each = processes[(processes.len() / 3).max(1).min(processes.len() - 1)];
    Openings { a_second: (each < u32::MAX).then(|| each.saturating_mul(threads.len() as u32)), waiting }
}
