//! The edge's inputs, and the order in which it does its work.

mod backlog;
mod logins;
mod move_reason;
mod moves;
mod rebalancing;
mod table;

pub(crate) use backlog::FrameShare;
pub use move_reason::MoveReason;

use crate::gateways::Gateways;
use crate::limits::{
    BACKED_UP_LASTS, BUFFERED_BYTES_MAX, CHECK_EVERY, CLIENTS_A_SCAN, CUT_OFF_AFTER, CUT_OFF_CHECKS,
    DISCOVER_CHECKS, FRAMES_PILE_UP_AFTER, GATEWAY_SHUTDOWN_SPREAD, HEARTBEATS_END_AFTER,
    HELD_REFUSALS_CHECKS, IDLE_AFTER, IDLE_CHECKS, Limits, POLLS_A_SCAN_ROUND_MAX, REPORT_LOAD_CHECKS,
    SHUTDOWN_GRACE, SHUTDOWN_SPREAD, STRANDED_STAY, TRANSCODING_BYTES_MAX, UNITS_A_TURN,
};
use crate::link::{Down, Received, Route, Turns, units};
use crate::memory::{Holding, choose_to_drop};
use crate::session::{Output, Session};
use backlog::Backlog;
use bytes::Bytes;
use logins::Logins;
pub use logins::Ticket;
use rebalancing::Rebalancer;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use table::{Slot, Table};
use zonedb_format::Peer;
use zonedb_format::edge::EdgeMessage;
use zonedb_format::map::GatewayEntry;
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::{EdgeId, FastSet, GatewayId, Moment, Timestamp, rare};
use zonedb_protocol::{
    ClientMessage, ConnectionId, Error, ErrorCode, HEARTBEAT_EVERY, Hello, PING_EVERY, ServerMessage,
};

/// A client is looked at once in each check, and its edge may be a little late, so heartbeats go out early.
const HEARTBEAT_AFTER: Duration =
    HEARTBEAT_EVERY.saturating_sub(CHECK_EVERY).saturating_sub(Duration::from_millis(20));

/// What an edge is told when it starts.
#[derive(Clone, Debug)]
pub struct Config {
    /// Names this thread of this process.
    pub id: EdgeId,
    /// How many addresses of gateways the driver has for `Peer::Seed`.
    pub seeds: u16,
    /// For an edge inside a gateway's thread: that gateway, which gets every new client first.
    pub home: Option<(GatewayId, GatewayEntry)>,
    /// Whether a client that belongs to another process is sent to that process's own URL, and not forwarded.
    pub redirects: bool,
    /// The sizes of its windows, chunks and credits.
    pub limits: Limits,
}

/// What the driver knows of a client from its socket.
#[derive(Clone, Copy, Debug)]
pub struct Client {
    /// Gateways limit how many guests one address may create.
    pub address: IpAddr,
    /// Its `Welcome` must have the schema even if it knows the game, as in the JSON encoding.
    pub always_needs_schema: bool,
}

/// What an edge asks of its driver.
#[derive(Debug)]
pub enum Effect {
    /// Send this to a client.
    Tell(ConnectionId, ServerMessage),
    /// Send a client this frame, which is in the binary encoding.
    TellEncoded(ConnectionId, Bytes),
    /// The edge has forgotten this connection. Send it this last message, and close it.
    Close(ConnectionId, ServerMessage),
    /// Send this to a gateway's process.
    Send(Peer, EdgeMessage),
    /// This gateway's process takes edges' links at this address.
    Locate(GatewayId, String),
    /// This is the newest schema among the gateways to which the edge could attach a client.
    Schema(Arc<Schema>),
}

/// An edge's counters since it started, and its state now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Metrics {
    /// The clients that it holds.
    pub connections: u64,
    /// The gateway threads to which it could attach a client.
    pub usable_gateways: u64,
    /// The clients that it has moved because their gateway asked it to.
    pub hand_overs: u64,
    /// The clients that it has moved because their gateway or its channel failed.
    pub failovers: u64,
    /// The same two together, by [`MoveReason`].
    pub moves: [u64; MoveReason::ALL.len()],
    /// The clients that it has sent to another URL.
    pub redirects: u64,
    /// The clients in its queue of logins.
    pub logins_waiting: u64,
    /// The clients that have joined that queue.
    pub logins_queued: u64,
    /// The clients for which it had no room, or whose payers had all the places that they may.
    pub logins_refused: u64,
    /// The memory held for unanswered calls, and for records that are queued or partly received.
    pub buffered_bytes: u64,
}

