//! A relay in front of each node, which loses the messages that a test names.
//!
//! Any message may be lost, and all that matter are sent again. So losing one kind for a while holds a
//! move or a feed at an exact point, for as long as the test needs, with no switch in the servers.

use super::{Port, Process};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use zonedb_format::feed::FeedEvent;
use zonedb_format::replication::{self, Item};
use zonedb_format::request::{Ask, Presence, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::{GatewayId, NodeId, ShardId, codec};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hold {
    /// Moves and row messages on their way to this shard.
    EnvelopesTo(ShardId),
    /// The news, for this shard, that its envelopes have been taken.
    AcksTo(ShardId),
    /// This shard's transactions and feed snapshots, on their way to one gateway or to any.
    Feed(ShardId, Option<GatewayId>),
    /// All that this node and the other nodes say to each other. Gateways still reach it.
    Replication(NodeId),
    /// Gateways' requests that tell a shard that a player has connected.
    ConnectNotices,
    /// Nodes' news that a player has been kicked.
    Kicks,
    /// Every message of more than this many bytes.
    LargerThan(usize),
    /// Loses nothing, but passes on no more than this many bytes a second on each connection.
    Slowly(usize),
}

#[derive(Clone, Default)]
pub struct Relays {
    holds: Arc<Mutex<Vec<Hold>>>,
    /// `None` unless a test is recording.
    to_gateways: Arc<Mutex<Option<Vec<Relayed>>>>,
}

/// A message from a node to a gateway.
pub struct Relayed {
    pub node: Peer,
    /// The gateway's end of the connection that carried it.
    pub link: SocketAddr,
    pub message: Message,
}

impl Relays {
    pub fn hold(&self, hold: Hold) {
        self.holds.lock().unwrap().push(hold);
    }

    pub fn release_only(&self, hold: Hold) {
        self.holds.lock().unwrap().retain(|other| *other != hold);
    }

    pub fn release(&self) {
        self.holds.lock().unwrap().clear();
    }

    /// Returns what nodes send to gateways while `action` runs.
    pub async fn record(&self, action: impl Future<Output = ()>) -> Vec<Relayed> {
        *self.to_gateways.lock().unwrap() = Some(Vec::new());
        action.await;
        self.to_gateways.lock().unwrap().take().unwrap()
    }

    /// Takes over the address of a node that has not started, until the test's runtime ends.
    pub fn put_before(&self, node: &mut Process) {
        let (front, behind) = (node.address, Port::reserve());
        node.set("--advertise", front);
        node.set("--listen", behind.address);
        let relays = self.clone();
        tokio::spawn(async move {
            let behind = behind;
            let listener = TcpListener::bind(front).await.unwrap();
            while let Ok((dialler, _)) = listener.accept().await {
                tokio::spawn(relays.clone().join(dialler, behind.address));
            }
        });
    }

    async fn join(self, dialler: TcpStream, node: SocketAddr) -> std::io::Result<()> {
        let link = dialler.peer_addr()?;
        let node = TcpStream::connect(node).await?;
        let halves = |socket: TcpStream| {
            let (read, write) = socket.set_nodelay(true).map(|()| socket.into_split())?;
            std::io::Result::Ok((BufReader::new(read), write))
        };
        let ((mut from_dialler, mut to_dialler), (mut from_node, mut to_node)) =
            (halves(dialler)?, halves(node)?);
        let hellos = [
            pass_replica_message(&mut from_dialler, &mut to_node).await?,
            pass_replica_message(&mut from_node, &mut to_dialler).await?,
        ];
        let ends = hellos.map(|hello| codec::take::<(u16, Peer)>(&mut &hello[..]).unwrap().1);
        // The node's versions and the dialler's, and then the dialler's proof and the node's.
        pass_replica_message(&mut from_node, &mut to_dialler).await?;
        pass_replica_message(&mut from_dialler, &mut to_node).await?;
        pass_replica_message(&mut from_dialler, &mut to_node).await?;
        pass_replica_message(&mut from_node, &mut to_dialler).await?;
        tokio::select! {
            ended = self.pass_frames(ends, None, from_dialler, to_node) => ended,
            ended = self.pass_frames(ends, Some(link), from_node, to_dialler) => ended,
        }
    }

    async fn pass_frames(
        &self,
        ends: [Peer; 2],
        to_dialler_at: Option<SocketAddr>,
        mut from: BufReader<OwnedReadHalf>,
        mut to: OwnedWriteHalf,
    ) -> std::io::Result<()> {
        loop {
            let header = from.read_u64_le().await?;
            if zonedb_net::MARK_LENGTHS.contains(&(header as u32)) {
                to.write_u64_le(header).await?;
                continue;
            }
            let mut payload = vec![0; header as u32 as usize];
            from.read_exact(&mut payload).await?;
            let holds = self.holds.lock().unwrap().clone();
            // All relays share the test's thread, so decoding a large frame silences every link.
            if holds.iter().any(|hold| !matches!(hold, Hold::Slowly(_))) {
                let passing =
                    codec::each(&payload).filter_map(|message| sift(&holds, ends, message.unwrap()));
                payload = passing.flat_map(|message| codec::encode(&message)).collect();
            }
            if let (Peer::Gateway(_), Some(link)) = (ends[0], to_dialler_at)
                && let Some(record) = &mut *self.to_gateways.lock().unwrap()
            {
                record.extend(codec::each(&payload).flatten().map(|message| Relayed {
                    node: ends[1],
                    link,
                    message,
                }));
            }
            let header = [payload.len() as u32, crc32fast::hash(&payload)].map(u32::to_le_bytes);
            let frame = [header.as_flattened(), &payload].concat();
            let rate =
                holds.iter().find_map(|hold| if let Hold::Slowly(rate) = hold { Some(*rate) } else { None });
            for (index, piece) in frame.chunks(rate.map_or(usize::MAX, |rate| rate / 100)).enumerate() {
                if index > 0 {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                to.write_all(piece).await?;
            }
        }
    }
}

/// One step of the handshake: a mark, a length, and that many bytes.
async fn pass_replica_message(
    from: &mut BufReader<OwnedReadHalf>,
    to: &mut OwnedWriteHalf,
) -> std::io::Result<Vec<u8>> {
    let header = from.read_u16().await?.to_be_bytes();
    let mut note = vec![0; header[1].into()];
    from.read_exact(&mut note).await?;
    to.write_all(&[&header[..], &note].concat()).await?;
    Ok(note)
}

/// What is left of a message between a dialler and a node.
fn sift(holds: &[Hold], ends: [Peer; 2], message: Message) -> Option<Message> {
    let is_cut_off =
        |hold: &Hold| matches!(hold, Hold::Replication(node) if ends.contains(&Peer::Node(*node)));
    let is_too_large =
        |hold: &Hold| matches!(hold, Hold::LargerThan(bytes) if codec::encode(&message).len() > *bytes);
    match (ends[0], &message) {
        _ if holds.iter().any(is_too_large) => None,
        (_, Message::Replication(_)) if holds.iter().any(is_cut_off) => None,
        (
            Peer::Gateway(gateway),
            Message::FeedEvent(FeedEvent::Batch { feed, .. } | FeedEvent::Part { feed, .. }),
        ) => {
            let is_held = [None, Some(gateway)].iter().any(|to| holds.contains(&Hold::Feed(feed.shard, *to)));
            (!is_held).then_some(message)
        }
        (_, Message::Request(Request { ask: Ask::Presence(Presence { online: true, .. }), .. })) => {
            (!holds.contains(&Hold::ConnectNotices)).then_some(message)
        }
        (_, Message::Kicks(_)) if holds.contains(&Hold::Kicks) => None,
        (_, Message::Replication(packet)) => {
            let passes = |item: &Item| match item {
                Item::Envelopes { to, .. } => !holds.contains(&Hold::EnvelopesTo(*to)),
                Item::Ack(ack) => !holds.contains(&Hold::AcksTo(ack.to)),
                _ => true,
            };
            Some(Message::Replication(replication::sift(packet, passes).unwrap()))
        }
        _ => Some(message),
    }
}
