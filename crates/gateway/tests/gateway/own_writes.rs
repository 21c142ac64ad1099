//! A snapshot waits for the rows that its client's calls have sent, wherever they are held up (S5).

use crate::logs::{World, at, text};
use crate::resuming::*;
use zonedb_model::log::Transit;
use zonedb_model::request::{Gift, RowsSent};
use zonedb_model::{Frontier, ShardId};
use zonedb_protocol::{ClientMessage, Reset, ServerMessage, SubscriptionId, Token};

fn snapshots(world: &World) -> usize {
    world.frames().flat_map(|frame| &frame.sections).filter(|section| section.fresh).count()
}

#[test]
fn no_snapshot_lacks_a_row_that_its_clients_call_has_sent_from_a_zone_that_then_stopped() {
    for reconnects in [false, true] {
        let mut world = watching(EAST, None, &["inbox"]);
        world.depart(WEST, EAST, world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("mine"))]));
        be_answered_in(&mut world, WEST);
        world.stopped.push(WEST);
        if reconnects {
            world.rig.answered = [world.answer].into_iter().collect();
            world.resume(world.token(), Frontier::default());
        }
        let before = snapshots(&world);
        world.subscribe("near", [at(middle(EAST))]);
        world.pass(3);
        assert_eq!(snapshots(&world), before, "the snapshot lacks the write");
        assert!(world.told.contains(&ServerMessage::Stalled(vec![WEST])));
        // The other subscriptions go on meanwhile.
        let notice = [("to", world.owner("player", 1)), ("text", text("meanwhile"))];
        world.emit(EAST, world.row("notice", 0, &notice));
        world.pass(1);
        world.stopped.clear();
        world.pass(3);
        assert_eq!(world.heard(), ["meanwhile", "mine"]);
    }
}

#[test]
fn a_snapshot_has_a_row_that_was_sent_from_any_of_more_zones_than_a_connection_may_read_at_once() {
    for senders in [&[MIDDLE][..], &[WEST], &[WEST, MIDDLE]] {
        let mut world = World::new(GAME, |config| config.limits.anchors = 1);
        world.insert(EAST, world.row("player", 1, &[("at", at(middle(EAST)))]));
        world.subscribe("inbox", []);
        world.pass(1);
        let mut transits = Vec::new();
        for &zone in senders {
            let cells = [("at", at(middle(EAST))), ("text", text("mine"))];
            transits.push(world.depart(zone, EAST, world.row("sign", 7 + u64::from(zone.0), &cells)));
        }
        world.rig.answered = [WEST, MIDDLE].map(|zone| world.head(zone)).into_iter().collect();
        world.resume(world.token(), Frontier::default());
        let before = snapshots(&world);
        world.subscribe("near", [at(middle(EAST))]);
        world.pass(1);
        if senders.len() > 1 {
            assert_eq!(snapshots(&world), before, "it reads more zones than its limit");
            world.land(WEST, transits.remove(0));
            world.pass(1);
        }
        assert_eq!(snapshots(&world), before + 1);
        assert_eq!(world.heard(), vec!["mine"; senders.len()], "sent from {senders:?}");
    }
}

#[test]
fn a_reset_does_not_wait_for_a_stopped_zone_that_has_answered_its_client() {
    let mut world = watching(EAST, None, &["around"]);
    shout(&mut world, 10, "far away");
    world.rig.answered = [world.head(WEST)].into_iter().collect();
    world.stopped.push(WEST);
    world.resume(Token { seal: "spoilt".into(), ..world.token() }, Frontier::default());
    world.pass(3);
    assert!(world.frames().any(|frame| frame.reset == Some(Reset::BadToken)));
}

/// The player is in the east. Its call in the west has given it a sign, which goes by way of the middle.
fn give() -> (World, Transit) {
    let mut world = watching(EAST, None, &[]);
    let sign = world.row("sign", 7, &[("at", world.owner("player", 1)), ("text", text("gift"))]);
    world.rig.sent = RowsSent::Gifts(vec![Gift { row: sign.id, owner: world.row("player", 1, &[]).id }]);
    let transit = world.depart(WEST, MIDDLE, sign);
    be_answered_in(&mut world, WEST);
    (world, transit)
}

