//! The task that carries out a core's effects and hands on its events.

use super::builder::{Hooks, Progress};
use super::row::Changes;
use super::socket::{Dialler, Stream, random};
use super::{Error, RowCallback, Shared, Traffic};
use crate::{Disconnect, Effect, Event, SocketId};
use bytes::Bytes;
use std::convert::Infallible;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::watch;
use zonedb_model::codec::Malformed;
use zonedb_protocol::binary::{ClientCodec, SERVER_MESSAGE_LIMIT_BYTES};
use zonedb_protocol::websocket::{Opcode, Reader, Sender, put_frame};
use zonedb_protocol::{ErrorCode, ServerMessage, SubscriptionId};

const GATEWAY: Sender = Sender { masks: false, message_limit_bytes: SERVER_MESSAGE_LIMIT_BYTES };
const READ_BYTES: usize = 32 << 10;
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

type Dialling = Pin<Box<dyn Future<Output = io::Result<Box<dyn Stream>>> + Send>>;

pub(super) struct Task {
    shared: Arc<Shared>,
    dialler: Arc<Dialler>,
    hooks: Hooks,
    progress: watch::Sender<Progress>,
    connection: Connection,
    /// The sockets that have not opened yet.
    attempts: Vec<(SocketId, Dialling)>,
    callbacks: Vec<(SubscriptionId, RowCallback)>,
}

#[derive(Default)]
struct Connection {
    socket: Option<SocketId>,
    incoming: Option<ReadHalf<Box<dyn Stream>>>,
    outgoing: Option<WriteHalf<Box<dyn Stream>>>,
    reader: Reader,
    codec: ClientCodec,
    /// Bounded by the core's limit on unanswered calls.
    unsent: Vec<u8>,
    /// How much of that has in fact been sent. Removing it after each write would take quadratic time.
    written: usize,
    unflushed: bool,
}

enum Step {
    Dialled(SocketId, io::Result<Box<dyn Stream>>),
    Read(usize),
    Wrote(usize),
    Woken,
}

impl Task {
    pub fn new(
        shared: Arc<Shared>,
        dialler: Arc<Dialler>,
        hooks: Hooks,
        progress: watch::Sender<Progress>,
    ) -> Self {
        Self {
            shared,
            dialler,
            hooks,
            progress,
            connection: Connection::default(),
            attempts: Vec::new(),
            callbacks: Vec::new(),
        }
    }

