//! The limit on a snapshot's size applies to each query, and not to all of a connection's queries together.

use crate::logs::{World, at, text};
use crate::resuming::{GAME, WEST};
use crate::rig::Rig;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::feed::{FeedEvent, FeedRequest, Outline, Part};
use zonedb_format::request::Decline;
use zonedb_gateway::ConnectionId;
use zonedb_model::{Cells, Key, Point, Row, RowId, TableId, Value};
use zonedb_protocol::{ClientMessage, ErrorCode, Frame, ServerMessage, Subscription, SubscriptionId};
use zonedb_script::{DRIFTMERE, Sources};

const LIMIT_BYTES: usize = 1000;

fn pass(rig: &mut Rig) -> Vec<ServerMessage> {
    rig.pass(Duration::from_secs(1), |_| Err(Decline::Overloaded))
}

/// Subscribes to a strip of the zone, which holds one player for each metre of its width.
fn subscribe(rig: &mut Rig, client: ConnectionId, id: u32, width_metres: i32) {
    let corners = [Point { x: 0, y: 0 }, Point { x: width_metres * 1000, y: 500_000 }];
    let args = Cells::numbered(corners.map(Value::Point));
    let subscription = Subscription { id: SubscriptionId(id), query: "city".into(), args };
    rig.gateway.on_client(rig.now, client, ClientMessage::Subscribe(subscription));
}

fn frames(told: &[ServerMessage]) -> impl Iterator<Item = &Frame> {
    told.iter()
        .filter_map(|message| if let ServerMessage::Frame(frame) = message { Some(frame) } else { None })
}

/// Each snapshot's subscription and its number of rows.
fn snapshots(told: &[ServerMessage]) -> Vec<(u32, usize)> {
    let sections = frames(told).flat_map(|frame| &frame.sections).filter(|section| section.fresh);
    let mut found: Vec<_> = sections.map(|it| (it.subscription.0, it.ops.iter().count())).collect();
    found.sort_unstable();
    found
}

fn failures(told: &[ServerMessage]) -> Vec<(u32, ErrorCode)> {
    let failure = |message: &ServerMessage| match message {
        ServerMessage::SubscriptionFailed { id, error } => Some((id.0, error.code)),
        _ => None,
    };
    told.iter().filter_map(failure).collect()
}

#[test]
fn snapshots_that_fit_the_limit_one_by_one_all_arrive_at_first_and_after_a_reset() {
    let game = zonedb_script::driftmere();
    let mut rig = Rig::new(game.schema.clone(), |config| config.limits.snapshot_bytes = LIMIT_BYTES);
    let client = rig.connect(1, None);
    for (id, width_metres) in [(1, 50), (2, 500), (3, 51), (4, 52)] {
        subscribe(&mut rig, client, id, width_metres);
    }
    pass(&mut rig);
    let player = |number: i32| Row {
        id: RowId::new(TableId(0), Key(number as u64)),
        cells: Cells::numbered([Value::Point(Point { x: number * 1000, y: 1000 })]),
    };
    let opened = rig.feed_requests.iter().rev().find_map(|request| match request {
        FeedRequest::Open { feed, .. } => Some(*feed),
        _ => None,
    });
    let feed = opened.expect("the gateway asks for the zone");
    for (index, part) in
        (0..).zip([Part::Rows((0..500).map(player).collect()), Part::End(Outline::default())])
    {
        rig.hear(Message::FeedEvent(FeedEvent::Part { feed, index, part, game_version: 1 }));
    }

    let told = pass(&mut rig);
    assert_eq!(failures(&told), [(2, ErrorCode::Limit)]);
    assert_eq!(snapshots(&told), [(1, 50), (3, 51), (4, 52)]);
    let bytes = |frame: &Frame| frame.sections.iter().map(|section| section.ops.0.len()).sum::<usize>();
    assert!(frames(&told).all(|frame| bytes(frame) <= LIMIT_BYTES));

    let source = DRIFTMERE.replace(r#"player.without("gold")"#, "player");
    rig.publish(zonedb_script::compile(&Sources::single(&source), Some(&game)).unwrap().schema);
    let told = pass(&mut rig);
    assert_eq!(frames(&told).filter(|frame| frame.reset.is_some()).count(), 1);
    assert_eq!(failures(&told), []);
    assert_eq!(snapshots(&told), [(1, 50), (3, 51), (4, 52)]);
}

/// Bug stress-7.
#[test]
fn the_changes_of_one_transaction_may_take_four_times_the_limit() {
    for (count, failed) in [(8, 0), (10, 1)] {
        let mut world = World::new(GAME, |config| config.limits.snapshot_bytes = LIMIT_BYTES);
        world.insert(WEST, world.row("sign", 7, &[("at", at(5)), ("text", text(""))]));
        (0..count).for_each(|_| world.subscribe("near", [at(5)]));
        world.pass(1);
        world.update(world.row("sign", 7, &[("text", text(&"x".repeat(400)))]));
        world.pass(1);
        assert_eq!((failures(&world.told).len(), world.heard().len()), (failed, 2 * count - failed));
    }
}

/// Bug core-4. One frame has both changes, and the first query is walked first.
#[test]
fn keys_may_move_between_the_lists_of_a_connection_that_follows_all_it_may() {
    const GAME: &str = r#"import { query, t, table } from "zonedb";
        export const army = table({ id: t.key(), at: t.position(), units: t.list(t.key()) });
        export const unit = table({ id: t.key(), at: t.position() });
        export const units = query({ id: t.key() }, (q, { id }) => q.from(unit).keys(q.row(army, id).units));"#;
    for (kept, failed) in [(0, vec![]), (1, vec![(1, ErrorCode::Limit)])] {
        let mut world = World::new(GAME, |config| config.limits.anchors = 10);
        let army = |world: &World, key, count| {
            world.row(
                "army",
                key,
                &[("at", at(5)), ("units", Value::List((0..count).map(Value::Int).collect()))],
            )
        };
        for (key, count) in [(1, 0), (2, 8)] {
            world.insert(WEST, army(&world, key, count));
            world.subscribe("units", [Value::Int(key as i64)]);
        }
        world.pass(2);
        world.update(army(&world, 2, kept));
        world.update(army(&world, 1, 8));
        world.pass(2);
        assert_eq!(failures(&world.told), failed);
    }
}
