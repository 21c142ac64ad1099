//! Clients' sockets: bytes in and messages out, and the other way.
//!
//! A `Listener` accepts connections and opens WebSockets on threads of its own. Each worker thread has one
//! `Sockets`, which gets open WebSockets through an `Inlet`.
//!
//! A worker's sockets share one `epoll` and one buffer to read into. A message costs one `read`, and all that a
//! client has waiting costs one `write`. Clients with answers go before those with only frames. What a client can make us hold is bounded for
//! it alone and for all together, and a socket that is opening or closing has a deadline.
//!
//! For each connection the inputs are a `Hello`, then any others, then one `Gone`.

mod args;
pub mod forwarding;
mod frame_line;
mod health_checks;
mod http;
mod inlet;
mod listener;
mod opening;
mod outbox;
pub mod proxy;
mod pulse;
mod rate;
mod reading;
pub mod request;
mod roster;
mod sources;
#[cfg(test)]
mod tests;
mod tls;
mod transcoding;
mod transport;
mod writing;

pub use args::Args;
pub use forwarding::Visitor;
pub use health_checks::serve_health_checks;
pub use inlet::Inlet;
pub use listener::{Listener, ListenerCounts};
pub use request::is_loopback;
pub use tls::crypto_provider;

use crate::monitor::Monitor;
use frame_line::{FrameLine, Place};
use inlet::{Arrival, Load};
use mio::{Events, Interest, Poll, Token};
use outbox::{Outbox, Pool};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::Duration;
use tokio::io::unix::AsyncFd;
use transcoding::Transcoding;
use transport::Transport;
use zonedb_edge::{CLIENT_BYTES_MAX, ConnectionTable, Holding, choose_to_drop};
use zonedb_gateway::ConnectionId;
use zonedb_model::schema::Game;
use zonedb_model::{Key, Moment, SessionId, Timestamp};
use zonedb_protocol::binary::ServerCodec;
use zonedb_protocol::guests::Prover;
use zonedb_protocol::json::Translator;
use zonedb_protocol::{ClientMessage, Error, ErrorCode, Hello, SLOWEST_LINK_BYTES_A_SECOND, websocket};

/// For a new socket to get as far as its `Hello`, and for a closing one to read its last words.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each time that this much more of a long `Hello` has come, its socket gets `PATIENCE` again.
const HELLO_PROGRESS_BYTES: usize = SLOWEST_LINK_BYTES_A_SECOND * PATIENCE.as_secs() as usize / 2;
/// A closing socket gets `PATIENCE` again if it has taken part of a backlog within this many checks. The slowest link
/// takes that long to make room in its socket.
const READING_CHECKS: u16 = 300;
/// A client whose long frame waits in line gets a heartbeat once in this many checks.
const HEARTBEAT_CHECKS: u32 = 3;
const EVENTS_A_TURN: usize = 256;
const ARRIVALS_A_TURN: usize = 64;

pub enum Input {
    Hello(ConnectionId, IpAddr, Box<Hello>),
    Message(ConnectionId, ClientMessage),
    /// The reply to a message in JSON that has come before any game is known. It waits its turn, behind the welcome.
    Untranslatable(ConnectionId, Box<zonedb_protocol::ServerMessage>),
    /// It has sent part of a long message, or has taken some of its answers while it was not being read.
    Alive(ConnectionId),
    Blocked(ConnectionId),
    Drained(ConnectionId),
    Gone(ConnectionId),
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub open: usize,
    pub held_bytes: usize,
    pub dismissed: u64,
    pub writes: u64,
    pub blocked: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Counts {
    /// Publishes the counters that edges and gateways both have, under names that begin with `server`.
    #[rustfmt::skip]
    pub(crate) fn publish(&self, monitor: &Monitor, server: &str, listener: &ListenerCounts) {
        for (name, help, total) in [
            ("accepted_total", "Sockets accepted", listener.accepted),
            ("limited_total", "Sockets closed by a limit on their address, on handshakes or on HTTP requests", listener.limited),
            ("dismissed_total", "Clients closed for bad input, silence or a limit", self.dismissed + listener.refused),
            ("writes_total", "Writes to clients' sockets", self.writes),
            ("blocked_total", "Writes that a client's socket did not take whole", self.blocked),
            ("client_sent_bytes_total", "Sent to clients", self.sent_bytes),
            ("client_received_bytes_total", "Received from clients", self.received_bytes),
        ] {
            monitor.counter(&format!("{server}_{name}"), help, total);
        }
    }
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        // The pattern has no `..`, so that a new field cannot be forgotten.
        macro_rules! add {
            ($($field:ident),*) => {
                let Self { $($field),* } = other;
                $(self.$field += $field;)*
            };
        }
        add!(open, held_bytes, dismissed, writes, blocked, sent_bytes, received_bytes);
    }
}

