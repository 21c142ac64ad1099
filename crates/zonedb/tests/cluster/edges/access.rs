//! What an edge's secret and its public port give access to.

use super::shape;
use crate::harness::{ADMIN_TOKEN, Cluster, EDGE_SECRET, SECRET, Shape, get, get_with};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zonedb_operator::Operator;

fn small() -> Shape {
    Shape { grid: Shape::default().grid, ..shape(1, 1) }
}

#[tokio::test]
async fn an_edges_secret_is_of_no_use_at_a_node_or_at_the_console() {
    let mut cluster = Cluster::start(small()).await;
    let nodes = cluster.nodes.iter().map(|node| node.address.to_string()).collect();
    assert!(Operator::new(nodes, EDGE_SECRET).map().await.is_err());

    let impostor = cluster.add_gateway();
    impostor.set("--secret", EDGE_SECRET);
    impostor.set("--edge-secret", "it must differ from the other");
    impostor.start();
    impostor.wait_for_log("the cluster's secret is wrong").await;

    for (token, is_accepted) in [(ADMIN_TOKEN, true), (EDGE_SECRET, false)] {
        let response = get_with(
            cluster.gateways[0].address,
            "/console/api/status",
            &format!("Authorization: Bearer {token}\r\n"),
        )
        .await;
        assert_eq!(response.unwrap().0 == 200, is_accepted);
    }
}

#[tokio::test]
async fn an_edge_says_what_is_wrong_with_its_secret_or_its_addresses() {
    let mut cluster = Cluster::start(small()).await;
    let (join, clients_port) = (cluster.join(), cluster.gateways[0].address.to_string());
    for (flag, value, advice) in [
        ("--edge-secret", SECRET, "give the same --edge-secret to every edge and gateway"),
        ("--gateways", &join, "--gateways takes gateways' --edge-listen"),
        ("--gateways", &clients_port, "--edge-listen"),
        ("--gateways", "127.0.0.1:1", "--edge-listen"),
    ] {
        let edge = cluster.add_edge();
        edge.set(flag, value);
        edge.start();
        edge.wait_for_log(advice).await;
        assert_eq!(edge.get("/ready").await.unwrap().0, 503);
    }
}

#[tokio::test]
async fn only_an_edges_private_port_has_metrics_and_neither_has_the_console() {
    let cluster = Cluster::start(small()).await;
    let edge = &cluster.edges[0];
    for path in ["/metrics", "/health", "/ready"] {
        assert_eq!((get(edge.address, path).await.unwrap().0, edge.get(path).await.unwrap().0), (404, 200));
    }
    for path in ["/console", "/console/api/status"] {
        assert_eq!((get(edge.address, path).await.unwrap().0, edge.get(path).await.unwrap().0), (404, 404));
    }
}

#[tokio::test]
async fn a_page_from_an_edge_connects_to_the_address_that_it_came_from() {
    let cluster = Cluster::start(small()).await;
    let mut socket = TcpStream::connect(cluster.edges[0].address).await.unwrap();
    socket.write_all(b"GET /zonedb/gateways.json HTTP/1.1\r\nHost: play.example.com\r\n\r\n").await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.contains(r#"["ws://play.example.com"]"#), "{response}");
}

#[tokio::test]
async fn a_gateway_that_would_send_remote_edges_to_loopback_does_not_start() {
    let mut cluster = Cluster::start(small()).await;
    let gateway = cluster.add_gateway();
    gateway.set("--guests", "on");
    gateway.set("--edge-listen", format!("0.0.0.0:{}", gateway.private.port()));
    gateway.start();
    gateway.wait_for_log("add --edge-advertise").await;
    assert!(!gateway.wait().await.success());
    gateway.set("--edge-advertise", gateway.private);
    gateway.start();
    super::until_edges_use(&cluster, 2).await;
}
