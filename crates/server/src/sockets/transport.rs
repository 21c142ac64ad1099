//! A socket that never blocks, with or without TLS, and the port that it comes from.

use super::tls::Session;
use mio::net::TcpStream;
use socket2::{Domain, Socket, Type};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use tokio_rustls::rustls::ServerConfig;

/// The kernel cuts this down to its own limit. A whole gateway's clients may come at once.
const BACKLOG: i32 = 65_535;
/// Bounds what is in flight: about a megabyte a second at a round trip of 150 ms.
const SEND_BUFFER_BYTES: usize = 128 << 10;
/// What waits in the kernel is stale by the time that it is sent, so a slow client waits as a cursor instead.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 16 << 10;

/// Accepted sockets inherit its options, which saves each of them three system calls.
pub fn listen(address: SocketAddr, reuse_port: bool) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(reuse_port)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

pub struct Transport {
    pub socket: TcpStream,
    tls: Option<Session>,
}

/// What one read brought.
pub struct Received {
    /// How much of the buffer was filled. Under TLS it may be 0, while a record is unfinished.
    pub bytes: usize,
    /// How much was taken from the socket.
    pub wire_bytes: usize,
    /// Whether there may be more, which no event will announce.
    pub more: bool,
}

impl Transport {
    pub fn new(socket: TcpStream, tls: Option<&Arc<ServerConfig>>) -> io::Result<Self> {
        Ok(Self { socket, tls: tls.map(|config| Session::new(config.clone())).transpose()? })
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
    }

    /// Whether TLS has bytes that wait for `flush`.
    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.has_unsent())
    }

    pub fn held_bytes(&self) -> usize {
        self.tls.as_ref().map_or(0, |tls| tls.held_bytes())
    }

    /// Announces one `read` or `write` of a batch.
    #[inline]
    pub fn preload(&self) {
        self.tls.iter().for_each(Session::preload);
    }

    /// Announces the next `read`.
    pub fn prefetch_read(&self) {
        self.tls.iter().for_each(Session::prefetch_read);
    }

    /// Announces the next `write`.
    pub fn prefetch_write(&self) {
        self.tls.iter().for_each(Session::prefetch_write);
    }

    /// Reads the socket at most once, so that the work is bounded. Returns `None` at the end of the stream.
    pub fn read(&mut self, into: &mut [u8]) -> io::Result<Option<Received>> {
        let (bytes, wire_bytes) = match &mut self.tls {
            Some(tls) => tls.read(&mut self.socket, into)?,
            None => self.socket.read(into).map(|count| (count, count))?,
        };
        // The socket has been emptied only if it was read, and gave less than it was asked for.
        let more =
            !(1..into.len()).contains(&wire_bytes) || self.tls.as_ref().is_some_and(|tls| tls.has_unread());
        Ok((bytes + wire_bytes > 0).then_some(Received { bytes, wire_bytes, more }))
    }

    /// TLS may keep back some of what it took, until `flush`.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => tls.write(&mut self.socket, bytes),
            None => self.socket.write(bytes),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| tls.flush(&mut self.socket))
    }

    /// Ends our half.
    pub fn shutdown(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| tls.close(&mut self.socket))?;
        self.flush()?;
        self.socket.shutdown(Shutdown::Write)
    }
}

impl AsRawFd for Transport {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}
