//! A stream that has to wait for its mirrors, or its socket.

use crate::logs::{World, at, text};
use crate::resuming::{EAST, GAME, WEST, found, key_at_home_in, middle};
use crate::rig::Rig;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Outline, Part, Start};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_format::request::{Answer, Decline, Outcome};
use zonedb_gateway::{ConnectionId, Effect};
use zonedb_model::{Cells, Key, Point, Position, Row, RowId, ShardId, Stamp, TableId, Value, codec};
use zonedb_protocol::{ClientMessage, ServerMessage, Subscription, SubscriptionId};
use zonedb_script::{DRIFTMERE, Sources};

/// Returns the feed snapshots that were asked for meanwhile, and whether the client got its snapshot.
fn pass(rig: &mut Rig, seconds: u64) -> (Vec<FeedId>, bool) {
    let told = rig.pass(Duration::from_secs(seconds), |_| Err(Decline::Overloaded));
    let feed_snapshot = |request| match request {
        FeedRequest::Open { feed, start: Start::FeedSnapshot(_), .. } => Some(feed),
        _ => None,
    };
    let is_snapshot =
        |message: &_| matches!(message, ServerMessage::Frame(frame) if !frame.sections.is_empty());
    (rig.feed_requests.drain(..).filter_map(feed_snapshot).collect(), told.iter().any(is_snapshot))
}

/// When they were dropped as idle, a gateway with late feeds fetched the same feed snapshots again and again.
#[test]
fn the_mirrors_that_have_come_outlast_the_wait_for_one_that_is_behind() {
    let mut rig = Rig::among(vec![None; 2], zonedb_script::driftmere().schema, |_| {});
    let client = rig.connect(1, None);
    let args = Cells::numbered([Point { x: 0, y: 0 }, Point { x: 600_000, y: 1000 }].map(Value::Point));
    let both_zones = Subscription { id: SubscriptionId(1), query: "city".into(), args };
    rig.gateway.on_client(rig.now, client, ClientMessage::Subscribe(both_zones));
    let [ahead, behind] = pass(&mut rig, 1).0.try_into().expect("it asks for both");

    let outline =
        Outline { position: Position(1), stamp: Stamp(1), stamp_before_past: Stamp(1), ..Outline::default() };
    for (feed, outline) in [(ahead, outline), (behind, Outline::default())] {
        rig.hear(Message::FeedEvent(FeedEvent::Part {
            feed,
            index: 0,
            part: Part::End(outline),
            game_version: 1,
        }));
    }
    assert_eq!(pass(&mut rig, 40), (vec![], false));

    let txns = codec::encode(&Txn { stamp: Stamp(1), ..Txn::default() }).into();
    let batch = Batch { first: Position(1), count: 1, stamp: Stamp(1), txns, ..Batch::default() };
    rig.hear(Message::FeedEvent(FeedEvent::Batch { feed: behind, batch, game_version: 1 }));
    assert_eq!(pass(&mut rig, 1), (vec![], true));
}

/// The gateway learns of the second zone only from the first one's mirror. It once dropped that mirror as idle meanwhile,
/// and then the second while it fetched the first again.
#[test]
fn a_frame_that_needs_far_zones_one_after_another_keeps_the_first_while_it_waits_for_the_second() {
    let mut world = World::new(GAME, |_| {});
    let sign =
        [WEST, EAST].map(|zone| world.row("sign", 7, &[("at", at(middle(zone))), ("text", text("here"))]));
    let [found, moved] = sign;
    let id = found.id;
    world.insert(WEST, found);
    world.silent = vec![WEST, EAST];
    world.subscribe("track", []);
    world.pass_briefly(20);
    assert!(world.has_feed_of(WEST, id) && !world.has_feed_of(EAST, id));

    world.travel(WEST, EAST, moved);
    world.silent = vec![EAST];
    for _ in 0..4000 {
        world.pass_briefly(1);
        assert!(world.has_feed_of(WEST, id), "it has dropped the first mirror");
    }
    assert!(world.has_feed_of(EAST, id) && world.heard().is_empty());

    // No further feed snapshot of the first zone would come.
    world.silent = vec![WEST];
    world.pass(1);
    assert_eq!(world.heard(), ["here"]);
}