pub struct Sockets {
    connections_max: usize,
    held_bytes_max: usize,
    poll: AsyncFd<Poll>,
    events: Events,
    more_events: bool,
    arrivals: mpsc::Receiver<(Arrival, Load)>,
    more_arrivals: bool,
    handshakes: Arc<AtomicUsize>,
    connections: ConnectionTable<Connection>,
    /// Each of these four has a connection at most once.
    to_read: VecDeque<ConnectionId>,
    to_write: Vec<ConnectionId>,
    /// Those that have been told a short frame. They are written after `to_write`, a few at each flush.
    frames_to_write: FrameLine,
    to_transcode: Transcoding,
    checks: u32,
    /// The deadlines of those that are opening or closing, in order. Some have since been lifted.
    deadlines: VecDeque<(Moment, ConnectionId)>,
    /// Bounded by what one turn reads.
    inputs: VecDeque<Input>,
    pool: Pool,
    read_buffer: Vec<u8>,
    encoded: Vec<u8>,
    game: Option<Arc<Game>>,
    counts: Counts,
}

struct Connection {
    transport: Transport,
    address: IpAddr,
    stage: Stage,
    deadline: Option<Moment>,
    /// How often the deadline for its `Hello` has been put off.
    extensions: u16,
    reader: websocket::Reader,
    reading: Reading,
    /// Its end has been announced, so a short read does not mean that there is no more to learn.
    hung_up: bool,
    outbox: Outbox,
    /// The first check since which its socket has been full, and has taken nothing.
    idle_since: Option<Moment>,
    pulse: pulse::Pulse,
    in_to_write: bool,
    in_frames_to_write: Option<Place>,
    in_to_transcode: bool,
    /// Its next write may transcode a slice.
    has_turn: bool,
    /// For how many more checks it counts as working through a backlog.
    reading_checks: u16,
    /// It may have lost its right to what it was told, so reading gains it no time (A3).
    is_dismissed: bool,
    json: Option<Box<Translator>>,
    binary: ServerCodec,
    /// It has asked for a subprotocol that servers no longer speak.
    is_outdated: bool,
    /// A challenge has been answered on this socket.
    has_had_proof: bool,
    /// Whose proofs those were.
    prover: Option<Prover>,
    _load: Load,
}

#[derive(PartialEq)]
enum Stage {
    AwaitingHello,
    Open,
    /// It is read to its end, as closing with bytes unread could destroy our last words on their way.
    Closing,
}

#[derive(PartialEq)]
enum Reading {
    Idle,
    Queued,
    /// It gets to say no more until it has taken its answers.
    Paused,
}

