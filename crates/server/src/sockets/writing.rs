//! From messages to a socket's bytes, and how a connection ends.

use super::outbox::LongFrame;
use super::{Input, PATIENCE, READING_CHECKS, Reading, Sockets, Stage, preload_batch};
use bytes::Bytes;
use std::time::Duration;
use zonedb_gateway::ConnectionId;
use zonedb_model::schema::Schema;
use zonedb_model::{Moment, PREFETCH_BATCH};
use zonedb_protocol::binary::{self, ServerCodec};
use zonedb_protocol::websocket::{Opcode, put_frame};
use zonedb_protocol::{Error, ServerMessage};

/// A client that lets this much pile up behind a blocked socket is dropped.
const PILED_BYTES_MAX: usize = 16 << 20;
const KEPT_ENCODED_BYTES_MAX: usize = 1 << 20;
/// A flush writes this many clients' frames, which takes about half a millisecond. Answers and calls wait for no more.
pub const FRAMES_A_FLUSH: usize = 64;
const NORMAL_CLOSURE: u16 = 1000;
const POLICY_VIOLATION: u16 = 1008;
const CLOSE_REASON_BYTES_MAX: usize = 123;

impl Sockets {
    /// Announces a `tell`.
    pub fn prefetch(&self, id: ConnectionId) {
        self.connections.prefetch(id);
    }

    /// It is written at the next `flush`. A short frame may wait for a later one.
    pub fn tell(&mut self, id: ConnectionId, message: &ServerMessage) {
        let Some(connection) = self.connections.get(id).filter(|connection| connection.is_websocket()) else {
            return;
        };
        if let (Some(json), ServerMessage::Frame(frame)) = (&mut connection.json, message)
            && let Some(frame) = json.begin_long_frame(frame)
        {
            connection.list(id, &mut self.to_write);
            return connection.outbox.push_long_frame(LongFrame::Json(frame, Opcode::Text));
        }
        if let ServerMessage::Frame(frame) = message
            && let Some(frame) =
                connection.binary.begin_deflated(frame, connection.outbox.buffer(&mut self.pool))
        {
            connection.list(id, &mut self.to_write);
            return connection.outbox.push_long_frame(LongFrame::Deflated(frame));
        }
        let (encoded, out) = (&mut self.encoded, connection.outbox.buffer(&mut self.pool));
        let before = out.len();
        if let Some(json) = &mut connection.json {
            json.encode(message, self.game.as_ref().map_or(&Schema::default(), |game| &game.schema), encoded);
            put_frame(Opcode::Text, None, encoded, out);
        } else {
            connection.binary.put(message, encoded, out);
        }
        if connection.pulse.ask() {
            put_frame(Opcode::Ping, None, &[], out);
        }
        if let ServerMessage::Frame(_) = message {
            let bytes = out.len() - before;
            connection.outbox.excuse(bytes);
            connection.list_frame(id, &mut self.to_write, &mut self.frames_to_write);
        } else {
            connection.list(id, &mut self.to_write);
        }
        encoded.clear();
        encoded.shrink_to(KEPT_ENCODED_BYTES_MAX);
        if connection.outbox.piled_bytes() > PILED_BYTES_MAX {
            self.counts.dismissed += 1;
            self.drop_connection(id);
        }
    }

    /// The same as `tell`, for a frame in the binary encoding.
    pub fn tell_encoded(&mut self, id: ConnectionId, frame: &Bytes) {
        let Some(connection) = self.connections.get(id).filter(|connection| connection.is_websocket()) else {
            return;
        };
        if connection.json.is_some() {
            return binary::decode_server(frame).iter().for_each(|frame| self.tell(id, frame));
        }
        let out = connection.outbox.buffer(&mut self.pool);
        let before = out.len();
        connection.binary.put_encoded_frame(frame, &mut self.encoded, out);
        if connection.pulse.ask() {
            put_frame(Opcode::Ping, None, &[], out);
        }
        let bytes = out.len() - before;
        connection.outbox.excuse(bytes);
        connection.list_frame(id, &mut self.to_write, &mut self.frames_to_write);
    }

    /// How many clients have frames that wait for a `flush`.
    pub fn unwritten_frames(&self) -> usize {
        self.frames_to_write.len()
    }

    /// How many clients' frames will still be waiting after the next `flush`.
    pub fn frame_backlog(&self) -> usize {
        self.frames_to_write.len().saturating_sub(FRAMES_A_FLUSH)
    }

    /// How long the oldest frame has waited, if some will still be waiting after the next `flush`.
    pub fn frame_wait(&self, now: Moment) -> Duration {
        let oldest = self.frames_to_write.oldest().filter(|_| self.frame_backlog() > 0);
        oldest.map_or(Duration::ZERO, |since| now - since)
    }

    /// The size of the long frames that wait to be transcoded, and not for their sockets.
    pub fn transcoding_backlog(&self) -> usize {
        self.to_transcode.bytes()
    }

    /// The core takes these clients' sockets for full, and sends them none.
    pub(super) fn send_heartbeats_in_line(&mut self) {
        for id in self.to_transcode.waiting() {
            let Some(connection) = self.connections.get(id) else { continue };
            let Some(out) = connection.outbox.before_long_frame() else { continue };
            if let Some(json) = &mut connection.json {
                json.encode(&ServerMessage::Heartbeat, &Schema::default(), &mut self.encoded);
                put_frame(Opcode::Text, None, &self.encoded, out);
                self.encoded.clear();
            } else {
                // The connection's own codec may hold answers that belong behind the frame.
                ServerCodec::default().put(&ServerMessage::Heartbeat, &mut self.encoded, out);
            }
            connection.list(id, &mut self.to_write);
        }
    }

