//! A client that knows one world, and comes to another.

use super::Wire;
use crate::types::start;
use serde_json::json;
use zonedb_protocol::json::SUBPROTOCOL;

fn game(params: &str) -> String {
    format!(
        "import {{ call, query, t, table }} from 'zonedb';
        export const hero = table({{ id: t.key() }});
        export const pay = call(hero, {{ {params} }}, (ctx, {{ gold, gems }}) => [gold, gems]);
        export const mine = query({{ {params} }}, (q) => q.from(hero).keys(q.caller));"
    )
}

#[tokio::test]
async fn a_json_client_loses_only_its_tokens_arguments_and_its_calls_keep_their_names() {
    let args = json!({ "gold": 1, "gems": 50 });
    let subscribe = |id: u32| json!({ "type": "subscribe", "id": id, "query": "mine", "args": args });
    let token = {
        let first = start(&game("gold: t.u8(), gems: t.u8()")).await;
        let mut wire = Wire::open(&first.edges[0], SUBPROTOCOL).await;
        wire.send_json(json!({ "type": "hello" })).await;
        wire.send_json(subscribe(1)).await;
        wire.find_json(|message| message["sections"][0]["fresh"] == true).await["token"].clone()
    };
    let second = start(&game("gems: t.u8(), gold: t.u8()")).await;
    for server in [&second.edges[0], &second.gateways[0]] {
        let mut wire = Wire::open(server, SUBPROTOCOL).await;
        wire.send_json(json!({ "type": "hello", "token": token })).await;
        let failed = wire.find_json(|message| message["type"] == "subscription_failed").await;
        assert_eq!((&failed["id"], &failed["error"]["code"]), (&json!(1), &json!("bad_arguments")));
        wire.send_json(subscribe(2)).await;
        let frame = wire.find_json(|message| message["sections"][0].is_object()).await;
        assert_eq!(frame["sections"], json!([{ "subscription": 2, "fresh": true, "ops": [] }]));
        wire.send_json(json!({ "type": "call", "number": 1, "name": "pay", "args": args })).await;
        assert_eq!(wire.find_json(|message| message["type"] == "answer").await["value"], json!([1, 50]));
    }
}
