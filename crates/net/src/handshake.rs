//! How two ends of a new connection prove who they are.
//!
//! ```text
//! dialler ── Hello ──────────────▶ node
//!         ◀─ Hello, Versions ─────
//!         ── Versions, proof ────▶
//!         ◀─ proof, or a refusal ─
//! ```
//!
//! A proof is an HMAC of all those notes, its sender's side and the TLS session, so it cannot be replayed,
//! reflected or relayed. Its key is the admin token if the dialler is an operator, and otherwise the
//! cluster's secret. The dialler goes first, so that a stranger is given nothing to guess against.
//!
//! While a secret is rotated, the dialler sends a proof for each one that it holds, and the node answers for those that
//! it holds too.
//!
//! Each end compares the versions only once it has the other's proof, since a server stops on hearing that it is too old.

use crate::link::Stream;
use crate::tls::{self, Binding};
use crate::{Config, Secret, random};
use ring::digest::SHA256_OUTPUT_LEN;
use ring::hmac;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::timeout;
use zonedb_format::Peer;
use zonedb_format::handshake::{Hello, Refusal, Versions};
use zonedb_format::versions::{ClusterVersion, HANDSHAKE, Release};
use zonedb_model::{HistoryId, codec};

const CONNECT_WITHIN: Duration = Duration::from_secs(2);
/// If a name has several addresses, each has this head start over the next.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(100);
const GREET_WITHIN: Duration = Duration::from_secs(5);
/// Not `tls::FIRST_BYTE`.
const NOTE_MARK: u8 = b'z';

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A node is often among its own seeds.
    #[error("the address is this node's own")]
    Myself,
}

impl Failure {
    /// Whether a dial that failed in this way found no process. A proxy, or a process that is just ending, takes the
    /// connection and closes it.
    pub fn shows_absence(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, NotConnected, UnexpectedEof};
        let Self::Io(error) = self else { return false };
        matches!(
            error.kind(),
            ConnectionRefused | ConnectionReset | NotConnected | BrokenPipe | UnexpectedEof
        )
    }
}

pub(crate) struct Greeted {
    pub stream: Stream,
    pub peer: Peer,
    pub history: Option<HistoryId>,
    pub proved: Proved,
    pub versions: Versions,
}

/// The secrets that a peer has shown that it knows.
#[derive(Default)]
pub(crate) struct Proved {
    /// The kind of secret, or `None` while the peer has proved nothing.
    kind: Option<Secret>,
    secrets: Vec<String>,
}

impl Proved {
    /// Whether none of them is among those in force any more.
    pub fn is_revoked(&self) -> bool {
        self.kind.as_ref().is_some_and(|kind| !kind.current().iter().any(|it| self.secrets.contains(it)))
    }
}

#[derive(Clone)]
pub(crate) struct Identity {
    pub config: Arc<Config>,
    /// Known once there is a map.
    pub history: Option<HistoryId>,
    pub versions: Versions,
    /// Drawn at random at each start.
    pub process: u64,
    /// `config.me`, unless this is a node that does not hold its id yet.
    pub dials_as: Peer,
}

#[derive(Clone, Copy, Serialize)]
enum Side {
    Dialler,
    Node,
}

struct Transcript<'a> {
    dialler: &'a Hello,
    node: &'a Hello,
    /// The dialler's and the node's. A release with another handshake sends none.
    versions: Option<[Versions; 2]>,
    binding: Binding,
    config: &'a Config,
}

impl Transcript<'_> {
    fn secret(&self) -> (&Secret, Refusal) {
        match self.dialler.peer {
            Peer::Operator(_) => (&self.config.admin_token, Refusal::AdminToken),
            Peer::Edge(id) if id.is_in_gateway() => (&self.config.edge_links.gateway_secret, Refusal::Secret),
            Peer::Edge(_) => (&self.config.cluster_secret, Refusal::EdgeSecret),
            _ => (&self.config.cluster_secret, Refusal::Secret),
        }
    }

    fn text(&self, side: Side) -> Vec<u8> {
        let mut text = codec::encode(&("zonedb handshake", side, self.dialler, self.node, self.binding));
        self.versions.iter().for_each(|versions| codec::append(versions, &mut text));
        text
    }

    /// One tag after another, for each of `secrets`.
    fn prove(&self, side: Side, secrets: &[String]) -> Vec<u8> {
        let text = self.text(side);
        secrets.iter().flat_map(|secret| hmac::sign(&key(secret), &text).as_ref().to_vec()).collect()
    }

    /// Both ends judge alike, and the proof first.
    fn judge(&self, side: Side, proof: &[u8]) -> Result<Proved, Refusal> {
        let ((held, wrong), text) = (self.secret(), self.text(side));
        let mut secrets = held.current();
        secrets.retain(|secret| {
            proof.chunks(SHA256_OUTPUT_LEN).any(|tag| hmac::verify(&key(secret), &text, tag).is_ok())
        });
        let (dialler, node) = (self.dialler, self.node);
        if secrets.is_empty() {
            Err(wrong)
        } else if dialler.version != node.version {
            Err(Refusal::Version)
        } else if dialler.history.zip(node.history).is_some_and(|(one, other)| one != other) {
            Err(Refusal::OtherCluster)
        } else if dialler.peer == node.peer {
            Err(Refusal::SameId)
        } else {
            Ok(Proved { kind: Some(held.clone()), secrets })
        }
    }
}

