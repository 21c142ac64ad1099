//! One WebSocket connection, seen through a bot's link.
//!
//! A link's delay holds bytes here, in order. Its limits leave them in the kernel, behind a small
//! window, so that the gateway feels them.

use super::line::{Line, NEVER};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{Domain, SockRef, Socket, Type};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use zonedb_model::Moment;
use zonedb_protocol::binary;
use zonedb_protocol::websocket::{self, Opcode};

/// What a limited link may have in flight. The kernel doubles it.
const NARROW_WINDOW_BYTES: usize = 8 * 1024;
/// Loopback's own segments are larger than a narrow window.
const SEGMENT_BYTES: u32 = 1400;
/// A mask hides nothing from a gateway, and there are no proxies here to fool.
const MASK: [u8; 4] = [0x5a, 0x0e, 0xdb, 0x71];

pub struct Wire {
    stream: TcpStream,
    readable: bool,
    /// The other end has closed, so a short read does not mean that there is no more to learn.
    closing: bool,
    ended: bool,
    upgraded: bool,
    /// The start of a message that has not all come.
    partial: Vec<u8>,
    unsent: Vec<u8>,
    owes_pong: bool,
    arriving: VecDeque<(Moment, Vec<u8>)>,
    leaving: VecDeque<(Moment, Vec<u8>)>,
}

pub enum Heard<'a> {
    Upgraded,
    Message(&'a [u8]),
}

impl Wire {
    /// `may_narrow` is for a bot whose link is, or may later be, limited. A window cannot be taken back
    /// once it is offered, so it is narrow from the start.
    pub fn connect(now: Moment, address: SocketAddr, line: &mut Line, may_narrow: bool) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        if may_narrow {
            socket.set_tcp_mss(SEGMENT_BYTES)?;
            socket.set_recv_buffer_size(NARROW_WINDOW_BYTES)?;
        }
        let mut wire = Self {
            stream: TcpStream::from_std(socket.into()),
            readable: false,
            closing: false,
            ended: false,
            upgraded: false,
            partial: Vec::new(),
            unsent: Vec::new(),
            owes_pong: false,
            arriving: VecDeque::new(),
            leaving: VecDeque::new(),
        };
        match SockRef::from(&wire.stream).connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(nix::libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        // TCP's own handshake takes a round trip before the request can leave.
        let due = now + line.delay() + line.delay() + line.delay();
        let request = websocket::request(&address.to_string(), binary::SUBPROTOCOL, [7; 16]);
        wire.leaving.push_back((due, request.into_bytes()));
        Ok(wire)
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Leaves the connection open for as long as the result is kept, and hears no more of it.
    pub fn abandon(mut self, registry: &Registry) -> TcpStream {
        let _ = registry.deregister(&mut self.stream);
        self.stream
    }

    pub fn notice(&mut self, readable: bool, closing: bool) {
        self.closing |= closing;
        self.readable |= readable || closing;
    }

    pub fn send(&mut self, now: Moment, line: &mut Line, message: &[u8]) {
        self.put(now, line, Opcode::Binary, message);
    }

    /// As every WebSocket library does by itself.
    pub fn answer_pings(&mut self, now: Moment, line: &mut Line) {
        if std::mem::take(&mut self.owes_pong) {
            self.put(now, line, Opcode::Pong, &[]);
        }
    }

    fn put(&mut self, now: Moment, line: &mut Line, opcode: Opcode, payload: &[u8]) {
        if line.is_direct() && self.leaving.is_empty() {
            return websocket::put_frame(opcode, Some(MASK), payload, &mut self.unsent);
        }
        let mut bytes = Vec::new();
        websocket::put_frame(opcode, Some(MASK), payload, &mut bytes);
        self.leaving.push_back((now + line.delay(), bytes));
    }

    /// A failure is left for reading to find, after whatever the gateway said last.
    pub fn flush(&mut self, now: Moment) {
        while let Some((_, bytes)) = self.leaving.pop_front_if(|(due, _)| *due <= now) {
            self.unsent.extend(bytes);
        }
        if !self.unsent.is_empty() {
            let written = self.stream.write(&self.unsent).unwrap_or(0);
            self.unsent.drain(..written);
        }
    }

    /// When there is next something to do that the socket will not announce.
    pub fn deadline(&self, line: &Line) -> Moment {
        let first = |queue: &VecDeque<(Moment, Vec<u8>)>| queue.front().map_or(NEVER, |(due, _)| *due);
        if line.is_stalled() {
            return first(&self.leaving);
        }
        let read = if self.readable { line.allowance().0 } else { NEVER };
        first(&self.leaving).min(first(&self.arriving)).min(read)
    }

    /// Puts the next bytes that are due at the start of `buffer`, and says how many. 0 means none for now.
    pub fn receive(&mut self, now: Moment, line: &mut Line, buffer: &mut [u8]) -> io::Result<usize> {
        if line.is_stalled() {
            return Ok(0);
        }
        let (from, most) = line.allowance();
        if self.readable && from <= now {
            let most = most.min(buffer.len());
            match self.read(&mut buffer[..most]) {
                0 => {}
                count if line.is_direct() && self.arriving.is_empty() => return Ok(count),
                count => self.arriving.push_back((line.carry(now, count), buffer[..count].to_vec())),
            }
        }
        match self.arriving.pop_front_if(|(due, _)| *due <= now) {
            Some((_, bytes)) => {
                buffer[..bytes.len()].copy_from_slice(&bytes);
                Ok(bytes.len())
            }
            None if self.ended && self.arriving.is_empty() => Err(ErrorKind::ConnectionAborted.into()),
            None => Ok(0),
        }
    }

    fn read(&mut self, buffer: &mut [u8]) -> usize {
        match self.stream.read(buffer) {
            Ok(count @ 1..) => {
                self.readable = self.closing || count == buffer.len();
                return count;
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
            Ok(0) | Err(_) => (self.readable, self.ended) = (false, true),
        }
        0
    }

    /// Cuts received bytes into messages, and keeps what is left over.
    pub fn split(&mut self, bytes: &[u8], mut each: impl FnMut(Heard)) -> Result<(), websocket::Invalid> {
        let mut joined = std::mem::take(&mut self.partial);
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
        }
        let mut rest = if joined.is_empty() { bytes } else { &joined };
        if !self.upgraded && websocket::take_response(&mut rest)? {
            self.upgraded = true;
            each(Heard::Upgraded);
        }
        while self.upgraded
            && let Some((header, payload)) = websocket::take_frame(&mut rest)?
        {
            self.owes_pong |= header.opcode == Opcode::Ping;
            if header.opcode == Opcode::Binary {
                each(Heard::Message(payload));
            }
        }
        self.partial = rest.to_vec();
        Ok(())
    }
}