/// The client would lack that game's columns, and have no names for its variants (R1).
#[test]
fn nothing_that_a_later_game_may_have_written_is_shown_before_the_gateway_has_that_game() {
    let schema = zonedb_script::driftmere().schema;
    let mut rig = Rig::new(schema.clone(), |_| {});
    let client = rig.connect(1, None);
    let args = Cells::numbered([Point { x: 0, y: 0 }, Point { x: 500_000, y: 500_000 }].map(Value::Point));
    let city = Subscription { id: SubscriptionId(1), query: "city".into(), args };
    rig.gateway.on_client(rig.now, client, ClientMessage::Subscribe(city));
    pass_briefly(&mut rig);

    let feed_snapshot =
        |feed| FeedEvent::Part { feed, index: 0, part: Part::End(Outline::default()), game_version: 2 };
    let cells = Cells::numbered([Value::Point(Point { x: 1000, y: 1000 })]);
    let changes = [Change::Insert(Row { id: RowId::new(TableId(0), Key(1)), cells })].into();
    let txns = codec::encode(&Txn { stamp: Stamp(1), changes, ..Txn::default() }).into();
    let batch = Batch { first: Position(1), count: 1, stamp: Stamp(1), txns, ..Batch::default() };
    let insert = |feed| FeedEvent::Batch { feed, batch: batch.clone(), game_version: 3 };
    for event in [&feed_snapshot as &dyn Fn(FeedId) -> FeedEvent, &insert] {
        assert!(!answer_feed(&mut rig, event), "it has shown what a later game wrote");
        rig.publish(schema.clone());
        assert!(answer_feed(&mut rig, event));
    }
}

/// Returns whether the client was shown anything meanwhile.
fn pass_briefly(rig: &mut Rig) -> bool {
    let told = rig.pass(Duration::from_millis(300), |_| Err(Decline::Overloaded));
    told.iter().any(|it| matches!(it, ServerMessage::Frame(frame) if !frame.sections.is_empty()))
}

/// Sends an event on the feed that was opened last. Returns whether the client was then shown anything.
fn answer_feed(rig: &mut Rig, event: &dyn Fn(FeedId) -> FeedEvent) -> bool {
    let opened = |request: &_| if let FeedRequest::Open { feed, .. } = request { Some(*feed) } else { None };
    let feed = rig.feed_requests.iter().rev().find_map(opened).expect("it asks for the zone");
    rig.hear(Message::FeedEvent(event(feed)));
    pass_briefly(rig)
}