/// The core of one thread of an edge. After any input call `poll`, and carry out `effects`.
///
/// Before it polls again, the driver must offer the sockets what they were told, and report those that blocked. It may
/// keep short frames waiting if it reports them with `set_frame_wait`.
pub struct Edge {
    config: Config,
    now: Moment,
    sessions: Table,
    gateways: Gateways,
    turns: Turns<GatewayId>,
    /// Empty between polls. It is kept for its memory.
    records: Vec<Down>,
    effects: Vec<Effect>,
    /// The sessions that wait for a usable gateway, and those whose credit may need renewing. Some may have closed.
    detached: Vec<Slot>,
    to_credit: Vec<Slot>,
    /// In a game with hooks: the moves of welcomed clients that their new gateway may not have answered yet.
    awaiting_welcome: Vec<(Slot, GatewayId, Route)>,
    /// The sessions that have been given a `last_try`. Some may have closed.
    last_tries: Vec<Slot>,
    /// The sessions that have begun to hold refusals back since those were last released.
    holding_refusals: Vec<Slot>,
    /// The sessions whose credentials are stale. Some may have closed.
    renewing: FastSet<Slot>,
    logins: Logins,
    backlog: Backlog,
    is_storm: bool,
    rebalancer: Rebalancer,
    /// The size of all unanswered calls, indexed by `Session::is_waiting`.
    unanswered_bytes: [usize; 2],
    last_check: Moment,
    /// The time at work since the last check, and a moving average of its share.
    worked: Duration,
    busy: f32,
    checks: u32,
    checks_without_gateway: u32,
    /// When a packet last came on a current channel of any gateway.
    heard_gateway: Moment,
    /// When a gateway last told the nodes' time, and that time.
    time: Option<(Moment, Timestamp)>,
    /// When to look at the next clients, and the slot to begin with.
    next_scan: (Moment, Slot),
    stopping_since: Option<Moment>,
    stranded_since: Option<Moment>,
    metrics: Metrics,
}

impl Edge {
    /// An edge that has no clients, and has yet to reach a gateway.
    pub fn new(config: Config, now: Moment) -> Self {
        let home = config.home.as_ref().map(|(id, _)| *id);
        let (mut gateways, mut effects) = (Gateways::new(config.id, home, config.limits), Vec::new());
        config.home.iter().for_each(|(id, entry)| gateways.add(*id, entry.clone(), &mut effects));
        Self {
            logins: Logins::new(config.limits.least_clients),
            config,
            now,
            sessions: Table::default(),
            gateways,
            turns: Turns::default(),
            records: Vec::new(),
            effects,
            detached: Vec::new(),
            to_credit: Vec::new(),
            awaiting_welcome: Vec::new(),
            last_tries: Vec::new(),
            holding_refusals: Vec::new(),
            renewing: FastSet::default(),
            backlog: Backlog::default(),
            is_storm: false,
            rebalancer: Rebalancer::default(),
            unanswered_bytes: [0; 2],
            last_check: now,
            worked: Duration::ZERO,
            busy: 0.0,
            checks: 0,
            checks_without_gateway: 0,
            heard_gateway: now,
            time: None,
            next_scan: (now, 0),
            stopping_since: None,
            stranded_since: None,
            metrics: Metrics::default(),
        }
    }

    /// A client has said hello. Its gateway will check its credential.
    pub fn on_connect(&mut self, now: Moment, id: ConnectionId, client: Client, hello: Hello) {
        self.now = now;
        let session = match self.is_ready() {
            true => Session::new(id, client, hello, self.gateways.history_of_schema()),
            false => Err(unavailable("this server is starting, stopping or cut off from the cluster")),
        };
        match session {
            Ok(mut session) => {
                session.heard = now;
                let slot = self.sessions.insert(session);
                self.log_in(slot);
            }
            Err(error) => self.effects.push(Effect::Close(id, ServerMessage::Goodbye(error))),
        }
    }

