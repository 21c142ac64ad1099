//! What passes between clients and servers, from a socket's first byte on.

use crate::seeds::{FIELDS, SCHEMA, from_hex, texts, vectors};
use crate::{SEPARATOR, Target, split};
use base64::prelude::*;
use clap::{Args, Command, FromArgMatches};
use serde_json::{Value, json};
use std::cell::RefCell;
use zonedb_client::{Config, Core, Effect};
use zonedb_model::{
    Cells, Frontier, Grid, HistoryId, Key, Moment, Position, SessionId, ShardId, Stamp, Timestamp, codec,
    schema,
};
use zonedb_protocol::binary::{ClientCodec, ServerCodec};
use zonedb_protocol::json::Translator;
use zonedb_protocol::websocket::{self, Opcode, Sender};
use zonedb_protocol::{ClientMessage, Subscription, SubscriptionId};
use zonedb_server::gateway::{SignIn, SignInArgs};
use zonedb_server::secrets::parse_toml;
use zonedb_server::sockets::forwarding;
use zonedb_server::sockets::{proxy, request};
use zonedb_views::Limits;
use zonedb_views::plan::{Plan, Planner};
use zonedb_views::stream::{Resumed, Sealer, Stream, TokenKeys};

pub const TARGETS: &[Target] = &[
    Target { name: "proxy-header", parse: proxy_header, seeds: proxy_headers },
    Target { name: "http-head", parse: http_head, seeds: http_heads },
    Target { name: "websocket", parse: websocket_frames, seeds: websocket_streams },
    Target { name: "credential", parse: credential, seeds: credentials },
    Target { name: "binary-from-client", parse: binary_from_client, seeds: binary_sessions },
    Target { name: "json-from-client", parse: json_from_client, seeds: json_sessions },
    Target { name: "resume-token", parse: resume_token, seeds: resume_tokens },
    Target { name: "token-state", parse: token_state, seeds: token_states },
    Target { name: "binary-from-server", parse: binary_from_server, seeds: scenes },
];

fn proxy_header(input: &[u8]) -> bool {
    matches!(proxy::header_length(input), Ok(Some(length)) if proxy::client(&input[..length]).is_ok())
}

fn proxy_headers() -> Vec<Vec<u8>> {
    texts([
        "PROXY TCP4 10.0.0.1 10.0.0.2 1000 443\r\n",
        "PROXY TCP6 ::1 ::2 1000 443\r\n",
        "PROXY UNKNOWN\r\n",
        "\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\n\0\0\x01\n\0\0\x02\x01\x01\x02\x02",
    ])
}

fn http_head(input: &[u8]) -> bool {
    let is_upgraded = |address: [u8; 4]| {
        let listed = vec!["https://listed.example".into()];
        let origins = request::Origins::new(listed, (address, 80).into(), "ws://own.example");
        let proxies = forwarding::Proxies(Vec::from_iter(forwarding::network("10.0.0.0/8")));
        let parsed = request::parse(input, &origins, &proxies, address.into());
        matches!(parsed, Some((request::Request::WebSocket { .. }, _)))
    };
    is_upgraded([127, 0, 0, 1]) & is_upgraded([10, 0, 0, 1])
}

fn http_heads() -> Vec<Vec<u8>> {
    texts(["GET / HTTP/1.1\r\nHost: [::1]:80\r\nOrigin: http://[::1]:80\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a2V5\r\nSec-WebSocket-Protocol: x, zonedb.v2.json\r\n\r\n"])
}

/// Each part is one read of a socket.
fn websocket_frames(input: &[u8]) -> bool {
    const LIMIT: usize = 400;
    let is_read = |masks| {
        let (mut reader, sender) =
            (websocket::Reader::default(), Sender { masks, message_limit_bytes: LIMIT });
        split(input).all(|read| {
            reader.read(&mut read.to_vec(), sender, |_, message| assert!(message.len() <= LIMIT)).is_ok()
        })
    };
    is_read(true) | is_read(false)
}

