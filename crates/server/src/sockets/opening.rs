//! One connection's way from a TCP accept to a worker thread, or to the answer to its HTTP request.

use super::forwarding::{Proxies, Visitor};
use super::http::{self, Stream};
use super::inlet::{Arrival, Worker};
use super::request::{self, Origins, Request};
use super::roster::Roster;
use super::sources::{Network, Source, Sources};
use super::transport::Transport;
use super::{PATIENCE, proxy};
use axum::Router;
use futures_util::FutureExt;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::ServerConfig;

/// Handshakes in progress may have the places that WebSockets leave free, within these bounds. The upper one
/// lets all of a process's clients come back at once, and the lower one fits in the files set aside.
const HANDSHAKES_MIN: usize = 256;
const HANDSHAKES_MAX: usize = 16_384;
/// So many WebSockets beyond the limit may wait for their workers, which may make room for them by closing strangers'.
const ARRIVALS_BEYOND_MAX: usize = 64;
/// Plain HTTP requests in progress. Each holds a socket, and perhaps a file.
const REQUESTS_MAX: usize = 256;
/// Longer than a gateway's 10 s for a call and then 30 s for its exchange, so that a call over HTTP is told *unknown*.
const REQUEST_LIMIT: Duration = Duration::from_secs(45);
const BYTES_A_READ: usize = 2048;

/// What all connections that are not yet WebSockets share.
pub struct Opener {
    pub proxy_protocol: bool,
    pub proxies: Proxies,
    pub tls: Option<Arc<ServerConfig>>,
    pub origins: Origins,
    pub router: Router,
    pub sources: Sources,
    pub handshakes: Roster,
    pub requests: Roster,
    pub workers: Vec<Worker>,
    pub connections_max: usize,
}

impl Opener {
    /// Returns once the connection is a worker's, or is closed. An error of the kind `QuotaExceeded` means that a
    /// limit closed it, and `InvalidData` that it broke a protocol.
    ///
    /// A trusted proxy's request is always answered. A proxy takes silence for this process's failure, and would then keep
    /// all its clients away for the sake of one.
    pub async fn open(&self, mut socket: TcpStream, mut address: IpAddr) -> io::Result<()> {
        if self.proxy_protocol {
            if !self.proxies.may_send_header(address.to_canonical()) {
                static WARNING: std::sync::Once = std::sync::Once::new();
                WARNING.call_once(
                    || tracing::warn!(%address, "a PROXY header is taken only from a --trusted-proxy"),
                );
                return Err(io::Error::new(ErrorKind::InvalidData, "it is no --trusted-proxy"));
            }
            address = self.as_handshake(address, proxy::read_header(&mut socket)).await?.unwrap_or(address);
        }
        let peer = address.to_canonical();
        let mut source = self.admit(peer)?;
        let handshake = async {
            socket.readable().await?;
            source.start().await;
            source.in_turns(self.read_request(socket, peer)).await
        };
        let (mut stream, mut bytes, (request, visitor)) = self.as_handshake(peer, handshake).await?;
        let address = visitor.address;
        if address != peer {
            let Ok(own) = self.admit(address) else {
                let response =
                    request::refusal("429 Too Many Requests", "too many connections from this address");
                self.refuse(stream, address, &source, &response).await;
                return Err(ErrorKind::QuotaExceeded.into());
            };
            source = own;
        }
        match request {
            // A worker that is late takes no arrivals, and each of those holds a file.
            Request::WebSocket { .. } if self.connections() >= self.connections_max + ARRIVALS_BEYOND_MAX => {
                let response =
                    request::refusal("503 Service Unavailable", "this server has too many connections");
                self.refuse(stream, address, &source, &response).await;
                Err(ErrorKind::QuotaExceeded.into())
            }
            Request::WebSocket { response, subprotocol, length } => {
                let (transport, early_bytes) = (stream.into_transport(), bytes.split_off(length));
                self.hand_over(Arrival { transport, address, subprotocol, response, early_bytes }, source);
                Ok(())
            }
            Request::Http => {
                let served = source.in_turns(http::serve(self.router.clone(), visitor, &mut stream, bytes));
                let place = self.requests.enter(Network::of(address), REQUESTS_MAX);
                let outcome = timeout(REQUEST_LIMIT, place.hold(served)).await;
                if outcome != Ok(Some(())) && self.proxies.has(peer) && !stream.has_written() {
                    // A call may have run by now, and only this status says so.
                    let response =
                        request::refusal("504 Gateway Timeout", "the request was given up, and may have run");
                    self.refuse(stream, address, &source, &response).await;
                }
                Ok(outcome?.ok_or(ErrorKind::QuotaExceeded)?)
            }
            Request::Refused { response } => {
                self.refuse(stream, address, &source, &response).await;
                Err(io::Error::new(ErrorKind::InvalidData, "its HTTP request was refused"))
            }
        }
    }

