//! No two accounts share a key, and no guest is lost to a new secret by mistake.

use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, JWT_SECRET, Process, SECRET, Shape, eventually, node_id};
use crate::http_calls::{headers, post};
use serde_json::json;
use std::time::Duration;
use zonedb_client::{Client, sign_jwt_with};
use zonedb_format::map::Map;
use zonedb_model::{Key, Value};
use zonedb_protocol::ErrorCode;

/// Both subjects hash to `SHARED_KEY`.
pub const TWINS: [&str; 2] = ["user-779666315433242", "user-334809062743675"];
pub const SHARED_KEY: Key = Key(2_931_283_407_166_915);
const WHOAMI: &str = "export const whoami = call(player, {}, (ctx) => ctx.caller);";
const PLAQUE: &str = "export const plaque = table({ id: t.key(), by: t.list(t.key()) });";
const NEW_SECRET: &str = "the second signing secret of a test";

pub fn jwt(subject: &str) -> String {
    sign_jwt_with(JWT_SECRET, subject, Duration::from_secs(3600), json!({ "roles": ["service"] }))
}

/// Asks again for as long as the answer is to do that.
pub async fn sign_in(gateway: &Process, credential: &str) -> Result<Key, ErrorCode> {
    let attempt = async || Wire::greet(gateway, hello(credential)).await.map(|(_, welcome)| welcome.caller);
    eventually("a verdict", async || Some(attempt().await).filter(|it| *it != Err(ErrorCode::Unavailable)))
        .await
}

async fn restart(gateway: &mut Process) {
    gateway.kill();
    gateway.start();
    gateway.wait_ready().await;
}

pub async fn client(cluster: &Cluster, subject: &str) -> Client {
    Client::builder(cluster.urls().iter()).credential(jwt(subject)).connect().await.unwrap()
}

#[tokio::test]
async fn a_subject_whose_hash_is_taken_plays_under_a_key_of_its_own_for_good() {
    let game = Some(crate::harness::driftmere_with(WHOAMI));
    let mut cluster = Cluster::start(Shape { game, gateways: 2, edges: 1, ..Shape::default() }).await;
    let first = client(&cluster, TWINS[0]).await;
    assert_eq!(first.caller(), SHARED_KEY);
    first.call("join", json!({})).await.unwrap();
    first.call("move", json!({ "to": { "x": 150, "y": 150 } })).await.unwrap();

    let second = client(&cluster, TWINS[1]).await;
    let second_key = second.caller();
    assert_ne!(second_key, SHARED_KEY);
    assert!(second.subscribe("inventory", json!({})).await.unwrap().rows().is_empty());
    second.call("join", json!({})).await.unwrap();
    assert_eq!(second.call("whoami", json!({})).await.unwrap().value, Value::Int(second_key.0 as i64));
    drop((first, second));

    cluster.nodes.iter_mut().chain(&mut cluster.gateways).for_each(Process::kill);
    cluster.nodes.iter_mut().chain(&mut cluster.gateways).for_each(Process::start);
    cluster.wait_ready().await;
    for (subject, key) in [(TWINS[1], second_key), (TWINS[0], SHARED_KEY)] {
        assert_eq!(sign_in(&cluster.gateways[0], &jwt(subject)).await, Ok(key));
        let mut headers = headers(json!([]), "once");
        headers[0].1 = format!("Bearer {}", jwt(subject));
        let call = async || {
            post(cluster.gateways[1].address, "whoami", &headers, json!({})).await.filter(|it| it.0 != 503)
        };
        assert_eq!(eventually("an answer", call).await.1["value"], key.0);
    }
}

#[tokio::test]
async fn twins_that_come_at_once_by_two_gateways_get_two_keys() {
    let cluster = Cluster::start(Shape { gateways: 2, ..Shape::default() }).await;
    let jwts = TWINS.map(jwt);
    let keys = tokio::join!(sign_in(&cluster.gateways[0], &jwts[0]), sign_in(&cluster.gateways[1], &jwts[1]));
    assert!(keys.0.is_ok() && keys.1.is_ok() && keys.0 != keys.1, "{keys:?}");
    assert!([keys.0, keys.1].contains(&Ok(SHARED_KEY)));
}

