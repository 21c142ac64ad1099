//! Scenes in which a token is of no use: it is another world's, another player's, or for other queries.

use crate::recorder::Scene;
use crate::{error, frame, snapshot, watching};
use serde_json::json;
use zonedb_model::Key;
use zonedb_protocol::{ErrorCode, Frame, Reset, ServerMessage};

/// Replaces the client with one that is welcomed to this history, subscribes as the last one did, and restores.
fn visit(scene: &mut Scene, history: u64) -> &mut Scene {
    scene.replace_client().step("online").step("open").welcome(history);
    scene.subscribe("near", json!({})).step("restore")
}

fn saved_in_another_world() -> Scene {
    let mut scene = watching("results that were saved in another history are not restored");
    assert_eq!(visit(scene.step("save"), 8).last_step()["rows"], json!({}));
    scene.step("online").step("open").welcome(8).frame(frame(&[(0, 1)], [snapshot(1, 2)]));
    scene
}

fn saved_before_the_reset() -> Scene {
    let mut scene = watching("results that wait for another history's reset are not saved");
    scene.step("closed").wait(0).step("open").welcome(8).step("save");
    assert_eq!(visit(&mut scene, 8).last_step()["rows"], json!({}));
    scene
}

fn saved_after_the_reset() -> Scene {
    let mut scene = watching("results are saved again after another history's reset");
    scene.step("closed").wait(0).step("open").welcome(8).step("open").welcome(8);
    scene.frame(Frame { reset: Some(Reset::BadToken), ..frame(&[(0, 1)], [snapshot(1, 2)]) });
    let rows = scene.step("save").last_step()["rows"].clone();
    assert_eq!(visit(&mut scene, 8).last_step()["rows"], rows);
    scene
}

fn floors_outlast(name: &str, history: u64) -> Scene {
    let mut scene = watching(name);
    scene.step("save").replace_client().step("online").step("open").welcome(history);
    scene.subscribe("near", json!({ "k": 2 })).frame(frame(&[(0, 9)], [snapshot(1, 2)]));
    scene.step("restore").step("online").step("open").welcome(history);
    let step = scene.frame(frame(&[(0, 8)], [snapshot(1, 2)])).last_step();
    assert_eq!(step["events"][0], json!(["violation"]), "the client forgot that it had seen position 9");
    scene
}

/// A gateway refuses a token that has more subscriptions than a guest may have, although it is no longer needed.
fn refused_token_of_the_last_player() -> Scene {
    let mut scene = watching("a client goes on if the last player's token is refused");
    let is_stopped_by_protocol = |scene: &mut Scene| {
        let step = scene.receive(ServerMessage::Goodbye(error(ErrorCode::Protocol))).last_step();
        step["events"].to_string().contains("stopped")
    };
    scene.caller = Key(2);
    assert!(!is_stopped_by_protocol(scene.step("closed").credential("a guest's").reconnect()));
    assert!(is_stopped_by_protocol(scene.reconnect()));
    scene
}

pub fn scenes() -> [Scene; 6] {
    [
        saved_in_another_world(),
        saved_before_the_reset(),
        saved_after_the_reset(),
        floors_outlast("a token for other queries lowers no floor", 7),
        floors_outlast("a token of another history lowers no floor", 8),
        refused_token_of_the_last_player(),
    ]
}
