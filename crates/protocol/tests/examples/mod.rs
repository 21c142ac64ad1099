//! A small game, and one of each message.

use bytes::Bytes;
use std::sync::Arc;
use zonedb_model::query::{Centre, Filter, Operand, QueryDef, Scope, Select, Source, Test};
use zonedb_model::schema::{CallDef, Field, Schema, Table, Type};
use zonedb_model::*;
use zonedb_protocol::*;

pub const SESSION: SessionId = SessionId(4_000_000_001);
pub const TIME: Timestamp = Timestamp(1_800_000_000_000_000);
const HERO: TableId = TableId(0);
const GEM: TableId = TableId(1);

fn fields(list: impl IntoIterator<Item = (&'static str, Type, Option<Value>)>) -> Vec<Field> {
    let field = |(id, (name, kind, default)): (u8, (&str, Type, Option<Value>))| Field {
        id: ColumnId(id),
        name: name.into(),
        kind,
        optional: default == Some(Value::Null),
        default: default.filter(|default| *default != Value::Null),
    };
    (0..).zip(list).map(field).collect()
}

pub fn schema() -> Schema {
    let table = |id, name: &str, columns| Table {
        id,
        name: name.into(),
        key_name: "id".into(),
        columns,
        indexes: vec![],
    };
    let place = |owner| ("at", Type::Place { position: true, owner }, None);
    let hp = ("hp", Type::Int { min: 0, max: 255 }, Some(Value::Int(100)));
    let everything = fields([
        ("flag", Type::Bool, None),
        ("count", Type::Int { min: -1 << 40, max: 1 << 40 }, None),
        ("ratio", Type::Float, None),
        ("text", Type::Text, None),
        ("blob", Type::Bytes, None),
        ("to", Type::Point, None),
        ("friends", Type::List(Box::new(Type::Key)), None),
        ("note", Type::Text, Some(Value::Null)),
    ]);
    let select = Select {
        sources: vec![
            Source { table: HERO, columns: ColumnSet(0b011) },
            Source { table: GEM, columns: ColumnSet(1) },
        ],
        only: None,
        scope: Scope::Within {
            centre: Centre::Row { table: HERO, key: Operand::Caller },
            radius: Operand::Param(ColumnId(0)),
            nearest: Some(Operand::Constant(Value::Int(200))),
        },
        filters: vec![Filter {
            column: "at".into(),
            test: Test::NotEqual,
            value: Operand::Constant(Value::Null),
        }],
    };
    Schema {
        tables: vec![
            table(HERO, "hero", fields([place(None), hp, ("secret", Type::Text, Some(Value::Null))])),
            table(GEM, "gem", fields([place(Some(HERO))])),
        ],
        calls: vec![CallDef { name: "everything".into(), params: everything, table: HERO, key: None }],
        queries: vec![QueryDef {
            name: "near".into(),
            params: fields([("radius", Type::Float, None)]),
            selects: vec![select],
        }],
        presence: Some(HERO),
        extensions: Vec::new(),
    }
}

fn frontier(entries: &[(u16, u64)]) -> Frontier {
    entries.iter().map(|&(shard, position)| (ShardId(shard), Position(position))).collect()
}

fn section(fresh: bool, ops: &[Op]) -> Vec<Section> {
    let mut packed = Vec::new();
    ops.iter().for_each(|op| op.pack(ColumnSet::ALL, &mut packed));
    vec![Section { subscription: SubscriptionId(1), fresh, ops: Ops(packed.into()) }]
}

fn near() -> Subscription {
    Subscription { id: SubscriptionId(1), query: "near".into(), args: Cells::numbered([Value::Float(25.0)]) }
}

pub fn first_hello() -> Hello {
    Hello {
        credential: String::new(),
        session: SESSION,
        connection: 1,
        redirected: false,
        known: None,
        floors: Frontier::default(),
        answered: Frontier::default(),
        token: None,
        features: Default::default(),
    }
}

/// What follows from the last frame of `from_gateway`.
pub fn resuming_hello() -> Hello {
    Hello {
        credential: "guest.3.signature".into(),
        connection: 2,
        redirected: true,
        known: Some(Known { history: HistoryId(77), game_version: 1 }),
        floors: frontier(&[(3, 1001)]),
        answered: frontier(&[(3, 1000)]),
        token: Some(Token {
            subscriptions: vec![near()],
            frontier: frontier(&[(4, 9)]),
            seal: "the third seal".into(),
        }),
        ..first_hello()
    }
}

/// What a client sends after its hello.
pub fn from_client() -> Vec<ClientMessage> {
    let args = Cells::numbered([
        Value::Bool(true),
        Value::Int(-300),
        Value::Float(0.5),
        Value::Text("héllo".into()),
        Value::Bytes(vec![0, 1, 255]),
        Value::Point(Point { x: 1500, y: -250 }),
        Value::List(vec![Value::Int(7), Value::Int(Key::LIMIT as i64 - 1)]),
        Value::Null,
    ]);
    vec![
        ClientMessage::Subscribe(near()),
        ClientMessage::Call(Call {
            number: 2,
            name: "everything".into(),
            args,
            settled_below: 1,
            born: TIME,
        }),
        ClientMessage::Unsubscribe(SubscriptionId(2)),
        ClientMessage::Ping,
    ]
}

fn frames() -> [Frame; 3] {
    let (hero, gem) = (RowId::new(HERO, Key(3)), RowId::new(GEM, Key::minted(ShardId(3), 5)));
    let here = Cells::numbered([Value::Point(Point { x: 20_000, y: 30_500 })]);
    let (hurt, held) = (Cells::new([(ColumnId(1), Value::Int(99))]), Cells::numbered([Value::Row(hero)]));
    let at = |position| At { shard: ShardId(3), position: Position(position) };
    let changes = [
        Op::Update { at: at(1000), id: hero, cells: hurt.view() },
        Op::Insert { at: at(1000), id: gem, cells: held.view() },
        Op::Remove { at: at(1001), id: gem },
        Op::Leave { id: hero },
    ];
    [
        Frame {
            frontier: frontier(&[(3, 999), (4, 7)]),
            seal: "the first seal".into(),
            sections: section(true, &[Op::Enter { id: hero, cells: here.view() }]),
            ..Frame::default()
        },
        Frame {
            reset: None,
            frontier: frontier(&[(4, 7)]),
            left: frontier(&[(3, 1001)]),
            seal: Bytes::new(),
            sections: section(false, &changes),
            ended: vec![SubscriptionId(2)],
        },
        Frame {
            reset: Some(Reset::Expired),
            frontier: frontier(&[(4, 9)]),
            seal: Bytes::from("the third seal"),
            sections: section(true, &[]),
            ..Frame::default()
        },
    ]
}

pub fn from_gateway() -> Vec<ServerMessage> {
    let welcome = Welcome {
        caller: Key(3),
        credential: Some("guest.3.signature".into()),
        history: HistoryId(77),
        grid: Grid { columns: 3, rows: 2, zone_mm: 64_000 },
        time: TIME,
        game_version: 1,
        schema: Some(Arc::new(schema())),
    };
    let (shard, position) = (ShardId(3), Position(1000));
    let answers = [
        Answer::Committed { shard, position, value: Value::Int(1000) },
        Answer::Rejected { shard, position, reason: "not enough gold".into() },
        Answer::Refused(Error::new(ErrorCode::Overloaded, "too much to do")),
        Answer::Unknown,
        Answer::Failed { shard, position, reason: "it has been sold".into() },
    ];
    let mut messages = vec![ServerMessage::Welcome(Box::new(welcome))];
    messages.extend(frames().map(ServerMessage::Frame));
    messages.extend((1..).zip(answers).map(|(number, answer)| ServerMessage::Answer { number, answer }));
    messages.extend([
        ServerMessage::Heartbeat,
        ServerMessage::Queued { place: 300 },
        ServerMessage::Stalled(vec![shard, ShardId(300)]),
        ServerMessage::SubscriptionFailed {
            id: SubscriptionId(5),
            error: Error::new(ErrorCode::UnknownName, "no"),
        },
        ServerMessage::Game { version: 2, schema: Arc::default() },
        ServerMessage::Redirect { url: "wss://east.example".into() },
        ServerMessage::Goodbye(Error::new(ErrorCode::Idle, "say something")),
    ]);
    messages
}
