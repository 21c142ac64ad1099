//! The abusers. They read as fast as they can and decode nothing, so that they cost this process little.

use crate::{credential, player};
use anyhow::Result;
use futures_util::future::try_join_all;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zonedb_client::json;
use zonedb_model::{Cells, Frontier, Grid, Key, Point, SessionId, Value, codec};
use zonedb_protocol::websocket::{self, Opcode};
use zonedb_protocol::{ClientMessage, Hello, Subscription, SubscriptionId, Token, binary};

const BUILDER: u32 = 999;
/// The middle of the second zone, in metres.
const CROWDED: (u32, u32) = (768, 256);
const FOREVER: Duration = Duration::from_secs(3600);
const RECONNECT_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Abuse {
    /// Nobody abuses the gateway.
    None,
    /// 32 players each follow 4,096 made-up keys, in a world of 2,000 zones.
    MadeUpKeys,
    /// The same, but each one's keys have only 250 homes.
    KeysInLimit,
    /// 8 players keep reconnecting, with 64 subscriptions to 30,000 rows.
    Snapshots,
    /// The same with forged tokens, whose snapshots must all go in one frame.
    ForgedTokens,
    /// 64 connections keep coming back as new guests, with 32 such subscriptions.
    FreshGuests,
    /// 8 players with 64 views each keep teleporting to those rows and away.
    Teleports,
    /// 20 shoppers watch 50,000 listings, to which 100 are added each second.
    Market,
}

/// The abusers stop when this is dropped.
pub struct Abusers {
    tasks: JoinSet<Result<()>>,
    received_bytes: Arc<AtomicU64>,
}

impl Abuse {
    pub fn grid(self) -> Grid {
        let (columns, rows) =
            if matches!(self, Self::MadeUpKeys | Self::KeysInLimit) { (50, 40) } else { (4, 1) };
        Grid { columns, rows, zone_mm: 512_000 }
    }

    /// Creates the rows that it needs.
    pub async fn prepare(self, address: &str) -> Result<()> {
        let (call, rows) = match self {
            Self::None | Self::MadeUpKeys | Self::KeysInLimit => return Ok(()),
            Self::Market => ("sell", 50_000),
            _ => ("scatter", 30_000),
        };
        let builder = player(address, BUILDER, CROWDED).await?;
        for _ in 0..rows / 1000 {
            try_join_all((0..20).map(|_| builder.call(call, json!({ "count": 50 })))).await?;
        }
        Ok(())
    }

    pub fn start(self, address: &str) -> Abusers {
        let mut abusers = Abusers { tasks: JoinSet::new(), received_bytes: Arc::default() };
        let count = match self {
            Self::None => 0,
            Self::MadeUpKeys | Self::KeysInLimit => 32,
            Self::Snapshots | Self::ForgedTokens | Self::Teleports => 8,
            Self::FreshGuests => 64,
            Self::Market => 20,
        };
        for key in 1000..1000 + count {
            abusers.tasks.spawn(self.watch(address.to_owned(), key, abusers.received_bytes.clone()));
            if self == Self::Teleports {
                abusers.tasks.spawn(teleport(address.to_owned(), key));
            }
        }
        if self == Self::Market {
            abusers.tasks.spawn(sell(address.to_owned()));
        }
        abusers
    }

    fn subscriptions(self, key: u32) -> Vec<Subscription> {
        let subscription = |id: u32, query: &str, args: Vec<Value>| Subscription {
            id: SubscriptionId(id + 1),
            query: query.into(),
            args: Cells::numbered(args),
        };
        let area = |id: u32| {
            let corners = [Point { x: 512_000, y: 0 }, Point { x: 1_024_000, y: 512_000 - id as i32 }];
            subscription(id, "area", corners.map(Value::Point).into())
        };
        match self {
            Self::None => Vec::new(),
            Self::MadeUpKeys | Self::KeysInLimit => {
                let is_wanted = |made_up: &u64| {
                    self == Self::MadeUpKeys || u32::from(self.grid().home(Key(*made_up)).0) % 8 == key % 8
                };
                let mut keys = (u64::from(key) << 20..).filter(is_wanted).map(|it| Value::Int(it as i64));
                (0..4)
                    .map(|id| {
                        subscription(id, "follow", vec![Value::List(keys.by_ref().take(1024).collect())])
                    })
                    .collect()
            }
            Self::Snapshots | Self::ForgedTokens => (0..64).map(area).collect(),
            Self::FreshGuests => (0..32).map(area).collect(),
            Self::Teleports => (0..64)
                .map(|id| subscription(id, "scenery", vec![Value::Float(250.0 - f64::from(id) / 100.0)]))
                .collect(),
            Self::Market => vec![subscription(0, "market", vec![Value::Int(BUILDER.into())])],
        }
    }

    /// Subscribes and reads, and comes back whenever the connection ends.
    async fn watch(self, address: String, key: u32, received_bytes: Arc<AtomicU64>) -> Result<()> {
        let reconnects = matches!(self, Self::Snapshots | Self::ForgedTokens | Self::FreshGuests);
        let subscriptions = self.subscriptions(key);
        for connection in 1.. {
            let token = Token {
                subscriptions: subscriptions.clone(),
                frontier: Frontier::default(),
                seal: Default::default(),
            };
            let hello = Hello {
                credential: if self == Self::FreshGuests { String::new() } else { credential(key) },
                session: SessionId(key.into()),
                connection,
                redirected: false,
                known: None,
                floors: Frontier::default(),
                answered: Frontier::default(),
                token: (self == Self::ForgedTokens).then_some(token),
                features: Default::default(),
            };
            let subscribes = subscriptions.iter().filter(|_| self != Self::ForgedTokens).cloned();
            let mut out = websocket::request(&address, binary::SUBPROTOCOL, [0; 16]).into_bytes();
            for message in [ClientMessage::Hello(hello.into())]
                .into_iter()
                .chain(subscribes.map(ClientMessage::Subscribe))
            {
                websocket::put_frame(Opcode::Binary, Some([0; 4]), &codec::encode(&message), &mut out);
            }
            // Each comes back at its own pace, so that some of them get whole snapshots.
            let stay = if reconnects { RECONNECT_EVERY * (1 + key % 8) } else { FOREVER };
            _ = timeout(stay, send_and_read(&address, &out, &received_bytes)).await;
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }
}

impl Abusers {
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }
}

async fn send_and_read(address: &str, out: &[u8], received_bytes: &AtomicU64) -> Result<()> {
    let (mut socket, mut buffer) = (TcpStream::connect(address).await?, vec![0; 64 << 10]);
    socket.write_all(out).await?;
    while let count @ 1.. = socket.read(&mut buffer).await? {
        received_bytes.fetch_add(count as u64, Ordering::Relaxed);
        tokio::task::yield_now().await;
    }
    Ok(())
}

async fn teleport(address: String, key: u32) -> Result<()> {
    let client = player(&address, key, CROWDED).await?;
    for x in [CROWDED.0 + 1024, CROWDED.0].into_iter().cycle() {
        sleep(RECONNECT_EVERY).await;
        _ = client.call("move", json!({ "to": { "x": x, "y": CROWDED.1 }, "sent": 0.0 })).await;
    }
    Ok(())
}

async fn sell(address: String) -> Result<()> {
    let client = player(&address, BUILDER, CROWDED).await?;
    loop {
        tokio::spawn(client.call("sell", json!({ "count": 1 })));
        sleep(Duration::from_millis(10)).await;
    }
}