impl Sockets {
    /// Call it on the worker's thread, inside that thread's tokio runtime.
    pub fn new(inlet: Inlet) -> io::Result<Self> {
        let Inlet { poll, arrivals, connections_max, handshakes } = inlet;
        Ok(Self {
            connections_max,
            held_bytes_max: CLIENT_BYTES_MAX,
            // SAFETY: a `Poll` owns its descriptor, and this one is never replaced.
            poll: unsafe { AsyncFd::register_with_interest(poll, tokio::io::Interest::READABLE)? },
            events: Events::with_capacity(EVENTS_A_TURN),
            more_events: false,
            arrivals,
            more_arrivals: false,
            handshakes,
            connections: ConnectionTable::default(),
            to_read: VecDeque::new(),
            to_write: Vec::new(),
            frames_to_write: FrameLine::default(),
            to_transcode: Transcoding::default(),
            checks: 0,
            deadlines: VecDeque::new(),
            inputs: VecDeque::new(),
            pool: Pool::default(),
            read_buffer: vec![0; reading::BYTES_A_READ],
            encoded: Vec::new(),
            game: None,
            counts: Counts::default(),
        })
    }

    /// JSON names things, so its clients need the schema.
    pub fn set_game(&mut self, game: Arc<Game>) {
        self.game = Some(game);
    }