    /// Announces a few messages of clients, so that their cache misses overlap.
    pub fn prefetch_callers(&self, ids: impl Iterator<Item = ConnectionId> + Clone) {
        let slots = ids.filter_map(|id| self.sessions.slot_of(id));
        slots.clone().for_each(|slot| self.sessions.prefetch(slot, Session::CALL_BYTES));
        slots.for_each(|slot| self.sessions.prefetch_calls(slot));
    }

    /// A client has sent a message. Inputs for a connection that the edge has closed are ignored.
    pub fn on_client(&mut self, now: Moment, id: ConnectionId, message: ClientMessage) {
        self.now = now;
        if let Some(slot) = self.sessions.slot_of(id) {
            self.logins.own.note_calls(matches!(message, ClientMessage::Call(_)).into());
            let packed_for = self.gateways.history_of_schema();
            self.with(slot, |session, out| {
                session.heard = now;
                session.check_packing(packed_for)?;
                session.on_client(message, out)
            });
        }
    }

    /// The driver has answered a client's message itself. The answer is held back until the client is welcomed.
    pub fn reply(&mut self, id: ConnectionId, message: ServerMessage) {
        if let Some(slot) = self.sessions.slot_of(id) {
            self.with(slot, |session, out| {
                session.heard = out.now;
                session.reply(message, out)
            });
        }
    }

    /// A client is not idle, although no message of it has come: it is sending a long one, or its messages are not
    /// being read while it takes what it was sent.
    pub fn on_sign_of_life(&mut self, now: Moment, id: ConnectionId) {
        if let Some(session) = self.sessions.slot_of(id).and_then(|slot| self.sessions.get(slot)) {
            session.heard = now;
        }
    }

    /// Says whether a client's socket is full. Its gateway makes no frames for it while it is, but still answers.
    pub fn set_blocked(&mut self, id: ConnectionId, is_blocked: bool) {
        if let Some(slot) = self.sessions.slot_of(id) {
            self.with(slot, |session, _| {
                session.is_blocked = is_blocked;
                Ok(())
            });
        }
    }

    /// A client's socket has closed.
    pub fn on_disconnect(&mut self, id: ConnectionId) {
        if let Some(slot) = self.sessions.slot_of(id) {
            self.remove(slot);
        }
    }

    /// A message has come from a gateway. Its records are passed on by `poll`.
    pub fn on_message(&mut self, now: Moment, message: EdgeMessage) {
        self.now = now;
        match message {
            EdgeMessage::Down(packet) => {
                let id = packet.channel.gateway;
                let Some(gateway) = self.gateways.of_channel(packet.channel) else { return };
                self.heard_gateway = now;
                match gateway.channel.on_packet(packet) {
                    Ok(()) => {
                        gateway.note_confirmations(now);
                        self.turns.offer(id, &gateway.channel);
                    }
                    Err(_) => self.restart_channels(&[id], MoveReason::PacketLost),
                }
            }
            EdgeMessage::Reset(channel) if self.gateways.of_channel(channel).is_some() => {
                self.restart_channels(&[channel.gateway], MoveReason::PacketLost);
            }
            EdgeMessage::Discovered(_, list) => self.gateways.on_list(list, &mut self.effects),
            EdgeMessage::Alive(_, process) => self.gateways.on_alive(process),
            EdgeMessage::Reset(_) | EdgeMessage::Up(_) | EdgeMessage::Discover(_) | EdgeMessage::Probe(_) => {
            }
        }
    }

    /// The connection to a gateway's process has broken, or could not be made.
    pub fn on_link_down(&mut self, now: Moment, process: GatewayId) {
        self.now = now;
        let threads: Vec<_> =
            self.gateways.iter().map(|(id, _)| id).filter(|id| id.process() == process).collect();
        self.restart_channels(&threads, MoveReason::LinkDown);
    }

    /// The driver has been at work for this long. Gateways send fewer and larger frames to an edge that is busy.
    pub fn on_worked(&mut self, span: Duration) {
        self.worked += span;
    }

    /// Says whether many clients are waiting for their handshakes. No client is moved to another edge meanwhile.
    pub fn set_storm(&mut self, is_storm: bool) {
        self.is_storm = is_storm;
    }

