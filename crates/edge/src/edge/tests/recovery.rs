//! Gateways that fail and come back, links that are full, and clients that only seem idle.

use super::*;
use crate::limits::{CONGESTED_BYTES, LADEN_BYTES, UNREAD_BYTES_MAX};
use zonedb_format::edge::{ChannelId, Packet};
use zonedb_protocol::{Ops, Section};

impl Rig {
    fn gateway(&self) -> usize {
        self.hellos.last().unwrap().0
    }

    fn pause(&mut self, gateway: usize, millis: u64) {
        self.paused = vec![gateway];
        self.run(Duration::from_millis(millis));
        self.paused.clear();
    }

    fn tell_frame(&mut self, bytes: usize) {
        let (gateway, id, _) = *self.hellos.last().unwrap();
        let section =
            Section { subscription: SubscriptionId(1), fresh: true, ops: Ops(vec![0; bytes].into()) };
        let sections = (bytes > 0).then_some(section).into_iter().collect();
        self.links[gateway].tell(id, ServerMessage::Frame(Frame { sections, ..Frame::default() }));
    }
}

#[test]
fn an_edge_that_has_seen_a_silent_gateway_come_back_waits_longer_for_the_next() {
    let mut rig = Rig::with_hooks(2);
    for (after_secs, millis, is_moved) in [(0, 600, true), (1, 600, false), (1, 1000, true), (91, 600, true)]
    {
        for _ in 0..after_secs {
            rig.edge.on_sign_of_life(rig.now, CLIENT);
            rig.run(Duration::from_secs(1));
        }
        let gateway = rig.gateway();
        rig.pause(gateway, millis);
        assert_eq!(rig.gateway() != gateway, is_moved, "after {after_secs} s, for {millis} ms");
        if is_moved {
            rig.welcome();
        }
    }
    assert_eq!(rig.closed, None);
}

#[test]
fn a_gateway_that_has_come_back_is_offered_others_clients_once_it_has_rested() {
    let mut rig = Rig::new(2);
    rig.pause(1, 600);
    rig.run(Duration::from_secs(1));
    assert_eq!(rig.spread, [GatewayId(0)]);
    rig.run(Duration::from_secs(2));
    assert_eq!(rig.spread, [GatewayId(0), GatewayId(1)]);
}

#[test]
fn a_new_client_with_a_reply_waiting_is_not_left_without_a_gateway() {
    let mut rig = Rig::new(2);
    rig.links.iter_mut().for_each(|links| links.set_may_delay(true));
    let answer = Answer::Refused(Error::new(ErrorCode::UnknownName, "there is no such call"));
    rig.edge.reply(CLIENT, ServerMessage::Answer { number: 1, answer: answer.clone() });
    rig.pause(rig.gateway(), 500);
    assert_eq!(rig.hellos.len(), 2);
    rig.welcome();
    assert_eq!(rig.answers, [answer]);
}

#[test]
fn a_client_in_a_quiet_zone_outlasts_any_number_of_outages() {
    let mut rig = Rig::new(2);
    rig.welcome();
    let (id, query, args) = (SubscriptionId(1), String::new(), Cells::default());
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Subscribe(Subscription { id, query, args }));
    rig.tell_frame(1);
    for _ in 0..10 {
        rig.run(Duration::from_secs(2));
        rig.hand_over(Err(unavailable("it is cut off").into()));
        assert_eq!(rig.closed, None);
        rig.welcome();
        rig.tell_frame(0);
    }
}

#[test]
fn a_client_is_not_idle_while_its_driver_answers_it_or_sees_it_at_work() {
    let signs: [fn(&mut Rig); 2] = [
        |rig| rig.edge.reply(CLIENT, ServerMessage::Answer { number: 1, answer: Answer::Unknown }),
        |rig| rig.edge.on_sign_of_life(rig.now, CLIENT),
    ];
    for sign in signs {
        let mut rig = Rig::new(1);
        rig.welcome();
        rig.run(Duration::from_secs(40));
        sign(&mut rig);
        rig.run(Duration::from_secs(40));
        assert_eq!(rig.closed, None);
    }
}

