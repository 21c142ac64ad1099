//! One bot: the client's core, joined to a socket and to a diary.

use super::Shared;
use super::attempts::Attempt;
use super::cues::Cue;
use super::diary::{Diary, Gaps, Traffic};
use super::line::{Line, NEVER};
use super::routine::Routine;
use super::tls;
use super::wire::Wire;
use super::witness::Resuming;
use crate::host;
use crate::plan::{Member, Purpose};
use crate::workload::{BotChange, Link, seconds};
use bytes::Bytes;
use mio::Token;
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio_rustls::rustls::ClientConfig;
use zonedb_checker::{self as checker, Transcript};
use zonedb_client::{Config, Core, Effect, Observer, SocketId, Violation, sign_jwt};
use zonedb_model::codec::Malformed;
use zonedb_model::{CellsRef, Frontier, Moment, prefetch};
use zonedb_protocol::binary::ClientCodec;
use zonedb_protocol::{ClientMessage, Op, ServerMessage, SubscriptionId};

/// Longer than any run.
const FOR_EVER: Duration = Duration::from_secs(30 * 86_400);

pub struct Bot<'a> {
    pub(super) core: Core,
    pub(super) line: Line,
    pub(super) routine: Routine<'a>,
    pub(super) diary: Diary,
    pub(super) transcript: Transcript,
    pub(super) resuming: Option<Resuming>,
    /// All its sockets share this.
    pub(super) token: Token,
    /// The open connection, and the core's name for it.
    pub(super) wire: Option<Wire>,
    socket: SocketId,
    pub(super) attempts: Vec<Attempt>,
    pub(super) backoffs: SmallRng,
    /// When it last began to look for another connection while it had one.
    pub(super) suspected: Moment,
    /// With its session tickets, which outlast a connection.
    pub(super) tls: Option<Arc<ClientConfig>>,
    /// Since it started, or was last offline on purpose.
    pub(super) has_dialled: bool,
    codec: ClientCodec,
    /// Where its latest connection was to.
    pub(super) address: Option<SocketAddr>,
    /// Its gateway, from the welcome until the connection ends.
    pub(super) gateway: Option<SocketAddr>,
    pub(super) last_heard: Moment,
    /// These two are of the present connection.
    pub(super) last_frame: Option<Moment>,
    pub(super) gaps: Gaps,
    pub(super) routine_due: Moment,
    /// The frontier whose shards the diary has as present.
    pub(super) noted: Frontier,
    pub(super) may_narrow: bool,
    slow: bool,
    pub(super) counted_ready: bool,
}

impl<'a> Bot<'a> {
    pub fn new(token: Token, member: Member, cues: VecDeque<Cue<'a>>, shared: &Shared<'a>) -> Self {
        let (plan, key) = (shared.plan, member.key);
        let group = &plan.workload.groups[member.group];
        let mut backoffs = plan.random(Purpose::Reconnect, key.0);
        let core = Core::new(Config {
            credential: sign_jwt(&shared.job.jwt_secret, &key.to_string(), FOR_EVER),
            backoff: seconds(group.backoff[0])..=seconds(group.backoff[1]),
            backoff_limit: Duration::ZERO,
            resend: group.retry,
            call_limit: FOR_EVER,
            unanswered_limit: usize::MAX,
            ..Config::new(shared.urls.clone(), backoffs.random())
        });
        let zone = plan.grid.shard_at(member.place).expect("bots are in the world");
        let later = cues
            .iter()
            .filter_map(|cue| if let BotChange::Set { with } = cue.change { with.link } else { None });
        Self {
            may_narrow: later
                .chain([group.link])
                .any(|link: Link| link.down_kbps.is_some() || link.stall.is_some()),
            transcript: Transcript::new(key, core.session(), member.detail),
            line: Line::new(group.link, plan.random(Purpose::Link, key.0)),
            routine: Routine::new(plan, &member, cues),
            diary: Diary::new(member, core.session(), zone),
            core,
            resuming: None,
            token,
            wire: None,
            socket: SocketId(0),
            attempts: Vec::new(),
            backoffs,
            suspected: Moment(0),
            tls: shared.tls.as_ref().map(tls::for_one_bot),
            has_dialled: false,
            codec: ClientCodec::default(),
            address: None,
            gateway: None,
            last_heard: Moment(0),
            last_frame: None,
            gaps: Gaps::default(),
            routine_due: NEVER,
            noted: Frontier::default(),
            slow: false,
            counted_ready: !group.online,
        }
    }

