//! Scenes in which a guest's credential is kept back until the server has proved that it issued it.

use crate::recorder::{Scene, hex_of};
use serde_json::json;
use zonedb_protocol::guests::Challenge;
use zonedb_protocol::{Error, ErrorCode, ServerMessage};

const CREDENTIAL: &str = "guest.7.the-signature";

/// A guest that has a call and a subscription to send, and has sent its challenge on a new connection.
fn challenging(name: &str) -> Scene {
    const GAME: &str = "import { call, query, t, table } from 'zonedb';
        export const hero = table({ id: t.key() }), wave = call(hero, {}, () => {});
        export const me = query({}, (q) => q.from(hero).keys(q.caller));";
    let mut scene = Scene::of_game(name, GAME);
    scene.step("closed").wait(0).step("open").welcome_with(CREDENTIAL).step("closed").wait(0).step("open");
    assert_eq!(sent(&scene).len(), 1);
    assert!(!has_sent_secret(&scene) && sent(&scene)[0].contains(&hex_of(b"guest.7.?ws://first")));
    assert!(sent(scene.call("wave", json!({}))).is_empty());
    assert!(sent(scene.subscribe("me", json!({}))).is_empty());
    scene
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
    let proof = |credential| Challenge { unsigned: "guest.7.", url }.proof(scene.session(), credential);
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

pub fn scenes() -> [Scene; 4] {
    [own_world(), other_world(), impostor(), earlier_release()]
}