    /// Whether a client uses the JSON encoding.
    pub fn speaks_json(&mut self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|connection| connection.json.is_some())
    }

    /// How many handshakes were unfinished, for each thread, when the latest connection came.
    pub fn handshakes(&self) -> usize {
        self.handshakes.load(Relaxed)
    }

    /// How many more sockets this thread may have.
    pub fn free_places(&self) -> usize {
        self.connections_max.saturating_sub(self.connections.count())
    }

    pub fn counts(&self) -> Counts {
        Counts { open: self.connections.count(), ..self.counts }
    }

    /// Waits until some socket may have news for `read`. Cancel safe.
    pub async fn woken(&self) {
        self.poll.readable().await.expect("the runtime outlives the sockets").clear_ready();
    }

    /// Whether there is more to do that `woken` will not announce.
    pub fn has_work(&self) -> bool {
        self.more_events
            || self.more_arrivals
            || !self.to_read.is_empty()
            || !self.inputs.is_empty()
            || !self.to_transcode.is_empty()
            || self.frames_to_write.len() > 0
    }

    pub fn next_input(&mut self) -> Option<Input> {
        zonedb_model::pop_and_rewind(&mut self.inputs)
    }

    /// The senders of the messages among the next `count` inputs.
    pub fn next_senders(&self, count: usize) -> impl Iterator<Item = ConnectionId> + Clone {
        let next = self.inputs.iter().take(count);
        next.filter_map(|input| if let Input::Message(id, _) = input { Some(*id) } else { None })
    }

    /// Takes new connections and reads one turn's share.
    pub fn read(&mut self, now: Moment, wall: Timestamp) -> io::Result<()> {
        self.frames_to_write.now = now;
        self.take_events()?;
        self.more_arrivals = (0..ARRIVALS_A_TURN).all(|_| {
            self.arrivals.try_recv().map(|(arrival, load)| self.adopt(now, wall, arrival, load)).is_ok()
        });
        self.read_share(now, wall);
        Ok(())
    }

    /// Answers a guest's challenge, and waits for its `Hello`. A socket may ask once, or it could stay open for ever.
    pub fn prove(&mut self, now: Moment, id: ConnectionId, proofs: Error) {
        let Some(connection) = self.connections.get(id).filter(|it| it.stage == Stage::Open) else { return };
        if std::mem::replace(&mut connection.has_had_proof, true) {
            return self.dismiss(now, id, Error::new(ErrorCode::Protocol, "a socket takes one challenge"));
        }
        connection.prover = Prover::among(&proofs.message);
        (connection.stage, connection.deadline) = (Stage::AwaitingHello, Some(now + PATIENCE));
        self.deadlines.push_back((now + PATIENCE, id));
        self.tell(id, &zonedb_protocol::ServerMessage::Goodbye(proofs));
    }

    /// Who has answered this socket's challenge.
    pub fn prover(&mut self, id: ConnectionId) -> Option<Prover> {
        self.connections.get(id)?.prover
    }

    /// Enforces the deadlines, and the limit on memory. `elsewhere` says what the rest of the thread holds for a client.
    pub fn check(&mut self, now: Moment, mut elsewhere: impl FnMut(ConnectionId) -> Option<Holding>) {
        while let Some((deadline, id)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            match self.connections.get(id).filter(|connection| connection.deadline == Some(deadline)) {
                Some(connection @ Connection { stage: Stage::AwaitingHello, .. }) => {
                    connection.extensions += 1;
                    if connection.reader.held_bytes()
                        < usize::from(connection.extensions) * HELLO_PROGRESS_BYTES
                    {
                        self.dismiss(now, id, Error::new(ErrorCode::Idle, "no hello came"));
                    } else {
                        connection.deadline = Some(now + PATIENCE);
                        self.deadlines.push_back((now + PATIENCE, id));
                    }
                }
                Some(connection)
                    if !connection.is_dismissed
                        && (connection.reading_checks > 0 || connection.in_to_transcode) =>
                {
                    connection.deadline = Some(now + PATIENCE);
                    self.deadlines.push_back((now + PATIENCE, id));
                }
                Some(_) => self.drop_connection(id),
                None => {}
            }
        }
        self.checks = self.checks.wrapping_add(1);
        if self.checks.is_multiple_of(HEARTBEAT_CHECKS) {
            self.send_heartbeats_in_line();
        }
        self.counts.held_bytes = 0;
        let mut holdings = Vec::with_capacity(self.connections.count());
        for (id, connection) in self.connections.iter_mut() {
            let (own, other) = (connection.held_bytes(), elsewhere(id));
            self.counts.held_bytes += own;
            connection.reading_checks = connection.reading_checks.saturating_sub(1);
            let (bytes, is_signed_in) = other.map_or((own, false), |it| (own + it.bytes, it.is_signed_in));
            let player = other.and_then(|it| it.player);
            holdings
                .push((id, Holding { bytes, player, is_signed_in, idle: connection.check_idleness(now) }));
            if connection.stage == Stage::Open && connection.pulse.check() {
                self.inputs.push_back(Input::Blocked(id));
            }
        }
        for (id, Holding { bytes, idle, .. }) in choose_to_drop(holdings, self.held_bytes_max) {
            tracing::warn!(bytes, ?idle, "dropping a slow client, to save memory");
            self.counts.held_bytes -= self.connections.get(id).map_or(0, |it| it.held_bytes());
            self.counts.dismissed += 1;
            self.drop_connection(id);
        }
    }

    fn take_events(&mut self) -> io::Result<()> {
        match self.poll.get_mut().poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => self.more_events = true,
            Err(error) => return Err(error),
            Ok(()) => self.more_events = self.events.iter().count() == EVENTS_A_TURN,
        }
        self.events.iter().for_each(|event| self.connections.prefetch(ConnectionId(event.token().0 as u64)));
        for event in &self.events {
            let id = ConnectionId(event.token().0 as u64);
            let Some(connection) = self.connections.get(id) else { continue };
            connection.hung_up |= event.is_read_closed() || event.is_error();
            if (event.is_readable() || connection.hung_up) && connection.reading == Reading::Idle {
                connection.reading = Reading::Queued;
                self.to_read.push_back(id);
            }
            // TLS may have part of its handshake left to write.
            let waiting = connection.outbox.is_blocked() || connection.transport.has_unsent();
            if (event.is_writable() || connection.hung_up) && waiting {
                connection.list(id, &mut self.to_write);
            }
        }
        Ok(())
    }

    fn adopt(&mut self, now: Moment, wall: Timestamp, arrival: Arrival, load: Load) {
        if self.connections.count() >= self.connections_max && !self.drop_a_stranger() {
            self.counts.dismissed += 1;
            return;
        }
        let Arrival { transport, address, subprotocol, response, mut early_bytes } = arrival;
        let (id, connection) =
            self.connections.insert(Connection::new(transport, address, now + PATIENCE, load));
        connection.is_outdated = subprotocol.is_retired();
        connection.json = subprotocol
            .is_json
            .then(|| Box::new(Translator::new(SessionId(zonedb_net::random() % Key::LIMIT))));
        self.deadlines.push_back((now + PATIENCE, id));
        // TLS may already hold bytes that no event will announce.
        connection.reading = Reading::Queued;
        self.to_read.push_back(id);
        let (socket, interest) = (&mut connection.transport.socket, Interest::READABLE | Interest::WRITABLE);
        if self.poll.get_ref().registry().register(socket, Token(id.0 as usize), interest).is_err() {
            return self.drop_connection(id);
        }
        self.send_raw(id, |out| out.extend_from_slice(response.as_bytes()));
        self.on_bytes(now, wall, id, &mut early_bytes);
    }

    /// Makes room at the cost of the oldest socket that is not open, so that such cannot keep players out.
    fn drop_a_stranger(&mut self) -> bool {
        while let Some((deadline, id)) = self.deadlines.pop_front() {
            if self.connections.get(id).is_some_and(|connection| connection.deadline == Some(deadline)) {
                self.drop_connection(id);
                return true;
            }
        }
        false
    }

    fn drop_connection(&mut self, id: ConnectionId) {
        if self.connections.remove(id).is_some_and(|connection| connection.stage == Stage::Open) {
            self.inputs.push_back(Input::Gone(id));
        }
    }
}

