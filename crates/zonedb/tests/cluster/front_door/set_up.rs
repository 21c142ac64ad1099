//! A set-up that would be unsafe is refused with the reason, whether it comes from flags or from a file.

use crate::harness::{ADMIN_TOKEN, EDGE_SECRET, JWT_SECRET, Process, SECRET};
use std::path::Path;

/// A server that is not started, and whose peers do not exist.
fn server(verb: &str, folder: &Path) -> Process {
    let mut server = Process::new(verb, verb.into(), folder);
    server.set(if verb == "edge" { "--gateways" } else { "--join" }, "127.0.0.1:1");
    server
}

/// All that a server prints before it gives up, when it has this config file.
async fn refusal(verb: &str, config: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let (mut server, file) = (server(verb, folder.path()), folder.path().join("config.toml"));
    std::fs::write(&file, config).unwrap();
    server.set("--config", file.display());
    server.start();
    assert_eq!(server.wait().await.code(), Some(1));
    server.log()
}

#[tokio::test]
async fn a_config_file_is_held_to_the_flags_that_need_each_other() {
    assert!(refusal("edge", "tls-cert = 'chain.pem'").await.contains("--tls-key"));
    assert!(refusal("gateway", "tls-key = 'key.pem'").await.contains("--tls-cert"));
    assert!(refusal("gateway", "jwt-key-set = 'http://127.0.0.1:1/'").await.contains("--jwt-audience"));
}

#[tokio::test]
async fn a_slip_in_the_config_file_is_reported_without_the_secret_on_its_line() {
    for config in ["\nsecret = hunter2hunter2", "secret = 'a'\nsecret = 'hunter2hunter2'"] {
        let said = refusal("node", config).await;
        assert!(said.contains("config.toml:2") && !said.contains("hunter2"), "{said}");
    }
}

#[tokio::test]
async fn an_edge_secret_must_differ_from_every_other_secret() {
    for name in ["secret", "admin-token", "jwt-secret", "signing-secret"] {
        let said =
            refusal("gateway", &format!("edge-secret = {EDGE_SECRET:?}\n{name} = {EDGE_SECRET:?}")).await;
        assert!(said.contains(&format!("the same as --{name}")), "{said}");
    }
}

#[tokio::test]
async fn a_gateway_on_loopback_needs_its_secrets_if_a_proxy_brings_it_clients() {
    for config in ["url = 'wss://play.example.com'", "proxy-protocol = true"] {
        assert!(refusal("gateway", config).await.contains("needs --secret"));
    }
}

/// The bug reports-11.
#[tokio::test]
async fn a_public_gateway_with_only_a_jwt_secret_must_say_whether_it_takes_guests() {
    let secrets = format!("secret = {SECRET:?}\nadmin-token = {ADMIN_TOKEN:?}\njwt-secret = {JWT_SECRET:?}");
    let refusal = refusal("gateway", &format!("{secrets}\nurl = 'wss://play.example.com'")).await;
    assert!(refusal.contains("give --guests off"), "{refusal}");
}

#[tokio::test]
async fn an_edge_that_others_can_reach_uses_no_gateway_whose_credentials_could_be_forged() {
    let strong = [("--secret", SECRET), ("--admin-token", ADMIN_TOKEN)];
    for flags in [&[("--jwt-secret", JWT_SECRET)][..], &[strong[0], strong[1], ("--jwt-secret", "short")]] {
        let folder = tempfile::tempdir().unwrap();
        let (mut gateway, mut edge) = (server("gateway", folder.path()), server("edge", folder.path()));
        flags.iter().for_each(|(flag, value)| gateway.set(flag, value));
        gateway.set("--edge-listen", gateway.private);
        edge.set("--gateways", gateway.private);
        edge.set("--url", "wss://play.example.com");
        gateway.set("--edge-secret", EDGE_SECRET);
        edge.set("--edge-secret", EDGE_SECRET);
        gateway.start();
        gateway.wait_for_log("listening on").await;
        edge.start();
        edge.wait_for_log("anybody could forge that gateway's credentials").await;
    }
}

#[tokio::test]
async fn a_reload_ends_no_server_that_has_nothing_to_reload() {
    use crate::harness::{Cluster, Shape, send_signal};
    let cluster = Cluster::start(Shape { nodes: 1, replicas: 1, edges: 1, ..Shape::default() }).await;
    for server in cluster.nodes.iter().chain(&cluster.gateways).chain(&cluster.edges) {
        send_signal(server.pid(), nix::sys::signal::Signal::SIGHUP);
    }
    super::player(&cluster, zonedb_model::Key(1)).await;
    super::Wire::greet(&cluster.edges[0], super::hello("")).await.unwrap();
}
