//! Structs, enums and large schemas on real processes.

use crate::front_door::Wire;
use crate::harness::{Cluster, Shape, eventually};
use serde_json::{Value as Json, json};
use zonedb_client::{Client, Subscription};
use zonedb_model::Key;
use zonedb_protocol::json;
use zonedb_script::Sources;

fn guide() -> String {
    crate::ticks::code_of(include_str!("../../../../docs/guides/structs-and-enums.md"))
}

pub async fn start(source: &str) -> Cluster {
    let game = zonedb_script::compile(&Sources::single(source), None).unwrap();
    Cluster::start(Shape { game: Some(game), edges: 1, ..Shape::default() }).await
}

/// Runs a verb that must succeed, and returns what it printed.
async fn run(cluster: &Cluster, args: &[&str]) -> String {
    let output = cluster.cli(args).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub async fn publish(cluster: &Cluster, source: &str) {
    std::fs::write(cluster.folder().join("index.ts"), source).unwrap();
    run(cluster, &["publish"]).await;
}

async fn commit(client: &Client, name: &str, args: Json) {
    eventually(name, async || client.call(name, args.clone()).await.ok()).await;
}

async fn shows(subscription: &Subscription, table: &str, key: u64, column: &str, value: Json) {
    let has_it = || subscription.row(table, Key(key)).filter(|row| row.to_json()[column] == value);
    eventually(&format!("`{column}` to be {value}"), async || has_it()).await;
}

#[tokio::test]
async fn structs_and_enums_pass_through_loads_calls_messages_moves_and_a_publish() {
    let cluster = start(&guide()).await;
    let row = json!({ "id": 2, "at": { "x": 5, "y": 5 }, "grade": "rare", "bags": [{ "item": 7, "rarity": "rare" }] });
    std::fs::write(cluster.folder().join("rows.jsonl"), json!({ "table": "mule", "row": row }).to_string())
        .unwrap();
    run(&cluster, &["load", "rows.jsonl"]).await;
    let client = cluster.client(Key(1)).await;
    commit(&client, "hire", json!({ "at": { "x": 9, "y": 9 }, "grade": "common" })).await;
    let rare = client.subscribe("herd", json!({ "grade": "rare" })).await.unwrap();
    shows(&rare, "mule", 2, "grade", json!("rare")).await;

    let (x, y) = cluster.centre(zonedb_model::ShardId(1)).metres();
    let walk = json!({ "kind": "walk", "to": { "x": x, "y": y } });
    commit(&client, "command", json!({ "who": 2, "order": walk })).await;
    shows(&rare, "mule", 2, "order", walk).await;
    assert_eq!(rare.rows().len(), 1);

    // A script in JSON gives the next order, and reads the same shapes.
    let mut wire = Wire::open(&cluster.edges[0], json::SUBPROTOCOL).await;
    let carry = json!({ "kind": "carry", "load": [{ "item": 8, "count": 3, "rarity": "common" }] });
    wire.send_json(json!({ "type": "hello" })).await;
    let welcome = wire.find_json(|message| message["type"] == "welcome").await;
    assert_eq!(welcome["schema"]["tables"][0]["columns"][2]["fields"][2]["variants"][1]["name"], "rare");
    wire.send_json(json!({ "type": "subscribe", "id": 1, "query": "herd" })).await;
    wire.find_json(|message| message["sections"][0]["fresh"] == true).await;
    wire.send_json(
        json!({ "type": "call", "number": 1, "name": "command", "args": { "who": 2, "order": carry } }),
    )
    .await;
    let frame = wire.find_json(|message| message["sections"][0]["ops"][0]["row"]["order"] == carry).await;
    let mut bags = json!([{ "item": 7, "count": 1, "rarity": "rare" }, carry["load"][0]]);
    assert_eq!(frame["sections"][0]["ops"][0]["row"]["bags"], bags);

    let changed = guide()
        .replace(r#""common", "rare""#, r#""mythic", "rare", "common""#)
        .replace("t.struct({ item", "t.struct({ wear: t.u8().default(9), item");
    publish(&cluster, &changed).await;
    bags.as_array_mut().unwrap().iter_mut().for_each(|slot| slot["wear"] = json!(9));
    shows(&rare, "mule", 2, "bags", bags.clone()).await;
    let reset = wire.find_json(|message| message["reset"] == "redefined").await;
    assert!(reset["sections"][0]["ops"].as_array().unwrap().iter().any(|op| op["row"]["bags"] == bags));
    commit(&cluster.client(Key(3)).await, "hire", json!({ "at": { "x": 1, "y": 1 }, "grade": "mythic" }))
        .await;
    shows(&client.subscribe("herd", json!({})).await.unwrap(), "mule", 3, "grade", json!("mythic")).await;
}

#[tokio::test]
async fn the_last_of_1024_tables_work_like_the_first_also_after_a_restart() {
    let fillers: String = (0..1022)
        .map(|n| format!("export const t{n} = table({{ id: t.key(), at: t.position() }});"))
        .collect();
    let mut cluster = start(&format!(
        "import {{ call, query, t, table }} from 'zonedb'; {fillers}
        export const hero = table({{ id: t.key(), at: t.position() }});
        export const gem = table({{ id: t.key(), at: t.owner(hero) }});
        export const go = call(hero, {{ at: t.point() }}, (ctx, {{ at }}) => {{
          if (ctx.get(hero, ctx.caller)) return ctx.update(hero, ctx.caller, {{ at }});
          // The ids of these tables differ from the hero's by a multiple of 256.
          for (const each of [hero, t254, t510]) ctx.insert(each, {{ id: ctx.caller, at }});
          ctx.insert(gem, {{ at: {{ owner: ctx.caller }} }});
        }});
        export const mine = query({{}}, (q) => [q.from(hero, t510).within(999).of(hero, q.caller), q.from(gem).ownedBy(hero, q.caller)]);"
    ))
    .await;
    let client = cluster.client(Key(1)).await;
    commit(&client, "go", json!({ "at": { "x": 1, "y": 1 } })).await;
    let mine = client.subscribe("mine", json!({})).await.unwrap();
    for node in &mut cluster.nodes {
        node.kill();
    }
    cluster.nodes.iter_mut().for_each(|node| node.start());
    let (x, y) = cluster.centre(zonedb_model::ShardId(1)).metres();
    commit(&client, "go", json!({ "at": { "x": x, "y": y } })).await;
    shows(&mine, "hero", 1, "at", json!({ "x": x, "y": y })).await;
    assert_eq!(Vec::from_iter(mine.rows().iter().map(|row| row.table().to_owned())), ["t510", "hero", "gem"]);
}