    /// Says why, and closes.
    pub fn dismiss(&mut self, now: Moment, id: ConnectionId, error: Error) {
        self.counts.dismissed += 1;
        if let Some(connection) = self.connections.get(id) {
            connection.is_dismissed = true;
        }
        self.tell(id, &ServerMessage::Goodbye(error.clone()));
        let reason = &error.message[..error.message.floor_char_boundary(CLOSE_REASON_BYTES_MAX)];
        self.close_with(now, id, &[&POLICY_VIOLATION.to_be_bytes(), reason.as_bytes()].concat());
    }

    /// What it was told still goes out, for as long as it keeps taking that.
    pub fn close(&mut self, now: Moment, id: ConnectionId) {
        self.close_with(now, id, &NORMAL_CLOSURE.to_be_bytes());
    }

    /// One write for each connection that has an answer or has room again, and then for some of those that have only
    /// frames: at least as many, so that a flood of answers cannot starve them. Those that are being sent a long frame
    /// take turns for its slices.
    pub fn flush(&mut self) {
        self.to_transcode.take_turn(|id| {
            if let Some(connection) = self.connections.get(id) {
                (connection.in_to_transcode, connection.has_turn) = (false, true);
                connection.list(id, &mut self.to_write);
            }
        });
        let frames = self.frames_to_write.len().min(FRAMES_A_FLUSH.max(self.to_write.len()));
        for id in std::iter::from_fn(|| self.frames_to_write.pop()).take(frames) {
            if let Some(connection) = self.connections.get(id) {
                connection.in_frames_to_write = None;
                connection.list(id, &mut self.to_write);
            }
        }
        let mut to_write = std::mem::take(&mut self.to_write);
        for (index, id) in to_write.iter().enumerate() {
            if index.is_multiple_of(PREFETCH_BATCH) {
                preload_batch(&mut self.connections, &to_write[index..]);
            }
            // The next write's key and bytes arrive during this one's system call.
            if let Some(next) = to_write.get(index + 1).and_then(|next| self.connections.get(*next)) {
                next.transport.prefetch_write();
                next.outbox.prefetch();
            }
            self.write(*id);
        }
        to_write.clear();
        self.to_write = to_write;
    }

    pub(super) fn send_control(&mut self, id: ConnectionId, opcode: Opcode, payload: &[u8]) {
        self.send_raw(id, |out| put_frame(opcode, None, payload, out));
    }

    pub(super) fn send_raw(&mut self, id: ConnectionId, append: impl FnOnce(&mut Vec<u8>)) {
        if let Some(connection) = self.connections.get(id) {
            connection.list(id, &mut self.to_write);
            let out = connection.outbox.buffer(&mut self.pool);
            connection.binary.flush(out);
            append(out);
        }
    }

    fn close_with(&mut self, now: Moment, id: ConnectionId, payload: &[u8]) {
        let Some(connection) = self.connections.get(id).filter(|connection| connection.is_websocket()) else {
            return;
        };
        if std::mem::replace(&mut connection.stage, Stage::Closing) == Stage::Open {
            self.inputs.push_back(Input::Gone(id));
        }
        connection.deadline = Some(now + PATIENCE);
        self.deadlines.push_back((now + PATIENCE, id));
        self.send_control(id, Opcode::Close, payload);
    }

    fn write(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get(id) else { return };
        connection.in_to_write = false;
        // Its frames go with this write, so the next ones wait behind those of clients that have had none.
        if let Some(place) = connection.in_frames_to_write.take() {
            self.frames_to_write.leave(place);
        }
        if connection.binary.holds_answers() {
            connection.binary.flush(connection.outbox.buffer(&mut self.pool));
        }
        let was_blocked = connection.outbox.is_blocked();
        // A frame whose socket has room again goes on at once.
        let may_go = |(bytes, is_begun)| is_begun || self.to_transcode.has_room(bytes);
        let has_turn = std::mem::take(&mut connection.has_turn)
            || !connection.in_to_transcode && connection.outbox.long_frames().is_some_and(may_go);
        let Ok(count) = connection.outbox.write(&mut connection.transport, &mut self.pool, has_turn) else {
            return self.drop_connection(id);
        };
        connection.idle_since.take_if(|_| count > 0);
        self.counts.writes += u64::from(count > 0);
        self.counts.sent_bytes += count as u64;
        let blocked = connection.outbox.is_blocked();
        if connection.outbox.needs_turn() && !std::mem::replace(&mut connection.in_to_transcode, true) {
            let (bytes, is_begun) = connection.outbox.long_frames().expect("only a long frame needs a turn");
            self.to_transcode.add(id, bytes, is_begun);
        }
        if was_blocked && count > 0 {
            connection.reading_checks = READING_CHECKS;
        }
        match connection.stage {
            Stage::Open if blocked && !was_blocked => {
                self.counts.blocked += 1;
                self.inputs.push_back(Input::Blocked(id));
            }
            Stage::Open if was_blocked && !blocked && !connection.pulse.is_away() => {
                self.inputs.push_back(Input::Drained(id))
            }
            Stage::Closing if !blocked => _ = connection.transport.shutdown(),
            _ => {}
        }
        if connection.reading == Reading::Paused && count > 0 && connection.stage == Stage::Open {
            self.inputs.push_back(Input::Alive(id));
        }
        if connection.reading == Reading::Paused && !blocked {
            connection.reading = Reading::Queued;
            self.to_read.push_back(id);
        }
    }
}
