//! Secrets are rotated while the cluster runs, in the steps that `docs/operating/secure.md` gives.

use crate::front_door::{Wire, hello};
use crate::harness::{
    ADMIN_TOKEN, Cluster, Crowd, EDGE_SECRET, JWT_SECRET, PATIENCE, Process, SECRET, Shape, Tally,
    eventually, get_with,
};
use serde_json::json;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use zonedb_client::{Client, sign_jwt};
use zonedb_format::{Message, Peer};
use zonedb_model::{GatewayId, Key};
use zonedb_net::{Config, Event, Net, Refusal, Secret};
use zonedb_operator::Operator;
use zonedb_protocol::ErrorCode;

const NEW_SECRET: &str = "the second secret of a test's cluster";
const NEW_ADMIN_TOKEN: &str = "the second admin token of a test";
const NEW_EDGE_SECRET: &str = "the second secret of a test's edges";
const NEW_JWT_SECRET: &str = "the second key of a test's JWTs";
const NEW_SIGNING_SECRET: &str = "the second signing secret of a test";

/// A cluster in which each server has a secrets file of its own, so that they can take up a change one by one.
struct Rotation {
    cluster: Cluster,
    version: u32,
    secrets: BTreeMap<&'static str, Vec<&'static str>>,
}

impl Rotation {
    async fn start() -> Self {
        let mut cluster = Cluster::start(Shape { gateways: 2, edges: 2, ..Shape::default() }).await;
        let folder = cluster.folder().to_owned();
        for server in cluster.edges.iter_mut().chain(&mut cluster.gateways).chain(&mut cluster.nodes) {
            let file = folder.join(format!("{}.toml", server.name));
            std::fs::write(&file, "").unwrap();
            server.set("--secrets-file", file.display());
            server.kill();
            server.start();
        }
        cluster.wait_ready().await;
        Self { cluster, version: 0, secrets: BTreeMap::new() }
    }

    fn file_of(&self, server: &Process) -> PathBuf {
        self.cluster.folder().join(format!("{}.toml", server.name))
    }

    fn text_for(&self, server: &Process) -> String {
        let is_held = |name: &str| name == "edge-secret" || !server.name.starts_with("edge");
        let held = self.secrets.iter().filter(|(name, _)| is_held(name));
        held.fold(format!("version = {}\n", self.version), |text, (name, listed)| {
            format!("{text}{name} = {listed:?}\n")
        })
    }

    /// Gives the servers these secrets, each once the last has taken them up.
    async fn roll_out(&mut self, changes: &[(&'static str, &[&'static str])]) {
        self.change(changes);
        for server in self.servers() {
            self.write_file(server);
            self.wait_for(server).await;
        }
    }

    /// Gives the servers these secrets all at once, as a shared file does.
    async fn switch_over(&mut self, changes: &[(&'static str, &[&'static str])]) {
        self.change(changes);
        self.servers().for_each(|server| self.write_file(server));
        for server in self.servers() {
            self.wait_for(server).await;
        }
    }

    fn change(&mut self, changes: &[(&'static str, &[&'static str])]) {
        self.version += 1;
        self.secrets.extend(changes.iter().map(|(name, listed)| (*name, listed.to_vec())));
    }

    fn servers(&self) -> impl Iterator<Item = &Process> {
        self.cluster.nodes.iter().chain(&self.cluster.gateways).chain(&self.cluster.edges)
    }

    fn write_file(&self, server: &Process) {
        std::fs::write(self.file_of(server), self.text_for(server)).unwrap();
    }

    async fn wait_for(&self, server: &Process) {
        let has_it =
            async || (server.metric("secrets_version").await? == f64::from(self.version)).then_some(());
        eventually(&format!("{} to take up its secrets", server.name), has_it).await;
    }

    fn seeds(&self) -> Vec<String> {
        self.cluster.join().split(',').map(String::from).collect()
    }
}

/// Why a server refuses a peer that has only this secret.
async fn refusal(address: String, me: Peer, secret: &str) -> Refusal {
    let config =
        Config { me, cluster_secret: Secret::new(secret), ..Config::operator(vec![address], secret) };
    let (mut net, mut events) = (Net::new(config), Vec::new());
    net.send(Peer::Seed(0), &Message::Ping(None));
    tokio::time::timeout(PATIENCE, net.receive(&mut events)).await.expect("the peer is refused");
    let [Event::Refused(_, refusal)] = events[..] else { panic!("{events:?}") };
    refusal
}

