//! One WebSocket connection, with or without TLS, seen through a bot's link.
//!
//! The link lies below TLS, so every handshake pays its round trips.
//! A link's delay holds bytes here, in order. Its limits leave them in the kernel, behind a small
//! window, so that the gateway feels them.

use super::line::{Line, NEVER};
use super::stamps::{Arrival, Stamps};
use super::tls::{Buffers, Session};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{Domain, SockRef, Socket, Type};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use tokio_rustls::rustls::ClientConfig;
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
    tls: Option<Box<Session>>,
    /// When TCP's own handshake, which takes a round trip of the link, is over.
    established: Moment,
    readable: bool,
    /// The other end has closed, so a short read does not mean that there is no more to learn.
    closing: bool,
    /// When the news that the connection has ended, or was refused, has come down the link.
    ends: Moment,
    upgraded: bool,
    /// The start of a message that has not all come.
    partial: Vec<u8>,
    /// WebSocket bytes that await encryption.
    to_encrypt: Vec<u8>,
    /// Bytes that have not yet entered the link.
    outgoing: Vec<u8>,
    /// Bytes that have crossed the link, and that the socket has not taken.
    unsent: Vec<u8>,
    arriving: VecDeque<(Moment, Vec<u8>, Option<Arrival>)>,
    leaving: VecDeque<(Moment, Vec<u8>)>,
    stamps: Option<Stamps>,
    /// When the bytes that were last received could have been, by a bot that is never late.
    pub arrival: Option<Arrival>,
}