#[test]
fn frames_that_wait_for_chunks_hold_up_long_frames_first_and_then_all() {
    let mut rig = Rig::new(1);
    let mut signals = Vec::new();
    for bytes in [LADEN_BYTES / 2, LADEN_BYTES, CONGESTED_BYTES - LADEN_BYTES] {
        rig.tell_frame(bytes);
        let inputs = std::iter::from_fn(|| rig.links[0].next_input());
        signals.push(Vec::from_iter(inputs.filter_map(|input| match input {
            Input::Laden(_, true) => Some("laden"),
            Input::Congested(_, true) => Some("congested"),
            _ => None,
        })));
    }
    assert_eq!(signals, [vec![], vec!["laden"], vec!["congested"]]);
    rig.edge.on_disconnect(CLIENT);
    rig.edge.poll(rig.now);
    for effect in rig.edge.effects() {
        if let Effect::Send(_, message) = effect {
            rig.links[0].on_message(message);
        }
    }
    rig.links[0].read();
    rig.links[0].poll(rig.now);
    let inputs = Vec::from_iter(std::iter::from_fn(|| rig.links[0].next_input()));
    assert!(inputs.iter().any(|input| matches!(input, Input::Laden(_, false))));
    assert!(inputs.iter().any(|input| matches!(input, Input::Congested(_, false))));
}

/// The bug stress-2.
#[test]
fn frames_that_wait_for_an_edges_transcoder_hold_up_long_frames_at_its_gateways() {
    let mut rig = Rig::new(1);
    let is_laden_at = |rig: &mut Rig, bytes| {
        rig.edge.set_transcoding_backlog(bytes);
        rig.run(Duration::from_millis(5));
        rig.is_laden
    };
    assert_eq!([1 << 20, 200 << 20, 0].map(|bytes| is_laden_at(&mut rig, bytes)), [false, true, false]);
    is_laden_at(&mut rig, usize::MAX);
    rig.break_link();
    rig.is_laden = false;
    assert!(is_laden_at(&mut rig, usize::MAX), "a new channel is told too");
}

/// How many channels are left when this many edges have each sent this many megabytes that the gateway has not read.
fn channels_after_flood(edges: u64, megabytes: usize) -> usize {
    let mut links = EdgeLinks::new(GatewayId(0), String::new().into(), Limits::default());
    let records = Bytes::from(vec![0; 1 << 20]);
    for (edge, sequence) in (0..edges).flat_map(|edge| (1..=megabytes as u64).map(move |it| (edge, it))) {
        let (channel, records) =
            (ChannelId { edge: EdgeId(edge), gateway: GatewayId(0), epoch: 1 }, records.clone());
        let packet =
            Packet { channel, sequence, received: 0, acknowledged: 0, wants_acknowledgement: false, records };
        links.on_message(EdgeMessage::Up(packet));
    }
    links.poll(Moment(0));
    links.channels()
}

#[test]
fn a_gateway_ends_the_channels_of_edges_that_ignore_their_windows() {
    assert_eq!(channels_after_flood(1, 16), 1);
    assert_eq!(channels_after_flood(1, (UNREAD_BYTES_MAX >> 20) + 1), 0);
    assert!(channels_after_flood(100, 16) * (16 << 20) <= BUFFERED_BYTES_MAX);
}

#[test]
fn a_move_carries_the_last_gateways_word_for_the_admission() {
    let mut rig = Rig::new(2);
    let admission =
        crate::Admission { table: None, stamp: zonedb_model::Stamp(7), at: Default::default(), tag: 8 };
    rig.links[rig.hellos[0].0].attest(rig.hellos[0].1, admission);
    rig.welcome();
    rig.pause(rig.gateway(), 500);
    assert_eq!(rig.admissions, [admission]);
}