#[tokio::test]
async fn every_secret_is_rotated_under_load_with_no_failed_call_and_no_reset() {
    let mut rotation = Rotation::start().await;
    let issuing = Arc::new(Mutex::new(JWT_SECRET));
    let crowd = Crowd::start_with(&rotation.cluster, |key| {
        let issuing = issuing.clone();
        let renew = move || sign_jwt(&issuing.lock().unwrap(), &key.to_string(), Duration::from_secs(3600));
        rotation.cluster.client_builder(key).renew_credential(renew)
    })
    .await;
    let (_, absent_guest) = Wire::greet(&rotation.cluster.edges[0], hello("")).await.unwrap();

    rotation.roll_out(&[("secret", &[NEW_SECRET, SECRET]), ("signing-secret", &[SECRET])]).await;
    rotation.roll_out(&[("secret", &[NEW_SECRET])]).await;
    crowd.carry_on().await;
    rotation.roll_out(&[("admin-token", &[NEW_ADMIN_TOKEN, ADMIN_TOKEN])]).await;
    rotation.cluster.operator = Operator::new(rotation.seeds(), NEW_ADMIN_TOKEN);
    rotation.roll_out(&[("admin-token", &[NEW_ADMIN_TOKEN])]).await;
    crowd.carry_on().await;
    rotation.roll_out(&[("edge-secret", &[NEW_EDGE_SECRET, EDGE_SECRET])]).await;
    rotation.roll_out(&[("edge-secret", &[NEW_EDGE_SECRET])]).await;
    crowd.carry_on().await;
    rotation.roll_out(&[("jwt-secret", &[NEW_JWT_SECRET, JWT_SECRET])]).await;
    *issuing.lock().unwrap() = NEW_JWT_SECRET;
    let (mut thief, _) =
        Wire::greet(&rotation.cluster.edges[0], hello(rotation.cluster.jwt(Key(99)))).await.unwrap();
    rotation.roll_out(&[("jwt-secret", &[NEW_JWT_SECRET])]).await;
    assert_eq!(thief.goodbye().await, ErrorCode::Expired);
    crowd.carry_on().await;

    // Servers that start afresh have only the new secrets, and take the tokens that the old ones made.
    let cluster = &mut rotation.cluster;
    for index in 0..2 {
        for server in [&mut cluster.nodes[index], &mut cluster.gateways[index]] {
            server.terminate().await;
            server.start();
            server.wait_ready().await;
        }
        cluster.wait_ready().await;
        crowd.carry_on().await;
    }
    assert_eq!(crowd.audit(cluster).await, Tally::default());

    let (_, back) = Wire::greet(&cluster.edges[1], hello(absent_guest.credential.unwrap())).await.unwrap();
    assert_eq!(back.caller, absent_guest.caller);
    let (node, gateway) = (cluster.nodes[2].address.to_string(), &cluster.gateways[0]);
    assert_eq!(refusal(node.clone(), Peer::Gateway(GatewayId(0)), SECRET).await, Refusal::Secret);
    assert_eq!(refusal(node, Peer::Operator(1), ADMIN_TOKEN).await, Refusal::AdminToken);
    let as_edge = Peer::Edge(Default::default());
    assert_eq!(refusal(gateway.private.to_string(), as_edge, EDGE_SECRET).await, Refusal::EdgeSecret);
    assert_eq!(Wire::greet(gateway, hello(cluster.jwt(Key(99)))).await.err(), Some(ErrorCode::Unauthorized));
    for (token, status) in [(ADMIN_TOKEN, 401), (NEW_ADMIN_TOKEN, 200)] {
        let header = format!("Authorization: Bearer {token}\r\n");
        assert_eq!(get_with(gateway.http, "/console/api/status", &header).await.unwrap().0, status);
    }
}

/// Every link in the cluster is then closed and made again within the same second.
#[tokio::test]
async fn no_call_fails_when_all_servers_drop_their_old_secrets_at_once() {
    let mut rotation = Rotation::start().await;
    let crowd = Crowd::start(&rotation.cluster).await;
    let both: [(_, &[_]); 3] = [
        ("secret", &[NEW_SECRET, SECRET]),
        ("signing-secret", &[SECRET]),
        ("edge-secret", &[NEW_EDGE_SECRET, EDGE_SECRET]),
    ];
    rotation.switch_over(&both).await;
    rotation.switch_over(&[("secret", &[NEW_SECRET]), ("edge-secret", &[NEW_EDGE_SECRET])]).await;
    let edge = &rotation.cluster.edges;
    let failovers = async || {
        Some(edge[0].metric("edge_failovers_total").await? + edge[1].metric("edge_failovers_total").await?)
    };
    eventually("the edges' links to be closed", async || failovers().await.filter(|count| *count > 0.0))
        .await;
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&rotation.cluster).await, Tally::default());
}

