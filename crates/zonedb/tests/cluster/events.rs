//! Events reach those who watch their place exactly once and in order, and are stored nowhere.

use crate::front_door::Wire;
use crate::harness::{Cluster, Shape, eventually};
use serde_json::{Value as Json, json};
use std::sync::{Arc, Mutex};
use zonedb_client::{Change, Client, Error, Subscription};
use zonedb_model::{Key, ShardId};
use zonedb_script::Sources;

async fn start() -> Cluster {
    let source = crate::ticks::code_of(include_str!("../../../../docs/guides/events.md"));
    let game = zonedb_script::compile(&Sources::single(&source), None).unwrap();
    Cluster::start(Shape { game: Some(game), gateways: 2, edges: 2, ..Shape::default() }).await
}

/// Makes a call until it has taken effect. A refused call has not.
async fn commit(client: &Client, name: &str, args: Json) {
    let attempt = async || match client.call(name, args.clone()).await {
        Err(Error::Refused(_)) => None,
        outcome => Some(outcome.unwrap()),
    };
    eventually(name, attempt).await;
}

struct Listener {
    client: Client,
    subscription: Subscription,
    /// Each event's name and text.
    heard: Arc<Mutex<Vec<(String, String)>>>,
}

impl Listener {
    async fn at(cluster: &Cluster, player: u64, (x, y): (f64, f64)) -> Self {
        let (client, heard) = (cluster.client(Key(player)).await, Arc::<Mutex<Vec<_>>>::default());
        // The first call runs in the key's home. The second runs in the player's zone, so the snapshot is no older (S5).
        for _ in 0..2 {
            commit(&client, "go", json!({ "to": { "x": x, "y": y } })).await;
        }
        let list = heard.clone();
        let note = move |change: &Change| {
            if let Change::Event(event) = change {
                let text = event.to_json()["text"].as_str().unwrap().to_owned();
                list.lock().unwrap().push((event.table().to_owned(), text));
            }
        };
        let subscription = client.subscribe_with("around", json!({}), note).await.unwrap();
        Self { client, subscription, heard }
    }

    fn texts(&self, event: &str) -> Vec<String> {
        self.heard
            .lock()
            .unwrap()
            .iter()
            .filter(|(name, _)| name == event)
            .map(|(_, text)| text.clone())
            .collect()
    }

    async fn hears(&self, event: &str, count: usize) -> Vec<String> {
        eventually(event, async || Some(self.texts(event)).filter(|texts| texts.len() >= count)).await
    }
}

#[tokio::test]
async fn events_come_once_and_in_order_while_writers_gateways_and_edges_are_killed() {
    const ROUNDS: usize = 400;
    let mut cluster = start().await;
    let border = f64::from(cluster.shape.grid.zone_mm) / 1000.0;
    let speaker = Listener::at(&cluster, 1, (border - 2.0, 5.0)).await;
    let neighbour = Listener::at(&cluster, 2, (border + 2.0, 5.0)).await;
    let far = Listener::at(&cluster, 3, cluster.centre(ShardId(3)).metres()).await;
    let writer = cluster.writer(ShardId(0)).await;

    let talk = async {
        for round in 0..ROUNDS {
            let text = round.to_string();
            let shout = commit(&speaker.client, "say", json!({ "text": text }));
            tokio::join!(shout, commit(&speaker.client, "say", json!({ "text": text, "to": 3 })));
        }
    };
    let faults = async {
        speaker.hears("shout", ROUNDS / 8).await;
        neighbour.client.with_core(|core, _| core.go_offline());
        cluster.nodes[writer].kill();
        for index in 0..2 {
            speaker.hears("shout", ROUNDS * (2 + 2 * index) / 8).await;
            cluster.gateways[index].kill();
            cluster.gateways[index].start();
            speaker.hears("shout", ROUNDS * (3 + 2 * index) / 8).await;
            cluster.edges[index].kill();
            cluster.edges[index].start();
            neighbour.client.with_core(|core, now| core.go_online(now));
        }
    };
    tokio::join!(talk, faults);

    let all: Vec<_> = (0..ROUNDS).map(|round| round.to_string()).collect();
    assert_eq!(speaker.hears("shout", ROUNDS).await, all);
    assert_eq!(neighbour.hears("shout", ROUNDS).await, all);
    // Whispers to another zone travel as messages, for which no order is promised.
    let mut whispers = far.hears("whisper", ROUNDS).await;
    whispers.sort_by_key(|text| text.parse::<usize>().unwrap());
    assert_eq!(whispers, all);
    assert_eq!([far.texts("shout"), speaker.texts("whisper"), neighbour.texts("whisper")].concat(), [""; 0]);

    assert!(speaker.subscription.rows().iter().all(|row| row.table() == "player"));
    assert_eq!(cluster.rows(ShardId(0)).await.len(), 1);
    let late = Listener::at(&cluster, 4, (border - 3.0, 5.0)).await;
    commit(&speaker.client, "say", json!({ "text": "last" })).await;
    assert_eq!(late.hears("shout", 1).await, ["last"]);
}

