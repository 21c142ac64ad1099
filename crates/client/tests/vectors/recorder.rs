//! Gives a core inputs, and writes each down with what came of it. Bytes are in hexadecimal.

use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::time::Duration;
use zonedb_client::{Config, Core, Effect, Event, Observer, Saved, SocketId};
use zonedb_model::schema::Schema;
use zonedb_model::{CellsRef, Grid, HistoryId, Key, Moment, RowId, Timestamp};
use zonedb_protocol::{Answer, Frame, ServerMessage, Subscription, SubscriptionId, Welcome, binary, json};
use zonedb_script::Sources;

/// A client chooses among equal addresses at random, so the vectors name them in the order in which it first dials them.
const ADDRESSES: [&str; 3] = ["ws://first", "ws://second", "ws://third"];

pub struct Scene {
    pub schema: Arc<Schema>,
    /// Whom the next `Welcome` names.
    pub caller: Key,
    config: Config,
    core: Core,
    told: Told,
    now: Moment,
    saved: Option<Saved>,
    /// The configured addresses that have been dialled, in order.
    dialled: Vec<String>,
    head: String,
    steps: Vec<String>,
}

/// What an application would hold if it knew only what its observer was told: rows by subscription, table and key.
#[derive(Default)]
struct Told {
    source: Option<(String, Arc<Schema>)>,
    rows: serde_json::Map<String, Json>,
    /// The game's events in the present step, each with its subscription and name.
    heard: Vec<Json>,
}

impl Observer for Told {
    const ROWS: bool = true;

    fn result(&mut self, subscription: &Subscription, schema: &Arc<Schema>) {
        self.source = Some((subscription.query.clone(), schema.clone()));
    }

    fn row(&mut self, subscription: SubscriptionId, id: RowId, old: Option<CellsRef>, new: Option<CellsRef>) {
        let (query, schema) = self.source.as_ref().unwrap();
        let show = |cells| show(schema, query, id, cells);
        let name = row_name(schema, subscription, id);
        assert_eq!(self.rows.remove(&name), old.map(show));
        self.rows.extend(new.map(|cells| (name, show(cells))));
    }

    fn event(&mut self, subscription: SubscriptionId, id: RowId, cells: CellsRef) {
        let (query, schema) = self.source.as_ref().unwrap();
        self.heard.push(json!([subscription, json::table_name(schema, id), show(schema, query, id, cells)]));
    }
}

fn row_name(schema: &Schema, subscription: SubscriptionId, id: RowId) -> String {
    format!("{} {} {}", subscription.0, json::table_name(schema, id), id.key())
}

fn show(schema: &Schema, query: &str, id: RowId, cells: CellsRef) -> Json {
    json::row_to_json(schema, id, cells, schema.query_named(query).unwrap().columns(id.table())).into()
}

fn hex(message: &impl serde::Serialize) -> String {
    let mut bytes = Vec::new();
    binary::encode(message, &mut bytes);
    hex_of(&bytes)
}

pub fn hex_of(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A variant's name in lower case, with nothing between its words.
fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect::<String>().to_lowercase()
}

impl Scene {
    /// A client with one address and one socket at a time.
    pub fn connected(name: &str, resend: bool) -> Self {
        Self::configured(name, resend, 1, 1)
    }

    /// The same, in another game than the usual one.
    pub fn of_game(name: &str, source: &str) -> Self {
        Self::new(name, source, true, 1, 1)
    }

    pub fn configured(name: &str, resend: bool, gateways: usize, attempts_at_once: usize) -> Self {
        Self::new(name, crate::GAME, resend, gateways, attempts_at_once)
    }

    /// With no backoff, nothing is left to chance but the choice of an address.
    fn new(name: &str, source: &str, resend: bool, gateways: usize, attempts_at_once: usize) -> Self {
        let addresses: Vec<_> = ADDRESSES[..gateways].iter().map(|url| url.to_string()).collect();
        let game = zonedb_script::compile(&Sources::single(source), None).unwrap();
        let (backoff, backoff_limit) = (Duration::ZERO..=Duration::ZERO, Duration::ZERO);
        let config = Config { backoff, backoff_limit, resend, attempts_at_once, ..Config::new(addresses, 1) };
        let (core, told, caller) = (Core::new(config.clone()), Told::default(), Key(1));
        let head = format!(
            r#""name": {name:?}, "session": {}, "resend": {resend}, "gateways": {gateways}, "attempts_at_once": {attempts_at_once}"#,
            core.session()
        );
        let mut scene = Self {
            schema: game.schema.into(),
            caller,
            config,
            core,
            told,
            now: Moment(0),
            saved: None,
            dialled: vec![],
            head,
            steps: vec![],
        };
        scene.step("online").step("open").welcome(7);
        scene
    }