    /// The response fits the socket's empty buffer, so it is sent before this can lose its place. The socket is then read to
    /// its end, because closing it with bytes unread could destroy the response on its way.
    async fn refuse(&self, mut stream: Stream, address: IpAddr, source: &Source, response: &str) {
        _ = async { stream.write_all(response.as_bytes()).await.and(stream.shutdown().await) }.now_or_never();
        let rest = async {
            stream.flush().await?;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        _ = self.as_handshake(address, source.in_turns(rest)).await;
    }

    /// The WebSockets that the workers have, or have been handed.
    fn connections(&self) -> usize {
        self.workers.iter().map(Worker::connections).sum()
    }

    fn admit(&self, address: IpAddr) -> io::Result<Source> {
        let admit = if self.proxies.has(address) { Sources::admit_proxy } else { Sources::admit };
        Ok(admit(&self.sources, Instant::now(), Network::of(address)).ok_or(ErrorKind::QuotaExceeded)?)
    }

    /// Runs `work` within the bounds on the number of handshakes and on their time.
    async fn as_handshake<T>(
        &self,
        address: IpAddr,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let free = self.connections_max.saturating_sub(self.connections());
        let place = self.handshakes.enter(Network::of(address), free.clamp(HANDSHAKES_MIN, HANDSHAKES_MAX));
        timeout(PATIENCE, place.hold(work)).await?.ok_or(ErrorKind::QuotaExceeded)?
    }

    async fn read_request(
        &self,
        socket: TcpStream,
        peer: IpAddr,
    ) -> io::Result<(Stream, Vec<u8>, (Request, Visitor))> {
        // When handshakes queue up, clients give up and dial again. Work for those would keep the queue long.
        let has_left =
            self.tls.is_some() && socket.ready(tokio::io::Interest::READABLE).await?.is_read_closed();
        if has_left {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let socket = mio::net::TcpStream::from_std(socket.into_std()?);
        let (mut stream, mut bytes) = (Stream::new(Transport::new(socket, self.tls.as_ref())?)?, Vec::new());
        loop {
            bytes.reserve(BYTES_A_READ);
            if stream.read_buf(&mut bytes).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if let Some(request) = request::parse(&bytes, &self.origins, &self.proxies, peer) {
                return Ok((stream, bytes, request));
            }
        }
    }

    fn hand_over(&self, arrival: Arrival, source: Source) {
        let worker =
            self.workers.iter().min_by_key(|worker| worker.connections()).expect("there is a worker");
        worker.set_handshakes(self.handshakes.taken() / self.workers.len());
        worker.hand_over(arrival, source);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sockets::sources::Limits;
    use std::io::{Read, Write};

    fn opener(router: Router, proxies: &[&str], limits: Limits) -> Opener {
        Opener {
            proxy_protocol: false,
            proxies: Proxies(
                proxies.iter().map(|it| crate::sockets::forwarding::network(it).unwrap()).collect(),
            ),
            tls: None,
            origins: Origins::new(Vec::new(), ([127, 0, 0, 1], 1).into(), "ws://127.0.0.1:1"),
            router,
            sources: Sources::new(limits, 1),
            handshakes: Roster::default(),
            requests: Roster::default(),
            workers: Vec::new(),
            connections_max: 1,
        }
    }

    /// Sends a request for the client at 203.0.113.7 after `prefix`, and returns the response's status, if there is one.
    async fn status(opener: &Opener, prefix: &str) -> Option<u16> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let request =
            format!("{prefix}GET / HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 203.0.113.7\r\n\r\n");
        client.write_all(request.as_bytes()).await.unwrap();
        let (socket, peer) = listener.accept().await.unwrap();
        let response = async move {
            let mut response = String::new();
            client.read_to_string(&mut response).await.ok()?;
            response.split(' ').nth(1)?.parse().ok()
        };
        tokio::join!(opener.open(socket, peer.ip()), response).1
    }

    /// The bug sockets-5. The first request never ends, so the second is one too many for its address.
    #[tokio::test]
    async fn a_trusted_proxy_is_answered_when_its_client_meets_a_limit() {
        let (has_begun, mut begun) = tokio::sync::mpsc::unbounded_channel();
        let router = Router::new().fallback(async move || {
            has_begun.send(()).unwrap();
            std::future::pending::<()>().await
        });
        let opener =
            opener(router, &["127.0.0.1"], Limits { connections: Some(1), connections_a_second: None });
        let second = async {
            begun.recv().await;
            let status = status(&opener, "").await;
            opener.requests.evict_one();
            status
        };
        assert_eq!(tokio::join!(status(&opener, ""), second), (Some(504), Some(429)));
    }

    /// The bug brink-8. The worker takes none of them.
    #[tokio::test]
    async fn websockets_do_not_pile_up_before_a_late_worker() {
        let (worker, _inlet) = crate::sockets::inlet::pair(1).unwrap();
        let opener = Opener { workers: vec![worker], ..opener(Router::new(), &[], Limits::default()) };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let request = format!(
            "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\
             Sec-WebSocket-Protocol: {}\r\n\r\n",
            zonedb_protocol::Subprotocol::BINARY.name
        );
        for count in 0..2 * ARRIVALS_BEYOND_MAX {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            client.write_all(request.as_bytes()).await.unwrap();
            client.shutdown().await.unwrap();
            let (socket, peer) = listener.accept().await.unwrap();
            let is_taken = opener.open(socket, peer.ip()).await.is_ok();
            assert_eq!(is_taken, count <= ARRIVALS_BEYOND_MAX, "after {count}");
        }
    }

    /// The bug latch-8.
    #[tokio::test]
    async fn a_trusted_proxy_gets_a_final_status_after_an_interim_one() {
        let router = Router::new().fallback(async |_: axum::body::Bytes| ());
        let opener = opener(router, &["127.0.0.1"], Limits::default());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let head = "POST / HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 203.0.113.7\r\n\
                    Expect: 100-continue\r\nContent-Length: 9\r\n\r\n";
        client.write_all(head.as_bytes()).await.unwrap();
        let (socket, peer) = listener.accept().await.unwrap();
        let response = async {
            let (mut interim, mut rest) = ([0; 25], String::new());
            client.read_exact(&mut interim).await.unwrap();
            assert!(interim.starts_with(b"HTTP/1.1 100"));
            opener.requests.evict_one();
            client.read_to_string(&mut rest).await.unwrap();
            drop(client);
            rest
        };
        let response = tokio::join!(opener.open(socket, peer.ip()), response).1;
        assert!(response.starts_with("HTTP/1.1 504"), "{response:?}");
    }

    /// The bug k-open-port.
    #[tokio::test]
    async fn a_proxy_header_is_taken_only_from_a_trusted_proxy() {
        for (proxies, expected) in
            [(&["127.0.0.1"][..], Some(404)), (&[], Some(404)), (&["10.0.0.0/8"], None)]
        {
            let opener = Opener { proxy_protocol: true, ..opener(Router::new(), proxies, Limits::default()) };
            assert_eq!(
                status(&opener, "PROXY TCP4 203.0.113.7 127.0.0.1 1 2\r\n").await,
                expected,
                "{proxies:?}"
            );
        }
    }

    /// The gateway answers *unknown* at its first upkeep after an exchange has taken 30 s.
    #[tokio::test(start_paused = true)]
    async fn a_request_outlasts_the_wait_for_an_exchange() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        // The clock stands still while a blocking task runs, and this one ends when the request has been read.
        let (is_read, reading) = std::sync::mpsc::channel();
        tokio::task::spawn_blocking(move || reading.recv());
        let answer = async move || {
            is_read.send(()).unwrap();
            tokio::time::sleep(Duration::from_secs(41)).await;
            axum::http::StatusCode::GATEWAY_TIMEOUT
        };
        let opener = opener(Router::new().fallback(answer), &[], Limits::default());
        let (mut client, mut response) = (std::net::TcpStream::connect(address).unwrap(), String::new());
        client.write_all(b"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n").unwrap();
        opener.open(listener.accept().await.unwrap().0, address.ip()).await.unwrap();
        client.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 504"), "{response}");
    }
}
