//! Gateways that answer, and through which work gets slowly or not at all.

use super::*;
use crate::Reach;
use zonedb_format::map::Share;

const SECOND: Duration = Duration::from_secs(1);

impl Rig {
    fn gateway_in_use(&self) -> usize {
        self.hellos.last().unwrap().0
    }

    fn add_witness(&mut self) {
        self.witness = Some(Edge::new(Config { id: EdgeId(10), ..self.edge.config.clone() }, self.now));
        self.run(SECOND / 4);
    }

    /// These gateways run for a twentieth of the time, which is too often for them to fall silent.
    fn throttle(&mut self, gateways: &[usize], seconds: u32) {
        for _ in 0..4 * seconds {
            self.paused = gateways.into();
            self.run(Duration::from_millis(237));
            self.paused.clear();
            self.run(Duration::from_millis(13));
        }
    }
}

#[test]
fn a_slow_gateway_keeps_its_clients_and_learns_how_long_its_edges_wait() {
    let mut rig = Rig::new(2);
    let slow = rig.gateway_in_use();
    rig.add_witness();
    rig.links[slow].set_reach(Reach::Within(Duration::from_millis(120)));
    rig.throttle(&[slow], 2);
    assert!(rig.links[slow].edges_wait() > SECOND / 20 && rig.links[1 - slow].edges_wait().is_zero());
    rig.throttle(&[slow], 8);
    assert_eq!((rig.hellos.len(), rig.usable.len()), (1, 2));
    rig.run(2 * SECOND);
    assert!(rig.links[slow].edges_wait().is_zero());
}

#[test]
fn a_gateway_that_the_directory_has_emptied_is_only_a_last_resort() {
    let mut rig = Rig::new(2);
    let (emptied, other) = (rig.gateway_in_use(), 1 - rig.gateway_in_use());
    worlds::publish_with(&mut rig, emptied, 1, vec![Share::of_part(GatewayId(other as u64), 1.0)]);
    rig.run(SECOND / 4);
    assert_eq!(rig.spread, [GatewayId(other as u64)]);
    rig.edge.on_disconnect(CLIENT);
    rig.connect(None);
    assert_eq!(rig.gateway_in_use(), other);
    rig.paused.push(other);
    rig.run(SECOND / 2);
    assert_eq!(rig.gateway_in_use(), emptied);
}

#[test]
fn an_edge_leaves_a_gateway_to_which_only_its_own_link_is_slow() {
    let mut rig = Rig::new(2);
    let far = rig.gateway_in_use();
    rig.add_witness();
    rig.slow_link = Some((far, Duration::from_millis(120)));
    rig.run(2 * SECOND);
    assert_eq!(rig.hellos.len(), 1, "a brief congestion is not worth a move");
    rig.run(SECOND);
    assert_eq!((rig.gateway_in_use(), rig.links[far].edges_wait()), (1 - far, Duration::ZERO));
    rig.run(5 * SECOND);
    assert_eq!((rig.hellos.len(), rig.usable.len()), (2, 1));
    rig.slow_link = Some((far, Duration::ZERO));
    rig.run(3 * SECOND);
    assert_eq!(rig.usable.len(), 2);
}

#[test]
fn a_silent_thread_keeps_its_region_while_its_hub_answers_but_is_left_in_time_for_a_players_hold() {
    let mut rig = Rig::with_hooks(2);
    let busy = rig.gateway_in_use();
    (rig.hubs_run, rig.paused) = (true, vec![busy]);
    rig.run(SECOND);
    assert_eq!((rig.hellos.len(), rig.usable.len()), (1, 2));
    rig.run(SECOND / 4);
    assert_eq!((rig.gateway_in_use(), rig.usable.len()), (1 - busy, 1));
    rig.welcome();
    rig.run(3 * SECOND);
    assert_eq!(rig.closed, None);
}

/// The threads of a gateway that has been given up take long to get through its clients' leaving.
#[test]
fn an_edge_is_wary_as_soon_as_the_hub_of_a_gateway_that_it_has_given_up_answers() {
    let mut rig = Rig::new(3);
    let first = rig.gateway_in_use();
    rig.paused.push(first);
    rig.run(Duration::from_millis(400));
    rig.edge.on_message(rig.now, EdgeMessage::Alive(EDGE, GatewayId(first as u64)));
    rig.paused.push(rig.gateway_in_use());
    rig.run(SECOND / 2);
    assert_eq!(rig.hellos.len(), 2);
    rig.run(SECOND / 2);
    assert_eq!(rig.hellos.len(), 3);
}

