//! Data folders that an earlier release wrote must still open.
//!
//! Each of `tests/fixtures/format-*` holds the folders of three nodes that ran an earlier release and were killed.
//! `format-2/make.mjs` says what their worlds contain. If this test fails after a change to a stored type, the change must learn to read
//! the old encoding. The fixture is never made again.

use crate::harness::{Cluster, Shape, eventually, patiently, take_turn};
use futures_util::{SinkExt, StreamExt};
use serde_json::{Value as Json, json};
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Command;
use tokio::net::TcpStream;
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};
use zonedb_model::{Key, Row, ShardId};
use zonedb_operator::Operator;

#[derive(Clone, Copy)]
pub struct Fixture {
    pub folder: &'static str,
    /// The port of the first node, by the stored map.
    pub first_port: u16,
    pub rows_a_zone: usize,
}

impl Fixture {
    pub fn file(self, name: &str) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(self.folder).join(name)
    }

    pub fn unpack(self, archive: &str, place: &Path) {
        let mut tar = Command::new("tar");
        tar.arg("-xzf").arg(self.file(archive)).arg("-C").arg(place);
        assert!(tar.status().unwrap().success());
    }
}

/// Props, players and swords.
pub const ROWS_A_ZONE: usize = 500 + 2 + 2;
pub const FORMAT_2: Fixture = Fixture { folder: "format-2", first_port: 9701, rows_a_zone: ROWS_A_ZONE };
pub const FORMAT_3: Fixture = Fixture { folder: "format-3", first_port: 21701, rows_a_zone: ROWS_A_ZONE };
pub const FORMAT_4: Fixture = Fixture { folder: "format-4", first_port: 21711, rows_a_zone: ROWS_A_ZONE };

/// The stopped nodes of the fixture, at the addresses that their map has for them. The socket keeps other tests
/// from using those addresses at the same time.
pub async fn old_cluster(fixture: Fixture) -> (Cluster, UdpSocket) {
    let address = |index: usize| SocketAddr::from(([127, 0, 0, 1], fixture.first_port + index as u16));
    let held = eventually("the fixture's ports", async || UdpSocket::bind(address(0)).ok()).await;
    let mut cluster = Cluster::unfounded(Shape { game: None, ..Shape::default() });
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.wait_for_log("listening on").await;
        node.wipe();
        node.address = address(index);
        node.set("--listen", node.address);
    }
    let join = cluster.join();
    cluster.nodes.iter_mut().for_each(|node| node.set("--join", &join));
    cluster.operator = Operator::new(join.split(',').map(Into::into).collect(), crate::harness::ADMIN_TOKEN);
    fixture.unpack("folders.tar.gz", cluster.folder());
    (cluster, held)
}

#[tokio::test]
async fn folders_of_format_2_open_with_their_rows_timers_call_records_and_game() {
    open_in_place(FORMAT_2).await;
}

#[tokio::test]
async fn so_do_folders_of_format_3() {
    open_in_place(FORMAT_3).await;
}

#[tokio::test]
async fn so_do_folders_of_format_4() {
    open_in_place(FORMAT_4).await;
}

#[tokio::test]
async fn a_folder_opens_whole_although_its_first_starts_are_killed() {
    let _turn = take_turn().await;
    let (mut cluster, _ports) = old_cluster(FORMAT_4).await;
    kill_first_starts(&mut cluster).await;
    cluster.nodes.iter_mut().for_each(|node| node.start());
    cluster.add_gateway().start();
    cluster.wait_ready().await;
    assert_holds_the_world(FORMAT_4, &cluster).await;
    assert!(cluster.nodes.iter().all(|node| !node.data.join("corrupt").exists()));
}

/// Starts and kills all nodes many times, each time a little later.
pub async fn kill_first_starts(cluster: &mut Cluster) {
    for step in 0..25 {
        cluster.nodes.iter_mut().for_each(|node| node.start());
        tokio::time::sleep(std::time::Duration::from_millis(step * step / 2)).await;
        cluster.nodes.iter_mut().for_each(|node| node.kill());
    }
}

/// The seed stands for a node of release 0.2. It greets as that does, and refuses the version of whoever has dialled.
#[tokio::test]
async fn a_folder_is_not_converted_while_a_node_of_its_release_is_running() {
    use tokio::io::AsyncWriteExt;
    use zonedb_format::handshake::{Hello, Refusal};
    let folder = tempfile::tempdir().unwrap();
    FORMAT_4.unpack("folders.tar.gz", folder.path());
    let seed = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut node = crate::harness::Process::new("node", "node-1".into(), folder.path());
    let identity = node.data.join("identity.toml");
    let before = std::fs::read(&identity).unwrap();
    node.set("--join", seed.local_addr().unwrap());
    node.start();
    let (mut socket, _) = patiently("the node to dial", seed.accept()).await.unwrap();
    let peer = zonedb_format::Peer::Node(zonedb_model::NodeId(2));
    let hello = Hello { version: 5, peer, history: None, process: 1, nonce: [1, 2] };
    for note in
        [zonedb_model::codec::encode(&hello), zonedb_model::codec::encode(&Err::<(), _>(Refusal::Version))]
    {
        socket.write_all(&[&[b'z', note.len() as u8], &note[..]].concat()).await.unwrap();
    }
    assert_eq!(node.wait().await.code(), Some(1));
    assert!(node.log().contains("stop every server first"), "{}", node.log());
    assert_eq!(std::fs::read(identity).unwrap(), before);
}