#[tokio::test]
async fn a_stopped_home_keeps_out_only_a_subject_that_has_no_key_yet() {
    let arrange = |map: &mut Map| {
        let home = usize::from(map.world.grid.home(SHARED_KEY).0);
        for (index, placement) in map.placements.iter_mut().chain([&mut map.directory]).enumerate() {
            placement.writer = node_id((index == home).into());
            placement.replicas[0].1 = placement.writer;
        }
    };
    let mut cluster = Cluster::start(Shape { nodes: 2, replicas: 1, arrange, ..Shape::default() }).await;
    let first = client(&cluster, TWINS[0]).await;
    first.call("join", json!({})).await.unwrap();
    drop(first);
    cluster.nodes[1].kill();
    restart(&mut cluster.gateways[0]).await;
    assert_eq!(sign_in(&cluster.gateways[0], &jwt(TWINS[0])).await, Ok(SHARED_KEY));
    assert_eq!(
        Wire::greet(&cluster.gateways[0], hello(jwt(TWINS[1]))).await.err(),
        Some(ErrorCode::Unavailable)
    );
}

#[tokio::test]
async fn a_gateway_that_lacks_the_guests_secret_stops_unless_that_is_meant() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let file = cluster.folder().join("secrets.toml");
    let list = |secrets: &[&str]| std::fs::write(&file, format!("signing-secret = {secrets:?}")).unwrap();
    let (_, guest) = Wire::greet(&cluster.gateways[0], hello("")).await.unwrap();
    let credential = guest.credential.unwrap();
    cluster.gateways[0].wait_for_log("recorded which secret signs").await;

    let gateway = cluster.add_gateway();
    list(&[NEW_SECRET]);
    gateway.set("--secrets-file", file.display());
    gateway.start();
    assert_eq!(gateway.wait().await.code(), Some(1));
    let id = gateway.log().rsplit_once("--abandon-guests ").unwrap().1.trim().to_owned();

    // A rotation moves the record, and the first gateway would now be the one to lose guests.
    list(&[NEW_SECRET, SECRET]);
    gateway.start();
    gateway.wait_for_log("recorded which secret signs").await;
    assert_eq!(sign_in(gateway, &credential).await, Ok(guest.caller));
    list(&[NEW_SECRET]);
    restart(gateway).await;
    assert_eq!(sign_in(gateway, &credential).await, Err(ErrorCode::Unauthorized));

    let gateway = &mut cluster.gateways[0];
    gateway.kill();
    gateway.set("--abandon-guests", &id);
    gateway.start();
    assert_eq!(gateway.wait().await.code(), Some(1), "an id gives up only the guests of its own secret");
    let id = gateway.log().rsplit_once("--abandon-guests ").unwrap().1.trim().to_owned();
    gateway.set("--abandon-guests", id);
    gateway.start();
    gateway.wait_ready().await;
    assert_eq!(sign_in(gateway, "guest.1.unknown").await, Err(ErrorCode::Unauthorized));
}

#[tokio::test]
async fn a_world_without_guests_takes_any_signing_secret() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let gateway = &mut cluster.gateways[0];
    assert_eq!(sign_in(gateway, "guest.1.unknown").await, Err(ErrorCode::Unauthorized));
    gateway.set("--signing-secret", NEW_SECRET);
    restart(gateway).await;
    assert_eq!(sign_in(gateway, "guest.1.unknown").await, Err(ErrorCode::Unauthorized));
}

fn jwt_of(issuer: &str, subject: &str) -> String {
    sign_jwt_with(JWT_SECRET, subject, Duration::from_secs(3600), json!({ "iss": issuer }))
}

/// A world whose gateway takes the issuers `a` and `b`.
async fn with_two_issuers() -> Cluster {
    let game = Some(crate::harness::driftmere_with(PLAQUE));
    let mut cluster =
        Cluster::start_out_of_turn(Shape { game, nodes: 1, replicas: 1, ..Shape::default() }).await;
    cluster.gateways[0].args.extend(["--jwt-issuer", "a", "--jwt-issuer", "b"].map(String::from));
    restart(&mut cluster.gateways[0]).await;
    cluster
}