#[test]
fn an_edge_that_has_seen_any_gateway_pause_outlasts_a_longer_pause_until_it_has_forgotten() {
    let mut rig = Rig::new(3);
    let (used, other) = (rig.gateway_in_use(), (rig.gateway_in_use() + 1) % 3);
    let pause = |rig: &mut Rig, gateway, millis, rest: u32| {
        rig.paused.push(gateway);
        rig.run(Duration::from_millis(millis));
        rig.paused.clear();
        for _ in 0..rest {
            rig.edge.on_sign_of_life(rig.now, CLIENT);
            rig.run(SECOND);
        }
        rig.hellos.len()
    };
    rig.run(SECOND);
    pause(&mut rig, other, 400, 15);
    assert_eq!(pause(&mut rig, used, 600, 15), 1);
    assert_eq!(pause(&mut rig, used, 650, 95), 1);
    assert_eq!(pause(&mut rig, used, 350, 0), 2);
}

#[test]
fn a_dead_gateway_is_left_within_800_ms_whatever_pauses_the_edge_has_seen() {
    for pause_ms in [250, 400, 700, 1100, 3000] {
        let mut rig = Rig::new(3);
        let used = rig.gateway_in_use();
        rig.run(SECOND);
        rig.paused.push((used + 1) % 3);
        rig.run(Duration::from_millis(pause_ms));
        rig.paused.clear();
        rig.run(SECOND);
        rig.paused.push(used);
        rig.run(Duration::from_millis(805));
        assert_eq!(rig.hellos.len(), 2, "after a pause of {pause_ms} ms");
    }
}

/// The bug x-paused-edge-outwaits-its-hold.
#[test]
fn an_edge_that_was_paused_leaves_a_hung_thread_before_its_players_must_be_closed() {
    let mut rig = Rig::with_hooks(2);
    let hung = rig.gateway_in_use();
    rig.run(SECOND);
    (rig.hubs_run, rig.paused) = (true, vec![hung]);
    rig.now = rig.now + Duration::from_millis(900);
    rig.run(Duration::from_millis(800));
    assert_eq!(rig.gateway_in_use(), 1 - hung);
    rig.welcome();
    rig.run(SECOND);
    assert_eq!(rig.closed, None);
}

#[test]
fn a_client_is_handed_to_a_thread_that_is_in_a_long_turn() {
    let mut rig = Rig::new(3);
    let busy = (rig.gateway_in_use() + 1) % 3;
    (rig.hubs_run, rig.paused) = (true, vec![busy]);
    rig.run(SECOND / 2);
    rig.hand_over(Ok(busy));
    rig.paused.clear();
    rig.run(SECOND / 10);
    assert_eq!((rig.hellos.len(), rig.gateway_in_use()), (2, busy));
}

#[test]
fn the_client_of_a_dead_gateway_goes_straight_to_its_standby() {
    for offset in 1..5 {
        let mut rig = Rig::with_hooks(5);
        let (dead, id, _) = rig.hellos[0];
        let standby = (dead + offset) % 5;
        rig.links[dead].name_standby(id, GatewayId(standby as u64));
        rig.run(SECOND / 10);
        rig.paused.push(dead);
        rig.run(Duration::from_millis(305));
        assert_eq!((rig.hellos.len(), rig.gateway_in_use()), (2, standby));
    }
}

#[test]
fn a_stranded_gateway_is_only_a_last_resort() {
    let mut rig = Rig::new(2);
    let bad = rig.gateway_in_use();
    rig.links[bad].set_reach(Reach::Stranded);
    rig.run(SECOND);
    assert_eq!(rig.gateway_in_use(), 1 - bad);
    rig.paused.push(1 - bad);
    rig.run(SECOND / 2);
    assert_eq!(rig.gateway_in_use(), bad);
}

/// Seed 905300144 showed this at ff2859ff. The slow gateway has not yet answered on its new channel.
#[test]
fn a_client_goes_back_to_the_slow_gateway_that_it_has_just_left_if_the_other_turns_it_away() {
    let mut rig = Rig::new(2);
    let slow = rig.gateway_in_use();
    rig.welcome();
    rig.paused.push(slow);
    let id = GatewayId(slow as u64);
    rig.edge.gateways.get(id).unwrap().standing.must_be_left = true;
    rig.edge.gateways.get(id).unwrap().standing.is_avoided = true;
    rig.edge.restart_channels(&rig.edge.gateways.given_up(rig.now), crate::MoveReason::GivenUp);
    rig.run(Duration::from_millis(5));
    assert_eq!(rig.gateway_in_use(), 1 - slow);
    rig.hand_over(Err(unavailable("it lacks the newest game").into()));
    rig.paused.clear();
    rig.run(Duration::from_millis(5));
    assert_eq!((rig.gateway_in_use(), rig.closed), (slow, None));
    assert_eq!(rig.edge.metrics().moves, [0, 1, 0, 0, 0, 0, 0, 1], "one was declined, and one avoided");
}

