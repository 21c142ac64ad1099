use super::*;
use crate::limits::{BACKED_UP_CHECKS, CHUNK_BYTES, CHUNK_WINDOW};
use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use zonedb_model::{EdgeId, GatewayId};
use zonedb_protocol::{Frame, Ops, Section, ServerMessage, SubscriptionId};

const ID: ChannelId = ChannelId { edge: EdgeId(1), gateway: GatewayId(2), epoch: 1 };

fn route(slot: u32) -> Route {
    Route { slot, serial: 1 }
}

fn frame(ops: Bytes) -> Frame {
    let section = Section { subscription: SubscriptionId(1), fresh: false, ops: Ops(ops) };
    Frame { sections: vec![section], seal: Bytes::from_static(b"seal"), ..Frame::default() }
}

struct Pair {
    gateway: Channel,
    edge: Channel,
}

impl Pair {
    fn new(window: u32) -> Self {
        Self {
            gateway: Channel::new(ID, window, Limits::default()),
            edge: Channel::new(ID, window, Limits::default()),
        }
    }

    fn send(&mut self, slot: u32, frame: Frame) {
        let bytes = frame_bytes(&frame);
        self.gateway.sender.send_frame(route(slot), frame, bytes);
    }

    /// Carries one packet each way. Returns the size of the gateway's, and the frames that it completed.
    fn round_trip(&mut self) -> (usize, Vec<(u32, Frame)>) {
        let Some(packet) = self.gateway.take_packet(&mut Default::default()) else { return (0, Vec::new()) };
        let (bytes, mut frames) = (packet.records.len(), Vec::new());
        assert!(self.edge.on_packet(packet).is_ok());
        while let Some(received) = self.edge.receiver.next().transpose().unwrap() {
            let message = match received.record {
                Some(Down::Message(route, message)) => Some((route, message)),
                Some(Down::Encoded(route, frame)) => {
                    Some((route, zonedb_protocol::binary::decode_server(&frame.bytes).unwrap()))
                }
                _ => None,
            };
            if let Some((route, ServerMessage::Frame(frame))) = message {
                frames.push((route.slot, frame));
            }
        }
        assert!(
            self.edge
                .take_packet(&mut Default::default())
                .is_none_or(|packet| self.gateway.on_packet(packet).is_ok())
        );
        (bytes, frames)
    }
}

#[test]
fn a_large_snapshot_does_not_hold_up_other_clients_frames() {
    let mut pair = Pair::new(64);
    let (snapshot, change) = (frame(vec![1; 4 << 20].into()), frame(vec![2; 10].into()));
    pair.send(1, snapshot.clone());
    pair.send(1, change.clone());
    for _ in 0..(4 << 20) / (CHUNK_WINDOW as usize * CHUNK_BYTES) {
        pair.send(2, change.clone());
        let (bytes, frames) = pair.round_trip();
        assert!(bytes < (CHUNK_WINDOW as usize + 1) * CHUNK_BYTES);
        assert_eq!(frames, [(2, change.clone())]);
    }
    assert_eq!(pair.round_trip().1, [(1, snapshot), (1, change)]);
    assert_eq!(pair.gateway.buffered_bytes() + pair.edge.buffered_bytes(), 0);
}

#[test]
fn ops_that_many_clients_share_cross_the_link_once() {
    let mut pair = Pair::new(1000);
    let shared = frame(vec![7; 10_000].into());
    (0..100).for_each(|slot| pair.send(slot, shared.clone()));
    let (bytes, frames) = pair.round_trip();
    assert!(bytes < 13_000, "{bytes}");
    assert_eq!(frames, (0..100).map(|slot| (slot, shared.clone())).collect::<Vec<_>>());
}

#[test]
fn a_crowds_longest_frames_are_shared_too_and_fill_the_window() {
    let mut pair = Pair::new(1000);
    let shared = frame(vec![7; 80_000].into());
    (0..100).for_each(|slot| pair.send(slot, shared.clone()));
    assert!(pair.gateway.sender.is_full());
    let (bytes, frames) = pair.round_trip();
    assert!(bytes < 83_000 && frames.len() == 100, "{bytes}");
}

#[test]
fn a_client_that_floods_a_full_window_waits_behind_one_that_does_not() {
    let mut pair = Pair::new(8);
    let record = |slot| Down::Message(route(slot), ServerMessage::Frame(Frame::default()));
    (0..1000).for_each(|_| pair.gateway.sender.send_in_turn(route(1), &record(1)));
    pair.gateway.sender.send_in_turn(route(2), &record(2));
    let slots = |frames: Vec<(u32, Frame)>| frames.into_iter().map(|(slot, _)| slot).collect::<Vec<_>>();
    assert_eq!(slots(pair.round_trip().1), [1; 8]);
    assert_eq!(slots(pair.round_trip().1), [1, 2, 1, 1, 1, 1, 1, 1]);
}

#[test]
fn an_edge_that_has_fallen_behind_gets_each_clients_answers_in_runs_and_a_light_client_waits_one_round() {
    let mut pair = Pair { gateway: Channel::towards_edge(ID, Limits::default()), ..Pair::new(64) };
    let mut answer = |slot| {
        let record = Down::Message(route(slot), ServerMessage::Frame(Frame::default()));
        pair.gateway.sender.send_in_turn(route(slot), &record);
    };
    (0..1000).for_each(|_| (1..=10).for_each(&mut answer));
    answer(11);
    let mut slots: Vec<_> = (0..200).flat_map(|_| pair.round_trip().1).map(|(slot, _)| slot).collect();
    assert_eq!(slots.len(), 10_001);
    assert!(slots[..=64 + 10 * UNITS_A_TURN as usize].contains(&11));
    slots.dedup();
    assert!(slots.len() < 600, "{} writes to sockets", slots.len());
}

