//! How a gateway gives back the clients of another that has returned, and how it deals with a laden edge.

use crate::logs::{World, at, text};
use crate::resuming::*;
use crate::rig::EDGE;
use std::time::Duration;
use zonedb_edge::{Input, Lateness};
use zonedb_model::planted::{Bug, plant};
use zonedb_model::{Cells, GatewayId, Timestamp};
use zonedb_protocol::{Answer, Call, ClientMessage, ServerMessage};

fn hear(world: &mut World, input: Input) {
    world.rig.gateway.on_edge_input(world.rig.now, input);
}

fn has_left(world: &World) -> bool {
    world.told.iter().any(|message| matches!(message, ServerMessage::Redirect { .. }))
}

#[test]
fn in_a_small_world_a_client_goes_to_the_gateway_that_its_edge_would_now_choose() {
    for (gateway, leaves) in [(1, false), (2, true)] {
        let mut world = watching(WEST, None, &["around"]);
        hear(&mut world, crate::rig::spread_to(gateway));
        world.pass(4);
        assert_eq!(has_left(&world), leaves);
    }
}

/// The edge's word of the second gateway.
fn second_is(lateness: Lateness) -> Input {
    Input::Late(EDGE, Vec::from_iter((lateness > Lateness::Prompt).then_some((GatewayId(2), lateness))))
}

/// Bug brink-5.
#[test]
fn a_client_stays_until_the_gateway_where_it_belongs_is_as_prompt_as_its_own() {
    for bug in [None, Some(Bug::HandOverToLateGateways)] {
        plant(bug);
        let mut world = watching(WEST, None, &["around"]);
        hear(&mut world, second_is(Lateness::Late));
        hear(&mut world, crate::rig::spread_to(2));
        world.pass(20);
        assert_eq!(has_left(&world), bug.is_some());
        hear(&mut world, second_is(Lateness::Prompt));
        world.pass(4);
        assert!(has_left(&world));
    }
}

#[test]
fn a_gateway_that_is_full_itself_hands_over_to_any_other() {
    let mut world = watching(WEST, None, &["around"]);
    hear(&mut world, second_is(Lateness::Full));
    hear(&mut world, crate::rig::spread_to(2));
    hear(&mut world, Input::Congested(EDGE, true));
    shout(&mut world, 256, "unheard");
    world.pass(7);
    assert!(has_left(&world));
}

#[test]
fn a_gateway_that_stops_or_is_being_emptied_keeps_nobody_from_a_late_one() {
    for is_stopping in [true, false] {
        let mut world = watching(WEST, None, &["around"]);
        hear(&mut world, second_is(Lateness::Full));
        hear(&mut world, crate::rig::spread_to(2));
        if is_stopping {
            world.rig.gateway.begin_shutdown(world.rig.now);
        } else {
            world.rig.give_all_zones_to(GatewayId(2));
        }
        world.pass(5);
        assert_eq!(world.rig.gateway.metrics().connections, 0);
    }
}

#[test]
fn a_client_that_always_has_a_call_under_way_is_handed_over_with_every_answer() {
    let mut world = watching(WEST, None, &["around"]);
    hear(&mut world, crate::rig::spread_to(2));
    world.rig.latency = Duration::from_millis(100);
    for number in 1..=250 {
        let (name, args, born) = ("act".into(), Cells::default(), Timestamp(world.rig.now.0));
        world.send(ClientMessage::Call(Call { number, name, args, settled_below: 1, born }));
        world.pass_briefly(2);
    }
    assert!(has_left(&world));
    let is_committed = |it: &&_| matches!(it, ServerMessage::Answer { answer: Answer::Committed { .. }, .. });
    assert_eq!(world.told.iter().filter(is_committed).count() as u64, world.rig.gateway.metrics().calls);
}