/// The bugs leads-8 and apps-3. The first twin has no row, but its claim is why the second has another key.
#[tokio::test]
async fn an_export_and_a_load_leave_each_key_with_its_account() {
    let _turn = crate::harness::take_turn().await;
    let (old, new, taken) = tokio::join!(with_two_issuers(), with_two_issuers(), with_two_issuers());
    assert_eq!(sign_in(&old.gateways[0], &jwt_of("a", TWINS[0])).await, Ok(SHARED_KEY));
    let mut keys = Vec::new();
    for subject in [TWINS[1], "7"] {
        let player =
            Client::builder(old.urls().iter()).credential(jwt_of("a", subject)).connect().await.unwrap();
        player.call("join", json!({})).await.unwrap();
        keys.push((subject, player.caller()));
    }
    keys.push((TWINS[0], SHARED_KEY));
    assert!(old.cli(&["export", "rows"]).await.status.success());
    let file = old.folder().join("rows/player.jsonl").display().to_string();

    let loaded = new.cli(&["load", &file, "--accounts", "keep"]).await;
    assert!(loaded.status.success(), "{loaded:?}");
    assert_eq!(sign_in(&new.gateways[0], &jwt_of("b", TWINS[1])).await, Err(ErrorCode::Forbidden));
    let rest = old.folder().join("rows/claims.ndjson").display().to_string();
    assert!(!new.cli(&["load", &rest]).await.status.success(), "the bug stores-13");
    assert!(new.cli(&["load", &rest, "--accounts", "keep"]).await.status.success());
    for (subject, key) in keys {
        assert_eq!(sign_in(&new.gateways[0], &jwt_of("b", subject)).await, Err(ErrorCode::Forbidden));
        assert_eq!(sign_in(&new.gateways[0], &jwt_of("a", subject)).await, Ok(key));
    }

    assert_eq!(sign_in(&taken.gateways[0], &jwt_of("b", "7")).await, Ok(Key(7)));
    let refusal = String::from_utf8(taken.cli(&["load", &file, "--accounts", "keep"]).await.stderr).unwrap();
    assert!(refusal.contains("nothing was loaded: another account has signed in"), "{refusal}");
}

/// The bugs keys-1 and kits-4. The rows name 7 and 8. Only 8 has a row in the live world, and nothing names 9 or ada.
#[tokio::test]
async fn a_load_keeps_the_accounts_of_just_the_keys_that_it_names_whatever_rows_those_have() {
    let _turn = crate::harness::take_turn().await;
    let (staging, live) = tokio::join!(with_two_issuers(), with_two_issuers());
    for subject in ["7", "8", "9", "ada"] {
        sign_in(&staging.gateways[0], &jwt_of("a", subject)).await.unwrap();
    }
    load_plaques(&staging, &[json!({ "id": 1, "by": [7, 8] })]).await;
    load_plaques(&live, &[json!({ "id": 8, "by": [] })]).await;
    assert!(staging.cli(&["export", "rows", "--tables", "plaque"]).await.status.success());
    let file = staging.folder().join("rows/plaque.jsonl").display().to_string();
    assert!(live.cli(&["load", &file, "--accounts", "keep"]).await.status.success());
    for subject in ["7", "8"] {
        assert_eq!(sign_in(&live.gateways[0], &jwt_of("b", subject)).await, Err(ErrorCode::Forbidden));
    }
    for subject in ["9", "ada"] {
        assert!(sign_in(&live.gateways[0], &jwt_of("b", subject)).await.is_ok(), "{subject}");
    }
}