/// Fetches the TLS state of the first few of these connections, which is too large to prefetch during a system call.
fn preload_batch<'a>(
    connections: &mut ConnectionTable<Connection>,
    ids: impl IntoIterator<Item = &'a ConnectionId>,
) {
    for id in ids.into_iter().take(zonedb_model::PREFETCH_BATCH) {
        connections.get(*id).inspect(|connection| connection.transport.preload());
    }
}

impl Connection {
    fn new(transport: Transport, address: IpAddr, deadline: Moment, load: Load) -> Self {
        Self {
            transport,
            address,
            stage: Stage::AwaitingHello,
            deadline: Some(deadline),
            extensions: 0,
            reader: websocket::Reader::default(),
            reading: Reading::Idle,
            hung_up: false,
            outbox: Outbox::default(),
            idle_since: None,
            pulse: pulse::Pulse::default(),
            in_to_write: false,
            in_frames_to_write: None,
            in_to_transcode: false,
            has_turn: false,
            reading_checks: 0,
            is_dismissed: false,
            json: None,
            binary: ServerCodec::default(),
            is_outdated: false,
            has_had_proof: false,
            prover: None,
            _load: load,
        }
    }

    fn is_websocket(&self) -> bool {
        matches!(self.stage, Stage::AwaitingHello | Stage::Open)
    }

    /// A frame that waits for its turn to be transcoded is not the client's doing.
    fn check_idleness(&mut self, now: Moment) -> Duration {
        let is_full = self.outbox.is_blocked() && !self.outbox.needs_turn();
        self.idle_since = is_full.then(|| self.idle_since.unwrap_or(now));
        now - self.idle_since.unwrap_or(now)
    }

    fn held_bytes(&self) -> usize {
        self.reader.held_bytes() + self.outbox.held_bytes() + self.transport.held_bytes()
    }

    #[inline]
    fn list(&mut self, id: ConnectionId, to_write: &mut Vec<ConnectionId>) {
        if !std::mem::replace(&mut self.in_to_write, true) {
            to_write.push(id);
        }
    }

    /// It has been told a frame. Unless it now holds many bytes, it is written behind other clients' answers.
    #[inline]
    fn list_frame(
        &mut self,
        id: ConnectionId,
        to_write: &mut Vec<ConnectionId>,
        frames_to_write: &mut FrameLine,
    ) {
        if self.outbox.held_bytes() > outbox::POOLED_BYTES_MAX {
            self.list(id, to_write);
        } else if !self.in_to_write && self.in_frames_to_write.is_none() {
            self.in_frames_to_write = Some(frames_to_write.join(id));
        }
    }
}
