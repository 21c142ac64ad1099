//! Who gets in, and as whom.

use super::{Wire, hello, player};
use crate::harness::{ADMIN_TOKEN, Cluster, JWT_SECRET, Process, SECRET, Shape, eventually};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::KeyPair;
use serde_json::{Value as Json, json};
use std::sync::{Arc, Mutex};
use zonedb_client::{Client, Disconnect, Event, Traffic};
use zonedb_model::{Cells, Key, Value};
use zonedb_protocol::{Answer, Call, ClientMessage, ErrorCode, Hello, ServerMessage, binary};

pub(super) const REFUSED: Result<Key, ErrorCode> = Err(ErrorCode::Unauthorized);

pub(super) async fn caller(gateway: &Process, credential: &str) -> Result<Key, ErrorCode> {
    Wire::greet(gateway, hello(credential)).await.map(|(_, welcome)| welcome.caller)
}

pub(super) fn in_seconds(seconds: i64) -> i64 {
    jsonwebtoken::get_current_timestamp() as i64 + seconds
}

fn by_secret(secret: &str, claims: &Json) -> String {
    jsonwebtoken::encode(&Header::default(), claims, &EncodingKey::from_secret(secret.as_bytes())).unwrap()
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap()
}

fn jwk(key: &KeyPair, id: &str) -> Json {
    let [x, y] = [1..33, 33..65].map(|half| BASE64_URL_SAFE_NO_PAD.encode(&key.public_key_raw()[half]));
    json!({ "keys": [{ "kty": "strange" }, { "kty": "EC", "crv": "P-256", "kid": id, "x": x, "y": y }] })
}

fn by_key(key: &KeyPair, id: &str, claims: &Json) -> String {
    let header = Header { kid: Some(id.into()), ..Header::new(Algorithm::ES256) };
    jsonwebtoken::encode(&header, claims, &EncodingKey::from_ec_der(&key.serialize_der())).unwrap()
}

#[tokio::test]
async fn forged_expired_and_unsigned_jwts_are_refused() {
    let cluster = Cluster::start(Shape::default()).await;
    let claims = json!({ "sub": "7", "exp": in_seconds(3600) });
    let genuine = by_secret(JWT_SECRET, &claims);
    assert_eq!(caller(&cluster.gateways[0], &genuine).await, Ok(Key(7)));

    let part = |json: Json| BASE64_URL_SAFE_NO_PAD.encode(json.to_string());
    let [header, body, signature] = genuine.split('.').collect::<Vec<_>>()[..] else { panic!() };
    for (what, credential) in [
        ("another secret", by_secret("a guess", &claims)),
        (
            "another subject",
            format!("{header}.{}.{signature}", part(json!({ "sub": "8", "exp": claims["exp"] }))),
        ),
        ("no signature", format!("{header}.{body}.")),
        ("no algorithm", format!("{}.{body}.", part(json!({ "alg": "none" })))),
        ("a key of its own", by_key(&new_key(), "mine", &claims)),
        ("expired", by_secret(JWT_SECRET, &json!({ "sub": "7", "exp": in_seconds(-3600) }))),
        ("for ever", by_secret(JWT_SECRET, &json!({ "sub": "7" }))),
        (
            "early",
            by_secret(JWT_SECRET, &json!({ "sub": "7", "exp": claims["exp"], "nbf": in_seconds(1800) })),
        ),
        (
            "early, in text",
            by_secret(
                JWT_SECRET,
                &json!({ "sub": "7", "exp": claims["exp"], "nbf": in_seconds(1800).to_string() }),
            ),
        ),
        (
            "early by more than 64 bits hold",
            by_secret(JWT_SECRET, &json!({ "sub": "7", "exp": claims["exp"], "nbf": 1e30 })),
        ),
        (
            "for an audience that is a number",
            by_secret(JWT_SECRET, &json!({ "sub": "7", "exp": claims["exp"], "aud": 5 })),
        ),
        ("nobody", by_secret(JWT_SECRET, &json!({ "exp": claims["exp"] }))),
        ("a bare key", "7".into()),
    ] {
        assert_eq!(caller(&cluster.gateways[0], &credential).await, REFUSED, "{what}");
    }
}