    /// The oldest frame that the driver has yet to write has waited this long. Unless that is zero, it must say so again soon.
    ///
    /// The edge reads its gateways' packets as they come, so that it finds the answers in them. It acknowledges them only
    /// as their frames are written, so the windows bound that queue, and the gateways make fewer and longer frames.
    pub fn set_frame_wait(&mut self, wait: Duration) {
        self.backlog.set_wait(wait);
        if wait > FRAMES_PILE_UP_AFTER {
            self.logins.note_backlog();
        }
    }

    /// The driver has yet to transcode this many bytes of long frames, which their sockets would take.
    pub fn set_transcoding_backlog(&mut self, bytes: usize) {
        self.gateways.announce_laden(bytes > TRANSCODING_BYTES_MAX);
    }

    /// Does a small slice of the work that is due, and says when to call again: `now`, if there is more.
    pub fn poll(&mut self, now: Moment) -> Moment {
        self.now = now;
        for slot in std::mem::take(&mut self.to_credit) {
            self.with(slot, |session, out| {
                session.renew_credit(out);
                Ok(())
            });
        }
        self.read_gateways();
        if now >= self.last_check + CHECK_EVERY {
            self.check();
        }
        for _ in 0..self.sessions.slots().len().div_ceil(CLIENTS_A_SCAN * POLLS_A_SCAN_ROUND_MAX).max(1) {
            if now >= self.next_scan.0 {
                self.scan_clients();
            }
        }
        self.gateways.flush(now, self.backlog.written_until(now), &mut self.effects);
        if !self.turns.is_empty() || !self.to_credit.is_empty() {
            return now;
        }
        self.next_scan.0.min(self.last_check + CHECK_EVERY)
    }

    fn read_gateways(&mut self) {
        let (mut spent, mut records) = (0, std::mem::take(&mut self.records));
        while spent < self.config.limits.edge_units_a_read
            && let Some(id) = self.turns.next()
        {
            let Some(gateway) = self.gateways.get(id) else { continue };
            gateway.channel.hold_acknowledgements(self.now);
            let (turn_ends, mut is_malformed) = (spent + UNITS_A_TURN, false);
            while spent < turn_ends
                && let Some(received) = gateway.channel.receiver.next()
            {
                let Ok(Received { record, bytes }) = received else {
                    is_malformed = true;
                    break;
                };
                spent += units(bytes);
                records.extend(record);
            }
            self.turns.offer(id, &gateway.channel);
            // A session has left the processor's cache since its last frame, so a turn's are fetched together.
            for record in &records {
                let (route, bytes) = match record {
                    Down::Encoded(route, _) => (route, Session::FRAME_BYTES),
                    Down::Message(route, ServerMessage::Answer { .. }) => (route, Session::CALL_BYTES),
                    Down::Message(route, _) => (route, 0..size_of::<Session>()),
                    _ => continue,
                };
                self.sessions.prefetch(route.slot, bytes);
            }
            for record in &records {
                if let Down::Message(route, ServerMessage::Answer { .. }) = record {
                    self.sessions.prefetch_calls(route.slot);
                }
            }
            records.drain(..).for_each(|record| self.on_record(id, record));
            if is_malformed {
                self.restart_channels(&[id], MoveReason::LinkDown);
            }
        }
        self.records = records;
    }

