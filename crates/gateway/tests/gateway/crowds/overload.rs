//! Overloads that refusing calls cannot end, and the streams that must not be cut for them.

use super::{Crowd, Kind, PLAYERS, TREES};
use crate::rig::EDGE;
use std::time::Duration;
use zonedb_edge::{Dismissal, Input};
use zonedb_gateway::ConnectionId;
use zonedb_model::{Cells, GatewayId};
use zonedb_protocol::{Subscription, SubscriptionId, Token};

const WATCHERS: u64 = 100;

impl Crowd {
    /// A few players who make no calls, and have caught up.
    fn of_watchers() -> Self {
        let mut crowd = Self::partly_connected(Kind::Walkers, WATCHERS, |_| {});
        crowd.step_every = Duration::from_secs(1_000_000);
        crowd.play(Duration::from_secs(2), 1);
        crowd
    }

    /// The players of other gateways take steps, which this one cannot refuse.
    fn watch(&mut self, seconds: u64, steps_a_second: u64, slowness: u32) {
        let (began, mut steps) = (self.rig.now, 0);
        while self.rig.now - began < Duration::from_secs(seconds) {
            while steps * 1000 <= steps_a_second * (self.rig.now - began).as_millis() as u64 {
                self.commit_step((WATCHERS + steps % (PLAYERS - WATCHERS)) as usize);
                steps += 1;
            }
            self.play(Duration::from_millis(10), slowness);
        }
    }

    fn hear_from_edge(&mut self, input: Input) {
        self.rig.gateway.on_edge_input(self.rig.now, input);
    }

    fn add_gateway(&mut self) {
        self.hear_from_edge(Input::Usable(EDGE, vec![GatewayId(1), GatewayId(2)]));
    }

    fn admits_newcomer(&mut self, is_guest: bool) -> bool {
        self.rig.are_guests = is_guest;
        let before = self.rig.gateway.metrics().connections;
        let id = self.rig.connect(PLAYERS, None);
        let is_admitted = self.rig.gateway.metrics().connections > before;
        self.rig.gateway.on_disconnect(self.rig.now, id);
        is_admitted
    }
}

/// stress-6, x-scheduler and x-slow-catch-up.
#[test]
fn clients_catch_up_soon_after_an_overload_of_the_only_gateway() {
    let mut crowd = Crowd::of_watchers();
    crowd.resets = Some(0);
    crowd.watch(12, 10_000, 600);
    crowd.play(Duration::from_secs(10), 600);
    assert_eq!(crowd.longest_delay(), Duration::ZERO, "some are still behind");
    assert!(crowd.resets > Some(0) && crowd.handed_over.is_empty());
}

/// edges-21. Its next gateway had to fetch and send the same backlog.
#[test]
fn a_client_takes_no_costly_backlog_to_the_gateway_of_its_region() {
    let mut crowd = Crowd::of_watchers();
    crowd.resets = Some(0);
    crowd.hear_from_edge(crate::rig::spread_to(2));
    (0..60_000).for_each(|step| crowd.commit_step((WATCHERS + step % (PLAYERS - WATCHERS)) as usize));
    crowd.play(Duration::from_secs(20), 600);
    assert_eq!(crowd.handed_over.len() as u64, WATCHERS);
    let missed = crowd.head().0 - crowd.seen.iter().min().unwrap().0;
    assert!(missed <= PLAYERS + TREES, "a client left {missed} changes behind");
}

#[test]
fn a_gateway_with_too_many_clients_sheds_some_and_takes_none_meanwhile() {
    // It takes a slower machine to overload groups as much.
    for (parks, slowness) in [(false, 1000), (true, 1000), (true, 1250)] {
        let mut crowd = Crowd::configured(Kind::Walkers, |config| config.parks = parks);
        crowd.step_every = Duration::from_secs(1_000_000);
        crowd.add_gateway();
        crowd.play(Duration::from_secs(3), 1);
        let sheds = |_| {
            crowd.watch(1, 100, slowness);
            !crowd.handed_over.is_empty()
        };
        assert!((0..10).any(sheds));
        assert!(!crowd.admits_newcomer(false));
        crowd.watch(40, 100, slowness);
        assert!(crowd.handed_over.iter().all(|(_, to)| *to == Err(Dismissal::Overloaded)));
        let kept = crowd.rig.gateway.metrics().connections;
        assert!(kept > PLAYERS / 10 && crowd.admits_newcomer(false), "{kept} were kept");
    }
}

