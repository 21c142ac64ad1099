//! Measures what one worker thread pays for a frame that it writes and for a call that it reads.
//!
//!     cargo run --release -p zonedb-server --example sockets -- --tls
//!
//! The worker sends each socket a message on every tick, and each client sends one on every eighth. The
//! clients run on threads of their own and discard what comes without decrypting it. `journal/tls-cost.md`
//! has results. With `--busy` and `--handshakes`, it shows how handshakes and frames share one core.

use anyhow::Result;
use clap::Parser;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, Stream, client::Resumption};
use zonedb_gateway::ConnectionId;
use zonedb_model::{Frontier, SessionId, codec};
use zonedb_protocol::websocket::{Opcode, put_frame};
use zonedb_protocol::{ClientMessage, Error, ErrorCode, Hello, ServerMessage, SubscriptionId, binary};
use zonedb_server::clock::{Clock, thread_time};
use zonedb_server::sockets::{self, Input, Listener, Sockets};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TICK: Duration = Duration::from_micros(62_500);
/// A tick is worked through in this many turns, evenly spaced.
const TURNS: u32 = 50;
const TICKS_A_CALL: u32 = 8;

#[derive(Parser, Clone)]
struct Options {
    #[arg(long)]
    tls: bool,
    #[arg(long, default_value_t = 5000)]
    sockets: usize,
    /// The size of each message to a client.
    #[arg(long, default_value_t = 200)]
    bytes: usize,
    #[arg(long, default_value_t = 64)]
    ticks: u32,
    /// Pin the worker and the listener to this core.
    #[arg(long)]
    core: Option<usize>,
    /// The share of each turn for which the worker uses its core, at least.
    #[arg(long, default_value_t = 0.0)]
    busy: f64,
    /// How many other clients make full TLS handshakes meanwhile, one after another.
    #[arg(long, default_value_t = 0)]
    handshakes: usize,
}

#[derive(Parser)]
struct Server {
    #[command(flatten)]
    sockets: sockets::Args,
}

struct Client {
    socket: TcpStream,
    tls: Option<ClientConnection>,
}

impl Client {
    fn connect(address: SocketAddr, tls: Option<&Arc<ClientConfig>>) -> Result<Self> {
        let tls = tls.map(|config| ClientConnection::new(config.clone(), address.ip().into())).transpose()?;
        let mut client = Self { socket: TcpStream::connect(address)?, tls };
        client.socket.set_nodelay(true)?;
        let headers = "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a";
        let protocol = binary::SUBPROTOCOL;
        client.write(
            format!("GET / HTTP/1.1\r\n{headers}\r\nSec-WebSocket-Protocol: {protocol}\r\n\r\n").as_bytes(),
        )?;
        Ok(client)
    }

    fn send(&mut self, message: &ClientMessage) -> Result<()> {
        let mut bytes = Vec::new();
        put_frame(Opcode::Binary, Some([1, 2, 3, 4]), &codec::encode(message), &mut bytes);
        self.write(&bytes)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        match &mut self.tls {
            Some(tls) => Ok(Stream::new(tls, &mut self.socket).write_all(bytes)?),
            None => Ok(self.socket.write_all(bytes)?),
        }
    }
}

fn play(address: SocketAddr, tls: Option<Arc<ClientConfig>>, count: usize) -> Result<()> {
    let (floors, answered) = (Frontier::default(), Frontier::default());
    #[rustfmt::skip]
    let hello = ClientMessage::Hello(Box::new(Hello {
        credential: String::new(), session: SessionId(1), connection: 1, redirected: false, known: None, floors, answered, token: None, features: Default::default() }));
    let mut clients = Vec::new();
    for _ in 0..count {
        let client = clients.push_mut(Client::connect(address, tls.as_ref())?);
        client.send(&hello)?;
        client.socket.set_nonblocking(true)?;
    }
    let mut buffer = vec![0; 1 << 18];
    for tick in 0.. {
        let start = Instant::now();
        for (client, index) in clients.iter_mut().zip(0..) {
            _ = client.socket.read(&mut buffer);
            if (tick + index) % TICKS_A_CALL == 0 {
                client.send(&ClientMessage::Unsubscribe(SubscriptionId(1)))?;
            }
        }
        thread::sleep(TICK.saturating_sub(start.elapsed()));
    }
    Ok(())
}

