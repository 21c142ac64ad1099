//! The client's core on a real socket, with all that it sends and receives recorded for the checker.
//!
//! Each has a thread of its own. A test can also make it misbehave: stop reading, leave its connection
//! half open, or tamper with its token.

use super::{PATIENCE, eventually};
use socket2::{Domain, Socket, Type};
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, StreamOwned};
use zonedb_checker::{self as checker, Detail, Transcript};
use zonedb_client::{Config, Core, Effect, Event};
use zonedb_model::{Cells, Frontier, Key, Moment, Row, RowId};
use zonedb_protocol::binary::{self, ClientCodec};
use zonedb_protocol::websocket::{self, Opcode};
use zonedb_protocol::{Answer, At, ClientMessage, Hello, ServerMessage, SubscriptionId};

const PUMP_EVERY: Duration = Duration::from_millis(2);
/// Small, so that a gateway soon feels a client that does not read.
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

/// A call's or a query's name, and its arguments.
pub type Request = (&'static str, Cells);

type Tampering = Box<dyn FnOnce(&mut Hello) + Send>;

#[derive(Clone)]
pub struct Player {
    pub key: Key,
    state: Arc<Mutex<State>>,
}

pub struct State {
    pub core: Core,
    pub events: Vec<Event>,
    /// The highest position of each shard in any frame or answer.
    pub seen: Frontier,
    pub frames: usize,
    pub received_bytes: usize,
    /// Where it connects next, whatever the core would choose.
    pub gateway: SocketAddr,
    /// With this, its next connections use TLS.
    pub tls: Option<Arc<ClientConfig>>,
    /// How many connections it has dialled.
    pub lines_opened: usize,
    /// Applied to its next `Hello`.
    pub tamper: Option<Tampering>,
    /// It goes offline when it has had this many frames.
    pub leaves_after_frames: Option<usize>,
    pub transcript: Transcript,
    started: Instant,
    line: Option<Line>,
    /// Open, and never read again.
    abandoned: Vec<Line>,
    /// `None` is as fast as it can.
    bytes_a_pump: Option<usize>,
}

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

struct Line {
    socket: Box<dyn Stream>,
    unsent: Vec<u8>,
    unread: Vec<u8>,
    is_upgraded: bool,
    codec: ClientCodec,
}

impl Player {
    /// `started` is the zero of its transcript's clock. It starts offline.
    pub fn new(key: Key, credential: String, gateway: SocketAddr, started: Instant) -> Self {
        let (silence_limit, connect_limit, call_limit) = (PATIENCE, PATIENCE, PATIENCE);
        let config = Config::new([format!("ws://{gateway}/")], zonedb_net::random());
        let core = Core::new(Config {
            credential,
            attempts_at_once: 1,
            silence_limit,
            connect_limit,
            call_limit,
            ..config
        });
        let state = Arc::new(Mutex::new(State {
            transcript: Transcript::new(key, core.session(), Detail::Everything),
            core,
            events: Vec::new(),
            seen: Frontier::default(),
            frames: 0,
            received_bytes: 0,
            gateway,
            tls: None,
            tamper: None,
            leaves_after_frames: None,
            started,
            line: None,
            lines_opened: 0,
            abandoned: Vec::new(),
            bytes_a_pump: None,
        }));
        let weak = Arc::downgrade(&state);
        std::thread::spawn(move || pump_while_wanted(&weak));
        Self { key, state }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Does something to the core, and carries out what follows.
    pub fn act<T>(&self, act: impl FnOnce(&mut Core, Moment) -> T) -> T {
        let mut state = self.state();
        let now = state.now();
        let done = act(&mut state.core, now);
        state.carry_out();
        done
    }

    pub async fn until<T>(&self, what: &str, mut look: impl FnMut(&State) -> Option<T>) -> T {
        let started = Instant::now();
        loop {
            if let Some(found) = look(&self.state()) {
                return found;
            }
            assert!(started.elapsed() < PATIENCE, "gave up waiting for player {} {what}", self.key);
            tokio::time::sleep(PUMP_EVERY).await;
        }
    }

    /// Waits for such an event, and forgets it and all before it.
    pub async fn event<T>(&self, what: &str, wanted: impl Fn(&Event) -> Option<T>) -> T {
        let find = |state: &State| {
            state.events.iter().enumerate().find_map(|(index, event)| Some((index, wanted(event)?)))
        };
        let (index, found) = self.until(what, find).await;
        self.state().events.drain(..=index);
        found
    }

    pub fn send(&self, (name, args): Request) -> u64 {
        self.act(|core, now| core.call(now, name, args).unwrap())
    }

    pub async fn answer(&self, number: u64) -> Answer {
        let its = |event: &Event| match event {
            Event::Answer { number: answered, answer } if *answered == number => Some(answer.clone()),
            _ => None,
        };
        self.until("to be answered", |state| state.events.iter().rev().find_map(its)).await
    }

    /// Sends them all before any is answered.
    pub async fn pipeline(&self, calls: impl IntoIterator<Item = Request>) -> Vec<Answer> {
        let mut answers = Vec::new();
        for number in calls.into_iter().map(|call| self.send(call)).collect::<Vec<_>>() {
            answers.push(self.answer(number).await);
        }
        answers
    }

    /// A call that is refused did nothing, so it is made again.
    pub async fn commit(&self, call: Request) -> At {
        let attempt = async || match self.answer(self.send(call.clone())).await {
            Answer::Committed { shard, position, .. } => Some(At { shard, position }),
            Answer::Refused(_) => None,
            other => panic!("{call:?} was answered {other:?}"),
        };
        eventually("a call to commit", attempt).await
    }

    /// Sends them all at once, and then those again that a busy machine left refused or unknown. Some may run twice.
    pub async fn commit_all(&self, mut calls: Vec<Request>) {
        let round = async || {
            let mut answers = self.pipeline(calls.clone()).await.into_iter();
            calls.retain(|_| match answers.next().unwrap() {
                Answer::Committed { .. } => false,
                Answer::Refused(_) | Answer::Unknown => true,
                Answer::Rejected { reason, .. } | Answer::Failed { reason, .. } => {
                    panic!("a call was rejected: {reason}")
                }
            });
            calls.is_empty().then_some(())
        };
        eventually("calls to commit", round).await;
    }

    pub async fn subscribe(&self, (query, args): Request) -> SubscriptionId {
        let id = self.act(|core, _| core.subscribe(query, args));
        self.until("to get a snapshot", |state| state.core.rows(id).map(drop)).await;
        id
    }

    pub fn row(&self, subscription: SubscriptionId, id: RowId) -> Option<Cells> {
        self.state().row(subscription, id)
    }

    pub async fn passes(&self, at: At) {
        let has_passed =
            |state: &State| (state.core.frontier().get(at.shard) >= Some(at.position)).then_some(());
        self.until(&format!("to pass {at:?}"), has_passed).await;
    }

    pub fn go_offline(&self) {
        self.state().go_offline();
    }

    /// Goes offline without a word, and leaves the connection open.
    pub fn vanish(&self) {
        let mut state = self.state();
        let line = state.line.take();
        state.abandoned.extend(line);
        state.go_offline();
    }

    pub fn go_online(&self, gateway: SocketAddr) {
        let mut state = self.state();
        state.events.retain(|event| matches!(event, Event::Answer { .. } | Event::Violation(_)));
        state.gateway = gateway;
        drop(state);
        self.act(|core, now| core.go_online(now));
    }

    /// How its stream went on: with `None` from its token, and otherwise by this cut.
    pub async fn came_back(&self) -> Option<zonedb_protocol::Reset> {
        let how = |event: &Event| match event {
            Event::Resumed => Some(None),
            Event::Reset(why) => Some(Some(*why)),
            _ => None,
        };
        self.event("to resume or be reset", how).await
    }

    /// `Some(0)` stops reading, and `None` lifts the limit.
    pub fn limit_reading(&self, bytes_a_second: Option<usize>) {
        let mut state = self.state();
        let now = state.now();
        state.bytes_a_pump = bytes_a_second.map(|rate| (rate as f64 * PUMP_EVERY.as_secs_f64()) as usize);
        state.transcript.push(now, &checker::Event::Slow(bytes_a_second.is_some()));
    }

    /// All so far, and what its cache now holds.
    pub fn transcript(&self) -> Transcript {
        let state = self.state();
        let mut transcript = state.transcript.clone();
        for (subscription, rows) in
            state.core.results().filter(|_| state.core.is_connected() && !state.core.is_resuming())
        {
            let rows = rows.iter().map(|(id, cells)| Row { id, cells: cells.to_cells() }).collect();
            transcript.push(state.now(), &checker::Event::Holds(subscription.id, rows));
        }
        transcript
    }
}

fn pump_while_wanted(state: &Weak<Mutex<State>>) {
    while let Some(Ok(())) =
        state.upgrade().map(|state| state.lock().map(|mut state| state.pump()).map_err(drop))
    {
        std::thread::sleep(PUMP_EVERY);
    }
}

impl State {
    pub fn row(&self, subscription: SubscriptionId, id: RowId) -> Option<Cells> {
        Some(self.core.rows(subscription)?.get(id)?.to_cells())
    }

    fn now(&self) -> Moment {
        Moment(0) + self.started.elapsed()
    }

    fn go_offline(&mut self) {
        self.core.go_offline();
        self.transcript.push(self.now(), &checker::Event::Away);
        self.carry_out();
    }

    fn pump(&mut self) {
        let line_before = self.lines_opened;
        let is_open =
            self.line.as_mut().map(|line| line.exchange(self.bytes_a_pump, &mut self.received_bytes));
        while let Some(message) = self.line.as_mut().and_then(Line::next_message) {
            self.receive(message);
        }
        if is_open == Some(false) && line_before == self.lines_opened {
            self.core.on_closed(self.now(), self.core.latest_socket());
        }
        self.core.poll(self.now());
        self.carry_out();
    }

    fn receive(&mut self, message: ServerMessage) {
        match &message {
            ServerMessage::Frame(frame) => {
                frame
                    .frontier
                    .iter()
                    .chain(frame.left.iter())
                    .for_each(|(shard, at)| self.seen.raise(shard, at));
                self.frames += 1;
            }
            ServerMessage::Answer { answer, .. } => {
                answer.position().into_iter().for_each(|(shard, position)| self.seen.raise(shard, position));
            }
            _ => {}
        }
        self.transcript.received(self.now(), &message);
        self.core.on_message(self.now(), message, &mut ());
        self.carry_out();
        if self.leaves_after_frames.take_if(|frames| *frames <= self.frames).is_some() {
            self.go_offline();
        }
    }

    fn carry_out(&mut self) {
        while let Some(effect) = self.core.next_effect() {
            match effect {
                Effect::Connect(..) => {
                    self.line = Line::open(self.gateway, self.tls.clone()).ok();
                    self.lines_opened += 1;
                    if self.line.is_some() {
                        self.core.on_open(self.now(), self.core.latest_socket())
                    } else {
                        self.core.on_closed(self.now(), self.core.latest_socket())
                    }
                }
                Effect::Send(message) => self.send(message),
                Effect::Close(_) => self.line = None,
            }
        }
        while let Some(event) = self.core.next_event() {
            if let Event::Answer { number, answer } = event.clone() {
                self.transcript.push(self.now(), &checker::Event::Reported { number, answer });
            }
            assert!(!matches!(event, Event::Violation(_)), "the client saw {event:?}");
            self.events.push(event);
        }
    }

    fn send(&mut self, mut message: ClientMessage) {
        if let ClientMessage::Hello(hello) = &mut message {
            self.tamper.take().into_iter().for_each(|tamper| tamper(hello));
        }
        self.transcript.sent(self.now(), &message);
        if let Some(line) = &mut self.line {
            let mut payload = Vec::new();
            line.codec.encode(&message, &mut payload);
            websocket::put_frame(Opcode::Binary, Some([1, 2, 3, 4]), &payload, &mut line.unsent);
        }
    }
}

impl Line {
    fn open(gateway: SocketAddr, tls: Option<Arc<ClientConfig>>) -> std::io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        socket.connect(&gateway.into())?;
        let socket = TcpStream::from(socket);
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let socket: Box<dyn Stream> = match tls {
            Some(tls) => {
                Box::new(StreamOwned::new(ClientConnection::new(tls, gateway.ip().into()).unwrap(), socket))
            }
            None => Box::new(socket),
        };
        let unsent = websocket::request(&gateway.to_string(), binary::SUBPROTOCOL, [7; 16]).into_bytes();
        Ok(Self { socket, unsent, unread: Vec::new(), is_upgraded: false, codec: ClientCodec::default() })
    }

    /// Writes and reads what it can. Returns whether the connection is still open.
    fn exchange(&mut self, limit: Option<usize>, received: &mut usize) -> bool {
        if let Ok(written) = self.socket.write(&self.unsent) {
            self.unsent.drain(..written);
        }
        let (limit, before) = (limit.unwrap_or(1 << 20), self.unread.len());
        let read = (&mut self.socket).take(limit as u64).read_to_end(&mut self.unread);
        *received += self.unread.len() - before;
        read.map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |count| count == limit)
    }

    fn next_message(&mut self) -> Option<ServerMessage> {
        loop {
            if let Some(message) = self.codec.next_message().unwrap() {
                return Some(message);
            }
            let mut rest = &self.unread[..];
            self.is_upgraded = self.is_upgraded || websocket::take_response(&mut rest).unwrap_or(false);
            let frame = if self.is_upgraded { websocket::take_frame(&mut rest).unwrap() } else { None };
            let frame = frame.map(|(header, payload)| (header.opcode, payload.to_vec()));
            self.unread.drain(..self.unread.len() - rest.len());
            let (Opcode::Binary, payload) = frame? else { continue };
            self.codec.receive(payload.into());
        }
    }
}
