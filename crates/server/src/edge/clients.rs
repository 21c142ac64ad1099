//! One thread's edge core, joined to its clients' sockets. Edges and gateways both have one in each thread.

use super::network::{News, Request};
use super::stages::{CallTimer, Stages};
use super::storm::StormDetector;
use crate::sockets::{Counts, Input, Sockets};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use zonedb_edge::{Client, Edge, Effect, Metrics};
use zonedb_format::Peer;
use zonedb_model::schema::Game;
use zonedb_model::{Moment, PREFETCH_BATCH, QueueTimer, Timestamp};
use zonedb_protocol::guests::Credential;
use zonedb_protocol::{ClientMessage, ErrorCode, ServerMessage};

const CHECK_SOCKETS_EVERY: Duration = Duration::from_millis(100);
/// About what the listener has spent on a new connection, on the same cores. It counts as this edge's load, so that
/// in a wave of logins gateways send fewer and larger frames, and leave time for the handshakes.
const HANDSHAKE_COST: Duration = Duration::from_micros(300);

pub struct Clients {
    pub core: Edge,
    sockets: Sockets,
    storm: StormDetector,
    next_check: Moment,
    calls: CallTimer,
    packets: QueueTimer,
    frames: QueueTimer,
}

impl Clients {
    pub fn new(core: Edge, sockets: Sockets) -> Self {
        let (calls, packets, frames) = Default::default();
        Self { core, sockets, calls, packets, frames, storm: StormDetector::default(), next_check: Moment(0) }
    }

    /// Waits until some socket may have news for `read`. Cancel safe.
    pub async fn woken(&self) {
        self.sockets.woken().await;
    }

    pub fn on_news(&mut self, now: Moment, news: News) {
        match news {
            News::Message(message) => self.core.on_message(now, message),
            News::LinkDown(Peer::Gateway(process)) => self.core.on_link_down(now, process),
            News::LinkDown(_) => {}
        }
    }

    /// Reads one turn's share of what clients have sent.
    pub fn read(&mut self, now: Moment, wall: Timestamp) -> io::Result<()> {
        if now >= self.next_check {
            self.next_check = now + CHECK_SOCKETS_EVERY;
            self.sockets.check(now, |id| self.core.holding(id));
            self.calls.forget_unanswered(now);
        }
        self.sockets.read(now, self.core.time(now).unwrap_or(wall))
    }

    /// Lets the core do a slice of work, and says when it has more. What it tells clients is written by `write`.
    pub fn poll(&mut self, now: Moment, mut to_hub: impl FnMut(Request)) -> Moment {
        self.core.set_free_sockets(self.sockets.free_places());
        for taken in 0_usize.. {
            if taken.is_multiple_of(PREFETCH_BATCH) {
                self.core.prefetch_callers(self.sockets.next_senders(PREFETCH_BATCH));
            }
            let Some(input) = self.sockets.next_input() else { break };
            self.on_input(now, input);
        }
        self.core.set_storm(self.storm.is_storm(now));
        self.core.set_frame_wait(self.sockets.frame_wait(now));
        self.core.set_transcoding_backlog(self.sockets.transcoding_backlog());
        self.packets.set_length(now, self.core.unread_packets());
        let due = self.core.poll(now);
        self.packets.set_length(now, self.core.unread_packets());
        let effects = self.core.effects();
        for effect in effects.as_slice() {
            if let Effect::Tell(id, _) | Effect::TellEncoded(id, _) = effect {
                self.sockets.prefetch(*id);
            }
            if let Effect::Tell(id, ServerMessage::Answer { number, .. }) = effect {
                self.calls.on_answer(now, *id, *number);
            }
        }
        for effect in effects {
            match effect {
                Effect::Tell(id, message) => self.sockets.tell(id, &message),
                Effect::TellEncoded(id, frame) => self.sockets.tell_encoded(id, &frame),
                Effect::Close(id, ServerMessage::Goodbye(proofs)) if proofs.code == ErrorCode::Proof => {
                    self.sockets.prove(now, id, proofs);
                }
                Effect::Close(id, ServerMessage::Goodbye(error)) if is_clients_fault(error.code) => {
                    self.sockets.dismiss(now, id, error);
                }
                Effect::Close(id, message) => {
                    self.sockets.tell(id, &message);
                    self.sockets.close(now, id);
                }
                Effect::Send(to, message) => to_hub(Request::Send(to, message)),
                Effect::Locate(gateway, address) => to_hub(Request::Locate(gateway, address)),
                Effect::Schema(schema) => {
                    self.sockets.set_game(Arc::new(Game { schema: (*schema).clone(), ..Game::default() }));
                }
            }
        }
        self.frames.set_length(now, self.sockets.unwritten_frames());
        self.frames.set_length(now, self.sockets.frame_backlog());
        if self.sockets.frame_backlog() > 0 { now } else { due }
    }

    /// Writes the answers and a share of the frames, with one write for each client. Call it after each `poll`.
    pub fn write(&mut self) {
        self.sockets.flush();
    }

    /// Whether the sockets have more for `read` or `poll` that `woken` will not announce.
    pub fn has_input(&self) -> bool {
        self.sockets.has_work()
    }

    fn on_input(&mut self, now: Moment, input: Input) {
        match input {
            Input::Hello(id, address, mut hello) => {
                let credential = Credential::parse(&hello.credential);
                // The `Hello` that follows a challenge stands for their socket's handshake.
                if !matches!(credential, Credential::Challenge(_)) {
                    self.core.on_worked(HANDSHAKE_COST);
                    self.storm.on_hello(now, self.sockets.handshakes());
                }
                if credential == Credential::Unproved(None) {
                    hello.credential.extend(self.sockets.prover(id).map(|it| it.to_string()));
                }
                let client = Client { address, always_needs_schema: self.sockets.speaks_json(id) };
                self.core.on_connect(now, id, client, *hello);
            }
            Input::Message(id, message) => {
                if let ClientMessage::Call(call) = &message {
                    self.calls.on_call(now, id, call.number);
                }
                self.core.on_client(now, id, message);
            }
            Input::Untranslatable(id, reply) => self.core.reply(id, *reply),
            Input::Alive(id) => self.core.on_sign_of_life(now, id),
            Input::Blocked(id) => self.core.set_blocked(id, true),
            Input::Drained(id) => self.core.set_blocked(id, false),
            Input::Gone(id) => self.core.on_disconnect(id),
        }
    }

    pub fn stages(&self) -> Stages {
        Stages { answers: self.calls.answers, packets: self.packets.waits, frames: self.frames.waits }
    }

    pub fn figures(&self) -> (Metrics, Counts) {
        (self.core.metrics(), self.sockets.counts())
    }
}

fn is_clients_fault(code: ErrorCode) -> bool {
    !matches!(code, ErrorCode::Unavailable | ErrorCode::Overloaded)
}