#[test]
fn a_client_that_gets_no_frame_for_want_of_room_is_handed_over_all_the_same() {
    let mut world = watching(WEST, None, &["around"]);
    hear(&mut world, crate::rig::spread_to(2));
    hear(&mut world, Input::Congested(EDGE, true));
    world.pass(5);
    assert!(has_left(&world));
}

/// Bug edges-1920. The rig's edge is the gateway's own.
#[test]
fn a_stopping_gateway_serves_an_idle_direct_client_while_it_moves() {
    let mut world = watching(WEST, None, &["around"]);
    let goodbye = |world: &World| crate::rig::goodbye(&world.told);
    world.rig.gateway.begin_shutdown(world.rig.now);
    world.pass(1);
    assert_eq!(goodbye(&world), None);
    world.pass(2);
    assert_eq!(goodbye(&world), Some(zonedb_protocol::ErrorCode::Unavailable));
    assert!(world.rig.gateway.is_finished());
}

#[test]
fn a_gateway_leaves_it_to_the_edge_to_say_that_a_client_is_idle() {
    let mut world = watching(WEST, None, &[]);
    world.pass(62);
    assert_eq!(crate::rig::goodbye(&world.told), None);
}

#[test]
fn a_laden_edge_is_sent_short_frames_and_its_long_ones_wait() {
    let mut world = watching(WEST, None, &["around"]);
    for key in 0..100 {
        world.insert(WEST, world.row("sign", key, &[("at", at(100)), ("text", text(&"x".repeat(5000)))]));
    }
    world.pass(1);
    hear(&mut world, Input::Laden(EDGE, true));
    shout(&mut world, 256, "short");
    world.pass(1);
    world.subscribe("near", [at(100)]);
    world.pass(2);
    assert_eq!(world.heard().len(), 1);
    hear(&mut world, Input::Laden(EDGE, false));
    world.pass(2);
    assert_eq!(world.heard().len(), 101);
}

#[test]
fn a_client_that_came_while_the_shared_mirror_lacked_its_table_is_not_left_stalled_in_a_quiet_world() {
    let game = format!(
        "{GAME} export const rule = shared({{ id: t.key() }}); export const rules = query({{}}, (q) => q.from(rule).all());"
    );
    let [first, mut second] = ["rules", "shop"].map(|query| {
        let mut world = World::new(&game, |_| {});
        world.insert(SHARED, world.row("rule", 1, &[]));
        world.subscribe(query, []);
        world.pass(1);
        world
    });
    second.rig.token = Some(first.token());
    second.rig.connect_session(1, 2, Some(1));
    second.pass(4);
    let last = second.told.iter().rfind(|it| matches!(it, ServerMessage::Stalled(_)));
    assert!(last.is_none_or(|it| *it == ServerMessage::Stalled(Vec::new())), "{last:?}");
}

#[test]
fn calls_that_are_held_for_a_hand_over_run_once_and_in_order_if_it_is_called_off() {
    let mut were_held = false;
    for called_off_at in (150..200).step_by(5) {
        let mut world = watching(WEST, None, &["around"]);
        hear(&mut world, crate::rig::spread_to(2));
        world.rig.latency = Duration::from_millis(300);
        for number in 1..=200 {
            if number == called_off_at {
                were_held |= !has_left(&world) && world.rig.gateway.metrics().calls < number - 2;
                hear(&mut world, crate::rig::spread_to(1));
            }
            let (name, args, born) = ("act".into(), Cells::default(), Timestamp(world.rig.now.0));
            world.send(ClientMessage::Call(Call { number, name, args, settled_below: 1, born }));
            world.pass_briefly(2);
        }
        world.pass(1);
        let committed = world.told.iter().filter_map(|message| match message {
            ServerMessage::Answer { number, answer: Answer::Committed { .. } } => Some(*number),
            _ => None,
        });
        let taken_up = if has_left(&world) { world.rig.gateway.metrics().calls } else { 200 };
        assert!(committed.eq(1..=taken_up), "called off at {called_off_at}");
    }
    assert!(were_held);
}
