//! Requests that are not for a WebSocket. Each gets a task and one answer from an `axum` router.

use super::{Transport, Visitor};
use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use std::io::{self, Cursor, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// hyper asks for no more of a body while this much of it is unsent. A request's head must fit too.
const BUFFER_BYTES: usize = super::request::REQUEST_BYTES_MAX;

/// hyper sends this for `Expect: 100-continue`. A final response must still follow.
const INTERIM_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// Answers one request. `start` is what has already been read of it.
pub async fn serve(router: Router, visitor: Visitor, stream: &mut Stream, start: Vec<u8>) {
    let (reader, writer) = tokio::io::split(stream);
    let stream = TokioIo::new(tokio::io::join(Cursor::new(start).chain(reader), writer));
    let routes = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(visitor);
        routes.call(request)
    });
    // Without keep-alive, because a later request on this socket could not become a WebSocket.
    let served =
        http1::Builder::new().keep_alive(false).max_buf_size(BUFFER_BYTES).serve_connection(stream, service);
    let _ = served.await;
}

/// A `Transport` for use in a task.
pub struct Stream {
    transport: AsyncFd<Transport>,
    has_written: bool,
}

impl Stream {
    pub fn new(transport: Transport) -> io::Result<Self> {
        // SAFETY: a transport owns its socket, and this module never replaces it.
        Ok(Self { transport: unsafe { AsyncFd::register(transport) }?, has_written: false })
    }

    /// Whether a final response has begun.
    pub fn has_written(&self) -> bool {
        self.has_written
    }

    pub fn into_transport(self) -> Transport {
        self.transport.into_inner()
    }

    fn when_writable<T>(
        &mut self,
        cx: &mut Context<'_>,
        mut attempt: impl FnMut(&mut Transport) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        loop {
            match attempt(self.transport.get_mut()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    ready!(self.transport.poll_write_ready(cx))?.clear_ready();
                }
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            if self.transport.get_ref().is_handshaking() {
                ready!(self.when_writable(cx, Transport::flush))?;
            }
            match self.transport.get_mut().read(into.initialize_unfilled()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    ready!(self.transport.poll_read_ready(cx))?.clear_ready();
                }
                // The allowance for records without data, and the size of a record, bound these rounds.
                Ok(Some(received)) if received.bytes == 0 => {}
                result => {
                    return Poll::Ready(
                        result.map(|received| into.advance(received.map_or(0, |it| it.bytes))),
                    );
                }
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.has_written |= bytes != INTERIM_RESPONSE;
        self.when_writable(cx, |transport| transport.write(bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.when_writable(cx, Transport::flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.when_writable(cx, Transport::shutdown)
    }
}
