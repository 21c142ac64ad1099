//! Short forms stand for exactly the messages and ops that they replace.

#[allow(dead_code)]
mod examples;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use std::collections::BTreeMap;
use zonedb_model::{
    Cells, ColumnId, ColumnSet, Frontier, Key, Point, Position, RowId, ShardId, TableId, Timestamp, Value,
};
use zonedb_protocol::binary::{ClientCodec, ServerCodec};
use zonedb_protocol::*;

/// Four rows, of which the first two have the same handle.
fn rows() -> [RowId; 4] {
    let row = |table, key| RowId::new(TableId(table), Key(key));
    let twin = (0..).map(|key| row(1023, key)).find(|it| Handle::of(*it) == Handle::of(row(0, 1))).unwrap();
    [row(0, 1), twin, row(0, 2), row(3, Key::LIMIT - 1)]
}

fn steps() -> impl Strategy<Value = Option<(i32, i32, i32)>> {
    let length = || prop_oneof![-33..33, -257..257, -4100..4100];
    proptest::option::weighted(0.8, (length(), length(), select(vec![1, 10, 10, 10, 10, 100, 1000])))
}

fn gaps() -> impl Strategy<Value = u64> {
    prop_oneof![8 => 0..3u64, 4 => 60..140u64, 1 => 0..1u64 << 44]
}

fn connect() -> (ClientCodec, ServerCodec) {
    let (mut client, mut server, mut bytes) = (ClientCodec::default(), ServerCodec::default(), Vec::new());
    let hello = Hello { features: Features::ALL, ..examples::first_hello() };
    client.encode(&ClientMessage::Hello(hello.into()), &mut bytes);
    server.decode(&bytes).unwrap();
    (client, server)
}

fn messages() -> impl Strategy<Value = ServerMessage> {
    let commit = (1..4u64, 0..2u16, gaps()).prop_map(|(number, shard, position)| ServerMessage::Answer {
        number,
        answer: Answer::Committed { shard: ShardId(shard), position: Position(position), value: Value::Null },
    });
    let ops = prop_oneof![20 => vec(any::<u8>(), 0..300), 1 => vec(any::<u8>(), 30_000..70_000)];
    let section = (0..200u32, proptest::bool::weighted(0.2), ops).prop_map(|(id, fresh, ops)| Section {
        subscription: SubscriptionId(id),
        fresh,
        ops: Ops(ops.into()),
    });
    let frame = (vec(gaps(), 1..3), vec(any::<u8>(), 0..3), vec(section, 0..3)).prop_map(
        |(positions, seal, sections)| {
            let frontier = (0..).map(ShardId).zip(positions.into_iter().map(Position)).collect();
            ServerMessage::Frame(Frame { frontier, seal: seal.into(), sections, ..Frame::default() })
        },
    );
    prop_oneof![4 => commit, 3 => frame, 1 => select(examples::from_gateway())]
        .prop_filter("a codec cuts pieces by itself", |it| !matches!(it, ServerMessage::Piece { .. }))
}