    /// Replaces the client with a new one, as when its program starts again. What was saved is kept.
    pub fn restart(&mut self) -> &mut Self {
        self.replace_client().step("online").step("open").welcome(7)
    }

    /// The new client is offline, and has never been welcomed.
    pub fn replace_client(&mut self) -> &mut Self {
        self.core = Core::new(self.config.clone());
        self.told = Told::default();
        self.record(json!(["restart"]))
    }

    pub fn credential(&mut self, credential: &str) -> &mut Self {
        self.core.set_credential(credential.into());
        self.record(json!(["credential", credential]))
    }

    /// Checks the text that a guest would keep.
    pub fn keeps(&mut self, credential: &str) -> &mut Self {
        assert_eq!(self.core.credential(), credential);
        self.record(json!(["keeps", credential]))
    }

    pub fn session(&self) -> zonedb_model::SessionId {
        self.core.session()
    }

    pub fn awaiting_credential(&mut self, is_awaiting: bool) -> &mut Self {
        self.core.set_awaiting_credential(self.now, is_awaiting);
        self.record(json!(["awaiting credential", is_awaiting]))
    }

    /// The last input, and what came of it.
    pub fn last_step(&self) -> Json {
        serde_json::from_str(self.steps.last().unwrap()).unwrap()
    }

    /// A call's arguments, as a message has them.
    pub fn packed_call(&self, name: &str, args: &Json) -> String {
        hex(&json::arguments(&self.schema, &self.schema.call_named(name).unwrap().params, args).unwrap())
    }

    /// A query's name and arguments, as a message has them.
    pub fn packed_query(&self, name: &str, args: &Json) -> String {
        hex(&(
            name,
            json::arguments(&self.schema, &self.schema.query_named(name).unwrap().params, args).unwrap(),
        ))
    }

    /// Makes a call whose arguments no client may encode.
    pub fn bad_call(&mut self, name: &str, args: Json) -> &mut Self {
        json::arguments(&self.schema, &self.schema.call_named(name).unwrap().params, &args).unwrap_err();
        self.record(json!(["bad call", name, args]))
    }

    pub fn finish(self) -> String {
        format!("{{{}, \"steps\": [\n  {}\n]}}", self.head, self.steps.join(",\n  "))
    }

    pub fn step(&mut self, what: &str) -> &mut Self {
        match what {
            "online" => self.core.go_online(self.now),
            "offline" => self.core.go_offline(),
            "open" => self.core.on_open(self.now, self.core.latest_socket()),
            "closed" => self.core.on_closed(self.now, self.core.latest_socket()),
            "save" => self.saved = Some(self.core.save()),
            "restore" => self.core.restore(self.saved.take().unwrap()),
            "renewing" => self.core.expect_renewals(),
            "discard" => self.core.discard_token(),
            _ => panic!("there is no step {what}"),
        }
        self.record(json!([what]))
    }

    /// Reports on a socket that need not be the latest.
    pub fn socket(&mut self, socket: u64, what: &str) -> &mut Self {
        match what {
            "open" => self.core.on_open(self.now, SocketId(socket)),
            "closed" => self.core.on_closed(self.now, SocketId(socket)),
            _ => panic!("a socket cannot be {what}"),
        }
        self.record(json!([what, socket]))
    }

    /// The driver was held up for this long, and knows it.
    pub fn delayed(&mut self, ms: u64) -> &mut Self {
        self.now = self.now + Duration::from_millis(ms);
        self.core.excuse_delay(self.now);
        self.record(json!(["delayed", ms]))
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

    /// Checks the order of the keys in a result of one table.
    pub fn sorted(&mut self, id: u32, keys: &[u64]) -> &mut Self {
        let (subscription, rows) = self.core.results().find(|(it, _)| it.id.0 == id).unwrap();
        let (name, schema) = (subscription.query.clone(), self.core.schema_of_results());
        let rank = |(row, cells): (RowId, CellsRef)| {
            let order = schema.query_named(&name).unwrap().order(row.table()).unwrap();
            order.of(schema.table(row.table()).unwrap()).rank(row, &cells.to_cells())
        };
        let ranks: std::collections::BTreeSet<_> = rows.iter().map(rank).collect();
        assert_eq!(Vec::from_iter(ranks.iter().map(|rank| rank.id.key().0)), keys);
        self.record(json!(["sorted", id, name, keys]))
    }

    pub fn unsubscribe(&mut self, id: u32) -> &mut Self {
        self.core.unsubscribe(SubscriptionId(id));
        self.record(json!(["unsubscribe", id]))
    }

    pub fn receive(&mut self, message: ServerMessage) -> &mut Self {
        let input = json!(["receive", hex(&message)]);
        self.core.on_message(self.now, message, &mut self.told);
        self.record(input)
    }

    pub fn receive_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.core.on_bytes(self.now, bytes, &mut self.told);
        self.record(json!(["receive", hex_of(bytes)]))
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
        self.greet(history, None, first)
    }

