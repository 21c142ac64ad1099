//! Which clients can play a game that has rooms.

use super::{Wire, hello};
use crate::backup::stdout;
use serde_json::json;
use zonedb_model::Key;
use zonedb_protocol::{ErrorCode, Features, Hello, ServerMessage, json};

const PLAIN: &str = r#"import { call, onEvict, query, room, t, table } from "zonedb";
export const hero = table({ id: t.key(), at: t.position() });
export const me = query({}, (q) => q.from(hero).within(5).of(hero, q.caller));
"#;
const ROOMS: &str = r#"export const evicted = onEvict(hero, (ctx) => ctx.delete(hero, ctx.key));
export const dig = call(cave, {}, (ctx) => {
  ctx.insert(cave, { id: ctx.key });
  ctx.insert(hero, { id: ctx.key, at: { in: ctx.key, x: 1.5, y: 2 } });
});"#;

#[tokio::test]
async fn a_binary_client_of_release_0_4_is_told_to_upgrade_once_the_game_has_rooms() {
    let cluster = crate::types::start(PLAIN).await;
    let (gateway, jwt) = (&cluster.gateways[0], cluster.jwt(Key(1)));
    let released = || Hello { features: Features(7), ..hello(&jwt) };
    let (mut old, _) = Wire::greet(gateway, released()).await.unwrap();

    let cave = "export const cave = room({ id: t.key() }).size(20, 10);\nexport const hero";
    let game =
        PLAIN.replace("export const hero", cave).replace("t.position()", "t.position().orIn(cave)") + ROOMS;
    std::fs::write(cluster.folder().join("index.ts"), game).unwrap();
    stdout(cluster.cli(&["publish"]).await);
    let last = old.find(|it| (it != ServerMessage::Heartbeat).then_some(it)).await;
    let ServerMessage::Goodbye(error) = last else { panic!("{last:?} is no goodbye") };
    assert!(error.code == ErrorCode::Protocol && error.message.contains("has rooms"), "{error}");
    assert_eq!(Wire::greet(gateway, released()).await.err(), Some(ErrorCode::Protocol));
    Wire::greet(gateway, Hello { features: Features::ROOMS, ..hello(&jwt) }).await.unwrap();

    let mut in_json = Wire::open(gateway, json::SUBPROTOCOL).await;
    in_json.send_json(json!({ "type": "hello", "credential": jwt })).await;
    let tables = in_json.find_json(|it| it["type"] == "welcome").await["schema"]["tables"].take();
    assert_eq!(
        [&tables[0]["rooms"], &tables[1]["size"]],
        [&json!(["cave"]), &json!({ "x": 20.0, "y": 10.0 })]
    );
    in_json.send_json(json!({ "type": "subscribe", "id": 1, "query": "me" })).await;
    in_json.send_json(json!({ "type": "call", "number": 1, "name": "dig" })).await;
    let frame = in_json.find_json(|it| it["sections"][0]["ops"][0].is_object()).await;
    let at = json!({ "table": "cave", "in": 1, "x": 1.5, "y": 2.0 });
    assert_eq!(frame["sections"][0]["ops"][0]["row"]["at"], at);
}