proptest! {
    #[test]
    fn short_updates_expand_to_the_full_ones(
        frames in vec((0..8u8, vec((0..4usize, 0..9u16, gaps(), steps(), 0..60usize), 0..12)), 1..12),
    ) {
        let (rows, mut held, mut frontier) = (rows(), BTreeMap::<RowId, Cells>::new(), Frontier::default());
        let (mut handles, mut expander) = (Handles::new(Features::ALL), Expander::default());
        for (gateway, changes) in frames {
            if gateway == 0 {
                handles = Handles::new(Features::ALL);
            }
            let (mut prepared, mut full) = (Vec::new(), Vec::new());
            frontier.positions_mut().for_each(|position| position.0 += 1);
            for (row, shard, gap, step, text_bytes) in changes {
                let (id, shard) = (rows[row], ShardId(shard / 8 * 16384));
                let at = At { shard, position: Position(frontier.get(shard).map_or(1, |it| it.0) + gap) };
                frontier.set(shard, at.position);
                let origin = Cells::numbered([Value::Point(Point::default())]);
                let Some(old) = held.get(&id).filter(|_| text_bytes > 1) else {
                    let op = if text_bytes > 1 {
                        held.insert(id, origin.clone());
                        Op::Insert { at, id, cells: origin.view() }
                    } else {
                        held.remove(&id);
                        Op::Leave { id }
                    };
                    [&mut prepared, &mut full].into_iter().for_each(|out| op.pack(ColumnSet::ALL, out));
                    continue;
                };
                let from = old.view().point().unwrap();
                let to = step.map(|(x, y, unit)| Point { x: (from.x / unit + x) * unit, y: (from.y / unit + y) * unit });
                let text = (text_bytes < 20).then(|| (ColumnId(9), Value::Text("x".repeat(text_bytes))));
                let patch = Cells::new(to.map(|to| (ColumnId::PLACE, Value::Point(to))).into_iter().chain(text));
                prepare_update(at, id, old.view(), patch.view(), &mut prepared);
                Op::Update { at, id, cells: patch.view() }.pack(ColumnSet::ALL, &mut full);
                held.insert(id, old.view().patch(patch.view()));
            }
            let section = Section { subscription: SubscriptionId(1), fresh: false, ops: Ops(prepared.into()) };
            let mut short = Frame { frontier: frontier.clone(), sections: vec![section], ..Frame::default() };
            let mut plain = short.clone();
            Handles::new(Features::default()).abbreviate(&mut plain, &mut SectionBuffers::default());
            prop_assert_eq!(&plain.sections[0].ops.0, &full);
            handles.abbreviate(&mut short, &mut SectionBuffers::default());
            expander.expand(&mut short);
            prop_assert_eq!(short, plain);
        }
    }

    #[test]
    fn a_client_reads_the_messages_that_a_server_has_put(told in vec((messages(), any::<bool>()), 0..24)) {
        let ((mut client, mut server), mut wire, mut heard) = (connect(), Vec::new(), Vec::new());
        let deflater = &mut Default::default();
        for (message, is_flushed) in &told {
            match message {
                ServerMessage::Frame(frame) if let Some(mut long) = server.begin_deflated(frame, &mut wire) => {
                    while !long.write_slice(deflater, &mut wire) {}
                }
                ServerMessage::Frame(_) if *is_flushed => {
                    server.put_encoded_frame(&zonedb_model::codec::encode(message), &mut Vec::new(), &mut wire)
                }
                _ => server.put(message, &mut Vec::new(), &mut wire),
            }
            if *is_flushed {
                server.flush(&mut wire);
            }
        }
        server.flush(&mut wire);
        let mut rest = &wire[..];
        while let Some((_, payload)) = websocket::take_frame(&mut rest).unwrap() {
            prop_assert!(payload.len() <= binary::PIECE_BYTES + 4);
            client.receive(payload.to_vec().into());
            heard.extend(std::iter::from_fn(|| client.next_message().unwrap()));
        }
        prop_assert!(heard.iter().eq(told.iter().map(|(message, _)| message)));
    }

    #[test]
    fn a_server_reads_the_calls_that_a_client_has_encoded(
        calls in vec((1..5u64, select(vec![0, 4, 4, 64, 65]), 0..6u64, gaps()), 0..30),
    ) {
        let (mut client, mut server) = connect();
        for (number, name_bytes, settled_below, born) in calls {
            let (name, args) = (std::iter::repeat_n('n', name_bytes).collect::<String>().into(), Cells::numbered([Value::Int(7)]));
            let call = ClientMessage::Call(Call { number, name, args, settled_below, born: Timestamp(born) });
            let mut bytes = Vec::new();
            client.encode(&call, &mut bytes);
            prop_assert_eq!(server.decode(&bytes), Ok(call));
        }
    }

    #[test]
    fn no_bytes_make_a_codec_panic(
        noise in vec(vec(prop_oneof![any::<u8>(), 0..11u8, 0x20..0x40u8, Just(0xff)], 0..40), 0..20),
    ) {
        let (mut client, mut server) = connect();
        for bytes in noise {
            let _ = server.decode(&bytes);
            let ops = Ops(bytes.into());
            std::hint::black_box((ops.as_sent().count(), ops.iter().count()));
            client.receive(ops.0);
            while let Ok(Some(_)) = client.next_message() {}
        }
    }
}