#[tokio::test]
async fn a_connection_ends_with_its_jwt_and_resumes_with_the_next() {
    let cluster = Cluster::start(Shape::default()).await;
    // All but a few seconds of the leeway have passed.
    let brief = || by_secret(JWT_SECRET, &json!({ "sub": "7", "exp": in_seconds(-24) }));
    let events = Arc::new(Mutex::new(Vec::new()));
    let noted = events.clone();
    let builder = Client::builder(cluster.urls().iter()).renew_credential(brief);
    let client =
        builder.on_event(move |event| noted.lock().unwrap().push(event.clone())).connect().await.unwrap();
    client.call("join", json!({})).await.unwrap();
    let _view = client.subscribe("view", json!({ "radius": 5 })).await.unwrap();

    let (mut lasting, _) = Wire::greet(&cluster.gateways[0], hello(cluster.jwt(Key(8)))).await.unwrap();
    let credential = brief();
    let (mut wire, _) = Wire::greet(&cluster.gateways[0], hello(&credential)).await.unwrap();
    assert_eq!(wire.goodbye().await, ErrorCode::Expired);
    assert_eq!(caller(&cluster.gateways[0], &credential).await, REFUSED);
    lasting.send(ClientMessage::Hello(hello("").into())).await;
    assert_eq!(lasting.goodbye().await, ErrorCode::Protocol, "it was still open");

    eventually("a resume", async || events.lock().unwrap().contains(&Event::Resumed).then_some(())).await;
    client.call("move", json!({ "to": { "x": 11, "y": 10 } })).await.unwrap();
    let events = events.lock().unwrap();
    let expired = |event: &Event| matches!(event, Event::Disconnected(Disconnect::Goodbye(error)) if error.code == ErrorCode::Expired);
    assert!(
        events.iter().any(expired) && !events.iter().any(|event| matches!(event, Event::Reset(_))),
        "{events:?}"
    );
}

#[tokio::test]
async fn a_guest_is_the_same_on_every_gateway_that_takes_guests_and_cannot_become_another() {
    let mut cluster = Cluster::start(Shape { gateways: 2, ..Shape::default() }).await;
    let (_, guest) = Wire::greet(&cluster.gateways[0], hello("")).await.unwrap();
    let (_, other) = Wire::greet(&cluster.gateways[0], hello("")).await.unwrap();
    let credential = guest.credential.unwrap();
    assert_eq!(caller(&cluster.gateways[1], &credential).await, Ok(guest.caller));
    for victim in [other.caller, Key(7)] {
        let forged = credential.replace(&guest.caller.to_string(), &victim.to_string());
        assert_eq!(caller(&cluster.gateways[1], &forged).await, REFUSED);
    }

    let strict = cluster.add_gateway();
    strict.set("--guests", "off");
    strict.start();
    strict.wait_ready().await;
    assert_eq!(caller(strict, "").await, REFUSED);
    assert_eq!(caller(strict, &credential).await, Err(ErrorCode::Forbidden));
}

#[tokio::test]
async fn a_guests_credential_goes_to_its_own_world_at_any_address_and_to_no_other() {
    let mut home = Cluster::start(Shape::default()).await;
    let gateway_flags = vec![("--signing-secret", "the signing secret of another world")];
    let other = Cluster::start(Shape { gateway_flags, ..Shape::default() }).await;
    let guest = Client::builder(home.urls().iter()).connect().await.unwrap();
    let visit = async |url: String| {
        let (credential, has_sent) = (guest.credential(), Arc::new(Mutex::new(false)));
        let (seen, issued) = (has_sent.clone(), credential.split('@').next().unwrap().to_owned());
        let builder = Client::builder([url]).credential(&credential).tap(move |traffic| {
            *seen.lock().unwrap() |=
                matches!(traffic, Traffic::Sent(it) if format!("{it:?}").contains(&issued));
        });
        let caller = builder.connect().await.map(|client| client.caller()).map_err(|error| match error {
            zonedb_client::Error::Refused(error) => error.code,
            error => panic!("{error}"),
        });
        (caller, *has_sent.lock().unwrap())
    };
    assert_eq!(visit(other.urls()[0].clone()).await, (REFUSED, false));

    let moved = home.add_gateway();
    let url = format!("ws://{}", moved.address);
    moved.set("--guest-url", format!("{url}/play"));
    moved.set("--steer", "off");
    moved.start();
    moved.wait_ready().await;
    assert_eq!(visit(format!("{url}/play")).await, (Ok(guest.caller()), true));
    assert_eq!(visit(url).await, (Err(ErrorCode::Forbidden), false));
}

