//! Gateways that answer, and through which work gets slowly or not at all.

use super::*;
use crate::Reach;

const SECOND: Duration = Duration::from_secs(1);

impl Rig {
    fn gateway_in_use(&self) -> usize {
        self.hellos.last().unwrap().0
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
fn a_client_leaves_a_gateway_with_little_processor_time_unless_all_are_alike() {
    let mut rig = Rig::new(2);
    rig.throttle(&[0, 1], 3);
    assert_eq!(rig.hellos.len(), 1);

    let mut rig = Rig::new(2);
    let slow = rig.gateway_in_use();
    rig.throttle(&[slow], 2);
    assert_eq!((rig.hellos.len(), rig.gateway_in_use()), (2, 1 - slow));
    rig.run(SECOND);
    assert_eq!(rig.spread.len(), 1, "it gets no clients until its backoff is over");
    rig.run(2 * SECOND);
    assert_eq!(rig.spread.len(), 2);
}

#[test]
fn a_slow_gateway_keeps_its_clients_if_its_load_explains_the_wait() {
    let moves = |[percent, others]: [u32; 2], reach: Reach| {
        let mut rig = Rig::new(2);
        let slow = rig.gateway_in_use();
        rig.links[slow].set_reach(reach);
        for second in 0..5 {
            rig.throttle(&Vec::from_iter((second > 1).then_some(slow)), 1);
            let elapsed = rig.now - Moment(0);
            rig.links[slow].note_processor_time(rig.now, elapsed * percent / 100);
            rig.links[1 - slow].note_processor_time(rig.now, elapsed * others / 100);
        }
        rig.hellos.len() - 1
    };
    // It has a crowd, or the other is new, or all share an overloaded machine.
    assert_eq!([[100, 40], [100, 0], [15, 25]].map(|percents| moves(percents, Reach::default())), [0; 3]);
    // It is held to a quota.
    assert_eq!([[5, 5], [5, 60], [20, 60]].map(|percents| moves(percents, Reach::default())), [1; 3]);
    assert_eq!(moves([60, 60], Reach::Within(Duration::from_millis(120))), 1);
}

#[test]
fn a_gateway_that_reaches_the_nodes_badly_is_only_a_last_resort() {
    for reach in [Reach::Stranded, Reach::Within(Duration::from_millis(120))] {
        let mut rig = Rig::new(2);
        let bad = rig.gateway_in_use();
        rig.links[bad].set_reach(reach);
        rig.run(SECOND);
        assert_eq!(rig.gateway_in_use(), 1 - bad);
        rig.paused.push(1 - bad);
        rig.run(SECOND / 2);
        assert_eq!(rig.gateway_in_use(), bad);
    }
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
    rig.edge.restart_channels(&rig.edge.gateways.given_up(), false);
    rig.run(Duration::from_millis(5));
    assert_eq!(rig.gateway_in_use(), 1 - slow);
    rig.hand_over(Err(unavailable("it lacks the newest game").into()));
    rig.paused.clear();
    rig.run(Duration::from_millis(5));
    assert_eq!((rig.gateway_in_use(), rig.closed), (slow, None));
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
        rig.links[far].set_reach(Reach::Within(Duration::from_millis(40)));
        rig.paused.push(far);
        rig.run(Duration::from_millis(phase));
        rig.paused.clear();
        rig.run(2 * SECOND);
        assert_eq!(rig.hellos.len(), 1, "after a pause of {phase} ms");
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