/// The bugs keys-1 and keys-5. One row has the key 7 and names 8 and 9, which are the staging issuer's.
#[tokio::test]
async fn a_load_keeps_this_worlds_users_out_only_if_it_is_told_to_and_can_undo_that() {
    let _turn = crate::harness::take_turn().await;
    let (staging, live, mistaken) = tokio::join!(with_two_issuers(), with_two_issuers(), with_two_issuers());
    for subject in ["7", "8", "9"] {
        sign_in(&staging.gateways[0], &jwt_of("a", subject)).await.unwrap();
    }
    load_plaques(&staging, &[json!({ "id": 7, "by": [8, 9] })]).await;
    assert!(staging.cli(&["export", "rows", "--tables", "plaque"]).await.status.success());
    let file = staging.folder().join("rows/plaque.jsonl").display().to_string();

    let refusal = String::from_utf8(live.cli(&["load", &file]).await.stderr).unwrap();
    assert!(
        refusal.contains("nothing was loaded: these rows have or name the keys of 3 accounts"),
        "{refusal}"
    );
    assert_eq!(live.cli(&["load", &file, "--accounts", "drop"]).await.stdout, b"Loaded 1 rows.\n");
    assert!(mistaken.cli(&["load", &file, "--accounts", "keep"]).await.status.success());
    assert_eq!(sign_in(&mistaken.gateways[0], &jwt_of("b", "7")).await, Err(ErrorCode::Forbidden));
    assert_eq!(sign_in(&mistaken.gateways[0], &jwt_of("a", "9")).await, Ok(Key(9)));
    assert!(
        !mistaken.cli(&["load", &file, "--accounts", "release"]).await.status.success(),
        "the bug stores-1"
    );
    let all = staging.folder().join("rows/claims.ndjson").display().to_string();
    let released = mistaken.cli(&["load", &all, "--accounts", "release"]).await;
    assert!(released.stdout.starts_with(b"2 of 3 keys are free"), "{released:?}");
    for (world, id) in [(&live, 7), (&live, 8), (&live, 9), (&mistaken, 7), (&mistaken, 8)] {
        assert_eq!(sign_in(&world.gateways[0], &jwt_of("b", &id.to_string())).await, Ok(Key(id)));
    }
    assert_eq!(sign_in(&mistaken.gateways[0], &jwt_of("b", "9")).await, Err(ErrorCode::Forbidden));
}

/// The bug sockets-8. The players 7 and 8 have signed in by the gateway's own key, and 8 has no row.
#[tokio::test]
async fn the_players_of_a_gateways_own_key_stay_its_own_when_issuers_are_added() {
    let mut world = Cluster::start(Shape { nodes: 1, replicas: 1, ..Shape::default() }).await;
    world.client(Key(7)).await.call("join", json!({})).await.unwrap();
    let gateway = &mut world.gateways[0];
    let provider = "{ key-set = 'http://127.0.0.1:1/', issuer = 'down' }";
    gateway.set("--jwt-provider", provider);
    gateway.set("--guests", "on");
    restart(gateway).await;
    for id in [7, 8] {
        assert_eq!(sign_in(gateway, &jwt_of("any", &id.to_string())).await, Ok(Key(id)));
    }
    gateway
        .args
        .extend(["--jwt-issuer", "a", "--jwt-issuer", "b", "--jwt-own-issuer", "a"].map(String::from));
    restart(gateway).await;
    for id in [7, 8] {
        assert_eq!(sign_in(gateway, &jwt_of("b", &id.to_string())).await, Err(ErrorCode::Forbidden));
        assert_eq!(sign_in(gateway, &jwt_of("a", &id.to_string())).await, Ok(Key(id)));
    }
}

/// Adds a gateway with these flags, and returns its index.
async fn add_gateway_with(world: &mut Cluster, flags: &[&str]) -> usize {
    let gateway = world.add_gateway();
    gateway.args.extend(flags.iter().map(|flag| flag.to_string()));
    gateway.set("--guests", "off");
    gateway.start();
    gateway.wait_ready().await;
    world.gateways.len() - 1
}

/// The bug latch-1.
#[tokio::test]
async fn a_key_that_was_claimed_without_an_issuer_passes_to_one_issuer_only() {
    let mut world = Cluster::start(Shape { nodes: 1, replicas: 1, ..Shape::default() }).await;
    let nameless = add_gateway_with(&mut world, &[]).await;
    let a = add_gateway_with(&mut world, &["--jwt-issuer", "a"]).await;
    let b = add_gateway_with(&mut world, &["--jwt-own-issuer", "b"]).await;
    let [nameless, a, b] = [nameless, a, b].map(|index| &world.gateways[index]);
    for subject in ["7", "ada"] {
        let key = sign_in(nameless, &jwt_of("a", subject)).await.unwrap();
        assert_eq!(sign_in(a, &jwt_of("a", subject)).await, Ok(key));
        assert_eq!(sign_in(b, &jwt_of("b", subject)).await, Err(ErrorCode::Forbidden));
    }
    sign_in(nameless, &jwt_of("a", "8")).await.unwrap();
    let jwts = ["a", "b"].map(|issuer| jwt_of(issuer, "8"));
    let at_once = tokio::join!(sign_in(a, &jwts[0]), sign_in(b, &jwts[1]));
    assert!(at_once.0.is_ok() != at_once.1.is_ok(), "{at_once:?}");
    // A gateway that has yet to be told its issuer's name still lets its players in.
    restart(&mut world.gateways[1]).await;
    assert_eq!(sign_in(&world.gateways[1], &jwt_of("a", "7")).await, Ok(Key(7)));
}