    fn on_record(&mut self, from: GatewayId, record: Down) {
        let gateway = self.gateways.get(from).expect("its channel has just been read");
        match record {
            Down::Message(route, message) => self.pass_on(from, route, message),
            Down::Encoded(route, frame) => {
                if self.sessions.is_attached(from, route) || Bug::EdgePassesOnOldFrames.is_planted() {
                    self.with(route.slot, |session, out| session.on_encoded_frame(frame, out));
                    self.logins.note_frame(self.now, route.slot);
                }
            }
            Down::Game(route) => {
                let game =
                    ServerMessage::Game { version: gateway.game_version, schema: gateway.schema.clone() };
                self.pass_on(from, route, game);
            }
            Down::HandOver { route, to, last_call, has_belonged } => {
                if self.sessions.is_attached(from, route) {
                    self.hand_over(route.slot, to, last_call, has_belonged);
                }
            }
            Down::Authentic(route) => {
                if self.sessions.is_attached(from, route) {
                    self.sessions.get(route.slot).into_iter().for_each(Session::trust_token);
                }
            }
            Down::Admitted(route, admission) => {
                if self.sessions.is_attached(from, route) {
                    self.sessions.get(route.slot).into_iter().for_each(|it| it.admission = Some(admission));
                }
            }
            Down::Standby(route, standby) => {
                if self.sessions.is_attached(from, route) {
                    self.sessions.get(route.slot).into_iter().for_each(|it| it.standby = Some(standby));
                }
            }
            Down::StaleCredential(route) => {
                if self.sessions.is_attached(from, route) {
                    self.sessions.get(route.slot).into_iter().for_each(|it| it.is_credential_stale = true);
                    self.renewing.insert(route.slot);
                }
            }
            Down::BackedUp(routes) => {
                for route in routes {
                    if self.sessions.is_attached(from, route) {
                        let session = self.sessions.get(route.slot).expect("it is attached");
                        session.refuses_calls_until = self.now + BACKED_UP_LASTS;
                    }
                }
            }
            Down::Schema(version, schema) => {
                (gateway.game_version, gateway.schema) = (version, schema);
                self.gateways.announce_game(&mut self.effects);
            }
            Down::EdgeLoads(loads) => self.rebalance(&loads),
            Down::Time(time) => self.time = Some((self.now, time)),
            Down::History(history) => gateway.history = Some(history),
            Down::Ready(is_ready) => {
                gateway.is_ready = is_ready;
                self.gateways.announce_usable();
                self.attach_detached();
            }
            Down::Full(is_full) => gateway.is_full = is_full,
            Down::Lateness(lateness) => gateway.lateness = Some(lateness),
            Down::Openings(openings) => gateway.openings = openings,
            Down::Reach(reach) => gateway.standing.reach = reach,
            Down::Weight(weight) => gateway.weight = weight,
            Down::SlowLink(is_slow) => gateway.standing.has_slow_link = is_slow,
            Down::MayDelay(may_delay) => gateway.may_delay = may_delay,
            Down::Gateways(list) => self.gateways.on_list(list, &mut self.effects),
        }
    }

    /// What an earlier gateway of the client says has an old route, and goes no further than this.
    fn pass_on(&mut self, from: GatewayId, route: Route, message: ServerMessage) {
        let is_spared = Bug::EdgePassesOnOldFrames.is_planted() && matches!(message, ServerMessage::Frame(_));
        if !self.sessions.is_attached(from, route) && !is_spared {
            if matches!(message, ServerMessage::Welcome(_)) {
                self.on_late_welcome(from, route);
            }
            return;
        }
        if matches!(message, ServerMessage::Frame(_)) {
            self.logins.note_frame(self.now, route.slot);
        }
        let is_welcome = matches!(message, ServerMessage::Welcome(_));
        if is_welcome && let Some(session) = self.sessions.get(route.slot) {
            session.attachment.iter_mut().for_each(|attachment| attachment.is_welcomed = true);
            self.logins.leave(session.ticket);
            self.end_runner_up(route.slot, false);
            self.set_waiting(route.slot, false);
        }
        let schema = self.gateways.get(from).filter(|_| is_welcome).map(|gateway| gateway.schema.clone());
        self.with(route.slot, |session, out| match (message, schema) {
            (ServerMessage::Welcome(welcome), Some(schema)) => session.on_welcome(*welcome, schema, out),
            (message, _) => session.on_gateway(message, out),
        });
        if is_welcome && self.sessions.get(route.slot).is_some_and(|it| it.is_credential_stale) {
            self.renewing.insert(route.slot);
        }
    }

