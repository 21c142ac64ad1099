//! Requests between the machines of a run, over plain TCP with a thread for each connection.
//!
//! A request carries only the run's own data: progress, clock readings, what bots recorded, and results.
//! Each message starts with the run's fingerprint, so a machine with other settings is turned away.

use super::coordinator::Heartbeat;
use crate::cluster::listen_ip;
use crate::measure::Outcome;
use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::{Key, codec};

const CONNECT_LIMIT: Duration = Duration::from_secs(5);

/// A digest of the workload, the options, the list of hosts and the secret.
pub type Fingerprint = [u8; 32];

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// To the coordinator, which replies with its clock and the `Board`.
    Heartbeat(Heartbeat),
    /// To the coordinator, which replies with an `Option<Certificate>`.
    Certificate,
    /// To the coordinator, which replies with every `Injury` once the run is over.
    Injuries,
    /// To the coordinator: this machine's result.
    HandIn(usize, Box<Outcome>),
    /// To a part, which replies with the records of the bots that it played and that this part checks or times.
    Records { part: usize },
    /// To a part, which replies with an `Option<Sending>` for each of these calls of the bots that it checks.
    Sendings { batch: usize, calls: Vec<(Key, u64)> },
}

/// The other machine has another fingerprint.
#[derive(Debug)]
pub struct Mismatch;

impl std::fmt::Display for Mismatch {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("it has another workload, other options, another list of hosts or another secret")
    }
}

/// The asking end of a connection.
pub struct Connection {
    socket: TcpStream,
    fingerprint: Fingerprint,
}

impl Connection {
    /// A reply that makes no progress for `patience` is an error.
    pub fn open(address: &(String, u16), fingerprint: Fingerprint, patience: Duration) -> Result<Self> {
        let resolved = address.to_socket_addrs()?.next().context("it has no address")?;
        let socket = TcpStream::connect_timeout(&resolved, CONNECT_LIMIT)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(patience))?;
        socket.set_write_timeout(Some(patience))?;
        Ok(Self { socket, fingerprint })
    }

    pub fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T> {
        Ok(codec::decode(&self.ask_bytes(request)?)?)
    }

    pub fn ask_bytes(&mut self, request: &Request) -> Result<Vec<u8>> {
        send(&mut self.socket, &self.fingerprint, &codec::encode(request))?;
        receive(&mut self.socket, &self.fingerprint)?.context(Mismatch)
    }
}

/// Answers requests until the process ends. `answer` may wait, and returns the encoded reply.
pub fn serve(
    (hostname, port): &(String, u16),
    fingerprint: Fingerprint,
    answer: impl Fn(Request) -> Result<Vec<u8>> + Send + Sync + 'static,
) -> Result<()> {
    let listener = TcpListener::bind((listen_ip(hostname), *port));
    let (listener, answer) =
        (listener.with_context(|| format!("listening on port {port}"))?, Arc::new(answer));
    let converse = move |mut socket: TcpStream| -> Result<()> {
        socket.set_nodelay(true)?;
        loop {
            let Some(request) = receive(&mut socket, &fingerprint)? else {
                send(&mut socket, &Fingerprint::default(), &[])?;
                // Closing with bytes unread would reset the connection, and might lose that reply.
                return Ok(io::copy(&mut socket, &mut io::sink()).map(drop)?);
            };
            let reply = answer(codec::decode(&request)?);
            let reply = reply.inspect_err(|error| eprintln!("could not answer a request: {error:#}"))?;
            send(&mut socket, &fingerprint, &reply)?;
        }
    };
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let converse = converse.clone();
            std::thread::spawn(move || converse(socket));
        }
    });
    Ok(())
}

/// The header goes in one packet with the start of the body, which keeps a heartbeat's round trip short.
fn send(socket: &mut TcpStream, fingerprint: &Fingerprint, body: &[u8]) -> io::Result<()> {
    let (start, rest) = body.split_at(body.len().min(16 * 1024));
    socket.write_all(&[fingerprint, &(body.len() as u64).to_le_bytes()[..], start].concat())?;
    socket.write_all(rest)
}

/// `None` if the message has another fingerprint.
fn receive(socket: &mut TcpStream, fingerprint: &Fingerprint) -> io::Result<Option<Vec<u8>>> {
    let (mut theirs, mut length) = (Fingerprint::default(), [0; 8]);
    socket.read_exact(&mut theirs)?;
    socket.read_exact(&mut length)?;
    if theirs != *fingerprint {
        return Ok(None);
    }
    let mut body = vec![0; u64::from_le_bytes(length) as usize];
    socket.read_exact(&mut body).map(|()| Some(body))
}