    /// Announces a turn of this bot, which has left the processor's cache since its last.
    pub fn prefetch(&self) {
        prefetch(&self.core);
        prefetch(&self.wire);
        prefetch(&self.line);
        prefetch(&self.routine);
        prefetch(&self.diary);
        prefetch(&self.transcript);
    }

    /// Announces a read. `prefetch` should have come a little earlier.
    pub fn prefetch_connection(&self) {
        self.wire.iter().for_each(Wire::prefetch);
    }

    pub fn deadline(&self) -> Moment {
        let wire = self.wire.as_ref().map_or(NEVER, |wire| wire.deadline(&self.line));
        let wire = self.attempts.iter().map(|attempt| attempt.deadline(&self.line)).fold(wire, Moment::min);
        self.routine_due.min(self.core.deadline()).min(self.line.next_toggle()).min(wire)
    }

    /// The loop learned of the event when it `polled`.
    pub fn on_socket(&mut self, now: Moment, polled: Moment, event: &mio::event::Event, shared: &mut Shared) {
        if let Some(wire) = self.wire.as_mut().filter(|_| event.is_readable() && self.attempts.is_empty()) {
            wire.announce(polled);
        }
        for wire in wires(&mut self.wire, &mut self.attempts) {
            wire.notice(event.is_readable(), event.is_read_closed() || event.is_error());
        }
        let now = self.read(now, shared);
        self.read_attempts(now, shared);
        self.flush(now);
    }

    pub fn on_time(&mut self, now: Moment, shared: &mut Shared) {
        self.line.advance(now);
        self.heed_line(now);
        // The bot's own lateness must not pass for the gateway's silence.
        for wire in wires(&mut self.wire, &mut self.attempts) {
            wire.notice(self.core.deadline() <= now, false);
        }
        let now = self.read(now, shared);
        self.read_attempts(now, shared);
        self.follow_routine(now, shared);
        self.heed_line(now);
        self.core.poll(now);
        self.carry_out(now, shared);
        self.dial(now, shared);
        self.carry_out(now, shared);
        self.routine_due = self.routine.deadline(shared.zero);
        self.flush(now);
    }

    fn flush(&mut self, now: Moment) {
        for wire in wires(&mut self.wire, &mut self.attempts) {
            wire.flush(now, &mut self.line);
        }
    }

    fn heed_line(&mut self, now: Moment) {
        self.core.set_reading(now, !self.line.is_stalled());
        if self.slow != self.line.is_limited() {
            self.slow = self.line.is_limited();
            self.transcript.push(now, &checker::Event::Slow(self.slow));
        }
    }

    /// One buffer's worth at most, so that a bot with much to read holds up no other. Returns the time.
    fn read(&mut self, now: Moment, shared: &mut Shared) -> Moment {
        let Some(wire) = &mut self.wire else { return now };
        let mut heard = std::mem::take(&mut shared.heard);
        let received = wire.receive(now, &mut self.line, &mut shared.buffer);
        let count = *received.as_ref().unwrap_or(&0);
        let split = wire.split(&mut shared.buffer[..count], &mut shared.decrypted, |message| {
            heard.push(Bytes::copy_from_slice(message));
        });
        let (mut now, mut traffic) = (now, Traffic { bytes: count as u64, ..Traffic::default() });
        // A real client hears nothing of a TLS record until all of it has come.
        if split.as_ref().is_ok_and(|plaintext_bytes| *plaintext_bytes > 0) {
            self.last_heard = now;
            self.core.on_activity(now);
        }
        let (mut open, mut arrival) = (true, wire.arrival);
        for bytes in heard.drain(..) {
            self.codec.receive(bytes);
            while open && let Some(message) = self.codec.next_message().transpose() {
                let frames = traffic.frames;
                now = self.on_message(now, message, &mut traffic, shared);
                if let Some(arrival) = arrival.filter(|_| traffic.frames > frames) {
                    self.note_wait(now, arrival.first, frames > 0, shared);
                }
                open = self.carry_out(now, shared);
            }
            arrival.iter_mut().for_each(|arrival| arrival.first = arrival.last);
        }
        if open && (received.is_err() || split.is_err()) {
            self.core.on_closed(now, self.socket);
            self.carry_out(now, shared);
        }
        shared.heard = heard;
        shared.count(now, self.diary.member.group, traffic);
        now
    }