    /// Works on one session, and then does what that calls for.
    fn with(&mut self, slot: Slot, work: impl FnOnce(&mut Session, &mut Output) -> Result<(), Error>) {
        let Some(session) = self.sessions.get(slot) else { return };
        let gateway =
            session.attachment.as_ref().and_then(|attachment| self.gateways.get(attachment.gateway));
        let may_be_served_until = match session.attachment.as_ref().zip(gateway.as_deref()) {
            Some((attachment, gateway)) if attachment.is_welcomed => gateway.may_serve_until(),
            _ => session.may_be_served_until,
        };
        if may_be_served_until.is_some_and(|until| self.now > until) {
            rare!("edge: a client is closed before its gateway can count it as away");
            let error = unavailable("no gateway has confirmed this connection in time");
            return self.close(slot, ServerMessage::Goodbye(error));
        }
        let told = self.effects.len();
        let mut out = Output {
            now: self.now,
            effects: &mut self.effects,
            unanswered_bytes: &mut self.unanswered_bytes[usize::from(session.is_waiting)],
            sender: gateway.map(|gateway| &mut gateway.channel.sender),
        };
        let had_refusals = session.held_refusals() > 0;
        let result = work(session, &mut out);
        if had_refusals && self.effects.len() > told {
            session.release_held_refusals(&mut self.effects);
        } else if !had_refusals && session.held_refusals() > 0 {
            self.holding_refusals.push(slot);
        }
        self.to_credit.extend(session.needs_credit().then_some(slot));
        if self.effects.len() > told {
            self.sessions.set_told(slot, self.now);
        }
        if let Err(error) = result {
            self.close(slot, ServerMessage::Goodbye(error));
        }
    }

    fn close(&mut self, slot: Slot, last_message: ServerMessage) {
        if let Some(session) = self.sessions.get(slot) {
            session.release_refusals(&mut self.effects);
        }
        let closed = self.remove(slot).map(|id| Effect::Close(id, last_message));
        self.effects.extend(closed);
    }

    fn remove(&mut self, slot: Slot) -> Option<ConnectionId> {
        self.end_route(slot, u64::MAX, true);
        let session = self.sessions.remove(slot)?;
        self.logins.leave(session.ticket);
        self.unanswered_bytes[usize::from(session.is_waiting)] -= session.unanswered_bytes();
        Some(session.id)
    }

    fn check(&mut self) {
        let period = self.now - std::mem::replace(&mut self.last_check, self.now);
        let busy = std::mem::take(&mut self.worked).div_duration_f32(period).min(1.0);
        self.busy += (busy - self.busy) / 4.0;
        let busy_percent = (self.busy * 100.0) as u8;
        self.gateways.judge(self.now, busy_percent);
        self.stranded_since = self.gateways.is_stranded().then(|| self.stranded_since.unwrap_or(self.now));
        self.gateways.check(busy_percent, self.backlog.check(), &mut self.effects);
        self.check_logins(period);
        self.shed_memory();
        self.move_unwelcomed();
        self.end_last_tries();
        self.renew_credentials();
        self.checks = self.checks.wrapping_add(1);
        if self.checks.is_multiple_of(HELD_REFUSALS_CHECKS) {
            for slot in std::mem::take(&mut self.holding_refusals) {
                self.sessions
                    .get(slot)
                    .into_iter()
                    .for_each(|it| it.release_held_refusals(&mut self.effects));
            }
        }
        if self.checks.is_multiple_of(REPORT_LOAD_CHECKS) {
            self.report_load();
        }
        if self.checks.is_multiple_of(IDLE_CHECKS) {
            self.close_idle();
        }
        let has_gateway = self.gateways.usable().next().is_some();
        if !has_gateway || self.checks.is_multiple_of(DISCOVER_CHECKS) {
            let discover = |seed| Effect::Send(Peer::Seed(seed), EdgeMessage::Discover(self.config.id));
            self.effects.extend((0..self.config.seeds).map(discover));
        }
        if has_gateway {
            self.checks_without_gateway = 0;
            self.restart_channels(&self.gateways.given_up(self.now), MoveReason::GivenUp);
            return self.attach_detached();
        }
        self.checks_without_gateway = self.checks_without_gateway.saturating_add(1);
        if self.checks_without_gateway >= CUT_OFF_CHECKS || self.now - self.heard_gateway >= CUT_OFF_AFTER {
            // A gateway that is stopping still answers its clients' calls, and hands them back when it has.
            for slot in self.sessions.slots() {
                let attached = self.sessions.get(slot).map(|it| it.attachment.as_ref().map(|it| it.gateway));
                let gateway = attached.map(|id| id.and_then(|id| self.gateways.get(id)));
                if gateway.is_some_and(|gateway| gateway.is_none_or(|gateway| gateway.is_silent())) {
                    rare!("edge: cut off from every gateway");
                    self.close(slot, ServerMessage::Goodbye(unavailable("this edge can reach no gateway")));
                }
            }
        }
    }

