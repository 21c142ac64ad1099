//! What a message costs: two nets on one thread echo 100-byte messages, so many at a time.
//!
//! `cargo run --release -p zonedb-net --example echo`

use std::time::{Duration, Instant};
use zonedb_format::{Message, Peer};
use zonedb_model::{GatewayId, NodeId};
use zonedb_net::{Config, Encryption, Event, Net, Secret};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    for encryption in [Encryption::Never, Encryption::Always] {
        for batch in [1, 10, 100, 1000] {
            let rate = messages_a_second(encryption, batch).await;
            println!("TLS {encryption:?}, {batch} at a time: {rate:.0} messages a second, sent and received");
        }
    }
}

async fn messages_a_second(encryption: Encryption, batch: usize) -> f64 {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let seeds = vec![listener.local_addr().unwrap().to_string()];
    let config = Config { cluster_secret: Secret::new(""), encryption, ..Config::operator(seeds, "") };
    let mut node = Net::new(Config { me: Peer::Node(NodeId(1)), ..config.clone() });
    let mut gateway = Net::new(Config { me: Peer::Gateway(GatewayId(1)), ..config });
    node.listen(listener);
    (0..batch).for_each(|_| gateway.send(Peer::Seed(0), &Message::Replication(vec![0; 100].into())));
    let (at_node, at_gateway) = tokio::join!(echo(&mut node), echo(&mut gateway));
    at_node + at_gateway
}

async fn echo(net: &mut Net) -> f64 {
    let (started, mut count, mut events) = (Instant::now(), 0u32, Vec::new());
    let echoing = async {
        loop {
            net.receive(&mut events).await;
            for event in events.drain(..) {
                let Event::Message(peer, message) = event else { panic!("{event:?}") };
                net.send(peer, &message);
                count += 1;
            }
        }
    };
    let _ = tokio::time::timeout(Duration::from_secs(1), echoing).await;
    f64::from(count) / started.elapsed().as_secs_f64()
}
