//! The sockets that a bot is opening. Like the shipped clients, it may race several, beside a connection that has
//! gone silent. The first to finish its handshakes becomes the connection.

use super::Shared;
use super::bot::Bot;
use super::line::{Line, NEVER};
use super::wire::Wire;
use crate::scoreboard::Count;
use crate::workload::seconds;
use rand::Rng;
use std::io;
use std::net::SocketAddr;
use zonedb_client::SocketId;
use zonedb_model::Moment;

pub(super) struct Attempt {
    pub socket: SocketId,
    address: SocketAddr,
    /// When it is dialled.
    due: Moment,
    /// `None` until then.
    pub wire: Option<Wire>,
}

impl Attempt {
    pub fn deadline(&self, line: &Line) -> Moment {
        self.wire.as_ref().map_or(self.due, |wire| wire.deadline(line))
    }
}

impl Bot<'_> {
    /// The format puts a backoff before every attempt, and the core only before a round that follows a failure.
    /// So the bot itself waits before an attempt that joins an open connection or a round, or `follows_attempt` at once.
    pub(super) fn begin_attempt(
        &mut self,
        now: Moment,
        socket: SocketId,
        url: &str,
        follows_attempt: bool,
        shared: &mut Shared,
    ) {
        if self.wire.is_some() && self.suspected <= self.last_heard {
            self.suspected = now;
        }
        let [least, most] = shared.plan.workload.groups[self.diary.member.group].backoff;
        let waits = follows_attempt || self.wire.is_some() || !self.attempts.is_empty();
        let due = if waits { now + seconds(self.backoffs.random_range(least..=most)) } else { now };
        match shared.resolve(url) {
            Ok(address) => self.attempts.push(Attempt { socket, address, due, wire: None }),
            Err(error) => self.could_not_dial(now, socket, &error, shared),
        }
    }

    /// Dials the attempts that are due.
    pub(super) fn dial(&mut self, now: Moment, shared: &mut Shared) {
        while let Some(index) = self.attempts.iter().position(|it| it.wire.is_none() && it.due <= now) {
            let Attempt { socket, address, .. } = self.attempts[index];
            if std::mem::replace(&mut self.has_dialled, true) {
                self.diary.reconnects.push(now);
            }
            shared.scoreboard.add(Count::Connections);
            let wire = Wire::connect(now, address, &mut self.line, self.may_narrow, self.tls.clone());
            match wire.and_then(|mut wire| wire.register(shared.registry, self.token).map(|()| wire)) {
                Ok(wire) => self.attempts[index].wire = Some(wire),
                Err(error) => {
                    self.attempts[index].due = NEVER;
                    self.could_not_dial(now, socket, &error, shared);
                }
            }
        }
    }

    fn could_not_dial(&mut self, now: Moment, socket: SocketId, error: &io::Error, shared: &mut Shared) {
        shared.incident(now, format!("could not dial: {error}"));
        self.core.on_closed(now, socket);
    }

    /// Takes the handshakes a step further, and tells the core of the first attempt that opens or fails.
    pub(super) fn read_attempts(&mut self, now: Moment, shared: &mut Shared) {
        for index in 0..self.attempts.len() {
            let Attempt { socket, address, wire: Some(wire), .. } = &mut self.attempts[index] else {
                continue;
            };
            let (socket, address) = (*socket, *address);
            match wire.shake_hands(now, &mut self.line, &mut shared.buffer, &mut shared.decrypted) {
                Ok(false) => continue,
                Ok(true) => {
                    let wire = self.attempts.remove(index).wire;
                    self.switch_to(socket, wire, address);
                    self.core.on_open(now, socket);
                    self.carry_out(now, shared);
                    // In a move that the server asked for, the core reports neither the end nor the welcome.
                    if self.gateway.is_some() {
                        self.leave_gateway(shared);
                        self.join_gateway(now, shared);
                    }
                }
                Err(_) => {
                    self.core.on_closed(now, socket);
                    self.carry_out(now, shared);
                }
            }
            return;
        }
    }
}