    /// Returns the time after the message was applied, which is what latencies end at.
    fn on_message(
        &mut self,
        now: Moment,
        message: Result<ServerMessage, Malformed>,
        traffic: &mut Traffic,
        shared: &mut Shared,
    ) -> Moment {
        let Ok(message) = message else {
            self.violated(Violation::Malformed, shared);
            self.core.on_closed(now, self.socket);
            return now;
        };
        let mut changes = ChangeCount(0);
        match &message {
            ServerMessage::Frame(frame) => self.core.on_frame(now, frame, &mut changes),
            other => self.core.on_message(now, other.clone(), &mut ()),
        }
        let now = host::now();
        self.transcript.received(now, &message);
        match &message {
            ServerMessage::Frame(frame) => {
                traffic.add(Traffic { bytes: 0, frames: 1, changes: changes.0 });
                if let Some(last) = self.last_frame.replace(now).filter(|_| shared.measured.contains(&now)) {
                    self.gaps.add(Gaps::of(now - last));
                }
                self.on_frame(
                    now,
                    frame.sections.iter().any(|section| section.fresh || !section.ops.0.is_empty()),
                );
            }
            ServerMessage::Answer { number, .. } => {
                if let Some(call) = self.diary.calls.get_mut((*number as usize).wrapping_sub(1)) {
                    call.answered.get_or_insert(now);
                }
            }
            _ => {}
        }
        now
    }

    /// For a frame that has just been applied.
    fn note_wait(&mut self, now: Moment, arrived: Moment, follows_another: bool, shared: &mut Shared) {
        self.diary.frame_waits.push((now, (now - arrived).as_micros() as u32));
        if shared.measured.contains(&now) {
            shared.tally.frame_waits.record(Some(now - arrived), 1);
            shared.tally.frames_read_with_the_next += u64::from(follows_another);
        }
    }

    pub(super) fn abandon_connection(&mut self, shared: &mut Shared) {
        if let Some(wire) = self.wire.take() {
            shared.abandoned.push(wire.abandon(shared.registry));
            shared.tally.incident("connection left open and unread");
        }
    }

    /// Does what the core asks, and takes note of what it tells. Returns false if it closed a connection.
    pub(super) fn carry_out(&mut self, now: Moment, shared: &mut Shared) -> bool {
        let (mut open, mut follows_attempt) = (true, false);
        while let Some(effect) = self.core.next_effect() {
            match effect {
                Effect::Send(ClientMessage::Call(_)) if shared.is_overtime => {}
                Effect::Send(message) => {
                    self.transcript.sent(now, &message);
                    shared.encoded.clear();
                    self.codec.encode(&message, &mut shared.encoded);
                    self.wire.iter_mut().for_each(|wire| wire.send(&shared.encoded));
                }
                Effect::Close(socket) if socket == self.socket => {
                    (self.wire, self.codec, open) = (None, ClientCodec::default(), false)
                }
                Effect::Close(socket) => {
                    self.attempts.retain(|attempt| attempt.socket != socket);
                    follows_attempt = true;
                }
                Effect::Connect(socket, url) => {
                    self.begin_attempt(now, socket, &url, follows_attempt, shared)
                }
            }
        }
        while let Some(event) = self.core.next_event() {
            self.on_event(now, event, shared);
        }
        open
    }

    /// Makes this the connection, and closes the one before it.
    pub(super) fn switch_to(&mut self, socket: SocketId, wire: Option<Wire>, address: SocketAddr) {
        (self.socket, self.wire, self.address, self.codec) =
            (socket, wire, Some(address), ClientCodec::default());
        if self.transcript.detail > checker::Detail::Calls {
            self.wire.iter_mut().for_each(Wire::stamp_arrivals);
        }
    }
}

fn wires<'w>(open: &'w mut Option<Wire>, attempts: &'w mut [Attempt]) -> impl Iterator<Item = &'w mut Wire> {
    open.iter_mut().chain(attempts.iter_mut().filter_map(|attempt| attempt.wire.as_mut()))
}

struct ChangeCount(u64);

impl Observer for ChangeCount {
    #[inline]
    fn op(&mut self, _: SubscriptionId, op: Op, _: CellsRef) {
        self.0 += u64::from(!matches!(op, Op::Enter { .. } | Op::Leave { .. }));
    }
}
