//! Roles, claims, `onAdmit` and kicks, with the game of `docs/guides/access.md`.

use crate::front_door::{Wire, hello};
use crate::harness::relay::{Hold, Relays};
use crate::harness::{Cluster, JWT_SECRET, PATIENCE, Shape, eventually};
use serde_json::{Value as Json, json};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use zonedb_client::{Builder, Client, Error, Event, sign_jwt_with};
use zonedb_model::schema::Game;
use zonedb_model::{Key, SessionId, ShardId, Value};
use zonedb_protocol::{ClientMessage, ErrorCode, Hello, ServerMessage, binary};
use zonedb_script::Sources;

const MORE_CALLS: &str = r#"
export const boot = call(player, { who: t.key() }, (ctx) => ctx.kick("idle")).addressedTo("who");
export const shove = call(player, { who: t.key(), to: t.point() }, (ctx, { to }) => {
  ctx.update(player, ctx.key, { at: to });
}).addressedTo("who");
export const boot_in_vain = call(player, {}, (ctx) => {
  ctx.kick("in vain");
  ctx.reject("no");
});
export const whoami = call(player, {}, (ctx) => [...ctx.roles, ctx.hasRole("gm"), ctx.claim("name") ?? null]);
"#;

pub fn source() -> String {
    let guide = include_str!("../../../../docs/guides/access.md");
    let (code, _) = guide.split_once("```ts\n").unwrap().1.split_once("```").unwrap();
    code.to_owned() + MORE_CALLS
}

fn compile(source: &str, previous: Option<&Game>) -> Game {
    zonedb_script::compile(&Sources::single(source), previous).unwrap()
}

/// Two edges before two gateways.
pub fn shape() -> Shape {
    Shape { game: Some(compile(&source(), None)), gateways: 2, edges: 2, ..Shape::default() }
}

pub fn jwt(player: u64, claims: Json) -> String {
    sign_jwt_with(JWT_SECRET, &player.to_string(), Duration::from_secs(3600), claims)
}

pub async fn client(cluster: &Cluster, player: u64, claims: Json) -> Client {
    cluster.client_builder(Key(player)).credential(jwt(player, claims)).connect().await.unwrap()
}

/// A client, and the error with which it has stopped.
struct Watched {
    client: Client,
    stopped: Arc<Mutex<Option<zonedb_protocol::Error>>>,
}

impl Watched {
    async fn connect(builder: Builder) -> Self {
        let stopped = Arc::new(Mutex::new(None));
        let seen = stopped.clone();
        let builder = builder.patience(PATIENCE).on_event(move |event| {
            if let Event::Stopped(error) = event {
                *seen.lock().unwrap() = Some(error.clone());
            }
        });
        Self { client: builder.connect().await.unwrap(), stopped }
    }

    async fn assert_forbidden(&self, reason: &str) {
        let error = eventually("the client to stop", async || self.stopped.lock().unwrap().clone()).await;
        assert_eq!((error.code, error.message.as_str()), (ErrorCode::Forbidden, reason));
    }
}

fn code_of<T>(result: Result<T, Error>) -> Option<ErrorCode> {
    match result {
        Err(Error::Refused(error)) => Some(error.code),
        _ => None,
    }
}

