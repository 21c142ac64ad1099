//! No bytes make a decoder panic. Noise rarely gets past a first byte, so most inputs are damaged messages.

mod examples;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value, json};
use zonedb_model::{codec, schema};
use zonedb_protocol::json::Translator;
use zonedb_protocol::websocket::{self, Header, Opcode, Reader, Sender};
use zonedb_protocol::{ClientMessage, Op, ServerMessage, binary};

const CLIENT: Sender = Sender { masks: true, message_limit_bytes: 80_000 };

fn damaged(originals: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![any::<u8>(), 0..10u8, Just(0xff)];
    let edits = vec((any::<Index>(), 0..3usize, vec(byte, 0..11)), 0..4);
    (select(originals), edits).prop_map(|(mut bytes, edits)| {
        for (place, removed, inserted) in edits {
            let start = place.index(bytes.len() + 1);
            bytes.splice(start..bytes.len().min(start + removed), inserted);
        }
        bytes
    })
}

fn client_bytes() -> Vec<Vec<u8>> {
    let hellos =
        [examples::first_hello(), examples::resuming_hello()].map(|hello| ClientMessage::Hello(hello.into()));
    hellos.iter().chain(&examples::from_client()).map(codec::encode).collect()
}

fn client_texts() -> Vec<Value> {
    let vectors: Vec<Value> = serde_json::from_str(include_str!("vectors.json")).unwrap();
    vectors
        .into_iter()
        .filter(|vector| vector["from"] == "client")
        .map(|vector| vector["json"].clone())
        .collect()
}

fn any_json() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        "hero|.{0,6}".prop_map(Value::from),
    ];
    leaf.prop_recursive(3, 12, 3, |inner| {
        let members = vec(("x|y|key|table", inner.clone()), 0..3).prop_map(Value::from_iter);
        prop_oneof![vec(inner, 0..3).prop_map(Value::from), members]
    })
}

/// Whatever gets past a decoder is used as a gateway would use it.
fn decode_json(text: &[u8]) {
    let game = examples::schema();
    if let Ok(ClientMessage::Call(call)) =
        Translator::new(examples::SESSION).decode(text, Some(&game), examples::TIME)
        && &*call.name != zonedb_protocol::STAND_IN
    {
        assert_eq!(schema::check(&game.calls[0].params, &call.args), Ok(()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_clients_bytes(bytes in damaged(client_bytes())) {
        if let Ok(ClientMessage::Call(call)) = binary::decode_client(&bytes) {
            let _ = schema::check(&examples::schema().calls[0].params, &call.args);
            call.args.view().iter().for_each(drop);
        }
    }

    #[test]
    fn a_gateways_bytes(bytes in damaged(examples::from_gateway().iter().map(codec::encode).collect())) {
        let decoded = binary::decode_server(&bytes.clone().into());
        // The frame's own decoder agrees with the derived one, NaNs aside.
        prop_assert_eq!(format!("{decoded:?}"), format!("{:?}", codec::decode::<ServerMessage>(&bytes)));
        if let Ok(ServerMessage::Frame(frame)) = decoded {
            for op in frame.sections.iter().flat_map(|section| section.ops.iter().flatten()) {
                if let Op::Insert { cells, .. } | Op::Update { cells, .. } | Op::Enter { cells, .. } = op {
                    cells.iter().for_each(drop);
                }
            }
        }
    }

    #[test]
    fn a_clients_text(text in damaged(client_texts().iter().map(|json| json.to_string().into()).collect())) {
        decode_json(&text);
    }

    #[test]
    fn arguments_of_any_shape(name in "flag|count|ratio|text|blob|to|friends|note|other", value in any_json()) {
        let mut call = client_texts().into_iter().find(|text| text["type"] == "call").unwrap();
        call["args"][name] = value;
        decode_json(call.to_string().as_bytes());
    }

    #[test]
    fn a_corrupt_json_token_is_noticed(place: Index, letters in "[A-Za-z0-9_-]{0,4}") {
        let good = client_texts().pop().unwrap()["token"].as_str().unwrap().to_owned();
        let (mut token, start) = (good.clone(), place.index(good.len()));
        token.replace_range(start..good.len().min(start + letters.len()), &letters);
        let hello = json!({ "type": "hello", "token": token }).to_string();
        let decoded = Translator::new(examples::SESSION).decode(hello.as_bytes(), None, examples::TIME);
        prop_assert_eq!(decoded.is_ok(), token == good);
    }

    #[test]
    fn websocket_noise_takes_bounded_memory(mut reads in vec(damaged(vec![framed(&[vec![7; 300]], 100)]), 1..4)) {
        let mut reader = Reader::default();
        let sender = Sender { message_limit_bytes: 400, ..CLIENT };
        let _ = reads.iter_mut().try_for_each(|bytes| reader.read(bytes, sender, |_, message| assert!(message.len() <= 400)));
        prop_assert!(reader.held_bytes() < 4000);
    }

    #[test]
    fn websocket_messages_survive_any_fragments_and_reads(
        sizes in vec(prop_oneof![40 => 0..300usize, 1 => 65_530..65_540usize], 1..4),
        fragment in prop_oneof![1..200usize, Just(70_000)],
        read in 1..400usize,
    ) {
        let messages: Vec<Vec<u8>> = sizes.iter().map(|size| (0..*size).map(|index| index as u8).collect()).collect();
        let (mut reader, mut received) = (Reader::default(), Vec::new());
        for bytes in framed(&messages, fragment).chunks_mut(read) {
            let keep = |opcode, payload: &[u8]| received.extend((opcode == Opcode::Binary).then(|| payload.to_vec()));
            reader.read(bytes, CLIENT, keep).unwrap();
        }
        prop_assert_eq!((received, reader.held_bytes()), (messages, 0));
    }
}

/// Each message in fragments, with a ping after each fragment.
fn framed(messages: &[Vec<u8>], fragment: usize) -> Vec<u8> {
    let (mut out, mask) = (Vec::new(), [1, 2, 3, 4]);
    for message in messages {
        for start in (0..message.len().max(1)).step_by(fragment) {
            let mut payload = message[start..message.len().min(start + fragment)].to_vec();
            let opcode = if start == 0 { Opcode::Binary } else { Opcode::Continuation };
            let last = start + fragment >= message.len();
            Header { opcode, last, mask: Some(mask), length: payload.len() }.put(&mut out);
            websocket::apply_mask(mask, &mut payload);
            out.extend(payload);
            websocket::put_frame(Opcode::Ping, Some(mask), b"", &mut out);
        }
    }
    out
}

#[test]
fn the_handshake_is_that_of_the_rfc() {
    let response = websocket::response("dGhlIHNhbXBsZSBub25jZQ==", binary::SUBPROTOCOL);
    assert!(response.contains("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
}

#[test]
fn json_that_nests_without_end_is_refused() {
    let text = format!(r#"{{"type":"call","number":1,"name":"everything","args":{}"#, "[".repeat(100_000));
    assert!(Translator::new(examples::SESSION).decode(text.as_bytes(), None, examples::TIME).is_err());
}