/// The bug latch-2. 7 signs in under the issuer's name, 8 is listed, and nothing says whose 9 is. The world is then moved.
#[tokio::test]
async fn an_heir_keeps_its_key_among_several_issuers_and_in_an_export() {
    let _turn = crate::harness::take_turn().await;
    let (mut old, mut new) = tokio::join!(with_two_issuers(), with_two_issuers());
    let nameless = add_gateway_with(&mut old, &[]).await;
    let named = add_gateway_with(&mut old, &["--jwt-issuer", "a"]).await;
    for subject in ["7", "8", "9"] {
        sign_in(&old.gateways[nameless], &jwt_of("a", subject)).await.unwrap();
    }
    sign_in(&old.gateways[named], &jwt_of("a", "7")).await.unwrap();
    assert_eq!(sign_in(&old.gateways[0], &jwt_of("a", "7")).await, Ok(Key(7)));
    std::fs::write(old.folder().join("subjects"), "7\n8\n").unwrap();
    for (issuer, is_taken) in [("b", false), ("a", true)] {
        let listed = old.cli(&["load", "--subjects", "subjects", "--issuer", issuer]).await;
        assert_eq!(listed.status.success(), is_taken, "{listed:?}");
    }
    assert!(old.cli(&["export", "rows"]).await.status.success());
    let claims = old.folder().join("rows/claims.ndjson").display().to_string();
    assert!(new.cli(&["load", &claims, "--accounts", "keep"]).await.status.success());
    for world in [&old, &new] {
        for (issuer, id, is_its) in
            [("b", 7, false), ("b", 8, false), ("a", 7, true), ("a", 8, true), ("a", 9, false)]
        {
            let verdict = sign_in(&world.gateways[0], &jwt_of(issuer, &id.to_string())).await;
            assert_eq!(
                verdict,
                if is_its { Ok(Key(id)) } else { Err(ErrorCode::Forbidden) },
                "{issuer} {id}"
            );
        }
    }
    // An heir's sign-in ends the reservation.
    let released = new.cli(&["load", &claims, "--accounts", "release"]).await;
    assert!(released.stdout.starts_with(b"1 of 3 keys are free"), "{released:?}");
    restart(&mut new.gateways[0]).await;
    assert_eq!(sign_in(&new.gateways[0], &jwt_of("a", "7")).await, Ok(Key(7)));
}

/// The bug leads-8.
#[tokio::test]
async fn a_loaded_player_goes_to_no_issuers_user_until_the_operator_has_said_whose_it_is() {
    let _turn = crate::harness::take_turn().await;
    let world = with_two_issuers().await;
    load_player(&world, 7).await;
    assert_eq!(sign_in(&world.gateways[0], &jwt_of("b", "7")).await, Err(ErrorCode::Forbidden));
    assert!(world.cli(&["sole-issuer"]).await.status.success());
    assert_eq!(sign_in(&world.gateways[0], &jwt_of("a", "7")).await, Ok(Key(7)));
}

/// The bug latch-6. A backend makes the rows of newcomers, one before the operator's word and one after it.
#[tokio::test]
async fn a_newcomer_whose_row_an_operators_token_has_made_needs_the_word_that_there_is_one_issuer() {
    let _turn = crate::harness::take_turn().await;
    let world = with_two_issuers().await;
    for (subject, verdict) in [("7", Err(ErrorCode::Forbidden)), ("8", Ok(Key(8)))] {
        let joined = world.cli(&["call", "join", "--as", subject, "--jwt-issuer", "a"]).await;
        assert!(joined.status.success(), "{joined:?}");
        assert_eq!(sign_in(&world.gateways[0], &jwt_of("a", subject)).await, verdict);
        assert!(world.cli(&["sole-issuer"]).await.status.success());
    }
}

