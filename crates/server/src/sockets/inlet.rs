//! How an open WebSocket gets from the listener's threads to a worker thread.

use super::Transport;
use super::sources::Source;
use mio::{Poll, Token, Waker};
use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use zonedb_protocol::Subprotocol;

/// Never the id of a connection.
const WAKER: Token = Token(usize::MAX);

/// One worker thread's supply of connections. Send it to that thread, and give it to `Sockets::new`.
pub struct Inlet {
    pub(super) poll: Poll,
    pub(super) arrivals: mpsc::Receiver<(Arrival, Load)>,
    /// This worker's share of `--connections`.
    pub(super) connections_max: usize,
    /// See [`Worker::set_handshakes`].
    pub(super) handshakes: Arc<AtomicUsize>,
}

/// A connection whose request for a WebSocket has been granted.
pub struct Arrival {
    pub transport: Transport,
    pub address: IpAddr,
    pub subprotocol: Subprotocol,
    /// The HTTP response, which the worker sends.
    pub response: String,
    /// What the client sent behind its request.
    pub early_bytes: Vec<u8>,
}

/// The listener's end of an `Inlet`.
pub struct Worker {
    arrivals: mpsc::Sender<(Arrival, Load)>,
    waker: Waker,
    handshakes: Arc<AtomicUsize>,
    connections: Arc<AtomicUsize>,
}

/// Counts a connection towards its worker's load and its address's limit, until it is dropped.
pub struct Load {
    connections: Arc<AtomicUsize>,
    _source: Source,
}

impl Drop for Load {
    fn drop(&mut self) {
        self.connections.fetch_sub(1, Relaxed);
    }
}

pub fn pair(connections_max: usize) -> io::Result<(Worker, Inlet)> {
    let (poll, (sender, arrivals)) = (Poll::new()?, mpsc::channel());
    let waker = Waker::new(poll.registry(), WAKER)?;
    let handshakes = Arc::<AtomicUsize>::default();
    Ok((
        Worker { arrivals: sender, waker, handshakes: handshakes.clone(), connections: Arc::default() },
        Inlet { poll, arrivals, connections_max, handshakes },
    ))
}

impl Worker {
    pub fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    /// Tells the worker how many handshakes are unfinished, for each thread.
    pub fn set_handshakes(&self, count: usize) {
        self.handshakes.store(count, Relaxed);
    }

    /// The connection is closed if the worker has stopped.
    pub fn hand_over(&self, arrival: Arrival, source: Source) {
        self.connections.fetch_add(1, Relaxed);
        let load = Load { connections: self.connections.clone(), _source: source };
        if self.arrivals.send((arrival, load)).is_ok() {
            _ = self.waker.wake();
        }
    }
}
