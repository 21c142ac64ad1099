//! Everything between a TCP accept and an open WebSocket, on threads of a lower priority than the workers.

use super::Args;
use super::inlet::{self, Inlet};
use super::opening::Opener;
use super::request::Origins;
use super::roster::Roster;
use super::sources::{Limits, Sources};
use super::tls::{self, Certificate};
use super::transport::listen;
use anyhow::{Context, Result};
use axum::Router;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;
use tokio_rustls::rustls::ServerConfig;

/// Open files that clients' WebSockets may not take.
const FILES_SET_ASIDE: usize = 1000;
/// The pause after a failure to accept, such as having no file to spare.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// A handle on a listening port and its threads, which run until the process ends. Clones are cheap.
#[derive(Clone)]
pub struct Listener(Arc<Shared>);

/// The listener's figures for the whole process.
#[derive(Clone, Copy, Default)]
pub struct ListenerCounts {
    /// TCP connections accepted.
    pub accepted: u64,
    /// Connections closed for bad input or a limit, before they became WebSockets.
    pub refused: u64,
    /// Those of them that a limit closed: their address's, or that on handshakes or on HTTP requests.
    pub limited: u64,
    /// Connections that have not yet sent a whole HTTP request.
    pub handshakes: usize,
}

struct Shared {
    address: SocketAddr,
    url: String,
    opener: Opener,
    /// It is `None` once the port is closed.
    port: Mutex<Option<TcpListener>>,
    runtime: &'static Runtime,
    accepted: AtomicU64,
    refused: AtomicU64,
    limited: AtomicU64,
}

impl Listener {
    /// Binds the port and starts to accept. Returns an `Inlet` for each of `threads` workers.
    ///
    /// Processes with the same `ticket_secret` resume each other's TLS sessions. `routes` is given the
    /// process's URL, and answers every request that is not for a WebSocket, on the listener's threads.
    pub fn start(
        args: Args,
        threads: usize,
        ticket_secret: impl Fn() -> Vec<u8> + Send + Sync + 'static,
        routes: impl FnOnce(&str) -> Router,
    ) -> Result<(Self, Vec<Inlet>)> {
        let runtime = start_threads(threads)?;
        let _entered = runtime.enter();
        let tls = start_tls(&args, Box::new(ticket_secret))?;
        let (wanted, proxies) = (args.address()?, args.proxies()?);
        let socket = listen(wanted, args.reuse_port).with_context(|| format!("cannot listen on {wanted}"))?;
        let address = socket.local_addr()?;
        let url = args.url(address)?;
        let connections_max = fit_to_open_files(args.connections);
        let pairs = (0..threads).map(|_| inlet::pair(connections_max.div_ceil(threads)));
        let (workers, inlets) = pairs.collect::<io::Result<_>>()?;
        let limits =
            Limits { connections: args.address_connections, connections_a_second: args.address_rate };
        let opener = Opener {
            proxy_protocol: args.proxy_protocol,
            proxies,
            tls,
            origins: Origins::new(args.allow_origin, address, &url),
            router: routes(&url),
            sources: Sources::new(limits, threads),
            handshakes: Roster::default(),
            requests: Roster::default(),
            workers,
            connections_max,
        };
        let [accepted, refused, limited] = Default::default();
        let port = Mutex::new(Some(TcpListener::from_std(socket)?));
        let shared = Arc::new(Shared { address, url, opener, port, runtime, accepted, refused, limited });
        tokio::spawn(shared.clone().accept());
        Ok((Self(shared), inlets))
    }

    /// The address that was bound.
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }

    /// `--url`, or else the URL of the bound address.
    pub fn url(&self) -> &str {
        &self.0.url
    }

    /// The figures so far.
    pub fn counts(&self) -> ListenerCounts {
        ListenerCounts {
            accepted: self.0.accepted.load(Relaxed),
            refused: self.0.refused.load(Relaxed),
            limited: self.0.limited.load(Relaxed),
            handshakes: self.0.opener.handshakes.taken(),
        }
    }

    /// Closes the port, so that new connections are refused or go to another process that shares it.
    /// Connections that were already accepted still reach the workers.
    ///
    /// The port is closed when this returns, so a client that is sent away afterwards cannot come back to it.
    pub fn stop_accepting(&self) -> io::Result<()> {
        let Some(port) = self.0.port().take() else { return Ok(()) };
        let (port, _entered) = (port.into_std()?, self.0.runtime.enter());
        // Closing the port would reset the connections that the kernel has already completed.
        while let Ok((socket, peer)) = port.accept() {
            socket.set_nonblocking(true)?;
            tokio::spawn(self.0.clone().open(TcpStream::from_std(socket)?, peer));
        }
        Ok(())
    }
}

impl Shared {
    fn port(&self) -> MutexGuard<'_, Option<TcpListener>> {
        self.port.lock().expect("no holder of this lock panics")
    }

    async fn accept(self: Arc<Self>) {
        loop {
            match poll_fn(|cx| self.port().as_ref().map_or(Poll::Pending, |port| port.poll_accept(cx))).await
            {
                Ok((socket, peer)) => drop(tokio::spawn(self.clone().open(socket, peer))),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("cannot accept a client: {error}");
                    self.opener.handshakes.evict_one();
                    sleep(ACCEPT_AGAIN_AFTER).await;
                }
            }
        }
    }

    async fn open(self: Arc<Self>, socket: TcpStream, peer: SocketAddr) {
        self.accepted.fetch_add(1, Relaxed);
        if let Err(error) = self.opener.open(socket, peer.ip()).await
            && matches!(error.kind(), ErrorKind::QuotaExceeded | ErrorKind::InvalidData)
        {
            tracing::debug!(%peer, "refused a connection: {error}");
            self.refused.fetch_add(1, Relaxed);
            self.limited.fetch_add((error.kind() == ErrorKind::QuotaExceeded).into(), Relaxed);
        }
    }
}

/// There is one for each worker, so that logins can use whatever CPU the workers leave on every core.
fn start_threads(threads: usize) -> io::Result<&'static Runtime> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .max_blocking_threads(threads + 1)
        .thread_name("listener")
        .on_thread_start(zonedb_storage::threads::use_spare_time)
        .on_thread_unpark(crate::switches::halt_if_frozen)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)))
}

fn start_tls(args: &Args, ticket_secret: tls::TicketSecret) -> Result<Option<Arc<ServerConfig>>> {
    let Some((chain, key)) = args.tls_files()? else { return Ok(None) };
    let (certificate, reloading) = Certificate::load(chain, key, signal(SignalKind::hangup())?)?;
    tokio::spawn(reloading);
    tls::config(certificate, ticket_secret).map(Some)
}

/// Clients must not take the files that are needed to reach other servers, and to answer `/health`.
fn fit_to_open_files(connections: usize) -> usize {
    use nix::sys::resource::{Resource, getrlimit};
    let limit = getrlimit(Resource::RLIMIT_NOFILE).ok();
    let files = limit.and_then(|(soft, _)| usize::try_from(soft).ok()).unwrap_or(usize::MAX);
    let room = files.saturating_sub(FILES_SET_ASIDE).max(files / 2);
    if room < connections {
        tracing::info!("the limit on open files, `ulimit -n`, leaves room for only {room} clients");
    }
    room.min(connections)
}
