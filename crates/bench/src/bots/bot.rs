//! One bot: the client's core, joined to a socket and to a diary.

use super::Shared;
use super::cues::Cue;
use super::diary::{Diary, Ending, Interruption, Resume, Traffic};
use super::line::{Line, NEVER};
use super::routine::Routine;
use super::wire::{Heard, Wire};
use crate::host;
use crate::plan::{Member, Purpose};
use crate::scoreboard::Count;
use crate::workload::{BotChange, Link, seconds};
use bytes::Bytes;
use mio::Token;
use rand::Rng;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;
use zonedb_checker::{self as checker, Promise, Transcript};
use zonedb_client::{Config, Core, Disconnect, Effect, Event, Observer, Violation, sign_jwt};
use zonedb_model::{CellsRef, Frontier, Moment, Position};
use zonedb_protocol::binary::{self, Pieces};
use zonedb_protocol::{Answer, Op, ServerMessage, SubscriptionId};

/// Longer than any run.
const FOR_EVER: Duration = Duration::from_secs(30 * 86_400);

pub struct Bot<'a> {
    pub(super) core: Core,
    pub(super) line: Line,
    pub(super) routine: Routine<'a>,
    pub(super) diary: Diary,
    pub(super) transcript: Transcript,
    pub(super) resuming: Option<Resuming>,
    token: Token,
    wire: Option<Wire>,
    pieces: Pieces,
    /// Where its latest connection was to.
    address: Option<SocketAddr>,
    /// Its gateway, from the welcome until the connection ends.
    gateway: Option<SocketAddr>,
    last_heard: Moment,
    routine_due: Moment,
    /// The frontier whose shards the diary has as present.
    noted: Frontier,
    may_narrow: bool,
    slow: bool,
    counted_ready: bool,
}

/// It is not known which acknowledged changes a bot covers. But it holds them all once its frontier is
/// past every acknowledgement, and has held them since the last frame that brought anything.
pub(super) struct Resuming {
    interruptions: Vec<Interruption>,
    /// By shard, as of its latest welcome.
    acknowledged: Option<Rc<[Position]>>,
    last_news: Option<Moment>,
}

impl<'a> Bot<'a> {
    pub fn new(token: Token, member: Member, cues: VecDeque<Cue<'a>>, shared: &Shared<'a>) -> Self {
        let (plan, key) = (shared.plan, member.key);
        let group = &plan.workload.groups[member.group];
        let core = Core::new(Config {
            credential: sign_jwt(&shared.job.jwt_secret, &key.to_string(), FOR_EVER),
            backoff: seconds(group.backoff[0])..=seconds(group.backoff[1]),
            backoff_limit: Duration::ZERO,
            resend: group.retry,
            call_limit: FOR_EVER,
            unanswered_limit: usize::MAX,
            ..Config::new(shared.urls.clone(), plan.random(Purpose::Reconnect, key.0).random())
        });
        let later = cues
            .iter()
            .filter_map(|cue| if let BotChange::Set { with } = cue.change { with.link } else { None });
        Self {
            may_narrow: later
                .chain([group.link])
                .any(|link: Link| link.down_kbps.is_some() || link.stall.is_some()),
            transcript: Transcript::new(key, core.session(), member.detail),
            core,
            line: Line::new(group.link, plan.random(Purpose::Link, key.0)),
            routine: Routine::new(plan, &member, cues),
            diary: Diary::new(member),
            resuming: None,
            token,
            wire: None,
            pieces: Pieces::default(),
            address: None,
            gateway: None,
            last_heard: Moment(0),
            routine_due: NEVER,
            noted: Frontier::default(),
            slow: false,
            counted_ready: !group.online,
        }
    }

    pub fn deadline(&self) -> Moment {
        let wire = self.wire.as_ref().map_or(NEVER, |wire| wire.deadline(&self.line));
        self.routine_due.min(self.core.deadline()).min(self.line.next_toggle()).min(wire)
    }

