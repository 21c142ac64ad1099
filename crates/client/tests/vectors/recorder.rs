//! Gives a core inputs, and writes each down with what came of it. Bytes are in hexadecimal.

use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::time::Duration;
use zonedb_client::{Config, Core, Effect, Event, Saved};
use zonedb_model::schema::Schema;
use zonedb_model::{Grid, HistoryId, Key, Moment, Timestamp};
use zonedb_protocol::{Answer, Frame, ServerMessage, SubscriptionId, Welcome, binary, json};
use zonedb_script::Sources;

pub struct Scene {
    pub schema: Arc<Schema>,
    core: Core,
    now: Moment,
    saved: Option<Saved>,
    head: String,
    steps: Vec<String>,
}

fn hex(message: &impl serde::Serialize) -> String {
    let mut bytes = Vec::new();
    binary::encode(message, &mut bytes);
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A variant's name in lower case, with nothing between its words.
fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect::<String>().to_lowercase()
}

impl Scene {
    /// With one gateway and no backoff, nothing is left to chance.
    pub fn connected(name: &str, resend: bool) -> Self {
        let game = zonedb_script::compile(&Sources::single(crate::GAME), None).unwrap();
        let (backoff, backoff_limit) = (Duration::ZERO..=Duration::ZERO, Duration::ZERO);
        let core =
            Core::new(Config { backoff, backoff_limit, resend, ..Config::new(["ws://first".into()], 1) });
        let head = format!(r#""name": {name:?}, "session": {}, "resend": {resend}"#, core.session());
        let mut scene =
            Self { schema: game.schema.into(), core, now: Moment(0), saved: None, head, steps: vec![] };
        scene.step("online").step("open").welcome(7);
        scene
    }

    pub fn finish(self) -> String {
        format!("{{{}, \"steps\": [\n  {}\n]}}", self.head, self.steps.join(",\n  "))
    }

    pub fn step(&mut self, what: &str) -> &mut Self {
        match what {
            "online" => self.core.go_online(self.now),
            "offline" => self.core.go_offline(),
            "open" => self.core.on_open(self.now),
            "closed" => self.core.on_closed(self.now),
            "save" => self.saved = Some(self.core.save()),
            "restore" => self.core.restore(self.saved.take().unwrap()),
            "discard" => self.core.discard_token(),
            _ => panic!("there is no step {what}"),
        }
        self.record(json!([what]))
    }

    pub fn wait(&mut self, ms: u64) -> &mut Self {
        self.now = self.now + Duration::from_millis(ms);
        self.core.poll(self.now);
        self.record(json!(["wait", ms]))
    }

    pub fn call(&mut self, name: &str, args: Json) -> &mut Self {
        let packed = json::arguments(&self.schema, &self.schema.call_named(name).unwrap().params, &args);
        self.core.call(self.now, name, packed.unwrap()).unwrap();
        self.record(json!(["call", name, args]))
    }

    pub fn subscribe(&mut self, name: &str, args: Json) -> &mut Self {
        let packed = json::arguments(&self.schema, &self.schema.query_named(name).unwrap().params, &args);
        self.core.subscribe(name, packed.unwrap());
        self.record(json!(["subscribe", name, args]))
    }

    pub fn unsubscribe(&mut self, id: u32) -> &mut Self {
        self.core.unsubscribe(SubscriptionId(id));
        self.record(json!(["unsubscribe", id]))
    }

    pub fn receive(&mut self, message: ServerMessage) -> &mut Self {
        let input = json!(["receive", hex(&message)]);
        self.core.on_message(self.now, message, &mut ());
        self.record(input)
    }

    pub fn frame(&mut self, frame: Frame) -> &mut Self {
        self.receive(ServerMessage::Frame(frame))
    }

    pub fn in_pieces(&mut self, message: ServerMessage) -> &mut Self {
        let mut bytes = Vec::new();
        binary::encode(&message, &mut bytes);
        let (first, second) = bytes.split_at(9);
        self.receive(ServerMessage::Piece { bytes: first.to_vec().into(), last: false });
        self.receive(ServerMessage::Piece { bytes: second.to_vec().into(), last: true })
    }

    pub fn welcome(&mut self, history: u64) -> &mut Self {
        let first = self.core.schema().is_none();
        self.receive(ServerMessage::Welcome(Box::new(Welcome {
            caller: Key(1),
            credential: first.then(|| "a guest".into()),
            history: HistoryId(history << 48),
            grid: Grid { columns: 200, rows: 2, zone_mm: 64_500 },
            time: Timestamp(1_800_000_000_000_001 + 2 * self.now.0),
            game_version: 1,
            schema: first.then(|| self.schema.clone()),
        })))
    }

    pub fn reconnect(&mut self) -> &mut Self {
        self.wait(0).step("open").welcome(7)
    }

    fn record(&mut self, input: Json) -> &mut Self {
        let effects = std::iter::from_fn(|| self.core.next_effect()).map(|effect| match effect {
            Effect::Connect(url) => format!("connect {url}"),
            Effect::Send(message) => format!("send {}", hex(&message)),
            Effect::Close => "close".into(),
        });
        let effects: Vec<_> = effects.collect();
        let events: Vec<_> = std::iter::from_fn(|| self.core.next_event()).collect();
        let events: Vec<_> = events.iter().map(|event| self.describe(event)).collect();
        self.steps.push(
            json!({ "do": input, "effects": effects, "events": events, "rows": self.rows() }).to_string(),
        );
        self
    }

    fn describe(&self, event: &Event) -> Json {
        match event {
            Event::Disconnected(why) => json!(["disconnected", variant(why)]),
            Event::Stopped(error) => json!(["stopped", error.code]),
            Event::Reset(why) => json!(["reset", variant(why)]),
            Event::Ready(id) | Event::Ended(id) => json!([variant(event), id]),
            Event::SubscriptionFailed { id, error } => json!(["failed", id, error.code]),
            Event::Answer { number, answer: Answer::Committed { shard, position, value } } => {
                json!(["committed", number, shard, position, json::value_to_json(&self.schema, value)])
            }
            Event::Answer { number, answer } => json!([variant(answer), number]),
            Event::Stalled(shards) => json!(["stalled", shards]),
            Event::GameChanged => json!(["game"]),
            Event::Connected | Event::Resumed | Event::Violation(_) => json!([variant(event)]),
        }
    }

    /// By subscription, table and key.
    fn rows(&self) -> Json {
        let mut all = json!({});
        for (subscription, rows) in self.core.results() {
            let selects = &self.schema.query_named(&subscription.query).unwrap().selects;
            for (id, cells) in rows.iter() {
                let source = selects
                    .iter()
                    .flat_map(|select| &select.sources)
                    .find(|source| source.table == id.table());
                let name =
                    format!("{} {} {}", subscription.id.0, json::table_name(&self.schema, id), id.key());
                all[name] = json::row_to_json(&self.schema, id, cells, source.unwrap().columns).into();
            }
        }
        all.sort_all_objects();
        all
    }
}