fn websocket_streams() -> Vec<Vec<u8>> {
    let stream = |mask| {
        let mut out = Vec::new();
        websocket::put_frame(Opcode::Ping, mask, b"ping", &mut out);
        websocket::put_frame(Opcode::Binary, mask, &[7; 130], &mut out);
        Vec::from_iter(out.chunks(50)).join(SEPARATOR)
    };
    vec![stream(None), stream(Some([1, 2, 3, 4]))]
}

/// The input is a credential, or JSON claims that are signed first.
fn credential(input: &[u8]) -> bool {
    thread_local!(static SIGN_IN: RefCell<SignIn> = {
        let flags = SignInArgs::augment_args(Command::default()).mut_args(|flag| flag.env(None));
        let args = SignInArgs::from_arg_matches(&flags.get_matches_from([""])).unwrap();
        let secrets = parse_toml("secrets".as_ref(), "jwt-secret = 'secret'").unwrap();
        SignIn::new(args, &secrets, vec!["cluster".into()]).unwrap().into()
    });
    let key = jsonwebtoken::EncodingKey::from_secret(b"secret");
    let text = match serde_json::from_slice::<Value>(input) {
        Ok(claims) => jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap(),
        Err(_) => String::from_utf8_lossy(input).into(),
    };
    SIGN_IN.with_borrow_mut(|it| {
        it.admit(Moment(0), Timestamp(0), [127, 0, 0, 1].into(), &text).is_ok_and(|pass| pass.is_some())
    })
}

fn credentials() -> Vec<Vec<u8>> {
    texts([
        r#"{"sub":"7","exp":99999999999,"nbf":1.5,"roles":["gm"],"scope":"a b"}"#,
        r#"{"sub":"ann","exp":9e10,"roles":"gm","more":{"a":[1]}}"#,
        "guest.3377699720527873.AQI",
    ])
}

fn sealed_query() -> (Subscription, Plan) {
    let subscription = Subscription { id: SubscriptionId(1), query: "bound".into(), args: Cells::default() };
    let limits = Limits { keys_a_query: 128, anchors: 256, snapshot_bytes: 1 << 20, changes_a_frame: 4096 };
    let plan =
        Planner { schema: &SCHEMA, limits, seal_key: &[1; 16], caller: Key(1) }.plan(&subscription).unwrap();
    (subscription, plan)
}

/// The plaintext of a seal, which begins with its frontier.
fn token_state(input: &[u8]) -> bool {
    let Ok(frontier) = codec::take::<Frontier>(&mut &*input) else { return false };
    let keys = TokenKeys::new(&[1; 16], &[1; 16]);
    let sealer = Sealer { keys: &keys, history: HistoryId(1), caller: Key(1), date: None };
    let (token, grid) = (
        sealer.open(&frontier, &sealer.forge(&frontier, input)),
        Grid { columns: 2, rows: 1, zone_mm: 100_000 },
    );
    Stream::default().resume(token, &grid, &[SubscriptionId(1)], vec![sealed_query()], |_, _| true)
        == Resumed::Yes
}

fn token_states() -> Vec<Vec<u8>> {
    let (subscription, plan) = sealed_query();
    let frontier = Frontier::from_iter([(ShardId(0), Position(7))]);
    let held_by_shard_0 = [0_u8; 2];
    let anchor = (plan.anchors().next().unwrap(), held_by_shard_0, [1_u8; 8]);
    let no_keys_and_no_cutoff = codec::encode(&(zonedb_views::plan::Resolved::default(), None::<()>));
    let (no_requirements, none_forgotten) = (0_u8, 0_u8);
    let query = (
        subscription.id,
        [0_u8; 8],
        plan.meaning.fingerprint.to_le_bytes(),
        no_requirements,
        no_keys_and_no_cutoff,
    );
    vec![codec::encode(&(
        frontier,
        [Stamp(9); 2],
        true,
        vec![anchor],
        vec![query],
        vec![true],
        none_forgotten,
    ))]
}