/// The bug k-guest-not-kept.
#[tokio::test]
async fn a_guest_that_was_made_unasked_can_be_played_again() {
    let cluster = Cluster::start(Shape::default()).await;
    let builder = || Client::builder(cluster.urls().iter());
    let (unasked, asked) =
        (builder().connect().await.unwrap(), builder().credential("").connect().await.unwrap());
    let data = std::env::var_os("XDG_DATA_HOME")
        .map_or_else(|| std::env::home_dir().unwrap().join(".local/share"), Into::into);
    let kept = std::fs::read_to_string(data.join("zonedb/unasked-guests")).unwrap();
    let find = |guest: &Client| {
        kept.split_whitespace().find(|it| it.starts_with(&format!("guest.{}.", guest.caller())))
    };
    assert_eq!(find(&asked), None);
    let again = builder().credential(find(&unasked).unwrap()).connect().await.unwrap();
    assert_eq!(again.caller(), unasked.caller());
}

/// Bug lock-1.
#[tokio::test]
async fn a_server_that_passes_a_guests_challenge_on_gets_no_credential() {
    let home = Cluster::start(Shape::default()).await;
    let credential = Client::builder(home.urls().iter()).connect().await.unwrap().credential();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, gateway) = (format!("ws://{}", listener.local_addr().unwrap()), home.gateways[0].address);
    tokio::spawn(async move {
        while let Ok((mut visitor, _)) = listener.accept().await {
            let mut world = tokio::net::TcpStream::connect(gateway).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut visitor, &mut world).await });
        }
    });
    let visit = Client::builder([url]).credential(&credential).connect().await;
    let is_refused =
        matches!(visit, Err(zonedb_client::Error::Refused(it)) if it.code == ErrorCode::Forbidden);
    assert!(is_refused, "the relay was sent the credential");
}

#[tokio::test]
async fn a_public_key_and_a_providers_changing_key_set_sign_players_in() {
    let [own, old, new] = [(); 3].map(|()| new_key());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let provider = format!("http://{}", listener.local_addr().unwrap());
    let (keys, discovery) =
        (Arc::new(Mutex::new(jwk(&old, "old"))), json!({ "jwks_uri": format!("{provider}/keys") }));
    let served = keys.clone();
    let routes = axum::Router::new()
        .route("/discovery", axum::routing::get(async move || discovery.to_string()))
        .route("/keys", axum::routing::get(async move || served.lock().unwrap().to_string()));
    tokio::spawn(axum::serve(listener, routes).into_future());

    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let public_key = cluster.folder().join("public.pem");
    std::fs::write(&public_key, own.public_key_pem()).unwrap();
    let gateway = cluster.add_gateway();
    gateway.set("--jwt-public-key", public_key.display());
    gateway.set("--jwt-key-set", format!("{provider}/discovery"));
    gateway.set("--jwt-audience", "driftmere");
    gateway.start();
    gateway.wait_ready().await;
    let settled = async |credential: String| {
        let attempt =
            async || Some(caller(gateway, &credential).await).filter(|it| *it != Err(ErrorCode::Unavailable));
        eventually("the provider's keys", attempt).await
    };

    let claims = json!({ "sub": "alice", "aud": "driftmere", "exp": in_seconds(3600) });
    let alice = settled(by_key(&own, "any", &claims)).await.unwrap();
    assert_eq!(settled(by_key(&old, "old", &claims)).await, Ok(alice));
    assert_eq!(settled(by_key(&new, "old", &claims)).await, REFUSED);
    assert_eq!(settled(by_secret(&own.public_key_pem(), &claims)).await, REFUSED);
    for audience in [json!("another game"), Json::Null] {
        let claims = json!({ "sub": "alice", "aud": audience, "exp": claims["exp"] });
        assert_eq!(settled(by_key(&old, "old", &claims)).await, REFUSED);
    }

    *keys.lock().unwrap() = jwk(&new, "new");
    eventually("the new key", async || caller(gateway, &by_key(&new, "new", &claims)).await.ok()).await;
    assert_eq!(settled(by_key(&old, "old", &claims)).await, REFUSED);
}