async fn open_in_place(fixture: Fixture) {
    let _turn = take_turn().await;
    let (mut cluster, _ports) = old_cluster(fixture).await;
    cluster.nodes.iter_mut().for_each(|node| node.start());
    cluster.add_gateway().start();
    cluster.wait_ready().await;
    assert_holds_the_world(fixture, &cluster).await;

    // What this release has made of the folders opens too, and the game's source is still a valid successor.
    let published = cluster.cli(&["publish", FORMAT_2.file("game").to_str().unwrap()]).await;
    assert!(published.status.success(), "{}", String::from_utf8_lossy(&published.stderr));
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster.nodes.iter_mut().for_each(|node| node.start());
    cluster.wait_ready().await;
    assert_holds_the_world(fixture, &cluster).await;
    let client = cluster.client(Key(2)).await;
    client.call("buy", json!({ "name": "shield", "price": 70 })).await.unwrap();
    assert!(client.call("buy", json!({ "name": "apple", "price": 1 })).await.is_err());

    for node in &cluster.nodes {
        assert!(!node.log().contains("damaged") && !node.data.join("corrupt").exists(), "{}", node.log());
        assert!(!node.log().contains("this node's folder"), "it was doubted: {}", node.log());
        assert!(
            std::fs::read_to_string(node.data.join("identity.toml")).unwrap().starts_with("format = 6\n")
        );
    }
    let dead_letters = cluster.cli(&["dead-letters"]).await.stdout;
    assert_eq!(String::from_utf8_lossy(&dead_letters).matches("\"ring\"").count(), 4);
}

pub async fn assert_holds_the_world(fixture: Fixture, cluster: &Cluster) {
    let calls = std::fs::read(fixture.file("calls.json")).unwrap();
    let calls: Vec<Json> = serde_json::from_slice(&calls).unwrap();
    for player in 1..=4 {
        // Each call that is sent again gets its first answer, and so must not run again.
        for made in calls.iter().filter(|made| made["player"] == player) {
            let again = async || {
                let mut socket = connect(cluster, player).await;
                let answer = ask(&mut socket, &made["call"], &["answer"]).await;
                Some(answer).filter(|answer| answer["outcome"] != "refused")
            };
            assert_eq!(eventually("an answer", again).await, made["answer"]);
        }
        // The player's timer was pending when the nodes were killed. It has fired once, with its argument.
        let at = json!({ "x": if player % 2 == 1 { 20.0 } else { 120.0 }, "y": 20.0 });
        let own = async || {
            let subscribe = json!({ "type": "subscribe", "id": 1, "query": "own" });
            let frame = ask(&mut connect(cluster, player).await, &subscribe, &["frame"]).await;
            let ops = frame["sections"][0]["ops"].as_array()?.clone();
            let row = |table: &str| Some(ops.iter().find(|op| op["table"] == table)?["row"].clone());
            Some((row("player").filter(|row| row["alarms"] != 0)?, row("item")?, ops.len()))
        };
        let (row, item, count) = eventually("the timer to have fired", own).await;
        assert_eq!((&row["alarms"], &row["gold"], &row["at"]), (&json!(player), &json!(70), &at));
        assert!((row["speed"].as_f64().unwrap() - 1.0 / 11.0).abs() < 1e-15);
        assert_eq!((&item["name"], count), (&json!("sword"), 2));
    }
    // Caves and miners are not spread evenly, and `old_worlds` checks them row by row.
    let schema = cluster.operator.map().await.unwrap().game.schema.clone();
    let is_counted =
        |row: &&Row| !["cave", "miner"].contains(&schema.table(row.id.table()).unwrap().name.as_str());
    for shard in [ShardId(0), ShardId(1)] {
        assert_eq!(cluster.rows(shard).await.iter().filter(is_counted).count(), fixture.rows_a_zone);
    }
}

/// Connects with the session that the player had in the fixture.
pub async fn connect(cluster: &Cluster, player: u64) -> WebSocketStream<TcpStream> {
    eventually("a welcome", async || try_to_connect(cluster, player).await).await
}

/// A gateway that a dead node has never heard of turns players away while their zone changes writers.
async fn try_to_connect(cluster: &Cluster, player: u64) -> Option<WebSocketStream<TcpStream>> {
    let address = cluster.gateways[0].address;
    let builder = ClientBuilder::new().uri(&format!("ws://{address}/")).unwrap();
    let protocol = zonedb_protocol::json::SUBPROTOCOL.parse().unwrap();
    let builder = builder.add_header("sec-websocket-protocol".parse().unwrap(), protocol).unwrap();
    let mut socket = builder.connect_on(TcpStream::connect(address).await.unwrap()).await.unwrap().0;
    let hello = json!({ "type": "hello", "credential": cluster.jwt(Key(player)), "session": player });
    let reply = ask(&mut socket, &hello, &["welcome", "goodbye"]).await;
    assert!(reply["type"] == "welcome" || reply["error"]["code"] == "unavailable", "{reply}");
    (reply["type"] == "welcome").then_some(socket)
}

/// Sends a message, and returns the next one of a type that is `wanted`.
pub async fn ask(socket: &mut WebSocketStream<TcpStream>, message: &Json, wanted: &[&str]) -> Json {
    socket.send(Message::text(message.to_string())).await.unwrap();
    let answer = async {
        loop {
            let received = socket.next().await.expect("the socket is open").unwrap();
            let received: Json = received.as_text().map_or(Json::Null, |text| text.parse().unwrap());
            if wanted.iter().any(|kind| received["type"] == *kind) {
                return received;
            }
            assert_ne!(received["type"], "goodbye", "{received}");
        }
    };
    patiently(wanted[0], answer).await
}