#[test]
fn a_snapshot_has_a_row_that_its_clients_call_has_sent_by_way_of_its_owners_home() {
    let (mut world, transit) = give();
    let pass = |world: &mut World| {
        world.pass(3);
        assert_eq!(snapshots(world), 0, "the snapshot lacks the write");
    };
    world.subscribe("first", []);
    pass(&mut world);
    assert!(world.told.iter().any(|it| matches!(it, ServerMessage::Stalled(zones) if !zones.is_empty())));
    world.land(WEST, transit);
    pass(&mut world);
    let transit = world.depart(MIDDLE, EAST, world.row("sign", 7, &[]));
    pass(&mut world);
    world.silent.push(EAST);
    world.land(MIDDLE, transit);
    pass(&mut world);
    world.silent.clear();
    world.pass(1);
    let snapshot = world.frames().flat_map(|frame| &frame.sections).find(|section| section.fresh).unwrap();
    assert_eq!(snapshot.ops.iter().count(), 1);
}

#[test]
fn a_snapshot_has_the_rest_of_a_gift_whose_owner_has_moved_and_passed_on_the_row_that_stands_for_it() {
    let (guild, other) = (key_at_home_in(WEST), key_at_home_in(MIDDLE));
    let mut world = watching(MIDDLE, Some(guild), &["lines"]);
    found(&mut world, other);
    let owner = world.row("guild", guild, &[("at", at(middle(EAST)))]);
    world.silent.push(WEST);
    let transit = world.depart(WEST, EAST, owner.clone());
    world.rig.trails.insert(owner.id, [world.head(WEST)].into_iter().collect());
    world.land(WEST, transit);
    let lines = [7, 8].map(|key| world.row("line", key, &[("of", world.owner("guild", guild))]));
    world.rig.sent = RowsSent::Gifts(vec![Gift { row: lines[0].id, owner: owner.id }]);
    world.rig.trails.insert(lines[0].id, Frontier::default());
    lines.into_iter().for_each(|line| world.travel(MIDDLE, EAST, line));
    world.travel(EAST, MIDDLE, world.row("line", 7, &[("of", world.owner("guild", other))]));
    be_answered_in(&mut world, MIDDLE);
    world.subscribe("lines", []);
    world.pass(1);
    world.silent.clear();
    world.pass(1);
    let snapshot = world.frames().flat_map(|frame| &frame.sections).filter(|it| it.fresh).last().unwrap();
    assert_eq!((snapshots(&world), snapshot.ops.iter().count()), (2, 1), "the snapshot lacks the write");
}

#[test]
fn a_gift_on_its_way_holds_up_only_the_snapshots_of_its_owners_rows() {
    let (mut world, _) = give();
    world.subscribe("first", []);
    world.pass(1);
    world.send(ClientMessage::Unsubscribe(SubscriptionId(1)));
    world.subscribe("around", []);
    world.pass(1);
    assert_eq!(snapshots(&world), 1);
}

#[test]
fn a_snapshot_does_not_read_a_zone_from_before_a_row_that_its_clients_call_has_deleted_left_it() {
    let mut world = watching(WEST, None, &["around"]);
    let wolf = world.row("sign", 7, &[("at", at(100)), ("text", text("wolf"))]);
    world.insert(WEST, wolf.clone());
    world.pass(1);
    world.silent.push(WEST);
    let transit = world.depart(WEST, MIDDLE, world.row("sign", 7, &[("at", at(middle(MIDDLE)))]));
    world.rig.sent = RowsSent::Nothing([world.head(WEST)].into_iter().collect());
    world.land(WEST, transit);
    world.delete_unheard(wolf.id);
    be_answered_in(&mut world, MIDDLE);
    world.subscribe("near", [at(100)]);
    world.pass(1);
    world.silent.clear();
    world.pass(1);
    assert_eq!((snapshots(&world), world.heard()), (2, vec![]));
}

/// Stops a zone, lets the gateway drop its mirror, and asks for a snapshot of the east.
#[track_caller]
fn assert_snapshot_without(world: &mut World, zone: ShardId) {
    world.stopped.push(zone);
    world.pass(60);
    let before = snapshots(world);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(3);
    assert_eq!(snapshots(world), before + 1, "a stopped zone holds up the snapshot");
}

#[test]
fn a_zone_that_a_frame_has_shown_the_player_to_have_left_holds_up_no_snapshot() {
    let mut world = watching(WEST, None, &["around"]);
    let transit = world.depart(WEST, EAST, world.row("player", 1, &[("at", at(middle(EAST)))]));
    be_answered_in(&mut world, WEST);
    // The gateway never hears of the release.
    world.silent.push(WEST);
    world.land(WEST, transit);
    world.pass(1);
    assert_snapshot_without(&mut world, WEST);
}