#[tokio::test]
async fn borrowing_a_session_and_a_number_is_not_acting_as_their_player() {
    let cluster = Cluster::start(Shape::default()).await;
    let (gateway, victim) = (&cluster.gateways[0], player(&cluster, Key(1)).await);
    let purse = victim.subscribe("inventory", json!({})).await.unwrap();
    let session = victim.with_core(|core, _| core.session());

    let hello = Hello { session, connection: 99, ..hello(cluster.jwt(Key(2))) };
    let (mut thief, welcome) = Wire::greet(gateway, hello).await.unwrap();
    let args = Cells::numbered([Value::Int(2), Value::Int(500)]);
    let give = Call { number: 1, name: "give".into(), args, settled_below: 1, born: welcome.time };
    thief.send(ClientMessage::Call(give)).await;
    let answer =
        thief.find(|it| if let ServerMessage::Answer { answer, .. } = it { Some(answer) } else { None });
    assert!(matches!(answer.await, Answer::Rejected { reason, .. } if reason == "join the game first"));

    victim.call("move", json!({ "to": { "x": 11, "y": 10 } })).await.unwrap();
    let moved = async || purse.rows().pop().filter(|row| row.to_json()["at"]["x"] == 11.0);
    assert_eq!(eventually("the victim's move", moved).await.get("gold"), Some(Value::Int(1000)));
}

#[tokio::test]
async fn one_connection_too_many_closes_that_identitys_oldest_and_foreign_pages_get_none() {
    let flags = vec![("--connections-each", "2"), ("--allow-origin", "https://play.example")];
    let cluster = Cluster::start(Shape { gateway_flags: flags, ..Shape::default() }).await;
    let gateway = &cluster.gateways[0];
    let mut wires = Vec::new();
    for key in [1, 2, 2, 2] {
        wires.push(Wire::greet(gateway, hello(cluster.jwt(Key(key)))).await.unwrap().0);
    }
    assert_eq!(wires.remove(1).goodbye().await, ErrorCode::Limit);
    for wire in &mut wires {
        assert_eq!([wire.receive().await, wire.receive().await], [const { ServerMessage::Heartbeat }; 2]);
    }

    for (origin, allowed) in
        [("https://play.example", true), ("http://localhost:5173", true), ("https://evil.example", false)]
    {
        let headers = [("sec-websocket-protocol", binary::SUBPROTOCOL), ("origin", origin)];
        assert_eq!(Wire::try_open(gateway, &headers).await.is_ok(), allowed, "{origin}");
    }
}

#[tokio::test]
async fn a_gateway_that_others_can_reach_needs_its_secrets() {
    let folder = tempfile::tempdir().unwrap();
    let mut gateway = Process::new("gateway", "gateway".into(), folder.path());
    gateway.set("--listen", format!("0.0.0.0:{}", gateway.address.port()));
    gateway.set("--join", "127.0.0.1:1");
    for (flags, advice) in [
        (&[("--jwt-secret", "short")][..], "needs --secret"),
        (&[("--secret", SECRET), ("--admin-token", ADMIN_TOKEN)], "--jwt-secret needs 16 characters"),
        (&[("--jwt-secret", JWT_SECRET)], "add --url"),
    ] {
        flags.iter().for_each(|(flag, value)| gateway.set(flag, value));
        gateway.start();
        assert_eq!(gateway.wait().await.code(), Some(1));
        assert!(gateway.log().lines().last().unwrap().contains(advice), "{}", gateway.log());
    }
}

#[tokio::test]
async fn a_session_that_reconnects_at_the_limit_closes_only_its_own_old_connection() {
    let flags = vec![("--connections-each", "2")];
    let cluster = Cluster::start(Shape { gateway_flags: flags, ..Shape::default() }).await;
    let (gateway, first) = (&cluster.gateways[0], hello(cluster.jwt(Key(1))));
    let (mut oldest, _) = Wire::greet(gateway, hello(cluster.jwt(Key(1)))).await.unwrap();
    let (mut half_open, _) = Wire::greet(gateway, first.clone()).await.unwrap();
    let _again = Wire::greet(gateway, Hello { connection: 2, ..first }).await.unwrap();
    half_open.goodbye().await;
    oldest.send(ClientMessage::Hello(hello("").into())).await;
    assert_eq!(oldest.goodbye().await, ErrorCode::Protocol, "it was still open");
}

