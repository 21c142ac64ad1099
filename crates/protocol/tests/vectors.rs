//! Holds both encodings to `vectors.json`, which other clients test against too. It is one conversation,
//! with each message in hexadecimal and in JSON. `UPDATE_VECTORS=1` rewrites it.

mod examples;

use serde_json::{Value, json};
use zonedb_model::codec;
use zonedb_protocol::binary::{self, ClientCodec};
use zonedb_protocol::json::Translator;
use zonedb_protocol::{ClientMessage, Features, ServerMessage};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.json");

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn client_vector(translator: &mut Translator, text: &Value, mut message: ClientMessage) -> Value {
    let decoded = translator.decode(text.to_string().as_bytes(), Some(&examples::schema()), examples::TIME);
    assert_eq!(decoded.as_ref(), Ok(&message));
    if let ClientMessage::Hello(hello) = &mut message {
        hello.features = Features::ALL;
    }
    let bytes = codec::encode(&message);
    assert_eq!(binary::decode_client(&bytes), Ok(message));
    json!({ "from": "client", "binary": hex(&bytes), "json": text })
}

fn gateway_vector(translator: &mut Translator, message: ServerMessage) -> Value {
    let (bytes, mut text) = (codec::encode(&message), Vec::new());
    translator.encode(&message, &examples::schema(), &mut text);
    assert_eq!(binary::decode_server(&bytes.clone().into()), Ok(message));
    json!({ "from": "gateway", "binary": hex(&bytes), "json": serde_json::from_slice::<Value>(&text).unwrap() })
}

#[test]
fn a_conversation_is_encoded_as_published() {
    let mut translator = Translator::new(examples::SESSION);
    let args = json!({
        "flag": true, "count": -300, "ratio": 0.5, "text": "héllo", "blob": "AAH/",
        "to": { "x": 1.5, "y": -0.25 }, "friends": [7, (1u64 << 53) - 1], "note": null,
    });
    let texts = [
        json!({ "type": "hello" }),
        json!({ "type": "subscribe", "id": 1, "query": "near", "args": { "radius": 25 } }),
        json!({ "type": "call", "number": 2, "name": "everything", "args": args, "settled_below": 1 }),
        json!({ "type": "unsubscribe", "id": 2 }),
        json!({ "type": "ping" }),
    ];
    let hello = ClientMessage::Hello(examples::first_hello().into());
    let sent = texts.iter().zip(std::iter::once(hello).chain(examples::from_client()));
    let mut vectors: Vec<_> =
        sent.map(|(text, message)| client_vector(&mut translator, text, message)).collect();
    vectors
        .extend(examples::from_gateway().into_iter().map(|message| gateway_vector(&mut translator, message)));

    let token = vectors.iter().rev().find_map(|vector| vector["json"].get("token")).unwrap();
    let text = json!({
        "type": "hello", "credential": "guest.3.signature", "session": examples::SESSION, "connection": 2,
        "redirected": true, "token": token, "answered": { "3": 1000 },
    });
    let hello = ClientMessage::Hello(examples::resuming_hello().into());
    vectors.push(client_vector(&mut Translator::new(examples::SESSION), &text, hello));

    let lines: Vec<_> = vectors.iter().map(Value::to_string).collect();
    let text = format!("[\n{}\n]\n", lines.join(",\n"));
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &text).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert_eq!(Value::Array(vectors), published);
    assert!(text.contains("0803e807800c02e3"), "the op that docs/protocol.md spells out");
}

#[test]
fn pieces_make_the_message_again() {
    for message in examples::from_gateway() {
        let (whole, mut pieces) = (codec::encode(&message), ClientCodec::default());
        let count = whole.chunks(7).len();
        for (index, chunk) in whole.chunks(7).enumerate() {
            let mut piece = Vec::new();
            binary::encode_piece(chunk, index + 1 == count, &mut piece);
            let Ok(ServerMessage::Piece { bytes, last }) = binary::decode_server(&piece.into()) else {
                panic!()
            };
            assert_eq!(pieces.on_piece(&bytes, last).unwrap(), last.then(|| message.clone()));
        }
    }
}

/// The bug sockets-11.
#[test]
fn arguments_count_as_wrong_only_if_the_welcomes_game_has_the_parameters_that_judged_them() {
    use zonedb_protocol::{Answer, Error, ErrorCode, ServerMessage, SubscriptionId};
    let told = examples::schema();
    let mut behind = zonedb_model::schema::Schema::clone(&told);
    behind.calls[0].params.pop().unwrap();
    behind.queries[0].params.pop().unwrap();
    let welcome = examples::from_gateway().into_iter().find(|it| matches!(it, ServerMessage::Welcome(_)));
    let args = serde_json::json!({ "newer": 1 });
    let requests = [
        serde_json::json!({ "type": "call", "number": 1, "name": told.calls[0].name, "args": args }),
        serde_json::json!({ "type": "subscribe", "id": 1, "query": told.queries[0].name, "args": args }),
    ];
    for (edges, code) in [(&behind, "unavailable"), (&told, "bad_arguments")] {
        let mut translator = zonedb_protocol::json::Translator::new(examples::SESSION);
        for request in &requests {
            translator.decode(request.to_string().as_bytes(), Some(edges), examples::TIME).unwrap();
        }
        translator.encode(welcome.as_ref().unwrap(), &told, &mut Vec::new());
        let error = Error::new(ErrorCode::UnknownName, "the stand-in");
        let refusal = ServerMessage::Answer { number: 1, answer: Answer::Refused(error.clone()) };
        for reply in [refusal, ServerMessage::SubscriptionFailed { id: SubscriptionId(1), error }] {
            let mut text = Vec::new();
            translator.encode(&reply, &told, &mut text);
            assert_eq!(serde_json::from_slice::<serde_json::Value>(&text).unwrap()["error"]["code"], code);
        }
    }
}