#[test]
fn a_zone_that_has_released_its_rows_since_the_stream_left_it_holds_up_no_snapshot() {
    let mut world = watching(WEST, None, &["around"]);
    let transit = world.depart(WEST, MIDDLE, world.row("sign", 7, &[("at", at(middle(MIDDLE)))]));
    be_answered_in(&mut world, WEST);
    world.travel(WEST, EAST, world.row("player", 1, &[("at", at(middle(EAST)))]));
    world.pass(1);
    world.land(WEST, transit);
    world.pass(1);
    assert_snapshot_without(&mut world, WEST);
}

#[test]
fn a_gift_that_landed_long_ago_holds_up_no_snapshot() {
    let (mut world, transit) = give();
    world.rig.sent = RowsSent::Nothing(Frontier::default());
    world.land(WEST, transit);
    world.travel(MIDDLE, EAST, world.row("sign", 7, &[]));
    world.pass(3);
    // It is handed on, and cannot be found.
    world.depart(EAST, MIDDLE, world.row("sign", 7, &[("at", world.owner("player", 2))]));
    world.subscribe("first", []);
    world.pass(3);
    assert_eq!(snapshots(&world), 1);
}

/// What is left of queries-842, which is open.
#[test]
#[should_panic(expected = "another guild's gift holds up the snapshot")]
fn a_gift_on_its_way_holds_up_no_snapshot_of_a_column_that_names_another_owner() {
    let guild = key_at_home_in(EAST);
    let mut world = watching(EAST, Some(guild), &[]);
    let line = world.row("line", 7, &[("of", world.owner("guild", guild + 1))]);
    world.rig.sent =
        RowsSent::Gifts(vec![Gift { row: line.id, owner: world.row("guild", guild + 1, &[]).id }]);
    world.depart(WEST, MIDDLE, line);
    be_answered_in(&mut world, WEST);
    world.subscribe("lines", []);
    world.pass(3);
    assert_eq!(snapshots(&world), 1, "another guild's gift holds up the snapshot");
}

#[test]
fn a_new_subscription_that_waits_for_a_stopped_zone_does_not_hold_up_a_reset() {
    let mut world = watching(EAST, None, &["around"]);
    world.depart(WEST, EAST, world.row("sign", 7, &[("at", at(1100)), ("text", text("mine"))]));
    world.rig.answered = [world.head(WEST)].into_iter().collect();
    world.stopped.push(WEST);
    world.resume(Token { seal: "spoilt".into(), ..world.token() }, Frontier::default());
    world.subscribe("near", [at(1100)]);
    world.pass(4);
    shout(&mut world, middle(EAST), "meanwhile");
    world.pass(1);
    assert_eq!((snapshots(&world), world.heard()), (1, vec!["meanwhile".into()]));
    world.stopped.clear();
    world.pass(3);
    assert_eq!((snapshots(&world), world.heard()), (2, vec!["meanwhile".into(), "mine".into()]));
}

/// The player is in the east. It reconnects after the west, which has answered a call that sent nothing, has stopped.
fn reconnect_after_a_stop() -> World {
    let mut world = watching(EAST, None, &["inbox"]);
    shout(&mut world, 10, "far away");
    world.rig.sent = RowsSent::Nothing(Frontier::default());
    be_answered_in(&mut world, WEST);
    world.stopped.push(WEST);
    world.rig.answered = [world.answer].into_iter().collect();
    world.resume(world.token(), Frontier::default());
    world
}

#[test]
fn a_snapshot_of_a_shared_table_waits_for_no_zone_that_has_answered_its_client() {
    let mut world = reconnect_after_a_stop();
    world.insert(SHARED, world.row("ware", 1, &[("text", text("bread"))]));
    world.subscribe("shop", []);
    world.pass(3);
    assert_eq!(world.heard(), ["bread"]);
}

/// queries-880, which is open.
#[test]
#[should_panic(expected = "a stopped zone holds up the snapshot")]
fn after_a_reconnect_a_stopped_zone_in_which_a_call_sent_nothing_holds_up_no_snapshot() {
    assert_snapshot_without(&mut reconnect_after_a_stop(), WEST);
}
