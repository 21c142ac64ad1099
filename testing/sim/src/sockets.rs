//! The sockets between clients and the edges that hold them, in edges' processes or in gateways'.
//!
//! A socket delivers in order or not at all. Either end may fail to learn that the other has gone.

use crate::agenda::{Event, Host};
use crate::dice::millis;
use crate::sim::Sim;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_client::SocketId;
use zonedb_model::{Key, Moment};
use zonedb_protocol::{ClientMessage, ServerMessage};

/// A link is narrow if it holds fewer changes than this.
const NARROW_BELOW: usize = 32;

pub struct Connection {
    pub client: usize,
    /// What the client calls it.
    pub socket: SocketId,
    pub server: Host,
    pub caller: Key,
    pub dialled_at: Moment,
    /// The life of the process that accepted it.
    pub accepted: Option<u64>,
    latency: Duration,
    /// What is sent comes no sooner than these.
    pub up_at: Moment,
    pub down_at: Moment,
    /// When each message leaves that the client has yet to read, and how many of them the socket takes. A server's clock
    /// runs ahead during its turn, so some may not have left yet.
    unread: VecDeque<Moment>,
    room: usize,
    pub blocked_since: Option<Moment>,
    /// From its first message until its edge closes it: when it was last told anything, or last had room again.
    pub told_at: Option<Moment>,
    /// Nothing more gets through, either way.
    pub severed: bool,
    /// If its edge was not told that it was severed: when that was, or when the edge read its last message if later.
    pub half_open_since: Option<Moment>,
}

#[derive(Debug)]
pub enum Upward {
    Open,
    Message(ClientMessage),
    Blocked,
    Drained,
    Closed,
}

#[derive(Debug)]
pub enum Downward {
    Opened,
    Message(Box<ServerMessage>),
    Closed,
}

pub fn url(host: Host) -> String {
    format!("ws://{host:?}")
}

impl Sim {
    /// Whether a connection is whole, and is the one on which its client sends.
    pub fn is_in_use(&self, id: usize) -> bool {
        let connection = &self.connections[id];
        !connection.severed && self.clients[connection.client].connection == Some(id)
    }

    pub fn tell_client(&mut self, id: usize, message: ServerMessage) {
        if let ServerMessage::Welcome(_) = message {
            self.absences.observe_welcome(id);
        }
        if self.is_in_use(id) {
            self.absences.observe(self.now, id, self.connections[id].caller, &message);
        }
        let connection = &mut self.connections[id];
        // A heartbeat or a place before the `Welcome` only lengthens the client's wait for that, and promises no more of them.
        if connection.told_at.is_some()
            || !matches!(message, ServerMessage::Heartbeat | ServerMessage::Queued { .. })
        {
            connection.told_at = Some(self.now);
        }
        connection.unread.push_back(self.now);
        if connection.unread.len() > connection.room && connection.blocked_since.is_none() {
            connection.blocked_since = Some(self.now);
            self.queue_for_edge(id, Upward::Blocked);
        }
        self.send_down(id, Downward::Message(Box::new(message)));
    }

    fn queue_for_edge(&mut self, id: usize, upward: Upward) {
        let host = self.connections[id].server;
        let thread = self.server(host).thread_of(id);
        self.thread(host, thread).from_clients.push_back((id, upward));
    }

    /// The client has taken a message off its socket.
    pub fn mark_read(&mut self, id: usize) {
        let connection = &mut self.connections[id];
        connection.unread.pop_front();
        let Some(since) = connection.blocked_since else { return };
        let (drained, next) = (self.now + connection.latency, connection.unread.front().copied());
        // The link is not full while the client has read all that has left.
        if next.is_some_and(|next| next <= drained) {
            return;
        }
        connection.blocked_since = next.map(|next| next.max(since));
        if next.is_none() {
            connection.told_at.iter_mut().for_each(|told| *told = drained);
            self.agenda.add(drained, Event::Up(id, Box::new(Upward::Drained)));
        }
        // A backlog takes seconds over such a link, whatever the gateway does.
        if connection.room * self.scenario.changes_a_frame < NARROW_BELOW
            && (next.is_none() || since < drained)
        {
            let full = zonedb_checker::Event::LinkFull(since, drained);
            self.clients[connection.client].transcript.push(self.now, &full);
        }
    }

    pub fn connect(&mut self, client: usize, caller: Key, socket: SocketId, to: &str) -> usize {
        let server = self.scenario.entrances().into_iter().find(|&host| url(host) == to);
        self.connections.push(Connection {
            client,
            socket,
            server: server.expect("it is an address for clients"),
            caller,
            dialled_at: self.now,
            accepted: None,
            latency: self.dice.span(1, 40),
            up_at: self.now,
            down_at: self.now,
            unread: VecDeque::new(),
            room: self.dice.pick(&[2, 16, 64]),
            blocked_since: None,
            told_at: None,
            severed: false,
            half_open_since: None,
        });
        self.send_up(self.connections.len() - 1, Upward::Open);
        self.connections.len() - 1
    }

    pub fn send_up(&mut self, id: usize, upward: Upward) {
        let connection = &mut self.connections[id];
        connection.up_at = connection.up_at.max(self.now + connection.latency);
        self.agenda.add(connection.up_at, Event::Up(id, Box::new(upward)));
    }

    pub fn send_down(&mut self, id: usize, downward: Downward) {
        let connection = &mut self.connections[id];
        let client = &self.clients[connection.client];
        let pace = (client.trickling_until - connection.down_at).min(millis(60));
        connection.down_at =
            (connection.down_at + pace).max(self.now + connection.latency).max(client.deaf_until);
        self.agenda.add(connection.down_at, Event::Down(id, downward));
    }

    pub fn on_upward(&mut self, id: usize, upward: Upward) {
        let (connection, host) = (&self.connections[id], self.connections[id].server);
        let server = self.server(host);
        match upward {
            Upward::Open if server.has_lost_power => {}
            Upward::Open if server.is_running() => {
                self.connections[id].accepted = Some(server.process.life);
                self.send_down(id, Downward::Opened);
            }
            Upward::Open => self.send_down(id, Downward::Closed),
            _ if connection.severed || connection.accepted != Some(server.process.life) => {}
            _ => {
                self.queue_for_edge(id, upward);
                self.poll_soon(host);
            }
        }
    }
}