/// The bug latch-5. The player 7 has not signed in. A world in play is only told of the exported world's word.
#[tokio::test]
async fn the_word_that_there_is_one_issuer_moves_with_its_world() {
    let _turn = crate::harness::take_turn().await;
    let bare = Cluster::start_out_of_turn(Shape {
        game: None,
        gateways: 0,
        nodes: 1,
        replicas: 1,
        ..Shape::default()
    });
    let (old, mut moved, mut live) = tokio::join!(with_two_issuers(), bare, with_two_issuers());
    load_player(&old, 7).await;
    sign_in(&old.gateways[0], &jwt_of("a", "8")).await.unwrap();
    assert!(old.cli(&["sole-issuer"]).await.status.success());
    assert!(old.cli(&["export", "rows"]).await.status.success());
    std::fs::write(moved.folder().join("game.ts"), zonedb_script::DRIFTMERE).unwrap();
    let published = moved.cli(&["publish", "game.ts", "--for-load"]).await;
    assert!(published.status.success(), "{published:?}");
    let [claims, players] = ["claims.ndjson", "player.jsonl"]
        .map(|name| old.folder().join("rows").join(name).display().to_string());
    for (world, verdict) in [(&mut moved, Ok(Key(7))), (&mut live, Err(ErrorCode::Forbidden))] {
        assert!(world.cli(&["load", &claims, "--accounts", "keep"]).await.status.success());
        let loaded = world.cli(&["load", &players]).await;
        assert!(loaded.status.success(), "{loaded:?}");
        let gateway = add_gateway_with(world, &["--jwt-issuer", "a", "--jwt-issuer", "b"]).await;
        assert_eq!(sign_in(&world.gateways[gateway], &jwt_of("a", "7")).await, verdict);
        assert_eq!(String::from_utf8_lossy(&loaded.stderr).contains("sole-issuer"), verdict.is_err());
    }
}

async fn load_player(world: &Cluster, id: u64) {
    let line = json!({ "table": "player", "row": { "id": id, "at": { "x": 10, "y": 20 }, "gold": 100 } });
    std::fs::write(world.folder().join("player"), line.to_string()).unwrap();
    let loaded = world.cli(&["load", "player"]).await;
    assert!(loaded.status.success(), "{loaded:?}");
}

/// The bug gates-6. The live world's player 7 has a row and no issuer on record, and staging's 7 is a stranger.
#[tokio::test]
async fn a_load_reserves_no_key_that_has_rows_for_an_account_that_it_only_names() {
    let _turn = crate::harness::take_turn().await;
    let (staging, live) = tokio::join!(with_two_issuers(), with_two_issuers());
    sign_in(&staging.gateways[0], &jwt_of("b", "7")).await.unwrap();
    load_plaques(&staging, &[json!({ "id": 1, "by": [7] })]).await;
    load_player(&live, 7).await;
    assert!(staging.cli(&["export", "rows", "--tables", "plaque"]).await.status.success());
    let file = staging.folder().join("rows/plaque.jsonl").display().to_string();
    for file in [&file, &file.replace("plaque.jsonl", "claims.ndjson")] {
        let refusal =
            String::from_utf8(live.cli(&["load", file, "--accounts", "keep"]).await.stderr).unwrap();
        assert!(refusal.contains("under 1 unclaimed keys, such as 7."), "{refusal}");
    }
    assert_eq!(sign_in(&live.gateways[0], &jwt_of("b", "7")).await, Err(ErrorCode::Forbidden));

    std::fs::write(live.folder().join("subjects"), "7\n").unwrap();
    assert!(live.cli(&["load", "--subjects", "subjects", "--issuer", "b"]).await.status.success());
    assert!(
        live.cli(&["load", &file, "--accounts", "keep"]).await.status.success(),
        "the operator has said whose it is"
    );
}

/// The bug ops-1. The account's own row is in a table that is not exported.
#[tokio::test]
async fn an_export_has_the_claim_to_a_key_whose_rows_it_leaves_out() {
    let _turn = crate::harness::take_turn().await;
    let (old, new) = tokio::join!(with_two_issuers(), with_two_issuers());
    let player = Client::builder(old.urls().iter()).credential(jwt_of("a", "7")).connect().await.unwrap();
    player.call("join", json!({})).await.unwrap();
    load_plaques(&old, &[json!({ "id": 1, "by": [7] })]).await;
    assert!(old.cli(&["export", "rows", "--tables", "plaque"]).await.status.success());
    let file = old.folder().join("rows/plaque.jsonl").display().to_string();
    assert!(new.cli(&["load", &file, "--accounts", "keep"]).await.status.success());
    assert_eq!(sign_in(&new.gateways[0], &jwt_of("b", "7")).await, Err(ErrorCode::Forbidden));
    assert_eq!(sign_in(&new.gateways[0], &jwt_of("a", "7")).await, Ok(Key(7)));
}