fn key(secret: &str) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())
}

/// Whether another process with the node id `config.me` answers at `address`.
pub async fn has_namesake_at(config: Config, address: &str) -> bool {
    let me = config.me;
    matches!(Identity::new(config).dial(address.to_owned(), me).await, Err(Failure::Refused(Refusal::SameId)))
}

/// Whether the node at `address` would have a process with this configuration, which knows this of its cluster. `None` if no
/// node answers there.
pub async fn ask_admission(
    config: Config,
    cluster: Option<(HistoryId, ClusterVersion)>,
    address: String,
) -> Option<Result<(), Refusal>> {
    let mut identity = Identity::new(config);
    (identity.history, identity.versions.cluster) = cluster.unzip();
    let ours = identity.versions;
    match identity.dial(address, Peer::Seed(0)).await {
        Ok(greeted) => Some(ours.admit(greeted.versions)),
        Err(Failure::Refused(refusal)) => Some(Err(refusal)),
        Err(Failure::Io(_) | Failure::Myself) => None,
    }
}

impl Identity {
    pub fn new(config: Config) -> Self {
        let versions = Versions { release: Release::running(), cluster: None };
        Self { dials_as: config.me, config: config.into(), history: None, versions, process: random() }
    }

    /// `wanted` is the node that should answer, or a seed if any may.
    pub async fn dial(self, address: String, wanted: Peer) -> Result<Greeted, Failure> {
        // The resolver has its own time limits, and a look-up that was given up would still hold a thread.
        let addresses = Vec::from_iter(lookup_host(address).await?);
        self.dial_any(addresses, wanted).await
    }