#[tokio::test]
async fn a_guest_who_visits_while_the_signing_secret_is_rotated_keeps_its_character() {
    let mut rotation = Rotation::start().await;
    let urls = rotation.cluster.urls();
    let connect = async |credential: String| {
        Client::builder(urls.iter()).credential(credential).patience(PATIENCE).connect().await
    };
    let playing = connect(String::new()).await.unwrap();
    let (caller, first) = (playing.caller(), playing.credential());
    drop(playing);

    rotation.roll_out(&[("signing-secret", &[SECRET, NEW_SIGNING_SECRET])]).await;
    rotation.roll_out(&[("signing-secret", &[NEW_SIGNING_SECRET, SECRET])]).await;
    let playing = connect(first.clone()).await.unwrap();
    rotation.roll_out(&[("signing-secret", &[NEW_SIGNING_SECRET])]).await;
    playing.call("join", json!({})).await.unwrap();
    assert_eq!(connect(playing.credential()).await.unwrap().caller(), caller);
    assert!(connect(first).await.is_err());
}

#[tokio::test]
async fn a_guest_who_stays_online_while_the_signing_secret_is_rotated_keeps_its_character() {
    let mut rotation = Rotation::start().await;
    let urls = rotation.cluster.urls();
    let connect = async |credential: String| {
        Client::builder(urls.iter()).credential(credential).patience(PATIENCE).connect().await.unwrap()
    };
    let playing = connect(String::new()).await;
    let first = playing.credential();

    rotation.roll_out(&[("signing-secret", &[SECRET, NEW_SIGNING_SECRET])]).await;
    rotation.switch_over(&[("signing-secret", &[NEW_SIGNING_SECRET, SECRET])]).await;
    eventually("a new credential", async || (playing.credential() != first).then_some(())).await;
    rotation.switch_over(&[("signing-secret", &[NEW_SIGNING_SECRET])]).await;
    playing.call("join", json!({})).await.unwrap();
    assert_eq!(connect(playing.credential()).await.caller(), playing.caller());
}

/// The bug sockets-1. An edge chooses a gateway by the client's session, so about half of these guests meet the one that is behind.
#[tokio::test]
async fn a_gateway_that_has_missed_a_rotation_makes_no_guest_pass_for_another_worlds() {
    let mut rotation = Rotation::start().await;
    let urls = rotation.cluster.urls();
    let connect = async |urls: &[String], credential: String| {
        Client::builder(urls).credential(credential).patience(PATIENCE).connect().await
    };
    connect(&urls, String::new()).await.unwrap();
    rotation.change(&[("signing-secret", &[NEW_SIGNING_SECRET, SECRET])]);
    rotation.write_file(&rotation.cluster.gateways[0]);
    rotation.wait_for(&rotation.cluster.gateways[0]).await;
    // The other gateway hears of the new secret only once it is asked about such a guest.
    let mut guests = Vec::new();
    for _ in 0..16 {
        let greeted = async || Wire::greet(&rotation.cluster.gateways[0], hello("")).await.ok();
        guests.push(eventually("a new guest", greeted).await.1);
    }
    for guest in guests {
        assert_eq!(connect(&urls, guest.credential.unwrap()).await.unwrap().caller(), guest.caller);
    }
    for _ in 0..4 {
        let refusal = connect(&urls, "guest.7.of-another-world".into()).await.err();
        assert!(
            matches!(refusal, Some(zonedb_client::Error::Refused(it)) if it.code == ErrorCode::Unauthorized)
        );
    }
}

/// The bug latch-9.
#[tokio::test]
async fn a_gateway_that_has_had_no_guest_runs_on_when_it_misses_a_rotation() {
    let mut rotation = Rotation::start().await;
    rotation.change(&[("signing-secret", &[NEW_SIGNING_SECRET, SECRET])]);
    // Only a gateway that has read the record says that a guest is another world's.
    eventually("the record to be read", async || {
        let refusal =
            Wire::greet(&rotation.cluster.gateways[1], hello("guest.7.of-another-world")).await.err()?;
        (refusal == ErrorCode::Unauthorized).then_some(())
    })
    .await;
    // After a restart, even the world's first guest has the new secret.
    rotation.write_file(&rotation.cluster.gateways[0]);
    rotation.cluster.gateways[0].kill();
    rotation.cluster.gateways[0].start();
    rotation.cluster.wait_ready().await;
    let [ahead, behind] = &rotation.cluster.gateways[..] else { panic!("there are two gateways") };
    let (_, guest) = eventually("a new guest", async || Wire::greet(ahead, hello("")).await.ok()).await;
    let credential = guest.credential.unwrap();
    // The guest is handed over if the other gateway can be reached.
    let caller = Wire::greet(behind, hello(credential.clone())).await.map(|(_, welcome)| welcome.caller);
    assert!([Ok(guest.caller), Err(ErrorCode::Unavailable)].contains(&caller), "{caller:?}");
    behind.wait_for_log("a secret that this gateway lacks").await;

    rotation.write_file(behind);
    rotation.wait_for(behind).await;
    let greeted = async || Wire::greet(behind, hello(credential.clone())).await.ok();
    assert_eq!(eventually("the guest to be welcomed", greeted).await.1.caller, guest.caller);
}