#[test]
fn an_edge_is_stranded_only_if_it_misses_a_gateway_that_may_do_better() {
    let mut rig = Rig::new(2);
    let first = rig.gateway_in_use();
    rig.welcome();
    rig.links[first].set_reach(Reach::Stranded);
    rig.run(SECOND / 4);
    rig.links.iter_mut().for_each(|links| links.set_reach(Reach::Stranded));
    rig.run(3 * SECOND);
    assert!(!rig.edge.is_stranded() && rig.closed.is_none() && rig.hellos.len() == 1 && rig.goodbyes == 0);
    rig.paused.push(1 - rig.gateway_in_use());
    rig.run(SECOND);
    assert!(rig.edge.is_stranded() && rig.goodbyes == 1);
    rig.run(5 * SECOND);
    assert!(rig.goodbyes == 1 && rig.closed.is_none(), "a client that stays is served (L4)");
}

/// An idle gateway confirms a packet at its own next check, and its checks keep their distance from the edge's.
#[test]
fn a_gateway_is_not_slow_for_the_phase_of_its_checks() {
    for phase in 50..100 {
        let mut rig = Rig::new(2);
        let far = rig.gateway_in_use();
        rig.paused.push(far);
        rig.run(Duration::from_millis(phase));
        rig.paused.clear();
        rig.run(2 * SECOND);
        assert_eq!(rig.links[far].edges_wait(), Duration::ZERO, "after a pause of {phase} ms");
    }
}

/// edges-21.
#[test]
fn a_full_gateway_is_told_whether_another_has_room() {
    let mut rig = Rig::new(2);
    let mut are_others_full = |are_full: [bool; 2]| {
        for (gateway, is_full) in are_full.into_iter().enumerate() {
            worlds::publish(&mut rig, gateway, 1);
            rig.links[gateway].set_full(is_full);
        }
        rig.run(SECOND / 4);
        rig.are_others_full
    };
    let states = [[true, false], [true, true], [false, true], [true, true]];
    assert_eq!(states.map(&mut are_others_full), [false, true, false, true]);
    rig.links[1].set_full(false);
    rig.paused.push(1);
    rig.run(SECOND);
    assert!(rig.are_others_full, "a silent gateway has no room");
}

/// edges-21.
#[test]
fn a_client_that_is_shed_goes_to_the_gateway_that_has_room() {
    for offset in 1..3 {
        let mut rig = Rig::new(3);
        let with_room = (rig.gateway_in_use() + offset) % 3;
        for gateway in 0..3 {
            worlds::publish(&mut rig, gateway, 1);
            rig.links[gateway].set_full(gateway != with_room);
        }
        rig.run(SECOND / 4);
        assert_eq!(rig.hand_over(Err(crate::Dismissal::Overloaded)).0, with_room);
    }
}

/// Bug brink-5. A gateway that has not said how late it is may be of a release that cannot read the record.
#[test]
fn a_gateway_that_has_said_how_late_it_is_hears_which_others_are() {
    use crate::Lateness::*;
    let mut rig = Rig::new(2);
    let (own, other) = (rig.gateway_in_use(), 1 - rig.gateway_in_use());
    let told = [(other, Late), (own, Prompt), (other, Prompt)].map(|(gateway, lateness)| {
        rig.links[gateway].set_lateness(lateness);
        rig.run(SECOND / 4);
        rig.late.take()
    });
    assert_eq!(told, [None, Some(vec![(GatewayId(other as u64), Late)]), Some(vec![])]);
}

#[test]
fn a_late_gateway_takes_the_clients_of_one_that_has_failed() {
    let mut rig = Rig::new(2);
    let (own, other) = (rig.gateway_in_use(), 1 - rig.gateway_in_use());
    rig.links[own].set_lateness(crate::Lateness::Prompt);
    rig.links[other].set_lateness(crate::Lateness::Full);
    rig.run(SECOND / 4);
    rig.paused.push(own);
    rig.run(SECOND);
    assert_eq!(rig.gateway_in_use(), other);
}