    pub async fn run(mut self) {
        let panic = {
            let mut work = pin!(self.work());
            let poll = |cx: &mut Context| match catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(cx))) {
                Ok(_) => Poll::Pending,
                Err(panic) => Poll::Ready(panic),
            };
            std::future::poll_fn(poll).await
        };
        // The application's callback has missed part of a frame, so it cannot be told the rest.
        self.shared.lock().core.go_offline();
        let error = zonedb_protocol::Error::new(ErrorCode::Unavailable, "a callback of this client panicked");
        (self.hooks.on_event)(&Event::Stopped(error));
        resume_unwind(panic);
    }

    async fn work(&mut self) -> Infallible {
        let mut buffer = vec![0; READ_BYTES];
        loop {
            self.update_rows(None);
            self.settle();
            let step = self.wait(&mut buffer).await;
            self.take_or_close(step, &mut buffer);
            let now = self.shared.now();
            if self.shared.lock().core.deadline() <= now {
                let step = self.read_what_has_come(&mut buffer).await;
                self.take_or_close(step, &mut buffer);
            }
            self.shared.lock().core.poll(now);
        }
    }

    fn take_or_close(&mut self, step: io::Result<Step>, buffer: &mut [u8]) {
        if let Err(error) = step.and_then(|step| self.take(step, buffer)) {
            self.connection.socket.into_iter().for_each(|socket| self.on_failed(socket, &error));
        }
    }

    fn on_failed(&self, socket: SocketId, error: &io::Error) {
        self.report_trouble(error.to_string());
        self.shared.lock().core.on_closed(self.shared.now(), socket);
    }

    /// A client that was busy writing, or whose thread was held up, must not take that for silence.
    async fn read_what_has_come(&mut self, buffer: &mut [u8]) -> io::Result<Step> {
        // Only so does the runtime look at the socket.
        tokio::task::yield_now().await;
        let reading = self.shared.lock().reading;
        let read = async { Some(self.connection.incoming.as_mut().filter(|_| reading)?.read(buffer).await) };
        tokio::select! {
            biased;
            Some(count) = read => count.map(Step::Read),
            () = std::future::ready(()) => Ok(Step::Woken),
        }
    }

    async fn wait(&mut self, buffer: &mut [u8]) -> io::Result<Step> {
        let (deadline, reading) = {
            let state = self.shared.lock();
            (state.core.deadline(), state.reading)
        };
        let Connection { incoming, outgoing, unsent, written, unflushed, .. } = &mut self.connection;
        let attempts = &mut self.attempts;
        let dial = std::future::poll_fn(|cx| {
            let outcome =
                attempts.iter_mut().find_map(|(socket, dialling)| match dialling.as_mut().poll(cx) {
                    Poll::Ready(stream) => Some((*socket, stream)),
                    Poll::Pending => None,
                });
            let Some((socket, stream)) = outcome else { return Poll::Pending };
            attempts.retain(|(other, _)| *other != socket);
            Poll::Ready(Step::Dialled(socket, stream))
        });
        let write = async {
            let outgoing = outgoing.as_mut().filter(|_| *unflushed)?;
            Some(if unsent.is_empty() {
                outgoing.flush().await.map(|()| 0)
            } else {
                outgoing.write(&unsent[*written..]).await
            })
        };
        let read = async { Some(incoming.as_mut().filter(|_| reading)?.read(buffer).await) };
        tokio::select! {
            biased;
            step = dial => Ok(step),
            Some(count) = write => count.map(Step::Wrote),
            Some(count) = read => count.map(Step::Read),
            () = self.shared.changed.notified() => Ok(Step::Woken),
            () = tokio::time::sleep((deadline - self.shared.now()).min(LONGEST_SLEEP)) => Ok(Step::Woken),
        }
    }

    fn take(&mut self, step: Step, buffer: &mut [u8]) -> io::Result<()> {
        let connection = &mut self.connection;
        match step {
            Step::Dialled(socket, Ok(stream)) => self.on_open(socket, stream),
            Step::Dialled(socket, Err(error)) => self.on_failed(socket, &error),
            Step::Read(0) => return Err(io::Error::other("the gateway closed the connection")),
            Step::Read(count) => self.on_bytes(&mut buffer[..count])?,
            Step::Wrote(0) => connection.unflushed = !connection.unsent.is_empty(),
            Step::Wrote(count) => {
                connection.written += count;
                if connection.written * 2 >= connection.unsent.len() {
                    connection.unsent.drain(..std::mem::take(&mut connection.written));
                }
            }
            Step::Woken => {}
        }
        Ok(())
    }

    fn on_open(&mut self, socket: SocketId, stream: Box<dyn Stream>) {
        let earlier: Vec<_> = {
            let core = &mut self.shared.lock().core;
            let earlier = std::iter::from_fn(|| core.next_effect()).collect();
            core.on_open(self.shared.now(), socket);
            earlier
        };
        // What the application has queued meanwhile is for the old connection, and must not go before the hello.
        let is_cancelled = earlier.contains(&Effect::Close(socket));
        earlier.into_iter().for_each(|effect| self.carry_out(effect));
        if !is_cancelled {
            let (incoming, outgoing) = tokio::io::split(stream);
            let (socket, incoming, outgoing) = (Some(socket), Some(incoming), Some(outgoing));
            self.connection = Connection { socket, incoming, outgoing, ..Connection::default() };
        }
    }

    fn on_bytes(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        let (mut frames, socket) = (Vec::new(), self.connection.socket);
        let keep = |opcode, payload: &[u8]| frames.push((opcode, Bytes::copy_from_slice(payload)));
        self.connection.reader.read(bytes, GATEWAY, keep).map_err(io::Error::other)?;
        for (opcode, payload) in frames {
            match opcode {
                Opcode::Binary => self.on_binary(&payload).map_err(io::Error::other)?,
                Opcode::Ping => self.connection.send(Opcode::Pong, &payload),
                Opcode::Pong => {}
                _ => return Err(io::Error::other("the gateway closed the connection")),
            }
            if self.connection.socket != socket {
                return Ok(());
            }
        }
        let (core, now) = (&mut self.shared.lock().core, self.shared.now());
        core.on_activity(now);
        core.on_decoded(now, self.connection.codec.is_mid_message());
        Ok(())
    }

    fn on_binary(&mut self, payload: &Bytes) -> Result<(), Malformed> {
        self.connection.codec.receive(payload.clone());
        while let Some(message) = self.connection.codec.next_message()? {
            self.on_message(message);
            self.settle();
        }
        Ok(())
    }

    fn on_message(&mut self, message: ServerMessage) {
        (self.hooks.tap)(Traffic::Received(&message));
        self.update_rows(Some(message));
    }

    /// Gives the core the message, if there is one, and tells the callbacks of every change that they have not heard.
    fn update_rows(&mut self, message: Option<ServerMessage>) {
        let (mut state, now) = (self.shared.lock(), self.shared.now());
        self.callbacks.append(&mut state.callbacks);
        let dropped = std::mem::take(&mut state.dropped);
        let core = &mut state.core;
        if self.callbacks.is_empty() {
            core.report_replaced_rows(&mut ());
            return message.into_iter().for_each(|message| core.on_message(now, message, &mut ()));
        }
        let mut changes = Changes::default();
        core.report_replaced_rows(&mut changes);
        message.into_iter().for_each(|message| core.on_message(now, message, &mut changes));
        // A subscription that has failed keeps its callback until that has heard its last row go.
        let is_over = |id: &SubscriptionId| core.wanted(*id).is_none() && core.rows(*id).is_none();
        let over: Vec<_> = self.callbacks.iter().map(|(id, _)| *id).filter(is_over).collect();
        drop(state);
        self.callbacks.retain(|(id, _)| !dropped.contains(id));
        for (id, callback) in &mut self.callbacks {
            changes.of(*id).for_each(callback);
        }
        self.callbacks.retain(|(id, _)| !over.contains(id));
    }

    fn settle(&mut self) {
        loop {
            let mut state = self.shared.lock();
            if let Some(effect) = state.core.next_effect() {
                drop(state);
                self.carry_out(effect);
            } else if let Some(event) = state.core.next_event() {
                drop(state);
                (self.hooks.on_event)(&event);
                self.on_event(event);
            } else {
                return;
            }
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Connect(socket, url) => {
                let renew = self.hooks.renew.as_mut().filter(|_| self.attempts.is_empty());
                if let Some(credential) = renew.map(|renew| renew()) {
                    let core = &mut self.shared.lock().core;
                    core.set_credential(credential);
                    core.excuse_delay(self.shared.now());
                }
                // A hello without a credential would make a new guest, whom the application does not expect to keep.
                if self.hooks.renew.is_some() && self.shared.lock().core.credential().is_empty() {
                    return self
                        .on_failed(socket, &io::Error::other("`renew_credential` has given no credential"));
                }
                self.attempts.push((socket, Box::pin(self.dialler.clone().dial(url))));
            }
            Effect::Send(message) => {
                (self.hooks.tap)(Traffic::Sent(&message));
                let mut payload = Vec::new();
                self.connection.codec.encode(&message, &mut payload);
                self.connection.send(Opcode::Binary, &payload);
            }
            Effect::Close(socket) if self.connection.socket == Some(socket) => {
                self.connection = Connection::default()
            }
            Effect::Close(socket) => self.attempts.retain(|(other, _)| *other != socket),
        }
    }

    fn on_event(&mut self, event: Event) {
        let mut state = self.shared.lock();
        let mut tell = |id, outcome| drop(state.readiness.remove(&id).map(|waiter| waiter.send(outcome)));
        match event {
            Event::Ready(id) => tell(id, Ok(())),
            Event::SubscriptionFailed { id, error } => tell(id, Err(Error::Refused(error))),
            Event::Answer { number, answer } => {
                drop(state.answers.remove(&number).map(|waiter| waiter.send(answer)))
            }
            Event::Connected => drop(self.progress.send(Progress::Connected)),
            Event::Queued(place) => self.progress.send_modify(|progress| match (&progress, place) {
                (Progress::Trying(_), Some(_)) => *progress = Progress::Queued,
                (Progress::Queued, None) => {
                    *progress = Progress::Trying("it lost its place in the queue of logins".into())
                }
                _ => {}
            }),
            Event::Stopped(error) => drop(self.progress.send(Progress::Stopped(error))),
            Event::Disconnected(Disconnect::Goodbye(error)) => {
                drop(state);
                self.report_trouble(error.message);
            }
            _ => {}
        }
    }

    fn report_trouble(&self, why: String) {
        let why = format!("{}: {why}", self.shared.lock().core.gateway());
        self.progress.send_modify(|progress| {
            if let Progress::Trying(last) = progress {
                *last = why;
            }
        });
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        let orphans = self.shared.lock().abandon();
        drop(orphans);
    }
}

impl Connection {
    fn send(&mut self, opcode: Opcode, payload: &[u8]) {
        put_frame(opcode, Some(random()), payload, &mut self.unsent);
        self.unflushed = true;
    }
}