    pub fn on_socket(&mut self, now: Moment, event: &mio::event::Event, shared: &mut Shared) {
        if let Some(wire) = &mut self.wire {
            wire.notice(event.is_readable(), event.is_read_closed() || event.is_error());
        }
        self.read(now, shared);
        self.flush(now);
    }

    pub fn on_time(&mut self, now: Moment, shared: &mut Shared) {
        self.line.advance(now);
        self.heed_line(now);
        // The bot's own lateness must not pass for the gateway's silence.
        if let Some(wire) = &mut self.wire {
            wire.notice(self.core.deadline() <= now, false);
        }
        let now = self.read(now, shared);
        self.follow_routine(now, shared);
        self.heed_line(now);
        self.core.poll(now);
        self.carry_out(now, shared);
        self.routine_due = self.routine.deadline(shared.zero);
        self.flush(now);
    }

    fn flush(&mut self, now: Moment) {
        if let Some(wire) = &mut self.wire {
            wire.flush(now);
        }
    }

    fn heed_line(&mut self, now: Moment) {
        self.core.set_reading(now, !self.line.is_stalled());
        if self.slow != self.line.is_limited() {
            self.slow = self.line.is_limited();
            self.transcript.push(now, &checker::Event::Slow(self.slow));
            self.wire.iter_mut().for_each(|wire| wire.fit(&self.line));
        }
    }

    /// One buffer's worth at most, so that a bot with much to read holds up no other. Returns the time.
    fn read(&mut self, now: Moment, shared: &mut Shared) -> Moment {
        let Some(wire) = &mut self.wire else { return now };
        let mut heard = std::mem::take(&mut shared.heard);
        let received = wire.receive(now, &mut self.line, &mut shared.buffer);
        let count = *received.as_ref().unwrap_or(&0);
        let split = wire.split(&shared.buffer[..count], |item| {
            heard.push(if let Heard::Message(bytes) = item {
                Some(Bytes::copy_from_slice(bytes))
            } else {
                None
            });
        });
        let (mut now, mut traffic) = (now, Traffic { bytes: count as u64, ..Traffic::default() });
        if count > 0 {
            self.last_heard = now;
            self.core.on_activity(now);
        }
        let mut open = true;
        for item in heard.drain(..) {
            match item {
                _ if !open => continue,
                Some(bytes) => now = self.on_bytes(now, &bytes, &mut traffic, shared),
                None => self.core.on_open(now),
            }
            open = self.carry_out(now, shared);
        }
        if open && (received.is_err() || split.is_err()) {
            self.core.on_closed(now);
            self.carry_out(now, shared);
        }
        shared.heard = heard;
        shared.count(now, self.diary.member.group, traffic);
        now
    }