#[tokio::test]
async fn a_faulty_file_changes_nothing_and_is_reported_without_its_secrets() {
    let mut rotation = Rotation::start().await;
    rotation.roll_out(&[("admin-token", &[ADMIN_TOKEN])]).await;
    let (gateway, edge) = (&rotation.cluster.gateways[0], &rotation.cluster.edges[0]);
    let good = rotation.text_for(gateway).replace("version = 1", "version = 2");
    for (server, text, says) in [
        (gateway, format!("{good}secret = \"{NEW_SECRET}"), "gateway-1.toml:3"),
        (gateway, format!("{good}secert = {NEW_SECRET:?}"), "unknown field `secert`"),
        (gateway, format!("{good}secret = \"short\""), "needs 16 characters"),
        (gateway, String::new(), "`admin-token` is gone"),
        (gateway, format!("{good}secret = {:?}", [NEW_SECRET, SECRET]), "set `signing-secret` to it"),
        (gateway, format!("{good}secret = {NEW_SECRET:?}"), "would lock every guest out"),
        (gateway, format!("{good}edge-secret = {SECRET:?}"), "the same as --secret"),
        (gateway, format!("{good}edge-secret = {ADMIN_TOKEN:?}"), "the same as --admin-token"),
        (gateway, format!("{good}edge-secret = {JWT_SECRET:?}"), "the same as --jwt-secret"),
        (gateway, format!("{good}jwt-public-key = {NEW_SECRET:?}"), "public key in PEM"),
        (edge, good.clone(), "an edge must not hold `admin-token`"),
    ] {
        std::fs::write(rotation.file_of(server), text).unwrap();
        server.wait_for_log(says).await;
        eventually("the alarm", async || server.metric("secrets_refused").await.filter(|it| *it == 1.0))
            .await;
        assert_eq!(server.metric("secrets_version").await, Some(1.0));
        assert!(!server.log().contains(NEW_SECRET));
    }
    rotation.cluster.client(Key(1)).await.call("join", json!({})).await.unwrap();
}

#[tokio::test]
async fn a_mistake_that_only_gateways_refuse_can_be_taken_out_of_a_shared_file_again() {
    let mut rotation = Rotation::start().await;
    rotation.change(&[("jwt-public-key", &["this is not a public key"])]);
    rotation.servers().for_each(|server| rotation.write_file(server));
    rotation.cluster.gateways[0].wait_for_log("public key in PEM").await;
    rotation.wait_for(&rotation.cluster.nodes[0]).await;

    rotation.secrets.clear();
    rotation.switch_over(&[("admin-token", &[NEW_ADMIN_TOKEN, ADMIN_TOKEN])]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_followed_takes_up_a_new_admin_token_or_ends_with_an_error() {
    let mut rotation = Rotation::start().await;
    rotation.switch_over(&[("admin-token", &[ADMIN_TOKEN])]).await;
    let file = rotation.file_of(&rotation.cluster.nodes[0]);
    let [mut following, mut stale] = ["following", "stale"].map(|name| {
        let mut log = Process::new("log", name.into(), rotation.cluster.folder());
        log.args = ["log", "--follow"].map(String::from).into();
        log.set("--join", rotation.cluster.join());
        log.set("--admin-token", ADMIN_TOKEN);
        log
    });
    following.set("--secrets-file", file.display());
    let at = rotation.cluster.centre(zonedb_model::ShardId(0));
    rotation.cluster.load_players([(Key(777_001), at)]).await;
    for log in [&mut following, &mut stale] {
        log.start();
        log.wait_for_log("777001").await;
    }
    rotation.switch_over(&[("admin-token", &[NEW_ADMIN_TOKEN, ADMIN_TOKEN])]).await;
    following.wait_for_log("using new secrets").await;
    rotation.cluster.operator = Operator::new(rotation.seeds(), NEW_ADMIN_TOKEN);
    rotation.switch_over(&[("admin-token", &[NEW_ADMIN_TOKEN])]).await;
    rotation.cluster.load_players([(Key(777_002), at)]).await;
    following.wait_for_log("777002").await;
    assert!(!stale.wait().await.success());
}
