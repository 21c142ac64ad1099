//! Scenes in which a guest's credential is kept back until the server has proved that it issued it.

use crate::recorder::{Scene, hex_of};
use serde_json::json;
use zonedb_model::Key;
use zonedb_protocol::guests::{Challenge, DISOWNED, EARLIER_HOMES, address};
use zonedb_protocol::{Error, ErrorCode, ServerMessage};

const CREDENTIAL: &str = "guest.7.the-signature";

/// A guest that has a call and a subscription to send, and has sent its challenge on a new connection.
fn challenging(name: &str) -> Scene {
    const GAME: &str = "import { call, query, t, table } from 'zonedb';
        export const hero = table({ id: t.key() }), wave = call(hero, {}, () => {});
        export const me = query({}, (q) => q.from(hero).keys(q.caller));";
    let mut scene = Scene::of_game(name, GAME);
    scene.caller = Key(7);
    scene.replace_client().step("online").step("open").welcome_with(CREDENTIAL);
    scene.keeps(&kept(CREDENTIAL, &["ws://first"])).step("closed").wait(0).step("open");
    assert_eq!(sent(&scene).len(), 1);
    assert!(!has_sent_secret(&scene) && sent(&scene)[0].contains(&hex_of(b"guest.7.?ws://first")));
    assert!(sent(scene.call("wave", json!({}))).is_empty());
    assert!(sent(scene.subscribe("me", json!({}))).is_empty());
    scene
}

/// A new client with this stored guest, which has sent its challenge.
fn returning(name: &str, stored: &str) -> Scene {
    let mut scene = Scene::connected(name, true);
    scene.caller = Key(7);
    scene.replace_client().credential(stored).step("online").step("open");
    scene
}

fn kept(credential: &str, homes: &[&str]) -> String {
    format!("{credential}@{}", Vec::from_iter(homes.iter().map(|url| address(url))).join(","))
}

fn sent(scene: &Scene) -> Vec<String> {
    let effects: Vec<String> = serde_json::from_value(scene.last_step()["effects"].take()).unwrap();
    effects.into_iter().filter(|effect| effect.starts_with("send")).collect()
}

fn has_sent_secret(scene: &Scene) -> bool {
    sent(scene).iter().any(|bytes| bytes.contains(&hex_of(b"the-signature")))
}

fn goodbye(code: ErrorCode, message: &str) -> ServerMessage {
    ServerMessage::Goodbye(Error::new(code, message))
}

fn proofs(scene: &Scene, url: &str) -> ServerMessage {
    let proof =
        |credential| Challenge { unsigned: "guest.7.", homes: "", url }.proof(scene.session(), credential);
    goodbye(ErrorCode::Proof, &["guest.7.by-another-secret", CREDENTIAL].map(proof).join(" "))
}

fn own_world() -> Scene {
    let mut scene = challenging("a guest's credential is sent after a proof, on each connection");
    scene.receive(proofs(&scene, "ws://first"));
    assert!(has_sent_secret(&scene) && sent(&scene).len() == 3);
    assert!(!has_sent_secret(scene.welcome(7).step("closed").wait(0).step("open")));
    scene
}

fn other_world() -> Scene {
    let mut scene = challenging("a server whose proof is for another address gets no credential");
    scene.receive(proofs(&scene, "ws://second"));
    assert!(!has_sent_secret(&scene) && sent(&scene).len() == 1);
    scene.receive(goodbye(ErrorCode::Unauthorized, "another world's"));
    assert!(scene.last_step()["events"].as_array().unwrap().contains(&json!(["stopped", "unauthorized"])));
    scene
}

fn impostor() -> Scene {
    let mut scene = challenging("a server may guess only once, and cannot welcome a guest without a proof");
    scene.receive(goodbye(ErrorCode::Proof, ""));
    scene.receive(proofs(&scene, "ws://first"));
    assert!(sent(&scene).is_empty());
    scene.wait(0).step("open").welcome_with("guest.8.planted");
    assert_eq!(scene.last_step()["events"][0], json!(["violation"]));
    scene.wait(0).step("open");
    assert!(sent(&scene)[0].contains(&hex_of(b"guest.7.?")));
    scene
}

fn earlier_release() -> Scene {
    let mut scene = challenging("a server that does not know challenges is not taken for another world");
    scene.receive(goodbye(ErrorCode::Unauthorized, "another world's"));
    assert!(scene.last_step()["events"].as_array().unwrap().contains(&json!(["stopped", "protocol"])));
    scene
}

fn renewed() -> Scene {
    let mut scene = challenging("a guest's renewed credential is reported, and used");
    scene.receive(proofs(&scene, "ws://first")).welcome_with("guest.7.renewed");
    assert_eq!(scene.last_step()["events"], json!([["credential"], ["connected"]]));
    scene.keeps(&kept("guest.7.renewed", &["ws://first"])).step("closed").wait(0).step("open");
    scene.receive(proofs(&scene, "ws://first"));
    assert!(!has_sent_secret(&scene));
    scene
}

fn without_homes() -> Scene {
    let mut scene = returning("a guest that has no homes gets them at its first proof", CREDENTIAL);
    assert!(has_sent_secret(scene.receive(proofs(&scene, "ws://first"))));
    assert_eq!(scene.welcome(7).last_step()["events"], json!([["credential"], ["connected"]]));
    scene.keeps(&format!("{CREDENTIAL}@{EARLIER_HOMES},{}", address("ws://first")));
    scene
}

