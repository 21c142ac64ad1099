//! Scenes on paths that are long, narrow or lossy, and with a sign-in library that is slow to renew.

use crate::recorder::Scene;
use crate::{committed, error};
use serde_json::{Value as Json, json};
use zonedb_model::{ShardId, Value};
use zonedb_protocol::{ErrorCode, ServerMessage, binary};

impl Scene {
    #[track_caller]
    fn does(&mut self, effects: &[&str]) -> &mut Self {
        assert_eq!(self.last_step()["effects"], json!(effects));
        self
    }

    #[track_caller]
    fn tells(&mut self, events: Json) -> &mut Self {
        assert_eq!(self.last_step()["events"], events);
        self
    }
}

fn long_paths() -> [Scene; 2] {
    let mut far = Scene::configured("an attempt that times out gives the others twice as long", true, 1, 4);
    far.step("closed").wait(0).wait(500).wait(1000).wait(500).does(&["close 2"]);
    far.wait(500).wait(1999).does(&[]).wait(1).does(&["close 3"]).wait(0).does(&["connect 6 ws://first"]);
    // A round trip takes 2.1 s, and the handshake three of them.
    far.wait(3300).socket(4, "open").wait(2100).does(&[]).welcome(7).tells(json!([["connected"]]));
    far.wait(1000).wait(6299).does(&[]).wait(1).does(&["close 4"]);
    far.wait(0).wait(3999).does(&[]).step("open").welcome(7);
    // After a quick handshake the limit is 2 s again.
    far.step("closed").reconnect().step("closed").wait(0).wait(2000).does(&["close 10"]);

    let mut dead = Scene::configured("an attempt never gets more than 8 s", true, 1, 1);
    dead.step("closed");
    for limit in [2000, 4000, 8000, 8000] {
        dead.wait(0).wait(limit - 1).does(&[]).wait(1).tells(json!([["disconnected", "silent"]]));
    }
    [far, dead]
}

fn stale_credentials() -> Scene {
    let refusal = || ServerMessage::Goodbye(error(ErrorCode::Unauthorized));
    let goes_on = || json!([["disconnected", "goodbye"]]);
    let stops = || json!([["disconnected", "goodbye"], ["stopped", "unauthorized"]]);
    let mut scene = Scene::connected("a renewed credential may be stale for a minute, or 2 s at first", true);
    scene.step("renewing").step("closed");
    scene.wait(0).step("open").receive(refusal()).tells(goes_on());
    scene.wait(59_999).step("open").receive(refusal()).tells(goes_on()).reconnect().step("closed");
    scene.wait(1).step("open").receive(refusal()).tells(goes_on());
    scene.wait(60_000).step("open").receive(refusal()).tells(stops());
    scene.step("online").step("open").receive(refusal()).tells(goes_on());
    scene.wait(2000).step("open").receive(refusal()).tells(stops());
    scene
}

fn long_message() -> Scene {
    let mut scene = Scene::connected("the time that a long message takes counts against no call", true);
    let mut bytes = Vec::new();
    binary::encode(&ServerMessage::Stalled(vec![ShardId(0)]), &mut bytes);
    scene.call("ping", json!({})).call("ping", json!({}));
    for (index, byte) in bytes.iter().enumerate() {
        scene.delayed(25_000).wait(0).tells(json!([]));
        scene.receive(ServerMessage::Piece { bytes: vec![*byte].into(), last: index + 1 == bytes.len() });
    }
    scene.receive(committed(1, Value::Null)).call("ping", json!({}));
    scene.delayed(34_999).wait(0).tells(json!([])).wait(1).tells(json!([["unknown", 2]]));
    scene.delayed(24_999).wait(0).tells(json!([])).wait(1).tells(json!([["unknown", 3]]));
    scene
}

/// Makes one call after another, each of which is answered after this many milliseconds, and says which get a ping.
fn answering(name: &str, times: &[u64], pinged: &[u64]) -> Scene {
    let mut scene = Scene::connected(name, true);
    for (number, &ms) in (1..).zip(times) {
        let ping: &[&str] = if pinged.contains(&number) { &["send 04"] } else { &[] };
        scene.call("ping", json!({})).wait(ms).does(ping).receive(committed(number, Value::Null));
    }
    scene
}

fn late_answers() -> [Scene; 7] {
    let mut busy = answering("a call that follows an unanswered one gets no ping", &[40, 300, 40], &[]);
    busy.call("ping", json!({})).call("ping", json!({})).wait(100).does(&[]);
    busy.receive(committed(4, Value::Null)).wait(20).does(&["send 04"]).wait(500).does(&[]);
    let recovery = [&[40, 300, 300][..], &[40; 32], &[300, 40, 100]].concat();
    [
        answering("a link that has lost nothing gets no ping", &[40, 120, 40, 239, 40, 900], &[]),
        answering("after a loss, a late answer gets a ping", &[40, 240, 40, 60, 100, 40, 115, 170], &[4, 8]),
        answering("a server that stays slow gets no ping", &[40, 300, 500, 40, 900, 900, 40, 300], &[]),
        answering("no ping is sent if TCP's timeout would come first", &[40, 300, 220, 900], &[]),
        answering("a ping that does not help is the last", &[40, 300, 40, 300, 40, 300, 40, 300], &[4]),
        answering("a slow server is trusted again after 32 prompt answers", &recovery, &[38]),
        busy,
    ]
}

pub fn scenes() -> impl Iterator<Item = Scene> {
    long_paths().into_iter().chain([stale_credentials(), long_message()]).chain(late_answers())
}