async fn load_plaques(world: &Cluster, rows: &[serde_json::Value]) {
    let lines = rows.iter().map(|row| format!("{}\n", json!({ "table": "plaque", "row": row })));
    std::fs::write(world.folder().join("own"), String::from_iter(lines)).unwrap();
    let loaded = world.cli(&["load", "own"]).await;
    assert!(loaded.status.success(), "{loaded:?}");
}

/// The bugs apps-3, stores-7 and stores-8. The listed player 7 has a row, the listed 8 is only named, and 9 is scenery.
#[tokio::test]
async fn a_key_without_an_account_goes_only_to_the_issuer_that_the_operator_has_named() {
    let _turn = crate::harness::take_turn().await;
    let world = with_two_issuers().await;
    load_plaques(&world, &[7, 9].map(|id| json!({ "id": id, "by": [8] }))).await;
    std::fs::write(world.folder().join("subjects"), "7\n8\n").unwrap();
    assert!(world.cli(&["load", "--subjects", "subjects", "--issuer", "https://a/"]).await.status.success());
    for id in [7, 8] {
        let of = |issuer| jwt_of(issuer, &id.to_string());
        assert_eq!(sign_in(&world.gateways[0], &of("b")).await, Err(ErrorCode::Forbidden));
        assert_eq!(sign_in(&world.gateways[0], &of("a")).await, Ok(Key(id)));
    }
    assert_eq!(sign_in(&world.gateways[0], &jwt_of("b", "9")).await, Ok(Key(9)));
}

/// The bug apps-3. The fixture's players 1 to 4 have rows, and its release recorded no issuers.
#[tokio::test]
async fn an_old_world_gives_no_issuers_user_a_key_until_its_operator_has_said_whose_they_are() {
    let _turn = crate::harness::take_turn().await;
    for (word, stranger) in [
        (&["load", "--subjects", "subjects", "--issuer", "a"][..], Err(ErrorCode::Forbidden)),
        (&["sole-issuer"], Ok(Key(1))),
    ] {
        let (mut world, _ports) = crate::old_folders::old_cluster(crate::old_folders::FORMAT_4).await;
        world.nodes.iter_mut().for_each(|node| node.start());
        let gateway = world.add_gateway();
        gateway.args.extend(["--jwt-issuer", "a", "--jwt-issuer", "b"].map(String::from));
        gateway.start();
        world.wait_ready().await;
        let gateway = &world.gateways[0];
        for (issuer, subject) in [("b", "1"), ("a", "2"), ("b", "ada")] {
            assert_eq!(sign_in(gateway, &jwt_of(issuer, subject)).await, Err(ErrorCode::Forbidden));
        }
        std::fs::write(world.folder().join("subjects"), "1\n2\n").unwrap();
        let said = world.cli(word).await;
        assert!(said.status.success(), "{said:?}");
        eventually("a new user to get in", async || sign_in(gateway, &jwt_of("b", "ada")).await.ok()).await;
        assert_eq!(sign_in(gateway, &jwt_of("a", "2")).await, Ok(Key(2)));
        assert_eq!(sign_in(gateway, &jwt_of("b", "1")).await, stranger);
    }
}

/// The bug apps-3.
#[tokio::test]
async fn the_wait_for_a_word_on_the_issuers_moves_with_an_old_worlds_rows() {
    let _turn = crate::harness::take_turn().await;
    let (old, mut new) = (with_two_issuers().await, with_two_issuers().await);
    std::fs::write(
        old.folder().join("rows"),
        json!({ "table": "plaque", "row": { "id": 1, "by": [] } }).to_string(),
    )
    .unwrap();
    assert!(old.cli(&["load", "rows"]).await.status.success());
    old.operator.record(zonedb_format::command::Command::ISSUERS_AWAITED, "").await.unwrap();
    assert!(old.cli(&["export", "out"]).await.status.success());
    let loaded = new.cli(&["load", old.folder().join("out/plaque.jsonl").to_str().unwrap()]).await;
    assert!(loaded.status.success(), "{loaded:?}");
    // A move's gateways start after its loads.
    restart(&mut new.gateways[0]).await;
    assert_eq!(sign_in(&new.gateways[0], &jwt_of("b", "1")).await, Err(ErrorCode::Forbidden));
    assert!(new.cli(&["sole-issuer"]).await.status.success());
    eventually("a user to get in", async || sign_in(&new.gateways[0], &jwt_of("a", "1")).await.ok()).await;
}

