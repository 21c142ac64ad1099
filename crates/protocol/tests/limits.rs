//! A `Hello` may be large for the sake of its token, and for nothing else.

use base64::Engine;
use zonedb_model::*;
use zonedb_protocol::*;

fn hello_with(subscriptions: Vec<Subscription>) -> Hello {
    let none = Frontier::default;
    Hello {
        credential: String::new(),
        session: SessionId(1),
        connection: 1,
        redirected: false,
        known: None,
        floors: none(),
        answered: none(),
        token: Some(Token { subscriptions, frontier: none(), seal: Default::default() }),
        features: Default::default(),
    }
}

fn subscription(id: u32, args: Cells) -> Subscription {
    Subscription { id: SubscriptionId(id), query: "q".into(), args }
}

#[test]
fn a_binary_hello_cannot_have_a_million_entries() {
    let hello = hello_with((0..1 << 20).map(|_| subscription(1, Cells::default())).collect());
    let bytes = codec::encode(&ClientMessage::Hello(hello.into()));
    assert!(bytes.len() < HELLO_LIMIT_BYTES && binary::decode_client(&bytes).is_err());
}

#[test]
fn a_token_with_far_more_subscriptions_than_any_connection_has_is_not_decoded() {
    let hello = hello_with((0..2000).map(|id| subscription(id, Cells::default())).collect());
    assert!(binary::decode_client(&codec::encode(&ClientMessage::Hello(hello.into()))).is_err());
}

#[test]
fn the_largest_token_fits_in_a_json_hello_and_nothing_else_there_may_be_large() {
    let args = Cells::numbered([Value::Bytes(vec![0; (64 << 10) - 8])]);
    let every_shard: Frontier = (0..=u16::MAX).map(|shard| (ShardId(shard), Position(1 << 52))).collect();
    let mut token = hello_with((1..=64).map(|id| subscription(id, args.clone())).collect()).token.unwrap();
    token.seal = vec![0; 256 << 10].into();
    let mut bytes = codec::encode(&(None::<Known>, every_shard, Some(token)));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let long = base64::prelude::BASE64_URL_SAFE_NO_PAD.encode(bytes);

    let decode = |member: &str| {
        let text = format!(r#"{{"type": "hello", "{member}": "{long}"}}"#);
        assert!(text.len() <= HELLO_LIMIT_BYTES);
        json::Translator::new(SessionId(1)).decode(text.as_bytes(), None, Timestamp(0))
    };
    assert!(decode("token").is_ok());
    assert!(decode("credential").is_err());
}

#[test]
fn a_json_frame_with_a_large_token_is_written_in_slices_and_keeps_no_floor_outside_the_world() {
    let args = Cells::numbered([Value::Bytes(vec![7; 60_001])]);
    let token = hello_with((1..=63).map(|id| subscription(id, args.clone())).collect()).token;
    let known = Known { history: HistoryId(1), game_version: 1 };
    let everywhere: Frontier = (0..=u16::MAX).map(|shard| (ShardId(shard), Position(1))).collect();
    let mut bytes = codec::encode(&(Some(known), everywhere, &token));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let take_up = |text: &str| {
        let (mut translator, hello) =
            (json::Translator::new(SessionId(1)), serde_json::json!({ "type": "hello", "token": text }));
        let Ok(ClientMessage::Hello(hello)) =
            translator.decode(hello.to_string().as_bytes(), None, Timestamp(0))
        else {
            panic!("the token is good")
        };
        (translator, hello)
    };
    let (mut translator, _) = take_up(&base64::prelude::BASE64_URL_SAFE_NO_PAD.encode(bytes));
    let welcome = Welcome {
        caller: Key(1),
        credential: None,
        history: known.history,
        grid: Grid { columns: 2, rows: 2, zone_mm: 64_000 },
        time: Timestamp(0),
        game_version: 1,
        schema: Some(Default::default()),
    };
    translator.encode(&ServerMessage::Welcome(welcome.into()), &Default::default(), &mut Vec::new());

    let mut frame = translator.begin_long_frame(&Frame::default()).expect("its token makes it long");
    let (mut text, mut is_whole) = (Vec::new(), false);
    while !is_whole {
        let before = text.len();
        is_whole = frame.write_slice(&mut text);
        assert!(text.len() - before < 128 << 10);
    }
    let frame: serde_json::Value = serde_json::from_slice(&text).unwrap();
    let (_, hello) = take_up(frame["token"].as_str().unwrap());
    assert!(hello.token == token && hello.floors.len() == 5);
}

#[test]
fn a_json_call_that_does_not_fit_the_game_is_an_inquiry_if_it_may_have_been_sent_before() {
    let call = schema::CallDef { name: "tip".into(), table: TableId(0), key: None, params: Vec::new() };
    let game = schema::Schema { calls: vec![call], ..Default::default() };
    for connection in [1, 2] {
        let mut translator = json::Translator::new(SessionId(1));
        let mut decode = |text: &str| translator.decode(text.as_bytes(), Some(&game), Timestamp(0));
        decode(&format!(r#"{{"type": "hello", "session": 5, "connection": {connection}}}"#)).unwrap();
        let reply = match decode(r#"{"type": "call", "number": 1, "name": "tip", "args": {"gold": 1}}"#) {
            Ok(ClientMessage::Call(call))
                if call.name
                    == match connection {
                        1 => zonedb_protocol::STAND_IN.into(),
                        _ => zonedb_protocol::CallName::Unrunnable("tip".into()),
                    } =>
            {
                let answer = Answer::Refused(Error::new(ErrorCode::UnknownName, "it has not run"));
                ServerMessage::Answer { number: 1, answer }
            }
            other => panic!("{other:?}"),
        };
        let mut text = Vec::new();
        translator.encode(&reply, &game, &mut text);
        assert!(String::from_utf8(text).unwrap().contains("there is no argument `gold`"));
    }
}