#[tokio::test]
async fn a_script_in_json_hears_events_and_none_can_be_loaded() {
    let cluster = start().await;
    let speaker = Listener::at(&cluster, 1, (5.0, 5.0)).await;
    let mut wire = Wire::open(&cluster.edges[0], zonedb_protocol::json::SUBPROTOCOL).await;
    wire.send_json(json!({ "type": "hello", "credential": cluster.jwt(Key(2)) })).await;
    wire.send_json(json!({ "type": "subscribe", "id": 1, "query": "around" })).await;
    wire.find_json(|message| message["sections"][0]["fresh"] == true).await;
    // This player has no row, so the event is logged in its key's home.
    commit(&speaker.client, "say", json!({ "text": "psst", "to": 2 })).await;
    let frame = wire.find_json(|message| message["sections"][0]["ops"][0]["op"] == "event").await;
    let whisper = json!({ "to": { "table": "player", "key": 2 }, "by": 1, "text": "psst" });
    assert_eq!(frame["sections"][0]["ops"][0]["row"], whisper);

    std::fs::write(
        cluster.folder().join("rows.jsonl"),
        json!({ "table": "whisper", "row": whisper }).to_string(),
    )
    .unwrap();
    let errors = String::from_utf8(cluster.cli(&["load", "rows.jsonl"]).await.stderr).unwrap();
    assert!(errors.contains("`whisper` is an event"), "{errors}");
}

/// Bug x-manual-limits. Player 2's migration fails, and the listener then walks up to it.
#[tokio::test]
async fn no_event_is_missed_while_a_result_waits_for_a_migration_and_its_gateway_is_killed() {
    const GAME: &str = r#"import { call, event, migrate, query, t, table } from "zonedb";
        export const player = table({ id: t.key(), at: t.position(), level: t.u8().default(1) });
        export const line = event({ at: t.position(), text: t.string() });
        export const go = call(player, { to: t.point() }, (ctx, { to }) => {
          if (ctx.get(player, ctx.key)) ctx.update(player, ctx.key, { at: to });
          else ctx.insert(player, { id: ctx.key, at: to });
        });
        export const say = call(player, { text: t.string() }, (ctx, { text }) => {
          ctx.emit(line, { at: ctx.get(player, ctx.key).at, text });
        });
        export const own = query({}, (q) => q.from(player).keys(q.caller));
        export const around = query({}, (q) => q.from(player, line).within(10).of(player, q.caller));"#;
    let migrating =
        |body| format!("{GAME} export const raise = migrate(player, (old) => {{ {body} return {{}}; }});");
    let game = zonedb_script::compile(&Sources::single(GAME), None).unwrap();
    let mut cluster =
        Cluster::start(Shape { game: Some(game), gateways: 2, edges: 1, ..Shape::default() }).await;
    commit(&cluster.client(Key(2)).await, "go", json!({ "to": { "x": 50, "y": 5 } })).await;
    crate::types::publish(&cluster, &migrating("if (old.id === 2) throw new Error('stuck');")).await;
    let listener = Listener::at(&cluster, 1, (5.0, 5.0)).await;
    let own = listener.client.subscribe("own", json!({})).await.unwrap();
    commit(&listener.client, "go", json!({ "to": { "x": 45, "y": 5 } })).await;

    let mut said = Vec::new();
    for round in 0..4 {
        match round {
            1 | 2 => {
                cluster.gateways[round - 1].kill();
                cluster.gateways[round - 1].start();
            }
            3 => crate::types::publish(&cluster, &migrating("")).await,
            _ => {}
        }
        for _ in 0..20 {
            said.push(said.len().to_string());
            commit(&listener.client, "say", json!({ "text": said.last() })).await;
        }
        assert_eq!(listener.hears("line", said.len()).await, said);
        assert!(round == 3 || listener.subscription.rows().is_empty());
        assert_eq!(own.rows().len(), 1);
        cluster.wait_ready().await;
    }
    eventually("the snapshot", async || (listener.subscription.rows().len() == 2).then_some(())).await;
}