/// The bug keys-5.
#[tokio::test]
async fn a_load_that_is_refused_for_one_claim_makes_none() {
    let _turn = crate::harness::take_turn().await;
    let world = with_two_issuers().await;
    sign_in(&world.gateways[0], &jwt_of("b", "12")).await.unwrap();
    let claim = json!({ "account": "f".repeat(32) });
    let line = |id| json!({ "table": "plaque", "row": { "id": id, "by": [] }, "claim": claim }).to_string();
    std::fs::write(world.folder().join("rows"), Vec::from_iter((1..=12).map(line)).join("\n")).unwrap();
    let refusal = String::from_utf8(world.cli(&["load", "rows", "--accounts", "keep"]).await.stderr).unwrap();
    assert!(refusal.contains("nothing was loaded: another account has signed in"), "{refusal}");
    for id in 1..=12 {
        assert_eq!(sign_in(&world.gateways[0], &jwt_of("b", &id.to_string())).await, Ok(Key(id)));
    }
}

/// The bug keys-4.
#[tokio::test]
async fn an_operator_acts_as_any_issuers_player_and_claims_it_for_none() {
    let _turn = crate::harness::take_turn().await;
    let world = with_two_issuers().await;
    for subject in ["7", "ada", "7", "ada"] {
        let looked =
            world.cli(&["subscribe", "inventory", "--once", "--as", subject, "--jwt-issuer", "a"]).await;
        assert!(looked.status.success(), "{looked:?}");
        assert!(sign_in(&world.gateways[0], &jwt_of("b", subject)).await.is_ok(), "{subject}");
        assert_eq!(sign_in(&world.gateways[0], &jwt_of("a", subject)).await, Err(ErrorCode::Forbidden));
    }
}

#[tokio::test]
async fn a_listed_subject_has_its_key_before_it_signs_in() {
    let cluster = Cluster::start(Shape { nodes: 1, replicas: 1, ..Shape::default() }).await;
    std::fs::write(cluster.folder().join("subjects"), format!("\u{feff}{}\r\n7\r\n", TWINS[0])).unwrap();
    assert!(cluster.cli(&["load", "--subjects", "subjects"]).await.status.success());
    assert_ne!(sign_in(&cluster.gateways[0], &jwt(TWINS[1])).await.unwrap(), SHARED_KEY);
    assert_eq!(sign_in(&cluster.gateways[0], &jwt(TWINS[0])).await, Ok(SHARED_KEY));
}

/// The bug libraries-4.
#[tokio::test]
async fn a_client_whose_function_has_no_jwt_yet_waits_for_one() {
    let cluster = Cluster::start(Shape { nodes: 1, replicas: 1, ..Shape::default() }).await;
    let mut credentials = [String::new(), String::new()].into_iter();
    let builder = Client::builder(cluster.urls().iter())
        .renew_credential(move || credentials.next().unwrap_or(jwt("7")));
    assert_eq!(builder.connect().await.unwrap().caller(), Key(7));
}

/// The bug misc-1.
#[tokio::test]
async fn the_command_line_signs_the_jwt_that_the_gateways_config_asks_for() {
    let game =
        Some(crate::harness::driftmere_with("export const ban = call(player, {}, () => {}).requires('gm');"));
    let mut cluster = Cluster::start(Shape { game, nodes: 1, replicas: 1, ..Shape::default() }).await;
    let file = cluster.folder().join("zonedb.toml");
    let settings =
        "jwt-audience = ['web', 'ios']\n[gateway]\njwt-issuer = 'a'\njwt-roles-claim = 'app.roles'";
    std::fs::write(&file, settings).unwrap();
    cluster.gateways[0].set("--config", file.display());
    restart(&mut cluster.gateways[0]).await;
    let output =
        cluster.cli(&["call", "ban", "--as", "ops", "--role", "gm", "--config", "zonedb.toml"]).await;
    assert!(output.status.success(), "{output:?}");
}