    /// Only an edge can tell, since a gateway does not hear of all that a client does.
    fn close_idle(&mut self) {
        for slot in self.sessions.slots() {
            if self.sessions.get(slot).is_some_and(|session| self.now - session.heard > IDLE_AFTER) {
                let error =
                    Error::new(ErrorCode::Idle, format!("send something at least every {PING_EVERY:?}"));
                self.close(slot, ServerMessage::Goodbye(error));
            }
        }
    }

    fn renew_credentials(&mut self) {
        for slot in std::mem::take(&mut self.renewing) {
            let Some(session) = self.sessions.get(slot).filter(|it| it.is_credential_stale) else { continue };
            self.renewing.insert(slot);
            if session.is_due_to_renew(self.now) {
                self.ask_to_leave(
                    slot,
                    "the signing secret has changed: connect again, for a new credential",
                );
            }
        }
    }

    fn buffered_bytes(&self) -> usize {
        self.gateways.iter().map(|(_, gateway)| gateway.channel.buffered_bytes()).sum()
    }

    /// What this core holds for a client. The driver adds what the client's socket holds, and limits the sum.
    pub fn holding(&mut self, id: ConnectionId) -> Option<Holding> {
        let session = self.sessions.get(self.sessions.slot_of(id)?)?;
        let buffered = session
            .attachment
            .as_ref()
            .and_then(|it| Some(self.gateways.get(it.gateway)?.channel.bytes_of(it.route)));
        let bytes = session.held_bytes() + buffered.unwrap_or(0);
        Some(Holding {
            bytes,
            player: session.player,
            is_signed_in: session.is_signed_in(),
            idle: Duration::ZERO,
        })
    }

    fn shed_memory(&mut self) {
        if self.buffered_bytes() <= BUFFERED_BYTES_MAX {
            return;
        }
        let mut holdings = Vec::new();
        for (id, gateway) in self.gateways.iter() {
            holdings.extend(gateway.channel.holders().map(|(route, bytes)| {
                let is_signed_in = self.sessions.get(route.slot).is_some_and(|it| it.is_signed_in());
                let player = self.sessions.get(route.slot).and_then(|it| it.player);
                ((id, route), Holding { bytes, player, is_signed_in, idle: Duration::ZERO })
            }));
        }
        for ((id, route), _) in choose_to_drop(holdings, BUFFERED_BYTES_MAX) {
            self.gateways.get(id).into_iter().for_each(|gateway| gateway.channel.forget(route));
            if self.sessions.is_attached(id, route) {
                let error =
                    Error::new(ErrorCode::Overloaded, "this edge has no memory for so large a message");
                self.close(route.slot, ServerMessage::Goodbye(error));
            }
        }
    }

    /// Looks at the next few clients. Every client is looked at once in each `CHECK_EVERY`.
    fn scan_clients(&mut self) {
        let (all, first) = (self.sessions.slots(), self.next_scan.1);
        let end = all.end.min(first + CLIENTS_A_SCAN as Slot);
        let scans = all.len().div_ceil(CLIENTS_A_SCAN).max(1) as u32;
        let earliest = Moment(self.now.0.saturating_sub(CHECK_EVERY.as_micros() as u64));
        self.next_scan =
            (self.next_scan.0.max(earliest) + CHECK_EVERY / scans, if end < all.end { end } else { 0 });
        for slot in first..end {
            if self.now - self.sessions.told(slot) >= HEARTBEAT_AFTER
                && self.now - self.heard_gateway < HEARTBEATS_END_AFTER
                && !Bug::EdgeSendsNoHeartbeats.is_planted()
            {
                let is_in_line = self.waits_in_line(slot);
                self.with(slot, |session, out| {
                    if (session.is_welcomed() || is_in_line) && !session.is_blocked {
                        out.effects.push(Effect::Tell(session.id, ServerMessage::Heartbeat));
                    }
                    Ok(())
                });
            }
            let turn = |since: Moment| {
                let most = if self.config.home.is_some() { GATEWAY_SHUTDOWN_SPREAD } else { SHUTDOWN_SPREAD };
                since + SHUTDOWN_SPREAD.mul_f32(scans.min(16) as f32 / 16.0).min(most) * slot / all.end
            };
            if self.stopping_since.is_some_and(|since| turn(since) <= self.now) {
                self.ask_to_leave(slot, "this server is stopping");
            }
            // There may be no better edge. So a client is asked once and never closed, and one that has come since is first
            // given the time to have its calls refused.
            if let Some(since) = self.stranded_since
                && self.sessions.get(slot).is_some_and(|it| {
                    it.is_welcomed()
                        && it.asked_to_leave.is_none()
                        && (it.attached_at < since || self.now - it.attached_at >= STRANDED_STAY)
                })
            {
                rare!("edge: a client is asked to leave the losing side of a partition");
                self.ask_to_leave(slot, "this server is cut off from most of the cluster");
            }
        }
    }