async fn ban(cluster: &Cluster, who: u64) {
    let (who, words) = (format!("who={who}"), ["reason=spam", "--as", "ada", "--role", "gm"]);
    let output = cluster.cli(&[&["call", "ban", &who][..], &words].concat()).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn calls_and_queries_that_require_a_role_refuse_all_who_lack_it() {
    let cluster = Cluster::start(shape()).await;
    let master = client(&cluster, 1, json!({ "roles": ["gm", "tester"], "name": "Ada" })).await;
    let support = client(&cluster, 2, json!({ "roles": "support" })).await;
    let former = client(&cluster, 3, json!({ "roles": "former gm" })).await;
    let guest = Client::builder(cluster.urls().iter()).patience(PATIENCE).connect().await.unwrap();

    let text = |text: &str| Value::Text(text.into());
    let whoami = async |client: &Client| client.call("whoami", json!({})).await.unwrap().value;
    assert_eq!(
        whoami(&master).await,
        Value::List(vec![text("gm"), text("tester"), Value::Bool(true), text("Ada")])
    );
    assert_eq!(whoami(&guest).await, Value::List(vec![Value::Bool(false), Value::Null]));

    master.call("pardon", json!({ "who": 2 })).await.unwrap();
    for client in [&support, &former, &guest] {
        assert_eq!(code_of(client.call("pardon", json!({ "who": 2 })).await), Some(ErrorCode::Unauthorized));
    }
    assert_eq!(code_of(guest.subscribe("inspect", json!({ "who": 1 })).await), Some(ErrorCode::Unauthorized));
    let inspected = support.subscribe("inspect", json!({ "who": 1 })).await.unwrap();
    assert_eq!(inspected.row("player", Key(1)).unwrap().get("name"), Some(text("Ada")));
}

/// Bug k-ban. The player never falls silent, so nothing but the ban can end its connection.
#[tokio::test]
async fn a_player_who_keeps_calling_is_put_out_by_a_ban_without_a_kick_and_then_commits_nothing() {
    let game = source().replace("ctx.kick(`banned: ${reason}`);", "")
        + "export const sign = call(player, { name: t.string() }, (ctx, { name }) => ctx.update(player, ctx.key, { name }));";
    assert!(!game.contains("ctx.kick(`banned"));
    let cluster = Cluster::start(Shape { game: Some(compile(&game, None)), ..shape() }).await;
    let master = client(&cluster, 1, json!({ "roles": ["gm"] })).await;
    let player = Watched::connect(cluster.client_builder(Key(7)).credential(jwt(7, json!({})))).await;
    let sign = async |number: u32| player.client.call("sign", json!({ "name": number.to_string() })).await;
    sign(0).await.unwrap();
    let (mut confirmed, mut sent) = (0, 0);
    let keep_calling = eventually("the player to be put out", async || {
        sent += 1;
        if sign(sent).await.is_ok() {
            confirmed = sent;
        }
        player.stopped.lock().unwrap().is_some().then_some(())
    });
    tokio::join!(keep_calling, ban(&cluster, 7));
    player.assert_forbidden("banned: spam").await;

    assert!(sign(sent + 1).await.is_err());
    let again = cluster.client_builder(Key(7)).credential(jwt(7, json!({}))).connect().await;
    assert_eq!(code_of(again), Some(ErrorCode::Forbidden));
    let seen = master.subscribe("inspect", json!({ "who": 7 })).await.unwrap();
    let name = seen.row("player", Key(7)).unwrap().get("name");
    // A call that was under way when the connection ended may have committed.
    let is_from_before = (confirmed..=sent).any(|number| name == Some(Value::Text(number.to_string())));
    assert!(is_from_before, "{name:?} after {confirmed} confirmed calls of {sent}");
}

#[tokio::test]
async fn roles_come_only_from_the_claim_that_the_gateways_name() {
    let gateway_flags = vec![("--jwt-roles-claim", "realm.roles")];
    let cluster = Cluster::start(Shape { gateway_flags, ..shape() }).await;
    for (claims, is_allowed) in [
        (json!({ "realm": { "roles": ["gm"] } }), true),
        (json!({ "realm.roles": ["gm"] }), true),
        (json!({ "roles": ["gm"] }), false),
    ] {
        let answer = client(&cluster, 1, claims.clone()).await.call("pardon", json!({ "who": 1 })).await;
        assert_eq!(answer.is_ok(), is_allowed, "{claims}");
    }
    let odd =
        cluster.client_builder(Key(1)).credential(jwt(1, json!({ "realm": { "roles": { "gm": true } } })));
    assert_eq!(code_of(odd.connect().await), Some(ErrorCode::Unauthorized));
    let huge = cluster.client_builder(Key(1)).credential(jwt(1, json!({ "name": "a".repeat(20_000) })));
    assert_eq!(code_of(huge.connect().await), Some(ErrorCode::Unauthorized));
}

#[tokio::test]
async fn a_token_does_not_resume_a_query_whose_role_the_player_has_lost() {
    let cluster = Cluster::start(shape()).await;
    let greet = async |hello: Hello| {
        let mut wire = Wire::open(&cluster.edges[0], binary::SUBPROTOCOL).await;
        wire.send(ClientMessage::Hello(hello.into())).await;
        wire
    };
    let subscription = zonedb_protocol::Subscription {
        id: zonedb_protocol::SubscriptionId(1),
        query: "inspect".into(),
        args: zonedb_model::Cells::numbered([Value::Int(1)]),
    };
    let mut wire = greet(hello(jwt(1, json!({ "roles": ["gm"] })))).await;
    wire.send(ClientMessage::Subscribe(subscription.clone())).await;
    let frame = wire.find(|it| if let ServerMessage::Frame(frame) = it { Some(frame) } else { None }).await;
    let token = zonedb_protocol::Token {
        subscriptions: vec![subscription],
        frontier: frame.frontier,
        seal: frame.seal,
    };

    let mut wire = greet(Hello { token: Some(token), ..hello(jwt(1, json!({}))) }).await;
    let first_news = wire.find(|message| match message {
        ServerMessage::SubscriptionFailed { error, .. } => Some(Some(error.code)),
        ServerMessage::Frame(_) => Some(None),
        _ => None,
    });
    assert_eq!(first_news.await, Some(ErrorCode::Unauthorized));
}

#[tokio::test]
async fn a_ban_ends_every_connection_of_a_player_and_refuses_new_ones() {
    let cluster = Cluster::start(shape()).await;
    let mut tabs = Vec::new();
    for server in cluster.edges.iter().chain(&cluster.gateways) {
        let builder = Client::builder([format!("ws://{}/", server.address)]).credential(cluster.jwt(Key(7)));
        let tab = Watched::connect(builder).await;
        tabs.push((tab.client.subscribe("nearby", json!({})).await.unwrap(), tab));
    }
    let bystander = cluster.client(Key(8)).await;
    tabs[0].1.client.call("walk", json!({ "to": { "x": 150, "y": 150 } })).await.unwrap();

    ban(&cluster, 7).await;
    for (_, tab) in &tabs {
        tab.assert_forbidden("banned: spam").await;
    }
    assert_eq!(code_of(cluster.client_builder(Key(7)).connect().await), Some(ErrorCode::Forbidden));
    bystander.call("walk", json!({ "to": { "x": 1, "y": 1 } })).await.unwrap();

    client(&cluster, 1, json!({ "roles": ["gm"] })).await.call("pardon", json!({ "who": 7 })).await.unwrap();
    cluster.client(Key(7)).await.call("walk", json!({ "to": { "x": 1, "y": 1 } })).await.unwrap();
}

#[tokio::test]
async fn a_kick_ends_sessions_and_lets_the_player_come_back() {
    let cluster = Cluster::start(shape()).await;
    let here = Watched::connect(cluster.client_builder(Key(7))).await;
    let away = hello(cluster.jwt(Key(7)));
    drop(Wire::greet(&cluster.edges[0], away.clone()).await.unwrap());
    assert!(here.client.call("boot_in_vain", json!({})).await.is_err());
    here.client.call("boot", json!({ "who": 7 })).await.unwrap();
    let resumed = Wire::greet(&cluster.edges[1], Hello { connection: 2, ..away }).await;
    assert_eq!(resumed.err(), Some(ErrorCode::Forbidden));
    let back = cluster.client(Key(7)).await;
    here.assert_forbidden("idle").await;
    back.call("whoami", json!({})).await.unwrap();
}

/// Only the connection with the highest number holds the session's lease, so leases do not say where a player is.
#[tokio::test]
async fn a_client_cannot_hide_from_a_kick_behind_an_old_connection_number() {
    let cluster = Cluster::start(shape()).await;
    // The higher number may close the lower before the kick does. That sets no scene, so another player then tries.
    'players: for player in 7..27 {
        let mut wires = Vec::new();
        for (gateway, connection) in cluster.gateways.iter().zip([9, 1]) {
            let hello = Hello { session: SessionId(5), connection, ..hello(cluster.jwt(Key(player))) };
            match Wire::greet(gateway, hello).await {
                Err(ErrorCode::Unavailable) if connection == 1 => continue 'players,
                greeted => wires.push(greeted.unwrap().0),
            }
        }
        ban(&cluster, player).await;
        assert_eq!(wires[0].goodbye().await, ErrorCode::Forbidden);
        let error =
            wires[1].find(|it| if let ServerMessage::Goodbye(error) = it { Some(error) } else { None }).await;
        assert!(wires[1].next().await.is_none());
        if (error.code, &*error.message) != (ErrorCode::Unavailable, "this session has connected again") {
            return assert_eq!(error.code, ErrorCode::Forbidden);
        }
    }
    panic!("the lower connection never lasted until its kick");
}