fn main() -> Result<()> {
    let options = Options::parse();
    let folder = tempfile::tempdir()?;
    let signing_key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let cert = rcgen::CertificateParams::new(["127.0.0.1".to_owned()])?.self_signed(&signing_key)?;
    let identity = rcgen::CertifiedKey { cert, signing_key };
    let file = folder.path().join("identity.pem").display().to_string();
    std::fs::write(&file, [identity.cert.pem(), identity.signing_key.serialize_pem()].concat())?;
    let flags = ["sockets", "--listen", "127.0.0.1:0", "--tls-cert", &file, "--tls-key", &file];
    let args = Server::parse_from(&flags[..if options.tls { 7 } else { 3 }]).sockets;
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let config = ClientConfig::builder_with_provider(sockets::crypto_provider());
    let mut config =
        config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    config.resumption = Resumption::disabled();
    let tls = options.tls.then(|| Arc::new(config));

    let (started, address) = std::sync::mpsc::channel();
    let (handshakes, worker_options) = (Arc::new(AtomicU64::new(0)), options.clone());
    let counted = handshakes.clone();
    let worker = thread::spawn(move || {
        if let Some(core) = worker_options.core {
            let mut cores = CpuSet::new();
            cores.set(core)?;
            sched_setaffinity(Pid::from_raw(0), &cores)?;
        }
        let (listener, mut inlets) = Listener::start(args, 1, || b"secret".into(), |_| axum::Router::new())?;
        started.send(listener.address())?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _entered = runtime.enter();
        work(Sockets::new(inlets.remove(0))?, &worker_options, &counted)
    });
    let address = address.recv()?;
    for _ in 0..2 {
        let tls = tls.clone();
        thread::spawn(move || play(address, tls, options.sockets / 2));
    }
    for _ in 0..options.handshakes {
        let (tls, handshakes) = (tls.clone(), handshakes.clone());
        thread::spawn(move || {
            while Client::connect(address, tls.as_ref()).is_ok() {
                handshakes.fetch_add(1, Relaxed);
            }
        });
    }
    worker.join().expect("the worker does not panic")
}

/// Returns how many messages were read. Connections that have said hello are added to `ids`.
fn read(sockets: &mut Sockets, clock: Clock, ids: &mut Vec<ConnectionId>) -> Result<u32> {
    let mut messages = 0;
    loop {
        sockets.read(clock.now(), clock.wall())?;
        while let Some(input) = sockets.next_input() {
            match input {
                Input::Hello(id, ..) => ids.push(id),
                Input::Message(..) => messages += 1,
                _ => {}
            }
        }
        if !sockets.has_work() {
            return Ok(messages);
        }
    }
}

fn work(mut sockets: Sockets, options: &Options, handshakes: &AtomicU64) -> Result<()> {
    let (clock, mut ids) = (Clock::start(), Vec::new());
    while ids.len() < options.sockets / 2 * 2 {
        read(&mut sockets, clock, &mut ids)?;
        sockets.flush();
        thread::sleep(Duration::from_millis(1));
    }
    let message = ServerMessage::Goodbye(Error::new(ErrorCode::Idle, "x".repeat(options.bytes)));
    let user_micros = || getrusage(UsageWho::RUSAGE_THREAD).map(|usage| usage.user_time().num_microseconds());
    let (mut writing, mut reading, mut calls, mut delays) = (Duration::ZERO, Duration::ZERO, 0, Vec::new());
    let (start, user_before, handshakes_before) = (Instant::now(), user_micros()?, handshakes.load(Relaxed));
    let (turns, mut due) = (ids.chunks(ids.len().div_ceil(TURNS as usize)).cycle(), start);
    for turn in turns.take((options.ticks * TURNS) as usize) {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        delays.push(due.elapsed());
        // A worker that has fallen behind lengthens its tick, as a real one does.
        due = Instant::now() + TICK / TURNS;
        let before = thread_time();
        calls += read(&mut sockets, clock, &mut Vec::new())?;
        let between = thread_time();
        turn.iter().for_each(|&id| sockets.prefetch(id));
        turn.iter().for_each(|&id| sockets.tell(id, &message));
        while sockets.frame_backlog() > 0 {
            sockets.flush();
        }
        sockets.flush();
        (reading, writing) = (reading + (between - before), writing + (thread_time() - between));
        while thread_time() - before < (TICK / TURNS).mul_f64(options.busy) {}
    }
    let frames = f64::from(options.ticks) * ids.len() as f64;
    delays.sort_unstable();
    println!(
        "write {:.2} µs, read {:.2} µs, user space {:.2} µs a frame; tick {:.1?}, turns late by p50 {:.1?}, p99 {:.1?}; {:.0} handshakes/s",
        writing.as_secs_f64() * 1e6 / frames,
        reading.as_secs_f64() * 1e6 / f64::from(calls),
        (user_micros()? - user_before) as f64 / frames,
        start.elapsed() / options.ticks,
        delays[delays.len() / 2],
        delays[delays.len() * 99 / 100],
        (handshakes.load(Relaxed) - handshakes_before) as f64 / start.elapsed().as_secs_f64(),
    );
    Ok(())
}
