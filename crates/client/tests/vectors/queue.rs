//! Scenes in which a client waits in the queue of logins.

use crate::recorder::Scene;
use serde_json::{Value as Json, json};
use zonedb_protocol::{Error, ErrorCode, ServerMessage};

fn queued(scene: &mut Scene, place: u32) -> Json {
    scene.receive(ServerMessage::Queued { place }).last_step()["events"].take()
}

fn has_event(scene: &Scene, event: Json) -> bool {
    scene.last_step()["events"].as_array().unwrap().contains(&event)
}

fn long_wait() -> Scene {
    let mut scene = Scene::connected("a client waits in the queue for as long as it is told its place", true);
    scene.step("closed").wait(0).step("open");
    assert_eq!(queued(&mut scene, 300), json!([["queued", 300]]));
    for _ in 0..12 {
        assert_eq!(queued(scene.wait(1000), 300), json!([]));
    }
    assert_eq!(queued(&mut scene, 2), json!([["queued", 2]]));
    assert!(has_event(scene.welcome(7), json!(["queued", 0])) && has_event(&scene, json!(["connected"])));
    assert_eq!(queued(&mut scene, 1), json!([]));
    scene
}

fn lost_place() -> Scene {
    let mut scene = Scene::connected("a client that loses its connection has left the queue", true);
    queued(scene.step("closed").wait(0).step("open"), 5);
    assert!(has_event(scene.step("closed"), json!(["queued", 0])));
    scene
}

fn move_into_the_queue() -> Scene {
    let mut scene = Scene::configured("a move that ends in the queue has failed", true, 2, 4);
    scene.receive(ServerMessage::Goodbye(Error::new(ErrorCode::Unavailable, "stopping"))).step("open");
    assert_eq!(queued(&mut scene, 5), json!([["disconnected", "closed"], ["queued", 5]]));
    assert!(has_event(scene.welcome(7), json!(["connected"])));
    scene
}

/// The bug sockets-10.
fn expiries() -> Scene {
    let mut scene = Scene::connected("a JWT may expire in the queue any number of times", true);
    scene.replace_client().step("renewing").credential("a JWT").step("online");
    for _ in 0..3 {
        scene.step("open");
        for _ in 0..3 {
            queued(scene.wait(1000), 5);
        }
        scene.receive(ServerMessage::Goodbye(Error::new(ErrorCode::Unauthorized, "the JWT has expired")));
        assert!(!has_event(&scene, json!(["stopped", "unauthorized"])));
        scene.wait(0);
    }
    scene
}

pub fn scenes() -> [Scene; 4] {
    [long_wait(), lost_place(), move_into_the_queue(), expiries()]
}