#[tokio::test]
async fn a_publish_that_adds_the_hook_applies_it_to_those_who_are_connected() {
    let open = compile(&source().replace("export const door =", "const door = () =>"), None);
    let cluster = Cluster::start(Shape { game: Some(open), ..shape() }).await;
    let (banned, other) =
        (Watched::connect(cluster.client_builder(Key(7))).await, cluster.client(Key(8)).await);
    let Err(Error::Rejected { reason, .. }) = banned.client.call("boot", json!({ "who": 7 })).await else {
        panic!("a game without the hook cannot kick")
    };
    assert!(reason.contains("index.ts:") && reason.contains("needs an `onAdmit` hook"), "{reason}");

    let strict = source().replace("if (reason)", "if (ctx.key === 7) ctx.reject(\"not you\"); if (reason)");
    cluster.operator.publish(compile(&strict, Some(cluster.game())), 1).await.unwrap();
    banned.assert_forbidden("not you").await;
    other.call("whoami", json!({})).await.unwrap();
}

/// A gateway may run `onAdmit` again at any time, which would also end the connection. Those requests are lost here,
/// so that only the kick can.
#[tokio::test]
async fn a_kick_that_no_gateway_has_heard_of_outlives_its_writer_and_a_move_of_its_row() {
    let relays = Relays::default();
    let mut cluster = Cluster::start(Shape { relays: Some(relays.clone()), edges: 0, ..shape() }).await;
    let (mut player, _) = Wire::greet(&cluster.gateways[0], hello(cluster.jwt(Key(7)))).await.unwrap();
    let master = client(&cluster, 1, json!({ "roles": ["gm"] })).await;
    relays.hold(Hold::ConnectNotices);
    relays.hold(Hold::Kicks);
    master.call("ban", json!({ "who": 7, "reason": "spam" })).await.unwrap();
    let shove = || master.call("shove", json!({ "who": 7, "to": { "x": 150, "y": 10 } }));
    assert_eq!((shove().await.unwrap().shard, shove().await.unwrap().shard), (ShardId(0), ShardId(1)));
    let writer = cluster.writer(ShardId(1)).await;
    cluster.nodes[writer].kill();
    // While a node is away, a new gateway depends on the requests that are being lost, and would soon close the player.
    cluster.nodes[writer].start();
    relays.release_only(Hold::Kicks);
    assert_eq!(player.goodbye().await, ErrorCode::Forbidden);
    let kicks =
        async || cluster.gateways[0].metric("gateway_kicks_total").await.filter(|kicks| *kicks == 1.0);
    eventually("the kick to be counted", kicks).await;
}