fn guest_renewed_at_once() -> Scene {
    // This guest is at home, so only its renewal can cause the event.
    let stored = kept(CREDENTIAL, &["ws://first"]);
    let mut scene = returning("a credential that the first welcome replaces is reported", &stored);
    scene.receive(proofs(&scene, "ws://first")).welcome_with("guest.7.renewed");
    assert_eq!(scene.last_step()["events"], json!([["credential"], ["connected"]]));
    scene.keeps(&kept("guest.7.renewed", &["ws://first"]));
    scene
}

/// The bug latch-7.
fn earlier_homes() -> Scene {
    let mut homes = vec![EARLIER_HOMES.to_owned()];
    homes.extend((0..128).map(|number| number.to_string()));
    let listed = homes.join(",");
    let mut scene =
        returning("a guest never forgets that it had earlier homes", &format!("{CREDENTIAL}@{listed}"));
    let (challenge, session) =
        (Challenge { unsigned: "guest.7.", homes: &listed, url: "ws://first" }, scene.session());
    assert!(sent(&scene)[0].contains(&hex_of(challenge.to_string().as_bytes())));
    let words = [challenge.proof(session, CREDENTIAL), challenge.proof_of_move(session, CREDENTIAL)];
    assert!(has_sent_secret(scene.receive(goodbye(ErrorCode::Proof, &words.join(" ")))));
    homes.remove(1);
    scene.welcome(7).keeps(&format!("{CREDENTIAL}@{},{}", homes.join(","), address("ws://first")));
    scene
}

/// The bug trails-8.
fn redirected() -> Scene {
    let mut scene = challenging("a guest that is redirected names the address by which it has come");
    scene.receive(ServerMessage::Redirect { url: "ws://named".into() }).step("open");
    assert!(sent(&scene)[0].contains(&hex_of(b"guest.7.?ws://first")));
    assert!(has_sent_secret(scene.receive(proofs(&scene, "ws://first"))));
    scene.welcome(7).keeps(&kept(CREDENTIAL, &["ws://first"]));
    scene
}

/// The bugs lock-1 and sockets-12.
fn away() -> Scene {
    let (stored, homes) = (kept(CREDENTIAL, &["ws://home"]), address("ws://home"));
    let mut scene =
        returning("away from its homes, a guest needs its world's word that it has moved", &stored);
    let challenge = Challenge { unsigned: "guest.7.", homes: &homes, url: "ws://first" };
    assert!(sent(&scene)[0].contains(&hex_of(challenge.to_string().as_bytes())));
    let proof = challenge.proof(scene.session(), CREDENTIAL);
    let session = scene.session();
    let moved = |challenge: Challenge| format!("{proof} {}", challenge.proof_of_move(session, CREDENTIAL));
    for (words, code) in [
        (proof.clone(), "forbidden"),
        (moved(Challenge { url: "ws://home", ..challenge }), "forbidden"),
        (moved(Challenge { homes: &address("ws://other"), ..challenge }), "forbidden"),
        (format!("{DISOWNED} {proof}"), "unauthorized"),
    ] {
        assert!(sent(scene.receive(goodbye(ErrorCode::Proof, &words))).is_empty());
        assert_eq!(scene.last_step()["events"][1], json!(["stopped", code]));
        scene.keeps(&stored).step("online").step("open");
    }
    assert!(has_sent_secret(scene.receive(goodbye(ErrorCode::Proof, &moved(challenge)))));
    scene.welcome(7).keeps(&kept(CREDENTIAL, &["ws://home", "ws://first"]));
    scene
}

/// The bug trails-7.
fn spellings() -> Scene {
    let mut scene = returning("only some spellings of a URL are the same home", CREDENTIAL);
    let same = ["ws://first/", "WS://First:80", "ws://first/?a=/b"];
    let others = ["wss://first", "ws://first:8", "ws://first/a/..", "ws://first//", "ws://first@second"];
    for url in same.into_iter().chain(others) {
        scene.step("offline").credential(&kept(CREDENTIAL, &[url])).step("online").step("open");
        assert_eq!(sent(&scene)[0].contains(&hex_of(b"guest.7.?")), same.contains(&url), "{url}");
    }
    scene
}

/// The bug sockets-4.
fn planted() -> Scene {
    let mut scene = returning("a welcome can give a guest no other text than its own credential", "");
    let is_refused = |scene: &mut Scene, kept: &str| {
        assert_eq!(scene.last_step()["events"][0], json!(["violation"]));
        scene.keeps(kept).wait(0).step("open");
    };
    let long = format!("guest.7.{}", "x".repeat(257));
    for text in
        ["", "a b", "guest.8.x", "guest.07.x", "guest.7.", "guest.7.x y", "guest.7.x@1", "guest.7.x\n", &long]
    {
        is_refused(scene.welcome_with(text), "");
    }
    let stored = kept(CREDENTIAL, &["ws://first"]);
    scene.welcome_with(CREDENTIAL).step("closed").wait(0).step("open");
    scene.caller = Key(8);
    is_refused(scene.receive(proofs(&scene, "ws://first")).welcome_with("guest.8.x"), &stored);
    is_refused(scene.receive(proofs(&scene, "ws://first")).welcome(7), &stored);
    scene.step("closed").credential("a JWT").wait(0).step("open");
    is_refused(scene.welcome_with("guest.8.x"), "a JWT");
    scene
}

pub fn scenes() -> Vec<Scene> {
    let scenes = [
        own_world,
        other_world,
        impostor,
        earlier_release,
        renewed,
        without_homes,
        guest_renewed_at_once,
        earlier_homes,
        redirected,
        away,
        spellings,
        planted,
    ];
    scenes.into_iter().map(|scene| scene()).collect()
}