    /// Races whole handshakes, since a frozen process, or another node, accepts a connection too.
    async fn dial_any(self, addresses: Vec<SocketAddr>, wanted: Peer) -> Result<Greeted, Failure> {
        let (mut addresses, mut attempts, mut failures) = (addresses.into_iter(), JoinSet::new(), Vec::new());
        loop {
            if let Some(address) = addresses.next() {
                attempts.spawn(self.clone().dial_one(address, wanted));
            }
            match timeout(NEXT_ADDRESS_AFTER, attempts.join_next()).await {
                Ok(Some(Ok(Ok(greeted)))) => return Ok(greeted),
                Ok(Some(Ok(Err(failure)))) => failures.push(failure),
                Ok(Some(Err(error))) => failures.push(io::Error::from(error).into()),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        let weight = |failure: &Failure| (matches!(failure, Failure::Refused(_)), !failure.shows_absence());
        Err(failures
            .into_iter()
            .max_by_key(weight)
            .unwrap_or_else(|| io::Error::other("the name has no address").into()))
    }

    async fn dial_one(self, address: SocketAddr, wanted: Peer) -> Result<Greeted, Failure> {
        let socket =
            timeout(CONNECT_WITHIN, TcpStream::connect(address)).await.map_err(io::Error::from)??;
        timeout(GREET_WITHIN, self.introduce(socket, wanted)).await.map_err(io::Error::from)?
    }

    pub async fn accept(self, socket: TcpStream) -> Result<Greeted, Failure> {
        timeout(GREET_WITHIN, self.admit(socket)).await.map_err(io::Error::from)?
    }

    async fn introduce(&self, socket: TcpStream, wanted: Peer) -> Result<Greeted, Failure> {
        socket.set_nodelay(true)?;
        let encrypt = self.config.encryption.covers(socket.peer_addr()?.ip());
        let (mut stream, binding) = if encrypt { tls::connect(socket).await? } else { plain(socket) };
        let dialler = Hello { peer: self.dials_as, ..self.hello() };
        write_note(&mut stream, &dialler).await?;
        let node: Hello = read_note(&mut stream).await?;
        match (dialler.peer, node.peer, wanted) {
            _ if node.process == self.process => return Err(Failure::Myself),
            (Peer::Edge(_), Peer::Gateway(_), _) => {}
            (Peer::Edge(_), ..) | (_, Peer::Gateway(_), _) => return Err(Refusal::WrongPort.into()),
            (_, Peer::Node(id), Peer::Node(wanted)) if wanted != id => {
                return Err(Refusal::OtherNode(id).into());
            }
            (_, Peer::Node(_), _) => {}
            _ => return Err(nonsense().into()),
        }
        let mut versions = None;
        if node.version == HANDSHAKE {
            versions = Some([self.versions, read_note(&mut stream).await?]);
            write_note(&mut stream, &self.versions).await?;
        }
        let transcript =
            Transcript { dialler: &dialler, node: &node, versions, binding, config: &self.config };
        write_note(&mut stream, &transcript.prove(Side::Dialler, &transcript.secret().0.current())).await?;
        let answer: Result<(Vec<u8>, bool), Refusal> = read_note(&mut stream).await?;
        let (proof, has_weak_keys) = answer?;
        let proved = transcript.judge(Side::Node, &proof)?;
        if has_weak_keys && self.config.edge_links.is_public {
            return Err(Refusal::WeakKeys.into());
        }
        let [_, versions] = versions.ok_or(Refusal::Version)?;
        Ok(Greeted { stream, peer: node.peer, history: node.history, proved, versions })
    }

    async fn admit(&self, socket: TcpStream) -> Result<Greeted, Failure> {
        socket.set_nodelay(true)?;
        let mut first = [0];
        socket.peek(&mut first).await?;
        let encrypted = first == [tls::FIRST_BYTE];
        let too_plain = !encrypted && self.config.encryption.covers(socket.peer_addr()?.ip());
        let (mut stream, binding) = if encrypted { tls::accept(socket).await? } else { plain(socket) };
        let dialler: Hello = read_note(&mut stream).await?;
        if matches!(dialler.peer, Peer::Seed(_)) {
            return Err(nonsense().into());
        }
        let node = self.hello();
        write_note(&mut stream, &node).await?;
        let mut versions = None;
        if dialler.version == HANDSHAKE {
            write_note(&mut stream, &self.versions).await?;
            versions = Some([read_note(&mut stream).await?, self.versions]);
        }
        let transcript =
            Transcript { dialler: &dialler, node: &node, versions, binding, config: &self.config };
        let proof: Vec<u8> = read_note(&mut stream).await?;
        // Only edges come in at a gateway's port, and they come in nowhere else.
        let verdict = match matches!(dialler.peer, Peer::Edge(_)) == matches!(node.peer, Peer::Gateway(_)) {
            _ if too_plain => Err(Refusal::Unencrypted),
            true => transcript.judge(Side::Dialler, &proof),
            false => Err(Refusal::WrongPort),
        };
        let answer = verdict.as_ref().map(|proved| {
            (transcript.prove(Side::Node, &proved.secrets), self.config.edge_links.has_weak_keys)
        });
        write_note(&mut stream, &answer).await?;
        let (proved, [versions, _]) = (verdict?, versions.ok_or(Refusal::Version)?);
        Ok(Greeted { stream, peer: dialler.peer, history: dialler.history, proved, versions })
    }

    fn hello(&self) -> Hello {
        let Self { history, process, .. } = *self;
        Hello { version: HANDSHAKE, peer: self.config.me, history, process, nonce: [random(), random()] }
    }
}

fn plain(socket: TcpStream) -> (Stream, Binding) {
    (Box::pin(socket), Binding::default())
}

/// A note is a mark, one byte of length, and `postcard`: so a stranger cannot make us hold much.
async fn write_note(stream: &mut Stream, note: &impl Serialize) -> io::Result<()> {
    let mut bytes = vec![NOTE_MARK, 0];
    codec::append(note, &mut bytes);
    bytes[1] = u8::try_from(bytes.len() - 2).expect("a note is short");
    stream.write_all(&bytes).await?;
    stream.flush().await
}

async fn read_note<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let [NOTE_MARK, length] = stream.read_u16().await?.to_be_bytes() else { return Err(nonsense()) };
    let mut bytes = vec![0; length.into()];
    stream.read_exact(&mut bytes).await?;
    codec::decode(&bytes).map_err(|_| nonsense())
}

fn nonsense() -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        "the other end does not speak zonedb's protocol between servers",
    )
}

#[tokio::test]
async fn a_dial_gets_past_addresses_that_are_closed_frozen_or_another_nodes() {
    use zonedb_model::NodeId;
    let identity = |me| Identity::new(Config { me, ..Config::operator(Vec::new(), "token") });
    let bind = async || tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listeners = [bind().await, bind().await, bind().await, bind().await];
    let addresses = listeners.iter().map(|it| it.local_addr().unwrap()).collect();
    let [closed, _frozen, other, right] = listeners;
    drop(closed);
    for (id, listener) in [(1, other), (2, right)] {
        let node = identity(Peer::Node(NodeId(id)));
        tokio::spawn(async move { node.accept(listener.accept().await.unwrap().0).await });
    }
    let wanted = Peer::Node(NodeId(2));
    assert_eq!(identity(Peer::Operator(1)).dial_any(addresses, wanted).await.unwrap().peer, wanted);
}