/// The bug kits-5. The hook cannot read the player's row under the first new game, and bans it under the second.
///
/// In between, the player could neither connect again nor move to another gateway. So a stall must cause neither.
#[tokio::test]
async fn a_row_whose_migration_fails_puts_off_the_hooks_verdict_and_is_no_ban() {
    let cluster = Cluster::start(Shape { gateways: 1, ..shape() }).await;
    let patient = cluster.client_builder(Key(7)).configure(|config| config.silence_limit = PATIENCE);
    let player = Watched::connect(patient).await;
    player.client.call("whoami", json!({})).await.unwrap();
    let with_migration =
        |name| format!("{} export const shout = migrate(player, (old) => ({{ name: {name} }}));", source());
    let with_migration = |name| with_migration(name).replace("claims, onAdmit", "claims, migrate, onAdmit");
    let faulty = compile(&with_migration("old.name.split(' ')[1].toUpperCase()"), Some(cluster.game()));
    let corrected = with_migration("old.name").replace("if (reason)", "ctx.reject('not you'); if (reason)");
    let corrected = compile(&corrected, Some(&faulty));
    cluster.operator.publish(faulty, 1).await.unwrap();
    let newcomer = async || Wire::greet(&cluster.edges[0], hello(jwt(7, json!({})))).await.err();
    assert_eq!(eventually("a refusal", newcomer).await, ErrorCode::Unavailable);
    player.client.call("whoami", json!({})).await.unwrap();
    cluster.operator.publish(corrected, 2).await.unwrap();
    player.assert_forbidden("not you").await;
}
