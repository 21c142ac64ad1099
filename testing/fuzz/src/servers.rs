//! What servers send each other.

use crate::seeds::golden;
use crate::{Target, decodes, split};
use zonedb_edge::{Down, Receiver, Up};
use zonedb_format::edge::Packet;
use zonedb_format::{Message, handshake, replication};
use zonedb_model::codec;
use zonedb_net::Inbox;
use zonedb_protocol::binary::{ServerCodec, decode_frame_head};

pub const TARGETS: &[Target] = &[
    Target {
        name: "handshake",
        parse: handshake_note,
        seeds: || golden(&["handshake/hello", "handshake/versions", "handshake/refusal"]),
    },
    Target { name: "server-message", parse: server_message, seeds: || golden(&["messages-3/message"]) },
    Target { name: "replication", parse: replication_items, seeds: || golden(&["messages-3/item"]) },
    Target { name: "edge-packet", parse: edge_packets, seeds: edge_records },
];

fn handshake_note(input: &[u8]) -> bool {
    decodes::<handshake::Hello>(input)
        | decodes::<handshake::Versions>(input)
        | decodes::<handshake::Refusal>(input)
}

/// The input is read as a link's bytes, and then as the payload of a frame.
fn server_message(input: &[u8]) -> bool {
    let _ = Inbox::default().take(input, drop);
    let header = [input.len() as u32, crc32fast::hash(input)].map(u32::to_le_bytes);
    let deliver = |message| {
        if let Message::Replication(packet) = message {
            let _ = replication::Header::read(&packet);
        }
    };
    let mut inbox = Inbox::default();
    [header.as_flattened(), input].iter().all(|read| inbox.take(read, deliver).is_ok())
}

fn replication_items(input: &[u8]) -> bool {
    codec::each::<replication::Item>(input).all(|item| item.is_ok())
}

/// Each part has the records of one packet. They are read as going in either direction.
fn edge_packets(input: &[u8]) -> bool {
    let (mut gateway, mut edge) = <(Receiver, Receiver)>::default();
    for (sequence, records) in (1..).zip(split(input)) {
        let blank: Packet = codec::take(&mut &[0; 64][..]).unwrap();
        let packet = Packet { sequence, records: records.to_vec().into(), ..blank };
        assert!(gateway.push(packet.clone()).and(edge.push(packet)).is_ok());
    }
    let mut to_client = ServerCodec::default();
    let is_down = std::iter::from_fn(|| edge.next::<Down>()).all(|received| {
        let Ok(received) = received else { return false };
        if let Some(Down::Encoded(_, frame)) = received.record {
            let _ = decode_frame_head(&frame.bytes[..frame.head_bytes.into()]);
            to_client.put_encoded_frame(&frame.bytes, &mut Vec::new(), &mut Vec::new());
        }
        true
    });
    is_down | std::iter::from_fn(|| gateway.next::<Up>()).all(|received| received.is_ok())
}

fn edge_records() -> Vec<Vec<u8>> {
    let (whole, frames) =
        (golden(&["messages-3/edge-up", "messages-3/edge-down"]), golden(&["messages-3/edge-frame"]));
    let frames = frames.iter().map(|frame| zonedb_edge::packed_frame(&codec::decode(frame).unwrap()));
    whole.iter().map(|record| [&[0], &record[..]].concat()).chain(frames).collect()
}