    /// Returns the time after the message was applied, which is what latencies end at.
    fn on_bytes(&mut self, now: Moment, bytes: &Bytes, traffic: &mut Traffic, shared: &mut Shared) -> Moment {
        let whole = binary::decode_server(bytes).and_then(|message| match message {
            ServerMessage::Piece { bytes, last } => self.pieces.add(&bytes, last),
            message => Ok(Some(message)),
        });
        let message = match whole {
            Ok(Some(message)) => message,
            Ok(None) => return now,
            Err(_) => {
                self.violated(Violation::Malformed, shared);
                self.core.on_closed(now);
                return now;
            }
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

    fn on_frame(&mut self, now: Moment, has_news: bool) {
        let frontier = self.core.frontier();
        if !self.noted.shards().eq(frontier.shards()) {
            let gone = self.diary.shards.iter_mut().filter(|(shard, _)| !frontier.contains(*shard));
            gone.for_each(|(_, span)| span.end = span.end.min(now));
            let new = frontier.shards().filter(|shard| !self.noted.contains(*shard));
            self.diary.shards.extend(new.map(|shard| (shard, now..NEVER)));
            self.noted.clone_from(frontier);
        }
        let Some(resuming) = &mut self.resuming else { return };
        if has_news || resuming.last_news.is_none() {
            resuming.last_news = Some(now);
        }
        if resuming.acknowledged.clone().is_some_and(|acknowledged| self.has_reached(&acknowledged)) {
            self.end_resume();
        }
    }

    fn has_reached(&self, positions: &[Position]) -> bool {
        let reached = |(shard, position): (zonedb_model::ShardId, Position)| {
            positions.get(usize::from(shard.0)).is_none_or(|wanted| position >= *wanted)
        };
        self.core.is_ready() && self.core.frontier().iter().all(reached)
    }

    pub(super) fn interrupt(&mut self, interruption: Interruption) {
        let mut interruptions = self.resuming.take().map_or_else(Vec::new, |resuming| resuming.interruptions);
        interruptions.push(interruption);
        self.resuming = Some(Resuming { interruptions, acknowledged: None, last_news: None });
    }

    fn end_resume(&mut self) {
        if let Some(Resuming { interruptions, last_news, .. }) = self.resuming.take() {
            self.diary.resumes.push(Resume { interruptions, caught_up: last_news });
        }
    }

    pub(super) fn abandon_connection(&mut self, shared: &mut Shared) {
        shared.abandoned.extend(self.wire.take().map(|wire| wire.abandon(shared.registry)));
    }

    /// Does what the core asks, and takes note of what it tells. Returns false if it closed a connection.
    pub(super) fn carry_out(&mut self, now: Moment, shared: &mut Shared) -> bool {
        let mut open = true;
        while let Some(effect) = self.core.next_effect() {
            match effect {
                Effect::Send(message) => {
                    self.transcript.sent(now, &message);
                    shared.encoded.clear();
                    binary::encode(&message, &mut shared.encoded);
                    self.wire.iter_mut().for_each(|wire| wire.send(now, &mut self.line, &shared.encoded));
                }
                Effect::Close => (self.wire, self.pieces, open) = (None, Pieces::default(), false),
                Effect::Connect(url) => {
                    if let Err(error) = self.connect(now, &url, shared) {
                        shared.tally.incident(format!("could not dial: {error}"));
                        self.core.on_closed(now);
                    }
                }
            }
        }
        while let Some(event) = self.core.next_event() {
            self.on_event(now, event, shared);
        }
        open
    }

    fn connect(&mut self, now: Moment, url: &str, shared: &mut Shared) -> std::io::Result<()> {
        let address = shared.resolve(url)?;
        let mut wire = Wire::connect(now, address, &mut self.line, self.may_narrow)?;
        wire.register(shared.registry, self.token)?;
        (self.wire, self.address) = (Some(wire), Some(address));
        shared.scoreboard.add(Count::Connections);
        Ok(())
    }

    fn on_event(&mut self, now: Moment, event: Event, shared: &mut Shared) {
        match event {
            Event::Answer { number, answer } => self.on_answer(now, number, answer, shared),
            Event::Connected => self.on_connected(now, shared),
            Event::Disconnected(why) => self.on_disconnected(now, &why, shared),
            Event::Ready(id) => {
                let watching = self.routine.watching.iter_mut().find(|watching| watching.id == id);
                self.diary.subscribes.extend(
                    watching.and_then(|watching| watching.asked.take()).map(|asked| (asked, Some(now))),
                );
            }
            Event::Reset(why) => {
                self.diary.resnapshots.push(now);
                shared.tally.incident(format!("reset: {why:?}"));
            }
            Event::SubscriptionFailed { id, error } => {
                self.routine.on_failed(now, id);
                self.routine_due = now;
                shared.tally.incident(format!("subscription failed: {error}"));
            }
            Event::Stopped(error) => shared.tally.incident(format!("turned away for good: {error}")),
            Event::Violation(violation) => self.violated(violation, shared),
            Event::Stalled(shards) if !shards.is_empty() => {
                shared.tally.incident("stream stalled on a shard")
            }
            _ => {}
        }
        if !self.counted_ready && self.core.is_connected() && self.core.is_ready() {
            self.counted_ready = true;
            shared.scoreboard.add(Count::Ready);
        }
    }

    fn on_answer(&mut self, now: Moment, number: u64, answer: Answer, shared: &mut Shared) {
        let call = &mut self.diary.calls[number as usize - 1];
        (call.ending, call.shard) = match &answer {
            Answer::Committed { shard, position, .. } => {
                shared.scoreboard.acknowledge(*shard, *position);
                shared.scoreboard.add(Count::Commits);
                (Ending::Committed, *shard)
            }
            Answer::Rejected { shard, .. } => (Ending::Rejected, *shard),
            Answer::Refused(error) => {
                shared.tally.incident(format!("call refused: {:?}", error.code));
                (Ending::Refused, call.shard)
            }
            Answer::Unknown => (Ending::Unknown, call.shard),
        };
        self.transcript.push(now, &checker::Event::Reported { number, answer });
    }

    fn on_connected(&mut self, now: Moment, shared: &mut Shared) {
        let Some(address) = self.address else { return };
        self.gateway = Some(address);
        self.diary.gateways.push((now, address));
        shared.add_clients(address, 1);
        if let Some(resuming) = &mut self.resuming {
            resuming.acknowledged = Some(shared.acknowledged());
            if self.routine.watching.is_empty() {
                resuming.last_news = Some(now);
                self.end_resume();
            }
        }
    }

    fn on_disconnected(&mut self, now: Moment, why: &Disconnect, shared: &mut Shared) {
        shared.tally.incident(match why {
            Disconnect::Asked => "connection ended: on purpose".to_owned(),
            Disconnect::Goodbye(error) => format!("connection ended: {error}"),
            other => format!("connection ended: {other:?}").to_lowercase(),
        });
        let Some(gateway) = self.gateway.take() else { return };
        shared.add_clients(gateway, -1);
        if *why != Disconnect::Asked {
            let redirected = *why == Disconnect::Redirected;
            self.interrupt(Interruption::Lost {
                gateway,
                last_heard: self.last_heard,
                noticed: now,
                redirected,
            });
        }
    }

    fn violated(&mut self, violation: Violation, shared: &mut Shared) {
        let (promise, row) = match violation {
            Violation::WentBack { .. } => (Promise::S1, None),
            Violation::OutOfOrder { row, .. } => (Promise::S1, Some(row)),
            Violation::ShardDropped(_) | Violation::Malformed => (Promise::S2, None),
            Violation::RowHeld(row) | Violation::RowLacked(row) => (Promise::S3, Some(row)),
            Violation::BadSection(_) => (Promise::S6, None),
        };
        self.report(promise, row, format!("the client's own check failed: {violation}"), shared);
    }

    fn report(&self, promise: Promise, row: Option<zonedb_model::RowId>, what: String, shared: &mut Shared) {
        let (client, positions) = (Some(self.diary.member.key), self.noted.iter().collect());
        shared.violation(checker::Violation { promise, client, row, positions, what });
    }

    /// `due` is what had been acknowledged, by shard, a while before the end.
    pub fn finish(mut self, now: Moment, due: &[Position], shared: &mut Shared) -> (Diary, Transcript) {
        if self.diary.absences.last().is_none_or(|absence| absence.end <= now) {
            let waiting = self.routine.watching.iter().filter_map(|watching| watching.asked);
            self.diary.subscribes.extend(waiting.map(|asked| (asked, None)));
            if !self.has_reached(due) {
                let (connected, ready) = (self.core.is_connected(), self.core.is_ready());
                let what =
                    format!("its stream never caught up (connected: {connected}, has every result: {ready})");
                self.report(Promise::L1, None, what, shared);
            }
        }
        self.resuming.iter_mut().for_each(|resuming| resuming.last_news = None);
        self.end_resume();
        if self.transcript.detail == checker::Detail::Everything {
            for (subscription, rows) in self.core.results() {
                let rows = rows.iter().map(|(id, cells)| zonedb_model::Row { id, cells: cells.to_cells() });
                self.transcript.push(now, &checker::Event::Holds(subscription.id, rows.collect()));
            }
        }
        (self.diary, self.transcript)
    }
}

struct ChangeCount(u64);

impl Observer for ChangeCount {
    #[inline]
    fn op(&mut self, _: SubscriptionId, op: Op, _: CellsRef) {
        self.0 += u64::from(!matches!(op, Op::Enter { .. } | Op::Leave { .. }));
    }
}
