//! A node that is asked for more feed snapshots than it can send.

use crate::rig::{Rig, Shape, TEST, ZONE, ms};
use std::collections::BTreeSet;
use zonedb_format::feed::{Ending, FeedEvent, FeedId, FeedRequest, Part, Start};
use zonedb_format::request::{Ask, Load, Request};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::{Cells, GatewayId, NewRow, Point, Position, ShardId, Value};
use zonedb_node::Limits;

const ZONES: u16 = 12;
const LAST: ShardId = ShardId(ZONES - 1);
const NODE: usize = 0;

/// A feed snapshot of any of its zones takes the node's whole budget for more than a millisecond.
fn rig() -> Rig {
    let mut rig = Rig::new(Shape { columns: ZONES, ..Shape::default() });
    let table = zonedb_script::driftmere().schema.table_named("prop").unwrap().id;
    for zone in 0..ZONES {
        let at = Value::Point(Point { x: i32::from(zone) * 64_000, y: 0 });
        let prop = NewRow { table, key: None, cells: Cells::numbered([at, Value::Bytes(vec![7; 1000])]) };
        let ask = Ask::Load(Load { id: 1, rows: vec![prop; 100] });
        let request = Request { ticket: 0, shard: ShardId(zone), awaiting: None, ask };
        (0..3).for_each(|node| _ = rig.ask(node, Message::Request(request.clone())));
    }
    rig.run(ms(500));
    rig.received.clear();
    rig
}

fn feed(shard: ShardId, track: u8) -> FeedId {
    FeedId { shard, track, opening: 1 }
}

/// As a gateway would. One reader's tracks stand for many gateways.
fn open(rig: &mut Rig, reader: Peer, feed: FeedId, start: Start) {
    let open = FeedRequest::Open { feed, start, stories: false, feed_filter: FeedFilter::ALL };
    rig.hosts[NODE].inbox.push((reader, Message::FeedRequest(open)));
}

fn ask_for_feed_snapshots(rig: &mut Rig, reader: Peer, zones: u16, tracks: std::ops::Range<u8>) {
    for track in tracks {
        (0..zones).for_each(|zone| open(rig, reader, feed(ShardId(zone), track), Start::FeedSnapshot(None)));
    }
}

fn events(rig: &mut Rig, span_ms: u64) -> Vec<FeedEvent> {
    rig.run(ms(span_ms));
    let event = |message| if let Message::FeedEvent(event) = message { Some(event) } else { None };
    rig.received.drain(..).filter_map(event).collect()
}

/// The feeds whose feed snapshots were finished, in that order.
fn finished(events: &[FeedEvent]) -> Vec<FeedId> {
    let end = |event: &FeedEvent| match event {
        FeedEvent::Part { feed, part: Part::End(_), .. } => Some(*feed),
        _ => None,
    };
    events.iter().filter_map(end).collect()
}

fn refusals(events: &[FeedEvent]) -> usize {
    events.iter().filter(|event| matches!(event, FeedEvent::Ended { why: Ending::Busy, .. })).count()
}

#[test]
fn a_flood_of_feed_snapshots_is_bounded_and_finished_a_few_at_a_time() {
    let (mut rig, mut all) = (rig(), Vec::new());
    let room = Limits::default().feed_snapshots_waiting;
    for track in 0..100 {
        ask_for_feed_snapshots(&mut rig, TEST, ZONES, track..track + 1);
        all.extend(events(&mut rig, 1));
    }
    assert!(rig.metrics(NODE).feeds < 2 * room as u64, "{} feeds piled up", rig.metrics(NODE).feeds);
    all.extend(events(&mut rig, 2000));
    assert_eq!(finished(&all).len() + refusals(&all), 100 * usize::from(ZONES), "each has one answer");

    let mut begun = BTreeSet::new();
    for event in all {
        match event {
            FeedEvent::Part { feed, part: Part::End(_), .. } => _ = begun.remove(&(feed.shard, feed.track)),
            FeedEvent::Part { feed, .. } => _ = begun.insert((feed.shard, feed.track)),
            _ => {}
        }
        assert!(begun.len() <= 4, "too many copies are held");
    }
}

/// It once got nothing while its shard had a feed snapshot to send, so its mirror stood still for as long as a flood lasted.
#[test]
fn a_feed_that_is_behind_goes_before_feed_snapshots() {
    let mut rig = rig();
    ask_for_feed_snapshots(&mut rig, TEST, 1, 0..20);
    let (before, end) = (events(&mut rig, 2), rig.auditor.end(ZONE));
    assert!(!before.is_empty() && finished(&before).len() < 4);

    let behind = feed(ZONE, 200);
    open(&mut rig, TEST, behind, Start::After(Position(0)));
    let events = events(&mut rig, 200);
    let is_level = |event: &FeedEvent| match event {
        FeedEvent::Batch { feed, batch, .. } => *feed == behind && batch.last() >= end,
        _ => false,
    };
    let level = events.iter().position(is_level).expect("it catches up");
    assert_eq!(finished(&events[..level]), []);
}

#[test]
fn a_crowds_feed_snapshots_of_some_zones_do_not_hold_up_one_of_another() {
    let mut rig = rig();
    ask_for_feed_snapshots(&mut rig, TEST, 3, 0..30);
    let mut all = events(&mut rig, 1);
    open(&mut rig, TEST, feed(LAST, 0), Start::FeedSnapshot(None));
    all.extend(events(&mut rig, 500));
    let place = finished(&all).iter().position(|feed| feed.shard == LAST);
    assert!(place.is_some_and(|place| place < 12), "it came at {place:?}");
}

#[test]
fn a_reader_that_asks_again_while_it_waits_keeps_its_place() {
    let mut rig = rig();
    ask_for_feed_snapshots(&mut rig, TEST, 1, 0..30);
    let again = FeedId { opening: 2, ..feed(ZONE, 8) };
    open(&mut rig, TEST, again, Start::FeedSnapshot(None));
    let order = finished(&events(&mut rig, 500));
    assert_eq!(order.len(), 30);
    assert!(order[..12].contains(&again));
}

#[test]
fn a_congested_reader_takes_up_nobodys_room() {
    let (mut rig, slow) = (rig(), Peer::Gateway(GatewayId(9)));
    ask_for_feed_snapshots(&mut rig, slow, ZONES, 0..40);
    rig.run(ms(1));
    assert!(rig.metrics(NODE).feed_snapshots_refused > 0);
    rig.hosts[NODE].node.as_mut().unwrap().set_congested(&[slow].into_iter().collect());
    ask_for_feed_snapshots(&mut rig, TEST, ZONES, 0..1);
    assert_eq!(finished(&events(&mut rig, 100)).len(), usize::from(ZONES));
}
