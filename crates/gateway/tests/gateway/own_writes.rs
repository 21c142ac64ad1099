//! A snapshot waits for the rows that its client's calls have sent, wherever they are held up (S5).

use crate::logs::{World, at, text};
use crate::resuming::*;
use zonedb_format::log::{RowTransfer, Transit};
use zonedb_format::request::RowsSent;
use zonedb_model::{Cells, Frontier, ShardId, Timestamp};
use zonedb_protocol::{Call, ClientMessage, Reset, ServerMessage, SubscriptionId, Token};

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
fn give(queries: &[&str]) -> (World, RowTransfer, Transit) {
    let mut world = watching(EAST, None, queries);
    let sign = world.row("sign", 7, &[("at", world.owner("player", 1)), ("text", text("gift"))]);
    let (row_transfer, transit) = world.give(WEST, MIDDLE, sign);
    be_answered_in(&mut world, WEST);
    (world, row_transfer, transit)
}

/// Takes that sign from the middle to the player.
fn finish_giving(world: &mut World, row_transfer: RowTransfer) {
    world.travel(MIDDLE, EAST, world.row("sign", 7, &[]));
    world.hear_of_landing(WEST, row_transfer, EAST);
}

fn rows_of_last_snapshot(world: &World) -> usize {
    world.frames().flat_map(|frame| &frame.sections).filter(|it| it.fresh).last().unwrap().ops.iter().count()
}

#[test]
fn a_snapshot_has_a_row_that_its_clients_call_has_sent_by_way_of_its_owners_home() {
    let (mut world, row_transfer, transit) = give(&[]);
    let pass = |world: &mut World| {
        world.pass(3);
        assert_eq!(snapshots(world), 0, "the snapshot lacks the write");
    };
    world.subscribe("first", []);
    pass(&mut world);
    assert!(world.told.contains(&ServerMessage::Stalled(vec![MIDDLE])));
    world.land(WEST, transit);
    pass(&mut world);
    let transit = world.depart(MIDDLE, EAST, world.row("sign", 7, &[]));
    pass(&mut world);
    world.silent.push(EAST);
    world.land(MIDDLE, transit);
    world.hear_of_landing(WEST, row_transfer, EAST);
    pass(&mut world);
    world.silent.clear();
    world.pass(1);
    assert_eq!(rows_of_last_snapshot(&world), 1);
}

/// A call that is sent again is answered in the same way as the first time, so the gateway knows no more of that.
#[test]
fn a_snapshot_has_a_row_transfer_that_its_gateway_has_not_been_told_of() {
    for (extra_past, is_sifted) in [(0, false), (9, false), (9, true)] {
        let (mut world, row_transfer, transit) = give(&["inbox"]);
        world.land(WEST, transit);
        (world.log(WEST).extra_past, world.log(WEST).is_sifted) = (extra_past, is_sifted);
        world.rig.answered = [world.answer].into_iter().collect();
        world.resume(world.token(), Frontier::default());
        // This has the west mirrored, with no row in transit.
        world.subscribe("near", [at(100)]);
        world.pass(3);
        world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
        world.pass(1);
        world.subscribe("first", []);
        world.pass(3);
        assert_eq!(snapshots(&world), 1, "the snapshot lacks the write");
        finish_giving(&mut world, row_transfer);
        world.pass(1);
        assert_eq!((snapshots(&world), rows_of_last_snapshot(&world)), (2, 1));
    }
}

#[test]
fn a_snapshot_has_the_rest_of_a_row_transfer_whose_owner_has_moved_and_passed_on_a_row_of_it() {
    let (guild, other) = (key_at_home_in(WEST), key_at_home_in(MIDDLE));
    let mut world = watching(MIDDLE, Some(guild), &["lines"]);
    found(&mut world, other);
    world.silent.push(WEST);
    world.travel(WEST, EAST, world.row("guild", guild, &[("at", at(middle(EAST)))]));
    let [first, second] = [7, 8].map(|key| world.row("line", key, &[("of", world.owner("guild", guild))]));
    let (row_transfer, transit) = world.give(MIDDLE, EAST, first);
    world.land(MIDDLE, transit);
    world.travel(MIDDLE, EAST, second);
    world.travel(EAST, MIDDLE, world.row("line", 7, &[("of", world.owner("guild", other))]));
    // The landing needs the owner's departure.
    world.hear_of_landing(MIDDLE, row_transfer, WEST);
    be_answered_at(&mut world, (MIDDLE, row_transfer.position));
    world.subscribe("lines", []);
    world.pass(1);
    world.silent.clear();
    world.pass(1);
    assert_eq!((snapshots(&world), rows_of_last_snapshot(&world)), (2, 1), "the snapshot lacks the write");
}