/// Each shed client stayed where it landed, and opened mirrors of its own there.
#[test]
fn in_a_world_with_regions_nobody_is_shed_or_turned_away_and_a_late_stream_is_reset_in_the_end() {
    let mut crowd = Crowd::in_world(17, Kind::Idlers, 10, |_| {});
    crowd.play(Duration::from_secs(2), 1);
    crowd.resets = Some(0);
    crowd.add_gateway();
    crowd.hear_from_edge(Input::AwaitsLink(ConnectionId(1)));
    crowd.watch(8, 10, 1);
    assert!(crowd.handed_over.is_empty() && crowd.admits_newcomer(false));
    assert_eq!(crowd.rig.gateway.metrics().late_streams, 0);
    crowd.watch(3, 5000, 1);
    assert!(crowd.handed_over.is_empty() && crowd.rig.gateway.metrics().late_streams == 1);
}

/// edges-21. Clients went from one full gateway to the next, and each resume added to the work.
#[test]
fn a_gateway_sheds_nobody_and_turns_nobody_away_while_the_others_are_full() {
    let mut crowd = Crowd::new();
    crowd.step_every = Duration::from_secs(1_000_000);
    crowd.add_gateway();
    crowd.hear_from_edge(Input::OthersFull(EDGE, true));
    crowd.play(Duration::from_secs(3), 1);
    assert!(!crowd.rig.gateway.is_full());
    crowd.watch(12, 100, 1000);
    assert!(crowd.rig.gateway.is_full());
    assert!(crowd.handed_over.is_empty() && crowd.admits_newcomer(false));
    crowd.hear_from_edge(Input::OthersFull(EDGE, false));
    crowd.watch(5, 100, 1000);
    assert!(!crowd.handed_over.is_empty());
    crowd.watch(5, 100, 1);
    assert!(!crowd.rig.gateway.is_full());
}

/// x-scheduler. A client whose frame waited for its edge counted as one that does not read.
#[test]
fn a_wait_for_an_edge_makes_a_client_late_and_a_wait_for_its_own_socket_does_not() {
    let mut crowd = Crowd::of(Kind::Guests);
    crowd.add_gateway();
    crowd.play(Duration::from_secs(3), 1);
    crowd.hear_from_edge(Input::Blocked(ConnectionId(1)));
    crowd.hear_from_edge(Input::AwaitsLink(ConnectionId(2)));
    crowd.play(Duration::from_millis(4800), 1);
    assert_eq!(crowd.handed_over, []);
    crowd.play(Duration::from_millis(800), 1);
    assert_eq!(crowd.handed_over, [(ConnectionId(2), Err(Dismissal::Overloaded))]);
    assert!(crowd.admits_newcomer(false) && !crowd.admits_newcomer(true), "a guest keeps out only guests");
}

/// A socket that was full only between two checks went unnoticed, and its wait counted against the gateway.
#[test]
fn a_stream_has_time_to_catch_up_after_its_socket_was_briefly_full() {
    let mut crowd = Crowd::of_watchers();
    crowd.add_gateway();
    (1..=2).for_each(|id| crowd.hear_from_edge(Input::AwaitsLink(ConnectionId(id))));
    crowd.watch(3, 10, 1);
    crowd.hear_from_edge(Input::Blocked(ConnectionId(1)));
    crowd.hear_from_edge(Input::AwaitsLink(ConnectionId(1)));
    crowd.watch(4, 10, 1);
    assert_eq!(crowd.handed_over, [(ConnectionId(2), Err(Dismissal::Overloaded))]);
    crowd.watch(25, 10, 1);
    assert_eq!(crowd.handed_over.len(), 2, "it is still cut in the end");
}

/// A gateway that was paused for a while kept a dead edge's clients for over five seconds, and cut them.
#[test]
fn no_stream_is_cut_while_its_edge_is_silent() {
    let mut crowd = Crowd::of_watchers();
    crowd.add_gateway();
    crowd.hear_from_edge(Input::AwaitsLink(ConnectionId(1)));
    crowd.hear_from_edge(Input::Silent(EDGE, true));
    crowd.watch(7, 10, 1);
    assert!(crowd.handed_over.is_empty() && !crowd.rig.gateway.is_full());
    crowd.hear_from_edge(Input::Silent(EDGE, false));
    crowd.watch(1, 10, 1);
    assert_eq!(crowd.handed_over, [(ConnectionId(1), Err(Dismissal::Overloaded))]);
}

#[test]
fn a_client_that_gains_ground_is_not_reset_however_long_it_takes() {
    let mut crowd = Crowd::of_watchers();
    (0..WATCHERS).for_each(|id| crowd.hear_from_edge(Input::Blocked(ConnectionId(id))));
    crowd.watch(50, 2000, 1);
    (0..20).for_each(|id| crowd.hear_from_edge(Input::Drained(ConnectionId(id))));
    crowd.seen.truncate(20);
    crowd.watch(35, 2000, 2500);
    assert!(crowd.longest_delay() > Duration::from_secs(10), "{:?}", crowd.longest_delay());
    crowd.watch(3, 1000, 1);
    assert!(crowd.longest_delay() < Duration::from_secs(1) && crowd.handed_over.is_empty());
}