/// Gives a socket a loopback address that only this process uses. Linux searches for a free port in `connect`, and
/// when tens of thousands of sockets share both their addresses, that search took nine tenths of the bots' time.
fn use_own_address(socket: &Socket) -> io::Result<()> {
    let [.., high, low] = std::process::id().to_be_bytes();
    nix::sys::socket::setsockopt(socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
    socket.bind(&SocketAddr::from(([127, high, low, 1], 0)).into())
}

impl Wire {
    /// `may_narrow` is for a bot whose link is, or may later be, limited. A window cannot be taken back
    /// once it is offered, so it is narrow from the start.
    pub fn connect(
        now: Moment,
        address: SocketAddr,
        line: &mut Line,
        may_narrow: bool,
        tls: Option<Arc<ClientConfig>>,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        if may_narrow {
            socket.set_tcp_mss(SEGMENT_BYTES)?;
            socket.set_recv_buffer_size(NARROW_WINDOW_BYTES)?;
        }
        if address.is_ipv4() && address.ip().is_loopback() {
            use_own_address(&socket)?;
        }
        let mut wire = Self {
            stream: TcpStream::from_std(socket.into()),
            tls: tls.map(Session::new).transpose()?.map(Box::new),
            established: now + line.delay() + line.delay(),
            readable: false,
            closing: false,
            ends: NEVER,
            upgraded: false,
            partial: Vec::new(),
            to_encrypt: Vec::new(),
            outgoing: Vec::new(),
            unsent: Vec::new(),
            arriving: VecDeque::new(),
            leaving: VecDeque::new(),
            stamps: None,
            arrival: None,
        };
        match SockRef::from(&wire.stream).connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(nix::libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let request = websocket::request(&address.to_string(), binary::SUBPROTOCOL, [7; 16]);
        wire.plaintext().extend_from_slice(request.as_bytes());
        wire.flush(now, line);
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

    /// Announces a read or a write.
    pub fn prefetch(&self) {
        self.tls.as_deref().inspect(|session| zonedb_model::prefetch(*session));
    }

    /// Has the kernel stamp what arrives from now on, if it can.
    pub fn stamp_arrivals(&mut self) {
        self.stamps = Stamps::new(&self.stream).ok();
    }

    /// The socket had bytes when the loop `polled` it.
    pub fn announce(&mut self, polled: Moment) {
        self.stamps.iter_mut().for_each(|stamps| stamps.announce(polled));
    }

    pub fn notice(&mut self, readable: bool, closing: bool) {
        self.closing |= closing;
        self.readable |= readable || closing;
    }

    /// The message leaves with the next `flush`.
    pub fn send(&mut self, message: &[u8]) {
        websocket::put_frame(Opcode::Binary, Some(MASK), message, self.plaintext());
    }

    fn plaintext(&mut self) -> &mut Vec<u8> {
        if self.tls.is_some() { &mut self.to_encrypt } else { &mut self.outgoing }
    }

    /// A failure is left for reading to find, after whatever the server said last.
    pub fn flush(&mut self, now: Moment, line: &mut Line) {
        // Nothing new has been received, so nothing is decrypted.
        if !self.to_encrypt.is_empty() && self.advance_tls(&mut [], &mut Vec::new()).is_err() {
            self.ends = self.ends.min(now);
        }
        if line.is_direct() && self.leaving.is_empty() {
            self.unsent.append(&mut self.outgoing);
        } else if !self.outgoing.is_empty() {
            let due = now.max(self.established) + line.delay();
            self.leaving.push_back((due, std::mem::take(&mut self.outgoing)));
        }
        while let Some((_, bytes)) = self.leaving.pop_front_if(|(due, _)| *due <= now) {
            self.unsent.extend(bytes);
        }
        if !self.unsent.is_empty() {
            let written = self.stream.write(&self.unsent).unwrap_or(0);
            self.unsent.drain(..written);
        }
    }

    fn advance_tls(&mut self, received: &mut [u8], decrypted: &mut Vec<u8>) -> io::Result<()> {
        let buffers = Buffers { to_encrypt: &mut self.to_encrypt, encrypted: &mut self.outgoing, decrypted };
        self.tls.as_mut().map_or(Ok(()), |session| session.advance(received, buffers))
    }

    /// When there is next something to do that the socket will not announce.
    pub fn deadline(&self, line: &Line) -> Moment {
        let first = |queue: &VecDeque<(Moment, Vec<u8>)>| queue.front().map_or(NEVER, |(due, _)| *due);
        if line.is_stalled() {
            return first(&self.leaving);
        }
        let read = if self.readable { line.allowance().0 } else { NEVER };
        let arrival = self.arriving.front().map_or(self.ends, |(due, ..)| *due);
        first(&self.leaving).min(arrival).min(read)
    }

    /// Puts the next bytes that are due at the start of `buffer`, and says how many. 0 means none for now.
    pub fn receive(&mut self, now: Moment, line: &mut Line, buffer: &mut [u8]) -> io::Result<usize> {
        if line.is_stalled() {
            return Ok(0);
        }
        let (from, most) = line.allowance();
        if self.readable && from <= now {
            let most = most.min(buffer.len());
            match self.read(now, line, &mut buffer[..most]) {
                0 => {}
                count if line.is_direct() && self.arriving.is_empty() => return Ok(count),
                count => {
                    let due = line.carry(now, count);
                    let arrival = self.arrival.map(|arrival| arrival.later_by(due - now));
                    self.arriving.push_back((due, buffer[..count].to_vec(), arrival));
                }
            }
        }
        match self.arriving.pop_front_if(|(due, ..)| *due <= now) {
            Some((_, bytes, arrival)) => {
                self.arrival = arrival;
                buffer[..bytes.len()].copy_from_slice(&bytes);
                Ok(bytes.len())
            }
            None if self.ends <= now && self.arriving.is_empty() => Err(ErrorKind::ConnectionAborted.into()),
            None => Ok(0),
        }
    }

    fn read(&mut self, now: Moment, line: &mut Line, buffer: &mut [u8]) -> usize {
        // A limited link leaves bytes in the socket on purpose.
        let read = match self.stamps.as_mut().filter(|_| !line.is_limited()) {
            Some(stamps) => stamps.read(&self.stream, buffer),
            None => self.stream.read(buffer).map(|count| (count, None)),
        };
        match read {
            Ok((count @ 1.., arrival)) => {
                self.arrival = arrival;
                self.readable = self.closing || count == buffer.len();
                return count;
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
            Ok((0, _)) | Err(_) => {
                (self.readable, self.ends) = (false, self.ends.min(self.established.max(now + line.delay())))
            }
        }
        0
    }

    /// Reads what has come of the handshakes. Returns whether they are over.
    pub fn shake_hands(
        &mut self,
        now: Moment,
        line: &mut Line,
        buffer: &mut [u8],
        scratch: &mut Vec<u8>,
    ) -> io::Result<bool> {
        let count = self.receive(now, line, buffer)?;
        self.split(&mut buffer[..count], scratch, |_| {})?;
        Ok(self.upgraded)
    }

    /// Cuts received bytes into messages, and keeps what is left over. Returns the bytes of plaintext that they held.
    /// `scratch` is room to decrypt into.
    pub fn split(
        &mut self,
        received: &mut [u8],
        scratch: &mut Vec<u8>,
        each: impl FnMut(&[u8]),
    ) -> io::Result<usize> {
        if received.is_empty() {
            return self.split_plaintext(&[], each).map(|()| 0).map_err(|_| ErrorKind::InvalidData.into());
        }
        scratch.clear();
        let outcome = self.advance_tls(received, scratch);
        let plaintext = if self.tls.is_some() { &*scratch } else { &*received };
        self.split_plaintext(plaintext, each).map_err(|_| ErrorKind::InvalidData)?;
        outcome.map(|()| plaintext.len())
    }

    fn split_plaintext(
        &mut self,
        bytes: &[u8],
        mut each: impl FnMut(&[u8]),
    ) -> Result<(), websocket::Invalid> {
        let mut joined = std::mem::take(&mut self.partial);
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
        }
        let mut rest = if joined.is_empty() { bytes } else { &joined };
        if !self.upgraded && websocket::take_response(&mut rest)? {
            // What came with the response is kept until this is the bot's connection.
            (self.upgraded, self.partial) = (true, rest.to_vec());
            return Ok(());
        }
        while self.upgraded
            && let Some((header, payload)) = websocket::take_frame(&mut rest)?
        {
            match header.opcode {
                Opcode::Binary => each(payload),
                // Every WebSocket library does this by itself.
                Opcode::Ping => websocket::put_frame(Opcode::Pong, Some(MASK), payload, self.plaintext()),
                _ => {}
            }
        }
        let rest_bytes = rest.len();
        self.partial = if rest_bytes == joined.len() && rest_bytes > 0 { joined } else { rest.to_vec() };
        Ok(())
    }
}