/// Reads the parts of a message that are only decoded when a gateway uses them.
fn use_message(message: &ClientMessage) {
    match message {
        ClientMessage::Call(call) => {
            let _ = schema::check(&SCHEMA.calls[0].params, &call.args);
            call.args.view().iter().for_each(drop);
        }
        ClientMessage::Hello(hello) => {
            let keys = TokenKeys::new(&[1; 16], &[1; 16]);
            let sealer = Sealer { keys: &keys, history: HistoryId(1), caller: Key(1), date: None };
            let opened = hello.token.as_ref().and_then(|token| sealer.open(&token.frontier, &token.seal));
            assert!(opened.is_none(), "a seal of other keys was opened");
        }
        _ => {}
    }
}

/// Each message must also survive the client's short forms.
fn binary_from_client(input: &[u8]) -> bool {
    let (mut first, mut client, mut second) = <(ServerCodec, ClientCodec, ServerCodec)>::default();
    split(input).all(|bytes| {
        let Ok(message) = first.decode(bytes) else { return false };
        use_message(&message);
        let mut again = Vec::new();
        client.encode(&message, &mut again);
        assert_eq!(format!("{:?}", second.decode(&again).unwrap()), format!("{message:?}"));
        true
    })
}

fn client_vectors() -> impl Iterator<Item = Value> {
    vectors("crates/protocol/tests/vectors.json").into_iter().filter(|vector| vector["from"] == "client")
}

fn binary_sessions() -> Vec<Vec<u8>> {
    let messages = Vec::from_iter(client_vectors().map(|vector| from_hex(&vector["binary"])));
    [vec![messages.join(SEPARATOR)], messages].concat()
}

fn json_from_client(input: &[u8]) -> bool {
    let mut translator = Translator::new(SessionId(1));
    split(input)
        .all(|text| translator.decode(text, Some(&SCHEMA), Timestamp(1 << 50)).inspect(use_message).is_ok())
}

fn json_sessions() -> Vec<Vec<u8>> {
    let call = format!(r#"{{"type":"call","number":1,"name":"everything","args":{{{FIELDS}}}}}"#);
    client_vectors().map(|vector| vector["json"].to_string()).chain([call]).map(Vec::from).collect()
}

/// The input is what a JSON token holds before its checksum.
fn resume_token(input: &[u8]) -> bool {
    let token = BASE64_URL_SAFE_NO_PAD.encode([input, &crc32fast::hash(input).to_le_bytes()].concat());
    json_from_client(json!({ "type": "hello", "token": token }).to_string().as_bytes())
}

fn resume_tokens() -> Vec<Vec<u8>> {
    let decode = |vector: Value| BASE64_URL_SAFE_NO_PAD.decode(vector["json"]["token"].as_str()?).ok();
    client_vectors().filter_map(decode).map(|token| token[..token.len() - 4].into()).collect()
}

/// Drives the Rust client's core, which expands and applies the ops. A part is a message, or a word for another input.
fn binary_from_server(input: &[u8]) -> bool {
    let (mut core, mut now) = (Core::new(Config::new(["ws://gateway".to_owned()], 1)), Moment(0));
    for part in split(input) {
        match part {
            b"online" => core.go_online(now),
            b"open" => core.on_open(now, core.latest_socket()),
            b"closed" => core.on_closed(now, core.latest_socket()),
            b"subscribe" => _ = core.subscribe("near", Cells::default()),
            b"unsubscribe" => core.unsubscribe(SubscriptionId(1)),
            b"call" => _ = core.call(now, "ping", Cells::default()),
            b"wait" => {
                now = now + std::time::Duration::from_secs(1);
                core.poll(now);
            }
            message => core.on_bytes(now, message, &mut ()),
        }
        while let Some(effect) = core.next_effect() {
            if let Effect::Send(message) = effect {
                core.encode(&message, &mut Vec::new());
            }
        }
    }
    core.is_connected()
}

fn scenes() -> Vec<Vec<u8>> {
    let part = |step: &Value| match step["do"][0].as_str()? {
        "receive" => Some(from_hex(&step["do"][1])),
        word @ ("online" | "open" | "closed" | "subscribe" | "unsubscribe" | "call" | "wait") => {
            Some(word.into())
        }
        _ => None,
    };
    let parts = |scene: &Value| Vec::from_iter(scene["steps"].as_array().unwrap().iter().filter_map(part));
    vectors("clients/vectors.json").iter().map(|scene| parts(scene).join(SEPARATOR)).collect()
}
