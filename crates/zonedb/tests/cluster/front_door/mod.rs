//! What a gateway does with clients, well behaved or not.
//!
//! `Wire` speaks through a stock WebSocket library, so our own framing is held against somebody else's.

mod bad_input;
mod budgets;
mod call_records;
mod clients;
mod failover;
mod keys;
mod listener;
mod other_worlds;
mod rooms;
mod rust_client;
mod set_up;
mod sign_in;
mod slow_links;
mod tls;
mod tokens;

use crate::harness::{Cluster, PATIENCE, Process, eventually};
use futures_util::{SinkExt, StreamExt};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use tokio::net::TcpStream;
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};
use zonedb_client::{Client, Disconnect, Event, Subscription};
use zonedb_model::{Frontier, Key, Point, SessionId, Value, codec};
use zonedb_protocol::{ClientMessage, ErrorCode, Hello, ServerMessage, Welcome, binary};

pub struct Wire(pub WebSocketStream<TcpStream>);

impl Wire {
    pub async fn open(gateway: &Process, subprotocol: &'static str) -> Self {
        Self::try_open(gateway, &[("sec-websocket-protocol", subprotocol)]).await.unwrap()
    }

    async fn try_open(
        gateway: &Process,
        headers: &[(&'static str, &str)],
    ) -> Result<Self, tokio_websockets::Error> {
        let mut builder = ClientBuilder::new().uri(&format!("ws://{}/", gateway.address)).unwrap();
        for (name, value) in headers {
            builder = builder.add_header(name.parse().unwrap(), value.parse().unwrap())?;
        }
        Ok(Self(builder.connect_on(TcpStream::connect(gateway.address).await?).await?.0))
    }

    /// In binary. The error is the code of a goodbye.
    pub async fn greet(gateway: &Process, hello: Hello) -> Result<(Self, Welcome), ErrorCode> {
        let mut wire = Self::open(gateway, binary::SUBPROTOCOL).await;
        wire.send(ClientMessage::Hello(hello.into())).await;
        match wire.find(|it| (!matches!(it, ServerMessage::Heartbeat)).then_some(it)).await {
            ServerMessage::Welcome(welcome) => Ok((wire, *welcome)),
            ServerMessage::Goodbye(error) => Err(error.code),
            other => panic!("{other:?} came before any welcome"),
        }
    }

    pub async fn send(&mut self, message: ClientMessage) {
        self.0.send(Message::binary(codec::encode(&message))).await.unwrap();
    }

    pub async fn send_json(&mut self, message: Json) {
        self.0.send(Message::text(message.to_string())).await.unwrap();
    }

    /// `None` once it is closed. The gateway's pings, which may follow any message, are left to the library.
    pub async fn next(&mut self) -> Option<Message> {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            let next =
                tokio::time::timeout_at(deadline, self.0.next()).await.expect("the gateway says something");
            let message = next?.ok().filter(|message| !message.is_close())?;
            if !message.is_ping() {
                return Some(message);
            }
        }
    }

    pub async fn receive(&mut self) -> ServerMessage {
        binary::decode_server(&self.next().await.expect("it is open").into_payload().into()).unwrap()
    }

    /// Skips messages until `pick` takes one.
    pub async fn find<T>(&mut self, mut pick: impl FnMut(ServerMessage) -> Option<T>) -> T {
        let search = async {
            loop {
                if let Some(found) = pick(self.receive().await) {
                    return found;
                }
            }
        };
        tokio::time::timeout(PATIENCE, search).await.expect("the awaited message comes")
    }

    pub async fn find_json(&mut self, wanted: impl Fn(&Json) -> bool) -> Json {
        let search = async {
            loop {
                let message = serde_json::from_str(self.next().await.unwrap().as_text().unwrap()).unwrap();
                if wanted(&message) {
                    return message;
                }
            }
        };
        tokio::time::timeout(PATIENCE, search).await.expect("the awaited message comes")
    }

    /// Waits for a goodbye, and for the close that must follow it.
    pub async fn goodbye(&mut self) -> ErrorCode {
        let code = self
            .find(|it| if let ServerMessage::Goodbye(error) = it { Some(error.code) } else { None })
            .await;
        assert!(self.next().await.is_none());
        code
    }
}

pub fn hello(credential: impl Into<String>) -> Hello {
    Hello {
        credential: credential.into(),
        session: SessionId(zonedb_net::random() % Key::LIMIT),
        connection: 1,
        redirected: false,
        known: None,
        floors: Frontier::default(),
        answered: Frontier::default(),
        token: None,
        features: Default::default(),
    }
}

fn point(x: i32, y: i32) -> Point {
    Point { x: x * 1000, y: y * 1000 }
}

/// Joined, at (10, 10).
async fn player(cluster: &Cluster, key: Key) -> Client {
    let client = Client::builder(cluster.urls().iter()).credential(cluster.jwt(key)).connect().await.unwrap();
    client.call("join", json!({})).await.unwrap();
    client
}

/// A player who does nothing wrong, and must not suffer for those who do.
pub struct Bystander {
    client: Client,
    view: Subscription,
    mishaps: Arc<AtomicUsize>,
}

impl Bystander {
    pub async fn arrive(cluster: &Cluster) -> Self {
        Self::arrive_by(Client::builder(cluster.urls().iter())).await
    }

    pub async fn arrive_by(builder: zonedb_client::Builder) -> Self {
        let mishaps = Arc::new(AtomicUsize::new(0));
        let counter = mishaps.clone();
        let builder = builder.on_event(move |event| {
            if matches!(event, Event::Disconnected(Disconnect::Closed | Disconnect::Goodbye(_)))
                || matches!(event, Event::Reset(_) | Event::Violation(_))
            {
                eprintln!("the bystander was harmed: {event:?}");
                counter.fetch_add(1, Ordering::Relaxed);
            }
        });
        let client = builder.connect().await.unwrap();
        client.call("join", json!({})).await.unwrap();
        let view = client.subscribe("view", json!({ "radius": 5 })).await.unwrap();
        Self { client, view, mishaps }
    }

    pub async fn assert_unharmed(self) {
        self.client.call("move", json!({ "to": { "x": 150, "y": 20 } })).await.unwrap();
        let at = || self.view.row("player", self.client.caller()).unwrap().get("at");
        eventually("the bystander's move", async || {
            (at() == Some(Value::Point(point(150, 20)))).then_some(())
        })
        .await;
        assert_eq!(self.mishaps.load(Ordering::Relaxed), 0);
    }
}
