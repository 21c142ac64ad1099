//! Scenes in which a client has several sockets: silence, racing attempts, and moves away from a stopping server.

use crate::recorder::Scene;
use crate::{committed, error, frame, snapshot};
use serde_json::json;
use zonedb_model::{ShardId, Value};
use zonedb_protocol::{ErrorCode, ServerMessage};

/// Connected on socket 1, with a result.
fn watching(name: &str, resend: bool, gateways: usize) -> Scene {
    let mut scene = Scene::configured(name, resend, gateways, 4);
    scene.subscribe("near", json!({})).frame(frame(&[(0, 5)], [snapshot(1, 1)]));
    scene
}

fn stopping() -> ServerMessage {
    ServerMessage::Goodbye(error(ErrorCode::Unavailable))
}

fn silences() -> [Scene; 5] {
    let mut dead = watching("after a second of silence another address is dialled, and takes over", true, 2);
    dead.call("ping", json!({}))
        .wait(999)
        .wait(1)
        .wait(20)
        .step("open")
        .welcome(7)
        .frame(frame(&[(0, 6)], []));

    let mut slow = watching("a silent gateway that speaks before another socket opens is kept", true, 2);
    slow.wait(1000).wait(250).receive(ServerMessage::Heartbeat).socket(2, "open").wait(999);

    let mut paused = watching("the client's own pause is nobody's silence", true, 2);
    paused.delayed(9000).wait(999).wait(1).delayed(9000).wait(0).wait(249).receive(ServerMessage::Heartbeat);

    let mut balancer = watching("a lone address is dialled again at once, and raced against itself", true, 1);
    for ms in
        [1000, 249, 1, 499, 1, 999, 1, 249, 1, 0, 250, 500, 1000, 0, 500, 0, 1000, 3500, 1000, 3000, 3000, 0]
    {
        balancer.wait(ms);
    }
    balancer.step("open").welcome(7);

    let mut narrow = watching(
        "for 10 s after a long silence, silence starts no attempt, and gets half a second more",
        true,
        2,
    );
    for gap in [701, 1600].into_iter().chain([450; 20]) {
        narrow.wait(gap).receive(ServerMessage::Heartbeat);
    }
    narrow.wait(999).wait(1).receive(ServerMessage::Heartbeat).wait(1000).wait(499).wait(1);
    [dead, slow, paused, balancer, narrow]
}

fn races() -> [Scene; 3] {
    let mut race =
        watching("the first socket to open wins, and the one that it overtook is avoided", true, 3);
    race.step("closed").wait(0).wait(499).wait(1).wait(10).socket(3, "open").socket(2, "open").welcome(7);
    race.wait(10).step("closed").wait(0).wait(500).wait(999).wait(1).socket(4, "open").welcome(7);

    let mut refused =
        watching("every address that failed is remembered, and the oldest failure is tried first", true, 3);
    refused.step("closed").wait(1).step("closed").wait(1).step("closed");
    for _ in 0..3 {
        refused.wait(1).step("closed");
    }

    let mut distant = watching("after a slow handshake, an attempt has longer to itself", true, 1);
    distant.step("closed").wait(0).wait(500).wait(100).socket(2, "open").welcome(7);
    distant.socket(2, "closed").wait(0).wait(899).wait(1);
    [race, refused, distant]
}

fn moves() -> [Scene; 6] {
    let mut unseen = watching("a move: the old connection serves until the new one opens", true, 2);
    unseen.receive(stopping()).frame(frame(&[(0, 6)], [])).call("ping", json!({})).call("ping", json!({}));
    unseen.receive(committed(1, Value::Null)).receive(ServerMessage::Stalled(vec![ShardId(0)]));
    unseen.step("open").welcome(7).receive(committed(2, Value::Null)).frame(frame(&[(0, 7)], []));

    let mut closed = watching("a move is unseen also if the old connection closes first", true, 1);
    closed.receive(stopping()).socket(1, "closed").call("ping", json!({})).step("open").welcome(7);

    let mut held = watching("a call that may not be sent again waits for the end of a move", false, 2);
    held.receive(stopping()).call("ping", json!({})).step("open").welcome(7);

    let mut retried = watching("a move is tried again while the old connection lasts", true, 1);
    retried.receive(stopping()).step("closed").frame(frame(&[(0, 6)], [])).reconnect();

    let mut failed = watching("a move that fails is reported", true, 1);
    failed.receive(stopping()).socket(1, "closed").step("closed").reconnect();

    let mut repeated = watching("a second move within a second is an ordinary reconnect", true, 1);
    repeated.receive(stopping()).step("open").welcome(7).wait(999).receive(stopping()).reconnect();
    repeated.wait(1).receive(stopping()).step("offline");
    [unseen, closed, held, retried, failed, repeated]
}

fn redirected_moves() -> [Scene; 1] {
    let redirect = || ServerMessage::Redirect { url: "ws://region".into() };
    let mut scene = watching("a redirect is part of a move that is under way, or was within 15 s", true, 2);
    scene.receive(stopping()).step("open").receive(redirect());
    assert!(!scene.last_step().to_string().contains("disconnected"));
    scene.step("open").welcome(7).delayed(14_999).receive(redirect());
    assert!(!scene.last_step().to_string().contains("disconnected"));
    scene.step("open").welcome(7).delayed(15_000).receive(redirect());
    assert_eq!(scene.last_step()["events"], json!([["disconnected", "redirected"]]));
    [scene]
}

fn missing_credentials() -> [Scene; 2] {
    let given_up = json!([["disconnected", "silent"]]);
    let mut silent = watching("a silent connection is given up while a credential is awaited", true, 2);
    silent.wait(1000).awaiting_credential(true).wait(1999).wait(1);
    assert_eq!(silent.last_step()["events"], given_up);
    silent.wait(5000).awaiting_credential(false).step("open").welcome(7);

    let mut moving = watching("a move that has neither a connection nor a credential is reported", true, 2);
    moving.receive(stopping()).awaiting_credential(true).socket(1, "closed").wait(1999).wait(1);
    assert_eq!(moving.last_step()["events"], given_up);
    moving.wait(5000).awaiting_credential(false).step("open").welcome(7);
    [silent, moving]
}

pub fn scenes() -> impl Iterator<Item = Scene> {
    silences()
        .into_iter()
        .chain(races())
        .chain(moves())
        .chain(redirected_moves())
        .chain(missing_credentials())
}