#[test]
fn a_row_transfer_on_its_way_holds_up_only_the_snapshots_of_its_owners_rows() {
    let (mut world, ..) = give(&[]);
    world.subscribe("first", []);
    world.pass(1);
    world.send(ClientMessage::Unsubscribe(SubscriptionId(1)));
    world.subscribe("around", []);
    world.pass(1);
    assert_eq!(snapshots(&world), 1);
}

#[test]
fn a_row_transfer_on_its_way_holds_up_no_reset_and_no_other_subscription() {
    let (mut world, row_transfer, transit) = give(&["around"]);
    world.land(WEST, transit);
    world.rig.answered = [world.answer].into_iter().collect();
    world.resume(Token { seal: "spoilt".into(), ..world.token() }, Frontier::default());
    world.subscribe("first", []);
    world.pass(4);
    shout(&mut world, middle(EAST), "meanwhile");
    world.pass(1);
    assert_eq!((snapshots(&world), world.heard()), (1, vec!["meanwhile".into()]));
    finish_giving(&mut world, row_transfer);
    world.pass(1);
    assert_eq!((snapshots(&world), rows_of_last_snapshot(&world)), (2, 1));
}

#[test]
fn a_snapshot_does_not_wait_for_a_row_transfer_that_was_answered_after_it_was_asked_for() {
    let (mut world, row_transfer, transit) = give(&[]);
    world.subscribe("first", []);
    world.land(WEST, transit);
    world.give(WEST, MIDDLE, world.row("sign", 8, &[("at", world.owner("player", 1))]));
    world.answer = world.head(WEST);
    let born = Timestamp(world.rig.now.0);
    let call = Call { number: 2, name: "act".into(), args: Cells::default(), settled_below: 2, born };
    world.send(ClientMessage::Call(call));
    world.pass(1);
    finish_giving(&mut world, row_transfer);
    world.pass(1);
    assert_eq!(snapshots(&world), 1);
}

/// Bug queries-1302.
#[test]
fn a_later_subscription_makes_no_earlier_one_wait_for_later_row_transfers() {
    let begun = |world: &World| {
        let fresh = world.frames().flat_map(|frame| &frame.sections).filter(|section| section.fresh);
        Vec::from_iter(fresh.map(|section| section.subscription.0))
    };
    for (query, at_once, expected) in [("around", &[2][..], &[2, 1][..]), ("first", &[], &[1])] {
        let (mut world, row_transfer, transit) = give(&[]);
        world.subscribe("first", []);
        world.land(WEST, transit);
        world.give(WEST, MIDDLE, world.row("sign", 8, &[("at", world.owner("player", 1))]));
        world.answer = world.head(WEST);
        let born = Timestamp(world.rig.now.0);
        let call = Call { number: 2, name: "act".into(), args: Cells::default(), settled_below: 2, born };
        world.send(ClientMessage::Call(call));
        world.pass(1);
        // One of the same owner's rows must have the later row transfer, so it alone goes on waiting.
        world.subscribe(query, []);
        world.pass(1);
        assert_eq!(begun(&world), at_once, "the snapshot lacks the write");
        finish_giving(&mut world, row_transfer);
        world.pass(1);
        assert_eq!(begun(&world), expected);
    }
}