    /// Whether a binary client's `Welcome` waits for a gateway that works through a backlog. If the client gave up, it would
    /// only join the back of that line again, and in a long line nobody would ever be served. JSON begins with a `Welcome`.
    fn waits_in_line(&mut self, slot: Slot) -> bool {
        let waiting = self.sessions.get(slot).filter(|session| {
            !session.is_welcomed()
                && !session.speaks_json()
                && self.now - session.attached_at >= HEARTBEAT_AFTER
        });
        let gateway = waiting.and_then(|session| self.gateways.get(session.attachment.as_ref()?.gateway));
        gateway.is_some_and(|gateway| !gateway.is_silent() && gateway.channel.sender.has_backlog())
    }

    /// The client keeps its frames and answers while it connects elsewhere.
    fn ask_to_leave(&mut self, slot: Slot, why: &str) {
        self.with(slot, |session, out| {
            let error = unavailable(why);
            match session.asked_to_leave {
                Some(at) if out.now - at < SHUTDOWN_GRACE => Ok(()),
                None if session.is_welcomed() => {
                    session.asked_to_leave = Some(out.now);
                    session.reply(ServerMessage::Goodbye(error), out)
                }
                _ => Err(error),
            }
        });
    }

    /// Takes what the edge asks of its driver.
    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.effects.drain(..)
    }

    /// Whether it has a usable gateway and is not stopping.
    pub fn is_ready(&self) -> bool {
        self.stopping_since.is_none() && self.gateways.usable().next().is_some()
    }

    /// Whether it seems to be on the losing side of a partition. It then asks its clients to try another edge, and a load
    /// balancer should send it none. It still takes those that come, since the rest of the cluster may be down.
    pub fn is_stranded(&self) -> bool {
        self.stranded_since.is_some()
    }

    /// Asks every client to connect elsewhere. That is done when `is_finished`.
    pub fn begin_shutdown(&mut self, now: Moment) {
        self.stopping_since.get_or_insert(now);
    }

    /// Whether it is stopping and has no clients left.
    pub fn is_finished(&self) -> bool {
        self.stopping_since.is_some() && self.sessions.len() == 0
    }

    /// The nodes' time, once a gateway has told it. This machine's clock may be wrong.
    pub fn time(&self, now: Moment) -> Option<Timestamp> {
        self.time.map(|(told, time)| time + (now - told))
    }

    /// Whether it holds any client.
    pub fn has_clients(&self) -> bool {
        self.sessions.len() > 0
    }

    /// How many of the gateways' packets wait to be read.
    pub fn unread_packets(&mut self) -> usize {
        let unread = |id: &GatewayId| Some(self.gateways.get(*id)?.channel.receiver.unread_packets());
        self.turns.iter().filter_map(unread).sum()
    }

    /// Its counters and its state.
    pub fn metrics(&self) -> Metrics {
        Metrics {
            connections: self.sessions.len() as u64,
            logins_waiting: self.logins.len() as u64,
            usable_gateways: self.gateways.usable().count() as u64,
            buffered_bytes: (self.buffered_bytes() + self.unanswered_bytes.iter().sum::<usize>()) as u64,
            ..self.metrics
        }
    }
}

fn unavailable(why: &str) -> Error {
    Error::new(ErrorCode::Unavailable, why)
}

#[cfg(test)]
mod tests;