/// It has shown nothing that would have to be taken back (S6).
#[test]
fn redefining_a_query_that_still_waits_for_its_snapshot_cuts_nobody() {
    let schema = zonedb_script::driftmere().schema;
    let mut rig = Rig::new(schema.clone(), |_| {});
    let client = rig.connect(1, None);
    let subscribe = |rig: &mut Rig, id, query: &str, args| {
        let subscription = Subscription { id: SubscriptionId(id), query: query.into(), args };
        rig.gateway.on_client(rig.now, client, ClientMessage::Subscribe(subscription));
    };
    // Too large for a window, so that the one mirror has every player.
    let corners = [Point { x: 0, y: 0 }, Point { x: 500_000, y: 500_000 }].map(Value::Point);
    subscribe(&mut rig, 1, "city", Cells::numbered(corners));
    let [feed] = pass(&mut rig, 1).0.try_into().expect("it asks for the zone");
    rig.hear(Message::FeedEvent(FeedEvent::Part {
        feed,
        index: 0,
        part: Part::End(Outline::default()),
        game_version: 1,
    }));
    assert_eq!(pass(&mut rig, 1), (vec![], true));

    // Until the game has changed, the node does not say where this player is.
    subscribe(&mut rig, 2, "follow", Cells::numbered([Value::List(vec![Value::Int(7)])]));
    let source = DRIFTMERE.replace(r#"q.from(player.without("gold")).keys"#, "q.from(player).keys");
    zonedb_model::rare::take();
    rig.publish(
        zonedb_script::compile(&Sources::single(&source), Some(&zonedb_script::driftmere())).unwrap().schema,
    );
    let nobody = Answer::Done {
        shard: ShardId(0),
        position: Position(0),
        outcome: Outcome::Committed(Value::Bool(false)),
    };
    let told = rig.pass(Duration::from_secs(2), |_| Ok(nobody.clone()));
    assert!(zonedb_model::rare::take().contains_key("gateway: a query is redefined"));
    assert!(
        told.iter()
            .any(|message| matches!(message, ServerMessage::Frame(frame) if !frame.sections.is_empty()))
    );
    let is_cut = |message: &_| matches!(message, ServerMessage::Frame(frame) if frame.reset.is_some());
    assert!(!told.iter().any(is_cut), "{told:?}");
}

/// So many clients that are 400 changes behind, and get three in a frame.
fn behind(count: u64) -> (Rig, Vec<ConnectionId>) {
    let mut rig = Rig::new(zonedb_script::driftmere().schema, |config| config.limits.changes_a_frame = 2);
    let clients: Vec<_> = (1..=count).map(|key| rig.connect(key, None)).collect();
    let args = Cells::numbered([Point { x: 0, y: 0 }, Point { x: 500_000, y: 500_000 }].map(Value::Point));
    let city = Subscription { id: SubscriptionId(1), query: "city".into(), args };
    for client in &clients {
        rig.gateway.on_client(rig.now, *client, ClientMessage::Subscribe(city.clone()));
    }
    let [feed] = pass(&mut rig, 1).0.try_into().expect("it asks for the zone");
    rig.hear(Message::FeedEvent(FeedEvent::Part {
        feed,
        index: 0,
        part: Part::End(Outline::default()),
        game_version: 1,
    }));
    pass(&mut rig, 1);
    for at in 1..=400 {
        let cells = Cells::numbered([Value::Point(Point { x: 1000, y: 1000 })]);
        let changes = [Change::Insert(Row { id: RowId::new(TableId(0), Key(at)), cells })].into();
        let txns = codec::encode(&Txn { stamp: Stamp(at), changes, ..Txn::default() }).into();
        let batch = Batch { first: Position(at), count: 1, stamp: Stamp(at), txns, ..Batch::default() };
        rig.hear(Message::FeedEvent(FeedEvent::Batch { feed, batch, game_version: 1 }));
    }
    (rig, clients)
}

/// Polls once, and returns who gets each frame.
fn frames_of_a_poll(rig: &mut Rig) -> Vec<ConnectionId> {
    rig.gateway.poll(rig.now);
    let client =
        |effect| if let Effect::Tell(id, ServerMessage::Frame(_)) = effect { Some(id) } else { None };
    rig.gateway.effects().filter_map(client).collect()
}

/// A poll also serves a whole lane of the clients that keep up, so those that are behind need more than one turn of it.
#[test]
fn a_crowd_that_is_behind_gets_a_whole_slice_of_each_poll() {
    let (mut rig, _) = behind(20);
    frames_of_a_poll(&mut rig);
    for _ in 0..10 {
        let before = rig.gateway.metrics().work_nanos;
        let mut served = frames_of_a_poll(&mut rig);
        served.dedup();
        let work = Duration::from_nanos(rig.gateway.metrics().work_nanos - before);
        assert!(served.len() > 1 && work > Duration::from_micros(200), "{served:?} got {work:?}");
    }
}

#[test]
fn a_client_that_is_behind_gets_several_short_frames_at_a_turn() {
    let (mut rig, _) = behind(1);
    frames_of_a_poll(&mut rig);
    assert!((5..40).contains(&frames_of_a_poll(&mut rig).len()));
}

#[test]
fn a_client_that_is_catching_up_is_sent_more_as_soon_as_its_socket_has_room() {
    let (mut rig, clients) = behind(1);
    let client = clients[0];
    let has_frame = |rig: &mut Rig| {
        rig.gateway.poll(rig.now);
        rig.gateway.effects().any(|effect| matches!(effect, Effect::Tell(_, ServerMessage::Frame(_))))
    };
    assert!(has_frame(&mut rig));
    rig.gateway.on_blocked(client);
    assert!(!has_frame(&mut rig));
    rig.gateway.on_drained(rig.now, client);
    assert!(has_frame(&mut rig));
}

/// checks-831. The slice is so short that a survey of a few rows takes several turns.
#[test]
fn a_stream_and_a_snapshot_that_both_wait_for_a_silent_zone_cost_little() {
    let [alone, with_snapshot] = [false, true].map(|wants_snapshot| {
        let mut world = crate::logs::World::new(GAME, |config| config.slice = Duration::from_micros(1));
        let guild = key_at_home_in(WEST);
        let member = [("at", at(middle(WEST))), ("guild", zonedb_model::Value::Int(guild as i64))];
        world.insert(WEST, world.row("player", 1, &member));
        found(&mut world, guild);
        world.insert(WEST, world.row("sign", 7, &[("at", at(100)), ("text", text("here"))]));
        ["inbox", "hall", "track"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(2);
        world.silent.push(EAST);
        world.travel(WEST, EAST, world.row("sign", 7, &[("at", at(middle(EAST)))]));
        if wants_snapshot {
            world.subscribe("near", [at(middle(EAST))]);
        }
        world.pass(2);
        let before = Duration::from_nanos(world.rig.gateway.metrics().work_nanos);
        world.pass(2);
        Duration::from_nanos(world.rig.gateway.metrics().work_nanos) - before
    });
    assert!(with_snapshot < 10 * alone, "it works while it waits: {with_snapshot:?} and {alone:?}");
}