/// Bug queries-1302. Each row transfer lands a second after it was made, by when the client has made the next.
#[test]
fn a_subscription_gets_its_snapshot_while_its_client_keeps_giving_and_subscribing_to_that_owner() {
    let (mut world, mut row_transfer, mut transit) = give(&[]);
    let has_snapshot = |world: &World| {
        world.frames().flat_map(|it| &it.sections).any(|it| it.fresh && it.subscription == SubscriptionId(1))
    };
    let land = |world: &mut World, row_transfer: RowTransfer, transit: Transit| {
        let row = transit.row.clone();
        world.land(WEST, transit);
        world.travel(MIDDLE, EAST, row);
        world.hear_of_landing(WEST, row_transfer, EAST);
        world.pass_briefly(50);
    };
    world.subscribe("first", []);
    for number in 2..32 {
        let next =
            world.give(WEST, MIDDLE, world.row("sign", 7 + number, &[("at", world.owner("player", 1))]));
        world.answer = world.head(WEST);
        let born = Timestamp(world.rig.now.0);
        let call = Call { number, name: "act".into(), args: Cells::default(), settled_below: number, born };
        world.send(ClientMessage::Call(call));
        world.pass_briefly(25);
        if number > 2 {
            world.send(ClientMessage::Unsubscribe(SubscriptionId(number as u32 - 1)));
        }
        world.subscribe("first", []);
        world.pass_briefly(25);
        land(&mut world, row_transfer, transit);
        (row_transfer, transit) = next;
    }
    let had_snapshot = has_snapshot(&world);
    land(&mut world, row_transfer, transit);
    assert!(has_snapshot(&world), "it has none even after a pause");
    assert!(had_snapshot, "the first subscription had no snapshot until its client paused");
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
    // The west stops before it has released the row.
    world.arrive(WEST, &transit);
    world.pass(1);
    assert_snapshot_without(&mut world, WEST);
}

/// A frame can pass the arrival only once the west has been heard that far, so the west falls silent just after that.
#[test]
fn a_zone_whose_release_the_gateway_never_hears_of_holds_up_no_snapshot() {
    let mut world = watching(WEST, None, &["around"]);
    let transit = world.depart(WEST, EAST, world.row("player", 1, &[("at", at(middle(EAST)))]));
    be_answered_in(&mut world, WEST);
    world.arrive(WEST, &transit);
    let before = world.head(WEST);
    while world.head(WEST) == before {
        world.pass_briefly(1);
    }
    world.silent.push(WEST);
    world.release(WEST, transit);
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
fn a_row_transfer_that_landed_long_ago_holds_up_no_snapshot() {
    let (mut world, row_transfer, transit) = give(&[]);
    world.land(WEST, transit);
    finish_giving(&mut world, row_transfer);
    world.pass(3);
    // It is handed on, and cannot be found.
    world.depart(EAST, MIDDLE, world.row("sign", 7, &[("at", world.owner("player", 2))]));
    world.subscribe("first", []);
    world.pass(3);
    assert_eq!(snapshots(&world), 1);
}

#[test]
fn a_row_transfer_that_was_deleted_at_once_holds_up_no_snapshot_while_its_home_is_stopped() {
    let mut world = watching(EAST, None, &[]);
    let sign = world.row("sign", key_at_home_in(MIDDLE), &[("at", world.owner("player", 1))]);
    let (row_transfer, transit) = world.give(WEST, EAST, sign.clone());
    world.land(WEST, transit);
    world.hear_of_landing(WEST, row_transfer, EAST);
    world.delete(sign.id);
    be_answered_at(&mut world, (WEST, row_transfer.position));
    assert_snapshot_without(&mut world, MIDDLE);
    // Only a query of the owner's rows waits for row transfers.
    let before = snapshots(&world);
    world.subscribe("first", []);
    world.pass(3);
    assert_eq!(snapshots(&world), before + 1, "the deleted gift holds up the snapshot");
}

#[test]
fn a_row_transfer_on_its_way_holds_up_no_snapshot_of_a_column_that_names_another_owner() {
    let guild = key_at_home_in(EAST);
    for (taker, expected) in [(guild + 1, 1), (guild, 0)] {
        let mut world = watching(EAST, Some(guild), &[]);
        world.give(WEST, MIDDLE, world.row("line", 7, &[("of", world.owner("guild", taker))]));
        be_answered_in(&mut world, WEST);
        world.subscribe("lines", []);
        world.pass(3);
        assert_eq!(snapshots(&world), expected, "with a gift for the guild {taker}");
    }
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