#[tokio::test]
async fn the_limit_on_an_identitys_connections_holds_for_all_of_a_gateways_threads() {
    let flags = vec![("--connections-each", "2"), ("--threads", "4")];
    let cluster = Cluster::start(Shape { gateway_flags: flags, ..Shape::default() }).await;
    let mut wires = Vec::new();
    for _ in 0..8 {
        wires.push(Wire::greet(&cluster.gateways[0], hello(cluster.jwt(Key(1)))).await.unwrap().0);
    }
    for wire in &mut wires[..6] {
        assert_eq!(wire.goodbye().await, ErrorCode::Limit);
    }
}

#[tokio::test]
async fn a_providers_key_signs_in_only_players_of_the_issuer_that_it_names_or_that_the_operator_does() {
    let key = new_key();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let provider = format!("http://{}", listener.local_addr().unwrap());
    let discovery = json!({ "issuer": "ours", "jwks_uri": format!("{provider}/keys") });
    let keys = jwk(&key, "shared");
    let routes = axum::Router::new()
        .route("/discovery", axum::routing::get(async move || discovery.to_string()))
        .route("/keys", axum::routing::get(async move || keys.to_string()));
    tokio::spawn(axum::serve(listener, routes).into_future());

    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    for flag in [None, Some("chosen")] {
        let gateway = cluster.add_gateway();
        gateway.set("--jwt-key-set", format!("{provider}/discovery"));
        gateway.set("--jwt-audience", "driftmere");
        flag.into_iter().for_each(|issuer| gateway.set("--jwt-issuer", issuer));
        gateway.set("--jwt-issuer-alias", "chosen=ours");
        gateway.start();
        gateway.wait_ready().await;
        for issuer in [json!("ours"), json!("chosen"), json!("another tenant"), json!(5), Json::Null] {
            let claims = json!({ "sub": "7", "aud": "driftmere", "iss": issuer, "exp": in_seconds(3600) });
            let jwt = by_key(&key, "shared", &claims);
            let attempt =
                async || Some(caller(gateway, &jwt).await).filter(|it| *it != Err(ErrorCode::Unavailable));
            let expected = if issuer == flag.unwrap_or("ours") { Ok(Key(7)) } else { REFUSED };
            assert_eq!(eventually("the provider's keys", attempt).await, expected, "{issuer}");
        }
    }
}

/// The bug door-2. The edge gives about half of the players to the gateway without keys first.
#[tokio::test]
async fn a_gateway_that_lacks_the_providers_keys_is_not_ready_and_leaves_its_players_to_others() {
    let key = new_key();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (provider, keys) = (format!("http://{}", listener.local_addr().unwrap()), jwk(&key, "one"));
    let routes = axum::Router::new().route("/keys", axum::routing::get(async move || keys.to_string()));
    tokio::spawn(axum::serve(listener, routes).into_future());

    let mut cluster = Cluster::start(Shape { gateways: 2, edges: 1, ..Shape::default() }).await;
    for (gateway, path) in cluster.gateways.iter_mut().zip(["keys", "absent"]) {
        gateway.kill();
        gateway.set("--jwt-key-set", format!("{provider}/{path}"));
        gateway.set("--jwt-audience", "driftmere");
        gateway.set("--guests", "off");
        gateway.start();
    }
    cluster.gateways[0].wait_ready().await;
    cluster.edges[0].kill();
    cluster.edges[0].start();
    cluster.edges[0].wait_ready().await;
    crate::edges::until_edges_use(&cluster, 2).await;
    for id in 1..=16 {
        let claims = json!({ "sub": id.to_string(), "aud": "driftmere", "exp": in_seconds(3600) });
        let hello = Hello { session: zonedb_model::SessionId(id), ..hello(by_key(&key, "one", &claims)) };
        assert_eq!(Wire::greet(&cluster.edges[0], hello).await.map(|(_, it)| it.caller), Ok(Key(id)));
    }
    assert!(
        cluster.gateways[1].get("/ready").await.is_some_and(|it| it.0 == 503 && it.1.contains("provider"))
    );
}