    /// A welcome that brings a new credential.
    pub fn welcome_with(&mut self, credential: &str) -> &mut Self {
        self.greet(7, Some(credential), self.core.schema().is_none())
    }

    /// A welcome to another world, which runs this game.
    pub fn welcome_to(&mut self, history: u64, source: &str) -> &mut Self {
        self.schema = zonedb_script::compile(&Sources::single(source), None).unwrap().schema.into();
        self.greet(history, None, true)
    }

    fn greet(&mut self, history: u64, credential: Option<&str>, has_schema: bool) -> &mut Self {
        self.receive(ServerMessage::Welcome(Box::new(Welcome {
            caller: self.caller,
            credential: credential.map(Into::into),
            history: HistoryId(history << 48),
            grid: Grid { columns: 200, rows: 2, zone_mm: 64_500 },
            time: Timestamp(1_800_000_000_000_001 + 2 * self.now.0),
            game_version: 1,
            schema: has_schema.then(|| self.schema.clone()),
        })))
    }

    pub fn reconnect(&mut self) -> &mut Self {
        self.wait(0).step("open").welcome(7)
    }

    fn record(&mut self, input: Json) -> &mut Self {
        self.core.report_replaced_rows(&mut self.told);
        assert_eq!(
            Json::from(self.told.rows.clone()),
            self.rows(),
            "the observer missed a change at {input}"
        );
        let effects = Vec::from_iter(std::iter::from_fn(|| self.core.next_effect()));
        let effects = effects.into_iter().map(|effect| match effect {
            Effect::Connect(SocketId(socket), mut url) => {
                if self.config.gateways.contains(&url) {
                    self.dialled.extend((!self.dialled.contains(&url)).then(|| url.clone()));
                    url = ADDRESSES[self.dialled.iter().position(|other| *other == url).unwrap()].into();
                }
                format!("connect {socket} {url}")
            }
            Effect::Send(message) => {
                let mut bytes = Vec::new();
                self.core.encode(&message, &mut bytes);
                format!("send {}", hex_of(&bytes))
            }
            Effect::Close(SocketId(socket)) => format!("close {socket}"),
        });
        let effects: Vec<_> = effects.collect();
        let events: Vec<_> = std::iter::from_fn(|| self.core.next_event()).collect();
        let events: Vec<_> = events.iter().map(|event| self.describe(event)).collect();
        let mut step = json!({ "do": input, "effects": effects, "events": events, "rows": self.rows() });
        if !self.told.heard.is_empty() {
            step["heard"] = std::mem::take(&mut self.told.heard).into();
        }
        self.steps.push(step.to_string());
        self
    }

    fn describe(&self, event: &Event) -> Json {
        match event {
            Event::Disconnected(why) => json!(["disconnected", variant(why)]),
            Event::Stopped(error) => json!(["stopped", error.code]),
            Event::Reset(why) => json!(["reset", variant(why)]),
            Event::Replaced(id) | Event::Ready(id) | Event::Ended(id) => json!([variant(event), id]),
            Event::SubscriptionFailed { id, error } => json!(["failed", id, error.code]),
            Event::Answer { number, answer: Answer::Committed { shard, position, value } } => {
                json!(["committed", number, shard, position, json::value_to_json(&self.schema, value)])
            }
            Event::Answer { number, answer } => json!([variant(answer), number]),
            Event::Stalled(shards) => json!(["stalled", shards]),
            Event::Queued(place) => json!(["queued", place.unwrap_or(0)]),
            Event::CallerChanged => json!(["caller"]),
            Event::CredentialChanged => json!(["credential"]),
            Event::GameChanged => json!(["game"]),
            Event::Connected | Event::Resumed | Event::Violation(_) => json!([variant(event)]),
        }
    }

    /// By subscription, table and key.
    fn rows(&self) -> Json {
        let (mut all, schema) = (json!({}), self.core.schema_of_results());
        for (subscription, rows) in self.core.results() {
            for (id, cells) in rows.iter() {
                all[row_name(schema, subscription.id, id)] = show(schema, &subscription.query, id, cells);
            }
        }
        all.sort_all_objects();
        all
    }
}
