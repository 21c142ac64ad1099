//! Requests that are not for a WebSocket. Each gets a task and one answer from an `axum` router.

use super::sockets::Transport;
use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use std::io::{self, Cursor, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::sync::Semaphore;

/// Further requests are dropped.
const REQUESTS_MAX: usize = 256;
const REQUEST_LIMIT: Duration = Duration::from_secs(30);

pub struct Http {
    router: Router,
    room: Arc<Semaphore>,
}

impl Http {
    pub fn new(router: Router) -> Self {
        Self { router, room: Arc::new(Semaphore::new(REQUESTS_MAX)) }
    }

    /// `start` is what has already been read.
    pub fn serve(&self, transport: Transport, start: Vec<u8>) {
        let Ok(permit) = self.room.clone().try_acquire_owned() else { return };
        // SAFETY: a transport owns its socket, and this module never replaces it.
        let Ok(socket) = (unsafe { AsyncFd::register(transport) }) else { return };
        let (reader, writer) = tokio::io::split(Stream(socket));
        let stream = TokioIo::new(tokio::io::join(Cursor::new(start).chain(reader), writer));
        let service = TowerToHyperService::new(self.router.clone());
        // Without keep-alive, because a later request on this socket could not become a WebSocket.
        let served = http1::Builder::new().keep_alive(false).serve_connection(stream, service);
        tokio::task::spawn_local(async move {
            let _ = tokio::time::timeout(REQUEST_LIMIT, served).await;
            drop(permit);
        });
    }
}

struct Stream(AsyncFd<Transport>);

impl Stream {
    fn when_writable<T>(
        &mut self,
        cx: &mut Context<'_>,
        mut attempt: impl FnMut(&mut Transport) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        loop {
            match attempt(self.0.get_mut()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    ready!(self.0.poll_write_ready(cx))?.clear_ready();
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
            match self.0.get_mut().read(into.initialize_unfilled()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    ready!(self.0.poll_read_ready(cx))?.clear_ready();
                }
                result => return Poll::Ready(result.map(|count| into.advance(count))),
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.when_writable(cx, |transport| transport.write(bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.when_writable(cx, Transport::flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.when_writable(cx, Transport::shutdown)
    }
}