#[test]
fn a_gateway_that_was_paused_cuts_nobody() {
    let mut crowd = Crowd::of_watchers();
    crowd.add_gateway();
    crowd.commit_step(0);
    crowd.rig.now = crowd.rig.now + Duration::from_secs(8);
    crowd.watch(2, 100, 1);
    assert!(crowd.longest_delay() < Duration::from_secs(1) && crowd.handed_over.is_empty());
}

/// weigh-3. Each long turn passed for a pause, and gave every stream another 30 s to lose.
#[test]
fn a_gateway_whose_turns_take_seconds_cuts_its_late_streams() {
    for pauses in [1, 4] {
        let mut crowd = Crowd::of_watchers();
        crowd.add_gateway();
        (0..WATCHERS).for_each(|id| crowd.hear_from_edge(Input::AwaitsLink(ConnectionId(id))));
        crowd.commit_step(0);
        let began = crowd.rig.now;
        for _ in 0..pauses {
            crowd.rig.now = crowd.rig.now + Duration::from_millis(3500);
            crowd.play(Duration::from_millis(1), 0);
        }
        crowd.watch(15 - (crowd.rig.now - began).as_secs(), 10, 1);
        assert!(!crowd.handed_over.is_empty(), "nobody was cut after {pauses} long turns");
    }
}

/// weigh-3. The check after a pause forgave all that was lost by then, even if it came after another long turn.
#[test]
fn only_the_first_of_two_long_turns_in_a_row_is_excused() {
    let mut crowd = Crowd::of_watchers();
    crowd.add_gateway();
    (0..WATCHERS).for_each(|id| crowd.hear_from_edge(Input::AwaitsLink(ConnectionId(id))));
    crowd.commit_step(0);
    for is_cut in [false, true] {
        crowd.rig.now = crowd.rig.now + Duration::from_secs(7);
        crowd.play(Duration::from_millis(100), 0);
        assert_eq!(!crowd.handed_over.is_empty(), is_cut);
    }
}

/// edges-21.
#[test]
fn no_ordinary_call_is_refused_while_frames_are_under_a_second_late() {
    let mut crowd = Crowd::configured(Kind::Walkers, |config| config.least_calls_a_second = 1);
    crowd.step_every = Duration::from_millis(400);
    for _ in 0..10 {
        for (is_congested, millis) in [(true, 900), (false, 10)] {
            crowd.hear_from_edge(Input::Congested(EDGE, is_congested));
            crowd.play(Duration::from_millis(millis), 0);
        }
    }
    assert!(crowd.bystanders_delay > Duration::from_millis(800), "{:?}", crowd.bystanders_delay);
    assert_eq!(crowd.refusals, 0);
}

/// x-deep-overload-resets-more, which is open. Each of a snapshot's turns waits behind all the others in the queue.
#[test]
#[should_panic(expected = "snapshots took")]
fn a_stream_that_has_been_cut_keeps_its_place_until_its_snapshot() {
    let mut crowd = Crowd::of_watchers();
    crowd.resets = Some(0);
    let mut seconds_waited = 0;
    for _ in 0..20 {
        crowd.watch(1, 10_000, 200);
        seconds_waited += crowd.rig.gateway.metrics().late_streams - crowd.resets.unwrap();
    }
    let resets = crowd.resets.unwrap();
    assert!(resets >= WATCHERS && seconds_waited < resets, "{resets} snapshots took {seconds_waited} s");
}

/// x-cut-before-five-seconds. It counted as caught up, so what it had brought along counted as lost here.
#[test]
fn a_client_that_was_handed_over_a_little_behind_has_all_of_five_seconds_to_lose() {
    let mut crowd = Crowd::of_watchers();
    crowd.add_gateway();
    crowd.rig.gateway.on_disconnect(crowd.rig.now, ConnectionId(0));
    crowd.commit_step(0);
    crowd.play(Duration::from_millis(500), 1);
    let subscriptions = (1..).zip(crowd.kind.queries(0)).map(|(id, query)| Subscription {
        id: SubscriptionId(id),
        query: (*query).into(),
        args: Cells::default(),
    });
    let (frontier, seal) = crowd.tokens[0].clone();
    crowd.rig.token = Some(Token { subscriptions: subscriptions.collect(), frontier, seal: seal.into() });
    crowd.rig.are_redirected = true;
    let id = crowd.rig.connect(0, Some(1));
    crowd.hear_from_edge(Input::AwaitsLink(id));
    crowd.play(Duration::from_secs(5), 1);
    assert_eq!(crowd.handed_over, []);
    crowd.play(Duration::from_secs(2), 1);
    assert_eq!(crowd.handed_over, [(id, Err(Dismissal::Overloaded))]);
}
