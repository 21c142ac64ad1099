//! From a socket's bytes to `Input`s. Sockets take turns, one read each.

use super::transport::Received;
use super::{Input, Reading, Sockets, Stage, preload_batch};
use std::io::ErrorKind;
use zonedb_gateway::ConnectionId;
use zonedb_model::{Moment, PREFETCH_BATCH, Timestamp};
use zonedb_protocol::websocket::{Opcode, Sender};
use zonedb_protocol::{
    CLIENT_MESSAGE_LIMIT_BYTES, ClientMessage, Error, ErrorCode, HELLO_LIMIT_BYTES, ServerMessage,
    Subprotocol,
};

pub const BYTES_A_READ: usize = 16 << 10;
/// A read counts as at least this many bytes, for its system call.
const READ_COST_BYTES: usize = 256;
pub const BYTES_A_TURN: usize = 64 << 10;
/// A client that has left this much of its answers untaken is not read.
pub const PILED_BYTES_PAUSE: usize = 16 << 10;
const CLIENT: Sender = Sender { masks: true, message_limit_bytes: CLIENT_MESSAGE_LIMIT_BYTES };
const NEW_CLIENT: Sender = Sender { masks: true, message_limit_bytes: HELLO_LIMIT_BYTES };

impl Sockets {
    pub(super) fn read_share(&mut self, now: Moment, wall: Timestamp) {
        let mut buffer = std::mem::take(&mut self.read_buffer);
        let (mut spent, mut reads) = (0, 0_usize);
        while spent < BYTES_A_TURN
            && let Some(id) = self.to_read.pop_front()
        {
            if reads.is_multiple_of(PREFETCH_BATCH) {
                preload_batch(&mut self.connections, std::iter::once(&id).chain(&self.to_read));
            }
            reads += 1;
            // The next socket's key arrives during this one's system call.
            if let Some(next) = self.to_read.front().and_then(|next| self.connections.get(*next)) {
                next.transport.prefetch_read();
            }
            let (count, wire_bytes) = self.read_once(id, &mut buffer);
            // One byte may complete a long message, which is then decoded whole.
            let has_read = count + wire_bytes > 0;
            let decoded = if has_read { self.on_bytes(now, wall, id, &mut buffer[..count]) } else { 0 };
            spent += count.max(wire_bytes).max(decoded).max(READ_COST_BYTES);
        }
        self.read_buffer = buffer;
    }

    /// Returns how much of `buffer` was filled, and how much was taken from the socket.
    fn read_once(&mut self, id: ConnectionId, buffer: &mut [u8]) -> (usize, usize) {
        let Some(connection) = self.connections.get(id) else { return (0, 0) };
        if connection.outbox.piled_bytes() > PILED_BYTES_PAUSE {
            connection.reading = Reading::Paused;
            return (0, 0);
        }
        connection.reading = Reading::Idle;
        match connection.transport.read(buffer) {
            Ok(Some(Received { bytes, wire_bytes, more })) => {
                if more || connection.hung_up {
                    connection.reading = Reading::Queued;
                    self.to_read.push_back(id);
                }
                self.counts.received_bytes += bytes as u64;
                return (bytes, wire_bytes);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                self.counts.dismissed += 1;
                self.drop_connection(id);
            }
            Ok(None) | Err(_) => self.drop_connection(id),
        }
        (0, 0)
    }

    /// Returns the length of the messages that the bytes have completed. There are none if only part of a TLS record
    /// has come.
    pub(super) fn on_bytes(
        &mut self,
        now: Moment,
        wall: Timestamp,
        id: ConnectionId,
        bytes: &mut [u8],
    ) -> usize {
        let Some(connection) = self.connections.get(id) else { return 0 };
        let mut decoded = 0;
        match &mut connection.stage {
            Stage::AwaitingHello | Stage::Open => {
                // Any bytes show that the client is there: its pong may be waiting behind a long message.
                if connection.pulse.hear(false) && !connection.outbox.is_blocked() {
                    self.inputs.push_back(Input::Drained(id));
                }
                let sender = if connection.stage == Stage::Open { CLIENT } else { NEW_CLIENT };
                let is_within_record = bytes.is_empty();
                let mut reader = std::mem::take(&mut connection.reader);
                let read = reader.read(bytes, sender, |opcode, payload| {
                    decoded += payload.len();
                    self.on_frame(now, wall, id, opcode, payload)
                });
                match read {
                    Ok(()) => {
                        if let Some(connection) = self.connections.get(id) {
                            let is_midway = connection.stage == Stage::Open
                                && (reader.held_bytes() > 0 || is_within_record);
                            self.inputs.extend(is_midway.then_some(Input::Alive(id)));
                            connection.reader = reader;
                        }
                    }
                    Err(invalid) => self.dismiss(now, id, Error::new(ErrorCode::Protocol, invalid.0)),
                }
            }
            Stage::Closing => {}
        }
        decoded
    }

    fn on_frame(&mut self, now: Moment, wall: Timestamp, id: ConnectionId, opcode: Opcode, payload: &[u8]) {
        let Some(connection) = self.connections.get(id).filter(|connection| connection.is_websocket()) else {
            return;
        };
        if opcode == Opcode::Pong {
            connection.pulse.hear(true);
        }
        let schema = self.game.as_ref().map(|game| &game.schema);
        let broke = |why| Box::new(ServerMessage::Goodbye(Error::new(ErrorCode::Protocol, why)));
        let decoded = match (opcode, &mut connection.json) {
            (Opcode::Binary | Opcode::Text, _) if connection.is_outdated => {
                Err(Box::new(ServerMessage::Goodbye(Subprotocol::demand_to_upgrade())))
            }
            (Opcode::Binary, None) => {
                connection.binary.decode(payload).map_err(|_| broke("a message is malformed"))
            }
            (Opcode::Text, Some(json)) => json.decode(payload, schema, wall),
            (Opcode::Ping, _) => return self.send_control(id, Opcode::Pong, payload),
            (Opcode::Pong, _) => return,
            (Opcode::Close, _) => return self.close(now, id),
            _ => Err(broke("text and binary messages each have their own subprotocol")),
        };
        match (decoded.map_err(|reply| *reply), connection.stage == Stage::Open) {
            (Ok(ClientMessage::Hello(hello)), false) => {
                (connection.stage, connection.deadline) = (Stage::Open, None);
                self.inputs.push_back(Input::Hello(id, connection.address, hello));
                // The core could not be told before it knew the connection.
                self.inputs.extend(connection.outbox.is_blocked().then_some(Input::Blocked(id)));
            }
            (Err(ServerMessage::Goodbye(error)), _) => self.dismiss(now, id, error),
            (Ok(ClientMessage::Hello(_)), true) | (_, false) => {
                self.dismiss(now, id, Error::new(ErrorCode::Protocol, "a hello comes first, and once"));
            }
            (Ok(message), true) => self.inputs.push_back(Input::Message(id, message)),
            (Err(reply), true) => self.inputs.push_back(Input::Untranslatable(id, Box::new(reply))),
        }
    }
}