#[test]
fn answers_that_go_with_a_frame_leave_their_window_open() {
    let mut pair = Pair::new(8);
    let answer = |pair: &mut Pair, slot| {
        let answer = ServerMessage::Answer { number: 1, answer: zonedb_protocol::Answer::Unknown };
        pair.gateway.sender.send_in_turn(route(slot), &Down::Message(route(slot), answer));
        pair.gateway.sender.is_queued(route(slot))
    };
    for slot in 0..8 {
        assert!((0..3).all(|_| !answer(&mut pair, slot)));
        pair.send(slot, frame(Bytes::new()));
    }
    assert_eq!((8..20).find(|slot| answer(&mut pair, *slot)), Some(16), "lone answers still fill it");
    assert_eq!(pair.round_trip().1.len(), 8);
}

#[test]
fn only_a_client_that_exceeds_its_share_of_a_full_window_is_backed_up() {
    let mut pair = Pair::new(8);
    let record = |slot| Down::Message(route(slot), ServerMessage::Frame(Frame::default()));
    let mut longest_queue = 0;
    for _ in 0..100 {
        for (slot, count) in [(1, 100), (2, 2)] {
            for _ in 0..count {
                if !pair.gateway.sender.is_backed_up(route(slot)) {
                    pair.gateway.sender.send_in_turn(route(slot), &record(slot));
                }
            }
        }
        assert!(!pair.gateway.sender.is_backed_up(route(2)));
        longest_queue = longest_queue.max(pair.gateway.sender.queued_bytes());
        pair.round_trip();
        pair.gateway.check();
    }
    let record_bytes = 1 + zonedb_model::codec::encode(&record(1)).len();
    assert!(longest_queue <= 102 * BACKED_UP_CHECKS as usize * record_bytes, "{longest_queue}");
}

#[test]
fn either_end_can_give_up_half_of_a_long_record_and_free_it() {
    let mut pair = Pair::new(64);
    (1..=2).for_each(|slot| pair.send(slot, frame(vec![1; 1 << 20].into())));
    pair.round_trip();
    pair.gateway.forget(route(1));
    pair.edge.forget(route(2));
    assert!((0..20).all(|_| pair.round_trip().1.is_empty()));
    assert_eq!(pair.gateway.buffered_bytes() + pair.edge.buffered_bytes(), 0);
}

#[test]
fn a_lost_packet_is_noticed_by_the_next_keepalive() {
    let mut pair = Pair::new(64);
    pair.send(1, Frame::default());
    pair.gateway.take_packet(&mut Default::default());
    pair.gateway.check();
    assert!(pair.edge.on_packet(pair.gateway.take_packet(&mut Default::default()).unwrap()).is_err());
}

proptest! {
    #[test]
    fn each_clients_frames_arrive_whole_and_in_order(
        sent in vec((0..3u32, prop_oneof![4 => 0..200usize, 1 => CHUNK_BYTES - 200..CHUNK_BYTES + 200, 1 => 0..400_000usize], any::<bool>()), 1..30),
        window in 1..20u32,
        units_a_turn in prop_oneof![Just(1), 1..=UNITS_A_TURN],
    ) {
        let (mut pair, mut expected, mut got) = (Pair::new(window), Vec::new(), Vec::new());
        pair.gateway.sender.units_a_turn = units_a_turn;
        for (index, &(slot, bytes, then_flush)) in sent.iter().enumerate() {
            expected.push((slot, frame(vec![index as u8; bytes].into())));
            pair.send(slot, expected[index].1.clone());
            if then_flush {
                got.extend(pair.round_trip().1);
            }
        }
        (0..200).for_each(|_| got.extend(pair.round_trip().1));
        expected.sort_by_key(|(slot, _)| *slot);
        got.sort_by_key(|(slot, _)| *slot);
        prop_assert!(got == expected);
    }

    #[test]
    fn any_bytes_are_records_or_an_error(tag in 0..7u8, bytes in vec(prop_oneof![0..4u8, any::<u8>()], 0..60)) {
        let mut channel = Channel::new(ID, 1, Limits::default());
        let records = [&[tag][..], &bytes].concat().into();
        let packet = Packet { channel: ID, sequence: 1, received: 9, acknowledged: 9, wants_acknowledgement: false, records };
        prop_assert!(channel.on_packet(packet).is_ok());
        while channel.receiver.next::<Down>().is_some_and(|received| received.is_ok()) {}
    }
}

#[test]
fn held_acknowledgements_keep_the_window_closed_and_the_channel_alive() {
    let mut pair = Pair::new(4);
    (0..4).for_each(|slot| pair.send(slot, frame(Bytes::new())));
    pair.edge.hold_acknowledgements(Moment(0));
    pair.gateway.check();
    assert_eq!(pair.round_trip().1.len(), 4);
    assert!(pair.gateway.sender.is_full());
    assert_eq!(pair.gateway.silent_checks, 0);
    pair.edge.release_acknowledgements(Moment(1));
    let acknowledgement =
        pair.edge.take_packet(&mut Default::default()).expect("it does not wait for the next check");
    assert!(pair.gateway.on_packet(acknowledgement).is_ok());
    assert!(!pair.gateway.sender.is_full());
}
